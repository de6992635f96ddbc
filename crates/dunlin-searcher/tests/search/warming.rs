//! Homes load the aged segments of the last hour, which their owner has evicted, before a search needs them.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::ReplicaState::{Draining, Loading, Serving, Standby};
use dunlin_core::Timestamp;
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;
use dunlin_store::LatencyProfile;

use crate::cluster::*;

const MINUTE: Timestamp = 60_000_000_000;
/// The least latency of the store.
const STORE_LATENCY: Duration = Duration::from_millis(50);

/// The first of two searchers serves an index of three large segments that only the store has. One count has covered them.
async fn start_cluster(
    age: Timestamp,
    cache_bytes: u64,
    disk_cache_bytes: u64,
) -> (TestCluster, Arc<IndexMetadata>) {
    let config = SearcherConfig { max_local_rows_per_core: 1_000_000, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(0, config).await, create_index(1, &[1]));
    (cluster.cache_bytes, cluster.disk_cache_bytes) = (cache_bytes, disk_cache_bytes);
    cluster.add_searchers(2).await;
    cluster.assign_replicas(&index, [(0, Serving)]);
    cluster.next_timestamp = cluster.environment.get_wall_time() - age;
    for _ in 0..3 {
        cluster.add_segment(&index, 1, 110_000, Residence::StoreOnly).await;
    }
    let mut call = create_call(&[&index]);
    call.request.size = 0;
    cluster.client.search(call).await.unwrap();
    cluster.sleep_millis(5_000).await;
    (cluster, index)
}

#[tokio::test(start_paused = true)]
async fn first_search_warms_only_aged_segments() {
    for (age, is_warmed) in [(55 * MINUTE, true), (10 * MINUTE, false)] {
        let (cluster, index) = start_cluster(age, 64 << 20, 0).await;
        assert_eq!(cluster.assert_search(&[&index]).await < STORE_LATENCY, is_warmed);
    }
}

