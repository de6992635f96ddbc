//! Resolves the aliases that clauses on `_index` name.

use std::collections::BTreeSet;
use std::sync::Arc;

use dunlin_catalog::{NameScope, ResolveOptions, validate_index_name};
use dunlin_core::{Result, matches_wildcard};
use dunlin_query::AliasedIndexes;

use crate::SearchClient;

/// Whether `value` can match the name of an alias. Any other value could be syntax in an index expression.
fn may_select_alias(value: &str) -> bool {
    // An alias's name may have capital letters, and otherwise follows the rules of an index's.
    value != "*" && validate_index_name(&value.replace('*', "x").to_lowercase()).is_ok()
}

impl SearchClient {
    /// Omits those of `clauses` that can name no alias. The names of each clause are sorted.
    pub async fn resolve_index_clauses(
        &self,
        clauses: &BTreeSet<Vec<String>>,
        scope: Option<&NameScope>,
        tenant: u64,
    ) -> Result<AliasedIndexes> {
        let mut aliased_indexes = Vec::new();
        for values in clauses.iter().filter(|values| values.iter().any(|value| may_select_alias(value))) {
            let names = Box::pin(self.list_aliased_indexes(values, scope, tenant)).await?;
            aliased_indexes.push((values.clone(), names));
        }
        Ok(aliased_indexes)
    }

    /// Includes every index that one of `values` reaches only through an alias.
    async fn list_aliased_indexes(
        &self,
        values: &[String],
        scope: Option<&NameScope>,
        tenant: u64,
    ) -> Result<Vec<String>> {
        let terms = values.iter().map(String::as_str).filter(|value| may_select_alias(value));
        let (patterns, exact_names): (Vec<_>, Vec<_>) = terms.partition(|term| term.contains('*'));
        let options =
            ResolveOptions { ignore_unavailable: true, expand_hidden: true, ..ResolveOptions::default() };
        // A pattern scans only the names that the caller may know of. An exact name excludes its indexes in any case.
        let pattern_scope = scope.map(|NameScope { visible_patterns, .. }| {
            Arc::new(NameScope {
                granted_patterns: visible_patterns.clone(),
                required_patterns: None,
                visible_patterns: visible_patterns.clone(),
            })
        });
        let mut names = Vec::new();
        for (terms, scope) in [(&patterns, pattern_scope), (&exact_names, None)] {
            if !terms.is_empty() {
                let catalog = self.catalog.with_scope(scope).with_tenant(tenant);
                // No shard would reveal that a cached name is outdated, since its index need not be searched.
                let indexes = catalog.fetch_expression(&terms.join(","), options).await?;
                names.extend(indexes.iter().map(|index| index.metadata.name.clone()));
            }
        }
        names.retain(|name| !patterns.iter().any(|pattern| matches_wildcard(pattern, name)));
        names.sort_unstable();
        Ok(names)
    }
}
