//! The table of observations. It has one row per member: what the leader has observed of that member, and what that
//! member has observed of the store and of its peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use super::clock::{MAX_RECONNECTION_DURATION, ObservationClock};
use super::heartbeats::{HeartbeatHistory, MAX_STEADY_TIMEOUT, MAX_TIMEOUT};
use super::links::LinkFailures;
use super::outliers::OutlierHistory;
use super::silence::{FREQUENT_STALL_COUNT, MAX_STALL_DURATION};
use super::store_access::{SharedStoreFailures, StoreObservations};
use super::{Decision, FAILURE_RETENTION, Health, SAMPLE_INTERVAL, compute_backoff};
use crate::coordinator::connectivity::UnreachedMember;
use crate::coordinator::placement::BUSY_UTILIZATION;
use crate::delay_meter::NodeDelays;
use crate::leader_record::{Connectivity, LeaderConnectivity, MAX_LOST_WORKER_COUNT};
use crate::messages::HeartbeatRequest;
use crate::{LoadReport, Member, QuarantineCause, Role};

/// After this long without contact, the leader's record says so, and a standby can replace it.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The record is fresh for this long after its last successful renewal was started.
pub(super) const RECORD_LIFETIME: Duration = Duration::from_secs(4);
/// After an election, all members reconnect at once.
const RECONNECTION_DURATION_PER_MEMBER: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Reached,
    Failed,
}

/// One member's attempts to connect to another.
#[derive(Clone, Copy)]
pub(super) struct LinkObservation {
    pub outcome: Outcome,
    /// Of a probe that the leader requested, or of the first of the consecutive heartbeats that reported a failure.
    pub time: MonotonicTime,
}

pub struct MemberObservations {
    /// From the last heartbeat, or from an adopted state. Its derived fields mean nothing.
    pub member: Member,
    pub cpu_utilization: f32,
    pub load: LoadReport,
    pub heartbeats: HeartbeatHistory,
    pub outliers: OutlierHistory,
    pub(super) delays: NodeDelays,
    /// The searcher that forwarded the last heartbeat.
    pub(super) relay: Option<NodeId>,
    pub(super) store: StoreObservations,
    /// By target.
    pub(super) links: BTreeMap<NodeId, LinkObservation>,
    /// The last decision.
    pub(in crate::coordinator) health: Health,
    pub failure_count: u8,
    /// The last tick in which it was quarantined.
    quarantine_time: MonotonicTime,
}

impl MemberObservations {
    pub(super) fn has_quarantine(&self, cause: QuarantineCause) -> bool {
        self.health.get_quarantine_cause() == Some(cause)
    }

    pub(super) fn is_ejected(&self) -> bool {
        self.health.get_quarantine_cause().is_some_and(QuarantineCause::is_ejection)
    }

    pub(super) fn is_in_backoff(&self, now: MonotonicTime) -> bool {
        matches!(self.health, Health::Quarantined { until, .. } if now < until)
    }

    /// What `failure_count` is once the member is quarantined for `cause`.
    pub(super) fn count_failures_with(&self, cause: QuarantineCause) -> u8 {
        let is_counted = cause != QuarantineCause::Store && self.health.get_quarantine_cause().is_none();
        self.failure_count.saturating_add(is_counted.into())
    }
}

