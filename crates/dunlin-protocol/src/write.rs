//! Writes and real-time gets.
//!
//! Invariant: a batch is applied at most once. Its sender keeps `id` and `shard` across retries, and the
//! owner answers a repeat with the first response.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Epoch, Error, IndexUuid, NodeId, SequenceNumber, ShardId, Timestamp};
use dunlin_schema::Mapping;
use serde::{Deserialize, Serialize};

use crate::{IndexMetadata, declare_rpc};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub sender: NodeId,
    pub number: u64,
}

declare_rpc!(100, WriteBatch => BatchResponse, is_change = true);

/// One request's operations on one shard. It fails with `NotOwner` or `Overloaded` if this attempt wrote
/// nothing, and with `OutcomeUnknown` if it was logged but not confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteBatch {
    pub id: BatchId,
    /// The sender will never send a batch with a lower number again. The owner forgets those batches, and
    /// refuses one that still arrives.
    pub lowest_pending_number: u64,
    pub shard: ShardId,
    /// Answer only once every later view includes the batch.
    pub wait_until_visible: bool,
    /// The write has passed admission as a whole, and its other batches may be logged already. So this one is
    /// delayed only at the owner's hard limits.
    pub is_admitted: bool,
    /// A large index that sets no id window may compare a `create` with the default one.
    pub accepts_id_window: bool,
    /// The owner only looks up the ids, logs nothing, and answers with an empty outcome or `Corrupt`. No source is read.
    pub is_dry_run: bool,
    /// Shortens the owner's wait for admission and look-ups, so that a refusal arrives before the sender's deadline.
    pub admission_timeout: Option<std::time::Duration>,
    /// A hash of the API key's id.
    pub tenant: Option<u64>,
    pub indexes: Vec<BatchIndex>,
    /// Applied in order.
    pub operations: Vec<Operation>,
    /// Ids and sources, which operations refer to by range. Every source has been validated.
    pub payload: crate::BatchPayload,
    /// The rest of a large request, as encoded batches with later ids, some of `indexes` and no continuations. The owner
    /// logs them in order, each as a record of its own, and serves other requests between them.
    pub continuations: Vec<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchIndex {
    pub uuid: IndexUuid,
    /// The version of the sender's catalog entry.
    pub version: u64,
    /// Sent after a [`BatchResponse::NeedMetadata`], since a mapping can be larger than the batch.
    pub metadata: Option<Arc<IndexMetadata>>,
    /// `Mapping::get_timestamp_format`, with which the owner reads the `@timestamp` of an updated document.
    pub timestamp_format: Option<String>,
    /// `Mapping::hash_strict_fields`.
    pub strict_fields_hash: Option<u64>,
    /// `Mapping::hash_pipelines`.
    pub pipelines_hash: u64,
}

