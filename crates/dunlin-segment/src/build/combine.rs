//! Combines some columns of small segments of many indexes into one row group, which is searched in memory and never stored.
//! See `journal/combined-segments.md`.
//!
//! Invariant: it has every row of its members, deleted ones included, but no ids, sequence numbers or sources.

use std::collections::BTreeSet;

use dunlin_core::{Result, SegmentId, format_error};
use dunlin_schema::Mapping;

use super::group_builder::{GroupBuilder, RowHeader};
use super::merge_group::copy_columns;
use super::writer::SegmentWriter;
use super::{BuiltSegment, GroupLimits};
use crate::column::RowSelection;
use crate::footer::MAX_GROUP_ROWS;
use crate::{Bitmap, ChunkSource, MissingChunks, ReadResult, RowGroup, SegmentReader};

/// The paths whose columns a search reads, or a combined segment has.
#[derive(Clone, Debug, PartialEq)]
pub enum ColumnPaths {
    All,
    Listed(BTreeSet<String>),
}

impl ColumnPaths {
    pub fn contains_path(&self, path: &str) -> bool {
        match self {
            Self::All => true,
            Self::Listed(paths) => paths.contains(path),
        }
    }

    pub fn covers_paths(&self, other: &Self) -> bool {
        match other {
            Self::All => *self == Self::All,
            Self::Listed(paths) => paths.iter().all(|path| self.contains_path(path)),
        }
    }
}

pub struct CombinedInput<'a> {
    pub index_name: &'a str,
    pub reader: &'a SegmentReader,
    /// Must hold the chunks that [`SegmentReader::require_combined_chunks`] names.
    pub source: &'a dyn ChunkSource,
}

pub struct CombinedSegment {
    pub segment: BuiltSegment,
    pub reader: SegmentReader,
    /// The rows of each member in turn, and where each member's rows start, with a final end.
    member_rows: Vec<u16>,
    member_starts: Vec<u32>,
}

impl SegmentReader {
    /// Fails with the chunks that `source` lacks for combining `paths` of this segment.
    pub fn require_combined_chunks(&self, source: &dyn ChunkSource, paths: &ColumnPaths) -> ReadResult<()> {
        let mut missing = MissingChunks::default();
        for group in (0..self.get_group_count()).map(|index| self.get_group(index, source)) {
            missing.record(group.require_value_sections(|path| paths.contains_path(path)))?;
        }
        missing.into_result()
    }
}

impl CombinedSegment {
    /// `inputs` have 1 to 65,536 rows in all.
    pub fn build(inputs: &[CombinedInput<'_>], paths: &ColumnPaths) -> Result<Self> {
        let row_count: usize = inputs.iter().map(|input| input.reader.get_summary().row_count as usize).sum();
        if !(1..=MAX_GROUP_ROWS as usize).contains(&row_count) {
            return Err(format_error!(Internal, "a combined segment cannot have {row_count} rows"));
        }
        let (mut groups, mut member_starts) = (Vec::<RowGroup>::new(), vec![0]);
        // The timestamp of each row, and its position in `member_rows`.
        let mut order = Vec::with_capacity(row_count);
        for input in inputs {
            for index in 0..input.reader.get_group_count() {
                let group = input.reader.get_group(index, input.source);
                let (timestamps, first_position) = (group.read_timestamps()?, order.len() as u32);
                let create_key = |row| (timestamps.get_i64(row), first_position + row);
                order.extend((0..group.get_row_count()).map(create_key));
                groups.push(group);
            }
            member_starts.push(order.len() as u32);
        }
        order.sort_unstable_by_key(|key| key.0);
        let (mut builder, mut member_rows) = (GroupBuilder::new(row_count), vec![0; row_count]);
        for (row, &(timestamp, position)) in order.iter().enumerate() {
            builder.headers.push(RowHeader { timestamp, ..RowHeader::default() });
            member_rows[position as usize] = row as u16;
        }
        for (input, bounds) in inputs.iter().zip(member_starts.windows(2)) {
            let rows = &member_rows[bounds[0] as usize..bounds[1] as usize];
            builder.client_ids.push_repeated_string(rows, input.index_name.as_bytes());
        }
        builder.client_ids.sort_by_row(row_count as u32);
        let mut remaining_rows = &member_rows[..];
        let select_rows = |group: RowGroup<'_>| RowSelection {
            rows: Bitmap::new_full(group.get_row_count()),
            contiguous_rows: Some(0..group.get_row_count()),
            output_rows: remaining_rows
                .split_off(..group.get_row_count() as usize)
                .unwrap_or_default()
                .to_vec(),
        };
        let sources = Vec::from_iter(groups.iter().copied().zip(groups.iter().copied().map(select_rows)));
        copy_columns(&sources, Some(paths), &mut builder)?;

        let id: SegmentId = inputs[0].reader.get_summary().id;
        let mut writer = SegmentWriter::new(id, GroupLimits::default(), 0, 0);
        writer.add_group(builder.encode(&Mapping::default(), false, None))?;
        let segment = writer.finish()?;
        let mut reader = segment.open_reader()?;
        reader.has_index_names = true;
        Ok(Self { segment, reader, member_rows, member_starts })
    }

    /// For each row of the input at `position`, its row here.
    pub fn get_member_rows(&self, position: usize) -> &[u16] {
        &self.member_rows[self.member_starts[position] as usize..self.member_starts[position + 1] as usize]
    }

    pub fn get_memory_size(&self) -> usize {
        self.segment.summary.footer.offset as usize
            + self.reader.get_memory_size()
            + size_of_val(&self.member_rows[..])
            + size_of_val(&self.member_starts[..])
    }
}
