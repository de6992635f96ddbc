//! A cluster of indexers whose assignment the test sets.

mod backend;
mod client;
mod host;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use backend::{Fault, FaultBackend, Method};
pub use client::*;
use dunlin_cache::{ByteCache, CacheConfig, MemoryDisk};
use dunlin_cluster::{ClusterState, Member, Membership, MemoryNetwork, Role, RpcClient, RpcServer};
use dunlin_core::{Environment, MonotonicTime, NodeId, Result, ShardId};
use dunlin_indexer::{Indexer, IndexerConfig, StoreReport, verify_store};
use dunlin_protocol::{Rpc, ShardStatusRequest};
use dunlin_store::{LatencyProfile, MemoryBackend, Store};
pub use host::{QUEUED_TENANT, TestHost};
use parking_lot::Mutex;

pub const SHARD_COUNT: u16 = 3;
pub const SECOND: i64 = 1_000_000_000;

pub struct TestNode {
    pub host: TestHost,
    pub backend: FaultBackend,
    pub store: Store,
    pub indexer: Indexer,
    pub environment: Environment,
    pub member: Arc<Member>,
    pub membership: Membership,
    pub server: RpcServer,
    has_frozen_state: AtomicBool,
}

impl TestNode {
    /// The value of the metric `dunlin_indexer_{name}`.
    pub fn get_metric(&self, name: &str) -> u64 {
        let (text, prefix) = (self.environment.encode_metrics().unwrap(), format!("dunlin_indexer_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

pub struct Cluster {
    pub environment: Environment,
    pub bucket: MemoryBackend,
    /// Without latency or faults.
    pub store: Store,
    config: IndexerConfig,
    network: MemoryNetwork,
    pub rpc_client: RpcClient,
    _server: RpcServer,
    nodes: Mutex<Vec<Arc<TestNode>>>,
    state: Mutex<ClusterState>,
    batch_numbers: Mutex<BatchNumbers>,
}

/// Short leases, and small pages and merges, so that little data reaches every code path.
pub fn create_short_config() -> IndexerConfig {
    IndexerConfig {
        commit_interval: Duration::from_secs(3),
        manifest_page_bytes: 1_024,
        history_age: Duration::ZERO,
        release_timeout: Duration::from_secs(5),
        view_lease: Duration::from_secs(40),
        maintenance_interval: Duration::from_secs(2),
        sparse_bundle_delay: Duration::from_secs(10),
        bundle_purge_delay: Duration::from_secs(30),
        sweep_interval: Duration::from_secs(30),
        ..IndexerConfig::default()
    }
}

impl Cluster {
    /// Node 0 serves every shard when this returns.
    pub async fn start(seed: u64, node_count: usize, config: IndexerConfig) -> Self {
        let memory_bytes = Environment::create_seeded(seed).get_memory_budget().get_capacity();
        Self::start_with_memory(seed, node_count, config, memory_bytes).await
    }

    /// Each node has a memory budget of `memory_bytes`.
    pub async fn start_with_memory(
        seed: u64,
        node_count: usize,
        config: IndexerConfig,
        memory_bytes: usize,
    ) -> Self {
        let environment = Environment::create_seeded(seed).with_memory_budget(memory_bytes);
        let (bucket, network) = (MemoryBackend::new().with_clock(environment.clone()), MemoryNetwork::new());
        let server = network.start_server(&environment, "client").await.unwrap();
        let cluster = Self {
            store: Store::new(environment.clone(), Arc::new(bucket.clone())),
            environment,
            bucket,
            config,
            network,
            rpc_client: server.get_client(),
            _server: server,
            nodes: Mutex::default(),
            state: Mutex::new(ClusterState {
                shard_owners: vec![None; SHARD_COUNT.into()],
                ..Default::default()
            }),
            batch_numbers: Mutex::default(),
        };
        for _ in 0..node_count {
            cluster.start_node().await;
        }
        cluster.assign_all_shards(0);
        cluster.wait_until_served().await;
        cluster
    }

    /// Returns the number of the node, whose cache is empty.
    pub async fn start_node(&self) -> usize {
        self.start_node_with_stores(None).await
    }

    /// See `FaultBackend::second_store_prefix`.
    pub async fn start_node_with_stores(&self, second_store_prefix: Option<String>) -> usize {
        let number = self.nodes.lock().len();
        let host = TestHost::new(self.environment.clone());
        let environment = Environment::new(Arc::new(host.clone()))
            .with_memory_budget(self.environment.get_memory_budget().get_capacity());
        let server = self.network.start_server(&environment, &format!("indexer-{number}")).await.unwrap();
        let member =
            Arc::new(Member::new(NodeId(number as u64 + 1), Role::Indexer, server.get_address().clone()));
        let membership = Membership::create_static(&environment, server.get_client(), member.id);
        let slow_bucket = self.bucket.with_latency(self.environment.clone(), LatencyProfile::CLOUD);
        let mut backend = FaultBackend::new(self.environment.clone(), slow_bucket);
        backend.second_store_prefix = second_store_prefix;
        let store = Store::new(environment.clone(), Arc::new(backend.clone()));
        let cache_config = CacheConfig { memory_bytes: 16 << 20, disk_bytes: 256 << 20 };
        let cache = ByteCache::new(environment.clone(), cache_config, Some(Arc::new(MemoryDisk::new())));
        let indexer = Indexer::start(
            &environment,
            store.clone(),
            cache,
            membership.clone(),
            &server,
            self.config.clone(),
        );
        self.nodes.lock().push(Arc::new(TestNode {
            host,
            backend,
            store,
            indexer,
            environment,
            member,
            membership,
            server,
            has_frozen_state: AtomicBool::new(false),
        }));
        self.set_member(number, true);
        number
    }

    pub fn get_node(&self, number: usize) -> Arc<TestNode> {
        self.nodes.lock()[number].clone()
    }

    pub fn change_state(&self, change: impl FnOnce(&mut ClusterState)) {
        let mut state = self.state.lock();
        change(&mut state);
        for node in self.nodes.lock().iter().filter(|node| !node.has_frozen_state.load(Ordering::Relaxed)) {
            node.membership.replace_state(state.clone());
        }
    }

    /// The node learns of no further change of members or assignment.
    pub fn freeze_cluster_state(&self, number: usize) {
        self.get_node(number).has_frozen_state.store(true, Ordering::Relaxed);
    }

    pub fn set_member(&self, number: usize, is_member: bool) {
        let member = self.get_node(number).member.clone();
        self.change_state(|state| match is_member {
            true => drop(state.members.insert(member.id, member)),
            false => drop(state.members.remove(&member.id)),
        });
    }

    pub fn assign_shard(&self, shard: ShardId, number: usize) {
        self.change_state(|state| state.shard_owners[usize::from(shard.0)] = Some(NodeId(number as u64 + 1)));
    }

    pub fn assign_all_shards(&self, number: usize) {
        (0..SHARD_COUNT).for_each(|shard| self.assign_shard(ShardId(shard), number));
    }

    pub fn get_assigned_node(&self, shard: ShardId) -> usize {
        self.state.lock().shard_owners[usize::from(shard.0)].unwrap().0 as usize - 1
    }

    /// Holds back everything between two nodes.
    pub fn isolate_nodes(&self, first: usize, second: usize) {
        let [first, second] = [first, second].map(|number| self.get_node(number).member.rpc_address.clone());
        self.network.block_link(&first, &second);
        self.network.block_link(&second, &first);
    }

    pub fn kill_node(&self, number: usize) {
        let node = self.get_node(number);
        node.host.kill_tasks();
        node.server.stop();
        self.set_member(number, false);
    }

    /// Kills every node, and gives all shards to a new one.
    pub async fn restart_all_nodes(&self) -> usize {
        let node_count = self.nodes.lock().len();
        (0..node_count).for_each(|number| self.kill_node(number));
        let number = self.start_node().await;
        self.assign_all_shards(number);
        self.wait_until_served().await;
        number
    }

    pub fn get_time(&self) -> MonotonicTime {
        self.environment.get_monotonic_time()
    }

    pub async fn sleep_seconds(&self, seconds: f64) {
        self.environment.sleep(Duration::from_secs_f64(seconds)).await;
    }

    pub async fn call_node<R: Rpc>(&self, number: usize, request: &R) -> Result<R::Response> {
        let address = self.get_node(number).member.rpc_address.clone();
        self.rpc_client.call(&address, request, Duration::from_secs(20)).await
    }

    /// Repeats `attempt` with the assigned owner after transient errors, for up to 120 s.
    pub async fn run_at_owner<T, F: Future<Output = Result<T>>>(
        &self,
        shard: ShardId,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T> {
        let deadline = self.get_time() + Duration::from_secs(120);
        loop {
            match attempt(self.get_assigned_node(shard)).await {
                Err(error) if error.kind.is_transient() && self.get_time() < deadline => {
                    self.sleep_seconds(0.02).await
                }
                result => return result,
            }
        }
    }

    pub async fn call_owner<R: Rpc>(&self, shard: ShardId, request: &R) -> Result<R::Response> {
        self.run_at_owner(shard, |number| self.call_node(number, request)).await
    }

    pub async fn wait_until_served(&self) {
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let check_status = |number| async move {
                let statuses = self.call_node(number, &ShardStatusRequest { indexes: Vec::new() }).await?;
                statuses
                    .iter()
                    .find(|status| status.shard == shard)
                    .map(drop)
                    .ok_or(dunlin_core::format_error!(NotOwner, "not served"))
            };
            self.run_at_owner(shard, check_status).await.unwrap();
        }
    }

    /// Fails if a referenced object is missing or corrupt.
    pub async fn verify_bucket(&self) -> StoreReport {
        let report = verify_store(&self.store).await.unwrap();
        assert_eq!(report.errors, []);
        report
    }

    pub async fn assert_no_garbage(&self) -> StoreReport {
        let report = self.verify_bucket().await;
        assert_eq!(
            [&report.pending_deletion_keys[..], &report.unreferenced_keys].concat(),
            Vec::<String>::new()
        );
        report
    }

    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.bucket.list_keys().into_iter().filter(|key| key.starts_with(prefix)).collect()
    }
}
