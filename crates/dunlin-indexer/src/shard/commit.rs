//! Commits: upload bundles and manifest pages, swap the head, then publish locations, and truncate once it is copied.
//!
//! Invariants: a head that names a stream holds only durable operations. An upload is repeated under new names until it
//! succeeds, and a swap with the same bytes until it is decided. Only a release abandons a commit, before its swap, and
//! the final commit then includes it. Losing a swap means that the shard was taken over.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dunlin_core::{CpuPriority, IndexUuid, MonotonicTime, Result, SequenceNumber, format_error};
use dunlin_log::LogPosition;
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_store::{ETag, Store, SwapOutcome};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::history::History;
use super::release::MOVE_RETRY_DELAY;
use super::upload::ObjectAllocator;
use super::{Phase, Shard};
use crate::format::bundle::Bundle;
use crate::format::entry::{ArrivalClass, Change, Key, Segment, Value};
use crate::format::head::{Head, StreamReference};
use crate::format::manifest::Manifest;
use crate::format::manifest_writer::ManifestWriter;
use crate::format::mirror::compute_mirror_id;
use crate::format::tombstone_group::TombstoneGroup;
use crate::head_copy::HeadCopier;
use crate::segment_storage::PendingUpload;
use crate::state::ShardState;
use crate::state::checkpoint::CheckpointPlan;
use crate::state::objects::ObjectChanges;

/// A bundle is closed at this size.
const BUNDLE_BYTES: u64 = 16 << 20;
/// A segment of this size gets an object of its own, so that it never has to be rewritten.
pub(crate) const STANDALONE_SEGMENT_BYTES: usize = 4 << 20;
/// Between the starts of two commits, however many requests ask for one.
const MIN_COMMIT_SPACING: Duration = Duration::from_millis(250);

/// A shard also commits when it has reached this fraction of both its commit size and its interval.
const BUSY_DIVISOR: u32 = 3;

/// A commit applies this many changes of tombstones on its I/O thread, or in one step of a pool job.
const TOMBSTONE_STEP_COUNT: usize = 8_192;

/// What requests share with a shard's [`Committer`].
pub(super) struct CommitState {
    signal: Notify,
    swap_time: Mutex<MonotonicTime>,
    /// Written only under the shard's lock. See [`Shard::get_overdue_bytes`].
    pub overdue_bytes: AtomicUsize,
    pub head_copier: HeadCopier,
    pinned_uploads: Mutex<Vec<(Segment, Arc<PendingUpload>)>>,
}

impl CommitState {
    pub(super) fn new(swap_time: MonotonicTime) -> Self {
        Self {
            signal: Notify::new(),
            swap_time: Mutex::new(swap_time),
            overdue_bytes: AtomicUsize::new(0),
            head_copier: HeadCopier::default(),
            pinned_uploads: Mutex::default(),
        }
    }

    /// The start of the last confirmed swap of the head.
    pub(super) fn get_swap_time(&self) -> MonotonicTime {
        *self.swap_time.lock()
    }

    /// Has the next commit upload a fresh segment that a waiting view needs, even if a merge replaces it first.
    pub(super) fn pin_upload(&self, segment: Segment, upload: Arc<PendingUpload>) {
        self.pinned_uploads.lock().push((segment, upload));
    }

    pub(super) fn has_pinned_uploads(&self) -> bool {
        !self.pinned_uploads.lock().is_empty()
    }
}

/// The last confirmed head and its manifest.
pub(crate) struct Committer {
    pub(super) manifest: ManifestWriter,
    pub(super) etag: ETag,
    history: Arc<History>,
    swap_count: u64,
    allocator: ObjectAllocator,
    names_earlier_streams: bool,
    /// Whether the last confirmed head lists the removal of a tombstone, whose key has a document's id.
    has_removed_ids: bool,
}

/// The changes since the last commit, taken under one hold of the shard's lock.
struct Snapshot {
    sequence: SequenceNumber,
    refreshed_sequences: Vec<(IndexUuid, SequenceNumber)>,
    replay_start: LogPosition,
    /// `changes` may reveal the operations up to this position.
    last_position: Option<LogPosition>,
    changes: Vec<Change>,
    uploads: Vec<Upload>,
    uploaded_objects: Vec<(ObjectId, u64)>,
}

pub(super) struct UploadedCommit {
    pub head: Head,
    /// `head` may reveal the operations up to this position.
    last_position: Option<LogPosition>,
    uploads: Vec<Upload>,
    object_changes: ObjectChanges,
}

