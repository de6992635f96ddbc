//! The collector's rounds: pull every node's batch, measure storage quotas, and swap the ledger.
//!
//! Invariant: after the first swap, a round without usage, and without a change of members or of a measured size, writes nothing.
//! The collector then makes no store request at all, unless it serves a flush or the ledger names a former member.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dunlin_catalog::CatalogClient;
use dunlin_cluster::{ClusterState, Member, RpcServer};
use dunlin_core::{
    Environment, Error, ErrorKind, HashMap, HashSet, IndexUuid, MonotonicTime, NodeId, Result, TaskGuard,
    format_error,
};
use dunlin_store::layout::{self, FINAL_USAGE_PREFIX, LEDGER_MARKER_KEY, ParsedKey, USAGE_LEDGER_KEY};
use dunlin_store::{ETag, Store, StoredObject, SwapOutcome};
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, join, join_all, join4};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::ledger::{FINAL_BATCHES_FORMAT, LEDGER_FORMAT, Ledger};
use crate::messages::*;
use crate::provisional::{PreviewState, run_previews};
use crate::size_meter::SizeMeter;
use crate::stored_bytes::resolve_indexes;
use crate::tree::{ENCODED_BYTES_PER_ENTRY, TreeNode, list_counting_members};

pub const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the delay that an outage of the catalog adds to a round.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Between the starts of two listings for flushes, so that many flushes do not exhaust the store's request rate.
const MIN_FLUSH_LISTING_INTERVAL: Duration = Duration::from_millis(250);
/// The ledger marker is rewritten after a swap at most this often, since it may have been deleted.
const MARKER_INTERVAL: Duration = Duration::from_secs(300);
/// Longer than a flush, which can name a node that has left since it began.
const DRAINED_NODE_RETENTION: Duration = Duration::from_secs(60);
/// While a flush is pending, a round waits at most this long for the size measurement.
const FLUSH_MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_FINAL_OBJECTS_PER_ROUND: usize = 256;
/// One former member in the ledger is enough for every round to list final batches.
const MAX_REMOVED_NODE_COUNT: usize = 64;
const MAX_QUEUED_FLUSH_COUNT: usize = 64;
const MAX_CONCURRENT_READS: usize = 32;
const MAX_CONCURRENT_TABLE_READS: usize = 4;
/// A table is then answered from memory. By then a deposed collector knows of its successor, or has no leader.
const TABLE_READ_TIMEOUT: Duration = Duration::from_secs(3);

/// The owner of the lowest shard that is not on the catalog's indexer, or that indexer if it owns every shard.
pub(crate) fn find_collector(state: &ClusterState) -> Option<&Arc<Member>> {
    let mut owners = state.shard_owners.iter().flatten();
    let first_owner = owners.next()?;
    state.get_member(*owners.find(|owner| *owner != first_owner).unwrap_or(first_owner))
}

pub(crate) struct Collector {
    node: Arc<TreeNode>,
    store: Store,
    catalog: CatalogClient,
    /// What requests are answered from.
    served_ledger: Arc<Mutex<Result<Arc<Ledger>>>>,
    /// Until `served_ledger` is from this node's own swap, a previous collector's swap can still replace it.
    has_swapped: Arc<AtomicBool>,
    /// `None` if the ledger must be read again. The ETag is `None` if no ledger is stored yet.
    stored_ledger: Option<(Arc<Ledger>, Option<ETag>)>,
    /// The topology version before the last listing that left no final batches.
    listed_topology_version: Option<u64>,
    stopped_nodes: Arc<StoppedNodes>,
    /// When this collector stored each node's final batches, within `DRAINED_NODE_RETENTION`.
    drain_times: HashMap<NodeId, MonotonicTime>,
    /// Former members, which a round registers in the ledger. They may have joined after the previous round began.
    removed_nodes: Arc<Mutex<Vec<NodeId>>>,
    _deletion_task: Option<TaskGuard>,
    /// Writes the ledger marker. It starts once a ledger is known to be stored.
    marker_task: Option<TaskGuard>,
    next_marker_time: MonotonicTime,
    size_meter: SizeMeter,
    preview_state: Arc<Mutex<PreviewState>>,
    rotation: usize,
}

/// What one round adds to the ledger.
struct Round {
    summary: PullSummary,
    sum: Batch,
    /// The current members and `Collector::removed_nodes`.
    members: Vec<NodeId>,
    /// The nodes whose final batches are in `sum` or in the ledger.
    drained_nodes: Vec<NodeId>,
}

