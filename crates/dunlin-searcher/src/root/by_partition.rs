//! Searches the last hour of a set of many indexes with one call per partition: a shard, or the shards of one owner.
//! The partition's replica takes its views and caches the filters and columns of all its segments, so neither a root's work
//! nor its calls grow with the segments or the tier. See `journal/wide-searches.md`.
//!
//! Invariants: each shard's result and its fetched rows come from one view, and the request is bound to the stored kinds of
//! those views. This path returns only responses that are complete, apart from stale views.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, UnitKey};
use dunlin_core::{Error, ErrorKind, HashSet, MonotonicTime, Result, SessionToken, ShardId, format_error};
use dunlin_protocol::{IndexMetadata, KeyCondition, ViewRequirement, declare_rpc};
use dunlin_query::{BoundRequest, SearchRequest};
use dunlin_scheduler::{InlineSlot, LeafTimes, Phase, Ticket};
use dunlin_schema::FieldKinds;
use dunlin_segment::Shortcut;
use dunlin_views::{IndexSet, Resolved, SetCheck, SetSelection, Snapshot, StaleIndex};
use futures::FutureExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::RootSearch;
use super::by_set::SetConditions;
use crate::config::RECENT_SPAN;
use crate::dispatch::TaskGroup;
use crate::fetch::FETCH_GRACE_PERIOD;
use crate::leaf::{Execution, is_segment_failure};
use crate::leaf_calls::{LeafCall, TimedResponse};
use crate::load_meter::RequestCost;
use crate::messages::{LeafResponse, RequestHeader, SegmentTask};
use crate::node::SearcherNode;
use crate::peers::{Hedging, Reply};
use crate::routing::{compute_set_unit, compute_time_range, is_single_pass};
use crate::shard_kinds::SetFirstValues;
use crate::units::{SegmentPlacement, compute_shard_partition, mix_hashes};
use crate::{SearchResponse, ShardFailure};

/// With fewer of a set's indexes per shard, a partition has all the shards of one owner, which one request checks.
const MIN_SHARD_PARTITION_INDEX_COUNT: usize = 32;
/// A search that allows partial results leaves a longer wait for a view to the root, which can omit the shard.
const PARTIAL_VIEW_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces it for a search that allows stale results, which uses cached views after 5 s.
const STALE_VIEW_TIMEOUT: Duration = Duration::from_secs(6);
/// The first round may only ask for the stored kinds, and each later one may meet a new field.
const MAX_BINDING_COUNT: usize = 4;

/// What a root knows of one shard of a set.
#[derive(Default)]
struct RootShard {
    /// Of the shard's indexes in the search's.
    positions: Vec<u32>,
    /// Of the UUIDs of those indexes. A collision only makes a guess wrong.
    index_hash: u64,
    first_values: Option<Arc<SetFirstValues>>,
    /// The partition of its present owner's shards, if the set has such partitions.
    owner_unit: Option<UnitKey>,
    /// That unit at the last search that got a confirmed view. Its replicas have the cached views and segments.
    previous_unit: Option<UnitKey>,
}

type RootShards = BTreeMap<ShardId, RootShard>;

