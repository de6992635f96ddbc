//! Takes the items of a write through their pipelines and repairs, and passes them to the router.
//! See `journal/pipeline-consistency.md` and `journal/write-outcomes.md`.
//!
//! A write that names no pipeline goes straight to the router. That returns the items unsent if an index has a pipeline,
//! or under a repairing policy if it refuses one. They are then staged, and sent together once each has its final form.
//!
//! Invariants: an item is logged only if it has passed the pipelines that its index has then. A pipeline always starts
//! from the item as it was sent.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::limits::{MAX_DOCUMENT_BYTES, MAX_WRITE_DURATION};
use dunlin_core::{Error, ErrorKind, Result, format_error};
use dunlin_protocol::{GetOptions, IndexMetadata};
use dunlin_router::{BulkOutcome, BulkWrite, GetItem, UNPROCESSED_KIND, WITHHELD_KIND, WriteItem};

use super::outcomes::{Cause, create_blocked_error};
use super::staged_item::{PipelineStep, StagedItem};
use super::staging::{Staging, StagingMemory, mark_as_unwritten};
use super::write_index::AppliedPins;
use crate::transport::Request;

/// The items are processed again when the pipeline settings of an index change during the write.
const MAX_RESTART_COUNT: usize = 4;
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_INLINE_BYTES: usize = 4 << 20;
const MAX_GET_BATCH_SIZE: usize = 4_096;

/// An authorized write, and the pipelines of its items.
pub(super) struct PipelinedWrite {
    pub write: Arc<BulkWrite>,
    /// By item. Those past its end have `PipelineStep::Default`.
    pub steps: Vec<PipelineStep>,
    /// By item, whether its index name has been repaired. Those past its end have not.
    pub is_renamed: Vec<bool>,
    pub pins: AppliedPins,
}

pub(super) struct ProcessedWrite {
    /// A failed item has the target and the id with which it failed.
    pub write: Arc<BulkWrite>,
    pub outcome: BulkOutcome,
    /// Of the first item that is `Cause::Blocked`.
    pub blocking_error: Option<Error>,
    /// Nothing was written, and `outcome` is void: the sender must repeat the request with this pin.
    pub route_pin: Option<String>,
}

/// The items that have no final outcome yet.
struct OpenItems {
    staging: Staging,
    /// An item may not have passed the present pipelines of its index.
    must_restart: bool,
    /// For each renamed item whose id is taken, its position in `staging` and the get of that id.
    conflicts: Vec<(usize, GetItem)>,
}

async fn route_write(request: &Request<'_>, write: Arc<BulkWrite>) -> Result<BulkOutcome> {
    let outcome = request.api.get_clients()?.router.write_documents(write).await?;
    request.session.record_write(&outcome.session);
    Ok(outcome)
}

fn create_get_options(request: &Request) -> GetOptions {
    GetOptions {
        tenant: request.get_tenant(),
        omits_sources: false,
        max_source_bytes: Some(MAX_DOCUMENT_BYTES),
    }
}

impl PipelinedWrite {
    /// As `Router::write_documents`.
    pub async fn write_documents(self, request: &Request<'_>) -> Result<ProcessedWrite> {
        let outcome = match self.steps.iter().any(|step| matches!(step, PipelineStep::Named(_))) {
            true => BulkOutcome::create_unprocessed(self.write.items.len()),
            false => route_write(request, self.write.clone()).await?,
        };
        let mut processed =
            ProcessedWrite { write: self.write.clone(), outcome, blocking_error: None, route_pin: None };
        if processed.outcome.items.iter().all(Result::is_ok) {
            return Ok(processed);
        }
        match Box::pin(self.finish_failed_items(request, &mut processed)).await {
            Ok(()) => Ok(processed),
            Err(error) if processed.has_stored_item() => {
                Err(format_error!(OutcomeUnknown, "some items may have been written: {error}"))
            }
            Err(error) if error.kind == ErrorKind::Unavailable => {
                Err(Error { kind: ErrorKind::Overloaded, ..error })
            }
            Err(error) => Err(error),
        }
    }

    fn stage_item(&self, request: &Request, item_index: usize) -> StagedItem {
        let (item, step) = (self.write.items[item_index].clone(), self.steps.get(item_index).cloned());
        let mut staged = StagedItem::new(
            item_index,
            item,
            step.unwrap_or_default(),
            request.write_policy.repairs_invalid_lines,
        );
        staged.is_renamed = self.is_renamed.get(item_index) == Some(&true);
        staged
    }

