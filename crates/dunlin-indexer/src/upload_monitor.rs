//! Decides whether this node's uploads of data objects or heads fail. The log judges its own uploads.
//!
//! Invariants: a healthy cluster sends no probe. After a failed probe it probes until one passes, so losing the shards
//! does not clear the evidence.
//!
//! Small probes miss a fault that depends on an upload's length. So a stalled upload of any kind is repeated as a probe
//! by a peer and by this node, and fails if only the peer's is fast. See `journal/upload-comparison.md`.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dunlin_cluster::{Address, ClusterState, Role};
use dunlin_core::{Result, format_error};
use dunlin_protocol::declare_rpc;
use dunlin_store::UploadSample;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Uploads are failing after this many consecutive failed probes.
const MIN_FAILURE_COUNT: u32 = 3;

const STALL_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An upload is compared after this long without an answer, and this node's probes get at least as long.
const STALL_DURATION: Duration = Duration::from_secs(4);
/// The delay after a comparison without a result doubles up to this, since the whole store may lack bandwidth.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(16);
/// Of each of a peer's probes.
const PEER_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The lengths of those probes are the sample's divided by these, so a store without spare bandwidth gets a short one only.
const LENGTH_DIVISORS: [u64; 4] = [512, 64, 8, 1];
const MIN_PARTIAL_PROBE_BYTES: u64 = 8 << 10;
/// This node's probes get this multiple of the peer's duration. It exceeds the number of a stalled log's concurrent
/// attempts, so a link that is as narrow as the peer's is no fault.
const DURATION_FACTOR: u32 = 10;
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The response is the duration of the receiver's probe, or `None` if that failed.
#[derive(Serialize, Deserialize)]
pub(crate) struct UploadProbeRequest {
    sample: UploadSample,
}

declare_rpc!(137, UploadProbeRequest => Option<Duration>);

pub(crate) async fn answer_probe_request(
    node: &Node,
    request: UploadProbeRequest,
) -> Result<Option<Duration>> {
    let _guard = (node.peer_probe_lock.try_lock())
        .map_err(|_| format_error!(Overloaded, "an upload probe for another indexer is running"))?;
    let mut duration = None;
    for divisor in LENGTH_DIVISORS {
        let sample =
            UploadSample { byte_count: request.sample.byte_count / divisor, ..request.sample.clone() };
        if divisor == 1 || sample.byte_count >= MIN_PARTIAL_PROBE_BYTES {
            let start_time = node.get_time();
            if !node.store.probe_similar_upload(&sample, PEER_PROBE_TIMEOUT).await {
                return Ok(None);
            }
            duration = Some(node.get_time() - start_time);
        }
    }
    Ok(duration)
}

/// The other indexers that could take this node's shards.
fn list_peers(node: &Node) -> Vec<Address> {
    let (cluster, node_id) = (node.membership.get_state(), node.membership.get_node_id());
    let peers = cluster.list_members(Role::Indexer).filter(|peer| peer.id != node_id && peer.can_take_work());
    peers.map(|peer| peer.rpc_address.clone()).collect()
}

/// The duration of a random peer's probe that resembles `sample`.
async fn measure_peer_upload(node: &Node, sample: &UploadSample) -> Option<Duration> {
    let peers = list_peers(node);
    let peer = &peers[node.environment.generate_random_u64().checked_rem(peers.len() as u64)? as usize];
    let (request, timeout) =
        (UploadProbeRequest { sample: sample.clone() }, PEER_PROBE_TIMEOUT * LENGTH_DIVISORS.len() as u32);
    node.membership.get_rpc_client().call(peer, &request, timeout).await.ok()?
}

/// Whether any of this node's probes that resemble `sample` passes within `timeout`.
async fn can_upload(node: &Node, sample: &UploadSample, timeout: Duration) -> bool {
    let probe_until_success = async {
        while !node.store.probe_similar_upload(sample, timeout).await {
            node.environment.sleep(PROBE_RETRY_DELAY).await;
        }
    };
    node.environment.run_with_timeout(timeout, probe_until_success).await.is_some()
}

#[derive(Default)]
pub(crate) struct UploadMonitor {
    /// `None` unless the current series of probes has shown either.
    are_uploads_accepted: Mutex<Option<bool>>,
    has_failed_comparison: AtomicBool,
}

/// Whether the leader may be looking for an indexer whose uploads succeed.
pub(crate) fn needs_upload_tests(cluster: &ClusterState) -> bool {
    cluster.list_members(Role::Indexer).any(|member| member.has_failing_uploads && member.is_live())
}

impl UploadMonitor {
    pub fn are_uploads_accepted(&self) -> Option<bool> {
        if self.has_failed_comparison.load(Ordering::Relaxed) {
            return Some(false);
        }
        *self.are_uploads_accepted.lock()
    }

    pub async fn run_comparisons(&self, node: &Node) -> Infallible {
        let mut delay = STALL_POLL_INTERVAL;
        loop {
            node.environment.sleep(delay).await;
            let Some(sample) = node.store.list_stalled_uploads(STALL_DURATION).into_iter().next() else {
                delay = STALL_POLL_INTERVAL;
                continue;
            };
            Box::pin(self.compare_uploads(node, &sample)).await;
            node.store.forget_stalled_upload(&sample);
            delay = MAX_COMPARISON_DELAY.min(delay * 2);
        }
    }

    /// After a failed comparison, it returns once this node can upload `sample`, or has no peer.
    async fn compare_uploads(&self, node: &Node, sample: &UploadSample) {
        let Some(peer_duration) = measure_peer_upload(node, sample).await else { return };
        let timeout = STALL_DURATION.max(peer_duration.min(PEER_PROBE_TIMEOUT) * DURATION_FACTOR);
        // If reads fail too, the node has lost a store. That is reported by other probes, and has no backoff.
        if can_upload(node, sample, timeout).await
            || !node.store.probe_similar_read(sample).await
            || !node.store.list_stalled_uploads(STALL_DURATION).contains(sample)
        {
            return;
        }
        tracing::warn!(
            ?sample,
            ?peer_duration,
            ?timeout,
            "only this indexer cannot complete an upload in time"
        );
        self.has_failed_comparison.store(true, Ordering::Relaxed);
        while !list_peers(node).is_empty() && !can_upload(node, sample, timeout).await {}
        self.has_failed_comparison.store(false, Ordering::Relaxed);
    }

    pub async fn run_probes(&self, node: &Node) -> Infallible {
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
