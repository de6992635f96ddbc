//! Limits the rate of this node's data reads when one read in flight per prefix is still too much, as in a new S3
//! bucket, whose prefixes share one limit. See `journal/store-shared-limit.md`.
//!
//! Invariant: it is inactive until two prefixes are throttled at their lowest concurrency limit.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use parking_lot::Mutex;

use crate::budget::{DECREASE_INTERVAL, ReadBudget, ReadPriority};

/// Rates in reads a second. Above `MAX_RATE` the pacer becomes inactive.
const INITIAL_RATE: f64 = 16.0;
const MIN_RATE: f64 = 0.5;
const MAX_RATE: f64 = 64.0;
const DECREASE_FACTOR: f64 = 0.5;
/// Added to the rate by each successful read.
const RATE_INCREMENT: f64 = 0.07;
/// After this long without a throttled response, the rate doubles every second.
const RECOVERY_DELAY: Duration = Duration::from_secs(6);

pub(crate) struct ReadPacer {
    /// Its only permit belongs to the next read.
    queue: Arc<ReadBudget>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    rate: Option<f64>,
    /// The data prefix and the time of the last recorded throttling.
    throttling: Option<(usize, MonotonicTime)>,
    read_time: MonotonicTime,
}

impl State {
    fn get_rate(&self, now: MonotonicTime) -> Option<f64> {
        let recovery_time = (now - self.throttling?.1).saturating_sub(RECOVERY_DELAY);
        Some(self.rate? * recovery_time.as_secs_f64().exp2()).filter(|&rate| rate <= MAX_RATE)
    }
}

impl ReadPacer {
    pub(crate) fn new() -> Self {
        Self { queue: Arc::new(ReadBudget::new(1)), state: Mutex::default() }
    }

    /// Returns `None` if the queue of `priority` is full.
    pub(crate) async fn wait_before_read(
        &self,
        environment: &Environment,
        priority: ReadPriority,
    ) -> Option<()> {
        let get_start_time = || {
            let state = self.state.lock();
            let rate = state.get_rate(environment.get_monotonic_time())?;
            Some(state.read_time + Duration::from_secs_f64(1.0 / rate))
        };
        if get_start_time().is_some() {
            let _permit = self.queue.acquire_permit(priority).await?;
            if let Some(start_time) = get_start_time() {
                environment.sleep_until(start_time).await;
            }
            self.state.lock().read_time = environment.get_monotonic_time();
        }
        Some(())
    }

    pub(crate) fn record_throttling(
        &self,
        prefix_index: usize,
        is_at_lowest_limit: bool,
        now: MonotonicTime,
    ) {
        let mut state = self.state.lock();
        state.rate = match (state.get_rate(now), state.throttling) {
            (Some(_), Some((_, time))) if now - time < DECREASE_INTERVAL => return,
            // A recovery that meets the limit is undone.
            (Some(rate), _) => {
                state.rate.map(|base_rate| MIN_RATE.max(base_rate.min(rate * DECREASE_FACTOR)))
            }
            _ if !is_at_lowest_limit => return,
            (None, Some((index, time))) if index != prefix_index && now - time < RECOVERY_DELAY => {
                Some(INITIAL_RATE)
            }
            (None, _) => None,
        };
        state.throttling = Some((prefix_index, now));
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.queue.has_waiters()
    }

    pub(crate) fn record_success(&self) {
        if let Some(rate) = &mut self.state.lock().rate {
            *rate += RATE_INCREMENT;
        }
    }
}
