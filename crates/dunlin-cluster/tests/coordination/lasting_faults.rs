//! Members that heartbeat but cannot do their work: failed links, failing uploads and a replaced address.

use std::time::Duration;

use dunlin_cluster::Role;

use crate::fixture::{TestCluster, TestNode};
use crate::{Nodes, start_cluster};

#[derive(serde::Serialize, serde::Deserialize)]
struct UnhandledRequest;

dunlin_protocol::declare_rpc!(97, UnhandledRequest => ());

/// Blocks the link in both directions, and lets `caller` use it once.
async fn fail_link(cluster: &TestCluster, caller: &TestNode, indexer: &TestNode) {
    let (caller_address, address) = (caller.server.get_address(), indexer.server.get_address());
    cluster.network.block_link(caller_address, address);
    cluster.network.block_link(address, caller_address);
    let call =
        caller.membership.get_rpc_client().call(address, &UnhandledRequest, Duration::from_millis(100));
    call.await.unwrap_err();
}

fn list_cut_off_indexes(nodes: &[TestNode]) -> Vec<usize> {
    (0..nodes.len()).filter(|&index| nodes[index].membership.is_partitioned()).collect()
}

#[tokio::test(start_paused = true)]
async fn searcher_with_failed_link_is_cut_off_and_returns_later_after_each_relapse() {
    let (cluster, nodes) = start_cluster().await;
    let action = async {
        for return_delay in [10.0, 20.0, 40.0] {
            fail_link(&cluster, &nodes.searchers[1], &nodes.indexers[0]).await;
            for seconds in [10.0, 100.0] {
                cluster.advance_time(seconds).await;
                assert_eq!(list_cut_off_indexes(&nodes.searchers), [1]);
            }
            cluster.network.restore_links();
            cluster.advance_time(return_delay - 2.0).await;
            assert_eq!(list_cut_off_indexes(&nodes.searchers), [1]);
            cluster.advance_time(5.0).await;
            assert!(list_cut_off_indexes(&nodes.searchers).is_empty());
        }
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn witnesses_blame_unreachable_indexer_and_verdict_outlives_election() {
    let (cluster, mut nodes) = start_cluster().await;
    for searcher in &nodes.searchers {
        cluster.network.block_link(searcher.server.get_address(), nodes.indexers[0].server.get_address());
    }
    fail_link(&cluster, &nodes.searchers[1], &nodes.indexers[0]).await;
    cluster.advance_time(10.0).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [0, 12, 12]);
    nodes.coordinators.remove(nodes.find_leader());
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(200.0)).await;
    assert_eq!(list_cut_off_indexes(&nodes.indexers), [0]);
    assert!(list_cut_off_indexes(&nodes.searchers).is_empty());
    cluster.network.restore_links();
    cluster.advance_time(30.0).await;
    assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers), [8, 8, 8]);
}

