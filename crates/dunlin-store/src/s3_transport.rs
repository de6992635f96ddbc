//! The HTTP layer under `object_store`, which records why a request failed.
//!
//! `object_store` reports 409 and 412 alike, hides the status of a 503, and reports a missing bucket as a
//! missing key. Invariant: a failure is classified as having no effect only if the store's error code says so
//! or no connection was opened. Requests for credentials carry no `FailureSlot` and are not classified.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use http::StatusCode;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use crate::BackendError;

const MAX_MESSAGE_LENGTH: usize = 300;
/// Codes of a 503. The last two are MinIO's.
const SLOW_DOWN_CODES: [&str; 3] = ["SlowDown", "SlowDownRead", "SlowDownWrite"];
/// Codes of a 400 that the AWS SDKs retry.
const THROTTLING_CODES: [&str; 3] = ["Throttling", "ThrottlingException", "RequestThrottled"];
const TRANSIENT_CODES: [&str; 2] = ["RequestTimeout", "BadDigest"];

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

fn classify_response(status: StatusCode, body: &str) -> BackendError {
    let has_code = |code: &str| body.contains(&format!("<Code>{code}</Code>"));
    let format_message =
        || format!("HTTP {status}: {}", &body[..body.floor_char_boundary(MAX_MESSAGE_LENGTH)]);
    match status.as_u16() {
        // `object_store` accepts 304 for a failed `If-None-Match` too. No read is conditional.
        304 | 412 => BackendError::PreconditionFailed,
        409 => BackendError::Race,
        404 if has_code("NoSuchKey") => BackendError::NotFound,
        429 => BackendError::Throttled,
        503 if SLOW_DOWN_CODES.into_iter().any(has_code) => BackendError::Throttled,
        400 if THROTTLING_CODES.into_iter().any(has_code) => BackendError::Throttled,
        400 if TRANSIENT_CODES.into_iter().any(has_code) => BackendError::OutcomeUnknown(format_message()),
        300..=407 | 410..=499 | 501 => BackendError::Rejected(format_message()),
        _ => BackendError::OutcomeUnknown(format_message()),
    }
}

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

#[async_trait]
impl HttpService for ClassifyingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(FailureSlot(slot)) = request.extensions().get().cloned() else {
            return self.0.execute(request).await;
        };
        let authority = request.uri().authority().cloned();
        match self.0.execute(request).await {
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
