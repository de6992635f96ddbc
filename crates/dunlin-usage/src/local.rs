//! One node's counts that the ledger may lack, and its copy of the quota table.
//!
//! Invariant: a sealed batch never changes. There is at most one until the node stops, so memory does not grow with the
//! length of an outage.

use std::sync::Arc;

use dunlin_core::{Day, Environment, HashMap};

use crate::messages::{Batch, KeyAmounts, NumberedBatch, QuotaTable};
use crate::quota::{KeyQuota, QuotaAmounts};

#[derive(Default)]
pub(crate) struct LocalUsage {
    sealed_batches: Vec<NumberedBatch>,
    last_number: u64,
    /// For the next batch.
    quotas: HashMap<String, Arc<KeyQuota>>,
    quota_table: Option<Arc<QuotaTable>>,
    pub provisional_amounts: Arc<KeyAmounts>,
}

impl LocalUsage {
    pub(crate) fn has_quota_table(&self) -> bool {
        self.quota_table.is_some()
    }

    pub(crate) fn get_ledger_version(&self) -> u64 {
        self.quota_table.as_ref().map_or(0, |table| table.ledger_version)
    }

    /// Ignores the older table of a deposed collector.
    pub(crate) fn update_quota_table(&mut self, table: Arc<QuotaTable>) {
        if table.ledger_version >= self.get_ledger_version() {
            self.quota_table = Some(table);
        }
    }

    pub(crate) fn report_quota(&mut self, key_id: &str, quota: &Arc<KeyQuota>) {
        if self.quotas.get(key_id) != Some(quota) {
            self.quotas.insert(key_id.to_owned(), quota.clone());
        }
    }

    /// The quota table's amounts plus this node's later counts, or the provisional amounts, which overlap those counts.
    pub(crate) fn estimate_used_amounts(
        &self,
        environment: &Environment,
        key_id: &str,
        today: Day,
    ) -> QuotaAmounts {
        let get_amounts = |amounts: &KeyAmounts| {
            amounts.get(key_id).map(|&(day, used)| match day == today {
                true => used,
                false => QuotaAmounts { stored_bytes: used.stored_bytes, ..QuotaAmounts::default() },
            })
        };
        let mut used =
            self.quota_table.as_ref().and_then(|table| get_amounts(&table.keys)).unwrap_or_default();
        let mut counters = environment.get_pending_usage().lock().get_key_counters(today, key_id);
        for (_, batch) in &self.sealed_batches {
            counters += batch.delta.get_key_counters(today, key_id);
        }
        used.daily_line_count += counters.line_count;
        used.daily_bytes += counters.ingested_bytes;
        get_amounts(&self.provisional_amounts).map_or(used, |provisional| QuotaAmounts {
            daily_line_count: used.daily_line_count.max(provisional.daily_line_count),
            daily_bytes: used.daily_bytes.max(provisional.daily_bytes),
            ..provisional
        })
    }

    /// Drops the batches up to `stored_number`, and returns all later counts of the keys with limits.
    pub(crate) fn preview_counts(&mut self, environment: &Environment, stored_number: u64) -> Batch {
        self.sealed_batches.retain(|(number, _)| *number > stored_number);
        let (mut sum, pending_usage) = (Batch::default(), environment.get_pending_usage().lock());
        let batches = self.sealed_batches.iter();
        let parts =
            batches.map(|(_, batch)| (&batch.delta, &batch.quotas)).chain([(&*pending_usage, &self.quotas)]);
        parts.clone().for_each(|(_, quotas)| sum.quotas.extend(quotas.clone()));
        sum.quotas.retain(|_, quota| quota.has_limits());
        for (&day, usage) in parts.flat_map(|(delta, _)| &delta.0) {
            for (key_id, &counters) in
                usage.keys.iter().filter(|(key_id, _)| sum.quotas.contains_key(*key_id))
            {
                sum.delta.0.entry(day).or_default().add_to_key(Some(key_id), counters);
            }
        }
        sum
    }

    /// Drops the batches up to `stored_number`. Returns the next ones, and whether they have all counts so far.
    pub(crate) fn advance_batches(
        &mut self,
        environment: &Environment,
        stored_number: u64,
    ) -> (Vec<NumberedBatch>, bool) {
        self.sealed_batches.retain(|(number, _)| *number > stored_number);
        let is_current = self.sealed_batches.is_empty();
        if is_current {
            self.seal_batch(environment);
        }
        (self.sealed_batches.clone(), is_current)
    }

    pub(crate) fn seal_final_batches(&mut self, environment: &Environment) -> Vec<NumberedBatch> {
        self.seal_batch(environment);
        self.sealed_batches.clone()
    }

    fn seal_batch(&mut self, environment: &Environment) {
        let delta = std::mem::take(&mut *environment.get_pending_usage().lock());
        let batch = Batch { delta, quotas: std::mem::take(&mut self.quotas) };
        if batch.count_entries() > 0 {
            self.last_number += 1;
            self.sealed_batches.push((self.last_number, Arc::new(batch)));
        }
    }
}
