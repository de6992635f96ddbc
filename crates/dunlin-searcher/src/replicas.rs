//! A searcher's side of the assignment table: it reports the load of its units, and loads its new replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{MAX_STANDBY_COUNT, Replica, ReplicaReport, ReplicaState, UnitKey};
use dunlin_core::MonotonicTime;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::fill::{ChunkRead, FillCause, split_reads};
use crate::messages::WorkingSetRequest;
use crate::node::SearcherNode;
use crate::units::mix_hashes;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The interval for `SURGE_DURATION` after an urgent report. The coordinator would otherwise add the load that new
/// replicas report to an old report that still includes it.
const SURGE_REPORT_INTERVAL: Duration = Duration::from_millis(200);
const SURGE_DURATION: Duration = Duration::from_secs(3);
/// For all moved and standby replicas together. A one-core searcher is saturated at about 50 MB/s.
const PACED_BYTES_PER_CORE_SECOND: f64 = 12e6;
/// Bounds what a new replica loads before it serves, as a share of the cache.
const CACHE_SHARE_DIVISOR: u64 = 8;
/// Searches on both nodes wait behind at most one such batch.
const BATCH_BYTES: u64 = 192 << 10;
const SURGE_BATCH_BYTES: u64 = 512 << 10;

pub(crate) struct LocalReplicas {
    node: Arc<SearcherNode>,
    /// The units that this node has loaded and that the table still lists as `Loading` on it.
    loaded_units: Mutex<BTreeSet<UnitKey>>,
    unit_loaded: Notify,
    /// Has one permit, so that paced units take turns.
    pacer: Semaphore,
}

impl LocalReplicas {
    /// Runs until it is dropped.
    pub(crate) async fn run_tasks(node: Arc<SearcherNode>) {
        let (loaded_units, unit_loaded) = Default::default();
        let pacer = Semaphore::new(1);
        let replicas = Arc::new(Self { node, loaded_units, unit_loaded, pacer });
        futures::join!(replicas.send_reports(), replicas.load_assigned_units());
    }

    async fn send_reports(&self) {
        let SearcherNode { environment, load_meter, reads, peers, .. } = &*self.node;
        let (mut start_time, mut surge_end_time) =
            (environment.get_monotonic_time(), MonotonicTime::default());
        let mut cpu_time = environment.get_cpu_time();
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
            let previous_cpu_time = std::mem::replace(&mut cpu_time, environment.get_cpu_time());
            let mut loads = load_meter.take_loads(duration);
            for (unit, byte_count) in reads.working_set.measure_units(now) {
                loads.entry(unit).or_default().working_set_bytes = byte_count;
            }
            let report = ReplicaReport {
                loads: loads.into_iter().collect(),
                loaded_units: self.loaded_units.lock().iter().copied().collect(),
                busy_cores: cpu_time.saturating_sub(previous_cpu_time).div_duration_f32(duration),
                cache_bytes: reads.loader.cache.get_memory_capacity(),
                is_urgent,
            };
            peers.membership.report_replicas(report).await;
        }
    }

    /// Keeps one task for each unit that is `Loading` on this node. Once a unit serves, searches load the rest.
    async fn load_assigned_units(self: &Arc<Self>) {
        let membership = &self.node.peers.membership;
        let loading = Replica { node: membership.get_node_id(), state: ReplicaState::Loading };
        let (mut tasks, mut table) = (BTreeMap::new(), Arc::default());
        loop {
            table = membership
                .wait_until(|state| !Arc::ptr_eq(&state.assignment, &table))
                .await
                .assignment
                .clone();
            let units = table.units.iter().filter(|(_, replicas)| replicas.contains(&loading));
            let start_task = |unit| self.node.environment.spawn_guarded_task(self.clone().load_unit(unit));
            tasks = units
                .map(|(unit, _)| (*unit, tasks.remove(unit).unwrap_or_else(|| start_task(*unit))))
                .collect();
            self.loaded_units.lock().retain(|unit| tasks.contains_key(unit));
        }
    }

    /// Loads the working set of a serving replica. A chunk that fails is loaded by the first search that needs it.
    async fn load_unit(self: Arc<Self>, unit: UnitKey) {
        let (peers, loader) = (&self.node.peers, &self.node.reads.loader);
        let sibling = (peers
            .topology
            .get_topology()
            .list_replicas(unit, |state| state != ReplicaState::Loading))
        .min_by_key(|member| (member.is_ejected, mix_hashes(member.id.0, self.node.local_member.id.0)))
        .cloned();
        if let Some(sibling) = sibling {
            let request = WorkingSetRequest {
                unit,
                max_bytes: loader.cache.get_memory_capacity() / CACHE_SHARE_DIVISOR,
            };
            let mut reads = Vec::new();
            for (source, chunks) in peers.call_peer(&sibling, &request).await.unwrap_or_default() {
                reads.extend(chunks.into_iter().map(|chunk| ChunkRead::new(source, chunk)));
            }
            reads.retain(|read| loader.cache.get_from_memory(read.source.segment, read.chunk).is_none());
            let is_surge = peers.membership.get_state().assignment.units.get(&unit).is_some_and(|replicas| {
                replicas.len() > MAX_STANDBY_COUNT
                    && replicas.iter().all(|replica| replica.state != ReplicaState::Draining)
            });
            let bytes_per_second = PACED_BYTES_PER_CORE_SECOND * peers.environment.get_core_count() as f64;
            for batch in split_reads(&reads, if is_surge { SURGE_BATCH_BYTES } else { BATCH_BYTES }) {
                if !is_surge {
                    let _permit = self.pacer.acquire().await;
                    let byte_count: f64 = batch.iter().map(|read| f64::from(read.chunk.length)).sum();
                    peers.environment.sleep(Duration::from_secs_f64(byte_count / bytes_per_second)).await;
                }
                loader.load_chunks(batch, FillCause::NewReplica).await;
                // A full cache evicts a chunk that has had no hit once 3% of its capacity has been inserted after it.
                batch
                    .iter()
                    .for_each(|read| drop(loader.cache.get_from_memory(read.source.segment, read.chunk)));
            }
        }
        self.node.metrics.loaded_replicas.inc();
        self.loaded_units.lock().insert(unit);
        self.unit_loaded.notify_one();
    }
}
