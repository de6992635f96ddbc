//! The leader's decisions. There is no I/O here: heartbeats update [`Tracker`]s, and ticks derive the state.
//!
//! Invariants: a new leader continues from the newest state that it can find, so an election moves nothing.
//! Silence counts against a member only while the leader was itself running and hearing from others. Shards
//! leave their owner only while the leader's own record is fresh, since it may otherwise be deposed, and
//! during a store outage no successor could take them. A silent indexer without a successor stays a member, unless its
//! peers cannot reach it either. So does a searcher that has fallen silent together with every indexer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, NodeId, Result, ShardId, Timestamp, format_error};

use super::CoordinatorConfig;
use super::autoscaling::{NodeSample, TierScaler};
use super::ejection::{HealthSample, OutlierDetector};
use super::history::StateHistory;
use super::links::LinkJudge;
use super::moves::{HANDOVER_TIMEOUT, PlannedMoves};
use super::placement::{BUSY_UTILIZATION, IndexerLoad, ShardPlacer, compute_shard_count};
use super::reach::{CLAIM_TIMEOUT, ReachMonitor};
use super::relays::{assign_relays, list_tiebreakers};
use super::replicas::ReplicaPlanner;
use super::shard_count::ShardCountPolicy;
use super::silence::IndexerSilence;
use crate::delay_meter::NodeDelays;
use crate::leader_record::{LeaderReach, LeaderRecord, MAX_LOST_WORKER_COUNT, RecordVersion, WorkerCounts};
use crate::membership::WITNESS_COUNT;
use crate::messages::*;
use crate::{Address, Autoscaling, ClusterState, LoadReport, Member, MemberStatus, Role};

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between ticks means that the leader was paused or starved.
const STARVED_TICK_GAP: Duration = Duration::from_millis(300);
/// Hearing from no other node for this long means that the leader may be the one that is cut off.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(700);
/// After this long it renews its record without pause, so that no standby takes it for failed.
const FAST_RENEWAL_SILENCE: Duration = Duration::from_millis(350);
/// After this long its record says so, and a standby can replace it.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The time that members get to reconnect after an election or the leader's isolation.
const RECONNECTION_GRACE: Duration = Duration::from_secs(2);
/// After an election, indexers get their silence timeout and this much per member, since all reconnect at once.
const INDEXER_GRACE_PER_MEMBER: Duration = Duration::from_millis(5);
/// The leader is in a minority while most indexers have been silent for this long. Standbys' probes end before any
/// indexer's timeout.
const MINORITY_SILENCE: Duration = Duration::from_millis(500);
/// The same for the searchers, whose heartbeats are held for longer.
const SEARCHER_MINORITY_SILENCE: Duration = Duration::from_millis(650);
/// A heartbeat that is this much later than a silent indexer's last one shows that its sender lacks that fault.
const SUCCESSOR_HEARTBEAT_MARGIN: Duration = Duration::from_millis(250);
/// A searcher whose last heartbeat is at most this much later than every indexer's may share their fault.
const SHARED_FAULT_MARGIN: Duration = Duration::from_secs(1);
/// How long a new leader with no state waits for a member to offer one.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// How long a new leader with a state waits for a newer one.
const ADOPTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The record is fresh for this long after its last successful renewal was started.
const RECORD_LIFETIME: Duration = Duration::from_secs(4);
/// An indexer is isolated from the store once the evidence has held for this long.
const STORE_ISOLATION_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The same while the store throttles it. Under heavy throttling any indexer may miss a few seconds of probes by chance.
const THROTTLED_STORE_ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for a searcher, whose probes take longer to notice the end of a store outage.
const SEARCHER_STORE_ISOLATION_TIMEOUT: Duration = Duration::from_secs(5);
/// An indexer that is isolated for its uploads a second time stays so for this long, and twice as long after each
/// further relapse. Its test uploads are empty, and may succeed while large ones fail.
const UPLOAD_RELAPSE_DELAY: Duration = Duration::from_secs(60);
const MAX_UPLOAD_DOUBLING_COUNT: u32 = 6;
/// After a fault of most indexers, the probes of their uploads take up to this long to notice its end.
const UPLOAD_RECOVERY_GRACE: Duration = Duration::from_secs(6);
/// Relapses are forgotten after this long without an isolation.
const UPLOAD_RELAPSE_RETENTION: Duration = Duration::from_secs(600);
/// A link counts only while the last heartbeats of both ends are younger than this.
const LINK_REPORT_LIFETIME: Duration = Duration::from_millis(1_500);
/// When over one searcher in this many is silent, and at least this many, congestion is likelier than failure.
const MASS_SILENCE_RATIO: usize = 20;
/// Removing them would add updates and snapshots to that congestion, so their timeout is multiplied by this.
const MASS_SILENCE_TIMEOUT_FACTOR: u32 = 5;
/// The same after a relay has fallen silent, since its searchers need time to notice that.
const LOST_RELAY_TIMEOUT_FACTOR: u32 = 2;
const RELAY_SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// Once every ready searcher has been silent for this long, indexers probe them.
const SEARCHER_SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
const SEARCHER_PROBE_INTERVAL: Duration = Duration::from_millis(400);
const MAX_PROBED_SEARCHER_COUNT: usize = 64;
/// A silent searcher stays a member for this long after such a probe has succeeded.
const SEARCHER_PROBE_LIFETIME: Duration = Duration::from_secs(3);
/// When over one indexer in this many is suspected, and over one, preparing takeovers would add to a shared delay.
const MASS_SUSPICION_RATIO: usize = 10;
/// An indexer that returns after its removal may be flapping, so no shard is moved to it for this long,
/// unless most indexers have none.
const REJOIN_PROBATION: Duration = Duration::from_secs(15);
/// Each publication costs a response and a heartbeat per member, mostly on relays, so a larger cluster batches for longer.
const PUBLISH_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
const MAX_PUBLISH_INTERVAL: Duration = Duration::from_millis(400);
/// The shards of an older load report do not count as active.
const LOAD_REPORT_LIFETIME: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_LOAD_CHANGE_PERCENT: u8 = 15;
/// Bounds the size of a delta when the load of thousands of members changes at once.
const MAX_LOAD_CHANGES_PER_SAMPLE: usize = 128;
/// A late heartbeat of a node that has left is ignored for this long.
const DEPARTURE_RETENTION: Duration = Duration::from_secs(10);

/// What the leader has heard from one node.
struct Tracker {
    /// From the last heartbeat, or from an adopted state.
    member: Member,
    heartbeat_time: MonotonicTime,
    /// False while `heartbeat_time` is that of the adoption, or of a probe of its address.
    has_heartbeat: bool,
    /// `heartbeat_time` is that of a request before the election, and the node has been silent since.
    was_silent_before_election: bool,
    /// Until then it stays a member without heartbeats, since an indexer has connected to it.
    retention_deadline: MonotonicTime,
    cpu_utilization: f32,
    delays: NodeDelays,
    load: LoadReport,
    unreachable_indexers: Vec<NodeId>,
    /// Since when the node has been reporting that it cannot reach the store.
    store_failure_time: Option<MonotonicTime>,
    /// Since when the leader and other indexers have been reaching it all the same.
    store_isolation_time: Option<MonotonicTime>,
    /// How often it was isolated for its uploads, and until when it stays isolated even if they succeed.
    upload_isolation_count: u32,
    min_return_time: MonotonicTime,
    /// The last tick in which it was isolated.
    last_isolation_time: MonotonicTime,
}

