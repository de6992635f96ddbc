//! Pages of hits whose sources exceed the tenant's buffer limit. See `journal/streamed-responses.md`.
//!
//! Such a search is repeated without sources on a point in time. The sources are then fetched from it in batches, each
//! when the client has read the previous one.
//!
//! Invariant: all of a response comes from one snapshot. Nothing of the first attempt is used.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_dsl::{Parameters, ParsedSearch, ResponseMetadata};
use dunlin_query::{Hit, SearchRequest, TrackTotalHits, Value};
use dunlin_searcher::{
    HitContent, HitRow, MAX_KEEP_ALIVE, PointInTime, SearchCall, SearchClient, SearchOptions, SearchResponse,
    SearchTarget,
};

use crate::transport::streaming::ResponseStream;
use crate::transport::{Reply, Request};

/// A point in time outlives a client's longest pause by this much.
const KEEP_ALIVE_MARGIN: Duration = Duration::from_secs(60);

pub(super) struct SearchPage {
    pub response: SearchResponse,
    /// Set if the rows of `response` lack their sources.
    fetcher: Option<Box<SourceFetcher>>,
}

/// Fetches the rows of hits from the point in time in which they were found.
struct SourceFetcher {
    client: SearchClient,
    point_in_time_id: String,
    /// Set if the point in time was opened for this response, and so is closed with it.
    admission_token: Option<Arc<()>>,
}

impl Drop for SourceFetcher {
    fn drop(&mut self) {
        if self.admission_token.is_some() {
            let (client, id) = (self.client.clone(), std::mem::take(&mut self.point_in_time_id));
            tokio::spawn(async move { client.close_point_in_time(&id).await });
        }
    }
}

fn compute_keep_alive(request: &Request) -> Duration {
    (request.api.config.idle_timeout + KEEP_ALIVE_MARGIN).min(MAX_KEEP_ALIVE)
}

fn estimate_hit_bytes(hit: &Hit) -> usize {
    let get_size =
        |value: &Value| size_of::<Value>() + if let Value::String(text) = value { text.len() } else { 0 };
    size_of::<Hit>() + hit.sort_values.iter().map(get_size).sum::<usize>()
}

impl SearchPage {
    pub async fn run_search(
        request: &Request<'_>,
        target: SearchTarget,
        search: &ParsedSearch,
        parameters: &Parameters,
    ) -> Result<Self> {
        let mut call = request.create_search_call(target.clone(), search, parameters)?;
        call.options.max_source_bytes = (search.request.size > 1).then(|| request.compute_buffer_limit());
        call.options.timeout = request.compute_remaining_time(search.timeout);
        match request.run_search(call).await {
            Err(error) if error.kind == ErrorKind::BodyTooLarge => {
                let call = request.create_search_call(target, search, parameters)?;
                Box::pin(Self::search_without_sources(request, call)).await
            }
            result => Ok(Self { response: result?, fetcher: None }),
        }
    }

    async fn search_without_sources(request: &Request<'_>, mut call: SearchCall) -> Result<Self> {
        let client = request.api.get_clients()?.search.clone();
        let fetcher = match &call.target {
            SearchTarget::PointInTime { id, .. } => {
                SourceFetcher { client, point_in_time_id: id.clone(), admission_token: None }
            }
            _ => {
                let admission_token = Some(request.principal.admit_streamed_search()?);
                let options = SearchOptions { is_request_scoped: true, ..call.options.clone() };
                let keep_alive = compute_keep_alive(request);
                let opening = client.open_point_in_time(call.target, options, keep_alive);
                let PointInTime { id, aliased_indexes, .. } =
                    request.run_within_timeout(call.options.timeout, opening).await?;
                call.request.aliased_indexes = Some(aliased_indexes);
                call.target = SearchTarget::PointInTime { id: id.clone(), keep_alive: None };
                SourceFetcher { client, point_in_time_id: id, admission_token }
            }
        };
        call.options.hit_content = HitContent::Metadata;
        call.options.timeout = request.compute_remaining_time(call.options.timeout);
        let response = SearchResponse { rows: Vec::new(), ..request.run_search(call).await? };
        Ok(Self { response, fetcher: Some(Box::new(fetcher)) })
    }

