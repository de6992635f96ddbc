//! Lets a commit store small buffers as they are, so that a slow index gets a segment at every ninth commit and
//! not at each. A segment costs about as much CPU as 15 rows: see `journal/many-indexes.md`.
//!
//! Invariants: a checkpointed row stays in its index's buffer until a refresh builds it, like any other. At a
//! snapshot, every buffered row up to the commit's sequence number is in a checkpoint, which the manifest marks live.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{HashMap, HashSet, IndexUuid, MonotonicTime, Result, SequenceNumber, ShardId, Timestamp};
use dunlin_protocol::ObjectId;

use super::ShardState;
use super::index::{AppliedRecord, BufferedWrites, Index, prefetch_sources};
use crate::accounting::ByteCounter;
use crate::admission::{INDEX_WRITES_BYTES, OPERATION_BYTES};
use crate::format::checkpoint::{Checkpoint, encode_positions};
use crate::format::entry::{Change, Key, Value};
use crate::format::record::{IndexWrites, Row};

/// One commit in this many builds every index. That frees all the checkpoints at once, so they are held for half
/// as long as if each commit built a share of the indexes.
const BUILD_PERIOD: u64 = 9;
/// Copying more than this would cost as much as building it.
const MAX_NEW_BYTES: usize = 6 << 10;
/// An index with more than this in its buffer is built.
const MAX_BUFFER_BYTES: usize = 24 << 10;
/// Only segments expire, so a checkpoint would keep the rows of a shorter retention period too long.
const MIN_RETENTION_SECONDS: u64 = 600;
const PREFETCH_RECORD_COUNT: usize = 64;

/// The indexes that a commit does not build.
#[derive(Default)]
pub(crate) struct CheckpointPlan {
    pub indexes: HashSet<IndexUuid>,
    /// Those of their records that are in no checkpoint yet. The records of an index are adjacent.
    records: Vec<BufferedWrites>,
}

/// A checkpoint in the form that buffers refer to.
pub(crate) struct AppliedCheckpoint {
    applied: Arc<AppliedRecord>,
    last_sequences: Vec<SequenceNumber>,
}

impl CheckpointPlan {
    pub(crate) fn has_new_rows(&self) -> bool {
        !self.records.is_empty()
    }

    /// Copies the new rows out of their log records. Also returns the bytes to store.
    pub(crate) fn create_checkpoint(
        &self,
        shard: ShardId,
        object: ObjectId,
        counter: &ByteCounter,
    ) -> Result<(AppliedCheckpoint, Bytes)> {
        let mut payload = Vec::with_capacity(self.records.iter().map(|record| record.byte_count).sum());
        let (mut buffers, mut last_sequences) = (Vec::new(), Vec::new());
        let mut prefetched_records = self.records.chunks(PREFETCH_RECORD_COUNT);
        let (mut prefetched_count, mut copied_count) = (0, 0);
        for records in
            self.records.chunk_by(|left, right| left.get_writes().index == right.get_writes().index)
        {
            copied_count += records.len();
            while prefetched_count <= copied_count
                && let Some(next_records) = prefetched_records.next()
            {
                prefetch_sources(next_records);
                prefetched_count += next_records.len();
            }
            let row_count = records.iter().map(|record| record.get_writes().rows.len()).sum();
            let mut rows = smallvec::SmallVec::with_capacity(row_count);
            for record in records {
                let mut copy_bytes = |range: &Range<u32>| {
                    let start = payload.len() as u32;
                    payload.extend_from_slice(record.get_bytes(range));
                    start..payload.len() as u32
                };
                let copy_row =
                    |row: &Row| Row { id: copy_bytes(&row.id), source: copy_bytes(&row.source), ..*row };
                rows.extend(record.get_writes().rows.iter().map(copy_row));
            }
            buffers.push(IndexWrites {
                index: records[0].get_writes().index,
                rows,
                ..IndexWrites::default()
            });
            last_sequences.push(records[records.len() - 1].last_sequence);
        }
        let arrival_times = self.records.iter().map(|record| record.applied.arrival_time);
        let arrival_time = arrival_times.max().unwrap_or(Timestamp::MIN);
        let get_arrival = |record: &BufferedWrites| (record.last_sequence, record.applied.arrival_time);
        let mut record_arrivals = Vec::from_iter(HashMap::from_iter(self.records.iter().map(get_arrival)));
        record_arrivals.sort_unstable();
        let mut checkpoint = Checkpoint {
            shard,
            object,
            arrival_time,
            buffers,
            last_sequences,
            payload: payload.into(),
            record_arrivals,
        };
        let bytes = checkpoint.encode()?;
        Ok((AppliedCheckpoint::new(checkpoint, counter), bytes))
    }
}

