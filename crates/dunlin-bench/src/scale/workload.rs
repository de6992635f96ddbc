//! A cluster that holds a dataset of `surge` while its ingest continues, and the cost of searches on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};

use super::cluster::{ClusterOptions, ScaleCluster, Tier};
use crate::clock::{get_time_ms, sleep_until};
use crate::cores::CoreList;
use crate::http::Request;
use crate::local_cluster::NodeSpec;
use crate::process::ChildProcess;
use crate::surge::balancer::{Balancer, BalancerOptions};
use crate::surge::dataset::{DAY_MS, Dataset};
use crate::surge::generator::{Exchange, Generator, require_complete_answer};
use crate::surge::options::{Profile, Settings};
use crate::surge::preload::{BULKS_PER_INDEXER_CORE, Preload};
use crate::surge::query::Search;
use crate::surge::results::{Counter, Results};
use crate::surge::writers::send_live_bulks;

/// Stretches the normal phase of the surge's timeline to two hours, so that line rates stay constant.
const TIME_SCALE: f64 = 120.0;
const SEARCHER_MEMORY_MB_PER_CORE: usize = 4_096;
/// No node has a disk cache.
const INDEXER_CACHE_MB: usize = 512;
const PERCENTILE_TOLERANCE: f64 = 0.02;
/// The oracle checks at least `MIN_CHECKED_COUNT` answers of each kind, and more until it has scanned this many lines.
const CHECKED_LINES_PER_KIND: u64 = 500_000_000;
const MIN_CHECKED_COUNT: u64 = 3;

#[derive(clap::Args)]
pub struct WorkloadOptions {
    /// Measures one small size.
    #[arg(long)]
    pub quick: bool,
    /// Replaces the default sizes.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(100..))]
    sizes: Vec<u64>,
    /// Determines the lines, and the searches' fields, values and shapes.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The searcher has the last of --cores. The other processes avoid them if at least two others remain.
    #[arg(long, default_value = "8")]
    pub searcher_cores: std::num::NonZeroUsize,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

impl WorkloadOptions {
    /// In ascending order.
    pub fn list_sizes(&self, quick_size: u64, full_sizes: [u64; 3]) -> Vec<u64> {
        let mut sizes = self.sizes.clone();
        if sizes.is_empty() {
            sizes = if self.quick { vec![quick_size] } else { full_sizes.to_vec() };
        }
        sizes.sort_unstable();
        sizes.dedup();
        sizes
    }
}

/// `Profile::HotIndex` has one index, and the others have one for each service.
pub fn build_steady_settings(profile: Profile, seed: u64) -> Settings {
    Settings { seed, time_scale: TIME_SCALE, older_line_count: 0, ..Settings::for_profile(profile) }
}

pub struct Topology {
    pub indexer_count: usize,
    pub indexer_core_count: usize,
    pub shards_per_indexer: Option<usize>,
    pub searcher_core_count: usize,
    /// Whether new indexers without caches replace those of the preload, which also keep segments outside their caches.
    pub has_cold_indexers: bool,
}

impl Topology {
    pub fn new(options: &WorkloadOptions, indexer_count: usize) -> Self {
        Self {
            indexer_count,
            indexer_core_count: 4,
            shards_per_indexer: None,
            searcher_core_count: options.searcher_cores.get(),
            has_cold_indexers: false,
        }
    }
}

pub struct Sample {
    /// The oracle checks some answers of every kind.
    pub kind: String,
    pub exchange: Exchange,
}

impl Sample {
    /// Infinite for a failed search.
    pub fn get_latency_ms(&self) -> f64 {
        let Exchange { sent_ms, received_ms, response, .. } = &self.exchange;
        if response.is_ok() { received_ms - sent_ms } else { f64::INFINITY }
    }
}

pub struct LoadedCluster {
    pub nodes: ScaleCluster,
    pub generator: Generator,
    /// Runs the shippers and the health checks. `None` only while this is dropped.
    runtime: Option<Runtime>,
    all_cores: CoreList,
    /// The cores of every process but the searcher, after the preload.
    other_cores: CoreList,
}

impl Drop for LoadedCluster {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
        let _ = self.all_cores.pin_current_process();
    }
}

