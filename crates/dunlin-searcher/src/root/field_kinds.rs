//! The passes that establish which kinds of values the undeclared fields of a search hold.
//!
//! Invariant: they read the same snapshot as the search.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{Error, HashSet, Result, ShardId, TimeRange, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{
    FieldInspection, RequestKind, SearchRequest, SearchResult, StringlessField, TemplateChoices,
    has_template_choices,
};
use dunlin_scheduler::InlineSlot;
use dunlin_views::Snapshot;

use super::{Outcome, RootSearch, create_incomplete_error};
use crate::placement::Placement;
use crate::routing::compute_time_range;
use crate::{SearchOptions, SearchResponse};

fn check_completeness(response: &SearchResponse) -> Result<()> {
    let timeout = response.timed_out.then(|| format_error!(Unavailable, "it exceeded its timeout"));
    let cause = response.failures.first().map(|failure| failure.error.clone()).or(timeout);
    cause.map_or(Ok(()), |cause| Err(create_incomplete_error(cause)))
}

/// The fields of `request` for which the values in `indexes` may decide the dynamic template.
pub(super) fn list_template_patterns(
    request: &SearchRequest,
    options: &SearchOptions,
    indexes: &[Arc<IndexMetadata>],
) -> Vec<String> {
    if request.kind != RequestKind::Search || !options.known_hits.is_empty() {
        return Vec::new();
    }
    let mut addresses = HashSet::default();
    let runs = indexes.chunk_by(|left, right| Arc::ptr_eq(&left.mapping, &right.mapping));
    let mappings = runs.map(|run| &*run[0].mapping).filter(|&mapping| {
        !mapping.rules.is_empty()
            && addresses.insert(std::ptr::from_ref(mapping))
            && has_template_choices(mapping)
    });
    let mappings = Vec::from_iter(mappings);
    if mappings.is_empty() {
        Vec::new()
    } else {
        request.list_template_patterns(&options.hit_field_patterns, &mappings)
    }
}

/// `request` with the key types of `indexes`, and its possibly stringless fields in them.
pub(super) fn bind_request(
    request: &Arc<SearchRequest>,
    indexes: &[Arc<IndexMetadata>],
) -> (Arc<SearchRequest>, Vec<StringlessField>) {
    let mappings: Vec<_> = indexes.iter().map(|index| &*index.mapping).collect();
    let request = request.unify_key_types(&mappings).map_or_else(|| request.clone(), Arc::new);
    let fields = indexes
        .iter()
        .flat_map(|index| request.list_possibly_stringless_fields(&index.name, &index.mapping))
        .collect();
    (request, fields)
}

