//! The coordinator role: it stands for election and, while it leads, answers heartbeats.
//!
//! Invariant: the coordinator provides liveness only. Two leaders at once, or none, break no promise.

mod autoscaling;
mod connectivity;
mod election;
mod health;
mod history;
mod leader;
mod leader_tasks;
mod moves;
mod placement;
mod relays;
mod replicas;
mod shard_count;
mod standby;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, Result, TaskGuard, format_error};
use dunlin_store::Store;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Notify;

use self::leader::Leader;
use crate::leader_record::RecordVersion;
use crate::messages::{
    AutoscalingRequest, HeartbeatRequest, HeartbeatResponse, LeaveRequest, RenewRecordRequest,
};
use crate::{Membership, Role, RpcServer};

const RESIGN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    pub shards_per_indexer: usize,
    /// The desired searcher count falls only after the load has been low for this long; the indexer count
    /// after 5 times as long.
    pub scale_in_delay: Duration,
    /// From this many searchers on, most of them reach the leader through a relay.
    pub min_relayed_searcher_count: usize,
}

impl Default for CoordinatorConfig {
    fn default() -> Self {
        Self {
            shards_per_indexer: 8,
            scale_in_delay: Duration::from_secs(120),
            min_relayed_searcher_count: 64,
        }
    }
}

/// Stands for election and leads until it is dropped.
pub struct Coordinator {
    shared: Arc<SharedState>,
    task: TaskGuard,
}

struct SharedState {
    environment: Environment,
    store: Store,
    membership: Membership,
    config: CoordinatorConfig,
    /// Present while this node leads.
    leader: Mutex<Option<Leader>>,
    /// Releases the held heartbeats.
    state_published: Notify,
    /// Releases those of indexers.
    successors_changed: Notify,
    /// Starts the next renewal of the record at once.
    renewal_needed: Notify,
    /// Notified after each renewal, and at the end of the leadership.
    record_renewed: Notify,
    metrics: Metrics,
}

/// All are 0 on a standby, so the maximum over the coordinators is the leader's value.
struct Metrics {
    is_leader: Gauge,
    member_count: Gauge,
    desired_searcher_count: Gauge,
    desired_indexer_count: Gauge,
}

impl Coordinator {
    /// `membership` is this node's. A process of any role may run a coordinator. It stands for election once the
    /// node's status is set.
    pub fn start(
        environment: &Environment,
        store: Store,
        server: &RpcServer,
        membership: Membership,
        config: CoordinatorConfig,
    ) -> Self {
        let register_gauge = |name, help| environment.register_metric(name, help, Gauge::default());
        let metrics = Metrics {
            is_leader: register_gauge(
                "coordinator_is_leader",
                "1 on the leading coordinator while it can renew its record",
            ),
            member_count: register_gauge("coordinator_members", "Members of the cluster; 0 on a standby"),
            desired_searcher_count: register_gauge(
                "desired_searchers",
                "The autoscaling signal for searchers; 0 on a standby",
            ),
            desired_indexer_count: register_gauge(
                "desired_indexers",
                "The autoscaling signal for indexers; 0 on a standby",
            ),
        };
        let shared = Arc::new(SharedState {
            environment: environment.clone(),
            store,
            membership,
            config,
            leader: Mutex::new(None),
            state_published: Notify::new(),
            successors_changed: Notify::new(),
            renewal_needed: Notify::new(),
            record_renewed: Notify::new(),
            metrics,
        });
        let state = shared.clone();
        server.register_handler(move |request| state.clone().handle_heartbeat(request));
        let state = shared.clone();
        server.register_handler(move |LeaveRequest(id)| {
            std::future::ready(state.with_leader(|leader| leader.handle_leave(id)))
        });
        let state = shared.clone();
        server.register_handler(move |AutoscalingRequest| {
            std::future::ready(state.with_leader(|leader| leader.get_autoscaling()))
        });
        let state = shared.clone();
        server.register_handler(move |report| {
            std::future::ready(state.with_leader(|leader| leader.handle_assignment_report(report)))
        });
        let state = shared.clone();
        server.register_handler(move |batch| {
            let now = state.environment.get_monotonic_time();
            std::future::ready(state.with_leader(|leader| leader.handle_relay_batch(batch, now)))
        });
        let state = shared.clone();
        server.register_handler(move |RenewRecordRequest(counter)| state.clone().wait_for_renewal(counter));
        Self { task: environment.spawn_guarded_task(shared.clone().run_elections()), shared }
    }

    pub fn is_leader(&self) -> bool {
        self.shared.leader.lock().is_some()
    }

    /// Stops, and lets a standby take over without waiting for a timeout. Takes at most 3 s.
    pub async fn resign(self) {
        let was_leader = self.is_leader();
        drop(self.task);
        if was_leader {
            self.shared.environment.run_with_timeout(RESIGN_TIMEOUT, self.shared.write_resignation()).await;
        }
    }
}

impl SharedState {
    fn with_leader<T>(&self, action: impl FnOnce(&mut Leader) -> T) -> Result<T> {
        self.leader
            .lock()
            .as_mut()
            .map(action)
            .ok_or_else(|| format_error!(NotOwner, "this coordinator does not lead"))
    }

    /// Returns the first version of the record whose counter is above `counter`. Concurrent callers share one write.
    async fn wait_for_renewal(self: Arc<Self>, counter: u64) -> Result<RecordVersion> {
        loop {
            let record_renewed = self.record_renewed.notified();
            let version = self.with_leader(|leader| leader.record_version)?;
            if version.counter > counter {
                return Ok(version);
            }
            self.renewal_needed.notify_waiters();
            record_renewed.await;
        }
    }

    async fn handle_heartbeat(self: Arc<Self>, request: HeartbeatRequest) -> Result<HeartbeatResponse> {
        let (id, role, known_stamp) = (request.member.id, request.member.role, request.known_stamp);
        let (state_published, successors_changed) =
            (self.state_published.notified(), self.successors_changed.notified());
        let now = self.environment.get_monotonic_time();
        match self.with_leader(|leader| leader.handle_heartbeat(request, now))?? {
            HeartbeatResponse::Updates { updates, .. } if updates.is_empty() => {}
            response => return Ok(response),
        }
        tokio::select! {
            biased;
            () = state_published => {}
            () = successors_changed, if role == Role::Indexer => {}
            () = self.environment.sleep(role.get_hold_time()) => {}
        }
        let hold_duration = self.environment.get_monotonic_time() - now;
        self.with_leader(|leader| leader.create_response(id, known_stamp, hold_duration))?
    }
}
