//! The query DSL: compound queries here, leaf queries in the submodules.
//!
//! Invariant: every query that is built is counted against the limits on depth and clauses first.

mod full_text;
mod lucene_lexer;
mod options;
mod pasted_text;
mod query_string;
mod simple_query_string;
mod term_level;

use std::cell::Cell;

use dunlin_core::limits::{MAX_QUERY_CLAUSES, MAX_QUERY_DEPTH};
use dunlin_core::{Result, Timestamp, check_step, format_error};
use dunlin_query::{BoolQuery, FieldPattern, Query};

pub(crate) use self::options::check_regexp_length;
use self::options::{apply_boost, read_minimum_should_match, take_boost, take_tie_breaker};
use crate::json::{Node, ObjectReader};
use crate::literal::DateOptions;

const MAX_FIELD_NAME_BYTES: usize = 4_096;

/// Where a query comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueryOrigin {
    Request,
    /// Refuses a `*` in the name of a single field, or an unescaped one after `_exists_:`, which a stored filter would expand.
    NewAliasFilter,
    /// Keeps its meaning of release 0.3.0: a `*` in any field name is a wildcard, and `gte` overrides `include_lower`.
    StoredAliasFilter,
}

/// The state that all queries of one request share.
pub(crate) struct QueryParser {
    pub dates: DateOptions,
    pub origin: QueryOrigin,
    /// Kibana sends `null` for a clause that does not apply. In a deletion or an alias, it could widen the query by mistake.
    pub skips_null_clauses: bool,
    clause_count: Cell<usize>,
}

pub(crate) fn check_depth(depth: usize) -> Result<()> {
    if depth >= MAX_QUERY_DEPTH {
        return Err(format_error!(
            LimitExceeded,
            "queries or aggregations are nested deeper than the limit of {MAX_QUERY_DEPTH} levels"
        ));
    }
    Ok(())
}

impl QueryParser {
    pub fn new(now: Timestamp) -> Self {
        Self {
            dates: DateOptions::new(now),
            origin: QueryOrigin::Request,
            skips_null_clauses: false,
            clause_count: Cell::new(0),
        }
    }

    pub fn count_clauses(&self, count: usize) -> Result<()> {
        check_step(count)?;
        self.clause_count.set(self.clause_count.get() + count);
        if self.clause_count.get() > MAX_QUERY_CLAUSES {
            return Err(format_error!(
                LimitExceeded,
                "the request has more than the limit of {MAX_QUERY_CLAUSES} query clauses and aggregations"
            ));
        }
        Ok(())
    }

    /// Counts the fields of one clause. A query string copies their names into each of its clauses.
    fn count_fields(&self, fields: &[FieldPattern]) -> Result<()> {
        if fields.iter().any(|field| field.pattern.len() > MAX_FIELD_NAME_BYTES) {
            return Err(format_error!(
                LimitExceeded,
                "a field name is longer than the limit of {MAX_FIELD_NAME_BYTES} bytes"
            ));
        }
        self.count_clauses(fields.len())
    }

    pub fn read_query(&self, node: Node, depth: usize) -> Result<Query> {
        check_depth(depth)?;
        self.count_clauses(1)?;
        let (name, body) = node.read_object()?.take_only_member("query type")?;
        let read_body = match name {
            "match_all" => |_: &Self, _: &mut ObjectReader, _| Ok(Query::MatchAll),
            "match_none" => |_: &Self, _: &mut ObjectReader, _| Ok(Query::MatchNone),
            "bool" => Self::read_bool,
            "constant_score" => Self::read_constant_score,
            "dis_max" => Self::read_dis_max,
            "category" => term_level::read_category,
            "ids" => term_level::read_ids,
            "exists" => term_level::read_exists,
            "terms" => term_level::read_terms,
            "multi_match" => full_text::read_multi_match,
            "query_string" => query_string::read_query_string,
            "simple_query_string" => simple_query_string::read_simple_query_string,
            "term" | "range" | "prefix" | "wildcard" | "regexp" | "fuzzy" => {
                return term_level::read_field_query(self, name, body);
            }
            "match" | "match_phrase" | "match_phrase_prefix" | "match_bool_prefix" => {
                return full_text::read_match(self, name, body);
            }
            _ => return Err(body.create_unsupported_error(format_args!("the query [{name}]"))),
        };
        body.read_object_with(|object| {
            let boost = take_boost(object)?;
            Ok(apply_boost(read_body(self, object, depth)?, boost))
        })
    }

    fn take_clauses(&self, object: &mut ObjectReader, key: &str, depth: usize) -> Result<Vec<Query>> {
        let clauses = object.take_node(key).into_iter().flat_map(Node::iterate_elements);
        clauses
            .filter(|clause| !(self.skips_null_clauses && clause.is_null()))
            .map(|clause| self.read_query(clause, depth + 1))
            .collect()
    }

    fn read_bool(&self, object: &mut ObjectReader, depth: usize) -> Result<Query> {
        let mut query = BoolQuery {
            must: self.take_clauses(object, "must", depth)?,
            filter: self.take_clauses(object, "filter", depth)?,
            should: self.take_clauses(object, "should", depth)?,
            must_not: self.take_clauses(object, "must_not", depth)?,
            minimum_should_match: object.take_value("minimum_should_match", read_minimum_should_match)?,
        };
        if let Some(node) = object.take_node("adjust_pure_negative").filter(|node| node.is_disabled()) {
            return Err(node.create_unsupported_error("[adjust_pure_negative: false]"));
        }
        if [&query.must, &query.filter, &query.should].iter().all(|clauses| clauses.is_empty()) {
            if query.must_not.is_empty() {
                return Ok(Query::MatchAll);
            }
            // As in Elasticsearch, a query of only `must_not` clauses has no minimum.
            query.minimum_should_match = None;
        }
        Ok(Query::Bool(query))
    }

    fn read_constant_score(&self, object: &mut ObjectReader, depth: usize) -> Result<Query> {
        Ok(Query::ConstantScore(Box::new(self.read_query(object.require_node("filter")?, depth + 1)?)))
    }

    fn read_dis_max(&self, object: &mut ObjectReader, depth: usize) -> Result<Query> {
        Ok(Query::DisMax {
            queries: object
                .require_node("queries")?
                .read_list(|clause| self.read_query(clause, depth + 1))?,
            tie_breaker: take_tie_breaker(object)?.unwrap_or(0.0),
        })
    }
}
