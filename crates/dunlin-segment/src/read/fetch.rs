//! Row fetches: ids, versions and sources.

use std::ops::Range;

use bytes::Bytes;
use dunlin_core::{DocumentId, Epoch, GeneratedId, Result, SequenceNumber, format_error};
pub use dunlin_core::{FetchedRow, RowMetadata};

use super::source_writer::{SourceGroup, SourceWriter};
use super::{RowGroup, SegmentReader};
use crate::footer::{SectionLocation, SystemSection};
use crate::section::Section;
use crate::shapes::Shapes;
use crate::{ChunkSource, MemoizedChunks, MissingChunks, NumberColumn, ReadResult, StringColumn};

/// The rows whose cache misses overlap. Their cache lines must fit the first-level cache together.
const BATCH_ROWS: usize = 16;
/// A fetch resolves this many system sections, then those of the columns.
const FETCHED_SYSTEM_SECTIONS: usize = SystemSection::ClientIds as usize + 1;
/// In a wider group, only the trailers of the first sections are prefetched.
const MAX_PREFETCHED_SECTIONS: usize = 96;

struct MetadataReader<'a> {
    group: RowGroup<'a>,
    timestamps: NumberColumn<'a>,
    sequences: NumberColumn<'a>,
    epochs: NumberColumn<'a>,
    versions: NumberColumn<'a>,
    client_ids: Option<StringColumn<'a>>,
    buffer: Vec<u8>,
}

impl<'a> MetadataReader<'a> {
    /// `sections` starts with the system sections.
    fn open(group: RowGroup<'a>, sections: &[Section<'a>]) -> Result<Self> {
        let open_integers = |section: SystemSection| group.open_integers(section, sections[section as usize]);
        Ok(Self {
            group,
            timestamps: open_integers(SystemSection::Timestamps)?,
            sequences: open_integers(SystemSection::Sequences)?,
            epochs: open_integers(SystemSection::Epochs)?,
            versions: open_integers(SystemSection::Versions)?,
            client_ids: group.open_client_ids(sections[SystemSection::ClientIds as usize])?,
            buffer: Vec::new(),
        })
    }

    fn prefetch_rows(&self, rows: &[u32]) {
        for &row in rows {
            self.timestamps.get_keys().prefetch(row);
            self.sequences.get_keys().prefetch(row);
        }
        if let Some(ids) = &self.client_ids {
            for depth in 0..2 {
                ids.prefetch_values(
                    rows.iter().map(|&row| ids.get_value_index().count_values_before(row)),
                    depth,
                );
            }
        }
    }

    #[inline]
    fn read_row(&mut self, row: u32) -> RowMetadata {
        let timestamp = self.timestamps.get_i64(row);
        let (sequence, epoch) =
            (SequenceNumber(self.sequences.get_i64(row) as u64), Epoch(self.epochs.get_i64(row) as u32));
        let client_id = self.client_ids.as_ref().and_then(|ids| {
            let value = ids.get_value_index().get_value_range(row).next()?;
            Some(ids.get_entry(ids.get_ordinal(value), &mut self.buffer).to_owned())
        });
        let shard = self.group.reader.summary.id.shard;
        let id = client_id.map_or(
            DocumentId::Generated(GeneratedId { shard, epoch, sequence, timestamp }),
            DocumentId::Client,
        );
        RowMetadata { timestamp, sequence, epoch, version: self.versions.get_i64(row) as u64, id }
    }
}

/// The requested rows of one group.
struct GroupRequest<'a> {
    group: RowGroup<'a>,
    /// Indexes in `FetchPlan::rows`.
    rows: Range<usize>,
    /// Indexes in `FetchPlan::sections`.
    sections: Range<usize>,
}

struct FetchPlan<'a> {
    groups: Vec<GroupRequest<'a>>,
    /// Numbered within their groups.
    rows: Vec<u32>,
    /// The index in the caller's list of each of `rows`.
    request_indexes: Vec<usize>,
    sections: Vec<Section<'a>>,
}

