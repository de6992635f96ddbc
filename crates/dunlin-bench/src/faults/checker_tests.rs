//! Every rule must reject a history that breaks it, and accept the nearest history that does not.

use serde_json::json;

use super::checker::{Rule, check_history};
use super::history::{BatchSearch, BatchWrite, Call, FaultRecord, History, Operation, RegisterState};
use super::recovery::compute_resume_ms;
use super::scenarios::Scenario;
use super::streams::Stream;

const BATCH_SIZE: u64 = 3;

fn create_stream() -> Stream {
    Stream {
        index_name: "stream-00".to_owned(),
        has_client_ids: true,
        batch_size: BATCH_SIZE,
        start_ms: 1 << 40,
    }
}

/// Every operation takes half a second.
fn create_operation(sent_seconds: f64, call: Call) -> Operation {
    let sent_ms = sent_seconds * 1e3;
    Operation {
        node: 0,
        session: None,
        sent_ms,
        received_ms: sent_ms + 500.0,
        status: 200,
        error: None,
        call,
    }
}

fn create_write(sent_seconds: f64, batch: u64, configure: fn(&mut BatchWrite)) -> Operation {
    let mut write = BatchWrite { batch, item_statuses: vec![(201, BATCH_SIZE)], ..BatchWrite::default() };
    configure(&mut write);
    create_operation(sent_seconds, Call::Write(write))
}

/// A search whose answer has `counts[batch]` lines of each batch.
fn create_search(sent_seconds: f64, counts: &[u64], configure: fn(&mut BatchSearch)) -> Operation {
    let stream = create_stream();
    let batches = || (0..).zip(counts.iter().copied()).filter(|(_, count)| *count > 0);
    let lines = batches().flat_map(|(batch, count)| (0..count).map(move |line| (batch, line)));
    let mut search = BatchSearch {
        batches: 0..10,
        total: counts.iter().sum(),
        buckets: batches().map(|(batch, count)| (batch, count, (3 * batch + 5) as f64)).collect(),
        sources: lines.take(2).map(|(batch, line)| stream.render_source(batch, line)).collect(),
        ..BatchSearch::default()
    };
    configure(&mut search);
    create_operation(sent_seconds, Call::Search(search))
}

fn create_overwrite(sent_seconds: f64, version: u64, value: u64) -> Operation {
    create_operation(sent_seconds, Call::RegisterWrite { key: 0, state: RegisterState { version, value } })
}

fn create_read(sent_seconds: f64, is_search: bool, states: &[(u64, u64)]) -> Operation {
    let states = states.iter().map(|&(version, value)| RegisterState { version, value }).collect();
    create_operation(sent_seconds, Call::RegisterRead { key: 0, is_search, states })
}

fn mark_failed(operation: Operation, status: u16) -> Operation {
    Operation { status, error: Some(String::new()), ..operation }
}

fn mark_deletion(write: &mut BatchWrite) {
    (write.is_deletion, write.item_statuses) = (true, vec![(200, BATCH_SIZE)]);
}

/// Appends an audit whose answer has `final_counts`.
fn create_history(operations: &[&Operation], final_counts: &[u64]) -> History {
    let audit = create_search(100.0, final_counts, |search| search.is_audit = true);
    History {
        streams: vec![create_stream()],
        operations: operations.iter().copied().cloned().chain([audit]).collect(),
        store_statistics: json!({"deleted_reads": {"count": 0}}),
        ..History::default()
    }
}

#[track_caller]
fn assert_history_breaks(history: &History, expected: &[Rule]) {
    let violations = check_history(history).0;
    assert_eq!(violations.keys().copied().collect::<Vec<_>>(), expected, "{violations:?}");
}

#[track_caller]
fn assert_breaks(operations: &[&Operation], final_counts: &[u64], expected: &[Rule]) {
    assert_history_breaks(&create_history(operations, final_counts), expected);
}

#[test]
fn acknowledged_writes_must_survive() {
    let write = create_write(0.0, 0, |_| {});
    assert_breaks(&[&write], &[3], &[]);
    assert_breaks(&[&write], &[2], &[Rule::Durability]);
    assert_breaks(&[&mark_failed(write.clone(), 503)], &[2], &[]);
    let deletion = create_write(1.0, 0, mark_deletion);
    assert_breaks(&[&write, &deletion], &[0], &[]);
    assert_breaks(&[&write, &deletion], &[3], &[Rule::Durability]);
    let mut unaudited = create_history(&[&write], &[3]);
    unaudited.operations.pop();
    assert_history_breaks(&unaudited, &[Rule::Durability]);
}

