//! Applies the options of stored mapping JSON that an earlier release ignored.
//!
//! Invariant: the result is a function of durable state, and an upgrade stops every node, so no node has cached the old
//! mapping. A schema therefore changes in place before the first read, and keeps its key and its indexes' versions.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::HashSet;
use dunlin_schema::{Mapping, PathRule};

use super::definitions::{compose_schema, refresh_aliases};
use super::state::CatalogState;
use crate::IndexDefinition;
use crate::records::{Entry, EntryKey, Schema};

/// The namespace and key of the resource that holds the `PARSER_VERSION` of all stored schemas.
const VERSION_RESOURCE: [&str; 2] = ["upgrades", "mapping_parser"];
/// Raise it when the same JSON gives another mapping.
const PARSER_VERSION: &[u8] = b"2";

/// `None` if nothing changes, or if a source is now refused.
fn reparse_schema(schema: &Schema) -> Option<Schema> {
    let create_definition = |source: &Bytes| {
        let is_valid = dunlin_dsl::parse_stored_mapping(source).is_ok();
        is_valid.then(|| IndexDefinition { mapping_source: source.clone(), ..IndexDefinition::default() })
    };
    let definitions: Vec<_> = schema.mapping_sources.iter().map(create_definition).collect::<Option<_>>()?;
    let (stored, parsed) =
        (&schema.mapping, Arc::unwrap_or_clone(compose_schema(definitions.iter()).mapping));
    let mut mapping = Mapping { fields: stored.fields.clone(), rules: parsed.rules };
    mapping.fields.extend(parsed.fields);
    refresh_aliases(&mut mapping, &schema.mapping_sources);
    mapping.copy_strict_rule(stored);
    mapping.set_default_fields(stored.get_default_fields().unwrap_or_default().to_vec());
    // A source that is put again moves to the end, while its rules keep their positions.
    PathRule::sort_by_rule_order(&mut mapping.rules, &stored.rules, |rule| &rule.name);
    let is_changed = mapping.fields != stored.fields
        || HashSet::from_iter(&mapping.rules) != HashSet::from_iter(&stored.rules);
    let schema = Schema {
        mapping: Arc::new(mapping).intern_mapping(),
        mapping_sources: schema.mapping_sources.clone(),
    };
    (is_changed && crate::records::check_definition_size("mapping", &schema).is_ok()).then_some(schema)
}

impl CatalogState {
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
            if let Some(schema) = schema.and_then(|schema| reparse_schema(schema)) {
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

#[cfg(test)]
mod tests {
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
        let rules =
            mapping_sources.iter().flat_map(|source| dunlin_dsl::parse_mapping(source).unwrap().rules);
        let mapping = Arc::new(Mapping { rules: rules.collect(), ..Mapping::default() });
        let expected = [0, 2].map(|index| mapping.rules[index].clone());
        mapping_sources.rotate_left(1);
        assert_eq!(reparse_schema(&Schema { mapping, mapping_sources }).unwrap().mapping.rules, expected);
    }
}
