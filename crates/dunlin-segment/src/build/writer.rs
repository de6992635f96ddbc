//! Lays out encoded groups as chunks and writes the filter and the footer.
//!
//! Groups are written in stripes. Within a stripe the sections of one column are adjacent, so a query on a
//! few columns needs few requests to the store. A large section is a chunk of its own, so a row fetch loads
//! little besides its group. See `journal/chunk-size.md`.

use bytes::Bytes;
use dunlin_core::{ChunkRange, Result, SegmentId, SegmentSummary, SequenceNumber, TimeRange, format_error};

use super::group_builder::EncodedGroup;
use super::{BuiltSegment, GroupLimits};
use crate::ValueType;
use crate::analyzer::convert_to_str;
use crate::chunk::{CHECKSUM_BYTES, compute_checksum};
use crate::filter::MAX_PARTITION_COUNT;
use crate::footer::{ColumnLocation, ColumnName, Footer, GroupEntry, SYSTEM_SECTION_COUNT, SectionLocation};
use crate::interner::Interner;

const GROUPS_PER_STRIPE: usize = 4;
const MAX_COPIED_BYTES: usize = 1 << 20;
/// With more columns or path bytes, a footer is a chunk of its own, so that its length in the summary bounds the
/// memory of a merge.
const MAX_SINGLE_CHUNK_COLUMNS: usize = 2_048;
const MAX_SINGLE_CHUNK_PATH_BYTES: usize = 256 << 10;

pub(super) struct SegmentWriter {
    summary: SegmentSummary,
    chunk_bytes: usize,
    has_filter: bool,
    /// The output from offset `taken_bytes` on.
    bytes: Vec<u8>,
    taken_bytes: u64,
    /// An index into `bytes`.
    chunk_start: usize,
    /// Until `finish`, a column id is an id in `column_keys`.
    footer: Footer,
    /// A key is a path followed by a value type.
    column_keys: Interner,
    /// By id in `column_keys`.
    has_only_dates: Vec<bool>,
    has_only_short_numbers: Vec<bool>,
    stripe: Vec<EncodedGroup>,
    filters: Vec<Vec<u8>>,
    /// By group, in a segment with a filter.
    minute_counts: Vec<Vec<u8>>,
}

impl SegmentWriter {
    pub fn new(id: SegmentId, limits: GroupLimits, source_bytes: u64, expected_bytes: usize) -> Self {
        Self {
            summary: SegmentSummary {
                id,
                row_count: 0,
                byte_count: 0,
                time_range: TimeRange::EMPTY,
                min_sequence: SequenceNumber(u64::MAX),
                max_sequence: SequenceNumber(0),
                footer: ChunkRange { offset: 0, length: 0 },
                client_id_count: 0,
                filter_chunk_length: 0,
                filter_chunk_count: 0,
            },
            chunk_bytes: limits.chunk_bytes,
            has_filter: source_bytes > 4 * limits.chunk_bytes as u64,
            bytes: Vec::with_capacity(expected_bytes + 4_096),
            taken_bytes: 0,
            chunk_start: 0,
            footer: Footer::default(),
            column_keys: Interner::create_for_keys(),
            has_only_dates: Vec::with_capacity(32),
            has_only_short_numbers: Vec::with_capacity(32),
            stripe: Vec::new(),
            filters: Vec::new(),
            minute_counts: Vec::new(),
        }
    }

    /// Whether groups must come with a filter.
    pub fn has_filter(&self) -> bool {
        self.has_filter
    }

