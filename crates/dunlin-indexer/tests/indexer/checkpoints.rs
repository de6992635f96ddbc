//! Commits that store the buffers of many small indexes without building them.

use std::sync::Arc;

use dunlin_core::ShardId;
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use futures::future::join_all;

use crate::harness::*;

const INDEX_COUNT: u64 = 24;

async fn start_cluster(seed: u64) -> (Cluster, Vec<Arc<IndexMetadata>>) {
    let config = IndexerConfig { min_checkpoint_index_count: 4, ..create_short_config() };
    (Cluster::start(seed, 2, config).await, (1..=INDEX_COUNT).map(|uuid| create_index(uuid, 1)).collect())
}

/// Writes line `number` to every index, and waits for a commit and for the deletion of the log.
async fn write_round(cluster: &Cluster, indexes: &[Arc<IndexMetadata>], number: u32) {
    let lines = create_lines(number..number + 1);
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.sleep_seconds(3.0).await;
}

#[tokio::test(start_paused = true)]
async fn builds_fewer_segments_and_leaves_no_checkpoint_when_idle() {
    let (cluster, indexes) = start_cluster(1).await;
    for number in 0..24 {
        write_round(&cluster, &indexes, number).await;
    }
    let built_count = cluster.get_node(0).get_metric("built_segments_total");
    assert!((INDEX_COUNT * 2..INDEX_COUNT * 6).contains(&built_count), "{built_count}");
    cluster.sleep_seconds(200.0).await;
    assert_eq!(cluster.get_node(0).get_metric("built_rows_total"), INDEX_COUNT * 24);
    assert_eq!(cluster.assert_no_garbage().await.document_count, INDEX_COUNT * 24);
}

#[tokio::test(start_paused = true)]
async fn successor_has_each_checkpointed_row_once() {
    let (cluster, indexes) = start_cluster(2).await;
    for number in 0..20 {
        write_round(&cluster, &indexes, number).await;
        // This builds one buffer of the live checkpoints.
        cluster.assert_lines(&indexes[number as usize], number + 1).await;
        match number {
            4 => cluster.assign_shard(ShardId(1), 1),
            9 | 15 => drop(cluster.restart_all_nodes().await),
            _ => {}
        }
    }
    assert!(cluster.get_node(3).get_metric("checkpoints_total") > 0);
    for index in &indexes {
        cluster.assert_lines(index, 20).await;
    }
    cluster.sleep_seconds(200.0).await;
    assert_eq!(cluster.assert_no_garbage().await.document_count, INDEX_COUNT * 20);
}

#[tokio::test(start_paused = true)]
async fn checkpointed_documents_can_be_read_replaced_and_deleted() {
    let (cluster, indexes) = start_cluster(3).await;
    let writes = ["kept", "replaced", "deleted"].map(|id| create_put(id, r#"{"a":1}"#));
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &writes))).await;
    // The commit after the first would build the buffers.
    while cluster.verify_bucket().await.document_count == 0 {
        cluster.sleep_seconds(0.1).await;
    }
    let report = cluster.verify_bucket().await;
    assert!(report.document_count == INDEX_COUNT * 3 && report.segment_count < INDEX_COUNT, "{report:?}");
    let writes = [create_update("replaced", r#"{"b":2}"#), create_delete("deleted")];
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &writes))).await;
    cluster.restart_all_nodes().await;
    let expected = [("kept", (1, r#"{"a":1}"#)), ("replaced", (2, r#"{"a":1,"b":2}"#))];
    let expected =
        Documents::from(expected.map(|(id, (version, source))| (id.into(), (version, source.into()))));
    for index in &indexes {
        assert_eq!(cluster.get_document(index, "kept").await.as_ref(), expected.get("kept"));
        assert_eq!(cluster.list_documents(index).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn one_view_refreshes_many_checkpointed_indexes() {
    let (cluster, indexes) = start_cluster(4).await;
    for number in 0..3 {
        write_round(&cluster, &indexes, number).await;
    }
    let create_request =
        |index: &Arc<IndexMetadata>| create_view_request(index, ViewRequirement::Acknowledged);
    let mut request = create_request(&indexes[0]);
    request.indexes = indexes.iter().flat_map(|index| create_request(index).indexes).collect();
    let view = cluster.get_view(&request).await;
    for (position, index) in indexes.iter().enumerate() {
        let SegmentListUpdate::Full(entries) = &view.indexes[position].segments else { panic!("{view:?}") };
        assert_eq!(cluster.read_documents(index, entries).await.unwrap().len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn successor_continues_the_deletion_wait_of_checkpoints() {
    check_deletion_across_restart(IndexerConfig::default().manifest_page_bytes).await;
}

/// Expected failure: see `journal/bugs/new-owner-restarts-deletion-of-checkpoints.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "garbage has outlived its bound")]
async fn successor_continues_the_deletion_wait_of_pages() {
    check_deletion_across_restart(256).await;
}

async fn check_deletion_across_restart(manifest_page_bytes: usize) {
    let config =
        IndexerConfig { min_checkpoint_index_count: 4, manifest_page_bytes, ..IndexerConfig::default() };
    let cluster = Cluster::start(5, 1, config).await;
    let indexes = Vec::from_iter((1..=INDEX_COUNT).map(|uuid| create_index(uuid, 1)));
    for number in 0..8 {
        write_round(&cluster, &indexes, number).await;
    }
    assert!(cluster.get_node(0).get_metric("checkpoints_total") > 0);
    for index in &indexes {
        cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await;
    }
    cluster.sleep_seconds(15.0).await;
    let report = cluster.verify_bucket().await;
    let garbage_keys = [report.pending_deletion_keys, report.unreferenced_keys].concat();
    assert!(!garbage_keys.is_empty());
    cluster.sleep_seconds(165.0).await;
    cluster.restart_all_nodes().await;
    // The documented bound is 6 minutes, and 25 s more for the failure.
    cluster.sleep_seconds(205.0).await;
    let mut remaining_keys = cluster.list_keys("data-");
    remaining_keys.retain(|key| garbage_keys.contains(key));
    assert_eq!(remaining_keys, [""; 0], "garbage has outlived its bound");
}
