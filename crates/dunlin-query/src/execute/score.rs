//! BM25 with Elasticsearch's parameters.

use std::sync::LazyLock;

use dunlin_core::Result;
use dunlin_segment::{Bitmap, ClassFrequency, ColumnId, ColumnInfo, SegmentReader, StringColumn, ValueType};

use super::evaluate::Matches;
use super::group::GroupReader;
use crate::phrase::{Phrase, TokenTest};
use crate::plan::field::Source;
use crate::plan::node::{BoundField, Leaf};
use crate::{FieldStatistics, ScoringStatistics};

const K1: f32 = 1.2;
const B: f32 = 0.75;

/// Lucene stores a length in one byte: exactly below 24, and the excess with 4 significant bits.
fn quantize_length(length: u32) -> u32 {
    let Some(excess) = length.checked_sub(24) else { return length };
    let shift = (u32::BITS - excess.leading_zeros()).saturating_sub(4);
    24 + (excess >> shift << shift)
}

impl FieldStatistics {
    pub(crate) fn compute_inverse_frequency(&self, term: &str) -> f32 {
        let term_row_count = self.terms.get(term).map_or(0, |term| term.row_count) as f64;
        (1.0 + ((self.row_count as f64 - term_row_count).max(0.0) + 0.5) / (term_row_count + 0.5)).ln() as f32
    }
}

/// BM25 for one phrase in one field.
pub(crate) struct PhraseScorer {
    /// No score reaches it.
    pub weight: f32,
    average_length: f32,
}

impl PhraseScorer {
    pub fn new(phrase: &Phrase, statistics: &FieldStatistics) -> Self {
        let tokens = phrase.tests.iter().filter_map(TokenTest::get_exact_token);
        Self {
            weight: (K1 + 1.0) * tokens.map(|token| statistics.compute_inverse_frequency(token)).sum::<f32>(),
            average_length: (statistics.token_count.max(1) as f64 / statistics.row_count.max(1) as f64)
                as f32,
        }
    }

    pub fn compute_score(&self, length: u32, frequency: f32) -> f32 {
        let saturation = K1 * (1.0 - B + B * quantize_length(length) as f32 / self.average_length);
        self.weight * frequency / (frequency + saturation)
    }

    /// By class of `column`, up to the last that has `phrase`. `None` if scores do not follow from the class.
    pub fn compute_class_scores(&self, phrase: &Phrase, column: &StringColumn) -> Option<Vec<f32>> {
        let list_frequencies =
            || phrase.call_with_matchers(|matchers| column.list_class_frequencies(matchers));
        let mut scores = Vec::new();
        for ClassFrequency { class, token_count, occurrence_count } in
            (phrase.slop == 0).then(list_frequencies)??
        {
            let class = class.min(column.get_entry_count()) as usize;
            scores.resize(scores.len().max(class + 1), 0.0);
            scores[class] = self.compute_score(token_count, occurrence_count as f32);
        }
        Some(scores)
    }

    /// As [`Self::write_scores`], by tokenizing each value.
    fn scan_scores(&self, phrase: &Phrase, column: &StringColumn, rows: &Bitmap, scores: &mut [f32]) {
        let mut buffer = Vec::new();
        rows.visit_ones(|row| {
            let value_indexes = column.get_value_index().get_value_range(row);
            let (length, frequency) = value_indexes
                .map(|value_index| {
                    phrase.measure_frequency(column.get_entry(column.get_ordinal(value_index), &mut buffer))
                })
                .fold((0, 0.0), |sum, value| (sum.0 + value.0, sum.1 + value.1));
            scores[row as usize] = self.compute_score(length, frequency);
        });
    }

    /// For a phrase without a slop.
    fn write_scores(&self, phrase: &Phrase, column: &StringColumn, rows: &Bitmap, scores: &mut [f32]) {
        // Listing the classes of a sorted dictionary tokenizes every entry that matches, in any row.
        let has_few_classes = !column.is_sorted() || column.get_entry_count() <= 4 * rows.count_ones();
        let class_scores = has_few_classes.then(|| self.compute_class_scores(phrase, column)).flatten();
        let mut set_score = |row: u32, score| scores[row as usize] = score;
        phrase.call_with_matchers(|matchers| match class_scores {
            Some(class_scores) => {
                let get_class = column.get_token_classifier(matchers);
                column.get_value_index().visit_values(rows, |row, value| {
                    set_score(
                        row,
                        class_scores
                            .get(get_class(column.get_ordinal(value)) as usize)
                            .map_or(0.0, |&score| score),
                    )
                })
            }
            None => column.visit_frequencies(rows, matchers, |row, length, frequency| {
                set_score(row, self.compute_score(length, frequency as f32))
            }),
        })
    }
}

impl ScoringStatistics {
    pub(crate) fn get_field(&self, field: BoundField) -> &FieldStatistics {
        static NO_STATISTICS: LazyLock<FieldStatistics> = LazyLock::new(FieldStatistics::default);
        self.0.get(&field.format_name()).unwrap_or(&NO_STATISTICS)
    }
}

impl Source<&str> {
    pub(super) fn find_text_column(self, segment: &SegmentReader) -> Option<ColumnInfo<'_>> {
        let Self::Columns(path) = self else { return None };
        segment.find_columns(path).find(|column| column.value_type == ValueType::String)
    }
}

impl<'a> GroupReader<'a> {
    pub(super) fn read_text(&mut self, column: ColumnId) -> Result<Option<StringColumn<'a>>> {
        self.record_column(Some(column), false);
        Ok(self.record_read(self.group.read_strings(column))?.flatten())
    }

    pub fn score_leaf(
        &mut self,
        leaf: &Leaf,
        field: BoundField,
        rows: Bitmap,
        statistics: &ScoringStatistics,
    ) -> Result<Matches> {
        let statistics = statistics.get_field(field);
        let mut scores = vec![0.0; rows.len() as usize];
        match leaf {
            Leaf::Keyword { text, .. } => scores.fill(statistics.compute_inverse_frequency(text)),
            Leaf::Phrase(phrase) => {
                if let Some(info) = field.source.find_text_column(self.segment)
                    && let Some(column) = self.read_text(info.id)?
                {
                    let scorer = PhraseScorer::new(phrase, statistics);
                    if phrase.slop == 0 && self.scans_rows {
                        scorer.scan_scores(phrase, &column, &rows, &mut scores);
                    } else if phrase.slop == 0 {
                        scorer.write_scores(phrase, &column, &rows, &mut scores);
                    } else {
                        let set_score = |row, length, frequency| {
                            scores[row as usize] = scorer.compute_score(length, frequency)
                        };
                        self.visit_sloppy_frequencies(phrase, (info, &column), &rows, set_score)?;
                    }
                }
            }
            _ => {}
        }
        Ok(Matches { rows, scores })
    }
}