impl LoadedCluster {
    /// Starts the nodes, and sends no line yet.
    pub async fn start(options: &ClusterOptions, topology: Topology, dataset: Dataset) -> Result<Self> {
        let all_cores = CoreList::resolve_option(options.local.cores.as_ref())?;
        let (other_cores, searcher_cores) =
            all_cores.0.split_at(all_cores.0.len().saturating_sub(topology.searcher_core_count));
        let other_cores =
            if other_cores.len() < 2 { all_cores.clone() } else { CoreList(other_cores.to_vec()) };
        let list_cache_arguments =
            |memory_mb| vec![format!("--memory-cache-mb={memory_mb}"), "--disk-cache-mb=0".to_owned()];
        let mut indexers = Tier::new(topology.indexer_count, topology.indexer_core_count);
        indexers.arguments = list_cache_arguments(INDEXER_CACHE_MB);
        indexers.shards_per_node = topology.shards_per_indexer;
        let mut searchers = Tier::new(1, searcher_cores.len());
        let memory_mb = SEARCHER_MEMORY_MB_PER_CORE * topology.searcher_core_count;
        searchers.arguments = list_cache_arguments(memory_mb / 2);
        searchers.arguments.push(format!("--memory-limit-mb={memory_mb}"));
        let mut nodes = ScaleCluster::start(options, indexers, searchers).await?;
        nodes.searchers[0].cores = CoreList(searcher_cores.to_vec());

        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(all_cores.0.len()).enable_all().build()?;
        // The generator knows no searcher, so that its freshness probes add nothing to the cost of the searches.
        let [indexers, searchers] = [&nodes.indexers[..], &[]].map(|tier| {
            let addresses: Vec<String> = tier.iter().map(|node| node.address.clone()).collect();
            let options = BalancerOptions {
                ready_path: "/_ready",
                generator_index: 0,
                generator_count: 1,
                is_sticky: false,
            };
            let _context = runtime.enter();
            Balancer::start(&addresses, nodes.client.with_new_pool(), &nodes.client.with_new_pool(), options)
        });
        let generator = Generator {
            index: 0,
            ledgers: Arc::new(dataset.shippers.iter().map(|_| Default::default()).collect()),
            results: Arc::new(Mutex::new(Results::new(&dataset.settings, 0))),
            dataset: Arc::new(dataset),
            indexers,
            searchers,
            faulted_services: Arc::default(),
            percentile_tolerance: PERCENTILE_TOLERANCE,
        };
        let cluster = Self { nodes, generator, runtime: Some(runtime), all_cores, other_cores };
        cluster.generator.indexers.wait_until_ready(topology.indexer_count).await?;
        Ok(cluster)
    }

    /// Preloads the dataset that `build_dataset` returns for a `preload_end_ms` and a `start_ms`. Returns at
    /// `start_ms`, when the preload's merges have ended and lines arrive at the dataset's rate.
    pub async fn start_with_ingest(
        options: &ClusterOptions,
        topology: Topology,
        build_dataset: impl Fn(i64, i64) -> Dataset,
    ) -> Result<Self> {
        let (preload_end_ms, has_cold_indexers) = (get_time_ms() as i64, topology.has_cold_indexers);
        // Store latency would only slow the preload down.
        let preload_options = ClusterOptions { store_profile: "none".to_owned(), ..options.clone() };
        let mut cluster =
            Self::start(&preload_options, topology, build_dataset(preload_end_ms, preload_end_ms + DAY_MS))
                .await?;
        cluster.pin_processes(&cluster.all_cores)?;
        let sent_until_ms = cluster.get_runtime().spawn(cluster.create_preload().send_lines()).await??;
        let preload_seconds = (get_time_ms() - preload_end_ms as f64) / 1e3;
        if has_cold_indexers {
            cluster.nodes.wait_until_settled().await?;
            cluster.nodes.restart_indexers_without_caches().await?;
        }
        cluster.nodes.restart_blob_service(&options.store_profile).await?;
        cluster.pin_processes(&cluster.other_cores)?;
        let start_ms = get_time_ms() as i64 + 1_000;
        cluster.generator.dataset = Arc::new(build_dataset(preload_end_ms, start_ms));
        cluster.get_runtime().spawn(send_live_bulks(cluster.generator.clone(), sent_until_ms));
        sleep_until(start_ms as f64).await;
        cluster.nodes.wait_for_merges().await?;
        let line_count = cluster.generator.results.lock().get_count(Counter::AcknowledgedLines);
        eprintln!(
            "Loaded {line_count} lines in {preload_seconds:.0} s. The bucket has {:.1} GB. Segments per shard: {:?}",
            cluster.nodes.read_store_statistics().await?.stored_bytes / 1e9,
            cluster.nodes.list_segment_counts().await?,
        );
        Ok(cluster)
    }

    pub fn get_runtime(&self) -> &Handle {
        self.runtime.as_ref().expect("the runtime exists until drop").handle()
    }

    pub fn create_preload(&self) -> Preload {
        let core_count: usize = self.nodes.indexers.iter().map(|node| node.cores.0.len()).sum();
        Preload {
            generator: self.generator.clone(),
            concurrency: BULKS_PER_INDEXER_CORE * core_count,
            expected_seconds: 60.0,
        }
    }

