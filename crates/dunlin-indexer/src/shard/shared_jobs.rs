//! Lets the view checks that need the same work on an index share one pool job.
//!
//! Invariants: an index is in at most one running job, however many checks wait and for however long. A job's result is
//! applied even if the check that started it is cancelled. See `journal/bugs/wide-searches-hang-after-shard-moves.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{Environment, HashMap, IndexUuid, Result, format_error};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;

/// The first index of a running job, which identifies it, and its end.
type RunningJob = (IndexUuid, Shared<oneshot::Receiver<()>>);

#[derive(Clone, Default)]
pub(super) struct SharedJobs(Arc<Mutex<HashMap<IndexUuid, RunningJob>>>);

/// Ends a job when dropped, also after a panic.
struct JobGuard {
    jobs: SharedJobs,
    uuids: Vec<IndexUuid>,
    _sender: oneshot::Sender<()>,
}

impl Drop for JobGuard {
    fn drop(&mut self) {
        let mut jobs = self.jobs.0.lock();
        self.uuids.iter().for_each(|uuid| drop(jobs.remove(uuid)));
    }
}

impl SharedJobs {
    /// Starts a job for those of `uuids` that are in none, and waits until all their jobs have ended. Returns that job's
    /// output, or the default without one, and the indexes of the other jobs. A job must wait only for the CPU pool.
    pub(super) async fn run_job<
        T: Default + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        environment: &Environment,
        uuids: Vec<IndexUuid>,
        create_job: impl FnOnce(Vec<IndexUuid>) -> F,
    ) -> Result<(T, Vec<IndexUuid>)> {
        let (sender, receiver) = oneshot::channel();
        let (own_uuids, shared_uuids, other_jobs) = {
            let (mut jobs, end) = (self.0.lock(), receiver.shared());
            let (shared, own): (Vec<_>, Vec<_>) = uuids.into_iter().partition(|uuid| jobs.contains_key(uuid));
            let other_jobs: BTreeMap<_, _> =
                shared.iter().filter_map(|uuid| jobs.get(uuid).cloned()).collect();
            jobs.extend(own.iter().map(|uuid| (*uuid, (own[0], end.clone()))));
            (own, shared, other_jobs)
        };
        let mut output = T::default();
        if !own_uuids.is_empty() {
            let guard = JobGuard { jobs: self.clone(), uuids: own_uuids.clone(), _sender: sender };
            let (sender, receiver) = oneshot::channel();
            environment.spawn_task(create_job(own_uuids).map(|result| {
                drop(guard);
                drop(sender.send(result));
            }));
            output = receiver.await.map_err(|_| format_error!(Unavailable, "the indexer has stopped"))??;
        }
        for end in other_jobs.into_values() {
            let _ = end.await;
        }
        Ok((output, shared_uuids))
    }
}
