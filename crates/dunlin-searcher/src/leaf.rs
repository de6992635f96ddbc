//! Runs a search on the segments that are placed on this node.
//!
//! Segments run in the order given, on the I/O thread while they are cheap. Those that lack chunks wait
//! for one batched round and run again; expensive ones run on the CPU pool.
//!
//! Invariant: each task is merged into the result at most once, and a task that is neither merged nor
//! ruled out by the plan is listed as a failure, unless the future is dropped.

mod combined;
mod exclusion;
mod jobs;
mod offload;
mod old_rounds;
mod run_indexes;
mod runs;

use std::hash::Hash;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::codec::measure_message;
use dunlin_core::{
    Error, ErrorKind, HashMap, HashSet, MonotonicTime, RequestLimits, ReservationPart, Result, SegmentId,
    SequenceNumber, StepOptions, TimeRange, Timestamp, check_step, format_error, measure_allocation,
};
use dunlin_protocol::{IndexMetadata, SegmentEntry, SegmentLocation};
use dunlin_query::{
    HitMode, PartialResult, ReadStrategy, RequestKind, SearchPlan, SearchRequest, SearchResult,
    SegmentContext, TrackTotalHits,
};
use dunlin_scheduler::{InlineSlot, SearchClass, Ticket};
use dunlin_schema::FieldKinds;
use dunlin_segment::Shortcut;
use futures::FutureExt;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::Xxh3;

use crate::column_indexes::BuildMode;
use crate::fill::FillCause;
use crate::load_meter::RequestCost;
use crate::messages::{LeafRequest, LeafResponse, SegmentTask};
use crate::node::{ResultCache, ResultKey, SearcherNode};
use crate::read_path::{JobSet, RoundPlan, SegmentOperation};
use crate::reading::{MAX_ROUND_BYTES, RunRole, SegmentJob, SegmentReads};
use crate::routing::compute_routing_key;
use crate::units::mix_hashes;

/// An ordinary search that compiles, merges or finalizes for longer starts again as a heavy one.
const MAX_INLINE_STEP_DURATION: Duration = Duration::from_millis(100);
const MAX_UNRESERVED_RESULT_BYTES: usize = 64 << 10;
/// What a search is assumed to have measured before its first segment: that its plan's estimate is right.
const PRIOR_COST: (Duration, u64) = (Duration::from_micros(400), 400_000);
/// The first round of a search that may end early, since later segments may never be needed.
const FIRST_ROUND_BYTES: u64 = 8 << 20;

/// The shortest part, 8.6 s, is about the interval at which dashboards refresh.
const MIN_PART_BITS: u32 = 33;

fn get_delete_sequence(entry: &SegmentEntry) -> SequenceNumber {
    entry.deletes.as_ref().map(|deletes| deletes.sequence).unwrap_or_default()
}

fn decode_deletes(entry: &SegmentEntry) -> Result<Option<RoaringBitmap>> {
    let decoded = entry.deletes.as_ref().map(|deletes| RoaringBitmap::deserialize_from(&deletes.rows[..]));
    decoded
        .transpose()
        .map_err(|error| format_error!(Corrupt, "invalid deletes of segment {}: {error}", entry.summary.id))
}

fn create_result_key(
    plan: &SearchPlan,
    entry: &SegmentEntry,
    time_range: TimeRange,
    hit_mode: HitMode,
) -> ResultKey {
    (entry.summary.id, get_delete_sequence(entry), plan.get_cache_key(time_range, hit_mode))
}

/// The rows of `entry` in `time_range`, if they are evenly spread.
pub(crate) fn estimate_row_count(entry: &SegmentEntry, time_range: TimeRange) -> u64 {
    let get_span = |range: TimeRange| range.end.abs_diff(range.start) as f64 + 1.0;
    let summary = &entry.summary;
    let fraction = get_span(summary.time_range.intersect(time_range)) / get_span(summary.time_range);
    (f64::from(summary.row_count) * fraction.min(1.0)) as u64
}

