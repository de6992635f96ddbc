//! Splits the stages of a query between the leaves, the root and the receiving node.

use std::collections::BTreeSet;

use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_core::{HashMap, HashSet, Result};
use dunlin_query::table::*;
use dunlin_query::{
    Aggregation, AggregationKind, AggregationResult, HitContent, SearchRequest, SearchResponse, SortField,
    SortKey, SortMissing, SortOrder, TrackTotalHits,
};
use dunlin_schema::{IndexSchema, TIMESTAMP_FIELD};

use crate::binder::{BoundQuery, Column, ROW_METADATA, bind_query, list_descriptions};
use crate::buckets::BucketPlan;
use crate::pushdown::intersect_queries;
use crate::syntax::Position;
use crate::warnings::{limit_warnings, select_misfits, truncate_name};
use crate::{EsqlRequest, MisfitSearch, Misfits, rows};

/// The rows of a query without `LIMIT`.
const DEFAULT_LIMIT: u32 = 1_000;
const MAX_ROW_COUNT: u32 = MAX_RESULT_WINDOW as u32;

/// The distinct schemas of a query's indexes.
#[derive(Default, PartialEq)]
pub struct QuerySchemas {
    pub schemas: Vec<IndexSchema>,
    /// For error messages, the name of one index with each schema.
    pub index_names: Vec<String>,
}

#[derive(PartialEq)]
pub struct QueryPlan {
    pub(crate) columns: Vec<Column>,
    /// Alternatives, the cheapest first. The last one always yields a table.
    pub searches: Vec<PlannedSearch>,
    /// `None` if every value that the searches read fits its column.
    pub misfit_search: Option<MisfitSearch>,
    /// [`DEFAULT_LIMIT`] was added.
    has_default_limit: bool,
    /// Those that depend on no row.
    warnings: Vec<String>,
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
    let mut fields = Vec::from_iter(needed.iter().filter_map(|slot| query.fields.get(slot).cloned()));
    fields.sort_unstable_by_key(|field| field.slot);
    Scan { fields, stages: kept }
}

struct Planner<'a> {
    query: &'a BoundQuery,
    schemas: &'a [IndexSchema],
    /// By the slot of each stored field that a search reads, what the field is in each schema.
    descriptions: HashMap<Slot, Vec<ColumnDescription>>,
    /// Has the filters, and no output.
    base_request: SearchRequest,
    /// The index of the first stage that depends on other rows. A sort does not until a later stage reads its order.
    boundary: usize,
    slots: Vec<Slot>,
}

impl QueryPlan {
    pub fn new(request: &EsqlRequest, indexes: &QuerySchemas) -> Result<Self> {
        let (mut query, schemas) = (bind_query(request, indexes)?, &indexes.schemas[..]);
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
        let slots = Vec::from_iter(query.columns.iter().map(|column| column.slot));
        if request.statement.source.is_none() {
            let (hit_content, input) = (HitContent::Metadata, Input::SingleRow);
            let searches =
                vec![PlannedSearch { request: None, hit_content, input, stages: query.stages, slots }];
            let columns = query.columns;
            return Ok(Self {
                columns,
                searches,
                misfit_search: None,
                has_default_limit,
                warnings: Vec::new(),
            });
        }
        let base_request = SearchRequest {
            query: intersect_queries(query.filters.clone()),
            size: 0,
            track_total_hits: TrackTotalHits::Disabled,
            ..SearchRequest::default()
        };
        let is_leading = |stage: &&Stage| stage.is_row_local() || matches!(stage, Stage::Sort(_));
        let boundary = query.stages.iter().take_while(is_leading).count();
        let mut searched_fields = prune_stages(&query, &query.stages[..=boundary], []).fields;
        base_request.query.visit_computed_fields(&mut |field| searched_fields.push(field.clone()));
        searched_fields.sort_unstable_by_key(|field| field.slot);
        searched_fields.dedup();
        let describe_field = |field: &InputField| Ok((field.slot, list_descriptions(schemas, &field.name)?));
        let descriptions = searched_fields.iter().map(describe_field).collect::<Result<_>>()?;
        let planner = Planner { query: &query, schemas, descriptions, base_request, boundary, slots };
        let searches = match &query.stages[boundary] {
            Stage::Aggregate(grouping) => planner.plan_groups(grouping)?,
            Stage::Limit(limit) => planner.plan_rows(*limit)?,
            _ => planner.plan_rows(u32::MAX)?,
        };
        let warnings = planner.list_schema_warnings(&searched_fields)?;
        searched_fields.retain(|field| {
            !field.data_type.is_string()
                && field.data_type != DataType::Mixed
                && planner.holds_in_any_index(field.slot, |field| field.may_have_misfits)
        });
        let misfit_search =
            (!searched_fields.is_empty()).then(|| MisfitSearch::new(searched_fields, &query.filters));
        Ok(Self { columns: query.columns, searches, misfit_search, has_default_limit, warnings })
    }

