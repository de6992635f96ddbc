//! The searchers that have left the membership without draining. Such a searcher may only be paused or partitioned, and
//! then rejoins with its points in time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member, MemberStatus, Role};
use dunlin_core::{MonotonicTime, NodeId, TaskGuard};
use parking_lot::Mutex;

use crate::messages::ChangePointInTimeRequest;
use crate::peers::Peers;

pub(crate) const ABSENCE_TIMEOUT: Duration = ClusterState::SEARCHER_ABSENCE_TIMEOUT;
const MAX_DEPARTURE_COUNT: usize = 4_096;
const MAX_LOST_POINT_IN_TIME_COUNT: usize = 4_096;

#[derive(Default)]
struct Departures {
    /// The last state that was compared.
    known_state: Option<Arc<ClusterState>>,
    absent_searchers: BTreeMap<NodeId, (Arc<Member>, MonotonicTime)>,
    /// Of the nodes of any role that have left without draining within `ABSENCE_TIMEOUT`.
    departure_times: BTreeMap<NodeId, MonotonicTime>,
    /// The points in time that this node has reported as lost or closed.
    lost_numbers: BTreeSet<u64>,
}

impl Departures {
    fn record_loss(&mut self, number: u64) {
        if self.lost_numbers.len() == MAX_LOST_POINT_IN_TIME_COUNT {
            self.lost_numbers.pop_first();
        }
        self.lost_numbers.insert(number);
    }

    fn update_members(&mut self, peers: &Arc<Peers>) {
        let (state, now) = (peers.membership.get_state(), peers.environment.get_monotonic_time());
        if state.version == 0 {
            return;
        }
        let known_state = self.known_state.get_or_insert_with(|| state.clone());
        if known_state.topology_version == state.topology_version {
            return;
        }
        let previous_state = std::mem::replace(known_state, state.clone());
        self.departure_times.retain(|_, time| now - *time < ABSENCE_TIMEOUT);
        for member in previous_state.members.values() {
            if member.status != MemberStatus::Draining && state.get_member(member.id).is_none() {
                self.departure_times.insert(member.id, now);
                if member.role == Role::Searcher {
                    self.absent_searchers.insert(member.id, (member.clone(), now));
                }
            }
        }
        let addresses: BTreeSet<_> =
            state.members.values().map(|member| member.rpc_address.as_str()).collect();
        // Either the searcher has rejoined, or its process was replaced.
        self.absent_searchers.retain(|id, (member, _)| {
            if let Some(member) = state.get_member(*id) {
                self.lost_numbers
                    .iter()
                    .for_each(|number| peers.close_copy_in_background(member.clone(), *number));
            }
            state.get_member(*id).is_none() && !addresses.contains(member.rpc_address.as_str())
        });
        if self.absent_searchers.len() > MAX_DEPARTURE_COUNT {
            self.absent_searchers.retain(|_, (_, departure_time)| now - *departure_time < ABSENCE_TIMEOUT);
        }
        if self.absent_searchers.is_empty() {
            self.lost_numbers.clear();
        }
    }
}

pub(crate) struct DepartureTracker {
    peers: Arc<Peers>,
    departures: Arc<Mutex<Departures>>,
    _task: TaskGuard,
}

impl DepartureTracker {
    pub(crate) fn start(peers: Arc<Peers>) -> Self {
        let departures = Arc::<Mutex<Departures>>::default();
        let (task_peers, task_departures) = (peers.clone(), departures.clone());
        let _task = peers.environment.spawn_guarded_task(async move {
            loop {
                let version = task_peers.membership.get_state().version;
                task_departures.lock().update_members(&task_peers);
                task_peers.membership.wait_for_change(version).await;
            }
        });
        Self { peers, departures, _task }
    }

    pub(crate) fn has_recent_departure(&self) -> bool {
        let (now, departures) = (self.peers.environment.get_monotonic_time(), &mut *self.departures.lock());
        departures.update_members(&self.peers);
        departures.absent_searchers.values().any(|(_, time)| now - *time < ABSENCE_TIMEOUT)
    }

    /// Whether neither this node nor the leader expects a searcher to rejoin.
    pub(crate) fn is_tier_complete(&self) -> bool {
        self.peers.membership.get_state().is_search_tier_complete && !self.has_recent_departure()
    }

    /// Closes point in time `number` on each absent searcher that rejoins.
    pub(crate) fn close_on_rejoin(&self, number: u64) {
        self.departures.lock().record_loss(number);
    }

    /// Returns false while a searcher that is no member may still rejoin. Otherwise point in time `number`, which no
    /// member holds, is lost, and is closed on any searcher that rejoins later.
    pub(crate) fn declare_loss(&self, number: u64) -> bool {
        let (now, departures) = (self.peers.environment.get_monotonic_time(), &mut *self.departures.lock());
        departures.update_members(&self.peers);
        let mut departure_times = departures.absent_searchers.values().map(|(_, time)| *time);
        // Without a leader no searcher can rejoin, or this node does not learn of it.
        let Some(contact_time) = self.peers.membership.get_contact_start_time() else { return false };
        // Only the leader knows whether a searcher left before this node joined, or whether both are isolated.
        let is_lost = self.peers.membership.get_state().is_search_tier_complete
            && departure_times.all(|time| now - time.max(contact_time) >= ABSENCE_TIMEOUT);
        if is_lost {
            departures.record_loss(number);
        }
        is_lost
    }
}

impl crate::SearchClient {
    /// Whether `node`, which is no member, may have been absent for less than `ABSENCE_TIMEOUT`.
    pub fn may_rejoin(&self, node: NodeId) -> bool {
        let (now, departures) =
            (self.peers.environment.get_monotonic_time(), &mut *self.departures.departures.lock());
        departures.update_members(&self.peers);
        let departure_time = departures.departure_times.get(&node).copied().unwrap_or_default();
        let contact_time = self.peers.membership.get_contact_start_time();
        contact_time.is_none_or(|time| now - time.max(departure_time) < ABSENCE_TIMEOUT)
    }
}

impl Peers {
    /// After a failure, the copy expires.
    pub(crate) fn close_copy_in_background(self: &Arc<Self>, holder: Arc<Member>, number: u64) {
        let (peers, request) = (self.clone(), ChangePointInTimeRequest::Close { number });
        self.environment
            .spawn_task(async move { drop(peers.call_unless_unresponsive(&holder, &request).await) });
    }
}
