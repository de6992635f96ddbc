//! The framing and the status codes of a unary gRPC call.

use bytes::{Buf, Bytes};
use dunlin_core::{Error, ErrorKind, Result, format_error};
use http::header::HeaderName;
use http::{HeaderMap, StatusCode};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use super::Reply;
use super::response::get_error_status;

pub(super) const EXPORT_PATH: &str = "/opentelemetry.proto.collector.logs.v1.LogsService/Export";
pub(super) const CONTENT_TYPE: &str = "application/grpc";
pub(super) const STATUS_HEADER: HeaderName = HeaderName::from_static("grpc-status");
const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b'%');
/// Percent-encoded, it stays below the 8 KiB of metadata that clients accept.
const MAX_ERROR_MESSAGE_BYTES: usize = 2 << 10;

enum StatusNumber {
    Ok = 0,
    InvalidArgument = 3,
    PermissionDenied = 7,
    ResourceExhausted = 8,
    Unimplemented = 12,
    Internal = 13,
    Unavailable = 14,
    Unauthenticated = 16,
}

/// Returns the compression of the message that remains in `body`.
pub(crate) fn remove_message_prefix(headers: &HeaderMap, body: &mut Bytes) -> Result<Option<String>> {
    let is_compressed = match (body.try_get_u8(), body.try_get_u32()) {
        (Ok(flag @ (0 | 1)), Ok(length)) if length as usize == body.len() => flag == 1,
        _ => return Err(format_error!(Parsing, "the request body is not exactly one gRPC message")),
    };
    match headers.get("grpc-encoding").filter(|name| *name != "identity") {
        _ if !is_compressed => Ok(None),
        Some(name) if matches!(name.as_bytes(), b"gzip" | b"deflate" | b"zstd") => {
            Ok(name.to_str().ok().map(String::from))
        }
        Some(name) => {
            Err(format_error!(Unsupported, "[grpc-encoding] {name:?} is not gzip, deflate or zstd"))
        }
        None => Err(format_error!(Parsing, "a compressed gRPC message requires [grpc-encoding]")),
    }
}

pub(crate) fn create_message_reply(message: &[u8]) -> Reply {
    create_reply([&[0], &(message.len() as u32).to_be_bytes()[..], message].concat(), StatusNumber::Ok)
}

/// OTLP exporters retry `Unavailable`, but `ResourceExhausted` only if it has further details.
pub(super) fn create_error_reply(error: &Error) -> Reply {
    let status = match (get_error_status(error), error.kind) {
        (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) | (_, ErrorKind::Corrupt) => {
            StatusNumber::Unavailable
        }
        (_, ErrorKind::Unauthenticated) => StatusNumber::Unauthenticated,
        (_, ErrorKind::Forbidden) => StatusNumber::PermissionDenied,
        (_, ErrorKind::BodyTooLarge) => StatusNumber::ResourceExhausted,
        (_, ErrorKind::Unsupported) => StatusNumber::Unimplemented,
        (_, ErrorKind::Internal) => StatusNumber::Internal,
        _ => StatusNumber::InvalidArgument,
    };
    let message = error.message[..error.message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES)].trim();
    create_reply(Vec::new(), status)
        .with_header(
            HeaderName::from_static("grpc-message"),
            utf8_percent_encode(message, ESCAPED_BYTES).to_string(),
        )
        .with_header(HeaderName::from_static("grpc-accept-encoding"), "gzip,deflate,zstd".to_owned())
}

/// The status is a header, which `http2` moves behind a message.
fn create_reply(body: Vec<u8>, status: StatusNumber) -> Reply {
    Reply::from_bytes(CONTENT_TYPE, body).with_header(STATUS_HEADER, (status as u8).to_string())
}
