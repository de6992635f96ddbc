//! Turns buffered writes into segments and deletes, and advances the visible sequence number.
//!
//! Invariants: one task advances the sequence number, and while views are served only to a durable one.
//! A refresh holds the index's
//! `publish_lock` from reading the buffer until it is published, and changes nothing before, so it can be
//! cancelled. A refresh above the visible sequence number is published only together with the advance,
//! or after it if the advance did not wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{CpuPriority, HashSet, IndexUuid, MonotonicTime, Result, SequenceNumber, Timestamp};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_schema::{FieldKinds, Mapping};
use dunlin_segment::{BuiltSegment, InputRow, NovelRows, build_segments};
use futures::stream::{BoxStream, SelectAll};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Notify, OwnedMutexGuard, SemaphorePermit};

use super::first_values::{RecordedValues, ValueRecorder};
use super::{Phase, Shard};
use crate::accounting::ByteCounter;
use crate::format::entry::{ArrivalClass, Key, Segment, decode_deleted_rows, encode_deleted_rows};
use crate::format::format_object_key;
use crate::format::record::RowAddress;
use crate::merge_policy::{classify_arrival, compute_build_window, get_window_length};
use crate::segment_storage::PinnedSegment;
use crate::state::ShardState;
use crate::state::id_filter::IdHashes;
use crate::state::index::{BufferedWrites, Index, LiveSegment, prefetch_sources};
use crate::state::lookup::may_hold_row;
use crate::state::views::{ListChange, SegmentList};

/// The input of one build job, which bounds its memory and how long it occupies a pool thread.
const MAX_BUILD_BYTES: usize = 16 << 20;
/// A request builds up to this much itself, in under a millisecond, instead of queueing for the pool.
const MAX_INLINE_BUILD_BYTES: usize = 64 << 10;
/// Grouping this many superseded rows takes about a millisecond.
const MAX_INLINE_DELETE_COUNT: usize = 16_384;
/// With this much in its buffer, an index that was searched lately is refreshed ahead of the next search.
pub(super) const PREBUILD_BYTES: usize = 256 << 10;
/// A smaller index keeps late rows with the others: another series of segments would cost more than it saves.
const MIN_ROWS_FOR_ARRIVAL_CLASSES: u64 = 100_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    Request,
    Advance,
    Background,
}

/// Wakes a shard's two refresh loops.
#[derive(Default)]
pub(super) struct RefreshSignals {
    advance_signal: Notify,
    flush_signal: Notify,
}

impl RefreshSignals {
    pub(super) fn request_advance(&self) {
        self.advance_signal.notify_one();
    }
}

pub(super) struct NewSegment {
    built: BuiltSegment,
    arrival_class: ArrivalClass,
    retention_start: Timestamp,
    id_hashes: Option<Arc<IdHashes>>,
}

#[derive(Default)]
pub(super) struct BuildOutput {
    segments: Vec<NewSegment>,
    /// The rows that may change the index's first values.
    pub novel_sequences: Vec<SequenceNumber>,
}

impl Extend<Self> for BuildOutput {
    fn extend<Outputs: IntoIterator<Item = Self>>(&mut self, outputs: Outputs) {
        for output in outputs {
            self.segments.extend(output.segments);
            self.novel_sequences.extend(output.novel_sequences);
        }
    }
}

/// A finished refresh that is not published yet.
#[derive(Default)]
pub(super) struct Refresh {
    pub index: IndexUuid,
    pub sequence: SequenceNumber,
    pub output: BuildOutput,
    /// `None` if they are unchanged.
    pub first_values: Option<RecordedValues>,
    /// Existing segments with more deletes.
    pub changed_entries: Vec<Arc<SegmentEntry>>,
    pub deferred_deletes: Vec<RowAddress>,
}

/// With its index's `publish_lock`.
type LockedRefresh = (OwnedMutexGuard<u64>, Refresh);

