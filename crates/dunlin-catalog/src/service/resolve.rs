//! Turns names and expressions into indexes.
//!
//! Invariant: only an index's current version is ever returned, never a pending one.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, Result, format_error, matches_wildcard};
use xxhash_rust::xxh3::Xxh3Default;

use super::state::CatalogState;
use crate::limits::MAX_WILDCARD_COUNT;
use crate::messages::*;
use crate::records::IndexRecord;
use crate::{INDEX_EXCLUSION_PREFIX, ResolveOptions};

/// An index, and the filters of which a row must match one. Without filters, every row matches.
pub(super) type IndexMatch<'a> = (&'a Arc<IndexRecord>, Vec<Bytes>);

pub(super) fn create_not_found_error(name: &str) -> Error {
    format_error!(IndexNotFound, "no such index [{name}]")
}

/// Scans only the keys that start with the pattern's literal prefix.
fn list_matches<'a, V>(
    map: &'a BTreeMap<String, V>,
    pattern: &str,
) -> impl Iterator<Item = (&'a String, &'a V)> {
    let (prefix, has_wildcard) =
        pattern.split_once('*').map_or((pattern, false), |(prefix, _)| (prefix, true));
    let end = if has_wildcard { Bound::Unbounded } else { Bound::Included(pattern) };
    let candidates = map
        .range::<str, _>((Bound::Included(prefix), end))
        .take_while(move |(name, _)| name.starts_with(prefix));
    candidates.filter(move |(name, _)| matches_wildcard(pattern, name))
}

impl CatalogState {
    /// The indexes that `pattern` names directly or through an alias, each with the alias's filter.
    fn expand_pattern(
        &self,
        pattern: &str,
        options: ResolveOptions,
    ) -> Vec<(&Arc<IndexRecord>, Option<&Bytes>)> {
        let is_wildcard = pattern.contains('*');
        if is_wildcard && !options.expand_open {
            return Vec::new();
        }
        let includes_hidden = !is_wildcard || options.expand_hidden || pattern.starts_with('.');
        let is_visible = |record: &IndexRecord| {
            !record.is_deleting && (includes_hidden || record.settings.is_hidden != Some(true))
        };
        let records = list_matches(&self.indexes, pattern).map(|(_, record)| record);
        let mut matches: Vec<_> =
            records.filter(|record| is_visible(record)).map(|record| (record, None)).collect();
        for (alias, _) in list_matches(&self.aliases, pattern).filter(|_| options.allow_aliases) {
            let records = self.list_alias_indexes(alias);
            matches.extend(
                records.map(|record| {
                    (record, record.aliases.get(alias).and_then(|alias| alias.filter.as_ref()))
                }),
            );
        }
        matches
    }

    /// In name order. A `-pattern` removes earlier matches, and is recognized only after a wildcard.
    pub fn resolve_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<Vec<IndexMatch<'_>>> {
        let mut selected = BTreeMap::<&str, IndexMatch>::new();
        let mut wildcard_count = 0;
        for term in expression.split(',') {
            let term = if expression.is_empty() || term == "_all" { "*" } else { term };
            let exclusion = term.strip_prefix('-').filter(|_| wildcard_count > 0);
            let is_wildcard = term.contains('*');
            wildcard_count += usize::from(is_wildcard);
            if wildcard_count > MAX_WILDCARD_COUNT {
                return Err(format_error!(
                    LimitExceeded,
                    "the index expression has over {MAX_WILDCARD_COUNT} wildcard patterns"
                ));
            }
            if let Some(pattern) = exclusion {
                let (pattern, allow_aliases) = term
                    .strip_prefix(INDEX_EXCLUSION_PREFIX)
                    .map_or((pattern, options.allow_aliases), |pattern| (pattern, false));
                for (record, _) in self
                    .expand_pattern(pattern, ResolveOptions { expand_hidden: true, allow_aliases, ..options })
                {
                    selected.remove(record.identity.name.as_str());
                }
                continue;
            }
            let matches = self.expand_pattern(term, options);
            let may_be_empty =
                if is_wildcard { options.allow_no_indices } else { options.ignore_unavailable };
            if matches.is_empty() && !may_be_empty {
                return Err(match self.aliases.contains_key(term) {
                    true => format_error!(
                        InvalidArgument,
                        "The provided expression [{term}] matches an alias, specify the corresponding concrete indices instead."
                    ),
                    false => create_not_found_error(term),
                });
            }
            for (record, filter) in matches {
                let (_, filters) = selected
                    .entry(&record.identity.name)
                    .or_insert_with(|| (record, Vec::from_iter(filter.cloned())));
                match filter {
                    None => filters.clear(),
                    Some(filter) if !filters.is_empty() && !filters.contains(filter) => {
                        filters.push(filter.clone())
                    }
                    Some(_) => {}
                }
            }
        }
        if selected.is_empty() && !options.allow_no_indices {
            return Err(create_not_found_error(expression));
        }
        Ok(selected.into_values().collect())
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

    /// Adds the mappings that the result refers to, to `response`.
    pub fn run_lookup(
        &self,
        lookup: &Lookup,
        known_tag: Option<ResultTag>,
        ownership_id: u64,
        response: &mut LookupResponse,
    ) -> Result<LookupResult> {
        let generation = Generation { ownership_id, index_change_count: self.index_change_count };
        if let Some(tag) = known_tag.filter(|tag| tag.generation == generation) {
            return Ok(LookupResult { tag, indexes: None });
        }
        let matches = match lookup {
            Lookup::Index(name) => {
                vec![(self.find_index(name).ok_or_else(|| create_not_found_error(name))?, Vec::new())]
            }
            Lookup::WriteTarget(name) | Lookup::Creation(name, ..) => {
                vec![(self.resolve_write_target(name)?, Vec::new())]
            }
            Lookup::Expression(expression, options) => self.resolve_expression(expression, *options)?,
        };
        let mut hasher = Xxh3Default::new();
        for (record, filters) in &matches {
            (record.identity.uuid, record.current.number, filters).hash(&mut hasher);
        }
        let tag = ResultTag { generation, digest: hasher.digest128() };
        if known_tag.is_some_and(|known_tag| known_tag.digest == tag.digest) {
            return Ok(LookupResult { tag, indexes: None });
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