#[test]
fn searches_must_be_fresh_or_labelled() {
    let write = create_write(0.0, 0, |_| {});
    assert_breaks(&[&write, &create_search(5.4, &[], |_| {})], &[3], &[]);
    assert_breaks(&[&write, &create_search(5.5, &[], |_| {})], &[3], &[Rule::Freshness]);
    let allowed =
        create_search(6.0, &[], |search| (search.allows_partial, search.is_labelled_partial) = (true, true));
    assert_breaks(&[&write, &allowed], &[3], &[]);
    assert_breaks(
        &[&write, &create_search(6.0, &[], |search| search.allows_partial = true)],
        &[3],
        &[Rule::Freshness],
    );
    assert_breaks(
        &[&write, &create_search(6.0, &[], |search| search.is_labelled_partial = true)],
        &[3],
        &[Rule::PartialIsOptIn],
    );
    assert_breaks(
        &[&write, &create_search(1.0, &[], |search| search.waits_for_writes = true)],
        &[3],
        &[Rule::WaitForWrites],
    );
    let refreshed = create_write(0.0, 0, |write| write.waits_for_refresh = true);
    assert_breaks(&[&refreshed, &create_search(1.0, &[], |_| {})], &[3], &[Rule::WaitForWrites]);
}

#[test]
fn searches_must_not_go_backward() {
    let (first, second) = (create_write(0.0, 0, |_| {}), create_write(1.0, 1, |_| {}));
    assert_breaks(
        &[&first, &second, &create_search(2.0, &[0, 3], |_| {})],
        &[3, 3],
        &[Rule::ConsistentCommit],
    );
    assert_breaks(
        &[&first, &create_write(0.2, 1, |_| {}), &create_search(2.0, &[0, 3], |_| {})],
        &[3, 3],
        &[],
    );
    let (complete, empty) = (create_search(1.0, &[3], |_| {}), create_search(2.0, &[], |_| {}));
    assert_breaks(&[&first, &complete, &empty], &[3], &[Rule::MonotonicReads]);
    assert_breaks(&[&first, &complete, &create_search(1.2, &[], |_| {})], &[3], &[]);
    let add_session = |operation: &Operation| Operation { session: Some(0), ..operation.clone() };
    assert_breaks(&[&first, &add_session(&complete), &add_session(&empty)], &[3], &[Rule::Session]);
    assert_breaks(&[&add_session(&first), &add_session(&empty)], &[3], &[Rule::Session]);
    let deletion = create_write(10.0, 0, mark_deletion);
    let (deleted, restored) = (create_search(11.0, &[], |_| {}), create_search(12.0, &[3], |_| {}));
    assert_breaks(&[&first, &deletion, &deleted, &restored], &[0], &[Rule::MonotonicReads]);
}

#[test]
fn only_what_was_sent_may_appear() {
    let write = create_write(1.0, 0, |_| {});
    let expected = [Rule::OnlyWhatWasSent];
    assert_breaks(&[&write], &[4], &expected);
    assert_breaks(&[&mark_failed(write.clone(), 429)], &[3], &expected);
    assert_breaks(&[&write, &create_search(0.0, &[3], |_| {})], &[3], &expected);
    assert_breaks(&[&write, &create_search(2.0, &[3], |search| search.buckets[0].2 += 1.0)], &[3], &expected);
    assert_breaks(&[&write, &create_search(2.0, &[3], |search| search.total += 1)], &[3], &expected);
    let altered = create_search(2.0, &[3], |search| {
        search.sources[0] = search.sources[0].replace("request", "requesu")
    });
    assert_breaks(&[&write, &altered], &[3], &expected);
}

#[test]
fn valid_requests_fail_only_as_a_whole() {
    let (write, conflict) =
        (create_write(0.0, 0, |_| {}), create_write(1.0, 0, |write| write.item_statuses[0].0 = 409));
    assert_breaks(&[&mark_failed(write.clone(), 0), &conflict], &[3], &[]);
    assert_breaks(&[&conflict], &[3], &[Rule::ErrorStatus]);
    assert_breaks(
        &[&create_write(0.0, 0, |write| write.item_statuses = vec![(201, 2), (503, 1)])],
        &[2],
        &[Rule::ErrorStatus],
    );
    assert_breaks(&[&mark_failed(write, 500)], &[], &[Rule::ErrorStatus]);
}

#[test]
fn failed_write_must_not_replace_a_later_write() {
    let (later, read) = (create_overwrite(1.0, 1, 20), create_read(2.0, false, &[(2, 10)]));
    let create_failure = |sent_seconds| mark_failed(create_overwrite(sent_seconds, 0, 10), 503);
    assert_breaks(&[&create_failure(0.0), &later, &read], &[], &[Rule::Durability]);
    assert_breaks(&[&create_failure(0.8), &later, &read], &[], &[]);
}