impl<'a> FetchPlan<'a> {
    /// Sorts `rows` by group and finds the sections that `list_sections` names for each group.
    fn create<Locations: Iterator<Item = SectionLocation>>(
        reader: &'a SegmentReader,
        source: &'a dyn ChunkSource,
        rows: &[u32],
        list_sections: impl Fn(RowGroup<'a>) -> Locations,
    ) -> ReadResult<Self> {
        let mut request_indexes: Vec<usize> = (0..rows.len()).collect();
        request_indexes.sort_unstable_by_key(|&index| rows[index]);
        let mut rows: Vec<u32> = request_indexes.iter().map(|&index| rows[index]).collect();
        let (mut groups, mut sections, mut missing) =
            (Vec::new(), Vec::with_capacity(64), MissingChunks::default());
        let mut start = 0;
        while let Some(&row) = rows.get(start) {
            let index = reader.find_group_of_row(row).ok_or_else(|| {
                format_error!(
                    InvalidArgument,
                    "row {row} is not in segment {}, which has {} rows",
                    reader.summary.id,
                    reader.summary.row_count
                )
            })?;
            let group = reader.get_group(index, source);
            let end = start
                + rows[start..].partition_point(|row| row - group.get_first_row() < group.get_row_count());
            rows[start..end].iter_mut().for_each(|row| *row -= group.get_first_row());
            let first_section = sections.len();
            for location in list_sections(group) {
                sections.push(missing.record(group.read_section(location))?.unwrap_or_default());
            }
            groups.push(GroupRequest { group, rows: start..end, sections: first_section..sections.len() });
            start = end;
        }
        missing.into_result().map(|()| Self { groups, rows, request_indexes, sections })
    }

    fn prefetch_trailers(&self, group_index: usize) {
        let sections =
            self.groups.get(group_index).map_or(&[][..], |request| &self.sections[request.sections.clone()]);
        sections
            .iter()
            .take(MAX_PREFETCHED_SECTIONS)
            .filter(|section| !section.is_absent())
            .for_each(Section::prefetch_trailer);
    }

    /// Reorders `results`, one for each of `self.rows`, as the caller listed the rows.
    fn restore_request_order<T>(mut self, mut results: Vec<T>) -> Vec<T> {
        for index in 0..results.len() {
            while self.request_indexes[index] != index {
                let target = self.request_indexes[index];
                results.swap(index, target);
                self.request_indexes.swap(index, target);
            }
        }
        results
    }
}

impl SegmentReader {
    /// The size of the sources of `rows`, which are ascending, if each is an average one of its group.
    pub fn estimate_source_bytes(&self, mut rows: &[u32]) -> u64 {
        let (mut byte_count, no_chunks) = (0, Bytes::new());
        while let Some(index) = rows.first().and_then(|row| self.find_group_of_row(*row)) {
            let group = self.get_group(index, &no_chunks);
            let row_count =
                rows.partition_point(|row| *row < group.get_first_row() + group.get_row_count()).max(1);
            byte_count += row_count as u64 * group.get_statistics().get_bytes_per_row();
            rows = &rows[row_count..];
        }
        byte_count
    }

    /// In the order of `rows`. Needs one round.
    pub fn fetch_metadata(&self, source: &dyn ChunkSource, rows: &[u32]) -> ReadResult<Vec<RowMetadata>> {
        let source = &MemoizedChunks::new(source);
        let plan = FetchPlan::create(self, source, rows, |group| {
            let mut locations = group.entry.system_sections;
            locations[SystemSection::Shapes as usize] = SectionLocation::default();
            locations.into_iter().take(FETCHED_SYSTEM_SECTIONS)
        })?;
        let mut results = Vec::with_capacity(rows.len());
        for request in &plan.groups {
            let mut reader = MetadataReader::open(request.group, &plan.sections[request.sections.clone()])?;
            results.extend(plan.rows[request.rows.clone()].iter().map(|&row| reader.read_row(row)));
        }
        Ok(plan.restore_request_order(results))
    }

    /// In the order of `rows`. Needs one round. The sources share one buffer.
    pub fn fetch_rows(&self, source: &dyn ChunkSource, rows: &[u32]) -> ReadResult<Vec<FetchedRow>> {
        self.fetch_rows_with(source, rows, &mut |_, _| Ok(()))
    }

    /// As [`Self::fetch_rows`]. `finish_source` gets the buffer and the offset of each source that was just appended.
    /// It may rewrite that source, or end the fetch.
    pub fn fetch_rows_with(
        &self,
        source: &dyn ChunkSource,
        rows: &[u32],
        finish_source: &mut dyn FnMut(&mut Vec<u8>, usize) -> Result<()>,
    ) -> ReadResult<Vec<FetchedRow>> {
        let source = &MemoizedChunks::new(source);
        let plan = FetchPlan::create(self, source, rows, |group| group.list_fetch_sections())?;
        plan.prefetch_trailers(0);
        let bytes_per_row =
            plan.groups.first().map_or(0, |request| request.group.get_statistics().get_bytes_per_row());
        let mut sources = Vec::with_capacity(rows.len() * (bytes_per_row as usize * 9 / 8).min(4_096) + 128);
        let (mut results, mut source_ends) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
        let mut source_writer = SourceWriter::default();
        for (group_index, request) in plan.groups.iter().enumerate() {
            let sections = &plan.sections[request.sections.clone()];
            let mut metadata_reader = MetadataReader::open(request.group, sections)?;
            let shapes =
                Shapes::read(sections[SystemSection::Shapes as usize], request.group.get_row_count())?;
            let group = SourceGroup {
                group: request.group,
                shapes,
                column_sections: sections[FETCHED_SYSTEM_SECTIONS..].as_chunks().0,
            };
            source_writer.start_group(&group);
            plan.prefetch_trailers(group_index + 1);
            for batch in plan.rows[request.rows.clone()].chunks(BATCH_ROWS) {
                metadata_reader.prefetch_rows(batch);
                source_writer.prepare_batch(&group, batch)?;
                for (index, &row) in batch.iter().enumerate() {
                    let metadata = metadata_reader.read_row(row);
                    source_writer.write_source(&group, index, row, metadata.timestamp, &mut sources)?;
                    finish_source(&mut sources, source_ends.last().copied().unwrap_or(0))?;
                    results.push(FetchedRow::from(metadata));
                    source_ends.push(sources.len());
                }
            }
        }
        let (sources, mut start) = (Bytes::from(sources), 0);
        for (result, end) in results.iter_mut().zip(source_ends) {
            result.source = sources.slice(std::mem::replace(&mut start, end)..end);
        }
        Ok(plan.restore_request_order(results))
    }
}
