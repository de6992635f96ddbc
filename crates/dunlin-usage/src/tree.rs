//! Pulls and sums the batches of a subtree, so that no node receives more than `FAN_OUT` entries per index in a round.
//!
//! Invariant: a relay keeps nothing. If it fails, its subtree's batches stay where they were counted.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member, Membership, Role, RpcServer};
use dunlin_core::codec::{decode_message, encode_message};
use dunlin_core::{CpuPriority, Day, Environment, Result, format_error};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::collector::find_collector;
use crate::ledger::Ledger;
use crate::local::LocalUsage;
use crate::messages::{Batch, KeyAmounts, PullKind, PullRequest, PullSummary, PullTarget};

const FAN_OUT: usize = 8;
const PULL_TIMEOUT: Duration = Duration::from_secs(3);
/// About 0.1 ms of work.
const MAX_INLINE_ENTRY_COUNT: usize = 1_000;
pub(crate) const ENCODED_BYTES_PER_ENTRY: usize = 16;

pub(crate) struct TreeNode {
    pub environment: Environment,
    pub membership: Membership,
    pub local: Mutex<LocalUsage>,
}

pub(crate) fn list_counting_members(state: &ClusterState) -> impl Iterator<Item = &Arc<Member>> {
    state.members.values().filter(|member| member.role != Role::Coordinator)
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

    pub(crate) fn get_today(&self) -> Day {
        Day::from_timestamp(self.environment.get_wall_time())
    }

    pub(crate) fn is_collector(&self, state: &ClusterState) -> bool {
        find_collector(state).is_some_and(|member| member.id == self.membership.get_node_id())
    }

    /// Raises `rotation` after a pull that missed a node, so that an unreachable relay is replaced.
    pub(crate) async fn pull_from_members(
        &self,
        state: &ClusterState,
        ledger: &Ledger,
        provisional_amounts: Arc<KeyAmounts>,
        kind: PullKind,
        rotation: &mut usize,
    ) -> Result<(PullSummary, Batch)> {
        let mut members = Vec::from_iter(list_counting_members(state));
        members.sort_by_key(|member| member.id != self.membership.get_node_id());
        let create_target = |member: &&Arc<Member>| PullTarget {
            node: member.id,
            address: member.rpc_address.clone(),
            stored_number: ledger.get_stored_number(member.id),
        };
        let request = PullRequest {
            targets: members.iter().map(create_target).collect(),
            rotation: *rotation,
            timeout: PULL_TIMEOUT,
            quota_table: ledger.create_quota_table(self.get_today()),
            provisional_amounts,
            kind,
        };
        let (summary, sum) = self.pull_batches(&request).await?;
        *rotation += usize::from(summary.response_count < request.targets.len());
        Ok((summary, sum))
    }

    /// Omits the subtrees that do not answer.
    pub(crate) async fn pull_batches(&self, request: &PullRequest) -> Result<(PullSummary, Batch)> {
        let node_id = self.membership.get_node_id();
        let (own_target, descendants) =
            (request.targets.split_first()).filter(|(target, _)| target.node == node_id).ok_or_else(
                || format_error!(Unavailable, "node {node_id} has replaced the node at this address"),
            )?;
        let (((own_batches, is_current), mut sum), ledger_version) = {
            let (mut local, stored_number) = (self.local.lock(), own_target.stored_number);
            local.update_quota_table(request.quota_table.clone());
            local.provisional_amounts = request.provisional_amounts.clone();
            let counts = match request.kind {
                PullKind::Collection => {
                    (local.advance_batches(&self.environment, stored_number), Batch::default())
                }
                PullKind::Preview => {
                    ((Vec::new(), false), local.preview_counts(&self.environment, stored_number))
                }
            };
            (counts, local.get_ledger_version())
        };
        let current_nodes = Vec::from_iter(is_current.then_some(node_id));
        let batch_numbers = Vec::from_iter(own_batches.last().map(|(number, _)| (node_id, *number)));
        let mut summary = PullSummary { batch_numbers, response_count: 1, current_nodes, ledger_version };
        let subtrees = descendants.chunks(descendants.len().div_ceil(FAN_OUT).max(1));
        let mut calls =
            FuturesUnordered::from_iter(subtrees.map(|subtree| self.call_relay(request, subtree)));
        while let Some(response) = calls.next().await {
            let Ok((subtree_summary, bytes)) = response else { continue };
            summary.batch_numbers.extend(subtree_summary.batch_numbers);
            summary.current_nodes.extend(subtree_summary.current_nodes);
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
            provisional_amounts: parent.provisional_amounts.clone(),
            kind: parent.kind,
        };
        self.membership.get_rpc_client().call(&request.targets[0].address, &request, parent.timeout).await
    }
}