/// Where to split a segment in which `time_range` starts, ascending.
///
/// The oldest segment of a range is usually the largest, and a moving range cuts it differently each time.
/// Splitting at `time_range.start` rounded up to successive powers of two gives parts that a later start
/// shares, so only the shortest ones are searched again.
fn list_split_times(entry: &SegmentEntry, time_range: TimeRange, min_part_rows: u64) -> Vec<Timestamp> {
    let searched = time_range.intersect(entry.summary.time_range);
    let row_count = estimate_row_count(entry, time_range);
    if time_range.start <= entry.summary.time_range.start || row_count < 3 * min_part_rows {
        return Vec::new();
    }
    // The whole segment's density, so that the parts do not depend on the range.
    let span = entry.summary.time_range.end.abs_diff(entry.summary.time_range.start);
    let min_length = span / (u64::from(entry.summary.row_count) / min_part_rows);
    let round_up = |bits: u32| (searched.start | ((1 << bits) - 1)).checked_add(1);
    let mut times: Vec<_> = (min_length.max(1).ilog2().max(MIN_PART_BITS)..62)
        .map_while(|bits| round_up(bits).filter(|time| *time <= searched.end))
        .collect();
    times.dedup();
    times
}

struct Progress<'a> {
    /// Covers `response`.
    memory: ReservationPart<'a>,
    response: LeafResponse,
    /// The time and the estimated cost of the segments that were executed.
    cost: (Duration, u64),
    /// While tasks run that may fail or time out: those whose rows may be counted before their hits are collected.
    counted_tasks: Vec<usize>,
}

/// One pass of one search over segments, on a root or a leaf.
pub(crate) struct Execution<'a> {
    pub node: &'a SearcherNode,
    pub ticket: &'a Ticket,
    pub request: &'a Arc<SearchRequest>,
    pub indexes: &'a [Arc<IndexMetadata>],
    kinds: &'a [Arc<FieldKinds>],
    pub tasks: &'a [SegmentTask],
    pub allows_failures: bool,
    deadline: MonotonicTime,
    /// One for each index.
    plans: Vec<Arc<SearchPlan>>,
    _plan_memory: ReservationPart<'a>,
    /// `None` if this search neither reads nor fills the result cache.
    results: Option<&'a ResultCache>,
    progress: Mutex<Progress<'a>>,
    /// Set when a round first waits for older segments.
    likely_hit_times: OnceLock<TimeRange>,
    /// Set when older segments lack more bytes than one round loads.
    is_large_scan: AtomicBool,
    /// Those that id directories have ruled out.
    excluded_segments: OnceLock<HashSet<SegmentId>>,
}

/// What `search_segment` needs, in a form that can move to the CPU pool.
struct SegmentWork {
    plan: Arc<SearchPlan>,
    index: Arc<IndexMetadata>,
    hit_mode: HitMode,
    key: ResultKey,
    cost: u64,
    read_strategy: ReadStrategy,
    limits: Arc<RequestLimits>,
    tenant: u64,
}

