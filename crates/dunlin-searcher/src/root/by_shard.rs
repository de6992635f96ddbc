//! Searches one index with several shards without sending segment lists. One replica of each shard
//! takes that shard's view, so a root's work and its read leases do not grow with the index.
//!
//! Invariants: each shard's result and its fetched rows come from one view, and the request is bound to the
//! stored kinds of those views. This path returns only responses
//! that are complete, apart from stale views. After any failure the root takes all views itself, which handles partial results and stale indexes.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, HashSet, Result, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_scheduler::{InlineSlot, Phase, Ticket};
use dunlin_views::{Resolved, SnapshotRequest};
use futures::FutureExt;
use futures::future::try_join_all;

use super::{RootSearch, place_search, run_distributed};
use crate::fan_out::FanOut;
use crate::leaf::Execution;
use crate::load_meter::RequestCost;
use crate::messages::{ShardSearchRequest, ShardSearchResponse};
use crate::node::SearcherNode;
use crate::prefetch::prefetch_announced_segments;
use crate::routing::compute_time_range;
use crate::shard_kinds::{ShardKinds, hash_first_values};
use crate::units::compute_shard_unit;
use crate::{SearchResponse, ShardFailure};

/// A longer wait for a view is left to the root, so that it does not look like a slow replica.
pub(super) const SHARD_VIEW_TIMEOUT: Duration = Duration::from_secs(1);

