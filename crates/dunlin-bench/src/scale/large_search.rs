//! Searches of one index of a billion lines.
//!
//! The lines are short, so that the bucket needs about 6 bytes for each. Their values are a function of the line
//! number, and the loader counts them, so every answer is checked exactly.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::cluster::{ClusterOptions, ScaleCluster, Tier, send_bulk_until_accepted};
use crate::clock::{get_time_ms, sleep_ms};
use crate::http::Request;
use crate::surge::lines::{LEVELS, hash_pair};
use crate::table::{Figure, Target};

const INDEX_NAME: &str = "large";
const BULK_LINE_COUNT: u64 = 20_000;
/// It limits the rate, and with it the replaced segments that wait for deletion.
const BULKS_PER_INDEXER: usize = 12;
const LINES_PER_MILLISECOND: u64 = 128;
const DURATION_COUNT: usize = 8;
const SETTLE_MS: u64 = 20_000;

#[derive(clap::Args)]
pub struct LargeSearchOptions {
    #[arg(long, default_value_t = 1_000_000_000)]
    line_count: u64,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    indexer_count: u16,
    #[arg(long, default_value_t = 4)]
    indexer_cores: usize,
    /// Each has one core.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=32))]
    searcher_count: u16,
    /// Searchers have no disk cache.
    #[arg(long, default_value_t = 512)]
    searcher_memory_cache_mb: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// The number of lines by level and duration.
type Counts = [[u64; DURATION_COUNT]; LEVELS.len()];

fn render_bulk(start_ms: u64, numbers: std::ops::Range<u64>) -> (String, Box<Counts>) {
    let mut body = String::with_capacity(BULK_LINE_COUNT as usize * 80);
    let mut counts: Box<Counts> = Box::new([[0; _]; _]);
    let mut digits = itoa::Buffer::new();
    for number in numbers {
        let bits = hash_pair(1, number) as usize;
        let (level, duration) = ((bits & 3).min(bits >> 2 & 3), (bits >> 4) % DURATION_COUNT);
        counts[level][duration] += 1;
        body += "{\"create\":{}}\n{\"@timestamp\":";
        body += digits.format(start_ms + number / LINES_PER_MILLISECOND);
        body.extend([r#","level":""#, LEVELS[level], r#"","duration":"#, digits.format(duration), "}\n"]);
    }
    (body, counts)
}

async fn load_lines(cluster: &ScaleCluster, line_count: u64) -> Result<Box<Counts>> {
    let start_ms = get_time_ms() as u64 - line_count / LINES_PER_MILLISECOND - 3 * 3_600_000;
    let addresses: Arc<[String]> = cluster.indexers.iter().map(|node| node.address.clone()).collect();
    let spawn_bulk = |bulk_index: u64| {
        let (client, addresses) = (cluster.client.clone(), addresses.clone());
        tokio::spawn(async move {
            let first_line = bulk_index * BULK_LINE_COUNT;
            let (body, counts) =
                render_bulk(start_ms, first_line..line_count.min(first_line + BULK_LINE_COUNT));
            send_bulk_until_accepted(
                &client,
                &addresses[bulk_index as usize % addresses.len()],
                INDEX_NAME,
                body,
            )
            .await
            .map(|()| counts)
        })
    };
    let bulks = stream::iter(0..line_count.div_ceil(BULK_LINE_COUNT)).map(spawn_bulk);
    let mut bulks = bulks.buffer_unordered(BULKS_PER_INDEXER * addresses.len()).enumerate();
    let mut totals: Box<Counts> = Box::new([[0; _]; _]);
    while let Some((bulk_index, counts)) = bulks.next().await {
        totals
            .as_flattened_mut()
            .iter_mut()
            .zip(counts??.as_flattened())
            .for_each(|(total, count)| *total += count);
        if bulk_index % 2_500 == 2_499 {
            let stored_gb = cluster.read_store_statistics().await?.stored_bytes / 1e9;
            eprintln!(
                "{} lines sent, {stored_gb:.1} GB in the bucket",
                (bulk_index as u64 + 1) * BULK_LINE_COUNT
            );
        }
    }
    Ok(totals)
}

/// The search counts and sums the durations of at least `min_duration` for each level.
async fn search_durations(cluster: &ScaleCluster, counts: &Counts, min_duration: usize) -> Result<()> {
    let body = json!({"size": 100, "track_total_hits": true, "sort": [{"@timestamp": "desc"}],
        "query": {"range": {"duration": {"gte": min_duration}}},
        "aggs": {"levels": {"terms": {"field": "level"}, "aggs": {"sum": {"sum": {"field": "duration"}}}}}});
    let response = cluster.send_search(INDEX_NAME, &body).await?;
    let buckets = response["aggregations"]["levels"]["buckets"].as_array().cloned().unwrap_or_default();
    for (level, level_counts) in LEVELS.iter().zip(counts) {
        let matches = level_counts.iter().zip(0..).skip(min_duration);
        let (count, sum) =
            matches.fold((0, 0), |(total, sum), (count, duration)| (total + count, sum + count * duration));
        let bucket = buckets.iter().find(|bucket| bucket["key"] == *level).unwrap_or(&Value::Null);
        ensure!(
            bucket["doc_count"] == count && bucket["sum"]["value"] == sum as f64,
            "level {level} has the bucket {bucket}, expected {count} lines with the sum {sum}"
        );
    }
    Ok(())
}

pub async fn measure_large_search(options: &LargeSearchOptions) -> Result<Vec<Figure>> {
    let mut indexers = Tier::new(options.indexer_count.into(), options.indexer_cores);
    let mut searchers = Tier::new(options.searcher_count.into(), 1);
    indexers.arguments = vec!["--disk-cache-mb=512".to_owned()];
    searchers.arguments = vec![
        "--disk-cache-mb=0".to_owned(),
        "--result-cache-mb=0".to_owned(),
        format!("--memory-cache-mb={}", options.searcher_memory_cache_mb),
    ];
    let cluster = ScaleCluster::start(&options.cluster, indexers, searchers).await?;
    let mut figures = Vec::new();
    let mut add_figure =
        |name: &str, value, unit| figures.push(Figure::new(name, Some(value), unit, Target::None));
    let start_ms = get_time_ms();
    let counts = load_lines(&cluster, options.line_count).await?;
    add_figure("Load", (get_time_ms() - start_ms) / 1e3, "s");
    sleep_ms(SETTLE_MS).await;
    cluster.check_document_count(INDEX_NAME, options.line_count).await?;
    let statistics = Request::new_get(format!("/{INDEX_NAME}/_stats"));
    let statistics = cluster.client.fetch_json(&cluster.indexers[0].address, &statistics).await?;
    let read_statistic = |pointer| statistics["_all"]["primaries"].pointer(pointer).and_then(Value::as_f64);
    add_figure("Segments", read_statistic("/segments/count").unwrap_or(f64::NAN), "");
    add_figure("Segment bytes", read_statistic("/store/size_in_bytes").unwrap_or(f64::NAN) / 1e9, "GB");
    add_figure("Indexer: peak resident memory", cluster.read_peak_resident_mb(&cluster.indexers)?, "MB");
    for (number, min_duration) in [(1, 1), (2, 2), (3, 3), (4, 7)] {
        let start_cpu_seconds = cluster.read_metrics(&cluster.searchers, "process_cpu_seconds").await?;
        let (start_bytes, start_ms) = (cluster.read_store_statistics().await?.bytes_read, get_time_ms());
        search_durations(&cluster, &counts, min_duration).await?;
        let seconds = (get_time_ms() - start_ms) / 1e3;
        let cpu_seconds = cluster.read_metrics(&cluster.searchers, "process_cpu_seconds").await?;
        let cpu_seconds: Vec<f64> =
            cpu_seconds.iter().zip(start_cpu_seconds).map(|(end, start)| end - start).collect();
        let read_bytes = cluster.read_store_statistics().await?.bytes_read - start_bytes;
        for (name, value, unit) in [
            ("latency", seconds, "s"),
            ("CPU of all searchers", cpu_seconds.iter().sum(), "s"),
            ("CPU of the least busy", cpu_seconds.iter().copied().fold(f64::MAX, f64::min), "s"),
            ("CPU of the busiest", cpu_seconds.iter().copied().fold(0.0, f64::max), "s"),
            ("read from the store", read_bytes / 1e9, "GB"),
        ] {
            add_figure(&format!("Search {number}, duration >= {min_duration}: {name}"), value, unit);
        }
    }
    add_figure("Searcher: peak resident memory", cluster.read_peak_resident_mb(&cluster.searchers)?, "MB");
    Ok(figures)
}
