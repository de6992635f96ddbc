//! The deletion of an index that has failed erases no write that is sent afterwards.

use std::sync::Arc;

use dunlin_catalog::{CatalogClient, IndexDefinition};
use dunlin_core::{ErrorKind, ShardId};
use dunlin_protocol::*;

use crate::harness::*;

/// What follows the deletion's error, while the catalog is still unreachable.
#[derive(Clone, Copy, Debug)]
enum OwnerChange {
    None,
    /// The intent is only in the log.
    CrashBeforeCommit,
    CrashAfterCommit,
}

/// The catalog is on node 0, and the index's shard on node 1. Returns the client of node 0 too.
async fn start_cluster(owner_change: OwnerChange) -> (Cluster, CatalogClient, Arc<IndexMetadata>) {
    let mut config = create_short_config();
    if let OwnerChange::CrashBeforeCommit = owner_change {
        config.commit_interval *= 100;
    }
    let cluster = Cluster::start(1, 3, config).await;
    let catalog = CatalogClient::new(&cluster.environment, cluster.get_node(0).membership.clone());
    let index = catalog.create_index("logs", IndexDefinition::default()).await.unwrap();
    assert_ne!(index.shards[0], ShardId::CATALOG);
    cluster.assign_shard(index.shards[0], 1);
    cluster.write_document(&index, create_put("old", "{}")).await.unwrap();
    cluster.sleep_seconds(5.0).await;
    (cluster, catalog, index)
}

fn isolate_catalog(cluster: &Cluster) {
    (1..3).for_each(|number| cluster.isolate_nodes(0, number));
}

async fn is_write_acknowledged(cluster: &Cluster, index: &Arc<IndexMetadata>) -> bool {
    let batch = cluster.create_batch(index, &[create_put("new", "{}")]);
    match cluster.call_node(cluster.get_assigned_node(batch.shard), &batch).await {
        Ok(BatchResponse::Applied(outcome, ..)) => outcome.expand_outcomes(1).all(|outcome| outcome.is_ok()),
        _ => false,
    }
}

#[tokio::test(start_paused = true)]
async fn failed_deletion_erases_no_later_write() {
    for owner_change in [OwnerChange::None, OwnerChange::CrashBeforeCommit, OwnerChange::CrashAfterCommit] {
        let (mut acknowledged_count, mut late_deletion_count) = (0, 0);
        for step in 0..16 {
            let (cluster, catalog, index) = start_cluster(owner_change).await;
            let start_fault = async {
                if step > 0 {
                    cluster.sleep_seconds(0.04 * f64::from(step)).await;
                }
                isolate_catalog(&cluster);
            };
            let ((), deletion) = futures::join!(start_fault, catalog.delete_indexes(vec![index.uuid]));
            if !matches!(owner_change, OwnerChange::None) {
                cluster.kill_node(1);
                cluster.assign_shard(index.shards[0], 2);
                cluster.wait_until_served().await;
            }
            let is_acknowledged = is_write_acknowledged(&cluster, &index).await;
            cluster.verify_bucket().await;
            cluster.restart_all_nodes().await;
            cluster.sleep_seconds(5.0).await;
            let documents = vec![(index.uuid, "new".into())];
            let request = GetRequest { shard: index.shards[0], documents, options: Default::default() };
            let document = cluster.call_owner(request.shard, &request).await.unwrap().documents.remove(0);
            assert!(!is_acknowledged || matches!(document, Ok(Some(_))), "{owner_change:?}, step {step}");
            acknowledged_count += u32::from(is_acknowledged);
            late_deletion_count += u32::from(deletion.is_err() && document.is_err());
        }
        assert!(
            acknowledged_count > 0 && late_deletion_count > 0,
            "{acknowledged_count} {late_deletion_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn write_logs_a_deletion_that_the_catalog_has_yet_to_make_durable() {
    let (cluster, catalog, index) = start_cluster(OwnerChange::None).await;
    let backend = cluster.get_node(0).backend.clone();
    backend.set_rule(|method, _| (method == Method::Put).then_some(Fault::Lose));
    catalog.delete_indexes(vec![index.uuid]).await.unwrap_err();
    let end_fault = async {
        cluster.sleep_seconds(2.0).await;
        backend.clear_rule();
    };
    let (outcome, ()) = futures::join!(cluster.write_document(&index, create_put("new", "{}")), end_fault);
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::StaleCatalog);
}

#[tokio::test(start_paused = true)]
async fn intent_without_a_decision_expires() {
    let (cluster, _, index) = start_cluster(OwnerChange::CrashAfterCommit).await;
    for shard in [index.shards[0], ShardId::CATALOG] {
        cluster.call_owner(shard, &DeletionIntentRequest { shard, indexes: vec![index.uuid] }).await.unwrap();
    }
    for seconds in [21.0, 10.0] {
        cluster.sleep_seconds(seconds).await;
        assert!(is_write_acknowledged(&cluster, &index).await);
    }
    cluster.sleep_seconds(10.0).await;
    isolate_catalog(&cluster);
    cluster.kill_node(1);
    cluster.assign_shard(index.shards[0], 2);
    cluster.wait_until_served().await;
    assert!(is_write_acknowledged(&cluster, &index).await);

    // The catalog's own shard still has an intent among its entries.
    cluster.verify_bucket().await;
    let membership = cluster.get_node(cluster.restart_all_nodes().await).membership.clone();
    CatalogClient::new(&cluster.environment, membership).delete_indexes(vec![index.uuid]).await.unwrap();
}
