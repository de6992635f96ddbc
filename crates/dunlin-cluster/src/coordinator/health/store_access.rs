//! Decides which members have lost the store.
//!
//! Invariant: a member's failure counts only for the time in which most of its role used the store.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::MonotonicTime;

use super::heartbeats::{MAX_STEADY_TIMEOUT, MAX_TIMEOUT};
use super::observations::RECORD_LIFETIME;
use super::{Decision, Health, MemberObservations, Observations};
use crate::{QuarantineCause, Role};

/// An indexer probes the store every 200 ms, so a longer silence takes more than one stalled request.
const MAX_PROBE_GAP: Duration = Duration::from_millis(700);
/// For an indexer that reports the store as unreachable.
const INDEXER_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A searcher's probes, and an indexer's test uploads, take up to this long to notice the end of an outage.
const SLOW_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Replaces the timeouts above while failures are scattered. A saturated store fails a changing minority, and takeovers
/// would add to its load, and time out on it themselves.
const SCATTERED_FAILURE_TIMEOUT: Duration = Duration::from_secs(60);
/// Failures are scattered once over one member in this many has one.
const SCATTERED_FAILURE_RATIO: usize = 20;

#[derive(Default)]
pub(super) struct StoreObservations {
    /// Since when the member has been reporting that it cannot use the store.
    failure_time: Option<MonotonicTime>,
    /// [`crate::messages::HeartbeatRequest::store_silence`] of the last heartbeat.
    silence: Option<Duration>,
    /// The last heartbeat in which that exceeded `MAX_PROBE_GAP`.
    late_time: Option<MonotonicTime>,
}

impl StoreObservations {
    pub fn record_report(&mut self, is_unreachable: bool, silence: Option<Duration>, now: MonotonicTime) {
        self.failure_time = is_unreachable.then(|| self.failure_time.unwrap_or(now));
        self.silence = silence;
        if self.is_late() {
            self.late_time = Some(now);
        }
    }

    fn is_late(&self) -> bool {
        self.silence > Some(MAX_PROBE_GAP)
    }
}

/// The last ticks in which a failure may have been the store's.
#[derive(Default)]
pub(super) struct SharedStoreFailures {
    indexer_time: MonotonicTime,
    searcher_time: MonotonicTime,
    upload_time: MonotonicTime,
    /// The last ticks in which `are_store_failures_scattered` held.
    scattered_indexer_time: MonotonicTime,
    scattered_searcher_time: MonotonicTime,
}

impl MemberObservations {
    /// The start of its last answered probe.
    fn get_store_contact_time(&self) -> Option<MonotonicTime> {
        Some(self.heartbeats.arrival_time - self.store.silence?)
    }

    fn is_successor(&self) -> bool {
        self.member.is_ready()
            && self.store.failure_time.is_none()
            && self.health.get_quarantine_cause().is_none_or(QuarantineCause::is_ejection)
    }
}

impl Observations {
    /// Whether most members of `role` report that they cannot use the store.
    pub fn is_store_failure_shared(&self, role: Role) -> bool {
        let rows = self.list_role(role);
        2 * rows.clone().filter(|row| row.store.failure_time.is_some()).count() > rows.count()
    }

    /// Whether more members of `role` report that they cannot use the store than one zone's fault or chance explains.
    fn are_store_failures_scattered(&self, role: Role) -> bool {
        let mut counts_by_zone = BTreeMap::<_, usize>::new();
        for row in self.list_role(role) {
            *counts_by_zone.entry(&row.member.zone).or_default() +=
                usize::from(row.store.failure_time.is_some());
        }
        let zone_failure_count = counts_by_zone.values().max().filter(|_| counts_by_zone.len() > 1);
        let other_count = counts_by_zone.values().sum::<usize>() - zone_failure_count.unwrap_or(&0);
        other_count > (self.list_role(role).count() / SCATTERED_FAILURE_RATIO).max(2)
    }

    pub(super) fn record_shared_store_failures(&mut self) {
        let now = self.get_tick_time();
        if self.are_store_failures_scattered(Role::Indexer) {
            self.shared_store_failures.scattered_indexer_time = now;
        }
        if self.are_store_failures_scattered(Role::Searcher) {
            self.shared_store_failures.scattered_searcher_time = now;
        }
        let is_renewal_late = now - self.renewal_time > RECORD_LIFETIME / 2;
        let [are_indexers_failing, are_searchers_failing] =
            [Role::Indexer, Role::Searcher].map(|role| self.is_store_failure_shared(role));
        // An idle indexer's uploads may fail too, and it could then not even serve reads of the shards.
        let has_uploading_successor = self.list_role(Role::Indexer).any(|row| {
            row.is_successor() && row.load.log_upload_duration.is_some() && !row.load.has_untested_uploads
        });
        // An overloaded indexer cannot run its probes in time either.
        let is_overloaded = 2 * self.list_role(Role::Indexer).filter(|row| self.is_late(row)).count()
            > self.list_role(Role::Indexer).count();
        let failures = &mut self.shared_store_failures;
        if is_renewal_late || are_indexers_failing || is_overloaded {
            failures.indexer_time = now;
        }
        if is_renewal_late || are_searchers_failing {
            failures.searcher_time = now;
        }
        if are_indexers_failing {
            failures.upload_time = now + SLOW_PROBE_TIMEOUT + INDEXER_TIMEOUT;
        } else if !has_uploading_successor {
            failures.upload_time = failures.upload_time.max(now);
        }
    }

