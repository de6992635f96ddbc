//! Counts the lines that a batch stored, for their indexes and the write's API key.
//!
//! Invariant: a batch is counted once, from its owner's outcomes. If its write fails or is cancelled while the batch may have
//! been applied, a background task asks for them, and keeps the batch pending so that no owner forgets them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{ErrorKind, IndexUuid, UsageCounters};
use dunlin_protocol::{BatchOutcome, BatchOutcomesRequest, WriteEffect};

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
    /// Returns whether every batch in doubt has been counted within `timeout`. Call it after the node's last write.
    pub async fn wait_for_uncounted_batches(&self, timeout: Duration) -> bool {
        let all_permits = self.metering_permits.acquire_many(MAX_UNCOUNTED_ITEM_COUNT as u32);
        self.environment.run_with_timeout(timeout, all_permits).await.is_some()
    }

    fn record_lines(
        &self,
        key_id: Option<&str>,
        indexes: impl ExactSizeIterator<Item = IndexUuid>,
        items: impl Iterator<Item = (ItemSize, bool)>,
    ) {
        let mut index_counters = vec![UsageCounters::default(); indexes.len()];
        for ((batch_index, byte_count), _) in items.filter(|(_, is_stored)| *is_stored) {
            let counters = &mut index_counters[batch_index as usize];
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
        let (router, key_id) = (self.router.clone(), self.write.key_id.clone());
        let permit_count = self.plan.items.len().max(MIN_PERMIT_COUNT) as u32;
        let Ok(permit) = router.metering_permits.clone().try_acquire_many_owned(permit_count) else {
            // Otherwise a client could pass its quota by disconnecting.
            if self.is_cancelled {
                let items = self.list_sizes().map(|size| (size, size.1 > 0));
                router.record_lines(key_id.as_deref(), self.list_indexes(), items);
            }
            return;
        };
        let (indexes, sizes) = (Vec::from_iter(self.list_indexes()), Vec::from_iter(self.list_sizes()));
        let (request, operation_counts) = (self.request.clone(), std::mem::take(&mut self.operation_counts));
        self.router.environment.spawn_task(async move {
            let flags = router.fetch_stored_flags(&request, &operation_counts);
            let flags =
                router.environment.run_with_timeout(MAX_POLL_DURATION, flags).await.unwrap_or_default();
            router.record_lines(key_id.as_deref(), indexes.into_iter(), sizes.into_iter().zip(flags));
            drop((pending, permit));
        });
    }
}
