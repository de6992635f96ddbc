//! Planned moves. The assignment changes only once the owner has committed and stopped serving, so requests keep
//! reaching an owner that cannot commit. `journal/planned-moves.md` has the measurements.
//!
//! Invariant: a plan may be lost at any time. An owner that has released a shard which stays assigned to it claims
//! that shard again.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, ShardId};

use super::placement::IndexerLoad;

/// A released or added shard counts as active for this long, since its requests only wait for one swap of its head.
pub(super) const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct PlannedMoves {
    /// By shard number, the owner and the target.
    moves: BTreeMap<usize, (NodeId, NodeId)>,
    /// By shard number, when the owner reported its release, and the target.
    releases: BTreeMap<usize, (MonotonicTime, NodeId)>,
}

impl PlannedMoves {
    /// `owners` as it will be after the planned moves.
    pub fn list_targets(&self, owners: &[Option<NodeId>]) -> Vec<Option<NodeId>> {
        let get_target = |(index, owner): (usize, &Option<NodeId>)| {
            self.moves.get(&index).map(|(_, target)| *target).or(*owner)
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
        now: MonotonicTime,
    ) -> bool {
        self.releases.retain(|_, (time, _)| now - *time < HANDOVER_TIMEOUT);
        let old_moves = std::mem::take(&mut self.moves);
        for (index, (owner, &target)) in owners.iter_mut().zip(targets).enumerate() {
            let has_released = |indexer: &IndexerLoad| {
                Some(indexer.member.id) == *owner && indexer.member.is_live() && !indexer.serves_shard(index)
            };
            if let Some(&(_, target)) = old_moves.get(&index)
                && indexers.iter().any(has_released)
            {
                self.releases.insert(index, (now, target));
            }
            let commits_first = |indexer: &IndexerLoad| {
                Some(indexer.member.id) == *owner
                    && indexer.member.is_live()
                    && !indexer.is_stalling()
                    && indexer.serves_shard(index)
            };
            match owner.zip(target).filter(|_| *owner != target && indexers.iter().any(commits_first)) {
                Some(planned_move) => _ = self.moves.insert(index, planned_move),
                None => *owner = target,
            }
        }
        self.moves != old_moves
    }

    /// Each with its target.
    pub fn list_released_shards(&self, now: MonotonicTime) -> impl Iterator<Item = (ShardId, NodeId)> {
        let releases = self.releases.iter().filter(move |(_, (time, _))| now - *time < HANDOVER_TIMEOUT);
        releases.map(|(index, (_, target))| (ShardId(*index as u16), *target))
    }

    /// The shards that `id` is to get. A released one stays listed, since its assignment may not be published yet.
    pub fn list_arriving_shards(&self, id: NodeId, now: MonotonicTime) -> impl Iterator<Item = ShardId> {
        let planned = self.moves.iter().map(|(index, (_, target))| (ShardId(*index as u16), *target));
        let shards = planned.chain(self.list_released_shards(now));
        shards.filter(move |(_, target)| *target == id).map(|(shard, _)| shard)
    }

    /// The shards of the moves whose owner or target is `id`.
    pub fn list_departing_shards(&self, id: NodeId) -> Vec<ShardId> {
        self.moves
            .iter()
            .filter(|(_, (owner, target))| *owner == id || *target == id)
            .map(|(index, _)| ShardId(*index as u16))
            .collect()
    }
}
