//! Reduces the rows of a row group to a few weighted representatives of each class of a [`RowEquivalence`].
//!
//! A row then costs one table update, and only the representatives are decoded. See `journal/patterns.md`.

use std::borrow::Cow;

use dunlin_core::{
    Result, check_step, convert_from_milliseconds, convert_to_milliseconds, find_millisecond_end,
    find_millisecond_start,
};
use dunlin_date::{Rounding, TimeZone};
use dunlin_segment::NumberColumn;

use super::group::ValueColumn;
use super::rows::Rows;
use crate::plan::field::KEYWORD;
use crate::table::equivalence::{RowEquivalence, SharedPart};

/// The table of classes has at most this many entries for each row.
const MAX_CLASSES_PER_ROW: usize = 8;
/// With fewer rows in the average time slice, the slices cost more than they spare.
const MIN_ROWS_PER_SLICE: usize = 16;

#[derive(Clone, Copy, Default)]
struct ClassState {
    row_count: u32,
    /// Once a row has been seen: a row is a representative if its rank in the order of the pass is below this.
    rank_limit: u32,
}

pub(super) struct RowClassifier<'a> {
    equivalence: RowEquivalence<'a>,
    /// By class. All are the default between calls.
    states: Vec<ClassState>,
    classes: Vec<u32>,
    codes: Vec<u32>,
    buffer: Vec<u32>,
}

/// Ascending rows, and for each the number of rows that it counts as, which may be 0.
#[derive(Default)]
pub(super) struct Representatives {
    pub rows: Vec<u32>,
    pub weights: Vec<u32>,
}

impl<'a> RowClassifier<'a> {
    pub fn new(equivalence: RowEquivalence<'a>) -> Self {
        let (states, classes, codes, buffer) = Default::default();
        Self { equivalence, states, classes, codes, buffer }
    }

    /// `fields` has the stored columns of each field of the scan, and `timestamps` is needed if one of them is the time.
    /// Returns `None` if the rows have no codes that they share.
    pub fn select_representatives(
        &mut self,
        fields: &[Vec<ValueColumn>],
        timestamps: Option<&NumberColumn>,
        rows: Rows,
    ) -> Result<Option<Representatives>> {
        let row_count = rows.count_rows() as usize;
        let Some((columns, class_count)) = self.select_columns(fields, MAX_CLASSES_PER_ROW * row_count)
        else {
            return Ok(None);
        };
        let Some(slices) = self.split_by_time(timestamps, rows, row_count / MIN_ROWS_PER_SLICE)? else {
            return Ok(None);
        };
        self.states.resize(self.states.len().max(class_count), ClassState::default());
        let mut representatives = Representatives::default();
        for slice in slices {
            check_step(slice.count_rows() as usize * (1 + columns.len()))?;
            self.compute_classes(&columns, slice);
            self.add_representatives(timestamps, slice, &mut representatives);
        }
        Ok(Some(representatives))
    }

