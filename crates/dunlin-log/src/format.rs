//! The bytes of log objects.
//!
//! A data object is `frame(ObjectHeader) (frame(RecordHeader) payload)*`, where a frame is a little-endian
//! `u32` length and a checksummed record. A record is encoded once, and every slot that repeats it shares
//! those bytes. Records are grouped by shard, so a successor reads only its own shards' sections. Fences and seal markers are [`MARKER`], which is shorter than any data object, so a listing
//! tells fences from data.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::compression::decompress_bytes;
use dunlin_core::{Epoch, Result, ShardId, StreamId, format_error};
use serde::{Deserialize, Serialize};

const OBJECT_FORMAT: RecordFormat = RecordFormat { name: "log object header", magic: *b"DLLO", version: 1 };
const RECORD_FORMAT: RecordFormat = RecordFormat { name: "log record header", magic: *b"DLLR", version: 2 };
/// The same fields, before a payload that is an LZ4 block after its 32-bit length.
const LZ4_RECORD_FORMAT: RecordFormat = RecordFormat { version: 1, ..RECORD_FORMAT };

pub(crate) const MARKER: Bytes = Bytes::from_static(b"fence");

pub fn is_marker(object_size: u64) -> bool {
    object_size == MARKER.len() as u64
}

/// The number of a record or barrier in its stream, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition(pub u64);

/// The bulk of a record, compressed before its order in the log is decided.
#[derive(Clone, Debug, Default)]
pub struct LogPayload {
    compressed: Bytes,
    checksum: u32,
    /// True only for a replayed record of `LZ4_RECORD_FORMAT`.
    is_lz4: bool,
}

impl LogPayload {
    /// `compressed` is a result of `compress_bytes`, and must be known to decompress.
    pub fn from_compressed(compressed: Bytes) -> Self {
        Self { checksum: crc32fast::hash(&compressed), compressed, is_lz4: false }
    }

    pub fn decompress(&self) -> Result<Bytes> {
        if self.compressed.is_empty() {
            return Ok(Bytes::new());
        }
        if !self.is_lz4 {
            return decompress_bytes(&self.compressed).map(Bytes::from);
        }
        lz4_flex::decompress_size_prepended(&self.compressed)
            .map(Bytes::from)
            .map_err(|error| format_error!(Corrupt, "cannot decompress a log record: {error}"))
    }
}

#[derive(Clone, Debug)]
pub struct LogRecord {
    pub position: LogPosition,
    pub metadata: Bytes,
    pub payload: LogPayload,
}

/// A slot whose object holds the records from `start` to just below `end`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotExtent {
    pub slot: u64,
    pub start: LogPosition,
    pub end: LogPosition,
    pub header_byte_count: u64,
    /// The size of each shard's records, in the object's order.
    pub sections: Arc<[(ShardId, u64)]>,
}

impl SlotExtent {
    pub fn get_byte_count(&self) -> u64 {
        self.header_byte_count + self.sections.iter().map(|&(_, byte_count)| byte_count).sum::<u64>()
    }

    /// The section of `shard`, extended over the adjacent sections of `other_shards`. `None` if it has none.
    pub fn find_range(&self, shard: ShardId, other_shards: &[ShardId]) -> Option<Range<u64>> {
        let is_read = |section: &(ShardId, u64)| section.0 == shard || other_shards.contains(&section.0);
        let mut end = self.header_byte_count;
        self.sections.chunk_by(|left, right| is_read(left) && is_read(right)).find_map(|sections| {
            let start = end;
            end = sections.iter().fold(start, |end, section| end.saturating_add(section.1));
            sections.iter().any(|section| section.0 == shard).then_some(start..end)
        })
    }
}

/// The newest record of a shard. With [`RecordHeader::previous`] it lets replay detect a missing object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShardTail {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub position: LogPosition,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ObjectHeader {
    pub stream: StreamId,
    pub slot: u64,
    /// The confirmed slots that hold the records before this object's, newest first, with no gap or overlap.
    /// It ends at the truncated part of the log or at a length limit.
    pub chain: Vec<SlotExtent>,
    pub tails: Vec<ShardTail>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RecordHeader {
    pub position: LogPosition,
    /// The preceding record of the same shard and epoch.
    pub previous: Option<LogPosition>,
    pub shard: ShardId,
    pub epoch: Epoch,
    pub metadata: Bytes,
    payload_length: u64,
    payload_checksum: u32,
}

pub(crate) struct DecodedRange {
    /// Present if the range starts the object.
    pub header: Option<ObjectHeader>,
    pub records: Vec<(RecordHeader, LogPayload)>,
}

pub(crate) fn encode_object_header(header: &ObjectHeader) -> Result<Bytes> {
    encode_frame(OBJECT_FORMAT, header)
}

/// The two parts of a record: its header frame and its payload.
pub(crate) fn encode_record(
    tail: ShardTail,
    previous: Option<LogPosition>,
    metadata: &[u8],
    payload: LogPayload,
) -> Result<[Bytes; 2]> {
    let header = RecordHeader {
        position: tail.position,
        previous,
        shard: tail.shard,
        epoch: tail.epoch,
        metadata: Bytes::copy_from_slice(metadata),
        payload_length: payload.compressed.len() as u64,
        payload_checksum: payload.checksum,
    };
    Ok([encode_frame(RECORD_FORMAT, &header)?, payload.compressed])
}

/// `bytes` are whole sections of an object, after its header if `has_header`.
pub(crate) fn decode_range(mut bytes: Bytes, has_header: bool) -> Result<DecodedRange> {
    let header = has_header.then(|| OBJECT_FORMAT.decode_record(&split_frame(&mut bytes)?)).transpose()?;
    let mut records = Vec::new();
    while !bytes.is_empty() {
        let frame = split_frame(&mut bytes)?;
        let (record, is_lz4): (RecordHeader, _) = match RECORD_FORMAT.decode_record(&frame) {
            Ok(record) => (record, false),
            Err(error) => (LZ4_RECORD_FORMAT.decode_record(&frame).or(Err(error))?, true),
        };
        let compressed = split_prefix(&mut bytes, record.payload_length)?;
        let checksum = record.payload_checksum;
        if crc32fast::hash(&compressed) != checksum {
            return Err(format_error!(Corrupt, "log record {} fails its checksum", record.position.0));
        }
        records.push((record, LogPayload { compressed, checksum, is_lz4 }));
    }
    Ok(DecodedRange { header, records })
}

/// Decodes a whole data object and returns the payload of each record. For fuzzing.
pub fn read_object_payloads(bytes: Bytes) -> Result<Vec<Bytes>> {
    decode_range(bytes, true)?.records.iter().map(|(_, payload)| payload.decompress()).collect()
}

fn encode_frame(format: RecordFormat, value: &impl Serialize) -> Result<Bytes> {
    let record = format.encode_record(value)?;
    Ok([&(record.len() as u32).to_le_bytes()[..], &record].concat().into())
}

fn split_frame(bytes: &mut Bytes) -> Result<Bytes> {
    let length = bytes::Buf::get_u32_le(&mut split_prefix(bytes, 4)?);
    split_prefix(bytes, u64::from(length))
}

fn split_prefix(bytes: &mut Bytes, length: u64) -> Result<Bytes> {
    if length > bytes.len() as u64 {
        return Err(format_error!(Corrupt, "a field needs {length} bytes, but {} remain", bytes.len()));
    }
    Ok(bytes.split_to(length as usize))
}
