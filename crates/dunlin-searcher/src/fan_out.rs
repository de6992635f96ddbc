//! What a root knows of an index that it searches shard by shard. See `journal/fan-out.md`.
//!
//! Such a search needs an answer from every shard, so a refusal by one replica wastes the work of all the others. Each
//! root therefore bounds its calls in progress. The excess waits here, where it has cost nothing yet, and the replicas'
//! queues stay too short for them to refuse. Calls differ in cost, so each refusal by a replica lowers the bound, and
//! each answer raises it again.
//!
//! Invariant: a search is refused only while others are answered. If none is, the cause is an outage and not the load.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, ShardId, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_scheduler::{GatePermit, PriorityGate, SearchPriority};
use parking_lot::Mutex;

use crate::shard_kinds::ShardKinds;
use crate::topology::Topology;
use crate::units::compute_shard_unit;

/// About 0.2 s of work for each searcher, if all of them are roots.
const MAX_CALLS_PER_CORE: usize = 128;
/// This many searches run at once, however many shards the index has.
const MIN_SEARCHES_PER_CORE: usize = 4;
/// Outlasts the backlog of a failover or a cold start.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
/// Without an answer for this long, the queue grows because of an outage.
const MAX_ANSWER_GAP: Duration = Duration::from_secs(1);
/// The factors by which a replica's refusal and an answer change the weight of a call. At most one search in 20 is then
/// refused after it has started.
const REFUSAL_WEIGHT_FACTOR: f32 = 1.25;
const ANSWER_WEIGHT_FACTOR: f32 = 0.99;
/// The time in which the coordinator gives a new shard its replicas.
const NEW_SHARD_PERIOD: Duration = Duration::from_secs(3);

pub(crate) struct FanOut {
    permits: PriorityGate,
    state: Mutex<State>,
    pub shard_kinds: Mutex<Arc<ShardKinds>>,
}

#[derive(Default)]
struct State {
    answer_time: MonotonicTime,
    /// A call takes this many permits more than one.
    added_weight: f32,
    /// The shard count before the index last grew, and the time until which its new shards borrow replicas.
    growth: (usize, MonotonicTime),
}

impl FanOut {
    pub(crate) fn new(environment: &Environment) -> Self {
        Self {
            permits: PriorityGate::new(environment, MAX_CALLS_PER_CORE * environment.get_core_count()),
            state: Mutex::default(),
            shard_kinds: Mutex::default(),
        }
    }

    /// Waits for room for `shard_count` calls, for at most `max_timeout`. Returns `None` after a timeout during which
    /// no search was answered. `is_congested` says that searches wait for this node's cores, and not only for bytes.
    pub(crate) async fn admit_search(
        &self,
        environment: &Environment,
        (priority, is_congested): (SearchPriority, bool),
        shard_count: usize,
        max_timeout: Duration,
    ) -> Result<Option<GatePermit<'_>>> {
        let measure_answer_gap = || environment.get_monotonic_time() - self.state.lock().answer_time;
        let create_error = || {
            format_error!(
                Overloaded,
                "the searchers of the index's {shard_count} shards had no room for the search"
            )
        };
        let (answer_gap, timeout) = (measure_answer_gap(), QUEUE_TIMEOUT.min(max_timeout));
        if answer_gap > QUEUE_TIMEOUT {
            self.permits.end_overload();
        }
        let count = self.count_permits(shard_count.min(MAX_CALLS_PER_CORE / MIN_SEARCHES_PER_CORE));
        let is_busy = is_congested && answer_gap < MAX_ANSWER_GAP;
        let permit =
            self.permits.enqueue_search(priority, count as usize, is_busy).ok_or_else(create_error)?;
        let permit = environment.run_with_timeout(timeout, permit.wait_for_grant()).await;
        if permit.is_some() || measure_answer_gap() > timeout {
            return Ok(permit);
        }
        // A short timeout of one search says nothing about the load.
        if timeout < max_timeout {
            self.permits.start_overload();
        }
        Err(create_error())
    }

    pub(crate) fn record_answer(&self, now: MonotonicTime) {
        let mut state = self.state.lock();
        (state.answer_time, state.added_weight) =
            (now, ((1.0 + state.added_weight) * ANSWER_WEIGHT_FACTOR - 1.0).max(0.0));
    }

    pub(crate) fn record_replica_refusal(&self, shard_count: usize) {
        let weight = &mut self.state.lock().added_weight;
        *weight = ((1.0 + *weight) * REFUSAL_WEIGHT_FACTOR - 1.0)
            .min((MAX_CALLS_PER_CORE / shard_count.max(1)).max(MIN_SEARCHES_PER_CORE) as f32);
    }

    /// At least one search runs for each core.
    fn count_permits(&self, call_count: usize) -> u32 {
        (call_count as f32 * (1.0 + self.state.lock().added_weight)).min(MAX_CALLS_PER_CORE as f32) as u32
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
    use dunlin_core::ErrorKind;
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refuses_waiting_searches_only_while_others_are_answered() {
        let environment = &Environment::create_seeded(0);
        let (fan_out, class) = (FanOut::new(environment), (SearchPriority::default(), true));
        let admit_search = |max_timeout| fan_out.admit_search(environment, class, 32, max_timeout);
        let searches = (0..4).map(|_| admit_search(Duration::MAX));
        let mut permits = futures::future::try_join_all(searches).await.unwrap();
        assert!(permits.iter().all(Option::is_some) && admit_search(Duration::MAX).await.unwrap().is_none());
        let short_timeout = Duration::from_millis(10);
        for (max_timeout, expected_timeout) in
            [(short_timeout, short_timeout), (Duration::MAX, QUEUE_TIMEOUT)]
        {
            let start_time = environment.get_monotonic_time();
            fan_out.record_answer(start_time + expected_timeout / 2);
            assert_eq!(admit_search(max_timeout).await.err().unwrap().kind, ErrorKind::Overloaded);
            assert_eq!(environment.get_monotonic_time() - start_time, expected_timeout);
        }
        // After that timeout, only two searches wait.
        let mut searches = [(); 3].map(|()| Box::pin(admit_search(Duration::MAX)));
        let refusals = searches.each_mut().map(|search| search.now_or_never().map(|result| result.is_err()));
        assert_eq!(refusals, [None, None, Some(true)]);
        drop(searches);
        permits.pop();
        assert!(admit_search(Duration::MAX).await.unwrap().is_some());
    }

    #[tokio::test]
    async fn refusals_by_replicas_lower_the_bound_until_answers_restore_it() {
        let fan_out = FanOut::new(&Environment::create_seeded(0));
        (0..100).for_each(|_| fan_out.record_replica_refusal(8));
        assert_eq!(fan_out.count_permits(8), MAX_CALLS_PER_CORE as u32);
        (0..300).for_each(|_| fan_out.record_answer(MonotonicTime::default()));
        assert_eq!(fan_out.count_permits(8), 8);
    }
}
