//! Derives the hedge delay from recent latencies. See `journal/store-hedging.md`.

use std::collections::VecDeque;
use std::time::Duration;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;

const MAX_SAMPLE_COUNT: usize = 128;
const SAMPLES_PER_UPDATE: usize = 32;
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(350);
/// Below this, scheduling noise would trigger more hedges than stalls do.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(30);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Longer than the time over which the responses to one burst of requests arrive.
const BURST_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LatencyTracker(Mutex<State>);

#[derive(Default)]
struct State {
    samples: VecDeque<Duration>,
    new_sample_count: usize,
    hedge_delay: Option<Duration>,
    /// The start of the current `BURST_WINDOW`, and the highest delays of the previous one and of that.
    window: Option<(MonotonicTime, [Duration; 2])>,
}

impl LatencyTracker {
    pub(crate) fn get_hedge_delay(&self) -> Duration {
        self.0.lock().hedge_delay.unwrap_or(INITIAL_HEDGE_DELAY)
    }

    /// The delay for a request of a burst. Its fastest responses arrive first, and lower `get_hedge_delay` for a moment.
    pub(crate) fn get_burst_hedge_delay(&self) -> Duration {
        self.0.lock().window.map_or(INITIAL_HEDGE_DELAY, |(_, [previous, current])| previous.max(current))
    }

    pub(crate) fn record_latency(&self, latency: Duration, now: MonotonicTime) {
        let mut state = self.0.lock();
        if state.samples.len() == MAX_SAMPLE_COUNT {
            state.samples.pop_front();
        }
        state.samples.push_back(latency);
        state.new_sample_count += 1;
        if state.new_sample_count == SAMPLES_PER_UPDATE {
            state.new_sample_count = 0;
            let mut samples = Vec::from(state.samples.clone());
            let index = samples.len() * 9 / 10;
            // A margin above p90, unlike a higher percentile, spares requests that are merely slow.
            let delay = samples.select_nth_unstable(index).1.mul_f64(1.15);
            let delay = *state.hedge_delay.insert(delay.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY));
            state.window = Some(match state.window {
                None => (now, [INITIAL_HEDGE_DELAY, delay]),
                Some((start_time, [_, current])) if now - start_time >= BURST_WINDOW => {
                    (now, [current, delay])
                }
                Some((start_time, [previous, current])) => (start_time, [previous, current.max(delay)]),
            });
        }
    }
}
