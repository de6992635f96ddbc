//! The counts of a `terms` aggregation on integers that has no sub-aggregations.
//!
//! Counts start in a hash map, and move to an array once their keys are dense enough. Within one segment, keys that
//! rarely repeat are only listed: the merge counts them, so that each segment needs no map or array of its own.
//!
//! Invariant: the count of a key is the sum of its entries in the array and in the map, and of its occurrences in the list.

use std::borrow::Cow;

use dunlin_core::{HashMap, is_step_interrupted};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use super::{PartialBucket, TermOrder, select_terms};
use crate::value::hash_integer;
use crate::{BucketKey, SortOrder, Value};

/// The array then takes at most about four times the memory of the map.
const MAX_SLOTS_PER_KEY: u64 = 128;
/// 64 MiB.
const MAX_SLOT_COUNT: u64 = 1 << 26;
const MIN_DENSE_KEY_COUNT: usize = 1_024;
const SLOTS_PER_BLOCK: usize = 64;
/// What a slot passes to the map when it overflows.
const SLOT_CARRY: u64 = 1 << u8::BITS;
/// Keys stay listed if over half of the first this many are distinct.
const SAMPLED_KEY_COUNT: usize = 4_096;
const MAX_JOINED_KEY_COUNT: usize = 32_768;
const MAX_PENDING_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntegerCounts {
    first_key: i64,
    /// The counts of consecutive keys from `first_key`. With one byte each, a million fit the second-level cache.
    dense_counts: Vec<u8>,
    /// The keys outside `dense_counts`, and the counts that would overflow it.
    sparse_counts: HashMap<i64, u64>,
    /// The keys that are not counted yet, in two widths.
    narrow_keys: Vec<i32>,
    wide_keys: Vec<i64>,
}

/// Whether about half of `keys` or more are distinct.
fn has_mostly_distinct_keys(keys: impl Iterator<Item = i64>) -> bool {
    let (mut is_seen, mut key_count) = ([false; 4 * SAMPLED_KEY_COUNT], 0);
    for key in keys.take(SAMPLED_KEY_COUNT) {
        is_seen[(hash_integer(key) % is_seen.len() as u64) as usize] = true;
        key_count += 1;
    }
    let count_seen = |block: &[bool]| usize::from(block.iter().map(|&flag| u8::from(flag)).sum::<u8>());
    is_seen.chunks(128).map(count_seen).sum::<usize>() * 9 > key_count * 4
}

/// Sets `output` to the low halves of `keys`, and returns whether they are the whole keys.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn narrow_keys(keys: &[u64], output: &mut [i32]) -> bool {
    let mut high_bits = 0;
    for (narrow_key, &key) in output.iter_mut().zip(keys) {
        *narrow_key = key as i32;
        high_bits |= key.wrapping_add(1 << 31);
    }
    high_bits >> 32 == 0
}

fn list_keys<'a>(narrow_keys: &'a [i32], wide_keys: &'a [i64]) -> impl Iterator<Item = i64> + Clone + 'a {
    narrow_keys.iter().map(|&key| key.into()).chain(wide_keys.iter().copied())
}

impl IntegerCounts {
    pub fn is_empty(&self) -> bool {
        !self.has_counts() && self.count_pending_keys() == 0
    }

    fn has_counts(&self) -> bool {
        !self.dense_counts.is_empty() || !self.sparse_counts.is_empty()
    }

    fn count_pending_keys(&self) -> usize {
        self.narrow_keys.len() + self.wide_keys.len()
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
            u8::try_from(count.saturating_add((*slot).into())).map(|sum| *slot = sum).is_ok()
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
        let (old_count, start) = (self.count_pending_keys(), self.narrow_keys.len());
        self.narrow_keys.resize(start + keys.len(), 0);
        if !narrow_keys(keys, &mut self.narrow_keys[start..]) {
            self.narrow_keys.truncate(start);
            self.wide_keys.extend(keys.iter().map(|&bits| bits as i64));
        }
        let has_sample = (old_count + 1..=self.count_pending_keys()).contains(&SAMPLED_KEY_COUNT);
        if self.has_counts()
            || size_of_val(&self.narrow_keys[..]) + size_of_val(&self.wide_keys[..]) > MAX_PENDING_BYTES
            || has_sample && !has_mostly_distinct_keys(list_keys(&self.narrow_keys, &self.wide_keys))
        {
            self.flush_pending_keys();
        }
    }

