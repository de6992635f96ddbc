//! Recognizes input that does not consist of lines of text, so that `dunlin ingest` can refuse it by name.

use std::collections::BTreeSet;

/// The offset, the magic number and the name of a file type.
const SIGNATURES: [(usize, &[u8], &str); 17] = [
    (0, b"\x1f\x8b", "gzip"),
    (0, b"\x1f\x9d", "compress (.Z)"),
    (0, b"\x28\xb5\x2f\xfd", "zstd"),
    (0, b"\xfd7zXZ\0", "xz"),
    (4, b"1AY&SY", "bzip2"),
    (4, b"\x17rE8P\x90", "bzip2"),
    (0, b"\x04\x22\x4d\x18", "lz4"),
    (0, b"\x5d\0\0", "lzma"),
    (0, b"PK\x03\x04", "zip"),
    (0, b"7z\xbc\xaf\x27\x1c", "7z"),
    (256, b"\0ustar", "tar"),
    (0, b"LPKSHHRH", "a systemd journal"),
    (0, b"ElfFile\0", "a Windows event log"),
    (0, b"SQLite format 3\0", "an SQLite database"),
    (0, b"%PDF-", "PDF"),
    (0, b"\xff\xfe", WIDE_ENCODING),
    (0, b"\xfe\xff", WIDE_ENCODING),
];
pub const WIDE_ENCODING: &str = "UTF-16 or UTF-32";
/// A shorter run of NUL bytes can be part of a UTF-16 or UTF-32 character.
pub const MIN_PADDING_BYTES: usize = 4;
/// Text uses few different control characters, even if one of them separates its fields.
const MIN_DISTINCT_CONTROL_BYTES: usize = 6;
/// Compressed data has 9%.
const MIN_CONTROL_BYTE_PERCENT: usize = 4;
const MAX_NUL_RUNS_PER_LINE: usize = 3;
const MIN_TEXT_LINE_BYTES: usize = 16;

fn find_signature(bytes: &[u8]) -> Option<&'static str> {
    SIGNATURES.iter().find_map(|&(offset, magic_number, name)| {
        bytes.get(offset..)?.starts_with(magic_number).then_some(name)
    })
}

pub fn find_unsupported_type(first_bytes: &[u8]) -> Option<&'static str> {
    let is_wide = has_wide_characters(first_bytes) || has_wide_line_feeds(first_bytes);
    find_signature(first_bytes).or(is_wide.then_some(WIDE_ENCODING))
}

/// Recognizes binary data after text, as in the concatenation of a log and its compressed rotations. A fragment of it
/// below `MIN_TEXT_LINE_BYTES` can be valid UTF-8 by chance.
pub fn is_binary_line(line: &[u8], is_previous_line_binary: bool) -> bool {
    if has_invalid_utf8(line) {
        is_previous_line_binary
            || is_binary(line)
            || find_signature(line).is_some_and(|name| name != WIDE_ENCODING)
    } else {
        is_previous_line_binary && line.len() < MIN_TEXT_LINE_BYTES && !line.starts_with(b"{\"")
    }
}

/// Whether over a quarter of the other bytes are followed by a short run of NUL bytes, as ASCII is in UTF-16 and UTF-32.
pub fn has_wide_characters(bytes: &[u8]) -> bool {
    let (mut short_run_count, mut other_byte_count) = (0, 0);
    for run in bytes.chunk_by(|left, right| (*left == 0) == (*right == 0)) {
        match run[0] {
            0 => short_run_count += usize::from(run.len() < MIN_PADDING_BYTES),
            _ => other_byte_count += run.len(),
        }
    }
    short_run_count > 1 && short_run_count * 4 > other_byte_count
}

/// Recognizes UTF-16 with little ASCII: it is not UTF-8 text, and over a third of its LF bytes are 16-bit code units.
fn has_wide_line_feeds(bytes: &[u8]) -> bool {
    let is_nul = |index: usize, offset| bytes.get(index.wrapping_add_signed(offset)) == Some(&0);
    let line_feed_indexes = (0..bytes.len()).filter(|&index| bytes[index] == b'\n');
    let wide_indexes = line_feed_indexes.clone().filter(|&index| {
        let direction = if index % 2 == 0 { 1 } else { -1 };
        is_nul(index, direction) && !(is_nul(index, 2 * direction) && is_nul(index, 3 * direction))
    });
    wide_indexes.count() * 3 > line_feed_indexes.count()
        && (has_invalid_utf8(bytes) || bytes.iter().any(is_binary_control))
}

/// Binary data has either many different control bytes, as compressed data does, or small integers and NUL-padded fields.
pub fn is_binary(first_bytes: &[u8]) -> bool {
    let control_bytes: Vec<u8> = first_bytes.iter().copied().filter(is_binary_control).collect();
    let byte_count = first_bytes.iter().filter(|&&byte| byte != 0).count();
    let nul_run_count = first_bytes.windows(2).filter(|pair| pair[0] != 0 && pair[1] == 0).count();
    let has_padded_fields =
        nul_run_count > MAX_NUL_RUNS_PER_LINE * first_bytes.split(|&byte| byte == b'\n').count();
    let has_many_control_bytes = control_bytes.len() * 100 >= byte_count * MIN_CONTROL_BYTE_PERCENT
        && BTreeSet::from_iter(control_bytes).len() >= MIN_DISTINCT_CONTROL_BYTES;
    (has_many_control_bytes && has_invalid_utf8(first_bytes))
        || (has_padded_fields && first_bytes.iter().any(|byte| (1..b'\t').contains(byte)))
}

/// Excludes NUL and the control characters of terminal output.
fn is_binary_control(byte: &u8) -> bool {
    matches!(byte, 0x01..=0x06 | 0x0e..=0x1a | 0x1c..=0x1f)
}

/// `bytes` may end inside a character.
fn has_invalid_utf8(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_err_and(|error| error.error_len().is_some())
}
