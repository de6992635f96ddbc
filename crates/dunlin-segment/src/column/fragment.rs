//! Matches a part of a token that is delimited by punctuation, such as `ioexception` in `java.io.ioexception`.

use wide::u8x16;

use super::PartSketch;
use crate::Bitmap;
use crate::analyzer::convert_to_str;
use crate::packed::StringTable;

const BLOCK_BYTES: usize = 64;
/// The first bytes of U+0130 and U+212A, the only other characters whose lowercase form is ASCII.
const ASCII_FOLDING_LEAD_BYTES: [u8; 2] = [0xc4, 0xe2];

#[derive(Clone, Debug)]
pub struct TokenFragment {
    pub(super) text: String,
    pub(crate) sketch: PartSketch,
    /// A matching token may have more characters before `text`, if punctuation separates them from it.
    pub is_start_open: bool,
    /// The same for the characters after `text`.
    pub is_end_open: bool,
}

impl TokenFragment {
    /// `text` is a token, as the analyzer emits it.
    pub fn new(text: String, is_start_open: bool, is_end_open: bool) -> Self {
        Self { sketch: PartSketch::from_fragment(text.as_bytes()), text, is_start_open, is_end_open }
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// `token` is lowercased.
    pub fn matches_token(&self, token: &[u8]) -> bool {
        let text = self.text.as_bytes();
        let Some(last_start) = token.len().checked_sub(text.len()) else { return false };
        let is_boundary = |offset: usize| {
            offset == 0
                || offset == token.len()
                || convert_to_str(token).split_at_checked(offset).is_some_and(|(before, after)| {
                    !before.ends_with(char::is_alphanumeric) || !after.starts_with(char::is_alphanumeric)
                })
        };
        let min_start = if self.is_end_open { 0 } else { last_start };
        let max_start = if self.is_start_open { last_start } else { 0 };
        (min_start..max_start + 1).any(|start| {
            token.get(start) == text.first()
                && token[start..].starts_with(text)
                && is_boundary(start)
                && is_boundary(start + text.len())
        })
    }

    /// The entries of `table` whose lowercased form may contain `text`, from one pass over its bytes.
    pub(super) fn find_candidates(&self, table: &StringTable<'_>) -> Bitmap {
        let (haystack, needle) = (table.as_bytes(), self.text.as_bytes());
        let (mut candidates, mut ordinal) = (Bitmap::new_empty(table.len()), 0);
        if needle.is_empty() || !needle.is_ascii() && haystack.is_ascii() {
            return candidates;
        }
        if !needle.is_ascii() {
            return Bitmap::from_predicate(table.len(), |ordinal| !table.get(ordinal).is_ascii());
        }
        let mut check_position = |position: usize| {
            let window = haystack.get(position..position + needle.len());
            if window.is_some_and(|window| window.eq_ignore_ascii_case(needle))
                || ASCII_FOLDING_LEAD_BYTES.contains(&haystack[position])
            {
                ordinal = table.offsets.find_range(ordinal, position as u32);
                candidates.insert(ordinal);
            }
        };
        // Three bytes of `needle` are compared at each position, without the bit that distinguishes case.
        // Letters are rarer than digits in variables.
        let letter_offset =
            (needle.len() / 2..needle.len() - 1).find(|&offset| needle[offset].is_ascii_alphabetic());
        let offsets = [0, letter_offset.unwrap_or(needle.len() / 2), needle.len() - 1];
        let (expected, case_bit) =
            (offsets.map(|offset| u8x16::splat(needle[offset] | 0x20)), u8x16::splat(0x20));
        let get_block =
            |start: usize| Some(haystack.get(start..)?.first_chunk::<BLOCK_BYTES>()?.as_chunks().0);
        let mut start = 0;
        while let (Some(first), Some(middle), Some(last)) =
            (get_block(start), get_block(start + offsets[1]), get_block(start + offsets[2]))
        {
            // The high bit is set at a possible match, and at a byte that is not ASCII.
            let compare_lanes = |index: usize| {
                let compare = |bytes, expected| (u8x16::from_array(bytes) | case_bit).simd_eq(expected);
                compare(first[index], expected[0])
                    & compare(middle[index], expected[1])
                    & compare(last[index], expected[2])
                    | u8x16::from_array(first[index])
            };
            let flags = [compare_lanes(0), compare_lanes(1), compare_lanes(2), compare_lanes(3)];
            if (flags[0] | flags[1] | flags[2] | flags[3]).to_bitmask() != 0 {
                let mut mask =
                    flags.iter().rev().fold(0, |mask, lanes| mask << 16 | u64::from(lanes.to_bitmask()));
                while mask != 0 {
                    check_position(start + mask.trailing_zeros() as usize);
                    mask &= mask - 1;
                }
            }
            start += BLOCK_BYTES;
        }
        (start..haystack.len())
            .filter(|&position| {
                haystack[position] | 0x20 == needle[0] | 0x20 || !haystack[position].is_ascii()
            })
            .for_each(check_position);
        candidates
    }
}
