//! `POST /_query`: ES|QL.
//!
//! A query is planned with the schemas that the last search of its indexes returned. Its own search returns them again.
//! Invariant: a result is used only if the schemas of its own snapshot give the same plan, and an error of planning is
//! returned only for schemas that this request has read.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::codec::measure_message;
use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::{
    Error, ErrorKind, HashSet, RequestLimits, Result, StepOptions, UsageCounters, format_error,
};
use dunlin_esql::{EsqlRequest, Format, Misfits, QueryPlan, QuerySchemas};
use dunlin_query::{HitContent, Query, SearchRequest, SearchResponse, TrackTotalHits};
use dunlin_schema::IndexSchema;
use dunlin_searcher::{JobDescription, SearchCall, SearchOptions, SearchTarget};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::search::QUERY_PARSING_WEIGHT;
use crate::transport::{Reply, Request};

const SCHEMA_CACHE_BYTES: u64 = 16 << 20;
/// Planning with a field takes about as long as copying this many bytes, and its declaration has about this size.
const BYTES_PER_FIELD: usize = 128;
/// A query fails if new fields change its plan this many times in a row.
const MAX_PLAN_COUNT: usize = 8;
/// A task shows this much of the request's body.
const MAX_DESCRIPTION_BYTES: usize = 1_024;
/// Besides these, every byte beyond ASCII is percent-encoded in a `Warning` header.
const ESCAPED_WARNING_BYTES: &AsciiSet = &CONTROLS.add(b'"').add(b'\\').add(b'%');

type Schemas = Arc<QuerySchemas>;
/// The tenant and the index expression.
type SchemaKey = (u64, String);

fn estimate_schema_bytes(QuerySchemas { schemas, index_names }: &QuerySchemas) -> usize {
    schemas
        .iter()
        .zip(index_names)
        .map(|(schema, index_name)| {
            index_name.len()
                + BYTES_PER_FIELD * (1 + schema.mapping.fields.len() + schema.kinds.count_paths())
                + schema.kinds.estimate_memory_bytes()
        })
        .sum()
}

#[derive(Clone)]
struct SchemaWeighter;

impl Weighter<SchemaKey, Schemas> for SchemaWeighter {
    fn weight(&self, (_, expression): &SchemaKey, schemas: &Schemas) -> u64 {
        (BYTES_PER_FIELD + expression.len() + estimate_schema_bytes(schemas)) as u64
    }
}

pub(crate) struct SchemaCache(Cache<SchemaKey, Schemas, SchemaWeighter>);

impl Default for SchemaCache {
    fn default() -> Self {
        Self(Cache::with_weighter(32, SCHEMA_CACHE_BYTES, SchemaWeighter))
    }
}

fn list_distinct_schemas(response: &SearchResponse) -> Schemas {
    let mut identities = HashSet::default();
    let (schemas, index_names) = (response.indexes.iter().zip(&response.field_kinds))
        .filter(|(index, kinds)| identities.insert((Arc::as_ptr(&index.mapping).addr(), kinds.get_version())))
        .map(|(index, kinds)| {
            (IndexSchema { mapping: index.mapping.clone(), kinds: kinds.clone() }, index.name.clone())
        })
        .collect();
    Arc::new(QuerySchemas { schemas, index_names })
}

/// Whether another plan may avoid `error`.
fn depends_on_plan(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::InvalidArgument | ErrorKind::Unsupported | ErrorKind::LimitExceeded)
}

struct QueryRun<'a> {
    request: &'a Request<'a>,
    query: Arc<EsqlRequest>,
    format: Format,
    timeout: Option<Duration>,
}

