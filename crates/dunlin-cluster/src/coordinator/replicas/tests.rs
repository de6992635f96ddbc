use super::*;
use crate::{Address, Zone};

/// A tier whose searchers report equal shares of each unit's load.
#[derive(Default)]
struct Tier {
    planner: ReplicaPlanner,
    table: Arc<AssignmentTable>,
    members: BTreeMap<NodeId, Arc<Member>>,
    /// By unit number. A searcher stands for an indexer of its zone.
    shard_owners: Vec<Option<NodeId>>,
    /// By unit number.
    busy_cores: Vec<f32>,
    working_set_bytes: u64,
    /// The cache capacity of the first 4 searchers beyond the 1 GB that all have.
    extra_cache_bytes: u64,
    /// Otherwise the units are shard units.
    has_slots: bool,
    is_loading_stalled: bool,
    seconds: u32,
}

impl Tier {
    /// Starts with 4 searchers, and unit `n` on searcher `n % 4`.
    fn start(busy_cores: Vec<f32>) -> Self {
        let mut tier = Self { busy_cores, ..Self::default() };
        tier.add_searchers(4);
        tier.run_seconds(60);
        tier
    }

    fn create_key(&self, unit: u64) -> UnitKey {
        match self.has_slots {
            true => UnitKey::new(unit, false),
            false => UnitKey::from_shard(unit << 16, dunlin_core::ShardId(unit as u16)),
        }
    }

    fn add_searchers(&mut self, count: usize) {
        for join_number in (self.members.len() as u64..).take(count) {
            let member = Member::new(NodeId(join_number), Role::Searcher, Address::new("searcher"));
            let join_time = i64::from(self.seconds) * 1_000_000_000;
            self.members.insert(member.id, Arc::new(Member { join_number, join_time, ..member }));
        }
    }

    /// Starts with 12 searchers. Searcher `n` is in zone `n % 3`, and the owner of unit `n` in zone `(n + 1) % 3`.
    fn start_in_zones(busy_cores: Vec<f32>, working_set_bytes: u64) -> Self {
        let shard_owners = (1..=busy_cores.len() as u64).map(|number| Some(NodeId(number % 3))).collect();
        let mut tier = Self { busy_cores, working_set_bytes, shard_owners, ..Self::default() };
        tier.add_searchers(12);
        (0..12).for_each(|number| tier.get_member(number).zone = Zone::new(&(number % 3).to_string()));
        tier.run_seconds(90);
        tier
    }

    /// The number of the unit's replicas in `state`, by zone.
    fn count_by_zone(&self, unit: u64, state: ReplicaState) -> [usize; 3] {
        let replicas =
            self.table.units[&self.create_key(unit)].iter().filter(|replica| replica.state == state);
        [0, 1, 2].map(|zone| replicas.clone().filter(|replica| replica.node.0 % 3 == zone).count())
    }

    /// Over all units.
    fn count_replicas(&self, state: ReplicaState) -> usize {
        self.table
            .units
            .values()
            .flat_map(|replicas| replicas.iter())
            .filter(|replica| replica.state == state)
            .count()
    }

    /// The number of units that `node` serves.
    fn count_served_units(&self, node: u64) -> usize {
        (0..self.busy_cores.len() as u64)
            .filter(|unit| self.list_serving_nodes(*unit).contains(&node))
            .count()
    }

    fn get_member(&mut self, number: u64) -> &mut Member {
        Arc::make_mut(self.members.get_mut(&NodeId(number)).unwrap())
    }

    fn list_serving_nodes(&self, unit: u64) -> Vec<u64> {
        let Some(replicas) = self.table.units.get(&self.create_key(unit)) else { return vec![unit % 4] };
        replicas.iter().filter(|replica| replica.state.is_serving()).map(|replica| replica.node.0).collect()
    }

    fn run_seconds(&mut self, count: u32) {
        for _ in 0..count {
            self.seconds += 1;
            let now = MonotonicTime::default() + Duration::from_secs(self.seconds.into());
            for &node in self.members.keys() {
                let cache_bytes = 1_000_000_000 + if node.0 < 4 { self.extra_cache_bytes } else { 0 };
                let mut report = ReplicaReport { cache_bytes, ..ReplicaReport::default() };
                for (unit, busy_cores) in (0..).zip(&self.busy_cores) {
                    let nodes = self.list_serving_nodes(unit);
                    let (busy_cores, working_set_bytes) =
                        (busy_cores / nodes.len() as f32, self.working_set_bytes);
                    let load = UnitLoad {
                        requests_per_second: busy_cores * 100.0,
                        busy_cores,
                        working_set_bytes,
                        searched_bytes: working_set_bytes,
                    };
                    report.loads.extend(nodes.contains(&node.0).then_some((self.create_key(unit), load)));
                }
                let loading = Replica { node, state: ReplicaState::Loading };
                let units = self.table.units.iter().filter(|(_, replicas)| replicas.contains(&loading));
                report.loaded_units =
                    units.map(|(unit, _)| *unit).filter(|_| !self.is_loading_stalled).collect();
                self.planner.record_report(node, report, now);
            }
            self.planner.update_table(&mut self.table, &self.members, &self.shard_owners, now);
        }
    }
}

