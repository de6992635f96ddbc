//! `_async_search`. The node that receives a search holds it, and its id names that node. See `journal/async-search.md`.
//!
//! Invariants: an id is valid only for the API key that submitted it. A response that may lack anything has `is_partial`.

mod deletion_check;
mod execution;
mod registry;

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Address;
use dunlin_core::codec::RecordFormat;
use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::{
    ErrorKind, NodeId, Result, convert_to_milliseconds, format_error, get_request_identity, run_with_identity,
};
use dunlin_dsl::json::JsonWriter;
use dunlin_protocol::Rpc;
use http::StatusCode;
use tokio::sync::oneshot;

use self::deletion_check::CHECK_TIMEOUT;
use self::execution::BackgroundSearch;
pub(crate) use self::registry::AsyncSearches;
use self::registry::{DeletionRequest, PollRequest, SearchState, create_missing_error};
use crate::transport::detached::DetachedRequest;
use crate::transport::response::{create_validation_error, get_error_status, write_error_member};
use crate::transport::{Reply, Request};

const ID_FORMAT: RecordFormat = RecordFormat { name: "async search id", magic: *b"DLAS", version: 2 };
const DEFAULT_SUBMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer `wait_for_completion_timeout` is cut to it.
const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(600);
const MIN_KEEP_ALIVE: Duration = Duration::from_secs(1);
const DEFAULT_KEEP_ALIVE: Duration = MAX_SEARCH_DURATION;
/// A longer `keep_alive` is cut to it, since clients send Elasticsearch's default of 5 days.
const MAX_KEEP_ALIVE: Duration = Duration::from_secs(24 * 3_600);
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

/// Removes a search whose client has not received its id.
struct SubmissionGuard<'a> {
    searches: &'a AsyncSearches,
    search_number: u64,
}

impl Drop for SubmissionGuard<'_> {
    fn drop(&mut self) {
        self.searches.remove_search(self.search_number);
    }
}

fn read_keep_alive(request: &Request) -> Result<Option<Duration>> {
    match request.read_duration("keep_alive")? {
        Some(duration) if duration < MIN_KEEP_ALIVE => {
            Err(create_validation_error(format_args!("[keep_alive] must be at least 1s, got {duration:?}")))
        }
        duration => Ok(duration.map(|duration| duration.min(MAX_KEEP_ALIVE))),
    }
}

fn read_wait_timeout(request: &Request, default: Duration) -> Result<Duration> {
    Ok(request.read_duration("wait_for_completion_timeout")?.unwrap_or(default).min(MAX_WAIT_TIMEOUT))
}

/// Sends the result of `create_call` for the path's search number to the node that holds the search.
async fn call_holder<R: Rpc>(
    request: &Request<'_>,
    wait_timeout: Duration,
    create_call: impl FnOnce(u64) -> R,
) -> Result<R::Response> {
    request.admit_search()?;
    let id = request.api.token_signer.decode_token(ID_FORMAT, request.principal, request.get_name());
    let (holder, address, search_number): (NodeId, Address, u64) = id.map_err(|error| match error.kind {
        // The node that issued an id of another version has stopped.
        ErrorKind::SearchContextMissing | ErrorKind::Unsupported => create_missing_error(),
        _ => error,
    })?;
    let (membership, call) = (&request.api.membership, create_call(search_number));
    let client = membership.get_rpc_client();
    // A node that is no member may only be paused, or cut off from the leader.
    match client.call(&address, &call, wait_timeout + HOLDER_TIMEOUT).await {
        Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) => {
            let has_stopped = membership.get_state().get_member(holder).is_none()
                && (!request.api.get_clients()?.search.may_rejoin(holder)
                    || client.has_process_ended(&address).await);
            Err(if has_stopped { create_missing_error() } else { error })
        }
        result => result,
    }
}

