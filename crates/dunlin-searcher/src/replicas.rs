//! A searcher's side of the assignment table: it reports the load of its units, and loads its new replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, ReplicaReport, ReplicaState, UnitKey};
use dunlin_core::MonotonicTime;
use dunlin_protocol::SegmentLocation;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::fill::{ChunkRead, FillCause, StoreAccess, split_reads};
use crate::messages::WorkingSetRequest;
use crate::node::SearcherNode;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The interval for `SURGE_DURATION` after an urgent report. The coordinator would otherwise add the load that new
/// replicas report to an old report that still includes it.
const SURGE_REPORT_INTERVAL: Duration = Duration::from_millis(200);
const SURGE_DURATION: Duration = Duration::from_secs(3);
pub(crate) const TRANSFERRED_BYTES_PER_CPU_SECOND: f64 = 70e6;
/// Bounds what a new replica loads before it serves, as a share of the cache.
const CACHE_SHARE_DIVISOR: u64 = 2;
/// An added replica has this many batches of this size in flight, which hides the round trips.
const SURGE_BATCH_COUNT: usize = 3;
const SURGE_BATCH_BYTES: u64 = 1 << 20;
/// At this interval a standby's chunks count as idle for at most one interval. So warming does not replace them, and they
/// do not displace what this node's own searches keep reading.
const STANDBY_RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// A smaller segment is soon merged away, so a standby does not load it.
const MIN_STANDBY_SEGMENT_BYTES: u64 = 1 << 20;

pub(crate) struct LocalReplicas {
    node: Arc<SearcherNode>,
    /// The units that this node has loaded and that the table still lists as `Loading` on it.
    loaded_units: Mutex<BTreeSet<UnitKey>>,
    unit_loaded: Notify,
}

impl LocalReplicas {
    /// Runs until it is dropped.
    pub(crate) async fn run_tasks(node: Arc<SearcherNode>) {
        let (loaded_units, unit_loaded) = Default::default();
        let replicas = Arc::new(Self { node, loaded_units, unit_loaded });
        futures::join!(replicas.send_reports(), replicas.load_assigned_units());
    }

    async fn send_reports(&self) {
        let SearcherNode { environment, load_meter, reads, peers, .. } = &*self.node;
        let (mut start_time, mut surge_end_time) =
            (environment.get_monotonic_time(), MonotonicTime::default());
        let (mut cpu_total, mut byte_total) = (environment.get_cpu_time(), 0);
        loop {
            let interval = if start_time < surge_end_time { SURGE_REPORT_INTERVAL } else { REPORT_INTERVAL };
            let wait_for_surge = async {
                loop {
                    load_meter.requests_arrived.notified().await;
                    if load_meter.has_surge(
                        environment.get_monotonic_time() - start_time,
                        environment.get_core_count(),
                    ) {
                        return;
                    }
                }
            };
            environment.sleep_until(start_time + MIN_REPORT_INTERVAL).await;
            let is_urgent = tokio::select! {
                biased;
                () = wait_for_surge => true,
                () = self.unit_loaded.notified() => false,
                () = environment.sleep_until(start_time + interval) => false,
            };
            let now = environment.get_monotonic_time();
            if is_urgent {
                surge_end_time = now + SURGE_DURATION;
            }
            let duration = now - std::mem::replace(&mut start_time, now);
            let cpu_time = environment.get_cpu_time().saturating_sub(cpu_total);
            let byte_count = reads.loader.metrics.transferred_bytes.get() - byte_total;
            (cpu_total, byte_total) = (cpu_total + cpu_time, byte_total + byte_count);
            // New replicas cause transfers, which must not count as a load that calls for more.
            let transfer_time = Duration::from_secs_f64(byte_count as f64 / TRANSFERRED_BYTES_PER_CPU_SECOND);
            let mut loads = load_meter.take_loads(duration, cpu_time);
            let (state, node) = (peers.membership.get_state(), peers.membership.get_node_id());
            reads.working_set.remove_units(|unit| {
                let replicas = state.assignment.units.get(&unit);
                replicas.is_some_and(|replicas| replicas.iter().all(|replica| replica.node != node))
            });
            for (unit, byte_counts) in reads.working_set.measure_units(now) {
                let load = loads.entry(unit).or_default();
                (load.working_set_bytes, load.searched_bytes) = byte_counts;
            }
            for (unit, byte_count) in self.node.demands.measure_units() {
                let load = loads.entry(unit).or_default();
                load.working_set_bytes = load.working_set_bytes.max(byte_count);
            }
            let report = ReplicaReport {
                loads: loads.into_iter().collect(),
                loaded_units: self.loaded_units.lock().iter().copied().collect(),
                busy_cores: cpu_time.saturating_sub(transfer_time).div_duration_f32(duration),
                cache_bytes: reads.loader.cache.get_memory_capacity(),
                disk_bytes: reads.loader.cache.get_disk_capacity(),
                is_urgent,
            };
            peers.membership.report_replicas(report).await;
        }
    }

    /// Keeps one task for each replica on this node that does not serve. Once it does, searches load the rest.
    async fn load_assigned_units(self: &Arc<Self>) {
        let membership = &self.node.peers.membership;
        let (mut tasks, mut table) = (BTreeMap::new(), Arc::default());
        loop {
            table = membership
                .wait_until(|state| !Arc::ptr_eq(&state.assignment, &table))
                .await
                .assignment
                .clone();
            let keys = table.units.iter().filter_map(|(unit, replicas)| {
                let state = replicas.iter().find(|replica| replica.node == membership.get_node_id())?.state;
                (!state.is_serving()).then_some((*unit, state == ReplicaState::Standby))
            });
            let start_task = |(unit, is_standby)| match is_standby {
                true => self.node.environment.spawn_guarded_task(self.clone().run_standby(unit)),
                false => self.node.environment.spawn_guarded_task(self.clone().load_unit(unit)),
            };
            tasks = keys.map(|key| (key, tasks.remove(&key).unwrap_or_else(|| start_task(key)))).collect();
            self.loaded_units.lock().retain(|unit| tasks.contains_key(&(*unit, false)));
        }
    }

