//! Decides which silent members are suspect, and which have failed.
//!
//! A false failover is costly: successors replay a log and warm segments, which can make them miss their own
//! heartbeats. So an indexer's timeout is 1 s only while heartbeats are on time. It grows with recent delays, and
//! after a failover. `journal/overload.md` has the collapse that this prevents. On a saturated link, retransmissions can
//! stall the heartbeats' connection, so for up to `MAX_TIMEOUT` a new connection counts too (`journal/saturated-links.md`).
//!
//! Invariants: a member fails only if the fault is not the leader's, and its work has somewhere to go. An indexer fails
//! only while the record is fresh, since the leader may otherwise be deposed, and in a store outage no successor
//! could take its shards.

use std::time::Duration;

use dunlin_core::MonotonicTime;

use super::clock::MAX_CONTACT_GAP;
use super::heartbeats::{GAP_FACTOR, HeartbeatHistory, MAX_STEADY_TIMEOUT, MAX_TIMEOUT};
use super::{
    Decision, Health, MemberObservations, Observations, Outcome, TICK_INTERVAL, compute_outlier_limit,
};
use crate::coordinator::connectivity::{compare_voters, compute_claim_timeout, select_voters};
use crate::membership::OBSERVER_COUNT;
use crate::{ClusterState, Role, Zone};

/// A member is suspect after this fraction of its timeout, which is above any recent gap.
const SUSPICION_FRACTION: f64 = 0.42;
/// For this long after a failure, the members of its role that outlived it get twice the timeout.
const TAKEOVER_PERIOD: Duration = Duration::from_secs(8);
/// For this long after the return of an indexer that was removed under load, others under load get `MAX_TIMEOUT`.
const CASCADE_PERIOD: Duration = Duration::from_secs(60);
/// An indexer that resumes this soon would have served its shards about as early as its successors.
pub(super) const MAX_STALL_DURATION: Duration = Duration::from_secs(4);
/// With this many such stalls within `CASCADE_PERIOD`, the next silence is probably another, so the timeout outlasts it.
pub(super) const FREQUENT_STALL_COUNT: usize = 3;
/// When this many members outside the failed zone are silent, and over one in this many, congestion is likelier than
/// failure. Removing them would add updates and snapshots to it, so they get `MAX_TIMEOUT`.
const MASS_SILENCE_RATIO: usize = 20;
/// A silent member that another observer reaches, or may reach, is kept for this long. A standby needs less to claim
/// the record: a renewal, its poll, its probes and two attempts at the swap.
const INDIRECT_CONTACT_LIFETIME: Duration = Duration::from_millis(3_500);

/// Whether the member's last heartbeat came while it may have been loading the data of a peer that was lost at `loss_time`.
fn is_taking_over(history: &HeartbeatHistory, loss_time: MonotonicTime) -> bool {
    history.arrival_time > loss_time && history.arrival_time < loss_time + TAKEOVER_PERIOD
}

impl Observations {
    /// Whether the indexer was late or busy before its last heartbeat, or may have been taking over.
    pub(super) fn is_under_load(&self, history: &HeartbeatHistory) -> bool {
        history.has_heartbeat && !history.is_steady() || is_taking_over(history, self.takeover_time)
    }

    pub(super) fn compute_min_timeout(&self, history: &HeartbeatHistory) -> Duration {
        let is_recent = |time: MonotonicTime| self.get_tick_time() - time < CASCADE_PERIOD;
        if self.false_failover_time.is_some_and(is_recent) && self.is_under_load(history) {
            return MAX_TIMEOUT;
        }
        if self.stalls.get(FREQUENT_STALL_COUNT - 1).is_some_and(|&(_, time)| is_recent(time)) {
            return MAX_STALL_DURATION;
        }
        Role::Indexer.get_silence_timeout() * (1 + u32::from(is_taking_over(history, self.takeover_time)))
    }

    pub(super) fn compute_indexer_timeout(&self, history: &HeartbeatHistory) -> Duration {
        (GAP_FACTOR * history.longest_gap.max(self.shared_gap))
            .clamp(self.compute_min_timeout(history), MAX_TIMEOUT)
    }

