//! Decides how long a batch is repeated.
//!
//! Invariant: a batch is given up after `WRITE_TIMEOUT` without progress, and not while its owner works on it. Once a write
//! may have had an effect, it can no longer be refused as a whole, so a refusal for overload also counts as progress.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_RESPONSE_TIME, WRITE_TIMEOUT};
use dunlin_protocol::{BatchProgressRequest, WriteBatch};
use parking_lot::Mutex;

use crate::Router;

/// Later refusals do not count as progress. It exceeds the lifetime of the tombstones for which deletes are refused.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(90);
/// By then an owner reports a store outage that began with the batch, which therefore fails at its first deadline.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(3);
/// Between requests for a batch's progress, so that nearly all of `WRITE_TIMEOUT` remains if its owner fails.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The attempts of one batch.
pub(crate) struct Delivery {
    start_time: MonotonicTime,
    deadline: Mutex<MonotonicTime>,
    last_refusal_time: Mutex<Option<MonotonicTime>>,
    is_partly_written: bool,
    /// Stays set after a call that was dropped or went unanswered, since a later refusal says nothing about that call.
    pub is_in_doubt: AtomicBool,
}

impl Delivery {
    /// `is_partly_written` means that the batch has just been refused, and that another of its write was applied.
    pub fn new(now: MonotonicTime, deadline: MonotonicTime, is_partly_written: bool) -> Self {
        Self {
            start_time: now,
            deadline: deadline.into(),
            last_refusal_time: is_partly_written.then_some(now).into(),
            is_partly_written,
            is_in_doubt: false.into(),
        }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        *self.deadline.lock()
    }

    /// Returns whether the batch must be repeated, since its write may have had an effect.
    pub fn record_refusal(&self, now: MonotonicTime) -> bool {
        let must_repeat = self.is_partly_written || self.is_in_doubt.load(Ordering::Relaxed);
        if must_repeat && now - self.start_time < MAX_REFUSAL_DURATION {
            *self.last_refusal_time.lock() = Some(now);
        }
        must_repeat
    }
}

impl Router {
    /// Returns at the deadline of `delivery`, which it extends while the owner reports progress of `batch`.
    pub(crate) async fn wait_for_expiry(&self, batch: &WriteBatch, delivery: &Delivery) {
        let request = BatchProgressRequest { shard: batch.shard, batch: batch.id };
        let mut deadline = delivery.get_deadline();
        let mut poll_time = delivery.start_time + FIRST_POLL_DELAY;
        loop {
            self.environment.sleep_until(poll_time.min(deadline - WRITE_RESPONSE_TIME)).await;
            let (send_time, sent_deadline) = (self.environment.get_monotonic_time(), deadline);
            let call = Box::pin(self.membership.call_shard_owner(batch.shard, &request, deadline));
            if let Ok(idle_duration) = call.await
                && let Some(progress_time) =
                    idle_duration.map(|duration| send_time - duration).max(*delivery.last_refusal_time.lock())
            {
                deadline = (progress_time + WRITE_TIMEOUT)
                    .min(delivery.start_time + MAX_WRITE_DURATION)
                    .max(deadline);
                *delivery.deadline.lock() = deadline;
            }
            if deadline - WRITE_RESPONSE_TIME <= send_time
                || deadline <= self.environment.get_monotonic_time()
            {
                break;
            }
            poll_time = send_time + POLL_INTERVAL;
            if deadline > sent_deadline {
                // The owner learns of the extension from the next request, and stops at `sent_deadline` without it.
                poll_time = poll_time.min(sent_deadline - 2 * WRITE_RESPONSE_TIME);
            }
        }
        self.environment.sleep_until(deadline).await;
    }
}
