//! How much work a request causes for each segment, before any row is read.

use super::{Aggregation, AggregationKind, BoolQuery, Literal, Predicate, Query, SearchRequest};

/// An automaton is compiled, and run on every distinct term.
const PATTERN_WEIGHT: usize = 32;
/// This many hits, buckets, listed values or bytes of text weigh as much as a clause.
const ITEMS_PER_CLAUSE: usize = 16;

impl SearchRequest {
    /// In units of one simple clause.
    pub fn estimate_weight(&self) -> usize {
        let query_weight = weigh_query(&self.query) + self.post_filter.as_ref().map_or(0, weigh_query);
        query_weight
            + weigh_aggregations(&self.aggregations)
            + self.sort.len()
            + self.get_hit_limit() / ITEMS_PER_CLAUSE
    }
}

impl Query {
    /// In the units of [`SearchRequest::estimate_weight`].
    pub fn estimate_weight(&self) -> usize {
        weigh_query(self)
    }
}

fn weigh_query(query: &Query) -> usize {
    match query {
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().map(weigh_query).sum()
        }
        Query::Clauses(list) => list.iterate_queries().map(weigh_query).sum(),
        Query::DisMax { queries, .. } => queries.iter().map(weigh_query).sum(),
        Query::ConstantScore(query) | Query::Boost { query, .. } => weigh_query(query),
        Query::Computed(filter) => weigh_scan(&filter.scan),
        Query::Ids(ids) => 1 + ids.len() / ITEMS_PER_CLAUSE,
        Query::Field(query) => query.fields.len() * weigh_predicate(&query.predicate),
        _ => 1,
    }
}

fn weigh_scan(scan: &crate::table::Scan) -> usize {
    let mut weight = scan.stages.len() + PATTERN_WEIGHT * scan.list_patterns().len();
    for expression in scan.stages.iter().filter_map(|stage| stage.get_expression()) {
        expression.visit_nodes(&mut |node| {
            weight += match node {
                crate::table::Expression::Call(crate::table::Function::In(values), _) => values.len(),
                _ => 1,
            }
        });
    }
    weight
}

fn weigh_predicate(predicate: &Predicate) -> usize {
    let weigh_text = |value: &Literal| 1 + value.text.len() / ITEMS_PER_CLAUSE;
    match predicate {
        Predicate::Wildcard { .. } | Predicate::Regexp { .. } | Predicate::Fuzzy { .. } => PATTERN_WEIGHT,
        Predicate::Match(options) if options.fuzziness.is_some() => {
            PATTERN_WEIGHT * weigh_text(&options.value)
        }
        Predicate::Match(options) => weigh_text(&options.value),
        Predicate::Term { value, .. } | Predicate::Phrase { value, .. } => weigh_text(value),
        Predicate::Terms(values) => 1 + values.iter().map(weigh_text).sum::<usize>() / ITEMS_PER_CLAUSE,
        _ => 1,
    }
}

fn weigh_aggregations(aggregations: &[Aggregation]) -> usize {
    let weigh_aggregation = |Aggregation { kind, children, .. }: &Aggregation| {
        let own_weight = match kind {
            AggregationKind::Filter(query) => weigh_query(query),
            AggregationKind::Filters { filters, .. } => filters.iter().map(weigh_query).sum(),
            AggregationKind::Table(table) => weigh_scan(&table.scan),
            // Its background lists every term.
            AggregationKind::SignificantTerms(_) => dunlin_core::limits::MAX_BUCKETS / ITEMS_PER_CLAUSE,
            AggregationKind::Range { ranges, .. } => ranges.len(),
            AggregationKind::Terms(terms) if terms.max_doc_count.is_none() => {
                terms.extra_sources.len() + terms.size as usize / ITEMS_PER_CLAUSE
            }
            AggregationKind::Composite(composite) => composite.size as usize / ITEMS_PER_CLAUSE,
            _ => 0,
        };
        1 + own_weight + weigh_aggregations(children)
    };
    aggregations.iter().map(weigh_aggregation).sum()
}