impl QueryRun<'_> {
    /// Runs `job` within the request's deadline and memory budget, and adds its time to the usage of the request's key.
    async fn run_job<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let environment = &self.request.api.environment;
        let remaining_time = self
            .request
            .compute_remaining_time(self.timeout)
            .unwrap_or(Duration::MAX)
            .min(MAX_SEARCH_DURATION);
        let limits = Arc::new(RequestLimits::new(
            environment,
            self.request.get_tenant(),
            environment.get_monotonic_time() + remaining_time,
        ));
        let (environment, key_id) = (environment.clone(), self.request.principal.key_id.clone());
        let start_time = Arc::new(OnceLock::new());
        let describe_job = {
            let (request, start_time) = (self.request, start_time.clone());
            move || {
                let SearchOptions { tenant, opaque_id, .. } = request.create_search_options();
                let body = &request.body[..request.body.len().min(MAX_DESCRIPTION_BYTES)];
                JobDescription {
                    tenant,
                    opaque_id,
                    index_expression: self
                        .query
                        .get_index_expression()
                        .map(|expression| format!("{expression:.255}")),
                    query: String::from_utf8_lossy(body).into_owned(),
                    age: request.start_time.elapsed(),
                    start_time,
                }
            }
        };
        let run_metered_job = move || {
            let start_time = *start_time.get_or_init(|| environment.get_monotonic_time());
            let result = limits.run_step(StepOptions::default(), job);
            let search_cpu_nanos = (environment.get_monotonic_time() - start_time).as_nanos();
            let counters = UsageCounters { search_cpu_nanos, ..UsageCounters::default() };
            environment.record_usage(|usage| usage.add_to_key(key_id.as_deref(), counters));
            result
        };
        // A job checks the deadline only once it has a thread.
        let job = self.request.run_sized_job(byte_count, run_metered_job);
        let job = self.request.api.get_clients()?.search.run_job_task(describe_job, job);
        let result = self.request.api.environment.run_with_timeout(remaining_time, job).await;
        result.unwrap_or_else(|| Err(format_error!(TimedOut, "the request exceeded its timeout")))
    }

    async fn create_plan(&self, schemas: &Schemas) -> Result<Arc<QueryPlan>> {
        let (query, schemas) = (self.query.clone(), schemas.clone());
        let byte_count = if query.has_costly_planning() {
            usize::MAX
        } else {
            self.request.body.len() * QUERY_PARSING_WEIGHT + estimate_schema_bytes(&schemas)
        };
        self.run_job(byte_count, move || QueryPlan::new(&query, &schemas).map(Arc::new)).await
    }

    async fn run_search(
        &self,
        target: &SearchTarget,
        search: SearchRequest,
        hit_content: HitContent,
    ) -> Result<SearchResponse> {
        let request = self.request;
        let options = SearchOptions {
            wait_for_writes: request.read_flag("wait_for_writes")? || request.session.waits_for_writes(),
            timeout: request.compute_remaining_time(self.timeout),
            hit_content,
            returns_all_kinds: true,
            ..request.create_search_options()
        };
        request
            .run_search(SearchCall {
                target: target.clone().with_index_clauses(&search),
                request: search,
                options,
            })
            .await
    }

    async fn read_schemas(&self, target: &SearchTarget) -> Result<Schemas> {
        let search = SearchRequest {
            query: Query::MatchNone,
            size: 0,
            track_total_hits: TrackTotalHits::Disabled,
            ..SearchRequest::default()
        };
        Ok(list_distinct_schemas(&self.run_search(target, search, HitContent::Metadata).await?))
    }

    async fn count_misfits(&self, target: &SearchTarget, plan: &QueryPlan) -> Result<Misfits> {
        let Some(search) = &plan.misfit_search else { return Ok(Misfits::default()) };
        Ok(search.read_misfits(&self.run_search(target, search.request.clone(), HitContent::Metadata).await?))
    }

    /// `None` if `response`, that of the search `index` of `plan`, does not determine the result.
    async fn create_reply(
        &self,
        plan: Arc<QueryPlan>,
        index: usize,
        response: SearchResponse,
        mut misfits: Misfits,
    ) -> Result<Option<Reply>> {
        let byte_count = measure_message(&response.result)?
            + response.rows.iter().map(|row| row.source.len()).sum::<usize>();
        let memory = self.request.reserve_memory(2 * byte_count)?;
        let cost = if plan.searches[index].has_computations() {
            usize::MAX
        } else {
            2 * byte_count + self.request.body.len() * QUERY_PARSING_WEIGHT
        };
        let (format, start_time) = (self.format, self.request.start_time);
        let write_body = move || {
            let Some(table) = plan.searches[index].compute_table(response, &mut misfits)? else {
                return Ok(None);
            };
            let took_milliseconds = start_time.elapsed().as_millis() as u64;
            let body = dunlin_esql::write_table(&plan, &table, format, took_milliseconds)?;
            Ok(Some((body, plan.list_warnings(&table, misfits))))
        };
        let Some((body, warnings)) = self.run_job(cost, write_body).await? else { return Ok(None) };
        let mut reply = match format {
            Format::Json { .. } => Reply::from_json_bytes(body),
            _ => Reply::from_bytes(format.get_content_type(), body),
        };
        for warning in warnings {
            let text = utf8_percent_encode(&warning, ESCAPED_WARNING_BYTES);
            reply = reply.with_header(http::header::WARNING, format!("299 Dunlin \"{text}\""));
        }
        Ok(Some(reply.with_memory(memory)))
    }

    async fn query_indexes(&self, expression: &str) -> Result<Reply> {
        let (request, cache) = (self.request, &self.request.api.schema_cache.0);
        let target = request.create_search_target(expression, request.parameters).await?;
        let key = (request.get_tenant(), expression.to_owned());
        let (mut schemas, mut are_schemas_current) = (cache.get(&key).unwrap_or_default(), false);
        let mut plan = self.create_plan(&schemas).await;
        let (mut index, mut plan_count) = (0, 1);
        while plan_count <= MAX_PLAN_COUNT {
            let search = plan.as_ref().map_err(Error::clone).and_then(|plan| {
                let search = plan
                    .searches
                    .get(index)
                    .and_then(|search| Some((search.request.clone()?, search.hit_content.clone())));
                search.ok_or_else(|| format_error!(Internal, "no search of the plan yields a table"))
            });
            let response = match search {
                Ok((search, hit_content)) => Box::pin(self.run_search(&target, search, hit_content)).await,
                Err(error) => Err(error),
            };
            let current_schemas = match &response {
                Ok(response) => list_distinct_schemas(response),
                Err(error) if !depends_on_plan(error) => return Err(error.clone()),
                Err(_) if are_schemas_current => schemas.clone(),
                Err(_) => Box::pin(self.read_schemas(&target)).await?,
            };
            are_schemas_current = true;
            if current_schemas.schemas.is_empty() {
                return Err(format_error!(InvalidArgument, "Unknown index [{expression}]"));
            }
            if current_schemas != schemas {
                schemas = current_schemas;
                cache.insert(key.clone(), schemas.clone());
                let current_plan = self.create_plan(&schemas).await?;
                if plan.as_ref().ok() != Some(&current_plan) || response.is_err() {
                    (plan, index, plan_count) = (Ok(current_plan), 0, plan_count + 1);
                    continue;
                }
            }
            let plan = plan.clone()?;
            if response.is_ok() || index + 1 == plan.searches.len() {
                let (response, misfits) = (response?, Box::pin(self.count_misfits(&target, &plan)).await?);
                if let Some(reply) = self.create_reply(plan, index, response, misfits).await? {
                    return Ok(reply);
                }
            }
            index += 1;
        }
        Err(format_error!(
            Unavailable,
            "the fields of [{expression}] changed during each of {MAX_PLAN_COUNT} attempts; select columns by name with KEEP"
        ))
    }
}

pub(crate) async fn serve_query(request: &Request<'_>) -> Result<Reply> {
    let (query, _parsed_memory) =
        request.parse_body(|body, _, now| dunlin_esql::parse_request(body, now)).await?;
    let accepted_types = request.head.headers.get(http::header::ACCEPT).and_then(|value| value.to_str().ok());
    let format =
        Format::from_parameters(request.parameters, accepted_types.unwrap_or_default(), query.is_columnar)?;
    request.admit_search()?;
    let run =
        QueryRun { request, query: Arc::new(query), format, timeout: request.read_duration("timeout")? };
    if let Some(expression) = run.query.get_index_expression() {
        return run.query_indexes(expression).await;
    }
    let plan = run.create_plan(&Schemas::default()).await?;
    let reply = run.create_reply(plan, 0, SearchResponse::default(), Misfits::default()).await?;
    reply.ok_or_else(|| format_error!(Internal, "a ROW query yields no table"))
}
