//! Chooses the searchers that relay the heartbeats of the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::NodeId;

use crate::{Member, Role};

/// Bounds the leader's messages. Each relay then serves a thirty-second of the tier.
const MAX_RELAY_COUNT: usize = 32;
const MIN_SEARCHERS_PER_RELAY: usize = 6;

/// Gives each zone relays in proportion to its healthy searchers, and marks the oldest, which scale-in stops last.
/// Returns whether it changed any member.
pub(super) fn assign_relays(members: &mut BTreeMap<NodeId, Arc<Member>>, min_searcher_count: usize) -> bool {
    let searchers = members.values().filter(|member| member.role == Role::Searcher);
    let relay_count = match searchers.clone().count() {
        count if count < min_searcher_count => 0,
        count => count.div_ceil(MIN_SEARCHERS_PER_RELAY).min(MAX_RELAY_COUNT),
    };
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for member in searchers.filter(|member| member.can_take_work()) {
        zones.entry(&member.zone).or_default().push((member.join_number, member.id));
    }
    let mut candidates = Vec::new();
    for mut searchers in zones.into_values() {
        searchers.sort_unstable();
        let oldest_searchers = searchers.iter().take(relay_count).enumerate();
        candidates.extend(
            oldest_searchers.map(|(rank, searcher)| (rank as f64 / searchers.len() as f64, *searcher)),
        );
    }
    candidates.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    let relay_ids: Vec<_> = candidates.into_iter().take(relay_count).map(|(_, (_, id))| id).collect();
    let mut has_changed = false;
    for member in members.values_mut().filter(|member| member.is_relay != relay_ids.contains(&member.id)) {
        Arc::make_mut(member).is_relay ^= true;
        has_changed = true;
    }
    has_changed
}
