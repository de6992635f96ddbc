//! Lets one of several equal searches load their views, which may be many megabytes, while the others wait.
//!
//! Invariant: a search that has waited still sends its own check, for the changes since the views that were loaded.

use std::time::Duration;

use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{Environment, HashMap, ShardId};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;

/// A shard, and a hash of its indexes. A collision only delays a search.
type LoadKey = (ShardId, u64);

/// A `watch` channel would wake its waiters in a random order, which a simulation cannot replay.
#[derive(Default)]
pub(crate) struct FirstLoads(Mutex<HashMap<LoadKey, Shared<oneshot::Receiver<()>>>>);

/// Drop it once the views are cached.
pub(crate) struct LoadGuard<'a> {
    loads: &'a FirstLoads,
    key: LoadKey,
    _sender: oneshot::Sender<()>,
}

impl FirstLoads {
    /// Returns `None` if another load was in progress: after its end, or after half of the check's `timeout`.
    pub(crate) async fn begin_load(
        &self,
        environment: &Environment,
        key: LoadKey,
        timeout: Duration,
    ) -> Option<LoadGuard<'_>> {
        let receiver = {
            let mut receivers = self.0.lock();
            let Some(receiver) = receivers.get(&key) else {
                let (sender, receiver) = oneshot::channel();
                receivers.insert(key, receiver.shared());
                return Some(LoadGuard { loads: self, key, _sender: sender });
            };
            receiver.clone()
        };
        environment.run_with_timeout(timeout.min(VIEW_TIMEOUT) / 2, receiver).await;
        None
    }
}

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        self.loads.0.lock().remove(&self.key);
    }
}
