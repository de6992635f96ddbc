//! A run: several segments of one index and shard, whose rows are numbered together in order of their millisecond.
//! See `journal/runs.md`.
//!
//! A source row is a row of the segments' concatenation. Like every index, a layout depends only on the segments' bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use dunlin_core::{TimeRange, check_step, convert_from_milliseconds, convert_to_milliseconds};

use super::MAX_INDEXED_ROWS;
use super::source::ColumnStatistics;
use crate::packed::find_partition_point_near;
use crate::{Bitmap, ChunkSource, ColumnId, ColumnInfo, ReadResult, SegmentReader, ValueType};

/// The mean number of instants between two entries of `RunLayout::instant_starts`.
const INSTANTS_PER_START: usize = 16;

pub type SegmentVisitor<'a> = dyn FnMut(&SegmentReader, &dyn ChunkSource) -> ReadResult<()> + 'a;

/// Opens the segments of a run on demand.
pub trait RunSegments {
    fn get_segment_count(&self) -> usize;
    /// Fails with `NeedChunks` if the footer of the segment at `position` is not in memory.
    fn read_segment(&self, position: usize, visit: &mut SegmentVisitor) -> ReadResult<()>;
}

/// Source rows that are also consecutive in the run. It ends where the next span starts.
#[derive(Clone, Copy)]
struct Span {
    source_row: u32,
    row: u32,
}

/// A millisecond that has rows.
#[derive(Clone, Copy)]
struct Instant {
    /// From `RunLayout::start_millisecond`.
    offset: u32,
    first_row: u32,
}

struct RunColumn {
    path: Box<str>,
    value_type: ValueType,
    statistics: ColumnStatistics,
}

pub struct RunLayout {
    /// For each segment and the end, the first source row.
    segment_starts: Vec<u32>,
    /// Ascending by source row. The last one is empty.
    spans: Vec<Span>,
    /// The indexes of `spans`, ascending by row.
    span_order: Vec<u32>,
    start_millisecond: i64,
    /// Ascending, and not empty.
    instants: Vec<Instant>,
    /// At `offset >> offset_shift`, the number of instants with a lower such value. The last element counts all.
    instant_starts: Vec<u32>,
    offset_shift: u32,
    /// Of all segments, sorted by (path, type). A [`ColumnId`] of the run is an index into this.
    columns: Vec<RunColumn>,
}

/// Appends the millisecond and the source rows of each sequence of rows of `segment` that share a millisecond.
fn list_instants(
    (segment, chunks): (&SegmentReader, &dyn ChunkSource),
    first_source_row: u32,
    output: &mut Vec<(i64, Range<u32>)>,
) -> ReadResult<()> {
    for index in 0..segment.get_group_count() {
        let group = segment.get_group(index, chunks);
        let (timestamps, row_count) = (group.read_timestamps()?, group.get_row_count());
        let (first_row, mut start) = (first_source_row + group.get_first_row(), 0);
        while start < row_count {
            let millisecond = convert_to_milliseconds(timestamps.get_i64(start));
            let next_time = convert_from_milliseconds(millisecond + 1);
            let end = (start + 1..row_count).find(|&row| timestamps.get_i64(row) >= next_time);
            let end = end.unwrap_or(row_count);
            output.push((millisecond, first_row + start..first_row + end));
            start = end;
        }
        check_step(row_count as usize)?;
    }
    Ok(())
}

