//! Usage services on an in-memory network and store. It has no catalog, so stored bytes are never measured.

use std::sync::Arc;

use dunlin_catalog::CatalogClient;
use dunlin_cluster::{ClusterState, Member, Membership, MemoryNetwork, Role, RpcServer};
use dunlin_core::{Environment, IndexUuid, NodeId, TaskGuard, UsageCounters};
use dunlin_store::{Store, StoreBackend};
use dunlin_usage::{Usage, UsageRequest, UsageService};

pub const KEY_ID: &str = "key";
const INDEXER_COUNT: usize = 2;

pub struct Node {
    pub environment: Environment,
    pub server: RpcServer,
    pub membership: Membership,
    #[allow(dead_code, reason = "the `measure_usage` example shares this module")]
    pub catalog: CatalogClient,
    pub usage: UsageService,
    _collector: Option<TaskGuard>,
}

impl Node {
    /// Records one line of 100 bytes in each of `indexes`.
    pub fn record_lines(&self, indexes: impl Iterator<Item = u64>) {
        let counters = UsageCounters { line_count: 1, ingested_bytes: 100, ..UsageCounters::default() };
        self.environment.record_usage(|usage| {
            let mut total = UsageCounters::default();
            for index in indexes {
                usage.add_to_index(IndexUuid(index.wrapping_mul(0x9e37_79b9_7f4a_7c15)), counters);
                total += counters;
            }
            usage.add_to_key(Some(KEY_ID), total);
        });
    }

    pub async fn fetch_key_usage(&self) -> Usage {
        self.usage.fetch_usage(&UsageRequest::Keys(vec![KEY_ID.to_owned()])).await.unwrap()[0]
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
}

impl Cluster {
    /// Node 0 is the collector. Only the first three nodes get the cluster state, which relays do not need.
    pub async fn start(
        network: &MemoryNetwork,
        backend: &(impl StoreBackend + Clone),
        environments: impl Iterator<Item = Environment>,
    ) -> Self {
        let mut nodes = Vec::new();
        for (index, environment) in environments.enumerate() {
            let server = network.start_server(&environment, &format!("node-{index}:1")).await.unwrap();
            let membership =
                Membership::create_static(&environment, server.get_client(), NodeId(index as u64));
            let store = Store::new(environment.clone(), Arc::new(backend.clone()));
            let usage = UsageService::start(&environment, store, membership.clone(), &server);
            let catalog = CatalogClient::new(&environment, membership.clone());
            let _collector = (index < INDEXER_COUNT).then(|| usage.start_collector(catalog.clone(), &server));
            nodes.push(Node { environment, server, membership, catalog, usage, _collector });
        }
        let cluster = Self { nodes };
        (0..3).for_each(|index| cluster.publish_state(index, 0));
        cluster
    }

    /// Makes the node `receiver_index` treat the node `collector_id` as the collector.
    pub fn publish_state(&self, receiver_index: usize, collector_id: u64) {
        let create_member = |node: &Node| {
            let id = node.membership.get_node_id();
            (id, Arc::new(Member::new(id, Role::Indexer, node.server.get_address().clone())))
        };
        self.nodes[receiver_index].membership.replace_state(ClusterState {
            members: self.nodes.iter().map(create_member).collect(),
            shard_owners: vec![Some(NodeId(collector_id))],
            ..ClusterState::default()
        });
    }
}
