//! Sends the look-ups of a large search tier through a few searchers, which batch them. The request rate at shard 0
//! then has a bound that depends on neither the search rate nor the number of searchers.
//!
//! Invariant: a relay answers only from a batch that it sent to shard 0 after the request arrived. So its answer
//! reflects every change that was acknowledged before the request, whichever node acts as a relay.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, Role};
use dunlin_core::{ErrorKind, HashMap, Result};
use futures::FutureExt;
use futures::future::{select_ok, try_join_all};

use super::cache::Resolution;
use super::lookups::Lane;
use super::{CatalogClient, READ_TIMEOUT};
use crate::messages::{
    FoundIndex, Lookup, LookupRequest, LookupResponse, LookupResult, RelayedLookupRequest,
};
use crate::records::{SchemaKey, split_metadata};

/// Up to this many searchers call shard 0 directly, which saves a hop and the wait for a batch.
const MAX_UNRELAYED_SEARCHER_COUNT: usize = 192;
const RELAY_COUNT: usize = 8;
/// The minimum time between two batches of one relay.
pub(super) const RELAY_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// When a node's first and second relay are called.
const RELAY_CALL_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(60)];
/// After this long, shard 0 is called too. A short delay would multiply its load whenever it is slow.
const DIRECT_CALL_DELAY: Duration = Duration::from_secs(2);

impl CatalogClient {
    /// This node's relays, in order of preference. An indexer has none, so that writes never wait for a searcher.
    pub(super) fn choose_relays(&self) -> Vec<Arc<Member>> {
        let (peers, node_id) = (self.get_peers(), self.0.membership.get_node_id());
        let role = self.0.membership.get_state().get_member(node_id).map(|member| member.role);
        if peers.searcher_count <= MAX_UNRELAYED_SEARCHER_COUNT || role == Some(Role::Indexer) {
            return Vec::new();
        }
        let mut relays: Vec<_> = peers.members.iter().take(RELAY_COUNT).cloned().collect();
        relays
            .sort_by_key(|relay| xxhash_rust::xxh3::xxh3_64_with_seed(&node_id.0.to_le_bytes(), relay.id.0));
        relays
    }

    /// Returns the first answer of a relay or of shard 0.
    pub(super) async fn call_through_relays(&self, request: LookupRequest) -> Result<LookupResponse> {
        let relays = self.choose_relays();
        if relays.is_empty() {
            return self.call_catalog(&request).await;
        }
        let (request, environment) = (&RelayedLookupRequest(request), &self.0.environment);
        let relay_calls = relays.into_iter().zip(RELAY_CALL_DELAYS).map(|(relay, delay)| {
            async move {
                if !delay.is_zero() {
                    environment.sleep(delay).await;
                }
                self.0.membership.get_rpc_client().call(&relay.rpc_address, request, READ_TIMEOUT).await
            }
            .boxed()
        });
        let direct_call = async {
            environment.sleep(DIRECT_CALL_DELAY).await;
            self.call_catalog(&request.0).await
        };
        let calls = select_ok(relay_calls.chain([direct_call.boxed()]));
        Ok(calls.await?.0)
    }

    /// Fails as a whole if shard 0 did not answer, so that the caller uses another route.
    pub(super) async fn relay_lookups(
        &self,
        LookupRequest(lookups): LookupRequest,
    ) -> Result<LookupResponse> {
        let (lookups, known_tags): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
        let run_lookup = |lookup: Lookup| async move {
            // A write to an index that is being deleted is `Unavailable` by itself, and its caller repeats it.
            let is_write = matches!(lookup, Lookup::WriteTarget(_));
            match self.run_lookup_in_lane(Lane::Relay, lookup).await {
                Err(error)
                    if error.kind == ErrorKind::Overloaded
                        || error.kind == ErrorKind::Unavailable && !is_write =>
                {
                    Err(error)
                }
                resolution => Ok(resolution),
            }
        };
        let resolutions = try_join_all(lookups.into_iter().map(run_lookup)).await?;
        let (mut response, mut schema_keys) = (LookupResponse::default(), HashMap::default());
        for (resolution, known_tag) in resolutions.into_iter().zip(known_tags) {
            let Resolution { tag, indexes, data_stream_flags, .. } = match resolution {
                Ok(resolution) => resolution,
                Err(error) => {
                    response.results.push(Err(error));
                    continue;
                }
            };
            let found_indexes = indexes.iter().zip(&*data_stream_flags).map(|(index, is_data_stream)| {
                // A key only has to identify a mapping within this response.
                let (mapping, next_key) = (&index.metadata.mapping, SchemaKey(schema_keys.len() as u128));
                let key = *schema_keys.entry(Arc::as_ptr(mapping).addr()).or_insert(next_key);
                response.mappings.insert(key, mapping.clone());
                let (identity, version) = split_metadata(&index.metadata, *is_data_stream, key);
                FoundIndex { identity, version, alias_filters: index.alias_filters.clone() }
            });
            let is_changed = known_tag.is_none_or(|known_tag| known_tag.digest != tag.digest);
            let indexes = is_changed.then(|| found_indexes.collect());
            response.results.push(Ok(LookupResult { tag, indexes }));
        }
        Ok(response)
    }
}
