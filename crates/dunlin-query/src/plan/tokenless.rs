//! Decides which query string clauses without a token are dropped, and whose tokens `minimum_should_match` counts.
//!
//! Invariant: such a clause is dropped only in an index where its fields are text.

use std::hash::Hash;

use dunlin_core::matches_wildcard;

use super::field::{FieldClass, FieldResolver, KEYWORD_SUFFIX, Source};
use super::inferred::InferredType;
use super::pattern::split_boost;
use crate::request::ClauseAnalysis;
use crate::*;

/// Turns a [`Query::Clauses`] into the query that it means in one index.
pub(super) fn resolve_clauses(query: Query, resolver: &mut FieldResolver) -> Query {
    apply_operators(query, resolver, true)
}

pub(super) fn apply_operators(
    query: Query,
    resolver: &mut FieldResolver,
    drops_tokenless_clauses: bool,
) -> Query {
    let mut analyze = |query: &FieldQuery| {
        let patterns = query.fields.iter().map(|field| classify_pattern(&field.pattern, resolver));
        let Fields { analysis, present_count } = patterns.sum();
        let is_text = analysis == Analysis::Text;
        ClauseAnalysis {
            drops_tokenless_clause: is_text && drops_tokenless_clauses,
            is_text,
            has_one_field: present_count == 1,
        }
    };
    query.resolve_clauses(&mut analyze).unwrap_or(Query::MatchNone)
}

/// The fields that one or more patterns select.
#[derive(Clone, Copy, Default)]
struct Fields {
    analysis: Analysis,
    present_count: usize,
}

impl From<Analysis> for Fields {
    fn from(analysis: Analysis) -> Self {
        Self { analysis, present_count: usize::from(analysis != Analysis::Absent) }
    }
}

impl std::iter::Sum for Fields {
    fn sum<Parts: Iterator<Item = Self>>(parts: Parts) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            analysis: total.analysis.max(part.analysis),
            present_count: total.present_count + part.present_count,
        })
    }
}

/// Several fields have the greatest of their values: beside text, an absent field is ignored, and a number keeps the clause.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Analysis {
    #[default]
    Absent,
    Text,
    NotAnalyzed,
}

/// A pattern with `*` is classified by the declared fields that it selects, or if there are none by the undeclared ones.
fn classify_pattern(pattern: &str, resolver: &mut FieldResolver) -> Fields {
    let schema = resolver.schema;
    if let (DEFAULT_FIELDS_PATTERN, Some(defaults)) = (pattern, schema.mapping.get_default_fields()) {
        defaults.hash(&mut resolver.hasher);
        let classify_default = |text: &String| match split_boost(text).0 {
            DEFAULT_FIELDS_PATTERN => Analysis::NotAnalyzed.into(),
            pattern => classify_pattern(pattern, resolver),
        };
        return defaults.iter().map(classify_default).sum();
    }
    let Some((_, suffix)) = pattern.rsplit_once('*') else { return classify_field(pattern, resolver).into() };
    let mut classify_names = |names: &mut dyn Iterator<Item = &str>| {
        let mut names = names.filter(|name| matches_wildcard(pattern, name)).peekable();
        names.peek().is_some().then(|| names.map(|name| Fields::from(classify_field(name, resolver))).sum())
    };
    classify_names(&mut schema.mapping.fields.keys().map(String::as_str).chain([TIMESTAMP_FIELD]))
        .or(KEYWORD_SUFFIX.ends_with(suffix).then_some(Analysis::NotAnalyzed.into()))
        .or_else(|| classify_names(&mut schema.list_kinds().map(|(path, _)| path)))
        .unwrap_or_else(|| classify_field(pattern, resolver).into())
}

/// The clause of a name that cannot be resolved stays in the query, and reports the error.
fn classify_field(name: &str, resolver: &mut FieldResolver) -> Analysis {
    let inferred_type = resolver.schema.find_inferred_field(name).map(|field| field.inferred_type);
    match resolver.resolve_name(name).as_deref() {
        _ if matches!(inferred_type, Some(InferredType::Scalar | InferredType::Date)) => {
            Analysis::NotAnalyzed
        }
        Ok(
            [
                (
                    Source::Columns(_),
                    FieldClass::Text { is_indexed: true }
                    | FieldClass::Undeclared { has_keyword_strings: false, .. },
                ),
            ],
        ) => {
            if resolver.is_absent(name) {
                Analysis::Absent
            } else {
                Analysis::Text
            }
        }
        _ => Analysis::NotAnalyzed,
    }
}

pub(super) fn is_text_field(name: &str, resolver: &mut FieldResolver) -> bool {
    classify_field(name, resolver) == Analysis::Text
}
