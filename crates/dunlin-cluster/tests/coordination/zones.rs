//! A cluster in three zones, with enough searchers for relays.

use dunlin_cluster::{Role, Zone};

use crate::fixture::{TestCluster, TestNode};
use crate::leadership::partition_nodes;

/// Returns the nodes of each zone, the leader's first. Each has a coordinator, 4 indexers and 70 searchers, in that order.
async fn start_zones() -> (TestCluster, Vec<Vec<TestNode>>) {
    let (mut cluster, mut zones) = (TestCluster::new(), Vec::new());
    for name in ["a", "b", "c"] {
        cluster.zone = Zone::new(name);
        let mut nodes = Vec::new();
        for (role, count) in [(Role::Coordinator, 1), (Role::Indexer, 4), (Role::Searcher, 70)] {
            nodes.extend(cluster.start_nodes(role, count).await);
        }
        zones.push(nodes);
        cluster.advance_time(10.0).await;
    }
    cluster.advance_time(30.0).await;
    assert!(zones[0][0].is_leader());
    (cluster, zones)
}

fn count_partitioned_workers(zone: &[TestNode]) -> usize {
    zone[1..].iter().filter(|node| node.membership.is_partitioned()).count()
}

#[tokio::test(start_paused = true)]
async fn relays_are_spread_over_zones_of_different_age() {
    let (_cluster, zones) = start_zones().await;
    let state = zones[0][0].membership.get_state();
    let count_relays =
        |zone: &Vec<TestNode>| zone.iter().filter(|node| state.members[&node.id].is_relay).count();
    assert_eq!(Vec::from_iter(zones.iter().map(count_relays)), [11, 11, 10]);
}

#[tokio::test(start_paused = true)]
async fn partitioned_zone_loses_its_work_as_fast_as_one_indexer_and_is_unready_within_10_seconds() {
    for zone_index in [0, 1] {
        let (cluster, mut zones) = start_zones().await;
        let failed_nodes = zones.remove(zone_index);
        let observer = &zones[0][1].membership;
        let first_state = observer.get_state();
        partition_nodes(&cluster, &Vec::from_iter(&failed_nodes), zones.iter().flatten());
        cluster.advance_time(1.7).await;
        let state = observer.get_state();
        let has_work =
            |node: &TestNode| state.is_live(node.id) || state.shard_owners.contains(&Some(node.id));
        assert!(!failed_nodes[1..].iter().any(has_work), "zone_index={zone_index}");
        cluster.advance_time(8.3).await;
        assert_eq!(count_partitioned_workers(&failed_nodes), 74, "zone_index={zone_index}");
        let state = observer.get_state();
        assert_eq!(state.members.len(), 150);
        for node in zones.iter().flatten() {
            let member = &state.members[&node.id];
            assert!(member.can_take_work() && member.join_time == first_state.members[&node.id].join_time);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn store_outage_makes_only_a_zone_without_its_peers_unready() {
    let (cluster, mut zones) = start_zones().await;
    cluster.backend.set_outage(true);
    for has_coordinators in [true, false] {
        zones.iter_mut().for_each(|zone| drop(zone[0].coordinator.take_if(|_| !has_coordinators)));
        let list_counts = || Vec::from_iter(zones.iter().map(|zone| count_partitioned_workers(zone)));
        cluster.advance_time(20.0).await;
        assert_eq!(list_counts(), [0, 0, 0]);
        partition_nodes(&cluster, &Vec::from_iter(&zones[0]), zones[1..].iter().flatten());
        for seconds in [10.0, 20.0] {
            cluster.advance_time(seconds).await;
            assert_eq!(list_counts(), [74, 0, 0], "has_coordinators={has_coordinators}");
        }
        cluster.network.restore_links();
    }
}
