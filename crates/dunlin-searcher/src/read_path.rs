//! The loop that searches and fetches share: run what the cache allows, load the rest, and repeat.
//! See `journal/read-path.md`.
//!
//! Invariants: each job ends exactly once, unless the whole request fails.
//! No slot is held while a job waits for chunks or for a peer.

use dunlin_core::{MonotonicTime, Result, format_error};
use dunlin_scheduler::{InlineSlot, Ticket};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::fill::{ChunkRead, FillCause};
use crate::messages::RequestHeader;
use crate::node::SearcherNode;
use crate::reading::{MAX_ROUND_BYTES, SegmentJob};

pub(crate) enum RoundPlan {
    /// Loads chunks for the first `job_count` jobs, as far as `max_bytes` allows.
    Load { job_count: usize, max_bytes: u64 },
    /// The jobs name their chunks again, because the read strategy has changed.
    Restart,
    /// Each batch runs to its end, `concurrency` at a time. With `waits_for_first_batch`, the others start their
    /// second round only after the first batch has ended, since its hits may make that round unnecessary.
    Split { batches: Vec<Vec<SegmentJob>>, concurrency: usize, waits_for_first_batch: bool },
}

/// The jobs that go through their rounds together.
#[derive(Clone, Copy)]
pub(crate) enum JobSet<'a> {
    /// It may become a [`RoundPlan::Split`].
    Unsplit,
    Batch,
    /// The semaphore has no permits, and is closed when the first batch ends.
    DependentBatch(&'a Semaphore),
}

/// What a request does with each of its segments. It collects its own results.
pub(crate) trait SegmentOperation: Sync {
    const FILL_CAUSE: FillCause;

    /// As [`Self::run_cached_jobs`], before the first round.
    fn start_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> impl Future<Output = Result<Vec<SegmentJob>>> + Send {
        self.run_cached_jobs(jobs, slot)
    }

    /// Runs `jobs` on the chunks in memory, and returns those that lack chunks.
    fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> impl Future<Output = Result<Vec<SegmentJob>>> + Send;

    /// False if the blocked `job` would now end without reading its segment.
    fn needs_chunks(&self, _job: &SegmentJob) -> bool {
        true
    }

    /// `blocked` has had `round_count` rounds. A [`RoundPlan::Split`] takes its jobs.
    fn plan_round(
        &self,
        blocked: &mut Vec<SegmentJob>,
        _round_count: u32,
        _job_set: JobSet<'_>,
    ) -> RoundPlan {
        RoundPlan::Load { job_count: blocked.len(), max_bytes: MAX_ROUND_BYTES }
    }
}

impl SearcherNode {
    /// Counts a request that lacked `reads` and was served elsewhere. Starts to load the chunks that `min_miss_count` such
    /// requests have lacked, if the cache would keep them until the next. No load starts while their limit is reached.
    pub(crate) fn record_misses(
        &self,
        reads: impl Iterator<Item = ChunkRead>,
        min_miss_count: u32,
        cause: FillCause,
    ) {
        let (now, loader) = (self.environment.get_monotonic_time(), &self.reads.loader);
        let is_repeated = |read: &ChunkRead| {
            let key = (read.source.segment, read.chunk);
            let (earlier_count, start_time) = self.miss_counts.get(&key).unwrap_or((0, now));
            if earlier_count + 1 < min_miss_count {
                self.miss_counts.insert(key, (earlier_count + 1, start_time));
                return false;
            }
            self.miss_counts.remove(&key);
            loader.cache.has_room([read.chunk].into_iter(), (now - start_time) / earlier_count.max(1) * 2)
        };
        let reads = Vec::from_iter(reads.filter(is_repeated));
        if !reads.is_empty()
            && let Ok(permit) = self.background_loads.clone().try_acquire_owned()
        {
            let loader = loader.clone();
            self.environment.spawn_task(async move {
                loader.load_paced(&reads, cause).await;
                drop(permit);
            });
        }
    }

