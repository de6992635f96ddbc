//! Finds the entries of a string table that contain a substring, with one search over all of its bytes.

use wide::u8x16;

use crate::Bitmap;
use crate::analyzer::{has_escape, is_delimiter};
use crate::packed::StringTable;

const BLOCK_BYTES: usize = 64;
/// The first bytes of U+0130, U+017F and U+212A, the only other characters whose lowercase or case-folded form has an
/// ASCII letter.
const ASCII_FOLDING_LEAD_BYTES: [u8; 3] = [0xc4, 0xc5, 0xe2];
/// Bounds the comparison at each position.
const MAX_NEEDLE_BYTES: usize = 40;

/// The entries whose lowercased or case-folded form may contain one of `substrings`, or `None` if there are no substrings.
pub(super) fn find_substring_candidates(table: &StringTable<'_>, substrings: &[String]) -> Option<Bitmap> {
    let candidates =
        substrings.iter().map(|substring| search_substring(table, substring.as_bytes(), false).1);
    candidates.reduce(|mut union, others| {
        union.union_with(&others);
        union
    })
}

/// The entries that certainly have the token `needle`, and the others whose lowercased form may contain it.
/// Unless `is_token`, the first set is empty.
pub(super) fn search_substring(table: &StringTable<'_>, needle: &[u8], is_token: bool) -> (Bitmap, Bitmap) {
    let (haystack, mut matches) = (table.as_bytes(), Bitmap::new_empty(table.len()));
    let mut candidates = matches.clone();
    if needle.is_empty() || !needle.is_ascii() && haystack.is_ascii() {
        return (matches, candidates);
    }
    if !needle.is_ascii() {
        return (matches, Bitmap::from_predicate(table.len(), |ordinal| !table.get(ordinal).is_ascii()));
    }
    let is_token = is_token && needle.len() <= MAX_NEEDLE_BYTES;
    let needle = &needle[..needle.len().min(MAX_NEEDLE_BYTES)];
    // A part of an escape sequence can be between delimiters, but is no token.
    let is_plain_text = |text: &[u8]| text.is_ascii() && !has_escape(text);
    let has_only_plain_text = std::cell::LazyCell::new(|| is_plain_text(haystack));
    let (mut ordinal, mut next_start) = (0, 0);
    visit_possible_starts(haystack, needle, |start| {
        let end = start + needle.len();
        let is_equal = || haystack.get(start..end).is_some_and(|window| window.eq_ignore_ascii_case(needle));
        if start < next_start || !is_equal() && !ASCII_FOLDING_LEAD_BYTES.contains(&haystack[start]) {
            return;
        }
        ordinal = table.offsets.find_range(ordinal, start as u32);
        let entry = table.offsets.get_range(ordinal, haystack.len() as u32);
        let (entry_start, entry_end) = (entry.start as usize, entry.end as usize);
        let is_match = is_token
            && (start == entry_start || start > entry_start && is_delimiter(haystack[start - 1]))
            && (end == entry_end || end < entry_end && is_delimiter(haystack[end]))
            && (*has_only_plain_text || is_plain_text(table.get(ordinal)));
        if is_match { &mut matches } else { &mut candidates }.insert(ordinal);
        next_start = entry_end;
    });
    (matches, candidates)
}

/// Calls `visit`, in ascending order, with a superset of the positions that have `needle` in any case or a byte that
/// is not ASCII. `needle` is not empty.
#[inline]
fn visit_possible_starts(haystack: &[u8], needle: &[u8], mut visit: impl FnMut(usize)) {
    // Three bytes of `needle` are compared at each position, without the bit that distinguishes case.
    // Letters are rarer than digits in variables.
    let letter_offset =
        (needle.len() / 2..needle.len() - 1).find(|&offset| needle[offset].is_ascii_alphabetic());
    let offsets = [0, letter_offset.unwrap_or(needle.len() / 2), needle.len() - 1];
    let (expected, case_bit) =
        (offsets.map(|offset| u8x16::splat(needle[offset] | 0x20)), u8x16::splat(0x20));
    let get_block = |start: usize| Some(haystack.get(start..)?.first_chunk::<BLOCK_BYTES>()?.as_chunks().0);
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
                visit(start + mask.trailing_zeros() as usize);
                mask &= mask - 1;
            }
        }
        start += BLOCK_BYTES;
    }
    (start..haystack.len())
        .filter(|&position| haystack[position] | 0x20 == needle[0] | 0x20 || !haystack[position].is_ascii())
        .for_each(visit);
}
