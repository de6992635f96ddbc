//! Finds a damaged segment that a write needs, before any part of the write is logged.
//!
//! Restoring the segment ends the error, so the client must retry, and would store the other parts again.

use dunlin_core::{MonotonicTime, Result, ShardId};
use futures::future::try_join_all;

use crate::batch::BatchPlan;
use crate::delivery::Delivery;
use crate::{BulkWrite, Router};

impl Router {
    /// Has the owners look up every id of `plans`, unless those form one batch, which fails as a whole.
    pub(crate) async fn look_up_ids(
        &self,
        plans: &[(ShardId, BatchPlan)],
        write: &BulkWrite,
        deadline: MonotonicTime,
    ) -> Result<()> {
        if matches!(plans, [(_, plan)] if !plan.has_continuations(&write.items)) {
            return Ok(());
        }
        let dry_runs = plans.iter().filter_map(|(shard, plan)| {
            let items = plan.items.iter().filter(|planned| write.items[planned.item_index].id.is_some());
            let items = Some(Vec::from_iter(items.copied())).filter(|items| !items.is_empty())?;
            let plan = BatchPlan { indexes: plan.indexes.clone(), items, is_dry_run: true };
            let delivery = Delivery::new(self.environment.get_monotonic_time(), deadline, false);
            Some(async move { self.send_batch(*shard, &plan, write, true, delivery).await })
        });
        try_join_all(dry_runs).await.map(drop)
    }
}
