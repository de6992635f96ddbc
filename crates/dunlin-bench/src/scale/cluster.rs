//! The local cluster of a `scale` benchmark, and its counters.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::clock::{get_time_ms, sleep_ms};
use crate::cores::CoreList;
use crate::http::{HttpClient, Method, Request, check_bulk_response};
use crate::local_cluster::{LocalCluster, LocalOptions, NodeSpec, allocate_addresses};
use crate::metrics::{StoreSample, parse_metric, sample_store};

const MAX_ATTEMPT_COUNT: usize = 100;
const MERGE_TIMEOUT_MS: f64 = 600_000.0;
/// Merges have ended when the number of segments has fallen by under `MIN_MERGED_SHARE` for longer than a commit takes.
const MERGE_QUIET_MS: f64 = 12_000.0;
/// An index that has been quiet for a minute merges further, as old data would have long ago.
const IDLE_MERGE_DELAY_MS: u64 = 65_000;
/// Longer than the interval at which a shard plans its id directories.
const DIRECTORY_QUIET_MS: f64 = 25_000.0;
const MIN_MERGED_SHARE: f64 = 0.05;

#[derive(clap::Args, Clone)]
pub struct ClusterOptions {
    /// Receives the nodes' logs.
    #[arg(long, default_value = "target/bench/scale")]
    pub output_dir: PathBuf,
    /// The blob service's profile.
    #[arg(long, default_value = "cloud")]
    pub store_profile: String,
    #[command(flatten)]
    pub local: LocalOptions,
}

/// The nodes of one role. Each is pinned to `core_count` cores, which nodes share if there are too few.
pub struct Tier {
    pub node_count: usize,
    pub core_count: usize,
    pub arguments: Vec<String>,
    /// Of indexers. `None` leaves the coordinator's default.
    pub shards_per_node: Option<usize>,
}

impl Tier {
    pub fn new(node_count: usize, core_count: usize) -> Self {
        Self { node_count, core_count, arguments: Vec::new(), shards_per_node: None }
    }
}

pub struct ScaleCluster {
    pub cluster: LocalCluster,
    pub client: HttpClient,
    pub coordinator: NodeSpec,
    pub indexers: Vec<NodeSpec>,
    pub searchers: Vec<NodeSpec>,
}

impl ScaleCluster {
    pub async fn start(options: &ClusterOptions, indexers: Tier, searchers: Tier) -> Result<Self> {
        let all_cores = CoreList::resolve_option(options.local.cores.as_ref())?;
        let mut addresses = allocate_addresses(2 + indexers.node_count + searchers.node_count)?;
        let mut cluster = LocalCluster::new(&options.local, addresses.remove(0), &options.output_dir)?;
        cluster.start_blob_service(&all_cores, &[format!("--profile={}", options.store_profile)]).await?;
        let arguments = indexers.shards_per_node.iter().map(|count| format!("--shards-per-indexer={count}"));
        let coordinator = NodeSpec::new("coordinator", &addresses.remove(0), &all_cores, arguments.collect());
        let mut cores = all_cores.0.iter().copied().cycle();
        let [indexers, searchers] = [("indexer", indexers), ("searcher", searchers)].map(|(role, tier)| {
            let create_node = |address: String| {
                let cores = CoreList(cores.by_ref().take(tier.core_count).collect());
                NodeSpec::new(role, &address, &cores, tier.arguments.clone())
            };
            addresses.drain(..tier.node_count).map(create_node).collect::<Vec<_>>()
        });
        cluster
            .start_nodes(&[std::slice::from_ref(&coordinator), &indexers[..], &searchers[..]].concat())
            .await?;
        let started = Self { cluster, client: HttpClient::new(None), coordinator, indexers, searchers };
        started.wait_until_green().await?;
        Ok(started)
    }

    async fn wait_until_green(&self) -> Result<()> {
        let health = Request::new_get("/_cluster/health?wait_for_status=green&timeout=60s");
        self.client.fetch_body(&self.indexers[0].address, &health).await.map(drop)
    }

    pub async fn restart_blob_service(&mut self, profile: &str) -> Result<()> {
        self.cluster.processes.remove(&self.cluster.blob_address);
        self.cluster.start_blob_service(&self.coordinator.cores, &[format!("--profile={profile}")]).await?;
        self.wait_until_green().await
    }

    /// Kills all of them at once, so that none passes segments on.
    pub async fn restart_indexers_without_caches(&mut self) -> Result<()> {
        self.indexers = self.indexers.iter().map(NodeSpec::disable_caches).collect();
        self.cluster.start_nodes(&self.indexers).await?;
        // The health lags, but a count needs every shard's new owner.
        self.cluster.wait_until_ready(&self.searchers[0].address, "/_count?wait_for_writes=true").await
    }

    /// The value of the metric `dunlin_{name}` on each of `nodes`.
    pub async fn read_metrics(&self, nodes: &[NodeSpec], name: &str) -> Result<Vec<f64>> {
        let (request, mut values) = (Request::new_get("/metrics"), Vec::new());
        for node in nodes {
            let body = self.client.fetch_body(&node.address, &request).await?;
            let value = parse_metric(&String::from_utf8_lossy(&body), &format!("dunlin_{name}"));
            values.push(value.with_context(|| format!("{} has no metric dunlin_{name}", node.address))?);
        }
        Ok(values)
    }

    pub async fn sum_metric(&self, nodes: &[NodeSpec], name: &str) -> Result<f64> {
        Ok(self.read_metrics(nodes, name).await?.iter().sum())
    }

