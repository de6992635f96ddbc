//! The chunks in memory, and the order of their eviction. See `journal/cache-eviction.md`.
//!
//! A miss delays a search about equally whatever its size, so a large chunk must be used more often to stay. Each size
//! class is a queue in the order of use, and the victim has the longest idle time multiplied by its class's factor.
//!
//! Invariant: each entry is in exactly one queue, at its `use_time`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, HashMap, HashSet, MonotonicTime, SegmentId};

/// The key, the table slot, the queue's node and the allocation headers of an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 200;
/// Under four bytes for each row of a full group. Larger chunks hold identifiers and the variable parts of texts, which few
/// searches read. It bounds the first size class, and doubles for each further one.
pub const MAX_SMALL_CHUNK_BYTES: u32 = 120 << 10;
/// By class. The last is that of the chunks that have not been used since a scan inserted them.
const IDLE_TIME_FACTORS: [u64; 4] = [1, 4, 8, 64];
const SCANNED_CLASS: usize = IDLE_TIME_FACTORS.len() - 1;
/// A use within this time of the previous one leaves the queues unchanged, so that it needs no exclusive lock.
const USE_TIME_RESOLUTION_NANOS: u64 = 1_000_000_000;

pub(crate) type ChunkKey = (SegmentId, ChunkRange);

#[derive(Clone, Copy, Debug, Default)]
pub struct InsertOptions {
    /// The chunk moves to the disk tier when it is evicted. So a cache that has room in memory writes nothing, and the
    /// tiers' capacities add up.
    pub is_written_back: bool,
    /// Another use is likely. Otherwise the chunk is evicted early unless it has one, so that a scan cannot flush the cache.
    pub expects_reuse: bool,
}

pub(crate) struct Entry {
    pub bytes: Bytes,
    pub is_written_back: bool,
    class: u8,
    use_time: u64,
}

fn compute_size_class(length: u32) -> usize {
    let class = length.div_ceil(MAX_SMALL_CHUNK_BYTES).next_power_of_two().ilog2();
    (class as usize).min(SCANNED_CLASS - 1)
}

fn compute_weight(chunk: ChunkRange) -> u64 {
    u64::from(chunk.length) + ENTRY_OVERHEAD_BYTES
}

#[derive(Default)]
pub(crate) struct MemoryTier {
    entries: HashMap<ChunkKey, Entry>,
    queues: [BTreeMap<u64, ChunkKey>; IDLE_TIME_FACTORS.len()],
    /// The latest chunks that were evicted from `SCANNED_CLASS`, in two generations. Inserting one again counts as its use.
    evicted_scans: [HashSet<ChunkKey>; 2],
    /// Nanoseconds, as of the last `advance_clock`. Each use adds one, so that its time is a free key.
    clock: u64,
    pub weight: u64,
    pub capacity: u64,
}

impl MemoryTier {
    pub(crate) fn advance_clock(&mut self, now: MonotonicTime) {
        self.clock = self.clock.max(now.0.as_nanos() as u64);
    }

    /// The flag tells whether a use must be passed to [`Self::record_use`].
    #[inline]
    pub(crate) fn find_chunk(&self, key: &ChunkKey) -> Option<(&Bytes, bool)> {
        let entry = self.entries.get(key)?;
        let is_outdated = self.clock - entry.use_time >= USE_TIME_RESOLUTION_NANOS;
        Some((&entry.bytes, is_outdated || usize::from(entry.class) == SCANNED_CLASS))
    }

    pub(crate) fn record_use(&mut self, key: ChunkKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            self.queues[usize::from(entry.class)].remove(&entry.use_time);
            self.clock += 1;
            (entry.class, entry.use_time) = (compute_size_class(key.1.length) as u8, self.clock);
            self.queues[usize::from(entry.class)].insert(entry.use_time, key);
        }
    }

    /// Counts as a use `idle_time` ago, unless the chunk has had a later one.
    pub(crate) fn limit_idle_time(&mut self, key: ChunkKey, idle_time: Duration) {
        self.clock += 1;
        let mut use_time = self.clock.saturating_sub(idle_time.as_nanos() as u64);
        if let Some(entry) = self.entries.get_mut(&key).filter(|entry| entry.use_time < use_time) {
            let queue = &mut self.queues[usize::from(entry.class)];
            queue.remove(&entry.use_time);
            while queue.contains_key(&use_time) {
                use_time -= 1;
            }
            queue.insert(use_time, key);
            entry.use_time = use_time;
        }
    }

    /// The caller then calls [`Self::evict_excess`].
    pub(crate) fn insert_chunk(&mut self, key: ChunkKey, bytes: Bytes, options: InsertOptions) {
        self.remove_entry(&key);
        let is_reused = self.evicted_scans.iter().any(|keys| keys.contains(&key));
        let class =
            if options.expects_reuse || is_reused { compute_size_class(key.1.length) } else { SCANNED_CLASS };
        self.clock += 1;
        self.weight += compute_weight(key.1);
        self.queues[class].insert(self.clock, key);
        let (is_written_back, use_time) = (options.is_written_back, self.clock);
        self.entries.insert(key, Entry { bytes, is_written_back, class: class as u8, use_time });
    }

    /// Whether `chunk` alone exceeds the capacity.
    pub(crate) fn is_oversized(&self, chunk: ChunkRange) -> bool {
        compute_weight(chunk) > self.capacity
    }

    fn remove_entry(&mut self, key: &ChunkKey) -> Option<Entry> {
        let entry = self.entries.remove(key)?;
        self.queues[usize::from(entry.class)].remove(&entry.use_time);
        self.weight -= compute_weight(key.1);
        Some(entry)
    }

    pub(crate) fn remove_segments(&mut self, is_removed: impl Fn(SegmentId) -> bool) {
        for ((_, chunk), entry) in self.entries.extract_if(|(segment, _), _| is_removed(*segment)) {
            self.queues[usize::from(entry.class)].remove(&entry.use_time);
            self.weight -= compute_weight(chunk);
        }
    }

    /// The next chunk to evict, after its idle time multiplied by its factor.
    fn find_victim(&self) -> Option<(u64, ChunkKey)> {
        let queues = self.queues.iter().zip(IDLE_TIME_FACTORS);
        let victims = queues.filter_map(|(queue, factor)| {
            let (use_time, key) = queue.first_key_value()?;
            Some(((self.clock - use_time).saturating_mul(factor), *key))
        });
        victims.max()
    }

    pub(crate) fn evict_excess(&mut self) -> Vec<(ChunkKey, Entry)> {
        let mut evicted = Vec::new();
        while self.weight > self.capacity
            && let Some((_, key)) = self.find_victim()
            && let Some(entry) = self.remove_entry(&key)
        {
            if usize::from(entry.class) == SCANNED_CLASS {
                if self.evicted_scans[0].len() > self.entries.len() / 4 {
                    self.evicted_scans[1] = std::mem::take(&mut self.evicted_scans[0]);
                }
                self.evicted_scans[0].insert(key);
            }
            evicted.push((key, entry));
        }
        evicted
    }

    pub(crate) fn has_room(&self, chunks: impl Iterator<Item = ChunkRange>, idle_time: Duration) -> bool {
        let (weight, length) = chunks.fold((0, 0), |(weight, length), chunk| {
            (weight + compute_weight(chunk), chunk.length.max(length))
        });
        let weighted_time = idle_time.as_nanos() * u128::from(IDLE_TIME_FACTORS[compute_size_class(length)]);
        self.weight + weight <= self.capacity
            || weight <= self.capacity
                && self.find_victim().is_some_and(|(time, _)| u128::from(time) > weighted_time)
    }
}
