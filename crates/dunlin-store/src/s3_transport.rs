//! The HTTP layer under `object_store`, which records why a request failed.
//!
//! `object_store` reports 409 and 412 alike, hides the status of a 503, and reports a missing bucket as a
//! missing key. Invariant: a failure is classified as having no effect only if the store's error code says so
//! or no connection was opened. Requests for credentials carry no `FailureSlot` and are not classified.
//! It also adds the checksum of an upload, and refuses a 200 whose body is not the expected document.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use crate::BackendError;
use crate::s3_checksum::UploadChecksum;
use crate::s3_response::{DeleteOutcome, normalize_listing, parse_delete_outcomes};

const MAX_MESSAGE_LENGTH: usize = 300;
/// Codes of a 503. The last two are MinIO's.
const SLOW_DOWN_CODES: [&str; 3] = ["SlowDown", "SlowDownRead", "SlowDownWrite"];
/// Codes of a 400 that the AWS SDKs retry.
const THROTTLING_CODES: [&str; 3] = ["Throttling", "ThrottlingException", "RequestThrottled"];
/// Codes of a 400 for an upload that was damaged in transit. The last is MinIO's, with `AWS_CHECKSUM_ALGORITHM`.
const TRANSIENT_CODES: [&str; 5] =
    ["RequestTimeout", "BadDigest", "InvalidDigest", "IncompleteBody", "XAmzContentChecksumMismatch"];

/// A request extension that receives the classification of the request's failure.
#[derive(Clone, Default)]
pub(crate) struct FailureSlot(Arc<OnceLock<BackendError>>);

impl FailureSlot {
    pub(crate) fn create_extensions(&self) -> http::Extensions {
        let mut extensions = http::Extensions::new();
        extensions.insert(self.clone());
        extensions
    }

    pub(crate) fn convert_error(&self, error: object_store::Error) -> BackendError {
        self.0.get().cloned().unwrap_or_else(|| BackendError::OutcomeUnknown(describe_error(&error)))
    }
}

/// The outermost messages omit the cause, such as a refused connection.
fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    match std::iter::successors(error.source(), |error| error.source()).last() {
        Some(cause) => format!("{error} ({cause})"),
        None => error.to_string(),
    }
}

fn describe_response(status: StatusCode, body: &str) -> String {
    format!("HTTP {status}: {}", &body[..body.floor_char_boundary(MAX_MESSAGE_LENGTH)])
}

fn classify_response(status: StatusCode, body: &str) -> BackendError {
    let has_code = |code: &str| body.contains(&format!("<Code>{code}</Code>"));
    let format_message = || describe_response(status, body);
    match status.as_u16() {
        // `object_store` accepts 304 for a failed `If-None-Match` too. No read is conditional.
        304 | 412 => BackendError::PreconditionFailed,
        409 => BackendError::Race,
        404 if has_code("NoSuchKey") => BackendError::NotFound,
        416 => BackendError::RangeNotSatisfiable,
        500 if has_code("ObjectDamaged") => BackendError::Damaged,
        429 => BackendError::Throttled,
        503 if SLOW_DOWN_CODES.into_iter().any(has_code) => BackendError::Throttled,
        400 if THROTTLING_CODES.into_iter().any(has_code) => BackendError::Throttled,
        400 if TRANSIENT_CODES.into_iter().any(has_code) => BackendError::OutcomeUnknown(format_message()),
        300..=407 | 410..=499 | 501 => BackendError::Rejected(format_message()),
        _ => BackendError::OutcomeUnknown(format_message()),
    }
}

/// `object_store` passes no extension to a delete, so its classification is the source of the error instead.
#[derive(Clone, Debug)]
pub(crate) struct DeleteFailure {
    pub(crate) error: BackendError,
    /// Those of the batch that were deleted nevertheless.
    pub(crate) deleted_keys: BTreeSet<String>,
}

impl DeleteFailure {
    fn new(error: BackendError) -> Self {
        Self { error, deleted_keys: BTreeSet::new() }
    }

    pub(crate) fn from_error(error: &(dyn std::error::Error + 'static)) -> Self {
        let mut sources = std::iter::successors(Some(error), |error| error.source());
        let failure = sources.find_map(|source| source.downcast_ref::<Self>().cloned());
        failure.unwrap_or_else(|| Self::new(BackendError::OutcomeUnknown(describe_error(error))))
    }

    /// `None` if the batch delete succeeded for every key.
    fn from_batch_response(status: StatusCode, body: &str) -> Option<Self> {
        if status == StatusCode::NOT_IMPLEMENTED {
            let response = describe_response(status, body);
            let message =
                format!("{response}; a service without batch deletes needs AWS_DISABLE_BULK_DELETE=true");
            return Some(Self::new(BackendError::Rejected(message)));
        }
        let mut failure = Self::new(classify_response(status, body));
        let mut codes = Vec::new();
        for outcome in parse_delete_outcomes(body.as_bytes()) {
            match outcome {
                DeleteOutcome::Deleted { key } => drop(failure.deleted_keys.insert(key)),
                DeleteOutcome::Error { code } => codes.push(code),
            }
        }
        let has_code = |expected: &str| codes.iter().any(|code| code == expected);
        if SLOW_DOWN_CODES.into_iter().chain(THROTTLING_CODES).any(has_code) {
            failure.error = BackendError::Throttled;
        } else if has_code("AccessDenied") {
            failure.error = BackendError::Rejected("AccessDenied; a delete needs s3:DeleteObject".into());
        }
        (!status.is_success() || !codes.is_empty() || failure.deleted_keys.is_empty()).then_some(failure)
    }
}

impl std::fmt::Display for DeleteFailure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.error.fmt(formatter)
    }
}

