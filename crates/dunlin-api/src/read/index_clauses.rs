//! Resolves the aliases that the clauses of a query on `_index` name.

use dunlin_catalog::{ResolveOptions, validate_index_name};
use dunlin_core::{Result, matches_wildcard};
use dunlin_query::SearchRequest;

use crate::transport::Request;

/// Whether `value` can match the name of an alias. Any other value could be syntax in an index expression.
fn may_select_alias(value: &str) -> bool {
    // An alias's name may have capital letters, and otherwise follows the rules of an index's.
    value != "*" && validate_index_name(&value.replace('*', "x").to_lowercase()).is_ok()
}

impl Request<'_> {
    /// Sets `aliased_indexes`, unless `search` has them already.
    pub async fn resolve_index_clauses(&self, search: &mut SearchRequest) -> Result<()> {
        if search.aliased_indexes.is_some() {
            return Ok(());
        }
        let mut aliased_indexes = Vec::new();
        for values in search.list_index_clauses() {
            let names = Box::pin(self.list_aliased_indexes(&values)).await?;
            aliased_indexes.push((values, names));
        }
        search.aliased_indexes = Some(aliased_indexes);
        Ok(())
    }

    /// Includes every index that one of `values` reaches only through an alias.
    async fn list_aliased_indexes(&self, values: &[String]) -> Result<Vec<String>> {
        let terms = values.iter().map(String::as_str).filter(|value| may_select_alias(value));
        let (patterns, exact_names): (Vec<_>, Vec<_>) = terms.partition(|term| term.contains('*'));
        let options =
            ResolveOptions { ignore_unavailable: true, expand_hidden: true, ..ResolveOptions::default() };
        let mut names = Vec::new();
        // A pattern scans only the caller's names. An exact name excludes its indexes whoever may read the alias.
        for (terms, scope) in [(&patterns, self.create_scope()), (&exact_names, None)] {
            if !terms.is_empty() {
                let catalog = self.get_catalog()?.with_scope(scope);
                // No shard would reveal that a cached name is outdated, since its index need not be searched.
                let indexes = catalog.fetch_expression(&terms.join(","), options).await?;
                names.extend(indexes.iter().map(|index| index.metadata.name.clone()));
            }
        }
        names.retain(|name| !patterns.iter().any(|pattern| matches_wildcard(pattern, name)));
        Ok(names)
    }
}