impl SegmentWork {
    /// Returns `None` if `job` lacks chunks. Fails with `Preempted` after `max_duration`.
    fn search_segment(
        &self,
        reads: &SegmentReads,
        job: &mut SegmentJob,
        max_duration: Option<Duration>,
    ) -> Result<Option<PartialResult>> {
        let entry = job.entry.clone();
        let (summary, deletes) = (&entry.summary, decode_deletes(&entry)?);
        let build_mode = match job.run_role {
            RunRole::Uncounted | RunRole::Counted { has_enough_hits: true } => BuildMode::OnlyForAggregations,
            _ => BuildMode::Immediate,
        };
        let indexes = reads.column_indexes.open_segment(summary, self.tenant, build_mode);
        let matching_rows = job.matching_rows.clone();
        let context = SegmentContext {
            matching_rows: matching_rows.as_ref(),
            indexes: indexes.as_ref().map(|handle| handle.get_access()),
            summary: &entry.summary,
            index_name: &self.index.name,
            index_uuid: self.index.uuid,
            deletes: deletes.as_ref(),
            hit_mode: self.hit_mode,
            time_range: job.time_range,
            read_strategy: self.read_strategy,
            limits: &self.limits,
        };
        let result = match self.plan.search_summary(&context) {
            Some(result) => Some(result),
            None => self.limits.run_step(StepOptions { max_duration, ..StepOptions::default() }, || {
                reads.read_segment(
                    job,
                    FillCause::Search,
                    || self.plan.list_first_chunks(&entry.summary),
                    |reader, chunks| self.plan.search_segment(&context, reader, chunks),
                )
            })?,
        };
        if result.is_some() {
            let counts = &mut *self.limits.read_counts.lock();
            counts.searched_segment_count += 1;
            counts.row_count +=
                estimate_row_count(&entry, self.plan.get_time_range().intersect(job.time_range));
            counts.read_bytes += job.read_bytes;
        }
        Ok(result.map(|result| if job.run_role.is_counted() { result.into_hits() } else { result }))
    }
}

/// `max_duration`, if the search of `ticket` is polled on an I/O thread.
fn limit_inline_duration(ticket: &Ticket, max_duration: Duration) -> Option<Duration> {
    (ticket.get_class() == SearchClass::Ordinary).then_some(max_duration)
}

pub(crate) fn create_step_options(ticket: &Ticket, ignores_deadline: bool) -> StepOptions {
    StepOptions { ignores_deadline, max_duration: limit_inline_duration(ticket, MAX_INLINE_STEP_DURATION) }
}

fn estimate_result_bytes(result: &PartialResult) -> usize {
    result.get_aggregation_bytes() + result.get_sort_value_bytes()
}

impl<'a> Execution<'a> {
    pub(crate) fn new(
        node: &'a SearcherNode,
        ticket: &'a Ticket,
        deadline: MonotonicTime,
        request: &'a Arc<SearchRequest>,
        (indexes, kinds): (&'a [Arc<IndexMetadata>], &'a [Arc<FieldKinds>]),
        tasks: &'a [SegmentTask],
        allows_failures: bool,
    ) -> Result<Self> {
        let mut plans = vec![None; indexes.len()];
        let (mut plan_memory, mut plan_bytes) = (ticket.limits.memory.create_part(), 0);
        ticket.limits.run_step(create_step_options(ticket, false), || {
            for (request, schema, positions) in request.group_indexes(indexes, kinds) {
                check_step(schema.mapping.fields.len())?;
                let compile =
                    || SearchPlan::compile_within(&request, schema, Some(&ticket.limits)).map(Arc::new);
                let (plan, allocated_bytes) = measure_allocation(compile);
                let plan = plan?;
                plan_bytes += plan.get_automaton_bytes().max(allocated_bytes.max(0) as usize);
                plan_memory.grow_to(plan_bytes)?;
                positions.into_iter().for_each(|position| plans[position] = Some(plan.clone()));
            }
            Ok(())
        })?;
        let plans: Vec<_> = plans.into_iter().flatten().collect();
        if tasks.iter().any(|task| task.index as usize >= indexes.len()) {
            return Err(format_error!(Internal, "a segment task names an index that its request lacks"));
        }
        if let Some(SegmentTask { index, entry, .. }) = tasks.last() {
            let plan = &plans[*index as usize];
            let row_count =
                tasks.iter().map(|task| estimate_row_count(&task.entry, plan.get_time_range())).sum();
            ticket
                .admit_work(Duration::from_nanos(plan.estimate_cost(&entry.summary, row_count, || None)))?;
        }
        Shortcut::HeavySearch.record_use_if(ticket.get_class() == SearchClass::Heavy);
        let is_set = indexes.len() >= node.config.min_set_index_count;
        // Dashboards and alerts repeat. Most searches for hits do not, so those are cached from their second run.
        let is_repeated = || {
            let key = mix_hashes(
                // A leaf gets only those of a set's indexes that have a task, which vary.
                if is_set { ticket.get_tenant() } else { compute_routing_key(indexes) },
                plans.first().map_or(0, |plan| plan.get_routing_hash()),
            );
            node.seen_searches.get(&key).map_or_else(
                || {
                    node.seen_searches.insert(key, ());
                    false
                },
                |()| true,
            )
        };
        // So are searches of many indexes, each of which would add thousands of entries.
        let is_likely_repeated = request.size == 0 && !is_set;
        let may_use_caches = plans.iter().all(|plan| plan.may_use_caches());
        let results =
            node.results.as_ref().filter(|_| may_use_caches && (is_likely_repeated || is_repeated()));
        let memory = ticket.limits.memory.create_part();
        let progress = Mutex::new(Progress {
            memory,
            response: LeafResponse::default(),
            cost: PRIOR_COST,
            counted_tasks: Vec::new(),
        });

        Ok(Self {
            node,
            ticket,
            request,
            indexes,
            kinds,
            tasks,
            allows_failures,
            deadline,
            plans,
            _plan_memory: plan_memory,
            results,
            progress,
            likely_hit_times: OnceLock::new(),
            is_large_scan: AtomicBool::new(false),
            excluded_segments: OnceLock::new(),
        })
    }

