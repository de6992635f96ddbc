//! Turns a snapshot into the tasks of a search, each with its unit. Everything here is a pure function of its arguments.

use std::cmp::Reverse;
use std::sync::Arc;

use dunlin_cluster::UnitKey;
use dunlin_core::{SegmentId, TimeRange};
use dunlin_protocol::IndexMetadata;
use dunlin_query::SearchRequest;
use dunlin_views::Snapshot;

use crate::messages::SegmentTask;
use crate::topology::Topology;
use crate::units::{PlacementRules, compute_shard_unit};

pub(crate) struct Placement<'a> {
    rules: PlacementRules<'a>,
    time_range: TimeRange,
    pub topology: Topology,
    /// The unit that the root searches itself, whether or not it is one of its replicas.
    pub root_unit: Option<UnitKey>,
    pub indexes: &'a [Arc<IndexMetadata>],
    /// In the order in which the search visits them.
    pub tasks: Vec<SegmentTask>,
    /// The announced segments in the time range.
    pub announced: Vec<SegmentTask>,
    /// Whether the search is expected not to wait for the store.
    pub is_recent: bool,
}

impl<'a> Placement<'a> {
    pub(crate) fn new(
        rules: PlacementRules<'a>,
        topology: Topology,
        root_unit: Option<UnitKey>,
        indexes: &'a [Arc<IndexMetadata>],
        time_range: TimeRange,
    ) -> Self {
        let (tasks, announced, is_recent) = (Vec::new(), Vec::new(), time_range.start >= rules.recent_start);
        Self { rules, time_range, topology, root_unit, indexes, tasks, announced, is_recent }
    }

    /// Adds a task for each segment of `snapshot` in the time range, except those for which `is_excluded`.
    pub(crate) fn add_snapshot(
        &mut self,
        snapshot: &Snapshot,
        request: &SearchRequest,
        is_excluded: impl Fn(SegmentId) -> bool,
    ) {
        let Self { rules, time_range, indexes, .. } = *self;
        let (table, tasks, announced) =
            (&self.topology.state.assignment, &mut self.tasks, &mut self.announced);
        for part in &snapshot.parts {
            let place_segment =
                rules.create_placer(table, &indexes[part.index as usize], part.shard, &part.segments);
            let segments = part.selected.as_ref().unwrap_or(&part.segments);
            let segment_count =
                segments.partition_point(|entry| entry.summary.time_range.end >= time_range.start);
            for (tasks, entries) in
                [(&mut *tasks, &segments[..segment_count]), (&mut *announced, &part.announced[..])]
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
        if request.size == 0 && snapshot.parts.iter().any(|part| part.selected.is_some()) {
            // Indexes ascend by name, so a bucket per index is appended to the merged result, not inserted.
            tasks.sort_by_key(|task| task.index);
        } else if request.prefers_oldest_first() {
            tasks.sort_by_key(|task| task.entry.summary.time_range.start);
        } else if snapshot.parts.len() > 1 {
            tasks.sort_by_key(|task| Reverse(task.entry.summary.time_range.end));
        }
    }

    /// Whether the task's segment no longer fits in the root's unit, which is busy, and its slot has no replicas yet. The
    /// root's replicas have its bytes, so they keep searching it, and the slot enters the table on them.
    pub(crate) fn is_leaving_root_unit(&self, task_index: usize) -> bool {
        let (SegmentTask { index, entry, placement, .. }, units) =
            (&self.tasks[task_index], &self.topology.state.assignment.units);
        let shard_unit = compute_shard_unit(self.indexes[*index as usize].uuid, entry.summary.id.shard);
        self.root_unit == Some(shard_unit)
            && entry.summary.time_range.end >= self.rules.recent_start
            && !units.contains_key(&placement.unit)
            && self.topology.is_busy(shard_unit)
    }

    /// Returns `task` as it is placed for fetches.
    pub(crate) fn place_fetch(&self, task: &SegmentTask) -> SegmentTask {
        let mut task = task.clone();
        task.move_to_home();
        task
    }

    /// Places the fetches from those of the segments for which `has_hits`.
    pub(crate) fn place_fetches(&self, has_hits: impl Fn(SegmentId) -> bool) -> Self {
        let tasks = self.tasks.iter().filter(|task| has_hits(task.entry.summary.id));
        let tasks = tasks.map(|task| self.place_fetch(task)).collect();
        Self { topology: self.topology.clone(), tasks, announced: Vec::new(), ..*self }
    }
}
