//! Counts and aggregates the small segments of many indexes on their combined segments. See `journal/combined-segments.md`.
//!
//! Invariants: each segment's rows are counted once: by a combined segment, or else by its job. The rows of a member that
//! the search has no task for count as deleted, whatever the reason.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, RequestLimits, Result, SegmentId, StepOptions, TimeRange};
use dunlin_query::{HitMode, PartialResult, ReadStrategy, SearchPlan, SegmentContext};
use dunlin_scheduler::{InlineSlot, Lane};
use dunlin_segment::{ColumnPaths, Shortcut};
use futures::{StreamExt, stream};
use roaring::RoaringBitmap;

use super::{Execution, estimate_result_bytes, estimate_row_count};
use crate::combined::{BuildRequest, CombinedTasks, may_combine_segment};
use crate::messages::SegmentTask;
use crate::reading::RunRole;

/// One pool job searches this many combined segments, which takes about a millisecond.
const BATCH_LENGTH: usize = 8;
/// Masking this many rows costs about as much as searching a member by itself.
const MASKED_ROWS_PER_MEMBER: usize = 2_048;
/// Each plan needs combined segments of its own, so one with fewer due segments gets none.
const MIN_MEMBER_COUNT: usize = 2;

/// The tasks of one plan that combined segments could answer.
struct PlanTasks {
    plan: Arc<SearchPlan>,
    /// `None` if they cannot answer this plan.
    paths: Option<ColumnPaths>,
    segments: Vec<(SegmentId, usize)>,
}

impl CombinedTasks {
    /// `None` if searching the members one by one is cheaper.
    fn search_members(
        &self,
        plan: &SearchPlan,
        limits: &Arc<RequestLimits>,
    ) -> Result<Option<PartialResult>> {
        let (combined, members) = (&self.combination.combined, &self.combination.members);
        let mut is_masked =
            Vec::from_iter(members.iter().map(|member| member.1.overlaps(plan.get_time_range())));
        self.members.iter().for_each(|member| is_masked[member.0] = false);
        let masked = (0..members.len()).filter(|&position| is_masked[position]);
        let masked = masked.map(|position| combined.get_member_rows(position));
        let masked_row_count: usize = masked.clone().map(<[u16]>::len).sum();
        if masked_row_count > MASKED_ROWS_PER_MEMBER * self.members.len() {
            return Ok(None);
        }
        let summary = &combined.segment.summary;
        let deletes = (masked_row_count > 0).then(|| {
            let mut bits = vec![0_u8; summary.row_count.div_ceil(8) as usize];
            masked.flatten().for_each(|&row| bits[usize::from(row) / 8] |= 1 << (row % 8));
            RoaringBitmap::from_lsb0_bytes(0, &bits)
        });
        let context = SegmentContext {
            summary,
            index_name: "",
            index_uuid: Default::default(),
            deletes: deletes.as_ref(),
            hit_mode: HitMode::Skip,
            time_range: TimeRange::ALL,
            read_strategy: ReadStrategy::default(),
            limits,
            indexes: None,
            matching_rows: None,
        };
        let search = || Ok(plan.search_segment(&context, &combined.reader, &combined.segment.bytes)?);
        limits.run_step(StepOptions::default(), search).map(Some)
    }
}

