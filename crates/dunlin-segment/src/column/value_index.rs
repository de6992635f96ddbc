//! Which values belong to which rows. It starts every column's main section.

use std::ops::Range;

use dunlin_core::Result;

use crate::kernels::deposit_bits;
use crate::packed::find_partition_point_near;
use crate::section::{SectionReader, SectionWriter, report_malformed};
use crate::{Bitmap, PackedArray};

const DENSE: u64 = 0;
const OPTIONAL: u64 = 1;
const LISTED: u64 = 2;
const LISTED_WITH_REPEATS: u64 = 3;

/// `rows` has the row of each value, ascending.
pub(super) fn write_value_index(rows: &[u16], row_count: u32, output: &mut SectionWriter) {
    let has_repeats = rows.iter().zip(&rows[1..]).fold(false, |found, (row, next)| found | (row == next));
    if !has_repeats && rows.len() == row_count as usize {
        write_dense_index(output);
    } else if !has_repeats && rows.len() * 12 > row_count as usize && row_count > 64 {
        let mut bitmap = Bitmap::new_empty(row_count);
        rows.iter().for_each(|&row| bitmap.insert(row.into()));
        output.write_varint(OPTIONAL);
        output.write_varint(rows.len() as u64);
        output.write_values(u64::MAX, bitmap.as_words().iter().copied());
        let mut rank = 0;
        let ranks = bitmap.as_words().iter().map(|word| {
            rank += u64::from(word.count_ones());
            rank - u64::from(word.count_ones())
        });
        output.write_values(rows.len() as u64, ranks);
    } else {
        output.write_varint(if has_repeats { LISTED_WITH_REPEATS } else { LISTED });
        output.write_array(row_count as usize - 1, rows.iter().map(|&row| row.into()));
    }
}

pub(super) fn write_dense_index(output: &mut SectionWriter) {
    output.write_varint(DENSE);
}

#[derive(Clone, Copy)]
enum Layout<'a> {
    Dense,
    /// A bitmap of the rows with a value, and the number of values before each word.
    Optional {
        words: PackedArray<'a>,
        ranks: PackedArray<'a>,
    },
    /// The row of each value.
    Listed {
        rows: PackedArray<'a>,
        has_repeats: bool,
    },
}

/// Relates a group's rows to a column's values, which are numbered in row order, then document order.
#[derive(Clone, Copy)]
pub struct ValueIndex<'a> {
    layout: Layout<'a>,
    row_count: u32,
    value_count: u32,
}

impl<'a> ValueIndex<'a> {
    pub(super) fn create_dense(row_count: u32) -> Self {
        Self { layout: Layout::Dense, row_count, value_count: row_count }
    }

    #[inline]
    pub(crate) fn read(reader: &mut SectionReader<'a>, row_count: u32) -> Result<Self> {
        let (layout, value_count) = match reader.trailer.read_u64()? {
            DENSE => (Layout::Dense, row_count),
            OPTIONAL => {
                let value_count = reader.trailer.read_u32()?.min(row_count);
                let word_count = row_count.div_ceil(64);
                (
                    Layout::Optional {
                        words: reader.read_values(word_count)?,
                        ranks: reader.read_values(word_count)?,
                    },
                    value_count,
                )
            }
            kind @ (LISTED | LISTED_WITH_REPEATS) => {
                let rows = reader.read_array()?;
                (Layout::Listed { rows, has_repeats: kind == LISTED_WITH_REPEATS }, rows.len())
            }
            _ => return Err(report_malformed("value index")),
        };
        Ok(Self { layout, row_count, value_count })
    }

    #[inline]
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    #[inline]
    pub fn get_value_count(&self) -> u32 {
        self.value_count
    }

    /// Whether value `i` belongs to row `i` for every row.
    #[inline]
    pub fn is_dense(&self) -> bool {
        matches!(self.layout, Layout::Dense)
    }

    /// False guarantees at most one value per row.
    pub fn may_be_multi_valued(&self) -> bool {
        matches!(self.layout, Layout::Listed { has_repeats: true, .. })
    }