pub struct Observations {
    leader_id: NodeId,
    pub members: BTreeMap<NodeId, MemberObservations>,
    /// The workers that have failed and not returned, newest first. Standbys probe them.
    failed_workers: VecDeque<(Member, HeartbeatHistory)>,
    pub(super) clock: ObservationClock,
    /// The last heartbeat of any other node, and that of an indexer or searcher.
    contact_time: MonotonicTime,
    worker_contact_time: MonotonicTime,
    /// The start of the leader's last successful write of its record.
    pub renewal_time: MonotonicTime,
    /// Whether the current tick has taken a sample.
    pub has_new_sample: bool,
    sample_time: MonotonicTime,
    /// Of the last sample.
    pub(in crate::coordinator) link_failures: LinkFailures,
    pub(super) shared_store_failures: SharedStoreFailures,
    /// The second longest of the indexers' longest gaps. Two slow indexers suggest a cause that all of them share.
    pub(super) shared_gap: Duration,
    /// The last removal of an indexer that was not draining.
    pub(super) takeover_time: MonotonicTime,
    /// The last return of an indexer that was removed while it was merely busy.
    pub(super) false_failover_time: Option<MonotonicTime>,
    /// The last indexers that resumed after a stall, newest first, with that time. No two of the stalls overlap.
    pub(super) stalls: VecDeque<(NodeId, MonotonicTime)>,
    /// The last removal of a searcher that was not draining, or start of a searcher's quarantine.
    pub(super) searcher_loss_time: MonotonicTime,
    /// The last pause of an indexer that ended within its raised timeout.
    pub(super) short_pause_time: Option<MonotonicTime>,
    /// The start and the number of the last round of periodic probes.
    pub(super) probe_round: (MonotonicTime, usize),
    pub(super) retained_indexers: Vec<NodeId>,
}

impl Observations {
    pub fn new(leader_id: NodeId, now: MonotonicTime) -> Self {
        Self {
            leader_id,
            members: BTreeMap::new(),
            failed_workers: VecDeque::new(),
            clock: ObservationClock::new(now),
            contact_time: now,
            worker_contact_time: now,
            renewal_time: now,
            has_new_sample: false,
            sample_time: MonotonicTime::default(),
            link_failures: LinkFailures::default(),
            shared_store_failures: SharedStoreFailures::default(),
            shared_gap: Duration::ZERO,
            takeover_time: MonotonicTime::default(),
            false_failover_time: None,
            stalls: VecDeque::new(),
            searcher_loss_time: MonotonicTime::default(),
            short_pause_time: None,
            probe_round: Default::default(),
            retained_indexers: Vec::new(),
        }
    }

    pub fn get_tick_time(&self) -> MonotonicTime {
        self.clock.get_tick_time()
    }

    pub fn is_record_fresh(&self) -> bool {
        self.get_tick_time() - self.renewal_time < RECORD_LIFETIME
    }

    pub fn list_role(&self, role: Role) -> impl Iterator<Item = &MemberObservations> + Clone {
        self.members.values().filter(move |row| row.member.role == role)
    }

    pub fn list_standbys(&self) -> impl Iterator<Item = &MemberObservations> {
        self.list_role(Role::Coordinator).filter(|row| row.member.id != self.leader_id)
    }

    pub(super) fn measure_silence(&self, row: &MemberObservations) -> Duration {
        self.clock.get_time() - row.heartbeats.observed_time
    }

    /// Unlike the silence, it includes the time for which the clock was stopped.
    pub fn measure_heartbeat_age(&self, row: &MemberObservations) -> Duration {
        self.get_tick_time() - row.heartbeats.arrival_time
    }

    /// Whether a heartbeat is overdue or recently was, as after the loss of a packet.
    pub fn is_late(&self, row: &MemberObservations) -> bool {
        row.heartbeats.is_late(row.member.role, self.clock.get_time())
    }

    /// Whether every other node is overdue, but not yet for `ISOLATION_TIMEOUT`.
    pub fn is_briefly_isolated(&self) -> bool {
        (Role::Coordinator.get_overdue_gap()..ISOLATION_TIMEOUT)
            .contains(&(self.get_tick_time() - self.contact_time))
    }

