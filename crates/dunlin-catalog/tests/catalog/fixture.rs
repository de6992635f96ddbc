//! Two indexers that take turns to own shard 0, on an in-memory map whose writes take one log round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_catalog::*;
use dunlin_cluster::{ClusterState, Member, MemberStatus, Membership, MemoryNetwork, Role, RpcServer};
use dunlin_core::codec::measure_message;
use dunlin_core::{Environment, NodeId, Result, ShardId, format_error};
use dunlin_protocol::{ChangeIndexesRequest, DeletionIntentRequest, IndexChange};
use parking_lot::Mutex;

pub const LOG_ROUND: Duration = Duration::from_millis(200);
pub const SHARD_COUNT: usize = 8;

#[derive(Default)]
pub struct Storage {
    pub entries: BTreeMap<String, Bytes>,
    pub write_count: usize,
    /// The total length of the values of the largest write.
    pub max_write_bytes: usize,
    pub lease_check_count: usize,
    pub epoch: u64,
    /// Makes a fenced owner believe that its lease still holds.
    pub is_clock_stopped: bool,
    pub logged_changes: Vec<(ShardId, IndexChange)>,
    pub change_request_lengths: Vec<usize>,
    /// Of the last request to any shard.
    pub max_replaced_retentions: Vec<u64>,
    /// It logs no change.
    pub unavailable_shard: Option<ShardId>,
    pub logged_intents: Vec<(ShardId, dunlin_core::IndexUuid)>,
    /// It logs no intent of a deletion.
    pub intent_refusing_shard: Option<ShardId>,
    /// Fails every write of the catalog, while its ownership is still confirmed.
    pub are_writes_failing: bool,
    /// It fails each request without changes, with this kind.
    pub failing_retention_check: Option<(ShardId, dunlin_core::ErrorKind)>,
}

struct TestShard {
    environment: Environment,
    storage: Arc<Mutex<Storage>>,
    epoch: u64,
}

impl TestShard {
    fn check_epoch(&self) -> Result<()> {
        if self.storage.lock().epoch == self.epoch {
            Ok(())
        } else {
            Err(format_error!(NotOwner, "the ownership has ended"))
        }
    }
}

#[async_trait]
impl CatalogShard for TestShard {
    fn get_epoch(&self) -> u64 {
        1
    }

    async fn load_entries(&self) -> Result<Vec<(String, Bytes)>> {
        Ok(self.storage.lock().entries.clone().into_iter().collect())
    }

    /// Takes effect halfway through the round.
    async fn write_entries(&self, entries: Vec<(String, Option<Bytes>)>) -> Result<()> {
        self.environment.sleep(LOG_ROUND / 2).await;
        self.check_epoch()?;
        if self.storage.lock().are_writes_failing {
            return Err(format_error!(OutcomeUnknown, "the store completes no upload"));
        }
        {
            let mut storage = self.storage.lock();
            let write_bytes = entries.iter().flat_map(|(_, value)| value).map(Bytes::len).sum();
            storage.write_count += 1;
            storage.max_write_bytes = storage.max_write_bytes.max(write_bytes);
        }
        for (key, value) in entries {
            let entries = &mut self.storage.lock().entries;
            entries.remove(&key);
            entries.extend(value.map(|value| (key, value)));
        }
        self.environment.sleep(LOG_ROUND / 2).await;
        self.check_epoch()
    }

    fn get_unconfirmed_age(&self) -> Option<std::time::Duration> {
        None
    }

    async fn confirm_lease(&self) -> Result<()> {
        self.storage.lock().lease_check_count += 1;
        if self.storage.lock().is_clock_stopped { Ok(()) } else { self.check_epoch() }
    }

    async fn confirm_ownership(&self) -> Result<()> {
        self.check_epoch()
    }
}

pub struct Fixture {
    pub environment: Environment,
    pub storage: Arc<Mutex<Storage>>,
    /// The client of node 2, which owns nothing.
    pub client: CatalogClient,
    nodes: Vec<(RpcServer, Membership, CatalogService)>,
}

