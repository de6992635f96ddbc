//! The footer: the chunk table, the column names, and where each row group's sections are.
//!
//! Invariant: after [`Footer::decode`], every chunk index and column id is in range, groups are ascending in
//! time, and their rows add up to the summary's count.

use std::ops::Range;
use std::sync::{LazyLock, OnceLock};

use dunlin_core::{ChunkRange, Result, SegmentSummary, TimeRange, format_error};

use crate::ValueType;
use crate::chunk::CHECKSUM_BYTES;
use crate::column::PartSketch;
use crate::filter::{KeyLevel, MAX_PARTITION_COUNT};
use crate::section::{VarintReader, report_malformed, write_varint};

const MAGIC: [u8; 4] = *b"DLSG";
const FORMAT_VERSION: u16 = 5;
/// After the body: its length, the version, `MAGIC` and the checksum.
const TRAILER_BYTES: usize = 4 + 2 + MAGIC.len() + CHECKSUM_BYTES;
/// Flags in a column's type code.
const HAS_ONLY_DATES: u32 = 8;
const HAS_ONLY_SHORT_NUMBERS: u32 = 16;
/// A path omits the prefix that it shares with the preceding path, but stores at least one byte in this many. The
/// footer's length therefore bounds its decoded size.
const MAX_PATH_EXPANSION: usize = 32;

/// A group of an older format with more columns gets no part sketches, which would double its footer's memory.
const MAX_UNSTORED_SKETCH_COUNT: usize = 2_048;

/// Rows within a group are numbered with 16 bits.
pub(crate) const MAX_GROUP_ROWS: u32 = 1 << 16;

/// The sections that a group has besides its columns, in stored order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SystemSection {
    Timestamps,
    Sequences,
    Epochs,
    Versions,
    Shapes,
    /// Empty if no row has a client id, as is the next.
    ClientIds,
    ClientIdHashes,
}

pub(crate) const SYSTEM_SECTION_COUNT: usize = 7;
pub(crate) const COLUMN_SECTION_COUNT: usize = 3;

/// An absent section has length 0.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SectionLocation {
    pub chunk: u32,
    pub offset: u32,
    pub length: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ColumnLocation {
    pub column: u32,
    /// The main section, the variables and the postings.
    pub sections: [SectionLocation; COLUMN_SECTION_COUNT],
}

/// What a group keeps when a merge copies it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupStatistics {
    pub row_count: u32,
    pub time_range: TimeRange,
    /// An estimate once the group has been merged. It only guides the size of merged groups.
    pub source_bytes: u64,
    pub client_id_count: u32,
    pub key_level: KeyLevel,
}

impl GroupStatistics {
    pub fn get_bytes_per_row(&self) -> u64 {
        self.source_bytes.div_ceil(self.row_count.into())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct GroupEntry {
    pub first_row: u32,
    pub statistics: GroupStatistics,
    /// The group's bytes within each filter chunk.
    pub filter_slice: Range<u32>,
    /// In the footer's chunk. Set only by decoding.
    pub minute_counts: Range<u32>,
    pub system_sections: [SectionLocation; SYSTEM_SECTION_COUNT],
    /// Indexes in `Footer::column_locations`, where they are ascending by column id.
    pub columns: Range<usize>,
    /// For a group of version 1 with nanoseconds that are no longer a `Timestamp`: its section of timestamps, converted.
    pub converted_timestamps: Option<Box<OnceLock<Vec<u8>>>>,
}

#[derive(Clone, Debug)]
pub(crate) struct ColumnName {
    /// In `Footer::paths`.
    pub path: Range<usize>,
    pub value_type: ValueType,
    pub has_only_dates: bool,
    pub has_only_short_numbers: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Footer {
    /// The chunks that hold sections. Sections in the footer's own chunk have the index `chunks.len()`.
    pub chunks: Vec<ChunkRange>,
    pub paths: String,
    /// Ascending by (path, type).
    pub columns: Vec<ColumnName>,
    pub groups: Vec<GroupEntry>,
    pub column_locations: Vec<ColumnLocation>,
    /// Whether the footer stores the sketch of every string column, as from format version 4 with an identifier filter.
    pub stores_part_sketches: bool,
    /// Every sketch is stored, and none is saturated.
    pub lacks_split_fragments: bool,
    /// Ascending by index in `column_locations`. Stored sketches that are empty are omitted. In an older footer, each
    /// is set by the first search for a fragment in its column.
    pub part_sketches: Vec<(usize, OnceLock<PartSketch>)>,
    /// Format version 1 tokenized escape sequences as text, in templates and in the identifier filter.
    pub may_have_stale_tokens: bool,
    /// True before format version 4. See [`crate::has_day_suffix`].
    pub counts_day_suffixes_as_dates: bool,
    pub format_version: u16,
}

impl SectionLocation {
    fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, self.length.into());
        if self.length > 0 {
            write_varint(output, self.chunk.into());
            write_varint(output, self.offset.into());
        }
    }

    fn decode(reader: &mut VarintReader<'_>, chunk_count: usize) -> Result<Self> {
        let length = reader.read_u32()?;
        let (chunk, offset) = if length == 0 { (0, 0) } else { (reader.read_u32()?, reader.read_u32()?) };
        if chunk as usize > chunk_count {
            Err(report_malformed("chunk index"))
        } else {
            Ok(Self { chunk, offset, length })
        }
    }
}

/// Reads a count of items that each take at least one byte.
fn read_count(reader: &mut VarintReader<'_>) -> Result<usize> {
    Some(reader.read_u32()? as usize)
        .filter(|&count| count <= reader.0.len())
        .ok_or_else(|| report_malformed("footer"))
}

impl Footer {
    pub fn get_path(&self, column: &ColumnName) -> &str {
        self.paths.get(column.path.clone()).unwrap_or_default()
    }

