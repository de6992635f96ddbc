//! Runs the merges that `merge_policy` chooses.
//!
//! Invariant: a merge changes no visible row. Its output replaces its inputs in one change of the segment
//! list, and takes over the deletes that reached them meanwhile. It is discarded if an input has expired.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{CpuPriority, IndexUuid, Result, SegmentId, SegmentSummary};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_schema::Mapping;
use dunlin_segment::{BuiltSegment, GroupLimits, MergeInput, MergedSegment, merge_segments_with_limits};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use roaring::RoaringBitmap;
use tokio::sync::Notify;

use super::Shard;
use super::history::History;
use super::streaming_merge::SplitUpload;
use crate::accounting::ByteCounter;
use crate::format::entry::{ArrivalClass, Segment, decode_deleted_rows, encode_deleted_rows};
use crate::merge_policy::{MergeContext, plan_merges};
use crate::segment_storage::PinnedSegment;
use crate::state::id_filter::IdHashes;
use crate::state::index::LiveSegment;

/// Per shard. Large merges wait for the node's memory permits without counting toward it.
const MAX_SMALL_MERGE_COUNT: usize = 8;
/// A merge is small if its input is at most this fraction of the largest.
const SMALL_MERGE_DIVISOR: u64 = 16;
/// A merge streams if its input is above this fraction of the largest, and then needs about that much memory.
const STREAMING_MERGE_DIVISOR: u64 = 4;
const FRESH_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Merge {
    index: IndexUuid,
    mapping: Arc<Mapping>,
    inputs: Vec<SegmentId>,
    byte_count: u64,
}

struct MergeOutput<'a> {
    merged: MergedSegment,
    /// Set if the segment's bytes are in the store and not in `merged`.
    upload: Option<SplitUpload<'a>>,
    id_hashes: Option<Arc<IdHashes>>,
}

/// `id_hash_bytes` is set if the output's id hashes are needed.
fn merge_inputs(
    id: SegmentId,
    mapping: &Mapping,
    inputs: &[(Arc<SegmentEntry>, Bytes)],
    id_hash_bytes: Option<ByteCounter>,
    limits: GroupLimits,
) -> Result<MergeOutput<'static>> {
    let mut readers = Vec::new();
    for (entry, bytes) in inputs {
        let reader = BuiltSegment { summary: entry.summary.clone(), bytes: bytes.clone() }.open_reader()?;
        readers.push((
            reader,
            bytes,
            entry.deletes.is_some().then(|| decode_deleted_rows(entry)).transpose()?,
        ));
    }
    let inputs: Vec<_> = readers
        .iter()
        .map(|(reader, bytes, deleted_rows)| MergeInput {
            reader,
            source: *bytes,
            deleted_rows: deleted_rows.as_ref(),
        })
        .collect();
    let merged = merge_segments_with_limits(id, mapping, &inputs, limits)?;
    let mut id_hashes = None;
    if let Some(counter) = id_hash_bytes.filter(|_| merged.segment.summary.client_id_count > 0) {
        let hashes = merged.segment.open_reader()?.read_client_id_hashes(&merged.segment.bytes)?;
        id_hashes = Some(Arc::new(IdHashes::new(hashes, &counter)));
    }
    Ok(MergeOutput { merged, upload: None, id_hashes })
}

/// What other tasks share with a shard's [`Merger`].
#[derive(Default)]
pub(super) struct MergeState {
    signal: Notify,
    running_count: AtomicU64,
}

impl MergeState {
    pub(super) fn request_planning(&self) {
        self.signal.notify_one();
    }

    pub(super) fn get_running_count(&self) -> u64 {
        self.running_count.load(Ordering::Relaxed)
    }
}

pub(super) struct Merger<'a> {
    pub shard: &'a Shard,
    pub history: &'a History,
}

