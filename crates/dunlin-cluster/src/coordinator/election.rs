//! Election by compare-and-swap on the leader record, and the leader's loops.
//!
//! The leader rewrites the record continually. A standby claims it once it has stayed unchanged while the
//! store was answering, or sooner if [`Standby`] says so.
//!
//! Invariant: a term has one leader, since it is claimed by a successful swap.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, Result};
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{ETag, SwapOutcome};
use futures::future::{join_all, select_all, select_ok};
use futures::{FutureExt, StreamExt};

use super::SharedState;
use super::leader::{Leader, TICK_INTERVAL};
use super::standby::{LeaderFailure, Standby};
use crate::Address;
use crate::leader_record::{LeaderLocation, LeaderRecord};
use crate::messages::{AnnounceLeaderRequest, PROBE_TIMEOUT, ProbeAddressRequest};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(750);
const POLL_INTERVAL: Duration = Duration::from_millis(400);
/// A record that is unchanged for this long is claimed, if its leader answers no heartbeat either.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(2_500);
/// The same for a leader that answers heartbeats, and so has lost only the store.
const REACHABLE_ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A slower read means that the store stalled, which may have held up the leader's renewal too.
const STALLED_READ_DURATION: Duration = Duration::from_secs(2);
/// A claim of a running leader's record may lose to a renewal.
const MAX_CLAIM_ATTEMPT_COUNT: usize = 2;
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_ANNOUNCEMENTS: usize = 512;

/// Ends the leadership, even if its task is aborted.
struct LeadershipGuard<'a>(&'a SharedState);

impl Drop for LeadershipGuard<'_> {
    fn drop(&mut self) {
        *self.0.leader.lock() = None;
        self.0.update_metrics();
        self.0.state_published.notify_waiters();
        self.0.record_renewed.notify_waiters();
    }
}

/// Returns the first success of two concurrent requests, so that one stall does not delay a failover.
async fn send_twice<T, F: Future<Output = Result<T>>>(send_request: impl Fn() -> F) -> Result<T> {
    Ok(select_ok([send_request(), send_request()].map(Box::pin)).await?.0)
}

impl SharedState {
    pub(super) async fn run_elections(self: Arc<Self>) {
        self.membership.wait_for_start().await;
        let mut claim_time = None;
        loop {
            let mut standby = Standby::new(&self.membership, claim_time);
            let (record, etag) = self.win_election(&mut standby).await;
            claim_time = Some(self.environment.get_monotonic_time());
            let term = record.location.term;
            tracing::info!(term, "this coordinator leads");
            self.run_leadership(record, etag, standby.take_silent_indexers()).await;
            tracing::info!(term, "this coordinator no longer leads");
        }
    }

    fn get_address(&self) -> &Address {
        self.membership.get_rpc_client().get_local_address()
    }

