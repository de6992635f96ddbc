//! Runs segment jobs on the CPU pool, in batches, with one worker per core. See `journal/search-batches.md`.
//!
//! A worker merges its results on the pool, and large workers' results merge in pairs, also on the pool.
//!
//! Invariants: a worker holds a slot for one batch only, so the scheduler can reorder searches between batches.
//! It holds no slot and no cache placeholder while it waits for another search's result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, ReservationPart, Result, StepOptions};
use dunlin_query::{HitMode, PartialResult, SearchRequest};
use dunlin_scheduler::Lane;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::leaf::{Execution, SegmentWork, estimate_result_bytes};
use crate::reading::{SegmentJob, SegmentReads};

/// The estimated duration of a batch. Batches shrink to the minimum as the queue empties, so workers end together.
const MIN_BATCH_DURATION: Duration = Duration::from_micros(500);
const MAX_BATCH_DURATION: Duration = Duration::from_millis(3);
/// A batch that exceeds its estimate starts no job after this long.
const BATCH_TIMEOUT: Duration = Duration::from_millis(4);
/// A worker's result moves into the search's result at this size, which bounds the memory for duplicate buckets.
const MAX_WORKER_RESULT_BYTES: usize = 32 << 20;
/// Merging a smaller result costs less than a job on the pool.
const MIN_POOL_MERGE_BYTES: usize = 64 << 10;
/// This close to the deadline, workers keep no result between batches, so that a partial response includes it.
const DEADLINE_MARGIN: Duration = Duration::from_secs(1);

pub(super) type PreparedJob = (SegmentJob, SegmentWork);

struct WorkerResult<'a> {
    result: PartialResult,
    /// Covers `result`.
    memory: ReservationPart<'a>,
}

/// What the workers of one search share.
struct WorkerState<'a> {
    queue: VecDeque<PreparedJob>,
    /// The total `SegmentWork::cost` of `queue`.
    queued_cost: u128,
    blocked: Vec<SegmentJob>,
    /// The result of a finished worker, which the next one to finish merges with its own.
    unpaired_result: Option<WorkerResult<'a>>,
}

impl WorkerState<'_> {
    fn pop_job(&mut self) -> Option<PreparedJob> {
        self.queue.pop_front().inspect(|(_, work)| self.queued_cost -= u128::from(work.cost))
    }

    fn requeue_job(&mut self, job: PreparedJob) {
        self.queued_cost += u128::from(job.1.cost);
        self.queue.push_front(job);
    }
}

/// Searches a non-empty prefix of `jobs`, merges the results into `merged`, and returns the outcomes of that prefix.
fn search_batch(
    (environment, reads): (&Environment, &SegmentReads),
    request: &SearchRequest,
    merge_options: StepOptions,
    jobs: &mut [PreparedJob],
    merged: &mut PartialResult,
) -> Result<Vec<Result<Option<PartialResult>>>> {
    let end_time = environment.get_monotonic_time() + BATCH_TIMEOUT;
    let mut outcomes = Vec::with_capacity(jobs.len());
    for (job, work) in jobs {
        let outcome = work.search_segment(reads, job, None);
        if let Ok(Some(result)) = &outcome {
            work.limits.run_step(merge_options, || merged.merge(result, request))?;
        }
        outcomes.push(outcome);
        if environment.get_monotonic_time() >= end_time {
            break;
        }
    }
    Ok(outcomes)
}

impl<'a> Execution<'a> {
    /// Returns the jobs that lack chunks.
    pub(super) async fn run_batches(&self, jobs: Vec<PreparedJob>) -> Result<Vec<SegmentJob>> {
        let worker_count = self.node.environment.get_core_count().min(jobs.len());
        let state = Mutex::new(WorkerState {
            queued_cost: jobs.iter().map(|(_, work)| u128::from(work.cost)).sum(),
            queue: jobs.into(),
            blocked: Vec::new(),
            unpaired_result: None,
        });
        try_join_all((0..worker_count).map(|_| self.run_worker(&state))).await?;
        let WorkerState { blocked, unpaired_result, .. } = state.into_inner();
        if let Some(merged) = unpaired_result {
            let _slot = self.ticket.acquire_slot(Lane::Inline).await;
            self.merge_worker_result(merged)?;
        }
        Ok(blocked)
    }

