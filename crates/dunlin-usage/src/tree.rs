//! Pulls and sums the batches of a subtree, so that no node receives more than `FAN_OUT` entries per index in a round.
//!
//! Invariant: a relay keeps nothing. If it fails, its subtree's batches stay where they were counted.

use std::sync::Arc;

use dunlin_cluster::{Membership, RpcServer};
use dunlin_core::codec::{decode_message, encode_message};
use dunlin_core::{CpuPriority, Environment, Result, format_error};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::local::LocalUsage;
use crate::messages::{Batch, PullRequest, PullSummary, PullTarget};

const FAN_OUT: usize = 8;
/// About 0.1 ms of work.
const MAX_INLINE_ENTRY_COUNT: usize = 1_000;
pub(crate) const ENCODED_BYTES_PER_ENTRY: usize = 16;

pub(crate) struct TreeNode {
    pub environment: Environment,
    pub membership: Membership,
    pub local: Mutex<LocalUsage>,
}

impl TreeNode {
    pub(crate) fn start(environment: &Environment, membership: Membership, server: &RpcServer) -> Arc<Self> {
        let node = Arc::new(Self { environment: environment.clone(), membership, local: Mutex::default() });
        let weak_node = Arc::downgrade(&node);
        server.register_handler(move |request: PullRequest| {
            let node = weak_node.upgrade();
            async move {
                let node = node.ok_or_else(|| format_error!(Unavailable, "the node has stopped"))?;
                let (summary, sum) = node.pull_batches(&request).await?;
                let bytes = node.run_sized_job(sum.count_entries(), move || encode_message(&sum)).await?;
                Ok((summary, bytes.into()))
            }
        });
        node
    }

    /// Runs `job` on the CPU pool if `entry_count` is large. The background pool could hold it behind a merge.
    pub(crate) async fn run_sized_job<T: Send + 'static>(
        &self,
        entry_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if entry_count <= MAX_INLINE_ENTRY_COUNT {
            return job();
        }
        self.environment.run_on_cpu_pool(CpuPriority::Foreground, job).await?
    }

    /// Omits the subtrees that do not answer.
    pub(crate) async fn pull_batches(&self, request: &PullRequest) -> Result<(PullSummary, Batch)> {
        let node_id = self.membership.get_node_id();
        let (own_target, descendants) =
            (request.targets.split_first()).filter(|(target, _)| target.node == node_id).ok_or_else(
                || format_error!(Unavailable, "node {node_id} has replaced the node at this address"),
            )?;
        let (own_batches, ledger_version) = {
            let mut local = self.local.lock();
            local.update_quota_table(request.quota_table.clone());
            (local.advance_batches(&self.environment, own_target.stored_number), local.get_ledger_version())
        };
        let batch_numbers = Vec::from_iter(own_batches.last().map(|(number, _)| (node_id, *number)));
        let mut summary = PullSummary { batch_numbers, response_count: 1, ledger_version };
        let mut sum = Batch::default();
        let subtrees = descendants.chunks(descendants.len().div_ceil(FAN_OUT).max(1));
        let mut calls =
            FuturesUnordered::from_iter(subtrees.map(|subtree| self.call_relay(request, subtree)));
        while let Some(response) = calls.next().await {
            let Ok((subtree_summary, bytes)) = response else { continue };
            summary.batch_numbers.extend(subtree_summary.batch_numbers);
            summary.response_count += subtree_summary.response_count;
            summary.ledger_version = summary.ledger_version.max(subtree_summary.ledger_version);
            let entry_count = bytes.len() / ENCODED_BYTES_PER_ENTRY;
            let merge_response = move || {
                sum.merge_batch(&decode_message(&bytes)?);
                Ok(sum)
            };
            sum = self.run_sized_job(entry_count, merge_response).await?;
        }
        let entry_count = own_batches.iter().map(|(_, batch)| batch.count_entries()).sum();
        let merge_own_batches = move || {
            own_batches.iter().for_each(|(_, batch)| sum.merge_batch(batch));
            Ok((summary, sum))
        };
        self.run_sized_job(entry_count, merge_own_batches).await
    }

    async fn call_relay(
        &self,
        parent: &PullRequest,
        subtree: &[PullTarget],
    ) -> Result<(PullSummary, bytes::Bytes)> {
        let mut targets = subtree.to_vec();
        targets.swap(0, parent.rotation % subtree.len());
        let request = PullRequest {
            targets,
            rotation: parent.rotation,
            timeout: parent.timeout * 3 / 4,
            quota_table: parent.quota_table.clone(),
        };
        self.membership.get_rpc_client().call(&request.targets[0].address, &request, parent.timeout).await
    }
}
