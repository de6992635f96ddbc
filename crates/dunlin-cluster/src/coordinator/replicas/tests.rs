use super::*;
use crate::Address;

/// A tier whose searchers report equal shares of each unit's load.
#[derive(Default)]
struct Tier {
    planner: ReplicaPlanner,
    table: Arc<AssignmentTable>,
    members: BTreeMap<NodeId, Arc<Member>>,
    /// By unit number.
    busy_cores: Vec<f32>,
    working_set_bytes: u64,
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

    fn add_searchers(&mut self, count: usize) {
        for join_number in (self.members.len() as u64..).take(count) {
            let member = Member::new(NodeId(join_number), Role::Searcher, Address::new("searcher"));
            let join_time = i64::from(self.seconds) * 1_000_000_000;
            self.members.insert(member.id, Arc::new(Member { join_number, join_time, ..member }));
        }
    }

    fn get_member(&mut self, number: u64) -> &mut Member {
        Arc::make_mut(self.members.get_mut(&NodeId(number)).unwrap())
    }

    fn list_serving_nodes(&self, unit: u64) -> Vec<u64> {
        let Some(replicas) = self.table.units.get(&UnitKey::new(unit, true)) else { return vec![unit % 4] };
        replicas.iter().filter(|replica| replica.state.is_serving()).map(|replica| replica.node.0).collect()
    }

    fn run_seconds(&mut self, count: u32) {
        for _ in 0..count {
            self.seconds += 1;
            let now = MonotonicTime::default() + Duration::from_secs(self.seconds.into());
            for &node in self.members.keys() {
                let mut report = ReplicaReport { cache_bytes: 1_000_000_000, ..ReplicaReport::default() };
                for (unit, busy_cores) in (0..).zip(&self.busy_cores) {
                    let nodes = self.list_serving_nodes(unit);
                    let (busy_cores, working_set_bytes) =
                        (busy_cores / nodes.len() as f32, self.working_set_bytes);
                    let load =
                        UnitLoad { requests_per_second: busy_cores * 100.0, busy_cores, working_set_bytes };
                    report.loads.extend(nodes.contains(&node.0).then_some((UnitKey::new(unit, true), load)));
                }
                let loading = Replica { node, state: ReplicaState::Loading };
                let units = self.table.units.iter().filter(|(_, replicas)| replicas.contains(&loading));
                report.loaded_units =
                    units.map(|(unit, _)| *unit).filter(|_| !self.is_loading_stalled).collect();
                self.planner.record_report(node, report, now);
            }
            self.planner.update_table(&mut self.table, &self.members, now);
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
fn surge_adds_replicas_in_one_step_on_idle_searchers_and_scale_in_only_drops_them() {
    let mut tier = Tier::start(vec![0.01; 8]);
    let table = tier.table.clone();
    tier.add_searchers(26);
    tier.busy_cores[..2].fill(1.9);
    tier.run_seconds(2);
    let mut nodes = [tier.list_serving_nodes(0), tier.list_serving_nodes(1)].concat();
    nodes.sort_unstable();
    nodes.dedup();
    assert_eq!(nodes.len(), 20);
    tier.busy_cores.fill(0.01);
    tier.run_seconds(15);
    (4..30).for_each(|number| tier.get_member(number).status = MemberStatus::Draining);
    tier.run_seconds(1);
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
    for (busy_cores, working_set_bytes) in [(0.03, 0), (0.001, 160_000_000)] {
        let mut tier = Tier { working_set_bytes, ..Tier::start(vec![busy_cores; 40]) };
        tier.add_searchers(26);
        tier.run_seconds(20);
        let table = tier.table.clone();
        assert_eq!((0..40).filter(|unit| tier.list_serving_nodes(*unit) == [0]).count(), 4);
        tier.run_seconds(60);
        assert_eq!(tier.table, table);
    }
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
fn large_units_get_standbys_that_serve_at_once_and_are_not_replaced_in_scale_in() {
    let mut tier = Tier { working_set_bytes: 100_000_000, ..Tier::start(vec![0.08; 4]) };
    tier.run_seconds(10);
    let table = tier.table.clone();
    tier.add_searchers(26);
    tier.run_seconds(10);
    assert!(tier.table.units.values().all(|replicas| count_replicas(replicas, Standby) == 3));
    (tier.busy_cores[0], tier.is_loading_stalled) = (6.0, true);
    tier.run_seconds(1);
    let replicas = &tier.table.units[&UnitKey::new(0, true)];
    assert_eq!([Serving, Loading].map(|state| count_replicas(replicas, state)), [4, 4]);
    (tier.busy_cores[0], tier.is_loading_stalled) = (0.08, false);
    tier.run_seconds(60);
    for number in (4..30).rev() {
        tier.get_member(number).status = MemberStatus::Draining;
        tier.run_seconds(1);
        assert!(tier.table.units.values().all(|replicas| count_replicas(replicas, Loading) == 0));
    }
    assert_eq!(tier.table, table);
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