    /// The columns whose codes form a class, and the number of their combinations.
    fn select_columns<'b, 'c>(
        &self,
        fields: &'b [Vec<ValueColumn<'c>>],
        max_class_count: usize,
    ) -> Option<(Vec<Cow<'b, ValueColumn<'c>>>, usize)> {
        let (mut columns, mut class_count) = (Vec::new(), 1_usize);
        for (stored, &part) in fields.iter().zip(&self.equivalence.shared_parts) {
            for column in stored.iter().filter(|_| part != SharedPart::Nothing) {
                let column = match part == SharedPart::Category && *column.conversion == KEYWORD {
                    true => Cow::Owned(column.clone().with_template_codes()),
                    false => Cow::Borrowed(column),
                };
                class_count = class_count.saturating_mul(column.code_count as usize + 1);
                if column.may_be_multi_valued() || !column.has_shared_codes() || class_count > max_class_count
                {
                    return None;
                }
                columns.push(column);
            }
        }
        Some((columns, class_count))
    }

    /// `None` if there are more than `max_slice_count`.
    fn split_by_time<'b>(
        &self,
        timestamps: Option<&NumberColumn>,
        mut rows: Rows<'b>,
        max_slice_count: usize,
    ) -> Result<Option<Vec<Rows<'b>>>> {
        let Some(timestamps) = timestamps else { return Ok(Some(vec![rows])) };
        let RowEquivalence { time_bounds, intervals, .. } = &self.equivalence;
        let mut slices = Vec::new();
        while let Some(row) = rows.find_first_row() {
            if slices.len() > max_slice_count {
                return Ok(None);
            }
            check_step(16 * intervals.len())?;
            let time = timestamps.get_i64(row);
            let find_next_start = |&interval| {
                let rounding = Rounding::new(interval, TimeZone::UTC, 0);
                convert_from_milliseconds(rounding.find_span(convert_to_milliseconds(time)).end)
            };
            let next_bound = time_bounds.get(time_bounds.partition_point(|&bound| bound <= time)).copied();
            let end_time = intervals.iter().map(find_next_start).chain(next_bound).min();
            let end = end_time.map_or(u32::MAX, |time| timestamps.count_values_below(time).max(row + 1));
            let slice;
            (slice, rows) = rows.split_at_row(end);
            slices.push(slice);
        }
        Ok(Some(slices))
    }

    fn compute_classes(&mut self, columns: &[Cow<ValueColumn>], rows: Rows) {
        self.classes.clear();
        self.classes.resize(rows.count_rows() as usize, 0);
        for column in columns {
            self.codes.clear();
            column.gather_codes(rows, &mut self.buffer, &mut self.codes);
            let missing_code = column.code_count;
            for (class, &code) in self.classes.iter_mut().zip(&self.codes) {
                *class = *class * (missing_code + 1) + code.min(missing_code);
            }
        }
    }

    /// All rows of a class that share its first or last millisecond represent it, since a tie is decided by their values.
    fn add_representatives(
        &mut self,
        timestamps: Option<&NumberColumn>,
        rows: Rows,
        output: &mut Representatives,
    ) {
        let (rows, states) = (rows.list_rows(&mut self.buffer), &mut self.states[..]);
        let [first_times, last_times] =
            self.equivalence.time_ends.map(|is_read| timestamps.filter(|_| is_read));
        let mut selected = Vec::new();
        if let Some(times) = last_times {
            let ranks = rows.iter().zip(&self.classes).rev().map(|(&row, &class)| (!row, class));
            let find_limit = |rank: u32| {
                let first_row = times.count_values_below(find_millisecond_start(times.get_i64(!rank)));
                (!first_row).saturating_add(1)
            };
            count_classes(states, ranks, find_limit, |rank, class| selected.push((!rank, class)));
            selected.iter().for_each(|&(_, class)| states[class as usize] = ClassState::default());
        }
        let find_limit = |row: u32| {
            first_times.map_or(0, |times| {
                times.count_values_below(find_millisecond_end(times.get_i64(row)).saturating_add(1))
            })
        };
        let ranks = rows.iter().copied().zip(self.classes.iter().copied());
        count_classes(states, ranks, find_limit, |row, class| selected.push((row, class)));
        selected.sort_unstable();
        selected.dedup();
        for (row, class) in selected {
            output.rows.push(row);
            output.weights.push(std::mem::take(&mut states[class as usize]).row_count);
        }
    }
}

/// Counts `ranks`, which are ascending and have a class each. Calls `select` with the first of each class, and with the
/// later ones below `find_limit` of that first.
fn count_classes(
    states: &mut [ClassState],
    ranks: impl Iterator<Item = (u32, u32)>,
    find_limit: impl Fn(u32) -> u32,
    mut select: impl FnMut(u32, u32),
) {
    for (rank, class) in ranks {
        let state = &mut states[class as usize];
        if state.row_count == 0 {
            state.rank_limit = find_limit(rank);
            select(rank, class);
        } else if rank < state.rank_limit {
            select(rank, class);
        }
        state.row_count += 1;
    }
}
