//! A data object: segments end to end, a directory record, and the directory's length (u32 LE).
//!
//! Readers take offsets from the manifest. The directory makes the object readable without one.

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{IndexUuid, Result, SegmentSummary, format_error};
use dunlin_protocol::{ObjectId, SegmentLocation};

use super::entry::Segment;

const DIRECTORY_FORMAT: RecordFormat = RecordFormat { name: "bundle directory", magic: *b"DLBD", version: 1 };

pub(crate) struct Bundle {
    pub object: ObjectId,
    /// The length of the segments, without the directory.
    pub byte_count: u64,
    parts: Vec<Bytes>,
    directory: Vec<(IndexUuid, u64, SegmentSummary)>,
}

impl Bundle {
    pub(crate) fn new(object: ObjectId) -> Self {
        Self { object, byte_count: 0, parts: Vec::new(), directory: Vec::new() }
    }

    pub(crate) fn add_segment(&mut self, segment: &Segment, bytes: Bytes) -> SegmentLocation {
        let offset = self.byte_count;
        self.byte_count += bytes.len() as u64;
        self.parts.push(bytes);
        self.directory.push((segment.index, offset, segment.entry.summary.clone()));
        SegmentLocation::Committed { object: self.object, offset }
    }

    /// The content does not depend on `object`.
    pub(crate) fn encode(&self) -> Result<Vec<Bytes>> {
        Ok(self.parts.iter().cloned().chain([encode_directory(&self.directory)?]).collect())
    }
}

/// The end of a data object. `directory` has the index, offset and summary of each segment.
pub(crate) fn encode_directory(directory: &[(IndexUuid, u64, SegmentSummary)]) -> Result<Bytes> {
    let mut trailer = DIRECTORY_FORMAT.encode_record(directory)?;
    trailer.extend((trailer.len() as u32).to_le_bytes());
    Ok(trailer.into())
}

/// `bytes` is a data object, or the last part of a split one.
pub(crate) fn decode_directory(bytes: &[u8]) -> Result<Vec<(IndexUuid, u64, SegmentSummary)>> {
    let record = bytes.split_last_chunk().and_then(|(content, length)| {
        content.get(content.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
    });
    DIRECTORY_FORMAT
        .decode_record(record.ok_or_else(|| format_error!(Corrupt, "the bundle directory is truncated"))?)
}
