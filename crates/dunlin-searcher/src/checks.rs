//! Sends view checks to shard owners in batches, at a rate that does not depend on the number of searchers.
//!
//! An owner says in each response how far apart one node's requests should be. That is 0 until its rate is
//! too high, so pacing and relays cost latency only where they are needed.
//!
//! Invariant: a check is answered by a request that was sent after the check was submitted. Equal checks
//! share an answer only while they wait to be sent, here and at a relay.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Member;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{HashMap, MonotonicTime, NodeId, Result, format_error};
use dunlin_protocol::{ShardView, ShardViewRequest, ViewRequest};
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::SearcherConfig;
use crate::bounded_cache::{BoundedCache, MemorySize, create_cache};
use crate::messages::RelayRequest;
use crate::node::receive_result;
use crate::peers::{AttemptError, Hedging, Peers};

/// A node waits up to this long for its own turn at an owner. Past it, the check goes to the cell's relay.
const MAX_DIRECT_INTERVAL: Duration = Duration::from_millis(13);
const RELAY_INTERVAL: Duration = Duration::from_millis(2);
const SEARCHERS_PER_RELAY: usize = 32;
/// The requests that a lane may send at once after it was idle.
const BURST_COUNT: u32 = 3;

/// An owner answers a batch when its slowest check is ready, so checks are batched by how slow they may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum CheckClass {
    /// The indexes were searched moments ago, so the owner has refreshed them ahead of demand.
    Refreshed,
    /// The owner may have to build a segment first.
    MayRefresh,
    /// The owner may have to commit first.
    MayCommit,
    /// The owner need not wait for its lease.
    Unconfirmed,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Route {
    /// This node's own checks, to the owner.
    Direct,
    /// This node's own checks, to the relay.
    ToRelay,
    /// The cell's checks, from its relay to the owner.
    FromRelay,
}

type LaneKey = (NodeId, CheckClass, Route);
pub(crate) type CheckResult = Result<Arc<ShardView>>;

#[derive(Default)]
struct Lane {
    /// Not empty exactly while a task waits to send them.
    pending: HashMap<ShardViewRequest, Vec<oneshot::Sender<CheckResult>>>,
    /// The time at which the lane would send next if it had no burst allowance.
    paced_time: MonotonicTime,
}

impl Lane {
    fn get_send_time(&self, interval: Duration) -> MonotonicTime {
        self.paced_time - interval * (BURST_COUNT - 1)
    }
}

impl MemorySize for Duration {}

pub(crate) struct CheckBatcher {
    peers: Arc<Peers>,
    /// The interval between two requests of all searchers together to one owner.
    owner_interval: Duration,
    lanes: Mutex<HashMap<LaneKey, Lane>>,
    /// What each owner last asked for, unless that was 0.
    requested_intervals: BoundedCache<NodeId, Duration>,
    pub owner_request_count: Counter,
}

impl CheckBatcher {
    pub(crate) fn new(peers: Arc<Peers>, config: &SearcherConfig) -> Arc<Self> {
        let help = "Batches of view checks, and read lease requests, sent to shard owners";
        Arc::new(Self {
            owner_request_count: peers.environment.register_metric("view_checks", help, Counter::default()),
            owner_interval: Duration::from_secs(1) / config.owner_checks_per_second.max(1),
            lanes: Mutex::default(),
            requested_intervals: create_cache(1 << 20),
            peers,
        })
    }

    pub(crate) async fn check_view(
        self: &Arc<Self>,
        owner: &Arc<Member>,
        class: CheckClass,
        request: ShardViewRequest,
    ) -> CheckResult {
        let topology = self.peers.topology.get_topology();
        let requested_interval = self.requested_intervals.get(&owner.id).unwrap_or_default();
        let direct_interval = requested_interval.min(self.owner_interval * topology.searchers.len() as u32);
        let needs_relay = direct_interval > MAX_DIRECT_INTERVAL && {
            let now = self.peers.environment.get_monotonic_time();
            let lanes = self.lanes.lock();
            lanes
                .get(&(owner.id, class, Route::Direct))
                .is_some_and(|lane| lane.pending.is_empty() && lane.get_send_time(direct_interval) > now)
        };
        let (route, interval) =
            if needs_relay { (Route::ToRelay, RELAY_INTERVAL) } else { (Route::Direct, direct_interval) };
        receive_result(self.submit_check(owner, class, route, interval, request)).await
    }

