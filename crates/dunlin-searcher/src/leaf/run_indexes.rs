//! Searches and builds the indexes of one run, on the chunks that are in memory.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dunlin_core::{Result, SegmentSummary};
use dunlin_query::{HitMode, RunResult, SearchPlan};
use dunlin_segment::{IndexBudget, MissingChunks, ReadResult, RunLayout, RunSegments, SegmentVisitor};

use crate::column_indexes::{BuildMode, IndexedRun};
use crate::reading::SegmentReads;

/// The layout is built after this many searches of the run.
const MIN_LAYOUT_SCAN_COUNT: u32 = 6;

/// One search's use of the indexes of a run.
pub(super) struct RunSearch {
    pub indexed: IndexedRun,
    pub plan: Arc<SearchPlan>,
    /// Of the searched members.
    pub positions: Vec<usize>,
    /// For each deleted row, the position of its member and its row there.
    pub deleted_rows: Vec<(usize, u32)>,
    pub hit_mode: HitMode,
}

#[derive(Default)]
pub(super) struct RunOutcome {
    pub result: RunResult,
    /// Whether [`RunSearch::build_indexes`] would build one.
    pub is_build_due: bool,
}

struct CachedMembers<'a> {
    members: &'a [SegmentSummary],
    reads: &'a SegmentReads,
}

impl RunSegments for CachedMembers<'_> {
    fn get_segment_count(&self) -> usize {
        self.members.len()
    }

    fn read_segment(&self, position: usize, visit: &mut SegmentVisitor) -> ReadResult<()> {
        self.reads.read_from_memory(&self.members[position], visit)
    }
}

impl RunSearch {
    pub(super) fn search_indexes(&self, reads: &SegmentReads, build_mode: BuildMode) -> Result<RunOutcome> {
        let (run, handle) =
            (self.indexed.get_run(), reads.column_indexes.open_run(&self.indexed, build_mode));
        let scan_count = run.scan_count.fetch_add(1, Ordering::Relaxed);
        let layout = match run.layout.get() {
            Some(Some(layout)) => layout,
            Some(None) => return Ok(RunOutcome::default()),
            None => {
                let is_build_due = (scan_count >= MIN_LAYOUT_SCAN_COUNT
                    || handle.get_access().builds_eagerly)
                    && handle.may_build();
                return Ok(RunOutcome { result: RunResult::default(), is_build_due });
            }
        };
        let deleted_rows = self.deleted_rows.iter();
        let deleted_rows =
            deleted_rows.filter_map(|&(position, row)| layout.convert_segment_row(position, row));
        let members = &CachedMembers { members: &run.members, reads };
        let result = self.plan.search_run(
            handle.get_access(),
            (layout, members),
            &self.positions,
            deleted_rows.collect(),
            self.hit_mode,
        )?;
        Ok(RunOutcome { result, is_build_due: handle.has_deferred_build() })
    }

    /// Builds the layout and the indexes that are due for the plan, as far as their chunks are in memory.
    pub(super) fn build_indexes(&self, reads: &SegmentReads) -> Result<()> {
        let run = self.indexed.get_run();
        if run.layout.get().is_none() {
            let scan_count = run.scan_count.swap(0, Ordering::Relaxed);
            let handle = reads.column_indexes.open_run(&self.indexed, BuildMode::Immediate);
            // A layout that leaves no room for an index would be useless.
            let min_free_bytes =
                8 * run.members.iter().map(|member| member.row_count as usize).sum::<usize>();
            if !handle.reserve_bytes(min_free_bytes) {
                return Ok(());
            }
            let layout = RunLayout::build(&CachedMembers { members: &run.members, reads });
            handle.release_bytes(min_free_bytes);
            let Some(layout) = MissingChunks::default().record(layout)? else { return Ok(()) };
            if !handle.reserve_bytes(layout.as_ref().map_or(0, RunLayout::get_memory_size)) {
                return Ok(());
            }
            run.scan_count.fetch_add(scan_count, Ordering::Relaxed);
            run.layout.get_or_init(|| layout);
            run.members.iter().for_each(|member| reads.column_indexes.remove_indexes(member.id));
        }
        self.search_indexes(reads, BuildMode::Immediate).map(drop)
    }
}
