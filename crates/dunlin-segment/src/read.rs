//! Reading a segment. Nothing here does I/O: an operation that lacks chunks names them and is called again.

mod fetch;
mod number_texts;
mod row_group;
mod source_writer;
mod value_order;

use std::cell::LazyCell;
use std::ops::Range;

use bytes::Bytes;
use dunlin_core::{
    ChunkRange, Result, SegmentSummary, SequenceNumber, TimeRange, Timestamp, convert_from_nanoseconds,
    convert_to_nanoseconds,
};

pub use self::fetch::{FetchedRow, RowMetadata};
pub use self::number_texts::NumberTexts;
pub(crate) use self::row_group::Column;
pub use self::row_group::RowGroup;
pub use self::value_order::ValueOrder;
use crate::document::TIMESTAMP_FIELD;
use crate::filter::{KeyLevel, find_block, get_filter_chunk, may_contain};
use crate::footer::{Footer, SystemSection};
use crate::kernels::prefetch_elements;
use crate::packed::{find_partition_point, find_partition_point_near};
use crate::section::report_malformed;
use crate::{
    Bitmap, ChunkSource, FilterProbe, MissingChunks, ReadError, ReadResult, ValueType, verify_chunk,
};

/// The values of one JSON type at one dotted path. Valid for one segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColumnId(pub(crate) u32);

#[derive(Clone, Copy, Debug)]
pub struct ColumnInfo<'a> {
    pub id: ColumnId,
    pub path: &'a str,
    pub value_type: ValueType,
    /// Every value is a string that starts with a full date and that [`crate::parse_timestamp`] accepts. Rows
    /// that a merge has dropped may still count.
    pub has_only_dates: bool,
    /// True only if no value equals a number that has a [`FilterProbe`], however a field type rounds it.
    pub has_only_short_numbers: bool,
}

/// The parsed footer. Rows are numbered within the segment, deleted ones included.
pub struct SegmentReader {
    summary: SegmentSummary,
    footer_chunk: Bytes,
    footer: Footer,
    /// In a combined segment, the section of client ids holds the name of each row's index.
    pub(crate) has_index_names: bool,
}

impl std::fmt::Debug for SegmentReader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SegmentReader").field("summary", &self.summary).finish_non_exhaustive()
    }
}

fn require_chunk(source: &dyn ChunkSource, range: ChunkRange) -> ReadResult<&[u8]> {
    source.get_chunk(range).ok_or_else(|| ReadError::NeedChunks(vec![range]))
}

/// Verifies every chunk of a whole segment that was read with one request.
pub fn verify_segment(summary: &SegmentSummary, bytes: &Bytes) -> Result<()> {
    let verify = |range| verify_chunk(summary.id, range, bytes.get_chunk(range).unwrap_or_default());
    verify(summary.footer)?;
    let reader = SegmentReader::open(summary, bytes.slice(summary.footer.offset as usize..))?;
    reader.list_chunks().into_iter().filter(|&range| range != summary.footer).try_for_each(verify)
}

impl SegmentReader {
    /// `footer` is the verified chunk `summary.footer`. The reader keeps it, so sources need not hold it.
    pub fn open(summary: &SegmentSummary, footer: Bytes) -> Result<Self> {
        let (footer, footer_chunk) = (Footer::decode(summary, &footer)?, footer);
        Ok(Self { summary: summary.clone(), footer, footer_chunk, has_index_names: false })
    }

    pub fn get_summary(&self) -> &SegmentSummary {
        &self.summary
    }

    /// In bytes, the footer included.
    pub fn get_memory_size(&self) -> usize {
        size_of::<Self>() + self.footer_chunk.len() + self.footer.get_memory_size()
    }

    /// The total length of the documents, estimated if rows were merged.
    pub fn get_source_byte_count(&self) -> u64 {
        self.footer.groups.iter().map(|group| group.statistics.source_bytes).sum()
    }

    /// Every chunk in offset order, the footer last.
    pub fn list_chunks(&self) -> Vec<ChunkRange> {
        let filter_chunks = (0..self.summary.filter_chunk_count)
            .map(|partition| get_filter_chunk(&self.summary, partition.into()));
        self.footer.chunks.iter().copied().chain(filter_chunks).chain([self.summary.footer]).collect()
    }

