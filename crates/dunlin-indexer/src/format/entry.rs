//! The keys and values of a manifest. Variants are stored by position: append new ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{
    Error, IdDirectory, IndexUuid, NodeId, Result, SegmentId, ShardId, Timestamp, format_error,
};
use dunlin_protocol::{BatchOutcome, IndexMetadata, ObjectId, SegmentDeletes, SegmentEntry, SegmentLocation};
use dunlin_schema::{FirstValues, Mapping};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::record::RowAddress;
use crate::migration::{EarlierFirstValues, Seeding};

/// It is stored, and an outcome with any other message is rewritten.
const REDACTED_ERROR_MESSAGE: &str = "the operation failed in an earlier attempt of this request";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Index(IndexUuid),
    Segment(SegmentId),
    Object(ObjectId),
    Sender(NodeId),
    Tombstone(IndexUuid, Box<[u8]>),
    Catalog(Box<str>),
    DeferredDeletes(IndexUuid),
    Checkpoint(ObjectId),
    ExpungeTime(IndexUuid, SegmentId),
    Mapping(u64),
    FirstValues(IndexUuid),
    PathReview(IndexUuid),
    IdDirectory(SegmentId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Value {
    /// `None` for a deleted index. That entry is kept forever, so that no stale sender recreates the index.
    Index(Option<IndexSettings>),
    Segment(Segment),
    /// A bundle, or a replaced checkpoint, that has not been deleted. It is garbage if no segment lies in it.
    Object {
        byte_count: u64,
        wait: Option<ObjectWait>,
    },
    Sender(SenderState),
    /// A recently deleted document.
    Tombstone {
        version: u64,
    },
    Catalog(Bytes),
    /// Replaced or deleted rows that may lie in a segment that cannot be read.
    DeferredDeletes(Vec<RowAddress>),
    /// A bitmap of the buffers of a [`super::checkpoint::Checkpoint`] that are in no segment yet.
    Checkpoint(Bytes),
    /// When the segment is rewritten without its deleted rows. The entry may outlive the segment.
    ExpungeTime(Timestamp),
    /// How [`Self::Index`] is stored for an index that exists. `number` is that of a [`Key::Mapping`].
    IndexWithMappingNumber {
        version: u64,
        retention_seconds: Option<u64>,
        id_window_seconds: Option<u32>,
        number: u64,
    },
    Mapping(#[serde(with = "dunlin_schema::shared_mapping")] Arc<Mapping>),
    /// How release 0.5.0 stored [`Self::FirstValues`].
    EarlierFirstValues(EarlierFirstValues),
    /// When the paths that no segment has are removed from those. `None` until that is scheduled.
    PathReview(Option<Timestamp>),
    IdDirectory(StoredDirectory),
    /// Of the rows in the index's segments. Only an index of a release up to 0.4.0 lacks this entry.
    FirstValues(StoredFirstValues),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredFirstValues {
    pub values: FirstValues,
    pub seeding: Seeding,
    /// They were damaged or missing when the index was sampled.
    pub unread_segments: Vec<SegmentId>,
    /// Whose share of memory the table uses. `None` if it is still that of release 0.5.0.
    pub tenant: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredDirectory {
    pub directory: Arc<IdDirectory>,
    /// Since when it has held the keys of a segment that the shard no longer has.
    pub first_drop_time: Option<Timestamp>,
}

impl Value {
    /// Whether this entry may hold text that must leave the bucket once `replacement` lacks it, such as an alias filter
    /// or a field name.
    pub(super) fn needs_erasure(&self, replacement: Option<&Self>) -> bool {
        match (self, replacement) {
            (Self::FirstValues(stored), Some(Self::FirstValues(later))) => stored
                .values
                .get_kinds()
                .list_paths()
                .any(|(path, _)| later.values.get_kinds().find_kind(path).is_none()),
            _ => matches!(self, Self::Catalog(_) | Self::FirstValues(..)),
        }
    }

    /// Whether the entry may hold a document's id, which must not outlive the document in the bucket.
    pub(super) fn has_document_id(&self) -> bool {
        match self {
            Self::Tombstone { .. } => true,
            Self::Sender(sender) => sender.outcomes.values().any(|outcome| has_error_details(outcome)),
            _ => false,
        }
    }
}

/// What an object waits for. The times are values of [`super::head::Head::served_time`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ObjectWait {
    Rewrite(Sparseness),
    /// With its earliest time.
    Deletion(Duration),
}

/// Since when a live bundle has held any dropped segment, and since when it has been under half live.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sparseness {
    pub first_drop_time: Duration,
    pub half_live_time: Option<Duration>,
}

/// `None` removes the key.
pub(crate) type Change = (Key, Option<Value>);

/// What an owner needs of an index's catalog entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexSettings {
    pub version: u64,
    pub retention_seconds: Option<u64>,
    pub id_window_seconds: Option<u32>,
    #[serde(with = "dunlin_schema::shared_mapping")]
    pub mapping: Arc<Mapping>,
    /// Empty after a takeover, until the catalog has been asked.
    #[serde(skip)]
    pub shards: Arc<[ShardId]>,
}

impl From<&IndexMetadata> for IndexSettings {
    fn from(metadata: &IndexMetadata) -> Self {
        let IndexMetadata { version, retention_seconds, id_window_seconds, ref mapping, .. } = *metadata;
        Self {
            version,
            retention_seconds,
            id_window_seconds,
            mapping: mapping.clone(),
            shards: metadata.shards.as_slice().into(),
        }
    }
}

/// How far a row's timestamp lay from its arrival. Segments merge only within a class, so that a few
/// outliers do not widen the time range of every segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ArrivalClass {
    Future,
    Current,
    Late,
    Backfill,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub index: IndexUuid,
    pub arrival_class: ArrivalClass,
    /// The latest timestamp or arrival time of any row. The retention period counts from it.
    pub retention_start: Timestamp,
    pub entry: Arc<SegmentEntry>,
}

