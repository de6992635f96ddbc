//! Custom routing, which Dunlin lacks. It selects one of an index's shards, so with one shard it changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use dunlin_catalog::ResolveOptions;
use dunlin_core::{Error, Result, format_error};

use crate::transport::Request;

impl Request<'_> {
    /// For a request with `routing`: fails if an index of `expression` has a `number_of_shards` above 1.
    pub async fn check_routing(&self, expression: &str) -> Result<()> {
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let indexes = Box::pin(self.describe_expression(expression, options)).await?;
        match indexes.iter().any(|index| index.settings.home_shard_count > Some(1)) {
            true => Err(format_error!(
                Unsupported,
                "[routing] is not supported for [{expression}], whose [number_of_shards] is above 1"
            )),
            false => Ok(()),
        }
    }

    /// The permanent errors of [`Self::check_routing`], by name.
    pub async fn list_routing_refusals(&self, names: BTreeSet<String>) -> Result<BTreeMap<String, Error>> {
        let mut refusals = BTreeMap::new();
        for name in names {
            match self.check_routing(&name).await {
                Err(error) if error.kind.is_transient() => return Err(error),
                result => refusals.extend(result.err().map(|error| (name, error))),
            }
        }
        Ok(refusals)
    }
}
