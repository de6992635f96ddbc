//! Chooses the interval between one searcher's view requests, so that their total rate stays in budget.
//!
//! The owner does not know how many searchers ask it, so the interval follows the measured rate.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_protocol::MAX_VIEW_REQUEST_INTERVAL;

/// From all searchers together. Read leases keep the rate below this, unless they are suspended.
const VIEW_REQUESTS_PER_SECOND: u32 = 2_500;
const WINDOW: Duration = Duration::from_millis(100);
const MIN_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct ViewPacer {
    window_start: MonotonicTime,
    request_count: u32,
    interval: Duration,
}

impl ViewPacer {
    /// Counts a request, and returns the interval to ask of its sender.
    pub(crate) fn record_request(&mut self, now: MonotonicTime) -> Duration {
        self.request_count += 1;
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let rate = f64::from(self.request_count) / elapsed.as_secs_f64();
            let factor = (rate / f64::from(VIEW_REQUESTS_PER_SECOND)).clamp(0.7, 4.0);
            self.interval = match self.interval.max(MIN_INTERVAL).mul_f64(factor) {
                interval if interval < MIN_INTERVAL => Duration::ZERO,
                interval => interval.min(MAX_VIEW_REQUEST_INTERVAL),
            };
            (self.window_start, self.request_count) = (now, 0);
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_the_rate_and_asks_for_no_pacing_below_it() {
        let (mut pacer, mut now) = (ViewPacer::default(), MonotonicTime::default());
        // Returns the interval, and the requests of the last of 5 seconds.
        let mut offer_load = |searcher_count: u32, check_interval: Duration| {
            let (end_time, mut interval, mut request_count) =
                (now + Duration::from_secs(5), Duration::ZERO, 0);
            while now < end_time {
                now = now + interval.max(check_interval) / searcher_count;
                interval = pacer.record_request(now);
                request_count += u32::from(end_time - now < Duration::from_secs(1));
            }
            (interval, request_count)
        };
        assert_eq!(offer_load(150, Duration::from_millis(100)).0, Duration::ZERO);
        for searcher_count in [20, 45] {
            let (_, request_count) = offer_load(searcher_count, Duration::from_millis(2));
            assert!(request_count.abs_diff(VIEW_REQUESTS_PER_SECOND) < 100, "{request_count}");
        }
        assert_eq!(offer_load(150, Duration::from_millis(100)).0, Duration::ZERO);
    }
}
