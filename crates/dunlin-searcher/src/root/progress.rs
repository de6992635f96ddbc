//! Runs a pass in batches of segments, and reports the progress and the result so far. See `journal/async-search.md`.
//!
//! Invariant: the batches partition the tasks and merge into one execution, so they do not change the final result.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::Result;
use dunlin_scheduler::InlineSlot;

use super::{RootSearch, run_distributed};
use crate::dispatch::TaskGroup;
use crate::leaf::Execution;
use crate::{ProgressReceiver, ProgressReport, SearchProgress, SearchResponse};

/// The first batch is this share of the tasks, within `FIRST_BATCH_SIZES`.
const FIRST_BATCH_DIVISOR: usize = 64;
const FIRST_BATCH_SIZES: (usize, usize) = (8, 256);
/// A batch that takes less is followed by one of twice the size, so that the waits for the slowest leaf cost little.
const MIN_BATCH_DURATION: Duration = Duration::from_secs(1);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the time for which copying and finalizing a result occupy the root.
const MAX_REPORTED_RESULT_BYTES: usize = 1 << 20;

fn select_tasks(task_indexes: &[usize], batch: &Range<usize>) -> Vec<usize> {
    task_indexes.iter().copied().filter(|index| batch.contains(index)).collect()
}

impl RootSearch<'_> {
    /// As [`run_distributed`].
    pub(super) async fn run_with_progress(
        &self,
        receiver: &ProgressReceiver,
        execution: &Execution<'_>,
        local_tasks: &[usize],
        groups: &[TaskGroup],
        slot: &mut InlineSlot<'_>,
    ) -> Result<()> {
        let (environment, task_count) = (&self.node.environment, execution.tasks.len());
        let mut batch = 0..(task_count / FIRST_BATCH_DIVISOR).clamp(FIRST_BATCH_SIZES.0, FIRST_BATCH_SIZES.1);
        let mut report_time = self.ticket.arrival_time;
        while batch.start < task_count {
            let start_time = environment.get_monotonic_time();
            let select_group = |group: &TaskGroup| TaskGroup {
                candidates: group.candidates.clone(),
                task_indexes: select_tasks(&group.task_indexes, &batch),
                ..*group
            };
            let groups: Vec<_> =
                groups.iter().map(select_group).filter(|group| !group.task_indexes.is_empty()).collect();
            run_distributed(execution, &select_tasks(local_tasks, &batch), &groups, slot).await?;
            let now = environment.get_monotonic_time();
            if batch.end < task_count && now - report_time >= MIN_REPORT_INTERVAL {
                report_time = now;
                slot.acquire().await;
                let report = ProgressReport {
                    search_number: receiver.search_number,
                    progress: SearchProgress {
                        completed_segments: batch.end as u64,
                        total_segments: task_count as u64,
                    },
                    response: self.create_preliminary_response(execution),
                };
                slot.release();
                // The next report replaces a lost one.
                let _ = self
                    .node
                    .peers
                    .membership
                    .get_rpc_client()
                    .call(&receiver.address, &report, REPORT_TIMEOUT)
                    .await;
            }
            batch = batch.end
                ..batch.end + batch.len() * if now - start_time < MIN_BATCH_DURATION { 2 } else { 1 };
        }
        Ok(())
    }

    /// `None` for a pass of a derived request, whose result does not have the shape of the caller's.
    fn create_preliminary_response(&self, execution: &Execution<'_>) -> Option<SearchResponse> {
        if !Arc::ptr_eq(execution.request, self.request) {
            return None;
        }
        let mut result = execution.finalize_preliminary_result(MAX_REPORTED_RESULT_BYTES)?;
        result.retain_hits(&|_| false);
        result.total.iter_mut().for_each(|total| total.is_lower_bound = true);
        Some(SearchResponse {
            result,
            indexes: self.indexes.to_vec(),
            field_kinds: self.kinds.to_vec(),
            shard_count: self.indexes.iter().map(|index| index.shards.len() as u32).sum(),
            ..SearchResponse::default()
        })
    }
}
