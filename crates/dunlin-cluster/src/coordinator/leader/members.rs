//! Changes to the list of members: arrivals, departures, conflicts over an address, and the health model's decisions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, NodeId, Timestamp};

use super::Leader;
use crate::coordinator::health::{Decision, Health};
use crate::messages::{ASSIGNMENT_LIFETIME, StateStamp};
use crate::{Address, ClusterState, LoadReport, Member, MemberStatus, QuarantineCause, Role};

/// A late heartbeat of a node that has left is ignored for this long.
const DEPARTURE_RETENTION: Duration = Duration::from_secs(10);
const HOLDER_OBSERVER_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct MemberChanges {
    /// Nodes whose heartbeat differs from their entry in the state, in arrival order.
    changed_nodes: Vec<NodeId>,
    /// Nodes whose heartbeats since the last sample were ignored because a member has their address.
    address_claimants: BTreeMap<NodeId, Member>,
    departure_times: HashMap<NodeId, MonotonicTime>,
    /// Until then, a searcher that is no member may rejoin with its points in time. It is postponed while this
    /// leader is paused or lacks an indexer, since that searcher may be unable to reach it.
    searcher_absence_deadline: MonotonicTime,
    /// That deadline for each searcher that this leader has removed, until another process has its address.
    absent_searchers: BTreeMap<Address, (NodeId, MonotonicTime)>,
}

impl MemberChanges {
    /// `is_known` says whether every searcher that may rejoin is in `absent_searchers`.
    pub fn set_tier_known(&mut self, is_known: bool, now: MonotonicTime) {
        self.searcher_absence_deadline =
            if is_known { now } else { now + ClusterState::SEARCHER_ABSENCE_TIMEOUT };
    }

    fn is_search_tier_complete(&self, now: MonotonicTime) -> bool {
        now >= self.searcher_absence_deadline && self.absent_searchers.is_empty()
    }
}

impl Leader {
    /// Returns false if `member` has left or was replaced. Otherwise the next tick admits or updates it.
    pub(super) fn accept_heartbeat(
        &mut self,
        member: &Member,
        known_stamp: StateStamp,
        now: MonotonicTime,
    ) -> bool {
        if self.is_replaced(member, known_stamp) {
            self.member_changes.address_claimants.insert(member.id, member.clone());
            return false;
        }
        self.accept_member(member, known_stamp.term > 0, now)
    }

    fn accept_member(&mut self, member: &Member, is_rejoin: bool, now: MonotonicTime) -> bool {
        if self.member_changes.departure_times.contains_key(&member.id) {
            return false;
        }
        if self.state.get_member(member.id).is_none_or(|listed| listed.status != member.status) {
            self.member_changes.changed_nodes.push(member.id);
        }
        if member.role == Role::Indexer
            && is_rejoin
            && self.adoption.is_finished()
            && !self.observations.members.contains_key(&member.id)
        {
            self.shards.record_rejoin(now);
        }
        true
    }

    /// The address of the member that holds that of `claimant`, with its node id, and those of the workers that should
    /// probe it. `None` unless that member sends heartbeats.
    pub fn plan_holder_probe(&self, claimant: &Member) -> Option<(Address, Vec<Address>)> {
        let rows = (self.observations.members.values()).filter(|row| {
            row.heartbeats.has_heartbeat
                && !self.observations.has_timed_out(row)
                && row.member.id != claimant.id
        });
        let (holders, others): (Vec<_>, Vec<_>) = (rows.map(|row| &row.member))
            .partition(|member| member.rpc_address.as_str() == claimant.rpc_address.as_str());
        let observers = others.into_iter().filter(|member| member.role != Role::Coordinator);
        let observers = observers.take(HOLDER_OBSERVER_COUNT).map(|member| member.rpc_address.clone());
        Some((holders.first()?.rpc_address.clone(), observers.collect()))
    }

    /// Called once a new connection to the address of `claimant` has reached it. The next tick evicts the holder.
    pub fn confirm_address(&mut self, claimant: &Member, now: MonotonicTime) {
        if self.accept_member(claimant, true, now) {
            self.observations.add_member(claimant, now);
        }
    }

    /// Whether `member` is a former member whose address `state` gives to another process. Only a new process, which has
    /// no state yet, evicts the holder of its address at once, unless that one's links have failed. Any other needs
    /// [`Self::confirm_address`], since heartbeats do not show which of the two processes is the newer one.
    fn is_replaced(&self, member: &Member, known_stamp: StateStamp) -> bool {
        let holds_address = |other: &Arc<Member>| {
            other.id != member.id
                && other.rpc_address.as_str() == member.rpc_address.as_str()
                && other.quarantine != Some(QuarantineCause::Links)
        };
        known_stamp.term > 0
            && !self.observations.members.contains_key(&member.id)
            && self.state.members.values().any(holds_address)
    }

    pub fn handle_leave(&mut self, id: NodeId) {
        self.member_changes.departure_times.insert(id, self.observations.get_tick_time());
    }

