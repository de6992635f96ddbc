//! Splits the stages of a query between the leaves, the root and the receiving node.

use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_core::{HashSet, Result};
use dunlin_query::table::*;
use dunlin_query::{
    Aggregation, AggregationKind, AggregationResult, HitContent, SearchRequest, SearchResponse, SortField,
    SortKey, SortMissing, SortOrder, TrackTotalHits,
};
use dunlin_schema::{IndexSchema, TIMESTAMP_FIELD};

use crate::binder::{BoundQuery, Column, ROW_METADATA, bind_query};
use crate::buckets::BucketPlan;
use crate::pushdown::intersect_queries;
use crate::syntax::Position;
use crate::{EsqlRequest, rows};

/// The rows of a query without `LIMIT`.
pub const DEFAULT_LIMIT: u32 = 1_000;
const MAX_ROW_COUNT: u32 = MAX_RESULT_WINDOW as u32;

#[derive(PartialEq)]
pub struct QueryPlan {
    pub(crate) columns: Vec<Column>,
    /// Alternatives, the cheapest first. The last one always yields a table.
    pub searches: Vec<PlannedSearch>,
    /// [`DEFAULT_LIMIT`] was added.
    pub has_default_limit: bool,
}

#[derive(PartialEq)]
pub struct PlannedSearch {
    /// `None` for a query that starts with `ROW`.
    pub request: Option<SearchRequest>,
    pub hit_content: HitContent,
    input: Input,
    /// They run on the node that received the query.
    stages: Vec<Stage>,
    slots: Vec<Slot>,
}

/// How a search's response becomes a table.
#[derive(PartialEq)]
enum Input {
    SingleRow,
    /// `unbounded_position` is that of a command that needs more rows than can be fetched, if there are that many.
    Rows {
        fields: Vec<InputField>,
        unbounded_position: Option<Position>,
    },
    Buckets(BucketPlan),
    Table,
}

/// Removes the stages and outputs that `needed_slots` do not depend on. Returns the stored fields that they do.
fn prune_stages(query: &BoundQuery, stages: &[Stage], needed_slots: impl IntoIterator<Item = Slot>) -> Scan {
    let (mut needed, mut kept) = (HashSet::from_iter(needed_slots), Vec::new());
    for mut stage in stages.iter().rev().cloned() {
        match &mut stage {
            Stage::Evaluate { output, .. } if !needed.contains(output) => continue,
            Stage::Extract { outputs, .. } => {
                outputs.iter_mut().for_each(|output| *output = output.filter(|slot| needed.contains(slot)));
                if outputs.iter().all(Option::is_none) {
                    continue;
                }
            }
            _ => {}
        }
        needed.extend(stage.list_inputs());
        kept.push(stage);
    }
    kept.reverse();
    let mut fields =
        Vec::from_iter(needed.iter().filter_map(|slot| Some(query.fields.get(slot)?.input.clone())));
    fields.sort_unstable_by_key(|field| field.slot);
    Scan { fields, stages: kept }
}

struct Planner<'a> {
    query: &'a BoundQuery,
    schemas: &'a [IndexSchema],
    /// Has the filters, and no output.
    base_request: SearchRequest,
    /// The index of the first stage that depends on other rows. A sort does not until a later stage reads its order.
    boundary: usize,
    slots: Vec<Slot>,
}

impl QueryPlan {
    /// `schemas` are the distinct ones of the query's indexes.
    pub fn new(request: &EsqlRequest, schemas: &[IndexSchema]) -> Result<Self> {
        let mut query = bind_query(request, schemas)?;
        let bounds_rows = |stage: &Stage| match stage {
            Stage::Limit(_) => Some(true),
            Stage::Expand { .. } => Some(false),
            _ => None,
        };
        let has_default_limit = query.stages.iter().rev().find_map(bounds_rows) != Some(true);
        if has_default_limit {
            query.stages.push(Stage::Limit(DEFAULT_LIMIT));
            query.positions.push(query.positions.last().copied().unwrap_or(Position { line: 1, column: 1 }));
        }
        let slots = Vec::from_iter(
            query.columns.iter().filter(|column| column.data_type.is_some()).map(|column| column.slot),
        );
        let searches = if request.statement.source.is_none() {
            vec![PlannedSearch {
                request: None,
                hit_content: HitContent::Metadata,
                input: Input::SingleRow,
                stages: query.stages,
                slots,
            }]
        } else {
            let base_request = SearchRequest {
                query: intersect_queries(std::mem::take(&mut query.filters)),
                size: 0,
                track_total_hits: TrackTotalHits::Disabled,
                ..SearchRequest::default()
            };
            let boundary = query
                .stages
                .iter()
                .take_while(|stage| stage.is_row_local() || matches!(stage, Stage::Sort(_)))
                .count();
            let planner = Planner { query: &query, schemas, base_request, boundary, slots };
            match &query.stages[boundary] {
                Stage::Aggregate(grouping) => planner.plan_groups(grouping)?,
                Stage::Limit(limit) => planner.plan_rows(*limit)?,
                _ => planner.plan_rows(u32::MAX)?,
            }
        };
        Ok(Self { columns: query.columns, searches, has_default_limit })
    }
}