impl Tracker {
    fn new(member: Member, heartbeat_time: MonotonicTime) -> Self {
        let load = LoadReport::default();
        Self {
            member,
            heartbeat_time,
            has_heartbeat: false,
            was_silent_before_election: false,
            retention_deadline: MonotonicTime::default(),
            cpu_utilization: 0.0,
            delays: NodeDelays::default(),
            load,
            unreachable_indexers: Vec::new(),
            store_failure_time: None,
            store_isolation_time: None,
            upload_isolation_count: 0,
            min_return_time: MonotonicTime::default(),
            last_isolation_time: MonotonicTime::default(),
        }
    }
}

fn list_indexers<'a>(
    members: &'a BTreeMap<NodeId, Arc<Member>>,
    trackers: &'a BTreeMap<NodeId, Tracker>,
    outliers: &OutlierDetector,
) -> Vec<IndexerLoad<'a>> {
    (members.values().filter(|member| member.role == Role::Indexer))
        .filter_map(|member| {
            let Tracker { cpu_utilization, load, .. } = trackers.get(&member.id)?;
            Some(IndexerLoad {
                member,
                cpu_utilization: *cpu_utilization,
                queue_pressure: load.queue_pressure,
                symptom: outliers.get_symptom(member.id).filter(|_| member.is_ejected),
                is_recent_outlier: outliers.is_recent_outlier(member.id),
                shards: &load.shards,
            })
        })
        .collect()
}

#[derive(Default)]
pub(super) struct TickOutcome {
    pub is_published: bool,
    /// The expected or departing shards of an indexer have changed.
    pub has_new_successors: bool,
    /// The record should tell the standbys at once that most indexers are silent.
    pub needs_handover: bool,
    /// A standby may suspect that this leader has failed.
    pub needs_renewal: bool,
    /// The standbys that should probe `silent_indexers`.
    pub handover_candidates: Vec<Address>,
    pub silent_indexers: Vec<Address>,
    /// The desired shard count is above the persisted one.
    pub needs_shards: bool,
    pub announcement_targets: Vec<Address>,
    /// Newly suspected indexers, whose process may have exited.
    pub probe_targets: Vec<Arc<Member>>,
    /// Indexers whose heartbeats may be late.
    pub ping_targets: Vec<Arc<Member>>,
    /// Silent searchers, each after the indexer that should probe it.
    pub searcher_probes: Vec<(Address, Member)>,
    /// Nodes that advertise a member's address. Each is admitted if a new connection to that address reaches it.
    pub address_claimants: Vec<Member>,
}

pub(super) struct Leader {
    config: CoordinatorConfig,
    node_id: NodeId,
    term: u64,
    /// This leader's last successful write of the record.
    pub record_version: RecordVersion,
    /// The next state to publish.
    state: ClusterState,
    history: StateHistory,
    has_unpublished_changes: bool,
    /// See [`HeartbeatResponse::Updates`]. Each tick updates it.
    is_assignment_current: bool,
    trackers: BTreeMap<NodeId, Tracker>,
    /// Nodes whose heartbeat differs from their entry in `state`, in arrival order.
    changed_nodes: Vec<NodeId>,
    /// Nodes whose heartbeats since the last sample were ignored because a member has their address.
    address_claimants: BTreeMap<NodeId, Member>,
    departure_times: HashMap<NodeId, MonotonicTime>,
    indexer_silence: IndexerSilence,
    pub reach_monitor: ReachMonitor,
    /// For the next renewal, and the indexer count of the last.
    reach: Option<LeaderReach>,
    persisted_indexer_count: Option<u32>,
    /// The failed indexers that are members only because they have no successor.
    retained_indexers: Vec<NodeId>,
    link_judge: LinkJudge,
    placer: ShardPlacer,
    planned_moves: PlannedMoves,
    replica_planner: ReplicaPlanner,
    indexer_outliers: OutlierDetector,
    searcher_outliers: OutlierDetector,
    searcher_scaler: TierScaler,
    indexer_scaler: TierScaler,
    persisted_shard_count: u16,
    /// At the start of the term, or `inherited_added_shard` once that is confirmed.
    initial_shard_count: u16,
    /// The previous term's [`ClusterState::first_added_shard`], and its indexers that have not yet reported their epochs.
    inherited_added_shard: Option<(ShardId, BTreeSet<NodeId>)>,
    shard_count_policy: ShardCountPolicy,
    /// `None` until every shard is active or `RECONNECTION_GRACE` has passed since `election_time`.
    active_shard_count: Option<usize>,
    /// Until when each shard that was added to a fully active cluster counts as active without a report.
    added_shard_deadlines: BTreeMap<ShardId, MonotonicTime>,
    election_time: MonotonicTime,
    /// Until then, the leader only collects heartbeats and states.
    recovery_deadline: Option<MonotonicTime>,
    /// The newest state that was asked for, and when.
    snapshot_request: (StateStamp, MonotonicTime),
    /// The members of adopted states that the next tick announces this leader to.
    adopted_members: Vec<Arc<Member>>,
    tick_time: MonotonicTime,
    publish_time: MonotonicTime,
    sample_time: MonotonicTime,
    /// When the last round of probes of searchers started, and the number of rounds.
    searcher_probe_time: MonotonicTime,
    searcher_probe_count: usize,
    renewal_time: MonotonicTime,
    /// The last heartbeat of any other node.
    contact_time: MonotonicTime,
    /// That of any indexer or searcher. Coordinators that reach only each other must remove nobody.
    worker_contact_time: MonotonicTime,
    /// Nobody is removed for silence before this time.
    grace_deadline: MonotonicTime,
    /// The same for all roles but indexers.
    adoption_grace_deadline: MonotonicTime,
    /// The same for indexers, except those that were silent before the election.
    indexer_grace_deadline: MonotonicTime,
    /// `reach` is not updated before this time.
    reach_grace_deadline: MonotonicTime,
    /// `LOST_RELAY_TIMEOUT_FACTOR` applies until this time.
    relay_grace_deadline: MonotonicTime,
    /// No indexer is isolated for its uploads before this time.
    upload_grace_deadline: MonotonicTime,
    /// Until then, a searcher that is no member may rejoin with its points in time. It is postponed while this
    /// leader is paused or lacks an indexer, since that searcher may be unable to reach it.
    searcher_absence_deadline: MonotonicTime,
    /// The same deadline for each searcher that this leader has removed, until another process has its address.
    absent_searchers: BTreeMap<Address, (NodeId, MonotonicTime)>,
    /// No shard is moved for balance before this time.
    probation_deadline: MonotonicTime,
}

