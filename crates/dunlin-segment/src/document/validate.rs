//! The check that every document passes before it is logged.

use std::borrow::Cow;

use dunlin_core::limits::{
    MAX_DOCUMENT_BYTES, MAX_DOCUMENT_DEPTH, MAX_DOCUMENT_FIELD_COUNT, MAX_DOCUMENT_PATH_BYTES,
};
use dunlin_core::{Error, HashSet, Result, Timestamp, format_error};
use dunlin_date::{DateFormat, TimeZone, parse_log_timestamp};
use dunlin_json::{scan_string, unescape_string};

use super::TIMESTAMP_FIELD;
use super::field_paths::visit_field_paths;
use super::number_text::scan_number;
use super::timestamp_text::{parse_epoch_number, parse_timestamp, parse_timestamp_bytes};

/// The dotted paths of a document's keys may total this many bytes per byte of source, plus
/// `PATH_BYTES_ALLOWANCE`. Without a limit, many keys under one long key would need quadratic memory.
const PATH_BYTES_PER_SOURCE_BYTE: usize = 32;
const PATH_BYTES_ALLOWANCE: usize = 1 << 20;

/// Checks that `source` is a UTF-8 JSON object within the limits and returns its `@timestamp`.
///
/// A null `@timestamp` counts as absent, and an array of one value as that value.
/// If the key repeats, the last value applies.
pub fn validate_document(source: &[u8]) -> Result<Option<Timestamp>> {
    validate_document_with_format(source, None)
}

/// [`validate_document`] for an index that declares a `timestamp_format`, which is tried first.
pub fn validate_document_with_format(
    source: &[u8],
    timestamp_format: Option<&DateFormat>,
) -> Result<Option<Timestamp>> {
    if source.len() > MAX_DOCUMENT_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "document of {} bytes exceeds the limit of {MAX_DOCUMENT_BYTES} bytes",
            source.len()
        ));
    }
    if let Err(error) = simdutf8::compat::from_utf8(source) {
        return Err(format_error!(
            InvalidDocument,
            "document has invalid UTF-8 at byte {}",
            error.valid_up_to()
        ));
    }
    let mut validator = Validator { source, timestamp_value: b"null", path_bytes: 0 };
    let start = validator.skip_to_byte(0, b'{', "'{', since a document is a JSON object")?;
    let end = validator.check_object(start + 1, 1, 0)?;
    let end = validator.skip_whitespace(end);
    if end < source.len() {
        return Err(validator.report_syntax_error(end, "the end of the document"));
    }
    let max_path_bytes = PATH_BYTES_ALLOWANCE + PATH_BYTES_PER_SOURCE_BYTE * source.len();
    if validator.path_bytes > max_path_bytes {
        return Err(format_error!(
            LimitExceeded,
            "field paths of the document total {} bytes, which exceeds the limit of {max_path_bytes} bytes",
            validator.path_bytes
        ));
    }
    // A field takes at least 2 bytes of source.
    if source.len() > 2 * MAX_DOCUMENT_FIELD_COUNT {
        check_distinct_fields(source)?;
    }
    parse_timestamp_value(validator.timestamp_value, timestamp_format)
}

#[cold]
fn check_distinct_fields(source: &[u8]) -> Result<()> {
    let (mut hashes, mut path_bytes) = (HashSet::default(), 0);
    visit_field_paths(source, |hash, length| {
        if hashes.len() <= MAX_DOCUMENT_FIELD_COUNT && hashes.insert(hash) {
            path_bytes += length;
        }
    });
    if hashes.len() > MAX_DOCUMENT_FIELD_COUNT || path_bytes > MAX_DOCUMENT_PATH_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "document exceeds the limit of {MAX_DOCUMENT_FIELD_COUNT} distinct fields, or of \
             {MAX_DOCUMENT_PATH_BYTES} bytes for their paths; divide it into several documents"
        ));
    }
    Ok(())
}

/// Each `check_` method takes the position after the opening byte and returns the one after the closing byte.
struct Validator<'a> {
    source: &'a [u8],
    /// The JSON text of `@timestamp`.
    timestamp_value: &'a [u8],
    path_bytes: usize,
}

