//! Sums the load that the assignment table puts on each searcher, and chooses searchers for replicas.
//!
//! A searcher's pressure is its CPU load or its working set as a multiple of the limit, whichever is higher. The
//! limits rise with the tier's mean, so an overload of the whole tier moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::{MonotonicTime, NodeId, Timestamp};

use crate::{Member, Replica, ReplicaReport, Role, ZoneId};

/// A unit gets a replica for each such share of a searcher that it uses, or for half of the tier's mean utilization.
const MIN_SHARE_PER_REPLICA: f32 = 0.2;
/// The lowest limits, as shares of a searcher's cores and of its cache.
const MIN_CPU_LIMIT: f32 = 0.25;
const MIN_MEMORY_LIMIT: f32 = 0.7;
/// The share of the caches that the replicas of busy units may fill. The rest is for merges, fetches and growth.
const REPLICATED_CACHE_SHARE: f32 = 0.4;
/// In a mostly idle tier the CPU limit is this many times the mean instead, down to half of `MIN_CPU_LIMIT`.
const IDLE_IMBALANCE_FACTOR: f32 = 2.5;
/// The limits are at least this many times the tier's mean.
const IMBALANCE_FACTOR: f32 = 1.3;
/// A move must lower the higher pressure of its two searchers by this share.
const MIN_MOVE_GAIN: f32 = 0.1;
/// The target of a move must end below this share of the source's pressure, so that noise does not move it back.
const MAX_TARGET_PRESSURE_RATIO: f32 = 0.8;
/// One replica may start to leave a searcher in each plan, which makes it send the working set. While its working sets
/// exceed the limit, further ones may, up to this many bytes.
const MAX_MOVED_BYTES_PER_CORE: f32 = 300e6;
/// Scale-in stops the newest searchers first, and a rolling update the oldest. So those that joined at the same time as
/// one that drains count as having this much more pressure.
const MAX_DRAIN_PENALTY: f32 = 1.0;
/// Nanoseconds. The penalty ends at this distance in join time, or at that of the most distant searcher.
const MIN_JOIN_SPAN: u64 = 30_000_000_000;
/// A searcher outside the preferred zone counts as having this much more pressure.
const ZONE_PENALTY: f32 = 0.6;
/// A searcher that has served the unit before counts as having this much less, since its caches may still hold the unit.
const FORMER_REPLICA_BONUS: f32 = 0.5;

/// What one replica needs of its searcher.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub busy_cores: f32,
    pub bytes: f32,
}

struct SearcherLoad {
    core_count: f32,
    memory_bytes: f32,
    disk_bytes: f32,
    join_number: u64,
    zone: Option<ZoneId>,
    /// From 0 to `MAX_DRAIN_PENALTY`.
    penalty: f32,
    demand: Demand,
    replica_count: f32,
    /// Of the replicas that have started to leave in this plan, if any has.
    moved_bytes: Option<f32>,
}

pub(super) struct Capacity {
    /// The searchers that may get replicas.
    searchers: BTreeMap<NodeId, SearcherLoad>,
    /// Those of `searchers`.
    pub zones: BTreeSet<ZoneId>,
    mean_core_count: f32,
    mean_utilization: f32,
    /// As a share of each searcher's memory cache.
    memory_limit: f32,
    /// The smallest memory cache.
    cache_bytes: f32,
    is_scaling_in: bool,
}