    /// The warnings for `table`, which is the result of this plan.
    pub fn list_warnings(&self, table: &Table, mut misfits: Misfits) -> Vec<String> {
        for (column, (_, cells)) in self.columns.iter().zip(&table.columns) {
            if column.data_type == DataType::Mixed {
                let value_count = cells.iter().map(|cell| cell.get_values().len() as u64).sum();
                misfits.record_count(&column.name, DataType::Mixed, value_count);
            }
        }
        let is_limited = self.has_default_limit && table.row_count == DEFAULT_LIMIT as usize;
        let limit_warning =
            is_limited.then(|| format!("No limit defined, adding default limit of [{DEFAULT_LIMIT}]"));
        limit_warnings(
            limit_warning.into_iter().chain(misfits.list_warnings()).chain(self.warnings.clone()).collect(),
        )
    }
}

impl Planner<'_> {
    fn holds_in_any_index(&self, slot: Slot, test: impl Fn(&ColumnDescription) -> bool) -> bool {
        self.descriptions.get(&slot).is_some_and(|descriptions| descriptions.iter().any(test))
    }

    fn is_row_time(&self, field: &InputField) -> bool {
        !self.holds_in_any_index(field.slot, |field| !field.is_row_time)
    }

    /// Whether a search sorts and groups `slot` by exactly the values of its column.
    fn has_search_keys(&self, slot: Slot) -> bool {
        self.query.fields.get(&slot).is_some_and(|field| field.data_type != DataType::Mixed)
            && !self.holds_in_any_index(slot, |field| field.may_have_misfits || field.differs_in_search)
    }

    fn list_schema_warnings(&self, searched_fields: &[InputField]) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        if self.query.has_pattern_columns && self.schemas.iter().any(|schema| schema.kinds.is_truncated()) {
            warnings.push(
                "an index has fields that are not listed, because they are too many or their names too long; select those by name".to_owned(),
            );
        }
        let fetched_fields = prune_stages(self.query, &self.query.stages, self.slots.clone()).fields;
        let names =
            BTreeSet::from_iter(searched_fields.iter().chain(&fetched_fields).map(|field| &*field.name));
        let (mut options, mut mappings) = (BTreeSet::new(), HashSet::default());
        for schema in
            self.schemas.iter().filter(|schema| mappings.insert(std::sync::Arc::as_ptr(&schema.mapping)))
        {
            dunlin_core::check_step(schema.mapping.fields.len() + schema.kinds.count_paths())?;
            let declared = schema.mapping.fields.iter().filter(|field| field.1.unsupported_option.is_some());
            let templated = schema.kinds.list_paths().filter(|_| !schema.mapping.rules.is_empty());
            let candidates = declared.map(|field| field.0.as_str()).chain(templated.map(|(path, _)| path));
            for name in candidates.filter(|name| names.contains(name)) {
                options.extend(describe_column(schema, name).ignored_option.map(|option| (name, option)));
            }
        }
        warnings.extend(options.into_iter().map(|(name, option)| {
            format!(
                "field [{}] is declared with [{option}], which is not applied to its values",
                truncate_name(name)
            )
        }));
        Ok(warnings)
    }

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
        let has_weights = (list_descriptions(self.schemas, "_doc_count")?.iter())
            .any(|field| field.is_present || field.is_unlisted);
        // A metric reads the values that do not fit its field's type, and a key of that kind is detected.
        let mut operands = grouping.aggregates.iter().filter_map(|aggregate| aggregate.input);
        let differs_in_search = |field: &InputField| {
            field.data_type == DataType::Mixed
                || self.holds_in_any_index(field.slot, |field| field.differs_in_search)
        };
        if !has_weights
            && !scan.fields.iter().any(differs_in_search)
            && !operands.any(|slot| self.holds_in_any_index(slot, |field| field.may_have_misfits))
            && let Some(mut plan) =
                BucketPlan::lower_grouping(&scan, grouping, |field| self.is_row_time(field), &mut request)
        {
            if grouping.keys.iter().all(|key| self.has_search_keys(key.0)) {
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
        let Scan { fields, stages } = prune_stages(self.query, &self.query.stages, self.slots.clone());
        let hit_content = rows::select_hit_content(&fields, self.schemas)?;
        let unbounded_position = (limit > MAX_ROW_COUNT).then_some(self.query.positions[self.boundary]);
        let create_search = |request| {
            let input = Input::Rows { fields: fields.clone(), unbounded_position };
            PlannedSearch {
                hit_content: hit_content.clone(),
                ..self.create_search(request, input, stages.clone())
            }
        };
        let mut searches = Vec::new();
        if let Some(search_sort) = self.translate_sort(&sort).filter(|_| limit <= MAX_ROW_COUNT) {
            let filter = (!scan.stages.is_empty()).then(|| scan.clone().into());
            let query =
                intersect_queries([self.base_request.query.clone()].into_iter().chain(filter).collect());
            // A search also ranks the numbers that are out of the range of dates, so it must show that there are none.
            let keys = sort.iter().filter_map(|key| self.query.fields.get(&key.slot));
            let count_misfits = |field: &InputField| Aggregation {
                name: field.slot.to_string(),
                kind: AggregationKind::Filter(select_misfits(field)),
                children: Vec::new(),
            };
            let mut dates = Vec::from_iter(
                keys.filter(|field| field.data_type == DataType::Date && !self.is_row_time(field)),
            );
            dates.sort_unstable_by_key(|field| field.slot);
            dates.dedup();
            let aggregations = Vec::from_iter(dates.iter().copied().map(count_misfits));
            let request = SearchRequest {
                query,
                sort: search_sort,
                size: limit,
                aggregations,
                ..self.base_request.clone()
            };
            searches.push(create_search(request));
            if dates.is_empty() {
                return Ok(searches);
            }
        }
        let output = TableOutput::TopRows { sort, limit: limit.min(MAX_ROW_COUNT + 1) };
        searches.push(create_search(self.create_table_request(scan, output)));
        Ok(searches)
    }

    /// The keys with which a search returns rows in the order of `sort`, and its ties newest first.
    fn translate_sort(&self, sort: &[SortColumn]) -> Option<Vec<SortField>> {
        let translate_key = |key: &SortColumn| {
            let field = self.query.fields.get(&key.slot).filter(|_| self.has_search_keys(key.slot))?;
            let is_row_time = self.is_row_time(field);
            // A search gives all dates the finest precision among them, and clamps a number that overflows its type.
            let has_other_precision = field.data_type.is_date()
                && self.holds_in_any_index(key.slot, |own| {
                    own.data_type.is_some_and(|own| own != field.data_type)
                });
            if has_other_precision && !is_row_time
                || field.name == "_index"
                || self.holds_in_any_index(key.slot, |field| field.has_narrow_floats)
            {
                return None;
            }
            let missing =
                if key.is_null_first && !is_row_time { SortMissing::First } else { SortMissing::Last };
            Some(SortField {
                missing,
                keeps_field_precision: has_other_precision,
                ..SortField::new(SortKey::Field(field.name.clone()), key.order)
            })
        };
        let mut keys = sort.iter().map(translate_key).collect::<Option<Vec<_>>>()?;
        let newest_first = SortField::new(SortKey::Field(TIMESTAMP_FIELD.to_owned()), SortOrder::Descending);
        match keys.first_mut() {
            None => keys.push(newest_first),
            Some(first) if !first.is_timestamp() => first.has_newest_ties_first = true,
            // The ties of a search follow the order of a leading time.
            Some(first) if first.order == SortOrder::Descending => {}
            Some(_) => keys.extend([
                SortField { nanosecond_override: Some(true), ..newest_first },
                SortField::new(SortKey::Doc, SortOrder::Descending),
            ]),
        }
        Some(keys)
    }
}

