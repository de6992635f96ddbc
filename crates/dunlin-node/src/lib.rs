//! Assembles one node from its parts. It knows no HTTP, so a real process and a simulated one share it.

mod metric_totals;
mod store_checks;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_cache::{ByteCache, CacheConfig, CacheDisk};
use dunlin_catalog::CatalogClient;
use dunlin_cluster::{
    Coordinator, CoordinatorConfig, Lineage, MemberStatus, Membership, MembershipConfig, Role, RpcConfig,
    RpcServer, Transport, Zone,
};
use dunlin_core::{Environment, Error, NodeId, Result, TaskGuard};
use dunlin_indexer::{Indexer, IndexerConfig};
use dunlin_router::Router;
use dunlin_searcher::{SearchClient, Searcher, SearcherConfig};
use dunlin_store::{GatedBackend, MissingListAction, Store, StoreBackend, StoreGenerations};
use dunlin_usage::UsageService;
pub use dunlin_usage::read_ledger_object;
pub use metric_totals::MetricTotalsRequest;
use store_checks::StoreChecks;

const STORE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const FINAL_ADVANCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct NodeConfig {
    pub role: Role,
    pub zone: Zone,
    /// The `host:port` of the node's HTTP API, as reported to users.
    pub http_address: String,
    pub rpc: RpcConfig,
    pub cache: CacheConfig,
    pub coordinator: CoordinatorConfig,
    pub indexer: IndexerConfig,
    pub searcher: SearcherConfig,
}

/// The node's access to the outside, besides its [`Environment`].
pub struct NodeResources {
    pub store_backend: Arc<dyn StoreBackend>,
    pub transport: Arc<dyn Transport>,
    pub cache_disk: Option<Arc<dyn CacheDisk>>,
}

/// What an indexer or a searcher needs to serve the whole API.
#[derive(Clone)]
pub struct NodeClients {
    pub catalog: CatalogClient,
    pub router: Router,
    pub search: SearchClient,
    pub usage: UsageService,
}

enum RoleService {
    Coordinator(Coordinator),
    Indexer(Indexer),
    Searcher(Searcher),
}

pub struct Node {
    environment: Environment,
    role: Role,
    store: Store,
    gate: Arc<GatedBackend>,
    generations: Arc<StoreGenerations>,
    deferred_store_checks: OnceLock<Vec<TaskGuard>>,
    server: RpcServer,
    membership: Membership,
    service: RoleService,
    cache: Option<ByteCache>,
    clients: Option<NodeClients>,
    _usage_collector: Option<TaskGuard>,
}

impl Node {
    /// Listens for peers and returns without waiting for the store or any other node.
    pub async fn start(
        environment: &Environment,
        resources: NodeResources,
        config: NodeConfig,
    ) -> Result<Self> {
        let NodeConfig { role, zone, http_address, .. } = config;
        let (node_id, lineage) = (NodeId(environment.generate_random_u64()), Lineage::default());
        let gate = Arc::new(GatedBackend::new(resources.store_backend));
        let generations = Arc::new(StoreGenerations::new(environment, &*gate));
        let store_backend = match role {
            Role::Indexer => lineage.guard_backend(environment, gate.clone(), generations.clone()),
            Role::Coordinator | Role::Searcher => gate.clone(),
        };
        let store = Store::new(environment.clone(), store_backend);
        let rpc_config = RpcConfig { node_id: Some(node_id), ..config.rpc };
        let server = RpcServer::start(environment, resources.transport, rpc_config).await?;
        metric_totals::register_handler(&server, environment.clone());
        let membership = Membership::start(
            environment,
            store.clone(),
            &server,
            MembershipConfig { node_id, role, zone, http_address, lineage },
        );
        let mut cache = None;
        let create_cache =
            || cache.insert(ByteCache::new(environment.clone(), config.cache, resources.cache_disk)).clone();
        let catalog = CatalogClient::new(environment, membership.clone());
        let (service, search) = match role {
            Role::Coordinator => {
                let coordinator = Coordinator::start(
                    environment,
                    store.clone(),
                    &server,
                    membership.clone(),
                    config.coordinator,
                );
                (RoleService::Coordinator(coordinator), None)
            }
            Role::Indexer => {
                let indexer = Indexer::start(
                    environment,
                    store.clone(),
                    create_cache(),
                    membership.clone(),
                    &server,
                    config.indexer,
                );
                let search =
                    SearchClient::new(environment, membership.clone(), catalog.clone(), config.searcher);
                search.register_tasks_handler(&server);
                (RoleService::Indexer(indexer), Some(search))
            }
            Role::Searcher => {
                catalog.serve_peers(&server);
                let searcher = Searcher::start(
                    environment,
                    store.clone(),
                    create_cache(),
                    membership.clone(),
                    catalog.clone(),
                    &server,
                    config.searcher,
                );
                let search = searcher.get_client();
                (RoleService::Searcher(searcher), Some(search))
            }
        };
        let router = Router::new(environment, membership.clone(), catalog.clone());
        router.serve_peers(&server);
        let usage = UsageService::start(environment, store.clone(), membership.clone(), &server);
        let _usage_collector =
            (role == Role::Indexer).then(|| usage.start_collector(catalog.clone(), &server));
        let clients = search.map(|search| NodeClients { catalog, router, search, usage });
        Ok(Self {
            environment: environment.clone(),
            role,
            store,
            gate,
            generations,
            deferred_store_checks: OnceLock::new(),
            server,
            membership,
            service,
            cache,
            clients,
            _usage_collector,
        })
    }

