//! The latency of the query of `dunlin patterns` over the last hour of one index.

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::cluster::compute_median;
use super::figures::FigureList;
use super::workload::LoadedCluster;
use crate::clock::get_time_ms;
use crate::http::{Method, Request};
use crate::surge::dataset::HOUR_MS;
use crate::surge::fields::Field;
use crate::table::Target::AtMost;

const TARGET_ROW_COUNT: u64 = 100_000_000;
const WARMUP_COUNT: usize = 2;
const SAMPLE_COUNT: usize = 5;

/// Fails unless the patterns of each answer count every line in range.
pub async fn measure_patterns(cluster: &LoadedCluster, list: &mut FigureList) -> Result<()> {
    let (nodes, service) = (&cluster.nodes, &cluster.generator.dataset.services[0]);
    let (field, index_name) = (service.shape.get_field_path(Field::Message), &service.index_name);
    let (mut latencies_ms, mut costs_ns) = (Vec::new(), Vec::new());
    for _ in 0..WARMUP_COUNT + SAMPLE_COUNT {
        // Each query compares with its own time, so that no result cache serves it.
        let now_ms = get_time_ms() as i64;
        let query = format!(
            "FROM {index_name} | EVAL is_current = @timestamp >= TO_DATETIME({})
             | STATS count = COUNT(*) WHERE is_current, earlier_count = COUNT(*) WHERE NOT is_current,
               first_time = MIN(@timestamp) WHERE is_current, example = FIRST({field}, @timestamp) WHERE is_current
               BY pattern = CATEGORIZE({field})
             | INLINE STATS line_count = SUM(count + earlier_count) | SORT count DESC | LIMIT 20
             | KEEP line_count, count, earlier_count, first_time, pattern, example",
            now_ms - HOUR_MS / 2
        );
        let range = json!({"range": {"@timestamp": {"gte": now_ms - HOUR_MS, "lt": now_ms, "format": "epoch_millis"}}});
        let count_lines = async || {
            let body = json!({"size": 0, "track_total_hits": true, "query": range});
            nodes.send_search(index_name, &body).await?["hits"]["total"]["value"].as_u64().context("no total")
        };
        let request = Request::new(
            Method::POST,
            "/_query?timeout=120s",
            json!({"query": query, "filter": range}).to_string(),
        );
        let min_count = count_lines().await?;
        let (start_ms, start_cpu_ms) = (get_time_ms(), cluster.read_searcher_cpu_ms()?);
        let response = nodes.client.fetch_json(&nodes.searchers[0].address, &request).await?;
        latencies_ms.push(get_time_ms() - start_ms);
        costs_ns.push(1e6 * (cluster.read_searcher_cpu_ms()? - start_cpu_ms) / min_count as f64);
        // Late lines keep arriving.
        let (line_count, expected) = (&response["values"][0][0], min_count..=count_lines().await?);
        let is_expected = line_count.as_u64().is_some_and(|count| expected.contains(&count));
        ensure!(is_expected, "the patterns count {line_count} lines, expected {expected:?}");
    }
    let [latency_ms, cost_ns] =
        [latencies_ms, costs_ns].map(|mut values| compute_median(values.split_off(WARMUP_COUNT)));
    let name = format!("patterns on {} cores", nodes.searchers[0].cores.0.len());
    list.add_with_target(name, latency_ms, "ms", AtMost(1_000.0), TARGET_ROW_COUNT);
    list.add_figure("patterns, CPU per row in range", cost_ns, "ns");
    Ok(())
}