#[test]
fn join_moves_nothing() {
    let mut tier = Tier::start(vec![0.01; 40]);
    let table = tier.table.clone();
    tier.add_searchers(26);
    tier.run_seconds(60);
    assert!(table.units.len() == 40 && tier.table == table);
}

#[test]
fn surge_adds_replicas_in_one_step_on_idle_searchers_and_scale_in_restores_the_table() {
    let mut tier = Tier { working_set_bytes: 10_000_000, ..Tier::start(vec![0.01; 8]) };
    let table = tier.table.clone();
    tier.add_searchers(26);
    tier.busy_cores[..2].fill(1.9);
    tier.run_seconds(2);
    let mut nodes = [tier.list_serving_nodes(0), tier.list_serving_nodes(1)].concat();
    nodes.sort_unstable();
    nodes.dedup();
    assert_eq!(nodes.len(), 14);
    tier.busy_cores.fill(0.01);
    tier.run_seconds(30);
    (4..30).for_each(|number| tier.get_member(number).status = MemberStatus::Draining);
    tier.run_seconds(2);
    assert_eq!(tier.table, table);
}

#[test]
fn unavailable_searcher_serves_until_another_has_loaded_its_unit() {
    for is_ejected in [false, true] {
        let mut tier = Tier::start(vec![0.01; 8]);
        tier.add_searchers(4);
        match is_ejected {
            true => tier.get_member(0).quarantine = Some(crate::QuarantineCause::Slow),
            false => tier.get_member(0).status = MemberStatus::Draining,
        }
        tier.is_loading_stalled = true;
        tier.run_seconds(3);
        assert_eq!(tier.list_serving_nodes(0), [0]);
        tier.is_loading_stalled = false;
        tier.run_seconds(1);
        assert!(matches!(tier.list_serving_nodes(0)[..], [4..8]));
    }
}

#[test]
fn overloaded_searchers_shed_units_until_they_fit() {
    for (busy_cores, working_set_bytes, expected_count) in [(0.03, 0, 2), (0.001, 160_000_000, 4)] {
        let mut tier = Tier { working_set_bytes, ..Tier::start(vec![busy_cores; 40]) };
        tier.add_searchers(26);
        tier.run_seconds(20);
        let table = tier.table.clone();
        assert_eq!(tier.count_served_units(0), expected_count);
        tier.run_seconds(60);
        assert_eq!(tier.table, table);
    }
}

#[test]
fn full_searchers_shed_within_seconds_and_no_faster_than_their_targets_load() {
    let mut tier = Tier { busy_cores: vec![0.001; 200], working_set_bytes: 100_000_000, ..Tier::default() };
    (tier.extra_cache_bytes, tier.has_slots) = (2_000_000_000, true);
    tier.add_searchers(4);
    tier.run_seconds(15);
    tier.add_searchers(26);
    tier.is_loading_stalled = true;
    tier.run_seconds(5);
    assert_eq!(tier.count_replicas(Loading), 4 * 4);
    tier.is_loading_stalled = false;
    tier.run_seconds(9);
    assert!(tier.count_served_units(0) <= 18, "{}", tier.count_served_units(0));
}

#[test]
fn new_leader_keeps_the_table_and_idle_units_expire() {
    let mut tier = Tier::start(vec![0.4, 0.01]);
    let table = tier.table.clone();
    tier.planner = ReplicaPlanner::default();
    tier.run_seconds(60);
    assert_eq!(tier.table, table);
    tier.busy_cores.pop();
    tier.run_seconds(IDLE_TIMEOUT.as_secs() as u32);
    assert_eq!(tier.table.units.len(), 1);
}

#[test]
fn oldest_searchers_stay_standbys_and_scale_in_loads_on_no_other_searcher() {
    let mut tier = Tier { working_set_bytes: 50_000_000, ..Tier::start(vec![0.04; 40]) };
    tier.run_seconds(10);
    let table = tier.table.clone();
    tier.add_searchers(26);
    tier.run_seconds(60);
    assert_eq!([Serving, Standby].map(|state| tier.count_replicas(state)), [40, 32]);
    // A new leader plans before its first report.
    let scaled_table = tier.table.clone();
    tier.planner = ReplicaPlanner::default();
    let now = MonotonicTime::default() + Duration::from_secs(tier.seconds.into());
    tier.planner.update_table(&mut tier.table, &tier.members, &[], now);
    tier.run_seconds(60);
    assert_eq!(tier.table, scaled_table);
    for number in (4..30).rev() {
        let previous_table = tier.table.clone();
        tier.get_member(number).status = MemberStatus::Draining;
        tier.run_seconds(2);
        for (key, replicas) in &tier.table.units {
            let previous_nodes: Vec<_> =
                previous_table.units[key].iter().map(|replica| replica.node).collect();
            assert!(replicas.iter().all(|replica| previous_nodes.contains(&replica.node)));
        }
    }
    assert_eq!(tier.table, table);
}

