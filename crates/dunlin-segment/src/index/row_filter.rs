//! Sets of rows as unevaluated conjunctions of conditions on indexes, and their counts by row range.
//!
//! A conjunction is evaluated one block of rows at a time, which stays in the first-level cache.

use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{Result, check_step};
use smallvec::SmallVec;

use super::postings::{BLOCK_ROW_COUNT, BLOCK_WORD_COUNT, BlockWords, RowSelection};
use super::{IndexReader, IndexedColumn};
use crate::Bitmap;

type CodeRuns = SmallVec<[Range<u32>; 2]>;

/// Neither every row nor none has a code in `runs`.
struct CodeCondition {
    column: Arc<IndexedColumn>,
    /// Ascending, not empty and not adjacent.
    runs: CodeRuns,
    /// In the whole segment.
    row_count: u32,
}

impl CodeCondition {
    fn list_gaps(&self) -> impl Iterator<Item = Range<u32>> {
        let starts = std::iter::once(0).chain(self.runs.iter().map(|run| run.end));
        let ends = self.runs.iter().map(|run| run.start).chain([self.column.get_code_count()]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| self.column.count_rows(gap) > 0)
    }

    fn create_complement(&self) -> RowFilter {
        RowFilter::from_codes(self.column.clone(), self.list_gaps().collect())
    }

    fn plan_selection(&self) -> RowSelection {
        let selection = self.column.plan_selection(self.runs.iter().cloned());
        let mut complement = self.column.plan_selection(self.list_gaps());
        complement.is_inverted = true;
        if complement.cost < selection.cost { complement } else { selection }
    }
}

/// The rows that satisfy every part. The default has every row.
#[derive(Default)]
pub struct RowFilter {
    conditions: Vec<CodeCondition>,
    /// Ascending.
    required_rows: Option<Vec<u32>>,
    /// Ascending.
    excluded_rows: Vec<u32>,
    /// A bit for each row of the segment.
    mask: Option<Bitmap>,
}

fn merge_rows(mut rows: Vec<u32>, others: Vec<u32>) -> Vec<u32> {
    if rows.is_empty() {
        return others;
    }
    rows.extend(others);
    rows.sort();
    rows.dedup();
    rows
}

/// Those of the ascending `rows` that are in `range`, relative to its start.
fn list_rows_in_range(rows: &[u32], range: Range<u32>) -> impl Iterator<Item = u32> {
    let rows = rows[rows.partition_point(|&row| row < range.start)..].iter();
    rows.take_while(move |&&row| row < range.end).map(move |row| row - range.start)
}

fn intersect_bitmaps(bitmaps: impl Iterator<Item = Bitmap>) -> Option<Bitmap> {
    bitmaps.reduce(|mut intersection, bitmap| {
        intersection.intersect_with(&bitmap);
        intersection
    })
}

impl RowFilter {
    /// `rows` are ascending and distinct.
    pub fn from_rows(rows: Vec<u32>) -> Self {
        Self { required_rows: Some(rows), ..Self::default() }
    }

    pub fn create_empty() -> Self {
        Self::from_rows(Vec::new())
    }