impl Segment {
    pub(crate) fn get_id(&self) -> SegmentId {
        self.entry.summary.id
    }

    pub(crate) fn get_object(&self) -> Option<ObjectId> {
        match self.entry.location {
            SegmentLocation::Fresh => None,
            SegmentLocation::Committed { object, .. } => Some(object),
        }
    }

    pub(crate) fn get_deleted_count(&self) -> u32 {
        self.entry.deletes.as_ref().map_or(0, |deletes| deletes.row_count)
    }
}

pub(crate) fn decode_deleted_rows(entry: &SegmentEntry) -> Result<RoaringBitmap> {
    let create_error =
        |error| format_error!(Corrupt, "cannot decode the deletes of segment {}: {error}", entry.summary.id);
    entry.deletes.as_ref().map_or(Ok(RoaringBitmap::new()), |deletes| {
        RoaringBitmap::deserialize_from(&deletes.rows[..]).map_err(create_error)
    })
}

pub(crate) fn encode_deleted_rows(
    rows: &RoaringBitmap,
    sequence: dunlin_core::SequenceNumber,
) -> Result<SegmentDeletes, Error> {
    let mut bytes = Vec::with_capacity(rows.serialized_size());
    rows.serialize_into(&mut bytes)
        .map_err(|error| format_error!(Internal, "cannot encode deletes: {error}"))?;
    Ok(SegmentDeletes { sequence, row_count: rows.len() as u32, rows: bytes.into() })
}

/// The batches of one sender that it may still repeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SenderState {
    pub lowest_pending_number: u64,
    pub outcomes: BTreeMap<u64, Arc<BatchOutcome>>,
}

fn has_error_details(outcome: &BatchOutcome) -> bool {
    let mut errors = outcome.exceptions.iter().filter_map(|(_, result)| result.as_ref().err());
    errors.any(|error| error.message != REDACTED_ERROR_MESSAGE)
}

impl SenderState {
    /// Keeps only the kind of each item error, since its message names the document. Returns whether any changed.
    pub(crate) fn redact_errors(&mut self) -> bool {
        let mut has_changed = false;
        for outcome in self.outcomes.values_mut().filter(|outcome| has_error_details(outcome)) {
            for error in
                Arc::make_mut(outcome).exceptions.iter_mut().filter_map(|(_, result)| result.as_mut().err())
            {
                error.message = REDACTED_ERROR_MESSAGE.into();
            }
            has_changed = true;
        }
        has_changed
    }
}
