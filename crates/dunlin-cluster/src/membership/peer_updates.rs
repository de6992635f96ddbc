//! Gets the leader's updates from other members while the leader does not answer this node.
//!
//! A node whose link to the leader has failed is removed, but clients still reach it. Without updates it would send
//! their requests to former owners for as long as the link is down. If no peer has updates either, although a leader
//! with indexers renews its record, the node is on the wrong side of a partition, and is not ready. Nor is it
//! while it cannot connect to an owner, since no leader judges its links.
//!
//! Invariant: it applies only updates of the term that this node follows.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, format_error};
use futures::future::join_all;

use super::{Link, LocalState, RESPONSE_TIMEOUT};
use crate::leader_record::{LeaderRecord, RecordVersion};
use crate::messages::ListUpdatesRequest;
use crate::{Address, Role, RpcServer};

/// Peers are asked once no heartbeat has been answered for this long. Requests wait 8 s for an owner.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node is partitioned once neither the leader nor a peer that reaches it has answered for this long.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(6);
/// The leader replaces a failed owner in fewer polls than this.
const MAX_UNREACHABLE_OWNER_POLL_COUNT: u32 = 4;
/// A leader is running if its record changed within this time before the last read.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

/// What the reads of the leader record show of a leader that does not answer.
#[derive(Default)]
pub(super) struct RecordObservation {
    version: Option<RecordVersion>,
    change_time: MonotonicTime,
    /// Since when every read has shown a running leader with indexers.
    activity_start_time: Option<MonotonicTime>,
    read_time: MonotonicTime,
    /// A coordinator of a newer release wrote the record, so this node can follow no leader again.
    pub has_newer_format: bool,
}

impl RecordObservation {
    pub fn record_read(&mut self, record: &LeaderRecord, now: MonotonicTime) {
        if self.version.replace(record.get_version()) != self.version {
            self.change_time = now;
        }
        let is_active = now - self.change_time < RENEWAL_TIMEOUT
            && record.connectivity.as_ref().is_none_or(|leader| leader.score.indexer_count > 0);
        self.activity_start_time = is_active.then(|| self.activity_start_time.unwrap_or(now));
        (self.read_time, self.has_newer_format) = (now, false);
    }
}

impl LocalState {
    pub(super) fn is_leader_silent(&self, now: MonotonicTime) -> bool {
        self.response_time.is_none_or(|time| now - time >= LEADER_TIMEOUT)
    }

    pub(super) fn is_partitioned(&self) -> bool {
        let RecordObservation { activity_start_time, read_time, has_newer_format, .. } =
            self.record_observation;
        let contact_time = self.peer_response_time.unwrap_or_default();
        has_newer_format
            || self.is_isolated
            || self.unreachable_owner_poll_count >= MAX_UNREACHABLE_OWNER_POLL_COUNT
            || activity_start_time.is_some_and(|time| read_time - time.max(contact_time) >= PARTITION_TIMEOUT)
    }
}

impl Link {
    pub(super) fn register_update_handler(self: Arc<Self>, server: &RpcServer) {
        server.register_handler(move |ListUpdatesRequest { known_stamp, term }| {
            let mut local = self.local.lock();
            // A peer that lost the leader together with the caller may have had a slightly later response.
            let is_leader_silent =
                local.is_leader_silent(self.environment.get_monotonic_time() + POLL_INTERVAL);
            let log = &mut local.log;
            std::future::ready(match log.get_stamp() {
                _ if is_leader_silent => {
                    Err(format_error!(Unavailable, "no leader answers {}", self.node_id))
                }
                stamp if stamp.term == term && stamp > known_stamp => {
                    log.list_updates(known_stamp, &self.state.read())
                }
                _ => Ok(Vec::new()),
            })
        });
    }

    /// A random other member of each role, except the unreachable indexers.
    fn choose_peers(&self, leader: &Address) -> Vec<Address> {
        let unreachable_indexers = self.local.lock().unreachable_indexers.clone();
        let state = self.state.read();
        let choose_peer = |role| {
            let members =
                state.list_members(role).filter(|member| !unreachable_indexers.contains(&member.id));
            let addresses = members.map(|member| &member.rpc_address);
            let peers: Vec<_> = addresses
                .filter(|address| ![leader, self.client.get_local_address()].contains(address))
                .collect();
            let index = (self.environment.generate_random_u64() as usize).checked_rem(peers.len())?;
            Some(peers[index].clone())
        };
        [Role::Coordinator, Role::Indexer, Role::Searcher].into_iter().filter_map(choose_peer).collect()
    }

    pub(super) async fn fetch_peer_updates(self: Arc<Self>) {
        let mut poll_time = self.environment.get_monotonic_time();
        loop {
            self.environment.sleep_until(poll_time + POLL_INTERVAL).await;
            let now = self.environment.get_monotonic_time();
            poll_time = now;
            let is_silent = self.local.lock().is_leader_silent(now);
            let state = self.state.read().clone();
            let is_owner = |id: &_| state.shard_owners.contains(&Some(*id));
            let has_unreachable_owner = self.local.lock().unreachable_indexers.iter().any(is_owner);
            drop(state);
            if !(is_silent && has_unreachable_owner) {
                self.local.lock().unreachable_owner_poll_count = 0;
            }
            let Some(leader) = self.get_leader().filter(|_| is_silent) else { continue };
            let known_stamp = self.local.lock().log.get_stamp();
            let request = ListUpdatesRequest { known_stamp, term: leader.term };
            let fetch_updates = async |peer: Address| {
                let result = self.client.call(&peer, &request, RESPONSE_TIMEOUT).await;
                self.client.close_idle_connection(&peer);
                let Ok(updates) = result else { return };
                self.local.lock().peer_response_time = Some(now);
                // A node that has lost only the leader can route requests, so its removal must not make it unready.
                self.local.lock().assignment_deadline = None;
                if let Err(error) = self.apply_updates(known_stamp, updates) {
                    tracing::warn!(%peer, %error, "cannot apply a peer's updates of the cluster state");
                }
            };
            join_all(self.choose_peers(&leader.address).into_iter().map(&fetch_updates)).await;
            let mut local = self.local.lock();
            match local.peer_response_time.filter(|time| now - *time < PARTITION_TIMEOUT) {
                Some(time) => {
                    local.unreachable_owner_poll_count += u32::from(has_unreachable_owner && time == now)
                }
                // Without a leader, the owner may have failed for every node.
                None => local.unreachable_owner_poll_count = 0,
            }
        }
    }
}
