//! Finds the entries of a string table that contain a substring, with one search over all of its bytes.

use memchr::memmem::Finder;

use crate::Bitmap;
use crate::analyzer::{has_escape, is_delimiter};
use crate::packed::StringTable;

/// The entries whose lowercased form may contain one of `substrings`, or `None` if there are no substrings.
pub(super) fn find_substring_candidates(table: &StringTable<'_>, substrings: &[String]) -> Option<Bitmap> {
    let candidates =
        substrings.iter().map(|substring| search_substring(table, substring.as_bytes(), false).1);
    candidates.reduce(|mut union, others| {
        union.union_with(&others);
        union
    })
}

/// The entries that certainly have the token `needle`, and the others whose lowercased form may contain it.
/// Unless `is_token`, the first set is empty. `needle` is not empty.
pub(super) fn search_substring(table: &StringTable<'_>, needle: &[u8], is_token: bool) -> (Bitmap, Bitmap) {
    let mut matches = Bitmap::new_empty(table.len());
    // A part of an escape sequence can be between delimiters, but is no token.
    let is_token = is_token && !has_escape(table.as_bytes());
    let is_ascii = table.as_bytes().is_ascii();
    let mut candidates = if is_ascii {
        matches.clone()
    } else {
        Bitmap::from_predicate(table.len(), |ordinal| !table.get(ordinal).is_ascii())
    };
    let haystack = table.as_bytes().to_ascii_lowercase();
    let finder = Finder::new(needle);
    let (mut position, mut ordinal) = (0, 0);
    while let Some(distance) = haystack.get(position..).and_then(|rest| finder.find(rest)) {
        let (start, end) = (position + distance, position + distance + needle.len());
        ordinal = table.offsets.find_range(ordinal, start as u32);
        let entry = table.offsets.get_range(ordinal, haystack.len() as u32);
        let (entry_start, entry_end) = (entry.start as usize, entry.end as usize);
        let is_delimited = (start == entry_start || start > entry_start && is_delimiter(haystack[start - 1]))
            && (end == entry_end || end < entry_end && is_delimiter(haystack[end]));
        if is_token && is_delimited && !candidates.contains(ordinal) {
            &mut matches
        } else {
            &mut candidates
        }
        .insert(ordinal);
        position = entry_end.max(start + 1);
    }
    (matches, candidates)
}
