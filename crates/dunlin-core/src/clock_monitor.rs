//! Detects that this node's monotonic clock has stopped, as in a paused virtual machine, by comparing it with wall
//! clocks: its own and those of its peers.
//!
//! Invariant: a wrong wall clock can only end leases early, once for each forward step, or hide a stop.

use std::time::Duration;

use crate::{MonotonicTime, Timestamp};

/// No shard has a successor after a shorter pause.
const MIN_STOP_DURATION: Duration = Duration::from_secs(1);
/// Clocks may differ in rate by one part in this many.
const DRIFT_DIVISOR: i128 = 10;
/// The offset of a clock that was ahead is forgotten after this long without such a reading.
const OFFSET_RETENTION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct ClockMonitor {
    /// The highest recent difference between a wall clock and the monotonic clock, in nanoseconds.
    offset: Option<i128>,
    /// The last reading near `offset`.
    offset_time: MonotonicTime,
    pub stop_time: MonotonicTime,
}

impl ClockMonitor {
    fn compute_offset(wall_time: Timestamp, now: MonotonicTime) -> i128 {
        i128::from(wall_time) - now.0.as_nanos() as i128
    }

    pub fn indicates_stop(&self, wall_time: Timestamp, now: MonotonicTime) -> bool {
        let lower_offset = Self::compute_offset(wall_time, now + MIN_STOP_DURATION);
        self.offset.is_some_and(|offset| lower_offset > offset)
    }

    pub fn record_reading(&mut self, wall_time: Timestamp, now: MonotonicTime) {
        let (new_offset, age) = (Self::compute_offset(wall_time, now), now - self.offset_time);
        let offset = match self.offset {
            _ if self.indicates_stop(wall_time, now) => {
                self.stop_time = now;
                new_offset
            }
            Some(offset) if Self::compute_offset(wall_time, now - MIN_STOP_DURATION) >= offset => {
                new_offset.clamp(offset, offset + age.as_nanos() as i128 / DRIFT_DIVISOR)
            }
            Some(_) if age < OFFSET_RETENTION => return,
            _ => new_offset,
        };
        (self.offset, self.offset_time) = (Some(offset), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is a monotonic and a wall time in milliseconds.
    fn count_stops(readings: impl Iterator<Item = (u64, u64)>) -> usize {
        let mut monitor = ClockMonitor::default();
        let indicates_stop = |&(monotonic_millis, wall_millis): &(u64, u64)| {
            let now = MonotonicTime(Duration::from_millis(5_000 + monotonic_millis));
            monitor.stop_time = MonotonicTime::default();
            monitor.record_reading(wall_millis as Timestamp * 1_000_000, now);
            monitor.stop_time == now
        };
        readings.filter(indicates_stop).count()
    }

    #[test]
    fn ignores_drift_and_counts_a_skewed_peer_once() {
        let times = || (0..600_000).step_by(250);
        assert_eq!(count_stops(times().map(|time| (time, time * 109 / 100))), 0);
        assert_eq!(count_stops(times().map(|time| (time, time * 91 / 100))), 0);
        let add_skew = |time| (time, time + if time % 60_000 == 500 { 3_600_000 } else { 0 });
        assert_eq!(count_stops(times().map(add_skew)), 1);
    }

    #[test]
    fn detects_a_stop_from_queued_readings() {
        assert_eq!(count_stops((0..2_000).step_by(250).map(|wall_millis| (0, wall_millis))), 1);
    }
}
