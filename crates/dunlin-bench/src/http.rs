//! A pooled HTTP/1.1 client that does not copy response bodies.

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
pub use hyper::Method;
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, CONTENT_ENCODING, CONTENT_TYPE, HeaderValue,
};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use memchr::memmem;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore};
use serde_json::Value;

use crate::clock::{get_time_ms, sleep_ms};

const SESSION_HEADER: &str = "x-dunlin-session";
const ADMIN_TIMEOUT: Duration = Duration::from_secs(120);
/// Without a limit, a short stall opens thousands of connections, whose cost prolongs the stall.
pub const MAX_CONNECTIONS_PER_NODE: usize = 512;
const MAX_RESPONSE_BYTES: usize = 256 << 20;

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub path: String,
    pub body: Bytes,
    pub session_token: Option<HeaderValue>,
    pub is_compressed: bool,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>, body: impl Into<Bytes>) -> Self {
        Self { method, path: path.into(), body: body.into(), session_token: None, is_compressed: false }
    }

    pub fn new_get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path, Bytes::new())
    }

    /// Does nothing if the body is already compressed.
    pub fn compress_body(&mut self) -> Result<()> {
        if !self.is_compressed {
            (self.body, self.is_compressed) = (zstd::bulk::compress(&self.body, 1)?.into(), true);
        }
        Ok(())
    }
}

pub struct Response {
    pub status: u16,
    pub session_token: Option<HeaderValue>,
    /// The length of the body before it was decompressed.
    pub transferred_bytes: usize,
    pub closes_connection: bool,
    frames: Vec<Bytes>,
}

impl Response {
    pub fn get_body(&self) -> Bytes {
        match self.frames.as_slice() {
            [frame] => frame.clone(),
            frames => frames.concat().into(),
        }
    }

    fn decompress_body(&mut self) -> Result<()> {
        let (compressed, mut body) = (self.get_body(), Vec::new());
        let decoder = flate2::bufread::MultiGzDecoder::new(&compressed[..]);
        decoder.take(MAX_RESPONSE_BYTES as u64 + 1).read_to_end(&mut body)?;
        ensure!(body.len() <= MAX_RESPONSE_BYTES, "decompressed response exceeds {MAX_RESPONSE_BYTES} bytes");
        self.frames = vec![body.into()];
        Ok(())
    }

    /// The first 400 bytes of the body.
    pub fn get_body_prefix(&self) -> String {
        let mut prefix = Vec::with_capacity(400);
        for frame in &self.frames {
            prefix.extend_from_slice(&frame[..frame.len().min(400 - prefix.len())]);
        }
        String::from_utf8_lossy(&prefix).into_owned()
    }

    pub fn describe_failure(&self) -> String {
        format!("status {}: {}", self.status, self.get_body_prefix())
    }
}

