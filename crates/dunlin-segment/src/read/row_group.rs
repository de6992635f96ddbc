//! Access to the sections and columns of one row group.

use std::ops::Range;
use std::sync::OnceLock;

use dunlin_core::{Result, TimeRange};

use super::{ColumnId, SegmentReader, require_chunk};
use crate::column::{PartSketch, write_integers};
use crate::filter::get_filter_chunk;
use crate::footer::{ColumnLocation, GroupEntry, GroupStatistics, SectionLocation, SystemSection};
use crate::section::{Section, SectionWriter, report_malformed};
use crate::shapes::Shapes;
use crate::{
    ChunkSource, ColumnInfo, CountedValue, MinuteCounts, NumberColumn, Postings, ReadError, ReadResult,
    Selection, StringColumn, TokenMatcher, ValueIndex, ValueType,
};

const TRAILER_BYTES: usize = 48;
const DICTIONARY_PREFETCH_BYTES: usize = 256;

#[allow(clippy::large_enum_variant)]
pub(crate) enum Column<'a> {
    Numbers(NumberColumn<'a>),
    Strings(StringColumn<'a>),
}

impl<'a> Column<'a> {
    #[inline(always)]
    pub fn get_value_index(&self) -> &ValueIndex<'a> {
        match self {
            Self::Numbers(numbers) => numbers.get_value_index(),
            Self::Strings(strings) => strings.get_value_index(),
        }
    }
}

/// Rows here are numbered from 0 within the group. Every read needs one round at most, except that a phrase
/// in text of format version 1 with escape sequences may need two.
#[derive(Clone, Copy)]
pub struct RowGroup<'a> {
    pub(crate) reader: &'a SegmentReader,
    pub(crate) entry: &'a GroupEntry,
    pub(super) source: &'a dyn ChunkSource,
}

impl<'a> RowGroup<'a> {
    /// The segment row of this group's row 0.
    #[inline]
    pub fn get_first_row(&self) -> u32 {
        self.entry.first_row
    }

    #[inline]
    pub fn get_row_count(&self) -> u32 {
        self.entry.statistics.row_count
    }

    #[inline]
    pub fn get_time_range(&self) -> TimeRange {
        self.entry.statistics.time_range
    }

    pub(crate) fn get_statistics(&self) -> GroupStatistics {
        self.entry.statistics
    }

