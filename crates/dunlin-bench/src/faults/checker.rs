//! Checks a history against the promises. Each `Rule` names the promise that it tests.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::Result;
use serde_json::Value;

use super::history::{BatchSearch, BatchWrite, Call, History, Operation};
use super::recovery::{check_availability, format_recovery_report};
use super::register_checker::check_registers;

pub const VISIBILITY_DELAY_MS: f64 = 5_000.0;
const MAX_RESIDENT_BYTES: f64 = (2_u64 << 30) as f64;
const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P1, P6: after every node lost its disk, each acknowledged write is there.
    Durability,
    /// P2: a get returns the last acknowledged version or a newer one.
    GetIsCurrent,
    /// P3, P7: a search that is not labelled partial has each write acknowledged 5 s before it.
    Freshness,
    /// P3: the same without delay, for `wait_for_writes` and `refresh=wait_for`.
    WaitForWrites,
    /// P4: a search that shows a write shows every earlier write to its shard, and one version per id.
    ConsistentCommit,
    /// P4: a session sees all that it has read or written.
    Session,
    /// Each search asks the owner, so no search goes back behind one that has ended, even without a token.
    MonotonicReads,
    /// P5: the versions of an id are acknowledged once each, in real-time order.
    SingleOwner,
    /// No line is duplicated or altered, and none appears that was not sent or was refused with 429.
    OnlyWhatWasSent,
    /// P7: a partial result goes only to a caller that allows it.
    PartialIsOptIn,
    /// A partial result has no line whose deletion was acknowledged 5 s before it.
    PartialOmitsDeleted,
    /// A node that runs answers every request.
    EveryRequestIsAnswered,
    /// Service resumes within the fault's target, and a single node's failure fails no request to another.
    RecoveryTarget,
    /// A valid request fails only as a whole, with 429 or 503, and a valid item never fails.
    ErrorStatus,
    /// P8: no deleted object is read.
    NoDeletedRead,
    /// P8: after the load stops, the bucket holds only intact referenced objects and fences.
    NoGarbage,
    BoundedMemory,
    /// No node exits by itself, and each exits within 30 s of SIGTERM.
    NoCrash,
}

/// Per rule, the number of violations and the first few.
#[derive(Default)]
pub struct Violations(pub BTreeMap<Rule, (u64, Vec<String>)>);

impl Violations {
    pub fn add_violation(&mut self, rule: Rule, describe_violation: impl FnOnce() -> String) {
        let (count, examples) = self.0.entry(rule).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLE_COUNT {
            examples.push(describe_violation());
        }
    }

    pub fn add_for_operation(
        &mut self,
        rule: Rule,
        history: &History,
        operation: &Operation,
        problem: std::fmt::Arguments,
    ) {
        self.add_violation(rule, || {
            let mut text = serde_json::to_string(operation).unwrap_or_default();
            text.truncate(text.floor_char_boundary(420));
            format!("at {:.3} s: {problem}: {text}", (operation.sent_ms - history.get_start_ms()) / 1e3)
        });
    }
}

/// When the creation, or the deletion, of one batch happened. A time is infinite if it never came.
#[derive(Clone, Copy)]
struct WriteTimes {
    /// The first attempt that was not refused with 429.
    sent_ms: f64,
    acknowledged_ms: f64,
    /// The acknowledgement of an attempt with `refresh=wait_for`.
    refreshed_ms: f64,
    /// The end of the first search that showed the whole effect.
    observed_ms: f64,
}

const NEVER: WriteTimes = WriteTimes {
    sent_ms: f64::INFINITY,
    acknowledged_ms: f64::INFINITY,
    refreshed_ms: f64::INFINITY,
    observed_ms: f64::INFINITY,
};

/// The stream, the batch, and whether this is its deletion.
type WriteKey = (usize, u64, bool);

struct BatchChecker<'a> {
    history: &'a History,
    writes: HashMap<WriteKey, WriteTimes>,
    /// When a session first had the write acknowledged or observed it.
    session_times_ms: HashMap<(usize, WriteKey), f64>,
    violations: &'a mut Violations,
}

