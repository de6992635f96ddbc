//! The bytes of log objects.
//!
//! A data object is `frame(ObjectHeader) (frame(RecordHeader) payload | frame(group) payload*)*`, where a frame is a
//! little-endian `u32` length and a checksummed record. A group is one zstd frame with the headers and the small
//! payloads of several records of one shard, which compress far better together. Its large payloads follow it.
//!
//! A record is encoded once, and every slot that repeats it shares those bytes. Records are ordered by shard, so a
//! successor reads only its own shards' sections. Fences and seal markers are [`MARKER`], which is shorter than any
//! data object, so a listing tells fences from data.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::codec::{RecordFormat, append_message, decode_message};
use dunlin_core::compression::{compress_bytes, decompress_bytes};
use dunlin_core::{Epoch, Error, ErrorKind, Result, ShardId, StreamId, format_error};
use serde::{Deserialize, Serialize};

const OBJECT_FORMAT: RecordFormat = RecordFormat { name: "log object header", magic: *b"DLLO", version: 1 };
const RECORD_FORMAT: RecordFormat = RecordFormat { name: "log record header", magic: *b"DLLR", version: 2 };
/// The same fields, before a payload that is an LZ4 block after its 32-bit length.
const LZ4_RECORD_FORMAT: RecordFormat = RecordFormat { version: 1, ..RECORD_FORMAT };
/// A zstd frame of a [`GroupContent`].
const GROUP_FORMAT: RecordFormat = RecordFormat { name: "log record group", magic: *b"DLLG", version: 1 };

/// For each record its header, and its payload unless that follows the group's frame.
type GroupContent = (Vec<RecordHeader>, Vec<Bytes>);

/// A group ends once it has this much to compress, which takes about 0.5 ms. A record with this much metadata stands
/// alone, and its metadata is not compressed.
pub(crate) const MAX_GROUP_BYTES: usize = 256 << 10;
const EXPECTED_COMPRESSION_RATIO: usize = 6;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The rest of a range is skipped after this many.
const MAX_DAMAGED_FRAME_COUNT: usize = 16;

pub(crate) const MARKER: Bytes = Bytes::from_static(b"fence");

pub fn is_marker(object_size: u64) -> bool {
    object_size == MARKER.len() as u64
}

/// The number of a record or barrier in its stream, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum PayloadEncoding {
    #[default]
    Plain,
    Zstd,
    /// Only in a replayed record of `LZ4_RECORD_FORMAT`.
    Lz4,
}

/// The bulk of a record. A large one is compressed before its order in the log is decided.
#[derive(Clone, Debug, Default)]
pub struct LogPayload {
    bytes: Bytes,
    checksum: u32,
    encoding: PayloadEncoding,
}

impl LogPayload {
    /// `compressed` is a result of `compress_bytes`, and must be known to decompress.
    pub fn from_compressed(compressed: Bytes) -> Self {
        Self { checksum: crc32fast::hash(&compressed), bytes: compressed, encoding: PayloadEncoding::Zstd }
    }

    /// The log compresses `bytes` together with others, under its lock, so they must be few.
    pub fn from_uncompressed(bytes: Bytes) -> Self {
        Self { bytes, ..Self::default() }
    }

    fn get_plain_bytes(&self) -> &[u8] {
        if self.encoding == PayloadEncoding::Plain { &self.bytes } else { &[] }
    }

