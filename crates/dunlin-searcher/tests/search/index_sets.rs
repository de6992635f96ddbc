//! Searches of many indexes.

use std::sync::Arc;

use dunlin_protocol::IndexMetadata;
use dunlin_query::{Literal, Predicate, Query, RangeBound};
use dunlin_searcher::{SearchCall, SearcherConfig};

use crate::cluster::*;

/// The calls that all searchers have sent. They share one environment.
fn count_calls(cluster: &TestCluster, method: &str) -> u64 {
    let (text, prefix) = (
        cluster.environment.encode_metrics().unwrap(),
        format!("dunlin_rpc_calls_total{{method=\"{method}\"}} "),
    );
    text.lines()
        .filter_map(|line| line.strip_prefix(&prefix))
        .map(|count| count.parse::<u64>().unwrap())
        .sum()
}

pub fn add_recent_filter(cluster: &TestCluster, call: &mut SearchCall) {
    let value = Literal::from_timestamp(cluster.environment.get_wall_time() - 3_600_000_000_000);
    let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
    call.request.add_filter(&Query::from_predicate("@timestamp", Predicate::Range { lower, upper: None }));
}

pub fn create_recent_call(cluster: &TestCluster, indexes: &[&Arc<IndexMetadata>]) -> SearchCall {
    let mut call = create_call(indexes);
    add_recent_filter(cluster, &mut call);
    call
}

async fn assert_recent_search(cluster: &TestCluster, indexes: &[&Arc<IndexMetadata>]) {
    let response = cluster.client.search(create_recent_call(cluster, indexes)).await.unwrap();
    assert!(response.failures.is_empty());
    assert_eq!(read_answer(&response), cluster.compute_answer(indexes));
}

/// Each index has one of four shards and is a range of its own. The first has all shards.
pub async fn create_set(cluster: &mut TestCluster, index_count: u16) -> Vec<Arc<IndexMetadata>> {
    let mut indexes = vec![create_index(0, &[0, 1, 2, 3])];
    indexes.extend((1..index_count).map(|number| create_index(number.into(), &[number % 4])));
    for index in &indexes {
        for shard in &index.shards {
            cluster.add_segment(index, shard.0, 10, Residence::OwnerAndStore).await;
        }
    }
    indexes
}

#[tokio::test(start_paused = true)]
async fn search_of_a_set_makes_one_call_per_partition_whatever_the_tier() {
    // The smaller set has too few indexes per shard, so the one owner's shards are one partition.
    for (index_count, partition_count) in [(70, 1), (140, 4)] {
        let mut cluster = TestCluster::start(30, SearcherConfig::default()).await;
        let indexes = create_set(&mut cluster, index_count).await;
        let indexes = Vec::from_iter(&indexes);
        assert_recent_search(&cluster, &indexes).await;
        let replaced = cluster.add_segment(indexes[5], 1, 10, Residence::Fresh).await;
        assert_recent_search(&cluster, &indexes).await;
        cluster.merge_segments(indexes[5], &[replaced]).await;
        let count_all = |cluster: &TestCluster| {
            ["PartitionSearchRequest", "SetViewRequest", "FetchRequest"]
                .map(|method| count_calls(cluster, method))
        };
        let earlier_counts = count_all(&cluster);
        assert_recent_search(&cluster, &indexes).await;
        for (count, earlier_count) in count_all(&cluster).into_iter().zip(earlier_counts) {
            assert!(count - earlier_count <= partition_count, "{count} calls after {earlier_count}");
        }
        assert!(count_calls(&cluster, "SetViewRequest") > 0);
        assert_eq!(count_calls(&cluster, "LeafRequest") + count_calls(&cluster, "KeyFilterRequest"), 0);
        let executed_counts = cluster.list_statuses(|status| status.executed_segment_count);
        assert!(executed_counts.iter().filter(|count| **count > 0).count() as u64 <= partition_count);
    }
}