impl Leader {
    /// `snapshot` is the state that this node holds as a member.
    pub fn new(
        record: &LeaderRecord,
        config: CoordinatorConfig,
        snapshot: StateUpdate,
        now: MonotonicTime,
    ) -> Self {
        let term = record.location.term;
        let mut leader = Self {
            node_id: record.leader,
            term,
            record_version: record.get_version(),
            state: ClusterState::default(),
            history: StateHistory::default(),
            has_unpublished_changes: true,
            is_assignment_current: true,
            trackers: BTreeMap::new(),
            changed_nodes: Vec::new(),
            address_claimants: BTreeMap::new(),
            departure_times: HashMap::default(),
            indexer_silence: IndexerSilence::default(),
            reach_monitor: ReachMonitor::default(),
            reach: None,
            persisted_indexer_count: None,
            retained_indexers: Vec::new(),
            link_judge: LinkJudge::default(),
            placer: ShardPlacer::default(),
            planned_moves: PlannedMoves::default(),
            replica_planner: ReplicaPlanner::default(),
            indexer_outliers: OutlierDetector::default(),
            searcher_outliers: OutlierDetector::default(),
            searcher_scaler: TierScaler::new(config.scale_in_delay),
            indexer_scaler: TierScaler::new(5 * config.scale_in_delay),
            persisted_shard_count: record.shard_count,
            initial_shard_count: record.shard_count,
            inherited_added_shard: None,
            shard_count_policy: ShardCountPolicy::new(record.shard_count),
            active_shard_count: None,
            added_shard_deadlines: BTreeMap::new(),
            election_time: now,
            recovery_deadline: Some(if term == 1 { now } else { now + RECOVERY_TIMEOUT }),
            snapshot_request: Default::default(),
            adopted_members: Vec::new(),
            tick_time: now,
            publish_time: MonotonicTime::default(),
            sample_time: MonotonicTime::default(),
            searcher_probe_time: MonotonicTime::default(),
            searcher_probe_count: 0,
            renewal_time: now,
            contact_time: now,
            worker_contact_time: now,
            grace_deadline: now,
            adoption_grace_deadline: now,
            indexer_grace_deadline: now,
            reach_grace_deadline: now,
            relay_grace_deadline: now,
            upload_grace_deadline: now,
            searcher_absence_deadline: if term == 1 {
                now
            } else {
                now + ClusterState::SEARCHER_ABSENCE_TIMEOUT
            },
            absent_searchers: BTreeMap::new(),
            probation_deadline: now,
            config,
        };
        leader.adopt_snapshot(snapshot, now);
        leader
    }

    fn adopt_snapshot(&mut self, snapshot: StateUpdate, now: MonotonicTime) {
        if self.recovery_deadline.is_none() || snapshot.stamp <= self.history.get_stamp() {
            return;
        }
        self.history = StateHistory::new(snapshot);
        let old_state = std::mem::replace(&mut self.state, self.history.get_state().clone());
        for member in self.state.members.values().filter(|member| old_state.get_member(member.id).is_none()) {
            // A member whose relay has forwarded its heartbeat has a tracker, but may not know this leader.
            self.adopted_members.push(member.clone());
            self.trackers.entry(member.id).or_insert_with(|| {
                if member.role == Role::Indexer {
                    self.indexer_silence.record_heartbeat(member.id, false, now);
                }
                Tracker::new(Member::clone(member), now)
            });
        }
        self.placer.adopt_indexers(self.state.list_members(Role::Indexer).map(|member| member.id).collect());
        let indexer_ids: BTreeSet<_> =
            self.state.list_members(Role::Indexer).map(|member| member.id).collect();
        self.inherited_added_shard = (self.state.first_added_shard.take())
            .filter(|_| self.history.get_stamp().term + 1 == self.term && !indexer_ids.is_empty())
            .map(|shard| (shard, indexer_ids));
        if let Some((searcher_count, indexer_count)) = self.state.desired_counts {
            self.searcher_scaler.inherit_count(searcher_count, now);
            self.indexer_scaler.inherit_count(indexer_count, now);
        }
        self.searcher_absence_deadline = if self.state.is_search_tier_complete {
            now
        } else {
            now + ClusterState::SEARCHER_ABSENCE_TIMEOUT
        };
        self.recovery_deadline = Some(now + ADOPTION_TIMEOUT);
        self.adoption_grace_deadline = now + RECONNECTION_GRACE + MAX_PUBLISH_INTERVAL;
        let reconnection_time = now + INDEXER_GRACE_PER_MEMBER * self.state.members.len() as u32;
        [self.grace_deadline, self.indexer_grace_deadline] =
            [ADOPTION_TIMEOUT, Role::Indexer.get_silence_timeout()]
                .map(|timeout| self.adoption_grace_deadline.min(reconnection_time + timeout));
        self.reach_grace_deadline = self.indexer_grace_deadline;
    }

    /// Starts the timeout of the indexer `id` at `request_time`, so that it overlaps the election.
    pub fn record_earlier_silence(&mut self, id: NodeId, request_time: MonotonicTime) {
        if let Some(tracker) = self.trackers.get_mut(&id) {
            // The timeout includes the hold time of the last heartbeat, during which no message is expected.
            let start_time = MonotonicTime(request_time.0.saturating_sub(Role::Indexer.get_hold_time()));
            (tracker.heartbeat_time, tracker.was_silent_before_election) = (start_time, true);
        }
    }

    /// Whether requests wait for the replacement of an indexer, and no other indexer has a newer state.
    fn can_skip_adoption(&self) -> bool {
        let list_indexers = || self.list_trackers(Role::Indexer);
        self.snapshot_request.0 <= self.history.get_stamp()
            && list_indexers().any(|tracker| tracker.was_silent_before_election)
            && list_indexers().any(|tracker| tracker.has_heartbeat)
            && list_indexers().all(|tracker| tracker.has_heartbeat || tracker.was_silent_before_election)
    }

    fn is_in_election_grace(&self, indexer: &Tracker, now: MonotonicTime) -> bool {
        now < self.indexer_grace_deadline && !indexer.was_silent_before_election
    }

    fn record_heartbeat(&mut self, request: HeartbeatRequest, now: MonotonicTime) {
        let HeartbeatRequest {
            member,
            cpu_utilization,
            delays,
            load,
            unreachable_indexers,
            known_stamp,
            snapshot,
            ..
        } = request;
        if member.id != self.node_id {
            self.contact_time = now;
            if member.role != Role::Coordinator {
                self.worker_contact_time = now;
            }
        }
        // The workers of a partition reconnect in turn, and the first must not replace the others.
        if !self.retained_indexers.is_empty()
            && self.trackers.get(&member.id).is_some_and(|tracker| self.has_timed_out(tracker, now))
        {
            self.grace_deadline = now + RECONNECTION_GRACE;
        }
        if member.role == Role::Indexer {
            let is_busy = cpu_utilization.max(load.queue_pressure) > BUSY_UTILIZATION;
            self.indexer_silence.record_heartbeat(member.id, is_busy, now);
        }
        for &(shard, epoch) in &load.shard_epochs {
            let highest_epoch = self.state.shard_epochs.entry(shard).or_default();
            self.has_unpublished_changes |= epoch > *highest_epoch;
            *highest_epoch = epoch.max(*highest_epoch);
        }
        if let Some((_, indexer_ids)) = &mut self.inherited_added_shard {
            indexer_ids.remove(&member.id);
        }
        if self.is_replaced(&member, known_stamp) {
            self.address_claimants.insert(member.id, member);
        } else if let Some(tracker) = self.track_member(&member, known_stamp.term > 0, now) {
            tracker.store_failure_time =
                load.is_store_unreachable.then(|| tracker.store_failure_time.unwrap_or(now));
            (tracker.member, tracker.heartbeat_time, tracker.has_heartbeat) = (member, now, true);
            (tracker.cpu_utilization, tracker.delays, tracker.load) = (cpu_utilization, delays, load);
            (tracker.unreachable_indexers, tracker.was_silent_before_election) =
                (unreachable_indexers, false);
        }
        if let Some(snapshot) = snapshot {
            self.adopt_snapshot(snapshot, now);
        }
    }

