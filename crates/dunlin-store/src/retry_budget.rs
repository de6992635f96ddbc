//! Limits the retries and hedges that this node sends to one destination. See `journal/store-retry-budget.md`.
//!
//! Invariant: apart from a bounded burst, they are at most a tenth of the first attempts, in requests and in
//! bytes. Beyond that, one a second replaces a failed or lost attempt, and any failed one is repeated once the
//! destination has recovered.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;

const REPEAT_FRACTION: f64 = 0.1;
const MAX_BURST_REQUESTS: f64 = 10.0;
/// Enough for the largest bundle.
const MAX_BURST_BYTES: f64 = 24e6;
const INITIAL_BYTES: f64 = 3e6;
const FLOOR_INTERVAL: Duration = Duration::from_secs(1);
const RECOVERY_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct RetryBudget(Mutex<State>);

struct State {
    request_count: f64,
    byte_count: f64,
    repeat_time: Option<MonotonicTime>,
    failure_time: MonotonicTime,
    has_success_since_failure: bool,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self(Mutex::new(State {
            request_count: MAX_BURST_REQUESTS,
            byte_count: INITIAL_BYTES,
            repeat_time: None,
            failure_time: MonotonicTime::default(),
            has_success_since_failure: false,
        }))
    }
}

impl RetryBudget {
    pub(crate) fn record_first_attempt(&self, byte_count: u64) {
        let mut state = self.0.lock();
        state.request_count = MAX_BURST_REQUESTS.min(state.request_count + REPEAT_FRACTION);
        state.byte_count = MAX_BURST_BYTES.min(state.byte_count + byte_count as f64 * REPEAT_FRACTION);
    }

    pub(crate) fn record_outcome(&self, is_success: bool, now: MonotonicTime) {
        let mut state = self.0.lock();
        state.has_success_since_failure = is_success;
        if !is_success {
            state.failure_time = now;
        }
    }

    /// Whether the last attempt succeeded, and none has failed for `RECOVERY_PERIOD`.
    pub(crate) fn has_recovered(&self, now: MonotonicTime) -> bool {
        let state = self.0.lock();
        state.has_success_since_failure && now - state.failure_time >= RECOVERY_PERIOD
    }

    /// Whether more than `share` of the initial budget is left.
    pub(crate) fn exceeds_share(&self, share: f64) -> bool {
        let state = self.0.lock();
        state.request_count > share * MAX_BURST_REQUESTS && state.byte_count > share * INITIAL_BYTES
    }

    /// Returns whether a request of `byte_count` bytes may be repeated at `now`.
    pub(crate) fn charge_repeat(&self, byte_count: u64, may_use_floor: bool, now: MonotonicTime) -> bool {
        let mut state = self.0.lock();
        if state.request_count >= 1.0 && state.byte_count >= byte_count as f64 {
            state.request_count -= 1.0;
            state.byte_count -= byte_count as f64;
        } else if !may_use_floor || state.repeat_time.is_some_and(|time| now - time < FLOOR_INTERVAL) {
            return false;
        }
        state.repeat_time = Some(now);
        true
    }
}
