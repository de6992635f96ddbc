//! The state that all requests on a searcher share. Each kind of request adds its methods in its own module.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use dunlin_cache::BoundedCache;
use dunlin_catalog::CatalogClient;
use dunlin_cluster::Member;
use dunlin_core::{
    ChunkRange, Environment, IndexUuid, MonotonicTime, Result, SegmentId, SequenceNumber, ShardId,
};
use dunlin_protocol::Rpc;
use dunlin_query::PartialResult;
use dunlin_scheduler::{Isolation, Scheduler, TimeoutLimit};
use dunlin_views::ViewCache;
use tokio::sync::Semaphore;

use crate::SearcherConfig;
use crate::cells::CellCache;
use crate::demand::SegmentDemands;
use crate::directories::DirectoryLists;
use crate::fan_out::FanOut;
use crate::load_meter::LoadMeter;
use crate::metrics::SearchMetrics;
use crate::peers::{AttemptError, Peers, Reply};
use crate::pinned::{EndCause, PointsInTime};
use crate::priorities::SearchCosts;
use crate::reading::SegmentReads;
use crate::running::SearchTasks;
use crate::shard_kinds::SetFirstValues;

/// A segment, the sequence number of its last delete, and the plan's key for it. For a whole leaf request, the first
/// segment and a hash of the keys of all.
pub(crate) type ResultKey = (SegmentId, SequenceNumber, u128);
pub(crate) type ResultCache = BoundedCache<ResultKey, Arc<PartialResult>>;

pub(crate) struct SearcherNode {
    /// For tasks that outlive a request.
    pub weak_self: Weak<Self>,
    pub environment: Environment,
    pub config: SearcherConfig,
    pub peers: Arc<Peers>,
    /// Stands for this node in a list of candidates, even when it is no member.
    pub local_member: Arc<Member>,
    pub scheduler: Arc<Scheduler>,
    pub isolation: Isolation,
    pub tasks: SearchTasks,
    pub views: Arc<ViewCache>,
    pub reads: Arc<SegmentReads>,
    pub results: Option<ResultCache>,
    /// Unused if `results` is `None`.
    pub cells: CellCache,
    pub combined: Arc<crate::combined::CombinedCache>,
    /// The hashes of recent searches for hits.
    pub seen_searches: BoundedCache<u64, ()>,
    /// How many searches on this root have seen each announced segment.
    pub prefetch_counts: BoundedCache<SegmentId, u32>,
    /// How many requests that lacked a chunk have gone to its owner or its home, and the time of the first.
    pub miss_counts: BoundedCache<(SegmentId, ChunkRange), (u32, MonotonicTime)>,
    /// Bounds those loads.
    pub background_loads: Arc<Semaphore>,
    /// By index and tenant, so that one tenant's overload makes no other wait.
    pub fan_outs: BoundedCache<(IndexUuid, u64), Arc<FanOut>>,
    /// By tenant, routing key, the magnitude of the time range, and whether the searches are repeats.
    pub timeout_limits: BoundedCache<(u64, u64, u32, bool), Arc<TimeoutLimit>>,
    /// By shard and a hash of a set's indexes on it.
    pub set_first_values: BoundedCache<(ShardId, u64), Arc<SetFirstValues>>,
    /// By the same key, the partition that has last searched the shard, if that depends on its owner.
    pub set_units: BoundedCache<(ShardId, u64), dunlin_cluster::UnitKey>,
    /// Its one permit is held while this node has key filters built.
    pub filter_builds: Arc<Semaphore>,
    /// Bounds the concurrent builds of the indexes of runs.
    pub run_builds: Arc<Semaphore>,
    pub directories: DirectoryLists,
    pub load_meter: LoadMeter,
    pub search_costs: SearchCosts,
    pub demands: SegmentDemands,
    pub points_in_time: PointsInTime,
    /// Changes only under the lock of `points_in_time`.
    pub ended_points_in_time: BoundedCache<u64, EndCause>,
    pub is_draining: AtomicBool,
    pub catalog: CatalogClient,
    pub metrics: SearchMetrics,
}

impl SearcherNode {
    /// Awaits `serve` if `member` is this node, and otherwise sends `request`.
    pub(crate) async fn call_or_serve<T, R: Rpc<Response = Reply<T>>>(
        &self,
        member: &Arc<Member>,
        request: &R,
        serve: impl Future<Output = Result<T>>,
    ) -> Result<T, AttemptError> {
        if self.peers.is_local(member) {
            Ok(Box::pin(serve).await?)
        } else {
            self.peers.call_peer(member, request).await
        }
    }
}
