//! `_search`, `_msearch` and `_count`, and the steps that every kind of search shares.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::measure_message;
use dunlin_core::limits::SEARCH_GRACE_PERIOD;
use dunlin_core::{
    ErrorKind, MemoryReservation, Result, SessionToken, ShardId, format_error, measure_allocation,
};
use dunlin_dsl::json::JsonWriter;
use dunlin_dsl::{
    MultiSearchItem, Parameters, ParsedSearch, ResponseMetadata, check_response_size, read_flag,
};
use dunlin_query::AggregationResult;
use dunlin_searcher::{IndexExpression, SearchCall, SearchOptions, SearchResponse, SearchTarget};
use futures::stream::{self, StreamExt};

use super::contexts::SearchContext;
use super::large_pages::SearchPage;
use super::{point_in_time, scroll};
use crate::security::scope::AuthorizedExpression;
use crate::transport::dispatch::compute_refusal_delay;
use crate::transport::request::read_resolve_options;
use crate::transport::response::write_error_response;
use crate::transport::{Reply, Request};

const CONCURRENT_SEARCH_COUNT: usize = 16;
/// The searches of an `_msearch` with a longer line could together exceed their tenant's memory once they are parsed.
const MAX_SHORT_SEARCH_BYTES: usize = 8 << 10;
const CONCURRENT_LONG_SEARCH_COUNT: usize = 3;
/// A parsed search is copied for its call, and again for the call's message or its retry.
const PARSED_COPY_COUNT: usize = 3;
const MAX_UNRESERVED_PARSED_BYTES: isize = 64 << 10;
/// Parsing a query costs about this many times as much per byte as splitting a bulk.
pub(super) const QUERY_PARSING_WEIGHT: usize = 16;
const RESPONSE_HEADER_BYTES: usize = 1 << 10;
const RESPONSE_BYTES_PER_HIT: usize = 256;
const RESPONSE_BYTES_PER_BUCKET: usize = 128;

