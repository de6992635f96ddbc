//! Views, segment reads and leases.
//!
//! Invariants: a shard has one visible sequence number, which never decreases, even across owners. A view
//! holds exactly the operations up to it, for every requested index. The objects that a view names stay
//! in the store for `limits::VIEW_LEASE` after the request, even if the response is `Unchanged`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{
    ChunkRange, Epoch, Error, FetchedRow, IndexUuid, NodeId, SegmentId, SegmentSummary, SequenceNumber,
    ShardId, Timestamp,
};
use dunlin_schema::FirstValues;
use serde::{Deserialize, Serialize};

use crate::declare_rpc;

/// A bundle or merged segment in the store, under the shard of the segments that it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub epoch: Epoch,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentLocation {
    /// Only the owner has the bytes.
    Fresh,
    /// The segment starts at `offset` of `object`. A head lists a split object shortly after views do.
    Committed { object: ObjectId, offset: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentDeletes {
    /// The sequence number of the last delete. With the segment id, it identifies `rows`.
    pub sequence: SequenceNumber,
    pub row_count: u32,
    /// A `RoaringBitmap` of row numbers in its portable serialization.
    pub rows: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentEntry {
    pub summary: SegmentSummary,
    pub location: SegmentLocation,
    pub deletes: Option<SegmentDeletes>,
}

/// View checks for the shards of one owner. Each succeeds or fails by itself, and a shard that is not
/// being served fails at once with `NotOwner`, or `Unavailable` while ownership cannot be confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewRequest {
    pub shards: Vec<ShardViewRequest>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ViewResponse {
    /// In the order of the request.
    pub views: Vec<Result<ShardView, Error>>,
    /// The time that each node should leave between its requests to this owner. It is 0 unless the owner gets too many.
    pub request_interval: Duration,
    /// Whole segments of one chunk each. See [`IndexViewRequest::known_segment_number`].
    pub segments: crate::Compressed<Vec<(SegmentId, Bytes)>>,
}

/// Bounds [`ViewResponse::request_interval`], and so what pacing adds to a search.
pub const MAX_VIEW_REQUEST_INTERVAL: Duration = Duration::from_millis(20);

declare_rpc!(120, ViewRequest => ViewResponse);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardViewRequest {
    pub shard: ShardId,
    /// From the session token.
    pub minimum_sequence: SequenceNumber,
    pub requirement: ViewRequirement,
    pub indexes: Vec<IndexViewRequest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ViewRequirement {
    /// Lacks no write that was acknowledged more than about 1 s ago.
    Recent,
    /// Lacks no acknowledged write.
    Acknowledged,
    /// As `Acknowledged`, and every segment is committed. For scrolls and points in time.
    Committed,
    /// As `Recent`, but an owner without its ownership lease answers too. See [`ShardView::stale_age`].
    Available,
}

impl ViewRequirement {
    /// Whether the shard's visible sequence number meets it.
    pub fn accepts_recent_view(self) -> bool {
        matches!(self, Self::Recent | Self::Available)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexViewRequest {
    pub index: IndexUuid,
    /// The view lists the segments that have a row at or after this time.
    pub start_time: Timestamp,
    /// The version of the caller's cached view for the same `start_time`.
    pub known_version: Option<ViewVersion>,
    /// Set by a caller that will search the new segments itself: the highest number of that epoch in its cached view.
    /// A [`ViewResponse`] then has the small segments with higher numbers, which saves the search a round trip.
    pub known_segment_number: Option<u64>,
}

/// Identifies one state of one index's segment list and first values on one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewVersion {
    pub epoch: Epoch,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardView {
    pub sequence: SequenceNumber,
    /// In the order of the request.
    pub indexes: Vec<IndexView>,
    /// Set if the owner cannot rule out a successor: the time since it could. The view leases no object.
    pub stale_age: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexView {
    /// The highest `IndexMetadata::version` that the shard has logged, or 0. If it is above the caller's,
    /// the caller must resolve the index again before it answers.
    pub metadata_version: u64,
    pub version: ViewVersion,
    pub segments: SegmentListUpdate,
    /// Of all the index's rows on this shard, whatever `start_time`. `None` if they are the same as at `known_version`.
    pub first_values: Option<FirstValues>,
    /// Segments that the list will probably hold within about a second. They may be loaded, but not searched.
    pub announced: Vec<Arc<SegmentEntry>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentListUpdate {
    /// The same as at `known_version`.
    Unchanged,
    /// The changes since `known_version`. `upserted` holds new entries and those whose location or deletes changed.
    Delta {
        upserted: Vec<Arc<SegmentEntry>>,
        removed: Vec<SegmentId>,
    },
    Full(Vec<Arc<SegmentEntry>>),
    /// The index was deleted.
    IndexDeleted,
}

/// Reads chunks from the memory or disk cache of a segment's owner, which never reads the store for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChunksRequest {
    pub chunks: Vec<(SegmentId, ChunkRange)>,
    /// Whether the caller can read them from the store instead.
    pub is_stored: bool,
}

// `None` for a chunk that the owner does not hold or, with `is_stored`, declines to serve now.
declare_rpc!(121, ReadChunksRequest => crate::Compressed<Vec<Option<Bytes>>>);

/// Reads rows from the same caches. One row needs every column of its row group, a thousand times its own size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRowsRequest {
    /// The row numbers of each segment are ascending.
    pub segments: Vec<(SegmentSummary, Vec<u32>)>,
    pub includes_sources: bool,
}

// `None` for a segment that the owner does not hold, or declines to read now.
declare_rpc!(124, ReadRowsRequest => crate::Compressed<Vec<Option<Vec<FetchedRow>>>>);

/// Keeps `objects` in the store for another `limits::VIEW_LEASE`. Fails with `SegmentUnavailable` if the
/// deletion of one has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLeaseRequest {
    pub shard: ShardId,
    pub objects: Vec<ObjectId>,
}

declare_rpc!(122, RenewLeaseRequest => ());

/// Asks for a view and a read lease, during which the shard's visible sequence number does not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLeaseRequest {
    pub holder: NodeId,
    pub view: ShardViewRequest,
    /// From the previous response. The owner holds the request until it has announced or advanced since.
    pub known_event_number: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLeaseResponse {
    pub view: ShardView,
    pub epoch: Epoch,
    /// Counted from when the request was sent, on the holder's clock. Zero if the lease is refused.
    pub duration: Duration,
    pub event_number: u64,
    /// The time until the next request is due.
    pub renewal_delay: Duration,
}

declare_rpc!(123, ReadLeaseRequest => ReadLeaseResponse);

/// Orders the read leases of one shard.
pub type LeaseGeneration = (Epoch, SequenceNumber);

/// From an owner to a searcher. The response confirms that it will use no lease below `minimum_generation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvalidateLeaseRequest {
    pub holder: NodeId,
    pub shard: ShardId,
    pub minimum_generation: LeaseGeneration,
}

declare_rpc!(390, InvalidateLeaseRequest => ());
