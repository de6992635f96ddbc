//! A semaphore that serves searches by [`PriorityOrder`], and refuses them quickly in an overload.
//!
//! Invariants: the permits that are free and those of granted [`GatePermit`]s add up to the capacity. A waiter implies
//! that a permit is held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{ByPriority, OverloadDetector, PriorityOrder, SearchPriority};

/// The longest wait of a search that arrives in an overload. Its refusal then takes under 250 ms.
const OVERLOAD_QUEUE_TIMEOUT: Duration = Duration::from_millis(120);

/// The priority, the arrival time and a unique number.
type WaiterKey = (SearchPriority, MonotonicTime, u64);

pub struct PriorityGate {
    environment: Environment,
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held_count: usize,
    /// The number of permits that each waits for.
    waiters: BTreeMap<WaiterKey, (usize, oneshot::Sender<()>)>,
    awaited_counts: ByPriority<usize>,
    next_number: u64,
    order: PriorityOrder,
    overload: OverloadDetector,
}

/// A position in the queue, and then the permits. Dropping it releases either.
pub struct GatePermit {
    gate: Arc<PriorityGate>,
    key: WaiterKey,
    count: usize,
    grant: Option<oneshot::Receiver<()>>,
    is_in_overload: bool,
}

impl State {
    fn select_next_key(&mut self, now: MonotonicTime) -> Option<WaiterKey> {
        let find_head = |priority| self.waiters.range((priority, MonotonicTime::default(), 0)..).next();
        let heads = SearchPriority::ALL.into_iter().filter_map(find_head).map(|(key, _)| *key);
        let (urgent_key, oldest_key) = heads.clone().next().zip(heads.clone().min_by_key(|key| key.2))?;
        if !self.overload.is_overloaded(now) {
            return Some(if self.order.is_prioritized(now - oldest_key.1) { urgent_key } else { oldest_key });
        }
        // With short timeouts the oldest search is mostly an urgent one too.
        let other_key = heads.skip(1).min_by_key(|key| key.2);
        Some(other_key.filter(|_| !self.order.is_prioritized(Duration::MAX)).unwrap_or(urgent_key))
    }

    fn remove_waiter(&mut self, key: WaiterKey) -> Option<(usize, oneshot::Sender<()>)> {
        self.waiters.remove(&key).inspect(|(count, _)| self.awaited_counts[key.0] -= count)
    }
}

impl PriorityGate {
    pub fn new(environment: &Environment, capacity: usize) -> Arc<Self> {
        Arc::new(Self { environment: environment.clone(), capacity, state: Mutex::default() })
    }

    /// Joins the queue for `count` permits. Returns `None` in an overload, if the searches of `priority` and above await
    /// half the capacity times its limit factor, and those of `priority` a quarter of it.
    /// Only a queue that grows while `is_busy` holds starts an overload.
    pub fn enqueue_search(
        self: &Arc<Self>,
        priority: SearchPriority,
        count: usize,
        is_busy: bool,
    ) -> Option<GatePermit> {
        let (now, state) = (self.environment.get_monotonic_time(), &mut *self.state.lock());
        let (count, awaited_counts) = (count.min(self.capacity), state.awaited_counts);
        let has_room = state.waiters.is_empty() && state.held_count + count <= self.capacity;
        state.overload.record_capacity(has_room, now);
        let is_growing = state.overload.record_arrival(
            awaited_counts.sum_all(),
            is_busy && !state.waiters.is_empty(),
            now,
        );
        let is_in_overload = is_growing || state.overload.is_overloaded(now);
        if is_in_overload
            && awaited_counts[priority] >= self.capacity / 4
            && awaited_counts.sum_through(priority) >= self.capacity / 2 * priority.get_limit_factor()
        {
            state.overload.record_refusal(now);
            return None;
        }
        state.next_number += 1;
        let mut permit = GatePermit {
            gate: self.clone(),
            key: (priority, now, state.next_number),
            count,
            grant: None,
            is_in_overload,
        };
        if has_room {
            state.held_count += count;
        } else {
            let (sender, receiver) = oneshot::channel();
            state.waiters.insert(permit.key, (count, sender));
            state.awaited_counts[priority] += count;
            permit.grant = Some(receiver);
        }
        Some(permit)
    }

    /// Starts an overload, as after a search was refused behind the gate.
    pub fn start_overload(&self) {
        self.state.lock().overload.record_refusal(self.environment.get_monotonic_time());
    }

    /// Ends any overload, as when the queue is long because no search is answered.
    pub fn end_overload(&self) {
        self.state.lock().overload = OverloadDetector::default();
    }
}

impl GatePermit {
    /// Returns `None` after `timeout`, or sooner in an overload. Either starts or extends an overload.
    pub async fn wait_for_grant(mut self, timeout: Duration) -> Option<Self> {
        let timeout = if self.is_in_overload { timeout.min(OVERLOAD_QUEUE_TIMEOUT) } else { timeout };
        // The sender lives until the grant, or until `self` is dropped.
        if let Some(grant) = self.grant.take()
            && self.gate.environment.run_with_timeout(timeout, grant).await.is_none()
        {
            self.gate.start_overload();
            return None;
        }
        Some(self)
    }
}

