//! Bounds the bytes that a busy node has in flight for large loads, so that they delay neither small loads nor
//! the searches that need none. See `journal/fill-budget.md`.
//!
//! Each class loads one batch at a time, so its rate follows the network and the source. A caller waits here before
//! its load is registered: if it leaves, the load never starts, and no other caller can be waiting for it.
//!
//! Invariants: a permit is held for at most `MAX_PERMIT_DURATION`, so no load waits for another to complete. Every
//! queue is first in, first out, so no class starves.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};

use super::FillClass;

/// With the batch sizes, it sets the rate from a source with a long latency: 16 MB/s per core for recent chunks, and
/// 33 MB/s for old ones.
pub(super) const MAX_PERMIT_DURATION: Duration = Duration::from_millis(64);
const RECENT_BATCH_BYTES_PER_CORE: u64 = 1 << 20;
const OLD_BATCH_BYTES_PER_CORE: u64 = 2 << 20;
/// A load of up to this many bytes in total needs no permit.
const MAX_SMALL_LOAD_BYTES: u64 = 256 << 10;
/// A node is busy if it ran this many requests for recent segments alone in this second or the previous one.
/// Otherwise it has no short searches to protect, and loads without a limit.
const MIN_BUSY_REQUEST_COUNT: u64 = 5;

pub(super) type FillPermit = OwnedMutexGuard<()>;

#[derive(Default)]
pub(crate) struct FillBudget {
    /// The requests for recent segments alone, in this second and in the previous one.
    request_counts: [AtomicU64; 2],
    recent_queue: Arc<Mutex<()>>,
    old_queue: Arc<Mutex<()>>,
}

impl FillBudget {
    pub(crate) fn record_recent_request(&self) {
        self.request_counts[0].fetch_add(1, Ordering::Relaxed);
    }

    /// Called once a second.
    pub(crate) fn rotate_request_counts(&self) {
        self.request_counts[1].store(self.request_counts[0].swap(0, Ordering::Relaxed), Ordering::Relaxed);
    }

    fn is_node_busy(&self) -> bool {
        self.request_counts.iter().any(|count| count.load(Ordering::Relaxed) >= MIN_BUSY_REQUEST_COUNT)
    }

    /// The size of the batches of a load of `byte_count` bytes. `None` if it needs no permit.
    pub(super) fn select_batch_bytes(
        &self,
        class: FillClass,
        byte_count: u64,
        core_count: usize,
    ) -> Option<u64> {
        let bytes_per_core = match class {
            FillClass::Fresh => return None,
            FillClass::Recent => RECENT_BATCH_BYTES_PER_CORE,
            FillClass::Old => OLD_BATCH_BYTES_PER_CORE,
        };
        (byte_count > MAX_SMALL_LOAD_BYTES && self.is_node_busy())
            .then_some(bytes_per_core * core_count as u64)
    }

    pub(super) async fn acquire_permit(&self, class: FillClass) -> FillPermit {
        if class != FillClass::Old {
            return self.recent_queue.clone().lock_owned().await;
        }
        let permit = self.old_queue.clone().lock_owned().await;
        // An old batch also waits for every recent batch that is queued by now.
        drop(self.recent_queue.lock().await);
        permit
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn limits_only_large_committed_loads_of_a_busy_node() {
        let budget = FillBudget::default();
        let list_limits =
            |byte_count| FillClass::ALL.map(|class| budget.select_batch_bytes(class, byte_count, 2));
        assert_eq!(list_limits(u64::MAX), [None; 3]);
        (0..MIN_BUSY_REQUEST_COUNT).for_each(|_| budget.record_recent_request());
        for _ in 0..2 {
            assert_eq!(list_limits(u64::MAX), [None, Some(2 << 20), Some(4 << 20)]);
            assert_eq!(list_limits(MAX_SMALL_LOAD_BYTES), [None; 3]);
            budget.rotate_request_counts();
        }
        assert_eq!(list_limits(u64::MAX), [None; 3]);
    }

    #[tokio::test]
    async fn old_batch_waits_for_earlier_recent_batches_only() {
        let budget = FillBudget::default();
        let first_permit = budget.acquire_permit(FillClass::Recent).await;
        let mut old_batch = pin!(budget.acquire_permit(FillClass::Old));
        let mut later_batch = pin!(budget.acquire_permit(FillClass::Recent));
        assert!(old_batch.as_mut().now_or_never().is_none() && later_batch.as_mut().now_or_never().is_none());
        drop(first_permit);
        let old_permit = old_batch.now_or_never();
        assert!(old_permit.is_some() && later_batch.now_or_never().is_some());
    }
}
