//! A selection of rows of one row group, in the form that is cheapest to count and to read.

use std::ops::{ControlFlow, Range};

use dunlin_core::{convert_from_milliseconds, convert_to_milliseconds};
use dunlin_date::Rounding;
use dunlin_segment::{Bitmap, NumberColumn};

use crate::SortOrder;

/// Ascending and distinct.
#[derive(Clone, Copy)]
pub(crate) enum Rows<'a> {
    Range {
        start: u32,
        end: u32,
    },
    /// The set bits in `start..end`.
    Masked {
        bitmap: &'a Bitmap,
        start: u32,
        end: u32,
    },
    List(&'a [u32]),
}

/// The words of `bitmap` that overlap `start..end`, each with its first row and without the bits outside.
fn list_words(bitmap: &Bitmap, start: u32, end: u32) -> impl DoubleEndedIterator<Item = (u32, u64)> {
    (start / 64..if start < end { end.div_ceil(64) } else { 0 }).map(move |index| {
        let first_row = index * 64;
        let mask =
            u64::MAX << start.saturating_sub(first_row) & u64::MAX >> (first_row + 64).saturating_sub(end);
        (first_row, bitmap.as_words()[index as usize] & mask)
    })
}

impl<'a> Rows<'a> {
    pub fn from_range(range: Range<u32>) -> Self {
        Self::Range { start: range.start, end: range.end }
    }

    /// `bitmap` has `count` set bits, all within `range`.
    pub fn from_bitmap(bitmap: &'a Bitmap, range: Range<u32>, count: u32) -> Self {
        if count as usize == range.len() {
            Self::from_range(range)
        } else {
            Self::Masked { bitmap, start: range.start, end: range.end }
        }
    }

    pub fn count_rows(self) -> u32 {
        match self {
            Self::Range { start, end } => end.saturating_sub(start),
            Self::Masked { bitmap, start, end } => bitmap.count_ones_in_range(start..end),
            Self::List(rows) => rows.len() as u32,
        }
    }

    /// A range that has all the rows, unless they are a list.
    pub fn get_span(self) -> Option<Range<u32>> {
        match self {
            Self::Range { start, end } | Self::Masked { start, end, .. } => Some(start..end),
            Self::List(_) => None,
        }
    }

    /// The rows of `bitmap`, which are a subset of these.
    pub fn replace_mask(self, bitmap: &Bitmap) -> Rows<'_> {
        let Range { start, end } = self.get_span().unwrap_or(0..bitmap.len());
        Rows::Masked { bitmap, start, end }
    }

    /// Removes all other rows from `bitmap`.
    pub fn restrict_bitmap(self, bitmap: &mut Bitmap) {
        match self {
            Self::Range { .. } => {}
            Self::Masked { bitmap: mask, .. } => bitmap.intersect_with(mask),
            Self::List(_) => bitmap.intersect_with(&self.to_bitmap(bitmap.len())),
        }
        self.get_span().into_iter().for_each(|span| bitmap.retain_range(span));
    }

    pub fn find_first_row(self) -> Option<u32> {
        self.visit_until(SortOrder::Ascending, ControlFlow::Break).break_value()
    }

    /// The rows below `bound`, and the others.
    pub fn split_at_row(self, bound: u32) -> (Self, Self) {
        match self {
            Self::Range { start, end } => {
                let bound = bound.min(end).max(start);
                (Self::Range { start, end: bound }, Self::Range { start: bound, end })
            }
            Self::Masked { bitmap, start, end } => {
                let bound = bound.min(end).max(start);
                (Self::Masked { bitmap, start, end: bound }, Self::Masked { bitmap, start: bound, end })
            }
            Self::List(rows) => {
                let (below, others) = rows.split_at(rows.partition_point(|&row| row < bound));
                (Self::List(below), Self::List(others))
            }
        }
    }

    pub fn append_to(self, output: &mut Vec<u32>) {
        match self {
            Self::Range { start, end } => output.extend(start..end),
            Self::List(rows) => output.extend_from_slice(rows),
            Self::Masked { bitmap, start, end } => bitmap.append_ones(start..end, output),
        }
    }

    pub fn to_bitmap(self, row_count: u32) -> Bitmap {
        match self {
            Self::Range { start, end } => Bitmap::from_range(start..end, row_count),
            Self::Masked { bitmap, start, end } => {
                let mut rows = bitmap.clone();
                rows.retain_range(start..end);
                rows
            }
            Self::List(list) => {
                let mut rows = Bitmap::new_empty(row_count);
                list.iter().for_each(|&row| rows.insert(row));
                rows
            }
        }
    }

    /// The rows as a slice, which borrows from `self` or from `buffer`.
    pub fn list_rows<'b>(self, buffer: &'b mut Vec<u32>) -> &'b [u32]
    where
        'a: 'b,
    {
        if let Self::List(rows) = self {
            return rows;
        }
        buffer.clear();
        self.append_to(buffer);
        buffer
    }

    #[inline(always)]
    pub fn visit_rows(self, mut visit: impl FnMut(u32)) {
        match self {
            Self::Range { start, end } => (start..end).for_each(visit),
            Self::List(rows) => rows.iter().for_each(|&row| visit(row)),
            Self::Masked { bitmap, start, end } => {
                for (first_row, mut word) in list_words(bitmap, start, end) {
                    while word != 0 {
                        visit(first_row + word.trailing_zeros());
                        word &= word - 1;
                    }
                }
            }
        }
    }

    pub fn visit_until<T>(
        self,
        order: SortOrder,
        mut visit: impl FnMut(u32) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let is_ascending = order == SortOrder::Ascending;
        match self {
            Self::Range { start, end } if is_ascending => (start..end).try_for_each(visit),
            Self::Range { start, end } => (start..end).rev().try_for_each(visit),
            Self::List(rows) if is_ascending => rows.iter().copied().try_for_each(visit),
            Self::List(rows) => rows.iter().rev().copied().try_for_each(visit),
            Self::Masked { bitmap, start, end } => {
                let visit_word = |(first_row, mut word): (u32, u64)| {
                    while word != 0 {
                        let bit = if is_ascending { word.trailing_zeros() } else { word.ilog2() };
                        visit(first_row + bit)?;
                        word ^= 1 << bit;
                    }
                    ControlFlow::Continue(())
                };
                let mut words = list_words(bitmap, start, end);
                if is_ascending {
                    words.try_for_each(visit_word)
                } else {
                    words.rev().try_for_each(visit_word)
                }
            }
        }
    }

    /// Divides the rows into consecutive parts that each lie in one bucket. Yields the bucket's start in milliseconds, the
    /// part and the row after it. A bucket may repeat. `last_time` is the latest of `timestamps`, or later.
    pub fn split_by_bucket(
        mut self,
        (timestamps, last_time): (&NumberColumn, i64),
        rounding: &Rounding,
    ) -> impl Iterator<Item = (i64, Self, u32)> {
        std::iter::from_fn(move || {
            let row = self.find_first_row()?;
            let span = rounding.find_span(convert_to_milliseconds(timestamps.get_i64(row)));
            let end = match span.end > convert_to_milliseconds(last_time) {
                true => u32::MAX,
                false => timestamps.count_values_below(convert_from_milliseconds(span.end)).max(row + 1),
            };
            let part;
            (part, self) = self.split_at_row(end);
            Some((span.key, part, end))
        })
    }
}
