//! The shape of the fill tree.
//!
//! The serving replicas of a unit form a tree with `FAN_IN` children per node, whose top reads the origin. The
//! loading replicas form another below that top. Each segment orders the replicas
//! differently, so all of them send equally much.
//!
//! The top is in the owner's zone if any replica is. Each other zone has a subtree below it, so a chunk enters a zone once.

use std::sync::Arc;

use dunlin_cluster::{Member, ReplicaState, UnitKey};
use dunlin_core::{NodeId, SegmentId};

use super::SegmentSource;
use crate::peers::Peers;
use crate::topology::Topology;
use crate::units::{hash_segment, mix_hashes};

const FAN_IN: usize = 4;

#[derive(Clone)]
pub(crate) struct TreePosition {
    /// Above that of `parent`, and never 0.
    pub level: u32,
    pub parent: Arc<Member>,
}

pub(crate) struct FillTree<'a> {
    peers: &'a Peers,
    topology: Topology,
    /// Consecutive reads are mostly of the same segment.
    last_position: Option<((UnitKey, SegmentId), Option<TreePosition>)>,
}

impl<'a> FillTree<'a> {
    pub(super) fn new(peers: &'a Peers) -> Self {
        Self { peers, topology: peers.topology.get_topology(), last_position: None }
    }

    /// Returns `None` at the top of the tree, and on a node that is no replica: that gets work only when the
    /// replicas do not answer.
    pub(crate) fn find_position(&mut self, source: &SegmentSource) -> Option<TreePosition> {
        let key = (source.placement.unit, source.segment);
        if self.last_position.as_ref().is_none_or(|(last_key, _)| *last_key != key) {
            self.last_position = Some((key, self.compute_position(key)));
        }
        self.last_position.as_ref()?.1.clone()
    }

    pub(crate) fn find_home(&self, source: &SegmentSource) -> Option<Arc<Member>> {
        self.peers.find_home(&self.topology, source.placement)
    }

    pub(crate) fn is_draining(&self, source: &SegmentSource, member: &Member) -> bool {
        let mut replicas =
            self.topology.list_replicas(source.placement.unit, |state| state == ReplicaState::Draining);
        replicas.any(|replica| replica.id == member.id)
    }

    fn compute_position(&self, (unit, segment): (UnitKey, SegmentId)) -> Option<TreePosition> {
        let replicas = [
            self.topology.list_serving_replicas(unit),
            self.topology.list_replicas(unit, |state| state == ReplicaState::Loading).collect(),
        ];
        let owner_zone = self.topology.state.get_shard_owner(segment.shard).map(|owner| &owner.zone);
        let [serving, loading] = replicas.map(|mut members| {
            members.retain(|member| !self.peers.is_suspect(member.id));
            members.sort_unstable_by_key(|member| {
                (Some(&member.zone) != owner_zone, mix_hashes(hash_segment(segment), member.id.0))
            });
            members
        });
        select_position([&serving, &loading], self.peers.membership.get_node_id())
    }
}

/// Each list is in the order of the tree's levels.
fn select_position([serving, loading]: [&[&Arc<Member>]; 2], node: NodeId) -> Option<TreePosition> {
    let mut members = serving.iter().chain(loading).enumerate();
    let (level, local) = members.find(|(_, member)| member.id == node).filter(|(level, _)| *level > 0)?;
    let predecessors = match level.checked_sub(serving.len()) {
        None => &serving[..level],
        Some(rank) => &loading[..rank],
    };
    let is_in_zone = |member: &&&Arc<Member>| member.zone == local.zone;
    let neighbors: Vec<_> = predecessors.iter().filter(is_in_zone).collect();
    let parent = match neighbors.len().checked_sub(1) {
        Some(rank) => neighbors[rank / FAN_IN],
        None => serving[..level.min(serving.len())].iter().find(is_in_zone).or(serving.first())?,
    };
    Some(TreePosition { level: level as u32, parent: Arc::clone(parent) })
}

#[cfg(test)]
mod tests {
    use dunlin_cluster::{Address, Role, Zone};

    use super::*;

    #[test]
    fn chunk_enters_each_zone_once() {
        let create_member = |number: u64| {
            let member = Member::new(NodeId(number), Role::Searcher, Address::new("searcher"));
            Arc::new(Member { zone: Zone::new(&(number % 3).to_string()), ..member })
        };
        let members: Vec<_> = (0..30).map(create_member).collect();
        let members: Vec<_> = members.iter().collect();
        let lists = [&members[..20], &members[20..]];
        assert!(select_position(lists, NodeId(0)).is_none());
        for member in &members[1..] {
            let TreePosition { level, parent } = select_position(lists, member.id).unwrap();
            assert!(parent.id.0 < level.into());
            assert_eq!(parent.zone != member.zone, member.id.0 < 3);
        }
    }
}
