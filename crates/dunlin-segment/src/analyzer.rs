//! The standard analyzer: Unicode word boundaries (UAX #29), lowercased, at most 255 characters per token.
//! Unlike in Lucene, a terminal escape sequence, such as a colour code, separates words and has no token.
//!
//! Invariant: the ASCII path gives the same tokens as the Unicode path. Segments store token boundaries, so
//! a change to them is a format change.

#[cfg(test)]
mod tests;

use std::ops::Range;

use icu_properties::props::{ExtendedPictographic, LineBreak, Script, WordBreak};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_segmentation::UnicodeSegmentation;
use wide::u8x16;

/// A longer word is split.
pub const MAX_TOKEN_CHARACTERS: usize = 255;

const ESCAPE: u8 = 0x1b;
/// The ASCII punctuation that a token can contain.
pub(crate) const JOINERS: [u8; 6] = *b"_.':,;";

/// Calls `visit(lowercased token, byte range in text)`. Tokens have consecutive positions.
pub fn tokenize(text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
    let mut buffer = String::new();
    visit_token_spans(text.as_bytes(), |span, _| {
        visit(convert_to_lowercase(&text.as_bytes()[span.clone()], &mut buffer), span)
    });
}

/// As [`tokenize`], but a word of over 255 characters is one token.
pub fn tokenize_unsplit(text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
    let (mut spans, mut may_continue) = (Vec::<Range<usize>>::new(), false);
    visit_token_spans(text.as_bytes(), |span, _| {
        let is_full = text[span.clone()].chars().count() == MAX_TOKEN_CHARACTERS;
        match spans.last_mut() {
            Some(last) if may_continue && last.end == span.start => last.end = span.end,
            _ => spans.push(span),
        }
        may_continue = is_full;
    });
    let mut buffer = String::new();
    for span in spans {
        visit(convert_to_lowercase(&text.as_bytes()[span.clone()], &mut buffer), span)
    }
}

/// Appends `text` lowercased as the analyzer does it, for prefix and wildcard patterns.
pub fn append_lowercase(text: &str, output: &mut String) {
    if text.is_ascii() {
        let start = output.len();
        output.push_str(text);
        output[start..].make_ascii_lowercase();
    } else {
        // One character maps to one character, whatever its neighbours, as in Lucene.
        output.extend(text.chars().filter_map(|character| character.to_lowercase().next()));
    }
}

/// Stored strings are valid UTF-8 unless the segment is malformed.
#[inline]
pub fn convert_to_str(bytes: &[u8]) -> &str {
    simdutf8::basic::from_utf8(bytes).unwrap_or_default()
}

#[inline]
pub(crate) fn is_lowercase_ascii(bytes: &[u8]) -> bool {
    bytes.iter().fold(true, |is_lowercase, byte| is_lowercase & byte.is_ascii() & !byte.is_ascii_uppercase())
}

#[inline]
pub(crate) fn convert_to_lowercase<'a>(token: &'a [u8], buffer: &'a mut String) -> &'a str {
    if is_lowercase_ascii(token) {
        return convert_to_str(token);
    }
    buffer.clear();
    append_lowercase(convert_to_str(token), buffer);
    buffer
}

/// [`convert_to_lowercase`] without UTF-8 validation in the common case.
#[inline]
pub(crate) fn convert_to_lowercase_bytes<'a>(token: &'a [u8], buffer: &'a mut String) -> &'a [u8] {
    if is_lowercase_ascii(token) { token } else { convert_to_lowercase(token, buffer).as_bytes() }
}

/// Whether the ASCII `byte` is outside every token, whatever its neighbours.
pub(crate) fn is_delimiter(byte: u8) -> bool {
    !byte.is_ascii_alphanumeric() && !JOINERS.contains(&byte)
}

pub(crate) fn has_digit(bytes: &[u8]) -> bool {
    bytes.iter().any(u8::is_ascii_digit)
}

/// Calls `visit(byte range, whether it has an ASCII digit)` for each token.
#[inline]
pub fn visit_token_spans(text: &[u8], mut visit: impl FnMut(Range<usize>, bool)) {
    if has_escape(text) {
        visit_spans_between_escapes(convert_to_str(text), &mut visit)
    } else if text.is_ascii() {
        visit_ascii_spans(text, &mut visit)
    } else {
        visit_mixed_spans(convert_to_str(text), &mut visit)
    }
}

#[inline]
pub(crate) fn has_escape(text: &[u8]) -> bool {
    memchr::memchr(ESCAPE, text).is_some()
}

