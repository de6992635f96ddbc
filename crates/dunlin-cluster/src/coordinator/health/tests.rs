use std::sync::Arc;

use super::*;
use crate::QuarantineCause::{Recovering, Slow, Store};
use crate::messages::HeartbeatRequest;
use crate::{Address, Member};

const TICK_MILLIS: u64 = TICK_INTERVAL.as_millis() as u64;

/// Applies each decision as the leader does. Node `index` is in zone `index % zone_count`.
struct Model {
    observations: Observations,
    state: ClusterState,
    /// The content of each node's heartbeats.
    requests: Vec<HeartbeatRequest>,
    millis: u64,
    answers_pings: bool,
    completes_handshakes: bool,
    removed_indexes: Vec<usize>,
}

fn create_time(millis: u64) -> MonotonicTime {
    MonotonicTime(Duration::from_secs(1_000) + Duration::from_millis(millis))
}

fn is_on_time(_: usize, millis: u64) -> bool {
    millis.is_multiple_of(200)
}

impl Model {
    fn new(roles: &[Role], zone_count: usize) -> Self {
        let create_request = |(index, &role): (usize, &Role)| HeartbeatRequest {
            member: Member {
                zone: Zone::new(&(index % zone_count).to_string()),
                ..Member::new(NodeId(index as u64), role, Address::new(format!("node-{index}")))
            },
            cpu_utilization: 0.0,
            delays: Default::default(),
            load: Default::default(),
            unreachable_indexers: Vec::new(),
            store_silence: Some(Duration::from_millis(200)),
            known_stamp: Default::default(),
            snapshot: None,
            accepts_relay: false,
        };
        let mut model = Self {
            observations: Observations::new(NodeId(u64::MAX), create_time(0)),
            state: ClusterState::default(),
            requests: roles.iter().enumerate().map(create_request).collect(),
            millis: 0,
            answers_pings: false,
            completes_handshakes: false,
            removed_indexes: Vec::new(),
        };
        model.run_for(3_000, is_on_time);
        model
    }

    /// Three indexers, and a searcher that keeps the clock running.
    fn create_small() -> Self {
        Self::new(&[Role::Indexer, Role::Indexer, Role::Indexer, Role::Searcher], 1)
    }

    fn create_zones() -> Self {
        Self::new(&[vec![Role::Indexer; 9], vec![Role::Searcher; 12]].concat(), 3)
    }

    fn create_tier(role: Role, member_count: usize, cpu_utilization: f32) -> Self {
        let mut model = Self::new(&vec![role; member_count], 1);
        model.requests.iter_mut().for_each(|request| request.cpu_utilization = cpu_utilization);
        model.run_for(TICK_MILLIS, is_on_time);
        model
    }

    /// `has_heartbeat` gets a node's index and the milliseconds since this call.
    fn run_for(&mut self, duration_millis: u64, has_heartbeat: impl Fn(usize, u64) -> bool) {
        for millis in (TICK_MILLIS..=duration_millis).step_by(TICK_MILLIS as usize) {
            self.millis += TICK_MILLIS;
            let now = create_time(self.millis);
            for (_, request) in
                self.requests.iter().enumerate().filter(|(index, _)| has_heartbeat(*index, millis))
            {
                self.state
                    .members
                    .entry(request.member.id)
                    .or_insert_with(|| Arc::new(request.member.clone()));
                self.observations.record_heartbeat(request.clone(), None, now);
            }
            self.observations.renewal_time = now;
            self.observations.record_tick(now);
            for probe in self.observations.plan_probes() {
                match probe {
                    Probe::Ping(member) if self.answers_pings => {
                        self.observations.record_ping_response(member.id, now, now)
                    }
                    Probe::Handshake(member) if self.completes_handshakes => {
                        self.observations.record_handshake(member.id, now)
                    }
                    _ => {}
                }
            }
            let mut decision = decide_health(&self.observations, &self.state);
            self.observations.record_decision(&mut decision);
            for (id, _) in decision.health.iter().filter(|(_, health)| **health == Health::Failed) {
                self.observations.remove_member(*id);
                self.state.members.remove(id);
                self.removed_indexes.push(id.0 as usize);
            }
            self.state.failed_zone = decision.failed_zone;
        }
    }