impl Validator<'_> {
    #[cold]
    fn report_syntax_error(&self, position: usize, expected: &str) -> Error {
        let rest = String::from_utf8_lossy(&self.source[position..(position + 4).min(self.source.len())]);
        let found =
            rest.chars().next().map_or("the end of the document".to_owned(), |found| format!("{found:?}"));
        format_error!(
            InvalidDocument,
            "document is not valid JSON: expected {expected} at byte {position}, found {found}"
        )
    }

    #[inline(always)]
    fn skip_whitespace(&self, mut position: usize) -> usize {
        while self
            .source
            .get(position)
            .is_some_and(|&byte| byte <= b' ' && matches!(byte, b' ' | b'\t' | b'\n' | b'\r'))
        {
            position += 1;
        }
        position
    }

    /// The position of `byte`, which must be next after any whitespace.
    #[inline(always)]
    fn skip_to_byte(&self, position: usize, byte: u8, expected: &str) -> Result<usize> {
        if self.source.get(position) == Some(&byte) {
            return Ok(position);
        }
        let position = self.skip_whitespace(position);
        if self.source.get(position) == Some(&byte) {
            Ok(position)
        } else {
            Err(self.report_syntax_error(position, expected))
        }
    }

    #[inline(always)]
    fn check_string(&self, start: usize) -> Result<(usize, bool)> {
        match scan_string(self.source, start) {
            Ok((quote, has_escapes)) => Ok((quote + 1, has_escapes)),
            Err(position) => {
                Err(self.report_syntax_error(position, "a string character, a valid escape or '\"'"))
            }
        }
    }

    fn check_object(&mut self, start: usize, depth: usize, prefix_length: usize) -> Result<usize> {
        let mut position = self.skip_whitespace(start);
        if self.source.get(position) == Some(&b'}') {
            return Ok(position + 1);
        }
        loop {
            let key_start = self.skip_to_byte(position, b'"', "a quoted key")? + 1;
            let (key_end, has_escapes) = self.check_string(key_start)?;
            let path_length = prefix_length + key_end - key_start;
            self.path_bytes += path_length;
            let value_start = self.skip_whitespace(self.skip_to_byte(key_end, b':', "':'")? + 1);
            position = self.check_value(value_start, depth, path_length)?;
            let key = &self.source[key_start..key_end - 1];
            if depth == 1
                && (key == TIMESTAMP_FIELD.as_bytes()
                    || has_escapes && *unescape(key) == *TIMESTAMP_FIELD.as_bytes())
            {
                self.timestamp_value = &self.source[value_start..position];
            }
            if self.source.get(position) != Some(&b',') {
                position = self.skip_whitespace(position);
                match self.source.get(position) {
                    Some(b',') => {}
                    Some(b'}') => return Ok(position + 1),
                    _ => return Err(self.report_syntax_error(position, "',' or '}'")),
                }
            }
            position += 1;
        }
    }

    fn check_array(&mut self, start: usize, depth: usize, path_length: usize) -> Result<usize> {
        let mut position = self.skip_whitespace(start);
        if self.source.get(position) == Some(&b']') {
            return Ok(position + 1);
        }
        loop {
            position = self.check_value(position, depth, path_length)?;
            position = self.skip_whitespace(position);
            match self.source.get(position) {
                Some(b',') => position = self.skip_whitespace(position + 1),
                Some(b']') => return Ok(position + 1),
                _ => return Err(self.report_syntax_error(position, "',' or ']'")),
            }
        }
    }

    /// `start` is the first byte of the value.
    #[inline(always)]
    fn check_value(&mut self, start: usize, depth: usize, path_length: usize) -> Result<usize> {
        match self.source[start..] {
            [b'"', ..] => Ok(self.check_string(start + 1)?.0),
            [b'{' | b'[', ..] if depth == MAX_DOCUMENT_DEPTH => Err(format_error!(
                LimitExceeded,
                "document exceeds the nesting limit of {MAX_DOCUMENT_DEPTH} levels"
            )),
            [b'{', ..] => self.check_object(start + 1, depth + 1, path_length),
            [b'[', ..] => self.check_array(start + 1, depth + 1, path_length),
            [b't', b'r', b'u', b'e', ..] | [b'n', b'u', b'l', b'l', ..] => Ok(start + 4),
            [b'f', b'a', b'l', b's', b'e', ..] => Ok(start + 5),
            _ => scan_number(self.source, start).ok_or_else(|| self.report_syntax_error(start, "a value")),
        }
    }
}

fn unescape(content: &[u8]) -> Cow<'_, [u8]> {
    if !content.contains(&b'\\') {
        return Cow::Borrowed(content);
    }
    let mut value = Vec::new();
    unescape_string(content, &mut value);
    Cow::Owned(value)
}

/// `elements` is the valid JSON between the brackets.
#[cold]
fn parse_timestamp_array(elements: &[u8], format: Option<&DateFormat>) -> Result<Option<Timestamp>> {
    let string_end =
        if elements.starts_with(b"\"") { scan_string(elements, 1).map_or(0, |(end, _)| end) } else { 0 };
    if elements[string_end..].contains(&b',') {
        return Err(format_error!(
            InvalidDocument,
            "failed to parse field [{TIMESTAMP_FIELD}]: the array has more than one value"
        ));
    }
    parse_timestamp_value(elements, format)
}

/// Reads every spelling that `@timestamp` may have without a declared format.
pub fn parse_timestamp_spelling(text: &str) -> Option<Timestamp> {
    // Access logs put the time in brackets.
    let text = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(text);
    parse_timestamp(text).or_else(|| parse_log_timestamp(text))
}

fn parse_timestamp_value(value: &[u8], format: Option<&DateFormat>) -> Result<Option<Timestamp>> {
    let (content, common_timestamp) = match value {
        b"null" | b"" => return Ok(None),
        [b'[', elements @ .., _] => return parse_timestamp_array(elements.trim_ascii(), format),
        [b'"', content @ .., _] => (content, parse_timestamp_bytes(content)),
        _ => (value, parse_epoch_number(value)),
    };
    if format.is_none() && common_timestamp.is_some() {
        return Ok(common_timestamp);
    }
    let content = unescape(content);
    let text = str::from_utf8(content.trim_ascii()).unwrap_or_default();
    let timestamp = match format.and_then(|format| format.parse_date(text, &TimeZone::UTC, false)) {
        // `parse_date` saturates.
        Some(Timestamp::MIN | Timestamp::MAX) => None,
        Some(timestamp) => Some(timestamp),
        None => common_timestamp.or_else(|| parse_timestamp_spelling(text)),
    };
    timestamp.map(Some).ok_or_else(|| {
        format_error!(
            InvalidDocument,
            "failed to parse field [{TIMESTAMP_FIELD}]: {} is not an ISO 8601 date or an epoch number within the years 0 to 9999{}",
            String::from_utf8_lossy(&value[..value.len().min(100)]),
            format.map_or(String::new(), |format| format!(", and does not have the format [{}]", format.as_str()))
        )
    })
}