    /// Ends a sequence of [`Self::add_keys`].
    pub fn finish_keys(&mut self) {
        if (1..SAMPLED_KEY_COUNT).contains(&self.count_pending_keys())
            && !has_mostly_distinct_keys(list_keys(&self.narrow_keys, &self.wide_keys))
        {
            self.flush_pending_keys();
        }
    }

    fn count_keys<Key: Copy + Into<i64>>(&mut self, mut keys: &[Key]) {
        let list_keys = || keys.iter().map(|&key| key.into());
        if self.dense_counts.is_empty()
            && keys.len() > SAMPLED_KEY_COUNT
            && has_mostly_distinct_keys(list_keys())
        {
            self.try_extend_array(list_keys(), keys.len());
        }
        while let Some(index) = increment_slots(&mut self.dense_counts, self.first_key, keys) {
            let key = keys[index].into();
            let has_slot = self.get_slot_index(key) < self.dense_counts.len();
            self.add_count(key, if has_slot { SLOT_CARRY } else { 1 });
            keys = &keys[index + 1..];
        }
    }

    fn flush_pending_keys(&mut self) {
        let (narrow_keys, wide_keys) =
            (std::mem::take(&mut self.narrow_keys), std::mem::take(&mut self.wide_keys));
        self.count_keys(&narrow_keys);
        self.count_keys(&wide_keys);
    }

