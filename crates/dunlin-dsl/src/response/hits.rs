//! The `hits` object. This is on the critical path: a plain hit is a few copies and no allocation.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use dunlin_core::{DocumentId, HashMap, Result, convert_to_milliseconds, convert_to_nanoseconds};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{BoundSchema, CursorKey, Hit, HitRow, SearchResponse, SortKey, TotalHits, Value};
use dunlin_schema::{FieldType, Mapping};

use super::fields::FieldWriter;
use super::highlight::{HighlightWriter, compile_highlights};
use super::source_walk::FieldLister;
use super::{ResponseWriter, check_response_size, create_mismatch_error};
use crate::cursor::{CursorKeyWriter, create_exact_element, mark_missing_group};
use crate::hit_options::HitOptions;
use crate::json::JsonWriter;
use crate::source_filter::{SourceFilter, apply_mapping_filter};
use crate::value_format::format_date;

pub(super) struct HitList<'a> {
    pub total: Option<TotalHits>,
    pub max_score: Option<f32>,
    pub hits: &'a [Hit],
}

/// What the hits of one index share.
struct MappingState<'a> {
    fields: FieldWriter<'a>,
    highlights: HighlightWriter<'a>,
    has_source_filter: bool,
}

impl ResponseWriter<'_> {
    pub(super) fn write_hits(&mut self, list: HitList, options: &HitOptions) -> Result<()> {
        self.write_hits_start(&list);
        self.write_hit_elements(&list, options)?;
        self.json.write_raw("]}");
        Ok(())
    }

    pub(super) fn write_hits_start(&mut self, list: &HitList) {
        let json = &mut self.json;
        json.write_key("hits").write_raw("{");
        if self.search.writes_total_as_integer {
            json.write_key("total").write_integer(list.total.map_or(-1, |total| total.value as i64));
        } else if let Some(total) = list.total {
            json.write_raw(r#""total":{"value":"#).write_integer(total.value);
            json.write_raw(if total.is_lower_bound {
                r#","relation":"gte"}"#
            } else {
                r#","relation":"eq"}"#
            });
        }
        json.write_key("max_score").write_score(list.max_score).write_raw(r#","hits":["#);
    }

    pub(super) fn list_schemas(&self) -> Vec<BoundSchema<'_>> {
        BoundSchema::list_distinct(&self.response.indexes, &self.response.field_kinds)
    }

    /// One for each sort key of the search.
    fn create_cursor_writers(&self, options: &HitOptions) -> Vec<CursorKeyWriter> {
        let schemas = self.list_schemas();
        let create_writer = |index| {
            let format = options.sort_formats.get(index).cloned().flatten();
            CursorKeyWriter::new(
                CursorKey::from_search_key(&self.search.request, index, &schemas),
                format,
                TimeZone::UTC,
            )
        };
        (0..options.sort_keys.len()).map(create_writer).collect()
    }

    pub(super) fn write_hit_elements(&mut self, list: &HitList, options: &HitOptions) -> Result<()> {
        let cursor_writers =
            if options.has_cursors { self.create_cursor_writers(options) } else { Vec::new() };
        let json = &mut self.json;
        // The writers in `states` borrow the compiled queries of their mapping, which are at its first index with a hit.
        let compiled_highlights =
            vec![OnceCell::new(); if list.hits.is_empty() { 0 } else { self.response.indexes.len() }];
        let (mut states, mut prefixes) = (HashMap::default(), HashMap::default());
        let (mut first_positions, mut row_index) = (HashMap::default(), 0);
        for hit in list.hits {
            let (index, row) =
                find_row(self.response, hit, &mut row_index).ok_or_else(|| create_mismatch_error("hits"))?;
            let prefix = prefixes.entry(row.index).or_insert_with(|| {
                let mut prefix = Vec::new();
                JsonWriter { output: &mut prefix }.write_raw(r#"{"_index":"#).write_string(&index.name);
                prefix
            });
            let kinds = self.response.field_kinds.get(row.index as usize);
            let state = match states
                .entry((Arc::as_ptr(&index.mapping).addr(), kinds.map(|kinds| kinds.get_version())))
            {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    // Only a dynamic template lets the stored kinds change what is highlighted.
                    let template_kinds = kinds.filter(|_| {
                        index.mapping.rules.iter().any(|rule| {
                            rule.get_template().is_some_and(|template| !template.is_for_strings_only)
                        })
                    });
                    let schema =
                        BoundSchema { mapping: &index.mapping, kinds: template_kinds.map(Arc::as_ref) };
                    let position =
                        *first_positions.entry(schema.get_identity()).or_insert(row.index as usize);
                    let compiled = match compiled_highlights[position].get() {
                        Some(_) => Vec::new(),
                        None => compile_highlights(&options.highlights, &self.search.request.query, schema)?,
                    };
                    entry.insert(MappingState {
                        has_source_filter: SourceFilter::from_mapping(&index.mapping).is_some(),
                        fields: FieldWriter::new(options, FieldLister::new(index, kinds))?,
                        highlights: HighlightWriter::new(
                            compiled_highlights[position].get_or_init(|| compiled),
                            FieldLister::new(index, kinds),
                        ),
                    })
                }
            };
            let source = if state.has_source_filter && !row.source.is_empty() {
                apply_mapping_filter(&index.mapping, &row.source)?
            } else {
                row.source[..].into()
            };
            check_response_size(json.output, self.memory)?;
            json.write_separator().write_raw(prefix);
            if !options.omits_id {
                json.write_raw(r#","_id":"#);
                match &row.metadata.id {
                    DocumentId::Client(id) => json.write_string(id),
                    DocumentId::Generated(id) => {
                        json.write_raw("\"").write_raw(id.encode(index.uuid)).write_raw("\"")
                    }
                };
            }
            if options.has_version {
                json.write_raw(r#","_version":"#).write_integer(row.metadata.version);
            }
            if options.has_sequence_number {
                json.write_raw(r#","_seq_no":"#).write_integer(row.metadata.sequence.0);
                json.write_raw(r#","_primary_term":"#).write_integer(row.metadata.epoch.0);
            }
            json.write_raw(r#","_score":"#).write_score(hit.score);
            if options.source.is_enabled() {
                json.write_raw(r#","_source":"#);
                options.source.write_source(json.output, &source)?;
            }
            if !options.fields.is_empty() {
                state.fields.write_fields(json, index, row)?;
            }
            if !options.highlights.is_empty() {
                state.highlights.write_highlights(json, &source)?;
            }
            if !hit.sort_values.is_empty() && !options.sort_formats.is_empty() {
                json.write_raw(r#","sort":["#);
                let (shown_values, group_tiebreaker) =
                    hit.sort_values.split_at(options.sort_keys.len().min(hit.sort_values.len()));
                for (key_index, value) in shown_values.iter().enumerate() {
                    let format = options.sort_formats.get(key_index).and_then(Option::as_ref);
                    let has_type_conflict =
                        cursor_writers.get(key_index).is_some_and(|writer| writer.key.has_type_conflict());
                    json.write_separator();
                    match (value, options.sort_keys.get(key_index)) {
                        (Value::Float(float), Some(key))
                            if !has_type_conflict && is_32_bit_float(key, *float, &index.mapping) =>
                        {
                            _ = json.write_score(Some(*float as f32))
                        }
                        _ => write_value(json, value, format, &TimeZone::UTC),
                    }
                }
                let mut exact_element = create_exact_element(&cursor_writers, shown_values);
                if group_tiebreaker == [Value::Missing] {
                    exact_element = Some(mark_missing_group(exact_element));
                }
                if let Some(text) = exact_element {
                    json.write_separator().write_string(&text);
                }
                json.write_raw("]");
            }
            json.write_raw("}");
        }
        Ok(())
    }
}

/// Such a sort value is written with the digits of a 32-bit float: 0.1, not 0.10000000149011612.
fn is_32_bit_float(key: &SortKey, value: f64, mapping: &Mapping) -> bool {
    f64::from(value as f32) == value
        && match key {
            SortKey::Field(name) => mapping
                .find_field(name)
                .is_some_and(|field| matches!(field.field_type, FieldType::Float | FieldType::HalfFloat)),
            key => *key == SortKey::Score,
        }
}

/// Hits in time order mostly have adjacent rows, so the search starts beside `row_index`, the previous hit's.
fn find_row<'a>(
    response: &'a SearchResponse,
    hit: &Hit,
    row_index: &mut usize,
) -> Option<(&'a IndexMetadata, &'a HitRow)> {
    let is_match = |&index: &usize| {
        response.rows.get(index).is_some_and(|row| (row.row, row.segment) == (hit.row, hit.segment))
    };
    let adjacent_index = [row_index.wrapping_sub(1), *row_index + 1].into_iter().find(is_match);
    *row_index = adjacent_index.or_else(|| response.rows.element_offset(response.get_row(hit)?.1))?;
    let row = &response.rows[*row_index];
    Some((response.indexes.get(row.index as usize)?, row))
}

/// Writes a sort value or a bucket key: a boolean is 0 or 1, and a date is a number unless it has a `format`.
#[inline]
pub(super) fn write_value(
    json: &mut JsonWriter,
    value: &Value,
    format: Option<&DateFormat>,
    zone: &TimeZone,
) {
    match (value, format) {
        (Value::Date(time) | Value::DateNanos(time), Some(format)) => {
            json.write_string(&format_date(format, *time, zone))
        }
        (Value::Date(time), None) => json.write_integer(convert_to_milliseconds(*time)),
        (Value::DateNanos(time), None) => json.write_integer(convert_to_nanoseconds(*time)),
        (Value::Integer(value), _) => json.write_integer(*value),
        (Value::Unsigned(value), _) => json.write_integer(*value),
        (Value::Float(value), _) => json.write_double(*value),
        (Value::Boolean(value), _) => json.write_integer(u8::from(*value)),
        (Value::String(text), _) => json.write_string(text),
        (Value::Ip(address), _) => json.write_string(&address.to_canonical().to_string()),
        (Value::Missing, _) => json.write_raw("null"),
    };
}
