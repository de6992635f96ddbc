//! Calls to other searchers: their liveness and load, hedging and retries.
//!
//! A peer is judged by whether it answers anything and by how long requests wait to be served, not by how
//! long one takes: a search may rightly wait seconds for the store or a failover. Every request is read-only
//! or idempotent, so a wrong judgement costs one duplicate.

mod hedge_policy;

use std::iter::successors;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cluster::{Member, Membership};
use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::{Environment, Error, ErrorKind, HashMap, MonotonicTime, NodeId, Result, format_error};
use dunlin_protocol::{Rpc, declare_rpc};
use futures::StreamExt;
use futures::channel::oneshot;
use futures::future::{FutureExt, Shared, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};

use self::hedge_policy::HedgePolicy;
use crate::SearcherConfig;
use crate::topology::{Topology, TopologyTracker};
use crate::units::SegmentPlacement;

/// The delay of a peer that is avoided decays, so that it is tried again.
const DELAY_HALF_LIFE: Duration = Duration::from_millis(500);
/// The weight of one response in a peer's delay.
const DELAY_SAMPLE_WEIGHT: f64 = 0.25;
/// Work leaves its first replica, and the results cached there, only to save this much waiting.
const WARM_CHOICE_MARGIN: Duration = Duration::from_millis(2);
/// A response from a peer with a longer delay counts as congestion for `CONGESTION_PERIOD`.
const MIN_CONGESTED_DELAY: Duration = Duration::from_millis(50);
const CONGESTION_PERIOD: Duration = Duration::from_millis(200);
const TYPICAL_REQUEST_COST: Duration = Duration::from_millis(2);
const SUSPECT_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A probe that is answered within this time shows a slow peer or network, not a failure.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1_000);
const SLOW_PROBE_HALF_LIFE: Duration = Duration::from_secs(5);
/// With no other node left to ask, a request to an unresponsive one is given this much longer.
const ABANDON_DELAY: Duration = Duration::from_secs(2);
/// Probes come later while requests are slow in general, so that an overload causes few: after this many times
/// their mean duration. The delay doubles with each probe that is answered.
const PROBE_DELAY_FACTOR: u32 = 2;
const MAX_PROBE_DELAY: Duration = Duration::from_millis(400);
const DURATION_SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// One in this many requests may cause a probe. An overload would otherwise add one to almost every request. A request
/// that has waited for `PROBE_TIMEOUT` is exempt.
const REQUESTS_PER_PROBE: u32 = 16;
const MAX_PROBE_DEBT: u32 = 32 * REQUESTS_PER_PROBE;
/// A later refusal is final: the request has cost work or waited in a queue, which another node would repeat.
const MAX_RETRIED_REFUSAL_DELAY: Duration = Duration::from_millis(100);
/// A refused request is not offered to a node that has refused one within this time.
const REFUSAL_PERIOD: Duration = Duration::from_millis(200);
/// The number of nodes that one request is offered to.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 4;

/// The method of requests to a root.
pub(crate) const ROOT_METHOD: u16 = 302;
/// The method of requests for chunks.
pub(crate) const FILL_METHOD: u16 = 305;

/// How far the store falls behind the reads of a node, or of its parent in the fill tree.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreSaturation {
    #[default]
    None,
    /// See `Store::are_reads_saturated`.
    Queued,
    /// See `Store::are_reads_paced`.
    Paced,
}

/// Every response of a searcher carries its load.
#[derive(Serialize, Deserialize)]
pub struct Reply<T> {
    pub queue_delay_micros: u32,
    /// From the arrival of the request to this reply. The rest of a round trip is the network and the event loops.
    pub service_micros: u32,
    pub store_saturation: StoreSaturation,
    pub body: Result<T>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PingRequest;

declare_rpc!(301, PingRequest => Reply<()>);

/// When a request is also sent to the next node, although the first has not stopped answering.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hedging {
    Never,
    /// The request is late. The next node has the bytes in its cache.
    IfLate,
    /// As `Never`, and a refusal is final too. The next node would load the bytes, and evict those of its own units.
    NotEvenIfRefused,
}

impl Hedging {
    pub(crate) fn enable_if(self, is_short: bool) -> Self {
        if is_short { self } else { Self::Never }
    }
}

