//! The outcomes of writes and gets.

use dunlin_core::{Epoch, ErrorKind, SequenceNumber, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::WriteEffect::{Created, Deleted, Noop, NotFound, Updated};
use dunlin_protocol::*;

use crate::harness::*;

type OutcomeSummary = Result<(WriteEffect, u64), ErrorKind>;

fn summarize_outcome(outcome: OperationOutcome) -> OutcomeSummary {
    outcome.map(|receipt| (receipt.effect, receipt.version)).map_err(|error| error.kind)
}

/// Each write with its expected effect and version.
fn list_version_steps() -> Vec<(Write, OutcomeSummary)> {
    let create_with_condition = |condition, write| Write { condition, ..write };
    let create_new = |source| Write { action: Action::Create, ..create_put("a", source) };
    let wrong_write = WriteCondition::LastWrite { sequence: SequenceNumber(999), epoch: Epoch(1) };
    let (external, external_or_equal) =
        (WriteCondition::ExternalVersion, WriteCondition::ExternalVersionOrEqual);
    vec![
        (create_update("a", r#"{"x":1}"#), Err(ErrorKind::DocumentMissing)),
        (create_new(r#"{"x":1}"#), Ok((Created, 1))),
        (create_new(r#"{"x":2}"#), Err(ErrorKind::VersionConflict)),
        (create_put("a", r#"{"x":{"y":1}}"#), Ok((Updated, 2))),
        (create_update("a", r#"{"x":{"y":1}}"#), Ok((Noop, 2))),
        (create_with_condition(wrong_write, create_delete("a")), Err(ErrorKind::VersionConflict)),
        (create_delete("a"), Ok((Deleted, 3))),
        (create_delete("a"), Ok((NotFound, 4))),
        (create_with_condition(external(4), create_put("a", "{}")), Err(ErrorKind::VersionConflict)),
        (create_new("{}"), Ok((Created, 5))),
        (create_with_condition(external(9), create_put("a", "{}")), Ok((Updated, 9))),
        (create_with_condition(external_or_equal(8), create_put("a", "{}")), Err(ErrorKind::VersionConflict)),
        (create_with_condition(external_or_equal(9), create_put("a", r#"{"x":{"y":1}}"#)), Ok((Updated, 9))),
        (create_update("a", r#"{"x":{"z":2}}"#), Ok((Updated, 10))),
        (create_update("a", r#"{"w":3}"#), Ok((Updated, 11))),
    ]
}

async fn assert_final_version(cluster: &Cluster, index: &IndexMetadata) {
    let expected = (11, r#"{"x":{"y":1,"z":2},"w":3}"#.to_owned());
    assert_eq!(cluster.get_document(index, "a").await, Some(expected.clone()));
    assert_eq!(cluster.list_documents(index).await, Documents::from([("a".into(), expected)]));
}

#[tokio::test(start_paused = true)]
async fn decides_versions_within_one_batch() {
    let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
    let (writes, expected): (Vec<_>, Vec<_>) = list_version_steps().into_iter().unzip();
    let outcomes = cluster.write_documents(&index, &writes).await;
    assert_eq!(outcomes.into_iter().map(summarize_outcome).collect::<Vec<_>>(), expected);
    assert_final_version(&cluster, &index).await;
}

#[tokio::test(start_paused = true)]
async fn decides_versions_across_refreshes_moves_and_crashes() {
    for interruption in ["none", "refresh", "move", "crash"] {
        let (cluster, index) = (Cluster::start(2, 2, create_short_config()).await, create_index(1, 1));
        for (step_index, (write, expected)) in list_version_steps().into_iter().enumerate() {
            let outcome = summarize_outcome(cluster.write_document(&index, write).await);
            assert_eq!(outcome, expected, "step {step_index} with interruption {interruption}");
            match interruption {
                "refresh" => drop(cluster.list_documents(&index).await),
                "move" => cluster.assign_shard(ShardId(1), (step_index + 1) % 2),
                "crash" => drop(cluster.restart_all_nodes().await),
                _ => {}
            }
        }
        assert_final_version(&cluster, &index).await;
    }
}

#[tokio::test(start_paused = true)]
async fn accepts_last_write_condition_from_earlier_epoch() {
    let (cluster, index) = (Cluster::start(3, 1, create_short_config()).await, create_index(1, 1));
    let WriteReceipt { sequence, epoch, .. } =
        cluster.write_document(&index, create_put("a", "{}")).await.unwrap();
    cluster.restart_all_nodes().await;
    let write = Write { condition: WriteCondition::LastWrite { sequence, epoch }, ..create_put("a", "{}") };
    assert!(cluster.write_document(&index, write.clone()).await.unwrap().epoch > epoch);
    assert_eq!(cluster.write_document(&index, write).await.unwrap_err().kind, ErrorKind::VersionConflict);
}

#[tokio::test(start_paused = true)]
async fn upserts_missing_document() {
    let (cluster, index) = (Cluster::start(4, 1, create_short_config()).await, create_index(1, 1));
    for expected in [(1, r#"{"u":1}"#), (2, r#"{"u":1,"p":2}"#)] {
        let mut batch =
            cluster.create_batch(&index, &[create_put("", r#"{"u":1}"#), create_update("a", r#"{"p":2}"#)]);
        let upsert = Some(batch.operations.remove(0).source);
        batch.operations[0].action = Action::Update { upsert, detect_noop: true };
        cluster.send_batch(&batch).await;
        assert_eq!(cluster.get_document(&index, "a").await, Some((expected.0, expected.1.into())));
    }
}

/// Merges move rows, so a generated id cannot hold a row number.
#[tokio::test(start_paused = true)]
async fn replaces_and_deletes_by_generated_id_after_merges() {
    let (cluster, index) = (Cluster::start(5, 1, create_short_config()).await, create_index(1, 1));
    for number in 0..20 {
        cluster.write_documents(&index, &create_lines(number * 3..number * 3 + 3)).await;
        cluster.list_documents(&index).await;
    }
    cluster.sleep_seconds(5.0).await;
    assert!(cluster.get_node(0).get_metric("merges_total") > 0);
    cluster.restart_all_nodes().await;
    let mut expected = cluster.list_documents(&index).await;
    let ids: Vec<String> = expected.keys().cloned().collect();
    assert_eq!(cluster.get_document(&index, &ids[7]).await.as_ref(), expected.get(&ids[7]));
    let outcomes =
        cluster.write_documents(&index, &[create_put(&ids[7], "{}"), create_delete(&ids[30])]).await;
    assert_eq!(
        outcomes.into_iter().map(summarize_outcome).collect::<Vec<_>>(),
        [Ok((Updated, 2)), Ok((Deleted, 2))]
    );
    expected.insert(ids[7].clone(), (2, "{}".into()));
    expected.remove(&ids[30]);
    for _ in 0..2 {
        assert_eq!(cluster.get_document(&index, &ids[7]).await.as_ref(), expected.get(&ids[7]));
        assert_eq!(cluster.get_document(&index, &ids[30]).await, None);
        assert_eq!(cluster.list_documents(&index).await, expected);
        cluster.restart_all_nodes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn applies_repeated_batch_once_across_commit_move_and_crash() {
    let (cluster, index) = (Cluster::start(6, 2, create_short_config()).await, create_index(1, 1));
    let batch = cluster.create_batch(&index, &create_lines(0..3));
    let (outcomes, concurrent_outcomes) =
        futures::join!(cluster.send_batch(&batch), cluster.send_batch(&batch));
    assert_eq!(outcomes, concurrent_outcomes);
    cluster.assign_shard(ShardId(1), 1);
    assert_eq!(cluster.send_batch(&batch).await, outcomes);
    let uncommitted_batch = cluster.create_batch(&index, &create_lines(3..5));
    let uncommitted_outcomes = cluster.send_batch(&uncommitted_batch).await;
    let owner = cluster.restart_all_nodes().await;
    assert_eq!(cluster.send_batch(&batch).await, outcomes);
    assert_eq!(cluster.send_batch(&uncommitted_batch).await, uncommitted_outcomes);

    let mut last_batch = cluster.create_batch(&index, &create_lines(5..6));
    last_batch.lowest_pending_number = last_batch.id.number;
    cluster.send_batch(&last_batch).await;
    assert_eq!(cluster.call_node(owner, &batch).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    cluster.assert_lines(&index, 6).await;
}

/// A shipper drops a line on a conflict, so the conflicting write must be durable by then.
#[tokio::test(start_paused = true)]
async fn withholds_conflict_and_get_of_unconfirmed_write() {
    let (cluster, index) = (Cluster::start(7, 1, create_short_config()).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(|method, _| (method == Method::Put).then_some(Fault::Lose));
    let write = Write { action: Action::Create, ..create_put("a", "{}") };
    let [first, second] = [(); 2].map(|()| cluster.create_batch(&index, std::slice::from_ref(&write)));
    let get = GetRequest {
        shard: ShardId(1),
        documents: vec![(index.uuid, "a".into())],
        options: Default::default(),
    };
    let (first, second, get) =
        futures::join!(cluster.call_node(0, &first), cluster.call_node(0, &second), async {
            cluster.sleep_seconds(0.1).await;
            cluster.call_node(0, &get).await
        });
    assert_eq!([first.unwrap_err().kind, second.unwrap_err().kind], [ErrorKind::OutcomeUnknown; 2]);
    assert_eq!(get.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn refuses_writes_to_deleted_index_forever() {
    let (cluster, index) = (Cluster::start(8, 1, create_short_config()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await;
    for _ in 0..3 {
        let outcome = cluster.write_document(&index, create_put("", "{}")).await;
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::StaleCatalog);
        let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Recent)).await;
        assert_eq!(view.indexes[0].segments, SegmentListUpdate::IndexDeleted);
        cluster.restart_all_nodes().await;
        cluster.sleep_seconds(2.0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn asks_for_metadata_and_refuses_malformed_batches() {
    let (cluster, index) = (Cluster::start(9, 1, create_short_config()).await, create_index(1, 1));
    let mut batch = cluster.create_batch(&index, &create_lines(0..1));
    batch.indexes[0].metadata = None;
    assert_eq!(cluster.call_node(0, &batch).await.unwrap(), BatchResponse::NeedMetadata(vec![index.uuid]));
    let corruptions: [fn(&mut Operation); 4] = [
        |operation| operation.index = 1,
        |operation| operation.source.end += 1,
        |operation| operation.id = 5..900,
        |operation| operation.action = Action::Delete,
    ];
    for corrupt_operation in corruptions {
        let mut malformed_batch = batch.clone();
        corrupt_operation(&mut malformed_batch.operations[0]);
        assert_eq!(
            cluster.call_node(0, &malformed_batch).await.unwrap_err().kind,
            ErrorKind::InvalidArgument
        );
    }
    cluster.assert_lines(&index, 0).await;
}

#[tokio::test(start_paused = true)]
async fn rules_out_new_ids_without_reading_the_store() {
    let (cluster, index) = (Cluster::start(10, 1, IndexerConfig::default()).await, create_index(1, 1));
    let create_writes =
        |round| (0..500).map(|number| create_put(&format!("{round}-{number}"), "{}")).collect::<Vec<_>>();
    for round in 0..20 {
        cluster.write_documents(&index, &create_writes(round)).await;
        cluster.list_documents(&index).await;
    }
    let node = cluster.get_node(cluster.restart_all_nodes().await);
    cluster.sleep_seconds(5.0).await;
    node.backend
        .set_rule(|method, key| (method == Method::Get && key.starts_with("data-")).then_some(Fault::Lose));
    node.backend.take_requests();
    let outcomes = cluster.write_documents(&index, &create_writes(20)).await;
    assert!(outcomes.into_iter().all(|outcome| summarize_outcome(outcome) == Ok((Created, 1))));
    assert!(node.backend.take_requests().iter().all(|(_, key)| key.starts_with("log-")));
    assert!(node.get_metric("id_hash_bytes") >= 8 * 10_000);
}

#[tokio::test(start_paused = true)]
async fn finds_ids_with_no_memory_for_hashes() {
    let config = IndexerConfig { max_id_hash_bytes: 0, ..create_short_config() };
    let (cluster, index) = (Cluster::start(11, 1, config).await, create_index(1, 1));
    for version in 1..10 {
        let writes = [create_put("a", "{}"), create_put(&version.to_string(), "{}")];
        let outcomes = cluster.write_documents(&index, &writes).await;
        assert_eq!(
            outcomes.into_iter().map(|outcome| outcome.unwrap().version).collect::<Vec<_>>(),
            [version, 1]
        );
        assert_eq!(cluster.list_documents(&index).await.len() as u64, version + 1);
    }
    cluster.sleep_seconds(2.0).await;
    assert_eq!(cluster.get_node(0).get_metric("id_hash_bytes"), 0);
}

fn count_log_bytes(cluster: &Cluster) -> u64 {
    let metrics = cluster.get_node(0).environment.encode_metrics().unwrap();
    let log_bytes = metrics.lines().find_map(|line| line.strip_prefix("dunlin_log_appended_bytes_total "));
    log_bytes.unwrap().parse().unwrap()
}

fn format_large_source(members: &str) -> String {
    format!(r#"{{"text":"{}"{members}}}"#, "x".repeat(1 << 20))
}

#[tokio::test(start_paused = true)]
async fn applies_every_update_of_a_large_document_and_logs_only_the_last() {
    let (cluster, index) = (Cluster::start(12, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", &format_large_source(""))).await.unwrap();
    let updates: Vec<_> = (1..=50_000).map(|n| create_update("a", &format!(r#"{{"n":{n}}}"#))).collect();
    for (n, outcome) in (1..).zip(cluster.write_documents(&index, &updates).await) {
        assert_eq!(summarize_outcome(outcome), Ok((Updated, n + 1)));
    }
    assert!(count_log_bytes(&cluster) < 10 << 20);
    let expected = (50_001, format_large_source(r#","n":50000"#));
    assert!(cluster.get_document(&index, "a").await.unwrap() == expected);
    assert!(cluster.list_documents(&index).await.into_values().eq([expected]));
}

#[tokio::test(start_paused = true)]
async fn concurrent_updates_of_a_large_document_lose_no_field() {
    let (cluster, index) = (Cluster::start(13, 1, create_short_config()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", &format_large_source(""))).await.unwrap();
    let add_fields = async |client: u32| {
        let updates = [0, 1].map(|field| create_update("a", &format!(r#"{{"{client}-{field}":true}}"#)));
        cluster.write_documents(&index, &updates).await
    };
    futures::future::join_all((0..8).map(add_fields)).await;
    let (version, source) = cluster.list_documents(&index).await.remove("a").unwrap();
    assert_eq!((version, source.matches("true").count()), (17, 16));
}

#[tokio::test(start_paused = true)]
async fn updates_past_the_limit_on_read_sources_all_apply() {
    let (cluster, index) = (Cluster::start(14, 1, IndexerConfig::default()).await, create_index(1, 1));
    let (ids, source): (Vec<_>, _) = ((0..160).map(|id| id.to_string()).collect(), format_large_source(""));
    for id in &ids {
        cluster.write_document(&index, create_put(id, &source)).await.unwrap();
    }
    cluster.sleep_seconds(30.0).await;
    let updates: Vec<_> = ids.iter().map(|id| create_update(id, r#"{"n":1}"#)).collect();
    let outcomes = cluster.write_documents(&index, &updates).await;
    for (id, outcome) in ids.iter().zip(outcomes) {
        assert_eq!(summarize_outcome(outcome), Ok((Updated, 2)));
        assert!(cluster.get_document(&index, id).await.unwrap() == (2, format_large_source(r#","n":1"#)));
    }
}

/// An update that fails makes the owner write out every version of its document.
#[tokio::test(start_paused = true)]
async fn updates_past_the_limit_on_merged_versions_all_apply() {
    let (cluster, index) = (Cluster::start(20, 1, IndexerConfig::default()).await, create_index(1, 1));
    let ids = ["plain", "conditional", "failing"];
    cluster.write_documents(&index, &ids.map(|id| create_put(id, &format_large_source("")))).await;
    let mut writes: Vec<_> =
        (0..110).flat_map(|n| ids.map(|id| create_update(id, &format!(r#"{{"n":{n}}}"#)))).collect();
    writes.push(Write { condition: WriteCondition::ExternalVersion(1), ..create_delete("conditional") });
    writes.push(create_update("failing", &format!(r#"{{"more":"{}"}}"#, "x".repeat(15 << 20))));
    let outcomes = cluster.write_documents(&index, &writes).await;
    let expected = (2..112).flat_map(|version| [Some((Updated, version)); 3]).chain([None; 2]);
    assert!(outcomes.into_iter().map(|outcome| summarize_outcome(outcome).ok()).eq(expected));
    for id in ids {
        assert!(cluster.get_document(&index, id).await.unwrap() == (111, format_large_source(r#","n":109"#)));
    }
}

/// Returns the versions of all operations, in order.
async fn send_with_continuations(cluster: &Cluster, batches: &[WriteBatch]) -> Vec<u64> {
    let encode_batch = |batch| dunlin_core::codec::encode_message(batch).unwrap().into();
    let message =
        WriteBatch { continuations: batches[1..].iter().map(encode_batch).collect(), ..batches[0].clone() };
    let BatchResponse::Applied(outcome, _, later_outcomes) =
        cluster.call_owner(message.shard, &message).await.unwrap()
    else {
        panic!("the message has the metadata of its index");
    };
    let outcomes = [&outcome].into_iter().chain(&later_outcomes).zip(batches);
    let outcomes = outcomes.flat_map(|(outcome, batch)| outcome.expand_outcomes(batch.operations.len()));
    outcomes.map(|outcome| outcome.unwrap().version).collect()
}

#[tokio::test(start_paused = true)]
async fn a_successor_applies_only_the_continuations_that_were_not_logged() {
    let (cluster, index) = (Cluster::start(15, 1, IndexerConfig::default()).await, create_index(1, 1));
    let create_batch = |number| {
        let source = format!(r#"{{"n":{number}}}"#);
        cluster.create_batch(&index, &[create_put("a", &source), create_put("", &source)])
    };
    let batches = [0, 1, 2, 3].map(create_batch);
    assert_eq!(send_with_continuations(&cluster, &batches[..2]).await, [1, 1, 2, 1]);
    cluster.restart_all_nodes().await;
    for _ in 0..2 {
        assert_eq!(send_with_continuations(&cluster, &batches).await, [1, 1, 2, 1, 3, 1, 4, 1]);
    }
    assert_eq!(cluster.get_document(&index, "a").await, Some((4, r#"{"n":3}"#.into())));
    assert_eq!(cluster.list_documents(&index).await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn many_tombstones_survive_a_takeover_and_then_expire() {
    let (cluster, index) = (Cluster::start(16, 1, IndexerConfig::default()).await, create_index(1, 1));
    let write_all = async |create_write: fn(&str) -> Write, step: usize| {
        let writes: Vec<_> = (0..30_000).step_by(step).map(|id| create_write(&id.to_string())).collect();
        let outcomes = cluster.write_documents(&index, &writes).await;
        outcomes.into_iter().map(|outcome| outcome.unwrap().version).collect::<Vec<_>>()
    };
    // One commit adds, removes and adds again the tombstones of the even ids.
    write_all(create_delete, 1).await;
    write_all(|id| create_put(id, "{}"), 2).await;
    write_all(create_delete, 2).await;
    cluster.sleep_seconds(25.0).await;
    let budget = cluster.get_node(cluster.restart_all_nodes().await).environment.get_memory_budget().clone();
    assert!(write_all(create_delete, 1).await == [4, 2].repeat(15_000));
    assert!(budget.get_reserved_bytes() > 30_000 * 96);
    cluster.sleep_seconds(80.0).await;
    assert_eq!(budget.get_reserved_bytes(), 0);
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.sleep_seconds(25.0).await;
    cluster.restart_all_nodes().await;
    assert!(write_all(create_delete, 1).await == [1; 30_000]);
}

#[tokio::test(start_paused = true)]
async fn only_the_update_that_makes_a_document_too_large_fails() {
    let (cluster, index) = (Cluster::start(17, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", &format_large_source(""))).await.unwrap();
    let large_partial = format!(r#"{{"more":"{}"}}"#, "x".repeat(15 << 20));
    let updates =
        [r#"{"n":1}"#, &large_partial, r#"{"n":1}"#, r#"{"n":2}"#].map(|partial| create_update("a", partial));
    let outcomes = cluster.write_documents(&index, &updates).await;
    let summaries: Vec<_> = outcomes.into_iter().map(|outcome| summarize_outcome(outcome).ok()).collect();
    assert_eq!(summaries, [Some((Updated, 2)), None, Some((Noop, 2)), Some((Updated, 3))]);
    assert!(cluster.get_document(&index, "a").await == Some((3, format_large_source(r#","n":2"#))));
}

#[tokio::test(start_paused = true)]
async fn a_successor_resumes_a_batch_of_large_updates_and_repeats_none() {
    let (cluster, index) = (Cluster::start(18, 1, IndexerConfig::default()).await, create_index(1, 1));
    for id in 0..20 {
        cluster.write_document(&index, create_put(&id.to_string(), &format_large_source(""))).await.unwrap();
    }
    let updates = (0..40).map(|n| create_update(&(n % 20).to_string(), &format!(r#"{{"n":{n}}}"#)));
    let batch = cluster.create_batch(&index, &updates.chain(create_lines(0..1)).collect::<Vec<_>>());
    let get_version = async |id| cluster.get_document(&index, id).await.unwrap().0;
    let mut upload_count = 0;
    cluster.get_node(0).backend.set_rule(move |method, key| {
        upload_count += u32::from(method == Method::Put && key.starts_with("log-"));
        (method == Method::Put && upload_count > 1).then_some(Fault::Lose)
    });
    tokio::select! {
        biased;
        _ = cluster.call_node(0, &batch) => panic!("the batch needs five records"),
        () = cluster.sleep_seconds(2.0) => {}
    }
    cluster.restart_all_nodes().await;
    assert!(get_version("0").await > 1 && get_version("19").await < 3);
    let (outcomes, repeated_outcomes) =
        futures::join!(cluster.send_batch(&batch), cluster.send_batch(&batch));
    assert_eq!(outcomes, repeated_outcomes);
    let expected = (0..40).map(|n| Ok((Updated, 2 + n / 20))).chain([Ok((Created, 1))]);
    assert_eq!(Vec::from_iter(outcomes.into_iter().map(summarize_outcome)), Vec::from_iter(expected));
    let documents = cluster.list_documents(&index).await;
    assert_eq!(documents.len(), 21);
    for id in 0..20 {
        assert!(documents[&id.to_string()] == (3, format_large_source(&format!(r#","n":{}"#, id + 20))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_repeat_of_a_batch_with_a_large_outcome_is_refused() {
    let (cluster, index) = (Cluster::start(19, 1, IndexerConfig::default()).await, create_index(1, 1));
    let batch = cluster.create_batch(&index, &vec![create_put("a", "{}"); 1_000]);
    let outcomes = cluster.send_batch(&batch).await;
    // A sender repeats a batch for up to `MAX_WRITE_DURATION`.
    cluster.sleep_seconds(dunlin_core::limits::MAX_WRITE_DURATION.as_secs_f64()).await;
    assert!(cluster.call_node(0, &batch).await.is_ok());
    assert_eq!(cluster.send_batch(&batch).await, outcomes);
    cluster.sleep_seconds(40.0).await;
    assert_eq!(cluster.call_node(0, &batch).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    assert_eq!(cluster.write_document(&index, create_put("a", "{}")).await.unwrap().version, 1_001);
}

#[tokio::test(start_paused = true)]
async fn logs_each_document_of_interleaved_updates_once() {
    for (document_count, commit_seconds) in [(10, 0.0), (40, 30.0)] {
        let (cluster, index) = (Cluster::start(21, 1, IndexerConfig::default()).await, create_index(1, 1));
        let ids = Vec::from_iter((0..document_count).map(|id| id.to_string()));
        for id in &ids {
            cluster.write_document(&index, create_put(id, &format_large_source(""))).await.unwrap();
        }
        cluster.sleep_seconds(commit_seconds).await;
        let initial_bytes = count_log_bytes(&cluster);
        let create_cycle = |n| ids.iter().map(move |id| create_update(id, &format!(r#"{{"n":{n}}}"#)));
        let outcomes = cluster.write_documents(&index, &Vec::from_iter((0..20).flat_map(create_cycle))).await;
        let expected = (2..22).flat_map(|version| vec![Ok((Updated, version)); document_count]);
        assert!(outcomes.into_iter().map(summarize_outcome).eq(expected));
        assert_eq!((count_log_bytes(&cluster) - initial_bytes) >> 20, document_count as u64);
        for id in &ids {
            assert!(cluster.get_document(&index, id).await == Some((21, format_large_source(r#","n":19"#))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn logs_each_document_once_between_conditions_that_cannot_hold() {
    let (cluster, index) = (Cluster::start(23, 1, IndexerConfig::default()).await, create_index(1, 1));
    for id in ["0", "1"] {
        cluster.write_document(&index, create_put(id, &format_large_source(""))).await.unwrap();
    }
    let initial_bytes = count_log_bytes(&cluster);
    let create_write = |n: u64| {
        let failing_condition = WriteCondition::LastWrite { sequence: SequenceNumber(0), epoch: Epoch(1) };
        let condition = if n % 4 < 2 { WriteCondition::None } else { failing_condition };
        Write { condition, ..create_update(&(n % 2).to_string(), &format!(r#"{{"n":{n}}}"#)) }
    };
    let outcomes = cluster.write_documents(&index, &Vec::from_iter((0..400).map(create_write))).await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 200);
    assert_eq!((count_log_bytes(&cluster) - initial_bytes) >> 20, 2);
}

/// The conditions name sequence numbers that the bulk itself assigns, and that a concurrent writer shifts.
#[tokio::test(start_paused = true)]
async fn conditions_among_deferred_updates_see_each_earlier_operation() {
    let (cluster, index) = (Cluster::start(24, 1, IndexerConfig::default()).await, create_index(1, 1));
    let (random, text, mut held_count) = (&mut fastrand::Rng::with_seed(1), "x".repeat(300 << 10), 0);
    for round in 0..60 {
        // The last receipt and the members `a` and `b` of each document.
        let mut documents = Vec::new();
        for id in ["0", "1"] {
            let write = create_put(id, &format!(r#"{{"text":"{text}","a":0,"b":0}}"#));
            documents.push((cluster.write_document(&index, write).await.unwrap(), [0, 0]));
        }
        let WriteReceipt { sequence, epoch, .. } = documents[0].0;
        let steps = Vec::from_iter((0..24).map(|position| {
            let named_sequence =
                random.bool().then(|| SequenceNumber(sequence.0 + random.u64(..position / 2 + 3)));
            (random.usize(..2), random.usize(..2), random.u32(..3), named_sequence)
        }));
        let writes = Vec::from_iter(steps.iter().map(|&(document, member, value, named_sequence)| {
            Write {
                condition: named_sequence
                    .map_or(WriteCondition::None, |sequence| WriteCondition::LastWrite { sequence, epoch }),
                ..create_update(&document.to_string(), &format!(r#"{{"{}":{value}}}"#, ["a", "b"][member]))
            }
        }));
        let lines = create_lines(0..1);
        let write_lines =
            futures::future::join_all((0..round % 3).map(|_| cluster.write_documents(&index, &lines)));
        let (outcomes, _) = futures::join!(cluster.write_documents(&index, &writes), write_lines);
        for ((document, member, value, named_sequence), outcome) in steps.into_iter().zip(outcomes) {
            let (receipt, values) = &mut documents[document];
            let expected = match named_sequence {
                Some(sequence) if sequence != receipt.sequence => Err(ErrorKind::VersionConflict),
                _ if values[member] == value => Ok((Noop, receipt.version)),
                _ => Ok((Updated, receipt.version + 1)),
            };
            assert_eq!(summarize_outcome(outcome.clone()), expected, "round {round}");
            if let Ok(new_receipt) = outcome {
                (*receipt, values[member]) = (new_receipt, value);
                held_count += usize::from(named_sequence.is_some());
            }
        }
        for (id, (receipt, [a, b])) in ["0", "1"].into_iter().zip(documents) {
            let expected = (receipt.version, format!(r#"{{"text":"{text}","a":{a},"b":{b}}}"#));
            assert!(cluster.get_document(&index, id).await == Some(expected), "round {round}");
        }
    }
    assert!(held_count > 30, "{held_count}");
}

#[tokio::test(start_paused = true)]
async fn waits_for_an_upload_that_shares_a_low_bandwidth_with_its_repeats() {
    let (cluster, index) = (Cluster::start(22, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", &format_large_source(""))).await.unwrap();
    // The record has 1 MiB, which alone would take 32 s at the minimum rate.
    cluster.get_node(0).backend.set_rule(|method, key| {
        (method == Method::Put && key.starts_with("log-") && !key.ends_with("probe"))
            .then_some(Fault::Delay(std::time::Duration::from_secs(90)))
    });
    let batch = cluster.create_batch(&index, &[create_update("a", r#"{"n":1}"#)]);
    let address = &cluster.get_node(0).member.rpc_address;
    let response = cluster.rpc_client.call(address, &batch, dunlin_core::limits::MAX_WRITE_DURATION).await;
    assert!(matches!(response.unwrap(), BatchResponse::Applied(..)));
}
