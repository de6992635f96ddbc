//! Holds one row group while it is built or merged, and encodes it.

use std::ops::Range;

use dunlin_core::{SequenceNumber, TimeRange, Timestamp};
use dunlin_schema::Mapping;
use xxhash_rust::xxh3::xxh3_64;

use crate::analyzer::convert_to_str;
use crate::column::{ColumnBuilder, EncodeOptions, PartSketch, StringColumn, write_integers};
use crate::filter::{KeyLevel, build_filter, hash_part};
use crate::footer::{COLUMN_SECTION_COUNT, GroupStatistics, SYSTEM_SECTION_COUNT};
use crate::interner::{Interner, StringList};
use crate::minute_counts::MinuteCountsBuilder;
use crate::section::{Section, SectionWriter};
use crate::shapes::ShapesBuilder;
use crate::{NovelRows, ValueType};

/// The values of a row's system columns, as they are stored.
#[derive(Clone, Copy, Default)]
pub(super) struct RowHeader {
    pub timestamp: Timestamp,
    pub sequence: i64,
    pub epoch: i64,
    pub version: i64,
}

pub(super) struct EncodedColumn {
    /// An id in `EncodedGroup::paths`.
    pub path: u32,
    pub value_type: ValueType,
    pub has_only_dates: bool,
    pub has_only_short_numbers: bool,
    pub sections: [Range<usize>; COLUMN_SECTION_COUNT],
    /// Meaningful for a string column of a segment with an identifier filter.
    pub part_sketch: PartSketch,
}

/// A finished group. It refers to nothing outside itself, so any segment can hold it.
pub(super) struct EncodedGroup {
    pub statistics: GroupStatistics,
    pub min_sequence: SequenceNumber,
    pub max_sequence: SequenceNumber,
    /// The bytes of all sections.
    pub bytes: Vec<u8>,
    pub system_sections: [Range<usize>; SYSTEM_SECTION_COUNT],
    pub paths: StringList,
    /// Ascending by (path, type).
    pub columns: Vec<EncodedColumn>,
    pub filter: Vec<u8>,
    /// Empty if the group has none.
    pub minute_counts: Vec<u8>,
}

/// The sketch of the string column at `sections` of `bytes`. Appends the filter keys of its parts to `hashes`.
fn build_part_sketch(
    bytes: &[u8],
    sections: &[Range<usize>],
    row_count: u32,
    hashes: &mut Vec<u64>,
) -> PartSketch {
    let locate_section = |range: &Range<usize>| match range.len() {
        0 => Ok(Section::default()),
        length => Section::locate(bytes, range.start, length),
    };
    let read_column =
        || StringColumn::read(locate_section(&sections[0])?, locate_section(&sections[1])?, row_count, false);
    let column = read_column().expect("a column that was just encoded is well formed");
    PartSketch::from_column(&column, |part| hashes.extend(hash_part(part)))
}

const NO_COLUMN: u32 = u32::MAX;

pub(super) struct GroupBuilder {
    pub headers: Vec<RowHeader>,
    pub source_bytes: u64,
    pub client_ids: ColumnBuilder,
    pub shapes: ShapesBuilder,
    pub columns: Vec<ColumnBuilder>,
    paths: Interner,
    /// By path id and value type, an index in `columns`.
    path_columns: Vec<[u32; ValueType::ALL.len()]>,
    row_count: usize,
}

impl GroupBuilder {
    /// The group will have `row_count` rows, at least one.
    pub fn new(row_count: usize) -> Self {
        Self {
            headers: Vec::with_capacity(row_count),
            source_bytes: 0,
            client_ids: ColumnBuilder::new(ValueType::String, 0),
            shapes: ShapesBuilder::new(row_count),
            columns: Vec::with_capacity(32),
            paths: Interner::create_for_keys(),
            path_columns: Vec::with_capacity(32),
            row_count,
        }
    }

    pub fn intern_path(&mut self, path: &[u8]) -> u32 {
        let id = self.paths.intern(path);
        self.path_columns.resize(self.paths.len() as usize, [NO_COLUMN; _]);
        id
    }

    /// In bytes. A path is copied into the writer's keys and into the footer, and buffers grow by doubling.
    #[inline]
    pub fn estimate_field_memory(&self) -> usize {
        self.columns.len() * 448 + self.path_columns.len() * 64 + self.paths.strings.bytes.len() * 4
    }

    pub fn get_path(&self, path: u32) -> &[u8] {
        self.paths.strings.get(path)
    }

    /// The index of the column, which is created if it is new.
    #[inline]
    pub fn get_or_add_column(&mut self, path: u32, value_type: ValueType) -> u32 {
        let column = &mut self.path_columns[path as usize][value_type as usize];
        if *column == NO_COLUMN {
            *column = self.columns.len() as u32;
            // The first columns are usually dense. Reserving for all would need rows times columns of memory.
            let capacity = if self.columns.len() < 32 { self.row_count } else { 0 };
            self.columns.push(ColumnBuilder::new(value_type, capacity));
        }
        *column
    }

