//! The kind of each path of one index on one shard, with the evidence that decides between the index's shards.
//!
//! Invariants: the result of recording a sequence of values does not depend on how it is divided into calls. The merge
//! of several shards does not depend on their order. Recording and adoption replace a decided kind only if it is a placeholder.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::field_kinds::count_entry_bytes;
use crate::{
    FieldKinds, KindCounts, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, PathKind, UnlistedPaths, ValueKind,
};

/// Why a shard gives a path its kind. Between shards, an earlier variant wins. Variants are stored by position.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Evidence {
    /// The kind has been compared with that of every other shard of the index.
    Decided,
    /// The values that a release without first values stored. The counts of the shards are added.
    Sample(Arc<KindCounts>),
    /// When the first value arrived, on the clock of the shard's owner.
    Arrival(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirstValue {
    pub kind: PathKind,
    pub evidence: Evidence,
}

impl FirstValue {
    pub fn from_arrival(kind: ValueKind, arrival_time: Timestamp) -> Self {
        Self { kind: kind.into(), evidence: Evidence::Arrival(arrival_time) }
    }

    pub fn is_placeholder(&self) -> bool {
        self.kind.first == ValueKind::Placeholder
    }

    pub fn combine_with_later(self, later: Self) -> Self {
        let kind = self.kind.combine_with_later(later.kind);
        Self { kind, evidence: if kind.first == self.kind.first { self.evidence } else { later.evidence } }
    }

    /// Combines two values of one path by their evidence. `self` wins a tie of arrival times.
    pub fn merge_with(self, other: Self) -> Self {
        let json_types = self.kind.json_types | other.kind.json_types;
        let (first, evidence) = match (&self.evidence, &other.evidence) {
            (Evidence::Sample(counts), Evidence::Sample(other_counts)) => {
                let mut total = KindCounts::clone(counts);
                total.add_counts(other_counts);
                use ValueKind::{Placeholder, QuotedFloat, QuotedInteger, Text};
                // Shards that agree on the type keep it, since views may have had it.
                let first = match (self.kind.first, other.kind.first) {
                    (Placeholder, first) | (first, Placeholder) => first,
                    (first, other_first) if first == other_first => first,
                    (Text, QuotedFloat | QuotedInteger) | (QuotedFloat | QuotedInteger, Text) => Text,
                    (QuotedFloat, QuotedInteger) | (QuotedInteger, QuotedFloat) => QuotedFloat,
                    (first, _) => total.choose_kind().unwrap_or(first),
                };
                (first, Evidence::Sample(total.into()))
            }
            _ => {
                // Two decisions differ only after concurrent rounds on clocks that disagree. Every shard then takes the same.
                let get_rank = |value: &Self| {
                    let decided_kind = (value.evidence == Evidence::Decided).then_some(value.kind.first);
                    (value.is_placeholder(), value.evidence.clone(), decided_kind)
                };
                let winner = if get_rank(&other) < get_rank(&self) { &other } else { &self };
                (winner.kind.first, winner.evidence.clone())
            }
        };
        Self { kind: PathKind { first, json_types, ..self.kind }, evidence }
    }

    /// As the entry of a table, whose flag repeats the evidence.
    fn get_stored_kind(&self) -> PathKind {
        PathKind { is_provisional: self.evidence != Evidence::Decided, ..self.kind }
    }
}

/// Immutable, and cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FirstValues {
    #[serde(with = "crate::shared_kinds")]
    kinds: Arc<FieldKinds>,
    /// Of the provisional paths of `kinds` in their order, with the length of each run of equal evidence.
    evidence_runs: Arc<[(u16, Evidence)]>,
}

impl Default for FirstValues {
    fn default() -> Self {
        Self { kinds: FieldKinds::get_empty(), evidence_runs: Arc::default() }
    }
}

