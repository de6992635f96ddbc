//! Sends bulks, and repeats them until each line has an outcome.
//!
//! Invariant: every attempt of a line goes to one index, unless that index was deleted or can no longer be written.

use std::cell::RefCell;
use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tokio::time::Instant;

use super::upload_window::UploadWindow;
use super::{Bulk, MAX_BULK_BYTES};
use crate::client::ClusterClient;
use crate::terminal::escape_text;

const BULK_QUERY: &str =
    "filter_path=items.*.status,items.*.error,items.*._index,items.*._id,items.*.result,route_pin";
/// For one bulk. Each resolution after the first follows a concurrent change of the alias.
const MAX_RESOLUTION_COUNT: usize = 8;
/// New bulks share a route pin for this long, since obtaining one takes an upload.
const ROUTE_PIN_REUSE_DURATION: Duration = Duration::from_secs(10);

/// The response of `_write_index`.
#[derive(Clone, Deserialize)]
pub struct WriteIndex {
    /// `--index`, with its date math evaluated.
    name: String,
    /// Present if `name` is an alias.
    pin: Option<String>,
    pub timestamp_format: Option<String>,
}

#[derive(Deserialize)]
struct BulkResponse {
    #[serde(default)]
    items: Vec<BulkItem>,
    /// In place of `items`, if a pipeline sets an `_index` that the request's pin does not cover.
    route_pin: Option<String>,
}

/// Fixes the indexes to which pipelines route lines.
#[derive(Clone)]
struct RoutePin {
    token: String,
    creation_time: Instant,
}

#[derive(Deserialize)]
struct BulkItem {
    create: ItemResult,
}

#[derive(Deserialize)]
struct ItemResult {
    #[serde(rename = "_index")]
    index: Option<String>,
    #[serde(rename = "_id")]
    id: Option<String>,
    result: Option<String>,
    status: u16,
    error: Option<ItemError>,
}

#[derive(Deserialize)]
struct ItemError {
    reason: String,
}

pub struct BulkSender<'a> {
    client: &'a ClusterClient,
    index: &'a str,
    pub first_write_index: WriteIndex,
    id_prefix: String,
    window: UploadWindow,
    last_route_pin: RefCell<Option<RoutePin>>,
}

async fn fetch_write_index(client: &ClusterClient, index: &str) -> Result<WriteIndex> {
    client.post_json(&[index, "_write_index"], "", String::new()).await.context("cannot write to --index")
}

fn format_bulk(route_pin: Option<&RoutePin>, documents: &[(u64, String)], id_prefix: &str) -> String {
    let mut body = route_pin.map_or_else(String::new, |pin| format!("{}\n", pin.token));
    for (number, document) in documents {
        let _ = writeln!(body, "{{\"create\":{{\"_id\":\"{id_prefix}-{number}\"}}}}\n{document}");
    }
    body
}

impl<'a> BulkSender<'a> {
    /// Creates `index` if it is missing.
    pub async fn open_index(client: &'a ClusterClient, index: &'a str) -> Result<Self> {
        let first_write_index = fetch_write_index(client, index).await?;
        let id_prefix = format!("{:016x}", fastrand::u64(..));
        let window = UploadWindow::new(MAX_BULK_BYTES);
        Ok(Self { client, index, first_write_index, id_prefix, window, last_route_pin: RefCell::default() })
    }

    /// Only an alias or date math needs a request.
    async fn resolve_write_index(&self) -> Result<WriteIndex> {
        match &self.first_write_index {
            WriteIndex { name, pin: None, .. } if name == self.index => Ok(self.first_write_index.clone()),
            _ => fetch_write_index(self.client, self.index).await,
        }
    }

