//! Scenarios that measure failure detection: how long requests wait, and what happens to the nodes without a fault.
//!
//! Every request needs every shard, and goes to a random node that passes `/_ready`.

mod injection;
mod scenarios;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{AutoCreate, IndexDefinition, IndexSettings};
use dunlin_cluster::{ClusterState, Role};
use dunlin_core::{NodeId, Result, format_error};
use dunlin_node::NodeClients;
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::SearchOptions;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::scenarios::FailoverScenario;
use crate::check::format_violation;
use crate::cluster::{Cluster, RunningNode};
use crate::executor::{Executor, ProcessId};
use crate::faults::find_leader;
use crate::history::Filter;
use crate::run::Report;
use crate::settings::Settings;
use crate::workload::{create_search_call, create_target};

const INDEX_NAME: &str = "logs";
const FAULT_DURATION: Duration = Duration::from_secs(25);
/// A request that is sent to a failed node counts from this long after the start of the fault.
const DEREGISTRATION_DURATION: Duration = Duration::from_secs(15);
/// Every node must have work again within this time after the fault.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

/// Reports the durations `longest wait` and, if failed nodes keep running, `time until unready`, and the counts
/// `failed requests`, `false removals`, `shards moved off healthy nodes` and `elections`.
pub fn run_failover_scenario(seed: u64, scenario: FailoverScenario) -> Report {
    let executor = Executor::new(seed);
    let settings = Settings { zone_count: scenario.get_plan().zone_count, ..Settings::create_standard() };
    let run = Arc::new(FailoverRun { cluster: Cluster::new(&executor, settings), report: Mutex::default() });
    let script_run = run.clone();
    let summary = executor.run_to_completion(true, async move {
        if let Err(error) = script_run.run_script(scenario).await {
            script_run.report.lock().violations.push(format_violation!(Progress, "{error}"));
        }
    });
    run.cluster.take_counts();
    let mut report = std::mem::take(&mut *run.report.lock());
    report.violations.extend(summary.failures.iter().map(|failure| format_violation!(NoDefect, "{failure}")));
    Report { trace_hash: summary.trace_hash, ..report }
}

struct FailoverRun {
    cluster: Arc<Cluster>,
    report: Mutex<Report>,
}

type Request = fn(NodeClients, usize) -> BoxFuture<'static, Result<()>>;

fn create_index(clients: NodeClients, shard_count: usize) -> BoxFuture<'static, Result<()>> {
    let settings = IndexSettings { home_shard_count: Some(shard_count as u16), ..IndexSettings::default() };
    let definition = IndexDefinition { settings, ..IndexDefinition::default() };
    async move { clients.catalog.create_index(INDEX_NAME, definition).await.map(drop) }.boxed()
}

fn write_bulk(clients: NodeClients, shard_count: usize) -> BoxFuture<'static, Result<()>> {
    let create_item = |number: usize| WriteItem {
        target: 0,
        action: ItemAction::Index,
        condition: WriteCondition::None,
        id: Some(number.to_string()),
        source: "{}".into(),
    };
    let bulk = BulkWrite {
        targets: vec![TargetName { name: INDEX_NAME.to_owned(), auto_create: AutoCreate::Never }],
        items: (0..shard_count.clamp(12, 24)).map(create_item).collect(),
        ..BulkWrite::default()
    };
    let write = async move {
        let outcome = clients.router.write_documents(Arc::new(bulk)).await?;
        outcome.items.into_iter().try_for_each(|item| item.map(drop))
    };
    write.boxed()
}

fn search_index(clients: NodeClients, _: usize) -> BoxFuture<'static, Result<()>> {
    let options = SearchOptions { wait_for_writes: true, ..SearchOptions::default() };
    let call = create_search_call(create_target(INDEX_NAME), Filter::All, options, 10);
    async move { clients.search.search(call?).await.map(drop) }.boxed()
}

fn get_node_id(node: &RunningNode) -> Option<NodeId> {
    Some(node.membership.as_ref()?.get_node_id())
}

impl FailoverRun {
    fn add_count(&self, name: &str, count: usize) {
        *self.report.lock().counts.entry(name.to_owned()).or_default() += count as u64;
    }

    fn record_duration(&self, name: &'static str, start_time: Duration) {
        let duration = self.cluster.executor.get_time() - start_time;
        let durations = &mut self.report.lock().durations;
        durations.entry(name).and_modify(|longest| *longest = duration.max(*longest)).or_insert(duration);
    }

    fn list_workers(&self) -> Vec<RunningNode> {
        [Role::Indexer, Role::Searcher].map(|role| self.cluster.list_nodes(Some(role))).concat()
    }

    async fn wait_until_all_have_work(&self) -> Result<()> {
        let has_work = || {
            let (state, owners) =
                (self.cluster.get_state().unwrap_or_default(), self.cluster.list_owner_machines());
            self.list_workers().iter().all(|node| {
                let has_shards = owners.iter().any(|(_, machine)| *machine == node.process.machine);
                let member = get_node_id(node).and_then(|id| state.get_member(id));
                node.is_ready()
                    && member.is_some_and(|member| member.can_take_work())
                    && (has_shards || node.process.role == Role::Searcher)
            })
        };
        let poll = async {
            while !has_work() {
                self.cluster.executor.sleep_seconds(1.0).await;
            }
        };
        let result = self.cluster.executor.run_with_timeout(RECOVERY_TIMEOUT, poll).await;
        result.ok_or_else(|| {
            format_error!(Unavailable, "a node has no work after {RECOVERY_TIMEOUT:?} without a fault")
        })
    }

