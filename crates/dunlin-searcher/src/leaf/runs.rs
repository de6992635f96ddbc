//! Counts or finds the matching rows of a search's runs, from their cells or their indexes. See `journal/runs.md`.
//!
//! Invariant: each segment's rows are counted once: by its run, or else by its job.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_core::{CpuPriority, ErrorKind, HashMap, Result, StepOptions, TimeRange};
use dunlin_query::{HitMode, IndexedRows, PartialResult, RunMatches, RunResult};
use dunlin_scheduler::{InlineSlot, Lane};
use dunlin_segment::Shortcut;
use futures::future::try_join_all;
use xxhash_rust::xxh3::Xxh3;

use super::run_indexes::{RunOutcome, RunSearch};
use super::{
    Execution, create_result_key, create_step_options, decode_deletes, get_delete_sequence,
    is_segment_failure, limit_inline_duration,
};
use crate::cells::CellKey;
use crate::column_indexes::{BuildMode, IndexedRun};
use crate::reading::RunRole;
use crate::runs::{form_runs, may_join_run};

/// After a run that took longer on the I/O thread, the remaining ones go to the CPU pool.
const MAX_FAST_RUN_DURATION: Duration = Duration::from_micros(500);
/// A run that takes longer starts again on the pool.
const MAX_INLINE_RUN_DURATION: Duration = Duration::from_millis(4);
/// Each search converts each deleted row, so with more of them the members are searched one by one.
const MAX_DELETED_ROW_COUNT: u64 = 8_192;
/// While searches wait longer for a core, the background pool gets none. Without the builds that overload would last.
const MAX_BACKGROUND_BUILD_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// A run, and the tasks of those of its members that the search has.
struct RunTasks {
    indexed: IndexedRun,
    /// Each has the position of its member and its task index.
    members: Vec<(usize, usize)>,
    role: RunRole,
    matches: Option<RunMatches>,
}

/// By task index, a member's matching rows in a time range, outside which it has nothing to add.
type MemberMatches = HashMap<usize, (IndexedRows, TimeRange)>;

