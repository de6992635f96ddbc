//! View checks for sets of many indexes. A check builds no segment of buffered rows that cannot match its search: it
//! tests their row keys instead, which it computes once for each row. See `journal/wide-searches.md`.
//!
//! Invariants: an index is served without a refresh only if its visible buffered writes delete nothing, change no first
//! value, and have no row that satisfies the condition. Computing keys and building segments run on the CPU pool, in the
//! tenant's share, unless the work is as small as that which an ordinary view does itself.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use dunlin_core::{CpuPriority, HashMap, IndexUuid, MonotonicTime, Result, SequenceNumber};
use dunlin_protocol::{SetViewRequest, ShardSetRequest, ShardSetView};
use dunlin_schema::{FirstValues, Mapping};
use dunlin_segment::{inspect_first_values, remove_repeated_hashes};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::Shard;
use super::batch_refresh::MAX_UNBATCHED_INDEX_COUNT;
use super::refresh::{PREBUILD_BYTES, Urgency};
use crate::node::create_not_owner_error;
use crate::state::index::BufferedWrites;
use crate::state::views::sets::{KeyUpdate, PendingWork};

/// The indexes of one pool job, which takes a few milliseconds.
const BATCH_INDEX_COUNT: usize = 128;
/// A check computes the keys of up to this much itself, in about 0.1 ms, instead of queueing for the pool.
const MAX_INLINE_KEY_BYTES: usize = 64 << 10;
/// Each such segment costs about 100 µs to build, commit and merge, so a tenant's set checks add at most 40% of a core's work.
const BUILD_INTERVAL_PER_CORE: Duration = Duration::from_micros(250);
const BUILD_BURST: Duration = Duration::from_secs(4);
/// After this many refreshes that advances have overtaken, the next advances build the indexes first.
const MAX_OVERTAKEN_COUNT: u32 = 3;
/// A check that has held the lock for this long, as when a refresh waits for the store, lets the next one have it.
const MAX_LOCK_DURATION: Duration = Duration::from_millis(1_500);

/// Lets a node work for one set check of over `BATCH_INDEX_COUNT` pending indexes at a time for each tenant. A view needs
/// all its keys and builds done between two advances, which concurrent checks would make each other miss.
#[derive(Default)]
pub(crate) struct SetBuildPacer {
    /// For each tenant, the time at which its builds so far have used up their budget.
    budget_times: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<MonotonicTime>>>>,
}

impl SetBuildPacer {
    async fn lock_budget(&self, tenant: u64, now: MonotonicTime) -> OwnedMutexGuard<MonotonicTime> {
        let budget_time = {
            let mut times = self.budget_times.lock();
            times.retain(|_, time| {
                Arc::strong_count(time) > 1 || time.try_lock().is_ok_and(|time| *time > now)
            });
            times.entry(tenant).or_default().clone()
        };
        budget_time.lock_owned().await
    }
}

/// The visible buffered rows of one index above the sequence number of its known keys.
struct KeyJob {
    update: KeyUpdate,
    records: Vec<BufferedWrites>,
    first_values: FirstValues,
    mapping: Arc<Mapping>,
}

impl KeyJob {
    fn count_bytes(&self) -> usize {
        self.records.iter().map(|record| record.byte_count).sum()
    }

    fn compute_keys(self) -> Result<KeyUpdate> {
        let Self { mut update, records, first_values, mapping } = self;
        let Some(keys) = &mut update.keys else { return Ok(update) };
        let rows = records.iter().flat_map(|record| {
            let rows = record.get_writes().rows.iter().filter(|row| row.sequence > update.start_sequence);
            rows.map(|row| (record.get_bytes(&row.source), record.get_arrival_time(row)))
        });
        if inspect_first_values(&first_values, &mapping, rows, |path, scalar| keys.add_scalar(path, scalar))?
            != first_values
        {
            update.keys = None;
        }
        // The views' lock is held while the keys are added.
        update.keys.iter_mut().for_each(|keys| remove_repeated_hashes(&mut keys.keys, 0));
        Ok(update)
    }
}

impl Shard {
    pub(crate) async fn get_set_view(
        self: &Arc<Self>,
        request: &SetViewRequest,
        check: &ShardSetRequest,
    ) -> Result<ShardSetView> {
        if self.views.lock().history_end.is_some_and(|end| check.start_time <= end) {
            self.wait_for_history().await?;
        }
        let confirmed_view = async {
            let arrival_time = self.node.get_time();
            self.confirm_lease_at(arrival_time).await?;
            if !self.is_visible(&self.views.lock(), request.requirement, check.minimum_sequence, arrival_time)
            {
                self.reveal_sequence(check.indexes.first().copied(), check.minimum_sequence, arrival_time)
                    .await?;
            }
            let view = self.prepare_set_view(request, check).await?;
            // As in `refresh_view`.
            self.confirm_lease_at(arrival_time).await.map(|()| view)
        };
        let stale_view = async {
            self.reveal_stale_sequence(check.minimum_sequence).await?;
            let view_time = self.log.get_last_confirmation_time().min(self.views.lock().complete_time);
            let view = self.prepare_set_view(request, check).await?;
            Ok(ShardSetView { stale_age: Some(self.node.get_time() - view_time), ..view })
        };
        self.select_view(request.requirement, confirmed_view, stale_view).await
    }