impl std::error::Error for DeleteFailure {}

#[derive(Debug)]
pub(crate) struct ClassifyingConnector {
    /// `None` selects the default client, with TLS and the proxy of the process environment.
    pub(crate) client: Option<reqwest::Client>,
}

impl HttpConnector for ClassifyingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = match &self.client {
            Some(client) => HttpClient::new(client.clone()),
            None => ReqwestConnector::default().connect(options)?,
        };
        Ok(HttpClient::new(ClassifyingService(client)))
    }
}

#[derive(Debug)]
struct ClassifyingService(HttpClient);

impl ClassifyingService {
    /// Fails if a delete does, or if a listing gets a successful status with another body.
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_parameter =
            |expected| request.uri().query().unwrap_or("").split('&').any(|pair| pair == expected);
        let method = request.method().clone();
        match method {
            Method::GET if has_parameter("list-type=2") => {}
            Method::POST if has_parameter("delete") => {}
            Method::DELETE => {}
            _ => return self.0.execute(request).await,
        }
        let (parts, body) = self.0.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        let (status, text) = (parts.status, String::from_utf8_lossy(&body));
        let failure = match method {
            Method::GET if status.is_success() => {
                let listing = normalize_listing(&body).ok_or_else(|| {
                    let cause = format!("unexpected response body: {}", describe_response(status, &text));
                    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(cause))
                })?;
                return Ok(HttpResponse::from_parts(parts, listing.into()));
            }
            Method::POST => DeleteFailure::from_batch_response(status, &text),
            Method::DELETE if !status.is_success() => {
                Some(DeleteFailure::new(classify_response(status, &text)))
            }
            _ => None,
        };
        match failure {
            Some(failure) => Err(HttpError::new(HttpErrorKind::Unknown, failure)),
            None => Ok(HttpResponse::from_parts(parts, body.into())),
        }
    }
}

#[async_trait]
impl HttpService for ClassifyingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(checksum) = request.extensions_mut().remove::<UploadChecksum>() {
            let result = checksum.add_to_request(&mut request).await;
            result.map_err(|error| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error)))?;
        }
        let Some(FailureSlot(slot)) = request.extensions().get().cloned() else {
            return self.send_request(request).await;
        };
        let authority = request.uri().authority().cloned();
        match self.send_request(request).await {
            Ok(response) if !response.status().is_success() => {
                let (parts, body) = response.into_parts();
                let body = body.bytes().await?;
                let _ = slot.set(classify_response(parts.status, &String::from_utf8_lossy(&body)));
                Ok(HttpResponse::from_parts(parts, body.into()))
            }
            Err(error) if error.kind() == HttpErrorKind::Connect => {
                let address = authority.as_ref().map_or("", |authority| authority.as_str());
                let _ = slot.set(BackendError::Unreachable(format!("{address}: {}", describe_error(&error))));
                Err(error)
            }
            Err(error) if error.kind() == HttpErrorKind::InvalidRequest => {
                let cause = describe_error(&error);
                let message = format!("{cause}; an http:// AWS_ENDPOINT needs AWS_ALLOW_HTTP=true");
                let _ = slot.set(BackendError::Rejected(message));
                Err(error)
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_explicit_error_codes_prove_absence_or_throttling() {
        let classify = |status, code| {
            classify_response(
                StatusCode::from_u16(status).unwrap(),
                &format!("<Error><Code>{code}</Code></Error>"),
            )
        };
        assert_eq!(classify(404, "NoSuchKey"), BackendError::NotFound);
        assert_eq!(classify(503, "SlowDown"), BackendError::Throttled);
        assert_eq!(classify(503, "SlowDownRead"), BackendError::Throttled);
        assert_eq!(classify(503, "SlowDownWrite"), BackendError::Throttled);
        assert_eq!(classify(400, "ThrottlingException"), BackendError::Throttled);
        assert_eq!(classify(416, "InvalidRange"), BackendError::RangeNotSatisfiable);
        assert_eq!(classify(304, ""), BackendError::PreconditionFailed);
        assert!(
            classify(400, "BadDigest").is_retryable() && !classify(400, "InvalidArgument").is_retryable()
        );
        assert_eq!(classify(409, "ConditionalRequestConflict"), BackendError::Race);
        assert!(matches!(classify(404, "NoSuchBucket"), BackendError::Rejected(_)));
        for status in [408, 500, 502, 503, 504] {
            assert!(matches!(classify(status, "InternalError"), BackendError::OutcomeUnknown(_)));
        }
    }
}
