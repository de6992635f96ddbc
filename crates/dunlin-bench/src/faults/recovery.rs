//! Derives from a history how long each fault interrupted service. The targets need a machine with CPU to spare.

use std::collections::BTreeMap;

use super::checker::{Rule, Violations};
use super::clients::OVERLOAD_BATCH_SIZE;
use super::history::{Call, FaultRecord, History, Operation};
use super::run::QUIET_PERIOD_MS;
use super::scenarios::Scenario;
use super::streams::Stream;
use crate::table::{format_number, format_table};

/// A write is answered within 9 s even when it fails. The rest allows for a loaded machine.
const WRITE_ANSWER_LIMIT_MS: f64 = 10_000.0;
const MISSED_RESULT: &str = "MISSED";

impl Scenario {
    /// Whether the whole cluster is out of service during the fault, so that recovery counts from its end.
    fn is_total(self) -> bool {
        matches!(
            self,
            Self::StoreOutage
                | Self::StoreOutageUnderOverload
                | Self::Overload
                | Self::StoreStall
                | Self::KillEverything
                | Self::Compound
                | Self::CutRandomLinks
        )
    }

    fn get_resume_target_ms(self) -> Option<f64> {
        match self {
            Self::StoreOutage | Self::Overload | Self::StoreOutageUnderOverload => Some(5_000.0),
            Self::KillIndexer | Self::PauseIndexer | Self::KillZone | Self::PauseZone | Self::IsolateZone => {
                Some(4_000.0)
            }
            _ => None,
        }
    }

    /// Whether every request to another node should succeed, within any resume target.
    fn is_transparent(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            KillIndexer
                | PauseIndexer
                | DrainIndexer
                | KillSearcher
                | PauseSearcher
                | DrainSearcher
                | KillCoordinators
                | PauseCoordinator
                | CorruptCaches
                | FullDisks
                | SlowIndexer
                | SlowSearcher
                | SlowLogPrefix
                | KillZone
                | PauseZone
                | IsolateZone
        )
    }
}

fn is_overload_stream(history: &History, stream: usize) -> bool {
    history.streams[stream].batch_size == OVERLOAD_BATCH_SIZE
}

/// Such a search reads tens of millions of rows through small caches, so it is slow without any fault.
fn searches_overload_streams(history: &History, operation: &Operation) -> bool {
    let Call::Search(search) = &operation.call else { return false };
    let prefix = history.streams[search.stream].get_wildcard_prefix();
    let is_matched =
        |stream: &Stream| stream.batch_size == OVERLOAD_BATCH_SIZE && stream.index_name.starts_with(prefix);
    search.uses_wildcard && history.streams.iter().any(is_matched)
}

fn find_slowest_ms<'a>(operations: impl Iterator<Item = &'a Operation>) -> f64 {
    operations.map(|operation| operation.received_ms - operation.sent_ms).fold(0.0, f64::max)
}

fn is_complete_success(operation: &Operation) -> bool {
    operation.error.is_none()
        && !matches!(&operation.call, Call::Search(search) if search.is_labelled_partial)
}

/// The time until each stream under steady load has had a successful write and a complete search that
/// were sent after the fault. Infinite if one never does.
pub fn compute_resume_ms(history: &History, fault: &FaultRecord) -> f64 {
    let origin_ms = if fault.scenario.is_total() { fault.end_ms } else { fault.start_ms };
    let mut first_success_ms: BTreeMap<(usize, bool), f64> = BTreeMap::new();
    for operation in history
        .operations
        .iter()
        .filter(|operation| operation.sent_ms > origin_ms && operation.session.is_none())
    {
        let key = match &operation.call {
            Call::Write(write) if !write.is_deletion => (write.stream, true),
            Call::Search(search) if !search.is_audit => (search.stream, false),
            _ => continue,
        };
        if !is_overload_stream(history, key.0) {
            let time_ms = first_success_ms.entry(key).or_insert(f64::INFINITY);
            if is_complete_success(operation) {
                *time_ms = time_ms.min(operation.received_ms);
            }
        }
    }
    first_success_ms.into_values().fold(origin_ms, f64::max) - origin_ms
}

fn overlaps_fault(operation: &Operation, fault: &FaultRecord) -> bool {
    operation.received_ms >= fault.start_ms && operation.sent_ms <= fault.end_ms
}

