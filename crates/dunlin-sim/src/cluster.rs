//! The simulated machines, and the life cycle of the production node on each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::MemoryDisk;
use dunlin_cluster::{Address, ClusterState, Member, Membership, Role, RpcConfig, Zone};
use dunlin_core::{Environment, ShardId};
use dunlin_node::{Node, NodeClients, NodeConfig, NodeResources};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::executor::Executor;
use crate::network::Network;
use crate::process::{Breakpoints, DelayedDisk, Process, ProcessHost};
use crate::settings::Settings;
use crate::store::SimulatedStore;

/// As in `dunlin node`.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(18);

pub struct Cluster {
    pub executor: Executor,
    /// The true clock, for the store and the checkers.
    pub environment: Environment,
    /// The process behind `environment`.
    pub world: Arc<Process>,
    pub settings: Settings,
    pub network: Network,
    pub store: Arc<SimulatedStore>,
    pub breakpoints: Breakpoints,
    machines: Mutex<Vec<Machine>>,
    counts: Mutex<BTreeMap<String, u64>>,
}

struct Machine {
    role: Role,
    disk: Arc<MemoryDisk>,
    node: Option<RunningNode>,
}

#[derive(Clone)]
pub struct RunningNode {
    pub process: Arc<Process>,
    pub environment: Environment,
    pub disk: Arc<MemoryDisk>,
    /// Present while the node is ready.
    pub clients: Option<NodeClients>,
    pub membership: Option<Membership>,
    /// Held for as long as a request runs on the node. A draining node waits for those.
    pub request_guard: Arc<()>,
    drain_requested: Arc<Notify>,
}

impl RunningNode {
    /// The answer of `/_ready`.
    pub fn is_ready(&self) -> bool {
        self.clients.is_some()
            && !self
                .membership
                .as_ref()
                .is_some_and(|membership| membership.is_slow() || membership.is_partitioned())
    }
}

fn format_address(machine: usize) -> Address {
    Address::new(format!("machine-{machine}:1"))
}

impl Cluster {
    pub fn new(executor: &Executor, settings: Settings) -> Arc<Self> {
        let breakpoints = Breakpoints::default();
        let world = Process::new(executor, usize::MAX, Role::Coordinator, 0.0, None, &breakpoints);
        let environment = Environment::new(Arc::new(ProcessHost(world.clone())));
        Arc::new(Self {
            executor: executor.clone(),
            network: Network::new(executor, if settings.capacity.is_some() { 0.000_2 } else { 0.005 }),
            store: SimulatedStore::new(
                executor,
                &environment,
                settings.store_latency,
                settings.list_page_length,
            ),
            environment,
            world,
            settings,
            breakpoints,
            machines: Mutex::default(),
            counts: Mutex::default(),
        })
    }

    pub fn add_count(&self, name: impl Into<String>, count: u64) {
        *self.counts.lock().entry(name.into()).or_default() += count;
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.lock().get(name).copied().unwrap_or_default()
    }

    /// Forgets the nodes, and returns the counts of events.
    pub fn take_counts(&self) -> BTreeMap<String, u64> {
        let _machines = std::mem::take(&mut *self.machines.lock());
        std::mem::take(&mut self.counts.lock())
    }

    pub fn add_machine(self: &Arc<Self>, role: Role) -> usize {
        let machine = self.count_machines();
        self.machines.lock().push(Machine { role, disk: Arc::default(), node: None });
        self.start_node(machine);
        machine
    }

    /// Consecutive machines are in different zones, so each role is spread evenly.
    pub fn get_zone_index(&self, machine: usize) -> usize {
        machine % self.settings.zone_count
    }

    pub fn count_machines(&self) -> usize {
        self.machines.lock().len()
    }

    /// Whether no node of the role of `machine` is running.
    pub fn is_role_vacant(&self, machine: usize) -> bool {
        let role = self.machines.lock()[machine].role;
        self.list_nodes(Some(role)).is_empty()
    }

    pub fn list_nodes(&self, role: Option<Role>) -> Vec<RunningNode> {
        let machines = self.machines.lock();
        machines
            .iter()
            .filter(|machine| role.is_none_or(|role| machine.role == role))
            .filter_map(|machine| machine.node.clone())
            .collect()
    }

    pub fn get_node(&self, machine: usize) -> Option<RunningNode> {
        self.machines.lock()[machine].node.clone()
    }

    /// Each shard that has an owner, with that owner's machine.
    pub fn list_owner_machines(&self) -> Vec<(u16, usize)> {
        let Some(state) = self.get_state() else { return Vec::new() };
        let machines: BTreeMap<_, _> =
            (0..self.count_machines()).map(|machine| (format_address(machine), machine)).collect();
        let find_machine =
            |shard| machines.get(&state.get_shard_owner(ShardId(shard))?.rpc_address.with_node_id(None));
        (0..state.shard_owners.len() as u16)
            .filter_map(|shard| Some((shard, *find_machine(shard)?)))
            .collect()
    }

