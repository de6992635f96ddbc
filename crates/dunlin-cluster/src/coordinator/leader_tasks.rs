//! The I/O of a leader: it renews the record, runs the ticks and sends the probes that they ask for.

use std::time::Duration;

use dunlin_core::{ErrorKind, TaskGuard};
use dunlin_store::ETag;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::SharedState;
use super::connectivity::UnreachedMember;
use super::health::{MAX_TIMEOUT, Observations, Outcome, Probe, TICK_INTERVAL};
use super::leader::Leader;
use super::standby::POLL_INTERVAL;
use crate::leader_record::LeaderRecord;
use crate::messages::{AnnounceLeaderRequest, PROBE_TIMEOUT, ProbeRequest};
use crate::{Address, Member};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(750);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_ANNOUNCEMENTS: usize = 512;
/// Each observer's connections to the holder of a claimed address, which may have a record for each process.
const HOLDER_PROBE_COUNT: usize = 8;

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

impl SharedState {
    /// Returns once this leader was replaced.
    pub(super) async fn run_leadership(
        &self,
        record: LeaderRecord,
        etag: ETag,
        unreached_members: Vec<UnreachedMember>,
    ) {
        let (now, snapshot) = (self.environment.get_monotonic_time(), self.membership.create_snapshot());
        *self.leader.lock() =
            Some(Leader::new(&record, self.config.clone(), snapshot, &unreached_members, now));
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
            let Ok(()) = self.with_leader(|leader| leader.prepare_renewal(&mut record)) else { return };
            let start_time = loop {
                let start_time = self.environment.get_monotonic_time();
                match self.write_renewal(&etag, &record).await {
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
        let mut probes = FuturesUnordered::new();
        loop {
            let (now, wall_time) = (self.environment.get_monotonic_time(), self.environment.get_wall_time());
            let Ok(outcome) = self.with_leader(|leader| leader.run_tick(now, wall_time)) else { return };
            if outcome.is_published {
                self.state_published.notify_waiters();
            }
            if outcome.has_new_successors {
                self.successors_changed.notify_waiters();
            }
            if outcome.needs_renewal {
                self.renewal_needed.notify_waiters();
            }
            if !outcome.announcement_targets.is_empty() {
                announcements.push(self.announce_leader(record, outcome.announcement_targets));
            }
            self.update_metrics();
            probes.extend(outcome.probes.into_iter().map(|probe| self.run_probe(record, probe).boxed()));
            probes.extend(
                outcome.address_claimants.into_iter().map(|claimant| self.probe_claimant(claimant).boxed()),
            );
            let run_probes = async {
                while probes.next().await.is_some() {}
                std::future::pending::<()>().await
            };
            self.environment.run_with_timeout(TICK_INTERVAL, run_probes).await;
        }
    }

    fn record_observation(&self, record: impl FnOnce(&mut Observations)) {
        let _ = self.with_leader(|leader| record(&mut leader.observations));
    }

    async fn run_probe(&self, record: &LeaderRecord, probe: Probe) {
        let (environment, client) = (&self.environment, self.membership.get_rpc_client());
        let (announcement, start_time) =
            (AnnounceLeaderRequest(record.clone()), environment.get_monotonic_time());
        match probe {
            Probe::Connect(member) => {
                let call = client.call(&member.rpc_address, &announcement, 2 * PROBE_TIMEOUT);
                if let Some(Err(error)) = environment.run_with_timeout(PROBE_TIMEOUT, call).await
                    && error.kind == ErrorKind::Unavailable
                    // The call may have shared the connection attempt of a ping, which has timed out.
                    && environment.run_with_timeout(PROBE_TIMEOUT, client.probe_address(&member.rpc_address)).await == Some(false)
                {
                    self.record_observation(|table| table.record_refused_connection(member.id));
                }
                client.close_idle_connection(&member.rpc_address);
            }
            Probe::Ping(member) => {
                if client.call(&member.rpc_address, &announcement, MAX_TIMEOUT).await.is_ok() {
                    let now = environment.get_monotonic_time();
                    self.record_observation(|table| table.record_ping_response(member.id, start_time, now));
                }
            }
            Probe::Handshake(member) => {
                let handshake = client.probe_address_redundantly(&member.rpc_address);
                if environment.run_with_timeout(PROBE_TIMEOUT, handshake).await == Some(true) {
                    let now = environment.get_monotonic_time();
                    self.record_observation(|table| table.record_handshake(member.id, now));
                }
            }
            Probe::Indirect { observer, target } => {
                let request = ProbeRequest { addresses: vec![target.rpc_address], detects_loss: false };
                if let Ok(results) = client.call(&observer.rpc_address, &request, 4 * PROBE_TIMEOUT).await {
                    let outcome = if results == [true] { Outcome::Reached } else { Outcome::Failed };
                    self.record_observation(|table| {
                        table.record_link(observer.id, target.id, outcome, start_time)
                    });
                }
            }
        }
    }

    /// Tells the leader if a new connection to the address of `claimant` reaches it, and no connection of an observer
    /// reaches the holder. The handshake compares the node id. Only this host may have a stale record of the address.
    async fn probe_claimant(&self, claimant: Member) {
        let client = self.membership.get_rpc_client();
        if !client.probe_address(&claimant.rpc_address).await {
            return;
        }
        let Ok(probe) = self.with_leader(|leader| leader.plan_holder_probe(&claimant)) else { return };
        if let Some((holder, observers)) = probe {
            let request = ProbeRequest { addresses: vec![holder; HOLDER_PROBE_COUNT], detects_loss: false };
            let calls = observers.iter().map(|observer| client.call(observer, &request, 2 * PROBE_TIMEOUT));
            if join_all(calls).await.into_iter().flatten().any(|results| results.contains(&true)) {
                return;
            }
        }
        let now = self.environment.get_monotonic_time();
        let _ = self.with_leader(|leader| leader.confirm_address(&claimant, now));
    }

    /// A member that misses the announcement finds the leader in the store.
    fn announce_leader(&self, record: &LeaderRecord, targets: Vec<Address>) -> TaskGuard {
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
