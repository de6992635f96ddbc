//! Finds out whether an index reads `@timestamp` in another order than `dunlin ingest` does.

use std::time::Duration;

use dunlin_core::TIMESTAMP_FIELD;
use serde_json::Value;

use crate::client::ClusterClient;

/// Writes need no searcher, so a mapping that is unavailable must not delay them for long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether `value` declares, at any depth, an `@timestamp` whose `format` has the day right after the year.
fn declares_day_first_format(value: &Value) -> bool {
    let format = value[TIMESTAMP_FIELD]["format"].as_str().unwrap_or_default();
    format.as_bytes().windows(3).any(|bytes| matches!(bytes, [b'y' | b'u' | b'Y', b'-' | b'/', b'd']))
        || value.as_object().is_some_and(|members| members.values().any(declares_day_first_format))
        || value.as_array().is_some_and(|elements| elements.iter().any(declares_day_first_format))
}

async fn fetch_definition(client: &ClusterClient, path_segments: &[&str]) -> Option<Value> {
    let text = tokio::time::timeout(REQUEST_TIMEOUT, client.fetch_text(path_segments, "")).await;
    serde_json::from_str(&text.ok()?.ok()?).ok()
}

/// Reads the mapping of `index`, or else every template. False if the API key may read neither.
pub async fn detect_day_first_format(client: &ClusterClient, index: &str) -> bool {
    if let Some(mapping) = fetch_definition(client, &[index, "_mapping"]).await {
        return declares_day_first_format(&mapping);
    }
    let requests = ["_index_template", "_component_template", "_template"]
        .map(async |path| fetch_definition(client, &[path]).await);
    futures::future::join_all(requests).await.iter().flatten().any(declares_day_first_format)
}
