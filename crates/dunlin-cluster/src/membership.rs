//! A node's copy of the cluster state, and its link to the leader.
//!
//! Invariants: the state changes only by a leader's update, so a node keeps its last state while there is no
//! leader. A node never follows a lower term than it has followed before, nor a leader of another bucket or lineage.

mod bucket_proof;
mod isolation;
mod link_probes;
mod peer_updates;
mod relay;
mod store_probes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::codec::decode_message;
use dunlin_core::{Environment, MonotonicTime, NodeId, Result, ShardId, TaskGuard, format_error};
use dunlin_store::{ReadOptions, Store};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

pub(crate) use self::link_probes::OBSERVER_COUNT;
use self::peer_updates::RecordObservation;
use self::relay::{RELAY_RETRY_DELAY, RELAY_TIMEOUT, RelayState};
use crate::delay_meter::DelayMeter;
use crate::demand::DemandMeters;
use crate::leader_record::{LeaderLocation, LeaderRecord};
use crate::messages::*;
use crate::update_log::UpdateLog;
use crate::{
    Address, Autoscaling, ClusterState, Lineage, LoadReport, Member, MemberStatus, QuarantineCause,
    ReplicaReport, Role, RpcClient, RpcServer, Zone,
};

/// How long after its hold time a heartbeat may be answered, and leader contact is assumed.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(800);
/// The timeout of a heartbeat. A snapshot for thousands of nodes at once may take seconds.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// Only a leader ends a quarantine, and the other nodes may fail while there is none.
const QUARANTINE_LIFETIME: Duration = Duration::from_secs(10);
/// Outlasts an election.
const AUTOSCALING_TIMEOUT: Duration = Duration::from_secs(8);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between reads of the leader record while there is no leader contact.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(300);
/// Searchers lengthen that pause by this much per member, so that together they read about 100 times a second.
const DISCOVERY_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(12);

#[derive(Clone, Debug)]
pub struct MembershipConfig {
    pub node_id: NodeId,
    pub role: Role,
    pub zone: Zone,
    pub http_address: String,
    pub lineage: Lineage,
}

/// Heartbeats until its last clone is dropped.
#[derive(Clone)]
pub struct Membership {
    link: Arc<Link>,
    tasks: Arc<Mutex<Vec<TaskGuard>>>,
}

struct Link {
    environment: Environment,
    client: RpcClient,
    node_id: NodeId,
    role: Role,
    lineage: Lineage,
    state: RwLock<Arc<ClusterState>>,
    state_changed: Notify,
    local: Mutex<LocalState>,
    delay_meter: DelayMeter,
    demand_meters: DemandMeters,
    /// Replaces the pending heartbeat, whose content or target is outdated.
    heartbeat_outdated: Notify,
    heartbeat_failed: Notify,
    relay: RelayState,
}

type StoreContactSource = Arc<dyn Fn() -> Option<MonotonicTime> + Send + Sync>;

struct LocalState {
    member: Member,
    load: LoadReport,
    unreachable_indexers: Vec<NodeId>,
    /// By index in `--store`.
    unreachable_stores: BTreeSet<usize>,
    /// Those that answer neither this node nor its observer. They move no work, but every shard has objects in them.
    unavailable_stores: BTreeSet<usize>,
    /// Whether some store gave no answer in the proof with which this node joined.
    has_unproved_store: bool,
    /// Of `Link::state`, which is replaced only under this lock.
    log: UpdateLog,
    /// Until then, this node calls the leader and not a relay.
    relay_retry_time: MonotonicTime,
    /// When the leader itself last answered a heartbeat.
    leader_response_time: Option<MonotonicTime>,
    /// The same for the leader or a relay.
    response_time: Option<MonotonicTime>,
    /// The same for a peer that has contact with the leader.
    peer_response_time: Option<MonotonicTime>,
    /// The polls of peers, since this node last reached the leader or every owner, in which a peer had that contact.
    unreachable_owner_poll_count: u32,
    /// Of the last response to a heartbeat.
    is_assignment_current: bool,
    /// The last probes reached neither the store nor most peers.
    is_isolated: bool,
    store_contact_source: Option<StoreContactSource>,
    record_observation: RecordObservation,
    has_heartbeat_failed: bool,
    leader: Option<LeaderLocation>,
    /// When the last answered heartbeat was sent, so that a response that waited through a pause counts as old.
    contact_time: Option<MonotonicTime>,
    contact_start_time: MonotonicTime,
    /// `ASSIGNMENT_LIFETIME` after the last heartbeat that was answered with `is_assignment_current`.
    assignment_deadline: Option<MonotonicTime>,
    expected_shards: Vec<ShardId>,
    departing_shards: Vec<ShardId>,
    active_shard_count: usize,
    is_static: bool,
}

