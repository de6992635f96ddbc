//! Merges segments, one output group per step. A large group that has no deleted row and that no other input's
//! row falls into is copied as bytes. The remaining rows are regrouped column by column, without parsing or
//! tokenizing them.

use dunlin_core::{Result, SegmentId};
use dunlin_schema::Mapping;
use roaring::RoaringBitmap;

use super::merge_group::{copy_group, regroup_rows};
use super::merge_plan::{MergePlanner, PlannedGroup};
use super::writer::SegmentWriter;
use super::{BuiltSegment, GroupLimits};
use crate::{ChunkSource, SegmentReader};

#[derive(Clone, Copy)]
pub struct MergeInput<'a> {
    pub reader: &'a SegmentReader,
    /// Must hold every chunk, as the `Bytes` of the whole segment do.
    pub source: &'a dyn ChunkSource,
    pub deleted_rows: Option<&'a RoaringBitmap>,
}

pub struct MergedSegment {
    /// Has no rows if every input row was deleted.
    pub segment: BuiltSegment,
    pub row_map: MergeRowMap,
}

/// A merge keeps the order of each input's rows, so the nth row that it keeps of an input is the nth output row
/// from that input.
pub struct MergeRowMap {
    /// For each input, its dropped rows and its output rows.
    inputs: Vec<(RoaringBitmap, RoaringBitmap)>,
    output_row_count: u32,
}

impl MergeRowMap {
    pub(super) fn new(inputs: &[MergeInput<'_>]) -> Self {
        let create_rows =
            |input: &MergeInput<'_>| (input.deleted_rows.cloned().unwrap_or_default(), RoaringBitmap::new());
        Self { inputs: inputs.iter().map(create_rows).collect(), output_row_count: 0 }
    }

    /// The output row of `row` of input `input_index`, or `None` if the merge dropped it.
    pub fn get_output_row(&self, input_index: usize, row: u32) -> Option<u32> {
        let (dropped_rows, output_rows) = self.inputs.get(input_index)?;
        if dropped_rows.contains(row) {
            None
        } else {
            output_rows.select(row - dropped_rows.rank(row) as u32)
        }
    }

    pub(super) fn append_rows(&mut self, input_index: usize, row_count: u32) {
        let start = self.output_row_count;
        self.output_row_count = start.saturating_add(row_count);
        self.inputs[input_index].1.insert_range(start..self.output_row_count);
    }
}

/// Every call takes the same inputs, whose sources may differ in the chunks that they hold.
pub(super) struct Merger {
    pub planner: MergePlanner,
    pub writer: SegmentWriter,
}

impl Merger {
    pub fn new(id: SegmentId, inputs: &[MergeInput<'_>], limits: GroupLimits, expected_bytes: usize) -> Self {
        let source_bytes = inputs.iter().map(|input| input.reader.get_source_byte_count()).sum();
        let writer = SegmentWriter::new(id, limits, source_bytes, expected_bytes);
        Self { planner: MergePlanner::new(inputs, limits, writer.has_filter()), writer }
    }

    pub fn write_group(
        &mut self,
        mapping: &Mapping,
        inputs: &[MergeInput<'_>],
        group: PlannedGroup,
    ) -> Result<()> {
        self.writer.add_group(match &group.runs[..] {
            [run] if group.is_copied => copy_group(&run.open_group(inputs))?,
            runs => regroup_rows(inputs, runs)?.encode(mapping, self.writer.has_filter(), None),
        })
    }

    pub fn finish(self) -> Result<MergedSegment> {
        Ok(MergedSegment { segment: self.writer.finish()?, row_map: self.planner.row_map })
    }
}

/// The output has the rows of `inputs` that are not deleted, ascending by (timestamp, sequence).
pub fn merge_segments(id: SegmentId, mapping: &Mapping, inputs: &[MergeInput<'_>]) -> Result<MergedSegment> {
    merge_segments_with_limits(id, mapping, inputs, GroupLimits::default())
}

pub fn merge_segments_with_limits(
    id: SegmentId,
    mapping: &Mapping,
    inputs: &[MergeInput<'_>],
    limits: GroupLimits,
) -> Result<MergedSegment> {
    let stored_bytes: u64 = inputs.iter().map(|input| input.reader.get_summary().byte_count).sum();
    let mut merger = Merger::new(id, inputs, limits, (stored_bytes + stored_bytes / 16) as usize);
    loop {
        merger.planner.plan_group(inputs)?;
        match merger.planner.planned_groups.pop_front() {
            Some(group) => merger.write_group(mapping, inputs, group)?,
            None => return merger.finish(),
        }
    }
}
