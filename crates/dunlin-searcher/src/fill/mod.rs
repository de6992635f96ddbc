//! Loads chunks into the cache: from disk, and otherwise from their `sources`.
//!
//! Invariants: every chunk is verified before it is cached or returned. A load has a level, the position
//! of this node in the chunk's tree, and waits only for loads of a lower level on other nodes, so nodes
//! that disagree about the tree cannot deadlock. A load outlives the search that started it, unless the store is
//! saturated.

mod background;
mod neighbors;
mod sources;
mod store;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::{BoundedCache, ByteCache, InsertOptions, create_cache};
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, Result, SegmentId, Timestamp, format_error};
use dunlin_protocol::{SegmentEntry, SegmentLocation, declare_rpc};
use dunlin_scheduler::{Phase, Scheduler, Ticket};
use dunlin_segment::{SegmentReader, verify_chunk};
use dunlin_store::Store;
use dunlin_store::layout::format_data_key;
use futures::future::{Either, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

use self::background::BackgroundBudget;
use self::sources::Source;
use self::tree::FillTree;
use crate::config::RECENT_SPAN;
use crate::peers::{FILL_METHOD, Peers, Reply, StoreSaturation};
use crate::units::SegmentPlacement;

/// The level of a load that has no parent.
const TOP_LEVEL: u32 = 0;
/// Half of the disk's threads, so that a small round never queues behind all of a large one.
const MAX_DISK_READS_PER_ROUND: usize = 16;
/// Between the checks of a waiting load or search for a saturated store.
pub(crate) const SATURATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A node's replies report a saturation for this long after one of its loads has met it.
const SATURATION_REPORT_PERIOD: Duration = Duration::from_secs(1);

/// Where a segment's bytes come from, and which searchers cache them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentSource {
    pub segment: SegmentId,
    pub location: SegmentLocation,
    pub placement: SegmentPlacement,
    pub byte_count: u64,
    /// All chunks of its identifier filter, which have one length.
    pub filter: ChunkRange,
    /// Whether it has rows of about the last hour.
    pub is_recent: bool,
    /// Its reads are among too many to duplicate, so they leave the hedge budget to the fetch that follows.
    pub is_in_large_scan: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum StoreAccess {
    Allowed,
    /// As `Allowed`, but behind the reads of other searches of recent data, which never wait for such a load.
    Deferred,
    /// Another searcher cannot reach the store. The load is not passed on again.
    Forwarded,
    /// The search has already waited in vain for the object's prefix.
    Skipped,
    /// No search waits for the load, so it spares the owner.
    Preferred,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkRead {
    pub source: SegmentSource,
    pub chunk: ChunkRange,
    /// The level of the load that wants the chunk. Only loads below it are waited for.
    pub level: u32,
    pub store_access: StoreAccess,
}

impl ChunkRead {
    /// A read for a search on this node, which may wait for any load.
    pub(crate) fn new(source: SegmentSource, chunk: ChunkRange) -> Self {
        Self { source, chunk, level: u32::MAX, store_access: StoreAccess::Allowed }
    }

    fn get_load_key(&self) -> LoadKey {
        (
            self.source.segment,
            self.chunk,
            self.level,
            self.store_access,
            self.source.location == SegmentLocation::Fresh,
        )
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FillRequest {
    pub reads: Vec<ChunkRead>,
    /// The receiver asks no other source, so it need not be above the sender in the fill tree.
    pub is_cache_only: bool,
}

// One result for each chunk, in order.
declare_rpc!(FILL_METHOD, FillRequest => Reply<dunlin_protocol::Compressed<Vec<Result<Bytes>>>>);

/// Waits for the result of a background task, which ends without one only when the node stops.
async fn receive_result<T>(receiver: oneshot::Receiver<Result<T>>) -> Result<T> {
    receiver.await.unwrap_or_else(|_| Err(format_error!(Unavailable, "the searcher has stopped")))
}

/// The flag marks a load of a fresh segment, which fails with its owner. A read that knows of the commit must not join it.
type LoadKey = (SegmentId, ChunkRange, u32, StoreAccess, bool);

/// A chunk, and the phase that names its source.
type LoadedChunk = (Bytes, Phase);

#[derive(Default)]
struct RunningLoad {
    /// Whether a search that has passed `Ticket::admit_store_wait` has waited for it.
    is_admitted: bool,
    /// One for each waiting search, which admission bounds.
    senders: Vec<oneshot::Sender<Result<LoadedChunk>>>,
}

/// The load that `read` starts or joins. A node that is not below the level of `read` skips its parent.
fn create_load(tree: &mut FillTree<'_>, read: &ChunkRead) -> ChunkRead {
    let level = tree.find_position(&read.source).map(|position| position.level);
    ChunkRead { level: level.filter(|level| *level < read.level).unwrap_or(TOP_LEVEL), ..*read }
}

/// Why chunks are loaded.
#[derive(Clone, Copy)]
pub(crate) enum FillCause {
    Search,
    Fetch,
    Prefetch,
    NewReplica,
    MovedReplica,
    Standby,
    /// The segment's owner has served several fetches that lacked them.
    RepeatedFetch,
    /// The segment's home has served several searches that lacked them.
    RepeatedSearch,
    /// A child in the fill tree has asked for them.
    Child,
    /// A home's small chunks.
    Warming,
    /// Its large ones, which mostly fetches read.
    RowWarming,
}

impl SegmentSource {
    pub(crate) fn new(entry: &SegmentEntry, placement: SegmentPlacement, wall_time: Timestamp) -> Self {
        let (summary, location) = (&entry.summary, entry.location);
        let length = summary.filter_chunk_length.saturating_mul(summary.filter_chunk_count.into());
        Self {
            segment: summary.id,
            location,
            placement,
            byte_count: summary.byte_count,
            filter: ChunkRange { offset: summary.footer.offset.saturating_sub(length.into()), length },
            is_recent: location == SegmentLocation::Fresh
                || summary.time_range.end >= wall_time.saturating_sub(RECENT_SPAN),
            is_in_large_scan: false,
        }
    }

    /// Loads of different classes are never batched together, since the older ones may wait for the store.
    fn get_age_class(&self) -> &'static str {
        match self.location {
            SegmentLocation::Fresh => "fresh",
            _ if self.is_recent => "recent",
            _ => "old",
        }
    }

    fn list_labels(&self, cause: FillCause) -> FillLabels {
        let cause = [
            "search",
            "fetch",
            "prefetch",
            "new_replica",
            "moved_replica",
            "standby",
            "repeated_fetch",
            "repeated_search",
            "child",
            "warming",
            "row_warming",
        ][cause as usize];
        let unit = if self.placement.unit.is_shard_unit() { "shard" } else { "range_or_slot" };
        let age = self.get_age_class();
        let size = match self.byte_count {
            ..262_144 => "under_256_kib",
            262_144..2_097_152 => "under_2_mib",
            _ => "large",
        };
        [("cause", cause), ("unit", unit), ("age", age), ("segment", size)]
    }
}

type FillLabels = [(&'static str, &'static str); 4];

pub(crate) struct FillMetrics {
    missed_bytes: Family<FillLabels, Counter>,
    /// Received from any source, or sent to a child.
    pub transferred_bytes: Counter,
    pub peer_bytes: Counter,
    pub owner_bytes: Counter,
    pub store_bytes: Counter,
    pub recent_store_reads: Counter,
    pub corrupt_count: Counter,
}

pub(crate) struct ChunkLoader {
    pub peers: Arc<Peers>,
    pub store: Store,
    pub cache: ByteCache,
    /// Parsed footers.
    pub readers: BoundedCache<SegmentId, Arc<SegmentReader>>,
    claims: neighbors::ChunkClaims,
    neighbor_kib: Semaphore,
    loads: Mutex<HashMap<LoadKey, RunningLoad>>,
    scheduler: Arc<Scheduler>,
    budget: BackgroundBudget,
    /// The time at which the hedge budget is full again.
    hedge_refill_time: Mutex<MonotonicTime>,
    /// The latest that a load has met, and when.
    saturation: Mutex<(StoreSaturation, MonotonicTime)>,
    pub metrics: FillMetrics,
}

/// Splits `reads` into batches of about `batch_bytes`.
pub(crate) fn split_reads(reads: &[ChunkRead], batch_bytes: u64) -> impl Iterator<Item = &[ChunkRead]> {
    let mut byte_count = 0;
    reads.split_inclusive(move |read| {
        byte_count += u64::from(read.chunk.length);
        byte_count >= batch_bytes && std::mem::take(&mut byte_count) > 0
    })
}

impl ChunkLoader {
    pub(crate) fn new(
        peers: Arc<Peers>,
        store: Store,
        cache: ByteCache,
        scheduler: Arc<Scheduler>,
        reader_cache_bytes: u64,
    ) -> Arc<Self> {
        let register = |name, help| peers.environment.register_metric(name, help, Counter::default());
        let metrics = FillMetrics {
            missed_bytes: peers.environment.register_metric(
                "fill_missed_bytes",
                "Segment bytes that were not in memory, by cause and kind of segment",
                Family::default(),
            ),
            transferred_bytes: Counter::default(),
            peer_bytes: register(
                "fill_peer_bytes",
                "Segment bytes received from other searchers, compressed",
            ),
            owner_bytes: register("fill_owner_bytes", "Segment bytes received from shard owners, compressed"),
            store_bytes: register("fill_store_bytes", "Segment bytes loaded from the store"),
            recent_store_reads: register(
                "fill_recent_store_reads",
                "Store reads of segments of the last hour",
            ),
            corrupt_count: register("fill_corrupt_chunks", "Chunks that failed their checksum"),
        };
        Arc::new(Self {
            neighbor_kib: Semaphore::new(
                neighbors::PENDING_NEIGHBOR_KIB_PER_CORE * peers.environment.get_core_count(),
            ),
            peers,
            store,
            cache,
            readers: create_cache(reader_cache_bytes, |reader| reader.get_memory_size()),
            claims: Default::default(),
            loads: Mutex::default(),
            scheduler,
            budget: BackgroundBudget::default(),
            hedge_refill_time: Mutex::default(),
            saturation: Mutex::default(),
            metrics,
        })
    }

    fn create_tree(&self) -> FillTree<'_> {
        FillTree::new(&self.peers)
    }

    /// Returns one result for each of `reads`. A segment that no longer exists is `SegmentUnavailable`.
    pub(crate) async fn load_chunks(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        cause: FillCause,
    ) -> Vec<Result<Bytes>> {
        self.load_chunks_until_stall(reads, cause, None, None).await
    }

    pub(crate) async fn serve_fill_request(self: &Arc<Self>, request: &FillRequest) -> Vec<Result<Bytes>> {
        let read_cached_chunk = async |read: &ChunkRead| {
            let bytes = match self.cache.get_from_memory(read.source.segment, read.chunk) {
                None => self.cache.get_from_disk(read.source.segment, read.chunk).await,
                bytes => bytes,
            };
            bytes.ok_or_else(|| format_error!(Unavailable, "the chunk is not cached"))
        };
        let results = match request.is_cache_only {
            true => join_all(Vec::from_iter(request.reads.iter().map(read_cached_chunk))).await,
            false => self.load_chunks(&request.reads, FillCause::Child).await,
        };
        self.metrics.transferred_bytes.inc_by(results.iter().flatten().map(|bytes| bytes.len() as u64).sum());
        results
    }

    /// Refuses the search of `ticket` if too many wait for the store, unless that would save none of `reads`.
    pub(crate) fn admit_reads(
        &self,
        ticket: &Ticket,
        reads: &[ChunkRead],
        max_search_count: usize,
    ) -> Result<()> {
        let mut tree = self.create_tree();
        let keys = Vec::from_iter(reads.iter().map(|read| create_load(&mut tree, read).get_load_key()));
        let is_needed_anyway = |key: &LoadKey| {
            let is_admitted = self.loads.lock().get(key).map(|load| load.is_admitted);
            is_admitted.unwrap_or_else(|| self.cache.get_from_memory(key.0, key.1).is_some())
        };
        if !keys.iter().all(is_needed_anyway) {
            ticket.admit_store_wait(max_search_count)?;
            let mut loads = self.loads.lock();
            keys.iter()
                .for_each(|key| loads.get_mut(key).into_iter().for_each(|load| load.is_admitted = true));
        }
        Ok(())
    }

    /// Once it has waited `stall_timeout` for one chunk, all that have not arrived are `Unavailable`.
    pub(crate) async fn load_chunks_until_stall(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        cause: FillCause,
        ticket: Option<&Ticket>,
        stall_timeout: Option<Duration>,
    ) -> Vec<Result<Bytes>> {
        let (mut tree, is_admitted) = (self.create_tree(), ticket.is_some_and(Ticket::is_store_waiter));
        let mut new_loads = BTreeMap::<_, Vec<_>>::new();
        let mut waits = Vec::with_capacity(reads.len());
        for read in reads {
            if let Some(bytes) = self.cache.get_from_memory(read.source.segment, read.chunk) {
                waits.push(Either::Left(bytes));
                continue;
            }
            let (sender, receiver) = oneshot::channel();
            waits.push(Either::Right(receiver));
            let load = create_load(&mut tree, read);
            let mut loads = self.loads.lock();
            let running_load = loads.entry(load.get_load_key()).or_default();
            running_load.is_admitted |= is_admitted;
            let senders = &mut running_load.senders;
            if senders.is_empty() {
                self.metrics
                    .missed_bytes
                    .get_or_create(&load.source.list_labels(cause))
                    .inc_by(load.chunk.length.into());
                new_loads.entry((load.source.get_age_class(), load.store_access)).or_default().push(load);
            }
            senders.push(sender);
        }
        for loads in new_loads.into_values() {
            self.peers.environment.spawn_task(self.clone().run_loads(loads));
        }
        let (mut results, mut has_stalled) = (Vec::with_capacity(waits.len()), false);
        let mut wait_start_time = self.peers.environment.get_monotonic_time();
        let mut record_wait = |(bytes, phase): LoadedChunk| {
            if let Some(ticket) = ticket {
                let now = self.peers.environment.get_monotonic_time();
                ticket.add_phase_time(phase, now - std::mem::replace(&mut wait_start_time, now));
            }
            bytes
        };
        for (wait, ChunkRead { source, .. }) in waits.into_iter().zip(reads) {
            results.push(match (wait, stall_timeout.filter(|_| source.location != SegmentLocation::Fresh)) {
                (Either::Left(bytes), _) => Ok(bytes),
                (Either::Right(receiver), None) => receive_result(receiver).await.map(&mut record_wait),
                (Either::Right(mut receiver), Some(timeout)) => {
                    let result = match has_stalled {
                        true => receiver.try_recv().ok(),
                        false => {
                            self.peers.environment.run_with_timeout(timeout, receive_result(receiver)).await
                        }
                    };
                    has_stalled |= result.is_none();
                    let segment = source.segment;
                    result
                        .unwrap_or_else(|| {
                            Err(format_error!(
                                Unavailable,
                                "the store sent nothing of segment {segment} for {timeout:.1?}"
                            ))
                        })
                        .map(&mut record_wait)
                }
            });
        }
        results
    }

    async fn read_from_disk(&self, read: &ChunkRead) -> Option<Bytes> {
        let bytes = self.cache.get_from_disk(read.source.segment, read.chunk).await?;
        self.verify_bytes(read, &bytes).is_ok().then_some(bytes)
    }

    fn verify_bytes(&self, read: &ChunkRead, bytes: &[u8]) -> Result<()> {
        verify_chunk(read.source.segment, read.chunk, bytes)
            .inspect_err(|_| _ = self.metrics.corrupt_count.inc())
    }

    fn complete_load(&self, load: &ChunkRead, result: Result<LoadedChunk>) {
        let senders = self.loads.lock().remove(&load.get_load_key()).map(|load| load.senders);
        senders.into_iter().flatten().for_each(|sender| drop(sender.send(result.clone())));
    }

    fn insert_in_cache(&self, ChunkRead { source, chunk, .. }: &ChunkRead, bytes: Bytes) -> Bytes {
        let is_remote =
            |unit| !self.peers.topology.get_topology().is_serving(unit, self.peers.membership.get_node_id());
        // A fresh segment is merged away within seconds, and its owner has it until then. A home answers sooner than a disk.
        let is_written_back =
            source.location != SegmentLocation::Fresh && !source.placement.fetch_unit.is_some_and(is_remote);
        let options = InsertOptions { is_written_back, expects_reuse: source.is_recent };
        self.cache.insert_chunk(source.segment, chunk.offset, bytes, options)
    }

    /// Completes `load` if `bytes`, which share no buffer, are its chunk. `phase` names their source.
    fn accept_bytes(&self, load: &ChunkRead, bytes: Bytes, phase: Phase) -> Result<()> {
        self.verify_bytes(load, &bytes)?;
        self.metrics.transferred_bytes.inc_by(bytes.len() as u64);
        let bytes = self.insert_in_cache(load, bytes);
        self.complete_load(load, Ok((bytes, phase)));
        Ok(())
    }

    /// Completes every one of `loads`, which are of one age class and `store_access`, and not empty.
    async fn run_loads(self: Arc<Self>, loads: Vec<ChunkRead>) {
        let sources: &[_] = match loads[0].source.location {
            SegmentLocation::Fresh => &[Source::Parent, Source::Owner],
            _ if loads[0].store_access == StoreAccess::Preferred => &[Source::Parent, Source::Store],
            _ => &[Source::Home, Source::Parent, Source::Owner, Source::Store],
        };
        let load_from_disk = async |load: ChunkRead| {
            let Some(bytes) = self.read_from_disk(&load).await else { return Some(load) };
            let bytes = Bytes::copy_from_slice(&bytes);
            self.complete_load(&load, Ok((self.insert_in_cache(&load, bytes), Phase::DiskLoad)));
            None
        };
        let (disk_loads, remote_loads): (Vec<_>, Vec<_>) =
            loads.into_iter().partition(|load| self.cache.is_on_disk(load.source.segment, load.chunk));
        let window = Semaphore::new(sources::WINDOW_BYTES);
        let run_disk_loads = async {
            let reads =
                stream::iter(disk_loads).map(load_from_disk).buffer_unordered(MAX_DISK_READS_PER_ROUND);
            let missed_loads: Vec<_> = reads.collect().await;
            self.run_remote_loads(sources, missed_loads.into_iter().flatten().collect(), &window).await;
        };
        futures::join!(self.run_remote_loads(sources, remote_loads, &window), run_disk_loads);
    }

    async fn run_remote_loads(&self, sources: &[Source], loads: Vec<ChunkRead>, window: &Semaphore) {
        let failed_loads = tokio::select! {
            biased;
            failed_loads = self.load_from_sources(sources, loads.clone(), window) => failed_loads,
            () = self.remove_abandoned_loads(&loads) => return,
        };
        for (load, error) in failed_loads {
            self.complete_load(&load, Err(error));
        }
    }

    /// Returns once the store is saturated and none of `loads` has a waiter.
    async fn remove_abandoned_loads(&self, loads: &[ChunkRead]) {
        loop {
            self.peers.environment.sleep(SATURATION_CHECK_INTERVAL).await;
            let saturation = self.find_store_saturation(loads);
            if saturation == StoreSaturation::None {
                continue;
            }
            *self.saturation.lock() = (saturation, self.peers.environment.get_monotonic_time());
            let mut senders_by_load = self.loads.lock();
            let mut senders = loads
                .iter()
                .filter_map(|load| senders_by_load.get(&load.get_load_key()))
                .flat_map(|load| &load.senders);
            if senders.all(oneshot::Sender::is_closed) {
                return loads.iter().for_each(|load| drop(senders_by_load.remove(&load.get_load_key())));
            }
        }
    }

    pub(crate) fn is_store_saturated(&self, source: &SegmentSource) -> bool {
        let SegmentLocation::Committed { object, .. } = source.location else { return false };
        self.store.are_reads_saturated(&format_data_key(source.segment.shard, object.epoch, object.number))
    }

    /// The worst that one of `reads` meets.
    pub(crate) fn find_store_saturation(&self, reads: &[ChunkRead]) -> StoreSaturation {
        let mut tree = self.create_tree();
        let find_saturation = |reads: &[ChunkRead]| {
            let source = &reads[0].source;
            match self.is_store_saturated(source) {
                true if self.store.are_reads_paced() => Some(StoreSaturation::Paced),
                true => Some(StoreSaturation::Queued),
                false if source.location == SegmentLocation::Fresh => None,
                false => tree
                    .find_position(source)
                    .map(|position| self.peers.get_store_saturation(position.parent.id)),
            }
        };
        reads
            .chunk_by(|left, right| left.source == right.source)
            .filter_map(find_saturation)
            .max()
            .unwrap_or_default()
    }

    pub(crate) fn get_recent_saturation(&self) -> StoreSaturation {
        let (saturation, time) = *self.saturation.lock();
        match self.peers.environment.get_monotonic_time() - time < SATURATION_REPORT_PERIOD {
            true => saturation,
            false => StoreSaturation::None,
        }
    }
}
