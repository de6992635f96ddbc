//! The leader's decisions. There is no I/O here: heartbeats add [`Observations`], and ticks derive the state.
//!
//! Invariant: shards leave their owner only while the leader's own record is fresh, since it may otherwise be deposed,
//! and during a store outage no successor could take them.

mod adoption;
mod load;
mod members;
mod shards;

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, Result, Timestamp, format_error};

use self::adoption::Adoption;
use self::members::MemberChanges;
use self::shards::ShardAssigner;
use super::CoordinatorConfig;
use super::autoscaling::TierScaler;
use super::connectivity::{ClaimMonitor, UnreachedMember};
use super::health::{Observations, Probe, decide_health};
use super::history::StateHistory;
use super::relays::assign_relays;
use super::replicas::ReplicaPlanner;
use crate::leader_record::{LeaderConnectivity, LeaderRecord, RecordVersion};
use crate::messages::*;
use crate::{Address, ClusterState, Member, Role};

/// Each publication costs a response and a heartbeat per member, mostly on relays, so a larger cluster batches for longer.
const PUBLISH_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
const MAX_PUBLISH_INTERVAL: Duration = Duration::from_millis(400);
/// No renewal is deferred once the last is this old, since every standby would soon claim the record.
const MAX_DEFERRED_RECORD_AGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct TickOutcome {
    pub is_published: bool,
    /// The expected or departing shards of an indexer have changed.
    pub has_new_successors: bool,
    /// The record should be renewed at once.
    pub needs_renewal: bool,
    pub announcement_targets: Vec<Address>,
    pub probes: Vec<Probe>,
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
    publish_time: MonotonicTime,
    /// See [`HeartbeatResponse::Updates`]. Each tick updates it.
    is_assignment_current: bool,
    pub observations: Observations,
    claim_monitor: ClaimMonitor,
    /// For the next renewal, and the indexer count of the last.
    connectivity: Option<LeaderConnectivity>,
    persisted_indexer_count: u32,
    adoption: Adoption,
    member_changes: MemberChanges,
    shards: ShardAssigner,
    replica_planner: ReplicaPlanner,
    searcher_scaler: TierScaler,
    indexer_scaler: TierScaler,
}

