//! The segments that days of Zipf-skewed logs leave once their merges have ended.

use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{ChunkRange, SegmentSummary, SequenceNumber, TimeRange, Timestamp};
use dunlin_indexer::GeneratedSegment;
use dunlin_protocol::IndexMetadata;
use dunlin_schema::{FirstValue, FirstValues, ValueKind};

pub const DAY: Timestamp = 86_400 * 1_000_000_000;
pub const SOURCE_BYTES_PER_LINE: f64 = 500.0;
const STORED_BYTES_PER_LINE: u64 = 67;
/// Merges stop between 64 and 128 MiB.
const MEAN_SEGMENT_BYTES: u64 = 96 << 20;
const MAX_SEGMENT_BYTES: u64 = 128 << 20;
const LATE_FRACTION: f64 = 0.02;
const PEAK_FACTOR: f64 = 2.88;
const SHARD_BYTES_PER_SECOND: f64 = 8e6;

/// A quarter of the indexes is idle, with 10 lines on the last day.
pub struct History {
    /// The days before 1970-01-01 + `end_day` have rows.
    pub end_day: i64,
    pub day_count: i64,
    active_count: usize,
    /// Of rank 1.
    lines_per_day: f64,
}

/// 30 fields, of which 5 arrived later than the others. Each of 1,000 sets of fields is shared by the indexes of one kind of service.
fn create_first_values(rank: usize) -> FirstValues {
    let paths = Vec::from_iter((0..30).map(|number| format!("service{}.field{number:02}", rank % 1_000)));
    let values = (0..).zip(&paths).map(|(number, path)| {
        let arrival_time = 20_000 * DAY + rank as i64 + if number % 6 == 3 { number } else { 0 };
        (path.as_str(), FirstValue::from_arrival(ValueKind::Text, arrival_time))
    });
    FirstValues::default().record_values(values).decide_values()
}

impl History {
    pub fn new(now: Timestamp, day_count: i64, index_count: usize, terabytes_per_day: f64) -> Self {
        let active_count = index_count * 3 / 4;
        let harmonic_sum: f64 = (1..=active_count).map(|rank| 1.0 / rank as f64).sum();
        let lines_per_day = terabytes_per_day * 1e12 / SOURCE_BYTES_PER_LINE / harmonic_sum;
        // An owner would try to cache the segments of the last hour.
        Self { end_day: now / DAY - 1, day_count, active_count, lines_per_day }
    }

    /// The shards that the index has grown to at its peak.
    pub fn count_shards(&self, rank: usize) -> u16 {
        let peak_rate = self.lines_per_day / rank as f64 / 86_400.0 * SOURCE_BYTES_PER_LINE * PEAK_FACTOR;
        (peak_rate / SHARD_BYTES_PER_SECOND).ceil().max(1.0) as u16
    }

    /// The rows of one day on each shard of the index: those on time, and the late ones.
    fn count_shard_rows(&self, rank: usize, index: &IndexMetadata, day: i64) -> [u64; 2] {
        if rank > self.active_count || self.lines_per_day == 0.0 {
            return [if day == self.end_day - 1 { 10 } else { 0 }, 0];
        }
        let row_count = self.lines_per_day / rank as f64 / index.shards.len() as f64;
        [1.0 - LATE_FRACTION, LATE_FRACTION].map(|fraction| (row_count * fraction) as u64)
    }

    pub fn list_last_days(&self, day_count: i64) -> Range<i64> {
        self.end_day - day_count.min(self.day_count)..self.end_day
    }

    pub fn count_rows(&self, rank: usize, index: &IndexMetadata, days: Range<i64>) -> u64 {
        days.flat_map(|day| self.count_shard_rows(rank, index, day)).sum::<u64>() * index.shards.len() as u64
    }

    /// The segments of one day on each shard of the index.
    pub fn list_segments(&self, rank: usize, index: &Arc<IndexMetadata>, day: i64) -> Vec<GeneratedSegment> {
        let mut segments = Vec::new();
        let first_values = create_first_values(rank);
        for (total_rows, is_late) in self.count_shard_rows(rank, index, day).into_iter().zip([false, true]) {
            let total_bytes = total_rows * STORED_BYTES_PER_LINE;
            let count = (total_bytes / MEAN_SEGMENT_BYTES).max(total_bytes.div_ceil(MAX_SEGMENT_BYTES));
            for position in 0..count {
                let row_count = total_rows * (position + 1) / count - total_rows * position / count;
                let (byte_count, duration) = (row_count * STORED_BYTES_PER_LINE + 1_000, DAY / count as i64);
                let start = day * DAY + duration * position as i64;
                // A shard has had about this many operations by then.
                let sequence =
                    SequenceNumber((start - (self.end_day - self.day_count) * DAY) as u64 / 500_000);
                let footer_length = (byte_count / 2_000).max(1_000);
                let summary = SegmentSummary {
                    id: Default::default(),
                    row_count: row_count as u32,
                    byte_count,
                    time_range: TimeRange { start, end: start + duration - 1 },
                    min_sequence: sequence,
                    max_sequence: sequence,
                    footer: ChunkRange { offset: byte_count - footer_length, length: footer_length as u32 },
                    client_id_count: 0,
                    filter_chunk_length: (byte_count / 640) as u32,
                    filter_chunk_count: 64,
                };
                segments.push(GeneratedSegment {
                    index: index.clone(),
                    summary,
                    is_late,
                    first_values: first_values.clone(),
                });
            }
        }
        segments
    }
}
