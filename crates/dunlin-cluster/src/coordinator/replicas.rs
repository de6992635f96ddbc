//! Plans the assignment table from the searchers' reports. There is no I/O here. See `journal/assigned-replicas.md`.
//!
//! Invariants: a unit enters the table on the searchers that already serve it, so a join moves nothing. A replica
//! count follows the request rate and the CPU cost, never a delay. A replica moves only if its searcher drains, is
//! ejected, is overloaded or is outside the unit's origin zone, and it serves until its replacement does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, Timestamp};

use self::capacity::{Capacity, Demand};
use self::zones::{choose_zone, list_shard_zones, move_replica_to_origin};
use crate::ReplicaState::{Draining, Loading, Serving, Standby};
use crate::{
    AssignmentTable, Member, MemberStatus, Replica, ReplicaReport, ReplicaState, Role, UnitKey, UnitLoad,
    ZoneId,
};

mod capacity;
#[cfg(test)]
mod tests;
mod zones;

const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// The minimum time between plans after an urgent report or a change of members.
const URGENT_PLAN_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a drain, no replica moves for load and no standby is added: its target may drain next.
const SCALE_IN_SETTLING_TIME: Duration = Duration::from_secs(20);
/// For this long after a unit has entered the table, each further searcher that reports serving it becomes a replica.
const ENTRY_PERIOD: Duration = Duration::from_millis(1_500);
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The time constant of a unit's smoothed load.
const LOAD_WINDOW: Duration = Duration::from_secs(5);
/// A load that is this many times both the smoothed load and what the replicas are meant for is not smoothed.
const SURGE_FACTOR: f32 = 1.4;
/// From this many requests a second a shard unit has two replicas, so that a hedge has a warm target.
const MIN_REPLICATED_RATE: f32 = 20.0;
/// A shard unit with this rate and this working set is large: it takes too long to load once its searches surge, and
/// each of its serving replicas loads many fresh bytes.
const MIN_LARGE_UNIT_RATE: f32 = 3.0;
const MIN_LARGE_UNIT_BYTES_PER_CORE: f32 = 12e6;
/// A replica of a large unit takes this many times the usual load.
const LARGE_UNIT_LOAD_FACTOR: f32 = 2.0;
/// A large unit has up to this many replicas with its standbys, as far as all standbys fit in this share of the caches.
const MAX_WARM_COUNT: f32 = 4.0;
const STANDBY_CACHE_SHARE: f32 = 0.08;
/// A newer unit gets no standby: in a cold tier its own load is urgent, and its working set is not known yet.
const MIN_STANDBY_UNIT_AGE: Duration = Duration::from_secs(30);
/// Replicas are dropped once this many times the load has needed fewer for `MIN_SHRINK_DELAY`.
const SHRINK_MARGIN: f32 = 1.3;
const MIN_SHRINK_DELAY: Duration = Duration::from_secs(10);
/// The delay of a unit that has needed a dropped replica again within this time. Its load comes in bursts, and each would
/// copy its bytes.
const MAX_SHRINK_DELAY: Duration = Duration::from_secs(120);
const MAX_FORMER_NODE_COUNT: usize = 6;
/// A `Loading` replica serves after this time even if it has not reported that it is loaded.
const LOADING_TIMEOUT: Duration = Duration::from_secs(12);
/// The same while the unit needs over `SATURATED_SHARE` of each serving searcher: a queue is worse than cache misses.
const SATURATED_LOADING_TIMEOUT: Duration = Duration::from_millis(300);
/// That timeout is extended by the time that the working set takes at this rate.
const SATURATED_LOAD_BYTES_PER_CORE_SECOND: f32 = 40e6;
const SATURATED_SHARE: f32 = 0.7;
/// What one serving replica sends to new ones at a time, unless one working set is larger. More would slow it down,
/// and the backlog that it then works off would count as load.
const MAX_SENT_BYTES_PER_CORE: f32 = 50e6;
/// Bounds the correction of a searcher's reported costs by its measured CPU use.
const MAX_COST_FACTOR: f32 = 4.0;
/// A unit without a request for this long leaves the table.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Further units are placed by rendezvous hashing alone.
const MAX_UNIT_COUNT: usize = 50_000;

struct UnitHistory {
    /// Smoothed, over all replicas. `working_set_bytes` is that of the largest one.
    load: UnitLoad,
    entry_time: MonotonicTime,
    request_time: MonotonicTime,
    /// When the unit last had no replica to spare.
    fully_used_time: MonotonicTime,
    /// When its current `Loading` replicas were first added.
    loading_time: MonotonicTime,
    /// When it last made a serving replica a standby, unless it has grown since.
    shrink_time: Option<MonotonicTime>,
    shrink_delay: Duration,
    /// The searchers that have served it, in the order of their joins.
    former_nodes: Vec<NodeId>,
    is_large: bool,
    origin_zone: Option<ZoneId>,
}

