//! Checks the negated words of a deletion on undeclared fields that hold strings beside numbers, booleans or dates.
//!
//! `NOT status:abc` selects every row if `status` holds numbers and a placeholder, while `NOT level:error` is valid
//! although some levels are numbers. The kinds of values do not tell these apart, so one more search counts rows.

use std::sync::Arc;

use dunlin_core::{Error, Result, Timestamp, format_error};
use dunlin_protocol::IndexMetadata;

use super::deletion::{add_keyword_fields, visit_checked_clauses};
use super::field::FieldResolver;
use crate::*;

/// A negated clause whose value fits only the strings of its fields.
pub struct NegatedClause {
    query: FieldQuery,
    /// The indexes in which that holds.
    index_names: Vec<Literal>,
    /// `query`, which also compares whole values if it has no word.
    matching_query: Query,
    error: Error,
}

impl SearchRequest {
    /// For a deletion whose `stringless_fields` are inspected.
    pub fn list_negated_clauses(&self, indexes: &[Arc<IndexMetadata>]) -> Vec<NegatedClause> {
        let mut clauses = Vec::<NegatedClause>::new();
        for (request, mapping, positions) in self.group_indexes(indexes) {
            let resolver = &mut FieldResolver::new(mapping);
            visit_checked_clauses(&request.query, false, &mut |fields, predicate| {
                // Compilation reports the other errors.
                let Ok(Some(error)) = request.check_deleting_clause(fields, predicate, resolver) else {
                    return;
                };
                let query = FieldQuery {
                    fields: fields.to_vec(),
                    predicate: predicate.clone(),
                    tie_breaker: 0.0,
                    is_lenient: true,
                };
                let names = positions.iter().map(|&position| Literal::from_text(&indexes[position].name));
                if let Some(clause) = clauses.iter_mut().find(|clause| clause.query == query) {
                    return clause.index_names.extend(names);
                }
                let mut matching_query = Query::Field(query.clone());
                add_keyword_fields(&mut matching_query, resolver);
                clauses.push(NegatedClause { query, index_names: names.collect(), matching_query, error });
            });
        }
        clauses
    }

    /// False only if [`Self::list_negated_clauses`], which compiles patterns, would return nothing.
    pub fn may_have_negated_clauses(&self) -> bool {
        let has_several_kinds = |field: &StringlessField| {
            let kinds = field.kinds;
            u8::from(kinds.has_strings) + u8::from(kinds.has_dates) + u8::from(kinds.has_scalars()) > 1
        };
        self.is_deletion && self.stringless_fields.iter().any(has_several_kinds)
    }
}

impl NegatedClause {
    /// Counts the rows that match, those with a word, and those with a number, a boolean or a date.
    pub fn create_count_request(&self) -> SearchRequest {
        let create_query = |predicate| Query::Field(FieldQuery { predicate, ..self.query.clone() });
        let create_range = |value| {
            let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: true });
            create_query(Predicate::Range { lower, upper: None })
        };
        let select_in_indexes = |should| {
            let indexes = Query::from_predicate("_index", Predicate::Terms(self.index_names.clone()));
            let filter = vec![indexes, Query::Bool(BoolQuery { should, ..BoolQuery::default() })];
            Query::Bool(BoolQuery { filter, ..BoolQuery::default() })
        };
        let booleans = create_query(Predicate::Terms(["true", "false"].map(Literal::from_text).into()));
        let filters = vec![
            self.matching_query.clone(),
            select_in_indexes(vec![create_range(Literal::from_text("A"))]),
            select_in_indexes(vec![create_range(Literal::from_timestamp(Timestamp::MIN / 2)), booleans]),
        ];
        let kind = AggregationKind::Filters { filters, has_other_bucket: false };
        let aggregations = vec![Aggregation { name: "counts".to_owned(), kind, children: Vec::new() }];
        SearchRequest { size: 0, aggregations, aliased_indexes: Some(Vec::new()), ..SearchRequest::default() }
    }

    /// Fails if the clause matches no row, and most values are no words. `result` is that of [`Self::create_count_request`].
    pub fn check_counts(self, result: &SearchResult) -> Result<()> {
        if let [AggregationResult::Buckets { buckets, .. }] = &result.aggregations[..]
            && let [matches, words, others] = &buckets[..]
        {
            let is_valid = matches.doc_count > 0 || words.doc_count > others.doc_count;
            return if is_valid { Ok(()) } else { Err(self.error) };
        }
        Err(format_error!(Internal, "the counts of a negated clause have no three buckets"))
    }
}
