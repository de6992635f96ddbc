//! Decides which keys' stored bytes a round measures, and in which order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::CatalogClient;
use dunlin_core::{MonotonicTime, TaskGuard};
use tokio::sync::oneshot;

use crate::ledger::Ledger;
use crate::messages::Batch;
use crate::quota::KeyQuota;
use crate::stored_bytes::measure_stored_bytes;
use crate::tree::TreeNode;

/// A line counts as stored only once it is in a segment, so a key is measured for this long after its last write.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(60);
/// Bounds the delay that the catalog adds to a round. Later rounds measure the remaining keys.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// A key that a measurement has shown to be far below its quota is ordered as if it had been measured this much later.
const LOW_PRIORITY_DELAY: Duration = Duration::from_secs(300);
/// Separates these look-ups from the queue of expensive expressions that usage tables use.
const CATALOG_TENANT: u64 = u64::MAX;

/// A key with a storage quota that writes or is near a limit.
struct QueuedKey {
    quota: Arc<KeyQuota>,
    /// Whether `quota.expression` has been measured since the key was queued.
    is_measured: bool,
    /// Of that measurement, or else when the key was queued.
    time: MonotonicTime,
}

/// It runs in its own task, so that it continues when a flush ends the round that started it.
struct Measurement {
    start_time: MonotonicTime,
    size_receiver: oneshot::Receiver<Vec<(String, u64)>>,
    _task: TaskGuard,
}

pub(crate) struct SizeMeter {
    node: Arc<TreeNode>,
    catalog: CatalogClient,
    /// Of the keys with a quota.
    last_write_times: BTreeMap<String, MonotonicTime>,
    /// As of the start of the last measurement.
    queued_keys: BTreeMap<String, QueuedKey>,
    measurement: Option<Measurement>,
}

impl SizeMeter {
    pub(crate) fn new(node: Arc<TreeNode>, catalog: CatalogClient) -> Self {
        Self {
            node,
            catalog: catalog.with_tenant(CATALOG_TENANT),
            last_write_times: BTreeMap::new(),
            queued_keys: BTreeMap::new(),
            measurement: None,
        }
    }

    /// Discards sizes that may be older than those of another collector.
    pub(crate) fn cancel_measurement(&mut self) {
        self.measurement = None;
    }

    /// The stored bytes of the keys with a storage quota that write or are near a limit.
    /// If `timeout` completes before the measurement, a later call returns them.
    pub(crate) async fn measure_sizes(
        &mut self,
        ledger: &Ledger,
        sum: &Batch,
        timeout: impl Future<Output = ()>,
    ) -> Vec<(String, u64)> {
        let now = self.node.environment.get_monotonic_time();
        self.last_write_times.retain(|_, time| now - *time < MEASUREMENT_DURATION);
        self.last_write_times.extend(sum.quotas.keys().map(|key_id| (key_id.clone(), now)));
        let mut sizes = BTreeMap::from_iter(self.receive_sizes(std::future::ready(())).await);
        if self.measurement.is_none() {
            self.start_measurement(ledger, sum);
        }
        sizes.extend(self.receive_sizes(timeout).await);
        Vec::from_iter(sizes)
    }

    async fn receive_sizes(&mut self, timeout: impl Future<Output = ()>) -> Vec<(String, u64)> {
        let Some(measurement) = &mut self.measurement else { return Vec::new() };
        let sizes = tokio::select! {
            biased;
            sizes = &mut measurement.size_receiver => sizes.unwrap_or_default(),
            () = timeout => return Vec::new(),
        };
        for (key_id, _) in &sizes {
            if let Some(key) = self.queued_keys.get_mut(key_id) {
                (key.is_measured, key.time) = (true, measurement.start_time);
            }
        }
        self.measurement = None;
        sizes
    }

    fn start_measurement(&mut self, ledger: &Ledger, sum: &Batch) {
        let (now, today) = (self.node.environment.get_monotonic_time(), self.node.get_today());
        let mut quotas = BTreeMap::new();
        for (key_id, key) in &ledger.keys {
            let is_measured = |_: &_| key.is_near_limit(today) || self.last_write_times.contains_key(key_id);
            quotas.extend(key.quota.as_ref().filter(is_measured).map(|quota| (key_id, quota)));
        }
        quotas.extend(&sum.quotas);
        quotas.retain(|_, quota| quota.limits.stored_bytes > 0);
        let (mut regular_queue, mut unmeasured_queue) = (Vec::new(), Vec::new());
        for (key_id, quota) in quotas {
            let previous =
                self.queued_keys.get(key_id).filter(|key| key.quota.expression == quota.expression);
            let (is_measured, time) = previous.map_or((false, now), |key| (key.is_measured, key.time));
            let used = ledger.keys.get(key_id).map(|key| key.get_used_amounts()).unwrap_or_default();
            let new_bytes = sum.delta.get_key_counters(today, key_id).ingested_bytes;
            let estimated_bytes =
                used.stored_bytes.saturating_add(used.daily_bytes).saturating_add(new_bytes);
            let is_far_below_quota = estimated_bytes < quota.limits.stored_bytes / 2;
            let is_delayed = is_far_below_quota && (is_measured || used.stored_bytes > 0);
            let due_time = if is_delayed { time + LOW_PRIORITY_DELAY } else { time };
            let queue =
                if is_far_below_quota && !is_measured { &mut unmeasured_queue } else { &mut regular_queue };
            queue.push((due_time, (key_id.clone(), QueuedKey { quota: quota.clone(), is_measured, time })));
        }
        // An unmeasured key may already exceed its quota. The queues are interleaved, so that neither starves the other.
        let mut queue = Vec::new();
        for mut keys in [regular_queue, unmeasured_queue] {
            keys.sort_by_key(|(due_time, _)| *due_time);
            for (rank, (due_time, (key_id, key))) in keys.into_iter().enumerate() {
                let is_deferred = key.is_measured && due_time > now;
                queue.push(((is_deferred, rank), (key_id, key)));
            }
        }
        queue.sort_by_key(|(order, _)| *order);
        let (key_ids, expressions): (Vec<_>, Vec<_>) =
            queue.iter().map(|(_, (key_id, key))| (key_id.clone(), key.quota.expression.clone())).unzip();
        self.queued_keys = queue.into_iter().map(|(_, key)| key).collect();
        let (node, catalog) = (self.node.clone(), self.catalog.clone());
        let (size_sender, size_receiver) = oneshot::channel();
        let _task = self.node.environment.spawn_guarded_task(async move {
            let TreeNode { environment, membership, .. } = &*node;
            let sizes =
                measure_stored_bytes(environment, membership, &catalog, &expressions, Some(LOOKUP_TIMEOUT))
                    .await;
            let sizes = key_ids.into_iter().zip(sizes).filter_map(|(key_id, size)| Some((key_id, size?)));
            drop(size_sender.send(sizes.collect()));
        });
        self.measurement = Some(Measurement { start_time: now, size_receiver, _task });
    }
}