/// The responses of all partitions, apart from their results.
#[derive(Default)]
struct PartitionResponses {
    stale_indexes: Vec<StaleIndex>,
    stale_views: Vec<ShardFailure>,
    hit_segments: Vec<SegmentTask>,
    session: SessionToken,
    has_new_values: bool,
    call_count: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct PartitionShard {
    shard: ShardId,
    unit: UnitKey,
    /// Of the first values from which the request was bound.
    first_values_hash: Option<u64>,
}

/// Asks for a search of `indexes` on `shards`, on views that the receiver takes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PartitionSearchRequest {
    header: RequestHeader,
    request: Arc<SearchRequest>,
    indexes: Vec<Arc<IndexMetadata>>,
    /// Parallel to `indexes`. See `BoundRequest`.
    #[serde(with = "dunlin_schema::shared_kinds::list")]
    kinds: Vec<Arc<FieldKinds>>,
    /// Otherwise `request` is not bound, `kinds` is empty, and only the first values matter.
    searches_segments: bool,
    /// Ascending.
    shards: Vec<PartitionShard>,
    session: SessionToken,
    requirement: ViewRequirement,
    view_timeout: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartitionSearchResponse {
    /// If it is not empty, nothing was searched.
    stale_indexes: Vec<StaleIndex>,
    searched: LeafResponse,
    /// Of the views.
    sequences: SessionToken,
    /// See `SnapshotPart::stale_age` and `may_lack_rows`.
    stale_ages: Vec<(ShardId, Duration, bool)>,
    /// Those of the views whose hash the request lacked.
    first_values: Vec<(ShardId, SetFirstValues)>,
    /// The segments that hold the hits of `searched`, as they are placed for fetches.
    hit_segments: Vec<SegmentTask>,
}

declare_rpc!(331, PartitionSearchRequest => Reply<PartitionSearchResponse>, policy = Refusable);

impl LeafCall for PartitionSearchRequest {
    fn get_header_mut(&mut self) -> &mut RequestHeader {
        &mut self.header
    }
}

impl TimedResponse for PartitionSearchResponse {
    fn get_times(&self) -> LeafTimes {
        self.searched.times
    }
}

/// The unit that searches `shard` for a set. `set_unit` is `None` if the shard is a partition by itself, which all such sets
/// share. An owner's shards may hold more than one cache, so each set has its own partition of them.
fn compute_partition_unit(state: &ClusterState, shard: ShardId, set_unit: Option<UnitKey>) -> UnitKey {
    match set_unit.zip(state.get_shard_owner(shard)) {
        Some((set_unit, owner)) => {
            UnitKey::from_zone(mix_hashes(set_unit.0, owner.id.0), state.assignment.get_shard_zone(shard))
        }
        None => compute_shard_partition(&state.assignment, shard),
    }
}

/// Such an error counts only once the kinds from which the request was bound are confirmed.
fn may_depend_on_kinds(error: &Error) -> bool {
    !(error.kind.is_transient() || matches!(error.kind, ErrorKind::Preempted | ErrorKind::TimedOut))
}

fn merge_stored_kinds(indexes: &[Arc<IndexMetadata>], shards: &RootShards) -> Vec<Arc<FieldKinds>> {
    let parts = shards.iter().flat_map(|(shard, RootShard { positions, first_values, .. })| {
        let values = first_values.iter().flat_map(|known| &known.values);
        positions.iter().zip(values).map(|(position, values)| (*position, *shard, values))
    });
    dunlin_views::merge_set_kinds(indexes, parts)
}

impl RootSearch<'_> {
    /// Older segments are spread over all searchers, and only a root can report the progress of a search.
    pub(super) fn can_search_by_partition(&self) -> bool {
        self.indexes.len() >= self.node.config.min_set_index_count
            && self.time_range.start >= self.node.environment.get_wall_time().saturating_sub(RECENT_SPAN)
            && is_single_pass(self.request)
            && !self.request.reads_all_times()
            && self.options.progress_receiver.is_none()
    }

    /// Returns `None` if the search must run on the root's own views, which can give a partial result and serve several
    /// passes. A search that allows a partial result spends only half of its time here.
    pub(super) async fn search_by_partition(&self) -> Result<Option<Resolved<(SearchResponse, u32)>>> {
        let (environment, allows_failures) = (&self.node.environment, self.options.allow_partial_results);
        let now = environment.get_monotonic_time();
        let deadline = now + (self.deadline - now) / (1 + u32::from(allows_failures));
        let searched = RootSearch { deadline, ..*self }.bind_and_search_partitions().await;
        Shortcut::SearchByPartition.record_use_if(matches!(searched, Ok(Some(_))));
        searched.or_else(|error| match error.kind {
            ErrorKind::LimitExceeded if self.request.count_terms_levels() > 0 => Ok(None),
            kind if allows_failures && (kind == ErrorKind::TimedOut || is_segment_failure(&error)) => {
                Ok(None)
            }
            _ => Err(error),
        })
    }

