//! Data that an operator gives up restarts the history exactly once, although the cluster state has no epochs.

use dunlin_core::ShardId;
use dunlin_core::codec::RecordFormat;
use dunlin_indexer::{activate_store, retire_store};
use dunlin_store::layout::{self, COORDINATOR_KEY};

use crate::harness::*;

/// That of release 0.4.0.
const LEADER_RECORD_FORMAT: RecordFormat =
    RecordFormat { name: "leader record", magic: *b"DLCO", version: 3 };

/// Writes a record of term 1 without earlier terms. Its other fields are zeros, except `shard_count`.
async fn write_leader_record(cluster: &Cluster) {
    let address = dunlin_cluster::Address::new("leader");
    let record = LEADER_RECORD_FORMAT.encode_record(&(1u64, address, [0u8, 0, 4, 0, 0, 0])).unwrap();
    cluster.store.put_object(COORDINATOR_KEY, vec![record.into()]).await.unwrap();
}

/// The record's format version and term. Each restart of the history raises the term.
async fn read_version_and_term(cluster: &Cluster) -> (u8, u8) {
    let bytes = cluster.store.get_object(COORDINATOR_KEY).await.unwrap().unwrap().bytes;
    (bytes[4], bytes[6])
}

async fn start_killed_cluster() -> Cluster {
    let cluster = Cluster::start(1, 1, create_short_config()).await;
    write_leader_record(&cluster).await;
    cluster.write_documents(&create_index(1, 1), &create_lines(0..3)).await;
    cluster.sleep_seconds(30.0).await;
    cluster.kill_node(0);
    cluster.sleep_seconds(3.0).await;
    cluster
}

/// The first takeover restarts the history, and no later one does.
async fn assert_single_restart(cluster: &Cluster) {
    let (_, initial_term) = read_version_and_term(cluster).await;
    let number = cluster.start_node().await;
    cluster.assign_shard(ShardId(1), number);
    cluster.sleep_seconds(20.0).await;
    assert_eq!(read_version_and_term(cluster).await.1, initial_term + 1);
    for _ in 0..2 {
        cluster.restart_all_nodes().await;
    }
    assert_eq!(read_version_and_term(cluster).await.1, initial_term + 1);
}

async fn delete_log_data(cluster: &Cluster) {
    for key in cluster.list_keys("log-") {
        if cluster.store.get_object(&key).await.unwrap().unwrap().bytes != "fence" {
            cluster.store.delete_objects(&[key]).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_discard_of_a_shard_restarts_the_history() {
    let cluster = start_killed_cluster().await;
    for deletes_copies in [false, true, true] {
        let mut keys = [cluster.list_keys("data-"), vec![layout::format_head_key(ShardId(1))]].concat();
        if deletes_copies {
            keys.extend(cluster.list_keys(&layout::format_head_copy_prefix(ShardId(1))));
        }
        cluster.store.delete_objects(&keys).await.unwrap();
        let marker_key = layout::format_claim_key(ShardId(1));
        cluster.store.put_object(&marker_key, vec!["discard".into()]).await.unwrap();
        assert_single_restart(&cluster).await;
        cluster.kill_node(cluster.get_assigned_node(ShardId(1)));
        cluster.sleep_seconds(3.0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_of_every_head_copy_restarts_the_history() {
    let cluster = start_killed_cluster().await;
    let keys = cluster.list_keys(&layout::format_head_copy_prefix(ShardId(1)));
    cluster.store.delete_objects(&keys).await.unwrap();
    assert_single_restart(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn emptied_stream_restarts_the_history_unless_it_was_swept() {
    for is_swept in [false, true] {
        let cluster = start_killed_cluster().await;
        let stream = dunlin_log::list_streams(&cluster.store).await.unwrap()[0].stream;
        if is_swept {
            // As if the claims had been delayed until after the sweep.
            let fenced =
                dunlin_log::fence_stream(&cluster.environment, &cluster.store, stream).await.unwrap();
            dunlin_log::sweep_stream(&cluster.store, &fenced).await.unwrap();
            cluster.restart_all_nodes().await;
            assert_eq!(read_version_and_term(&cluster).await, (3, 1));
        } else {
            delete_log_data(&cluster).await;
            let key = layout::format_slot_key(stream, dunlin_log::WINDOW + 1);
            cluster.store.put_object(&key, vec!["fence".into()]).await.unwrap();
            assert_single_restart(&cluster).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retirement_and_activation_restart_the_history_without_upgrading_the_record() {
    let cluster = start_killed_cluster().await;
    retire_store(&cluster.environment, &cluster.store).await.unwrap();
    assert_eq!(read_version_and_term(&cluster).await, (3, 2));
    activate_store(&cluster.environment, &cluster.store).await.unwrap();
    assert_eq!(read_version_and_term(&cluster).await, (3, 3));
}
