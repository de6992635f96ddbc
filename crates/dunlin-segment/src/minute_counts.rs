//! A row group's counts by minute and by the value of each column with few values. The footer holds them, so a date
//! histogram with a condition on one such column reads no other chunk.
//!
//! Invariant: they count every stored row, deleted ones included. A counted column has at most one value per row.

use std::cmp::Reverse;

use dunlin_core::{Result, Timestamp, convert_to_milliseconds};

use crate::analyzer::convert_to_str;
use crate::section::{VarintReader, report_malformed, write_varint};
use crate::{Number, ValueType};

pub const MINUTE_MILLISECONDS: i64 = 60_000;
pub(crate) const MAX_COUNTED_VALUE_COUNT: usize = 32;
pub(crate) const MAX_COUNTED_STRING_BYTES: usize = 64;
/// Every search of a segment loads its footer, so a group's counts take at most a byte per this many rows.
const ROWS_PER_BYTE: usize = 32;
/// A group with few rows per minute may have this many bytes per minute instead, up to a byte per `MIN_ROWS_PER_BYTE`.
const BYTES_PER_MINUTE: usize = 96;
const MIN_ROWS_PER_BYTE: usize = 8;
/// A group of any size may have this many bytes of counts.
const MIN_BUDGET_BYTES: usize = 48;

/// A value of a counted column.
#[derive(Clone, Copy, Debug)]
pub enum CountedValue<'a> {
    String(&'a str),
    Number(Number),
}

pub(crate) struct MinuteCountsBuilder {
    /// Each minute that has a row, and the first row after it.
    minutes: Vec<i64>,
    end_rows: Vec<usize>,
    budget_bytes: usize,
    /// The position of each column in the group, and its encoded counts.
    columns: Vec<(usize, Vec<u8>)>,
}

fn find_minute(timestamp: Timestamp) -> i64 {
    convert_to_milliseconds(timestamp).div_euclid(MINUTE_MILLISECONDS)
}

impl MinuteCountsBuilder {
    /// `rows` ascend by timestamp, and are not empty. `None` if they are in too many minutes.
    pub fn new<Row>(rows: &[Row], get_timestamp: impl Fn(&Row) -> Timestamp) -> Option<Self> {
        let max_bytes = MIN_BUDGET_BYTES + rows.len() / MIN_ROWS_PER_BYTE;
        let (mut minutes, mut end_rows) = (Vec::new(), Vec::new());
        while let Some(row) = rows.get(end_rows.last().copied().unwrap_or(0)) {
            let minute = find_minute(get_timestamp(row));
            minutes.push(minute);
            end_rows.push(rows.partition_point(|row| find_minute(get_timestamp(row)) <= minute));
            if minutes.len() > max_bytes / 3 {
                return None;
            }
        }
        let budget_bytes = (BYTES_PER_MINUTE * minutes.len())
            .clamp(MIN_BUDGET_BYTES + rows.len() / ROWS_PER_BYTE, max_bytes);
        Some(Self { minutes, end_rows, budget_bytes, columns: Vec::new() })
    }

    /// The value at each of the ascending `rows` has a code below `code_count`. `write_value` appends that of a code.
    pub fn add_column(
        &mut self,
        position: usize,
        (rows, code_count): (&[u16], usize),
        get_code: impl Fn(usize) -> usize,
        write_value: impl Fn(usize, &mut Vec<u8>),
    ) {
        if code_count * self.end_rows.len() > 1 << 16
            || !rows.windows(2).fold(true, |is_single, pair| is_single & (pair[0] < pair[1]))
        {
            return;
        }
        let (mut counts, mut start) = (vec![0_u32; code_count * self.end_rows.len()], 0);
        for (minute_counts, &end_row) in counts.chunks_mut(code_count).zip(&self.end_rows) {
            let end = rows.partition_point(|&row| usize::from(row) < end_row);
            (start..end).for_each(|index| minute_counts[get_code(index)] += 1);
            start = end;
        }
        let list_counts = |code: usize| counts[code..].iter().step_by(code_count);
        let totals = (0..code_count).map(|code| (Reverse(list_counts(code).sum::<u32>()), code));
        let mut codes = Vec::from_iter(totals.filter(|(total, _)| total.0 > 0));
        if codes.len() <= MAX_COUNTED_VALUE_COUNT {
            // If every row has a value, the counts of the most frequent one follow from the others. It is the last.
            let is_dense = self.end_rows.last() == Some(&rows.len());
            codes.sort_unstable();
            let mut bytes = vec![u8::from(is_dense)];
            for (rank, &(_, code)) in codes.iter().enumerate().rev() {
                write_value(code, &mut bytes);
                if rank > 0 || !is_dense {
                    list_counts(code).for_each(|&count| write_varint(&mut bytes, count.into()));
                }
            }
            self.columns.push((position, bytes));
        }
    }

