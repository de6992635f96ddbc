//! A copy of a retired store holds every acknowledged write.

use std::cell::Cell;

use dunlin_core::ShardId;
use dunlin_indexer::{IndexerConfig, activate_store, list_open_shards, retire_store};
use dunlin_store::layout;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn running_and_new_indexers_acknowledge_no_write_that_starts_after_a_retirement() {
    for seed in 0..24 {
        let (cluster, index) = (Cluster::start(seed, 2, IndexerConfig::default()).await, create_index(1, 1));
        let acknowledged_count = Cell::new(0);
        let write_lines = async {
            for number in 0.. {
                cluster.write_documents(&index, &create_lines(number..number + 1)).await;
                acknowledged_count.set(number + 1);
            }
        };
        let retire = async {
            cluster.sleep_seconds(2.0).await;
            // The new owner's first slot and its claim race with the retirement.
            cluster.assign_shard(ShardId(1), cluster.start_node().await);
            cluster.sleep_seconds(seed as f64 * 0.05).await;
            retire_store(&cluster.environment, &cluster.store).await.unwrap();
            let retired_count = acknowledged_count.get();
            cluster.sleep_seconds(8.0).await;
            cluster.assign_shard(ShardId(1), cluster.start_node().await);
            cluster.sleep_seconds(8.0).await;
            retired_count
        };
        let retired_count = tokio::select! {
            biased;
            () = write_lines => unreachable!(),
            count = retire => count,
        };
        assert!(acknowledged_count.get() <= retired_count + 1, "seed {seed}");
        assert_eq!(list_open_shards(&cluster.store).await.unwrap(), [], "seed {seed}");
        activate_store(&cluster.environment, &cluster.store).await.unwrap();
        cluster.restart_all_nodes().await;
        assert!(
            cluster.list_documents(&index).await.len() >= acknowledged_count.get() as usize,
            "seed {seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_commit_does_not_change_a_retired_store() {
    let (cluster, index) = (Cluster::start(1, 1, IndexerConfig::default()).await, create_index(1, 1));
    let delay = std::time::Duration::from_secs(60);
    // A commit that precedes the first segment uploads no bundle, and must not be the delayed one.
    let mut has_uploaded = false;
    cluster.get_node(0).backend.set_rule(move |method, key| {
        has_uploaded |= method == Method::Put && key.starts_with("data-");
        (has_uploaded && key.starts_with(layout::HEADS_PREFIX)).then_some(Fault::ApplyLate(delay))
    });
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.sleep_seconds(20.0).await;
    cluster.kill_node(0);
    retire_store(&cluster.environment, &cluster.store).await.unwrap();
    // A copy would lack the bundle of that commit if its upload had been delayed too.
    let bundle_keys = cluster.list_keys("data-");
    assert!(!bundle_keys.is_empty());
    cluster.store.delete_objects(&bundle_keys).await.unwrap();
    activate_store(&cluster.environment, &cluster.store).await.unwrap();
    cluster.sleep_seconds(100.0).await;
    cluster.verify_bucket().await;
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&index, 3).await;
}

#[tokio::test(start_paused = true)]
async fn older_head_is_repaired_after_a_retirement() {
    let (cluster, index) = (Cluster::start(1, 1, IndexerConfig::default()).await, create_index(1, 1));
    let key = layout::format_head_key(ShardId(1));
    let older_head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.get_node(0).indexer.drain().await;
    cluster.store.put_object(&key, vec![older_head]).await.unwrap();
    retire_store(&cluster.environment, &cluster.store).await.unwrap();
    activate_store(&cluster.environment, &cluster.store).await.unwrap();
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&index, 3).await;
}

/// Such a copy equals the complete bucket of a cluster that was killed before the last write.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an acknowledged line is missing")]
async fn copy_of_an_open_log_without_its_newest_slots_loses_no_write() {
    let (cluster, index) = (Cluster::start(2, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.sleep_seconds(2.0).await;
    let copied_keys = cluster.list_keys("log-");
    cluster.write_documents(&index, &create_lines(1..2)).await;
    cluster.kill_node(0);
    cluster.sleep_seconds(3.0).await;
    let mut later_keys = cluster.list_keys("log-");
    later_keys.retain(|key| !copied_keys.contains(key));
    cluster.store.delete_objects(&later_keys).await.unwrap();
    cluster.restart_all_nodes().await;
    assert!(cluster.list_documents(&index).await.len() == 2, "an acknowledged line is missing");
}

/// A copy leaves no trace in the original, so only a retirement stops the original's nodes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an acknowledged line is missing")]
async fn move_without_a_retirement_loses_no_write() {
    let (cluster, index) = (Cluster::start(3, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.sleep_seconds(60.0).await;
    let mut copy = Vec::new();
    for key in cluster.list_keys("") {
        copy.push((cluster.store.get_object(&key).await.unwrap().unwrap().bytes, key));
    }
    cluster.write_documents(&index, &create_lines(1..2)).await;
    cluster.kill_node(0);
    cluster.sleep_seconds(3.0).await;
    cluster.store.delete_objects(&cluster.list_keys("")).await.unwrap();
    for (bytes, key) in copy {
        cluster.store.put_object(&key, vec![bytes]).await.unwrap();
    }
    cluster.restart_all_nodes().await;
    assert!(cluster.list_documents(&index).await.len() == 2, "an acknowledged line is missing");
}
