//! How templates, mappings and settings combine.

use std::sync::Arc;

use dunlin_schema::SchemaLayer;

use super::retention::INTERNAL_SETTING_KEYS;
use super::state::CatalogState;
use crate::records::Schema;
use crate::types::*;

impl CatalogState {
    /// The templates that apply to a new index called `name`, in ascending precedence.
    pub fn list_applicable_templates(&self, name: &str) -> Vec<Arc<Template>> {
        select_templates(self.templates.values(), name)
    }
}

impl IndexDescription {
    /// Whether the index has the settings and the mapping that `templates` give a new one, and no further alias.
    pub fn matches_templates(&self, templates: &[Arc<Template>]) -> bool {
        let definitions = templates.iter().map(|template| &template.definition);
        let mut settings = IndexSettings::default();
        definitions.clone().for_each(|definition| settings.merge_settings(&definition.settings));
        let mut actual_settings = self.settings.clone();
        actual_settings.other.remove(super::retention::OWN_RETENTION_KEY);
        let template_aliases = definitions.clone().flat_map(|definition| &definition.aliases);
        let template_aliases = std::collections::BTreeMap::from_iter(
            template_aliases.map(|(name, alias)| (name.replace("{index}", &self.metadata.name), alias)),
        );
        actual_settings == settings
            && self.is_data_stream == templates.last().is_some_and(|template| template.is_data_stream)
            && self.aliases.iter().all(|(name, alias)| template_aliases.get(name) == Some(&alias))
            && self.metadata.mapping == compose_schema(definitions).mapping
    }
}

impl IndexSettings {
    /// Elasticsearch checks a data stream's ids only since its last rollover, which can happen at any time.
    pub(super) fn compute_id_window_seconds(&self, is_data_stream: bool) -> Option<u32> {
        match self.id_window {
            Some(Retention::Seconds(seconds)) => Some(u32::try_from(seconds).unwrap_or(u32::MAX)),
            Some(Retention::Forever) => Some(dunlin_core::limits::UNLIMITED_ID_WINDOW_SECONDS),
            None => is_data_stream.then_some(dunlin_core::limits::DEFAULT_ID_WINDOW_SECONDS),
        }
    }

    /// `index.query.default_field`, which is a JSON array or a comma-separated list. An empty list resets it.
    pub(super) fn get_default_fields(&self) -> Option<Vec<String>> {
        let text = self.other.get("query.default_field")?;
        let names = text.split(',').map(str::trim).filter(|name| !name.is_empty());
        Some(serde_json::from_str(text).unwrap_or_else(|_| names.map(str::to_owned).collect()))
    }

    /// Whether `index.mapping.ignore_malformed` is false. `None` if it is neither set nor reset.
    pub fn get_strict_default(&self) -> Option<bool> {
        self.other.get(dunlin_schema::write_options::IGNORE_MALFORMED_SETTING).map(|text| text == "false")
    }

    pub(super) fn get_pipelines(&self) -> [Option<&str>; 2] {
        dunlin_schema::PIPELINE_SETTINGS.map(|name| self.other.get(name).map(String::as_str))
    }

    pub(super) fn changes_mapping(&self) -> bool {
        self.get_default_fields().is_some()
            || self.get_strict_default().is_some()
            || self.get_pipelines() != [None; 2]
    }

    pub(super) fn merge_settings(&mut self, overrides: &Self) {
        // A later template's `data_retention` replaces `index.retention` only by a longer one.
        if let (Some(Retention::Seconds(seconds)), Some(data_seconds)) =
            (self.retention, overrides.get_data_retention_seconds())
        {
            self.retention =
                Some(data_seconds.map_or(Retention::Forever, |data| Retention::Seconds(data.max(seconds))));
        }
        if overrides.other.contains_key("retention") {
            self.retention = None;
        }
        self.home_shard_count = overrides.home_shard_count.or(self.home_shard_count);
        self.retention = overrides.retention.or(self.retention);
        self.id_window = overrides.id_window.or(self.id_window);
        self.is_hidden = overrides.is_hidden.or(self.is_hidden);
        // An empty name stays only in place of a policy, where it suspends expiry.
        let policy = overrides.lifecycle_policy.clone();
        self.lifecycle_policy = policy
            .filter(|name| !name.is_empty() || self.lifecycle_policy.is_some())
            .or(self.lifecycle_policy.take());
        for prefix in overrides.other.keys().filter_map(|name| name.strip_suffix('*')) {
            let names = prefix.to_owned()..format!("{prefix}{}", char::MAX);
            self.other
                .extract_if(names, |name, _| !INTERNAL_SETTING_KEYS.contains(&name.as_str()))
                .for_each(drop);
        }
        self.other.extend(overrides.other.clone());
        self.other.retain(|_, value| !value.is_empty());
    }
}

/// The schema of a new index, from `definitions` in ascending precedence.
pub(super) fn compose_schema<'a>(definitions: impl Iterator<Item = &'a IndexDefinition>) -> Schema {
    Schema::from_layers(definitions.map(|definition| SchemaLayer {
        mapping: &definition.mapping,
        source: &definition.mapping_source,
        default_fields: definition.settings.get_default_fields(),
        pipelines: definition.settings.get_pipelines(),
        resets_strict_default: definition.settings.get_strict_default() == Some(false),
    }))
}

#[cfg(test)]
mod tests {
    use dunlin_schema::{FieldMapping, FieldType};

    use super::*;

    #[test]
    fn applies_template_options_that_release_0_1_0_ignored() {
        let source = r#"{"date_detection":false,"dynamic_templates":[{"a":{"match":"*_ip","mapping":{"type":"ip"}}}]}"#;
        let definition = IndexDefinition { mapping_source: source.into(), ..IndexDefinition::default() };
        let mapping = compose_schema([&definition].into_iter()).mapping;
        assert_eq!(mapping.find_field("client_ip"), Some(&FieldMapping::new(FieldType::Ip)));
        assert!(mapping.find_value_options("day").has_text_dates);
    }
}