#[test]
fn searchers_of_one_scale_out_exchange_replicas_only_when_one_is_saturated() {
    for (busy_cores, expected_count) in [(0.05, 10), (0.07, 7)] {
        let mut tier = Tier { busy_cores: vec![busy_cores; 40], ..Tier::default() };
        tier.add_searchers(30);
        tier.run_seconds(120);
        assert_eq!(tier.count_served_units(0), expected_count);
    }
}

#[test]
fn busy_slots_have_a_second_replica_only_while_the_caches_have_room() {
    let mut tier = Tier {
        has_slots: true,
        busy_cores: vec![0.22; 60],
        working_set_bytes: 70_000_000,
        ..Tier::default()
    };
    tier.add_searchers(4);
    tier.run_seconds(60);
    assert_eq!(tier.count_replicas(Serving), 60);
    tier.add_searchers(120);
    tier.run_seconds(120);
    assert_eq!(tier.count_replicas(Serving), 120);
    for number in (4..124).rev() {
        tier.get_member(number).status = MemberStatus::Draining;
        tier.run_seconds(1);
    }
    tier.run_seconds(30);
    assert_eq!(tier.count_replicas(Serving), 60);
}

#[test]
fn standbys_expire_in_a_tier_that_stays_large() {
    let mut tier = Tier::start(vec![0.04; 40]);
    tier.add_searchers(26);
    tier.run_seconds(STANDBY_LIFETIME.as_secs() as u32 + 60);
    assert_eq!([Serving, Standby].map(|state| tier.count_replicas(state)), [40, 0]);
}

#[test]
fn replica_moves_only_for_a_lasting_load_that_repays_its_bytes() {
    for (working_set_bytes, seconds, is_moved) in
        [(20_000_000, 4, false), (20_000_000, 60, true), (150_000_000, 60, false)]
    {
        let mut tier =
            Tier { working_set_bytes, extra_cache_bytes: 2_000_000_000, ..Tier::start(vec![0.001; 40]) };
        tier.add_searchers(26);
        tier.run_seconds(5);
        let table = tier.table.clone();
        tier.busy_cores.fill(0.03);
        tier.run_seconds(seconds);
        tier.busy_cores.fill(0.001);
        tier.run_seconds(20);
        assert_eq!(tier.table != table, is_moved, "{working_set_bytes} bytes, {seconds} s");
    }
}

#[test]
fn units_that_together_saturate_a_searcher_leave_it_within_seconds() {
    let mut tier = Tier { working_set_bytes: 10_000_000, ..Tier::start(vec![0.001; 16]) };
    tier.add_searchers(26);
    tier.busy_cores.iter_mut().step_by(4).for_each(|cores| *cores = 0.18);
    tier.run_seconds(4);
    assert!(tier.count_served_units(0) <= 1, "{:?}", tier.table);
}

#[test]
fn saturated_unit_loads_several_replicas_at_once() {
    let mut tier = Tier { working_set_bytes: 60_000_000, ..Tier::start(vec![0.01]) };
    tier.add_searchers(26);
    (tier.busy_cores[0], tier.is_loading_stalled) = (6.0, true);
    tier.run_seconds(1);
    assert_eq!([Serving, Loading].map(|state| tier.count_replicas(state)), [1, 4]);
    tier.run_seconds(3);
    assert_eq!([Serving, Loading].map(|state| tier.count_replicas(state)), [5, 15]);
}

#[test]
fn scale_in_moves_each_unit_once() {
    let mut tier = Tier::start(vec![0.08; 40]);
    tier.add_searchers(26);
    tier.run_seconds(20);
    tier.busy_cores.fill(0.03);
    tier.run_seconds(20);
    let initial_nodes: Vec<_> = (0..40).map(|unit| tier.list_serving_nodes(unit)[0]).collect();
    assert!(initial_nodes.iter().filter(|node| **node >= 4).count() >= 20);
    for number in 4..30 {
        tier.get_member(number).status = MemberStatus::Draining;
        tier.run_seconds(2);
        for (unit, initial_node) in (0..).zip(&initial_nodes) {
            assert!(matches!(tier.list_serving_nodes(unit)[..], [node] if node < 4 || node == *initial_node));
        }
    }
}

