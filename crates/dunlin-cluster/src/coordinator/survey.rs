//! A standby's measurement of its own connectivity and the leader's.
//!
//! Invariant: only new connections count, so a slow store or a queue of requests changes no score.

use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt};

use super::connectivity::{UnreachedMember, compare_voters, list_direct_members, select_voters};
use super::health::MAX_TIMEOUT;
use crate::leader_record::{Connectivity, Worker};
use crate::messages::{LOSSLESS_PROBE_TIMEOUT, PROBE_TIMEOUT, ProbeRequest};
use crate::{Address, Membership, Role, RpcClient};

const MAX_CONCURRENT_PROBES: usize = 64;

async fn send_probe_request(
    client: &RpcClient,
    worker: &Address,
    request: &ProbeRequest,
    timeout: Duration,
) -> Option<Vec<bool>> {
    let result = client.call(worker, request, timeout).await;
    client.close_idle_connection(worker);
    result.ok()
}

/// Those of `workers` that can connect to this node and, if `leader` is given, not to that.
pub(super) async fn list_reached_workers(
    membership: &Membership,
    workers: Vec<Worker>,
    leader: Option<&Address>,
) -> Vec<Worker> {
    let client = membership.get_rpc_client();
    let addresses = std::iter::once(client.get_local_address()).chain(leader).cloned().collect();
    let request = &ProbeRequest { addresses, detects_loss: false };
    let probe_worker = move |worker: Worker| async move {
        let results = send_probe_request(client, &worker.1, request, PROBE_TIMEOUT * 3 / 2).await;
        matches!(results.as_deref(), Some([true] | [true, false])).then_some(worker)
    };
    let probes = futures::stream::iter(workers).map(probe_worker).buffer_unordered(MAX_CONCURRENT_PROBES);
    probes.collect::<Vec<_>>().await.into_iter().flatten().collect()
}

/// The coordinator to which a voter is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Vote {
    Leader,
    OnlyStandby,
    /// It did not answer, or reaches neither. It counts for the leader, on whose side of a partition it may be.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaderFailure {
    /// The standby has the higher score, and requests wait for the replacement of an indexer, or the leader has exited.
    Certain,
    /// Nobody reaches the leader, but it may run and have the higher score, or be partitioned only briefly.
    Silent,
}

/// The standby's score, and the leader's.
fn compute_scores(votes: &[(Role, Vote)]) -> (Connectivity, Connectivity) {
    compare_voters(votes.iter().map(|&(role, vote)| (role, vote == Vote::OnlyStandby)))
}

fn decide_leader_failure(votes: &[(Role, Vote)], has_refused_connection: bool) -> Option<LeaderFailure> {
    let (standby_score, leader_score) = compute_scores(votes);
    let is_silent = votes.iter().all(|(_, vote)| *vote != Vote::Leader);
    let has_exited = is_silent && has_refused_connection;
    let Connectivity { indexer_count, .. } = standby_score;
    if indexer_count == 0 || indexer_count < leader_score.indexer_count {
        None
    } else if standby_score > leader_score && votes.contains(&(Role::Indexer, Vote::Unknown))
        || standby_score >= leader_score && has_exited
    {
        Some(LeaderFailure::Certain)
    } else {
        is_silent.then_some(LeaderFailure::Silent)
    }
}

struct Request {
    member_id: NodeId,
    /// It outlasts the survey, since a late response shows that its sender runs.
    call: Shared<BoxFuture<'static, Option<Vec<bool>>>>,
}

pub(super) struct Survey {
    pub start_time: MonotonicTime,
    pub leader_failure: Option<LeaderFailure>,
    /// Whether the standby has the higher score.
    pub is_won: bool,
    /// To the members that did not reach the standby in time.
    failed_requests: Vec<Request>,
}

impl Survey {
    /// Asks every voter to probe this node and `leader`. The other direct members only answer.
    pub async fn collect_votes(membership: &Membership, leader: &Address) -> Self {
        let (environment, client, state) =
            (membership.get_environment(), membership.get_rpc_client(), membership.get_state());
        let (start_time, voters) = (environment.get_monotonic_time(), select_voters(&state));
        let mut polls = Vec::new();
        for member in list_direct_members(&state) {
            let is_voter = voters.iter().any(|voter| voter.id == member.id);
            let addresses =
                if is_voter { vec![client.get_local_address().clone(), leader.clone()] } else { Vec::new() };
            let (client, address) = (client.clone(), member.rpc_address.clone());
            let request = ProbeRequest { addresses, detects_loss: true };
            let call = async move { send_probe_request(&client, &address, &request, MAX_TIMEOUT).await }
                .boxed()
                .shared();
            polls.push(async move {
                let results = environment.run_with_timeout(PROBE_TIMEOUT, call.clone()).await.flatten();
                let vote = match results.as_deref() {
                    Some([_, true]) => Vote::Leader,
                    Some([true, false]) => Vote::OnlyStandby,
                    _ => Vote::Unknown,
                };
                let has_failed = matches!(results.as_deref(), None | Some([false, _]));
                (
                    is_voter.then_some((member.role, vote)),
                    has_failed.then_some(Request { member_id: member.id, call }),
                )
            });
        }
        let own_probe = environment.run_with_timeout(LOSSLESS_PROBE_TIMEOUT, client.probe_address(leader));
        let (results, own_result) = futures::join!(join_all(polls), own_probe);
        let votes: Vec<_> = results.iter().filter_map(|(vote, _)| *vote).collect();
        let (standby_score, leader_score) = compute_scores(&votes);
        Self {
            start_time,
            leader_failure: decide_leader_failure(&votes, own_result == Some(false)),
            is_won: standby_score > leader_score,
            failed_requests: results.into_iter().filter_map(|(_, request)| request).collect(),
        }
    }

    pub fn list_unreached_members(self) -> Vec<UnreachedMember> {
        let convert_request = |Request { member_id, call }| UnreachedMember {
            id: member_id,
            request_time: self.start_time,
            is_silent: call.now_or_never().flatten().is_none(),
        };
        self.failed_requests.into_iter().map(convert_request).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::LeaderFailure::*;
    use super::Vote::*;
    use super::*;

    #[test]
    fn leader_fails_only_if_the_standby_has_the_higher_score_or_nobody_reaches_it() {
        for (indexer_votes, searcher_votes, has_refused_connection, expected) in [
            (&[Leader, Leader, OnlyStandby][..], &[OnlyStandby][..], false, None),
            (&[OnlyStandby, Unknown, Unknown], &[OnlyStandby], true, None),
            (&[OnlyStandby, OnlyStandby, Leader], &[OnlyStandby], false, None),
            (&[OnlyStandby; 3], &[OnlyStandby], false, Some(Silent)),
            (&[OnlyStandby; 3], &[OnlyStandby], true, Some(Certain)),
            (&[OnlyStandby, OnlyStandby, Unknown], &[Unknown], false, Some(Certain)),
            (&[OnlyStandby, OnlyStandby, OnlyStandby, Leader, Unknown], &[Leader], false, Some(Certain)),
            (&[OnlyStandby, Unknown], &[OnlyStandby], false, Some(Certain)),
            (&[OnlyStandby, Unknown], &[Unknown], true, Some(Silent)),
            (&[], &[OnlyStandby], true, None),
        ] {
            let votes: Vec<_> = (indexer_votes.iter().map(|vote| (Role::Indexer, *vote)))
                .chain(searcher_votes.iter().map(|vote| (Role::Searcher, *vote)))
                .collect();
            assert_eq!(decide_leader_failure(&votes, has_refused_connection), expected, "{votes:?}");
        }
    }
}
