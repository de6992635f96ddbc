//! Which coordinator leads when links fail, and how soon failed indexers are replaced around an election.

use std::time::Duration;

use dunlin_cluster::Role;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Epoch, NodeId, ShardId};
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{PutCondition, StoreBackend};

use crate::fixture::{TestCluster, TestNode};
use crate::{Nodes, start_cluster};

pub fn partition_nodes<'a>(
    cluster: &TestCluster,
    first_side: &[&TestNode],
    second_side: impl IntoIterator<Item = &'a TestNode>,
) {
    for second in second_side.into_iter().map(|node| node.server.get_address()) {
        for first in first_side.iter().map(|node| node.server.get_address()) {
            cluster.network.block_link(first, second);
            cluster.network.block_link(second, first);
        }
    }
}

/// Returns a cluster whose first coordinator leads, and may claim the record again.
async fn start_ordered_cluster(coordinator_count: usize) -> (TestCluster, Nodes) {
    let (cluster, mut nodes) = start_cluster().await;
    let leader_index = nodes.find_leader();
    nodes.coordinators.swap(0, leader_index);
    nodes.coordinators.truncate(coordinator_count);
    cluster.advance_time(60.0).await;
    (cluster, nodes)
}

/// Advances the time, and returns the index of each coordinator that begins to lead.
async fn record_elections(cluster: &TestCluster, coordinators: &[TestNode], seconds: u32) -> Vec<usize> {
    let mut leader_flags: Vec<_> = coordinators.iter().map(TestNode::is_leader).collect();
    let mut winners = Vec::new();
    for _ in 0..10 * seconds {
        cluster.advance_time(0.1).await;
        for (index, node) in coordinators.iter().enumerate() {
            let was_leader = std::mem::replace(&mut leader_flags[index], node.is_leader());
            winners.extend((node.is_leader() && !was_leader).then_some(index));
        }
    }
    winners
}

/// Returns the seconds until `observer` sees no shard assigned to `id`.
async fn measure_reassignment(cluster: &TestCluster, observer: &TestNode, id: NodeId) -> f64 {
    let reassignment =
        observer.membership.wait_until(|state| state.list_assigned_shards(id).next().is_none());
    measure_seconds(cluster, reassignment).await
}

async fn measure_seconds(cluster: &TestCluster, action: impl Future) -> f64 {
    let start_time = cluster.environment.get_monotonic_time();
    action.await;
    (cluster.environment.get_monotonic_time() - start_time).as_secs_f64()
}

#[tokio::test(start_paused = true)]
async fn leader_that_loses_most_indexers_is_replaced_once_and_no_shard_moves() {
    for lost_count in [2, 3] {
        let (cluster, nodes) = start_ordered_cluster(2).await;
        partition_nodes(&cluster, &[&nodes.coordinators[0]], &nodes.indexers[..lost_count]);
        let action = async { assert_eq!(record_elections(&cluster, &nodes.coordinators, 200).await, [1]) };
        Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
    }
}

#[tokio::test(start_paused = true)]
async fn standby_on_the_larger_side_of_a_partition_takes_over() {
    let (cluster, Nodes { coordinators, indexers, searchers }) = start_ordered_cluster(3).await;
    let larger_side = coordinators[2..].iter().chain(&indexers[1..]).chain(&searchers);
    partition_nodes(&cluster, &[&coordinators[0], &coordinators[1], &indexers[0]], larger_side);
    assert_eq!(record_elections(&cluster, &coordinators, 200).await, [2]);
    assert_eq!(searchers[0].count_shards(&indexers), [0, 12, 12]);
    assert!(indexers[0].membership.is_partitioned() && !indexers[1].membership.is_partitioned());
}

