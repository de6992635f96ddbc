//! One item on its way through a write: its pipelines, then its repairs, then the router. No I/O.
//!
//! Invariant: `step` only advances, and a repair never changes it. So a repaired name gets the pipelines that remain,
//! and a repaired document holds only text that has passed all of them.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind};
use dunlin_protocol::WriteCondition;
use dunlin_router::{ItemAction, WriteItem};

use super::invalid_lines::{InvalidLine, derive_id, is_repairable, repair_id, repair_name};
use super::outcomes::Cause;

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

/// Whether `item` leaves every stored document unchanged.
pub(super) fn is_append(item: &WriteItem) -> bool {
    matches!((&item.action, &item.id), (ItemAction::Create, _) | (ItemAction::Index, None))
        && item.condition == WriteCondition::None
}

#[derive(Clone)]
pub(super) struct StagedItem {
    /// In the request's write. The parts of a split line share it.
    pub item_index: usize,
    pub item: WriteItem,
    sent_source: Bytes,
    pub step: PipelineStep,
    pub is_repairable: bool,
    /// Its index name was repaired, so its id may belong to another line.
    pub is_renamed: bool,
    /// A pipeline or a repair has set `_index` to this name, which is not authorized yet.
    pub new_target: Option<String>,
    /// A pipeline has changed `_id`, which is not authorized yet.
    pub has_new_id: bool,
    /// The source is stored as the text of another document.
    pub invalid_line: Option<Box<InvalidLine>>,
    /// The item's outcome. It is not sent again.
    pub refusal: Option<Box<(Cause, Error)>>,
    /// For the next run of an update's pipelines: the document that it changes.
    pub stored_source: Option<Box<Bytes>>,
    /// That document will not exist.
    pub is_document_missing: bool,
}

impl StagedItem {
    pub fn new(item_index: usize, item: WriteItem, step: PipelineStep, repairs_invalid_lines: bool) -> Self {
        Self {
            item_index,
            sent_source: item.source.clone(),
            step: if matches!(item.action, ItemAction::Delete) { PipelineStep::Finished } else { step },
            is_repairable: repairs_invalid_lines && is_repairable(&item) && !item.source.is_empty(),
            item,
            is_renamed: false,
            new_target: None,
            has_new_id: false,
            invalid_line: None,
            refusal: None,
            stored_source: None,
            is_document_missing: false,
        }
    }

    /// Whether a pipeline remains.
    pub fn is_pending(&self) -> bool {
        self.refusal.is_none() && self.step != PipelineStep::Finished
    }

    /// Whether it is an update that its pipelines have refused for a missing field.
    pub fn is_incomplete_update(&self) -> bool {
        matches!(self.item.action, ItemAction::Update { .. })
            && self.refusal.as_ref().is_some_and(|refusal| refusal.1.kind == ErrorKind::Validation)
    }

    pub fn has_failed(&self) -> bool {
        self.invalid_line.is_some()
            || self.refusal.as_ref().is_some_and(|refusal| refusal.0 != Cause::Dropped)
    }

    pub fn refuse_item(&mut self, cause: Cause, error: Error) {
        self.refusal = Some(Box::new((cause, error)));
    }

    /// For a pending item whose target `name` has failed with `error`.
    pub fn repair_target(&mut self, name: &str, error: &Error) {
        match self.is_repairable.then(|| repair_name(name)).filter(|repaired_name| repaired_name != name) {
            Some(name) => {
                (self.new_target, self.is_renamed, self.item.action) = (Some(name), true, ItemAction::Create)
            }
            None => self.refuse_item(Cause::Blocked, error.clone()),
        }
    }

    /// For the error of a pipeline, or of the router on a resolved target.
    pub fn repair_document(&mut self, error: &Error) {
        match (Cause::from_error(error), &mut self.invalid_line) {
            (Cause::InvalidLine, None) if self.is_repairable => {
                self.invalid_line = Some(Box::new(InvalidLine::new(error)));
                self.derive_id();
            }
            (Cause::InvalidLine, Some(invalid_line)) => {
                if !invalid_line.select_next_form() {
                    self.refuse_item(Cause::Blocked, error.clone());
                }
            }
            (cause, _) => self.refuse_item(cause, error.clone()),
        }
    }

    pub fn repair_id(&mut self) {
        repair_id(&mut self.item, &self.sent_source);
    }

    pub fn derive_id(&mut self) {
        derive_id(&mut self.item, &self.sent_source);
        self.is_renamed = false;
    }

    pub fn is_source_changed(&self) -> bool {
        self.item.source != self.sent_source
    }

    /// Returns the further items of an invalid line that is too long for one document.
    pub fn split_off_excess(&mut self) -> Vec<Self> {
        let parts = self.invalid_line.as_ref().map(|line| line.split_off_excess(&mut self.item.source));
        let create_item = |(number, source): (usize, Bytes)| {
            let id = self.item.id.as_ref().map(|id| format!("{id}-{}", number + 1));
            Self { item: WriteItem { id, source, ..self.item.clone() }, ..self.clone() }
        };
        parts.into_iter().flatten().enumerate().map(create_item).collect()
    }

    /// Of the result of `create_write_item`.
    pub fn estimate_bytes(&self) -> usize {
        let estimate_document = |line: &InvalidLine| line.estimate_document_bytes(&self.item.source);
        self.invalid_line.as_deref().map_or_else(|| self.item.count_bytes(), estimate_document)
    }

    pub fn create_write_item(&self) -> WriteItem {
        match &self.invalid_line {
            Some(line) => WriteItem { source: line.create_document(&self.item.source), ..self.item.clone() },
            None => self.item.clone(),
        }
    }
}
