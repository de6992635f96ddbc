//! The root of a search: acquires the views, runs the leaves, merges, and fetches the winning rows.
//!
//! Invariants: a response comes from one snapshot; when a segment of it is gone, the whole search restarts
//! on a new one. A response that may lack anything has a failure or `timed_out`, and is returned only to a
//! caller that allows partial results.

mod admission;
pub(crate) mod by_partition;
mod by_set;
mod by_shard;
mod nested_terms;
mod progress;
mod survey;
mod term_listing;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::UnitKey;
use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{
    Error, ErrorKind, HashSet, MonotonicTime, Result, SegmentId, ShardId, StepOptions, TimeRange,
    format_error,
};
use dunlin_protocol::{IndexMetadata, ViewRequirement};
use dunlin_query::{BoundRequest, PartialResult, RequestKind, SearchPlan, SearchRequest, SearchResult};
use dunlin_scheduler::{InlineSlot, Phase, Ticket};
use dunlin_schema::FieldKinds;
use dunlin_views::{Resolved, Snapshot, SnapshotRequest};
use futures::future::{maybe_done, try_join_all};

use crate::dispatch::TaskGroup;
use crate::fan_out::FanOut;
use crate::fetch::FETCH_GRACE_PERIOD;
use crate::filters::{exclude_provisional_rows, list_provisional_omissions};
use crate::leaf::{Execution, create_step_options, is_segment_failure};
use crate::load_meter::RequestCost;
use crate::messages::{LeafRequest, RootRequest, RootResponse, RootTarget, SegmentTask};
use crate::node::SearcherNode;
use crate::placement::Placement;
use crate::prefetch::prefetch_announced_segments;
use crate::reading::record_store_failure;
use crate::routing::{compute_time_range, is_single_pass, needs_only_hits};
use crate::shard_kinds::ShardKinds;
use crate::{SearchOptions, SearchResponse, ShardFailure};

/// The root's own segments are the newest. If they finish within this time, their hits spare the leaves work, and so
/// does their finding that a `terms` aggregation has too many keys for one pass.
const LOCAL_HEAD_START: Duration = Duration::from_millis(3);
const FIRST_RESTART_DELAY: Duration = Duration::from_millis(5);
const MAX_RESTART_COUNT: u32 = 10;
/// A shard that confirms no view commits nothing, and a cached view never changes.
const MAX_STALE_RESTART_COUNT: u32 = 1;
/// From this restart on a search waits for a commit, since it is too slow for fresh segments to last.
const COMMITTED_RESTART_COUNT: u32 = 6;
/// A partial search runs again without a segment whose rows cannot be fetched. Past this many, it omits more segments at once.
const MAX_EXCLUDED_SEGMENT_COUNT: usize = 64;
/// The end of [`FETCH_GRACE_PERIOD`] is reserved for this many of those attempts, each with its fetch.
const LATE_ATTEMPT_COUNT: u32 = 2;
const LATE_ATTEMPT_DURATION: Duration = Duration::from_millis(400);

/// The state of one search on its root.
struct RootSearch<'a> {
    node: &'a SearcherNode,
    ticket: &'a Ticket,
    indexes: &'a [Arc<IndexMetadata>],
    request: &'a Arc<SearchRequest>,
    options: &'a SearchOptions,
    unit: Option<UnitKey>,
    /// Empty until `request` is bound. See [`Self::with_binding`].
    kinds: &'a [Arc<FieldKinds>],
    time_range: TimeRange,
    deadline: MonotonicTime,
}

/// What the passes over one snapshot have found besides their results.
#[derive(Default)]
struct Outcome {
    /// By index and shard.
    failures: BTreeMap<(u32, ShardId), Error>,
    timed_out: bool,
    /// See `Execution::has_uncollected_hits`.
    has_uncollected_hits: bool,
    leaf_count: u32,
}

/// What one attempt to search a snapshot and fetch its hits passes to the next.
#[derive(Default)]
struct Attempt {
    /// The segments that are not searched.
    excluded: HashSet<SegmentId>,
    /// By index and shard, why it has such segments.
    failures: BTreeMap<(u32, ShardId), Error>,
    /// Those that supplied rows to the last attempt.
    fetched_segments: Vec<SegmentId>,
    fetch_deadline: MonotonicTime,
    timed_out: bool,
    /// See `SearchRequest::counts_each_segment`.
    counts_each_segment: bool,
}

