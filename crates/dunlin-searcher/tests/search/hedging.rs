//! A late call is also sent to a second replica.

use std::time::Duration;

use dunlin_cluster::ReplicaState;
use dunlin_core::TimeRange;
use dunlin_query::{Literal, Predicate, Query, RangeBound};
use dunlin_searcher::{SearchTarget, SearcherConfig};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn stalled_leaf_delays_a_search_by_10_ms_however_long_earlier_stalls_were() {
    let config = SearcherConfig { result_cache_bytes: 0, ..SearcherConfig::default() };
    let mut cluster = TestCluster::start(3, config).await;
    let (first, second) = (create_index(1, &[1]), create_index(2, &[1]));
    cluster.assign_replicas(&first, [(0, ReplicaState::Serving)]);
    for index in [&second, &first] {
        cluster.add_segment(index, 1, 200, Residence::OwnerAndStore).await;
    }
    for searcher_index in [1, 2] {
        cluster.assign_replicas(&second, [(searcher_index, ReplicaState::Serving)]);
        cluster.assert_search(&[&second]).await;
    }
    cluster.assign_replicas(&second, [1, 2].map(|searcher_index| (searcher_index, ReplicaState::Serving)));
    let start = cluster.environment.get_wall_time() - 3_600_000_000_000;
    let value = Literal { time_range: Some(TimeRange { start, end: start }), ..Literal::from_text("now-1h") };
    let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
    let range =
        Query::from_predicate(dunlin_schema::TIMESTAMP_FIELD, Predicate::Range { lower, upper: None });
    let run_search = async || {
        let mut call = create_call(&[&first, &second]);
        if let SearchTarget::Indexes(indexes) = &mut call.target {
            indexes.iter_mut().for_each(|index| index.filter = Some(range.clone().into()));
        }
        let (response, duration) = cluster.measure(cluster.searchers[0].get_client().search(call)).await;
        assert_eq!(read_answer(&response.unwrap()), cluster.compute_answer(&[&first, &second]));
        duration
    };
    for _ in 0..500 {
        run_search().await;
    }
    let mut durations = Vec::new();
    for node_index in [3, 4, 3, 4] {
        let idle_duration = run_search().await;
        cluster.network.isolate_address(&cluster.nodes[node_index].member.rpc_address);
        durations.push(run_search().await.saturating_sub(idle_duration));
        cluster.environment.sleep(Duration::from_millis(500)).await;
        cluster.network.restore_links();
        cluster.environment.sleep(Duration::from_secs(3)).await;
    }
    let max_duration = *durations.iter().max().unwrap();
    assert!((8..=15).contains(&max_duration.as_millis()), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn replica_gets_fresh_chunks_from_the_owner_if_its_parent_stalls() {
    let (mut cluster, index) =
        (TestCluster::start(2, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.assign_to_all_searchers(&index);
    // Each segment orders the replicas differently.
    for _ in 0..8 {
        cluster.add_segment(&index, 1, 100, Residence::Fresh).await;
    }
    cluster.network.isolate_address(&cluster.nodes[3].member.rpc_address);
    let search = cluster.searchers[0].get_client();
    let (response, duration) = cluster.measure(search.search(create_call(&[&index]))).await;
    assert_eq!(read_answer(&response.unwrap()), cluster.compute_answer(&[&index]));
    assert!(duration < Duration::from_millis(50), "{duration:?}");
}
