//! Resolves the targets of staged items, and runs their pipelines.
//!
//! Invariants: a target is resolved once, until all items restart, so its items have passed the pipelines of that one
//! entry. An `_index` or `_id` that a pipeline or a repair sets is authorized like one that a client sends.

use std::sync::Arc;

use dunlin_catalog::AutoCreate;
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_TIMEOUT};
use dunlin_core::{
    Error, ErrorKind, HashMap, MemoryReservation, Result, Timestamp, UsageCounters, format_error,
};
use dunlin_pipeline::{PipelineRunner, PipelineSet};
use dunlin_protocol::IndexMetadata;
use dunlin_router::{GetItem, TargetName, WriteItem};

use super::invalid_lines::MAX_NAME_BYTES;
use super::outcomes::Cause;
use super::pipeline_step::StepRunner;
use super::predicted_documents::{DocumentWrites, PredictedDocuments};
use super::staged_item::{PipelineStep, StagedItem, is_append};
use super::write_index::AppliedPins;
use crate::index_names::evaluate_name;
use crate::security::Privileges;
use crate::transport::Request;

pub(super) const MAX_TARGET_COUNT: usize = 100_000;
/// A job ends with the item that reaches this count, after about 10 ms, so that other tenants' jobs can run.
const STEPS_PER_JOB: usize = 8 << 20;
/// A request may take this many steps, and `REQUEST_STEPS_PER_BYTE` for each byte of its documents.
const BASE_REQUEST_STEP_COUNT: usize = 512 << 20;
const REQUEST_STEPS_PER_BYTE: usize = 1_024;
/// This many steps count as one byte toward a key's write rate.
const STEPS_PER_CHARGED_BYTE: usize = 16;
/// A staged item, the item of the router's write, and its outcome.
const STAGED_ITEM_BYTES: usize = 2 * size_of::<StagedItem>();
/// The error of an item, and the record of its repair.
const FAILURE_BYTES: usize = 384;

pub(super) fn create_target(name: &str, auto_create: AutoCreate, now: Timestamp) -> Result<TargetName> {
    if name.len() > MAX_NAME_BYTES {
        return Err(format_error!(
            InvalidIndexName,
            "the index name exceeds the limit of {MAX_INDEX_NAME_BYTES} bytes"
        ));
    }
    Ok(TargetName { name: evaluate_name(name, now)?.into_owned(), auto_create })
}

/// Covers the staged items, and the documents that pipelines and repairs produce.
pub(super) struct StagingMemory {
    document_bytes: usize,
    /// For results as large as the items that were sent. A node of any size admits it, before any work is done.
    _initial: MemoryReservation,
    growth: MemoryReservation,
}

impl StagingMemory {
    pub fn new<'a>(request: &Request, items: impl Iterator<Item = &'a WriteItem>) -> Result<Self> {
        let (item_count, document_bytes) = items
            .fold((0, 0), |(item_count, byte_count), item| (item_count + 1, byte_count + item.count_bytes()));
        let (budget, tenant) = (request.api.environment.get_memory_budget(), request.get_tenant());
        let growth = budget.create_reservation(tenant);
        // No limit of a request bounds this part to what a small node has.
        growth.grow_for_write(item_count * STAGED_ITEM_BYTES)?;
        Ok(Self { document_bytes, _initial: budget.reserve_for_write(tenant, document_bytes)?, growth })
    }

    pub fn get_document_bytes(&self) -> usize {
        self.document_bytes
    }

    pub fn cover_documents(&mut self, byte_count: usize) -> Result<()> {
        if byte_count > self.document_bytes {
            // The batches hold a compressed copy.
            self.growth.grow_for_write((byte_count - self.document_bytes) * 3 / 2)?;
            self.document_bytes = byte_count;
        }
        Ok(())
    }
}

/// `None` for a target that was not resolved yet.
type Resolution = Option<Result<Arc<IndexMetadata>>>;

pub(super) struct Staging {
    pub items: Vec<StagedItem>,
    /// Starts with those of the request's write.
    pub targets: Vec<TargetName>,
    /// By target.
    indexes: Vec<Resolution>,
    /// By the name that a pipeline or a repair has set.
    new_targets: HashMap<TargetName, Result<usize>>,
    pins: AppliedPins,
    /// For the next run of the pipelines.
    pub predicted_documents: PredictedDocuments,
}

