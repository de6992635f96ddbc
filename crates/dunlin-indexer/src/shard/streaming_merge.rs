//! Runs a large merge in bounded memory: inputs are read by range, and the output is uploaded in parts.
//!
//! Invariant: the output is complete in the store before it is published, so views name its object before a head
//! does. Until then the object table protects it from sweeps, it does not expire, and committed views wait.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{CpuPriority, IndexUuid, Result, SegmentId, SegmentSummary};
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_schema::Mapping;
use dunlin_segment::{MergeStep, MergedSegment, StreamingMerge};
use dunlin_store::layout::{self, FIRST_SPLIT_NUMBER, PART_BYTES};
use futures::future::try_join_all;

use super::Shard;
use super::history::History;
use super::merge::Merger;
use crate::format::bundle::encode_directory;
use crate::format::entry::decode_deleted_rows;
use crate::format::{compute_split_object, format_object_key};
use crate::segment_storage::PinnedSegment;

/// A split object that is being uploaded. Dropping it makes the object garbage. A part is never renamed: after an
/// error the merge is repeated, into a new object.
pub(super) struct SplitUpload<'a> {
    shard: &'a Shard,
    history: &'a History,
    object: ObjectId,
    part_count: u64,
    /// The bytes that are in no part yet.
    pieces: Vec<Bytes>,
    is_published: bool,
}

impl Drop for SplitUpload<'_> {
    fn drop(&mut self) {
        if !self.is_published {
            self.history.objects.lock().abandon_upload(self.object, self.shard.node.get_time());
            let number = self.object.number - FIRST_SPLIT_NUMBER;
            let segment = SegmentId { shard: self.shard.id, epoch: self.object.epoch, number };
            self.shard.node.segments.resident.retire_segment(segment);
        }
    }
}

impl<'a> SplitUpload<'a> {
    /// Also returns the id of the segment, which determines the prefix of every part.
    pub(super) fn start(shard: &'a Shard, history: &'a History) -> (Self, SegmentId) {
        let (segment, object) = loop {
            let segment = shard.allocate_segment_id();
            let object = compute_split_object(segment);
            if !shard.node.store.is_prefix_avoided(&format_object_key(shard.id, object)) {
                break (segment, object);
            }
        };
        history.objects.lock().start_upload(object);
        (Self { shard, history, object, part_count: 0, pieces: Vec::new(), is_published: false }, segment)
    }

    pub(super) fn get_location(&self) -> SegmentLocation {
        SegmentLocation::Committed { object: self.object, offset: 0 }
    }

    /// The caller passes the object to the next commit.
    pub(super) fn mark_published(mut self) -> ObjectId {
        self.is_published = true;
        self.object
    }

    fn count_pending_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }

    /// Uploads every full part but the last, which must remain for the directory.
    pub(super) async fn append_bytes(&mut self, segment: SegmentId, mut bytes: Bytes) -> Result<()> {
        let offset = self.part_count * PART_BYTES + self.count_pending_bytes();
        self.shard.node.segments.cache_range(segment, offset, bytes.clone()).await;
        while self.count_pending_bytes() + bytes.len() as u64 > PART_BYTES {
            self.pieces.push(bytes.split_to((PART_BYTES - self.count_pending_bytes()) as usize));
            self.upload_part().await?;
        }
        self.pieces.push(bytes);
        Ok(())
    }

    pub(super) async fn upload_part(&mut self) -> Result<()> {
        let (node, byte_count) = (&self.shard.node, self.count_pending_bytes());
        let key = layout::format_part_key(&format_object_key(self.shard.id, self.object), self.part_count);
        node.upload_limiter.wait_before_merge_part(&self.shard.log).await;
        let request = node.store.put_object(&key, std::mem::take(&mut self.pieces));
        node.store.run_unless_slow(&key, request).await?;
        node.metrics.uploaded_bytes.inc_by(byte_count);
        self.part_count += 1;
        Ok(())
    }

    async fn finish(&mut self, index: IndexUuid, summary: &SegmentSummary) -> Result<()> {
        self.pieces.push(encode_directory(&[(index, 0, summary.clone())])?);
        self.upload_part().await
    }
}

impl Merger<'_> {
    /// The segment of the result has no bytes.
    pub(super) async fn stream_merge(
        &self,
        index: IndexUuid,
        mapping: Arc<Mapping>,
        inputs: &[PinnedSegment],
    ) -> Result<(MergedSegment, SplitUpload<'_>)> {
        let (environment, storage) = (&self.shard.node.environment, &self.shard.node.segments);
        let readers = try_join_all(inputs.iter().map(|input| storage.open_reader(&input.entry))).await?;
        let deleted_rows = inputs.iter().map(|input| decode_deleted_rows(&input.entry).map(Some));
        let readers = readers.into_iter().zip(deleted_rows.collect::<Result<Vec<_>>>()?).collect();
        let (mut upload, id) = SplitUpload::start(self.shard, self.history);
        let mut merge = StreamingMerge::new(id, mapping, readers, self.shard.node.config.group_limits);
        let mut input_bytes = Vec::<(usize, u64, Bytes)>::new();
        loop {
            let new_bytes = std::mem::take(&mut input_bytes);
            let run_step = move || {
                for (input_index, offset, bytes) in new_bytes {
                    merge.add_input_bytes(input_index, offset, &bytes)?;
                }
                merge.run_step().map(|step| (merge, step))
            };
            let step;
            (merge, step) = environment.run_on_cpu_pool(CpuPriority::Background, run_step).await??;
            match step {
                MergeStep::Read(ranges) => {
                    let read_range = |(input_index, range): (usize, Range<u64>)| async move {
                        let offset = range.start;
                        let bytes = storage.read_unverified_range(&inputs[input_index].entry, range).await;
                        bytes.map(|bytes| (input_index, offset, bytes))
                    };
                    input_bytes = try_join_all(ranges.into_iter().map(read_range)).await?;
                }
                MergeStep::Write(bytes) => upload.append_bytes(id, bytes).await?,
                MergeStep::Finish => break,
            }
        }
        let mut merged = environment.run_on_cpu_pool(CpuPriority::Background, || merge.finish()).await??;
        upload.append_bytes(id, std::mem::take(&mut merged.segment.bytes)).await?;
        upload.finish(index, &merged.segment.summary).await?;
        Ok((merged, upload))
    }
}