    async fn bind_and_search_partitions(&self) -> Result<Option<Resolved<(SearchResponse, u32)>>> {
        let mut shards = RootShards::new();
        for (position, index) in (0..).zip(self.indexes) {
            for shard in &index.shards {
                let shard = shards.entry(*shard).or_default();
                shard.positions.push(position);
                shard.index_hash = mix_hashes(shard.index_hash, index.uuid.0);
            }
        }
        for (id, shard) in &mut shards {
            shard.first_values = self.node.set_first_values.get(&(*id, shard.index_hash));
        }
        for _ in 0..MAX_BINDING_COUNT {
            let mut request_error = None;
            if shards.values().all(|shard| shard.first_values.is_some()) {
                let stored_kinds = merge_stored_kinds(self.indexes, &shards);
                let searched = match self.bind_request(&stored_kinds) {
                    Ok(bound) if !self.with_binding(&bound).can_search_by_partition() => break,
                    Ok(bound) => {
                        self.search_bound_partitions(&bound, &bound.request, stored_kinds, &mut shards).await
                    }
                    Err(error) => Err(error),
                };
                match searched {
                    Ok(None) => continue,
                    Err(error) if may_depend_on_kinds(&error) => request_error = Some(error),
                    searched => return searched,
                }
            }
            let responses = self.call_all_partitions(None, &mut shards).await?;
            if !responses.stale_indexes.is_empty() {
                return Ok(Some(Resolved::Stale(responses.stale_indexes)));
            }
            if let Some(error) = request_error.filter(|_| !responses.has_new_values) {
                return Err(error);
            }
        }
        Ok(None)
    }

    /// Returns `None` if the views' first values change `bound`, which follows from `stored_kinds`. `request` is that of
    /// `bound`, or one that replaces it.
    async fn search_bound_partitions(
        &self,
        bound: &BoundRequest,
        request: &Arc<SearchRequest>,
        mut stored_kinds: Vec<Arc<FieldKinds>>,
        shards: &mut RootShards,
    ) -> Result<Option<Resolved<(SearchResponse, u32)>>> {
        let search = RootSearch { request, ..self.with_binding(bound) };
        let RootSearch { node, ticket, indexes, kinds, options, deadline, .. } = search;
        let merged = Execution::new(node, ticket, deadline, request, (indexes, kinds), &[], false)?;
        let responses = search.call_all_partitions(Some(&merged), shards).await?;
        if !responses.stale_indexes.is_empty() {
            return Ok(Some(Resolved::Stale(responses.stale_indexes)));
        }
        if responses.has_new_values {
            stored_kinds = merge_stored_kinds(indexes, shards);
            if self.bind_request(&stored_kinds)? != *bound {
                return Ok(None);
            }
        }
        let (mut slot, mut rows) = (InlineSlot::new(ticket), Vec::new());
        slot.acquire().await;
        if let Some(request) = &merged.resolve_pruned_terms()?.map(Arc::new) {
            drop((slot, merged));
            return Box::pin(self.search_bound_partitions(bound, request, stored_kinds, shards)).await;
        }
        let result = merged.finalize_result()?;
        let mut placement = node.create_placement(self.unit, indexes, search.time_range);
        placement.tasks = responses.hit_segments;
        let fetch_deadline = deadline + FETCH_GRACE_PERIOD * u32::from(!options.allow_partial_results);
        let fetch = node.fetch_hit_rows(slot, fetch_deadline, &placement, &result, &options.hit_content);
        for (_, fetched) in ticket.measure_phase(Phase::Fetch, fetch).await? {
            rows.extend(fetched?);
        }
        let mut response = SearchResponse {
            result,
            indexes: Vec::new(),
            field_kinds: Vec::new(),
            rows,
            shard_count: shards.values().map(|shard| shard.positions.len() as u32).sum(),
            failures: responses.stale_views,
            timed_out: false,
            profile: None,
            session: responses.session,
        };
        search.set_field_kinds(&mut response, &stored_kinds);
        Ok(Some(Resolved::Current((response, responses.call_count))))
    }

