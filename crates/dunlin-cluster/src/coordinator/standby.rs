//! Decides when a standby claims the record: once that is abandoned, or once the standby has higher connectivity than
//! the leader.
//!
//! Invariant: a claim by connectivity raises the leader's score, so lasting faults cannot make two coordinators
//! alternate, unless neither reaches any indexer.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use dunlin_store::{ETag, Store};
use futures::FutureExt;
use parking_lot::Mutex;

use super::connectivity::UnreachedMember;
use super::survey::{LeaderFailure, Survey, list_reached_workers};
use crate::leader_record::{Connectivity, LeaderConnectivity, LeaderRecord, Worker};
use crate::{Membership, Role};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(400);
/// A record that is unchanged for this long is claimed. Twice as long applies to a leader that answers heartbeats, and
/// so has lost only the store.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A slower read means that the store stalled, which may have held up the leader's renewal too.
const STALLED_READ_DURATION: Duration = Duration::from_secs(2);
/// A running leader renews its record within this time after it has lost a standby that could claim it.
const URGENT_RENEWAL_TIMEOUT: Duration = Duration::from_millis(750);
/// Of the probes of an unchanged list of lost workers.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Unless the leader lacks most indexers, it must have had the lower score for this long.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(3);
/// A leader without indexers is replaced after this long, since indexers that neither coordinator knows may reach only
/// one. Probes of every worker are repeated after as long.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(15);
/// Unless the leader lacks most indexers, a coordinator claims a renewed record at most once in this time.
const CLAIM_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Claim {
    /// `None` if the bucket has no record.
    pub current: Option<(LeaderRecord, ETag)>,
    /// Whether the claim holds even if the leader has renewed `current`.
    pub deposes_leader: bool,
    survey: Option<Survey>,
}

impl Claim {
    pub fn list_unreached_members(self) -> Vec<UnreachedMember> {
        self.survey.map(Survey::list_unreached_members).unwrap_or_default()
    }
}

#[derive(Clone)]
struct RecordRead {
    record: LeaderRecord,
    etag: ETag,
    /// Since when `etag` has been the same, while the store was answering.
    change_time: MonotonicTime,
    /// The read that showed the last election, if an earlier read showed another term.
    election_time: Option<MonotonicTime>,
}

/// The comparison with a leader whose record lists lost workers.
#[derive(Default)]
pub(super) struct LostWorkerProbes {
    /// The term and the lost workers of the last probes, and the time of the next.
    probed_list: (u64, Vec<Worker>),
    next_probe_time: MonotonicTime,
    /// Since when each lost worker has reached this node and not the leader.
    link_failure_times: BTreeMap<Worker, MonotonicTime>,
    /// Since when the record has listed no indexer.
    empty_time: Option<MonotonicTime>,
}

/// Lasts from the end of one leadership to the start of the next.
pub(super) struct Standby<'a> {
    environment: &'a Environment,
    membership: &'a Membership,
    store: &'a Store,
    /// When this coordinator last won an election.
    claim_time: Option<MonotonicTime>,
    last_read: Mutex<Option<RecordRead>>,
    /// Whether a survey has led to a claim since the leader last answered in time. If that claim failed, the leader runs.
    has_tested_leader: Mutex<bool>,
    /// The start times of the first and the last of the consecutive surveys that this node has won.
    won_surveys: Mutex<Option<(MonotonicTime, MonotonicTime)>>,
}

impl<'a> Standby<'a> {
    pub fn new(membership: &'a Membership, store: &'a Store, claim_time: Option<MonotonicTime>) -> Self {
        Self {
            environment: membership.get_environment(),
            membership,
            store,
            claim_time,
            last_read: Mutex::default(),
            has_tested_leader: Mutex::default(),
            won_surveys: Mutex::default(),
        }
    }

    pub async fn wait_for_claim(&self, probes: &mut LostWorkerProbes) -> Claim {
        tokio::select! {
            biased;
            claim = self.watch_heartbeats() => claim,
            claim = self.poll_record(probes) => claim,
        }
    }

