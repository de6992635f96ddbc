//! Sums the load that the assignment table puts on each searcher, and chooses searchers for replicas.
//!
//! A searcher's pressure is its CPU load or its working set as a multiple of the limit. The limits rise with the tier's
//! mean, so an overload of the whole tier moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::{HashMap, MonotonicTime, NodeId, Timestamp};

use crate::{Member, Replica, ReplicaReport, Role, ZoneId};

/// A unit gets a replica for each such share of a searcher that it uses, or for half of the tier's mean utilization.
const MIN_SHARE_PER_REPLICA: f32 = 0.3;
/// The CPU limit is twice the tier's mean utilization, within these shares of a searcher's cores.
const CPU_LIMIT_RANGE: [f32; 2] = [0.1, 0.4];
/// Above this share of its cores a searcher's requests queue.
pub(super) const SATURATED_SHARE: f32 = 0.6;
/// The lowest limit on the working sets, as a share of the cache. Derived data takes the rest.
const MIN_MEMORY_LIMIT: f32 = 0.7;
/// Both limits are at least this many times the tier's mean.
const IMBALANCE_FACTOR: f32 = 1.4;
/// An overloaded searcher sheds replicas down to this pressure. A target must end below this share of the source's.
pub(super) const RELIEVED_PRESSURE: f32 = 0.8;
/// The share of the caches that the replicas of busy units may fill. The rest is for merges, fetches and growth.
const REPLICATED_CACHE_SHARE: f32 = 0.4;
/// Scale-in stops the newest searchers first, and a rolling update the oldest. So those that joined at the same time as
/// one that drains count as having this much more pressure.
const MAX_DRAIN_PENALTY: f32 = 1.0;
/// Nanoseconds. The penalty ends at this distance in join time, or at that of the most distant searcher.
const MIN_JOIN_SPAN: u64 = 30_000_000_000;
/// Nanoseconds. Searchers that join within this time belong to one scale-out.
const MAX_SCALE_OUT_SPAN: Timestamp = 10_000_000_000;
/// A searcher outside the preferred zone counts as having this much more pressure.
const ZONE_PENALTY: f32 = 0.6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resource {
    Cpu,
    Memory,
}

/// What replicas need of their searcher.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub busy_cores: f32,
    /// The part of `busy_cores` that has lasted.
    pub sustained_cores: f32,
    /// Of active replicas.
    pub bytes: f32,
    /// The part of `bytes` that searches read.
    pub searched_bytes: f32,
    pub standby_bytes: f32,
}

impl Demand {
    pub fn compute_standby_demand(self) -> Self {
        Self { standby_bytes: self.searched_bytes, ..Self::default() }
    }

    fn add_scaled(self, other: Self, factor: f32) -> Self {
        Self {
            busy_cores: self.busy_cores + factor * other.busy_cores,
            sustained_cores: self.sustained_cores + factor * other.sustained_cores,
            bytes: self.bytes + factor * other.bytes,
            searched_bytes: self.searched_bytes + factor * other.searched_bytes,
            standby_bytes: self.standby_bytes + factor * other.standby_bytes,
        }
    }
}

struct SearcherLoad {
    node: NodeId,
    core_count: f32,
    memory_bytes: f32,
    disk_bytes: f32,
    join_number: u64,
    join_time: Timestamp,
    zone: Option<ZoneId>,
    /// From 0 to `MAX_DRAIN_PENALTY`.
    penalty: f32,
    demand: Demand,
}

impl SearcherLoad {
    /// The memory that its replicas need with `added`. Standbys fill the disk first.
    fn count_memory_bytes(&self, added: Demand) -> f32 {
        let total = self.demand.add_scaled(added, 1.0);
        total.bytes + (total.standby_bytes - self.disk_bytes).max(0.0)
    }
}