impl Request<'_> {
    pub async fn create_search_target(
        &self,
        expression: &str,
        parameters: &Parameters,
    ) -> Result<SearchTarget> {
        if parameters.iter().any(|(name, value)| name == "routing" && !value.is_empty()) {
            match self.stale_preference.allows_stale_results(self.principal) {
                true => Box::pin(self.check_stale_routing(expression, self.get_max_catalog_age())).await?,
                false => self.check_routing(expression).await?,
            }
        }
        let AuthorizedExpression { text, options, scope } =
            self.authorize_expression(expression, read_resolve_options(parameters)?)?;
        Ok(SearchTarget::Expression(IndexExpression {
            text,
            options,
            scope,
            tenant: self.get_tenant(),
            parse_alias_filter: dunlin_dsl::parse_query,
            index_clauses: Default::default(),
        }))
    }

    /// An alias may restrict what an API key reads.
    fn get_max_catalog_age(&self) -> Duration {
        if self.principal.key_id.is_some() { self.api.config.stale_key_grace } else { Duration::MAX }
    }

    pub fn create_search_options(&self) -> SearchOptions {
        SearchOptions {
            session: self.session.get_requirement(),
            tenant: self.principal.key_id.clone(),
            opaque_id: self.read_opaque_id(),
            ..SearchOptions::default()
        }
    }

    pub fn create_search_call(
        &self,
        target: SearchTarget,
        search: &ParsedSearch,
        parameters: &Parameters,
    ) -> Result<SearchCall> {
        self.admit_search()?;
        self.create_admitted_search_call(target, search, parameters)
    }

    /// For a request that has passed [`Self::admit_search`].
    pub(super) fn create_admitted_search_call(
        &self,
        target: SearchTarget,
        search: &ParsedSearch,
        parameters: &Parameters,
    ) -> Result<SearchCall> {
        let options = SearchOptions {
            wait_for_writes: read_flag(parameters, "wait_for_writes")? || self.session.waits_for_writes(),
            allow_partial_results: self.allows_partial_results(parameters)?,
            allow_stale_results: self.stale_preference.allows_stale_results(self.principal)
                && !self.session.has_unlisted_searches(),
            max_catalog_age: self.get_max_catalog_age(),
            timeout: search.timeout,
            is_profiled: search.is_profiled,
            hit_content: search.get_hit_content(),
            hit_field_patterns: search.list_hit_field_patterns(),
            ..self.create_search_options()
        };
        Ok(SearchCall {
            target: target.with_index_clauses(&search.request),
            request: search.request.clone(),
            options,
        })
    }

    pub(super) fn allows_partial_results(&self, parameters: &Parameters) -> Result<bool> {
        Ok(read_flag(parameters, "allow_partial_search_results")?
            || self.stale_preference.allows_stale_results(self.principal))
    }

    /// What is left of a `timeout` that began when the request arrived.
    pub(super) fn compute_remaining_time(&self, timeout: Option<Duration>) -> Option<Duration> {
        timeout.map(|timeout| timeout.saturating_sub(self.start_time.elapsed()))
    }

    /// `timeout` began when the request arrived.
    pub(super) async fn run_within_timeout<T>(
        &self,
        timeout: Option<Duration>,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let client = &self.api.get_clients()?.search;
        client.run_before_deadline(client.compute_deadline(self.compute_remaining_time(timeout)), wait).await
    }

    /// Runs the search within the request's session.
    pub async fn run_search(&self, mut call: SearchCall) -> Result<SearchResponse> {
        let (client, start_time) =
            (&self.api.get_clients()?.search, self.api.environment.get_monotonic_time());
        let deadline = client.compute_deadline(call.options.timeout);
        if call.request.aliased_indexes.is_none() && !matches!(call.target, SearchTarget::Expression(_)) {
            let (clauses, scope) = (call.request.list_index_clauses(), self.create_scope());
            let resolution = client.resolve_index_clauses(&clauses, scope.as_deref(), self.get_tenant());
            call.request.aliased_indexes = Some(client.run_before_deadline(deadline, resolution).await?);
        }
        let timeout = call.options.timeout;
        let get_remaining_time = || {
            timeout
                .map(|timeout| timeout.saturating_sub(self.api.environment.get_monotonic_time() - start_time))
        };
        call.options.timeout = get_remaining_time();
        let point_in_time_id = match &call.target {
            SearchTarget::PointInTime { id, .. } => Some(id.clone()),
            _ => None,
        };
        if point_in_time_id.is_some() {
            // The snapshot was checked against the session when it was opened.
            call.options.session = SessionToken::default();
        }
        let spare_call = self.session.is_from_cookie().then(|| Box::new(call.clone()));
        let mut requirement = call.options.session.clone();
        let mut result = dunlin_core::run_in_own_scope(client.search(call)).await;
        if let Some(mut call) = spare_call {
            let is_foreign = match &result {
                Ok(response) => response
                    .failures
                    .iter()
                    .any(|failure| self.session.discard_foreign_cookie(&failure.error)),
                Err(error) => self.session.discard_foreign_cookie(error),
            };
            if is_foreign {
                requirement = self.session.get_requirement();
                call.options.session = requirement.clone();
                call.options.wait_for_writes |= self.session.waits_for_writes();
                call.options.timeout = get_remaining_time();
                result = Box::pin(client.search(*call)).await;
            }
        }
        let response = match point_in_time_id {
            Some(id) => Box::pin(SearchContext::convert_holder_result(self, &id, result)).await?,
            None => result?,
        };
        let mut read = SessionToken::default();
        // The response's token also echoes `requirement`, which a shard with a failure may not have checked.
        // A higher sequence number is from a view, and the connection's is from an earlier read.
        let is_checked = |&&shard: &&ShardId| {
            let sequence = response.session.get_sequence(shard);
            response.failures.iter().all(|failure| failure.shard != shard)
                || sequence > requirement.get_sequence(shard)
                || sequence <= self.session.get_connection_sequence(shard)
        };
        // Thousands of indexes share a shard, and each may have a failure.
        let shards: dunlin_core::HashSet<_> =
            response.indexes.iter().flat_map(|index| &index.shards).collect();
        for &shard in shards.into_iter().filter(is_checked) {
            read.merge_shard(&response.session, shard);
        }
        let mut index_uuids = None;
        for failure in response.failures.iter().filter(|failure| failure.stale_age.is_some()) {
            let index_uuids: &dunlin_core::HashMap<_, _> = index_uuids.get_or_insert_with(|| {
                response.indexes.iter().map(|index| (&index.name, index.uuid)).collect()
            });
            if let (shard, Some(&index)) = (failure.shard, index_uuids.get(&failure.index_name)) {
                read.advance_shard(shard, response.session.get_common_sequence(shard));
                read.advance_index(shard, index, response.session.get_index_sequence(shard, index));
            }
        }
        self.session.record_search(&read);
        Ok(response)
    }

    pub(super) async fn create_search_reply(
        &self,
        search: ParsedSearch,
        response: SearchResponse,
        scroll_id: Option<String>,
        metadata: ResponseMetadata<'static>,
    ) -> Result<Reply> {
        let (body, memory) = self.write_search_body(search, response, scroll_id, metadata).await?;
        Ok(Reply::from_json_bytes(body).with_memory(memory))
    }

    /// Writes the response, on the CPU pool if it is large. Only the flags of `metadata` are used.
    pub(super) async fn write_search_body(
        &self,
        search: impl Into<Arc<ParsedSearch>>,
        response: SearchResponse,
        scroll_id: Option<String>,
        metadata: ResponseMetadata<'static>,
    ) -> Result<(Vec<u8>, MemoryReservation)> {
        let search = search.into();
        let hit_bytes: usize =
            response.rows.iter().map(|row| row.source.len() + RESPONSE_BYTES_PER_HIT).sum();
        let bucket_count = count_buckets(&response.result.aggregations);
        let byte_count =
            hit_bytes + (bucket_count * RESPONSE_BYTES_PER_BUCKET).max(measure_message(&response.result)?);
        // Any part of the request may be repeated in each bucket or hit.
        let cost = byte_count
            + search.estimate_hit_cost(&response, hit_bytes)
            + (bucket_count + response.rows.len()) * self.body.len() / 8;
        // The rows and buckets, and their copy in the body.
        let memory = self.reserve_memory(2 * byte_count + RESPONSE_HEADER_BYTES)?;
        let took_milliseconds = self.get_elapsed_milliseconds();
        let write = move |memory: &MemoryReservation| {
            let point_in_time_id = search.point_in_time.as_ref().map(|reference| reference.id.as_str());
            let metadata = ResponseMetadata {
                took_milliseconds,
                scroll_id: scroll_id.as_deref(),
                point_in_time_id,
                memory: Some(memory),
                ..metadata
            };
            // See `ResponseStream::send_part`.
            let mut body = Vec::from_iter(metadata.omits_start.then_some(b'}'));
            dunlin_dsl::write_search_response(&mut body, &search, &response, metadata)?;
            Ok(body)
        };
        self.run_sized_job(cost, move || memory.run_step(write)).await
    }

    /// [`Self::parse_query_text`] for the body.
    pub(super) async fn parse_body<T: Send + 'static>(
        &self,
        parse: impl FnOnce(&[u8], &Parameters, i64) -> Result<T> + Send + 'static,
    ) -> Result<(T, MemoryReservation)> {
        let (body, parameters, now) = (self.body.clone(), self.parameters.to_vec(), self.get_wall_time());
        self.parse_query_text(body.len(), move || parse(&body, &parameters, now)).await
    }

    /// Runs `parse` on `byte_count` bytes, on the CPU pool if they are many. The reservation covers its output.
    pub(crate) async fn parse_query_text<T: Send + 'static>(
        &self,
        byte_count: usize,
        parse: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<(T, MemoryReservation)> {
        let memory = self.reserve_memory(0)?;
        self.run_sized_job(byte_count * QUERY_PARSING_WEIGHT, move || {
            let (result, parsed_bytes) = measure_allocation(|| memory.run_step(|_| parse()));
            let (output, memory) = result?;
            if parsed_bytes > MAX_UNRESERVED_PARSED_BYTES {
                memory.grow_by(PARSED_COPY_COUNT * parsed_bytes as usize)?;
            }
            Ok((output, memory))
        })
        .await
    }

    /// `expression` is `None` if the client named no index.
    pub(super) async fn select_target(
        &self,
        expression: Option<&str>,
        parameters: &Parameters,
        search: &ParsedSearch,
    ) -> Result<SearchTarget> {
        match (&search.point_in_time, expression) {
            (None, expression) => {
                let client = &self.api.get_clients()?.search;
                let target = self.create_search_target(expression.unwrap_or("_all"), parameters);
                client.run_before_deadline(client.compute_deadline(search.timeout), target).await
            }
            (Some(reference), None) => {
                let allows_partial_results = self.allows_partial_results(parameters)?;
                Box::pin(point_in_time::decode_target(
                    self,
                    reference,
                    search.timeout,
                    allows_partial_results,
                ))
                .await
            }
            (Some(_), Some(_)) => {
                Err(format_error!(InvalidArgument, "[indices] cannot be used with point in time"))
            }
        }
    }

    async fn search_indexes(
        &self,
        expression: Option<&str>,
        parameters: &Parameters,
        search: &ParsedSearch,
    ) -> Result<SearchResponse> {
        let target = self.select_target(expression, parameters, search).await?;
        let call = self.create_search_call(target, search, parameters)?;
        self.run_search(call).await
    }
}