    /// Chooses among replicas, equally for searches that differ only in their time range. `None` for a
    /// look-up of identifiers: it rarely repeats, so any replica will do.
    pub(crate) fn get_search_hash(&self) -> Option<u64> {
        self.plans.first().filter(|plan| !plan.is_identifier_lookup()).map(|plan| plan.get_routing_hash())
    }

    /// Returns a request for this search that has no task yet.
    pub(crate) fn create_empty_request(&self) -> LeafRequest {
        LeafRequest {
            header: self.node.create_header(self.ticket, self.deadline),
            request: self.request.clone(),
            indexes: Vec::new(),
            kinds: Vec::new(),
            tasks: Vec::new(),
            time_ranges: Vec::new(),
            allows_failures: self.allows_failures,
        }
    }

    /// Returns a request for those of `task_indexes` that can still change the result, and those indexes.
    pub(crate) fn create_leaf_request(&self, task_indexes: &[usize]) -> (LeafRequest, Vec<usize>) {
        let (mut request, mut sent_indexes, mut leaf_indexes) =
            (self.create_empty_request(), Vec::new(), HashMap::default());
        for &task_index in task_indexes {
            let task = &self.tasks[task_index];
            let Some(hit_mode) = self.select_hit_mode(task) else { continue };
            let index = *leaf_indexes.entry(task.index).or_insert_with(|| {
                request.indexes.push(self.indexes[task.index as usize].clone());
                request.kinds.extend(self.kinds.get(task.index as usize).cloned());
                request.indexes.len() as u32 - 1
            });
            request.tasks.push(SegmentTask { index, skips_hits: hit_mode == HitMode::Skip, ..task.clone() });
            sent_indexes.push(task_index);
        }
        (request, sent_indexes)
    }

    pub(crate) fn caches_leaf_results(&self) -> bool {
        self.results.is_some() && self.plans.len() == 1
    }

