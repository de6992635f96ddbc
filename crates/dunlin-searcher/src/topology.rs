//! Which searchers serve an index or a segment.
//!
//! A key ranks the cells, and the nodes within a cell, by rendezvous hashing. The first node is its home,
//! the next one its second choice. Nodes may disagree about the ranking: it decides where bytes are cached,
//! never what a search returns.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member, MemberStatus, Membership};
use dunlin_core::{
    Environment, HashMap, IndexUuid, MonotonicTime, NodeId, SegmentId, SegmentSummary, Timestamp,
};
use parking_lot::Mutex;

use crate::SearcherConfig;

/// While searchers warm up or cool down, their shares are recomputed this often.
const WARM_UP_STEP: Duration = Duration::from_millis(250);
/// Searchers that joined within this time of one another are equally cold.
pub(crate) const GENERATION_GAP: Duration = Duration::from_secs(20);
const FULL_SHARE: u64 = 1 << 16;

/// The finalizer of SplitMix64, over two inputs.
pub(crate) fn mix_hashes(first: u64, second: u64) -> u64 {
    let mut hash = first ^ second.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}

pub(crate) fn hash_index(index: IndexUuid) -> u64 {
    mix_hashes(index.0, 0)
}

pub(crate) fn hash_segment(segment: SegmentId) -> u64 {
    mix_hashes(segment.number, u64::from(segment.shard.0) << 32 | u64::from(segment.epoch.0))
}

/// The key of the small segments of one group of a write-heavy index's shards.
pub(crate) fn hash_tail(index: IndexUuid, group_index: usize) -> u64 {
    mix_hashes(hash_index(index), group_index as u64)
}

/// The key that a segment shares with its neighbours in time, about `partition_rows` rows in all.
///
/// It depends on the segment alone, so no segment changes homes as its index grows.
pub(crate) fn hash_partition(index: IndexUuid, summary: &SegmentSummary, partition_rows: u64) -> u64 {
    let SegmentSummary { id, time_range, row_count, .. } = summary;
    let row_interval = time_range.end.abs_diff(time_range.start) / u64::from(*row_count).max(1);
    let length_bits = row_interval.saturating_mul(partition_rows).max(1).ilog2().min(61) + 1;
    let period = mix_hashes((time_range.end >> length_bits) as u64, length_bits.into());
    mix_hashes(mix_hashes(index.0, id.shard.0.into()), period)
}

struct CellMember {
    member: Arc<Member>,
    /// Out of `FULL_SHARE`. A searcher that is warming up or cooling down ranks last for the other keys.
    share: u64,
}

impl CellMember {
    fn compute_score(&self, key: u64) -> u64 {
        let hash = mix_hashes(key, self.member.id.0);
        u64::from(hash % FULL_SHARE < self.share) << 63 | hash >> 1
    }
}

pub(crate) struct Cell {
    id: u32,
    weight: f64,
    members: Vec<CellMember>,
}

impl Cell {
    /// Lowest for a share of the keys that is proportional to the cell's warm cores.
    pub(crate) fn compute_distance(&self, key: u64) -> f64 {
        let fraction = ((mix_hashes(!key, u64::from(self.id)) >> 11) + 1) as f64 / (1u64 << 53) as f64;
        -fraction.ln() / self.weight
    }

    pub(crate) fn get_size(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn contains_node(&self, node: NodeId) -> bool {
        self.members.iter().any(|entry| entry.member.id == node)
    }

    pub(crate) fn rank_members(&self, key: u64) -> Vec<&Arc<Member>> {
        let mut scored: Vec<_> =
            self.members.iter().map(|entry| (!entry.compute_score(key), &entry.member)).collect();
        scored.sort_unstable_by_key(|(score, _)| *score);
        scored.into_iter().map(|(_, member)| member).collect()
    }

    pub(crate) fn find_home(&self, key: u64) -> &Arc<Member> {
        let home = self.members.iter().max_by_key(|entry| entry.compute_score(key));
        &home.expect("a cell is never empty").member
    }
}

/// Searchers, grouped into cells.
#[derive(Default)]
pub(crate) struct Layout {
    cells: Vec<Cell>,
}

impl Layout {
    fn build(
        state: &ClusterState,
        config: &SearcherConfig,
        get_share: impl Fn(&Member) -> Option<u64>,
    ) -> Self {
        let mut cells = Vec::<Cell>::new();
        for cell in &state.cells {
            for member in &cell.members {
                let Some(share) = get_share(member) else { continue };
                let id = if config.use_single_ring { 0 } else { cell.id.0 };
                if cells.last().is_none_or(|last| last.id != id) {
                    cells.push(Cell { id, weight: 0.0, members: Vec::new() });
                }
                if let Some(last) = cells.last_mut() {
                    last.weight += f64::from(member.core_count.max(1)) * share as f64;
                    last.members.push(CellMember { member: member.clone(), share });
                }
            }
        }
        Self { cells }
    }

