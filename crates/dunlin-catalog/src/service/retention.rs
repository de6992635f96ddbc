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
const DATA_RETENTION_KEY: &str = "data_retention";
/// The key of a lower bound that applies without `index.retention`. See `restore_data_retention`.
const MIN_RETENTION_KEY: &str = "min_retention";
/// The key of `IndexRecord::get_max_replaced_retention`, while a version is pending.
pub(super) const REPLACED_RETENTION_KEY: &str = "replaced_retention";
/// The keys in `IndexSettings::other` that clients can neither read nor reset.
pub const INTERNAL_SETTING_KEYS: [&str; 3] = [DATA_RETENTION_KEY, MIN_RETENTION_KEY, REPLACED_RETENTION_KEY];

/// Orders retentions, of which `None` is the longest.
fn get_length(retention_seconds: Option<u64>) -> u64 {
    retention_seconds.unwrap_or(u64::MAX)
}

fn select_longer_retention(left: Option<u64>, right: Option<u64>) -> Option<u64> {
    Some(left?.max(right?))
}

impl IndexRecord {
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
    fn set_internal_retention(&mut self, key: &str, seconds: Option<u64>) {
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

/// Releases up to 0.3.0 stored a template's `data_retention` as its `index.retention`, which overrides a longer policy.
/// They stored nothing for a `lifecycle` of `null`.
fn separate_data_retention(template: &Template) -> Option<Template> {
    let settings = &template.definition.settings;
    if settings.get_data_retention_seconds().is_some() {
        return None;
    }
    let source: serde_json::Value = serde_json::from_slice(&template.source).ok()?;
    let has_setting = |name| source.pointer(&format!("/template/settings/{name}")).is_some();
    let is_setting = ["retention", "index.retention", "index/retention"].into_iter().any(has_setting);
    (source.pointer("/template/lifecycle").is_some() && !is_setting).then(|| {
        let mut template = template.clone();
        template.definition.settings.retention = None;
        template.definition.settings.set_data_retention(settings.retention.unwrap_or(Retention::Forever));
        template
    })
}

impl CatalogState {
    /// An index of a release up to 0.3.0 had its `data_retention` only as `index.retention`.
    /// This takes it from the templates again. They may have changed since the index's creation, so their value is only
    /// a lower bound, unless it is from the index's own template and equals `index.retention`.
    pub fn restore_data_retention(&self, record: &mut IndexRecord) {
        let settings = &mut record.settings;
        let is_restored =
            [DATA_RETENTION_KEY, MIN_RETENTION_KEY].iter().any(|key| settings.other.contains_key(*key));
        let Some(template_name) = record.template_name.as_deref().filter(|_| !is_restored) else { return };
        let templates = self.list_applicable_templates(&record.identity.name);
        let Some(seconds) = templates
            .iter()
            .rev()
            .find_map(|template| template.definition.settings.get_data_retention_seconds())
        else {
            return;
        };
        let present_seconds = self.compute_retention_seconds(settings);
        // A reset also applies to indexes of this release, whose later policies need no lower bound.
        if settings.retention.is_none() && get_length(seconds) <= get_length(present_seconds) {
            return;
        }
        let is_confirmed = templates.last().is_some_and(|template| template.name == template_name)
            && settings.retention.is_some()
            && present_seconds == seconds;
        settings.set_internal_retention(
            if is_confirmed { DATA_RETENTION_KEY } else { MIN_RETENTION_KEY },
            seconds,
        );
    }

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

impl Transaction<'_> {
    /// Stores each upgraded index's `data_retention`, since its templates may change before `index.retention` is reset.
    fn restore_data_retentions(&mut self) {
        let state = self.get_state();
        let restore_record = |stored: &Arc<IndexRecord>| {
            let mut record = IndexRecord::clone(stored);
            state.restore_data_retention(&mut record);
            (record.settings.other != stored.settings.other).then_some(record)
        };
        let records = state
            .indexes
            .values()
            .filter(|record| !record.is_deleting && record.settings.retention.is_some());
        for record in Vec::from_iter(records.filter_map(restore_record)) {
            self.put_record(record);
        }
    }

    /// Gives policies, templates and indexes that releases up to 0.3.0 stored their present retention, wherever that is longer.
    pub fn lengthen_retentions(&mut self) {
        for policy in Vec::from_iter(self.get_state().policies.values().cloned()) {
            if let Ok(delete_after_seconds) = dunlin_dsl::parse_policy_retention(&policy.source)
                && get_length(delete_after_seconds) > get_length(policy.delete_after_seconds)
            {
                let policy = LifecyclePolicy { delete_after_seconds, ..LifecyclePolicy::clone(&policy) };
                self.set_entry(EntryKey::Policy(policy.name.clone()), Some(Entry::Policy(Arc::new(policy))));
            }
        }
        let templates = self.get_state().templates.values();
        let templates = Vec::from_iter(templates.filter_map(|template| separate_data_retention(template)));
        let is_upgrade = !templates.is_empty();
        for template in templates {
            let key = EntryKey::Template(template.kind, template.name.clone());
            self.set_entry(key, Some(Entry::Template(Arc::new(template))));
        }
        if is_upgrade {
            self.restore_data_retentions();
        }
        let state = self.get_state();
        let lengthen_retention = |record: &Arc<IndexRecord>| {
            let seconds = state.compute_retention_seconds(&record.settings);
            (get_length(seconds) > get_length(record.get_latest_version().retention_seconds)).then(|| {
                let mut record = IndexRecord::clone(record);
                record.change_version(self.working.min_version_number, |version| {
                    version.retention_seconds = seconds
                });
                record
            })
        };
        let records = state.indexes.values().filter(|record| !record.is_deleting);
        for record in Vec::from_iter(records.filter_map(lengthen_retention)) {
            self.put_record(record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_the_data_retention_of_a_stored_template() {
        let settings = IndexSettings { retention: Some(Retention::Seconds(7)), ..IndexSettings::default() };
        let separate = |source: &'static str| {
            let template = Template {
                kind: TemplateKind::Component,
                name: "stored".to_owned(),
                patterns: Vec::new(),
                priority: 0,
                composed_of: Vec::new(),
                is_data_stream: false,
                definition: IndexDefinition { settings: settings.clone(), ..IndexDefinition::default() },
                source: source.into(),
            };
            let settings = separate_data_retention(&template)?.definition.settings;
            Some((settings.retention, settings.get_data_retention_seconds()))
        };
        assert_eq!(
            separate(r#"{"template":{"lifecycle":{"data_retention":"7s"}}}"#),
            Some((None, Some(Some(7))))
        );
        assert_eq!(
            separate(r#"{"template":{"lifecycle":{},"settings":{"index":{"retention":"7s"}}}}"#),
            None
        );
        assert_eq!(separate(r#"{"template":{"settings":{"index.retention":"7s"}}}"#), None);
    }
}