    pub fn add_group(&mut self, mut group: EncodedGroup) -> Result<()> {
        if self.stripe.len() == GROUPS_PER_STRIPE {
            self.write_stripe(true)?;
        }
        let summary = &mut self.summary;
        let first_row = summary.row_count;
        summary.row_count = first_row.checked_add(group.statistics.row_count).ok_or_else(|| {
            format_error!(LimitExceeded, "segment {} exceeds the limit of {} rows", summary.id, u32::MAX)
        })?;
        summary.time_range = summary.time_range.extend(group.statistics.time_range);
        summary.min_sequence = summary.min_sequence.min(group.min_sequence);
        summary.max_sequence = summary.max_sequence.max(group.max_sequence);
        summary.client_id_count += group.statistics.client_id_count;

        let first_location = self.footer.column_locations.len();
        let mut key = Vec::with_capacity(64);
        self.footer.column_locations.extend(group.columns.iter().map(|column| {
            key.clear();
            key.extend_from_slice(group.paths.get(column.path));
            key.push(column.value_type as u8);
            let id = self.column_keys.intern(&key);
            self.has_only_dates.resize(self.column_keys.len() as usize, true);
            self.has_only_dates[id as usize] &= column.has_only_dates;
            self.has_only_short_numbers.resize(self.column_keys.len() as usize, true);
            self.has_only_short_numbers[id as usize] &= column.has_only_short_numbers;
            ColumnLocation { column: id, sections: Default::default() }
        }));
        self.footer.groups.push(GroupEntry {
            converted_timestamps: None,
            first_row,
            statistics: group.statistics,
            filter_slice: 0..0,
            minute_counts: 0..0,
            system_sections: Default::default(),
            columns: first_location..self.footer.column_locations.len(),
        });
        if self.has_filter {
            self.filters.push(std::mem::take(&mut group.filter));
            let sketches = group.columns.iter_mut().map(|column| std::mem::take(&mut column.part_sketch));
            let entries = (first_location..).zip(sketches).filter(|(_, sketch)| !sketch.0.is_empty());
            self.footer.part_sketches.extend(entries.map(|(index, sketch)| (index, sketch.into())));
            self.footer.stores_part_sketches = true;
            self.minute_counts.push(std::mem::take(&mut group.minute_counts));
        }
        self.stripe.push(group);
        Ok(())
    }

    /// Removes the stripes that have been written, if any. [`Self::finish`] then returns only the rest.
    pub fn take_output(&mut self) -> Option<Bytes> {
        self.taken_bytes += std::mem::take(&mut self.chunk_start) as u64;
        (!self.bytes.is_empty()).then(|| std::mem::take(&mut self.bytes).into())
    }

    fn get_open_chunk_length(&self) -> usize {
        self.bytes.len() - self.chunk_start
    }

    fn end_chunk(&mut self) -> Result<ChunkRange> {
        let offset = self.taken_bytes + self.chunk_start as u64;
        let checksum = compute_checksum(self.summary.id, offset, &self.bytes[self.chunk_start..]);
        self.bytes.extend(checksum);
        let length = u32::try_from(self.get_open_chunk_length()).map_err(|_| {
            format_error!(LimitExceeded, "a chunk of segment {} exceeds the limit of 4 GiB", self.summary.id)
        })?;
        self.chunk_start = self.bytes.len();
        Ok(ChunkRange { offset, length })
    }

    fn end_section_chunk(&mut self) -> Result<()> {
        if self.get_open_chunk_length() > 0 {
            let chunk = self.end_chunk()?;
            self.footer.chunks.push(chunk);
        }
        Ok(())
    }

