//! The messages between searchers, and from a client to a root.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::UnitKey;
use dunlin_core::{
    ChunkRange, Error, NodeId, ReadCounts, Result, SequenceNumber, SessionToken, ShardId, TimeRange,
};
use dunlin_protocol::{IndexMetadata, SegmentEntry, ViewRequirement, declare_rpc};
use dunlin_query::{PartialResult, Query, SearchRequest};
use dunlin_scheduler::{LeafTimes, SearchClass, SearchPriority};
use dunlin_schema::{FieldKinds, FirstValues};
use dunlin_views::Resolved;
use serde::{Deserialize, Serialize};

use crate::fill::SegmentSource;
use crate::peers::{ROOT_METHOD, Reply};
use crate::pinned::{EndCause, PinnedSnapshot, PointInTimeId};
use crate::scroll_state::{ScrollState, ScrollValueKey};
use crate::units::SegmentPlacement;
use crate::{HitContent, HitRow, SearchOptions, SearchResponse};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RootTarget {
    Indexes(Vec<Arc<IndexMetadata>>),
    PointInTime { number: u64, keep_alive: Option<Duration> },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RootRequest {
    pub target: RootTarget,
    pub request: Arc<SearchRequest>,
    pub options: SearchOptions,
    /// The unit whose segments the receiver searches itself. `None` for a point in time.
    pub unit: Option<UnitKey>,
    /// The search has been sent to a root before, so this request adds nothing to the offered load.
    pub is_repeated_attempt: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RootResponse {
    /// `indexes` is filled only for a point in time.
    #[serde(with = "crate::compression")]
    pub response: SearchResponse,
}

fn estimate_root_bytes(reply: &Reply<Resolved<RootResponse>>) -> usize {
    let Ok(Resolved::Current(RootResponse { response })) = &reply.body else { return 0 };
    // A message has each table once.
    let mut versions = dunlin_core::HashSet::default();
    let tables = response.field_kinds.iter().filter(|kinds| versions.insert(kinds.get_version()));
    tables.map(|kinds| kinds.estimate_memory_bytes()).sum::<usize>()
        + response.rows.iter().map(|row| row.source.len()).sum::<usize>()
        + response.result.fields.keys().map(|path| path.len()).sum::<usize>()
}

// Decoding a listing of fields takes about 0.1 s for each compressed MB.
declare_rpc!(ROOT_METHOD, RootRequest => Reply<Resolved<RootResponse>>, policy = Refusable, max_inline_response_bytes = 256 << 10, uncompressed_bytes = estimate_root_bytes);

/// A segment, with what decides where its bytes are cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SegmentTask {
    /// An index into the search's indexes.
    pub index: u32,
    pub entry: Arc<SegmentEntry>,
    pub placement: SegmentPlacement,
    /// Whether the root has better hits than any in the segment.
    pub skips_hits: bool,
}

impl SegmentTask {
    /// Places the task on the unit that serves its segment's fetches.
    pub(crate) fn move_to_home(&mut self) {
        self.placement.unit = self.placement.fetch_unit.take().unwrap_or(self.placement.unit);
    }
}

/// Common to leaf and fetch requests.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RequestHeader {
    pub tenant: u64,
    /// See `Ticket::search_id`.
    pub search_id: u64,
    pub class: SearchClass,
    pub priority: SearchPriority,
    /// See `Ticket::set_bounded`.
    pub is_bounded: bool,
    /// See `Ticket::with_hedge`.
    pub is_hedge: bool,
    /// See `Ticket::set_deferred_store_reads`.
    pub defers_store_reads: bool,
    /// See `Ticket::set_refused_loads`.
    pub refuses_loads: bool,
    /// Until the search's deadline, when the request was created.
    pub remaining_time: Duration,
    pub max_source_bytes: Option<usize>,
    /// See `Ticket::failed_prefixes`.
    pub failed_prefixes: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LeafRequest {
    pub header: RequestHeader,
    pub request: Arc<SearchRequest>,
    /// Only those that `tasks` refer to.
    pub indexes: Vec<Arc<IndexMetadata>>,
    /// Parallel to `indexes`. See `BoundRequest`.
    #[serde(with = "dunlin_schema::shared_kinds::list")]
    pub kinds: Vec<Arc<FieldKinds>>,
    pub tasks: Vec<SegmentTask>,
    /// The part of each task's segment to search. Empty if all are searched whole.
    pub time_ranges: Vec<TimeRange>,
    /// If false, the first failed segment ends the request.
    pub allows_failures: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LeafResponse {
    pub result: PartialResult,
    /// By index into the request's tasks.
    pub failures: Vec<(u32, Error)>,
    pub cpu_time: Duration,
    pub read_counts: ReadCounts,
    pub times: LeafTimes,
    /// Whether `result` counts the rows of a task in `failures`.
    pub counts_failed_task: bool,
}

declare_rpc!(303, LeafRequest => Reply<LeafResponse>, policy = Refusable);

/// Asks for a search of `index` on `shard`, on a view that the receiver takes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShardSearchRequest {
    pub header: RequestHeader,
    pub request: Arc<SearchRequest>,
    pub index: Arc<IndexMetadata>,
    pub shard: ShardId,
    pub session: SessionToken,
    pub requirement: ViewRequirement,
    /// See `BoundRequest`.
    #[serde(with = "dunlin_schema::shared_kinds")]
    pub kinds: Arc<FieldKinds>,
    /// Of the shard's first values from which `kinds` were bound.
    pub first_values_hash: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ShardSearchResponse {
    pub result: PartialResult,
    /// Of the view.
    pub sequence: SequenceNumber,
    /// See `SnapshotPart::stale_age`.
    pub stale_age: Option<Duration>,
    /// Those of the view, unless the request had their hash.
    pub first_values: Option<FirstValues>,
    /// The segments that hold the hits of `result`.
    pub hit_segments: Vec<SegmentTask>,
    /// 0 for the root's own shard, whose time its ticket already has.
    pub cpu_time: Duration,
    /// Likewise.
    pub read_counts: ReadCounts,
    pub times: LeafTimes,
}

declare_rpc!(321, ShardSearchRequest => Reply<ShardSearchResponse>, policy = Refusable);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchTask {
    pub segment: SegmentTask,
    /// Ascending and distinct.
    pub rows: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchRequest {
    pub header: RequestHeader,
    pub content: HitContent,
    pub tasks: Vec<FetchTask>,
}

/// One result for each task.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchResponse(#[serde(with = "crate::compression")] pub Vec<Result<Vec<HitRow>>>);

declare_rpc!(304, FetchRequest => Reply<FetchResponse>, policy = Refusable);

/// From a new replica: asks which chunks of `unit` searches have recently read, up to `max_bytes`.
#[derive(Serialize, Deserialize)]
pub(crate) struct WorkingSetRequest {
    pub unit: UnitKey,
    pub max_bytes: u64,
}

// Each chunk with whether its reads continue.
declare_rpc!(320, WorkingSetRequest => Reply<Vec<(SegmentSource, Vec<(ChunkRange, bool)>)>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenPointInTimeRequest {
    pub number: u64,
    pub indexes: Vec<Arc<IndexMetadata>>,
    pub filter: Option<Query>,
    pub session: SessionToken,
    pub keep_alive: Duration,
    pub tenant: Option<String>,
    pub is_request_scoped: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenPointInTimeResponse {
    pub id: PointInTimeId,
    pub shard_count: u32,
    pub session: SessionToken,
}

// The inner error means that the searcher has no capacity for the snapshot, which another one may have.
declare_rpc!(307, OpenPointInTimeRequest => Reply<Result<Resolved<OpenPointInTimeResponse>>>);

/// From one holder to another. It is merged into a copy that the receiver already has.
#[derive(Serialize, Deserialize)]
pub(crate) struct StorePointInTimeRequest {
    pub number: u64,
    pub snapshot: Arc<PinnedSnapshot>,
    pub sender: NodeId,
    pub other_holders: Vec<NodeId>,
    pub keep_alive: Duration,
    pub scroll_state: ScrollState,
    /// Whether the shards' owners have just returned the snapshot, so that its leases need no renewal yet.
    pub is_new: bool,
    pub accepts_draining_receiver: bool,
}

// Fails with `NotFound` if the point in time was closed.
declare_rpc!(322, StorePointInTimeRequest => Reply<()>);

#[derive(Serialize, Deserialize)]
pub(crate) struct FindPointInTimeRequest {
    pub number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyStatus {
    Held,
    Ended(EndCause),
    Unknown,
}

declare_rpc!(323, FindPointInTimeRequest => Reply<CopyStatus>);

#[derive(Serialize, Deserialize)]
pub(crate) enum ChangePointInTimeRequest {
    Extend { number: u64, keep_alive: Duration, sender: NodeId },
    Close { number: u64 },
    CloseAll,
}

// The numbers of the points in time that were changed.
declare_rpc!(308, ChangePointInTimeRequest => Reply<Vec<u64>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct ScrollStateRequest {
    pub number: u64,
    pub operation: ScrollOperation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ScrollOperation {
    Read(ScrollValueKey),
    Write { tenant: Option<String>, key: ScrollValueKey, value: Bytes },
    AddFirstIdUses(u32),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ScrollStateResponse {
    pub value: Option<Bytes>,
    /// Whether the holder has dropped the requested value, or would have, for later ones.
    pub is_replaced: bool,
    pub first_id_use_count: u32,
}

// The inner `Result` separates a holder's refusal from its silence.
declare_rpc!(309, ScrollStateRequest => Reply<dunlin_core::Result<ScrollStateResponse>>);
