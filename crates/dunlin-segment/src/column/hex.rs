//! Sorted dictionaries of lowercase hexadecimal ids and UUIDs, at two digits per byte.

use std::ops::Range;

use dunlin_core::Result;
use wide::u8x16;

use crate::interner::StringList;
use crate::section::{SectionReader, SectionWriter, report_malformed};
use crate::{Bitmap, TokenMatcher};

const MAX_LENGTH: usize = 64;
const MIN_DIGIT_COUNT: usize = 8;
/// The text of this many entries stays in the first-level cache.
const SEARCHED_BLOCK_LENGTH: u32 = 256;

fn is_hex_digit(byte: u8) -> bool {
    byte.is_ascii_digit() | (b'a'..=b'f').contains(&byte)
}

/// What all entries share: their length and the positions of their dashes.
#[derive(Clone, Copy)]
pub(super) struct HexLayout {
    length: usize,
    dashes: u64,
}

impl HexLayout {
    pub fn detect(strings: &StringList) -> Option<Self> {
        let first = strings.iter().next().filter(|first| first.len() <= MAX_LENGTH)?;
        let dashes = first.iter().rev().fold(0, |dashes, &byte| dashes << 1 | u64::from(byte == b'-'));
        let layout = Self { length: first.len(), dashes };
        let matches_first = |string: &[u8]| {
            let pairs = string.iter().zip(first);
            string.len() == first.len()
                && pairs.fold(true, |is_valid, (&byte, &model)| {
                    is_valid & if model == b'-' { byte == b'-' } else { is_hex_digit(byte) }
                })
        };
        (layout.is_valid() && strings.iter().all(matches_first)).then_some(layout)
    }

    fn is_valid(self) -> bool {
        self.length <= MAX_LENGTH
            && self.dashes.checked_shr(self.length as u32).unwrap_or(0) == 0
            && self.get_digit_count() >= MIN_DIGIT_COUNT
            && self.get_digit_count().is_multiple_of(2)
    }

    fn get_digit_count(self) -> usize {
        self.length - self.dashes.count_ones() as usize
    }

    /// The byte ranges between dashes, which are the tokens of every entry.
    fn list_token_spans(self) -> impl Iterator<Item = Range<usize>> {
        let mut digits = !self.dashes & u64::MAX >> (MAX_LENGTH - self.length);
        std::iter::from_fn(move || {
            let start = std::num::NonZero::new(digits)?.trailing_zeros();
            let end = start + (digits >> start).trailing_ones();
            digits &= u64::MAX.checked_shl(end).unwrap_or(0);
            Some(start as usize..end as usize)
        })
    }
}

pub(super) fn write_hex_entries(
    layout: HexLayout,
    strings: &StringList,
    order: &[u32],
    output: &mut SectionWriter,
) {
    output.write_varint(layout.length as u64);
    output.write_varint(layout.dashes);
    let output = output.start_bytes(order.len() * layout.get_digit_count() / 2);
    let mut digits = Vec::new();
    for &id in order {
        let mut string = strings.get(id);
        if layout.dashes != 0 {
            digits.clear();
            layout.list_token_spans().for_each(|span| digits.extend_from_slice(&string[span]));
            string = &digits;
        }
        output.extend(string.as_chunks().0.iter().map(|&pair| {
            let pair = u16::from_le_bytes(pair);
            let nibbles = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
            (nibbles << 4 | nibbles >> 8) as u8
        }));
    }
}

#[derive(Clone, Copy)]
pub(super) struct HexEntries<'a> {
    layout: HexLayout,
    entry_bytes: usize,
    bytes: &'a [u8],
}

impl<'a> HexEntries<'a> {
    pub fn read(reader: &mut SectionReader<'a>) -> Result<Self> {
        let layout =
            HexLayout { length: reader.trailer.read_u32()? as usize, dashes: reader.trailer.read_u64()? };
        if !layout.is_valid() {
            return Err(report_malformed("hexadecimal dictionary"));
        }
        Ok(Self { layout, entry_bytes: layout.get_digit_count() / 2, bytes: reader.read_bytes()? })
    }

    pub fn len(&self) -> u32 {
        (self.bytes.len() / self.entry_bytes) as u32
    }

    pub fn count_tokens_per_entry(&self) -> usize {
        self.layout.list_token_spans().count()
    }

    /// False if no entry can have a token that `matcher` accepts.
    pub fn may_match(&self, matcher: &TokenMatcher<'_>) -> bool {
        let prefix = matcher.get_literal().as_bytes();
        let has_length = |span: Range<usize>| {
            span.len() == prefix.len()
                || matches!(matcher, TokenMatcher::Pattern { .. }) && span.len() > prefix.len()
        };
        prefix.iter().copied().all(is_hex_digit) && self.layout.list_token_spans().any(has_length)
    }

    /// Whether a token of `length` digits can only be at the start of an entry.
    pub fn is_leading_token_length(&self, length: usize) -> bool {
        self.layout.list_token_spans().all(|span| span.start == 0 || span.len() != length)
    }

