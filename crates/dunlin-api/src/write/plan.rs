//! Collects the actions of one request, authorizes their targets and runs them.
//!
//! Invariant: a target that a client names is written only after `WritePlan::execute` has authorized it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::AutoCreate;
use dunlin_core::limits::{MAX_BODY_BYTES, WRITE_TIMEOUT};
use dunlin_core::{Error, ErrorKind, MemoryReservation, Result, Timestamp, format_error, hash_tenant};
use dunlin_dsl::SourceFilter;
use dunlin_protocol::{IndexMetadata, StoredDocument, WriteCondition};
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, TargetName, WriteItem, WrittenDocument};

use super::action::{Action, ActionKind};
use super::invalid_lines::{MAX_NAME_BYTES, is_repairable, is_valid_name, repair_id, repair_name};
use super::outcomes::{LineFailures, create_blocked_error, is_failure};
use super::processing::{PipelinedWrite, ProcessedWrite};
use super::staged_item::{PipelineStep, is_append};
use super::staging::{MAX_TARGET_COUNT, create_target};
use super::text::{decode_text, measure_decoded_length};
use super::updated_sources::{SourceRequest, fetch_updated_sources};
use super::write_index::{AppliedPins, PIN_PARAMETER, apply_pins};
use crate::security::Privileges;
use crate::transport::Request;
use crate::transport::response::create_validation_error;
use crate::transport::server::MAX_INLINE_BYTES;

/// The memory of an action, its outcome and its part of the response, however short its lines are.
const ACTION_BYTES: usize = 512;
const MAX_ACTION_COUNT: usize = 1_000_000;
const MAX_INLINE_ACTION_COUNT: usize = 32_768;
/// A parsed pattern takes ten times the bytes of its JSON.
const MAX_SOURCE_PATTERN_COUNT: usize = 4_000_000;
const ID_WINDOW_HEADER: &str = "x-dunlin-id-window";
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct WritePlan {
    now: Timestamp,
    /// Of the documents that are no slices of the request body.
    pub(super) converted_bytes: usize,
    /// See `split_route_pin`.
    pub(super) route_pin: Option<String>,
    /// The ascending indexes of the items of `write` that have both an id and a routing value.
    routed_items: Vec<usize>,
    write: BulkWrite,
    /// One per action. One that is not refused stands for the next item of `write`.
    actions: Vec<PlannedAction>,
    /// By name as sent, in one map for each `AutoCreate` that an action can have.
    target_positions: [foldhash::HashMap<String, usize>; 4],
    last_source_filter: Option<Arc<SourceFilter>>,
    source_pattern_count: usize,
    /// By action. Those past its end have `PipelineStep::Default`.
    pipeline_steps: Vec<PipelineStep>,
}

struct PlannedAction {
    kind: ActionKind,
    /// Its index name was invalid, and has been repaired.
    is_renamed: bool,
    refusal: Option<Box<Refusal>>,
    source_filter: Option<Arc<SourceFilter>>,
}

struct Refusal {
    index: Option<String>,
    id: Option<String>,
    error: Error,
}

pub(super) struct CompletedWrite {
    actions: Vec<PlannedAction>,
    write: Arc<BulkWrite>,
    outcome: BulkOutcome,
    /// Of the first action that is `Cause::Blocked`.
    blocking_error: Option<Error>,
    /// See `ProcessedWrite::route_pin`.
    pub route_pin: Option<String>,
    /// One for each successful action that has a source filter.
    updated_documents: Vec<Result<StoredDocument>>,
    source_memory: MemoryReservation,
    _memory: MemoryReservation,
}

pub(super) struct WrittenItem<'a> {
    pub index: &'a IndexMetadata,
    pub document: &'a WrittenDocument,
    /// The filtered document after an update, if it was asked for.
    pub source: Option<&'a Result<StoredDocument>>,
}

pub(super) struct FailedItem<'a> {
    pub index: Option<&'a str>,
    pub id: Option<&'a str>,
    pub error: &'a Error,
}

impl WritePlan {
    pub fn new(now: Timestamp) -> Self {
        Self { now, ..Self::default() }
    }

    pub fn get_action_count(&self) -> usize {
        self.actions.len()
    }

