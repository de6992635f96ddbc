//! `_field_caps`.

use std::collections::BTreeMap;

use dunlin_core::{MemoryReservation, Result, Timestamp, format_error, matches_wildcard};
use dunlin_query::Query;

use super::describe::{Definition, Description, IndexFields, get_type_name};
use crate::json::{Json, JsonWriter, Node};
use crate::parameters::{Parameters, find_parameter, read_flag, split_list};
use crate::query::QueryParser;

const BYTES_PER_DISTINCT_FIELD: usize = 768;
const METADATA_FIELDS: [(&str, Capability); 2] = [
    ("_id", Capability { is_searchable: true, is_aggregatable: false }),
    ("_index", Capability { is_searchable: true, is_aggregatable: true }),
];

#[derive(Clone, Debug)]
pub struct FieldCapsRequest {
    /// The query for the search that lists the stored fields. Its time range limits the listing.
    pub index_filter: Query,
    patterns: Vec<String>,
    includes_unmapped: bool,
}

#[derive(Clone, Copy, Default)]
struct Capability {
    is_searchable: bool,
    is_aggregatable: bool,
}

/// The type and capability of each field of one index.
type IndexCapabilities = BTreeMap<String, (String, Capability)>;

/// Reads `fields` and `include_unmapped` from the URL, and `fields` and `index_filter` from the body.
pub fn parse_field_caps(body: &[u8], parameters: &Parameters, now: Timestamp) -> Result<FieldCapsRequest> {
    Node::from_root(&Json::parse(body)?).read_object_with(|object| {
        object.refuse_enabled(&["runtime_mappings"])?;
        let parser = QueryParser::new(now);
        let mut patterns = object.take_value("fields", Node::read_strings)?.unwrap_or_default();
        patterns
            .extend(split_list(find_parameter(parameters, "fields").unwrap_or_default()).map(str::to_owned));
        if patterns.is_empty() {
            return Err(format_error!(InvalidArgument, "[fields] must name at least one field or pattern"));
        }
        parser.count_clauses(patterns.len())?;
        let index_filter =
            object.take_value("index_filter", |node| parser.read_query(node, 0))?.unwrap_or_default();
        Ok(FieldCapsRequest {
            index_filter,
            patterns,
            includes_unmapped: read_flag(parameters, "include_unmapped")?,
        })
    })
}