    pub fn get_memory_size(&self) -> usize {
        let estimate_sketch_size = |entry @ (index, sketch): &(usize, OnceLock<PartSketch>)| {
            // A sketch that is computed later has at most 512 bytes, and is far smaller than its column.
            let future_size = (self.column_locations[*index].sections[0].length as usize / 32).min(512);
            size_of_val(entry) + sketch.get().map_or(future_size, |sketch| size_of_val(&*sketch.0))
        };
        size_of_val(&self.chunks[..])
            + self.paths.len()
            + size_of_val(&self.columns[..])
            + size_of_val(&self.groups[..])
            + size_of_val(&self.column_locations[..])
            + self.part_sketches.iter().map(estimate_sketch_size).sum::<usize>()
    }

    fn is_string_location(&self, index: usize) -> bool {
        self.columns[self.column_locations[index].column as usize].value_type == ValueType::String
    }

    /// The sketch of `column_locations[index]`, or `None` if the footer keeps none.
    pub fn find_part_sketch(&self, index: usize) -> Option<&OnceLock<PartSketch>> {
        static EMPTY_SKETCH: LazyLock<OnceLock<PartSketch>> = LazyLock::new(|| PartSketch::default().into());
        match self.part_sketches.binary_search_by_key(&index, |entry| entry.0) {
            Ok(position) => Some(&self.part_sketches[position].1),
            Err(_) => self.stores_part_sketches.then(|| &*EMPTY_SKETCH),
        }
    }

    fn decode_part_sketches(
        &self,
        reader: &mut VarintReader<'_>,
    ) -> Result<Vec<(usize, OnceLock<PartSketch>)>> {
        let groups = self.groups.iter().map(|group| group.columns.clone());
        let groups =
            groups.filter(|columns| self.stores_part_sketches || columns.len() <= MAX_UNSTORED_SKETCH_COUNT);
        let mut sketches = Vec::new();
        for index in groups.flatten().filter(|&index| self.is_string_location(index)) {
            if !self.stores_part_sketches {
                sketches.push((index, OnceLock::new()));
            } else if let pair_count @ 1.. = read_count(reader)? {
                let bytes =
                    reader.0.split_off(..2 * pair_count).ok_or_else(|| report_malformed("part sketch"))?;
                sketches.push((index, PartSketch(bytes.as_chunks().0.into()).into()));
            }
        }
        sketches.shrink_to_fit();
        Ok(sketches)
    }

