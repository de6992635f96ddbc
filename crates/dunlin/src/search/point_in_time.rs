//! The point in time that all requests of one `dunlin search` read.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::{SearchResponse, fetch_page};
use crate::client::ClusterClient;

/// How long the cluster holds the point in time of a command that was killed or suspended.
const KEEP_ALIVE: &str = "10m";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct PointInTime {
    pub client: Arc<ClusterClient>,
    id: String,
}

#[derive(Deserialize)]
struct OpenResponse {
    id: String,
}

impl PointInTime {
    /// Opens a point in time on `index`, runs `read` on it, and closes it whatever the result of `read` is.
    pub async fn run_reader<T>(
        client: ClusterClient,
        index: &str,
        read: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let parameters = format!("keep_alive={KEEP_ALIVE}");
        let OpenResponse { id } = client
            .post_json(&[index, "_pit"], &parameters, String::new())
            .await
            .context("cannot open a point in time")?;
        let point_in_time = Self { client: Arc::new(client), id };
        let renewal_task = point_in_time.clone().spawn_renewal();
        let result = read(&point_in_time).await;
        renewal_task.abort();
        // After a failure, the point in time expires with `KEEP_ALIVE`.
        let body = json!({"id": point_in_time.id});
        let _ = point_in_time.client.send_json_once(Method::DELETE, &["_pit"], &body).await;
        result
    }

    /// A pager can block standard output for longer than `KEEP_ALIVE`.
    fn spawn_renewal(self) -> JoinHandle<()> {
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                // The next page's request reports a permanent failure.
                let _ = self.send_search(json!({"size": 0, "query": {"match_none": {}}})).await;
            }
        })
    }

    fn attach_id(&self, request: &mut Value) {
        request["pit"] = json!({"id": self.id, "keep_alive": KEEP_ALIVE});
    }

    /// May lower the `size` of `request`.
    pub async fn fetch_page(&self, request: &mut Value) -> Result<SearchResponse> {
        self.attach_id(request);
        fetch_page(&self.client, &["_search"], "", request).await
    }

    pub async fn send_search(&self, mut request: Value) -> Result<SearchResponse> {
        self.attach_id(&mut request);
        self.client.post_json(&["_search"], "", request.to_string()).await
    }
}