impl Capacity {
    /// `busy_cores` is the load of all units, and a searcher without a report has the smallest caches of `reports`.
    pub fn new(
        members: &BTreeMap<NodeId, Arc<Member>>,
        busy_cores: f32,
        reports: &BTreeMap<NodeId, (ReplicaReport, MonotonicTime)>,
        drained_join_time: Option<Timestamp>,
    ) -> Self {
        let available =
            members.values().filter(|member| member.role == Role::Searcher && member.can_take_work());
        let get_distance = |member: &Member| drained_join_time.map(|time| member.join_time.abs_diff(time));
        let join_span =
            available.clone().filter_map(|member| get_distance(member)).fold(MIN_JOIN_SPAN, u64::max);
        let get_capacities =
            |(report, _): &(ReplicaReport, _)| (report.cache_bytes.max(1), report.disk_bytes);
        let min_capacities = reports.values().map(get_capacities).min().unwrap_or((u64::MAX, 0));
        let find_capacities =
            |member: &Member| reports.get(&member.id).map_or(min_capacities, get_capacities);
        let create_load = |member: &Member| SearcherLoad {
            memory_bytes: find_capacities(member).0 as f32,
            disk_bytes: find_capacities(member).1 as f32,
            core_count: f32::from(member.core_count.max(1)),
            join_number: member.join_number,
            zone: member.zone.compute_id(),
            penalty: get_distance(member)
                .map_or(0.0, |distance| MAX_DRAIN_PENALTY * (1.0 - distance as f32 / join_span as f32)),
            demand: Demand::default(),
            replica_count: 0.0,
            moved_bytes: None,
        };
        let searchers: BTreeMap<_, _> = available.map(|member| (member.id, create_load(member))).collect();
        let core_count = searchers.values().map(|searcher| searcher.core_count).sum::<f32>().max(1.0);
        Self {
            mean_core_count: core_count / searchers.len().max(1) as f32,
            mean_utilization: busy_cores / core_count,
            memory_limit: MIN_MEMORY_LIMIT,
            cache_bytes: min_capacities.0 as f32,
            is_scaling_in: drained_join_time.is_some(),
            zones: searchers.values().filter_map(|searcher| searcher.zone).collect(),
            searchers,
        }
    }

    /// Call it once the demand of every replica has been added.
    pub fn update_memory_limit(&mut self) {
        let total_bytes: f32 = self.searchers.values().map(|searcher| searcher.demand.bytes).sum();
        self.memory_limit =
            MIN_MEMORY_LIMIT.max(IMBALANCE_FACTOR * total_bytes / self.sum_cache_bytes().max(1.0));
    }

    pub fn sum_cache_bytes(&self) -> f32 {
        self.searchers.values().map(|searcher| searcher.memory_bytes).sum()
    }

    pub fn may_drain_next(&self, node: NodeId) -> bool {
        self.searchers.get(&node).is_none_or(|searcher| searcher.penalty > MAX_DRAIN_PENALTY / 2.0)
    }

    pub fn get_mean_core_count(&self) -> f32 {
        self.mean_core_count
    }

    pub fn get_cores_per_replica(&self) -> f32 {
        MIN_SHARE_PER_REPLICA.max(self.mean_utilization / 2.0) * self.mean_core_count
    }

    /// The most replicas that the caches hold of a unit whose whole load is `demand`. Each unit gets a share of the
    /// caches in proportion to its load, and at least that share of the searchers.
    pub fn compute_max_replica_count(&self, demand: Demand) -> usize {
        let searcher_count =
            demand.busy_cores / (self.mean_utilization * self.mean_core_count).max(f32::EPSILON);
        let count_per_searcher = REPLICATED_CACHE_SHARE * self.cache_bytes / demand.bytes.max(1.0);
        (searcher_count * count_per_searcher.max(1.0)).round() as usize
    }

    pub fn is_available(&self, node: NodeId) -> bool {
        self.searchers.contains_key(&node)
    }

    pub fn get_join_number(&self, node: NodeId) -> u64 {
        self.searchers.get(&node).map_or(u64::MAX, |searcher| searcher.join_number)
    }

    /// `None` if `node` is unavailable or in the default zone.
    pub fn get_zone(&self, node: NodeId) -> Option<ZoneId> {
        self.searchers.get(&node)?.zone
    }

    /// Whether a replica with `demand` may move from `source` to `target` for a reason other than load. `plan_move` would
    /// not move it back.
    pub fn has_capacity(&self, source: NodeId, target: NodeId, demand: Demand) -> bool {
        let [source, target] = [source, target]
            .map(|node| self.searchers.get(&node).map(|searcher| self.compute_pressure(searcher, demand)));
        source.zip(target).is_some_and(|(source, target)| {
            target <= MAX_TARGET_PRESSURE_RATIO.max(source * (1.0 + MIN_MOVE_GAIN))
        })
    }

    /// `sign` is 1 to add a replica to `node`, and -1 to remove it.
    pub fn add_demand(&mut self, node: NodeId, demand: Demand, sign: f32) {
        if let Some(searcher) = self.searchers.get_mut(&node) {
            searcher.demand.busy_cores += sign * demand.busy_cores;
            searcher.demand.bytes += sign * demand.bytes;
            searcher.replica_count += sign;
        }
    }

