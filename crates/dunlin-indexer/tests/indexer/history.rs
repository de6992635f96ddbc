//! A new owner serves before it has loaded the manifest pages of old segments.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::ShardId;
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::{
    GetRequest, IndexChange, IndexMetadata, ShardStatusRequest, ShardViewRequest, ViewRequirement,
};

use crate::harness::*;

const SEGMENT_COUNT: usize = 60;
const SHARD: ShardId = ShardId(1);
/// Its varint encoding is found in each of the index's manifest entries.
const UUID: u64 = 0x0abc_def1;
const ENCODED_UUID: [u8; 4] = [0xf1, 0xbd, 0xf3, 0x55];

fn is_head_write(method: Method, key: &str) -> bool {
    method == Method::Put && key.ends_with("/00001/head")
}

/// Commits `SEGMENT_COUNT` one-row segments. Returns the keys and the bytes of a page that holds only segments.
async fn write_history(retention_seconds: Option<u64>) -> (Cluster, Arc<IndexMetadata>, Vec<String>, Bytes) {
    let cluster = Cluster::start(1, 1, IndexerConfig { max_merge_bytes: 16, ..create_short_config() }).await;
    let index = Arc::new(IndexMetadata { retention_seconds, ..Arc::unwrap_or_clone(create_index(UUID, 1)) });
    for number in 0..SEGMENT_COUNT {
        cluster.write_document(&index, create_put(&number.to_string(), "{}")).await.unwrap();
        cluster.list_documents(&index).await;
    }
    cluster.sleep_seconds(8.0).await;
    let mut pages = Vec::new();
    for key in cluster.verify_bucket().await.referenced_keys {
        let bytes = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
        let uuid_offset = bytes.windows(4).position(|window| window == ENCODED_UUID);
        if bytes.starts_with(b"DLMP") {
            let name = key.rsplit('/').next().unwrap().to_owned();
            pages.push(((uuid_offset, std::cmp::Reverse(name)), key, bytes));
        }
    }
    // The first page starts with the index's own entry, in which the UUID comes earlier than in a segment's.
    // The last page ends with the sender's entry, and is the newest.
    let (.., bytes) = pages.iter().max().unwrap().clone();
    let keys = pages.into_iter().filter(|page| page.2 == bytes).map(|page| page.1).collect();
    (cluster, index, keys, bytes)
}

/// Later operations stay in the log, for the successor to replay.
fn stop_commits(cluster: &Cluster) {
    cluster.get_node(0).backend.set_rule(|method, key| is_head_write(method, key).then_some(Fault::Lose));
}

/// Returns the successor, which cannot read `page_keys`, once it has acknowledged one line of `recent_index`.
async fn fail_over_without_page(
    cluster: &Cluster,
    page_keys: Vec<String>,
    recent_index: &Arc<IndexMetadata>,
) -> usize {
    cluster.kill_node(0);
    let successor = cluster.start_node().await;
    cluster
        .get_node(successor)
        .backend
        .set_rule(move |_, key| page_keys.contains(&key.to_owned()).then_some(Fault::Lose));
    cluster.assign_all_shards(successor);
    cluster.write_documents(recent_index, &create_lines(0..1)).await;
    successor
}

async fn is_pending(cluster: &Cluster, request: impl Future) -> bool {
    cluster.environment.run_with_timeout(Duration::from_secs(3), request).await.is_none()
}

fn create_recent_request(cluster: &Cluster, index: &IndexMetadata) -> ShardViewRequest {
    let mut request = create_view_request(index, ViewRequirement::Acknowledged);
    request.indexes[0].start_time = cluster.environment.get_wall_time();
    request
}

