//! The items of a write, their outcomes, and the checks that an item passes before it is routed.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_catalog::{AutoCreate, IndexQuota};
use dunlin_core::limits::MAX_DOCUMENT_ID_BYTES;
use dunlin_core::{DocumentId, Result, SessionToken, Timestamp, format_error};
use dunlin_date::DateFormat;
use dunlin_protocol::{IndexMetadata, WriteCondition, WriteReceipt};
use dunlin_segment::validate_document_with_format;

#[derive(Clone, Debug, Default)]
pub struct BulkWrite {
    pub targets: Vec<TargetName>,
    /// Items for one id are applied in order, whichever targets they use.
    pub items: Vec<WriteItem>,
    /// Return only once every later search includes the items.
    pub wait_until_visible: bool,
    /// A hash of the API key's id. Under overload, the tenants that write the most are refused first.
    pub tenant: Option<u64>,
    /// The API key whose usage the stored lines count for.
    pub key_id: Option<String>,
    /// Limits the indexes that the write creates.
    pub index_quota: Option<Arc<IndexQuota>>,
    /// See `WriteBatch::accepts_id_window`.
    pub accepts_id_window: bool,
    /// Replaces `WRITE_TIMEOUT` if it is longer.
    pub min_timeout: std::time::Duration,
}

/// An index, alias or data stream. Several targets of a write may have one name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TargetName {
    pub name: String,
    pub auto_create: AutoCreate,
}

#[derive(Clone, Debug)]
pub struct WriteItem {
    /// An index into [`BulkWrite::targets`].
    pub target: usize,
    pub action: ItemAction,
    pub condition: WriteCondition,
    /// `None` asks for a generated id.
    pub id: Option<String>,
    /// The document, or for an update the partial document. Ignored for a delete.
    pub source: Bytes,
}

#[derive(Clone, Debug)]
pub enum ItemAction {
    Index,
    Create,
    Delete,
    Update { upsert: Option<Bytes>, detect_noop: bool },
}

#[derive(Clone, Debug)]
pub struct BulkOutcome {
    /// The index of each target; `None` if it could not be resolved or had no valid item. After them come the
    /// indexes that a target resolved to earlier in the write.
    pub indexes: Vec<Option<Arc<IndexMetadata>>>,
    /// In the order of the items. No error is transient.
    pub items: Vec<Result<WrittenDocument>>,
    pub session: SessionToken,
}

#[derive(Clone, Debug)]
pub struct WrittenDocument {
    /// An index into [`BulkOutcome::indexes`].
    pub index: usize,
    pub id: DocumentId,
    pub receipt: WriteReceipt,
}

impl WriteItem {
    /// Returns the row's timestamp.
    pub(crate) fn validate_item(
        &self,
        arrival_time: Timestamp,
        timestamp_format: Option<&DateFormat>,
    ) -> Result<Timestamp> {
        match &self.id {
            Some(id) if id.is_empty() => {
                return Err(format_error!(InvalidArgument, "if _id is specified it must not be empty"));
            }
            Some(id) if id.len() > MAX_DOCUMENT_ID_BYTES => {
                return Err(format_error!(
                    InvalidArgument,
                    "_id is too long: it has {} bytes, and the limit is {MAX_DOCUMENT_ID_BYTES}",
                    id.len()
                ));
            }
            None if !matches!(self.action, ItemAction::Index | ItemAction::Create) => {
                return Err(format_error!(InvalidArgument, "_id is missing: a delete or update needs one"));
            }
            None if self.condition != WriteCondition::None => {
                return Err(format_error!(InvalidArgument, "_id is missing: a version condition needs one"));
            }
            _ => {}
        }
        let validate_document = |source| validate_document_with_format(source, timestamp_format);
        match &self.action {
            ItemAction::Delete => return Ok(arrival_time),
            ItemAction::Update { upsert: Some(upsert), .. } => drop(validate_document(upsert)?),
            _ => {}
        }
        Ok(validate_document(&self.source)?.unwrap_or(arrival_time))
    }
}