/// Names the cause of a search that cannot be complete.
fn create_incomplete_error(error: Error) -> Error {
    let kind = if error.kind.is_transient() { ErrorKind::Unavailable } else { error.kind };
    Error::new(kind, format!("the search is incomplete: {error}"))
}

/// For a search that got no view of `index` on `shard`. A new view would not help, so it causes no restart.
fn create_view_error(index: &IndexMetadata, shard: ShardId, error: &Error) -> Error {
    let kind = if error.kind == ErrorKind::SegmentUnavailable { ErrorKind::Unavailable } else { error.kind };
    Error::new(kind, format!("shard {shard} of index [{}]: {error}", index.name))
}

/// The labels of a stale view. See `SnapshotPart::may_lack_rows`.
fn list_stale_failures(
    index: &IndexMetadata,
    shard: ShardId,
    age: Duration,
    may_lack_rows: bool,
) -> impl Iterator<Item = ShardFailure> {
    let omission = may_lack_rows.then(|| ShardFailure {
        index_name: index.name.clone(),
        shard,
        error: format_error!(
            Unavailable,
            "the cached view may lack rows that only the owner of shard {shard} has"
        ),
        stale_age: None,
    });
    omission.into_iter().chain([ShardFailure::create_stale_view(&index.name, shard, age)])
}

/// It ignores the stored kinds and the other indexes. A wrong guess costs only time.
fn is_identifier_lookup(ticket: &Ticket, request: &SearchRequest, index: &IndexMetadata) -> bool {
    let compile = || SearchPlan::compile_within(request, (&*index.mapping).into(), Some(&ticket.limits));
    ticket
        .limits
        .run_step(create_step_options(ticket, false), compile)
        .is_ok_and(|plan| plan.is_identifier_lookup())
}

/// Adds the tasks of `snapshot` for the passes of `request` that find its result.
fn place_search(
    placement: &mut Placement<'_>,
    (ticket, request): (&Ticket, &SearchRequest),
    snapshot: &Snapshot,
    is_excluded: impl Fn(SegmentId) -> bool,
) {
    placement.add_snapshot(snapshot, request, is_excluded);
    if let Some(index) = placement.indexes.first()
        && needs_only_hits(request)
        && is_single_pass(request)
    {
        placement.move_lookup_to_partitions(|| is_identifier_lookup(ticket, request, index));
    }
}

impl SearcherNode {
    pub(crate) async fn run_root_request(
        &self,
        call: &RootRequest,
        ticket: &Ticket,
        metered_unit: Option<UnitKey>,
    ) -> Result<Resolved<RootResponse>> {
        let (number, keep_alive) = match &call.target {
            RootTarget::Indexes(indexes) => {
                return self.search_indexes(call, ticket, metered_unit, indexes, &call.request, None).await;
            }
            RootTarget::PointInTime { number, keep_alive } => (*number, *keep_alive),
        };
        let (pinned, guard) = self.use_point_in_time(number, keep_alive)?;
        let search = async {
            // A fetch of known hits continues a search that has passed this check.
            let partial_snapshot = match call.options.known_hits.is_empty() {
                true => self.check_pinned_indexes(number, &pinned, &call.options).await?,
                false => None,
            };
            let snapshot = partial_snapshot.as_ref().unwrap_or(&pinned.snapshot);
            let request = Arc::new(pinned.apply_filter(&call.request));
            self.search_indexes(call, ticket, metered_unit, &pinned.indexes, &request, Some(snapshot)).await
        };
        tokio::select! {
            biased;
            resolved = Box::pin(search) => resolved,
            never = guard.extend_copies_periodically() => match never {},
        }
    }

