//! The connectivity score by which the leader and its standbys decide which of them should lead.
//!
//! A coordinator's score counts the voters that reach it without the delay of a retransmission. The leader learns that
//! from their heartbeats, and a standby from their probes.
//!
//! Invariant: both count the same voters, so at most one side of a partition has the higher score.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use super::health::{MemberObservations, Observations};
use crate::leader_record::Connectivity;
use crate::{ClusterState, Member, Role};

/// Of each role. It bounds the connections that a leader gets when a standby suspects it.
const MAX_VOTER_COUNT: usize = 16;
/// Allows for a standby's probes and two attempts at the swap.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(1_100);

/// A member that did not answer a standby in time.
pub(super) struct UnreachedMember {
    pub id: NodeId,
    pub request_time: MonotonicTime,
    /// It has not answered since, either.
    pub is_silent: bool,
}

/// The members whose heartbeats pass through no relay.
pub(super) fn list_direct_members(state: &ClusterState) -> impl Iterator<Item = &Arc<Member>> {
    let has_relays = state.members.values().any(|member| member.is_relay);
    state
        .members
        .values()
        .filter(move |member| member.role != Role::Searcher || member.is_relay || !has_relays)
}

pub(super) fn select_voters(state: &ClusterState) -> Vec<&Arc<Member>> {
    let select_role = |role| {
        ClusterState::sample_zones(
            list_direct_members(state).filter(|member| member.role == role),
            MAX_VOTER_COUNT,
        )
    };
    [Role::Indexer, Role::Searcher].into_iter().flat_map(select_role).collect()
}

/// Returns the scores of the voters whose flag is set, and of the others.
pub(super) fn compare_voters(
    voters: impl Iterator<Item = (Role, bool)> + Clone,
) -> (Connectivity, Connectivity) {
    let count_voters =
        |flag| Connectivity::count_roles(voters.clone().filter(|voter| voter.1 == flag).map(|voter| voter.0));
    (count_voters(true), count_voters(false))
}

/// How long after losing the leader `standby` may claim the record. Behind a firewall that refuses connections, its
/// probes wait for no timeout.
pub(super) fn compute_claim_timeout(standby: &MemberObservations) -> Duration {
    if standby.heartbeats.has_refused_connection { CLAIM_TIMEOUT / 3 } else { CLAIM_TIMEOUT }
}

/// What the leader does about a standby that it has lost.
#[derive(Default)]
pub(super) struct ClaimMonitor {
    /// Since when the leader has been connected to some indexers, but with the lower score.
    minority_time: Option<MonotonicTime>,
    /// Set while that holds and a standby is late: the time by which that standby will have claimed the record.
    pub claim_deadline: Option<MonotonicTime>,
}

impl ClaimMonitor {
    /// Returns whether the record must be renewed at once, since a standby may take this leader for failed.
    pub fn update_scores(&mut self, observations: &Observations, state: &ClusterState) -> bool {
        let voters = select_voters(state);
        let rows = voters.iter().filter_map(|voter| observations.members.get(&voter.id));
        let (connected, disconnected) =
            compare_voters(rows.map(|row| (row.member.role, !observations.is_late(row))));
        let is_minority = connected.indexer_count > 0 && connected < disconnected;
        self.minority_time = is_minority.then(|| self.minority_time.unwrap_or(observations.get_tick_time()));
        let late_standbys = observations.list_standbys().filter(|row| observations.is_late(row));
        let claim_timeout = late_standbys.map(compute_claim_timeout).max();
        self.claim_deadline = self.minority_time.zip(claim_timeout).map(|(time, timeout)| time + timeout);
        let has_half = !is_minority && connected.indexer_count == disconnected.indexer_count;
        has_half && claim_timeout.is_some()
            || observations.is_briefly_isolated() && observations.list_standbys().next().is_some()
    }
}