    async fn send_request(&self, node: RunningNode, request: Request) -> Result<()> {
        let (clients, membership) = node.clients.zip(node.membership).expect("the node is ready");
        let ((sender, receiver), response) =
            (oneshot::channel(), request(clients, membership.get_state().get_shard_count()));
        node.environment.spawn_task(async move { _ = sender.send(response.await) });
        drop(membership);
        receiver.await.map_err(|_| format_error!(Unavailable, "the node has exited"))?
    }

    async fn run_script(self: &Arc<Self>, scenario: FailoverScenario) -> Result<()> {
        let (cluster, executor, plan) = (&self.cluster, &self.cluster.executor, scenario.get_plan());
        for (role, count) in
            [Role::Coordinator, Role::Indexer, Role::Searcher].into_iter().zip(plan.node_counts)
        {
            (0..count).for_each(|_| _ = cluster.add_machine(role));
        }
        self.wait_until_all_have_work().await?;
        executor.sleep_seconds(5.0).await;
        self.send_request(self.list_workers().remove(0), create_index).await?;
        for request in [write_bulk, search_index] {
            executor.sleep(executor.draw_duration(2.0..4.0)).await;
            let requests = self.list_workers().into_iter().map(|node| self.send_request(node, request));
            futures::future::try_join_all(requests).await?;
        }
        let leader =
            find_leader(cluster).ok_or_else(|| format_error!(Unavailable, "no coordinator leads"))?;
        let failed_processes = injection::select_failed_processes(cluster, &leader, plan.target);
        let failed_ids: BTreeSet<_> = failed_processes.iter().map(|process| process.id).collect();
        let delay = executor.draw_duration(2.0..3.0);
        let fault_time = executor.get_time() + delay;
        let run_fault = async {
            executor.sleep(delay).await;
            tracing::info!("starting the fault of {scenario:?} on processes {failed_ids:?}");
            tokio::select! {
                biased;
                () = self.watch_members(&failed_ids) => {}
                () = injection::apply_fault(cluster, &leader, &failed_processes, plan.fault) => {}
            }
        };
        tokio::select! {
            biased;
            () = run_fault => {}
            () = self.send_requests(&failed_ids, fault_time) => {}
        }
        tracing::info!("the fault has ended");
        executor.sleep_seconds(10.0).await;
        self.wait_until_all_have_work().await
    }

    /// Never returns.
    async fn send_requests(self: &Arc<Self>, failed_ids: &BTreeSet<ProcessId>, fault_time: Duration) {
        let executor = &self.cluster.executor;
        for request in [write_bulk, search_index].into_iter().cycle() {
            executor.sleep(REQUEST_INTERVAL).await;
            let mut nodes = self.list_workers();
            nodes.retain(|node| node.is_ready() && !executor.is_paused(node.process.id));
            let Some(node) = executor.choose_item(&nodes) else { continue };
            let (run, start_time, process_id) = (self.clone(), executor.get_time(), node.process.id);
            let is_measured =
                !failed_ids.contains(&process_id) || start_time > fault_time + DEREGISTRATION_DURATION;
            executor.spawn_task(async move {
                let result = run.send_request(node, request).await;
                tracing::debug!(
                    "the request that was sent to p{process_id} at {start_time:?} returned {result:?}"
                );
                if is_measured {
                    run.record_duration("longest wait", start_time);
                    run.add_count("failed requests", result.is_err().into());
                }
            });
        }
    }

    /// Follows the state of a searcher without a fault. Never returns.
    async fn watch_members(&self, failed_ids: &BTreeSet<ProcessId>) {
        let (executor, start_time) = (&self.cluster.executor, self.cluster.executor.get_time());
        let is_failed = |node: &RunningNode| failed_ids.contains(&node.process.id);
        let healthy_nodes: Vec<_> = self.list_workers().into_iter().filter(|node| !is_failed(node)).collect();
        let healthy_ids: BTreeSet<_> = healthy_nodes.iter().filter_map(get_node_id).collect();
        let observer =
            healthy_nodes.last().and_then(|node| node.membership.clone()).expect("a searcher has no fault");
        let list_removed_nodes = |state: &ClusterState| -> BTreeSet<_> {
            let can_take_work = |id| state.get_member(id).is_some_and(|member| member.can_take_work());
            let nodes = healthy_nodes
                .iter()
                .filter(|node| !node.is_ready() || !get_node_id(node).is_some_and(can_take_work));
            nodes.map(|node| node.process.id).collect()
        };
        let (mut old_state, mut old_removed_ids) = (observer.get_state(), BTreeSet::new());
        loop {
            executor.sleep(POLL_INTERVAL).await;
            let state = observer.get_state();
            let removed_ids = list_removed_nodes(&state);
            let moves = (old_state.shard_owners.iter().zip(&state.shard_owners))
                .filter(|(old, new)| old != new && old.is_some_and(|id| healthy_ids.contains(&id)));
            self.add_count("shards moved off healthy nodes", moves.count());
            self.add_count("false removals", removed_ids.difference(&old_removed_ids).count());
            self.add_count("elections", (state.leader != old_state.leader).into());
            let is_serving = |node: &RunningNode| {
                is_failed(node) && node.is_ready() && !executor.is_paused(node.process.id)
            };
            if self.list_workers().iter().any(is_serving) {
                self.record_duration("time until unready", start_time);
            }
            (old_state, old_removed_ids) = (state, removed_ids);
        }
    }
}
