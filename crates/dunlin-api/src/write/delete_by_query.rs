//! `_delete_by_query`: pages through a point in time and deletes each hit by id.
//!
//! Invariant: each delete is conditional on the version that matched, so a document that was replaced meanwhile
//! is a conflict and stays.

use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::AutoCreate;
use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_dsl::ParsedSearch;
use dunlin_dsl::json::{Json, JsonWriter, Node};
use dunlin_protocol::{WriteCondition, WriteEffect};
use dunlin_query::{SortField, SortKey, SortOrder, TrackTotalHits};
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{HitContent, HitRow, SearchResponse, SearchTarget};
use futures::future::try_join_all;
use http::StatusCode;
use serde_json::{Value, json};

use crate::read::contexts::{ContextKind, SearchContext};
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const KEEP_ALIVE: Duration = Duration::from_secs(120);
/// A refused batch is repeated until the tombstones of earlier ones have expired.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(80);
const MAX_REPORTED_FAILURE_COUNT: usize = 100;

#[derive(Default)]
struct Progress {
    total: u64,
    deleted_count: u64,
    batch_count: u64,
    retry_count: u64,
    conflict_count: u64,
    failures: Vec<Value>,
}

struct Options {
    search: ParsedSearch,
    max_document_count: u64,
    proceeds_on_conflict: bool,
}

fn read_options(request: &Request) -> Result<Options> {
    if request.find_parameter("wait_for_completion") == Some("false") {
        return Err(format_error!(
            Unsupported,
            "[wait_for_completion=false] is not supported, since there are no tasks"
        ));
    }
    let mut search_body = b"{".to_vec();
    let (max_document_count, conflicts) = request.read_body_with(|body| {
        if let Some(query) = body.take_node("query") {
            JsonWriter { output: &mut search_body }.write_key("query").write_tree(query.value);
        } else if request.find_parameter("q").is_none() {
            return Err(create_validation_error("query is missing"));
        }
        Ok((body.take_integer("max_docs")?, body.take_value("conflicts", Node::read_string)?))
    })?;
    search_body.push(b'}');
    let read_count = |text| Node::from_root(&Json::from_text(text)).read_integer();
    let conflicts =
        Json::from_text(request.find_parameter("conflicts").or(conflicts.as_deref()).unwrap_or("abort"));
    let mut search = dunlin_dsl::parse_count(&search_body, request.parameters, request.get_wall_time())?;
    search.request.sort = vec![SortField::new(SortKey::Doc, SortOrder::Ascending)];
    // Here `timeout` bounds the wait of a write, not the search.
    search.timeout = None;
    Ok(Options {
        search,
        max_document_count: request
            .find_parameter("max_docs")
            .map(read_count)
            .transpose()?
            .or(max_document_count)
            .unwrap_or(u64::MAX),
        proceeds_on_conflict: Node::from_root(&conflicts)
            .read_choice(&[("abort", false), ("proceed", true)])?,
    })
}