struct Upload {
    segment: Segment,
    pending: Arc<PendingUpload>,
    /// False for a segment that a merge has replaced, but that a waiting view needs.
    is_live: bool,
}

fn has_removed_ids(head: &Head) -> bool {
    head.recent_changes.iter().any(|change| matches!(change, (Key::Tombstone(..), None)))
}

impl Committer {
    pub(crate) fn new(manifest: Manifest, head: &Head, etag: ETag, history: Arc<History>) -> Result<Self> {
        Ok(Self {
            manifest: ManifestWriter::new(head.shard, manifest)?,
            etag,
            history,
            swap_count: head.swap_count,
            allocator: ObjectAllocator {
                shard: head.shard,
                next_object: ObjectId { epoch: head.epoch, number: 1 },
            },
            names_earlier_streams: head.streams.len() > 1,
            has_removed_ids: has_removed_ids(head),
        })
    }

    /// Assigns each upload its location, and returns the bundles.
    fn create_bundles(&mut self, store: &Store, uploads: &mut [Upload]) -> Vec<Bundle> {
        // Segments of similar size are replaced at similar times, so their bundle becomes garbage as a whole.
        uploads.sort_by_key(|upload| upload.pending.bytes.len());
        let mut bundles = Vec::<Bundle>::new();
        for Upload { segment, pending, .. } in uploads {
            if pending.bytes.len() >= STANDALONE_SEGMENT_BYTES
                || bundles.last().is_none_or(|bundle| bundle.byte_count >= BUNDLE_BYTES)
            {
                bundles.push(Bundle::new(self.allocator.allocate_object(store)));
            }
            if let Some(bundle) = bundles.last_mut() {
                Arc::make_mut(&mut segment.entry).location =
                    bundle.add_segment(segment, pending.bytes.clone());
            }
        }
        bundles
    }

    fn apply_changes(
        &mut self,
        changes: impl Iterator<Item = Change>,
        objects: &mut ObjectChanges,
    ) -> Result<()> {
        for change in changes {
            if let Some(Value::Segment(segment)) = &change.1 {
                objects.count_segment(segment, 1);
            }
            if let Key::IdDirectory(id) = change.0 {
                objects.record_directory(id, change.1.is_some());
            }
            if let Some(segment) = self.manifest.apply_change(change)? {
                objects.count_segment(&segment, -1);
            }
        }
        Ok(())
    }
}

impl Shard {
    pub(crate) fn request_commit(&self) {
        self.commits.signal.notify_one();
    }

    fn is_commit_overdue(&self) -> bool {
        self.node.get_time() - *self.commits.swap_time.lock() > self.node.config.commit_interval * 3 / 2
    }

    /// The bytes that were logged since the shard's commit became overdue.
    pub(crate) fn get_overdue_bytes(&self) -> usize {
        if self.is_commit_overdue() {
            self.commits.overdue_bytes.load(Ordering::Relaxed).min(self.state.lock().uncommitted_bytes)
        } else {
            0
        }
    }

    /// Called for each logged record.
    pub(super) fn count_overdue_bytes(&self, state: &ShardState, byte_count: usize) {
        let overdue_bytes = if self.is_commit_overdue() {
            self.commits.overdue_bytes.load(Ordering::Relaxed) + byte_count
        } else {
            0
        };
        self.commits.overdue_bytes.store(overdue_bytes.min(state.uncommitted_bytes), Ordering::Relaxed);
    }

    /// Whether the shard should commit before its interval ends, to free memory.
    pub(super) fn needs_early_commit(&self, state: &ShardState) -> bool {
        let config = &self.node.config;
        // The node's largest shards pass this first. If all passed at once, each would commit half as much.
        let pressure_bytes = self.node.uncommitted_bytes.get_bytes() + 2 * state.uncommitted_bytes;
        state.uncommitted_bytes >= config.commit_bytes
            || (pressure_bytes >= config.max_uncommitted_bytes / 3 * 2
                && state.uncommitted_bytes >= config.max_uncommitted_bytes / 64)
    }

    /// A busy shard commits more often, since its successor's first searches wait until its log is rebuilt.
    pub(super) fn is_busy(&self, state: &ShardState) -> bool {
        state.uncommitted_bytes >= self.node.config.commit_bytes / BUSY_DIVISOR as usize
    }

