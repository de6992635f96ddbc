//! Chooses the shards of a new or growing index. `journal/shared-shards.md` has the measurements.
//!
//! Invariant: the choice affects only the balance of load, so everything that is remembered here may be lost.

use std::collections::VecDeque;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Role};
use dunlin_core::{HashMap, MonotonicTime, NodeId, ShardId};

use super::state::CatalogState;

/// The CPU load that one shard of a multi-shard index is assumed to add to its indexer.
const SHARD_LOAD_PERCENT: usize = 10;
/// After this long, the indexer's reported load includes that shard.
const LOAD_REPORT_DELAY: Duration = Duration::from_secs(60);
/// A large group of indexes spreads over at least this many indexers.
const MIN_GROUP_INDEXER_COUNT: usize = 8;
const MAX_RECENT_SHARD_COUNT: usize = 1_024;

#[derive(Default)]
pub(super) struct IndexPlacer {
    /// Per indexer, the value of `placement_count` when it was last given an index.
    last_placements: HashMap<Option<NodeId>, u64>,
    placement_count: u64,
    /// The shards that were given to multi-shard indexes within `LOAD_REPORT_DELAY`, oldest first.
    recent_shards: VecDeque<(MonotonicTime, ShardId)>,
    /// Set during a group: the shards of one indexer that its next single-shard indexes get, the last one first.
    group_shards: Option<Vec<ShardId>>,
}

impl IndexPlacer {
    /// The indexes that one write creates are usually written together from then on. Until [`Self::end_group`], each
    /// indexer takes several in its turn, so that their writes need fewer connections. They still get separate
    /// shards, which the coordinator can move apart.
    pub fn start_group(&mut self) {
        self.group_shards = Some(Vec::new());
    }

    pub fn end_group(&mut self) {
        self.group_shards = None;
    }