impl Membership {
    /// Returns at once. The node's status is `Joining` until `set_status`.
    pub fn start(
        environment: &Environment,
        store: Store,
        server: &RpcServer,
        config: MembershipConfig,
    ) -> Self {
        let member = Member {
            zone: config.zone,
            http_address: config.http_address,
            status: MemberStatus::Joining,
            core_count: u16::try_from(environment.get_core_count()).unwrap_or(u16::MAX),
            ..Member::new(config.node_id, config.role, server.get_address().clone())
        };
        let membership =
            Self::create_membership(environment, server.get_client(), member, config.lineage, false);
        bucket_proof::register_proof_handler(membership.link.clone(), server, store.clone());
        let link = membership.link.clone();
        *membership.tasks.lock() = vec![
            environment.spawn_guarded_task(link.clone().discover_leader(store.clone())),
            environment.spawn_guarded_task(link.clone().send_heartbeats()),
            environment.spawn_guarded_task(link.clone().measure_event_loop_lag()),
            environment.spawn_guarded_task(link.clone().forward_batches()),
            environment.spawn_guarded_task(link.clone().fetch_peer_updates()),
            environment.spawn_guarded_task(link.clone().detect_isolation(store.clone())),
        ];
        if config.role != Role::Coordinator {
            membership.tasks.lock().push(environment.spawn_guarded_task(link.clone().probe_failed_links()));
        }
        let store_count = store.list_store_backends().len();
        // The probes of an indexer's log cover a single store.
        if config.role == Role::Searcher || config.role == Role::Indexer && store_count > 1 {
            let probes = (0..store_count).map(|index| link.clone().probe_silent_store(store.clone(), index));
            membership.tasks.lock().extend(probes.map(|probe| environment.spawn_guarded_task(probe)));
        }
        link.register_relay_handlers(server);
        link.clone().register_update_handler(server);
        link.clone().register_probe_handler(server);
        server.register_handler(move |AnnounceLeaderRequest(record)| {
            link.follow_leader(&record);
            std::future::ready(Ok(()))
        });
        membership
    }

    /// A membership without a coordinator, whose state a test sets with `replace_state`. It reports leader contact.
    pub fn create_static(environment: &Environment, client: RpcClient, node_id: NodeId) -> Self {
        let member = Member::new(node_id, Role::Searcher, client.get_local_address().clone());
        Self::create_membership(environment, client, member, Lineage::default(), true)
    }