impl AppliedCheckpoint {
    pub(crate) fn new(checkpoint: Checkpoint, counter: &ByteCounter) -> Self {
        let Checkpoint {
            object,
            arrival_time,
            buffers: writes,
            last_sequences,
            payload,
            record_arrivals,
            ..
        } = checkpoint;
        let overheads = writes.iter().map(|writes| INDEX_WRITES_BYTES + writes.rows.len() * OPERATION_BYTES);
        let checkpoint = Some((object, counter.reserve_bytes(payload.len() + overheads.sum::<usize>())));
        let applied = Arc::new(AppliedRecord {
            epoch: object.epoch,
            arrival_time,
            record_arrivals,
            payload,
            writes,
            checkpoint,
        });
        Self { applied, last_sequences }
    }

    fn get_buffer(&self, position: usize) -> BufferedWrites {
        BufferedWrites::new(self.last_sequences[position], &self.applied, position)
    }
}

impl ShardState {
    /// `sequence` is the visible sequence number. Selects no index unless `min_index_count` qualify, and one of
    /// them has new rows.
    pub(crate) fn plan_checkpoint(
        &self,
        sequence: SequenceNumber,
        commit_number: u64,
        min_index_count: usize,
    ) -> CheckpointPlan {
        let mut plan = CheckpointPlan::default();
        if self.buffered_indexes.len() < min_index_count || commit_number.is_multiple_of(BUILD_PERIOD) {
            return plan;
        }
        let is_eligible = |index: &&Index| {
            index.buffer.byte_count <= MAX_BUFFER_BYTES
                && index.settings.retention_seconds.is_none_or(|seconds| seconds >= MIN_RETENTION_SECONDS)
                && index.buffer.superseded_sequences.is_empty()
                // A refresh that is running may end before `sequence`, in the middle of a checkpointed buffer.
                // One in a batch holds no lock, and is discarded.
                && index.publish_lock.try_lock().map(|mut count| *count += 1).is_ok()
        };
        self.prefetch_indexes(self.buffered_indexes.iter());
        let uuids = self.buffered_indexes.iter();
        for index in uuids.filter_map(|&uuid| self.get_writable_index(uuid)).filter(is_eligible) {
            let records = index.buffer.records.iter().take_while(|record| record.last_sequence <= sequence);
            let records = records.filter(|record| record.get_checkpoint().is_none());
            if records.clone().all(|record| record.applied.epoch == self.epoch)
                && records.clone().map(|record| record.byte_count).sum::<usize>() <= MAX_NEW_BYTES
            {
                plan.indexes.insert(index.uuid);
                plan.records.extend(records.cloned());
            }
        }
        if plan.indexes.len() < min_index_count || !plan.has_new_rows() {
            CheckpointPlan::default()
        } else {
            plan
        }
    }

    /// Makes the buffers refer to `checkpoint`, so that their log records can be freed. An index that has been
    /// refreshed since the plan has none of those records left.
    pub(crate) fn install_checkpoint(&mut self, checkpoint: &AppliedCheckpoint) {
        for (position, writes) in checkpoint.applied.writes.iter().enumerate() {
            let index = self.indexes.get_mut(&writes.index);
            if let Some(index) =
                index.filter(|index| index.refreshed_sequence < checkpoint.last_sequences[position])
            {
                index.buffer.replace_log_records(checkpoint.get_buffer(position));
            }
        }
    }

    /// Buffers the rows of a stored checkpoint. Call it oldest first, and before any log record is applied.
    pub(crate) fn restore_checkpoint(
        &mut self,
        checkpoint: &AppliedCheckpoint,
        live_positions: &[u32],
        now: MonotonicTime,
    ) {
        for &position in live_positions {
            self.buffer_writes(checkpoint.get_buffer(position as usize), 0, now);
        }
    }

    /// The manifest's changes for a commit that begins now, and the checkpoints that it no longer lists.
    pub(crate) fn take_checkpoint_snapshot(&mut self) -> (Vec<Change>, Vec<ObjectId>) {
        let mut live_positions = BTreeMap::<ObjectId, Vec<u32>>::new();
        let uuids = self.buffered_indexes.iter().filter(|_| !self.checkpoints.is_empty());
        for index in uuids.filter_map(|uuid| self.indexes.get(uuid)) {
            let records = index.buffer.records.iter();
            for (object, position) in
                records.map_while(|record| Some((record.get_checkpoint()?, record.position)))
            {
                live_positions.entry(object).or_default().push(position as u32);
            }
        }
        let create_change = |object: &ObjectId| {
            let value =
                live_positions.get(object).map(|positions| Value::Checkpoint(encode_positions(positions)));
            (Key::Checkpoint(*object), value)
        };
        let changes = self.checkpoints.iter().map(create_change).collect();
        (changes, self.checkpoints.extract_if(.., |object| !live_positions.contains_key(object)).collect())
    }
}