    /// The view at the visible sequence number.
    async fn prepare_set_view(
        self: &Arc<Self>,
        request: &SetViewRequest,
        check: &ShardSetRequest,
    ) -> Result<ShardSetView> {
        let pending_count = match self.try_set_view(request, check)? {
            Ok(view) => return Ok(view),
            Err(work) => work.unknown_indexes.len() + work.stale_indexes.len(),
        };
        let (environment, built_count) = (&self.node.environment, AtomicU32::new(0));
        let mut view = pin!(self.complete_set_view(request, check, &built_count));
        if pending_count <= BATCH_INDEX_COUNT {
            return view.await;
        }
        let mut budget_time = self.node.set_builds.lock_budget(request.tenant, self.node.get_time()).await;
        environment.sleep_until(*budget_time - BUILD_BURST).await;
        let result = environment.run_with_timeout(MAX_LOCK_DURATION, &mut view).await;
        let cost = BUILD_INTERVAL_PER_CORE * built_count.load(Ordering::Relaxed)
            / environment.get_core_count() as u32;
        *budget_time = self.node.get_time().max(*budget_time) + cost;
        drop(budget_time);
        match result {
            Some(result) => result,
            None => view.await,
        }
    }

    fn try_set_view(
        &self,
        request: &SetViewRequest,
        check: &ShardSetRequest,
    ) -> Result<Result<ShardSetView, PendingWork>> {
        let result = self.views.lock().create_set_view(check, &request.condition, self.node.get_time());
        // A release advances past the durable sequence number, after it has stopped serving.
        if self.is_serving() { Ok(result) } else { Err(create_not_owner_error(self.id)) }
    }

    /// Adds the indexes that it refreshes to `built_count`.
    async fn complete_set_view(
        self: &Arc<Self>,
        request: &SetViewRequest,
        check: &ShardSetRequest,
        built_count: &AtomicU32,
    ) -> Result<ShardSetView> {
        let mut refresh_count = 0;
        loop {
            let PendingWork { unknown_indexes, stale_indexes } = match self.try_set_view(request, check)? {
                Ok(view) => return Ok(view),
                Err(work) => work,
            };
            if !unknown_indexes.is_empty() {
                if self.compute_keys_inline(&unknown_indexes)? {
                    tokio::task::yield_now().await;
                } else {
                    self.compute_buffer_keys(&unknown_indexes, request.tenant).await?;
                }
                continue;
            }
            refresh_count += 1;
            if refresh_count > MAX_OVERTAKEN_COUNT {
                self.views.lock().request_prebuilds(&stale_indexes, self.node.get_time());
            }
            built_count.fetch_add(stale_indexes.len() as u32, Ordering::Relaxed);
            self.seed_for_view(&stale_indexes).await?;
            match stale_indexes.len() > MAX_UNBATCHED_INDEX_COUNT {
                true => {
                    self.refresh_in_batches(stale_indexes, Urgency::Advance, Some(request.tenant)).await?
                }
                false => self.refresh_for_request(stale_indexes).await?,
            }
        }
    }

    /// Returns false, and computes nothing, if `uuids` have too many rows without keys.
    fn compute_keys_inline(&self, uuids: &[IndexUuid]) -> Result<bool> {
        let jobs = (uuids.len() <= MAX_UNBATCHED_INDEX_COUNT).then(|| self.create_key_jobs(uuids));
        let is_small =
            |jobs: &Vec<KeyJob>| jobs.iter().map(KeyJob::count_bytes).sum::<usize>() <= MAX_INLINE_KEY_BYTES;
        let Some(jobs) = jobs.filter(is_small) else { return Ok(false) };
        let updates = jobs.into_iter().map(KeyJob::compute_keys).collect::<Result<_>>()?;
        self.views.lock().add_buffer_keys(updates, self.node.get_time());
        Ok(true)
    }

    async fn compute_buffer_keys(self: &Arc<Self>, uuids: &[IndexUuid], tenant: u64) -> Result<()> {
        let create_job = |uuids: Vec<IndexUuid>| {
            let (shard, jobs) = (self.clone(), self.create_key_jobs(&uuids));
            let compute_all = move || jobs.into_iter().map(KeyJob::compute_keys).collect::<Result<Vec<_>>>();
            async move {
                let environment = &shard.node.environment;
                let updates =
                    environment.run_tenant_job(CpuPriority::Foreground, tenant, compute_all).await??;
                shard.views.lock().add_buffer_keys(updates, shard.node.get_time());
                Ok(())
            }
        };
        let compute_batch = |uuids: Vec<IndexUuid>| async move {
            self.key_jobs.run_job(&self.node.environment, uuids, create_job).await.map(drop)
        };
        let batches: Vec<_> = uuids.chunks(BATCH_INDEX_COUNT).map(<[_]>::to_vec).collect();
        stream::iter(batches)
            .map(compute_batch)
            .buffer_unordered(self.node.environment.get_core_count())
            .try_collect()
            .await
    }

    fn create_key_jobs(&self, uuids: &[IndexUuid]) -> Vec<KeyJob> {
        let state = self.state.lock();
        state.prefetch_indexes(uuids.iter());
        let views = self.views.lock();
        let create_job = |uuid: &IndexUuid| {
            let (index, mut update) = (state.indexes.get(uuid)?, views.create_key_update(*uuid)?);
            let is_new =
                |sequence: SequenceNumber| sequence > update.start_sequence && sequence <= update.sequence;
            let mut records = Vec::new();
            if index.buffer.superseded_sequences.is_empty() && index.buffer.byte_count < PREBUILD_BYTES {
                records.extend(
                    index.buffer.records.iter().filter(|record| is_new(record.last_sequence)).cloned(),
                );
            } else {
                update.keys = None;
            }
            Some(KeyJob {
                update,
                records,
                first_values: index.first_values.clone(),
                mapping: index.settings.mapping.clone(),
            })
        };
        uuids.iter().filter_map(create_job).collect()
    }
}