    /// Stops the heartbeats of the first `silent_count` nodes, and returns the milliseconds until the last of them fails.
    fn measure_timeout(&mut self, silent_count: usize) -> u64 {
        let start_millis = self.millis;
        while self.state.members.contains_key(&NodeId(silent_count as u64 - 1))
            && self.millis < start_millis + 60_000
        {
            self.run_for(TICK_MILLIS, |index, _| index >= silent_count);
        }
        self.millis - start_millis
    }

    fn list_quarantines(&self) -> Vec<(u64, QuarantineCause)> {
        let rows = self.observations.members.iter();
        rows.filter_map(|(id, row)| Some((id.0, row.health.get_quarantine_cause()?))).collect()
    }

    /// Returns the number of quarantined members after the first `slow_count` have lagged for `sample_count` seconds.
    fn run_samples(&mut self, sample_count: u64, slow_count: usize) -> usize {
        for (index, request) in self.requests.iter_mut().enumerate() {
            request.delays.event_loop_lag = Duration::from_millis(if index < slow_count { 150 } else { 1 });
        }
        self.run_for(1_000 * sample_count, is_on_time);
        self.list_quarantines().len()
    }
}

#[test]
fn silent_indexer_is_suspect_before_it_fails() {
    let mut model = Model::create_small();
    for (millis, expected) in [(400, Health::Healthy), (600, Health::Suspect)] {
        model.run_for(millis, |index, _| index > 0);
        assert_eq!(model.observations.members[&NodeId(0)].health, expected);
    }
    assert_eq!(model.measure_timeout(1), 50);
}

#[test]
fn timeout_follows_own_delays_and_delays_shared_by_two() {
    for (intervals, expected_millis) in
        [([200, 200, 750, 200], 1_050), ([750, 200, 200, 200], 2_300), ([200, 750, 750, 200], 2_300)]
    {
        let mut model = Model::create_small();
        model.run_for(6_000 + expected_millis - 100, |index, millis| {
            millis.is_multiple_of(intervals[index]) && (index > 0 || millis <= 6_000)
        });
        assert_eq!(model.measure_timeout(1), 100, "{intervals:?}");
    }
}

/// Expected failure: see `journal/health-model.md`. A takeover needs 2.4 s of the 4 s, which leaves 1.6 s for detection.
#[test]
#[should_panic(expected = "the detection takes")]
fn detects_the_failure_of_a_busy_and_late_indexer_in_time() {
    let mut model = Model::create_small();
    model.requests[0].cpu_utilization = 1.0;
    for time in [3_000, 6_000] {
        model.observations.record_heartbeat(
            model.requests[0].clone(),
            None,
            create_time(model.millis + time),
        );
    }
    let history = &model.observations.members[&NodeId(0)].heartbeats;
    let timeout = model.observations.compute_indexer_timeout(history);
    assert!(timeout <= Duration::from_millis(1_600), "the detection takes {timeout:?}");
}

#[test]
fn interruption_raises_the_timeout_only_of_a_busy_or_repeatedly_late_indexer() {
    for (is_busy, heartbeat_times, expects_short_timeout) in [
        (false, &[6_000][..], true),
        (false, &[2_000, 2_200, 6_000], true),
        (false, &[1_500, 3_000, 5_000, 5_200, 5_400, 5_600, 5_800, 6_000], true),
        (false, &[900, 1_100], true),
        (false, &[3_000, 6_000], false),
        (true, &[5_000, 5_200, 5_400, 5_600, 5_800, 6_000], false),
    ] {
        let mut model = Model::create_small();
        model.requests[0].cpu_utilization = f32::from(is_busy);
        for time in heartbeat_times {
            model.observations.record_heartbeat(
                model.requests[0].clone(),
                None,
                create_time(model.millis + time),
            );
        }
        let timeout =
            model.observations.compute_indexer_timeout(&model.observations.members[&NodeId(0)].heartbeats);
        assert_eq!(timeout.as_millis() < 1_250, expects_short_timeout, "{heartbeat_times:?}");
    }
}