    async fn win_election(&self, standby: &mut Standby<'_>) -> (LeaderRecord, ETag) {
        let mut observation = None;
        loop {
            match self.try_election(standby, &mut observation).await {
                Ok(Some(claim)) => return claim,
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot take part in the election");
                    observation = None;
                }
            }
            standby.take_silent_indexers();
            let interval = self.environment.apply_jitter(POLL_INTERVAL);
            self.environment.run_with_timeout(interval, self.membership.wait_for_heartbeat_failure()).await;
        }
    }

    /// `observation` holds the last ETag that was read, and since when it has been the same.
    async fn try_election(
        &self,
        standby: &mut Standby<'_>,
        observation: &mut Option<(ETag, MonotonicTime)>,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let start_time = self.environment.get_monotonic_time();
        let read = self.membership.get_lineage().read_record(&self.store);
        let timed_read = read.map(|result| (result, self.environment.get_monotonic_time()));
        let ((result, end_time), ()) = futures::join!(timed_read, standby.probe_overdue_leader());
        let current = result?;
        // The running nodes would follow this leader, which would then admit the indexers that list its copy.
        if self.membership.get_lineage().has_copied_store() {
            return Ok(None);
        }
        if let Some((record, etag)) = &current {
            observation
                .take_if(|(last_etag, _)| last_etag != etag || end_time - start_time > STALLED_READ_DURATION);
            let change_time = observation.get_or_insert((etag.clone(), end_time)).1;
            let unchanged_duration = start_time - change_time;
            let timeout = if self.membership.has_leader_contact() {
                REACHABLE_ELECTION_TIMEOUT
            } else {
                ELECTION_TIMEOUT
            };
            // Another process with this node's address was replaced by it, unless that process has deposed it.
            let is_abandoned = record.is_resigned
                || record.location.address.as_str() == self.get_address().as_str() && !standby.has_led()
                || record.leader == self.membership.get_node_id()
                || unchanged_duration >= timeout;
            if !is_abandoned {
                match standby.find_leader_failure(record, change_time + RENEWAL_INTERVAL).await {
                    // The swap fails if the leader has renewed the record during the probes.
                    Some(LeaderFailure::Exited | LeaderFailure::Silent) => {}
                    Some(LeaderFailure::SilentWithIndexers) => {
                        // At most one succeeds, since both replace a record of the same term.
                        let claims =
                            [self.claim_record(current.clone()).boxed(), self.depose_leader(record).boxed()];
                        let (result, _, mut other_claims) = select_all(claims).await;
                        return if matches!(result, Ok(Some(_))) {
                            result
                        } else {
                            other_claims.remove(0).await
                        };
                    }
                    None if unchanged_duration.is_zero() && standby.has_higher_reach(record).await => {
                        tracing::warn!(reach = ?record.reach, "the leader reaches too few workers, so this coordinator claims its record");
                        return self.depose_leader(record).await;
                    }
                    None => return Ok(None),
                }
            }
        }
        self.claim_record(current).await
    }

    /// Claims the term after that of `record`, even if its leader has renewed it since.
    async fn depose_leader(&self, record: &LeaderRecord) -> Result<Option<(LeaderRecord, ETag)>> {
        for _ in 0..MAX_CLAIM_ATTEMPT_COUNT {
            let current = send_twice(|| self.membership.get_lineage().read_record(&self.store)).await?;
            if current.as_ref().is_none_or(|(current, _)| current.location.term != record.location.term) {
                break;
            }
            if let Some(claim) = self.claim_record(current).await? {
                return Ok(Some(claim));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the record is no longer `current`.
    async fn claim_record(
        &self,
        current: Option<(LeaderRecord, ETag)>,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let mut claim = LeaderRecord {
            location: LeaderLocation { term: 1, address: self.get_address().clone() },
            leader: self.membership.get_node_id(),
            counter: 0,
            shard_count: super::placement::compute_shard_count(1, &self.config),
            is_resigned: false,
            earlier_terms: Vec::new(),
            reach: None,
        };
        if let Some((record, _)) = &current {
            (claim.location.term, claim.earlier_terms) = (record.location.term + 1, record.list_terms());
            (claim.counter, claim.shard_count) = (record.counter + 1, record.shard_count);
        }
        // A node that has followed no leader cannot tell whether the record was lost or restored.
        if self.membership.get_lineage().get_known_version().is_none()
            && let Some(last_shard) = self.store.list_claimed_shards().await?.last()
        {
            claim.shard_count = claim.shard_count.max(last_shard.0.saturating_add(1));
        }
        // Each copy recognises the other's success.
        let expected = current.map(|(_, etag)| etag);
        let etag = send_twice(|| self.swap_record(expected.clone(), &claim)).await?;
        Ok(etag.map(|etag| (claim, etag)))
    }

    /// Returns `None` if another writer changed the record.
    async fn swap_record(&self, expected: Option<ETag>, record: &LeaderRecord) -> Result<Option<ETag>> {
        Ok(match self.store.compare_and_swap(COORDINATOR_KEY, expected, record.encode()?).await? {
            SwapOutcome::Swapped(etag) => {
                self.membership.get_lineage().advance_version(record.get_version());
                Some(etag)
            }
            SwapOutcome::Conflict(_) => None,
        })
    }

    /// Best effort: after an error, a standby waits for its timeout.
    pub(super) async fn write_resignation(&self) {
        while let Ok(Some((record, etag))) = self.membership.get_lineage().read_record(&self.store).await
            && record.leader == self.membership.get_node_id()
            && !record.is_resigned
        {
            let resignation = LeaderRecord { counter: record.counter + 1, is_resigned: true, ..record };
            // A conflict may be with this node's own abandoned renewal.
            if !matches!(self.swap_record(Some(etag), &resignation).await, Ok(None)) {
                return;
            }
        }
    }

    /// Returns once this leader was replaced.
    async fn run_leadership(
        &self,
        record: LeaderRecord,
        etag: ETag,
        silent_indexers: Vec<(NodeId, MonotonicTime)>,
    ) {
        let now = self.environment.get_monotonic_time();
        let mut leader = Leader::new(&record, self.config.clone(), self.membership.create_snapshot(), now);
        silent_indexers.into_iter().for_each(|(id, time)| leader.record_earlier_silence(id, time));
        *self.leader.lock() = Some(leader);
        let _guard = LeadershipGuard(self);
        self.membership.follow_leader(&record);
        tokio::select! {
            biased;
            () = self.renew_record(record.clone(), etag) => {}
            () = self.run_ticks(&record) => {}
        }
    }

    /// Returns once another coordinator has claimed the record.
    async fn renew_record(&self, mut record: LeaderRecord, mut etag: ETag) {
        loop {
            self.environment.run_with_timeout(RENEWAL_INTERVAL, self.renewal_needed.notified()).await;
            while self.with_leader(|leader| leader.should_defer_renewal()) == Ok(true) {
                self.environment.sleep(TICK_INTERVAL).await;
            }
            let content = self.with_leader(|leader| (leader.get_desired_shard_count(), leader.get_reach()));
            let Ok((shard_count, reach)) = content else { return };
            (record.counter, record.shard_count, record.reach) = (record.counter + 1, shard_count, reach);
            let start_time = loop {
                let start_time = self.environment.get_monotonic_time();
                match self.swap_record(Some(etag.clone()), &record).await {
                    Ok(Some(new_etag)) => {
                        etag = new_etag;
                        break start_time;
                    }
                    Ok(None) => return,
                    Err(error) => tracing::warn!(%error, "cannot renew the leader record"),
                }
                self.environment.sleep(POLL_INTERVAL).await;
            };
            let _ = self.with_leader(|leader| leader.record_renewal(start_time, &record));
            self.record_renewed.notify_waiters();
        }
    }

    async fn run_ticks(&self, record: &LeaderRecord) {
        let mut announcements = Vec::new();
        let mut probes = futures::stream::FuturesUnordered::new();
        loop {
            let (now, wall_time) = (self.environment.get_monotonic_time(), self.environment.get_wall_time());
            let Ok(outcome) = self.with_leader(|leader| leader.run_tick(now, wall_time)) else { return };
            if outcome.is_published {
                self.state_published.notify_waiters();
            }
            if outcome.has_new_successors {
                self.successors_changed.notify_waiters();
            }
            if outcome.needs_shards || outcome.needs_handover || outcome.needs_renewal {
                self.renewal_needed.notify_waiters();
            }
            if !outcome.announcement_targets.is_empty() {
                announcements.push(self.announce_leader(record, outcome.announcement_targets));
            }
            self.update_metrics();
            probes.extend(
                outcome.probe_targets.into_iter().map(|member| self.probe_indexer(record, member).boxed()),
            );
            for indexer in outcome.ping_targets {
                probes.push(self.ping_indexer(record, indexer).boxed());
            }
            for standby in outcome.handover_candidates {
                probes.push(self.probe_from_standby(standby, outcome.silent_indexers.clone()).boxed());
            }
            for (indexer, searcher) in outcome.searcher_probes {
                probes.push(self.probe_searcher(indexer, searcher).boxed());
            }
            for claimant in outcome.address_claimants {
                probes.push(self.probe_claimant(claimant).boxed());
            }
            let run_probes = async {
                while probes.next().await.is_some() {}
                std::future::pending::<()>().await
            };
            self.environment.run_with_timeout(TICK_INTERVAL, run_probes).await;
        }
    }

    /// Tells the leader if a connection to `indexer` fails without a timeout.
    async fn probe_indexer(&self, record: &LeaderRecord, indexer: std::sync::Arc<crate::Member>) {
        let (client, request) = (self.membership.get_rpc_client(), AnnounceLeaderRequest(record.clone()));
        let call = client.call(&indexer.rpc_address, &request, 2 * PROBE_TIMEOUT);
        if let Some(Err(error)) = self.environment.run_with_timeout(PROBE_TIMEOUT, call).await
            && error.kind == dunlin_core::ErrorKind::Unavailable
            // The call may have shared the connection attempt of a ping, which has timed out.
            && self.environment.run_with_timeout(PROBE_TIMEOUT, client.probe_address(&indexer.rpc_address)).await == Some(false)
        {
            let _ = self.with_leader(|leader| leader.handle_refused_connection(indexer.id));
        }
        client.close_idle_connection(&indexer.rpc_address);
    }

    async fn ping_indexer(&self, record: &LeaderRecord, indexer: Arc<crate::Member>) {
        let (client, request) = (self.membership.get_rpc_client(), AnnounceLeaderRequest(record.clone()));
        let send_time = self.environment.get_monotonic_time();
        if client.call(&indexer.rpc_address, &request, super::silence::MAX_TIMEOUT).await.is_ok() {
            let now = self.environment.get_monotonic_time();
            let _ = self.with_leader(|leader| leader.handle_ping_response(indexer.id, send_time, now));
        }
    }

    /// Tells the leader if a new connection to the address of `claimant` reaches it. The handshake compares the node id.
    async fn probe_claimant(&self, claimant: crate::Member) {
        if self.membership.get_rpc_client().probe_address(&claimant.rpc_address).await {
            let now = self.environment.get_monotonic_time();
            let _ = self.with_leader(|leader| leader.confirm_address(&claimant, now));
        }
    }

    /// Tells the leader if `indexer` can connect to `searcher`.
    async fn probe_searcher(&self, indexer: Address, searcher: crate::Member) {
        let (client, request) = (self.membership.get_rpc_client(), ProbeAddressRequest(searcher.rpc_address));
        if let Ok(true) = client.call(&indexer, &request, 4 * PROBE_TIMEOUT).await {
            let _ = self.with_leader(|leader| leader.retain_searcher(searcher.id));
        }
    }

    /// Tells the leader if `standby` has exited, or can connect to none of `indexers`.
    async fn probe_from_standby(&self, standby: Address, indexers: Vec<Address>) {
        let client = self.membership.get_rpc_client();
        let requests: Vec<_> = indexers.into_iter().map(ProbeAddressRequest).collect();
        let calls =
            join_all(requests.iter().map(|request| client.call(&standby, request, 4 * PROBE_TIMEOUT)));
        let is_negative = |result: &Result<bool>| match result {
            Ok(is_reachable) => !is_reachable,
            Err(error) => error.kind == dunlin_core::ErrorKind::Unavailable,
        };
        let results = self.environment.run_with_timeout(3 * PROBE_TIMEOUT, calls).await;
        let Some(results) = results.filter(|results| results.iter().all(is_negative)) else { return };
        // A firewall may reset the connections to a running standby. The renewal then detects its claim before an
        // indexer times out.
        if results.iter().any(Result::is_err) {
            self.environment.sleep(PROBE_TIMEOUT).await;
            self.renewal_needed.notify_waiters();
        }
        let _ = self.with_leader(|leader| leader.reach_monitor.remove_candidate(&standby));
    }

    /// A member that misses the announcement finds the leader in the store.
    fn announce_leader(&self, record: &LeaderRecord, targets: Vec<Address>) -> dunlin_core::TaskGuard {
        let (client, record) = (self.membership.get_rpc_client().clone(), record.clone());
        let announce = move |address: Address| {
            let (client, request) = (client.clone(), AnnounceLeaderRequest(record.clone()));
            async move {
                let _ = client.call(&address, &request, ANNOUNCEMENT_TIMEOUT).await;
                // Otherwise the leader would hold two file descriptors per member.
                client.close_idle_connection(&address);
            }
        };
        let task = futures::stream::iter(targets).for_each_concurrent(MAX_CONCURRENT_ANNOUNCEMENTS, announce);
        self.environment.spawn_guarded_task(task)
    }

    fn update_metrics(&self) {
        let leader = self.leader.lock();
        let (searcher_count, indexer_count) =
            leader.as_ref().map(Leader::get_desired_counts).unwrap_or_default();
        self.metrics.is_leader.set(i64::from(leader.as_ref().is_some_and(Leader::is_record_fresh)));
        self.metrics.member_count.set(leader.as_ref().map_or(0, Leader::get_member_count) as i64);
        self.metrics.desired_searcher_count.set(i64::from(searcher_count));
        self.metrics.desired_indexer_count.set(i64::from(indexer_count));
    }
}
