//! Which recent segments are searched, as the searchers that run them and their homes know it. `warming` acts on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::UnitKey;
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, SegmentId, SegmentSummary};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::fill::SegmentSource;

/// A segment is forgotten after this time without a search, or on its home without a report.
pub(crate) const DEMAND_RETENTION: Duration = Duration::from_secs(180);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SegmentDemand {
    /// Placed on its home.
    pub source: SegmentSource,
    pub summary: SegmentSummary,
    /// Halved in each report interval.
    pub search_count: u32,
}

/// On a searcher that runs the segment.
pub(crate) struct SearchedSegment {
    pub demand: SegmentDemand,
    pub search_time: MonotonicTime,
    /// The number of the interval of the last report, and a hash of its receivers.
    pub last_report: Option<(u64, u64)>,
}

/// On a home.
pub(crate) struct HomeSegment {
    pub demand: SegmentDemand,
    pub report_time: MonotonicTime,
    /// Empty until the footer has been loaded.
    pub chunks: Arc<[ChunkRange]>,
    /// For each `warming::ChunkClass`, when its chunks are next renewed or loaded.
    pub check_times: [MonotonicTime; 2],
}

#[derive(Default)]
pub(crate) struct SegmentDemands {
    pub searched: Mutex<HashMap<SegmentId, SearchedSegment>>,
    pub search_recorded: Notify,
    pub home: Mutex<BTreeMap<SegmentId, HomeSegment>>,
    /// One for each `warming::ChunkClass`.
    pub home_changed: [Notify; 2],
}

impl SegmentDemands {
    /// The bytes that this home has been asked to hold for each range and slot, whether or not they fit.
    pub(crate) fn measure_units(&self) -> HashMap<UnitKey, u64> {
        let mut units = HashMap::default();
        for HomeSegment { demand: SegmentDemand { source, .. }, .. } in self.home.lock().values() {
            if !source.placement.unit.is_shard_unit() {
                *units.entry(source.placement.unit).or_default() += source.byte_count;
            }
        }
        units
    }

    pub(crate) fn remove_segment(&self, segment: SegmentId) {
        self.searched.lock().remove(&segment);
        self.home.lock().remove(&segment);
    }
}
