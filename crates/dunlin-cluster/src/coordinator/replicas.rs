//! Plans the assignment table from the searchers' reports. There is no I/O here. See `journal/replica-moves.md`.
//!
//! Invariants: a unit enters the table on the searchers that already serve it, so a join moves nothing. A replica
//! count follows the request rate and the CPU cost, never a delay. A replica moves only if its searcher drains, is
//! ejected, stays overloaded or is outside the unit's origin zone, and it serves until its replacement does. A unit's
//! oldest searcher stays its standby, so scale-in copies only what is new.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, NodeId, Timestamp};

use self::capacity::{Capacity, Demand, SATURATED_SHARE};
use self::moves::MovePlanner;
use self::zones::{
    add_zone_standby, choose_zone, list_shard_zones, list_zone_standbys, move_replica_to_origin,
};
use crate::ReplicaState::{Draining, Loading, Serving, Standby};
use crate::{
    AssignmentTable, Member, MemberStatus, Replica, ReplicaReport, ReplicaState, Role, UnitKey, UnitLoad,
    ZoneId,
};

mod capacity;
mod moves;
#[cfg(test)]
mod surge_model;
#[cfg(test)]
mod tests;
mod zones;

const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// The minimum time between plans after an urgent report or a change of members.
const URGENT_PLAN_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a drain, no replica moves for load and no optional one is added: its target may drain next.
const SCALE_IN_SETTLING_TIME: Duration = Duration::from_secs(20);
/// For this long after a unit has entered the table, each further searcher that reports serving it becomes a replica.
const ENTRY_PERIOD: Duration = Duration::from_millis(1_500);
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The time constant of the load that adds replicas.
const LOAD_WINDOW: Duration = Duration::from_secs(8);
/// The time constant of the load that moves replicas.
const SUSTAINED_LOAD_WINDOW: Duration = Duration::from_secs(20);
/// The time constant with which a unit's highest replica count and size decay. A new replica reports only what it has
/// read, and a burst of load would otherwise copy the unit each time.
const PEAK_WINDOW: Duration = Duration::from_secs(180);
/// A unit keeps the replicas that this many times its load needs.
const SHRINK_MARGIN: f32 = 1.3;
/// From this many requests a second a shard unit has two replicas, so that a hedge has a warm target.
const MIN_REPLICATED_RATE: f32 = 20.0;
/// A search calls many slots or ranges and waits for the slowest. So from this rate those have an optional second replica,
/// if it repays its bytes and the caches have room. They keep it down to a quarter of that load.
const MIN_OPTIONAL_REPLICA_RATE: f32 = 5.0;
/// A unit whose searched bytes exceed this share of a cache gets none.
const MAX_OPTIONAL_CACHE_SHARE: f32 = 0.08;
/// A move for CPU or an optional replica needs a core of load for each such number of searched bytes. Copying and indexing
/// those then costs what their searches do in about two minutes.
const MAX_COPIED_BYTES_PER_BUSY_CORE: f32 = 4e9;
/// After this time most of a standby's segments have left the last hour.
const STANDBY_LIFETIME: Duration = Duration::from_secs(3_600);
/// A unit is saturated if it needs over the first share of a searcher whose units together need over the second.
const SATURATED_SHARES: [f32; 2] = [0.1, SATURATED_SHARE];
/// A saturated unit's load is not smoothed if it has risen by this factor.
const SURGE_FACTOR: f32 = 2.0;
/// A `Loading` replica serves after this time even if it has not reported that it is loaded.
const LOADING_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a saturated unit: a queue is worse than cache misses.
const SATURATED_LOADING_TIMEOUT: Duration = Duration::from_millis(300);
/// That timeout is extended by the time that the searched bytes take at this rate.
const SATURATED_LOAD_BYTES_PER_CORE_SECOND: f32 = 40e6;
/// What loads at a time for each serving replica, unless two replicas are larger. A cold unit's requests cost several
/// times a warm one's, so its first reports overstate the replicas that it needs.
const MAX_LOADING_BYTES_PER_CORE: f32 = 250e6;
/// Bounds the correction of a searcher's reported costs by its measured CPU use.
const MAX_COST_FACTOR: f32 = 4.0;
/// A unit without a request for this long leaves the table.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Further units are placed by rendezvous hashing alone.
const MAX_UNIT_COUNT: usize = 50_000;