/// The nodes whose counts up to the start of the round are all stored.
type RoundResult = Result<Arc<HashSet<NodeId>>>;

/// The nodes whose final batches were listed, and whether the stored ledger is known to have them. Only rounds modify it.
type StoppedNodes = Mutex<HashMap<NodeId, bool>>;

struct RoundRequest {
    /// The nodes whose final batches the round must read.
    listed_nodes: Vec<NodeId>,
    result_sender: oneshot::Sender<RoundResult>,
}

/// A node that was removed during a partition uploads its final batches without a topology change. The listings that
/// find them run outside the rounds, so that they delay neither a swap nor another flush.
struct FinalBatchLister {
    environment: Environment,
    store: Store,
    served_ledger: Arc<Mutex<Result<Arc<Ledger>>>>,
    stopped_nodes: Arc<StoppedNodes>,
    request_sender: mpsc::Sender<RoundRequest>,
    flush_permits: Semaphore,
    /// The start time of the newest listing for flushes, and that listing.
    flush_listing: Mutex<Option<(MonotonicTime, WeakShared<Listing>)>>,
}

type Listing = BoxFuture<'static, Result<Vec<NodeId>>>;

impl FinalBatchLister {
    /// Returns a listing that has not started yet, since an earlier one can omit an upload that preceded the flush.
    fn join_next_listing(&self) -> impl Future<Output = Result<Vec<NodeId>>> {
        let mut newest = self.flush_listing.lock();
        let now = self.environment.get_monotonic_time();
        let start_time = match &*newest {
            Some((start_time, listing)) if *start_time > now => match listing.upgrade() {
                Some(listing) => return listing,
                None => *start_time,
            },
            Some((start_time, _)) => now.max(*start_time + MIN_FLUSH_LISTING_INTERVAL),
            None => now,
        };
        let (environment, store) = (self.environment.clone(), self.store.clone());
        let listing = async move {
            environment.sleep_until(start_time).await;
            Collector::list_stopped_nodes(&store).await
        };
        let listing = listing.boxed().shared();
        *newest = listing.downgrade().map(|listing| (start_time, listing));
        listing
    }

    async fn serve_flush(&self, nodes: &[NodeId]) -> Result<()> {
        self.served_ledger.lock().clone()?;
        let _permit = (self.flush_permits.try_acquire())
            .map_err(|_| format_error!(Overloaded, "{MAX_QUEUED_FLUSH_COUNT} flushes are queued"))?;
        let (result, listing) = join(self.request_round(Vec::new()), self.join_next_listing()).await;
        let (mut current_nodes, listed_nodes) = (result?, listing?);
        if self.has_unstored_batches(&listed_nodes) {
            current_nodes = self.request_round(listed_nodes).await?;
        }
        match nodes.iter().find(|node| !current_nodes.contains(node)) {
            Some(node) => Err(format_error!(Unavailable, "node {node} has not delivered its counts")),
            None => Ok(()),
        }
    }

    async fn run_regular_listings(&self, node: &TreeNode) {
        loop {
            let state = node.membership.wait_until(|state| node.is_collector(state)).await;
            let next_listing_time = node.environment.get_monotonic_time() + COLLECTION_INTERVAL;
            if self.served_ledger.lock().as_ref().is_ok_and(|ledger| ledger.has_former_member(&state))
                && let Ok(listed_nodes) = Collector::list_stopped_nodes(&self.store).await
                && self.has_unstored_batches(&listed_nodes)
            {
                // `run_rounds` reports a failure.
                let _ = self.request_round(listed_nodes).await;
            }
            node.environment.sleep_until(next_listing_time).await;
        }
    }

    fn has_unstored_batches(&self, listed_nodes: &[NodeId]) -> bool {
        let stopped_nodes = self.stopped_nodes.lock();
        listed_nodes.iter().any(|node| stopped_nodes.get(node) != Some(&true))
    }

    /// Returns the result of a round that starts after this call.
    async fn request_round(&self, listed_nodes: Vec<NodeId>) -> RoundResult {
        let (result_sender, result_receiver) = oneshot::channel();
        // A failure drops `result_sender`.
        drop(self.request_sender.send(RoundRequest { listed_nodes, result_sender }).await);
        result_receiver.await.map_err(|_| create_not_loaded_error())?
    }
}

fn create_not_loaded_error() -> Error {
    format_error!(NotOwner, "the indexer has not loaded it yet")
}