    /// Returns the row of `member`, which is new if it had none.
    pub fn add_member(&mut self, member: &Member, now: MonotonicTime) -> &mut MemberObservations {
        self.members.entry(member.id).or_insert_with(|| {
            // The gap of a worker that returns shows how wrong its removal was.
            let earlier_history = self.failed_workers.iter().find(|(worker, _)| worker.id == member.id);
            let mut heartbeats = earlier_history.map(|(_, history)| history.clone()).unwrap_or_default();
            heartbeats.restart_silence(self.clock.compute_time(now));
            if !heartbeats.has_heartbeat {
                heartbeats.arrival_time = now;
            }
            self.failed_workers
                .retain(|(worker, _)| worker.rpc_address.as_str() != member.rpc_address.as_str());
            MemberObservations {
                member: member.clone(),
                cpu_utilization: 0.0,
                load: LoadReport::default(),
                heartbeats,
                outliers: OutlierHistory::new(now),
                delays: NodeDelays::default(),
                relay: None,
                store: StoreObservations::default(),
                links: BTreeMap::new(),
                health: Health::Healthy,
                failure_count: 0,
                quarantine_time: now,
            }
        })
    }

    /// Adds one of the `member_count` members of an earlier leader's state, with its quarantine.
    pub fn adopt_member(&mut self, member: &Member, member_count: usize, now: MonotonicTime) {
        let duration = MAX_RECONNECTION_DURATION.min(RECONNECTION_DURATION_PER_MEMBER * member_count as u32);
        let start_time = self.clock.compute_time(now) + duration;
        let is_known = self.members.contains_key(&member.id);
        let row = self.add_member(member, now);
        if let Some(cause) = member.quarantine {
            row.health =
                Health::Quarantined { cause, until: now + compute_backoff(cause, member.failure_count) };
        }
        row.failure_count = member.failure_count;
        if !is_known {
            row.heartbeats.restart_silence(start_time);
        }
    }

    /// Records what this leader observed as a standby, so that a timeout overlaps the election.
    pub(in crate::coordinator) fn inherit_observation(&mut self, unreached: &UnreachedMember) {
        let Some(row) = self.members.get_mut(&unreached.id) else { return };
        // A timeout includes the hold time of the last heartbeat, during which no message is expected.
        let start_time = unreached.request_time - Role::Indexer.get_hold_time();
        row.heartbeats.record_late_period(Some(start_time..self.clock.get_time()));
        if unreached.is_silent {
            (row.heartbeats.arrival_time, row.heartbeats.observed_time) = (start_time, start_time);
        }
    }

    pub(in crate::coordinator) fn record_heartbeat(
        &mut self,
        request: HeartbeatRequest,
        relay: Option<NodeId>,
        now: MonotonicTime,
    ) {
        let HeartbeatRequest {
            member,
            cpu_utilization,
            delays,
            load,
            unreachable_indexers,
            store_silence,
            ..
        } = request;
        let (role, observed_time) = (member.role, self.clock.compute_time(now));
        if member.id != self.leader_id {
            self.contact_time = now;
            if role != Role::Coordinator {
                self.worker_contact_time = now;
            }
        }
        // The workers of a partition reconnect in turn, and the first must not replace the others.
        if !self.retained_indexers.is_empty()
            && let Some(row) = self.members.get(&member.id).filter(|row| self.has_timed_out(row))
        {
            self.clock.stop_after_gap(now - row.heartbeats.arrival_time, now);
        }
        self.detect_short_pause(member.id, now);
        self.detect_false_failover(member.id, now);
        self.detect_stall(member.id, now);
        let row = self.add_member(&member, now);
        // A relay's batches delay heartbeats.
        let is_direct = std::mem::replace(&mut row.relay, relay).or(relay).is_none();
        let late_period = row.heartbeats.find_late_period(role, observed_time).filter(|_| is_direct);
        row.heartbeats.record_late_period(late_period);
        let is_busy = cpu_utilization.max(load.queue_pressure) > BUSY_UTILIZATION;
        row.heartbeats.record_heartbeat(role, is_busy, now, observed_time);
        row.store.record_report(load.is_store_unreachable, store_silence, now);
        if role != Role::Coordinator {
            row.links
                .retain(|id, link| link.outcome == Outcome::Reached || unreachable_indexers.contains(id));
            for id in unreachable_indexers {
                row.links.entry(id).or_insert(LinkObservation { outcome: Outcome::Failed, time: now });
            }
        }
        (row.member, row.cpu_utilization, row.delays, row.load) = (member, cpu_utilization, delays, load);
    }

