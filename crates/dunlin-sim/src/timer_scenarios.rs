//! Scripts that wait out production's long timers on an otherwise idle cluster. They have no background workload,
//! since its commits would hide a step that an idle shard omits.

mod field_types;
mod garbage;
mod id_directories;
mod index_sets;
mod late_changes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{AutoCreate, ResolveOptions};
use dunlin_cluster::Role;
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_indexer::IndexerConfig;
use dunlin_node::NodeClients;
use dunlin_protocol::{IndexMetadata, WriteCondition};
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{SearchCall, SearchOptions, SearchTarget, SearcherConfig};
use dunlin_store::StoreBackend;
use futures::FutureExt;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::oneshot;

use crate::check::{Promise, Violation, format_violation};
use crate::cluster::{Cluster, RunningNode};
use crate::executor::Executor;
use crate::run::Report;
use crate::settings::Settings;
use crate::workload::create_target;

const INDEX_NAME: &str = "users";
const ID_SUFFIX: &str = ".7f3a9c@example.com";
const DOCUMENT_COUNT: usize = 1_000;
/// Divides the id counts of `IndexerConfig`, so that thousands of ids stand for millions.
const ID_COUNT_DIVISOR: u64 = 1_000;
/// The documented 6 minutes, 25 s for an owner's failure, and 15 s for its restart.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(400);
/// Longer than the view lease and the deletion that follows it.
const POINT_IN_TIME_AGE: Duration = Duration::from_secs(420);
const OUTAGE_DURATION: Duration = Duration::from_secs(360);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TimerScenario {
    /// `create` of a stored id conflicts after a large data stream was idle until its id hashes were unloaded.
    IdleIndexKeepsIds,
    /// A crash of an idle shard's owner does not restart the wait for a deleted index's objects.
    CrashDuringDeletionWait,
    /// A new point in time lists a merge's output, although an earlier one listed its inputs.
    PointInTimeAfterMerge,
    /// A point in time keeps its replaced segments while a searcher is drained every 30 s, and then every 15 s.
    PointInTimeInRollingRestart,
    /// The same through a store outage of 6 minutes, in which no lease can be renewed.
    PointInTimeInStoreOutage,
    /// The id of a deleted document leaves the bucket with its index.
    DeletedIdErased,
    /// The same while another index, created afterwards, gets a line every 5 s.
    DeletedIdErasedUnderWrites,
    /// An id that an item error named leaves the bucket with its index.
    ConflictingIdErased,
    /// A field's first value decides its reading in every time range, through overwrites, merges and takeovers.
    FieldKeepsType,
    /// Searches of 80 indexes, which skip buffered rows and segments by their keys, match exactly the live documents.
    IndexSetMatchesModel,
    /// Look-ups agree with and without id directories, through changes of rows, crashes and damaged directories.
    DirectoriesChangeNoResult,
    /// An id directory with the keys of a deleted index leaves the bucket, although its owner crashes meanwhile.
    DirectoryKeysErased,
    /// No write, catalog change or creation that the network held replaces a later change.
    LateChangesExpire,
    /// After a load with overwrites and a crash, no object is garbage for longer than the manual states.
    GarbageMeetsItsBound,
}

/// Runs `scenario` on one indexer, with production's timers.
pub fn run_timer_scenario(seed: u64, scenario: TimerScenario) -> Report {
    let executor = Executor::new(seed);
    let mut indexer = IndexerConfig::default();
    indexer.id_window_threshold /= ID_COUNT_DIVISOR;
    indexer.max_exact_create_cost /= ID_COUNT_DIVISOR;
    let mut settings =
        Settings { indexer, searcher: SearcherConfig::default(), ..Settings::create_standard() };
    if scenario == TimerScenario::GarbageMeetsItsBound {
        settings.indexer.manifest_page_bytes = 1_024;
    }
    if scenario == TimerScenario::FieldKeepsType {
        settings.coordinator.shards_per_indexer = 4;
    }
    if matches!(scenario, TimerScenario::DirectoriesChangeNoResult | TimerScenario::DirectoryKeysErased) {
        id_directories::adjust_settings(&mut settings);
    }
    let (cluster, violations) = (Cluster::new(&executor, settings), Arc::new(Mutex::new(Vec::new())));
    let (client, script_violations) = (Client { cluster: cluster.clone() }, violations.clone());
    let summary = executor.run_to_completion(true, async move {
        if let Err(error) = scenario.run_script(&client).await {
            script_violations
                .lock()
                .push(Violation { promise: scenario.get_promise(), message: error.to_string() });
        }
    });
    let mut violations = std::mem::take(&mut *violations.lock());
    violations.extend(summary.failures.iter().map(|failure| format_violation!(NoDefect, "{failure}")));
    Report { violations, trace_hash: summary.trace_hash, counts: cluster.take_counts(), ..Report::default() }
}