/// The index of each of `names`, from a confirmed read. A transient error for one fails all.
async fn fetch_indexes(
    request: &Request<'_>,
    names: &[(&str, AutoCreate)],
) -> Result<Vec<Result<Arc<IndexMetadata>>>> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let catalog = request.get_catalog_with_quota()?;
    let resolution = Box::pin(catalog.resolve_write_targets(names));
    let results = request.api.environment.run_with_timeout(WRITE_TIMEOUT, resolution).await;
    let results = results.ok_or_else(|| format_error!(Unavailable, "the catalog did not answer"))?;
    let check_result = |result: Result<_>| match result {
        Err(error) if error.kind.is_transient() => Err(error),
        result => Ok(result),
    };
    results.into_iter().map(|result| check_result(result.map(|target| target.metadata))).collect()
}

impl Staging {
    pub fn new(targets: Vec<TargetName>, item_count: usize, pins: AppliedPins) -> Self {
        let (items, indexes) = (Vec::with_capacity(item_count), vec![None; targets.len()]);
        Self {
            items,
            targets,
            indexes,
            new_targets: HashMap::default(),
            pins,
            predicted_documents: Default::default(),
        }
    }

    /// Replaces each item that is not refused by `stage_item` of its index.
    pub fn restart_items(&mut self, stage_item: impl Fn(usize) -> StagedItem) {
        self.items.sort_by_key(|staged| staged.item_index);
        self.items.dedup_by_key(|staged| staged.item_index);
        for staged in self.items.iter_mut().filter(|staged| staged.refusal.is_none()) {
            *staged = stage_item(staged.item_index);
        }
        self.indexes.fill(None);
    }

    /// For `BulkWrite::applied_pipelines`.
    pub fn list_applied_pipelines(&self) -> Vec<u64> {
        let hash_pipelines =
            |index: &Resolution| Some(index.as_ref()?.as_ref().ok()?.mapping.hash_pipelines());
        self.indexes.iter().map(|index| hash_pipelines(index).unwrap_or(0)).collect()
    }

    /// The get and the writes of each document that has an incomplete update.
    pub async fn list_incomplete_updates(
        &mut self,
        request: &Request<'_>,
    ) -> Result<(Vec<GetItem>, Vec<DocumentWrites>)> {
        if !self.items.iter().any(StagedItem::is_incomplete_update) {
            return Ok(Default::default());
        }
        // No pipeline resolves the target of a delete, which may be another name of an update's index.
        let mut unresolved_targets = Vec::new();
        for StagedItem { item, refusal, .. } in &self.items {
            if refusal.is_none() && item.id.is_some() && self.indexes[item.target].is_none() {
                unresolved_targets.push(item.target);
            }
        }
        unresolved_targets.sort_unstable();
        unresolved_targets.dedup();
        let names = Vec::from_iter(
            unresolved_targets.iter().map(|&target| (self.targets[target].name.as_str(), AutoCreate::Never)),
        );
        let results = fetch_indexes(request, &names).await.map_err(mark_as_unwritten)?;
        let other_indexes = &HashMap::from_iter(unresolved_targets.into_iter().zip(results));
        let (items, indexes) = (&self.items, &self.indexes);
        let list_items = |is_listed: fn(&StagedItem) -> bool| {
            let items = items.iter().enumerate().filter(move |(_, staged)| is_listed(staged));
            items.filter_map(move |(position, StagedItem { item, .. })| {
                let index = indexes[item.target].as_ref().or_else(|| other_indexes.get(&item.target))?;
                Some((position, index.as_ref().ok()?, item.id.as_ref()?))
            })
        };
        let (mut gets, mut documents, mut document_indexes) = (Vec::new(), Vec::new(), HashMap::default());
        for (position, index, id) in list_items(StagedItem::is_incomplete_update) {
            let document_index = *document_indexes.entry((index.uuid, id)).or_insert_with(|| {
                gets.push(GetItem { target: index.name.clone(), id: id.clone() });
                documents.push(DocumentWrites {
                    index: index.clone(),
                    positions: Vec::new(),
                    last_update_position: 0,
                });
                documents.len() - 1
            });
            documents[document_index].last_update_position = position;
        }
        for (position, index, id) in
            list_items(|staged| staged.refusal.is_none() || staged.is_incomplete_update())
        {
            if let Some(&document_index) = document_indexes.get(&(index.uuid, id)) {
                documents[document_index].positions.push(position);
            }
        }
        Ok((gets, documents))
    }

    /// The route pin that the sender must have before the items are sent.
    pub fn create_missing_route_pin(&mut self, request: &Request) -> Result<Option<String>> {
        let Some(routes) = &mut self.pins.routes else { return Ok(None) };
        let targets = self.new_targets.values().flatten();
        let targets = targets.filter_map(|&target| {
            Some((&self.targets[target], &**self.indexes[target].as_ref()?.as_ref().ok()?))
        });
        routes.extend_pin(request, targets)
    }

