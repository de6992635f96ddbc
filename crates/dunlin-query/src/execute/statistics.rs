//! The statistics pass of BM25 on one segment.
//!
//! Invariant: a field's rows and a term's rows are counted once per row group, however many leaves name them. Whether
//! a term has rows is recorded for every leaf, since two leaves of one field name can read different values.

use dunlin_core::{HashMap, Result};
use dunlin_segment::{Bitmap, ColumnId, Postings, SegmentReader, StringColumn, TokenMatcher};

use super::evaluate::visit_selected_fields;
use super::group::GroupReader;
use crate::phrase::TokenTest;
use crate::plan::field::Source;
use crate::plan::node::{BoundField, Leaf, Node};
use crate::{FieldStatistics, ScoringStatistics, TermStatistics};

/// Listing the lengths of a sorted dictionary tokenizes each entry with the term, so a larger one is not listed.
const MAX_TOKENIZED_ENTRY_COUNT: u32 = 256;

/// Statistics by key, each with the first row of the last row group that was counted in it.
struct Accumulators<Key, Statistics> {
    indexes: HashMap<Key, usize>,
    entries: Vec<(Statistics, Option<u32>)>,
}

impl<Key: Eq + std::hash::Hash, Statistics: Default> Accumulators<Key, Statistics> {
    fn new() -> Self {
        Self { indexes: HashMap::default(), entries: Vec::new() }
    }

    fn intern_key(&mut self, key: Key) -> usize {
        *self.indexes.entry(key).or_insert_with(|| {
            self.entries.push(Default::default());
            self.entries.len() - 1
        })
    }

    /// Also returns whether this is the first call for `index` and the row group at `first_row`.
    fn start_group(&mut self, index: usize, first_row: u32) -> (&mut Statistics, bool) {
        let (statistics, counted_row) = &mut self.entries[index];
        (statistics, counted_row.replace(first_row) != Some(first_row))
    }
}

enum LeafValues<'a> {
    Keyword { source: Source<&'a str>, exists_leaf: Box<Leaf>, leaf: &'a Leaf },
    Tokens { column: ColumnId, is_single_token: bool },
}

/// A scored leaf and one field that it applies to.
struct BoundLeaf<'a> {
    values: LeafValues<'a>,
    field_index: usize,
    /// Each with its index in `StatisticsCollector::terms`.
    terms: Vec<(&'a str, usize)>,
}

pub(super) struct StatisticsCollector<'a> {
    leaves: Vec<BoundLeaf<'a>>,
    fields: Accumulators<String, FieldStatistics>,
    /// By index in `fields` and term.
    terms: Accumulators<(usize, &'a str), TermStatistics>,
}

impl<'a> StatisticsCollector<'a> {
    pub fn new(root: &'a Node, segment: &'a SegmentReader) -> Result<Self> {
        let mut collector =
            Self { leaves: Vec::new(), fields: Accumulators::new(), terms: Accumulators::new() };
        collector.bind_leaves(root, BoundField::NONE, segment).map(|()| collector)
    }

