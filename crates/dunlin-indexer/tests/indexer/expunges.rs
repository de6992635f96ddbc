//! Deleted rows leave the bucket, after a delay or on request.

use std::sync::Arc;

use dunlin_core::{ErrorKind, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;

use crate::harness::*;

async fn get_committed_view(cluster: &Cluster, index: &IndexMetadata) -> ShardView {
    cluster.get_view(&create_view_request(index, ViewRequirement::Committed)).await
}

/// Deleted rows included.
async fn count_stored_rows(cluster: &Cluster, index: &IndexMetadata) -> u32 {
    get_full_list(&get_committed_view(cluster, index).await).iter().map(|entry| entry.summary.row_count).sum()
}

/// Commits 100 rows, deletes one, and returns the view from before the delete.
async fn delete_committed_row(cluster: &Cluster, index: &Arc<IndexMetadata>) -> ShardView {
    let writes: Vec<_> = (0..100).map(|number| create_put(&number.to_string(), "{}")).collect();
    cluster.write_documents(index, &writes).await;
    let view = get_committed_view(cluster, index).await;
    cluster.write_document(index, create_delete("7")).await.unwrap();
    view
}

/// No ownership lasts as long as `expunge_delay`.
#[tokio::test(start_paused = true)]
async fn expunges_after_the_delay_across_restarts() {
    let config =
        IndexerConfig { expunge_delay: std::time::Duration::from_secs(300), ..create_short_config() };
    let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
    let old_view = delete_committed_row(&cluster, &index).await;
    for expected_row_count in [100, 100, 99] {
        cluster.sleep_seconds(110.0).await;
        assert_eq!(count_stored_rows(&cluster, &index).await, expected_row_count);
        cluster.restart_all_nodes().await;
    }
    cluster.sleep_seconds(120.0).await;
    let error = cluster.read_documents(&index, get_full_list(&old_view)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound);
    assert_eq!(cluster.assert_no_garbage().await.document_count, 99);
}

#[tokio::test(start_paused = true)]
async fn commits_a_requested_expunge_before_responding() {
    let (cluster, index) = (Cluster::start(2, 1, create_short_config()).await, create_index(1, 1));
    let other_index = create_index(2, 1);
    delete_committed_row(&cluster, &other_index).await;
    delete_committed_row(&cluster, &index).await;
    let request = ExpungeDeletesRequest { shard: ShardId(1), indexes: vec![index.uuid] };
    cluster.call_owner(request.shard, &request).await.unwrap();
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Acknowledged)).await;
    let [entry] = get_full_list(&view) else { panic!("expected one segment") };
    assert!(entry.summary.row_count == 99 && entry.location != SegmentLocation::Fresh, "{entry:?}");
    assert_eq!(count_stored_rows(&cluster, &other_index).await, 100);
    assert!(!cluster.list_documents(&index).await.contains_key("7"));
}
