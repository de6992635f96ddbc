//! Admits the searches of an index that a root searches shard by shard. See `journal/fan-out.md`.
//!
//! Such a search needs an answer from every shard, so a refusal by one replica wastes the work of all the others. Each
//! root therefore bounds its calls in progress. The excess waits here, where it has cost nothing yet, and the replicas'
//! queues stay too short for them to refuse.
//!
//! Invariant: a search is refused only while others are answered. If none is, the cause is an outage and not the load.

use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, format_error};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// About 0.2 s of work for each searcher, if all of them are roots.
const MAX_CALLS_PER_CORE: usize = 128;
/// This many searches run at once, however many shards the index has.
const MIN_SEARCHES_PER_CORE: usize = 4;
/// Outlasts the backlog of a failover or a cold start.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
/// The timeout for `OVERLOAD_PERIOD` after a refusal. In a lasting overload, waiting longer helps nobody.
const OVERLOADED_QUEUE_TIMEOUT: Duration = Duration::from_millis(250);
const OVERLOAD_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct FanOut {
    permits: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    answer_time: MonotonicTime,
    refusal_time: MonotonicTime,
}

impl FanOut {
    pub(crate) fn new(core_count: usize) -> Self {
        Self { permits: Semaphore::new(MAX_CALLS_PER_CORE * core_count), state: Mutex::default() }
    }

    /// Waits for room for `shard_count` calls, for at most `max_timeout`. Returns `None` after a timeout during which
    /// no search was answered.
    pub(crate) async fn admit_search(
        &self,
        environment: &Environment,
        shard_count: usize,
        max_timeout: Duration,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        let is_overloaded =
            environment.get_monotonic_time() - self.state.lock().refusal_time < OVERLOAD_PERIOD;
        let timeout = if is_overloaded { OVERLOADED_QUEUE_TIMEOUT } else { QUEUE_TIMEOUT }.min(max_timeout);
        let permit =
            self.permits.acquire_many(shard_count.min(MAX_CALLS_PER_CORE / MIN_SEARCHES_PER_CORE) as u32);
        if let Some(permit) = environment.run_with_timeout(timeout, permit).await {
            return Ok(permit.ok());
        }
        let (now, mut state) = (environment.get_monotonic_time(), self.state.lock());
        let max_answer_gap = if is_overloaded { QUEUE_TIMEOUT } else { timeout };
        if now - state.answer_time > max_answer_gap {
            return Ok(None);
        }
        state.refusal_time = now;
        Err(format_error!(
            Overloaded,
            "the searchers of the index's {shard_count} shards had no room for the search within {timeout:?}"
        ))
    }

    pub(crate) fn record_answer(&self, now: MonotonicTime) {
        self.state.lock().answer_time = now;
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::ErrorKind;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refuses_waiting_searches_only_while_others_are_answered() {
        let (environment, fan_out) = (&Environment::create_seeded(0), FanOut::new(1));
        let admit_search = || fan_out.admit_search(environment, 32, Duration::MAX);
        let mut permits = futures::future::try_join_all((0..4).map(|_| admit_search())).await.unwrap();
        assert!(permits.iter().all(Option::is_some) && admit_search().await.unwrap().is_none());
        for expected_timeout in [QUEUE_TIMEOUT, OVERLOADED_QUEUE_TIMEOUT] {
            let start_time = environment.get_monotonic_time();
            fan_out.record_answer(start_time + expected_timeout / 2);
            assert_eq!(admit_search().await.unwrap_err().kind, ErrorKind::Overloaded);
            assert_eq!(environment.get_monotonic_time() - start_time, expected_timeout);
        }
        permits.pop();
        assert!(admit_search().await.unwrap().is_some());
    }
}
