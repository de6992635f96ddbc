//! The lifetime of a search on its root: admission, its entry in the list of tasks, cancellation and the slow log.
//!
//! Invariant: however a search ends, its entry is removed and it is logged if it was slow. Ending it drops its future,
//! which cancels its calls to other nodes.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Role;
use dunlin_core::{Error, ErrorKind, NodeId, Result, Timestamp, format_error};
use dunlin_protocol::declare_rpc;
use dunlin_scheduler::{FIXED_COST, SearchPriority, Ticket, TimeoutLimit};
use dunlin_views::Resolved;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, BoxFuture, join_all};

use crate::messages::{RootRequest, RootResponse, RootTarget};
use crate::node::SearcherNode;
use crate::peers::Peers;
use crate::peers::Reply;
use crate::routing::{compute_routing_key, compute_search_id, compute_tenant, compute_time_range};
use crate::running::SearchTask;
use crate::task_listing::{MAX_LISTED_TASK_COUNT, TaskDescription, TasksRequest, generate_task_number};
use crate::units::compute_shard_unit;

/// A root's passes over this many indexes and their segments would block an I/O thread for tens of milliseconds.
const MIN_HEAVY_INDEX_COUNT: usize = 8_192;
/// The least of a [`TimeoutLimit`] is this, or the number of cores.
const MIN_LIMITED_SEARCH_COUNT: usize = 2;
const MAX_LISTED_INDEX_COUNT: usize = 10;
/// A search normally ends itself at its deadline, with an error that names what it waited for. A heavy one cannot while
/// it waits for a thread.
const TIMEOUT_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// An indexer gets no probes, which would show that it is unresponsive.
const INDEXER_TASKS_TIMEOUT: Duration = Duration::from_secs(2);

declare_rpc!(340, TasksRequest => Reply<Vec<TaskDescription>>, policy = Retained);

struct TaskRegistration<'a> {
    node: &'a SearcherNode,
    task: &'a SearchTask,
    outcome: &'static str,
    is_refused: bool,
    timeout_limit: Option<Arc<TimeoutLimit>>,
}

impl Drop for TaskRegistration<'_> {
    fn drop(&mut self) {
        self.node.tasks.lock().remove(&self.task.number);
        let SearchTask { ticket, tenant, indexes, .. } = self.task;
        if let Some(limit) = &self.timeout_limit {
            // A refusal is no timeout, however late it is.
            let duration = if self.is_refused {
                Duration::ZERO
            } else {
                ticket.measure_duration_without_views(ticket.arrival_time)
            };
            limit.remove_search(
                self.outcome == "completed",
                duration,
                self.node.environment.get_monotonic_time(),
            );
        }
        let cpu_time = ticket.get_total_cpu_time() + ticket.get_held_slot_time();
        let uuids = indexes.iter().map(|index| index.uuid);
        self.node.environment.record_usage(|usage| usage.record_search(tenant.as_deref(), uuids, cpu_time));
        self.node.metrics.record_search(self.task, self.outcome, self.node.environment.get_monotonic_time());
    }
}

/// Sends `request` to `node`, or to every searcher and indexer.
pub(crate) async fn send_tasks_request(
    peers: &Arc<Peers>,
    node: Option<NodeId>,
    request: &TasksRequest,
) -> Vec<(NodeId, Result<Vec<TaskDescription>>)> {
    let state = peers.membership.get_state();
    let mut calls = Vec::new();
    let members = state.list_members(Role::Searcher).chain(state.list_members(Role::Indexer));
    for member in members.filter(|member| node.is_none_or(|node| node == member.id)) {
        calls.push(async move {
            let tasks = if member.role == Role::Searcher {
                peers.call_unless_unresponsive(member, request).await
            } else {
                let call = peers.membership.get_rpc_client().call(
                    &member.rpc_address,
                    request,
                    INDEXER_TASKS_TIMEOUT,
                );
                call.await.and_then(|reply| reply.body).ok()
            };
            (member.id, tasks.ok_or_else(|| format_error!(Unavailable, "node {} does not answer", member.id)))
        });
    }
    join_all(calls).await
}

