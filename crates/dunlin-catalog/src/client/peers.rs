//! Resolves an uncached index name through a searcher's cache, so that shard 0 answers once per name and not once
//! per name and node.
//!
//! Invariant: a peer's entry may be as stale as any cached one. An index that this node has found outdated is
//! never accepted from a peer again.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member, Role, RpcServer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CatalogClient, READ_TIMEOUT};
use crate::messages::CachedIndexRequest;

/// The oldest searchers have warm caches, and stay when the tier shrinks.
const MAX_PEER_COUNT: usize = 128;
/// Shard 0 can answer up to this many searchers itself.
const MAX_DIRECT_SEARCHER_COUNT: usize = 32;
/// After this long, shard 0 is asked instead.
const PEER_TIMEOUT: Duration = Duration::from_millis(25);

fn choose_peer<'a>(cluster: &'a ClusterState, name: &str) -> Option<&'a Arc<Member>> {
    let mut members: Vec<_> = cluster.list_members(Role::Searcher).collect();
    if members.len() <= MAX_DIRECT_SEARCHER_COUNT {
        return None;
    }
    members.retain(|member| member.is_ready() && !member.is_ejected);
    if members.len() > MAX_PEER_COUNT {
        members.select_nth_unstable_by_key(MAX_PEER_COUNT, |member| member.join_number);
    }
    members
        .into_iter()
        .take(MAX_PEER_COUNT)
        .max_by_key(|member| xxh3_64_with_seed(name.as_bytes(), member.id.0))
}

impl CatalogClient {
    /// Lets other nodes read this client's cache. Every searcher calls it once.
    pub fn serve_peers(&self, server: &RpcServer) {
        // The client's membership holds the server.
        let state = Arc::downgrade(&self.0);
        server.register_handler(move |CachedIndexRequest(name)| {
            let client = state.upgrade().map(|state| Self(state, None));
            async move {
                let Some(client) = client else { return Ok(None) };
                if client.get_cached_index(&name).is_none() {
                    client.run_with_timeout(READ_TIMEOUT, client.fetch_index(&name)).await?;
                }
                Ok(client.get_cached_index(&name).map(|target| (target.metadata, target.is_data_stream)))
            }
        });
    }

    /// Caches the index `name` if its peer supplies it in time.
    pub(super) async fn fetch_from_peer(&self, name: &str) -> Option<()> {
        let membership = &self.0.membership;
        let peer = choose_peer(&membership.get_state(), name)?.clone();
        if peer.id == membership.get_node_id() {
            return None;
        }
        let request = CachedIndexRequest(name.to_owned());
        let call = membership.get_rpc_client().call(&peer.rpc_address, &request, PEER_TIMEOUT);
        let (metadata, is_data_stream) = call.await.ok()??;
        self.0.cache.lock().insert_peer_index(metadata, is_data_stream);
        Some(())
    }
}
