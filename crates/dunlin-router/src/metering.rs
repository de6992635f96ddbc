//! Counts the lines that a batch stored, for their indexes and the write's API key.
//!
//! Invariant: a batch is counted once, from its owner's outcomes. If its write fails or is cancelled while the batch may have
//! been applied, a background task asks for them, and keeps the batch pending so that no owner forgets them. A draining node
//! hands that task to another node, and stops its own before that.

use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_cluster::{Role, RpcServer};
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{ErrorKind, IndexUuid, Result, UsageCounters, format_error};
use dunlin_protocol::{BatchOutcome, BatchOutcomesRequest, WriteEffect, declare_rpc};
use serde::{Deserialize, Serialize};

use crate::batch::BatchPlan;
use crate::delivery::Delivery;
use crate::pending::PendingBatch;
use crate::{BulkWrite, ItemAction, Router};

/// Of all batches whose outcomes are being fetched.
pub(crate) const MAX_UNCOUNTED_ITEM_COUNT: usize = 2 << 20;
/// A smaller batch takes this many permits, which bounds the number of tasks.
const MIN_PERMIT_COUNT: usize = 1 << 10;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Below the time for which an owner keeps a sender's outcomes.
const MAX_POLL_DURATION: Duration = Duration::from_secs(50 * 60);

/// An item's index in `BatchPlan::indexes`, and its bytes. A delete has none.
type ItemSize = (u32, u32);

/// What counting the batches of `request` needs. As a request, it asks its receiver to count them.
#[derive(Serialize, Deserialize)]
struct UncountedBatches {
    request: BatchOutcomesRequest,
    operation_counts: Vec<usize>,
    key_id: Option<String>,
    indexes: Vec<IndexUuid>,
    sizes: Vec<ItemSize>,
}

declare_rpc!(450, UncountedBatches => ());

/// Dropping it before `count_outcomes` fetches the outcomes of a batch that is in doubt.
pub(crate) struct BatchMeter<'a> {
    pub router: &'a Router,
    pub write: &'a BulkWrite,
    pub plan: &'a BatchPlan,
    pub delivery: &'a Delivery,
    pub request: BatchOutcomesRequest,
    /// For each batch of `request`.
    pub operation_counts: Vec<usize>,
    pub pending: Option<PendingBatch>,
    /// Cleared once the delivery has ended.
    pub is_cancelled: bool,
}

/// Whether each operation stored a line. It ends at the first operation that was not logged.
fn list_stored_flags(outcomes: &[BatchOutcome], operation_counts: &[usize]) -> impl Iterator<Item = bool> {
    let results =
        outcomes.iter().zip(operation_counts).flat_map(|(outcome, &count)| outcome.expand_outcomes(count));
    results
        .take_while(|result| !result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown))
        .map(|result| {
            result.is_ok_and(|receipt| matches!(receipt.effect, WriteEffect::Created | WriteEffect::Updated))
        })
}

impl Router {
    /// Lets draining nodes hand over their batches in doubt.
    pub fn serve_peers(&self, server: &RpcServer) {
        let router = self.clone();
        server.register_handler(move |batches| std::future::ready(router.start_counting(batches, None)));
    }

    /// Returns whether every batch in doubt has been counted or handed over within `timeout`. Call it after the node's last write.
    pub async fn wait_for_uncounted_batches(&self, timeout: Duration) -> bool {
        self.is_draining.store(true, Ordering::Relaxed);
        let all_permits = self.metering_permits.acquire_many(MAX_UNCOUNTED_ITEM_COUNT as u32);
        self.environment.run_with_timeout(timeout, all_permits).await.is_some()
    }

    fn start_counting(&self, batches: UncountedBatches, pending: Option<PendingBatch>) -> Result<()> {
        let permit_count = batches.sizes.len().max(MIN_PERMIT_COUNT) as u32;
        let permit =
            self.metering_permits.clone().try_acquire_many_owned(permit_count).map_err(|_| {
                format_error!(Overloaded, "{MAX_UNCOUNTED_ITEM_COUNT} items wait to be counted")
            })?;
        let router = self.clone();
        self.environment.spawn_task(async move {
            router.environment.run_with_timeout(MAX_POLL_DURATION, router.count_batches(&batches)).await;
            drop((pending, permit));
        });
        Ok(())
    }

