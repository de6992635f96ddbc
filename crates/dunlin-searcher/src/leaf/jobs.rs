//! Executes a search's segment jobs, on the I/O thread or on the CPU pool.

mod batches;

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, Result};
use dunlin_scheduler::InlineSlot;
use dunlin_segment::Shortcut;

use super::{Execution, SegmentWork, limit_inline_duration};
use crate::reading::SegmentJob;

/// Once a search has run for `max_inline_duration`, a segment of this much goes to the pool too, where it gets
/// all cores.
const MIN_PARALLEL_DURATION: Duration = Duration::from_micros(250);
/// Once a search has run for this long, and its remaining segments are expected to take as long again, they all go to
/// the pool if other cores are idle.
const MIN_BATCHED_SEARCH_DURATION: Duration = Duration::from_micros(1_500);
/// An aggregation that is expected to take longer starts on the pool if other cores are idle. The estimate may be ten
/// times too high before any segment has run.
const MIN_POOL_START_DURATION: Duration = Duration::from_millis(15);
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
        let (mut blocked, mut pool_jobs, mut uses_idle_cores) = (Vec::new(), Vec::new(), false);
        let mut jobs = Vec::from_iter(jobs.into_iter().map(|job| (job, None)));
        // Without hits no job can rule out another, so the cost of all uncached ones is known before the first runs.
        if self.request.get_hit_limit() == 0
            && !self.request.aggregations.is_empty()
            && !self.request.may_restart_breadth_first()
            && node.environment.get_core_count() > 1
            && self.ticket.has_idle_core()
        {
            let mut cost = 0_u64;
            for (job, _) in std::mem::take(&mut jobs) {
                slot.acquire().await;
                let Some(work) = self.prepare_work(&job)? else { continue };
                cost = cost.saturating_add(if job.is_blocked() { 0 } else { work.cost });
                jobs.push((job, Some(work)));
            }
            uses_idle_cores = jobs.len() > 1 && self.estimate_duration(cost) > MIN_POOL_START_DURATION;
        }
        for (remaining_count, (mut job, work)) in (1..=jobs.len()).rev().zip(jobs) {
            slot.acquire().await;
            let Some(work) = work.map_or_else(|| self.prepare_work(&job), |work| Ok(Some(work)))? else {
                continue;
            };
            if job.is_blocked() {
                blocked.push(job);
                continue;
            }
            uses_idle_cores = uses_idle_cores || self.should_use_idle_cores(&work, remaining_count);
            if uses_idle_cores || self.is_expensive(&work) {
                pool_jobs.push((job, work));
                continue;
            }
            let start_time = node.environment.get_monotonic_time();
            let max_duration = limit_inline_duration(self.ticket, MAX_INLINE_SEGMENT_DURATION);
            let outcome = work.search_segment(&node.reads, &mut job, max_duration);
            let duration = node.environment.get_monotonic_time() - start_time;
            match outcome {
                Ok(Some(result)) => {
                    self.merge_result(&result, Duration::ZERO)?;
                    self.record_execution(&work, node.environment.get_monotonic_time() - start_time);
                    if let Some(results) = self.results {
                        results.insert(work.key, Arc::new(result));
                    }
                }
                Ok(None) => blocked.push(job),
                Err(error) if error.kind == ErrorKind::Preempted => {
                    self.progress.lock().cost.0 += duration;
                    pool_jobs.push((job, work));
                }
                Err(error) => self.record_failure(job.task_index, error)?,
            }
        }
        if !pool_jobs.is_empty() {
            slot.release();
            Shortcut::PoolBatch.record_use();
            blocked.extend(self.run_batches(pool_jobs).await?);
        }
        Ok(blocked)
    }

    /// Converts `cost` at the rate that this search has measured.
    fn estimate_duration(&self, cost: u64) -> Duration {
        let (used_time, measured_cost) = self.progress.lock().cost;
        used_time.mul_f64((cost as f64 / measured_cost as f64).min(1e6))
    }

    /// `remaining_count` includes the job of `work`.
    fn should_use_idle_cores(&self, work: &SegmentWork, remaining_count: usize) -> bool {
        let used_time = self.progress.lock().cost.0;
        remaining_count > 1
            && used_time > MIN_BATCHED_SEARCH_DURATION
            && self.estimate_duration(work.cost.saturating_mul(remaining_count as u64))
                > MIN_BATCHED_SEARCH_DURATION
            && self.ticket.has_idle_core()
    }

    fn is_expensive(&self, work: &SegmentWork) -> bool {
        let (duration, max_inline_duration) =
            (self.estimate_duration(work.cost), self.node.config.max_inline_duration);
        duration > max_inline_duration
            || duration > MIN_PARALLEL_DURATION
                && self.progress.lock().cost.0 > max_inline_duration
                && self.node.environment.get_core_count() > 1
    }

    fn record_execution(&self, work: &SegmentWork, duration: Duration) {
        self.node.metrics.executed_segments.inc();
        let cost = &mut self.progress.lock().cost;
        *cost = (cost.0 + duration, cost.1.saturating_add(work.cost));
    }
}
