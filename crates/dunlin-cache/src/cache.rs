//! The memory tier and the cache's public interface.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, Environment, HashSet, SegmentId, ShardId};
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

use crate::disk_tier::DiskTier;
use crate::metrics::Metrics;
use crate::{CacheDisk, CacheStatistics};

/// The key, the table slot and the allocation headers of an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
/// An entry must fit in one shard of the memory tier.
const MIN_SHARD_BYTES: u64 = 64 << 20;
const MIN_QUEUE_BYTES: u64 = 32 << 20;
const MAX_QUEUE_BYTES: u64 = 64 << 20;
/// A purge scans the whole memory tier, so removals are batched.
const PURGE_DELAY: Duration = Duration::from_secs(1);

type ChunkKey = (SegmentId, ChunkRange);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheConfig {
    /// The bound of the memory tier. The queue of disk writes may hold a quarter as much again (from 32 to
    /// 64 MiB), plus one entry that is larger than the queue.
    pub memory_bytes: u64,
    /// The bound of the disk tier's files.
    pub disk_bytes: u64,
}

#[derive(Clone)]
struct CachedChunk {
    bytes: Bytes,
    /// Whether its eviction inserts it in the disk tier.
    is_written_back: bool,
}

#[derive(Clone)]
struct ChunkWeighter;