    /// Leaves no item pending.
    pub async fn run_pipelines(mut self, request: &Request<'_>, memory: &mut StagingMemory) -> Result<Self> {
        if !self.items.iter().any(StagedItem::is_pending) {
            return Ok(self);
        }
        self.authorize_changes(request);
        let (pipelines, ()) = futures::try_join!(request.fetch_pipelines(), self.resolve_targets(request))
            .map_err(mark_as_unwritten)?;
        let refuses_partial_writes = request.write_policy.refuses_partial_writes;
        if let Some(PipelineStep::Named(name)) =
            request.find_parameter("pipeline").map(PipelineStep::from_name)
            && !pipelines.has_pipeline(&name)
            && !refuses_partial_writes
        {
            return Err(PipelineSet::create_missing_error(&name));
        }
        let mut document_bytes: usize = self.items.iter().map(|staged| staged.item.count_bytes()).sum();
        let (step_limit, mut step_count) =
            (BASE_REQUEST_STEP_COUNT + REQUEST_STEPS_PER_BYTE * document_bytes, 0);
        while self.items.iter().any(StagedItem::is_pending) {
            let mut first_item = 0;
            while first_item < self.items.len() {
                let job;
                (self, job) = self.run_job(request, pipelines.clone(), first_item).await?;
                (first_item, step_count) = (first_item + job.item_count, step_count + job.step_count);
                document_bytes = document_bytes.saturating_add_signed(job.added_bytes);
                memory.cover_documents(document_bytes)?;
                memory.growth.grow_for_write(job.failure_count * FAILURE_BYTES)?;
                // Such a sender cannot split its batch, so only the time limits it.
                if step_count > step_limit
                    && !(refuses_partial_writes && request.start_time.elapsed() < MAX_WRITE_DURATION)
                {
                    return Err(format_error!(
                        BodyTooLarge,
                        "the pipelines exceed the limit of {step_limit} steps for this request; send fewer documents at once"
                    ));
                }
            }
            self.authorize_changes(request);
            self.resolve_targets(request).await.map_err(mark_as_unwritten)?;
        }
        Ok(self)
    }

    /// Advances items from `first_item` on, and charges the work to the API key.
    async fn run_job(
        mut self,
        request: &Request<'_>,
        pipelines: Arc<PipelineSet>,
        first_item: usize,
    ) -> Result<(Self, JobCounts)> {
        let (environment, key_id) = (request.api.environment.clone(), request.principal.key_id.clone());
        let tenant = request.get_tenant();
        let job = move || {
            let (start_time, now) = (environment.get_monotonic_time(), environment.get_wall_time());
            let mut step_runner = StepRunner {
                pipelines: &pipelines,
                runner: PipelineRunner::new(&pipelines, now),
                pinned_times: self.pins.routes.as_ref().map(|routes| [routes.time, now]),
                output: Vec::new(),
                budget: environment.get_memory_budget(),
                tenant,
            };
            let mut counts = JobCounts::default();
            while counts.step_count < STEPS_PER_JOB
                && let Some(staged) = self.items.get_mut(first_item + counts.item_count)
            {
                let index = self.indexes[staged.item.target].as_ref().and_then(|index| index.as_ref().ok());
                let name = self
                    .pins
                    .alias_names
                    .get(&staged.item.target)
                    .unwrap_or(&self.targets[staged.item.target].name);
                let (byte_count, has_failed) = (staged.item.count_bytes(), staged.has_failed());
                let position = first_item + counts.item_count;
                self.predicted_documents.prepare_update(position, staged);
                step_runner.advance_item(staged, name, index.map(|index| index.mapping.get_pipelines()))?;
                self.predicted_documents.apply_item(position, staged, &mut step_runner.runner);
                counts.failure_count += usize::from(staged.has_failed() && !has_failed);
                counts.added_bytes += staged.item.count_bytes() as isize - byte_count as isize;
                (counts.item_count, counts.step_count) =
                    (counts.item_count + 1, step_runner.runner.get_step_count());
            }
            let counters = UsageCounters {
                search_cpu_nanos: (environment.get_monotonic_time() - start_time).as_nanos(),
                ..UsageCounters::default()
            };
            environment.record_usage(|usage| usage.add_to_key(key_id.as_deref(), counters));
            Ok((self, counts))
        };
        let result = request.run_sized_job(usize::MAX, job).await;
        result.inspect(|(_, counts)| {
            request.charge_write_bytes((counts.step_count / STEPS_PER_CHARGED_BYTE) as u64)
        })
    }

