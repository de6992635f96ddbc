//! A buffer checkpoint: the rows of many small indexes that a commit stored without building segments of them.
//!
//! The manifest says which of a checkpoint's buffers are in no segment yet.

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Result, SequenceNumber, ShardId, Timestamp, format_error};
use dunlin_protocol::ObjectId;
use dunlin_store::Store;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::format_object_key;
use super::manifest::Manifest;
use super::mirror::fetch_mirrored_object;
use super::record::IndexWrites;
use crate::migration::decode_earlier_checkpoint;

pub(crate) const CHECKPOINT_FORMAT: RecordFormat =
    RecordFormat { name: "buffer checkpoint", magic: *b"DLBC", version: 2 };

/// Its rows are all of the epoch of `object`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub shard: ShardId,
    pub object: ObjectId,
    /// The latest of any row.
    pub arrival_time: Timestamp,
    /// They have only rows.
    pub buffers: Vec<IndexWrites>,
    /// For each buffer, the last sequence number of its last log record.
    pub last_sequences: Vec<SequenceNumber>,
    /// The ids and sources. They are stored as an LZ4 block.
    pub payload: Bytes,
    /// The last sequence number and the arrival time of each log record that the rows came from, ascending.
    #[serde(skip)]
    pub record_arrivals: Vec<(SequenceNumber, Timestamp)>,
}

/// A checkpoint as it is stored, with the positions of its live buffers.
pub(crate) struct StoredCheckpoint {
    pub object: ObjectId,
    pub live_positions: Vec<u32>,
    bytes: Bytes,
}

impl Checkpoint {
    pub(crate) fn encode(&mut self) -> Result<Bytes> {
        let compressed = lz4_flex::compress_prepend_size(&self.payload).into();
        let payload = std::mem::replace(&mut self.payload, compressed);
        let record = CHECKPOINT_FORMAT.encode_record(&(&*self, &self.record_arrivals));
        self.payload = payload;
        record.map(Bytes::from)
    }
}

impl StoredCheckpoint {
    pub(crate) fn decode(&self, shard: ShardId) -> Result<Checkpoint> {
        let key = format_object_key(shard, self.object);
        let mut checkpoint = match CHECKPOINT_FORMAT.decode_record(&self.bytes) {
            Ok((checkpoint, record_arrivals)) => Checkpoint { record_arrivals, ..checkpoint },
            Err(error) => decode_earlier_checkpoint(&self.bytes).ok_or_else(|| error.add_context(&key))?,
        };
        let buffer_count = checkpoint.buffers.len().min(checkpoint.last_sequences.len());
        if (checkpoint.shard, checkpoint.object) != (shard, self.object)
            || self.live_positions.iter().any(|&position| position as usize >= buffer_count)
        {
            return Err(format_error!(Corrupt, "{key} holds another buffer checkpoint"));
        }
        checkpoint.payload = lz4_flex::decompress_size_prepended(&checkpoint.payload)
            .map_err(|error| format_error!(Corrupt, "cannot decompress {key}: {error}"))?
            .into();
        Ok(checkpoint)
    }
}

pub(crate) fn encode_positions(positions: &[u32]) -> Bytes {
    let mut bitmap = vec![0; positions.iter().max().map_or(0, |&last| last as usize / 8 + 1)];
    positions.iter().for_each(|&position| bitmap[position as usize / 8] |= 1 << (position % 8));
    bitmap.into()
}

fn decode_positions(bitmap: &[u8]) -> Vec<u32> {
    (0..bitmap.len() as u32 * 8)
        .filter(|position| bitmap[*position as usize / 8] >> (position % 8) & 1 == 1)
        .collect()
}

/// Reads the checkpoints of `manifest`, oldest first.
pub(crate) async fn fetch_checkpoints(
    store: &Store,
    shard: ShardId,
    manifest: &Manifest,
) -> Result<Vec<StoredCheckpoint>> {
    try_join_all(list_checkpoint_reads(store, shard, manifest)).await
}

pub(crate) fn list_checkpoint_reads(
    store: &Store,
    shard: ShardId,
    manifest: &Manifest,
) -> Vec<impl Future<Output = Result<StoredCheckpoint>>> {
    let mut reads = Vec::new();
    for (object, bitmap) in manifest.list_checkpoints() {
        let live_positions = decode_positions(bitmap);
        reads.push(async move {
            let bytes = fetch_mirrored_object(store, shard, object).await?;
            Ok(StoredCheckpoint { object, live_positions, bytes })
        });
    }
    reads
}