    fn compute_limits(&self, searcher: &SearcherLoad) -> Demand {
        let min_limit =
            (IDLE_IMBALANCE_FACTOR * self.mean_utilization).clamp(MIN_CPU_LIMIT / 2.0, MIN_CPU_LIMIT);
        Demand {
            busy_cores: min_limit.max(IMBALANCE_FACTOR * self.mean_utilization) * searcher.core_count,
            bytes: self.memory_limit * searcher.memory_bytes,
        }
    }

    /// The CPU load and the working set, as multiples of their limits.
    fn list_pressures(&self, searcher: &SearcherLoad, added: Demand) -> [f32; 2] {
        let limits = self.compute_limits(searcher);
        [
            (searcher.demand.busy_cores + added.busy_cores) / limits.busy_cores,
            (searcher.demand.bytes + added.bytes) / limits.bytes,
        ]
    }

    /// Both pressures count, so that a standby avoids a busy searcher. In scale-in the remaining searchers must take more
    /// than their share, or each unit would move several times. So there both cache tiers count in full, and each pressure
    /// only as far as `demand` adds to it.
    fn compute_score(&self, searcher: &SearcherLoad, demand: Demand) -> f32 {
        let ([cpu_pressure, memory_pressure], limits) =
            (self.list_pressures(searcher, demand), self.compute_limits(searcher));
        if !self.is_scaling_in {
            return cpu_pressure.hypot(memory_pressure);
        }
        let cache_pressure = (searcher.demand.bytes + demand.bytes)
            / limits.bytes.max(searcher.memory_bytes + searcher.disk_bytes);
        let added_cpu = demand.busy_cores / limits.busy_cores;
        let cpu_weight = added_cpu / (added_cpu + demand.bytes / limits.bytes).max(f32::MIN_POSITIVE);
        cpu_weight * cpu_pressure + (1.0 - cpu_weight) * cache_pressure + searcher.penalty
    }

    fn compute_pressure(&self, searcher: &SearcherLoad, added: Demand) -> f32 {
        self.list_pressures(searcher, added).into_iter().fold(0.0, f32::max)
    }

    /// The searcher outside `replicas` that has the lowest pressures with `demand` added.
    pub fn choose_searcher(
        &self,
        replicas: &[Replica],
        former_nodes: &[NodeId],
        demand: Demand,
        preferred_zone: Option<ZoneId>,
    ) -> Option<NodeId> {
        let mut best = None;
        for (node, searcher) in &self.searchers {
            let zone_penalty = if searcher.zone == preferred_zone { 0.0 } else { ZONE_PENALTY };
            let bonus = if former_nodes.contains(node) { FORMER_REPLICA_BONUS } else { 0.0 };
            let score = self.compute_score(searcher, demand) + zone_penalty - bonus;
            if best.is_none_or(|(best_score, _)| score < best_score)
                && replicas.iter().all(|replica| replica.node != *node)
            {
                best = Some((score, *node));
            }
        }
        best.map(|(_, node)| node)
    }

    /// Returns the searcher that should take over a replica with `demand` from `source`, whose sum excludes it.
    pub fn plan_move(&mut self, source: NodeId, replicas: &[Replica], demand: Demand) -> Option<NodeId> {
        let searcher = self.searchers.get(&source)?;
        if searcher.moved_bytes.is_some_and(|byte_count| {
            byte_count + demand.bytes > MAX_MOVED_BYTES_PER_CORE * searcher.core_count
                || searcher.demand.bytes + demand.bytes <= self.compute_limits(searcher).bytes
        }) {
            return None;
        }
        let pressure = self.compute_pressure(searcher, demand);
        let gain = 1.0 - self.compute_pressure(searcher, Demand::default()) / pressure;
        // A searcher with very many small replicas has none that gains `MIN_MOVE_GAIN`.
        if pressure <= 1.0 || gain < MIN_MOVE_GAIN.min(0.5 / searcher.replica_count) {
            return None;
        }
        // A move into a full cache would only evict other units.
        let is_suitable = |target: &NodeId| {
            let target = &self.searchers[target];
            target.demand.bytes + demand.bytes <= target.memory_bytes + target.disk_bytes
                && self.compute_pressure(target, demand) <= MAX_TARGET_PRESSURE_RATIO * pressure
        };
        let choose_target = |zone| self.choose_searcher(replicas, &[], demand, zone).filter(is_suitable);
        let target =
            choose_target(searcher.zone).or_else(|| searcher.zone.and_then(|_| choose_target(None)))?;
        *self.searchers.get_mut(&source)?.moved_bytes.get_or_insert(0.0) += demand.bytes;
        Some(target)
    }
}