    /// The state that some running, unpaused node holds.
    pub fn get_state(&self) -> Option<Arc<ClusterState>> {
        let memberships = self
            .list_nodes(None)
            .into_iter()
            .filter(|node| !self.executor.is_paused(node.process.id))
            .filter_map(|node| node.membership);
        memberships.filter(Membership::has_leader_contact).map(|membership| membership.get_state()).next()
    }

    pub fn find_shard_owner(&self, shard: ShardId) -> Option<Arc<Process>> {
        self.find_process(self.get_state()?.get_shard_owner(shard)?)
    }

    pub fn find_process(&self, member: &Member) -> Option<Arc<Process>> {
        let address = member.rpc_address.with_node_id(None);
        self.list_nodes(None)
            .into_iter()
            .map(|node| node.process)
            .find(|process| format_address(process.machine) == address)
    }

    /// Does nothing if a node runs there. The disk keeps what an earlier node left, unless it was erased.
    pub fn start_node(self: &Arc<Self>, machine: usize) {
        let Machine { role, disk, node: node @ None } = &mut self.machines.lock()[machine] else { return };
        let process = Process::new(
            &self.executor,
            machine,
            *role,
            self.settings.max_clock_drift,
            self.settings.capacity,
            &self.breakpoints,
        );
        tracing::info!("starting {role:?} p{} on machine {machine}", process.id);
        let environment = Environment::new(Arc::new(ProcessHost(process.clone())));
        let running = RunningNode {
            process,
            environment: environment.clone(),
            disk: disk.clone(),
            clients: None,
            membership: None,
            request_guard: Arc::default(),
            drain_requested: Arc::default(),
        };
        environment.spawn_task(self.clone().run_node(node.insert(running).clone()));
    }

    fn update_node(&self, process: &Process, update: impl FnOnce(&mut RunningNode)) {
        self.machines.lock()[process.machine]
            .node
            .iter_mut()
            .find(|node| node.process.id == process.id)
            .map(update);
    }

    async fn run_node(self: Arc<Self>, running: RunningNode) {
        let RunningNode { process, environment, disk, request_guard, drain_requested, .. } = running;
        let resources = NodeResources {
            store_backend: self.store.create_backend(&process),
            transport: self.network.create_transport(&process),
            cache_disk: Some(Arc::new(DelayedDisk(process.clone(), disk))),
        };
        let Settings { cache, coordinator, indexer, searcher, .. } = self.settings.clone();
        let (address, role) = (format_address(process.machine), process.role);
        let config = NodeConfig {
            role,
            zone: Zone::new(&format!("zone-{}", self.get_zone_index(process.machine))),
            http_address: address.to_string(),
            rpc: RpcConfig::new(address),
            cache,
            coordinator,
            indexer,
            searcher,
        };
        let node =
            Node::start(&environment, resources, config).await.expect("a simulated listener never fails");
        tracing::info!(id = %node.get_membership().get_node_id(), "started");
        self.update_node(&process, |running| running.membership = Some(node.get_membership().clone()));
        let serve = async {
            node.join_cluster().await.expect("the simulated store honours conditional writes");
            self.update_node(&process, |running| running.clients = node.get_clients().cloned());
            std::future::pending().await
        };
        tokio::select! {
            biased;
            cause = node.wait_for_bucket_replacement() => panic!("no fault replaces the bucket: {cause}"),
            () = drain_requested.notified() => {}
            () = serve => {}
        }
        self.update_node(&process, |running| running.clients = None);
        let finish_requests = async {
            // This task and the machine table hold the other references.
            while Arc::strong_count(&request_guard) > 2 {
                environment.sleep(Duration::from_millis(100)).await;
            }
        };
        environment
            .run_with_timeout(DRAIN_TIMEOUT, futures::future::join(node.drain_work(), finish_requests))
            .await;
        node.leave_cluster().await;
        self.kill_node(&process);
    }

    /// As SIGKILL. Does nothing if `process` has ended.
    pub fn kill_node(&self, process: &Process) {
        let node = self.machines.lock()[process.machine].node.take_if(|node| node.process.id == process.id);
        let Some(node) = node else { return };
        tracing::info!("p{} ends", process.id);
        self.collect_metrics(&node);
        self.executor.kill_process(process.id);
    }

    /// As SIGTERM. Returns once `process` has ended.
    pub async fn drain_node(&self, process: &Process) {
        tracing::info!("draining p{}", process.id);
        self.update_node(process, |node| node.drain_requested.notify_one());
        while !self.executor.is_killed(process.id) {
            self.executor.sleep_seconds(0.2).await;
        }
    }

    /// Adds the node's own counters to the counts, which shows what the run has exercised.
    pub fn collect_metrics(&self, node: &RunningNode) {
        for line in node.environment.encode_metrics().unwrap_or_default().lines() {
            if let Some((name, value)) =
                line.strip_prefix("dunlin_").and_then(|line| line.split_once("_total "))
                && let Ok(count) = value.parse()
            {
                self.add_count(format!("metric {name}"), count);
            }
        }
    }
}
