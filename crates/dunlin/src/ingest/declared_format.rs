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

async fn fetch_definition(client: &ClusterClient, path_segments: &[&str], query: &str) -> Option<Value> {
    let text = tokio::time::timeout(REQUEST_TIMEOUT, client.fetch_text(path_segments, query)).await;
    serde_json::from_str(&text.ok()?.ok()?).ok()
}

/// Which part of a date an index reads after the year.
#[derive(Clone, Copy)]
pub enum DateOrder {
    MonthFirst,
    DayFirst,
    /// The API key may not read the definitions, or they are unavailable.
    Unknown,
}

impl DateOrder {
    /// Whether the JSON `value` starts with a year, and the index reads it as the day that `dunlin ingest` does.
    pub fn reads_same_day(self, value: &str) -> bool {
        let [b'"', b'0'..=b'9', _, b'0'..=b'9', _, b'-' | b'/', rest @ ..] = value.as_bytes() else {
            return false;
        };
        match (self, rest) {
            (Self::MonthFirst, _) => true,
            // ISO 8601 defines the order of a date before a `T`.
            (Self::Unknown, [_, _, b'-', _, _, b'T', ..]) => true,
            (Self::Unknown, [_, _, b'-' | b'/', _, b'0'..=b'9', ..]) => {
                rest[3..5] > b"12"[..] || rest[3..5] == rest[..2]
            }
            _ => false,
        }
    }
}

/// Reads the mapping of `index`, or else every template.
pub async fn detect_date_order(client: &ClusterClient, index: &str) -> DateOrder {
    let mut definitions =
        vec![fetch_definition(client, &[index, "_mapping"], "ignore_unavailable=true").await];
    if definitions[0].as_ref().and_then(Value::as_object).is_none_or(|indexes| indexes.is_empty()) {
        let requests = ["_index_template", "_component_template", "_template"]
            .map(async |path| fetch_definition(client, &[path], "").await);
        definitions.extend(futures::future::join_all(requests).await);
    }
    if definitions.iter().flatten().any(declares_day_first_format) {
        DateOrder::DayFirst
    } else if definitions.iter().all(Option::is_some) {
        DateOrder::MonthFirst
    } else {
        DateOrder::Unknown
    }
}
