//! A run: several segments of one index and shard, whose rows are numbered together, one segment after the other.
//! See `journal/runs.md`.
//!
//! Like every index, a layout depends only on the segments' bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use dunlin_core::{TimeRange, check_step, convert_from_milliseconds, convert_to_milliseconds};

use super::MAX_INDEXED_ROWS;
use super::source::ColumnStatistics;
use crate::packed::find_partition_point_near;
use crate::{ChunkSource, ColumnId, ColumnInfo, ReadResult, SegmentReader, ValueType};

/// A page is a period of this many milliseconds, so that one byte gives a row's time within it.
const PAGE_MILLISECONDS: i64 = 256;
/// About 70 minutes.
const MAX_PAGE_COUNT: usize = 1 << 14;

pub type SegmentVisitor<'a> = dyn FnMut(&SegmentReader, &dyn ChunkSource) -> ReadResult<()> + 'a;

/// Opens the segments of a run on demand.
pub trait RunSegments {
    fn get_segment_count(&self) -> usize;
    /// Fails with `NeedChunks` if the footer of the segment at `position` is not in memory.
    fn read_segment(&self, position: usize, visit: &mut SegmentVisitor) -> ReadResult<()>;
}

/// The rows of one segment by page.
struct SegmentPages {
    start_millisecond: i64,
    /// The first row of each page, then the end of the segment's rows.
    page_starts: Vec<u32>,
}

struct RunColumn {
    path: Box<str>,
    value_type: ValueType,
    statistics: ColumnStatistics,
}

pub struct RunLayout {
    segments: Vec<SegmentPages>,
    /// By row, its millisecond within its page.
    page_offsets: Vec<u8>,
    /// Of all segments, sorted by (path, type). A [`ColumnId`] of the run is an index into this.
    columns: Vec<RunColumn>,
}

/// Appends the offset of each row of `segment`. `None` if it has over `MAX_PAGE_COUNT` pages, or is malformed.
fn list_pages(
    (segment, chunks): (&SegmentReader, &dyn ChunkSource),
    page_offsets: &mut Vec<u8>,
) -> ReadResult<Option<SegmentPages>> {
    let start_millisecond = convert_to_milliseconds(segment.get_summary().time_range.start);
    let end_row = page_offsets.len() + segment.get_summary().row_count as usize;
    let (mut page_starts, mut previous_offset) = (vec![page_offsets.len() as u32], 0);
    for index in 0..segment.get_group_count() {
        let group = segment.get_group(index, chunks);
        let timestamps = group.read_timestamps()?;
        for row in 0..group.get_row_count() {
            let offset = convert_to_milliseconds(timestamps.get_i64(row)) - start_millisecond;
            if !(previous_offset..MAX_PAGE_COUNT as i64 * PAGE_MILLISECONDS).contains(&offset) {
                return Ok(None);
            }
            previous_offset = offset;
            page_starts.resize((offset / PAGE_MILLISECONDS) as usize + 1, page_offsets.len() as u32);
            page_offsets.push(offset as u8);
        }
        check_step(group.get_row_count() as usize)?;
    }
    page_starts.push(end_row as u32);
    page_starts.shrink_to_fit();
    Ok((page_offsets.len() == end_row).then_some(SegmentPages { start_millisecond, page_starts }))
}