    /// Whether a row's values are found without a search.
    pub(crate) fn is_direct(&self) -> bool {
        !matches!(self.layout, Layout::Listed { .. })
    }

    /// The number of values in the rows before `row`.
    #[inline(always)]
    pub(crate) fn count_values_before(&self, row: u32) -> u32 {
        if self.is_dense() { row.min(self.value_count) } else { self.count_sparse_values_before(row) }
    }

    fn count_sparse_values_before(&self, row: u32) -> u32 {
        match self.layout {
            _ if row >= self.row_count => self.value_count,
            Layout::Dense => row,
            Layout::Optional { words, ranks } => {
                let lower_bits = words.get(row / 64) & !(u64::MAX << (row % 64));
                ranks.get_u32(row / 64).saturating_add(lower_bits.count_ones()).min(self.value_count)
            }
            Layout::Listed { rows, .. } => {
                let guess = u64::from(row) * u64::from(rows.len()) / u64::from(self.row_count);
                find_partition_point_near(0..rows.len(), guess as u32, |index| rows.get_u32(index) < row)
            }
        }
    }

    #[inline]
    pub fn get_value_range(&self, row: u32) -> Range<u32> {
        let start = self.count_values_before(row);
        let length = match self.layout {
            _ if start == self.value_count => 0,
            Layout::Dense => 1,
            Layout::Optional { words, .. } => (words.get(row / 64) >> (row % 64) & 1) as u32,
            Layout::Listed { rows, .. } => {
                (start..rows.len()).take_while(|&index| rows.get_u32(index) == row).count() as u32
            }
        };
        start..start + length
    }

    /// Calls `visit(row, value index)` for each value of each of `rows`, ascending.
    #[inline]
    pub fn visit_values(&self, rows: &Bitmap, mut visit: impl FnMut(u32, u32)) {
        match self.layout {
            Layout::Dense => rows.visit_ones(|row| visit(row, row)),
            Layout::Optional { words, ranks } => {
                for (word_index, selected) in (0..words.len()).zip(rows.as_words()) {
                    let (mut present, mut value) = (words.get(word_index), ranks.get_u32(word_index));
                    let mut remaining = present & selected;
                    while remaining != 0 {
                        let bit = remaining.trailing_zeros();
                        let skipped = present & !(u64::MAX << bit);
                        if skipped != 0 {
                            value = value.saturating_add(skipped.count_ones());
                        }
                        if value >= self.value_count {
                            return;
                        }
                        visit(word_index * 64 + bit, value);
                        value += 1;
                        present &= u64::MAX << bit << 1;
                        remaining &= remaining - 1;
                    }
                }
            }
            Layout::Listed { .. } if rows.count_ones() < self.value_count / 32 => {
                rows.visit_ones(|row| self.get_value_range(row).for_each(|value| visit(row, value)));
            }
            Layout::Listed { rows: value_rows, .. } => {
                for value in 0..self.value_count {
                    let row = value_rows.get_u32(value);
                    if rows.contains(row) {
                        visit(row, value);
                    }
                }
            }
        }
    }

    /// The rows that have any of `values`.
    pub fn convert_to_rows(&self, values: Bitmap) -> Bitmap {
        match self.layout {
            Layout::Dense => values,
            Layout::Optional { words, ranks } => {
                let get_word =
                    |index: u32| u128::from(values.as_words().get(index as usize).map_or(0, |&word| word));
                let row_words = (0..words.len()).map(|word_index| {
                    let rank = ranks.get_u32(word_index);
                    let bits = (get_word(rank / 64 + 1) << 64 | get_word(rank / 64)) >> (rank % 64);
                    deposit_bits(bits as u64, words.get(word_index))
                });
                Bitmap::from_words(row_words.collect(), self.row_count)
            }
            Layout::Listed { rows, .. } => {
                let mut bitmap = Bitmap::new_empty(self.row_count);
                values.visit_ones(|value| bitmap.insert(rows.get_u32(value)));
                bitmap
            }
        }
    }

    /// The rows that have a value.
    pub fn match_exists(&self) -> Bitmap {
        self.convert_to_rows(Bitmap::new_full(self.value_count))
    }
}