    pub(crate) async fn relay_checks(
        self: &Arc<Self>,
        request: &RelayRequest,
    ) -> Result<Vec<Result<ShardView>>> {
        let owner = self.peers.membership.get_state().get_member(request.owner).cloned();
        let owner = owner.ok_or_else(|| {
            format_error!(NotOwner, "indexer {} is not a member at the relay", request.owner)
        })?;
        let interval = self.owner_interval
            * self.peers.topology.get_topology().searchers.len().div_ceil(SEARCHERS_PER_RELAY) as u32;
        let checks = request
            .shards
            .iter()
            .map(|shard| self.submit_check(&owner, request.class, Route::FromRelay, interval, shard.clone()));
        Ok(join_all(checks.map(receive_result))
            .await
            .into_iter()
            .map(|view| view.map(Arc::unwrap_or_clone))
            .collect())
    }

    fn submit_check(
        self: &Arc<Self>,
        owner: &Arc<Member>,
        class: CheckClass,
        route: Route,
        interval: Duration,
        request: ShardViewRequest,
    ) -> oneshot::Receiver<CheckResult> {
        let (sender, receiver) = oneshot::channel();
        let environment = &self.peers.environment;
        let key = (owner.id, class, route);
        let mut lanes = self.lanes.lock();
        if lanes.len() == lanes.capacity() && !lanes.contains_key(&key) {
            let now = environment.get_monotonic_time();
            lanes.retain(|_, lane| !lane.pending.is_empty() || lane.paced_time > now);
        }
        let lane = lanes.entry(key).or_default();
        if lane.pending.is_empty() {
            let now = environment.get_monotonic_time();
            let delay = lane.get_send_time(interval) - now;
            lane.paced_time = lane.paced_time.max(now) + interval;
            environment.spawn_task(self.clone().send_batch(owner.clone(), key, delay));
        }
        lane.pending.entry(request).or_default().push(sender);
        receiver
    }

    async fn send_batch(self: Arc<Self>, owner: Arc<Member>, key: LaneKey, delay: Duration) {
        if !delay.is_zero() {
            self.peers.environment.sleep(delay).await;
        }
        let pending = self.lanes.lock().get_mut(&key).map(|lane| std::mem::take(&mut lane.pending));
        let (shards, mut senders): (Vec<_>, Vec<_>) = pending.into_iter().flatten().unzip();
        let (_, class, route) = key;
        let request = async {
            match route {
                Route::ToRelay => self.call_relay(RelayRequest { owner: owner.id, class, shards }).await,
                Route::Direct | Route::FromRelay => {
                    self.owner_request_count.inc();
                    let client = self.peers.membership.get_rpc_client();
                    let response =
                        client.call(&owner.rpc_address, &ViewRequest { shards }, VIEW_TIMEOUT).await?;
                    match response.request_interval {
                        Duration::ZERO => _ = self.requested_intervals.remove(&owner.id),
                        interval => self.requested_intervals.insert(owner.id, interval),
                    }
                    Ok(response.views)
                }
            }
        };
        let cancellation = async {
            for sender in senders.iter_mut().flatten() {
                sender.closed().await;
            }
        };
        let response = tokio::select! {
            biased;
            response = request => response,
            () = cancellation => return,
        };
        let views: Vec<CheckResult> = match response {
            Ok(views) if views.len() == senders.len() => {
                views.into_iter().map(|view| view.map(Arc::new)).collect()
            }
            Ok(views) => {
                let error = format_error!(Internal, "{} views answer {} checks", views.len(), senders.len());
                vec![Err(error); senders.len()]
            }
            Err(error) => vec![Err(error); senders.len()],
        };
        for (view, senders) in views.into_iter().zip(senders) {
            senders.into_iter().for_each(|sender| drop(sender.send(view.clone())));
        }
    }

    async fn call_relay(self: &Arc<Self>, request: RelayRequest) -> Result<Vec<Result<ShardView>>> {
        let topology = self.peers.topology.get_topology();
        let position = topology.searchers.iter().position(|member| self.peers.is_local(member));
        let group =
            topology.searchers.chunks(SEARCHERS_PER_RELAY).nth(position.unwrap_or(0) / SEARCHERS_PER_RELAY);
        let mut ranked: Vec<_> = group.into_iter().flatten().collect();
        ranked.sort_unstable_by_key(|member| crate::units::mix_hashes(request.owner.0, member.id.0));
        let relays = self.peers.order_candidates(ranked, 1, Duration::ZERO);
        let attempt = async |relay: &Arc<Member>| match self.peers.is_local(relay) {
            true => Ok(self.relay_checks(&request).await?),
            false => self.peers.call_peer(relay, &request).await,
        };
        self.peers
            .run_hedged(
                &relays,
                Hedging::IfPeerLags.enable_if(request.class != CheckClass::MayCommit),
                attempt,
            )
            .await
            .map_err(AttemptError::into_error)
    }
}