impl Planner<'_> {
    fn create_scan(&self, needed_slots: impl IntoIterator<Item = Slot>) -> Result<Scan> {
        let stages = Vec::from_iter(
            self.query.stages[..self.boundary].iter().filter(|stage| stage.is_row_local()).cloned(),
        );
        let scan = prune_stages(self.query, &stages, needed_slots);
        match scan.fields.iter().find(|field| ROW_METADATA.contains(&&*field.name)) {
            Some(field) => Err(self.query.positions[self.boundary].create_error(format_args!(
                "before the first LIMIT, [{}] cannot be grouped, aggregated, sorted or filtered, except [_id] with == or IN",
                field.name
            ))),
            None => Ok(scan),
        }
    }

    fn create_table_request(&self, scan: Scan, output: TableOutput) -> SearchRequest {
        let kind = AggregationKind::Table(TableAggregation { scan, output }.into());
        SearchRequest {
            aggregations: vec![Aggregation { name: "table".to_owned(), kind, children: Vec::new() }],
            ..self.base_request.clone()
        }
    }

    fn create_search(&self, request: SearchRequest, input: Input, stages: Vec<Stage>) -> PlannedSearch {
        PlannedSearch {
            request: Some(request),
            hit_content: HitContent::Metadata,
            input,
            stages,
            slots: self.slots.clone(),
        }
    }

    fn plan_groups(&self, grouping: &Grouping) -> Result<Vec<PlannedSearch>> {
        let scan = self.create_scan(grouping.list_inputs())?;
        let final_stages =
            prune_stages(self.query, &self.query.stages[self.boundary + 1..], self.slots.clone()).stages;
        let (mut searches, mut request) = (Vec::new(), self.base_request.clone());
        // A bucket counts a row as often as its `_doc_count` says.
        let has_weights = self.schemas.iter().any(|schema| describe_column(schema, "_doc_count").is_some());
        // A metric reads the booleans and dates among an undeclared field's numbers, which are null in its column.
        let mut operands =
            grouping.aggregates.iter().filter_map(|aggregate| self.query.fields.get(&aggregate.input?));
        let has_mixed_operand =
            operands.any(|field| field.description.may_have_other_types && field.input.data_type.is_number());
        if !has_weights
            && !has_mixed_operand
            && let Some(mut plan) = BucketPlan::lower_grouping(&scan, grouping, &mut request)
        {
            if grouping.keys.iter().all(|key| {
                self.query.fields.get(&key.0).is_some_and(|field| !field.description.may_have_other_types)
            }) {
                plan.lower_limit(&final_stages, &mut request);
            }
            searches.push(self.create_search(request, Input::Buckets(plan), final_stages.clone()));
        }
        let output =
            TableOutput::Groups { grouping: grouping.clone(), final_stages, slots: self.slots.clone() };
        searches.push(self.create_search(self.create_table_request(scan, output), Input::Table, Vec::new()));
        Ok(searches)
    }

    /// The search selects the documents of the first `limit` rows. All stages then run on those documents.
    fn plan_rows(&self, limit: u32) -> Result<Vec<PlannedSearch>> {
        // Sorts are stable, so an earlier one breaks the ties of a later one.
        let list_keys = |stage: &Stage| if let Stage::Sort(sort) = stage { sort.clone() } else { Vec::new() };
        let sort = Vec::from_iter(self.query.stages[..self.boundary].iter().rev().flat_map(list_keys));
        let scan = self.create_scan(sort.iter().map(|key| key.slot))?;
        let translate_key = |key: &SortColumn| {
            let field = self.query.fields.get(&key.slot).filter(|field| {
                !field.description.may_have_other_types && field.description.comparison.is_some()
            })?;
            let is_null_first = key.is_null_first && field.input.name != TIMESTAMP_FIELD;
            let missing = if is_null_first { SortMissing::First } else { SortMissing::Last };
            Some(SortField { missing, ..SortField::new(SortKey::Field(field.input.name.clone()), key.order) })
        };
        let request = match sort.iter().map(translate_key).collect::<Option<Vec<_>>>() {
            Some(mut sort) if limit <= MAX_ROW_COUNT => {
                if sort.is_empty() {
                    sort.push(SortField::new(
                        SortKey::Field(TIMESTAMP_FIELD.to_owned()),
                        SortOrder::Descending,
                    ));
                }
                let filter = (!scan.stages.is_empty()).then(|| {
                    dunlin_query::Query::Computed(ComputedFilter { scan, regular_outcome: None }.into())
                });
                let query =
                    intersect_queries([self.base_request.query.clone()].into_iter().chain(filter).collect());
                SearchRequest { query, sort, size: limit, ..self.base_request.clone() }
            }
            _ => self.create_table_request(
                scan,
                TableOutput::TopRows { sort, limit: limit.min(MAX_ROW_COUNT + 1) },
            ),
        };
        let Scan { fields, stages } = prune_stages(self.query, &self.query.stages, self.slots.clone());
        let hit_content = rows::select_hit_content(&fields, self.schemas)?;
        let input = Input::Rows {
            fields,
            unbounded_position: (limit > MAX_ROW_COUNT).then_some(self.query.positions[self.boundary]),
        };
        Ok(vec![PlannedSearch { hit_content, ..self.create_search(request, input, stages) }])
    }
}

