//! Searches a set of many indexes with one view check per shard, and visits only the segments whose row keys allow a
//! match. See `journal/wide-searches.md`.
//!
//! Invariant: the views were checked with a condition that covers the one of the request, as it is bound to the stored
//! kinds of those views.

use std::sync::Arc;

use dunlin_core::{ErrorKind, Result, TimeRange};
use dunlin_protocol::KeyCondition;
use dunlin_query::{BoundRequest, SearchPlan};
use dunlin_scheduler::Phase;
use dunlin_schema::FieldKinds;
use dunlin_segment::Shortcut;
use dunlin_views::{Resolved, SetCheck, SetSelection};

use super::{MAX_STALE_RESTART_COUNT, RootSearch};
use crate::SearchResponse;
use crate::config::RECENT_SPAN;
use crate::leaf::create_step_options;

/// The stored kinds of a set, and what follows from them.
struct SetBinding {
    stored_kinds: Vec<Arc<FieldKinds>>,
    /// An error counts only if the kinds turn out to be current.
    bound: Result<BoundRequest>,
    /// The union of `plan_conditions`.
    condition: KeyCondition,
    plan_conditions: Vec<KeyCondition>,
    /// For each index, a position in `plan_conditions`.
    plan_numbers: Vec<u32>,
    /// Whether id directories can rule out segments of some index.
    has_directory_condition: bool,
}

impl RootSearch<'_> {
    fn bind_set(&self, stored_kinds: Vec<Arc<FieldKinds>>) -> Result<SetBinding> {
        let bound = self.bind_request(&stored_kinds);
        let (mut has_directory_condition, mut plan_numbers) = (false, vec![0; self.indexes.len()]);
        let derive_conditions = |BoundRequest { request, kinds }: &BoundRequest| {
            if request.needs_statistics() || request.reads_all_times() {
                return Ok(vec![KeyCondition::accept_all()]);
            }
            let (limits, groups) =
                (&self.ticket.limits, (0..).zip(request.group_indexes(self.indexes, kinds)));
            let conditions = groups.map(|(number, (request, schema, positions))| {
                let plan = SearchPlan::compile_within(&request, schema, Some(limits))?;
                has_directory_condition |= plan.derive_directory_condition().is_some();
                positions.into_iter().for_each(|position| plan_numbers[position] = number);
                Ok(plan.derive_key_condition())
            });
            limits.run_step(create_step_options(self.ticket, false), || conditions.collect())
        };
        let plan_conditions = match bound.as_ref().map_err(Clone::clone).and_then(derive_conditions) {
            Ok(conditions) => conditions,
            Err(error) if error.kind == ErrorKind::Preempted => return Err(error),
            // The search reports the error if it recurs.
            Err(_) => {
                plan_numbers.fill(0);
                vec![KeyCondition::accept_all()]
            }
        };
        let condition = KeyCondition::create_union(plan_conditions.iter().cloned());
        Ok(SetBinding {
            stored_kinds,
            bound,
            condition,
            plan_conditions,
            plan_numbers,
            has_directory_condition,
        })
    }

    /// Fails with `SegmentUnavailable` rather than leave out a segment that a new view would replace.
    pub(super) async fn search_by_set(&self, restart_count: u32) -> Result<Resolved<(SearchResponse, u32)>> {
        let RootSearch { node, ticket, indexes, options, .. } = *self;
        let mut start_time =
            if self.request.reads_all_times() { TimeRange::ALL } else { self.time_range }.start;
        node.metrics.index_sets.inc_by(u64::from(restart_count == 0));
        Shortcut::IndexSet.record_use();
        let mut set = node.views.open_index_set(indexes, start_time);
        let mut binding = self.bind_set(set.merge_field_kinds())?;
        let mut condition = binding.condition.clone();
        for check_count in 1.. {
            let check = SetCheck {
                tenant: ticket.get_tenant(),
                session: &options.session,
                requirement: options.get_view_requirement(),
                condition: &condition,
                timeout: self.compute_view_timeout(),
            };
            match ticket.measure_phase(Phase::View, set.check_views(&check)).await {
                Resolved::Stale(indexes) => return Ok(Resolved::Stale(indexes)),
                Resolved::Current(true) => binding = self.bind_set(set.merge_field_kinds())?,
                Resolved::Current(false) => {}
            }
            let search = self.with_binding(binding.bound.as_ref().map_err(Clone::clone)?);
            if search.time_range.start < start_time {
                start_time = TimeRange::ALL.start;
                set = node.views.open_index_set(indexes, start_time);
                binding = self.bind_set(set.merge_field_kinds())?;
            } else if condition.covers_condition(&binding.condition) {
                let time_range =
                    if search.request.reads_all_times() { TimeRange::ALL } else { search.time_range };
                let get_condition =
                    |index: u32| &binding.plan_conditions[binding.plan_numbers[index as usize] as usize];
                let SetSelection { snapshot, unfiltered, pair_count } =
                    set.select_segments(get_condition, time_range);
                let may_restart = restart_count < MAX_STALE_RESTART_COUNT
                    || snapshot.parts.iter().all(|part| part.stale_age.is_none());
                // Filters of older segments would load all that the id directories spare a look-up of old lines.
                let old_row_end = node.environment.get_wall_time().saturating_sub(RECENT_SPAN);
                let uses_directories = binding.has_directory_condition && time_range.start < old_row_end;
                let min_start_time = if uses_directories { old_row_end } else { TimeRange::ALL.start };
                node.start_filter_builds(ticket, indexes, &unfiltered, search.request, min_start_time);
                let (response, call_count) =
                    search.search_snapshot(&snapshot, &binding.stored_kinds, may_restart).await?;
                return Ok(Resolved::Current((
                    SearchResponse { shard_count: pair_count, ..response },
                    call_count,
                )));
            }
            condition = if check_count < 3 { binding.condition.clone() } else { KeyCondition::accept_all() };
        }
        unreachable!("a check that accepts all rows covers every condition")
    }
}