pub(crate) async fn serve_delete_by_query(request: &Request<'_>) -> Result<Reply> {
    let (options, mut progress) = (read_options(request)?, Progress::default());
    let context = SearchContext::open(request, ContextKind::Internal, KEEP_ALIVE).await?;
    let result = delete_matches(request, &context.point_in_time_id, options, &mut progress).await;
    let _ = SearchContext::close(request, &context.point_in_time_id).await;
    result.map_err(|error| {
        error.add_context(format_args!("stopped after deleting {} documents", progress.deleted_count))
    })?;
    let status = if progress.failures.is_empty() { StatusCode::OK } else { StatusCode::CONFLICT };
    let response = json!({
        "took": request.get_elapsed_milliseconds(),
        "timed_out": false,
        "total": progress.total,
        "deleted": progress.deleted_count,
        "batches": progress.batch_count,
        "version_conflicts": progress.conflict_count,
        "noops": 0,
        "retries": {"bulk": progress.retry_count, "search": 0},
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
        search.request.size =
            (max_document_count - progress.deleted_count).min(MAX_RESULT_WINDOW as u64) as u32;
        let mut call = request.create_search_call(target.clone(), &search, &[])?;
        call.options.hit_content = HitContent::Metadata;
        let mut response = request.run_search(call).await?;
        progress.total =
            response.result.total.map_or(progress.total, |total| total.value.min(max_document_count));
        let Some(last_hit) = response.result.hits.last() else { break };
        (search.request.scroll_after, search.request.track_total_hits) =
            (Some(last_hit.clone()), TrackTotalHits::Disabled);

        // A write to several shards of which one refuses has an unknown outcome, and could not be repeated.
        response.rows.sort_by_key(|row| row.segment.shard);
        let shards = response.rows.chunk_by(|left, right| left.segment.shard == right.segment.shard);
        let writes: Vec<_> =
            shards.map(|rows| create_deletions(&response, rows, request)).collect::<Result<_>>()?;
        progress.batch_count += 1;
        for (write, outcome, retry_count) in
            try_join_all(writes.into_iter().map(|write| send_deletions(request, write))).await?
        {
            progress.retry_count += retry_count;
            request.session.record_write(&outcome.session);
            for (item, result) in write.items.iter().zip(outcome.items) {
                match result {
                    Ok(document) => {
                        progress.deleted_count += u64::from(document.receipt.effect == WriteEffect::Deleted)
                    }
                    Err(error) if error.kind != ErrorKind::VersionConflict => return Err(error),
                    Err(error) => {
                        progress.conflict_count += 1;
                        if !proceeds_on_conflict && progress.failures.len() < MAX_REPORTED_FAILURE_COUNT {
                            let cause = json!({"type": dunlin_dsl::get_error_type(error.kind), "reason": error.message});
                            let index = &write.targets[item.target].name;
                            progress
                                .failures
                                .push(json!({"index": index, "id": item.id, "cause": cause, "status": 409}));
                        }
                    }
                }
            }
        }
    }
    Ok(())
}

/// Also returns the number of refusals.
async fn send_deletions(
    request: &Request<'_>,
    write: BulkWrite,
) -> Result<(Arc<BulkWrite>, BulkOutcome, u64)> {
    let (write, mut retry_count) = (Arc::new(write), 0);
    let (router, environment) = (&request.api.get_clients()?.router, &request.api.environment);
    let deadline = environment.get_monotonic_time() + REFUSAL_TIMEOUT;
    let outcome = loop {
        match router.write_documents(write.clone()).await {
            Err(error)
                if error.kind == ErrorKind::Overloaded && environment.get_monotonic_time() < deadline =>
            {
                retry_count += 1;
                environment.sleep(Duration::from_secs(1)).await;
            }
            result => break result?,
        }
    };
    Ok((write, outcome, retry_count))
}

fn create_deletions(response: &SearchResponse, rows: &[HitRow], request: &Request) -> Result<BulkWrite> {
    let create_item = |row: &HitRow| {
        let index = response.indexes.get(row.index as usize);
        let index =
            index.ok_or_else(|| format_error!(Internal, "a hit names an index that was not searched"))?;
        Ok(WriteItem {
            target: row.index as usize,
            action: ItemAction::Delete,
            condition: WriteCondition::LastWrite {
                sequence: row.metadata.sequence,
                epoch: row.metadata.epoch,
            },
            id: Some(row.metadata.id.encode(index.uuid)),
            source: Default::default(),
        })
    };
    let names = response.indexes.iter().map(|index| index.name.clone());
    Ok(BulkWrite {
        targets: names.map(|name| TargetName { name, auto_create: AutoCreate::Never }).collect(),
        items: rows.iter().map(create_item).collect::<Result<_>>()?,
        wait_until_visible: request.read_refresh()?,
        index_quota: None,
        tenant: request.principal.key_id.as_deref().map(dunlin_core::hash_tenant),
    })
}
