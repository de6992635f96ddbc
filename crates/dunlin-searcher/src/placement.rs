//! Turns a snapshot into the tasks of a search, each with its unit. Everything here is a pure function of its arguments.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_cluster::UnitKey;
use dunlin_core::{SegmentId, TimeRange};
use dunlin_protocol::IndexMetadata;
use dunlin_query::SearchRequest;
use dunlin_segment::Shortcut;
use dunlin_views::Snapshot;

use crate::messages::SegmentTask;
use crate::routing::hash_search_shape;
use crate::topology::Topology;
use crate::units::{PlacementRules, SegmentPlacement, compute_shard_partition};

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
        let search_hash = LazyCell::new(|| hash_search_shape(request));
        for part in &snapshot.parts {
            let index = &indexes[part.index as usize];
            let place_segment =
                rules.create_placer(table, index, part.shard, &part.segments, &|| *search_hash);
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

    /// Moves the recent tasks of each index with many homes on a shard to the shard's partition, if `is_lookup`. That tests
    /// their filters, and calls only the homes of the segments that pass. See `journal/wide-searches.md`.
    pub(crate) fn move_lookup_to_partitions(&mut self, is_lookup: impl FnOnce() -> bool) {
        let recent_start = self.rules.recent_start;
        let find_part = |SegmentTask { index, entry, placement, .. }: &SegmentTask| {
            let is_filtered =
                entry.summary.filter_chunk_count > 0 && entry.summary.time_range.end >= recent_start;
            (is_filtered
                && !placement.unit.is_shard_unit()
                && entry.summary.row_count >= self.rules.config.min_distributed_segment_rows)
                .then_some((*index, entry.summary.id.shard))
        };
        let mut homes = BTreeMap::<_, BTreeSet<_>>::new();
        for task in &self.tasks {
            find_part(task)
                .into_iter()
                .for_each(|part| _ = homes.entry(part).or_default().insert(task.placement.unit));
        }
        homes.retain(|_, units| units.len() >= self.rules.config.min_filtered_home_count);
        if homes.is_empty() || !is_lookup() {
            return;
        }
        Shortcut::PartitionFilters.record_use();
        for task in &mut self.tasks {
            if let Some((_, shard)) = find_part(task).filter(|part| homes.contains_key(part)) {
                let unit = compute_shard_partition(&self.topology.state.assignment, shard);
                task.placement = SegmentPlacement { unit, fetch_unit: Some(task.placement.unit) };
            }
        }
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