    /// After an error of the store, which may have failed the leader's renewals too.
    pub fn forget_record(&self) {
        *self.last_read.lock() = None;
    }

    fn may_claim_again(&self) -> bool {
        self.claim_time.is_none_or(|time| self.environment.get_monotonic_time() - time >= CLAIM_INTERVAL)
    }

    async fn poll_record(&self, probes: &mut LostWorkerProbes) -> Claim {
        loop {
            let start_time = self.environment.get_monotonic_time();
            let result = self.membership.get_lineage().read_record(self.store).await;
            let previous_read = self.last_read.lock().take();
            match result {
                Err(error) => tracing::warn!(%error, "cannot take part in the election"),
                // The running nodes would follow this leader, which would then admit the indexers that list its copy.
                Ok(_) if self.membership.get_lineage().has_copied_store() => {}
                Ok(None) => return Claim { current: None, deposes_leader: false, survey: None },
                Ok(Some((record, etag))) => {
                    let end_time = self.environment.get_monotonic_time();
                    let election_time = previous_read.as_ref().and_then(|read| {
                        if read.record.location.term == record.location.term {
                            read.election_time
                        } else {
                            Some(end_time)
                        }
                    });
                    let change_time = previous_read
                        .filter(|read| read.etag == etag && end_time - start_time <= STALLED_READ_DURATION)
                        .map_or(end_time, |read| read.change_time);
                    let read =
                        RecordRead { record: record.clone(), etag: etag.clone(), change_time, election_time };
                    *self.last_read.lock() = Some(read);
                    if self.is_abandoned(&record, start_time - change_time) {
                        return Claim { current: Some((record, etag)), deposes_leader: false, survey: None };
                    }
                    if change_time == end_time && self.has_higher_connectivity(&record, probes).await {
                        return Claim { current: Some((record, etag)), deposes_leader: true, survey: None };
                    }
                }
            }
            self.environment.sleep(self.environment.apply_jitter(POLL_INTERVAL)).await;
        }
    }

    fn is_abandoned(&self, record: &LeaderRecord, unchanged_duration: Duration) -> bool {
        let own_address = self.membership.get_rpc_client().get_local_address();
        // Another process with this node's address was replaced by it, unless that process has deposed it.
        record.is_resigned
            || record.location.address.as_str() == own_address.as_str() && self.claim_time.is_none()
            || record.leader == self.membership.get_node_id()
            || unchanged_duration >= ELECTION_TIMEOUT * (1 + u32::from(self.membership.has_leader_contact()))
    }

    /// Runs a survey whenever the leader's response to this node's heartbeat is overdue.
    async fn watch_heartbeats(&self) -> Claim {
        loop {
            while !self.membership.is_heartbeat_overdue() {
                *self.has_tested_leader.lock() = false;
                self.environment
                    .run_with_timeout(POLL_INTERVAL, self.membership.wait_for_heartbeat_failure())
                    .await;
            }
            let start_time = self.environment.get_monotonic_time();
            let read = self.last_read.lock().clone();
            // With an outdated state, the two sides of a partition would claim the record from each other.
            if let Some(read) =
                read.filter(|read| self.membership.get_state().leader == Some(read.record.leader))
                && let Some(claim) = self.test_leader(read).await
            {
                *self.has_tested_leader.lock() = true;
                return claim;
            }
            self.environment.sleep_until(start_time + POLL_INTERVAL).await;
        }
    }