    pub(super) fn get_targets(&self) -> &[TargetName] {
        &self.write.targets
    }

    pub fn list_sources(&self) -> impl Iterator<Item = Bytes> {
        self.write.items.iter().map(|item| item.source.clone())
    }

    /// Fails only if the whole request is too large.
    pub fn add_action(&mut self, mut action: Action, body: Bytes) -> Result<()> {
        if self.actions.len() >= MAX_ACTION_COUNT || self.write.targets.len() >= MAX_TARGET_COUNT {
            return Err(format_error!(
                BodyTooLarge,
                "the request exceeds the limit of {MAX_ACTION_COUNT} actions or {MAX_TARGET_COUNT} indexes"
            ));
        }
        // A file that an editor saved with a byte order mark can be a whole body or part of a bulk.
        let body = body.strip_prefix("\u{feff}".as_bytes()).map(|rest| body.slice_ref(rest)).unwrap_or(body);
        action.is_repairable &= matches!(
            (action.kind, action.condition),
            (ActionKind::Index | ActionKind::Create, WriteCondition::None)
        );
        let name = action.index.as_deref().unwrap_or_default();
        let is_renamed = action.is_repairable && !is_valid_name(name, self.now);
        if is_renamed {
            action.index = Some(repair_name(name).into());
        }
        let refusal = self.add_item(&mut action, body, is_renamed).err();
        let refusal = refusal.map(|error| {
            let index = action.index.map(|name| format!("{name:.MAX_NAME_BYTES$}"));
            Box::new(Refusal { index, id: action.id, error })
        });
        let source_filter =
            action.source_filter.filter(|filter| action.kind == ActionKind::Update && filter.is_enabled());
        let source_filter = source_filter.map(|filter| self.share_source_filter(filter)).transpose()?;
        if action.pipeline != PipelineStep::Default {
            self.pipeline_steps.resize(self.actions.len(), PipelineStep::Default);
            self.pipeline_steps.push(action.pipeline);
        }
        self.actions.push(PlannedAction { kind: action.kind, is_renamed, refusal, source_filter });
        Ok(())
    }

    /// Returns the previous filter if `filter` equals it.
    fn share_source_filter(&mut self, filter: Arc<SourceFilter>) -> Result<Arc<SourceFilter>> {
        if let Some(previous) = self.last_source_filter.as_ref().filter(|previous| **previous == filter) {
            return Ok(previous.clone());
        }
        self.source_pattern_count += filter.count_patterns();
        if self.source_pattern_count > MAX_SOURCE_PATTERN_COUNT {
            return Err(format_error!(
                BodyTooLarge,
                "the request exceeds the limit of {MAX_SOURCE_PATTERN_COUNT} [_source] patterns"
            ));
        }
        Ok(self.last_source_filter.insert(filter).clone())
    }

    fn add_item(&mut self, action: &mut Action, body: Bytes, is_renamed: bool) -> Result<()> {
        if let Some(error) = action.error.take() {
            return Err(*error);
        }
        let (item_action, source) = action.read_body(body)?;
        let item_action = if is_renamed { ItemAction::Create } else { item_action };
        let target = self.find_target(action)?;
        let mut item = WriteItem {
            target,
            action: item_action,
            condition: action.condition,
            id: action.id.take(),
            source,
        };
        if action.is_repairable {
            let source = item.source.clone();
            repair_id(&mut item, &source);
        }
        self.routed_items.extend((action.has_routing && item.id.is_some()).then_some(self.write.items.len()));
        self.write.items.push(item);
        Ok(())
    }

    /// Must run before any other item is removed.
    async fn refuse_routed_items(&mut self, request: &Request<'_>) -> Result<()> {
        let BulkWrite { items, targets, .. } = &mut self.write;
        let names =
            self.routed_items.iter().map(|&index| targets[items[index].target].name.clone()).collect();
        let errors = request.list_routing_refusals(names).await?;
        let mut actions = self.actions.iter_mut().filter(|action| action.refusal.is_none()).enumerate();
        items.retain_mut(|item| {
            let (Some((index, action)), name) = (actions.next(), &targets[item.target].name) else {
                return false;
            };
            let error = errors.get(name).filter(|_| self.routed_items.binary_search(&index).is_ok()).cloned();
            action.refusal =
                error.map(|error| Box::new(Refusal { index: Some(name.clone()), id: item.id.take(), error }));
            action.refusal.is_none()
        });
        Ok(())
    }