impl TimerScenario {
    fn get_promise(self) -> Promise {
        match self {
            Self::IdleIndexKeepsIds => Promise::NoDuplicate,
            Self::LateChangesExpire => Promise::LateRequest,
            Self::FieldKeepsType | Self::IndexSetMatchesModel => Promise::Correctness,
            Self::DirectoriesChangeNoResult => Promise::Correctness,
            Self::CrashDuringDeletionWait
            | Self::GarbageMeetsItsBound
            | Self::DeletedIdErased
            | Self::DirectoryKeysErased
            | Self::DeletedIdErasedUnderWrites
            | Self::ConflictingIdErased => Promise::GarbageCollection,
            Self::PointInTimeAfterMerge
            | Self::PointInTimeInRollingRestart
            | Self::PointInTimeInStoreOutage => Promise::FileLease,
        }
    }

    async fn run_script(self, client: &Client) -> Result<()> {
        let (cluster, executor) = (&client.cluster, &client.cluster.executor);
        let has_handovers =
            matches!(self, Self::PointInTimeInRollingRestart | Self::PointInTimeInStoreOutage);
        let searchers = std::iter::repeat_n(
            Role::Searcher,
            if has_handovers || matches!(self, Self::IndexSetMatchesModel | Self::LateChangesExpire) {
                3
            } else {
                1
            },
        );
        for role in [Role::Coordinator, Role::Indexer].into_iter().chain(searchers) {
            cluster.add_machine(role);
        }
        client.wait_until_ready().await?;
        match self {
            Self::IndexSetMatchesModel => client.check_index_sets().await,
            Self::LateChangesExpire => client.check_late_changes().await,
            Self::GarbageMeetsItsBound => client.check_garbage_ages().await,
            Self::FieldKeepsType => client.check_field_types().await,
            Self::DirectoriesChangeNoResult => client.check_directory_lookups().await,
            Self::DirectoryKeysErased => client.check_directory_erasure().await,
            Self::IdleIndexKeepsIds => {
                let id_count = cluster.settings.indexer.id_window_threshold as usize * 41 / 40;
                client.write_documents(AutoCreate::DataStream, ItemAction::Create, 0..id_count, 1).await?;
                executor.sleep_seconds(15.5 * 60.0).await;
                match client.write_documents(AutoCreate::Never, ItemAction::Create, 7..8, 2).await {
                    Err(error) if error.kind == ErrorKind::VersionConflict => {
                        client.check_hit_count(create_target(INDEX_NAME), 2, 0).await?;
                        client.check_hit_count(create_target(INDEX_NAME), 1, id_count).await
                    }
                    result => Err(format_error!(Internal, "create of a stored id returned {result:?}")),
                }
            }
            Self::CrashDuringDeletionWait => {
                client.index_documents(0..100, 1).await?;
                client.wait_for_bundles(1).await?;
                executor.sleep_seconds(200.0).await;
                client.delete_index().await?;
                let deadline = executor.get_time() + ERASURE_TIMEOUT;
                executor.sleep_seconds(190.0).await;
                let indexer = client.get_indexer().process;
                cluster.kill_node(&indexer);
                cluster.start_node(indexer.machine);
                let timeout = deadline - executor.get_time();
                client.wait_until("no bundle remains", timeout, || client.list_bundles().is_empty()).await
            }
            Self::PointInTimeAfterMerge => {
                for bulk_index in 0..2 {
                    client.index_documents(bulk_index * 5_000..(bulk_index + 1) * 5_000, 1).await?;
                    client.wait_for_bundles(bulk_index + 1).await?;
                }
                let (merge_inputs, id) = (client.list_bundles(), client.open_point_in_time().await?);
                client
                    .send_request(|clients| async move { clients.search.close_point_in_time(&id).await })
                    .await?;
                let is_merged = || client.list_bundles().is_disjoint(&merge_inputs);
                client
                    .wait_until("the merge's inputs are deleted", Duration::from_secs(600), is_merged)
                    .await?;
                for _ in 0..3 {
                    let id = client.open_point_in_time().await?;
                    client
                        .check_hit_count(SearchTarget::PointInTime { id, keep_alive: None }, 1, 10_000)
                        .await?;
                }
                Ok(())
            }
            Self::PointInTimeInRollingRestart | Self::PointInTimeInStoreOutage => {
                client.index_documents(0..DOCUMENT_COUNT, 1).await?;
                let id = client.open_point_in_time().await?;
                client.index_documents(0..DOCUMENT_COUNT, 2).await?;
                client.expunge_deletes().await?;
                if self == Self::PointInTimeInStoreOutage {
                    cluster.store.faults.lock().outage_count += 1;
                    executor.sleep(OUTAGE_DURATION).await;
                    cluster.store.faults.lock().outage_count -= 1;
                    executor.sleep(POINT_IN_TIME_AGE - OUTAGE_DURATION).await;
                } else {
                    for interval_seconds in [30.0, 15.0] {
                        client.restart_searchers(interval_seconds).await?;
                    }
                }
                client
                    .check_hit_count(SearchTarget::PointInTime { id, keep_alive: None }, 1, DOCUMENT_COUNT)
                    .await
            }
            Self::DeletedIdErased | Self::DeletedIdErasedUnderWrites => {
                client.index_documents(0..1, 1).await?;
                client.write_documents(AutoCreate::Never, ItemAction::Delete, 0..1, 1).await?;
                client.expunge_deletes().await?;
                client.check_id_erasure(self == Self::DeletedIdErasedUnderWrites).await
            }
            Self::ConflictingIdErased => {
                client.index_documents(0..1, 1).await?;
                match client.write_documents(AutoCreate::Never, ItemAction::Create, 0..1, 2).await {
                    Err(error) if error.kind == ErrorKind::VersionConflict => {
                        client.check_id_erasure(false).await
                    }
                    result => Err(format_error!(Internal, "create of a stored id returned {result:?}")),
                }
            }
        }
    }
}

