//! Decides which node searches each segment of a snapshot.
//!
//! A search fans out only as far as its rows justify, by the [`IndexClass`] of each index. A partition runs on one
//! of as many replicas as its load calls for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_cluster::Member;
use dunlin_core::{SegmentId, TimeRange, Timestamp};
use dunlin_protocol::{IndexMetadata, SegmentEntry};
use dunlin_query::SearchRequest;

use crate::leaf::estimate_row_count;
use crate::messages::SegmentTask;
use crate::node::SearcherNode;
use crate::peers::Hedging;
use crate::reading::RECENT_SPAN;
use crate::routing::{ReplicaPreference, compute_routing_key};
use crate::topology::{Cell, Topology, hash_index, hash_partition, hash_segment, hash_tail};
use crate::views::Snapshot;

/// The write rate of an index covers its segments that end within this time, and is averaged over at most the second.
const WRITE_RATE_SPANS: [Timestamp; 2] = [10_000_000_000, 120_000_000_000];
/// The shards whose small segments share a tail.
const SHARDS_PER_TAIL: usize = 3;
/// A tail keeps segments of up to this many times the usual limit, since those are merged again within seconds.
const TAIL_ROW_FACTOR: u32 = 2;
/// A search of several indexes keeps on its root those with up to this share of the rows that a root may search.
const SMALL_INDEX_DIVISOR: u64 = 10;

/// Where the segments of one index run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum IndexClass {
    /// On the root. Of several indexes, a request for each small one would cost more than a second copy of it.
    OnRoot,
    /// On the index's home, where searches of that index alone keep them cached.
    OnHome,
    /// Large segments by partition, and small ones as above. A search of this index alone has its home as its root.
    Partitioned,
    /// Small segments form partitions too, the tails. Each root would load them again after every merge.
    WriteHeavy,
}

#[derive(Clone, Copy, Default)]
struct IndexSize {
    /// Estimated, in the time range.
    searched_rows: u64,
    recent_rows: u64,
    lines_per_second: f64,
}

/// `segments` are of one shard. Late rows blur where a segment starts, so only the ends are used.
fn estimate_write_rate(segments: &[Arc<SegmentEntry>], wall_time: Timestamp) -> f64 {
    let get_age = |entry: &Arc<SegmentEntry>| wall_time.saturating_sub(entry.summary.time_range.end);
    let [min_span, max_span] = WRITE_RATE_SPANS;
    let (newest, older) = segments.split_at(segments.partition_point(|entry| get_age(entry) < min_span));
    let row_count: u64 = newest.iter().map(|entry| u64::from(entry.summary.row_count)).sum();
    row_count as f64 * 1e9 / older.first().map_or(max_span, get_age).min(max_span) as f64
}

fn classify_indexes(node: &SearcherNode, sizes: &[IndexSize]) -> Arc<[IndexClass]> {
    let config = &node.config;
    let max_local_rows =
        config.max_local_rows_per_core.saturating_mul(node.environment.get_core_count() as u64);
    // The last hour counts too, so that searches of different ranges agree on where a segment is cached.
    let count_rows = |size: &IndexSize| size.searched_rows.max(size.recent_rows);
    let is_small = |size: &&IndexSize| count_rows(size) <= max_local_rows / SMALL_INDEX_DIVISOR;
    let keeps_small_indexes =
        sizes.iter().filter(is_small).map(count_rows).sum::<u64>() <= max_local_rows.saturating_mul(2);
    let classify_index = |size: &IndexSize| match count_rows(size) {
        _ if size.lines_per_second > config.max_local_write_rate as f64 => IndexClass::WriteHeavy,
        row_count if row_count > max_local_rows => IndexClass::Partitioned,
        _ if sizes.len() == 1 || keeps_small_indexes && is_small(&size) => IndexClass::OnRoot,
        _ => IndexClass::OnHome,
    };
    sizes.iter().map(classify_index).collect()
}

/// No row of `indexes` outside this range affects the result.
pub(crate) fn compute_time_range(request: &SearchRequest, indexes: &[Arc<IndexMetadata>]) -> TimeRange {
    let groups = indexes
        .chunk_by(|first, second| request.stringless_fields.is_empty() && first.mapping == second.mapping);
    groups.fold(TimeRange::EMPTY, |range, group| {
        range.extend(request.select_index(&group[0].name).get_time_range(&group[0].mapping))
    })
}

/// Tasks that run on one node.
pub(crate) struct TaskGroup {
    /// The node to ask first, then the ones to fall back on. This node is among them.
    pub candidates: Vec<Arc<Member>>,
    pub hedging: Hedging,
    /// Ascending.
    pub task_indexes: Vec<usize>,
}

pub(crate) struct Placement<'a> {
    node: &'a SearcherNode,
    topology: Arc<Topology>,
    pub indexes: &'a [Arc<IndexMetadata>],
    /// In the order in which the search visits them.
    pub tasks: Vec<SegmentTask>,
    /// The estimated rows in the time range.
    pub row_count: u64,
    /// One for each index.
    classes: Arc<[IndexClass]>,
    routing_key: u64,
    /// Whether the search is expected not to wait for the store.
    pub is_recent: bool,
}