impl BatchChecker<'_> {
    fn get_times(&self, key: WriteKey) -> WriteTimes {
        self.writes.get(&key).copied().unwrap_or(NEVER)
    }

    /// Call this for the writes in order of their send time.
    fn check_write(&mut self, operation: &Operation, write: &BatchWrite) {
        if operation.status == 429 {
            return;
        }
        let key = (write.stream, write.batch, write.is_deletion);
        let is_retry = self.writes.contains_key(&key);
        let times = self.writes.entry(key).or_insert(WriteTimes { sent_ms: operation.sent_ms, ..NEVER });
        if operation.error.is_some() {
            return;
        }
        let expected_status = if write.is_deletion { 200 } else { 201 };
        let is_stored =
            |&&(status, _): &&(u16, u64)| status == expected_status || (status == 409 && is_retry);
        let stored_count: u64 = write.item_statuses.iter().filter(is_stored).map(|(_, count)| count).sum();
        if stored_count != self.history.streams[write.stream].batch_size {
            return self.violations.add_for_operation(
                Rule::ErrorStatus,
                self.history,
                operation,
                format_args!("items failed"),
            );
        }
        times.acknowledged_ms = times.acknowledged_ms.min(operation.received_ms);
        // A conflict changes nothing, so nothing promises that it refreshes the earlier attempt.
        if write.waits_for_refresh && !is_retry {
            times.refreshed_ms = operation.received_ms;
        }
        self.record_session_time(operation, key);
    }

    fn record_session_time(&mut self, operation: &Operation, key: WriteKey) {
        if let Some(session) = operation.session {
            let time_ms = self.session_times_ms.entry((session, key)).or_insert(f64::INFINITY);
            *time_ms = time_ms.min(operation.received_ms);
        }
    }

    /// The first rule by which the search must show the whole effect of the write.
    fn find_requirement(
        &self,
        operation: &Operation,
        search: &BatchSearch,
        key: WriteKey,
        newest_visible_ms: f64,
    ) -> Option<Rule> {
        let (times, sent_ms) = (self.get_times(key), operation.sent_ms);
        let session_time_ms =
            operation.session.and_then(|session| self.session_times_ms.get(&(session, key)));
        let rules = [
            (Rule::Durability, search.is_audit && times.acknowledged_ms.is_finite()),
            (Rule::Freshness, times.acknowledged_ms + VISIBILITY_DELAY_MS <= sent_ms),
            (
                Rule::WaitForWrites,
                times.refreshed_ms < sent_ms || (search.waits_for_writes && times.acknowledged_ms < sent_ms),
            ),
            (Rule::Session, session_time_ms.is_some_and(|&time_ms| time_ms < sent_ms)),
            (Rule::ConsistentCommit, times.acknowledged_ms < newest_visible_ms),
            (Rule::MonotonicReads, times.observed_ms < sent_ms),
        ];
        rules.into_iter().find(|(_, is_required)| *is_required).map(|(rule, _)| rule)
    }

    /// Call this after all writes, for the searches in order of their send time.
    fn check_search(&mut self, operation: &Operation, search: &BatchSearch) {
        let (history, stream) = (self.history, &self.history.streams[search.stream]);
        let counts: HashMap<u64, (u64, f64)> =
            search.buckets.iter().map(|&(batch, count, sum)| (batch, (count, sum))).collect();
        if let Err(problem) = check_search_content(history, search, &counts) {
            self.violations.add_for_operation(
                Rule::OnlyWhatWasSent,
                history,
                operation,
                format_args!("{problem}"),
            );
        }
        if search.is_labelled_partial && !search.allows_partial {
            self.violations.add_for_operation(
                Rule::PartialIsOptIn,
                history,
                operation,
                format_args!("partial result"),
            );
        }
        let visible_times_ms =
            counts.keys().map(|&batch| self.get_times((search.stream, batch, false)).sent_ms);
        let newest_visible_ms = visible_times_ms
            .filter(|time_ms| stream.has_client_ids && time_ms.is_finite())
            .fold(f64::MIN, f64::max);
        for batch in search.batches.clone() {
            let count = counts.get(&batch).map_or(0, |bucket| bucket.0);
            let [creation, deletion] = [false, true].map(|is_deletion| (search.stream, batch, is_deletion));
            let find_requirement = |key| self.find_requirement(operation, search, key, newest_visible_ms);
            let may_be_deleted = self.get_times(deletion).sent_ms <= operation.received_ms;
            let broken_rule = if count > 0 && self.get_times(creation).sent_ms > operation.received_ms {
                Some(Rule::OnlyWhatWasSent)
            } else if search.is_labelled_partial {
                let is_deleted =
                    self.get_times(deletion).acknowledged_ms + VISIBILITY_DELAY_MS <= operation.sent_ms;
                (is_deleted && count > 0).then_some(Rule::PartialOmitsDeleted)
            } else if may_be_deleted {
                find_requirement(deletion).filter(|_| count > 0)
            } else {
                find_requirement(creation).filter(|_| count < stream.batch_size)
            };
            if let Some(rule) = broken_rule {
                let [created_s, deleted_s] = [creation, deletion]
                    .map(|key| (self.get_times(key).acknowledged_ms - history.get_start_ms()) / 1e3);
                let size = stream.batch_size;
                let problem = format_args!(
                    "batch {batch} has {count} of {size} lines; acknowledged at {created_s:.3} s, its deletion at {deleted_s:.3} s"
                );
                self.violations.add_for_operation(rule, history, operation, problem);
            }
            // An empty batch proves its deletion only if the search had to show its creation.
            let shows_deletion = count == 0
                && !search.is_labelled_partial
                && self.get_times(creation).acknowledged_ms + VISIBILITY_DELAY_MS <= operation.sent_ms
                && may_be_deleted;
            let observed =
                if count == stream.batch_size { Some(creation) } else { shows_deletion.then_some(deletion) };
            if let Some((key, times)) = observed.and_then(|key| Some((key, self.writes.get_mut(&key)?))) {
                times.observed_ms = times.observed_ms.min(operation.received_ms);
                self.record_session_time(operation, key);
            }
        }
    }
}