#[tokio::test(start_paused = true)]
async fn serves_recent_data_while_everything_that_needs_history_waits() {
    let (cluster, index, page_keys, _) = write_history(None).await;
    let recent_index = create_index(2, 1);
    let recent_request = create_recent_request(&cluster, &recent_index);
    stop_commits(&cluster);
    let deletes: Vec<_> =
        (0..SEGMENT_COUNT).step_by(2).map(|number| create_delete(&number.to_string())).collect();
    cluster.write_documents(&index, &deletes).await;
    let expected = cluster.list_documents(&index).await;
    assert_eq!(expected.len(), SEGMENT_COUNT / 2);
    let successor = fail_over_without_page(&cluster, page_keys, &recent_index).await;
    let node = cluster.get_node(successor);
    node.backend.take_requests();

    // Repeated searches make the advance try to refresh the index with the replayed deletes.
    for _ in 0..2 {
        assert!(is_pending(&cluster, cluster.get_view(&create_recent_request(&cluster, &index))).await);
        assert_eq!(get_full_list(&cluster.get_view(&recent_request).await).len(), 1);
    }
    assert!(is_pending(&cluster, cluster.list_documents(&recent_index)).await);
    let get =
        GetRequest { shard: SHARD, documents: vec![(index.uuid, "1".into())], options: Default::default() };
    assert!(is_pending(&cluster, cluster.call_node(successor, &get)).await);
    let overwrite = cluster.create_batch(&index, &[create_put("1", "{}")]);
    assert!(is_pending(&cluster, cluster.call_node(successor, &overwrite)).await);
    let statuses = cluster.call_node(successor, &ShardStatusRequest { indexes: Vec::new() }).await.unwrap();
    assert!(statuses.iter().all(|status| status.shard != SHARD));
    cluster.sleep_seconds(120.0).await;
    assert!(!node.backend.take_requests().iter().any(|(method, key)| is_head_write(*method, key)));
    cluster.verify_bucket().await;

    node.backend.clear_rule();
    assert_eq!(cluster.list_documents(&index).await, expected);
    cluster.sleep_seconds(120.0).await;
    cluster.restart_all_nodes().await;
    assert_eq!(cluster.list_documents(&index).await, expected);
    cluster.assert_lines(&recent_index, 1).await;
}

#[tokio::test(start_paused = true)]
async fn replayed_expiry_and_index_deletion_remove_history() {
    for is_deleted in [false, true] {
        let (cluster, index, page_keys, _) = write_history((!is_deleted).then_some(200)).await;
        stop_commits(&cluster);
        match is_deleted {
            true => cluster.change_index(SHARD, IndexChange::Delete(index.uuid)).await,
            false => cluster.sleep_seconds(220.0).await,
        }
        let successor = fail_over_without_page(&cluster, page_keys, &create_index(2, 1)).await;
        cluster.get_node(successor).backend.clear_rule();
        if !is_deleted {
            assert_eq!(cluster.list_documents(&index).await, Documents::new());
        }
        cluster.sleep_seconds(240.0).await;
        assert_eq!(cluster.assert_no_garbage().await.segment_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_history_stops_only_its_shard_and_only_until_it_is_restored() {
    let (cluster, index, page_keys, page) = write_history(None).await;
    let (recent_index, other_shard_index) = (create_index(2, 1), create_index(3, 2));
    for key in &page_keys {
        cluster.store.put_object(key, vec![vec![0; page.len()].into()]).await.unwrap();
    }
    let successor = fail_over_without_page(&cluster, page_keys.clone(), &recent_index).await;
    let node = cluster.get_node(successor);
    node.backend.clear_rule();
    cluster.sleep_seconds(30.0).await;
    let takeover_count = node.get_metric("takeovers_total");
    let batch = cluster.create_batch(&recent_index, &create_lines(1..2));
    assert!(cluster.call_node(successor, &batch).await.is_err());
    cluster.write_documents(&other_shard_index, &create_lines(0..1)).await;
    cluster.sleep_seconds(30.0).await;
    assert_eq!(node.get_metric("takeovers_total"), takeover_count);

    cluster.store.put_object(&page_keys[0], vec![page]).await.unwrap();
    assert_eq!(cluster.list_documents(&index).await.len(), SEGMENT_COUNT);
    cluster.assert_lines(&recent_index, 1).await;
}