impl UnitHistory {
    fn new(now: MonotonicTime) -> Self {
        Self {
            load: UnitLoad::default(),
            entry_time: now,
            request_time: now,
            fully_used_time: now,
            loading_time: now,
            shrink_time: None,
            shrink_delay: MIN_SHRINK_DELAY,
            former_nodes: Vec::new(),
            is_large: false,
            origin_zone: None,
        }
    }

    /// Keeps the oldest searchers, to which scale-in returns the unit.
    fn record_former_nodes(&mut self, replicas: &[Replica], capacity: &Capacity) {
        let nodes = &mut self.former_nodes;
        nodes
            .extend(replicas.iter().filter(|replica| replica.state.is_serving()).map(|replica| replica.node));
        nodes.retain(|node| capacity.is_available(*node));
        nodes.sort_unstable_by_key(|node| (capacity.get_join_number(*node), *node));
        nodes.dedup();
        nodes.truncate(MAX_FORMER_NODE_COUNT);
    }

    fn compute_demand(&self, replica_count: usize) -> Demand {
        let busy_cores = self.load.busy_cores / replica_count.max(1) as f32;
        Demand { busy_cores, bytes: self.load.working_set_bytes as f32 }
    }

    /// The replica count for `load_factor` times the unit's load.
    fn compute_replica_count(&self, key: UnitKey, capacity: &Capacity, load_factor: f32) -> usize {
        let replica_cores =
            capacity.get_cores_per_replica() * if self.is_large { LARGE_UNIT_LOAD_FACTOR } else { 1.0 };
        let count = (self.load.busy_cores * load_factor / replica_cores).ceil() as usize;
        count.min(capacity.compute_max_replica_count(self.compute_demand(1))).max(
            1 + usize::from(
                key.is_shard_unit() && self.load.requests_per_second * load_factor >= MIN_REPLICATED_RATE,
            ),
        )
    }
}

fn count_replicas(replicas: &[Replica], state: ReplicaState) -> usize {
    replicas.iter().filter(|replica| replica.state == state).count()
}

/// The nodes of the replicas that share the unit's load once all have loaded.
fn list_active_nodes(replicas: &[Replica]) -> impl Iterator<Item = NodeId> + Clone {
    replicas.iter().filter(|replica| matches!(replica.state, Loading | Serving)).map(|replica| replica.node)
}

/// Adds `sign` times the unit's demand to the searchers of `replicas`.
fn charge_replicas(capacity: &mut Capacity, history: &UnitHistory, replicas: &[Replica], sign: f32) {
    let demand = history.compute_demand(list_active_nodes(replicas).count());
    for Replica { node, state } in replicas {
        match state {
            Loading | Serving => capacity.add_demand(*node, demand, sign),
            Standby => capacity.add_demand(*node, Demand { busy_cores: 0.0, ..demand }, sign),
            Draining => {}
        }
    }
}

#[derive(Default)]
pub(super) struct ReplicaPlanner {
    reports: BTreeMap<NodeId, (ReplicaReport, MonotonicTime)>,
    histories: BTreeMap<UnitKey, UnitHistory>,
    plan_time: MonotonicTime,
    next_rebalance_time: MonotonicTime,
    /// The join time of the searcher that drained last, and when the tier counts as settled again.
    last_drain: Option<(Timestamp, MonotonicTime)>,
    is_plan_urgent: bool,
}

impl ReplicaPlanner {
    pub fn record_report(&mut self, node: NodeId, report: ReplicaReport, now: MonotonicTime) {
        self.is_plan_urgent |= report.needs_plan();
        self.reports.insert(node, (report, now));
    }

