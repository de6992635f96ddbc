//! Decides which node searches each segment of a snapshot.
//!
//! The root searches its own unit, and any other that it serves. Each remaining unit goes to one of its replicas.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_cluster::{Member, UnitKey};
use dunlin_core::{SegmentId, TimeRange};
use dunlin_protocol::IndexMetadata;
use dunlin_query::SearchRequest;
use dunlin_views::Snapshot;

use crate::config::RECENT_SPAN;
use crate::messages::SegmentTask;
use crate::node::SearcherNode;
use crate::peers::Hedging;
use crate::topology::{Ranking, ReplicaPreference, Topology};
use crate::units::{PlacementRules, compute_fetch_placement};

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
    pub topology: Topology,
    root_unit: Option<UnitKey>,
    pub indexes: &'a [Arc<IndexMetadata>],
    /// In the order in which the search visits them.
    pub tasks: Vec<SegmentTask>,
    /// The announced segments in the time range.
    pub announced: Vec<SegmentTask>,
    /// Whether the search is expected not to wait for the store.
    pub is_recent: bool,
}

impl<'a> Placement<'a> {
    /// Leaves out the segments for which `is_excluded`.
    pub(crate) fn new(
        node: &'a SearcherNode,
        root_unit: Option<UnitKey>,
        indexes: &'a [Arc<IndexMetadata>],
        snapshot: &Snapshot,
        request: &SearchRequest,
        time_range: TimeRange,
        is_excluded: impl Fn(SegmentId) -> bool,
    ) -> Self {
        let topology = node.peers.topology.get_topology();
        let rules = PlacementRules {
            table: &topology.state.assignment,
            config: &node.config,
            core_count: node.environment.get_core_count() as u64,
            recent_start: node.environment.get_wall_time().saturating_sub(RECENT_SPAN),
        };
        let (mut tasks, mut announced) = (Vec::new(), Vec::new());
        for part in &snapshot.parts {
            let place_segment =
                rules.create_placer(&indexes[part.index as usize], part.shard, &part.segments);
            let segment_count =
                part.segments.partition_point(|entry| entry.summary.time_range.end >= time_range.start);
            for (tasks, entries) in
                [(&mut tasks, &part.segments[..segment_count]), (&mut announced, &part.announced[..])]
            {
                let entries = entries.iter().filter(|entry| {
                    entry.summary.time_range.overlaps(time_range) && !is_excluded(entry.summary.id)
                });
                tasks.extend(entries.map(|entry| SegmentTask {
                    index: part.index,
                    entry: entry.clone(),
                    placement: place_segment(&entry.summary),
                    skips_hits: false,
                }));
            }
        }
        if request.prefers_oldest_first() {
            tasks.sort_by_key(|task| task.entry.summary.time_range.start);
        } else if snapshot.parts.len() > 1 {
            tasks.sort_by_key(|task| Reverse(task.entry.summary.time_range.end));
        }
        let is_recent = time_range.start >= rules.recent_start;
        Self { node, topology, root_unit, indexes, tasks, announced, is_recent }
    }

    /// For a search whose views other nodes take.
    pub(crate) fn create_empty(
        node: &'a SearcherNode,
        root_unit: Option<UnitKey>,
        indexes: &'a [Arc<IndexMetadata>],
        time_range: TimeRange,
    ) -> Self {
        let topology = node.peers.topology.get_topology();
        Self {
            node,
            topology,
            root_unit,
            indexes,
            tasks: Vec::new(),
            announced: Vec::new(),
            is_recent: time_range.start >= node.environment.get_wall_time().saturating_sub(RECENT_SPAN),
        }
    }

    pub(crate) fn create_preference(&self, search_hash: Option<u64>) -> ReplicaPreference {
        let random = self.node.environment.generate_random_u64();
        ReplicaPreference {
            local_node: Some(self.node.local_member.id),
            search_hash: search_hash.unwrap_or(random),
            random,
        }
    }

    /// Returns a group for `unit` that has no task yet.
    pub(crate) fn create_group(&self, unit: UnitKey, preference: &ReplicaPreference) -> TaskGroup {
        let (node, peers) = (self.node, &self.node.peers);
        let Ranking { members, warm_count } = self.topology.rank_searchers(unit, preference);
        let mut candidates = peers.order_candidates(members, warm_count, node.scheduler.get_queue_delay());
        if !candidates.iter().any(|member| peers.is_local(member)) {
            candidates.push(node.local_member.clone());
        }
        let hedging = Hedging::IfLate.enable_if(self.is_recent && warm_count > 1);
        TaskGroup { candidates, hedging, task_indexes: Vec::new() }
    }

    /// Returns `task` as it is placed for fetches.
    pub(crate) fn place_fetch(&self, task: &SegmentTask) -> SegmentTask {
        let mut task = task.clone();
        if task.placement.is_fetched_elsewhere {
            task.placement = compute_fetch_placement(
                &self.node.config,
                self.indexes[task.index as usize].uuid,
                &task.entry.summary,
            );
        }
        task
    }

    /// Places the fetches from those of the segments for which `has_hits`.
    pub(crate) fn place_fetches(&self, has_hits: impl Fn(SegmentId) -> bool) -> Self {
        let tasks = self.tasks.iter().filter(|task| has_hits(task.entry.summary.id));
        let tasks = tasks.map(|task| self.place_fetch(task)).collect();
        Self { topology: self.topology.clone(), tasks, announced: Vec::new(), ..*self }
    }

    /// Returns the tasks that this node runs with no fallback, and the others. Equal values of `search_hash` choose
    /// the same replicas.
    pub(crate) fn group_tasks(
        &self,
        task_indexes: impl Iterator<Item = usize>,
        search_hash: Option<u64>,
    ) -> (Vec<usize>, Vec<TaskGroup>) {
        let (node, peers) = (self.node, &self.node.peers);
        let (mut local_tasks, mut units) = (Vec::new(), BTreeMap::<UnitKey, Vec<usize>>::new());
        for task_index in task_indexes {
            match self.tasks[task_index].placement.unit {
                unit if Some(unit) == self.root_unit => local_tasks.push(task_index),
                unit => units.entry(unit).or_default().push(task_index),
            }
        }
        if units.is_empty() {
            return (local_tasks, Vec::new());
        }
        let preference = self.create_preference(search_hash);
        let (mut groups, mut groups_by_node) = (Vec::new(), BTreeMap::new());
        for (unit, task_indexes) in units {
            let TaskGroup { candidates, hedging, .. } = self.create_group(unit, &preference);
            if peers.is_local(&candidates[0]) {
                node.load_meter.record_arrival(unit, None);
                local_tasks.extend(task_indexes);
            } else if hedging == Hedging::IfLate {
                // Two units on one node would have different second choices.
                groups.push(TaskGroup { candidates, hedging, task_indexes });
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
