//! Records the kind of each path's first value.
//!
//! Invariant: [`record_first_values`] gives the same result for all rows of a build as for those that
//! [`NovelRows`] selects. So an index whose fields do not change parses no row twice.

use dunlin_core::{HashMap, Result, SequenceNumber, Timestamp};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_json::{Scalar, visit_scalars};
use dunlin_schema::{
    FieldKinds, FirstValue, FirstValues, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, Mapping, PathKind,
    TIMESTAMP_FIELD, UnlistedPaths, ValueKind, is_placeholder,
};

use crate::analyzer::convert_to_str;
use crate::column::ColumnBuilder;
use crate::document::number_text::parse_number;
use crate::{ValueType, has_day_suffix, parse_timestamp, starts_like_date};

impl ValueType {
    /// For a string, the kind if [`classify_string`] finds no other.
    pub fn get_default_kind(self) -> ValueKind {
        match self {
            Self::String => ValueKind::Text,
            Self::Integer | Self::Unsigned => ValueKind::Integer,
            Self::Float => ValueKind::Float,
            Self::Boolean => ValueKind::Boolean,
        }
    }
}

/// Detects a date in a field other than `@timestamp`. Other strings are rejected after a few bytes.
pub fn parse_iso_date(text: &str) -> Option<Timestamp> {
    (starts_like_date(text.as_bytes()) && !has_day_suffix(text.as_bytes())).then(|| parse_timestamp(text))?
}

/// Reads `text` in the `format` of a dynamic template for dates. A string that spells a number is no date. As without a
/// template, neither is `1234-05` if `format` reads it as an abbreviated ISO 8601 time.
pub fn parse_template_date(format: &DateFormat, text: &str) -> Option<Timestamp> {
    let is_abbreviated =
        || matches!(text.as_bytes(), [_, _, _, _, b'-', _, _]) && !format.reads_without_iso_8601(text);
    format.parse_date(text, &TimeZone::UTC, false).filter(|_| !spells_number(text) && !is_abbreviated())
}

fn spells_number(text: &str) -> bool {
    text.parse().is_ok_and(f64::is_finite)
}

/// The parsed [`Mapping::find_detection_format`].
pub fn load_detection_format(mapping: &Mapping, path: &str) -> Option<DateFormat> {
    DateFormat::parse(mapping.find_detection_format(path)?).ok()
}

/// `format` is the result of [`load_detection_format`] for the string's path.
pub fn classify_string(text: &str, format: Option<&DateFormat>) -> ValueKind {
    if is_placeholder(text) {
        ValueKind::Placeholder
    } else if text.parse::<i64>().is_ok() {
        ValueKind::QuotedInteger
    } else if spells_number(text) {
        ValueKind::QuotedFloat
    } else if parse_iso_date(text).is_some() {
        ValueKind::Date
    } else if format.is_some_and(|format| parse_template_date(format, text).is_some()) {
        ValueKind::FormattedDate
    } else {
        ValueKind::Text
    }
}

/// `known`, with the values of `rows`: sources and their arrival times, in the order of the shard's log.
pub fn record_first_values<'a>(
    known: &FirstValues,
    mapping: &Mapping,
    rows: impl IntoIterator<Item = (&'a [u8], Timestamp)>,
) -> Result<FirstValues> {
    inspect_first_values(known, mapping, rows, |_, _| ())
}

