//! What the store and the owner see when many searchers want the same bytes.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::MemberStatus;
use dunlin_core::{NodeId, ShardId};
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;
use futures::future::join_all;

use crate::cluster::*;

/// Sends `search_count` searches through every searcher, all at once.
pub async fn search_from_all(cluster: &TestCluster, index: &Arc<IndexMetadata>, search_count: usize) {
    let clients = cluster.searchers.iter().flat_map(|searcher| vec![searcher.get_client(); search_count]);
    join_all(clients.map(async |client| cluster.assert_search_from(&client, &[index]).await)).await;
}

/// Searches until every searcher is a root of `index`.
pub async fn make_index_hot(cluster: &TestCluster, index: &Arc<IndexMetadata>) {
    // On the paused clock a search has only its fixed cost, so it takes about 10,000 a second to fill three cells.
    for _ in 0..200 {
        search_from_all(cluster, index, 40).await;
        cluster.sleep_millis(80).await;
        if cluster.list_statuses(|status| status.search_count).iter().all(|count| *count >= 80) {
            return;
        }
    }
    panic!("the index did not spread: {:?}", cluster.list_statuses(|status| status.search_count));
}

#[tokio::test(start_paused = true)]
async fn origin_serves_each_hot_byte_once() {
    let mut origin_bytes = Vec::new();
    for use_single_ring in [false, true] {
        let mut cluster =
            TestCluster::start(24, SearcherConfig { use_single_ring, ..SearcherConfig::default() }).await;
        let index = create_index(1, &[1]);
        make_index_hot(&cluster, &index).await;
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
async fn draining_searcher_gives_up_its_indexes_gradually() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let indexes: Vec<_> = (0..60).map(|number| create_index(number, &[1])).collect();
    for index in &indexes {
        cluster.add_segment(index, 1, 100, Residence::StoreOnly).await;
        cluster.assert_search(&[index]).await;
    }
    cluster.get_searcher_node(0).member.status = MemberStatus::Draining;
    cluster.publish_state(NodeId(0));
    let mut search_counts = vec![cluster.list_statuses(|status| status.search_count)[0]];
    for _ in 0..3 {
        for index in &indexes {
            cluster.assert_search(&[index]).await;
        }
        search_counts.push(cluster.list_statuses(|status| status.search_count)[0]);
        cluster.sleep_millis(6_500).await;
    }
    let added_counts: Vec<_> = search_counts.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(
        added_counts[0] > added_counts[1] && added_counts[1] > 0 && added_counts[2] == 0,
        "{added_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn owner_sees_a_bounded_rate_of_checks() {
    // At 1,000 checks a second, 24 searchers are too many to each ask the owner.
    let config = SearcherConfig { owner_checks_per_second: 1_000, ..SearcherConfig::default() };
    let mut cluster = TestCluster::start(24, config).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    make_index_hot(&cluster, &index).await;
    cluster.owner.lock().view_requests.clear();
    cluster.owner.lock().request_interval = Duration::from_secs(1);
    let search_after_delay = async |delay| {
        cluster.sleep_millis(delay).await;
        cluster.measure(search_from_all(&cluster, &index, 1)).await.1
    };
    let durations = join_all((0..500).map(search_after_delay)).await;
    assert!(durations.into_iter().all(|duration| duration <= Duration::from_millis(30)));
    let request_count = cluster.owner.lock().view_requests.len();
    assert!(request_count <= 1_200, "{request_count} checks for 12,000 searches in 0.5 s");
}

#[tokio::test(start_paused = true)]
async fn searchers_that_disagree_about_the_tree_do_not_deadlock() {
    let mut cluster = TestCluster::start(16, create_distributed_config()).await;
    let index = create_index(1, &[1]);
    make_index_hot(&cluster, &index).await;
    // Each searcher gets a state in which the cells differ and another node is draining.
    let mut states = Vec::new();
    for searcher_index in 0..16 {
        for (number, node) in cluster.nodes[2..].iter_mut().enumerate() {
            node.member.cell = Some(dunlin_cluster::CellId(((number + searcher_index) / 4 % 4) as u32));
            node.member.status = if number == (searcher_index + 5) % 16 {
                MemberStatus::Draining
            } else {
                MemberStatus::Ready
            };
        }
        cluster.publish_state(NodeId(0));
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
    for (config, row_count) in [(SearcherConfig::default(), 500), (create_distributed_config(), 3_000)] {
        let mut cluster = TestCluster::start(4, config).await;
        let index = create_index(1, &[1]);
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