    /// Whether `ColumnInfo::has_only_dates` may count `2026-01-02-13` as a date.
    pub fn counts_day_suffixes_as_dates(&self) -> bool {
        self.footer.counts_day_suffixes_as_dates
    }

    pub fn get_format_version(&self) -> u16 {
        self.footer.format_version
    }

    pub(crate) fn get_column_info(&self, column: u32) -> ColumnInfo<'_> {
        let name = &self.footer.columns[column as usize];
        ColumnInfo {
            id: ColumnId(column),
            path: self.footer.get_path(name),
            value_type: name.value_type,
            has_only_dates: name.has_only_dates,
            has_only_short_numbers: name.has_only_short_numbers,
        }
    }

    /// A `@timestamp` column only holds source text that the row's timestamp cannot reproduce.
    fn list_columns_in(&self, columns: Range<u32>) -> impl Iterator<Item = ColumnInfo<'_>> {
        columns.map(|column| self.get_column_info(column)).filter(|info| info.path != TIMESTAMP_FIELD)
    }

    /// The columns from the first at or after `path` while `is_included` holds for their paths.
    fn find_column_range(&self, path: &str, is_included: impl Fn(&str) -> bool) -> Range<u32> {
        let column_count = self.footer.columns.len() as u32;
        let start = find_partition_point(0..column_count, |column| self.get_column_info(column).path < path);
        self.extend_column_range(start, is_included)
    }

    fn extend_column_range(&self, start: u32, is_included: impl Fn(&str) -> bool) -> Range<u32> {
        let column_count = self.footer.columns.len() as u32;
        start
            ..(start..column_count)
                .find(|&column| !is_included(self.get_column_info(column).path))
                .unwrap_or(column_count)
    }

    /// Sorted by (path, type). `@timestamp` is not listed: use [`RowGroup::read_timestamps`].
    pub fn list_columns(&self) -> impl Iterator<Item = ColumnInfo<'_>> {
        self.list_columns_in(0..self.footer.columns.len() as u32)
    }

    /// The columns at exactly `path`, one per type.
    pub fn find_columns<'a>(&'a self, path: &str) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a> {
        self.list_columns_in(self.find_column_range(path, |candidate| candidate == path))
    }

    /// As [`Self::find_columns`], and faster if `path` is that of `nearby_column` or follows it closely.
    pub fn find_columns_near<'a>(
        &'a self,
        path: &str,
        nearby_column: ColumnId,
    ) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a> {
        let is_before = |column| self.get_column_info(column).path < path;
        let start =
            find_partition_point_near(0..self.footer.columns.len() as u32, nearby_column.0, is_before);
        self.list_columns_in(self.extend_column_range(start, |candidate| candidate == path))
    }

    /// The columns whose path starts with `prefix`.
    pub fn find_columns_with_prefix<'a>(
        &'a self,
        prefix: &str,
    ) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a> {
        self.list_columns_in(self.find_column_range(prefix, |candidate| candidate.starts_with(prefix)))
    }

    /// The columns of all row groups, each counted once per group.
    pub fn get_column_count(&self) -> usize {
        self.footer.column_locations.len()
    }

    pub fn get_group_count(&self) -> usize {
        self.footer.groups.len()
    }

    /// The indexes of the groups that overlap `time_range`. Reads no chunk.
    pub fn find_groups(&self, time_range: TimeRange) -> Range<usize> {
        let groups = &self.footer.groups;
        let start = groups.partition_point(|group| group.statistics.time_range.end < time_range.start);
        let end = groups.partition_point(|group| group.statistics.time_range.start <= time_range.end);
        start..if time_range.is_empty() { start } else { end }
    }

    /// Prefetches what opening the first columns of `groups` reads, which would otherwise be a chain of misses.
    pub fn prefetch_footer(&self, groups: Range<usize>) {
        let footer = &self.footer;
        prefetch_elements(&footer.columns);
        prefetch_elements(footer.paths.as_bytes());
        prefetch_elements(&footer.chunks);
        let groups = footer.groups.get(groups).unwrap_or_default();
        prefetch_elements(groups);
        groups.last().inspect(|group| prefetch_elements(&footer.column_locations[group.columns.clone()]));
    }

    pub fn find_group_of_row(&self, row: u32) -> Option<usize> {
        (row < self.summary.row_count)
            .then(|| self.footer.groups.partition_point(|group| group.first_row <= row) - 1)
    }

    /// Panics unless `index < get_group_count()`.
    #[inline]
    pub fn get_group<'a>(&'a self, index: usize, source: &'a dyn ChunkSource) -> RowGroup<'a> {
        RowGroup { reader: self, entry: &self.footer.groups[index], source }
    }

    /// A bitmap over group indexes: the groups that may match `probe`, with about 0.05% false positives.
    /// A filter of format version 1 lacks the identifiers that follow a colour code, so it rules out only client ids.
    pub fn find_candidate_groups(&self, source: &dyn ChunkSource, probe: &FilterProbe) -> ReadResult<Bitmap> {
        self.find_candidate_groups_in(source, probe, || self.list_columns())
    }

    /// As [`Self::find_candidate_groups`], for a match in one of the columns that `list_columns` returns.
    pub fn find_candidate_groups_in<'a, Columns: IntoIterator<Item = ColumnInfo<'a>>>(
        &self,
        source: &dyn ChunkSource,
        probe: &FilterProbe,
        list_columns: impl FnOnce() -> Columns,
    ) -> ReadResult<Bitmap> {
        let columns = LazyCell::new(|| {
            let strings = list_columns().into_iter().filter(|column| column.value_type == ValueType::String);
            strings.map(|column| column.id).collect::<Vec<_>>()
        });
        let group_count = self.footer.groups.len() as u32;
        let mut candidates = Bitmap::new_full(group_count);
        if self.footer.may_have_stale_tokens && !probe.is_client_id {
            return Ok(candidates);
        }
        let mut missing = MissingChunks::default();
        for (key, range) in probe.list_keys(&self.summary) {
            let Some(chunk) = missing.record(require_chunk(source, range))? else { continue };
            if self.footer.groups.last().is_some_and(|group| group.filter_slice.end as usize > chunk.len()) {
                return Err(report_malformed("identifier filter").into());
            }
            let find_group_block = |index: u32| {
                let slice = &self.footer.groups[index as usize].filter_slice;
                find_block(
                    &chunk[slice.start as usize..slice.end as usize],
                    self.summary.filter_chunk_count.into(),
                    key.hash,
                )
            };
            candidates.visit_ones(|index| {
                find_group_block(index).into_iter().for_each(|block| prefetch_elements(block))
            });
            let may_be_inside_token = |index: u32, fragment| {
                let group = self.get_group(index as usize, source);
                !(key.is_part && group.get_statistics().key_level >= KeyLevel::Parts)
                    && columns.iter().any(|&column| group.may_contain_fragment(column, fragment))
            };
            let may_be_split = |index: u32| {
                let group = self.get_group(index as usize, source);
                columns.iter().any(|&column| group.may_have_split_fragments(column))
            };
            candidates.retain(|index| {
                find_group_block(index).is_some_and(|block| may_contain(block, key.hash))
                    || self.footer.groups[index as usize].statistics.key_level < probe.key_level
                    || probe.has_fragment && !self.footer.lacks_split_fragments && may_be_split(index)
                    || key.fragment.as_ref().is_some_and(|fragment| may_be_inside_token(index, fragment))
            });
        }
        missing.into_result().map(|()| candidates)
    }

    /// Calls `read` on each of `groups`, and fails with the chunks that any of the calls lacks.
    fn read_groups<'a>(
        &'a self,
        source: &'a dyn ChunkSource,
        groups: impl IntoIterator<Item = usize>,
        mut read: impl FnMut(RowGroup<'a>) -> ReadResult<()>,
    ) -> ReadResult<()> {
        let mut missing = MissingChunks::default();
        for index in groups {
            missing.record(read(self.get_group(index, source)))?;
        }
        missing.into_result()
    }

    pub fn find_row_range(&self, source: &dyn ChunkSource, time_range: TimeRange) -> ReadResult<Range<u32>> {
        let groups = self.find_groups(time_range);
        if groups.is_empty() {
            let row =
                self.footer.groups.get(groups.start).map_or(self.summary.row_count, |group| group.first_row);
            return Ok(row..row);
        }
        let mut rows: Option<Range<u32>> = None;
        self.read_groups(source, [groups.start, groups.end - 1], |group| {
            let Range { start, end } = group.find_row_range(time_range)?;
            rows.get_or_insert(group.get_first_row() + start..0).end = group.get_first_row() + end;
            Ok(())
        })?;
        Ok(rows.unwrap_or_default())
    }

    pub fn find_row(
        &self,
        source: &dyn ChunkSource,
        timestamp: Timestamp,
        sequence: SequenceNumber,
    ) -> ReadResult<Option<u32>> {
        // An id or a log record of release 0.1.0 has nanoseconds at any time.
        let converted_time = convert_from_nanoseconds(timestamp.into());
        match self.find_row_at(source, timestamp, sequence)? {
            None if converted_time != timestamp => self.find_row_at(source, converted_time, sequence),
            row => Ok(row),
        }
    }

    fn find_row_at(
        &self,
        source: &dyn ChunkSource,
        timestamp: Timestamp,
        sequence: SequenceNumber,
    ) -> ReadResult<Option<u32>> {
        // Nanoseconds of version 1 that are converted to one millisecond are not ordered by sequence number.
        let may_be_unordered = !TimeRange::LINEAR.contains(timestamp)
            && i64::try_from(convert_to_nanoseconds(timestamp)).is_ok();
        let mut found = None;
        self.read_groups(
            source,
            self.find_groups(TimeRange { start: timestamp, end: timestamp }),
            |group| {
                group.require_system_sections(&[SystemSection::Timestamps, SystemSection::Sequences])?;
                let (timestamps, sequences) = (group.read_timestamps()?, group.read_sequences()?);
                let get_key = |row| (timestamps.get_i64(row), SequenceNumber(sequences.get_i64(row) as u64));
                let row = find_partition_point(0..group.get_row_count(), |row| {
                    get_key(row) < (timestamp, sequence)
                });
                if row < group.get_row_count() && get_key(row) == (timestamp, sequence) {
                    found = Some(group.get_first_row() + row);
                } else if may_be_unordered
                    && let Some(row) =
                        (0..group.get_row_count()).find(|&row| get_key(row) == (timestamp, sequence))
                {
                    found = Some(group.get_first_row() + row);
                }
                Ok(())
            },
        )?;
        Ok(found)
    }

    /// Every row with `client_id`, ascending, deleted or not. Needs two rounds, or one after the chunks of
    /// [`FilterProbe::from_client_id`].
    pub fn find_rows_by_client_id(&self, source: &dyn ChunkSource, client_id: &str) -> ReadResult<Vec<u32>> {
        let mut rows = Vec::new();
        if self.summary.client_id_count > 0 {
            let candidates = self.find_candidate_groups(source, &FilterProbe::from_client_id(client_id))?;
            self.read_groups(source, candidates.iter().map(|index| index as usize), |group| {
                if let Some(client_ids) = group.read_client_ids()? {
                    client_ids
                        .select_exact(None, client_id)
                        .find_all_rows()
                        .visit_ones(|row| rows.push(group.get_first_row() + row));
                }
                Ok(())
            })?;
        }
        Ok(rows)
    }

    /// The [`crate::hash_client_id`] of every client id, in no order. Reads 8 bytes per id.
    pub fn read_client_id_hashes(&self, source: &dyn ChunkSource) -> ReadResult<Vec<u64>> {
        self.read_group_id_hashes(source, 0..self.get_group_count())
    }

    /// [`Self::read_client_id_hashes`] of `groups` only.
    pub fn read_group_id_hashes(
        &self,
        source: &dyn ChunkSource,
        groups: Range<usize>,
    ) -> ReadResult<Vec<u64>> {
        let mut hashes = Vec::new();
        self.read_groups(source, groups, |group| {
            let section = group.read_system_section(SystemSection::ClientIdHashes)?;
            if !section.is_absent() {
                section.open_reader()?.read_array()?.visit_range(0..u32::MAX, |hash| hashes.push(hash));
            }
            Ok(())
        })?;
        Ok(hashes)
    }
}