impl Execution<'_> {
    /// Merges the counts and aggregations of the runs that can supply them. Returns the tasks that still need a job.
    pub(super) async fn search_runs(
        &self,
        task_indexes: &[usize],
        member_matches: &mut MemberMatches,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<(usize, RunRole)>> {
        let (mut runs, mut remaining) = self.group_by_run(task_indexes);
        if runs.is_empty() {
            return Ok(remaining);
        }
        let (environment, mut pool_searches, mut is_slow) = (&self.node.environment, Vec::new(), false);
        // One run with enough hits spares the later ones in the order of hits the search for theirs.
        let mut hit_times = TimeRange::ALL;
        for run in &mut runs {
            slot.acquire().await;
            if let Some(result) = self.find_cell(run)? {
                self.node.metrics.cell_hits.inc();
                Shortcut::Cell.record_use();
                self.merge_cached_result(&result)?;
                run.role = RunRole::from_result(&result, self.request.get_hit_limit());
                continue;
            }
            let Some(search) = self.create_run_search(run, hit_times) else { continue };
            if !is_slow {
                let start_time = environment.get_monotonic_time();
                let max_duration = limit_inline_duration(self.ticket, MAX_INLINE_RUN_DURATION);
                let outcome = self
                    .ticket
                    .limits
                    .run_step(StepOptions { max_duration, ..StepOptions::default() }, || {
                        search.search_indexes(&self.node.reads, BuildMode::Deferred)
                    });
                is_slow = environment.get_monotonic_time() - start_time > MAX_FAST_RUN_DURATION;
                if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Preempted) {
                    self.finish_run(run, search, outcome)?;
                    // A partial result could lack the hits of a run that is not counted, without knowing it.
                    if let ([_], Some(matches)) = (&self.plans[..], &run.matches)
                        && (run.role.is_counted() || !self.allows_failures)
                    {
                        hit_times = hit_times.intersect(matches.time_range);
                    }
                    continue;
                }
            }
            pool_searches.push((run, search));
        }
        if !pool_searches.is_empty() {
            slot.release();
            try_join_all(pool_searches.into_iter().map(|(run, search)| self.search_run_on_pool(run, search)))
                .await?;
        }
        for RunTasks { indexed, members, role, matches } in runs {
            if role == RunRole::HasNoMatch || role.is_counted() && self.request.get_hit_limit() == 0 {
                continue;
            }
            let matches = matches.zip(indexed.get_run().layout.get().and_then(Option::as_ref));
            for (position, task_index) in members {
                if let Some((matches, layout)) = &matches {
                    let is_in_range =
                        matches.time_range.overlaps(self.tasks[task_index].entry.summary.time_range);
                    let rows =
                        is_in_range.then(|| matches.select_segment_rows(layout.get_segment_rows(position)));
                    let Some(Some(rows)) = rows else { continue };
                    member_matches.insert(task_index, (rows, matches.time_range));
                }
                remaining.push((task_index, role));
            }
        }
        remaining.sort_unstable_by_key(|task| task.0);
        Ok(remaining)
    }

    /// Returns the runs of the search's tasks, and the tasks outside them. Forms runs for later searches.
    fn group_by_run(&self, task_indexes: &[usize]) -> (Vec<RunTasks>, Vec<(usize, RunRole)>) {
        let (node, wall_time) = (self.node, self.node.environment.get_wall_time());
        let (mut candidates, mut others) = (Vec::new(), Vec::with_capacity(task_indexes.len()));
        // Identifier filters find those faster. A count with such a condition is rather about a host or a pod.
        let needs_only_hits = self.request.size > 0 && self.request.aggregations.is_empty();
        for &task_index in task_indexes {
            let task = &self.tasks[task_index];
            let (summary, plan) = (&task.entry.summary, &self.plans[task.index as usize]);
            let is_candidate = may_join_run(summary, &node.config)
                && plan.is_exhaustive()
                && plan.may_use_caches()
                && !(plan.is_identifier_lookup() && needs_only_hits)
                && plan.get_time_range().overlaps(summary.time_range);
            if is_candidate { candidates.push(task_index) } else { others.push((task_index, RunRole::None)) }
        }
        if candidates.is_empty() {
            return (Vec::new(), others);
        }
        let (cache, mut runs, mut unassigned) =
            (&node.reads.column_indexes, Vec::<RunTasks>::new(), Vec::new());
        let ids = candidates.iter().map(|&task_index| (self.tasks[task_index].entry.summary.id, task_index));
        cache.visit_runs(ids, |task_index, membership| {
            let Some((indexed, position)) = membership else {
                unassigned.push(&self.tasks[task_index]);
                return others.push((task_index, RunRole::None));
            };
            match runs.iter_mut().rfind(|run| run.indexed == *indexed) {
                Some(run) => run.members.push((position, task_index)),
                None => {
                    let mut members = Vec::with_capacity(node.config.max_run_segment_count);
                    members.push((position, task_index));
                    runs.push(RunTasks {
                        indexed: indexed.clone(),
                        members,
                        role: RunRole::None,
                        matches: None,
                    });
                }
            }
        });
        for run in form_runs(unassigned, node.config.max_run_segment_count, wall_time) {
            cache.insert_run(run, self.ticket.get_tenant());
        }
        others.sort_unstable_by_key(|task| task.0);
        (runs, others)
    }

    fn get_run_plan<'a>(&'a self, run: &RunTasks) -> &'a Arc<dunlin_query::SearchPlan> {
        &self.plans[self.tasks[run.members[0].1].index as usize]
    }

    /// `None` if the search caches no result, or if its time range cuts the run.
    fn create_cell_key(&self, run: &RunTasks) -> Option<CellKey> {
        let (plan, time_range) = (self.get_run_plan(run), run.indexed.get_run().time_range);
        self.results.filter(|_| plan.get_time_range().covers(time_range))?;
        let mut hasher = Xxh3::new();
        plan.get_cache_key(time_range, HitMode::Skip).hash(&mut hasher);
        for &(_, task_index) in &run.members {
            let entry = &self.tasks[task_index].entry;
            (entry.summary.id, get_delete_sequence(entry)).hash(&mut hasher);
        }
        Some(CellKey { tenant: self.ticket.get_tenant(), hash: hasher.digest128() })
    }

    fn find_member_result(&self, run: &RunTasks, task_index: usize) -> Option<Arc<PartialResult>> {
        let (plan, entry) = (self.get_run_plan(run), &self.tasks[task_index].entry);
        self.results?.get(&create_result_key(plan, entry, entry.summary.time_range, HitMode::Skip))
    }

    /// Creates the cell if the result cache has the results of all members.
    fn find_cell(&self, run: &RunTasks) -> Result<Option<Arc<PartialResult>>> {
        let Some(key) = self.create_cell_key(run) else { return Ok(None) };
        if let Some(result) = self.node.cells.get_cell(&key) {
            return Ok(Some(result));
        }
        let find_result = |member: &(usize, usize)| self.find_member_result(run, member.1);
        let Some(parts) = run.members.iter().map(find_result).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        if parts.iter().map(|part| part.get_memory_size()).sum::<usize>()
            > self.node.cells.get_max_cell_bytes()
        {
            return Ok(None);
        }
        let mut merged = PartialResult::default();
        self.ticket.limits.run_step(create_step_options(self.ticket, self.allows_failures), || {
            parts.iter().try_for_each(|part| merged.merge(part, self.request))
        })?;
        let merged = Arc::new(merged);
        self.node.cells.insert_cell(key, merged.clone());
        Ok(Some(merged))
    }

    /// `None` if indexes cannot answer the plan, or if the deletes are many or invalid. A member's job reports the latter.
    fn create_run_search(&self, run: &mut RunTasks, hit_times: TimeRange) -> Option<RunSearch> {
        let plan = Some(self.get_run_plan(run)).filter(|plan| plan.may_search_runs())?;
        // A refresh of a dashboard searches only the few members that its time range cuts.
        let is_cached = |member: &&(usize, usize)| self.find_member_result(run, member.1).is_some();
        if !plan.has_only_counts() && 2 * run.members.iter().filter(is_cached).count() >= run.members.len() {
            run.role = RunRole::Uncounted;
            return None;
        }
        let deletes = run.members.iter().filter_map(|member| self.tasks[member.1].entry.deletes.as_ref());
        if deletes.map(|deletes| u64::from(deletes.row_count)).sum::<u64>() > MAX_DELETED_ROW_COUNT {
            return None;
        }
        let mut deleted_rows = Vec::new();
        for &(position, task_index) in &run.members {
            let deletes = decode_deletes(&self.tasks[task_index].entry).ok()?;
            deleted_rows.extend(deletes.iter().flatten().map(|row| (position, row)));
        }
        let may_have_hits = |&(_, task_index): &(usize, usize)| {
            let task = &self.tasks[task_index];
            hit_times.overlaps(task.entry.summary.time_range)
                && self.select_hit_mode(task) == Some(HitMode::Collect)
        };
        let hit_mode = if run.members.iter().any(may_have_hits) { HitMode::Collect } else { HitMode::Skip };
        Some(RunSearch {
            indexed: run.indexed.clone(),
            plan: plan.clone(),
            positions: run.members.iter().map(|member| member.0).collect(),
            deleted_rows,
            hit_mode,
        })
    }

    async fn search_run_on_pool(&self, run: &mut RunTasks, search: RunSearch) -> Result<()> {
        let _slot = self.ticket.acquire_slot(Lane::Pool).await;
        let (reads, limits) = (self.node.reads.clone(), self.ticket.limits.clone());
        let search_indexes = move || {
            (
                limits
                    .run_step(StepOptions::default(), || search.search_indexes(&reads, BuildMode::Deferred)),
                search,
            )
        };
        let (outcome, search) = self.ticket.run_pool_job(search_indexes).await?;
        self.finish_run(run, search, outcome)
    }

    fn finish_run(&self, run: &mut RunTasks, search: RunSearch, outcome: Result<RunOutcome>) -> Result<()> {
        let RunOutcome { result: RunResult { counts, matches }, is_build_due } = match outcome {
            // The job of the damaged segment reports it.
            Err(error) if is_segment_failure(&error) => RunOutcome::default(),
            outcome => outcome?,
        };
        let needs_hits = search.hit_mode == HitMode::Collect;
        if is_build_due {
            self.start_build(search);
        }
        let memory = &self.ticket.limits.memory;
        run.matches = matches.filter(|matches| memory.grow_by(matches.get_memory_size()).is_ok());
        run.role = RunRole::Uncounted;
        let Some(result) = counts else { return Ok(()) };
        run.role = match needs_hits {
            true => RunRole::from_result(&result, self.request.get_hit_limit()),
            false => RunRole::HasNoMatch,
        };
        self.node.metrics.executed_runs.inc();
        Shortcut::Run.record_use();
        self.merge_result(&result, Duration::ZERO)?;
        if let Some(key) = self.create_cell_key(run) {
            self.node.cells.insert_cell(key, Arc::new(result));
        }
        Ok(())
    }

    /// A run has at most one build queued or in progress. No search waits for it.
    fn start_build(&self, search: RunSearch) {
        let indexed = search.indexed.clone();
        if indexed.get_run().is_building.swap(true, Ordering::AcqRel) {
            return;
        }
        let (environment, reads, tenant) =
            (self.node.environment.clone(), self.node.reads.clone(), self.ticket.get_tenant());
        let priority = match self.node.scheduler.get_queue_delay() > MAX_BACKGROUND_BUILD_QUEUE_DELAY {
            true => CpuPriority::Foreground,
            false => CpuPriority::Background,
        };
        let builds = self.node.run_builds.clone();
        self.node.environment.spawn_task(async move {
            let _permit = builds.acquire().await;
            // A failed build costs only time.
            drop(environment.run_tenant_job(priority, tenant, move || search.build_indexes(&reads)).await);
            indexed.get_run().is_building.store(false, Ordering::Release);
        });
    }
}