pub(super) struct Capacity {
    /// The searchers that may get replicas, ascending by id.
    searchers: Vec<SearcherLoad>,
    /// Into `searchers`.
    indexes: HashMap<NodeId, usize>,
    /// Those of `searchers`.
    pub zones: BTreeSet<ZoneId>,
    mean_core_count: f32,
    mean_utilization: f32,
    /// As a share of each searcher's cores.
    cpu_limit: f32,
    /// As a share of each searcher's memory cache.
    memory_limit: f32,
    /// The smallest memory cache.
    cache_bytes: f32,
    is_scaling_in: bool,
    latest_join_time: Timestamp,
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
        let create_load = |member: &Arc<Member>| {
            let (memory_bytes, disk_bytes) = reports.get(&member.id).map_or(min_capacities, get_capacities);
            SearcherLoad {
                node: member.id,
                memory_bytes: memory_bytes as f32,
                disk_bytes: disk_bytes as f32,
                core_count: f32::from(member.core_count.max(1)),
                join_number: member.join_number,
                join_time: member.join_time,
                zone: member.zone.compute_id(),
                penalty: get_distance(member)
                    .map_or(0.0, |distance| MAX_DRAIN_PENALTY * (1.0 - distance as f32 / join_span as f32)),
                demand: Demand::default(),
            }
        };
        let searchers: Vec<_> = available.map(create_load).collect();
        let core_count = searchers.iter().map(|searcher| searcher.core_count).sum::<f32>().max(1.0);
        let (mean_utilization, [min_limit, max_limit]) = (busy_cores / core_count, CPU_LIMIT_RANGE);
        Self {
            mean_core_count: core_count / searchers.len().max(1) as f32,
            mean_utilization,
            cpu_limit: (2.0 * mean_utilization)
                .clamp(min_limit, max_limit)
                .max(IMBALANCE_FACTOR * mean_utilization),
            memory_limit: MIN_MEMORY_LIMIT,
            cache_bytes: min_capacities.0 as f32,
            is_scaling_in: drained_join_time.is_some(),
            latest_join_time: searchers.iter().map(|searcher| searcher.join_time).max().unwrap_or(0),
            zones: searchers.iter().filter_map(|searcher| searcher.zone).collect(),
            indexes: searchers.iter().enumerate().map(|(index, searcher)| (searcher.node, index)).collect(),
            searchers,
        }
    }

    /// Call it once the demand of every replica has been added.
    pub fn update_memory_limit(&mut self) {
        let total_bytes: f32 = self.searchers.iter().map(|searcher| searcher.demand.bytes).sum();
        let cache_bytes: f32 = self.searchers.iter().map(|searcher| searcher.memory_bytes).sum();
        self.memory_limit = MIN_MEMORY_LIMIT.max(IMBALANCE_FACTOR * total_bytes / cache_bytes.max(1.0));
    }

    fn get_searcher(&self, node: NodeId) -> Option<&SearcherLoad> {
        self.indexes.get(&node).map(|index| &self.searchers[*index])
    }

    pub fn list_searchers(&self) -> impl Iterator<Item = NodeId> {
        self.searchers.iter().map(|searcher| searcher.node)
    }

    pub fn is_scaling_in(&self) -> bool {
        self.is_scaling_in
    }

    pub fn may_drain_next(&self, node: NodeId) -> bool {
        self.get_searcher(node).is_none_or(|searcher| searcher.penalty > MAX_DRAIN_PENALTY / 2.0)
    }

    pub fn get_min_cache_bytes(&self) -> f32 {
        self.cache_bytes
    }

    pub fn get_mean_core_count(&self) -> f32 {
        self.mean_core_count
    }

    pub fn get_core_count(&self, node: NodeId) -> f32 {
        self.get_searcher(node).map_or(self.mean_core_count, |searcher| searcher.core_count)
    }

    pub fn get_cores_per_replica(&self) -> f32 {
        MIN_SHARE_PER_REPLICA.max(self.mean_utilization / 2.0) * self.mean_core_count
    }

    /// The most replicas that the caches hold of a unit whose whole load is `demand`. Each unit gets a share of the
    /// caches in proportion to its load, and at least that share of the searchers.
    pub fn compute_max_replica_count(&self, demand: Demand) -> usize {
        let searcher_count =
            demand.busy_cores / (self.mean_utilization * self.mean_core_count).max(f32::EPSILON);
        let count_per_searcher = REPLICATED_CACHE_SHARE * self.cache_bytes / demand.searched_bytes.max(1.0);
        (searcher_count * count_per_searcher.max(1.0)).round() as usize
    }

    pub fn has_disk(&self, node: NodeId) -> bool {
        self.get_searcher(node).is_some_and(|searcher| searcher.disk_bytes >= searcher.memory_bytes)
    }

    pub fn is_available(&self, node: NodeId) -> bool {
        self.indexes.contains_key(&node)
    }

    pub fn get_join_number(&self, node: NodeId) -> u64 {
        self.get_searcher(node).map_or(u64::MAX, |searcher| searcher.join_number)
    }

    /// `None` if `node` is unavailable or in the default zone.
    pub fn get_zone(&self, node: NodeId) -> Option<ZoneId> {
        self.get_searcher(node)?.zone
    }

    /// `sign` is 1 to add a replica to `node`, and -1 to remove it.
    pub fn add_demand(&mut self, node: NodeId, demand: Demand, sign: f32) {
        if let Some(index) = self.indexes.get(&node) {
            let searcher = &mut self.searchers[*index];
            searcher.demand = searcher.demand.add_scaled(demand, sign);
        }
    }

    /// The CPU load and the working set, as multiples of their limits.
    fn list_pressures(&self, searcher: &SearcherLoad, added: Demand) -> [f32; 2] {
        [
            (searcher.demand.busy_cores + added.busy_cores) / (self.cpu_limit * searcher.core_count),
            searcher.count_memory_bytes(added) / (self.memory_limit * searcher.memory_bytes),
        ]
    }

    /// The higher pressure of `node` with `added`.
    pub fn compute_pressure(&self, node: NodeId, added: Demand) -> f32 {
        let pressures = self.get_searcher(node).map(|searcher| self.list_pressures(searcher, added));
        pressures.map_or(f32::INFINITY, |[cpu, memory]| cpu.max(memory))
    }

    pub fn compute_sustained_pressure(&self, node: NodeId, resource: Resource) -> f32 {
        self.get_searcher(node).map_or(0.0, |searcher| match resource {
            Resource::Cpu => searcher.demand.sustained_cores / (self.cpu_limit * searcher.core_count),
            Resource::Memory => self.list_pressures(searcher, Demand::default())[1],
        })
    }

    pub fn has_spare_cpu(&self, node: NodeId, added: Demand) -> bool {
        self.get_searcher(node)
            .is_some_and(|searcher| self.list_pressures(searcher, added)[0] <= RELIEVED_PRESSURE)
    }

    /// Whether the working sets and the standbys leave room for `added` in the cache.
    pub fn has_spare_memory(&self, node: NodeId, added: Demand) -> bool {
        self.get_searcher(node).is_some_and(|searcher| {
            searcher.count_memory_bytes(added) <= RELIEVED_PRESSURE * searcher.memory_bytes
        })
    }

    /// Whether the working sets of the active replicas exceed the whole cache.
    pub fn is_full(&self, node: NodeId, added: Demand) -> bool {
        self.get_searcher(node)
            .is_none_or(|searcher| searcher.demand.bytes + added.bytes > searcher.memory_bytes)
    }

    /// Above 1, requests queue or the cache is full, whatever the tier's mean.
    pub fn compute_saturation(&self, node: NodeId, resource: Resource) -> f32 {
        self.get_searcher(node).map_or(0.0, |searcher| match resource {
            Resource::Cpu => searcher.demand.sustained_cores / (SATURATED_SHARE * searcher.core_count),
            Resource::Memory => searcher.demand.bytes / searcher.memory_bytes,
        })
    }

    /// Whether `node` belongs to a later scale-out than `other`.
    pub fn has_joined_later(&self, node: NodeId, other: NodeId) -> bool {
        let searchers = self.get_searcher(node).zip(self.get_searcher(other));
        searchers.is_some_and(|(first, second)| {
            first.join_time.saturating_sub(second.join_time) > MAX_SCALE_OUT_SPAN
        })
    }

    pub fn has_newer_searcher(&self, node: NodeId) -> bool {
        self.get_searcher(node).is_some_and(|searcher| {
            self.latest_join_time.saturating_sub(searcher.join_time) > MAX_SCALE_OUT_SPAN
        })
    }

    /// The memory that `node` gains if its replica with `demand` moves. A standby keeps the searched bytes, unless those of
    /// the active replicas fill the cache.
    pub fn compute_freed_bytes(&self, node: NodeId, demand: Demand, becomes_standby: bool) -> f32 {
        let Some(searcher) = self.get_searcher(node) else { return 0.0 };
        let has_room = searcher.demand.searched_bytes <= MIN_MEMORY_LIMIT * searcher.memory_bytes;
        let standby =
            if becomes_standby && has_room { demand.compute_standby_demand() } else { Demand::default() };
        searcher.count_memory_bytes(demand) - searcher.count_memory_bytes(standby)
    }

    /// The highest pressure on the target of a move from `source` that has another reason than load. The replica with `demand`
    /// would not move back from there.
    pub fn compute_max_target_pressure(&self, source: NodeId, demand: Demand) -> f32 {
        RELIEVED_PRESSURE.max(self.compute_pressure(source, demand) / RELIEVED_PRESSURE.sqrt())
    }

    /// The score of a replacement in scale-in. The remaining searchers must take more than their share, or each unit would
    /// move several times. So the highest limits apply, and each pressure counts only as far as `demand` adds to it.
    fn compute_scale_in_score(&self, searcher: &SearcherLoad, demand: Demand) -> f32 {
        let max_cores = self.cpu_limit.max(CPU_LIMIT_RANGE[1]) * searcher.core_count;
        let max_bytes =
            (self.memory_limit * searcher.memory_bytes).max(searcher.memory_bytes + searcher.disk_bytes);
        let total = searcher.demand.add_scaled(demand, 1.0);
        let [added_cpu, added_cache] = [demand.busy_cores / max_cores, demand.searched_bytes / max_bytes];
        let cpu_weight = added_cpu / (added_cpu + added_cache).max(f32::MIN_POSITIVE);
        cpu_weight * total.busy_cores / max_cores
            + (1.0 - cpu_weight) * (total.searched_bytes + total.standby_bytes) / max_bytes
            + searcher.penalty
    }

    /// The searcher outside `replicas` that has the lowest pressures with `demand` added. With a `max_pressure`, it must stay
    /// below that and hold the bytes: a move into a full cache would only evict other units.
    pub fn choose_searcher(
        &self,
        replicas: &[Replica],
        (demand, max_pressure): (Demand, Option<f32>),
        preferred_zone: Option<ZoneId>,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut best = None;
        for searcher in &self.searchers {
            let [cpu_pressure, memory_pressure] = self.list_pressures(searcher, demand);
            let score = match self.is_scaling_in {
                true => self.compute_scale_in_score(searcher, demand),
                false => (cpu_pressure * cpu_pressure + memory_pressure * memory_pressure).sqrt(),
            } + if searcher.zone == preferred_zone { 0.0 } else { ZONE_PENALTY };
            if best.is_none_or(|(best_score, _)| score < best_score)
                && max_pressure.is_none_or(|max_pressure| {
                    cpu_pressure.max(memory_pressure) <= max_pressure
                        && searcher.demand.bytes + demand.bytes <= searcher.memory_bytes + searcher.disk_bytes
                })
                && replicas.iter().all(|replica| replica.node != searcher.node)
                && is_eligible(searcher.node)
            {
                best = Some((score, searcher.node));
            }
        }
        best.map(|(_, node)| node)
    }
}
