//! The rows that a set of indexes covers: those of one segment, or of a run.

use std::ops::Range;

use smallvec::SmallVec;

use super::{RunLayout, RunSegments};
use crate::{ChunkSource, ColumnId, ColumnInfo, ReadResult, RowGroup, SegmentReader, ValueType};

#[derive(Clone, Copy)]
pub enum IndexSource<'a> {
    /// It has at most [`super::MAX_INDEXED_ROWS`] rows.
    Segment(&'a SegmentReader, &'a dyn ChunkSource),
    Run(&'a RunLayout, &'a dyn RunSegments),
}

/// What a footer tells about a column's first row group. It chooses among indexes, and never changes a result.
#[derive(Clone, Copy, Default)]
pub struct ColumnStatistics {
    /// See [`RowGroup::has_many_codes`].
    pub has_many_codes: bool,
    /// It has many codes, and if they are strings, over 8 bytes per row.
    pub has_many_values: bool,
}

impl ColumnStatistics {
    pub(super) fn from_segment(
        segment: &SegmentReader,
        chunks: &dyn ChunkSource,
        column: ColumnInfo,
    ) -> Self {
        let group = segment.get_group(0, chunks);
        let has_many_codes = group.has_many_codes(column.id);
        let has_many_values = has_many_codes
            && (column.value_type != ValueType::String
                || group.count_column_bytes(column.id) > 8 * u64::from(group.get_row_count()));
        Self { has_many_codes, has_many_values }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.has_many_codes |= other.has_many_codes;
        self.has_many_values |= other.has_many_values;
    }
}

/// The columns of a segment or a run, sorted by (path, type).
pub trait ColumnList<'a>: Copy {
    /// The columns at exactly `path`, one per type.
    fn find_columns(self, path: &str) -> SmallVec<[ColumnInfo<'a>; 2]>;
    fn find_columns_with_prefix(self, prefix: &str) -> Vec<ColumnInfo<'a>>;
}

impl<'a> ColumnList<'a> for &'a SegmentReader {
    fn find_columns(self, path: &str) -> SmallVec<[ColumnInfo<'a>; 2]> {
        SegmentReader::find_columns(self, path).collect()
    }

    fn find_columns_with_prefix(self, prefix: &str) -> Vec<ColumnInfo<'a>> {
        SegmentReader::find_columns_with_prefix(self, prefix).collect()
    }
}

impl<'a> ColumnList<'a> for IndexSource<'a> {
    fn find_columns(self, path: &str) -> SmallVec<[ColumnInfo<'a>; 2]> {
        match self {
            Self::Segment(segment, _) => segment.find_columns(path).collect(),
            Self::Run(layout, _) => {
                layout.list_columns_from(path).take_while(|column| column.path == path).collect()
            }
        }
    }

    fn find_columns_with_prefix(self, prefix: &str) -> Vec<ColumnInfo<'a>> {
        match self {
            Self::Segment(segment, _) => segment.find_columns_with_prefix(prefix).collect(),
            Self::Run(layout, _) => layout
                .list_columns_from(prefix)
                .take_while(|column| column.path.starts_with(prefix))
                .collect(),
        }
    }
}

impl IndexSource<'_> {
    pub fn get_row_count(self) -> u32 {
        match self {
            Self::Segment(segment, _) => segment.get_summary().row_count,
            Self::Run(layout, _) => layout.get_row_count(),
        }
    }

    pub fn get_statistics(self, column: ColumnInfo) -> ColumnStatistics {
        match self {
            Self::Segment(segment, chunks) => ColumnStatistics::from_segment(segment, chunks, column),
            Self::Run(layout, _) => layout.get_statistics(column.id),
        }
    }

    /// Calls `visit` with each row group whose rows are selected, its first row and its segment's id of
    /// `column`, in order. Omits the segments that lack `column`. Returns false as soon as `visit` does.
    pub(super) fn visit_groups(
        self,
        column: ColumnInfo,
        is_selected: impl Fn(Range<u32>) -> bool,
        mut visit: impl FnMut(RowGroup, u32, ColumnId) -> ReadResult<bool>,
    ) -> ReadResult<bool> {
        let mut visit_segment = |segment: &SegmentReader, chunks: &dyn ChunkSource, start: u32, id| {
            for index in 0..segment.get_group_count() {
                let group = segment.get_group(index, chunks);
                let first_row = start + group.get_first_row();
                if is_selected(first_row..first_row + group.get_row_count()) && !visit(group, first_row, id)?
                {
                    return Ok(false);
                }
            }
            ReadResult::Ok(true)
        };
        let (layout, segments) = match self {
            Self::Segment(segment, chunks) => return visit_segment(segment, chunks, 0, column.id),
            Self::Run(layout, segments) => (layout, segments),
        };
        let mut is_complete = true;
        for position in 0..segments.get_segment_count() {
            let rows = layout.get_segment_rows(position);
            if is_complete && is_selected(rows.clone()) {
                segments.read_segment(position, &mut |segment, chunks| {
                    let mut columns = segment.find_columns(column.path);
                    if let Some(own) = columns.find(|own| own.value_type == column.value_type) {
                        is_complete = visit_segment(segment, chunks, rows.start, own.id)?;
                    }
                    Ok(())
                })?;
            }
        }
        Ok(is_complete)
    }
}
