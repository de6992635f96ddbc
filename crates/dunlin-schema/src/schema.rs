//! How the mappings of templates, of an index's creation and of its updates combine.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use serde::{Deserialize, Serialize};

use crate::migration::reparse_mapping;
use crate::parse::list_field_aliases;
use crate::{FieldMapping, FieldType, Mapping, strip_dynamic_templates};

/// What an index declares. The catalog stores it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    #[serde(deserialize_with = "Mapping::deserialize_interned")]
    pub mapping: Arc<Mapping>,
    /// The JSON of each mapping that was applied, in ascending precedence.
    pub mapping_sources: Vec<Bytes>,
}

/// What a template or a creation request contributes to a new index's schema.
pub struct SchemaLayer<'a> {
    /// `source`, as the release that stored it parsed it.
    pub mapping: &'a Mapping,
    pub source: &'a Bytes,
    /// `index.query.default_field`.
    pub default_fields: Option<Vec<String>>,
    /// See [`Mapping::update_pipelines`].
    pub pipelines: [Option<&'a str>; 2],
    /// `index.mapping.ignore_malformed` is true or reset.
    pub resets_strict_default: bool,
}

impl Mapping {
    /// This mapping with the rules of the update `addition`. As in Elasticsearch, an update that has a list of dynamic
    /// templates replaces the index's.
    pub fn apply_rules(&self, addition: &Self, replaces_templates: bool) -> Self {
        let mut mapping = self.clone();
        if replaces_templates {
            mapping.remove_dynamic_templates();
        }
        mapping.merge_rules(addition);
        mapping
    }
}

/// Gives each field alias of `mapping_sources` the present options of its target.
pub(crate) fn refresh_aliases(mapping: &mut Mapping, mapping_sources: &[Bytes]) {
    for (name, target_name) in mapping_sources.iter().flat_map(|json| list_field_aliases(json)).flatten() {
        mapping.refresh_alias(&name, &target_name);
    }
}

impl Schema {
    /// The schema of a new index. A later layer replaces an earlier one's fields; if that changes a field's
    /// type, the earlier multi-fields go too.
    pub fn from_layers<'a>(layers: impl IntoIterator<Item = SchemaLayer<'a>>) -> Self {
        let (mut mapping, mut mapping_sources) = (Mapping::default(), Vec::new());
        for layer in layers {
            let parsed = reparse_mapping(&layer);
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
            if let Some(fields) = layer.default_fields {
                mapping.set_default_fields(fields);
            }
            mapping.update_pipelines(layer.pipelines);
            // Only `layer.mapping` enables the default, since an earlier release stored the setting without effect.
            if layer.resets_strict_default {
                mapping.set_strict_default(false);
            }
            mapping_sources.extend(Some(layer.source.clone()).filter(|source| !source.is_empty()));
        }
        mapping.resolve_aliases();
        Self { mapping: Arc::new(mapping), mapping_sources }
    }

    /// The schema of an existing index after a mapping update. Refuses what its segments could not answer.
    pub fn apply_update(&self, addition: &Mapping, source: &Bytes) -> Result<Self> {
        let replaces_templates = strip_dynamic_templates(source).is_some();
        let mut mapping = self.mapping.apply_rules(addition, replaces_templates);
        let mut mapping_sources = self.mapping_sources.clone();
        if replaces_templates {
            mapping_sources.retain(|earlier| earlier != source);
            for earlier in &mut mapping_sources {
                *earlier = strip_dynamic_templates(earlier).map_or(earlier.clone(), Bytes::from);
            }
            mapping_sources.retain(|earlier| earlier.as_ref() != b"{}");
        }
        mapping.resolve_aliases();
        for (path, field) in &addition.fields {
            let field = &mapping.resolve_alias(field).unwrap_or_else(|| field.clone());
            let Some(mut declared) = mapping.fields.insert(path.clone(), field.clone()) else { continue };
            // Version 0.1.0 stored these types without their precision, and a client may send its mapping again.
            if let (FieldType::Float, FieldType::HalfFloat)
            | (FieldType::Double, FieldType::ScaledFloat { .. }) = (declared.field_type, field.field_type)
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
                field.unsupported_option.clone().filter(|_| self.mapping_sources.contains(source));
            let unsupported_option = unsupported_option.or(declared.unsupported_option.clone());
            if (FieldMapping { ignore_above: field.ignore_above, unsupported_option, ..declared }) != *field {
                return Err(format_error!(
                    InvalidArgument,
                    "mapper [{path}] is already declared, and only its ignore_above can change"
                ));
            }
        }
        let changes_limit = |(path, field): (_, &FieldMapping)| {
            self.mapping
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
            source_paths.find(|path| mapping.needs_tokens(path) && !self.mapping.needs_tokens(path))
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
        Ok(Self { mapping: Arc::new(mapping), mapping_sources })
    }
}
