//! When a request that is merely late is also sent to a second replica. See `journal/hedging.md`.
//!
//! Each RPC method has a delay of its own. It rises when a late request is answered by its first replica after all, so
//! that the hedge was useless, and falls with every other answer. A peer that stalls therefore does not raise it.
//!
//! Invariant: whatever the delays are, at most one in `REQUESTS_PER_HEDGE` requests is hedged, after an initial burst.

use std::time::Duration;

use dunlin_core::HashMap;

use super::ROOT_METHOD;

const REQUESTS_PER_HEDGE: u32 = 16;
const MAX_CREDIT: u32 = 50 * REQUESTS_PER_HEDGE;
/// A delay is constant if one in this many requests has a useless hedge.
const REQUESTS_PER_USELESS_HEDGE: f64 = 64.0;
const DELAY_GROWTH_FACTOR: f64 = 1.25;
const MAX_DELAY: Duration = Duration::from_millis(400);
/// The least delay is `probe_delay` divided by this, except for a root. A second root repeats all calls of the first, so
/// it waits until the first has hedged those.
const LEAF_DELAY_DIVISOR: u32 = 4;

pub(super) struct HedgePolicy {
    probe_delay: Duration,
    /// By RPC method.
    delays: HashMap<u16, Duration>,
    credit: u32,
}

impl HedgePolicy {
    pub fn new(probe_delay: Duration) -> Self {
        Self { probe_delay, delays: HashMap::default(), credit: MAX_CREDIT }
    }

    fn get_delay(&self, method: u16) -> Duration {
        self.delays.get(&method).copied().unwrap_or(self.probe_delay)
    }

    /// Returns the time after which the request is late.
    pub fn start_request(&mut self, method: u16) -> Duration {
        self.credit = (self.credit + 1).min(MAX_CREDIT);
        self.get_delay(method)
    }

    /// Returns false if the budget has no room for another hedge.
    pub fn reserve_hedge(&mut self) -> bool {
        self.credit.checked_sub(REQUESTS_PER_HEDGE).map(|credit| self.credit = credit).is_some()
    }

    /// `exceeded_delay` is the result of `start_request`, if the first replica answered after it and before any other.
    pub fn record_answer(&mut self, method: u16, exceeded_delay: Option<Duration>) {
        let delay = self.get_delay(method);
        let delay = match exceeded_delay {
            // Requests that one event delayed together raise it only once.
            Some(exceeded_delay) => delay.max(exceeded_delay.mul_f64(DELAY_GROWTH_FACTOR).min(MAX_DELAY)),
            None => delay.mul_f64(DELAY_GROWTH_FACTOR.powf(-1.0 / (REQUESTS_PER_USELESS_HEDGE - 1.0))),
        };
        let divisor = if method == ROOT_METHOD { 1 } else { LEAF_DELAY_DIVISOR };
        self.delays.insert(method, delay.max(self.probe_delay / divisor));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROBE_DELAY: Duration = Duration::from_millis(40);
    const METHOD: u16 = 1;

    /// Returns the number of requests that were late. The first replica answers each after one of `durations`.
    fn run_requests(policy: &mut HedgePolicy, durations: impl Iterator<Item = Duration>) -> usize {
        let is_late = |duration: &Duration| {
            let exceeded_delay = Some(policy.start_request(METHOD)).filter(|delay| delay < duration);
            policy.record_answer(METHOD, exceeded_delay);
            exceeded_delay.is_some()
        };
        durations.filter(is_late).count()
    }

    #[test]
    fn one_in_64_requests_has_a_useless_hedge_at_any_latency() {
        for max_millis in [20, 300] {
            let mut policy = HedgePolicy::new(PROBE_DELAY);
            let durations =
                (0..64_000).map(|number| Duration::from_micros(number * 7_919 % 1_000 * max_millis));
            assert!((950..1_050).contains(&run_requests(&mut policy, durations)), "{max_millis}");
        }
    }

    #[test]
    fn concurrent_late_requests_raise_the_delay_of_their_method_once() {
        let mut policy = HedgePolicy::new(PROBE_DELAY);
        run_requests(&mut policy, std::iter::repeat_n(Duration::ZERO, 1_000));
        for delay in Vec::from_iter((0..100).map(|_| policy.start_request(METHOD))) {
            policy.record_answer(METHOD, Some(delay));
            policy.record_answer(ROOT_METHOD, None);
        }
        assert_eq!(policy.get_delay(METHOD), Duration::from_micros(12_500));
        assert_eq!(policy.get_delay(ROOT_METHOD), PROBE_DELAY);
    }

    #[test]
    fn hedges_one_in_16_requests_if_all_are_late() {
        let mut policy = HedgePolicy::new(PROBE_DELAY);
        let hedges =
            (0..16_000).filter(|_| !policy.start_request(METHOD).is_zero() && policy.reserve_hedge());
        assert_eq!(hedges.count(), 1_049);
    }
}