/// Appends the whole response, with which `memory` grows.
pub fn write_field_caps(
    output: &mut Vec<u8>,
    request: &FieldCapsRequest,
    indexes: &[IndexFields],
    memory: &MemoryReservation,
) -> Result<()> {
    let mut indexes = indexes.to_vec();
    indexes.sort_by_key(|index| index.name);
    // By field, then by type.
    let mut fields: BTreeMap<String, BTreeMap<String, Vec<_>>> = BTreeMap::new();
    let mut memory = memory.create_part();
    for index in &indexes {
        memory.grow_to(fields.len() * BYTES_PER_DISTINCT_FIELD)?;
        for (name, (type_name, capability)) in
            index.describe_with(|description| list_capabilities(request, description))?
        {
            fields.entry(name).or_default().entry(type_name).or_default().push((index.name, capability));
        }
    }
    let mut json = JsonWriter { output };
    json.write_raw(r#"{"indices":"#)
        .write_strings(indexes.iter().map(|index| index.name))
        .write_raw(r#","fields":{"#);
    let table_bytes = fields.len() * BYTES_PER_DISTINCT_FIELD;
    for (name, mut types) in fields {
        memory.grow_to(table_bytes + json.output.len())?;
        if request.includes_unmapped {
            let is_mapped = |name| {
                types.values().any(|entries| entries.binary_search_by_key(&name, |entry| entry.0).is_ok())
            };
            let unmapped: Vec<_> = indexes
                .iter()
                .filter(|index| !is_mapped(index.name))
                .map(|index| (index.name, Capability::default()))
                .collect();
            types.extend((!unmapped.is_empty()).then(|| ("unmapped".to_owned(), unmapped)));
        }
        json.write_key(&name).write_raw("{");
        for (type_name, entries) in &types {
            write_type(&mut json, type_name, entries, types.len() > 1);
        }
        json.write_raw("}");
    }
    json.write_raw("}}");
    Ok(())
}

fn write_type(json: &mut JsonWriter, type_name: &str, entries: &[(&str, Capability)], lists_indexes: bool) {
    let list_lacking = |test: fn(Capability) -> bool| {
        entries.iter().filter(|entry| !test(entry.1)).map(|entry| entry.0).collect::<Vec<_>>()
    };
    let not_searchable = list_lacking(|capability| capability.is_searchable);
    let not_aggregatable = list_lacking(|capability| capability.is_aggregatable);
    json.write_key(type_name).write_raw(r#"{"type":"#).write_string(type_name);
    json.write_key("metadata_field").write_boolean(type_name.starts_with('_'));
    json.write_key("searchable").write_boolean(not_searchable.is_empty());
    json.write_key("aggregatable").write_boolean(not_aggregatable.is_empty());
    if lists_indexes {
        json.write_key("indices").write_strings(entries.iter().map(|entry| entry.0));
    }
    for (key, names) in
        [("non_searchable_indices", not_searchable), ("non_aggregatable_indices", not_aggregatable)]
    {
        if (1..entries.len()).contains(&names.len()) {
            json.write_key(key).write_strings(names);
        }
    }
    json.write_raw("}");
}

fn list_capabilities(request: &FieldCapsRequest, description: &Description) -> Result<IndexCapabilities> {
    let mut capabilities = IndexCapabilities::new();
    let mut add_field = |name: &str, (type_name, capability): (&str, Capability)| {
        if request.patterns.iter().any(|pattern| matches_wildcard(pattern, name)) {
            capabilities.insert(name.to_owned(), (type_name.to_owned(), capability));
        }
    };
    for (name, capability) in METADATA_FIELDS {
        add_field(name, (name, capability));
    }
    for (path, definition) in &description.fields {
        let target = definition
            .get("path")
            .and_then(|path| description.fields.get(Node::from_root(path).read_text().ok()?));
        add_field(path, describe_capability(target.unwrap_or(definition)));
        for (name, subfield) in definition
            .get("fields")
            .map(|fields| Node::from_root(fields).read_members())
            .transpose()?
            .unwrap_or_default()
        {
            let definition =
                subfield.read_members()?.into_iter().map(|(key, node)| (key, node.value)).collect();
            add_field(&format!("{path}.{name}"), describe_capability(&definition));
        }
    }
    // The objects above a listed field are listed too. A multi-field's parent is no object.
    let names: Vec<_> = capabilities.keys().cloned().collect();
    for parent in
        names.iter().flat_map(|name| name.match_indices('.').take(20).map(|(offset, _)| &name[..offset]))
    {
        if let type_name @ ("object" | "nested") =
            description.fields.get(parent).map_or("object", get_type_name)
        {
            capabilities
                .entry(parent.to_owned())
                .or_insert_with(|| (type_name.to_owned(), Capability::default()));
        }
    }
    Ok(capabilities)
}

fn describe_capability<'a>(definition: &Definition<'a>) -> (&'a str, Capability) {
    let is_enabled = |key| definition.get(key).is_none_or(|value| !Node::from_root(value).is_disabled());
    let type_name = match get_type_name(definition) {
        type_name @ ("object" | "nested") => return (type_name, Capability::default()),
        "match_only_text" => "text",
        "constant_keyword" | "wildcard" => "keyword",
        type_name => type_name,
    };
    (
        type_name,
        Capability {
            is_searchable: is_enabled("index"),
            is_aggregatable: type_name != "text" && is_enabled("doc_values"),
        },
    )
}