    /// Adds to `shards` until there are `shard_count`, or the cluster has no more.
    ///
    /// The indexers that hold the least of this index come first. An index with several shards is expected to be
    /// busy, and prefers the least loaded of them. Otherwise indexers take turns, and each offers its shard with
    /// the fewest indexes.
    pub fn add_shards(
        &mut self,
        shards: &mut Vec<ShardId>,
        shard_count: usize,
        cluster: &ClusterState,
        state: &CatalogState,
        now: MonotonicTime,
    ) {
        let is_busy_index = shard_count > 1;
        if let Some(shard) = self.group_shards.as_mut().filter(|_| !is_busy_index).and_then(Vec::pop) {
            return shards.push(shard);
        }
        let get_owner = |shard: ShardId| cluster.shard_owners.get(usize::from(shard.0)).copied().flatten();
        let mut counts_by_owner = HashMap::<_, usize>::default();
        shards.iter().for_each(|shard| *counts_by_owner.entry(get_owner(*shard)).or_default() += 1);
        let mut load_percents = HashMap::<_, usize>::default();
        let mut recent_counts = HashMap::<ShardId, usize>::default();
        if is_busy_index {
            let excess_count = self.recent_shards.len().saturating_sub(MAX_RECENT_SHARD_COUNT);
            let expired_count =
                self.recent_shards.partition_point(|(time, _)| now - *time >= LOAD_REPORT_DELAY);
            self.recent_shards.drain(..excess_count.max(expired_count));
            let indexers = cluster.list_members(Role::Indexer);
            load_percents.extend(indexers.map(|member| (Some(member.id), usize::from(member.load_percent))));
            for &(_, shard) in &self.recent_shards {
                *load_percents.entry(get_owner(shard)).or_default() += SHARD_LOAD_PERCENT;
                *recent_counts.entry(shard).or_default() += 1;
            }
        }
        // A tenant's backlog on the catalog's shard could block the deletion of its index or the revocation of its key.
        let cluster_shard_count = cluster.get_shard_count().max(1) as u16;
        let all_shards = (0..cluster_shard_count)
            .map(ShardId)
            .filter(|&shard| shard != ShardId::CATALOG || cluster_shard_count == 1);
        let mut candidates: Vec<_> = all_shards.filter(|shard| !shards.contains(shard)).collect();
        while shards.len() < shard_count {
            let best = candidates.iter().enumerate().min_by_key(|(_, shard)| {
                let owner = get_owner(**shard);
                (
                    owner.is_none(),
                    counts_by_owner.get(&owner),
                    load_percents.get(&owner),
                    self.last_placements.get(&owner),
                    recent_counts.get(shard),
                    state.count_shard_indexes(**shard),
                )
            });
            let Some((index, &shard)) = best else { return };
            shards.push(candidates.remove(index));
            self.placement_count += 1;
            *counts_by_owner.entry(get_owner(shard)).or_default() += 1;
            self.last_placements.insert(get_owner(shard), self.placement_count);
            self.recent_shards.extend(is_busy_index.then_some((now, shard)));
        }
        if let (Some(group_shards), &[shard]) = (&mut self.group_shards, &shards[..]) {
            let turn_length = cluster.list_members(Role::Indexer).count().div_ceil(MIN_GROUP_INDEXER_COUNT);
            candidates.retain(|&candidate| get_owner(candidate) == get_owner(shard));
            candidates.sort_by_key(|&candidate| state.count_shard_indexes(candidate));
            *group_shards = candidates.into_iter().take(turn_length.saturating_sub(1)).rev().collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dunlin_cluster::{Address, Member};

    use super::*;

    /// Indexer `n` owns the 8 shards whose number is `n` modulo the number of indexers.
    fn create_cluster(load_percents: &[u8]) -> ClusterState {
        let (mut cluster, indexer_count) = (ClusterState::default(), load_percents.len() as u64);
        for (id, &load_percent) in (0..).map(NodeId).zip(load_percents) {
            let member = Member { load_percent, ..Member::new(id, Role::Indexer, Address::new("indexer")) };
            cluster.members.insert(id, Arc::new(member));
        }
        cluster.shard_owners =
            (0..8 * indexer_count).map(|shard| Some(NodeId(shard % indexer_count))).collect();
        cluster
    }

    fn place_index(placer: &mut IndexPlacer, cluster: &ClusterState, shard_count: usize) -> Vec<ShardId> {
        let mut shards = Vec::new();
        placer.add_shards(
            &mut shards,
            shard_count,
            cluster,
            &CatalogState::default(),
            MonotonicTime::default(),
        );
        shards
    }

    fn count_distinct(values: impl Iterator<Item = u16>) -> usize {
        values.collect::<dunlin_core::HashSet<_>>().len()
    }

    #[test]
    fn catalog_shard_gets_no_index_unless_it_is_the_only_shard() {
        let (mut placer, mut cluster) = (IndexPlacer::default(), create_cluster(&[0]));
        assert_eq!(place_index(&mut placer, &cluster, 8), (1..8).map(ShardId).collect::<Vec<_>>());
        cluster.shard_owners.truncate(1);
        assert_eq!(place_index(&mut placer, &cluster, 2), [ShardId::CATALOG]);
    }

    #[test]
    fn multi_shard_indexes_avoid_loaded_indexers_and_each_other() {
        let (mut placer, cluster) = (IndexPlacer::default(), create_cluster(&[90, 20, 20, 20, 20]));
        let mut shards = Vec::new();
        for _ in 0..4 {
            shards.extend(place_index(&mut placer, &cluster, 2));
            (0..3).for_each(|_| drop(place_index(&mut placer, &cluster, 1)));
        }
        let count_owned = |owner| shards.iter().filter(|shard| shard.0 % 5 == owner).count();
        assert_eq!([0, 1, 2, 3, 4].map(count_owned), [0, 2, 2, 2, 2]);
        assert_eq!(count_distinct(shards.iter().map(|shard| shard.0)), shards.len());
    }

    #[test]
    fn group_gets_separate_shards_of_few_indexers() {
        for (indexer_count, is_group, expected_owner_count) in [(60, true, 6), (60, false, 48), (6, true, 6)]
        {
            let (mut placer, cluster) = (IndexPlacer::default(), create_cluster(&vec![0; indexer_count]));
            placer.start_group();
            if !is_group {
                placer.end_group();
            }
            let shards: Vec<_> = (0..48).flat_map(|_| place_index(&mut placer, &cluster, 1)).collect();
            assert_eq!(
                count_distinct(shards.iter().map(|shard| shard.0 % indexer_count as u16)),
                expected_owner_count
            );
            assert!(indexer_count == 6 || count_distinct(shards.iter().map(|shard| shard.0)) == 48);
        }
    }
}