impl RunLayout {
    /// `None` if `segments` have no rows or over [`MAX_INDEXED_ROWS`], or span over 49 days.
    pub fn build(segments: &dyn RunSegments) -> ReadResult<Option<Self>> {
        let (mut parts, mut segment_starts) = (Vec::new(), vec![0_u32]);
        let mut columns = BTreeMap::<(Box<str>, ValueType), ColumnStatistics>::new();
        for position in 0..segments.get_segment_count() {
            segments.read_segment(position, &mut |segment, chunks| {
                let first_source_row = segment_starts[position];
                segment_starts.push(first_source_row.saturating_add(segment.get_summary().row_count));
                for column in segment.list_columns() {
                    let statistics = columns.entry((column.path.into(), column.value_type)).or_default();
                    statistics.merge(ColumnStatistics::from_segment(segment, chunks, column));
                }
                match segment_starts[position + 1] <= MAX_INDEXED_ROWS {
                    true => list_instants((segment, chunks), first_source_row, &mut parts),
                    false => Ok(()),
                }
            })?;
        }
        // The stable sort merges the segments' sorted sequences.
        parts.sort_by_key(|part| part.0);
        let row_count = segment_starts[segment_starts.len() - 1];
        let (Some(&(start_millisecond, _)), Some(last)) = (parts.first(), parts.last()) else {
            return Ok(None);
        };
        let (Ok(max_offset), ..=MAX_INDEXED_ROWS) = (u32::try_from(last.0 - start_millisecond), row_count)
        else {
            return Ok(None);
        };
        let (mut spans, mut instants) = (Vec::new(), Vec::<Instant>::new());
        let (mut row, mut next_source_row) = (0, None);
        for (millisecond, source_rows) in parts {
            let offset = (millisecond - start_millisecond) as u32;
            if instants.last().is_none_or(|instant| instant.offset != offset) {
                instants.push(Instant { offset, first_row: row });
            }
            if next_source_row.replace(source_rows.end) != Some(source_rows.start) {
                spans.push(Span { source_row: source_rows.start, row });
            }
            row += source_rows.len() as u32;
        }
        spans.push(Span { source_row: row_count, row: row_count });
        spans.sort_unstable_by_key(|span| span.source_row);
        spans.shrink_to_fit();
        let mut span_order = Vec::from_iter(0..spans.len() as u32);
        span_order.sort_by_key(|&index| spans[index as usize].row);
        instants.shrink_to_fit();
        let offset_shift = (max_offset / instants.len().div_ceil(INSTANTS_PER_START) as u32).max(1).ilog2();
        let mut instant_starts = vec![0; (max_offset >> offset_shift) as usize + 2];
        instants
            .iter()
            .for_each(|instant| instant_starts[(instant.offset >> offset_shift) as usize + 1] += 1);
        (1..instant_starts.len()).for_each(|index| instant_starts[index] += instant_starts[index - 1]);
        let create_column = |((path, value_type), statistics)| RunColumn { path, value_type, statistics };
        let columns = columns.into_iter().map(create_column).collect();
        Ok(Some(Self {
            segment_starts,
            spans,
            span_order,
            start_millisecond,
            instants,
            instant_starts,
            offset_shift,
            columns,
        }))
    }

