//! Runs a write's pipelines, and passes it to the router. See `journal/pipeline-consistency.md`.
//!
//! A write that names no pipeline goes straight to the router, which returns its items unsent if an index has one.
//!
//! Invariants: an item is logged only if it has passed the pipelines that its index has then. A pipeline always starts
//! from the item as it was sent. An `_index` or `_id` that a pipeline sets is authorized like one that a client sends.

use std::sync::Arc;

use dunlin_catalog::AutoCreate;
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Error, ErrorKind, HashMap, MemoryReservation, Result, UsageCounters, format_error};
use dunlin_pipeline::{PipelineRunner, PipelineSet};
use dunlin_protocol::IndexMetadata;
use dunlin_router::{BulkOutcome, BulkWrite, TargetName, WriteItem};

use super::pipeline_step::{PipelineStep, StagedItem, StepRunner};
use super::plan::{MAX_TARGET_COUNT, create_target, is_append};
use crate::security::Privileges;
use crate::transport::Request;

/// The items are processed again when the pipeline settings of an index change during the write.
const MAX_ROUND_COUNT: usize = 4;
/// A job ends with the item that reaches this count, after about 10 ms, so that other tenants' jobs can run.
const STEPS_PER_JOB: usize = 8 << 20;
/// A request may take this many steps, and `REQUEST_STEPS_PER_BYTE` for each byte of its documents.
const BASE_REQUEST_STEP_COUNT: usize = 512 << 20;
const REQUEST_STEPS_PER_BYTE: usize = 1_024;
/// This many steps count as one byte toward a key's write rate.
const STEPS_PER_CHARGED_BYTE: usize = 16;

/// An authorized write, and the pipelines of its items.
pub(super) struct PipelinedWrite {
    pub write: Arc<BulkWrite>,
    /// By item. Those past its end have `PipelineStep::Default`.
    pub steps: Vec<PipelineStep>,
    /// Covers the sources that pipelines have produced.
    pub memory: Vec<MemoryReservation>,
}

/// Replaces the results of `item_indexes` in `outcome` by those of `addition`.
pub(super) fn merge_outcome(outcome: &mut BulkOutcome, item_indexes: &[usize], addition: BulkOutcome) {
    for (&item_index, mut result) in item_indexes.iter().zip(addition.items) {
        if let Ok(document) = &mut result {
            document.index += outcome.indexes.len();
        }
        outcome.items[item_index] = result;
    }
    outcome.indexes.extend(addition.indexes);
}

async fn route_write(request: &Request<'_>, write: Arc<BulkWrite>) -> Result<BulkOutcome> {
    let outcome = request.api.get_clients()?.router.write_documents(write).await?;
    request.session.record_write(&outcome.session);
    Ok(outcome)
}

impl PipelinedWrite {
    pub fn new(write: BulkWrite, steps: Vec<PipelineStep>) -> Self {
        Self { write: Arc::new(write), steps, memory: Vec::new() }
    }

    pub fn get_step(&self, item_index: usize) -> PipelineStep {
        self.steps.get(item_index).cloned().unwrap_or_default()
    }

    /// `targets` start with the present ones. Each of `items` has its index in the write.
    pub fn replace_items(
        &mut self,
        targets: Vec<TargetName>,
        items: impl IntoIterator<Item = (usize, WriteItem, PipelineStep)>,
    ) {
        let write = Arc::make_mut(&mut self.write);
        write.targets = targets;
        self.steps.resize(write.items.len(), PipelineStep::Default);
        for (item_index, item, step) in items {
            (write.items[item_index], self.steps[item_index]) = (item, step);
        }
    }

    /// As `Router::write_documents`. On success, `self` holds the items as their pipelines have left them.
    pub async fn write_documents(&mut self, request: &Request<'_>) -> Result<BulkOutcome> {
        let mut outcome = match self.steps.iter().any(|step| matches!(step, PipelineStep::Named(_))) {
            true => BulkOutcome::create_unprocessed(self.write.items.len()),
            false => route_write(request, self.write.clone()).await?,
        };
        if outcome.list_unprocessed_items().is_empty() {
            return Ok(outcome);
        }
        match Box::pin(self.process_and_route(request, &mut outcome)).await {
            Ok(()) => Ok(outcome),
            Err(error) if outcome.items.iter().any(Result::is_ok) => {
                Err(format_error!(OutcomeUnknown, "some items may have been written: {error}"))
            }
            Err(error) if error.kind == ErrorKind::Unavailable => {
                Err(Error { kind: ErrorKind::Overloaded, ..error })
            }
            Err(error) => Err(error),
        }
    }

