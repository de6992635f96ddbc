//! Token counts and phrase frequencies of a string column, which BM25 needs.

use super::strings::Entries;
use super::text_search::{CompiledPhrase, TextMatches};
use super::token_matcher::PhraseCounter;
use crate::{Bitmap, Postings, Selection, StringColumn, TokenMatcher};

/// The values of one class of [`StringColumn::get_token_classifier`] that have a phrase.
pub struct ClassFrequency {
    pub class: u32,
    pub token_count: u32,
    pub occurrence_count: u32,
}

impl<'a> StringColumn<'a> {
    fn count_tokens_by_entry(&self) -> Vec<u32> {
        let (mut counter, mut buffer) = (PhraseCounter::default(), Vec::new());
        (0..self.get_entry_count())
            .map(|ordinal| counter.count_occurrences(self.get_entry_bytes(ordinal, &mut buffer), &[]).0)
            .collect()
    }

    /// The number of tokens of all values, for BM25's average length.
    pub fn count_all_tokens(&self) -> u64 {
        let value_count = self.get_value_index().get_value_count();
        match &self.entries {
            Entries::Text(text) => text.token_count,
            Entries::Hex(hex) => u64::from(value_count) * hex.count_tokens_per_entry() as u64,
            Entries::Plain(_) | Entries::StaleText(_) => {
                let counts = self.count_tokens_by_entry();
                (0..value_count).map(|value| u64::from(counts[self.get_ordinal(value) as usize])).sum()
            }
        }
    }

    /// Of `rows`, the number that have a token, and the number of their tokens.
    pub fn sum_token_counts(&self, rows: &Bitmap) -> (u32, u64) {
        let is_whole_group = rows.count_ones() == rows.len();
        let count_rows_with_values = || match self.get_value_index() {
            index if index.may_be_multi_valued() => index.match_exists().count_ones(),
            index => index.get_value_count(),
        };
        let mut counts = Vec::new();
        match &self.entries {
            // Only a template's last piece can lack a token.
            Entries::Text(text) if is_whole_group && text.template_offsets.find_min_length() >= 2 => {
                return (count_rows_with_values(), text.token_count);
            }
            Entries::Text(text) => {
                counts.extend(
                    (0..text.template_offsets.get_range_count()).map(|template| text.count_tokens(template)),
                );
                if is_whole_group && !counts.contains(&0) {
                    return (count_rows_with_values(), text.token_count);
                }
            }
            Entries::Hex(_) if is_whole_group => return (count_rows_with_values(), self.count_all_tokens()),
            Entries::Hex(hex) => counts.resize(hex.len() as usize, hex.count_tokens_per_entry() as u32),
            Entries::Plain(_) | Entries::StaleText(_) => counts = self.count_tokens_by_entry(),
        }
        let (get_class, mut row_count, mut token_count) = (self.get_token_classifier(&[]), 0, 0);
        self.sum_by_row(
            rows,
            |ordinal| (counts.get(get_class(ordinal) as usize).map_or(0, |&count| count), 0),
            |_, row_token_count, _| {
                row_count += u32::from(row_token_count > 0);
                token_count += u64::from(row_token_count);
            },
        );
        (row_count, token_count)
    }

