//! Detects that this node reaches neither the store nor most of its peers. No leader can tell it so.
//!
//! Invariant: a node with a current leader sends no probe, and a store outage alone isolates nobody.

use std::sync::Arc;
use std::time::Duration;

use dunlin_store::Store;
use futures::future::join_all;

use super::Link;
use crate::{ClusterState, Role};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between rounds of probes, and the timeout of the store's answer.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBED_PEER_COUNT: usize = 9;

impl Link {
    pub(super) async fn detect_isolation(self: Arc<Self>, store: Store) {
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            if self.has_current_leader() {
                self.local.lock().is_isolated = false;
                continue;
            }
            let store_probe = store.probe_store(store.get_record_store_index());
            let is_isolated = self.has_lost_most_peers().await
                && self.environment.run_with_timeout(PROBE_INTERVAL, store_probe).await != Some(true)
                && !self.has_current_leader();
            self.local.lock().is_isolated = is_isolated;
            self.environment.sleep(PROBE_INTERVAL).await;
        }
    }

    /// A leader that is isolated together with this node answers, but has neither the store nor every indexer.
    fn has_current_leader(&self) -> bool {
        let local = self.local.lock();
        local.is_assignment_current && !local.is_leader_silent(self.environment.get_monotonic_time())
    }

    async fn has_lost_most_peers(&self) -> bool {
        let addresses: Vec<_> = {
            let state = self.state.read();
            let peers = state
                .members
                .values()
                .filter(|member| member.role != Role::Coordinator && member.id != self.node_id);
            ClusterState::sample_zones(peers, PROBED_PEER_COUNT)
                .iter()
                .map(|peer| peer.rpc_address.clone())
                .collect()
        };
        let probes = addresses.iter().map(|address| {
            self.environment.run_with_timeout(PROBE_INTERVAL / 2, self.client.probe_address(address))
        });
        2 * join_all(probes).await.into_iter().filter(|result| *result != Some(true)).count()
            > addresses.len()
    }
}