impl Execution<'_> {
    /// Merges the counts and aggregations that combined segments can supply for those of `tasks` that are in no run.
    /// Returns the tasks that still need a job.
    pub(super) async fn search_combined_segments(
        &self,
        mut tasks: Vec<(usize, RunRole)>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<(usize, RunRole)>> {
        let (node, min_count) = (self.node, self.node.config.min_combined_segment_count);
        if tasks.len() < min_count || self.indexes.len() < 2 || node.config.combined_cache_bytes == 0 {
            return Ok(tasks);
        }
        let searches = self.find_combined_searches(&tasks);
        if searches.is_empty() {
            return Ok(tasks);
        }
        slot.release();
        let (mut searches, mut batches) = (searches.into_iter().peekable(), Vec::new());
        while searches.peek().is_some() {
            batches.push(self.search_combined_batch(searches.by_ref().take(BATCH_LENGTH).collect()));
        }
        let mut batches = stream::iter(batches).buffer_unordered(node.environment.get_core_count());
        let mut roles = vec![RunRole::None; tasks.len()];
        while let Some(batch) = batches.next().await {
            for (search, role) in batch? {
                let counts = &mut *self.ticket.limits.read_counts.lock();
                for &(_, position) in &search.members {
                    let SegmentTask { index, entry, .. } = &self.tasks[tasks[position].0];
                    counts.searched_segment_count += 1;
                    counts.row_count +=
                        estimate_row_count(entry, self.plans[*index as usize].get_time_range());
                    roles[position] = role;
                }
            }
        }
        let (mut roles, needs_hits) = (roles.into_iter(), self.request.get_hit_limit() > 0);
        tasks.retain_mut(|task| match roles.next() {
            Some(RunRole::None) | None => true,
            Some(role) => {
                task.1 = role;
                role.is_counted() && needs_hits
            }
        });
        Ok(tasks)
    }

    /// The task indexes in the result are positions in `tasks`. Starts to combine the other segments if they are due.
    fn find_combined_searches(&self, tasks: &[(usize, RunRole)]) -> Vec<(Arc<SearchPlan>, CombinedTasks)> {
        let (node, tenant) = (self.node, self.ticket.get_tenant());
        // Identifier filters and key filters leave such a search little to scan.
        let needs_only_hits = self.request.size > 0 && self.request.aggregations.is_empty();
        let (mut groups, mut group_numbers) = (Vec::<PlanTasks>::new(), HashMap::default());
        for (position, &(task_index, role)) in tasks.iter().enumerate() {
            let task = &self.tasks[task_index];
            let plan = &self.plans[task.index as usize];
            let number = *group_numbers.entry(Arc::as_ptr(plan)).or_insert_with(|| {
                let paths =
                    plan.list_column_paths().filter(|_| !(plan.is_identifier_lookup() && needs_only_hits));
                groups.push(PlanTasks { plan: plan.clone(), paths, segments: Vec::new() });
                groups.len() - 1
            });
            if groups[number].paths.is_some() && role == RunRole::None && may_combine_segment(task) {
                groups[number].segments.push((task.entry.summary.id, position));
            }
        }
        let (mut searches, mut due_groups) = (Vec::new(), Vec::new());
        let max_row_count = node.combined.find_max_member_rows(tenant);
        for PlanTasks { plan, paths, segments } in groups {
            let Some(paths) = paths.filter(|_| segments.len() >= MIN_MEMBER_COUNT) else { continue };
            let (mut uncombined, now) = (Vec::new(), node.environment.get_monotonic_time());
            let found = node.combined.group_tasks((tenant, now), &paths, &segments, &mut uncombined);
            searches.extend(found.into_iter().map(|found| (plan.clone(), found)));
            let reads_all_paths = paths == ColumnPaths::All;
            uncombined.retain(|&position| {
                let task = &self.tasks[tasks[position].0];
                task.entry.summary.row_count <= max_row_count
                    && node.combined.record_search(task, reads_all_paths)
            });
            due_groups
                .extend((uncombined.len() >= MIN_MEMBER_COUNT).then_some((reads_all_paths, uncombined)));
        }
        let due_count: usize = due_groups.iter().map(|group| group.1.len()).sum();
        let member_count =
            || searches.iter().map(|search: &(_, CombinedTasks)| search.1.members.len()).sum::<usize>();
        tracing::debug!(
            task_count = tasks.len(),
            combined_count = searches.len(),
            member_count = member_count(),
            due_count,
            "found combined segments"
        );
        if due_count >= node.config.min_combined_segment_count
            && let Some(permit) = node.combined.try_start_round()
        {
            let create_request = |(reads_all_paths, positions): (bool, Vec<usize>)| {
                let mut due_tasks =
                    Vec::from_iter(positions.into_iter().map(|position| &self.tasks[tasks[position].0]));
                // Segments of similar size last about as long. Neighbouring names are searched together.
                due_tasks.sort_by_key(|task| (task.entry.summary.row_count.ilog2() / 4, task.index));
                let create_task =
                    |task: &SegmentTask| (task.clone(), self.indexes[task.index as usize].clone());
                BuildRequest { reads_all_paths, tasks: due_tasks.into_iter().map(create_task).collect() }
            };
            let (cache, requests) =
                (node.combined.clone(), due_groups.into_iter().map(create_request).collect());
            let builds =
                cache.run_builds(node.environment.clone(), node.reads.clone(), (tenant, permit), requests);
            node.environment.spawn_task(builds);
        }
        searches
    }

    /// Returns the searches whose results it has merged, each with the role of its members.
    async fn search_combined_batch(
        &self,
        searches: Vec<(Arc<SearchPlan>, CombinedTasks)>,
    ) -> Result<Vec<(CombinedTasks, RunRole)>> {
        let _slot = self.ticket.acquire_slot(Lane::Pool).await;
        let (limits, request, options) = (
            self.ticket.limits.clone(),
            self.request.clone(),
            StepOptions { ignores_deadline: self.allows_failures, max_duration: None },
        );
        let search_all = move || {
            let (mut merged, mut answered) = (PartialResult::default(), Vec::new());
            let mut memory = limits.memory.create_part();
            for (plan, search) in searches {
                // Masked rows may have caused an error. If it is the search's own, a member's job raises it again.
                let Ok(Some(result)) = search.search_members(&plan, &limits) else { continue };
                memory.grow_to(estimate_result_bytes(&merged) + estimate_result_bytes(&result))?;
                limits.run_step(options, || merged.merge(&result, &request))?;
                answered.push((search, RunRole::from_result(&result, request.get_hit_limit())));
            }
            Result::<_>::Ok((merged, answered))
        };
        let (merged, answered) = self.ticket.run_pool_job(search_all).await??;
        self.merge_result(&merged, Duration::ZERO)?;
        Shortcut::CombinedSegment.record_use_if(!answered.is_empty());
        self.node
            .metrics
            .combined_segments
            .inc_by(answered.iter().map(|search| search.0.members.len() as u64).sum());
        Ok(answered)
    }
}