    fn create_membership(
        environment: &Environment,
        client: RpcClient,
        member: Member,
        lineage: Lineage,
        is_static: bool,
    ) -> Self {
        let link = Link {
            environment: environment.clone(),
            client,
            node_id: member.id,
            role: member.role,
            lineage,
            state: RwLock::default(),
            state_changed: Notify::new(),
            local: Mutex::new(LocalState {
                member,
                load: LoadReport::default(),
                unreachable_indexers: Vec::new(),
                unreachable_stores: BTreeSet::new(),
                unavailable_stores: BTreeSet::new(),
                has_unproved_store: false,
                log: UpdateLog::default(),
                relay_retry_time: MonotonicTime::default(),
                leader_response_time: None,
                response_time: None,
                peer_response_time: None,
                unreachable_owner_poll_count: 0,
                is_assignment_current: false,
                is_isolated: false,
                store_contact_source: None,
                record_observation: RecordObservation::default(),
                has_heartbeat_failed: false,
                leader: None,
                contact_time: None,
                contact_start_time: MonotonicTime::default(),
                assignment_deadline: None,
                expected_shards: Vec::new(),
                departing_shards: Vec::new(),
                active_shard_count: 0,
                is_static,
            }),
            delay_meter: DelayMeter::default(),
            demand_meters: DemandMeters::default(),
            heartbeat_outdated: Notify::new(),
            heartbeat_failed: Notify::new(),
            relay: RelayState::default(),
        };
        Self { link: Arc::new(link), tasks: Arc::default() }
    }

    /// Installs `state` in a static membership, deriving its `version` and `topology_version`.
    pub fn replace_state(&self, state: ClusterState) {
        StateUpdate::create_snapshot(&state, StateStamp::default())
            .apply_to_state(Arc::make_mut(&mut self.link.state.write()));
        self.link.state_changed.notify_waiters();
    }

    pub fn get_node_id(&self) -> NodeId {
        self.link.node_id
    }

    pub fn get_rpc_client(&self) -> &RpcClient {
        &self.link.client
    }

    pub(crate) fn get_environment(&self) -> &Environment {
        &self.link.environment
    }

    pub fn get_state(&self) -> Arc<ClusterState> {
        self.link.state.read().clone()
    }

    /// Returns the first state whose version is above `version`.
    pub async fn wait_for_change(&self, version: u64) -> Arc<ClusterState> {
        self.wait_until(|state| state.version > version).await
    }

    /// Returns the first state, the current one included, that satisfies `predicate`.
    pub async fn wait_until(&self, predicate: impl Fn(&ClusterState) -> bool) -> Arc<ClusterState> {
        loop {
            let state_changed = self.link.state_changed.notified();
            let state = self.get_state();
            if predicate(&state) {
                return state;
            }
            drop(state);
            state_changed.await;
        }
    }

    /// The shards that this indexer will be assigned if their owners, which the leader suspects, stay silent,
    /// or when their planned moves end.
    /// It is a hint to prefetch, and allows nothing else. A shard leaves it no earlier than its assignment arrives.
    pub fn list_expected_shards(&self) -> Vec<ShardId> {
        self.link.local.lock().expected_shards.clone()
    }

    /// Returns once [`Self::list_expected_shards`] differs from `known_shards`.
    pub async fn wait_for_expected_shards(&self, known_shards: &[ShardId]) {
        self.wait_until(|_| self.link.local.lock().expected_shards != known_shards).await;
    }

    /// The shards of the planned moves from or to this indexer. The leader reassigns each once its owner stops
    /// reporting it as served.
    pub fn list_departing_shards(&self) -> Vec<ShardId> {
        if self.has_leader_contact() { self.link.local.lock().departing_shards.clone() } else { Vec::new() }
    }

    /// Sets [`Self::list_departing_shards`] in a static membership.
    pub fn replace_departing_shards(&self, shards: Vec<ShardId>) {
        self.link.set_planned_shards(Vec::new(), shards);
    }

    /// Whether a leader that is renewing its record answered within the last second or so. Without that the
    /// assignment may be stale, and an indexer should keep what it serves but fence nobody.
    pub fn has_leader_contact(&self) -> bool {
        self.link.has_leader_contact()
    }

    /// Whether [`Self::has_leader_contact`] holds by a heartbeat that was sent after `time`. The state then includes
    /// everything that the leader had published by that time.
    pub fn has_leader_contact_after(&self, time: MonotonicTime) -> bool {
        self.has_leader_contact()
            && self.link.local.lock().contact_time.is_none_or(|contact_time| contact_time > time)
    }