/// One line per overload, with the rate that the clients really offered.
fn format_overloads(history: &History) -> String {
    let Some(sustained_rate) = history.sustained_line_rate else { return String::new() };
    let format_overload = |fault: &FaultRecord| {
        let bulks = history.operations.iter().filter(|operation| {
            (fault.start_ms..fault.end_ms).contains(&operation.sent_ms)
                && matches!(&operation.call, Call::Write(write) if is_overload_stream(history, write.stream))
        });
        let [offered_rate, acknowledged_rate] =
            [bulks.clone().count(), bulks.filter(|bulk| bulk.error.is_none()).count()].map(|count| {
                (count as u64 * OVERLOAD_BATCH_SIZE) as f64 * 1e3 / (fault.end_ms - fault.start_ms)
            });
        format!(
            "- {:?}: {offered_rate:.0} lines/s offered, {:.1} times the sustained {sustained_rate:.0}; \
             {acknowledged_rate:.0} acknowledged\n",
            fault.scenario,
            offered_rate / sustained_rate
        )
    };
    history.faults.iter().filter(|fault| fault.scenario.has_overload()).map(format_overload).collect()
}

/// A header, and a row for each scenario.
fn list_recovery_rows(history: &History) -> Vec<Vec<String>> {
    let mut faults_by_scenario: BTreeMap<Scenario, Vec<&FaultRecord>> = BTreeMap::new();
    history.faults.iter().for_each(|fault| faults_by_scenario.entry(fault.scenario).or_default().push(fault));
    let header = [
        "Fault",
        "Count",
        "Resumed, median s",
        "Worst s",
        "Slowest on other nodes s",
        "Over the overload's indexes s",
        "Target s",
        "Failed on other nodes",
        "Result",
    ];
    let mut rows = vec![header.map(String::from).to_vec()];
    for (scenario, faults) in faults_by_scenario {
        let mut resume_ms: Vec<f64> = faults.iter().map(|fault| compute_resume_ms(history, fault)).collect();
        resume_ms.sort_by(f64::total_cmp);
        let worst_ms = resume_ms[resume_ms.len() - 1];
        // Includes the quiet period, in which a node that has returned gets its shards.
        let is_affected = |operation: &&Operation| {
            faults.iter().any(|fault| {
                (fault.start_ms..fault.end_ms + QUIET_PERIOD_MS as f64).contains(&operation.received_ms)
                    && !fault.victims.contains(&operation.node)
            })
        };
        let affected_operations = || history.operations.iter().filter(is_affected);
        let failure_count = affected_operations().filter(|operation| !is_complete_success(operation)).count();
        let [slowest_ms, slowest_large_ms] = [false, true].map(|is_large| {
            find_slowest_ms(
                affected_operations()
                    .filter(|operation| searches_overload_streams(history, operation) == is_large),
            )
        });
        let target_ms = scenario.get_resume_target_ms();
        let is_met = match scenario.is_transparent() {
            true => Some(
                failure_count == 0 && target_ms.is_none_or(|target_ms| worst_ms.max(slowest_ms) <= target_ms),
            ),
            false => target_ms.map(|target_ms| worst_ms <= target_ms),
        };
        rows.push(vec![
            format!("{scenario:?}{}", if scenario.is_total() { " (from its end)" } else { "" }),
            faults.len().to_string(),
            format_number(resume_ms[resume_ms.len() / 2] / 1e3),
            format_number(worst_ms / 1e3),
            if scenario.is_transparent() { format_number(slowest_ms / 1e3) } else { String::new() },
            if scenario.is_transparent() { format_number(slowest_large_ms / 1e3) } else { String::new() },
            target_ms.map_or(String::new(), |target_ms| format_number(target_ms / 1e3)),
            failure_count.to_string(),
            is_met.map_or("", |is_met| if is_met { "met" } else { MISSED_RESULT }).to_owned(),
        ]);
    }
    rows
}