/// Returns `None` if no ledger has been stored yet, and fails with `Corrupt` if it has been lost.
pub async fn read_ledger_object(store: &Store) -> Result<Option<StoredObject>> {
    let object = store.get_object(USAGE_LEDGER_KEY).await?;
    if object.is_some() || store.get_object(LEDGER_MARKER_KEY).await?.is_none() {
        return Ok(object);
    }
    // A collector may have created it since the first read.
    store.get_object(USAGE_LEDGER_KEY).await?.map(Some).ok_or_else(|| {
        format_error!(
            Corrupt,
            "[{USAGE_LEDGER_KEY}] is missing; restore it, or delete [{LEDGER_MARKER_KEY}] to restart all counts from 0"
        )
    })
}

/// Runs on every indexer, since any of them can be the next collector.
async fn track_removed_nodes(node: &TreeNode, removed_nodes: &Mutex<Vec<NodeId>>) {
    let mut previous_state = node.membership.get_state();
    loop {
        let topology_version = previous_state.topology_version;
        let state = node.membership.wait_until(|state| state.topology_version != topology_version).await;
        let mut removed_nodes = removed_nodes.lock();
        removed_nodes.extend(list_counting_members(&previous_state).map(|member| member.id));
        removed_nodes.retain(|&node_id| state.get_member(node_id).is_none());
        removed_nodes.truncate(MAX_REMOVED_NODE_COUNT);
        previous_state = state;
    }
}

impl Round {
    /// Adds those of `batches` that neither the ledger, up to `stored_number`, nor this round's pull has.
    fn add_final_batches(&mut self, node: NodeId, stored_number: u64, batches: &[NumberedBatch]) {
        let numbers = &mut self.summary.batch_numbers;
        let pulled = numbers.extract_if(.., |(pulled_node, _)| *pulled_node == node).next();
        let mut last_number = pulled.map_or(stored_number, |(_, number)| number);
        for (number, batch) in batches {
            if *number > last_number {
                self.sum.merge_batch(batch);
                last_number = *number;
            }
        }
        numbers.push((node, last_number));
        self.drained_nodes.push(node);
    }
}

impl Collector {
    pub(crate) fn start(
        node: Arc<TreeNode>,
        store: Store,
        catalog: CatalogClient,
        server: &RpcServer,
    ) -> TaskGuard {
        let environment = node.environment.clone();
        let preview_state = Arc::new(Mutex::new(PreviewState {
            ledger: Arc::default(),
            update_time: environment.get_monotonic_time(),
            provisional_amounts: Arc::default(),
        }));
        let removed_nodes = Arc::new(Mutex::new(Vec::new()));
        let collector = Self {
            node: node.clone(),
            store,
            catalog: catalog.clone(),
            served_ledger: Arc::new(Mutex::new(Err(create_not_loaded_error()))),
            has_swapped: Arc::default(),
            stored_ledger: None,
            listed_topology_version: None,
            stopped_nodes: Arc::default(),
            drain_times: HashMap::default(),
            removed_nodes: removed_nodes.clone(),
            _deletion_task: None,
            marker_task: None,
            next_marker_time: MonotonicTime::default(),
            size_meter: SizeMeter::new(node.clone(), catalog.clone()),
            preview_state: preview_state.clone(),
            rotation: 0,
        };
        collector.register_readers(server);
        let (request_sender, flush_receiver) = mpsc::channel(MAX_QUEUED_FLUSH_COUNT);
        let lister = Arc::new(FinalBatchLister {
            environment: environment.clone(),
            store: collector.store.clone(),
            served_ledger: collector.served_ledger.clone(),
            stopped_nodes: collector.stopped_nodes.clone(),
            request_sender,
            flush_permits: Semaphore::new(MAX_QUEUED_FLUSH_COUNT),
            flush_listing: Mutex::default(),
        });
        let handler_lister = lister.clone();
        server.register_handler(move |FlushRequest(nodes)| {
            let lister = handler_lister.clone();
            async move { lister.serve_flush(&nodes).await }
        });
        environment.spawn_guarded_task(async move {
            let previews = run_previews(&node, &preview_state, SizeMeter::new(node.clone(), catalog));
            let removals = track_removed_nodes(&node, &removed_nodes);
            let listings = lister.run_regular_listings(&node);
            join4(removals, collector.run_rounds(flush_receiver), previews, listings).await;
        })
    }

