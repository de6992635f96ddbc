//! Executes a search's segment jobs, on the I/O thread or on the CPU pool.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, Result};
use dunlin_query::PartialResult;
use dunlin_scheduler::{InlineSlot, Lane};
use futures::{StreamExt, stream};

use super::{Execution, SegmentWork, limit_inline_duration};
use crate::reading::SegmentJob;

/// A segment that is expected to take longer runs on the CPU pool, where it cannot delay I/O.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(4);
/// Once a search has run for `MAX_INLINE_DURATION`, a segment of this much goes to the pool too, where it gets
/// all cores.
const MIN_PARALLEL_DURATION: Duration = Duration::from_micros(250);
/// A segment that exceeds its estimate this far, as one with few but large rows does, starts again on the pool.
const MAX_INLINE_SEGMENT_DURATION: Duration = Duration::from_millis(20);

impl Execution<'_> {
    /// Runs `jobs` on the chunks in memory, and returns those that lack chunks.
    pub(super) async fn execute_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let node = self.node;
        let (mut blocked, mut expensive) = (Vec::new(), Vec::new());
        for mut job in jobs {
            slot.acquire().await;
            let Some(work) = self.prepare_work(&job)? else { continue };
            if job.is_blocked() {
                blocked.push(job);
            } else if self.is_expensive(&work) {
                expensive.push(job);
            } else {
                let start_time = node.environment.get_monotonic_time();
                let max_duration = limit_inline_duration(self.ticket, MAX_INLINE_SEGMENT_DURATION);
                let outcome = work.search_segment(&node.reads, &mut job, max_duration);
                let duration = node.environment.get_monotonic_time() - start_time;
                if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Preempted) {
                    self.progress.lock().cost.0 += duration;
                    expensive.push(job);
                    continue;
                }
                let store_result = |result| {
                    self.results.iter().for_each(|cache| cache.insert(work.key, Arc::clone(&result)))
                };
                blocked.extend(self.finish_job(job, &work, outcome, duration, store_result)?);
            }
        }
        if !expensive.is_empty() {
            slot.release();
            let mut outcomes = stream::iter(expensive)
                .map(|job| self.run_expensive_job(job))
                .buffer_unordered(node.environment.get_core_count());
            while let Some(outcome) = outcomes.next().await {
                blocked.extend(outcome?);
            }
        }
        Ok(blocked)
    }

    fn is_expensive(&self, work: &SegmentWork) -> bool {
        let (used_time, measured_cost) = self.progress.lock().cost;
        let duration = used_time.mul_f64((work.cost as f64 / measured_cost as f64).min(1e6));
        duration > MAX_INLINE_DURATION
            || duration > MIN_PARALLEL_DURATION
                && used_time > MAX_INLINE_DURATION
                && self.node.environment.get_core_count() > 1
    }

    /// Returns `job` if it is blocked.
    fn finish_job(
        &self,
        job: SegmentJob,
        work: &SegmentWork,
        outcome: Result<Option<PartialResult>>,
        duration: Duration,
        store_result: impl FnOnce(Arc<PartialResult>),
    ) -> Result<Option<SegmentJob>> {
        match outcome {
            Ok(None) => return Ok(Some(job)),
            Ok(Some(result)) => {
                self.node.metrics.executed_segments.inc();
                self.merge_result(&result, Duration::ZERO)?;
                store_result(Arc::new(result));
                let cost = &mut self.progress.lock().cost;
                *cost = (cost.0 + duration, cost.1.saturating_add(work.cost));
            }
            Err(error) => self.record_failure(job.task_index, error)?,
        }
        Ok(None)
    }

    /// Returns `job` if it is blocked.
    async fn run_expensive_job(&self, mut job: SegmentJob) -> Result<Option<SegmentJob>> {
        let node = self.node;
        let Some(work) = self.prepare_work(&job)? else { return Ok(None) };
        let key = work.key;
        // Identical searches wait here for the first one's result.
        let guard = match self.results {
            Some(results) => match results.get_value_or_guard_async(&key).await {
                Ok(result) => return self.merge_cached_result(&result).map(|()| None),
                Err(guard) => Some(guard),
            },
            None => None,
        };
        let slot = self.ticket.acquire_slot(Lane::Pool).await;
        node.isolation.check_result_size(self.ticket, self.request, 0)?;
        let reads = node.reads.clone();
        let run_job = move || {
            let outcome = work.search_segment(&reads, &mut job, None);
            (job, work, outcome)
        };
        let (job, work, outcome) = self.ticket.run_pool_job(run_job).await?;
        let store_result = |result| drop(guard.map(|guard| guard.insert(result)));
        self.finish_job(job, &work, outcome, slot.get_elapsed_time(), store_result)
    }
}
