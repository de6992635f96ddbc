//! The loop that searches and fetches share: run what the cache allows, load the rest, and repeat.
//! See `journal/read-path.md`.
//!
//! Invariants: each job ends exactly once, unless the whole request fails.
//! No slot is held while a job waits for chunks or for a peer.

use dunlin_core::{MonotonicTime, NodeId, Result, format_error};
use dunlin_scheduler::{InlineSlot, Ticket};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};

use crate::fill::FillCause;
use crate::messages::RequestHeader;
use crate::node::SearcherNode;
use crate::reading::{MAX_ROUND_BYTES, SegmentJob};

/// A [`RequestHeader`] on its receiver, without the fields that the [`Ticket`] holds.
#[derive(Clone, Copy)]
pub(crate) struct RequestContext<'a> {
    pub deadline: MonotonicTime,
    attempt_order: &'a [NodeId],
}

impl RequestContext<'_> {
    pub(crate) fn create_for_root(deadline: MonotonicTime) -> Self {
        Self { deadline, attempt_order: &[] }
    }
}

pub(crate) enum RoundPlan {
    /// Loads chunks for the first `job_count` jobs, as far as `max_bytes` allows.
    Load { job_count: usize, max_bytes: u64 },
    /// The jobs name their chunks again, because the read strategy has changed.
    Restart,
    /// Each batch runs to its end independently, `concurrency` at a time.
    Split { batches: Vec<Vec<SegmentJob>>, concurrency: usize },
}

/// Whether a set of jobs may become a [`RoundPlan::Split`]. Its batches may not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Splitting {
    Allowed,
    Forbidden,
}

/// What a request does with each of its segments. It collects its own results.
pub(crate) trait SegmentOperation: Sync {
    const FILL_CAUSE: FillCause;

    fn get_context(&self) -> RequestContext<'_>;

    /// Runs `jobs` on the chunks in memory, and returns those that lack chunks.
    fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> impl Future<Output = Result<Vec<SegmentJob>>> + Send;

    /// `blocked` has had `round_count` rounds. A [`RoundPlan::Split`] takes its jobs.
    fn plan_round(
        &self,
        blocked: &mut Vec<SegmentJob>,
        _round_count: u32,
        _splitting: Splitting,
    ) -> RoundPlan {
        RoundPlan::Load { job_count: blocked.len(), max_bytes: MAX_ROUND_BYTES }
    }
}

impl SearcherNode {
    pub(crate) fn create_header(&self, ticket: &Ticket, deadline: MonotonicTime) -> RequestHeader {
        RequestHeader {
            tenant: ticket.get_tenant(),
            class: ticket.get_class(),
            remaining_time: deadline - self.environment.get_monotonic_time(),
            max_source_bytes: ticket.limits.max_source_bytes,
            attempt_order: self.peers.list_suspects(),
        }
    }

    pub(crate) fn admit_from_header(&self, header: &RequestHeader) -> Result<Ticket> {
        let ticket = self.scheduler.admit_leaf_request(header.tenant)?;
        ticket.set_class(header.class);
        Ok(ticket.with_timeout(Some(header.remaining_time)).with_source_limit(header.max_source_bytes))
    }

    /// Runs the future that `serve` returns, for at most `header.remaining_time`.
    pub(crate) async fn run_with_context<'a, T, F: Future<Output = Result<T>>>(
        &self,
        header: &'a RequestHeader,
        serve: impl FnOnce(RequestContext<'a>) -> F,
    ) -> Result<T> {
        let RequestHeader { remaining_time, attempt_order, .. } = header;
        let deadline = self.environment.get_monotonic_time() + *remaining_time;
        let response = serve(RequestContext { deadline, attempt_order });
        self.environment.run_until(deadline, std::pin::pin!(response)).await.unwrap_or_else(|| {
            Err(format_error!(Unavailable, "it exceeded the remaining {remaining_time:?} of its timeout"))
        })
    }

    /// Runs `jobs` to their end. `slot` may still be held afterwards.
    pub(crate) async fn run_jobs(
        &self,
        operation: &impl SegmentOperation,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<()> {
        let blocked = operation.run_cached_jobs(jobs, slot).await?;
        if blocked.is_empty() {
            return Ok(());
        }
        slot.release();
        self.peers.adopt_suspects(operation.get_context().attempt_order);
        self.run_blocked_jobs(operation, blocked, slot.ticket, Splitting::Allowed).await
    }

    fn run_blocked_jobs<'a, Operation: SegmentOperation>(
        &'a self,
        operation: &'a Operation,
        mut blocked: Vec<SegmentJob>,
        ticket: &'a Ticket,
        splitting: Splitting,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let mut round_count = 0;
            while !blocked.is_empty() {
                blocked.sort_by_key(|job| job.task_index);
                let _pinned_bytes = match operation.plan_round(&mut blocked, round_count, splitting) {
                    RoundPlan::Load { job_count, max_bytes } => {
                        self.reads
                            .run_round(ticket, &mut blocked[..job_count], max_bytes, Operation::FILL_CAUSE)
                            .await
                    }
                    RoundPlan::Restart => {
                        blocked.iter_mut().for_each(SegmentJob::clear_missing_chunks);
                        None
                    }
                    RoundPlan::Split { batches, concurrency } => {
                        let runs = stream::iter(batches)
                            .map(|jobs| self.run_blocked_jobs(operation, jobs, ticket, Splitting::Forbidden));
                        return runs.buffer_unordered(concurrency).try_collect().await;
                    }
                };
                round_count += 1;
                blocked = operation.run_cached_jobs(blocked, &mut InlineSlot::new(ticket)).await?;
            }
            Ok(())
        })
    }
}