impl Fixture {
    pub async fn start() -> Self {
        let (environment, network) = (Environment::create_seeded(1), MemoryNetwork::new());
        let storage = Arc::new(Mutex::new(Storage::default()));
        let mut nodes = Vec::new();
        for index in 0..3 {
            let server = network.start_server(&environment, &format!("node-{index}:1")).await.unwrap();
            let membership = Membership::create_static(&environment, server.get_client(), NodeId(index));
            let (storage, intent_storage) = (storage.clone(), storage.clone());
            server.register_handler(move |DeletionIntentRequest { shard, indexes }| {
                let mut storage = intent_storage.lock();
                if storage.intent_refusing_shard == Some(shard) {
                    return std::future::ready(Err(format_error!(NotOwner, "the shard is failing over")));
                }
                storage.logged_intents.extend(indexes.into_iter().map(|uuid| (shard, uuid)));
                std::future::ready(Ok(()))
            });
            server.register_handler(
                move |ChangeIndexesRequest { shard, changes, max_replaced_retentions }| {
                    let mut storage = storage.lock();
                    if changes.is_empty() {
                        let failure = storage.failing_retention_check.filter(|(id, _)| *id == shard);
                        let error =
                            failure.map(|(_, kind)| dunlin_core::Error::new(kind, "the check failed"));
                        return std::future::ready(error.map_or(Ok(()), Err));
                    }
                    if storage.unavailable_shard == Some(shard) {
                        return std::future::ready(Err(format_error!(NotOwner, "the shard is failing over")));
                    }
                    storage.change_request_lengths.push(measure_message(&changes).unwrap());
                    storage.max_replaced_retentions = max_replaced_retentions.into_values().collect();
                    storage.logged_changes.extend(changes.into_iter().map(|change| (shard, change)));
                    std::future::ready(Ok(()))
                },
            );
            let service = CatalogService::start(&environment, &server, membership.clone());
            nodes.push((server, membership, service));
        }
        let fixture = Self {
            client: CatalogClient::new(&environment, nodes[2].1.clone()),
            environment,
            storage,
            nodes,
        };
        fixture.move_catalog();
        fixture.advance_time(LOG_ROUND).await;
        fixture
    }

    /// A client with an empty cache.
    pub fn create_client(&self) -> CatalogClient {
        CatalogClient::new(&self.environment, self.nodes[2].1.clone())
    }

    /// Makes nodes 0 and 1 the only ready searchers of a large tier too, each with a client that serves peers.
    pub fn start_peers(&self, searcher_count: u64) -> Vec<CatalogClient> {
        let mut state = ClusterState::clone(&self.nodes[0].1.get_state());
        let mut clients = Vec::new();
        for (number, (server, membership, _)) in (0..).zip(&self.nodes[..2]) {
            let id = NodeId(100 + number);
            let member = Member::new(id, Role::Searcher, server.get_address().clone());
            state.members.insert(id, Arc::new(member));
            let client = CatalogClient::new(&self.environment, membership.clone());
            client.serve_peers(server);
            clients.push(client);
        }
        for id in (102..100 + searcher_count).map(NodeId) {
            let member =
                Member { id, status: MemberStatus::Joining, ..Member::clone(&state.members[&NodeId(100)]) };
            state.members.insert(id, Arc::new(member));
        }
        self.nodes.iter().for_each(|(_, membership, _)| membership.replace_state(state.clone()));
        clients
    }

    /// Fences the owner of shard 0 without telling it, and gives the shard to the other indexer.
    pub fn move_catalog(&self) {
        self.storage.lock().epoch += 1;
        let epoch = self.storage.lock().epoch;
        let mut state = ClusterState::default();
        for (server, membership, _) in &self.nodes[..2] {
            let id = membership.get_node_id();
            state.members.insert(id, Arc::new(Member::new(id, Role::Indexer, server.get_address().clone())));
        }
        state.shard_owners = (0..SHARD_COUNT as u64).map(|shard| Some(NodeId((shard + epoch) % 2))).collect();
        self.nodes.iter().for_each(|(_, membership, _)| membership.replace_state(state.clone()));
        let shard = TestShard { environment: self.environment.clone(), storage: self.storage.clone(), epoch };
        self.nodes[epoch as usize % 2].2.attach_shard(Arc::new(shard));
    }

    pub async fn request_redelivery(&self, request: &dunlin_catalog::RedeliveryRequest) -> Result<()> {
        let deadline = self.environment.get_monotonic_time() + Duration::from_secs(10);
        self.nodes[2].1.call_shard_owner(ShardId::CATALOG, request, deadline).await
    }

    pub async fn advance_time(&self, duration: Duration) {
        self.environment.sleep(duration).await;
    }

    pub async fn create_indexes(&self, names: &[&str]) {
        for name in names {
            self.client.create_index(name, IndexDefinition::default()).await.unwrap();
        }
    }

    /// The names, each followed by its alias filters in brackets, or the error message.
    pub async fn format_resolution(&self, expression: &str, options: ResolveOptions) -> String {
        let format_index = |index: &ResolvedIndex| {
            let filters =
                index.alias_filters.iter().map(|filter| format!("[{}]", String::from_utf8_lossy(filter)));
            index.metadata.name.clone() + &filters.collect::<String>()
        };
        match self.client.resolve_expression(expression, options).await {
            Ok(indexes) => indexes.iter().map(format_index).collect::<Vec<_>>().join(" "),
            Err(error) => error.message,
        }
    }
}
