//! Roots report what they and their slowest leaves waited for.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::ReplicaState;
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;

use crate::cluster::*;

/// Sums `series` over all searchers, which share one registry.
fn sum_seconds(cluster: &TestCluster, series: &str) -> f64 {
    let (text, prefix) = (cluster.environment.encode_metrics().unwrap(), format!("dunlin_{series} "));
    let values = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix(&prefix)));
    assert_eq!(values.len(), cluster.searchers.len(), "{series}");
    values.iter().map(|value| value.parse::<f64>().unwrap()).sum()
}

fn sum_leaf_seconds(cluster: &TestCluster, phase: &str) -> f64 {
    sum_seconds(cluster, &format!("search_slowest_leaf_seconds_total{{phase=\"{phase}\"}}"))
}

/// Each of two indexes is served by one searcher, so either is a leaf of the other. The third searcher serves nothing.
async fn start_cluster(residence: Residence) -> (TestCluster, [Arc<IndexMetadata>; 2]) {
    let config = SearcherConfig { result_cache_bytes: 0, warms_homes: false, ..SearcherConfig::default() };
    let mut cluster = TestCluster::start(3, config).await;
    let indexes = [create_index(1, &[1]), create_index(2, &[1])];
    for (searcher_index, index) in indexes.iter().enumerate() {
        cluster.assign_replicas(index, [(searcher_index, ReplicaState::Serving)]);
        cluster.add_segment(index, 1, 1_000, residence).await;
    }
    (cluster, indexes)
}

#[tokio::test(start_paused = true)]
async fn cold_search_reports_the_waits_of_root_and_leaf_for_the_store() {
    let (cluster, [first, second]) = start_cluster(Residence::StoreOnly).await;
    let duration = cluster.assert_search(&[&first, &second]).await.as_secs_f64();
    let [total, load, store] = ["total", "load", "store"].map(|phase| sum_leaf_seconds(&cluster, phase));
    assert!(0.05 <= store && store <= load && load <= total && total <= duration, "{store} {load} {total}");
    assert!(store > 0.9 * total && sum_seconds(&cluster, "search_store_load_seconds_total") >= 0.05);
    for phase in ["disk", "peer", "hedge", "unanswered"] {
        assert_eq!(sum_leaf_seconds(&cluster, phase), 0.0, "{phase}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_silent_leaf_is_reported_as_a_hedge_or_as_unanswered() {
    for (timeout, phase) in [(None, "hedge"), (Some(Duration::from_millis(5)), "unanswered")] {
        let (cluster, [first, second]) = start_cluster(Residence::OwnerAndStore).await;
        let [first_address, second_address] = [2, 3].map(|index| &cluster.nodes[index].member.rpc_address);
        cluster.network.block_link(first_address, second_address);
        cluster.network.block_link(second_address, first_address);
        let mut call = create_call(&[&first, &second]);
        call.options.timeout = timeout;
        assert_eq!(cluster.client.search(call).await.is_ok(), timeout.is_none());
        let seconds = sum_leaf_seconds(&cluster, phase);
        assert!(seconds >= 0.005 && seconds > 0.9 * sum_leaf_seconds(&cluster, "total"), "{phase} {seconds}");
        assert!(sum_seconds(&cluster, "search_leaf_seconds_total") >= seconds);
    }
}
