//! Postings without a dictionary, for a column with many distinct values: rows by the hash of their value.
//!
//! Invariant: a look-up compares each candidate's stored value, unless the values are integers in a range that the stored
//! bits of their hashes tell apart. So a hash collision never changes a result.

use std::ops::{Range, RangeInclusive};

use dunlin_core::check_step;
use xxhash_rust::xxh3::xxh3_64;

use super::{HeapSize, IndexReader, MAX_INDEXED_ROWS};
use crate::{ColumnInfo, ReadResult, RowGroup};

const ROW_MASK: u32 = MAX_INDEXED_ROWS - 1;
const ROW_BITS: u32 = MAX_INDEXED_ROWS.ilog2();
/// About one look-up in 30 to 60 then has a false candidate.
const MAX_ROWS_PER_BUCKET: u32 = 32;
const SCANNED_ROWS_PER_CANDIDATE: usize = 128;

#[derive(Clone, Copy)]
pub enum ExactValue<'a> {
    Integer(i64),
    String(&'a str),
}

pub(super) struct HashedPostings {
    /// Into `entries`, for each bucket and the end. The high bits of a hash select the bucket.
    starts: Vec<u32>,
    /// The low bits of a hash, then the row. Those ascend within a bucket.
    entries: Vec<u32>,
    /// Set if no two integers of this range, which has all values, share a bucket and low bits.
    exact_range: Option<RangeInclusive<i64>>,
}

#[inline(always)]
fn fold_integer(integer: i64) -> u32 {
    (integer as u64 ^ (integer as u64 >> 32).wrapping_mul(0x9e37_79b9)) as u32
}

/// The bits of a hash that a bucket and an entry hold together.
fn count_stored_bits(bucket_count: usize) -> u32 {
    bucket_count.ilog2() + (32 - ROW_BITS)
}

