//! A guess at what a plan costs before it has run, for choosing a thread. No result depends on it.

use std::sync::Arc;

use dunlin_core::{HashMap, SegmentSummary};
use dunlin_segment::{ColumnInfo, RowGroup, SegmentReader, ValueType};

use super::aggregation::{AggregationPlan, KeyTransform, MetricKind, Operation};
use super::field::Source;
use super::node::{BoundField, Leaf, Node, SelectedFields};
use super::{Scoring, SearchPlan};
use crate::RequestKind;
use crate::phrase::TokenTest;

/// The cost of a row for a clause or an aggregation that may test or hash each value, in units of one vector scan.
const SLOW_STEP_COST: u64 = 20;
/// The cost of a row if a bound or a stored count spares most rows a step of their own.
const BOUNDED_STEP_COST: u64 = 3;
const MAX_BOUNDED_HIT_COUNT: usize = 1_000;
/// The rows of a full row group.
const GROUP_ROW_COUNT: u64 = 32_768;
/// The cost of a row for a `terms` aggregation in which most rows have a key of their own.
const DISTINCT_TERM_COST: u64 = 100;
const LISTED_FIELD_COST: u64 = 300;
/// Fewer rows are cheap whatever their columns hold.
const MIN_INSPECTED_ROW_COUNT: u64 = 10_000;

/// Whether any column of a field passes a test.
type ColumnTest<'a> = &'a dyn Fn(&Source, fn(&RowGroup, ColumnInfo) -> bool) -> bool;

/// `has_large_dictionary` is about the field of the leaves below `node`.
fn estimate_node_cost(node: &Node, has_large_dictionary: bool, test_columns: ColumnTest) -> u64 {
    let estimate_child = |child| estimate_node_cost(child, has_large_dictionary, test_columns);
    let has_large_strings = |source: &Source| {
        test_columns(source, |group, column| {
            column.value_type == ValueType::String && group.has_many_codes(column.id)
        })
    };
    match node {
        Node::Leaf(leaf) => match &**leaf {
            Leaf::Phrase(phrase)
                if phrase.slop > 0
                    || phrase.tests.iter().any(|test| matches!(test, TokenTest::Pattern(_))) =>
            {
                SLOW_STEP_COST
            }
            Leaf::Pattern(..) => SLOW_STEP_COST,
            Leaf::Phrase(_) | Leaf::Values(..) if has_large_dictionary => SLOW_STEP_COST,
            Leaf::Values(_, values) => {
                (values.points.len() + values.ranges.len()).min(SLOW_STEP_COST as usize) as u64
            }
            _ => 1,
        },
        Node::Fields { selectors, .. } => selectors
            .iter()
            .map(|selector| match &selector.fields {
                SelectedFields::One { node, source, .. } => {
                    estimate_node_cost(node, has_large_strings(source), test_columns)
                }
                SelectedFields::Pattern(pattern) => match pattern.matching_paths.as_deref() {
                    Some(paths @ ([] | [_])) => {
                        let mut fields = Vec::new();
                        paths.iter().for_each(|path| pattern.collect_fields(path, &mut fields));
                        let estimate_field = |(field, node): &(BoundField, &Node)| {
                            let source = Source::Columns(field.name.0.to_owned());
                            estimate_node_cost(node, has_large_strings(&source), test_columns)
                        };
                        fields.iter().map(estimate_field).sum()
                    }
                    _ => SLOW_STEP_COST,
                },
            })
            .sum(),
        Node::Computed(plan) if plan.request.regular_outcome.is_some() => 0,
        Node::Computed(plan) => DISTINCT_TERM_COST * plan.request.scan.stages.len() as u64,
        Node::Slice { .. } => SLOW_STEP_COST,
        Node::Bool(bool_node) => {
            node.list_positive_children().chain(&bool_node.must_not).map(estimate_child).sum()
        }
        _ => node.list_positive_children().map(estimate_child).sum(),
    }
}

fn estimate_aggregation_cost(plan: &AggregationPlan, test_columns: ColumnTest) -> u64 {
    let own_cost = match &plan.operation {
        Operation::Skip | Operation::TimeHistogram(_) => 0,
        Operation::Table(plan)
            if plan.has_few_row_classes(|source| {
                test_columns(source, |group, column| {
                    group.has_many_codes(column.id) || group.has_variables(column.id)
                })
            }) =>
        {
            SLOW_STEP_COST
        }
        Operation::Table(plan) => DISTINCT_TERM_COST * (1 + plan.request.scan.stages.len() as u64),
        Operation::Metric { kind, .. } if *kind != MetricKind::Distinct => 2,
        Operation::Keys(source)
            if matches!(source.transform, KeyTransform::Terms { .. })
                && plan.children.iter().all(|child| child.children.is_empty()) =>
        {
            let has_many_terms = source.field.parts.iter().any(|(source, _)| {
                test_columns(source, |group, column| {
                    group.has_many_codes(column.id) || group.has_variables(column.id)
                })
            });
            if has_many_terms { DISTINCT_TERM_COST } else { 4 }
        }
        _ => SLOW_STEP_COST,
    };
    own_cost + plan.children.iter().map(|child| estimate_aggregation_cost(child, test_columns)).sum::<u64>()
}

