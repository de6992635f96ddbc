//! A searcher that lacks the row groups of its hits gets the rows from their owner.

use dunlin_searcher::SearcherConfig;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn row_group_is_loaded_only_after_its_fetches_have_repeated() {
    let config = SearcherConfig { warms_homes: false, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::OwnerAndStore).await;
    let mut counts = Vec::new();
    for _ in 0..18 {
        cluster.assert_search(&[&index]).await;
        cluster.sleep_millis(500).await;
        let owner = cluster.owner.lock();
        counts.push((owner.row_request_count, owner.served_bytes));
    }
    assert_eq!(counts[14], (15, counts[0].1));
    assert!(counts[15].1 > counts[0].1 + (128 << 10), "{counts:?}");
    assert_eq!(counts[17], counts[15]);
}

#[tokio::test(start_paused = true)]
async fn fetch_that_the_owner_declines_loads_its_chunks() {
    let config = SearcherConfig { min_owner_fetch_bytes: 1, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::StoreOnly).await;
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
        assert_eq!(cluster.owner.lock().row_request_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_that_the_owner_never_answers_loads_its_chunks() {
    let config = SearcherConfig { min_owner_fetch_bytes: 1, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::OwnerAndStore).await;
    cluster.owner.lock().ignores_row_requests = true;
    let (_, duration) = cluster.measure(cluster.assert_search(&[&index])).await;
    assert_eq!(cluster.owner.lock().row_request_count, 1);
    assert!((500..1_000).contains(&duration.as_millis()), "{duration:?}");
}

/// Returns the cached bytes after `search_count` searches for the newest hits, and the bytes of all segments.
async fn count_cached_bytes(config: SearcherConfig, search_count: usize) -> (u64, u64) {
    let (mut cluster, index) = (TestCluster::start(3, config).await, create_index(1, &[1]));
    for _ in 0..4 {
        cluster.add_segment(&index, 1, 70_000, Residence::OwnerAndStore).await;
    }
    for _ in 0..search_count {
        cluster.assert_search(&[&index]).await;
    }
    cluster.sleep_millis(5_000).await;
    let segment_bytes = cluster.owner.lock().cached_segments.values().map(|bytes| bytes.len() as u64).sum();
    (cluster.sum_statuses(|status| status.chunk_cache_memory_bytes), segment_bytes)
}

#[tokio::test(start_paused = true)]
async fn second_search_loads_one_whole_copy_if_it_fits() {
    let (searched_bytes, segment_bytes) = count_cached_bytes(SearcherConfig::default(), 1).await;
    assert!(searched_bytes < segment_bytes / 2, "{searched_bytes} of {segment_bytes}");
    let (cached_bytes, _) = count_cached_bytes(SearcherConfig::default(), 2).await;
    let expected_bytes = segment_bytes..segment_bytes * 21 / 20 + searched_bytes;
    assert!(expected_bytes.contains(&cached_bytes), "{cached_bytes} is not in {expected_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn home_loads_nothing_ahead_into_a_cache_that_its_searches_fill() {
    let (mut cluster, index) =
        (TestCluster::start(0, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.cache_bytes = 128 << 10;
    cluster.add_searchers(1).await;
    cluster.add_segment(&index, 1, 70_000, Residence::OwnerAndStore).await;
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
    }
    cluster.sleep_millis(5_000).await;
    // Only the footer, which lists the chunks.
    assert!(cluster.sum_statuses(|status| status.bytes_from_store) < 1 << 10);
}

#[tokio::test(start_paused = true)]
async fn cold_replica_reads_from_homes_instead_of_the_store() {
    let config = SearcherConfig { max_local_rows_per_core: 1_000, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(4, config).await, create_index(1, &[1]));
    for _ in 0..4 {
        cluster.add_segment(&index, 1, 70_000, Residence::StoreOnly).await;
    }
    cluster.assign_replicas(&index, [(0, dunlin_cluster::ReplicaState::Serving)]);
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
    }
    cluster.sleep_millis(5_000).await;
    let store_bytes = cluster.sum_statuses(|status| status.bytes_from_store);
    for searcher_index in 1..4 {
        cluster.assign_replicas(&index, [(searcher_index, dunlin_cluster::ReplicaState::Serving)]);
        cluster.assert_search(&[&index]).await;
    }
    assert_eq!(cluster.sum_statuses(|status| status.bytes_from_store), store_bytes);
}

#[tokio::test(start_paused = true)]
async fn new_small_segments_arrive_with_the_view() {
    let (mut cluster, index) =
        (TestCluster::start(1, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.owner.lock().sends_new_segments = true;
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    cluster.assert_search(&[&index]).await;
    let served_bytes = cluster.owner.lock().served_bytes;
    for _ in 0..5 {
        cluster.sleep_millis(4_000).await;
        cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
        cluster.assert_search(&[&index]).await;
    }
    assert_eq!(cluster.owner.lock().served_bytes, served_bytes);
}
