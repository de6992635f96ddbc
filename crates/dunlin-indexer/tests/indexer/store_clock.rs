//! Retention after the store's clock was wrong for a while.

use std::sync::Arc;

use dunlin_core::Environment;
use dunlin_protocol::*;
use dunlin_store::LatencyProfile;

use crate::harness::*;

const YEAR_SECONDS: i64 = 365 * 86_400;

/// Returns an idle node that has claimed all shards while the store's clock was a year ahead. That clock is now correct.
async fn start_with_wrong_store_time(cluster: &Cluster) -> Arc<TestNode> {
    let number = cluster.start_node().await;
    let (node, store_host) = (cluster.get_node(number), TestHost::new(cluster.environment.clone()));
    let store_environment = Environment::new(Arc::new(store_host.clone()));
    node.backend.replace_bucket(cluster.bucket.with_latency(store_environment, LatencyProfile::CLOUD));
    store_host.set_wall_offset(YEAR_SECONDS);
    cluster.kill_node(0);
    cluster.assign_all_shards(number);
    cluster.wait_until_served().await;
    cluster.sleep_seconds(20.0).await;
    store_host.set_wall_offset(0);
    node
}

fn create_index_with_retention(retention_seconds: u64) -> Arc<IndexMetadata> {
    let mut index = Arc::unwrap_or_clone(create_index(1, 1));
    index.retention_seconds = Some(retention_seconds);
    Arc::new(index)
}

#[tokio::test(start_paused = true)]
async fn idle_node_dates_arrivals_correctly_after_a_wrong_store_time() {
    let (cluster, index) =
        (Cluster::start(1, 1, create_short_config()).await, create_index_with_retention(100));
    start_with_wrong_store_time(&cluster).await;
    cluster.sleep_seconds(20.0).await;
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.sleep_seconds(130.0).await;
    cluster.assert_lines(&index, 0).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_store_time_and_a_later_wrong_wall_clock_expire_nothing() {
    let (cluster, index) =
        (Cluster::start(2, 1, create_short_config()).await, create_index_with_retention(86_400));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    start_with_wrong_store_time(&cluster).await.host.set_wall_offset(YEAR_SECONDS);
    cluster.sleep_seconds(130.0).await;
    cluster.assert_lines(&index, 1).await;
}
