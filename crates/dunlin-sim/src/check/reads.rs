//! Whether each get and search returned what it had to.

use std::time::Duration;

use dunlin_core::{HashMap, IndexUuid, ShardId, matches_wildcard};

use super::{AppliedWrite, Checker, Promise, Violation, format_violation};
use crate::history::*;

pub(super) const FRESHNESS_BOUND: Duration = Duration::from_secs(5);

impl Search {
    fn matches_name(&self, name: &str) -> bool {
        self.expression.split(',').any(|pattern| matches_wildcard(pattern, name))
    }

    fn has_failure(&self, name: &str, shard: ShardId) -> bool {
        self.is_timed_out || self.failed_parts.iter().any(|part| part.0 == name && part.1 == shard)
    }

    fn has_part(&self, index: IndexUuid, shard: ShardId) -> bool {
        self.indexes.iter().any(|searched| searched.uuid == index && searched.shards.contains(&shard))
    }

    pub(super) fn describe(&self) -> String {
        let Self { expression, filter, span, session, .. } = self;
        format!(
            "the search of {expression} ({filter:?}, session {session:?}) at {:.3?}..{:.3?}",
            span.start, span.end
        )
    }
}

impl<'a> Checker<'a> {
    pub(super) fn find_applied_write(&self, row: &Row) -> Option<AppliedWrite<'a>> {
        self.applied_writes.get(&parse_write_number(&row.source)?).copied()
    }

    pub(super) fn check_get(&mut self, get: &Get) {
        let Get { span, index_name, key, index, row } = get;
        let description = format!("the get of {index_name} {key:?} at {:.3?}..{:.3?}", span.start, span.end);
        if self.was_index_deleted(*index, span.start) {
            return self
                .violations
                .push(format_violation!(RealTimeGet, "{description} read a deleted index"));
        }
        let writes = self.writes_by_key.get(&(*index, key)).map_or(&[][..], Vec::as_slice);
        let required_index = writes.iter().rposition(|applied| applied.known_time < span.start);
        let allowed = writes[required_index.unwrap_or(0)..]
            .iter()
            .filter(|applied| applied.write.span.start < span.end);
        let returned = row.as_ref().and_then(|row| self.find_applied_write(row));
        let is_allowed = match (returned, required_index.map(|index| writes[index].write)) {
            (Some(returned), _) => allowed.clone().any(|applied| applied.number == returned.number),
            (None, None) => true,
            (None, Some(required)) => {
                allowed.clone().any(|applied| applied.write.kind == WriteKind::Delete)
                    || self.may_be_deleted(required, span.end)
                    || self.may_be_expired(required, span.end)
            }
        };
        if !is_allowed {
            let format_write = |applied: Option<AppliedWrite>| {
                applied.map_or("nothing".to_owned(), |applied| applied.to_string())
            };
            let required = format_write(required_index.map(|index| writes[index]));
            self.violations.push(format_violation!(
                RealTimeGet,
                "{description} returned {} after {required}",
                format_write(returned)
            ));
        }
    }

    pub(super) fn check_search(&mut self, search: &Search) {
        let violations = [
            self.check_shape(search),
            self.check_coverage(search),
            self.check_content(search),
            self.check_superseded_rows(search),
            self.check_order(search),
            self.check_stale_parts(search),
        ];
        self.violations.extend(violations.into_iter().flatten());
    }

    fn check_shape(&self, search: &Search) -> Option<Violation> {
        if (search.is_timed_out || !search.failed_parts.is_empty()) && !search.allows_partial_results {
            return Some(format_violation!(
                PartialLabel,
                "{} was partial without permission",
                search.describe()
            ));
        }
        if search.total != Some(search.rows.len() as u64)
            && !search.is_timed_out
            && search.failed_parts.is_empty()
        {
            return Some(format_violation!(
                Correctness,
                "{} has {} rows, and the total {:?}",
                search.describe(),
                search.rows.len(),
                search.total
            ));
        }
        let index = search.indexes.iter().find(|index| {
            let is_confirmed = index.shards.iter().any(|shard| !search.has_failure(&index.name, *shard));
            let is_stale = is_confirmed
                && !self.settings.has_stopping_clocks
                && self.was_index_deleted(index.uuid, search.span.start);
            is_stale || !search.matches_name(&index.name)
        })?;
        Some(format_violation!(
            Correctness,
            "{} read the deleted or unrequested index {}",
            search.describe(),
            index.name
        ))
    }

    /// The view of each shard reaches every write that the search must include.
    fn check_coverage(&self, search: &Search) -> Option<Violation> {
        self.applied_writes.values().find_map(|applied| {
            let (write, Position { index, shard, sequence, .. }) = (applied.write, applied.position);
            if write.get_acknowledged_position().is_none()
                || write.span.end >= search.span.start
                || !search.matches_name(&write.index_name)
            {
                return None;
            }
            let is_own = search.session == Some(write.session);
            let is_due = search.waits_for_writes
                || write.waits_until_visible
                || write.span.end + FRESHNESS_BOUND <= search.span.start;
            let is_covered =
                search.has_part(index, shard) && search.sequences.get_sequence(shard) >= sequence;
            // Without a view of its home shard, an index's placement and identity may be outdated.
            let is_labelled = search.has_failure(&write.index_name, shard)
                || !search.has_part(index, shard)
                    && (search.failed_parts.iter().any(|part| part.0 == write.index_name)
                        || self.may_catalog_lack_write(search, write));
            // A stopped clock also lets a deposed owner answer for the catalog or for a placement.
            let is_required = if self.settings.has_stopping_clocks {
                is_own && search.has_part(index, shard)
            } else {
                is_own || is_due
            };
            (is_required && !is_covered && !is_labelled && !self.may_index_be_deleted(index, search.span.end))
                .then(|| {
                    let promise = match () {
                        () if search.allows_partial_results => Promise::PartialLabel,
                        () if is_due => Promise::Freshness,
                        () => Promise::Consistency,
                    };
                    let (view_sequence, has_part) =
                        (search.sequences.get_sequence(shard), search.has_part(index, shard));
                    let message = format!(
                        "{} missed {applied}: its view is at {view_sequence}; searched that part: {has_part}",
                        search.describe()
                    );
                    Violation { promise, message }
                })
        })
    }

    /// A result labelled partial may lack rows, but has none that was deleted or overwritten before `FRESHNESS_BOUND`.
    /// For a stale part, that bound is added to its age.
    fn check_superseded_rows(&self, search: &Search) -> Option<Violation> {
        let due_time =
            search.span.start.checked_sub(FRESHNESS_BOUND).filter(|_| !self.settings.has_stopping_clocks)?;
        let mut returned = search.rows.iter().filter_map(|row| self.find_applied_write(row));
        let superseded = returned.find(|applied| {
            let Position { index, shard, sequence, .. } = applied.position;
            let due_time =
                due_time.saturating_sub(self.get_stale_age(search, &applied.write.index_name, shard));
            let mut writes = self.writes_by_key.get(&(index, &applied.write.key)).into_iter().flatten();
            self.was_index_deleted(index, due_time)
                || writes.any(|later| later.position.sequence > sequence && later.known_time <= due_time)
        })?;
        Some(format_violation!(Freshness, "{} returned the superseded {superseded}", search.describe()))
    }

    /// The rows of each shard are exactly the state at the sequence number of its view.
    fn check_content(&self, search: &Search) -> Option<Violation> {
        let mut returned = HashMap::default();
        for applied in search.rows.iter().filter_map(|row| self.find_applied_write(row)) {
            if let Some(other) = returned.insert((applied.position.index, &applied.write.key), applied) {
                return Some(format_violation!(
                    NoDuplicate,
                    "{} returned both {other} and {applied}",
                    search.describe()
                ));
            }
            if !search.filter.matches_write(applied.write)
                || !search.has_part(applied.position.index, applied.position.shard)
            {
                return Some(format_violation!(
                    Correctness,
                    "{} returned {applied}, which it did not ask for",
                    search.describe()
                ));
            }
        }
        self.writes_by_key.iter().find_map(|(&(index, key), writes)| {
            let (first, shard) = (writes[0].write, writes[0].position.shard);
            if !search.has_part(index, shard) {
                return None;
            }
            let actual = returned.get(&(index, key));
            let find_last_write =
                |sequence| writes.iter().rfind(|applied| applied.position.sequence <= sequence);
            if search.has_failure(&first.index_name, shard) {
                let (actual, seen) =
                    actual.zip(find_last_write(search.sent_token.get_index_sequence(shard, index)))?;
                return (actual.position.sequence < seen.position.sequence).then(|| {
                    format_violation!(
                        Consistency,
                        "{} returned {actual}, although its token covers {seen}",
                        search.describe()
                    )
                });
            }
            let view_sequence = search.sequences.get_sequence(shard);
            let last_write = find_last_write(view_sequence);
            let expected = last_write.filter(|last| {
                last.write.kind != WriteKind::Delete && search.filter.matches_write(last.write)
            });
            match (expected, actual) {
                (Some(expected), None)
                    if self.may_be_deleted(expected.write, search.view_time)
                        || self.may_be_expired(expected.write, search.view_time) =>
                {
                    None
                }
                (Some(expected), None) => {
                    // If a later search returns it, it was omitted and not lost.
                    let is_omitted = self.history.searches.iter().any(|later| {
                        later.span.start > search.span.end
                            && later.rows.iter().any(|row| row.position == expected.position)
                    });
                    let promise = match (is_omitted, search.allows_partial_results) {
                        (false, _) => Promise::Durability,
                        (true, false) => Promise::Consistency,
                        (true, true) => Promise::PartialLabel,
                    };
                    Some(Violation {
                        promise,
                        message: format!(
                            "{} lacks {expected}, although its view is at {view_sequence}",
                            search.describe()
                        ),
                    })
                }
                (_, Some(actual)) if expected.is_none_or(|expected| expected.number != actual.number) => {
                    let last_write = last_write.map_or("none".to_owned(), ToString::to_string);
                    Some(format_violation!(
                        Consistency,
                        "{} returned {actual}; the last write up to {view_sequence} is {last_write}",
                        search.describe()
                    ))
                }
                _ => None,
            }
        })
    }

    /// No view is older than one that any client had got before, with or without a token.
    fn check_order(&self, search: &Search) -> Option<Violation> {
        let list_confirmed_shards = |search: &Search| {
            let parts = search
                .indexes
                .iter()
                .flat_map(|index| index.shards.iter().map(|shard| (&index.name, *shard)));
            parts
                .filter(|(name, shard)| !search.has_failure(name, *shard))
                .map(|(_, shard)| shard)
                .collect::<Vec<_>>()
        };
        let shards = list_confirmed_shards(search);
        let is_comparable = |earlier: &&Search| {
            earlier.view_time < search.span.start
                && (!self.settings.has_stopping_clocks
                    || search.session.is_some() && earlier.session == search.session)
        };
        self.history.searches.iter().filter(is_comparable).find_map(|earlier| {
            // A token may be ahead of every view, so only what that search read itself counts.
            let is_ahead = |shard: &&ShardId| {
                earlier.sequences.get_sequence(**shard) > search.sequences.get_sequence(**shard)
                    && list_confirmed_shards(earlier).contains(shard)
            };
            let shard = shards.iter().find(is_ahead)?;
            Some(format_violation!(
                Consistency,
                "{} saw an older state of shard {shard} than {}",
                search.describe(),
                earlier.describe()
            ))
        })
    }
}
