//! The stored usage of every index and API key. These types are stored by position.

use std::sync::Arc;

use dunlin_cluster::ClusterState;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Day, HashMap, HashSet, IndexUuid, NodeId, UsageCounters};
use serde::{Deserialize, Serialize};

use crate::messages::{Batch, KeyAmounts, QuotaTable, Usage, UsageRequest};
use crate::quota::{KeyQuota, QuotaAmounts};

pub(crate) const LEDGER_FORMAT: RecordFormat =
    RecordFormat { name: "usage ledger", magic: *b"DLUL", version: 1 };
/// A list of `NumberedBatch`.
pub(crate) const FINAL_BATCHES_FORMAT: RecordFormat =
    RecordFormat { name: "final usage batches", magic: *b"DLUF", version: 1 };
/// A node's last batch number is kept for this long, and until `MIN_BATCH_NUMBER_COUNT` nodes have later ones.
const BATCH_NUMBER_RETENTION_DAYS: i64 = 2;
const MIN_BATCH_NUMBER_COUNT: usize = 16_384;
const MIN_PRUNED_INDEX_COUNT: usize = 1_024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub version: u64,
    /// Random, since a compare-and-swap recognises its own success by content.
    pub nonce: u64,
    /// Each node's last stored batch, or 0 if it has none, and the day on which it was stored.
    batch_numbers: HashMap<NodeId, (u64, Day)>,
    indexes: HashMap<IndexUuid, Account>,
    /// The length of `indexes` after deleted ones were last removed.
    pruned_index_count: usize,
    pub keys: HashMap<String, KeyAccount>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Account {
    total: UsageCounters,
    day: Day,
    daily: UsageCounters,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeyAccount {
    account: Account,
    /// As of the key's last write. `None` if it has no limits.
    pub quota: Option<Arc<KeyQuota>>,
    /// Measured only for a key with a storage quota.
    pub stored_bytes: u64,
}

impl Account {
    /// `day` is on the counting node's clock, and `today` on the collector's.
    fn add_counters(&mut self, counters: UsageCounters, day: Day, today: Day) {
        self.total += counters;
        if day >= today {
            (self.daily, self.day) = (self.get_usage(today).today, today);
            self.daily += counters;
        }
    }

    fn get_usage(&self, today: Day) -> Usage {
        Usage {
            total: self.total,
            today: if self.day == today { self.daily } else { UsageCounters::default() },
        }
    }
}

impl KeyAccount {
    pub(crate) fn get_used_amounts(&self) -> QuotaAmounts {
        let UsageCounters { line_count, ingested_bytes, .. } = self.account.daily;
        QuotaAmounts {
            daily_line_count: line_count,
            daily_bytes: ingested_bytes,
            stored_bytes: self.stored_bytes,
        }
    }

    pub(crate) fn is_near_limit(&self, today: Day) -> bool {
        let used = match self.account.day == today {
            true => self.get_used_amounts(),
            false => QuotaAmounts { stored_bytes: self.stored_bytes, ..QuotaAmounts::default() },
        };
        self.quota.as_ref().is_some_and(|quota| quota.is_near_limit(used))
    }
}

impl Ledger {
    pub(crate) fn count_entries(&self) -> usize {
        self.batch_numbers.len() + self.indexes.len() + self.keys.len()
    }

    pub(crate) fn get_stored_number(&self, node: NodeId) -> u64 {
        self.batch_numbers.get(&node).map_or(0, |(number, _)| *number)
    }

    pub(crate) fn has_node(&self, node: NodeId) -> bool {
        self.batch_numbers.contains_key(&node)
    }

    /// Such a node may still be running, and upload final batches at any time.
    pub(crate) fn has_former_member(&self, state: &ClusterState) -> bool {
        self.batch_numbers.keys().any(|&node| state.get_member(node).is_none())
    }

    /// Records the `nodes` without a stored batch, for `has_former_member` on any later collector.
    pub(crate) fn register_nodes(&mut self, nodes: &[NodeId], today: Day) {
        for &node in nodes {
            self.batch_numbers.entry(node).or_insert((0, today));
        }
    }

    pub(crate) fn prune_batch_numbers(&mut self, today: Day, is_required: impl Fn(&NodeId) -> bool) {
        let Some(excess_count) = self.batch_numbers.len().checked_sub(MIN_BATCH_NUMBER_COUNT) else { return };
        let mut days = Vec::from_iter(self.batch_numbers.values().map(|(_, day)| *day));
        let min_day =
            Day(today.0 - BATCH_NUMBER_RETENTION_DAYS).min(*days.select_nth_unstable(excess_count).1);
        self.batch_numbers.retain(|node, (_, day)| *day >= min_day || is_required(node));
    }

    pub(crate) fn set_stored_bytes(&mut self, sizes: Vec<(String, u64)>) {
        for (key_id, size) in sizes {
            self.keys.entry(key_id).or_default().stored_bytes = size;
        }
    }

    /// `sum` holds exactly the batches after the stored ones, up to `batch_numbers`.
    pub(crate) fn add_batches(&mut self, sum: &Batch, batch_numbers: &[(NodeId, u64)], today: Day) {
        self.batch_numbers.extend(batch_numbers.iter().map(|&(node, number)| (node, (number, today))));
        for (&day, usage) in &sum.delta.0 {
            for (&index, &counters) in &usage.indexes {
                self.indexes.entry(index).or_default().add_counters(counters, day, today);
            }
            for (key_id, &counters) in &usage.keys {
                self.keys.entry(key_id.clone()).or_default().account.add_counters(counters, day, today);
            }
        }
        for (key_id, quota) in &sum.quotas {
            self.keys.entry(key_id.clone()).or_default().quota = quota.has_limits().then(|| quota.clone());
        }
    }

    /// True when the entries have doubled, so that the catalog is rarely listed.
    pub(crate) fn is_pruning_due(&self) -> bool {
        self.indexes.len() >= MIN_PRUNED_INDEX_COUNT.max(2 * self.pruned_index_count)
    }

    pub(crate) fn prune_indexes(&mut self, existing_indexes: &HashSet<IndexUuid>) {
        self.indexes.retain(|index, _| existing_indexes.contains(index));
        self.pruned_index_count = self.indexes.len();
    }

    fn list_amounts(&self, is_listed: impl Fn(&str, &KeyAccount) -> bool) -> KeyAmounts {
        let keys = self.keys.iter().filter(|(key_id, key)| is_listed(key_id, key));
        keys.map(|(key_id, key)| (key_id.clone(), (key.account.day, key.get_used_amounts()))).collect()
    }

    pub(crate) fn create_quota_table(&self, today: Day) -> Arc<QuotaTable> {
        let keys = self.list_amounts(|_, key| key.is_near_limit(today));
        Arc::new(QuotaTable { ledger_version: self.version, keys })
    }

    /// The amounts that storing `sum` and `sizes` would give, of the keys that are near a limit before or after, or
    /// were measured: a node's quota table may be from a ledger that this collector could not read.
    pub(crate) fn preview_amounts(&self, sum: &Batch, sizes: Vec<(String, u64)>, today: Day) -> KeyAmounts {
        let mut preview = Self { keys: self.keys.clone(), ..Self::default() };
        preview.add_batches(sum, &[], today);
        let measured_keys = HashSet::from_iter(sizes.iter().map(|(key_id, _)| key_id.clone()));
        preview.set_stored_bytes(sizes);
        preview.list_amounts(|key_id, key| {
            measured_keys.contains(key_id)
                || key.is_near_limit(today)
                || self.keys.get(key_id).is_some_and(|key| key.is_near_limit(today))
        })
    }

    pub(crate) fn list_usage(&self, request: &UsageRequest, today: Day) -> Vec<Usage> {
        let get_usage =
            |account: Option<&Account>| account.map(|account| account.get_usage(today)).unwrap_or_default();
        match request {
            UsageRequest::Indexes(indexes) => {
                indexes.iter().map(|index| get_usage(self.indexes.get(index))).collect()
            }
            UsageRequest::Keys(key_ids) => key_ids
                .iter()
                .map(|key_id| get_usage(self.keys.get(key_id).map(|key| &key.account)))
                .collect(),
        }
    }
}