    /// Searches `snapshot` of `indexes`, or their current views if it is `None`.
    async fn search_indexes(
        &self,
        call: &RootRequest,
        ticket: &Ticket,
        metered_unit: Option<UnitKey>,
        indexes: &[Arc<IndexMetadata>],
        request: &Arc<SearchRequest>,
        snapshot: Option<&Snapshot>,
    ) -> Result<Resolved<RootResponse>> {
        let (options, start_time) = (&call.options, ticket.arrival_time);
        self.metrics.searches.inc();
        let timeout = options.timeout.unwrap_or(Duration::MAX).min(MAX_SEARCH_DURATION);
        let deadline = start_time + timeout;
        let time_range = compute_time_range(request, indexes, &[]);
        // A repeated pass over older rows might read them from the store again.
        let is_recent =
            time_range.start >= self.environment.get_wall_time().saturating_sub(crate::config::RECENT_SPAN);
        let pruning_request = is_recent.then(|| request.create_pruning_request()).flatten().map(Arc::new);
        let request = pruning_request.as_ref().unwrap_or(request);
        let search = RootSearch {
            node: self,
            ticket,
            indexes,
            request,
            options,
            unit: call.unit,
            kinds: &[],
            time_range,
            deadline,
        };
        let (mut response, sent_call_count) = match search.run_search(snapshot).await? {
            Resolved::Current(searched) => searched,
            Resolved::Stale(indexes) => return Ok(Resolved::Stale(indexes)),
        };
        if snapshot.is_some() && response.indexes.is_empty() {
            response.indexes = indexes.to_vec();
        }
        let cost =
            RequestCost { cpu_time: ticket.get_used_time(), sent_call_count, hit_count: response.rows.len() };
        self.load_meter.record_cost(metered_unit.as_slice(), cost);
        Ok(Resolved::Current(RootResponse { response }))
    }
}