/// As [`record_first_values`], and also calls `visit_scalar` with each value of `rows`.
pub fn inspect_first_values<'a>(
    known: &FirstValues,
    mapping: &Mapping,
    rows: impl IntoIterator<Item = (&'a [u8], Timestamp)>,
    mut visit_scalar: impl FnMut(&str, Scalar),
) -> Result<FirstValues> {
    let known_kinds = known.get_kinds();
    let (mut path_count, mut unlisted_paths) = (known_kinds.count_paths(), known_kinds.get_unlisted_paths());
    // Only values that change the table are kept, so the memory does not grow with `rows`.
    let (mut changed_kinds, mut values) = (HashMap::<String, PathKind>::default(), Vec::new());
    // Where the earlier row's scalars were in `known_kinds`. Most rows have the same paths in the same order.
    let mut positions = [0; 64];
    for (source, arrival_time) in rows.into_iter().filter(|(source, _)| !source.is_empty()) {
        let mut scalar_number = 0;
        visit_scalars(source, |path, scalar @ Scalar { text, is_string }| {
            visit_scalar(path, scalar);
            scalar_number += 1;
            if path == TIMESTAMP_FIELD
                || unlisted_paths != UnlistedPaths::None && path.len() > MAX_STORED_PATH_BYTES
            {
                return;
            }
            let current = changed_kinds.get(path).copied().or_else(|| {
                let position = &mut positions[scalar_number % positions.len()];
                known_kinds.seek_kind(path.as_bytes(), position).inspect(|_| *position -= 1)
            });
            let is_storable = current.is_some()
                || path_count < MAX_STORED_PATH_COUNT && path.len() <= MAX_STORED_PATH_BYTES;
            if !is_storable {
                if unlisted_paths >= UnlistedPaths::from_path(path) {
                    return;
                }
                unlisted_paths = UnlistedPaths::from_path(path);
            }
            let is_first = current.is_none_or(|current| current.first == ValueKind::Placeholder);
            let kind = match is_string {
                // Finding the format takes a pass over the templates, which this arm does once per path.
                true if is_first && !is_placeholder(text) => {
                    classify_string(text, load_detection_format(mapping, path).as_ref())
                }
                true if current.is_none_or(PathKind::may_gain_fraction) => classify_string(text, None),
                true => ValueKind::Text,
                false => parse_number(text.as_bytes(), 0)
                    .map_or(ValueKind::Boolean, |(number, ..)| number.get_type().get_default_kind()),
            };
            let combined = current.map_or(kind.into(), |current| current.combine_with_later(kind.into()));
            if current != Some(combined) {
                path_count += usize::from(current.is_none() && is_storable);
                changed_kinds.extend(is_storable.then(|| (path.to_owned(), combined)));
                values.push((path.to_owned(), FirstValue::from_arrival(kind, arrival_time)));
            }
        })?;
    }
    if values.is_empty() {
        return Ok(known.clone());
    }
    Ok(known.record_values(values.iter().map(|(path, value)| (path.as_str(), value.clone()))))
}

/// Collects the rows of a build that may change the index's [`FirstValues`].
pub struct NovelRows<'a> {
    known_kinds: &'a FieldKinds,
    /// In no order, and with repeats.
    pub sequences: Vec<SequenceNumber>,
}

impl<'a> NovelRows<'a> {
    pub fn new(known_kinds: &'a FieldKinds) -> Self {
        Self { known_kinds, sequences: Vec::new() }
    }

    /// `columns` are those of one row group, ascending by path.
    pub(crate) fn inspect_columns<'b>(
        &mut self,
        columns: impl Iterator<Item = (&'b [u8], &'b ColumnBuilder)>,
        get_sequence: impl Fn(u16) -> SequenceNumber,
    ) {
        let (known_kinds, mut position) = (self.known_kinds, 0);
        for (path, column) in columns.filter(|(path, _)| *path != TIMESTAMP_FIELD.as_bytes()) {
            let known = known_kinds.seek_kind(path, &mut position);
            let is_storable =
                known_kinds.count_paths() < MAX_STORED_PATH_COUNT && path.len() <= MAX_STORED_PATH_BYTES;
            if known.is_none() && !is_storable && known_kinds.may_omit_path(convert_to_str(path)) {
                continue;
            }
            let json_type = column.value_type.get_default_kind().get_json_type();
            if known.is_none_or(|known| known.is_unused || !known.json_types.contains(json_type)) {
                self.sequences.extend(column.get_rows().iter().copied().map(&get_sequence).min());
            }
            if column.value_type == ValueType::String
                && known.is_none_or(|known| known.first == ValueKind::Placeholder)
            {
                let rows = column.select_string_rows(|string| !is_placeholder(convert_to_str(string)));
                self.sequences.extend(rows.map(&get_sequence).min());
            }
            if column.value_type == ValueType::String && known.is_none_or(PathKind::may_gain_fraction) {
                let rows = column.select_string_rows(|string| {
                    let is_short_integer = string.len() < 19 && string.iter().all(u8::is_ascii_digit);
                    !is_short_integer
                        && classify_string(convert_to_str(string), None) == ValueKind::QuotedFloat
                });
                self.sequences.extend(rows.map(&get_sequence).min());
            }
        }
    }
}
