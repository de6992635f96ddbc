//! What the statistics pass tells a ranked search: which fields cannot match, and the highest possible score.
//!
//! The statistics cover the same rows as the search. Bounds are combined in the order of `execute/evaluate.rs`, so
//! the bound of a single word equals its best score, and a search ends once it has enough hits with that score.

use std::collections::BTreeSet;

use super::field::KEYWORD_SUFFIX;
use super::node::{BoundField, FieldSelector, Leaf, Node, PatternFields, SelectedFields};
use crate::ScoringStatistics;
use crate::execute::score::PhraseScorer;
use crate::phrase::TokenTest;

/// The bound of the best of `bounds` plus `tie_breaker` times the others.
fn combine_alternatives(bounds: impl Iterator<Item = f32>, tie_breaker: f32) -> Option<f32> {
    bounds.reduce(|left, right| if tie_breaker == 0.0 { left.max(right) } else { f32::INFINITY })
}

fn apply_boost(bound: f32, boost: f32) -> f32 {
    if boost == 0.0 { 0.0 } else { bound * boost }
}

impl Leaf {
    fn find_max_score(&self, field: BoundField, statistics: &ScoringStatistics) -> Option<f32> {
        let statistics = statistics.get_field(field);
        let find_term = |term: &str| statistics.terms.get(term).filter(|term| term.has_rows());
        match self {
            Self::Keyword { text, .. } => find_term(text).map(|_| statistics.compute_inverse_frequency(text)),
            Self::Phrase(phrase) if self.uses_statistics() => {
                let tokens = phrase.tests.iter().filter_map(TokenTest::get_exact_token);
                let terms = tokens.map(find_term).collect::<Option<Vec<_>>>()?;
                if phrase.tests.len() > 1 || terms[0].has_unlisted_rows {
                    return Some(f32::INFINITY);
                }
                let scorer = PhraseScorer::new(phrase, statistics);
                let lengths = terms[0].min_lengths.iter();
                lengths
                    .map(|(&frequency, &length)| scorer.compute_score(length, frequency as f32))
                    .reduce(f32::max)
            }
            _ => Some(1.0),
        }
    }
}

impl PatternFields {
    /// `None` if an undeclared field can match without a term of `statistics`, as one with a number does.
    fn find_matching_paths(&self, statistics: &ScoringStatistics) -> Option<Vec<String>> {
        let no_statistics = &ScoringStatistics::default();
        let needs_term = |node: &Node| node.find_max_score(BoundField::NONE, no_statistics).is_none();
        let is_listed = |(suffix, node): &(String, std::sync::Arc<Node>)| {
            matches!(suffix.as_str(), "" | KEYWORD_SUFFIX) && needs_term(node)
        };
        if !needs_term(&self.undeclared)
            || !needs_term(&self.keyword)
            || !self.template_nodes.iter().flatten().all(is_listed)
            || !self.option_nodes.values().all(|node| needs_term(node))
        {
            return None;
        }
        let names =
            statistics.0.iter().filter(|(_, field)| !field.terms.is_empty()).map(|(name, _)| name.as_str());
        let paths = names.flat_map(|name| [name, name.strip_suffix(KEYWORD_SUFFIX).unwrap_or(name)]);
        let paths: BTreeSet<_> =
            paths.chain(self.declared.keys().chain(self.inferred_nodes.keys()).map(String::as_str)).collect();
        let may_match = |path: &&str| self.list_max_scores(path, statistics).next().is_some();
        Some(paths.into_iter().filter(may_match).map(str::to_owned).collect())
    }

    /// One for each selected field that reads `path` and may match.
    fn list_max_scores<'a>(
        &'a self,
        path: &'a str,
        statistics: &ScoringStatistics,
    ) -> impl Iterator<Item = f32> {
        let mut fields = Vec::new();
        self.collect_fields(path, &mut fields);
        fields.into_iter().filter_map(|(field, node)| node.find_max_score(field, statistics))
    }
}

impl FieldSelector {
    fn find_max_score(&self, tie_breaker: f32, statistics: &ScoringStatistics) -> Option<f32> {
        let bound = match &self.fields {
            SelectedFields::One { name, source, node } => {
                node.find_max_score(BoundField { name: (name, ""), source: source.borrow_path() }, statistics)
            }
            SelectedFields::Pattern(pattern) => match &pattern.matching_paths {
                Some(paths) => {
                    let bounds = paths.iter().flat_map(|path| pattern.list_max_scores(path, statistics));
                    combine_alternatives(bounds, tie_breaker)
                }
                None => Some(f32::INFINITY),
            },
        };
        bound.map(|bound| apply_boost(bound, self.boost))
    }
}

impl Node {
    /// Visits only scored clauses, since the statistics cover no others.
    pub(super) fn remove_unmatched_fields(&mut self, statistics: &ScoringStatistics) {
        let visit_child = |child: &mut Self| child.remove_unmatched_fields(statistics);
        match self {
            Self::Bool(node) => node.must.iter_mut().chain(&mut node.should).for_each(visit_child),
            Self::DisMax { nodes, .. } => nodes.iter_mut().for_each(visit_child),
            Self::Boost(node, _) => visit_child(node),
            Self::Fields { selectors, .. } => selectors.retain_mut(|selector| {
                if let SelectedFields::Pattern(pattern) = &mut selector.fields {
                    pattern.matching_paths = pattern.find_matching_paths(statistics);
                }
                selector.find_max_score(0.0, statistics).is_some()
            }),
            _ => {}
        }
    }

    /// An upper bound of the scores, which may be infinite. `None` if no row matches.
    pub(super) fn find_max_score(&self, field: BoundField, statistics: &ScoringStatistics) -> Option<f32> {
        let find_child_score = |child: &Self| child.find_max_score(field, statistics);
        match self {
            Self::None => None,
            Self::All(score) => Some(*score),
            Self::ConstantScore(_) | Self::Ids(_) | Self::Slice { .. } | Self::Computed(_) => Some(1.0),
            Self::Leaf(leaf) => leaf.find_max_score(field, statistics),
            Self::Boost(node, boost) => find_child_score(node).map(|bound| apply_boost(bound, *boost)),
            Self::Bool(node) => {
                let required =
                    node.must.iter().try_fold(0.0, |sum, child| Some(sum + find_child_score(child)?))?;
                let optional: Vec<f32> = node.should.iter().filter_map(find_child_score).collect();
                (optional.len() >= node.min_should_count)
                    .then(|| optional.iter().fold(required, |sum, bound| sum + bound))
            }
            Self::DisMax { nodes, tie_breaker } => {
                combine_alternatives(nodes.iter().filter_map(find_child_score), *tie_breaker)
            }
            Self::Fields { selectors, tie_breaker } => {
                let bounds =
                    selectors.iter().filter_map(|selector| selector.find_max_score(*tie_breaker, statistics));
                combine_alternatives(bounds, *tie_breaker)
            }
        }
    }
}