    /// Since when [`Self::has_leader_contact`] has held without interruption. `None` if it does not hold.
    pub fn get_contact_start_time(&self) -> Option<MonotonicTime> {
        self.has_leader_contact().then(|| self.link.local.lock().contact_start_time)
    }

    /// The number of shards that are loaded and served by an indexer that reaches the store, as last reported by
    /// a leader. It may be of any age unless [`Self::has_leader_contact`] holds. It is 0 in an outage of one of several stores.
    pub fn get_active_shard_count(&self) -> usize {
        let local = self.link.local.lock();
        if local.unavailable_stores.is_empty() { local.active_shard_count } else { 0 }
    }

    /// [`LoadReport::is_store_unreachable`] of this node's last report, unless the store is only slow.
    pub fn is_store_unreachable(&self) -> bool {
        let load = &self.link.local.lock().load;
        load.is_store_unreachable && !load.is_store_slow
    }

    /// [`Member::is_slow`] of this node. It expires after `QUARANTINE_LIFETIME` without a leader.
    pub fn is_slow(&self) -> bool {
        let is_slow =
            self.link.state.read().get_member(self.link.node_id).is_some_and(|member| member.is_slow());
        is_slow && self.is_decision_current()
    }

    /// Whether this node is quarantined for its links, is a searcher without the store, or is not listed by the leader.
    /// An indexer without the store can still route requests. It expires like [`Self::is_slow`]. It also holds in the
    /// failed zone, while a partition separates this node from a running leader and all its members or an owner, while
    /// it reaches neither the store nor most peers, and once a newer release has led.
    pub fn is_partitioned(&self) -> bool {
        let is_decision_current = self.is_decision_current();
        let (local, state) = (self.link.local.lock(), self.link.state.read());
        let is_excluded = state.get_member(self.link.node_id).is_none_or(|member| {
            matches!(
                (member.quarantine, member.role),
                (Some(QuarantineCause::Links), _) | (Some(QuarantineCause::Store), Role::Searcher)
            )
        });
        let is_in_failed_zone = self.link.role != Role::Coordinator
            && state.failed_zone.as_ref() == Some(&local.member.zone)
            && (local.response_time.max(local.peer_response_time))
                .is_some_and(|time| self.link.environment.get_monotonic_time() < time + QUARANTINE_LIFETIME);
        is_excluded && is_decision_current || is_in_failed_zone || local.is_partitioned()
    }

    fn is_decision_current(&self) -> bool {
        let deadline = self.link.local.lock().assignment_deadline;
        deadline.is_some_and(|time| self.link.environment.get_monotonic_time() < time + QUARANTINE_LIFETIME)
    }

    pub fn set_status(&self, status: MemberStatus) {
        if std::mem::replace(&mut self.link.local.lock().member.status, status) != status {
            self.link.heartbeat_outdated.notify_waiters();
        }
    }

    /// Heartbeats carry their sums.
    pub fn get_demand_meters(&self) -> &DemandMeters {
        &self.link.demand_meters
    }

    /// Replaces the report that heartbeats carry. Call it about once a second, and when the served shards change.
    pub fn report_load(&self, report: LoadReport) {
        let local = &mut *self.link.local.lock();
        let serves_shard = |report: &LoadReport, shard| report.shards.iter().any(|load| load.shard == shard);
        // Requests wait until the leader has assigned a released shard.
        let has_released = (local.departing_shards.iter())
            .any(|&shard| serves_shard(&local.load, shard) && !serves_shard(&report, shard));
        local.load = report;
        if has_released {
            self.link.heartbeat_outdated.notify_waiters();
        }
    }