impl<'a> Placement<'a> {
    /// Leaves out the segments for which `is_excluded`.
    pub(crate) fn new(
        node: &'a SearcherNode,
        indexes: &'a [Arc<IndexMetadata>],
        snapshot: &Snapshot,
        request: &SearchRequest,
        time_range: TimeRange,
        is_excluded: impl Fn(SegmentId) -> bool,
    ) -> Self {
        let (mut tasks, mut sizes) = (Vec::new(), vec![IndexSize::default(); indexes.len()]);
        let wall_time = node.environment.get_wall_time();
        let recent_start = wall_time.saturating_sub(RECENT_SPAN);
        for part in &snapshot.parts {
            let size = &mut sizes[part.index as usize];
            size.lines_per_second += estimate_write_rate(&part.segments, wall_time);
            let start_time = time_range.start.min(recent_start);
            for entry in part.segments.iter().take_while(|entry| entry.summary.time_range.end >= start_time) {
                if entry.summary.time_range.end >= recent_start {
                    size.recent_rows +=
                        estimate_row_count(entry, TimeRange { start: recent_start, ..TimeRange::ALL });
                }
                if entry.summary.time_range.overlaps(time_range) && !is_excluded(entry.summary.id) {
                    size.searched_rows += estimate_row_count(entry, time_range);
                    tasks.push((part.index, entry));
                }
            }
        }
        if request.prefers_oldest_first() {
            tasks.sort_by_key(|(_, entry)| entry.summary.time_range.start);
        } else if snapshot.parts.len() > 1 {
            tasks.sort_by_key(|(_, entry)| Reverse(entry.summary.time_range.end));
        }
        let is_recent = time_range.start >= recent_start;
        let placement = Self {
            node,
            topology: node.peers.topology.get_topology(),
            indexes,
            tasks: Vec::new(),
            row_count: sizes.iter().map(|size| size.searched_rows).sum(),
            classes: classify_indexes(node, &sizes),
            routing_key: compute_routing_key(indexes),
            is_recent,
        };
        placement
            .with_tasks(tasks.into_iter().map(|(index, entry)| placement.create_task(index, entry)).collect())
    }

    fn with_tasks(&self, tasks: Vec<SegmentTask>) -> Self {
        Self { topology: self.topology.clone(), classes: self.classes.clone(), tasks, ..*self }
    }

    /// Places the announced segments of `snapshot` as this search would. `None` if there is none.
    pub(crate) fn place_announced(&self, snapshot: &Snapshot, time_range: TimeRange) -> Option<Self> {
        let segments =
            snapshot.parts.iter().flat_map(|part| part.announced.iter().map(|entry| (part.index, entry)));
        let segments = segments.filter(|(_, entry)| entry.summary.time_range.overlaps(time_range));
        let tasks: Vec<_> = segments.map(|(index, entry)| self.create_task(index, entry)).collect();
        (!tasks.is_empty() && self.indexes.len() == 1).then(|| self.with_tasks(tasks))
    }

    /// Places the fetches from those of the segments for which `has_hits`.
    ///
    /// Fetches read every column, several times the bytes of searches. So that these bytes are cached once
    /// and evenly, each recent segment of a partition has a home of its own for them, as has a large one that
    /// the many roots of a busy index search. An older one stays where it was searched, which may have read
    /// them from the store in the same round.
    pub(crate) fn place_fetches(&self, has_hits: impl Fn(SegmentId) -> bool) -> Self {
        let recent_start = self.node.environment.get_wall_time().saturating_sub(RECENT_SPAN);
        let (node, now) = (self.node, self.node.environment.get_monotonic_time());
        let create_task = |task: &SegmentTask| {
            let summary = &task.entry.summary;
            let has_own_home = summary.time_range.end >= recent_start
                && self.is_large_segment(task.index, &task.entry)
                && (task.home_key != task.cell_key
                    || node.load_estimator.count_replicas(task.cell_key, [0, 0], now) > 1);
            SegmentTask {
                home_key: if has_own_home { hash_segment(summary.id) } else { task.home_key },
                ..task.clone()
            }
        };
        self.with_tasks(
            self.tasks.iter().filter(|task| has_hits(task.entry.summary.id)).map(create_task).collect(),
        )
    }

    fn is_large_segment(&self, index: u32, entry: &SegmentEntry) -> bool {
        let factor = if self.classes[index as usize] == IndexClass::WriteHeavy { TAIL_ROW_FACTOR } else { 1 };
        entry.summary.row_count >= self.node.config.min_distributed_segment_rows.saturating_mul(factor)
    }

