//! Loki's push API. Each entry becomes one document in the index of its stream's service.

mod json;
mod labels;
mod protobuf;
#[cfg(test)]
mod tests;

use dunlin_core::Result;
use http::StatusCode;

use super::conversion::{Conversion, check_all_stored, decode_text, format_index_name, write_converted_body};
use crate::transport::protocol::has_json_body;
use crate::transport::{Reply, Request};

const TENANT_HEADER: &str = "x-scope-orgid";

pub(crate) async fn serve_push(request: &Request<'_>) -> Result<Reply> {
    let is_json = has_json_body(&request.head.headers);
    // Without a hyphen in the tenant, the pattern `logs-TENANT-*` matches no tenant whose name starts with it.
    let tenant = request.head.headers.get(TENANT_HEADER).filter(|value| !value.is_empty());
    let tenant = tenant.map(|value| decode_text(value.as_bytes()).replace('-', "_") + "-");
    let completed = write_converted_body(request, move |body, conversion| {
        if let Some(tenant) = &tenant {
            conversion.index_prefix = format_index_name(&conversion.index_prefix, tenant);
        }
        convert_push(&body, is_json, conversion)
    });
    check_all_stored(&completed.await?)?;
    Ok(Reply::from_text(String::new()).with_status(StatusCode::NO_CONTENT))
}

/// A protobuf `body` is already decompressed.
pub(crate) fn convert_push(body: &[u8], is_json: bool, conversion: &mut Conversion) -> Result<()> {
    let result = if is_json {
        json::convert_request(body, conversion)
    } else {
        protobuf::convert_request(body, conversion)
    };
    result.map_err(|error| error.add_context("cannot read the Loki push request"))
}
