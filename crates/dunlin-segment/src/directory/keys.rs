//! The keys of id directories, and how they are read from a segment of any format version.
//!
//! A segment has a key for each identifier-like token, each long part of a token, each long number, each string
//! that spells a long number, and the period of each date string. Directories store keys, so a change to them is a format change.

use std::ops::Range;

use dunlin_core::{DirectorySegment, SegmentSummary, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::analyzer::{convert_to_lowercase_bytes, convert_to_str, visit_token_spans};
use crate::column::list_parts;
use crate::filter::{MIN_NUMBER_MAGNITUDE, compute_magnitude, hash_identifier, hash_part};
use crate::shapes::SlotFormat;
use crate::{
    ChunkSource, MissingChunks, Number, ReadResult, RowGroup, SegmentReader, StringColumn, ValueType,
    parse_iso_date, parse_large_integer_part, starts_like_date,
};

/// The keys of a segment take at most its own size in memory, plus this many.
const EXTRA_KEY_COUNT: usize = 1 << 16;
/// So many consecutive keys span at least an eighth of their expected range, unless they were chosen to collide.
const DENSITY_WINDOW_LENGTH: usize = 256;

/// What a segment must have to match one value of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DirectoryKey {
    pub(super) hash: u32,
    /// A segment with split words may match without the key.
    pub(super) is_in_fragment: bool,
}

impl DirectoryKey {
    /// `hash` is that of a token or a part in the identifier filter.
    pub(crate) fn from_filter_hash(hash: u64, is_in_fragment: bool) -> Self {
        Self { hash: truncate_hash(hash), is_in_fragment }
    }

    /// For a string that is an ISO 8601 date in the same period of about 417 days as `time`.
    pub fn from_date(time: Timestamp) -> Self {
        Self::from_filter_hash(xxh3_64(&(time >> 55).to_le_bytes()), false)
    }

    /// For a number, or a string that spells one, whose integer part has the absolute value `magnitude`. `None` if
    /// directories omit such numbers.
    pub fn from_magnitude(magnitude: u64) -> Option<Self> {
        Some(Self { hash: hash_magnitude(magnitude)?, is_in_fragment: false })
    }
}

