//! String columns: an ordinal per value, and entries in one of three encodings.

use std::ops::Range;

use dunlin_core::Result;

use super::Postings;
use super::hex::HexEntries;
use super::substring::{find_substring_candidates, search_substring};
use super::text::TextEntries;
use super::text_search::{CompiledPhrase, TextMatches};
use super::token_matcher::{PhraseCounter, is_ascii_token};
use crate::analyzer::{convert_to_str, has_escape};
use crate::interner::has_prefix;
use crate::packed::{StringTable, find_partition_point, find_partition_point_near};
use crate::section::{Section, report_malformed};
use crate::{Bitmap, PackedArray, Selection, TokenMatcher, ValueIndex, starts_like_date};

pub(super) const PLAIN: u64 = 0;
pub(super) const HEX: u64 = 1;
pub(super) const TEXT: u64 = 2;
/// Text with no ordinals: entry `i` is value `i`.
pub(super) const TEXT_PER_VALUE: u64 = 3;
/// As `PLAIN`, and the entries are [`crate::OrderedDates`].
pub(super) const ORDERED_DATES: u64 = 4;

/// An exact match on text is narrowed by at most this many of its tokens, and then verified.
const MAX_NARROWING_TOKENS: usize = 32;

#[derive(Clone, Copy)]
#[allow(clippy::large_enum_variant)]
pub(super) enum Entries<'a> {
    Plain(StringTable<'a>),
    Hex(HexEntries<'a>),
    Text(TextEntries<'a>),
    /// Text of format version 1 with escape sequences. Its stored tokens include parts of them, so a search
    /// rebuilds and tokenizes each entry.
    StaleText(TextEntries<'a>),
}

/// Each value refers to an entry. If `is_sorted()`, entries are distinct and in byte order. Otherwise, as in
/// a column of log messages, they are in no order and may repeat.
#[derive(Clone, Copy)]
pub struct StringColumn<'a> {
    value_index: ValueIndex<'a>,
    ordinals: Option<PackedArray<'a>>,
    pub(super) entries: Entries<'a>,
    entry_count: u32,
    dictionary_id: DictionaryId<'a>,
    pub(super) has_ordered_dates: bool,
}

/// Identifies the entries of a column. Equal ids in two groups mean equal entries.
#[derive(Clone, Copy)]
pub enum DictionaryId<'a> {
    /// The stored bytes.
    Stored(&'a [u8]),
    /// The address of a dictionary that several groups share.
    Shared(&'a [u8]),
}

impl PartialEq for DictionaryId<'_> {
    fn eq(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Stored(own), Self::Stored(others)) => own == others,
            (Self::Shared(own), Self::Shared(others)) => std::ptr::eq(own, others),
            _ => false,
        }
    }
}

impl<'a> StringColumn<'a> {
    /// With an absent `variables_section`, text can only be searched for tokens without a digit.
    pub(crate) fn read(
        main_section: Section<'a>,
        variables_section: Section<'a>,
        row_count: u32,
        may_have_stale_tokens: bool,
    ) -> Result<Self> {
        let mut reader = main_section.open_reader()?;
        let value_index = ValueIndex::read(&mut reader, row_count)?;
        let value_count = value_index.get_value_count();
        let encoding = reader.trailer.read_u64()?;
        let ordinals = if encoding == TEXT_PER_VALUE { None } else { Some(reader.read_values(value_count)?) };
        let dictionary_id = DictionaryId::Stored(reader.get_unread_data());
        let entries = match encoding {
            PLAIN | ORDERED_DATES => Entries::Plain(reader.read_string_table()?),
            HEX => Entries::Hex(HexEntries::read(&mut reader)?),
            TEXT | TEXT_PER_VALUE => match TextEntries::read(&mut reader, variables_section)? {
                text if may_have_stale_tokens && has_escape(text.pieces.as_bytes()) => {
                    Entries::StaleText(text)
                }
                text => Entries::Text(text),
            },
            _ => return Err(report_malformed("string column")),
        };
        let entry_count = match &entries {
            Entries::Plain(table) => table.len(),
            Entries::Hex(hex) => hex.len(),
            Entries::Text(text) | Entries::StaleText(text) => text.template_ids.len(),
        };
        if entry_count == 0 || ordinals.is_none() && entry_count != value_count {
            return Err(report_malformed("string column"));
        }
        Ok(Self {
            value_index,
            ordinals,
            entries,
            entry_count,
            dictionary_id,
            has_ordered_dates: encoding == ORDERED_DATES,
        })
    }

