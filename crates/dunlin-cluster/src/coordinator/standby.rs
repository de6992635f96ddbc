//! Decides whether a standby claims the record before its timeout: because the workers confirm that the leader has
//! failed, or because the standby reaches more of them than the leader.
//!
//! Invariants: only failed connections count, so a slow store or a queue of requests changes no leader. A claim by
//! reach raises the leader's reach, so lasting faults cannot make two coordinators alternate, unless neither reaches
//! any indexer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, NodeId};
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt};

use super::relays::list_tiebreakers;
use crate::leader_record::{LeaderReach, LeaderRecord, Worker, WorkerCounts};
use crate::messages::{PROBE_TIMEOUT, ProbeAddressRequest};
use crate::{Address, Member, Membership, Role, RpcClient};

const MAX_CONCURRENT_PROBES: usize = 64;
/// Of a request for a probe.
const RESPONSE_TIMEOUT: Duration = PROBE_TIMEOUT.saturating_add(Duration::from_millis(150));
/// A later response is no evidence about the leader, but shows that its sender runs.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
/// Of the probes of an unchanged list of lost workers.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The same after probes of every worker have shown no higher reach than the leader's.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(20);
/// Unless the leader lacks most indexers, a link to it must have failed for this long.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(3);
/// A leader without indexers is replaced after this long. Indexers that neither coordinator knows may reach only one.
const EMPTY_LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// Unless the leader lacks most indexers, a coordinator claims a renewed record at most once in this time.
const CLAIM_INTERVAL: Duration = Duration::from_secs(60);

type ProbeCall<'a> = Shared<BoxFuture<'a, Option<bool>>>;

