//! Admits searches of many indexes by their index count, before a root or a shard owner works for them.
//!
//! Invariant: a search queues only behind those of its own tenant. See `journal/wide-searches.md`.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, HashMap, Result, format_error};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Searches of fewer indexes are admitted only by the scheduler.
pub(crate) const MIN_WIDE_INDEX_COUNT: usize = 512;
/// The sum over one tenant's running searches on one node. A larger search runs alone.
const MAX_RUNNING_INDEX_COUNT: usize = 8_192;
/// Running and queued, for one tenant on one node.
const MAX_SEARCH_COUNT: usize = 32;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct WideAdmission {
    /// By tenant, with one permit per index.
    semaphores: Mutex<HashMap<Option<String>, Arc<Semaphore>>>,
}

impl WideAdmission {
    /// Fails with `Overloaded` if the queue of `tenant` is full, or after `QUEUE_TIMEOUT`.
    pub(crate) async fn admit_search(
        &self,
        environment: &Environment,
        tenant: Option<String>,
        index_count: usize,
    ) -> Result<OwnedSemaphorePermit> {
        let semaphore = {
            let mut semaphores = self.semaphores.lock();
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            semaphores
                .entry(tenant)
                .or_insert_with(|| Arc::new(Semaphore::new(MAX_RUNNING_INDEX_COUNT)))
                .clone()
        };
        let create_error = || {
            format_error!(
                Overloaded,
                "cannot search {index_count} indexes now: the caller has too many searches of {MIN_WIDE_INDEX_COUNT} or more indexes in progress"
            )
        };
        // The map holds one reference, and each search one.
        if Arc::strong_count(&semaphore) > 1 + MAX_SEARCH_COUNT {
            return Err(create_error());
        }
        let permit = semaphore.acquire_many_owned(index_count.min(MAX_RUNNING_INDEX_COUNT) as u32);
        environment
            .run_with_timeout(QUEUE_TIMEOUT, permit)
            .await
            .and_then(|permit| permit.ok())
            .ok_or_else(create_error)
    }
}