    /// Each heartbeat calls `source` for the start of this indexer's last answered probe of the store. It returns `None`
    /// while unanswered probes may have another cause than this node's link to the store.
    pub fn set_store_contact_source(
        &self,
        source: impl Fn() -> Option<MonotonicTime> + Send + Sync + 'static,
    ) {
        let _previous_source = self.link.local.lock().store_contact_source.replace(Arc::new(source));
    }

    pub async fn report_replicas(&self, report: ReplicaReport) {
        let Link { client, node_id, .. } = &*self.link;
        match self.link.select_relay() {
            Some(relay) => {
                drop(client.call(&relay, &RelayedReportRequest(*node_id, report), RESPONSE_TIMEOUT).await)
            }
            None => self.send_assignment_report(AssignmentReportRequest::Replicas(*node_id, report)).await,
        }
    }

    /// Asks the leader to set [`crate::AssignmentTable::range_starts`], unless they equal `starts`.
    pub async fn report_range_starts(&self, starts: &[String]) {
        if *self.get_state().assignment.range_starts != *starts {
            self.send_assignment_report(AssignmentReportRequest::RangeStarts(starts.to_vec())).await;
        }
    }

    /// A failure is ignored, since reports are periodic and the heartbeats log a lost leader.
    async fn send_assignment_report(&self, request: AssignmentReportRequest) {
        if let Some(leader) = self.link.get_leader() {
            let _ = self.link.client.call(&leader.address, &request, RESPONSE_TIMEOUT).await;
        }
    }

    /// Tells the leader, waiting at most about 1 s, and stops heartbeating. An indexer releases its shards first.
    pub async fn leave(&self) {
        self.tasks.lock().clear();
        if let Some(leader) = self.link.get_leader() {
            // If this fails, the leader removes the node once it has been silent.
            let _ =
                self.link.client.call(&leader.address, &LeaveRequest(self.link.node_id), LEAVE_TIMEOUT).await;
        }
    }

    /// Asks the leader. Fails with `Unavailable` if none answers within `AUTOSCALING_TIMEOUT`.
    pub async fn get_autoscaling(&self) -> Result<Autoscaling> {
        let Link { environment, client, .. } = &*self.link;
        let mut cause = "none is known".to_owned();
        let attempts = async {
            loop {
                if let Some(leader) = self.link.get_leader() {
                    match client.call(&leader.address, &AutoscalingRequest, HEARTBEAT_TIMEOUT).await {
                        Ok(autoscaling) => return autoscaling,
                        Err(error) => cause = error.message,
                    }
                }
                environment.sleep(DISCOVERY_INTERVAL).await;
            }
        };
        let autoscaling = environment.run_with_timeout(AUTOSCALING_TIMEOUT, attempts).await;
        autoscaling.ok_or_else(|| format_error!(Unavailable, "no coordinator answers: {cause}"))
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.link.lineage
    }

    /// Returns once the status is no longer `Joining`.
    pub(crate) async fn wait_for_start(&self) {
        loop {
            let heartbeat_outdated = self.link.heartbeat_outdated.notified();
            if self.link.local.lock().member.status != MemberStatus::Joining {
                return;
            }
            heartbeat_outdated.await;
        }
    }

    /// Whether the last heartbeat failed, or the pending one should have been answered.
    pub(crate) fn is_heartbeat_overdue(&self) -> bool {
        let has_heartbeat_failed = self.link.local.lock().has_heartbeat_failed;
        has_heartbeat_failed || self.compute_time_until_overdue().is_some_and(|duration| duration.is_zero())
    }

    /// `None` before the first response to a heartbeat.
    fn compute_time_until_overdue(&self) -> Option<Duration> {
        let deadline = self.link.local.lock().response_time? + self.link.role.get_overdue_gap();
        Some(deadline - self.link.environment.get_monotonic_time())
    }

