//! What the shards of one indexer share.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::ByteCache;
use dunlin_catalog::CatalogService;
use dunlin_cluster::Membership;
use dunlin_core::{Environment, Error, MonotonicTime, Result, ShardId, StreamId, format_error};
use dunlin_log::LogMetrics;
use dunlin_store::{ETag, Store, SwapOutcome, layout};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore};

use crate::IndexerConfig;
use crate::accounting::{ByteCounter, WriteRates};
use crate::build_limiter::BuildLimiter;
use crate::clock::RetentionClock;
use crate::field_sampler::FieldSampler;
use crate::metrics::Metrics;
use crate::missing_head::LoggedShardCache;
use crate::recovery::Recovery;
use crate::segment_storage::SegmentStorage;
use crate::shard::Shard;
use crate::shard::id_hashes::MAX_READ_ID_COUNT;
use crate::table_budget::TableBudget;
use crate::upload_priority::UploadLimiter;
use crate::view_pacing::ViewPacer;

const PARKING_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(400);

/// Each has about 8 MiB at most, and one message counts as at most half of them.
pub(crate) const MAX_DECODED_CONTINUATION_COUNT: usize = 24;

/// One batch counts as at most half of it.
pub(crate) const MAX_REWRITE_MIB: usize = 96;

/// The ids of one index that writes may look up in segments at once.
pub(crate) const LOOKUP_IDS_PER_CORE: usize = 2_048;

pub(crate) struct Node {
    pub environment: Environment,
    pub store: Store,
    pub membership: Membership,
    pub catalog: CatalogService,
    pub config: IndexerConfig,
    pub metrics: Metrics,
    pub log_metrics: LogMetrics,
    pub clock: RetentionClock,
    pub segments: Arc<SegmentStorage>,
    /// Every shard whose head names the current stream, served or not.
    pub shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    pub uncommitted_bytes: ByteCounter,
    pub delayed_bytes: ByteCounter,
    /// Of batches that have passed admission and are on their way.
    pub expected_bytes: ByteCounter,
    pub checkpoint_bytes: ByteCounter,
    pub id_hash_bytes: ByteCounter,
    pub write_rates: Mutex<WriteRates>,
    pub tombstone_budget: Arc<dunlin_core::MemoryBudget>,
    pub table_budget: Arc<TableBudget>,
    /// One permit per decoded continuation of a write batch.
    pub continuation_permits: Semaphore,
    pub builds: BuildLimiter,
    pub view_pacer: Mutex<ViewPacer>,
    pub set_builds: crate::shard::set_view::SetBuildPacer,
    /// One permit per byte of input. Small merges have their own, so that they never wait for a large one.
    pub small_merge_permits: Semaphore,
    pub large_merge_permits: Semaphore,
    /// Has one permit, which a build or merge of an id directory holds.
    pub directory_permits: Semaphore,
    /// One permit per id hash that is being read.
    pub id_read_permits: Semaphore,
    pub warming_permits: Semaphore,
    pub upload_limiter: UploadLimiter,
    /// By a hash of the index. A batch holds one from its first merge outside the shard's lock until it is logged, so
    /// that concurrent updates of a large document do not void each other's merges.
    pub update_locks: [tokio::sync::Mutex<()>; 256],
    /// For the stored sources that updates read. In the node's budget they would leave no room for their own merges.
    pub source_budget: Arc<dunlin_core::MemoryBudget>,
    /// One permit per MiB of the large sources that a batch has read for its next record. `source_budget` refuses no
    /// request for its own memory, and one request may update every shard at once.
    pub rewrite_permits: Semaphore,
    /// Gets of large sources begin one at a time.
    pub large_get_queue: tokio::sync::Mutex<()>,
    /// By a hash of the index, so that a segment that cannot be read delays no other index. One permit per id of a batch.
    pub lookup_permits: [Semaphore; 256],
    pub field_sampler: Arc<FieldSampler>,
    pub recovery: Recovery,
    pub logged_shards: LoggedShardCache,
    /// The shards whose history could not be loaded. They are claimed only with their whole manifest.
    pub damaged_histories: Mutex<BTreeSet<ShardId>>,
    /// The last stream that has passed `retirement::approve_stream`.
    pub approved_stream: tokio::sync::Mutex<Option<StreamId>>,
    /// Held during an upload probe for another indexer.
    pub peer_probe_lock: tokio::sync::Mutex<()>,
    pub is_draining: AtomicBool,
    /// Wakes the assignment loop.
    pub assignment_signal: Notify,
    /// Wakes parked requests when a shard begins to be served, or the assignment changes.
    pub serving_signal: Notify,
    pub drained_signal: Notify,
}

