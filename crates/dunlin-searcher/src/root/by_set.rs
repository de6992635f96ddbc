//! Searches a set of many indexes with one view check per shard, and visits only the segments whose row keys allow a
//! match. See `journal/wide-searches.md`.
//!
//! Invariant: the views were checked with a condition that covers the one of the request, as it is bound to the stored
//! kinds of those views.

use std::sync::Arc;

use dunlin_core::{ErrorKind, Result, TimeRange};
use dunlin_protocol::{IndexMetadata, KeyCondition};
use dunlin_query::{BoundRequest, SearchPlan};
use dunlin_scheduler::{Phase, Ticket};
use dunlin_schema::FieldKinds;
use dunlin_segment::Shortcut;
use dunlin_views::{Resolved, SetCheck, SetSelection};

use super::{MAX_STALE_RESTART_COUNT, RootSearch, is_identifier_lookup};
use crate::SearchResponse;
use crate::config::RECENT_SPAN;
use crate::leaf::create_step_options;
use crate::routing::needs_only_hits;

/// A look-up in fewer indexes causes few builds, and usually has read leases.
const MIN_LOOKUP_SET_INDEX_COUNT: usize = 4;

/// What the plans of a set's indexes require of every matching row.
pub(super) struct SetConditions {
    /// Of `plan_conditions`.
    pub union: KeyCondition,
    plan_conditions: Vec<KeyCondition>,
    /// For each index, a position in `plan_conditions`. Empty if all have the first.
    plan_numbers: Vec<u32>,
    /// Whether id directories can rule out segments of some index.
    has_directory_condition: bool,
}

impl SetConditions {
    pub(super) fn from_condition(condition: KeyCondition) -> Self {
        Self {
            union: condition.clone(),
            plan_conditions: vec![condition],
            plan_numbers: Vec::new(),
            has_directory_condition: false,
        }
    }

    pub(super) fn derive_conditions(
        ticket: &Ticket,
        indexes: &[Arc<IndexMetadata>],
        BoundRequest { request, kinds }: &BoundRequest,
    ) -> Result<Self> {
        let mut conditions = Self::from_condition(KeyCondition::accept_all());
        if request.needs_statistics() || request.reads_all_times() {
            return Ok(conditions);
        }
        (conditions.plan_conditions, conditions.plan_numbers) = (Vec::new(), vec![0; indexes.len()]);
        ticket.limits.run_step(create_step_options(ticket, false), || {
            for (number, (request, schema, positions)) in (0..).zip(request.group_indexes(indexes, kinds)) {
                let plan = SearchPlan::compile_within(&request, schema, Some(&ticket.limits))?;
                conditions.has_directory_condition |= plan.derive_directory_condition().is_some();
                positions.into_iter().for_each(|position| conditions.plan_numbers[position] = number);
                conditions.plan_conditions.push(plan.derive_key_condition());
            }
            Ok(())
        })?;
        conditions.union = KeyCondition::create_union(conditions.plan_conditions.iter().cloned());
        Ok(conditions)
    }

    pub(super) fn get_condition(&self, index: u32) -> &KeyCondition {
        &self.plan_conditions[self.plan_numbers.get(index as usize).map_or(0, |number| *number as usize)]
    }
}

/// The stored kinds of a set, and what follows from them.
struct SetBinding {
    stored_kinds: Vec<Arc<FieldKinds>>,
    /// An error counts only if the kinds turn out to be current.
    bound: Result<BoundRequest>,
    conditions: SetConditions,
}

