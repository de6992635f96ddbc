//! Fetches the rows of the winning hits from the homes of their segments.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, Result, SegmentId, format_error};
use dunlin_query::SearchResult;
use dunlin_segment::{ChunkSource, FetchedRow, ReadResult, SegmentReader};
use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::delegation::DelegatedJobs;
use crate::isolation::SearchClass;
use crate::leaf::is_segment_failure;
use crate::load_meter::RequestCost;
use crate::messages::{FetchRequest, FetchResponse, FetchTask, RequestHeader};
use crate::node::SearcherNode;
use crate::peers::AttemptError;
use crate::placement::Placement;
use crate::read_path::{RequestContext, SegmentOperation};
use crate::reading::{SegmentJob, SegmentReads};
use crate::scheduler::{InlineSlot, Lane};
use crate::{HitContent, HitRow};

/// More rows of one segment than this are decoded on the CPU pool.
const MAX_INLINE_ROW_COUNT: usize = 1_000;
/// A search that has reached its deadline still fetches the hits of its partial result, for this long.
const FETCH_GRACE_PERIOD: Duration = Duration::from_secs(60);

fn read_rows(
    reader: &SegmentReader,
    chunks: &dyn ChunkSource,
    index: u32,
    rows: &[u32],
    content: HitContent,
) -> ReadResult<Vec<HitRow>> {
    let fetched = match content {
        HitContent::Source => reader.fetch_rows(chunks, rows)?,
        HitContent::Metadata => {
            reader.fetch_metadata(chunks, rows)?.into_iter().map(FetchedRow::from).collect()
        }
    };
    let segment = reader.get_summary().id;
    let create_row =
        |(&row, FetchedRow { metadata, source })| HitRow { segment, row, index, metadata, source };
    Ok(rows.iter().zip(fetched).map(create_row).collect())
}

/// One fetch request on the node that serves it.
struct RowFetch<'a> {
    node: &'a SearcherNode,
    context: RequestContext<'a>,
    request: &'a FetchRequest,
    /// The rows of each finished task, with its index in `request`.
    results: Mutex<Vec<(usize, Result<Vec<HitRow>>)>>,
}

impl RowFetch<'_> {
    /// Returns no result if `job` lacks chunks.
    async fn read_job_rows(
        &self,
        slot: &mut InlineSlot<'_>,
        mut job: SegmentJob,
    ) -> Result<(SegmentJob, Option<Result<Vec<HitRow>>>)> {
        let FetchTask { segment, rows, .. } = &self.request.tasks[job.task_index];
        let (node, index, content) = (self.node, segment.index, self.request.content);
        let run_job = move |reads: &SegmentReads, job: &mut SegmentJob, rows: &[u32]| {
            reads
                .read_segment(job, Vec::new, |reader, chunks| read_rows(reader, chunks, index, rows, content))
                .transpose()
        };
        if job.is_blocked() {
            return Ok((job, None));
        }
        if rows.len() <= MAX_INLINE_ROW_COUNT {
            slot.acquire().await;
            let result = run_job(&node.reads, &mut job, rows);
            return Ok((job, result));
        }
        slot.release();
        let _pool_slot = slot.ticket.acquire_slot(Lane::Pool).await;
        let (reads, rows) = (node.reads.clone(), rows.clone());
        let run_on_pool = move || {
            let result = run_job(&reads, &mut job, &rows);
            (job, result)
        };
        node.environment.run_on_cpu_pool(slot.ticket.class.get_cpu_priority(), run_on_pool).await
    }
}

impl SegmentOperation for RowFetch<'_> {
    fn get_context(&self) -> RequestContext<'_> {
        self.context
    }

    async fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let mut blocked = Vec::new();
        for job in jobs {
            match self.read_job_rows(slot, job).await? {
                (job, Some(result)) => self.results.lock().push((job.task_index, result)),
                (job, None) => blocked.push(job),
            }
        }
        slot.release();
        Ok(blocked)
    }

    async fn delegate_jobs(&self, header: RequestHeader, group: DelegatedJobs) -> Result<Vec<SegmentJob>> {
        let DelegatedJobs { parent, mut jobs } = group;
        let tasks = jobs.iter().map(|job| self.request.tasks[job.task_index].clone()).collect();
        let request = FetchRequest { header, tasks, content: self.request.content };
        let response = self.node.peers.call_unless_unresponsive(&parent, &request).await;
        let mut fetched = response.into_iter().flat_map(|response| response.0);
        jobs.retain(|job| {
            let Some(Ok(rows)) = fetched.next() else { return true };
            self.results.lock().push((job.task_index, Ok(rows)));
            false
        });
        Ok(jobs)
    }
}

impl SearcherNode {
    pub(crate) async fn serve_fetch_request(self: Arc<Self>, request: FetchRequest) -> Result<FetchResponse> {
        let (node, class) = (self.clone(), request.header.class);
        let response = async move {
            let ticket = node.scheduler.admit_leaf_request(request.header.tenant)?.with_class(class);
            let units = request.tasks.iter().map(|task| task.segment.placement.unit);
            let units = node.load_meter.record_arrivals(request.header.origin, units);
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
            SearchClass::Heavy => self.isolation.run_heavy_search(Box::pin(response)).await,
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
        let serve = |context| async move {
            let fetch = RowFetch { node: self, context, request, results: Mutex::default() };
            self.run_jobs(&fetch, jobs, &mut slot).await?;
            let mut results = fetch.results.into_inner();
            results.sort_unstable_by_key(|(task_index, _)| *task_index);
            Ok(FetchResponse(results.into_iter().map(|(_, rows)| rows).collect()))
        };
        self.run_with_context(&request.header, serve).await
    }

    /// Returns the rows of every hit of `result` by segment, ascending.
    pub(crate) async fn fetch_hit_rows(
        &self,
        slot: InlineSlot<'_>,
        deadline: MonotonicTime,
        placement: &Placement<'_>,
        result: &SearchResult,
        content: HitContent,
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
        let (local_tasks, groups) = placement.group_tasks(0..placement.tasks.len(), None);
        let ticket = slot.ticket;
        let header = self.create_header(ticket, deadline + FETCH_GRACE_PERIOD);
        let mut create_request = |task_indexes: &[usize], candidates| {
            let mut header = header.clone();
            header.add_candidates(candidates);
            let create_task = |task_index: &usize| {
                let segment = placement.tasks[*task_index].clone();
                let rows = rows_by_segment.remove(&segment.entry.summary.id).unwrap_or_default();
                FetchTask { segment, rows }
            };
            FetchRequest { header, content, tasks: task_indexes.iter().map(create_task).collect() }
        };
        let local_request = create_request(&local_tasks, &[]);
        let requests: Vec<_> =
            groups.iter().map(|group| create_request(&group.task_indexes, &group.candidates)).collect();
        if let Some(segment) = rows_by_segment.keys().next() {
            return Err(format_error!(Internal, "a hit names segment {segment}, which was not searched"));
        }
        let remote_fetches = groups.iter().zip(&requests).map(|(group, request)| {
            let attempt = move |member| {
                self.call_or_serve(member, request, self.fetch_local_rows(InlineSlot::new(ticket), request))
            };
            self.peers.run_hedged(&group.candidates, group.hedging, attempt).map_err(AttemptError::into_error)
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
