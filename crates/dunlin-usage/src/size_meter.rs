//! Decides which keys' stored bytes a round measures.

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
/// Bounds the delay that an outage of the catalog adds to a round.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct SizeMeter {
    node: Arc<TreeNode>,
    catalog: CatalogClient,
    /// Of the keys with a quota.
    last_write_times: BTreeMap<String, MonotonicTime>,
}

impl SizeMeter {
    pub(crate) fn new(node: Arc<TreeNode>, catalog: CatalogClient) -> Self {
        Self { node, catalog, last_write_times: BTreeMap::new() }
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
        let expressions = Vec::from_iter(quotas.values().map(|quota| quota.expression.clone()));
        let sizes =
            measure_stored_bytes(&self.node.environment, &self.node.membership, &self.catalog, &expressions);
        let sizes =
            self.node.environment.run_with_timeout(MEASUREMENT_TIMEOUT, sizes).await.unwrap_or_default();
        quotas.into_keys().zip(sizes).filter_map(|(key_id, size)| Some((key_id.clone(), size?))).collect()
    }
}
