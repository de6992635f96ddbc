//! The shape of the fill tree.
//!
//! The nodes of a cell, in the order in which a key ranks them, form a tree with `FAN_IN` children per
//! node. The homes of the cells, in the order in which the index ranks those, form another on top.

use std::sync::Arc;

use dunlin_cluster::Member;

use super::SegmentSource;
use crate::peers::Peers;
use crate::topology::{Cell, Topology};

/// A parent sends each byte of a hot index this many times, which must fit in one node's bandwidth.
const FAN_IN: usize = 3;

#[derive(Clone)]
pub(crate) struct TreePosition {
    /// Above that of `parent`, and never 0.
    pub level: u32,
    pub parent: Arc<Member>,
}

/// The keys that rank the cells and the nodes within a cell.
type TreeKeys = (u64, u64);

pub(crate) struct FillTree<'a> {
    peers: &'a Peers,
    topology: Arc<Topology>,
    /// Consecutive reads mostly have the same keys.
    last_position: Option<(TreeKeys, Option<TreePosition>)>,
}

fn get_keys(source: &SegmentSource) -> TreeKeys {
    (source.cell_key, source.home_key)
}

impl<'a> FillTree<'a> {
    pub(super) fn new(peers: &'a Peers) -> Self {
        Self { peers, topology: peers.topology.get_topology(), last_position: None }
    }

    /// Returns `None` at the top of the tree.
    pub(crate) fn find_position(&mut self, source: &SegmentSource) -> Option<TreePosition> {
        let keys = get_keys(source);
        if self.last_position.as_ref().is_none_or(|(last_keys, _)| *last_keys != keys) {
            self.last_position = Some((keys, self.compute_position(keys)));
        }
        self.last_position.as_ref()?.1.clone()
    }

    fn rank_responsive_members<'b>(&self, cell: &'b Cell, node_key: u64) -> Vec<&'b Arc<Member>> {
        let mut ranked = cell.rank_members(node_key);
        ranked.retain(|member| !self.peers.is_suspect(member.id));
        ranked
    }

    fn compute_position(&self, (cell_key, node_key): TreeKeys) -> Option<TreePosition> {
        let cells = self.topology.current.rank_cells(cell_key);
        let local_node = self.peers.membership.get_node_id();
        let local_cell = self.topology.get_local_cell();
        let Some(cell_rank) =
            cells.iter().position(|cell| local_cell.is_some_and(|local| std::ptr::eq(local, *cell)))
        else {
            // A joining or draining node is a leaf under the top.
            let parent = *self.rank_responsive_members(cells.first()?, node_key).first()?;
            return Some(TreePosition { level: u32::MAX - 1, parent: parent.clone() });
        };
        let members = self.rank_responsive_members(cells[cell_rank], node_key);
        let node_rank = members.iter().position(|member| member.id == local_node)?;
        let parent = match node_rank.checked_sub(1) {
            Some(previous_rank) => members[previous_rank / FAN_IN],
            None => {
                *self.rank_responsive_members(cells[cell_rank.checked_sub(1)? / FAN_IN], node_key).first()?
            }
        };
        Some(TreePosition { level: (cell_rank << 16 | node_rank) as u32, parent: parent.clone() })
    }
}
