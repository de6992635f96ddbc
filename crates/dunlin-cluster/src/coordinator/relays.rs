//! Chooses the searchers that relay the heartbeats of the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::NodeId;

use crate::{ClusterState, Member, Role};

/// Bounds the leader's messages. Each relay then serves a thirty-second of the tier.
const MAX_RELAY_COUNT: usize = 32;
const MIN_SEARCHERS_PER_RELAY: usize = 6;
/// Bounds a standby's concurrent probes.
const MAX_TIEBREAKER_COUNT: usize = 64;

/// The searchers that decide a partition with equally many indexers on each side. The leader and its standbys must
/// count the same set. Heartbeats through a relay arrive too late to count.
pub(super) fn list_tiebreakers(state: &ClusterState) -> impl Iterator<Item = &Arc<Member>> {
    let has_relays = state.members.values().any(|member| member.is_relay);
    let searchers = state.list_members(Role::Searcher);
    searchers.filter(move |member| member.is_relay || !has_relays).take(MAX_TIEBREAKER_COUNT)
}

/// Marks the oldest healthy searchers, which scale-in stops last. Returns whether it changed any member.
pub(super) fn assign_relays(members: &mut BTreeMap<NodeId, Arc<Member>>, min_searcher_count: usize) -> bool {
    let mut searchers: Vec<_> = members.values_mut().filter(|member| member.role == Role::Searcher).collect();
    let relay_count = match searchers.len() {
        count if count < min_searcher_count => 0,
        count => count.div_ceil(MIN_SEARCHERS_PER_RELAY).min(MAX_RELAY_COUNT),
    };
    let is_healthy = |member: &Member| member.can_take_work();
    searchers.sort_by_cached_key(|member| (!is_healthy(member), member.join_number));
    let mut has_changed = false;
    for (rank, member) in searchers.into_iter().enumerate() {
        let is_relay = rank < relay_count && is_healthy(member);
        if member.is_relay != is_relay {
            (Arc::make_mut(member).is_relay, has_changed) = (is_relay, true);
        }
    }
    has_changed
}
