//! `_tasks`: lists and cancels running searches.
//!
//! Invariant: without a cluster privilege, another key's task is indistinguishable from one that does not exist.

use dunlin_core::{NodeId, Result, convert_to_milliseconds, format_error};
use dunlin_dsl::get_error_type;
use dunlin_searcher::{TaskDescription, TasksRequest};
use serde_json::{Map, Value, json};

use crate::security::Access;
use crate::transport::{Reply, Request};

/// Returns the response to a listing, or to a cancellation, of the path's task or of all tasks.
async fn call_searchers(request: &Request<'_>, cancels_tasks: bool) -> Result<Value> {
    request.admit_search()?;
    let parse_id = |id: &str| {
        let parts = id.split_once(':').and_then(|(node, number)| {
            u64::from_str_radix(node, 16).ok().map(NodeId).zip(number.parse().ok())
        });
        parts.ok_or_else(|| format_error!(InvalidArgument, "malformed task id [{id}]"))
    };
    let (node, number) = request.name.map(parse_id).transpose()?.unzip();
    let access_to_all = if cancels_tasks { Access::ClusterAdmin } else { Access::Monitor };
    let tenant = request
        .principal
        .check_access(access_to_all)
        .err()
        .map(|_| request.principal.key_id.clone().unwrap_or_default());
    let (mut nodes, mut failures) = (Map::new(), Vec::new());
    let call = TasksRequest { tenant, number, cancels_tasks };
    for (node, result) in request.api.get_clients()?.search.send_tasks_request(node, &call).await {
        match result {
            Ok(tasks) if tasks.is_empty() => {}
            Ok(tasks) => {
                let create_member = |task: &TaskDescription| (format!("{node}:{}", task.number), describe_task(request, node, task, cancels_tasks));
                nodes.insert(node.to_string(), json!({"tasks": Map::from_iter(tasks.iter().map(create_member))}));
            }
            Err(error) if number.is_some() => return Err(error),
            Err(error) => failures.push(json!({"node_id": node.to_string(), "type": get_error_type(error.kind), "reason": error.message})),
        }
    }
    if number.is_some() && nodes.is_empty() {
        return Err(format_error!(NotFound, "task [{}] is not running", request.get_name()));
    }
    Ok(if failures.is_empty() {
        json!({"nodes": nodes})
    } else {
        json!({"node_failures": failures, "nodes": nodes})
    })
}

fn describe_task(request: &Request, node: NodeId, task: &TaskDescription, is_cancelled: bool) -> Value {
    json!({
        "node": node.to_string(),
        "id": task.number,
        "type": "transport",
        "action": "indices:data/read/search",
        "description": format!("indices[{}], query[{}]", task.index_names.join(","), task.query),
        "start_time_in_millis": convert_to_milliseconds(request.get_wall_time()) - task.age.as_millis() as i64,
        "running_time_in_nanos": task.age.as_nanos() as u64,
        "cancellable": true,
        "cancelled": is_cancelled,
        "headers": Map::from_iter(task.opaque_id.iter().map(|id| ("X-Opaque-Id".to_owned(), json!(id)))),
        "status": {
            "api_key_id": task.tenant,
            "indices": task.index_names,
            "index_count": task.index_count,
            "cpu_time_in_nanos": task.cpu_time.as_nanos() as u64,
        },
    })
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    call_searchers(request, false).await.map(Reply::from_json)
}

pub(crate) async fn serve_cancellation(request: &Request<'_>) -> Result<Reply> {
    call_searchers(request, true).await.map(Reply::from_json)
}