    pub fn encode(
        self,
        mapping: &Mapping,
        has_filter: bool,
        novel_rows: Option<&mut NovelRows>,
    ) -> EncodedGroup {
        let Self { headers, source_bytes, mut client_ids, shapes, mut columns, paths, path_columns, .. } =
            self;
        let row_count = headers.len() as u32;
        let mut output = SectionWriter::with_capacity((source_bytes / 4).min(8 << 20) as usize + 4_096);
        let mut hashes = Vec::new();
        let mut minute_counts =
            has_filter.then(|| MinuteCountsBuilder::new(&headers, |header| header.timestamp)).flatten();

        let sorted_paths = paths.strings.sort_ids();
        if let Some(novel_rows) = novel_rows {
            let (strings, columns) = (&paths.strings, &columns);
            let sorted_columns = sorted_paths.iter().flat_map(|&path| {
                let indexes = path_columns[path as usize].iter();
                indexes
                    .filter_map(|&index| columns.get(index as usize))
                    .map(move |column| (strings.get(path), column))
            });
            novel_rows.inspect_columns(sorted_columns, |row| {
                SequenceNumber(headers[usize::from(row)].sequence as u64)
            });
        }
        let mut column_positions = vec![0; columns.len()];
        let mut encoded_columns = Vec::with_capacity(columns.len());
        for path in sorted_paths {
            for index in path_columns[path as usize].map(|index| index as usize) {
                let Some(column) = columns.get_mut(index).filter(|column| !column.is_empty()) else {
                    continue;
                };
                let (value_type, has_only_dates) = (column.value_type, column.has_only_dates());
                // A merge does not read the strings of a text column, so it could not tell that they are dates.
                let allows_text = !has_only_dates
                    && (mapping.fields.is_empty()
                        || mapping.needs_tokens(convert_to_str(paths.strings.get(path))));
                let options = EncodeOptions {
                    row_count,
                    allows_text,
                    allows_postings: has_filter,
                    identifier_hashes: has_filter.then_some(&mut hashes),
                };
                column_positions[index] = encoded_columns.len() as u32;
                if let Some(counts) = &mut minute_counts {
                    column.add_minute_counts(encoded_columns.len(), counts);
                }
                let sections = column.encode(options, &mut output);
                let part_sketch = if has_filter && value_type == ValueType::String {
                    build_part_sketch(&output.data, &sections, row_count, &mut hashes)
                } else {
                    PartSketch::default()
                };
                let has_only_short_numbers =
                    has_filter && value_type != ValueType::String && column.append_number_hashes(&mut hashes);
                encoded_columns.push(EncodedColumn {
                    path,
                    value_type,
                    has_only_dates,
                    has_only_short_numbers,
                    sections,
                    part_sketch,
                });
            }
        }

        let timestamps = write_integers(headers.iter().map(|header| header.timestamp), true, &mut output);
        let sequences = write_integers(headers.iter().map(|header| header.sequence), false, &mut output);
        let epochs = write_integers(headers.iter().map(|header| header.epoch), false, &mut output);
        let versions = write_integers(headers.iter().map(|header| header.version), false, &mut output);
        shapes.encode(&column_positions, &mut output);
        let shapes = output.end_section();
        let client_id_count = client_ids.get_value_count();
        let (mut ids, mut id_hashes) = (0..0, 0..0);
        if client_id_count > 0 {
            let first_id_hash = hashes.len();
            hashes.extend(client_ids.get_distinct_strings().map(xxh3_64));
            output.write_varint((hashes.len() - first_id_hash) as u64);
            output.write_values(u64::MAX, hashes[first_id_hash..].iter().copied());
            id_hashes = output.end_section();
            let options = EncodeOptions {
                row_count,
                allows_text: false,
                allows_postings: false,
                identifier_hashes: None,
            };
            [ids, ..] = client_ids.encode(options, &mut output);
        }

        let time_range = TimeRange { start: headers[0].timestamp, end: headers[headers.len() - 1].timestamp };
        let sequence_numbers = headers.iter().map(|header| SequenceNumber(header.sequence as u64));
        EncodedGroup {
            statistics: GroupStatistics {
                row_count,
                time_range,
                source_bytes,
                client_id_count,
                key_level: KeyLevel::WordsAndNumbers,
            },
            min_sequence: sequence_numbers.clone().min().unwrap_or_default(),
            max_sequence: sequence_numbers.max().unwrap_or_default(),
            bytes: output.data,
            system_sections: [timestamps, sequences, epochs, versions, shapes, ids, id_hashes],
            paths: paths.strings,
            columns: encoded_columns,
            minute_counts: minute_counts.map(MinuteCountsBuilder::finish).unwrap_or_default(),
            filter: if has_filter { build_filter(&hashes) } else { Vec::new() },
        }
    }
}
