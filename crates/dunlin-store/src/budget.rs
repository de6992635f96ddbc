//! Limits this node's concurrent reads of each prefix: halved on throttling, raised by one per round trip.
//!
//! Invariants: a permit is released when it is dropped, even if its waiter was cancelled. Waiters are
//! served by priority and then in order of arrival. Each priority's queue is bounded.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::layout::get_rate_prefix;

const MAX_CONCURRENCY: f64 = 128.0;
const MAX_QUEUE_LENGTH: usize = 4096;
/// Throttled responses within one round trip have one cause, so they lower the limit once.
pub(crate) const DECREASE_INTERVAL: Duration = Duration::from_millis(300);
/// For this long after a throttled response, reads are neither hedged nor duplicated.
const HEDGE_SUSPENSION: Duration = Duration::from_secs(2);
/// After this long without a throttled response, the limit returns to `MAX_CONCURRENCY`.
const RESET_INTERVAL: Duration = Duration::from_secs(10);

/// The order in which reads leave the queue of a prefix that is at its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadPriority {
    /// Heads, log replay and searches of recent data.
    #[default]
    High,
    /// Searches of older data.
    Normal,
    /// Merges, prefetches and sweeps.
    Low,
}

#[derive(Default)]
pub(crate) struct ReadBudgets(Mutex<HashMap<String, Arc<ReadBudget>>>);

impl ReadBudgets {
    /// The map stays small because the key layout has a fixed set of prefixes.
    pub(crate) fn get_budget(&self, key: &str) -> Arc<ReadBudget> {
        Arc::clone(
            self.0
                .lock()
                .entry(get_rate_prefix(key).to_owned())
                .or_insert_with(|| Arc::new(ReadBudget::new(MAX_CONCURRENCY as usize))),
        )
    }
}

pub(crate) struct ReadBudget(Mutex<State>);

#[derive(Default)]
struct State {
    /// `None` while the prefix has not been throttled for `RESET_INTERVAL`.
    throttling: Option<Throttling>,
    permit_count: usize,
    max_permit_count: usize,
    queues: [VecDeque<oneshot::Sender<ReadPermit>>; 3],
}

struct Throttling {
    limit: f64,
    decrease_time: MonotonicTime,
}

impl State {
    fn has_capacity(&self) -> bool {
        let limit = self.throttling.as_ref().map_or(MAX_CONCURRENCY, |throttling| throttling.limit);
        self.permit_count < self.max_permit_count.min(limit as usize)
    }
}

pub(crate) struct ReadPermit(Arc<ReadBudget>);

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let budget = &self.0;
        let mut state = budget.0.lock();
        state.permit_count -= 1;
        let mut waiters = Vec::new();
        while state.has_capacity()
            && let Some(waiter) = state.queues.iter_mut().find_map(VecDeque::pop_front)
        {
            if !waiter.is_closed() {
                state.permit_count += 1;
                waiters.push(waiter);
            }
        }
        // A failed send drops its permit, which locks the state again.
        drop(state);
        for waiter in waiters {
            let _ = waiter.send(Self(Arc::clone(budget)));
        }
    }
}

impl ReadBudget {
    pub(crate) fn new(max_permit_count: usize) -> Self {
        Self(Mutex::new(State { max_permit_count, ..State::default() }))
    }

    pub(crate) fn is_at_lowest_limit(&self) -> bool {
        self.0.lock().throttling.as_ref().is_some_and(|throttling| throttling.limit < 2.0)
    }

    /// Returns `None` if the queue of `priority` is full.
    pub(crate) async fn acquire_permit(self: &Arc<Self>, priority: ReadPriority) -> Option<ReadPermit> {
        let receiver = {
            let mut state = self.0.lock();
            if state.has_capacity() && state.queues.iter().all(VecDeque::is_empty) {
                state.permit_count += 1;
                return Some(ReadPermit(Arc::clone(self)));
            }
            let queue = &mut state.queues[priority as usize];
            while queue.front().is_some_and(oneshot::Sender::is_closed) {
                queue.pop_front();
            }
            if queue.len() >= MAX_QUEUE_LENGTH {
                return None;
            }
            let (sender, receiver) = oneshot::channel();
            queue.push_back(sender);
            receiver
        };
        receiver.await.ok()
    }

    pub(crate) fn record_throttling(&self, now: MonotonicTime) {
        let mut state = self.0.lock();
        let limit = match &state.throttling {
            Some(throttling) if now - throttling.decrease_time < DECREASE_INTERVAL => return,
            Some(throttling) => throttling.limit,
            None => MAX_CONCURRENCY,
        };
        let limit = (limit.min(state.permit_count as f64) / 2.0).max(1.0);
        state.throttling = Some(Throttling { limit, decrease_time: now });
    }

    pub(crate) fn record_success(&self, now: MonotonicTime) {
        let mut state = self.0.lock();
        state.throttling.take_if(|throttling| now - throttling.decrease_time >= RESET_INTERVAL);
        if let Some(throttling) = &mut state.throttling {
            throttling.limit = (throttling.limit + 1.0 / throttling.limit).min(MAX_CONCURRENCY);
        }
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.0.lock().queues.iter().any(|queue| !queue.is_empty())
    }

    pub(crate) fn is_throttled(&self, now: MonotonicTime) -> bool {
        self.0.lock().throttling.as_ref().is_some_and(|state| now - state.decrease_time < HEDGE_SUSPENSION)
    }
}