pub(super) struct BuildJob {
    shard: Arc<Shard>,
    tenant: u64,
    records: Vec<BufferedWrites>,
    superseded_sequences: Arc<HashSet<SequenceNumber>>,
    mapping: Arc<Mapping>,
    known_kinds: Arc<FieldKinds>,
    separates_late_rows: bool,
    window_length: i64,
    id_hash_bytes: ByteCounter,
}

impl BuildJob {
    pub(super) fn prefetch_sources(&self) {
        prefetch_sources(&self.records);
    }

    pub(super) fn build_segments(self) -> Result<BuildOutput> {
        let mut novel_rows = NovelRows::new(&self.known_kinds);
        let mut classes = BTreeMap::<(ArrivalClass, i64), (Vec<InputRow<'_>>, Timestamp)>::new();
        // The cache misses of this pass overlap, which those of the next could not.
        let mut row_count = self.records.iter().map(|record| record.get_writes().rows.len()).sum();
        for record in &self.records {
            for row in &record.get_writes().rows {
                // An earlier build would have included this row, and a field's type must not depend on that.
                if self.superseded_sequences.contains(&row.sequence) {
                    novel_rows.sequences.push(row.sequence);
                    continue;
                }
                let mut class = classify_arrival(row.timestamp, record.applied.arrival_time);
                if !self.separates_late_rows {
                    class = class.min(ArrivalClass::Current);
                }
                let row_start = row.timestamp.max(record.applied.arrival_time);
                let window = compute_build_window(row_start, record.applied.arrival_time, self.window_length);
                let (rows, retention_start) = classes.entry((class, window)).or_insert_with(|| {
                    let capacity =
                        if class == ArrivalClass::Current { std::mem::take(&mut row_count) } else { 0 };
                    (Vec::with_capacity(capacity), Timestamp::MIN)
                });
                *retention_start = row_start.max(*retention_start);
                rows.push(InputRow {
                    timestamp: row.timestamp,
                    sequence: row.sequence,
                    epoch: record.applied.epoch,
                    version: row.version,
                    client_id: str::from_utf8(record.get_bytes(&row.id)).ok().filter(|id| !id.is_empty()),
                    source: record.get_bytes(&row.source),
                });
            }
        }
        let mut segments = Vec::with_capacity(classes.len());
        for ((arrival_class, _), (rows, retention_start)) in classes {
            for (built, hashes) in build_segments(
                || self.shard.allocate_segment_id(),
                &self.mapping,
                &rows,
                &mut novel_rows,
                self.shard.node.config.group_limits,
            )? {
                let id_hashes =
                    (!hashes.is_empty()).then(|| Arc::new(IdHashes::new(hashes, &self.id_hash_bytes)));
                segments.push(NewSegment { built, arrival_class, retention_start, id_hashes });
            }
        }
        Ok(BuildOutput { segments, novel_sequences: novel_rows.sequences })
    }
}

fn list_superseded_rows(records: &[BufferedWrites]) -> impl Iterator<Item = &RowAddress> {
    records.iter().flat_map(|record| &record.get_writes().superseded_rows)
}

/// Those of `segments`, which ascend by id, that may hold each row that `records` supersede but do not hold themselves.
fn group_by_segment<'a>(
    segments: &'a [PinnedSegment],
    records: &[BufferedWrites],
) -> Vec<(&'a PinnedSegment, Vec<RowAddress>)> {
    // Segments hold exactly the rows before the first buffered one.
    let first_buffered = records.iter().find_map(|record| record.get_writes().rows.first());
    let is_stored = |address: &&RowAddress| first_buffered.is_none_or(|row| address.sequence < row.sequence);
    let mut groups = BTreeMap::<usize, Vec<RowAddress>>::new();
    for &address in list_superseded_rows(records).filter(is_stored) {
        let find_segment =
            |(id, _)| segments.binary_search_by_key(&id, |segment| segment.entry.summary.id).ok();
        if let Some(position) = address.location.and_then(find_segment) {
            groups.entry(position).or_default().push(address);
            continue;
        }
        for (position, segment) in segments.iter().enumerate() {
            if may_hold_row(&segment.entry.summary, address.timestamp, address.sequence) {
                groups.entry(position).or_default().push(RowAddress { location: None, ..address });
            }
        }
    }
    groups.into_iter().map(|(position, addresses)| (&segments[position], addresses)).collect()
}