    /// Returns once the shard is released. After an error the stream must end.
    pub(super) async fn run_commits(self: &Arc<Self>, mut committer: Committer) -> Result<()> {
        let (node, interval) = (&self.node, self.node.config.commit_interval);
        let is_release_requested = || self.release.is_requested();
        // The first commit drops the previous owners' streams from the head, if it names any.
        let mut must_commit = std::mem::take(&mut committer.names_earlier_streams);
        let mut deadline =
            node.get_time() + node.environment.apply_jitter(interval * 2).saturating_sub(interval);
        let mut move_time = node.get_time();
        while !is_release_requested() {
            if self.is_departing() && node.get_time() >= move_time {
                match self.prepare_final_head(&mut committer).await? {
                    Some(head) => return self.release_shard(committer, Some(head)).await,
                    None => move_time = node.get_time() + MOVE_RETRY_DELAY,
                }
                continue;
            }
            let start_time = node.get_time();
            let advance = if self.is_busy(&self.state.lock()) {
                interval - interval / BUSY_DIVISOR
            } else {
                Duration::ZERO
            };
            if std::mem::take(&mut must_commit)
                || self.is_commit_due(&committer, start_time >= deadline - advance)
            {
                self.commit_state(&mut committer).await?;
                deadline = start_time + interval;
                if !is_release_requested() {
                    node.environment.sleep_until(start_time + MIN_COMMIT_SPACING.min(interval)).await;
                }
            } else if start_time >= deadline {
                deadline = start_time + interval;
            } else {
                node.environment.run_until(deadline, self.commits.signal.notified()).await;
            }
        }
        self.release_shard(committer, None).await
    }

    fn is_commit_due(&self, committer: &Committer, has_interval_ended: bool) -> bool {
        let state = self.state.lock();
        let objects = committer.history.objects.lock();
        let has_changes = !state.uncommitted_records.is_empty()
            || !state.changed_segments.is_empty()
            || !state.checkpoints.is_empty()
            || state.has_forgotten_ids()
            || state.has_changed_first_values()
            || state.has_changed_directories()
            || committer.has_removed_ids
            || committer.manifest.has_overridden_ids()
            || objects.has_unrecorded_waits();
        (has_changes
            && (has_interval_ended
                || self.needs_early_commit(&state)
                || (!state.changed_segments.is_empty() && self.has_many_fresh_bytes())))
            || objects.has_waiting_renewal()
            || state.table_work.is_commit_awaited()
            || !state.uploaded_objects.is_empty()
            || !self.commits.pinned_uploads.lock().is_empty()
    }

    /// Merges pause in this state, and shards commit early.
    pub(super) fn has_many_fresh_bytes(&self) -> bool {
        self.node.segments.resident.upload_bytes.get_bytes() > self.node.config.max_fresh_bytes
    }

    pub(super) async fn commit_state(self: &Arc<Self>, committer: &mut Committer) -> Result<()> {
        // A timed commit ends at the visible sequence number, since an early advance would build extra segments.
        if self.needs_early_commit(&self.state.lock()) {
            self.wait_for_scheduled_advance(self.get_durable_sequence()).await?;
        }
        let commit = self.upload_commit(committer).await?;
        self.swap_commit(committer, commit).await
    }

    /// Does nothing if a release is requested before the log has confirmed the operations of `commit`.
    pub(super) async fn swap_commit(&self, committer: &mut Committer, commit: UploadedCommit) -> Result<()> {
        let (node, UploadedCommit { head, last_position, uploads, object_changes }) = (&self.node, commit);
        if !self.wait_for_log_unless_released(last_position).await? {
            return Ok(());
        }
        let (swap_time, content) = (node.get_time(), head.encode()?);
        let SwapOutcome::Swapped(etag) =
            node.swap_head(self.id, Some(&committer.etag), content.clone()).await
        else {
            return Err(format_error!(NotOwner, "another node has replaced the head of shard {}", self.id));
        };
        (committer.etag, committer.swap_count) = (etag, head.swap_count);
        committer.has_removed_ids = has_removed_ids(&head);
        *self.commits.swap_time.lock() = swap_time;
        let sequence = head.sequence;
        self.commits.head_copier.queue_copy(head, content, self.find_first_record_position());
        committer.history.objects.lock().apply_commit(
            object_changes,
            committer.manifest.list_metadata_objects(),
            committer.allocator.next_object,
            node.get_time(),
        );
        self.publish_commit(sequence, &uploads);
        for Upload { segment, pending, .. } in uploads {
            tracing::trace!(id = %segment.get_id(), "committed a segment");
            let _ = pending.location.set(segment.entry.location);
            if segment.arrival_class == ArrivalClass::Backfill {
                node.segments.resident.demote_segment(segment.get_id());
            }
        }
        node.metrics.commits.inc();
        self.progress_signal.notify_waiters();
        node.assignment_signal.notify_one();
        Ok(())
    }

