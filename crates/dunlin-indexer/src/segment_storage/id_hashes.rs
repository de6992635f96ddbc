//! Loads the id hashes that a new owner keeps in memory. `journal/id-lookup.md` has the measurements.
//!
//! Invariant: besides the hashes, a node holds at most `MAX_PENDING_BYTES` of their large chunks, and caches none.

use std::ops::Range;

use dunlin_core::{ChunkRange, HashMap, Result};
use dunlin_protocol::SegmentEntry;
use dunlin_segment::{ReadError, SegmentReader};
use futures::{StreamExt, TryStreamExt, stream};

use super::{CONCURRENT_READ_COUNT, SegmentStorage};

/// About 100 MB/s at the store's latency. More would only queue ahead of the log's responses.
pub(super) const MAX_PENDING_BYTES: u32 = 20 << 20;
/// Smaller reads never wait for a large index's.
const MIN_COUNTED_BYTES: u32 = 32 << 10;

type Chunks = HashMap<ChunkRange, bytes::Bytes>;

/// The ranges of groups whose hashes share chunks, each with the length of those.
fn plan_reads(reader: &SegmentReader) -> Vec<(Range<usize>, u32)> {
    let (mut reads, mut previous_chunks) = (Vec::<(Range<usize>, u32)>::new(), Vec::new());
    for group in 0..reader.get_group_count() {
        let chunks = match reader.read_group_id_hashes(&Chunks::default(), group..group + 1) {
            Err(ReadError::NeedChunks(chunks)) => chunks,
            _ => Vec::new(),
        };
        match reads.last_mut().filter(|_| chunks == previous_chunks) {
            Some((groups, _)) => groups.end = group + 1,
            None => reads.push((
                group..group + 1,
                chunks.iter().fold(0, |sum, chunk| chunk.length.saturating_add(sum)),
            )),
        }
        previous_chunks = chunks;
    }
    reads
}

impl SegmentStorage {
    /// [`Self::read_id_hashes`] for a caller that keeps the result.
    pub(crate) async fn load_id_hashes(&self, entry: &SegmentEntry) -> Result<Vec<u64>> {
        let reader = &self.open_reader(entry).await?;
        let read_groups = |(groups, byte_count): (Range<usize>, u32)| async move {
            let _permits = match byte_count {
                ..MIN_COUNTED_BYTES => None,
                _ => self.id_load_permits.acquire_many(byte_count.min(MAX_PENDING_BYTES)).await.ok(),
            };
            let mut chunks = Chunks::default();
            loop {
                let missing_chunks = match reader.read_group_id_hashes(&chunks, groups.clone()) {
                    Err(ReadError::NeedChunks(missing_chunks)) => missing_chunks,
                    result => return result.map_err(dunlin_core::Error::from),
                };
                for chunk in missing_chunks {
                    chunks.extend([self.read_chunk_with(entry, chunk, false).await?]);
                }
            }
        };
        let reads: Vec<_> = plan_reads(reader).into_iter().map(read_groups).collect();
        let (mut parts, mut hashes) =
            (stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT), Vec::new());
        hashes.reserve_exact(entry.summary.client_id_count as usize);
        while let Some(part) = parts.try_next().await? {
            hashes.extend_from_slice(&part);
        }
        Ok(hashes)
    }
}