    /// An equal value without pending keys.
    fn resolve_pending_keys(&self) -> Cow<'_, Self> {
        let mut counts = Cow::Borrowed(self);
        if self.count_pending_keys() > 0 {
            counts.to_mut().flush_pending_keys();
        }
        counts
    }

    /// Extends the array to all keys if they are dense enough, and otherwise grows the full map.
    #[cold]
    fn grow_storage(&mut self) {
        let has_no_slot = |key: &&i64| self.get_slot_index(**key) >= self.dense_counts.len();
        let key_count = self.sparse_counts.keys().filter(has_no_slot).count();
        // The bound on the array's length amortizes its copy.
        if key_count >= MIN_DENSE_KEY_COUNT.max(self.dense_counts.len() / (8 * MAX_SLOTS_PER_KEY as usize)) {
            self.try_extend_array(std::iter::empty(), key_count);
        }
        self.sparse_counts.reserve(self.sparse_counts.len());
    }

    /// Extends the array to all counted keys and `new_keys`, unless `key_count` further keys would leave it too sparse.
    fn try_extend_array(&mut self, new_keys: impl Iterator<Item = i64>, key_count: usize) {
        let last_key = self.first_key.wrapping_add(self.dense_counts.len() as i64).wrapping_sub(1);
        let dense_bounds = [self.first_key, last_key].into_iter().filter(|_| !self.dense_counts.is_empty());
        let mut keys = new_keys.chain(dense_bounds).chain(self.sparse_counts.keys().copied());
        let max_length =
            (self.dense_counts.len() as u64 + key_count as u64 * MAX_SLOTS_PER_KEY).min(MAX_SLOT_COUNT);
        let extend_bounds = |(min, max): (i64, i64), key: i64| {
            Some((min.min(key), max.max(key))).filter(|(min, max)| max.abs_diff(*min) < max_length)
        };
        let Some((min, max)) = keys.try_fold((i64::MAX, i64::MIN), extend_bounds) else { return };
        // With a margin, and aligned, the arrays of a search's workers mostly have the same keys.
        let margin_mask = (max.abs_diff(min) / 64).next_power_of_two() as i64 - 1;
        let (min, max) = (min & !margin_mask, max | margin_mask);
        let mut dense_counts = vec![0; max.abs_diff(min) as usize + 1];
        if !self.dense_counts.is_empty() {
            let start = self.first_key.abs_diff(min) as usize;
            dense_counts[start..][..self.dense_counts.len()].copy_from_slice(&self.dense_counts);
        }
        (self.first_key, self.dense_counts) = (min, dense_counts);
        for (key, count) in std::mem::take(&mut self.sparse_counts) {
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
        self.add_slots(other);
        // Inserting in the order of another map with the same hasher would cluster the keys of a smaller table.
        if self.dense_counts.is_empty() {
            self.sparse_counts.reserve(other.sparse_counts.len().saturating_sub(self.sparse_counts.len()));
        }
        other.sparse_counts.iter().for_each(|(&key, &count)| self.add_count(key, count));
        // Short lists are joined until they are long enough to choose between the array and the map.
        if self.dense_counts.is_empty() && self.count_pending_keys() + other.count_pending_keys() > 0 {
            self.narrow_keys.extend_from_slice(&other.narrow_keys);
            self.wide_keys.extend_from_slice(&other.wide_keys);
            if self.count_pending_keys() > MAX_JOINED_KEY_COUNT {
                self.flush_pending_keys();
            }
        } else {
            self.flush_pending_keys();
            self.count_keys(&other.narrow_keys);
            self.count_keys(&other.wide_keys);
        }
    }

    /// Adds the array of `other`, in blocks that are one vector addition if they lie within the own array.
    fn add_slots(&mut self, other: &Self) {
        for (start, counts) in (0..).step_by(SLOTS_PER_BLOCK).zip(other.dense_counts.chunks(SLOTS_PER_BLOCK))
        {
            let first_key = other.first_key.wrapping_add(start);
            let index = self.get_slot_index(first_key);
            let slots = self.dense_counts.get_mut(index..).and_then(|slots| slots.get_mut(..counts.len()));
            let has_room = |slots: &[u8]| {
                slots.iter().zip(counts).fold(true, |fits, (slot, count)| fits & (*count <= !slot))
            };
            match slots.filter(|slots| has_room(slots)) {
                Some(slots) => slots.iter_mut().zip(counts).for_each(|(slot, count)| *slot += count),
                None => (0..).zip(counts).for_each(|(offset, &count)| {
                    self.add_count(first_key.wrapping_add(offset), count.into())
                }),
            }
        }
    }

    /// Each counted key at most once, in no order, and among them all that have `min_count`, which is positive.
    fn list_counts(&self, min_count: u64) -> impl Iterator<Item = (i64, u64)> {
        let get_dense_count = |key: i64| self.dense_counts.get(self.get_slot_index(key)).copied();
        let sum_counts =
            move |(&key, &count): (&i64, &u64)| (key, count + u64::from(get_dense_count(key).unwrap_or(0)));
        let blocks = (0..).step_by(SLOTS_PER_BLOCK).zip(self.dense_counts.chunks(SLOTS_PER_BLOCK));
        let slots = blocks
            .filter(move |block| min_count < SLOT_CARRY && find_max_count(block.1) >= min_count)
            .flat_map(|(start, counts): (usize, _)| (start..).zip(counts))
            .map(|(index, &count)| (self.first_key.wrapping_add(index as i64), count.into()))
            .filter(move |(key, count)| *count >= min_count && !self.sparse_counts.contains_key(key));
        self.sparse_counts.iter().map(sum_counts).chain(slots)
    }

    pub fn get_heap_size(&self) -> usize {
        self.dense_counts.len()
            + size_of_val(&self.narrow_keys[..])
            + size_of_val(&self.wide_keys[..])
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
        let (selected, _) = select_terms(
            counts.list_counts(count_bound.max(min_count).max(1)),
            size,
            min_count,
            order,
            i64::cmp,
        );
        let sum_block = |block: &[u8]| u64::from(block.iter().map(|&count| u16::from(count)).sum::<u16>());
        let dense_total: u64 = counts.dense_counts.chunks(256).map(sum_block).sum();
        let other_count = dense_total + counts.sparse_counts.values().sum::<u64>()
            - selected.iter().map(|entry| entry.1).sum::<u64>();
        (selected.into_iter().map(create_bucket).collect(), other_count)
    }

    /// One bucket for each of `keys` that has a count.
    pub fn find_buckets(&self, keys: &[BucketKey]) -> Vec<PartialBucket> {
        let counts = self.resolve_pending_keys();
        let mut integers = Vec::from_iter(keys.iter().filter_map(|key| match key {
            BucketKey::Value(Value::Integer(integer)) => Some(*integer),
            _ => None,
        }));
        integers.sort_unstable();
        integers.dedup();
        let count_key = |key: i64| {
            let dense_count = counts.dense_counts.get(counts.get_slot_index(key)).copied().unwrap_or(0);
            (key, u64::from(dense_count) + counts.sparse_counts.get(&key).unwrap_or(&0))
        };
        integers.into_iter().map(count_key).filter(|entry| entry.1 > 0).map(create_bucket).collect()
    }

    /// A count that over `size` keys have, or else 0.
    fn find_count_bound(&self, size: usize) -> u64 {
        let find_bound = |mut counts: Vec<u64>| {
            (counts.len() > size)
                .then(|| *counts.select_nth_unstable_by(size, |left, right| right.cmp(left)).1)
        };
        let sparse_bound = find_bound(self.sparse_counts.values().copied().collect()).unwrap_or(0);
        let blocks = self.dense_counts.chunks(4 * SLOTS_PER_BLOCK).take_while(|_| sparse_bound < SLOT_CARRY);
        find_bound(blocks.map(find_max_count).collect()).unwrap_or(0).max(sparse_bound)
    }
}