    async fn process_and_route(&mut self, request: &Request<'_>, outcome: &mut BulkOutcome) -> Result<()> {
        let (mut targets, mut processed_items) = (self.write.targets.clone(), Vec::new());
        for _ in 0..MAX_ROUND_COUNT {
            let item_indexes = outcome.list_unprocessed_items();
            let stage_item =
                |&index: &usize| StagedItem::new(self.write.items[index].clone(), self.get_step(index));
            let round = Round {
                items: item_indexes.iter().map(stage_item).collect(),
                indexes: vec![None; targets.len()],
                targets,
                ..Round::default()
            };
            // One reservation covers all rounds, so that their total is bounded.
            let memory = self.memory.pop().map_or_else(|| request.reserve_memory(0), Ok)?;
            let round = round.run_pipelines(request, &memory).await?;
            self.memory.push(memory);
            let (mut routed_indexes, mut items) = (Vec::new(), Vec::with_capacity(round.items.len()));
            for (item_index, StagedItem { item, step, error, .. }) in
                item_indexes.into_iter().zip(round.items)
            {
                match error {
                    Some(error) => outcome.items[item_index] = Err(error),
                    None => {
                        routed_indexes.push(item_index);
                        items.push(item.clone());
                    }
                }
                processed_items.push((item_index, item, step));
            }
            targets = round.targets;
            if !items.is_empty() {
                let hash_pipelines =
                    |index: &Resolution| Some(index.as_ref()?.as_ref().ok()?.mapping.hash_pipelines());
                let applied_pipelines =
                    round.indexes.iter().map(|index| hash_pipelines(index).unwrap_or(0)).collect();
                let write =
                    BulkWrite { applied_pipelines, ..self.write.copy_options(targets.clone(), items) };
                merge_outcome(outcome, &routed_indexes, route_write(request, Arc::new(write)).await?);
            }
            if outcome.list_unprocessed_items().is_empty() {
                self.replace_items(targets, processed_items);
                return Ok(());
            }
        }
        Err(format_error!(
            Unavailable,
            "the pipelines of an index changed {MAX_ROUND_COUNT} times during the write"
        ))
    }
}

/// `None` for a target that was not resolved yet.
type Resolution = Option<Result<Arc<IndexMetadata>>>;

/// Takes some items of a write through all their pipelines.
#[derive(Default)]
struct Round {
    items: Vec<StagedItem>,
    targets: Vec<TargetName>,
    /// By target.
    indexes: Vec<Resolution>,
    /// By the name that a pipeline has set.
    new_targets: HashMap<String, Result<usize>>,
}