#[tokio::test(start_paused = true)]
async fn short_link_failures_cut_off_nobody() {
    let (cluster, nodes) = start_cluster().await;
    for _ in 0..10 {
        fail_link(&cluster, &nodes.indexers[1], &nodes.indexers[0]).await;
        cluster.advance_time(4.0).await;
        cluster.network.restore_links();
        cluster.advance_time(3.0).await;
        assert!(list_cut_off_indexes(&nodes.indexers).is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn at_most_half_of_a_tier_is_cut_off_and_unreachable_shards_are_inactive() {
    let (cluster, nodes) = start_cluster().await;
    for searcher in &nodes.searchers {
        for indexer in &nodes.indexers {
            fail_link(&cluster, searcher, indexer).await;
        }
    }
    cluster.advance_time(20.0).await;
    assert_eq!([&nodes.indexers, &nodes.searchers].map(|tier| list_cut_off_indexes(tier).len()), [1, 3]);
    assert_eq!(nodes.searchers[0].membership.get_active_shard_count(), 0);
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(200.0)).await;
}

#[tokio::test(start_paused = true)]
async fn failing_uploads_move_shards_only_to_indexer_whose_uploads_succeed_and_relapse_delays_return() {
    let (cluster, nodes) = start_cluster().await;
    let set_failure = |is_failing| {
        let load = &mut *nodes.indexers[0].load.lock();
        (load.is_store_unreachable, load.has_failing_uploads) = (is_failing, is_failing);
    };
    set_failure(true);
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(60.0)).await;
    nodes.indexers[1].load.lock().log_upload_duration = Some(Duration::from_millis(50));
    for (is_failing, seconds, shard_count) in [
        (true, 5.0, 0),
        (false, 35.0, 8),
        (true, 5.0, 0),
        (false, 50.0, 0),
        (false, 35.0, 8),
        // The relapse is forgotten.
        (false, 600.0, 8),
        (true, 5.0, 0),
        (false, 35.0, 8),
    ] {
        set_failure(is_failing);
        cluster.advance_time(seconds).await;
        assert_eq!(nodes.searchers[0].count_shards(&nodes.indexers)[0], shard_count);
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_process_does_not_evict_its_replacement() {
    let (mut cluster, nodes) = start_cluster().await;
    let address = nodes.indexers[0].server.get_address().as_str().to_owned();
    let replacement = cluster.start_node_at(Role::Indexer, &address).await;
    cluster.advance_time(10.0).await;
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(60.0)).await;
    assert!(nodes.searchers[0].membership.get_state().is_live(replacement.id));
    assert!(nodes.indexers[0].membership.is_partitioned() && !replacement.membership.is_partitioned());
}

#[tokio::test(start_paused = true)]
async fn replaced_process_that_only_the_leader_reaches_does_not_evict_its_replacement() {
    let (mut cluster, nodes) = start_cluster().await;
    let address = nodes.indexers[0].server.get_address();
    nodes
        .coordinators
        .iter()
        .for_each(|node| cluster.network.pin_listener(node.server.get_address(), address));
    let replacement = cluster.start_node_at(Role::Indexer, address.as_str()).await;
    for second in 0..60 {
        cluster.advance_time(1.0).await;
        assert!(nodes.searchers[0].membership.get_state().is_live(replacement.id), "second={second}");
    }
}

#[tokio::test(start_paused = true)]
async fn leader_with_outdated_members_admits_the_workers_that_restarted_at_their_addresses() {
    let (mut cluster, Nodes { mut coordinators, mut indexers, mut searchers }) = start_cluster().await;
    coordinators.sort_by_key(|node| !node.is_leader());
    coordinators.truncate(2);
    cluster.network.isolate_address(coordinators[1].server.get_address());
    cluster.advance_time(1.0).await;
    for (role, workers) in [(Role::Indexer, &mut indexers), (Role::Searcher, &mut searchers)] {
        for worker in workers {
            *worker = cluster.start_node_at(role, worker.server.get_address().as_str()).await;
        }
    }
    cluster.advance_time(3.0).await;
    assert!(coordinators.remove(0).is_leader());
    let standby = &coordinators[0];
    let outdated_state = standby.membership.wait_until(|state| state.leader == Some(standby.id)).await;
    assert!(indexers.iter().chain(&searchers).all(|worker| !outdated_state.is_live(worker.id)));
    cluster.network.restore_links();
    cluster.advance_time(4.0).await;
    assert_eq!(searchers[0].count_shards(&indexers), [8, 8, 8]);
    let state = standby.membership.get_state();
    assert!(searchers.iter().all(|searcher| state.is_live(searcher.id)));
    Nodes::assert_layout_is_stable(&indexers, &searchers, cluster.advance_time(60.0)).await;
}

/// A leader without a state admits both processes of an address, and the later one evicts the other.
#[tokio::test(start_paused = true)]
async fn replacement_regains_its_address_from_a_replaced_process_that_heartbeats() {
    for role in [Role::Indexer, Role::Searcher] {
        let mut cluster = TestCluster::new();
        let mut coordinator = cluster.start_node(Role::Coordinator).await;
        let replaced_node = cluster.start_node_at(role, "worker:1").await;
        cluster.advance_time(8.0).await;
        let replacement = cluster.start_node_at(role, "worker:1").await;
        for restart_count in 0..10 {
            cluster.advance_time(10.0).await;
            let state = coordinator.membership.get_state();
            assert!(
                state.is_live(replacement.id) && !state.is_live(replaced_node.id),
                "role={role:?}, restart_count={restart_count}"
            );
            let address = coordinator.server.get_address().as_str();
            coordinator = cluster.start_node_at(Role::Coordinator, address).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_process_does_not_evict_a_replacement_that_timed_out_during_a_pause() {
    let (mut cluster, nodes) = start_cluster().await;
    let address = nodes.indexers[0].server.get_address().as_str();
    let _replacement = cluster.start_node_at(Role::Indexer, address).await;
    cluster.advance_time(10.0).await;
    let action = async {
        for seconds in 3..13 {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            cluster.advance_time(10.0).await;
        }
    };
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, action).await;
}

#[tokio::test(start_paused = true)]
async fn searchers_without_store_are_cut_off_only_while_they_are_a_minority() {
    let (cluster, nodes) = start_cluster().await;
    for (failing_count, expected_count) in [(1, 1), (4, 0), (2, 2), (0, 0)] {
        for (index, searcher) in nodes.searchers.iter().enumerate() {
            searcher.load.lock().is_store_unreachable = index < failing_count;
        }
        cluster.advance_time(10.0).await;
        assert_eq!(list_cut_off_indexes(&nodes.searchers), Vec::from_iter(0..expected_count));
    }
}

#[tokio::test(start_paused = true)]
async fn searcher_that_reads_no_data_prefix_is_cut_off_until_it_reads_some() {
    let (cluster, nodes) = start_cluster().await;
    for (prefix, expected_indexes) in [("data-3/", &[][..]), ("data-", &[0]), ("data-3/", &[])] {
        *nodes.searchers[0].denied_prefix.lock() = Some(prefix);
        cluster.advance_time(20.0).await;
        for _ in 0..100 {
            assert_eq!(list_cut_off_indexes(&nodes.searchers), expected_indexes, "prefix={prefix}");
            cluster.advance_time(1.0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_data_prefixes_cut_off_no_searcher() {
    let (cluster, nodes) = start_cluster().await;
    for searcher in &nodes.searchers {
        *searcher.unanswered_keys.lock() = "data-0".."data-6";
    }
    for _ in 0..400 {
        assert_eq!(list_cut_off_indexes(&nodes.searchers), [0; 0]);
        cluster.advance_time(0.5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_loses_the_leader_and_an_owner_is_cut_off_only_while_the_leader_runs() {
    let (cluster, mut nodes) = start_cluster().await;
    nodes.coordinators.retain(TestNode::is_leader);
    let (searcher, leader) = (&nodes.searchers[0], &nodes.coordinators[0]);
    cluster.network.block_link(searcher.server.get_address(), leader.server.get_address());
    cluster.advance_time(20.0).await;
    assert!(!searcher.membership.is_partitioned());
    fail_link(&cluster, searcher, &nodes.indexers[0]).await;
    cluster.advance_time(20.0).await;
    assert!(searcher.membership.is_partitioned());
    nodes.coordinators.clear();
    cluster.advance_time(20.0).await;
    assert!(!searcher.membership.is_partitioned());
}

#[tokio::test(start_paused = true)]
async fn node_that_loses_the_leader_and_an_owner_is_cut_off_after_about_8_seconds() {
    for phase_index in 0..8 {
        let (cluster, mut nodes) = start_cluster().await;
        nodes.coordinators.retain(TestNode::is_leader);
        nodes.indexers.truncate(2);
        nodes.searchers.truncate(1);
        cluster.advance_time(10.0 + 0.37 * f64::from(phase_index)).await;
        let searcher = &nodes.searchers[0];
        cluster.network.block_link(searcher.server.get_address(), nodes.coordinators[0].server.get_address());
        fail_link(&cluster, searcher, &nodes.indexers[0]).await;
        cluster.advance_time(8.0).await;
        for _ in 0..30 {
            assert!(searcher.membership.is_partitioned(), "phase_index={phase_index}");
            cluster.advance_time(1.0).await;
        }
    }
}
