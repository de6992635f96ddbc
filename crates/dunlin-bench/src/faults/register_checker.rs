//! Checks the registers: documents that concurrent clients overwrite with unique values.
//!
//! Every response pairs a value with its version, so the order of the writes is known and each check
//! is a comparison with the highest version at some earlier time.

use std::collections::HashMap;

use super::checker::{Rule, VISIBILITY_DELAY_MS, Violations};
use super::history::{Call, History, Operation, RegisterState};

/// The highest version that a set of responses had shown by each time.
struct VersionTimeline(Vec<(f64, u64)>);

impl VersionTimeline {
    fn new(mut events: Vec<(f64, u64)>) -> Self {
        events.sort_by(|left, right| left.0.total_cmp(&right.0));
        for index in 1..events.len() {
            events[index].1 = events[index].1.max(events[index - 1].1);
        }
        Self(events)
    }

    fn get_version_before(&self, time_ms: f64) -> u64 {
        self.0[..self.0.partition_point(|event| event.0 < time_ms)].last().map_or(0, |event| event.1)
    }
}

fn list_states(call: &Call) -> &[RegisterState] {
    match call {
        Call::RegisterWrite { state, .. } => std::slice::from_ref(state),
        Call::RegisterRead { states, .. } => states,
        _ => &[],
    }
}

pub fn check_registers(history: &History, operations: &[&Operation], violations: &mut Violations) {
    let mut registers: HashMap<usize, Vec<&Operation>> = HashMap::new();
    for &operation in operations {
        if let Call::RegisterWrite { key, .. } | Call::RegisterRead { key, .. } = operation.call {
            registers.entry(key).or_default().push(operation);
        }
    }
    registers.values().for_each(|operations| check_register(history, operations, violations));
}

fn check_register(history: &History, operations: &[&Operation], violations: &mut Violations) {
    let successes = || operations.iter().filter(|operation| operation.error.is_none());
    let build_timeline = |is_selected: fn(&Call) -> bool| {
        let selected = successes().filter(|operation| is_selected(&operation.call));
        let get_event = |operation: &&Operation| {
            Some((operation.received_ms, list_states(&operation.call).first()?.version))
        };
        VersionTimeline::new(selected.filter_map(get_event).collect())
    };
    let acknowledged = build_timeline(|call| matches!(call, Call::RegisterWrite { .. }));
    let searched = build_timeline(|call| matches!(call, Call::RegisterRead { is_search: true, .. }));
    let shown = build_timeline(|_| true);
    let sent_times_ms: HashMap<u64, f64> = operations
        .iter()
        .filter(|operation| matches!(operation.call, Call::RegisterWrite { .. }) && operation.status != 429)
        .map(|operation| (list_states(&operation.call)[0].value, operation.sent_ms))
        .collect();
    let (mut values_by_version, mut versions_by_value) = (HashMap::new(), HashMap::new());
    for operation in successes() {
        let mut report = |rule, problem: std::fmt::Arguments| {
            violations.add_for_operation(rule, history, operation, problem)
        };
        let states = list_states(&operation.call);
        for &RegisterState { version, value } in states {
            if sent_times_ms.get(&value).is_none_or(|&sent_ms| sent_ms > operation.received_ms) {
                report(Rule::OnlyWhatWasSent, format_args!("value {value} was not sent, or was refused"));
            }
            let other_version = *versions_by_value.entry(value).or_insert(version);
            if other_version != version {
                report(Rule::OnlyWhatWasSent, format_args!("value {value} also has version {other_version}"));
            }
            let other_value = *values_by_version.entry(version).or_insert(value);
            if other_value != value {
                report(Rule::SingleOwner, format_args!("version {version} also has value {other_value}"));
            }
        }
        if states.len() > 1 {
            report(Rule::ConsistentCommit, format_args!("one id has {} documents", states.len()));
        }
        let sent_ms = operation.sent_ms;
        let minimums: &[(Rule, u64)] = match operation.call {
            Call::RegisterWrite { .. } => &[(Rule::SingleOwner, shown.get_version_before(sent_ms) + 1)],
            Call::RegisterRead { is_search: false, .. } => {
                &[(Rule::GetIsCurrent, shown.get_version_before(sent_ms))]
            }
            _ => &[
                (Rule::Freshness, acknowledged.get_version_before(sent_ms - VISIBILITY_DELAY_MS)),
                (Rule::MonotonicReads, searched.get_version_before(sent_ms)),
            ],
        };
        let version = states.first().map_or(0, |state| state.version);
        if let Some((rule, minimum)) = minimums.iter().find(|(_, minimum)| version < *minimum) {
            report(*rule, format_args!("version {version}, expected at least {minimum}"));
        }
    }
    let get_written_version = |operation: &Operation| match operation.call {
        Call::RegisterWrite { state, .. } => versions_by_value.get(&state.value).copied(),
        _ => None,
    };
    for failure in operations.iter().filter(|operation| operation.status == 503) {
        let Some(version) = get_written_version(failure) else { continue };
        let later_operations = successes().filter(|operation| operation.sent_ms > failure.received_ms);
        if let Some(replaced_version) = later_operations
            .filter_map(|operation| get_written_version(operation))
            .find(|other| *other < version)
        {
            let problem = format_args!(
                "version {version} follows version {replaced_version}, which was sent after this failure"
            );
            violations.add_for_operation(Rule::Durability, history, failure, problem);
        }
    }
}