    /// `minute_counts` has those of each group, or of none.
    pub fn encode(&self, minute_counts: &[Vec<u8>], output: &mut Vec<u8>) {
        let start = output.len();
        write_varint(output, self.chunks.len() as u64);
        self.chunks.iter().for_each(|chunk| write_varint(output, chunk.length.into()));
        write_varint(output, self.paths.len() as u64);
        write_varint(output, self.columns.len() as u64);
        let mut previous_path: &[u8] = &[];
        for column in &self.columns {
            let path = self.get_path(column).as_bytes();
            let common_length =
                path.iter().zip(previous_path).take_while(|(left, right)| left == right).count();
            let prefix_length = common_length.min(path.len() - path.len() / MAX_PATH_EXPANSION);
            write_varint(output, prefix_length as u64);
            write_varint(output, (path.len() - prefix_length) as u64);
            output.extend_from_slice(&path[prefix_length..]);
            previous_path = path;
            let date_flag = if column.has_only_dates { HAS_ONLY_DATES } else { 0 };
            let number_flag = if column.has_only_short_numbers { HAS_ONLY_SHORT_NUMBERS } else { 0 };
            output.push(column.value_type as u8 | (date_flag | number_flag) as u8);
        }
        write_varint(output, self.groups.len() as u64);
        write_varint(output, self.column_locations.len() as u64);
        for group in &self.groups {
            let GroupStatistics { row_count, time_range, source_bytes, client_id_count, key_level } =
                group.statistics;
            let (duration, filter_length) =
                (time_range.end.abs_diff(time_range.start), group.filter_slice.len() as u64);
            for value in [
                row_count.into(),
                time_range.start as u64,
                duration,
                source_bytes,
                client_id_count.into(),
                key_level as u64,
                filter_length,
            ] {
                write_varint(output, value);
            }
            group.system_sections.iter().for_each(|section| section.encode(output));
            write_varint(output, group.columns.len() as u64);
            let mut next_column = 0;
            for location in &self.column_locations[group.columns.clone()] {
                write_varint(output, (location.column - next_column).into());
                next_column = location.column + 1;
                location.sections.iter().for_each(|section| section.encode(output));
            }
        }
        let indexes = 0..if self.stores_part_sketches { self.column_locations.len() } else { 0 };
        for index in indexes.filter(|&index| self.is_string_location(index)) {
            let pairs = &self
                .find_part_sketch(index)
                .and_then(OnceLock::get)
                .expect("the writer sets every sketch")
                .0;
            write_varint(output, pairs.len() as u64);
            output.extend_from_slice(pairs.as_flattened());
        }
        for counts in minute_counts {
            write_varint(output, counts.len() as u64);
            output.extend_from_slice(counts);
        }
        output.extend(((output.len() - start) as u32).to_le_bytes());
        output.extend(FORMAT_VERSION.to_le_bytes());
        output.extend(MAGIC);
    }

    /// Returns the footer's body and format version, given its whole chunk.
    fn find_body<'a>(summary: &SegmentSummary, chunk: &'a [u8]) -> Result<(&'a [u8], u16)> {
        let trailer = chunk.split_last_chunk::<CHECKSUM_BYTES>().and_then(|(content, _)| {
            let (content, version) = content.strip_suffix(&MAGIC)?.split_last_chunk()?;
            Some((content, u16::from_le_bytes(*version)))
        });
        let (content, version) = trailer.ok_or_else(|| report_malformed("magic number"))?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(format_error!(
                Unsupported,
                "segment {} has format version {version}, but this release reads versions 1 to {FORMAT_VERSION}",
                summary.id
            ));
        }
        let body = content.split_last_chunk().and_then(|(content, length)| {
            content.get(content.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
        });
        Ok((body.ok_or_else(|| report_malformed("footer length"))?, version))
    }

    pub fn decode(summary: &SegmentSummary, chunk: &[u8]) -> Result<Self> {
        let (body, version) = Self::find_body(summary, chunk)?;
        let reader = &mut VarintReader(body);
        let mut footer = Self {
            may_have_stale_tokens: version == 1,
            counts_day_suffixes_as_dates: version < 4,
            format_version: version,
            ..Self::default()
        };
        let mut offset = 0;
        for _ in 0..read_count(reader)? {
            let length = reader.read_u32()?;
            footer.chunks.push(ChunkRange { offset, length });
            offset += u64::from(length);
        }
        footer.decode_columns(reader, version)?;
        let group_count = read_count(reader)?;
        footer.groups.reserve_exact(group_count);
        footer.column_locations.reserve_exact(read_count(reader)?);
        for _ in 0..group_count {
            footer.decode_group(reader, version)?;
        }
        if summary.filter_chunk_count > 0 {
            // The sketches of version 3, which end the body, do not show split words. They are computed again.
            footer.stores_part_sketches = version >= 4;
            footer.part_sketches = footer.decode_part_sketches(reader)?;
            let mut sketches = footer.part_sketches.iter().filter_map(|(_, sketch)| sketch.get());
            footer.lacks_split_fragments =
                footer.stores_part_sketches && !sketches.any(PartSketch::is_saturated);
        }
        let has_minute_counts = version >= 5 && !reader.0.is_empty();
        for group in footer.groups.iter_mut().filter(|_| has_minute_counts) {
            let length = read_count(reader)?;
            let start = chunk.len() - TRAILER_BYTES - reader.0.len();
            (group.minute_counts, reader.0) = (start as u32..(start + length) as u32, &reader.0[length..]);
        }
        let row_count = footer.groups.last().map_or(0, |group| group.first_row + group.statistics.row_count);
        let filter_bytes = u64::from(summary.filter_chunk_count) * u64::from(summary.filter_chunk_length);
        if row_count != summary.row_count
            || offset + filter_bytes != summary.footer.offset
            || chunk.len() != summary.footer.length as usize
            || summary.filter_chunk_count > 0
                && !MAX_PARTITION_COUNT.is_multiple_of(summary.filter_chunk_count.into())
        {
            return Err(format_error!(
                Corrupt,
                "footer of segment {} disagrees with its summary",
                summary.id
            ));
        }
        Ok(footer)
    }