    fn find_target(&mut self, action: &Action) -> Result<usize> {
        let name = action.index.as_deref().ok_or_else(|| create_validation_error("index is missing"))?;
        let has_external_version = matches!(
            action.condition,
            WriteCondition::ExternalVersion(_) | WriteCondition::ExternalVersionOrEqual(_)
        );
        let [never, index, alias, data_stream] = &mut self.target_positions;
        let (auto_create, positions) = match action {
            // A delete with an external version creates its index, which keeps the version, so that an older one that arrives later is refused.
            Action { kind: ActionKind::Delete, requires_alias, .. }
                if *requires_alias || !has_external_version =>
            {
                (AutoCreate::Never, never)
            }
            Action { requires_alias: true, .. } => (AutoCreate::RequireAlias, alias),
            Action { requires_data_stream: true, .. } => (AutoCreate::DataStream, data_stream),
            _ => (AutoCreate::Index, index),
        };
        if let Some(&position) = positions.get(name) {
            return Ok(position);
        }
        self.write.targets.push(create_target(name, auto_create, self.now)?);
        positions.insert(name.to_owned(), self.write.targets.len() - 1);
        Ok(self.write.targets.len() - 1)
    }

    /// The documents of every protocol enter the write path here.
    pub(super) async fn execute(mut self, request: &Request<'_>) -> Result<CompletedWrite> {
        let environment = &request.api.environment;
        // Freed now, its keys are still in the CPU cache when the next request allocates its own.
        self.target_positions = Default::default();
        if !self.routed_items.is_empty() {
            Box::pin(self.refuse_routed_items(request)).await?;
        }
        self.write.wait_until_visible = request.read_refresh()?;
        let memory = reserve_write_memory(request, self.converted_bytes, self.actions.len())?;
        request.admit_write(request.body.len().max(self.converted_bytes)).await?;
        if !request.principal.is_cluster_admin() {
            environment.run_blocking(self.actions.len() > MAX_INLINE_ACTION_COUNT, || {
                if request.write_policy.repairs_invalid_lines {
                    self.rename_unauthorized_targets(request);
                }
                self.refuse_unauthorized_items(request)
            });
        }
        // Only a conversion refuses a line here for its content.
        let mut refusals =
            self.actions.iter().filter_map(|action| Some((action.kind, &action.refusal.as_ref()?.error)));
        let blocking_error = refusals
            .find(|(kind, error)| {
                matches!(kind, ActionKind::Index | ActionKind::Create)
                    && error.kind != ErrorKind::InvalidDocument
            })
            .map(|(_, error)| error.clone());
        if let Some(error) = blocking_error.as_ref().filter(|_| request.write_policy.refuses_partial_writes) {
            return Err(create_blocked_error(error));
        }
        self.write.stops_at_refusal = request.write_policy.repairs_invalid_lines;
        let pins = match self.route_pin.is_some() || request.find_parameter(PIN_PARAMETER).is_some() {
            true => Box::pin(apply_pins(request, self.route_pin.as_deref(), &mut self.write)).await?,
            false => AppliedPins::default(),
        };
        self.write.key_id.clone_from(&request.principal.key_id);
        self.write.tenant = request.principal.key_id.as_deref().map(hash_tenant);
        self.write.index_quota = request.principal.create_index_quota();
        self.write.min_timeout =
            request.write_policy.get_retry_timeout().saturating_sub(request.start_time.elapsed());
        self.write.accepts_id_window =
            request.head.headers.get(ID_WINDOW_HEADER).is_some_and(|value| value == "true");
        if let Some(url_step) = request.find_parameter("pipeline").map(PipelineStep::from_name) {
            self.pipeline_steps.resize(self.actions.len(), PipelineStep::Default);
            let default_steps = self.pipeline_steps.iter_mut().filter(|step| **step == PipelineStep::Default);
            default_steps.for_each(|step| *step = url_step.clone());
        }
        let steps = self.pipeline_steps.into_iter().zip(&self.actions);
        let steps = steps.filter_map(|(step, action)| action.refusal.is_none().then_some(step));
        let actions = self.actions.iter().filter(|action| action.refusal.is_none());
        let actions = actions.take_while(|_| request.write_policy.repairs_invalid_lines);
        let pipelined = PipelinedWrite {
            write: Arc::new(self.write),
            steps: steps.collect(),
            is_renamed: actions.map(|action| action.is_renamed).collect(),
            pins,
        };
        let write_items = async {
            check_quota(request, &pipelined.write).await?;
            pipelined.write_documents(request).await
        };
        let ProcessedWrite { write, outcome, blocking_error: later_blocking_error, route_pin } = tokio::select! {
            biased;
            result = write_items => result?,
            error = wait_for_key_invalidation(request) => return Err(error.add_context("some items may have been written")),
        };
        let mut completed = CompletedWrite {
            actions: self.actions,
            write,
            outcome,
            blocking_error: blocking_error.or(later_blocking_error),
            route_pin,
            updated_documents: Vec::new(),
            source_memory: environment.get_memory_budget().create_reservation(request.get_tenant()),
            _memory: memory,
        };
        if completed.actions.iter().any(|action| action.source_filter.is_some()) {
            completed.updated_documents = Box::pin(fetch_updated_sources(
                request,
                completed.list_source_requests(),
                &completed.source_memory,
            ))
            .await;
        }
        Ok(completed)
    }