    /// Prepares a head that includes everything visible, and returns once all that it references is durable.
    pub(super) async fn upload_commit(self: &Arc<Self>, committer: &mut Committer) -> Result<UploadedCommit> {
        let node = &self.node;
        let sequence = self.views.lock().sequence;
        self.store_buffers(committer, sequence).await?;
        let (checkpoint_changes, replaced_checkpoints, tombstone_changes);
        let Snapshot {
            sequence,
            refreshed_sequences,
            replay_start,
            last_position,
            changes,
            mut uploads,
            uploaded_objects,
        } = {
            let mut state = self.state.lock();
            (checkpoint_changes, replaced_checkpoints) = state.take_checkpoint_snapshot();
            tombstone_changes = std::mem::take(&mut state.tombstones.changes);
            self.take_snapshot(committer, &mut state, sequence)
        };

        let bundles = self.upload_bundles(committer, &mut uploads).await?;
        let new_bundles: Vec<_> =
            bundles.iter().map(|bundle| (bundle.object, bundle.byte_count)).chain(uploaded_objects).collect();
        let bundle_changes = new_bundles.clone().into_iter().map(|(object, byte_count)| {
            (Key::Object(object), Some(Value::Object { byte_count, wait: None }))
        });
        let segment_changes =
            uploads.iter().filter(|upload| upload.is_live).map(|Upload { segment, .. }| {
                (Key::Segment(segment.get_id()), Some(Value::Segment(segment.clone())))
            });
        self.apply_tombstone_changes(committer, tombstone_changes).await?;
        let mut object_changes = ObjectChanges::from_new_bundles(new_bundles);
        let changes =
            changes.into_iter().chain(checkpoint_changes).chain(bundle_changes).chain(segment_changes);
        self.change_manifest(|| committer.apply_changes(changes, &mut object_changes))?;
        let add_mirrors = |objects: Vec<ObjectId>| {
            objects.into_iter().flat_map(|object| [object, compute_mirror_id(self.id, object)]).collect()
        };
        object_changes.replaced_pages = add_mirrors(self.upload_pages(committer).await?);
        object_changes.replaced_checkpoints = add_mirrors(replaced_checkpoints);

        let stream =
            StreamReference { stream: self.log.get_stream_id(), epoch: self.epoch, start: replay_start };
        let arrival_history = self.state.lock().arrival_history.clone();
        let pre_upgrade_epoch = self.state.lock().pre_upgrade_epoch;
        let head = Head {
            unsampled_epoch: None,
            shard: self.id,
            swap_count: committer.swap_count + 1,
            ownership_lease: dunlin_core::limits::OWNERSHIP_LEASE,
            arrival_history,
            pre_upgrade_epoch,
            writer: node.membership.get_node_id(),
            epoch: self.epoch,
            streams: vec![stream],
            sequence,
            refreshed_sequences,
            served_time: committer.history.objects.lock().get_served_time(node.get_time()),
            pages: committer.manifest.list_pages(),
            page_end_times: committer.manifest.list_page_end_times(),
            recent_changes: committer.manifest.list_recent_changes(),
        };
        Ok(UploadedCommit { head, last_position, uploads, object_changes })
    }

    /// Gives each of `uploads` its final location, and returns the durable bundles.
    async fn upload_bundles(&self, committer: &mut Committer, uploads: &mut [Upload]) -> Result<Vec<Bundle>> {
        let store = &self.node.store;
        let (mut bundles, mut durable_bundles) = (committer.create_bundles(store, uploads), Vec::new());
        while !bundles.is_empty() {
            let objects: Result<_> =
                bundles.iter().map(|bundle| Ok((bundle.object, bundle.encode()?))).collect();
            let abandoned_objects = self.upload_objects(objects?).await;
            durable_bundles
                .extend(bundles.extract_if(.., |bundle| !abandoned_objects.contains(&bundle.object)));
            for bundle in &mut bundles {
                let old_object =
                    std::mem::replace(&mut bundle.object, committer.allocator.allocate_object(store));
                for Upload { segment, .. } in uploads.iter_mut() {
                    if let SegmentLocation::Committed { object, .. } =
                        &mut Arc::make_mut(&mut segment.entry).location
                        && *object == old_object
                    {
                        *object = bundle.object;
                    }
                }
            }
        }
        Ok(durable_bundles)
    }

