//! The collector's rounds: pull every node's batch, measure storage quotas, and swap the ledger.
//!
//! Invariant: a round without usage, and without a change of members or of a measured size, makes no store request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::CatalogClient;
use dunlin_cluster::{ClusterState, Member, Role, RpcServer};
use dunlin_core::{Day, Error, HashSet, IndexUuid, MonotonicTime, NodeId, Result, TaskGuard, format_error};
use dunlin_protocol::Rpc;
use dunlin_store::layout::{self, FINAL_USAGE_PREFIX, ParsedKey, USAGE_LEDGER_KEY};
use dunlin_store::{ETag, Store, SwapOutcome};
use futures::future::try_join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{mpsc, oneshot};

use crate::ledger::{FINAL_BATCHES_FORMAT, LEDGER_FORMAT, Ledger};
use crate::messages::*;
use crate::stored_bytes::{measure_stored_bytes, resolve_indexes};
use crate::tree::{ENCODED_BYTES_PER_ENTRY, TreeNode};

pub const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
const PULL_TIMEOUT: Duration = Duration::from_secs(3);
/// A line counts as stored only once it is in a segment, so a key is measured for this long after its last write.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(60);
/// These bound the delay that an outage of the catalog adds to a round.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(4);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_FINAL_OBJECTS_PER_ROUND: usize = 256;
const MAX_QUEUED_FLUSH_COUNT: usize = 64;
const MAX_CONCURRENT_READS: usize = 32;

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
    /// `None` if the ledger must be read again. The ETag is `None` if no ledger is stored yet.
    stored_ledger: Option<(Arc<Ledger>, Option<ETag>)>,
    /// The topology version before the last listing that left no final batches.
    listed_topology_version: Option<u64>,
    /// Of the keys with a quota.
    last_write_times: BTreeMap<String, MonotonicTime>,
    /// Raised after a pull that missed a node, so that an unreachable relay is replaced.
    rotation: usize,
}

/// What one round adds to the ledger.
struct Round {
    summary: PullSummary,
    sum: Batch,
}

