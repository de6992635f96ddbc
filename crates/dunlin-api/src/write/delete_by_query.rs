//! `_delete_by_query`: pages through a point in time and deletes each hit by id.
//!
//! Invariants: each delete is conditional on the version that matched, so a document that was replaced meanwhile
//! is a conflict and stays. A parameter that would narrow the deletion is applied or refused, never ignored. A 429 means
//! that nothing was deleted.

use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::AutoCreate;
use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_core::{Error, ErrorKind, MemoryReservation, Result, format_error};
use dunlin_dsl::json::{Json, JsonWriter, Node};
use dunlin_protocol::{WriteCondition, WriteEffect};
use dunlin_query::{SearchRequest, SortField, SortKey, SortOrder, TrackTotalHits};
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{HitContent, HitRow, SearchCall, SearchOptions, SearchResponse, SearchTarget};
use futures::future::join_all;
use http::StatusCode;
use serde_json::{Value, json};

use crate::read::contexts::{ContextKind, SearchContext};
use crate::transport::response::{create_validation_error, get_error_status};
use crate::transport::{Reply, Request};

/// Between two successful searches, the deletes of one page and the search for the next can each be refused.
const KEEP_ALIVE: Duration = Duration::from_secs(2 * REFUSAL_TIMEOUT.as_secs() + 40);
/// A refused batch is repeated until the tombstones of earlier ones have expired.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(80);
const MAX_REPORTED_FAILURE_COUNT: usize = 100;
/// These modify `q`, and do not apply to a query in the body.
const QUERY_STRING_PARAMETERS: [&str; 5] =
    ["df", "default_operator", "analyze_wildcard", "lenient", "analyzer"];

#[derive(Default)]
struct Progress {
    total: u64,
    deleted_count: u64,
    batch_count: u64,
    retry_count: u64,
    search_retry_count: u64,
    conflict_count: u64,
    failures: Vec<Value>,
}

struct Options {
    search: SearchRequest,
    max_document_count: u64,
    proceeds_on_conflict: bool,
}

fn check_parameters(request: &Request) -> Result<()> {
    if request.find_parameter("wait_for_completion") == Some("false") {
        return Err(format_error!(
            Unsupported,
            "[wait_for_completion=false] is not supported, since there are no tasks"
        ));
    }
    if request.find_parameter("preference").is_some_and(|preference| preference.starts_with("_shards:")) {
        return Err(format_error!(Unsupported, "[preference=_shards:...] is not supported in a deletion"));
    }
    for (name, value) in request.parameters {
        if request.find_parameter(name) != Some(value) {
            return Err(create_validation_error(format_args!(
                "the parameter [{name}] has two different values"
            )));
        }
        if QUERY_STRING_PARAMETERS.contains(&name.as_str()) && request.find_parameter("q").is_none() {
            return Err(create_validation_error(format_args!("the parameter [{name}] requires [q]")));
        }
    }
    Ok(())
}

/// The value of the option `name`, which the URL, the body or both may give.
fn merge_option<T: PartialEq>(name: &str, url_value: Option<T>, body_value: Option<T>) -> Result<Option<T>> {
    if url_value.is_some() && body_value.is_some() && url_value != body_value {
        return Err(create_validation_error(format_args!(
            "[{name}] has different values in the URL and the body"
        )));
    }
    Ok(url_value.or(body_value))
}