#[tokio::test(start_paused = true)]
async fn unavailable_shard_fails_a_search_of_a_set_or_makes_it_partial() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let indexes = create_set(&mut cluster, 140).await;
    let indexes = Vec::from_iter(&indexes);
    assert_recent_search(&cluster, &indexes).await;
    cluster.owner.lock().shards.get_mut(&dunlin_core::ShardId(2)).unwrap().is_unavailable = true;
    let error = cluster.client.search(create_recent_call(&cluster, &indexes)).await.unwrap_err();
    assert!(error.message.contains("shard 2 of index"), "{error}");
    assert_eq!(count_calls(&cluster, "LeafRequest"), 0);
    let mut call = create_recent_call(&cluster, &indexes);
    call.options.allow_partial_results = true;
    let response = cluster.client.search(call).await.unwrap();
    assert_eq!(response.failures.len(), 36);
    assert!(response.failures.iter().all(|failure| failure.shard.0 == 2));
}

#[tokio::test(start_paused = true)]
async fn lookup_in_a_few_indexes_checks_them_as_a_set() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let indexes = create_set(&mut cluster, 10).await;
    let indexes = Vec::from_iter(&indexes);
    let source = cluster.compute_answer(&indexes).1.remove(0);
    let mut call = create_call(&indexes);
    call.request.query = create_term_query("trace", source.rsplit('"').nth(1).unwrap());
    let mut executed_counts = Vec::new();
    for _ in 0..2 {
        let response = cluster.client.search(call.clone()).await.unwrap();
        assert_eq!(read_answer(&response), Answer(1, vec![source.clone()]));
        executed_counts.push(cluster.sum_statuses(|status| status.executed_segment_count));
        cluster.sleep_millis(1_000).await;
    }
    // The key filters leave the second search one segment.
    assert_eq!(executed_counts, [13, 14]);
    assert!(cluster.owner.lock().view_requests.is_empty());
    // A new segment arrives with the check.
    cluster.owner.lock().sends_new_segments = true;
    cluster.add_segment(indexes[5], 1, 10, Residence::Fresh).await;
    let read_count = count_calls(&cluster, "ReadChunksRequest");
    assert_eq!(read_answer(&cluster.client.search(call).await.unwrap()).0, 1);
    assert_eq!(count_calls(&cluster, "ReadChunksRequest"), read_count);
}

#[tokio::test(start_paused = true)]
async fn lookup_in_a_large_index_calls_only_the_home_of_its_hit() {
    let (mut cluster, index) =
        (TestCluster::start(20, create_distributed_config()).await, create_index(1, &[1]));
    for _ in 0..12 {
        cluster.add_segment(&index, 1, 30_000, Residence::OwnerAndStore).await;
    }
    let source = cluster.compute_answer(&[&index]).1.remove(0);
    let mut call = create_call(&[&index]);
    call.request.query = create_term_query("trace", source.rsplit('"').nth(1).unwrap());
    let mut call_counts = Vec::new();
    for size in 1..=2 {
        // No result is cached for another size.
        call.request.size = size;
        let earlier_count = count_calls(&cluster, "LeafRequest");
        let response = cluster.client.search(call.clone()).await.unwrap();
        assert_eq!(read_answer(&response), Answer(1, vec![source.clone()]));
        call_counts.push(count_calls(&cluster, "LeafRequest") - earlier_count);
        cluster.sleep_millis(1_000).await;
    }
    // The first finds the partition without filters.
    assert!(call_counts[0] > 6 && call_counts[1] <= 2, "{call_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn cold_lookups_read_each_filter_from_the_store_once() {
    let config = SearcherConfig { warms_homes: false, ..create_distributed_config() };
    let (mut cluster, index) = (TestCluster::start(20, config).await, create_index(1, &[1]));
    for _ in 0..6 {
        cluster.add_segment(&index, 1, 100_000, Residence::StoreOnly).await;
    }
    let mut byte_counts = Vec::new();
    for number in 0..10 {
        let mut call = create_call(&[&index]);
        call.request.query = create_term_query("trace", &format!("abcdef{number:010x}"));
        assert_eq!(read_answer(&cluster.client.search(call).await.unwrap()).0, 0);
        cluster.sleep_millis(1_000).await;
        byte_counts.push(cluster.sum_statuses(|status| status.bytes_from_store));
    }
    // A filter has 2.5 bytes for each row.
    assert!(
        (1_500_000..2_000_000).contains(&byte_counts[0]) && byte_counts[9] == byte_counts[0],
        "{byte_counts:?}"
    );
}
