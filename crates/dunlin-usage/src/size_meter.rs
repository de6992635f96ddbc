//! Decides which keys' stored bytes a round measures, and in which order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::CatalogClient;
use dunlin_core::MonotonicTime;

use crate::ledger::Ledger;
use crate::messages::Batch;
use crate::stored_bytes::measure_stored_bytes;
use crate::tree::TreeNode;

/// A line counts as stored only once it is in a segment, so a key is measured for this long after its last write.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(60);
/// Bounds the delay that the catalog adds to a round. Later rounds measure the remaining keys.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// A key that is far below its quota is ordered as if it had been measured this much later.
const LOW_PRIORITY_DELAY: Duration = Duration::from_secs(300);

pub(crate) struct SizeMeter {
    node: Arc<TreeNode>,
    catalog: CatalogClient,
    /// Of the keys with a quota.
    last_write_times: BTreeMap<String, MonotonicTime>,
    /// When each key of the last round was last measured, or else first needed a measurement.
    measurement_times: BTreeMap<String, MonotonicTime>,
}

impl SizeMeter {
    pub(crate) fn new(node: Arc<TreeNode>, catalog: CatalogClient) -> Self {
        Self { node, catalog, last_write_times: BTreeMap::new(), measurement_times: BTreeMap::new() }
    }

    /// The stored bytes of the keys with a storage quota that write or are near a limit.
    pub(crate) async fn measure_sizes(&mut self, ledger: &Ledger, sum: &Batch) -> Vec<(String, u64)> {
        let (now, today) = (self.node.environment.get_monotonic_time(), self.node.get_today());
        self.last_write_times.retain(|_, time| now - *time < MEASUREMENT_DURATION);
        self.last_write_times.extend(sum.quotas.keys().map(|key_id| (key_id.clone(), now)));
        let mut quotas = BTreeMap::new();
        for (key_id, key) in &ledger.keys {
            let is_measured = |_: &_| key.is_near_limit(today) || self.last_write_times.contains_key(key_id);
            quotas.extend(key.quota.as_ref().filter(is_measured).map(|quota| (key_id, quota)));
        }
        quotas.extend(&sum.quotas);
        quotas.retain(|_, quota| quota.limits.stored_bytes > 0);
        let mut queue = Vec::from_iter(quotas.into_iter().map(|(key_id, quota)| {
            (key_id, quota, self.measurement_times.get(key_id).copied().unwrap_or(now))
        }));
        queue.sort_by_cached_key(|&(key_id, quota, time)| {
            let ledger_bytes = ledger
                .keys
                .get(key_id)
                .map_or(0, |key| key.stored_bytes.saturating_add(key.get_used_amounts().daily_bytes));
            let new_bytes = sum.delta.get_key_counters(today, key_id).ingested_bytes;
            let is_far_below_quota = ledger_bytes.saturating_add(new_bytes) < quota.limits.stored_bytes / 2;
            if is_far_below_quota { time + LOW_PRIORITY_DELAY } else { time }
        });
        let expressions = Vec::from_iter(queue.iter().map(|(_, quota, _)| quota.expression.clone()));
        let TreeNode { environment, membership, .. } = &*self.node;
        let sizes =
            measure_stored_bytes(environment, membership, &self.catalog, &expressions, Some(LOOKUP_TIMEOUT))
                .await;
        let results = queue.into_iter().zip(sizes);
        self.measurement_times = results
            .clone()
            .map(|((key_id, _, time), size)| (key_id.clone(), size.map_or(time, |_| now)))
            .collect();
        results.filter_map(|((key_id, ..), size)| Some((key_id.clone(), size?))).collect()
    }
}