/// `folded` is a result of `fold_integer`. With `is_exact`, the stored bits are a permutation of its lowest bits.
#[inline(always)]
fn hash_integer(folded: u32, bucket_count: usize, is_exact: bool) -> u32 {
    if !is_exact {
        return (u64::from(folded).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    }
    let (bits, low_mask) = (folded.wrapping_mul(0x9e37_79b9), u32::MAX >> ROW_BITS);
    (bits & !low_mask) << (32 - count_stored_bits(bucket_count)) | bits & low_mask
}

#[inline(always)]
fn find_bucket(hash: u32, bucket_count: usize) -> usize {
    ((u64::from(hash) * bucket_count as u64) >> 32) as usize
}

impl HashedPostings {
    /// `None` if a row may have several values.
    pub fn build(reader: &IndexReader, column: ColumnInfo) -> ReadResult<Option<Self>> {
        let row_count = reader.get_row_count() as usize;
        let (mut hashes, mut rows) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let (mut buffer, mut min, mut max) = (Vec::new(), i64::MAX, i64::MIN);
        let visit_group = |group: RowGroup<'_>, first_row: u32, column| {
            let value_index = if let Some(numbers) = group.read_numbers(column)? {
                hashes.extend((0..numbers.get_keys().len()).map(|index| {
                    let integer = numbers.get_i64(index);
                    (min, max) = (min.min(integer), max.max(integer));
                    fold_integer(integer)
                }));
                *numbers.get_value_index()
            } else if let Some(strings) = group.read_strings(column)? {
                let hash_entry = |ordinal| xxh3_64(strings.get_entry_bytes(ordinal, &mut buffer)) as u32;
                let entry_hashes: Vec<u32> = (0..strings.get_entry_count()).map(hash_entry).collect();
                let values = 0..strings.get_value_index().get_value_count();
                hashes.extend(values.map(|index| entry_hashes[strings.get_ordinal(index) as usize]));
                *strings.get_value_index()
            } else {
                return Ok(true);
            };
            if value_index.may_be_multi_valued() {
                return Ok(false);
            } else if value_index.is_dense() {
                rows.extend(first_row..first_row + group.get_row_count());
            } else {
                value_index.match_exists().visit_ones(|row| rows.push(first_row + row));
            }
            hashes.resize(rows.len(), 0);
            check_step(group.get_row_count() as usize)?;
            Ok(true)
        };
        if !reader.source.visit_groups(column, |_| true, visit_group)? {
            return Ok(None);
        }
        let bucket_count = (rows.len() as u32).div_ceil(MAX_ROWS_PER_BUCKET).next_power_of_two() as usize;
        let is_exact =
            min <= max && min >> 32 == max >> 32 && (max - min) >> count_stored_bits(bucket_count) == 0;
        if min <= max {
            hashes.iter_mut().for_each(|hash| *hash = hash_integer(*hash, bucket_count, is_exact));
        }
        let mut starts = vec![0_u32; bucket_count + 1];
        hashes.iter().for_each(|&hash| starts[find_bucket(hash, bucket_count)] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let mut entries = vec![0; rows.len()];
        for (&hash, &row) in hashes.iter().zip(&rows).rev() {
            let start = &mut starts[find_bucket(hash, bucket_count)];
            *start -= 1;
            entries[*start as usize] = hash << ROW_BITS | row;
        }
        Ok(Some(Self { starts, entries, exact_range: is_exact.then_some(min..=max) }))
    }

    fn compute_hash(&self, value: ExactValue) -> u32 {
        match value {
            ExactValue::Integer(integer) => {
                hash_integer(fold_integer(integer), self.starts.len() - 1, self.exact_range.is_some())
            }
            ExactValue::String(text) => xxh3_64(text.as_bytes()) as u32,
        }
    }

    fn get_bucket(&self, hash: u32) -> &[u32] {
        let bucket = find_bucket(hash, self.starts.len() - 1);
        &self.entries[self.starts[bucket] as usize..self.starts[bucket + 1] as usize]
    }

    /// Whether comparing the candidates of `value` would cost more than a scan.
    pub fn is_frequent(&self, value: ExactValue) -> bool {
        let max_count = 4 * MAX_ROWS_PER_BUCKET as usize + self.entries.len() / SCANNED_ROWS_PER_CANDIDATE;
        self.exact_range.is_none() && self.get_bucket(self.compute_hash(value)).len() > max_count
    }

    /// Those of `reader.rows` that have `value`, ascending.
    pub fn find_rows(
        &self,
        reader: &IndexReader,
        column: ColumnInfo,
        value: ExactValue,
    ) -> ReadResult<Vec<u32>> {
        let hash = self.compute_hash(value);
        let entries = self.get_bucket(hash).iter();
        let candidates = entries.filter(|&entry| entry & !ROW_MASK == hash << ROW_BITS);
        let candidates = candidates.map(|entry| entry & ROW_MASK);
        let candidates = Vec::from_iter(candidates.filter(|row| reader.rows.contains(row)));
        if let Some(range) = &self.exact_range {
            let is_in_range = matches!(value, ExactValue::Integer(integer) if range.contains(&integer));
            return Ok(if is_in_range { candidates } else { Vec::new() });
        }
        let find_candidates = |rows: Range<u32>| {
            let count_below = |bound| candidates.partition_point(|&row| row < bound);
            &candidates[count_below(rows.start)..count_below(rows.end)]
        };
        let (mut rows, mut buffer) = (Vec::new(), Vec::new());
        let visit_group = |group: RowGroup<'_>, first_row: u32, column| {
            let (numbers, strings) = (group.read_numbers(column)?, group.read_strings(column)?);
            let mut has_value = |row| match (value, &numbers, &strings) {
                (ExactValue::Integer(integer), Some(numbers), _) => numbers
                    .get_value_index()
                    .get_value_range(row)
                    .any(|index| numbers.get_i64(index) == integer),
                (ExactValue::String(text), _, Some(strings)) => {
                    strings.get_value_index().get_value_range(row).any(|index| {
                        strings.get_entry_bytes(strings.get_ordinal(index), &mut buffer) == text.as_bytes()
                    })
                }
                _ => false,
            };
            let group_rows = find_candidates(first_row..first_row + group.get_row_count()).iter();
            rows.extend(group_rows.filter(|&row| has_value(row - first_row)));
            Ok(true)
        };
        if !candidates.is_empty() {
            reader.source.visit_groups(column, |rows| !find_candidates(rows).is_empty(), visit_group)?;
        }
        Ok(rows)
    }
}

impl HeapSize for HashedPostings {
    fn get_heap_size(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.entries[..])
    }
}