    pub(super) fn track_absent_searchers(&mut self, tick_gap: Duration, now: MonotonicTime) {
        self.member_changes.absent_searchers.retain(|_, (_, deadline)| now < *deadline);
        // The removal of the last indexers does not end an isolation.
        let lacks_indexers = self.observations.list_role(Role::Indexer).next().is_none();
        if tick_gap >= ASSIGNMENT_LIFETIME
            || !self.has_contact_with_all_indexers()
            || lacks_indexers && !self.member_changes.is_search_tier_complete(now)
        {
            self.member_changes.set_tier_known(false, now);
        }
    }

    fn remove_member(&mut self, id: NodeId, cause: &str) {
        self.observations.remove_member(id);
        if let Some(member) = self.state.members.remove(&id) {
            tracing::info!(%id, role = ?member.role, address = %member.rpc_address, cause, "removed a member");
            self.has_unpublished_changes = true;
            if member.role == Role::Searcher && member.status != MemberStatus::Draining {
                let deadline = self.observations.get_tick_time() + ClusterState::SEARCHER_ABSENCE_TIMEOUT;
                self.member_changes
                    .absent_searchers
                    .insert(member.rpc_address.with_node_id(None), (id, deadline));
            }
        }
    }

    /// Removes the nodes that have left, and admits new ones. Returns [`super::TickOutcome::address_claimants`].
    pub(super) fn apply_member_changes(&mut self, now: MonotonicTime, wall_time: Timestamp) -> Vec<Member> {
        self.member_changes.departure_times.retain(|_, time| now - *time < DEPARTURE_RETENTION);
        for id in Vec::from_iter(self.member_changes.departure_times.keys().copied()) {
            self.remove_member(id, "it left");
        }
        self.admit_changed_nodes(wall_time);
        if !self.observations.has_new_sample {
            return Vec::new();
        }
        std::mem::take(&mut self.member_changes.address_claimants).into_values().collect()
    }

    pub(super) fn apply_decision(&mut self, decision: &mut Decision) {
        self.observations.record_decision(decision);
        if self.state.failed_zone != decision.failed_zone {
            tracing::warn!(
                zone = decision.failed_zone.as_ref().map(|zone| zone.as_str()),
                "the failed zone changed"
            );
            (self.state.failed_zone, self.has_unpublished_changes) = (decision.failed_zone.clone(), true);
        }
        let mut removals = Vec::new();
        for (&id, row) in &self.observations.members {
            if row.health == Health::Failed {
                removals.push((id, row.heartbeats.has_refused_connection));
                continue;
            }
            let Some(member) = self.state.members.get_mut(&id) else { continue };
            let quarantine = row.health.get_quarantine_cause();
            if quarantine != member.quarantine {
                let outlier =
                    row.outliers.describe_last_sample().filter(|_| quarantine == Some(QuarantineCause::Slow));
                tracing::warn!(%id, address = %member.rpc_address, cause = ?quarantine, outlier, "a member's quarantine changed");
            }
            let is_reported_unreachable = self.observations.link_failures.reported_indexers.contains(&id);
            let LoadReport { has_failing_uploads, are_deletes_rejected, .. } = row.load;
            if (quarantine, row.failure_count, is_reported_unreachable)
                != (member.quarantine, member.failure_count, member.is_reported_unreachable)
                || (has_failing_uploads, are_deletes_rejected)
                    != (member.has_failing_uploads, member.are_deletes_rejected)
            {
                *member = Arc::new(Member {
                    quarantine,
                    failure_count: row.failure_count,
                    is_reported_unreachable,
                    has_failing_uploads,
                    are_deletes_rejected,
                    ..Member::clone(member)
                });
                self.has_unpublished_changes = true;
            }
        }
        for (id, has_refused_connection) in removals {
            self.remove_member(
                id,
                if has_refused_connection {
                    "it was silent and refused a connection"
                } else {
                    "it was silent"
                },
            );
        }
        let is_complete = self.member_changes.is_search_tier_complete(self.observations.get_tick_time());
        self.has_unpublished_changes |=
            std::mem::replace(&mut self.state.is_search_tier_complete, is_complete) != is_complete;
    }

    fn admit_changed_nodes(&mut self, wall_time: Timestamp) {
        if self.member_changes.changed_nodes.is_empty() {
            return;
        }
        let mut ids_by_address = HashMap::default();
        let mut join_number = 0;
        for member in self.state.members.values() {
            ids_by_address.insert(member.rpc_address.with_node_id(None), member.id);
            join_number = member.join_number.max(join_number);
        }
        for id in std::mem::take(&mut self.member_changes.changed_nodes) {
            let Some(reported) = self.observations.members.get(&id).map(|row| row.member.clone()) else {
                continue;
            };
            let address = reported.rpc_address.with_node_id(None);
            if let Some(old_id) = ids_by_address.insert(address.clone(), id).filter(|old_id| *old_id != id) {
                self.remove_member(old_id, "another process took its address");
            }
            if self.member_changes.absent_searchers.get(&address).is_some_and(|(old_id, _)| *old_id != id) {
                self.member_changes.absent_searchers.remove(&address);
            }
            let listed = self.state.get_member(id);
            let mut member = listed.map_or_else(|| reported.clone(), |member| Member::clone(member));
            member.status = reported.status;
            if listed.is_none() {
                join_number += 1;
                (member.join_number, member.join_time) = (join_number, wall_time);
            }
            self.state.members.insert(id, Arc::new(member));
            self.has_unpublished_changes = true;
        }
    }
}