impl Leader {
    /// `snapshot` is the state that this node holds as a member.
    pub fn new(
        record: &LeaderRecord,
        config: CoordinatorConfig,
        snapshot: StateUpdate,
        unreached_members: &[UnreachedMember],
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
            publish_time: MonotonicTime::default(),
            is_assignment_current: true,
            observations: Observations::new(record.leader, now),
            claim_monitor: ClaimMonitor::default(),
            connectivity: None,
            persisted_indexer_count: 0,
            adoption: Adoption::new(term, now),
            member_changes: MemberChanges::default(),
            shards: ShardAssigner::new(record.shard_count, now),
            replica_planner: ReplicaPlanner::default(),
            searcher_scaler: TierScaler::new(Role::Searcher, config.scale_in_delay, term == 1),
            indexer_scaler: TierScaler::new(Role::Indexer, 5 * config.scale_in_delay, term == 1),
            config,
        };
        leader.member_changes.set_tier_known(term == 1, now);
        leader.adopt_snapshot(snapshot, now);
        unreached_members.iter().for_each(|member| leader.observations.inherit_observation(member));
        leader
    }

    fn record_heartbeat(&mut self, mut request: HeartbeatRequest, relay: Option<NodeId>, now: MonotonicTime) {
        let snapshot = request.snapshot.take();
        for &(shard, epoch) in &request.load.shard_epochs {
            let highest_epoch = self.state.shard_epochs.entry(shard).or_default();
            self.has_unpublished_changes |= epoch > *highest_epoch;
            *highest_epoch = epoch.max(*highest_epoch);
        }
        self.shards.record_epoch_report(request.member.id);
        if self.accept_heartbeat(&request.member, request.known_stamp, now) {
            self.observations.record_heartbeat(request, relay, now);
        }
        if let Some(snapshot) = snapshot {
            self.adopt_snapshot(snapshot, now);
        }
    }

    pub fn handle_relay_batch(&mut self, batch: RelayBatchRequest, now: MonotonicTime) {
        batch
            .heartbeats
            .into_iter()
            .for_each(|heartbeat| self.record_heartbeat(heartbeat, Some(batch.relay), now));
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
        let zone = request.member.zone.clone();
        self.record_heartbeat(request, None, now);
        if accepts_relay && let Some(address) = self.history.get_state().select_relay(id, &zone) {
            return Ok(HeartbeatResponse::UseRelay(address.clone()));
        }
        if known_stamp > self.history.get_stamp() && self.adoption.request_snapshot(known_stamp, now) {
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
        // A sealed indexer would otherwise claim its shards again while the next leader's successors take them over.
        let may_be_deposed = self.claim_monitor.claim_deadline > Some(self.observations.renewal_time);
        Ok(HeartbeatResponse::Updates {
            updates,
            expected_shards: self.shards.list_expected_shards(id, self.observations.get_tick_time()),
            departing_shards: self.shards.list_departing_shards(id),
            is_record_fresh: can_update && self.is_record_fresh() && !may_be_deposed,
            is_assignment_current: can_update && self.is_assignment_current,
            active_shard_count: self.shards.active_shard_count,
            record_version: Some(self.record_version),
            hold_duration,
        })
    }

    pub fn is_record_fresh(&self) -> bool {
        self.observations.is_record_fresh()
    }

    fn has_contact_with_all_indexers(&self) -> bool {
        let observations = &self.observations;
        observations
            .list_role(Role::Indexer)
            .all(|row| observations.measure_heartbeat_age(row) < ASSIGNMENT_LIFETIME)
    }

    pub fn handle_assignment_report(&mut self, request: AssignmentReportRequest) {
        match request {
            AssignmentReportRequest::Replicas(id, report) => {
                self.replica_planner.record_report(id, report, self.observations.get_tick_time())
            }
            AssignmentReportRequest::RangeStarts(starts) => {
                Arc::make_mut(&mut self.state.assignment).range_starts = starts.into();
                self.has_unpublished_changes = true;
            }
        }
    }

    /// Whether a standby with higher connectivity may be claiming the record. A renewal would make that swap fail.
    pub fn should_defer_renewal(&self) -> bool {
        let now = self.observations.get_tick_time();
        self.claim_monitor.claim_deadline > Some(now)
            && now - self.observations.renewal_time < MAX_DEFERRED_RECORD_AGE
    }

    pub fn prepare_renewal(&self, record: &mut LeaderRecord) {
        record.counter += 1;
        (record.shard_count, record.connectivity) =
            (self.shards.get_desired_count(), self.connectivity.clone());
    }

    /// `start_time` is when the successful write was started.
    pub fn record_renewal(&mut self, start_time: MonotonicTime, record: &LeaderRecord) {
        (self.observations.renewal_time, self.record_version) = (start_time, record.get_version());
        self.shards.persisted_count = record.shard_count;
        self.persisted_indexer_count =
            record.connectivity.as_ref().map_or(0, |leader| leader.score.indexer_count);
    }

    pub fn get_member_count(&self) -> usize {
        self.state.members.len()
    }

    pub fn run_tick(&mut self, now: MonotonicTime, wall_time: Timestamp) -> TickOutcome {
        let mut outcome = TickOutcome {
            announcement_targets: self.adoption.take_announcement_targets(),
            ..TickOutcome::default()
        };
        let tick_gap = now - self.observations.get_tick_time();
        self.observations.record_tick(now);
        self.track_absent_searchers(tick_gap, now);
        outcome.probes = self.observations.plan_probes();
        outcome.needs_renewal = self.claim_monitor.update_scores(&self.observations, &self.state);
        if self.finish_adoption(now) {
            self.update_state(now, wall_time, &mut outcome);
        }
        if self.observations.has_new_sample {
            self.sample_load(now);
        }
        outcome
    }

    fn update_state(&mut self, now: MonotonicTime, wall_time: Timestamp, outcome: &mut TickOutcome) {
        self.state.leader = Some(self.node_id);
        outcome.address_claimants = self.apply_member_changes(now, wall_time);
        let mut decision = decide_health(&self.observations, &self.state);
        self.apply_decision(&mut decision);
        if let Some(connectivity) = self.observations.summarize_connectivity() {
            // A standby may reach the indexers that this leader has lost.
            outcome.needs_renewal |= 2 * connectivity.score.indexer_count <= self.persisted_indexer_count
                && self.persisted_indexer_count > 0;
            self.connectivity = Some(connectivity);
        }
        if self.observations.has_new_sample || self.has_unpublished_changes {
            self.has_unpublished_changes |=
                assign_relays(&mut self.state.members, self.config.min_relayed_searcher_count);
        }
        self.is_assignment_current = self.is_record_fresh() || self.has_contact_with_all_indexers();
        outcome.has_new_successors =
            self.shards.update_owners(&mut self.state, &self.observations, &self.config);
        outcome.needs_renewal |= self.shards.needs_shards();
        self.has_unpublished_changes |= self.observations.has_new_sample
            && self.state.shard_standbys != self.history.get_state().shard_standbys;
        self.has_unpublished_changes |= self.replica_planner.update_table(
            &mut self.state.assignment,
            &self.state.members,
            &self.state.shard_owners,
            now,
        );
        outcome.is_published = self.publish_changes(now);
        // A successor must not stop expecting a shard before it learns of the assignment.
        if self.state.shard_owners == self.history.get_state().shard_owners {
            outcome.has_new_successors |=
                self.shards.plan_successors(&self.state, &self.observations, &decision.expected_failures);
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
