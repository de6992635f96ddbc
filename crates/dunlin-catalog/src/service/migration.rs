//! Gives the mappings and retentions that earlier releases stored their present meaning.
//!
//! Invariant: the result is a function of durable state, and an upgrade stops every node, so no node has cached the old
//! mapping. A schema therefore changes in place before the first read, and keeps its key and its indexes' versions.

use std::collections::BTreeSet;
use std::sync::Arc;

use dunlin_schema::{PARSER_VERSION, reparse_schema};

use super::retention::{DATA_RETENTION_KEY, MIN_RETENTION_KEY, get_length};
use super::state::CatalogState;
use super::transaction::Transaction;
use crate::lifecycle::parse_policy_retention;
use crate::records::{Entry, EntryKey, IndexRecord, check_definition_size};
use crate::types::*;

/// The namespace and key of the resource that holds the `PARSER_VERSION` of all stored schemas.
const VERSION_RESOURCE: [&str; 2] = ["upgrades", "mapping_parser"];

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

    /// Changes the schemas of this loaded state, and returns the entries that record that.
    pub(super) fn upgrade_schemas(&mut self) -> Vec<(EntryKey, Entry)> {
        let [namespace, name] = VERSION_RESOURCE.map(str::to_owned);
        if self
            .resources
            .get(&(namespace.clone(), name.clone()))
            .is_some_and(|version| version == PARSER_VERSION)
        {
            return Vec::new();
        }
        let keys = self
            .indexes
            .values()
            .flat_map(|record| [record.current.schema, record.get_latest_version().schema]);
        let (mut entries, mut has_sources) = (Vec::new(), false);
        for key in BTreeSet::from_iter(keys) {
            let schema = self.get_schema(key).ok().filter(|schema| !schema.mapping_sources.is_empty());
            has_sources |= schema.is_some();
            let schema = schema.and_then(|schema| reparse_schema(schema));
            if let Some(schema) = schema.filter(|schema| check_definition_size("mapping", schema).is_ok()) {
                let (key, entry) = (EntryKey::Schema(key), Entry::Schema(Arc::new(schema)));
                self.apply_change(key.clone(), Some(entry.clone()));
                entries.push((key, entry));
            }
        }
        entries.extend(
            has_sources
                .then(|| (EntryKey::Resource(namespace, name), Entry::Resource(PARSER_VERSION.into()))),
        );
        entries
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
            if let Ok(delete_after_seconds) = parse_policy_retention(&policy.source)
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
