//! A log record: resolved operations, which apply without any look-up and cannot fail.
//!
//! Invariant: every record takes at least one sequence number, and a shard's records are contiguous.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{IndexUuid, Result, SegmentId, SequenceNumber, Timestamp};
use dunlin_protocol::{BatchId, BatchOutcome};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::entry::IndexSettings;

/// Each row is stored as its difference from the preceding row, which takes about half the bytes.
/// Version 3 adds references to mappings.
const RECORD_FORMAT: RecordFormat = RecordFormat { name: "log record", magic: *b"DLOP", version: 3 };
const ABSOLUTE_ROWS_FORMAT: RecordFormat = RecordFormat { version: 1, ..RECORD_FORMAT };

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub first_sequence: SequenceNumber,
    pub last_sequence: SequenceNumber,
    pub arrival_time: Timestamp,
    /// Applied before `writes`. `None` deletes the index.
    pub index_changes: Vec<(IndexUuid, Option<IndexSettings>)>,
    pub writes: Vec<IndexWrites>,
    pub batch: Option<BatchRecord>,
    /// Past their retention period. Each is in a confirmed head, so a replay knows it by the same id.
    pub expired_segments: Vec<(IndexUuid, SegmentId)>,
    pub catalog_changes: Vec<(String, Option<Bytes>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BatchRecord {
    pub id: BatchId,
    pub lowest_pending_number: u64,
    pub outcome: Arc<BatchOutcome>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexWrites {
    pub index: IndexUuid,
    /// Ascending by sequence number. A batch for many indexes has one row for most of them.
    pub rows: SmallVec<[Row; 1]>,
    /// The rows that these writes replace or delete. They may be among `rows`.
    pub superseded_rows: Vec<RowAddress>,
    /// The id and version of each document that ends up deleted.
    pub tombstones: Vec<(Range<u32>, u64)>,
    /// The results of updates. Ranges address them as if they followed the payload.
    #[serde(serialize_with = "serialize_bytes")]
    pub updated_sources: Vec<u8>,
}

/// Has the encoding of a `Vec<u8>`, which serde would write byte by byte.
fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub sequence: SequenceNumber,
    pub version: u64,
    pub timestamp: Timestamp,
    /// Empty for a generated id.
    pub id: Range<u32>,
    /// For the result of an update that the same record supersedes, the partial document, whose values may be first values.
    /// Releases up to 0.5.0 left that empty.
    pub source: Range<u32>,
}

/// Identifies a row wherever merges and replays have put it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowAddress {
    pub timestamp: Timestamp,
    pub sequence: SequenceNumber,
    /// The segment and row number when the write was resolved. It saves a look-up if that segment is still live.
    pub location: Option<(SegmentId, u32)>,
}

impl Row {
    /// A range becomes its offset from the preceding range's end, and its length. All arithmetic wraps.
    fn compute_difference(&self, previous: &Self) -> Self {
        let subtract =
            |range: &Range<u32>, base| range.start.wrapping_sub(base)..range.end.wrapping_sub(range.start);
        Self {
            sequence: SequenceNumber(self.sequence.0 ^ previous.sequence.0),
            version: self.version,
            timestamp: self.timestamp.wrapping_sub(previous.timestamp),
            id: subtract(&self.id, previous.source.end),
            source: subtract(&self.source, self.id.end),
        }
    }

    /// The inverse of [`Self::compute_difference`].
    fn apply_difference(&self, difference: &Self) -> Self {
        let add = |range: &Range<u32>, base| {
            let start = range.start.wrapping_add(base);
            start..start.wrapping_add(range.end)
        };
        let id = add(&difference.id, self.source.end);
        Self {
            sequence: SequenceNumber(self.sequence.0 ^ difference.sequence.0),
            version: difference.version,
            timestamp: self.timestamp.wrapping_add(difference.timestamp),
            source: add(&difference.source, id.end),
            id,
        }
    }
}

impl Record {
    /// Converts the rows in place, and restores them before it returns.
    pub(crate) fn encode(&mut self) -> Result<Vec<u8>> {
        let mut previous = Row::default();
        for row in self.writes.iter_mut().flat_map(|writes| &mut writes.rows) {
            previous = std::mem::replace(row, row.compute_difference(&previous));
        }
        let bytes = RECORD_FORMAT.encode_record(self);
        self.restore_rows();
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        match RECORD_FORMAT.decode_compatible_record::<Self>(2, bytes) {
            Ok(mut record) => {
                record.restore_rows();
                Ok(record)
            }
            Err(error) => ABSOLUTE_ROWS_FORMAT.decode_record(bytes).or(Err(error)),
        }
    }

    fn restore_rows(&mut self) {
        let mut previous = Row::default();
        for row in self.writes.iter_mut().flat_map(|writes| &mut writes.rows) {
            previous = previous.apply_difference(row);
            *row = previous.clone();
        }
    }
}

pub(crate) fn convert_range(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

impl IndexWrites {
    /// `range` is the id or source of one of these writes, and `payload` is their record's.
    pub(crate) fn get_bytes<'a>(&'a self, payload: &'a [u8], range: &Range<u32>) -> &'a [u8] {
        let Range { start, end } = convert_range(range);
        match start.checked_sub(payload.len()) {
            Some(offset) if start < end => &self.updated_sources[offset..end - payload.len()],
            _ => payload.get(start..end).unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_versions_round_trip_extreme_and_descending_rows() {
        let rows = [(9, i64::MAX, 500), (u64::MAX, i64::MIN, u32::MAX - 9), (1, 0, 0)].map(
            |(sequence, timestamp, start)| Row {
                sequence: SequenceNumber(sequence),
                version: 3,
                timestamp,
                id: start + 5..start + 9,
                source: start..start + 2,
            },
        );
        let create_writes = || IndexWrites { rows: rows.iter().cloned().collect(), ..IndexWrites::default() };
        let mut record = Record { writes: vec![create_writes(), create_writes()], ..Record::default() };
        for bytes in [record.encode().unwrap(), ABSOLUTE_ROWS_FORMAT.encode_record(&record).unwrap()] {
            let decoded = Record::decode(&bytes).unwrap();
            assert_eq!([&decoded.writes[0].rows[..], &decoded.writes[1].rows[..]], [&rows; 2]);
        }
    }
}
