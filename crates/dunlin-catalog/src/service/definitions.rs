//! How templates, mappings and settings combine.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use dunlin_schema::{FieldMapping, FieldType, Mapping};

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

    pub(super) fn changes_mapping(&self) -> bool {
        self.get_default_fields().is_some() || self.get_strict_default().is_some()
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

/// Adds the options that release 0.1.0 ignored in a stored template. If its JSON is now refused, the stored mapping
/// is used, because a failure to create the index would make shippers drop lines.
fn reparse_mapping(definition: &IndexDefinition) -> Mapping {
    let mut mapping = definition.mapping.clone();
    if let Ok(parsed) = dunlin_dsl::parse_stored_mapping(&definition.mapping_source) {
        mapping.fields.extend(parsed.fields);
        if !parsed.rules.is_empty() {
            mapping.rules = parsed.rules;
            // A definition of an earlier release must not start to refuse documents.
            mapping.copy_strict_rule(&definition.mapping);
        }
    }
    mapping
}

/// The schema of a new index. A later definition replaces an earlier one's fields; if that changes a field's
/// type, the earlier multi-fields go too.
pub(super) fn compose_schema<'a>(definitions: impl Iterator<Item = &'a IndexDefinition>) -> Schema {
    let (mut mapping, mut mapping_sources) = (Mapping::default(), Vec::new());
    for definition in definitions {
        let parsed = reparse_mapping(definition);
        let fields = &parsed.fields;
        for (path, field) in fields {
            if mapping.fields.get(path).is_some_and(|earlier| earlier.field_type != field.field_type) {
                let is_multi_field =
                    |_: &String, field: &mut FieldMapping| field.source_path.as_ref() == Some(path);
                mapping
                    .fields
                    .extract_if(format!("{path}.")..format!("{path}/"), is_multi_field)
                    .for_each(drop);
            }
        }
        mapping.fields.extend(fields.clone());
        mapping.merge_rules(&parsed);
        if let Some(fields) = definition.settings.get_default_fields() {
            mapping.set_default_fields(fields);
        }
        // Only `definition.mapping` enables the default, since an earlier release stored the setting without effect.
        if definition.settings.get_strict_default() == Some(false) {
            mapping.set_strict_default(false);
        }
        mapping_sources.extend(Some(definition.mapping_source.clone()).filter(|source| !source.is_empty()));
    }
    mapping.resolve_aliases();
    Schema { mapping: Arc::new(mapping), mapping_sources }
}

/// Gives each field alias of `mapping_sources` the present options of its target.
pub(super) fn refresh_aliases(mapping: &mut Mapping, mapping_sources: &[Bytes]) {
    for (name, target_name) in
        mapping_sources.iter().flat_map(|json| dunlin_dsl::list_field_aliases(json)).flatten()
    {
        mapping.refresh_alias(&name, &target_name);
    }
}

/// The schema of an existing index after a mapping update. Refuses what its segments could not answer.
pub(super) fn extend_schema(schema: &Schema, addition: &Mapping, source: &Bytes) -> Result<Schema> {
    let mut mapping = Mapping::clone(&schema.mapping);
    let mut mapping_sources = schema.mapping_sources.clone();
    // As in Elasticsearch, an update's list replaces the index's. A mapping that is sent again removes nothing.
    if !mapping_sources.contains(source) && dunlin_dsl::strip_dynamic_templates(source).is_some() {
        mapping.remove_dynamic_templates();
        for earlier in &mut mapping_sources {
            *earlier = dunlin_dsl::strip_dynamic_templates(earlier).map_or(earlier.clone(), Bytes::from);
        }
        mapping_sources.retain(|earlier| earlier.as_ref() != b"{}");
    }
    mapping.merge_rules(addition);
    mapping.resolve_aliases();
    for (path, field) in &addition.fields {
        let field = &mapping.resolve_alias(field).unwrap_or_else(|| field.clone());
        let Some(mut declared) = mapping.fields.insert(path.clone(), field.clone()) else { continue };
        // Version 0.1.0 stored these types without their precision, and a client may send its mapping again.
        if let (FieldType::Float, FieldType::HalfFloat) | (FieldType::Double, FieldType::ScaledFloat { .. }) =
            (declared.field_type, field.field_type)
        {
            declared.field_type = field.field_type;
        }
        if declared.field_type != field.field_type {
            let [old_type, new_type] =
                [declared.field_type, field.field_type].map(|name| format!("{name:?}").to_lowercase());
            return Err(format_error!(
                InvalidArgument,
                "mapper [{path}] cannot be changed from type [{old_type}] to [{new_type}]"
            ));
        }
        // Release 0.1.0 recorded fewer unsupported options, so the same JSON may now add one.
        let unsupported_option =
            field.unsupported_option.clone().filter(|_| schema.mapping_sources.contains(source));
        let unsupported_option = unsupported_option.or(declared.unsupported_option.clone());
        if (FieldMapping { ignore_above: field.ignore_above, unsupported_option, ..declared }) != *field {
            return Err(format_error!(
                InvalidArgument,
                "mapper [{path}] is already declared, and only its ignore_above can change"
            ));
        }
    }
    let changes_limit = |(path, field): (_, &FieldMapping)| {
        schema
            .mapping
            .fields
            .get::<String>(path)
            .is_some_and(|earlier| earlier.ignore_above != field.ignore_above)
    };
    if addition.fields.iter().any(changes_limit) {
        refresh_aliases(&mut mapping, &mapping_sources);
    }
    mapping.resolve_aliases();
    let mut source_paths = addition.fields.values().filter_map(|field| field.source_path.as_deref());
    if let Some(path) =
        source_paths.find(|path| mapping.needs_tokens(path) && !schema.mapping.needs_tokens(path))
    {
        return Err(format_error!(
            Unsupported,
            "a text multi-field cannot be added to [{path}], whose stored values have no tokens"
        ));
    }
    if !source.is_empty() {
        mapping_sources.retain(|earlier| earlier != source);
        mapping_sources.push(source.clone());
    }
    Ok(Schema { mapping: Arc::new(mapping), mapping_sources })
}

#[cfg(test)]
mod tests {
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