    fn create_task(&self, index: u32, entry: &Arc<SegmentEntry>) -> SegmentTask {
        let (IndexMetadata { uuid, shards, .. }, class) =
            (&*self.indexes[index as usize], self.classes[index as usize]);
        let cell_key = if class == IndexClass::OnRoot { self.routing_key } else { hash_index(*uuid) };
        let home_key = match class {
            IndexClass::Partitioned | IndexClass::WriteHeavy if self.is_large_segment(index, entry) => {
                hash_partition(*uuid, &entry.summary, self.node.config.partition_rows)
            }
            IndexClass::WriteHeavy => {
                let shard_index = shards.iter().position(|shard| *shard == entry.summary.id.shard);
                hash_tail(*uuid, shard_index.unwrap_or(0) / SHARDS_PER_TAIL)
            }
            _ => cell_key,
        };
        SegmentTask { index, entry: entry.clone(), cell_key, home_key, skips_hits: false, time_range: None }
    }

    /// Whether `task` runs in the cell at the top of its fill tree.
    pub(crate) fn is_in_first_cell(&self, task: &SegmentTask) -> bool {
        let first_cell = self.topology.current.rank_cells(task.cell_key).first().copied();
        self.select_cell(task).zip(first_cell).is_none_or(|(cell, first_cell)| std::ptr::eq(cell, first_cell))
    }

    fn select_cell(&self, task: &SegmentTask) -> Option<&Cell> {
        let local_cell = self.topology.get_local_cell().filter(|_| task.cell_key == self.routing_key);
        local_cell.or_else(|| self.topology.current.rank_cells(task.cell_key).first().copied())
    }

    /// The number of nodes that share the searches of one partition, whose tasks are at `task_indexes`.
    fn count_replicas(&self, task_indexes: &[usize]) -> usize {
        let (node, tasks) = (self.node, task_indexes.iter().map(|task_index| &self.tasks[*task_index]));
        let recent_start = node.environment.get_wall_time().saturating_sub(RECENT_SPAN);
        if self.indexes.len() > 1
            || tasks.clone().all(|task| task.entry.summary.time_range.end < recent_start)
        {
            return 1;
        }
        let row_count: u64 = tasks.map(|task| u64::from(task.entry.summary.row_count)).sum();
        node.load_estimator.count_replicas(
            self.routing_key,
            [row_count, task_indexes.len() as u64],
            node.environment.get_monotonic_time(),
        )
    }

    /// Returns the tasks that this node runs with no fallback, and the others. With `search_hash`, a
    /// partition goes to any of its replicas, and otherwise to its home.
    pub(crate) fn group_tasks(
        &self,
        task_indexes: impl Iterator<Item = usize>,
        search_hash: Option<u64>,
    ) -> (Vec<usize>, Vec<TaskGroup>) {
        let (node, peers) = (self.node, &self.node.peers);
        let (mut local_tasks, mut partitions) = (Vec::new(), BTreeMap::<u64, Vec<usize>>::new());
        for task_index in task_indexes {
            let task = &self.tasks[task_index];
            match task.home_key == self.routing_key {
                true => local_tasks.push(task_index),
                false => partitions.entry(task.home_key).or_default().push(task_index),
            }
        }
        if partitions.is_empty() {
            return (local_tasks, Vec::new());
        }
        let preference = ReplicaPreference {
            local_node: Some(node.local_member.id),
            search_hash: search_hash.unwrap_or_default(),
            random: node.environment.generate_random_u64(),
        };
        let (mut groups, mut groups_by_node) = (Vec::new(), BTreeMap::new());
        let local_queue_delay = node.scheduler.get_queue_delay();
        for (home_key, task_indexes) in partitions {
            let cell = self.select_cell(&self.tasks[task_indexes[0]]);
            let replica_count = search_hash.map_or(1, |_| self.count_replicas(&task_indexes));
            let replica_count = replica_count.min(cell.map_or(1, Cell::get_size));
            let ranked = cell.map(|cell| preference.rank_replicas(cell, home_key, replica_count));
            let mut candidates =
                peers.order_candidates(ranked.unwrap_or_default(), replica_count, local_queue_delay);
            if !candidates.iter().any(|member| peers.is_local(member)) {
                candidates.push(node.local_member.clone());
            }
            let hedging = if replica_count > 1 { Hedging::IfLate } else { Hedging::IfPeerLags }
                .enable_if(self.is_recent);
            if replica_count > 1 {
                // Two partitions on one node would have different second choices.
                groups.push(TaskGroup { candidates, hedging, task_indexes });
            } else if peers.is_local(&candidates[0]) {
                local_tasks.extend(task_indexes);
            } else {
                let group = groups_by_node.entry(candidates[0].id);
                let group = group.or_insert(TaskGroup { candidates, hedging, task_indexes: Vec::new() });
                group.task_indexes.extend(task_indexes);
            }
        }
        local_tasks.sort_unstable();
        groups_by_node.values_mut().for_each(|group| group.task_indexes.sort_unstable());
        groups.extend(groups_by_node.into_values());
        (local_tasks, groups)
    }
}
