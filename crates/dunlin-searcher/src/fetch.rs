//! Fetches the rows of the winning hits from the replicas of their segments.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, Result, SegmentId, format_error};
use dunlin_protocol::Rpc;
use dunlin_query::SearchResult;
use dunlin_scheduler::{InlineSlot, Lane, SearchClass, Ticket};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::fill::FillCause;
use crate::hit_rows::{create_hit_rows, read_rows};
use crate::leaf::is_segment_failure;
use crate::load_meter::RequestCost;
use crate::messages::{FetchRequest, FetchResponse, FetchTask};
use crate::node::SearcherNode;
use crate::peers::AttemptError;
use crate::placement::Placement;
use crate::read_path::SegmentOperation;
use crate::reading::{MAX_ROUND_BYTES, SegmentJob, SegmentReads};
use crate::{HitContent, HitRow};

/// More rows of one segment than this are decoded on the CPU pool.
const MAX_INLINE_ROW_COUNT: usize = 1_000;
const MAX_INLINE_SOURCE_BYTES: u64 = 2 << 20;
/// A search that has reached its deadline still fetches the hits of its partial result, for this long.
pub(crate) const FETCH_GRACE_PERIOD: Duration = Duration::from_secs(2);

fn reserve_received_rows(
    ticket: &Ticket,
    result: Result<FetchResponse, AttemptError>,
) -> Result<FetchResponse> {
    let response = result.map_err(AttemptError::into_error)?;
    ticket
        .limits
        .reserve_source_bytes(response.0.iter().flatten().flatten().map(|row| row.source.len()).sum())?;
    Ok(response)
}

/// One fetch request on the node that serves it.
struct RowFetch<'a> {
    node: &'a SearcherNode,
    request: &'a FetchRequest,
    /// The rows of each finished task, with its index in `request`.
    results: Mutex<Vec<(usize, Result<Vec<HitRow>>)>>,
    /// They run after the others, since each of their batches needs a round of its own.
    large_jobs: Mutex<Vec<SegmentJob>>,
}

impl RowFetch<'_> {
    /// Returns those of `blocked` that must load their chunks.
    async fn fetch_from_owners(&self, blocked: Vec<SegmentJob>, ticket: &Ticket) -> Result<Vec<SegmentJob>> {
        let node = self.node;
        let (mut sent, mut blocked): (Vec<_>, Vec<_>) = blocked.into_iter().partition(|job| {
            job.is_recent()
                && !job.was_sent_to_owner
                && job.count_missing_bytes() >= node.config.min_owner_fetch_bytes
                && !node.reads.is_on_disk(job)
        });
        sent.sort_by_key(|job| job.source.segment.shard);
        let shards = sent.chunk_by(|first, second| first.source.segment.shard == second.source.segment.shard);
        let calls: Vec<_> =
            shards.map(async |jobs| (jobs, node.fetch_from_owner(self.request, jobs).await)).collect();
        for (jobs, results) in join_all(calls).await {
            let mut results = results.into_iter();
            for job in jobs {
                let FetchTask { segment, rows } = &self.request.tasks[job.task_index];
                match results.next().flatten().filter(|fetched| fetched.len() == rows.len()) {
                    Some(fetched) => {
                        dunlin_segment::Shortcut::OwnerFetch.record_use();
                        ticket
                            .limits
                            .reserve_source_bytes(fetched.iter().map(|row| row.source.len()).sum())?;
                        let rows = create_hit_rows(job.source.segment, segment.index, rows, fetched);
                        self.results.lock().push((job.task_index, Ok(rows)));
                    }
                    None => {
                        let mut job = job.clone();
                        job.was_sent_to_owner = true;
                        blocked.push(job);
                    }
                }
            }
        }
        Ok(blocked)
    }

    /// For a job that lacks more chunks than one round may pin.
    async fn read_rows_in_batches(
        &self,
        slot: &mut InlineSlot<'_>,
        mut job: SegmentJob,
    ) -> Result<Vec<HitRow>> {
        let (rows, mut fetched) = (&self.request.tasks[job.task_index].rows, Vec::new());
        let batch_count = job.count_missing_bytes().div_ceil(MAX_ROUND_BYTES / 2) as usize;
        job.clear_missing_chunks();
        for rows in rows.chunks(rows.len().div_ceil(batch_count).max(1)) {
            let (mut job, mut permit) = (job.clone(), None);
            loop {
                let result;
                (job, result) = self.read_job_rows(slot, rows, job).await?;
                slot.release();
                drop(permit);
                if let Some(result) = result {
                    fetched.extend(result?);
                    break;
                }
                permit = self
                    .node
                    .reads
                    .run_round(
                        slot.ticket,
                        std::slice::from_mut(&mut job),
                        MAX_ROUND_BYTES,
                        FillCause::Fetch,
                        &|_| true,
                    )
                    .await;
            }
        }
        Ok(fetched)
    }

    /// Returns no result if `job` lacks chunks.
    async fn read_job_rows(
        &self,
        slot: &mut InlineSlot<'_>,
        rows: &[u32],
        mut job: SegmentJob,
    ) -> Result<(SegmentJob, Option<Result<Vec<HitRow>>>)> {
        let (node, index) = (self.node, self.request.tasks[job.task_index].segment.index);
        let (content, limits) = (self.request.content.clone(), slot.ticket.limits.clone());
        let run_job = move |reads: &SegmentReads, job: &mut SegmentJob, rows: &[u32]| {
            reads
                .read_segment(job, FillCause::Fetch, Vec::new, |reader, chunks| {
                    read_rows(reader, chunks, index, rows, &content, &limits)
                })
                .transpose()
        };
        if job.is_blocked() {
            return Ok((job, None));
        }
        let source_bytes =
            node.reads.find_open_reader(&job).map_or(0, |reader| reader.estimate_source_bytes(rows));
        if rows.len() <= MAX_INLINE_ROW_COUNT && source_bytes <= MAX_INLINE_SOURCE_BYTES {
            slot.acquire().await;
            let result = run_job(&node.reads, &mut job, rows);
            return Ok((job, result));
        }
        slot.release();
        let _pool_slot = slot.ticket.acquire_slot(Lane::Pool).await;
        let (reads, rows) = (node.reads.clone(), rows.to_vec());
        let run_on_pool = move || {
            let result = run_job(&reads, &mut job, &rows);
            (job, result)
        };
        slot.ticket.run_pool_job(run_on_pool).await
    }
}

