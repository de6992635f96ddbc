//! Gives first values to an index of a release up to 0.4.0, and repairs those that 0.5.0 sampled.
//!
//! The index gives no view until every footer has been read and the result is committed. A takeover and writes wait for none of this.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, Result};
use dunlin_schema::{FirstValues, UnlistedPaths};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::state::{IndexQueue, ShardState};

const CONCURRENT_BACKGROUND_COUNT: usize = 8;
const CONCURRENT_REQUESTED_COUNT: usize = 64;
/// Between the attempts to read the damaged segments of a shard.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL_PER_SEGMENT: Duration = Duration::from_millis(20);

/// How much of an index its first values cover. Variants are stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Seeding {
    /// Only the rows that were built since the upgrade. No view has had their kinds.
    Pending,
    /// Views have had the kinds, but paths and JSON types may be missing.
    Partial,
    #[default]
    Complete,
}

impl Shard {
    /// Brings the index to [`Seeding::Complete`], or tries its unread segments again.
    async fn seed_index(self: &Arc<Self>, uuid: IndexUuid) -> Result<()> {
        if self.state.lock().indexes.get(&uuid).is_some_and(|index| index.table.seeding == Seeding::Pending) {
            // The sample must include the rows of the earlier release's log. After an error it has the stored ones.
            let _ = self.refresh_for_request(vec![uuid]).await;
        }
        let (seeding, ids) = {
            let _guard = self.lock_index(uuid).await;
            let mut state = self.lock_served_state()?;
            let Some(index) = state.indexes.get(&uuid) else { return Ok(()) };
            let (seeding, ids) = (index.table.seeding, index.table.unread_segments.clone());
            // The sample and later refreshes find the paths that are really unlisted.
            if ids.is_empty() {
                let values = FirstValues::from_sorted(index.first_values.list_values(), UnlistedPaths::None);
                state.publish_first_values(uuid, &values, self.node.clock.get_arrival_time());
            }
            (seeding, ids)
        };
        let sample = self.sample_index(uuid, &ids).await?;
        let state = &mut *self.lock_served_state()?;
        let Some(index) = state.indexes.get(&uuid) else { return Ok(()) };
        if seeding == Seeding::Complete && sample.unread_segments == ids {
            return Ok(());
        }
        if !sample.unread_segments.is_empty() {
            tracing::error!(index = %uuid, segments = ?sample.unread_segments, "cannot sample the fields of damaged segments");
        }
        let values = sample.extend_table(&index.first_values, seeding, state.table_work.compute_limit(index));
        state.publish_first_values(uuid, &values, self.node.clock.get_arrival_time());
        let Some(index) = state.indexes.get_mut(&uuid) else { return Ok(()) };
        (index.table.seeding, index.table.unread_segments) = (Seeding::Complete, sample.unread_segments);
        if !index.table.unread_segments.is_empty() {
            state.table_work.damaged_samples.add_index(uuid);
            state.table_work.signal.notify_waiters();
        }
        state.record_unlogged_change(uuid, true);
        self.progress_signal.notify_waiters();
        Ok(())
    }

    async fn seed_queued_indexes(
        self: &Arc<Self>,
        get_queue: fn(&mut ShardState) -> &mut IndexQueue,
        concurrency: usize,
    ) {
        let uuids = stream::repeat(()).then(|()| self.take_queued_index(get_queue));
        // It fails only once the shard is no longer served.
        uuids.for_each_concurrent(concurrency, |uuid| async move { _ = self.seed_index(uuid).await }).await
    }

    async fn retry_damaged_samples(self: &Arc<Self>) {
        loop {
            let uuid = self.take_queued_index(|state| &mut state.table_work.damaged_samples).await;
            let count_unread_segments =
                || self.state.lock().indexes.get(&uuid).map_or(0, |index| index.table.unread_segments.len());
            let index_count = 1 + self.state.lock().table_work.damaged_samples.indexes.len() as u32;
            let interval = RETRY_INTERVAL_PER_SEGMENT * count_unread_segments() as u32;
            self.node.environment.sleep(interval.max(MIN_RETRY_INTERVAL / index_count)).await;
            if count_unread_segments() > 0
                && self.seed_index(uuid).await.is_ok()
                && count_unread_segments() > 0
            {
                self.state.lock().table_work.damaged_samples.add_index(uuid);
            }
        }
    }

    /// The history must be loaded.
    pub(crate) async fn run_seeding(self: &Arc<Self>) {
        if self.wait_until_served().await.is_err() {
            return;
        }
        futures::join!(
            self.seed_queued_indexes(
                |state| &mut state.table_work.background_samples,
                CONCURRENT_BACKGROUND_COUNT
            ),
            self.seed_queued_indexes(
                |state| &mut state.table_work.requested_samples,
                CONCURRENT_REQUESTED_COUNT
            ),
            self.retry_damaged_samples()
        );
    }
}
