//! How each protocol frames a request body and reports an error. See `journal/ingest-protocols.md`.

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result};
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, StatusCode};
use serde_json::json;

use super::response::get_error_status;
use super::routes::Endpoint;
use super::{Reply, grpc};
use crate::write::otlp;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protocol {
    Elasticsearch,
    OtlpHttp,
    Grpc,
    Loki,
    Hec,
}

pub(crate) fn has_json_body(headers: &HeaderMap) -> bool {
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    content_type.is_some_and(|name| name.to_ascii_lowercase().contains("json"))
}

impl Protocol {
    pub fn from_endpoint(endpoint: &Endpoint) -> Self {
        match endpoint.path {
            grpc::EXPORT_PATH => Self::Grpc,
            path if path.ends_with("/v1/logs") => Self::OtlpHttp,
            path if path.ends_with("/push") => Self::Loki,
            path if path.starts_with("/services/collector") => Self::Hec,
            _ => Self::Elasticsearch,
        }
    }

    /// Some Loki clients name snappy here, which is part of their framing.
    pub fn read_content_encoding(self, headers: &HeaderMap) -> Option<String> {
        let encoding = String::from_utf8_lossy(headers.get(CONTENT_ENCODING)?.as_bytes()).to_lowercase();
        (encoding != "identity" && (self != Self::Loki || encoding != "snappy")).then_some(encoding)
    }

    pub fn has_snappy_framing(self, headers: &HeaderMap) -> bool {
        self == Self::Loki && !has_json_body(headers)
    }

    /// Leaves the message in `body`, which has no content encoding. Returns the message's compression.
    pub fn remove_framing(self, headers: &HeaderMap, body: &mut Bytes) -> Result<Option<String>> {
        match self {
            Self::Grpc => grpc::remove_message_prefix(headers, body),
            _ if self.has_snappy_framing(headers) => Ok(Some("snappy".to_owned())),
            _ => Ok(None),
        }
    }

    pub fn create_error_reply(self, headers: &HeaderMap, error: Error) -> Reply {
        let status = get_error_status(&error);
        match self {
            Self::Elasticsearch => Reply::from_error(&error),
            Self::OtlpHttp => otlp::create_error_reply(headers, error),
            Self::Grpc => grpc::create_error_reply(&error),
            Self::Loki => Reply::from_text(error.message + "\n").with_status(status),
            Self::Hec => create_hec_error_reply(error, status),
        }
    }
}

/// Senders test `code`, whose values are Splunk's. Splunk reports a full queue with 503.
fn create_hec_error_reply(error: Error, status: StatusCode) -> Reply {
    let (status, code) = match (status, error.kind) {
        (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) => {
            (StatusCode::SERVICE_UNAVAILABLE, 9)
        }
        (StatusCode::INTERNAL_SERVER_ERROR, _) => (status, 8),
        (_, ErrorKind::Unauthenticated) => (status, 3),
        (_, ErrorKind::Forbidden | ErrorKind::InvalidIndexName | ErrorKind::IndexNotFound) => (status, 7),
        _ => (status, 6),
    };
    Reply::from_json(json!({"text": error.message, "code": code})).with_status(status)
}
