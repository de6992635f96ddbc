//! Loads chunks for which no search waits, slowly enough to leave the CPU and the network to those for which one does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::{ChunkLoader, ChunkRead, FillCause, SegmentSource, split_reads};

/// For all such loads of a node together.
const PACED_BYTES_PER_CORE_SECOND: f64 = 60e6;
/// For moved replicas, during which warming pauses.
const MOVED_BYTES_PER_CORE_SECOND: f64 = 120e6;
/// Searches on both nodes wait behind at most one such batch. It is too large to be compressed.
const BATCH_BYTES: u64 = 1 << 20;
/// A slot loads a recent segment of this size mostly for fetches.
const MIN_FETCHED_SEGMENT_BYTES: u64 = 2 << 20;
/// While searches and new replicas wait for more than this, the loads that nobody waits for pause.
const MAX_AWAITED_BYTES_PER_CORE: u64 = 4 << 20;

/// Counts its bytes as awaited until it is dropped.
pub(crate) struct AwaitedBytes<'a>(&'a AtomicU64, u64);

impl Drop for AwaitedBytes<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl ChunkLoader {
    pub(crate) fn register_awaited_bytes(&self, byte_count: u64) -> AwaitedBytes<'_> {
        self.awaited_bytes.fetch_add(byte_count, Ordering::Relaxed);
        AwaitedBytes(&self.awaited_bytes, byte_count)
    }

    pub(crate) fn has_awaited_backlog(&self) -> bool {
        self.awaited_bytes.load(Ordering::Relaxed)
            > MAX_AWAITED_BYTES_PER_CORE * self.peers.environment.get_core_count() as u64
    }

    /// Concurrent calls take turns. Those for fetches, which owners can serve meanwhile, together count as one.
    /// A chunk that fails is loaded by the next search that needs it.
    pub(crate) async fn load_paced(self: &Arc<Self>, reads: &[ChunkRead], cause: FillCause) {
        let environment = &self.peers.environment;
        let bytes_per_second = environment.get_core_count() as f64
            * match cause {
                FillCause::MovedReplica => MOVED_BYTES_PER_CORE_SECOND,
                _ => PACED_BYTES_PER_CORE_SECOND,
            };
        let is_missing =
            |read: &&ChunkRead| self.cache.get_from_memory(read.source.segment, read.chunk).is_none();
        for batch in split_reads(reads, BATCH_BYTES) {
            let byte_count: f64 =
                batch.iter().filter(is_missing).map(|read| f64::from(read.chunk.length)).sum();
            if byte_count > 0.0 {
                let SegmentSource { is_recent, placement, byte_count: segment_bytes, .. } = batch[0].source;
                let is_for_fetches = matches!(cause, FillCause::RepeatedFetch)
                    || is_recent
                        && !placement.unit.is_shard_unit()
                        && segment_bytes >= MIN_FETCHED_SEGMENT_BYTES;
                let _fetch_permit = if is_for_fetches { self.fetch_pacer.acquire().await.ok() } else { None };
                let permit = self.pacer.acquire().await;
                let hold_turn = async move {
                    let _permit = permit;
                    environment.sleep(Duration::from_secs_f64(byte_count / bytes_per_second)).await;
                };
                futures::join!(hold_turn, self.load_chunks(batch, cause));
            }
        }
    }
}
