//! Evaluates the node tree on one row group.
//!
//! Invariant: a clause whose chunks are missing matches every candidate, so the result is then a superset,
//! and no clause is skipped whose chunks a later pass would need.

use dunlin_core::{GeneratedId, Result};
use dunlin_segment::{Bitmap, SegmentReader, hash_client_id};

use super::group::GroupReader;
use crate::ScoringStatistics;
use crate::partial::hit_order::compute_doc_value;
use crate::plan::node::{BoolNode, BoundField, FieldSelector, Node, SelectedFields};

#[derive(Clone, Copy)]
pub(crate) enum ScoreMode<'a> {
    Disabled,
    /// Without statistics, every leaf scores 1.
    Enabled(Option<&'a ScoringStatistics>),
}

pub(crate) struct Matches {
    pub rows: Bitmap,
    /// By row, and meaningful only for `rows`. Empty if every score is 0 or scores are disabled.
    pub scores: Vec<f32>,
}

impl Matches {
    pub fn with_score(rows: Bitmap, score: f32, mode: ScoreMode) -> Self {
        let has_scores = matches!(mode, ScoreMode::Enabled(_)) && rows.has_ones();
        Self { scores: if has_scores { vec![score; rows.len() as usize] } else { Vec::new() }, rows }
    }

    /// Replaces the total of each matching row with `combine(total, score)`.
    fn combine_scores(&self, totals: &mut Vec<f32>, combine: impl Fn(f32, f32) -> f32) {
        if !self.scores.is_empty() {
            totals.resize(self.scores.len(), 0.0);
            self.rows.visit_ones(|row| {
                totals[row as usize] = combine(totals[row as usize], self.scores[row as usize])
            });
        }
    }

    fn apply_boost(mut self, boost: f32) -> Self {
        if boost != 1.0 {
            self.scores.iter_mut().for_each(|score| *score *= boost);
        }
        self
    }
}

/// The union of alternatives, scored by the best one plus a share of the others.
#[derive(Default)]
struct Disjunction {
    rows: Option<Bitmap>,
    maxima: Vec<f32>,
    sums: Vec<f32>,
}

impl Disjunction {
    fn add_matches(&mut self, matches: Matches) {
        if !matches.rows.has_ones() {
            return;
        }
        let Some(rows) = &mut self.rows else {
            (self.rows, self.maxima) = (Some(matches.rows), matches.scores);
            return;
        };
        if self.sums.is_empty() && !self.maxima.is_empty() {
            // Until now `maxima` held one alternative's scores, which mean nothing outside its rows.
            Matches { rows: rows.clone(), scores: std::mem::take(&mut self.maxima) }
                .combine_scores(&mut self.sums, |_, score| score);
            self.maxima.clone_from(&self.sums);
        }
        matches.combine_scores(&mut self.maxima, f32::max);
        matches.combine_scores(&mut self.sums, |sum, score| sum + score);
        rows.union_with(&matches.rows);
    }

    fn into_matches(mut self, row_count: u32, tie_breaker: f32) -> Matches {
        self.maxima.iter_mut().zip(&self.sums).for_each(|(best, sum)| *best += (sum - *best) * tie_breaker);
        Matches { rows: self.rows.unwrap_or_else(|| Bitmap::new_empty(row_count)), scores: self.maxima }
    }
}

/// Calls `visit` for each field of `selector` that `segment` may have, with the node that tests it.
pub(crate) fn visit_selected_fields<'a>(
    selector: &'a FieldSelector,
    segment: &'a SegmentReader,
    mut visit: impl FnMut(BoundField<'a>, &'a Node) -> Result<()>,
) -> Result<()> {
    match &selector.fields {
        SelectedFields::One { name, source, node } => {
            visit(BoundField { name: (name, ""), source: source.borrow_path() }, node)
        }
        SelectedFields::Pattern(pattern) => pattern.visit_fields(&pattern.list_paths(segment), visit),
    }
}