impl SearcherNode {
    pub(crate) fn serve_root_request<'a>(
        self: &'a Arc<Self>,
        call: &'a RootRequest,
    ) -> BoxFuture<'a, Result<Resolved<RootResponse>>> {
        self.metrics.arrivals.inc();
        let count_refusal = |result: &Result<_>| {
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded) {
                self.metrics.refusals.inc();
            }
        };
        self.run_search_task(call).inspect(count_refusal).boxed()
    }

    async fn run_search_task(self: &Arc<Self>, call: &RootRequest) -> Result<Resolved<RootResponse>> {
        let options = &call.options;
        let indexes = match &call.target {
            RootTarget::Indexes(indexes) => indexes.clone(),
            RootTarget::PointInTime { number, .. } => self.get_pinned_snapshot(*number)?.indexes.clone(),
        };
        let metered_unit = call.unit.map(|unit| {
            // A small index is metered apart from its range, which it leaves if it is searched often.
            let own_unit = match &indexes[..] {
                [index] if index.shards.len() == 1 => compute_shard_unit(index.uuid, index.shards[0]),
                _ => unit,
            };
            self.load_meter.record_arrival(own_unit, (own_unit != unit).then_some(unit));
            own_unit
        });
        let routing_key = compute_routing_key(&indexes);
        let tenant = compute_tenant(options.tenant.as_deref(), routing_key);
        let search_id =
            compute_search_id(&indexes, &call.request, options, self.environment.get_monotonic_time());
        let start_time = compute_time_range(&call.request, &indexes[..indexes.len().min(1)], &[]).start;
        let range_age = self.environment.get_wall_time().saturating_sub(start_time);
        let estimate = self.search_costs.estimate_search(
            &indexes,
            &call.request,
            range_age,
            self.environment.get_monotonic_time(),
        );
        let demand = &self.peers.membership.get_demand_meters().searches;
        demand.record_offer(if call.is_repeated_attempt { 0.0 } else { estimate.cost_seconds });
        // Even a refusal uses this much of the CPU time from which the demand is extrapolated.
        demand.record_completion(FIXED_COST.as_secs_f32());
        let (abort_handle, abort_registration) = AbortHandle::new_pair();
        let task = &Arc::new(SearchTask {
            ticket: self
                .scheduler
                .admit_search(tenant, estimate.priority)?
                .with_hedge(call.is_repeated_attempt)
                .with_search_id(search_id)
                .with_timeout(options.timeout)
                .with_source_limit(options.max_source_bytes)
                .with_failed_prefixes(options.allow_partial_results.then_some(0)),
            tenant: options.tenant.clone(),
            opaque_id: options.opaque_id.clone(),
            indexes,
            request: call.request.clone(),
            number: generate_task_number(&self.environment),
            abort_handle,
        });
        // An async search may run for minutes.
        let timeout_limit = match options.progress_receiver {
            None => self.apply_timeout_limit(&task.ticket, routing_key, range_age)?,
            Some(_) => None,
        };
        self.tasks.lock().insert(task.number, task.clone());
        let mut registration =
            TaskRegistration { node: self, task, outcome: "abandoned", is_refused: false, timeout_limit };
        if task.indexes.len() >= MIN_HEAVY_INDEX_COUNT {
            task.ticket.set_class(dunlin_scheduler::SearchClass::Heavy);
        }
        let start_heavy = || {
            let (node, call, task) = (self.clone(), call.clone(), task.clone());
            async move { node.run_root_request(&call, &task.ticket, metered_unit).await }.boxed()
        };
        let start_ordinary = || self.run_root_request(call, &task.ticket, metered_unit);
        let search = std::pin::pin!(self.isolation.run_search(
            &task.ticket,
            &call.request,
            start_ordinary,
            start_heavy
        ));
        let search = Abortable::new(search, abort_registration);
        let finished = match options.timeout.filter(|_| !options.allow_partial_results) {
            Some(timeout) => {
                self.environment.run_with_timeout(timeout.saturating_add(TIMEOUT_GRACE_PERIOD), search).await
            }
            None => Some(search.await),
        };
        let mut result = match finished {
            None | Some(Ok(Err(Error { kind: ErrorKind::TimedOut, .. }))) => {
                Err(format_error!(Unavailable, "the search is incomplete: it exceeded its timeout"))
            }
            Some(Ok(result)) => result,
            Some(Err(_)) => Err(format_error!(Cancelled, "the search was cancelled through its task")),
        };
        if let Ok(Resolved::Current(RootResponse { response })) = &mut result {
            response.profile = options.is_profiled.then(|| Box::new(task.create_profile()));
        }
        let age = self.environment.get_monotonic_time() - task.ticket.arrival_time;
        registration.outcome = match &result {
            Ok(Resolved::Current(RootResponse { response })) if response.timed_out => "timed_out",
            Ok(Resolved::Current(_)) => "completed",
            Ok(Resolved::Stale(_)) => "abandoned",
            Err(error) if error.kind == ErrorKind::Cancelled => "cancelled",
            Err(_) if options.timeout.is_some_and(|timeout| age >= timeout) => "timed_out",
            Err(_) => "failed",
        };
        registration.is_refused = matches!(&result, Err(error) if error.kind == ErrorKind::Overloaded);
        if registration.outcome == "completed" {
            self.search_costs.record_answer(
                estimate,
                task.ticket.get_total_cpu_time(),
                task.ticket.arrival_time,
            );
        }
        if !matches!(&result, Err(error) if error.kind.is_transient()) {
            demand.record_completion(estimate.cost_seconds - FIXED_COST.as_secs_f32());
        }
        result
    }

    /// Returns the limit that counts the search of `ticket`, or refuses its loads. `range_age` is the time since the start of
    /// its range.
    fn apply_timeout_limit(
        &self,
        ticket: &Ticket,
        routing_key: u64,
        range_age: Timestamp,
    ) -> Result<Option<Arc<TimeoutLimit>>> {
        let is_repeat = ticket.priority >= SearchPriority::CheapRepeat;
        let key = (ticket.get_tenant(), routing_key, range_age.max(1).ilog(4), is_repeat);
        let limit = self.timeout_limits.get_or_insert_with(&key, || Result::<_>::Ok(Arc::default()))?;
        let min_count = self.environment.get_core_count().max(MIN_LIMITED_SEARCH_COUNT);
        let is_added = limit.add_search(min_count, self.environment.get_monotonic_time());
        ticket.set_refused_loads(!is_added);
        Ok(is_added.then_some(limit))
    }

    pub(crate) fn serve_tasks_request(&self, request: &TasksRequest) -> Vec<TaskDescription> {
        let is_selected = |task: &&Arc<SearchTask>| request.selects_task(&task.tenant, task.number);
        let mut tasks: Vec<_> = self.tasks.lock().values().filter(is_selected).cloned().collect();
        tasks.sort_unstable_by_key(|task| task.ticket.arrival_time);
        if request.cancels_tasks {
            tasks.iter().for_each(|task| task.abort_handle.abort());
        }
        let describe_task = |task: &Arc<SearchTask>| TaskDescription {
            number: task.number,
            tenant: task.tenant.clone(),
            opaque_id: task.opaque_id.clone(),
            index_names: task
                .indexes
                .iter()
                .take(MAX_LISTED_INDEX_COUNT)
                .map(|index| index.name.clone())
                .collect(),
            index_count: task.indexes.len(),
            query: task.format_query(),
            age: self.environment.get_monotonic_time() - task.ticket.arrival_time,
            cpu_time: task.ticket.get_total_cpu_time() + task.ticket.get_held_slot_time(),
        };
        let jobs = self.peers.job_tasks.serve_tasks_request(request, self.environment.get_monotonic_time());
        tasks.iter().take(MAX_LISTED_TASK_COUNT).map(describe_task).chain(jobs).collect()
    }
}
