//! Counts the stored values that are null because they do not fit their column, and words the warnings of a result.

use std::collections::BTreeMap;

use dunlin_query::table::*;
use dunlin_query::{
    Aggregation, AggregationKind, AggregationResult, BoolQuery, Query, SearchRequest, SearchResponse,
    TrackTotalHits,
};

use crate::pushdown::intersect_queries;

/// Proxies and clients refuse large headers.
const MAX_WARNING_COUNT: usize = 8;
const MAX_NAME_CHARACTERS: usize = 100;

/// By the name of a field: the type of its column, and the number of values that do not fit it.
#[derive(Default)]
pub struct Misfits(BTreeMap<String, (DataType, u64)>);

impl Misfits {
    /// A search and its fetched rows may count the same values, so the larger count is kept.
    pub(crate) fn record_count(&mut self, name: &str, data_type: DataType, value_count: u64) {
        if value_count > 0 {
            let known_count = &mut self.0.entry(name.to_owned()).or_insert((data_type, 0)).1;
            *known_count = value_count.max(*known_count);
        }
    }

    pub(crate) fn list_warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(name, (data_type, value_count))| {
            let (name, plural) = (truncate_name(name), if *value_count == 1 { "" } else { "s" });
            let cause = match data_type {
                DataType::Mixed => "it has no single type in these indexes".to_owned(),
                _ => format!("its type is [{}]", data_type.get_name()),
            };
            format!(
                "field [{name}] has {value_count} value{plural} read as null, because {cause}; a conversion such as [{name}::keyword] reads every value"
            )
        })
    }
}

pub(crate) fn truncate_name(name: &str) -> &str {
    name.char_indices().nth(MAX_NAME_CHARACTERS).map_or(name, |(offset, _)| &name[..offset])
}

pub(crate) fn limit_warnings(mut warnings: Vec<String>) -> Vec<String> {
    if warnings.len() > MAX_WARNING_COUNT {
        let omitted_count = warnings.split_off(MAX_WARNING_COUNT - 1).len();
        warnings
            .push(format!("{omitted_count} more fields have such warnings; select fewer columns with KEEP"));
    }
    warnings
}

/// Matches the rows with a value that does not fit the column of `field`.
pub(crate) fn select_misfits(field: &InputField) -> Query {
    let is_null = Expression::Call(Function::IsNull, vec![Expression::Column(field.slot)]);
    let stages = vec![Stage::Filter(Expression::Call(Function::Not, vec![is_null]))];
    Scan { fields: vec![InputField { reads_misfits: true, ..field.clone() }], stages }.into()
}

/// Counts the misfits in the fields that a query's own search filters, sorts or aggregates. That search cannot, since its
/// indexes skip those rows.
#[derive(PartialEq)]
pub struct MisfitSearch {
    pub request: SearchRequest,
    fields: Vec<InputField>,
}

impl MisfitSearch {
    /// The rows are those that pass each of `filters` that reads none of `fields`.
    pub(crate) fn new(fields: Vec<InputField>, filters: &[Query]) -> Self {
        let create_input =
            |(slot, field): (Slot, &InputField)| InputField { slot, reads_misfits: true, ..field.clone() };
        let inputs = Vec::from_iter(fields.iter().enumerate().map(create_input));
        let should = inputs.iter().map(select_misfits).collect();
        let is_independent = |filter: &&Query| {
            let mut is_independent = true;
            filter.visit_computed_fields(&mut |input| {
                is_independent &= !fields.iter().any(|field| field.slot == input.slot)
            });
            is_independent
        };
        let mut queries = Vec::from_iter(filters.iter().filter(is_independent).cloned());
        queries.push(Query::Bool(BoolQuery { should, ..BoolQuery::default() }));
        let slots = Vec::from_iter(inputs.len()..2 * inputs.len());
        let count_values = |(input, &output): (&InputField, _)| Aggregate {
            function: AggregateFunction::Count,
            input: Some(input.slot),
            filter: None,
            output,
        };
        let grouping =
            Grouping { keys: Vec::new(), aggregates: inputs.iter().zip(&slots).map(count_values).collect() };
        let table = TableAggregation {
            scan: Scan { fields: inputs, stages: Vec::new() },
            output: TableOutput::Groups { grouping, final_stages: Vec::new(), slots },
        };
        let kind = AggregationKind::Table(table.into());
        let request = SearchRequest {
            query: intersect_queries(queries),
            size: 0,
            track_total_hits: TrackTotalHits::Disabled,
            aggregations: vec![Aggregation { name: "misfits".to_owned(), kind, children: Vec::new() }],
            ..SearchRequest::default()
        };
        Self { request, fields }
    }

    pub fn read_misfits(&self, response: &SearchResponse) -> Misfits {
        let mut misfits = Misfits::default();
        let Some(AggregationResult::Table(table)) = response.result.aggregations.first() else {
            return misfits;
        };
        for (field, (_, cells)) in self.fields.iter().zip(&table.columns) {
            let value_count = cells.first().and_then(Cell::get_integer).unwrap_or_default();
            misfits.record_count(&field.name, field.data_type, value_count as u64);
        }
        misfits
    }
}