fn create_not_loaded_error() -> Error {
    format_error!(NotOwner, "the indexer has not loaded it yet")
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
        let collector = Self {
            node,
            store,
            catalog,
            served_ledger: Arc::new(Mutex::new(Err(create_not_loaded_error()))),
            stored_ledger: None,
            listed_topology_version: None,
            last_write_times: BTreeMap::new(),
            rotation: 0,
        };
        collector
            .register_reader(server, |ledger, QuotaTableRequest, today| ledger.create_quota_table(today));
        collector.register_reader(server, |ledger, request: UsageRequest, today| {
            ledger.list_usage(&request, today)
        });
        let (flush_sender, flush_receiver) = mpsc::channel(MAX_QUEUED_FLUSH_COUNT);
        let served_ledger = collector.served_ledger.clone();
        server.register_handler(move |FlushRequest| {
            let (ledger, flush_sender) = (served_ledger.lock().clone(), flush_sender.clone());
            async move {
                let (sender, receiver) = ledger.map(|_| oneshot::channel())?;
                flush_sender
                    .try_send(sender)
                    .map_err(|_| format_error!(Overloaded, "{MAX_QUEUED_FLUSH_COUNT} flushes are queued"))?;
                receiver.await.map_err(|_| create_not_loaded_error())?
            }
        });
        environment.spawn_guarded_task(collector.run_rounds(flush_receiver))
    }

    fn register_reader<R: Rpc>(&self, server: &RpcServer, read: fn(&Ledger, R, Day) -> R::Response) {
        let (ledger, environment) = (self.served_ledger.clone(), self.node.environment.clone());
        server.register_handler(move |request: R| {
            let (ledger, today) = (ledger.lock().clone(), Day::from_timestamp(environment.get_wall_time()));
            std::future::ready(ledger.map(|ledger| read(&ledger, request, today)))
        });
    }

    async fn run_rounds(mut self, mut flush_receiver: mpsc::Receiver<oneshot::Sender<Result<()>>>) {
        let TreeNode { environment, membership, .. } = &*self.node.clone();
        let help = "Collections of usage that could not be stored; the next one repeats them";
        let failure_count =
            environment.register_metric("usage_failed_collections", help, Counter::<u64>::default());
        let is_collector = |state: &ClusterState| {
            find_collector(state).is_some_and(|member| member.id == membership.get_node_id())
        };
        let mut flushes = Vec::<oneshot::Sender<_>>::new();
        loop {
            let state = membership.wait_until(is_collector).await;
            let next_round_time = environment.get_monotonic_time() + COLLECTION_INTERVAL;
            let result = self.run_round(&state).await;
            flushes.drain(..).for_each(|sender| drop(sender.send(result.clone())));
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
                1.. = flush_receiver.recv_many(&mut flushes, MAX_QUEUED_FLUSH_COUNT) => {}
                () = environment.sleep_until(next_round_time) => {}
            }
        }
    }

    async fn load_ledger(&self) -> Result<(Arc<Ledger>, Option<ETag>)> {
        let Some(object) = self.store.get_object(USAGE_LEDGER_KEY).await? else {
            return Ok(Default::default());
        };
        let entry_count = object.bytes.len() / ENCODED_BYTES_PER_ENTRY;
        let decode = move || Ok((Arc::new(LEDGER_FORMAT.decode_record(&object.bytes)?), Some(object.etag)));
        self.node.run_sized_job(entry_count, decode).await
    }

    /// After an error `stored_ledger` is `None`, unless the swap is known to have succeeded.
    async fn run_round(&mut self, state: &ClusterState) -> Result<()> {
        let (mut ledger, mut etag) = match self.stored_ledger.take() {
            Some(stored) => stored,
            None => {
                let result = self.load_ledger().await;
                *self.served_ledger.lock() = result.clone().map(|(ledger, _)| ledger);
                result?
            }
        };
        let mut round = self.pull_round(state, &ledger).await?;
        let mut final_keys = Vec::new();
        if self.listed_topology_version != Some(state.topology_version) {
            (round, final_keys) = self.read_final_batches(round, &ledger).await?;
        }
        let sizes = self.measure_changed_sizes(&ledger, &round.sum).await;
        // If a node has seen a later ledger, the swap fails and this one is read again.
        if !round.summary.batch_numbers.is_empty()
            || !sizes.is_empty()
            || round.summary.ledger_version > ledger.version
        {
            (ledger, etag) = self.swap_ledger(ledger, etag, round, sizes).await?;
            *self.served_ledger.lock() = Ok(ledger.clone());
        }
        self.stored_ledger = Some((ledger, etag));
        self.store.delete_objects(&final_keys).await?;
        self.listed_topology_version =
            (final_keys.len() < MAX_FINAL_OBJECTS_PER_ROUND).then_some(state.topology_version);
        Ok(())
    }

    fn get_today(&self) -> Day {
        Day::from_timestamp(self.node.environment.get_wall_time())
    }

    async fn pull_round(&mut self, state: &ClusterState, ledger: &Ledger) -> Result<Round> {
        let mut members =
            Vec::from_iter(state.members.values().filter(|member| member.role != Role::Coordinator));
        members.sort_by_key(|member| member.id != self.node.membership.get_node_id());
        let create_target = |member: &&Arc<Member>| PullTarget {
            node: member.id,
            address: member.rpc_address.clone(),
            stored_number: ledger.get_stored_number(member.id),
        };
        let request = PullRequest {
            targets: members.iter().map(create_target).collect(),
            rotation: self.rotation,
            timeout: PULL_TIMEOUT,
            quota_table: ledger.create_quota_table(self.get_today()),
        };
        let (summary, sum) = self.node.pull_batches(&request).await?;
        self.rotation += usize::from(summary.response_count < request.targets.len());
        Ok(Round { summary, sum })
    }

    /// Adds what stopped nodes have uploaded to `round`, and returns the keys of those objects.
    async fn read_final_batches(&self, mut round: Round, ledger: &Ledger) -> Result<(Round, Vec<String>)> {
        let objects = self.store.list_objects(FINAL_USAGE_PREFIX, None).await?;
        let objects = objects.into_iter().filter_map(|object| match layout::parse_key(&object.key)? {
            ParsedKey::FinalUsage { node } => Some((node, object.key)),
            _ => None,
        });
        let objects = Vec::from_iter(objects.take(MAX_FINAL_OBJECTS_PER_ROUND));
        for chunk in objects.chunks(MAX_CONCURRENT_READS) {
            let contents = try_join_all(chunk.iter().map(|(_, key)| self.store.get_object(key))).await?;
            for (&(node, _), object) in chunk.iter().zip(contents) {
                let Some(object) = object else { continue };
                let (stored_number, entry_count) =
                    (ledger.get_stored_number(node), object.bytes.len() / ENCODED_BYTES_PER_ENTRY);
                let add_object = move || {
                    match FINAL_BATCHES_FORMAT.decode_record::<Vec<NumberedBatch>>(&object.bytes) {
                        Ok(batches) => round.add_final_batches(node, stored_number, &batches),
                        Err(error) => {
                            tracing::error!(%error, %node, "the last usage counts of a node are lost")
                        }
                    }
                    Ok(round)
                };
                round = self.node.run_sized_job(entry_count, add_object).await?;
            }
        }
        Ok((round, objects.into_iter().map(|(_, key)| key).collect()))
    }

    /// The stored bytes that differ from the ledger's, of the keys with a storage quota that write or are near a limit.
    async fn measure_changed_sizes(&mut self, ledger: &Ledger, sum: &Batch) -> Vec<(String, u64)> {
        let (now, today) = (self.node.environment.get_monotonic_time(), self.get_today());
        self.last_write_times.retain(|_, time| now - *time < MEASUREMENT_DURATION);
        self.last_write_times.extend(sum.quotas.keys().map(|key_id| (key_id.clone(), now)));
        let mut quotas = BTreeMap::new();
        for (key_id, key) in &ledger.keys {
            let is_measured = |_: &_| key.is_near_limit(today) || self.last_write_times.contains_key(key_id);
            quotas.extend(key.quota.as_ref().filter(is_measured).map(|quota| (key_id, quota)));
        }
        quotas.extend(&sum.quotas);
        quotas.retain(|_, quota| quota.limits.stored_bytes > 0);
        let expressions = Vec::from_iter(quotas.values().map(|quota| quota.expression.clone()));
        let sizes =
            measure_stored_bytes(&self.node.environment, &self.node.membership, &self.catalog, &expressions);
        let sizes =
            self.node.environment.run_with_timeout(MEASUREMENT_TIMEOUT, sizes).await.unwrap_or_default();
        let sizes = quotas.into_keys().zip(sizes).filter_map(|(key_id, size)| Some((key_id.clone(), size?)));
        sizes
            .filter(|(key_id, size)| ledger.keys.get(key_id).is_none_or(|key| key.stored_bytes != *size))
            .collect()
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
        Round { summary, sum }: Round,
        sizes: Vec<(String, u64)>,
    ) -> Result<(Arc<Ledger>, Option<ETag>)> {
        let existing_indexes =
            if ledger.is_pruning_due() { self.list_existing_indexes().await } else { None };
        let (today, nonce) = (self.get_today(), self.node.environment.generate_random_u64());
        let entry_count = ledger.count_entries() + sum.count_entries();
        let create_successor = move || {
            let version = ledger.version.max(summary.ledger_version) + 1;
            let mut ledger = Ledger::clone(&ledger);
            (ledger.version, ledger.nonce) = (version, nonce);
            existing_indexes.inspect(|indexes| ledger.prune_indexes(indexes));
            ledger.add_batches(&sum, &summary.batch_numbers, today);
            for (key_id, size) in sizes {
                ledger.keys.entry(key_id).or_default().stored_bytes = size;
            }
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
