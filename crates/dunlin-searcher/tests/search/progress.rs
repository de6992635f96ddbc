//! Progress reports and profiles of searches that span several searchers.

use std::sync::Arc;
use std::time::Duration;

use dunlin_protocol::IndexMetadata;
use dunlin_searcher::{ProgressReceiver, ProgressReport};
use dunlin_store::LatencyProfile;
use parking_lot::Mutex;

use crate::cluster::*;

const SEGMENT_COUNT: u64 = 40;
const SEGMENT_ROW_COUNT: u64 = 1_000;

/// Three searchers, and day-old segments in a slow store.
async fn start_with_old_segments() -> (TestCluster, Arc<IndexMetadata>) {
    let mut cluster = TestCluster::start(0, create_distributed_config()).await;
    let latency = Duration::from_millis(200);
    cluster.store_latency =
        LatencyProfile { minimum: latency, maximum: latency, stall_probability: 0.0, stall: Duration::ZERO };
    cluster.add_searchers(3).await;
    cluster.next_timestamp -= 86_400_000_000_000;
    let index = create_index(1, &[1]);
    for _ in 0..SEGMENT_COUNT {
        cluster.add_segment(&index, 1, SEGMENT_ROW_COUNT as _, Residence::StoreOnly).await;
    }
    (cluster, index)
}

#[tokio::test(start_paused = true)]
async fn reports_have_growing_lower_bounds_and_do_not_change_the_result() {
    let (cluster, index) = start_with_old_segments().await;
    let (reports, server) = (Arc::new(Mutex::new(Vec::new())), &cluster.nodes[1].server);
    let received = reports.clone();
    server.register_handler(move |report: ProgressReport| {
        received.lock().push(report);
        std::future::ready(Ok(()))
    });
    let mut call = create_call(&[&index]);
    call.options.progress_receiver =
        Some(Box::new(ProgressReceiver { address: server.get_address().clone(), search_number: 7 }));
    let answer = read_answer(&cluster.client.search(call).await.unwrap());
    assert_eq!(answer, cluster.compute_answer(&[&index]));
    let reports = reports.lock();
    let counts =
        reports.iter().map(|report| (report.progress.completed_segments, report.progress.total_segments));
    assert_eq!(Vec::from_iter(counts), [(8, SEGMENT_COUNT), (24, SEGMENT_COUNT)]);
    let mut previous_total = 0;
    for report in &*reports {
        let result = &report.response.as_ref().unwrap().result;
        let total = result.total.unwrap();
        assert!(result.hits.is_empty() && total.is_lower_bound);
        assert!(previous_total < total.value && total.value < answer.0);
        previous_total = total.value;
    }
}

#[tokio::test(start_paused = true)]
async fn profile_counts_each_row_of_every_leaf_once() {
    let (cluster, index) = start_with_old_segments().await;
    let mut call = create_call(&[&index]);
    call.options.is_profiled = true;
    let cold = cluster.client.search(call.clone()).await.unwrap().profile.unwrap().read_counts;
    assert_eq!(
        (cold.searched_segment_count, cold.row_count),
        (SEGMENT_COUNT, SEGMENT_COUNT * SEGMENT_ROW_COUNT)
    );
    assert!(cold.read_bytes > 0 && cold.loaded_bytes >= cold.read_bytes && cold.cached_result_count == 0);
    cluster.client.search(call.clone()).await.unwrap();
    let warm = cluster.client.search(call).await.unwrap().profile.unwrap().read_counts;
    assert!(warm.loaded_bytes == 0 && warm.cached_result_count > 0, "{warm:?}");
}