impl Shard {
    /// `None` if the index no longer exists.
    pub(crate) async fn lock_index(&self, uuid: IndexUuid) -> Option<OwnedMutexGuard<u64>> {
        let publish_lock = self.state.lock().indexes.get(&uuid)?.publish_lock.clone();
        let mut acquisition_count = publish_lock.lock_owned().await;
        *acquisition_count += 1;
        Some(acquisition_count)
    }

    /// Brings the index up to the sequence number that is visible when its lock is acquired.
    pub(super) async fn refresh_index(self: &Arc<Self>, uuid: IndexUuid, urgency: Urgency) -> Result<()> {
        // The history's load needs a build permit itself.
        if self.lacks_history_for_deletes(uuid) {
            self.wait_for_history().await?;
        }
        let tenant = self.state.lock().indexes.get(&uuid).map_or(0, |index| index.tenant);
        let _permit = self.acquire_build_permit(tenant, urgency).await;
        let _guard = self.lock_index(uuid).await;
        let sequence = self.views.lock().sequence;
        if let Some(refresh) = self.prepare_refresh(uuid, sequence, urgency).await? {
            self.publish_refresh(refresh);
        }
        Ok(())
    }

    /// Only replayed writes can cause this, so it never becomes true later.
    fn lacks_history_for_deletes(&self, uuid: IndexUuid) -> bool {
        let has_deletes = |index: &Index| !index.buffer.superseded_sequences.is_empty();
        !self.has_history() && self.state.lock().indexes.get(&uuid).is_some_and(|index| has_deletes(index))
    }

    pub(super) async fn acquire_build_permit(
        &self,
        tenant: u64,
        urgency: Urgency,
    ) -> Option<[SemaphorePermit<'_>; 2]> {
        // Requests wait for a release, and so for its builds. An overloaded node recovers only once a move has ended.
        if urgency != Urgency::Background || self.is_departing() || self.release.is_requested() {
            return None;
        }
        self.node.builds.acquire_background_permits(tenant).await
    }

    /// `refresh` must hold only visible operations.
    fn publish_refresh(&self, refresh: Refresh) {
        let mut state = self.state.lock();
        let (change, _removed_writes) = self.apply_refresh(&mut state, refresh).unzip();
        change.into_iter().for_each(|change| self.views.lock().apply_change(change));
        drop(state);
    }