#[derive(Default)]
struct Peer {
    last_response_time: MonotonicTime,
    /// How long requests have lately waited for the network, the event loop and a core, and when that was known.
    delay: (Duration, MonotonicTime),
    is_suspect: bool,
    /// See `REFUSAL_PERIOD`.
    refusal_end_time: MonotonicTime,
    /// As of `last_response_time`.
    store_saturation: StoreSaturation,
    /// Set while a task probes the peer. Yields whether the first probe was answered.
    probe: Option<Shared<oneshot::Receiver<bool>>>,
}

impl Peer {
    fn get_delay(&self, now: MonotonicTime) -> Duration {
        decay_duration(self.delay, DELAY_HALF_LIFE, now)
    }

    fn record_delay(&mut self, delay: Duration, now: MonotonicTime) {
        self.delay = (
            self.get_delay(now).mul_f64(1.0 - DELAY_SAMPLE_WEIGHT) + delay.mul_f64(DELAY_SAMPLE_WEIGHT),
            now,
        );
    }
}

/// The mean wait in a queue at the utilization that the coordinator publishes for `member`. In a large tier, a node calls
/// each peer too rarely to measure its delay.
fn estimate_queue_delay(member: &Member) -> Duration {
    let load_percent = u32::from(member.load_percent.min(100));
    // The 5 extra points bound the estimate for a saturated peer.
    TYPICAL_REQUEST_COST * load_percent / (105 - load_percent)
}

fn decay_duration(
    (duration, time): (Duration, MonotonicTime),
    half_life: Duration,
    now: MonotonicTime,
) -> Duration {
    duration.mul_f64((-(now - time).div_duration_f64(half_life)).exp2())
}

#[derive(Default)]
struct State {
    peers: HashMap<NodeId, Peer>,
    /// Each request lowers it by 1, and each probe raises it by `REQUESTS_PER_PROBE`.
    probe_debt: u32,
    /// The slowest recent answer to a probe, and when it arrived.
    slowest_probe: (Duration, MonotonicTime),
    /// A moving average over the requests to all peers, each up to `MAX_PROBE_DELAY`.
    request_duration: Duration,
    /// Until then [`Peers::has_delayed_peer`] holds.
    delay_end_time: MonotonicTime,
}

pub(crate) struct Peers {
    pub environment: Environment,
    pub membership: Membership,
    pub topology: TopologyTracker,
    pub job_tasks: crate::task_listing::JobTasks,
    probe_delay: Duration,
    state: Mutex<State>,
    hedge_policy: Mutex<HedgePolicy>,
    hedge_count: Counter,
}

/// Records the duration of a request that started at this time, also if it is cancelled.
struct RequestTimer<'a>(&'a Peers, MonotonicTime);

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let duration = (self.0.environment.get_monotonic_time() - self.1).min(MAX_PROBE_DELAY);
        let State { request_duration: mean, probe_debt, .. } = &mut *self.0.state.lock();
        *probe_debt = probe_debt.saturating_sub(1);
        *mean = mean.mul_f64(1.0 - DURATION_SAMPLE_WEIGHT) + duration.mul_f64(DURATION_SAMPLE_WEIGHT);
    }
}