/// Sends requests for `INDEX_NAME`, and reads the bucket.
struct Client {
    cluster: Arc<Cluster>,
}

impl Client {
    fn get_indexer(&self) -> RunningNode {
        self.cluster.list_nodes(Some(Role::Indexer)).remove(0)
    }

    async fn wait_until(&self, condition: &str, timeout: Duration, is_met: impl Fn() -> bool) -> Result<()> {
        let executor = &self.cluster.executor;
        let deadline = executor.get_time() + timeout;
        while !is_met() {
            if executor.get_time() >= deadline {
                return Err(format_error!(Internal, "timeout of {timeout:?} for the condition: {condition}"));
            }
            executor.sleep_seconds(0.5).await;
        }
        Ok(())
    }

    async fn wait_until_ready(&self) -> Result<()> {
        let is_ready = |node: &RunningNode| node.is_ready() || node.process.role == Role::Coordinator;
        let are_ready = || self.cluster.list_nodes(None).iter().all(is_ready);
        self.wait_until("every node is ready", Duration::from_secs(30), are_ready).await
    }

    fn list_bundles(&self) -> BTreeSet<String> {
        self.cluster.store.objects.list_keys().into_iter().filter(|key| key.starts_with("data-")).collect()
    }

    async fn wait_for_bundles(&self, bundle_count: usize) -> Result<()> {
        let is_committed = || self.list_bundles().len() >= bundle_count;
        self.wait_until("the bulk is committed", Duration::from_secs(30), is_committed).await
    }