    /// The table lists the replica that has served longest first, and its working set is the most complete.
    fn select_sibling(&self, unit: UnitKey) -> Option<Arc<Member>> {
        (self.node.peers.topology.get_topology().list_replicas(unit, ReplicaState::is_serving))
            .min_by_key(|member| member.is_ejected())
            .cloned()
    }

    /// The chunks of a serving replica's working set that this node lacks. A full cache that has kept part of a segment adds
    /// only those whose reads continue: any other would evict one that is as likely to be read.
    async fn list_missing_reads(&self, unit: UnitKey) -> Vec<ChunkRead> {
        let (peers, cache) = (&self.node.peers, &self.node.reads.loader.cache);
        let Some(sibling) = self.select_sibling(unit) else { return Vec::new() };
        let request =
            WorkingSetRequest { unit, max_bytes: cache.get_memory_capacity() / CACHE_SHARE_DIVISOR };
        let (mut reads, mut rare_reads) = (Vec::new(), Vec::new());
        for (source, mut chunks) in peers.call_peer(&sibling, &request).await.unwrap_or_default() {
            let listed_count = chunks.len();
            chunks.retain(|(chunk, _)| cache.get_from_memory(source.segment, *chunk).is_none());
            let is_partly_cached = chunks.len() < listed_count;
            for (chunk, is_read_continually) in chunks {
                let reads =
                    if is_partly_cached && !is_read_continually { &mut rare_reads } else { &mut reads };
                reads.push(ChunkRead::new(source, chunk));
            }
        }
        if cache
            .has_room(reads.iter().chain(&rare_reads).map(|read| read.chunk), 2 * STANDBY_RENEWAL_INTERVAL)
        {
            reads.append(&mut rare_reads);
        }
        reads
    }

    /// Keeps the chunks that a new replica would load from this node.
    async fn run_standby(self: Arc<Self>, unit: UnitKey) {
        let (environment, cache) = (&self.node.environment, &self.node.reads.loader.cache);
        let home_segments = self.node.list_home_segments(unit).into_iter();
        let mut segments: Vec<_> = home_segments.map(|(demand, chunks)| (demand.source, chunks)).collect();
        for (source, chunks) in self.node.reads.working_set.list_chunks(unit, u64::MAX) {
            segments.push((source, chunks.into_iter().map(|(chunk, _)| chunk).collect()));
        }
        segments.retain(|(source, _)| source.location != SegmentLocation::Fresh);
        // Eviction writes the chunks to such a disk, as the planner assumes. In memory they would displace those of served units.
        let fits_on_disk = cache.get_disk_capacity() >= cache.get_memory_capacity();
        loop {
            for (source, chunks) in &segments {
                match fits_on_disk {
                    true => cache.renew_on_disk(source.segment),
                    false => cache.renew_in_memory(
                        source.segment,
                        chunks.iter().copied(),
                        STANDBY_RENEWAL_INTERVAL,
                    ),
                }
            }
            self.load_zone_standby(unit).await;
            environment.sleep(environment.apply_jitter(STANDBY_RENEWAL_INTERVAL)).await;
        }
    }

    /// The standby of a shard unit that no searcher of its zone serves loads the committed working set, since the other
    /// zone may be lost. It reads the store, which is not billed as traffic between zones. No other standby loads anything.
    async fn load_zone_standby(&self, unit: UnitKey) {
        let (peers, topology) = (&self.node.peers, self.node.peers.topology.get_topology());
        let is_served_in_zone = topology
            .list_replicas(unit, ReplicaState::is_serving)
            .any(|member| peers.is_in_local_zone(member));
        if unit.is_shard_unit() && !is_served_in_zone {
            let mut reads = self.list_missing_reads(unit).await;
            reads.retain(|read| {
                read.source.location != SegmentLocation::Fresh
                    && read.source.byte_count >= MIN_STANDBY_SEGMENT_BYTES
            });
            reads.iter_mut().for_each(|read| read.store_access = StoreAccess::Preferred);
            self.node.reads.loader.load_paced(&reads, FillCause::Standby).await;
        }
    }

    /// A replacement is paced. Any other new replica is needed for the unit's load, so it is not.
    async fn load_unit(self: Arc<Self>, unit: UnitKey) {
        let (loader, reads) = (&self.node.reads.loader, self.list_missing_reads(unit).await);
        let topology = self.node.peers.topology.get_topology();
        let awaited =
            loader.register_awaited_bytes(reads.iter().map(|read| u64::from(read.chunk.length)).sum());
        if topology.list_replicas(unit, |state| state == ReplicaState::Draining).count() > 0 {
            let take_over_home = async {
                if let Some(sibling) = self.select_sibling(unit) {
                    self.node.take_over_home_segments(unit, &sibling).await;
                }
            };
            let load_working_set = async {
                loader.load_paced(&reads, FillCause::MovedReplica).await;
                drop(awaited);
            };
            futures::join!(load_working_set, take_over_home);
        } else {
            let mut loads = Vec::new();
            for batch in split_reads(&reads, SURGE_BATCH_BYTES) {
                loads.push(loader.load_chunks(batch, FillCause::NewReplica));
            }
            stream::iter(loads).buffer_unordered(SURGE_BATCH_COUNT).count().await;
        }
        self.node.metrics.loaded_replicas.inc();
        self.loaded_units.lock().insert(unit);
        self.unit_loaded.notify_one();
    }
}