    /// Format version 1 stores all paths whole, before the columns.
    fn decode_columns(&mut self, reader: &mut VarintReader<'_>, version: u16) -> Result<()> {
        let create_error = || report_malformed("field path");
        let path_bytes = reader.read_u32()? as usize;
        let mut paths = Vec::with_capacity(path_bytes.min(reader.0.len() * MAX_PATH_EXPANSION));
        if version == 1 {
            paths.extend_from_slice(reader.0.split_off(..path_bytes).ok_or_else(create_error)?);
        }
        let (column_count, mut path) = (read_count(reader)?, 0..0);
        self.columns.reserve_exact(column_count);
        for _ in 0..column_count {
            if version == 1 {
                path = path.end..path.end + reader.read_u32()? as usize;
            } else {
                let (prefix_length, suffix_length) = (reader.read_u32()? as usize, read_count(reader)?);
                if prefix_length > path.len().min((suffix_length + 1) * MAX_PATH_EXPANSION) {
                    return Err(create_error());
                }
                paths.extend_from_within(path.start..path.start + prefix_length);
                paths.extend_from_slice(reader.0.split_off(..suffix_length).unwrap_or_default());
                path = path.end..paths.len();
            }
            let type_code = reader.read_u32()?;
            let value_type = *ValueType::ALL
                .get((type_code & !(HAS_ONLY_DATES | HAS_ONLY_SHORT_NUMBERS)) as usize)
                .ok_or_else(|| report_malformed("value type"))?;
            let has_only_dates = type_code & HAS_ONLY_DATES != 0;
            let has_only_short_numbers = type_code & HAS_ONLY_SHORT_NUMBERS != 0;
            self.columns.push(ColumnName {
                path: path.clone(),
                value_type,
                has_only_dates,
                has_only_short_numbers,
            });
        }
        self.paths = String::from_utf8(paths).map_err(|_| create_error())?;
        Ok(())
    }

    fn decode_group(&mut self, reader: &mut VarintReader<'_>, version: u16) -> Result<()> {
        let (row_count, start) = (reader.read_u32()?, reader.read_u64()? as i64);
        let stored_times = [start, start.saturating_add_unsigned(reader.read_u64()?)];
        let convert_time =
            |time: i64| if version == 1 { dunlin_core::convert_from_nanoseconds(time.into()) } else { time };
        let [start, end] = stored_times.map(convert_time);
        let converted_timestamps = ([start, end] != stored_times).then(Box::default);
        let time_range = TimeRange { start, end };
        let source_bytes = reader.read_u64()?.min(1 << 40);
        let statistics = GroupStatistics {
            row_count,
            time_range,
            source_bytes,
            client_id_count: reader.read_u32()?.min(row_count),
            key_level: match if version >= 3 { reader.read_u32()? } else { 0 } {
                0 => KeyLevel::Identifiers,
                1 => KeyLevel::Parts,
                2 => KeyLevel::WordsAndNumbers,
                _ => return Err(report_malformed("filter key level")),
            },
        };
        let (first_row, filter_start, previous_end) =
            self.groups.last().map_or((0, 0, i64::MIN), |previous| {
                (
                    previous.first_row + previous.statistics.row_count,
                    previous.filter_slice.end,
                    previous.statistics.time_range.end,
                )
            });
        if !(1..=MAX_GROUP_ROWS).contains(&row_count)
            || first_row.checked_add(row_count).is_none()
            || start < previous_end
        {
            return Err(report_malformed("row group"));
        }
        let filter_slice = filter_start..filter_start.saturating_add(reader.read_u32()?);
        let mut system_sections = [SectionLocation::default(); SYSTEM_SECTION_COUNT];
        for section in &mut system_sections {
            *section = SectionLocation::decode(reader, self.chunks.len())?;
        }
        let (first_location, mut next_column) = (self.column_locations.len(), 0_u32);
        for _ in 0..read_count(reader)? {
            let column = next_column.saturating_add(reader.read_u32()?);
            if column as usize >= self.columns.len() {
                return Err(report_malformed("column id"));
            }
            next_column = column + 1;
            let sections = [
                SectionLocation::decode(reader, self.chunks.len())?,
                SectionLocation::decode(reader, self.chunks.len())?,
                SectionLocation::decode(reader, self.chunks.len())?,
            ];
            self.column_locations.push(ColumnLocation { column, sections });
        }
        let columns = first_location..self.column_locations.len();
        self.groups.push(GroupEntry {
            first_row,
            statistics,
            filter_slice,
            minute_counts: 0..0,
            system_sections,
            columns,
            converted_timestamps,
        });
        Ok(())
    }
}