fn truncate_hash(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// Magnitudes that are one `f64` share a key, since a `double` field cannot tell them apart. Below 2^53 it is also the
/// key of the decimal token.
fn hash_magnitude(magnitude: u64) -> Option<u32> {
    (magnitude >= MIN_NUMBER_MAGNITUDE)
        .then(|| truncate_hash(xxh3_64(itoa::Buffer::new().format(magnitude as f64 as u64).as_bytes())))
}

/// Collects the keys of one segment, some row groups at a time.
#[derive(Default)]
pub struct SegmentKeys {
    keys: Vec<u32>,
    /// The length of `keys` after they were last made distinct.
    distinct_count: usize,
    has_split_tokens: bool,
    token_buffer: String,
}

impl SegmentKeys {
    /// Fails with all missing chunks of `groups` before it adds any key.
    pub fn add_groups(
        &mut self,
        reader: &SegmentReader,
        source: &dyn ChunkSource,
        groups: Range<usize>,
    ) -> ReadResult<()> {
        let groups = groups.map(|index| reader.get_group(index, source));
        let list_columns = |group: RowGroup<'_>| {
            let columns =
                group.get_column_locations().iter().map(|location| reader.get_column_info(location.column));
            Vec::from_iter(
                columns.filter(|info| {
                    !info.has_only_short_numbers && info.path != crate::document::TIMESTAMP_FIELD
                }),
            )
        };
        let mut missing = MissingChunks::default();
        for group in groups.clone() {
            missing.record(group.read_shapes())?;
            for column in list_columns(group) {
                missing.record(group.read_strings(column.id))?;
                missing.record(group.read_numbers(column.id))?;
            }
        }
        missing.into_result()?;
        for group in groups {
            let columns = list_columns(group);
            for column in &columns {
                if let Some(strings) = group.read_strings(column.id)? {
                    self.add_strings(&strings);
                } else if let Some(numbers) = group.read_numbers(column.id)? {
                    let indexes = 0..numbers.get_value_index().get_value_count();
                    indexes.for_each(|index| self.add_number(numbers.get_number(index)));
                }
            }
            // In a text field, the exponent of `1e-1234567` is a token.
            let shapes = group.read_shapes()?;
            for slot in
                (0..shapes.columns.len()).filter(|&slot| shapes.get_format(slot) == SlotFormat::Irregular)
            {
                let location = group.get_column_locations().get(shapes.columns.get(slot) as usize);
                if location.is_some_and(|location| {
                    reader.get_column_info(location.column).value_type != ValueType::String
                }) {
                    self.add_text(shapes.get_irregular_number(slot));
                }
            }
        }
        if self.keys.len() > 2 * self.distinct_count + EXTRA_KEY_COUNT {
            self.remove_duplicates();
        }
        Ok(())
    }

    fn remove_duplicates(&mut self) {
        self.keys.sort_unstable();
        self.keys.dedup();
        self.distinct_count = self.keys.len();
    }

    fn add_strings(&mut self, column: &StringColumn<'_>) {
        self.has_split_tokens |= column.may_have_split_fragments();
        let buffer = &mut Vec::new();
        let has_variables = column.visit_variables(|token| self.add_token(token));
        for ordinal in 0..column.get_entry_count() {
            if !has_variables || column.may_be_number_or_date(ordinal) {
                let entry = column.get_entry_bytes(ordinal, buffer);
                self.add_quoted_number(entry.trim_ascii());
                if starts_like_date(entry) {
                    self.keys.extend(
                        parse_iso_date(convert_to_str(entry)).map(|time| DirectoryKey::from_date(time).hash),
                    );
                }
                if !has_variables {
                    self.add_text(entry);
                }
            }
        }
    }

    fn add_text(&mut self, text: &[u8]) {
        visit_token_spans(text, |span, has_digit| {
            if has_digit {
                self.add_token(&text[span]);
            }
        });
    }

    /// `token` has a digit.
    fn add_token(&mut self, token: &[u8]) {
        let token = convert_to_lowercase_bytes(token, &mut self.token_buffer);
        let Some(hash) = hash_identifier(token) else { return };
        self.keys.push(truncate_hash(hash));
        if !token.iter().fold(true, |is_part, byte| is_part & byte.is_ascii_alphanumeric()) {
            self.keys.extend(list_parts(token).filter_map(hash_part).map(truncate_hash));
        }
    }

    fn add_number(&mut self, number: Number) {
        self.keys.extend(hash_magnitude(compute_magnitude(number)));
    }

    fn add_quoted_number(&mut self, text: &[u8]) {
        if text.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'+' | b'-' | b'.' | b'e' | b'E'))
            && let Ok(float) = convert_to_str(text).parse()
        {
            self.add_number(Number::Float(float));
            if let Some((integer, _)) = parse_large_integer_part(convert_to_str(text), float) {
                self.add_number(Number::Float(integer as f64));
            }
        }
    }

    /// Whether the keys so far take more memory than the segment of `summary` has bytes.
    pub fn is_too_large(&self, summary: &SegmentSummary) -> bool {
        self.distinct_count > summary.byte_count as usize / size_of::<u32>() + EXTRA_KEY_COUNT
    }

    /// The ascending keys. `None` if they are so uneven that they would make one chunk very large.
    pub fn finish(mut self, summary: &SegmentSummary) -> Option<(DirectorySegment, Vec<u32>)> {
        self.remove_duplicates();
        self.keys.shrink_to_fit();
        let Self { keys, has_split_tokens, .. } = self;
        let min_span = (DENSITY_WINDOW_LENGTH << 32) / keys.len().max(1) / 8;
        let is_even = keys
            .chunks_exact(DENSITY_WINDOW_LENGTH)
            .all(|window| (window[DENSITY_WINDOW_LENGTH - 1] - window[0]) as usize >= min_span);
        let segment = DirectorySegment { id: summary.id, key_count: keys.len() as u32, has_split_tokens };
        is_even.then_some((segment, keys))
    }
}
