//! Loads, scans and evicts the hashes of client ids.
//!
//! Invariants: each index has at most one pass over its segments at a time. A pass answers all the requests that
//! waited for it, and outlives them, so their number and their timeouts cannot multiply or undo its work.
//! `journal/id-lookup.md` has the failure that this prevents.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{CpuPriority, HashMap, HashSet, IndexUuid, Result, SegmentId, TaskGuard, format_error};
use dunlin_protocol::{Action, SegmentEntry, WriteBatch, WriteCondition};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, SemaphorePermit, oneshot};

use super::Shard;
use super::progress::BatchDeadline;
use crate::format::entry::Segment;
use crate::node::Node;
use crate::segment_storage::PinnedSegment;
use crate::state::id_filter::{BYTES_PER_ID, IdFilter, IdHashes, MAX_INLINE_BUILD_COUNT};
use crate::state::id_window::IdWindow;
use crate::state::index::Index;
use crate::state::lookup::IdScan;

/// The hashes that a node reads at once.
pub(crate) const MAX_READ_ID_COUNT: u32 = 8 << 20;
const CONCURRENT_SEGMENT_COUNT: usize = 256;
/// Sorting this many hashes takes under a millisecond, less than waiting for a pool thread.
const MAX_INLINE_SORT_COUNT: u32 = 32_768;
/// The pool's share for sorts and filter builds, so that a replay or a view never queues behind them.
const ID_TENANT: u64 = 2;
/// Of the memory budget. Eviction stops at the higher one, so what it evicts is not loaded again at once.
const LOAD_FRACTION: f64 = 0.9;
const EVICTION_FRACTION: f64 = 0.95;
/// Past this fraction of the budget, hashes outside id windows are evicted.
const WINDOW_EVICTION_FRACTION: f64 = 0.75;
/// The hashes of an index without look-ups are unloaded after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(900);
/// The same while nothing more can be loaded.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type HashCell = Arc<OnceCell<Option<Arc<IdHashes>>>>;

/// Hashes that are loaded while the log is replayed, since the shard's first writes wait for them.
pub(crate) struct IdPrefetch {
    cells: HashMap<SegmentId, HashCell>,
    /// The receiver completes when the task ends.
    task: Option<(TaskGuard, oneshot::Receiver<()>)>,
}

struct ScanRequest {
    hashes: Vec<u64>,
    window: Option<IdWindow>,
    /// An earlier scan for the same `hashes`, whose segments are not scanned again.
    previous: Option<Arc<IdScan>>,
    deadline: Option<Arc<BatchDeadline>>,
    sender: oneshot::Sender<Result<Arc<IdScan>>>,
}

#[derive(Default)]
pub(crate) struct IdLoader {
    /// The requests for each index's next pass. An index has an entry exactly while its task runs.
    queues: Mutex<HashMap<IndexUuid, Vec<ScanRequest>>>,
    pub prefetch: Mutex<Option<IdPrefetch>>,
}

impl IdPrefetch {
    /// Keeps what `previous` has loaded of `entries`.
    pub(crate) fn start(
        node: &Arc<Node>,
        mut entries: Vec<Arc<SegmentEntry>>,
        previous: Option<Self>,
    ) -> Self {
        // Large segments are bound by bandwidth, and the small ones, which follow, by latency.
        entries.sort_by_key(|entry| Reverse(entry.summary.client_id_count));
        let mut previous_cells = previous.map(|previous| previous.cells).unwrap_or_default();
        let attach_cell = |entry: Arc<SegmentEntry>| {
            let cell = previous_cells.remove(&entry.summary.id).unwrap_or_default();
            (entry, cell)
        };
        // Small segments get the memory first.
        let mut id_count: u64 = entries.iter().map(|entry| u64::from(entry.summary.client_id_count)).sum();
        let first_index = entries.iter().position(|entry| {
            let fits_in_memory = node.has_id_memory(id_count.try_into().unwrap_or(u32::MAX), LOAD_FRACTION);
            id_count -= u64::from(entry.summary.client_id_count);
            fits_in_memory
        });
        entries.rotate_left(first_index.unwrap_or(0));
        let loads: Vec<_> = entries.into_iter().map(attach_cell).collect();
        let cells = loads.iter().map(|(entry, cell)| (entry.summary.id, cell.clone())).collect();
        let task_node = node.clone();
        let load_segment = move |(entry, cell): (Arc<SegmentEntry>, HashCell)| {
            let node = task_node.clone();
            async move { drop(cell.get_or_try_init(|| node.load_id_hashes(&entry)).await) }
        };
        let task = stream::iter(loads).for_each_concurrent(CONCURRENT_SEGMENT_COUNT, load_segment);
        let (sender, receiver) = oneshot::channel();
        Self {
            cells,
            task: Some((node.environment.spawn_guarded_task(task.map(|()| drop(sender))), receiver)),
        }
    }

