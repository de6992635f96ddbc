//! Production nodes in one process, with thresholds that a few thousand rows exceed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dunlin_api::{ApiConfig, ApiServer};
use dunlin_cache::CacheConfig;
use dunlin_cluster::{Address, MemoryNetwork, Role, RpcConfig};
use dunlin_core::Environment;
use dunlin_indexer::IndexerConfig;
use dunlin_node::{Node, NodeConfig, NodeResources};
use dunlin_searcher::SearcherConfig;
use dunlin_segment::GroupLimits;
use dunlin_store::MemoryBackend;
use fastrand::Rng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::Value;
use tokio::net::TcpListener;

/// Far above any expected duration, so that a loaded machine fails no test.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_CORE_COUNT: usize = 4;

pub struct Cluster {
    _nodes: Vec<(Node, ApiServer)>,
    /// The coordinator, the indexer and the searchers.
    urls: Vec<String>,
    http: reqwest::Client,
}

pub struct Response {
    pub status: u16,
    pub body: Value,
}

impl std::fmt::Display for Response {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} {}", self.status, self.body)
    }
}

/// Restricts this thread, and those that it starts, to `MAX_CORE_COUNT` cores, since several paths depend on their number.
pub fn limit_cores() {
    let (allowed, mut selected) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&core| allowed.is_set(core))
        .take(MAX_CORE_COUNT)
        .for_each(|core| selected.set(core));
    sched_setaffinity(None, &selected).unwrap();
}

fn draw_indexer_config(random: &mut Rng) -> IndexerConfig {
    IndexerConfig {
        refresh_interval: Duration::from_millis(50),
        commit_interval: Duration::from_millis(random.u64(300..1_500)),
        maintenance_interval: Duration::from_millis(300),
        max_merge_bytes: random.u64(32 << 10..160 << 10),
        group_limits: GroupLimits {
            max_rows: random.u32(40..160),
            chunk_bytes: random.usize(1 << 10..6 << 10),
            ..GroupLimits::default()
        },
        min_directory_segment_count: random.usize(2..5),
        directory_row_age: Duration::ZERO,
        directory_quiet_period: Duration::from_millis(200),
        ..IndexerConfig::default()
    }
}

fn draw_searcher_config(random: &mut Rng, core_count: u64) -> SearcherConfig {
    SearcherConfig {
        result_cache_bytes: random.u64(256 << 10..16 << 20),
        reader_cache_bytes: random.u64(256 << 10..16 << 20),
        min_pruned_terms_bytes: random.usize(..256),
        min_set_index_count: random.usize(3..10),
        min_combined_segment_count: random.usize(2..5),
        min_indexed_segment_rows: random.u32(1..200),
        min_run_segment_rows: random.u32(50..100),
        max_run_segment_count: random.usize(2..5),
        min_part_rows: random.u64(4..40),
        max_local_rows_per_core: random.u64(..500) / core_count,
        max_unit_rows_per_core: random.u64(1_500..6_000) / core_count,
        min_distributed_segment_rows: random.u32(50..200),
        partition_rows: random.u64(1_000..8_000),
        old_round_bytes_per_core: random.u64(16 << 10..1 << 20),
        max_direct_lookup_segment_count: 0,
        directory_row_age: 0,
        min_owner_fetch_bytes: random.u64(1..2 << 10),
        min_offloaded_bytes: random.u64(1..8 << 10),
        max_inline_duration: Duration::from_micros(random.u64(..300)),
        warms_homes: random.u8(..4) > 0,
        min_filtered_home_count: 1,
        ..SearcherConfig::default()
    }
}

impl Cluster {
    pub async fn start(random: &mut Rng) -> Self {
        let (network, bucket, mut nodes, mut urls) =
            (MemoryNetwork::new(), MemoryBackend::new(), Vec::new(), Vec::new());
        let core_count = std::thread::available_parallelism().unwrap().get() as u64;
        let (indexer, searcher) = (draw_indexer_config(random), draw_searcher_config(random, core_count));
        let eager_number = random.usize(2..5);
        for (number, role) in
            [Role::Coordinator, Role::Indexer].into_iter().chain([Role::Searcher; 3]).enumerate()
        {
            let (environment, address) =
                (Environment::create_production(), Address::new(format!("node-{number}:1")));
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let http_address = listener.local_addr().unwrap().to_string();
            urls.push(format!("http://{http_address}"));
            let resources = NodeResources {
                store_backend: Arc::new(bucket.clone()),
                transport: network.create_transport(&address),
                cache_disk: None,
            };
            let config = NodeConfig {
                role,
                zone: Default::default(),
                http_address,
                rpc: RpcConfig::new(address),
                // Some searchers keep missing chunks.
                cache: CacheConfig {
                    memory_bytes: if number == 3 { random.u64(1 << 20..2 << 20) } else { 64 << 20 },
                    disk_bytes: 0,
                },
                coordinator: Default::default(),
                indexer: indexer.clone(),
                searcher: SearcherConfig {
                    scans_rows: role == Role::Indexer,
                    builds_indexes_eagerly: number == eager_number,
                    ..searcher.clone()
                },
            };
            let node = Node::start(&environment, resources, config).await.unwrap();
            let api = ApiServer::start(
                &environment,
                listener,
                &node,
                ApiConfig { allows_plain_api: true, ..ApiConfig::default() },
            );
            nodes.push((node, api));
        }
        futures::future::try_join_all(nodes.iter().map(|(node, _)| node.join_cluster())).await.unwrap();
        Self { _nodes: nodes, urls, http: reqwest::Client::builder().no_proxy().build().unwrap() }
    }

    /// Repeats a request that is refused or finds the cluster unavailable.
    async fn send_request(&self, method: reqwest::Method, url: String, body: String) -> Response {
        let start_time = Instant::now();
        loop {
            let request = self.http.request(method.clone(), &url).header("Content-Type", "application/json");
            let response = request.body(body.clone()).send().await.unwrap();
            let status = response.status().as_u16();
            let body = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
            if !matches!(status, 429 | 503) || start_time.elapsed() > RETRY_TIMEOUT {
                return Response { status, body };
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// A search is answered by a row scan.
    pub async fn send_to_scanner(&self, path: &str, body: &impl ToString) -> Response {
        self.send_request(reqwest::Method::POST, format!("{}{path}", self.urls[1]), body.to_string()).await
    }

    pub async fn send_to_searcher(&self, number: usize, path: &str, body: &Value) -> Response {
        let url = &self.urls[2 + number % (self.urls.len() - 2)];
        self.send_request(reqwest::Method::POST, format!("{url}{path}"), body.to_string()).await
    }

    pub async fn put_resource(&self, path: &str, body: &Value) {
        let response = self
            .send_request(reqwest::Method::PUT, format!("{}/{path}", self.urls[1]), body.to_string())
            .await;
        // An attempt with an unknown outcome may have created it.
        assert!(
            response.status == 200 || response.to_string().contains("already_exists"),
            "{path}: {response}"
        );
    }
}