    /// `silence` as a fraction of the member's timeout.
    fn compute_suspicion(&self, row: &MemberObservations, silence: Duration) -> f64 {
        let timeout = row.member.role.get_silence_timeout();
        if row.member.role == Role::Indexer {
            let pause = row.heartbeats.measure_pause(self.get_tick_time()).min(silence);
            let pause_timeout = self.compute_min_timeout(&row.heartbeats).max(MAX_STEADY_TIMEOUT);
            let suspicion = silence.div_duration_f64(self.compute_indexer_timeout(&row.heartbeats));
            return suspicion.max(pause.div_duration_f64(pause_timeout));
        }
        // A searcher needs time to notice that its relay has failed. A removed relay rejoins healthy, but as no relay.
        let is_relay_faulty = |id| {
            self.members.get(&id).is_none_or(|relay| {
                !relay.member.is_relay || self.is_late(relay) || relay.health != Health::Healthy
            })
        };
        let has_lost_relay = silence > timeout && row.relay.is_some_and(is_relay_faulty);
        let min_timeout = timeout
            * (1 + u32::from(has_lost_relay || is_taking_over(&row.heartbeats, self.searcher_loss_time)));
        let raised_timeout = (2 * row.heartbeats.longest_gap).max(GAP_FACTOR * self.shared_gap);
        silence.div_duration_f64(raised_timeout.clamp(min_timeout, MAX_TIMEOUT))
    }

    pub(super) fn is_suspect(&self, row: &MemberObservations) -> bool {
        row.heartbeats.has_refused_connection
            || self.compute_suspicion(row, self.measure_silence(row)) > SUSPICION_FRACTION
    }

    pub fn has_timed_out(&self, row: &MemberObservations) -> bool {
        let mut silence = self.measure_silence(row);
        if let Some(time) = row.heartbeats.handshake_time.filter(|_| silence <= MAX_TIMEOUT) {
            // The last heartbeat before a failure is up to a hold time old, so a handshake counts as that old too.
            silence = silence.min(self.clock.get_time() - time + row.member.role.get_hold_time());
        }
        self.compute_suspicion(row, silence) > 1.0
    }

    /// Whether `row` has sent a heartbeat so long after the last one of `silent_row` that it lacks that member's fault.
    fn has_outlived(&self, row: &MemberObservations, silent_row: &MemberObservations) -> bool {
        let margin = silent_row.member.role.get_hold_time() + TICK_INTERVAL;
        row.heartbeats.has_heartbeat
            && row.heartbeats.arrival_time > silent_row.heartbeats.arrival_time + margin
            && !self.has_timed_out(row)
    }

    /// Whether the removal of the silent `indexer` takes no shard out of service.
    fn is_replaceable(&self, indexer: &MemberObservations) -> bool {
        let list_peers = |role| self.list_role(role).filter(|row| self.has_outlived(row, indexer));
        list_peers(Role::Indexer).any(|row| row.member.is_ready() && !row.load.is_store_unreachable)
            || [Role::Indexer, Role::Searcher].into_iter().any(|role| {
                let reporters = list_peers(role).filter(|row| row.links.contains_key(&indexer.member.id));
                let peer_count = list_peers(role).count();
                // A minority of the searchers may be isolated together with this leader.
                2 * reporters.count() > peer_count.min(OBSERVER_COUNT)
                    && (role == Role::Indexer || 2 * peer_count > self.list_role(role).count())
            })
    }
}

/// The other observers of a member that is silent towards the leader.
struct Observers<'a> {
    observations: &'a Observations,
    voters: Vec<&'a MemberObservations>,
    standbys: Vec<&'a MemberObservations>,
    indexers: Vec<&'a MemberObservations>,
}

