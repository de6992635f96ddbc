//! An HTTP client with assertions, and the runner of cases.

use std::time::Duration;

use reqwest::header::HeaderMap;
use serde_json::{Value, json};

use crate::harness::DevCluster;

/// Runs the cases concurrently, each with a clone of the client, and names those that fail.
macro_rules! run_cases {
    ($client:expr, $($case:ident),+ $(,)?) => {
        use futures::FutureExt;
        let cases = [$((stringify!($case), $case($client.clone()).boxed_local())),+];
        let runs = cases.map(|(name, case)| std::panic::AssertUnwindSafe(case).catch_unwind().map(move |result| result.err().map(|_| name)));
        let failed_cases: Vec<_> = futures::future::join_all(runs).await.into_iter().flatten().collect();
        assert!(failed_cases.is_empty(), "failed cases: {failed_cases:?}");
    };
}

#[derive(Clone)]
pub struct Client {
    pub url: String,
    /// The direct URL of each indexer and searcher.
    pub node_urls: Vec<String>,
    headers: Vec<(String, String)>,
    http: reqwest::Client,
}

#[derive(Debug)]
pub struct Response {
    pub request_line: String,
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// `Null` if the body is not JSON.
    pub json: Value,
}

pub async fn start_cluster(variables: &[(&str, &str)]) -> (DevCluster, Client) {
    let arguments = ["--profile", "none", "--indexers", "1", "--searchers", "2"];
    let cluster = DevCluster::start_with_variables(tempfile::tempdir().unwrap(), &arguments, variables).await;
    let nodes = ["indexer", "searcher"].into_iter().flat_map(|role| cluster.list_processes(role));
    let client = Client {
        url: cluster.api.url.clone(),
        node_urls: nodes.map(|node| format!("http://{}", node.address)).collect(),
        headers: Vec::new(),
        http: create_http_builder().build().unwrap(),
    };
    (cluster, client)
}

fn create_http_builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(90))
}

impl Client {
    pub fn with_trusted_certificate(&self, pem: &str) -> Self {
        let certificate = reqwest::Certificate::from_pem(pem.as_bytes()).unwrap();
        Self { http: create_http_builder().tls_certs_only([certificate]).build().unwrap(), ..self.clone() }
    }

    /// Replaces any earlier header of this name.
    pub fn with_header(&self, name: &str, value: &str) -> Self {
        let others = self.headers.iter().filter(|(other, _)| other != name).cloned();
        Self { headers: others.chain([(name.to_owned(), value.to_owned())]).collect(), ..self.clone() }
    }

    pub fn with_node(&self, node_number: usize) -> Self {
        Self { url: self.node_urls[node_number % self.node_urls.len()].clone(), ..self.clone() }
    }

    pub async fn send_bytes(&self, request_line: &str, body: Vec<u8>) -> Response {
        self.try_send_bytes(request_line, body)
            .await
            .unwrap_or_else(|error| panic!("{request_line}: {error:?}"))
    }

    /// `request_line` is a method and a path. Fails only if no response starts.
    pub async fn try_send_bytes(&self, request_line: &str, body: Vec<u8>) -> reqwest::Result<Response> {
        self.try_receive_response(request_line, body).await.map(Result::unwrap)
    }

    /// The inner error is that of a truncated body.
    pub async fn try_receive_response(
        &self,
        request_line: &str,
        body: Vec<u8>,
    ) -> reqwest::Result<reqwest::Result<Response>> {
        let (method, path) = request_line.split_once(' ').unwrap();
        let request = self.http.request(method.parse().unwrap(), format!("{}{path}", self.url)).body(body);
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let response = request.send().await?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Ok(response.bytes().await.map(|bytes| {
            let text = String::from_utf8_lossy(&bytes).into_owned();
            let json = serde_json::from_str(&text).unwrap_or_default();
            Response { request_line: request_line.to_owned(), status, headers, text, json }
        }))
    }

    pub async fn send_request(&self, request_line: &str, body: impl ToString) -> Response {
        self.send_bytes(request_line, body.to_string().into_bytes()).await
    }

    /// Asserts that the request succeeds.
    pub async fn fetch_json(&self, request_line: &str, body: impl ToString) -> Value {
        let response = self.send_request(request_line, body).await;
        assert!(
            matches!(response.status, 200 | 201),
            "{request_line}: {} {}",
            response.status,
            response.text
        );
        response.json
    }

    pub async fn assert_error(&self, request_line: &str, body: impl ToString, status: u16, fragment: &str) {
        self.send_request(request_line, body).await.assert_contains(status, fragment);
    }

    pub async fn count_documents(&self, expression: &str) -> u64 {
        self.fetch_json(&format!("GET /{expression}/_count?wait_for_writes=true"), "").await["count"]
            .as_u64()
            .unwrap()
    }

    /// Stores `{"number": n}` under the id `n`.
    pub async fn write_numbers(&self, index: &str, numbers: std::ops::Range<u64>) {
        let body: String = numbers
            .map(|number| format!("{}\n{}\n", json!({"index": {"_id": number}}), json!({"number": number})))
            .collect();
        assert_eq!(self.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
    }
}

impl Response {
    #[track_caller]
    pub fn assert_contains(&self, status: u16, fragment: &str) {
        let Self { request_line, text, .. } = self;
        assert!(
            self.status == status && text.contains(fragment),
            "{request_line}: expected {status} {fragment}, found {} {text}",
            self.status
        );
    }
}

/// The value at `pointer` of each element.
pub fn collect_values(elements: &Value, pointer: &str) -> Value {
    elements
        .as_array()
        .unwrap()
        .iter()
        .map(|element| element.pointer(pointer).cloned().unwrap_or_default())
        .collect()
}

pub fn list_item_statuses(bulk_response: &Value) -> Value {
    let items = bulk_response["items"].as_array().unwrap_or_else(|| panic!("{bulk_response}"));
    items.iter().map(|item| item.as_object().unwrap().values().next().unwrap()["status"].clone()).collect()
}

pub fn list_keys(object: &Value) -> Vec<&str> {
    object.as_object().unwrap().keys().map(String::as_str).collect()
}

pub fn compress_body(encoding: &str, body: &[u8]) -> Vec<u8> {
    let mut encoder: Box<dyn std::io::Read> = match encoding {
        "gzip" => Box::new(flate2::read::GzEncoder::new(body, Default::default())),
        "deflate" => Box::new(flate2::read::ZlibEncoder::new(body, Default::default())),
        _ => Box::new(zstd::stream::read::Encoder::new(body, 1).unwrap()),
    };
    let mut compressed = Vec::new();
    encoder.read_to_end(&mut compressed).unwrap();
    compressed
}
