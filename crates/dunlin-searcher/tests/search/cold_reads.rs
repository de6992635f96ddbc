//! The dependent rounds and the bytes of searches of old segments on a searcher with empty caches.

use std::sync::Arc;
use std::time::Duration;

use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;
use dunlin_store::LatencyProfile;

use crate::cluster::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// One searcher, and an index of day-old segments that each have several chunks and an identifier filter.
async fn start_with_old_segments(config: SearcherConfig) -> (TestCluster, Arc<IndexMetadata>) {
    let mut cluster = TestCluster::start(0, config).await;
    cluster.store_latency = LatencyProfile {
        minimum: ROUND_TRIP,
        maximum: ROUND_TRIP,
        stall_probability: 0.0,
        stall: Duration::ZERO,
    };
    cluster.add_searchers(1).await;
    cluster.sleep_millis(30_000).await;
    cluster.next_timestamp -= 86_400_000_000_000;
    let index = create_index(1, &[1]);
    for _ in 0..4 {
        cluster.add_segment(&index, 1, 40_000, Residence::StoreOnly).await;
    }
    (cluster, index)
}

/// The duration is on the paused clock.
fn count_rounds(duration: Duration) -> u128 {
    duration.as_millis() / ROUND_TRIP.as_millis()
}

#[tokio::test(start_paused = true)]
async fn filter_and_newest_hits_take_two_rounds() {
    let (cluster, index) = start_with_old_segments(SearcherConfig::default()).await;
    assert_eq!(count_rounds(cluster.assert_search(&[&index]).await), 2);
    assert_eq!(count_rounds(cluster.assert_search(&[&index]).await), 0);
}

#[tokio::test(start_paused = true)]
async fn identifier_lookup_takes_two_rounds() {
    let (mut cluster, index) = start_with_old_segments(SearcherConfig::default()).await;
    let source = cluster.compute_answer(&[&index]).1.remove(0);
    let mut call = create_call(&[&index]);
    call.request.query = create_term_query("trace", &source[source.len() - 18..source.len() - 2]);
    cluster.add_segment(&index, 1, 40_000, Residence::StoreOnly).await;
    let (response, duration) = cluster.measure(cluster.client.search(call)).await;
    assert_eq!((read_answer(&response.unwrap()), count_rounds(duration)), (Answer(1, vec![source]), 2));
}

#[tokio::test(start_paused = true)]
async fn scan_that_exceeds_a_round_reads_fewer_bytes() {
    let mut byte_counts = Vec::new();
    for old_round_bytes_per_core in [48 << 20, 1 << 10] {
        let config = SearcherConfig { old_round_bytes_per_core, ..SearcherConfig::default() };
        let (cluster, index) = start_with_old_segments(config).await;
        cluster.assert_search(&[&index]).await;
        byte_counts.push(cluster.sum_statuses(|status| status.bytes_from_store));
    }
    // The three older segments have no hit, so their timestamps and sequence numbers are left unread.
    assert!(byte_counts[1] + 3 * 40_000 < byte_counts[0], "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn lookups_read_a_recent_filter_with_one_request_however_many_partitions_they_need() {
    let config = SearcherConfig { warms_homes: false, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 200_000, Residence::StoreOnly).await;
    // The first reads are sent twice.
    let max_request_count = cluster.backend.get_request_count() + 8;
    let look_up_trace = async |number: u64| {
        let mut call = create_call(&[&index]);
        call.request.query =
            create_term_query("trace", &format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        assert_eq!(read_answer(&cluster.client.search(call).await.unwrap()).0, 0);
    };
    futures::future::join_all((1..5).map(look_up_trace)).await;
    let bytes_from_store = cluster.sum_statuses(|status| status.bytes_from_store);
    for number in 5..20 {
        look_up_trace(number).await;
    }
    assert!(cluster.backend.get_request_count() <= max_request_count);
    assert_eq!(cluster.sum_statuses(|status| status.bytes_from_store), bytes_from_store);
}

#[tokio::test(start_paused = true)]
async fn search_of_a_committed_segment_joins_no_load_that_only_its_owner_can_complete() {
    let (mut cluster, index) =
        (TestCluster::start(1, SearcherConfig::default()).await, create_index(1, &[1]));
    let segment = cluster.add_segment(&index, 1, 100, Residence::Fresh).await;
    cluster.owner.lock().ignores_chunk_requests = true;
    let search = cluster.client.search(create_call(&[&index]));
    assert!(cluster.environment.run_with_timeout(ROUND_TRIP, search).await.is_none());
    cluster.commit_segment(&index, segment).await;
    let duration = cluster.assert_search(&[&index]).await;
    assert!(duration < 10 * ROUND_TRIP, "{duration:?}");
}