    /// Sorts the changes, so that each page is rewritten about once and only one step's entries are decoded at a time.
    async fn apply_tombstone_changes(
        &self,
        committer: &mut Committer,
        groups: Vec<Arc<TombstoneGroup>>,
    ) -> Result<()> {
        let change_count: usize = groups.iter().map(|group| group.count_entries()).sum();
        let (node, mut manifest) = (self.node.clone(), std::mem::take(&mut committer.manifest));
        let mut allocator = committer.allocator.clone();
        let apply_all = move || -> Result<_> {
            let mut positions = Vec::<(u32, u32)>::with_capacity(change_count);
            for (group_index, group) in (0..).zip(&groups) {
                positions.extend((0..group.count_entries() as u32).map(|position| (group_index, position)));
            }
            let get_entry =
                |&(group, position): &(u32, u32)| groups[group as usize].get_entry(position as usize);
            // The sort is stable, so the last change of a key is applied last.
            positions.sort_by_key(|position| get_entry(position).0);
            for step in positions.chunks(TOMBSTONE_STEP_COUNT) {
                manifest.rewrite_pages(node.config.manifest_page_bytes, || {
                    allocator.allocate_object(&node.store)
                })?;
                for ((uuid, id), version) in step.iter().map(get_entry) {
                    let value = version.map(|version| Value::Tombstone { version });
                    manifest.apply_change((Key::Tombstone(uuid, id.into()), value))?;
                }
            }
            Ok((manifest, allocator))
        };
        (committer.manifest, committer.allocator) = match change_count {
            ..=TOMBSTONE_STEP_COUNT => apply_all()?,
            _ => self.node.environment.run_on_cpu_pool(CpuPriority::Foreground, apply_all).await??,
        };
        Ok(())
    }

    /// One catalog change can rewrite hundreds of megabytes of pages, which must not delay the node's heartbeats.
    fn change_manifest<T>(&self, change: impl FnOnce() -> T) -> T {
        self.node.environment.run_blocking(self.id == dunlin_core::ShardId::CATALOG, change)
    }

    /// Returns the pages that the new ones replace.
    async fn upload_pages(&self, committer: &mut Committer) -> Result<Vec<ObjectId>> {
        // Writes wait for a final commit, so its head may hold more changes before it needs a page.
        let page_bytes =
            self.node.config.manifest_page_bytes * if self.get_phase() == Phase::Closing { 4 } else { 1 };
        let Committer { manifest, allocator, .. } = committer;
        let mut allocate_object = || allocator.allocate_object(&self.node.store);
        if self.get_phase() < Phase::Closing {
            manifest.erase_overridden_ids(page_bytes, &mut allocate_object)?;
        }
        let mut pages = self.change_manifest(|| manifest.flush_pages(page_bytes, &mut allocate_object))?;
        while !pages.written.is_empty() {
            let abandoned_objects = self.upload_mirrored_objects(pages.written).await;
            pages.written = manifest.rename_pages(&abandoned_objects, &mut allocate_object)?;
        }
        Ok(pages.replaced)
    }

    /// Puts every buffered row up to `sequence` in a segment or a durable checkpoint.
    async fn store_buffers(
        self: &Arc<Self>,
        committer: &mut Committer,
        sequence: SequenceNumber,
    ) -> Result<()> {
        let node = &self.node;
        let mut plan = CheckpointPlan::default();
        // A checkpoint would add two store requests to the wait of a moving shard's writes.
        if node.checkpoint_bytes.get_bytes() < node.config.max_uncommitted_bytes / 2 && !self.is_departing() {
            plan = self.state.lock().plan_checkpoint(
                sequence,
                committer.swap_count,
                node.config.min_checkpoint_index_count,
            );
        }
        node.retry_until_success("refreshing for a commit", || self.refresh_buffers(&plan.indexes)).await;
        if !plan.has_new_rows() {
            return Ok(());
        }
        let (shard, plan) = (self.id, Arc::new(plan));
        let (object, checkpoint) = loop {
            let object = committer.allocator.allocate_object(&node.store);
            let (plan, counter) = (plan.clone(), node.checkpoint_bytes.clone());
            let create_checkpoint = move || plan.create_checkpoint(shard, object, &counter);
            let (checkpoint, bytes) =
                node.environment.run_on_cpu_pool(CpuPriority::Foreground, create_checkpoint).await??;
            if self.upload_mirrored_objects(vec![(object, bytes)]).await.is_empty() {
                break (object, checkpoint);
            }
        };
        let mut state = self.state.lock();
        state.install_checkpoint(&checkpoint);
        state.checkpoints.push(object);
        node.metrics.checkpoints.inc();
        Ok(())
    }

