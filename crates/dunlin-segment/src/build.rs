//! Building segments from documents and from other segments.

mod combine;
mod group_builder;
mod merge;
mod merge_group;
mod merge_plan;
mod merge_stream;
mod shredder;
mod writer;

use bytes::Bytes;
use dunlin_core::{Epoch, Result, SegmentId, SegmentSummary, SequenceNumber, Timestamp};
use dunlin_schema::Mapping;

pub use self::combine::{ColumnPaths, CombinedInput, CombinedSegment};
use self::group_builder::{GroupBuilder, RowHeader};
pub use self::merge::{MergeInput, MergeRowMap, MergedSegment, merge_segments, merge_segments_with_limits};
pub use self::merge_stream::{MergeStep, StreamingMerge};
use self::shredder::Shredder;
use self::writer::SegmentWriter;
use crate::footer::MAX_GROUP_ROWS;
use crate::kernels::prefetch_elements;
use crate::{NovelRows, SegmentReader, hash_client_id};

/// In rows. Sources were written long before they are parsed, so they are rarely in the CPU cache.
const PREFETCH_DISTANCE: usize = 2;
/// [`build_segments`] ends a segment with the row at which its fields take this much memory: about 75,000 columns.
const MAX_FIELD_MEMORY_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug)]
pub struct InputRow<'a> {
    pub timestamp: Timestamp,
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
    pub version: u64,
    pub client_id: Option<&'a str>,
    /// Accepted by [`crate::validate_document`].
    pub source: &'a [u8],
}

#[derive(Clone, Debug)]
pub struct BuiltSegment {
    pub summary: SegmentSummary,
    pub bytes: Bytes,
}

impl BuiltSegment {
    /// The reader shares `bytes`, which is also its [`crate::ChunkSource`].
    pub fn open_reader(&self) -> Result<SegmentReader> {
        let footer_start = self.bytes.len().saturating_sub(self.summary.footer.length as usize);
        SegmentReader::open(&self.summary, self.bytes.slice(footer_start..))
    }
}

/// The sizes that shape a segment. Readers accept any; tests use small ones to get many groups and chunks
/// from few rows. journal/segment-format.md has the measurements behind the defaults.
#[derive(Clone, Copy, Debug)]
pub struct GroupLimits {
    /// The most rows in a group, up to 65,536.
    pub max_rows: u32,
    /// A group ends with the row that reaches this many bytes of source.
    pub max_source_bytes: u64,
    /// A smaller segment is one chunk. In a larger one, sections share chunks of up to an eighth of this size. A
    /// segment has an identifier filter if its source is over 4 times this size.
    pub chunk_bytes: usize,
}

impl Default for GroupLimits {
    fn default() -> Self {
        Self { max_rows: 32_768, max_source_bytes: 16 << 20, chunk_bytes: 256 << 10 }
    }
}

/// Divides consecutive rows into groups of similar size within the limits.
struct GroupSplitter {
    target_rows: u64,
    target_bytes: u64,
    row_count: u64,
    source_bytes: u64,
}

impl GroupSplitter {
    fn new(limits: GroupLimits, total_rows: u64, total_bytes: u64) -> Self {
        let max_rows = u64::from(limits.max_rows.clamp(1, MAX_GROUP_ROWS));
        let group_count =
            total_rows.div_ceil(max_rows).max(total_bytes.div_ceil(limits.max_source_bytes.max(1))).max(1);
        Self {
            target_rows: total_rows.div_ceil(group_count),
            target_bytes: limits.max_source_bytes,
            row_count: 0,
            source_bytes: 0,
        }
    }

    /// Adds up to `row_count` rows, at least one, and returns how many it took and whether the group ends.
    fn add_rows(&mut self, row_count: u32, bytes_per_row: u64) -> (u32, bool) {
        let mut taken = u64::from(row_count).min(self.target_rows - self.row_count);
        if taken > 1 && self.source_bytes + taken * bytes_per_row > self.target_bytes {
            taken = (self.target_bytes - self.source_bytes).div_ceil(bytes_per_row).max(1);
        }
        self.row_count += taken;
        self.source_bytes += taken * bytes_per_row;
        let is_full = self.row_count == self.target_rows || self.source_bytes >= self.target_bytes;
        if is_full {
            (self.row_count, self.source_bytes) = (0, 0);
        }
        (taken as u32, is_full)
    }
}

/// Row `i` of the segment is the `i`-th of `rows` by (timestamp, sequence). `rows` may be empty.
pub fn build_segment<'a>(
    id: SegmentId,
    mapping: &Mapping,
    rows: impl IntoIterator<Item = InputRow<'a>>,
) -> Result<BuiltSegment> {
    build_segment_with_limits(id, mapping, rows.into_iter().collect(), GroupLimits::default())
}