    /// Returns the cache and the key for the merged result of `request`, which is for one index. `None` if the
    /// time range cuts a segment, since the next refresh of a dashboard would cut it elsewhere.
    pub(crate) fn locate_leaf_result(&self, request: &LeafRequest) -> Option<(&'a ResultCache, ResultKey)> {
        let (results, [plan]) = (self.results?, &self.plans[..]) else { return None };
        let mut hasher = Xxh3::new();
        self.request.hash_term_pruning(&mut hasher);
        for SegmentTask { entry, skips_hits, .. } in &request.tasks {
            let time_range = entry.summary.time_range;
            if plan.get_time_range().intersect(time_range) != time_range {
                return None;
            }
            let hit_mode = if *skips_hits { HitMode::Skip } else { HitMode::Collect };
            (entry.summary.id, get_delete_sequence(entry), plan.get_cache_key(time_range, hit_mode))
                .hash(&mut hasher);
        }
        Some((
            results,
            (request.tasks.first()?.entry.summary.id, SequenceNumber::default(), hasher.digest128()),
        ))
    }

    /// Shrinks a result that another node will merge.
    pub(crate) async fn prune_terms(&self, slot: &mut InlineSlot<'_>) -> Result<()> {
        let min_bytes = self.node.config.min_pruned_terms_bytes;
        if self.progress.lock().response.result.get_aggregation_bytes() < min_bytes {
            return Ok(());
        }
        slot.acquire().await;
        let options = create_step_options(self.ticket, self.allows_failures);
        let result = &mut self.progress.lock().response.result;
        self.ticket.limits.run_step(options, || result.prune_terms(self.request, min_bytes))
    }

    /// Returns the request of another pass, if keys that leaves have omitted may belong to the result.
    pub(crate) fn resolve_pruned_terms(&self) -> Result<Option<SearchRequest>> {
        let options = create_step_options(self.ticket, self.allows_failures);
        let result = &mut self.progress.lock().response.result;
        self.ticket.limits.run_step(options, || result.resolve_pruned_terms(self.request))
    }

    pub(crate) fn into_response(self) -> LeafResponse {
        self.ticket.mark_finished();
        self.progress.into_inner().response
    }

    /// The result stays reserved until the search ends.
    pub(crate) fn finalize_result(self) -> Result<SearchResult> {
        let Self { ticket, request, allows_failures, .. } = self;
        let partial = self.into_response().result;
        let (partial_bytes, options) =
            (estimate_result_bytes(&partial), create_step_options(ticket, allows_failures));
        let mut partial_memory = ticket.limits.memory.create_part();
        partial_memory.grow_to(partial_bytes)?;
        let (result, added_bytes) =
            measure_allocation(|| ticket.limits.run_step(options, || partial.finalize(request)));
        drop(partial_memory);
        let (result, added_bytes) = (result?, added_bytes.max(0) as usize);
        if partial_bytes + added_bytes > MAX_UNRESERVED_RESULT_BYTES {
            ticket.limits.memory.grow_by(measure_message(&result)?.max(added_bytes))?;
        }
        Ok(result)
    }

    /// The result of the tasks that have been merged. `None` if it has over `max_bytes` or cannot be finalized.
    pub(crate) fn finalize_preliminary_result(&self, max_bytes: usize) -> Option<SearchResult> {
        let mut partial = Some(&self.progress.lock().response.result)
            .filter(|result| estimate_result_bytes(result) <= max_bytes)?
            .clone();
        self.ticket
            .limits
            .run_step(create_step_options(self.ticket, false), || {
                // A preliminary count is a lower bound anyway.
                partial.resolve_pruned_terms(self.request)?;
                partial.finalize(self.request)
            })
            .ok()
    }

    /// Whether the result counts rows that may belong to its hits, but whose task has failed or has not finished.
    pub(crate) fn has_uncollected_hits(&self) -> bool {
        let counted_tasks = std::mem::take(&mut self.progress.lock().counted_tasks);
        let may_have_hits =
            |index: &usize| self.select_hit_mode(&self.tasks[*index]) == Some(HitMode::Collect);
        counted_tasks.iter().any(may_have_hits) || self.progress.lock().response.counts_failed_task
    }

    /// By index into `tasks`.
    pub(crate) fn take_failures(&self) -> Vec<(u32, Error)> {
        std::mem::take(&mut self.progress.lock().response.failures)
    }

