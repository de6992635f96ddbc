//! Orders the rows of a merge's inputs, and divides them into output groups.
//!
//! Invariant: planning runs at most a few groups ahead of writing, and may stop for a missing chunk at any
//! group boundary.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use dunlin_core::Timestamp;

use super::merge_group::GroupRun;
use super::{GroupLimits, GroupSplitter, MergeInput, MergeRowMap};
use crate::packed::find_partition_point_near;
use crate::{NumberColumn, ReadResult, RowGroup};

/// Regrouping begins once this many groups' worth of rows wait. The remainder keeps the last group from being small.
const MAX_PENDING_GROUP_COUNT: u64 = 2;

type SortKey = (Timestamp, u64);

/// The group of one input that is being planned.
struct Cursor<'a> {
    group: RowGroup<'a>,
    timestamps: NumberColumn<'a>,
    sequences: NumberColumn<'a>,
}

impl<'a> Cursor<'a> {
    fn open(input: &MergeInput<'a>, group_index: usize) -> ReadResult<Option<Self>> {
        if group_index == input.reader.get_group_count() {
            return Ok(None);
        }
        let group = input.reader.get_group(group_index, input.source);
        Ok(Some(Self { group, timestamps: group.read_timestamps()?, sequences: group.read_sequences()? }))
    }

    #[inline]
    fn get_key(&self, row: u32) -> SortKey {
        (self.timestamps.get_i64(row), self.sequences.get_i64(row) as u64)
    }

    /// The end of the rows from `start` up to `limit`, by exponential search. It takes at least one row.
    fn find_run_end(&self, start: u32, limit: SortKey) -> u32 {
        find_partition_point_near(start + 1..self.group.get_row_count(), 0, |row| self.get_key(row) <= limit)
    }
}

pub(super) struct PlannedGroup {
    pub runs: Vec<GroupRun>,
    /// If set, the only run is a whole input group.
    pub is_copied: bool,
}

pub(super) struct MergePlanner {
    limits: GroupLimits,
    has_filter: bool,
    /// For each input, the group and the row within it that are planned next.
    pub positions: Vec<(usize, u32)>,
    /// Rows in output order that await regrouping, and their totals.
    pending_runs: VecDeque<GroupRun>,
    pending_rows: u64,
    pending_bytes: u64,
    pub planned_groups: VecDeque<PlannedGroup>,
    pub row_map: MergeRowMap,
}