    fn bind_leaves(
        &mut self,
        node: &'a Node,
        field: BoundField<'a>,
        segment: &'a SegmentReader,
    ) -> Result<()> {
        let mut bind_child = |child| self.bind_leaves(child, field, segment);
        match node {
            Node::Bool(node) => node.must.iter().chain(&node.should).try_for_each(bind_child),
            Node::DisMax { nodes, .. } => nodes.iter().try_for_each(bind_child),
            Node::Boost(node, _) => bind_child(node),
            Node::Fields { selectors, .. } => selectors.iter().try_for_each(|selector| {
                visit_selected_fields(selector, segment, |field, node| self.bind_leaves(node, field, segment))
            }),
            Node::Leaf(leaf) if leaf.uses_statistics() => {
                self.bind_leaf(leaf, field, segment);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn bind_leaf(&mut self, leaf: &'a Leaf, field: BoundField<'a>, segment: &SegmentReader) {
        let (values, terms) = match (leaf, field.source.find_text_column(segment).map(|column| column.id)) {
            (Leaf::Keyword { text, conversion, .. }, _) => {
                let exists_leaf = Box::new(Leaf::Exists(conversion.clone()));
                (LeafValues::Keyword { source: field.source, exists_leaf, leaf }, vec![text.as_str()])
            }
            (Leaf::Phrase(phrase), Some(column)) => (
                LeafValues::Tokens { column, is_single_token: phrase.tests.len() == 1 },
                phrase.tests.iter().filter_map(TokenTest::get_exact_token).collect(),
            ),
            _ => return,
        };
        let field_index = self.fields.intern_key(field.format_name());
        let terms =
            terms.into_iter().map(|term| (term, self.terms.intern_key((field_index, term)))).collect();
        self.leaves.push(BoundLeaf { values, field_index, terms });
    }

    /// Adds `rows` of the current row group of `reader`.
    pub fn collect_group(&mut self, reader: &mut GroupReader, rows: &Bitmap) -> Result<()> {
        let (first_row, is_whole_group) = (reader.group.get_first_row(), rows.count_ones() == rows.len());
        for BoundLeaf { values, field_index, terms } in &self.leaves {
            match values {
                LeafValues::Keyword { source, exists_leaf, leaf } => {
                    if let (field, true) = self.fields.start_group(*field_index, first_row) {
                        field.row_count +=
                            reader.count_leaf_rows(exists_leaf, *source, rows, is_whole_group)?;
                    }
                    let row_count = reader.count_leaf_rows(leaf, *source, rows, is_whole_group)?;
                    let (term, is_new) = self.terms.start_group(terms[0].1, first_row);
                    term.row_count += if is_new { row_count } else { 0 };
                    term.has_unlisted_rows |= row_count > 0;
                }
                &LeafValues::Tokens { column, is_single_token } if reader.group.has_column(column) => {
                    let postings = reader.read_postings(column)?;
                    let Some(column) = reader.read_text(column)? else { continue };
                    if let (field, true) = self.fields.start_group(*field_index, first_row) {
                        let (row_count, token_count) = column.sum_token_counts(rows);
                        field.row_count += u64::from(row_count);
                        field.token_count += token_count;
                    }
                    for &(token, term_index) in terms {
                        let (term, is_new) = self.terms.start_group(term_index, first_row);
                        let row_count = count_token(
                            (&column, postings),
                            token,
                            (rows, is_whole_group),
                            is_single_token,
                            term,
                        );
                        term.row_count += if is_new { u64::from(row_count) } else { 0 };
                    }
                }
                LeafValues::Tokens { .. } => {}
            }
        }
        Ok(())
    }

    pub fn into_statistics(mut self) -> ScoringStatistics {
        for ((field_index, term), index) in self.terms.indexes {
            let statistics = std::mem::take(&mut self.terms.entries[index].0);
            if statistics.has_rows() {
                self.fields.entries[field_index].0.terms.insert(term.to_owned(), statistics);
            }
        }
        let take_field =
            |(name, index): (_, usize)| (name, std::mem::take(&mut self.fields.entries[index].0));
        ScoringStatistics(self.fields.indexes.into_iter().map(take_field).collect())
    }
}

/// Returns how many of `rows` have `token`, and records in `term` that they exist: by their lengths if `lists_lengths`
/// and that is cheap.
fn count_token<'a>(
    (column, postings): (&StringColumn<'a>, Option<Postings<'a>>),
    token: &str,
    (rows, is_whole_group): (&Bitmap, bool),
    lists_lengths: bool,
    term: &mut TermStatistics,
) -> u32 {
    let phrase = &[TokenMatcher::Exact(token)];
    let is_cheap = !column.is_sorted() || column.get_entry_count() <= MAX_TOKENIZED_ENTRY_COUNT;
    let classes = (lists_lengths && is_cheap).then(|| column.list_class_frequencies(phrase)).flatten();
    let selection = match &classes {
        Some(classes) => column.select_classes(postings, classes),
        None => column.select_phrase(postings, phrase),
    };
    let known_count = selection.count_rows().filter(|&count| is_whole_group || count == 0);
    let row_count = known_count.unwrap_or_else(|| selection.find_rows(rows).count_ones());
    match classes {
        Some(classes) => {
            let runs = classes.chunk_by(|left, right| left.occurrence_count == right.occurrence_count);
            for run in runs {
                let min_length = run.iter().map(|class| class.token_count).min().unwrap_or(0);
                term.record_length(run[0].occurrence_count, min_length);
            }
        }
        None => term.has_unlisted_rows |= row_count > 0,
    }
    row_count
}