    /// Returns `None` if the task cannot change the result any more.
    pub(crate) fn select_hit_mode(&self, task: &SegmentTask) -> Option<HitMode> {
        if self.excluded_segments.get().is_some_and(|segments| segments.contains(&task.entry.summary.id)) {
            return None;
        }
        let plan = &self.plans[task.index as usize];
        let hit_mode = plan.select_hit_mode(&task.entry.summary, &self.progress.lock().response.result)?;
        Some(if task.skips_hits { HitMode::Skip } else { hit_mode })
    }

    pub(crate) fn merge_result(&self, result: &PartialResult, cpu_time: Duration) -> Result<()> {
        let Progress { response, memory, .. } = &mut *self.progress.lock();
        memory.grow_to(estimate_result_bytes(&response.result) + estimate_result_bytes(result))?;
        let byte_count = response.result.get_aggregation_bytes().max(result.get_aggregation_bytes());
        self.node.isolation.check_result_size(self.ticket, self.request, byte_count)?;
        response.cpu_time += cpu_time;
        self.ticket.add_leaf_cpu_time(cpu_time);
        let options = create_step_options(self.ticket, self.allows_failures);
        self.ticket.limits.run_step(options, || response.result.merge(result, self.request))
    }

    /// Merges the outcome of a request for `task_indexes`, which is not empty. Returns its result, unless a task has failed.
    pub(crate) fn merge_leaf_response(
        &self,
        task_indexes: &[usize],
        response: Result<LeafResponse>,
    ) -> Result<Option<PartialResult>> {
        let LeafResponse { result, failures, cpu_time, read_counts, counts_failed_task, .. } = match response
        {
            Ok(response) => response,
            Err(error) => {
                task_indexes
                    .iter()
                    .try_for_each(|task_index| self.record_failure(*task_index, error.clone()))?;
                return Ok(None);
            }
        };
        *self.ticket.limits.read_counts.lock() += read_counts;
        self.progress.lock().response.counts_failed_task |= counts_failed_task;
        let is_complete = failures.is_empty();
        for (position, error) in failures {
            self.record_failure(*task_indexes.get(position as usize).unwrap_or(&task_indexes[0]), error)?;
        }
        self.merge_result(&result, cpu_time)?;
        Ok(is_complete.then_some(result))
    }

    fn may_end_early(&self) -> bool {
        self.request.aggregations.is_empty() && self.request.track_total_hits != TrackTotalHits::Exact
    }

    /// Fails if the search must end: the error is the request's own, or failures are not allowed.
    pub(crate) fn record_failure(&self, task_index: usize, error: Error) -> Result<()> {
        if !self.allows_failures || !is_segment_failure(&error) {
            return Err(error);
        }
        self.progress.lock().response.failures.push((task_index as u32, error));
        Ok(())
    }

