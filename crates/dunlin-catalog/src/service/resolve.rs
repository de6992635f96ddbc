//! Turns names and expressions into indexes.
//!
//! Invariants: only an index's current version is ever returned, never a pending one. An expression is expanded and
//! restricted to the caller's scope in one pass over one state. Only the names that start as a pattern of that scope
//! does are scanned, so other tenants' indexes change neither the cost nor the errors. An index resolves, with its
//! aliases, until all its shards have logged its deletion.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, HashSet, Result, format_error, has_common_match, matches_wildcard};
use xxhash_rust::xxh3::Xxh3Default;

use super::state::CatalogState;
use super::work_budget::{FILTER_BYTES_PER_STEP, STEPS_PER_MATCH, SubstringSearchCost, WorkBudget};
use crate::limits::{MAX_PATTERN_BYTES, MAX_WILDCARD_COUNT};
use crate::messages::*;
use crate::names::check_expression_size;
use crate::records::IndexRecord;
use crate::{NameScope, ResolveOptions};

/// An index, and the filters of which a row must match one. Without filters, every row matches.
pub(super) type IndexMatch<'a> = (&'a Arc<IndexRecord>, Vec<Bytes>);

/// The encoding of a [`FoundIndex`] without its name, shards and filters.
const FOUND_INDEX_BYTES: usize = 64;

pub(super) fn create_not_found_error(name: &str) -> Error {
    format_error!(IndexNotFound, "no such index [{name}]")
}

fn get_literal_prefix(pattern: &str) -> &str {
    pattern.split_once('*').map_or(pattern, |(prefix, _)| prefix)
}

/// The names that match both a term of an expression and a pattern of the caller's scope.
struct NameScan<'a>([&'a str; 2]);

impl<'a> NameScan<'a> {
    /// One scan for each of `scope_patterns` that overlaps `pattern`, or a single one if one of them covers it.
    /// `None` allows every name.
    fn list_scans(pattern: &'a str, scope_patterns: Option<&'a [String]>) -> Vec<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Vec::new();
        }
        let Some(scope_patterns) = scope_patterns else { return vec![Self([pattern, "*"])] };
        // Only a `*` of a scope pattern matches a `*` of `pattern`, so it then matches every name that `pattern` does.
        if scope_patterns.iter().any(|scope_pattern| matches_wildcard(scope_pattern, pattern)) {
            return vec![Self([pattern, "*"])];
        }
        let overlaps = scope_patterns.iter().filter(|scope_pattern| has_common_match(pattern, scope_pattern));
        overlaps.map(|scope_pattern| Self([pattern, scope_pattern])).collect()
    }

    fn find_exact_name(&self) -> Option<&'a str> {
        self.0.into_iter().find(|pattern| !pattern.contains('*'))
    }

    /// Reads only the keys that start with the longer of the two literal prefixes.
    fn list_matches<'m, K: Borrow<str> + Ord, V>(
        &self,
        map: &'m BTreeMap<K, V>,
        budget: &WorkBudget,
    ) -> impl Iterator<Item = (&'m K, &'m V)> {
        let [left, right] = self.0.map(get_literal_prefix);
        let (prefix, end) = match self.find_exact_name() {
            Some(name) => (name, Bound::Included(name)),
            None => (std::cmp::max_by_key(left, right, |prefix| prefix.len()), Bound::Unbounded),
        };
        let costs = self.0.map(SubstringSearchCost::new);
        let count_steps = move |name: &str| 1 + costs[0].count_steps(name) + costs[1].count_steps(name);
        map.range::<str, _>((Bound::Included(prefix), end))
            .take_while(move |(name, _)| {
                K::borrow(name).starts_with(prefix) && budget.charge_steps(count_steps(K::borrow(name)))
            })
            .filter(|(name, _)| self.0.iter().all(|pattern| matches_wildcard(pattern, K::borrow(name))))
    }
}

/// The keys of `map` that one of `scans` matches, and also one of `required_scans` if there are such.
fn select_entries<'m, V>(
    map: &'m BTreeMap<String, V>,
    scans: &[NameScan],
    required_scans: Option<&[NameScan]>,
    budget: &WorkBudget,
) -> impl Iterator<Item = (&'m String, &'m V)> {
    let required_names: Option<HashSet<_>> = required_scans.map(|scans| {
        scans.iter().flat_map(|scan| scan.list_matches(map, budget)).map(|(name, _)| name).collect()
    });
    let entries = scans.iter().flat_map(|scan| scan.list_matches(map, budget));
    entries.filter(move |(name, _)| required_names.as_ref().is_none_or(|names| names.contains(name)))
}