/// A bulk is acknowledged if no item failed and there is one item per line.
pub fn check_bulk_response(response: &Response, line_count: u64) -> Result<()> {
    ensure!(response.status == 200, response.describe_failure());
    let body = response.get_body();
    if !response.get_body_prefix().contains(r#""errors":false"#) {
        let start = memmem::find(&body, br#""error""#).unwrap_or(0);
        anyhow::bail!("item failed: {}", String::from_utf8_lossy(&body[start..body.len().min(start + 300)]));
    }
    let item_count = memmem::find_iter(&body, br#""status":"#).count() as u64;
    ensure!(item_count == line_count, "response has {item_count} items for {line_count} lines");
    Ok(())
}

#[derive(Clone)]
pub struct HttpClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    /// `None` for plain HTTP.
    trusted_roots: Option<Arc<RootCertStore>>,
    authorization: Option<HeaderValue>,
    pub accepts_gzip: bool,
}

impl HttpClient {
    pub fn new(authorization: Option<HeaderValue>) -> Self {
        Self::create_with_roots(authorization, None)
    }

    fn create_with_roots(
        authorization: Option<HeaderValue>,
        trusted_roots: Option<Arc<RootCertStore>>,
    ) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let roots = trusted_roots.clone().unwrap_or_else(|| Arc::new(RootCertStore::empty()));
        let tls_config =
            ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()
                .expect("the default provider supports the default versions")
                .with_root_certificates(roots)
                .with_no_client_auth();
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_max_idle_per_host(MAX_CONNECTIONS_PER_NODE)
            .pool_idle_timeout(Duration::from_secs(10))
            .build(HttpsConnector::from((connector, tls_config)));
        Self { client, trusted_roots, authorization, accepts_gzip: false }
    }

    /// A client that uses HTTPS and trusts the PEM certificate at `certificate_path`.
    pub fn with_tls(&self, certificate_path: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(certificate_path)?)?;
        Ok(Self::create_with_roots(self.authorization.clone(), Some(Arc::new(roots))))
    }

    pub fn with_authorization(&self, authorization: HeaderValue) -> Self {
        Self { authorization: Some(authorization), ..self.clone() }
    }

    /// A client with the same settings that shares no connection with this one.
    pub fn with_new_pool(&self) -> Self {
        let client = Self::create_with_roots(self.authorization.clone(), self.trusted_roots.clone());
        Self { accepts_gzip: self.accepts_gzip, ..client }
    }

    /// `address` is HOST:PORT. An error means that no complete response arrived.
    pub async fn send_request(&self, address: &str, request: &Request) -> Result<Response> {
        let is_bulk = request.path.contains("/_bulk");
        let scheme = if self.trusted_roots.is_some() { "https" } else { "http" };
        let mut builder = hyper::Request::builder()
            .method(request.method.clone())
            .uri(format!("{scheme}://{address}{}", request.path))
            .header(CONTENT_TYPE, if is_bulk { "application/x-ndjson" } else { "application/json" });
        if let Some(authorization) = &self.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        if self.accepts_gzip {
            builder = builder.header(ACCEPT_ENCODING, "gzip");
        }
        if request.is_compressed {
            builder = builder.header(CONTENT_ENCODING, "zstd");
        }
        if let Some(token) = &request.session_token {
            builder = builder.header(SESSION_HEADER, token);
        }
        let (head, mut body) =
            self.client.request(builder.body(Full::new(request.body.clone()))?).await?.into_parts();
        let mut response = Response {
            status: head.status.as_u16(),
            session_token: head.headers.get(SESSION_HEADER).cloned(),
            transferred_bytes: 0,
            closes_connection: head.headers.get(CONNECTION).is_some_and(|value| value == "close"),
            frames: Vec::new(),
        };
        while let Some(frame) = body.frame().await {
            if let Ok(data) = frame?.into_data() {
                response.transferred_bytes += data.len();
                ensure!(
                    response.transferred_bytes <= MAX_RESPONSE_BYTES,
                    "response exceeds {MAX_RESPONSE_BYTES} bytes"
                );
                response.frames.push(data);
            }
        }
        if head.headers.get(CONTENT_ENCODING).is_some_and(|value| value == "gzip") {
            response.decompress_body()?;
        }
        Ok(response)
    }

    /// Returns the body of a 200 response. Anything else is an error.
    pub async fn fetch_body(&self, address: &str, request: &Request) -> Result<Bytes> {
        let fetch = async {
            let response = tokio::time::timeout(ADMIN_TIMEOUT, self.send_request(address, request)).await??;
            ensure!(response.status == 200, response.describe_failure());
            Ok(response.get_body())
        };
        fetch.await.with_context(|| format!("{} {address}{}", request.method, request.path))
    }

    pub async fn fetch_json(&self, address: &str, request: &Request) -> Result<Value> {
        Ok(serde_json::from_slice(&self.fetch_body(address, request).await?)?)
    }

    /// Polls `path` until it returns 200, or until `check_process` or `timeout_ms` ends the wait.
    pub async fn wait_until_ready(
        &self,
        address: &str,
        path: &str,
        timeout_ms: f64,
        mut check_process: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        let deadline_ms = get_time_ms() + timeout_ms;
        while let Err(error) = self.fetch_body(address, &Request::new_get(path)).await {
            check_process()?;
            if get_time_ms() > deadline_ms {
                return Err(error.context(format!("{address} is not ready after {timeout_ms} ms")));
            }
            sleep_ms(20).await;
        }
        Ok(())
    }
}
