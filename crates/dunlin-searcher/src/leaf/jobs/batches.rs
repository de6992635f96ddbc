//! Runs segment jobs on the CPU pool, in batches, with one worker and one more for each idle core. See `journal/search-batches.md`.
//!
//! A worker merges its results on the pool, and large workers' results merge in pairs, also on the pool.
//!
//! Invariants: a worker holds a slot for one batch only, so the scheduler can reorder searches between batches.
//! It holds no slot and no cache placeholder while it waits for another search's result.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, ReservationPart, Result, StepOptions};
use dunlin_query::{HitMode, PartialResult, SearchRequest};
use dunlin_scheduler::{Lane, Scheduler};
use futures::future::poll_immediate;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::leaf::{Execution, SegmentWork, estimate_result_bytes};
use crate::reading::{SegmentJob, SegmentReads};

/// The estimated duration of a batch. Batches shrink to the minimum as the queue empties, so workers end together.
const MIN_BATCH_DURATION: Duration = Duration::from_micros(500);
const MAX_BATCH_DURATION: Duration = Duration::from_millis(3);
/// The maximum if no job can rule out another. A core idles between two batches, for up to a sixth of 3 ms.
const MAX_SCAN_BATCH_DURATION: Duration = Duration::from_millis(24);
/// A batch starts no job after this long if another search waits for a slot, and none after `MAX_SCAN_BATCH_DURATION`.
const BATCH_TIMEOUT: Duration = Duration::from_millis(3);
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
struct WorkerState {
    queue: VecDeque<PreparedJob>,
    /// The total `SegmentWork::cost` of `queue`.
    queued_cost: u128,
    blocked: Vec<SegmentJob>,
}

impl WorkerState {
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
    (environment, scheduler, reads): (&Environment, &Scheduler, &SegmentReads),
    request: &SearchRequest,
    merge_options: StepOptions,
    jobs: &mut [PreparedJob],
    merged: &mut PartialResult,
) -> Result<Vec<Result<Option<PartialResult>>>> {
    let start_time = environment.get_monotonic_time();
    let mut outcomes = Vec::with_capacity(jobs.len());
    for (job, work) in jobs {
        let outcome = work.search_segment(reads, job, None);
        if let Ok(Some(result)) = &outcome {
            work.limits.run_step(merge_options, || merged.merge(result, request))?;
        }
        outcomes.push(outcome);
        let duration = environment.get_monotonic_time() - start_time;
        if duration >= MAX_SCAN_BATCH_DURATION
            || duration >= BATCH_TIMEOUT && scheduler.get_queue_state().waiter_count > 0
        {
            break;
        }
    }
    Ok(outcomes)
}

impl<'a> Execution<'a> {
    /// Returns the jobs that lack chunks.
    pub(super) async fn run_batches(&self, mut jobs: Vec<PreparedJob>) -> Result<Vec<SegmentJob>> {
        let core_count = self.node.environment.get_core_count();
        if core_count > 1 && !self.request.aggregations.is_empty() {
            // The largest jobs start first, so that the cores end together. Those that may have hits keep their order.
            jobs.sort_by_key(|(_, work)| (work.hit_mode == HitMode::Skip).then_some(Reverse(work.cost)));
        }
        let state = Mutex::new(WorkerState {
            queued_cost: jobs.iter().map(|(_, work)| u128::from(work.cost)).sum(),
            queue: jobs.into(),
            blocked: Vec::new(),
        });
        let (mut running, mut idle_results) = (FuturesUnordered::new(), Vec::<WorkerResult>::new());
        loop {
            // Each concurrent batch has a result of its own to merge later, which only an idle core makes up for.
            let may_start = running.is_empty() || running.len() < core_count && self.ticket.has_idle_core();
            let has_jobs = !state.lock().queue.is_empty();
            let is_near_deadline = self.ticket.limits.get_remaining_time() < DEADLINE_MARGIN;
            let is_mergeable = |merged: &mut WorkerResult| {
                is_near_deadline || !has_jobs && estimate_result_bytes(&merged.result) < MIN_POOL_MERGE_BYTES
            };
            for merged in idle_results.extract_if(.., is_mergeable) {
                self.merge_worker_result(merged)?;
            }
            let is_started = if may_start && has_jobs {
                let merged = idle_results.pop().unwrap_or_else(|| self.create_worker_result());
                running.push(self.run_next_batch(&state, merged).left_future());
                true
            } else if may_start && idle_results.len() >= 2 {
                let pair = [idle_results.remove(0), idle_results.remove(0)];
                running.push(self.merge_pair(pair).right_future());
                true
            } else {
                false
            };
            // One poll lets the new future take its jobs and its slot.
            let outcome =
                if is_started { poll_immediate(running.next()).await } else { Some(running.next().await) };
            match outcome {
                Some(Some(merged)) => idle_results.push(merged?),
                Some(None) => break,
                None => {}
            }
        }
        drop(running);
        for merged in idle_results {
            let _slot = self.ticket.acquire_slot(Lane::Inline).await;
            self.merge_worker_result(merged)?;
        }
        Ok(state.into_inner().blocked)
    }

