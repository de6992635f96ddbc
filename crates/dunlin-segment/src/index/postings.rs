//! The rows of each code of a column: a bitmap for a frequent code, and lists by block of rows for the others.
//! See `journal/column-indexes.md`.
//!
//! Any set of codes is the exclusive or of some bitmaps and lists, so a condition reads no code, and conditions on
//! different columns combine as bitmaps.

use std::ops::Range;

use dunlin_core::{Result, check_step};
use smallvec::SmallVec;

use super::{CodedColumn, HeapSize, PackedCodes};
use crate::kernels::{self, prefetch_element, prefetch_elements};

/// A block has fewer than 65,536 rows, so that its row count fits a `u16`.
pub(super) const BLOCK_WORD_COUNT: usize = 1_023;
pub(super) const BLOCK_ROW_COUNT: usize = 64 * BLOCK_WORD_COUNT;
/// A code with at least this share of the rows has a bitmap.
const FREQUENT_ROW_DIVISOR: u32 = 32;
/// A column of numbers has a cumulative bitmap for each such share of its rows that is listed.
const CUMULATIVE_ROW_DIVISOR: u32 = 8;
/// Adjacent codes share a list if there are more. [`super::MAX_INDEXED_ROWS`] codes then differ in their low byte.
const MAX_LIST_COUNT: u32 = (super::MAX_INDEXED_ROWS >> 8) + 1;
/// Applying a bitmap costs as much as a list with this share of the rows.
const BITMAP_COST_DIVISOR: u32 = 64;

/// Indexed by any `u16` row divided by 64, without a bounds check.
pub(super) type BlockWords = [u64; BLOCK_WORD_COUNT + 1];

pub struct CodePostings {
    word_count: usize,
    /// Ascending.
    frequent_codes: Vec<u32>,
    /// Ascending. The bitmap of each has the listed rows of all lower codes.
    cumulative_codes: Vec<u32>,
    /// A bitmap for each of `frequent_codes`, then for each of `cumulative_codes`.
    words: Vec<u64>,
    /// The list of a code is `code >> list_shift`.
    list_shift: u32,
    list_count: usize,
    /// For each block, the start of each list among the block's listed rows, then their count.
    list_starts: Vec<u16>,
    /// For each block, its start in `block_rows`.
    block_starts: Vec<u32>,
    /// Sorted by (block, list, row). Each is relative to its block.
    block_rows: Vec<u16>,
    /// Parallel to `block_rows`. Empty if `list_shift` is 0.
    low_code_bytes: Vec<u8>,
}

/// A set of rows, as the exclusive or of its parts.
#[derive(Default)]
pub(super) struct RowSelection {
    pub is_inverted: bool,
    bitmap_indexes: SmallVec<[usize; 4]>,
    listed_codes: SmallVec<[Range<u32>; 2]>,
    /// In listed rows.
    pub cost: u32,
}

#[inline(always)]
fn toggle_row(words: &mut BlockWords, row: u16) {
    words[usize::from(row) / 64] ^= 1 << (row % 64);
}

impl CodePostings {
    /// With `has_ranges`, a range of any width costs about as much as a narrow one.
    pub(super) fn build(column: &CodedColumn<PackedCodes>, has_ranges: bool) -> Result<Self> {
        let (code_count, row_count) = (column.get_code_count(), column.get_row_count());
        let count_rows = |code: u32| column.count_rows(&(code..code + 1));
        let is_frequent = |code: &u32| count_rows(*code) > row_count / FREQUENT_ROW_DIVISOR;
        let frequent_codes = Vec::from_iter((0..code_count).filter(is_frequent));
        let list_shift = code_count.div_ceil(MAX_LIST_COUNT).next_power_of_two().ilog2();
        let (mut cumulative_codes, mut listed_count) = (Vec::new(), 0);
        for code in 0..code_count {
            let max_count = (cumulative_codes.len() as u32 + 1) * (row_count / CUMULATIVE_ROW_DIVISOR + 1);
            if has_ranges && listed_count >= max_count && code.trailing_zeros() >= list_shift {
                cumulative_codes.push(code);
            }
            listed_count += if is_frequent(&code) { 0 } else { count_rows(code) };
        }
        let (word_count, list_count) =
            (row_count.div_ceil(64) as usize, code_count.div_ceil(1 << list_shift) as usize);
        let block_count = word_count.div_ceil(BLOCK_WORD_COUNT);
        let mut postings = Self {
            word_count,
            words: vec![0; word_count * (frequent_codes.len() + cumulative_codes.len())],
            frequent_codes,
            cumulative_codes,
            list_shift,
            list_count,
            list_starts: vec![0; block_count * (list_count + 1)],
            block_starts: Vec::with_capacity(block_count),
            block_rows: Vec::with_capacity(listed_count as usize),
            low_code_bytes: Vec::with_capacity(if list_shift > 0 { listed_count as usize } else { 0 }),
        };
        let mut buffers = Default::default();
        for block in 0..block_count {
            let rows = block * BLOCK_ROW_COUNT..(row_count as usize).min((block + 1) * BLOCK_ROW_COUNT);
            check_step(4 * rows.len())?;
            postings.append_block(&column.rows, rows.start as u32..rows.end as u32, &mut buffers);
        }
        Ok(postings)
    }