    /// Returns when a heartbeat fails or becomes overdue after one that succeeded.
    pub(crate) async fn wait_for_heartbeat_failure(&self) {
        let mut failure = std::pin::pin!(self.link.heartbeat_failed.notified());
        let get_timeout = || self.compute_time_until_overdue().filter(|duration| !duration.is_zero());
        if get_timeout().is_none() {
            return failure.await;
        }
        while let Some(timeout) = get_timeout()
            && self.link.environment.run_with_timeout(timeout, &mut failure).await.is_none()
        {}
    }

    pub(crate) fn follow_leader(&self, record: &LeaderRecord) {
        self.link.follow_leader(record);
    }

    pub(crate) fn create_snapshot(&self) -> StateUpdate {
        self.link.create_snapshot()
    }
}

impl Link {
    fn get_leader(&self) -> Option<LeaderLocation> {
        self.local.lock().leader.clone()
    }

    fn has_leader_contact(&self) -> bool {
        let local = self.local.lock();
        let timeout = 2 * self.role.get_hold_time() + RESPONSE_TIMEOUT;
        local.is_static
            || local.contact_time.is_some_and(|time| self.environment.get_monotonic_time() < time + timeout)
    }

    fn follow_leader(&self, record: &LeaderRecord) {
        let mut local = self.local.lock();
        if local.leader.as_ref().is_none_or(|leader| leader.term < record.location.term)
            && self.lineage.is_compatible(record)
        {
            self.lineage.advance_version(record.get_version());
            local.leader = Some(record.location.clone());
            self.heartbeat_outdated.notify_waiters();
        }
    }

    fn create_snapshot(&self) -> StateUpdate {
        let local = self.local.lock();
        StateUpdate::create_snapshot(&self.state.read(), local.log.get_stamp())
    }

    /// Copies the state only if a reader still holds it. Drops `updates` if the state has advanced from `known_stamp`,
    /// which they follow.
    fn apply_updates(&self, mut known_stamp: StateStamp, updates: Vec<Bytes>) -> Result<()> {
        for bytes in updates {
            let update: StateUpdate = decode_message(&bytes)?;
            {
                let (mut local, mut state) = (self.local.lock(), self.state.write());
                if local.log.get_stamp() != std::mem::replace(&mut known_stamp, update.stamp) {
                    break;
                }
                local.log.append_update(update.stamp, bytes);
                update.apply_to_state(Arc::make_mut(&mut state));
            }
            self.state_changed.notify_waiters();
        }
        Ok(())
    }

    fn set_planned_shards(&self, expected_shards: Vec<ShardId>, departing_shards: Vec<ShardId>) {
        let mut local = self.local.lock();
        if local.expected_shards != expected_shards || local.departing_shards != departing_shards {
            (local.expected_shards, local.departing_shards) = (expected_shards, departing_shards);
            self.state_changed.notify_waiters();
        }
    }

