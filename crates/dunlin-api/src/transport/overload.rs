//! Bounds what refused searches cost. See `journal/cheap-refusals.md`.
//!
//! Only a searcher's admission decides that there is an overload. This module reacts to its refusals, and does nothing
//! for a tenant that has had none within `THROTTLE_DURATION`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dunlin_core::{ErrorKind, HashMap, Result, format_error, hash_tenant};
use parking_lot::Mutex;

use super::Request;
use super::server::Api;

const THROTTLE_DURATION: Duration = Duration::from_secs(1);
/// The searches that a throttle forwards beyond those that succeed: at once, per second, and for each success.
const MAX_CREDIT: f64 = 128.0;
const CREDIT_PER_SECOND: f64 = 200.0;
const CREDIT_PER_SUCCESS: f64 = 0.05;
/// Expired throttles are removed beyond this many, and no more are added.
const MAX_THROTTLE_COUNT: usize = 256;
const REFUSALS_PER_CORE_SECOND: u32 = 1_000;
/// Below the 10 s timeout of common clients.
const MAX_PACING_DELAY: Duration = Duration::from_secs(5);

struct Throttle {
    /// The number of searches that may be forwarded.
    credit: f64,
    update_time: Instant,
    expiry_time: Instant,
}

/// The state of one tenant on one node.
#[derive(Default)]
pub(crate) struct OverloadState {
    /// By the hash of an index expression, since other indexes have other searchers.
    throttles: Mutex<HashMap<u64, Throttle>>,
    /// Each delayed refusal holds a clone.
    delayed_refusals: Arc<()>,
}

impl OverloadState {
    fn take_credit(&self, key: u64, now: Instant) -> bool {
        let mut throttles = self.throttles.lock();
        let Some(throttle) = throttles.get_mut(&key) else { return true };
        if throttle.expiry_time <= now {
            return throttles.remove(&key).is_some();
        }
        let elapsed_time = now - std::mem::replace(&mut throttle.update_time, now);
        throttle.credit = (throttle.credit + elapsed_time.as_secs_f64() * CREDIT_PER_SECOND).min(MAX_CREDIT);
        let has_credit = throttle.credit >= 1.0;
        throttle.credit -= f64::from(has_credit);
        has_credit
    }

    fn record_outcome(&self, key: u64, is_refused: bool, now: Instant) {
        let (mut throttles, expiry_time) = (self.throttles.lock(), now + THROTTLE_DURATION);
        match throttles.get_mut(&key) {
            Some(throttle) if is_refused => throttle.expiry_time = expiry_time,
            Some(throttle) => throttle.credit += 1.0 + CREDIT_PER_SUCCESS,
            None if is_refused => {
                throttles.retain(|_, throttle| throttle.expiry_time > now);
                if throttles.len() < MAX_THROTTLE_COUNT {
                    throttles.insert(key, Throttle { credit: MAX_CREDIT, update_time: now, expiry_time });
                }
            }
            None => {}
        }
    }

    /// Delays the refusal of a read, in proportion to the number of the tenant's that are being delayed. A connection
    /// carries one request at a time, so that bounds the rate of a client with a bounded pool. Other clients would only
    /// open more connections, so at most three quarters of the node's are held.
    pub async fn pace_refusal(&self, api: &Api, min_delay: Duration) {
        let registration = self.delayed_refusals.clone();
        let delayed_count = Arc::strong_count(&registration) - 1;
        if delayed_count <= api.config.max_connection_count / 4 * 3 {
            let rate = REFUSALS_PER_CORE_SECOND * api.environment.get_core_count() as u32;
            tokio::time::sleep(
                (Duration::from_secs(delayed_count as u64) / rate)
                    .min(api.environment.apply_jitter(MAX_PACING_DELAY))
                    .max(min_delay),
            )
            .await;
        }
    }
}

impl Request<'_> {
    /// Refuses a search of `expression` without starting it, if searchers would very likely refuse it.
    pub async fn run_throttled<T, F: Future<Output = Result<T>>>(
        &self,
        expression: Option<&str>,
        start_search: impl FnOnce() -> F,
    ) -> Result<T> {
        let (state, key) = (self.principal.get_overload_state(), hash_tenant(expression.unwrap_or_default()));
        if !state.take_credit(key, Instant::now()) {
            return Err(format_error!(
                Overloaded,
                "this tenant sends more searches of these indexes than their searchers have lately admitted"
            ));
        }
        let result = start_search().await;
        let is_refused = result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded);
        state.record_outcome(key, is_refused, Instant::now());
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwards_little_more_than_searchers_admit_and_only_during_an_overload() {
        let (state, start_time) = (OverloadState::default(), Instant::now());
        // Offers 10,000 searches in one second. Returns the numbers that succeed and that a searcher refuses.
        let offer_searches = |key, second: u64, capacity: u64| {
            let (mut success_count, mut refusal_count) = (0, 0);
            for number in 0..10_000 {
                let now = start_time + Duration::from_micros(second * 1_000_000 + number * 100);
                if state.take_credit(key, now) {
                    let is_refused = success_count > number * capacity / 10_000;
                    *if is_refused { &mut refusal_count } else { &mut success_count } += 1;
                    state.record_outcome(key, is_refused, now);
                }
            }
            (success_count, refusal_count)
        };
        for second in 0..3 {
            let counts = offer_searches(1, second, 1_000);
            assert!(matches!(counts, (990.., 1..400)), "{counts:?}");
        }
        assert_eq!(offer_searches(2, 3, 10_000), (10_000, 0));
        assert_eq!(offer_searches(1, 4, 10_000), (10_000, 0));
        assert!(state.throttles.lock().is_empty());
    }
}