    pub async fn send_response(
        self,
        request: &Request<'_>,
        search: ParsedSearch,
        scroll_id: Option<String>,
    ) -> Result<Reply> {
        if let Some(fetcher) = self.fetcher {
            return Box::pin(fetcher.stream_hits(request, Arc::new(search), self.response, scroll_id)).await;
        }
        // A partial result is written after its deadline, and a scroll has already moved past its page.
        let is_exempt = scroll_id.is_some() || request.allows_partial_results(request.parameters)?;
        let timeout = request.compute_remaining_time(search.timeout).filter(|_| !is_exempt);
        let reply =
            request.create_search_reply(search, self.response, scroll_id, ResponseMetadata::default());
        let Some(timeout) = timeout else { return reply.await };
        let reply = tokio::time::timeout(timeout, reply).await;
        reply.map_err(|_| format_error!(Unavailable, "the search is incomplete: it exceeded its timeout"))?
    }
}

impl SourceFetcher {
    async fn fetch_rows(
        &self,
        request: &Request<'_>,
        search: &ParsedSearch,
        known_hits: Vec<Hit>,
        max_source_bytes: Option<usize>,
    ) -> Result<Vec<HitRow>> {
        if known_hits.is_empty() {
            return Ok(Vec::new());
        }
        let (id, keep_alive) = (self.point_in_time_id.clone(), Some(compute_keep_alive(request)));
        let hit_content = search.get_hit_content();
        let call = SearchCall {
            target: SearchTarget::PointInTime { id, keep_alive },
            request: SearchRequest {
                size: 0,
                track_total_hits: TrackTotalHits::Disabled,
                ..SearchRequest::default()
            },
            options: SearchOptions {
                hit_content,
                known_hits,
                max_source_bytes,
                ..request.create_search_options()
            },
        };
        Ok(request.run_search(call).await?.rows)
    }

    async fn stream_hits(
        &self,
        request: &Request<'_>,
        search: Arc<ParsedSearch>,
        mut response: SearchResponse,
        scroll_id: Option<String>,
    ) -> Result<Reply> {
        let hits = std::mem::take(&mut response.result.hits);
        let _hit_memory = request.reserve_memory(hits.iter().map(estimate_hit_bytes).sum())?;
        // The aggregations are written first, so that their errors still have a status.
        let aggregations = std::mem::take(&mut response.result.aggregations);
        let mut last_response = response.clone();
        last_response.result.aggregations = aggregations;
        let top_hits = last_response.result.collect_hits().into_iter().cloned().collect();
        last_response.rows = self.fetch_rows(request, &search, top_hits, None).await?;
        let metadata = ResponseMetadata { omits_start: !hits.is_empty(), ..ResponseMetadata::default() };
        let (last_body, last_memory) =
            request.write_search_body(search.clone(), last_response, scroll_id.clone(), metadata).await?;

        let (mut stream, mut start_index, mut batch_size) = (ResponseStream::new(request), 0, 1);
        while let Some(batch) = hits[start_index..].chunks(batch_size).next() {
            let max_bytes = stream.compute_part_limit();
            let write_batch = async {
                let mut response = response.clone();
                response.result.hits = batch.to_vec();
                let max_source_bytes = (batch.len() > 1).then_some(2 * max_bytes);
                response.rows = self.fetch_rows(request, &search, batch.to_vec(), max_source_bytes).await?;
                let source_bytes: usize = response.rows.iter().map(|row| row.source.len()).sum();
                let metadata = ResponseMetadata { omits_start: start_index > 0, omits_end: true, ..metadata };
                let part =
                    request.write_search_body(search.clone(), response, scroll_id.clone(), metadata).await?;
                Result::<_>::Ok((part, source_bytes))
            };
            match write_batch.await {
                Ok(((body, memory), source_bytes)) => {
                    start_index += batch.len();
                    batch_size = (batch.len() * max_bytes / body.len().max(source_bytes)).max(1);
                    stream.send_part(body, memory).await?;
                }
                Err(error) if error.kind == ErrorKind::BodyTooLarge && batch.len() > 1 => {
                    batch_size = batch.len().div_ceil(4)
                }
                Err(error) => stream.wait_for_retry(error).await?,
            }
        }
        stream.finish_response(last_body, last_memory).await
    }
}