    /// Every index has been refreshed or checkpointed up to `sequence` at least.
    fn take_snapshot(
        &self,
        committer: &Committer,
        state: &mut ShardState,
        sequence: SequenceNumber,
    ) -> Snapshot {
        state.table_work.start_commit();
        let changed_keys = std::mem::take(&mut state.changed_keys);
        let mut changes: Vec<Change> =
            changed_keys.into_iter().map(|key| (key.clone(), state.get_manifest_value(&key))).collect();
        changes.extend(committer.history.objects.lock().take_snapshot());
        let mut uploads = Vec::new();
        for (id, uuid) in std::mem::take(&mut state.changed_segments) {
            match state.indexes.get(&uuid).and_then(|index| index.get_segment(id)) {
                Some(live) => match live.upload.clone() {
                    Some(pending) => {
                        uploads.push(Upload { segment: live.segment.clone(), pending, is_live: true })
                    }
                    None => changes.push((Key::Segment(id), Some(Value::Segment(live.segment.clone())))),
                },
                None => {
                    changes.push((Key::Segment(id), None));
                    self.node.segments.resident.retire_segment(id);
                }
            }
        }
        let mut upload_ids: dunlin_core::HashSet<_> =
            uploads.iter().map(|upload| upload.segment.get_id()).collect();
        for (segment, pending) in std::mem::take(&mut *self.commits.pinned_uploads.lock()) {
            if pending.location.get().is_none() && upload_ids.insert(segment.get_id()) {
                uploads.push(Upload { segment, pending, is_live: false });
            }
        }
        let uploaded_objects = std::mem::take(&mut state.uploaded_objects);
        let refreshed_sequences = state.indexes.values().map(|index| (index.uuid, index.refreshed_sequence));
        let first_uncommitted =
            state.uncommitted_records.iter().find(|record| record.last_sequence > sequence);
        Snapshot {
            sequence,
            refreshed_sequences: refreshed_sequences.filter(|&(_, refreshed)| refreshed > sequence).collect(),
            // Replayed records are visible from the start, so `first_uncommitted` is in this owner's stream.
            replay_start: first_uncommitted
                .and_then(|record| record.position)
                .unwrap_or_else(|| self.log.get_next_position()),
            last_position: state.get_last_position(),
            changes,
            uploads,
            uploaded_objects,
        }
    }

    fn publish_commit(&self, sequence: SequenceNumber, uploads: &[Upload]) {
        let mut state = self.state.lock();
        state.committed_sequence = sequence;
        state.publish_committed_tables();
        while let Some(record) =
            state.uncommitted_records.pop_front_if(|record| record.last_sequence <= sequence)
        {
            state.uncommitted_bytes -= record.reservation.get_bytes();
        }
        for Upload { segment, .. } in uploads {
            let location: SegmentLocation = segment.entry.location;
            let Some(index) = state.indexes.get_mut(&segment.index) else { continue };
            let mut change = index.create_list_change();
            let Some(live) = index.get_segment_mut(segment.get_id()) else { continue };
            live.upload = None;
            if live.segment.entry.deletes == segment.entry.deletes {
                live.segment.entry = segment.entry.clone();
            } else {
                Arc::make_mut(&mut live.segment.entry).location = location;
            }
            change.upserted.push(live.segment.entry.clone());
            self.views.lock().apply_change(change);
        }
    }

    /// The log must keep this shard's records from this position on, if any.
    pub(crate) fn get_first_uncommitted_position(&self) -> Option<LogPosition> {
        // Read first: a commit queues its copy before it drops its records.
        let record_position = self.find_first_record_position();
        self.commits.head_copier.get_first_uncopied_position().or(record_position)
    }

    fn find_first_record_position(&self) -> Option<LogPosition> {
        self.state.lock().uncommitted_records.iter().find_map(|record| record.position)
    }
}
