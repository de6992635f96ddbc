//! Production nodes in one process, on a network and a bucket in memory.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::CacheConfig;
use dunlin_catalog::ResolveOptions;
use dunlin_cluster::{Address, MemoryNetwork, Role, RpcConfig};
use dunlin_core::{Environment, Result, TimeRange, format_error};
use dunlin_indexer::IndexerConfig;
use dunlin_node::{Node, NodeClients, NodeConfig, NodeResources};
use dunlin_query::{Literal, Predicate, Query, RangeBound, SearchRequest, TrackTotalHits};
use dunlin_schema::TIMESTAMP_FIELD;
use dunlin_searcher::{IndexExpression, SearchCall, SearchTarget};
use dunlin_store::{LatencyProfile, MemoryBackend, Store};
use futures::future::try_join_all;

pub struct RunningNode {
    pub node: Node,
    environment: Environment,
}

impl RunningNode {
    /// The value of the metric `dunlin_{name}`.
    pub fn get_metric(&self, name: &str) -> f64 {
        let (text, prefix) =
            (self.environment.encode_metrics().unwrap_or_default(), format!("dunlin_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap_or(f64::NAN)
    }

    pub fn get_clients(&self) -> &NodeClients {
        self.node.get_clients().expect("a coordinator is not used as a client")
    }

    /// Segments that lie wholly in `time_range` are counted from the view, without a read.
    pub async fn count_rows(&self, expression: &str, time_range: TimeRange) -> Result<u64> {
        let create_bound = |time: i64| {
            let time_range = Some(TimeRange { start: time, end: time });
            Some(RangeBound {
                is_normalized: false,
                value: Literal { time_range, ..Literal::from_text("date") },
                is_inclusive: true,
            })
        };
        let predicate =
            Predicate::Range { lower: create_bound(time_range.start), upper: create_bound(time_range.end) };
        let request = SearchRequest {
            query: Query::from_predicate(TIMESTAMP_FIELD, predicate),
            size: 0,
            track_total_hits: TrackTotalHits::Exact,
            ..SearchRequest::default()
        };
        let target = SearchTarget::Expression(IndexExpression {
            text: expression.to_owned(),
            options: ResolveOptions::default(),
            scope: None,
            tenant: 0,
            parse_alias_filter: |_, _| Err(format_error!(Unsupported, "the benchmark has no alias")),
            index_clauses: Default::default(),
        });
        let call = SearchCall { target, request, options: Default::default() };
        Ok(self.get_clients().search.search(call).await?.result.total.map_or(0, |total| total.value))
    }
}

pub struct Cluster {
    pub environment: Environment,
    /// Without latency.
    pub store: Store,
    bucket: MemoryBackend,
    network: MemoryNetwork,
    node_count: u64,
    is_real_time: bool,
    indexer_config: IndexerConfig,
}

fn create_environment(is_real_time: bool, seed: u64) -> Environment {
    if is_real_time { Environment::create_production() } else { Environment::create_seeded(seed) }
}

impl Cluster {
    pub fn new(is_real_time: bool, indexer_config: IndexerConfig) -> Self {
        let environment = create_environment(is_real_time, 0);
        let bucket = MemoryBackend::new().with_clock(environment.clone());
        let store = Store::new(environment.clone(), Arc::new(bucket.clone()));
        Self {
            environment,
            store,
            bucket,
            network: MemoryNetwork::new(),
            node_count: 0,
            is_real_time,
            indexer_config,
        }
    }

    pub async fn sleep_seconds(&self, seconds: f64) {
        self.environment.sleep(Duration::from_secs_f64(seconds)).await;
    }

    /// Dropping a node stops it as a crash would.
    pub async fn start_nodes(&mut self, role: Role, count: usize) -> Result<Vec<RunningNode>> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            self.node_count += 1;
            let environment = create_environment(self.is_real_time, self.node_count);
            let address = Address::new(format!("node-{}", self.node_count));
            let resources = NodeResources {
                store_backend: Arc::new(
                    self.bucket.with_latency(self.environment.clone(), LatencyProfile::CLOUD),
                ),
                transport: self.network.create_transport(&address),
                cache_disk: None,
            };
            let config = NodeConfig {
                role,
                zone: Default::default(),
                http_address: address.to_string(),
                rpc: RpcConfig::new(address),
                cache: CacheConfig { memory_bytes: 64 << 20, disk_bytes: 0 },
                coordinator: Default::default(),
                indexer: self.indexer_config.clone(),
                searcher: Default::default(),
            };
            nodes
                .push(RunningNode { node: Node::start(&environment, resources, config).await?, environment });
        }
        try_join_all(nodes.iter().map(|running| running.node.join_cluster())).await?;
        Ok(nodes)
    }

    /// Fails after 10 minutes.
    pub async fn wait_until_served(&self, client: &RunningNode, shard_count: usize) -> Result<()> {
        for _ in 0..600 {
            self.sleep_seconds(1.0).await;
            let reports = client.get_clients().router.fetch_shard_reports(&[]).await;
            if reports.iter().filter(|report| report.status.is_some()).count() >= shard_count {
                return Ok(());
            }
        }
        Err(format_error!(Unavailable, "fewer than {shard_count} shards are served"))
    }
}