impl SegmentOperation for RowFetch<'_> {
    const FILL_CAUSE: FillCause = FillCause::Fetch;

    async fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let mut blocked = Vec::new();
        for job in jobs {
            match self.read_job_rows(slot, &self.request.tasks[job.task_index].rows, job).await? {
                (job, Some(result)) => self.results.lock().push((job.task_index, result)),
                (job, None) if job.count_missing_bytes() > MAX_ROUND_BYTES => {
                    self.large_jobs.lock().push(job)
                }
                (job, None) => blocked.push(job),
            }
        }
        slot.release();
        if blocked.is_empty() {
            Ok(blocked)
        } else {
            Box::pin(self.fetch_from_owners(blocked, slot.ticket)).await
        }
    }
}

impl SearcherNode {
    pub(crate) async fn serve_fetch_request(self: Arc<Self>, request: FetchRequest) -> Result<FetchResponse> {
        let shared_ticket = Arc::new(self.admit_from_header(&request.header)?);
        let (node, class, ticket) = (self.clone(), request.header.class, shared_ticket.clone());
        let response = async move {
            let units = request.tasks.iter().map(|task| task.segment.placement.unit);
            let units = node.load_meter.record_arrivals(units);
            let response = node.fetch_local_rows(InlineSlot::new(&ticket), &request).await;
            let hit_count = request.tasks.iter().map(|task| task.rows.len()).sum();
            node.load_meter.record_cost(
                &units,
                RequestCost { cpu_time: ticket.get_used_time(), sent_call_count: 0, hit_count },
            );
            response
        };
        match class {
            SearchClass::Ordinary => response.await,
            SearchClass::Heavy => self.isolation.run_heavy_search(&shared_ticket, Box::pin(response)).await,
        }
    }

