//! `_field_caps`.

use std::collections::BTreeMap;
use std::ops::Range;

use dunlin_core::{
    MemoryReservation, ReservationPart, Result, Timestamp, check_job_cancellation, format_error,
    matches_wildcard,
};
use dunlin_query::Query;

use super::describe::{Definition, Fields, IndexFields, find_definition, get_type_name, visit_descriptions};
use crate::json::{Json, JsonWriter, Node};
use crate::parameters::{Parameters, find_parameter, read_flag, split_list};
use crate::query::QueryParser;

/// What the description of an index takes.
const BYTES_PER_STORED_FIELD: usize = 64;
const BYTES_PER_MAPPING_BYTE: usize = 32;
const RESPONSE_BYTES_PER_ENTRY: usize = 160;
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

impl FieldCapsRequest {
    /// In the units of [`SourceFilter::estimate_weight`](crate::SourceFilter::estimate_weight).
    pub fn estimate_weight(&self) -> usize {
        crate::source_filter::weigh_patterns(self.patterns.iter())
    }

    fn selects_field(&self, name: &str) -> bool {
        self.patterns.iter().any(|pattern| matches_wildcard(pattern, name))
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Capability {
    is_searchable: bool,
    is_aggregatable: bool,
}

/// Of an index's entries with one name, that with the lowest rank counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Field,
    /// A multi-field, a metadata field or an alias without a target.
    Fallback,
    Object,
}

/// One field of a group of indexes.
struct FieldEntry {
    /// A range of `FieldCapsWriter::field_names`.
    name: Range<u32>,
    /// A position in `FieldCapsWriter::groups`.
    group: u32,
    type_index: u16,
    rank: Rank,
    capability: Capability,
}

impl FieldEntry {
    fn get_name<'a>(&self, field_names: &'a str) -> &'a str {
        &field_names[self.name.start as usize..self.name.end as usize]
    }
}

/// Writes a response in parts, from a table that is far smaller than the response.
#[derive(Default)]
pub struct FieldCapsWriter {
    includes_unmapped: bool,
    /// Ascending.
    index_names: Vec<String>,
    /// Positions in `index_names`. Declared fields belong to the group of all indexes with their mapping, and
    /// undeclared ones to a group of one index.
    groups: Vec<Vec<u32>>,
    type_names: Vec<String>,
    field_names: String,
    /// Ascending by name and rank.
    entries: Vec<FieldEntry>,
    written_count: usize,
}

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

impl FieldCapsWriter {
    /// `memory` covers the table only while it is built.
    pub fn new(
        request: &FieldCapsRequest,
        mut indexes: Vec<IndexFields>,
        memory: &MemoryReservation,
    ) -> Result<Self> {
        indexes.sort_by_key(|index| index.name);
        let mut writer = Self { includes_unmapped: request.includes_unmapped, ..Self::default() };
        let mut table_memory = memory.create_part();
        let mut indexes_by_mapping = BTreeMap::<Vec<_>, (Vec<u32>, Vec<IndexFields>)>::new();
        for (position, index) in (0..).zip(indexes) {
            writer.index_names.push(index.name.to_owned());
            let (positions, indexes) = indexes_by_mapping.entry(index.identify_sources()).or_default();
            positions.push(position);
            indexes.push(index);
        }
        for (positions, indexes) in indexes_by_mapping.into_values() {
            let mut description_memory = memory.create_part();
            let source_bytes: usize = indexes[0].mapping_sources.iter().map(|source| source.len()).sum();
            let field_count = indexes.iter().map(|index| index.stored_fields.len()).max().unwrap_or(0);
            description_memory
                .grow_to(field_count * BYTES_PER_STORED_FIELD + source_bytes * BYTES_PER_MAPPING_BYTE)?;
            visit_descriptions(&indexes, |offset, description, undeclared_fields| {
                let declared_fields = &description.fields;
                if offset == 0 {
                    writer.add_fields(request, declared_fields, declared_fields, &mut table_memory)?;
                    for (name, capability) in
                        METADATA_FIELDS.into_iter().filter(|(name, _)| request.selects_field(name))
                    {
                        writer.add_entry(name, (name, capability), Rank::Fallback)?;
                    }
                    writer.groups.push(positions.clone());
                }
                writer.add_fields(request, undeclared_fields, declared_fields, &mut table_memory)?;
                writer.groups.push(vec![positions[offset]]);
                Ok(())
            })?;
        }
        let Self { entries, field_names, .. } = &mut writer;
        entries.sort_by_key(|entry| (entry.get_name(field_names), entry.rank));
        Ok(writer)
    }

    fn add_entry(
        &mut self,
        name: &str,
        (type_name, capability): (&str, Capability),
        rank: Rank,
    ) -> Result<()> {
        let type_index = self.type_names.iter().position(|name| name == type_name).unwrap_or_else(|| {
            self.type_names.push(type_name.to_owned());
            self.type_names.len() - 1
        });
        let start = self.field_names.len() as u32;
        self.field_names.push_str(name);
        let (Ok(end), Ok(type_index)) = (self.field_names.len().try_into(), type_index.try_into()) else {
            return Err(format_error!(LimitExceeded, "[fields] matches over 4 GiB of names or 65,536 types"));
        };
        self.entries.push(FieldEntry {
            name: start..end,
            group: self.groups.len() as u32,
            rank: if type_name == "object" { Rank::Object } else { rank },
            type_index,
            capability,
        });
        Ok(())
    }