    async fn test_leader(&self, read: RecordRead) -> Option<Claim> {
        let RecordRead { record, etag, election_time, .. } = read;
        let new_read = self.membership.get_lineage().read_record(self.store).boxed().shared();
        let survey = tokio::select! {
            biased;
            never = new_read.clone().then(|_| std::future::pending()) => never,
            survey = Survey::collect_votes(self.membership, &record.location.address) => survey,
        };
        let (start_time, is_first_test) = (survey.start_time, !*self.has_tested_leader.lock());
        // All members connect to a new leader at once, which may delay the probes.
        let is_new_leader = election_time.is_some_and(|time| start_time - time < CONFIRMATION_DURATION);
        let is_certain =
            survey.leader_failure == Some(LeaderFailure::Certain) && (survey.is_won || is_first_test);
        if self.confirm_survey(&survey) || is_certain && !is_new_leader {
            return Some(Claim { current: Some((record, etag)), deposes_leader: true, survey: Some(survey) });
        }
        survey.leader_failure.filter(|_| is_first_test)?;
        // A slower read may return a renewal that only the leader's next regular one replaces.
        let current = new_read.now_or_never().and_then(|result| result.ok()?);
        let current =
            current.filter(|(current, _)| current.location == record.location).unwrap_or((record, etag));
        self.environment.sleep_until(start_time + URGENT_RENEWAL_TIMEOUT).await;
        (self.membership.is_heartbeat_overdue()).then_some(Claim {
            current: Some(current),
            deposes_leader: false,
            survey: Some(survey),
        })
    }

    /// Whether this node has won every survey for `CONFIRMATION_DURATION`, as it does while the leader loses packets.
    fn confirm_survey(&self, survey: &Survey) -> bool {
        let (won_surveys, time) = (&mut *self.won_surveys.lock(), survey.start_time);
        let earlier_surveys = won_surveys.filter(|(_, last_time)| time - *last_time < PROBE_INTERVAL);
        let first_time = earlier_surveys.map_or(time, |(first_time, _)| first_time);
        *won_surveys = survey.is_won.then_some((first_time, time));
        survey.is_won && time - first_time >= CONFIRMATION_DURATION && self.may_claim_again()
    }

    /// Whether this node should replace the running leader of `record`, by the workers that the leader has lost.
    async fn has_higher_connectivity(&self, record: &LeaderRecord, probes: &mut LostWorkerProbes) -> bool {
        let now = self.environment.get_monotonic_time();
        let is_empty = record.connectivity.as_ref().is_some_and(|leader| leader.score.indexer_count == 0);
        probes.empty_time = is_empty.then(|| probes.empty_time.unwrap_or(now));
        let Some(LeaderConnectivity { score: leader_score, lost_workers }) = &record.connectivity else {
            return false;
        };
        if self.may_claim_again() && probes.empty_time.is_some_and(|time| now - time >= COMPARISON_INTERVAL) {
            return true;
        }
        let list = (record.location.term, lost_workers.clone());
        if std::mem::replace(&mut probes.probed_list, list) == probes.probed_list
            && now < probes.next_probe_time
        {
            return false;
        }
        let mut workers =
            list_reached_workers(self.membership, lost_workers.clone(), Some(&record.location.address)).await;
        probes.link_failure_times = (workers.iter())
            .map(|worker| (worker.clone(), probes.link_failure_times.get(worker).copied().unwrap_or(now)))
            .collect();
        let compute_score =
            |workers: &[Worker]| Connectivity::count_roles(workers.iter().map(|worker| worker.0));
        // A swap that loses to a renewal is repeated at the next poll.
        probes.next_probe_time = now;
        if compute_score(&workers).indexer_count > leader_score.indexer_count {
            return true;
        }
        if !self.may_claim_again()
            || probes.link_failure_times.values().all(|time| now - *time < CONFIRMATION_DURATION)
        {
            probes.next_probe_time = now + PROBE_INTERVAL;
            return false;
        }
        let listed_workers = (self.membership.get_state().members.values())
            .map(|member| (member.role, member.rpc_address.clone()))
            .filter(|worker| worker.0 != Role::Coordinator && !lost_workers.contains(worker))
            .collect();
        workers.extend(list_reached_workers(self.membership, listed_workers, None).await);
        let is_higher = compute_score(&workers) > *leader_score;
        if !is_higher {
            probes.next_probe_time = now + COMPARISON_INTERVAL;
        }
        is_higher
    }
}