    async fn count_batches(&self, batches: &UncountedBatches) {
        let mut fetch = std::pin::pin!(self.fetch_stored_flags(&batches.request, &batches.operation_counts));
        loop {
            if let Some(flags) = self.environment.run_with_timeout(POLL_INTERVAL, &mut fetch).await {
                let items = batches.sizes.iter().copied().zip(flags);
                return self.record_lines(batches.key_id.as_deref(), batches.indexes.iter().copied(), items);
            }
            if self.is_draining.load(Ordering::Relaxed) && self.hand_over_batches(batches).await {
                return;
            }
        }
    }

    /// Returns whether another node may count `batches`.
    async fn hand_over_batches(&self, batches: &UncountedBatches) -> bool {
        let state = self.membership.get_state();
        let members = state.list_members(Role::Indexer).chain(state.list_members(Role::Searcher));
        let peers = Vec::from_iter(
            members.filter(|member| member.can_take_work() && member.id != self.membership.get_node_id()),
        );
        let Some(index) = (self.environment.generate_random_u64() as usize).checked_rem(peers.len()) else {
            return false;
        };
        let result =
            self.membership.get_rpc_client().call(&peers[index].rpc_address, batches, WRITE_TIMEOUT).await;
        result.err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown)
    }

    fn record_lines(
        &self,
        key_id: Option<&str>,
        indexes: impl ExactSizeIterator<Item = IndexUuid>,
        items: impl Iterator<Item = (ItemSize, bool)>,
    ) {
        let mut index_counters = vec![UsageCounters::default(); indexes.len()];
        for ((batch_index, byte_count), _) in items.filter(|(_, is_stored)| *is_stored) {
            let Some(counters) = index_counters.get_mut(batch_index as usize) else { continue };
            counters.line_count += 1;
            counters.ingested_bytes += u64::from(byte_count);
        }
        self.environment.record_usage(|usage| {
            let mut total = UsageCounters::default();
            for (index, counters) in
                indexes.zip(index_counters).filter(|(_, counters)| counters.line_count > 0)
            {
                usage.add_to_index(index, counters);
                total += counters;
            }
            usage.add_to_key(key_id, total);
        });
    }

    /// Returns `list_stored_flags` once no attempt of the batches can log more.
    async fn fetch_stored_flags(
        &self,
        request: &BatchOutcomesRequest,
        operation_counts: &[usize],
    ) -> Vec<bool> {
        let start_time = self.environment.get_monotonic_time();
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let now = self.environment.get_monotonic_time();
            if let Ok(Some(outcomes)) =
                self.membership.call_shard_owner(request.shard, request, now + WRITE_TIMEOUT).await
            {
                let flags = Vec::from_iter(list_stored_flags(&outcomes, operation_counts));
                // An attempt may still be in transit.
                if flags.len() == operation_counts.iter().sum::<usize>() || now - start_time > WRITE_TIMEOUT {
                    return flags;
                }
            }
        }
    }
}

impl BatchMeter<'_> {
    fn list_indexes(&self) -> impl ExactSizeIterator<Item = IndexUuid> {
        self.plan.indexes.iter().map(|index| index.uuid)
    }

    fn list_sizes(&self) -> impl Iterator<Item = ItemSize> {
        self.plan.items.iter().map(|planned| {
            let item = &self.write.items[planned.item_index];
            let byte_count = match &item.action {
                ItemAction::Delete => 0,
                ItemAction::Update { upsert: Some(upsert), .. } => item.source.len().max(upsert.len()),
                _ => item.source.len(),
            };
            (planned.batch_index, byte_count as u32)
        })
    }

    pub fn count_outcomes(mut self, outcomes: &[BatchOutcome]) {
        self.pending = None;
        let items = self.list_sizes().zip(list_stored_flags(outcomes, &self.operation_counts));
        self.router.record_lines(self.write.key_id.as_deref(), self.list_indexes(), items);
    }
}

impl Drop for BatchMeter<'_> {
    fn drop(&mut self) {
        let Some(pending) = self.pending.take() else { return };
        if !self.delivery.is_in_doubt.load(Ordering::Relaxed)
            || self.list_sizes().all(|(_, byte_count)| byte_count == 0)
        {
            return;
        }
        let batches = UncountedBatches {
            request: self.request.clone(),
            operation_counts: std::mem::take(&mut self.operation_counts),
            key_id: self.write.key_id.clone(),
            indexes: self.list_indexes().collect(),
            sizes: self.list_sizes().collect(),
        };
        if self.router.start_counting(batches, Some(pending)).is_err() && self.is_cancelled {
            // Otherwise a client could pass its quota by disconnecting.
            let items = self.list_sizes().map(|size| (size, size.1 > 0));
            self.router.record_lines(self.write.key_id.as_deref(), self.list_indexes(), items);
        }
    }
}
