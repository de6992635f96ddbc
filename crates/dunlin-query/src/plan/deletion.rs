//! The stricter reading of a query whose matches are deleted.
//!
//! Invariant: a deletion matches no row that the same search does not. Where a search would guess, and the guess could
//! add matches, the deletion fails or takes only the rows that match in every reading.

use std::collections::BTreeSet;
use std::hash::Hash;

use dunlin_core::{Result, format_error, matches_wildcard};
use dunlin_schema::{JsonTypes, PathKind, ValueKind, ValueOptions};

use super::field::{FieldClass, FieldResolver, KEYWORD_SUFFIX, Source};
use super::inferred::InferredType;
use super::node::{FieldSelector, Leaf, Node, SelectedFields};
use super::pattern::split_boost;
use super::predicate::{
    compile_predicate, list_bounds, list_equal_values, resembles_date, resolve_template_bounds,
};
use super::tokenless::{apply_operators, resolve_clauses};
use crate::conversion::Conversion;
use crate::epoch::resolve_epoch_units;
use crate::*;

/// Visits the clauses whose value must fit their fields: ranges, and negated clauses. A negated clause that cannot match
/// selects every row.
fn visit_checked_clauses(
    query: &Query,
    is_negated: bool,
    visit: &mut dyn FnMut(&[FieldPattern], &Predicate),
) {
    match query {
        Query::Field(FieldQuery { fields, predicate, .. }) => {
            if is_range(predicate) || is_negated && *predicate != Predicate::Exists {
                visit(fields, predicate)
            }
        }
        Query::Clauses(_) => {
            let query = query.clone().resolve_clauses(&mut |_| Default::default());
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
        Query::MatchAll | Query::MatchNone | Query::Ids(_) | Query::Slice { .. } | Query::Computed(_) => {}
    }
}

fn is_range(predicate: &Predicate) -> bool {
    matches!(predicate, Predicate::Range { .. } | Predicate::Match(MatchOptions { comparison: Some(_), .. }))
}

/// The names and patterns of `fields`, with the default fields in place of their placeholder.
pub(super) fn list_patterns(fields: &[FieldPattern], resolver: &mut FieldResolver) -> Vec<FieldPattern> {
    let defaults = resolver.get_mapping().get_default_fields();
    defaults.hash(&mut resolver.hasher);
    match (fields, defaults) {
        ([field], Some(defaults)) if field.selects_default_fields() => {
            defaults.iter().map(|text| FieldPattern::new(split_boost(text).0, 1.0)).collect()
        }
        _ => fields.to_vec(),
    }
}

/// A field that a checked clause selects, or a pattern.
struct CheckedField {
    name: String,
    source: Source,
    class: FieldClass,
}

/// Each pattern of `fields`, and the declared or stored fields that it selects.
fn list_checked_fields(fields: &[FieldPattern], resolver: &mut FieldResolver) -> Vec<CheckedField> {
    let (schema, mut checked_fields) = (resolver.schema, Vec::new());
    for field in list_patterns(fields, resolver) {
        let pattern = &field.pattern;
        let mut names = vec![pattern.clone()];
        if field.has_wildcard() {
            let options =
                ValueOptions { has_text_dates: schema.mapping.has_text_dates(), ..ValueOptions::default() };
            checked_fields.push(CheckedField {
                name: pattern.clone(),
                source: Source::Columns(pattern.clone()),
                class: match pattern.ends_with(KEYWORD_SUFFIX) {
                    true => FieldClass::Typed(Conversion::Strings),
                    false => FieldClass::Undeclared { has_keyword_strings: false, is_named: true, options },
                },
            });
            let declared_names = schema.mapping.fields.keys().cloned().chain([TIMESTAMP_FIELD.to_owned()]);
            let stored_names = schema.list_kinds().map(|(path, _)| {
                [path, if matches_wildcard(pattern, path) { "" } else { KEYWORD_SUFFIX }].concat()
            });
            names =
                declared_names.chain(stored_names).filter(|name| matches_wildcard(pattern, name)).collect();
        }
        for name in names {
            // The compiler reports a name that cannot be resolved, unless it is `_id`.
            // Of the two readings of `a.keyword`, the first is the usual one.
            if let Some((source, class)) = resolver.resolve_name(&name).unwrap_or_default().into_iter().next()
            {
                checked_fields.push(CheckedField { name, source, class });
            }
        }
    }
    checked_fields
}

const DATE: Conversion = Conversion::Date { format: None, has_nanoseconds: false };

fn check_conversion(predicate: &Predicate, conversion: Conversion) -> Result<()> {
    compile_predicate(predicate, &FieldClass::Typed(conversion)).map(drop)
}

/// Whether one of the mapping's dynamic templates for dates reads every literal of `predicate`.
fn fits_any_date_template(predicate: &Predicate, resolver: &mut FieldResolver) -> Result<bool> {
    for position in 0..resolver.get_mapping().list_date_templates().count() {
        let options = ValueOptions { date_template: Some(position), ..ValueOptions::default() };
        let template = resolver.resolve_date_template(&options)?;
        if template.is_some_and(|template| check_conversion(predicate, template).is_ok()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails unless `range` fits the undeclared field with `kind` and `inferred_type`, which a field of `class` reads.
fn check_range(
    range: &Predicate,
    class: &FieldClass,
    kind: PathKind,
    inferred_type: InferredType,
) -> Result<()> {
    let is_date =
        |literal: &Literal| literal.is_meant_as_date() && Value::parse_number(&literal.text).is_none();
    let has_text_dates = !matches!(class, FieldClass::Undeclared { options, .. } if !options.has_text_dates);
    let has_dates = matches!(kind.first, ValueKind::Date | ValueKind::FormattedDate);
    if has_text_dates
        && let Some(literal) =
            list_bounds(range).find(|literal| (has_dates || is_date(literal)) && !literal.is_date_prefix())
    {
        return Err(format_error!(
            InvalidArgument,
            "its dates are compared as text, so the bound [{}] must be an ISO 8601 date without date math",
            literal.text
        ));
    }
    let FieldClass::Undeclared { has_keyword_strings, .. } = class else { return Ok(()) };
    let has_numbers =
        [JsonTypes::INTEGER, JsonTypes::FLOAT].into_iter().any(|types| kind.json_types.contains(types));
    match inferred_type {
        InferredType::Scalar if kind.first == ValueKind::Boolean && !has_numbers => {
            check_conversion(range, Conversion::Boolean)
        }
        InferredType::Scalar => check_conversion(range, Conversion::Double),
        // A date would read epoch seconds as milliseconds.
        InferredType::Date if has_numbers => {
            check_conversion(range, DATE).and(check_conversion(range, Conversion::Double))
        }
        InferredType::Date => check_conversion(range, DATE),
        _ if has_text_dates => Ok(()),
        _ => match list_bounds(range)
            .find(|literal| is_date(literal) || !has_keyword_strings && resembles_date(&literal.text))
        {
            Some(literal) => Err(format_error!(
                InvalidArgument,
                "the bound [{}] is a date, but the field's first value was no ISO 8601 date; declare it as a [date]",
                literal.text
            )),
            None if has_numbers => check_conversion(range, Conversion::Double),
            None => Ok(()),
        },
    }
}

/// Fails unless the literals of `predicate` fit `field`. Returns false if the field has no values.
fn check_field(field: &CheckedField, predicate: &Predicate, resolver: &mut FieldResolver) -> Result<bool> {
    let schema = resolver.schema;
    if let (Source::Timestamp, FieldClass::Typed(dates)) = (&field.source, &field.class) {
        for literal in resolve_epoch_units(predicate, schema.mapping).list_literals() {
            dates.read_time_range(literal).map_or(Ok(()), |range| literal.check_epoch_unit(range.start))?;
        }
    }
    let template = resolver.resolve_class_template(&field.class)?;
    let predicate = &*resolve_template_bounds(predicate, template.as_ref());
    let compilation = compile_predicate(predicate, &field.class);
    let path = match &field.source {
        Source::Columns(path) if !schema.mapping.fields.contains_key(path) => path,
        _ => return compilation.map(|_| true),
    };
    let Some(kind) = schema.find_kind(path) else {
        let has_type = !path.contains('*') && schema.find_declaration(path).is_some();
        let may_have_values = schema
            .kinds
            .is_some_and(|kinds| kinds.may_omit_path(path) || path.contains('*') && kinds.is_truncated());
        if !has_type && may_have_values {
            return Err(format_error!(
                InvalidArgument,
                "the index has too many undeclared fields for each to have a type; name the fields of this deletion, and declare them"
            ));
        }
        // The paths of a pattern that have dates in a template's format are checked separately.
        return match compilation {
            Err(error) if !(path.contains('*') && fits_any_date_template(predicate, resolver)?) => Err(error),
            _ => Ok(false),
        };
    };
    compilation?;
    let inferred = schema.find_inferred_field(path);
    match (inferred.map_or(InferredType::Template, |field| field.inferred_type), predicate) {
        (InferredType::Template, _) => Ok(()),
        (inferred_type, Predicate::Match(MatchOptions { comparison: Some(range), .. })) => {
            check_range(range, &field.class, kind, inferred_type)
        }
        (inferred_type, Predicate::Range { .. }) => check_range(predicate, &field.class, kind, inferred_type),
        _ if !matches!(field.class, FieldClass::Undeclared { .. }) => Ok(()),
        (InferredType::Text, _) => Ok(()),
        (InferredType::Date, _) => check_conversion(predicate, template.unwrap_or(DATE)),
        _ if kind.first == ValueKind::Boolean => check_conversion(predicate, Conversion::Boolean),
        _ => check_conversion(predicate, Conversion::Double),
    }
    .map(|()| true)
}

/// A range must fit each of its fields, and another predicate one of those that have values.
fn check_clause(fields: &[FieldPattern], predicate: &Predicate, resolver: &mut FieldResolver) -> Result<()> {
    if matches!((fields, predicate), ([field], Predicate::Wildcard { .. }) if field.pattern == EXISTS_FIELD) {
        return Err(format_error!(
            InvalidArgument,
            "an unescaped wildcard after [_exists_:] selects no field, so its negation would delete every document; to select fields by a pattern, write [\\*]"
        ));
    }
    let mut first_error = None;
    for field in list_checked_fields(fields, resolver) {
        dunlin_core::check_job_cancellation()?;
        match check_field(&field, predicate, resolver) {
            Ok(true) if !is_range(predicate) => return Ok(()),
            Ok(_) => {}
            Err(error) => {
                _ = first_error.get_or_insert(error.add_context(format_args!("field [{}]", field.name)))
            }
        }
    }
    first_error.map_or(Ok(()), Err)
}

/// Makes each clause without a token also compare the whole values of its text fields, as `user.keyword:"-"` does.
fn add_keyword_fields(query: &mut Query, resolver: &mut FieldResolver) {
    let mut add_fields = |query: &mut Query| add_keyword_fields(query, resolver);
    match query {
        Query::ConstantScore(query) | Query::Boost { query, .. } => add_fields(query),
        Query::DisMax { queries, .. } => queries.iter_mut().for_each(add_fields),
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().for_each(add_fields)
        }
        Query::Clauses(_) => {
            *query = apply_operators(std::mem::take(query), resolver, false);
            add_keyword_fields(query, resolver)
        }
        Query::Field(FieldQuery { fields, predicate, .. })
            if list_equal_values(predicate).is_some_and(|values| !values.iter().any(Literal::has_tokens)) =>
        {
            let mut patterns = list_patterns(fields, resolver);
            let is_literal = fields.iter().any(|field| field.is_literal);
            // A pattern stands for its undeclared fields.
            for field in list_checked_fields(fields, &mut FieldResolver::new(resolver.get_mapping())) {
                if let FieldClass::Text { .. } | FieldClass::Undeclared { has_keyword_strings: false, .. } =
                    field.class
                {
                    let declared = resolver.get_mapping().fields.get(&field.name);
                    let path = declared.and_then(|field| field.source_path.as_ref()).unwrap_or(&field.name);
                    patterns.push(FieldPattern {
                        pattern: format!("{path}{KEYWORD_SUFFIX}"),
                        boost: 1.0,
                        is_literal,
                    });
                }
            }
            *fields = patterns;
        }
        Query::MatchAll
        | Query::MatchNone
        | Query::Ids(_)
        | Query::Slice { .. }
        | Query::Computed(_)
        | Query::Field(_) => {}
    }
}

/// `query` with every [`Query::Clauses`] resolved.
fn resolve_all_clauses(query: &mut Query, resolver: &mut FieldResolver) {
    let mut resolve = |query: &mut Query| resolve_all_clauses(query, resolver);
    match query {
        Query::ConstantScore(query) | Query::Boost { query, .. } => resolve(query),
        Query::DisMax { queries, .. } => queries.iter_mut().for_each(resolve),
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().for_each(resolve)
        }
        Query::Clauses(_) => *query = resolve_clauses(std::mem::take(query), resolver),
        Query::MatchAll
        | Query::MatchNone
        | Query::Ids(_)
        | Query::Slice { .. }
        | Query::Computed(_)
        | Query::Field(_) => {}
    }
}

/// Matches the rows with a number in an inferred date field that `query` compares with a date. That number is read as
/// milliseconds, but may be in seconds or a date such as `"20260105"`, so a deletion keeps these rows.
pub(super) fn select_ambiguous_dates(query: &Query, resolver: &mut FieldResolver) -> Node {
    let mut paths = BTreeSet::new();
    visit_checked_clauses(query, false, &mut |fields, predicate| {
        if list_bounds(predicate).any(|bound| Value::parse_number(&bound.text).is_none()) {
            paths.extend(list_checked_fields(fields, resolver).into_iter().map(|field| field.name));
        }
    });
    paths.retain(|path| {
        resolver
            .schema
            .find_inferred_field(path)
            .is_some_and(|field| field.inferred_type == InferredType::Date)
    });
    let create_node = |name: String| {
        let (source, node) = (Source::Columns(name.clone()), Leaf::Exists(Conversion::Numbers).into());
        let fields = SelectedFields::One { name, source, node };
        Node::Fields { selectors: vec![FieldSelector { boost: 1.0, fields }], tie_breaker: 0.0 }
    };
    Node::create_union(paths.into_iter().map(create_node).collect())
}

impl SearchRequest {
    /// The query of a deletion in the indexes with the schema of `resolver`.
    pub(super) fn create_deletion_query(&self, resolver: &mut FieldResolver) -> Result<Query> {
        let mut result = Ok(());
        visit_checked_clauses(&self.query, false, &mut |fields, predicate| {
            if result.is_ok() {
                result = check_clause(fields, predicate, resolver);
            }
        });
        result?;

        let mut filter = vec![self.query.clone(); 3];
        resolve_all_clauses(&mut filter[0], resolver);
        // A field of another type may also hold text, on which a clause without a token would be dropped.
        resolve_all_clauses(&mut filter[1], &mut FieldResolver::new(resolver.get_mapping()));
        // A dropped clause was meant to narrow the query, so a row must also match it as it is written.
        add_keyword_fields(&mut filter[2], resolver);
        filter.dedup();
        Ok(Query::Bool(BoolQuery { filter, ..BoolQuery::default() }))
    }
}
