//! The clock by which silence is measured. It stops while the leader is paused, starved or hears from nobody.

use std::time::Duration;

use dunlin_core::MonotonicTime;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between ticks means that the leader was paused or starved.
const MAX_TICK_GAP: Duration = Duration::from_millis(300);
/// Hearing from nobody for longer means that the leader may be the one that is partitioned.
pub const MAX_CONTACT_GAP: Duration = Duration::from_millis(700);
/// The longest time that members get to reconnect after an election or a stop of the clock.
pub const MAX_RECONNECTION_DURATION: Duration = Duration::from_secs(2);

/// A reading of the [`ObservationClock`].
pub type ObservedTime = MonotonicTime;

pub struct ObservationClock {
    /// The last tick, and the clock's reading then.
    tick_time: MonotonicTime,
    observed_time: ObservedTime,
    resume_time: MonotonicTime,
}

impl ObservationClock {
    pub fn new(now: MonotonicTime) -> Self {
        Self { tick_time: now, observed_time: now, resume_time: now }
    }

    pub fn is_running(&self) -> bool {
        self.tick_time >= self.resume_time
    }

    pub fn get_tick_time(&self) -> MonotonicTime {
        self.tick_time
    }

    /// The reading at the last tick.
    pub fn get_time(&self) -> ObservedTime {
        self.observed_time
    }

    /// A late tick counts as at most two, so that the leader's own delays make no member look late.
    pub fn compute_time(&self, now: MonotonicTime) -> ObservedTime {
        let max_step = if self.is_running() { 2 * TICK_INTERVAL } else { Duration::ZERO };
        self.observed_time + (now - self.tick_time).min(max_step)
    }

    /// `contact_gap` is the time since any member was heard. Returns whether the leader was paused or starved.
    pub fn record_tick(&mut self, now: MonotonicTime, contact_gap: Duration) -> bool {
        self.observed_time = self.compute_time(now);
        let tick_gap = now - std::mem::replace(&mut self.tick_time, now);
        for (gap, max_gap) in [(tick_gap, MAX_TICK_GAP), (contact_gap, MAX_CONTACT_GAP)] {
            if gap > max_gap {
                self.stop_after_gap(gap, now);
            }
        }
        tick_gap > MAX_TICK_GAP
    }

    /// Stops for twice the `gap` in the observations, so that queued heartbeats are read and the next ones arrive.
    pub fn stop_after_gap(&mut self, gap: Duration, now: MonotonicTime) {
        self.resume_time = self.resume_time.max(now + MAX_RECONNECTION_DURATION.min(2 * gap));
    }
}
