//! Lists the paths whose columns a plan reads for its total and its aggregations.
//!
//! Invariant: that result is the same on a [`dunlin_segment::CombinedSegment`] with those paths as on its members.

use std::collections::BTreeSet;

use dunlin_segment::ColumnPaths;

use super::SearchPlan;
use super::aggregation::{AggregationPlan, DOC_COUNT_FIELD, Operation};
use super::field::{Source, ValueField};
use super::node::{Leaf, Node, SelectedFields};
use crate::table::TableOutput;

/// Its methods return `None` for a part of a plan that depends on the identity of a row.
struct PathCollector(ColumnPaths);

impl PathCollector {
    fn add_source(&mut self, source: &Source) {
        if let (ColumnPaths::Listed(paths), Source::Columns(path)) = (&mut self.0, source) {
            paths.insert(path.clone());
        }
    }

    fn add_fields<'a>(&mut self, fields: impl IntoIterator<Item = &'a ValueField>) {
        fields.into_iter().flat_map(|field| &field.parts).for_each(|(source, _)| self.add_source(source));
    }

    fn add_nodes<'a>(&mut self, nodes: impl IntoIterator<Item = &'a Node>) -> Option<()> {
        nodes.into_iter().try_for_each(|node| self.add_node(node))
    }

    fn add_node(&mut self, node: &Node) -> Option<()> {
        match node {
            Node::Ids(_) | Node::Slice { .. } => return None,
            // It reads sources.
            Node::Leaf(leaf) if matches!(&**leaf, Leaf::Phrase(phrase) if phrase.may_span_values()) => {
                return None;
            }
            Node::All(_) | Node::None | Node::Leaf(_) => {}
            Node::Computed(plan) => self.add_fields(&plan.fields),
            Node::Bool(node) => self
                .add_nodes([&node.must, &node.filter, &node.should, &node.must_not].into_iter().flatten())?,
            Node::ConstantScore(node) | Node::Boost(node, _) => self.add_node(node)?,
            Node::DisMax { nodes, .. } => self.add_nodes(nodes)?,
            Node::Fields { selectors, .. } => {
                for selector in selectors {
                    match &selector.fields {
                        SelectedFields::One { source, .. } => self.add_source(source),
                        SelectedFields::Pattern(_) => self.0 = ColumnPaths::All,
                    }
                    self.add_nodes(selector.list_nodes())?;
                }
            }
        }
        Some(())
    }

    fn add_aggregation(&mut self, plan: &AggregationPlan) -> Option<()> {
        match &plan.operation {
            Operation::TopHits(_) => return None,
            Operation::Table(plan) if matches!(plan.request.output, TableOutput::TopRows { .. }) => {
                return None;
            }
            Operation::Table(plan) => self.add_fields(&plan.fields),
            Operation::Skip | Operation::TimeHistogram(_) => {}
            Operation::Keys(source) => self.add_fields([&source.field]),
            Operation::Filters { nodes, .. } => self.add_nodes(nodes)?,
            Operation::Composite { sources, .. } => {
                self.add_fields(sources.iter().map(|source| &source.field))
            }
            Operation::Metric { field, .. } => self.add_fields([field]),
        }
        plan.children.iter().try_for_each(|child| self.add_aggregation(child))
    }
}

impl SearchPlan {
    /// The paths that a search with [`crate::HitMode::Skip`] reads. `None` if a combined segment cannot answer it.
    pub fn list_column_paths(&self) -> Option<ColumnPaths> {
        let mut collector = PathCollector(ColumnPaths::Listed(BTreeSet::from([DOC_COUNT_FIELD.to_owned()])));
        collector.add_nodes([&self.root].into_iter().chain(&self.post_filter))?;
        self.aggregations
            .iter()
            .chain(&self.term_lists)
            .try_for_each(|plan| collector.add_aggregation(plan))?;
        (self.is_exhaustive() && self.may_use_caches()).then_some(collector.0)
    }
}