    /// An API key may allow a name only in lowercase.
    fn rename_unauthorized_targets(&mut self, request: &Request) {
        let BulkWrite { items, targets, .. } = &mut self.write;
        let mut replacements = vec![None; targets.len()];
        for (target, replacement) in replacements.iter_mut().enumerate() {
            let TargetName { ref name, auto_create } = targets[target];
            if !request.principal.has_privileges(name, Privileges::CREATE_DOC)
                && let name = repair_name(name)
                && request.principal.has_privileges(&name, Privileges::CREATE_DOC)
            {
                *replacement = Some(targets.len());
                targets.push(TargetName { name, auto_create });
            }
        }
        for (item, action) in
            items.iter_mut().zip(self.actions.iter_mut().filter(|action| action.refusal.is_none()))
        {
            if let Some(target) = replacements[item.target].filter(|_| is_repairable(item)) {
                (item.target, item.action, action.is_renamed) = (target, ItemAction::Create, true);
            }
        }
    }

    fn refuse_unauthorized_items(&mut self, request: &Request) {
        let BulkWrite { items, targets, .. } = &mut self.write;
        // Returns whether stored documents may be changed too.
        let check_target = |TargetName { name, .. }: &TargetName| match request
            .principal
            .has_privileges(name, Privileges::WRITE)
        {
            true => Ok(true),
            false => request.principal.check_privileges(name, Privileges::CREATE_DOC).map(|()| false),
        };
        let target_results: Vec<_> = targets.iter().map(check_target).collect();
        let mut actions = self.actions.iter_mut().filter(|action| action.refusal.is_none());
        items.retain_mut(|item| {
            let (Some(action), name) = (actions.next(), &targets[item.target].name) else { return false };
            let result =
                target_results[item.target].clone().and_then(|can_change| match action.source_filter {
                    _ if !can_change && !is_append(item) => {
                        request.principal.check_privileges(name, Privileges::WRITE)
                    }
                    Some(_) => request.principal.check_privileges(name, Privileges::READ),
                    None => Ok(()),
                });
            action.refusal = result
                .err()
                .map(|error| Box::new(Refusal { index: Some(name.clone()), id: item.id.take(), error }));
            action.refusal.is_none()
        });
    }
}

/// Replaces invalid UTF-8, in action lines too, under a repairing policy. The reservation covers the longer copy.
pub(super) fn repair_body(request: &Request, body: Bytes) -> Result<(Bytes, Option<MemoryReservation>)> {
    if !request.write_policy.repairs_invalid_lines || str::from_utf8(&body).is_ok() {
        return Ok((body, None));
    }
    request.api.environment.run_blocking(body.len() > MAX_INLINE_BYTES, || {
        let byte_count = measure_decoded_length(&body);
        check_total_length(byte_count)?;
        let memory = request
            .api
            .environment
            .get_memory_budget()
            .reserve_for_write(request.get_tenant(), byte_count)?;
        Ok((decode_text(&body).into_owned().into(), Some(memory)))
    })
}