impl CatalogState {
    /// The indexes of the aliases that `select_entries` selects, each with the alias's filter.
    fn expand_aliases(
        &self,
        scans: &[NameScan],
        required_scans: Option<&[NameScan]>,
        budget: &WorkBudget,
    ) -> impl Iterator<Item = (&Arc<IndexRecord>, Option<&Bytes>)> {
        select_entries(&self.aliases, scans, required_scans, budget).flat_map(|(alias, _)| {
            self.list_alias_indexes(alias).take_while(|_| budget.charge_steps(STEPS_PER_MATCH)).map(
                move |record| (record, record.aliases.get(alias).and_then(|alias| alias.filter.as_ref())),
            )
        })
    }

    /// The indexes that the `scans` of `pattern` match directly or through an alias, each with the alias's filter.
    fn expand_pattern(
        &self,
        pattern: &str,
        scans: &[NameScan],
        required_scans: Option<&[NameScan]>,
        options: ResolveOptions,
        budget: &WorkBudget,
    ) -> Vec<(&Arc<IndexRecord>, Option<&Bytes>)> {
        let is_wildcard = pattern.contains('*');
        if is_wildcard && !options.expand_open {
            return Vec::new();
        }
        let includes_hidden = !is_wildcard || options.expand_hidden || pattern.starts_with('.');
        let is_visible = |record: &IndexRecord| includes_hidden || record.settings.is_hidden != Some(true);
        select_entries(&self.indexes, scans, required_scans, budget)
            .take_while(|_| budget.charge_steps(STEPS_PER_MATCH))
            .map(|(_, record)| (record, None))
            .chain(self.expand_aliases(
                if options.allow_aliases { scans } else { &[] },
                required_scans,
                budget,
            ))
            .filter(|(record, _)| is_visible(record))
            .collect()
    }

