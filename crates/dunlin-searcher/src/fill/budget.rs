//! Bounds the bytes that a busy node has in flight for large loads, so that they delay neither small loads nor
//! the searches that need none. See `journal/fill-budget.md`.
//!
//! Each class loads one batch at a time, so its rate follows the network and the source. A caller waits here before
//! its load is registered: if it leaves, the load never starts, and no other caller can be waiting for it.
//!
//! Invariants: a permit is held for at most `MAX_PERMIT_DURATION`, so no load waits for another to complete. Every
//! queue is first in, first out, so no class starves.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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
/// A node is busy if it has this many requests in progress, or admitted as many in the last second. Otherwise it has
/// no searches to protect, and loads without a limit.
const MIN_BUSY_REQUEST_COUNT: u64 = 5;

pub(super) type FillPermit = OwnedMutexGuard<()>;

#[derive(Default)]
pub(crate) struct FillBudget {
    is_node_busy: AtomicBool,
    recent_queue: Arc<Mutex<()>>,
    old_queue: Arc<Mutex<()>>,
}

impl FillBudget {
    /// `request_count` is the searches, leaf requests and fetches that the node admitted in the last second.
    pub(crate) fn record_request_rate(&self, request_count: u64) {
        self.is_node_busy.store(request_count >= MIN_BUSY_REQUEST_COUNT, Ordering::Relaxed);
    }

    /// Applies the budget before the next `record_request_rate`, as a node's first second requires.
    pub(crate) fn record_concurrent_requests(&self, request_count: u64) {
        self.is_node_busy.fetch_or(request_count >= MIN_BUSY_REQUEST_COUNT, Ordering::Relaxed);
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
        (byte_count > MAX_SMALL_LOAD_BYTES && self.is_node_busy.load(Ordering::Relaxed))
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