impl PlannedSearch {
    /// Whether [`Self::compute_table`] may cost far more than reading the response.
    pub fn has_computations(&self) -> bool {
        self.stages.iter().any(|stage| !matches!(stage, Stage::Sort(_) | Stage::Limit(_)))
    }

    /// The result of the query, or `None` if `response` does not determine it and the next search must run.
    pub fn compute_table(&self, mut response: SearchResponse) -> Result<Option<Table>> {
        let table = match (&self.input, response.result.aggregations.first_mut()) {
            (Input::SingleRow, _) => Some(Table { row_count: 1, columns: Vec::new() }),
            (Input::Table, Some(AggregationResult::Table(table))) => return Ok(Some(std::mem::take(table))),
            (Input::Table, _) => None,
            (Input::Buckets(plan), _) => plan.read_table(&response.result),
            (
                Input::Rows { unbounded_position: Some(position), .. },
                Some(AggregationResult::TopHits { total, .. }),
            ) if *total > MAX_ROW_COUNT.into() => {
                return Err(position.create_error(format_args!(
                    "this command gets more than {MAX_ROW_COUNT} rows; filter, aggregate or limit them first"
                )));
            }
            (Input::Rows { fields, .. }, _) => Some(rows::read_table(fields, &response)?),
        };
        table.map(|table| run_stages(table, &self.stages, &self.slots)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use dunlin_schema::{FieldKinds, Mapping, PathRule, RuleEffect, ValueKind};

    use super::*;

    #[test]
    fn field_that_a_mapping_removes_from_the_source_is_listed_only_by_name() {
        let excluded_paths = vec!["secret".to_owned()];
        let rules =
            vec![PathRule { effect: RuleEffect::SourceFilter, excluded_paths, ..PathRule::default() }];
        let kinds = ["level", "secret.token"].map(|path| (path, ValueKind::Text.into()));
        let mapping = Mapping { rules, ..Mapping::default() }.into();
        let schemas = [IndexSchema { mapping, kinds: FieldKinds::from_sorted(kinds, false) }];
        let list_columns = |query: &str| {
            let request = crate::parse_request(format!(r#"{{"query": "{query}"}}"#).as_bytes(), 0).unwrap();
            let columns = QueryPlan::new(&request, &schemas).unwrap().columns;
            Vec::from_iter(columns.into_iter().map(|column| column.name))
        };
        assert_eq!(list_columns("FROM logs"), ["@timestamp", "level"]);
        assert_eq!(list_columns("FROM logs | KEEP secret.token"), ["secret.token"]);
    }
}