impl Drop for GatePermit {
    fn drop(&mut self) {
        let (now, state) = (self.gate.environment.get_monotonic_time(), &mut *self.gate.state.lock());
        if state.remove_waiter(self.key).is_none() {
            state.held_count -= self.count;
        }
        while state.held_count < self.gate.capacity
            && let Some(key) = state.select_next_key(now)
            && state.held_count + state.waiters[&key].0 <= self.gate.capacity
            && let Some((count, sender)) = state.remove_waiter(key)
        {
            state.held_count += count;
            let _ = sender.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// The gate serves 100 searches a second, and 200 arrive for 15 s. Returns the priority and the wait of each,
    /// which is `None` after a refusal.
    async fn offer_twice_the_capacity(
        get_priority: impl Fn(u32) -> SearchPriority,
    ) -> Vec<(SearchPriority, Option<Duration>)> {
        let environment = &Environment::create_seeded(0);
        let gate = &PriorityGate::new(environment, 128);
        let run_search = async |number: u32| {
            environment.sleep(Duration::from_millis(5) * number).await;
            let (priority, start_time) = (get_priority(number), environment.get_monotonic_time());
            let Some(permit) = gate.enqueue_search(priority, 8, true) else { return (priority, None) };
            let Some(_permit) = permit.wait_for_grant(Duration::from_secs(6)).await else {
                assert!(environment.get_monotonic_time() - start_time < Duration::from_millis(200));
                return (priority, None);
            };
            let wait = environment.get_monotonic_time() - start_time;
            environment.sleep(Duration::from_millis(160)).await;
            (priority, Some(wait))
        };
        let outcomes = join_all((0..3_000).map(run_search)).await;
        assert_eq!(gate.state.lock().held_count, 0);
        outcomes
    }

    #[tokio::test(start_paused = true)]
    async fn overload_refuses_repeats_and_never_delays_first_searches_for_long() {
        let priorities = [SearchPriority::FirstHits, SearchPriority::CostlyRepeat];
        let outcomes = offer_twice_the_capacity(|number| priorities[usize::from(number % 4 > 0)]).await;
        for (_, wait) in outcomes.iter().step_by(4) {
            assert!(wait.is_some_and(|wait| wait < Duration::from_millis(400)), "{wait:?}");
        }
        let late_waits: Vec<_> = outcomes[1_500..].iter().filter_map(|outcome| outcome.1).collect();
        assert!(late_waits.len() > 700 && late_waits.iter().all(|wait| wait.as_millis() < 500));
    }

    #[tokio::test(start_paused = true)]
    async fn overload_of_first_searches_starves_no_repeat() {
        let priorities = [SearchPriority::FirstHits, SearchPriority::CostlyRepeat];
        let outcomes = offer_twice_the_capacity(|number| priorities[usize::from(number % 20 == 0)]).await;
        let served_count = outcomes[1_500..].iter().step_by(20).filter_map(|outcome| outcome.1).count();
        assert!(served_count >= 20, "{served_count} of 75");
    }

    /// Expected failure: see `journal/quick-refusals.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a refusal took")]
    async fn refusals_at_the_start_of_an_overload_are_quick() {
        let environment = &Environment::create_seeded(0);
        let gate = &PriorityGate::new(environment, 1);
        let run_search = async |number: u32| {
            environment.sleep(Duration::from_millis(10) * number).await;
            let start_time = environment.get_monotonic_time();
            let Some(permit) = gate.enqueue_search(SearchPriority::default(), 1, true) else { return };
            let permit = permit.wait_for_grant(Duration::from_secs(6)).await;
            let wait = environment.get_monotonic_time() - start_time;
            assert!(permit.is_some() || wait.as_millis() < 250, "a refusal took {wait:?}");
            environment.sleep(Duration::from_millis(100)).await;
        };
        join_all((0..1_000).map(run_search)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn periodic_bursts_do_not_extend_an_overload() {
        let environment = &Environment::create_seeded(0);
        let gate = &PriorityGate::new(environment, 4);
        let run_search = async |_| {
            let permit = gate.enqueue_search(SearchPriority::default(), 1, true)?;
            let _permit = permit.wait_for_grant(Duration::from_secs(6)).await?;
            environment.sleep(Duration::from_millis(20)).await;
            Some(())
        };
        gate.start_overload();
        for burst_number in 0..8 {
            environment.sleep(Duration::from_secs(1)).await;
            let is_answered = join_all((0..50).map(run_search)).await.iter().all(Option::is_some);
            assert_eq!(is_answered, burst_number >= 2, "{burst_number}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiter_lets_the_next_one_pass() {
        let gate = PriorityGate::new(&Environment::create_seeded(0), 4);
        let [held, large, small] =
            [2, 4, 2].map(|count| gate.enqueue_search(SearchPriority::default(), count, true).unwrap());
        drop(large);
        drop((small.wait_for_grant(Duration::ZERO).await.unwrap(), held));
        assert_eq!(gate.state.lock().held_count, 0);
    }
}