    /// Updates `table` if a plan is due, and returns whether it has changed.
    pub fn update_table(
        &mut self,
        table: &mut Arc<AssignmentTable>,
        members: &BTreeMap<NodeId, Arc<Member>>,
        shard_owners: &[Option<NodeId>],
        now: MonotonicTime,
    ) -> bool {
        let elapsed = now - self.plan_time;
        if elapsed < if self.is_plan_urgent { URGENT_PLAN_INTERVAL } else { PLAN_INTERVAL } {
            return false;
        }
        (self.plan_time, self.is_plan_urgent) = (now, false);
        self.reports.retain(|node, (_, time)| members.contains_key(node) && now - *time < REPORT_LIFETIME);
        let busy_cores = self.histories.values().map(|history| history.load.busy_cores).sum();
        let is_draining =
            |member: &&Arc<Member>| member.role == Role::Searcher && member.status == MemberStatus::Draining;
        let drain =
            members.values().find(is_draining).map(|member| (member.join_time, now + SCALE_IN_SETTLING_TIME));
        self.last_drain = drain.or(self.last_drain.filter(|(_, settled_time)| now < *settled_time));
        let drained_join_time = self.last_drain.map(|(join_time, _)| join_time);
        let mut capacity = Capacity::new(members, busy_cores, &self.reports, drained_join_time);
        let mut units = table.units.clone();
        self.update_histories(&mut units, &capacity, elapsed, now);
        units
            .iter()
            .for_each(|(key, replicas)| charge_replicas(&mut capacity, &self.histories[key], replicas, 1.0));
        capacity.update_memory_limit();
        let large_units = self.histories.values().filter(|history| history.is_large);
        let large_bytes: f32 = large_units.map(|history| history.load.working_set_bytes as f32).sum();
        let warm_count = 1.0 + STANDBY_CACHE_SHARE * capacity.sum_cache_bytes() / large_bytes.max(1.0);
        // The largest units choose their searchers first.
        let mut ordered: Vec<_> = units.iter_mut().zip(self.histories.values_mut()).collect();
        ordered.sort_by(|first, second| second.1.load.busy_cores.total_cmp(&first.1.load.busy_cores));
        let may_rebalance = now >= self.next_rebalance_time && self.last_drain.is_none();
        if may_rebalance {
            self.next_rebalance_time = now + PLAN_INTERVAL;
        }
        // One unit in each interval.
        let (mut may_add_standby, mut may_change_zone) = (may_rebalance, may_rebalance);
        for ((key, listed), history) in ordered {
            charge_replicas(&mut capacity, history, listed, -1.0);
            history.origin_zone = table.get_origin_zone(*key);
            let mut replicas = listed.to_vec();
            replicas.retain(|replica| members.contains_key(&replica.node));
            if count_replicas(&replicas, Loading) == 0 {
                history.loading_time = now;
            }
            resize_unit(*key, &mut replicas, history, &capacity, now);
            let warm_count = if history.is_large { warm_count.min(MAX_WARM_COUNT) } else { 0.0 };
            resize_standbys(&mut replicas, warm_count, history, &capacity, &mut may_add_standby, now);
            if may_rebalance {
                move_overloaded_replica(&mut replicas, history, &mut capacity);
            }
            may_change_zone = may_change_zone && !move_replica_to_origin(&mut replicas, history, &capacity);
            let is_loaded =
                |node| self.reports.get(&node).is_some_and(|(report, _)| report.loaded_units.contains(key));
            advance_states(&mut replicas, history, &capacity, is_loaded, now);
            charge_replicas(&mut capacity, history, &replicas, 1.0);
            if replicas[..] != listed[..] {
                history.record_former_nodes(listed, &capacity);
                let [old_count, new_count] =
                    [&listed[..], &replicas[..]].map(|replicas| list_active_nodes(replicas).count());
                if old_count != new_count && old_count.max(new_count) > 2 {
                    tracing::info!(unit = key.0, old_count, new_count, load = ?history.load, "changed a replica count");
                }
                *listed = replicas.into();
            }
        }
        units.retain(|_, replicas| !replicas.is_empty());
        let shard_zones = list_shard_zones(table, members, shard_owners, &capacity, may_rebalance);
        let has_changed = units != table.units || shard_zones != table.shard_zones;
        if has_changed {
            *table =
                Arc::new(AssignmentTable { units, range_starts: table.range_starts.clone(), shard_zones });
        }
        has_changed
    }

    /// One factor for each report. Searchers can only estimate what calls cost on their hardware, so CPU use that
    /// their units do not explain is charged to those units, as far as it exceeds that of the median searcher.
    fn compute_cost_factors(&self) -> Vec<f32> {
        let split_cores = |(report, _): &(ReplicaReport, _)| {
            let unit_cores: f32 = report.loads.iter().map(|(_, load)| load.busy_cores).sum();
            (unit_cores, (report.busy_cores - unit_cores).max(0.0))
        };
        let cores: Vec<_> = self.reports.values().map(split_cores).collect();
        let mut unexplained: Vec<_> = cores.iter().map(|(_, unexplained)| *unexplained).collect();
        unexplained.sort_by(f32::total_cmp);
        let median = unexplained.get(unexplained.len() / 2).copied().unwrap_or(0.0);
        let compute_factor = |(unit_cores, unexplained): (f32, f32)| {
            (1.0 + (unexplained - median) / unit_cores.max(f32::EPSILON)).clamp(1.0, MAX_COST_FACTOR)
        };
        cores.into_iter().map(compute_factor).collect()
    }

