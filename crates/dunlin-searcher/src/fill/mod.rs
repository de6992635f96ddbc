//! Loads chunks into the cache: from disk, and otherwise from their `sources`.
//!
//! Invariants: every chunk is verified before it is cached or returned. A load has a level, the position
//! of this node in the chunk's tree, and waits only for loads of a lower level on other nodes, so nodes
//! that disagree about the tree cannot deadlock. A load that has passed the `budget` outlives its caller.

mod background;
mod budget;
mod sources;
mod store;
mod tree;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_cache::ByteCache;
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, Result, SegmentId};
use dunlin_protocol::SegmentLocation;
use dunlin_segment::verify_chunk;
use dunlin_store::Store;
use futures::future::{Either, join_all, maybe_done};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use self::background::BackgroundQueue;
use self::budget::{FillBudget, FillPermit, MAX_PERMIT_DURATION};
use self::sources::list_sources;
use self::tree::FillTree;
use crate::node::receive_result;
use crate::peers::Peers;
use crate::units::SegmentPlacement;

/// The level of a load that has no parent.
const TOP_LEVEL: u32 = 0;

/// Where a segment's bytes come from, and which searchers cache them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentSource {
    pub segment: SegmentId,
    pub location: SegmentLocation,
    pub placement: SegmentPlacement,
    /// Whether it has rows of about the last hour.
    pub is_recent: bool,
}

/// In descending order of priority. Loads of different classes are never batched together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FillClass {
    Fresh,
    Recent,
    Old,
}

impl FillClass {
    const ALL: [Self; 3] = [Self::Fresh, Self::Recent, Self::Old];
}

