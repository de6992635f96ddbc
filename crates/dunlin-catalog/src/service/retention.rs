//! Which of an index's settings and its lifecycle policy decides its retention.
//!
//! Invariant: the default applies only to an index that has never named a policy. Elasticsearch deletes nothing
//! under a policy that is missing, skipped, removed or without a delete phase.

use dunlin_core::{Result, format_error};

use super::state::CatalogState;
use crate::records::IndexRecord;
use crate::types::*;

/// The key in `IndexSettings::other` of a template's `data_retention`, in seconds or -1. It is no setting's name.
pub(super) const DATA_RETENTION_KEY: &str = "data_retention";
/// The key of a lower bound that applies without `index.retention`. See `restore_data_retention`.
pub(super) const MIN_RETENTION_KEY: &str = "min_retention";
/// The key of `IndexRecord::get_max_replaced_retention`, while a version is pending.
pub(super) const REPLACED_RETENTION_KEY: &str = "replaced_retention";
/// Present if a stream's `index.retention` is known not to be the `data_retention` of a release up to 0.3.0.
pub(super) const OWN_RETENTION_KEY: &str = "has_own_retention";
/// The keys in `IndexSettings::other` that clients can neither read nor reset.
pub const INTERNAL_SETTING_KEYS: [&str; 4] =
    [DATA_RETENTION_KEY, OWN_RETENTION_KEY, MIN_RETENTION_KEY, REPLACED_RETENTION_KEY];

/// Orders retentions, of which `None` is the longest.
pub(super) fn get_length(retention_seconds: Option<u64>) -> u64 {
    retention_seconds.unwrap_or(u64::MAX)
}

fn select_longer_retention(left: Option<u64>, right: Option<u64>) -> Option<u64> {
    Some(left?.max(right?))
}

impl IndexRecord {
    /// Call it after `index.retention` may have been set on an index that had none.
    pub(super) fn mark_own_retention(&mut self) {
        if self.identity.is_data_stream && self.settings.retention.is_some() {
            self.settings.other.insert(OWN_RETENTION_KEY.to_owned(), "true".to_owned());
        }
    }

    /// Fails if the reset of `index.retention`, which leaves `new_seconds`, may discard a longer `data_retention`.
    pub(super) fn check_retention_reset(&self, new_seconds: Option<u64>) -> Result<()> {
        let is_known =
            [OWN_RETENTION_KEY, DATA_RETENTION_KEY].iter().any(|key| self.settings.other.contains_key(*key));
        let may_be_upgraded = self.identity.is_data_stream && self.template_name.is_some() && !is_known;
        match new_seconds {
            Some(seconds)
                if may_be_upgraded && seconds < get_length(self.get_latest_version().retention_seconds) =>
            {
                let name = &self.identity.name;
                let value = if seconds % 86_400 == 0 {
                    format!("{}d", seconds / 86_400)
                } else {
                    format!("{seconds}s")
                };
                Err(format_error!(
                    InvalidArgument,
                    "resetting index.retention would shorten the retention of data stream [{name}] to {value}, and an earlier release \
                     may have stored its data_retention only in that setting; to shorten it, send PUT /{name}/_settings {{\"index.retention\": \"{value}\"}}"
                ))
            }
            _ => Ok(()),
        }
    }

    /// The longest retention that a shard may shorten to that of the latest version. `None` is no limit.
    /// A longer one is from a change that the catalog has lost, and only a request that names the retention replaces it.
    pub(super) fn get_max_replaced_retention(&self) -> Option<u64> {
        // Without a pending version, only a shard that is older than the catalog applies a delivery.
        self.pending.as_ref()?;
        let stored = self.settings.get_internal_retention(REPLACED_RETENTION_KEY);
        stored.into_iter().fold(self.current.retention_seconds, select_longer_retention)
    }

    /// The longest retention that a shard can have from the current or a pending version. `None` is no limit.
    pub(super) fn get_max_delivered_retention(&self) -> Option<u64> {
        self.pending.as_ref().map_or(self.current.retention_seconds, |pending| {
            select_longer_retention(pending.retention_seconds, self.get_max_replaced_retention())
        })
    }

    /// Lets the pending version, if any, also replace a retention of `seconds`.
    pub(super) fn raise_max_replaced_retention(&mut self, seconds: Option<u64>) {
        if get_length(seconds) > get_length(self.get_max_replaced_retention()) {
            self.settings.set_internal_retention(REPLACED_RETENTION_KEY, seconds);
        }
    }
}

impl IndexSettings {
    pub(super) fn set_internal_retention(&mut self, key: &str, seconds: Option<u64>) {
        self.other.insert(key.to_owned(), seconds.map_or("-1".to_owned(), |seconds| seconds.to_string()));
    }

    fn get_internal_retention(&self, key: &str) -> Option<Option<u64>> {
        self.other.get(key).map(|text| text.parse().ok())
    }

    /// Stores a template's `data_retention`.
    pub fn set_data_retention(&mut self, retention: Retention) {
        let seconds = if let Retention::Seconds(seconds) = retention { Some(seconds) } else { None };
        self.set_internal_retention(DATA_RETENTION_KEY, seconds);
    }

    /// `Some(None)` keeps lines forever.
    pub(super) fn get_data_retention_seconds(&self) -> Option<Option<u64>> {
        self.get_internal_retention(DATA_RETENTION_KEY)
    }
}

impl CatalogState {
    /// `None` keeps lines forever.
    pub fn compute_retention_seconds(&self, settings: &IndexSettings) -> Option<u64> {
        let has_value = |name, value| settings.other.get(name).is_some_and(|stored| stored == value);
        let data_seconds = settings.get_data_retention_seconds();
        let policy_seconds = settings.lifecycle_policy.as_ref().map(|name| {
            self.policies.get(name).filter(|_| !has_value("lifecycle.skip", "true"))?.delete_after_seconds
        });
        let prefers_policy = !has_value("lifecycle.prefer_ilm", "false")
            && settings.lifecycle_policy.as_ref().is_some_and(|name| !name.is_empty());
        let seconds = match (settings.retention, data_seconds, policy_seconds) {
            (Some(Retention::Seconds(seconds)), ..) => return Some(seconds),
            (Some(Retention::Forever), ..) => None,
            (None, Some(data_seconds), Some(policy_seconds)) if prefers_policy => {
                select_longer_retention(data_seconds, policy_seconds)
            }
            (None, data_seconds, policy_seconds) => {
                data_seconds.or(policy_seconds).unwrap_or(Some(DEFAULT_RETENTION_SECONDS))
            }
        };
        settings.get_internal_retention(MIN_RETENTION_KEY).into_iter().fold(seconds, select_longer_retention)
    }
}