impl Observers<'_> {
    /// Whether the leader has lost most voters, and has lost the store too, loses packets, or may be about to be
    /// replaced by a standby that reaches `row`.
    fn may_be_leader_fault(&self, row: &MemberObservations) -> bool {
        let observations = self.observations;
        let is_connected = |voter: &MemberObservations| {
            observations.has_outlived(voter, row) && !observations.is_late(voter)
        };
        let (connected, disconnected) =
            compare_voters(self.voters.iter().map(|voter| (voter.member.role, is_connected(voter))));
        let find_outcome = |standby: &MemberObservations| {
            let link = standby.links.get(&row.member.id)?;
            (link.time >= row.heartbeats.arrival_time).then_some(link.outcome)
        };
        // A later renewal shows that a silent standby has not claimed the record.
        let may_claim = |standby: &MemberObservations| {
            let overdue_time = standby.heartbeats.arrival_time + Role::Coordinator.get_overdue_gap();
            observations.renewal_time < overdue_time + compute_claim_timeout(standby)
        };
        let may_be_reached = (self.standbys.iter()).any(|standby| {
            find_outcome(standby).map_or_else(|| may_claim(standby), |outcome| outcome == Outcome::Reached)
        });
        let is_delayed =
            |voter: &MemberObservations| observations.has_outlived(voter, row) && observations.is_late(voter);
        let (delayed, others) =
            compare_voters(self.voters.iter().map(|voter| (voter.member.role, is_delayed(voter))));
        let may_be_delayed = delayed.indexer_count > connected.indexer_count.max(1)
            && 2 * delayed.indexer_count >= others.indexer_count
            && !row.heartbeats.has_refused_connection
            && (row.member.role != Role::Indexer || !self.standbys.is_empty())
            && self.standbys.iter().all(|standby| find_outcome(standby) != Some(Outcome::Failed));
        let silence = observations.measure_silence(row);
        connected < disconnected
            && (!observations.is_record_fresh()
                || may_be_delayed && silence < MAX_TIMEOUT
                || may_be_reached
                    && silence < INDIRECT_CONTACT_LIFETIME + row.member.role.get_silence_timeout())
    }

    /// Whether the silent `searcher` may be serving on the indexers' side of a failed link or a partition.
    fn may_be_with_indexers(&self, searcher: &MemberObservations) -> bool {
        let now = self.observations.get_tick_time();
        let mut links = self.indexers.iter().filter_map(|indexer| indexer.links.get(&searcher.member.id));
        let contact_time = self.indexers.iter().map(|indexer| indexer.heartbeats.arrival_time).max();
        links.any(|link| now - link.time < INDIRECT_CONTACT_LIFETIME)
            || contact_time.is_some_and(|time| {
                now - time > MAX_CONTACT_GAP
                    && searcher.heartbeats.arrival_time <= time + Role::Indexer.get_silence_timeout()
            })
    }
}

/// `suspect_zone` is the zone that has failed or is about to.
pub(super) fn decide_silent_members(
    observations: &Observations,
    state: &ClusterState,
    suspect_zone: Option<&Zone>,
    decision: &mut Decision,
) {
    let suspects: Vec<_> = observations.members.values().filter(|row| observations.is_suspect(row)).collect();
    if suspects.is_empty() && suspect_zone.is_none() {
        return;
    }
    let observers = Observers {
        observations,
        voters: select_voters(state).iter().filter_map(|voter| observations.members.get(&voter.id)).collect(),
        standbys: observations.list_standbys().collect(),
        indexers: observations.list_role(Role::Indexer).collect(),
    };
    let (is_observing, is_record_fresh) = (observations.clock.is_running(), observations.is_record_fresh());
    let unexplained_suspects = suspects.iter().filter(|row| Some(&row.member.zone) != suspect_zone);
    let is_silent = |row: &&&MemberObservations| {
        observations.measure_silence(row) > row.member.role.get_silence_timeout() / 2
    };
    let is_congested = unexplained_suspects.clone().filter(is_silent).count()
        >= MASS_SILENCE_RATIO.max(observations.members.len() / MASS_SILENCE_RATIO);
    // Preparing more takeovers would add to a delay that the suspects share.
    let may_prepare_takeovers = is_observing
        && is_record_fresh
        && unexplained_suspects.filter(|row| row.member.role == Role::Indexer).count()
            <= compute_outlier_limit(observers.indexers.len());
    let is_expected_to_fail = |row: &&&MemberObservations| {
        may_prepare_takeovers && (observations.is_suspect(row) || Some(&row.member.zone) == suspect_zone)
    };
    decision
        .expected_failures
        .extend(observers.indexers.iter().filter(is_expected_to_fail).map(|row| row.member.id));
    for row in suspects {
        let has_timed_out = is_observing && observations.has_timed_out(row);
        let mut has_failed = match row.member.role {
            // The kernel accepts connections for a process that is merely slow.
            Role::Indexer => is_record_fresh && (has_timed_out || row.heartbeats.has_refused_connection),
            _ if is_congested && observations.measure_silence(row) <= MAX_TIMEOUT => false,
            Role::Searcher => has_timed_out && !observers.may_be_with_indexers(row),
            Role::Coordinator => has_timed_out,
        } && !observers.may_be_leader_fault(row);
        if has_failed && row.member.role == Role::Indexer && !observations.is_replaceable(row) {
            decision.retained_indexers.push(row.member.id);
            has_failed = false;
        }
        decision.set_health(row, if has_failed { Health::Failed } else { Health::Suspect });
    }
}
