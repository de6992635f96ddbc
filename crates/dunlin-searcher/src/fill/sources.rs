//! The ordered sources of a chunk that this node lacks, and the walk through them. See `journal/read-path.md`.
//!
//! Invariant: a load completes as soon as any source returns its verified bytes. It fails only once every source
//! that was asked has ended without them, or with a parent's error that the next source would repeat.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Member;
use dunlin_core::{Error, ErrorKind, HashSet, format_error};
use dunlin_protocol::{ReadChunksRequest, SegmentLocation};
use dunlin_scheduler::Phase;
use futures::future::{BoxFuture, Either, join_all, select};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::store::{FULL_READ_BYTES, Hedge};
use super::{ChunkLoader, ChunkRead, FillRequest, StoreAccess, TOP_LEVEL, split_reads};

/// Bounds the time for which one response occupies the I/O thread of either side.
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// What one round has requested from other nodes at a time, so that a small round never queues behind all of a large one.
pub(super) const WINDOW_BYTES: usize = 4 << 20;
/// A batch leaves the window after this time, since its source may be waiting for the store.
const MAX_WINDOW_DURATION: Duration = Duration::from_millis(50);
/// A home answers from its caches, and a parent has fresh chunks from the owner's memory. The next source is asked too after a delay that grows with the batch, since a small one
/// costs little to ask for again.
const MIN_HOME_HEDGE_DELAY: Duration = Duration::from_millis(15);
const HOME_HEDGE_DELAY_PER_KIB: Duration = Duration::from_micros(60);
/// A busier searcher is spared the loads that no search waits for.
const MAX_SOURCE_LOAD_PERCENT: u8 = 50;
/// The next source is asked too if an owner has not answered after this time.
const OWNER_HEDGE_DELAY: Duration = Duration::from_millis(100);
const OWNER_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a stall of the store.
const MAX_STORE_SILENCE: Duration = Duration::from_secs(2);
/// An owner's budget for stored chunks refills within this time.
const OWNER_RETRY_INTERVAL: Duration = Duration::from_millis(400);
const PEER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// The caches of a searcher that serves the segment's fetches.
    Home,
    /// This node's parent in the fill tree, which walks its own sources.
    Parent,
    Owner,
    Store,
}

/// Loads that are not complete, each with the error of the last source.
pub(super) type FailedLoads = Vec<(ChunkRead, Error)>;

fn fail_loads(loads: &[ChunkRead], cause: &str) -> FailedLoads {
    let create_error = |segment| format_error!(SegmentUnavailable, "cannot read segment {segment}: {cause}");
    loads.iter().map(|load| (*load, create_error(load.source.segment))).collect()
}