pub(super) fn check_total_length(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_BODY_BYTES {
        return Ok(());
    }
    Err(format_error!(
        BodyTooLarge,
        "the request's documents exceed the limit of {MAX_BODY_BYTES} bytes; send smaller batches"
    ))
}

/// A request with only deletes is exempt from quotas, so that a key can free storage. The router counts what it stores.
async fn check_quota(request: &Request<'_>, write: &BulkWrite) -> Result<()> {
    if let Some((key_id, quota)) = request.principal.key_id.as_deref().zip(request.principal.quota.as_ref())
        && write.items.iter().any(|item| !matches!(item.action, ItemAction::Delete))
    {
        request.api.get_clients()?.usage.check_quota(key_id, quota).await?;
    }
    Ok(())
}

/// Ends a write that outlasts `WRITE_TIMEOUT`. An unreachable catalog does not, since the client's retry would duplicate lines.
async fn wait_for_key_invalidation(request: &Request<'_>) -> Error {
    request.api.environment.sleep(WRITE_TIMEOUT).await;
    loop {
        match Box::pin(request.check_key_validity()).await {
            Err(error) if !error.kind.is_transient() => return error,
            _ => request.api.environment.sleep(KEY_CHECK_INTERVAL).await,
        }
    }
}

pub(super) fn estimate_write_memory(body_bytes: usize, converted_bytes: usize, action_count: usize) -> usize {
    // The batches hold a compressed copy of the documents.
    body_bytes.max(converted_bytes) * 3 / 2
        + converted_bytes
        + action_count.min(MAX_ACTION_COUNT) * ACTION_BYTES
}

pub(super) fn reserve_write_memory(
    request: &Request,
    converted_bytes: usize,
    action_count: usize,
) -> Result<MemoryReservation> {
    let byte_count = estimate_write_memory(request.body.len(), converted_bytes, action_count);
    request.api.environment.get_memory_budget().reserve_for_write(request.get_tenant(), byte_count)
}

impl CompletedWrite {
    fn list_source_requests(&self) -> Vec<SourceRequest> {
        let create_request = |(action, (_, result)): (&PlannedAction, (_, Result<WrittenItem, _>))| {
            let (filter, document) = (action.source_filter.clone()?, result.ok()?.document);
            let index = self.outcome.indexes[document.index].clone()?;
            Some(SourceRequest { id: document.id.encode(index.uuid), index, filter })
        };
        self.actions.iter().zip(self.list_items()).filter_map(create_request).collect()
    }

    pub fn get_action_count(&self) -> usize {
        self.actions.len()
    }

    pub fn has_errors(&self) -> bool {
        self.actions.len() > self.write.items.len()
            || self.outcome.items.iter().any(|result| result.as_ref().is_err_and(is_failure))
    }

    pub fn find_line_failures(&self) -> Option<LineFailures> {
        self.has_errors().then_some(())?;
        let errors = self.list_items().filter_map(|(_, result)| Some(result.err()?.error));
        LineFailures::from_errors(errors, self.actions.len(), self.blocking_error.as_ref())
    }

    /// One per action, in order.
    pub fn list_items(&self) -> impl Iterator<Item = (ActionKind, Result<WrittenItem<'_>, FailedItem<'_>>)> {
        let mut items = self.write.items.iter().zip(&self.outcome.items);
        let mut updated_documents = self.updated_documents.iter();
        self.actions.iter().map_while(move |PlannedAction { kind, refusal, source_filter, .. }| {
            if let Some(Refusal { index, id, error }) = refusal.as_deref() {
                return Some((*kind, Err(FailedItem { index: index.as_deref(), id: id.as_deref(), error })));
            }
            let (item, result) = items.next()?;
            let result = match result {
                Ok(document) => Ok(WrittenItem {
                    index: self.outcome.indexes[document.index].as_ref()?,
                    document,
                    source: source_filter.as_ref().and_then(|_| updated_documents.next()),
                }),
                Err(error) => Err(FailedItem {
                    index: Some(&self.write.targets[item.target].name),
                    id: item.id.as_deref(),
                    error,
                }),
            };
            Some((*kind, result))
        })
    }
}
