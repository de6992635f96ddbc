//! Decides whether this node's uploads of data objects or heads fail. The log judges its own uploads.
//!
//! Invariants: a healthy cluster sends no probe. After a failed probe it probes until one passes, so losing the shards
//! does not clear the evidence.

use std::time::Duration;

use dunlin_cluster::{ClusterState, Role};
use parking_lot::Mutex;

use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Uploads are failing after this many consecutive failed probes.
const MIN_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct UploadMonitor {
    /// `None` unless the current series of probes has shown either.
    are_uploads_accepted: Mutex<Option<bool>>,
}

/// Whether the leader may be looking for an indexer whose uploads succeed.
pub(crate) fn needs_upload_tests(cluster: &ClusterState) -> bool {
    cluster.list_members(Role::Indexer).any(|member| member.has_failing_uploads && member.is_live())
}

impl UploadMonitor {
    pub fn are_uploads_accepted(&self) -> Option<bool> {
        *self.are_uploads_accepted.lock()
    }

    pub async fn run_probes(&self, node: &Node) -> std::convert::Infallible {
        let mut failure_count = 0;
        loop {
            node.environment.sleep(PROBE_INTERVAL).await;
            let is_needed = node.store.take_upload_failure()
                || failure_count > 0
                || needs_upload_tests(&node.membership.get_state());
            let result = if is_needed { Box::pin(node.store.probe_uploads()).await } else { None };
            failure_count = match result {
                Some(true) => 0,
                Some(false) => MIN_FAILURE_COUNT.min(failure_count + 1),
                None => failure_count,
            };
            *self.are_uploads_accepted.lock() = if failure_count == MIN_FAILURE_COUNT {
                Some(false)
            } else {
                result.filter(|is_accepted| *is_accepted)
            };
        }
    }
}
