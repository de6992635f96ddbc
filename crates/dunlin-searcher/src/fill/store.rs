//! Reads committed chunks from the store, in ranges, and keeps the node's budget of hedged reads.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ErrorKind, format_error};
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_scheduler::Phase;
use dunlin_store::layout::format_data_key;
use dunlin_store::{ReadOptions, ReadPriority};
use futures::future::join_all;

use super::sources::FailedLoads;
use super::{ChunkLoader, ChunkRead, FillCause, StoreAccess};

/// Chunks at most this far apart are read with one request. The gap takes 1.3 ms at 100 MB/s.
const MAX_GAP_BYTES: u64 = 128 << 10;
/// One request of this size takes 40 ms beyond its latency.
const MAX_RANGE_BYTES: u64 = 4 << 20;
/// The hedge budget regains one read in this time.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller read counts as a fraction of one, in proportion to its bytes, but as at least an eighth.
pub(super) const FULL_READ_BYTES: u64 = 256 << 10;

/// A store read that duplicates another request. The value is the number of reads that the budget allows in a burst,
/// so each kind leaves a reserve for the next.
#[derive(Clone, Copy)]
pub(super) enum Hedge {
    /// Sent with the first attempt, since a search waits for the slowest read of each round.
    Immediate = 96,
    /// The same for a read of under `FULL_READ_BYTES` of an old segment, such as a footer.
    SmallOldRead = 128,
    /// Sent because an owner is late.
    AfterDelay = 160,
}

/// A load of a committed chunk, and where it starts in its object.
struct StoredChunk {
    load: ChunkRead,
    object: ObjectId,
    offset: u64,
    /// No load has asked for it.
    is_neighbor: bool,
}

impl StoredChunk {
    fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.load.chunk.length.into())
    }
}

fn get_range_end(chunks: &[StoredChunk]) -> u64 {
    chunks.iter().map(StoredChunk::get_end).max().unwrap_or_default()
}

impl ChunkLoader {
    /// `loads` are of one age class and `store_access`, and not empty.
    pub(super) async fn load_from_store(&self, loads: &[ChunkRead]) -> FailedLoads {
        if !loads[0].source.is_recent {
            return self.load_ranges(loads, &[]).await;
        }
        let (mut unclaimed, mut claimed) = (Vec::new(), Vec::new());
        for load in loads.iter().filter(|load| !self.complete_from_memory(load)) {
            match self.claims.find_claim(load) {
                Some(end) => claimed.push((*load, end)),
                None => unclaimed.push(*load),
            }
        }
        let (neighbors, _permits) = match loads[0].store_access {
            StoreAccess::Allowed | StoreAccess::Deferred => self.list_neighbors(&unclaimed),
            _ => Default::default(),
        };
        let load_claimed = async {
            let mut remaining = Vec::new();
            for (load, end) in claimed {
                _ = end.await;
                remaining.extend(Some(load).filter(|load| !self.complete_from_memory(load)));
            }
            self.load_ranges(&remaining, &[]).await
        };
        let (failed, failed_claimed) = futures::join!(self.load_ranges(&unclaimed, &neighbors), load_claimed);
        [failed, failed_claimed].concat()
    }

    /// Returns whether another load has cached the chunk.
    fn complete_from_memory(&self, load: &ChunkRead) -> bool {
        let bytes = self.cache.get_from_memory(load.source.segment, load.chunk);
        bytes.map(|bytes| self.complete_load(load, Ok((bytes, Phase::StoreLoad)))).is_some()
    }