    /// Returns the tracker of `member`, which the next tick admits or updates. Returns `None` if the node has left.
    fn track_member(&mut self, member: &Member, is_rejoin: bool, now: MonotonicTime) -> Option<&mut Tracker> {
        if self.departure_times.contains_key(&member.id) {
            return None;
        }
        if self.state.get_member(member.id).is_none_or(|listed| listed.status != member.status) {
            self.changed_nodes.push(member.id);
        }
        Some(self.trackers.entry(member.id).or_insert_with(|| {
            if member.role == Role::Indexer && is_rejoin && self.recovery_deadline.is_none() {
                self.probation_deadline = now + REJOIN_PROBATION;
            }
            self.reach_monitor.record_arrival(&member.rpc_address);
            Tracker::new(member.clone(), now)
        }))
    }

    /// Called once a new connection to the address of `claimant` has reached it. The next tick evicts the holder.
    pub fn confirm_address(&mut self, claimant: &Member, now: MonotonicTime) {
        self.track_member(claimant, true, now);
    }

    /// Whether `member` is a former member whose address `state` gives to another process. Only a new process, which has
    /// no state yet, evicts the holder of its address at once, unless that one is cut off. Any other needs
    /// [`Self::confirm_address`], since heartbeats do not show which of the two processes is the newer one.
    fn is_replaced(&self, member: &Member, known_stamp: StateStamp) -> bool {
        let holds_address = |other: &Arc<Member>| {
            other.id != member.id
                && other.rpc_address.as_str() == member.rpc_address.as_str()
                && !other.is_cut_off
        };
        known_stamp.term > 0
            && !self.trackers.contains_key(&member.id)
            && self.state.members.values().any(holds_address)
    }

    pub fn handle_relay_batch(&mut self, batch: RelayBatchRequest, now: MonotonicTime) {
        batch.heartbeats.into_iter().for_each(|heartbeat| self.record_heartbeat(heartbeat, now));
        batch
            .reports
            .into_iter()
            .for_each(|(id, report)| self.replica_planner.record_report(id, report, now));
    }

    pub fn handle_heartbeat(
        &mut self,
        request: HeartbeatRequest,
        now: MonotonicTime,
    ) -> Result<HeartbeatResponse> {
        let (id, known_stamp, accepts_relay) =
            (request.member.id, request.known_stamp, request.accepts_relay);
        if known_stamp.term > self.term {
            return Err(format_error!(NotOwner, "term {} has replaced term {}", known_stamp.term, self.term));
        }
        self.record_heartbeat(request, now);
        if accepts_relay && let Some(address) = self.history.get_state().select_relay(id) {
            return Ok(HeartbeatResponse::UseRelay(address.clone()));
        }
        if let Some(deadline) = &mut self.recovery_deadline
            && known_stamp > self.history.get_stamp()
            && (known_stamp > self.snapshot_request.0 || now > self.snapshot_request.1 + ADOPTION_TIMEOUT)
        {
            *deadline = (*deadline).max(now + ADOPTION_TIMEOUT);
            self.snapshot_request = (known_stamp, now);
            return Ok(HeartbeatResponse::SendSnapshot);
        }
        self.create_response(id, known_stamp, Duration::ZERO)
    }

    /// Has no updates until this leader has published, so that no member is given an older state than it has.
    pub fn create_response(
        &mut self,
        id: NodeId,
        known_stamp: StateStamp,
        hold_duration: Duration,
    ) -> Result<HeartbeatResponse> {
        let can_update = self.history.get_stamp().term == self.term && known_stamp.term <= self.term;
        let updates = if can_update { self.history.list_updates(known_stamp)? } else { Vec::new() };
        let mut expected_shards = self.placer.list_expected_shards(id);
        expected_shards.extend(self.planned_moves.list_arriving_shards(id, self.tick_time));
        Ok(HeartbeatResponse::Updates {
            updates,
            expected_shards,
            departing_shards: self.planned_moves.list_departing_shards(id),
            // A sealed indexer would otherwise claim its shards again while the next leader's successors take them over.
            is_record_fresh: can_update
                && self.is_record_fresh()
                && !(self.reach_monitor.is_handover_expected(self.tick_time) && self.has_silent_standby()),
            is_assignment_current: can_update && self.is_assignment_current,
            active_shard_count: self.active_shard_count,
            record_version: Some(self.record_version),
            hold_duration,
        })
    }

    pub fn is_record_fresh(&self) -> bool {
        self.tick_time - self.renewal_time < RECORD_LIFETIME
    }

    fn has_contact_with_all_indexers(&self, now: MonotonicTime) -> bool {
        let mut indexers = self.trackers.values().filter(|tracker| tracker.member.role == Role::Indexer);
        indexers.all(|tracker| now - tracker.heartbeat_time < ASSIGNMENT_LIFETIME)
    }

    pub fn handle_assignment_report(&mut self, request: AssignmentReportRequest) {
        match request {
            AssignmentReportRequest::Replicas(id, report) => {
                self.replica_planner.record_report(id, report, self.tick_time)
            }
            AssignmentReportRequest::RangeStarts(starts) => {
                Arc::make_mut(&mut self.state.assignment).range_starts = starts.into();
                self.has_unpublished_changes = true;
            }
        }
    }

    pub fn handle_refused_connection(&mut self, id: NodeId) {
        self.indexer_silence.record_refused_connection(id);
    }

    pub fn handle_ping_response(&mut self, id: NodeId, send_time: MonotonicTime, now: MonotonicTime) {
        self.indexer_silence.record_ping_response(id, send_time, now);
    }

    pub fn handle_leave(&mut self, id: NodeId) {
        self.departure_times.insert(id, self.tick_time);
    }

    /// `start_time` is when the successful write was started.
    pub fn record_renewal(&mut self, start_time: MonotonicTime, record: &LeaderRecord) {
        (self.renewal_time, self.persisted_shard_count) = (start_time, record.shard_count);
        self.record_version = record.get_version();
        self.persisted_indexer_count = record.reach.as_ref().map(|reach| reach.counts.indexer_count);
    }

    /// Whether a silent standby may be claiming the record for the silent majority of the indexers. A renewal would make
    /// that swap fail.
    pub fn should_defer_renewal(&self) -> bool {
        self.reach_monitor.is_claim_expected(self.tick_time) && self.has_silent_standby()
    }

    fn has_silent_standby(&self) -> bool {
        self.list_trackers(Role::Coordinator)
            .any(|tracker| self.tick_time - tracker.heartbeat_time > FAST_RENEWAL_SILENCE)
    }

    pub fn get_reach(&self) -> Option<LeaderReach> {
        self.reach.clone()
    }

    /// Whether the node of `tracker` has been silent for its timeout, which a grace period may extend.
    fn has_timed_out(&self, tracker: &Tracker, now: MonotonicTime) -> bool {
        let Tracker { member, heartbeat_time, .. } = tracker;
        now - *heartbeat_time > member.role.get_silence_timeout()
            && (member.role != Role::Indexer
                || self.indexer_silence.has_failed(member.id, *heartbeat_time, now))
    }

    fn list_trackers(&self, role: Role) -> impl Iterator<Item = &Tracker> {
        self.trackers.values().filter(move |tracker| tracker.member.role == role)
    }