    /// The hashes that `shard` has in memory.
    pub(crate) fn copy_from(shard: &Shard) -> Self {
        let state = shard.state.lock();
        let cells = state.indexes.values().flat_map(|index| &index.segments).filter_map(|live| {
            Some((live.segment.get_id(), Arc::new(OnceCell::from(Some(live.id_hashes.clone()?)))))
        });
        Self { cells: cells.collect(), task: None }
    }

    pub(crate) async fn wait_until_loaded(&mut self) {
        if let Some((_, receiver)) = &mut self.task {
            let _ = receiver.await;
            self.task = None;
        }
    }
}

impl Node {
    fn has_id_memory(&self, id_count: u32, fraction: f64) -> bool {
        let byte_count = self.id_hash_bytes.get_bytes() + id_count as usize * BYTES_PER_ID;
        byte_count as f64 <= self.config.max_id_hash_bytes as f64 * fraction
    }

    pub(crate) fn find_id_window(&self, index: &Index) -> Option<IdWindow> {
        IdWindow::create(
            &self.config,
            &index.settings,
            index.count_client_ids(),
            self.clock.get_arrival_time(),
        )
    }

    async fn acquire_id_permits(&self, entry: &SegmentEntry) -> Option<SemaphorePermit<'_>> {
        self.id_read_permits.acquire_many(entry.summary.client_id_count.min(MAX_READ_ID_COUNT)).await.ok()
    }

    /// `None` if the memory budget does not allow it.
    async fn load_id_hashes(&self, entry: &SegmentEntry) -> Result<Option<Arc<IdHashes>>> {
        let id_count = entry.summary.client_id_count;
        if !self.has_id_memory(id_count, LOAD_FRACTION) {
            return Ok(None);
        }
        let reservation = self.id_hash_bytes.reserve_bytes(id_count as usize * BYTES_PER_ID);
        let (hashes, counter) = (self.segments.load_id_hashes(entry).await?, self.id_hash_bytes.clone());
        let sort_hashes = move || {
            drop(reservation);
            Some(Arc::new(IdHashes::new(hashes, &counter)))
        };
        // One task loads hundreds of segments, and would sort them all before it yields.
        match id_count <= MAX_INLINE_SORT_COUNT / 16 {
            true => Ok(sort_hashes()),
            false => self.environment.run_tenant_job(CpuPriority::Foreground, ID_TENANT, sort_hashes).await,
        }
    }

    /// Those of `requested_hashes` that the segment holds. The background pool keeps large scans from delaying
    /// the writes of other indexes. Small segments appear every second, so their scans must not wait for merges.
    async fn scan_id_hashes(
        &self,
        entry: &SegmentEntry,
        requested_hashes: Arc<HashSet<u64>>,
    ) -> Result<Vec<u64>> {
        let _permits = self.acquire_id_permits(entry).await;
        let hashes = self.segments.read_id_hashes(entry).await?;
        self.metrics.scanned_ids.inc_by(hashes.len() as u64);
        let scan_hashes =
            move || hashes.iter().copied().filter(|hash| requested_hashes.contains(hash)).collect();
        let is_small = entry.summary.client_id_count <= MAX_INLINE_SORT_COUNT;
        let priority = if is_small { CpuPriority::Foreground } else { CpuPriority::Background };
        self.environment.run_on_cpu_pool(priority, scan_hashes).await
    }

    pub(crate) fn evict_id_hashes(&self) {
        if !self.has_id_memory(0, WINDOW_EVICTION_FRACTION) {
            self.evict_largest_hashes(WINDOW_EVICTION_FRACTION, true);
        }
        if !self.has_id_memory(0, 1.0) {
            self.evict_largest_hashes(EVICTION_FRACTION, false);
        }
    }

    /// Unloads the largest selected segments of the largest indexes, down to `fraction` of the budget.
    /// `only_outside_windows` selects the segments outside the window of an index that lately received only `create`.
    fn evict_largest_hashes(&self, fraction: f64, only_outside_windows: bool) {
        let (shards, mut candidates) = (self.list_shards(), Vec::new());
        for shard in &shards {
            for index in shard.state.lock().indexes.values() {
                let has_exact_writes = index
                    .last_exact_write_time
                    .is_some_and(|time| self.get_time() - time < SHORT_IDLE_TIMEOUT);
                let window = self.find_id_window(index).filter(|_| !has_exact_writes);
                let is_selected = |segment| {
                    !only_outside_windows
                        || window.as_ref().is_some_and(|window| !window.includes_segment(segment))
                };
                let index_id_count = index.count_client_ids();
                for live in index
                    .segments
                    .iter()
                    .filter(|live| live.id_hashes.is_some() && is_selected(&live.segment))
                {
                    let summary = &live.segment.entry.summary;
                    candidates.push((
                        (index_id_count, summary.client_id_count, summary.id),
                        shard,
                        index.uuid,
                    ));
                }
            }
        }
        candidates.sort_unstable_by_key(|&(key, ..)| Reverse(key));
        for ((.., id), shard, uuid) in candidates {
            if self.has_id_memory(0, fraction) {
                return;
            }
            shard
                .state
                .lock()
                .indexes
                .get_mut(&uuid)
                .into_iter()
                .for_each(|index| index.detach_id_hashes(id));
        }
    }
}