impl PlannedSearch {
    /// Whether [`Self::compute_table`] may cost far more than reading the response.
    pub fn has_computations(&self) -> bool {
        self.stages.iter().any(|stage| !matches!(stage, Stage::Sort(_) | Stage::Limit(_)))
    }

    /// The result of the query, or `None` if `response` does not determine it and the next search must run.
    /// Adds those of the fetched rows to `misfits`.
    pub fn compute_table(
        &self,
        mut response: SearchResponse,
        misfits: &mut Misfits,
    ) -> Result<Option<Table>> {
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
            (Input::Rows { fields, .. }, _) => {
                let table = rows::read_table(fields, &response, misfits)?;
                let has_misfits = response.result.aggregations.iter().any(
                    |result| matches!(result, AggregationResult::SingleBucket(bucket) if bucket.doc_count > 0),
                );
                (!has_misfits).then_some(table)
            }
        };
        table.map(|table| run_stages(table, &self.stages, &self.slots)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use dunlin_schema::{
        FieldKinds, FieldMapping, FieldType, Mapping, PathRule, RuleEffect, UnlistedPaths, ValueKind,
    };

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
            let columns = QueryPlan::new(&request, &name_schemas(&schemas)).unwrap().columns;
            Vec::from_iter(columns.into_iter().map(|column| column.name))
        };
        assert_eq!(list_columns("FROM logs"), ["@timestamp", "level"]);
        assert_eq!(list_columns("FROM logs | KEEP secret.token"), ["secret.token"]);
    }

    fn name_schemas(schemas: &[IndexSchema]) -> QuerySchemas {
        let index_names = (0..schemas.len()).map(|number| format!("logs-{number}")).collect();
        QuerySchemas { schemas: schemas.to_vec(), index_names }
    }

    fn create_plan(query: &str, schemas: &[IndexSchema]) -> QueryPlan {
        let request = crate::parse_request(format!(r#"{{"query": {query:?}}}"#).as_bytes(), 0).unwrap();
        QueryPlan::new(&request, &name_schemas(schemas)).unwrap()
    }

    fn create_schema(fields: &[(&str, FieldType)], text_paths: &[&str]) -> IndexSchema {
        let fields =
            fields.iter().map(|&(name, field_type)| (name.to_owned(), FieldMapping::new(field_type)));
        let kinds = text_paths.iter().map(|&path| (path, ValueKind::Text.into()));
        let mapping = Mapping { fields: fields.collect(), ..Mapping::default() }.into();
        IndexSchema { mapping, kinds: FieldKinds::from_sorted(kinds, UnlistedPaths::None) }
    }

    #[test]
    fn each_index_gets_its_own_time_range_and_clause() {
        let declared = [(TIMESTAMP_FIELD, FieldType::DateNanos), ("trace", FieldType::Keyword)];
        let schemas = [create_schema(&[], &["trace"]), create_schema(&declared, &[])];
        let query = r#"FROM logs | WHERE @timestamp >= "1970-01-02" AND trace == "0af7651916cd43dd8448eb211c803115"
            | SORT @timestamp DESC | LIMIT 5"#;
        let plan = create_plan(query, &schemas);
        let request = plan.searches[0].request.as_ref().unwrap();
        assert_eq!((request.size, request.sort.len()), (5, 1));
        for schema in &schemas {
            let schema = dunlin_query::BoundSchema { mapping: &schema.mapping, kinds: Some(&schema.kinds) };
            let plan = dunlin_query::SearchPlan::compile(request, schema).unwrap();
            assert_eq!(plan.get_time_range().start, dunlin_core::convert_from_milliseconds(86_400_000));
            assert!(plan.is_identifier_lookup());
        }
    }

    #[test]
    fn fields_are_listed_only_if_the_result_depends_on_them() {
        let schemas = [create_schema(&[], &["host", "level", "tags"])];
        let count_bound_fields = |query: &str| {
            let request = crate::parse_request(format!(r#"{{"query": "{query}"}}"#).as_bytes(), 0).unwrap();
            bind_query(&request, &name_schemas(&schemas)).unwrap().fields.len()
        };
        assert_eq!(count_bound_fields("FROM logs | MV_EXPAND tags | RENAME tags AS tag | STATS BY tag"), 1);
        assert_eq!(count_bound_fields("FROM logs | RENAME tags AS tag | KEEP t*"), 4);
        let columns = create_plan("FROM logs | DROP level | RENAME host AS zone", &schemas).columns;
        assert_eq!(Vec::from_iter(columns.iter().map(|column| &column.name)), ["@timestamp", "zone", "tags"]);
    }
}