impl Merger<'_> {
    pub(super) async fn run_merges(&self) {
        let (mut small_merges, mut large_merges) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            while small_merges.len() < MAX_SMALL_MERGE_COUNT
                && let Some(merges) = self.plan_next_index()
            {
                for merge in merges {
                    let merges =
                        if self.is_small_merge(&merge) { &mut small_merges } else { &mut large_merges };
                    merges.push(self.run_merge(merge));
                }
            }
            self.shard
                .merges
                .running_count
                .store((small_merges.len() + large_merges.len()) as u64, Ordering::Relaxed);
            tokio::select! {
                biased;
                Some(()) = small_merges.next() => {}
                Some(()) = large_merges.next() => {}
                () = self.shard.merges.signal.notified() => {}
            }
        }
    }

    fn is_small_merge(&self, merge: &Merge) -> bool {
        merge.byte_count <= self.shard.node.config.max_merge_bytes / SMALL_MERGE_DIVISOR
    }

    fn get_max_unstreamed_bytes(&self) -> u64 {
        self.shard.node.config.max_merge_bytes / STREAMING_MERGE_DIVISOR
    }

    /// Plans the merges of one candidate index and marks their inputs. `None` if there is no candidate.
    fn plan_next_index(&self) -> Option<Vec<Merge>> {
        let state = &mut *self.shard.state.lock();
        let uuid = state.merge_candidates.take_next()?;
        let Some(index) = state.indexes.get_mut(&uuid) else { return Some(Vec::new()) };
        let is_searched =
            self.shard.views.lock().lists.get(&uuid).is_some_and(|list| list.is_being_searched());
        let context = MergeContext {
            retention_seconds: index.settings.retention_seconds,
            is_searched,
            max_bytes: self.shard.node.config.max_merge_bytes,
            now: self.shard.node.clock.get_arrival_time(),
        };
        let is_expunge_due = |live: &&LiveSegment| {
            live.segment.get_deleted_count() > 0
                && state
                    .expunge_times
                    .get(&(uuid, live.segment.get_id()))
                    .is_some_and(|&time| time <= context.now)
        };
        let segments = index.segments.iter().filter(|live| !live.is_merging && !live.is_expired);
        let mut plans = plan_merges(
            segments
                .clone()
                .filter(|live| !is_expunge_due(live))
                .map(|live| (&live.segment, live.is_refresh_output)),
            &context,
        );
        plans.extend(segments.filter(is_expunge_due).map(|live| vec![live.segment.get_id()]));
        let create_merge = |inputs: Vec<SegmentId>| {
            let mut byte_count = 0;
            for &id in &inputs {
                if let Some(live) = index.get_segment_mut(id) {
                    live.is_merging = true;
                    byte_count += live.segment.entry.summary.byte_count;
                }
            }
            Merge { index: uuid, mapping: index.settings.mapping.clone(), inputs, byte_count }
        };
        Some(plans.into_iter().map(create_merge).collect())
    }

    async fn run_merge(&self, merge: Merge) {
        let node = &self.shard.node;
        let permits =
            if self.is_small_merge(&merge) { &node.small_merge_permits } else { &node.large_merge_permits };
        let permit = permits.acquire_many(merge.byte_count.min(self.get_max_unstreamed_bytes()) as u32).await;
        while self.shard.has_many_fresh_bytes() {
            node.list_shards().iter().for_each(|shard| shard.request_commit());
            node.environment.sleep(FRESH_BYTES_POLL_INTERVAL).await;
        }
        let result = self.execute_merge(&merge).await;
        drop(permit);
        if let Err(error) = result {
            node.report_error(
                format_args!("merging index {} on shard {}", merge.index, self.shard.id),
                &error,
            );
            let failed_merge_delay = node.config.maintenance_interval;
            node.environment
                .sleep(if error.kind.is_transient() {
                    FRESH_BYTES_POLL_INTERVAL * 10
                } else {
                    failed_merge_delay
                })
                .await;
        }
        if let Some(index) = self.shard.state.lock().indexes.get_mut(&merge.index) {
            for &id in &merge.inputs {
                index.get_segment_mut(id).into_iter().for_each(|live| live.is_merging = false);
            }
        }
    }

    /// Applies `convert` to the inputs as they are now. `None` if one has expired, or their index has been deleted.
    fn map_inputs<T>(&self, merge: &Merge, convert: impl Fn(&LiveSegment) -> T) -> Option<Vec<T>> {
        let state = self.shard.state.lock();
        let index = state.indexes.get(&merge.index)?;
        merge
            .inputs
            .iter()
            .map(|&id| index.get_segment(id).filter(|live| !live.is_expired).map(&convert))
            .collect()
    }

    async fn execute_merge(&self, merge: &Merge) -> Result<()> {
        let node = &self.shard.node;
        let inputs = self
            .map_inputs(merge, |live| (live.segment.clone(), (live.pin_segment(), live.id_hashes.is_some())));
        let Some(inputs) = inputs else { return Ok(()) };
        let (inputs, pins): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let has_id_hashes = pins.iter().any(|(_, has_id_hashes)| *has_id_hashes);
        let pins = pins.into_iter().map(|(pinned, _)| pinned).collect();
        let id_hash_bytes = has_id_hashes.then(|| node.id_hash_bytes.clone());
        let output = match merge.byte_count > self.get_max_unstreamed_bytes() {
            true => Box::pin(self.merge_into_store(merge, pins, id_hash_bytes)).await?,
            false => self.merge_in_memory(merge, pins, id_hash_bytes).await?,
        };
        let _announcement = match output.upload {
            None => self.shard.announce_merge(merge.index, &output.merged.segment).await,
            Some(_) => None,
        };
        let _guard = self.shard.lock_index(merge.index).await;
        self.publish_merge(merge, &inputs, output)
    }

    async fn merge_in_memory(
        &self,
        merge: &Merge,
        pins: Vec<PinnedSegment>,
        id_hash_bytes: Option<ByteCounter>,
    ) -> Result<MergeOutput<'_>> {
        let node = &self.shard.node;
        let reads = pins.into_iter().map(|pinned| async move {
            // The closure would otherwise capture the entry alone, and drop the pin.
            let pinned = pinned;
            node.segments.read_segment(&pinned.entry).await.map(|(bytes, _)| (pinned.entry.clone(), bytes))
        });
        let input_bytes = try_join_all(reads).await?;
        let (id, mapping) = (self.shard.allocate_segment_id(), merge.mapping.clone());
        let limits = node.config.group_limits;
        let job = move || merge_inputs(id, &mapping, &input_bytes, id_hash_bytes, limits);
        node.environment.run_on_cpu_pool(CpuPriority::Background, job).await?
    }

    async fn merge_into_store(
        &self,
        merge: &Merge,
        pins: Vec<PinnedSegment>,
        id_hash_bytes: Option<ByteCounter>,
    ) -> Result<MergeOutput<'_>> {
        let (merged, upload) = self.stream_merge(merge.index, merge.mapping.clone(), &pins).await?;
        let (summary, mut id_hashes) = (merged.segment.summary.clone(), None);
        if let Some(counter) = id_hash_bytes.filter(|_| summary.client_id_count > 0) {
            let entry = SegmentEntry { summary, location: upload.get_location(), deletes: None };
            let hashes = self.shard.node.segments.read_id_hashes(&entry).await?;
            let sort_hashes = move || Arc::new(IdHashes::new(hashes, &counter));
            id_hashes = Some(
                self.shard.node.environment.run_on_cpu_pool(CpuPriority::Background, sort_hashes).await?,
            );
        }
        Ok(MergeOutput { merged, upload: Some(upload), id_hashes })
    }

    fn publish_merge(&self, merge: &Merge, inputs: &[Segment], output: MergeOutput) -> Result<()> {
        let MergeOutput {
            merged: MergedSegment { segment: built, row_map },
            upload: split_upload,
            id_hashes,
        } = output;
        let Some(current_inputs) = self.map_inputs(merge, |live| live.segment.clone()) else { return Ok(()) };
        let (mut deleted_rows, mut delete_sequence) = (RoaringBitmap::new(), None);
        for (input_index, (input, current)) in inputs.iter().zip(&current_inputs).enumerate() {
            if input.get_deleted_count() != current.get_deleted_count() {
                let new_rows = decode_deleted_rows(&current.entry)? - decode_deleted_rows(&input.entry)?;
                deleted_rows
                    .extend(new_rows.iter().filter_map(|row| row_map.get_output_row(input_index, row)));
                delete_sequence =
                    delete_sequence.max(current.entry.deletes.as_ref().map(|deletes| deletes.sequence));
            }
        }
        let deletes =
            delete_sequence.map(|sequence| encode_deleted_rows(&deleted_rows, sequence)).transpose()?;
        let location = split_upload.as_ref().map_or(SegmentLocation::Fresh, SplitUpload::get_location);
        let entry = Arc::new(SegmentEntry { summary: built.summary, location, deletes });
        let retention_start = inputs.iter().map(|input| input.retention_start).max().unwrap_or_default();

        let mut state = self.shard.state.lock();
        let Some(index) = state.indexes.get_mut(&merge.index) else { return Ok(()) };
        if merge.inputs.iter().any(|&id| index.get_segment(id).is_none_or(|live| live.is_expired)) {
            return Ok(());
        }
        let mut change = index.create_list_change();
        let replaced: Vec<LiveSegment> =
            merge.inputs.iter().filter_map(|&id| index.remove_segment(id)).collect();
        change.removed.extend(replaced.iter().map(|live| live.segment.entry.clone()));
        if entry.summary.row_count > 0 {
            let upload = split_upload
                .is_none()
                .then(|| self.shard.node.segments.resident.create_upload(&entry, built.bytes));
            let segment = Segment { retention_start, entry: entry.clone(), ..inputs[0].clone() };
            let is_in_filter = !replaced.iter().any(LiveSegment::lacks_id_hashes);
            let (id_hashes, new_id_hashes) = if is_in_filter { (id_hashes, None) } else { (None, id_hashes) };
            index.insert_segment(LiveSegment {
                id_hashes,
                is_refresh_output: false,
                ..LiveSegment::new(segment, upload)
            });
            if let Some(id_hashes) = new_id_hashes.filter(|_| self.shard.can_keep_id_hashes()) {
                index.attach_id_hashes(entry.summary.id, id_hashes);
            }
            change.upserted.push(entry.clone());
            if let Some(split_upload) = split_upload {
                state.uploaded_objects.push((split_upload.mark_published(), entry.summary.byte_count));
                self.shard.request_commit();
                if inputs[0].arrival_class == ArrivalClass::Backfill {
                    self.shard.node.segments.resident.demote_segment(entry.summary.id);
                }
            }
        }
        state.publish_list_change(change);
        if inputs.iter().any(|input| input.get_deleted_count() > 0) {
            state.request_path_review(merge.index);
        }
        drop(state);
        let SegmentSummary { id, row_count, byte_count, .. } = entry.summary;
        let (index, arrival_class) = (merge.index, inputs[0].arrival_class);
        tracing::trace!(%id, %index, row_count, byte_count, ?arrival_class, inputs = ?merge.inputs, "merged segments");
        self.shard.node.metrics.merges.inc();
        self.shard.node.metrics.merged_rows.inc_by(entry.summary.row_count.into());
        Ok(())
    }
}