    /// Runs the tasks at `task_indexes`. `slot` may still be held afterwards.
    pub(crate) async fn run_tasks(&self, task_indexes: &[usize], slot: &mut InlineSlot<'_>) -> Result<()> {
        let node = self.node;
        let wall_time = node.environment.get_wall_time();
        let mut member_matches = HashMap::default();
        let may_lose_hits = self.allows_failures && self.request.get_hit_limit() > 0;
        let remaining = if self.request.counts_each_segment {
            task_indexes.iter().map(|task_index| (*task_index, RunRole::None)).collect()
        } else {
            self.progress.lock().counted_tasks.extend(task_indexes.iter().filter(|_| may_lose_hits));
            let remaining = self.search_runs(task_indexes, &mut member_matches, slot).await?;
            self.search_combined_segments(remaining, slot).await?
        };
        let counted_tasks = remaining.iter().filter(|task| may_lose_hits && task.1.is_counted());
        self.progress.lock().counted_tasks = counted_tasks.map(|task| task.0).collect();
        let mut jobs = Vec::with_capacity(remaining.len());
        for (task_index, run_role) in remaining {
            let task = &self.tasks[task_index];
            let mut job = SegmentJob::new(task_index, task, wall_time);
            if let Some((rows, time_range)) = member_matches.remove(&task_index) {
                (job.matching_rows, job.time_range) = (Some(rows), job.time_range.intersect(time_range));
            }
            job.run_role = run_role;
            if self.results.is_some()
                && !job.run_role.is_counted()
                && self.request.kind == RequestKind::Search
            {
                let time_range = self.plans[task.index as usize].get_time_range();
                for start in
                    list_split_times(&task.entry, time_range, node.config.min_part_rows).into_iter().rev()
                {
                    Shortcut::SplitSegment.record_use();
                    let mut newer_part = job.clone();
                    (newer_part.time_range.start, job.time_range.end) = (start, start - 1);
                    jobs.push(newer_part);
                }
            }
            jobs.push(job);
        }
        node.run_jobs(self, jobs, slot).await?;
        let Progress { response, counted_tasks, .. } = &mut *self.progress.lock();
        let failed_tasks: HashSet<_> = response.failures.iter().map(|failure| failure.0 as usize).collect();
        response.counts_failed_task |= counted_tasks.drain(..).any(|index| failed_tasks.contains(&index));
        Ok(())
    }

    fn create_job_key(&self, job: &SegmentJob, hit_mode: HitMode) -> ResultKey {
        let task = &self.tasks[job.task_index];
        let mut key =
            create_result_key(&self.plans[task.index as usize], &task.entry, job.time_range, hit_mode);
        // A result with only hits has a key of its own.
        key.2 ^= u128::from(job.run_role.is_counted());
        key
    }

    /// Returns `None` if `job` is done without being executed: it is ruled out, or its result was cached.
    fn prepare_work(&self, job: &SegmentJob) -> Result<Option<SegmentWork>> {
        self.node.isolation.check_result_size(self.ticket, self.request, 0)?;
        let task = &self.tasks[job.task_index];
        let Some(hit_mode) = self.select_hit_mode(task) else { return Ok(None) };
        let (plan, entry) = (&self.plans[task.index as usize], &*task.entry);
        if job.run_role.is_counted() && hit_mode == HitMode::Skip {
            return Ok(None);
        }
        let mut key = ResultKey::default();
        if let Some(results) = self.results {
            key = self.create_job_key(job, hit_mode);
            if let Some(result) = results.get(&key) {
                return self.merge_cached_result(&result).map(|()| None);
            }
        }
        let row_count = estimate_row_count(entry, plan.get_time_range().intersect(job.time_range));
        let cost = plan.estimate_cost(&entry.summary, row_count, || self.node.reads.find_open_reader(job));
        let read_strategy = self.select_read_strategy(job);
        let (plan, index) = (plan.clone(), self.indexes[task.index as usize].clone());
        Ok(Some(SegmentWork {
            plan,
            index,
            hit_mode,
            key,
            cost,
            read_strategy,
            limits: self.ticket.limits.clone(),
            tenant: self.ticket.get_tenant(),
        }))
    }

    pub(crate) fn merge_cached_result(&self, result: &PartialResult) -> Result<()> {
        self.node.metrics.result_cache_hits.inc();
        Shortcut::ResultCache.record_use();
        self.ticket.limits.read_counts.lock().cached_result_count += 1;
        self.merge_result(result, Duration::ZERO)
    }
}