    /// The classes that have `phrase`. `None` unless every row's frequency follows from the class of its one value
    /// and the classes can be listed without reading rows.
    pub fn list_class_frequencies(&self, phrase: &[TokenMatcher<'_>]) -> Option<Vec<ClassFrequency>> {
        match &self.entries {
            _ if self.get_value_index().may_be_multi_valued() => None,
            Entries::Text(_) if phrase.iter().any(TokenMatcher::may_match_variable) => None,
            Entries::Text(text) => {
                let counts = CompiledPhrase::compile(text, phrase).count_by_template().into_iter();
                let describe_template = |(class, occurrence_count)| ClassFrequency {
                    class,
                    token_count: text.count_tokens(class),
                    occurrence_count,
                };
                Some(counts.map(describe_template).collect())
            }
            Entries::Plain(_) | Entries::Hex(_) | Entries::StaleText(_) => {
                let (mut counter, mut buffer, mut frequencies) =
                    (PhraseCounter::default(), Vec::new(), Vec::new());
                self.find_phrase_entries(phrase).visit_ones(|class| {
                    let (token_count, occurrence_count) =
                        counter.count_occurrences(self.get_entry_bytes(class, &mut buffer), phrase);
                    frequencies.push(ClassFrequency { class, token_count, occurrence_count });
                });
                Some(frequencies)
            }
        }
    }

    /// The values of `classes`, which [`Self::list_class_frequencies`] returned.
    pub fn select_classes(
        &self,
        postings: Option<Postings<'a>>,
        classes: &[ClassFrequency],
    ) -> Selection<'a> {
        if classes.is_empty() {
            return Selection::create_empty(*self.get_value_index());
        }
        let create_bitmap = |length| {
            let mut bitmap = Bitmap::new_empty(length);
            classes.iter().for_each(|frequency| bitmap.insert(frequency.class));
            bitmap
        };
        match &self.entries {
            Entries::Text(text) => {
                let templates = create_bitmap(text.template_offsets.get_range_count());
                self.select_text_matches(postings, text, TextMatches { templates, entries: None })
            }
            _ => self.select_entries(postings, create_bitmap(self.get_entry_count())),
        }
    }

    /// A function from an ordinal to a class below `get_entry_count()`. The entries of a class have equally
    /// many tokens, and each of `matchers` accepts their tokens at the same positions.
    pub fn get_token_classifier(&self, matchers: &[TokenMatcher<'_>]) -> impl Fn(u32) -> u32 + use<'a> {
        let template_ids = match &self.entries {
            Entries::Text(text) if !matchers.iter().any(TokenMatcher::may_match_variable) => {
                Some(text.template_ids)
            }
            _ => None,
        };
        let max_class = self.get_entry_count() - 1;
        move |ordinal| template_ids.map_or(ordinal, |ids| ids.get_u32(ordinal)).min(max_class)
    }

    /// Calls `visit(row, tokens in the row, occurrences of phrase)` for each of `rows` that has a value.
    pub fn visit_frequencies(
        &self,
        rows: &Bitmap,
        phrase: &[TokenMatcher<'_>],
        visit: impl FnMut(u32, u32, u32),
    ) {
        if let Entries::Text(text) = &self.entries {
            let mut compiled = CompiledPhrase::compile(text, phrase);
            compiled.prepare_checks(rows.count_ones());
            return self.sum_by_row(rows, |ordinal| compiled.count_occurrences(ordinal), visit);
        }
        let (mut counter, mut buffer) = (PhraseCounter::default(), Vec::new());
        let mut counts = vec![None; self.get_entry_count() as usize];
        let count_entry = |ordinal: u32| {
            *counts[ordinal as usize].get_or_insert_with(|| {
                counter.count_occurrences(self.get_entry_bytes(ordinal, &mut buffer), phrase)
            })
        };
        self.sum_by_row(rows, count_entry, visit);
    }

    fn sum_by_row(
        &self,
        rows: &Bitmap,
        mut count_entry: impl FnMut(u32) -> (u32, u32),
        mut visit: impl FnMut(u32, u32, u32),
    ) {
        let mut pending: Option<(u32, u32, u32)> = None;
        self.get_value_index().visit_values(rows, |row, value| {
            if let Some((row, token_count, occurrence_count)) = pending.take_if(|pending| pending.0 != row) {
                visit(row, token_count, occurrence_count);
            }
            let (token_count, occurrence_count) = count_entry(self.get_ordinal(value));
            let sums = pending.get_or_insert((row, 0, 0));
            (sums.1, sums.2) = (sums.1.saturating_add(token_count), sums.2.saturating_add(occurrence_count));
        });
        if let Some((row, token_count, occurrence_count)) = pending {
            visit(row, token_count, occurrence_count);
        }
    }
}
