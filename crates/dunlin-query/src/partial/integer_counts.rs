//! The counts of a `terms` aggregation on integers that has no sub-aggregations.
//!
//! Counts start in a hash map, and move to an array once their keys are dense enough.
//!
//! Invariant: the count of a key is the sum of its entries in the array and in the map.

use dunlin_core::{HashMap, is_step_interrupted};
use serde::{Deserialize, Serialize};

use super::{PartialBucket, TermOrder, select_terms};
use crate::{BucketKey, Value};

/// The array then takes at most about four times the memory of the map.
const MAX_SLOTS_PER_KEY: u64 = 32;
/// 64 MiB.
const MAX_SLOT_COUNT: u64 = 1 << 24;
const MIN_DENSE_KEY_COUNT: usize = 1_024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntegerCounts {
    first_key: i64,
    /// The counts of consecutive keys from `first_key`.
    dense_counts: Vec<u32>,
    /// The keys outside `dense_counts`, and the counts that would overflow it.
    sparse_counts: HashMap<i64, u64>,
}

impl IntegerCounts {
    pub fn is_empty(&self) -> bool {
        self.dense_counts.is_empty() && self.sparse_counts.is_empty()
    }

    #[inline(always)]
    fn get_slot_index(&self, key: i64) -> usize {
        key.wrapping_sub(self.first_key) as usize
    }

    /// Returns false if `key` has no slot in `dense_counts`, or `count` does not fit there.
    #[inline(always)]
    fn add_dense_count(&mut self, key: i64, count: u64) -> bool {
        let index = self.get_slot_index(key);
        self.dense_counts.get_mut(index).is_some_and(|slot| {
            u32::try_from(count.saturating_add((*slot).into())).map(|sum| *slot = sum).is_ok()
        })
    }

    #[inline(always)]
    pub fn add_count(&mut self, key: i64, count: u64) {
        if !self.add_dense_count(key, count) && count > 0 {
            *self.sparse_counts.entry(key).or_default() += count;
            if self.sparse_counts.len() == self.sparse_counts.capacity() {
                self.grow_storage();
            }
        }
    }

