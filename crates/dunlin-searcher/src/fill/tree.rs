//! The shape of the fill tree.
//!
//! The serving replicas of a unit form a tree with `FAN_IN` children per node, whose top reads the origin. The
//! loading replicas form another below that top, and standbys are its children. Each segment orders the replicas
//! differently, so all of them send equally much.

use std::sync::Arc;

use dunlin_cluster::{Member, ReplicaState, UnitKey};
use dunlin_core::SegmentId;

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

    fn compute_position(&self, (unit, segment): (UnitKey, SegmentId)) -> Option<TreePosition> {
        let replicas = [
            self.topology.list_serving_replicas(unit),
            self.topology.list_replicas(unit, |state| state == ReplicaState::Loading).collect(),
            self.topology.list_replicas(unit, |state| state == ReplicaState::Standby).collect(),
        ];
        let [serving, loading, standbys] = replicas.map(|mut members| {
            members.retain(|member| !self.peers.is_suspect(member.id));
            members.sort_unstable_by_key(|member| mix_hashes(hash_segment(segment), member.id.0));
            members
        });
        let level =
            serving.iter().chain(&loading).chain(&standbys).position(|member| self.peers.is_local(member))?;
        let parent = match level.checked_sub(serving.len()) {
            None => serving[level.checked_sub(1)? / FAN_IN],
            Some(rank) if (1..loading.len()).contains(&rank) => loading[(rank - 1) / FAN_IN],
            Some(_) => serving.first()?,
        };
        Some(TreePosition { level: level as u32, parent: parent.clone() })
    }
}
