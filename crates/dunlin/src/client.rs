//! The HTTP client of the commands that talk to a running cluster.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue};
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::plain_http::PlainHttpPolicy;
use crate::terminal::escape_text;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Extends `REQUEST_TIMEOUT` for a larger body. A server refuses a slower upload.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 64 << 10;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Args, Debug)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArguments {
    /// Any indexer or searcher.
    #[arg(long, env = "DUNLIN_URL", default_value = "http://127.0.0.1:9200")]
    url: Url,
    /// The `encoded` value of an API key. It takes precedence over --cluster-secret.
    #[arg(long, env = "DUNLIN_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// The secret that the nodes were started with.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<String>,
    /// PEM certificates to trust instead of the system's, for an https:// URL.
    #[arg(long, env = "DUNLIN_CA_CERT", value_name = "FILE")]
    ca_cert: Option<PathBuf>,
    #[command(flatten)]
    plain_http: PlainHttpPolicy,
    /// How long a request is retried after overload, an outage or a broken connection.
    #[arg(long, env = "DUNLIN_RETRY_SECONDS", default_value_t = 120)]
    retry_seconds: u32,
}

/// For `dunlin dev` to call its own child processes on loopback, whose certificate need not name that address.
/// It presents `DUNLIN_CLUSTER_SECRET`, if that is set.
pub fn create_child_client() -> Result<reqwest::Client> {
    let builder = create_client_builder(None, std::env::var("DUNLIN_CLUSTER_SECRET").ok().as_deref())?;
    Ok(builder.tls_danger_accept_invalid_certs(true).build()?)
}

fn create_client_builder(
    api_key: Option<&str>,
    cluster_secret: Option<&str>,
) -> Result<reqwest::ClientBuilder> {
    let credentials = [("ApiKey", api_key), ("Bearer", cluster_secret)]
        .into_iter()
        .find_map(|(scheme, secret)| Some((scheme, secret.filter(|secret| !secret.is_empty())?)));
    let mut headers = HeaderMap::new();
    if let Some((scheme, secret)) = credentials {
        let mut value = HeaderValue::try_from(format!("{scheme} {secret}"))
            .context("--api-key or --cluster-secret contains a control character")?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    Ok(reqwest::Client::builder().no_proxy().default_headers(headers))
}

/// Except with `send_json_once`, a request must be idempotent, because it is retried when its outcome is unknown.
pub struct ClusterClient {
    client: reqwest::Client,
    url: Url,
    retry_timeout: Duration,
    refuses_stale_results: bool,
    /// Before the first response, a transport error means a wrong `--url` and is not retried.
    has_responded: AtomicBool,
}

#[derive(Debug)]
pub struct OversizedResponse;

impl std::fmt::Display for OversizedResponse {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the response exceeds max_response_bytes")
    }
}

pub struct FailedAttempt {
    pub error: anyhow::Error,
    pub is_temporary: bool,
}

/// The exponential backoff of one request.
pub struct RetrySchedule {
    deadline: Instant,
    delay: Duration,
}

impl RetrySchedule {
    /// Returns the error of `attempt` if it is permanent or `--retry-seconds` has passed.
    pub async fn wait_for_retry(&mut self, attempt: FailedAttempt) -> Result<()> {
        if !attempt.is_temporary || Instant::now() >= self.deadline {
            return Err(attempt.error);
        }
        if self.delay == MAX_RETRY_DELAY {
            tracing::warn!("retrying: {:#}", attempt.error);
        }
        tokio::time::sleep(self.delay.mul_f64(0.5 + fastrand::f64())).await;
        self.delay = MAX_RETRY_DELAY.min(self.delay * 2);
        Ok(())
    }
}

/// A URL has no path segment for these names, so the request would select every index.
pub fn parse_index_expression(text: &str) -> Result<String> {
    anyhow::ensure!(!matches!(text, "" | "." | ".."), "[{text}] is not an index name");
    Ok(text.to_owned())
}

impl ClusterClient {
    pub fn new(arguments: &ClusterArguments) -> Result<Self> {
        if !matches!(arguments.url.scheme(), "http" | "https") {
            bail!("--url must start with http:// or https://");
        }
        arguments.plain_http.check_url("--url", &arguments.url)?;
        let mut builder =
            create_client_builder(arguments.api_key.as_deref(), arguments.cluster_secret.as_deref())?;
        if let Some(path) = &arguments.ca_cert {
            let pem =
                std::fs::read(path).with_context(|| format!("cannot read --ca-cert {}", path.display()))?;
            let certificates = reqwest::Certificate::from_pem_bundle(&pem).unwrap_or_default();
            ensure!(!certificates.is_empty(), "--ca-cert {} holds no valid PEM certificate", path.display());
            builder = builder.tls_certs_only(certificates);
        }
        Ok(Self {
            client: builder.build()?,
            url: arguments.url.clone(),
            retry_timeout: Duration::from_secs(arguments.retry_seconds.into()),
            refuses_stale_results: false,
            has_responded: AtomicBool::new(false),
        })
    }

    /// Overrides the API key's `allow_stale_results`. A reader that moves a cursor would skip what a partial page lacks.
    pub fn refuse_stale_results(self) -> Self {
        Self { refuses_stale_results: true, ..self }
    }

