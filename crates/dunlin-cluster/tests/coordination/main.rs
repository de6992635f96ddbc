//! Elections, failure detection and shard assignment, in virtual time on a store with cloud latency.

mod buckets;
mod fixture;
mod lasting_faults;
mod leadership;
mod relays;
mod zones;

use std::time::Duration;

use dunlin_cluster::*;
use dunlin_core::{ErrorKind, NodeId, ShardId, format_error};
use dunlin_protocol::declare_rpc;
use fixture::{TestCluster, TestNode};
use serde::{Deserialize, Serialize};

struct Nodes {
    coordinators: Vec<TestNode>,
    indexers: Vec<TestNode>,
    searchers: Vec<TestNode>,
}

async fn start_cluster() -> (TestCluster, Nodes) {
    let mut cluster = TestCluster::new();
    let searchers = cluster.start_nodes(Role::Searcher, 6).await;
    let indexers = cluster.start_nodes(Role::Indexer, 3).await;
    let coordinators = cluster.start_nodes(Role::Coordinator, 3).await;
    cluster.advance_time(8.0).await;
    assert_eq!(searchers[0].count_shards(&indexers), [8, 8, 8]);
    assert_eq!(searchers[0].membership.get_state().members.len(), 12);
    (cluster, Nodes { coordinators, indexers, searchers })
}

impl Nodes {
    fn find_leader(&self) -> usize {
        assert_eq!(self.coordinators.iter().filter(|node| node.is_leader()).count(), 1);
        self.coordinators.iter().position(TestNode::is_leader).unwrap()
    }

