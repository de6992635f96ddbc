//! Detects that an index or a hit of a stored result has been deleted. See `journal/bugs/async-result-keeps-deleted-line.md`.
//!
//! Invariants: only a complete search whose views are at least as new as the result's shows a deletion. One check of a
//! result runs at a time, and serves every get that arrived before it started.

use std::time::Duration;

use dunlin_catalog::ResolveOptions;
use dunlin_core::{
    Environment, HashSet, IndexUuid, MonotonicTime, Result, SequenceNumber, SessionToken, Timestamp,
    convert_to_milliseconds,
};
use dunlin_query::{BoolQuery, Query, SearchRequest, TrackTotalHits};
use dunlin_searcher::{
    HitContent, IndexExpression, SearchCall, SearchClient, SearchOptions, SearchResponse, SearchTarget,
};
use futures::stream::{self, StreamExt};
use serde_json::json;

use crate::transport::Request;

/// After it a get returns the result unchecked, so that a stored result stays readable in an outage.
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const PAGE_SIZE: usize = dunlin_core::limits::MAX_RESULT_WINDOW;
/// Leaves room in a page for other rows with the same ids.
const MAX_BATCH_HIT_COUNT: usize = PAGE_SIZE / 2;
const MAX_BATCH_INDEX_COUNT: usize = 1_000;
const CONCURRENT_BATCH_COUNT: usize = 8;

#[derive(Clone)]
struct StoredHit {
    id: String,
    sequence: SequenceNumber,
    timestamp: Timestamp,
}

/// What one search checks. With `hits` it has one index.
struct Batch {
    indexes: Vec<(String, IndexUuid)>,
    hits: Vec<StoredHit>,
}

pub(super) struct DeletionCheck {
    client: SearchClient,
    tenant: u64,
    key_id: Option<String>,
    session: SessionToken,
    batches: Vec<Batch>,
    /// The start time of the last check that ended, and whether it found a deletion.
    last_outcome: tokio::sync::Mutex<Option<(MonotonicTime, bool)>>,
}

/// Matches the ids of `hits`, and with `is_time_limited` only in the range of their timestamps.
fn create_hit_query(hits: &[&StoredHit], is_time_limited: bool) -> Result<Query> {
    let times = hits.iter().map(|hit| convert_to_milliseconds(hit.timestamp));
    let Some((start, end)) = times.clone().min().zip(times.max()) else { return Ok(Query::MatchNone) };
    let mut filter = vec![Query::Ids(hits.iter().map(|hit| hit.id.clone()).collect())];
    if is_time_limited {
        let range =
            json!({"range": {"@timestamp": {"gte": start, "lte": end + 1, "format": "epoch_millis"}}});
        filter.push(dunlin_dsl::parse_query(range.to_string().as_bytes(), 0)?);
    }
    Ok(Query::Bool(BoolQuery { filter, ..BoolQuery::default() }))
}

impl DeletionCheck {
    /// Without `checks_hits`, only the deletion of an index counts.
    pub fn new(request: &Request, response: &SearchResponse, checks_hits: bool) -> Result<Self> {
        let mut hits_by_index = vec![Vec::new(); response.indexes.len()];
        for row in response.rows.iter().filter(|_| checks_hits) {
            let (position, metadata) = (row.index as usize, &row.metadata);
            if let Some(index) = response.indexes.get(position) {
                hits_by_index[position].push(StoredHit {
                    id: metadata.id.encode(index.uuid),
                    sequence: metadata.sequence,
                    timestamp: metadata.timestamp,
                });
            }
        }
        let (mut batches, mut other_indexes) = (Vec::new(), Vec::new());
        for (index, hits) in response.indexes.iter().zip(hits_by_index) {
            let index = (index.name.clone(), index.uuid);
            let create_batch = |hits: &[_]| Batch { indexes: vec![index.clone()], hits: hits.to_vec() };
            batches.extend(hits.chunks(MAX_BATCH_HIT_COUNT).map(create_batch));
            other_indexes.extend(hits.is_empty().then_some(index));
        }
        let create_batch = |indexes: &[_]| Batch { indexes: indexes.to_vec(), hits: Vec::new() };
        batches.extend(other_indexes.chunks(MAX_BATCH_INDEX_COUNT).map(create_batch));
        Ok(Self {
            client: request.api.get_clients()?.search.clone(),
            tenant: request.get_tenant(),
            key_id: request.principal.key_id.clone(),
            session: response.session.clone(),
            batches,
            last_outcome: Default::default(),
        })
    }