impl<'a> GroupReader<'a> {
    /// As [`visit_selected_fields`], but skips the fields of a pattern that match no row of the segment.
    pub fn visit_matching_fields<'b>(
        &mut self,
        selector: &'b FieldSelector,
        mut visit: impl FnMut(&mut Self, BoundField<'b>, &'b Node) -> Result<()>,
    ) -> Result<()>
    where
        'a: 'b,
    {
        let (SelectedFields::Pattern(pattern), false) = (&selector.fields, self.scans_rows) else {
            return visit_selected_fields(selector, self.segment, |field, node| visit(self, field, node));
        };
        let list_paths = || {
            let letter_pairs = self.context.indexes.and_then(|access| access.indexes.get_letter_pairs());
            pattern.list_matching_paths(self.segment, letter_pairs.as_deref()).into()
        };
        let paths =
            self.pattern_paths.entry(std::ptr::from_ref(selector).addr()).or_insert_with(list_paths).clone();
        pattern.visit_fields(&paths, |field, node| visit(self, field, node))
    }

    /// The rows among `candidates` that match.
    pub fn filter_rows(&mut self, node: &Node, candidates: &Bitmap) -> Result<Bitmap> {
        Ok(self.evaluate_node(node, BoundField::NONE, candidates, ScoreMode::Disabled)?.rows)
    }

    pub fn evaluate_node(
        &mut self,
        node: &Node,
        field: BoundField,
        candidates: &Bitmap,
        mode: ScoreMode,
    ) -> Result<Matches> {
        let row_count = candidates.len();
        let mut rows = match node {
            Node::All(score) => return Ok(Matches::with_score(candidates.clone(), *score, mode)),
            Node::Leaf(leaf) => return self.evaluate_leaf(leaf, field, candidates, mode),
            Node::Bool(node) => return self.evaluate_bool(node, field, candidates, mode),
            Node::Boost(node, boost) => {
                return Ok(self.evaluate_node(node, field, candidates, mode)?.apply_boost(*boost));
            }
            Node::DisMax { nodes, tie_breaker } => {
                let mut disjunction = Disjunction::default();
                for node in nodes {
                    disjunction.add_matches(self.evaluate_node(node, field, candidates, mode)?);
                }
                return Ok(disjunction.into_matches(row_count, *tie_breaker));
            }
            Node::Fields { selectors, tie_breaker } => {
                let mut disjunction = Disjunction::default();
                for selector in selectors {
                    self.visit_matching_fields(selector, |reader, field, node| {
                        disjunction.add_matches(
                            reader.evaluate_node(node, field, candidates, mode)?.apply_boost(selector.boost),
                        );
                        Ok(())
                    })?;
                }
                return Ok(disjunction.into_matches(row_count, *tie_breaker));
            }
            Node::None => Bitmap::new_empty(row_count),
            Node::ConstantScore(node) => {
                self.evaluate_node(node, field, candidates, ScoreMode::Disabled)?.rows
            }
            Node::Ids(index) if self.scans_rows => self.scan_ids(&self.id_lists[*index], candidates)?,
            Node::Ids(index) => {
                let (mut rows, first_row) = (Bitmap::new_empty(row_count), self.group.get_first_row());
                let segment_rows = &self.id_rows[*index];
                let later_rows = &segment_rows[segment_rows.partition_point(|&row| row < first_row)..];
                later_rows
                    .iter()
                    .map(|row| row - first_row)
                    .take_while(|&row| row < row_count)
                    .for_each(|row| rows.insert(row));
                rows
            }
            Node::Computed(plan) => self.evaluate_computed_filter(plan, candidates)?,
            Node::Slice { index, count } => self.find_slice_rows(*index, *count)?,
        };
        rows.intersect_with(candidates);
        Ok(Matches::with_score(rows, 1.0, mode))
    }

    /// A row's slice depends only on its `_id`. Each slice is a scroll with its own snapshot, so a key that an
    /// update changes would put a document into two slices, or into none.
    fn find_slice_rows(&mut self, index: u32, count: u32) -> Result<Bitmap> {
        let row_count = self.group.get_row_count();
        let client_ids = self.record_read(self.group.read_client_ids())?;
        let (Some(sequences), Some(client_ids)) = (self.read_sequences()?, client_ids) else {
            return Ok(Bitmap::from_predicate(row_count, |_| true));
        };
        let (shard, mut buffer) = (self.context.summary.id.shard, Vec::new());
        Ok(Bitmap::from_predicate(row_count, |row| {
            let client_id = client_ids.as_ref().and_then(|column| {
                let value_index = column.get_value_index().get_value_range(row).next()?;
                Some(column.get_entry(column.get_ordinal(value_index), &mut buffer))
            });
            let key = match client_id.map(|text| (text, GeneratedId::decode(text, self.context.index_uuid))) {
                None => compute_doc_value(shard, sequences.get_i64(row) as u64),
                Some((_, Some(id))) => compute_doc_value(id.shard, id.sequence.0),
                Some((text, None)) => hash_client_id(text),
            };
            key % u64::from(count) == u64::from(index)
        }))
    }

    fn evaluate_bool(
        &mut self,
        node: &BoolNode,
        field: BoundField,
        candidates: &Bitmap,
        mode: ScoreMode,
    ) -> Result<Matches> {
        let mut remaining: Option<Bitmap> = None;
        let mut scores = Vec::new();
        let filters = node.filter.iter().map(|clause| (clause, ScoreMode::Disabled));
        for (clause, mode) in filters.chain(node.must.iter().map(|clause| (clause, mode))) {
            let matches =
                self.evaluate_node(clause, field, remaining.as_ref().unwrap_or(candidates), mode)?;
            if !matches.rows.has_ones() {
                return Ok(matches);
            }
            matches.combine_scores(&mut scores, |sum, score| sum + score);
            remaining = Some(matches.rows);
        }
        let mut rows = remaining.unwrap_or_else(|| candidates.clone());
        if node.min_should_count > 0 || matches!(mode, ScoreMode::Enabled(_)) {
            let mut union = Bitmap::new_empty(rows.len());
            let mut clause_counts =
                vec![0_u32; if node.min_should_count > 1 { rows.len() as usize } else { 0 }];
            for clause in &node.should {
                let matches = self.evaluate_node(clause, field, &rows, mode)?;
                matches.combine_scores(&mut scores, |sum, score| sum + score);
                union.union_with(&matches.rows);
                if node.min_should_count > 1 {
                    matches.rows.visit_ones(|row| clause_counts[row as usize] += 1);
                }
            }
            if node.min_should_count > 1 {
                union.retain(|row| clause_counts[row as usize] as usize >= node.min_should_count);
            }
            if node.min_should_count > 0 {
                rows = union;
            }
        }
        for clause in &node.must_not {
            if !rows.has_ones() {
                break;
            }
            let miss_count = self.miss_count;
            let excluded = self.evaluate_node(clause, field, &rows, ScoreMode::Disabled)?.rows;
            if self.miss_count == miss_count {
                rows.subtract(&excluded);
            }
        }
        Ok(Matches { rows, scores })
    }
}