    /// Returns one result for each task of `request`.
    async fn fetch_local_rows(
        &self,
        mut slot: InlineSlot<'_>,
        request: &FetchRequest,
    ) -> Result<FetchResponse> {
        let wall_time = self.environment.get_wall_time();
        let create_job =
            |(task_index, task): (_, &FetchTask)| SegmentJob::new(task_index, &task.segment, wall_time);
        let jobs = request.tasks.iter().enumerate().map(create_job).collect();
        let fetch =
            &RowFetch { node: self, request, results: Mutex::default(), large_jobs: Mutex::default() };
        let serve = |_| async move {
            self.run_jobs(fetch, jobs, &mut slot).await?;
            let large_jobs = std::mem::take(&mut *fetch.large_jobs.lock());
            for job in large_jobs {
                let result = (job.task_index, Box::pin(fetch.read_rows_in_batches(&mut slot, job)).await);
                fetch.results.lock().push(result);
            }
            Ok(())
        };
        // The rows of the finished tasks outlast the timeout of the others.
        let failure = match self.run_with_deadline(&request.header, serve).await {
            Err(error) if !is_segment_failure(&error) || fetch.results.lock().is_empty() => {
                return Err(error);
            }
            served => served.err(),
        };
        let mut results = HashMap::from_iter(std::mem::take(&mut *fetch.results.lock()));
        let take_result = |task_index| results.remove(&task_index).or_else(|| failure.clone().map(Err));
        Ok(FetchResponse((0..request.tasks.len()).filter_map(take_result).collect()))
    }

    /// Returns the rows of every hit of `result` by segment, ascending.
    pub(crate) async fn fetch_hit_rows(
        &self,
        slot: InlineSlot<'_>,
        deadline: MonotonicTime,
        placement: &Placement<'_>,
        result: &SearchResult,
        content: &HitContent,
    ) -> Result<Vec<(SegmentId, Result<Vec<HitRow>>)>> {
        let mut references: Vec<_> =
            result.collect_hits().into_iter().map(|hit| (hit.segment, hit.row)).collect();
        if references.is_empty() {
            return Ok(Vec::new());
        }
        references.sort_unstable();
        references.dedup();
        let mut rows_by_segment: HashMap<SegmentId, Vec<u32>> = references
            .chunk_by(|first, second| first.0 == second.0)
            .map(|hits| (hits[0].0, hits.iter().map(|(_, row)| *row).collect()))
            .collect();
        let placement = placement.place_fetches(|segment| rows_by_segment.contains_key(&segment));
        let (local_tasks, groups) = self.group_tasks(&placement, None, false);
        let ticket = slot.ticket;
        let header = self.create_header(ticket, deadline);
        let mut create_request = |task_indexes: &[usize]| {
            let header = header.clone();
            let create_task = |task_index: &usize| {
                let segment = placement.tasks[*task_index].clone();
                let rows = rows_by_segment.remove(&segment.entry.summary.id).unwrap_or_default();
                FetchTask { segment, rows }
            };
            FetchRequest {
                header,
                content: content.clone(),
                tasks: task_indexes.iter().map(create_task).collect(),
            }
        };
        let local_request = create_request(&local_tasks);
        let requests: Vec<_> = groups.iter().map(|group| create_request(&group.task_indexes)).collect();
        if let Some(segment) = rows_by_segment.keys().next() {
            return Err(format_error!(Internal, "a hit names segment {segment}, which was not searched"));
        }
        let remote_fetches = groups.iter().zip(&requests).map(|(group, request)| {
            let attempt = move |member| {
                self.call_or_serve(member, request, self.fetch_local_rows(InlineSlot::new(ticket), request))
            };
            // Each attempt has the whole `remaining_time` of the header.
            self.run_with_deadline(&request.header, move |_| {
                self.peers
                    .run_hedged(&group.candidates, (FetchRequest::METHOD, group.hedging), attempt)
                    .map(|result| reserve_received_rows(ticket, result))
            })
        });
        // The requests go out first. The local fetch continues in the caller's slot.
        let (remote_results, local_results) =
            futures::join!(join_all(remote_fetches), self.fetch_local_rows(slot, &local_request));
        let mut segments = Vec::new();
        for (request, results) in requests.iter().zip(remote_results).chain([(&local_request, local_results)])
        {
            let ids = request.tasks.iter().map(|task| task.segment.entry.summary.id);
            match results {
                Ok(FetchResponse(results)) if results.len() == request.tasks.len() => {
                    segments.extend(ids.zip(results))
                }
                Ok(_) => return Err(format_error!(Internal, "a fetch response does not match its request")),
                Err(error) if is_segment_failure(&error) => {
                    segments.extend(ids.map(|id| (id, Err(error.clone()))))
                }
                Err(error) => return Err(error),
            }
        }
        segments.sort_unstable_by_key(|(segment, _)| *segment);
        Ok(segments)
    }
}