    /// Extends the array to all keys if they are dense enough, and otherwise grows the full map.
    #[cold]
    fn grow_storage(&mut self) {
        let last_key = self.first_key.wrapping_add(self.dense_counts.len() as i64).wrapping_sub(1);
        let dense_bounds = [self.first_key, last_key].into_iter().filter(|_| !self.dense_counts.is_empty());
        let keys = self.sparse_counts.keys().copied().chain(dense_bounds);
        let (min, max) = keys.fold((i64::MAX, i64::MIN), |(min, max), key| (min.min(key), max.max(key)));
        let (key_count, old_length) = (self.sparse_counts.len(), self.dense_counts.len());
        let max_length = (old_length as u64 + key_count as u64 * MAX_SLOTS_PER_KEY).min(MAX_SLOT_COUNT);
        // The bound on `old_length` amortizes the copy of the array.
        if key_count < MIN_DENSE_KEY_COUNT.max(old_length / MAX_SLOTS_PER_KEY as usize)
            || max.abs_diff(min) >= max_length
        {
            return self.sparse_counts.reserve(key_count);
        }
        let dense_counts = vec![0; max.abs_diff(min) as usize + 1];
        let old = std::mem::replace(self, Self { first_key: min, dense_counts, ..Self::default() });
        for (key, count) in old.list_counts() {
            if !self.add_dense_count(key, count) {
                self.sparse_counts.insert(key, count);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        if other.dense_counts.len() > 2 * self.dense_counts.len() {
            let smaller = std::mem::replace(self, other.clone());
            return self.merge(&smaller);
        }
        other.list_slots().for_each(|(key, count)| self.add_count(key, count));
        // Inserting in the order of another map with the same hasher would cluster the keys of a smaller table.
        if self.dense_counts.is_empty() {
            self.sparse_counts.reserve(other.sparse_counts.len().saturating_sub(self.sparse_counts.len()));
        }
        other.sparse_counts.iter().for_each(|(&key, &count)| self.add_count(key, count));
    }

    fn list_slots(&self) -> impl Iterator<Item = (i64, u64)> {
        let slots = self.dense_counts.iter().enumerate();
        slots.map(|(index, &count)| (self.first_key.wrapping_add(index as i64), count.into()))
    }

    /// Each key once, in no order. A count may be 0.
    fn list_counts(&self) -> impl Iterator<Item = (i64, u64)> {
        let get_dense_count = |key: i64| self.dense_counts.get(self.get_slot_index(key)).copied();
        let has_overflow = self.sparse_counts.keys().any(|&key| get_dense_count(key).is_some());
        let sum_counts =
            move |(&key, &count): (&i64, &u64)| (key, count + u64::from(get_dense_count(key).unwrap_or(0)));
        self.list_slots()
            .filter(move |(key, _)| !(has_overflow && self.sparse_counts.contains_key(key)))
            .chain(self.sparse_counts.iter().map(sum_counts))
    }

    pub fn get_heap_size(&self) -> usize {
        size_of_val(&self.dense_counts[..]) + self.sparse_counts.capacity() * (size_of::<(i64, u64)>() + 4)
    }

    pub fn list_buckets(&self) -> Vec<PartialBucket> {
        let mut counts: Vec<_> = self.list_counts().filter(|entry| entry.1 > 0).collect();
        counts.sort_unstable();
        counts.into_iter().take_while(|_| !is_step_interrupted(1)).map(create_bucket).collect()
    }

    /// See [`select_terms`].
    pub fn select_buckets(&self, size: usize, min_count: u64, order: TermOrder) -> (Vec<PartialBucket>, u64) {
        let (counts, other_count) = select_terms(self.list_counts(), size, min_count, order, i64::cmp);
        (counts.into_iter().map(create_bucket).collect(), other_count)
    }
}

fn create_bucket((key, doc_count): (i64, u64)) -> PartialBucket {
    PartialBucket { key: BucketKey::Value(Value::Integer(key)), doc_count, children: Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::SortOrder;

    #[test]
    fn merged_counts_agree_with_a_map() {
        let mut random = fastrand::Rng::with_seed(1);
        for (keys, is_dense) in [
            (-20_000..=20_000, true),
            (i64::MAX - 9_000..=i64::MAX, true),
            (i64::MIN..=i64::MIN + 9_000, true),
            (i64::MIN..=i64::MAX, false),
        ] {
            let (mut merged, mut expected) = (IntegerCounts::default(), BTreeMap::<i64, u64>::new());
            for _ in 0..20 {
                let mut part = IntegerCounts::default();
                for _ in 0..random.usize(..5_000) {
                    let key = random.i64(keys.clone());
                    let count = if random.u8(..20) == 0 { random.u64(1..1 << 33) } else { 1 };
                    part.add_count(key, count);
                    *expected.entry(key).or_default() += count;
                }
                merged.merge(&part);
            }
            assert_eq!(!merged.dense_counts.is_empty(), is_dense);
            let mut expected: Vec<_> = expected.into_iter().collect();
            let assert_buckets = |buckets: Vec<PartialBucket>, expected: &[(i64, u64)]| {
                let split_bucket = |bucket: PartialBucket| (bucket.key, bucket.doc_count);
                let expected = expected.iter().copied().map(create_bucket).map(split_bucket);
                assert!(buckets.into_iter().map(split_bucket).eq(expected), "keys {keys:?}");
            };
            assert_buckets(merged.list_buckets(), &expected);
            expected.sort_by_key(|entry| std::cmp::Reverse(entry.1));
            expected[..50].sort_unstable();
            let (buckets, other_count) =
                merged.select_buckets(50, 1, (Some(SortOrder::Descending), SortOrder::Ascending));
            assert_buckets(buckets, &expected[..50]);
            assert_eq!(other_count, expected[50..].iter().map(|entry| entry.1).sum::<u64>());
        }
    }
}