    /// Sends the prefix of `documents` that the window admits. Returns a result for each document in it, and whether
    /// an earlier attempt failed.
    async fn send_documents(
        &self,
        WriteIndex { name, pin, .. }: &WriteIndex,
        route_pin: &mut Option<RoutePin>,
        documents: &[(u64, String)],
    ) -> Result<(Vec<BulkItem>, bool)> {
        let query =
            pin.as_ref().map_or(BULK_QUERY.to_owned(), |pin| format!("{BULK_QUERY}&write_index_pin={pin}"));
        let (client, mut schedule) = (self.client, None);
        let mut is_retry = false;
        loop {
            let permit =
                self.window.acquire_permit(documents.iter().map(|(_, document)| document.len())).await;
            let schedule = schedule.get_or_insert_with(|| client.create_retry_schedule());
            let line_count = permit.document_count;
            let body = format_bulk(route_pin.as_ref(), &documents[..line_count], &self.id_prefix);
            let request = client.create_post_request(&[name, "_bulk"], &query, body);
            let request =
                request.header("x-dunlin-route-pin", if route_pin.is_some() { "body" } else { "none" });
            let result = client.send_attempt(request.header("x-dunlin-id-window", "true"), usize::MAX).await;
            permit.record_outcome(result.is_ok());
            match result {
                Ok(text) => {
                    let BulkResponse { items, route_pin: token } =
                        serde_json::from_str(&text).context("the cluster's response is invalid")?;
                    if let Some(token) = token {
                        let creation_time =
                            route_pin.as_ref().map_or_else(Instant::now, |pin| pin.creation_time);
                        *route_pin = Some(RoutePin { token, creation_time });
                        self.last_route_pin.replace(route_pin.clone());
                        continue;
                    }
                    ensure!(
                        items.len() == line_count,
                        "a bulk of {line_count} lines got {} results",
                        items.len()
                    );
                    return Ok((items, is_retry));
                }
                Err(attempt) => {
                    is_retry = true;
                    schedule.wait_for_retry(attempt).await?
                }
            }
        }
    }

    /// Returns `bulk` with its counts, without its documents and with all refused lines in order.
    pub async fn send_bulk(&self, mut bulk: Bulk) -> Result<Bulk> {
        let is_recent = |pin: &RoutePin| pin.creation_time.elapsed() < ROUTE_PIN_REUSE_DURATION;
        let mut route_pin = self.last_route_pin.borrow().clone().filter(is_recent);
        for _ in 0..MAX_RESOLUTION_COUNT {
            let (write_index, mut redirected_documents) = (self.resolve_write_index().await?, Vec::new());
            // A retry may send only a prefix of the failed attempt's documents.
            let mut is_retry = false;
            while !bulk.documents.is_empty() {
                let (items, has_failed) =
                    self.send_documents(&write_index, &mut route_pin, &bulk.documents).await?;
                is_retry |= has_failed;
                // The API key may cover only this name, and not the index behind it.
                bulk.index_names.insert(write_index.name.clone());
                for (document, BulkItem { create }) in bulk.documents.drain(..items.len()).zip(items) {
                    let has_own_id = || create.id == Some(format!("{}-{}", self.id_prefix, document.0));
                    match create.error {
                        Some(error) if create.status == 403 => {
                            bail!("cannot write to --index: {}", escape_text(&error.reason))
                        }
                        Some(_)
                            if create.status == 404 && (write_index.pin.is_some() || route_pin.is_some()) =>
                        {
                            bulk.uncertain_count += usize::from(is_retry);
                            redirected_documents.push(document);
                        }
                        Some(_) if create.status == 409 && is_retry && !has_own_id() => {
                            bulk.conflict_count += 1;
                            bulk.index_names.extend(create.index);
                        }
                        Some(error) if create.status != 409 || !has_own_id() => {
                            bulk.refused_lines.push((document.0, error.reason))
                        }
                        None if create.result.as_deref() == Some("noop") => bulk.dropped_count += 1,
                        _ => {
                            bulk.stored_count += 1;
                            bulk.index_names.extend(create.index);
                        }
                    }
                }
            }
            if redirected_documents.is_empty() {
                bulk.refused_lines.sort_unstable();
                return Ok(bulk);
            }
            (bulk.documents, route_pin) = (redirected_documents, None);
        }
        bail!("--index lost its write index {MAX_RESOLUTION_COUNT} times during one bulk")
    }
}