async fn read_options(request: &Request<'_>) -> Result<(Options, MemoryReservation)> {
    check_parameters(request)?;
    let mut search_body = b"{".to_vec();
    let (body_max_count, body_conflicts) = request.read_body_with(|body| {
        match (body.take_node("query"), request.find_parameter("q")) {
            (Some(query), None) => {
                JsonWriter { output: &mut search_body }.write_key("query").write_tree(query.value);
            }
            (None, Some(_)) => {}
            (None, None) => return Err(create_validation_error("query is missing")),
            (Some(_), Some(_)) => {
                return Err(create_validation_error(
                    "the parameter [q] cannot be combined with [query] in the body",
                ));
            }
        }
        Ok((body.take_integer("max_docs")?, body.take_value("conflicts", Node::read_string)?))
    })?;
    search_body.push(b'}');
    let read_count = |text| Node::from_root(&Json::from_text(text)).read_integer();
    let url_max_count = request.find_parameter("max_docs").map(read_count).transpose()?;
    let conflicts =
        merge_option("conflicts", request.find_parameter("conflicts"), body_conflicts.as_deref())?;
    let (byte_count, parameters, now) =
        (search_body.len(), request.parameters.to_vec(), request.get_wall_time());
    let parse = move || dunlin_dsl::parse_deletion(&search_body, &parameters, now);
    let (mut search, parsed_memory) = request.parse_query_text(byte_count, parse).await?;
    search.request.sort = vec![SortField::new(SortKey::Doc, SortOrder::Ascending)];
    let options = Options {
        search: SearchRequest { is_deletion: true, ..search.request },
        max_document_count: merge_option("max_docs", url_max_count, body_max_count)?.unwrap_or(u64::MAX),
        proceeds_on_conflict: Node::from_root(&Json::from_text(conflicts.unwrap_or("abort")))
            .read_choice(&[("abort", false), ("proceed", true)])?,
    };
    Ok((options, parsed_memory))
}

pub(crate) async fn serve_delete_by_query(request: &Request<'_>) -> Result<Reply> {
    let ((mut options, _parsed_memory), mut progress) = (read_options(request).await?, Progress::default());
    let (context, guard) =
        SearchContext::open_guarded(request, ContextKind::Internal, KEEP_ALIVE, &mut options.search).await?;
    let result = delete_matches(request, &context.point_in_time_id, options, &mut progress).await;
    guard.close_context().await;
    if let Err(mut error) = result {
        if progress.deleted_count > 0 && is_refusal(&error) {
            error.kind = ErrorKind::OutcomeUnknown;
        }
        return Err(
            error.add_context(format_args!("stopped after deleting {} documents", progress.deleted_count))
        );
    }
    let status = if progress.failures.is_empty() { StatusCode::OK } else { StatusCode::CONFLICT };
    let response = json!({
        "took": request.get_elapsed_milliseconds(),
        "timed_out": false,
        "total": progress.total,
        "deleted": progress.deleted_count,
        "batches": progress.batch_count,
        "version_conflicts": progress.conflict_count,
        "noops": 0,
        "retries": {"bulk": progress.retry_count, "search": progress.search_retry_count},
        "throttled_millis": 0,
        "requests_per_second": -1.0,
        "throttled_until_millis": 0,
        "failures": progress.failures,
    });
    Ok(Reply::from_json(response).with_status(status))
}

async fn delete_matches(
    request: &Request<'_>,
    id: &str,
    options: Options,
    progress: &mut Progress,
) -> Result<()> {
    let Options { mut search, max_document_count, proceeds_on_conflict } = options;
    let target = SearchTarget::PointInTime { id: id.to_owned(), keep_alive: Some(KEEP_ALIVE) };
    while progress.failures.is_empty() && progress.deleted_count < max_document_count {
        search.size = (max_document_count - progress.deleted_count).min(MAX_RESULT_WINDOW as u64) as u32;
        // Opening the context has counted the request against the key's `searches_per_second`.
        let options = SearchOptions { hit_content: HitContent::Metadata, ..request.create_search_options() };
        let call = SearchCall { target: target.clone(), request: search.clone(), options };
        let (response, retry_count) =
            retry_while_overloaded(request, || request.run_search(call.clone())).await;
        progress.search_retry_count += retry_count;
        let mut response = response?;
        progress.total =
            response.result.total.map_or(progress.total, |total| total.value.min(max_document_count));
        let Some(last_hit) = response.result.hits.last() else { break };
        (search.scroll_after, search.track_total_hits) = (Some(last_hit.clone()), TrackTotalHits::Disabled);

        // A write to several shards of which one refuses has an unknown outcome, and could not be repeated.
        response.rows.sort_by_key(|row| row.segment.shard);
        let shards = response.rows.chunk_by(|left, right| left.segment.shard == right.segment.shard);
        let writes: Vec<_> =
            shards.map(|rows| create_deletions(&response, rows, request)).collect::<Result<_>>()?;
        progress.batch_count += 1;
        let router = &request.api.get_clients()?.router;
        let send_write = async |write: BulkWrite| {
            let write = Arc::new(write);
            let (outcome, retry_count) =
                retry_while_overloaded(request, || router.write_documents(write.clone())).await;
            (write, outcome, retry_count)
        };
        // Every write is awaited and counted, also if another one fails.
        let mut errors = Vec::new();
        for (write, outcome, retry_count) in join_all(writes.into_iter().map(send_write)).await {
            progress.retry_count += retry_count;
            match outcome {
                Ok(outcome) => {
                    request.session.record_write(&outcome.session);
                    errors.extend(progress.record_outcome(&write, outcome, proceeds_on_conflict));
                }
                Err(error) => errors.push(error),
            }
        }
        // A failure other than a refusal may have deleted documents, so it takes precedence.
        if let Some(error) = errors.into_iter().min_by_key(is_refusal) {
            return Err(error);
        }
    }
    Ok(())
}

