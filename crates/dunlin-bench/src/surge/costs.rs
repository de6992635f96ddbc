//! Calls and bytes on the plateau, per search and per ingested line, from the nodes' counters.

use std::collections::BTreeSet;

use super::results::{ClusterSample, Results};
use super::timeline::SURGE_FACTOR;
use crate::metrics::TierSample;
use crate::table::{format_optional_number, format_table};

pub const FILL_COUNTERS: [&str; 3] = ["fill_peer_bytes", "fill_owner_bytes", "fill_store_bytes"];
pub const SENT_BYTE_COUNTERS: [&str; 3] = ["rpc_sent_bytes", "store_written_bytes", "http_response_bytes"];

#[derive(Clone, Copy, Debug)]
pub enum Tier {
    Indexers,
    Searchers,
}

impl Tier {
    fn list_counters(self, sample: &ClusterSample) -> impl Iterator<Item = (&String, &f64)> {
        let samples: Vec<&TierSample> = match self {
            Self::Indexers => vec![&sample.indexers],
            Self::Searchers => vec![&sample.normal_searchers, &sample.surge_searchers],
        };
        samples.into_iter().flat_map(|sample| &sample.counters)
    }

    /// The summed rate of the series whose names start with `prefix`, or `None` if the tier has none.
    fn compute_plateau_rate(self, results: &Results, prefix: &str) -> Option<f64> {
        let timeline = results.settings.get_timeline();
        self.compute_rate(results, prefix, (timeline.plateau_start_ms, timeline.scale_in_start_ms))
    }

    fn compute_rate(self, results: &Results, prefix: &str, period_ms: (f64, f64)) -> Option<f64> {
        let sum_series = |sample: &ClusterSample| {
            let series = self.list_counters(sample).filter(|(name, _)| name.starts_with(prefix));
            series.map(|(_, value)| *value).reduce(|sum, value| sum + value)
        };
        sum_series(results.samples.last()?)?;
        results.compute_rate(period_ms, |sample| sum_series(sample).or(Some(0.0)))
    }

    /// Divides by the searches that were scheduled.
    pub fn compute_cost_per_search(self, results: &Results, prefix: &str) -> Option<f64> {
        Some(self.compute_plateau_rate(results, prefix)? / (results.settings.search_rate * SURGE_FACTOR))
    }

    /// Divides by the lines that indexers logged, so refused lines do not lower a cost.
    pub fn compute_cost_per_line(self, results: &Results, prefix: &str) -> Option<f64> {
        let line_rate = Self::Indexers.compute_plateau_rate(results, "indexer_operations")?;
        Some(self.compute_plateau_rate(results, prefix)? / line_rate)
    }
}

/// With a full hour, only the plateau before the hot services change counts.
pub fn compute_fill_bytes_per_line(results: &Results) -> Option<f64> {
    let timeline = results.settings.get_timeline();
    let end_ms = timeline.get_plateau_time_ms(if results.settings.is_sparse { 1.0 } else { 0.5 });
    let compute_rate =
        |tier: Tier, name| tier.compute_rate(results, name, (timeline.plateau_start_ms, end_ms));
    let byte_rate: Option<f64> = FILL_COUNTERS.iter().map(|name| compute_rate(Tier::Searchers, name)).sum();
    Some(byte_rate? / compute_rate(Tier::Indexers, "indexer_operations")?)
}

/// One row for each tier and RPC method that sent anything on the plateau. Bytes include responses.
pub fn format_rpc_table(results: &Results) -> String {
    let header = [
        "Sender",
        "RPC method",
        "Calls/s",
        "Calls/search",
        "Calls/1,000 lines",
        "Bytes/search",
        "Bytes/line",
    ];
    let mut rows = vec![header.map(String::from).to_vec()];
    for tier in [Tier::Indexers, Tier::Searchers] {
        let counters = results.samples.last().into_iter().flat_map(|sample| tier.list_counters(sample));
        let methods: BTreeSet<&str> = counters.filter_map(|(name, _)| name.split('"').nth(1)).collect();
        for method in methods {
            let [calls, bytes] =
                ["calls", "sent_bytes"].map(|name| format!("rpc_{name}{{method=\"{method}\"}}"));
            let values = [
                tier.compute_plateau_rate(results, &calls),
                tier.compute_cost_per_search(results, &calls),
                tier.compute_cost_per_line(results, &calls).map(|cost| cost * 1e3),
                tier.compute_cost_per_search(results, &bytes),
                tier.compute_cost_per_line(results, &bytes),
            ];
            if tier.compute_plateau_rate(results, &bytes) > Some(0.0) {
                let cells = values.map(format_optional_number);
                rows.push([format!("{tier:?}"), method.to_owned()].into_iter().chain(cells).collect());
            }
        }
    }
    format_table(&rows)
}