impl Shard {
    /// The windows that apply to `batch`. Every operation but `create` needs its document wherever it is.
    /// Also starts the builds of the filters that the batch uses.
    pub(super) fn list_id_windows(self: &Arc<Self>, batch: &WriteBatch) -> HashMap<IndexUuid, IdWindow> {
        let (mut windows, operations) = (HashMap::default(), &batch.operations);
        if operations.iter().all(|operation| operation.id.is_empty()) {
            return windows;
        }
        let (mut state, mut exact_cost) = (self.state.lock(), 0);
        for (batch_index, uuid) in (0..).zip(batch.indexes.iter().map(|index| index.uuid)) {
            let Some(index) = state.indexes.get_mut(&uuid) else { continue };
            self.start_id_filter_build(index);
            let Some(mut window) = self.node.find_id_window(index) else { continue };
            let operations = operations
                .iter()
                .filter(|operation| operation.index == batch_index && !operation.id.is_empty());
            let is_accepted = batch.accepts_id_window || index.settings.id_window_seconds.is_some();
            if operations.clone().all(|operation| {
                is_accepted
                    && matches!(
                        (&operation.action, operation.condition),
                        (Action::Create, WriteCondition::None)
                    )
            }) {
                exact_cost += operations.clone().count() as u64 * index.count_client_ids();
                window.add_timestamps(operations.map(|operation| operation.timestamp));
                windows.insert(uuid, window);
            } else {
                index.last_exact_write_time = Some(self.node.get_time());
            }
        }
        windows
            .values_mut()
            .for_each(|window| window.is_exact = exact_cost <= self.node.config.max_exact_create_cost);
        windows
    }

