//! Takes one item of a write through its pipelines. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, MemoryBudget, Result, Timestamp, format_error};
use dunlin_pipeline::{DocumentKind, Metadata, PipelineRunner, PipelineSet, RunOutcome};
use dunlin_router::{ItemAction, WriteItem};
use dunlin_schema::IndexPipelines;

use super::invalid_lines::escape_control_characters;
use super::outcomes::Cause;
use super::staged_item::{PipelineStep, StagedItem};

pub(super) struct StepRunner<'a> {
    pub pipelines: &'a PipelineSet,
    pub runner: PipelineRunner<'a>,
    /// With a route pin, `_ingest.timestamp` before the final pipeline, and in it.
    pub pinned_times: Option<[Timestamp; 2]>,
    pub output: Vec<u8>,
    pub budget: &'a Arc<MemoryBudget>,
    pub tenant: u64,
}

/// Such an error is that of the request, and not of an item.
fn is_interruption(error: &Error) -> bool {
    error.kind.is_transient() || error.kind == ErrorKind::Cancelled
}

impl StepRunner<'_> {
    /// Runs steps until one needs the settings of an unresolved target. `settings` are those of `target_name`.
    pub fn advance_item(
        &mut self,
        staged: &mut StagedItem,
        target_name: &str,
        settings: Option<IndexPipelines>,
    ) -> Result<()> {
        self.runner.start_document(staged.stored_source.take().map(|source| *source));
        if staged.is_document_missing {
            self.runner.mark_document_as_missing();
        }
        while staged.is_pending() && staged.new_target.is_none() {
            let step = staged.step.clone();
            let (name, next_step) = match (&step, settings) {
                (PipelineStep::Named(name), _) => (Some(&**name), PipelineStep::Final),
                (PipelineStep::Default, Some(settings)) => (settings.default_pipeline, PipelineStep::Final),
                (_, Some(settings)) => (settings.final_pipeline, PipelineStep::Finished),
                (_, None) => break,
            };
            staged.step = next_step;
            if let Some(name) = name.filter(|_| staged.invalid_line.is_none()) {
                match self.run_step(name, staged, target_name) {
                    Ok(()) => {}
                    Err(error) if is_interruption(&error) => return Err(error),
                    Err(error) => staged.repair_document(&error),
                }
            }
            if let Some(line) = &mut staged.invalid_line {
                line.skipped_pipelines.extend(name.map(str::to_owned));
            }
            if staged.step == PipelineStep::Finished {
                self.finish_item(staged, target_name)?;
            }
        }
        Ok(())
    }

    /// A document that needs more memory than a node has fails alone.
    fn limit_memory<T>(&mut self, action: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        Ok(self.budget.create_reservation(self.tenant).run_step(|_| action(self))?.0)
    }

    fn finish_item(&mut self, staged: &mut StagedItem, target_name: &str) -> Result<()> {
        if let Some(line) = &staged.invalid_line {
            let metadata = Metadata { index: target_name.into(), id: None };
            let (names, source) = (&line.skipped_pipelines, std::mem::take(&mut staged.item.source));
            match self
                .limit_memory(|step_runner| step_runner.runner.redact_failed_source(names, source, &metadata))
            {
                Ok(source) => staged.item.source = source,
                Err(error) if is_interruption(&error) => return Err(error),
                Err(error) if Cause::from_error(&error) == Cause::Blocked => {
                    staged.refuse_item(Cause::Blocked, error)
                }
                Err(_) => {}
            }
        } else if staged.is_renamed && staged.is_source_changed() {
            // The stored document could not tell a repeat from another line, since a pipeline may record the time.
            staged.derive_id();
        }
        Ok(())
    }

    fn run_step(&mut self, name: &str, staged: &mut StagedItem, target_name: &str) -> Result<()> {
        if let Some(times) = self.pinned_times {
            self.runner.set_time(times[usize::from(staged.step == PipelineStep::Finished)]);
        }
        let WriteItem { action, id, source, .. } = &mut staged.item;
        if staged.is_repairable
            && let Some(escaped) = escape_control_characters(source)
        {
            *source = escaped;
        }
        let mut metadata = Metadata { index: target_name.into(), id: id.as_deref().map(Into::into) };
        match action {
            // With `doc_as_upsert`, the two are one slice of the body.
            ItemAction::Update { upsert: Some(upsert), .. } if std::ptr::eq(&upsert[..], &source[..]) => {
                self.process_source(name, source, DocumentKind::Whole, &mut metadata)?;
                *upsert = source.clone();
            }
            ItemAction::Update { upsert, .. } => {
                self.process_source(name, source, DocumentKind::Partial, &mut metadata.clone())?;
                upsert.iter_mut().try_for_each(|upsert| {
                    self.process_source(name, upsert, DocumentKind::Whole, &mut metadata)
                })?;
            }
            _ => self.process_source(name, source, DocumentKind::Whole, &mut metadata)?,
        }
        let (has_new_target, has_new_id) =
            (metadata.index != target_name, metadata.id.as_deref() != id.as_deref());
        if (has_new_target || has_new_id) && matches!(action, ItemAction::Update { .. }) {
            return Err(format_error!(
                InvalidArgument,
                "pipeline [{name}] cannot change the [_index] or [_id] of an update"
            ));
        }
        if has_new_target && staged.step == PipelineStep::Finished {
            return Err(format_error!(InvalidArgument, "final pipeline [{name}] cannot change [_index]"));
        }
        staged.new_target = has_new_target.then(|| metadata.index.into_owned());
        if has_new_id {
            (*id, staged.has_new_id) = (metadata.id.map(Into::into), true);
        }
        Ok(())
    }

    fn process_source(
        &mut self,
        name: &str,
        source: &mut Bytes,
        kind: DocumentKind,
        metadata: &mut Metadata,
    ) -> Result<()> {
        self.output.clear();
        let run_pipeline = |Self { pipelines, runner, output, .. }: &mut Self| {
            let outcome = runner.run_pipeline(pipelines.get_pipeline(name)?, source, kind, metadata, output);
            outcome.map_err(|error| error.add_context(format_args!("pipeline [{name}]")))
        };
        match self.limit_memory(run_pipeline)? {
            RunOutcome::Unchanged => {}
            RunOutcome::Changed => *source = Bytes::copy_from_slice(&self.output),
            RunOutcome::Dropped => return Err(Error::new(ErrorKind::DocumentDropped, "")),
        }
        Ok(())
    }
}