#[tokio::test(start_paused = true)]
async fn segments_that_exceed_the_memory_share_are_warmed_on_disk() {
    for (disk_cache_bytes, is_warmed) in [(1 << 30, true), (0, false)] {
        let (cluster, index) = start_cluster(55 * MINUTE, 256 << 10, disk_cache_bytes).await;
        let disk_bytes = cluster.sum_statuses(|status| status.chunk_cache_disk_bytes);
        assert_eq!(disk_bytes > 3 << 20, is_warmed, "{disk_bytes}");
        assert_eq!(cluster.assert_search(&[&index]).await < STORE_LATENCY, is_warmed);
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_of_a_home_loads_aged_segments_from_it() {
    let (mut cluster, index) = start_cluster(55 * MINUTE, 64 << 20, 0).await;
    cluster.assign_replicas(&index, [(0, Draining), (1, Loading)]);
    cluster.sleep_millis(3_000).await;
    cluster.assign_replicas(&index, [(1, Serving)]);
    assert!(cluster.assert_search(&[&index]).await < STORE_LATENCY);
    assert_eq!(cluster.list_statuses(|status| status.bytes_from_store)[1], 0);
}

#[tokio::test(start_paused = true)]
async fn home_that_lacks_room_for_whole_segments_keeps_their_searched_columns_and_then_loads_nothing() {
    // The segments have about 4 MB, of which most are identifiers.
    let (cluster, index) = start_cluster(55 * MINUTE, 2 << 20, 0).await;
    let mut call = create_call(&[&index]);
    call.request.size = 0;
    // Concurrent loads overfill the cache once, and the next check restores the columns.
    cluster.sleep_millis(30_000).await;
    let store_bytes = cluster.sum_statuses(|status| status.bytes_from_store);
    for level in ["info", "error", "debug", "fatal"] {
        call.request.query = create_term_query("level", level);
        cluster.client.search(call.clone()).await.unwrap();
        cluster.sleep_millis(70_000).await;
    }
    assert_eq!(cluster.sum_statuses(|status| status.bytes_from_store), store_bytes);
}

#[tokio::test(start_paused = true)]
async fn segment_of_a_few_chunks_needs_its_owner_no_more_once_it_is_warmed() {
    let (mut cluster, index) =
        (TestCluster::start(1, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.next_timestamp = cluster.environment.get_wall_time() - 10 * MINUTE;
    cluster.add_segment(&index, 1, 30_000, Residence::OwnerAndStore).await;
    let mut call = create_call(&[&index]);
    call.request.size = 0;
    for _ in 0..2 {
        cluster.client.search(call.clone()).await.unwrap();
    }
    cluster.sleep_millis(3_000).await;
    let served_bytes = cluster.owner.lock().served_bytes;
    cluster.assert_search(&[&index]).await;
    let owner = cluster.owner.lock();
    assert!(owner.cached_segments.values().all(|bytes| bytes.len() < 1 << 20));
    assert_eq!((owner.served_bytes, owner.row_request_count), (served_bytes, 0));
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_its_columns_while_its_cache_turns_over() {
    for is_standby in [true, false] {
        let config = SearcherConfig { min_distributed_segment_rows: u32::MAX, ..SearcherConfig::default() };
        let mut cluster = TestCluster::start(0, config).await;
        cluster.cache_bytes = 3 << 20;
        cluster.add_searchers(2).await;
        let indexes = [1, 2, 3, 4].map(|number| create_index(number, &[1]));
        cluster.next_timestamp = cluster.environment.get_wall_time() - 50 * MINUTE;
        for index in &indexes {
            cluster.assign_replicas(index, [(0, Serving)]);
            cluster.add_segment(index, 1, 110_000, Residence::StoreOnly).await;
        }
        let search_index = async |cluster: &TestCluster, index| {
            let mut call = create_call(&[index]);
            call.request.size = 0;
            cluster.client.search(call).await.unwrap();
            cluster.sleep_millis(30_000).await;
        };
        let [index, other_indexes @ ..] = &indexes;
        search_index(&cluster, index).await;
        cluster.assign_replicas(index, [(1, Serving)].into_iter().chain(is_standby.then_some((0, Standby))));
        cluster.sleep_millis(400_000).await;
        for other_index in other_indexes {
            search_index(&cluster, other_index).await;
        }
        search_index(&cluster, index).await;
        cluster.assign_replicas(index, [(1, Draining), (0, Loading)]);
        cluster.sleep_millis(3_000).await;
        let copied_bytes = cluster.list_statuses(|status| status.bytes_from_peers)[0];
        assert_eq!(copied_bytes == 0, is_standby, "{copied_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn standby_with_a_disk_leaves_the_memory_to_the_units_that_its_searcher_serves() {
    let config = SearcherConfig { min_distributed_segment_rows: u32::MAX, ..SearcherConfig::default() };
    let mut cluster = TestCluster::start(0, config).await;
    (cluster.cache_bytes, cluster.disk_cache_bytes) = (3 << 20, 1 << 30);
    cluster.add_searchers(2).await;
    let indexes = [1, 2, 3, 4, 5].map(|number| create_index(number, &[1]));
    cluster.next_timestamp = cluster.environment.get_wall_time() - 50 * MINUTE;
    for index in &indexes {
        cluster.assign_replicas(index, [(0, Serving)]);
        cluster.add_segment(index, 1, 110_000, Residence::StoreOnly).await;
    }
    let [moved_index, served_indexes @ ..] = &indexes;
    cluster.assert_search(&[moved_index]).await;
    cluster.sleep_millis(5_000).await;
    cluster.assign_replicas(moved_index, [(1, Serving), (0, Standby)]);
    for index in served_indexes {
        cluster.sleep_millis(50_000).await;
        cluster.assert_search(&[index]).await;
    }
    cluster.sleep_millis(5_000).await;
    let segments = cluster.owner.lock().shards[&moved_index.shards[0]].history[&moved_index.uuid][0].clone();
    assert!(segments.iter().all(|(id, entry)| !cluster.caches[0].is_in_memory(*id, entry.summary.footer)));
    cluster.assign_replicas(moved_index, [(0, Serving)]);
    assert!(cluster.assert_search(&[moved_index]).await < STORE_LATENCY);
}

#[tokio::test(start_paused = true)]
async fn standby_in_another_zone_is_warm_when_the_serving_zone_is_lost() {
    for (standby_zone, is_warm) in [("other", true), ("origin", false)] {
        let (mut cluster, index) = start_cluster(55 * MINUTE, 64 << 20, 0).await;
        for (searcher_index, zone) in ["origin", standby_zone].into_iter().enumerate() {
            cluster.get_searcher_node(searcher_index).member.zone = dunlin_cluster::Zone::new(zone);
        }
        cluster.assign_replicas(&index, [(0, Serving), (1, Standby)]);
        cluster.sleep_millis(5_000).await;
        assert_eq!(cluster.list_statuses(|status| status.bytes_from_peers)[1], 0);
        cluster.nodes.remove(2).server.stop();
        cluster.publish_state(dunlin_core::NodeId(0));
        let mut call = create_call(&[&index]);
        call.request.size = 0;
        let (response, duration) = cluster.measure(cluster.client.search(call)).await;
        assert_eq!(response.unwrap().result.total.unwrap().value, cluster.compute_answer(&[&index]).0);
        assert_eq!(duration < STORE_LATENCY, is_warm, "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn home_warms_more_slowly_while_the_store_is_slow() {
    for (latency_millis, is_slowed) in [(300, false), (600, true)] {
        let config = SearcherConfig { max_local_rows_per_core: 1_000_000, ..SearcherConfig::default() };
        let (mut cluster, index) = (TestCluster::start(0, config).await, create_index(1, &[1]));
        let latency = Duration::from_millis(latency_millis);
        cluster.store_latency = LatencyProfile {
            minimum: latency,
            maximum: latency,
            stall_probability: 0.0,
            stall: Duration::ZERO,
        };
        cluster.add_searchers(1).await;
        cluster.next_timestamp = cluster.environment.get_wall_time() - 55 * MINUTE;
        for _ in 0..20 {
            cluster.add_segment(&index, 1, 50_000, Residence::StoreOnly).await;
        }
        let mut call = create_call(&[&index]);
        call.request.size = 0;
        cluster.client.search(call).await.unwrap();
        let mut byte_counts = Vec::new();
        for _ in 0..120 {
            cluster.sleep_millis(latency_millis).await;
            byte_counts.push(cluster.sum_statuses(|status| status.bytes_from_store));
        }
        let round_count = byte_counts.partition_point(|byte_count| *byte_count < byte_counts[119]);
        assert!(byte_counts[119] > 10 << 20 && round_count < 100, "{byte_counts:?}");
        assert_eq!(round_count > 4, is_slowed, "{round_count} round trips");
    }
}
