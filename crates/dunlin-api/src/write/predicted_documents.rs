//! The documents that the updates of a write will meet: the stored ones, after the earlier items of that write. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{HashMap, IndexUuid, format_error};
use dunlin_pipeline::PipelineRunner;
use dunlin_protocol::{IndexMetadata, StoredDocument, WriteCondition};
use dunlin_router::{ItemAction, ItemValidator, WriteItem};

use super::staged_item::StagedItem;

/// The items of one document that are not refused, or that are incomplete updates.
pub(super) struct DocumentWrites {
    pub index: Arc<IndexMetadata>,
    /// In `Staging::items`, ascending.
    pub positions: Vec<usize>,
    /// Of the last incomplete update.
    pub last_update_position: usize,
}

enum DocumentState {
    Missing,
    /// No item has changed it.
    Stored(StoredDocument),
    Written(Bytes),
    /// It depends on a version that the shard has yet to assign, or could not be merged.
    Unknown,
}

struct PredictedDocument {
    index_uuid: IndexUuid,
    state: DocumentState,
    last_update_position: usize,
}

#[derive(Default)]
pub(super) struct PredictedDocuments {
    documents: Vec<PredictedDocument>,
    /// From the position of each item that is not applied yet, to its index in `documents`.
    document_indexes: HashMap<usize, usize>,
    validators: HashMap<IndexUuid, ItemValidator>,
}

impl PredictedDocuments {
    pub fn add_document(&mut self, writes: &DocumentWrites, stored: Option<StoredDocument>) {
        let &DocumentWrites { ref index, ref positions, last_update_position } = writes;
        if positions.first() != Some(&last_update_position) {
            self.validators.entry(index.uuid).or_insert_with(|| ItemValidator::new(index));
        }
        self.document_indexes.extend(positions.iter().map(|&position| (position, self.documents.len())));
        let state = stored.map_or(DocumentState::Missing, DocumentState::Stored);
        self.documents.push(PredictedDocument { index_uuid: index.uuid, state, last_update_position });
    }

    /// Gives a pending update its document. Must follow `apply_item` of all earlier positions.
    pub fn prepare_update(&self, position: usize, staged: &mut StagedItem) {
        let Some(&index) = self.document_indexes.get(&position).filter(|_| staged.is_pending()) else {
            return;
        };
        match (&self.documents[index].state, &staged.item.action) {
            (DocumentState::Stored(StoredDocument { source, .. }) | DocumentState::Written(source), _) => {
                staged.stored_source = Some(Box::new(source.clone()))
            }
            (DocumentState::Missing, ItemAction::Update { upsert: Some(_), .. }) => {
                staged.is_document_missing = true
            }
            (DocumentState::Missing, _) => {
                let id = staged.item.id.as_deref().unwrap_or_default();
                staged.repair_document(&format_error!(DocumentMissing, "[{id}]: document missing"));
            }
            (DocumentState::Unknown, _) => {}
        }
    }

    /// Changes the document of `staged`, which has passed its pipelines, as its shard will.
    pub fn apply_item(&mut self, position: usize, staged: &StagedItem, runner: &mut PipelineRunner) {
        let Some(index) = self.document_indexes.remove(&position) else { return };
        let document = &mut self.documents[index];
        if position < document.last_update_position
            && staged.refusal.is_none()
            && let Some(validator) = self.validators.get(&document.index_uuid)
            && validator.validate_item(&staged.item, 0).is_ok()
            && let Some(state) = document.state.predict_change(&staged.item, runner)
        {
            document.state = state;
        }
    }
}

impl DocumentState {
    /// `None` if the shard will refuse the valid `item`.
    fn predict_change(&self, item: &WriteItem, runner: &mut PipelineRunner) -> Option<Self> {
        let is_condition_met = match (item.condition, self) {
            (WriteCondition::None, _) => true,
            (WriteCondition::LastWrite { sequence, epoch }, Self::Stored(stored)) => {
                (stored.sequence, stored.epoch) == (sequence, epoch)
            }
            (WriteCondition::ExternalVersion(version), Self::Stored(stored)) => version > stored.version,
            (WriteCondition::ExternalVersionOrEqual(version), Self::Stored(stored)) => {
                version >= stored.version
            }
            (WriteCondition::LastWrite { .. }, Self::Missing) => false,
            _ => return Some(Self::Unknown),
        };
        if !is_condition_met {
            return None;
        }
        match (&item.action, self) {
            (ItemAction::Delete, _) => Some(Self::Missing),
            (ItemAction::Index, _) | (ItemAction::Create, Self::Missing) => {
                Some(Self::Written(item.source.clone()))
            }
            (ItemAction::Create, _) | (ItemAction::Update { .. }, Self::Unknown) => None,
            (ItemAction::Update { upsert, .. }, Self::Missing) => upsert.clone().map(Self::Written),
            (
                ItemAction::Update { .. },
                Self::Stored(StoredDocument { source, .. }) | Self::Written(source),
            ) => Some(runner.merge_update(source, &item.source).map_or(Self::Unknown, Self::Written)),
        }
    }
}
