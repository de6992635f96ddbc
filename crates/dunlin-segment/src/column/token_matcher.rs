//! Conditions on tokens, and their evaluation on sorted token lists and on raw text.

use dunlin_core::is_step_interrupted;

use super::PartSketch;
use super::substring::{find_substring_candidates, search_substring};
use crate::analyzer::{
    convert_to_lowercase_bytes, convert_to_str, has_digit, is_lowercase_ascii, visit_token_spans,
};
use crate::interner::{are_equal, has_prefix};
use crate::packed::{StringTable, find_partition_point};
use crate::{Bitmap, TokenFragment};

/// A condition on one lowercased token.
#[derive(Clone, Copy)]
pub enum TokenMatcher<'a> {
    Exact(&'a str),
    Fragment(&'a TokenFragment),
    /// A fragment that is known to match no token with a digit.
    WordFragment(&'a TokenFragment),
    /// Starts with `prefix`, which may be empty, and satisfies `predicate`: wildcard, regexp, fuzzy, range, set.
    Pattern {
        prefix: &'a str,
        /// Lowercase ASCII and not empty strings. If there are any, every accepted token contains one.
        substrings: &'a [String],
        predicate: &'a dyn Fn(&str) -> bool,
    },
}

impl<'a> TokenMatcher<'a> {
    /// Every accepted token contains it, and starts with it unless there is a [`Self::get_open_fragment`].
    pub(super) fn get_literal(&self) -> &'a str {
        match *self {
            Self::Exact(prefix) | Self::Pattern { prefix, .. } => prefix,
            Self::Fragment(fragment) | Self::WordFragment(fragment) => &fragment.text,
        }
    }

    /// A fragment that may start inside a token, so that a binary search cannot find it.
    pub(super) fn get_open_fragment(&self) -> Option<&'a TokenFragment> {
        match *self {
            Self::Fragment(fragment) | Self::WordFragment(fragment) if fragment.is_start_open => {
                Some(fragment)
            }
            _ => None,
        }
    }

    /// See [`Self::Pattern`]. A prefix narrows a sorted list faster, so with one there are none.
    pub(super) fn get_substrings(&self) -> &'a [String] {
        match *self {
            Self::Pattern { prefix: "", substrings, .. } => substrings,
            _ => &[],
        }
    }

    pub(super) fn is_exact(&self) -> bool {
        matches!(self, Self::Exact(_))
    }

    /// Variables are the tokens with a digit.
    pub(crate) fn may_match_variable(&self) -> bool {
        match self {
            Self::Exact(token) => has_digit(token.as_bytes()),
            Self::WordFragment(_) => false,
            Self::Fragment(_) | Self::Pattern { .. } => true,
        }
    }

    /// The cheapest matcher that accepts the same tokens of a column with `sketch`.
    pub(crate) fn narrow_fragment(self, sketch: &PartSketch) -> Self {
        match self {
            Self::Fragment(fragment) if sketch.may_contain(&fragment.sketch) => self,
            Self::Fragment(fragment) if self.may_match_word() => Self::WordFragment(fragment),
            Self::Fragment(fragment) => Self::Exact(&fragment.text),
            _ => self,
        }
    }

    pub(super) fn may_match_word(&self) -> bool {
        !has_digit(self.get_literal().as_bytes())
    }

    #[inline]
    pub(super) fn accepts(&self, token: &[u8]) -> bool {
        match self {
            Self::Exact(expected) => are_equal(token, expected.as_bytes()),
            Self::Fragment(fragment) | Self::WordFragment(fragment) => fragment.matches_token(token),
            Self::Pattern { prefix, predicate, .. } => {
                has_prefix(token, prefix.as_bytes()) && predicate(convert_to_str(token))
            }
        }
    }

    /// The accepted ids of `tokens`, which are not lowercased and are in the order of their lowercased forms.
    pub(super) fn find_table_tokens(&self, tokens: &StringTable<'_>) -> Bitmap {
        let candidates = self
            .get_open_fragment()
            .map(|fragment| search_substring(tokens, fragment.text.as_bytes(), false).1);
        if let Some(mut candidates) =
            candidates.or_else(|| find_substring_candidates(tokens, self.get_substrings()))
        {
            let mut buffer = String::new();
            candidates.retain(|id| self.accepts(convert_to_lowercase_bytes(tokens.get(id), &mut buffer)));
            return candidates;
        }
        let mut matches = Bitmap::new_empty(tokens.len());
        self.find_sorted_tokens(tokens.len(), |id| tokens.get(id), &mut matches);
        matches
    }

    /// Adds to `matches` the accepted ids below `count`. `get_token` returns tokens that are not lowercased,
    /// in the order of their lowercased forms.
    pub(super) fn find_sorted_tokens<'b>(
        &self,
        count: u32,
        get_token: impl Fn(u32) -> &'b [u8],
        matches: &mut Bitmap,
    ) {
        let prefix = self.get_literal().as_bytes();
        let mut buffer = String::new();
        let start = find_partition_point(0..count, |id| {
            convert_to_lowercase_bytes(get_token(id), &mut buffer) < prefix
        });
        for id in start..count {
            let token = convert_to_lowercase_bytes(get_token(id), &mut buffer);
            if self.accepts(token) {
                matches.insert(id);
            } else if self.is_exact() || !has_prefix(token, prefix) {
                break;
            }
        }
    }
}