    /// `runs` may overlap, in any order.
    pub(super) fn from_codes(column: Arc<IndexedColumn>, mut runs: CodeRuns) -> Self {
        runs.retain(|run| run.start < run.end);
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|later, earlier| {
            let is_adjacent = later.start <= earlier.end;
            earlier.end = if is_adjacent { earlier.end.max(later.end) } else { earlier.end };
            is_adjacent
        });
        match runs.iter().map(|run| column.count_rows(run)).sum() {
            0 => Self::create_empty(),
            row_count if row_count == column.get_row_count() => Self::default(),
            row_count => {
                Self { conditions: vec![CodeCondition { column, runs, row_count }], ..Self::default() }
            }
        }
    }

    /// True guarantees that no row matches.
    pub fn is_empty(&self) -> bool {
        self.required_rows.as_ref().is_some_and(Vec::is_empty)
    }

    /// True guarantees that every row matches.
    pub fn is_full(&self) -> bool {
        self.count_parts() == 0
    }

    fn count_parts(&self) -> usize {
        let others = [self.required_rows.is_some(), !self.excluded_rows.is_empty(), self.mask.is_some()];
        self.conditions.len() + others.into_iter().map(usize::from).sum::<usize>()
    }

    pub fn intersect_with(&mut self, other: Self) {
        if self.is_full() {
            *self = other;
            return;
        }
        other.conditions.into_iter().for_each(|condition| self.add_condition(condition));
        self.excluded_rows = merge_rows(std::mem::take(&mut self.excluded_rows), other.excluded_rows);
        self.mask = intersect_bitmaps(self.mask.take().into_iter().chain(other.mask));
        match (&mut self.required_rows, other.required_rows) {
            (Some(rows), Some(others)) => rows.retain(|row| others.binary_search(row).is_ok()),
            (rows @ None, others) => *rows = others,
            _ => {}
        }
    }

    /// Two conditions on one column become one.
    fn add_condition(&mut self, condition: CodeCondition) {
        let position = self.conditions.iter().position(|own| Arc::ptr_eq(&own.column, &condition.column));
        let Some(own) = position.map(|position| self.conditions.swap_remove(position)) else {
            return self.conditions.push(condition);
        };
        let list_overlaps = |run: &Range<u32>| {
            let start = own.runs.partition_point(|other| other.end <= run.start);
            let (run, others) = (run.clone(), own.runs[start..].iter());
            others.map_while(move |other| {
                (other.start < run.end).then(|| other.start.max(run.start)..other.end.min(run.end))
            })
        };
        let intersection =
            Self::from_codes(condition.column, condition.runs.iter().flat_map(list_overlaps).collect());
        if intersection.is_empty() {
            self.required_rows = Some(Vec::new());
        }
        self.conditions.extend(intersection.conditions);
    }
}

