//! The assignment table, which names the searchers that cache and search each unit of data.
//!
//! Invariant: the table is advice. Any searcher can answer for any unit from an empty cache, so a stale or missing
//! entry costs cache misses, never a right answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::ZoneId;

/// Set in a key whose lowest 16 bits are a `ShardId` if it is a shard unit, and otherwise a `ZoneId`.
const AFFINITY_BIT: u64 = 1 << 62;

/// Identifies a set of segments that are placed together. Only searchers know which segments those are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnitKey(pub u64);

impl UnitKey {
    /// `is_shard_unit` says that the segments are those of one index on one shard. The top two bits of `hash` are replaced.
    pub fn new(hash: u64, is_shard_unit: bool) -> Self {
        Self(hash << 2 >> 2 | u64::from(is_shard_unit) << 63)
    }

    /// The unit of one index on `shard`.
    pub fn from_shard(hash: u64, shard: ShardId) -> Self {
        Self::new(hash, true).with_affinity(shard.0)
    }

    /// A unit of segments from several shards, whose owners are in `zone`.
    pub fn from_zone(hash: u64, zone: Option<ZoneId>) -> Self {
        let key = Self::new(hash, false);
        zone.map_or(key, |zone| key.with_affinity(zone.0))
    }

    fn with_affinity(self, id: u16) -> Self {
        Self(self.0 >> 16 << 16 | AFFINITY_BIT | u64::from(id))
    }

    pub fn is_shard_unit(self) -> bool {
        self.0 >> 63 == 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// Loads the chunks that searches recently read on another replica, and gets no searches yet.
    Loading,
    Serving,
    /// Serves until no replica of the unit is `Loading`.
    Draining,
    /// The unit's oldest searcher, after a move. It gets no searches and loads nothing, but keeps its searched chunks for scale-in.
    Standby,
}

impl ReplicaState {
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Serving | Self::Draining)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    pub state: ReplicaState,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AssignmentTable {
    /// The units that were searched recently. No list is empty.
    pub units: BTreeMap<UnitKey, Arc<[Replica]>>,
    /// Ascending. The small indexes from one of these names up to the next form one unit.
    pub range_starts: Arc<[String]>,
    /// By shard number, the zone whose searchers should serve the shard. It follows the owner's zone.
    pub shard_zones: Arc<[Option<ZoneId>]>,
}

impl AssignmentTable {
    pub fn get_shard_zone(&self, shard: ShardId) -> Option<ZoneId> {
        *self.shard_zones.get(usize::from(shard.0))?
    }

    /// The zone in which the fresh segments of `unit` are built.
    pub fn get_origin_zone(&self, unit: UnitKey) -> Option<ZoneId> {
        let id = (unit.0 & AFFINITY_BIT != 0).then_some(unit.0 as u16)?;
        if unit.is_shard_unit() { self.get_shard_zone(ShardId(id)) } else { Some(ZoneId(id)) }
    }

    pub fn count_replicas(&self, node: NodeId) -> usize {
        self.units.values().filter(|replicas| replicas.iter().any(|replica| replica.node == node)).count()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AssignmentDelta {
    /// An empty list removes the unit.
    units: Vec<(UnitKey, Arc<[Replica]>)>,
    range_starts: Option<Arc<[String]>>,
    shard_zones: Option<Arc<[Option<ZoneId>]>>,
}

impl AssignmentDelta {
    pub fn compute_delta(old: &Arc<AssignmentTable>, new: &Arc<AssignmentTable>) -> Self {
        if Arc::ptr_eq(old, new) {
            return Self::default();
        }
        let changed = new.units.iter().filter(|(key, replicas)| old.units.get(key) != Some(replicas));
        let removed = old.units.keys().filter(|key| !new.units.contains_key(key));
        Self {
            units: (changed.map(|(key, replicas)| (*key, replicas.clone())))
                .chain(removed.map(|key| (*key, Arc::default())))
                .collect(),
            range_starts: (old.range_starts != new.range_starts).then(|| new.range_starts.clone()),
            shard_zones: (old.shard_zones != new.shard_zones).then(|| new.shard_zones.clone()),
        }
    }

    pub fn apply_to_table(self, table: &mut Arc<AssignmentTable>) {
        if let Some(range_starts) = self.range_starts {
            Arc::make_mut(table).range_starts = range_starts;
        }
        if let Some(shard_zones) = self.shard_zones {
            Arc::make_mut(table).shard_zones = shard_zones;
        }
        for (key, replicas) in self.units {
            match replicas.is_empty() {
                true => Arc::make_mut(table).units.remove(&key),
                false => Arc::make_mut(table).units.insert(key, replicas),
            };
        }
    }
}

/// What one unit has cost one searcher since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnitLoad {
    /// Counted on arrival, so a saturated searcher reports the demand and not its capacity.
    pub requests_per_second: f32,
    /// `requests_per_second` times the mean CPU seconds of a request. Waiting is not included.
    pub busy_cores: f32,
    /// The size of the chunks that searches and fetches have read recently, or of the segments that a home should hold.
    pub working_set_bytes: u64,
    /// The part that searches are likely to read again. A new replica loads it before it serves, and a standby keeps it.
    pub searched_bytes: u64,
}

/// From a searcher to the leader, about once a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub loads: Vec<(UnitKey, UnitLoad)>,
    /// The sender's `Loading` replicas that are ready to serve.
    pub loaded_units: Vec<UnitKey>,
    /// The measured CPU use of the sender's process in the same time.
    pub busy_cores: f32,
    /// The capacities of the sender's chunk cache in memory and on disk.
    pub cache_bytes: u64,
    pub disk_bytes: u64,
    /// Whether a unit's load has risen so much that the leader should plan at once.
    pub is_urgent: bool,
}

impl ReplicaReport {
    /// Whether the leader should plan without waiting for its usual interval.
    pub(crate) fn needs_plan(&self) -> bool {
        self.is_urgent || !self.loaded_units.is_empty()
    }
}
