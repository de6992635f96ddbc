//! Turns fetched documents into a table.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use dunlin_core::{HashMap, Result, check_step, format_error};
use dunlin_query::table::{InputField, SourceReader, SourceValue, Table};
use dunlin_query::{AggregationResult, HitContent, SearchResponse, SourcePatterns, Value};
use dunlin_schema::{FieldKinds, IndexSchema};

use crate::Misfits;
use crate::binder::ROW_METADATA;

/// With more fields, matching their patterns costs more than fetching whole sources.
const MAX_FILTERED_FIELD_COUNT: usize = 8;

/// `None` for row metadata.
fn create_readers(fields: &[InputField], schema: &IndexSchema) -> Result<Vec<Option<SourceReader>>> {
    check_step(64 * fields.len())?;
    let create_reader = |field: &InputField| {
        (!ROW_METADATA.contains(&&*field.name)).then(|| SourceReader::new(schema, field))
    };
    Ok(fields.iter().map(create_reader).collect())
}

pub(crate) fn select_hit_content(fields: &[InputField], schemas: &[IndexSchema]) -> Result<HitContent> {
    if fields.len() > MAX_FILTERED_FIELD_COUNT {
        return Ok(HitContent::Source);
    }
    let mut paths = BTreeSet::new();
    for schema in schemas {
        paths.extend(
            create_readers(fields, schema)?
                .iter()
                .flatten()
                .flat_map(SourceReader::list_paths)
                .map(str::to_owned),
        );
    }
    Ok(match paths.is_empty() {
        true => HitContent::Metadata,
        false => HitContent::FilteredSource(
            SourcePatterns { includes: Vec::from_iter(paths), excludes: Vec::new() }.into(),
        ),
    })
}

pub(crate) fn read_table(
    fields: &[InputField],
    response: &SearchResponse,
    misfits: &mut Misfits,
) -> Result<Table> {
    let hits = match response.result.aggregations.first() {
        Some(AggregationResult::TopHits { hits, .. }) => hits,
        _ => &response.result.hits,
    };
    let mut columns = Vec::from_iter(fields.iter().map(|field| (field.slot, Vec::with_capacity(hits.len()))));
    let (mut readers_by_index, mut values_by_path) =
        (HashMap::default(), HashMap::<String, Vec<SourceValue>>::default());
    let mut misfit_counts = vec![0; fields.len()];
    for hit in hits {
        let (index, row) = response
            .get_row(hit)
            .ok_or_else(|| format_error!(Internal, "the row of a hit was not fetched"))?;
        let readers = match readers_by_index.entry(row.index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let kinds = response
                    .field_kinds
                    .get(row.index as usize)
                    .cloned()
                    .unwrap_or_else(FieldKinds::get_empty);
                let readers = create_readers(fields, &IndexSchema { mapping: index.mapping.clone(), kinds })?;
                values_by_path.extend(
                    readers
                        .iter()
                        .flatten()
                        .flat_map(SourceReader::list_paths)
                        .map(|path| (path.to_owned(), Vec::new())),
                );
                entry.insert(readers)
            }
        };
        check_step(row.source.len() + 8 * fields.len())?;
        values_by_path.values_mut().for_each(Vec::clear);
        if !row.source.is_empty() {
            dunlin_json::visit_scalars(&row.source, |path, scalar| {
                if let Some(values) = values_by_path.get_mut(path) {
                    values.push(SourceValue {
                        text: scalar.text.to_owned().into(),
                        is_string: scalar.is_string,
                    });
                }
            })?;
        }
        let outputs = columns.iter_mut().zip(&mut misfit_counts);
        for ((reader, field), ((_, cells), misfit_count)) in readers.iter().zip(fields).zip(outputs) {
            cells.push(match reader {
                Some(reader) => reader.read_cell(
                    &index.name,
                    row.metadata.timestamp,
                    |path| values_by_path.get(path).map_or(&[], Vec::as_slice),
                    misfit_count,
                ),
                None if field.name == "_id" => {
                    Value::String(row.metadata.id.encode(index.uuid).to_string()).into()
                }
                None => Value::Integer(row.metadata.version as i64).into(),
            });
        }
    }
    for (field, misfit_count) in fields.iter().zip(misfit_counts) {
        misfits.record_count(&field.name, field.data_type, misfit_count);
    }
    Ok(Table { row_count: hits.len(), columns })
}