impl RootSearch<'_> {
    fn bind_request(&self, stored_kinds: &[Arc<FieldKinds>]) -> Result<BoundRequest> {
        let options = create_step_options(self.ticket, true);
        self.ticket.limits.run_step(options, || BoundRequest::new(self.request, self.indexes, stored_kinds))
    }

    fn with_binding<'b>(&'b self, BoundRequest { request, kinds }: &'b BoundRequest) -> RootSearch<'b> {
        RootSearch { request, kinds, time_range: compute_time_range(request, self.indexes, kinds), ..*self }
    }

    /// Gives `response` the whole table of each index whose fields it lists or returns, and the bound one of the others.
    fn set_field_kinds(&self, response: &mut SearchResponse, stored_kinds: &[Arc<FieldKinds>]) {
        let lists_fields = self.request.kind == RequestKind::ListFields || self.options.returns_all_kinds;
        response.field_kinds = if lists_fields { stored_kinds } else { self.kinds }.to_vec();
        for row in response.rows.iter().filter(|_| !self.options.hit_field_patterns.is_empty()) {
            response.field_kinds[row.index as usize].clone_from(&stored_kinds[row.index as usize]);
        }
    }

    /// Searches `snapshot`, or the current views if it is `None`.
    async fn run_search(&self, snapshot: Option<&Snapshot>) -> Result<Resolved<(SearchResponse, u32)>> {
        let searched = match snapshot {
            Some(snapshot) => {
                let stored_kinds = snapshot.merge_field_kinds(self.indexes.len());
                let bound = self.bind_request(&stored_kinds)?;
                self.with_binding(&bound)
                    .search_snapshot(snapshot, &stored_kinds, false)
                    .await
                    .map(Resolved::Current)
            }
            None => self.search_current_views().await,
        };
        searched
            .map_err(|error| if is_segment_failure(&error) { create_incomplete_error(error) } else { error })
    }

    /// Returns the response and the number of its leaf requests. The search has waited since `start_time`. `fan_out` learns the
    /// kinds of the views.
    async fn search_own_views(
        &self,
        fan_out: Option<&FanOut>,
        start_time: MonotonicTime,
    ) -> Result<Resolved<(SearchResponse, u32)>> {
        let environment = &self.node.environment;
        let mut restart_count = 0;
        // The last restarts need committed views, which sets do not have.
        while restart_count < COMMITTED_RESTART_COUNT && self.checks_views_as_set() {
            match Box::pin(self.search_by_set(restart_count)).await {
                Err(error) if error.kind == ErrorKind::SegmentUnavailable => {
                    self.wait_for_restart(&mut restart_count).await?
                }
                searched => return searched,
            }
        }
        let view_timeout = self.compute_outage_timeout(start_time);
        let mut view_start_time =
            if self.request.reads_all_times() { TimeRange::ALL } else { self.time_range }.start;
        loop {
            let now = environment.get_monotonic_time();
            let request = SnapshotRequest {
                indexes: self.indexes,
                start_time: view_start_time,
                session: &self.options.session,
                requirement: match restart_count >= COMMITTED_RESTART_COUNT {
                    true => ViewRequirement::Committed,
                    false => self.options.get_view_requirement(),
                },
                may_use_lease: restart_count == 0,
                timeout: self.compute_view_timeout().min(view_timeout),
            };
            let snapshot =
                match self.ticket.measure_phase(Phase::View, self.node.views.acquire_snapshot(request)).await
                {
                    Resolved::Current(snapshot) => snapshot,
                    Resolved::Stale(indexes) => return Ok(Resolved::Stale(indexes)),
                };
            if let Some(fan_out) = fan_out {
                let parts = snapshot.parts.iter().map(|part| (part.shard, part.first_values.clone()));
                *fan_out.shard_kinds.lock() = Arc::new(ShardKinds::default().apply_changes(parts));
            }
            let stored_kinds = snapshot.merge_field_kinds(self.indexes.len());
            let bound = self.bind_request(&stored_kinds)?;
            let search = self.with_binding(&bound);
            if search.time_range.start < view_start_time {
                view_start_time = TimeRange::ALL.start;
                continue;
            }
            let is_stale = snapshot.parts.iter().any(|part| part.stale_age.is_some());
            let may_restart = restart_count
                < if is_stale { MAX_STALE_RESTART_COUNT } else { MAX_RESTART_COUNT }
                && (restart_count <= COMMITTED_RESTART_COUNT || now - start_time < VIEW_TIMEOUT)
                && self.may_restart_in_time(restart_count);
            match search.search_snapshot(&snapshot, &stored_kinds, may_restart).await {
                Err(error) if error.kind == ErrorKind::SegmentUnavailable && may_restart => {
                    self.wait_for_restart(&mut restart_count).await?
                }
                searched => return searched.map(Resolved::Current),
            }
        }
    }

    /// For a search that may have waited for an unavailable shard since `start_time`.
    fn compute_outage_timeout(&self, start_time: MonotonicTime) -> Duration {
        let elapsed = self.node.environment.get_monotonic_time() - start_time;
        VIEW_TIMEOUT.saturating_sub(elapsed).max(VIEW_TIMEOUT / 4)
    }

    /// A partial search omits a segment rather than restart without the time for new views.
    fn has_time_to_restart(&self, min_duration: Duration) -> bool {
        let now = self.node.environment.get_monotonic_time();
        !self.options.allow_partial_results
            || self.deadline - now > min_duration.max(now - self.ticket.arrival_time)
    }

    /// Whether the attempt after `restart_count` restarts may cause another.
    fn may_restart_in_time(&self, restart_count: u32) -> bool {
        let needs_commit = restart_count + 1 >= COMMITTED_RESTART_COUNT;
        self.has_time_to_restart(if needs_commit { VIEW_TIMEOUT } else { Duration::ZERO })
    }

    /// The shards that do answer need time too.
    fn compute_view_timeout(&self) -> Duration {
        let remaining_time = self.deadline - self.node.environment.get_monotonic_time();
        remaining_time.mul_f64(if self.options.allow_partial_results { 0.75 } else { 1.0 })
    }

    async fn wait_for_restart(&self, restart_count: &mut u32) -> Result<()> {
        self.ticket.admit_restart()?;
        let environment = &self.node.environment;
        self.node.metrics.restarts.inc();
        // The first restart needs no delay: the view was merely overtaken by a merge.
        if *restart_count > 0 {
            let delay = environment.apply_jitter(FIRST_RESTART_DELAY * (1 << *restart_count));
            environment.sleep(delay.min((self.deadline - environment.get_monotonic_time()) / 4)).await;
        }
        *restart_count += 1;
        Ok(())
    }

    /// With `may_restart`, fails with `SegmentUnavailable` rather than leave out a segment that a new view would replace.
    async fn search_snapshot(
        &self,
        snapshot: &Snapshot,
        stored_kinds: &[Arc<FieldKinds>],
        may_restart: bool,
    ) -> Result<(SearchResponse, u32)> {
        let mut view_failures = BTreeMap::new();
        for part in &snapshot.parts {
            let Some(error) = &part.failure else { continue };
            if !self.options.allow_partial_results || !is_segment_failure(error) {
                return Err(create_view_error(&self.indexes[part.index as usize], part.shard, error));
            }
            view_failures.insert((part.index, part.shard), error.clone());
        }
        let positions = view_failures.keys().map(|&(index, _)| index as usize).collect();
        let request =
            &exclude_provisional_rows(self.request, self.indexes, [stored_kinds, self.kinds], positions);
        let search = RootSearch { request, ..*self };
        let omissions = list_provisional_omissions(snapshot, self.indexes, [stored_kinds, self.kinds]);
        let (mut response, call_count) = tokio::select! {
            biased;
            searched = search.search_and_fetch(snapshot, view_failures, may_restart) => searched?,
            never = async { Box::pin(self.node.views.renew_leases(snapshot)).await } => match never {},
        };
        self.set_field_kinds(&mut response, stored_kinds);
        for omission in omissions {
            let has_same_part = |failure: &ShardFailure| {
                failure.shard == omission.shard && failure.index_name == omission.index_name
            };
            if !response.failures.iter().any(has_same_part) {
                response.failures.push(omission);
            }
        }
        for part in &snapshot.parts {
            let (Some(age), index) = (part.stale_age, &self.indexes[part.index as usize]) else { continue };
            response.failures.extend(list_stale_failures(index, part.shard, age, part.may_lack_rows));
        }
        Ok((response, call_count))
    }

    /// A partial search runs again without the segments whose hits it cannot fetch, so that its hits, total and aggregations
    /// describe the same rows.
    async fn search_and_fetch(
        &self,
        snapshot: &Snapshot,
        view_failures: BTreeMap<(u32, ShardId), Error>,
        may_restart: bool,
    ) -> Result<(SearchResponse, u32)> {
        let environment = &self.node.environment;
        let late_duration = LATE_ATTEMPT_DURATION * u32::from(self.options.allow_partial_results);
        let mut attempt = Attempt {
            fetch_deadline: self.deadline + (FETCH_GRACE_PERIOD - late_duration * LATE_ATTEMPT_COUNT),
            ..Attempt::default()
        };
        let (mut late_ticket, mut late_count, mut deadline) = (None, 0, self.deadline);
        loop {
            let (start_time, excluded_count) = (environment.get_monotonic_time(), attempt.excluded.len());
            let search =
                RootSearch { ticket: late_ticket.as_ref().unwrap_or(self.ticket), deadline, ..*self };
            if let Some(searched) =
                search.attempt_search(snapshot, &view_failures, may_restart, &mut attempt).await?
            {
                return Ok(searched);
            }
            let now = environment.get_monotonic_time();
            attempt.timed_out |= self.deadline - now <= now - start_time;
            if !attempt.timed_out && excluded_count < MAX_EXCLUDED_SEGMENT_COUNT {
                continue;
            }
            // The second of these attempts keeps only the segments that have supplied rows, and the third none.
            late_count += 1;
            if late_count > 1 {
                let is_kept = |segment: &_| {
                    late_count == LATE_ATTEMPT_COUNT && attempt.fetched_segments.contains(segment)
                };
                let error = format_error!(
                    Unavailable,
                    "segments were omitted because the hits of others could not be fetched"
                );
                for part in &snapshot.parts {
                    for segment in
                        part.segments.iter().map(|entry| entry.summary.id).filter(|segment| !is_kept(segment))
                    {
                        attempt.excluded.insert(segment);
                        attempt.failures.entry((part.index, part.shard)).or_insert_with(|| error.clone());
                    }
                }
            }
            if attempt.timed_out {
                (deadline, attempt.fetch_deadline) =
                    (now + LATE_ATTEMPT_DURATION / 2, now + LATE_ATTEMPT_DURATION);
                let header = self.node.create_header(self.ticket, deadline);
                late_ticket = Some(self.node.admit_from_header(&header)?);
            }
        }
    }

    /// Returns `None` if it has added segments to `attempt.excluded`, or has set `attempt.counts_each_segment`.
    async fn attempt_search(
        &self,
        snapshot: &Snapshot,
        view_failures: &BTreeMap<(u32, ShardId), Error>,
        may_restart: bool,
        attempt: &mut Attempt,
    ) -> Result<Option<(SearchResponse, u32)>> {
        let may_restart = may_restart && !attempt.timed_out;
        let needs_restart = |index: u32, shard: ShardId, error: &Error| {
            may_restart
                && self.has_time_to_restart(Duration::ZERO)
                && error.kind == ErrorKind::SegmentUnavailable
                && !view_failures.contains_key(&(index, shard))
        };
        let Attempt { excluded, failures, fetched_segments, fetch_deadline, timed_out, counts_each_segment } =
            attempt;
        let mut slot = InlineSlot::new(self.ticket);
        slot.acquire().await;
        let mut placement = self.node.create_placement(self.unit, self.indexes, self.time_range);
        place_search(&mut placement, (self.ticket, self.request), snapshot, |id| excluded.contains(&id));
        let mut outcome =
            Outcome { failures: view_failures.clone(), timed_out: *timed_out, ..Outcome::default() };
        outcome.failures.extend(failures.clone());
        let mut request = self.request.clone();
        if *counts_each_segment {
            Arc::make_mut(&mut request).counts_each_segment = true;
        }
        if self.needs_listing_pass() {
            let mut placement = self.node.create_placement(self.unit, self.indexes, TimeRange::ALL);
            placement.add_snapshot(snapshot, self.request, |id| excluded.contains(&id));
            let request = Arc::make_mut(&mut request);
            Box::pin(self.list_zero_count_terms(
                &placement,
                request,
                &mut slot,
                &mut outcome,
                &needs_restart,
            ))
            .await?;
        }
        if request.needs_survey() {
            let (segments, request) = ((snapshot, |id| excluded.contains(&id)), Arc::make_mut(&mut request));
            Box::pin(self.run_survey(segments, request, &mut slot, &mut outcome, &needs_restart)).await?;
        }
        if request.needs_statistics() {
            let statistics_request = Arc::new(request.create_statistics_request());
            let statistics = self
                .run_pass(&placement, &statistics_request, &mut slot, &mut outcome, &needs_restart)
                .await?
                .statistics;
            Arc::make_mut(&mut request).statistics = Some(statistics);
        }
        let mut result =
            self.run_search_passes(&placement, &request, &mut slot, &mut outcome, &needs_restart).await?;
        if outcome.has_uncollected_hits && !std::mem::replace(counts_each_segment, true) {
            *timed_out = outcome.timed_out;
            return Ok(None);
        }
        result.hits.extend_from_slice(&self.options.known_hits);
        result.hits.retain(|hit| !excluded.contains(&hit.segment));
        fetched_segments.clear();
        let (mut rows, excluded_count) = (Vec::new(), excluded.len());
        let content = &self.options.hit_content;
        let fetch = Box::pin(self.node.fetch_hit_rows(slot, *fetch_deadline, &placement, &result, content));
        for (segment, fetched) in self.ticket.measure_phase(Phase::Fetch, fetch).await? {
            let error = match fetched {
                Ok(fetched) => {
                    rows.extend(fetched);
                    fetched_segments.push(segment);
                    continue;
                }
                Err(error) => error,
            };
            let task = placement.tasks.iter().find(|task| task.entry.summary.id == segment);
            task.iter().for_each(|task| record_store_failure(self.ticket, &task.entry, &error));
            let index = task.map_or(0, |task| task.index);
            if !self.options.allow_partial_results
                || !is_segment_failure(&error)
                || needs_restart(index, segment.shard, &error)
            {
                return Err(error);
            }
            excluded.insert(segment);
            failures.entry((index, segment.shard)).or_insert(error);
        }
        if excluded.len() > excluded_count {
            *timed_out = outcome.timed_out;
            return Ok(None);
        }
        let mut session = self.options.session.clone();
        session.merge_token(&snapshot.sequences);
        let create_failure = |((index, shard), error): ((u32, ShardId), Error)| ShardFailure {
            index_name: self.indexes[index as usize].name.clone(),
            shard,
            error,
            stale_age: None,
        };
        let response = SearchResponse {
            result,
            indexes: Vec::new(),
            field_kinds: Vec::new(),
            rows,
            shard_count: snapshot.parts.len() as u32,
            failures: outcome.failures.into_iter().map(create_failure).collect(),
            timed_out: outcome.timed_out,
            profile: None,
            session,
        };
        Ok(Some((response, outcome.leaf_count)))
    }

    /// Runs `request` on every task of `placement`, until the deadline.
    async fn run_pass(
        &self,
        placement: &Placement<'_>,
        request: &Arc<SearchRequest>,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<SearchResult> {
        let (node, allows_failures) = (self.node, self.options.allow_partial_results);
        let execution = Execution::new(
            node,
            self.ticket,
            self.deadline,
            request,
            (self.indexes, self.kinds),
            &placement.tasks,
            allows_failures,
        );
        let execution = match execution {
            Err(error) if error.kind == ErrorKind::TimedOut && allows_failures => {
                outcome.timed_out = true;
                let options = StepOptions { ignores_deadline: true, ..StepOptions::default() };
                return self.ticket.limits.run_step(options, || PartialResult::default().finalize(request));
            }
            execution => execution?,
        };
        execution.exclude_by_directories(slot).await?;
        prefetch_announced_segments(&execution, placement);
        let (local_tasks, groups) =
            node.group_tasks(placement, execution.get_search_hash(), execution.caches_leaf_results());
        outcome.leaf_count += groups.len() as u32;
        node.record_demand(local_tasks.iter().map(|index| &placement.tasks[*index]));
        let run_tasks = async {
            if let Some(receiver) = &self.options.progress_receiver {
                return Box::pin(self.run_with_progress(receiver, &execution, &local_tasks, &groups, slot))
                    .await;
            }
            if groups.is_empty() {
                return execution.run_tasks(&local_tasks, slot).await;
            }
            Box::pin(run_distributed(&execution, &local_tasks, &groups, slot)).await
        };
        let finished = node.environment.run_until(self.deadline, pin!(run_tasks)).await;
        match finished.filter(|result| !matches!(result, Err(error) if error.kind == ErrorKind::TimedOut)) {
            Some(result) => result?,
            None if allows_failures => outcome.timed_out = true,
            None => {
                let timeout = self.options.timeout.unwrap_or(MAX_SEARCH_DURATION).min(MAX_SEARCH_DURATION);
                return Err(format_error!(Unavailable, "it exceeded its timeout of {timeout:.0?}"));
            }
        }
        outcome.has_uncollected_hits |= execution.has_uncollected_hits();
        for (task_index, error) in execution.take_failures() {
            let SegmentTask { index, entry, .. } = &placement.tasks[task_index as usize];
            if needs_restart(*index, entry.summary.id.shard, &error) {
                return Err(error);
            }
            record_store_failure(self.ticket, entry, &error);
            outcome.failures.entry((*index, entry.summary.id.shard)).or_insert(error);
        }
        slot.acquire().await;
        // After a timeout another pass would search nothing. The counts of this one are lower bounds, as in any partial result.
        if let Some(request) = execution.resolve_pruned_terms()?.filter(|_| !outcome.timed_out).map(Arc::new)
        {
            drop(execution);
            return Box::pin(self.run_pass(placement, &request, slot, outcome, needs_restart)).await;
        }
        execution.finalize_result()
    }
}

