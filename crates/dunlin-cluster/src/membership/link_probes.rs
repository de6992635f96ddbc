//! Finds the indexers to which this node cannot connect. Its heartbeats report them to the leader.
//!
//! Invariants: a healthy cluster sends no probe. A failed link is probed until it works or its indexer leaves, even if
//! no request needs it, so moving work off a link does not make it look repaired. A probe opens connections of its
//! own, so queued requests cannot fail it. Nor does it fail while responses arrive, as on a saturated link.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::NodeId;
use futures::future::join_all;

use super::{Link, Membership};
use crate::messages::{LOSSLESS_PROBE_TIMEOUT, PROBE_TIMEOUT, ProbeRequest};
use crate::{Address, ClusterState, Member, Role, RpcClient, RpcServer};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the probes of one round, and so the size of a heartbeat.
const MAX_TARGET_COUNT: usize = 32;
/// This many members of each role also probe an indexer that another node has reported. Their results show which end
/// of the link is faulty.
pub(crate) const OBSERVER_COUNT: usize = 8;

impl Membership {
    /// Whether this node's last probe of `indexer` failed.
    pub(crate) fn is_indexer_unreachable(&self, indexer: NodeId) -> bool {
        self.link.local.lock().unreachable_indexers.contains(&indexer)
    }

    /// For an RPC handler. A clone of the membership in it would be a reference cycle, and heartbeat forever.
    pub(crate) fn create_member_lookup(&self) -> impl Fn(NodeId) -> Option<(RpcClient, Arc<Member>)> + use<> {
        let link = Arc::downgrade(&self.link);
        move |node| {
            let link = link.upgrade()?;
            let member = link.state.read().get_member(node)?.clone();
            Some((link.client.clone(), member))
        }
    }
}

impl Link {
    pub(super) fn register_probe_handler(self: Arc<Self>, server: &RpcServer) {
        server.register_handler(move |ProbeRequest { addresses, detects_loss }| {
            let link = self.clone();
            async move {
                Ok(join_all(addresses.iter().map(|address| link.can_connect(address, detects_loss))).await)
            }
        });
    }

    async fn can_connect(&self, address: &Address, detects_loss: bool) -> bool {
        let (connection_count, timeout) =
            if detects_loss { (2, LOSSLESS_PROBE_TIMEOUT) } else { (1, PROBE_TIMEOUT) };
        let probes = join_all((0..connection_count).map(|_| self.client.probe_address(address)));
        self.environment
            .run_with_timeout(timeout, probes)
            .await
            .is_some_and(|results| !results.contains(&false))
    }

    fn is_observer(&self, state: &ClusterState) -> bool {
        state.list_members(self.role).take(OBSERVER_COUNT).any(|member| member.id == self.node_id)
    }

    fn list_probe_targets(&self) -> Vec<Arc<Member>> {
        let (state, failed_addresses) = (self.state.read().clone(), self.client.take_failed_addresses());
        let unreachable_indexers = self.local.lock().unreachable_indexers.clone();
        let is_target = |member: &&Arc<Member>| {
            member.id != self.node_id
                && (unreachable_indexers.contains(&member.id)
                    || failed_addresses.contains(&member.rpc_address)
                    || member.is_reported_unreachable && self.is_observer(&state))
        };
        state.list_members(Role::Indexer).filter(is_target).take(MAX_TARGET_COUNT).cloned().collect()
    }

    pub(super) async fn probe_failed_links(self: Arc<Self>) {
        loop {
            self.environment.sleep(PROBE_INTERVAL).await;
            let targets = self.list_probe_targets();
            let probes = targets.iter().map(async |member| {
                let (address, start_time) = (&member.rpc_address, self.environment.get_monotonic_time());
                let is_reachable = self.client.probe_address_redundantly(address).await
                    || self.client.has_received_after(address, start_time);
                let indexers = &mut self.local.lock().unreachable_indexers;
                indexers.retain(|id| *id != member.id);
                indexers.extend((!is_reachable).then_some(member.id));
            });
            self.local.lock().unreachable_indexers.retain(|id| targets.iter().any(|member| member.id == *id));
            join_all(probes).await;
        }
    }
}
