//! How a write treats a sender that would lose lines after an ordinary error response. See `journal/write-policy.md`.
//!
//! Invariant: no other module reads a header or the URL to identify a shipper.

use std::time::{Duration, Instant};

use dunlin_core::limits::MAX_WRITE_DURATION;
use dunlin_core::{Error, ErrorKind, Result};
use http::header::{ACCEPT, CONTENT_TYPE, USER_AGENT};
use http::request::Parts;
use http::{Method, Uri};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::invalid_lines::repair_name;
use crate::security::{Access, Privileges};
use crate::transport::routes::Handler;
use crate::transport::{Reply, Request};

/// A quicker failure is a refusal, such as a key's rate limit, and is not repeated.
const MIN_REPEATED_ATTEMPT_DURATION: Duration = Duration::from_secs(2);
/// rsyslog can set neither a header nor a URL parameter, but its server address may have a path.
const PATH_PREFIXES: [(&str, WritePolicy); 2] = [
    ("/_rsyslog", WritePolicy::create_repairing(OnTransientError::TruncateResponse)),
    ("/_syslog-ng", WritePolicy::create_repairing(OnTransientError::Report)),
];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct WritePolicy {
    pub on_transient_error: OnTransientError,
    /// A line is repaired where another sender's would fail.
    pub repairs_invalid_lines: bool,
    /// The sender reads no item errors, and repeats a batch after any other. So a line without a repair fails the
    /// request before any is stored.
    pub refuses_partial_writes: bool,
}

/// rsyslog drops a batch after a 429 or a 503, and sends it again only after a failed transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum OnTransientError {
    #[default]
    Report,
    CloseConnection,
    /// Omits the response's final chunk. An HTTP proxy passes that on, but turns a closed connection into a 502.
    TruncateResponse,
}

impl WritePolicy {
    const fn create_repairing(on_transient_error: OnTransientError) -> Self {
        Self { on_transient_error, repairs_invalid_lines: true, refuses_partial_writes: true }
    }

    /// Removes one of `PATH_PREFIXES` from the path and returns its policy. Without one, the headers decide.
    pub fn take_from(head: &mut Parts) -> Self {
        let policy = Self::take_prefix(head);
        if policy.on_transient_error != OnTransientError::Report
            && head.method == Method::POST
            && let Some(uri) = head.uri.path_and_query().and_then(|url| repair_document_url(url.as_str()))
        {
            head.uri = uri;
        }
        policy
    }

    fn take_prefix(head: &mut Parts) -> Self {
        let url = head.uri.path_and_query().map_or("", |url| url.as_str());
        for (prefix, policy) in PATH_PREFIXES {
            if let Some(rest) = url.strip_prefix(prefix).filter(|rest| rest.starts_with('/'))
                && let Ok(uri) = Uri::builder().path_and_query(rest).build()
            {
                head.uri = uri;
                return policy;
            }
        }
        Self::detect_from_headers(head)
    }

    /// rsyslog is the one known shipper that sends these two headers and no `User-Agent`.
    fn detect_from_headers(head: &Parts) -> Self {
        let has_header = |name, expected: &str| head.headers.get(name).is_some_and(|value| value == expected);
        let is_hec = head.uri.path().trim_start_matches('/').starts_with("services/collector");
        match head.headers.get(USER_AGENT) {
            // Docker's logging driver leaves Go's default.
            Some(name) if is_hec && name.as_bytes().starts_with(b"Go-http-client") => {
                Self::create_repairing(OnTransientError::Report)
            }
            Some(name) if name.as_bytes().starts_with(b"syslog-ng") => {
                Self::create_repairing(OnTransientError::Report)
            }
            None if head.method == Method::POST
                && has_header(ACCEPT, "*/*")
                && has_header(CONTENT_TYPE, "application/json; charset=utf-8") =>
            {
                Self::create_repairing(OnTransientError::CloseConnection)
            }
            // HEC has no status for an invalid event that none of its senders retries.
            _ => Self { repairs_invalid_lines: is_hec, ..Self::default() },
        }
    }

    /// Whether the path identifies the sender as rsyslog, which generates its own `index` or `create` lines. Those of
    /// syslog-ng come from the user's template, and any libcurl client can send rsyslog's headers.
    pub fn has_fixed_action_lines(self) -> bool {
        self.on_transient_error == OnTransientError::TruncateResponse
    }

    /// Only the endpoints that store new documents withhold an error: any libcurl client can send rsyslog's headers.
    pub fn restrict_to(self, access: Access) -> Self {
        match access {
            Access::Index(Privileges::CREATE_DOC) => self,
            _ => Self { on_transient_error: OnTransientError::Report, ..self },
        }
    }

    /// Whether `error` must fail the transfer, so that the sender retries. An operator can restore an object or replace a
    /// key, and rsyslog repeats a batch that is too large line by line.
    pub fn fails_transfer(self, error: &Error) -> bool {
        use ErrorKind::{BodyTooLarge, Corrupt, Forbidden, Internal, Unauthenticated};
        self.on_transient_error != OnTransientError::Report
            && (error.kind.is_transient()
                || matches!(error.kind, BodyTooLarge | Corrupt | Forbidden | Internal | Unauthenticated))
    }

    /// After a failed transfer, rsyslog sends each line of the batch in a request of its own, which takes minutes. So its
    /// write is first repeated for this long: by `run_handler` if nothing was written, and otherwise by the router.
    pub fn get_retry_timeout(self) -> Duration {
        match self.on_transient_error {
            OnTransientError::Report => Duration::ZERO,
            _ => MAX_WRITE_DURATION,
        }
    }
}

/// Without `bulkmode`, rsyslog puts the index name into the URL unescaped. `None` if `url` needs no repair.
fn repair_document_url(url: &str) -> Option<Uri> {
    let query_start =
        ["?pipeline=", "?timeout=", "?parent="].iter().filter_map(|start| url.rfind(start)).max();
    let (name, type_name) =
        url[..query_start.unwrap_or(url.len())].trim_start_matches('/').rsplit_once('/')?;
    let is_document_url = type_name == "_doc" || (type_name == "events" && !name.starts_with('_'));
    if !is_document_url || name.contains("/_") || !(name.contains(['/', '?']) || name.starts_with('_')) {
        return None;
    }
    let name = repair_name(&percent_decode_str(name).decode_utf8_lossy());
    let query = &url[query_start.unwrap_or(url.len())..];
    Uri::builder()
        .path_and_query(format!("/{}/_doc{query}", utf8_percent_encode(&name, NON_ALPHANUMERIC)))
        .build()
        .ok()
}

/// Runs `handler`, and again after a timeout that wrote nothing if the request's policy has a retry timeout.
pub(crate) async fn run_handler(handler: Handler, request: &Request<'_>) -> Result<Reply> {
    loop {
        let attempt_start_time = Instant::now();
        match handler(request).await {
            Err(error)
                if error.kind.is_transient()
                    && error.kind != ErrorKind::OutcomeUnknown
                    && attempt_start_time.elapsed() >= MIN_REPEATED_ATTEMPT_DURATION
                    && request.start_time.elapsed() < request.write_policy.get_retry_timeout() =>
            {
                request.check_key_validity().await?;
            }
            result => return result,
        }
    }
}
