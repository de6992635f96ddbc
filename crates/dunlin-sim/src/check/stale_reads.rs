//! Whether a stale result was allowed, and is what its label says.

use std::time::Duration;

use dunlin_core::{HashMap, IndexUuid, SequenceNumber, ShardId};
use dunlin_searcher::CATALOG_NAME;

use super::reads::FRESHNESS_BOUND;
use super::{AppliedWrite, Checker, Violation, format_violation};
use crate::history::*;

impl Checker<'_> {
    /// The labelled age of the part in true time, at most. 0 if it is not stale.
    pub(super) fn get_stale_age(&self, search: &Search, index_name: &str, shard: ShardId) -> Duration {
        let part =
            search.stale_parts.iter().find(|part| part.index_name == index_name && part.shard == shard);
        part.map_or(Duration::ZERO, |part| part.age.div_f64(1.0 - self.settings.max_clock_drift))
    }

    /// Whether the search's catalog is labelled as old enough to lack the index or the shard of `write`.
    pub(super) fn may_catalog_lack_write(&self, search: &Search, write: &Write) -> bool {
        let age = self.get_stale_age(search, CATALOG_NAME, ShardId::CATALOG);
        !age.is_zero() && write.span.end + age >= search.span.start
    }

    pub(super) fn check_stale_parts(&self, search: &Search) -> Option<Violation> {
        if !search.stale_parts.is_empty() && (!search.allows_stale_results || search.waits_for_writes) {
            return Some(format_violation!(
                PartialLabel,
                "{} was stale without permission",
                search.describe()
            ));
        }
        let mut parts = search.stale_parts.iter().filter(|part| part.is_complete && !search.is_timed_out);
        parts.find_map(|part| {
            let index = search.indexes.iter().find(|index| index.name == part.index_name)?;
            self.check_stale_state(search, index.uuid, part)
        })
    }

    /// The rows of `part` are the state at one sequence number. That is no lower than the token that was sent and the
    /// writes that its age requires, and no higher than the token that was returned.
    fn check_stale_state(&self, search: &Search, index: IndexUuid, part: &StalePart) -> Option<Violation> {
        let is_in_part = |position: Position| (position.index, position.shard) == (index, part.shard);
        let returned: HashMap<_, _> = (search.rows.iter().filter(|row| is_in_part(row.position)))
            .filter_map(|row| self.find_applied_write(row))
            .map(|applied| (&applied.write.key, applied.number))
            .collect();
        let writes_by_key: Vec<_> =
            self.writes_by_key.values().filter(|writes| is_in_part(writes[0].position)).collect();
        let is_state = |sequence: SequenceNumber| {
            writes_by_key.iter().all(|writes| {
                let expected =
                    writes.iter().rfind(|applied| applied.position.sequence <= sequence).filter(|last| {
                        last.write.kind != WriteKind::Delete && search.filter.matches_write(last.write)
                    });
                match (expected, returned.get(&writes[0].write.key)) {
                    (Some(AppliedWrite { write, .. }), None) => {
                        self.may_be_deleted(write, search.view_time)
                            || self.may_be_expired(write, search.view_time)
                    }
                    (expected, actual) => expected.map(|expected| &expected.number) == actual,
                }
            })
        };
        let list_writes = || writes_by_key.iter().copied().flatten();
        let due_age = self.get_stale_age(search, &part.index_name, part.shard) + FRESHNESS_BOUND;
        let due_writes = list_writes().filter(|applied| {
            !self.settings.has_stopping_clocks
                && applied.write.get_acknowledged_position().is_some()
                && applied.write.span.end + due_age <= search.span.start
        });
        let lowest = due_writes
            .map(|applied| applied.position.sequence)
            .fold(search.sent_token.get_index_sequence(part.shard, index), SequenceNumber::max);
        let allowed = lowest..=search.sequences.get_index_sequence(part.shard, index);
        let candidates = list_writes().map(|applied| applied.position.sequence).chain([lowest]);
        (!candidates.filter(|sequence| allowed.contains(sequence)).any(is_state)).then(|| {
            format_violation!(Consistency, "{} has no state in {allowed:?} for {part:?}", search.describe())
        })
    }
}
