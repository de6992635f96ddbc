//! Decodes the rows of hits for searchers that lack their row groups. See `journal/owner-fetches.md`.
//!
//! Invariants: it never reads the store and never queues. Work past its budget is declined, and the searcher then loads
//! the chunks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, FetchedRow, HashMap, SegmentId, SegmentSummary, format_error};
use dunlin_protocol::ReadRowsRequest;
use dunlin_segment::{ReadError, SegmentReader};
use futures::{StreamExt, stream};

use super::SegmentStorage;

/// The rate of bytes read from the caches. At this rate they take about a tenth of a core.
pub(super) const READ_BYTES_PER_CORE_SECOND: u64 = 100 << 20;
/// Requests are declined while the reads are ahead of that rate by more than this.
const MAX_PACER_DELAY: Duration = Duration::from_millis(500);
/// Decoding and sending a byte of a source costs as much as reading this many.
const SOURCE_BYTE_COST: u64 = 16;
/// The limits of one request, which is decoded on the I/O thread.
const MAX_SOURCE_BYTES: u64 = 2 << 20;
const MAX_ROW_COUNT: usize = 2_000;
const CONCURRENT_SEGMENT_COUNT: usize = 4;
/// The chunks that all requests hold in memory.
const MAX_PENDING_BYTES: usize = 48 << 20;

impl SegmentStorage {
    pub(crate) async fn serve_rows(&self, request: &ReadRowsRequest) -> Vec<Option<Vec<FetchedRow>>> {
        if request.segments.iter().map(|(_, rows)| rows.len()).sum::<usize>() > MAX_ROW_COUNT {
            return vec![None; request.segments.len()];
        }
        let source_bytes = AtomicU64::new(0);
        let reads: Vec<_> = (request.segments.iter())
            .map(|(summary, rows)| {
                self.read_cached_rows(summary, rows, request.includes_sources, &source_bytes)
            })
            .collect();
        let results = stream::iter(reads).buffered(CONCURRENT_SEGMENT_COUNT).collect().await;
        let now = self.environment.get_monotonic_time();
        self.row_pacer.lock().charge_bytes(source_bytes.into_inner() * SOURCE_BYTE_COST, now);
        results
    }

    /// Adds the sizes of the decoded sources to `source_bytes`.
    async fn read_cached_rows(
        &self,
        summary: &SegmentSummary,
        rows: &[u32],
        includes_sources: bool,
        source_bytes: &AtomicU64,
    ) -> Option<Vec<FetchedRow>> {
        let mut chunks = self.read_cached_chunks(summary.id, &[summary.footer]).await?;
        let reader = SegmentReader::open(summary, chunks.get(&summary.footer)?.clone()).ok()?;
        if includes_sources && reader.estimate_source_bytes(rows) > MAX_SOURCE_BYTES {
            return None;
        }
        let decode_rows = |chunks: &HashMap<ChunkRange, Bytes>| match includes_sources {
            false => Ok(reader.fetch_metadata(chunks, rows)?.into_iter().map(FetchedRow::from).collect()),
            true => reader.fetch_rows_with(chunks, rows, &mut |sources, start| {
                let length = (sources.len() - start) as u64;
                match source_bytes.fetch_add(length, Ordering::Relaxed) + length {
                    ..=MAX_SOURCE_BYTES => Ok(()),
                    _ => Err(format_error!(LimitExceeded, "the sources exceed {MAX_SOURCE_BYTES} bytes")),
                }
            }),
        };
        let missing_chunks = match decode_rows(&chunks) {
            Err(ReadError::NeedChunks(missing_chunks)) => missing_chunks,
            result => return result.ok(),
        };
        let _reservation = self
            .pending_row_bytes
            .reserve_bytes(missing_chunks.iter().map(|chunk| chunk.length as usize).sum());
        if self.pending_row_bytes.get_bytes() > MAX_PENDING_BYTES {
            return None;
        }
        chunks.extend(self.read_cached_chunks(summary.id, &missing_chunks).await?);
        decode_rows(&chunks).ok()
    }

    /// Returns `None` unless the budget has room and the caches have all of `chunks`. The disk tier verifies its reads.
    async fn read_cached_chunks(
        &self,
        segment: SegmentId,
        chunks: &[ChunkRange],
    ) -> Option<HashMap<ChunkRange, Bytes>> {
        let now = self.environment.get_monotonic_time();
        if self.row_pacer.lock().get_delay(now) > MAX_PACER_DELAY {
            return None;
        }
        let mut chunks = Vec::from_iter(chunks.iter().map(|&chunk| (segment, chunk)));
        chunks.sort_unstable_by_key(|(_, chunk)| chunk.offset);
        let disk_chunks =
            chunks.iter().filter(|&&(_, chunk)| self.resident.get_chunk(segment, chunk).is_none());
        let disk_bytes = disk_chunks.map(|(_, chunk)| u64::from(chunk.length)).sum();
        self.row_pacer.lock().charge_bytes(disk_bytes, now);
        let results = self.read_local_chunks(&chunks).await;
        chunks.into_iter().zip(results).map(|((_, chunk), bytes)| Some((chunk, bytes?))).collect()
    }
}