    /// A column with one of `ordinals` for each row.
    pub(crate) fn from_sorted_table(table: StringTable<'a>, ordinals: PackedArray<'a>) -> Self {
        Self {
            value_index: ValueIndex::create_dense(ordinals.len()),
            ordinals: Some(ordinals),
            entries: Entries::Plain(table),
            entry_count: table.len(),
            dictionary_id: DictionaryId::Shared(table.offsets.0.as_bytes()),
            has_ordered_dates: false,
        }
    }

    #[inline]
    pub fn get_value_index(&self) -> &ValueIndex<'a> {
        &self.value_index
    }

    #[inline]
    pub fn get_entry_count(&self) -> u32 {
        self.entry_count
    }

    pub fn is_sorted(&self) -> bool {
        matches!(self.entries, Entries::Plain(_) | Entries::Hex(_))
    }

    pub(crate) fn has_stale_tokens(&self) -> bool {
        matches!(self.entries, Entries::StaleText(_))
    }

    /// Calls `visit` with each distinct token that has a digit. Returns false, without a call, unless the column is text.
    pub(crate) fn visit_variables(&self, mut visit: impl FnMut(&[u8])) -> bool {
        let Entries::Text(text) = &self.entries else { return false };
        (0..text.variables.len()).for_each(|variable| visit(text.variables.get(variable)));
        true
    }

    /// False only if the entry spells neither. It rebuilds no text.
    #[inline]
    pub(crate) fn may_be_number_or_date(&self, ordinal: u32) -> bool {
        let Entries::Text(text) = &self.entries else { return true };
        let template = text.template_ids.get_u32(ordinal);
        // `1.e+9` has the most tokens of all spellings of a number. A date starts with a variable.
        text.count_tokens(template) <= 3
            || text.is_placeholder(text.elements.get_u32(text.get_element_range(template).start))
    }

    pub(crate) fn has_entry_per_value(&self) -> bool {
        self.ordinals.is_none()
    }

    /// A mapping from ordinals to buckets can be reused while this stays equal.
    pub fn get_dictionary_id(&self) -> Option<DictionaryId<'a>> {
        matches!(self.entries, Entries::Plain(_)).then_some(self.dictionary_id)
    }

    /// The ordinals by value index, or `None` if entry `i` is value `i`.
    pub fn get_ordinals(&self) -> Option<PackedArray<'a>> {
        self.ordinals
    }

    /// The entry of a value. It is below `get_entry_count()`.
    #[inline(always)]
    pub fn get_ordinal(&self, value_index: u32) -> u32 {
        self.ordinals
            .as_ref()
            .map_or(value_index, |ordinals| ordinals.get_u32(value_index))
            .min(self.entry_count - 1)
    }

    #[inline(always)]
    pub(crate) fn append_entry(&self, ordinal: u32, output: &mut Vec<u8>) {
        match &self.entries {
            Entries::Plain(table) => table.append_to(ordinal, output),
            Entries::Hex(hex) => hex.append_to(ordinal, output),
            Entries::Text(text) | Entries::StaleText(text) => text.append_to(ordinal, output),
        }
    }

    /// Reading a value follows a chain of dependent loads. This prefetches the one at `depth` for each of
    /// `values`, and reads the earlier ones. Returns whether the chain goes on.
    #[inline(always)]
    pub(crate) fn prefetch_values(&self, values: impl Iterator<Item = u32>, mut depth: u32) -> bool {
        if let Some(ordinals) = &self.ordinals {
            if depth == 0 {
                values.for_each(|value| ordinals.prefetch(value));
                // A small dictionary shares its cache lines with the section's trailer.
                return !matches!(self.dictionary_id, DictionaryId::Stored(bytes) if bytes.len() <= 128);
            }
            depth -= 1;
        }
        let ordinals = values.map(|value| self.get_ordinal(value));
        match &self.entries {
            Entries::Plain(table) if depth == 0 => {
                ordinals.for_each(|ordinal| table.offsets.0.prefetch(ordinal))
            }
            Entries::Plain(table) => ordinals.for_each(|ordinal| table.prefetch_string(ordinal)),
            Entries::Hex(hex) => ordinals.for_each(|ordinal| hex.prefetch(ordinal)),
            Entries::Text(text) | Entries::StaleText(text) => {
                ordinals.for_each(|ordinal| text.prefetch_entry(ordinal, depth))
            }
        }
        match &self.entries {
            Entries::Plain(_) => depth < 1,
            Entries::Hex(_) => false,
            Entries::Text(_) | Entries::StaleText(_) => depth < 3,
        }
    }

    /// [`Self::get_entry`] without UTF-8 validation.
    #[inline]
    pub fn get_entry_bytes<'b>(&'b self, ordinal: u32, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        if let Entries::Plain(table) = &self.entries {
            return table.get(ordinal);
        }
        buffer.clear();
        self.append_entry(ordinal, buffer);
        buffer
    }

    /// Calls `visit` with the bytes of every entry, in order.
    #[inline]
    pub fn visit_entries(&self, mut visit: impl FnMut(&[u8])) {
        let mut buffer = Vec::new();
        match &self.entries {
            Entries::Plain(table) => (0..self.entry_count).for_each(|ordinal| visit(table.get(ordinal))),
            _ => (0..self.entry_count).for_each(|ordinal| visit(self.get_entry_bytes(ordinal, &mut buffer))),
        }
    }

    /// At least the length of the longest entry, if that is known without rebuilding any.
    pub fn find_length_bound(&self) -> Option<u32> {
        if let Entries::Plain(table) = &self.entries { Some(table.offsets.find_length_bound()) } else { None }
    }

    /// The result borrows from the segment or from `buffer`.
    #[inline]
    pub fn get_entry<'b>(&'b self, ordinal: u32, buffer: &'b mut Vec<u8>) -> &'b str {
        convert_to_str(self.get_entry_bytes(ordinal, buffer))
    }

    /// The entries that may start with `prefix`: exactly those if the column is sorted.
    fn find_prefix_range(&self, prefix: &[u8]) -> Range<u32> {
        if !self.is_sorted() || prefix.is_empty() {
            return 0..self.entry_count;
        }
        let buffer = &mut Vec::new();
        let start = find_partition_point(0..self.entry_count, |ordinal| {
            self.get_entry_bytes(ordinal, buffer) < prefix
        });
        start..find_partition_point(start..self.entry_count, |ordinal| {
            self.get_entry_bytes(ordinal, buffer).starts_with(prefix)
        })
    }

    /// The values equal to `text`. `postings` are the column's own, here and in the next methods.
    pub fn select_exact(&self, postings: Option<Postings<'a>>, text: &str) -> Selection<'a> {
        let buffer = &mut Vec::new();
        if let (true, Some(ordinals)) = (self.is_sorted(), self.ordinals) {
            let Some(ordinal) = self.find_sorted_entry(text.as_bytes(), buffer).map(u64::from) else {
                return Selection::create_empty(self.value_index);
            };
            let column = (self.value_index, ordinals, postings);
            return Selection::from_code_range(column, (ordinal, ordinal), u64::from(self.entry_count - 1));
        }
        let mut tokens = Vec::new();
        crate::tokenize(text, |token, _| {
            tokens.extend((tokens.len() < MAX_NARROWING_TOKENS).then(|| token.to_owned()))
        });
        let phrase: Vec<_> = tokens.iter().map(|token| TokenMatcher::Exact(token)).collect();
        let mut entries = match &self.entries {
            _ if phrase.is_empty() => Bitmap::new_full(self.entry_count),
            Entries::Text(text) if phrase.len() < MAX_NARROWING_TOKENS => {
                let mut matches = CompiledPhrase::compile(text, &phrase).find_matches();
                matches.templates.retain(|template| text.count_tokens(template) as usize == phrase.len());
                matches.into_entries(text)
            }
            _ => self.find_phrase_entries(&phrase),
        };
        entries.retain(|ordinal| self.get_entry_bytes(ordinal, buffer) == text.as_bytes());
        self.select_entries(postings, entries)
    }

    /// For a column that `is_sorted()`: the ordinal of `text`.
    pub fn find_sorted_entry(&self, text: &[u8], buffer: &mut Vec<u8>) -> Option<u32> {
        let guess = match &self.entries {
            Entries::Hex(hex) => Some(hex.estimate_ordinal(text)?),
            // The last entry is in the cache lines of the trailer. A binary search has a miss at every step.
            _ if self.get_entry_bytes(self.entry_count - 1, buffer) < text => return None,
            _ => None,
        };
        let is_before = |ordinal| self.get_entry_bytes(ordinal, buffer) < text;
        let ordinal = match guess {
            Some(guess) => find_partition_point_near(0..self.entry_count, guess, is_before),
            None => find_partition_point(0..self.entry_count, is_before),
        };
        (ordinal < self.entry_count && self.get_entry_bytes(ordinal, buffer) == text).then_some(ordinal)
    }

    /// The values that start with `prefix` and satisfy `predicate`, which is called at most once per entry. If there
    /// are `substrings`, the lowercased or case-folded form of every such value contains one.
    pub fn select_pattern(
        &self,
        postings: Option<Postings<'a>>,
        (prefix, substrings): (&str, &[String]),
        mut predicate: impl FnMut(&str) -> bool,
    ) -> Selection<'a> {
        let candidates = match &self.entries {
            Entries::Plain(table) if prefix.is_empty() => find_substring_candidates(table, substrings),
            Entries::Hex(hex) if prefix.is_empty() => hex.find_substring_candidates(substrings),
            _ => None,
        };
        let mut entries = candidates.unwrap_or_else(|| {
            Bitmap::from_range(self.find_prefix_range(prefix.as_bytes()), self.entry_count)
        });
        let buffer = &mut Vec::new();
        entries.retain(|ordinal| {
            let entry = self.get_entry(ordinal, buffer);
            has_prefix(entry.as_bytes(), prefix.as_bytes()) && predicate(entry)
        });
        self.select_entries(postings, entries)
    }

    /// For a column that `is_sorted()`: the values that are neither too low nor too high. Both tests are monotonic.
    pub fn select_range(
        &self,
        postings: Option<Postings<'a>>,
        is_too_low: impl Fn(&str) -> bool,
        is_too_high: impl Fn(&str) -> bool,
    ) -> Selection<'a> {
        let buffer = &mut Vec::new();
        let start =
            find_partition_point(0..self.entry_count, |ordinal| is_too_low(self.get_entry(ordinal, buffer)));
        let end = find_partition_point(start..self.entry_count, |ordinal| {
            !is_too_high(self.get_entry(ordinal, buffer))
        });
        self.select_entries(postings, Bitmap::from_range(start..end, self.entry_count))
    }

    /// False if no entry passes [`starts_like_date`].
    pub fn may_have_dates(&self) -> bool {
        let buffer = &mut Vec::new();
        let mut ordinals = match &self.entries {
            // All entries have one layout.
            Entries::Hex(_) => 0..1,
            _ => self.find_prefix_range(b"0").start..self.find_prefix_range(b"9").end,
        };
        ordinals.any(|ordinal| starts_like_date(self.get_entry_bytes(ordinal, buffer)))
    }

    /// `entries` is a bitmap of length `get_entry_count()`.
    pub fn select_entries(&self, postings: Option<Postings<'a>>, entries: Bitmap) -> Selection<'a> {
        match self.ordinals {
            Some(ordinals) => Selection::from_code_set((self.value_index, ordinals, postings), entries),
            None => Selection::from_values(self.value_index, entries),
        }
    }

    /// The values that have these analyzed tokens at consecutive positions. One token is a term query.
    pub fn select_phrase(
        &self,
        postings: Option<Postings<'a>>,
        phrase: &[TokenMatcher<'_>],
    ) -> Selection<'a> {
        match &self.entries {
            Entries::Text(text) => {
                self.select_text_matches(postings, text, CompiledPhrase::compile(text, phrase).find_matches())
            }
            _ => self.select_entries(postings, self.find_phrase_entries(phrase)),
        }
    }

    pub(super) fn select_text_matches(
        &self,
        postings: Option<Postings<'a>>,
        text: &TextEntries<'a>,
        matches: TextMatches,
    ) -> Selection<'a> {
        match (matches, self.ordinals) {
            (TextMatches { templates, entries: None }, None) => {
                Selection::from_code_set((self.value_index, text.template_ids, postings), templates)
            }
            (matches, _) => self.select_entries(postings, matches.into_entries(text)),
        }
    }

    pub(super) fn find_phrase_entries(&self, phrase: &[TokenMatcher<'_>]) -> Bitmap {
        let mut entries = Bitmap::new_empty(self.entry_count);
        let Some(anchor) = phrase.iter().map(TokenMatcher::get_literal).max_by_key(|prefix| prefix.len())
        else {
            return entries;
        };
        let has_no_pattern = !phrase.iter().any(|matcher| matches!(matcher, TokenMatcher::Pattern { .. }));
        let (mut counter, mut buffer) = (PhraseCounter::default(), Vec::new());
        let verify_entry = |ordinal| {
            if counter.count_occurrences(self.get_entry_bytes(ordinal, &mut buffer), phrase).1 > 0 {
                entries.insert(ordinal);
            }
        };
        match &self.entries {
            Entries::Text(text) => {
                return CompiledPhrase::compile(text, phrase).find_matches().into_entries(text);
            }
            Entries::Hex(hex) if !phrase.iter().all(|matcher| hex.may_match(matcher)) => {}
            Entries::Hex(hex)
                if anchor.is_empty()
                    && let Some(candidates) = hex.find_substring_candidates(phrase[0].get_substrings()) =>
            {
                candidates.visit_ones(verify_entry)
            }
            Entries::Hex(hex) if hex.has_no_dashes() => {
                self.find_prefix_range(anchor.as_bytes()).for_each(verify_entry)
            }
            Entries::Hex(hex)
                if has_no_pattern && hex.is_leading_token_length(phrase[0].get_literal().len()) =>
            {
                self.find_prefix_range(phrase[0].get_literal().as_bytes()).for_each(verify_entry)
            }
            Entries::Hex(hex) if has_no_pattern => hex.find_token_entries(anchor).visit_ones(verify_entry),
            Entries::Plain(table) if !anchor.is_empty() => {
                let is_token = has_no_pattern && phrase.len() == 1 && is_ascii_token(anchor.as_bytes());
                let (matches, candidates) = search_substring(table, anchor.as_bytes(), is_token);
                candidates.visit_ones(verify_entry);
                entries.union_with(&matches);
            }
            Entries::Plain(table) => match find_substring_candidates(table, phrase[0].get_substrings()) {
                Some(candidates) => candidates.visit_ones(verify_entry),
                None => (0..self.entry_count).for_each(verify_entry),
            },
            Entries::Hex(_) | Entries::StaleText(_) => (0..self.entry_count).for_each(verify_entry),
        }
        entries
    }
}
