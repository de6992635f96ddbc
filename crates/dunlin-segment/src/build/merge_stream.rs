//! A merge whose caller reads the inputs and takes the output piece by piece.
//!
//! It holds about a stripe of the output and of each input that overlaps it in time, whatever the sizes of the
//! segments. Only the identifier filters are held whole, since each of their chunks spans all groups.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{ChunkRange, HashMap, Result, SegmentId, format_error};
use dunlin_schema::Mapping;
use roaring::RoaringBitmap;

use super::merge::Merger;
use super::{GroupLimits, MergeInput, MergedSegment};
use crate::filter::get_filter_chunk;
use crate::footer::SystemSection;
use crate::{ReadError, ReadResult, RowGroup, SegmentReader, verify_chunk};

struct StreamedInput {
    reader: SegmentReader,
    deleted_rows: Option<RoaringBitmap>,
    chunks: HashMap<ChunkRange, Bytes>,
}

impl StreamedInput {
    /// The range from the first to the last chunk that `result` lacks.
    fn find_missing_span(result: ReadResult<()>) -> Result<Option<Range<u64>>> {
        let Err(ReadError::NeedChunks(chunks)) = result else { return Ok(result.map(|()| None)?) };
        let ranges = chunks.into_iter().map(ChunkRange::to_range);
        Ok(ranges.reduce(|span, range| span.start.min(range.start)..span.end.max(range.end)))
    }

    fn get_group(&self, group_index: usize) -> RowGroup<'_> {
        self.reader.get_group(group_index, &self.chunks)
    }

    fn release_chunks_before(&mut self, group_index: usize) {
        if group_index == self.reader.get_group_count() {
            return self.chunks = HashMap::default();
        }
        let first_offset = self.get_group(group_index).get_first_offset();
        self.chunks.retain(|chunk, _| chunk.offset >= first_offset);
    }
}

fn borrow_inputs(inputs: &[StreamedInput]) -> Vec<MergeInput<'_>> {
    let inputs = inputs.iter().map(|input| MergeInput {
        reader: &input.reader,
        source: &input.chunks,
        deleted_rows: input.deleted_rows.as_ref(),
    });
    inputs.collect()
}

pub enum MergeStep {
    /// Pass these ranges, each of the input with that index, to [`StreamingMerge::add_input_bytes`].
    Read(Vec<(usize, Range<u64>)>),
    /// The next whole chunks of the output.
    Write(Bytes),
    /// Call [`StreamingMerge::finish`].
    Finish,
}

pub struct StreamingMerge {
    mapping: Arc<Mapping>,
    inputs: Vec<StreamedInput>,
    merger: Merger,
}

impl StreamingMerge {
    /// Each input is a reader and its deleted rows. The output equals that of [`crate::merge_segments`].
    pub fn new(
        id: SegmentId,
        mapping: Arc<Mapping>,
        inputs: Vec<(SegmentReader, Option<RoaringBitmap>)>,
        limits: GroupLimits,
    ) -> Self {
        let create_input =
            |(reader, deleted_rows)| StreamedInput { reader, deleted_rows, chunks: HashMap::default() };
        let inputs: Vec<_> = inputs.into_iter().map(create_input).collect();
        let merger = Merger::new(id, &borrow_inputs(&inputs), limits, 0);
        Self { mapping, inputs, merger }
    }

    /// `bytes` are a range of a [`MergeStep::Read`] that starts at `offset`. Their checksums are verified.
    pub fn add_input_bytes(&mut self, input_index: usize, offset: u64, bytes: &Bytes) -> Result<()> {
        let StreamedInput { reader, chunks, .. } = &mut self.inputs[input_index];
        let segment = reader.get_summary().id;
        let mut added_count = 0;
        for chunk in reader.list_chunks().into_iter().filter(|chunk| chunk.offset >= offset) {
            let start = (chunk.offset - offset) as usize;
            let Some(chunk_bytes) = bytes.get(start..start + chunk.length as usize) else { break };
            verify_chunk(segment, chunk, chunk_bytes)?;
            added_count += usize::from(chunks.insert(chunk, bytes.slice_ref(chunk_bytes)).is_none());
        }
        match added_count {
            0 => Err(format_error!(Corrupt, "segment {segment} has no new chunk at offset {offset}")),
            _ => Ok(()),
        }
    }

    /// Works until it needs input or has output, which takes at most a stripe of groups.
    pub fn run_step(&mut self) -> Result<MergeStep> {
        loop {
            let reads = match self.merger.planner.plan_group(&borrow_inputs(&self.inputs)) {
                Ok(()) => self.list_group_reads()?,
                Err(ReadError::NeedChunks(_)) => self.list_key_reads()?,
                Err(ReadError::Failed(error)) => return Err(error),
            };
            if !reads.is_empty() {
                return Ok(MergeStep::Read(reads));
            }
            let Some(group) = self.merger.planner.planned_groups.pop_front() else {
                return Ok(MergeStep::Finish);
            };
            self.merger.write_group(&self.mapping, &borrow_inputs(&self.inputs), group)?;
            for (input, group_index) in self.inputs.iter_mut().zip(self.merger.planner.list_first_groups()) {
                input.release_chunks_before(group_index);
            }
            if let Some(bytes) = self.merger.writer.take_output() {
                return Ok(MergeStep::Write(bytes));
            }
        }
    }

    /// The sort keys of the groups that are planned next.
    fn list_key_reads(&self) -> Result<Vec<(usize, Range<u64>)>> {
        let mut reads = Vec::new();
        for (input_index, input) in self.inputs.iter().enumerate() {
            let (group_index, _) = self.merger.planner.positions[input_index];
            if group_index < input.reader.get_group_count() {
                let keys = [SystemSection::Timestamps, SystemSection::Sequences];
                let span = StreamedInput::find_missing_span(
                    input.get_group(group_index).require_system_sections(&keys),
                )?;
                reads.extend(span.map(|span| (input_index, span)));
            }
        }
        if reads.is_empty() {
            Err(format_error!(Internal, "a merge lacks chunks that it cannot name"))
        } else {
            Ok(reads)
        }
    }

    /// What the next output group lacks: at most one range per input, which lies within a stripe or the filter.
    fn list_group_reads(&self) -> Result<Vec<(usize, Range<u64>)>> {
        let Some(group) = self.merger.planner.planned_groups.front() else { return Ok(Vec::new()) };
        let mut sources: Vec<_> = group.runs.iter().map(|run| (run.input, run.group)).collect();
        sources.sort_unstable();
        sources.dedup();
        let mut reads = Vec::<(usize, _)>::new();
        for (input_index, group_index) in sources {
            let input = &self.inputs[input_index];
            let summary = input.reader.get_summary();
            let first_filter_chunk = get_filter_chunk(summary, 0);
            let lacks_filter = group.is_copied
                && summary.filter_chunk_count > 0
                && !input.chunks.contains_key(&first_filter_chunk);
            let span = StreamedInput::find_missing_span(input.get_group(group_index).require_all_sections())?
                .or(lacks_filter.then_some(first_filter_chunk.offset..summary.footer.offset));
            if reads.last().is_none_or(|read| read.0 != input_index) {
                reads.extend(span.map(|span| (input_index, span)));
            }
        }
        Ok(reads)
    }

    /// The bytes of the result are the end of the output: what no [`MergeStep::Write`] has returned.
    pub fn finish(self) -> Result<MergedSegment> {
        drop(self.inputs);
        self.merger.finish()
    }
}