    /// Keeps the smallest columns that fit the budget.
    pub fn finish(mut self) -> Vec<u8> {
        let (mut output, mut start_row, mut next_minute) = (Vec::new(), 0, self.minutes[0]);
        for (minute, end_row) in self.minutes.into_iter().zip(self.end_rows) {
            if minute > next_minute {
                output.push(0);
                write_varint(&mut output, minute.abs_diff(next_minute));
            }
            write_varint(&mut output, (end_row - start_row) as u64);
            (start_row, next_minute) = (end_row, minute + 1);
        }
        self.columns.sort_by_key(|(_, bytes)| bytes.len());
        for (position, bytes) in self.columns {
            if output.len() + bytes.len() > self.budget_bytes {
                break;
            }
            write_varint(&mut output, position as u64);
            write_varint(&mut output, bytes.len() as u64);
            output.extend(bytes);
        }
        output
    }
}

/// The counts of one group.
pub struct MinuteCounts<'a> {
    /// The ascending minutes that have a row, since the epoch.
    pub minutes: Vec<i64>,
    /// The number of rows in each of them.
    pub row_counts: Vec<u32>,
    columns: &'a [u8],
}

impl<'a> MinuteCounts<'a> {
    pub(crate) fn read(bytes: &'a [u8], time_range: dunlin_core::TimeRange) -> Result<Self> {
        let (mut reader, mut minute) = (VarintReader(bytes), find_minute(time_range.start));
        let (mut minutes, mut row_counts) = (Vec::new(), Vec::new());
        while minute <= find_minute(time_range.end) {
            match reader.read_u32()? {
                0 => minute = minute.saturating_add_unsigned(reader.read_u64()?),
                row_count => {
                    minutes.push(minute);
                    row_counts.push(row_count);
                    minute += 1;
                }
            }
        }
        Ok(Self { minutes, row_counts, columns: reader.0 })
    }

    /// Calls `visit` with each value of the column at `position` and its count in each minute. Returns whether that
    /// column is counted.
    pub(crate) fn visit_values(
        &self,
        (position, value_type): (usize, ValueType),
        mut visit: impl FnMut(CountedValue<'a>, &[u32]),
    ) -> Result<bool> {
        let split_bytes = |reader: &mut VarintReader<'a>| {
            let length = reader.read_u32()? as usize;
            reader.0.split_off(..length).ok_or_else(|| report_malformed("minute counts"))
        };
        let mut columns = VarintReader(self.columns);
        while !columns.0.is_empty() {
            let (is_selected, mut reader) =
                (columns.read_u32()? as usize == position, VarintReader(split_bytes(&mut columns)?));
            if !is_selected {
                continue;
            }
            let (mut counts, mut remaining_counts) =
                (vec![0; self.row_counts.len()], self.row_counts.clone());
            let is_dense = reader.read_u32()? != 0;
            while !reader.0.is_empty() {
                let value = match value_type {
                    ValueType::String => CountedValue::String(convert_to_str(split_bytes(&mut reader)?)),
                    _ => CountedValue::Number(Number::from_ordered_bits(
                        value_type,
                        reader.read_u64()? ^ 1 << 63,
                    )),
                };
                if is_dense && reader.0.is_empty() {
                    visit(value, &remaining_counts);
                    break;
                }
                for (count, remaining_count) in counts.iter_mut().zip(&mut remaining_counts) {
                    *count = reader.read_u32()?;
                    *remaining_count = remaining_count.saturating_sub(*count);
                }
                visit(value, &counts);
            }
            return Ok(true);
        }
        Ok(false)
    }
}