pub fn check_availability(history: &History, violations: &mut Violations) {
    // `record` does not know the faults of an external cluster.
    if history.faults.is_empty() {
        return;
    }
    for row in
        list_recovery_rows(history).iter().filter(|row| row.last().is_some_and(|cell| cell == MISSED_RESULT))
    {
        violations.add_violation(Rule::RecoveryTarget, || row.join(" | "));
    }
    for operation in history.operations.iter().filter(|operation| operation.status == 0) {
        // A node that was stopped starts again in the quiet period.
        let is_excused = |fault: &FaultRecord| {
            fault.victims.contains(&operation.node)
                && operation.received_ms >= fault.start_ms
                && operation.sent_ms <= fault.end_ms + QUIET_PERIOD_MS as f64
        };
        if !history.faults.iter().any(is_excused) {
            violations.add_for_operation(
                Rule::EveryRequestIsAnswered,
                history,
                operation,
                format_args!("no response"),
            );
        }
    }
}

pub fn format_recovery_report(history: &History) -> String {
    let mut outcome_counts: BTreeMap<&str, [u64; 5]> = BTreeMap::new();
    let (mut acknowledged_line_count, mut late_answer_counts) = (0, [0; 2]);
    for operation in &history.operations {
        let name = match &operation.call {
            Call::Write(write) if write.is_deletion => "Bulk deletion",
            Call::Write(write) => {
                acknowledged_line_count += write.item_statuses.iter().map(|(_, count)| count).sum::<u64>();
                "Bulk"
            }
            Call::Search(_) | Call::RegisterRead { is_search: true, .. } => "Search",
            Call::RegisterWrite { .. } => "Overwrite by id",
            Call::RegisterRead { .. } => "Get by id",
        };
        let outcome_index = match (&operation.error, operation.status) {
            (None, _) => usize::from(!is_complete_success(operation)),
            (_, 429) => 2,
            (_, 0) => 4,
            _ => 3,
        };
        outcome_counts.entry(name).or_default()[outcome_index] += 1;
        let is_late_write = matches!(operation.call, Call::Write(_) | Call::RegisterWrite { .. })
            && operation.received_ms - operation.sent_ms > WRITE_ANSWER_LIMIT_MS;
        let is_excused = |fault: &FaultRecord| {
            matches!(
                fault.scenario,
                Scenario::PauseIndexer
                    | Scenario::PauseSearcher
                    | Scenario::PauseSearcherMidSearch
                    | Scenario::PauseZone
                    | Scenario::Compound
            ) && overlaps_fault(operation, fault)
                && fault.victims.contains(&operation.node)
        };
        let is_overload =
            matches!(&operation.call, Call::Write(write) if is_overload_stream(history, write.stream));
        late_answer_counts[usize::from(is_overload)] +=
            u64::from(is_late_write && !history.faults.iter().any(is_excused));
    }
    let header = ["Operation", "Succeeded", "Labelled partial", "429", "503 or other", "No response"];
    let mut outcome_rows = vec![header.map(String::from).to_vec()];
    for (name, counts) in outcome_counts {
        outcome_rows
            .push(std::iter::once(name.to_owned()).chain(counts.map(|count| count.to_string())).collect());
    }
    let [late_answer_count, late_overload_count] = late_answer_counts;
    let end_ms = history.operations.last().map_or(0.0, |operation| operation.received_ms);
    let store = &history.store_statistics;
    let peaks: Vec<String> = history
        .peak_resident_bytes
        .iter()
        .map(|(role, bytes)| format!("{role} {:.0} MB", bytes / f64::from(1 << 20)))
        .collect();
    format!(
        "# Faults: {} in {:.0} s, {} operations\n\n{}\n{}\n\
         - Acknowledged lines: {acknowledged_line_count}\n\
         - Writes that a running node did not answer within 10 s: {late_answer_count}\n\
         - The same for the overload's bulks, including any wait in a busy client: {late_overload_count}\n\
         - Store: {} data and {} log objects deleted, {} objects at the end\n\
         - Reads of deleted objects: {} data, {} log\n\
         - Peak resident memory: {}\n{}{}",
        history.faults.len(),
        (end_ms - history.get_start_ms()) / 1e3,
        history.operations.len(),
        format_table(&list_recovery_rows(history)),
        format_table(&outcome_rows),
        store["deleted_reads"]["deleted_object_count"],
        store["deleted_log_reads"]["deleted_object_count"],
        store["object_count"],
        store["deleted_reads"]["count"],
        store["deleted_log_reads"]["count"],
        peaks.join(", "),
        format_overloads(history),
        history.final_bucket.as_ref().map_or(String::new(), |bucket| {
            format!("- Bucket after {:.0} idle seconds: {}\n", bucket.idle_seconds, bucket.output)
        })
    )
}