    pub(crate) fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    pub(crate) fn get_largest_cell_size(&self) -> usize {
        self.cells.iter().map(Cell::get_size).max().unwrap_or(0)
    }

    pub(crate) fn list_members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.cells.iter().flat_map(|cell| &cell.members).map(|entry| &entry.member)
    }

    pub(crate) fn rank_cells(&self, key: u64) -> Vec<&Cell> {
        if let [cell] = &self.cells[..] {
            return vec![cell];
        }
        let mut scored: Vec<_> = self.cells.iter().map(|cell| (cell.compute_distance(key), cell)).collect();
        scored.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        scored.into_iter().map(|(_, cell)| cell).collect()
    }
}

/// One node's picture of the search tier.
pub(crate) struct Topology {
    /// The searchers that take new work.
    pub current: Layout,
    pub searcher_count: usize,
    local_cell_index: Option<usize>,
    version: u64,
    expiry_time: MonotonicTime,
}

impl Topology {
    pub(crate) fn build(
        state: &ClusterState,
        config: &SearcherConfig,
        local_node: NodeId,
        wall_time: Timestamp,
        now: MonotonicTime,
        drain_times: &HashMap<NodeId, MonotonicTime>,
    ) -> Self {
        let get_age = |member: &Member| {
            Duration::from_nanos(wall_time.saturating_sub(member.join_time).max(0).unsigned_abs())
        };
        let get_share = |member: &Member| match get_age(member) {
            age if age >= config.warm_up_duration => FULL_SHARE,
            // New searchers may outnumber old ones severalfold, so a linear share would move most keys at once.
            age => {
                1 + (age.div_duration_f64(config.warm_up_duration).powi(2) * (FULL_SHARE - 1) as f64) as u64
            }
        };
        let get_remaining_share = |member: &Member| {
            let remaining_time =
                config.cool_down_duration.checked_sub(now - *drain_times.get(&member.id)?)?;
            let share = remaining_time.div_duration_f64(config.cool_down_duration) * get_share(member) as f64;
            (share >= 1.0).then_some(share as u64)
        };
        let mut current = Layout::build(state, config, |member| {
            member.is_ready().then(|| get_share(member)).or_else(|| get_remaining_share(member))
        });
        if current.cells.is_empty() {
            // Draining searchers still answer.
            let is_draining = |member: &Member| member.status == MemberStatus::Draining;
            current = Layout::build(state, config, |member| is_draining(member).then_some(FULL_SHARE));
        }
        let is_changing = !drain_times.is_empty()
            || current.list_members().any(|member| get_age(member) < config.warm_up_duration);
        Self {
            searcher_count: current.list_members().count(),
            local_cell_index: current.cells.iter().position(|cell| cell.contains_node(local_node)),
            current,
            version: state.topology_version,
            expiry_time: now + if is_changing { WARM_UP_STEP } else { GENERATION_GAP },
        }
    }

    /// `None` on an indexer, and on a searcher that is joining or has cooled down.
    pub(crate) fn get_local_cell(&self) -> Option<&Cell> {
        self.local_cell_index.map(|index| &self.current.cells[index])
    }
}

/// Derives the [`Topology`] from the membership when either has changed.
pub(crate) struct TopologyTracker {
    environment: Environment,
    membership: Membership,
    config: SearcherConfig,
    topology: Mutex<Option<Arc<Topology>>>,
    /// When this node first saw each draining searcher drain.
    drain_times: Mutex<HashMap<NodeId, MonotonicTime>>,
}

impl TopologyTracker {
    pub(crate) fn new(environment: Environment, membership: Membership, config: SearcherConfig) -> Self {
        Self { environment, membership, config, topology: Mutex::new(None), drain_times: Mutex::default() }
    }

    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        let state = self.membership.get_state();
        let now = self.environment.get_monotonic_time();
        let mut cached = self.topology.lock();
        cached.take_if(|topology| topology.version != state.topology_version || topology.expiry_time <= now);
        let build_topology = || {
            let (local_node, wall_time) = (self.membership.get_node_id(), self.environment.get_wall_time());
            let mut drain_times = self.drain_times.lock();
            let searchers = state.cells.iter().flat_map(|cell| &cell.members);
            *drain_times = searchers
                .filter(|member| member.status == MemberStatus::Draining)
                .map(|member| (member.id, drain_times.get(&member.id).copied().unwrap_or(now)))
                .collect();
            Arc::new(Topology::build(&state, &self.config, local_node, wall_time, now, &drain_times))
        };
        cached.get_or_insert_with(build_topology).clone()
    }
}

#[cfg(test)]
mod tests;