    /// `None` if no buffered write is at or below `sequence`.
    async fn prepare_refresh(
        self: &Arc<Self>,
        uuid: IndexUuid,
        sequence: SequenceNumber,
        urgency: Urgency,
    ) -> Result<Option<Refresh>> {
        let (records, mut jobs, recorder, segments) = {
            let state = self.state.lock();
            let Some(index) = state.indexes.get(&uuid) else { return Ok(None) };
            let records = index.buffer.list_records_through(sequence);
            let jobs = self.create_build_jobs(index, &records);
            let has_deletes = list_superseded_rows(&records).next().is_some();
            let segments = if has_deletes { &index.segments[..] } else { &[] };
            (
                records,
                jobs,
                ValueRecorder::new(&state, index),
                Vec::from_iter(segments.iter().map(LiveSegment::pin_segment)),
            )
        };
        let Some(sequence) = records.last().map(|record| record.last_sequence) else { return Ok(None) };
        let environment = &self.node.environment;
        let superseded_count: usize =
            records.iter().map(|record| record.get_writes().superseded_rows.len()).sum();
        let deletes = environment.run_blocking(superseded_count > MAX_INLINE_DELETE_COUNT, || {
            let sequences = Arc::new(list_superseded_rows(&records).map(|row| row.sequence).collect());
            jobs.iter_mut().for_each(|job| job.superseded_sequences = Arc::clone(&sequences));
            group_by_segment(&segments, &records)
        });
        let (mut changed_entries, mut deferred_deletes) = (Vec::new(), Vec::new());
        for (segment, addresses) in deletes {
            let key = match segment.entry.location {
                SegmentLocation::Committed { object, .. } => Some(format_object_key(self.id, object)),
                SegmentLocation::Fresh => None,
            };
            let deletion = Box::pin(self.add_deletes(&segment.entry, &addresses, sequence));
            let needs_read = addresses.iter().any(|address| address.location.is_none());
            let result = match key.as_ref().filter(|_| needs_read && urgency != Urgency::Request) {
                Some(key) => self.node.store.run_unless_slow(key, deletion).await,
                None => deletion.await,
            };
            let is_prefix_avoided = || key.as_ref().is_some_and(|key| self.node.store.is_prefix_avoided(key));
            match result {
                // One damaged segment or slow prefix must not stop the shard's commits, and with them the node's writes.
                Err(error)
                    if urgency == Urgency::Background
                        && (!error.kind.is_transient() || is_prefix_avoided()) =>
                {
                    self.node.report_error(format_args!("deleting rows of index {uuid}"), &error);
                    deferred_deletes.extend(addresses);
                }
                result => changed_entries.extend(result?),
            }
        }
        deferred_deletes.sort_unstable_by_key(|address| address.sequence);
        deferred_deletes.dedup_by_key(|address| address.sequence);
        let run_job = |job: BuildJob| async move {
            let byte_count: usize = job.records.iter().map(|record| record.byte_count).sum();
            match urgency {
                Urgency::Request if byte_count <= MAX_INLINE_BUILD_BYTES => job.build_segments(),
                Urgency::Advance if byte_count <= self.node.config.max_inline_advance_bytes => {
                    tokio::task::yield_now().await;
                    job.build_segments()
                }
                _ => {
                    let is_awaited = urgency == Urgency::Request;
                    self.node
                        .builds
                        .run_build(job.tenant, byte_count, is_awaited, || job.build_segments())
                        .await
                }
            }
        };
        let builds: Vec<_> = jobs.into_iter().map(run_job).collect();
        let mut output: BuildOutput =
            stream::iter(builds).buffered(environment.get_core_count()).try_collect().await?;
        let (sequences, mut first_values) = (std::mem::take(&mut output.novel_sequences), None);
        if !sequences.is_empty() {
            let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
            let tenant = recorder.tenant;
            let record_rows = move || recorder.record_rows(&records, sequences);
            first_values = match byte_count <= MAX_INLINE_BUILD_BYTES {
                true => record_rows()?,
                false => environment.run_tenant_job(CpuPriority::Foreground, tenant, record_rows).await??,
            };
        }
        Ok(Some(Refresh { index: uuid, sequence, output, first_values, changed_entries, deferred_deletes }))
    }

    pub(super) fn create_build_jobs(
        self: &Arc<Self>,
        index: &Index,
        records: &[BufferedWrites],
    ) -> Vec<BuildJob> {
        let stored_counts = index.segments.iter().map(|live| u64::from(live.segment.entry.summary.row_count));
        let mut row_counts =
            records.iter().map(|record| record.get_writes().rows.len() as u64).chain(stored_counts);
        let mut row_count = 0;
        let separates_late_rows = row_counts.any(|count| {
            row_count += count;
            row_count >= MIN_ROWS_FOR_ARRIVAL_CLASSES
        });
        let total_bytes: usize = records.iter().map(|record| record.byte_count).sum();
        let job_bytes = total_bytes.div_ceil(total_bytes.div_ceil(MAX_BUILD_BYTES).max(1)).max(1);
        let mut preceding_bytes = 0;
        let job_records = records.chunk_by(|record, _| {
            let job_number = preceding_bytes / job_bytes;
            preceding_bytes += record.byte_count;
            preceding_bytes / job_bytes == job_number
        });
        let create_job = |records: &[BufferedWrites]| BuildJob {
            shard: self.clone(),
            tenant: index.tenant,
            records: records.to_vec(),
            superseded_sequences: Arc::default(),
            mapping: index.settings.mapping.clone(),
            known_kinds: index.first_values.get_kinds().clone(),
            separates_late_rows,
            window_length: get_window_length(index.settings.retention_seconds),
            id_hash_bytes: self.node.id_hash_bytes.clone(),
        };
        job_records.map(create_job).collect()
    }