    /// `None` on a coordinator.
    pub fn get_cache(&self) -> Option<&ByteCache> {
        self.cache.as_ref()
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub fn get_rpc_server(&self) -> &RpcServer {
        &self.server
    }

    /// `None` for a coordinator.
    pub fn get_clients(&self) -> Option<&NodeClients> {
        self.clients.as_ref()
    }

    /// Returns once the coordinator lists the node as ready, however long the store or a leader takes to
    /// appear. It fails if `--store` is retired or not the cluster's list of stores, or on an indexer if a store does not honour
    /// conditional writes. A coordinator stands for election only after that check.
    pub async fn join_cluster(&self) -> Result<()> {
        let action =
            if self.role == Role::Searcher { MissingListAction::Fail } else { MissingListAction::Create };
        let check_writes = async {
            match self.role {
                Role::Indexer => self.repeat_check(|| self.store.check_conditional_writes()).await,
                Role::Coordinator | Role::Searcher => Ok(()),
            }
        };
        let check_list = self.repeat_check(|| self.store.check_store_list(action));
        let check_retirement = self.repeat_check(|| dunlin_indexer::check_not_retired(&self.store));
        let ((), list, ()) = futures::future::try_join3(check_writes, check_list, check_retirement).await?;
        let checks = StoreChecks {
            environment: self.environment.clone(),
            role: self.role,
            store: self.store.clone(),
            gate: self.gate.clone(),
            generations: self.generations.clone(),
            membership: self.membership.clone(),
            list,
        };
        let mut tasks = checks.check_stores().await?;
        if self.role == Role::Indexer {
            let (environment, store) = (self.environment.clone(), self.store.clone());
            tasks.push(self.environment.spawn_guarded_task(async move {
                while store.record_origin().await.is_err() {
                    environment.sleep(STORE_RETRY_INTERVAL).await;
                }
                store.run_delete_probes().await;
            }));
        }
        let _ = self.deferred_store_checks.set(tasks);
        self.membership.set_status(MemberStatus::Ready);
        let node_id = self.membership.get_node_id();
        self.membership
            .wait_until(|state| state.get_member(node_id).is_some_and(|member| member.is_ready()))
            .await;
        Ok(())
    }

    /// Returns the cause once the bucket has been restored, emptied or replaced. The process must then end without
    /// a drain, since its shards and caches are those of the previous bucket.
    pub async fn wait_for_bucket_replacement(&self) -> Error {
        self.membership.get_lineage().wait_for_divergence().await
    }

    async fn repeat_check<T, F: Future<Output = Result<T>>>(&self, run_check: impl Fn() -> F) -> Result<T> {
        loop {
            match run_check().await {
                Err(error) if error.kind.is_transient() => tracing::warn!(%error, "waiting for the store"),
                result => return result,
            }
            self.environment.sleep(STORE_RETRY_INTERVAL).await;
        }
    }

    /// Hands the node's shards or searches to other nodes. Its clients keep working.
    pub async fn drain_work(&self) {
        match &self.service {
            RoleService::Coordinator(_) => {}
            RoleService::Indexer(indexer) => indexer.drain().await,
            RoleService::Searcher(searcher) => searcher.drain().await,
        }
    }

    pub async fn leave_cluster(self) {
        let has_joined = self.deferred_store_checks.get().is_some();
        if let Some(clients) = &self.clients
            && let Err(error) = clients.usage.upload_final_batches(has_joined).await
        {
            tracing::warn!(%error, "the last usage counts of this node may be lost");
        }
        self.membership.leave().await;
        // A copy from before this indexer's last writes becomes outdated.
        if self.role == Role::Indexer && has_joined {
            let indexes = self.generations.list_indexes().into_iter();
            let advances: Vec<_> = indexes.map(|index| self.generations.advance_generation(index)).collect();
            self.environment
                .run_with_timeout(FINAL_ADVANCE_TIMEOUT, futures::future::join_all(advances))
                .await;
        }
        if let RoleService::Coordinator(coordinator) = self.service {
            coordinator.resign().await;
        }
        self.server.stop();
    }
}
