//! Sets of rows as unevaluated conjunctions of conditions on indexes, and their counts by row range.
//!
//! The condition with the fewest rows is the driver. Its postings give ranges of positions, and the other conditions
//! scan those ranges of their projections. Excluded rows are counted separately and subtracted, as are
//! the rows outside a sole condition that has the dominant code.

use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{Result, check_step};
use smallvec::SmallVec;

use super::postings::CodePostings;
use super::{CodedColumn, IndexReader, PackedCodes};
use crate::kernels::{self, prefetch_elements};
use crate::{Bitmap, PackedArray};

/// Finding a position in the postings of one code costs about as much as scanning this many codes.
const SCANNED_CODES_PER_SEEK: usize = 512;
/// The same for reading the code of one scattered row.
const SCANNED_CODES_PER_GATHER: usize = 64;

type CodeRuns = SmallVec<[Range<u32>; 2]>;

/// The form of some runs of codes that is the fastest to test.
enum CodeSet {
    Inside(Range<u32>),
    /// As for an excluded value. A bitmap of a large dictionary is slow both to build and to look up.
    Outside(Range<u32>),
    Listed(Bitmap),
}

impl CodeSet {
    fn new(runs: &[Range<u32>], code_count: u32) -> Self {
        match runs {
            [run] => Self::Inside(run.clone()),
            [first, last] if first.start == 0 && last.end == code_count => {
                Self::Outside(first.end..last.start)
            }
            _ => {
                let mut codes = Bitmap::new_empty(code_count);
                runs.iter().cloned().flatten().for_each(|code| codes.insert(code));
                Self::Listed(codes)
            }
        }
    }

    #[inline(always)]
    fn contains(&self, code: u32) -> bool {
        match self {
            Self::Inside(range) => range.contains(&code),
            Self::Outside(range) => !range.contains(&code),
            Self::Listed(codes) => codes.contains(code),
        }
    }
}

/// Neither every row nor none has a code in `runs`.
struct CodeCondition {
    column: Arc<CodedColumn>,
    /// Ascending, not empty and not adjacent.
    runs: CodeRuns,
    /// The same codes.
    codes: CodeSet,
    /// In the whole segment.
    row_count: u32,
}

impl CodeCondition {
    fn has_dominant_code(&self) -> bool {
        self.column.dominant_code.is_some_and(|code| self.runs.iter().any(|run| run.contains(&code)))
    }

    fn create_complement(&self) -> RowFilter {
        let Self { column, runs, .. } = self;
        let starts = std::iter::once(0).chain(runs.iter().map(|run| run.end));
        let ends = runs.iter().map(|run| run.start).chain([column.get_code_count()]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end);
        RowFilter::from_codes(column.clone(), gaps.filter(|gap| column.count_rows(gap) > 0).collect())
    }

    /// A bit for each of `positions` of `codes`, which are the column's in any order.
    fn match_positions(&self, codes: PackedArray, positions: &Range<u32>) -> Bitmap {
        let length = positions.len() as u32;
        let part = codes.slice(positions.start..positions.start + length.next_multiple_of(64));
        let mut words = Vec::with_capacity(length.div_ceil(64) as usize);
        prefetch_elements(part.as_bytes());
        match &self.codes {
            CodeSet::Listed(codes) => kernels::match_set(&part, codes, &mut words),
            CodeSet::Inside(range) | CodeSet::Outside(range) => {
                kernels::match_range(&part, range.start.into(), (range.end - 1).into(), &mut words)
            }
        }
        if let CodeSet::Outside(_) = self.codes {
            words.iter_mut().for_each(|word| *word = !*word);
        }
        Bitmap::from_words(words, length)
    }