    /// Also caches those of `neighbors` that need no further request.
    async fn load_ranges(&self, loads: &[ChunkRead], neighbors: &[ChunkRead]) -> FailedLoads {
        let (mut chunks, mut failed) = (Vec::new(), Vec::new());
        for (index, &load) in loads.iter().chain(neighbors).enumerate() {
            match load.source.location {
                SegmentLocation::Committed { object, offset } => chunks.push(StoredChunk {
                    load,
                    object,
                    offset: offset.saturating_add(load.chunk.offset),
                    is_neighbor: index >= loads.len(),
                }),
                SegmentLocation::Fresh => failed.push((
                    load,
                    format_error!(Internal, "segment {} is not committed", load.source.segment),
                )),
            }
        }
        let get_object = |chunk: &StoredChunk| (chunk.load.source.segment.shard, chunk.object);
        chunks.sort_unstable_by_key(|chunk| (get_object(chunk), chunk.offset));
        let mut range_start = None;
        let ranges: Vec<_> = chunks
            .chunk_by(|previous, next| {
                let start = *range_start.get_or_insert(previous.offset);
                let is_adjacent = get_object(previous) == get_object(next)
                    && next.offset.saturating_sub(previous.get_end()) <= MAX_GAP_BYTES
                    && next.get_end() - start <= MAX_RANGE_BYTES;
                range_start.take_if(|_| !is_adjacent);
                is_adjacent
            })
            .filter(|range| range.iter().any(|chunk| !chunk.is_neighbor))
            .collect();
        let count_bytes = |range: &[StoredChunk]| get_range_end(range) - range[0].offset;
        let may_duplicate = !loads.iter().any(|load| load.source.is_in_large_scan);
        let duplicates_all =
            may_duplicate && self.reserve_hedges(Hedge::Immediate, ranges.iter().copied().map(count_bytes));
        let is_duplicated = |range: &[StoredChunk]| match count_bytes(range) {
            byte_count if duplicates_all => byte_count <= MAX_RANGE_BYTES / 4,
            byte_count => {
                may_duplicate
                    && byte_count < FULL_READ_BYTES
                    && !range[0].load.source.is_recent
                    && self.reserve_hedges(Hedge::SmallOldRead, [byte_count])
            }
        };
        let reads = join_all(ranges.into_iter().map(|range| self.load_range(range, is_duplicated(range))));
        reads.await.into_iter().flatten().chain(failed).collect()
    }

    /// Takes reads of `byte_counts` from the hedge budget. Returns false, and takes none, if it has fewer.
    pub(super) fn reserve_hedges(&self, hedge: Hedge, byte_counts: impl IntoIterator<Item = u64>) -> bool {
        let charged_bytes: u64 = byte_counts
            .into_iter()
            .map(|byte_count| byte_count.clamp(FULL_READ_BYTES / 8, FULL_READ_BYTES))
            .sum();
        let (now, mut refill_time) =
            (self.peers.environment.get_monotonic_time(), self.hedge_refill_time.lock());
        let later_time =
            (*refill_time).max(now) + HEDGE_INTERVAL.mul_f64(charged_bytes as f64 / FULL_READ_BYTES as f64);
        let is_allowed = later_time - now <= HEDGE_INTERVAL * hedge as u32;
        if is_allowed {
            *refill_time = later_time;
        }
        is_allowed
    }

    /// `chunks` are of one object, ascending and not empty.
    async fn load_range(&self, chunks: &[StoredChunk], is_duplicated: bool) -> FailedLoads {
        let StoredChunk { load: first, object, offset: start, .. } = chunks[0];
        let end = get_range_end(chunks);
        let key = format_data_key(first.source.segment.shard, object.epoch, object.number);
        let is_urgent = first.source.is_recent && first.store_access != StoreAccess::Preferred;
        let is_deferred = first.store_access == StoreAccess::Deferred;
        let priority = if is_urgent && !is_deferred { ReadPriority::High } else { ReadPriority::Normal };
        self.metrics.recent_store_reads.inc_by(is_urgent.into());
        // No search waits for a read of a lower priority.
        let _claim = is_urgent.then(|| self.claims.claim_chunks(chunks.iter().map(|chunk| chunk.load)));
        let options = ReadOptions { priority, is_duplicated };
        let range =
            self.store.get_data_range(&key, object.number, start..end, options).await.map_err(|error| {
                match error.kind {
                    ErrorKind::NotFound => format_error!(SegmentUnavailable, "{error}"),
                    _ => error,
                }
            });
        let accept_chunk = |chunk: &StoredChunk| {
            let accepted = range.clone().and_then(|bytes| {
                let range = (chunk.offset - start) as usize..(chunk.get_end() - start) as usize;
                let bytes = Bytes::copy_from_slice(&bytes[range]);
                self.metrics.store_bytes.inc_by(bytes.len() as u64);
                if chunk.is_neighbor {
                    let labels = chunk.load.source.list_labels(FillCause::Warming);
                    self.metrics.missed_bytes.get_or_create(&labels).inc_by(bytes.len() as u64);
                }
                self.accept_bytes(&chunk.load, bytes, Phase::StoreLoad)
                    .map_err(|error| error.add_context(format_args!("object [{key}] is corrupt")))
            });
            accepted.err().filter(|_| !chunk.is_neighbor).map(|error| (chunk.load, error))
        };
        chunks.iter().filter_map(accept_chunk).collect()
    }
}