impl Node {
    /// Whether every matching row has an identifier that the identifier filter can rule out.
    pub(super) fn requires_identifier(&self) -> bool {
        match self {
            Self::Leaf(leaf) => {
                leaf.get_probe().is_some_and(|probe| probe.has_identifier())
                    || leaf.create_number_probes().is_some()
                    || leaf.reads_only_other_types()
            }
            Self::Fields { selectors, .. } => {
                selectors.iter().flat_map(|selector| selector.list_nodes()).all(Self::requires_identifier)
            }
            _ if self.is_union_of_children() => self.list_positive_children().all(Self::requires_identifier),
            Self::Bool(node) => node.must.iter().chain(&node.filter).any(Self::requires_identifier),
            _ => false,
        }
    }
}

impl SearchPlan {
    pub(super) fn estimate_row_cost(&self, test_columns: ColumnTest) -> u64 {
        let nodes = [&self.root].into_iter().chain(&self.post_filter);
        let aggregations = self.aggregations.iter().chain(&self.term_lists);
        let cost = nodes.map(|node| estimate_node_cost(node, false, test_columns)).sum::<u64>()
            + aggregations.map(|plan| estimate_aggregation_cost(plan, test_columns)).sum::<u64>();
        cost.max(self.estimate_hit_cost(test_columns))
    }

    /// The cost of a row for statistics, scores and sorting.
    fn estimate_hit_cost(&self, test_columns: ColumnTest) -> u64 {
        let hits = &self.hits;
        let has_distinct_numbers = |(source, _): &(Source, _)| {
            test_columns(source, |group, column| group.has_many_codes(column.id))
                && !test_columns(source, |_, column| column.value_type == ValueType::String)
        };
        let is_bounded = match (self.kind, &self.scoring) {
            (RequestKind::Statistics, _) => true,
            (kind, _) if kind != RequestKind::Search => return 0,
            (_, Scoring::Constant(_)) if hits.limit == 0 || hits.is_led_by_time => return 1,
            _ if hits.limit > MAX_BOUNDED_HIT_COUNT
                || hits.search_after.is_some()
                || hits.scroll_after.is_some() =>
            {
                false
            }
            (_, Scoring::Constant(_)) => hits.columns[0]
                .as_ref()
                .is_some_and(|column| column.field.parts.iter().all(has_distinct_numbers)),
            (_, Scoring::PerRow(_)) => {
                self.max_score.is_finite()
                    && hits.is_led_by_score()
                    && hits.sort.len() == 1
                    && self.aggregations.is_empty()
            }
        };
        if is_bounded { BOUNDED_STEP_COST } else { SLOW_STEP_COST }
    }

    /// Whether the identifier filter rules out nearly all row groups of a segment that has one.
    pub fn is_identifier_lookup(&self) -> bool {
        self.is_identifier_lookup
    }

    /// Whether the hits are the first matches from one end of the time range.
    pub fn has_hits_in_time_order(&self) -> bool {
        self.hits.limit > 0 && self.hits.is_led_by_time
    }

    /// Roughly the nanoseconds for a segment that has `row_count` rows in the time range. If `find_reader` has
    /// none, every column is assumed to be a costly one.
    pub fn estimate_cost(
        &self,
        summary: &SegmentSummary,
        row_count: u64,
        find_reader: impl FnOnce() -> Option<Arc<SegmentReader>>,
    ) -> u64 {
        if self.kind == RequestKind::ListFields {
            // A footer has at least about 8 bytes for each column.
            let max_column_count = summary.footer.length as usize / 8;
            let column_count =
                find_reader().map_or(max_column_count, |reader| reader.list_columns().size_hint().0);
            return column_count as u64 * LISTED_FIELD_COST;
        }
        let reads_one_end = matches!(self.root, Node::All(_))
            && self.post_filter.is_none()
            && self.hits.is_led_by_time
            && self.aggregations.is_empty();
        let reads_few_groups = reads_one_end || self.is_identifier_lookup && summary.filter_chunk_count > 0;
        if reads_few_groups || row_count < MIN_INSPECTED_ROW_COUNT {
            return self.row_cost.saturating_mul(row_count.min(GROUP_ROW_COUNT));
        }
        let (reader, no_chunks) = (find_reader(), HashMap::default());
        let test_columns = |source: &Source, test: fn(&RowGroup, ColumnInfo) -> bool| match (source, &reader)
        {
            (Source::Columns(path), Some(reader)) if reader.get_group_count() > 0 => {
                let group = reader.get_group(reader.get_group_count() / 2, &no_chunks);
                reader.find_columns(path).any(|column| test(&group, column))
            }
            _ => reader.is_none(),
        };
        self.estimate_row_cost(&test_columns).saturating_mul(row_count)
    }
}