    async fn discover_leader(self: Arc<Self>, store: Store) {
        let mut last_error = None;
        loop {
            // A relay passes on the state of a leader whose announcement this node has missed.
            let state_term = self.local.lock().log.get_stamp().term;
            if !self.has_leader_contact() || self.get_leader().is_some_and(|leader| leader.term < state_term)
            {
                // These reads decide when a partitioned node fails `/_ready`, so a stalled one would delay that.
                let is_duplicated = last_error.is_none() && self.may_become_partitioned();
                let result =
                    self.find_leader(&store, ReadOptions { is_duplicated, ..ReadOptions::default() }).await;
                if result.as_ref().is_err_and(|error| error.kind == dunlin_core::ErrorKind::Unsupported) {
                    self.local.lock().record_observation.has_newer_format = true;
                }
                match result {
                    Ok(record) => {
                        if let Some(record) = &record {
                            let now = self.environment.get_monotonic_time();
                            self.local.lock().record_observation.record_read(record, now);
                            self.follow_leader(record);
                        }
                        last_error = None;
                    }
                    Err(error) if last_error.as_ref() == Some(&error) => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot find the coordinator");
                        last_error = Some(error);
                    }
                }
            }
            let member_count = if self.role == Role::Searcher { self.state.read().members.len() } else { 0 };
            let interval = DISCOVERY_INTERVAL + DISCOVERY_INTERVAL_PER_MEMBER * member_count as u32;
            self.environment.sleep(self.environment.apply_jitter(interval)).await;
        }
    }

    fn may_become_partitioned(&self) -> bool {
        let (local, now) = (self.local.lock(), self.environment.get_monotonic_time());
        local.response_time.is_some_and(|time| now - time > self.role.get_overdue_gap())
            && !local.is_partitioned()
    }

    async fn find_leader(&self, store: &Store, options: ReadOptions) -> Result<Option<LeaderRecord>> {
        match self.lineage.read_record_with_options(store, options).await? {
            Some((record, _)) if self.get_leader().is_some() => Ok(Some(record)),
            Some((record, _)) if !record.is_resigned => {
                Box::pin(self.prove_shared_bucket(store, &record)).await
            }
            _ => Ok(None),
        }
    }

    async fn measure_event_loop_lag(self: Arc<Self>) {
        self.delay_meter.measure_event_loop_lag(&self.environment).await
    }

    async fn send_heartbeats(self: Arc<Self>) {
        let mut cpu_meter = CpuMeter::new(&self.environment);
        let mut includes_snapshot = false;
        let mut last_error = None;
        loop {
            let heartbeat_outdated = self.heartbeat_outdated.notified();
            let heartbeat = async {
                let Some(leader) = self.get_leader() else { return std::future::pending().await };
                let cpu_utilization = cpu_meter.measure_utilization(&self.environment);
                match self
                    .send_heartbeat(&leader, cpu_utilization, std::mem::take(&mut includes_snapshot))
                    .await
                {
                    Ok(needs_snapshot) => (includes_snapshot, last_error) = (needs_snapshot, None),
                    Err(error) => {
                        self.set_planned_shards(Vec::new(), Vec::new());
                        if !std::mem::replace(&mut self.local.lock().has_heartbeat_failed, true) {
                            self.heartbeat_failed.notify_waiters();
                        }
                        if last_error.replace(error.clone()).is_none_or(|last_error| last_error != error) {
                            tracing::warn!(%error, "a heartbeat to the coordinator failed");
                        }
                        self.environment
                            .sleep(self.environment.apply_jitter(self.role.get_hold_time()))
                            .await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = heartbeat_outdated => {}
                () = heartbeat => {}
            }
        }
    }

    /// Sends `request` to this node's relay, or to `leader` if it has none or the relay fails.
    async fn deliver_heartbeat(
        &self,
        leader: &Address,
        mut request: HeartbeatRequest,
    ) -> Result<HeartbeatResponse> {
        let mut relay = self.select_relay();
        loop {
            if let Some(relay) = &relay {
                let call = RelayedHeartbeatRequest(request.clone());
                if let Ok(response) =
                    self.measure_round_trip(self.client.call(relay, &call, RELAY_TIMEOUT)).await
                {
                    return Ok(response);
                }
                self.local.lock().relay_retry_time =
                    self.environment.get_monotonic_time() + RELAY_RETRY_DELAY;
                request.accepts_relay = false;
            }
            match self.measure_round_trip(self.client.call(leader, &request, HEARTBEAT_TIMEOUT)).await? {
                HeartbeatResponse::UseRelay(address) => relay = Some(address),
                response => {
                    self.local.lock().leader_response_time = Some(self.environment.get_monotonic_time());
                    return Ok(response);
                }
            }
        }
    }

    async fn measure_round_trip(
        &self,
        call: impl Future<Output = Result<HeartbeatResponse>>,
    ) -> Result<HeartbeatResponse> {
        let (send_time, response) = (self.environment.get_monotonic_time(), call.await?);
        if let HeartbeatResponse::Updates { hold_duration, .. } = response {
            let duration = self.environment.get_monotonic_time() - send_time;
            self.delay_meter.record_round_trip(duration.saturating_sub(hold_duration));
        }
        Ok(response)
    }

    /// Returns whether the leader asks for a snapshot.
    async fn send_heartbeat(
        &self,
        leader: &LeaderLocation,
        cpu_utilization: f32,
        includes_snapshot: bool,
    ) -> Result<bool> {
        let snapshot = includes_snapshot.then(|| self.create_snapshot());
        let send_time = self.environment.get_monotonic_time();
        let store_contact_source = self.local.lock().store_contact_source.clone();
        let store_silence = store_contact_source.and_then(|source| Some(send_time - source()?));
        let request = {
            let LocalState {
                member,
                load,
                unreachable_indexers,
                unreachable_stores,
                log,
                relay_retry_time,
                ..
            } = &*self.local.lock();
            HeartbeatRequest {
                member: member.clone(),
                cpu_utilization,
                delays: self.delay_meter.get_delays(),
                load: LoadReport {
                    is_store_unreachable: load.is_store_unreachable || !unreachable_stores.is_empty(),
                    is_store_slow: load.is_store_slow && unreachable_stores.is_empty(),
                    search_demand: self.demand_meters.searches.take_sample(send_time),
                    write_demand: self.demand_meters.writes.take_sample(send_time),
                    ..load.clone()
                },
                unreachable_indexers: unreachable_indexers.clone(),
                store_silence,
                known_stamp: log.get_stamp(),
                accepts_relay: self.role == Role::Searcher
                    && log.get_stamp().term == 0
                    && send_time >= *relay_retry_time,
                snapshot,
            }
        };
        let known_stamp = request.known_stamp;
        let HeartbeatResponse::Updates {
            updates,
            expected_shards,
            departing_shards,
            is_record_fresh,
            is_assignment_current,
            active_shard_count,
            record_version,
            ..
        } = self.deliver_heartbeat(&leader.address, request).await?
        else {
            return Ok(true);
        };
        record_version.into_iter().for_each(|version| self.lineage.advance_version(version));
        self.apply_updates(known_stamp, updates)?;
        if !self.has_leader_contact() {
            self.local.lock().contact_start_time = self.environment.get_monotonic_time();
        }
        {
            let mut local = self.local.lock();
            (local.response_time, local.has_heartbeat_failed) =
                (Some(self.environment.get_monotonic_time()), false);
            local.record_observation = RecordObservation::default();
            local.is_assignment_current = is_assignment_current;
            local.is_isolated &= !is_assignment_current;
            local.contact_time = is_record_fresh.then_some(send_time);
            local.active_shard_count = active_shard_count.unwrap_or(local.active_shard_count);
        }
        if is_assignment_current {
            self.local.lock().assignment_deadline = Some(send_time + ASSIGNMENT_LIFETIME);
        }
        self.set_planned_shards(expected_shards, departing_shards);
        Ok(false)
    }
}

/// The share of the node's cores that the process used in the last complete interval.
struct CpuMeter {
    sample_time: MonotonicTime,
    cpu_time: Duration,
    utilization: f32,
}

impl CpuMeter {
    fn new(environment: &Environment) -> Self {
        Self {
            sample_time: environment.get_monotonic_time(),
            cpu_time: environment.get_cpu_time(),
            utilization: 0.0,
        }
    }

    fn measure_utilization(&mut self, environment: &Environment) -> f32 {
        if environment.get_monotonic_time() - self.sample_time >= CPU_SAMPLE_INTERVAL {
            let previous = std::mem::replace(self, Self::new(environment));
            let busy_core_count = self
                .cpu_time
                .saturating_sub(previous.cpu_time)
                .div_duration_f32(self.sample_time - previous.sample_time);
            environment.refresh_core_count();
            self.utilization = (busy_core_count / environment.get_core_count().max(1) as f32).min(1.0);
        }
        self.utilization
    }
}