    /// Loads the index's missing hashes within `window`, and looks for `hashes` in the segments for which there is no memory.
    pub(crate) async fn scan_index(
        self: &Arc<Self>,
        uuid: IndexUuid,
        hashes: Vec<u64>,
        window: Option<IdWindow>,
        previous: Option<Arc<IdScan>>,
        deadline: Option<Arc<BatchDeadline>>,
    ) -> Result<Arc<IdScan>> {
        let (sender, receiver) = oneshot::channel();
        let request = ScanRequest { hashes, window, previous: previous.clone(), deadline, sender };
        match self.id_loader.queues.lock().entry(uuid) {
            Entry::Occupied(mut queue) => {
                queue.get_mut().retain(|request| !request.sender.is_closed());
                queue.get_mut().push(request);
            }
            Entry::Vacant(queue) => {
                queue.insert(vec![request]);
                self.node.environment.spawn_task(self.clone().run_passes(uuid));
            }
        }
        let scan = receiver.await.map_err(|_| format_error!(Unavailable, "the indexer has stopped"))??;
        let Some(mut merged) = previous else { return Ok(scan) };
        Arc::make_mut(&mut merged).add_scan(&scan);
        Ok(merged)
    }

    async fn run_passes(self: Arc<Self>, uuid: IndexUuid) {
        loop {
            let requests = match self.id_loader.queues.lock().entry(uuid) {
                Entry::Occupied(queue) if queue.get().is_empty() => return drop(queue.remove()),
                queue => std::mem::take(queue.or_default()),
            };
            let result = self.run_pass(uuid, &requests).await.map(Arc::new);
            requests.into_iter().for_each(|request| drop(request.sender.send(result.clone())));
        }
    }

    /// Also covers the segments that appear meanwhile, which would otherwise need a whole further pass.
    async fn run_pass(&self, uuid: IndexUuid, requests: &[ScanRequest]) -> Result<IdScan> {
        let hashes: Arc<HashSet<u64>> =
            Arc::new(requests.iter().flat_map(|request| &request.hashes).copied().collect());
        let is_requested = |segment: &Segment| {
            requests.iter().any(|request| {
                request.window.as_ref().is_none_or(|window| window.includes_segment(segment))
                    && request.previous.as_ref().is_none_or(|scan| !scan.segments.contains(&segment.get_id()))
            })
        };
        let (mut scan, start_time) = (IdScan::default(), self.node.get_time());
        loop {
            let mut segments = Vec::new();
            if let Some(index) = self.state.lock().indexes.get_mut(&uuid) {
                index.last_lookup_time = self.node.get_time();
                let is_unchecked = |id| !scan.segments.contains(&id);
                let lacking_segments = index.segments.iter().rev().filter(|live| live.lacks_id_hashes());
                segments.extend(
                    lacking_segments
                        .filter(|live| is_unchecked(live.segment.get_id()) && is_requested(&live.segment))
                        .map(|live| live.pin_segment()),
                );
            }
            if segments.is_empty() || self.log.is_fenced() {
                return Ok(scan);
            }
            let checks: Vec<_> =
                segments.into_iter().map(|segment| self.check_segment(segment, &hashes)).collect();
            let mut results = stream::iter(checks).buffer_unordered(CONCURRENT_SEGMENT_COUNT);
            let (mut loaded_hashes, mut first_error) = (Vec::new(), None);
            while let Some(result) = results.next().await {
                let Ok((id, found_hashes, loaded)) = result.map_err(|error| first_error = Some(error)) else {
                    break;
                };
                for request in self.id_loader.queues.lock().get(&uuid).into_iter().flatten().chain(requests) {
                    request.deadline.iter().for_each(|deadline| deadline.record_progress());
                }
                scan.segments.insert(id);
                found_hashes.into_iter().for_each(|hash| scan.matches.entry(hash).or_default().push(id));
                loaded_hashes.extend(loaded.map(|hashes| (id, hashes)));
            }
            drop(results);
            let id_count: usize = loaded_hashes.iter().map(|(_, hashes)| hashes.count_ids()).sum();
            let loaded_ms = (self.node.get_time() - start_time).as_millis();
            self.attach_loaded_hashes(uuid, loaded_hashes).await?;
            if id_count >= 1_000_000 {
                let total_ms = (self.node.get_time() - start_time).as_millis();
                tracing::info!(shard = %self.id, index = %uuid, id_count, loaded_ms, total_ms, "loaded id hashes");
            }
            first_error.map_or(Ok(()), Err)?;
        }
    }