    fn append_block(
        &mut self,
        codes: &PackedCodes,
        rows: Range<u32>,
        (matches, listed_rows, listed_codes): &mut (Vec<u64>, Vec<u32>, Vec<u32>),
    ) {
        let (block, row_count) = (self.block_starts.len(), rows.len() as u32);
        let codes = codes.get_array().slice(rows.start..rows.end.next_multiple_of(64));
        let mut bitmaps =
            self.words.chunks_exact_mut(self.word_count).map(|words| &mut words[block * BLOCK_WORD_COUNT..]);
        let mut is_listed = crate::Bitmap::new_full(row_count);
        for (&code, words) in self.frequent_codes.iter().zip(&mut bitmaps) {
            matches.clear();
            kernels::match_range(&codes, code.into(), code.into(), matches);
            let matches = crate::Bitmap::from_words(matches.clone(), row_count);
            words[..matches.as_words().len()].copy_from_slice(matches.as_words());
            is_listed.subtract(&matches);
        }
        listed_rows.clear();
        listed_codes.clear();
        is_listed.append_ones(0..row_count, listed_rows);
        codes.gather_u32(listed_rows, listed_codes);

        // A counting sort, from the last row to the first, which leaves the start of each list.
        let starts = &mut self.list_starts[block * (self.list_count + 1)..][..self.list_count + 1];
        let (shift, block_start) = (self.list_shift, self.block_rows.len());
        listed_codes.iter().for_each(|code| starts[(code >> shift) as usize] += 1);
        starts.iter_mut().fold(0, |sum, start| {
            *start += sum;
            *start
        });
        self.block_starts.push(block_start as u32);
        self.block_rows.resize(block_start + listed_rows.len(), 0);
        self.low_code_bytes.resize(if shift > 0 { self.block_rows.len() } else { 0 }, 0);
        let block_rows = &mut self.block_rows[block_start..];
        let low_code_bytes = self.low_code_bytes.get_mut(block_start..).unwrap_or_default();
        for (&row, &code) in listed_rows.iter().zip(&*listed_codes).rev() {
            let start = &mut starts[(code >> shift) as usize];
            *start -= 1;
            block_rows[usize::from(*start)] = row as u16;
            if let Some(byte) = low_code_bytes.get_mut(usize::from(*start)) {
                *byte = code as u8;
            }
        }

        let (lower_rows, mut start): (&mut BlockWords, _) = (&mut [0; _], 0);
        for (&code, words) in self.cumulative_codes.iter().zip(bitmaps) {
            let end = usize::from(starts[(code >> shift) as usize]);
            block_rows[start..end].iter().for_each(|&row| toggle_row(lower_rows, row));
            let word_count = row_count.div_ceil(64) as usize;
            words[..word_count].copy_from_slice(&lower_rows[..word_count]);
            start = end;
        }
    }

    /// The indexes of the lists that have any of `codes`, and of the following one, in `list_starts`.
    fn find_list_bounds(&self, block: usize, codes: &Range<u32>) -> [usize; 2] {
        [codes.start >> self.list_shift, codes.end.div_ceil(1 << self.list_shift)]
            .map(|list| block * (self.list_count + 1) + list as usize)
    }

    fn find_positions(&self, block: usize, codes: &Range<u32>) -> Range<usize> {
        let [start, end] = self
            .find_list_bounds(block, codes)
            .map(|index| self.block_starts[block] as usize + usize::from(self.list_starts[index]));
        start..end
    }

    fn get_block_words(&self, bitmap_index: usize, block: usize) -> &[u64] {
        &self.words[bitmap_index * self.word_count..][..self.word_count][block * BLOCK_WORD_COUNT..]
    }

    /// Starts the loads that [`Self::toggle_block`] waits for first.
    pub(super) fn prefetch_blocks(&self, selection: &RowSelection, blocks: Range<usize>) {
        for codes in &selection.listed_codes {
            let indexes = blocks.clone().flat_map(|block| self.find_list_bounds(block, codes));
            indexes.for_each(|index| prefetch_element(&self.list_starts, index));
        }
    }

