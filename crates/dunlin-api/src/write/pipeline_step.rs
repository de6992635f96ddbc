//! Takes one item of a write through its pipelines. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result, format_error};
use dunlin_pipeline::{DocumentKind, Metadata, PipelineRunner, PipelineSet, RunOutcome};
use dunlin_router::{ItemAction, WriteItem};
use dunlin_schema::IndexPipelines;

use super::invalid_lines::{escape_control_characters, is_repairable};

/// The next pipeline of an item.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum PipelineStep {
    /// The `default_pipeline` of its index.
    #[default]
    Default,
    /// The request's, which replaces that one.
    Named(Arc<str>),
    /// The `final_pipeline` of its index.
    Final,
    Finished,
    /// A pipeline failed, and none of the item's remaining pipelines could have removed any of its text.
    Failed,
    /// A pipeline failed or dropped the item, and its source must never be stored.
    Stopped,
}

impl PipelineStep {
    /// For the `pipeline` of a URL or an action line.
    pub fn from_name(name: &str) -> Self {
        match name {
            "" => Self::Default,
            "_none" => Self::Final,
            _ => Self::Named(name.into()),
        }
    }
}

pub(super) struct StagedItem {
    pub item: WriteItem,
    pub step: PipelineStep,
    pub error: Option<Error>,
    /// Becomes `error` once the item's remaining pipelines have been checked for removals.
    failure: Option<Error>,
    /// A pipeline has set `_index` to this name, which is not authorized yet.
    pub new_target: Option<String>,
    /// A pipeline has changed `_id`, which is not authorized yet.
    pub has_new_id: bool,
}

pub(super) struct StepRunner<'a> {
    pub pipelines: &'a PipelineSet,
    pub runner: PipelineRunner<'a>,
    pub output: Vec<u8>,
    /// The sender reads no item errors. A missing pipeline then fails the request, and not its item.
    pub repairs_invalid_lines: bool,
}

impl StagedItem {
    pub fn new(item: WriteItem, step: PipelineStep) -> Self {
        let step = if matches!(item.action, ItemAction::Delete) { PipelineStep::Finished } else { step };
        Self { item, step, error: None, failure: None, new_target: None, has_new_id: false }
    }

    pub fn is_pending(&self) -> bool {
        self.error.is_none() && self.step != PipelineStep::Finished
    }
}

impl StepRunner<'_> {
    /// Runs steps until one needs the settings of an unresolved target. `settings` are those of `target_name`.
    pub fn advance_item(
        &mut self,
        staged: &mut StagedItem,
        target_name: &str,
        settings: Option<IndexPipelines>,
    ) -> Result<()> {
        while staged.is_pending() && staged.new_target.is_none() {
            let step = staged.step.clone();
            let (name, next_step) = match (&step, settings) {
                (PipelineStep::Named(name), _) => (Some(&**name), PipelineStep::Final),
                (PipelineStep::Default, Some(settings)) => (settings.default_pipeline, PipelineStep::Final),
                (_, Some(settings)) => (settings.final_pipeline, PipelineStep::Finished),
                (_, None) => break,
            };
            staged.step = next_step;
            let Some(name) = name else { continue };
            let result = match staged.failure {
                None => self.run_step(name, staged, target_name),
                Some(_) => Ok(()),
            };
            match result
                .or_else(|error| self.defer_failure(staged, error))
                .and_then(|()| self.check_removals(name, staged))
            {
                Ok(()) => {}
                Err(error) if error.kind.is_transient() || error.kind == ErrorKind::Cancelled => {
                    return Err(error);
                }
                Err(error) if self.repairs_invalid_lines && !self.pipelines.has_pipeline(name) => {
                    return Err(Error { kind: ErrorKind::Unavailable, ..error });
                }
                Err(error) => (staged.step, staged.error) = (PipelineStep::Stopped, Some(error)),
            }
        }
        if staged.step == PipelineStep::Finished && staged.failure.is_some() {
            (staged.step, staged.error) = (PipelineStep::Failed, staged.failure.take());
        }
        Ok(())
    }

    fn defer_failure(&self, staged: &mut StagedItem, error: Error) -> Result<()> {
        let is_invalid = matches!(
            error.kind,
            ErrorKind::InvalidArgument | ErrorKind::InvalidDocument | ErrorKind::LimitExceeded
        );
        if !(is_invalid && self.repairs_invalid_lines && is_repairable(&staged.item)) {
            return Err(error);
        }
        staged.failure = Some(error);
        Ok(())
    }

    /// Returns the item's deferred failure if pipeline `name` could have removed any of its text.
    fn check_removals(&self, name: &str, staged: &StagedItem) -> Result<()> {
        match &staged.failure {
            Some(error)
                if self.pipelines.can_remove_text(name, &String::from_utf8_lossy(&staged.item.source))? =>
            {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    fn run_step(&mut self, name: &str, staged: &mut StagedItem, target_name: &str) -> Result<()> {
        let WriteItem { action, id, source, .. } = &mut staged.item;
        let mut metadata = Metadata { index: target_name.into(), id: id.as_deref().map(Into::into) };
        match action {
            ItemAction::Update { upsert: Some(upsert), .. } if upsert == source => {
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
        if self.repairs_invalid_lines
            && let Some(escaped) = escape_control_characters(source)
        {
            *source = escaped;
        }
        self.output.clear();
        let outcome = self.runner.run_pipeline(
            self.pipelines.get_pipeline(name)?,
            source,
            kind,
            metadata,
            &mut self.output,
        );
        match outcome.map_err(|error| error.add_context(format_args!("pipeline [{name}]")))? {
            RunOutcome::Unchanged => {}
            RunOutcome::Changed => *source = Bytes::copy_from_slice(&self.output),
            RunOutcome::Dropped => return Err(Error::new(ErrorKind::DocumentDropped, "")),
        }
        Ok(())
    }
}
