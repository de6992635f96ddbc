//! A shard's periodic work: retention, rewriting sparse bundles and deleting garbage.
//!
//! Invariant: an object is deleted only after its deletion was decided while this node served the shard, and
//! a probe that started after the decision has confirmed the ownership.

mod damaged_bundle;
mod row_expiry;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::RedeliveryRequest;
use dunlin_core::{ErrorKind, IndexUuid, MonotonicTime, Result, SegmentId, ShardId, Timestamp};
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_store::layout::{self, ParsedKey};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;

use super::Shard;
use super::history::History;
use crate::format::entry::{Key, Segment};
use crate::format::format_object_key;
use crate::state::ShardState;
use crate::state::index::LiveSegment;
use crate::state::objects::{ObjectTable, TICKS_PER_VIEW_LEASE};

const CONCURRENT_READ_COUNT: usize = 16;
/// After a change of a retention period, so that many changes share one round.
const RETENTION_CHANGE_DELAY: Duration = Duration::from_secs(1);
/// Before an ownership's first expiry round. With a whole interval, frequent changes of owner would prevent every round.
const FIRST_EXPIRY_DELAY: Duration = Duration::from_secs(2);
const REDELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETENTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Only committed segments qualify: a successor would not find any other.
fn list_expired_segments(
    state: &ShardState,
    objects: &ObjectTable,
    now: Timestamp,
) -> impl Iterator<Item = (IndexUuid, SegmentId)> {
    state.indexes.values().flat_map(move |index| {
        let is_due = move |live: &&LiveSegment| {
            let age_seconds =
                u64::try_from(now.saturating_sub(live.segment.retention_start).div_euclid(1_000_000_000));
            index.settings.retention_seconds.zip(age_seconds.ok()).is_some_and(|(period, age)| age >= period)
                && live.segment.get_object().is_some_and(|object| !objects.is_uncommitted(object))
                && !live.is_expired
        };
        index.segments.iter().filter(is_due).map(|live| (index.uuid, live.segment.get_id()))
    })
}

impl Shard {
    /// A node dates no arrival before this: with a wall clock that is behind, the row would expire early.
    pub(super) async fn synchronize_clock(&self) {
        if !self.node.clock.is_synchronized() {
            self.node.retry_until_success("reading the store's time", || self.measure_store_time()).await;
        }
        let state = &mut *self.state.lock();
        state.arrival_history.start_history(state.applied_sequence, self.node.clock.get_arrival_time());
    }

    async fn measure_store_time(&self) -> Result<()> {
        let swap_time = self.commits.get_swap_time();
        let head = self.node.store.get_object(&layout::format_head_key(self.id)).await?;
        head.into_iter().for_each(|head| self.node.clock.observe_write(head.last_modified, swap_time));
        Ok(())
    }

    /// Has the catalog deliver each of `unconfirmed_hot_indexes` again, so that `change_indexes` compares the retentions.
    pub(super) async fn run_retention_checks(&self) {
        let node = &self.node;
        loop {
            self.retention_check_signal.notified().await;
            let uuids = std::mem::take(&mut self.state.lock().unconfirmed_hot_indexes);
            // Version numbers start at 1, so the catalog considers 0 outdated.
            let versions = uuids.into_iter().map(|uuid| (uuid, 0)).collect();
            let request = RedeliveryRequest { shard: self.id, versions };
            let deadline = node.get_time() + REDELIVERY_TIMEOUT;
            if let Err(error) = node.membership.call_shard_owner(ShardId::CATALOG, &request, deadline).await {
                node.report_error(
                    format_args!("confirming the retentions of hot indexes of shard {}", self.id),
                    &error,
                );
            }
            node.environment.sleep(MIN_RETENTION_CHECK_INTERVAL).await;
        }
    }