/// Counts a phrase in raw text by tokenizing it.
#[derive(Default)]
pub(super) struct PhraseCounter {
    /// For each partial match that ends at the previous token, its length.
    partial_lengths: Vec<usize>,
    buffer: String,
}

impl PhraseCounter {
    /// Returns the number of tokens in `text` and of occurrences of `phrase`.
    pub fn count_occurrences(&mut self, text: &[u8], phrase: &[TokenMatcher<'_>]) -> (u32, u32) {
        let (mut token_count, mut occurrence_count) = (0, 0);
        // Lowercasing keeps the length of an ASCII token, so its length alone rules most tokens out.
        let first_lengths = match phrase.first() {
            None => 0..0,
            Some(TokenMatcher::Exact(token)) if text.is_ascii() => token.len()..token.len() + 1,
            Some(TokenMatcher::Fragment(fragment) | TokenMatcher::WordFragment(fragment))
                if text.is_ascii() =>
            {
                fragment.text.len()..usize::MAX
            }
            Some(_) => 0..usize::MAX,
        };
        self.partial_lengths.clear();
        visit_token_spans(text, |span, _| {
            token_count += 1;
            if first_lengths.contains(&span.len()) || !self.partial_lengths.is_empty() {
                occurrence_count += self.extend_matches(&text[span], phrase);
            }
        });
        (token_count, occurrence_count)
    }

    /// Returns the number of occurrences that end at `token`.
    #[inline(never)]
    fn extend_matches(&mut self, token: &[u8], phrase: &[TokenMatcher<'_>]) -> u32 {
        if is_step_interrupted(self.partial_lengths.len()) {
            return 0;
        }
        let token = convert_to_lowercase_bytes(token, &mut self.buffer);
        let mut occurrence_count = 0;
        self.partial_lengths.push(0);
        self.partial_lengths.retain_mut(|length| {
            let is_match = phrase[*length].accepts(token);
            *length += 1;
            occurrence_count += u32::from(is_match && *length == phrase.len());
            is_match && *length < phrase.len()
        });
        occurrence_count
    }
}

/// Whether `text` is one token, spelled as the analyzer emits it.
pub(super) fn is_ascii_token(text: &[u8]) -> bool {
    let mut is_token = false;
    if is_lowercase_ascii(text) {
        visit_token_spans(text, |span, _| is_token = span == (0..text.len()));
    }
    is_token
}
