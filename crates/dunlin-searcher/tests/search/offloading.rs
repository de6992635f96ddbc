//! A shard unit's replica sends the jobs that lack columns to the homes of their segments.

use std::sync::Arc;

use dunlin_cluster::ReplicaState;
use dunlin_protocol::IndexMetadata;
use dunlin_query::{Literal, Predicate, Query, RangeBound};
use dunlin_searcher::SearcherConfig;

use crate::cluster::*;

const SEGMENT_COUNT: u64 = 16;

/// The first of six searchers serves the shard unit. Nothing is cached between searches but bytes.
async fn start_cluster() -> (TestCluster, Arc<IndexMetadata>) {
    let config = SearcherConfig {
        max_unit_rows_per_core: 1_000_000,
        result_cache_bytes: 0,
        warms_homes: false,
        min_offloaded_bytes: 1,
        ..create_distributed_config()
    };
    let (mut cluster, index) = (TestCluster::start(6, config).await, create_index(1, &[1]));
    cluster.assign_replicas(&index, [(0, ReplicaState::Serving)]);
    for _ in 0..SEGMENT_COUNT {
        let segment = cluster.add_segment(&index, 1, 1_000, Residence::OwnerAndStore).await;
        cluster.delete_error(&index, segment);
    }
    (cluster, index)
}

async fn count_offloaded_segments(cluster: &TestCluster, index: &Arc<IndexMetadata>) -> u64 {
    let initial_count = cluster.sum_statuses(|status| status.offloaded_segment_count);
    cluster.assert_search(&[index]).await;
    cluster.sleep_millis(500).await;
    cluster.sum_statuses(|status| status.offloaded_segment_count) - initial_count
}

#[tokio::test(start_paused = true)]
async fn cold_replica_offloads_until_repeated_misses_have_loaded_the_columns() {
    let (cluster, index) = start_cluster().await;
    assert!(count_offloaded_segments(&cluster, &index).await >= SEGMENT_COUNT / 2);
    let executed_counts = cluster.list_statuses(|status| status.executed_segment_count);
    assert_eq!(executed_counts.iter().sum::<u64>(), SEGMENT_COUNT);
    assert!(executed_counts.iter().all(|count| *count < SEGMENT_COUNT / 2), "{executed_counts:?}");
    for _ in 0..15 {
        count_offloaded_segments(&cluster, &index).await;
    }
    assert_eq!(count_offloaded_segments(&cluster, &index).await, 0);
}

#[tokio::test(start_paused = true)]
async fn jobs_of_an_unreachable_home_run_on_the_replica() {
    let (cluster, index) = start_cluster().await;
    cluster.assert_search(&[&index]).await;
    cluster.nodes[3..].iter().for_each(|node| cluster.network.isolate_address(&node.member.rpc_address));
    assert!(count_offloaded_segments(&cluster, &index).await > 0);
    assert_eq!(count_offloaded_segments(&cluster, &index).await, 0);
}

#[tokio::test(start_paused = true)]
async fn parts_of_a_split_segment_are_counted_once() {
    let config = SearcherConfig {
        max_unit_rows_per_core: 1_000_000,
        min_offloaded_bytes: 1,
        ..create_distributed_config()
    };
    let (mut cluster, index) = (TestCluster::start(6, config).await, create_index(1, &[1]));
    cluster.assign_replicas(&index, [(0, ReplicaState::Serving)]);
    let first_timestamp = cluster.next_timestamp;
    for _ in 0..4 {
        cluster.add_segment(&index, 1, 70_000, Residence::OwnerAndStore).await;
    }
    for skipped_count in [1, 70_001, 140_001] {
        let mut call = create_call(&[&index]);
        let value = Literal::from_timestamp(first_timestamp + skipped_count * 1_000_000);
        let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
        call.request.query = Query::from_predicate("@timestamp", Predicate::Range { lower, upper: None });
        call.request.size = 0;
        let response = cluster.client.search(call).await.unwrap();
        assert_eq!(response.result.total.unwrap().value, 280_000 - skipped_count as u64);
    }
    assert!(cluster.sum_statuses(|status| status.offloaded_segment_count) > 4);
}