    /// In name order. A `-pattern` removes earlier matches. An empty `expression` names no index.
    pub fn resolve_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
        scope: Option<&NameScope>,
        budget: &WorkBudget,
    ) -> Result<Vec<IndexMatch<'_>>> {
        check_expression_size(expression, scope)?;
        let mut selected = BTreeMap::<&str, (&Arc<IndexRecord>, Vec<&Bytes>)>::new();
        let mut wildcard_count = 0;
        // Repeating a term changes nothing unless a term of the other sign lies between.
        let (mut applied_terms, mut was_exclusion) = (HashSet::default(), false);
        for term in expression.split(',') {
            let (pattern, is_exclusion) = term.strip_prefix('-').map_or((term, false), |rest| (rest, true));
            let pattern = if pattern == "_all" { "*" } else { pattern };
            let scope_patterns = scope.map(|scope| match is_exclusion {
                true => &*scope.visible_patterns,
                false => &*scope.granted_patterns,
            });
            let (scans, is_wildcard) = (NameScan::list_scans(pattern, scope_patterns), pattern.contains('*'));
            let required_patterns =
                scope.and_then(|scope| scope.required_patterns.as_deref()).filter(|_| !is_exclusion);
            let required_scans =
                required_patterns.map(|patterns| NameScan::list_scans(pattern, Some(patterns)));
            let required_scans = required_scans.as_deref();
            if is_wildcard {
                wildcard_count += scans
                    .iter()
                    .chain(required_scans.unwrap_or_default())
                    .filter(|scan| scan.find_exact_name().is_none())
                    .count()
                    .max(1);
            }
            if wildcard_count > MAX_WILDCARD_COUNT {
                return Err(format_error!(
                    LimitExceeded,
                    "the index expression has over {MAX_WILDCARD_COUNT} wildcard patterns"
                ));
            }
            budget.charge_steps(STEPS_PER_MATCH + scope_patterns.map_or(0, <[_]>::len));
            budget.check_steps()?;
            if std::mem::replace(&mut was_exclusion, is_exclusion) != is_exclusion {
                applied_terms = HashSet::default();
            }
            if !applied_terms.insert(pattern) {
                continue;
            }
            if is_exclusion {
                // Before the first wildcard, Elasticsearch reads the term as the name of a missing index.
                if wildcard_count == 0 && !options.ignore_unavailable {
                    return Err(create_not_found_error(term));
                }
                // No scope applies, since an index that was selected through an alias is visible by its own name too.
                let mut names: Vec<_> =
                    NameScan([pattern, "*"]).list_matches(&selected, budget).map(|(name, _)| *name).collect();
                if options.allow_aliases {
                    names.extend(
                        self.expand_aliases(&scans, required_scans, budget)
                            .map(|(record, _)| record.identity.name.as_str()),
                    );
                }
                names.into_iter().for_each(|name| drop(selected.remove(name)));
                continue;
            }
            let matches = self.expand_pattern(pattern, &scans, required_scans, options, budget);
            budget.check_steps()?;
            let may_be_empty =
                if is_wildcard { options.allow_no_indices } else { options.ignore_unavailable };
            if matches.is_empty() && !may_be_empty {
                let is_alias =
                    !is_wildcard && self.expand_aliases(&scans, required_scans, budget).next().is_some();
                budget.check_steps()?;
                return Err(match is_alias {
                    true => format_error!(
                        InvalidArgument,
                        "The provided expression [{term}] matches an alias, specify the corresponding concrete indices instead."
                    ),
                    false => create_not_found_error(pattern),
                });
            }
            for (record, filter) in matches {
                let (_, filters) =
                    selected.entry(&record.identity.name).or_insert_with(|| (record, Vec::from_iter(filter)));
                match filter {
                    None => filters.clear(),
                    Some(filter) if filters.last().is_some_and(|last| !std::ptr::eq(*last, filter)) => {
                        filters.push(filter)
                    }
                    Some(_) => {}
                }
            }
        }
        let filters = selected.values().flat_map(|(_, filters)| filters);
        budget.charge_steps(filters.map(|filter| filter.len() / FILTER_BYTES_PER_STEP).sum());
        budget.check_steps()?;
        if selected.is_empty() && !options.allow_no_indices {
            return Err(create_not_found_error(expression));
        }
        let list_distinct_filters = |mut filters: Vec<&Bytes>| {
            if filters.len() > 1 {
                let mut distinct_filters = HashSet::default();
                filters.retain(|filter| distinct_filters.insert(*filter));
            }
            filters.into_iter().cloned().collect()
        };
        Ok(selected.into_values().map(|(record, filters)| (record, list_distinct_filters(filters))).collect())
    }

    /// An alias is written through its write index, or through its only index unless that opted out.
    fn resolve_write_target(&self, name: &str) -> Result<&Arc<IndexRecord>> {
        let Some(index_names) = self.aliases.get(name) else {
            return self.find_index(name).ok_or_else(|| create_not_found_error(name));
        };
        let is_write_index = |record: &&Arc<IndexRecord>| {
            record.aliases.get(name).and_then(|alias| alias.is_write_index).unwrap_or(index_names.len() == 1)
        };
        self.list_alias_indexes(name).find(is_write_index).ok_or_else(|| {
            format_error!(
                InvalidArgument,
                "no write index is defined for alias [{name}]; set is_write_index on one of its indices"
            )
        })
    }

    pub fn get_generation(&self, ownership_id: u64) -> Generation {
        Generation { ownership_id, index_change_count: self.index_change_count }
    }

    /// Adds the mappings that the result refers to, to `response`. `budget` applies only to an expression.
    pub fn run_lookup(
        &self,
        lookup: &Lookup,
        known_tag: Option<ResultTag>,
        ownership_id: u64,
        budget: &WorkBudget,
        response: &mut LookupResponse,
    ) -> Result<LookupResult> {
        let generation = self.get_generation(ownership_id);
        if let Some(tag) = known_tag.filter(|tag| tag.generation == generation) {
            return Ok(LookupResult { tag, indexes: None });
        }
        let matches = match lookup {
            Lookup::Index(name) => {
                vec![(self.find_index(name).ok_or_else(|| create_not_found_error(name))?, Vec::new())]
            }
            Lookup::WriteTarget(name) | Lookup::Creation(name, ..) => {
                let record = self.resolve_write_target(name)?;
                // The client repeats the look-up, so that the write goes to the index's successor.
                if record.is_deleting {
                    return Err(format_error!(Unavailable, "index [{name}] is still being deleted"));
                }
                vec![(record, Vec::new())]
            }
            Lookup::Expression(expression, options, scope) => {
                self.resolve_expression(expression, *options, scope.as_deref(), budget)?
            }
        };
        let mut hasher = Xxh3Default::new();
        for (record, filters) in &matches {
            (record.identity.uuid, record.current.number, filters).hash(&mut hasher);
        }
        let tag = ResultTag { generation, digest: hasher.digest128() };
        if known_tag.is_some_and(|known_tag| known_tag.digest == tag.digest) {
            return Ok(LookupResult { tag, indexes: None });
        }
        if let Lookup::Expression(..) = lookup {
            let mut new_schemas = HashSet::default();
            for (record, filters) in &matches {
                let IndexRecord { identity, current, .. } = &***record;
                if !response.mappings.contains_key(&current.schema) && new_schemas.insert(current.schema) {
                    budget.charge_response_bytes(self.get_schema_bytes(current.schema))?;
                }
                let filter_bytes: usize = filters.iter().map(Bytes::len).sum();
                budget.charge_response_bytes(
                    FOUND_INDEX_BYTES + identity.name.len() + size_of_val(&*current.shards) + filter_bytes,
                )?;
            }
        }
        let mut indexes = Vec::with_capacity(matches.len());
        for (record, alias_filters) in matches {
            response
                .mappings
                .insert(record.current.schema, self.get_schema(record.current.schema)?.mapping.clone());
            indexes.push(FoundIndex {
                identity: record.identity.clone(),
                version: record.current.clone(),
                alias_filters,
            });
        }
        Ok(LookupResult { tag, indexes: Some(indexes) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use dunlin_core::ErrorKind;

    use super::*;
    use crate::limits::{MAX_SCOPE_COMPARISON_COUNT, MAX_TERM_COUNT};

    /// Every text of 1 to `max_length` characters of `alphabet`.
    fn list_texts(alphabet: &str, max_length: usize) -> Vec<String> {
        let mut texts = Vec::from_iter(alphabet.chars().map(String::from));
        if max_length > 1 {
            for text in list_texts(alphabet, max_length - 1) {
                texts.extend(alphabet.chars().map(|character| format!("{text}{character}")));
            }
        }
        texts
    }

    #[test]
    fn scans_select_exactly_the_names_that_the_term_and_the_scope_match() {
        let names = BTreeMap::from_iter(list_texts("ab", 6).into_iter().map(|name| (name, ())));
        let patterns = list_texts("ab*", 4);
        for (term, granted) in
            patterns.iter().flat_map(|term| patterns.iter().map(move |granted| (term, granted)))
        {
            for scope in [vec![granted.clone()], vec!["bb*ab".to_owned(), granted.clone()]] {
                let scans = NameScan::list_scans(term, Some(&scope));
                let is_expected = |name: &&String| {
                    matches_wildcard(term, name)
                        && scope.iter().any(|pattern| matches_wildcard(pattern, name))
                };
                assert_eq!(
                    BTreeSet::from_iter(
                        select_entries(&names, &scans, None, &WorkBudget::create_unlimited())
                            .map(|(name, _)| name)
                    ),
                    BTreeSet::from_iter(names.keys().filter(is_expected)),
                    "{term} {scope:?}"
                );
            }
        }
    }

    #[test]
    fn charges_substring_searches_by_wildcard_count_and_length() {
        let names = BTreeMap::from_iter((0..200).map(|number| (format!("{number:a>250}"), ())));
        for (pattern, is_within_budget) in [
            ("a*".to_owned(), true),
            (format!("{}*z", "a".repeat(200)), true),
            ("*z*".to_owned(), false),
            ("*".repeat(200), false),
        ] {
            for scan in [[&pattern, "*"], ["*", &pattern]] {
                let budget = WorkBudget::create_shared(1_024);
                NameScan(scan).list_matches(&names, &budget).for_each(drop);
                assert_eq!(budget.check_steps().is_ok(), is_within_budget, "{scan:?}");
            }
        }
    }

    #[test]
    fn limits_scans_pattern_bytes_and_terms() {
        let patterns = Vec::from_iter((0..256).map(|number| format!("*-team{number}")));
        let scope = NameScope {
            granted_patterns: patterns.clone(),
            required_patterns: None,
            visible_patterns: patterns,
        };
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let find_error_kind = |terms: Vec<&str>, scope| {
            CatalogState::default()
                .resolve_expression(&terms.join(","), options, scope, &WorkBudget::create_exclusive())
                .err()
                .map(|error| error.kind)
        };
        for (term, scope, max_term_count) in [
            ("app", None, MAX_TERM_COUNT),
            ("app*", None, MAX_WILDCARD_COUNT),
            ("app*", Some(&scope), MAX_WILDCARD_COUNT / 256),
            ("app*-team0", Some(&scope), MAX_WILDCARD_COUNT),
            ("app*m0", Some(&scope), MAX_WILDCARD_COUNT),
            ("app", Some(&scope), MAX_SCOPE_COMPARISON_COUNT / 256),
        ] {
            let kinds = [0, 1].map(|excess| find_error_kind(vec![term; max_term_count + excess], scope));
            assert_eq!(kinds, [None, Some(ErrorKind::LimitExceeded)], "{term}");
        }
        let kinds = [0, 1].map(|excess| find_error_kind(vec![&"*".repeat(MAX_PATTERN_BYTES + excess)], None));
        assert_eq!(kinds, [None, Some(ErrorKind::LimitExceeded)]);
    }
}