pub fn build_segment_with_limits(
    id: SegmentId,
    mapping: &Mapping,
    rows: Vec<InputRow<'_>>,
    limits: GroupLimits,
) -> Result<BuiltSegment> {
    let order = sort_rows(&rows);
    PendingRows::new(&rows, &order).build_next_segment(id, mapping, limits, usize::MAX, None)
}

/// As [`build_segment`], in memory that does not grow with the number of distinct fields: rows with too many are
/// divided by time into several segments. Returns each with the [`hash_client_id`] of its client ids.
pub fn build_segments(
    mut allocate_id: impl FnMut() -> SegmentId,
    mapping: &Mapping,
    rows: &[InputRow<'_>],
    novel_rows: &mut NovelRows,
    limits: GroupLimits,
) -> Result<Vec<(BuiltSegment, Vec<u64>)>> {
    let order = sort_rows(rows);
    let (mut pending, mut segments) = (PendingRows::new(rows, &order), Vec::with_capacity(1));
    while !pending.order.is_empty() {
        let order = pending.order;
        let built = pending.build_next_segment(
            allocate_id(),
            mapping,
            limits,
            MAX_FIELD_MEMORY_BYTES,
            Some(novel_rows),
        )?;
        let client_ids = order.iter().filter_map(|&index| rows[index].client_id);
        let hashes = client_ids.take(built.summary.client_id_count as usize).map(hash_client_id).collect();
        segments.push((built, hashes));
    }
    Ok(segments)
}

/// The rows that are in no segment yet.
struct PendingRows<'a> {
    rows: &'a [InputRow<'a>],
    /// Indexes in `rows`, in stored order, and the total length of their sources.
    order: &'a [usize],
    source_bytes: u64,
}

impl<'a> PendingRows<'a> {
    fn new(rows: &'a [InputRow<'a>], order: &'a [usize]) -> Self {
        Self { rows, order, source_bytes: rows.iter().map(|row| row.source.len() as u64).sum() }
    }

    /// Takes rows until their fields need `max_field_bytes` of memory.
    fn build_next_segment(
        &mut self,
        id: SegmentId,
        mapping: &Mapping,
        limits: GroupLimits,
        mut max_field_bytes: usize,
        mut novel_rows: Option<&mut NovelRows>,
    ) -> Result<BuiltSegment> {
        let Self { rows, order, source_bytes } = *self;
        order.iter().take(PREFETCH_DISTANCE).for_each(|&index| prefetch_elements(rows[index].source));
        let expected_bytes = source_bytes.min(limits.max_source_bytes) as usize / 5;
        let mut writer = SegmentWriter::new(id, limits, source_bytes, expected_bytes);
        let mut splitter = GroupSplitter::new(limits, order.len() as u64, source_bytes);
        while !self.order.is_empty() && max_field_bytes > 0 {
            let last =
                self.order.iter().position(|&index| splitter.add_rows(1, rows[index].source.len() as u64).1);
            let group_order = &self.order[..last.map_or(self.order.len(), |last| last + 1)];
            let mut shredder = Shredder::new(GroupBuilder::new(group_order.len()));
            for (position, &index) in group_order.iter().enumerate() {
                if let Some(&later_index) = group_order.get(position + PREFETCH_DISTANCE) {
                    prefetch_elements(rows[later_index].source);
                }
                shredder.add_row(&rows[index])?;
                if shredder.estimate_field_memory() >= max_field_bytes {
                    break;
                }
            }
            max_field_bytes = max_field_bytes.saturating_sub(shredder.estimate_field_memory());
            let group = shredder.into_group();
            self.order = &self.order[group.headers.len()..];
            self.source_bytes -= group.source_bytes;
            writer.add_group(group.encode(mapping, writer.has_filter(), novel_rows.as_deref_mut()))?;
        }
        writer.finish()
    }
}

/// The indexes of `rows` in the order of (timestamp, sequence).
fn sort_rows(rows: &[InputRow<'_>]) -> Vec<usize> {
    let mut keys: Vec<(Timestamp, usize)> = rows.iter().map(|row| row.timestamp).zip(0..).collect();
    keys.sort_by_key(|&(timestamp, _)| timestamp);
    if !rows.is_sorted_by_key(|row| row.sequence) {
        keys.chunk_by_mut(|left, right| left.0 == right.0)
            .for_each(|ties| ties.sort_by_key(|&(_, index)| rows[index].sequence));
    }
    keys.into_iter().map(|(_, index)| index).collect()
}

impl From<&InputRow<'_>> for RowHeader {
    fn from(row: &InputRow<'_>) -> Self {
        Self {
            timestamp: row.timestamp,
            sequence: row.sequence.0 as i64,
            epoch: row.epoch.0.into(),
            version: row.version as i64,
        }
    }
}