    /// Returns `entry` with those of `addresses` that it holds deleted, or `None` if it holds none.
    async fn add_deletes(
        &self,
        entry: &SegmentEntry,
        addresses: &[RowAddress],
        sequence: SequenceNumber,
    ) -> Result<Option<Arc<SegmentEntry>>> {
        let mut rows = decode_deleted_rows(entry)?;
        let previous_count = rows.len();
        rows.extend(addresses.iter().filter_map(|address| Some(address.location?.1)));
        let unlocated: Vec<RowAddress> =
            addresses.iter().filter(|address| address.location.is_none()).copied().collect();
        if !unlocated.is_empty() {
            let mut segment = self.node.segments.open_segment(entry).await?;
            let found_rows = segment.run_reads(&unlocated, |reader, source, address| {
                reader.find_row(source, address.timestamp, address.sequence)
            });
            rows.extend(found_rows.await?.into_iter().flatten());
        }
        let deletes = Some(encode_deleted_rows(&rows, sequence)?);
        Ok((rows.len() > previous_count).then(|| Arc::new(SegmentEntry { deletes, ..entry.clone() })))
    }

    /// Updates the state and returns the matching change of the views, with memory to free outside the lock.
    pub(super) fn apply_refresh(
        &self,
        state: &mut ShardState,
        refresh: Refresh,
    ) -> Option<(ListChange, impl Sized + use<>)> {
        let table_change = (refresh.first_values.as_ref())
            .and_then(|recorded| recorded.apply_to(state, refresh.index, self.node.clock.get_arrival_time()));
        let index = state.indexes.get_mut(&refresh.index)?;
        let may_lose_path = index.table.unbuilt_path_sequence > index.refreshed_sequence
            && !index.buffer.superseded_sequences.is_empty();
        index.refreshed_sequence = refresh.sequence;
        let removed_writes = index.buffer.remove_through(refresh.sequence);
        if index.deferred_deletes != refresh.deferred_deletes {
            index.deferred_deletes = refresh.deferred_deletes;
            state.changed_keys.insert(Key::DeferredDeletes(refresh.index));
        }
        index.buffer_deferred_deletes(refresh.sequence);
        let first_values = table_change.and_then(|change| change.first_values);
        let mut change = ListChange { first_values, ..index.create_list_change() };
        for changed_entry in refresh.changed_entries {
            if let Some(live) = index.get_segment_mut(changed_entry.summary.id) {
                // A commit may have changed the location meanwhile.
                Arc::make_mut(&mut live.segment.entry).deletes.clone_from(&changed_entry.deletes);
                change.upserted.push(live.segment.entry.clone());
            }
        }
        for NewSegment { built, arrival_class, retention_start, id_hashes } in refresh.output.segments {
            self.node.metrics.built_segments.inc();
            self.node.metrics.built_rows.inc_by(built.summary.row_count.into());
            let (id, row_count, byte_count) = (built.summary.id, built.summary.row_count, built.bytes.len());
            tracing::trace!(%id, index = %refresh.index, row_count, byte_count, ?arrival_class, "built a segment");
            let entry = Arc::new(SegmentEntry {
                summary: built.summary,
                location: SegmentLocation::Fresh,
                deletes: None,
            });
            let upload = Some(self.node.segments.resident.create_upload(&entry, built.bytes));
            change.upserted.push(entry.clone());
            let segment = Segment { index: refresh.index, arrival_class, retention_start, entry };
            index.insert_segment(LiveSegment::new(segment, upload));
            if let Some(id_hashes) = id_hashes.filter(|_| self.can_keep_id_hashes()) {
                index.attach_id_hashes(id, id_hashes);
            }
        }
        if index.buffer.records.is_empty() {
            state.buffered_indexes.remove(&refresh.index);
        }
        if may_lose_path {
            state.request_path_review(refresh.index);
        }
        state.record_list_change(&change);
        self.merges.request_planning();
        Some((change, removed_writes))
    }