#[test]
fn pings_tell_a_pause_from_a_queue_and_are_suspended_after_a_short_pause() {
    let mut model = Model::create_small();
    model.requests[0].cpu_utilization = 1.0;
    let run_queued = |model: &mut Model, duration_millis, answers_pings| {
        model.answers_pings = answers_pings;
        model.run_for(duration_millis, |index, millis| {
            millis.is_multiple_of(if index == 0 { 3_000 } else { 200 })
        });
        model.answers_pings = false;
    };
    model.run_for(1_000, |index, millis| index > 0 || millis == 1_000);
    run_queued(&mut model, 60_000, false);
    run_queued(&mut model, 60_000, true);
    assert!(model.removed_indexes.is_empty());
    assert_eq!(model.measure_timeout(1), 1_250);
    model.run_for(TICK_MILLIS, |_, _| true);
    run_queued(&mut model, 270_000, true);
    run_queued(&mut model, 3_000, false);
    run_queued(&mut model, 30_000, true);
    assert_eq!(model.removed_indexes, [0]);
    assert_eq!(model.measure_timeout(1), 1_250);
}

#[test]
fn handshakes_keep_a_silent_indexer_for_at_most_the_longest_timeout_and_delay_no_failover() {
    let mut model = Model::create_small();
    model.completes_handshakes = true;
    assert_eq!(model.measure_timeout(1), MAX_TIMEOUT.as_millis() as u64 + TICK_MILLIS);
    let timeout_millis = Model::create_small().measure_timeout(1);
    for silence_millis in (2_000..2_200).step_by(TICK_MILLIS as usize) {
        let mut model = Model::create_small();
        model.completes_handshakes = true;
        model.run_for(silence_millis, |index, _| index > 0);
        assert!(model.removed_indexes.is_empty());
        model.completes_handshakes = false;
        assert!(model.measure_timeout(1) <= timeout_millis - 200);
    }
}

#[test]
fn failed_link_is_confirmed_only_while_most_indexers_are_on_time_or_busy() {
    let is_late = |_, millis: u64| millis.is_multiple_of(400);
    let create_model = |cpu_utilization| {
        let mut model = Model::create_tier(Role::Indexer, 3, cpu_utilization);
        model.requests[0].unreachable_indexers.push(NodeId(1));
        model.run_for(20_000, is_late);
        model
    };
    assert_eq!(create_model(0.9).list_quarantines(), [(0, QuarantineCause::Links)]);
    let mut model = create_model(0.2);
    assert_eq!(model.list_quarantines(), []);
    model.run_for(6_000, is_on_time);
    assert_eq!(model.list_quarantines(), [(0, QuarantineCause::Links)]);
    model.run_for(60_000, is_late);
    assert_eq!(model.list_quarantines(), [(0, QuarantineCause::Links)]);
}

#[test]
fn loss_of_a_searcher_doubles_the_timeout_of_the_others_for_the_takeover_period() {
    for (delay_millis, expected_millis) in [(1_000, 4_050), (9_000, 2_050)] {
        let mut model = Model::create_tier(Role::Searcher, 4, 0.0);
        model.run_for(200, is_on_time);
        assert_eq!(model.measure_timeout(1), 2_050);
        model.run_for(delay_millis, |index, _| index > 0);
        assert_eq!(model.measure_timeout(2), expected_millis);
    }
    let mut model = Model::create_tier(Role::Searcher, 4, 0.0);
    assert_eq!(model.run_samples(7, 1), 1);
    assert_eq!(model.measure_timeout(2), 4_050);
}

