//! The stricter reading of a query whose matches are deleted.
//!
//! Invariant: a deletion matches no row that the same search does not. Where a search would guess, and the guess could
//! add matches, the deletion fails or takes only the rows that match in every reading.

use dunlin_core::{Mapping, Result, format_error};

use super::field::{FieldClass, FieldResolver, Source};
use super::predicate::{compile_predicate, resembles_date};
use super::tokenless::resolve_clauses;
use crate::conversion::Conversion;
use crate::*;

/// Each doubles the number of readings.
const MAX_UNDECIDED_FIELD_COUNT: usize = 4;

/// Visits the clauses on one named field whose value must fit that field: ranges, and negated clauses. A negated clause
/// that cannot match selects every row.
fn visit_checked_clauses(query: &Query, is_negated: bool, visit: &mut dyn FnMut(&str, &Predicate)) {
    match query {
        Query::Field(FieldQuery { fields, predicate, .. }) => {
            if selects_one_field(fields) && (is_negated || matches!(predicate, Predicate::Range { .. })) {
                visit(&fields[0].pattern, predicate)
            }
        }
        Query::Clauses(_) => {
            let query = query.clone().drop_tokenless_clauses(&mut |_| false);
            query.iter().for_each(|query| visit_checked_clauses(query, is_negated, visit))
        }
        Query::ConstantScore(query) | Query::Boost { query, .. } => {
            visit_checked_clauses(query, is_negated, visit)
        }
        Query::DisMax { queries, .. } => {
            queries.iter().for_each(|query| visit_checked_clauses(query, is_negated, visit))
        }
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            let clauses = [must, filter, should].into_iter().flatten();
            clauses.for_each(|query| visit_checked_clauses(query, is_negated, visit));
            must_not.iter().for_each(|query| visit_checked_clauses(query, !is_negated, visit));
        }
        Query::MatchAll | Query::MatchNone | Query::Ids(_) | Query::Slice { .. } => {}
    }
}

/// Fails unless `predicate` fits one of `kinds`, which has no strings.
fn check_kinds(predicate: &Predicate, kinds: ValueKinds) -> Result<()> {
    let conversions = [
        (kinds.has_dates, Conversion::Date { format: None, has_nanoseconds: false }),
        (kinds.has_integers || kinds.has_floats, Conversion::Double),
        (kinds.has_booleans, Conversion::Boolean),
    ];
    let results = conversions
        .into_iter()
        .filter(|(is_held, _)| *is_held)
        .map(|(_, conversion)| compile_predicate(predicate, &FieldClass::Typed(conversion)).map(drop));
    results.reduce(Result::or).unwrap_or(Ok(()))
}

/// `query` with every [`Query::Clauses`] resolved.
fn resolve_all_clauses(
    query: &mut Query,
    resolver: &mut FieldResolver,
    stringless_fields: &[StringlessField],
) {
    let mut resolve = |query: &mut Query| resolve_all_clauses(query, resolver, stringless_fields);
    match query {
        Query::ConstantScore(query) | Query::Boost { query, .. } => resolve(query),
        Query::DisMax { queries, .. } => queries.iter_mut().for_each(resolve),
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().for_each(resolve)
        }
        Query::Clauses(_) => *query = resolve_clauses(std::mem::take(query), resolver, stringless_fields),
        Query::MatchAll | Query::MatchNone | Query::Ids(_) | Query::Slice { .. } | Query::Field(_) => {}
    }
}

impl SearchRequest {
    /// The undeclared paths whose kinds of values [`Self::create_deletion_query`] needs.
    pub(super) fn list_checked_paths(&self, mapping: &Mapping) -> Vec<String> {
        let (mut paths, mut resolver) = (Vec::new(), FieldResolver::new(mapping));
        visit_checked_clauses(&self.query, false, &mut |name, predicate| {
            if let Ok([(Source::Columns(path), FieldClass::Undeclared { .. })]) =
                resolver.resolve_name(name).as_deref()
                && *predicate != Predicate::Exists
            {
                paths.push(path.clone());
            }
        });
        paths
    }

    fn check_deleting_clause(
        &self,
        name: &str,
        predicate: &Predicate,
        resolver: &mut FieldResolver,
    ) -> Result<()> {
        // The compiler reports a name that cannot be resolved, unless it is `_id`.
        // Of the two readings of `a.keyword`, the first is the usual one.
        if let Some((_, class)) = resolver.resolve_name(name).unwrap_or_default().into_iter().next() {
            compile_predicate(predicate, &class)?;
            // If one bound is a date, the range is not meant for the field's other strings.
            if let (FieldClass::Undeclared { options, .. }, Predicate::Range { lower, upper }) =
                (&class, predicate)
                && !options.has_text_dates
                && lower.iter().chain(upper).any(|bound| resembles_date(&bound.value.text))
            {
                check_kinds(predicate, ValueKinds { has_dates: true, ..ValueKinds::default() })?;
            }
        }
        let field = self.stringless_fields.iter().find(|field| field.pattern == name);
        field.map_or(Ok(()), |field| check_kinds(predicate, field.kinds))
    }

    /// The query of a deletion in the index that this request was [selected](Self::select_index) for.
    pub(super) fn create_deletion_query(&self, resolver: &mut FieldResolver) -> Result<Query> {
        if let Some(path) = self.absent_paths.first() {
            return Err(format_error!(
                InvalidArgument,
                "no document has the field [{path}]; to delete by the text of its clause, put that in double quotes"
            ));
        }
        let mut result = Ok(());
        visit_checked_clauses(&self.query, false, &mut |name, predicate| {
            if result.is_ok() {
                result = self
                    .check_deleting_clause(name, predicate, resolver)
                    .map_err(|error| error.add_context(format_args!("field [{name}]")));
            }
        });
        result?;

        // A field without strings may have held some, and a clause without a token would then be dropped.
        let patterns = self.list_tokenless_patterns(resolver.get_mapping());
        let undecided: Vec<_> =
            self.stringless_fields.iter().filter(|field| patterns.contains(&field.pattern)).collect();
        if undecided.len() > MAX_UNDECIDED_FIELD_COUNT {
            return Err(format_error!(
                LimitExceeded,
                "a deletion has clauses without a word on over {MAX_UNDECIDED_FIELD_COUNT} fields that hold no text"
            ));
        }
        let create_reading = |mask: usize| {
            let kept = undecided.iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
            let kept: Vec<_> = kept.map(|(_, field)| StringlessField::clone(field)).collect();
            let mut query = self.query.clone();
            resolve_all_clauses(&mut query, resolver, &kept);
            query
        };
        let filter = (0..1 << undecided.len()).map(create_reading).collect();
        Ok(Query::Bool(BoolQuery { filter, ..BoolQuery::default() }))
    }
}
