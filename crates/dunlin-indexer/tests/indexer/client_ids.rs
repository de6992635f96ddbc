//! Look-ups of client ids after a takeover, and past the memory budget.

use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{ErrorKind, NodeId, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::{
    Action, BatchIndex, IndexMetadata, ViewRequirement, WriteBatch, WriteCondition, WriteEffect,
};
use futures::future::join_all;

use crate::harness::*;

fn create_puts(numbers: Range<u32>) -> Vec<Write> {
    numbers.map(|number| create_put(&format!("id-{number}"), "{}")).collect()
}

/// Index 1 gets `segment_count` segments of 1,000 ids, which no merge combines.
async fn start_cluster(segment_count: u32, config: IndexerConfig) -> Cluster {
    let cluster = Cluster::start(1, 1, IndexerConfig { max_merge_bytes: 16, ..config }).await;
    for number in 0..segment_count {
        cluster
            .write_documents(&create_index(1, 1), &create_puts(number * 1_000..(number + 1) * 1_000))
            .await;
        cluster.list_documents(&create_index(1, 1)).await;
    }
    cluster.sleep_seconds(10.0).await;
    cluster
}

/// Sends 200 batches at once, each with one stored id and one new id.
async fn write_concurrent_batches(cluster: &Cluster) {
    let write_batch = async |number: u32| {
        let writes =
            [create_puts(number * 50..number * 50 + 1).remove(0), create_put(&format!("new-{number}"), "{}")];
        let outcomes = cluster.write_documents(&create_index(1, 1), &writes).await;
        let effects: Vec<_> = outcomes.into_iter().map(|outcome| outcome.unwrap().effect).collect();
        assert_eq!(effects, [WriteEffect::Updated, WriteEffect::Created]);
    };
    join_all((0..200).map(write_batch)).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_batches_share_one_load_of_an_idle_index() {
    let cluster = start_cluster(10, create_short_config()).await;
    // No takeover loads the hashes of an index that has been idle for an hour.
    cluster.sleep_seconds(4_000.0).await;
    let node = cluster.get_node(cluster.restart_all_nodes().await);
    node.backend.take_requests();
    let index = create_index(1, 1);
    let write_batch =
        async |number: u32| cluster.write_documents(&index, &create_puts(number..number + 1)).await;
    join_all((20_000..20_200).map(write_batch)).await;
    let read_count = node
        .backend
        .take_requests()
        .iter()
        .filter(|(method, key)| *method == Method::Get && key.starts_with("data-"))
        .count();
    assert!((10..50).contains(&read_count), "{read_count} reads of 10 segments");
}

#[tokio::test(start_paused = true)]
async fn waiting_batches_share_scans_past_the_memory_budget() {
    let max_id_hash_bytes = 40_000;
    let cluster = start_cluster(10, IndexerConfig { max_id_hash_bytes, ..create_short_config() }).await;
    for must_restart in [false, true] {
        let node = cluster.get_node(if must_restart { cluster.restart_all_nodes().await } else { 0 });
        if must_restart {
            cluster
                .write_documents(
                    &create_index(1, 1),
                    &Vec::from_iter((0..200).map(|number| create_delete(&format!("new-{number}")))),
                )
                .await;
        }
        let initial_count = node.get_metric("scanned_ids_total");
        write_concurrent_batches(&cluster).await;
        let scanned_count = node.get_metric("scanned_ids_total") - initial_count;
        assert!((1..=40_000).contains(&scanned_count), "200 batches scanned {scanned_count} of 10,000 ids");
        cluster.sleep_seconds(5.0).await;
        assert!((1..=max_id_hash_bytes as u64).contains(&node.get_metric("id_hash_bytes")));
        assert_eq!(cluster.list_documents(&create_index(1, 1)).await.len(), 10_200);
    }
}

#[tokio::test(start_paused = true)]
async fn index_past_the_limit_refuses_only_unconditional_overwrites() {
    let config = IndexerConfig { max_id_hash_bytes: 0, max_scanned_id_count: 3_000, ..create_short_config() };
    let (cluster, index) = (start_cluster(3, config).await, create_index(1, 1));
    let writes = [
        create_put("new", "{}"),
        create_put("", "{}"),
        create_update("id-5", r#"{"n":1}"#),
        create_delete("id-2500"),
        create_insert("created", "{}"),
    ];
    let mut outcomes = cluster.write_documents(&index, &writes).await;
    let error = outcomes.remove(0).unwrap_err();
    assert!(error.kind == ErrorKind::LimitExceeded && error.message.contains("3000"), "{error:?}");
    let effects: Vec<_> = outcomes.into_iter().map(|outcome| outcome.unwrap().effect).collect();
    assert_eq!(
        effects,
        [WriteEffect::Created, WriteEffect::Updated, WriteEffect::Deleted, WriteEffect::Created]
    );
    assert_eq!(cluster.get_document(&index, "id-5").await, Some((2, r#"{"n":1}"#.into())));
    assert_eq!(cluster.get_document(&index, "id-1500").await, Some((1, "{}".into())));
    assert_eq!(cluster.get_document(&index, "id-2500").await, None);
    cluster.write_document(&create_index(2, 1), create_put("new", "{}")).await.unwrap();
}

/// 10,000 ids arrive in 10 segments an hour before the restart, and the memory holds 3,600.
#[tokio::test(start_paused = true)]
async fn id_window_bounds_look_ups_and_still_finds_retries() {
    let config = IndexerConfig {
        max_id_hash_bytes: 40_000,
        max_scanned_id_count: 0,
        id_window_threshold: 2_000,
        max_exact_create_cost: 15_000,
        max_merge_bytes: 16,
        ..create_short_config()
    };
    let cluster = Cluster::start(1, 1, config).await;
    let index = Arc::new(IndexMetadata { id_window_seconds: Some(60), ..(*create_index(1, 1)).clone() });
    let write_effects = async |writes: &[Write]| {
        Vec::from_iter(
            cluster.write_documents(&index, writes).await.into_iter().map(|outcome| outcome.unwrap().effect),
        )
    };
    let mut stored_writes = create_puts(0..10_000);
    for writes in stored_writes.chunks_mut(1_000) {
        let timestamp = Some(cluster.environment.get_wall_time());
        writes.iter_mut().for_each(|write| write.timestamp = timestamp);
        assert_eq!(write_effects(writes).await, [WriteEffect::Created; 1_000]);
        cluster.list_documents(&index).await;
        cluster.sleep_seconds(100.0).await;
    }
    cluster.sleep_seconds(3_600.0).await;
    write_effects(&[create_put("recent", "{}")]).await;
    cluster.sleep_seconds(10.0).await;
    let node = cluster.get_node(cluster.restart_all_nodes().await);

    assert_eq!(write_effects(&[create_insert("new", "{}")]).await, [WriteEffect::Created]);
    let old_write = Write { action: Action::Create, ..stored_writes[4_321].clone() };
    assert_conflicts(&cluster, &index, &[create_insert("recent", "{}"), old_write]).await;
    assert_eq!(node.get_metric("scanned_ids_total"), 0);
    assert_eq!(write_effects(&[create_update("id-7000", r#"{"n":1}"#)]).await, [WriteEffect::Updated]);

    let receipt = cluster.write_document(&index, create_put("id-8000", "{}")).await.unwrap();
    assert_eq!((receipt.effect, receipt.version), (WriteEffect::Updated, 2));

    assert_conflicts(&cluster, &index, &[create_insert("id-5", r#"{"n":2}"#)]).await;
    // In a larger batch, a `create` with another timestamp makes a second row. Reads by id get the older, and deletes remove both.
    let writes = [create_insert("id-5", r#"{"n":2}"#), create_insert("id-6", r#"{"n":2}"#)];
    assert_eq!(write_effects(&writes).await, [WriteEffect::Created; 2]);
    let writes = [create_insert("id-7", r#"{"n":2}"#), create_insert("id-8", r#"{"n":2}"#)];
    let newer_receipt = cluster.write_documents(&index, &writes).await.remove(1).unwrap();
    let older_receipt = cluster.write_document(&index, create_update("id-7", "{}")).await.unwrap();
    assert_eq!(older_receipt.effect, WriteEffect::Noop);
    // A conditional delete removes only the row that it names.
    let [older_delete, newer_delete] =
        [("id-7", older_receipt), ("id-8", newer_receipt)].map(|(id, receipt)| Write {
            condition: WriteCondition::LastWrite { sequence: receipt.sequence, epoch: receipt.epoch },
            ..create_delete(id)
        });
    assert_eq!(
        write_effects(&[older_delete, newer_delete, create_update("id-8", "{}")]).await,
        [WriteEffect::Deleted, WriteEffect::Deleted, WriteEffect::Noop]
    );
    cluster.restart_all_nodes().await;
    assert_eq!(cluster.get_document(&index, "id-7").await, Some((1, r#"{"n":2}"#.into())));
    assert_eq!(cluster.get_document(&index, "id-8").await, Some((1, "{}".into())));
    for id in ["id-5", "id-6"] {
        assert_eq!(cluster.get_document(&index, id).await, Some((1, "{}".into())));
        assert_eq!(write_effects(&[create_delete(id)]).await, [WriteEffect::Deleted]);
        cluster.sleep_seconds(200.0).await;
        assert_eq!(cluster.get_document(&index, id).await, None);
    }
    assert_eq!(cluster.list_documents(&index).await.len(), 10_000);
}

/// Expected failure: see `journal/bugs/create-duplicates-id.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a `create` stored a second document")]
async fn create_outside_the_id_window_conflicts() {
    let config = IndexerConfig {
        id_window_threshold: 0,
        max_exact_create_cost: 0,
        max_merge_bytes: 16,
        ..create_short_config()
    };
    let cluster = Cluster::start(1, 1, config).await;
    let index = Arc::new(IndexMetadata { id_window_seconds: Some(60), ..(*create_index(1, 1)).clone() });
    cluster.write_documents(&index, &create_puts(0..100)).await;
    cluster.list_documents(&index).await;
    cluster.sleep_seconds(3_600.0).await;
    cluster.restart_all_nodes().await;
    let outcome = cluster.write_document(&index, create_insert("id-5", "{}")).await;
    assert!(outcome.is_err(), "a `create` stored a second document for id-5: {outcome:?}");
}

async fn assert_conflicts(cluster: &Cluster, index: &Arc<IndexMetadata>, writes: &[Write]) {
    for outcome in cluster.write_documents(index, writes).await {
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::VersionConflict);
    }
}

#[tokio::test(start_paused = true)]
async fn small_stream_is_exact_when_another_index_fills_the_memory() {
    let cluster =
        start_cluster(3, IndexerConfig { max_id_hash_bytes: 40_000, ..create_short_config() }).await;
    let stream = Arc::new(IndexMetadata { id_window_seconds: Some(900), ..(*create_index(2, 1)).clone() });
    cluster.write_documents(&stream, &create_puts(0..3)).await;
    cluster.sleep_seconds(4_000.0).await;
    cluster.restart_all_nodes().await;
    cluster.write_documents(&create_index(1, 1), &create_puts(3_000..3_001)).await;
    assert_conflicts(&cluster, &stream, &[create_insert("id-0", "{}")]).await;
    assert_eq!(cluster.write_document(&stream, create_put("id-1", "{}")).await.unwrap().version, 2);
    assert_eq!(cluster.list_documents(&stream).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn plain_index_and_unlimited_id_window_are_exact_at_any_size() {
    let config = IndexerConfig {
        max_id_hash_bytes: 0,
        id_window_threshold: 0,
        default_id_window_threshold: 0,
        max_exact_create_cost: 0,
        ..create_short_config()
    };
    let cluster = Cluster::start(1, 1, config).await;
    for (uuid, id_window_seconds) in [(1, None), (2, Some(dunlin_core::limits::UNLIMITED_ID_WINDOW_SECONDS))]
    {
        let index = Arc::new(IndexMetadata { id_window_seconds, ..(*create_index(uuid, 1)).clone() });
        cluster.write_documents(&index, &create_puts(0..3)).await;
        cluster.sleep_seconds(2_000.0).await;
        assert_conflicts(&cluster, &index, &[create_insert("id-0", "{}")]).await;
    }
}

/// What `dunlin ingest` sends, with each limit at 1/50,000 of its default. 52,000 ids then stand for
/// 30 days at 1,000 lines/s.
#[tokio::test(start_paused = true)]
async fn plain_index_accepts_creates_with_bounded_memory_and_no_scans() {
    check_creates_with_bounded_memory(true).await;
}

/// What Fluent Bit's `Generate_ID` sends. Exact creates need scans.
#[tokio::test(start_paused = true)]
async fn plain_index_accepts_exact_creates_with_bounded_memory() {
    check_creates_with_bounded_memory(false).await;
}

async fn check_creates_with_bounded_memory(accepts_id_window: bool) {
    const SCALE: u64 = 50_000;
    let defaults = create_short_config();
    let max_id_hash_bytes = defaults.max_id_hash_bytes / SCALE as usize;
    let config = IndexerConfig {
        max_id_hash_bytes,
        max_scanned_id_count: defaults.max_scanned_id_count / SCALE,
        default_id_window_threshold: defaults.default_id_window_threshold / SCALE,
        max_merge_bytes: defaults.max_merge_bytes / SCALE,
        ..IndexerConfig::default()
    };
    let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
    let (mut node, mut bulks) = (cluster.get_node(0), Vec::new());
    let assert_errors = async |writes: &[Write], expected: Option<ErrorKind>| {
        let batch = cluster.create_batch(&index, writes);
        let batch = WriteBatch { accepts_id_window, lowest_pending_number: batch.id.number, ..batch };
        for outcome in cluster.send_batch(&batch).await {
            assert_eq!(outcome.err().map(|error| error.kind), expected);
        }
    };
    for bulk_number in 0..520 {
        let timestamp = Some(cluster.environment.get_wall_time());
        let writes =
            Vec::from_iter((0..100).map(|number| create_insert(&format!("{bulk_number}-{number}"), "{}")));
        bulks.push(Vec::from_iter(writes.iter().map(|write| Write { timestamp, ..write.clone() })));
        assert_errors(&bulks[bulk_number], None).await;
        cluster.sleep_seconds(310.0).await;
        assert!(!accepts_id_window || node.get_metric("scanned_ids_total") == 0, "bulk {bulk_number}");
        assert!(node.get_metric("id_hash_bytes") <= max_id_hash_bytes as u64, "bulk {bulk_number}");
        if bulk_number % 100 == 99 {
            node = cluster.get_node(cluster.restart_all_nodes().await);
            // A recent retry without timestamps, and an old one with them.
            assert_errors(&writes, Some(ErrorKind::VersionConflict)).await;
            assert_errors(&bulks[bulk_number / 2], Some(ErrorKind::VersionConflict)).await;
        }
    }
    // A late retry by `dunlin ingest` has a version, and may have no timestamp.
    let condition = dunlin_protocol::WriteCondition::ExternalVersion(1);
    assert_conflicts(&cluster, &index, &[Write { condition, ..create_put("3-3", "{}") }]).await;
    assert_eq!(cluster.list_documents(&index).await.len(), 52_000);
}

#[tokio::test(start_paused = true)]
async fn batch_for_many_scanned_indexes_resolves_while_their_segments_change() {
    let cluster = Cluster::start(1, 1, IndexerConfig { max_id_hash_bytes: 0, ..create_short_config() }).await;
    let indexes: Vec<_> = (1..=12).map(|uuid| create_index(uuid, 1)).collect();
    let add_segments = indexes.iter().map(async |index| {
        cluster.sleep_seconds(index.uuid.0 as f64 / 12.0).await;
        for number in 0..40 {
            cluster.write_documents(index, &create_puts(number..number + 1)).await;
            cluster.get_view(&create_view_request(index, ViewRequirement::Acknowledged)).await;
            cluster.sleep_seconds(0.3).await;
        }
    });
    let write_all_indexes = async {
        cluster.sleep_seconds(5.0).await;
        for number in 1..=5 {
            let mut batch = cluster.create_batch(&indexes[0], &create_puts(number * 100..number * 100 + 12));
            batch.indexes = indexes
                .iter()
                .map(|index| BatchIndex {
                    uuid: index.uuid,
                    metadata: Some(index.clone()),
                    ..batch.indexes[0].clone()
                })
                .collect();
            batch.operations.iter_mut().zip(0..).for_each(|(operation, index)| operation.index = index);
            cluster.call_node(0, &batch).await.unwrap();
        }
    };
    futures::join!(join_all(add_segments), write_all_indexes);
}

/// A segment of 140,000 ids has two parts.
#[tokio::test(start_paused = true)]
async fn standby_decides_new_ids_without_reading_their_hashes_from_the_store() {
    let config = IndexerConfig { history_age: IndexerConfig::default().history_age, ..create_short_config() };
    let (cluster, index) = (start_cluster(40, config).await, create_index(1, 1));
    cluster.write_documents(&index, &create_puts(40_000..180_000)).await;
    let number = cluster.start_node().await;
    cluster.change_state(|state| _ = state.shard_standbys.insert(ShardId(1), NodeId(number as u64 + 1)));
    cluster.sleep_seconds(15.0).await;
    let node = cluster.get_node(number);
    assert_eq!(node.get_metric("standby_id_bytes_total"), 8 * 180_000);
    cluster.kill_node(0);
    cluster.assign_all_shards(number);
    let outcomes = cluster.write_documents(&index, &create_puts(180_000..181_000)).await;
    assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().effect == WriteEffect::Created));
    let requests = node.backend.take_requests();
    let reads = requests.iter().filter(|(method, key)| *method == Method::Get && key.starts_with("data-"));
    assert!(reads.clone().count() < 20, "{:?}", Vec::from_iter(reads));
    let stored_ids = (0..180_000).step_by(997).map(|number| create_insert(&format!("id-{number}"), "{}"));
    assert_conflicts(&cluster, &index, &Vec::from_iter(stored_ids)).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_loads_no_hashes_of_an_index_whose_writes_no_longer_have_ids() {
    let (cluster, index) = (start_cluster(3, create_short_config()).await, create_index(1, 1));
    cluster.sleep_seconds(120.0).await;
    cluster.write_documents(&index, &create_lines(0..10)).await;
    cluster.sleep_seconds(10.0).await;
    let node = cluster.get_node(cluster.restart_all_nodes().await);
    cluster.sleep_seconds(5.0).await;
    assert_eq!(node.get_metric("id_hash_bytes"), 0);
    assert_conflicts(&cluster, &index, &[create_insert("id-5", "{}")]).await;
}

#[tokio::test(start_paused = true)]
async fn large_id_filter_is_rebuilt_on_the_pool_and_misses_no_id_meanwhile() {
    let (cluster, index) = (start_cluster(1, create_short_config()).await, create_index(1, 1));
    for start in [1_000, 41_000, 81_000] {
        cluster.write_documents(&index, &create_puts(start..start + 40_000)).await;
        cluster.sleep_seconds(5.0).await;
        let stored_ids = [0, start].map(|number| create_insert(&format!("id-{number}"), "{}"));
        assert_conflicts(&cluster, &index, &stored_ids).await;
    }
    cluster.sleep_seconds(1.0).await;
    assert_eq!(cluster.get_node(0).get_metric("id_filter_builds_total"), 2);
}
