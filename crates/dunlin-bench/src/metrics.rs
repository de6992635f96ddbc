//! Reads the nodes' `/metrics` and the blob services' statistics.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::http::{HttpClient, Request};

/// Between the requests to two nodes. The responses of 1,500 at once would delay the generator's searches.
const SCRAPE_SPACING: Duration = Duration::from_millis(3);
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(900);
/// A tier's sample has the counters whose names, after `dunlin_`, start with one of these.
const SAMPLED_COUNTER_PREFIXES: [&str; 6] =
    ["rpc_", "fill_", "view_checks", "store_written_bytes", "http_response_bytes", "indexer_operations"];

/// By name and labels, as in `rpc_calls{method="ViewRequest"}`.
pub type Counters = BTreeMap<String, f64>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoreSample {
    pub get_count: f64,
    pub put_count: f64,
    pub request_count: f64,
    pub throttled_count: f64,
    pub bytes_read: f64,
    pub unique_bytes_read: Option<f64>,
    pub bytes_read_more_than_twice: Option<f64>,
    pub stored_bytes: f64,
}

/// The nodes of one tier. CPU time and counters are cumulative and include nodes that have exited.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TierSample {
    pub cpu_seconds: Option<f64>,
    pub max_resident_bytes: Option<f64>,
    pub counters: Counters,
}

/// Reads an unlabelled metric. A counter's name may have the suffix `_total`.
pub fn parse_metric(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| {
        let (line_name, value) = line.split_once(' ')?;
        (line_name.strip_suffix("_total").unwrap_or(line_name) == name).then(|| value.parse().ok())?
    })
}

fn parse_counters(text: &str) -> Counters {
    let parse_line = |line: &str| {
        let line = line.strip_prefix("dunlin_")?;
        SAMPLED_COUNTER_PREFIXES.iter().find(|prefix| line.starts_with(**prefix))?;
        let (series, value) = line.rsplit_once(' ')?;
        let (name, labels) = series.split_once("_total")?;
        Some((format!("{name}{labels}"), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

/// Adds each counter's increase to `totals`. A counter that fell belongs to a restarted node.
fn add_increases(totals: &mut Counters, previous: &Counters, current: &Counters) {
    for (name, value) in current {
        let previous_value = previous.get(name).filter(|previous_value| *previous_value <= value);
        *totals.entry(name.clone()).or_default() += value - previous_value.unwrap_or(&0.0);
    }
}

/// Accumulates the counters of a set of nodes across their exits and restarts.
pub struct TierMonitor {
    addresses: Vec<String>,
    node_counters: Vec<Counters>,
    totals: Counters,
}

impl TierMonitor {
    pub fn new(addresses: &[String]) -> Self {
        Self {
            addresses: addresses.to_vec(),
            node_counters: vec![Counters::new(); addresses.len()],
            totals: Counters::new(),
        }
    }

    pub async fn sample_tier(&mut self, client: &HttpClient) -> TierSample {
        let request = Request::new_get("/metrics");
        let fetch_metrics = async |index: usize| {
            tokio::time::sleep(SCRAPE_SPACING * index as u32).await;
            tokio::time::timeout(SCRAPE_TIMEOUT, client.fetch_body(&self.addresses[index], &request)).await
        };
        let outcomes = join_all(Vec::from_iter((0..self.addresses.len()).map(fetch_metrics))).await;
        let mut max_resident_bytes: Option<f64> = None;
        for (outcome, previous_counters) in outcomes.into_iter().zip(&mut self.node_counters) {
            let Ok(Ok(body)) = outcome else { continue };
            let text = String::from_utf8_lossy(&body);
            let mut counters = parse_counters(&text);
            let cpu_seconds = parse_metric(&text, "dunlin_process_cpu_seconds");
            counters.extend(cpu_seconds.map(|seconds| ("process_cpu_seconds".to_owned(), seconds)));
            add_increases(&mut self.totals, previous_counters, &counters);
            *previous_counters = counters;
            let resident_bytes = parse_metric(&text, "dunlin_process_resident_bytes");
            max_resident_bytes = max_resident_bytes.into_iter().chain(resident_bytes).reduce(f64::max);
        }
        TierSample {
            cpu_seconds: self.totals.get("process_cpu_seconds").copied(),
            max_resident_bytes,
            counters: self.totals.clone(),
        }
    }
}

/// Sums the statistics of the blob services. Returns `None` unless all of them answer.
pub async fn sample_store(client: &HttpClient, addresses: &[String]) -> Option<StoreSample> {
    let request = Request::new_get("/_admin/stats");
    let fetch_all = join_all(addresses.iter().map(|address| client.fetch_json(address, &request)));
    let outcomes = tokio::time::timeout(SCRAPE_TIMEOUT, fetch_all).await.ok()?;
    let statistics: Vec<Value> = outcomes.into_iter().map(Result::ok).collect::<Option<_>>()?;
    statistics.first()?;
    let sum_field =
        |pointer: &str| statistics.iter().map(|item| item.pointer(pointer)?.as_f64()).sum::<Option<f64>>();
    let request_counts =
        ["get", "put", "list", "delete", "head"].map(|kind| sum_field(&format!("/requests/{kind}")));
    Some(StoreSample {
        get_count: request_counts[0]?,
        put_count: request_counts[1]?,
        request_count: request_counts.into_iter().sum::<Option<f64>>()?,
        throttled_count: sum_field("/throttled")?,
        bytes_read: sum_field("/bytes_read")?,
        unique_bytes_read: sum_field("/unique_bytes_read"),
        bytes_read_more_than_twice: sum_field("/bytes_read_more_than_twice"),
        stored_bytes: sum_field("/stored_bytes")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_a_restart_and_omit_gauges() {
        let (mut totals, mut previous) = (Counters::new(), Counters::new());
        for value in [5, 9, 2] {
            let text =
                format!("dunlin_rpc_calls_total{{method=\"A\"}} {value}\ndunlin_rpc_inbound_connections 3");
            let current = parse_counters(&text);
            add_increases(&mut totals, &previous, &current);
            previous = current;
        }
        assert_eq!(totals, [("rpc_calls{method=\"A\"}".to_owned(), 11.0)].into());
    }
}