    /// Decides between two sides with equally many indexers.
    fn has_lost_most_searchers(&self, now: MonotonicTime) -> bool {
        let (silent_trackers, other_trackers): (Vec<_>, Vec<_>) = list_tiebreakers(&self.state)
            .filter_map(|member| self.trackers.get(&member.id))
            .partition(|tracker| now - tracker.heartbeat_time > SEARCHER_MINORITY_SILENCE);
        silent_trackers.len() > other_trackers.len()
    }

    fn detect_minority(&mut self, now: MonotonicTime, outcome: &mut TickOutcome) {
        let (silent_trackers, other_trackers): (Vec<_>, Vec<_>) = self
            .list_trackers(Role::Indexer)
            .partition(|tracker| now - tracker.heartbeat_time > MINORITY_SILENCE);
        // The other half may have failed, so the wait ends with the first renewal after the time for a claim.
        let is_claim_possible = |tracker: &&Tracker| {
            self.renewal_time < tracker.heartbeat_time + MINORITY_SILENCE + CLAIM_TIMEOUT
        };
        let is_tie = silent_trackers.len() == other_trackers.len()
            && silent_trackers.iter().any(is_claim_possible)
            && self.has_silent_standby();
        let has_lost_tie = is_tie && self.has_lost_most_searchers(now);
        // The standby would otherwise take this leader for failed.
        outcome.needs_renewal |= is_tie && !has_lost_tie;
        if !(1..silent_trackers.len()).contains(&other_trackers.len()) && !has_lost_tie {
            return self.reach_monitor.end_minority();
        }
        outcome.silent_indexers = silent_trackers
            .iter()
            .take(WITNESS_COUNT)
            .map(|tracker| tracker.member.rpc_address.clone())
            .collect();
        let standbys = self.state.list_members(Role::Coordinator).filter(|member| member.id != self.node_id);
        outcome.handover_candidates = self
            .reach_monitor
            .start_minority(standbys.map(|member| member.rpc_address.clone()).collect(), now);
    }

    /// Returns [`TickOutcome::searcher_probes`]. Removing the last searchers would stop every search, although only their
    /// links to this leader may have failed.
    fn plan_searcher_probes(&mut self, now: MonotonicTime) -> Vec<(Address, Member)> {
        let is_heard = |tracker: &&Tracker| now - tracker.heartbeat_time < SEARCHER_SUSPICION_TIMEOUT;
        let list_searchers =
            || self.list_trackers(Role::Searcher).filter(|tracker| tracker.member.is_ready());
        if now - self.searcher_probe_time < SEARCHER_PROBE_INTERVAL
            || list_searchers().any(|tracker| is_heard(&tracker))
        {
            return Vec::new();
        }
        let indexers: Vec<_> = self.list_trackers(Role::Indexer).filter(is_heard).collect();
        let probes = (indexers.iter().cycle().skip(self.searcher_probe_count % indexers.len().max(1)))
            .zip(list_searchers().take(MAX_PROBED_SEARCHER_COUNT))
            .map(|(indexer, searcher)| (indexer.member.rpc_address.clone(), searcher.member.clone()))
            .collect();
        (self.searcher_probe_time, self.searcher_probe_count) = (now, self.searcher_probe_count + 1);
        probes
    }

    pub fn retain_searcher(&mut self, id: NodeId) {
        if let Some(tracker) = self.trackers.get_mut(&id) {
            tracker.retention_deadline = self.tick_time + SEARCHER_PROBE_LIFETIME;
        }
    }

    /// Returns [`TickOutcome::needs_handover`].
    fn update_reach(&mut self, now: MonotonicTime) -> bool {
        if now < self.reach_grace_deadline
            || (SUSPICION_TIMEOUT..ISOLATION_TIMEOUT).contains(&(now - self.worker_contact_time))
        {
            return false;
        }
        let (lost_trackers, trackers): (Vec<_>, Vec<_>) = (self.trackers.values())
            .filter(|tracker| tracker.member.role != Role::Coordinator)
            .partition(|tracker| self.has_timed_out(tracker, now));
        let mut lost_workers: Vec<_> = (lost_trackers.iter())
            .map(|tracker| (tracker.member.role, tracker.member.rpc_address.clone()))
            .chain(self.reach_monitor.list_removed_workers(now))
            .collect();
        lost_workers.sort_by_key(|worker| worker.0);
        lost_workers.truncate(MAX_LOST_WORKER_COUNT);
        let counts = WorkerCounts::count_roles(trackers.iter().map(|tracker| tracker.member.role));
        self.reach = Some(LeaderReach { counts, lost_workers });
        self.reach_monitor.is_handover_expected(now)
            && self.persisted_indexer_count != Some(counts.indexer_count)
    }

    pub fn get_desired_shard_count(&self) -> u16 {
        self.shard_count_policy.get_desired_count()
    }

    fn update_shard_count(&mut self, now: MonotonicTime) {
        if self.state.shard_owners.iter().all(Option::is_none) {
            self.shard_count_policy.expect_arrivals(now);
        }
        // A grace period keeps dead indexers listed beside their replacements.
        let count_indexers = |status| {
            let is_running = |tracker: &&Tracker| tracker.has_heartbeat && !self.has_timed_out(tracker, now);
            self.list_trackers(Role::Indexer)
                .filter(is_running)
                .filter(|tracker| tracker.member.status == status)
                .count()
        };
        let shard_count = compute_shard_count(count_indexers(MemberStatus::Ready), &self.config);
        self.shard_count_policy.add_sample(shard_count, count_indexers(MemberStatus::Draining) > 0, now);
    }

    pub fn get_member_count(&self) -> usize {
        self.state.members.len()
    }

    /// Searchers, then indexers.
    pub fn get_desired_counts(&self) -> (u32, u32) {
        (self.searcher_scaler.get_scaling().desired_count, self.indexer_scaler.get_scaling().desired_count)
    }

    pub fn get_autoscaling(&self) -> Autoscaling {
        Autoscaling {
            searchers: self.searcher_scaler.get_scaling().clone(),
            indexers: self.indexer_scaler.get_scaling().clone(),
        }
    }