/// The length of the ECMA-48 control sequence (`ESC [ 1;31 m`) or character set selection (`ESC ( B`) that
/// `text` starts with. Of any other sequence, only the escape character counts.
fn measure_escape_sequence(text: &[u8]) -> usize {
    match text {
        [_, b'[', rest @ ..] => {
            let parameter_length = rest.iter().take_while(|byte| matches!(byte, b'0'..=b'?')).count();
            if matches!(rest.get(parameter_length), Some(b'@'..=b'~')) { parameter_length + 3 } else { 1 }
        }
        [_, b'(', b'B', ..] => 3,
        _ => 1,
    }
}

#[inline(never)]
fn visit_spans_between_escapes(text: &str, visit: &mut dyn FnMut(Range<usize>, bool)) {
    let mut start = 0;
    for end in memchr::memchr_iter(ESCAPE, text.as_bytes()).chain([text.len()]) {
        visit_mixed_spans(&text[start..end], &mut |span, has_digit| {
            visit(start + span.start..start + span.end, has_digit)
        });
        start = end + measure_escape_sequence(&text.as_bytes()[end..]);
    }
}

/// One bit per byte of a 64-byte window.
struct WindowMasks {
    word: u64,
    digit: u64,
    alphanumeric: u64,
}

#[inline(always)]
fn classify_window(window: &[u8; 64]) -> WindowMasks {
    let (mut letter, mut digit, mut underscore, mut joins_letters, mut joins_digits) = (0, 0, 0, 0, 0);
    for (index, &block) in window.as_chunks::<16>().0.iter().enumerate() {
        let bytes = u8x16::from_array(block);
        let find_byte = |byte| bytes.simd_eq(u8x16::splat(byte));
        let find_range = |bytes: u8x16, first: u8, last: u8| {
            let offsets = bytes - u8x16::splat(first);
            offsets.min(u8x16::splat(last - first)).simd_eq(offsets)
        };
        let to_mask = |matches: u8x16| u64::from(matches.to_bitmask()) << (index * 16);
        let joins_both = find_byte(b'.') | find_byte(b'\'');
        letter |= to_mask(find_range(bytes | u8x16::splat(0x20), b'a', b'z'));
        digit |= to_mask(find_range(bytes, b'0', b'9'));
        underscore |= to_mask(find_byte(b'_'));
        joins_letters |= to_mask(joins_both | find_byte(b':'));
        joins_digits |= to_mask(joins_both | find_byte(b',') | find_byte(b';'));
    }
    let joiners = joins_letters & letter << 1 & letter >> 1 | joins_digits & digit << 1 & digit >> 1;
    WindowMasks { word: letter | digit | underscore | joiners, digit, alphanumeric: letter | digit }
}

/// Each window starts at a word boundary, so its masks need no bytes before it.
#[inline]
fn visit_ascii_spans(text: &[u8], visit: &mut impl FnMut(Range<usize>, bool)) {
    let mut position = 0;
    while position < text.len() {
        let rest = &text[position..];
        let mut padded = [0; 64];
        let masks = classify_window(rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        }));
        let mut starts = masks.word & !(masks.word << 1);
        let mut lasts = masks.word & !(masks.word >> 1);
        let mut advance = 64;
        if rest.len() > 64 && masks.word >> 62 != 0 {
            // The last word may continue after the window.
            advance = starts.ilog2() as usize;
            starts ^= 1 << advance;
            if advance == 0 {
                position = visit_long_ascii_word(text, position, visit);
                continue;
            }
        }
        while starts != 0 {
            let (start, last) = (starts.trailing_zeros() as usize, lasts.trailing_zeros() as usize);
            let token_mask = (lasts ^ (lasts - 1)) & (u64::MAX << start);
            if token_mask & masks.alphanumeric != 0 {
                visit(position + start..position + last + 1, token_mask & masks.digit != 0);
            }
            starts &= starts - 1;
            lasts &= lasts - 1;
        }
        position += advance;
    }
}

/// Visits the word at `start` and returns its end.
#[cold]
fn visit_long_ascii_word(text: &[u8], start: usize, visit: &mut dyn FnMut(Range<usize>, bool)) -> usize {
    let mut end = start + 1;
    while let Some(&byte) = text.get(end) {
        let is_between =
            |class: fn(&u8) -> bool| class(&text[end - 1]) && text.get(end + 1).is_some_and(class);
        let is_in_word = byte.is_ascii_alphanumeric()
            || byte == b'_'
            || matches!(byte, b'.' | b'\'' | b':') && is_between(u8::is_ascii_alphabetic)
            || matches!(byte, b'.' | b'\'' | b',' | b';') && is_between(u8::is_ascii_digit);
        if !is_in_word {
            break;
        }
        end += 1;
    }
    if text[start..end].iter().any(u8::is_ascii_alphanumeric) {
        visit_word(convert_to_str(&text[start..end]), start, visit);
    }
    end
}