    /// Updates the first values of `shards`. Without `merged`, which receives the results, no segment is searched.
    async fn call_all_partitions(
        &self,
        merged: Option<&Execution<'_>>,
        shards: &mut RootShards,
    ) -> Result<PartitionResponses> {
        let RootSearch { node, ticket, indexes, .. } = *self;
        let groups = self.group_partitions(shards, merged.and_then(Execution::get_search_hash));
        let mut all = PartitionResponses {
            session: self.options.session.clone(),
            call_count: groups.len() as u32,
            ..PartitionResponses::default()
        };
        let calls = try_join_all(groups.into_iter().map(|group| self.call_partitions(merged, shards, group)));
        let calls = Box::pin(node.environment.run_until(self.deadline, calls));
        let responses = ticket.measure_phase(Phase::Leaves, calls).await;
        let mut stale_shards = HashSet::default();
        for response in responses.ok_or_else(|| format_error!(Unavailable, "it exceeded its timeout"))?? {
            all.stale_indexes.extend(response.stale_indexes);
            all.session.merge_token(&response.sequences);
            all.hit_segments.extend(response.hit_segments);
            for (id, age, may_lack_rows) in response.stale_ages {
                stale_shards.insert(id);
                let positions = shards.get(&id).into_iter().flat_map(|shard| &shard.positions);
                all.stale_views.extend(positions.flat_map(|position| {
                    super::list_stale_failures(&indexes[*position as usize], id, age, may_lack_rows)
                }));
            }
            for (id, values) in response.first_values {
                let (Some(shard), values) = (shards.get_mut(&id), Arc::new(values)) else { continue };
                node.set_first_values.insert((id, shard.index_hash), values.clone());
                (shard.first_values, all.has_new_values) = (Some(values), true);
            }
        }
        for (id, shard) in shards.iter().filter(|_| merged.is_some()) {
            if let Some(unit) = shard.owner_unit.filter(|unit| shard.previous_unit != Some(*unit))
                && (shard.previous_unit.is_none() || !stale_shards.contains(id))
            {
                node.set_units.insert((*id, shard.index_hash), unit);
            }
        }
        Ok(all)
    }

    /// One entry for each call. Partitions on one searcher share it, unless a hedge would send them to different ones.
    fn group_partitions(
        &self,
        shards: &mut RootShards,
        search_hash: Option<u64>,
    ) -> Vec<(TaskGroup, Vec<PartitionShard>)> {
        let placement = &self.node.create_placement(self.unit, self.indexes, self.time_range);
        let pair_count: usize = shards.values().map(|shard| shard.positions.len()).sum();
        let set_unit = (pair_count < MIN_SHARD_PARTITION_INDEX_COUNT * shards.len())
            .then(|| compute_set_unit(self.indexes));
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for (&shard, known) in shards {
            let mut unit = compute_partition_unit(&placement.topology.state, shard, set_unit);
            if set_unit.is_some() {
                known.owner_unit = Some(unit);
                known.previous_unit = self.node.set_units.get(&(shard, known.index_hash));
            }
            // In an outage of the store, a successor gives no view.
            if self.options.get_view_requirement() == ViewRequirement::Available {
                unit = known.previous_unit.unwrap_or(unit);
            }
            let first_values_hash = known.first_values.as_ref().map(|values| values.hash);
            partitions.entry(unit).or_default().push(PartitionShard { shard, unit, first_values_hash });
        }
        let preference = self.node.create_preference(search_hash);
        let mut calls = BTreeMap::<_, (_, Vec<_>)>::new();
        for (unit, shards) in partitions {
            let group = self.node.create_group(placement, unit, &preference);
            let hedge_target = group.candidates.get(1).filter(|_| group.hedging == Hedging::IfLate);
            let key = (group.candidates[0].id, hedge_target.map(|member| member.id));
            calls.entry(key).or_insert((group, Vec::new())).1.extend(shards);
        }
        calls.into_values().collect()
    }