    pub fn run_tick(&mut self, now: MonotonicTime, wall_time: Timestamp) -> TickOutcome {
        let mut outcome = TickOutcome::default();
        self.adopted_members.sort_by_key(|member| member.role);
        for member in self.adopted_members.drain(..) {
            outcome.announcement_targets.push(member.rpc_address.clone());
            // It may have failed together with the previous leader.
            if self.indexer_silence.start_probe(member.id) {
                outcome.probe_targets.push(member);
            }
        }
        if self.recovery_deadline.is_some() && self.can_skip_adoption() {
            (self.recovery_deadline, self.grace_deadline) = (None, now);
        }
        self.discount_own_silence(now);
        outcome.needs_renewal = (FAST_RENEWAL_SILENCE..ISOLATION_TIMEOUT)
            .contains(&(now - self.contact_time))
            && self.list_trackers(Role::Coordinator).any(|tracker| tracker.member.id != self.node_id);
        self.recovery_deadline.take_if(|deadline| *deadline <= now);
        let is_sample_due = now - self.sample_time >= SAMPLE_INTERVAL;
        if self.recovery_deadline.is_none() {
            let is_record_fresh = self.is_record_fresh();
            self.state.leader = Some(self.node_id);
            self.detect_minority(now, &mut outcome);
            outcome.searcher_probes = self.plan_searcher_probes(now);
            let pinged_ids = self.indexer_silence.start_pings(now).into_iter();
            outcome.ping_targets = pinged_ids.filter_map(|id| self.state.get_member(id).cloned()).collect();
            self.remove_silent_members(now, is_record_fresh);
            self.admit_changed_nodes(wall_time);
            self.absent_searchers.retain(|_, (_, deadline)| now < *deadline);
            let is_complete = self.is_search_tier_complete(now);
            self.has_unpublished_changes |=
                std::mem::replace(&mut self.state.is_search_tier_complete, is_complete) != is_complete;
            outcome.needs_handover = self.update_reach(now);
            self.detect_store_isolation(Role::Indexer, now);
            self.detect_store_isolation(Role::Searcher, now);
            if is_sample_due {
                outcome.address_claimants.extend(std::mem::take(&mut self.address_claimants).into_values());
                self.judge_links(now, is_record_fresh);
                self.update_ejections(now);
            }
            if is_sample_due || self.has_unpublished_changes {
                self.has_unpublished_changes |=
                    assign_relays(&mut self.state.members, self.config.min_relayed_searcher_count);
            }
            self.is_assignment_current = is_record_fresh || self.has_contact_with_all_indexers(now);
            self.update_shard_count(now);
            outcome.needs_shards = self.get_desired_shard_count() > self.persisted_shard_count;
            if is_record_fresh {
                outcome.has_new_successors = self.place_shards(now, is_sample_due, outcome.needs_shards);
            }
            self.count_active_shards(now);
            self.has_unpublished_changes |=
                self.replica_planner.update_table(&mut self.state.assignment, &self.state.members, now);
            outcome.is_published = self.publish_changes(now);
            // A successor must not stop expecting a shard before it learns of the assignment.
            if self.state.shard_owners == self.history.get_state().shard_owners {
                outcome.has_new_successors |=
                    self.plan_successors(now, is_record_fresh, &mut outcome.probe_targets);
            }
        }
        if is_sample_due {
            self.sample_load(now);
        }
        outcome
    }

    fn count_active_shards(&mut self, now: MonotonicTime) {
        let mut shards: BTreeSet<_> =
            self.planned_moves.list_released_shards(now).map(|(shard, _)| shard).collect();
        for (&id, Tracker { load, heartbeat_time, .. }) in &self.trackers {
            // A silent indexer stays a member during a store outage.
            if !load.is_store_unreachable
                && now - *heartbeat_time < LOAD_REPORT_LIFETIME
                && !self.link_judge.is_owner_unreachable(id)
            {
                let served_shards = load.shards.iter().map(|load| load.shard);
                shards.extend(served_shards.filter(|shard| !load.loading_shards.contains(shard)));
            }
        }
        self.added_shard_deadlines.retain(|shard, deadline| now < *deadline && !shards.contains(shard));
        shards.extend(self.added_shard_deadlines.keys());
        if shards.len() >= self.state.get_shard_count()
            || now - self.election_time >= RECONNECTION_GRACE
            || self.active_shard_count.is_some()
        {
            self.active_shard_count = Some(shards.len());
        }
    }

    fn is_search_tier_complete(&self, now: MonotonicTime) -> bool {
        now >= self.searcher_absence_deadline && self.absent_searchers.is_empty()
    }

    fn discount_own_silence(&mut self, now: MonotonicTime) {
        let gap = now - std::mem::replace(&mut self.tick_time, now);
        // The removal of the last indexers does not end an isolation.
        let lacks_indexers = self.list_trackers(Role::Indexer).next().is_none();
        if gap >= ASSIGNMENT_LIFETIME
            || !self.has_contact_with_all_indexers(now)
            || lacks_indexers && !self.is_search_tier_complete(now)
        {
            self.searcher_absence_deadline = now + ClusterState::SEARCHER_ABSENCE_TIMEOUT;
        }
        if gap > STARVED_TICK_GAP {
            (self.contact_time, self.worker_contact_time) = (now, now);
            // Twice the gap lets the queued heartbeats be read and the next ones arrive.
            self.grace_deadline = self.grace_deadline.max(now + RECONNECTION_GRACE.min(2 * gap));
            self.reach_grace_deadline = self.grace_deadline.max(self.indexer_grace_deadline);
        } else if self.state.members.values().any(|member| {
            let contact_time =
                if member.role == Role::Coordinator { self.contact_time } else { self.worker_contact_time };
            member.id != self.node_id && now - contact_time > SUSPICION_TIMEOUT
        }) {
            self.grace_deadline = now + RECONNECTION_GRACE;
        }
    }

    fn remove_member(&mut self, id: NodeId, cause: &str) {
        self.trackers.remove(&id);
        if let Some(member) = self.state.members.remove(&id) {
            tracing::info!(%id, role = ?member.role, address = %member.rpc_address, cause, "removed a member");
            self.has_unpublished_changes = true;
            if member.role == Role::Indexer && member.status != MemberStatus::Draining {
                self.indexer_silence.record_failure(self.tick_time);
            }
            if member.role == Role::Searcher && member.status != MemberStatus::Draining {
                let deadline = self.tick_time + ClusterState::SEARCHER_ABSENCE_TIMEOUT;
                self.absent_searchers.insert(member.rpc_address.with_node_id(None), (id, deadline));
            }
        }
    }

    /// Whether the removal of the silent `indexer` takes no shard out of service.
    fn is_removable(&self, indexer: &Tracker, now: MonotonicTime) -> bool {
        let list_peers = |role| {
            self.list_trackers(role).filter(move |tracker| {
                tracker.has_heartbeat
                    && tracker.heartbeat_time > indexer.heartbeat_time + SUCCESSOR_HEARTBEAT_MARGIN
                    && !self.has_timed_out(tracker, now)
            })
        };
        list_peers(Role::Indexer)
            .any(|tracker| tracker.member.is_ready() && tracker.store_failure_time.is_none())
            || [Role::Indexer, Role::Searcher].into_iter().any(|role| {
                let reporters = list_peers(role)
                    .filter(|tracker| tracker.unreachable_indexers.contains(&indexer.member.id));
                let peer_count = list_peers(role).count();
                // A minority of the searchers may be isolated together with this leader.
                2 * reporters.count() > peer_count.min(WITNESS_COUNT)
                    && (role == Role::Indexer || 2 * peer_count > self.list_trackers(role).count())
            })
    }

