//! Tracks the progress of running write batches, which extends their deadlines here and at their senders.
//!
//! Invariants: a batch is never logged after the last deadline that its sender has sent, so it cannot replace a write that follows
//! its failure. One that arrived without delay stops `WRITE_RESPONSE_TIME` earlier, so that its refusal reaches the sender.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_RESPONSE_TIME, WRITE_TIMEOUT};
use dunlin_core::{Environment, HashMap, HashSet, MonotonicTime, NodeId};
use dunlin_protocol::{BatchId, WriteBatch};
use parking_lot::Mutex;

pub(crate) struct BatchDeadline {
    environment: Environment,
    start_time: MonotonicTime,
    initial_timeout: Duration,
    last_progress_time: Mutex<Option<MonotonicTime>>,
    sender_deadline: Mutex<MonotonicTime>,
}

impl BatchDeadline {
    pub(crate) fn record_progress(&self) {
        *self.last_progress_time.lock() = Some(self.environment.get_monotonic_time());
    }

    /// Until the batch must be logged.
    pub(super) fn get_logging_timeout(&self) -> Duration {
        self.compute_timeout(self.initial_timeout, WRITE_TIMEOUT - WRITE_RESPONSE_TIME)
            .min(self.get_sender_timeout())
    }

    /// Until the sender may report that the write has failed.
    pub(super) fn get_sender_timeout(&self) -> Duration {
        *self.sender_deadline.lock() - self.environment.get_monotonic_time()
    }

    /// Until the batch must be durable.
    pub(super) fn get_confirmation_timeout(&self) -> Duration {
        self.compute_timeout(WRITE_TIMEOUT, WRITE_TIMEOUT)
    }

    fn compute_timeout(&self, initial_timeout: Duration, idle_timeout: Duration) -> Duration {
        let extended_deadline = self.last_progress_time.lock().map(|time| time + idle_timeout);
        let deadline = extended_deadline.unwrap_or_default().max(self.start_time + initial_timeout);
        deadline.min(self.start_time + MAX_WRITE_DURATION) - self.environment.get_monotonic_time()
    }

    /// `None` if `logging` does not finish within `get_logging_timeout`.
    pub(super) async fn run_logging<T>(&self, logging: impl Future<Output = T>) -> Option<T> {
        let mut logging = std::pin::pin!(logging);
        loop {
            let result = self.environment.run_with_timeout(self.get_logging_timeout(), &mut logging).await;
            if result.is_some() || self.get_logging_timeout().is_zero() {
                return result;
            }
        }
    }
}

/// The newest attempt of each batch that a shard is working on.
#[derive(Default)]
pub(crate) struct RunningBatches(Mutex<HashMap<BatchId, Arc<BatchDeadline>>>);

pub(super) struct RunningBatch<'a> {
    batches: &'a RunningBatches,
    id: BatchId,
    pub deadline: Arc<BatchDeadline>,
}

impl RunningBatches {
    pub(super) fn register_batch(
        &self,
        environment: &Environment,
        batch: &WriteBatch,
        sender_deadline: MonotonicTime,
    ) -> RunningBatch<'_> {
        let deadline = Arc::new(BatchDeadline {
            environment: environment.clone(),
            start_time: environment.get_monotonic_time(),
            initial_timeout: batch
                .admission_timeout
                .unwrap_or(WRITE_TIMEOUT)
                .clamp(WRITE_RESPONSE_TIME / 2, WRITE_TIMEOUT),
            last_progress_time: Mutex::default(),
            sender_deadline: sender_deadline.into(),
        });
        self.0.lock().insert(batch.id, deadline.clone());
        RunningBatch { batches: self, id: batch.id, deadline }
    }

    pub(super) fn contains_batch(&self, id: BatchId) -> bool {
        self.0.lock().contains_key(&id)
    }

    pub(super) fn list_senders(&self) -> HashSet<NodeId> {
        self.0.lock().keys().map(|id| id.sender).collect()
    }

    pub(crate) fn extend_sender_deadline(&self, id: BatchId, deadline: MonotonicTime) {
        if let Some(batch) = self.0.lock().get(&id) {
            let mut sender_deadline = batch.sender_deadline.lock();
            *sender_deadline = deadline.max(*sender_deadline);
        }
    }

    pub(crate) fn get_progress_time(&self, id: BatchId) -> Option<MonotonicTime> {
        *self.0.lock().get(&id)?.last_progress_time.lock()
    }
}

impl Drop for RunningBatch<'_> {
    fn drop(&mut self) {
        let mut batches = self.batches.0.lock();
        if batches.get(&self.id).is_some_and(|deadline| Arc::ptr_eq(deadline, &self.deadline)) {
            batches.remove(&self.id);
        }
    }
}