/// No token spans a space, so only the space-delimited parts with other characters take the Unicode path.
#[inline(never)]
fn visit_mixed_spans(text: &str, visit: &mut dyn FnMut(Range<usize>, bool)) {
    let bytes = text.as_bytes();
    let mut position = 0;
    while position < bytes.len() {
        let (start, end) = match bytes[position..].iter().position(|byte| !byte.is_ascii()) {
            Some(distance) => (
                memchr::memrchr(b' ', &bytes[position..position + distance])
                    .map_or(position, |space| position + space + 1),
                memchr::memchr(b' ', &bytes[position + distance..])
                    .map_or(bytes.len(), |space| position + distance + space),
            ),
            None => (bytes.len(), bytes.len()),
        };
        visit_ascii_spans(&bytes[position..start], &mut |span, has_digit| {
            visit(position + span.start..position + span.end, has_digit)
        });
        visit_unicode_spans(&text[start..end], start, visit);
        position = end;
    }
}

fn visit_unicode_spans(text: &str, offset: usize, visit: &mut dyn FnMut(Range<usize>, bool)) {
    let mut segments = text.split_word_bound_indices().peekable();
    while let Some((start, segment)) = segments.next() {
        let mut end = start + segment.len();
        if segment.starts_with(is_southeast_asian) {
            while let Some((_, next)) = segments.next_if(|(_, next)| next.starts_with(is_southeast_asian)) {
                end += next.len();
            }
        }
        if is_token(&text[start..end]) {
            visit_word(&text[start..end], offset + start, visit);
        }
    }
}

fn visit_word(mut word: &str, mut offset: usize, visit: &mut dyn FnMut(Range<usize>, bool)) {
    while !word.is_empty() {
        let length = word.char_indices().nth(MAX_TOKEN_CHARACTERS).map_or(word.len(), |(index, _)| index);
        visit(offset..offset + length, has_digit(&word.as_bytes()[..length]));
        word = &word[length..];
        offset += length;
    }
}

/// The name that Lucene's standard tokenizer gives to the type of `token`.
pub fn classify_token(token: &str) -> &'static str {
    if token.starts_with(|first: char| first.is_ascii_alphabetic()) {
        return "<ALPHANUM>";
    }
    let get_word_break = |character| CodePointMapData::<WordBreak>::new().get(character);
    let get_script = |character| CodePointMapData::<Script>::new().get(character);
    let has_only = |predicate: &dyn Fn(char) -> bool| {
        token.chars().all(|character| {
            predicate(character)
                || matches!(get_word_break(character), WordBreak::Extend | WordBreak::Format | WordBreak::ZWJ)
        })
    };
    let has_any =
        |classes: &[WordBreak]| token.contains(|character| classes.contains(&get_word_break(character)));
    match token.chars().next().map(get_script) {
        _ if has_only(&|character| get_script(character) == Script::Hangul) => "<HANGUL>",
        _ if has_only(&|character| get_word_break(character) == WordBreak::Katakana) => "<KATAKANA>",
        _ if has_any(&[WordBreak::ALetter, WordBreak::HebrewLetter, WordBreak::Katakana]) => "<ALPHANUM>",
        _ if token.ends_with('\u{20e3}') => "<EMOJI>",
        _ if has_any(&[WordBreak::Numeric]) => "<NUM>",
        _ if token.starts_with(is_southeast_asian) => "<SOUTHEAST_ASIAN>",
        Some(Script::Han) => "<IDEOGRAPHIC>",
        Some(Script::Hiragana) => "<HIRAGANA>",
        _ => "<EMOJI>",
    }
}

/// Letters of the scripts without spaces, such as Thai and Khmer, whose runs are single tokens.
fn is_southeast_asian(character: char) -> bool {
    CodePointMapData::<LineBreak>::new().get(character) == LineBreak::ComplexContext
}

/// Whether the text between two word boundaries is a word, an ideograph or an emoji.
fn is_token(segment: &str) -> bool {
    let get_word_break = |character| CodePointMapData::<WordBreak>::new().get(character);
    let is_letter_or_digit = |character| {
        matches!(
            get_word_break(character),
            WordBreak::ALetter | WordBreak::HebrewLetter | WordBreak::Katakana | WordBreak::Numeric
        )
    };
    let is_standalone = |character| {
        matches!(CodePointMapData::<Script>::new().get(character), Script::Han | Script::Hiragana)
            || CodePointSetData::new::<ExtendedPictographic>().contains(character)
            || is_southeast_asian(character)
    };
    let is_flag = || {
        segment.chars().filter(|&character| get_word_break(character) == WordBreak::RegionalIndicator).count()
            == 2
    };
    let is_keycap = || segment.starts_with(['#', '*']) && segment.contains('\u{20e3}');
    segment.contains(is_letter_or_digit) || segment.starts_with(is_standalone) || is_flag() || is_keycap()
}