    /// Each of `path_segments` is percent-encoded.
    fn create_request(&self, method: Method, path_segments: &[&str], query: &str) -> RequestBuilder {
        let mut url = self.url.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().extend(path_segments);
        }
        url.set_query(Some(query).filter(|query| !query.is_empty()));
        let request = self.client.request(method, url).timeout(REQUEST_TIMEOUT);
        if self.refuses_stale_results { request.header("x-dunlin-allow-stale", "false") } else { request }
    }

    pub async fn fetch_text(&self, path_segments: &[&str], query: &str) -> Result<String> {
        let create_attempt = || self.create_request(Method::GET, path_segments, query);
        Ok(self.send_with_retries(create_attempt, usize::MAX, Ok).await?.0)
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path_segments: &[&str],
        query: &str,
        body: String,
    ) -> Result<T> {
        self.post_limited_json(path_segments, query, body, usize::MAX).await
    }

    /// Fails with `OversizedResponse` once the response exceeds `max_response_bytes`.
    pub async fn post_limited_json<T: DeserializeOwned>(
        &self,
        path_segments: &[&str],
        query: &str,
        body: String,
        max_response_bytes: usize,
    ) -> Result<T> {
        Ok(self.post_json_with_headers(path_segments, query, body, max_response_bytes).await?.0)
    }

    /// As [`Self::post_limited_json`], but also returns the headers of the response.
    pub async fn post_json_with_headers<T: DeserializeOwned>(
        &self,
        path_segments: &[&str],
        query: &str,
        body: String,
        max_response_bytes: usize,
    ) -> Result<(T, HeaderMap)> {
        let parse_response = |text: String| {
            serde_json::from_str(&text).map_err(|error| FailedAttempt {
                // A proxy that uses HTTP/1.0 passes on a truncated response as a complete one.
                is_temporary: error.is_eof(),
                error: anyhow!(error).context("the cluster's response is invalid"),
            })
        };
        self.send_with_retries(
            || self.create_post_request(path_segments, query, body.clone()),
            max_response_bytes,
            parse_response,
        )
        .await
    }

    pub fn create_post_request(&self, path_segments: &[&str], query: &str, body: String) -> RequestBuilder {
        let upload_timeout = Duration::from_secs((body.len() / MIN_UPLOAD_BYTES_PER_SECOND) as u64);
        self.create_request(Method::POST, path_segments, query)
            .timeout(REQUEST_TIMEOUT.max(upload_timeout))
            .header(CONTENT_TYPE, "application/json")
            .body(body)
    }

    pub async fn send_json_once(
        &self,
        method: Method,
        path_segments: &[&str],
        body: &Value,
    ) -> Result<Value> {
        let request = self.create_request(method, path_segments, "").header(CONTENT_TYPE, "application/json");
        let (status, text, _) = self.send_request(request.body(body.to_string()), usize::MAX).await?;
        ensure!(status.is_success(), describe_failure(status, &text));
        serde_json::from_str(&text).context("the cluster's response is invalid")
    }

    pub fn create_retry_schedule(&self) -> RetrySchedule {
        RetrySchedule { deadline: Instant::now() + self.retry_timeout, delay: MIN_RETRY_DELAY }
    }

    async fn send_with_retries<T>(
        &self,
        create_attempt: impl Fn() -> RequestBuilder,
        max_response_bytes: usize,
        parse_response: impl Fn(String) -> Result<T, FailedAttempt>,
    ) -> Result<(T, HeaderMap)> {
        let mut schedule = self.create_retry_schedule();
        loop {
            let response = self.fetch_successful_response(create_attempt(), max_response_bytes).await;
            match response.and_then(|(text, headers)| Ok((parse_response(text)?, headers))) {
                Ok(response) => return Ok(response),
                Err(attempt) => schedule.wait_for_retry(attempt).await?,
            }
        }
    }

    /// Returns the body of a successful response.
    pub async fn send_attempt(
        &self,
        request: RequestBuilder,
        max_response_bytes: usize,
    ) -> Result<String, FailedAttempt> {
        Ok(self.fetch_successful_response(request, max_response_bytes).await?.0)
    }

    async fn fetch_successful_response(
        &self,
        request: RequestBuilder,
        max_response_bytes: usize,
    ) -> Result<(String, HeaderMap), FailedAttempt> {
        match self.send_request(request, max_response_bytes).await {
            Ok((status, text, headers)) if status.is_success() => Ok((text, headers)),
            Ok((status, text, _)) => {
                // A quota outlasts any retry timeout.
                let is_temporary = matches!(status.as_u16(), 429 | 502 | 503 | 504)
                    && !text.contains(r#""type":"quota_exceeded_exception""#);
                Err(FailedAttempt { error: describe_failure(status, &text), is_temporary })
            }
            Err(error) => {
                let is_temporary =
                    self.has_responded.load(Ordering::Relaxed) && !error.is::<OversizedResponse>();
                Err(FailedAttempt { error, is_temporary })
            }
        }
    }

    async fn send_request(
        &self,
        request: RequestBuilder,
        max_response_bytes: usize,
    ) -> Result<(StatusCode, String, HeaderMap)> {
        let describe_error = |error: reqwest::Error| {
            anyhow!(error.without_url())
                .context(format!("cannot reach {}", self.url.origin().ascii_serialization()))
        };
        let mut response = request.send().await.map_err(describe_error)?;
        self.has_responded.store(true, Ordering::Relaxed);
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
            body.extend_from_slice(&chunk);
            ensure!(body.len() <= max_response_bytes, OversizedResponse);
        }
        let text = String::from_utf8(body)
            .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned());
        Ok((response.status(), text, std::mem::take(response.headers_mut())))
    }
}

fn describe_failure(status: StatusCode, body: &str) -> anyhow::Error {
    let response: Value = serde_json::from_str(body).unwrap_or_default();
    let reason = escape_text(response["error"]["reason"].as_str().unwrap_or(body));
    let hint = if status == StatusCode::UNAUTHORIZED { "; pass --api-key or --cluster-secret" } else { "" };
    anyhow!("{status}: {reason}{hint}")
}
