//! The stricter reading of a query whose matches are deleted.
//!
//! Invariant: a deletion matches no row that the same search does not. Where a search would guess, and the guess could
//! add matches, the deletion fails or takes only the rows that match in every reading.

use std::collections::BTreeSet;
use std::hash::Hash;

use dunlin_core::{Error, Result, format_error, matches_wildcard};
use dunlin_schema::{Mapping, ValueOptions};

use super::field::{FieldClass, FieldResolver, KEYWORD_SUFFIX, Source};
use super::pattern::split_boost;
use super::predicate::{compile_predicate, list_equal_values, resembles_date, resolve_template_bounds};
use super::tokenless::{format_field_key, resolve_clauses};
use crate::conversion::Conversion;
use crate::epoch::resolve_epoch_units;
use crate::*;

/// Each doubles the number of readings.
const MAX_UNDECIDED_FIELD_COUNT: usize = 4;

/// Visits the clauses whose value must fit their fields: ranges, and negated clauses. A negated clause that cannot match
/// selects every row.
pub(super) fn visit_checked_clauses(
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

fn is_range(predicate: &Predicate) -> bool {
    matches!(predicate, Predicate::Range { .. } | Predicate::Match(MatchOptions { comparison: Some(_), .. }))
}

fn selects_all_fields(fields: &[FieldPattern]) -> bool {
    fields.iter().any(|field| field.has_wildcard() && field.pattern.bytes().all(|byte| byte == b'*'))
}

/// How the value of a checked clause fits one field.
enum Fit {
    /// The field is undeclared and has no value.
    Absent,
    Whole,
    /// It fits the field's strings, and the error says why it does not fit the other values.
    OnlyStrings(Error),
}

/// The names and patterns of `fields`, with the default fields in place of their placeholder.
fn list_patterns(fields: &[FieldPattern], resolver: &mut FieldResolver) -> Vec<FieldPattern> {
    let defaults = resolver.get_mapping().get_default_fields();
    defaults.hash(&mut resolver.hasher);
    match (fields, defaults) {
        ([field], Some(defaults)) if field.selects_default_fields() => {
            defaults.iter().map(|text| FieldPattern::new(split_boost(text).0, 1.0)).collect()
        }
        _ => fields.to_vec(),
    }
}

/// A field, or the undeclared fields of a pattern, that a checked clause selects.
struct CheckedField {
    name: String,
    class: FieldClass,
    /// If the field is undeclared, the path or pattern of its values.
    inspected_path: Option<String>,
}

/// Of a pattern's paths, those that a dynamic template types are listed if they are in `inspected_fields`.
fn list_checked_fields(
    fields: &[FieldPattern],
    predicate: &Predicate,
    inspected_fields: &[StringlessField],
    resolver: &mut FieldResolver,
) -> Vec<CheckedField> {
    let (mapping, mut checked_fields) = (resolver.get_mapping(), Vec::new());
    for field in list_patterns(fields, resolver) {
        let pattern = &field.pattern;
        let mut names = vec![pattern.clone()];
        if field.has_wildcard() {
            let path_pattern = pattern.strip_suffix(KEYWORD_SUFFIX);
            let find_typed_name = |path: &String| match mapping.find_field(path) {
                _ if path.contains('*') => None,
                Some(_) => Some(path.clone()),
                None => {
                    let suffix = if path_pattern.is_some() { KEYWORD_SUFFIX } else { "" };
                    mapping.find_date_template(path).map(|_| [path, suffix].concat())
                }
            };
            let typed_names = inspected_fields.iter().filter_map(|field| find_typed_name(&field.pattern));
            let typed_names = Vec::from_iter(typed_names.filter(|name| matches_wildcard(pattern, name)));
            let options =
                ValueOptions { has_text_dates: mapping.has_text_dates(), ..ValueOptions::default() };
            options.hash(&mut resolver.hasher);
            checked_fields.push(CheckedField {
                name: pattern.clone(),
                class: match path_pattern {
                    Some(_) => FieldClass::Typed(Conversion::Strings),
                    None => FieldClass::Undeclared { has_keyword_strings: false, is_named: true, options },
                },
                inspected_path: Some(path_pattern.unwrap_or(pattern).to_owned()),
            });
            let declared_names = mapping.fields.keys().map(String::as_str).chain([TIMESTAMP_FIELD]);
            let declared_names = declared_names.filter(|name| matches_wildcard(pattern, name));
            names = declared_names.map(str::to_owned).chain(typed_names).collect();
        }
        for name in &names {
            // The compiler reports a name that cannot be resolved, unless it is `_id`.
            // Of the two readings of `a.keyword`, the first is the usual one.
            let Some((source, class)) = resolver.resolve_name(name).unwrap_or_default().into_iter().next()
            else {
                continue;
            };
            let inspected_path = match (source, &class) {
                (Source::Columns(path), FieldClass::Undeclared { .. }) => Some(path),
                (Source::Columns(path), _) if is_range(predicate) && mapping.find_field(&path).is_none() => {
                    Some(path)
                }
                _ => None,
            };
            checked_fields.push(CheckedField { name: name.to_owned(), class, inspected_path });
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

/// Fails unless `range`, whose bounds are `literals`, fits the numbers and also the dates among `kinds`.
fn check_range(
    range: &Predicate,
    literals: &[&Literal],
    class: &FieldClass,
    kinds: ValueKinds,
) -> Result<()> {
    let (has_text_dates, has_keyword_strings) = match class {
        FieldClass::Undeclared { options, has_keyword_strings, .. } => {
            (options.has_text_dates, *has_keyword_strings)
        }
        _ => (true, true),
    };
    if kinds.has_dates && has_text_dates {
        if let Some(literal) = literals.iter().find(|literal| !literal.is_date_prefix()) {
            return Err(format_error!(
                InvalidArgument,
                "its dates are compared as text, so the bound [{}] must be an ISO 8601 date without date math",
                literal.text
            ));
        }
    } else if kinds.has_dates {
        check_conversion(range, DATE)?;
    }
    if !matches!(class, FieldClass::Undeclared { .. }) {
        return Ok(());
    }
    let has_numbers = kinds.has_integers || kinds.has_floats;
    if has_numbers {
        check_conversion(range, Conversion::Double)?;
    } else if kinds.has_booleans && !kinds.has_dates && !kinds.has_strings {
        check_conversion(range, Conversion::Boolean)?;
    }
    if has_text_dates || has_numbers || kinds.has_dates {
        return Ok(());
    }
    // A date matches no text, and would read quoted numbers as milliseconds.
    let is_date =
        |literal: &&&Literal| literal.time_range.is_some() && Value::parse_number(&literal.text).is_none();
    match literals.iter().find(is_date) {
        Some(literal) if kinds.has_strings => Err(format_error!(
            InvalidArgument,
            "the bound [{}] is a date, but the field holds no ISO 8601 date",
            literal.text
        )),
        _ if !has_keyword_strings && literals.iter().any(|literal| resembles_date(&literal.text)) => {
            check_conversion(range, DATE)
        }
        _ => Ok(()),
    }
}

/// Fails unless `predicate` fits the dates, numbers or booleans among `kinds`, if it has any.
fn check_kinds(predicate: &Predicate, kinds: ValueKinds, date_conversion: Conversion) -> Result<()> {
    let conversions = [
        (kinds.has_dates, date_conversion),
        (kinds.has_integers || kinds.has_floats, Conversion::Double),
        (kinds.has_booleans, Conversion::Boolean),
    ];
    let results = conversions
        .into_iter()
        .filter(|(is_held, _)| *is_held)
        .map(|(_, conversion)| check_conversion(predicate, conversion));
    results.reduce(Result::or).unwrap_or(Ok(()))
}

/// Makes each clause without a token also compare the whole values of its text fields, as `user.keyword:"-"` does.
pub(super) fn add_keyword_fields(query: &mut Query, resolver: &mut FieldResolver) {
    let mut add_fields = |query: &mut Query| add_keyword_fields(query, resolver);
    match query {
        Query::ConstantScore(query) | Query::Boost { query, .. } => add_fields(query),
        Query::DisMax { queries, .. } => queries.iter_mut().for_each(add_fields),
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().for_each(add_fields)
        }
        Query::Clauses(_) => {
            *query = std::mem::take(query).drop_tokenless_clauses(&mut |_| false).unwrap_or(Query::MatchNone);
            add_fields(query)
        }
        Query::Field(FieldQuery { fields, predicate, .. })
            if list_equal_values(predicate).is_some_and(|values| !values.iter().any(Literal::has_tokens)) =>
        {
            let mut patterns = list_patterns(fields, resolver);
            let is_literal = fields.iter().any(|field| field.is_literal);
            for field in list_checked_fields(fields, predicate, &[], resolver) {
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
        Query::MatchAll | Query::MatchNone | Query::Ids(_) | Query::Slice { .. } | Query::Field(_) => {}
    }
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

impl StringlessField {
    fn has_text(&self) -> bool {
        self.kinds.has_strings || self.kinds.has_dates && self.has_text_dates
    }
}

impl SearchResult {
    /// Those of `fields` in which this result of [`RequestKind::InspectFields`] has text, each with its kinds. A deletion
    /// lists them in `stringless_fields` too, since its bounds must fit their other values.
    pub fn list_text_fields(&self, fields: &[StringlessField]) -> Vec<StringlessField> {
        let add_kinds = |field: &StringlessField| {
            let kinds = *self.fields.get(&format_field_key(&field.index_name, &field.pattern))?;
            Some(StringlessField { kinds, ..field.clone() })
        };
        fields.iter().filter_map(add_kinds).filter(StringlessField::has_text).collect()
    }

    /// The paths of the patterns in `fields` that this result lists by themselves, because a dynamic template types them.
    pub fn list_typed_paths(&self, fields: &[StringlessField]) -> Vec<StringlessField> {
        let keys = BTreeSet::from_iter(
            fields.iter().map(|field| format_field_key(&field.index_name, &field.pattern)),
        );
        let create_field = |(key, &kinds): (&String, _)| {
            let (index_name, path) = key.split_once('/').filter(|_| !keys.contains(key))?;
            Some(StringlessField {
                index_name: index_name.to_owned(),
                pattern: path.to_owned(),
                has_text_dates: false,
                kinds,
            })
        };
        self.fields.iter().filter_map(create_field).collect()
    }
}

impl SearchRequest {
    /// Whether this is a deletion with a clause whose check needs to know of dates among other strings.
    pub fn checks_dates(&self) -> bool {
        !self.list_checked_patterns(|_| false).is_empty()
    }

    /// Whether this is a deletion with a range or a negation that would match more rows if a date at one of `paths` were
    /// read as a number. The values at `paths` choose their dynamic template in one of `mappings`.
    pub fn depends_on_date_types(&self, paths: &[String], mappings: &[&Mapping]) -> bool {
        let may_be_date = |literal: &Literal| {
            literal.time_range.is_some()
                || literal.text.contains(|character: char| character.is_ascii_digit())
        };
        let patterns = self.list_checked_patterns(|predicate| {
            list_equal_values(predicate).is_some_and(|literals| literals.iter().any(may_be_date))
        });
        // This adds the targets of aliases and the parents of multi-fields.
        let patterns = Self::default().list_template_patterns(&patterns, mappings);
        paths.iter().any(|path| patterns.iter().any(|pattern| matches_wildcard(pattern, path)))
    }

    /// The field patterns of a deletion's checked clauses, except `@timestamp`. A negation over all fields counts only if its
    /// predicate passes `is_selected`.
    fn list_checked_patterns(&self, is_selected: impl Fn(&Predicate) -> bool) -> Vec<String> {
        let mut patterns = Vec::new();
        visit_checked_clauses(&self.query, false, &mut |fields, predicate| {
            if self.is_deletion
                && (is_range(predicate) || !selects_all_fields(fields) || is_selected(predicate))
            {
                patterns.extend(fields.iter().map(|field| field.pattern.clone()));
            }
        });
        patterns.retain(|pattern| pattern != TIMESTAMP_FIELD);
        patterns
    }

    /// The undeclared paths and patterns whose kinds of values [`Self::create_deletion_query`] needs.
    pub(super) fn list_checked_paths(&self, mapping: &Mapping) -> Vec<String> {
        let (mut paths, mut resolver) = (Vec::new(), FieldResolver::new(mapping));
        visit_checked_clauses(&self.query, false, &mut |fields, predicate| {
            let fields = list_checked_fields(fields, predicate, &[], &mut resolver);
            paths.extend(fields.into_iter().filter_map(|field| field.inspected_path));
        });
        paths
    }

    fn check_field(
        &self,
        field: &CheckedField,
        predicate: &Predicate,
        resolver: &mut FieldResolver,
    ) -> Result<Fit> {
        if let Ok([(Source::Timestamp, FieldClass::Typed(dates))]) =
            resolver.resolve_name(&field.name).as_deref()
        {
            for literal in resolve_epoch_units(predicate, resolver.get_mapping()).list_literals() {
                dates
                    .read_time_range(literal)
                    .map_or(Ok(()), |range| literal.check_epoch_unit(range.start))?;
            }
        }
        let template = resolver.resolve_class_template(&field.class)?;
        let predicate = &*resolve_template_bounds(predicate, template.as_ref());
        let compilation = compile_predicate(predicate, &field.class);
        let Some(path) = &field.inspected_path else { return compilation.map(|_| Fit::Whole) };
        let inspected = self.stringless_fields.iter().find(|field| field.pattern == *path);
        let mut kinds = inspected.map(|field| field.kinds).unwrap_or_default();
        if let Err(error) = compilation {
            // The paths of a pattern that have dates in a template's format are checked separately.
            let is_unused_pattern = path.contains('*') && kinds == ValueKinds::default();
            return match is_unused_pattern && fits_any_date_template(predicate, resolver)? {
                true => Ok(Fit::Absent),
                false => Err(error),
            };
        }
        if matches!(field.class, FieldClass::Undeclared { options, .. } if options.has_text_scalars)
            && kinds.has_scalars()
        {
            kinds = ValueKinds { has_strings: true, has_dates: kinds.has_dates, ..ValueKinds::default() };
        }
        let range = match predicate {
            Predicate::Match(MatchOptions { comparison: Some(range), .. }) => range,
            _ => predicate,
        };
        if let Predicate::Range { lower, upper } = range {
            let literals: Vec<_> = lower.iter().chain(upper).map(|bound| &bound.value).collect();
            check_range(range, &literals, &field.class, kinds)?;
        } else if let FieldClass::Undeclared { options, .. } = field.class
            && let Err(error) = check_kinds(
                predicate,
                ValueKinds { has_dates: kinds.has_dates && !options.has_text_dates, ..kinds },
                template.unwrap_or(DATE),
            )
        {
            let has_text = kinds.has_strings || kinds.has_dates && options.has_text_dates;
            return if has_text { Ok(Fit::OnlyStrings(error)) } else { Err(error) };
        }
        // Without an entry, the request is compiled before the inspection.
        Ok(if inspected.is_none() || kinds != ValueKinds::default() { Fit::Whole } else { Fit::Absent })
    }

    /// A range must fit each of its fields, and another predicate one of those that exist. If it fits only the strings
    /// of fields that also hold other values, returns the error for [`super::negation::NegatedClause`].
    pub(super) fn check_deleting_clause(
        &self,
        fields: &[FieldPattern],
        predicate: &Predicate,
        resolver: &mut FieldResolver,
    ) -> Result<Option<Error>> {
        if matches!((fields, predicate), ([field], Predicate::Wildcard { .. }) if field.pattern == EXISTS_FIELD)
        {
            return Err(format_error!(
                InvalidArgument,
                "an unescaped wildcard after [_exists_:] selects no field, so its negation would delete every document; to select fields by a pattern, write [\\*]"
            ));
        }
        let (mut first_error, mut strings_error) = (None, None);
        for field in list_checked_fields(fields, predicate, &self.stringless_fields, resolver) {
            let (slot, error) = match self.check_field(&field, predicate, resolver) {
                Ok(Fit::OnlyStrings(error)) if !selects_all_fields(fields) => (&mut strings_error, error),
                Ok(Fit::Whole | Fit::OnlyStrings(_)) if !is_range(predicate) => return Ok(None),
                Ok(_) => continue,
                Err(error) => (&mut first_error, error),
            };
            slot.get_or_insert(error.add_context(format_args!("field [{}]", field.name)));
        }
        first_error.filter(|_| strings_error.is_none()).map_or(Ok(strings_error), Err)
    }

    /// The query of a deletion in the indexes whose `stringless_fields` this request has.
    pub(super) fn create_deletion_query(&self, resolver: &mut FieldResolver) -> Result<Query> {
        if let Some(path) = self.absent_paths.first() {
            return Err(format_error!(
                InvalidArgument,
                "no document has the field [{path}]; to delete by the text of its clause, put that in double quotes"
            ));
        }
        let mut result = Ok(None);
        visit_checked_clauses(&self.query, false, &mut |fields, predicate| {
            if result.is_ok() {
                result = self.check_deleting_clause(fields, predicate, resolver);
            }
        });
        result?;

        // A field without strings may have held some, and a clause without a token would then be dropped.
        let patterns = self.list_tokenless_patterns(resolver.get_mapping());
        let undecided: Vec<_> = self
            .stringless_fields
            .iter()
            .filter(|field| !field.has_text() && patterns.contains(&field.pattern))
            .collect();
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
        let mut filter: Vec<_> = (0..1 << undecided.len()).map(create_reading).collect();
        // A dropped clause was meant to narrow the query, so a row must also match it as it is written.
        let mut literal_reading = self.query.clone();
        add_keyword_fields(&mut literal_reading, resolver);
        if !filter.contains(&literal_reading) {
            filter.push(literal_reading);
        }
        Ok(Query::Bool(BoolQuery { filter, ..BoolQuery::default() }))
    }
}
