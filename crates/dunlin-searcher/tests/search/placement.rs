//! Which searchers run a search's segments, and how many requests that takes.

use dunlin_query::{Literal, Predicate, Query, RangeBound};
use dunlin_searcher::{SearchIndex, SearchTarget, SearcherConfig};

use crate::cluster::*;

fn count_nonzero(values: Vec<u64>) -> usize {
    values.into_iter().filter(|value| *value > 0).count()
}

#[tokio::test(start_paused = true)]
async fn small_indexes_of_a_range_run_on_one_searcher() {
    for (max_local_rows_per_core, expected_node_count) in [(300_000, 1), (99, 6)] {
        let mut cluster =
            TestCluster::start(6, SearcherConfig { max_local_rows_per_core, ..SearcherConfig::default() })
                .await;
        cluster.assignment.range_starts = Default::default();
        cluster.publish_state(dunlin_core::NodeId(0));
        let indexes: Vec<_> = (0..40).map(|number| create_index(number, &[1])).collect();
        for index in &indexes {
            cluster.add_segment(index, 1, 100, Residence::Fresh).await;
        }
        cluster.assert_search(&indexes.iter().collect::<Vec<_>>()).await;
        assert_eq!(
            count_nonzero(cluster.list_statuses(|status| status.executed_segment_count)),
            expected_node_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn root_reuses_the_results_of_its_leaves_until_a_delete() {
    let mut cluster = TestCluster::start(4, create_distributed_config()).await;
    let index = create_index(1, &[1]);
    let mut segments = Vec::new();
    for _ in 0..12 {
        segments.push(cluster.add_segment(&index, 1, 1_000, Residence::OwnerAndStore).await);
    }
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
    }
    let count_leaf_work = |cluster: &TestCluster| {
        cluster.sum_statuses(|status| match status.search_count {
            0 => status.executed_segment_count + status.result_cache_hit_count,
            _ => 0,
        })
    };
    let initial_count = count_leaf_work(&cluster);
    cluster.assert_search(&[&index]).await;
    assert!(initial_count > 0 && count_leaf_work(&cluster) == initial_count);
    for segment in segments {
        cluster.delete_error(&index, segment);
        cluster.assert_search(&[&index]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_shard_of_an_index_is_searched_on_a_view_of_its_replica() {
    let (mut cluster, index) =
        (TestCluster::start(4, SearcherConfig::default()).await, create_index(1, &[0, 1, 2, 3]));
    for shard in 0..4 {
        cluster.assign_replicas(
            &create_index(1, &[shard]),
            [(shard.into(), dunlin_cluster::ReplicaState::Serving)],
        );
        let segment = cluster.add_segment(&index, shard, 40, Residence::Fresh).await;
        cluster.delete_error(&index, segment);
    }
    let mut call = create_call(&[&index]);
    let start = cluster.environment.get_wall_time() - 3_600_000_000_000;
    let value = Literal {
        time_range: Some(dunlin_core::TimeRange { start, end: start }),
        ..Literal::from_text("now-1h")
    };
    let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
    let range =
        Query::from_predicate(dunlin_schema::TIMESTAMP_FIELD, Predicate::Range { lower, upper: None });
    call.target =
        SearchTarget::Indexes(vec![SearchIndex { metadata: index.clone(), filter: Some(range.into()) }]);
    let answer = read_answer(&cluster.client.search(call).await.unwrap());
    assert_eq!(cluster.list_statuses(|status| status.executed_segment_count), [1; 4]);
    let shard_counts: Vec<_> =
        cluster.owner.lock().view_requests.iter().map(|request| request.shards.len()).collect();
    assert_eq!(shard_counts, [1; 4]);
    assert_eq!(answer, read_answer(&cluster.client.search(create_call(&[&index])).await.unwrap()));
    cluster.assert_search(&[&index]).await;
}

#[tokio::test(start_paused = true)]
async fn refused_leaf_of_a_long_range_runs_on_no_cold_searcher() {
    let (mut cluster, index) =
        (TestCluster::start(1, create_distributed_config()).await, create_index(1, &[1]));
    cluster.config.scheduler.max_admitted_searches = 0;
    cluster.add_searchers(1).await;
    cluster.assign_replicas(&index, [(0, dunlin_cluster::ReplicaState::Serving)]);
    for _ in 0..12 {
        cluster.add_segment(&index, 1, 1_000, Residence::OwnerAndStore).await;
    }
    let error = cluster.client.search(create_call(&[&index])).await.err().unwrap();
    assert_eq!(error.kind, dunlin_core::ErrorKind::Overloaded);
    assert!(cluster.sum_statuses(|status| status.executed_segment_count) < 12);
}
