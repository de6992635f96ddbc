//! Replies, errors in Elasticsearch's shape, and the headers of every response.

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, MemoryReservation, Result, format_error};
use dunlin_dsl::get_error_type;
use dunlin_dsl::json::JsonWriter;
use http::StatusCode;
use http::header::{self, HeaderName, HeaderValue};
use http::request::Parts;
use serde_json::json;

use super::compression::ContentEncoding;
use super::filter_path::PathFilter;
use super::indentation::indent_json;
use super::session::{SESSION_COOKIE_PREFIX, SESSION_HEADER};
use crate::web_page::{CONTENT_SECURITY_POLICY, HTML};

const JSON: &str = "application/json";

pub(crate) struct Reply {
    pub status: StatusCode,
    pub content_type: &'static str,
    pub body: Vec<u8>,
    /// Covers `body` until the client has read it.
    pub memory: Option<MemoryReservation>,
    pub session: Option<String>,
    /// `filter_path` does not apply to an error.
    pub is_error: bool,
    /// A part of a streamed response is already formatted.
    pub is_part: bool,
    extra_headers: Vec<(HeaderName, String)>,
    encoding: Option<ContentEncoding>,
}

struct ReservedBody {
    bytes: Vec<u8>,
    _memory: MemoryReservation,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Reply {
    pub fn from_bytes(content_type: &'static str, body: Vec<u8>) -> Self {
        Self {
            status: StatusCode::OK,
            content_type,
            body,
            memory: None,
            session: None,
            is_error: false,
            is_part: false,
            extra_headers: Vec::new(),
            encoding: None,
        }
    }

    pub fn from_json_bytes(body: Vec<u8>) -> Self {
        Self::from_bytes(JSON, body)
    }

    pub(super) fn from_formatted_part(body: Vec<u8>, encoding: Option<ContentEncoding>) -> Self {
        Self { is_part: true, encoding, ..Self::from_json_bytes(body) }
    }

    pub fn from_json(value: impl Into<serde_json::Value>) -> Self {
        Self::from_json_bytes(value.into().to_string().into_bytes())
    }

    pub fn from_text(text: String) -> Self {
        Self::from_bytes("text/plain; charset=utf-8", text.into_bytes())
    }

    pub fn create_acknowledgement() -> Self {
        Self::from_json(json!({"acknowledged": true}))
    }

    pub fn from_error(error: &Error) -> Self {
        let status = get_error_status(error);
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(%error, "a request failed");
        }
        let mut body = Vec::new();
        write_error_response(&mut JsonWriter { output: &mut body }, error);
        Self { status, is_error: true, ..Self::from_json_bytes(body) }
    }

    pub(super) fn from_routing_failure(head: &Parts, allowed_methods: &[&str]) -> Self {
        let (path, method, allowed) = (head.uri.path(), &head.method, allowed_methods.join(", "));
        if allowed.is_empty() {
            let error = format_error!(Unsupported, "no handler found for uri [{path}] and method [{method}]");
            return Self::from_error(&error);
        }
        let error =
            format!("Incorrect HTTP method for uri [{path}] and method [{method}], allowed: [{allowed}]");
        let reply = Self::from_json(json!({"error": error, "status": 405}));
        reply.with_status(StatusCode::METHOD_NOT_ALLOWED).with_header(header::ALLOW, allowed)
    }

    pub fn with_header(mut self, name: HeaderName, value: String) -> Self {
        self.extra_headers.push((name, value));
        self
    }

    pub fn with_memory(self, memory: MemoryReservation) -> Self {
        memory.force_resize(self.body.len());
        Self { memory: Some(memory), ..self }
    }

    pub fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    /// The status is 404 unless `is_found`.
    pub fn with_existence(self, is_found: bool) -> Self {
        self.with_status(if is_found { StatusCode::OK } else { StatusCode::NOT_FOUND })
    }

    pub(super) fn format_body(
        mut self,
        path_filter: Option<PathFilter>,
        is_pretty: bool,
        memory: &MemoryReservation,
    ) -> Self {
        if self.content_type != JSON {
            return self;
        }
        if let Some(filter) = path_filter {
            self.body = filter.filter_json(&self.body);
        }
        if is_pretty
            && let Some(body) = indent_json(&mut jsonxf::Formatter::pretty_printer(), &self.body, memory)
        {
            self.body = body;
            self.body.push(b'\n');
        }
        self
    }

