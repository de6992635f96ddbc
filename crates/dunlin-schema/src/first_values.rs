//! The kind and the arrival time of each path's first value, for one index on one shard.
//!
//! Invariants: the result of recording a sequence of values does not depend on how it is divided into calls. The merge
//! of several shards does not depend on their order.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{FieldKinds, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, PathKind, ValueKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstValue {
    pub kind: PathKind,
    /// On the clock of the shard's owner.
    pub arrival_time: Timestamp,
}

impl FirstValue {
    fn is_placeholder(&self) -> bool {
        self.kind.first == ValueKind::Placeholder
    }

    fn combine_with_later(self, later: Self) -> Self {
        let kind = self.kind.combine_with_later(later.kind);
        Self {
            kind,
            arrival_time: if kind.first == self.kind.first { self.arrival_time } else { later.arrival_time },
        }
    }
}

/// Immutable, and cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FirstValues {
    #[serde(with = "crate::shared_kinds")]
    kinds: Arc<FieldKinds>,
    /// Of the paths of `kinds` in their order, as the length and the time of each run of equal times. Most paths arrive
    /// with an index's first record.
    arrival_times: Arc<[(u16, Timestamp)]>,
}

impl Default for FirstValues {
    fn default() -> Self {
        Self { kinds: FieldKinds::get_empty(), arrival_times: Arc::default() }
    }
}

impl FirstValues {
    fn from_values(values: &BTreeMap<&str, FirstValue>, is_truncated: bool) -> Self {
        let times = Vec::from_iter(values.values().map(|value| value.arrival_time));
        Self {
            kinds: FieldKinds::from_sorted(
                values.iter().map(|(path, value)| (*path, value.kind)),
                is_truncated,
            ),
            arrival_times: times.chunk_by(Timestamp::eq).map(|run| (run.len() as u16, run[0])).collect(),
        }
    }

    /// For an index with one shard, this is the result of [`Self::merge_shards`].
    pub fn get_kinds(&self) -> &Arc<FieldKinds> {
        &self.kinds
    }

    /// Ascending by path.
    pub fn list_values(&self) -> impl Iterator<Item = (&str, FirstValue)> {
        let times =
            self.arrival_times.iter().flat_map(|&(length, time)| std::iter::repeat_n(time, length.into()));
        self.kinds
            .list_paths()
            .zip(times)
            .map(|((path, kind), arrival_time)| (path, FirstValue { kind, arrival_time }))
    }

    /// Adds `later_values`, which are in the order of the shard's log. A new path past [`MAX_STORED_PATH_COUNT`] or
    /// [`MAX_STORED_PATH_BYTES`] marks the result as truncated.
    pub fn record_values<'a>(
        &'a self,
        later_values: impl IntoIterator<Item = (&'a str, FirstValue)>,
    ) -> Self {
        let (mut values, mut is_truncated) =
            (BTreeMap::from_iter(self.list_values()), self.kinds.is_truncated());
        for (path, later) in later_values {
            if let Some(value) = values.get_mut(path) {
                *value = value.combine_with_later(later);
            } else if values.len() < MAX_STORED_PATH_COUNT && path.len() <= MAX_STORED_PATH_BYTES {
                values.insert(path, later);
            } else {
                is_truncated = true;
            }
        }
        Self::from_values(&values, is_truncated)
    }

    /// The paths that `is_kept` accepts. `is_truncated` says whether rows may have others.
    pub fn retain_paths(&self, is_kept: impl Fn(&str) -> bool, is_truncated: bool) -> Self {
        Self::from_values(&self.list_values().filter(|(path, _)| is_kept(path)).collect(), is_truncated)
    }

    /// The kinds of an index with `shards`. For each path, the value with the least (arrival time, shard) that is no
    /// placeholder wins.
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
        // Each shard's paths are sorted, and most shards have the same ones, so a cursor finds each in one step.
        let mut merged = Vec::<(&str, FirstValue, ShardId)>::with_capacity(first.kinds.count_paths());
        for (id, shard) in shards.clone() {
            let (mut position, sorted_count) = (0, merged.len());
            for (path, value) in shard.list_values() {
                position += merged[position..sorted_count].iter().take_while(|entry| entry.0 < path).count();
                match merged[..sorted_count].get_mut(position).filter(|entry| entry.0 == path) {
                    Some((_, winner, winner_id)) => {
                        let get_rank =
                            |value: FirstValue, id| (value.is_placeholder(), value.arrival_time, id);
                        (*winner, *winner_id) = match get_rank(value, id) < get_rank(*winner, *winner_id) {
                            true => (value.combine_with_later(*winner), id),
                            false => (winner.combine_with_later(value), *winner_id),
                        };
                        position += 1;
                    }
                    None => merged.push((path, value, id)),
                }
            }
            if merged.len() > sorted_count {
                merged.sort_by_key(|entry| entry.0);
            }
        }
        let is_truncated = shards.clone().any(|(_, shard)| shard.kinds.is_truncated());
        FieldKinds::from_sorted(merged.iter().map(|(path, value, _)| (*path, value.kind)), is_truncated)
    }

    /// Without the kinds, which indexes share.
    pub fn estimate_unshared_bytes(&self) -> usize {
        size_of_val(&*self.arrival_times)
    }
}