    pub fn get_memory_size(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.segment_starts[..])
            + size_of_val(&self.spans[..])
            + size_of_val(&self.span_order[..])
            + size_of_val(&self.instants[..])
            + size_of_val(&self.instant_starts[..])
            + self.columns.iter().map(|column| size_of::<RunColumn>() + column.path.len()).sum::<usize>()
    }

    pub fn get_row_count(&self) -> u32 {
        self.segment_starts[self.segment_starts.len() - 1]
    }

    /// The first row at or after `millisecond`, and that row's millisecond.
    pub fn find_first_row(&self, millisecond: i64) -> Option<(u32, i64)> {
        let offset = u32::try_from(millisecond.saturating_sub(self.start_millisecond).max(0)).ok()?;
        let index = (offset >> self.offset_shift) as usize;
        let &[start, end] = self.instant_starts.get(index..)?.first_chunk()?;
        let candidates = &self.instants[start as usize..end as usize];
        let instant = self
            .instants
            .get(start as usize + candidates.partition_point(|instant| instant.offset < offset))?;
        Some((instant.first_row, self.start_millisecond + i64::from(instant.offset)))
    }

    /// `None` if a bound of `time_range` lies inside a millisecond that has rows.
    pub fn find_row_range(&self, time_range: TimeRange) -> Option<Range<u32>> {
        let count_rows_before = |time| {
            let millisecond = convert_to_milliseconds(time);
            match self.find_first_row(millisecond) {
                Some((_, found)) if found == millisecond && convert_from_milliseconds(found) != time => None,
                Some((row, _)) => Some(row),
                None => Some(self.get_row_count()),
            }
        };
        Some(count_rows_before(time_range.start)?..count_rows_before(time_range.end.saturating_add(1))?)
    }

    /// The run's row for `row` of the segment at `position`. `None` if the segment has no such row.
    pub fn convert_segment_row(&self, position: usize, row: u32) -> Option<u32> {
        let source_rows = self.get_source_rows(position);
        (row < source_rows.len() as u32).then(|| self.convert_source_row(source_rows.start + row))
    }

    pub fn get_source_rows(&self, position: usize) -> Range<u32> {
        self.segment_starts[position]..self.segment_starts[position + 1]
    }

    pub(super) fn convert_source_row(&self, source_row: u32) -> u32 {
        let span = self.spans[self.spans.partition_point(|span| span.source_row <= source_row) - 1];
        span.row + (source_row - span.source_row)
    }

    /// Replaces each of the ascending `source_rows` with its row.
    pub(super) fn convert_source_rows(&self, source_rows: &mut [u32]) {
        let mut index = 0;
        for row in source_rows {
            while self.spans[index + 1].source_row <= *row {
                index += 1;
            }
            *row = self.spans[index].row + (*row - self.spans[index].source_row);
        }
    }

    /// The millisecond of `row`.
    pub fn find_millisecond(&self, row: u32) -> i64 {
        let index = self.instants.partition_point(|instant| instant.first_row <= row) - 1;
        self.start_millisecond + i64::from(self.instants[index].offset)
    }

    /// A bit for each source row, which is set if `rows` has its row and that is in `range`.
    pub fn convert_to_source_rows(&self, rows: &Bitmap, range: Range<u32>) -> Bitmap {
        let (words, mut source_words) = (rows.as_words(), vec![0_u64; rows.as_words().len() + 1]);
        let get_span = |order_index: u32| self.spans[self.span_order[order_index as usize] as usize];
        let (mut order_index, mut row) = (0, range.start);
        while row < range.end {
            let bits = words[row as usize / 64] >> (row % 64);
            if bits & 1 == 0 {
                row += bits.trailing_zeros().min(64 - row % 64);
                continue;
            }
            let order_indexes = order_index..self.span_order.len() as u32;
            order_index =
                find_partition_point_near(order_indexes, order_index + 1, |index| get_span(index).row <= row)
                    - 1;
            let (span, end) = (get_span(order_index), get_span(order_index + 1).row.min(range.end));
            while row < end {
                let (length, source_row) =
                    ((end - row).min(64 - row % 64), span.source_row + (row - span.row));
                let bits = words[row as usize / 64] >> (row % 64) & u64::MAX >> (64 - length);
                let shifted_bits = u128::from(bits) << (source_row % 64);
                source_words[source_row as usize / 64] |= shifted_bits as u64;
                source_words[source_row as usize / 64 + 1] |= (shifted_bits >> 64) as u64;
                row += length;
            }
        }
        Bitmap::from_words(source_words, rows.len())
    }

    /// Splits `values`, which has an element for each source row, into parts of consecutive rows, each with its first row.
    pub(super) fn split_values<'a>(&self, values: &'a [u32]) -> impl Iterator<Item = (u32, &'a [u32])> {
        let spans = self.spans.windows(2);
        spans.map(|spans| (spans[0].row, &values[spans[0].source_row as usize..spans[1].source_row as usize]))
    }

    /// The columns whose path is at least `path`.
    pub(super) fn list_columns_from<'a>(
        &'a self,
        path: &str,
    ) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a> {
        let start = self.columns.partition_point(|column| &*column.path < path);
        let columns = (start as u32..).zip(&self.columns[start..]);
        columns.map(|(index, column)| ColumnInfo {
            id: ColumnId(index),
            path: &column.path,
            value_type: column.value_type,
            has_only_dates: false,
            has_only_short_numbers: false,
        })
    }

    pub(super) fn get_statistics(&self, column: ColumnId) -> ColumnStatistics {
        self.columns[column.0 as usize].statistics
    }
}