    fn remove_silent_members(&mut self, now: MonotonicTime, is_record_fresh: bool) {
        self.departure_times.retain(|_, time| now - *time < DEPARTURE_RETENTION);
        for id in Vec::from_iter(self.departure_times.keys().copied()) {
            self.remove_member(id, "it left");
        }
        let is_relay = |tracker: &Tracker| {
            self.state.get_member(tracker.member.id).is_some_and(|member| member.is_relay)
        };
        if self
            .trackers
            .values()
            .any(|tracker| now - tracker.heartbeat_time > RELAY_SUSPICION_TIMEOUT && is_relay(tracker))
        {
            self.relay_grace_deadline = now + RECONNECTION_GRACE;
        }
        let exited_ids = self.indexer_silence.list_exited_indexers().filter(|_| is_record_fresh);
        let mut removals: Vec<_> =
            exited_ids.map(|id| (id, "it was silent and refused a connection")).collect();
        if now >= self.grace_deadline {
            let is_silent = |tracker: &Tracker, factor: u32| {
                now - tracker.heartbeat_time > factor * tracker.member.role.get_silence_timeout()
            };
            let silent_trackers: Vec<_> =
                self.trackers.values().filter(|tracker| is_silent(tracker, 1)).collect();
            let is_mass_silence =
                silent_trackers.len() >= MASS_SILENCE_RATIO.max(self.trackers.len() / MASS_SILENCE_RATIO);
            let indexer_contact_time =
                self.list_trackers(Role::Indexer).map(|tracker| tracker.heartbeat_time).max();
            let is_silent_with_all_indexers = |tracker: &Tracker| {
                indexer_contact_time.is_some_and(|time| {
                    now - time > SUSPICION_TIMEOUT && tracker.heartbeat_time <= time + SHARED_FAULT_MARGIN
                })
            };
            let is_failed = |tracker: &&Tracker| match tracker.member.role {
                // It may be serving on the indexers' side of a partition.
                Role::Searcher if is_silent_with_all_indexers(tracker) => false,
                Role::Indexer => {
                    is_record_fresh
                        && !self.is_in_election_grace(tracker, now)
                        && self.indexer_silence.has_failed(tracker.member.id, tracker.heartbeat_time, now)
                }
                _ if now < self.adoption_grace_deadline.max(tracker.retention_deadline) => false,
                _ if is_mass_silence => is_silent(tracker, MASS_SILENCE_TIMEOUT_FACTOR),
                _ if now < self.relay_grace_deadline && !is_relay(tracker) => {
                    is_silent(tracker, LOST_RELAY_TIMEOUT_FACTOR)
                }
                _ => true,
            };
            removals.extend(
                silent_trackers
                    .into_iter()
                    .filter(is_failed)
                    .map(|tracker| (tracker.member.id, "it was silent")),
            );
        }
        self.retained_indexers.clear();
        if self.reach_monitor.is_handover_expected(now) {
            return;
        }
        for (id, cause) in removals {
            let Some(tracker) = self.trackers.get(&id) else { continue };
            match tracker.member.role {
                Role::Indexer if !self.is_removable(tracker, now) => {
                    self.retained_indexers.push(id);
                    continue;
                }
                Role::Indexer | Role::Searcher => self.reach_monitor.record_removal(&tracker.member, now),
                Role::Coordinator => {}
            }
            self.remove_member(id, cause);
        }
    }

    fn admit_changed_nodes(&mut self, wall_time: Timestamp) {
        if self.changed_nodes.is_empty() {
            return;
        }
        let mut ids_by_address = HashMap::default();
        let mut join_number = 0;
        for member in self.state.members.values() {
            ids_by_address.insert(member.rpc_address.with_node_id(None), member.id);
            join_number = member.join_number.max(join_number);
        }
        for id in std::mem::take(&mut self.changed_nodes) {
            let Some(reported) = self.trackers.get(&id).map(|tracker| tracker.member.clone()) else {
                continue;
            };
            let address = reported.rpc_address.with_node_id(None);
            if let Some(old_id) = ids_by_address.insert(address.clone(), id).filter(|old_id| *old_id != id) {
                self.remove_member(old_id, "another process took its address");
            }
            if self.absent_searchers.get(&address).is_some_and(|(old_id, _)| *old_id != id) {
                self.absent_searchers.remove(&address);
            }
            let listed = self.state.get_member(id);
            let mut member = listed.map_or_else(|| reported.clone(), |member| Member::clone(member));
            member.status = reported.status;
            if listed.is_none() {
                join_number += 1;
                (member.join_number, member.join_time) = (join_number, wall_time);
            }
            self.state.members.insert(id, Arc::new(member));
            self.has_unpublished_changes = true;
        }
    }

    fn detect_store_isolation(&mut self, role: Role, now: MonotonicTime) {
        let timeout =
            if role == Role::Indexer { STORE_ISOLATION_TIMEOUT } else { SEARCHER_STORE_ISOLATION_TIMEOUT };
        let list_tier = || self.trackers.values().filter(|tracker| tracker.member.role == role);
        let failing_count = list_tier().filter(|tracker| tracker.store_failure_time.is_some()).count();
        let is_store_healthy = failing_count > 0 && 2 * failing_count <= list_tier().count();
        let is_healthy = |tracker: &&Tracker| {
            tracker.store_failure_time.is_none() && self.state.is_live(tracker.member.id)
        };
        let has_successor = list_tier().filter(is_healthy).any(|tracker| tracker.member.is_ready());
        // An idle indexer's uploads may fail too, and it could then not even serve reads of the shards.
        let has_uploading_successor = list_tier()
            .filter(is_healthy)
            .any(|tracker| tracker.load.log_upload_duration.is_some() && !tracker.load.has_untested_uploads);
        if role == Role::Indexer && failing_count > 0 && !is_store_healthy {
            self.upload_grace_deadline = now + UPLOAD_RECOVERY_GRACE;
        }
        for tracker in self.trackers.values_mut().filter(|tracker| tracker.member.role == role) {
            let Some(member) = self.state.members.get_mut(&tracker.member.id) else { continue };
            let has_failing_uploads = tracker.load.has_failing_uploads;
            let timeout =
                if tracker.load.is_store_throttling { THROTTLED_STORE_ISOLATION_TIMEOUT } else { timeout };
            let is_suspect = is_store_healthy
                && (has_uploading_successor && now >= self.upload_grace_deadline || !has_failing_uploads)
                && tracker.store_failure_time.is_some_and(|time| time < self.renewal_time);
            tracker.store_isolation_time = is_suspect.then(|| tracker.store_isolation_time.unwrap_or(now));
            // If most searchers lose the store, the caches of all are needed.
            let stays_isolated = member.is_isolated_from_store && (role == Role::Indexer || is_store_healthy);
            let is_isolated = tracker.store_failure_time.is_some()
                && (stays_isolated || tracker.store_isolation_time.is_some_and(|time| now - time >= timeout))
                || member.is_isolated_from_store && has_successor && now < tracker.min_return_time;
            if is_isolated && !member.is_isolated_from_store && has_failing_uploads {
                if let Some(doubling_count) = tracker.upload_isolation_count.checked_sub(1) {
                    tracker.min_return_time =
                        now + UPLOAD_RELAPSE_DELAY * (1 << doubling_count.min(MAX_UPLOAD_DOUBLING_COUNT));
                }
                tracker.upload_isolation_count += 1;
            }
            if is_isolated {
                tracker.last_isolation_time = now;
            } else if now - tracker.last_isolation_time >= UPLOAD_RELAPSE_RETENTION {
                tracker.upload_isolation_count = 0;
            }
            if member.are_deletes_rejected != tracker.load.are_deletes_rejected {
                Arc::make_mut(member).are_deletes_rejected = tracker.load.are_deletes_rejected;
                self.has_unpublished_changes = true;
            }
            if member.has_failing_uploads != has_failing_uploads {
                Arc::make_mut(member).has_failing_uploads = has_failing_uploads;
                self.has_unpublished_changes = true;
            }
            if member.is_isolated_from_store != is_isolated {
                tracing::warn!(id = %member.id, is_isolated, "a member's access to the store changed");
                Arc::make_mut(member).is_isolated_from_store = is_isolated;
                self.has_unpublished_changes = true;
            }
        }
    }