    pub(crate) fn get_column_locations(&self) -> &'a [ColumnLocation] {
        &self.reader.footer.column_locations[self.entry.columns.clone()]
    }

    #[inline]
    pub(crate) fn read_section(&self, location: SectionLocation) -> ReadResult<Section<'a>> {
        if location.length == 0 {
            return Ok(Section::default());
        }
        Ok(Section::locate(
            self.read_chunk(location.chunk)?,
            location.offset as usize,
            location.length as usize,
        )?)
    }

    #[inline]
    fn read_chunk(&self, index: u32) -> ReadResult<&'a [u8]> {
        match self.reader.footer.chunks.get(index as usize) {
            Some(&range) => require_chunk(self.source, range),
            None => Ok(&self.reader.footer_chunk),
        }
    }

    pub(super) fn read_system_section(&self, section: SystemSection) -> ReadResult<Section<'a>> {
        self.read_section(self.entry.system_sections[section as usize])
    }

    /// Fails with all the chunks of `locations` that the source lacks.
    fn require_sections(&self, locations: impl IntoIterator<Item = SectionLocation>) -> ReadResult<()> {
        let chunks = &self.reader.footer.chunks;
        if chunks.is_empty() {
            return Ok(());
        }
        let ranges = locations
            .into_iter()
            .filter(|location| location.length > 0)
            .filter_map(|location| chunks.get(location.chunk as usize));
        let mut previous = None;
        let ranges = ranges.copied().filter(|&range| previous.replace(range) != Some(range));
        let mut missing: Vec<_> = ranges.filter(|&range| self.source.get_chunk(range).is_none()).collect();
        missing.sort_unstable();
        missing.dedup();
        if missing.is_empty() { Ok(()) } else { Err(ReadError::NeedChunks(missing)) }
    }

    pub(crate) fn require_system_sections(&self, sections: &[SystemSection]) -> ReadResult<()> {
        self.require_sections(sections.iter().map(|&section| self.entry.system_sections[section as usize]))
    }

    fn list_all_sections(&self) -> impl Iterator<Item = SectionLocation> + use<'a> {
        let column_sections = self.get_column_locations().iter().flat_map(|location| location.sections);
        self.entry.system_sections.into_iter().chain(column_sections)
    }

    pub(crate) fn require_all_sections(&self) -> ReadResult<()> {
        self.require_sections(self.list_all_sections())
    }

    /// Fails with the missing chunks of the timestamps, the shapes, and the values at the selected paths.
    pub(crate) fn require_value_sections(&self, is_selected: impl Fn(&str) -> bool) -> ReadResult<()> {
        let system_sections = [SystemSection::Timestamps, SystemSection::Shapes]
            .map(|section| self.entry.system_sections[section as usize]);
        let columns = self.get_column_locations().iter();
        let columns =
            columns.filter(|location| is_selected(self.reader.get_column_info(location.column).path));
        let column_sections = columns.flat_map(|location| [location.sections[0], location.sections[1]]);
        self.require_sections(system_sections.into_iter().chain(column_sections))
    }

    /// The offset of the first chunk that holds a section of this group.
    pub(crate) fn get_first_offset(&self) -> u64 {
        let sections = self.list_all_sections().filter(|location| location.length > 0);
        let chunks = sections.filter_map(|location| self.reader.footer.chunks.get(location.chunk as usize));
        chunks.map(|chunk| chunk.offset).min().unwrap_or_default()
    }

    /// Fails with the missing chunks that fetching any row of this group needs, for speculative reads.
    pub fn require_fetch_chunks(&self) -> ReadResult<()> {
        self.require_sections(self.list_fetch_sections())
    }

    /// The system sections up to the client ids, then the main section and the variables of each column.
    pub(super) fn list_fetch_sections(&self) -> impl Iterator<Item = SectionLocation> + use<'a> {
        let system_sections =
            self.entry.system_sections[..=SystemSection::ClientIds as usize].iter().copied();
        system_sections.chain(
            self.get_column_locations()
                .iter()
                .flat_map(|location| [location.sections[0], location.sections[1]]),
        )
    }

    /// The group's whole identifier filter, or nothing if the segment has none.
    pub(crate) fn read_filter(&self) -> ReadResult<Vec<u8>> {
        let summary = &self.reader.summary;
        let slice = self.entry.filter_slice.start as usize..self.entry.filter_slice.end as usize;
        let slices = (0..summary.filter_chunk_count).map(|partition| {
            let chunk = require_chunk(self.source, get_filter_chunk(summary, partition.into()))?;
            Ok(chunk.get(slice.clone()).ok_or_else(|| report_malformed("identifier filter"))?)
        });
        Ok(slices.collect::<ReadResult<Vec<_>>>()?.concat())
    }

    pub(crate) fn get_minute_count_bytes(&self) -> &'a [u8] {
        let Range { start, end } = self.entry.minute_counts;
        &self.reader.footer_chunk[start as usize..end as usize]
    }

    /// `None` if the group has none. Reads no chunk.
    pub fn read_minute_counts(&self) -> Result<Option<MinuteCounts<'a>>> {
        let bytes = self.get_minute_count_bytes();
        (!bytes.is_empty()).then(|| MinuteCounts::read(bytes, self.get_time_range())).transpose()
    }

    /// Calls `visit` with each value of `column` and its count in each minute. Returns whether `counts`, which are this
    /// group's, have that column.
    pub fn visit_counted_values(
        &self,
        counts: &MinuteCounts<'a>,
        column: ColumnInfo<'_>,
        visit: impl FnMut(CountedValue<'a>, &[u32]),
    ) -> Result<bool> {
        self.find_position(column.id)
            .map_or(Ok(false), |position| counts.visit_values((position, column.value_type), visit))
    }

    /// Reads no chunk if `time_range` covers or misses the group.
    pub fn find_row_range(&self, time_range: TimeRange) -> ReadResult<Range<u32>> {
        if time_range.covers(self.get_time_range()) {
            return Ok(0..self.get_row_count());
        }
        if !time_range.overlaps(self.get_time_range()) {
            return Ok(0..0);
        }
        let timestamps = self.read_timestamps()?;
        let start = timestamps.count_values_below(time_range.start);
        let end = time_range
            .end
            .checked_add(1)
            .map_or(self.get_row_count(), |bound| timestamps.count_values_below(bound));
        Ok(start.min(self.get_row_count())..end.max(start).min(self.get_row_count()))
    }

    pub(crate) fn read_integers(&self, section: SystemSection) -> ReadResult<NumberColumn<'a>> {
        Ok(self.open_integers(section, self.read_system_section(section)?)?)
    }

    pub(super) fn open_integers(
        &self,
        kind: SystemSection,
        section: Section<'a>,
    ) -> Result<NumberColumn<'a>> {
        let mut column = NumberColumn::read(section, ValueType::Integer, self.get_row_count())?;
        if let (SystemSection::Timestamps, Some(converted)) = (kind, &self.entry.converted_timestamps) {
            let bytes = converted.get_or_init(|| {
                let convert_time = |row| dunlin_core::convert_from_nanoseconds(column.get_i64(row).into());
                let mut output = SectionWriter::default();
                write_integers((0..self.get_row_count()).map(convert_time), true, &mut output);
                output.data
            });
            column = NumberColumn::read(
                Section::locate(bytes, 0, bytes.len())?,
                ValueType::Integer,
                self.get_row_count(),
            )?;
        }
        if column.get_value_index().is_dense() { Ok(column) } else { Err(report_malformed("system column")) }
    }

    /// Dense, ascending, of type Integer.
    pub fn read_timestamps(&self) -> ReadResult<NumberColumn<'a>> {
        self.read_integers(SystemSection::Timestamps)
    }

    pub fn read_sequences(&self) -> ReadResult<NumberColumn<'a>> {
        self.read_integers(SystemSection::Sequences)
    }

    pub fn read_versions(&self) -> ReadResult<NumberColumn<'a>> {
        self.read_integers(SystemSection::Versions)
    }

    pub(crate) fn read_shapes(&self) -> ReadResult<Shapes<'a>> {
        Ok(Shapes::read(self.read_system_section(SystemSection::Shapes)?, self.get_row_count())?)
    }

    pub fn read_client_ids(&self) -> ReadResult<Option<StringColumn<'a>>> {
        Ok(self.open_client_ids(self.read_system_section(SystemSection::ClientIds)?)?)
    }

    /// The name of each row's index. `None` unless this is the group of a [`crate::CombinedSegment`].
    pub fn read_index_names(&self) -> ReadResult<Option<StringColumn<'a>>> {
        if self.reader.has_index_names { self.read_client_ids() } else { Ok(None) }
    }

    pub(super) fn open_client_ids(&self, section: Section<'a>) -> Result<Option<StringColumn<'a>>> {
        (!section.is_absent()).then(|| self.open_strings(section, Section::default())).transpose()
    }

    /// The index of `column` in [`Self::get_column_locations`].
    #[inline]
    pub(super) fn find_position(&self, column: ColumnId) -> Option<usize> {
        let locations = self.get_column_locations();
        match locations.get(column.0 as usize) {
            Some(location) if location.column == column.0 => Some(column.0 as usize),
            _ => locations.binary_search_by_key(&column.0, |location| location.column).ok(),
        }
    }

    /// `position` is below `get_column_locations().len()`, here and in the next methods.
    fn find_part_sketch(&self, position: usize) -> Option<&'a OnceLock<PartSketch>> {
        self.reader.footer.find_part_sketch(self.entry.columns.start + position)
    }

    /// Reads the column only if its sketch is not yet known.
    pub(crate) fn compute_part_sketch(&self, position: usize) -> ReadResult<PartSketch> {
        if let Some(sketch) = self.find_part_sketch(position).and_then(OnceLock::get) {
            return Ok(sketch.clone());
        }
        let strings = self.read_strings(ColumnId(self.get_column_locations()[position].column))?;
        Ok(strings.map(|strings| PartSketch::from_column(&strings, |_| {})).unwrap_or_default())
    }

    /// As [`Self::compute_part_sketch`], and keeps the result in the footer. `None` if that keeps none.
    fn read_part_sketch(&self, position: usize) -> ReadResult<Option<&'a PartSketch>> {
        let Some(sketch) = self.find_part_sketch(position) else { return Ok(None) };
        if sketch.get().is_none() {
            _ = sketch.set(self.compute_part_sketch(position)?);
        }
        Ok(sketch.get())
    }

    /// [`PartSketch::may_contain`] for the string `column`, and true if its sketch is not yet known. Reads no chunk.
    pub(super) fn may_contain_fragment(&self, column: ColumnId, fragment: &PartSketch) -> bool {
        self.find_position(column).is_some_and(|position| {
            let sketch = self.find_part_sketch(position);
            sketch.and_then(OnceLock::get).is_none_or(|sketch| sketch.may_contain(fragment))
        })
    }

    /// [`PartSketch::is_saturated`] for the string `column`, and true if its sketch is not yet known. Reads no chunk.
    pub(super) fn may_have_split_fragments(&self, column: ColumnId) -> bool {
        !self.reader.footer.lacks_split_fragments
            && self.find_position(column).is_some_and(|position| {
                self.find_part_sketch(position).and_then(OnceLock::get).is_none_or(PartSketch::is_saturated)
            })
    }

    /// The string `column`, if a fragment may lie across the split of one of its words. [`Self::select_phrase`] does not find those.
    pub fn read_split_strings(&self, column: ColumnId) -> ReadResult<Option<StringColumn<'a>>> {
        if !self.may_have_split_fragments(column) {
            return Ok(None);
        }
        Ok(self.read_strings(column)?.filter(StringColumn::may_have_split_fragments))
    }

    fn find_column(&self, column: ColumnId) -> Option<(&'a ColumnLocation, ValueType)> {
        let location = &self.get_column_locations()[self.find_position(column)?];
        Some((location, self.reader.footer.columns[column.0 as usize].value_type))
    }

    /// Reads no chunk.
    pub fn has_column(&self, column: ColumnId) -> bool {
        self.find_column(column).is_some()
    }

    /// Whether the column takes over two bytes per row and has too many distinct codes for postings. Reads no chunk.
    pub fn has_many_codes(&self, column: ColumnId) -> bool {
        self.find_column(column).is_some_and(|(location, _)| {
            let [main, _, postings] = location.sections;
            postings.length == 0 && main.length > 2 * self.get_row_count()
        })
    }

    /// The stored size of `column` without its postings. Reads no chunk.
    pub fn count_column_bytes(&self, column: ColumnId) -> u64 {
        let sections = self.find_column(column).map_or(&[][..], |(location, _)| &location.sections[..2]);
        sections.iter().map(|section| u64::from(section.length)).sum()
    }

    /// Whether the column is text with variables, whose strings may all differ. Reads no chunk.
    pub fn has_variables(&self, column: ColumnId) -> bool {
        self.find_column(column).is_some_and(|(location, _)| location.sections[1].length > 0)
    }

    pub(crate) fn may_have_stale_tokens(&self) -> bool {
        self.reader.footer.may_have_stale_tokens
    }

    #[inline]
    fn open_strings(&self, main: Section<'a>, variables: Section<'a>) -> Result<StringColumn<'a>> {
        StringColumn::read(main, variables, self.get_row_count(), self.may_have_stale_tokens())
    }

    fn read_string_sections(&self, [main, variables]: [SectionLocation; 2]) -> ReadResult<StringColumn<'a>> {
        match (self.read_section(main), self.read_section(variables)) {
            (Err(ReadError::NeedChunks(mut ranges)), Err(ReadError::NeedChunks(more))) => {
                ranges.extend(more.into_iter().filter(|_| main.chunk != variables.chunk));
                Err(ReadError::NeedChunks(ranges))
            }
            (main, variables) => Ok(self.open_strings(main?, variables?)?),
        }
    }

    /// `position` is below `get_column_locations().len()`.
    pub(crate) fn read_column_at(&self, position: usize) -> ReadResult<Column<'a>> {
        let [main, variables, _] = self.get_column_locations()[position].sections;
        Ok(self.open_column_at(position, [self.read_section(main)?, self.read_section(variables)?])?)
    }

    #[inline]
    pub(super) fn open_column_at(
        &self,
        position: usize,
        [main, variables]: [Section<'a>; 2],
    ) -> Result<Column<'a>> {
        match self.reader.footer.columns[self.get_column_locations()[position].column as usize].value_type {
            ValueType::String => self.open_strings(main, variables).map(Column::Strings),
            value_type => NumberColumn::read(main, value_type, self.get_row_count()).map(Column::Numbers),
        }
    }

    /// For every type but String. `None` if the group has no such values.
    pub fn read_numbers(&self, column: ColumnId) -> ReadResult<Option<NumberColumn<'a>>> {
        match self.find_column(column) {
            None | Some((_, ValueType::String)) => Ok(None),
            Some((location, value_type)) => Ok(Some(NumberColumn::read(
                self.read_section(location.sections[0])?,
                value_type,
                self.get_row_count(),
            )?)),
        }
    }

    pub fn read_strings(&self, column: ColumnId) -> ReadResult<Option<StringColumn<'a>>> {
        let Some((location, ValueType::String)) = self.find_column(column) else { return Ok(None) };
        self.read_string_sections([location.sections[0], location.sections[1]]).map(Some)
    }

    /// As [`Self::read_strings`], but text has only its tokens without a digit.
    pub(crate) fn read_strings_without_variables(
        &self,
        column: ColumnId,
    ) -> ReadResult<Option<StringColumn<'a>>> {
        let Some((location, ValueType::String)) = self.find_column(column) else { return Ok(None) };
        self.read_string_sections([location.sections[0], SectionLocation::default()]).map(Some)
    }

    /// `None` if the group has none for `column`. They can be read in the same round as the column.
    pub fn read_postings(&self, column: ColumnId) -> ReadResult<Option<Postings<'a>>> {
        let Some((location, _)) = self.find_column(column) else { return Ok(None) };
        Ok(Postings::read(self.read_section(location.sections[2])?)?)
    }

    /// Every value. `None` if the group has none.
    pub fn select_all(&self, column: ColumnId) -> ReadResult<Option<Selection<'a>>> {
        let Some((location, _)) = self.find_column(column) else { return Ok(None) };
        let mut reader = self.read_section(location.sections[0])?.open_reader()?;
        Ok(Some(Selection::create_full(ValueIndex::read(&mut reader, self.get_row_count())?)))
    }

    /// [`StringColumn::select_phrase`], which may need fewer chunks than [`Self::read_strings`]. A phrase never
    /// spans two array values.
    pub fn select_phrase(
        &self,
        column: ColumnId,
        postings: Option<Postings<'a>>,
        phrase: &[TokenMatcher<'_>],
    ) -> ReadResult<Option<Selection<'a>>> {
        let Some((location, ValueType::String)) = self.find_column(column) else { return Ok(None) };
        let [main, variables, _] = location.sections;
        let narrowed_phrase: Vec<_>;
        let mut phrase = phrase;
        if phrase.iter().any(|matcher| matches!(matcher, TokenMatcher::Fragment(_)))
            && let Some(position) = self.find_position(column)
            && let Some(sketch) = self.read_part_sketch(position)?
        {
            narrowed_phrase = phrase.iter().map(|matcher| matcher.narrow_fragment(sketch)).collect();
            phrase = &narrowed_phrase;
        }
        let variables = if phrase.iter().any(TokenMatcher::may_match_variable) {
            variables
        } else {
            SectionLocation::default()
        };
        let mut strings = self.read_string_sections([main, variables])?;
        if strings.has_stale_tokens() {
            strings = self.read_string_sections([main, location.sections[1]])?;
        }
        Ok(Some(strings.select_phrase(postings, phrase)))
    }

    /// Prefetches the bytes that are read first when `column` is opened, or with `None` the timestamps.
    pub fn prefetch_column(&self, column: Option<ColumnId>, includes_postings: bool) {
        let prefetch_tail =
            |location, length| self.read_section(location).map(|section| section.prefetch_tail(length));
        let Some(column) = column else {
            _ = prefetch_tail(
                self.entry.system_sections[SystemSection::Timestamps as usize],
                DICTIONARY_PREFETCH_BYTES + TRAILER_BYTES,
            );
            return;
        };
        let Some((location, value_type)) = self.find_column(column) else { return };
        // A dictionary ends its section, as do the tables of the postings.
        let length = if value_type == ValueType::String { DICTIONARY_PREFETCH_BYTES } else { TRAILER_BYTES };
        _ = prefetch_tail(location.sections[0], length);
        if includes_postings {
            _ = prefetch_tail(location.sections[2], DICTIONARY_PREFETCH_BYTES);
        }
    }
}