impl RootSearch<'_> {
    /// Returns `None` if the search must run on the root's own views. A partial result needs those, so a
    /// search that allows one spends only half of its time here.
    pub(super) async fn search_by_shard(&self, fan_out: &FanOut) -> Result<Option<(SearchResponse, u32)>> {
        let environment = &self.node.environment;
        let timeout = (self.deadline - environment.get_monotonic_time())
            / (1 + u32::from(self.options.allow_partial_results));
        match environment.run_with_timeout(timeout, self.bind_and_search(fan_out)).await {
            Some(Ok(Some(response))) => {
                // Most shards of a search for hits are called again for the rows.
                let call_count = (response.shard_count - 1) * (1 + u32::from(!response.rows.is_empty()));
                Ok(Some((response, call_count)))
            }
            Some(Err(error))
                if matches!(
                    error.kind,
                    ErrorKind::Overloaded | ErrorKind::BodyTooLarge | ErrorKind::Preempted
                ) =>
            {
                Err(error)
            }
            None if !self.options.allow_partial_results => {
                Err(format_error!(TimedOut, "the search exceeded its timeout"))
            }
            _ => {
                self.ticket.admit_restart()?;
                self.node.metrics.restarts.inc();
                Ok(None)
            }
        }
    }

    /// Returns `None` if the stored kinds changed the request's meaning during both attempts.
    async fn bind_and_search(&self, fan_out: &FanOut) -> Result<Option<SearchResponse>> {
        let mut known = fan_out.shard_kinds.lock().clone();
        for _ in 0..2 {
            let bound = self.bind_request(slice::from_ref(&known.merged))?;
            let is_current =
                |known: &ShardKinds| Ok(self.bind_request(slice::from_ref(&known.merged))? == bound);
            let search = self.with_binding(&bound);
            if let Some(mut response) = search.merge_shard_results(fan_out, &mut known, is_current).await? {
                search.set_field_kinds(&mut response, slice::from_ref(&known.merged));
                return Ok(Some(response));
            }
        }
        Ok(None)
    }

    /// Updates `known`, from which the request was bound, to the kinds of the shards' views. Returns `None` if that makes
    /// `is_current` false.
    async fn merge_shard_results(
        &self,
        fan_out: &FanOut,
        known: &mut Arc<ShardKinds>,
        is_current: impl Fn(&ShardKinds) -> Result<bool>,
    ) -> Result<Option<SearchResponse>> {
        let RootSearch { node, ticket, indexes, kinds, request, options, deadline, .. } = *self;
        let (environment, shards) = (&node.environment, &indexes[0].shards);
        let merged = Execution::new(node, ticket, deadline, request, (indexes, kinds), &[], false)?;
        let mut placement = node.create_placement(self.unit, indexes, self.time_range);
        let (header, preference) =
            (node.create_header(ticket, deadline), node.create_preference(merged.get_search_hash()));
        let established_count = fan_out.count_established_shards(
            &placement.topology,
            &indexes[0],
            environment.get_monotonic_time(),
        );
        let search_shard = async |shard_index: usize| {
            let shard = shards[shard_index];
            let unit = compute_shard_unit(indexes[0].uuid, shards[shard_index % established_count]);
            let call = ShardSearchRequest {
                header: header.clone(),
                request: request.clone(),
                index: indexes[0].clone(),
                shard,
                session: options.session.select_shard(shard),
                requirement: options.get_view_requirement(),
                kinds: kinds[0].clone(),
                first_values_hash: known.get_hash(shard),
            };
            let response = if Some(unit) == self.unit && shard_index < established_count {
                // Lets the other requests be sent before this one occupies the thread.
                tokio::task::yield_now().await;
                Box::pin(node.search_shard(&call, ticket)).await?
            } else {
                let group = node.create_group(&placement, unit, &preference);
                let serve = || node.run_shard_search(&call);
                node.call_leaf(ticket, (&group.candidates, group.hedging), &call, serve).await?
            };
            *ticket.limits.read_counts.lock() += response.read_counts;
            merged.merge_result(&response.result, response.cpu_time)?;
            Result::<_>::Ok((
                shard,
                response.sequence,
                response.stale_age,
                response.hit_segments,
                response.first_values,
            ))
        };
        let searches = try_join_all((0..shards.len()).map(search_shard));
        let (mut session, mut changes, mut failures) = (options.session.clone(), Vec::new(), Vec::new());
        for (shard, sequence, stale_age, hit_segments, first_values) in
            ticket.measure_phase(Phase::Leaves, searches).await?
        {
            match stale_age {
                Some(_) => session.advance_index(shard, indexes[0].uuid, sequence),
                None => session.advance_shard(shard, sequence),
            }
            failures
                .extend(stale_age.map(|age| ShardFailure::create_stale_view(&indexes[0].name, shard, age)));
            placement.tasks.extend(hit_segments);
            changes.extend(first_values.map(|values| (shard, values)));
        }
        if !changes.is_empty() {
            *known = Arc::new(known.apply_changes(changes));
            *fan_out.shard_kinds.lock() = known.clone();
            if !is_current(known)? {
                return Ok(None);
            }
        }
        let mut slot = InlineSlot::new(ticket);
        slot.acquire().await;
        if let Some(request) = &merged.resolve_pruned_terms()?.map(Arc::new) {
            drop((slot, merged));
            return Box::pin(RootSearch { request, ..*self }.merge_shard_results(fan_out, known, is_current))
                .await;
        }
        let result = merged.finalize_result()?;
        let (fetch, mut rows) = (
            node.fetch_hit_rows(
                slot,
                deadline + crate::fetch::FETCH_GRACE_PERIOD,
                &placement,
                &result,
                &options.hit_content,
            ),
            Vec::new(),
        );
        for (_, fetched) in ticket.measure_phase(Phase::Fetch, fetch).await? {
            rows.extend(fetched?);
        }
        let shard_count = shards.len() as u32;
        Ok(Some(SearchResponse {
            result,
            indexes: Vec::new(),
            field_kinds: Vec::new(),
            rows,
            shard_count,
            failures,
            timed_out: false,
            profile: None,
            session,
        }))
    }
}

impl SearcherNode {
    pub(crate) async fn serve_shard_search(
        self: &Arc<Self>,
        call: ShardSearchRequest,
    ) -> Result<ShardSearchResponse> {
        let (ticket, call) = (&Arc::new(self.admit_from_header(&call.header)?), &Arc::new(call));
        let start_heavy = || {
            let (node, call, ticket) = (self.clone(), call.clone(), ticket.clone());
            async move { node.run_admitted_shard_search(&call, &ticket).await }.boxed()
        };
        let start_ordinary = || self.run_admitted_shard_search(call, ticket);
        self.isolation.run_search(ticket, &call.request, start_ordinary, start_heavy).await
    }

    async fn run_shard_search(&self, call: &ShardSearchRequest) -> Result<ShardSearchResponse> {
        self.run_admitted_shard_search(call, &self.admit_from_header(&call.header)?).await
    }