    /// Adds the entries of the next group for `fields`.
    fn add_fields(
        &mut self,
        request: &FieldCapsRequest,
        fields: &Fields,
        declared_fields: &Fields,
        memory: &mut ReservationPart,
    ) -> Result<()> {
        let (start_index, mut previous_name) = (self.entries.len(), String::new());
        visit_fields(fields, |name, capability, rank| {
            check_job_cancellation()?;
            if !request.selects_field(name) {
                return Ok(());
            }
            // The objects above a listed field are listed too. A multi-field's parent is no object.
            for (offset, _) in name.match_indices('.').take(20) {
                let parent = &name[..offset];
                if !previous_name.starts_with(&name[..=offset])
                    && let type_name @ ("object" | "nested") = fields
                        .get(parent)
                        .or(declared_fields.get(parent))
                        .map_or("object", |definition| get_type_name(definition))
                {
                    self.add_entry(parent, (type_name, Capability::default()), Rank::Field)?;
                }
            }
            name.clone_into(&mut previous_name);
            self.add_entry(name, capability, rank)?;
            memory.grow_to(self.field_names.len() + 2 * size_of_val(&self.entries[..]))
        })?;
        let mut entries = self.entries.split_off(start_index);
        entries.sort_by_key(|entry| (entry.get_name(&self.field_names), entry.rank));
        entries.dedup_by_key(|entry| entry.get_name(&self.field_names));
        self.entries.append(&mut entries);
        Ok(())
    }

    pub fn get_memory_size(&self) -> usize {
        let group_bytes: usize =
            self.groups.iter().map(|group| size_of_val(group) + size_of_val(&group[..])).sum();
        self.field_names.len() + size_of_val(&self.entries[..]) + self.count_index_bytes() + group_bytes
    }

    fn count_index_bytes(&self) -> usize {
        self.index_names.iter().map(|name| name.len() + size_of::<String>()).sum()
    }

    /// It errs upward, since a field may list every index.
    pub fn estimate_response_bytes(&self) -> usize {
        self.entries.len() * (RESPONSE_BYTES_PER_ENTRY + self.count_index_bytes()) + self.get_memory_size()
    }

    /// Appends fields until `output` has over `max_length` bytes. Returns whether the response is complete. From the
    /// second call on, `output` must end with the last byte of the previous part.
    pub fn write_part(&mut self, output: &mut Vec<u8>, max_length: usize) -> bool {
        let mut json = JsonWriter { output };
        if self.written_count == 0 {
            let index_names = self.index_names.iter().map(String::as_str);
            json.write_raw(r#"{"indices":"#).write_strings(index_names).write_raw(r#","fields":{"#);
        }
        let get_name = |entry: &FieldEntry| entry.get_name(&self.field_names);
        for entries in
            self.entries[self.written_count..].chunk_by(|first, second| get_name(first) == get_name(second))
        {
            self.write_field(json.write_key(get_name(&entries[0])).write_raw("{"), entries);
            self.written_count += entries.len();
            if json.write_raw("}").output.len() > max_length {
                return false;
            }
        }
        json.write_raw("}}");
        true
    }

    /// `entries` are those of one name.
    fn write_field(&self, json: &mut JsonWriter, entries: &[FieldEntry]) {
        let describe_entry =
            |entry: &FieldEntry| (&*self.type_names[usize::from(entry.type_index)], entry.capability);
        let list_indexes = |entry: &FieldEntry| &self.groups[entry.group as usize];
        let (type_name, capability) = describe_entry(&entries[0]);
        // No index is named then, so the work does not grow with their number.
        if entries.iter().all(|entry| describe_entry(entry) == (type_name, capability))
            && (!self.includes_unmapped
                || entries.iter().any(|entry| list_indexes(entry).len() == self.index_names.len()))
        {
            return write_type(json, type_name, &[("", capability)], false);
        }
        let mut descriptions = Vec::new();
        for entry in entries {
            descriptions.extend(list_indexes(entry).iter().map(|&index| (index, describe_entry(entry))));
        }
        if self.includes_unmapped {
            let indexes = 0..self.index_names.len() as u32;
            descriptions.extend(indexes.map(|index| (index, ("unmapped", Capability::default()))));
        }
        descriptions.sort_by_key(|&(index, _)| index);
        descriptions.dedup_by_key(|&mut (index, _)| index);
        let mut types = BTreeMap::<&str, Vec<_>>::new();
        for (index, (type_name, capability)) in descriptions {
            types.entry(type_name).or_default().push((&*self.index_names[index as usize], capability));
        }
        for (type_name, indexes) in &types {
            write_type(json, type_name, indexes, types.len() > 1);
        }
    }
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

fn visit_fields(
    fields: &Fields,
    mut add_field: impl FnMut(&str, (&str, Capability), Rank) -> Result<()>,
) -> Result<()> {
    for (path, definition) in fields {
        match find_definition(fields, definition) {
            Some(target) => add_field(path, describe_capability(&target), Rank::Field)?,
            None => add_field(path, describe_capability(definition), Rank::Fallback)?,
        }
        for (name, subfield) in definition
            .get("fields")
            .map(|fields| Node::from_root(fields).read_members())
            .transpose()?
            .unwrap_or_default()
        {
            let definition =
                subfield.read_members()?.into_iter().map(|(key, node)| (key, node.value)).collect();
            add_field(&format!("{path}.{name}"), describe_capability(&definition), Rank::Fallback)?;
        }
    }
    Ok(())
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