impl RootSearch<'_> {
    /// An ordinary check makes the owner build every index's buffered rows, of which a look-up needs almost none. Sets have no
    /// read leases, and their cached views may lack rows, so other searches use them only for many indexes.
    pub(super) fn checks_views_as_set(&self) -> bool {
        let RootSearch { node, ticket, indexes, request, options, .. } = *self;
        !request.scans_rows
            && (indexes.len() >= node.config.min_set_index_count
                || indexes.len() >= MIN_LOOKUP_SET_INDEX_COUNT
                    && needs_only_hits(request)
                    && !options.allow_partial_results
                    && !request.needs_statistics()
                    && is_identifier_lookup(ticket, request, &indexes[0]))
    }

    fn bind_set(&self, stored_kinds: Vec<Arc<FieldKinds>>) -> Result<SetBinding> {
        let bound = self.bind_request(&stored_kinds);
        let derive_conditions = |bound| SetConditions::derive_conditions(self.ticket, self.indexes, bound);
        let conditions = match bound.as_ref().map_err(Clone::clone).and_then(derive_conditions) {
            Ok(conditions) => conditions,
            Err(error) if error.kind == ErrorKind::Preempted => return Err(error),
            // The search reports the error if it recurs.
            Err(_) => SetConditions::from_condition(KeyCondition::accept_all()),
        };
        Ok(SetBinding { stored_kinds, bound, conditions })
    }

    /// Fails with `SegmentUnavailable` rather than leave out a segment that a new view would replace.
    pub(super) async fn search_by_set(&self, restart_count: u32) -> Result<Resolved<(SearchResponse, u32)>> {
        let RootSearch { node, ticket, indexes, options, .. } = *self;
        let mut start_time =
            if self.request.reads_all_times() { TimeRange::ALL } else { self.time_range }.start;
        node.metrics.index_sets.inc_by(u64::from(restart_count == 0));
        let partition_time = node.environment.get_monotonic_time();
        if self.can_search_by_partition()
            && let Some(searched) = Box::pin(self.search_by_partition()).await?
        {
            return Ok(searched);
        }
        Shortcut::IndexSet.record_use();
        let outage_timeout = self.compute_outage_timeout(partition_time);
        let mut set = node.views.open_index_set(indexes, |_| true, start_time);
        set.request_new_segments();
        let mut binding = self.bind_set(set.merge_field_kinds())?;
        let mut condition = binding.conditions.union.clone();
        for check_count in 1.. {
            let check = SetCheck {
                tenant: ticket.get_tenant(),
                session: &options.session,
                requirement: options.get_view_requirement(),
                condition: &condition,
                timeout: self.compute_view_timeout(),
                outage_timeout,
            };
            match ticket.measure_phase(Phase::View, set.check_views(&check)).await {
                Resolved::Stale(indexes) => return Ok(Resolved::Stale(indexes)),
                Resolved::Current(true) => binding = self.bind_set(set.merge_field_kinds())?,
                Resolved::Current(false) => {}
            }
            let search = self.with_binding(binding.bound.as_ref().map_err(Clone::clone)?);
            if search.time_range.start < start_time {
                start_time = TimeRange::ALL.start;
                set = node.views.open_index_set(indexes, |_| true, start_time);
                binding = self.bind_set(set.merge_field_kinds())?;
            } else if condition.covers_condition(&binding.conditions.union) {
                let time_range =
                    if search.request.reads_all_times() { TimeRange::ALL } else { search.time_range };
                let SetSelection { snapshot, unfiltered, pair_count } =
                    set.select_segments(|index| binding.conditions.get_condition(index), time_range);
                let may_restart = (restart_count < MAX_STALE_RESTART_COUNT
                    || snapshot.parts.iter().all(|part| part.stale_age.is_none()))
                    && self.may_restart_in_time(restart_count);
                // Filters of older segments would load all that the id directories spare a look-up of old lines.
                let old_row_end = node.environment.get_wall_time().saturating_sub(RECENT_SPAN);
                let uses_directories =
                    binding.conditions.has_directory_condition && time_range.start < old_row_end;
                let min_start_time = if uses_directories { old_row_end } else { TimeRange::ALL.start };
                node.start_filter_builds(
                    ticket,
                    (self.unit, indexes),
                    &unfiltered,
                    search.request,
                    min_start_time,
                );
                let (response, call_count) =
                    search.search_snapshot(&snapshot, &binding.stored_kinds, may_restart).await?;
                return Ok(Resolved::Current((
                    SearchResponse { shard_count: pair_count, ..response },
                    call_count,
                )));
            }
            condition =
                if check_count < 3 { binding.conditions.union.clone() } else { KeyCondition::accept_all() };
        }
        unreachable!("a check that accepts all rows covers every condition")
    }
}