    pub(crate) fn create_header(&self, ticket: &Ticket, deadline: MonotonicTime) -> RequestHeader {
        RequestHeader {
            tenant: ticket.get_tenant(),
            search_id: ticket.search_id,
            class: ticket.get_class(),
            priority: ticket.priority,
            is_bounded: ticket.is_bounded(),
            is_hedge: false,
            defers_store_reads: ticket.defers_store_reads(),
            refuses_loads: ticket.refuses_loads(),
            remaining_time: deadline - self.environment.get_monotonic_time(),
            max_source_bytes: ticket.limits.max_source_bytes,
            failed_prefixes: ticket.get_failed_prefixes(),
        }
    }

    pub(crate) fn admit_from_header(&self, header: &RequestHeader) -> Result<Ticket> {
        let ticket = self.scheduler.admit_leaf_request(header.tenant, header.priority)?;
        ticket.set_class(header.class);
        ticket.set_bounded(header.is_bounded);
        ticket.set_refused_loads(header.refuses_loads);
        ticket.set_deferred_store_reads(header.defers_store_reads);
        Ok(ticket
            .with_hedge(header.is_hedge)
            .with_search_id(header.search_id)
            .with_timeout(Some(header.remaining_time))
            .with_source_limit(header.max_source_bytes)
            .with_failed_prefixes(header.failed_prefixes))
    }

    /// Runs the future that `serve` returns, for at most `header.remaining_time`.
    pub(crate) async fn run_with_deadline<T, F: Future<Output = Result<T>>>(
        &self,
        header: &RequestHeader,
        serve: impl FnOnce(MonotonicTime) -> F,
    ) -> Result<T> {
        let RequestHeader { remaining_time, .. } = header;
        let deadline = self.environment.get_monotonic_time() + *remaining_time;
        let response = serve(deadline);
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
        let blocked = operation.start_jobs(jobs, slot).await?;
        if blocked.is_empty() {
            return Ok(());
        }
        slot.release();
        self.run_blocked_jobs(operation, blocked, slot.ticket, JobSet::Unsplit).await
    }

    fn run_blocked_jobs<'a, Operation: SegmentOperation>(
        &'a self,
        operation: &'a Operation,
        mut blocked: Vec<SegmentJob>,
        ticket: &'a Ticket,
        job_set: JobSet<'a>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let mut round_count = 0;
            while !blocked.is_empty() {
                blocked.sort_by_key(|job| job.task_index);
                let plan = match job_set {
                    JobSet::DependentBatch(first_batch_end) if round_count == 1 => {
                        let _ = first_batch_end.acquire().await;
                        RoundPlan::Restart
                    }
                    _ => operation.plan_round(&mut blocked, round_count, job_set),
                };
                let _pinned_bytes = match plan {
                    RoundPlan::Load { job_count, max_bytes } => {
                        self.reads
                            .run_round(
                                ticket,
                                &mut blocked[..job_count],
                                max_bytes,
                                Operation::FILL_CAUSE,
                                &|job| operation.needs_chunks(job),
                            )
                            .await
                    }
                    RoundPlan::Restart => {
                        blocked.iter_mut().for_each(SegmentJob::clear_missing_chunks);
                        None
                    }
                    RoundPlan::Split { batches, concurrency, waits_for_first_batch } => {
                        let first_batch_end = &Semaphore::new(0);
                        let run_batch = |(batch_index, jobs)| async move {
                            let run_jobs = |job_set| self.run_blocked_jobs(operation, jobs, ticket, job_set);
                            if batch_index > 0 && waits_for_first_batch {
                                return run_jobs(JobSet::DependentBatch(first_batch_end)).await;
                            }
                            run_jobs(JobSet::Batch).await.map(|()| first_batch_end.close())
                        };
                        let runs = stream::iter(batches).enumerate().map(run_batch);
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
