//! Turns bytes into text, and tells beforehand how long that becomes.

use std::borrow::Cow;

/// As `String::from_utf8_lossy`, which is several times slower on valid text.
pub(super) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}

/// The length of `decode_text(bytes)`.
pub(super) fn measure_decoded_length(bytes: &[u8]) -> usize {
    let replacement_bytes = char::REPLACEMENT_CHARACTER.len_utf8();
    bytes
        .utf8_chunks()
        .map(|chunk| chunk.valid().len() + chunk.invalid().len().min(1) * replacement_bytes)
        .sum()
}

/// At least the length of valid UTF-8 `text` in a JSON string.
pub(super) fn measure_escaped_length(text: &[u8]) -> usize {
    let measure_byte = |&byte: &u8| match byte {
        b'"' | b'\\' => 2,
        ..b' ' => 6,
        _ => 1,
    };
    text.iter().map(measure_byte).sum()
}
