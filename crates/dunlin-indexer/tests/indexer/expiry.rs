//! Rows expire neither early nor more than a quarter of their period late, whatever shares their segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{ShardId, Timestamp};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;

use crate::harness::*;

/// The clocks' tolerance, a maintenance round and its requests, a commit and an advance.
const PROCESSING_SECONDS: i64 = 10;

fn create_index_version(version: u64, retention_seconds: i64) -> Arc<IndexMetadata> {
    let retention_seconds = Some(retention_seconds as u64);
    Arc::new(IndexMetadata { version, retention_seconds, ..Arc::unwrap_or_clone(create_index(1, 1)) })
}

/// `start_times` has, by id, the earliest and the latest possible start of each document's retention period.
async fn assert_retention(
    cluster: &Cluster,
    index: &IndexMetadata,
    start_times: &BTreeMap<String, [Timestamp; 2]>,
) {
    let period = index.retention_seconds.unwrap() as i64 * SECOND;
    let search_time = cluster.environment.get_wall_time();
    let documents = cluster.list_documents(index).await;
    let now = cluster.environment.get_wall_time();
    for (id, [earliest, latest]) in start_times {
        match documents.contains_key(id) {
            true => assert!(
                search_time - latest <= period * 5 / 4 + PROCESSING_SECONDS * SECOND,
                "{id} expires late"
            ),
            false => assert!(now - earliest >= period, "{id} has expired early"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn expires_skewed_rows_in_time_across_restarts_and_a_lowered_retention() {
    for seed in 0..12 {
        let (cluster, mut random) =
            (Cluster::start(seed, 1, create_short_config()).await, fastrand::Rng::with_seed(seed));
        let mut index = create_index_version(1, if seed % 2 == 0 { 30 * 86_400 } else { 200 });
        let mut start_times = BTreeMap::new();
        for step in 0..300 {
            let now = cluster.environment.get_wall_time();
            let create_write = |_| {
                let offsets =
                    [0, 0, -random.i64(0..86_400), random.i64(0..900), random.i64(0..2_000_000_000)];
                let timestamp = Some(now + offsets[random.usize(..offsets.len())] * SECOND);
                Write { timestamp, ..create_put(&random.u32(..1_000).to_string(), "{}") }
            };
            let writes = Vec::from_iter((0..4).map(create_write));
            if step < 150 {
                cluster.write_documents(&index, &writes).await;
                for write in writes {
                    let arrival_times = [now, cluster.environment.get_wall_time()];
                    start_times
                        .insert(write.id, arrival_times.map(|time| time.max(write.timestamp.unwrap())));
                }
            }
            if step == 100 {
                index = create_index_version(2, 200);
                cluster.change_index(ShardId(1), IndexChange::Update(index.clone())).await;
            }
            if random.u32(..30) == 0 {
                cluster.restart_all_nodes().await;
            }
            cluster.sleep_seconds(6.0).await;
            assert_retention(&cluster, &index, &start_times).await;
        }
        cluster.sleep_seconds(400.0).await;
        assert_retention(&cluster, &index, &start_times).await;
        cluster.assert_no_garbage().await;
    }
}

#[tokio::test(start_paused = true)]
async fn lowered_retention_removes_the_old_rows_of_a_large_segment_from_the_bucket() {
    let (cluster, index) =
        (Cluster::start(1, 1, IndexerConfig::default()).await, create_index_version(1, 30 * 86_400));
    for numbers in [30_000..60_000, 0..30_000] {
        for lines in create_lines(numbers).chunks(5_000) {
            cluster.write_documents(&index, lines).await;
        }
        cluster.sleep_seconds(500.0).await;
    }
    assert_eq!(cluster.verify_bucket().await.segment_count, 1);
    cluster.restart_all_nodes().await;
    let old_keys = cluster.list_keys("data-");
    cluster.change_index(ShardId(1), IndexChange::Update(create_index_version(2, 900))).await;
    cluster.sleep_seconds(15.0).await;
    cluster.assert_lines(&index, 30_000).await;
    cluster.sleep_seconds(370.0).await;
    assert!(cluster.list_keys("data-").iter().all(|key| !old_keys.contains(key)));
    cluster.assert_lines(&index, 30_000).await;
}

#[tokio::test(start_paused = true)]
async fn expires_the_input_of_a_failing_or_stalled_merge() {
    for is_stalled in [false, true] {
        let (cluster, index) =
            (Cluster::start(2, 1, create_short_config()).await, create_index_version(1, 60));
        cluster.write_documents(&index, &[create_put("a", "{}"), create_put("b", "{}")]).await;
        cluster.sleep_seconds(5.0).await;
        // Half of the segment is then deleted, so the successor rewrites it.
        cluster.write_document(&index, create_delete("a")).await.unwrap();
        cluster.kill_node(0);
        let node = cluster.get_node(cluster.start_node().await);
        node.backend.set_rule(move |method, key| {
            let fault =
                if is_stalled { Fault::Delay(std::time::Duration::from_secs(100)) } else { Fault::Lose };
            (method == Method::Get && key.starts_with("data-")).then_some(fault)
        });
        cluster.assign_all_shards(1);
        cluster.sleep_seconds(65.0).await;
        cluster.assert_lines(&index, 0).await;
        node.backend.clear_rule();
        for _ in 0..100 {
            cluster.sleep_seconds(0.5).await;
            cluster.assert_lines(&index, 0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn crash_of_an_idle_owner_delays_a_deletion_by_at_most_25_seconds() {
    let (cluster, index) = (Cluster::start(3, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.sleep_seconds(1_000.0).await;
    cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await;
    cluster.sleep_seconds(300.0).await;
    cluster.restart_all_nodes().await;
    cluster.sleep_seconds(60.0 + 25.0).await;
    assert_eq!(cluster.list_keys("data-"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn expires_rows_although_no_ownership_lasts_a_maintenance_interval() {
    let (cluster, index) =
        (Cluster::start(1, 1, IndexerConfig::default()).await, create_index_version(1, 24));
    cluster.write_documents(&index, &[create_put("a", "{}")]).await;
    let deadline = cluster.get_time() + std::time::Duration::from_secs(60);
    cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    while cluster.get_time() < deadline {
        cluster.restart_all_nodes().await;
        cluster.sleep_seconds(4.0).await;
    }
    assert!(cluster.list_documents(&index).await.is_empty());
}