    pub(super) async fn run_advances(self: &Arc<Self>) {
        let (environment, interval) = (&self.node.environment, self.node.config.refresh_interval);
        // The shards of a node start together, and should not build together.
        let mut deadline =
            self.node.get_time() + environment.apply_jitter(interval * 2).saturating_sub(interval);
        loop {
            self.read_leases.lock().schedule_advance(deadline, self.node.get_time());
            self.progress_signal.notify_waiters();
            let is_awaited = self.wait_for_advance_signal(deadline).await;
            deadline = self.node.get_time() + interval;
            self.advance_views(is_awaited).await;
            self.refreshes.flush_signal.notify_one();
        }
    }

    /// Returns whether a request asked for an advance before `deadline`.
    async fn wait_for_advance_signal(&self, deadline: MonotonicTime) -> bool {
        let signal =
            self.node.environment.run_until(deadline, self.refreshes.advance_signal.notified()).await;
        self.read_leases.lock().record_timer(deadline, self.node.get_time());
        signal.is_some()
    }

    /// Builds the segments of the indexes being searched, then makes every durable write visible.
    async fn advance_views(self: &Arc<Self>, mut is_awaited: bool) {
        let now = self.node.get_time();
        let (sequence, searched_indexes) = {
            let state = self.state.lock();
            let views = self.views.lock();
            let is_search_expected = |uuid: &IndexUuid| {
                let was_searched = |list: &SegmentList| {
                    list.was_searched(2, Duration::from_secs(3), now)
                        || (list.was_searched(1, Duration::from_secs(60), now)
                            && state
                                .indexes
                                .get(uuid)
                                .is_some_and(|index| index.buffer.byte_count >= PREBUILD_BYTES))
                };
                views.lists.get(uuid).is_some_and(|list| was_searched(list))
            };
            let candidates = views.searched_indexes.intersection(&state.buffered_indexes);
            let mut searched_indexes = BTreeMap::<u64, Vec<IndexUuid>>::new();
            for index in
                candidates.filter(|uuid| is_search_expected(uuid)).filter_map(|uuid| state.indexes.get(uuid))
            {
                searched_indexes.entry(index.tenant).or_default().push(index.uuid);
            }
            match self.get_phase() < Phase::Releasing {
                true => (state.get_durable_sequence(self.log.get_durable_position()), searched_indexes),
                false => (state.applied_sequence, BTreeMap::new()),
            }
        };
        let (refreshes, late_refreshes) = self.prepare_advances(searched_indexes, sequence).await;
        let (_guards, refreshes): (Vec<_>, Vec<_>) = refreshes.into_iter().unzip();
        let announcements: Vec<_> = (refreshes.iter().filter(|_| !is_awaited))
            .flat_map(|refresh| refresh.output.segments.iter().map(|segment| (refresh.index, &segment.built)))
            .filter_map(|(index, built)| self.announce_segment(index, built))
            .collect();
        let built_time = self.node.get_time();
        if sequence > self.views.lock().sequence {
            if !is_awaited && (!announcements.is_empty() || self.read_leases.lock().has_holders(built_time)) {
                let publish_time = self.read_leases.lock().record_announcement(built_time);
                self.progress_signal.notify_waiters();
                is_awaited = self.wait_for_advance_signal(publish_time).await;
                if is_awaited {
                    // The waiting request may need a later sequence number than this advance's.
                    self.refreshes.advance_signal.notify_one();
                }
            }
            if is_awaited {
                self.read_leases.lock().record_forced_advance(built_time);
            }
            self.end_read_leases(sequence).await;
        }
        let mut state = self.state.lock();
        let (changes, _removed_writes): (Vec<_>, Vec<_>) =
            refreshes.into_iter().filter_map(|refresh| self.apply_refresh(&mut state, refresh)).unzip();
        state.advance_views(sequence, now, changes);
        drop(state);
        if let Some(late_refreshes) = late_refreshes {
            let shard = self.clone();
            let publish = move |(_guard, refresh)| shard.publish_refresh(refresh);
            self.node.environment.spawn_task(late_refreshes.map(publish).collect());
        }
    }

