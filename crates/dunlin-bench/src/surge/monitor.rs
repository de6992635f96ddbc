//! Samples the cluster while the timeline runs, and prints progress.

use std::time::Duration;

use anyhow::{Context, Result};

use super::generator::Generator;
use super::results::{ClusterSample, Counter};
use crate::clock::{get_time_ms, sleep_ms};
use crate::http::{HttpClient, Request};
use crate::metrics::{TierMonitor, sample_store};
use crate::table::format_optional_number;

const PROGRESS_INTERVAL_SECONDS: usize = 5;

#[derive(Clone)]
pub struct Topology {
    pub coordinators: Vec<String>,
    pub indexers: Vec<String>,
    pub normal_searchers: Vec<String>,
    pub surge_searchers: Vec<String>,
    pub blob_services: Vec<String>,
}

impl Topology {
    pub fn list_searchers(&self) -> Vec<String> {
        [self.normal_searchers.as_slice(), &self.surge_searchers].concat()
    }
}

/// Takes a sample each second, or as often as a large tier allows, until the timeline ends.
pub async fn sample_cluster(
    generator: Generator,
    topology: Topology,
    client: HttpClient,
    blob_client: HttpClient,
) {
    let [mut indexers, mut normal, mut surge] =
        [&topology.indexers, &topology.normal_searchers, &topology.surge_searchers]
            .map(|tier| TierMonitor::new(tier));
    let mut ticks = tokio::time::interval(Duration::from_secs(1));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    while generator.get_elapsed_ms() < generator.dataset.timeline.end_ms {
        ticks.tick().await;
        let elapsed_ms = generator.get_elapsed_ms();
        let (indexers, normal_searchers, surge_searchers, store) = tokio::join!(
            indexers.sample_tier(&client),
            normal.sample_tier(&client),
            surge.sample_tier(&client),
            sample_store(&blob_client, &topology.blob_services)
        );
        generator.results.lock().samples.push(ClusterSample {
            elapsed_ms,
            ready_indexer_count: generator.indexers.count_ready(),
            ready_searcher_count: generator.searchers.count_ready(),
            indexers,
            normal_searchers,
            surge_searchers,
            store,
        });
    }
}

/// The size and the number of shards of the indexes whose names start with `index_prefix`.
pub async fn describe_layout(client: &HttpClient, address: &str, index_prefix: &str) -> Result<String> {
    let request = Request::new_get(format!("/_cat/shards/{index_prefix}-*?format=json&bytes=b&h=docs,store"));
    let rows = client.fetch_json(address, &request).await?;
    let rows = rows.as_array().context("_cat/shards did not return an array")?;
    let [line_count, byte_count] = ["docs", "store"]
        .map(|column| rows.iter().filter_map(|row| row[column].as_str()?.parse::<f64>().ok()).sum::<f64>());
    Ok(format!(
        "The indexes ended with {} shards in all, and {:.1} bytes per line.",
        rows.len(),
        byte_count / line_count
    ))
}

pub async fn print_preload_progress(generator: &Generator) -> ! {
    let start_ms = get_time_ms();
    loop {
        sleep_ms(PROGRESS_INTERVAL_SECONDS as u64 * 1_000).await;
        let results = generator.results.lock();
        let (line_count, seconds) =
            (results.get_count(Counter::AcknowledgedLines), (get_time_ms() - start_ms) / 1e3);
        let failure = results
            .failures
            .iter()
            .next()
            .map_or(String::new(), |(cause, count)| format!("; {count} times {cause:.140}"));
        let settings = &generator.dataset.settings;
        let share =
            (line_count * settings.generator_count as u64) as f64 / settings.get_preload_line_count() as f64;
        eprintln!(
            "{seconds:4.0} s preload   {line_count} lines ({:.0}%), {:.0}/s, about {:.0} s left{failure}",
            100.0 * share,
            line_count as f64 / seconds,
            (seconds / share - seconds).max(0.0)
        );
    }
}

/// Latencies are those of the requests that were scheduled in a recent window and have ended.
pub async fn print_progress(generator: &Generator) -> ! {
    let mut reported_violation_count = 0;
    loop {
        sleep_ms(PROGRESS_INTERVAL_SECONDS as u64 * 1_000).await;
        let elapsed_ms = generator.get_elapsed_ms();
        let end_second = ((elapsed_ms / 1e3) as usize).saturating_sub(1);
        let results = generator.results.lock();
        let window = results.merge_seconds(end_second.saturating_sub(PROGRESS_INTERVAL_SECONDS), end_second);
        eprintln!(
            "{:4.0} s {:9} {} searchers | searches {}/s p50 {} p99 {} ms | bulks p99 {} ms | \
             failed {}+{} | checked {}, wrong {}",
            elapsed_ms / 1e3,
            generator.dataset.timeline.get_phase_name(elapsed_ms),
            generator.searchers.count_ready(),
            window.searches.get_count() / PROGRESS_INTERVAL_SECONDS as u64,
            format_optional_number(window.searches.get_quantile_ms(0.5)),
            format_optional_number(window.searches.get_quantile_ms(0.99)),
            format_optional_number(window.bulks.get_quantile_ms(0.99)),
            results.get_count(Counter::FailedSearches),
            results.get_count(Counter::FailedBulks),
            results.get_count(Counter::CheckedAnswers),
            results.get_count(Counter::Violations),
        );
        if reported_violation_count == 0 {
            results.violations.iter().take(1).for_each(|violation| eprintln!("VIOLATION {violation}"));
        }
        reported_violation_count = results.violations.len();
    }
}