fn count_buckets(results: &[AggregationResult]) -> usize {
    let count_in_result = |result: &AggregationResult| match result {
        AggregationResult::Buckets { buckets, .. } => {
            buckets.iter().map(|bucket| 1 + count_buckets(&bucket.children)).sum()
        }
        AggregationResult::SingleBucket(bucket) => 1 + count_buckets(&bucket.children),
        _ => 1,
    };
    results.iter().map(count_in_result).sum()
}

pub(crate) async fn serve_search(request: &Request<'_>) -> Result<Reply> {
    if let Some(keep_alive) = request.read_duration("scroll")? {
        return Box::pin(scroll::start_scroll(request, keep_alive)).await;
    }
    let (search, _parsed_memory) = request.parse_body(dunlin_dsl::parse_search).await?;
    let target = request.select_target(request.index, request.parameters, &search).await?;
    let page = SearchPage::run_search(request, target, &search, request.parameters).await?;
    page.send_response(request, search, None).await
}

pub(crate) async fn serve_count(request: &Request<'_>) -> Result<Reply> {
    let (mut search, _parsed_memory) = request.parse_body(dunlin_dsl::parse_count).await?;
    search.timeout = request.compute_remaining_time(search.timeout);
    let mut body = Vec::new();
    dunlin_dsl::write_count_response(
        &mut body,
        &request.search_indexes(request.index, request.parameters, &search).await?,
    );
    Ok(Reply::from_json_bytes(body))
}