#[test]
fn failover_raises_the_timeout_only_for_indexers_that_outlived_it() {
    let mut model = Model::create_small();
    model.measure_timeout(1);
    model.run_for(1_000, |index, _| index > 0);
    assert_eq!(model.measure_timeout(2), 2_050);
    let mut model = Model::create_small();
    model.run_for(200, |index, _| index > 0);
    assert_eq!(model.measure_timeout(2), 1_050);
}

#[test]
fn silence_does_not_count_while_the_leader_hears_nobody_or_is_paused() {
    let mut model = Model::create_small();
    model.run_for(3_000, |_, _| false);
    model.run_for(2_000, |index, millis| index > 0 || millis == 2_000);
    model.run_for(3_000, is_on_time);
    model.millis += 3_000;
    model.run_for(2_000, |index, _| index > 0);
    assert!(model.removed_indexes.is_empty());
    assert!(model.measure_timeout(1) <= 1_250);
}

/// Whether a heartbeat arrives if the links of the first `late_zone_count` of three zones delay it to 700 ms.
fn create_late_zones(late_zone_count: usize) -> impl Fn(usize, u64) -> bool {
    move |index, millis| millis.is_multiple_of(if index % 3 < late_zone_count { 700 } else { 100 })
}

#[test]
fn late_zone_is_quarantined_after_the_timeout_of_an_indexer_and_returns_after_its_backoff() {
    let mut model = Model::create_zones();
    for backoff_millis in [10_000, 20_000] {
        model.run_for(700, create_late_zones(1));
        assert_eq!(model.state.failed_zone, None);
        model.run_for(700, create_late_zones(1));
        assert_eq!(model.list_quarantines(), [0, 3, 6, 9, 12, 15, 18].map(|id| (id, QuarantineCause::Zone)));
        model.run_for(70_000, create_late_zones(1));
        model.run_for(backoff_millis - 200, is_on_time);
        assert_eq!(model.state.failed_zone, Some(Zone::new("0")));
        model.run_for(2_000, is_on_time);
        assert_eq!((model.list_quarantines().len(), model.removed_indexes.len()), (0, 0));
    }
}

#[test]
fn no_zone_fails_for_a_short_delay_a_shared_delay_one_role_or_its_own_load() {
    let mut model = Model::create_zones();
    model.run_for(700, create_late_zones(1));
    model.run_for(5_000, is_on_time);
    model.run_for(7_000, create_late_zones(2));
    model.run_for(5_000, is_on_time);
    model.run_for(7_000, |index, millis| index < 9 || create_late_zones(1)(index, millis));
    model.requests.iter_mut().for_each(|request| request.delays.event_loop_lag = Duration::from_millis(50));
    model.run_for(1_000, is_on_time);
    model.run_for(7_000, create_late_zones(1));
    assert!(model.observations.members.values().all(|row| row.failure_count == 0));
}

#[test]
fn failed_zone_returns_once_the_others_have_fewer_members() {
    let mut model = Model::create_zones();
    model.run_for(1_400, create_late_zones(1));
    model.run_for(4_200, |index, millis| {
        (index >= 9 || index % 3 == 0) && create_late_zones(1)(index, millis)
    });
    assert_eq!(model.list_quarantines(), []);
}

#[test]
fn mass_silence_is_congestion_unless_it_is_confined_to_a_zone() {
    for (zone_count, expected_count) in [(1, 3), (3, 23)] {
        let mut model = Model::new(&[vec![Role::Indexer; 9], vec![Role::Searcher; 60]].concat(), zone_count);
        model.run_for(2_200, |index, _| index % 3 != 0);
        assert_eq!(model.removed_indexes.len(), expected_count);
    }
}