/// Why an attempt has no result.
pub(crate) enum AttemptError {
    /// The peer did not answer, so another one is asked.
    Transport(Error),
    /// The peer answered with an error, which another one would most likely repeat.
    Refused(Error),
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl Peers {
    pub(crate) fn new(
        environment: &Environment,
        membership: Membership,
        config: &SearcherConfig,
    ) -> Arc<Self> {
        let help = "Requests sent to a second searcher because the first was silent or slow";
        Arc::new(Self {
            environment: environment.clone(),
            topology: TopologyTracker::new(membership.clone()),
            membership,
            job_tasks: Default::default(),
            probe_delay: config.probe_delay,
            state: Mutex::default(),
            hedge_policy: Mutex::new(HedgePolicy::new(config.probe_delay)),
            hedge_count: environment.register_metric("search_hedges", help, Counter::default()),
        })
    }

    pub(crate) fn is_local(&self, member: &Member) -> bool {
        member.id == self.membership.get_node_id()
    }

    /// True if this node is no member.
    pub(crate) fn is_in_local_zone(&self, member: &Member) -> bool {
        let state = self.membership.get_state();
        state.get_member(self.membership.get_node_id()).is_none_or(|local| local.zone == member.zone)
    }

    /// Whether `node` has missed a probe, or the leader has found it cut off from its peers or the store.
    pub(crate) fn is_suspect(&self, node: NodeId) -> bool {
        self.membership.get_state().get_member(node).is_some_and(|member| !member.is_live())
            || self.state.lock().peers.get(&node).is_some_and(|peer| peer.is_suspect)
    }

    /// Another searcher that serves the fetches of a segment, and so may have all of it.
    pub(crate) fn find_home(&self, topology: &Topology, placement: SegmentPlacement) -> Option<Arc<Member>> {
        let members = topology.list_serving_replicas(placement.fetch_unit?);
        members
            .into_iter()
            .filter(|member| !self.is_local(member) && !self.is_suspect(member.id))
            .min_by_key(|member| !self.is_in_local_zone(member))
            .cloned()
    }

    /// Whether requests to any peer have lately waited over `MIN_CONGESTED_DELAY`.
    pub(crate) fn has_delayed_peer(&self) -> bool {
        self.environment.get_monotonic_time() < self.state.lock().delay_end_time
    }

    /// What the latest reply of `node` said of its loads.
    pub(crate) fn get_store_saturation(&self, node: NodeId) -> StoreSaturation {
        self.state.lock().peers.get(&node).map(|peer| peer.store_saturation).unwrap_or_default()
    }

    /// Takes the nodes to offer a request to from `ranked`: suspects last, and the second choice first if
    /// its delay is shorter. The first `warm_count` of `ranked` have the request's bytes in their caches.
    /// If all of `ranked` are suspects, other searchers come before them, this node first.
    pub(crate) fn order_candidates<'a>(
        &self,
        ranked: impl IntoIterator<Item = &'a Arc<Member>>,
        warm_count: usize,
        local_queue_delay: Duration,
    ) -> Vec<Arc<Member>> {
        let now = self.environment.get_monotonic_time();
        let state = self.state.lock();
        let (mut candidates, mut suspects) = (Vec::with_capacity(MAX_ATTEMPT_COUNT), Vec::new());
        let is_suspect = |member: &Member| {
            !member.is_live() || state.peers.get(&member.id).is_some_and(|peer| peer.is_suspect)
        };
        for member in ranked {
            if is_suspect(member) { &mut suspects } else { &mut candidates }.push(member.clone());
            if candidates.len() == MAX_ATTEMPT_COUNT {
                break;
            }
        }
        if let ([], [first_suspect, ..]) = (&candidates[..], &suspects[..]) {
            let searchers = self.topology.get_topology().searchers;
            // Each unit starts at another searcher, so the survivors share the load.
            let (earlier, later) =
                searchers.split_at(searchers.partition_point(|member| member.id < first_suspect.id));
            let local = searchers.iter().filter(|member| self.is_local(member));
            let others = later.iter().chain(earlier).filter(|member| !self.is_local(member));
            let substitutes = local.chain(others).filter(|member| !is_suspect(member));
            // One attempt is left for a suspect, which may only be slow.
            candidates.extend(substitutes.take(MAX_ATTEMPT_COUNT - 1).cloned());
        }
        let get_delay = |member: &Member| {
            estimate_queue_delay(member).max(match self.is_local(member) {
                true => local_queue_delay,
                false => state.peers.get(&member.id).map_or(Duration::ZERO, |peer| peer.get_delay(now)),
            })
        };
        if let [first, second, ..] = &candidates[..]
            && warm_count > 1 + suspects.len()
            && get_delay(first) > get_delay(second) + WARM_CHOICE_MARGIN
        {
            candidates.swap(0, 1);
        }
        candidates.extend(suspects.into_iter().take(MAX_ATTEMPT_COUNT - candidates.len()));
        candidates
    }

    fn update_peer<T>(&self, node: NodeId, update: impl FnOnce(&mut Peer) -> T) -> T {
        let mut state = self.state.lock();
        if state.peers.len() == state.peers.capacity() && !state.peers.contains_key(&node) {
            let cluster = self.membership.get_state();
            state.peers.retain(|node, _| cluster.get_member(*node).is_some());
        }
        update(state.peers.entry(node).or_default())
    }