#[derive(Default)]
struct UnitHistory {
    /// Smoothed over `LOAD_WINDOW`, and summed over all replicas. The sizes are the peaks of the largest one.
    load: UnitLoad,
    /// Smoothed over `SUSTAINED_LOAD_WINDOW`.
    sustained_cores: f32,
    sustained_rate: f32,
    /// The peak of the replica count for `SHRINK_MARGIN` times the load. In scale-in it follows the load.
    retained_count: f32,
    /// As of the latest reports.
    is_saturated: bool,
    entry_time: MonotonicTime,
    request_time: MonotonicTime,
    /// When its current `Loading` replicas were first added.
    loading_time: MonotonicTime,
    /// When it last had no standby.
    standby_time: MonotonicTime,
    origin_zone: Option<ZoneId>,
}

impl UnitHistory {
    /// What each of `replica_count` active replicas needs.
    fn compute_demand(&self, replica_count: usize) -> Demand {
        let share = 1.0 / replica_count.max(1) as f32;
        Demand {
            busy_cores: self.load.busy_cores * share,
            sustained_cores: self.sustained_cores.min(self.load.busy_cores) * share,
            bytes: self.load.working_set_bytes as f32,
            searched_bytes: self.load.searched_bytes as f32,
            standby_bytes: 0.0,
        }
    }

    /// The replica count for `load_factor` times the unit's load.
    fn compute_replica_count(&self, key: UnitKey, capacity: &Capacity, load_factor: f32) -> usize {
        let count = (self.load.busy_cores * load_factor / capacity.get_cores_per_replica()).ceil() as usize;
        let min_count = 1 + usize::from(
            key.is_shard_unit() && self.load.requests_per_second * load_factor >= MIN_REPLICATED_RATE,
        );
        count.min(capacity.compute_max_replica_count(self.compute_demand(1))).max(min_count)
    }
}

/// What the latest reports say about one unit.
#[derive(Clone, Copy, Default)]
struct UnitReports {
    total: UnitLoad,
    /// With its request rate, which is above 0.
    busiest_searcher: Option<(NodeId, f32)>,
    is_saturated: bool,
}

/// A unit during one plan. The `capacity` of its methods excludes it, unless they change that.
struct Unit<'a> {
    key: UnitKey,
    replicas: Vec<Replica>,
    history: &'a mut UnitHistory,
}

