//! The time that retention uses.
//!
//! Invariant: a row expires only when the wall clock and a lower bound on the store's clock both say so, and its
//! arrival is dated by the later of the wall clock and an upper bound. One wrong clock can therefore only delay
//! a deletion. Neither bound depends on how long a request took, so a pause does not break them. Both come from the latest
//! measurement, and an expiry follows a new one, so two clocks that are wrong at different times delete nothing either.

use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, Timestamp, format_error};
use dunlin_store::Store;
use dunlin_store::layout::CLOCK_KEY;
use parking_lot::Mutex;

/// In nanoseconds, how far an arrival may be dated below the upper bound, which is above the true time by about
/// the duration of a write. Correct wall clocks then date all arrivals.
const ARRIVAL_TOLERANCE: i64 = 2_000_000_000;
/// Expiry waits for that, and for the second to which the store truncates its dates.
const EXPIRY_DELAY: i64 = ARRIVAL_TOLERANCE + 1_000_000_000;
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
const CLOCK_OBJECT: &str = "clock";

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

    /// `modified_time` is the store's date of an object that was written after `write_time`. It replaces the bounds of
    /// earlier writes, so a wrong date has no effect after the next measurement.
    pub(crate) fn observe_write(&self, modified_time: Timestamp, write_time: MonotonicTime) {
        let now = self.environment.get_monotonic_time();
        let [lower_bound, upper_bound] =
            [now, write_time].map(|time| modified_time.saturating_sub(count_nanoseconds(time)));
        let mut offset = self.offset.lock();
        if offset.upper_bound.is_none_or(|(_, measured_time)| measured_time <= write_time) {
            *offset =
                StoreOffset { lower_bound: Some(lower_bound), upper_bound: Some((upper_bound, write_time)) };
        }
    }

    /// Rewrites an object and reads its date. Another node's write in between gives valid bounds too.
    pub(crate) async fn measure_offset(&self, store: &Store) -> Result<()> {
        let write_time = self.environment.get_monotonic_time();
        store.put_object(CLOCK_KEY, vec![CLOCK_OBJECT.into()]).await?;
        let object = store.get_object(CLOCK_KEY).await?;
        let object =
            object.ok_or_else(|| format_error!(Unavailable, "[{CLOCK_KEY}] is missing after its upload"))?;
        self.observe_write(object.last_modified, write_time);
        Ok(())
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

    /// The bounds leave the wall clock if either clock was or is wrong, if the measurement was imprecise, and as the
    /// monotonic clock drifts. Otherwise an idle node writes nothing.
    pub(crate) fn needs_measurement(&self) -> bool {
        let StoreOffset { lower_bound, upper_bound } = *self.offset.lock();
        let (Some(lower_bound), Some((upper_bound, measured_time))) = (lower_bound, upper_bound) else {
            return true;
        };
        let wall_time = self.environment.get_wall_time();
        let is_near_wall_time =
            |offset| self.apply_offset(Some(offset)).abs_diff(wall_time) <= ARRIVAL_TOLERANCE as u64;
        !(is_near_wall_time(lower_bound) && is_near_wall_time(upper_bound))
            && self.environment.get_monotonic_time() - measured_time > MIN_MEASUREMENT_INTERVAL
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