#[test]
fn store_silence_quarantines_an_indexer_only_while_the_store_answers_its_peers() {
    for (silent_count, expected) in [(1, vec![(0, Store)]), (2, Vec::new())] {
        let mut model = Model::create_small();
        for millis in (400..=1_400).step_by(200) {
            assert_eq!(model.list_quarantines(), []);
            for request in &mut model.requests[..silent_count] {
                request.store_silence = Some(Duration::from_millis(millis));
            }
            model.run_for(200, is_on_time);
        }
        model.requests[1].store_silence = Some(Duration::ZERO);
        model.run_for(1_000, is_on_time);
        assert_eq!(model.list_quarantines(), expected);
    }
}

#[test]
fn ejects_after_five_samples_and_doubles_the_backoff_after_each_failure() {
    let mut tier = Model::create_tier(Role::Indexer, 6, 0.5);
    for backoff_seconds in [30, 60, 120] {
        assert_eq!([tier.run_samples(4, 1), tier.run_samples(1, 1), tier.run_samples(500, 1)], [0, 1, 1]);
        assert_eq!([tier.run_samples(backoff_seconds - 1, 0), tier.run_samples(1, 0)], [1, 0]);
    }
    tier.run_samples(5, 1);
    for (sample_count, expected_cause) in [(19, Slow), (1, Recovering)] {
        tier.run_samples(sample_count, 0);
        assert_eq!(tier.list_quarantines(), [(0, expected_cause)]);
    }
    tier.run_samples(2_400, 0);
    assert_eq!(tier.observations.members[&NodeId(0)].failure_count, 0);
}

#[test]
fn ejects_for_refusals_alone_only_after_eight_samples() {
    let mut tier = Model::create_tier(Role::Indexer, 6, 0.5);
    tier.requests[0].load.refused_fraction = 0.5;
    assert_eq!([tier.run_samples(7, 0), tier.run_samples(1, 0)], [0, 1]);
}

#[test]
fn ejects_only_an_indexer_after_three_consecutive_stalls() {
    let mut tier = Model::create_tier(Role::Indexer, 6, 0.2);
    assert_eq!([tier.run_samples(1, 1), tier.run_samples(1, 0), tier.run_samples(2, 1)], [0, 0, 0]);
    assert_eq!(tier.run_samples(1, 1), 1);
    assert_eq!(Model::create_tier(Role::Searcher, 6, 0.2).run_samples(4, 1), 0);
}

#[test]
fn ejects_at_most_a_tenth_and_nobody_from_slow_or_full_tier() {
    assert_eq!(Model::create_tier(Role::Indexer, 60, 0.5).run_samples(60, 20), 6);
    assert_eq!(Model::create_tier(Role::Indexer, 60, 0.5).run_samples(60, 31), 0);
    assert_eq!(Model::create_tier(Role::Indexer, 6, 0.8).run_samples(60, 1), 0);
    assert_eq!(Model::create_tier(Role::Indexer, 60, 0.8).run_samples(60, 1), 1);
    assert_eq!(Model::create_tier(Role::Searcher, 60, 0.4).run_samples(60, 1), 0);
    assert_eq!(Model::create_tier(Role::Searcher, 60, 0.2).run_samples(60, 1), 1);
}

#[test]
fn last_ready_member_returns_although_it_is_slow() {
    let mut tier = Model::create_tier(Role::Indexer, 2, 0.2);
    assert_eq!(tier.run_samples(5, 1), 1);
    tier.requests[1].member.status = crate::MemberStatus::Draining;
    assert_eq!(tier.run_samples(1, 1), 0);
}

#[test]
fn return_of_a_busy_indexer_raises_the_timeout_of_its_successors_for_a_minute() {
    for (cpu_utilization, delay_millis, expects_short_timeout) in
        [(1.0, 2_000, false), (1.0, 62_000, true), (0.0, 2_000, true)]
    {
        let mut model = Model::create_tier(Role::Indexer, 6, cpu_utilization);
        model.run_for(10_000, is_on_time);
        // Indexer 1 is removed, and returns after 1.5 s.
        model.run_for(1_500, |index, millis| index != 1 && is_on_time(index, millis));
        assert_eq!(model.removed_indexes, [1]);
        model.run_for(delay_millis, is_on_time);
        let timeout_millis = model.measure_timeout(1);
        assert_eq!(timeout_millis < 3_000, expects_short_timeout, "{timeout_millis} ms at {cpu_utilization}");
    }
}