    /// Pins the searcher to its own cores, and this and every other process to `cores`.
    pub fn pin_processes(&self, cores: &CoreList) -> Result<()> {
        let searcher = &self.nodes.searchers[0];
        for (address, process) in &self.nodes.cluster.processes {
            if *address == searcher.address { &searcher.cores } else { cores }
                .pin_process(process.get_id())?;
        }
        cores.pin_current_process()
    }

    pub fn read_cpu_ms(&self, nodes: &[NodeSpec]) -> Result<f64> {
        nodes
            .iter()
            .map(|node| Ok(1e3 * self.nodes.cluster.processes[&node.address].read_cpu_seconds()?))
            .sum()
    }

    pub fn read_searcher_cpu_ms(&self) -> Result<f64> {
        self.read_cpu_ms(&self.nodes.searchers)
    }

    /// Of this process and the blob service.
    pub fn read_support_cpu_ms(&self) -> Result<f64> {
        let blob_service = &self.nodes.cluster.processes[&self.nodes.cluster.blob_address];
        Ok(1e3
            * (blob_service.read_cpu_seconds()?
                + ChildProcess::read_process_cpu_seconds(std::process::id())?))
    }

    /// Replaces the searcher by a new process on the first `core_count` of its cores, with the same memory.
    pub async fn restart_searcher(&mut self, core_count: usize) -> Result<()> {
        let mut searcher = self.nodes.searchers[0].clone();
        searcher.cores.0.truncate(core_count);
        self.nodes.cluster.restart_node(&searcher).await
    }

    pub async fn send_search(&self, kind: impl Into<String>, search: Search) -> Sample {
        self.send_request(kind, search.build_request(&self.generator.dataset), search).await
    }

    /// The answer to `request` must be that to `search`. Its timeout is long, so that a slow search has a cost too.
    pub async fn send_request(
        &self,
        kind: impl Into<String>,
        mut request: Request,
        search: Search,
    ) -> Sample {
        request.path += if request.path.ends_with("/_search") { "?timeout=120s" } else { "" };
        let sent_ms = get_time_ms();
        let response = self.nodes.client.send_request(&self.nodes.searchers[0].address, &request).await;
        let received_ms = get_time_ms();
        let response = response.and_then(require_complete_answer);
        Sample {
            kind: kind.into(),
            exchange: Exchange { search, sent_ms, received_ms, backend_index: 0, response },
        }
    }

    /// Fails on a wrong answer. Returns the number of failed searches, plus that of the bulks that have failed since
    /// the last call. The oracle runs after a measurement, so that it takes no memory bandwidth from the searcher.
    pub async fn check_answers(&self, samples: Vec<Sample>) -> Result<u64> {
        let (mut failure_count, mut exchanges_by_kind) = (0, BTreeMap::<String, Vec<Exchange>>::new());
        for Sample { kind, exchange } in samples {
            if let Err(error) = &exchange.response {
                failure_count += 1;
                eprintln!("A search of the kind [{kind}] failed: {error:#}");
            } else {
                exchanges_by_kind.entry(kind).or_default().push(exchange);
            }
        }
        let line_count = self.generator.dataset.settings.get_preload_line_count().max(1);
        let max_count = (CHECKED_LINES_PER_KIND / line_count).max(MIN_CHECKED_COUNT) as usize;
        let exchanges = exchanges_by_kind.into_values().flat_map(|exchanges| {
            let stride = (exchanges.len() / max_count).max(1);
            exchanges.into_iter().step_by(stride).take(max_count)
        });
        let spawn_check = |exchange: Exchange| {
            let generator = self.generator.clone();
            self.get_runtime().spawn_blocking(move || generator.verify_exchange(&exchange))
        };
        let verdicts: Vec<_> = stream::iter(exchanges)
            .map(spawn_check)
            .buffer_unordered(self.other_cores.0.len())
            .try_collect()
            .await?;
        let mut results = self.generator.results.lock();
        ensure!(results.violations.is_empty(), "wrong answers:\n{}", results.violations.join("\n"));
        let matched_count = verdicts.iter().flatten().filter(|verified| verified.total > 0).count();
        eprintln!(
            "The oracle accepted {} answers, of which {matched_count} have a matching line",
            verdicts.len()
        );
        for (cause, count) in std::mem::take(&mut results.failures) {
            eprintln!("{count} times: {cause}");
        }
        let bulk_counts =
            [Counter::FailedBulks, Counter::UnsentRequests].map(|name| results.counters.remove(&name));
        Ok(failure_count + bulk_counts.into_iter().flatten().sum::<u64>())
    }
}