impl ChunkLoader {
    /// Completes those of `loads` that one of `sources` has.
    pub(super) fn load_from_sources<'a>(
        &'a self,
        sources: &'a [Source],
        loads: Vec<ChunkRead>,
        window: &'a Semaphore,
    ) -> BoxFuture<'a, FailedLoads> {
        Box::pin(async move {
            let (source, next_sources) = match sources {
                _ if loads.is_empty() => return Vec::new(),
                [] => return fail_loads(&loads, "its shard has no owner"),
                [Source::Store, ..] if loads[0].store_access == StoreAccess::Skipped => {
                    let error = format_error!(Unavailable, "an earlier read from the store has failed");
                    return loads.into_iter().map(|load| (load, error.clone())).collect();
                }
                [Source::Store, ..] => return self.load_from_store_or_peer(&loads).await,
                [source, next_sources @ ..] => (*source, next_sources),
            };
            let (mut tree, state) = (self.create_tree(), self.peers.membership.get_state());
            let (mut loads_by_node, mut skipped) = (BTreeMap::new(), Vec::new());
            for load in loads {
                let member = match source {
                    Source::Home => tree.find_home(&load.source),
                    Source::Parent => tree
                        .find_position(&load.source)
                        .filter(|position| position.level <= load.level)
                        .map(|position| position.parent)
                        // Reads of the store are not billed as traffic between zones.
                        .filter(|parent| {
                            load.store_access != StoreAccess::Preferred
                                || self.peers.is_in_local_zone(parent)
                                    && parent.load_percent <= MAX_SOURCE_LOAD_PERCENT
                        }),
                    _ => state.get_shard_owner(load.source.segment.shard).cloned(),
                };
                match member {
                    Some(member) => {
                        loads_by_node.entry(member.id).or_insert((member, Vec::new())).1.push(load)
                    }
                    None => skipped.push(load),
                }
            }
            let mut batches = Vec::new();
            for (member, loads) in loads_by_node.values() {
                for batch in split_reads(loads, MAX_BATCH_BYTES) {
                    batches.push(self.load_batch(source, member, next_sources, batch, window));
                }
            }
            let (batches, skipped) =
                futures::join!(join_all(batches), self.load_from_sources(next_sources, skipped, window));
            batches.into_iter().flatten().chain(skipped).collect()
        })
    }

    /// Loads `batch` from `member`, which is its `source`, and the remainder from `next_sources`.
    async fn load_batch(
        &self,
        source: Source,
        member: &Arc<Member>,
        next_sources: &[Source],
        batch: &[ChunkRead],
        window: &Semaphore,
    ) -> FailedLoads {
        let environment = &self.peers.environment;
        let byte_count = batch.iter().map(|load| load.chunk.length as usize).sum::<usize>();
        let permits = window.acquire_many(byte_count.min(WINDOW_BYTES) as u32).await;
        let mut call = pin!(async {
            match source {
                Source::Home => self.load_from_searcher(member, batch, true).await,
                Source::Parent => {
                    // A parent that is being replaced has no use for the segment.
                    let is_replaced = self.create_tree().is_draining(&batch[0].source, member);
                    self.load_from_searcher(
                        member,
                        batch,
                        is_replaced && batch[0].store_access == StoreAccess::Preferred,
                    )
                    .await
                }
                _ => self.load_from_owner(member, batch).await,
            }
        });
        let mut attempt = pin!(async {
            let failed = environment.run_with_timeout(MAX_WINDOW_DURATION, &mut call).await;
            drop(permits);
            if let Some(failed) = failed { failed } else { call.await }
        });
        // A parent that answers probes may be waiting for the store, which a hedge would load further.
        let is_from_memory = source == Source::Home
            || source == Source::Parent && batch[0].source.location == SegmentLocation::Fresh;
        let is_hedged = async {
            if is_from_memory {
                environment
                    .sleep(MIN_HOME_HEDGE_DELAY + HOME_HEDGE_DELAY_PER_KIB * (byte_count >> 10) as u32)
                    .await;
                // The budget keeps a slow owner from getting the requests of all replicas.
                return source == Source::Home || self.reserve_hedges(Hedge::AfterDelay, [byte_count as u64]);
            }
            self.peers.environment.sleep(OWNER_HEDGE_DELAY).await;
            self.reserve_hedges(Hedge::AfterDelay, [FULL_READ_BYTES])
        };
        tokio::select! {
            biased;
            failed = &mut attempt => return match next_sources {
                [] => failed,
                _ => self.load_from_sources(next_sources, failed.into_iter().map(|(load, _)| load).collect(), window).await,
            },
            true = is_hedged, if is_from_memory || next_sources == [Source::Store] => {}
        }
        let (attempt_failures, mut hedge_failures) =
            match select(attempt, self.load_from_sources(next_sources, batch.to_vec(), window)).await {
                Either::Left((failed, _)) | Either::Right((failed, _)) if failed.is_empty() => return failed,
                Either::Left((failed, hedge)) => (failed, hedge.await),
                Either::Right((failed, attempt)) => (attempt.await, failed),
            };
        let incomplete: HashSet<_> = attempt_failures.iter().map(|(load, _)| load.get_load_key()).collect();
        hedge_failures.retain(|(load, _)| incomplete.contains(&load.get_load_key()));
        hedge_failures
    }

    /// While a store answers no request of this node, other searchers are asked to read it, and owners are asked again for what
    /// they have declined. `loads` is not empty.
    async fn load_from_store_or_peer(&self, loads: &[ChunkRead]) -> FailedLoads {
        let (completed, window) = (&Mutex::new(HashSet::default()), &Semaphore::new(WINDOW_BYTES));
        let is_pending = |load: &ChunkRead| !completed.lock().contains(&load.get_load_key());
        let load_during_silence = async |asks_owner: bool| {
            let mut delay = PEER_CHECK_INTERVAL;
            loop {
                self.peers.environment.sleep(delay).await;
                let max_silence = if asks_owner { OWNER_RETRY_INTERVAL } else { MAX_STORE_SILENCE };
                if self.store.get_silence_duration() < max_silence {
                    continue;
                }
                let pending = Vec::from_iter(loads.iter().copied().filter(is_pending));
                let failed = if asks_owner {
                    let failed = self.load_from_sources(&[Source::Owner], pending.clone(), window).await;
                    failed.into_iter().map(|(load, _)| load).collect()
                } else {
                    let Some(peer) = self.peers.membership.select_other_searchers(1).pop() else { continue };
                    let batches =
                        split_reads(&pending, MAX_BATCH_BYTES).map(|batch| self.load_from_peer(&peer, batch));
                    join_all(batches.collect::<Vec<_>>()).await.concat()
                };
                let failed: HashSet<_> = failed.iter().map(ChunkRead::get_load_key).collect();
                completed
                    .lock()
                    .extend(pending.iter().map(ChunkRead::get_load_key).filter(|key| !failed.contains(key)));
                if !loads.iter().any(is_pending) {
                    return;
                }
                delay = if asks_owner { OWNER_RETRY_INTERVAL } else { delay * 2 };
            }
        };
        let has_other_sources = matches!(loads[0].store_access, StoreAccess::Allowed | StoreAccess::Deferred);
        let mut failed = tokio::select! {
            biased;
            failed = self.load_from_store(loads) => failed,
            () = load_during_silence(true), if has_other_sources => Vec::new(),
            () = load_during_silence(false), if has_other_sources => Vec::new(),
        };
        failed.retain(|(load, _)| is_pending(load));
        failed
    }

    /// Returns the loads that `peer` did not complete.
    async fn load_from_peer(&self, peer: &Arc<Member>, batch: &[ChunkRead]) -> Vec<ChunkRead> {
        let forward =
            |load: &ChunkRead| ChunkRead { level: TOP_LEVEL, store_access: StoreAccess::Forwarded, ..*load };
        let request = FillRequest { reads: batch.iter().map(forward).collect(), is_cache_only: false };
        let mut remaining = batch.to_vec();
        if let Some(response) = self.peers.call_unless_unresponsive(peer, &request).await {
            self.metrics.peer_bytes.inc_by(response.received_bytes);
            let mut results = response.value.into_iter();
            remaining.retain(|load| {
                results.next().is_none_or(|result| {
                    result.and_then(|bytes| self.accept_bytes(load, bytes, Phase::PeerLoad)).is_err()
                })
            });
        }
        remaining
    }

    async fn load_from_searcher(
        &self,
        member: &Arc<Member>,
        batch: &[ChunkRead],
        is_cache_only: bool,
    ) -> FailedLoads {
        let request = FillRequest { reads: batch.to_vec(), is_cache_only };
        let results = self.peers.call_unless_unresponsive(member, &request).await;
        let Some(results) = results.filter(|results| results.value.len() == batch.len()) else {
            return fail_loads(batch, "the searcher that caches it does not answer");
        };
        self.metrics.peer_bytes.inc_by(results.received_bytes);
        let mut failed = Vec::new();
        for (load, result) in batch.iter().zip(results.value) {
            match result.map(|bytes| self.accept_bytes(load, bytes, Phase::PeerLoad)) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => failed.push((*load, error)),
                // The parent alone may be partitioned from the owner or the store.
                Err(error) if error.kind == ErrorKind::Unavailable => failed.push((*load, error)),
                Err(error) => self.complete_load(load, Err(error)),
            }
        }
        failed
    }

    /// `batch` is not empty.
    async fn load_from_owner(&self, owner: &Member, batch: &[ChunkRead]) -> FailedLoads {
        // A node that loads continuously duplicates only small reads, so the store serves most bytes once.
        self.reserve_hedges(Hedge::Immediate, [FULL_READ_BYTES]);
        let (membership, shard) = (&self.peers.membership, batch[0].source.segment.shard);
        let request = ReadChunksRequest {
            chunks: batch.iter().map(|load| (load.source.segment, load.chunk)).collect(),
            is_stored: batch[0].source.location != dunlin_protocol::SegmentLocation::Fresh,
        };
        let response = tokio::select! {
            biased;
            response = membership.read_from_indexer(owner, &request, OWNER_TIMEOUT) => response,
            () = membership.wait_for_owner_change(shard, owner.id) => {
                return fail_loads(batch, &format!("shard {shard} has a new owner"));
            }
        };
        let mut chunks = match response {
            Ok(chunks) => {
                self.metrics.owner_bytes.inc_by(chunks.received_bytes);
                chunks.value.into_iter()
            }
            Err(error) => return fail_loads(batch, &error.message),
        };
        let mut remaining = batch.to_vec();
        remaining.retain(|load| {
            let bytes = chunks.next().flatten();
            bytes.is_none_or(|bytes| self.accept_bytes(load, bytes, Phase::OwnerLoad).is_err())
        });
        fail_loads(&remaining, "its owner no longer has it")
    }
}