    fn judge_links(&mut self, now: MonotonicTime, is_record_fresh: bool) {
        let is_heartbeating = |tracker: &&Tracker| now - tracker.heartbeat_time < LINK_REPORT_LIFETIME;
        // Without a fresh record no shard can move, so a cut-off indexer would only lose its clients.
        let reporters = self.trackers.values().filter(is_heartbeating).filter(|_| is_record_fresh);
        let links = reporters
            .flat_map(|tracker| tracker.unreachable_indexers.iter().map(|id| (tracker.member.id, *id)))
            .filter(|(_, id)| {
                self.trackers.get(id).filter(is_heartbeating).is_some() || self.retained_indexers.contains(id)
            });
        self.has_unpublished_changes |=
            self.link_judge.update_members(&mut self.state.members, links, &self.retained_indexers, now);
    }

    fn update_ejections(&mut self, now: MonotonicTime) {
        for (role, detector) in
            [(Role::Indexer, &mut self.indexer_outliers), (Role::Searcher, &mut self.searcher_outliers)]
        {
            let members = self
                .state
                .members
                .values_mut()
                .filter(|member| member.role == role && member.is_ready() && member.is_live());
            let samples = members.filter_map(|member| {
                let Tracker { cpu_utilization, delays, load, .. } = self.trackers.get(&member.id)?;
                Some(HealthSample { member, cpu_utilization: *cpu_utilization, delays: *delays, load })
            });
            self.has_unpublished_changes |= detector.update_ejections(&mut samples.collect::<Vec<_>>(), now);
        }
    }

    /// Returns whether the plan has changed.
    fn plan_successors(
        &mut self,
        now: MonotonicTime,
        is_record_fresh: bool,
        probe_targets: &mut Vec<Arc<Member>>,
    ) -> bool {
        let is_suspected = |indexer: &IndexerLoad| {
            let id = indexer.member.id;
            (self.trackers.get(&id)).is_some_and(|tracker| {
                !self.is_in_election_grace(tracker, now)
                    && self.indexer_silence.is_suspected(id, tracker.heartbeat_time, now)
            })
        };
        let (suspects, mut others): (Vec<_>, Vec<_>) =
            list_indexers(&self.state.members, &self.trackers, &self.indexer_outliers)
                .into_iter()
                .partition(is_suspected);
        let max_suspect_count = (others.len() / MASS_SUSPICION_RATIO).max(1);
        if !(is_record_fresh
            && now >= self.grace_deadline
            && (1..=max_suspect_count).contains(&suspects.len()))
        {
            others.clear();
        } else {
            let ids = suspects
                .iter()
                .map(|suspect| suspect.member.id)
                .filter(|&id| self.indexer_silence.start_probe(id));
            probe_targets.extend(ids.filter_map(|id| self.state.get_member(id).cloned()));
        }
        self.placer.plan_successors(&self.state.shard_owners, &others)
    }

    /// Returns whether the planned moves have changed.
    fn place_shards(&mut self, now: MonotonicTime, is_sample_due: bool, needs_shards: bool) -> bool {
        if let Some((shard, _)) =
            self.inherited_added_shard.take_if(|(_, indexer_ids)| indexer_ids.is_empty())
        {
            self.initial_shard_count = shard.0;
        }
        self.state.first_added_shard = Some(ShardId(self.initial_shard_count));
        let owners = &mut self.state.shard_owners;
        if !owners.is_empty() && self.active_shard_count == Some(owners.len()) {
            let added_shards = (owners.len() as u16..self.persisted_shard_count).map(ShardId);
            self.added_shard_deadlines.extend(added_shards.map(|shard| (shard, now + HANDOVER_TIMEOUT)));
        }
        owners.resize(owners.len().max(usize::from(self.persisted_shard_count)), None);
        let indexers = list_indexers(&self.state.members, &self.trackers, &self.indexer_outliers);
        let targets = &mut self.planned_moves.list_targets(owners);
        self.placer.assign_orphaned_shards(targets, &indexers, &self.config, now);
        if is_sample_due {
            self.placer.sample_load(owners, &indexers);
            for outlier in indexers.iter().filter(|indexer| indexer.symptom.is_some()) {
                self.placer.shed_shards(targets, &indexers, outlier, now);
            }
            // New shards will go to the indexer for which they are being added.
            let idle_count = indexers.iter().filter(|indexer| indexer.shards.is_empty()).count();
            if !needs_shards && (now >= self.probation_deadline || 2 * idle_count > indexers.len()) {
                self.placer.rebalance_shards(targets, &indexers, now);
            }
        }
        self.planned_moves.assign_targets(owners, targets, &indexers, now)
    }

    fn sample_load(&mut self, now: MonotonicTime) {
        self.sample_time = now;
        for (role, scaler) in
            [(Role::Searcher, &mut self.searcher_scaler), (Role::Indexer, &mut self.indexer_scaler)]
        {
            let trackers = self.trackers.values().filter(|tracker| tracker.member.role == role);
            let samples = trackers.map(|Tracker { member, cpu_utilization, load, .. }| NodeSample {
                status: member.status,
                cpu_utilization: *cpu_utilization,
                // More nodes do not help while the store is down.
                queue_pressure: if load.is_store_unreachable { 0.0 } else { load.queue_pressure },
                refused_fraction: if load.is_store_unreachable { 0.0 } else { load.refused_fraction },
                unanswered_fraction: load.unanswered_fraction,
            });
            scaler.add_sample(samples, now);
        }
        let counts = self.searcher_scaler.get_settled_count().zip(self.indexer_scaler.get_settled_count());
        self.has_unpublished_changes |= std::mem::replace(&mut self.state.desired_counts, counts) != counts;
        let mut changes: Vec<_> = (self.trackers.iter())
            .filter_map(|(id, tracker)| {
                let load_percent = (100.0 * tracker.cpu_utilization) as u8;
                let change = self.state.get_member(*id)?.load_percent.abs_diff(load_percent);
                (change >= MIN_LOAD_CHANGE_PERCENT).then_some((change, *id, load_percent))
            })
            .collect();
        changes.sort_unstable();
        for (_, id, load_percent) in changes.into_iter().rev().take(MAX_LOAD_CHANGES_PER_SAMPLE) {
            self.state
                .members
                .entry(id)
                .and_modify(|member| Arc::make_mut(member).load_percent = load_percent);
            self.has_unpublished_changes = true;
        }
    }

    /// A changed assignment of shards or replicas is published sooner, since requests wait for it.
    fn publish_changes(&mut self, now: MonotonicTime) -> bool {
        let interval =
            MAX_PUBLISH_INTERVAL.min(PUBLISH_INTERVAL_PER_MEMBER * self.state.members.len() as u32);
        let published = self.history.get_state();
        let is_urgent = self.state.shard_owners != published.shard_owners
            || !Arc::ptr_eq(&self.state.assignment, &published.assignment);
        let interval = if is_urgent { interval / 4 } else { interval };
        if !(is_urgent || self.has_unpublished_changes) || now - self.publish_time < interval {
            return false;
        }
        if let Err(error) = self.history.publish_state(&self.state, self.term) {
            tracing::error!(%error, "cannot publish the cluster state");
            return false;
        }
        (self.has_unpublished_changes, self.publish_time) = (false, now);
        true
    }
}