    pub fn count_bytes(&self) -> usize {
        let count_batch_bytes = |Batch { indexes, hits }: &Batch| {
            size_of::<Batch>()
                + indexes.iter().map(|index| size_of_val(index) + index.0.len()).sum::<usize>()
                + hits.iter().map(|hit| size_of_val(hit) + hit.id.len()).sum::<usize>()
        };
        self.batches.iter().map(count_batch_bytes).sum()
    }

    /// False also if the searches fail or exceed `CHECK_TIMEOUT`.
    pub async fn detect_deletion(&self, environment: &Environment) -> bool {
        let arrival_time = environment.get_monotonic_time();
        let run_check = async {
            let mut last_outcome = self.last_outcome.lock().await;
            if let Some((start_time, has_deletion)) = *last_outcome
                && (has_deletion || start_time > arrival_time)
            {
                return has_deletion;
            }
            let start_time = environment.get_monotonic_time();
            let has_deletion = stream::iter(0..self.batches.len())
                .map(|position| self.check_batch(&self.batches[position]))
                .buffer_unordered(CONCURRENT_BATCH_COUNT)
                .any(std::future::ready)
                .await;
            *last_outcome = Some((start_time, has_deletion));
            has_deletion
        };
        environment.run_with_timeout(CHECK_TIMEOUT, run_check).await.unwrap_or(false)
    }

    /// Returns whether an index of `batch` was deleted, or one of its hits was deleted or replaced.
    async fn check_batch(&self, batch: &Batch) -> bool {
        let mut missing_hits = Vec::from_iter(&batch.hits);
        // A range saves reading the other segments, but under some mappings it does not apply to a row's timestamp.
        for is_time_limited in [true, false] {
            let response = match self.search_hits(batch, &missing_hits, is_time_limited).await {
                Ok(response) => response,
                Err(error) if error.kind.is_transient() => return false,
                Err(_) => continue,
            };
            let is_complete = response.failures.is_empty() && !response.timed_out;
            let uuids = HashSet::from_iter(response.indexes.iter().map(|index| index.uuid));
            if batch.indexes.iter().any(|(_, uuid)| !uuids.contains(uuid)) {
                return is_complete;
            }
            let found_hits = HashSet::from_iter(response.rows.iter().filter_map(|row| {
                let index = response.indexes.get(row.index as usize)?;
                Some((row.metadata.sequence, row.metadata.id.encode(index.uuid)))
            }));
            missing_hits.retain(|hit| !found_hits.contains(&(hit.sequence, hit.id.clone())));
            if missing_hits.is_empty() || !is_complete {
                return false;
            }
            if !is_time_limited {
                return response.rows.len() < PAGE_SIZE;
            }
        }
        false
    }

    async fn search_hits(
        &self,
        batch: &Batch,
        hits: &[&StoredHit],
        is_time_limited: bool,
    ) -> Result<SearchResponse> {
        let target = SearchTarget::Expression(IndexExpression {
            text: Vec::from_iter(batch.indexes.iter().map(|(name, _)| name.as_str())).join(","),
            options: ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() },
            scope: None,
            tenant: self.tenant,
            parse_alias_filter: dunlin_dsl::parse_query,
            index_clauses: Default::default(),
        });
        let request = SearchRequest {
            query: create_hit_query(hits, is_time_limited)?,
            size: if hits.is_empty() { 0 } else { PAGE_SIZE as u32 },
            track_total_hits: TrackTotalHits::Disabled,
            ..SearchRequest::default()
        };
        // A stale or partial result shows no deletion, but ends the check sooner than an error.
        let options = SearchOptions {
            session: self.session.clone(),
            tenant: self.key_id.clone(),
            hit_content: HitContent::Metadata,
            allow_partial_results: true,
            allow_stale_results: true,
            max_catalog_age: Duration::MAX,
            ..SearchOptions::default()
        };
        dunlin_core::run_in_own_scope(self.client.search(SearchCall { target, request, options })).await
    }
}