    /// Stages the items that the first attempt has left open.
    fn review_first_outcome(
        &self,
        pins: AppliedPins,
        request: &Request,
        processed: &mut ProcessedWrite,
    ) -> Result<(OpenItems, StagingMemory)> {
        let ProcessedWrite { outcome, blocking_error, .. } = processed;
        let list_errors = || {
            let results = self.write.items.iter().zip(&outcome.items).enumerate();
            results.filter_map(|(item_index, (item, result))| {
                let index = outcome.indexes.get(item.target).and_then(Option::as_deref);
                Some((item_index, result.as_ref().err()?, index))
            })
        };
        let is_open =
            |error: &Error| request.write_policy.repairs_invalid_lines || error.kind == UNPROCESSED_KIND;
        *blocking_error = list_errors()
            .find(|(_, error, index)| {
                !is_open(error) && (index.is_none() || Cause::from_error(error) == Cause::Blocked)
            })
            .map(|(_, error, _)| error.clone());
        let list_open_errors = || list_errors().filter(|(_, error, _)| is_open(error));
        let memory =
            StagingMemory::new(request, list_open_errors().map(|(index, ..)| &self.write.items[index]))?;
        let staging = Staging::new(self.write.targets.clone(), list_open_errors().count(), pins);
        let mut open_items = OpenItems { staging, must_restart: false, conflicts: Vec::new() };
        for (item_index, error, index) in list_open_errors() {
            let mut staged = self.stage_item(request, item_index);
            if index.is_some() && error.kind != UNPROCESSED_KIND {
                // The router has found no pipeline on its index.
                staged.step = PipelineStep::Finished;
            }
            open_items.review_error(staged, error, index);
        }
        Ok((open_items, memory))
    }

    /// Runs the pipelines of `Staging::list_incomplete_updates` again with the stored documents, which may confirm the
    /// condition of a redaction. Without a stored document, only an update's `upsert` is applied.
    async fn repeat_incomplete_updates(
        &self,
        request: &Request<'_>,
        mut staging: Staging,
        memory: &mut StagingMemory,
    ) -> Result<Staging> {
        let (gets, documents) = staging.list_incomplete_updates(request).await?;
        let (mut read_count, mut batch_size) = (0, MAX_GET_BATCH_SIZE);
        while let Some(batch) = gets[read_count..].chunks(batch_size).next()
            && request.start_time.elapsed() < MAX_WRITE_DURATION
        {
            let router = &request.api.get_clients()?.router;
            let results = router.get_leading_documents(batch, create_get_options(request)).await.items;
            batch_size = MAX_GET_BATCH_SIZE.min(2 * results.len());
            for result in results {
                let writes = &documents[read_count];
                read_count += 1;
                match result {
                    Ok(result) => staging.predicted_documents.add_document(writes, result.document),
                    Err(error) if error.kind.is_transient() => return Err(mark_as_unwritten(error)),
                    Err(_) => continue,
                }
                for &position in &writes.positions {
                    let staged = &mut staging.items[position];
                    if staged.is_incomplete_update() {
                        *staged = self.stage_item(request, staged.item_index);
                    }
                }
            }
            staging = staging.run_pipelines(request, memory).await?;
            staging.predicted_documents = Default::default();
        }
        Ok(staging)
    }

    /// Each pass sends the open items together. It stores them all, or moves each failed one to its next repair.
    async fn finish_failed_items(
        mut self,
        request: &Request<'_>,
        processed: &mut ProcessedWrite,
    ) -> Result<()> {
        let pins = std::mem::take(&mut self.pins);
        let (mut open_items, mut memory) = self.review_first_outcome(pins, request, processed)?;
        let (mut restart_count, mut refused_items) = (0, Vec::new());
        while !open_items.staging.items.is_empty() {
            open_items.settle_conflicts(request).await?;
            if std::mem::take(&mut open_items.must_restart) {
                restart_count += 1;
                if restart_count > MAX_RESTART_COUNT {
                    return Err(format_error!(
                        Unavailable,
                        "the pipelines of an index changed {MAX_RESTART_COUNT} times during the write"
                    ));
                }
                open_items.staging.restart_items(|item_index| self.stage_item(request, item_index));
            }
            open_items.staging = open_items.staging.run_pipelines(request, &mut memory).await?;
            open_items.staging =
                self.repeat_incomplete_updates(request, open_items.staging, &mut memory).await?;
            if let Some(pin) = open_items.staging.create_missing_route_pin(request)?
                && !processed.has_stored_item()
            {
                processed.route_pin = Some(pin);
                return Ok(());
            }
            for staged in open_items.staging.items.extract_if(.., |staged| staged.refusal.is_some()) {
                let StagedItem { item_index, item, is_repairable, refusal, .. } = staged;
                let Some((cause, error)) = refusal.map(|refusal| *refusal) else { continue };
                if cause == Cause::Blocked {
                    if is_repairable && request.write_policy.refuses_partial_writes {
                        return Err(create_blocked_error(&error));
                    }
                    processed.blocking_error.get_or_insert_with(|| error.clone());
                }
                processed.outcome.items[item_index] = Err(error);
                refused_items.push((item_index, item.target, item.id));
            }
            if !open_items.staging.items.is_empty() {
                open_items.send_items(request, &mut memory, processed).await?;
            }
        }
        drop(self);
        let write = Arc::make_mut(&mut processed.write);
        write.targets = open_items.staging.targets;
        for (item_index, target, id) in refused_items {
            (write.items[item_index].target, write.items[item_index].id) = (target, id);
        }
        Ok(())
    }
}