    /// Runs `call` in the indexer's process.
    async fn send_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        call: impl FnOnce(NodeClients) -> F,
    ) -> Result<T> {
        let RunningNode { clients, environment, .. } = self.get_indexer();
        let response = call(clients.ok_or_else(|| format_error!(Unavailable, "the indexer is not ready"))?);
        let (sender, receiver) = oneshot::channel();
        environment.spawn_task(async move { _ = sender.send(response.await) });
        receiver.await.map_err(|_| format_error!(Unavailable, "the indexer has stopped"))?
    }

    async fn write_documents(
        &self,
        auto_create: AutoCreate,
        action: ItemAction,
        numbers: Range<usize>,
        generation: u32,
    ) -> Result<()> {
        let create_item = |number| WriteItem {
            target: 0,
            action: action.clone(),
            condition: WriteCondition::None,
            id: Some(format!("{number}{ID_SUFFIX}")),
            source: json!({"generation": generation}).to_string().into(),
        };
        self.send_bulk(BulkWrite {
            targets: vec![TargetName { name: INDEX_NAME.to_owned(), auto_create }],
            items: numbers.map(create_item).collect(),
            wait_until_visible: true,
            ..BulkWrite::default()
        })
        .await
    }

    /// Returns the first item error, if there is one.
    async fn send_bulk(&self, bulk: BulkWrite) -> Result<()> {
        let bulk = Arc::new(bulk);
        let outcome =
            self.send_request(|clients| async move { clients.router.write_documents(bulk).await }).await?;
        outcome.items.into_iter().try_for_each(|item| item.map(drop))
    }

    async fn index_documents(&self, numbers: Range<usize>, generation: u32) -> Result<()> {
        self.write_documents(AutoCreate::Index, ItemAction::Index, numbers, generation).await
    }

    async fn fetch_metadata(&self) -> Result<Arc<IndexMetadata>> {
        let describe = |clients: NodeClients| async move {
            clients.catalog.describe_indexes(INDEX_NAME, ResolveOptions::default()).await
        };
        Ok(self.send_request(describe).await?.remove(0).metadata)
    }

    async fn delete_index(&self) -> Result<()> {
        let uuid = self.fetch_metadata().await?.uuid;
        self.send_request(|clients| async move { clients.catalog.delete_indexes(vec![uuid]).await }).await
    }

    async fn expunge_deletes(&self) -> Result<()> {
        let index = self.fetch_metadata().await?;
        self.send_request(|clients| async move { clients.router.expunge_deletes(&[&index]).await }).await
    }

    async fn open_point_in_time(&self) -> Result<String> {
        let open = |clients: NodeClients| async move {
            let (target, keep_alive) = (create_target(INDEX_NAME), Duration::from_secs(3_600));
            clients.search.open_point_in_time(target, SearchOptions::default(), keep_alive).await
        };
        Ok(self.send_request(open).await?.id)
    }

    /// Fetches every document of `generation`.
    async fn check_hit_count(
        &self,
        target: SearchTarget,
        generation: u32,
        expected_count: usize,
    ) -> Result<()> {
        let body = json!({"size": 10_000, "query": {"term": {"generation": generation}}});
        let request = dunlin_dsl::parse_search(body.to_string().as_bytes(), &[], 0)?.request;
        let call = SearchCall { target, request, options: SearchOptions::default() };
        let response = self.send_request(|clients| async move { clients.search.search(call).await }).await?;
        match response.result.hits.len() {
            hit_count if hit_count == expected_count => Ok(()),
            hit_count => Err(format_error!(
                Internal,
                "generation {generation} has {hit_count} hits instead of {expected_count}"
            )),
        }
    }

    /// Drains the searchers in turn, oldest first, and restarts each on an empty disk, for `POINT_IN_TIME_AGE`.
    async fn restart_searchers(&self, interval_seconds: f64) -> Result<()> {
        let (cluster, executor) = (&self.cluster, &self.cluster.executor);
        let end_time = executor.get_time() + POINT_IN_TIME_AGE;
        while executor.get_time() < end_time {
            let interval = executor.sleep_seconds(interval_seconds);
            let searchers = cluster.list_nodes(Some(Role::Searcher));
            let searcher = searchers.into_iter().min_by_key(|node| node.process.id).expect("a searcher runs");
            let (process, disk) = (searcher.process.clone(), searcher.disk.clone());
            // A drain waits for every holder of the node's `request_guard`.
            drop(searcher);
            cluster.drain_node(&process).await;
            disk.delete_all_files();
            cluster.start_node(process.machine);
            self.wait_until_ready().await?;
            interval.await;
        }
        Ok(())
    }

    /// Whether an object has an uncompressed document id.
    fn has_stored_id(&self) -> bool {
        let objects = &self.cluster.store.objects;
        objects.list_keys().iter().any(|key| {
            let object =
                objects.get_object(key, None).now_or_never().expect("the bucket itself has no latency");
            String::from_utf8_lossy(&object.expect("a listed object exists").bytes).contains(ID_SUFFIX)
        })
    }

    /// Deletes the index once a commit has stored the id.
    async fn check_id_erasure(&self, has_other_writes: bool) -> Result<()> {
        self.cluster.executor.sleep_seconds(12.0).await;
        self.wait_until("an object has the id", Duration::ZERO, || self.has_stored_id()).await?;
        self.delete_index().await?;
        tokio::select! {
            biased;
            result = self.write_other_index(), if has_other_writes => result,
            result = self.wait_until("no object has the id", ERASURE_TIMEOUT, || !self.has_stored_id()) => result,
        }
    }

    /// Returns only if a write fails.
    async fn write_other_index(&self) -> Result<()> {
        let item = WriteItem {
            target: 0,
            action: ItemAction::Index,
            condition: WriteCondition::None,
            id: None,
            source: r#"{"message":"another line"}"#.into(),
        };
        let targets = vec![TargetName { name: "logs".to_owned(), auto_create: AutoCreate::Index }];
        loop {
            self.send_bulk(BulkWrite {
                targets: targets.clone(),
                items: vec![item.clone()],
                ..BulkWrite::default()
            })
            .await?;
            self.cluster.executor.sleep_seconds(5.0).await;
        }
    }
}