impl FirstValues {
    /// The paths of `values` are strictly ascending, and have at most [`MAX_STORED_PATH_BYTES`].
    pub fn from_sorted<'a>(
        values: impl IntoIterator<Item = (&'a str, FirstValue)>,
        unlisted_paths: UnlistedPaths,
    ) -> Self {
        let mut runs = Vec::<(u16, Evidence)>::new();
        let record_evidence = |(path, value): (&'a str, FirstValue)| {
            let kind = value.get_stored_kind();
            match runs.last_mut() {
                _ if !kind.is_provisional => {}
                Some((length, evidence)) if *evidence == value.evidence && *length < u16::MAX => *length += 1,
                _ => runs.push((1, value.evidence)),
            }
            (path, kind)
        };
        let kinds = FieldKinds::from_sorted(values.into_iter().map(record_evidence), unlisted_paths);
        Self { kinds, evidence_runs: if runs.is_empty() { Arc::default() } else { runs.into() } }
    }

    /// Takes each of `values` that still fits in `max_bytes` and in the other limits, so the most important come first.
    /// A repeated path has a later value.
    pub fn from_ranked<'a>(
        values: impl IntoIterator<Item = (&'a str, FirstValue)>,
        mut unlisted_paths: UnlistedPaths,
        max_bytes: usize,
    ) -> Self {
        let (mut table, mut byte_count) = (BTreeMap::<&str, FirstValue>::new(), 0);
        for (path, later) in values {
            if let Some(value) = table.get_mut(path) {
                *value = value.clone().combine_with_later(later);
            } else if table.len() < MAX_STORED_PATH_COUNT
                && path.len() <= MAX_STORED_PATH_BYTES
                && byte_count + count_entry_bytes(path) <= max_bytes
            {
                byte_count += count_entry_bytes(path);
                table.insert(path, later);
            } else {
                unlisted_paths = unlisted_paths.max(UnlistedPaths::from_path(path));
            }
        }
        Self::from_sorted(table, unlisted_paths)
    }

    /// For an index with one shard, this is the result of [`Self::merge_shards`].
    pub fn get_kinds(&self) -> &Arc<FieldKinds> {
        &self.kinds
    }

    /// Ascending by path.
    pub fn list_values(&self) -> impl Iterator<Item = (&str, FirstValue)> {
        let mut runs = self
            .evidence_runs
            .iter()
            .flat_map(|(length, evidence)| std::iter::repeat_n(evidence, (*length).into()));
        self.kinds.list_paths().map(move |(path, kind)| {
            let evidence = kind.is_provisional.then(|| runs.next().cloned()).flatten();
            (path, FirstValue { kind, evidence: evidence.unwrap_or(Evidence::Decided) })
        })
    }

    /// `None` if no provisional path has an arrival time.
    pub fn find_last_arrival_time(&self) -> Option<Timestamp> {
        let get_time = |(_, evidence): &(u16, Evidence)| match evidence {
            Evidence::Arrival(time) => Some(*time),
            _ => None,
        };
        self.evidence_runs.iter().filter_map(get_time).max()
    }

    /// Adds `later_values`, which are in the order of the shard's log. A new path past [`MAX_STORED_PATH_COUNT`] or
    /// [`MAX_STORED_PATH_BYTES`] marks the result as truncated.
    pub fn record_values<'a>(
        &'a self,
        later_values: impl IntoIterator<Item = (&'a str, FirstValue)>,
    ) -> Self {
        Self::from_ranked(self.list_values().chain(later_values), self.kinds.get_unlisted_paths(), usize::MAX)
    }

    /// Adds what recording has changed from `base` to `recorded`. `self` is a later state of `base`.
    pub fn record_changes(&self, base: &Self, recorded: &Self) -> Self {
        if self == base {
            return recorded.clone();
        }
        let changes =
            recorded.list_values().filter(|(path, value)| base.kinds.find_kind(path) != Some(value.kind));
        let unlisted_paths = self.kinds.get_unlisted_paths().max(recorded.kinds.get_unlisted_paths());
        Self::from_ranked(self.list_values().chain(changes), unlisted_paths, usize::MAX)
    }