    /// Inverts the bits of the rows of `selection` in `block`, without `selection.is_inverted`.
    pub(super) fn toggle_block(&self, selection: &RowSelection, block: usize, words: &mut BlockWords) {
        for codes in &selection.listed_codes {
            prefetch_elements(&self.block_rows[self.find_positions(block, codes)]);
        }
        for &bitmap_index in &selection.bitmap_indexes {
            let others = self.get_block_words(bitmap_index, block);
            words[..BLOCK_WORD_COUNT].iter_mut().zip(others).for_each(|(word, other)| *word ^= other);
        }
        for codes in &selection.listed_codes {
            let list_size = 1 << self.list_shift;
            let inner_start = codes.start.next_multiple_of(list_size).min(codes.end);
            let inner_end = (codes.end / list_size * list_size).max(inner_start);
            if inner_start < inner_end {
                let rows = &self.block_rows[self.find_positions(block, &(inner_start..inner_end))];
                rows.iter().for_each(|&row| toggle_row(words, row));
            }
            // Each of these is a part of one list.
            for codes in
                [codes.start..inner_start, inner_end..codes.end].iter().filter(|codes| !codes.is_empty())
            {
                let positions = self.find_positions(block, codes);
                let entries = self.block_rows[positions.clone()].iter().zip(&self.low_code_bytes[positions]);
                let entries =
                    entries.filter(|entry| entry.1.wrapping_sub(codes.start as u8) < codes.len() as u8);
                entries.for_each(|(&row, _)| toggle_row(words, row));
            }
        }
    }
}

impl CodedColumn<CodePostings> {
    fn find_frequent_codes(&self, codes: &Range<u32>) -> Range<usize> {
        let count_below = |bound| self.rows.frequent_codes.partition_point(|&code| code < bound);
        count_below(codes.start)..count_below(codes.end)
    }

    fn count_listed_rows(&self, codes: &Range<u32>) -> u32 {
        let frequent_codes = self.rows.frequent_codes[self.find_frequent_codes(codes)].iter();
        self.count_rows(codes) - frequent_codes.map(|&code| self.count_rows(&(code..code + 1))).sum::<u32>()
    }

    /// The cheapest form of the rows of `runs`, which are disjoint.
    pub(super) fn plan_selection(&self, runs: impl Iterator<Item = Range<u32>>) -> RowSelection {
        let (postings, bitmap_cost) = (&self.rows, self.get_row_count() / BITMAP_COST_DIVISOR + 1);
        // The listed rows below `bound`: a cumulative bitmap, if any, and the codes between that and `bound`.
        let plan_prefix = |bound: u32| {
            let next_index = postings.cumulative_codes.partition_point(|&code| code < bound);
            let plan_from = |index: Option<usize>| {
                let code = index.map_or(Some(&0), |index| postings.cumulative_codes.get(index))?;
                let codes = bound.min(*code)..bound.max(*code);
                Some((self.count_listed_rows(&codes) + index.map_or(0, |_| bitmap_cost), index, codes))
            };
            let plans = [next_index.checked_sub(1), Some(next_index)].into_iter().filter_map(plan_from);
            plans.min_by_key(|plan| plan.0).expect("code 0 or a cumulative code precedes every bound")
        };
        let mut selection = RowSelection::default();
        for run in runs {
            let (frequent_indexes, listed_count) =
                (self.find_frequent_codes(&run), self.count_listed_rows(&run));
            selection.cost = selection.cost.saturating_add(bitmap_cost * frequent_indexes.len() as u32);
            selection.bitmap_indexes.extend(frequent_indexes);
            let prefixes = (listed_count > bitmap_cost).then(|| [run.start, run.end].map(plan_prefix));
            let parts = match prefixes.filter(|[start, end]| start.0 + end.0 < listed_count) {
                Some(prefixes) => prefixes,
                None => [(listed_count, None, run), (0, None, 0..0)],
            };
            for (cost, cumulative_index, codes) in parts.into_iter().filter(|part| part.0 > 0) {
                selection.cost = selection.cost.saturating_add(cost);
                selection
                    .bitmap_indexes
                    .extend(cumulative_index.map(|index| postings.frequent_codes.len() + index));
                selection.listed_codes.extend(Some(codes).filter(|codes| !codes.is_empty()));
            }
        }
        selection
    }
}

impl HeapSize for CodePostings {
    fn get_heap_size(&self) -> usize {
        4 * (self.frequent_codes.capacity() + self.cumulative_codes.capacity())
            + size_of_val(&self.words[..])
            + size_of_val(&self.list_starts[..])
            + size_of_val(&self.block_starts[..])
            + size_of_val(&self.block_rows[..])
            + self.low_code_bytes.len()
    }
}
