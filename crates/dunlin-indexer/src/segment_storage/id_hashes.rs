//! Loads the id hashes that a new owner keeps in memory. `journal/id-lookup.md` has the measurements.
//!
//! Invariant: besides the hashes, a node holds at most `MAX_PENDING_BYTES` of their large chunks, and caches none.
//! The same limit applies to the parts that it reads from its disk.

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

/// A standby caches a segment's sorted hashes in parts of this length.
pub(crate) const HASHES_PER_PART: usize = 1 << 17;
/// The cache holds those parts as bytes of their segment from this offset on, which no segment reaches.
const FIRST_PART_OFFSET: u64 = 1 << 48;

pub(crate) fn locate_hash_part(number: u32, byte_count: usize) -> ChunkRange {
    let offset = FIRST_PART_OFFSET + u64::from(number) * (HASHES_PER_PART * size_of::<u64>()) as u64;
    ChunkRange { offset, length: byte_count as u32 }
}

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
    /// The sorted hashes that this node has copied as a standby, if the cache has all of them.
    pub(super) async fn read_copied_hashes(&self, entry: &SegmentEntry) -> Option<Vec<u64>> {
        let (segment, id_count) = (entry.summary.id, entry.summary.client_id_count as usize);
        let locate_part = |(number, start): (u32, usize)| {
            locate_hash_part(number, HASHES_PER_PART.min(id_count - start) * size_of::<u64>())
        };
        let parts: Vec<_> = (0..).zip((0..id_count).step_by(HASHES_PER_PART)).map(locate_part).collect();
        if !parts.iter().all(|&part| self.cache.is_on_disk(segment, part)) {
            return None;
        }
        let mut hashes = Vec::with_capacity(id_count);
        for part in parts {
            let _permits = self.copied_hash_permits.acquire_many(part.length).await;
            let bytes = self.cache.get_from_disk(segment, part).await?;
            hashes.extend(bytes.as_chunks().0.iter().map(|&hash| u64::from_le_bytes(hash)));
        }
        Some(hashes)
    }

    /// [`Self::read_id_hashes`] for a caller that keeps the result.
    pub(crate) async fn load_id_hashes(&self, entry: &SegmentEntry) -> Result<Vec<u64>> {
        if let Some(hashes) = self.read_copied_hashes(entry).await {
            return Ok(hashes);
        }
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
