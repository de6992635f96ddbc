//! How much each recent segment is searched, as its roots and its home know it. `warming` acts on it.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_cluster::UnitKey;
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, SegmentId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::messages::SegmentTask;

/// Demand decays with this time constant. A root forgets a segment that it has not searched for this long.
pub(crate) const DEMAND_WINDOW: Duration = Duration::from_secs(60);

/// Searches per byte that they covered, which is proportional to the fetches from each row group.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    pub value: f32,
    pub update_time: MonotonicTime,
}

impl Demand {
    pub(crate) fn get_value(&self, now: MonotonicTime) -> f32 {
        self.value * (-(now - self.update_time).div_duration_f32(DEMAND_WINDOW)).exp()
    }
}

/// On a root.
pub(crate) struct SearchedSegment {
    /// As it is placed for fetches.
    pub task: SegmentTask,
    pub demand: Demand,
    pub search_count: u32,
    /// The time of the last report, and a hash of its receivers.
    pub last_report: Option<(MonotonicTime, u64)>,
}

/// On a home.
pub(crate) struct HomeSegment {
    pub task: SegmentTask,
    pub demand: Demand,
    pub load: HomeLoad,
}

#[derive(Default)]
pub(crate) struct HomeLoad {
    /// When the latest load began.
    pub start_time: Option<MonotonicTime>,
    /// Whether a load has ended, or the caches have no room for one.
    pub is_settled: bool,
    pub chunks: Vec<ChunkRange>,
    /// When `chunks` were last marked as used.
    pub renewal_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct SegmentDemands {
    pub searched: Mutex<HashMap<SegmentId, SearchedSegment>>,
    pub search_recorded: Notify,
    pub home: Mutex<BTreeMap<SegmentId, HomeSegment>>,
    pub report_received: Notify,
}

impl SegmentDemands {
    /// The bytes that this home has been asked to hold for each range and slot, whether or not they fit.
    pub(crate) fn measure_units(&self) -> HashMap<UnitKey, u64> {
        let mut units = HashMap::default();
        for HomeSegment { task, .. } in self.home.lock().values() {
            if !task.placement.unit.is_shard_unit() {
                *units.entry(task.placement.unit).or_default() += task.entry.summary.byte_count;
            }
        }
        units
    }
}