impl RootSearch<'_> {
    /// Declares the fields of `patterns` whose values choose a dynamic template, and then searches for `unbound_request`. The response has
    /// the indexes with those declarations.
    pub(super) async fn choose_templates_and_search(
        &self,
        unbound_request: &Arc<SearchRequest>,
        patterns: &[String],
        snapshot: &Snapshot,
        may_restart: bool,
    ) -> Result<(SearchResponse, u32)> {
        let (mut failures, mut timed_out) = (Vec::new(), false);
        let mut take_result = |(response, _): (SearchResponse, u32)| {
            timed_out |= response.timed_out;
            if failures.is_empty() {
                failures = response.failures;
            }
            response.result
        };
        let inspect_paths = |kind, candidate_paths: Vec<String>, time_range| async move {
            if candidate_paths.is_empty() {
                return Ok(Default::default());
            }
            let request =
                &Arc::new(SearchRequest { kind, candidate_paths, size: 0, ..SearchRequest::default() });
            let inspection = RootSearch {
                request,
                time_range,
                unbound_request: None,
                possibly_stringless_fields: &[],
                ..*self
            };
            Box::pin(inspection.search_with_mappings(snapshot, may_restart)).await
        };
        let (patterns, time_range) = (patterns.to_vec(), self.time_range);
        let result =
            take_result(inspect_paths(RequestKind::InspectTemplates, patterns.clone(), time_range).await?);
        let mut choices = TemplateChoices::new(self.indexes.to_vec());
        let list_provisional_paths = move || {
            choices.add_kinds(result);
            let paths = if time_range == TimeRange::ALL {
                Vec::new()
            } else {
                choices.list_provisional_paths(patterns)?
            };
            Result::<_>::Ok((paths, choices))
        };
        let (paths, mut choices) = self.ticket.run_pool_job(list_provisional_paths).await??;
        let result = take_result(inspect_paths(RequestKind::InspectTemplates, paths, TimeRange::ALL).await?);
        let (request, indexes) = (unbound_request.clone(), self.indexes.to_vec());
        let list_epoch_conflicts = move || {
            choices.add_kinds(result);
            let paths = choices.list_epoch_conflicts()?;
            let mappings = Vec::from_iter(indexes.iter().map(|index| &*index.mapping));
            Result::<_>::Ok((request.depends_on_date_types(&paths, &mappings), paths, choices))
        };
        let (refuses_words, paths, mut choices) = self.ticket.run_pool_job(list_epoch_conflicts).await??;
        let result = take_result(inspect_paths(RequestKind::ListFields, paths, TimeRange::ALL).await?);
        let declare_fields = move || {
            choices.retain_words(result, refuses_words)?;
            choices.declare_chosen_fields()
        };
        let indexes = &self.ticket.run_pool_job(declare_fields).await??;
        let (request, possibly_stringless_fields) = &bind_request(unbound_request, indexes);
        let time_range = compute_time_range(request, indexes);
        let search = RootSearch {
            indexes,
            request,
            unbound_request: None,
            possibly_stringless_fields,
            time_range,
            ..*self
        };
        let (mut response, call_count) = search.search_with_mappings(snapshot, may_restart).await?;
        response.indexes.clone_from(indexes);
        response.timed_out |= timed_out;
        if response.failures.is_empty() {
            response.failures = failures;
        }
        Ok((response, call_count))
    }

    /// Finds those of `possibly_stringless_fields` that hold no string in their index, and then searches. Segments outside
    /// the time range are read only if those inside it do not decide. Fails if an unread segment could change the answer.
    pub(super) async fn inspect_and_search(
        &self,
        snapshot: &Snapshot,
        view_failures: BTreeMap<(u32, ShardId), Error>,
        may_restart: bool,
    ) -> Result<(SearchResponse, u32)> {
        let (mut fields, mut time_range) = (self.possibly_stringless_fields.to_vec(), self.time_range);
        let (is_deletion, mut text_fields) = (self.request.is_deletion, Vec::new());
        loop {
            let request = &Arc::new(SearchRequest {
                kind: RequestKind::InspectFields,
                size: 0,
                stringless_fields: fields.clone(),
                is_deletion: self.request.checks_dates(),
                ..SearchRequest::default()
            });
            let inspection = RootSearch { request, time_range, ..*self };
            let (response, _) =
                inspection.search_and_fetch(snapshot, view_failures.clone(), may_restart).await?;
            if is_deletion {
                text_fields.extend(response.result.list_text_fields(&fields));
                text_fields.extend(response.result.list_typed_paths(self.possibly_stringless_fields));
            }
            response.result.retain_stringless_fields(&mut fields);
            if is_deletion || !fields.is_empty() {
                check_completeness(&response)?;
            }
            if fields.is_empty() || time_range == TimeRange::ALL {
                break;
            }
            time_range = TimeRange::ALL;
        }
        fields.append(&mut text_fields);
        let request =
            &Arc::new(SearchRequest { stringless_fields: fields, ..SearchRequest::clone(self.request) });
        if request.may_have_negated_clauses() {
            let (deletion, indexes) = (request.clone(), self.indexes.to_vec());
            for clause in self.ticket.run_pool_job(move || deletion.list_negated_clauses(&indexes)).await? {
                let request = &Arc::new(clause.create_count_request());
                let count = RootSearch { request, time_range: TimeRange::ALL, ..*self };
                let (response, _) =
                    count.search_and_fetch(snapshot, view_failures.clone(), may_restart).await?;
                check_completeness(&response)?;
                clause.check_counts(&response.result)?;
            }
        }
        let search = RootSearch { request, time_range: compute_time_range(request, self.indexes), ..*self };
        search.search_and_fetch(snapshot, view_failures, may_restart).await
    }

    /// Runs the remaining passes of `inspection`. Returns the result that replaces the first, if there is one.
    pub(super) async fn finish_inspection(
        &self,
        mut inspection: FieldInspection<'_>,
        placement: &Placement<'_>,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<Option<SearchResult>> {
        while let Some(request) =
            inspection.create_pass_request().filter(|_| !outcome.timed_out).map(Arc::new)
        {
            let result = self.run_pass(placement, &request, slot, outcome, needs_restart).await?;
            inspection.apply_result(&request, result);
        }
        match inspection.create_final_request().filter(|_| !outcome.timed_out).map(Arc::new) {
            Some(request) => {
                self.run_search_passes(placement, &request, slot, outcome, needs_restart).await.map(Some)
            }
            None => Ok(None),
        }
    }
}