impl IndexReader<'_> {
    /// Calls `visit` with the first row and the matches of each block of the searched rows, in order.
    fn visit_blocks(&self, mut filter: RowFilter, mut visit: impl FnMut(u32, &Bitmap)) -> Result<()> {
        filter.conditions.sort_by_key(|condition| condition.row_count);
        let blocks =
            self.rows.start as usize / BLOCK_ROW_COUNT..(self.rows.end as usize).div_ceil(BLOCK_ROW_COUNT);
        let plan_condition = |condition: &CodeCondition| {
            let selection = condition.plan_selection();
            condition.column.rows.prefetch_blocks(&selection, blocks.clone());
            selection
        };
        let selections: SmallVec<[_; 4]> = filter.conditions.iter().map(plan_condition).collect();
        let (mut words, selected): (_, &mut BlockWords) = (Vec::new(), &mut [0; _]);
        for block in blocks {
            let first_row = (block * BLOCK_ROW_COUNT) as u32;
            let row_count = (self.rows.end - first_row).min(BLOCK_ROW_COUNT as u32);
            let list_block_rows = |rows| list_rows_in_range(rows, first_row..first_row + row_count);
            words.clear();
            words.resize(
                row_count.div_ceil(64) as usize,
                if filter.required_rows.is_some() { 0 } else { u64::MAX },
            );
            for row in filter.required_rows.iter().flat_map(|rows| list_block_rows(rows)) {
                words[row as usize / 64] |= 1 << (row % 64);
            }
            if let Some(mask) = &filter.mask {
                let mask_words = &mask.as_words()[block * BLOCK_WORD_COUNT..];
                words.iter_mut().zip(mask_words).for_each(|(word, mask)| *word &= mask);
            }
            for (condition, selection) in filter.conditions.iter().zip(&selections) {
                if words.iter().all(|&word| word == 0) {
                    break;
                }
                check_step(8 * words.len())?;
                selected[..words.len()].fill(if selection.is_inverted { u64::MAX } else { 0 });
                condition.column.rows.toggle_block(selection, block, selected);
                words.iter_mut().zip(&*selected).for_each(|(word, selected)| *word &= selected);
            }
            let mut matches = Bitmap::from_words(words, row_count);
            matches.retain_range(self.rows.start.saturating_sub(first_row)..row_count);
            list_block_rows(&filter.excluded_rows).for_each(|row| matches.remove(row));
            visit(first_row, &matches);
            words = matches.into_words();
        }
        Ok(())
    }

    /// A bit for each row of the segment.
    pub fn find_rows(&self, filter: RowFilter) -> Result<Bitmap> {
        check_step(self.get_row_count() as usize / 64)?;
        let mut words = Vec::with_capacity(self.get_row_count().div_ceil(64) as usize);
        self.visit_blocks(filter, |first_row, matches| {
            words.resize(first_row as usize / 64, 0);
            words.extend_from_slice(matches.as_words());
        })?;
        Ok(Bitmap::from_words(words, self.get_row_count()))
    }

    /// The number of matching rows in each of `parts`, which ascend within the searched rows and are disjoint.
    pub fn count_rows(&self, filter: RowFilter, parts: &[Range<u32>]) -> Result<Vec<u32>> {
        if filter.is_full() {
            return Ok(parts.iter().map(|part| part.len() as u32).collect());
        }
        if let ([condition], 1, [part]) = (&filter.conditions[..], filter.count_parts(), parts)
            && *part == (0..self.get_row_count())
        {
            return Ok(vec![condition.row_count]);
        }
        let mut counts = vec![0; parts.len()];
        self.visit_blocks(filter, |first_row, matches| {
            let first_index = parts.partition_point(|part| part.end <= first_row);
            let parts = counts[first_index..].iter_mut().zip(&parts[first_index..]);
            for (count, part) in parts.take_while(|(_, part)| part.start < first_row + matches.len()) {
                *count += matches.count_ones_in_range(
                    part.start.saturating_sub(first_row)..part.end.saturating_sub(first_row),
                );
            }
        })?;
        Ok(counts)
    }

    pub fn invert_filter(&self, mut filter: RowFilter) -> Result<RowFilter> {
        if filter.is_empty() {
            return Ok(RowFilter::default());
        } else if filter.count_parts() > 1 || filter.mask.is_some() {
            let mut mask = self.find_rows(filter)?;
            mask.invert();
            return Ok(RowFilter { mask: Some(mask), ..RowFilter::default() });
        }
        Ok(match (filter.conditions.pop(), filter.required_rows) {
            (Some(condition), _) => condition.create_complement(),
            (_, Some(excluded_rows)) => RowFilter { excluded_rows, ..RowFilter::default() },
            _ => RowFilter::from_rows(filter.excluded_rows),
        })
    }

    pub fn unite_filters(&self, mut left: RowFilter, mut right: RowFilter) -> Result<RowFilter> {
        if left.is_empty() || right.is_full() {
            return Ok(right);
        } else if right.is_empty() || left.is_full() {
            return Ok(left);
        } else if left.count_parts() == 1 && right.count_parts() == 1 {
            if let (Some(rows), Some(others)) = (&mut left.required_rows, &mut right.required_rows) {
                check_step(rows.len() + others.len())?;
                return Ok(RowFilter::from_rows(merge_rows(std::mem::take(rows), std::mem::take(others))));
            } else if let ([left], [right]) = (&left.conditions[..], &right.conditions[..])
                && Arc::ptr_eq(&left.column, &right.column)
            {
                let runs = left.runs.iter().chain(&right.runs).cloned().collect();
                return Ok(RowFilter::from_codes(left.column.clone(), runs));
            }
        }
        let mut mask = self.find_rows(left)?;
        mask.union_with(&self.find_rows(right)?);
        Ok(RowFilter { mask: Some(mask), ..RowFilter::default() })
    }
}