    fn create_worker_result(&self) -> WorkerResult<'a> {
        WorkerResult { result: PartialResult::default(), memory: self.ticket.limits.memory.create_part() }
    }

    fn merge_worker_result(&self, WorkerResult { mut result, memory }: WorkerResult) -> Result<()> {
        drop(memory);
        {
            // A merge copies its argument, so that is the smaller result.
            let own_result = &mut self.progress.lock().response.result;
            if estimate_result_bytes(own_result) < estimate_result_bytes(&result) {
                std::mem::swap(own_result, &mut result);
            }
        }
        self.merge_result(&result, Duration::ZERO)
    }

    fn create_merge_options(&self) -> StepOptions {
        StepOptions { ignores_deadline: self.allows_failures, max_duration: None }
    }

    async fn merge_pair(&self, mut pair: [WorkerResult<'a>; 2]) -> Result<WorkerResult<'a>> {
        pair.sort_by_key(|merged| estimate_result_bytes(&merged.result));
        let [WorkerResult { result: other, memory: other_memory }, WorkerResult { mut result, mut memory }] =
            pair;
        let _slot = self.ticket.acquire_slot(Lane::Pool).await;
        let (request, limits, options) =
            (self.request.clone(), self.ticket.limits.clone(), self.create_merge_options());
        let merge = move || limits.run_step(options, || result.merge(&other, &request)).map(|()| result);
        let result = self.ticket.run_pool_job(merge).await??;
        drop(other_memory);
        memory.grow_to(estimate_result_bytes(&result))?;
        Ok(WorkerResult { result, memory })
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
        state: &Mutex<WorkerState>,
        mut merged: WorkerResult<'a>,
    ) -> Result<WorkerResult<'a>> {
        let node = self.node;
        let cost_share = state.lock().queued_cost / (2 * node.environment.get_core_count() as u128);
        let is_scan = !self.request.aggregations.is_empty()
            && state.lock().queue.front().is_some_and(|(_, work)| work.hit_mode == HitMode::Skip)
            && self.ticket.limits.get_remaining_time() >= DEADLINE_MARGIN;
        let mut remaining_duration = self
            .estimate_duration(cost_share.try_into().unwrap_or(u64::MAX))
            .clamp(MIN_BATCH_DURATION, if is_scan { MAX_SCAN_BATCH_DURATION } else { MAX_BATCH_DURATION });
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
            return Ok(merged);
        }

        let _slot = self.ticket.acquire_slot(Lane::Pool).await;
        node.isolation.check_result_size(self.ticket, self.request, merged.result.get_aggregation_bytes())?;
        let (environment, scheduler, reads, request) =
            (node.environment.clone(), node.scheduler.clone(), node.reads.clone(), self.request.clone());
        let (mut result, options) = (std::mem::take(&mut merged.result), self.create_merge_options());
        let is_cached = self.results.is_some();
        let run_batch = move || {
            let start_time = environment.get_monotonic_time();
            let mut outcomes =
                search_batch((&environment, &scheduler, &reads), &request, options, &mut jobs, &mut result)?;
            if !is_cached {
                // Freeing the results on the I/O thread would be serial.
                outcomes.iter_mut().flatten().flatten().for_each(|result| *result = PartialResult::default());
            }
            Result::<_>::Ok((jobs, outcomes, result, environment.get_monotonic_time() - start_time))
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
        if may_rule_out_jobs || estimate_result_bytes(&merged.result) > MAX_WORKER_RESULT_BYTES {
            self.merge_worker_result(std::mem::replace(&mut merged, self.create_worker_result()))?;
        }
        Ok(merged)
    }
}
