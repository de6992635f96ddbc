//! What a manifest and a view say about a segment's bytes: enough to prune it and to start reading it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{SegmentId, SequenceNumber, TimeRange};

/// The unit of reading, checksumming and caching. A segment is a fixed sequence of disjoint chunks, so
/// every node asks for the same ranges and `(segment, offset)` is a cache key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkRange {
    /// From the start of the segment.
    pub offset: u64,
    pub length: u32,
}

impl ChunkRange {
    pub fn to_range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(u64::from(self.length))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSummary {
    pub id: SegmentId,
    /// Deleted rows included.
    pub row_count: u32,
    pub byte_count: u64,
    /// The timestamps of the first and the last row. Once decoded, a range before 1677 or after 2262 is wider.
    #[serde(deserialize_with = "TimeRange::deserialize_extended")]
    pub time_range: TimeRange,
    pub min_sequence: SequenceNumber,
    pub max_sequence: SequenceNumber,
    /// The chunk that opens the segment. In a small segment it is the only chunk.
    pub footer: ChunkRange,
    /// The number of rows with a client id. When it is 0, a look-up by client id skips the segment.
    pub client_id_count: u32,
    /// The length of each of the equal chunks that hold the identifier filter, directly before the footer.
    /// It lets a look-up fetch its chunk together with the footer.
    pub filter_chunk_length: u32,
    /// 0 if the segment has no identifier filter.
    pub filter_chunk_count: u8,
}
