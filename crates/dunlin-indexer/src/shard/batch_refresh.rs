//! Refreshes many indexes at once, for a commit or a wide search. The invariants are those of `refresh`, except that a
//! batch holds no `publish_lock` while it is queued or runs. It discards the refresh of an index that was locked meanwhile.

use std::sync::Arc;

use dunlin_core::{CpuPriority, HashSet, IndexUuid, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::Shard;
use super::first_values::ValueRecorder;
use super::refresh::{BuildJob, Refresh, Urgency};
use crate::state::{LARGE_BUFFER_BYTES, ShardState};

/// Indexes with less in their buffers are built in batches, since a pool job costs as much as a few rows.
const MAX_BATCHED_INDEX_BYTES: usize = 32 << 10;
/// A batch takes a few milliseconds.
const BATCH_INDEX_COUNT: usize = 64;
/// A request refreshes up to this many indexes one by one, which for small buffers needs no pool thread.
pub(super) const MAX_UNBATCHED_INDEX_COUNT: usize = 16;

impl Shard {
    /// Brings every other index up to the visible sequence number.
    pub(super) async fn refresh_buffers(
        self: &Arc<Self>,
        excluded_indexes: &HashSet<IndexUuid>,
    ) -> Result<()> {
        let is_selected = |uuid: &IndexUuid| !excluded_indexes.contains(uuid);
        let uuids = self.state.lock().buffered_indexes.iter().copied().filter(is_selected).collect();
        self.refresh_in_batches(uuids, Urgency::Background, None).await
    }

    pub(super) async fn refresh_large_buffers(self: &Arc<Self>) -> Result<()> {
        let uuids = {
            let ShardState { indexes, large_buffer_indexes, .. } = &mut *self.state.lock();
            large_buffer_indexes.retain(|uuid| {
                indexes.get(uuid).is_some_and(|index| index.buffer.byte_count >= LARGE_BUFFER_BYTES)
            });
            large_buffer_indexes.iter().copied().collect()
        };
        self.refresh_in_batches(uuids, Urgency::Background, None).await
    }

    pub(crate) async fn refresh_for_request(self: &Arc<Self>, uuids: Vec<IndexUuid>) -> Result<()> {
        match uuids.len() {
            ..=MAX_UNBATCHED_INDEX_COUNT => self.refresh_each(uuids, Urgency::Request).await,
            _ => self.refresh_in_batches(uuids, Urgency::Request, None).await,
        }
    }

    async fn refresh_each(self: &Arc<Self>, uuids: Vec<IndexUuid>, urgency: Urgency) -> Result<()> {
        try_join_all(uuids.into_iter().map(|uuid| self.refresh_index(uuid, urgency))).await.map(drop)
    }

    /// Returns those of `uuids` that can be built in batches, and the others.
    fn partition_small_buffers(&self, uuids: Vec<IndexUuid>) -> (Vec<IndexUuid>, Vec<IndexUuid>) {
        let state = self.state.lock();
        let is_small = |uuid: &IndexUuid| {
            state.indexes.get(uuid).is_some_and(|index| index.buffer.byte_count < MAX_BATCHED_INDEX_BYTES)
        };
        uuids.into_iter().partition(is_small)
    }

    /// The batches run in the share of `tenant`.
    pub(super) async fn refresh_in_batches(
        self: &Arc<Self>,
        uuids: Vec<IndexUuid>,
        urgency: Urgency,
        tenant: Option<u64>,
    ) -> Result<()> {
        let (small_indexes, large_indexes) = self.partition_small_buffers(uuids);
        let batches: Vec<_> = large_indexes
            .chunks(1)
            .chain(small_indexes.chunks(BATCH_INDEX_COUNT))
            .map(<[_]>::to_vec)
            .collect();
        let refresh_batch = |mut uuids: Vec<IndexUuid>| async move {
            if uuids.len() > 1 && urgency == Urgency::Background {
                uuids = self.refresh_together(uuids, urgency, tenant).await?;
            } else if uuids.len() > 1 {
                let shard = self.clone();
                let create_job = |uuids| async move { shard.refresh_together(uuids, urgency, tenant).await };
                let (omitted, shared) =
                    self.batch_builds.run_job(&self.node.environment, uuids, create_job).await?;
                uuids = [omitted, shared].concat();
                let views = self.views.lock();
                uuids.retain(|uuid| views.needs_refresh(*uuid));
            }
            self.refresh_each(uuids, urgency).await
        };
        let refreshes = stream::iter(batches).map(refresh_batch);
        refreshes.buffer_unordered(self.node.environment.get_core_count()).try_collect().await
    }

    /// Refreshes indexes with one pool job, in the share of `tenant`. Returns those that it left out: they were locked, or have deletes.
    async fn refresh_together(
        self: &Arc<Self>,
        mut uuids: Vec<IndexUuid>,
        urgency: Urgency,
        tenant: Option<u64>,
    ) -> Result<Vec<IndexUuid>> {
        let _permit = self.acquire_build_permit(0, urgency).await;
        let (mut acquisition_counts, mut builds) = (Vec::new(), Vec::new());
        {
            // The visible sequence number changes only under this lock.
            let state = self.state.lock();
            let visible_sequence = self.views.lock().sequence;
            state.prefetch_indexes(uuids.iter());
            uuids.retain(|uuid| {
                let Some(index) = state.indexes.get(uuid) else { return false };
                let guard = index.publish_lock.try_lock().ok();
                let Some(guard) = guard.filter(|_| index.buffer.superseded_sequences.is_empty()) else {
                    return true;
                };
                let records = index.buffer.list_records_through(visible_sequence);
                if let Some(last_record) = records.last() {
                    let (sequence, jobs) =
                        (last_record.last_sequence, self.create_build_jobs(index, &records));
                    builds.push((*uuid, sequence, ValueRecorder::new(&state, index), records, jobs));
                    acquisition_counts.push(*guard);
                }
                false
            });
        }
        let build_index =
            |(index, sequence, recorder, records, jobs): (_, _, ValueRecorder, Vec<_>, Vec<BuildJob>)| {
                let mut refresh = Refresh { index, sequence, ..Refresh::default() };
                for job in jobs {
                    refresh.output.extend([job.build_segments()?]);
                }
                refresh.first_values =
                    recorder.record_rows(&records, std::mem::take(&mut refresh.output.novel_sequences))?;
                Ok(refresh)
            };
        let build_all = move || {
            builds.iter().flat_map(|(.., jobs)| jobs).for_each(BuildJob::prefetch_sources);
            builds.into_iter().map(build_index).collect::<Result<Vec<_>>>()
        };
        let refreshes = match tenant {
            Some(tenant) => {
                self.node.environment.run_tenant_job(CpuPriority::Foreground, tenant, build_all).await??
            }
            None => self.node.environment.run_on_cpu_pool(CpuPriority::Foreground, build_all).await??,
        };
        let mut state = self.state.lock();
        let mut guards = Vec::new();
        let apply_refresh = |(refresh, acquisition_count): (Refresh, u64)| {
            let guard = state.indexes.get(&refresh.index)?.publish_lock.clone().try_lock_owned().ok();
            let Some(mut guard) = guard.filter(|count| **count == acquisition_count) else {
                uuids.push(refresh.index);
                return None;
            };
            *guard += 1;
            guards.push(guard);
            self.apply_refresh(&mut state, refresh)
        };
        let (changes, _removed_writes): (Vec<_>, Vec<_>) =
            refreshes.into_iter().zip(acquisition_counts).filter_map(apply_refresh).unzip();
        let mut views = self.views.lock();
        changes.into_iter().for_each(|change| views.apply_change(change));
        drop((views, state));
        Ok(uuids)
    }
}