    fn retain_matches(&self, rows: &mut Vec<u32>) {
        let codes = self.column.codes.get_array();
        rows.iter().for_each(|&row| codes.prefetch(row));
        let mut match_count = 0;
        for index in 0..rows.len() {
            let code = codes.get_u32(rows[index]);
            rows[match_count] = rows[index];
            match_count += usize::from(self.codes.contains(code));
        }
        rows.truncate(match_count);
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

/// The number of the ascending `rows` between each two consecutive `bounds`.
fn count_listed_rows(rows: &[u32], bounds: &[u32]) -> impl Iterator<Item = u32> {
    let count_below = move |bound| rows.partition_point(|&row| row < bound) as u32;
    bounds.windows(2).map(move |bounds| count_below(bounds[1]) - count_below(bounds[0]))
}

fn add_counts(counts: &mut [u32], others: impl Iterator<Item = u32>) {
    counts.iter_mut().zip(others).for_each(|(count, other)| *count += other);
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
    pub(super) fn from_codes(column: Arc<CodedColumn>, mut runs: CodeRuns) -> Self {
        runs.retain(|run| run.start < run.end);
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|later, earlier| {
            let is_adjacent = later.start <= earlier.end;
            earlier.end = if is_adjacent { earlier.end.max(later.end) } else { earlier.end };
            is_adjacent
        });
        match runs.iter().map(|run| column.count_rows(run)).sum() {
            0 => Self::create_empty(),
            row_count if row_count == column.count_rows(&(0..column.get_code_count())) => Self::default(),
            row_count => {
                let codes = CodeSet::new(&runs, column.get_code_count());
                Self { conditions: vec![CodeCondition { column, runs, codes, row_count }], ..Self::default() }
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

    /// Two conditions on one column become one, which needs no projection of that column.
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

    /// Applies `conditions` and `mask`.
    fn retain_matches(&self, rows: &mut Vec<u32>) {
        self.conditions.iter().for_each(|condition| condition.retain_matches(rows));
        self.mask.iter().for_each(|mask| rows.retain(|&row| mask.contains(row)));
    }

    /// The matching rows, if the filter has a list of candidates.
    fn take_listed_rows(&mut self) -> Option<Vec<u32>> {
        let mut rows = self.required_rows.take()?;
        self.retain_matches(&mut rows);
        if !self.excluded_rows.is_empty() {
            rows.retain(|row| self.excluded_rows.binary_search(row).is_err());
        }
        Some(rows)
    }
}

/// The conditions of a filter, arranged around their driver.
struct DrivenScan<'a> {
    driver: &'a CodeCondition,
    postings: Arc<CodePostings>,
    projected: SmallVec<[(&'a CodeCondition, Arc<PackedCodes>); 2]>,
    /// These have no projection yet, or too few rows to read for one.
    gathered: SmallVec<[&'a CodeCondition; 2]>,
}

impl DrivenScan<'_> {
    /// A bit for each of `positions`, or `None` if no condition is projected.
    fn match_projections(&self, positions: Range<u32>) -> Option<Bitmap> {
        let projected = self.projected.iter();
        intersect_bitmaps(
            projected.map(|(condition, codes)| condition.match_positions(codes.get_array(), &positions)),
        )
    }

    /// Replaces `rows` with the matching rows of `code` at `positions`, ascending.
    fn list_rows(&self, code: u32, positions: Range<u32>, rows: &mut Vec<u32>) {
        rows.clear();
        self.postings.append_rows(code, positions.clone(), rows);
        if let Some(matches) = self.match_projections(positions) {
            let mut match_count = 0;
            matches.visit_ones(|index| {
                rows[match_count] = rows[index as usize];
                match_count += 1;
            });
            rows.truncate(match_count);
        }
        self.gathered.iter().for_each(|condition| condition.retain_matches(rows));
    }

    fn count_rows(&self, bounds: &[u32], counts: &mut [u32]) {
        let (mut positions, mut rows) = (SmallVec::<[u32; 8]>::new(), Vec::new());
        for code in self.driver.runs.iter().cloned().flatten() {
            positions.clear();
            positions.extend(bounds.iter().map(|&row| self.postings.find_position(code, row)));
            let (start, end) = (positions[0], positions[positions.len() - 1]);
            let parts = positions.windows(2).map(|part| part[0] - start..part[1] - start);
            if !self.gathered.is_empty() {
                self.list_rows(code, start..end, &mut rows);
                add_counts(counts, count_listed_rows(&rows, bounds));
            } else if let Some(matches) = self.match_projections(start..end) {
                add_counts(counts, parts.map(|part| matches.count_ones_in_range(part)));
            } else {
                add_counts(counts, parts.map(|part| part.len() as u32));
            }
        }
    }
}

impl IndexReader<'_> {
    /// The driver's plan, unless postings are absent or cost more than scanning the codes in row order. Each code costs
    /// `seek_count` seeks, and each of the driver's rows `row_cost` in addition to the other conditions.
    fn plan_scan<'a>(
        &self,
        filter: &'a RowFilter,
        seek_count: usize,
        row_cost: usize,
    ) -> Result<Option<DrivenScan<'a>>> {
        let conditions = &filter.conditions;
        let count_searched_rows = |condition: &CodeCondition| {
            condition.row_count as usize * self.rows.len() / self.get_row_count() as usize
        };
        let estimate_cost = |condition: &&CodeCondition| {
            let code_count: usize = condition.runs.iter().map(|run| run.len()).sum();
            code_count
                * seek_count
                * SCANNED_CODES_PER_SEEK.min(1 + condition.row_count as usize / code_count * 16)
                + count_searched_rows(condition) * (row_cost + conditions.len() - 1)
        };
        let driver =
            conditions.iter().filter(|condition| !condition.has_dominant_code()).min_by_key(estimate_cost);
        let is_cheaper = |driver: &_| estimate_cost(driver) < self.rows.len() * conditions.len();
        let driver = driver.filter(|driver| self.access.builds_eagerly || is_cheaper(driver));
        let (Some(driver), None) = (driver, &filter.mask) else { return Ok(None) };
        check_step(estimate_cost(&driver))?;
        let Some(postings) = self.find_postings(&driver.column)? else { return Ok(None) };
        let mut scan = DrivenScan { driver, postings, projected: SmallVec::new(), gathered: SmallVec::new() };
        // Only the cost of gathering counts toward a projection.
        let gather_cost = (count_searched_rows(driver) * SCANNED_CODES_PER_GATHER).min(self.rows.len());
        let gather_reader = Self { rows: 0..gather_cost as u32, ..*self };
        for condition in conditions.iter().filter(|condition| !std::ptr::eq(*condition, driver)) {
            match gather_reader.find_projection((&driver.column, &scan.postings), &condition.column)? {
                Some(codes) => scan.projected.push((condition, codes)),
                None => scan.gathered.push(condition),
            }
        }
        let is_dense = count_searched_rows(driver) > self.rows.len() / 16;
        Ok((scan.gathered.is_empty() || !is_dense).then_some(scan))
    }

    /// Applies `filter.conditions` and `filter.mask` to the searched rows by scanning their codes.
    fn scan_codes(&self, filter: &RowFilter) -> Result<Bitmap> {
        check_step(self.rows.len() * filter.conditions.len())?;
        let rows = self.rows.start / 64 * 64..self.rows.end;
        let conditions = filter.conditions.iter();
        let matches =
            conditions.map(|condition| condition.match_positions(condition.column.codes.get_array(), &rows));
        let mut matches = match intersect_bitmaps(matches) {
            Some(matches) if rows.start == 0 => matches.resize(self.get_row_count()),
            Some(matches) => {
                let words = [&vec![0; rows.start as usize / 64], matches.as_words()].concat();
                Bitmap::from_words(words, self.get_row_count())
            }
            None => Bitmap::new_full(self.get_row_count()),
        };
        matches.retain_range(self.rows.clone());
        filter.mask.iter().for_each(|mask| matches.intersect_with(mask));
        Ok(matches)
    }

    /// A bit for each row of the segment.
    pub fn find_rows(&self, mut filter: RowFilter) -> Result<Bitmap> {
        check_step(self.get_row_count() as usize / 64)?;
        let mut matches;
        if let Some(rows) = filter.take_listed_rows() {
            matches = Bitmap::new_empty(self.get_row_count());
            rows.into_iter().for_each(|row| matches.insert(row));
        } else if let Some(scan) = self.plan_scan(&filter, 1, 16)? {
            matches = Bitmap::new_empty(self.get_row_count());
            let mut rows = Vec::new();
            for code in scan.driver.runs.iter().cloned().flatten() {
                let [start, end] =
                    [self.rows.start, self.rows.end].map(|row| scan.postings.find_position(code, row));
                scan.list_rows(code, start..end, &mut rows);
                rows.iter().for_each(|&row| matches.insert(row));
            }
        } else {
            matches = self.scan_codes(&filter)?;
        }
        filter.excluded_rows.iter().for_each(|&row| matches.remove(row));
        Ok(matches)
    }

    /// The number of matching rows between each two consecutive `bounds`, which ascend from the start of the searched
    /// rows to their end.
    pub fn count_rows(&self, mut filter: RowFilter, bounds: &[u32]) -> Result<Vec<u32>> {
        if let Some(rows) = filter.take_listed_rows() {
            return Ok(count_listed_rows(&rows, bounds).collect());
        }
        let (mut counts, parts) = (vec![0; bounds.len() - 1], bounds.windows(2).map(|part| part[0]..part[1]));
        if filter.conditions.is_empty() && filter.mask.is_none() {
            add_counts(&mut counts, parts.map(|part| part.len() as u32));
        } else if let ([condition], None) = (&filter.conditions[..], &filter.mask)
            && condition.has_dominant_code()
        {
            let complement_counts = self.count_rows(condition.create_complement(), bounds)?;
            add_counts(
                &mut counts,
                parts.zip(complement_counts).map(|(part, count)| part.len() as u32 - count),
            );
        } else if let Some(scan) = self.plan_scan(&filter, counts.len(), 0)? {
            scan.count_rows(bounds, &mut counts);
        } else {
            let matches = self.scan_codes(&filter)?;
            add_counts(&mut counts, parts.map(|part| matches.count_ones_in_range(part)));
        }
        let mut excluded_rows = std::mem::take(&mut filter.excluded_rows);
        filter.retain_matches(&mut excluded_rows);
        let excluded_counts = count_listed_rows(&excluded_rows, bounds);
        counts.iter_mut().zip(excluded_counts).for_each(|(count, excluded_count)| *count -= excluded_count);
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