    /// The segments that wait for no upload and satisfy `predicate`.
    pub(crate) fn list_committed_segments(&self, predicate: impl Fn(&Segment) -> bool) -> Vec<Segment> {
        let state = self.state.lock();
        let segments = state.indexes.values().flat_map(|index| &index.segments);
        segments
            .filter(|live| live.upload.is_none() && predicate(&live.segment))
            .map(|live| live.segment.clone())
            .collect()
    }
}

pub(super) struct GarbageCollector<'a> {
    pub shard: &'a Arc<Shard>,
    pub history: &'a History,
}

impl GarbageCollector<'_> {
    pub(super) async fn run_maintenance(&self, serving_time: MonotonicTime) {
        // These are concurrent because a maintenance round can wait for the store for minutes.
        futures::join!(
            self.measure_served_time(),
            self.run_expiry_rounds(),
            self.run_maintenance_rounds(serving_time)
        );
    }

    fn report_result(&self, activity: &str, result: Result<()>) {
        if let Err(error) = result {
            self.shard.node.report_error(format_args!("{activity} of shard {}", self.shard.id), &error);
        }
    }

    /// The expiry of whole segments reads no data object, so it does not wait for that of rows.
    async fn run_expiry_rounds(&self) {
        let node = &self.shard.node;
        let (retention_signal, round_signal) =
            (self.shard.state.lock().retention_signal.clone(), Notify::new());
        let segment_rounds = async {
            let mut has_current_versions = false;
            let mut next_interval = FIRST_EXPIRY_DELAY;
            loop {
                let interval = std::mem::replace(&mut next_interval, node.config.maintenance_interval);
                let interval = node.environment.apply_jitter(interval);
                if node.environment.run_with_timeout(interval, retention_signal.notified()).await.is_some() {
                    node.environment.sleep(RETENTION_CHANGE_DELAY).await;
                }
                if !self.shard.is_serving() {
                    next_interval = FIRST_EXPIRY_DELAY;
                    continue;
                }
                if node.clock.needs_measurement() {
                    self.report_result(
                        "reading the store's time",
                        node.clock.measure_offset(&node.store).await,
                    );
                }
                if !has_current_versions && let Err(error) = self.request_redelivery().await {
                    self.report_result("confirming the retention periods", Err(error));
                    continue;
                }
                has_current_versions = true;
                self.report_result("applying retention", self.expire_segments().await);
                round_signal.notify_one();
            }
        };
        let row_rounds = async {
            loop {
                round_signal.notified().await;
                self.report_result("expiring rows", self.expire_rows().await);
            }
        };
        futures::join!(segment_rounds, row_rounds);
    }

    async fn request_redelivery(&self) -> Result<()> {
        let versions = Vec::from_iter(
            self.shard.state.lock().indexes.values().map(|index| (index.uuid, index.settings.version)),
        );
        if versions.is_empty() {
            return Ok(());
        }
        let (node, request) = (&self.shard.node, RedeliveryRequest { shard: self.shard.id, versions });
        node.membership
            .call_shard_owner(ShardId::CATALOG, &request, node.get_time() + REDELIVERY_TIMEOUT)
            .await
    }

    async fn measure_served_time(&self) {
        let node = &self.shard.node;
        loop {
            node.environment.sleep(node.config.view_lease / TICKS_PER_VIEW_LEASE).await;
            let now = node.get_time();
            let can_renew_leases = self.shard.check_lease(now).is_ok();
            let is_copy_stalled = self.shard.commits.head_copier.is_stalled(node);
            self.history.objects.lock().advance_served_time(now, can_renew_leases && !is_copy_stalled);
        }
    }

    async fn run_maintenance_rounds(&self, serving_time: MonotonicTime) {
        let node = &self.shard.node;
        // By then, no view of an earlier owner is left.
        let lease_end = serving_time + node.config.get_deletion_delay();
        let mut sweep_time = serving_time;
        let (mut unlisted_prefixes, mut undeleted_objects) = (Vec::new(), Vec::new());
        loop {
            node.environment.sleep(node.environment.apply_jitter(node.config.maintenance_interval)).await;
            if !self.shard.is_serving() {
                continue;
            }
            self.review_indexes();
            while self.shard.state.lock().tombstones.remove_expired_group(node.get_time()) {
                tokio::task::yield_now().await;
            }
            self.report_result("rewriting bundles", self.rewrite_sparse_bundles().await);
            let now = node.get_time();
            if now >= sweep_time {
                self.shard.commits.head_copier.request_full_listing();
                unlisted_prefixes = layout::list_data_prefixes(self.shard.id);
                sweep_time = if now < lease_end { lease_end } else { now + node.config.sweep_interval };
            }
            let result = self.find_orphans(&mut unlisted_prefixes, &mut undeleted_objects, lease_end).await;
            self.report_result("listing objects", result);
            self.report_result("deleting objects", self.delete_garbage(&mut undeleted_objects).await);
            self.report_result("deleting head copies", self.delete_head_copies().await);
        }
    }

    async fn delete_head_copies(&self) -> Result<()> {
        self.shard.commits.head_copier.delete_older_copies(&self.shard.node.store, self.shard.id).await
    }

    /// Frees what idle indexes hold, and reconsiders merges that depend on time.
    fn review_indexes(&self) {
        let now = self.shard.node.get_time();
        let running_senders = self.shard.running_batches.list_senders();
        let state = &mut *self.shard.state.lock();
        state.forget_expired_entries(now, &running_senders);
        let mut indexes_with_deletes = Vec::new();
        for index in state.indexes.values_mut() {
            self.shard.unload_idle_id_hashes(index);
            if index.segments.iter().any(|live| live.segment.get_deleted_count() > 0) {
                indexes_with_deletes.push(index.uuid);
            }
            if index.segments.len() > 1 {
                state.merge_candidates.add_index(index.uuid);
            }
        }
        self.shard.schedule_expunges(state, &indexes_with_deletes);
        self.shard.merges.request_planning();
    }

    /// The store's clock may have been wrong at the last measurement, and the wall clock since then.
    async fn confirm_expiry_time(&self, time: Timestamp) -> Result<Timestamp> {
        let node = &self.shard.node;
        node.clock.measure_offset(&node.store).await?;
        Ok(time.min(node.clock.get_expiry_time()))
    }

    /// An expiry is logged like a write, since the outcomes of later writes depend on it.
    async fn expire_segments(&self) -> Result<()> {
        let now = self.shard.node.clock.get_expiry_time();
        if list_expired_segments(&self.shard.state.lock(), &self.history.objects.lock(), now).next().is_none()
        {
            return Ok(());
        }
        let now = self.confirm_expiry_time(now).await?;
        self.shard
            .write_metadata(|state, record| {
                record.expired_segments =
                    list_expired_segments(state, &self.history.objects.lock(), now).collect()
            })
            .await
            .map(drop)
    }

    /// Queues the live segments of sparse bundles for the next commit, which gives them new locations.
    async fn rewrite_sparse_bundles(&self) -> Result<()> {
        let node = &self.shard.node;
        let bundles = self.history.objects.lock().list_bundles_to_rewrite(&node.config, node.get_time());
        if bundles.is_empty() {
            return Ok(());
        }
        let segments = self.shard.list_committed_segments(|segment| {
            segment.get_object().is_some_and(|object| bundles.contains(&object))
        });
        let rewrite_segment = |segment: Segment| async move {
            if self.shard.has_many_fresh_bytes() {
                return Ok(());
            }
            let (bytes, _) = node.segments.read_segment(&segment.entry).await?;
            let mut state = self.shard.state.lock();
            let live = state
                .indexes
                .get_mut(&segment.index)
                .and_then(|index| index.get_segment_mut(segment.get_id()));
            if let Some(live) = live.filter(|live| live.upload.is_none()) {
                live.upload = Some(node.segments.resident.create_upload(&live.segment.entry, bytes));
                state.changed_segments.insert(segment.get_id(), segment.index);
            }
            Ok(())
        };
        let results: Vec<Result<()>> = stream::iter(segments.clone())
            .map(rewrite_segment)
            .buffered(CONCURRENT_READ_COUNT)
            .collect()
            .await;
        let mut failed_segments = BTreeMap::<ObjectId, Vec<_>>::new();
        for (Segment { entry, .. }, result) in segments.iter().zip(&results) {
            if let SegmentLocation::Committed { object, offset } = entry.location
                && result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt)
            {
                failed_segments.entry(object).or_default().push((offset, &entry.summary));
            }
        }
        for (object, segments) in failed_segments {
            self.erase_dropped_segments(object, &segments).await?;
        }
        results.into_iter().collect()
    }

    /// Finds what earlier owners uploaded but never committed, abandoned names, and uploads that landed late.
    /// Before `lease_end` they become garbage, whose wait outlives this owner. After it they are added to `orphans`.
    /// `prefixes` keeps those whose listing failed.
    async fn find_orphans(
        &self,
        prefixes: &mut Vec<String>,
        orphans: &mut Vec<ObjectId>,
        lease_end: MonotonicTime,
    ) -> Result<()> {
        let store = &self.shard.node.store;
        let listings = join_all(
            prefixes.iter().map(|prefix| store.run_unless_slow(prefix, store.list_objects(prefix, None))),
        )
        .await;
        let mut results = listings.iter();
        prefixes.retain(|_| results.next().is_some_and(Result::is_err));
        let (mut table, now) = (self.history.objects.lock(), self.shard.node.get_time());
        for stored in listings.iter().flatten().flatten() {
            let Some(ParsedKey::Data { epoch, number, .. }) = layout::parse_key(&stored.key) else {
                continue;
            };
            let object = ObjectId { epoch, number };
            match table.is_orphan(object) {
                true if now < lease_end => table.add_garbage(object, now),
                true => orphans.push(object),
                false => {}
            }
        }
        orphans.sort_unstable();
        orphans.dedup();
        listings.into_iter().try_for_each(|listing| listing.map(drop))
    }

    /// `objects` holds those whose deletion has begun, and keeps them after an error.
    async fn delete_garbage(&self, objects: &mut Vec<ObjectId>) -> Result<()> {
        let node = &self.shard.node;
        {
            let _state = self.shard.lock_served_state()?;
            objects.extend(self.history.objects.lock().take_expired_garbage(node.get_time()));
        }
        if objects.is_empty() {
            return Ok(());
        }
        self.shard.log.confirm_ownership(node.get_time()).await?;
        let mut batches = BTreeMap::<String, Vec<ObjectId>>::new();
        for object in objects.drain(..) {
            let key = format_object_key(self.shard.id, object);
            batches.entry(layout::get_rate_prefix(&key).to_owned()).or_default().push(object);
        }
        let deletions = batches
            .iter()
            .map(|(prefix, batch)| node.store.run_unless_slow(prefix, self.delete_objects(batch)));
        let results = join_all(deletions).await;
        let failures = batches.into_values().zip(&results).filter(|(_, result)| result.is_err());
        objects.extend(failures.flat_map(|(batch, _)| batch));
        results.into_iter().collect()
    }

    async fn delete_objects(&self, objects: &[ObjectId]) -> Result<()> {
        let node = &self.shard.node;
        let list_keys = |object: ObjectId| async move {
            let key = format_object_key(self.shard.id, object);
            if object.number < layout::FIRST_SPLIT_NUMBER {
                return Ok::<_, dunlin_core::Error>(vec![key]);
            }
            Ok(node.store.list_objects(&key, None).await?.into_iter().map(|part| part.key).collect())
        };
        let listings = stream::iter(objects.to_vec()).map(list_keys).buffered(CONCURRENT_READ_COUNT);
        let keys: Vec<String> = listings.try_concat().await?;
        node.store.delete_objects(&keys).await?;
        node.metrics.deleted_objects.inc_by(keys.len() as u64);
        self.shard.state.lock().changed_keys.extend(objects.iter().copied().map(Key::Object));
        Ok(())
    }
}