    /// Merges the result into `merged`. The positions of indexes in the response are those in the search.
    async fn call_partitions(
        &self,
        merged: Option<&Execution<'_>>,
        known_shards: &RootShards,
        (group, mut shards): (TaskGroup, Vec<PartitionShard>),
    ) -> Result<PartitionSearchResponse> {
        let RootSearch { node, ticket, indexes, kinds, options, .. } = *self;
        let (mut positions, mut session) = (Vec::<u32>::new(), SessionToken::default());
        shards.sort_unstable_by_key(|shard| shard.shard);
        for PartitionShard { shard, .. } in &shards {
            positions.extend(&known_shards[shard].positions);
            session.merge_shard(&options.session, *shard);
        }
        positions.sort_unstable();
        positions.dedup();
        let requirement = options.get_view_requirement();
        let call = PartitionSearchRequest {
            header: RequestHeader { defers_store_reads: true, ..node.create_header(ticket, self.deadline) },
            request: self.request.clone(),
            indexes: positions.iter().map(|position| indexes[*position as usize].clone()).collect(),
            kinds: positions.iter().filter_map(|position| kinds.get(*position as usize).cloned()).collect(),
            searches_segments: merged.is_some(),
            shards,
            session,
            requirement,
            view_timeout: self.compute_view_timeout().min(match requirement {
                ViewRequirement::Available => STALE_VIEW_TIMEOUT,
                _ if options.allow_partial_results => PARTIAL_VIEW_TIMEOUT,
                _ => Duration::MAX,
            }),
        };
        let serve =
            || async { node.run_partition_search(&call, &node.admit_from_header(&call.header)?).await };
        let mut response = node.call_leaf(ticket, (&group.candidates, group.hedging), &call, serve).await?;
        let LeafResponse { result, cpu_time, read_counts, .. } = std::mem::take(&mut response.searched);
        *ticket.limits.read_counts.lock() += read_counts;
        merged.map_or(Ok(()), |merged| merged.merge_result(&result, cpu_time))?;
        let stale_positions = response.stale_indexes.iter_mut().map(|stale| &mut stale.index);
        for position in stale_positions.chain(response.hit_segments.iter_mut().map(|task| &mut task.index)) {
            let create_error = || format_error!(Internal, "a response names an index that its request lacks");
            *position = *positions.get(*position as usize).ok_or_else(create_error)?;
        }
        Ok(response)
    }
}

impl PartitionSearchRequest {
    fn find_shard(&self, shard: ShardId) -> Option<&PartitionShard> {
        self.shards
            .binary_search_by_key(&shard, |entry| entry.shard)
            .ok()
            .map(|position| &self.shards[position])
    }

    /// The first values of those shards of `set` for which the request has another hash.
    fn list_changed_values(&self, set: &IndexSet<'_>) -> Vec<(ShardId, SetFirstValues)> {
        let mut changes = Vec::new();
        for (shard, values) in set.list_first_values() {
            let mut hasher = Xxh3Default::new();
            values.clone().for_each(|entry| entry.hash(&mut hasher));
            let hash = hasher.digest();
            if self.find_shard(shard).is_some_and(|known| known.first_values_hash != Some(hash)) {
                let values = values.map(|(_, values)| values.clone()).collect();
                changes.push((shard, SetFirstValues { hash, values }));
            }
        }
        changes
    }
}

impl SearcherNode {
    pub(crate) async fn serve_partition_search(
        self: &Arc<Self>,
        call: PartitionSearchRequest,
    ) -> Result<PartitionSearchResponse> {
        let (ticket, call) = (&Arc::new(self.admit_from_header(&call.header)?), &Arc::new(call));
        let start_heavy = || {
            let (node, call, ticket) = (self.clone(), call.clone(), ticket.clone());
            async move { node.run_partition_search(&call, &ticket).await }.boxed()
        };
        let start_ordinary = || self.run_partition_search(call, ticket);
        self.isolation.run_search(ticket, &call.request, start_ordinary, start_heavy).await
    }

    async fn run_partition_search(
        &self,
        call: &PartitionSearchRequest,
        ticket: &Ticket,
    ) -> Result<PartitionSearchResponse> {
        let units = self.load_meter.record_arrivals(call.shards.iter().map(|shard| shard.unit));
        let serve = |deadline| async move {
            match Box::pin(self.search_partitions(call, ticket, deadline)).await {
                // A merge has overtaken a view. A restart on the root would repeat every partition.
                Err(error) if error.kind == ErrorKind::SegmentUnavailable => {
                    self.metrics.restarts.inc();
                    Box::pin(self.search_partitions(call, ticket, deadline)).await
                }
                searched => searched,
            }
        };
        let response = self.run_with_deadline(&call.header, serve).await;
        let cost = RequestCost { cpu_time: ticket.get_used_time(), sent_call_count: 1, hit_count: 0 };
        self.load_meter.record_cost(&units, cost);
        let mut response = response?;
        response.searched.cpu_time = ticket.get_total_cpu_time();
        response.searched.read_counts = *ticket.limits.read_counts.lock();
        response.searched.times = ticket.create_leaf_times();
        Ok(response)
    }