impl Unit<'_> {
    fn count_replicas(&self, state: ReplicaState) -> usize {
        self.replicas.iter().filter(|replica| replica.state == state).count()
    }

    /// The nodes of the replicas that share the unit's load once all have loaded.
    fn list_active_nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        let active = self.replicas.iter().filter(|replica| matches!(replica.state, Loading | Serving));
        active.map(|replica| replica.node)
    }

    fn list_standbys(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().filter(|replica| replica.state == Standby).map(|replica| replica.node)
    }

    fn is_in_transition(&self) -> bool {
        self.replicas.iter().any(|replica| matches!(replica.state, Loading | Draining))
    }

    /// It becomes the standby once it no longer serves, since scale-in stops the newest searchers first.
    fn find_oldest_searcher(&self, capacity: &Capacity) -> Option<NodeId> {
        let nodes =
            self.replicas.iter().map(|replica| replica.node).filter(|node| capacity.is_available(*node));
        nodes.min_by_key(|node| capacity.get_join_number(*node))
    }

    /// Adds `sign` times the unit's demand to its searchers.
    fn charge_replicas(&self, capacity: &mut Capacity, sign: f32) {
        let demand = self.history.compute_demand(self.list_active_nodes().count());
        for &Replica { node, state } in &self.replicas {
            if matches!(state, Loading | Serving) {
                capacity.add_demand(node, demand, sign);
            } else if state == Standby || self.find_oldest_searcher(capacity) == Some(node) {
                capacity.add_demand(node, demand.compute_standby_demand(), sign);
            }
        }
    }

    /// Runs `update` with a `capacity` that excludes this unit.
    fn update_replicas<T>(
        &mut self,
        capacity: &mut Capacity,
        update: impl FnOnce(&mut Self, &Capacity) -> T,
    ) -> T {
        self.charge_replicas(capacity, -1.0);
        let result = update(self, capacity);
        self.charge_replicas(capacity, 1.0);
        result
    }

    fn start_loading(&mut self, node: NodeId) {
        self.replicas.retain(|replica| replica.node != node);
        self.replicas.push(Replica { node, state: Loading });
    }

    fn log_new_replica(&self, cause: &str) {
        let (unit, count, load) = (self.key.0, self.list_active_nodes().count(), self.history.load);
        tracing::info!(unit, cause, count, ?load, "started to load a replica");
    }

    fn set_state(&mut self, node: NodeId, state: ReplicaState) {
        self.replicas
            .iter_mut()
            .filter(|replica| replica.node == node)
            .for_each(|replica| replica.state = state);
    }

    /// Whether the unit's load is at least `load_factor` times that for an optional replica.
    fn merits_optional_replica(&self, load_factor: f32, capacity: &Capacity) -> bool {
        let UnitHistory { load, sustained_cores, sustained_rate, .. } = *self.history;
        !self.key.is_shard_unit()
            && load_factor * load.searched_bytes as f32
                <= MAX_OPTIONAL_CACHE_SHARE * capacity.get_min_cache_bytes()
            && sustained_rate >= load_factor * MIN_OPTIONAL_REPLICA_RATE
            && sustained_cores * MAX_COPIED_BYTES_PER_BUSY_CORE >= load_factor * load.searched_bytes as f32
    }

    fn has_full_searcher(&self, capacity: &Capacity) -> bool {
        self.list_active_nodes().any(|node| capacity.is_full(node, self.history.compute_demand(1)))
    }

    /// Retires the replicas of unavailable searchers, and adds or retires replicas as the load requires.
    fn resize_replicas(&mut self, capacity: &Capacity) {
        self.replicas.retain(|replica| replica.state.is_serving() || capacity.is_available(replica.node));
        for replica in self.replicas.iter_mut().filter(|replica| !capacity.is_available(replica.node)) {
            replica.state = Draining;
        }
        let (count, min_count) =
            (self.list_active_nodes().count(), self.history.compute_replica_count(self.key, capacity, 1.0));
        let demand = self.history.compute_demand(min_count);
        let loads_per_source = (MAX_LOADING_BYTES_PER_CORE * capacity.get_mean_core_count()
            / demand.searched_bytes.max(1.0))
        .max(2.0);
        let source_count = self.replicas.iter().filter(|replica| replica.state.is_serving()).count().max(1);
        let max_load_count = (source_count as f32 * loads_per_source) as usize;
        for _ in (count..min_count).take(max_load_count.saturating_sub(self.count_replicas(Loading))) {
            // The standby's searcher has shed the unit, so it takes no growth that would overload it again.
            let is_replacement = capacity.is_scaling_in() || self.count_replicas(Serving) == 0;
            let zone = choose_zone(self, capacity);
            let takes_growth = |node| {
                capacity.has_spare_cpu(node, demand) && zone.is_none_or(|_| capacity.get_zone(node) == zone)
            };
            let node = (self.list_standbys())
                .find(|node| !capacity.may_drain_next(*node) && (is_replacement || takes_growth(*node)))
                .or_else(|| capacity.choose_searcher(&self.replicas, (demand, None), zone, |_| true))
                .or(self.list_standbys().next());
            let Some(node) = node else { break };
            self.start_loading(node);
        }
        if self.list_active_nodes().count() > count && self.count_replicas(Draining) == 0 {
            self.log_new_replica("load");
        }
        if count <= min_count || self.count_replicas(Loading) > 0 {
            return;
        }
        let optional_count = 1 + usize::from(
            self.merits_optional_replica(0.25, capacity) && !self.has_full_searcher(capacity),
        );
        let max_count = (self.history.retained_count.ceil() as usize).max(optional_count);
        if count > max_count {
            let is_remote = |node| {
                max_count <= zones::MAX_ORIGIN_COUNT && capacity.get_zone(node) != self.history.origin_zone
            };
            let mut nodes: Vec<_> = self.list_active_nodes().collect();
            // Scale-in stops the newest searchers first.
            nodes.sort_by_key(|&node| {
                (capacity.is_full(node, demand), is_remote(node), capacity.get_join_number(node))
            });
            nodes[max_count..].iter().for_each(|node| self.set_state(*node, Draining));
        }
    }

    /// Lets `Loading` replicas serve when they are due. Then, of the others, only the standbys remain.
    fn advance_states(
        &mut self,
        capacity: &Capacity,
        is_loaded: impl Fn(NodeId) -> bool,
        now: MonotonicTime,
    ) {
        let serving_count = self.replicas.iter().filter(|replica| replica.state.is_serving()).count();
        let load_seconds = self.history.load.searched_bytes as f32
            / SATURATED_LOAD_BYTES_PER_CORE_SECOND
            / capacity.get_mean_core_count();
        let timeout = match self.history.is_saturated {
            true => SATURATED_LOADING_TIMEOUT + Duration::from_secs_f32(load_seconds),
            false => LOADING_TIMEOUT,
        };
        let is_due = serving_count == 0 || now - self.history.loading_time >= timeout.min(LOADING_TIMEOUT);
        for replica in self.replicas.iter_mut().filter(|replica| replica.state == Loading) {
            if is_due || is_loaded(replica.node) {
                replica.state = Serving;
            }
        }
        if self.count_replicas(Standby) == 0 {
            self.history.standby_time = now;
        }
        if self.count_replicas(Loading) == 0 && self.replicas.iter().any(|replica| replica.state != Serving) {
            let standby = self
                .find_oldest_searcher(capacity)
                .filter(|_| now - self.history.standby_time < STANDBY_LIFETIME);
            let mut standbys = list_zone_standbys(self, capacity);
            standbys.extend(standby);
            self.replicas.retain(|replica| replica.state == Serving || standbys.contains(&replica.node));
            self.replicas
                .iter_mut()
                .filter(|replica| replica.state == Draining)
                .for_each(|replica| replica.state = Standby);
        }
    }
}

