//! What an aggregation has collected in one parent bucket, and the memory limit on it.

use dunlin_core::{HashMap, Result};

use super::hits::{HitList, Scores};
use super::metric::MetricState;
use crate::Hit;
use crate::partial::{PartialBucket, create_memory_error};

/// Each thread searches one segment at a time, so this much needs no reservation.
const MAX_UNRESERVED_BYTES: usize = 1 << 20;

/// What every collector of a segment shares.
pub(crate) struct CollectContext<'a> {
    pub scores: Scores<'a>,
    /// Of the keys of the enclosing `terms` buckets, if the plan has `parent_hashes`.
    pub path_hash: u64,
    pub used_bytes: &'a mut usize,
    pub max_bytes: usize,
    /// Raises the reservation to `used_bytes`.
    pub reserve_memory: &'a mut dyn FnMut(usize) -> Result<()>,
}

impl CollectContext<'_> {
    #[inline]
    pub fn account_growth(&mut self, old_size: usize, new_size: usize) -> Result<()> {
        *self.used_bytes = (*self.used_bytes + new_size).saturating_sub(old_size);
        match *self.used_bytes {
            ..=MAX_UNRESERVED_BYTES => Ok(()),
            used_bytes if used_bytes > self.max_bytes => Err(create_memory_error()),
            used_bytes => (self.reserve_memory)(used_bytes),
        }
    }
}

#[derive(Default)]
pub(crate) enum State {
    #[default]
    Empty,
    Buckets(BucketTable),
    /// As `PartialAggregation::TimeCounts`, but in no order and with repeats.
    TimeCounts(Vec<(i64, u64)>),
    Metric(MetricState),
    TopHits {
        total: u64,
        list: HitList,
    },
}

pub(crate) struct BucketState {
    /// A key id, a filter index, or a start in milliseconds.
    pub key: i64,
    /// 0 for a bucket that was cleared.
    pub doc_count: u64,
    pub children: Vec<State>,
}

/// Most look-ups need no hashing: at the top level a key id is its bucket's position, and a time histogram
/// mostly returns to its last bucket.
#[derive(Default)]
pub(crate) struct BucketTable {
    /// In order of creation.
    pub buckets: Vec<BucketState>,
    /// Of the buckets that are neither the last nor at the position that equals their key.
    positions: HashMap<i64, u32>,
}

impl BucketTable {
    #[inline]
    fn find_position(&self, key: i64) -> Option<usize> {
        let has_key = |position: &usize| self.buckets.get(*position).is_some_and(|bucket| bucket.key == key);
        let guess = [key as usize, self.buckets.len().wrapping_sub(1)].into_iter().find(has_key);
        guess.or_else(|| self.positions.get(&key).map(|&position| position as usize))
    }

    fn insert_bucket(&mut self, key: i64) -> usize {
        let position = self.buckets.len();
        if let Some(last) = self.buckets.last().filter(|last| last.key != position as i64 - 1) {
            self.positions.insert(last.key, position as u32 - 1);
        }
        self.buckets.push(BucketState { key, doc_count: 0, children: Vec::new() });
        position
    }
}

impl State {
    /// Adds `row_count` to the bucket of `key`, and returns the states of its children.
    #[inline]
    pub fn add_to_bucket(
        &mut self,
        key: i64,
        row_count: u32,
        context: &mut CollectContext,
    ) -> Result<&mut Vec<State>> {
        if !matches!(self, Self::Buckets(_)) {
            *self = Self::Buckets(BucketTable::default());
        }
        let Self::Buckets(table) = self else { unreachable!("the state was just set") };
        let position = table.find_position(key).unwrap_or_else(|| table.insert_bucket(key));
        let bucket = &mut table.buckets[position];
        if bucket.doc_count == 0 {
            context.account_growth(0, size_of::<PartialBucket>())?;
        }
        bucket.doc_count += u64::from(row_count);
        Ok(&mut bucket.children)
    }

    #[inline]
    pub fn add_time_count(&mut self, start: i64, row_count: u32, context: &mut CollectContext) -> Result<()> {
        match self {
            Self::TimeCounts(counts) => match counts.last_mut() {
                Some(last) if last.0 == start => {
                    last.1 += u64::from(row_count);
                    return Ok(());
                }
                _ => counts.push((start, row_count.into())),
            },
            _ => *self = Self::TimeCounts(vec![(start, row_count.into())]),
        }
        context.account_growth(0, size_of::<(i64, u64)>())
    }

    /// Returns the number of bytes that this frees.
    pub fn clear_bucket(&mut self, key: i64) -> usize {
        let Self::Buckets(table) = self else { return 0 };
        let Some(position) = table.find_position(key) else { return 0 };
        let empty = BucketState { key, doc_count: 0, children: Vec::new() };
        std::mem::replace(&mut table.buckets[position], empty).get_memory_size()
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Buckets(table) => table.buckets.iter().map(BucketState::get_memory_size).sum(),
            Self::TimeCounts(counts) => size_of_val(&counts[..]),
            Self::Metric(metric) => metric.get_heap_size(),
            Self::TopHits { list, .. } => list.get_hit_count() * 2 * size_of::<Hit>(),
        }
    }
}

impl BucketState {
    fn get_memory_size(&self) -> usize {
        let own_size = if self.doc_count == 0 { 0 } else { size_of::<PartialBucket>() };
        own_size + self.children.iter().map(|child| size_of::<State>() + child.get_heap_size()).sum::<usize>()
    }
}