#[test]
fn indexers_that_stall_in_turn_keep_their_shards_from_the_fourth_stall_on() {
    let stall_in_turn = |get_index: fn(usize) -> usize| {
        let mut model = Model::create_tier(Role::Indexer, 6, 0.3);
        for number in 0..12 {
            model.run_for(10_000, is_on_time);
            model.run_for(2_600, |index, millis| index != get_index(number) && is_on_time(index, millis));
        }
        model.run_for(10_000, is_on_time);
        model
    };
    let mut model = stall_in_turn(|number| number % 6);
    assert_eq!(model.removed_indexes, [0, 1, 2]);
    model.run_for(30_000, is_on_time);
    assert!(model.measure_timeout(1) <= 1_250);
    assert!(stall_in_turn(|_| 5).measure_timeout(1) <= 1_250);
}

#[test]
fn short_packet_loss_quarantines_a_zone_only_if_the_others_have_the_cpu() {
    for (cpu_utilization, loss_millis, is_quarantined) in
        [(0.6, 2_000, true), (0.7, 2_000, false), (0.7, 5_000, true)]
    {
        let mut model = Model::create_zones();
        model.requests.iter_mut().for_each(|request| request.cpu_utilization = cpu_utilization);
        model.run_for(1_000, is_on_time);
        model.run_for(loss_millis, |index, millis| {
            millis.is_multiple_of(if index % 3 == 0 { 800 } else { 200 })
        });
        assert_eq!(model.state.failed_zone.is_some(), is_quarantined, "{cpu_utilization}, {loss_millis} ms");
    }
}

#[test]
fn timer_lag_ejects_an_indexer_only_if_it_outlasts_20_seconds() {
    let mut model = Model::create_tier(Role::Indexer, 6, 0.3);
    model.requests[0].delays.timer_lag = Duration::from_millis(10);
    assert_eq!(model.run_samples(20, 0), 0);
    assert_eq!(model.run_samples(5, 0), 1);
}

#[test]
fn store_failures_of_a_changing_minority_quarantine_no_member() {
    for (role, zone_count) in [(Role::Indexer, 1), (Role::Indexer, 3), (Role::Searcher, 3)] {
        let mut model = Model::new(&[role; 60], zone_count);
        let mut run_failures = |has_failure: &dyn Fn(usize) -> bool, duration_millis| {
            for (index, request) in model.requests.iter_mut().enumerate() {
                (request.load.is_store_unreachable, request.store_silence) = (has_failure(index), None);
            }
            model.run_for(duration_millis, is_on_time);
            model.list_quarantines().len()
        };
        for round in 0..10 {
            assert_eq!(run_failures(&|index| index % 5 == round % 5, 12_000), 0, "{role:?}");
        }
        assert_eq!(run_failures(&|index| index % 5 == 0, 62_000), 12);
        assert_eq!(run_failures(&|index| index == 1, 6_000), 1);
        assert_eq!(run_failures(&|index| index % 3 == 0, 6_000), if zone_count == 3 { 20 } else { 0 });
    }
}

#[test]
fn last_members_to_recover_from_scattered_store_failures_are_not_quarantined() {
    for role in [Role::Indexer, Role::Searcher] {
        let mut model = Model::new(&[role; 60], 1);
        for (failing_count, duration_millis) in
            [(12, 12_000), (3, 1_000), (12, 12_000), (1, 1_000), (0, 1_000)]
        {
            for (index, request) in model.requests.iter_mut().enumerate() {
                (request.load.is_store_unreachable, request.store_silence) = (index < failing_count, None);
            }
            model.run_for(duration_millis, is_on_time);
            assert_eq!(model.list_quarantines().len(), 0, "{role:?}, {failing_count} failing");
        }
    }
}