    /// Adds newly reported units to `units` and removes idle ones. Afterwards `histories` has the same keys.
    fn update_histories(
        &mut self,
        units: &mut BTreeMap<UnitKey, Arc<[Replica]>>,
        capacity: &Capacity,
        elapsed: Duration,
        now: MonotonicTime,
    ) {
        // The sum of each unit's reports, and the highest rate among them with its searcher.
        let mut totals = BTreeMap::<UnitKey, (UnitLoad, f32, NodeId)>::new();
        for ((node, (report, _)), cost_factor) in self.reports.iter().zip(self.compute_cost_factors()) {
            for (key, load) in &report.loads {
                let (total, max_rate, busiest_node) =
                    totals.entry(*key).or_insert((UnitLoad::default(), 0.0, *node));
                total.requests_per_second += load.requests_per_second;
                total.busy_cores += load.busy_cores * cost_factor;
                total.working_set_bytes = total.working_set_bytes.max(load.working_set_bytes);
                if load.requests_per_second > *max_rate {
                    (*max_rate, *busiest_node) = (load.requests_per_second, *node);
                }
            }
        }
        for (key, &(_, max_rate, node)) in &totals {
            if max_rate > 0.0 && units.len() < MAX_UNIT_COUNT {
                units.entry(*key).or_insert_with(|| [Replica { node, state: Serving }].into());
            }
        }
        for (&node, (report, _)) in &self.reports {
            for (key, _) in
                report.loads.iter().filter(|(_, load)| load.requests_per_second >= MIN_REPLICATED_RATE)
            {
                if self.histories.get(key).is_none_or(|history| now - history.entry_time < ENTRY_PERIOD)
                    && let Some(replicas) = units.get_mut(key)
                    && replicas.iter().all(|replica| replica.node != node)
                {
                    *replicas = replicas.iter().copied().chain([Replica { node, state: Serving }]).collect();
                }
            }
        }
        let weight = 1.0 - (-elapsed.min(PLAN_INTERVAL).div_duration_f32(LOAD_WINDOW)).exp();
        units.retain(|key, replicas| {
            let history = self.histories.entry(*key).or_insert_with(|| UnitHistory::new(now));
            let (sample, load) =
                (totals.get(key).map(|total| total.0).unwrap_or_default(), &mut history.load);
            let planned_cores = capacity.get_cores_per_replica() * replicas.len() as f32;
            let is_surge = sample.busy_cores > SURGE_FACTOR * load.busy_cores.max(planned_cores);
            let weight = if is_surge { 1.0 } else { weight };
            load.busy_cores += (sample.busy_cores - load.busy_cores) * weight;
            load.requests_per_second += (sample.requests_per_second - load.requests_per_second) * weight;
            load.working_set_bytes = sample.working_set_bytes;
            let threshold_factor = if history.is_large { 0.4 } else { 1.0 };
            history.is_large = key.is_shard_unit()
                && load.requests_per_second >= MIN_LARGE_UNIT_RATE * threshold_factor
                && load.working_set_bytes as f32
                    >= MIN_LARGE_UNIT_BYTES_PER_CORE * capacity.get_mean_core_count() * threshold_factor;
            if sample.requests_per_second > 0.0 {
                history.request_time = now;
            }
            now - history.request_time < IDLE_TIMEOUT
        });
        self.histories.retain(|key, _| units.contains_key(key));
    }
}

