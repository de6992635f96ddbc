//! Makes a search's read of a recent segment from the store bring the adjacent chunks that later searches will need.
//! A read costs a request and its latency whatever its size, and a cold tier is bound by the store's limit on requests.
//! See `journal/cache-fill.md`.
//!
//! Invariant: a claim ends with its read, even if that fails or is dropped. Its waiters then read what they still lack.

use std::time::Duration;

use dunlin_cache::MAX_SMALL_CHUNK_BYTES;
use dunlin_core::{ChunkRange, HashMap, HashSet, SegmentId};
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::{SemaphorePermit, oneshot};

use super::{ChunkLoader, ChunkRead, StoreAccess};

/// On each side of a missing chunk. It takes 10 ms of a link.
const MAX_NEIGHBOR_BYTES: u64 = 1 << 20;
/// Of all reads in progress: about a second of a link. Further reads bring only what their searches lack.
pub(super) const PENDING_NEIGHBOR_KIB_PER_CORE: usize = 96 << 10;
/// A cache that would evict them sooner gets none.
const MIN_NEIGHBOR_RETENTION: Duration = Duration::from_secs(10);

/// Completes when a read has ended.
type ClaimEnd = Shared<oneshot::Receiver<()>>;

/// A chunk, and whether its read is `StoreAccess::Deferred`.
type ClaimKey = (SegmentId, ChunkRange, bool);

fn get_claim_key(load: &ChunkRead) -> ClaimKey {
    (load.source.segment, load.chunk, load.store_access == StoreAccess::Deferred)
}

/// The chunks that searches are reading from the store.
#[derive(Default)]
pub(super) struct ChunkClaims(Mutex<HashMap<ClaimKey, ClaimEnd>>);

pub(super) struct ClaimGuard<'a> {
    claims: &'a ChunkClaims,
    keys: Vec<ClaimKey>,
    _sender: oneshot::Sender<()>,
}

impl Drop for ClaimGuard<'_> {
    fn drop(&mut self) {
        let mut claims = self.claims.0.lock();
        self.keys.iter().for_each(|key| drop(claims.remove(key)));
    }
}

impl ChunkClaims {
    pub(super) fn claim_chunks(&self, loads: impl Iterator<Item = ChunkRead>) -> ClaimGuard<'_> {
        let (_sender, receiver) = oneshot::channel();
        let (end, mut claims) = (receiver.shared(), self.0.lock());
        let keys = loads.map(|load| get_claim_key(&load));
        let keys = Vec::from_iter(keys.filter(|key| !claims.contains_key(key)));
        claims.extend(keys.iter().map(|key| (*key, end.clone())));
        ClaimGuard { claims: self, keys, _sender }
    }

    pub(super) fn find_claim(&self, load: &ChunkRead) -> Option<ClaimEnd> {
        let claims = self.0.lock();
        claims
            .get(&(load.source.segment, load.chunk, false))
            .or_else(|| claims.get(&get_claim_key(load)))
            .cloned()
    }
}

impl ChunkLoader {
    /// The chunks that may be read with `load`, in offset order: the partitions of its filter, or on the segment's home all.
    fn list_candidates(&self, ChunkRead { source, chunk, .. }: &ChunkRead) -> Vec<ChunkRange> {
        if source.filter.to_range().contains(&chunk.offset) {
            let offsets = source.filter.to_range().step_by(chunk.length.max(1) as usize).take(u8::MAX.into());
            return offsets.map(|offset| ChunkRange { offset, length: chunk.length }).collect();
        }
        let reader = self.readers.get(&source.segment).filter(|_| source.placement.fetch_unit.is_none());
        reader.map(|reader| reader.list_chunks()).unwrap_or_default()
    }

    /// The missing small chunks that only such chunks separate from a small one of `loads`. Hold the permits until
    /// they have been read.
    pub(super) fn list_neighbors(&self, loads: &[ChunkRead]) -> (Vec<ChunkRead>, Vec<SemaphorePermit<'_>>) {
        let mut listed = HashSet::from_iter(loads.iter().map(|load| (load.source.segment, load.chunk)));
        let (mut neighbors, mut permits) = (Vec::new(), Vec::new());
        for load in loads.iter().filter(|load| load.chunk.length <= MAX_SMALL_CHUNK_BYTES) {
            let (segment, chunks) = (load.source.segment, self.list_candidates(load));
            let Ok(index) = chunks.binary_search(&load.chunk) else { continue };
            let mut is_added = |neighbor: &ChunkRead| {
                neighbor.chunk.length <= MAX_SMALL_CHUNK_BYTES
                    && neighbor.chunk.offset.abs_diff(load.chunk.offset) <= MAX_NEIGHBOR_BYTES
                    && !self.cache.is_in_memory(segment, neighbor.chunk)
                    && self.claims.find_claim(neighbor).is_none()
                    && listed.insert((segment, neighbor.chunk))
            };
            let create_read = |chunk: &ChunkRange| ChunkRead { chunk: *chunk, ..*load };
            let start = neighbors.len();
            neighbors.extend(chunks[..index].iter().rev().map(create_read).take_while(&mut is_added));
            neighbors.extend(chunks[index + 1..].iter().map(create_read).take_while(&mut is_added));
            let kib = neighbors[start..].iter().map(|read| read.chunk.length >> 10).sum();
            let Ok(permit) = self.neighbor_kib.try_acquire_many(kib) else {
                neighbors.truncate(start);
                break;
            };
            permits.push(permit);
        }
        let has_room = self.cache.has_room(neighbors.iter().map(|read| read.chunk), MIN_NEIGHBOR_RETENTION);
        if has_room { (neighbors, permits) } else { Default::default() }
    }
}
