//! Which searchers serve a unit: its replicas in the assignment table, or else one chosen by rendezvous hashing.
//!
//! Nodes may disagree about this. It decides where bytes are cached, never what a search returns.

use std::sync::Arc;

use dunlin_cluster::{ClusterState, Member, MemberStatus, Membership, ReplicaState, Role, UnitKey};
use dunlin_core::NodeId;
use parking_lot::Mutex;

use crate::units::mix_hashes;

/// The searchers outside a unit's replicas that a request may fall back on.
const FALLBACK_COUNT: usize = 6;

/// How a search picks among the replicas of a unit.
pub(crate) struct ReplicaPreference {
    /// Is chosen if it is a replica, which saves a request.
    pub local_node: Option<NodeId>,
    /// Otherwise a replica in the zone of `local_node` is. It suits large responses, but spreads cached results.
    pub prefers_local_zone: bool,
    /// Equal for repeats of a search, which then find their results cached.
    pub search_hash: u64,
    pub random: u64,
}

/// The searchers to offer a request to, best first.
pub(crate) struct Ranking<'a> {
    pub members: Vec<&'a Arc<Member>>,
    /// This many of the first `members` have the unit's bytes.
    pub warm_count: usize,
}

/// One node's copy of the state of the search tier.
#[derive(Clone)]
pub(crate) struct Topology {
    pub state: Arc<ClusterState>,
    /// The searchers that take new work, in the order of their ids.
    pub searchers: Arc<[Arc<Member>]>,
}

fn list_available_searchers(state: &ClusterState) -> Arc<[Arc<Member>]> {
    let list_searchers = |is_included: fn(&Member) -> bool| -> Arc<[_]> {
        state.list_members(Role::Searcher).filter(|member| is_included(member)).cloned().collect()
    };
    match list_searchers(Member::can_take_work) {
        // Draining and ejected searchers still answer.
        searchers if searchers.is_empty() => list_searchers(|member| member.status != MemberStatus::Joining),
        searchers => searchers,
    }
}

impl Topology {
    /// The live members among the replicas of `unit` whose state satisfies `is_included`.
    pub(crate) fn list_replicas(
        &self,
        unit: UnitKey,
        is_included: fn(ReplicaState) -> bool,
    ) -> impl Iterator<Item = &Arc<Member>> {
        let replicas = self.state.assignment.units.get(&unit).map_or(&[][..], |replicas| replicas);
        let replicas = replicas.iter().filter(move |replica| is_included(replica.state));
        replicas.filter_map(|replica| self.state.get_member(replica.node)).filter(|member| member.is_live())
    }

    /// The loading replicas and the standbys.
    fn list_spare_replicas(&self, unit: UnitKey) -> impl Iterator<Item = &Arc<Member>> {
        self.list_replicas(unit, |state| !state.is_serving())
    }

    /// The searchers that get the requests of `unit`. It is empty only if there is no searcher.
    pub(crate) fn list_serving_replicas(&self, unit: UnitKey) -> Vec<&Arc<Member>> {
        let replicas = self.list_replicas(unit, ReplicaState::is_serving);
        let mut replicas: Vec<_> = replicas.filter(|member| !member.is_ejected()).collect();
        if replicas.is_empty() {
            let origin_zone = self.state.assignment.get_origin_zone(unit);
            let compute_score = |member: &&Arc<Member>| {
                (
                    origin_zone.is_some() && member.zone.compute_id() == origin_zone,
                    mix_hashes(unit.0, member.id.0),
                )
            };
            let find_default = || self.searchers.iter().max_by_key(compute_score);
            replicas.extend(self.list_spare_replicas(unit).next().or_else(find_default));
        }
        replicas
    }

    /// Whether the load of `unit` needs several searchers. A second replica may exist only for hedges.
    pub(crate) fn is_busy(&self, unit: UnitKey) -> bool {
        self.list_replicas(unit, ReplicaState::is_serving).nth(2).is_some()
    }

    pub(crate) fn is_serving(&self, unit: UnitKey, node: NodeId) -> bool {
        match self.state.assignment.units.get(&unit) {
            Some(replicas) => {
                replicas.iter().any(|replica| replica.node == node && replica.state.is_serving())
            }
            None => self.list_serving_replicas(unit).iter().any(|member| member.id == node),
        }
    }

    /// The serving replicas with the preferred one first, then the spare ones, then other searchers.
    pub(crate) fn rank_searchers(&self, unit: UnitKey, preference: &ReplicaPreference) -> Ranking<'_> {
        let mut members = self.list_serving_replicas(unit);
        let warm_count = members.len();
        let local_member = preference.local_node.filter(|_| preference.prefers_local_zone);
        let local_zone = local_member.and_then(|node| self.state.get_member(node)).map(|member| &member.zone);
        // By the node's id, not its index, which changes when replicas are dropped.
        let compute_score = |index: &usize| {
            let (node, is_in_local_zone) = (members[*index].id, Some(&members[*index].zone) == local_zone);
            (
                Some(node) == preference.local_node,
                is_in_local_zone,
                mix_hashes(preference.search_hash ^ unit.0, node.0),
            )
        };
        if let Some(index) = (0..warm_count).max_by_key(compute_score) {
            members.swap(0, index);
        }
        if warm_count > 2 {
            // The load of a busy replica spreads over all the others.
            members.swap(1, 1 + (mix_hashes(preference.random, unit.0) >> 32) as usize % (warm_count - 1));
        }
        // Every node falls back on the same searchers, so that few of them load the unit.
        let (earlier, later) = self.searchers.split_at((unit.0 >> 32) as usize % self.searchers.len().max(1));
        for member in self.list_spare_replicas(unit).chain(later).chain(earlier).take(FALLBACK_COUNT) {
            if members.iter().all(|listed| listed.id != member.id) {
                members.push(member);
            }
        }
        Ranking { members, warm_count }
    }
}

/// Derives the [`Topology`] from the membership.
pub(crate) struct TopologyTracker {
    membership: Membership,
    /// With the `topology_version` from which they were derived.
    searchers: Mutex<(u64, Arc<[Arc<Member>]>)>,
}

impl TopologyTracker {
    pub(crate) fn new(membership: Membership) -> Self {
        Self { membership, searchers: Mutex::default() }
    }

    pub(crate) fn get_topology(&self) -> Topology {
        let (state, mut cached) = (self.membership.get_state(), self.searchers.lock());
        if cached.0 != state.topology_version {
            *cached = (state.topology_version, list_available_searchers(&state));
        }
        Topology { searchers: cached.1.clone(), state }
    }
}