    /// Unless `splits_chunks`, all sections stay in the open chunk.
    fn write_stripe(&mut self, splits_chunks: bool) -> Result<()> {
        /// Sections with the same `run` are the same part of the same column in different groups.
        struct Section<'a> {
            run: (usize, u32),
            /// An index in the footer's groups for a system section, otherwise in its column locations.
            owner: usize,
            bytes: &'a [u8],
        }
        let stripe = std::mem::take(&mut self.stripe);
        self.bytes.reserve(stripe.iter().map(|group| group.bytes.len() + group.bytes.len() / 1_024).sum());
        let mut sections = Vec::with_capacity(
            stripe.iter().map(|group| SYSTEM_SECTION_COUNT + 2 * group.columns.len()).sum(),
        );
        for (group_index, group) in (self.footer.groups.len() - stripe.len()..).zip(&stripe) {
            for (kind, range) in group.system_sections.iter().enumerate() {
                sections.push(Section {
                    run: (kind, 0),
                    owner: group_index,
                    bytes: &group.bytes[range.clone()],
                });
            }
            for (owner, column) in self.footer.groups[group_index].columns.clone().zip(&group.columns) {
                for (kind, range) in (SYSTEM_SECTION_COUNT..).zip(&column.sections) {
                    let run = (kind, self.footer.column_locations[owner].column);
                    sections.push(Section { run, owner, bytes: &group.bytes[range.clone()] });
                }
            }
        }
        sections.retain(|section| !section.bytes.is_empty());
        if splits_chunks {
            sections.sort_by_key(|section| section.run);
        }
        let (min_bytes, max_bytes) = if splits_chunks {
            (self.chunk_bytes / 32, self.chunk_bytes / 8)
        } else {
            (usize::MAX, usize::MAX)
        };
        for run in sections.chunk_by(|left, right| left.run == right.run) {
            // Small runs share a chunk. A large one is divided into chunks of similar size.
            let run_bytes: usize = run.iter().map(|section| section.bytes.len()).sum();
            if self.get_open_chunk_length() >= min_bytes
                && self.get_open_chunk_length() + run_bytes > max_bytes / 2
            {
                self.end_section_chunk()?;
            }
            for section in run {
                if self.get_open_chunk_length() >= min_bytes
                    && self.get_open_chunk_length() + section.bytes.len() > max_bytes
                {
                    self.end_section_chunk()?;
                }
                let location = SectionLocation {
                    chunk: self.footer.chunks.len() as u32,
                    offset: self.get_open_chunk_length() as u32,
                    length: section.bytes.len() as u32,
                };
                self.bytes.extend_from_slice(section.bytes);
                match section.run.0.checked_sub(SYSTEM_SECTION_COUNT) {
                    None => self.footer.groups[section.owner].system_sections[section.run.0] = location,
                    Some(part) => self.footer.column_locations[section.owner].sections[part] = location,
                }
            }
        }
        if splits_chunks { self.end_section_chunk() } else { Ok(()) }
    }

    fn write_filter(&mut self) -> Result<()> {
        let filters = std::mem::take(&mut self.filters);
        let total_bytes: usize = filters.iter().map(Vec::len).sum();
        self.bytes.reserve_exact(total_bytes + total_bytes / 8);
        let partition_count =
            total_bytes.div_ceil(self.chunk_bytes / 4 + 1).next_power_of_two().min(MAX_PARTITION_COUNT);
        for partition in 0..partition_count {
            for (filter, group) in filters.iter().zip(&mut self.footer.groups) {
                let (start, length) =
                    ((self.bytes.len() - self.chunk_start) as u32, filter.len() / partition_count);
                self.bytes.extend_from_slice(&filter[partition * length..][..length]);
                group.filter_slice = start..start + length as u32;
            }
            self.end_chunk()?;
        }
        self.summary.filter_chunk_count = partition_count as u8;
        self.summary.filter_chunk_length = (total_bytes / partition_count + CHECKSUM_BYTES) as u32;
        Ok(())
    }

    /// Renumbers the columns in the order of (path, type) and lists their names.
    fn write_column_names(&mut self) {
        let keys = &self.column_keys.strings;
        let split_key = |id: u32| {
            keys.get(id).split_last().map(|(&value_type, path)| (path, value_type)).unwrap_or_default()
        };
        let mut order: Vec<u32> = (0..keys.len()).collect();
        order.sort_by_key(|&id| split_key(id));
        let footer = &mut self.footer;
        footer.paths.reserve(keys.bytes.len());
        footer.columns.extend(order.iter().map(|&id| {
            let ((path, value_type), start) = (split_key(id), footer.paths.len());
            footer.paths.push_str(convert_to_str(path));
            ColumnName {
                path: start..footer.paths.len(),
                value_type: ValueType::ALL[usize::from(value_type)],
                has_only_dates: self.has_only_dates[id as usize],
                has_only_short_numbers: self.has_only_short_numbers[id as usize],
            }
        }));
        let column_ids = crate::interner::invert_permutation(&order);
        for location in &mut footer.column_locations {
            location.column = column_ids[location.column as usize];
        }
    }

    pub fn finish(mut self) -> Result<BuiltSegment> {
        let stripe_bytes: usize = self.stripe.iter().map(|group| group.bytes.len()).sum();
        let is_wide = self.footer.column_locations.len() > MAX_SINGLE_CHUNK_COLUMNS
            || self.column_keys.strings.bytes.len() > MAX_SINGLE_CHUNK_PATH_BYTES;
        self.write_stripe(
            is_wide || self.has_filter || !self.footer.chunks.is_empty() || stripe_bytes > self.chunk_bytes,
        )?;
        if self.has_filter {
            self.write_filter()?;
        }
        self.write_column_names();
        self.footer.encode(&self.minute_counts, &mut self.bytes);
        self.summary.footer = self.end_chunk()?;
        self.summary.byte_count = self.taken_bytes + self.bytes.len() as u64;
        self.summary.min_sequence = self.summary.min_sequence.min(self.summary.max_sequence);
        // An allocator may keep the spare capacity of a small buffer that shrinks, and no budget would count it.
        let bytes = match self.bytes.len() <= MAX_COPIED_BYTES {
            true => Bytes::copy_from_slice(&self.bytes),
            false => self.bytes.into_boxed_slice().into(),
        };
        Ok(BuiltSegment { summary: self.summary, bytes })
    }
}