    /// The largest resident memory that any of `nodes` has had, in MiB.
    pub fn read_peak_resident_mb(&self, nodes: &[NodeSpec]) -> Result<f64> {
        let read_peak = |node: &NodeSpec| {
            let process_id = self.cluster.processes[&node.address].get_id();
            let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
            let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
            anyhow::Ok(line.trim_end_matches("kB").trim().parse::<f64>()? / 1_024.0)
        };
        nodes.iter().try_fold(0.0, |peak: f64, node| Ok(peak.max(read_peak(node)?)))
    }

    pub async fn read_store_statistics(&self) -> Result<StoreSample> {
        let addresses = std::slice::from_ref(&self.cluster.blob_address);
        sample_store(&self.client, addresses).await.context("the blob service sent no statistics")
    }

    /// Of each shard that has a segment.
    pub async fn list_segment_counts(&self) -> Result<Vec<u64>> {
        let request = Request::new_get("/_cat/owners?format=json");
        let shards = self.client.fetch_json(&self.indexers[0].address, &request).await?;
        let shards = shards.as_array().context("_cat/owners returned no array")?;
        let counts = shards.iter().filter_map(|shard| shard["segments"].as_str()?.parse().ok());
        Ok(counts.filter(|&count| count > 0).collect())
    }

    pub async fn wait_for_merges(&self) -> Result<()> {
        let start_ms = get_time_ms();
        let (mut reference_count, mut reference_ms) = (f64::INFINITY, start_ms);
        while get_time_ms() < reference_ms + MERGE_QUIET_MS {
            ensure!(
                get_time_ms() < start_ms + MERGE_TIMEOUT_MS,
                "merges continue after {MERGE_TIMEOUT_MS} ms"
            );
            let segment_count = self.list_segment_counts().await?.iter().sum::<u64>() as f64;
            if segment_count < reference_count * (1.0 - MIN_MERGED_SHARE) {
                (reference_count, reference_ms) = (segment_count, get_time_ms());
            }
            sleep_ms(1_000).await;
        }
        Ok(())
    }

    /// Old data would have had its id directories long ago. Releases without them have no such metric.
    async fn wait_for_directories(&self) -> Result<()> {
        let start_ms = get_time_ms();
        let mut busy_ms = start_ms;
        while get_time_ms() < busy_ms + DIRECTORY_QUIET_MS {
            let job_count = self.sum_metric(&self.indexers, "indexer_pending_directory_jobs").await;
            if job_count.is_ok_and(|count| count > 0.0) {
                busy_ms = get_time_ms();
            }
            sleep_ms(500).await;
        }
        eprintln!("Id directories took a further {:.0} s.", (busy_ms - start_ms) / 1e3);
        Ok(())
    }

    /// Waits for the merges and id directories that old data would have had long ago.
    pub async fn wait_until_settled(&self) -> Result<()> {
        // A searched index merges further too. Otherwise those merges' reads would count as the searches'.
        let count = Request::new_get("/_count");
        for _ in 0..IDLE_MERGE_DELAY_MS / 5_000 {
            self.client.send_request(&self.searchers[0].address, &count).await?;
            sleep_ms(5_000).await;
        }
        self.wait_for_merges().await?;
        self.wait_for_directories().await
    }

    /// The GETs of data objects, and the bytes read of all objects.
    pub async fn read_store_counters(&self) -> Result<[f64; 2]> {
        let statistics =
            self.client.fetch_json(&self.cluster.blob_address, &Request::new_get("/_admin/stats")).await?;
        let prefixes: BTreeMap<String, BTreeMap<String, f64>> =
            serde_json::from_value(statistics["prefixes"].clone())?;
        let data_prefixes = prefixes.iter().filter(|(name, _)| name.starts_with("data-"));
        Ok([
            data_prefixes.map(|(_, counts)| counts["reads"]).sum(),
            serde_json::from_value(statistics["bytes_read"].clone())?,
        ])
    }

    pub async fn send_search(&self, expression: &str, body: &Value) -> Result<Value> {
        let request = Request::new(Method::POST, format!("/{expression}/_search"), body.to_string());
        self.client.fetch_json(&self.searchers[0].address, &request).await
    }

    /// Fails unless the indexes of `expression` hold `expected_count` documents.
    pub async fn check_document_count(&self, expression: &str, expected_count: u64) -> Result<()> {
        let request = Request::new_get(format!("/{expression}/_count?wait_for_writes=true"));
        let count = &self.client.fetch_json(&self.searchers[0].address, &request).await?["count"];
        ensure!(*count == expected_count, "[{expression}] has {count} documents, expected {expected_count}");
        Ok(())
    }
}

/// Fails unless each of the `item_count` items of `body` succeeds.
pub async fn send_bulk(client: &HttpClient, address: &str, body: String, item_count: u64) -> Result<()> {
    let response = client.send_request(address, &Request::new(Method::POST, "/_bulk", body)).await?;
    check_bulk_response(&response, item_count)
}

/// Repeats the bulk while it is refused with 429, which means that nothing was written.
pub async fn send_bulk_until_accepted(
    client: &HttpClient,
    address: &str,
    index_name: &str,
    body: String,
) -> Result<()> {
    let request = Request::new(Method::POST, format!("/{index_name}/_bulk?filter_path=errors"), body);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let response = client.send_request(address, &request).await?;
        if response.status != 429 {
            ensure!(response.get_body() == r#"{"errors":false}"#, response.describe_failure());
            return Ok(());
        }
        sleep_ms(200).await;
    }
    anyhow::bail!("a bulk was refused {MAX_ATTEMPT_COUNT} times")
}

/// `values` must not be empty.
pub fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
