//! Resolves an uncached index name through a searcher's cache, so that shard 0 answers once per name and not once
//! per name and node.
//!
//! Invariant: a peer's entry may be as stale as any cached one. An index that this node has found outdated is
//! never accepted from a peer again.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member, Role, RpcServer};
use dunlin_core::format_error;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::relays::RELAY_BATCH_INTERVAL;
use super::{CatalogClient, READ_TIMEOUT};
use crate::messages::{self, CachedIndexRequest, RelayedLookupRequest};

/// The oldest searchers have warm caches, and stay when the tier shrinks.
const MAX_PEER_COUNT: usize = 128;
/// Shard 0 can answer up to this many searchers itself.
const MAX_DIRECT_SEARCHER_COUNT: usize = 32;
/// After this long, shard 0 is asked instead.
const PEER_TIMEOUT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct PeerList {
    topology_version: u64,
    pub searcher_count: usize,
    /// The oldest searchers that take work, in the order in which they joined.
    pub members: Vec<Arc<Member>>,
}

impl PeerList {
    fn new(cluster: &ClusterState) -> Self {
        let mut members: Vec<_> = cluster.list_members(Role::Searcher).collect();
        let searcher_count = members.len();
        members.retain(|member| member.can_take_work());
        members.sort_by_cached_key(|member| member.join_number);
        let members = members.into_iter().take(MAX_PEER_COUNT).cloned().collect();
        Self { topology_version: cluster.topology_version, searcher_count, members }
    }

    fn choose_peer(&self, name: &str) -> Option<&Arc<Member>> {
        if self.searcher_count <= MAX_DIRECT_SEARCHER_COUNT {
            return None;
        }
        self.members.iter().max_by_key(|member| xxh3_64_with_seed(name.as_bytes(), member.id.0))
    }
}

impl CatalogClient {
    pub(super) fn get_peers(&self) -> Arc<PeerList> {
        let (cluster, mut peers) = (self.0.membership.get_state(), self.0.peers.lock());
        if peers.topology_version != cluster.topology_version {
            *peers = Arc::new(PeerList::new(&cluster));
        }
        peers.clone()
    }

    fn register_forwarding_handlers<R: dunlin_protocol::Rpc>(&self, server: &RpcServer) {
        self.0.membership.register_forwarding_handler::<R>(server);
        self.0.membership.register_forwarding_handler::<messages::ConfirmedRead<R>>(server);
    }

    /// Lets other nodes read this client's cache and use it as a relay. Every searcher calls it once.
    pub fn serve_peers(&self, server: &RpcServer) {
        self.register_forwarding_handlers::<messages::LookupRequest>(server);
        self.register_forwarding_handlers::<messages::ExclusiveLookupRequest>(server);
        self.register_forwarding_handlers::<messages::DescribeRequest>(server);
        self.register_forwarding_handlers::<messages::ListTemplatesRequest>(server);
        self.register_forwarding_handlers::<messages::ListPoliciesRequest>(server);
        self.register_forwarding_handlers::<messages::ReadResourcesRequest>(server);
        self.register_forwarding_handlers::<messages::ListNamespacesRequest>(server);
        let membership = &self.0.membership;
        membership
            .register_forwarding_handler::<messages::StaleRead<messages::ExclusiveLookupRequest>>(server);
        membership.register_forwarding_handler::<messages::StaleRead<messages::ReadResourcesRequest>>(server);
        membership.register_forwarding_handler::<messages::CreationRequest>(server);
        // The client's membership holds the server.
        let state = Arc::downgrade(&self.0);
        server.register_handler(move |CachedIndexRequest(name)| {
            let client = state.upgrade().map(|state| Self(state, Default::default()));
            async move {
                let Some(client) = client else { return Ok(None) };
                if client.get_cached_index(&name).is_none() {
                    client.run_with_timeout(READ_TIMEOUT, client.fetch_index(&name)).await?;
                }
                Ok(client.get_cached_index(&name).map(|target| (target.metadata, target.is_data_stream)))
            }
        });
        let state = Arc::downgrade(&self.0);
        server.register_handler(move |RelayedLookupRequest(request)| {
            let client = state.upgrade().map(|state| Self(state, Default::default()));
            async move {
                client
                    .ok_or_else(|| format_error!(Unavailable, "the relay is shutting down"))?
                    .relay_lookups(request)
                    .await
            }
        });
    }

    /// Caches the index `name` if its peer supplies it in time.
    pub(super) async fn fetch_from_peer(&self, name: &str) -> Option<()> {
        let membership = &self.0.membership;
        let peer = self.get_peers().choose_peer(name)?.clone();
        if peer.id == membership.get_node_id() {
            return None;
        }
        let request = CachedIndexRequest(name.to_owned());
        // A peer that lacks the name waits for a relay's batch.
        let timeout = PEER_TIMEOUT
            + if self.choose_relays().is_empty() { Duration::ZERO } else { RELAY_BATCH_INTERVAL };
        let call = membership.get_rpc_client().call(&peer.rpc_address, &request, timeout);
        let (metadata, is_data_stream) = call.await.ok()??;
        self.0.cache.lock().insert_peer_index(metadata, is_data_stream);
        Some(())
    }
}