    /// Fails if any indexer or searcher sees another layout, even briefly, while `action` runs.
    async fn assert_layout_is_stable(
        indexers: &[TestNode],
        searchers: &[TestNode],
        action: impl Future<Output = ()>,
    ) {
        let expected = searchers[0].get_layout();
        let watchers = indexers.iter().chain(searchers).map(async |node| {
            node.membership.wait_until(|_| node.get_layout() != expected).await;
            assert_eq!(node.get_layout(), expected);
        });
        tokio::select! {
            biased;
            _ = futures::future::join_all(watchers) => unreachable!(),
            () = action => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn silent_indexer_loses_only_its_own_shards_and_is_refilled_on_return() {
    let (cluster, nodes) = start_cluster().await;
    let (observer, victim) = (&nodes.searchers[0], &nodes.indexers[0]);
    let old_owners = observer.get_layout().0;
    cluster.network.isolate_address(victim.server.get_address());
    cluster.advance_time(0.7).await;
    assert_eq!(observer.count_shards(&nodes.indexers), [8, 8, 8]);
    cluster.advance_time(0.6).await;
    assert_eq!(observer.count_shards(&nodes.indexers), [0, 12, 12]);
    assert!(!observer.membership.get_state().is_live(victim.id) && !victim.membership.has_leader_contact());
    assert!(
        old_owners
            .iter()
            .zip(observer.get_layout().0)
            .all(|(old, new)| *old == new || *old == Some(victim.id))
    );
    cluster.advance_time(30.0).await;
    cluster.network.restore_links();
    cluster.advance_time(5.0).await;
    assert!(observer.membership.get_state().is_live(victim.id));
    assert_eq!(observer.count_shards(&nodes.indexers), [0, 12, 12]);
    cluster.advance_time(15.0).await;
    assert_eq!(observer.count_shards(&nodes.indexers), [8, 8, 8]);
    assert_eq!(victim.get_layout(), observer.get_layout());
}

#[tokio::test(start_paused = true)]
async fn successors_expect_exactly_the_shards_that_they_are_later_assigned() {
    let (cluster, nodes) = start_cluster().await;
    let list_expected_shards =
        || Vec::from_iter(nodes.indexers[1..].iter().map(|node| node.membership.list_expected_shards()));
    for has_failed in [false, true] {
        cluster.network.isolate_address(nodes.indexers[0].server.get_address());
        cluster.advance_time(0.55).await;
        let expected_shards = list_expected_shards();
        assert!(expected_shards.iter().all(|shards| shards.len() == 4), "{expected_shards:?}");
        if !has_failed {
            cluster.network.restore_links();
        }
        cluster.advance_time(40.0).await;
        assert!(list_expected_shards().iter().all(Vec::is_empty));
        let state = nodes.searchers[0].membership.get_state();
        for (node, shards) in nodes.indexers[1..].iter().zip(expected_shards) {
            let owner = if has_failed { node.id } else { nodes.indexers[0].id };
            assert!(shards.iter().all(|&shard| state.get_shard_owner(shard).unwrap().id == owner));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn elections_and_loss_of_every_coordinator_move_nothing() {
    let (mut cluster, mut nodes) = start_cluster().await;
    let leader = nodes.find_leader();
    let Nodes { coordinators, indexers, searchers } = &mut nodes;
    let action = async {
        coordinators.remove(leader);
        cluster.advance_time(8.0).await;
        let leader = coordinators.iter().position(TestNode::is_leader).unwrap();
        coordinators.remove(leader).coordinator.unwrap().resign().await;
        cluster.advance_time(2.0).await;
        assert!(coordinators[0].is_leader());
        coordinators.clear();
        cluster.advance_time(30.0).await;
        assert_eq!(searchers[0].membership.get_autoscaling().await.unwrap_err().kind, ErrorKind::Unavailable);
        coordinators.push(cluster.start_node(Role::Coordinator).await);
        cluster.advance_time(12.0).await;
    };
    Nodes::assert_layout_is_stable(indexers, searchers, action).await;
    let state = searchers[0].membership.get_state();
    assert_eq!((state.leader, state.members.len()), (Some(coordinators[0].id), 10));
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_removes_nobody_and_makes_way() {
    let (cluster, nodes) = start_cluster().await;
    let leader = nodes.find_leader();
    let action = async {
        for seconds in [2.0, 15.0] {
            cluster.network.isolate_address(nodes.coordinators[leader].server.get_address());
            cluster.advance_time(seconds).await;
            assert_eq!(nodes.find_leader() == leader, seconds < 3.0);
            cluster.network.restore_links();
            cluster.advance_time(10.0).await;
        }
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn coordinators_that_reach_only_each_other_remove_nobody() {
    let (cluster, nodes) = start_cluster().await;
    let action = async {
        for coordinator in nodes.coordinators.iter().map(|node| node.server.get_address()) {
            for worker in nodes.indexers.iter().chain(&nodes.searchers).map(|node| node.server.get_address())
            {
                cluster.network.block_link(coordinator, worker);
                cluster.network.block_link(worker, coordinator);
            }
        }
        cluster.advance_time(15.0).await;
        cluster.network.restore_links();
        cluster.advance_time(20.0).await;
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn indexers_that_restart_in_turn_share_the_shards_at_once() {
    let (mut cluster, mut nodes) = start_cluster().await;
    nodes.indexers.clear();
    cluster.advance_time(10.0).await;
    for _ in 0..3 {
        nodes.indexers.push(cluster.start_node(Role::Indexer).await);
        cluster.advance_time(0.8).await;
    }
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [8, 8, 8]);

    nodes.indexers.clear();
    cluster.advance_time(10.0).await;
    nodes.indexers.push(cluster.start_node(Role::Indexer).await);
    cluster.advance_time(2.5).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [24]);
}

#[tokio::test(start_paused = true)]
async fn pause_of_every_node_removes_nobody() {
    let (cluster, nodes) = start_cluster().await;
    let action = async {
        for seconds in [1, 3, 30] {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            cluster.advance_time(5.0).await;
        }
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn store_outage_moves_nothing_but_one_isolated_indexer_loses_its_shards() {
    let (cluster, nodes) = start_cluster().await;
    let action = async {
        for is_outage in [true, false] {
            cluster.backend.set_outage(is_outage);
            for indexer in &nodes.indexers {
                indexer.load.lock().is_store_unreachable = is_outage;
                cluster.advance_time(0.7).await;
            }
            cluster.advance_time(60.0).await;
            assert_eq!(nodes.indexers[0].membership.has_leader_contact(), !is_outage);
        }
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;

    let observer = &nodes.searchers[0];
    for (is_unreachable, seconds, expected) in [(true, 5.0, [12, 0, 12]), (false, 20.0, [8, 8, 8])] {
        nodes.indexers[1].load.lock().is_store_unreachable = is_unreachable;
        cluster.advance_time(seconds).await;
        assert_eq!(observer.count_shards(&nodes.indexers), expected);
        assert_eq!(observer.membership.get_state().is_live(nodes.indexers[1].id), !is_unreachable);
    }
}

#[tokio::test(start_paused = true)]
async fn joining_adds_shards_draining_moves_them_and_restart_keeps_their_count() {
    let (mut cluster, mut nodes) = start_cluster().await;
    let old_owners = nodes.searchers[0].get_layout().0;
    nodes.indexers.push(cluster.start_node(Role::Indexer).await);
    cluster.advance_time(4.0).await;
    assert_eq!(nodes.searchers[0].get_layout().0, [old_owners, vec![Some(nodes.indexers[3].id); 8]].concat());

    nodes.indexers[0].membership.set_status(MemberStatus::Draining);
    cluster.advance_time(0.1).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers)[0], 0);
    assert!(nodes.searchers[0].membership.get_state().is_live(nodes.indexers[0].id));
    nodes.indexers[0].membership.leave().await;
    cluster.advance_time(0.1).await;
    assert!(nodes.searchers[0].membership.get_state().get_member(nodes.indexers[0].id).is_none());

    drop(nodes);
    let indexers = cluster.start_nodes(Role::Indexer, 2).await;
    let coordinator = cluster.start_node(Role::Coordinator).await;
    cluster.advance_time(8.0).await;
    assert_eq!(coordinator.count_shards(&indexers), [16, 16]);
}

#[tokio::test(start_paused = true)]
async fn skewed_load_is_balanced_only_off_busy_indexer_and_then_stays() {
    let (cluster, nodes) = start_cluster().await;
    let observer = &nodes.searchers[0];
    let hot_shards: Vec<_> =
        observer.membership.get_state().list_assigned_shards(nodes.indexers[0].id).skip(2).collect();
    for indexer in &nodes.indexers {
        indexer.load.lock().shards =
            hot_shards.iter().map(|&shard| ShardLoad { shard, bytes_per_second: 5_000_000 }).collect();
    }
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(120.0)).await;
    nodes.indexers[0].load.lock().queue_pressure = 0.9;
    cluster.advance_time(120.0).await;
    let state = observer.membership.get_state();
    for indexer in &nodes.indexers {
        let hot_count =
            state.list_assigned_shards(indexer.id).filter(|shard| hot_shards.contains(shard)).count();
        assert!((1..=3).contains(&hot_count), "an indexer has {hot_count} of 6 hot shards");
    }
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(300.0)).await;
}

#[tokio::test(start_paused = true)]
async fn new_searchers_join_and_a_replacement_removes_its_predecessor() {
    let (mut cluster, mut nodes) = start_cluster().await;
    let new_searchers = cluster.start_nodes(Role::Searcher, 39).await;
    cluster.advance_time(2.0).await;
    assert_eq!(new_searchers[38].get_layout().1.len(), 45);
    assert_eq!(new_searchers[38].get_layout(), nodes.indexers[0].get_layout());

    let address = nodes.searchers.remove(0).server.get_address().to_string();
    let replacement = cluster.start_node_at(Role::Searcher, &address).await;
    cluster.advance_time(1.5).await;
    let searchers = replacement.get_layout().1;
    assert!(searchers.len() == 45 && searchers.contains(&replacement.id));
    let scaling = replacement.membership.get_autoscaling().await.unwrap();
    assert_eq!((scaling.searchers.desired_count, scaling.indexers.desired_count), (45, 3));
}

#[tokio::test(start_paused = true)]
async fn mass_silence_of_searchers_is_tolerated_for_longer_and_they_return() {
    let (mut cluster, nodes) = start_cluster().await;
    let searchers = cluster.start_nodes(Role::Searcher, 30).await;
    cluster.advance_time(3.0).await;
    let count_members = || nodes.indexers[0].membership.get_state().members.len();
    let list_searchers = || nodes.indexers[0].get_layout().1;
    let expected_searchers = list_searchers();
    for (silent_count, seconds, expected_count) in [(2, 3.0, 40), (30, 8.0, 42), (30, 12.0, 12)] {
        searchers[..silent_count]
            .iter()
            .for_each(|node| cluster.network.isolate_address(node.server.get_address()));
        cluster.advance_time(seconds).await;
        assert_eq!(count_members(), expected_count);
        cluster.network.restore_links();
        cluster.advance_time(3.0).await;
        assert_eq!(list_searchers(), expected_searchers);
    }
}

#[tokio::test(start_paused = true)]
async fn autoscaling_signals_hold_during_a_store_outage_and_fall_after_it() {
    let (cluster, nodes) = start_cluster().await;
    cluster.advance_time(30.0).await;
    for (is_outage, seconds, expected) in
        [(true, 700.0, (6, 3)), (false, 100.0, (6, 3)), (false, 600.0, (2, 2))]
    {
        cluster.backend.set_outage(is_outage);
        cluster.advance_time(seconds).await;
        let scaling = nodes.searchers[0].membership.get_autoscaling().await.unwrap();
        assert_eq!((scaling.searchers.desired_count, scaling.indexers.desired_count), expected);
    }
}

#[derive(Serialize, Deserialize)]
struct IdentifyRequest;

declare_rpc!(99, IdentifyRequest => NodeId);

#[tokio::test(start_paused = true)]
async fn owner_call_abandons_silent_owner_and_reports_whether_outcome_is_known() {
    let (cluster, nodes) = start_cluster().await;
    let caller = &nodes.searchers[0].membership;
    let call = || {
        let deadline = cluster.environment.get_monotonic_time() + Duration::from_secs(2);
        caller.call_shard_owner(ShardId(5), &IdentifyRequest, deadline)
    };
    let register_handlers = |is_serving: bool| {
        for TestNode { id, server, .. } in &nodes.indexers {
            let result = if is_serving { Ok(*id) } else { Err(format_error!(NotOwner, "not serving")) };
            server.register_handler(move |IdentifyRequest| std::future::ready(result.clone()));
        }
    };
    register_handlers(true);
    let isolate_owner = || {
        let owner = caller.get_state().get_shard_owner(ShardId(5)).unwrap().clone();
        cluster.network.isolate_address(&owner.rpc_address);
        owner.id
    };
    let first_owner = call().await.unwrap();
    assert_eq!(isolate_owner(), first_owner);
    assert_ne!(call().await.unwrap(), first_owner);

    register_handlers(false);
    let error = call().await.unwrap_err();
    assert_eq!(
        (error.kind, &*error.message),
        (ErrorKind::Unavailable, "shard 5 is unavailable: not serving")
    );
    isolate_owner();
    assert_eq!(call().await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn rolling_update_adds_no_shards_but_lasting_indexer_does() {
    let (mut cluster, mut nodes) = start_cluster().await;
    cluster.advance_time(30.0).await;
    let membership = &nodes.searchers[0].membership;
    nodes.indexers.push(cluster.start_node(Role::Indexer).await);
    // At least 4 indexers are ready throughout, for longer than growth takes to be confirmed.
    for _ in 0..3 {
        nodes.indexers.push(cluster.start_node(Role::Indexer).await);
        cluster.advance_time(120.0).await;
        let old_indexer = nodes.indexers.remove(0);
        old_indexer.membership.set_status(MemberStatus::Draining);
        cluster.advance_time(2.0).await;
        old_indexer.membership.leave().await;
        assert_eq!(membership.get_state().get_shard_count(), 24);
        assert_eq!(membership.get_autoscaling().await.unwrap().indexers.desired_count, 3);
    }
    cluster.advance_time(310.0).await;
    assert_eq!(membership.get_state().get_shard_count(), 32);
}

#[tokio::test(start_paused = true)]
async fn added_shards_are_inactive_only_if_their_claim_takes_seconds() {
    let (mut cluster, nodes) = start_cluster().await;
    let indexer = cluster.start_node(Role::Indexer).await;
    indexer.load.lock().loading_shards = (24..32).map(dunlin_core::ShardId).collect();
    let membership = &nodes.searchers[0].membership;
    membership.wait_until(|state| state.get_shard_count() == 32).await;
    for _ in 0..50 {
        assert_eq!(membership.get_active_shard_count(), 32);
        cluster.advance_time(0.05).await;
    }
    cluster.advance_time(2.0).await;
    assert_eq!(membership.get_active_shard_count(), 24);
}

#[tokio::test(start_paused = true)]
async fn shards_stay_active_during_planned_moves() {
    let mut cluster = TestCluster::new();
    let coordinator = cluster.start_node(Role::Coordinator).await;
    let indexers = cluster.start_nodes(Role::Indexer, 2).await;
    cluster.advance_time(20.0).await;
    let shard_count = coordinator.membership.get_state().get_shard_count();
    let moving_shards = coordinator.membership.get_state().list_assigned_shards(indexers[1].id).collect();
    // The successor never finishes loading them.
    indexers[0].load.lock().loading_shards = moving_shards;
    indexers[1].membership.set_status(MemberStatus::Draining);
    for _ in 0..50 {
        cluster.advance_time(0.05).await;
        assert_eq!(indexers[0].membership.get_active_shard_count(), shard_count);
    }
    assert_eq!(coordinator.count_shards(&indexers), [shard_count, 0]);
    cluster.advance_time(3.0).await;
    assert_eq!(indexers[0].membership.get_active_shard_count(), shard_count / 2);
}

#[tokio::test(start_paused = true)]
async fn first_leader_counts_the_shards_of_a_bucket_without_a_leader_record() {
    use dunlin_store::{PutCondition, StoreBackend, layout};
    for key in [layout::format_head_key(ShardId(23)), layout::format_claim_key(ShardId(23))] {
        let mut cluster = TestCluster::new();
        cluster.backend.put_object(&key, Vec::new(), PutCondition::None).await.unwrap();
        let indexers = cluster.start_nodes(Role::Indexer, 1).await;
        let coordinator = cluster.start_node(Role::Coordinator).await;
        cluster.advance_time(12.0).await;
        assert_eq!(coordinator.count_shards(&indexers), [24], "{key}");
    }
}
