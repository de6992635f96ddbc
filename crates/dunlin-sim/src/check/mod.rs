//! Tests a history and the bucket against the promises. Nothing here runs node code except `verify_store`.
//!
//! Receipts and rows carry sequence numbers, so the order of a shard's writes is known and no search over
//! interleavings is needed. An undecided write counts as applied once any read has returned it.

mod bucket;
mod reads;
mod stale_reads;
mod writes;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

pub use bucket::BucketObserver;
use dunlin_core::{ErrorKind, HashMap, IndexUuid};

use crate::history::*;
use crate::settings::Settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an acknowledged write, or one that a read returned, is never lost.
    Durability,
    /// P2: a get returns the last acknowledged version or a newer one.
    RealTimeGet,
    /// P3: a search includes the writes of 5 s ago, or all if it or they asked to wait.
    Freshness,
    /// P4: a search reads one commit per shard, and never goes backward.
    Consistency,
    /// P5: a shard's acknowledged writes form one sequence.
    SingleOwner,
    /// P6: a refused write has no effect.
    Refusal,
    /// P7: an incomplete result is refused, or labelled if the caller allows it.
    PartialLabel,
    /// P8: no object is deleted within a view lease of its last reference.
    FileLease,
    /// P8: all garbage is deleted eventually, expired rows too.
    GarbageCollection,
    /// A write is applied at most once.
    NoDuplicate,
    /// Rows, counts, versions and effects are those that the writes imply.
    Correctness,
    /// A write is decided by a catalog state that is no older than the last acknowledged change.
    CurrentCatalog,
    /// The items of one bulk for one id apply in request order, whichever names they use.
    ItemOrder,
    /// No request is applied after one that was sent once it had been answered, even with an error.
    LateRequest,
    /// Once the faults end, every request succeeds.
    Progress,
    /// No panic, busy loop or error that indicates a defect.
    NoDefect,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.message)
    }
}

/// Builds a [`Violation`] from a [`Promise`] variant and a format string.
macro_rules! format_violation {
    ($promise:ident, $($argument:tt)+) => {
        $crate::check::Violation { promise: $crate::check::Promise::$promise, message: format!($($argument)+) }
    };
}
pub(crate) use format_violation;

/// A write that is known to have taken effect.
#[derive(Clone, Copy)]
struct AppliedWrite<'a> {
    number: WriteNumber,
    write: &'a Write,
    position: Position,
    /// When a client first learned of it.
    known_time: Duration,
}

impl fmt::Display for AppliedWrite<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Write { index_name, key, kind, span, .. }, Position { shard, sequence, epoch, version, .. }) =
            (self.write, self.position);
        let state =
            if self.write.get_acknowledged_position().is_some() { "acknowledged" } else { "undecided" };
        write!(
            formatter,
            "write {} ({kind:?} {index_name} {key:?}, {state} {:.3?}..{:.3?}, shard {shard} sequence {sequence} epoch {epoch} version {version})",
            self.number, span.start, span.end
        )
    }
}

struct Checker<'a> {
    history: &'a History,
    settings: &'a Settings,
    applied_writes: BTreeMap<WriteNumber, AppliedWrite<'a>>,
    /// Each ascending by sequence number.
    writes_by_key: BTreeMap<(IndexUuid, &'a Key), Vec<AppliedWrite<'a>>>,
    /// The undecided writes that no read has returned, by index name and key.
    hidden_writes: HashMap<(&'a str, &'a Key), Vec<&'a Write>>,
    violations: Vec<Violation>,
}

/// With `has_corruption`, a request may fail with an error that names a corrupt object.
pub fn check_history(history: &History, settings: &Settings, has_corruption: bool) -> Vec<Violation> {
    let mut checker = Checker {
        history,
        settings,
        applied_writes: BTreeMap::new(),
        writes_by_key: BTreeMap::new(),
        hidden_writes: HashMap::default(),
        violations: Vec::new(),
    };
    checker.collect_applied_writes();
    checker.check_shard_orders();
    checker.check_effects();
    history.gets.iter().for_each(|get| checker.check_get(get));
    history.searches.iter().for_each(|search| checker.check_search(search));
    checker.check_error_kinds(has_corruption);
    checker.violations
}

/// Whether a deletion of `index` took effect by `time`: one had started, and no later request found the index. The
/// catalog is listed at once after each failed search of a point in time, and every run ends with a search of all indexes.
fn is_index_gone(history: &History, index: IndexUuid, time: Duration) -> bool {
    let is_searched = |search: &Search| {
        // A partial result can name an index by a cached catalog entry that no shard has checked.
        search.span.start > time
            && search.failed_parts.is_empty()
            && search.indexes.iter().any(|metadata| metadata.uuid == index)
    };
    let is_written = |write: &Write| {
        write.span.start > time
            && write.get_acknowledged_position().is_some_and(|position| position.index == index)
    };
    history.index_deletions.iter().any(|deletion| deletion.index == index && deletion.span.start < time)
        && !history.searches.iter().any(is_searched)
        && !history.writes.iter().any(is_written)
        && !history.gets.iter().any(|get| get.index == index && get.span.start > time && get.row.is_some())
        && !history.listed_indexes.iter().any(|&(uuid, start_time)| uuid == index && start_time >= time)
}

