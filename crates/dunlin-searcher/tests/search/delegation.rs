//! Searchers that lack a search's bytes pass it to one that has them.

use std::sync::Arc;

use dunlin_core::SegmentId;
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::SearcherConfig;

use crate::cluster::*;
use crate::surge::search_from_all;

/// Three searchers serve one index, which has a new segment that none of them has loaded.
async fn start_with_new_segment(delegation_cost_bytes: u64) -> (TestCluster, Arc<IndexMetadata>, SegmentId) {
    let config = SearcherConfig { delegation_cost_bytes, result_cache_bytes: 0, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(3, config).await, create_index(1, &[1]));
    cluster.assign_to_all_searchers(&index);
    let segment = cluster.add_segment(&index, 1, 1_000, Residence::OwnerAndStore).await;
    (cluster, index, segment)
}

/// Searches once through each searcher. Returns the bytes that searchers have loaded from each other by the end.
async fn count_peer_bytes(cluster: &TestCluster, index: &Arc<IndexMetadata>) -> u64 {
    search_from_all(cluster, index, 1).await;
    cluster.sleep_millis(20).await;
    cluster.sum_statuses(|status| status.bytes_from_peers)
}

#[tokio::test(start_paused = true)]
async fn bytes_move_only_after_delegations_have_cost_as_much() {
    let (cluster, index, _) = start_with_new_segment(u64::MAX).await;
    let moved_bytes = count_peer_bytes(&cluster, &index).await;
    assert!(moved_bytes > 0);

    let (cluster, index, _) = start_with_new_segment(2_000).await;
    assert_eq!(count_peer_bytes(&cluster, &index).await, 0);
    let owner_bytes = cluster.owner.lock().served_bytes;
    for _ in 0..6 {
        count_peer_bytes(&cluster, &index).await;
    }
    assert_eq!(count_peer_bytes(&cluster, &index).await, moved_bytes);
    assert_eq!(cluster.owner.lock().served_bytes, owner_bytes);
}

#[tokio::test(start_paused = true)]
async fn delegated_search_sees_deletes_and_segments_that_the_parent_lacks() {
    let (mut cluster, index, segment) = start_with_new_segment(2_000).await;
    count_peer_bytes(&cluster, &index).await;
    cluster.delete_error(&index, segment);
    cluster.add_segment(&index, 1, 1_000, Residence::StoreOnly).await;
    cluster.add_segment(&index, 1, 1_000, Residence::Fresh).await;
    assert_eq!(count_peer_bytes(&cluster, &index).await, 0);
}

#[tokio::test(start_paused = true)]
async fn unresponsive_parent_costs_time_only() {
    let (mut cluster, index, _) = start_with_new_segment(2_000).await;
    count_peer_bytes(&cluster, &index).await;
    let owner_bytes = cluster.list_statuses(|status| status.bytes_from_owners);
    let parent_index = owner_bytes.iter().position(|byte_count| *byte_count > 0).unwrap();
    let address = cluster.get_searcher_node(parent_index).member.rpc_address.clone();
    cluster.network.isolate_address(&address);
    cluster.assert_search_from(&cluster.searchers[(parent_index + 1) % 3].get_client(), &[&index]).await;
    assert!(cluster.sum_statuses(|status| status.bytes_from_owners) > owner_bytes[parent_index]);
}
