//! Decides which query string clauses without a token are dropped.
//!
//! Invariant: such a clause on an undeclared field is dropped only in an index where a live row has a string in it. The root
//! starts from [`SearchRequest::list_possibly_stringless_fields`], and removes those in which an inspection pass finds strings.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;

use dunlin_core::{HashMap, HashSet, matches_wildcard};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::Mapping;

use super::field::{FieldClass, FieldResolver, KEYWORD_SUFFIX, Source};
use super::pattern::split_boost;
use crate::*;

/// The key in `SearchResult::fields` of a path or pattern in one index. An index name has no `/`.
pub(crate) fn format_field_key(index_name: &str, pattern: &str) -> String {
    format!("{index_name}/{pattern}")
}

impl SearchRequest {
    /// The undeclared fields whose values decide whether a clause is dropped.
    pub(super) fn list_tokenless_patterns(&self, mapping: &Mapping) -> BTreeSet<String> {
        let mut patterns = BTreeSet::new();
        self.visit_queries(&mut |query| {
            visit_clause_lists(query, &mut |list| {
                let resolver = &mut FieldResolver::new(mapping);
                list.clone().drop_tokenless_clauses(&mut |query| {
                    patterns.extend(list_text_fields(query, resolver).into_iter().flatten().flatten());
                    false
                });
            })
        });
        patterns
    }

    /// The undeclared fields of an index whose values decide whether a clause is dropped, or whether a deletion is valid.
    pub fn list_possibly_stringless_fields(
        &self,
        index_name: &str,
        mapping: &Mapping,
    ) -> Vec<StringlessField> {
        let mut patterns = self.list_tokenless_patterns(mapping);
        if self.is_deletion {
            patterns.extend(self.list_checked_paths(mapping));
        }
        let create_field = |pattern: String| StringlessField {
            has_text_dates: mapping.has_text_dates(),
            index_name: index_name.to_owned(),
            pattern,
            kinds: ValueKinds::default(),
        };
        patterns.into_iter().map(create_field).collect()
    }

    /// Groups the `indexes` that can share a plan: those with one interned mapping and equal stringless fields and wordless
    /// paths. Yields the request to compile, the mapping and the positions of each group.
    /// The request has the filters of the group's indexes only.
    pub fn group_indexes<'a>(
        &'a self,
        indexes: &'a [Arc<IndexMetadata>],
    ) -> impl Iterator<Item = (Cow<'a, Self>, &'a Mapping, Vec<usize>)> {
        let mut fields_by_index = HashMap::<&str, Vec<_>>::default();
        for field in &self.stringless_fields {
            fields_by_index.entry(&field.index_name).or_default().push(field);
        }
        let (mut groups, mut group_numbers) = (Vec::new(), HashMap::default());
        for (position, index) in indexes.iter().enumerate() {
            let fields = fields_by_index.get(index.name.as_str()).cloned().unwrap_or_default();
            let field_key: Vec<_> =
                fields.iter().map(|field| (&field.pattern, field.has_text_dates, field.kinds)).collect();
            let key = (Arc::as_ptr(&index.mapping).addr(), field_key, self.wordless_paths.get(&index.name));
            let number = *group_numbers.entry(key).or_insert_with(|| {
                groups.push((fields, &*index.mapping, Vec::new()));
                groups.len() - 1
            });
            groups[number].2.push(position);
        }
        let mut common_request = Cow::Borrowed(self);
        if !self.stringless_fields.is_empty() {
            common_request.to_mut().stringless_fields = Vec::new();
        }
        if !self.wordless_paths.is_empty() {
            common_request.to_mut().wordless_paths.clear();
        }
        let guards = self.list_index_guards();
        groups.into_iter().map(move |(fields, mapping, positions)| {
            let group_names: HashSet<_> = positions.iter().map(|&position| &indexes[position].name).collect();
            let guard_results: Vec<_> =
                guards.iter().map(|names| names.iter().any(|name| group_names.contains(name))).collect();
            let mut request = common_request.clone();
            if guard_results.contains(&false) {
                request.to_mut().query.remove_guarded_clauses(false, &mut guard_results.into_iter());
            }
            if !fields.is_empty() {
                request.to_mut().stringless_fields = fields.into_iter().cloned().collect();
            }
            if let Some((name, paths)) = self.wordless_paths.get_key_value(&indexes[positions[0]].name) {
                let request = request.to_mut();
                request.keyword_paths.retain(|path| paths.binary_search(path).is_err());
                request.wordless_paths.insert(name.clone(), paths.clone());
            }
            (request, mapping, positions)
        })
    }
}