#[tokio::test(start_paused = true)]
async fn one_failed_link_changes_the_leader_only_for_a_standby_with_higher_reach() {
    let (cluster, Nodes { coordinators, indexers, searchers }) = start_ordered_cluster(2).await;
    partition_nodes(&cluster, &[&coordinators[0]], &indexers[..1]);
    assert_eq!(record_elections(&cluster, &coordinators, 100).await, [1]);
    assert_eq!(searchers[0].count_shards(&indexers), [8, 8, 8]);
    partition_nodes(&cluster, &[&coordinators[1]], &indexers[1..2]);
    assert!(record_elections(&cluster, &coordinators, 200).await.is_empty());
    partition_nodes(&cluster, &[&coordinators[1]], &searchers[..1]);
    assert_eq!(record_elections(&cluster, &coordinators, 200).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn failed_workers_short_link_failures_and_a_store_outage_change_no_leader() {
    let (cluster, Nodes { coordinators, mut indexers, searchers }) = start_ordered_cluster(2).await;
    for _ in 0..10 {
        partition_nodes(&cluster, &[&coordinators[0]], [&indexers[0], &searchers[0]]);
        assert!(record_elections(&cluster, &coordinators, 3).await.is_empty());
        cluster.network.restore_links();
        assert!(record_elections(&cluster, &coordinators, 4).await.is_empty());
    }
    indexers.pop();
    cluster.network.isolate_address(searchers[0].server.get_address());
    for is_outage in [false, true, false] {
        cluster.backend.set_outage(is_outage);
        assert!(record_elections(&cluster, &coordinators, 60).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn only_coordinator_keeps_silent_indexers_until_searchers_lose_them_too() {
    let (cluster, nodes) = start_ordered_cluster(1).await;
    partition_nodes(&cluster, &[&nodes.coordinators[0]], &nodes.indexers);
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(100.0)).await;
    assert!(!nodes.indexers.iter().any(|node| node.membership.is_partitioned()));
    cluster.network.isolate_address(nodes.indexers[0].server.get_address());
    cluster.advance_time(4.0).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers)[0], 0);
}

#[tokio::test(start_paused = true)]
async fn workers_that_lose_only_the_leader_get_its_state_from_peers_and_stay_ready() {
    let (cluster, Nodes { coordinators, indexers, searchers }) = start_ordered_cluster(1).await;
    let workers = [&indexers[0], &searchers[0]];
    partition_nodes(&cluster, &[&coordinators[0]], workers);
    cluster.advance_time(5.0).await;
    for worker in workers {
        assert_eq!(worker.count_shards(&indexers), [0, 12, 12]);
        assert!(!worker.membership.is_partitioned() && !worker.membership.has_leader_contact());
    }
    cluster.network.restore_links();
    cluster.advance_time(30.0).await;
    assert!(workers.iter().all(|worker| worker.get_layout() == searchers[1].get_layout()));
}

#[tokio::test(start_paused = true)]
async fn unreachable_leader_without_a_state_is_replaced_by_a_standby_without_one() {
    let (mut cluster, mut nodes) = start_cluster().await;
    nodes.coordinators = cluster.start_nodes(Role::Coordinator, 1).await;
    cluster.network.isolate_address(nodes.coordinators[0].server.get_address());
    cluster.advance_time(10.0).await;
    nodes.coordinators.push(cluster.start_node(Role::Coordinator).await);
    let action = async { assert_eq!(record_elections(&cluster, &nodes.coordinators, 200).await, [1]) };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_most_indexers_is_not_delayed_by_standbys_that_lost_them_too() {
    let (cluster, nodes) = start_ordered_cluster(3).await;
    nodes.indexers[..2].iter().for_each(|node| cluster.network.isolate_address(node.server.get_address()));
    cluster.advance_time(1.2).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [0, 0, 24]);
}

#[tokio::test(start_paused = true)]
async fn indexer_that_fails_with_the_leader_is_replaced_without_both_timeouts() {
    for (has_exited, max_seconds) in [(true, 1.5), (false, 1.8)] {
        for phase_index in 0..8 {
            let (cluster, mut nodes) = start_ordered_cluster(2).await;
            cluster.advance_time(0.37 * f64::from(phase_index)).await;
            let mut victims = vec![nodes.coordinators.remove(0), nodes.indexers.remove(0)];
            let id = victims[1].id;
            victims.retain(|_| !has_exited);
            victims.iter().for_each(|node| cluster.network.isolate_address(node.server.get_address()));
            drop(victims);
            let seconds = measure_reassignment(&cluster, &nodes.searchers[0], id).await;
            assert!(seconds < max_seconds, "has_exited={has_exited}: {seconds} s");
            assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [12, 12]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn indexer_that_is_silent_for_less_than_its_timeout_during_an_election_keeps_its_shards() {
    for phase_index in 0..8 {
        let (cluster, nodes) = start_ordered_cluster(2).await;
        cluster.advance_time(0.37 * f64::from(phase_index)).await;
        let action = async {
            cluster.network.isolate_address(nodes.indexers[0].server.get_address());
            for seconds in [0.9, 10.0] {
                cluster.network.isolate_address(nodes.coordinators[0].server.get_address());
                cluster.advance_time(seconds).await;
                cluster.network.restore_links();
            }
            assert!(nodes.coordinators[1].is_leader());
        };
        Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
    }
}

#[tokio::test(start_paused = true)]
async fn interrupted_heartbeats_do_not_delay_the_next_failover() {
    let (cluster, nodes) = start_ordered_cluster(1).await;
    cluster.network.isolate_address(nodes.coordinators[0].server.get_address());
    cluster.advance_time(6.0).await;
    cluster.network.restore_links();
    cluster.advance_time(3.0).await;
    cluster.network.isolate_address(nodes.indexers[0].server.get_address());
    let seconds = measure_reassignment(&cluster, &nodes.searchers[0], nodes.indexers[0].id).await;
    assert!(seconds < 1.3, "{seconds} s");
}

#[tokio::test(start_paused = true)]
async fn coordinators_with_one_address_do_not_claim_the_record_from_each_other() {
    let (mut cluster, mut nodes) = start_ordered_cluster(1).await;
    let address = nodes.coordinators[0].server.get_address().to_string();
    nodes.coordinators.push(cluster.start_node_at(Role::Coordinator, &address).await);
    assert_eq!(record_elections(&cluster, &nodes.coordinators, 100).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_state_waits_for_the_owner_that_arrives_last() {
    let (mut cluster, mut nodes) = start_cluster().await;
    let expected_owners = nodes.searchers[0].get_layout().0;
    nodes.coordinators = cluster.start_nodes(Role::Coordinator, 1).await;
    cluster.network.isolate_address(nodes.coordinators[0].server.get_address());
    cluster.advance_time(10.0).await;
    cluster.network.restore_links();
    cluster.network.isolate_address(nodes.indexers[2].server.get_address());
    cluster.advance_time(1.0).await;
    assert_eq!(nodes.coordinators[0].count_shards(&nodes.indexers), [8, 8, 0]);
    cluster.network.restore_links();
    cluster.advance_time(3.0).await;
    assert_eq!(nodes.searchers[0].get_layout().0, expected_owners);
}

#[tokio::test(start_paused = true)]
async fn workers_are_cut_off_once_a_newer_release_has_written_the_leader_record() {
    let (cluster, nodes) = start_cluster().await;
    let format = RecordFormat { name: "leader record", magic: *b"DLCO", version: u16::MAX };
    let body = vec![format.encode_record(&()).unwrap().into()];
    cluster.backend.put_object(COORDINATOR_KEY, body, PutCondition::None).await.unwrap();
    for seconds in [5.0, 60.0] {
        cluster.advance_time(seconds).await;
        assert!(nodes.indexers.iter().chain(&nodes.searchers).all(|node| node.membership.is_partitioned()));
    }
}

#[tokio::test(start_paused = true)]
async fn last_searchers_stay_members_until_the_indexers_lose_them_too() {
    let (cluster, nodes) = start_ordered_cluster(1).await;
    partition_nodes(&cluster, &[&nodes.coordinators[0]], &nodes.searchers);
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(60.0)).await;
    assert!(!nodes.searchers.iter().any(|node| node.membership.is_partitioned()));
    partition_nodes(&cluster, &Vec::from_iter(&nodes.indexers), &nodes.searchers);
    cluster.advance_time(4.0).await;
    assert_eq!(nodes.indexers[0].get_layout().1, []);
}

#[tokio::test(start_paused = true)]
async fn search_tier_is_incomplete_only_after_a_loss_and_also_across_an_election() {
    let (cluster, Nodes { mut coordinators, indexers, mut searchers }) = start_ordered_cluster(3).await;
    let is_complete = || indexers[0].membership.get_state().is_search_tier_complete;
    searchers[0].membership.set_status(dunlin_cluster::MemberStatus::Draining);
    cluster.advance_time(1.0).await;
    for is_drained in [true, false] {
        searchers.remove(0);
        cluster.advance_time(4.0).await;
        coordinators.retain(|node| !node.is_leader());
        cluster.advance_time(20.0).await;
        assert_eq!(is_complete(), is_drained);
    }
    cluster.advance_time(15.0).await;
    assert!(is_complete());
}

#[tokio::test(start_paused = true)]
async fn searchers_that_lose_every_indexer_together_with_the_leader_are_cut_off() {
    let (cluster, Nodes { coordinators, indexers, searchers }) = start_ordered_cluster(1).await;
    let expected_owners = searchers[0].get_layout().0;
    partition_nodes(&cluster, &[&coordinators[0], &searchers[0], &searchers[1]], &indexers);
    cluster.advance_time(20.0).await;
    for _ in 0..60 {
        cluster.advance_time(1.0).await;
        let flags: Vec<_> = searchers.iter().map(|node| node.membership.is_partitioned()).collect();
        assert_eq!(flags, [true, true, false, false, false, false]);
        assert_eq!(searchers[0].get_layout().0, expected_owners);
    }
    cluster.network.restore_links();
    cluster.advance_time(20.0).await;
    assert!(!searchers.iter().any(|node| node.membership.is_partitioned()));
}

#[tokio::test(start_paused = true)]
async fn search_tier_stays_incomplete_for_30_seconds_after_the_isolation_or_pause_of_the_leader() {
    // `None` pauses every node.
    for companion_count in [None, Some(0), Some(1), Some(4)] {
        let (cluster, Nodes { coordinators, indexers, mut searchers }) = start_ordered_cluster(1).await;
        searchers.pop();
        cluster.advance_time(4.0).await;
        if let Some(companion_count) = companion_count {
            let leader_side = Vec::from_iter(coordinators.iter().chain(&searchers[..companion_count]));
            partition_nodes(&cluster, &leader_side, indexers.iter().chain(&searchers[companion_count..]));
            cluster.advance_time(60.0).await;
            cluster.network.restore_links();
        } else {
            tokio::time::advance(Duration::from_secs(60)).await;
        }
        let completion = coordinators[0].membership.wait_until(|state| state.is_search_tier_complete);
        let seconds = measure_seconds(&cluster, completion).await;
        assert!((29.0..36.0).contains(&seconds), "companion_count={companion_count:?}: {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn searchers_that_are_isolated_with_the_only_coordinator_are_cut_off_and_no_member_is_removed() {
    for (searcher_count, isolated_count) in [(2, 1), (6, 1), (6, 3)] {
        let (cluster, Nodes { coordinators, indexers, mut searchers }) = start_ordered_cluster(1).await;
        searchers.truncate(searcher_count);
        cluster.advance_time(10.0).await;
        let (isolated_searchers, other_searchers) = searchers.split_at(isolated_count);
        let other_side = || indexers.iter().chain(other_searchers);
        let action = async {
            partition_nodes(
                &cluster,
                &Vec::from_iter(coordinators.iter().chain(isolated_searchers)),
                other_side(),
            );
            for seconds in [12.0, 100.0] {
                cluster.advance_time(seconds).await;
                assert!(isolated_searchers.iter().all(|node| node.membership.is_partitioned()));
                assert!(!other_side().any(|node| node.membership.is_partitioned()));
            }
            cluster.network.restore_links();
            cluster.advance_time(15.0).await;
            assert!(!searchers.iter().any(|node| node.membership.is_partitioned()));
        };
        Nodes::assert_layout_is_stable(&indexers, &searchers, action).await;
    }
}

#[tokio::test(start_paused = true)]
async fn searchers_that_exit_with_every_indexer_are_removed_once_an_indexer_runs() {
    let (mut cluster, mut nodes) = start_ordered_cluster(1).await;
    nodes.indexers.clear();
    nodes.searchers.truncate(1);
    cluster.advance_time(20.0).await;
    let indexers = cluster.start_nodes(Role::Indexer, 1).await;
    cluster.advance_time(5.0).await;
    let searcher = &nodes.searchers[0];
    assert_eq!((searcher.count_shards(&indexers), searcher.get_layout().1), (vec![24], vec![searcher.id]));
    assert!(!searcher.membership.is_partitioned());
}

#[tokio::test(start_paused = true)]
async fn indexer_on_the_machine_of_the_leader_is_replaced_within_the_budget_of_a_failover() {
    for is_paused in [false, true] {
        let mut durations = Vec::new();
        for phase_index in 0..20 {
            let (cluster, Nodes { mut coordinators, indexers, searchers }) = start_ordered_cluster(2).await;
            cluster.advance_time(0.37 * f64::from(phase_index)).await;
            let other_side = coordinators[1..].iter().chain(&indexers[1..]).chain(&searchers);
            partition_nodes(&cluster, &[&coordinators[0], &indexers[0]], other_side);
            coordinators[0].coordinator.take_if(|_| is_paused);
            durations.push(measure_reassignment(&cluster, &searchers[0], indexers[0].id).await);
            assert!(!indexers[0].membership.has_leader_contact() || is_paused);
            assert!(record_elections(&cluster, &coordinators, 20).await.is_empty());
            assert_eq!(searchers[0].count_shards(&indexers), [0, 12, 12]);
            assert_eq!(indexers[0].count_shards(&indexers), [8, 8, 8]);
        }
        durations.sort_by(f64::total_cmp);
        // A takeover needs 2.3 s more. One store request in 100 stalls for 1 s.
        assert!(durations[10] < 1.25 && durations[17] < 1.5, "is_paused={is_paused}: {durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_a_busy_indexer_with_late_heartbeats_is_detected_in_time_if_its_peers_have_capacity() {
    for busy_count in [1, 3] {
        let (cluster, nodes) = start_ordered_cluster(1).await;
        let victim = &nodes.indexers[0];
        nodes.indexers[..busy_count].iter().for_each(|node| node.load.lock().queue_pressure = 0.9);
        let delay_heartbeats = async {
            for _ in 0..30 {
                cluster.network.isolate_address(victim.server.get_address());
                cluster.advance_time(0.75).await;
                cluster.network.restore_links();
                cluster.advance_time(0.5).await;
            }
        };
        Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, delay_heartbeats).await;
        cluster.network.isolate_address(victim.server.get_address());
        let seconds = measure_reassignment(&cluster, &nodes.searchers[0], victim.id).await;
        assert_eq!(seconds < 1.3, busy_count == 1, "busy_count={busy_count}: {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn added_shard_stays_new_across_an_election_only_if_every_indexer_reports_its_epochs() {
    for has_owner_exited in [false, true] {
        let (mut cluster, mut nodes) = start_cluster().await;
        nodes.indexers.push(cluster.start_node(Role::Indexer).await);
        cluster.advance_time(4.0).await;
        let is_new = |shard| nodes.searchers[0].membership.get_state().is_new_shard(ShardId(shard));
        assert!(is_new(30) && is_new(31));
        nodes.indexers[3].load.lock().shard_epochs = vec![(ShardId(30), Epoch(1))];
        nodes.indexers.truncate(4 - usize::from(has_owner_exited));
        for _ in 0..2 {
            nodes.coordinators.retain(|node| !node.is_leader());
            cluster.advance_time(8.0).await;
            assert_eq!([0, 30, 31].map(is_new), [false, false, !has_owner_exited]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn searchers_decide_a_partition_with_one_coordinator_and_one_indexer_on_each_side() {
    // `companion_count` of the six searchers are on the leader's side.
    for (companion_count, is_standby_paused, winner_index, max_seconds) in [
        (0, false, 1, 1.5),
        (2, false, 1, 1.5),
        (3, false, 0, 1.2),
        (6, false, 0, 1.2),
        (3, true, 0, 1.2),
        (0, true, 0, 2.2),
    ] {
        let mut durations = Vec::new();
        for phase_index in 0..20 {
            let (cluster, Nodes { mut coordinators, mut indexers, searchers }) =
                start_ordered_cluster(2).await;
            indexers.pop();
            cluster.advance_time(30.0 + 0.37 * f64::from(phase_index)).await;
            let (companions, other_searchers) = searchers.split_at(companion_count);
            let leader_side = Vec::from_iter([&coordinators[0], &indexers[0]].into_iter().chain(companions));
            let other_side = [&coordinators[1], &indexers[1]].into_iter().chain(other_searchers);
            partition_nodes(&cluster, &leader_side, other_side);
            coordinators[1].coordinator.take_if(|_| is_standby_paused);
            let (successor, isolated_indexer) = (&indexers[winner_index], &indexers[1 - winner_index]);
            durations.push(measure_reassignment(&cluster, successor, isolated_indexer.id).await);
            let case = format!("companion_count={companion_count}, phase_index={phase_index}");
            assert!(record_elections(&cluster, &coordinators, 20).await.is_empty(), "{case}");
            assert!(coordinators[winner_index].is_leader(), "{case}");
            // Otherwise the two indexers would fence each other.
            assert_eq!(isolated_indexer.count_shards(&indexers), [12, 12], "{case}");
        }
        durations.sort_by(f64::total_cmp);
        // One store request in 100 stalls for 1 s.
        assert!(durations[17] < max_seconds, "companion_count={companion_count}: {durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn search_tier_is_complete_once_other_processes_have_the_addresses_of_all_removed_searchers() {
    for restart_delay_seconds in [0.1, 5.0] {
        let (mut cluster, mut nodes) = start_ordered_cluster(1).await;
        let addresses =
            Vec::from_iter(nodes.searchers.drain(..2).map(|node| node.server.get_address().to_string()));
        cluster.advance_time(restart_delay_seconds).await;
        for (address, expected) in addresses.iter().zip([false, true]) {
            nodes.searchers.push(cluster.start_node_at(Role::Searcher, address).await);
            cluster.advance_time(4.0).await;
            assert_eq!(nodes.indexers[0].membership.get_state().is_search_tier_complete, expected);
        }
    }
}