    /// No shard sees an item that a pipeline drops or refuses, so the settings come from a confirmed read.
    async fn resolve_targets(&mut self, request: &Request<'_>) -> Result<()> {
        let needs_target = |staged: &StagedItem| staged.is_pending() && staged.new_target.is_none();
        let mut creations = vec![None; self.targets.len()];
        for StagedItem { item, step, .. } in self.items.iter().filter(|staged| needs_target(staged)) {
            match step {
                _ if self.indexes[item.target].is_some() => {}
                // The pipeline may choose another index.
                PipelineStep::Named(_) => drop(creations[item.target].get_or_insert(false)),
                _ => creations[item.target] = Some(true),
            }
        }
        let lookups = Vec::from_iter(
            creations.into_iter().enumerate().filter_map(|(target, may_create)| Some((target, may_create?))),
        );
        let names = Vec::from_iter(lookups.iter().map(|&(target, may_create)| {
            let TargetName { ref name, auto_create } = self.targets[target];
            (name.as_str(), if may_create { auto_create } else { AutoCreate::Never })
        }));
        let results = fetch_indexes(request, &names).await?;
        for ((target, may_create), result) in lookups.into_iter().zip(results) {
            if may_create || result.is_ok() {
                self.indexes[target] = Some(result);
            }
        }
        for staged in self.items.iter_mut().filter(|staged| needs_target(staged)) {
            match &self.indexes[staged.item.target] {
                _ if matches!(staged.step, PipelineStep::Named(_)) => {}
                Some(Err(error)) if error.kind == ErrorKind::InvalidIndexName => {
                    staged.repair_target(&self.targets[staged.item.target].name, error)
                }
                Some(Err(error)) => staged.refuse_item(Cause::Blocked, error.clone()),
                _ => {}
            }
        }
        Ok(())
    }

    fn authorize_changes(&mut self, request: &Request) {
        let Self { items, targets, indexes, new_targets, pins, .. } = self;
        let now = pins.routes.as_ref().map_or_else(|| request.get_wall_time(), |routes| routes.time);
        for staged in items.iter_mut().filter(|staged| staged.refusal.is_none()) {
            let has_new_id = std::mem::take(&mut staged.has_new_id);
            if !has_new_id && staged.new_target.is_none() {
                continue;
            }
            if staged.is_repairable {
                staged.repair_id();
            }
            while let Some(name) = staged.new_target.take() {
                let auto_create = match targets[staged.item.target].auto_create {
                    required @ (AutoCreate::RequireAlias | AutoCreate::DataStream) => required,
                    _ => AutoCreate::Index,
                };
                let add_target = |TargetName { name, .. }: &TargetName| {
                    let mut target = create_target(name, auto_create, now)?;
                    request.principal.check_privileges(&target.name, Privileges::CREATE_DOC)?;
                    if targets.len() >= MAX_TARGET_COUNT {
                        return Err(format_error!(
                            LimitExceeded,
                            "the request exceeds the limit of {MAX_TARGET_COUNT} indexes"
                        ));
                    }
                    if let Some(pinned_target) =
                        pins.routes.as_ref().and_then(|routes| routes.targets.get(&target.name))
                    {
                        pins.alias_names.insert(
                            targets.len(),
                            std::mem::replace(&mut target, pinned_target.clone()).name,
                        );
                    }
                    targets.push(target);
                    indexes.push(None);
                    Ok(targets.len() - 1)
                };
                let key = TargetName { name: name.clone(), auto_create };
                match new_targets.entry(key).or_insert_with_key(add_target) {
                    Ok(target) => staged.item.target = *target,
                    Err(error) => staged.repair_target(&name, error),
                }
            }
            if staged.refusal.is_none()
                && !is_append(&staged.item)
                && let Err(error) =
                    request.principal.check_privileges(&targets[staged.item.target].name, Privileges::WRITE)
            {
                staged.refuse_item(Cause::Blocked, error);
            }
        }
    }
}

#[derive(Default)]
struct JobCounts {
    item_count: usize,
    step_count: usize,
    added_bytes: isize,
    failure_count: usize,
}

/// For the error of a read, which may call its own outcome unknown.
pub(super) fn mark_as_unwritten(error: Error) -> Error {
    if error.kind.is_transient() { Error { kind: ErrorKind::Unavailable, ..error } } else { error }
}
