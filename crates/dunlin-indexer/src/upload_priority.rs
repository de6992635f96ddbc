//! Orders a node's uploads while its log is congested: merges yield to commits, and commits to the log.
//! See `journal/upload-priorities.md`.
//!
//! Invariant: the log, probes, RPCs and the commits of moving shards never pass through it. Commits always progress, and a merge waits for at most
//! `MAX_MERGE_DELAY` per part.

use std::time::Duration;

use dunlin_core::Environment;
use dunlin_log::LogWriter;
use tokio::sync::{Semaphore, SemaphorePermit};

const CONGESTED_UPLOAD_COUNT: usize = 1;
const MAX_MERGE_DELAY: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct UploadLimiter {
    environment: Environment,
    permits: Semaphore,
}

impl UploadLimiter {
    pub(crate) fn new(environment: &Environment) -> Self {
        Self { environment: environment.clone(), permits: Semaphore::new(CONGESTED_UPLOAD_COUNT) }
    }

    async fn wait_while(&self, predicate: impl Fn() -> bool) {
        while predicate() {
            self.environment.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None`, without a permit, as soon as `must_queue` is false.
    pub(crate) async fn acquire_commit_permit(
        &self,
        must_queue: impl Fn() -> bool,
    ) -> Option<SemaphorePermit<'_>> {
        tokio::select! {
            biased;
            permit = self.permits.acquire() => permit.ok(),
            () = self.wait_while(must_queue) => None,
        }
    }

    pub(crate) async fn wait_before_merge_part(&self, log: &LogWriter) {
        let must_wait = || log.is_congested() && self.permits.available_permits() < CONGESTED_UPLOAD_COUNT;
        self.environment.run_with_timeout(MAX_MERGE_DELAY, self.wait_while(must_wait)).await;
    }
}