impl Round {
    async fn run_pipelines(mut self, request: &Request<'_>, memory: &MemoryReservation) -> Result<Self> {
        let (pipelines, ()) = futures::try_join!(request.fetch_pipelines(), self.resolve_targets(request))
            .map_err(mark_as_unwritten)?;
        if let Some(PipelineStep::Named(name)) =
            request.find_parameter("pipeline").map(PipelineStep::from_name)
            && !pipelines.has_pipeline(&name)
            && !request.write_policy.repairs_invalid_lines
        {
            return Err(PipelineSet::create_missing_error(&name));
        }
        let step_limit = BASE_REQUEST_STEP_COUNT + REQUEST_STEPS_PER_BYTE * count_source_bytes(&self.items);
        let mut total_step_count = 0;
        while self.items.iter().any(StagedItem::is_pending) {
            let mut first_item = 0;
            while first_item < self.items.len() {
                let (item_count, step_count);
                (self, item_count, step_count) = self.run_job(request, pipelines.clone(), first_item).await?;
                // The batches hold a compressed copy.
                let byte_count = count_source_bytes(&self.items[first_item..][..item_count]) * 3 / 2
                    + item_count * 3 * size_of::<StagedItem>();
                memory.grow_for_write(byte_count)?;
                (first_item, total_step_count) = (first_item + item_count, total_step_count + step_count);
                if total_step_count > step_limit {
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

    /// Advances items from `first_item` on, and charges the work to the API key. Returns how many, and their steps.
    async fn run_job(
        mut self,
        request: &Request<'_>,
        pipelines: Arc<PipelineSet>,
        first_item: usize,
    ) -> Result<(Self, usize, usize)> {
        let (environment, key_id) = (request.api.environment.clone(), request.principal.key_id.clone());
        let repairs_invalid_lines = request.write_policy.repairs_invalid_lines;
        let job = move || {
            let (runner, start_time) = (
                PipelineRunner::new(&pipelines, environment.get_wall_time()),
                environment.get_monotonic_time(),
            );
            let (mut step_runner, mut item_count) =
                (StepRunner { pipelines: &pipelines, runner, output: Vec::new(), repairs_invalid_lines }, 0);
            while step_runner.runner.get_step_count() < STEPS_PER_JOB
                && let Some(staged) = self.items.get_mut(first_item + item_count)
            {
                let index = self.indexes[staged.item.target].as_ref().and_then(|index| index.as_ref().ok());
                let name = &self.targets[staged.item.target].name;
                step_runner.advance_item(staged, name, index.map(|index| index.mapping.get_pipelines()))?;
                item_count += 1;
            }
            let counters = UsageCounters {
                search_cpu_nanos: (environment.get_monotonic_time() - start_time).as_nanos(),
                ..UsageCounters::default()
            };
            environment.record_usage(|usage| usage.add_to_key(key_id.as_deref(), counters));
            Ok((self, item_count, step_runner.runner.get_step_count()))
        };
        let result = request.run_read_job(usize::MAX, job).await;
        result.inspect(|(.., step_count)| {
            request.charge_write_bytes((step_count / STEPS_PER_CHARGED_BYTE) as u64)
        })
    }

    /// No shard sees an item that a pipeline drops or refuses, so the settings come from a confirmed read.
    async fn resolve_targets(&mut self, request: &Request<'_>) -> Result<()> {
        let mut creations = vec![None; self.targets.len()];
        for StagedItem { item, step, .. } in self.items.iter().filter(|staged| staged.error.is_none()) {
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
        if !names.is_empty() {
            let catalog = request.get_catalog_with_quota()?;
            let results = request
                .api
                .environment
                .run_with_timeout(WRITE_TIMEOUT, Box::pin(catalog.resolve_write_targets(&names)))
                .await;
            let results = results.ok_or_else(|| format_error!(Unavailable, "the catalog did not answer"))?;
            for ((target, may_create), result) in lookups.into_iter().zip(results) {
                match result {
                    Err(error) if error.kind.is_transient() => return Err(error),
                    Err(_) if !may_create => {}
                    result => self.indexes[target] = Some(result.map(|target| target.metadata)),
                }
            }
        }
        for staged in self.items.iter_mut().filter(|staged| !matches!(staged.step, PipelineStep::Named(_))) {
            if let Some(Err(error)) = &self.indexes[staged.item.target] {
                staged.error.get_or_insert_with(|| error.clone());
            }
        }
        Ok(())
    }

    fn authorize_changes(&mut self, request: &Request) {
        let Self { items, targets, indexes, new_targets } = self;
        for staged in items
            .iter_mut()
            .filter(|staged| staged.error.is_none() && (staged.new_target.is_some() || staged.has_new_id))
        {
            let add_target = |name: &String| {
                let target = create_target(name, AutoCreate::Index, request.get_wall_time())?;
                request.principal.check_privileges(&target.name, Privileges::CREATE_DOC)?;
                if targets.len() >= MAX_TARGET_COUNT {
                    return Err(format_error!(
                        LimitExceeded,
                        "the request exceeds the limit of {MAX_TARGET_COUNT} indexes"
                    ));
                }
                targets.push(target);
                indexes.push(None);
                Ok(targets.len() - 1)
            };
            let target = staged.new_target.take().map_or(Ok(staged.item.target), |name| {
                new_targets.entry(name).or_insert_with_key(add_target).clone()
            });
            let result = target.and_then(|target| {
                staged.item.target = target;
                if is_append(&staged.item) {
                    Ok(())
                } else {
                    request.principal.check_privileges(&targets[target].name, Privileges::WRITE)
                }
            });
            staged.has_new_id = false;
            if let Err(error) = result {
                (staged.step, staged.error) = (PipelineStep::Stopped, Some(error));
            }
        }
    }
}

fn count_source_bytes(items: &[StagedItem]) -> usize {
    items.iter().map(|staged| staged.item.count_bytes()).sum()
}

/// For the error of a catalog read, which may call its own outcome unknown.
fn mark_as_unwritten(error: Error) -> Error {
    if error.kind.is_transient() { Error { kind: ErrorKind::Unavailable, ..error } } else { error }
}