/// Whether `worker` can connect to `target`. `None` if it does not answer within `timeout`.
async fn send_probe_request(
    client: &RpcClient,
    worker: &Address,
    target: &Address,
    timeout: Duration,
) -> Option<bool> {
    let result = client.call(worker, &ProbeAddressRequest(target.clone()), timeout).await;
    client.close_idle_connection(worker);
    result.ok()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LeaderFailure {
    /// It refuses connections.
    Exited,
    /// It may be cut off only briefly, and no request waits for it.
    Silent,
    /// A minority of the indexers, or half of them and a minority of the searchers, is silent too, so requests wait for
    /// the next leader. A refused connection counts as silence, since a firewall may reset those to a running leader.
    SilentWithIndexers,
}

/// Lasts from the end of one leadership to the start of the next.
pub(super) struct Standby<'a> {
    environment: &'a Environment,
    membership: &'a Membership,
    /// When this coordinator last won an election.
    claim_time: Option<MonotonicTime>,
    /// The term and the lost workers of the last probes, and the time of the next.
    probed_list: (u64, Vec<Worker>),
    next_probe_time: MonotonicTime,
    /// Since when each lost worker has reached this node and not the leader.
    link_failure_times: BTreeMap<Worker, MonotonicTime>,
    /// Since when the record has listed no indexer.
    empty_time: Option<MonotonicTime>,
    /// Whether this node has claimed the record of a silent leader since that last answered it. If that claim failed, the
    /// leader is running, and another wait would delay the comparison of their reach.
    has_awaited_renewal: bool,
    /// Whether workers have probed the leader since it last answered this node.
    has_probed_leader: bool,
    /// The result of [`Self::probe_overdue_leader`] in the current attempt at an election, with the probed leader.
    early_result: Option<(NodeId, Option<LeaderFailure>)>,
    /// The requests of the current attempt at an election, with their start times.
    indexer_probes: Vec<(NodeId, MonotonicTime, ProbeCall<'a>)>,
}

impl<'a> Standby<'a> {
    pub fn new(membership: &'a Membership, claim_time: Option<MonotonicTime>) -> Self {
        Self {
            environment: membership.get_environment(),
            membership,
            claim_time,
            probed_list: Default::default(),
            next_probe_time: MonotonicTime::default(),
            link_failure_times: BTreeMap::new(),
            empty_time: None,
            has_awaited_renewal: false,
            has_probed_leader: false,
            early_result: None,
            indexer_probes: Vec::new(),
        }
    }

    pub fn has_led(&self) -> bool {
        self.claim_time.is_some()
    }

    async fn request_probe(&self, worker: &Address, target: &Address) -> Option<bool> {
        send_probe_request(self.membership.get_rpc_client(), worker, target, RESPONSE_TIMEOUT).await
    }

    /// Those of `workers` that can connect to this node and, if `leader` is given, not to that.
    async fn list_reached_workers(&self, workers: Vec<Worker>, leader: Option<&Address>) -> Vec<Worker> {
        let own_address = self.membership.get_rpc_client().get_local_address();
        let probe_worker = move |worker: Worker| async move {
            let probe_leader = async {
                let Some(leader) = leader else { return Some(false) };
                self.request_probe(&worker.1, leader).await
            };
            let results = futures::join!(self.request_probe(&worker.1, own_address), probe_leader);
            (results == (Some(true), Some(false))).then_some(worker)
        };
        let probes = futures::stream::iter(workers).map(probe_worker).buffer_unordered(MAX_CONCURRENT_PROBES);
        probes.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Runs the first probes of [`Self::find_leader_failure`], so that they need not wait for a read of the record.
    pub async fn probe_overdue_leader(&mut self) {
        let (state, is_overdue) = (self.membership.get_state(), self.membership.is_heartbeat_overdue());
        self.has_probed_leader &= is_overdue;
        self.early_result = match state.leader.and_then(|id| state.get_member(id)) {
            Some(leader)
                if is_overdue && !self.has_probed_leader && leader.id != self.membership.get_node_id() =>
            {
                Some((leader.id, self.probe_leader(&leader.rpc_address).await))
            }
            _ => None,
        };
    }

    /// Returns `Silent` only at `renewal_time`, when the next renewal of `record` is due.
    pub async fn find_leader_failure(
        &mut self,
        record: &LeaderRecord,
        renewal_time: MonotonicTime,
    ) -> Option<LeaderFailure> {
        // The two sides of a partition would otherwise claim the record from each other.
        if self.membership.get_state().leader != Some(record.leader)
            || !self.membership.is_heartbeat_overdue()
        {
            self.has_awaited_renewal = false;
            return None;
        }
        if self.has_awaited_renewal && self.environment.get_monotonic_time() < renewal_time {
            return None;
        }
        let failure = match self.early_result.take() {
            Some((leader, failure)) if leader == record.leader => failure?,
            _ => self.probe_leader(&record.location.address).await?,
        };
        self.has_awaited_renewal |= failure != LeaderFailure::Exited;
        if failure == LeaderFailure::Silent {
            self.environment.sleep_until(renewal_time).await;
        }
        self.membership.is_heartbeat_overdue().then_some(failure)
    }

    /// Returns a failure if at least half of the indexers that are asked cannot connect to `leader`, and no worker can.
    async fn probe_leader(&mut self, leader: &Address) -> Option<LeaderFailure> {
        self.has_probed_leader = true;
        let state = self.membership.get_state();
        let (environment, client) = (self.environment, self.membership.get_rpc_client());
        let start_probe = |indexer: &Arc<Member>| {
            let (address, leader) = (indexer.rpc_address.clone(), leader.clone());
            let call =
                async move { send_probe_request(client, &address, &leader, LATE_RESPONSE_TIMEOUT).await };
            (indexer.id, environment.get_monotonic_time(), call.boxed().shared())
        };
        self.indexer_probes =
            state.list_members(Role::Indexer).take(MAX_CONCURRENT_PROBES).map(start_probe).collect();
        let indexer_calls = (self.indexer_probes.iter()).map(|(.., call)| {
            environment.run_with_timeout(RESPONSE_TIMEOUT, call.clone()).map(Option::flatten)
        });
        let searchers = list_tiebreakers(&state);
        let (indexer_results, searcher_results, own_result) = futures::join!(
            join_all(indexer_calls),
            join_all(searchers.map(|witness| self.request_probe(&witness.rpc_address, leader))),
            environment.run_with_timeout(PROBE_TIMEOUT / 3, client.probe_address(leader))
        );
        let failure_count = indexer_results.iter().filter(|result| **result == Some(false)).count();
        let silent_count = indexer_results.len() - failure_count;
        // Compares this side of a partition with the leader's, as `WorkerCounts` does.
        let reach_order = (failure_count.cmp(&silent_count))
            .then((2 * searcher_results.iter().flatten().count()).cmp(&searcher_results.len()));
        if 2 * failure_count < indexer_results.len().max(1)
            || indexer_results.contains(&Some(true))
            || searcher_results.contains(&Some(true))
        {
            None
        } else if silent_count > 0 && reach_order.is_gt() {
            Some(LeaderFailure::SilentWithIndexers)
        } else if own_result == Some(false) && reach_order.is_ge() {
            Some(LeaderFailure::Exited)
        } else {
            Some(LeaderFailure::Silent)
        }
    }

    /// The indexers that have still not answered [`Self::find_leader_failure`], each with the time of the request.
    pub fn take_silent_indexers(&mut self) -> Vec<(NodeId, MonotonicTime)> {
        (self.indexer_probes.drain(..))
            .filter_map(|(id, time, call)| call.now_or_never().flatten().is_none().then_some((id, time)))
            .collect()
    }

    /// Whether this node should replace the running leader of `record`.
    pub async fn has_higher_reach(&mut self, record: &LeaderRecord) -> bool {
        let now = self.environment.get_monotonic_time();
        let is_empty = record.reach.as_ref().is_some_and(|reach| reach.counts.indexer_count == 0);
        self.empty_time = is_empty.then(|| self.empty_time.unwrap_or(now));
        let Some(LeaderReach { counts: leader_counts, lost_workers }) = &record.reach else { return false };
        let may_claim = self.claim_time.is_none_or(|time| now - time >= CLAIM_INTERVAL);
        if may_claim && self.empty_time.is_some_and(|time| now - time >= EMPTY_LEADER_TIMEOUT) {
            return true;
        }
        let list = (record.location.term, lost_workers.clone());
        if std::mem::replace(&mut self.probed_list, list) == self.probed_list && now < self.next_probe_time {
            return false;
        }
        let mut workers =
            self.list_reached_workers(lost_workers.clone(), Some(&record.location.address)).await;
        self.link_failure_times = (workers.iter())
            .map(|worker| (worker.clone(), self.link_failure_times.get(worker).copied().unwrap_or(now)))
            .collect();
        let count_workers =
            |workers: &[Worker]| WorkerCounts::count_roles(workers.iter().map(|worker| worker.0));
        // A swap that loses to a renewal is repeated at the next poll.
        self.next_probe_time = now;
        if count_workers(&workers).indexer_count > leader_counts.indexer_count {
            return true;
        }
        if !may_claim || self.link_failure_times.values().all(|time| now - *time < CONFIRMATION_DURATION) {
            self.next_probe_time = now + PROBE_INTERVAL;
            return false;
        }
        let listed_workers = (self.membership.get_state().members.values())
            .map(|member| (member.role, member.rpc_address.clone()))
            .filter(|worker| worker.0 != Role::Coordinator && !lost_workers.contains(worker))
            .collect();
        workers.extend(self.list_reached_workers(listed_workers, None).await);
        let has_higher_reach = count_workers(&workers) > *leader_counts;
        if !has_higher_reach {
            self.next_probe_time = now + COMPARISON_INTERVAL;
        }
        has_higher_reach
    }
}