/// Every request that was sent within `span` must have succeeded, except on a point in time from before it, and
/// except for `NotFound` on one whose index is gone.
pub fn check_progress<'a>(
    history: &History,
    requests: impl Iterator<Item = &'a Request>,
    span: Span,
) -> Vec<Violation> {
    let is_covered = |request: &&Request| {
        let is_old_view =
            matches!(request.kind, RequestKind::SearchPointInTime(open_time, _) if open_time < span.start);
        let is_closed_by_deletion = match (request.kind, &request.result) {
            (RequestKind::SearchPointInTime(_, Some(index)), Some(Err(error)))
                if error.kind == ErrorKind::NotFound =>
            {
                is_index_gone(history, index, request.span.end)
            }
            _ => false,
        };
        span.start <= request.span.start
            && request.span.end < span.end
            && !is_old_view
            && !is_closed_by_deletion
    };
    let failures = requests.filter(is_covered).filter(|request| request.result != Some(Ok(())));
    let describe_failure = |Request { kind, process, span: Span { start, end }, result }: &Request| {
        format_violation!(
            Progress,
            "{kind:?} to p{process} at {start:.3?}..{end:.3?} ended with {result:?}; all must succeed from {:.3?}",
            span.start
        )
    };
    failures.map(describe_failure).collect()
}

impl Checker<'_> {
    /// Whether a delete that nobody saw the outcome of may have removed the key of `write` by `time`.
    fn may_be_deleted(&self, write: &Write, time: Duration) -> bool {
        let mut hidden =
            self.hidden_writes.get(&(write.index_name.as_str(), &write.key)).into_iter().flatten();
        hidden.any(|hidden| hidden.kind == WriteKind::Delete && hidden.span.start < time)
    }

    /// The margin covers a fast monotonic clock together with a wall clock that was stepped forward.
    fn may_be_expired(&self, write: &Write, time: Duration) -> bool {
        let margin = Duration::from_secs(1) + time.mul_f64(self.settings.max_clock_drift);
        write.index_name == EXPIRING_INDEX && time + margin >= write.span.start + self.settings.retention
    }

    fn may_index_be_deleted(&self, index: IndexUuid, time: Duration) -> bool {
        self.history
            .index_deletions
            .iter()
            .any(|deletion| deletion.index == index && deletion.span.start < time)
    }

    fn was_index_deleted(&self, index: IndexUuid, time: Duration) -> bool {
        let mut deletions = self.history.index_deletions.iter();
        deletions
            .any(|deletion| deletion.index == index && deletion.is_acknowledged && deletion.span.end < time)
    }

    fn check_error_kinds(&mut self, has_corruption: bool) {
        for Request { kind, span, result, .. } in &self.history.requests {
            if let (RequestKind::SearchPointInTime(_, Some(index)), Some(Ok(()))) = (kind, result)
                && self.was_index_deleted(*index, span.start)
            {
                self.violations.push(format_violation!(
                    NoDefect,
                    "{kind:?} at {:.3?} read a deleted index",
                    span.start
                ));
            }
            let Some(Err(error)) = result else { continue };
            let is_lost_point_in_time =
                error.kind == ErrorKind::NotFound && matches!(kind, RequestKind::SearchPointInTime(..));
            let is_named_corruption =
                has_corruption && error.kind == ErrorKind::Corrupt && error.message.contains("data-");
            if !error.kind.is_transient() && !is_lost_point_in_time && !is_named_corruption {
                self.violations.push(format_violation!(
                    NoDefect,
                    "{kind:?} at {:.3?}..{:.3?} failed with {error:?}",
                    span.start,
                    span.end
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{Epoch, SequenceNumber, ShardId, format_error};
    use dunlin_protocol::WriteEffect;

    use super::*;

    #[test]
    fn deletion_that_took_no_effect_does_not_excuse_a_lost_point_in_time() {
        let index = IndexUuid(1);
        let create_span =
            |start, end| Span { start: Duration::from_secs(start), end: Duration::from_secs(end) };
        let request = Request {
            kind: RequestKind::SearchPointInTime(Duration::ZERO, Some(index)),
            process: 0,
            span: create_span(3, 4),
            result: Some(Err(format_error!(NotFound, "the index was deleted"))),
        };
        let count_violations =
            |history: &History| check_progress(history, [&request].into_iter(), create_span(0, 9)).len();
        let mut history = History::default();
        history.index_deletions.push(IndexDeletion {
            span: create_span(1, 2),
            index,
            is_acknowledged: false,
        });
        assert_eq!(count_violations(&history), 0);
        // The deletion took effect only after the failure.
        history.listed_indexes.push((index, Duration::from_secs(4)));
        assert_eq!(count_violations(&history), 1);
        history.listed_indexes.clear();
        let position =
            Position { index, shard: ShardId(1), sequence: SequenceNumber(1), epoch: Epoch(1), version: 1 };
        history.writes.push(Write {
            is_answered: true,
            session: 0,
            span: create_span(5, 6),
            index_name: TEMPORARY_PREFIX.to_owned(),
            key: Key::Client(0),
            kind: WriteKind::Index,
            source: Default::default(),
            timestamp_millis: 0,
            waits_until_visible: false,
            outcome: WriteOutcome::Acknowledged { position, effect: WriteEffect::Created, id: String::new() },
        });
        assert_eq!(count_violations(&history), 1);
    }
}
