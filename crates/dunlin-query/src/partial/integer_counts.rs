//! The counts of a `terms` aggregation on integers that has no sub-aggregations.
//!
//! Counts start in a hash map, and move to an array once their keys are dense enough. Within one segment, keys that
//! rarely repeat are only listed: the merge counts them, so that each segment needs no map or array of its own.
//!
//! Invariant: the count of a key is the sum of its entries in the array and in the map, and of its occurrences in the list.

use std::borrow::Cow;

use dunlin_core::{HashMap, is_step_interrupted};
use serde::{Deserialize, Serialize};

use super::{PartialBucket, TermOrder, select_terms};
use crate::{BucketKey, SortOrder, Value};

/// The array then takes at most about four times the memory of the map.
const MAX_SLOTS_PER_KEY: u64 = 32;
/// 64 MiB.
const MAX_SLOT_COUNT: u64 = 1 << 24;
const MIN_DENSE_KEY_COUNT: usize = 1_024;
const SLOTS_PER_BLOCK: usize = 256;
/// Keys are listed if over half of the first this many are distinct.
const SAMPLED_KEY_COUNT: usize = 4_096;
/// 2 MiB.
const MAX_PENDING_KEY_COUNT: usize = 1 << 18;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntegerCounts {
    first_key: i64,
    /// The counts of consecutive keys from `first_key`.
    dense_counts: Vec<u32>,
    /// The keys outside `dense_counts`, and the counts that would overflow it.
    sparse_counts: HashMap<i64, u64>,
    /// The bits of keys that are not counted yet.
    pending_keys: Vec<u64>,
    /// The number of keys that [`Self::add_keys`] has counted, up to [`SAMPLED_KEY_COUNT`].
    #[serde(skip)]
    sampled_key_count: usize,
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

    /// Adds 1 to the count of each of `keys`, which are the bits of integers.
    pub fn add_keys(&mut self, keys: &[u64]) {
        let (sample, others) = keys.split_at(keys.len().min(SAMPLED_KEY_COUNT - self.sampled_key_count));
        self.sampled_key_count += sample.len();
        self.count_keys(sample);
        if !self.dense_counts.is_empty() || self.sparse_counts.len() <= SAMPLED_KEY_COUNT / 2 {
            return self.count_keys(others);
        }
        self.pending_keys.extend_from_slice(others);
        if self.pending_keys.len() > MAX_PENDING_KEY_COUNT {
            self.count_pending_keys();
        }
    }

    fn count_keys(&mut self, keys: &[u64]) {
        if self.dense_counts.is_empty()
            && keys.len() > SAMPLED_KEY_COUNT
            && self.sparse_counts.len() > SAMPLED_KEY_COUNT / 2
        {
            self.try_extend_array(keys, keys.len());
        }
        let mut keys = keys.iter().map(|&bits| bits as i64);
        loop {
            // This loop keeps the array in registers, and its cache misses overlap.
            let (first_key, slots) = (self.first_key, &mut self.dense_counts[..]);
            let lacks_slot = |key: &i64| {
                let slot = slots.get_mut(key.wrapping_sub(first_key) as usize);
                slot.filter(|slot| **slot < u32::MAX).map(|slot| *slot += 1).is_none()
            };
            let Some(key) = keys.find(lacks_slot) else { return };
            self.add_count(key, 1);
        }
    }

    fn count_pending_keys(&mut self) {
        let keys = std::mem::take(&mut self.pending_keys);
        self.count_keys(&keys);
    }

    /// An equal value without pending keys.
    fn resolve_pending_keys(&self) -> Cow<'_, Self> {
        let mut counts = Cow::Borrowed(self);
        if !self.pending_keys.is_empty() {
            counts.to_mut().count_pending_keys();
        }
        counts
    }

    /// Extends the array to all keys if they are dense enough, and otherwise grows the full map.
    #[cold]
    fn grow_storage(&mut self) {
        let key_count = self.sparse_counts.len();
        // The bound on the array's length amortizes its copy.
        if key_count < MIN_DENSE_KEY_COUNT.max(self.dense_counts.len() / MAX_SLOTS_PER_KEY as usize)
            || !self.try_extend_array(&[], key_count)
        {
            self.sparse_counts.reserve(key_count);
        }
    }

    /// Extends the array to all counted keys and `new_keys`, unless `key_count` further keys would leave it too sparse.
    fn try_extend_array(&mut self, new_keys: &[u64], key_count: usize) -> bool {
        let last_key = self.first_key.wrapping_add(self.dense_counts.len() as i64).wrapping_sub(1);
        let dense_bounds = [self.first_key, last_key].into_iter().filter(|_| !self.dense_counts.is_empty());
        let keys = new_keys.iter().map(|&bits| bits as i64).chain(dense_bounds);
        let max_length =
            (self.dense_counts.len() as u64 + key_count as u64 * MAX_SLOTS_PER_KEY).min(MAX_SLOT_COUNT);
        let extend_bounds = |(min, max): (i64, i64), key: i64| {
            Some((min.min(key), max.max(key))).filter(|(min, max)| max.abs_diff(*min) < max_length)
        };
        let bounds =
            keys.chain(self.sparse_counts.keys().copied()).try_fold((i64::MAX, i64::MIN), extend_bounds);
        let Some((min, max)) = bounds else { return false };
        let dense_counts = vec![0; max.abs_diff(min) as usize + 1];
        let (pending_keys, sampled_key_count) =
            (std::mem::take(&mut self.pending_keys), self.sampled_key_count);
        let grown = Self { first_key: min, dense_counts, pending_keys, sampled_key_count, ..Self::default() };
        let old = std::mem::replace(self, grown);
        for (key, count) in old.list_counts(1) {
            if !self.add_dense_count(key, count) {
                self.sparse_counts.insert(key, count);
            }
        }
        true
    }

    pub fn merge(&mut self, other: &Self) {
        if other.dense_counts.len() > 2 * self.dense_counts.len() {
            let smaller = std::mem::replace(self, other.clone());
            return self.merge(&smaller);
        }
        self.count_pending_keys();
        self.add_slots(other);
        // Inserting in the order of another map with the same hasher would cluster the keys of a smaller table.
        if self.dense_counts.is_empty() {
            self.sparse_counts.reserve(other.sparse_counts.len().saturating_sub(self.sparse_counts.len()));
        }
        other.sparse_counts.iter().for_each(|(&key, &count)| self.add_count(key, count));
        self.count_keys(&other.pending_keys);
    }

    /// Adds the array of `other`, in blocks that are one vector addition if they lie within the own array.
    fn add_slots(&mut self, other: &Self) {
        for (start, counts) in (0..).step_by(SLOTS_PER_BLOCK).zip(other.dense_counts.chunks(SLOTS_PER_BLOCK))
        {
            let first_key = other.first_key.wrapping_add(start);
            let index = self.get_slot_index(first_key);
            let slots = self.dense_counts.get_mut(index..).and_then(|slots| slots.get_mut(..counts.len()));
            let has_only_small_counts =
                |counts: &[u32]| counts.iter().fold(0, |bits, count| bits | count) >> 31 == 0;
            match slots.filter(|slots| has_only_small_counts(slots) && has_only_small_counts(counts)) {
                Some(slots) => slots.iter_mut().zip(counts).for_each(|(slot, count)| *slot += count),
                None => (0..).zip(counts).for_each(|(offset, &count)| {
                    self.add_count(first_key.wrapping_add(offset), count.into())
                }),
            }
        }
    }

    /// Omits the blocks of slots whose counts are all below `min_count`.
    fn list_slots(&self, min_count: u32) -> impl Iterator<Item = (i64, u64)> {
        let blocks = (0..).step_by(SLOTS_PER_BLOCK).zip(self.dense_counts.chunks(SLOTS_PER_BLOCK));
        let slots = blocks
            .filter(move |block| {
                block.1.iter().fold(false, |is_reached, &count| is_reached | (count >= min_count))
            })
            .flat_map(|(start, counts): (usize, _)| (start..).zip(counts));
        slots.map(|(index, &count)| (self.first_key.wrapping_add(index as i64), count.into()))
    }

    /// Each counted key at most once, in no order, and among them all that have `min_count`. A count may be 0.
    fn list_counts(&self, min_count: u32) -> impl Iterator<Item = (i64, u64)> {
        let get_dense_count = |key: i64| self.dense_counts.get(self.get_slot_index(key)).copied();
        let has_overflow = self.sparse_counts.keys().any(|&key| get_dense_count(key).is_some());
        let sum_counts =
            move |(&key, &count): (&i64, &u64)| (key, count + u64::from(get_dense_count(key).unwrap_or(0)));
        self.list_slots(min_count)
            .filter(move |(key, _)| !(has_overflow && self.sparse_counts.contains_key(key)))
            .chain(self.sparse_counts.iter().map(sum_counts))
    }

    pub fn get_heap_size(&self) -> usize {
        size_of_val(&self.dense_counts[..])
            + size_of_val(&self.pending_keys[..])
            + self.sparse_counts.capacity() * (size_of::<(i64, u64)>() + 4)
    }

    pub fn list_buckets(&self) -> Vec<PartialBucket> {
        let mut counts: Vec<_> =
            self.resolve_pending_keys().list_counts(1).filter(|entry| entry.1 > 0).collect();
        counts.sort_unstable();
        counts.into_iter().take_while(|_| !is_step_interrupted(1)).map(create_bucket).collect()
    }

    /// See [`select_terms`].
    pub fn select_buckets(&self, size: usize, min_count: u64, order: TermOrder) -> (Vec<PartialBucket>, u64) {
        let counts = self.resolve_pending_keys();
        let is_descending = order.0 == Some(SortOrder::Descending);
        let count_bound = if is_descending { counts.find_count_bound(size) } else { 0 };
        let (selected, _) = select_terms(counts.list_counts(count_bound), size, min_count, order, i64::cmp);
        let dense_total: u64 = counts.dense_counts.iter().map(|&count| u64::from(count)).sum();
        let other_count = dense_total + counts.sparse_counts.values().sum::<u64>()
            - selected.iter().map(|entry| entry.1).sum::<u64>();
        (selected.into_iter().map(create_bucket).collect(), other_count)
    }

    /// A count that over `size` keys have, or else 0.
    fn find_count_bound(&self, size: usize) -> u32 {
        // A bitwise OR is one vector instruction on every CPU, and the maximum has its highest bit.
        let find_bound = |block: &[u32]| block.iter().fold(0, |bits, count| bits | count).checked_ilog2();
        let mut exponents: Vec<_> =
            self.dense_counts.chunks(SLOTS_PER_BLOCK).filter_map(find_bound).collect();
        if exponents.len() <= size {
            return 0;
        }
        1 << *exponents.select_nth_unstable_by(size, |left, right| right.cmp(left)).1
    }
}

fn create_bucket((key, doc_count): (i64, u64)) -> PartialBucket {
    PartialBucket { key: BucketKey::Value(Value::Integer(key)), doc_count, children: Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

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
                let listed_keys: Vec<_> =
                    (0..random.usize(..6_000)).map(|_| random.i64(keys.clone())).collect();
                listed_keys.iter().for_each(|&key| *expected.entry(key).or_default() += 1);
                part.add_keys(&Vec::from_iter(listed_keys.into_iter().map(|key| key as u64)));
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
