//! What a root knows of an index with several shards. See `journal/fan-out.md` and `journal/cost-gates.md`.
//!
//! Its searches need an answer from every shard, so a refusal by one replica wastes the work of all the others. Each
//! root therefore bounds their calls in progress, and while they wait for cores also their expected cost. The excess waits here,
//! where it has cost nothing yet, and replicas refuse only if their queue is long nevertheless. Each such refusal lowers the
//! bound, which rises again with each answer, and within seconds once searches no longer wait for cores.
//! Costly and slow searches have gates of their own, so they delay no cheap one here.
//!
//! Invariant: only a search that lacks a view runs without a permit.

mod costs;

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, ShardId, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_scheduler::{GatePermit, PriorityGate, SearchPriority};
use parking_lot::Mutex;

pub(crate) use self::costs::{CostClass, Usage};
use self::costs::{CostModel, Weights};
use crate::shard_kinds::ShardKinds;
use crate::topology::Topology;
use crate::units::compute_shard_unit;

/// The permits of one gate.
const MAX_CALLS_PER_CORE: usize = 128;
/// A gate thus admits 0.26 s of work for each searcher, if all of them are roots.
const PERMIT_COST: Duration = Duration::from_millis(2);
/// Of the classes that pass each gate but the last.
const MAX_GATE_COSTS: [Duration; 2] = [Duration::from_millis(40), Duration::from_millis(320)];
/// A class that takes longer passes the last gate, whatever its cost. It mostly waits for bytes.
const MAX_SHORT_DURATION: Duration = Duration::from_secs(2);
/// This many searches pass a gate at once, whatever they cost.
const MIN_SEARCHES_PER_GATE: usize = 2;
/// This many searches run at once, however many shards the index has.
const MIN_SEARCHES_PER_CORE: usize = 4;
/// Outlasts the backlog of a failover or a cold start.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
/// The wait is shorter if it and the mean duration of the class would exceed this. Common clients wait 10 s.
const MAX_EXPECTED_LATENCY: Duration = Duration::from_secs(7);
/// Without an answer for this long, the queue grows because of an outage.
const MAX_ANSWER_GAP: Duration = Duration::from_secs(1);
/// The time in which the coordinator gives a new shard its replicas.
const NEW_SHARD_PERIOD: Duration = Duration::from_secs(3);

pub(crate) struct FanOut {
    gates: [Arc<PriorityGate>; MAX_GATE_COSTS.len() + 1],
    /// Of each gate.
    permit_count: usize,
    state: Mutex<State>,
    pub shard_kinds: Mutex<Arc<ShardKinds>>,
}

#[derive(Default)]
struct State {
    answer_time: MonotonicTime,
    costs: CostModel,
    /// The shard count before the index last grew, and the time until which its new shards borrow replicas.
    growth: (usize, MonotonicTime),
}

/// What the bound needs to know of a search.
#[derive(Clone, Copy, Default)]
pub(crate) struct FanOutRequest {
    pub class: CostClass,
    pub priority: SearchPriority,
    pub shard_count: usize,
    /// For a search on the root's own views: the share of the tier's searchers that are its roots.
    pub root_share: Option<f64>,
    /// Whether requests have lately waited for this node's cores or for a peer.
    pub is_congested: bool,
}

impl FanOut {
    pub(crate) fn new(environment: &Environment) -> Self {
        let permit_count = MAX_CALLS_PER_CORE * environment.get_core_count();
        Self {
            gates: std::array::from_fn(|_| PriorityGate::new(environment, permit_count)),
            permit_count,
            state: Mutex::default(),
            shard_kinds: Mutex::default(),
        }
    }

