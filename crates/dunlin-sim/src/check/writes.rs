//! Which writes took effect, and whether their order and receipts are possible.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_protocol::WriteEffect;

use super::{AppliedWrite, Checker, format_violation};
use crate::history::*;

impl Checker<'_> {
    pub(super) fn collect_applied_writes(&mut self) {
        let history = self.history;
        for (number, write) in history.writes.iter().enumerate() {
            let Some(position) = write.get_acknowledged_position() else { continue };
            let applied = AppliedWrite { number, write, position, known_time: write.span.end };
            if self.was_index_deleted(position.index, write.span.start) {
                self.violations.push(format_violation!(
                    Durability,
                    "{applied} went to an index whose deletion was acknowledged before"
                ));
            }
            self.applied_writes.insert(number, applied);
        }
        let fetched_rows = history.gets.iter().flat_map(|get| get.row.iter().map(|row| (row, get.span.end)));
        let searched_rows =
            history.searches.iter().flat_map(|search| search.rows.iter().map(|row| (row, search.span.end)));
        fetched_rows.chain(searched_rows).for_each(|(row, time)| self.observe_row(row, time));
        for applied in self.applied_writes.values() {
            self.writes_by_key
                .entry((applied.position.index, &applied.write.key))
                .or_default()
                .push(*applied);
        }
        self.writes_by_key
            .values_mut()
            .for_each(|writes| writes.sort_by_key(|applied| applied.position.sequence));
        for (number, write) in history.writes.iter().enumerate() {
            if matches!(write.outcome, WriteOutcome::Unknown) && !self.applied_writes.contains_key(&number) {
                self.hidden_writes.entry((&write.index_name, &write.key)).or_default().push(write);
            }
        }
    }

    fn observe_row(&mut self, row: &Row, time: Duration) {
        let found = parse_write_number(&row.source)
            .and_then(|number| Some((number, self.history.writes.get(number)?)));
        let Some((number, write)) =
            found.filter(|(_, write)| write.source == row.source && write.kind != WriteKind::Delete)
        else {
            return self.violations.push(format_violation!(
                Correctness,
                "a read at {time:.3?} returned {row:?}, which nobody wrote"
            ));
        };
        let applied = self.applied_writes.entry(number).or_insert(AppliedWrite {
            number,
            write,
            position: row.position,
            known_time: time,
        });
        applied.known_time = applied.known_time.min(time);
        let expected_id = match &write.outcome {
            WriteOutcome::Acknowledged { id, .. } => Some(id.clone()),
            WriteOutcome::Unknown => write.key.format_client_id(),
            WriteOutcome::Refused | WriteOutcome::Conflict => {
                return self.violations.push(format_violation!(
                    Refusal,
                    "{applied} was read at {time:.3?}, but ended as {:?}",
                    write.outcome
                ));
            }
        };
        if applied.position != row.position {
            self.violations.push(format_violation!(
                NoDuplicate,
                "{applied} was also read at {time:.3?} as {:?}",
                row.position
            ));
        } else if expected_id.is_some_and(|id| id != row.id) {
            self.violations.push(format_violation!(
                Correctness,
                "{applied} was read at {time:.3?} with the id {}",
                row.id
            ));
        }
    }

    /// Sequence numbers are unique, and agree with epochs and with real time.
    pub(super) fn check_shard_orders(&mut self) {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        self.applied_writes
            .values()
            .for_each(|applied| shards.entry(applied.position.shard).or_default().push(applied));
        for mut writes in shards.into_values() {
            writes.sort_by_key(|applied| applied.position.sequence);
            let mut latest_sent = writes[0];
            for [earlier, later] in writes.array_windows() {
                if earlier.position.sequence == later.position.sequence
                    || earlier.position.epoch > later.position.epoch
                {
                    self.violations.push(format_violation!(
                        SingleOwner,
                        "{earlier} and {later} are not in one sequence"
                    ));
                } else if later.known_time < latest_sent.write.span.start {
                    self.violations.push(format_violation!(
                        SingleOwner,
                        "{latest_sent} was sent after {later} took effect"
                    ));
                } else if later.write.is_answered
                    && later.write.span.end < latest_sent.write.span.start
                    && !self.settings.has_stopping_clocks
                {
                    self.violations.push(format_violation!(
                        LateRequest,
                        "{later} had failed before {latest_sent} was sent, but was applied after it"
                    ));
                }
                if later.write.span.start > latest_sent.write.span.start {
                    latest_sent = later;
                }
            }
        }
    }

    /// Effects, versions and conflicts agree with the earlier writes of the key.
    pub(super) fn check_effects(&mut self) {
        for writes in self.writes_by_key.values() {
            for (index, applied) in writes.iter().enumerate() {
                let (write, previous) = (applied.write, index.checked_sub(1).map(|index| writes[index]));
                let live_previous = previous.filter(|previous| previous.write.kind != WriteKind::Delete);
                let hidden =
                    self.hidden_writes.get(&(write.index_name.as_str(), &write.key)).into_iter().flatten();
                let hidden: Vec<_> = hidden.filter(|hidden| hidden.span.start < applied.known_time).collect();
                let may_exist =
                    live_previous.is_some() || hidden.iter().any(|hidden| hidden.kind != WriteKind::Delete);
                let may_be_absent = live_previous.is_none_or(|previous| {
                    self.may_be_deleted(write, applied.known_time)
                        || self.may_be_expired(previous.write, applied.known_time)
                });
                let is_possible = match write.outcome {
                    WriteOutcome::Acknowledged {
                        effect: WriteEffect::Created | WriteEffect::NotFound,
                        ..
                    } => may_be_absent,
                    _ if write.kind == WriteKind::Create => may_be_absent,
                    WriteOutcome::Acknowledged { effect, .. } => may_exist && effect != WriteEffect::Noop,
                    _ => true,
                };
                let description = || previous.map_or("no write".to_owned(), |previous| previous.to_string());
                if !is_possible {
                    self.violations.push(format_violation!(
                        Durability,
                        "{applied} ended as {:?} after {}",
                        write.outcome,
                        description()
                    ));
                }
                // After a delete, the version restarts once its tombstone has expired.
                let previous_version = previous.map_or(0, |previous| previous.position.version);
                let lowest_version = if may_be_absent { 1 } else { previous_version + 1 };
                if !(lowest_version..=previous_version + 1 + hidden.len() as u64)
                    .contains(&applied.position.version)
                {
                    self.violations.push(format_violation!(
                        NoDuplicate,
                        "the version of {applied} cannot follow {}",
                        description()
                    ));
                }
            }
        }
        self.check_conflicts();
    }

    /// A shipper drops a line after a conflict, so the document that caused it must be durable.
    fn check_conflicts(&mut self) {
        for (number, conflict) in self
            .history
            .writes
            .iter()
            .enumerate()
            .filter(|(_, write)| matches!(write.outcome, WriteOutcome::Conflict))
        {
            let is_cause = |write: &Write| {
                write.index_name == conflict.index_name
                    && write.key == conflict.key
                    && write.kind != WriteKind::Delete
            };
            // The last searches of a run return every key that was never deleted.
            let has_cause = self.applied_writes.values().any(|applied| is_cause(applied.write));
            let is_deletable = !conflict.index_name.starts_with("docs") || conflict.key.get_group() == 0;
            let was_sent = self.history.writes.iter().enumerate().any(|(other, write)| {
                other != number
                    && is_cause(write)
                    && write.span.start < conflict.span.end
                    && !matches!(write.outcome, WriteOutcome::Refused | WriteOutcome::Conflict)
            });
            if conflict.kind != WriteKind::Create || !was_sent || !(has_cause || is_deletable) {
                self.violations.push(format_violation!(
                    Durability,
                    "write {number} conflicted with no durable document: {conflict:?}"
                ));
            }
        }
    }
}