    /// Sends one request and records what its outcome says about `member`.
    pub(crate) async fn call_peer<T, R: Rpc<Response = Reply<T>>>(
        self: &Arc<Self>,
        member: &Arc<Member>,
        request: &R,
    ) -> Result<T, AttemptError> {
        let _timer = RequestTimer(self, self.environment.get_monotonic_time());
        match self.send_request(member, request, MAX_SEARCH_DURATION).await {
            Ok(body) => Ok(body?),
            Err(error) if error.kind.is_transient() && !dunlin_cluster::is_message_refusal(&error) => {
                self.update_peer(member.id, |peer| peer.is_suspect = true);
                drop(self.start_probe(member));
                Err(AttemptError::Transport(error))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns `None` if the call fails or `member` stops answering.
    pub(crate) async fn call_unless_unresponsive<T, R: Rpc<Response = Reply<T>>>(
        self: &Arc<Self>,
        member: &Arc<Member>,
        request: &R,
    ) -> Option<T> {
        tokio::select! {
            biased;
            response = self.call_peer(member, request) => response.ok(),
            () = self.wait_until_unresponsive(member) => None,
        }
    }

    async fn send_request<T, R: Rpc<Response = Reply<T>>>(
        &self,
        member: &Member,
        request: &R,
        timeout: Duration,
    ) -> Result<Result<T>> {
        let start_time = self.environment.get_monotonic_time();
        let reply = self.membership.get_rpc_client().call(&member.rpc_address, request, timeout).await?;
        let now = self.environment.get_monotonic_time();
        let delay = self.update_peer(member.id, |peer| {
            (peer.last_response_time, peer.store_saturation) = (now, reply.store_saturation);
            let transit_time =
                (now - start_time).saturating_sub(Duration::from_micros(reply.service_micros.into()));
            // The transit time of chunks is mostly their own transfer.
            if R::METHOD != FILL_METHOD {
                peer.record_delay(transit_time + Duration::from_micros(reply.queue_delay_micros.into()), now);
            }
            peer.is_suspect = false;
            peer.get_delay(now)
        });
        if delay > MIN_CONGESTED_DELAY {
            self.state.lock().delay_end_time = now + CONGESTION_PERIOD;
        }
        Ok(reply.body)
    }

    /// Grows with the delay of answered probes, so that an overload causes few hedges.
    fn get_probe_delay(&self) -> Duration {
        let (slowest_probe, now) = (self.state.lock().slowest_probe, self.environment.get_monotonic_time());
        decay_duration(slowest_probe, SLOW_PROBE_HALF_LIFE, now).max(self.probe_delay)
    }

    /// The time after which the peer of a request is probed.
    fn get_first_check_delay(&self) -> Duration {
        let usual_delay = (self.state.lock().request_duration * PROBE_DELAY_FACTOR).min(MAX_PROBE_DELAY);
        self.get_probe_delay().max(usual_delay)
    }

    fn start_probe(self: &Arc<Self>, member: &Arc<Member>) -> Shared<oneshot::Receiver<bool>> {
        let (sender, receiver) = oneshot::channel();
        let (probe, is_new) = self.update_peer(member.id, |peer| {
            let is_new = peer.probe.is_none();
            (peer.probe.get_or_insert_with(|| receiver.shared()).clone(), is_new)
        });
        if is_new {
            self.environment.spawn_task(probe_until_answered(Arc::downgrade(self), member.clone(), sender));
        }
        probe
    }

    /// Returns false if `node` is not being probed and the budget has no room for another probe.
    fn reserve_probe(&self, node: NodeId) -> bool {
        let state = &mut *self.state.lock();
        if state.peers.get(&node).is_some_and(|peer| peer.probe.is_some()) {
            return true;
        }
        let has_room = state.probe_debt < MAX_PROBE_DEBT;
        state.probe_debt += if has_room { REQUESTS_PER_PROBE } else { 0 };
        has_room
    }

    fn is_silent_since(&self, node: NodeId, time: MonotonicTime) -> bool {
        self.update_peer(node, |peer| peer.last_response_time <= time)
    }

    /// Returns once `member` has been silent for one of the check delays and has then missed a probe, or has
    /// been quarantined since it was chosen. It may then answer probes while its requests wait for its peers.
    pub(crate) async fn wait_until_unresponsive(self: &Arc<Self>, member: &Arc<Member>) {
        for delay in
            successors(Some(self.get_first_check_delay()), |delay| Some((*delay * 2).min(PROBE_TIMEOUT)))
        {
            let start_time = self.environment.get_monotonic_time();
            self.environment.sleep(delay).await;
            if member.is_live()
                && self.membership.get_state().get_member(member.id).is_some_and(|listed| !listed.is_live())
            {
                return;
            }
            let is_silent = || self.is_silent_since(member.id, start_time);
            if is_silent()
                && (delay >= PROBE_TIMEOUT || self.reserve_probe(member.id))
                && self.start_probe(member).await != Ok(true)
                && is_silent()
            {
                return;
            }
        }
    }

    /// Returns when a request to `member` has waited for `delay` more than one to `next_member` would, if the budget has
    /// room for a hedge. Sets `is_late` either way.
    async fn wait_until_late(
        &self,
        [member, next_member]: [&Member; 2],
        delay: Duration,
        is_late: &mut bool,
    ) {
        let start_time = self.environment.get_monotonic_time();
        let next_delay = self.update_peer(next_member.id, |peer| peer.get_delay(start_time));
        let delay = delay + next_delay.max(estimate_queue_delay(next_member));
        self.environment.sleep(delay).await;
        *is_late = true;
        // The request may be cancelled, and then no response tells how slow it was.
        let now = self.environment.get_monotonic_time();
        self.update_peer(member.id, |peer| {
            peer.delay = (peer.get_delay(now).max(delay.min(self.probe_delay)), now)
        });
        if !self.hedge_policy.lock().reserve_hedge() {
            std::future::pending().await
        }
    }

    /// Runs `attempt` on the first of `candidates`, and on the next whenever the latest fails to answer.
    /// Earlier attempts keep running, and the first result wins. `hedging` applies to the first attempt, which calls
    /// `method`.
    pub(crate) async fn run_hedged<'a, T, F: Future<Output = Result<T, AttemptError>>>(
        self: &Arc<Self>,
        candidates: &'a [Arc<Member>],
        (method, hedging): (u16, Hedging),
        attempt: impl Fn(&'a Arc<Member>) -> F,
    ) -> Result<T, AttemptError> {
        let mut attempts = FuturesUnordered::new();
        let mut running = Vec::with_capacity(MAX_ATTEMPT_COUNT);
        let mut untried = candidates.iter();
        let (mut last_error, start_time) = (None, self.environment.get_monotonic_time());
        let warm_count = match hedging {
            Hedging::NotEvenIfRefused => 1,
            Hedging::IfLate => 2,
            Hedging::Never => usize::MAX,
        };
        let hedge_delay =
            (hedging == Hedging::IfLate).then(|| self.hedge_policy.lock().start_request(method));
        let (mut pending_delay, mut is_late) = (hedge_delay, false);
        let mut silence_start_time = None;
        loop {
            let latest = untried.next();
            if let Some(member) = latest {
                running.push(member);
                attempts.push(attempt(member).map(move |outcome| (member.id, outcome)));
            } else if attempts.is_empty() {
                break;
            }
            let delay = pending_delay.take();
            let timer = async {
                let Some((member, next_member)) = latest.zip(untried.as_slice().first()) else {
                    return self.wait_until_abandoned(&running, &mut silence_start_time).await;
                };
                let late =
                    self.wait_until_late([member, next_member], delay.unwrap_or_default(), &mut is_late);
                tokio::select! {
                    biased;
                    () = late, if delay.is_some() => {}
                    () = self.wait_until_unresponsive(member), if !self.is_local(member) => {}
                    else => std::future::pending().await,
                }
            };
            let completed = tokio::select! {
                biased;
                completed = attempts.next() => completed,
                () = timer => None,
            };
            match completed {
                None if untried.len() == 0 => break,
                None => _ = self.hedge_count.inc(),
                Some((node, outcome)) => {
                    running.retain(|member| member.id != node);
                    match outcome {
                        Err(error @ AttemptError::Transport(_)) => _ = last_error.get_or_insert(error),
                        Err(AttemptError::Refused(error)) if error.kind == ErrorKind::Overloaded => {
                            let now = self.environment.get_monotonic_time();
                            self.update_peer(node, |peer| peer.refusal_end_time = now + REFUSAL_PERIOD);
                            let is_refusing = |member: &Arc<Member>| {
                                self.update_peer(member.id, |peer| now < peer.refusal_end_time)
                            };
                            // A second refusal ends the search for a node with room.
                            if matches!(last_error.replace(error.into()), Some(AttemptError::Refused(_)))
                                || candidates.len() - untried.len() >= warm_count
                                || now - start_time > MAX_RETRIED_REFUSAL_DELAY
                                || untried.as_slice().first().is_some_and(is_refusing)
                            {
                                untried = [].iter();
                            }
                        }
                        outcome => {
                            if hedge_delay.is_some() && outcome.is_ok() {
                                let exceeded_delay =
                                    hedge_delay.filter(|_| is_late && node == candidates[0].id);
                                self.hedge_policy.lock().record_answer(method, exceeded_delay);
                            }
                            return outcome;
                        }
                    }
                }
            }
        }
        Err(last_error.unwrap_or_else(|| {
            let candidate_count = candidates.len();
            AttemptError::Transport(format_error!(Unavailable, "none of {candidate_count} searchers answers"))
        }))
    }

    /// Returns once every one of `members` has been unresponsive for `ABANDON_DELAY`. `silence_start_time` carries the start
    /// of that period to a later call with a subset of `members`, so that the failure of one attempt does not restart it.
    async fn wait_until_abandoned(
        self: &Arc<Self>,
        members: &[&Arc<Member>],
        silence_start_time: &mut Option<MonotonicTime>,
    ) {
        if members.iter().any(|member| self.is_local(member)) {
            return std::future::pending().await;
        }
        loop {
            if silence_start_time.is_none() {
                join_all(members.iter().map(|member| self.wait_until_unresponsive(member))).await;
            }
            let start_time = *silence_start_time.get_or_insert(self.environment.get_monotonic_time());
            self.environment.sleep_until(start_time + ABANDON_DELAY).await;
            let is_silent = |node| self.update_peer(node, |peer| peer.last_response_time < start_time);
            if members.iter().all(|member| is_silent(member.id)) {
                return;
            }
            *silence_start_time = None;
        }
    }
}

/// Reports the first probe's outcome to `sender`, and probes on while `member` is silent and a member.
async fn probe_until_answered(peers: Weak<Peers>, member: Arc<Member>, sender: oneshot::Sender<bool>) {
    let mut sender = Some(sender);
    while let Some(peers) = peers.upgrade() {
        let start_time = peers.environment.get_monotonic_time();
        let is_silent = |peer: &Peer| peer.last_response_time < start_time;
        let mut ping = pin!(peers.send_request(&member, &PingRequest, PROBE_TIMEOUT));
        if peers.environment.run_with_timeout(peers.get_probe_delay() * 2, &mut ping).await.is_none() {
            let is_suspect = peers.update_peer(member.id, |peer| {
                peer.is_suspect = is_silent(peer);
                peer.is_suspect
            });
            let first_sender = sender.take_if(|_| is_suspect).map(|sender| sender.send(false));
            let (is_answered, now) = (ping.await.is_ok(), peers.environment.get_monotonic_time());
            // An answer after the timeout means that this node was paused.
            if is_answered && first_sender.is_some() && now - start_time < PROBE_TIMEOUT {
                let delay = peers.get_probe_delay().max((now - start_time) * 3 / 4);
                peers.state.lock().slowest_probe = (delay, now);
            }
        }
        let is_member = peers.membership.get_state().get_member(member.id).is_some();
        let is_answered = peers.update_peer(member.id, |peer| {
            peer.is_suspect = is_silent(peer);
            peer.probe.take_if(|_| !peer.is_suspect || !is_member);
            !peer.is_suspect
        });
        let _ = sender.take().map(|sender| sender.send(is_answered));
        if is_answered || !is_member {
            return;
        }
        peers.environment.sleep_until(start_time + SUSPECT_PROBE_INTERVAL).await;
    }
}

impl AttemptError {
    pub(crate) fn into_error(self) -> Error {
        match self {
            Self::Transport(error) => Error::new(ErrorKind::Unavailable, error.message),
            Self::Refused(error) => error,
        }
    }
}
