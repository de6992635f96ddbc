//! Planned moves. The assignment changes only once the owner has committed and stopped serving, so requests keep
//! reaching an owner that cannot commit. `journal/planned-moves.md` has the measurements.
//!
//! Invariant: a plan may be lost at any time. An owner that has released a shard which stays assigned to it claims
//! that shard again.

use std::collections::BTreeMap;

use dunlin_core::{NodeId, ShardId};

use super::placement::IndexerLoad;

/// By shard number, the owner and the target.
#[derive(Default)]
pub(super) struct PlannedMoves(BTreeMap<usize, (NodeId, NodeId)>);

impl PlannedMoves {
    /// `owners` as it will be after the planned moves.
    pub fn list_targets(&self, owners: &[Option<NodeId>]) -> Vec<Option<NodeId>> {
        let get_target = |(index, owner): (usize, &Option<NodeId>)| {
            self.0.get(&index).map(|(_, target)| *target).or(*owner)
        };
        owners.iter().enumerate().map(get_target).collect()
    }

    /// Assigns each shard to its entry in `targets`, or plans that if its owner is to commit first. Returns whether
    /// the plan has changed.
    pub fn assign_targets(
        &mut self,
        owners: &mut [Option<NodeId>],
        targets: &[Option<NodeId>],
        indexers: &[IndexerLoad],
    ) -> bool {
        let old_moves = std::mem::take(&mut self.0);
        for (index, (owner, &target)) in owners.iter_mut().zip(targets).enumerate() {
            let commits_first = |indexer: &IndexerLoad| {
                Some(indexer.member.id) == *owner
                    && indexer.member.is_live()
                    && !indexer.is_stalling()
                    && indexer.serves_shard(index)
            };
            match owner.zip(target).filter(|_| *owner != target && indexers.iter().any(commits_first)) {
                Some(planned_move) => _ = self.0.insert(index, planned_move),
                None => *owner = target,
            }
        }
        self.0 != old_moves
    }

    pub fn list_departing_shards(&self, id: NodeId) -> Vec<ShardId> {
        self.0
            .iter()
            .filter(|(_, (owner, _))| *owner == id)
            .map(|(index, _)| ShardId(*index as u16))
            .collect()
    }
}