impl SegmentSource {
    fn get_class(&self) -> FillClass {
        match self.location {
            SegmentLocation::Fresh => FillClass::Fresh,
            _ if self.is_recent => FillClass::Recent,
            _ => FillClass::Old,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkRead {
    pub source: SegmentSource,
    pub chunk: ChunkRange,
    /// The level of the load that wants the chunk. Only loads below it are waited for.
    pub level: u32,
}

impl ChunkRead {
    /// A read for a search on this node, which may wait for any load.
    pub(crate) fn new(source: SegmentSource, chunk: ChunkRange) -> Self {
        Self { source, chunk, level: u32::MAX }
    }

    fn get_load_key(&self) -> LoadKey {
        (self.source.segment, self.chunk, self.level)
    }
}

type LoadKey = (SegmentId, ChunkRange, u32);
type ChunkSender = oneshot::Sender<Result<Bytes>>;

pub(crate) struct FillMetrics {
    pub peer_bytes: Counter,
    pub owner_bytes: Counter,
    pub store_bytes: Counter,
    pub recent_store_reads: Counter,
    pub corrupt_count: Counter,
}

pub(crate) struct ChunkLoader {
    peers: Arc<Peers>,
    store: Store,
    pub cache: ByteCache,
    /// One sender for each waiting search, which admission bounds.
    loads: Mutex<HashMap<LoadKey, Vec<ChunkSender>>>,
    pub budget: FillBudget,
    background: Mutex<BackgroundQueue>,
    /// The time at which the hedge budget is full again.
    hedge_refill_time: Mutex<MonotonicTime>,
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
    pub(crate) fn new(peers: Arc<Peers>, store: Store, cache: ByteCache) -> Arc<Self> {
        let register = |name, help| peers.environment.register_metric(name, help, Counter::default());
        let metrics = FillMetrics {
            peer_bytes: register("fill_peer_bytes", "Segment bytes loaded from other searchers"),
            owner_bytes: register("fill_owner_bytes", "Segment bytes loaded from shard owners"),
            store_bytes: register("fill_store_bytes", "Segment bytes loaded from the store"),
            recent_store_reads: register(
                "fill_recent_store_reads",
                "Store reads of segments of the last hour",
            ),
            corrupt_count: register("fill_corrupt_chunks", "Chunks that failed their checksum"),
        };
        Arc::new(Self {
            peers,
            store,
            cache,
            loads: Mutex::default(),
            budget: FillBudget::default(),
            background: Mutex::default(),
            hedge_refill_time: Mutex::default(),
            metrics,
        })
    }

    pub(crate) fn create_tree(&self) -> FillTree<'_> {
        FillTree::new(&self.peers)
    }

    /// Returns one result for each of `reads`. A segment that no longer exists is `SegmentUnavailable`.
    pub(crate) async fn load_chunks(self: &Arc<Self>, reads: &[ChunkRead]) -> Vec<Result<Bytes>> {
        let mut misses = FillClass::ALL.map(|_| Vec::new());
        let mut waits = Vec::with_capacity(reads.len());
        for read in reads {
            if let Some(bytes) = self.cache.get_from_memory(read.source.segment, read.chunk) {
                waits.push(Either::Left(bytes));
                continue;
            }
            let (sender, receiver) = oneshot::channel();
            waits.push(Either::Right(receiver));
            misses[read.source.get_class() as usize].push((*read, sender));
        }
        for (class, misses) in FillClass::ALL.into_iter().zip(misses).filter(|(_, misses)| !misses.is_empty())
        {
            let byte_count = misses.iter().map(|(read, _)| u64::from(read.chunk.length)).sum();
            let mut misses = misses.into_iter();
            match self.budget.select_batch_bytes(class, byte_count, self.peers.environment.get_core_count()) {
                None => self.start_loads(class, &mut misses, u64::MAX, None),
                Some(batch_bytes) => {
                    while misses.len() > 0 {
                        let permit = self.budget.acquire_permit(class).await;
                        self.start_loads(class, &mut misses, batch_bytes, Some(permit));
                    }
                }
            }
        }
        let mut results = Vec::with_capacity(waits.len());
        for wait in waits {
            results.push(match wait {
                Either::Left(bytes) => Ok(bytes),
                Either::Right(receiver) => receive_result(receiver).await,
            });
        }
        results
    }

    /// Takes from `misses` until the loads that it starts for them reach `max_bytes`.
    fn start_loads(
        self: &Arc<Self>,
        class: FillClass,
        misses: &mut impl Iterator<Item = (ChunkRead, ChunkSender)>,
        max_bytes: u64,
        permit: Option<FillPermit>,
    ) {
        let (mut tree, mut new_loads, mut byte_count) = (self.create_tree(), Vec::new(), 0);
        while byte_count < max_bytes
            && let Some((read, sender)) = misses.next()
        {
            // Another load may have ended during the wait for `permit`.
            if permit.is_some()
                && let Some(bytes) = self.cache.get_from_memory(read.source.segment, read.chunk)
            {
                let _ = sender.send(Ok(bytes));
                continue;
            }
            // A node that is not below the level of `read` skips its parent.
            let level = tree.find_position(&read.source).map(|position| position.level);
            let load =
                ChunkRead { level: level.filter(|level| *level < read.level).unwrap_or(TOP_LEVEL), ..read };
            let mut loads = self.loads.lock();
            let senders = loads.entry(load.get_load_key()).or_default();
            if senders.is_empty() {
                byte_count += u64::from(load.chunk.length);
                new_loads.push(load);
            }
            senders.push(sender);
        }
        if new_loads.is_empty() {
            return;
        }
        let loader = self.clone();
        self.peers.environment.spawn_task(async move {
            let mut completion = pin!(maybe_done(loader.run_loads(class, new_loads)));
            if let Some(_permit) = permit {
                loader.peers.environment.run_with_timeout(MAX_PERMIT_DURATION, completion.as_mut()).await;
            }
            completion.await;
        });
    }

    async fn read_from_disk(&self, read: &ChunkRead) -> Option<Bytes> {
        let bytes = self.cache.get_from_disk(read.source.segment, read.chunk).await?;
        self.verify_bytes(read, &bytes).is_ok().then_some(bytes)
    }

    fn verify_bytes(&self, read: &ChunkRead, bytes: &[u8]) -> Result<()> {
        verify_chunk(read.source.segment, read.chunk, bytes)
            .inspect_err(|_| _ = self.metrics.corrupt_count.inc())
    }

    fn complete_load(&self, load: &ChunkRead, result: Result<Bytes>) {
        let senders = self.loads.lock().remove(&load.get_load_key());
        senders.into_iter().flatten().for_each(|sender| drop(sender.send(result.clone())));
    }

    /// Completes `load` if `bytes` are its chunk.
    fn accept_bytes(&self, load: &ChunkRead, bytes: Bytes, byte_counter: &Counter) -> Result<()> {
        self.verify_bytes(load, &bytes)?;
        byte_counter.inc_by(bytes.len() as u64);
        let bytes = self.cache.insert_in_memory(load.source.segment, load.chunk.offset, bytes);
        // A fresh segment is merged away within seconds, and its owner has it until then.
        if load.source.location != SegmentLocation::Fresh {
            self.cache.insert_on_disk(load.source.segment, load.chunk.offset, bytes.clone());
        }
        self.complete_load(load, Ok(bytes));
        Ok(())
    }

    /// Completes every one of `loads`.
    async fn run_loads(&self, class: FillClass, loads: Vec<ChunkRead>) {
        let load_from_disk = async |load: ChunkRead| {
            let Some(bytes) = self.read_from_disk(&load).await else { return Some(load) };
            let bytes = self.cache.insert_in_memory(load.source.segment, load.chunk.offset, bytes);
            self.complete_load(&load, Ok(bytes));
            None
        };
        let loads = join_all(loads.into_iter().map(load_from_disk)).await.into_iter().flatten().collect();
        for (load, error) in self.load_from_sources(list_sources(class), loads).await {
            self.complete_load(&load, Err(error));
        }
    }
}
