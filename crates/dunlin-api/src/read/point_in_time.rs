//! Points in time, at Elasticsearch's paths (`_pit`) and OpenSearch's (`_search/point_in_time`).

use std::time::Duration;

use dunlin_core::Result;
use dunlin_core::codec::RecordFormat;
use dunlin_date::NANOSECONDS_PER_MILLISECOND;
use dunlin_dsl::PointInTimeReference;
use dunlin_searcher::SearchTarget;
use serde_json::{Value, json};

use super::contexts::{ContextKind, SearchContext};
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const ID_FORMAT: RecordFormat = RecordFormat { name: "point in time id", magic: *b"DLPI", version: 1 };
const MAX_PARTIAL_CHECK_DURATION: Duration = Duration::from_millis(500);

fn encode_id(request: &Request, id: &String) -> Result<String> {
    request.api.token_signer.encode_token(ID_FORMAT, request.principal, id)
}

fn decode_id(request: &Request, text: &str) -> Result<String> {
    request.api.token_signer.decode_token(ID_FORMAT, request.principal, text)
}

/// Fails if the point in time has ended. With `allows_partial_results`, the holders alone decide that while the catalog
/// does not answer.
pub(super) async fn decode_target(
    request: &Request<'_>,
    reference: &PointInTimeReference,
    timeout: Option<Duration>,
    allows_partial_results: bool,
) -> Result<SearchTarget> {
    let id = decode_id(request, &reference.id)?;
    let check = SearchContext::check_record(request, &id, reference.keep_alive);
    if allows_partial_results {
        let timeout = (timeout.unwrap_or(Duration::MAX) / 10).min(MAX_PARTIAL_CHECK_DURATION);
        let result = request.api.environment.run_with_timeout(timeout, check).await;
        result.filter(|result| !result.as_ref().is_err_and(|error| error.kind.is_transient())).transpose()?;
    } else {
        let client = &request.api.get_clients()?.search;
        client.run_before_deadline(client.compute_deadline(timeout), check).await?;
    }
    Ok(SearchTarget::PointInTime { id, keep_alive: reference.keep_alive })
}

/// The id is given under the names of both products.
pub(crate) async fn serve_opening(request: &Request<'_>) -> Result<Reply> {
    let keep_alive = request
        .read_duration("keep_alive")?
        .ok_or_else(|| create_validation_error("[keep_alive] is not specified"))?;
    let context = SearchContext::open(request, ContextKind::PointInTime, keep_alive).await?;
    let id = encode_id(request, &context.point_in_time_id)?;
    Ok(Reply::from_json(json!({
        "id": id,
        "pit_id": id,
        "_shards": {"total": context.shard_count, "successful": context.shard_count, "skipped": 0, "failed": 0},
        "creation_time": context.creation_time / NANOSECONDS_PER_MILLISECOND,
    })))
}

pub(crate) async fn serve_closing(request: &Request<'_>) -> Result<Reply> {
    let id = decode_id(request, &request.read_body_with(|body| body.require_node("id")?.read_string())?)?;
    let was_open = SearchContext::close(request, &id).await?;
    Ok(Reply::from_json(json!({"succeeded": true, "num_freed": u8::from(was_open)})).with_existence(was_open))
}

pub(crate) async fn serve_closing_of_list(request: &Request<'_>) -> Result<Reply> {
    let texts = request.read_body_with(|body| body.require_node("pit_id")?.read_strings())?;
    close_points_in_time(request, texts.iter().map(|text| decode_id(request, text)).collect::<Result<_>>()?)
        .await
}

pub(crate) async fn serve_closing_of_all(request: &Request<'_>) -> Result<Reply> {
    let contexts = SearchContext::list_unclosed_of_kind(request, ContextKind::PointInTime).await?;
    close_points_in_time(request, contexts.into_iter().map(|context| context.point_in_time_id).collect())
        .await
}

async fn close_points_in_time(request: &Request<'_>, ids: Vec<String>) -> Result<Reply> {
    SearchContext::close_all(request, &ids).await?;
    let describe = |id| Ok(json!({"successful": true, "pit_id": encode_id(request, id)?}));
    Ok(Reply::from_json(json!({"pits": ids.iter().map(describe).collect::<Result<Value>>()?})))
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let describe = |context: SearchContext| {
        Ok(json!({
            "pit_id": encode_id(request, &context.point_in_time_id)?,
            "creation_time": context.creation_time / NANOSECONDS_PER_MILLISECOND,
            "keep_alive": context.keep_alive.as_millis() as u64,
        }))
    };
    let contexts = SearchContext::list_open_of_kind(request, ContextKind::PointInTime).await?;
    Ok(Reply::from_json(json!({"pits": contexts.into_iter().map(describe).collect::<Result<Value>>()?})))
}