impl SearchResult {
    /// This result of [`RequestKind::ListFields`] by index name and path.
    pub fn into_index_fields(self) -> BTreeMap<String, BTreeMap<String, ValueKinds>> {
        let mut indexes = BTreeMap::<String, BTreeMap<_, _>>::new();
        for (key, kinds) in self.fields {
            let Some((index_name, path)) = key.split_once('/') else { continue };
            indexes.entry(index_name.to_owned()).or_default().insert(path.to_owned(), kinds);
        }
        indexes
    }

    /// Applies this result of [`RequestKind::InspectFields`] to `fields`.
    pub fn retain_stringless_fields(&self, fields: &mut Vec<StringlessField>) {
        fields.retain_mut(|field| {
            let kinds = self.fields.get(&format_field_key(&field.index_name, &field.pattern));
            field.kinds = kinds.copied().unwrap_or_default();
            !(field.kinds.has_strings || field.kinds.has_dates && field.has_text_dates)
        });
    }
}

/// Visits the outermost [`Query::Clauses`] of `query`.
fn visit_clause_lists(query: &Query, visit: &mut impl FnMut(&Query)) {
    match query {
        Query::Clauses(_) => visit(query),
        Query::ConstantScore(query) | Query::Boost { query, .. } => visit_clause_lists(query, visit),
        Query::DisMax { queries, .. } => queries.iter().for_each(|query| visit_clause_lists(query, visit)),
        Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => [must, filter, should, must_not]
            .into_iter()
            .flatten()
            .for_each(|query| visit_clause_lists(query, visit)),
        Query::MatchAll | Query::MatchNone | Query::Ids(_) | Query::Slice { .. } | Query::Field(_) => {}
    }
}

/// Turns a [`Query::Clauses`] into the query that it means in one index.
pub(super) fn resolve_clauses(
    query: Query,
    resolver: &mut FieldResolver,
    stringless_fields: &[StringlessField],
) -> Query {
    let mut is_analyzed = |query: &FieldQuery| {
        let Some(patterns) = list_text_fields(query, resolver) else { return false };
        let mut fields = patterns
            .iter()
            .map(|pattern| stringless_fields.iter().find(|field| Some(&field.pattern) == pattern.as_ref()));
        // Beside a text field, an absent field is ignored, and a numeric one keeps the clause.
        fields.clone().any(|field| field.is_none())
            && fields.all(|field| field.is_none_or(|field| field.kinds == ValueKinds::default()))
    };
    query.drop_tokenless_clauses(&mut is_analyzed).unwrap_or(Query::MatchNone)
}

/// For each field, its path or pattern if it is undeclared, and `None` if it is declared as text.
type TextFields = Vec<Option<String>>;

/// Returns `None` if `query` selects a field that is not analyzed.
fn list_text_fields(query: &FieldQuery, resolver: &mut FieldResolver) -> Option<TextFields> {
    let mut fields = Vec::new();
    query
        .fields
        .iter()
        .all(|field| collect_text_fields(&field.pattern, resolver, &mut fields))
        .then_some(fields)
}

/// Returns whether `pattern` selects only text. A pattern with `*` is classified by the declared fields that it selects.
/// If there are none, its fields are undeclared, and are text unless it also selects their `.keyword` names.
fn collect_text_fields(pattern: &str, resolver: &mut FieldResolver, output: &mut TextFields) -> bool {
    if let (DEFAULT_FIELDS_PATTERN, Some(defaults)) = (pattern, resolver.get_mapping().get_default_fields()) {
        defaults.hash(&mut resolver.hasher);
        let mut patterns = defaults.iter().map(|text| split_boost(text).0);
        return patterns.all(|pattern| {
            pattern != DEFAULT_FIELDS_PATTERN && collect_text_fields(pattern, resolver, output)
        });
    }
    if let Some((_, suffix)) = pattern.rsplit_once('*') {
        let names = resolver.get_mapping().fields.keys().map(String::as_str).chain([TIMESTAMP_FIELD]);
        let mut selected_names = names.filter(|name| matches_wildcard(pattern, name)).peekable();
        if selected_names.peek().is_some() {
            return selected_names.all(|name| collect_text_field(name, resolver, output));
        }
        if KEYWORD_SUFFIX.ends_with(suffix) {
            return false;
        }
    }
    collect_text_field(pattern, resolver, output)
}

/// Also false for a name that cannot be resolved, whose clause then stays in the query and reports the error.
fn collect_text_field(name: &str, resolver: &mut FieldResolver, output: &mut TextFields) -> bool {
    let parts = resolver.resolve_name(name);
    let Ok([(Source::Columns(path), class)]) = parts.as_deref() else { return false };
    output.push((!resolver.get_mapping().fields.contains_key(name)).then(|| path.clone()));
    matches!(
        class,
        FieldClass::Text { is_indexed: true } | FieldClass::Undeclared { has_keyword_strings: false, .. }
    )
}
