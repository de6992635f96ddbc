//! A cluster of membership-only nodes on the in-memory network and store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::*;
use dunlin_core::{Environment, NodeId, TaskGuard};
use dunlin_store::{
    BackendError, BackendResult, ETag, LatencyProfile, ListPage, MemoryBackend, PutCondition, Store,
    StoreBackend, StoredObject,
};
use parking_lot::Mutex;

pub struct TestCluster {
    pub environment: Environment,
    pub network: MemoryNetwork,
    pub backend: MemoryBackend,
    pub config: CoordinatorConfig,
    /// Of the nodes that start next.
    pub zone: Zone,
    node_count: u64,
}

/// Dropping it kills the node.
pub struct TestNode {
    pub id: NodeId,
    pub environment: Environment,
    pub server: RpcServer,
    pub membership: Membership,
    pub coordinator: Option<Coordinator>,
    /// Reported together with the assigned shards, as if they were served.
    pub load: Arc<Mutex<LoadReport>>,
    /// The store rejects this node's reads of the keys that start with it.
    pub denied_prefix: Arc<Mutex<Option<&'static str>>>,
    /// The store never answers this node's reads of these keys.
    pub unanswered_keys: Arc<Mutex<Range<&'static str>>>,
    _report_task: TaskGuard,
}

struct DenyingBackend {
    backend: MemoryBackend,
    denied_prefix: Arc<Mutex<Option<&'static str>>>,
    unanswered_keys: Arc<Mutex<Range<&'static str>>>,
}

#[async_trait::async_trait]
impl StoreBackend for DenyingBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        if self.denied_prefix.lock().is_some_and(|prefix| key.starts_with(prefix)) {
            return Err(BackendError::Rejected("AccessDenied".into()));
        }
        if self.unanswered_keys.lock().contains(&key) {
            return std::future::pending().await;
        }
        self.backend.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.backend.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.backend.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.backend.delete_objects(keys).await
    }
}

impl TestCluster {
    pub fn new() -> Self {
        Self {
            environment: Environment::create_seeded(0),
            network: MemoryNetwork::new(),
            backend: MemoryBackend::new(),
            config: CoordinatorConfig::default(),
            zone: Zone::default(),
            node_count: 0,
        }
    }

    pub async fn start_node(&mut self, role: Role) -> TestNode {
        self.start_node_at(role, &format!("node-{}:1", self.node_count)).await
    }

    pub async fn start_node_at(&mut self, role: Role, address: &str) -> TestNode {
        self.node_count += 1;
        let environment = Environment::create_seeded(self.node_count);
        let id = NodeId(environment.generate_random_u64());
        let backend = self.backend.with_latency(environment.clone(), LatencyProfile::CLOUD);
        let (denied_prefix, unanswered_keys) = Default::default();
        let backend = DenyingBackend {
            backend,
            denied_prefix: Arc::clone(&denied_prefix),
            unanswered_keys: Arc::clone(&unanswered_keys),
        };
        let store = Store::new(environment.clone(), Arc::new(backend));
        let rpc_config = RpcConfig { node_id: Some(id), ..RpcConfig::new(address.into()) };
        let transport = self.network.create_transport(&address.into());
        let server = RpcServer::start(&environment, transport, rpc_config).await.unwrap();
        let config = MembershipConfig {
            node_id: id,
            role,
            zone: self.zone.clone(),
            http_address: address.to_owned(),
            lineage: Lineage::default(),
        };
        let membership = Membership::start(&environment, store.clone(), &server, config);
        membership.set_status(MemberStatus::Ready);
        let coordinator = (role == Role::Coordinator).then(|| {
            Coordinator::start(&environment, store, &server, membership.clone(), self.config.clone())
        });
        let load = Arc::new(Mutex::new(LoadReport::default()));
        let report_task = environment.spawn_guarded_task(report_load(
            environment.clone(),
            membership.clone(),
            load.clone(),
        ));
        TestNode {
            id,
            environment,
            server,
            membership,
            coordinator,
            load,
            denied_prefix,
            unanswered_keys,
            _report_task: report_task,
        }
    }

    pub async fn start_nodes(&mut self, role: Role, count: usize) -> Vec<TestNode> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(self.start_node(role).await);
        }
        nodes
    }

    pub async fn advance_time(&self, seconds: f64) {
        self.environment.sleep(Duration::from_secs_f64(seconds)).await;
    }
}

async fn report_load(environment: Environment, membership: Membership, load: Arc<Mutex<LoadReport>>) {
    loop {
        let mut report = load.lock().clone();
        let rates = std::mem::take(&mut report.shards);
        for shard in membership.get_state().list_assigned_shards(membership.get_node_id()) {
            report.shards.push(
                *rates
                    .iter()
                    .find(|load| load.shard == shard)
                    .unwrap_or(&ShardLoad { shard, bytes_per_second: 0 }),
            );
        }
        let departing_shards = membership.list_departing_shards();
        report.shards.retain(|load| !departing_shards.contains(&load.shard));
        membership.report_load(report);
        let plan_change = membership.wait_until(|_| membership.list_departing_shards() != departing_shards);
        environment.run_with_timeout(Duration::from_millis(250), plan_change).await;
    }
}

impl TestNode {
    pub fn is_leader(&self) -> bool {
        self.coordinator.as_ref().is_some_and(Coordinator::is_leader)
    }

    /// The shard assignment and the searchers.
    pub fn get_layout(&self) -> (Vec<Option<NodeId>>, Vec<NodeId>) {
        let state = self.membership.get_state();
        let searchers = state.list_members(Role::Searcher).map(|member| member.id);
        (state.shard_owners.clone(), searchers.collect())
    }

    pub fn count_shards(&self, indexers: &[TestNode]) -> Vec<usize> {
        let state = self.membership.get_state();
        indexers.iter().map(|indexer| state.list_assigned_shards(indexer.id).count()).collect()
    }
}