#[test]
fn searchers_keep_bytes_by_their_own_capacity_and_take_their_units_back() {
    let mut tier = Tier::start(vec![0.001; 80]);
    (tier.working_set_bytes, tier.extra_cache_bytes) = (130_000_000, 2_000_000_000);
    let table = tier.table.clone();
    tier.add_searchers(12);
    tier.run_seconds(60);
    assert_eq!(tier.count_served_units(0), 16);
    for number in (4..16).rev() {
        tier.get_member(number).status = MemberStatus::Draining;
        tier.run_seconds(2);
    }
    assert_eq!(tier.table, table);
}

#[test]
fn unit_with_recurring_bursts_keeps_its_replicas() {
    let mut tier = Tier::start(vec![0.01]);
    tier.add_searchers(26);
    let mut run_burst = |idle_seconds| {
        tier.busy_cores[0] = 0.7;
        tier.run_seconds(3);
        tier.busy_cores[0] = 0.01;
        tier.run_seconds(idle_seconds);
        tier.list_serving_nodes(0).len()
    };
    assert_eq!([30, 30, 30, 300].map(&mut run_burst), [3, 3, 3, 1]);
}

#[test]
fn searcher_gets_only_one_of_the_units_that_fill_most_of_a_cache() {
    let mut tier = Tier::start(vec![0.05; 4]);
    tier.working_set_bytes = 600_000_000;
    tier.add_searchers(36);
    for busy_cores in [1.0, 3.0, 6.0, 30.0] {
        while tier.busy_cores[0] < busy_cores {
            tier.busy_cores.iter_mut().for_each(|cores| *cores *= 1.05);
            tier.run_seconds(1);
        }
        tier.run_seconds(20);
        assert!(tier.members.keys().all(|node| tier.table.count_replicas(*node) <= 1), "{:?}", tier.table);
    }
    assert_eq!(tier.list_serving_nodes(0).len(), 10);
}

#[test]
fn replicas_follow_the_zone_of_the_owner_and_further_ones_spread() {
    let mut tier = Tier::start_in_zones(vec![0.02; 12], 0);
    assert!((0..12).all(|unit| tier.count_by_zone(unit, Serving)[(unit as usize + 1) % 3] == 1));
    (tier.shard_owners[0], tier.busy_cores[1]) = (Some(NodeId(0)), 1.7);
    tier.run_seconds(30);
    assert_eq!([0, 1].map(|unit| tier.count_by_zone(unit, Serving)), [[1, 0, 0], [2, 2, 2]]);
}

#[test]
fn large_unit_has_replicas_in_every_zone() {
    let tier = Tier::start_in_zones(vec![0.21], 50_000_000);
    assert_eq!([Serving, Standby].map(|state| tier.count_by_zone(0, state)), [[0, 2, 0], [1, 0, 1]]);
}

#[test]
fn standbys_serve_the_large_units_of_a_lost_zone_and_leave_those_that_become_quiet() {
    let mut tier = Tier::start_in_zones(vec![0.21; 3], 50_000_000);
    let (key, table) = (tier.create_key(0), tier.table.clone());
    tier.run_seconds(60);
    assert_eq!(tier.table, table);
    let standbys = table.units[&key].iter().filter(|replica| replica.state == Standby);
    let standby_numbers = Vec::from_iter(standbys.map(|replica| replica.node.0));
    tier.members.retain(|node, _| node.0 % 3 != 1);
    tier.run_seconds(1);
    assert_eq!(tier.list_serving_nodes(0), standby_numbers[..1]);
    tier.run_seconds(10);
    assert_eq!(tier.list_serving_nodes(0), standby_numbers);
    tier.busy_cores.fill(0.001);
    tier.run_seconds(600);
    assert!(tier.table.units.values().all(|replicas| replicas.len() <= 2), "{:?}", tier.table);
}

#[test]
fn overloaded_zone_sheds_replicas_and_does_not_take_them_back() {
    let mut tier = Tier::start_in_zones(vec![0.08; 36], 0);
    tier.shard_owners.fill(Some(NodeId(0)));
    tier.run_seconds(120);
    let table = tier.table.clone();
    assert!(tier.members.keys().all(|node| tier.count_served_units(node.0) <= 4), "{table:?}");
    tier.run_seconds(60);
    assert_eq!(tier.table, table);
}

#[test]
fn shards_leave_a_failed_zone_at_once() {
    let mut tier = Tier::start_in_zones(vec![0.02; 12], 0);
    tier.members.retain(|node, _| node.0 % 3 != 0);
    tier.shard_owners.iter_mut().for_each(|owner| *owner = (*owner).max(Some(NodeId(1))));
    tier.run_seconds(1);
    let expected: Vec<_> =
        tier.shard_owners.iter().map(|owner| tier.members[&owner.unwrap()].zone.compute_id()).collect();
    assert_eq!(tier.table.shard_zones[..], expected);
}
