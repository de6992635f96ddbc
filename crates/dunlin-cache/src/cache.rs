//! The cache's public interface.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, Environment, HashSet, SegmentId, ShardId};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::disk_tier::DiskTier;
use crate::memory_tier::{InsertOptions, MemoryTier};
use crate::metrics::Metrics;
use crate::{CacheDisk, CacheStatistics};

const MIN_QUEUE_BYTES: u64 = 32 << 20;
const MAX_QUEUE_BYTES: u64 = 64 << 20;
/// A purge scans the whole memory tier, so removals are batched.
const PURGE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheConfig {
    /// The bound of the memory tier. The queue of disk writes may hold a quarter as much again (from 32 to
    /// 64 MiB), plus one entry that is larger than the queue.
    pub memory_bytes: u64,
    /// The bound of the disk tier's files.
    pub disk_bytes: u64,
}

/// Clones share the cache. An idle cache has no task, buffer or open file.
#[derive(Clone)]
pub struct ByteCache(Arc<Inner>);

struct Inner {
    environment: Environment,
    memory: RwLock<MemoryTier>,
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
        let mut memory = MemoryTier::default();
        memory.capacity = config.memory_bytes;
        Self(Arc::new(Inner {
            environment,
            memory: RwLock::new(memory),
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
        let (key, memory) = ((segment, chunk), self.0.memory.read());
        let (bytes, is_new_use) = memory.find_chunk(&key).map(|(bytes, flag)| (bytes.clone(), flag)).unzip();
        drop(memory);
        if is_new_use == Some(true) {
            self.0.memory.write().record_use(key);
        }
        let metrics = &self.0.metrics;
        if bytes.is_some() { &metrics.memory_hits } else { &metrics.memory_misses }.inc();
        bytes
    }

    /// Whether the memory tier has `chunk`. It does not count as a use.
    pub fn is_in_memory(&self, segment: SegmentId, chunk: ChunkRange) -> bool {
        self.0.memory.read().find_chunk(&(segment, chunk)).is_some()
    }

    /// Makes those of `chunks` that are in memory count as idle for at most `idle_time`.
    pub fn renew_in_memory(
        &self,
        segment: SegmentId,
        chunks: impl Iterator<Item = ChunkRange>,
        idle_time: Duration,
    ) {
        let mut memory = self.lock_memory();
        chunks.for_each(|chunk| memory.limit_idle_time((segment, chunk), idle_time));
    }

    /// Whether the memory tier would keep `chunks` for `idle_time` without a use. A load that no search waits for is
    /// otherwise wasted, or evicts chunks that are used more often.
    pub fn has_room(&self, chunks: impl Iterator<Item = ChunkRange>, idle_time: Duration) -> bool {
        self.lock_memory().has_room(chunks, idle_time)
    }

    fn lock_memory(&self) -> RwLockWriteGuard<'_, MemoryTier> {
        let mut memory = self.0.memory.write();
        memory.advance_clock(self.0.environment.get_monotonic_time());
        memory
    }

    fn evict_excess(&self, mut memory: RwLockWriteGuard<'_, MemoryTier>) {
        let evicted = memory.evict_excess();
        self.0.metrics.memory_bytes.set(memory.weight as i64);
        drop(memory);
        for ((segment, chunk), entry) in evicted {
            self.0.metrics.evicted_bytes.inc_by(chunk.length.into());
            if entry.is_written_back {
                self.insert_on_disk(segment, chunk.offset, entry.bytes);
            }
        }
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
        // `bytes` may be a slice of a larger buffer.
        self.insert_chunk(segment, offset, Bytes::copy_from_slice(&bytes), InsertOptions::default())
    }

    /// Inserts and returns `bytes` themselves. They must not be a slice of a larger buffer, which would stay allocated
    /// without being counted.
    pub fn insert_chunk(
        &self,
        segment: SegmentId,
        offset: u64,
        bytes: Bytes,
        options: InsertOptions,
    ) -> Bytes {
        let Ok(length) = u32::try_from(bytes.len()) else { return bytes };
        let chunk = ChunkRange { offset, length };
        let mut memory = self.lock_memory();
        if !memory.is_oversized(chunk) {
            memory.insert_chunk((segment, chunk), bytes.clone(), options);
            self.evict_excess(memory);
        } else if options.is_written_back {
            drop(memory);
            self.insert_on_disk(segment, offset, bytes.clone());
        }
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
                inner.memory.write().remove_segments(|segment| segments.contains(&segment));
                // An eviction during the delay may have written some of their chunks back.
                if let Some(disk) = &inner.disk {
                    segments.iter().for_each(|segment| disk.remove_segment(*segment));
                }
                inner.metrics.memory_bytes.set(inner.memory.read().weight as i64);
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
        let mut memory = self.lock_memory();
        memory.capacity = self.0.memory_capacity.saturating_sub(deductions.iter().sum());
        self.evict_excess(memory);
    }

    /// It includes the reserved memory.
    pub fn get_memory_capacity(&self) -> u64 {
        self.0.memory_capacity
    }

    /// The capacity of the memory tier less the reserved memory.
    pub fn get_unreserved_capacity(&self) -> u64 {
        self.0.memory.read().capacity
    }

    /// 0 without a disk tier.
    pub fn get_disk_capacity(&self) -> u64 {
        self.0.disk.as_ref().map_or(0, |disk| disk.capacity)
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        self.0.metrics.get_statistics()
    }
}