    async fn run_admitted_shard_search(
        &self,
        call: &ShardSearchRequest,
        ticket: &Ticket,
    ) -> Result<ShardSearchResponse> {
        let unit = compute_shard_unit(call.index.uuid, call.shard);
        self.load_meter.record_arrival(unit, None);
        let response = Box::pin(self.search_shard(call, ticket)).await;
        self.load_meter
            .record_cost(&[unit], RequestCost { cpu_time: ticket.get_used_time(), ..RequestCost::default() });
        let response = response.map(|response| ShardSearchResponse {
            cpu_time: ticket.get_total_cpu_time(),
            read_counts: *ticket.limits.read_counts.lock(),
            times: ticket.create_leaf_times(),
            ..response
        });
        // The root finds the same error on its own views, and handles it there.
        response.map_err(|error| match error.kind {
            ErrorKind::Overloaded | ErrorKind::Preempted => error,
            _ => format_error!(Unavailable, "cannot search shard {}: {error}", call.shard),
        })
    }

    async fn search_shard(&self, call: &ShardSearchRequest, ticket: &Ticket) -> Result<ShardSearchResponse> {
        let ShardSearchRequest {
            header,
            request,
            index,
            shard,
            session,
            requirement,
            kinds,
            first_values_hash,
        } = call;
        let kinds = slice::from_ref(kinds);
        let indexes = slice::from_ref(index);
        let time_range = compute_time_range(request, indexes, kinds);
        let snapshot_request = SnapshotRequest {
            indexes: &[Arc::new(IndexMetadata { shards: vec![*shard], ..IndexMetadata::clone(index) })],
            start_time: time_range.start,
            session,
            requirement: *requirement,
            may_use_lease: true,
            // After a timeout such a search uses a cached view, so it must first wait through a failover.
            timeout: match requirement {
                dunlin_protocol::ViewRequirement::Available => header.remaining_time.mul_f64(0.75),
                _ => SHARD_VIEW_TIMEOUT,
            },
        };
        let snapshot =
            match ticket.measure_phase(Phase::View, self.views.acquire_snapshot(snapshot_request)).await {
                Resolved::Current(snapshot) if snapshot.parts.iter().all(|part| part.failure.is_none()) => {
                    snapshot
                }
                _ => {
                    return Err(format_error!(
                        Unavailable,
                        "shard {shard} has no view of version {}",
                        index.version
                    ));
                }
            };
        let serve = |deadline| async move {
            let (mut slot, unit) = (InlineSlot::new(ticket), compute_shard_unit(index.uuid, *shard));
            slot.acquire().await;
            let mut placement = self.create_placement(Some(unit), indexes, time_range);
            place_search(&mut placement, (ticket, request), &snapshot, |_| false);
            let execution =
                Execution::new(self, ticket, deadline, request, (indexes, kinds), &placement.tasks, false)?;
            prefetch_announced_segments(&execution, &placement);
            let (local_tasks, groups) =
                self.group_tasks(&placement, execution.get_search_hash(), execution.caches_leaf_results());
            self.record_demand(local_tasks.iter().map(|index| &placement.tasks[*index]));
            tokio::select! {
                biased;
                result = run_distributed(&execution, &local_tasks, &groups, &mut slot) => result?,
                never = async { Box::pin(self.views.renew_leases(&snapshot)).await } => match never {},
            }
            execution.prune_terms(&mut slot).await?;
            let result = execution.into_response().result;
            let hit_ids: HashSet<_> = result.get_hits().iter().map(|hit| hit.segment).collect();
            let mut hit_segments = placement.tasks;
            hit_segments.retain(|task| hit_ids.contains(&task.entry.summary.id));
            Ok(ShardSearchResponse {
                result,
                sequence: snapshot.sequences.get_sequence(*shard),
                stale_age: snapshot.parts.first().and_then(|part| part.stale_age),
                first_values: (snapshot.parts.first().map(|part| &part.first_values))
                    .filter(|values| Some(hash_first_values(values)) != *first_values_hash)
                    .cloned(),
                hit_segments,
                cpu_time: Duration::ZERO,
                read_counts: Default::default(),
                times: Default::default(),
            })
        };
        self.run_with_deadline(header, serve).await
    }
}