#[test]
fn registers_must_be_linearizable() {
    let (first, second) = (create_overwrite(0.0, 1, 10), create_overwrite(1.0, 2, 20));
    assert_breaks(
        &[&first, &second, &create_read(1.2, false, &[(1, 10)]), &create_read(2.0, true, &[(1, 10)])],
        &[],
        &[],
    );
    assert_breaks(&[&first, &second, &create_read(2.0, false, &[(1, 10)])], &[], &[Rule::GetIsCurrent]);
    assert_breaks(&[&first, &create_read(2.0, false, &[])], &[], &[Rule::GetIsCurrent]);
    assert_breaks(&[&first, &second, &create_read(7.0, true, &[(1, 10)])], &[], &[Rule::Freshness]);
    assert_breaks(
        &[&first, &second, &create_read(2.0, true, &[(1, 10), (2, 20)])],
        &[],
        &[Rule::ConsistentCommit],
    );
    let (newer, older) = (create_read(2.0, true, &[(2, 20)]), create_read(3.0, true, &[(1, 10)]));
    assert_breaks(&[&first, &second, &newer, &older], &[], &[Rule::MonotonicReads]);
    assert_breaks(&[&first, &create_overwrite(0.1, 1, 20)], &[], &[Rule::SingleOwner]);
    assert_breaks(&[&second, &create_overwrite(2.0, 1, 30)], &[], &[Rule::SingleOwner]);
    assert_breaks(&[&first, &create_read(1.0, false, &[(2, 10)])], &[], &[Rule::OnlyWhatWasSent]);
    assert_breaks(
        &[&mark_failed(first, 429), &create_read(1.0, false, &[(1, 10)])],
        &[],
        &[Rule::OnlyWhatWasSent],
    );
}

#[test]
fn the_cluster_must_stay_healthy() {
    let healthy = create_history(&[], &[]);
    let store_statistics = json!({"deleted_reads": {"count": 1}});
    assert_history_breaks(&History { store_statistics, ..healthy.clone() }, &[Rule::NoDeletedRead]);
    let peak_resident_bytes = [("indexer".to_owned(), 3e9)].into();
    assert_history_breaks(&History { peak_resident_bytes, ..healthy.clone() }, &[Rule::BoundedMemory]);
    for (pending_count, rules) in [(0, &[][..]), (10, &[Rule::NoGarbage])] {
        let output = format!("5 objects referenced, {pending_count} pending deletion, 0 unreferenced");
        let final_bucket = Some(super::history::BucketRecord { idle_seconds: 1.0, output });
        assert_history_breaks(&History { final_bucket, ..healthy.clone() }, rules);
    }
    assert_history_breaks(&History { unexpected_exits: vec![String::new()], ..healthy }, &[Rule::NoCrash]);
}

#[test]
fn service_resumes_when_both_writes_and_searches_succeed() {
    let fault = FaultRecord {
        scenario: Scenario::KillIndexer,
        description: String::new(),
        start_ms: 500.0,
        end_ms: 9e3,
        victims: vec![1],
    };
    let failed = mark_failed(create_write(1.0, 1, |_| {}), 503);
    let operations = [
        &create_write(0.0, 0, |_| {}),
        &failed,
        &create_search(2.0, &[3], |_| {}),
        &create_write(6.0, 2, |_| {}),
    ];
    assert_eq!(compute_resume_ms(&create_history(&operations, &[]), &fault), 6_000.0);
    assert_eq!(compute_resume_ms(&create_history(&operations[..3], &[]), &fault), f64::INFINITY);
}

#[test]
fn partial_results_must_omit_deleted_lines() {
    let (write, deletion) = (create_write(0.0, 0, |_| {}), create_write(1.0, 0, mark_deletion));
    for (sent_seconds, rules) in [(6.4, &[][..]), (6.5, &[Rule::PartialOmitsDeleted])] {
        let search = create_search(sent_seconds, &[1], |search| {
            (search.allows_partial, search.is_labelled_partial) = (true, true)
        });
        assert_breaks(&[&write, &deletion, &search], &[0], rules);
    }
}

#[test]
fn only_a_failed_node_may_be_silent_and_the_others_must_recover_in_time() {
    let fault = FaultRecord {
        scenario: Scenario::KillIndexer,
        description: String::new(),
        start_ms: 500.0,
        end_ms: 9e3,
        victims: vec![1],
    };
    let unanswered = mark_failed(create_search(1.0, &[], |_| {}), 0);
    for (silent_node, resume_seconds, rules) in [
        (1, 4.0, &[][..]),
        (1, 4.1, &[Rule::RecoveryTarget]),
        (0, 4.0, &[Rule::EveryRequestIsAnswered, Rule::RecoveryTarget]),
    ] {
        let operations = [
            &Operation { node: silent_node, ..unanswered.clone() },
            &create_search(resume_seconds, &[], |_| {}),
        ];
        assert_history_breaks(
            &History { faults: vec![fault.clone()], ..create_history(&operations, &[]) },
            rules,
        );
    }
}