impl RunLayout {
    /// `None` if `segments` have no rows or over [`MAX_INDEXED_ROWS`], or if one spans over 70 minutes.
    pub fn build(segments: &dyn RunSegments) -> ReadResult<Option<Self>> {
        let (mut pages, mut page_offsets) = (Vec::new(), Vec::new());
        let mut columns = BTreeMap::<(Box<str>, ValueType), ColumnStatistics>::new();
        for position in 0..segments.get_segment_count() {
            segments.read_segment(position, &mut |segment, chunks| {
                for column in segment.list_columns() {
                    let statistics = columns.entry((column.path.into(), column.value_type)).or_default();
                    statistics.merge(ColumnStatistics::from_segment(segment, chunks, column));
                }
                if page_offsets.len() + segment.get_summary().row_count as usize <= MAX_INDEXED_ROWS as usize
                {
                    pages.extend(list_pages((segment, chunks), &mut page_offsets)?);
                }
                Ok(())
            })?;
            if pages.len() == position {
                return Ok(None);
            }
        }
        page_offsets.shrink_to_fit();
        let create_column = |((path, value_type), statistics)| RunColumn { path, value_type, statistics };
        let columns = columns.into_iter().map(create_column).collect();
        Ok((!page_offsets.is_empty()).then_some(Self { segments: pages, page_offsets, columns }))
    }

    pub fn get_memory_size(&self) -> usize {
        let count_page_bytes =
            |pages: &SegmentPages| size_of_val(pages) + size_of_val(&pages.page_starts[..]);
        size_of::<Self>()
            + self.segments.iter().map(count_page_bytes).sum::<usize>()
            + self.page_offsets.len()
            + self.columns.iter().map(|column| size_of::<RunColumn>() + column.path.len()).sum::<usize>()
    }

    pub fn get_row_count(&self) -> u32 {
        self.page_offsets.len() as u32
    }

    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// The run's rows of the segment at `position`.
    pub fn get_segment_rows(&self, position: usize) -> Range<u32> {
        let page_starts = &self.segments[position].page_starts;
        page_starts[0]..page_starts[page_starts.len() - 1]
    }

    /// The millisecond of `row`, which belongs to the segment at `position`.
    pub fn find_millisecond(&self, position: usize, row: u32) -> i64 {
        self.find_millisecond_from(&self.segments[position], 0, row)
    }

    /// `row` is in `min_page` or a later one.
    fn find_millisecond_from(&self, pages: &SegmentPages, min_page: u32, row: u32) -> i64 {
        let is_before = |page| pages.page_starts[page as usize + 1] <= row;
        let page =
            find_partition_point_near(min_page..pages.page_starts.len() as u32 - 1, min_page, is_before);
        pages.start_millisecond
            + i64::from(page) * PAGE_MILLISECONDS
            + i64::from(self.page_offsets[row as usize])
    }

    /// The first row of the segment at `position` at or after `millisecond`, and that row's millisecond.
    pub fn find_first_row(&self, position: usize, millisecond: i64) -> Option<(u32, i64)> {
        let pages = &self.segments[position];
        let offset = millisecond.saturating_sub(pages.start_millisecond).max(0);
        let page = u32::try_from(offset / PAGE_MILLISECONDS).ok()?;
        let &[start, end] = pages.page_starts.get(page as usize..)?.first_chunk()?;
        let guess = start + (end - start) * u32::from(offset as u8) / PAGE_MILLISECONDS as u32;
        let row = find_partition_point_near(start..end, guess, |row| {
            self.page_offsets[row as usize] < offset as u8
        });
        (row < self.get_segment_rows(position).end)
            .then(|| (row, self.find_millisecond_from(pages, page, row)))
    }

    /// The rows of the segment at `position` in `time_range`. `None` if a bound lies inside a millisecond that has rows.
    pub fn find_row_range(&self, position: usize, time_range: TimeRange) -> Option<Range<u32>> {
        let find_bound = |time| {
            let millisecond = convert_to_milliseconds(time);
            match self.find_first_row(position, millisecond) {
                Some((_, found)) if found == millisecond && convert_from_milliseconds(found) != time => None,
                Some((row, _)) => Some(row),
                None => Some(self.get_segment_rows(position).end),
            }
        };
        Some(find_bound(time_range.start)?..find_bound(time_range.end.saturating_add(1))?)
    }

    /// The run's row for `row` of the segment at `position`. `None` if the segment has no such row.
    pub fn convert_segment_row(&self, position: usize, row: u32) -> Option<u32> {
        self.get_segment_rows(position).nth(row as usize)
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
