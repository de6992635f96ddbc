//! Admits or refuses a write as a whole, before it costs any validation or transfer.
//!
//! Invariant: no batch of a write is sent until each of its shards has admitted it, or has recently reported ample
//! headroom. So a busy, healthy cluster sends no extra request, and an overloaded one writes nothing of a refused bulk.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{Error, ErrorKind, HashMap, MonotonicTime, Result, ShardId};
use dunlin_protocol::{BatchSummary, CheckAdmissionRequest, Headroom};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::batch::BatchPlan;
use crate::{BulkWrite, ItemAction, Router};

/// Counted from when the request was sent, so a slow response grants nothing.
const HEADROOM_LIFETIME: Duration = Duration::from_secs(1);
/// Headroom does not cover the memory of tombstones, so a write with this many deletes always asks its shards.
const MIN_CHECKED_DELETE_COUNT: usize = 128;

pub(crate) fn has_many_deletes(write: &BulkWrite) -> bool {
    let mut deletes = write.items.iter().filter(|item| matches!(item.action, ItemAction::Delete));
    deletes.nth(MIN_CHECKED_DELETE_COUNT - 1).is_some()
}

/// Until when each shard counts as having ample headroom.
#[derive(Default)]
pub(crate) struct HeadroomCache(Mutex<HashMap<ShardId, MonotonicTime>>);

impl HeadroomCache {
    pub fn record_headroom(&self, shard: ShardId, headroom: Headroom, send_time: MonotonicTime) {
        match headroom {
            Headroom::Ample => self.0.lock().insert(shard, send_time + HEADROOM_LIFETIME),
            Headroom::Low => self.0.lock().remove(&shard),
        };
    }

    pub fn is_ample(&self, shards: impl IntoIterator<Item = ShardId>, now: MonotonicTime) -> bool {
        let end_times = self.0.lock();
        shards.into_iter().all(|shard| end_times.get(&shard).is_some_and(|&end_time| now < end_time))
    }
}

fn summarize_plan(plan: &BatchPlan, write: &BulkWrite) -> BatchSummary {
    let operation_counts = plan.indexes.iter().map(|index| (index.uuid, 0)).collect();
    let mut summary = BatchSummary { operation_counts, tenant: write.tenant, ..BatchSummary::default() };
    for planned in &plan.items {
        let item = &write.items[planned.item_index];
        if let (ItemAction::Delete, Some(id)) = (&item.action, &item.id) {
            summary.delete_count += 1;
            summary.deleted_id_bytes += id.len();
        }
        summary.byte_count += item.source.len();
        summary.operation_counts[planned.batch_index as usize].1 += 1;
    }
    summary
}

impl Router {
    /// Fails with `Overloaded` as soon as one shard refuses, or at `deadline`.
    pub(crate) async fn admit_batches(
        &self,
        plans: &BTreeMap<ShardId, BatchPlan>,
        write: &BulkWrite,
        deadline: MonotonicTime,
    ) -> Result<()> {
        let (now, mut checks) = (self.environment.get_monotonic_time(), FuturesUnordered::new());
        let is_check_required = plans.len() > 1 && has_many_deletes(write);
        for (&shard, plan) in plans {
            if is_check_required || !self.headroom.is_ample([shard], now) {
                let request = CheckAdmissionRequest { shard, batch: Some(summarize_plan(plan, write)) };
                checks.push(self.check_admission(request, deadline));
            }
        }
        while let Some(result) = checks.next().await {
            result.map_err(|error| Error { kind: ErrorKind::Overloaded, ..error })?;
        }
        Ok(())
    }

    async fn check_admission(&self, request: CheckAdmissionRequest, deadline: MonotonicTime) -> Result<()> {
        let (shard, request) = (request.shard, &request);
        let check = self.membership.run_at_shard_owner(shard, deadline, |owner| async move {
            self.wait_for_gate(shard, deadline).await?;
            let send_time = self.environment.get_monotonic_time();
            match self
                .membership
                .get_rpc_client()
                .call(&owner.rpc_address, request, deadline - send_time)
                .await
            {
                Ok(headroom) => self.headroom.record_headroom(shard, headroom, send_time),
                Err(error) => {
                    self.record_failure(shard, &error);
                    return Err(error);
                }
            }
            Ok(())
        });
        check.await
    }

    pub(crate) fn record_failure(&self, shard: ShardId, error: &Error) {
        let now = self.environment.get_monotonic_time();
        self.headroom.record_headroom(shard, Headroom::Low, now);
        if error.kind.is_transient() && error.kind != ErrorKind::Overloaded {
            self.gates.close_gate(shard, now);
        }
    }
}