/// Writes the members that the result and the status share, without the closing brace.
fn write_summary(json: &mut JsonWriter, id: Option<&str>, state: &SearchState) {
    json.write_raw("{");
    if let Some(id) = id {
        json.write_key("id").write_string(id);
    }
    json.write_key("is_partial").write_boolean(!state.is_complete);
    json.write_key("is_running").write_boolean(state.completion_time.is_none());
    for (name, time) in [
        ("start_time_in_millis", Some(state.start_time)),
        ("expiration_time_in_millis", Some(state.expiration_time)),
        ("completion_time_in_millis", state.completion_time),
    ] {
        if let Some(time) = time {
            json.write_key(name).write_integer(convert_to_milliseconds(time));
        }
    }
    if let Some(progress) = state.progress {
        json.write_key("progress")
            .write_raw(r#"{"completed_segments":"#)
            .write_integer(progress.completed_segments);
        json.write_key("total_segments").write_integer(progress.total_segments).write_raw("}");
    }
}

fn write_shards(json: &mut JsonWriter, state: &SearchState) {
    let has_result = state.completion_time.is_some() && state.error.is_none();
    let successful_count =
        if has_result { state.shard_count.saturating_sub(state.failed_shard_count) } else { 0 };
    json.write_key("_shards").write_raw(r#"{"total":"#).write_integer(state.shard_count);
    json.write_key("successful").write_integer(successful_count);
    json.write_raw(r#","skipped":0,"failed":"#).write_integer(state.failed_shard_count).write_raw("}");
}

fn get_completion_status(state: &SearchState) -> StatusCode {
    state.error.as_ref().map_or(StatusCode::OK, get_error_status)
}

fn create_result_reply(request: &Request, id: Option<&str>, state: &SearchState) -> Result<Reply> {
    let memory = request.reserve_memory(2 * state.response.as_ref().map_or(0, |response| response.len()))?;
    let mut body = Vec::new();
    let json = &mut JsonWriter { output: &mut body };
    write_summary(json, id, state);
    json.write_key("response");
    if let Some(response) = &state.response {
        json.output.extend_from_slice(response);
    } else {
        let duration = state.completion_time.unwrap_or_else(|| request.get_wall_time()) - state.start_time;
        json.write_raw(r#"{"took":"#)
            .write_integer(convert_to_milliseconds(duration.max(0)))
            .write_raw(r#","timed_out":false"#);
        write_shards(json, state);
        json.write_raw(r#","hits":{"total":{"value":0,"relation":"gte"},"max_score":null,"hits":[]}}"#);
    }
    if let Some(error) = &state.error {
        write_error_member(json, error);
    }
    json.write_raw("}");
    request.session.record_search(&state.session);
    Ok(Reply::from_json_bytes(body).with_status(get_completion_status(state)).with_memory(memory))
}

pub(crate) async fn serve_submission(request: &Request<'_>) -> Result<Reply> {
    let timeout = read_wait_timeout(request, DEFAULT_SUBMISSION_TIMEOUT)?;
    let keep_alive = read_keep_alive(request)?.unwrap_or(DEFAULT_KEEP_ALIVE);
    let keeps_result = request.read_flag("keep_on_completion")?;
    let (search, parsed_memory) = request.parse_body(dunlin_dsl::parse_search).await?;
    let target = request.select_target(request.index, request.parameters, &search).await?;
    let mut call = request.create_search_call(target, &search, request.parameters)?;
    call.options.timeout = request.compute_remaining_time(search.timeout);
    let (searches, environment) = (&request.api.async_searches, request.api.environment.clone());
    // The copy keeps the body after this request has released its share of the budget for bodies.
    parsed_memory.grow_by(request.body.len())?;
    let detached_request = DetachedRequest::copy_request(request).await?;
    let identity = get_request_identity();
    let (_submission, submission_end) = oneshot::channel();
    let search_number =
        searches.start_search(request, keep_alive, submission_end, |handle, reports| async move {
            let _parsed_memory = parsed_memory;
            let search = BackgroundSearch { request: detached_request, search: Arc::new(search), handle };
            if let Err(error) = run_with_identity(identity, search.run_search(call, reports)).await {
                let now = environment.get_wall_time();
                search
                    .handle
                    .state
                    .send_modify(|state| (state.error, state.completion_time) = (Some(error), Some(now)));
            }
        })?;
    let guard = SubmissionGuard { searches, search_number };
    let permissions = Some(request.principal.permissions.clone());
    let state =
        searches.poll_search(PollRequest { search_number, keep_alive: None, timeout, permissions }).await?;
    if state.completion_time.is_some() && !keeps_result {
        return state.error.clone().map_or_else(|| create_result_reply(request, None, &state), Err);
    }
    let membership = &request.api.membership;
    let id = (membership.get_node_id(), membership.get_rpc_client().get_local_address(), search_number);
    let id = request.api.token_signer.encode_token(ID_FORMAT, request.principal, &id)?;
    let reply = create_result_reply(request, Some(&id), &state)?;
    std::mem::forget(guard);
    Ok(reply)
}

pub(crate) async fn serve_result(request: &Request<'_>) -> Result<Reply> {
    let (timeout, keep_alive) = (read_wait_timeout(request, Duration::ZERO)?, read_keep_alive(request)?);
    let permissions = Some(request.principal.permissions.clone());
    let create_call = |search_number| PollRequest { search_number, keep_alive, timeout, permissions };
    let state = call_holder(request, timeout.max(CHECK_TIMEOUT), create_call).await?;
    if request.find_parameter("typed_keys").is_some()
        && request.read_flag("typed_keys")? != state.has_typed_keys
    {
        return Err(format_error!(
            InvalidArgument,
            "[typed_keys] must be {}, as it was when the search was submitted",
            state.has_typed_keys
        ));
    }
    create_result_reply(request, request.name, &state)
}

pub(crate) async fn serve_status(request: &Request<'_>) -> Result<Reply> {
    let (timeout, keep_alive) = (Duration::ZERO, read_keep_alive(request)?);
    let create_call = |search_number| PollRequest { search_number, keep_alive, timeout, permissions: None };
    let (state, mut body) = (call_holder(request, timeout, create_call).await?, Vec::new());
    let json = &mut JsonWriter { output: &mut body };
    write_summary(json, request.name, &state);
    write_shards(json, &state);
    if state.completion_time.is_some() {
        json.write_key("completion_status").write_integer(get_completion_status(&state).as_u16());
    }
    json.write_raw("}");
    Ok(Reply::from_json_bytes(body))
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    call_holder(request, Duration::ZERO, |search_number| DeletionRequest { search_number }).await?;
    Ok(Reply::create_acknowledgement())
}
