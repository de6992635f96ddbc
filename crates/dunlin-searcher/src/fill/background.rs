//! Loads chunks for which no search waits, slowly enough to leave the CPU and the network to those for which one does.
//!
//! Invariant: all such loads of a node share one budget. A batch takes the time that its bytes need at the rate of its
//! priority, and meanwhile no batch of the same or a lower priority starts. Warming takes longer while the store is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{ChunkLoader, ChunkRead, FillCause, split_reads};

/// By descending priority: moved replicas, other copies, the small chunks of homes, and their large ones.
const BYTES_PER_CORE_SECOND: [f64; 4] = [120e6, 60e6, 60e6, 30e6];
/// Loads of this priority or a lower one pause while searches wait for a core, for bytes or for the store.
const WARMING_PRIORITY: usize = 2;
/// Searches on both nodes wait behind at most one such batch. It is too large to be compressed.
const BATCH_BYTES: u64 = 1 << 20;
const MAX_AWAITED_BYTES_PER_CORE: u64 = 4 << 20;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
const PAUSE_DURATION: Duration = Duration::from_millis(150);
/// Warming batches that take longer on average are queued in the store, ahead of searches' reads and of the log. A store with
/// saturated links throttles nothing, and each of a hundred new searchers sees only its own few reads.
const MAX_UNQUEUED_BATCH_SECONDS: f64 = 0.35;
/// Above that duration, the rate falls with this power of it: to a tenth at 0.5 s.
const SLOWDOWN_EXPONENT: i32 = 6;
const MAX_SLOWDOWN: f64 = 32.0;
/// The weight of one batch in the mean duration. One stalled read counts as at most `MAX_BATCH_SECONDS`.
const BATCH_WEIGHT: f64 = 1.0 / 16.0;
const MAX_BATCH_SECONDS: f64 = 1.0;

pub(super) struct BackgroundBudget {
    /// One permit for each priority, so that its loads take turns.
    turns: [Semaphore; BYTES_PER_CORE_SECOND.len()],
    /// For each priority, when its latest batch has used up its time.
    end_times: Mutex<[MonotonicTime; BYTES_PER_CORE_SECOND.len()]>,
    /// The recent bytes that searches and new replicas wait for.
    awaited_bytes: AtomicU64,
    /// The loads of homes' small chunks in progress. Their large chunks wait for them, so the two never add up at the store.
    warming_count: AtomicU64,
    mean_warming_batch_seconds: Mutex<f64>,
}

impl Default for BackgroundBudget {
    fn default() -> Self {
        let turns = std::array::from_fn(|_| Semaphore::new(1));
        Self {
            turns,
            end_times: Mutex::default(),
            awaited_bytes: AtomicU64::new(0),
            warming_count: AtomicU64::new(0),
            mean_warming_batch_seconds: Mutex::default(),
        }
    }
}

/// Adds an amount to a counter until it is dropped.
pub(crate) struct CounterGuard<'a>(&'a AtomicU64, u64);

impl<'a> CounterGuard<'a> {
    fn new(counter: &'a AtomicU64, amount: u64) -> Self {
        counter.fetch_add(amount, Ordering::Relaxed);
        Self(counter, amount)
    }
}

impl Drop for CounterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl ChunkLoader {
    pub(crate) fn register_awaited_bytes(&self, byte_count: u64) -> CounterGuard<'_> {
        CounterGuard::new(&self.budget.awaited_bytes, byte_count)
    }

    fn is_under_pressure(&self, read: &ChunkRead) -> bool {
        self.budget.awaited_bytes.load(Ordering::Relaxed)
            > MAX_AWAITED_BYTES_PER_CORE * self.peers.environment.get_core_count() as u64
            || self.scheduler.get_queue_delay() > MAX_QUEUE_DELAY
            || self.is_store_saturated(&read.source)
            || self.cache.is_disk_backlogged()
    }

    /// Waits until `batch`, which is not empty, may start, and charges its bytes.
    async fn acquire_budget(&self, priority: usize, batch: &[ChunkRead]) {
        let (environment, budget) = (&self.peers.environment, &self.budget);
        let _turn = budget.turns[priority].acquire().await;
        loop {
            let end_time = budget.end_times.lock()[..=priority].iter().copied().max().unwrap_or_default();
            if end_time > environment.get_monotonic_time() {
                environment.sleep_until(end_time).await;
            } else if priority >= WARMING_PRIORITY && self.is_under_pressure(&batch[0])
                || priority > WARMING_PRIORITY && budget.warming_count.load(Ordering::Relaxed) > 0
            {
                environment.sleep(environment.apply_jitter(PAUSE_DURATION)).await;
            } else {
                break;
            }
        }
        let missing = batch.iter().filter(|read| !self.cache.is_in_memory(read.source.segment, read.chunk));
        let byte_count: f64 = missing.map(|read| f64::from(read.chunk.length)).sum();
        let slowdown = match priority >= WARMING_PRIORITY {
            true => (*budget.mean_warming_batch_seconds.lock() / MAX_UNQUEUED_BATCH_SECONDS)
                .powi(SLOWDOWN_EXPONENT)
                .clamp(1.0, MAX_SLOWDOWN),
            false => 1.0,
        };
        let seconds =
            slowdown * byte_count / BYTES_PER_CORE_SECOND[priority] / environment.get_core_count() as f64;
        budget.end_times.lock()[priority] =
            environment.get_monotonic_time() + Duration::from_secs_f64(seconds);
    }

    /// Concurrent calls take turns. A chunk that fails is loaded by the next search that needs it.
    pub(crate) async fn load_paced(self: &Arc<Self>, reads: &[ChunkRead], cause: FillCause) {
        let priority = match cause {
            FillCause::MovedReplica => 0,
            FillCause::Warming => WARMING_PRIORITY,
            FillCause::RowWarming => WARMING_PRIORITY + 1,
            _ => 1,
        };
        let is_missing =
            |read: &ChunkRead| self.cache.get_from_memory(read.source.segment, read.chunk).is_none();
        let reads = Vec::from_iter(reads.iter().copied().filter(is_missing));
        let _warming = CounterGuard::new(&self.budget.warming_count, (priority == WARMING_PRIORITY).into());
        for batch in split_reads(&reads, BATCH_BYTES) {
            self.acquire_budget(priority, batch).await;
            let start_time = self.peers.environment.get_monotonic_time();
            self.load_chunks(batch, cause).await;
            if priority >= WARMING_PRIORITY {
                let duration = self.peers.environment.get_monotonic_time() - start_time;
                let mean_seconds = &mut *self.budget.mean_warming_batch_seconds.lock();
                *mean_seconds +=
                    (duration.as_secs_f64().min(MAX_BATCH_SECONDS) - *mean_seconds) * BATCH_WEIGHT;
            }
        }
    }
}