impl BatchIndex {
    /// Whether the sender's validation holds under `mapping`. It must compare all that validation reads of a mapping.
    pub fn is_valid_for(&self, mapping: &Mapping) -> bool {
        self.timestamp_format.as_deref() == mapping.get_timestamp_format()
            && self.pipelines_hash == mapping.hash_pipelines()
            && mapping.hash_strict_fields().is_none_or(|hash| self.strict_fields_hash == Some(hash))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// An index into [`WriteBatch::indexes`].
    pub index: u32,
    pub action: Action,
    pub condition: WriteCondition,
    /// UTF-8 in the payload. Empty asks for a generated id.
    pub id: Range<u32>,
    /// The document, or for an update the partial document. Empty for a delete.
    pub source: Range<u32>,
    /// The `@timestamp` of `source`, or the arrival time if it has none.
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Index,
    /// Conflicts if the document exists.
    Create,
    Delete,
    /// Merges `source` into the stored document, recursively. If there is none, stores `upsert`.
    Update {
        upsert: Option<Range<u32>>,
        detect_noop: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteCondition {
    #[default]
    None,
    /// `if_seq_no` and `if_primary_term`.
    LastWrite { sequence: SequenceNumber, epoch: Epoch },
    /// `version_type=external`: above the stored version.
    ExternalVersion(u64),
    /// `version_type=external_gte`: at or above the stored version.
    ExternalVersionOrEqual(u64),
    /// As `LastWrite`, for `_delete_by_query`: no other row of the id is deleted, since it may not match the query.
    SearchHit { sequence: SequenceNumber, epoch: Epoch },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchResponse {
    /// With the outcome of each of [`WriteBatch::continuations`].
    Applied(BatchOutcome, Headroom, Vec<BatchOutcome>),
    /// Nothing was written: the shard lacks these versions of these indexes. Repeat with their metadata.
    NeedMetadata(Vec<IndexUuid>),
}

/// The outcome of every operation, in a form small enough to keep for deduplication.
///
/// An operation without an exception created version 1 of its document. The nth such operation, counting
/// from 0, has the nth sequence number from `first_sequence` that no exception has consumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchOutcome {
    pub epoch: Epoch,
    pub first_sequence: SequenceNumber,
    /// A view at this sequence number includes the batch and all that its outcomes reveal.
    pub last_sequence: SequenceNumber,
    /// Ascending by operation index.
    pub exceptions: Vec<(u32, OperationOutcome)>,
    /// Indexes that write more than their share of this shard, and should be placed on more shards.
    pub hot_indexes: Vec<IndexUuid>,
}

/// An `Err` is `VersionConflict`, `DocumentMissing`, `LimitExceeded`, or `StaleCatalog` for an index that was
/// deleted or whose newer mapping fails [`BatchIndex::is_valid_for`]. `Overloaded` means that neither this operation nor
/// a later one of the message was applied, and that the sender must send them again, grouped by document.
pub type OperationOutcome = Result<WriteReceipt, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteReceipt {
    pub effect: WriteEffect,
    pub version: u64,
    /// For `Noop`, these are the stored document's.
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteEffect {
    Created,
    Updated,
    Deleted,
    /// A delete of a document that does not exist.
    NotFound,
    /// An update that changes nothing. It is the only effect that consumes no sequence number.
    Noop,
}

impl BatchOutcome {
    /// The outcomes of the batch's `operation_count` operations, in order.
    pub fn expand_outcomes(&self, operation_count: usize) -> impl Iterator<Item = OperationOutcome> + '_ {
        let mut exceptions = self.exceptions.iter().peekable();
        let mut next_sequence = self.first_sequence.0;
        (0..operation_count).map(move |operation_index| {
            let outcome = match exceptions.next_if(|(index, _)| *index as usize == operation_index) {
                Some((_, outcome)) => outcome.clone(),
                None => Ok(WriteReceipt {
                    effect: WriteEffect::Created,
                    version: 1,
                    sequence: SequenceNumber(next_sequence),
                    epoch: self.epoch,
                }),
            };
            if outcome.as_ref().is_ok_and(|receipt| receipt.effect != WriteEffect::Noop) {
                next_sequence += 1;
            }
            outcome
        })
    }
}

/// Reads the newest durable version of documents, after an ownership check that started after its arrival.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRequest {
    pub shard: ShardId,
    pub documents: Vec<(IndexUuid, String)>,
    pub options: GetOptions,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GetOptions {
    /// Whose share of the owner's memory budget the get uses.
    pub tenant: u64,
    pub omits_sources: bool,
    /// If the sources are larger, the get fails with `BodyTooLarge`.
    pub max_source_bytes: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetResponse {
    /// A view at this sequence number includes all that `documents` reveals, absence too.
    pub sequence: SequenceNumber,
    /// An `Err` is `StaleCatalog` for a deleted index, or `Corrupt` for one with a damaged segment.
    pub documents: Vec<Result<Option<StoredDocument>, Error>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredDocument {
    pub version: u64,
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
    pub source: Bytes,
}

declare_rpc!(101, GetRequest => GetResponse, policy = Retained);

/// `_refresh`: answered once every later view of `shard` includes every write acknowledged before it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefreshRequest {
    pub shard: ShardId,
}

declare_rpc!(102, RefreshRequest => ());

/// Answered once no committed segment of `indexes` has a row whose deletion was acknowledged before it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpungeDeletesRequest {
    pub shard: ShardId,
    pub indexes: Vec<IndexUuid>,
}

declare_rpc!(103, ExpungeDeletesRequest => ());

/// Whether a shard is far enough below its limits that writes need no [`CheckAdmissionRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Headroom {
    Ample,
    Low,
}

/// What admission needs to know of a batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchSummary {
    /// Of the uncompressed payload.
    pub byte_count: usize,
    pub operation_counts: Vec<(IndexUuid, u32)>,
    pub delete_count: usize,
    pub deleted_id_bytes: usize,
    pub tenant: Option<u64>,
}

/// Asks before any batch of a write is sent. It is delayed and refused as the batch would be, with `Overloaded`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckAdmissionRequest {
    pub shard: ShardId,
    /// `None` asks only whether the owner serves `shard` and reaches the store, and otherwise gets `Unavailable`.
    pub batch: Option<BatchSummary>,
}

declare_rpc!(109, CheckAdmissionRequest => Headroom);

/// Asks for the time since a running [`WriteBatch`] last made progress. The response is `None` if it has made none or is not
/// running, and `Unavailable` if the owner does not reach the store. The batch may be logged until this request's deadline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchProgressRequest {
    pub shard: ShardId,
    pub batch: BatchId,
}

declare_rpc!(108, BatchProgressRequest => Option<std::time::Duration>);

/// Asks for the durable outcomes of a [`WriteBatch`] and its continuations, as far as they were logged. The response is
/// `None` while an attempt is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchOutcomesRequest {
    pub shard: ShardId,
    pub sender: NodeId,
    pub numbers: Vec<u64>,
}

declare_rpc!(104, BatchOutcomesRequest => Option<Vec<BatchOutcome>>);