    /// Replaces each value by the result of `convert`, or removes its path.
    pub fn convert_values(&self, mut convert: impl FnMut(&str, FirstValue) -> Option<FirstValue>) -> Self {
        let values = self.list_values().filter_map(|(path, value)| Some((path, convert(path, value)?)));
        Self::from_sorted(values, self.kinds.get_unlisted_paths())
    }

    /// For the only shard of an index, or the merge of all its shards.
    pub fn decide_values(&self) -> Self {
        match self.kinds.has_provisional_paths() {
            true => self.convert_values(|_, value| Some(FirstValue { evidence: Evidence::Decided, ..value })),
            false => self.clone(),
        }
    }

    /// Takes the kinds of `decisions` that are not provisional. It adds no path.
    pub fn adopt_decisions(&self, decisions: &FieldKinds) -> Self {
        self.convert_values(|path, value| {
            match decisions.find_kind(path).filter(|kind| !kind.is_provisional) {
                Some(kind) => Some(value.merge_with(FirstValue { kind, evidence: Evidence::Decided })),
                None => Some(value),
            }
        })
    }

    /// Drops paths until [`FieldKinds::count_path_bytes`] is at most `max_bytes`. It prefers to keep those of `base`, then
    /// those that arrived first, and then the shortest.
    pub fn limit_bytes(&self, base: &FieldKinds, max_bytes: usize) -> Self {
        if self.kinds.count_path_bytes() <= max_bytes {
            return self.clone();
        }
        let mut values = Vec::from_iter(self.list_values());
        values.sort_by_cached_key(|(path, value)| {
            (base.find_kind(path).is_none(), value.evidence.clone(), path.len())
        });
        Self::from_ranked(values, self.kinds.get_unlisted_paths(), max_bytes)
    }

    /// The kinds of an index with `shards`. For each path, the best [`Evidence`] of a value that is no placeholder wins, and then
    /// the lowest shard. So any of the shards that have a decided path give it the same kind.
    pub fn merge_shards<'a>(
        shards: impl IntoIterator<Item = (ShardId, &'a Self), IntoIter: Clone>,
    ) -> Arc<FieldKinds> {
        let shards = shards
            .into_iter()
            .filter(|(_, shard)| shard.kinds.count_paths() > 0 || shard.kinds.is_truncated());
        let Some((_, first)) = shards.clone().next() else { return FieldKinds::get_empty() };
        if shards.clone().all(|(_, shard)| Arc::ptr_eq(&shard.kinds, &first.kinds)) {
            return first.kinds.clone();
        }
        let mut shards = Vec::from_iter(shards);
        shards.sort_by_key(|(id, _)| *id);
        // Each shard's paths are sorted, and most shards have the same ones, so a cursor finds each in one step.
        let mut merged = Vec::<(&str, FirstValue)>::with_capacity(first.kinds.count_paths());
        for (_, shard) in &shards {
            let (mut position, sorted_count) = (0, merged.len());
            for (path, value) in shard.list_values() {
                position += merged[position..sorted_count].iter().take_while(|entry| entry.0 < path).count();
                match merged[..sorted_count].get_mut(position).filter(|entry| entry.0 == path) {
                    Some((_, winner)) => {
                        *winner = winner.clone().merge_with(value);
                        position += 1;
                    }
                    None => merged.push((path, value)),
                }
            }
            if merged.len() > sorted_count {
                merged.sort_by_key(|entry| entry.0);
            }
        }
        let unlisted_paths = shards.iter().map(|(_, shard)| shard.kinds.get_unlisted_paths()).max();
        let kinds = merged
            .iter()
            .map(|(path, value)| (*path, PathKind { is_unused: false, ..value.get_stored_kind() }));
        FieldKinds::from_sorted(kinds, unlisted_paths.unwrap_or_default())
    }

    /// Without the kinds, which indexes share.
    pub fn estimate_unshared_bytes(&self) -> usize {
        size_of_val(&*self.evidence_runs)
    }
}