impl ProcessedWrite {
    fn has_stored_item(&self) -> bool {
        self.outcome.items.iter().any(Result::is_ok)
    }
}

impl OpenItems {
    /// For an error of the router. `index` is `None` if the item's target has failed.
    fn review_error(&mut self, mut staged: StagedItem, error: &Error, index: Option<&IndexMetadata>) {
        match (error.kind, index, &staged.item.id) {
            (UNPROCESSED_KIND, ..) => self.must_restart = true,
            (WITHHELD_KIND, ..) => {}
            (ErrorKind::InvalidIndexName, None, _) if staged.is_pending() => {
                staged.repair_target(&self.staging.targets[staged.item.target].name, error)
            }
            // An alias with this name has just been removed. The repaired name may have other pipelines.
            (ErrorKind::InvalidIndexName, None, _) if staged.is_repairable => self.must_restart = true,
            (_, None, _) => staged.refuse_item(Cause::Blocked, error.clone()),
            (ErrorKind::VersionConflict, Some(index), Some(id))
                if staged.is_renamed && staged.invalid_line.is_none() =>
            {
                self.conflicts
                    .push((self.staging.items.len(), GetItem { target: index.name.clone(), id: id.clone() }));
                staged.refuse_item(Cause::Duplicate, error.clone());
            }
            _ => staged.repair_document(error),
        }
        self.staging.items.push(staged);
    }

    /// Gives another id to each renamed item whose own belongs to another line. The others are repeats of stored lines.
    async fn settle_conflicts(&mut self, request: &Request<'_>) -> Result<()> {
        let (positions, gets): (Vec<_>, Vec<_>) = std::mem::take(&mut self.conflicts).into_iter().unzip();
        let options = create_get_options(request);
        let mut read_count = 0;
        while read_count < gets.len() {
            let router = &request.api.get_clients()?.router;
            for result in router.get_leading_documents(&gets[read_count..], options).await.items {
                let document =
                    result.map_err(|error| Error { kind: ErrorKind::Unavailable, ..error })?.document;
                let staged = &mut self.staging.items[positions[read_count]];
                if document.is_none_or(|document| document.source != staged.item.source) {
                    staged.refusal = None;
                    staged.derive_id();
                }
                read_count += 1;
            }
        }
        Ok(())
    }

    async fn send_items(
        &mut self,
        request: &Request<'_>,
        memory: &mut StagingMemory,
        processed: &mut ProcessedWrite,
    ) -> Result<()> {
        let (environment, staging) = (&request.api.environment, &mut self.staging);
        let is_large = memory.get_document_bytes() > MAX_INLINE_BYTES;
        let items = environment.run_blocking(is_large, || -> Result<Vec<WriteItem>> {
            let excess_items =
                Vec::from_iter(staging.items.iter_mut().flat_map(StagedItem::split_off_excess));
            staging.items.extend(excess_items);
            memory.cover_documents(staging.items.iter().map(StagedItem::estimate_bytes).sum())?;
            Ok(staging.items.iter().map(StagedItem::create_write_item).collect())
        })?;
        let write = Arc::new(BulkWrite {
            applied_pipelines: staging.list_applied_pipelines(),
            ..processed.write.copy_options(staging.targets.clone(), items)
        });
        let addition = loop {
            match route_write(request, write.clone()).await {
                // After a refusal, the sender would repeat the stored lines too.
                Err(error)
                    if error.kind == ErrorKind::Overloaded
                        && request.write_policy.repairs_invalid_lines
                        && processed.has_stored_item()
                        && request.start_time.elapsed() < MAX_WRITE_DURATION =>
                {
                    environment.sleep(OVERLOAD_RETRY_DELAY).await
                }
                result => break result?,
            }
        };
        let outcome = &mut processed.outcome;
        for (staged, result) in std::mem::take(&mut staging.items).into_iter().zip(addition.items) {
            match result {
                Ok(mut document) => {
                    document.index += outcome.indexes.len();
                    outcome.items[staged.item_index] = Ok(document);
                }
                Err(error) => {
                    let index = addition.indexes[staged.item.target].as_deref();
                    self.review_error(staged, &error, index);
                }
            }
        }
        outcome.indexes.extend(addition.indexes);
        Ok(())
    }
}