    /// The entries that have `token`, which consists of hexadecimal digits.
    pub fn find_token_entries(&self, token: &str) -> Bitmap {
        let digits: Vec<u8> = token.chars().filter_map(|digit| Some(digit.to_digit(16)? as u8)).collect();
        let (mut entries, mut first_digit) = (Bitmap::new_empty(self.len()), 0);
        for span in self.layout.list_token_spans() {
            if span.len() == digits.len() {
                for (ordinal, entry) in (0..).zip(self.bytes.chunks_exact(self.entry_bytes)) {
                    let get_digit = |index: usize| entry[index / 2] >> (4 - index % 2 * 4) & 15;
                    if (first_digit..).zip(&digits).all(|(index, &digit)| get_digit(index) == digit) {
                        entries.insert(ordinal);
                    }
                }
            }
            first_digit += span.len();
        }
        entries
    }

    /// The entries that contain one of the lowercase `substrings`, or `None` if there are no substrings.
    pub fn find_substring_candidates(&self, substrings: &[String]) -> Option<Bitmap> {
        if substrings.is_empty() {
            return None;
        }
        let may_occur =
            |substring: &&String| substring.bytes().all(|byte| is_hex_digit(byte) || byte == b'-');
        let finders = Vec::from_iter(substrings.iter().filter(may_occur).map(memchr::memmem::Finder::new));
        let (mut entries, mut text) = (Bitmap::new_empty(self.len()), Vec::new());
        for first in
            (0..self.len()).step_by(SEARCHED_BLOCK_LENGTH as usize).take_while(|_| !finders.is_empty())
        {
            text.clear();
            for ordinal in first..self.len().min(first + SEARCHED_BLOCK_LENGTH) {
                self.append_to(ordinal, &mut text);
                text.push(b' ');
            }
            for start in finders.iter().flat_map(|finder| finder.find_iter(&text)) {
                entries.insert(first + (start.min(text.len() - 1) / (self.layout.length + 1)) as u32);
            }
        }
        Some(entries)
    }

    #[inline]
    pub fn prefetch(&self, ordinal: u32) {
        crate::kernels::prefetch_element(self.bytes, ordinal as usize * self.entry_bytes);
    }

    /// The position of `text` among entries that are random. `None` if no entry can equal it.
    pub fn estimate_ordinal(&self, text: &[u8]) -> Option<u32> {
        if text.len() != self.layout.length {
            return None;
        }
        let mut digits = text.iter().filter(|&&byte| byte != b'-').take(4);
        let leading_digits =
            digits.try_fold(0, |value, &digit| Some(value << 4 | char::from(digit).to_digit(16)?))?;
        let ordinal = ((u64::from(leading_digits) * u64::from(self.len())) >> 16) as u32;
        let margin = self.len().isqrt() / 2;
        let rest = &self.bytes[ordinal.saturating_sub(margin) as usize * self.entry_bytes..];
        crate::kernels::prefetch_elements(&rest[..rest.len().min(2 * margin as usize * self.entry_bytes)]);
        Some(ordinal)
    }

    /// Whether each entry is its own only token.
    pub fn has_no_dashes(&self) -> bool {
        self.layout.dashes == 0
    }

    #[inline]
    pub fn append_to(&self, ordinal: u32, output: &mut Vec<u8>) {
        let start = ordinal as usize * self.entry_bytes;
        let Some(packed) = self.bytes.get(start..start + self.entry_bytes) else { return };
        let mut digits = [[0; 32]; MAX_LENGTH / 32];
        for (block, offset) in digits.iter_mut().zip((0..packed.len()).step_by(16)) {
            let rest = &self.bytes[start + offset..];
            let bytes = rest
                .first_chunk()
                .copied()
                .unwrap_or_else(|| std::array::from_fn(|index| *rest.get(index).unwrap_or(&0)));
            let high_nibbles = u8x16::from_array(bytes.map(|byte| byte >> 4));
            let low_nibbles = u8x16::from_array(bytes) & u8x16::splat(15);
            let halves = [
                u8x16::interleave_low(high_nibbles, low_nibbles),
                u8x16::interleave_high(high_nibbles, low_nibbles),
            ];
            for (target, nibbles) in block.as_chunks_mut().0.iter_mut().zip(halves) {
                let is_letter = nibbles.max(u8x16::splat(10)).simd_eq(nibbles);
                *target =
                    (nibbles + u8x16::splat(b'0') + (is_letter & u8x16::splat(b'a' - b'0' - 10))).to_array();
            }
        }
        let mut digits = digits.as_flattened();
        let start = output.len();
        if self.has_no_dashes() {
            output.extend_from_slice(digits);
            return output.truncate(start + self.layout.length);
        }
        output.resize(start + self.layout.length, b'-');
        for span in self.layout.list_token_spans() {
            output[start..][span.clone()].copy_from_slice(&digits[..span.len()]);
            digits = &digits[span.len()..];
        }
    }
}