/// Runs `local_tasks` here and each of `groups` on its node.
async fn run_distributed(
    execution: &Execution<'_>,
    local_tasks: &[usize],
    groups: &[TaskGroup],
    slot: &mut InlineSlot<'_>,
) -> Result<()> {
    let mut local =
        pin!(maybe_done(async { execution.run_tasks(local_tasks, slot).await.map(|()| slot.release()) }));
    if (execution.request.size > 0 || execution.request.may_restart_breadth_first())
        && execution.indexes.len() == 1
    {
        execution.node.environment.run_with_timeout(LOCAL_HEAD_START, local.as_mut()).await;
        if let Some(Err(error)) = local.as_mut().output_mut() {
            return Err(error.clone());
        }
    }
    // Every request is created before any cached result is merged, which would change the cache keys of later ones.
    let requests =
        Vec::from_iter(groups.iter().map(|group| execution.create_leaf_request(&group.task_indexes)));
    let leaves =
        try_join_all(groups.iter().zip(requests).map(|(group, request)| run_leaf(execution, group, request)));
    let local = async {
        local.as_mut().await;
        local.as_mut().take_output().unwrap_or(Ok(()))
    };
    futures::try_join!(execution.ticket.measure_phase(Phase::Leaves, leaves), local).map(drop)
}

/// Runs the tasks of `group` on one of its candidates, and merges their result.
async fn run_leaf(
    execution: &Execution<'_>,
    group: &TaskGroup,
    (request, sent_indexes): (LeafRequest, Vec<usize>),
) -> Result<()> {
    let TaskGroup { candidates, hedging, .. } = group;
    let node = execution.node;
    if sent_indexes.is_empty() {
        return Ok(());
    }
    let cache_entry = execution.locate_leaf_result(&request);
    if let Some(result) = cache_entry.and_then(|(results, key)| results.get(&key)) {
        return execution.merge_cached_result(&result);
    }
    let serve = || node.run_leaf_request(&request);
    let response = node.call_leaf(execution.ticket, (candidates, *hedging), &request, serve).await;
    if let Some((result, (results, key))) =
        execution.merge_leaf_response(&sent_indexes, response)?.zip(cache_entry)
    {
        results.insert(key, Arc::new(result));
    }
    Ok(())
}