    pub(super) fn encode_body(mut self, encoding: Option<ContentEncoding>) -> Result<Self> {
        if let Some(encoding) = encoding {
            self.body = encoding.compress_body(&self.body)?;
        }
        Ok(Self { encoding, ..self })
    }

    /// With `closes_connection`, the client is told to reconnect, so that it reaches another node.
    pub(super) fn into_response(self, closes_connection: bool) -> http::Response<Bytes> {
        let body = match self.memory {
            Some(memory) => {
                Bytes::from_owner(ReservedBody { bytes: self.body, _memory: memory.detach_from_request() })
            }
            None => self.body.into(),
        };
        let mut response = http::Response::new(body);
        *response.status_mut() = self.status;
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(self.content_type));
        headers.insert(header::X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
        headers.insert(
            const { HeaderName::from_static("x-elastic-product") },
            const { HeaderValue::from_static("Elasticsearch") },
        );
        if self.content_type == HTML {
            headers
                .insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_SECURITY_POLICY));
        }
        if let Some(encoding) = self.encoding {
            headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(encoding.get_name()));
            headers.insert(header::VARY, HeaderValue::from_static("accept-encoding"));
        }
        if closes_connection {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            headers.append(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"dunlin\""));
            headers.append(header::WWW_AUTHENTICATE, HeaderValue::from_static("ApiKey"));
        }
        let mut add_header =
            |name, text: String| headers.extend(HeaderValue::try_from(text).map(|value| (name, value)));
        self.extra_headers.into_iter().for_each(|(name, text)| add_header(name, text));
        if let Some(token) = self.session {
            add_header(
                header::SET_COOKIE,
                [SESSION_COOKIE_PREFIX, &token, "; Path=/; HttpOnly; SameSite=Strict"].concat(),
            );
            add_header(SESSION_HEADER, token);
        }
        response
    }
}

pub(crate) fn create_validation_error(cause: impl std::fmt::Display) -> Error {
    format_error!(Validation, "Validation Failed: 1: {cause};")
}

pub(crate) fn create_missing_context_error(cause: impl std::fmt::Display) -> Error {
    format_error!(SearchContextMissing, "No search context found: {cause}")
}

pub(crate) fn get_error_status(error: &Error) -> StatusCode {
    match error.kind {
        ErrorKind::IndexNotFound
        | ErrorKind::NotFound
        | ErrorKind::DocumentMissing
        | ErrorKind::SearchContextMissing => StatusCode::NOT_FOUND,
        ErrorKind::VersionConflict => StatusCode::CONFLICT,
        ErrorKind::Unauthenticated => StatusCode::UNAUTHORIZED,
        ErrorKind::Forbidden => StatusCode::FORBIDDEN,
        ErrorKind::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        ErrorKind::Overloaded | ErrorKind::QuotaExceeded | ErrorKind::WriteBlocked => {
            StatusCode::TOO_MANY_REQUESTS
        }
        ErrorKind::Corrupt | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        kind if kind.is_transient() || kind == ErrorKind::TimedOut => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    }
}

/// Writes the members `type` and `reason`.
pub(crate) fn write_error_cause(json: &mut JsonWriter, error: &Error) {
    json.write_key("type")
        .write_string(get_error_type(error.kind))
        .write_key("reason")
        .write_string(&error.message);
    if let Some(name) = error.message.strip_prefix("no such index [").and_then(|rest| rest.split(']').next())
    {
        json.write_key("index").write_string(name);
    }
}

/// Writes the member `error`.
pub(crate) fn write_error_member(json: &mut JsonWriter, error: &Error) {
    write_error_cause(json.write_key("error").write_raw(r#"{"root_cause":[{"#), error);
    write_error_cause(json.write_raw("}]"), error);
    json.write_raw("}");
}

pub(crate) fn write_error_response(json: &mut JsonWriter, error: &Error) {
    write_error_member(json.write_raw("{"), error);
    json.write_key("status").write_integer(get_error_status(error).as_u16()).write_raw("}");
}