impl MergePlanner {
    pub fn new(inputs: &[MergeInput<'_>], limits: GroupLimits, has_filter: bool) -> Self {
        Self {
            limits,
            has_filter,
            positions: vec![(0, 0); inputs.len()],
            pending_runs: VecDeque::with_capacity(inputs.len()),
            pending_rows: 0,
            pending_bytes: 0,
            planned_groups: VecDeque::new(),
            row_map: MergeRowMap::new(inputs),
        }
    }

    /// For each input, the first group that has an unwritten row.
    pub fn list_first_groups(&self) -> Vec<usize> {
        let mut groups: Vec<usize> = self.positions.iter().map(|&(group, _)| group).collect();
        for run in self.planned_groups.iter().flat_map(|group| &group.runs).chain(&self.pending_runs) {
            groups[run.input] = groups[run.input].min(run.group);
        }
        groups
    }

    /// On success `planned_groups` is empty only at the end of the merge. It reads the timestamps and sequence
    /// numbers of the groups at `positions`.
    pub fn plan_group(&mut self, inputs: &[MergeInput<'_>]) -> ReadResult<()> {
        if !self.planned_groups.is_empty() {
            return Ok(());
        }
        let cursors =
            inputs.iter().zip(&self.positions).map(|(input, &(group, _))| Cursor::open(input, group));
        let mut cursors = cursors.collect::<ReadResult<Vec<_>>>()?;
        let get_heap_entry = |input_index: usize, cursor: &Option<Cursor<'_>>, row: u32| {
            cursor.as_ref().map(|cursor| Reverse((cursor.get_key(row), input_index)))
        };
        let mut heap: BinaryHeap<_> = (cursors.iter().enumerate())
            .filter_map(|(index, cursor)| get_heap_entry(index, cursor, self.positions[index].1))
            .collect();
        while let Some(Reverse((_, input_index))) = heap.pop() {
            let (input, Some(cursor)) = (&inputs[input_index], &cursors[input_index]) else { continue };
            let ((group, mut start), row_count) = (self.positions[input_index], cursor.group.get_row_count());
            let end = heap.peek().map_or(row_count, |&Reverse((limit, _))| cursor.find_run_end(start, limit));
            let first_row = cursor.group.get_first_row();
            let deleted_rows = input.deleted_rows.map(|rows| rows.range(first_row + start..first_row + end));
            for run_end in deleted_rows.into_iter().flatten().map(|row| row - first_row).chain([end]) {
                if start < run_end {
                    self.add_run(inputs, GroupRun { input: input_index, group, rows: start..run_end });
                }
                start = run_end + 1;
            }
            self.positions[input_index] = if end == row_count { (group + 1, 0) } else { (group, end) };
            if !self.planned_groups.is_empty() {
                return Ok(());
            }
            if end == row_count {
                cursors[input_index] = Cursor::open(input, group + 1)?;
            }
            heap.extend(get_heap_entry(input_index, &cursors[input_index], self.positions[input_index].1));
        }
        self.plan_pending_runs(inputs, usize::MAX);
        Ok(())
    }

    fn is_large(&self, row_count: u64, source_bytes: u64) -> bool {
        row_count * 2 >= u64::from(self.limits.max_rows) || source_bytes * 2 >= self.limits.max_source_bytes
    }

    fn add_run(&mut self, inputs: &[MergeInput<'_>], run: GroupRun) {
        self.row_map.append_rows(run.input, run.rows.len() as u32);
        let statistics = run.open_group(inputs).get_statistics();
        let has_filter = inputs[run.input].reader.get_summary().filter_chunk_count > 0;
        let is_copied = run.rows.len() == statistics.row_count as usize
            && self.is_large(statistics.row_count.into(), statistics.source_bytes)
            && !run.open_group(inputs).may_have_stale_tokens()
            && (has_filter || !self.has_filter)
            && (self.pending_runs.is_empty() || self.is_large(self.pending_rows, self.pending_bytes));
        if is_copied {
            self.plan_pending_runs(inputs, usize::MAX);
            return self.planned_groups.push_back(PlannedGroup { runs: vec![run], is_copied });
        }
        self.pending_rows += run.rows.len() as u64;
        self.pending_bytes += run.rows.len() as u64 * statistics.get_bytes_per_row();
        self.pending_runs.push_back(run);
        while self.pending_rows >= MAX_PENDING_GROUP_COUNT * u64::from(self.limits.max_rows.max(1))
            || self.pending_bytes > MAX_PENDING_GROUP_COUNT.saturating_mul(self.limits.max_source_bytes)
        {
            self.plan_pending_runs(inputs, 1);
        }
    }

    /// Divides the pending rows evenly, and plans the first `max_group_count` groups.
    fn plan_pending_runs(&mut self, inputs: &[MergeInput<'_>], max_group_count: usize) {
        let mut splitter = match max_group_count {
            1 => GroupSplitter::new(self.limits, self.limits.max_rows.max(1).into(), 0),
            _ => GroupSplitter::new(self.limits, self.pending_rows, self.pending_bytes),
        };
        let (mut runs, mut group_count) = (Vec::with_capacity(inputs.len()), 0);
        while group_count < max_group_count
            && let Some(run) = self.pending_runs.front_mut()
        {
            let bytes_per_row = run.open_group(inputs).get_statistics().get_bytes_per_row();
            let (row_count, is_full) = splitter.add_rows(run.rows.len() as u32, bytes_per_row);
            runs.push(GroupRun { rows: run.rows.start..run.rows.start + row_count, ..*run });
            run.rows.start += row_count;
            self.pending_runs.pop_front_if(|run| run.rows.is_empty());
            self.pending_rows -= u64::from(row_count);
            self.pending_bytes -= u64::from(row_count) * bytes_per_row;
            if is_full || self.pending_rows == 0 {
                let runs = std::mem::take(&mut runs);
                self.planned_groups.push_back(PlannedGroup { runs, is_copied: false });
                group_count += 1;
            }
        }
    }
}