    async fn search_partitions(
        &self,
        call: &PartitionSearchRequest,
        ticket: &Ticket,
        deadline: MonotonicTime,
    ) -> Result<PartitionSearchResponse> {
        let PartitionSearchRequest { request, indexes, kinds, session, requirement, .. } = call;
        let time_range = compute_time_range(request, indexes, kinds);
        let bound = BoundRequest { request: request.clone(), kinds: kinds.clone() };
        let conditions = match call.searches_segments {
            true => SetConditions::derive_conditions(ticket, indexes, &bound)?,
            false => SetConditions::from_condition(KeyCondition::create_union([])),
        };
        let mut set =
            self.views.open_index_set(indexes, |shard| call.find_shard(shard).is_some(), time_range.start);
        let check = SetCheck {
            tenant: ticket.get_tenant(),
            session,
            requirement: *requirement,
            condition: &conditions.union,
            timeout: call.view_timeout,
            outage_timeout: dunlin_core::limits::VIEW_TIMEOUT,
        };
        if let Resolved::Stale(stale_indexes) =
            ticket.measure_phase(Phase::View, set.check_views(&check)).await
        {
            return Ok(PartitionSearchResponse { stale_indexes, ..Default::default() });
        }
        let mut slot = InlineSlot::new(ticket);
        slot.acquire().await;
        let SetSelection { snapshot, unfiltered, .. } =
            set.select_segments(|index| conditions.get_condition(index), time_range);
        let mut stale_ages = Vec::new();
        for part in &snapshot.parts {
            if let Some(error) = &part.failure {
                return Err(super::create_view_error(&indexes[part.index as usize], part.shard, error));
            }
            stale_ages.extend(part.stale_age.map(|age| (part.shard, age, part.may_lack_rows)));
        }
        stale_ages.dedup();
        let first_values = call.list_changed_values(&set);
        if !call.searches_segments {
            return Ok(PartitionSearchResponse { first_values, ..Default::default() });
        }
        let place_tasks = |snapshot: &Snapshot| {
            let mut placement = self.create_placement(None, indexes, time_range);
            placement.add_snapshot(snapshot, request, |_| false);
            placement.tasks
        };
        // A large segment's home supplies what this node lacks, or searches it in its place. Returns the former placement.
        let move_to_partition = |SegmentTask { entry, placement, .. }: &mut SegmentTask| {
            let home = placement.fetch_unit.unwrap_or(placement.unit);
            let unit = call.find_shard(entry.summary.id.shard).map_or(home, |shard| shard.unit);
            let is_large = entry.summary.row_count >= self.config.min_distributed_segment_rows;
            std::mem::replace(placement, SegmentPlacement { unit, fetch_unit: is_large.then_some(home) })
        };
        self.start_filter_round(ticket, &unfiltered, || {
            let mut tasks = place_tasks(&unfiltered);
            tasks.iter_mut().for_each(|task| _ = move_to_partition(task));
            vec![(self.local_member.clone(), tasks)]
        });
        let mut tasks = place_tasks(&snapshot);
        self.record_demand(tasks.iter());
        let home_placements = Vec::from_iter(tasks.iter_mut().map(move_to_partition));
        let execution = Execution::new(self, ticket, deadline, request, (indexes, kinds), &tasks, false)?;
        let task_indexes = Vec::from_iter(0..tasks.len());
        tokio::select! {
            biased;
            result = execution.run_tasks(&task_indexes, &mut slot) => result?,
            never = async { Box::pin(self.views.renew_leases(&snapshot)).await } => match never {},
        }
        execution.prune_terms(&mut slot).await?;
        let searched = execution.into_response();
        let hit_ids: HashSet<_> = searched.result.get_hits().iter().map(|hit| hit.segment).collect();
        let hit_tasks =
            tasks.iter().zip(home_placements).filter(|(task, _)| hit_ids.contains(&task.entry.summary.id));
        // A segment without a stored filter is cached whole here, for its key filter.
        let place_fetch = |(task, placement): (&SegmentTask, _)| match task.entry.summary.filter_chunk_count {
            0 => task.clone(),
            _ => SegmentTask { placement, ..task.clone() },
        };
        Ok(PartitionSearchResponse {
            stale_indexes: Vec::new(),
            searched,
            first_values,
            sequences: snapshot.sequences,
            stale_ages,
            hit_segments: hit_tasks.map(place_fetch).collect(),
        })
    }
}
