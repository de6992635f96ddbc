//! The items of a write, their outcomes, and the checks that an item passes before it is routed.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_catalog::{AutoCreate, IndexQuota};
use dunlin_core::limits::MAX_DOCUMENT_ID_BYTES;
use dunlin_core::{DocumentId, Error, ErrorKind, Result, SessionToken, Timestamp, format_error};
use dunlin_date::DateFormat;
use dunlin_protocol::{IndexMetadata, WriteCondition, WriteReceipt};
use dunlin_segment::validate_document_with_format;

use crate::strict_fields::StrictFields;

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
    /// By target, `Mapping::hash_pipelines` of the pipelines that its items have passed. A target past its end has passed none.
    pub applied_pipelines: Vec<u64>,
    /// If the router itself refuses an item before it has sent any, the others fail with [`WITHHELD_KIND`].
    pub stops_at_refusal: bool,
}

impl BulkWrite {
    /// Another write of the same request.
    pub fn copy_options(&self, targets: Vec<TargetName>, items: Vec<WriteItem>) -> Self {
        let (key_id, index_quota) = (self.key_id.clone(), self.index_quota.clone());
        Self { targets, items, key_id, index_quota, applied_pipelines: Vec::new(), ..*self }
    }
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
    /// In the order of the items. The only transient error is [`UNPROCESSED_KIND`].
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

/// For an item that was not sent, since an index of the write has other pipelines than the applied ones.
pub const UNPROCESSED_KIND: ErrorKind = ErrorKind::StaleCatalog;
pub(crate) const UNPROCESSED: Result<WrittenDocument> =
    Err(Error { kind: UNPROCESSED_KIND, message: String::new() });
/// For a valid item that was not sent. See [`BulkWrite::stops_at_refusal`].
pub const WITHHELD_KIND: ErrorKind = ErrorKind::Preempted;

impl BulkOutcome {
    /// Every item still has to pass the pipelines of its index.
    pub fn create_unprocessed(item_count: usize) -> Self {
        Self { indexes: Vec::new(), items: vec![UNPROCESSED; item_count], session: SessionToken::default() }
    }
}

/// The checks that the mapping of one index requires of its items.
#[derive(Default)]
pub struct ItemValidator {
    timestamp_format: Option<DateFormat>,
    strict_fields: Option<StrictFields>,
}

impl ItemValidator {
    pub fn new(index: &IndexMetadata) -> Self {
        Self {
            timestamp_format: index
                .mapping
                .get_timestamp_format()
                .and_then(|text| DateFormat::parse(text).ok()),
            strict_fields: StrictFields::new(&index.mapping),
        }
    }

    pub(crate) fn has_strict_templates(&self) -> bool {
        self.strict_fields.as_ref().is_some_and(StrictFields::has_templates)
    }

    /// Returns the row's timestamp.
    pub fn validate_item(&self, item: &WriteItem, arrival_time: Timestamp) -> Result<Timestamp> {
        let timestamp = item.validate_item(arrival_time, self.timestamp_format.as_ref())?;
        match (&self.strict_fields, &item.action) {
            (None, _) | (_, ItemAction::Delete) => {}
            (Some(fields), ItemAction::Update { upsert: Some(upsert), .. }) => {
                fields.check_document(upsert).and(fields.check_document(&item.source))?
            }
            (Some(fields), _) => fields.check_document(&item.source)?,
        }
        Ok(timestamp)
    }
}

impl WriteItem {
    pub fn count_bytes(&self) -> usize {
        let upsert_bytes = match &self.action {
            ItemAction::Update { upsert: Some(upsert), .. } => upsert.len(),
            _ => 0,
        };
        self.source.len() + self.id.as_ref().map_or(0, String::len) + upsert_bytes
    }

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
