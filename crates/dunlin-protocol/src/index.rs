//! An index's catalog entry, and how shard owners learn of changes to it.
//!
//! Invariants: `home_shard_count` never changes and `shards` only grows. A new `version` is logged by the
//! first home shard before any node can resolve it, so a view of that shard reveals a stale entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{GeneratedId, IndexUuid, SequenceNumber, ShardId, Timestamp};
use dunlin_schema::{FirstValues, Mapping};
use serde::{Deserialize, Serialize};

use crate::declare_rpc;

/// What the write and search paths need to know of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexMetadata {
    pub uuid: IndexUuid,
    pub name: String,
    /// Raised by every change of placement, mapping, retention or id window. The first is 1.
    pub version: u64,
    /// Never empty. The first `home_shard_count` hold the documents with client ids.
    pub shards: Vec<ShardId>,
    pub home_shard_count: u16,
    #[serde(with = "dunlin_schema::shared_mapping")]
    pub mapping: Arc<Mapping>,
    /// A row is kept this long after the later of its timestamp and its arrival; `None` keeps it forever.
    pub retention_seconds: Option<u64>,
    /// In a large index, a `create` is compared only with the rows that arrived this recently or have its timestamp.
    /// With `None`, the default window applies from a larger size, to the batches that accept it.
    /// See also `limits::UNLIMITED_ID_WINDOW_SECONDS`.
    pub id_window_seconds: Option<u32>,
    pub creation_time: Timestamp,
}

impl IndexMetadata {
    /// Loads what a write reads into the CPU cache. In a short loop over many indexes, the misses overlap.
    #[inline]
    pub fn prefetch(&self) {
        let (name, shard) = (self.name.bytes().next(), self.shards.first().copied());
        std::hint::black_box((self.version, self.retention_seconds, name, shard));
    }

    /// The shard that holds the document `id`. For a generated id it may be missing from a stale `shards`.
    pub fn route_id(&self, id: &str) -> Option<ShardId> {
        if let Some(generated_id) = GeneratedId::decode(id, self.uuid) {
            return Some(generated_id.shard);
        }
        let hash = xxhash_rust::xxh3::xxh3_64(id.as_bytes());
        self.shards.get(hash.checked_rem(u64::from(self.home_shard_count))? as usize).copied()
    }
}

/// From the catalog to a shard owner. Idempotent; answered once the changes are durable and visible.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeIndexesRequest {
    pub shard: ShardId,
    pub changes: Vec<IndexChange>,
    /// In seconds. If the shard has a longer retention for one of these indexes, the catalog has lost it, and the
    /// update does not shorten it. A request without `changes` then fails with `Corrupt`, and logs nothing in any case.
    pub max_replaced_retentions: BTreeMap<IndexUuid, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IndexChange {
    /// Ignored unless `version` is above the one that the shard holds.
    Update(Arc<IndexMetadata>),
    /// From now on the shard refuses writes to the index and reports it deleted in views.
    Delete(IndexUuid),
}

declare_rpc!(110, ChangeIndexesRequest => ());

/// From the catalog to a shard owner, before it decides to delete `indexes`. Idempotent; answered once it is durable.
/// After the call's deadline, the shard asks the catalog for that decision before it logs a write to one of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletionIntentRequest {
    pub shard: ShardId,
    pub indexes: Vec<IndexUuid>,
}

declare_rpc!(118, DeletionIntentRequest => ());

/// From another shard of the same indexes. The owner adopts the decided kinds of those paths that it has too. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeKindsRequest {
    pub shard: ShardId,
    pub tables: Vec<(IndexUuid, FirstValues)>,
    /// Answer only once a head has the adopted kinds, since the sender may then erase its own.
    pub must_commit: bool,
}

// For each table, the shard's values of its paths. Those of a provisional path cover every write that the shard had
// applied when the request arrived. `None` for an index whose stored segments have yet to be sampled.
declare_rpc!(117, ExchangeKindsRequest => Vec<Option<FirstValues>>);

/// Asks an indexer for the state of the shards that it serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatusRequest {
    /// The indexes to report in [`ShardStatus::indexes`].
    pub indexes: Vec<IndexUuid>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub epoch: dunlin_core::Epoch,
    pub durable_sequence: SequenceNumber,
    pub visible_sequence: SequenceNumber,
    pub committed_sequence: SequenceNumber,
    pub uncommitted_bytes: u64,
    /// Merges that are running or due.
    pub pending_merge_count: u64,
    /// The owner's store requests are failing, so the shard can neither log writes nor confirm views.
    pub is_store_unreachable: bool,
    /// Zero if the request names indexes, since it takes a pass over all segments under the shard's lock.
    pub total: IndexStatistics,
    pub indexes: Vec<(IndexUuid, IndexStatistics)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct IndexStatistics {
    pub document_count: u64,
    pub deleted_count: u64,
    pub segment_count: u64,
    pub stored_bytes: u64,
}

declare_rpc!(111, ShardStatusRequest => Vec<ShardStatus>, policy = Retained);