pub(crate) async fn serve_multi_search(request: &Request<'_>) -> Result<Reply> {
    let (items, _parsed_memory) =
        request.parse_body(|body, parameters, _| dunlin_dsl::parse_multi_search(body, parameters)).await?;
    let concurrency = match items.iter().all(|item| item.line_range.len() <= MAX_SHORT_SEARCH_BYTES) {
        true => CONCURRENT_SEARCH_COUNT,
        false => CONCURRENT_LONG_SEARCH_COUNT,
    };
    let now = request.get_wall_time();
    // This function awaits nothing but the stream: a search that is not polled keeps the core that it was granted.
    let run_item = |MultiSearchItem { index, parameters, line_range }| async move {
        let expression = index.as_deref().or(request.index);
        // Bounds the work between two polls of the sockets, since a cached or refused search never waits.
        tokio::task::yield_now().await;
        let (line, line_parameters) = (request.body.slice(line_range.clone()), parameters.clone());
        let parse = move || dunlin_dsl::parse_search(&line, &line_parameters, now);
        let (mut search, _parsed_memory) = request.parse_query_text(line_range.len(), parse).await?;
        // Each search that starts may wait for the grace period.
        if search
            .timeout
            .is_some_and(|timeout| request.start_time.elapsed().saturating_sub(timeout) > SEARCH_GRACE_PERIOD)
        {
            return Err(format_error!(
                Unavailable,
                "the search exceeded its timeout behind the request's earlier ones"
            ));
        }
        search.timeout = request.compute_remaining_time(search.timeout);
        let response = match request.search_indexes(expression, &parameters, &search).await {
            Err(error) if error.kind == ErrorKind::Overloaded => {
                tokio::time::sleep(compute_refusal_delay(&error, 0)).await;
                return Err(error);
            }
            result => result?,
        };
        let metadata = ResponseMetadata { has_status: true, ..ResponseMetadata::default() };
        request.create_search_reply(search, response, None, metadata).await
    };
    let mut results =
        stream::iter(items).map(|item| request.run_as_request(run_item(item))).buffered(concurrency);
    let (mut body, memory) = (br#"{"responses":["#.to_vec(), request.reserve_memory(0)?);
    while let Some(result) = results.next().await {
        JsonWriter { output: &mut body }.write_separator();
        match result {
            Ok(reply) => {
                memory.grow_to(body.len() + reply.body.len())?;
                body.extend_from_slice(&reply.body)
            }
            Err(error) => write_error_response(&mut JsonWriter { output: &mut body }, &error),
        }
        check_response_size(&body, Some(&memory))?;
    }
    let took_milliseconds = request.get_elapsed_milliseconds();
    JsonWriter { output: &mut body }
        .write_raw(r#"],"took":"#)
        .write_integer(took_milliseconds)
        .write_raw("}");
    Ok(Reply::from_json_bytes(body).with_memory(memory))
}