impl Node {
    pub(crate) fn new(
        environment: &Environment,
        store: Store,
        cache: ByteCache,
        membership: Membership,
        catalog: CatalogService,
        config: IndexerConfig,
    ) -> Self {
        Self {
            environment: environment.clone(),
            segments: Arc::new(SegmentStorage::new(
                environment,
                store.clone(),
                cache,
                membership.get_rpc_client().clone(),
                &config,
            )),
            store,
            membership,
            catalog,
            metrics: Metrics::register(environment),
            log_metrics: LogMetrics::register(environment),
            clock: RetentionClock::new(environment.clone()),
            shards: RwLock::default(),
            uncommitted_bytes: ByteCounter::default(),
            delayed_bytes: ByteCounter::default(),
            expected_bytes: ByteCounter::default(),
            checkpoint_bytes: ByteCounter::default(),
            id_hash_bytes: ByteCounter::default(),
            write_rates: Mutex::default(),
            tombstone_budget: dunlin_core::MemoryBudget::new(
                environment.get_memory_budget().get_capacity() / 2,
            ),
            table_budget: TableBudget::new(environment.get_memory_budget()),
            continuation_permits: Semaphore::new(MAX_DECODED_CONTINUATION_COUNT),
            builds: BuildLimiter::new(environment, config.max_build_bytes),
            view_pacer: Mutex::default(),
            set_builds: Default::default(),
            small_merge_permits: Semaphore::new(config.max_merge_bytes as usize / 4),
            large_merge_permits: Semaphore::new(config.max_merge_bytes as usize),
            directory_permits: Semaphore::new(1),
            id_read_permits: Semaphore::new(MAX_READ_ID_COUNT as usize),
            warming_permits: Semaphore::new(config.max_merge_bytes as usize / 2),
            upload_limiter: UploadLimiter::new(environment),
            source_budget: dunlin_core::MemoryBudget::new(environment.get_memory_budget().get_capacity() / 2),
            rewrite_permits: Semaphore::new(MAX_REWRITE_MIB),
            large_get_queue: Default::default(),
            update_locks: std::array::from_fn(|_| Default::default()),
            lookup_permits: std::array::from_fn(|_| {
                Semaphore::new(LOOKUP_IDS_PER_CORE * environment.get_core_count())
            }),
            field_sampler: Arc::default(),
            logged_shards: LoggedShardCache::new(),
            recovery: Recovery::default(),
            damaged_histories: Mutex::default(),
            approved_stream: Default::default(),
            peer_probe_lock: Default::default(),
            config,
            is_draining: AtomicBool::new(false),
            assignment_signal: Notify::new(),
            serving_signal: Notify::new(),
            drained_signal: Notify::new(),
        }
    }

    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.environment.get_monotonic_time()
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Acquire)
    }

    pub(crate) fn get_served_shard(&self, id: ShardId) -> Result<Arc<Shard>> {
        self.get_shard(id, Shard::is_serving)
    }

    pub(crate) fn get_shard(&self, id: ShardId, is_ready: fn(&Shard) -> bool) -> Result<Arc<Shard>> {
        let shard = self.shards.read().get(&id).filter(|shard| is_ready(shard)).cloned();
        shard.ok_or_else(|| create_not_owner_error(id))
    }

    pub(crate) fn is_assigned(&self, shard: ShardId) -> bool {
        let owner = self.membership.get_state().shard_owners.get(usize::from(shard.0)).copied().flatten();
        owner == Some(self.membership.get_node_id()) && !self.is_draining()
    }

    /// Holds a request while this node is taking over the shards of all its `parts`, so that it is sent only once.
    pub(crate) async fn park_request<T>(
        &self,
        parts: &[T],
        get_shard: fn(&T) -> ShardId,
        is_ready: fn(&Shard) -> bool,
    ) {
        let is_pending = |shard| self.get_shard(shard, is_ready).is_err() && self.is_assigned(shard);
        let must_wait = || !parts.is_empty() && parts.iter().map(get_shard).all(is_pending);
        if !must_wait() {
            return;
        }
        let wait = async {
            loop {
                let notified = self.serving_signal.notified();
                if !must_wait() {
                    return;
                }
                notified.await;
            }
        };
        Box::pin(self.environment.run_with_timeout(PARKING_TIMEOUT, wait)).await;
    }

    pub(crate) async fn wait_for_shard(&self, shard: ShardId) -> Result<Arc<Shard>> {
        self.park_request(&[shard], |&shard| shard, Shard::is_serving).await;
        self.get_served_shard(shard)
    }

    pub(crate) fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    pub(crate) fn report_error(&self, activity: impl Display, error: &Error) {
        self.metrics.background_errors.inc();
        if error.kind.is_transient() {
            tracing::info!(%error, "{activity} failed");
        } else {
            tracing::error!(%error, "{activity} failed");
        }
    }

    pub(crate) async fn wait_before_retry(&self, activity: &str, error: &Error) {
        self.report_error(activity, error);
        let delay = if error.kind.is_transient() { RETRY_DELAY } else { RETRY_DELAY * 5 };
        self.environment.sleep(self.environment.apply_jitter(delay)).await;
    }

    pub(crate) async fn retry_until_success<T, F: Future<Output = Result<T>>>(
        &self,
        activity: &str,
        attempt: impl Fn() -> F,
    ) -> T {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => self.wait_before_retry(activity, &error).await,
            }
        }
    }

    /// Repeats the swap until it is decided.
    pub(crate) async fn swap_head(
        &self,
        shard: ShardId,
        expected: Option<&ETag>,
        head: Bytes,
    ) -> SwapOutcome {
        let key = layout::format_head_key(shard);
        let swap = || self.store.compare_and_swap(&key, expected.cloned(), vec![head.clone()]);
        self.retry_until_success("swapping a head", swap).await
    }
}

pub(crate) fn create_not_owner_error(shard: ShardId) -> Error {
    format_error!(NotOwner, "this node does not serve shard {shard}")
}