    /// Whether `row` has reported a failure for its timeout, while the leader and most of its role had none.
    fn has_reported_own_failure(&self, row: &MemberObservations) -> bool {
        let failures = &self.shared_store_failures;
        let SharedStoreFailures { indexer_time, searcher_time, upload_time, .. } = *failures;
        let (shared_time, timeout) = match row.member.role {
            Role::Indexer if row.load.has_failing_uploads => (indexer_time.max(upload_time), INDEXER_TIMEOUT),
            Role::Indexer => (indexer_time, INDEXER_TIMEOUT),
            _ => (searcher_time, SLOW_PROBE_TIMEOUT),
        };
        // Under heavy throttling, any indexer may miss a few seconds of probes by chance.
        let timeout = if row.load.is_store_throttling { MAX_TIMEOUT } else { timeout };
        let scattered_time = match row.member.role {
            Role::Indexer => failures.scattered_indexer_time,
            _ => failures.scattered_searcher_time,
        };
        (row.store.failure_time).is_some_and(|time| {
            let (now, start_time) = (self.get_tick_time(), time.max(shared_time));
            // The last members to recover from scattered failures get their whole timeout.
            time < self.renewal_time
                && (now - start_time.max(scattered_time) >= timeout
                    || now - start_time >= SCATTERED_FAILURE_TIMEOUT)
        })
    }

    /// Whether the store has stopped answering the steady `indexer`, while it has answered later probes of half of the
    /// indexers, and has delayed none of theirs recently.
    fn has_own_store_silence(&self, indexer: &MemberObservations) -> bool {
        let is_counterexample = |row: &&MemberObservations| {
            row.get_store_contact_time() > indexer.get_store_contact_time().map(|time| time + MAX_PROBE_GAP)
                && row.store.late_time.is_none_or(|time| self.get_tick_time() - time > MAX_TIMEOUT)
                && row.is_successor()
        };
        let rows = self.list_role(Role::Indexer);
        indexer.store.is_late()
            && indexer.heartbeats.is_steady()
            && !indexer.load.is_store_throttling
            && 2 * rows.clone().filter(is_counterexample).count() >= rows.count()
    }
}

pub(super) fn decide_indexers(observations: &Observations, decision: &mut Decision) {
    let now = observations.get_tick_time();
    for row in observations.list_role(Role::Indexer) {
        let is_silent = observations.has_own_store_silence(row);
        let timeout = observations.compute_min_timeout(&row.heartbeats).max(MAX_STEADY_TIMEOUT);
        if let Some(cause @ (QuarantineCause::Store | QuarantineCause::Uploads)) =
            row.health.get_quarantine_cause()
        {
            if row.store.failure_time.is_some() || row.store.is_late() || !row.heartbeats.has_heartbeat {
                decision.quarantine_member(row, cause, now);
            } else if row.is_in_backoff(now)
                && observations.list_role(Role::Indexer).any(MemberObservations::is_successor)
            {
                decision.set_health(row, row.health);
            }
        } else if observations.has_reported_own_failure(row) {
            let cause =
                if row.load.has_failing_uploads { QuarantineCause::Uploads } else { QuarantineCause::Store };
            decision.quarantine_member(row, cause, now);
        } else if is_silent && row.store.silence > Some(timeout) && observations.is_record_fresh() {
            decision.quarantine_member(row, QuarantineCause::Store, now);
        } else if is_silent {
            decision.set_health(row, Health::Suspect);
            decision.expected_failures.push(row.member.id);
        }
    }
}

/// Follows [`decide_indexers`]. A searcher with warm caches rarely calls the store, so the indexers of its zone are the
/// first to notice that the zone has lost it.
pub(super) fn decide_searchers(observations: &Observations, decision: &mut Decision) {
    let mut counts_by_zone = BTreeMap::<_, (usize, usize)>::new();
    for row in observations.list_role(Role::Indexer) {
        let (failed_count, indexer_count) = counts_by_zone.entry(&row.member.zone).or_default();
        *failed_count += usize::from(
            decision.get_health(row.member.id).get_quarantine_cause() == Some(QuarantineCause::Store),
        );
        *indexer_count += 1;
    }
    counts_by_zone
        .retain(|_, (failed_count, indexer_count)| *failed_count > 1 && failed_count == indexer_count);
    let has_lost_store = |row: &&MemberObservations| {
        let is_unchanged = row.store.failure_time.is_some() || !row.heartbeats.has_heartbeat;
        is_unchanged && row.has_quarantine(QuarantineCause::Store)
            || observations.has_reported_own_failure(row)
            || counts_by_zone.contains_key(&row.member.zone)
    };
    let rows: Vec<_> = observations.list_role(Role::Searcher).filter(has_lost_store).collect();
    // If most searchers lose the store, the caches of all are needed.
    if !rows.is_empty()
        && !observations.is_store_failure_shared(Role::Searcher)
        && rows.iter().filter(|row| decision.is_available(row)).count()
            <= decision.compute_budget(observations, Role::Searcher, QuarantineCause::Store)
    {
        for row in rows {
            decision.quarantine_member(row, QuarantineCause::Store, observations.get_tick_time());
        }
    }
}
