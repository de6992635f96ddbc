//! Admits searches of many indexes by their index count, before a root or a shard owner works for them.
//!
//! Invariant: a search queues only behind those of its own tenant. See `journal/wide-searches.md`.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, HashMap, Result, TaskGuard, format_error};
use dunlin_scheduler::{PriorityGate, SearchPriority};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Searches of fewer indexes are admitted only by the scheduler.
pub(crate) const MIN_WIDE_INDEX_COUNT: usize = 512;
/// The sum over one tenant's admitted searches on one node. A larger search runs alone.
const MAX_RUNNING_INDEX_COUNT: usize = 32_768;
/// A tenant's queue on one node holds this many times as much.
const QUEUE_FACTOR: usize = 8;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
/// The work per index is at a search's start. A longer one mostly waits for the store, so it counts separately.
const MAX_START_DURATION: Duration = Duration::from_secs(2);
/// The sum over those searches. Further ones keep the permits of their start.
const MAX_LONG_INDEX_COUNT: usize = MAX_RUNNING_INDEX_COUNT;

/// Each has one permit per index.
struct TenantPermits {
    running: Arc<PriorityGate>,
    long: Semaphore,
    queued: Semaphore,
}

#[derive(Default)]
pub(crate) struct WideAdmission {
    tenants: Mutex<HashMap<Option<String>, Arc<TenantPermits>>>,
}

impl WideAdmission {
    /// The search counts until the guard is dropped. Fails with `Overloaded` if the queue of `tenant` is full or
    /// keeps growing, or after `QUEUE_TIMEOUT`.
    pub(crate) async fn admit_search(
        &self,
        environment: &Environment,
        tenant: Option<String>,
        index_count: usize,
    ) -> Result<TaskGuard> {
        let permits = {
            let mut tenants = self.tenants.lock();
            tenants.retain(|_, permits| Arc::strong_count(permits) > 1);
            let create_permits = || TenantPermits {
                running: PriorityGate::new(environment, MAX_RUNNING_INDEX_COUNT),
                long: Semaphore::new(MAX_LONG_INDEX_COUNT),
                queued: Semaphore::new(QUEUE_FACTOR * MAX_RUNNING_INDEX_COUNT),
            };
            tenants.entry(tenant).or_insert_with(|| Arc::new(create_permits())).clone()
        };
        let create_error = || {
            format_error!(
                Overloaded,
                "cannot search {index_count} indexes now: the caller has too many searches of {MIN_WIDE_INDEX_COUNT} or more indexes in progress"
            )
        };
        let permit_count = index_count.min(MAX_RUNNING_INDEX_COUNT) as u32;
        let queue_permit = permits.queued.try_acquire_many(permit_count).map_err(|_| create_error())?;
        let permit = permits.running.enqueue_search(SearchPriority::default(), index_count, true);
        let permit =
            permit.ok_or_else(create_error)?.wait_for_grant(QUEUE_TIMEOUT).await.ok_or_else(create_error)?;
        drop(queue_permit);
        let timer_environment = environment.clone();
        Ok(environment.spawn_guarded_task(async move {
            timer_environment.sleep(MAX_START_DURATION).await;
            let _long_permit = permits.long.acquire_many(permit_count).await;
            drop(permit);
            std::future::pending().await
        }))
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::ErrorKind;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queues_and_refuses_only_the_searches_of_the_busy_tenant() {
        let (environment, admission) = (&Environment::create_seeded(0), WideAdmission::default());
        let start_time = environment.get_monotonic_time();
        let admit_search = async |tenant: &str| {
            let result = admission.admit_search(environment, Some(tenant.to_owned()), 40_000).await;
            (result, (environment.get_monotonic_time() - start_time).as_secs())
        };
        // No search ends, so the second keeps the permits of its start.
        let outcomes = join_all(["busy"; 10].into_iter().chain(["other"]).map(admit_search)).await;
        let outcomes = Vec::from_iter(
            outcomes
                .iter()
                .map(|(result, seconds)| (result.as_ref().err().map(|error| error.kind), *seconds)),
        );
        assert_eq!(outcomes[..2], [0, 2].map(|seconds| (None, seconds)));
        assert_eq!(outcomes[2..9], [(Some(ErrorKind::Overloaded), 6); 7]);
        assert_eq!(outcomes[9..], [(Some(ErrorKind::Overloaded), 0), (None, 0)]);
    }
}
