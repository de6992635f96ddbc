//! What the store and the owner see when many searchers want the same bytes.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::ReplicaState;
use dunlin_core::ShardId;
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;
use futures::future::join_all;

use crate::cluster::*;
use crate::owner::OwnerState;

/// Sends `search_count` searches through every searcher, all at once.
pub async fn search_from_all(cluster: &TestCluster, index: &Arc<IndexMetadata>, search_count: usize) {
    let clients = cluster.searchers.iter().flat_map(|searcher| vec![searcher.get_client(); search_count]);
    join_all(clients.map(async |client| cluster.assert_search_from(&client, &[index]).await)).await;
}

#[tokio::test(start_paused = true)]
async fn origin_serves_each_hot_byte_once() {
    let mut origin_bytes = Vec::new();
    for searcher_count in [1, 24] {
        let mut cluster = TestCluster::start(searcher_count, SearcherConfig::default()).await;
        let index = create_index(1, &[1]);
        cluster.assign_to_all_searchers(&index);
        cluster.sleep_millis(1_000).await;
        cluster.add_segment(&index, 1, 500, Residence::StoreOnly).await;
        let fresh = cluster.add_segment(&index, 1, 50, Residence::Fresh).await;
        search_from_all(&cluster, &index, 2).await;
        assert!(
            cluster.list_statuses(|status| status.chunk_cache_memory_bytes).iter().all(|bytes| *bytes > 0)
        );
        let owner = cluster.owner.lock();
        assert!(owner.served_bytes <= owner.cached_segments[&fresh].len());
        let store_bytes = cluster.list_statuses(|status| status.bytes_from_store);
        assert_eq!(store_bytes.iter().filter(|byte_count| **byte_count > 0).count(), 1);
        origin_bytes.push(cluster.sum_statuses(|status| status.bytes_from_store));
    }
    assert_eq!(origin_bytes[0], origin_bytes[1]);
}

#[tokio::test(start_paused = true)]
async fn new_replica_loads_from_its_sibling_before_it_serves() {
    let (mut cluster, index) =
        (TestCluster::start(2, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.assign_replicas(&index, [(0, ReplicaState::Serving)]);
    cluster.add_segment(&index, 1, 5_000, Residence::StoreOnly).await;
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
    }
    cluster.assign_replicas(&index, [(0, ReplicaState::Draining), (1, ReplicaState::Loading)]);
    search_from_all(&cluster, &index, 2).await;
    cluster.sleep_millis(200).await;
    assert_eq!(cluster.list_statuses(|status| status.search_count), [6, 0]);
    cluster.assign_replicas(&index, [(1, ReplicaState::Serving)]);
    cluster.assert_search(&[&index]).await;
    let status = cluster.searchers[1].get_status();
    assert_eq!((status.search_count, status.bytes_from_store), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn owner_that_grants_leases_sees_a_bounded_rate_of_checks() {
    check_bounded_check_rate(|owner| owner.grants_read_leases = true).await;
}

#[tokio::test(start_paused = true)]
async fn owner_that_grants_no_leases_sees_a_bounded_rate_of_checks() {
    check_bounded_check_rate(|owner| owner.request_interval = Duration::from_secs(1)).await;
}

async fn check_bounded_check_rate(configure_owner: fn(&mut OwnerState)) {
    let mut cluster = TestCluster::start(24, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    cluster.assign_to_all_searchers(&index);
    cluster.owner.lock().view_requests.clear();
    configure_owner(&mut cluster.owner.lock());
    let search_after_delay = async |delay| {
        cluster.sleep_millis(delay).await;
        cluster.measure(search_from_all(&cluster, &index, 1)).await.1
    };
    let durations = join_all((0..500).map(search_after_delay)).await;
    assert!(durations.into_iter().all(|duration| duration <= Duration::from_millis(30)));
    let owner = cluster.owner.lock();
    let request_count = owner.view_requests.len() + owner.lease_request_count;
    assert!(request_count <= 1_200, "{request_count} checks for 12,000 searches in 0.5 s");
}

#[tokio::test(start_paused = true)]
async fn searchers_that_disagree_about_the_tree_do_not_deadlock() {
    let mut cluster = TestCluster::start(16, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.assign_to_all_searchers(&index);
    // Each searcher gets a state in which it is loading, and so is below the others.
    let mut states = Vec::new();
    for searcher_index in 0..16 {
        let get_state =
            |number| if number == searcher_index { ReplicaState::Loading } else { ReplicaState::Serving };
        cluster.assign_replicas(&index, (0..16).map(|number| (number, get_state(number))));
        states.push(cluster.nodes[0].membership.get_state());
    }
    for (node, state) in cluster.nodes[2..].iter().zip(states) {
        node.membership.replace_state(Arc::unwrap_or_clone(state));
    }
    for _ in 0..8 {
        cluster.add_segment(&index, 1, 1_000, Residence::StoreOnly).await;
    }
    let (_, duration) = cluster.measure(search_from_all(&cluster, &index, 2)).await;
    assert!(duration < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn announced_segment_is_loaded_before_it_is_searched() {
    let large_unit_config =
        SearcherConfig { max_unit_rows_per_core: u64::MAX, ..create_distributed_config() };
    for (config, row_count) in [(SearcherConfig::default(), 500), (large_unit_config, 3_000)] {
        let mut cluster = TestCluster::start(4, config).await;
        let index = create_index(1, &[1]);
        cluster.assign_replicas(&index, [(0, ReplicaState::Serving)]);
        let mut segments = Vec::new();
        for _ in 0..3 {
            segments.push(cluster.add_segment(&index, 1, row_count, Residence::Fresh).await);
        }
        cluster.assert_search(&[&index]).await;
        cluster.merge_segments(&index, &segments).await;
        // Takes the merge back, and only announces its output.
        let merged_list = {
            let mut owner = cluster.owner.lock();
            let shard = owner.shards.get_mut(&ShardId(1)).unwrap();
            let merged_list = shard.history.get_mut(&index.uuid).unwrap().pop().unwrap();
            shard.announced = merged_list.values().cloned().collect();
            merged_list
        };
        let input_bytes = cluster.owner.lock().served_bytes;
        cluster.assert_search(&[&index]).await;
        cluster.sleep_millis(100).await;
        let prefetched_bytes = cluster.owner.lock().served_bytes;
        assert!(prefetched_bytes > input_bytes);
        let publish_merge = |segments: &mut _| *segments = merged_list;
        cluster.owner.lock().shards.get_mut(&ShardId(1)).unwrap().update_segments(index.uuid, publish_merge);
        cluster.assert_search(&[&index]).await;
        assert_eq!(cluster.owner.lock().served_bytes, prefetched_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_segments_leave_the_cache() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    let mut segments = Vec::new();
    for _ in 0..3 {
        segments.push(cluster.add_segment(&index, 1, 100, Residence::Fresh).await);
    }
    cluster.assert_search(&[&index]).await;
    let input_bytes = cluster.sum_statuses(|status| status.chunk_cache_memory_bytes);
    cluster.merge_segments(&index, &segments).await;
    cluster.assert_search(&[&index]).await;
    let total_bytes = cluster.sum_statuses(|status| status.chunk_cache_memory_bytes);
    cluster.sleep_millis(10_000).await;
    assert_eq!(cluster.sum_statuses(|status| status.chunk_cache_memory_bytes), total_bytes - input_bytes);
    assert!(input_bytes > 0 && total_bytes > input_bytes);
}
