//! A search tier that is large enough to reach the leader through relays.

use dunlin_cluster::{MemberStatus, Role};

use crate::fixture::{TestCluster, TestNode};
use crate::{Nodes, start_cluster};

async fn start_large_cluster() -> (TestCluster, Nodes) {
    let (mut cluster, mut nodes) = start_cluster().await;
    nodes.searchers.extend(cluster.start_nodes(Role::Searcher, 194).await);
    cluster.advance_time(3.0).await;
    (cluster, nodes)
}

/// The calls that `nodes` have sent to coordinators.
fn count_leader_calls(nodes: &[TestNode]) -> u64 {
    let text: String = nodes.iter().map(|node| node.environment.encode_metrics().unwrap()).collect();
    let samples = text
        .lines()
        .filter_map(|line| line.strip_prefix("dunlin_rpc_calls_total{method=\"")?.split_once("\"} "));
    samples
        .filter(|(method, _)| !method.starts_with("Relayed"))
        .map(|(_, count)| count.parse::<u64>().unwrap())
        .sum()
}

#[tokio::test(start_paused = true)]
async fn calls_to_the_leader_do_not_grow_with_the_search_tier() {
    let (mut cluster, mut nodes) = start_large_cluster().await;
    let mut call_counts = Vec::new();
    for added_count in [0, 400] {
        nodes.searchers.extend(cluster.start_nodes(Role::Searcher, added_count).await);
        cluster.advance_time(3.0).await;
        assert!(nodes.searchers.iter().all(|node| node.get_layout().1.len() == nodes.searchers.len()));
        let first_count = count_leader_calls(&nodes.searchers);
        cluster.advance_time(5.0).await;
        call_counts.push(count_leader_calls(&nodes.searchers) - first_count);
    }
    assert!(call_counts[0] > 0 && call_counts.iter().all(|count| *count < 5 * 32 * 7), "{call_counts:?}");
    let draining = &nodes.searchers[500];
    draining.membership.set_status(MemberStatus::Draining);
    cluster.advance_time(0.2).await;
    assert!(nodes.searchers.iter().all(|node| !node.membership.get_state().members[&draining.id].is_ready()));
}

#[tokio::test(start_paused = true)]
async fn only_a_failed_relay_is_removed() {
    let (cluster, mut nodes) = start_large_cluster().await;
    let leader_address = nodes.coordinators[nodes.find_leader()].server.get_address().clone();
    let first_state = nodes.indexers[0].membership.get_state();
    for fault_index in 0..12 {
        let relay =
            nodes.searchers.iter().position(|node| node.membership.get_state().members[&node.id].is_relay);
        let relay = nodes.searchers.remove(relay.unwrap());
        let _running_relay = match fault_index % 3 {
            0 => Some(relay).inspect(|relay| cluster.network.isolate_address(relay.server.get_address())),
            1 => Some(relay)
                .inspect(|relay| cluster.network.block_link(relay.server.get_address(), &leader_address)),
            _ => {
                drop(relay);
                None
            }
        };
        // Each fault begins at another phase of the heartbeats.
        cluster.advance_time(4.13).await;
        let state = nodes.indexers[0].membership.get_state();
        assert_eq!(state.list_members(Role::Searcher).count(), nodes.searchers.len());
        // A member that was removed and has returned has a new join time.
        assert!(state.members.iter().all(|(id, member)| member.join_time
            == first_state.members[id].join_time
            && !member.is_ejected()));
        assert!(nodes.searchers.iter().all(|node| node.get_layout() == nodes.indexers[0].get_layout()));
    }
}

#[tokio::test(start_paused = true)]
async fn election_removes_no_relayed_searcher() {
    let (cluster, mut nodes) = start_large_cluster().await;
    nodes.coordinators.remove(nodes.find_leader());
    Nodes::assert_layout_is_stable(&nodes.indexers, &nodes.searchers, cluster.advance_time(12.0)).await;
    let leader = Some(nodes.coordinators[nodes.find_leader()].id);
    assert!(
        nodes
            .searchers
            .iter()
            .all(|node| node.membership.has_leader_contact() && node.membership.get_state().leader == leader)
    );
}