/// Checks what holds whatever the timing: no duplicate, no altered line, and a consistent response.
fn check_search_content(
    history: &History,
    search: &BatchSearch,
    counts: &HashMap<u64, (u64, f64)>,
) -> Result<()> {
    let stream = &history.streams[search.stream];
    for (batch, &(count, sum)) in counts {
        anyhow::ensure!(search.batches.contains(batch), "batch {batch} does not match the query");
        anyhow::ensure!(
            count <= stream.batch_size,
            "batch {batch} has {count} of {} lines",
            stream.batch_size
        );
        anyhow::ensure!(
            count < stream.batch_size || sum == stream.compute_value_sum(*batch),
            "batch {batch} has the sum {sum}"
        );
    }
    anyhow::ensure!(
        counts.values().map(|bucket| bucket.0).sum::<u64>() == search.total,
        "the buckets do not sum to the total"
    );
    anyhow::ensure!(
        search.is_labelled_partial || search.sources.len() as u64 == search.total.min(2),
        "wrong number of hits"
    );
    for source in &search.sources {
        let fields: Value = serde_json::from_str(source)?;
        let position = fields["batch"].as_u64().zip(fields["line"].as_u64());
        let is_expected =
            |(batch, line)| counts.contains_key(&batch) && stream.render_source(batch, line) == *source;
        anyhow::ensure!(position.is_some_and(is_expected), "a hit has the source {source}");
    }
    Ok(())
}

pub fn check_history(history: &History) -> Violations {
    let mut violations = Violations::default();
    let mut operations: Vec<&Operation> = history.operations.iter().collect();
    operations.sort_by(|left, right| left.sent_ms.total_cmp(&right.sent_ms));
    let mut checker = BatchChecker {
        history,
        writes: HashMap::new(),
        session_times_ms: HashMap::new(),
        violations: &mut violations,
    };
    for operation in &operations {
        if let Call::Write(write) = &operation.call {
            checker.check_write(operation, write);
        }
    }
    let mut audits = Vec::new();
    for operation in operations.iter().filter(|operation| operation.error.is_none()) {
        if let Call::Search(search) = &operation.call {
            checker.check_search(operation, search);
            audits.extend(search.is_audit.then_some(search));
        }
    }
    for &(stream, batch, _) in checker.writes.keys() {
        if !audits.iter().any(|audit| audit.stream == stream && audit.batches.contains(&batch)) {
            checker.violations.add_violation(Rule::Durability, || {
                format!("no audit read batch {batch} of stream {stream}")
            });
        }
    }
    check_registers(history, &operations, &mut violations);
    check_availability(history, &mut violations);
    for operation in operations
        .iter()
        .filter(|operation| operation.error.is_some() && ![0, 429, 503].contains(&operation.status))
    {
        violations.add_for_operation(
            Rule::ErrorStatus,
            history,
            operation,
            format_args!("status {}", operation.status),
        );
    }
    let deleted_reads = &history.store_statistics["deleted_reads"];
    if deleted_reads["count"] != 0 {
        violations.add_violation(Rule::NoDeletedRead, || format!("the blob service reports {deleted_reads}"));
    }
    for (role, bytes) in history.peak_resident_bytes.iter().filter(|(_, bytes)| **bytes > MAX_RESIDENT_BYTES)
    {
        violations.add_violation(Rule::BoundedMemory, || format!("{role} had {bytes} resident bytes"));
    }
    if let Some(bucket) = history.final_bucket.as_ref().filter(|bucket| !bucket.is_clean()) {
        violations.add_violation(Rule::NoGarbage, || bucket.output.clone());
    }
    history.unexpected_exits.iter().for_each(|exit| violations.add_violation(Rule::NoCrash, || exit.clone()));
    violations
}

#[derive(clap::Args)]
pub struct CheckOptions {
    /// The history.ndjson of a `faults` run. The report is written beside it.
    pub history: PathBuf,
}

/// Prints the report and returns whether the history has no violation.
pub fn check_history_file(options: &CheckOptions) -> Result<bool> {
    let history = History::read_file(&options.history)?;
    let violations = check_history(&history);
    let mut text = format_recovery_report(&history);
    for (rule, (count, examples)) in &violations.0 {
        text += &format!("\nVIOLATION of {rule:?}, {count} times:\n");
        text.extend(examples.iter().map(|example| format!("- {example}\n")));
    }
    if violations.0.is_empty() {
        text += "\nNo promise was broken.\n";
    }
    println!("{text}");
    std::fs::write(options.history.with_file_name("report.md"), text)?;
    Ok(violations.0.is_empty())
}