    /// Records a probe that the leader requested at `time`.
    pub fn record_link(&mut self, observer: NodeId, target: NodeId, outcome: Outcome, time: MonotonicTime) {
        // A worker's heartbeats report its failed links, after a longer timeout.
        if let Some(row) = self.members.get_mut(&observer)
            && (outcome == Outcome::Reached || row.member.role == Role::Coordinator)
        {
            row.links.insert(target, LinkObservation { outcome, time });
        }
    }

    pub fn record_refused_connection(&mut self, id: NodeId) {
        self.members
            .entry(id)
            .and_modify(|row| row.heartbeats.has_refused_connection = row.heartbeats.is_probed);
    }

    pub fn record_handshake(&mut self, id: NodeId, now: MonotonicTime) {
        let time = self.clock.compute_time(now);
        self.members.entry(id).and_modify(|row| row.heartbeats.handshake_time = Some(time));
    }

    pub fn record_ping_response(&mut self, id: NodeId, send_time: MonotonicTime, now: MonotonicTime) {
        self.detect_short_pause(id, now);
        self.members.entry(id).and_modify(|row| row.heartbeats.record_ping_response(now - send_time, now));
    }

    /// Also of an indexer that has failed.
    fn find_indexer_history(&self, id: NodeId) -> Option<&HeartbeatHistory> {
        let failed_workers = self.failed_workers.iter().map(|(worker, history)| (worker, history));
        let mut rows =
            self.members.get(&id).map(|row| (&row.member, &row.heartbeats)).into_iter().chain(failed_workers);
        rows.find(|(member, _)| member.id == id)
            .filter(|(member, _)| member.role == Role::Indexer)
            .map(|row| row.1)
    }

    fn detect_short_pause(&mut self, id: NodeId, now: MonotonicTime) {
        if let Some(history) = self.find_indexer_history(id)
            && history.measure_pause(now) > MAX_STEADY_TIMEOUT
            && now - history.arrival_time <= self.compute_indexer_timeout(history)
        {
            self.short_pause_time = Some(now);
        }
    }

    fn detect_false_failover(&mut self, id: NodeId, now: MonotonicTime) {
        if let Some(history) = self.find_indexer_history(id).filter(|_| !self.members.contains_key(&id))
            && history.was_removed_under_load
            && now - history.arrival_time <= 2 * MAX_TIMEOUT
        {
            self.false_failover_time = Some(now);
        }
    }

    /// One indexer's repeated stalls, and one stall of many indexers, count once.
    fn detect_stall(&mut self, id: NodeId, now: MonotonicTime) {
        if let Some(history) = self.find_indexer_history(id).filter(|history| history.has_heartbeat)
            && (MAX_STEADY_TIMEOUT..MAX_STALL_DURATION)
                .contains(&(self.clock.compute_time(now) - history.observed_time))
            && self.stalls.front().is_none_or(|&(last_id, time)| last_id != id && time < history.arrival_time)
        {
            self.stalls.push_front((id, now));
            self.stalls.truncate(FREQUENT_STALL_COUNT);
        }
    }

