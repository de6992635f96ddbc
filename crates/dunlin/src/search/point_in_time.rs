//! The point in time that all requests of one `dunlin search` read.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

use super::{SearchResponse, fetch_page};
use crate::client::{ClusterClient, FailedAttempt, RetrySchedule};
use crate::console::eprintln;

/// How long the cluster holds the point in time of a command that was killed or suspended.
const KEEP_ALIVE: &str = "10m";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct PointInTime {
    pub client: Arc<ClusterClient>,
    index: String,
    /// It changes when a lost point in time is replaced.
    id: Arc<Mutex<String>>,
}

#[derive(Deserialize)]
struct OpenResponse {
    id: String,
}

async fn open_point_in_time(client: &ClusterClient, index: &str) -> Result<String> {
    let parameters = format!("keep_alive={KEEP_ALIVE}");
    let OpenResponse { id } = client
        .post_json(&[index, "_pit"], &parameters, String::new())
        .await
        .context("cannot open a point in time")?;
    Ok(id)
}

impl PointInTime {
    /// Opens a point in time on `index`, runs `read` on it, and closes it whatever the result of `read` is.
    pub async fn run_reader<T>(
        client: ClusterClient,
        index: &str,
        read: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let id = Arc::new(Mutex::new(open_point_in_time(&client, index).await?));
        let point_in_time =
            Self { client: Arc::new(client.refuse_stale_results()), index: index.to_owned(), id };
        let renewal_task = point_in_time.clone().spawn_renewal();
        let result = read(&point_in_time).await;
        renewal_task.abort();
        // After a failure, the point in time expires with `KEEP_ALIVE`.
        let body = json!({"id": *point_in_time.id.lock().await});
        let _ = point_in_time.client.send_json_once(Method::DELETE, &["_pit"], &body).await;
        result
    }

    /// A pager can block standard output for longer than `KEEP_ALIVE`.
    fn spawn_renewal(self) -> JoinHandle<()> {
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                // The next page's request reports a permanent failure.
                let _ = self
                    .send_request::<Value>("_search", json!({"size": 0, "query": {"match_none": {}}}))
                    .await;
            }
        })
    }

    async fn attach_id(&self, request: &mut Value) {
        request["pit"] = json!({"id": *self.id.lock().await, "keep_alive": KEEP_ALIVE});
    }

    /// If `error` says that the point in time of `request` is lost, gives `request` a new one. Returns any other `error`.
    /// `schedule` starts at the first loss, and limits the later replacements.
    async fn replace_lost_id(
        &self,
        request: &mut Value,
        error: anyhow::Error,
        schedule: &mut Option<RetrySchedule>,
    ) -> Result<()> {
        if !error.to_string().contains("No search context found") {
            return Err(error);
        }
        match schedule {
            Some(schedule) => schedule.wait_for_retry(FailedAttempt { error, is_temporary: true }).await?,
            None => *schedule = Some(self.client.create_retry_schedule()),
        }
        let mut id = self.id.lock().await;
        if request["pit"]["id"] == *id {
            *id = open_point_in_time(&self.client, &self.index).await?;
            eprintln!(
                "note: the point in time was lost, so the remaining output includes later writes and deletions"
            );
        }
        request["pit"]["id"] = id.as_str().into();
        Ok(())
    }

    /// May lower the `size` of `request`.
    pub async fn fetch_page(&self, request: &mut Value) -> Result<SearchResponse> {
        self.attach_id(request).await;
        let mut schedule = None;
        loop {
            match fetch_page(&self.client, &["_search"], "", request).await {
                Err(error) => self.replace_lost_id(request, error, &mut schedule).await?,
                response => return response,
            }
        }
    }

    pub async fn send_request<T: DeserializeOwned>(&self, endpoint: &str, mut request: Value) -> Result<T> {
        self.attach_id(&mut request).await;
        let mut schedule = None;
        loop {
            match self.client.post_json(&[endpoint], "", request.to_string()).await {
                Err(error) => self.replace_lost_id(&mut request, error, &mut schedule).await?,
                response => return response,
            }
        }
    }
}
