//! The time that retention uses.
//!
//! Invariant: a row expires only when the wall clock and a lower bound on the store's clock both say so, and its
//! arrival is dated by the later of the wall clock and an upper bound. One wrong clock can therefore only delay
//! a deletion. Neither bound depends on how long a request took, so a pause does not break them.

use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Timestamp};
use parking_lot::Mutex;

/// In nanoseconds, how far an arrival may be dated below the upper bound, which is above the true time by about
/// the duration of a write. Correct wall clocks then date all arrivals.
const ARRIVAL_TOLERANCE: i64 = 2_000_000_000;
/// Expiry waits for that, and for the second to which the store truncates its dates.
const EXPIRY_DELAY: i64 = ARRIVAL_TOLERANCE + 1_000_000_000;
/// Between measurements of the upper bound, which follow the drift of the monotonic clock.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);

/// The store's time minus the monotonic time, in nanoseconds.
#[derive(Default)]
struct StoreOffset {
    lower_bound: Option<i64>,
    /// With the start of the write that gave it.
    upper_bound: Option<(i64, MonotonicTime)>,
}

pub(crate) struct RetentionClock {
    environment: Environment,
    offset: Mutex<StoreOffset>,
}

fn count_nanoseconds(time: MonotonicTime) -> i64 {
    time.0.as_nanos() as i64
}

impl RetentionClock {
    pub(crate) fn new(environment: Environment) -> Self {
        Self { environment, offset: Mutex::default() }
    }

    /// `modified_time` is the store's date of any object that already exists.
    pub(crate) fn observe_store_time(&self, modified_time: Timestamp) {
        let now = count_nanoseconds(self.environment.get_monotonic_time());
        let lower_bound = &mut self.offset.lock().lower_bound;
        *lower_bound = (*lower_bound).max(Some(modified_time.saturating_sub(now)));
    }

    /// `modified_time` is the store's date of an object that was written after `write_time`.
    pub(crate) fn observe_write(&self, modified_time: Timestamp, write_time: MonotonicTime) {
        self.observe_store_time(modified_time);
        let upper_bound = modified_time.saturating_sub(count_nanoseconds(write_time));
        self.offset.lock().upper_bound = Some((upper_bound, write_time));
    }

    pub(crate) fn get_upper_bound(&self) -> Timestamp {
        let upper_bound = self.offset.lock().upper_bound;
        self.apply_offset(upper_bound.map(|(offset, _)| offset))
    }

    /// `max_store_time` is [`Self::get_upper_bound`] of a synchronized node, after `request_time`.
    pub(crate) fn adopt_upper_bound(&self, max_store_time: Timestamp, request_time: MonotonicTime) {
        let upper_bound = max_store_time.saturating_sub(count_nanoseconds(request_time));
        self.offset.lock().upper_bound.get_or_insert((upper_bound, request_time));
    }

    /// No arrival may be dated before this.
    pub(crate) fn is_synchronized(&self) -> bool {
        self.offset.lock().upper_bound.is_some()
    }

    /// Whether the date of a write that started at `write_time` would improve the bounds.
    pub(crate) fn needs_measurement(&self, write_time: MonotonicTime) -> bool {
        let StoreOffset { lower_bound, upper_bound } = *self.offset.lock();
        upper_bound.is_none_or(|(upper_bound, measured_time)| {
            let is_imprecise = Some(upper_bound.saturating_sub(ARRIVAL_TOLERANCE)) > lower_bound;
            write_time - measured_time > if is_imprecise { Duration::ZERO } else { MEASUREMENT_INTERVAL }
        })
    }

    fn apply_offset(&self, offset: Option<i64>) -> Timestamp {
        let now = count_nanoseconds(self.environment.get_monotonic_time());
        offset.map_or(Timestamp::MIN, |offset| offset.saturating_add(now))
    }

    pub(crate) fn get_arrival_time(&self) -> Timestamp {
        let StoreOffset { lower_bound, upper_bound } = *self.offset.lock();
        let offset = upper_bound.map(|(offset, _)| offset.saturating_sub(ARRIVAL_TOLERANCE)).max(lower_bound);
        self.environment.get_wall_time().max(self.apply_offset(offset))
    }

    pub(crate) fn get_expiry_time(&self) -> Timestamp {
        let store_time = self.apply_offset(self.offset.lock().lower_bound);
        self.environment.get_wall_time().min(store_time).saturating_sub(EXPIRY_DELAY)
    }
}
