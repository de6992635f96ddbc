//! An upper bound of the scores in a row group, with which a ranked search skips groups that cannot have a hit.
//!
//! The lines of one template have one score, so bounds are kept by template while the clauses read one column. They
//! are added and multiplied in the order of `evaluate.rs`. Rounding is monotonic, so no score exceeds the bound, and
//! the bound of plain words equals the best score, which lets a search skip a group of ties.

use dunlin_core::Result;
use dunlin_segment::{Bitmap, ColumnId};

use super::evaluate::visit_selected_fields;
use super::group::GroupReader;
use super::score::PhraseScorer;
use crate::ScoringStatistics;
use crate::plan::node::{BoundField, Leaf, Node};

/// Covers the rounding of a disjunction's `best + (sum - best) * tie_breaker`.
const ROUNDING_ALLOWANCE: f32 = 1.0001;

enum ScoreBound {
    Constant(f32),
    /// By class of the column. Later classes have the bound 0.
    ByClass(ColumnId, Vec<f32>),
}

impl ScoreBound {
    fn find_maximum(&self) -> f32 {
        match self {
            Self::Constant(bound) => *bound,
            Self::ByClass(_, bounds) => bounds.iter().copied().fold(0.0, f32::max),
        }
    }

    /// `combine` is monotonic, and 0 is its identity.
    fn combine_with(self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        match (self, other) {
            (Self::Constant(0.0), bound) | (bound, Self::Constant(0.0)) => bound,
            (Self::ByClass(column, mut bounds), Self::ByClass(other_column, others))
                if column == other_column =>
            {
                bounds.resize(bounds.len().max(others.len()), 0.0);
                bounds.iter_mut().zip(others).for_each(|(bound, other)| *bound = combine(*bound, other));
                Self::ByClass(column, bounds)
            }
            (left, right) => Self::Constant(combine(left.find_maximum(), right.find_maximum())),
        }
    }

    fn add_alternative(self, other: Self, tie_breaker: f32) -> Self {
        self.combine_with(other, |left, right| match tie_breaker == 0.0 || left == 0.0 || right == 0.0 {
            true => left.max(right),
            false => (left + right) * tie_breaker.max(1.0) * ROUNDING_ALLOWANCE,
        })
    }

    fn apply_boost(mut self, boost: f32) -> Self {
        match &mut self {
            Self::Constant(bound) => *bound *= boost,
            Self::ByClass(_, bounds) => bounds.iter_mut().for_each(|bound| *bound *= boost),
        }
        self
    }
}

impl GroupReader<'_> {
    /// Infinite if a chunk is missing. That chunk is not asked for, since the search itself may not need it.
    pub fn compute_max_score(&mut self, node: &Node, statistics: &ScoringStatistics) -> Result<f32> {
        let (missing, miss_count) = (std::mem::take(&mut self.missing), self.miss_count);
        let bound = self.compute_bound(node, BoundField::NONE, statistics);
        let is_complete = self.miss_count == miss_count;
        (self.missing, self.miss_count) = (missing, miss_count);
        Ok(if is_complete { bound?.find_maximum() } else { f32::INFINITY })
    }

    fn compute_bound(
        &mut self,
        node: &Node,
        field: BoundField,
        statistics: &ScoringStatistics,
    ) -> Result<ScoreBound> {
        let mut bound = ScoreBound::Constant(0.0);
        match node {
            Node::None => {}
            Node::All(score) => bound = ScoreBound::Constant(*score),
            Node::ConstantScore(_) | Node::Ids(_) | Node::Slice { .. } | Node::Computed(_) => {
                bound = ScoreBound::Constant(1.0)
            }
            Node::Leaf(leaf) => bound = self.compute_leaf_bound(leaf, field, statistics)?,
            Node::Boost(node, boost) => {
                bound = self.compute_bound(node, field, statistics)?.apply_boost(*boost)
            }
            Node::Bool(node) => {
                for clause in node.must.iter().chain(&node.should) {
                    bound = bound
                        .combine_with(self.compute_bound(clause, field, statistics)?, |sum, score| {
                            sum + score
                        });
                }
            }
            Node::DisMax { nodes, tie_breaker } => {
                for node in nodes {
                    bound = bound.add_alternative(self.compute_bound(node, field, statistics)?, *tie_breaker);
                }
            }
            Node::Fields { selectors, tie_breaker } => {
                for selector in selectors {
                    visit_selected_fields(selector, self.segment, |field, node| {
                        let alternative =
                            self.compute_bound(node, field, statistics)?.apply_boost(selector.boost);
                        let others = std::mem::replace(&mut bound, ScoreBound::Constant(0.0));
                        bound = others.add_alternative(alternative, *tie_breaker);
                        Ok(())
                    })?;
                }
            }
        }
        Ok(bound)
    }

    fn compute_leaf_bound(
        &mut self,
        leaf: &Leaf,
        field: BoundField,
        statistics: &ScoringStatistics,
    ) -> Result<ScoreBound> {
        let max_score = match leaf {
            _ if !leaf.uses_statistics() => 1.0,
            Leaf::Keyword { text, .. } => statistics.get_field(field).compute_inverse_frequency(text),
            Leaf::Phrase(phrase) => {
                let scorer = PhraseScorer::new(phrase, statistics.get_field(field));
                if let Some(id) = field.source.find_text_column(self.segment).map(|column| column.id)
                    && let Some(column) = self.read_text(id)?
                    && let Some(scores) = scorer.compute_class_scores(phrase, &column)
                {
                    return Ok(if scores.is_empty() {
                        ScoreBound::Constant(0.0)
                    } else {
                        ScoreBound::ByClass(id, scores)
                    });
                }
                scorer.weight
            }
            _ => f32::INFINITY,
        };
        let rows = self.match_leaf(leaf, field.source, &Bitmap::new_full(self.group.get_row_count()))?;
        Ok(ScoreBound::Constant(if rows.has_ones() { max_score } else { 0.0 }))
    }
}