    pub fn decompress(&self) -> Result<Bytes> {
        match self.encoding {
            _ if self.bytes.is_empty() => Ok(Bytes::new()),
            PayloadEncoding::Plain => Ok(self.bytes.clone()),
            PayloadEncoding::Zstd => decompress_bytes(&self.bytes).map(Bytes::from),
            PayloadEncoding::Lz4 => lz4_flex::decompress_size_prepended(&self.bytes)
                .map(Bytes::from)
                .map_err(|error| format_error!(Corrupt, "cannot decompress a log record: {error}")),
        }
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

#[derive(Default)]
pub(crate) struct DecodedRange {
    /// Of the first damaged frame.
    pub damage: Option<Error>,
    /// Present if the range starts the object, unless it is damaged. `records` is then complete.
    pub header: Option<ObjectHeader>,
    pub records: Vec<(RecordHeader, LogPayload)>,
}

pub(crate) fn encode_object_header(header: &ObjectHeader) -> Result<Bytes> {
    encode_frame(OBJECT_FORMAT, header)
}

/// Records of one shard that are not encoded yet.
#[derive(Default)]
pub(crate) struct RecordGroup {
    headers: Vec<RecordHeader>,
    payloads: Vec<LogPayload>,
    /// What [`Self::encode`] has to compress.
    pub plain_byte_count: usize,
    /// An estimate of the result of [`Self::encode`].
    pub expected_byte_count: usize,
}

impl RecordGroup {
    /// Returns the increase of `expected_byte_count`.
    pub fn add_record(
        &mut self,
        ShardTail { shard, epoch, position }: ShardTail,
        previous: Option<LogPosition>,
        metadata: Bytes,
        payload: LogPayload,
    ) -> usize {
        let plain_length = payload.get_plain_bytes().len();
        let payload_length = payload.bytes.len() - plain_length;
        let expected_length = metadata.len() + payload_length + plain_length / EXPECTED_COMPRESSION_RATIO;
        self.plain_byte_count += metadata.len() + plain_length;
        self.expected_byte_count += expected_length;
        let (payload_length, payload_checksum) = (payload_length as u64, payload.checksum);
        self.headers.push(RecordHeader {
            position,
            previous,
            shard,
            epoch,
            metadata,
            payload_length,
            payload_checksum,
        });
        self.payloads.push(payload);
        expected_length
    }

    /// One frame, and the payloads that follow it. Every index needs the catalog's changes, which have no payload, so
    /// a group with one is written twice.
    pub fn encode(self) -> Result<Vec<Bytes>> {
        let is_repeated = (self.headers.iter().zip(&self.payloads))
            .any(|(header, payload)| header.shard == ShardId::CATALOG && payload.bytes.is_empty());
        let parts = self.encode_once()?;
        Ok(if is_repeated { [&parts[..], &parts].concat() } else { parts })
    }

    fn encode_once(mut self) -> Result<Vec<Bytes>> {
        if let ([header], [payload]) = (&mut self.headers[..], &mut self.payloads[..])
            && header.metadata.len() >= MAX_GROUP_BYTES
        {
            if !payload.get_plain_bytes().is_empty() {
                *payload = LogPayload::from_compressed(compress_bytes(&payload.bytes)?.into());
                (header.payload_length, header.payload_checksum) =
                    (payload.bytes.len() as u64, payload.checksum);
            }
            return Ok(vec![encode_frame(RECORD_FORMAT, header)?, payload.bytes.clone()]);
        }
        let take_plain_bytes = |payload: &mut LogPayload| match payload.encoding {
            PayloadEncoding::Plain => std::mem::take(&mut payload.bytes),
            _ => Bytes::new(),
        };
        let buffer = Vec::with_capacity(self.plain_byte_count + 64 * self.headers.len());
        let content: GroupContent = (self.headers, self.payloads.iter_mut().map(take_plain_bytes).collect());
        let compressed = Bytes::from(compress_bytes(&append_message(&content, buffer)?)?);
        let payloads =
            self.payloads.into_iter().map(|payload| payload.bytes).filter(|bytes| !bytes.is_empty());
        Ok([encode_frame(GROUP_FORMAT, &compressed)?].into_iter().chain(payloads).collect())
    }
}

/// The records of one frame, and the encoding of the payloads that follow it.
fn decode_frame(frame: &[u8]) -> Result<(GroupContent, PayloadEncoding)> {
    if frame.starts_with(&GROUP_FORMAT.magic) {
        let compressed: Bytes = GROUP_FORMAT.decode_record(frame)?;
        return Ok((decode_message(&decompress_bytes(&compressed)?)?, PayloadEncoding::Zstd));
    }
    let (header, encoding) = match RECORD_FORMAT.decode_record(frame) {
        Ok(header) => (header, PayloadEncoding::Zstd),
        Err(error) => (LZ4_RECORD_FORMAT.decode_record(frame).or(Err(error))?, PayloadEncoding::Lz4),
    };
    Ok(((vec![header], vec![Bytes::new()]), encoding))
}

/// The offset of the next frame after the damaged one that starts `bytes`, or the length of `bytes`. A client can put
/// a whole record header into a payload, so one counts only where `is_record_offset` holds. It cannot embed a group,
/// since a zstd frame is not UTF-8.
fn find_next_frame(bytes: &[u8], is_record_offset: impl Fn(usize) -> bool) -> usize {
    let starts_frame = |&offset: &usize| {
        let content = bytes.get(offset + LENGTH_BYTES..).unwrap_or_default();
        content.starts_with(&GROUP_FORMAT.magic)
            || content.starts_with(&RECORD_FORMAT.magic) && is_record_offset(offset)
    };
    (1..bytes.len()).find(starts_frame).unwrap_or(bytes.len())
}

/// Where the frame that starts `bytes` ends, according to its length field.
fn read_frame_end(bytes: &Bytes) -> Option<usize> {
    split_frame(&mut bytes.clone()).ok().map(|frame| LENGTH_BYTES + frame.len())
}

impl DecodedRange {
    /// Takes one frame and its payloads from `bytes`.
    fn take_records(&mut self, bytes: &mut Bytes) -> Result<()> {
        let ((headers, plain_payloads), encoding) = decode_frame(&split_frame(bytes)?)?;
        if headers.len() != plain_payloads.len() {
            return Err(format_error!(
                Corrupt,
                "a log record group has unequal numbers of headers and payloads"
            ));
        }
        for (record, plain_bytes) in headers.into_iter().zip(plain_payloads) {
            let (compressed, checksum) =
                (split_prefix(bytes, record.payload_length)?, record.payload_checksum);
            if crc32fast::hash(&compressed) != checksum {
                return Err(format_error!(Corrupt, "log record {} fails its checksum", record.position.0));
            }
            let payload = match compressed.is_empty() {
                true => LogPayload::from_uncompressed(plain_bytes),
                false => LogPayload { bytes: compressed, checksum, encoding },
            };
            self.records.push((record, payload));
        }
        Ok(())
    }

    /// Returns the end of the header that starts `bytes`. Fails if a damaged header may hide a record.
    fn read_header(&mut self, bytes: &Bytes) -> Result<usize> {
        let error =
            match split_frame(&mut bytes.clone()).and_then(|frame| OBJECT_FORMAT.decode_record(&frame)) {
                Err(error) if error.kind == ErrorKind::Corrupt => error,
                result => {
                    self.header = Some(result?);
                    return Ok(read_frame_end(bytes).unwrap_or_default());
                }
            };
        // This succeeds if only the length field is damaged.
        let end = find_next_frame(bytes, |_| true);
        self.header = OBJECT_FORMAT.decode_record(bytes.get(LENGTH_BYTES..end).unwrap_or_default()).ok();
        if self.header.is_none() && read_frame_end(bytes) != Some(end) {
            return Err(error);
        }
        self.damage = Some(error);
        Ok(end)
    }
}

/// `bytes` are whole sections of an object, after its header if `has_header`. Damaged frames are skipped.
pub(crate) fn decode_range(mut bytes: Bytes, has_header: bool) -> Result<DecodedRange> {
    let (mut range, mut damaged_count) = (DecodedRange::default(), 0);
    if has_header {
        bytes = bytes.slice(range.read_header(&bytes)?..);
    }
    while !bytes.is_empty() && damaged_count < MAX_DAMAGED_FRAME_COUNT {
        let frame_start = bytes.clone();
        match range.take_records(&mut bytes) {
            // Only the header's tails show that a shard's newest record was skipped.
            Err(error) if error.kind == ErrorKind::Corrupt && has_header == range.header.is_some() => {
                let end = read_frame_end(&frame_start);
                bytes = frame_start.slice(find_next_frame(&frame_start, |offset| Some(offset) == end)..);
                range.damage.get_or_insert(error);
                damaged_count += 1;
            }
            result => result?,
        }
    }
    Ok(range)
}

/// Decodes a whole data object and returns the payload of each record. For fuzzing.
pub fn read_object_payloads(bytes: Bytes) -> Result<Vec<Bytes>> {
    let DecodedRange { records, damage, .. } = decode_range(bytes, true)?;
    damage.map_or_else(|| records.iter().map(|(_, payload)| payload.decompress()).collect(), Err)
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
