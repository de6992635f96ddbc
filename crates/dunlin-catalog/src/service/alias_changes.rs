//! Changes to aliases.
//!
//! Invariants: an action changes only the indexes whose UUIDs it lists or that its `RemovalWildcard` matches, and only
//! names within the caller's scope.
//! Each record is copied once, however many actions change it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::{Error, IndexUuid, Result, format_error, matches_wildcard};

use super::transaction::Transaction;
use super::work_budget::{SubstringSearchCost, WorkBudget};
use crate::limits::{MAX_ALIAS_ADDITION_COUNT, MAX_ALIAS_COMPARISON_COUNT, MAX_PATTERN_BYTES};
use crate::names::{matches_name_patterns, validate_alias_name, validate_length};
use crate::records::{IndexRecord, check_definition_size};
use crate::types::*;

/// The new definition of each changed alias of one index. `None` removes the alias.
type AliasEdits<'a> = BTreeMap<String, Option<&'a AliasDefinition>>;

fn check_scope(scope: Option<&NameScope>, name: &str) -> Result<()> {
    match scope.is_none_or(|scope| scope.is_granted(name)) {
        true => Ok(()),
        false => Err(format_error!(Forbidden, "the API key lacks the privilege [admin] on [{name}]")),
    }
}

fn create_missing_alias_error(patterns: &[&str]) -> Error {
    format_error!(NotFound, "aliases [{:.1024}] missing", patterns.join(","))
}

/// The aliases of `record` that `patterns` select within `scope`. Adds the work to `comparison_count`.
fn select_aliases<'a>(
    record: &'a IndexRecord,
    patterns: &[String],
    scope: Option<&NameScope>,
    comparison_count: &mut usize,
) -> Result<Vec<&'a String>> {
    let is_exact = patterns.iter().all(|pattern| !pattern.contains('*') && !pattern.starts_with('-'));
    *comparison_count += patterns.len() * if is_exact { 1 } else { record.aliases.len().max(1) };
    if !is_exact && let Some(longest_alias) = record.aliases.keys().max_by_key(|alias| alias.len()) {
        let count_steps = |pattern: &String| SubstringSearchCost::new(pattern).count_steps(longest_alias);
        *comparison_count += record.aliases.len() * patterns.iter().map(count_steps).sum::<usize>();
    }
    if *comparison_count > MAX_ALIAS_COMPARISON_COUNT {
        return Err(format_error!(
            LimitExceeded,
            "the removals need over {MAX_ALIAS_COMPARISON_COUNT} comparisons of alias names; name fewer indexes or use fewer wildcards"
        ));
    }
    let is_selected = |alias: &&String| matches_name_patterns(patterns.iter().map(String::as_str), alias);
    let mut aliases: Vec<_> = match is_exact {
        true => patterns.iter().filter_map(|name| Some(record.aliases.get_key_value(name)?.0)).collect(),
        false => record.aliases.keys().filter(is_selected).collect(),
    };
    if let Some(scope) = scope {
        *comparison_count += aliases.len() * scope.granted_patterns.len();
        aliases.retain(|alias| scope.is_granted(alias));
    }
    Ok(aliases)
}

