//! Measures the segment bytes of sets of indexes. Each owner is asked once, and only for the indexes on its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{CatalogClient, ResolveOptions, ResolvedIndex};
use dunlin_cluster::Membership;
use dunlin_core::{Environment, ErrorKind, HashMap, HashSet, IndexUuid, Result, ShardId};
use dunlin_protocol::ShardStatusRequest;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// About 1 ms of work.
const MAX_INLINE_INDEX_COUNT: usize = 2_000;
const MAX_CONCURRENT_LOOKUPS: usize = 256;
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Look-ups that fail with `Overloaded` are retried until none has been answered for this long.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Includes hidden indexes. An empty `expression` selects nothing.
pub(crate) async fn resolve_indexes(
    catalog: &CatalogClient,
    expression: &str,
) -> Result<Arc<[ResolvedIndex]>> {
    if expression.is_empty() {
        return Ok(Arc::default());
    }
    let options =
        ResolveOptions { ignore_unavailable: true, expand_hidden: true, ..ResolveOptions::default() };
    catalog.fetch_expression(expression, options).await
}

/// One sum for each of `expressions`, or `None` if the catalog or the owner of one of its shards did not answer.
/// The expressions are looked up in order, and those that are unresolved after `lookup_timeout` get `None` too.
pub async fn measure_stored_bytes(
    environment: &Environment,
    membership: &Membership,
    catalog: &CatalogClient,
    expressions: &[String],
    lookup_timeout: Option<Duration>,
) -> Vec<Option<u64>> {
    let mut resolutions = BTreeMap::new();
    let mut seen_expressions = HashSet::default();
    let mut pending_expressions =
        Vec::from_iter(expressions.iter().filter(|expression| seen_expressions.insert(*expression)));
    let lookups = async {
        let mut response_time = environment.get_monotonic_time();
        while !pending_expressions.is_empty() {
            let (mut results, mut has_response) = (FuturesUnordered::new(), false);
            for expression in
                pending_expressions.drain(..pending_expressions.len().min(MAX_CONCURRENT_LOOKUPS))
            {
                results.push(async move { (expression, resolve_indexes(catalog, expression).await) });
            }
            let mut is_overloaded = false;
            while let Some((expression, result)) = results.next().await {
                has_response |= !result.as_ref().is_err_and(|error| error.kind.is_transient());
                if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded) {
                    is_overloaded = true;
                    pending_expressions.push(expression);
                }
                resolutions.extend(result.map(|indexes| (expression, indexes)));
            }
            let now = environment.get_monotonic_time();
            if has_response {
                response_time = now;
            } else if is_overloaded && now - response_time < OVERLOAD_TIMEOUT {
                environment.sleep(OVERLOAD_RETRY_DELAY).await;
            } else {
                break;
            }
        }
    };
    match lookup_timeout {
        Some(timeout) => environment.run_with_timeout(timeout, lookups).await.unwrap_or_default(),
        None => lookups.await,
    }
    let (state, mut indexes_by_owner) = (membership.get_state(), BTreeMap::new());
    let is_long = resolutions.values().map(|indexes| indexes.len()).sum::<usize>() > MAX_INLINE_INDEX_COUNT;
    environment.run_blocking(is_long, || {
        for index in resolutions.values().flat_map(|indexes| indexes.iter()) {
            for owner in index.metadata.shards.iter().filter_map(|&shard| state.get_shard_owner(shard)) {
                indexes_by_owner
                    .entry(owner.id)
                    .or_insert((owner, BTreeSet::new()))
                    .1
                    .insert(index.metadata.uuid);
            }
        }
    });
    let mut calls = Vec::new();
    for (owner, indexes) in indexes_by_owner.into_values() {
        let request = ShardStatusRequest { indexes: Vec::from_iter(indexes) };
        let shards: Vec<_> = state.list_assigned_shards(owner.id).collect();
        calls.push(async move {
            let response =
                membership.get_rpc_client().call(&owner.rpc_address, &request, STATUS_TIMEOUT).await;
            // The request lacks the indexes of a shard that the node serves but is no longer assigned.
            Vec::from_iter(response.into_iter().flatten().filter(|status| shards.contains(&status.shard)))
        });
    }
    let responses = join_all(calls).await;
    environment.run_blocking(is_long, || {
        let mut shard_sizes = HashMap::<ShardId, HashMap<IndexUuid, u64>>::default();
        for status in responses.into_iter().flatten() {
            let sizes = status.indexes.iter().map(|(index, statistics)| (*index, statistics.stored_bytes));
            shard_sizes.insert(status.shard, sizes.collect());
        }
        let measure_index = |index: &ResolvedIndex| -> Option<u64> {
            let get_size =
                |shard| Some(shard_sizes.get(shard)?.get(&index.metadata.uuid).copied().unwrap_or(0));
            index.metadata.shards.iter().map(get_size).sum()
        };
        let sums: BTreeMap<_, Option<u64>> = resolutions
            .iter()
            .map(|(&expression, indexes)| (expression, indexes.iter().map(measure_index).sum()))
            .collect();
        expressions.iter().map(|expression| *sums.get(expression)?).collect()
    })
}
