//! Custom routing, which Dunlin lacks. It selects one of an index's shards, so with one shard it changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{ResolveOptions, TemplateKind, select_templates};
use dunlin_core::{Error, Result, format_error};
use futures::{StreamExt, stream};

use crate::transport::Request;

/// Each check of a write waits for the store.
const CONCURRENT_CHECK_COUNT: usize = 256;

fn check_shard_count(expression: &str, shard_count: Option<u16>) -> Result<()> {
    match shard_count > Some(1) {
        true => Err(format_error!(
            Unsupported,
            "[routing] is not supported for [{expression}], whose [number_of_shards] is above 1"
        )),
        false => Ok(()),
    }
}

impl Request<'_> {
    /// For a request with `routing`: fails if an index of `expression` has a `number_of_shards` above 1.
    /// A name without an index is checked against its templates, because a write would create it.
    pub async fn check_routing(&self, expression: &str) -> Result<()> {
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let indexes =
            Box::pin(self.describe_expression(&self.authorize_expression(expression, options)?)).await?;
        let shard_count = match indexes.iter().map(|index| index.settings.home_shard_count).max() {
            Some(shard_count) => shard_count,
            None => Box::pin(self.find_template_shard_count(expression)).await?,
        };
        check_shard_count(expression, shard_count)
    }

    /// The same for a search, which may resolve `expression` in a catalog that was confirmed up to `max_age` ago.
    pub async fn check_stale_routing(&self, expression: &str, max_age: Duration) -> Result<()> {
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let authorized = self.authorize_expression(expression, options)?;
        let catalog = self.get_catalog()?.with_scope(authorized.scope).with_stale_reads(max_age);
        let indexes = catalog.resolve_expression(&authorized.text, authorized.options).await?;
        check_shard_count(expression, indexes.iter().map(|index| index.metadata.home_shard_count).max())
    }

    async fn find_template_shard_count(&self, expression: &str) -> Result<Option<u16>> {
        let Some(name) = self.authorize_name(expression).ok().filter(|name| !name.contains(['*', ',']))
        else {
            return Ok(None);
        };
        let mut templates = Vec::new();
        for kind in [TemplateKind::Composable, TemplateKind::Component, TemplateKind::Legacy] {
            templates.extend(self.get_catalog()?.list_templates(kind, "*").await?.into_iter().map(Arc::new));
        }
        let selected = select_templates(templates.iter(), &name);
        Ok(selected.iter().rev().find_map(|template| template.definition.settings.home_shard_count))
    }

    /// The permanent errors of [`Self::check_routing`], by name.
    pub async fn list_routing_refusals(&self, names: BTreeSet<String>) -> Result<BTreeMap<String, Error>> {
        let mut refusals = BTreeMap::new();
        let check_name = |name: String| async move { (self.check_routing(&name).await, name) };
        let mut checks = stream::iter(names).map(check_name).buffered(CONCURRENT_CHECK_COUNT);
        while let Some((result, name)) = checks.next().await {
            match result {
                Err(error) if error.kind.is_transient() => return Err(error),
                result => refusals.extend(result.err().map(|error| (name, error))),
            }
        }
        Ok(refusals)
    }
}