impl SegmentOperation for Execution<'_> {
    const FILL_CAUSE: FillCause = FillCause::Search;

    async fn start_jobs(&self, jobs: Vec<SegmentJob>, slot: &mut InlineSlot<'_>) -> Result<Vec<SegmentJob>> {
        self.execute_or_offload_jobs(jobs, slot).await
    }

    async fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        self.execute_jobs(jobs, slot).await
    }

    fn needs_chunks(&self, job: &SegmentJob) -> bool {
        let is_cached = |hit_mode| {
            self.results.is_some_and(|results| results.contains_key(&self.create_job_key(job, hit_mode)))
        };
        self.select_hit_mode(&self.tasks[job.task_index]).is_some_and(|hit_mode| !is_cached(hit_mode))
    }

    fn plan_round(&self, blocked: &mut Vec<SegmentJob>, round_count: u32, job_set: JobSet<'_>) -> RoundPlan {
        let may_end_early = self.may_end_early();
        // Fresh segments come from memory, and may make every read of the store unnecessary.
        let is_fresh = |job: &&SegmentJob| job.entry.location == SegmentLocation::Fresh;
        let job_count = match blocked.iter().take_while(is_fresh).count() {
            fresh_count @ 1.. if may_end_early => fresh_count,
            _ => blocked.len(),
        };
        if matches!(job_set, JobSet::Unsplit)
            && blocked[..job_count].iter().any(|job| !job.is_recent())
            && let Some(plan) = self.plan_old_round(blocked, may_end_early)
        {
            return plan;
        }
        let max_bytes = match may_end_early {
            true => FIRST_ROUND_BYTES.saturating_mul(2_u64.saturating_pow(round_count)).min(MAX_ROUND_BYTES),
            false => MAX_ROUND_BYTES,
        };
        RoundPlan::Load { job_count, max_bytes }
    }
}

/// Whether `error` says that a segment cannot be read, not that the request is at fault or refused.
pub(crate) fn is_segment_failure(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Internal)
        || error.kind.is_transient() && error.kind != ErrorKind::Overloaded
}

impl SearcherNode {
    pub(crate) async fn serve_leaf_request(self: &Arc<Self>, leaf: &LeafRequest) -> Result<LeafResponse> {
        let ticket = &Arc::new(self.admit_from_header(&leaf.header)?);
        let start_heavy = || {
            let (node, leaf, ticket) = (self.clone(), leaf.clone(), ticket.clone());
            async move { node.run_admitted_leaf(&leaf, &ticket).await }.boxed()
        };
        let start_ordinary = || self.run_admitted_leaf(leaf, ticket);
        self.isolation.run_search(ticket, &leaf.request, start_ordinary, start_heavy).await
    }

    pub(crate) async fn run_leaf_request(&self, request: &LeafRequest) -> Result<LeafResponse> {
        self.run_admitted_leaf(request, &self.admit_from_header(&request.header)?).await
    }

    async fn run_admitted_leaf(&self, request: &LeafRequest, ticket: &Ticket) -> Result<LeafResponse> {
        let LeafRequest { header, request, indexes, kinds, tasks, time_ranges, allows_failures } = request;
        let units = self.load_meter.record_arrivals(tasks.iter().map(|task| task.placement.unit));
        self.record_demand(tasks.iter());
        let serve = |deadline| async move {
            let mut slot = InlineSlot::new(ticket);
            slot.acquire().await;
            let execution =
                Execution::new(self, ticket, deadline, request, (indexes, kinds), tasks, *allows_failures)?;
            match time_ranges.is_empty() {
                true => execution.run_tasks(&(0..tasks.len()).collect::<Vec<_>>(), &mut slot).await?,
                false => execution.run_offloaded_jobs(time_ranges, &mut slot).await?,
            }
            execution.prune_terms(&mut slot).await?;
            slot.release();
            self.load_meter.record_cost(
                &units,
                RequestCost { cpu_time: ticket.get_used_time(), ..RequestCost::default() },
            );
            let read_counts = *ticket.limits.read_counts.lock();
            Ok(LeafResponse {
                cpu_time: ticket.get_total_cpu_time(),
                read_counts,
                times: ticket.create_leaf_times(),
                ..execution.into_response()
            })
        };
        self.run_with_deadline(header, serve).await
    }
}