impl Progress {
    /// Returns the first item error that is no version conflict.
    fn record_outcome(
        &mut self,
        write: &BulkWrite,
        outcome: BulkOutcome,
        proceeds_on_conflict: bool,
    ) -> Option<Error> {
        let mut first_error = None;
        for (item, result) in write.items.iter().zip(outcome.items) {
            match result {
                Ok(document) => {
                    self.deleted_count += u64::from(document.receipt.effect == WriteEffect::Deleted)
                }
                Err(error) if error.kind != ErrorKind::VersionConflict => {
                    first_error = first_error.or(Some(error))
                }
                Err(error) => {
                    self.conflict_count += 1;
                    if !proceeds_on_conflict && self.failures.len() < MAX_REPORTED_FAILURE_COUNT {
                        let cause =
                            json!({"type": dunlin_dsl::get_error_type(error.kind), "reason": error.message});
                        let index = &write.targets[item.target].name;
                        self.failures
                            .push(json!({"index": index, "id": item.id, "cause": cause, "status": 409}));
                    }
                }
            }
        }
        first_error
    }
}

fn is_refusal(error: &Error) -> bool {
    get_error_status(error) == StatusCode::TOO_MANY_REQUESTS
}

/// Repeats `attempt` for up to `REFUSAL_TIMEOUT`. Also returns the number of repetitions.
/// Each attempt needs the API key to be still valid.
async fn retry_while_overloaded<T, F: Future<Output = Result<T>>>(
    request: &Request<'_>,
    attempt: impl Fn() -> F,
) -> (Result<T>, u64) {
    let (environment, mut retry_count) = (&request.api.environment, 0);
    let deadline = environment.get_monotonic_time() + REFUSAL_TIMEOUT;
    loop {
        let result = match request.check_key_validity().await {
            Ok(()) => attempt().await,
            Err(error) => Err(error),
        };
        match result {
            Err(error)
                if error.kind == ErrorKind::Overloaded && environment.get_monotonic_time() < deadline =>
            {
                retry_count += 1;
                environment.sleep(Duration::from_secs(1)).await;
            }
            result => return (result, retry_count),
        }
    }
}

fn create_deletions(response: &SearchResponse, rows: &[HitRow], request: &Request) -> Result<BulkWrite> {
    let create_item = |row: &HitRow| {
        let index = response.indexes.get(row.index as usize);
        let index =
            index.ok_or_else(|| format_error!(Internal, "a hit names an index that was not searched"))?;
        Ok(WriteItem {
            target: row.index as usize,
            action: ItemAction::Delete,
            condition: WriteCondition::SearchHit {
                sequence: row.metadata.sequence,
                epoch: row.metadata.epoch,
            },
            id: Some(row.metadata.id.encode(index.uuid)),
            source: Default::default(),
        })
    };
    // A condition could also match a document of another index that has taken the name.
    let targets = response.indexes.iter().map(|index| TargetName {
        name: index.name.clone(),
        auto_create: AutoCreate::RequireUuid(index.uuid),
    });
    Ok(BulkWrite {
        targets: targets.collect(),
        items: rows.iter().map(create_item).collect::<Result<_>>()?,
        wait_until_visible: request.read_refresh()?,
        tenant: request.principal.key_id.as_deref().map(dunlin_core::hash_tenant),
        ..BulkWrite::default()
    })
}