    async fn attach_loaded_hashes(
        &self,
        uuid: IndexUuid,
        loaded: Vec<(SegmentId, Arc<IdHashes>)>,
    ) -> Result<()> {
        {
            let mut state = self.state.lock();
            let Some(index) = state.indexes.get_mut(&uuid) else { return Ok(()) };
            let id_count: usize = loaded.iter().map(|(_, hashes)| hashes.count_ids()).sum();
            if id_count <= MAX_INLINE_BUILD_COUNT.max(index.id_filter.get_id_count() / 16) {
                loaded.into_iter().for_each(|(id, hashes)| index.attach_id_hashes(id, hashes));
                return Ok(());
            }
        }
        self.build_id_filter(uuid, loaded).await
    }

    /// Attaches `loaded` with a new filter. It is built on the pool, since every I/O thread would soon wait for the
    /// shard's lock, and the node's heartbeats with them.
    async fn build_id_filter(
        &self,
        uuid: IndexUuid,
        mut loaded: Vec<(SegmentId, Arc<IdHashes>)>,
    ) -> Result<()> {
        if let Some(index) = self.state.lock().indexes.get(&uuid) {
            let segments = index.segments.iter();
            loaded.extend(segments.filter_map(|live| Some((live.segment.get_id(), live.id_hashes.clone()?))));
        }
        let build_filter = move || (IdFilter::build(loaded.iter().map(|(_, hashes)| &**hashes)), loaded);
        let (filter, loaded) =
            self.node.environment.run_tenant_job(CpuPriority::Foreground, ID_TENANT, build_filter).await?;
        self.node.metrics.id_filter_builds.inc();
        if let Some(index) = self.state.lock().indexes.get_mut(&uuid) {
            index.replace_id_filter(filter, loaded.into_iter().collect());
        }
        Ok(())
    }

    /// Writes use the old filter meanwhile.
    fn start_id_filter_build(self: &Arc<Self>, index: &mut Index) {
        if !index.needs_id_filter_build || std::mem::replace(&mut index.is_building_id_filter, true) {
            return;
        }
        let (shard, uuid) = (self.clone(), index.uuid);
        self.node.environment.spawn_task(async move {
            if let Err(error) = shard.build_id_filter(uuid, Vec::new()).await {
                shard.node.report_error("building an id filter", &error);
            }
            if let Some(index) = shard.state.lock().indexes.get_mut(&uuid) {
                index.is_building_id_filter = false;
            }
        });
    }

    /// Returns those of `hashes` that the segment holds, and all its hashes if there is memory for them.
    async fn check_segment(
        &self,
        segment: PinnedSegment,
        hashes: &Arc<HashSet<u64>>,
    ) -> Result<(SegmentId, Vec<u64>, Option<Arc<IdHashes>>)> {
        let (node, id) = (&self.node, segment.entry.summary.id);
        let cell = self.id_loader.prefetch.lock().as_mut().and_then(|prefetch| prefetch.cells.remove(&id));
        let cell = cell.unwrap_or_default();
        let loaded = cell.get_or_try_init(|| node.load_id_hashes(&segment.entry)).await?.clone();
        let found_hashes = match &loaded {
            Some(loaded) => hashes.iter().copied().filter(|&hash| loaded.contains_hash(hash)).collect(),
            None if hashes.is_empty() => Vec::new(),
            None => node.scan_id_hashes(&segment.entry, hashes.clone()).await?,
        };
        Ok((id, found_hashes, loaded))
    }

    pub(crate) fn can_keep_id_hashes(&self) -> bool {
        self.node.has_id_memory(0, 1.0)
    }

    pub(super) fn unload_idle_id_hashes(&self, index: &mut Index) {
        let timeout =
            if self.node.has_id_memory(0, LOAD_FRACTION) { IDLE_TIMEOUT } else { SHORT_IDLE_TIMEOUT };
        if self.node.get_time() - index.last_lookup_time > timeout {
            index.unload_id_hashes();
        }
    }
}
