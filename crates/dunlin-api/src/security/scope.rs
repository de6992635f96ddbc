//! Restricts an index expression to the names that the caller may use.
//!
//! Invariants: date math is evaluated once, before authorization. An exact name is authorized here, without the catalog,
//! so a 403 does not reveal whether it exists. Anything else goes to the catalog unchanged, with the key's patterns.

use std::sync::Arc;

use dunlin_catalog::{IndexDescription, NameScope, ResolveOptions};
use dunlin_core::Result;

use super::Privileges;
use crate::index_names::{evaluate_expression, evaluate_name};
use crate::transport::Request;
use crate::transport::request::read_resolve_options;

/// What the catalog needs to resolve an expression for the caller.
pub(crate) struct AuthorizedExpression {
    /// Its date math has been evaluated, and must not be evaluated again.
    pub text: String,
    pub options: ResolveOptions,
    /// `None` if the caller may use every name that `text` can match.
    pub scope: Option<Arc<NameScope>>,
}

/// Whether a term of an expression is neither a wildcard nor an exclusion.
pub(crate) fn is_exact_name(term: &str) -> bool {
    term != "_all" && !term.contains('*') && !term.starts_with('-')
}

impl Request<'_> {
    /// Evaluates date math in one index, alias or data stream name, and checks the endpoint's privileges on it.
    pub fn authorize_name(&self, name: &str) -> Result<String> {
        let name = evaluate_name(name, self.get_wall_time())?;
        self.principal.check_privileges(&name, self.privileges)?;
        Ok(name.into_owned())
    }

    /// `expression` is the client's text. With `ignore_unavailable`, a forbidden name is skipped as a missing one is.
    pub fn authorize_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<AuthorizedExpression> {
        let text = evaluate_expression(expression, self.get_wall_time())?.into_owned();
        let mut needs_scope = false;
        for term in text.split(',') {
            match is_exact_name(term).then(|| self.principal.check_privileges(term, self.privileges)) {
                Some(Ok(())) => {}
                Some(Err(error)) if !options.ignore_unavailable => return Err(error),
                _ => needs_scope = true,
            }
        }
        Ok(AuthorizedExpression { text, options, scope: needs_scope.then(|| self.create_scope()).flatten() })
    }

    pub fn authorize_path_expression(&self) -> Result<AuthorizedExpression> {
        self.authorize_expression(self.get_expression(), read_resolve_options(self.parameters)?)
    }

    /// `None` for a cluster administrator.
    pub fn create_scope(&self) -> Option<Arc<NameScope>> {
        let list_patterns =
            |privileges| self.principal.list_patterns(privileges).map(str::to_owned).collect();
        (!self.principal.is_cluster_admin()).then(|| {
            let [first, second] = self.privileges.split_requirements();
            let is_combined =
                !self.principal.list_patterns(first).eq(self.principal.list_patterns(self.privileges));
            Arc::new(NameScope {
                granted_patterns: list_patterns(first),
                required_patterns: is_combined.then(|| list_patterns(second)),
                // So that a deletion honours the exclusion of an alias that the caller can list but not change.
                visible_patterns: list_patterns(Privileges::ANY),
            })
        })
    }

    /// Each description holds only the aliases that the caller may know of.
    pub async fn describe_expression(
        &self,
        expression: &AuthorizedExpression,
    ) -> Result<Vec<IndexDescription>> {
        let catalog = self.get_catalog()?.with_scope(expression.scope.clone());
        let mut indexes = catalog.describe_indexes(&expression.text, expression.options).await?;
        for index in &mut indexes {
            index.aliases.retain(|alias, _| self.principal.has_privileges(alias, self.privileges));
        }
        Ok(indexes)
    }

    /// The indexes of the path's expression.
    pub async fn describe_indexes(&self) -> Result<Vec<IndexDescription>> {
        self.describe_expression(&self.authorize_path_expression()?).await
    }
}