    pub fn remove_member(&mut self, id: NodeId) {
        let Some(MemberObservations { member, mut heartbeats, health, .. }) = self.members.remove(&id) else {
            return;
        };
        heartbeats.was_removed_under_load = member.role == Role::Indexer && self.is_under_load(&heartbeats);
        match member.role {
            _ if member.status == crate::MemberStatus::Draining => {}
            Role::Indexer => self.takeover_time = self.get_tick_time(),
            Role::Searcher => self.searcher_loss_time = self.get_tick_time(),
            Role::Coordinator => {}
        }
        if health == Health::Failed && member.role != Role::Coordinator {
            self.failed_workers.push_front((member, heartbeats));
        }
        if self.failed_workers.len() > MAX_LOST_WORKER_COUNT {
            let searcher_index =
                self.failed_workers.iter().rposition(|(worker, _)| worker.role == Role::Searcher);
            self.failed_workers.remove(searcher_index.unwrap_or(MAX_LOST_WORKER_COUNT));
        }
    }

    /// Advances the clock, and takes a sample if one is due.
    pub fn record_tick(&mut self, now: MonotonicTime) {
        // Coordinators that reach only each other must remove nobody.
        let contact_time = if self
            .members
            .values()
            .any(|row| row.member.role != Role::Coordinator && row.member.id != self.leader_id)
        {
            self.worker_contact_time
        } else if self.list_standbys().next().is_some() {
            self.contact_time
        } else {
            now
        };
        if self.clock.record_tick(now, now - contact_time) {
            (self.contact_time, self.worker_contact_time) = (now, now);
        }
        let mut gaps: Vec<_> = self.list_role(Role::Indexer).map(|row| row.heartbeats.longest_gap).collect();
        gaps.sort_unstable();
        self.shared_gap = gaps.into_iter().nth_back(1).unwrap_or_default();
        self.record_shared_store_failures();
        self.has_new_sample = now - self.sample_time >= SAMPLE_INTERVAL;
        if self.has_new_sample {
            self.sample_time = now;
            self.failed_workers.retain(|(_, history)| now - history.arrival_time < FAILURE_RETENTION);
            self.sample_links();
            self.sample_outliers(Role::Indexer);
            self.sample_outliers(Role::Searcher);
        }
    }

    /// Makes `decision` the one from which the next continues.
    pub(in crate::coordinator) fn record_decision(&mut self, decision: &mut Decision) {
        let now = self.get_tick_time();
        for (id, row) in &mut self.members {
            let health = decision.get_health(*id);
            if let Some(cause) = health.get_quarantine_cause() {
                if row.member.role == Role::Searcher && row.health.get_quarantine_cause().is_none() {
                    self.searcher_loss_time = now;
                }
                (row.failure_count, row.quarantine_time) = (row.count_failures_with(cause), now);
            } else if now - row.quarantine_time >= FAILURE_RETENTION {
                row.failure_count = 0;
            }
            row.health = health;
        }
        self.retained_indexers = std::mem::take(&mut decision.retained_indexers);
        if let Some(link_failures) = decision.link_failures.take() {
            self.link_failures = link_failures;
        }
    }

    /// For the leader record. `None` while the leader cannot observe, unless it is isolated.
    pub(in crate::coordinator) fn summarize_connectivity(&self) -> Option<LeaderConnectivity> {
        let is_isolated = self.get_tick_time() - self.worker_contact_time >= ISOLATION_TIMEOUT;
        if !is_isolated && !self.clock.is_running() {
            return None;
        }
        let workers = self.members.values().filter(|row| row.member.role != Role::Coordinator);
        let (lost_rows, rows): (Vec<_>, Vec<_>) =
            workers.partition(|row| is_isolated || self.has_timed_out(row));
        let mut lost_workers: Vec<_> = (lost_rows.iter().map(|row| &row.member))
            .chain(self.failed_workers.iter().map(|(member, _)| member))
            .map(|member| (member.role, member.rpc_address.clone()))
            .collect();
        lost_workers.sort_by_key(|worker| worker.0);
        lost_workers.truncate(MAX_LOST_WORKER_COUNT);
        let score = Connectivity::count_roles(rows.iter().map(|row| row.member.role));
        Some(LeaderConnectivity { score, lost_workers })
    }
}