impl Transaction<'_> {
    /// Another request may have moved the alias to an index that was created after the caller resolved `wildcards`.
    pub fn extend_removals(
        &self,
        actions: &[AliasAction],
        wildcards: &[RemovalWildcard],
    ) -> Result<Vec<AliasAction>> {
        let budget = WorkBudget::create_for_removals(actions.iter().map(|action| action.indexes.len()).sum());
        let (state, mut actions) = (self.get_state(), actions.to_vec());
        let options =
            ResolveOptions { ignore_unavailable: true, allow_aliases: false, ..ResolveOptions::default() };
        for RemovalWildcard { action_index, expression, scope } in wildcards {
            let Some(AliasAction { indexes, change: AliasChange::Remove { patterns, .. } }) =
                actions.get_mut(*action_index)
            else {
                continue;
            };
            indexes.sort_unstable();
            // No resolution can add to a removal that lists every index of its aliases.
            let is_covered = |alias: &String| {
                !alias.contains('*')
                    && state.list_alias_indexes(alias).all(|record| {
                        budget.charge_steps(1) && indexes.binary_search(&record.identity.uuid).is_ok()
                    })
            };
            if !patterns.iter().all(is_covered) {
                let matches = state.resolve_expression(expression, options, scope.as_deref(), &budget)?;
                indexes.extend(matches.iter().map(|(record, _)| record.identity.uuid));
                indexes.sort_unstable();
                indexes.dedup();
            }
        }
        Ok(actions)
    }

    /// Fails with `NotFound` if `actions` are only removals and none matches an alias.
    pub fn update_aliases(
        &mut self,
        actions: &[AliasAction],
        scope: Option<&NameScope>,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        let mut added_aliases = BTreeSet::new();
        for (uuid, edits) in self.plan_alias_edits(actions, scope)? {
            let Some(mut record) = self.copy_record(uuid) else { continue };
            check_scope(scope, &record.identity.name)?;
            for (alias, definition) in edits {
                match definition {
                    Some(definition) => {
                        added_aliases.insert(alias.clone());
                        record.aliases.insert(alias, definition.clone())
                    }
                    None => record.aliases.remove(&alias),
                };
            }
            check_definition_size("index's aliases", &record.aliases)?;
            self.put_record_within_limits(record, quota)?;
        }
        added_aliases.iter().try_for_each(|alias| self.validate_alias(alias))
    }

    /// Of two actions on one alias of one index, the later decides.
    fn plan_alias_edits<'a>(
        &self,
        actions: &'a [AliasAction],
        scope: Option<&NameScope>,
    ) -> Result<BTreeMap<IndexUuid, AliasEdits<'a>>> {
        let mut edits = BTreeMap::<IndexUuid, AliasEdits>::new();
        let (mut addition_count, mut comparison_count, mut removed_patterns) = (0, 0, Vec::new());
        for AliasAction { indexes, change } in actions {
            if indexes.is_empty() {
                return Err(format_error!(InvalidArgument, "an alias action has no index"));
            }
            match change {
                AliasChange::Add { aliases, definition } => {
                    // Otherwise a swap would leave the alias without an index.
                    if self.select_existing(indexes).is_empty() {
                        return Err(super::resolve::create_not_found_error(&indexes[0].to_string()));
                    }
                    addition_count += indexes.len() * aliases.len();
                    if addition_count > MAX_ALIAS_ADDITION_COUNT {
                        return Err(format_error!(
                            LimitExceeded,
                            "the request adds over {MAX_ALIAS_ADDITION_COUNT} pairs of an index and an alias"
                        ));
                    }
                    for alias in aliases {
                        validate_alias_name(alias)?;
                        check_scope(scope, alias)?;
                        for &uuid in indexes {
                            edits.entry(uuid).or_default().insert(alias.clone(), Some(definition));
                        }
                    }
                }
                AliasChange::Remove { patterns, must_exist } => {
                    for pattern in patterns {
                        validate_length("alias pattern", pattern, MAX_PATTERN_BYTES)?;
                    }
                    let mut removed_aliases = BTreeSet::new();
                    // A deleted index has no alias left to remove.
                    for record in indexes.iter().filter_map(|uuid| self.get_state().find_record(*uuid)) {
                        for alias in select_aliases(record, patterns, scope, &mut comparison_count)? {
                            edits.entry(record.identity.uuid).or_default().insert(alias.clone(), None);
                            removed_aliases.insert(alias);
                        }
                    }
                    let is_missing = |pattern: &&str| {
                        *must_exist
                            && !pattern.starts_with('-')
                            && !removed_aliases.iter().any(|alias| matches_wildcard(pattern, alias))
                    };
                    let patterns = patterns.iter().map(String::as_str);
                    let missing_patterns: Vec<_> = patterns.clone().filter(is_missing).collect();
                    if !missing_patterns.is_empty() {
                        return Err(create_missing_alias_error(&missing_patterns));
                    }
                    removed_patterns.extend(patterns);
                }
            }
        }
        if edits.is_empty() {
            return Err(create_missing_alias_error(&removed_patterns));
        }
        Ok(edits)
    }

    /// Checks an alias that has been applied.
    pub fn validate_alias(&self, alias: &str) -> Result<()> {
        validate_alias_name(alias)?;
        match self.get_state().indexes.get(alias) {
            Some(record) if record.is_deleting => {
                return Err(format_error!(Unavailable, "index [{alias}] is still being deleted"));
            }
            Some(_) => {
                return Err(format_error!(
                    InvalidArgument,
                    "Invalid alias name [{alias}]: an index or data stream has the same name"
                ));
            }
            None => {}
        }
        if self.get_state().count_write_indexes(alias) > 1 {
            return Err(format_error!(InvalidArgument, "alias [{alias}] has more than one write index"));
        }
        Ok(())
    }
}
