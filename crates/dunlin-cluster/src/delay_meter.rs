//! Measures the delays that a node adds to every request, for the coordinator's outlier detection.

use std::time::Duration;

use dunlin_core::Environment;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const TIMER_INTERVAL: Duration = Duration::from_millis(100);
const LAG_PERIOD: Duration = Duration::from_secs(1);
/// Bounds one round trip's effect on the mean, so that a single pause does not look like seconds of slowness.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeDelays {
    /// The mean wait for the event loop of a request that arrived at a random time in the last `LAG_PERIOD`.
    pub event_loop_lag: Duration,
    /// The mean delay of a timer in that period. Unlike `event_loop_lag`, it shows many short delays.
    pub timer_lag: Duration,
    /// The smoothed duration of a heartbeat, without the time for which the leader held it.
    pub round_trip_time: Duration,
}

#[derive(Default)]
pub(crate) struct DelayMeter(Mutex<NodeDelays>);

impl DelayMeter {
    pub fn get_delays(&self) -> NodeDelays {
        *self.0.lock()
    }

    pub fn record_round_trip(&self, duration: Duration) {
        let mean = &mut self.0.lock().round_trip_time;
        *mean = (*mean + duration.min(MAX_ROUND_TRIP_TIME)) / 2;
    }

    /// Never returns.
    pub async fn measure_event_loop_lag(&self, environment: &Environment) {
        loop {
            let start_time = environment.get_monotonic_time();
            let (mut now, mut squared_lag_sum) = (start_time, 0.0);
            let mut timer_count = 0;
            while now - start_time < LAG_PERIOD {
                let deadline = now + TIMER_INTERVAL;
                environment.sleep_until(deadline).await;
                now = environment.get_monotonic_time();
                timer_count += 1;
                squared_lag_sum += (now - deadline).as_secs_f64().powi(2);
            }
            // A stall delays the requests that arrive during it by half its length on average.
            let lag_seconds = squared_lag_sum / 2.0 / (now - start_time).as_secs_f64();
            let mut delays = self.0.lock();
            delays.timer_lag = ((now - start_time) / timer_count).saturating_sub(TIMER_INTERVAL);
            delays.event_loop_lag = Duration::from_secs_f64(lag_seconds);
        }
    }
}
