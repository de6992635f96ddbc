//! Which of an index's settings and its lifecycle policy decides its retention.
//!
//! Invariant: the default applies only to an index that has never named a policy. Elasticsearch deletes nothing
//! under a policy that is missing, skipped, removed or without a delete phase.

use std::sync::Arc;

use super::state::CatalogState;
use super::transaction::Transaction;
use crate::records::{Entry, EntryKey, IndexRecord};
use crate::types::*;

/// The key in `IndexSettings::other` of a template's `data_retention`, in seconds or -1. It is no setting's name.
pub const DATA_RETENTION_KEY: &str = "data_retention";

/// Orders retentions, of which `None` is the longest.
fn get_length(retention_seconds: Option<u64>) -> u64 {
    retention_seconds.unwrap_or(u64::MAX)
}

impl CatalogState {
    /// `None` keeps lines forever.
    pub fn compute_retention_seconds(&self, settings: &IndexSettings) -> Option<u64> {
        let has_value = |name, value| settings.other.get(name).is_some_and(|stored| stored == value);
        let data_seconds = settings.other.get(DATA_RETENTION_KEY).map(|text| text.parse().ok());
        let policy_seconds = settings.lifecycle_policy.as_ref().map(|name| {
            self.policies.get(name).filter(|_| !has_value("lifecycle.skip", "true"))?.delete_after_seconds
        });
        let prefers_policy = !has_value("lifecycle.prefer_ilm", "false")
            && settings.lifecycle_policy.as_ref().is_some_and(|name| !name.is_empty());
        match (settings.retention, data_seconds, policy_seconds) {
            (Some(Retention::Seconds(seconds)), ..) => Some(seconds),
            (Some(Retention::Forever), ..) => None,
            (None, Some(data_seconds), Some(policy_seconds)) if prefers_policy => {
                std::cmp::max_by_key(data_seconds, policy_seconds, |seconds| get_length(*seconds))
            }
            (None, data_seconds, policy_seconds) => {
                data_seconds.or(policy_seconds).unwrap_or(Some(DEFAULT_RETENTION_SECONDS))
            }
        }
    }
}

impl Transaction<'_> {
    /// Gives policies and indexes that releases up to 0.3.0 stored their present retention, wherever that is longer.
    pub fn lengthen_retentions(&mut self) {
        for policy in Vec::from_iter(self.get_state().policies.values().cloned()) {
            if let Ok(delete_after_seconds) = dunlin_dsl::parse_policy_retention(&policy.source)
                && get_length(delete_after_seconds) > get_length(policy.delete_after_seconds)
            {
                let policy = LifecyclePolicy { delete_after_seconds, ..LifecyclePolicy::clone(&policy) };
                self.set_entry(EntryKey::Policy(policy.name.clone()), Some(Entry::Policy(Arc::new(policy))));
            }
        }
        let state = self.get_state();
        let lengthen_retention = |record: &Arc<IndexRecord>| {
            let seconds = state.compute_retention_seconds(&record.settings);
            (get_length(seconds) > get_length(record.get_latest_version().retention_seconds)).then(|| {
                let mut record = IndexRecord::clone(record);
                record.change_version(|version| version.retention_seconds = seconds);
                record
            })
        };
        let records = state.indexes.values().filter(|record| !record.is_deleting);
        for record in Vec::from_iter(records.filter_map(lengthen_retention)) {
            self.put_record(record);
        }
    }
}
