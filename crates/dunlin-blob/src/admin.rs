//! The `/_admin` endpoints. Latency, limits and faults do not apply to them.

use std::collections::BTreeMap;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use s3s::Body;
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use crate::gate::Gate;
use crate::statistics::Statistics;

/// No bucket name starts with an underscore.
pub(crate) const ADMIN_PREFIX: &str = "/_admin/";
const MAX_BODY_BYTES: usize = 4096;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultUpdate {
    outage: Option<bool>,
    stall_ms: Option<u32>,
    slow_prefixes: Option<BTreeMap<String, u32>>,
    upload_bytes_per_second: Option<u64>,
    shared_read_limit: Option<u32>,
    shared_write_limit: Option<u32>,
}

fn create_response(status: StatusCode, json: impl Into<Body>) -> Response<Body> {
    let mut response = Response::new(json.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub(crate) fn create_error_response(status: StatusCode, message: impl ToString) -> Response<Body> {
    create_response(status, json!({ "error": message.to_string() }).to_string())
}

async fn update_faults(body: &mut Body, gate: &Gate) -> Result<(), s3s::StdError> {
    let update: FaultUpdate = serde_json::from_slice(&body.store_all_limited(MAX_BODY_BYTES).await?)?;
    gate.faults.send_modify(|faults| {
        faults.has_outage = update.outage.unwrap_or(faults.has_outage);
        faults.upload_bytes_per_second =
            update.upload_bytes_per_second.unwrap_or(faults.upload_bytes_per_second);
        faults.shared_read_limit = update.shared_read_limit.unwrap_or(faults.shared_read_limit);
        faults.shared_write_limit = update.shared_write_limit.unwrap_or(faults.shared_write_limit);
        if let Some(slow_prefixes) = update.slow_prefixes {
            faults.slow_prefixes = slow_prefixes;
        }
        if let Some(stall_ms) = update.stall_ms {
            faults.stall_end = Some(Instant::now() + Duration::from_millis(stall_ms.into()));
        }
    });
    Ok(())
}

pub(crate) async fn handle_admin_request(
    request: Request<Body>,
    gate: &Gate,
    statistics: &Statistics,
) -> Response<Body> {
    let (parts, mut body) = request.into_parts();
    let describe_faults = || {
        let stall_ms = gate.get_remaining_stall().as_millis() as u64;
        let faults = gate.faults.borrow();
        let description = json!({
            "outage": faults.has_outage,
            "stall_ms": stall_ms,
            "slow_prefixes": faults.slow_prefixes,
            "upload_bytes_per_second": faults.upload_bytes_per_second,
            "shared_read_limit": faults.shared_read_limit,
            "shared_write_limit": faults.shared_write_limit,
        });
        create_response(StatusCode::OK, description.to_string())
    };
    let describe_statistics = || match statistics.encode_json() {
        Ok(json) => create_response(StatusCode::OK, json),
        Err(error) => create_error_response(StatusCode::INTERNAL_SERVER_ERROR, error),
    };
    match (parts.method.as_str(), parts.uri.path()) {
        ("GET", "/_admin/stats") => describe_statistics(),
        ("DELETE", "/_admin/repeated_reads") => {
            statistics.reset_read_coverage();
            describe_statistics()
        }
        ("GET", "/_admin/faults") => describe_faults(),
        ("PUT", "/_admin/faults") => match update_faults(&mut body, gate).await {
            Ok(()) => describe_faults(),
            Err(error) => create_error_response(StatusCode::BAD_REQUEST, format!("invalid faults: {error}")),
        },
        (method, path) => {
            create_error_response(StatusCode::NOT_FOUND, format!("no endpoint {method} {path}"))
        }
    }
}