#[inline]
fn find_max_count(slots: &[u8]) -> u64 {
    slots.iter().fold(0, |max_count: u8, &count| max_count.max(count)).into()
}

/// Returns the index of the first of `keys` that has no slot, or whose slot has wrapped around. It is a function of its
/// own so that the loop keeps its variables in registers.
#[inline(never)]
fn increment_slots<Key: Copy + Into<i64>>(slots: &mut [u8], first_key: i64, keys: &[Key]) -> Option<usize> {
    keys.iter().position(|&key| {
        slots.get_mut(key.into().wrapping_sub(first_key) as usize).is_none_or(|slot| {
            *slot = slot.wrapping_add(1);
            *slot == 0
        })
    })
}

fn create_bucket((key, doc_count): (i64, u64)) -> PartialBucket {
    PartialBucket { key: BucketKey::Value(Value::Integer(key)), doc_count, children: Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn skewed_keys_agree_with_a_map() {
        let mut random = fastrand::Rng::with_seed(2);
        for round in 0..60 {
            let (bit_count, step) = (random.u32(1..21), [1, -3, 1 << 12, 1 << 40][round % 4]);
            let (mut workers, mut expected) =
                (vec![IntegerCounts::default(); 3], BTreeMap::<i64, u64>::new());
            for _ in 0..random.usize(1..12) {
                let mut part = IntegerCounts::default();
                for _ in 0..random.usize(..4) {
                    let length = random.usize(..30_000) >> random.u32(..6);
                    let draw_key = |_| (random.f64() * f64::from(bit_count)).exp2() as i64 * step;
                    let keys = Vec::from_iter((0..length).map(draw_key));
                    keys.iter().for_each(|&key| *expected.entry(key).or_default() += 1);
                    part.add_keys(&Vec::from_iter(keys.into_iter().map(|key| key as u64)));
                }
                part.finish_keys();
                workers[random.usize(..3)].merge(&part);
            }
            let mut merged = IntegerCounts::default();
            workers.iter().for_each(|worker| merged.merge(worker));
            for order in [SortOrder::Ascending, SortOrder::Descending] {
                let (size, order) = (random.usize(1..300), (Some(order), SortOrder::Ascending));
                let (buckets, other_count) = merged.select_buckets(size, 1, order);
                let (selected, expected_other_count) =
                    select_terms(expected.clone().into_iter(), size, 1, order, i64::cmp);
                let split_bucket = |bucket: PartialBucket| (bucket.key, bucket.doc_count);
                let expected_buckets = selected.into_iter().map(create_bucket).map(split_bucket);
                assert!(buckets.into_iter().map(split_bucket).eq(expected_buckets), "round {round}");
                assert_eq!(other_count, expected_other_count, "round {round}");
            }
        }
    }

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
