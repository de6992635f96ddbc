//! The work that clients offer to a tier, and the part of it that is completed. A saturated tier's CPU shows only the latter.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The time constant of the sums.
const DECAY_PERIOD: Duration = Duration::from_secs(2);

/// Decaying sums, in a unit that is proportional to the work: expected CPU seconds for searches, and bytes for writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub offered: f32,
    pub completed: f32,
}

impl Demand {
    /// How many times the completed work of `demands` was offered. At least 1.
    pub(crate) fn compute_ratio(demands: impl Iterator<Item = Self>) -> f32 {
        let (offered, completed) =
            demands.fold((0.0, 0.0), |sums, demand| (sums.0 + demand.offered, sums.1 + demand.completed));
        (offered / completed.max(f32::MIN_POSITIVE)).max(1.0)
    }
}

#[derive(Default)]
pub struct DemandMeter(Mutex<(Demand, MonotonicTime)>);

#[derive(Default)]
pub struct DemandMeters {
    pub searches: DemandMeter,
    pub writes: DemandMeter,
}

impl DemandMeter {
    pub fn record_offer(&self, amount: f32) {
        self.0.lock().0.offered += amount;
    }

    /// For work that has ended in any way but a refusal for overload, a timeout or a disconnection.
    pub fn record_completion(&self, amount: f32) {
        self.0.lock().0.completed += amount;
    }

    /// Returns the sums, and lets them decay for the time since the last call.
    pub(crate) fn take_sample(&self, now: MonotonicTime) -> Demand {
        let (demand, sample_time) = &mut *self.0.lock();
        let factor = (-(now - std::mem::replace(sample_time, now)).div_duration_f32(DECAY_PERIOD)).exp();
        std::mem::replace(
            demand,
            Demand { offered: demand.offered * factor, completed: demand.completed * factor },
        )
    }
}