    fn register_readers(&self, server: &RpcServer) {
        let (ledger, node) = (self.served_ledger.clone(), self.node.clone());
        server.register_handler(move |QuotaTableRequest| {
            let ledger = ledger.lock().clone();
            std::future::ready(ledger.map(|ledger| ledger.create_quota_table(node.get_today())))
        });
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_TABLE_READS));
        let sources = (
            self.served_ledger.clone(),
            self.has_swapped.clone(),
            self.node.clone(),
            self.store.clone(),
            permits,
        );
        server.register_handler(move |request: UsageRequest| {
            let (served_ledger, has_swapped, node, store, permits) = sources.clone();
            async move {
                served_ledger.lock().clone()?;
                // Only the store shows whether a successor has written the ledger.
                let mut read = std::pin::pin!(async {
                    let _permit = permits.acquire().await;
                    Self::load_ledger(&node, &store).await
                });
                let is_current = || {
                    has_swapped.load(Ordering::Acquire)
                        && node.membership.has_leader_contact()
                        && node.is_collector(&node.membership.get_state())
                };
                let ledger = match node.environment.run_with_timeout(TABLE_READ_TIMEOUT, &mut read).await {
                    Some(result) => result?.0,
                    None if is_current() => served_ledger.lock().clone()?,
                    None => read.await?.0,
                };
                Ok(ledger.list_usage(&request, node.get_today()))
            }
        });
    }

    async fn run_rounds(mut self, mut flush_receiver: mpsc::Receiver<RoundRequest>) {
        let node = self.node.clone();
        let TreeNode { environment, membership, .. } = &*node;
        let help = "Collections of usage that could not be stored; the next one repeats them";
        let failure_count =
            environment.register_metric("usage_failed_collections", help, Counter::<u64>::default());
        let is_collector = |state: &ClusterState| node.is_collector(state);
        let mut flushes = Vec::<RoundRequest>::new();
        loop {
            let state = membership.wait_until(is_collector).await;
            let next_round_time = environment.get_monotonic_time() + COLLECTION_INTERVAL;
            let round_flushes = std::mem::take(&mut flushes);
            let is_flush = !round_flushes.is_empty();
            let measurement_timeout = async {
                if !is_flush {
                    flush_receiver.recv_many(&mut flushes, MAX_QUEUED_FLUSH_COUNT).await;
                }
                environment.sleep(FLUSH_MEASUREMENT_TIMEOUT).await;
            };
            let listed_nodes =
                round_flushes.iter().flat_map(|request| &request.listed_nodes).copied().collect();
            let result = self.collect_batches(&state, listed_nodes, measurement_timeout).await;
            round_flushes.into_iter().for_each(|request| drop(request.result_sender.send(result.clone())));
            if let Err(error) = result {
                failure_count.inc();
                tracing::warn!(%error, "cannot store usage");
            }
            tokio::select! {
                biased;
                _ = membership.wait_until(|state| !is_collector(state)) => {
                    self.stored_ledger = None;
                    *self.served_ledger.lock() = Err(create_not_loaded_error());
                }
                () = std::future::ready(()), if !flushes.is_empty() => {}
                1.. = flush_receiver.recv_many(&mut flushes, MAX_QUEUED_FLUSH_COUNT) => {}
                () = environment.sleep_until(next_round_time) => {}
            }
        }
    }

    async fn load_ledger(node: &TreeNode, store: &Store) -> Result<(Arc<Ledger>, Option<ETag>)> {
        let Some(object) = read_ledger_object(store).await? else {
            return Ok(Default::default());
        };
        let entry_count = object.bytes.len() / ENCODED_BYTES_PER_ENTRY;
        let decode = move || Ok((Arc::new(LEDGER_FORMAT.decode_record(&object.bytes)?), Some(object.etag)));
        node.run_sized_job(entry_count, decode).await
    }

    /// Pulls and stores all batches, and the final batches of `listed_nodes`. It lists those itself after a topology change.
    /// After an error `stored_ledger` is `None`, unless only that listing failed.
    async fn collect_batches(
        &mut self,
        state: &ClusterState,
        listed_nodes: Vec<NodeId>,
        measurement_timeout: impl Future<Output = ()>,
    ) -> RoundResult {
        let (mut ledger, mut etag) = match self.stored_ledger.take() {
            Some(stored) => stored,
            None => {
                (self.listed_topology_version, *self.stopped_nodes.lock()) = Default::default();
                self.size_meter.cancel_measurement();
                self.has_swapped.store(false, Ordering::Release);
                let result = Self::load_ledger(&self.node, &self.store).await;
                *self.served_ledger.lock() = result.clone().map(|(ledger, _)| ledger);
                result?
            }
        };
        let provisional_amounts = {
            let mut preview_state = self.preview_state.lock();
            preview_state.ledger = ledger.clone();
            preview_state.provisional_amounts.clone()
        };
        let pull = self.node.pull_from_members(
            state,
            &ledger,
            provisional_amounts,
            PullKind::Collection,
            &mut self.rotation,
        );
        let (summary, sum) = pull.await?;
        let mut current_nodes = HashSet::from_iter(summary.current_nodes.iter().copied());
        let is_current = current_nodes.len() == summary.response_count;
        let mut members = self.removed_nodes.lock().clone();
        members.extend(list_counting_members(state).map(|member| member.id));
        let round = Round { summary, sum, members, drained_nodes: Vec::new() };
        let mut listing = Ok(());
        if self.listed_topology_version != Some(state.topology_version) {
            listing = Self::list_stopped_nodes(&self.store).await.map(|nodes| {
                let mut stopped_nodes = self.stopped_nodes.lock();
                *stopped_nodes =
                    nodes.iter().map(|node| (*node, stopped_nodes.get(node) == Some(&true))).collect();
            });
        }
        // Their listing may precede this collector's deletion of an object.
        for node in listed_nodes.into_iter().filter(|node| !self.drain_times.contains_key(node)) {
            self.stopped_nodes.lock().entry(node).or_insert(false);
        }
        let (mut round, read_nodes) = self.read_final_batches(round, &ledger).await?;
        let drained_nodes = std::mem::take(&mut round.drained_nodes);
        let mut sizes = self.size_meter.measure_sizes(&ledger, &round.sum, measurement_timeout).await;
        sizes.retain(|(key_id, size)| ledger.keys.get(key_id).is_none_or(|key| key.stored_bytes != *size));
        // If a node has seen a later ledger, the swap fails and this one is read again. Until the first swap,
        // every table needs the store.
        if !round.summary.batch_numbers.is_empty()
            || !self.has_swapped.load(Ordering::Acquire)
            || !sizes.is_empty()
            || round.members.iter().any(|&node| !ledger.has_node(node))
            || round.summary.ledger_version > ledger.version
        {
            if etag.is_none() || self.node.environment.get_monotonic_time() >= self.next_marker_time {
                self.marker_task = None;
            }
            (ledger, etag) = self.swap_ledger(ledger, etag, round, sizes, listing.is_ok()).await?;
            *self.served_ledger.lock() = Ok(ledger.clone());
            self.has_swapped.store(true, Ordering::Release);
        }
        self.preview_state.lock().ledger = ledger.clone();
        if is_current {
            self.preview_state.lock().update_time = self.node.environment.get_monotonic_time();
        }
        if etag.is_some() && self.marker_task.is_none() {
            let (store, environment) = (self.store.clone(), self.node.environment.clone());
            self.next_marker_time = environment.get_monotonic_time() + MARKER_INTERVAL;
            self.marker_task = Some(self.node.environment.spawn_guarded_task(async move {
                while store.put_object(LEDGER_MARKER_KEY, vec!["created".into()]).await.is_err() {
                    environment.sleep(COLLECTION_INTERVAL).await;
                }
            }));
        }
        self.stored_ledger = Some((ledger, etag));
        let now = self.node.environment.get_monotonic_time();
        self.drain_times.retain(|_, time| now - *time < DRAINED_NODE_RETENTION);
        self.drain_times.extend(drained_nodes.into_iter().map(|node| (node, now)));
        current_nodes.extend(self.drain_times.keys());
        if !read_nodes.is_empty() {
            self.stopped_nodes.lock().extend(read_nodes.into_iter().map(|node| (node, true)));
            self.delete_final_batches();
        }
        listing?;
        if self.stopped_nodes.lock().values().any(|is_stored| !is_stored) {
            return Ok(Arc::default());
        }
        self.listed_topology_version = Some(state.topology_version);
        Ok(Arc::new(current_nodes))
    }

    /// It runs in the background, so that a store that denies deletions delays no round.
    fn delete_final_batches(&mut self) {
        let stopped_nodes = self.stopped_nodes.lock();
        let nodes = stopped_nodes.iter().filter(|(_, is_stored)| **is_stored);
        let mut keys = Vec::from_iter(nodes.map(|(&node, _)| layout::format_final_usage_key(node)));
        keys.sort_unstable();
        let store = self.store.clone();
        self._deletion_task = Some(self.node.environment.spawn_guarded_task(async move {
            if let Err(error) = store.delete_objects(&keys).await {
                tracing::warn!(%error, "cannot delete the collected usage of stopped nodes");
            }
        }));
    }

    async fn list_stopped_nodes(store: &Store) -> Result<Vec<NodeId>> {
        let objects = store.list_objects(FINAL_USAGE_PREFIX, None).await?;
        Ok(Vec::from_iter(objects.iter().filter_map(|object| match layout::parse_key(&object.key)? {
            ParsedKey::FinalUsage { node } => Some(node),
            _ => None,
        })))
    }

    /// Adds the unstored final batches of `stopped_nodes` to `round`, and returns the nodes that it read.
    async fn read_final_batches(
        &mut self,
        mut round: Round,
        ledger: &Ledger,
    ) -> Result<(Round, Vec<NodeId>)> {
        let mut nodes = Vec::from_iter(
            self.stopped_nodes.lock().iter().filter(|(_, is_stored)| !**is_stored).map(|(&node, _)| node),
        );
        nodes.sort_unstable();
        nodes.truncate(MAX_FINAL_OBJECTS_PER_ROUND);
        for chunk in nodes.chunks(MAX_CONCURRENT_READS) {
            let keys = Vec::from_iter(chunk.iter().map(|&node| layout::format_final_usage_key(node)));
            let results = join_all(keys.iter().map(|key| self.store.get_object(key))).await;
            for (&node, result) in chunk.iter().zip(results) {
                let log_loss = move |error: Error| tracing::error!(%error, %node, "the last usage counts of a node are lost");
                let object = match result {
                    Err(error) if error.kind == ErrorKind::Corrupt => {
                        log_loss(error);
                        None
                    }
                    result => result?,
                };
                let Some(object) = object else { continue };
                let (stored_number, entry_count) =
                    (ledger.get_stored_number(node), object.bytes.len() / ENCODED_BYTES_PER_ENTRY);
                let add_object = move || {
                    match FINAL_BATCHES_FORMAT.decode_record::<Vec<NumberedBatch>>(&object.bytes) {
                        Ok(batches) => round.add_final_batches(node, stored_number, &batches),
                        Err(error) => log_loss(error),
                    }
                    Ok(round)
                };
                round = self.node.run_sized_job(entry_count, add_object).await?;
            }
        }
        Ok((round, nodes))
    }

    async fn list_existing_indexes(&self) -> Option<HashSet<IndexUuid>> {
        let indexes =
            self.node.environment.run_with_timeout(LISTING_TIMEOUT, resolve_indexes(&self.catalog, "*"));
        Some(indexes.await?.ok()?.iter().map(|index| index.metadata.uuid).collect())
    }

    async fn swap_ledger(
        &self,
        ledger: Arc<Ledger>,
        etag: Option<ETag>,
        Round { summary, sum, members, .. }: Round,
        sizes: Vec<(String, u64)>,
        has_listing: bool,
    ) -> Result<(Arc<Ledger>, Option<ETag>)> {
        let existing_indexes =
            if ledger.is_pruning_due() { self.list_existing_indexes().await } else { None };
        let (today, nonce) = (self.node.get_today(), self.node.environment.generate_random_u64());
        let entry_count = ledger.count_entries() + sum.count_entries();
        let stopped_nodes = self.stopped_nodes.lock().clone();
        let create_successor = move || {
            let version = ledger.version.max(summary.ledger_version) + 1;
            let mut ledger = Ledger::clone(&ledger);
            (ledger.version, ledger.nonce) = (version, nonce);
            existing_indexes.inspect(|indexes| ledger.prune_indexes(indexes));
            // Final batches that could not be deleted would be counted again.
            ledger.prune_batch_numbers(today, |node| !has_listing || stopped_nodes.contains_key(node));
            ledger.add_batches(&sum, &summary.batch_numbers, today);
            ledger.register_nodes(&members, today);
            ledger.set_stored_bytes(sizes);
            Ok((LEDGER_FORMAT.encode_record(&ledger)?, ledger))
        };
        let (bytes, ledger) = self.node.run_sized_job(entry_count, create_successor).await?;
        match self.store.compare_and_swap(USAGE_LEDGER_KEY, etag, vec![bytes.into()]).await? {
            SwapOutcome::Swapped(etag) => Ok((Arc::new(ledger), Some(etag))),
            SwapOutcome::Conflict(_) => {
                Err(format_error!(NotOwner, "another node has written [{USAGE_LEDGER_KEY}]"))
            }
        }
    }
}