/// Retires the replicas of unavailable searchers, and adds active replicas or makes them standbys as the load requires.
fn resize_unit(
    key: UnitKey,
    replicas: &mut Vec<Replica>,
    history: &mut UnitHistory,
    capacity: &Capacity,
    now: MonotonicTime,
) {
    replicas.retain(|replica| replica.state.is_serving() || capacity.is_available(replica.node));
    for replica in replicas.iter_mut().filter(|replica| !capacity.is_available(replica.node)) {
        replica.state = Draining;
    }
    let [min_count, max_count] =
        [1.0, SHRINK_MARGIN].map(|factor| history.compute_replica_count(key, capacity, factor));
    let (count, demand) = (list_active_nodes(replicas).count(), history.compute_demand(min_count));
    let loads_per_source =
        (MAX_SENT_BYTES_PER_CORE * capacity.get_mean_core_count() / demand.bytes.max(1.0)).max(1.0);
    if count < min_count
        && let Some(time) = history.shrink_time.take()
    {
        history.shrink_delay =
            if now - time < MAX_SHRINK_DELAY { MAX_SHRINK_DELAY } else { MIN_SHRINK_DELAY };
    }
    for _ in count..min_count {
        let source_count = replicas.iter().filter(|replica| replica.state.is_serving()).count().max(1);
        if let Some(standby) = replicas
            .iter_mut()
            .find(|replica| replica.state == Standby && !capacity.may_drain_next(replica.node))
        {
            standby.state = Serving;
        } else if count_replicas(replicas, Loading) < (source_count as f32 * loads_per_source) as usize {
            replicas.retain(|replica| replica.state != Standby);
            let zone = choose_zone(replicas, Loading, history, capacity);
            let node = capacity.choose_searcher(replicas, &history.former_nodes, demand, zone);
            replicas.extend(node.map(|node| Replica { node, state: Loading }));
        }
    }
    if count <= max_count || count_replicas(replicas, Loading) > 0 {
        history.fully_used_time = now;
    } else if now - history.fully_used_time >= history.shrink_delay {
        history.shrink_time = Some(now);
        // Scale-in stops the newest searchers first.
        let is_remote =
            |node| max_count <= zones::MAX_ORIGIN_COUNT && capacity.get_zone(node) != history.origin_zone;
        replicas.sort_by_key(|replica| (is_remote(replica.node), capacity.get_join_number(replica.node)));
        let serving = replicas.iter_mut().filter(|replica| replica.state == Serving);
        serving.skip(max_count).for_each(|replica| replica.state = Standby);
    }
}

/// Adds or drops standbys until the number of replicas is `warm_count`, rounded either way.
fn resize_standbys(
    replicas: &mut Vec<Replica>,
    warm_count: f32,
    history: &UnitHistory,
    capacity: &Capacity,
    may_add: &mut bool,
    now: MonotonicTime,
) {
    while replicas.len() > warm_count.ceil() as usize
        && let Some(index) = replicas.iter().rposition(|replica| replica.state == Standby)
    {
        replicas.remove(index);
    }
    if replicas.len() < warm_count as usize
        && now - history.entry_time >= MIN_STANDBY_UNIT_AGE
        && std::mem::take(may_add)
    {
        for _ in replicas.len()..warm_count as usize {
            let zone = choose_zone(replicas, Standby, history, capacity);
            let demand = history.compute_demand(warm_count as usize);
            let node = capacity.choose_searcher(replicas, &history.former_nodes, demand, zone);
            replicas.extend(node.map(|node| Replica { node, state: Standby }));
        }
    }
}

/// Starts to move one replica whose searcher is overloaded, if another has room. `capacity` excludes this unit.
fn move_overloaded_replica(replicas: &mut Vec<Replica>, history: &UnitHistory, capacity: &mut Capacity) {
    if replicas.iter().any(|replica| matches!(replica.state, Loading | Draining)) {
        return;
    }
    let demand = history.compute_demand(count_replicas(replicas, Serving));
    for index in 0..replicas.len() {
        if replicas[index].state == Serving
            && let Some(node) = capacity.plan_move(replicas[index].node, replicas, demand)
        {
            replicas[index].state = Draining;
            return replicas.push(Replica { node, state: Loading });
        }
    }
}

/// Lets `Loading` replicas serve when they are due, and then removes the `Draining` ones.
fn advance_states(
    replicas: &mut Vec<Replica>,
    history: &UnitHistory,
    capacity: &Capacity,
    is_loaded: impl Fn(NodeId) -> bool,
    now: MonotonicTime,
) {
    let serving_count = replicas.iter().filter(|replica| replica.state.is_serving()).count();
    let is_saturated =
        history.compute_demand(serving_count).busy_cores > SATURATED_SHARE * capacity.get_mean_core_count();
    let load_seconds = history.load.working_set_bytes as f32
        / SATURATED_LOAD_BYTES_PER_CORE_SECOND
        / capacity.get_mean_core_count();
    let timeout = if is_saturated {
        (SATURATED_LOADING_TIMEOUT + Duration::from_secs_f32(load_seconds)).min(LOADING_TIMEOUT)
    } else {
        LOADING_TIMEOUT
    };
    for replica in replicas.iter_mut().filter(|replica| replica.state == Loading) {
        if serving_count == 0 || now - history.loading_time >= timeout || is_loaded(replica.node) {
            replica.state = Serving;
        }
    }
    if count_replicas(replicas, Loading) == 0 {
        replicas.retain(|replica| replica.state != Draining);
    }
}