    /// Waits for room for `request`, for at most `max_timeout`. Returns `None` after a timeout during which no search was
    /// answered, if `lacks_views` confirms an outage.
    pub(crate) async fn admit_search<F: Future<Output = bool>>(
        &self,
        environment: &Environment,
        request: FanOutRequest,
        max_timeout: Duration,
        lacks_views: impl FnOnce() -> F,
    ) -> Result<Option<GatePermit>> {
        let measure_answer_gap = || environment.get_monotonic_time() - self.state.lock().answer_time;
        let create_error = || {
            let shard_count = request.shard_count;
            format_error!(
                Overloaded,
                "the searchers of the index's {shard_count} shards had no room for the search"
            )
        };
        let (gate, count) = self.select_gate(request, environment.get_monotonic_time());
        let duration = self.state.lock().costs.get_mean_usage(request.class).duration;
        let timeout = MAX_EXPECTED_LATENCY.saturating_sub(duration).clamp(MAX_ANSWER_GAP, QUEUE_TIMEOUT);
        let answer_gap = measure_answer_gap();
        if answer_gap > QUEUE_TIMEOUT {
            gate.end_overload();
        }
        let is_busy =
            (request.is_congested || self.state.lock().costs.is_saturated()) && answer_gap < MAX_ANSWER_GAP;
        let permit = gate.enqueue_search(request.priority, count, is_busy).ok_or_else(create_error)?;
        // A short timeout of one search says nothing about the load, so the gate does not see it.
        let permit =
            environment.run_with_timeout(max_timeout, permit.wait_for_grant(timeout)).await.flatten();
        if permit.is_some() || measure_answer_gap() > timeout.min(max_timeout) && lacks_views().await {
            return Ok(permit);
        }
        Err(create_error())
    }

    /// Returns the gate of `request` and its number of permits.
    fn select_gate(&self, request: FanOutRequest, now: MonotonicTime) -> (&Arc<PriorityGate>, usize) {
        let state = &mut *self.state.lock();
        let (Usage { cost, duration }, Weights { cost_weight, call_weight }) =
            (state.costs.get_mean_usage(request.class), state.costs.update_weights(now));
        let call_count = match request.root_share {
            None => request.shard_count.min(MAX_CALLS_PER_CORE / MIN_SEARCHES_PER_CORE),
            Some(_) => 1,
        };
        let call_permits = (call_count as f64 * call_weight).min(MAX_CALLS_PER_CORE as f64);
        let cost_permits =
            cost.div_duration_f64(PERMIT_COST) * cost_weight * request.root_share.unwrap_or(1.0);
        let count = (call_permits as usize)
            .max((cost_permits as usize).min(self.permit_count / MIN_SEARCHES_PER_GATE));
        let gate_index =
            MAX_GATE_COSTS.partition_point(|max_cost| *max_cost < cost || duration > MAX_SHORT_DURATION);
        (&self.gates[gate_index], count)
    }

    pub(crate) fn record_usage(&self, class: CostClass, usage: Usage, is_answered: bool) {
        self.state.lock().costs.record_usage(class, usage, is_answered);
    }

    /// For a search that has waited `core_wait` for the cores of its root and its slowest leaf.
    pub(crate) fn record_answer(&self, core_wait: Duration, now: MonotonicTime) {
        let mut state = self.state.lock();
        state.answer_time = now;
        state.costs.record_answer(core_wait);
    }

    /// For a search that has failed or was cancelled, so that its leaves may have waited longer than `core_wait`.
    pub(crate) fn record_failure(&self, core_wait: Duration) {
        self.state.lock().costs.record_failure(core_wait);
    }

    /// A replica refuses only behind a long queue, so later searches like `request` do not wait long here.
    pub(crate) fn record_replica_refusal(&self, request: FanOutRequest, now: MonotonicTime) {
        self.select_gate(request, now).0.start_overload();
        let max_call_weight =
            1 + (MAX_CALLS_PER_CORE / request.shard_count.max(1)).max(MIN_SEARCHES_PER_CORE);
        self.state.lock().costs.record_refusal(max_call_weight as f64);
    }

