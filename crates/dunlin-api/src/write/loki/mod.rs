//! Loki's push API. Each entry becomes one document in the index of its stream's service.

mod json;
mod labels;
mod protobuf;
#[cfg(test)]
mod tests;

use dunlin_core::Result;
use http::StatusCode;

use super::conversion::{Conversion, write_converted_body};
use crate::transport::protocol::has_json_body;
use crate::transport::{Reply, Request};

pub(crate) async fn serve_push(request: &Request<'_>) -> Result<Reply> {
    let is_json = has_json_body(&request.head.headers);
    let completed =
        write_converted_body(request, true, move |body, conversion| convert_push(&body, is_json, conversion));
    if let Some(failures) = completed.await?.find_line_failures() {
        return Err(failures.into_error(&[]));
    }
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