impl Weighter<ChunkKey, CachedChunk> for ChunkWeighter {
    fn weight(&self, _: &ChunkKey, chunk: &CachedChunk) -> u64 {
        chunk.bytes.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// It runs under a lock of the memory tier, which the disk tier never takes.
#[derive(Clone)]
struct WriteBack(Option<Arc<DiskTier>>);

impl Lifecycle<ChunkKey, CachedChunk> for WriteBack {
    type RequestState = ();

    fn on_evict(&self, (): &mut (), (segment, range): ChunkKey, chunk: CachedChunk) {
        if let Some(disk) = self.0.as_ref().filter(|_| chunk.is_written_back) {
            disk.insert_entry(segment, range.offset, chunk.bytes);
        }
    }
}

/// Clones share the cache. An idle cache has no task, buffer or open file.
#[derive(Clone)]
pub struct ByteCache(Arc<Inner>);

struct Inner {
    environment: Environment,
    memory: Cache<ChunkKey, CachedChunk, ChunkWeighter, FixedState, WriteBack>,
    memory_capacity: u64,
    /// The reserved and the withheld bytes of `memory_capacity`.
    deductions: Mutex<[u64; 2]>,
    disk: Option<Arc<DiskTier>>,
    removed_segments: Mutex<HashSet<SegmentId>>,
    metrics: Metrics,
}

impl ByteCache {
    /// Registers metrics in `environment`, so create one cache per node and clone it.
    pub fn new(environment: Environment, config: CacheConfig, disk: Option<Arc<dyn CacheDisk>>) -> Self {
        let metrics = Metrics::new(&environment);
        // The library's default shard count depends on the machine, which would break replay.
        let shard_count = 1 << (config.memory_bytes / MIN_SHARD_BYTES).clamp(1, 16).ilog2();
        let options = OptionsBuilder::new().shards(shard_count).weight_capacity(config.memory_bytes).build();
        let options = options.expect("weight_capacity is set");
        let queue_capacity = (config.memory_bytes / 4).clamp(MIN_QUEUE_BYTES, MAX_QUEUE_BYTES);
        let disk = disk.filter(|_| config.disk_bytes > 0).map(|disk| {
            Arc::new(DiskTier::new(
                environment.clone(),
                disk,
                config.disk_bytes,
                queue_capacity,
                metrics.clone(),
            ))
        });
        let memory =
            Cache::with_options(options, ChunkWeighter, FixedState::default(), WriteBack(disk.clone()));
        Self(Arc::new(Inner {
            environment,
            memory,
            memory_capacity: config.memory_bytes,
            deductions: Mutex::default(),
            disk,
            removed_segments: Mutex::default(),
            metrics,
        }))
    }

    /// Finds an entry of exactly `chunk` in the memory tier.
    #[inline]
    pub fn get_from_memory(&self, segment: SegmentId, chunk: ChunkRange) -> Option<Bytes> {
        let bytes = self.0.memory.get(&(segment, chunk)).map(|chunk| chunk.bytes);
        let metrics = &self.0.metrics;
        if bytes.is_some() { &metrics.memory_hits } else { &metrics.memory_misses }.inc();
        bytes
    }

    /// Whether the memory tier has `chunk`. It does not count as a use.
    pub fn is_in_memory(&self, segment: SegmentId, chunk: ChunkRange) -> bool {
        self.0.memory.contains_key(&(segment, chunk))
    }

    /// Reads `chunk` from any one entry of the disk tier that contains it, even if that entry is still
    /// queued. The memory tier is left alone, which suits merges.
    pub async fn get_from_disk(&self, segment: SegmentId, chunk: ChunkRange) -> Option<Bytes> {
        self.0.disk.as_ref()?.read_range(segment, chunk.to_range()).await
    }

    /// Whether `get_from_disk` is likely to find `chunk`.
    pub fn is_on_disk(&self, segment: SegmentId, chunk: ChunkRange) -> bool {
        self.0.disk.as_ref().is_some_and(|disk| disk.contains_range(segment, &chunk.to_range()))
    }

    /// Looks in memory and then on disk. A hit on disk is copied to the memory tier.
    pub async fn get(&self, segment: SegmentId, chunk: ChunkRange) -> Option<Bytes> {
        if let Some(bytes) = self.get_from_memory(segment, chunk) {
            return Some(bytes);
        }
        let bytes = self.get_from_disk(segment, chunk).await?;
        Some(self.insert_in_memory(segment, chunk.offset, bytes))
    }

    /// Inserts one chunk in both tiers. The caller has verified `bytes`.
    pub fn insert(&self, segment: SegmentId, offset: u64, bytes: Bytes) {
        let bytes = self.insert_in_memory(segment, offset, bytes);
        self.insert_on_disk(segment, offset, bytes);
    }

    /// Inserts one chunk in the memory tier only, and returns the cached copy.
    pub fn insert_in_memory(&self, segment: SegmentId, offset: u64, bytes: Bytes) -> Bytes {
        self.insert_chunk(segment, offset, CachedChunk { bytes, is_written_back: false })
    }

    /// As `insert_in_memory`, but the chunk moves to the disk tier when it is evicted. So a cache that has room in memory
    /// writes nothing, and the tiers' capacities add up.
    pub fn insert_with_write_back(&self, segment: SegmentId, offset: u64, bytes: Bytes) -> Bytes {
        self.insert_chunk(segment, offset, CachedChunk { bytes, is_written_back: true })
    }

    fn insert_chunk(&self, segment: SegmentId, offset: u64, mut chunk: CachedChunk) -> Bytes {
        let Ok(length) = u32::try_from(chunk.bytes.len()) else { return chunk.bytes };
        // `bytes` may be a slice of a larger buffer, which would stay allocated without being counted.
        chunk.bytes = Bytes::copy_from_slice(&chunk.bytes);
        let bytes = chunk.bytes.clone();
        self.0.memory.insert((segment, ChunkRange { offset, length }), chunk);
        self.0.metrics.memory_bytes.set(self.0.memory.weight() as i64);
        bytes
    }

    /// Queues any range of a segment, such as all of it, for the disk tier. It is readable at once. Returns
    /// whether the tier has it: a full queue drops the entry instead of blocking.
    pub fn insert_on_disk(&self, segment: SegmentId, offset: u64, bytes: Bytes) -> bool {
        self.0.disk.as_ref().is_some_and(|disk| disk.insert_entry(segment, offset, bytes))
    }

    /// Whether an insert that can wait should, so that the queue keeps room for those that cannot.
    pub fn is_disk_backlogged(&self) -> bool {
        self.0.disk.as_ref().is_some_and(|disk| disk.is_queue_half_full())
    }

    /// Makes the disk tier evict `segment` before any that is not demoted, however often it is read.
    pub fn demote_segment(&self, segment: SegmentId) {
        if let Some(disk) = &self.0.disk {
            disk.set_demotion(segment, true);
        }
    }

    /// Counts as a use of the files of `segment` in the disk tier, and ends its demotion.
    pub fn renew_on_disk(&self, segment: SegmentId) {
        if let Some(disk) = &self.0.disk {
            disk.set_demotion(segment, false);
        }
    }

    /// Demotes every segment of `shard` that is on disk now, or ends their demotion.
    pub fn set_shard_demotion(&self, shard: ShardId, is_demoted: bool) {
        if let Some(disk) = &self.0.disk {
            disk.set_shard_demotion(shard, is_demoted);
        }
    }

    /// Frees the entries of `segment`: on disk at once, in memory within a second.
    pub fn remove_segment(&self, segment: SegmentId) {
        if let Some(disk) = &self.0.disk {
            disk.remove_segment(segment);
        }
        let mut removed_segments = self.0.removed_segments.lock();
        if removed_segments.insert(segment) && removed_segments.len() == 1 {
            let inner = Arc::clone(&self.0);
            self.0.environment.spawn_task(async move {
                inner.environment.sleep(PURGE_DELAY).await;
                let segments = std::mem::take(&mut *inner.removed_segments.lock());
                inner.memory.retain(|(segment, _), _| !segments.contains(segment));
                // An eviction during the delay may have written some of their chunks back.
                if let Some(disk) = &inner.disk {
                    segments.iter().for_each(|segment| disk.remove_segment(*segment));
                }
                inner.metrics.memory_bytes.set(inner.memory.weight() as i64);
            });
        }
    }

    /// Leaves `byte_count` of the memory tier's capacity to other caches, until the next call.
    pub fn set_reserved_memory(&self, byte_count: u64) {
        self.replace_deduction(0, byte_count);
    }

    /// Shrinks the memory tier by a further `byte_count`, which the process lacks. It replaces the previous amount.
    pub fn set_withheld_memory(&self, byte_count: u64) {
        self.replace_deduction(1, byte_count);
    }

    fn replace_deduction(&self, index: usize, byte_count: u64) {
        let mut deductions = self.0.deductions.lock();
        deductions[index] = byte_count;
        let capacity = self.0.memory_capacity.saturating_sub(deductions.iter().sum());
        if capacity != self.0.memory.capacity() {
            self.0.memory.set_capacity(capacity);
            self.0.metrics.memory_bytes.set(self.0.memory.weight() as i64);
        }
    }

    /// It includes the reserved memory.
    pub fn get_memory_capacity(&self) -> u64 {
        self.0.memory_capacity
    }

    /// The capacity of the memory tier less the reserved memory.
    pub fn get_unreserved_capacity(&self) -> u64 {
        self.0.memory.capacity()
    }

    /// 0 without a disk tier.
    pub fn get_disk_capacity(&self) -> u64 {
        self.0.disk.as_ref().map_or(0, |disk| disk.capacity)
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        self.0.metrics.get_statistics()
    }
}