    /// Returns how many of the first shards of `index` are searched on their own replicas. A new shard of a busy index
    /// gets every search at once, which the one searcher that hashing chooses could not serve. So it borrows the replicas
    /// of one of these, and enters the table there.
    pub(crate) fn count_established_shards(
        &self,
        topology: &Topology,
        index: &IndexMetadata,
        now: MonotonicTime,
    ) -> usize {
        let get_unit = |shard| compute_shard_unit(index.uuid, shard);
        let is_listed = |shard: &ShardId| topology.state.assignment.units.contains_key(&get_unit(*shard));
        let (shard_count, growth) = (index.shards.len(), &mut self.state.lock().growth);
        let listed_count =
            index.shards.iter().rposition(is_listed).map_or(shard_count, |position| position + 1);
        if listed_count < shard_count && topology.is_busy(get_unit(index.shards[0])) {
            *growth = (
                if now < growth.1 { growth.0.min(listed_count) } else { listed_count },
                now + NEW_SHARD_PERIOD,
            );
        }
        if now < growth.1 { growth.0.min(shard_count) } else { shard_count }
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{ErrorKind, TimeRange};
    use futures::FutureExt;

    use super::*;

    fn create_request(shard_count: usize) -> FanOutRequest {
        FanOutRequest { shard_count, is_congested: true, ..FanOutRequest::default() }
    }

    async fn admit_in_outage(
        environment: &Environment,
        fan_out: &FanOut,
        request: FanOutRequest,
    ) -> Result<Option<GatePermit>> {
        fan_out.admit_search(environment, request, Duration::MAX, || async { true }).await
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_waiting_searches_unless_none_is_answered_for_lack_of_views() {
        let environment = &Environment::create_seeded(0);
        let (fan_out, request) = (FanOut::new(environment), create_request(32));
        let admit_search =
            |max_timeout| fan_out.admit_search(environment, request, max_timeout, || async { true });
        let searches = (0..4).map(|_| admit_search(Duration::MAX));
        let mut permits = futures::future::try_join_all(searches).await.unwrap();
        assert!(permits.iter().all(Option::is_some) && admit_search(Duration::MAX).await.unwrap().is_none());
        assert!(fan_out.admit_search(environment, request, Duration::MAX, || async { false }).await.is_err());
        environment.sleep(QUEUE_TIMEOUT).await;
        let short_timeout = Duration::from_millis(10);
        for (max_timeout, expected_timeout) in
            [(short_timeout, short_timeout), (Duration::MAX, QUEUE_TIMEOUT)]
        {
            let start_time = environment.get_monotonic_time();
            fan_out.record_answer(Duration::ZERO, start_time + expected_timeout / 2);
            assert_eq!(admit_search(max_timeout).await.err().unwrap().kind, ErrorKind::Overloaded);
            assert_eq!(environment.get_monotonic_time() - start_time, expected_timeout);
        }
        // After that timeout, only two searches wait.
        let mut searches = [(); 3].map(|()| Box::pin(admit_search(Duration::MAX)));
        let refusals = searches.each_mut().map(|search| search.now_or_never().map(|result| result.is_err()));
        assert_eq!(refusals, [None, None, Some(true)]);
        drop(searches);
        let start_time = environment.get_monotonic_time();
        assert!(admit_search(Duration::MAX).await.is_err());
        assert!(environment.get_monotonic_time() - start_time < Duration::from_millis(200));
        permits.pop();
        assert!(admit_search(Duration::MAX).await.unwrap().is_some());
    }

    /// The number of searches like `request` that pass their gate at once.
    fn count_admitted(environment: &Environment, fan_out: &FanOut, request: FanOutRequest) -> usize {
        let admit_search = |_| admit_in_outage(environment, fan_out, request).now_or_never();
        (0..1_000).map_while(admit_search).collect::<Vec<_>>().len()
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_cores_bound_searches_by_their_cost_and_costly_ones_delay_no_cheap_one() {
        let environment = &Environment::create_seeded(0);
        let fan_out = &FanOut::new(environment);
        let [cheap, costly] = [(1, 32), (1 << 40, 900)].map(|(end, cost_millis)| {
            let class = CostClass::new(&Default::default(), Default::default(), TimeRange { start: 0, end });
            fan_out.record_usage(
                class,
                Usage { cost: Duration::from_millis(cost_millis), ..Usage::default() },
                true,
            );
            FanOutRequest { class, ..create_request(4) }
        });
        let count_after_period = async |core_wait_millis: [u64; 3]| {
            for step in 0..200 {
                environment.sleep(Duration::from_millis(100)).await;
                let now = environment.get_monotonic_time();
                fan_out.record_answer(Duration::from_millis(core_wait_millis[step % 3]), now);
                fan_out.select_gate(cheap, now);
            }
            [cheap, costly].map(|request| count_admitted(environment, fan_out, request))
        };
        // A slow searcher, or the precedence of short searches, delays only some.
        assert_eq!(count_after_period([0, 0, 900]).await, [32, 32]);
        assert_eq!(count_after_period([200; 3]).await, [8, 2]);
        let costly_searches = (0..2).map(|_| admit_in_outage(environment, fan_out, costly));
        let permits = futures::future::try_join_all(costly_searches).await.unwrap();
        assert_eq!([cheap, costly].map(|request| count_admitted(environment, fan_out, request)), [8, 0]);
        drop(permits);
        assert_eq!(
            count_admitted(environment, fan_out, FanOutRequest { root_share: Some(0.25), ..cheap }),
            32
        );
        assert_eq!(count_after_period([0; 3]).await, [32, 32]);
    }

    #[tokio::test(start_paused = true)]
    async fn searches_that_time_out_waiting_for_bytes_delay_no_short_one() {
        let environment = &Environment::create_seeded(0);
        let fan_out = &FanOut::new(environment);
        let class = CostClass::new(&Default::default(), Default::default(), TimeRange::ALL);
        fan_out.record_usage(class, Usage { cost: Duration::ZERO, duration: Duration::from_secs(10) }, false);
        let searches = (0..4)
            .map(|_| admit_in_outage(environment, fan_out, FanOutRequest { class, ..create_request(32) }));
        let _permits = futures::future::try_join_all(searches).await.unwrap();
        assert_eq!(count_admitted(environment, fan_out, create_request(32)), 4);
    }

    #[tokio::test]
    async fn refusals_by_replicas_lower_the_bound_until_answers_restore_it() {
        let fan_out = FanOut::new(&Environment::create_seeded(0));
        let count_permits = || fan_out.select_gate(create_request(8), MonotonicTime::default()).1;
        (0..100).for_each(|_| fan_out.record_replica_refusal(create_request(8), MonotonicTime::default()));
        assert_eq!(count_permits(), MAX_CALLS_PER_CORE);
        (0..300).for_each(|_| fan_out.record_answer(Duration::from_secs(1), MonotonicTime::default()));
        assert_eq!(count_permits(), 8);
    }

    #[tokio::test]
    async fn root_with_few_searches_restores_its_bound_within_seconds_after_an_overload() {
        for (core_wait, is_restored) in [(Duration::ZERO, true), (Duration::from_secs(1), false)] {
            let fan_out = FanOut::new(&Environment::create_seeded(0));
            (0..100)
                .for_each(|_| fan_out.record_replica_refusal(create_request(32), MonotonicTime::default()));
            let search_at = |step: u32| {
                let now = MonotonicTime(Duration::from_millis(330) * step);
                fan_out.record_answer(core_wait, now);
                fan_out.select_gate(create_request(32), now).1
            };
            let permit_counts = Vec::from_iter((1..=15).map(search_at));
            assert_eq!(permit_counts[14], if is_restored { 32 } else { MAX_CALLS_PER_CORE });
        }
    }
}