    fn create_worker_result(&self) -> WorkerResult<'a> {
        WorkerResult { result: PartialResult::default(), memory: self.ticket.limits.memory.create_part() }
    }

    fn merge_worker_result(&self, WorkerResult { result, memory }: WorkerResult) -> Result<()> {
        drop(memory);
        self.merge_result(&result, Duration::ZERO)
    }

    fn create_merge_options(&self) -> StepOptions {
        StepOptions { ignores_deadline: self.allows_failures, max_duration: None }
    }

    async fn run_worker(&self, state: &Mutex<WorkerState<'a>>) -> Result<()> {
        let mut merged = self.create_worker_result();
        while !state.lock().queue.is_empty() {
            self.run_next_batch(state, &mut merged).await?;
        }
        if estimate_result_bytes(&merged.result) < MIN_POOL_MERGE_BYTES {
            return self.merge_worker_result(merged);
        }
        loop {
            let WorkerResult { result: other, memory: other_memory } = {
                let unpaired_result = &mut state.lock().unpaired_result;
                let Some(other) = unpaired_result.take() else {
                    *unpaired_result = Some(merged);
                    return Ok(());
                };
                other
            };
            let _slot = self.ticket.acquire_slot(Lane::Pool).await;
            let (request, limits) = (self.request.clone(), self.ticket.limits.clone());
            let (mut result, options) = (merged.result, self.create_merge_options());
            let merge_pair =
                move || limits.run_step(options, || result.merge(&other, &request)).map(|()| result);
            merged.result = self.ticket.run_pool_job(merge_pair).await??;
            drop(other_memory);
            merged.memory.grow_to(estimate_result_bytes(&merged.result))?;
        }
    }

    /// Returns the next job that the hits merged since its preparation have not ruled out.
    fn take_next_job(&self, state: &Mutex<WorkerState>) -> Result<Option<PreparedJob>> {
        loop {
            let Some((job, work)) = state.lock().pop_job() else { return Ok(None) };
            if self.select_hit_mode(&self.tasks[job.task_index]) == Some(work.hit_mode) {
                return Ok(Some((job, work)));
            }
            if let Some(work) = self.prepare_work(&job)? {
                return Ok(Some((job, work)));
            }
        }
    }

    async fn run_next_batch(
        &self,
        state: &Mutex<WorkerState<'a>>,
        merged: &mut WorkerResult<'a>,
    ) -> Result<()> {
        let node = self.node;
        let cost_share = state.lock().queued_cost / (2 * node.environment.get_core_count() as u128);
        let mut remaining_duration = self
            .estimate_duration(cost_share.try_into().unwrap_or(u64::MAX))
            .clamp(MIN_BATCH_DURATION, MAX_BATCH_DURATION);
        let (mut jobs, mut placeholders) = (Vec::new(), Vec::new());
        while !remaining_duration.is_zero()
            && let Some((job, work)) = self.take_next_job(state)?
        {
            remaining_duration = remaining_duration.saturating_sub(self.estimate_duration(work.cost));
            if let Some(results) = self.results {
                // Identical searches wait here for the first one's result.
                let lookup = match jobs.is_empty() {
                    true => Some(results.get_value_or_guard_async(&work.key).await),
                    false => results.get_value_or_guard_async(&work.key).now_or_never(),
                };
                match lookup {
                    Some(Ok(result)) => {
                        self.merge_cached_result(&result)?;
                        continue;
                    }
                    Some(Err(placeholder)) => placeholders.push(placeholder),
                    None => {
                        state.lock().requeue_job((job, work));
                        break;
                    }
                }
            }
            jobs.push((job, work));
        }
        if jobs.is_empty() {
            return Ok(());
        }

        let _slot = self.ticket.acquire_slot(Lane::Pool).await;
        node.isolation.check_result_size(self.ticket, self.request, merged.result.get_aggregation_bytes())?;
        let (environment, reads, request) =
            (node.environment.clone(), node.reads.clone(), self.request.clone());
        let (mut result, options) = (std::mem::take(&mut merged.result), self.create_merge_options());
        let run_batch = move || {
            let start_time = environment.get_monotonic_time();
            search_batch((&environment, &reads), &request, options, &mut jobs, &mut result)
                .map(|outcomes| (jobs, outcomes, result, environment.get_monotonic_time() - start_time))
        };
        let (mut jobs, outcomes, result, mut duration) = self.ticket.run_pool_job(run_batch).await??;
        merged.memory.grow_to(estimate_result_bytes(&result))?;
        merged.result = result;
        jobs.drain(outcomes.len()..).rev().for_each(|job| state.lock().requeue_job(job));

        // `select_hit_mode` reads the hits and the total of the search's result.
        let may_rule_out_jobs = self.request.aggregations.is_empty()
            || self.request.get_hit_limit() > 0
                && jobs.iter().any(|(_, work)| work.hit_mode == HitMode::Collect);
        let mut placeholders = placeholders.into_iter();
        for ((job, work), outcome) in jobs.into_iter().zip(outcomes) {
            let placeholder = placeholders.next();
            match outcome {
                Ok(Some(result)) => {
                    self.record_execution(&work, std::mem::take(&mut duration));
                    drop(placeholder.map(|placeholder| placeholder.insert(Arc::new(result))));
                }
                Ok(None) => state.lock().blocked.push(job),
                Err(error) => self.record_failure(job.task_index, error)?,
            }
        }
        if may_rule_out_jobs
            || estimate_result_bytes(&merged.result) > MAX_WORKER_RESULT_BYTES
            || self.ticket.limits.get_remaining_time() < DEADLINE_MARGIN
        {
            self.merge_worker_result(std::mem::replace(merged, self.create_worker_result()))?;
        }
        Ok(())
    }
}
