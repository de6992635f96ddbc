//! Groups the large, recent segments of one index and shard into runs, which a search handles as one.
//! See `journal/runs.md`.
//!
//! Invariant: a run's members never change. A search uses only the rows of those for which it has a task.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32};

use dunlin_core::{SegmentSummary, TimeRange, Timestamp};
use dunlin_segment::{MAX_INDEXED_ROWS, RunLayout};

use crate::config::{RECENT_SPAN, SearcherConfig};
use crate::messages::SegmentTask;
use crate::units::has_late_lines;

const MINUTE: Timestamp = 60_000_000_000;
/// Between the ends of a run's first and last member.
const MAX_RUN_SPAN: Timestamp = 15 * MINUTE;
/// Segments that ended this long ago wait for no further members.
const CLOSING_AGE: Timestamp = 5 * MINUTE;
const MIN_MEMBER_COUNT: usize = 3;

pub(crate) struct Run {
    pub members: Vec<SegmentSummary>,
    pub time_range: TimeRange,
    /// Holds `None` if the members allow no layout.
    pub layout: OnceLock<Option<RunLayout>>,
    /// The searches that used or lacked the layout.
    pub scan_count: AtomicU32,
    /// Whether a build is queued or in progress.
    pub is_building: AtomicBool,
}

/// A segment of late lines would make most time ranges cut its run.
pub(crate) fn may_join_run(summary: &SegmentSummary, config: &SearcherConfig) -> bool {
    (summary.byte_count >= config.min_run_segment_bytes || summary.row_count >= config.min_run_segment_rows)
        && !has_late_lines(summary)
}

/// Returns the runs that the recent segments of `tasks`, which are in none, can form now.
pub(crate) fn form_runs(
    mut tasks: Vec<&SegmentTask>,
    max_member_count: usize,
    wall_time: Timestamp,
) -> Vec<Run> {
    let get_group = |task: &SegmentTask| (task.index, task.entry.summary.id.shard, task.placement.unit);
    let get_end = |task: &SegmentTask| task.entry.summary.time_range.end;
    tasks.retain(|task| get_end(task) >= wall_time.saturating_sub(RECENT_SPAN));
    tasks.sort_by_key(|task| (get_group(task), get_end(task)));
    let mut runs = Vec::new();
    for mut remaining in tasks.chunk_by(|left, right| get_group(left) == get_group(right)) {
        while let [first, ..] = remaining {
            let mut row_count = 0;
            let fitting = remaining.iter().take(max_member_count).take_while(|task| {
                row_count += u64::from(task.entry.summary.row_count);
                row_count <= MAX_INDEXED_ROWS.into()
                    && get_end(task).saturating_sub(get_end(first)) <= MAX_RUN_SPAN
            });
            let (members, others) = remaining.split_at(fitting.count().max(1));
            let is_closed = !others.is_empty()
                || members.len() == max_member_count
                || get_end(members[members.len() - 1]) < wall_time.saturating_sub(CLOSING_AGE);
            if is_closed && members.len() >= MIN_MEMBER_COUNT.min(max_member_count) {
                runs.push(Run::new(members.iter().map(|task| task.entry.summary.clone()).collect()));
            }
            remaining = others;
        }
    }
    runs
}

impl Run {
    pub(crate) fn new(members: Vec<SegmentSummary>) -> Self {
        let time_range =
            members.iter().fold(TimeRange::EMPTY, |range, member| range.extend(member.time_range));
        let (layout, scan_count, is_building) = Default::default();
        Self { members, time_range, layout, scan_count, is_building }
    }
}
