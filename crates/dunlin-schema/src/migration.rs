//! Applies the options of stored mapping JSON that an earlier release ignored.

use std::sync::Arc;

use dunlin_core::HashSet;

use crate::schema::refresh_aliases;
use crate::{Mapping, PathRule, Schema, SchemaLayer, parse_stored_mapping};

/// Raise it when the same JSON gives another mapping.
pub const PARSER_VERSION: &[u8] = b"3";

/// Adds the options that release 0.1.0 ignored in a stored template. If its JSON is now refused, the stored mapping
/// is used, because a failure to create the index would make shippers drop lines.
pub(crate) fn reparse_mapping(layer: &SchemaLayer) -> Mapping {
    let mut mapping = layer.mapping.clone();
    if let Ok(parsed) = parse_stored_mapping(layer.source) {
        mapping.fields.extend(parsed.fields);
        if !parsed.rules.is_empty() {
            mapping.rules = parsed.rules;
            // A definition of an earlier release must not start to refuse documents.
            mapping.copy_strict_rule(layer.mapping);
        }
    }
    mapping
}

/// `None` if nothing changes, or if a source is now refused.
pub fn reparse_schema(schema: &Schema) -> Option<Schema> {
    let mapping = &Mapping::default();
    let layers = schema.mapping_sources.iter().map(|source| {
        let layer = SchemaLayer {
            mapping,
            source,
            default_fields: None,
            pipelines: [None; 2],
            resets_strict_default: false,
        };
        parse_stored_mapping(source).is_ok().then_some(layer)
    });
    let layers: Vec<_> = layers.collect::<Option<_>>()?;
    let (stored, parsed) = (&schema.mapping, Arc::unwrap_or_clone(Schema::from_layers(layers).mapping));
    let mut mapping = Mapping { fields: stored.fields.clone(), rules: parsed.rules };
    mapping.fields.extend(parsed.fields);
    refresh_aliases(&mut mapping, &schema.mapping_sources);
    mapping.copy_strict_rule(stored);
    mapping.set_path_list(crate::RuleEffect::Pipelines, stored.list_pipeline_names().to_vec());
    mapping.set_default_fields(stored.get_default_fields().unwrap_or_default().to_vec());
    // A source that is put again moves to the end, while its rules keep their positions.
    PathRule::sort_by_rule_order(&mut mapping.rules, &stored.rules, |rule| &rule.name);
    let is_changed = mapping.fields != stored.fields
        || HashSet::from_iter(&mapping.rules) != HashSet::from_iter(&stored.rules);
    let schema = Schema {
        mapping: Arc::new(mapping).intern_mapping(),
        mapping_sources: schema.mapping_sources.clone(),
    };
    is_changed.then_some(schema)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn create_source(name: &str, selected_type: &str, field_type: &str) -> Bytes {
        let template =
            serde_json::json!({"match_mapping_type": selected_type, "mapping": {"type": field_type}});
        serde_json::json!({"dynamic_templates": [{name: template}]}).to_string().into()
    }

    /// Release 0.3.0 kept a template for numbers when an update replaced it by one for strings.
    #[test]
    fn removes_replaced_templates_and_keeps_the_order_of_the_others() {
        let mut mapping_sources = vec![
            create_source("first", "string", "text"),
            create_source("second", "double", "float"),
            create_source("second", "string", "keyword"),
        ];
        let rules = mapping_sources.iter().flat_map(|source| crate::parse_mapping(source).unwrap().rules);
        let mapping = Arc::new(Mapping { rules: rules.collect(), ..Mapping::default() });
        let expected = [0, 2].map(|index| mapping.rules[index].clone());
        mapping_sources.rotate_left(1);
        assert_eq!(reparse_schema(&Schema { mapping, mapping_sources }).unwrap().mapping.rules, expected);
    }
}