#[derive(Default)]
pub(super) struct ReplicaPlanner {
    reports: BTreeMap<NodeId, (ReplicaReport, MonotonicTime)>,
    histories: BTreeMap<UnitKey, UnitHistory>,
    moves: MovePlanner,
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
        let mut entries = table.units.clone();
        self.update_histories(&mut entries, &capacity, elapsed, now);
        let mut units = Vec::with_capacity(entries.len());
        for ((&key, listed), history) in entries.iter().zip(self.histories.values_mut()) {
            let replicas = listed.iter().copied().filter(|replica| members.contains_key(&replica.node));
            history.origin_zone = table.get_origin_zone(key);
            let unit = Unit { key, replicas: replicas.collect(), history };
            if unit.count_replicas(Loading) == 0 {
                unit.history.loading_time = now;
            }
            unit.charge_replicas(&mut capacity, 1.0);
            units.push(unit);
        }
        capacity.update_memory_limit();
        // The busiest units choose their searchers first.
        units.sort_by(|first, second| {
            second.history.load.busy_cores.total_cmp(&first.history.load.busy_cores)
        });
        let may_rebalance = now >= self.next_rebalance_time && self.last_drain.is_none();
        // One unit in each interval.
        let (mut may_change_zone, mut may_add_standby) = (may_rebalance, may_rebalance);
        for unit in &mut units {
            let key = unit.key;
            let is_loaded =
                |node| self.reports.get(&node).is_some_and(|(report, _)| report.loaded_units.contains(&key));
            unit.update_replicas(&mut capacity, |unit, capacity| {
                unit.resize_replicas(capacity);
                may_change_zone = may_change_zone && !move_replica_to_origin(unit, capacity);
                unit.advance_states(capacity, is_loaded, now);
                may_add_standby = may_add_standby && !add_zone_standby(unit, capacity);
            });
        }
        if may_rebalance {
            self.next_rebalance_time = now + PLAN_INTERVAL;
            self.moves.plan_moves(&mut units, &mut capacity);
        }
        for Unit { key, replicas, .. } in units {
            if replicas.is_empty() {
                entries.remove(&key);
            } else if let Some(listed) = entries.get_mut(&key).filter(|listed| listed[..] != replicas[..]) {
                *listed = replicas.into();
            }
        }
        let shard_zones = list_shard_zones(table, members, shard_owners, &capacity, may_rebalance);
        let has_changed = entries != table.units || shard_zones != table.shard_zones;
        if has_changed {
            let range_starts = table.range_starts.clone();
            *table = Arc::new(AssignmentTable { units: entries, range_starts, shard_zones });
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
        let mut totals = HashMap::<UnitKey, UnitReports>::default();
        for ((node, (report, _)), cost_factor) in self.reports.iter().zip(self.compute_cost_factors()) {
            let [min_unit_cores, min_searcher_cores] =
                SATURATED_SHARES.map(|share| share * capacity.get_core_count(*node) / cost_factor);
            let searcher_cores: f32 = report.loads.iter().map(|(_, load)| load.busy_cores).sum();
            for (key, load) in &report.loads {
                let UnitReports { total, busiest_searcher, is_saturated } = totals.entry(*key).or_default();
                *is_saturated |= searcher_cores > min_searcher_cores && load.busy_cores > min_unit_cores;
                total.requests_per_second += load.requests_per_second;
                total.busy_cores += load.busy_cores * cost_factor;
                total.working_set_bytes = total.working_set_bytes.max(load.working_set_bytes);
                total.searched_bytes = total.searched_bytes.max(load.searched_bytes);
                if load.requests_per_second > busiest_searcher.map_or(0.0, |(_, rate)| rate) {
                    *busiest_searcher = Some((*node, load.requests_per_second));
                }
            }
        }
        for (key, reports) in &totals {
            if let Some((node, _)) = reports.busiest_searcher.filter(|_| units.len() < MAX_UNIT_COUNT) {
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
        let [decay, sustained_decay, peak_decay] = [LOAD_WINDOW, SUSTAINED_LOAD_WINDOW, PEAK_WINDOW]
            .map(|window| (-elapsed.min(PLAN_INTERVAL).div_duration_f32(window)).exp());
        let smooth_value =
            |value: &mut f32, sample: f32, decay: f32| *value = sample + (*value - sample) * decay;
        let update_peak =
            |peak: &mut u64, sample: u64| *peak = sample.max((*peak as f32 * peak_decay) as u64);
        units.retain(|key, replicas| {
            let UnitReports { total: sample, is_saturated, .. } =
                totals.get(key).copied().unwrap_or_default();
            let history = self.histories.entry(*key).or_insert_with(|| UnitHistory {
                entry_time: now,
                request_time: now,
                loading_time: now,
                standby_time: now,
                ..UnitHistory::default()
            });
            history.is_saturated = is_saturated;
            let load = &mut history.load;
            let is_surge = is_saturated && sample.busy_cores > SURGE_FACTOR * load.busy_cores;
            let [decay, sustained_decay] = if is_surge { [0.0; 2] } else { [decay, sustained_decay] };
            smooth_value(&mut load.busy_cores, sample.busy_cores, decay);
            smooth_value(&mut load.requests_per_second, sample.requests_per_second, decay);
            smooth_value(&mut history.sustained_cores, sample.busy_cores, sustained_decay);
            smooth_value(&mut history.sustained_rate, sample.requests_per_second, sustained_decay);
            update_peak(&mut load.working_set_bytes, sample.working_set_bytes.max(sample.searched_bytes));
            update_peak(&mut load.searched_bytes, sample.searched_bytes);
            // A new unit, or any under a new leader, keeps its replicas until its load is known.
            let needed_count = match now - history.entry_time < ENTRY_PERIOD {
                true => replicas.iter().filter(|replica| replica.state == Serving).count(),
                false => 0,
            }
            .max(history.compute_replica_count(*key, capacity, SHRINK_MARGIN));
            let count_decay = if capacity.is_scaling_in() { decay } else { peak_decay };
            history.retained_count = (history.retained_count * count_decay).max(needed_count as f32);
            if sample.requests_per_second > 0.0 {
                history.request_time = now;
            }
            now - history.request_time < IDLE_TIMEOUT
        });
        self.histories.retain(|key, _| units.contains_key(key));
    }
}