    /// Returns the finished refreshes. If other tenants' searches would wait for the rest, it returns those as a stream,
    /// and only their own searches wait. See `journal/build-isolation.md`.
    async fn prepare_advances(
        self: &Arc<Self>,
        indexes_by_tenant: BTreeMap<u64, Vec<IndexUuid>>,
        sequence: SequenceNumber,
    ) -> (Vec<LockedRefresh>, Option<BoxStream<'static, LockedRefresh>>) {
        let environment = &self.node.environment;
        let (mut preparations, mut pending_counts) = (SelectAll::new(), BTreeMap::new());
        for (tenant, uuids) in indexes_by_tenant {
            pending_counts.insert(tenant, uuids.len());
            let shard = self.clone();
            let prepare = move |uuid| {
                let shard = shard.clone();
                async move { (tenant, shard.prepare_advance(uuid, sequence).await) }
            };
            preparations
                .push(stream::iter(uuids).map(prepare).buffer_unordered(environment.get_core_count() * 2));
        }
        let timeout = self.node.config.refresh_interval / 2;
        let (mut refreshes, mut deadline) = (Vec::new(), self.node.get_time() + timeout);
        loop {
            match environment.run_until(deadline, preparations.next()).await {
                Some(Some((tenant, refresh))) => {
                    pending_counts.entry(tenant).and_modify(|count| *count -= 1);
                    refreshes.extend(refresh);
                }
                Some(None) => return (refreshes, None),
                None if self.is_any_searched(|tenant| {
                    pending_counts.get(&tenant).is_none_or(|&count| count == 0)
                }) =>
                {
                    let late_refreshes = preparations.filter_map(|(_, refresh)| std::future::ready(refresh));
                    return (refreshes, Some(late_refreshes.boxed()));
                }
                None => deadline = self.node.get_time() + timeout,
            }
        }
    }

    fn is_any_searched(&self, is_tenant_selected: impl Fn(u64) -> bool) -> bool {
        let state = self.state.lock();
        let is_selected =
            |uuid: &IndexUuid| state.indexes.get(uuid).is_some_and(|index| is_tenant_selected(index.tenant));
        self.views.lock().searched_indexes.iter().any(is_selected)
    }

    /// An index that fails here is refreshed on demand, where the error reaches a caller.
    async fn prepare_advance(
        self: &Arc<Self>,
        uuid: IndexUuid,
        sequence: SequenceNumber,
    ) -> Option<LockedRefresh> {
        if self.lacks_history_for_deletes(uuid) {
            return None;
        }
        // Views must not wait for the advance, so the index first catches up with the visible sequence number, and
        // those that wait for its lock get it next.
        self.refresh_index(uuid, Urgency::Advance).await.ok()?;
        let guard = self.lock_index(uuid).await?;
        // A late refresh may have been overtaken by a commit, and must not end within the rows of its checkpoint.
        let sequence = sequence.max(self.views.lock().sequence);
        Some((guard, self.prepare_refresh(uuid, sequence, Urgency::Advance).await.ok()??))
    }

    /// Refreshes large buffers, which bounds the wait of an index's first search.
    pub(super) async fn run_flushes(self: &Arc<Self>) {
        // The first pass builds what was replayed, while the previous owner's lease runs out.
        let mut result = self.refresh_buffers(&HashSet::default()).await;
        loop {
            if let Err(error) = result {
                self.node.wait_before_retry(&format!("refreshing shard {}", self.id), &error).await;
            }
            self.refreshes.flush_signal.notified().await;
            result = self.refresh_large_buffers().await;
        }
    }
}
