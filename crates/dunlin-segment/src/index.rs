//! In-memory indexes that span all row groups of a segment or of a run, built on demand. See `journal/column-indexes.md`.
//!
//! Invariant: an index is a function of the segment's bytes only, so deletes and mappings never invalidate it. A
//! build reads only chunks that are in memory, and never requests one.

mod coded_column;
mod hashed_postings;
mod letter_pairs;
mod postings;
mod row_filter;
mod run;
mod source;

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use dunlin_core::{ErrorKind, Result};

pub use self::coded_column::{CodedColumn, ColumnCodes, IndexedColumn};
pub use self::hashed_postings::ExactValue;
use self::hashed_postings::HashedPostings;
pub use self::letter_pairs::LetterPairs;
use self::postings::CodePostings;
pub use self::row_filter::RowFilter;
pub use self::run::{RunLayout, RunSegments, SegmentVisitor};
pub use self::source::{ColumnList, ColumnStatistics, IndexSource};
use crate::{ColumnId, ColumnInfo, PackedArray, ReadError, ReadResult, Shortcut};

/// A larger segment has no indexes: a build would hold too much temporary memory.
pub const MAX_INDEXED_ROWS: u32 = 1 << 22;
/// Reserved before a build, so that a full budget costs no build. Most indexes are smaller.
const RESERVED_BYTES_PER_ROW: usize = 5;
/// Bounds the scan counters and indexes of one segment.
const MAX_SLOT_COUNT: usize = 256;
const PADDING_LENGTH: usize = 64;

/// The memory limit of the indexes of one segment.
pub trait IndexBudget {
    /// Returns false, having reserved nothing, if `byte_count` does not fit.
    fn reserve_bytes(&self, byte_count: usize) -> bool;
    fn release_bytes(&self, byte_count: usize);

    /// Called when an index is worth its build. If this returns false, the next search asks again.
    fn request_build(&self, _purpose: IndexPurpose) -> bool {
        true
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum IndexPurpose {
    /// A run's index of this kind makes those of its members unnecessary.
    Filter,
    Aggregation,
}

#[derive(Clone, Copy, PartialEq)]
enum IndexKey {
    Codes(ColumnId),
    Values(ColumnId),
    Words(ColumnId),
    HashedPostings(ColumnId),
    LetterPairs,
}

impl IndexKey {
    fn get_purpose(self) -> IndexPurpose {
        if let Self::Codes(_) = self { IndexPurpose::Aggregation } else { IndexPurpose::Filter }
    }

    fn get_shortcut(self) -> Shortcut {
        match self {
            Self::Codes(_) => Shortcut::CodeIndex,
            Self::Values(_) => Shortcut::ValueIndex,
            Self::Words(_) => Shortcut::WordIndex,
            Self::HashedPostings(_) => Shortcut::HashedPostings,
            Self::LetterPairs => Shortcut::LetterPairs,
        }
    }

    /// The cost of the build, in scans of the whole segment.
    fn get_build_cost(self) -> u64 {
        match self {
            Self::Codes(_) | Self::Values(_) | Self::HashedPostings(_) => 8,
            Self::Words(_) => 4,
            Self::LetterPairs => 2,
        }
    }
}

type SharedIndex = Arc<dyn std::any::Any + Send + Sync>;

enum SlotState {
    Absent,
    /// The build is in progress, or the column does not allow this index.
    Unavailable,
    Built {
        index: SharedIndex,
        byte_count: usize,
    },
}

struct Slot {
    key: IndexKey,
    /// The rows that searches have scanned in place of the index, or would have without it.
    scanned_row_count: u64,
    state: SlotState,
}

/// The indexes of one segment, and the scans that each saves or would save.
#[derive(Default)]
pub struct SegmentIndexes(Mutex<Vec<Slot>>);

impl SegmentIndexes {
    fn lock_slots(&self) -> MutexGuard<'_, Vec<Slot>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the index of the values of `column` is being built, or has proved to be too large.
    pub fn refuses_values(&self, column: ColumnId) -> bool {
        let is_refusal = |slot: &Slot| matches!(slot.state, SlotState::Unavailable);
        self.lock_slots().iter().any(|slot| slot.key == IndexKey::Values(column) && is_refusal(slot))
    }

    /// Whether `column` has an index, which proves that no row has several values in it.
    pub fn has_single_values(&self, column: ColumnId) -> bool {
        let keys = [IndexKey::Codes(column), IndexKey::Values(column), IndexKey::HashedPostings(column)];
        self.lock_slots()
            .iter()
            .any(|slot| keys.contains(&slot.key) && matches!(slot.state, SlotState::Built { .. }))
    }

    /// Halves the scanned rows of each index, and removes those that are left with under `min_row_count`. Returns the bytes
    /// that those had reserved. The caller releases them.
    pub fn halve_scan_counts(&self, min_row_count: u64) -> usize {
        let halve_count = |slot: &mut Slot| {
            slot.scanned_row_count /= 2;
            match slot.state {
                // Letter pairs are too small to be worth another build.
                SlotState::Built { byte_count, .. }
                    if slot.scanned_row_count < min_row_count && slot.key != IndexKey::LetterPairs =>
                {
                    slot.state = SlotState::Absent;
                    byte_count
                }
                _ => 0,
            }
        };
        self.lock_slots().iter_mut().map(halve_count).sum()
    }

    /// As [`IndexReader::find_letter_pairs`], but counts no scan.
    pub fn get_letter_pairs(&self) -> Option<Arc<LetterPairs>> {
        match &self.lock_slots().iter().find(|slot| slot.key == IndexKey::LetterPairs)?.state {
            SlotState::Built { index, .. } => index.clone().downcast().ok(),
            _ => None,
        }
    }
}

#[derive(Clone, Copy)]
pub struct IndexAccess<'a> {
    pub indexes: &'a SegmentIndexes,
    pub budget: &'a dyn IndexBudget,
    /// For tests: an index is built at its first use.
    pub builds_eagerly: bool,
}

trait HeapSize {
    fn get_heap_size(&self) -> usize;
}

/// Owns the bytes of a [`PackedArray`].
pub struct PackedCodes {
    /// Has `PADDING_LENGTH` codes of padding, so that a scan from any position covers whole words.
    bytes: Vec<u8>,
    padded_length: u32,
    width: u8,
}

impl PackedCodes {
    /// `ids` has an element for each row. `convert_id` returns codes below `code_count`.
    fn from_ids(ids: &[u32], code_count: u32, convert_id: impl FnMut(u32) -> u32) -> Self {
        fn write_codes<const WIDTH: usize>(
            output: &mut [u8],
            ids: &[u32],
            mut convert_id: impl FnMut(u32) -> u32,
        ) {
            for (code, &id) in output.as_chunks_mut::<WIDTH>().0.iter_mut().zip(ids) {
                code.copy_from_slice(&convert_id(id).to_le_bytes()[..WIDTH]);
            }
        }
        let width =
            [1 << 8, 1 << 16].iter().position(|&limit| code_count <= limit).map_or(4, |index| index + 1);
        let padded_length = ids.len() + PADDING_LENGTH;
        let mut bytes = vec![0; padded_length * width];
        match width {
            1 => write_codes::<1>(&mut bytes, ids, convert_id),
            2 => write_codes::<2>(&mut bytes, ids, convert_id),
            _ => write_codes::<4>(&mut bytes, ids, convert_id),
        }
        Self { bytes, padded_length: padded_length as u32, width: width as u8 }
    }

    fn get_array(&self) -> PackedArray<'_> {
        PackedArray::new(&self.bytes, self.padded_length, self.width)
    }
}

impl HeapSize for PackedCodes {
    fn get_heap_size(&self) -> usize {
        self.bytes.capacity()
    }
}

/// One search's use of the indexes of one segment or run.
pub struct IndexReader<'a> {
    pub access: IndexAccess<'a>,
    pub source: IndexSource<'a>,
    /// The searched rows. Every [`RowFilter`] of this reader is a subset.
    pub rows: Range<u32>,
}

impl IndexReader<'_> {
    fn get_row_count(&self) -> u32 {
        self.source.get_row_count()
    }

    /// The scanned rows at which `key` is built: between once and twice its cost, by a hash of the segment's id.
    /// With one threshold, a single search would build the indexes of all its segments. No search waits for those of a run.
    fn compute_build_threshold(&self, key: IndexKey) -> u64 {
        let cost = u64::from(self.get_row_count()) * key.get_build_cost();
        let IndexSource::Segment(segment, _) = self.source else { return cost };
        let id = segment.get_summary().id;
        let fraction = (id.number ^ u64::from(id.shard.0) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        cost + cost * fraction / 256
    }

    /// Returns `None`, and counts a scan, if the index is absent and not yet worth its cost. `build` returns
    /// `None` if the column does not allow the index.
    fn find_index<Index: HeapSize + Send + Sync + 'static>(
        &self,
        key: IndexKey,
        build: impl FnOnce() -> ReadResult<Option<Index>>,
    ) -> Result<Option<Arc<Index>>> {
        let IndexAccess { indexes, budget, builds_eagerly } = self.access;
        let position = {
            let slots = &mut *indexes.lock_slots();
            let position = slots.iter().position(|slot| slot.key == key).unwrap_or(slots.len());
            if position == MAX_SLOT_COUNT {
                return Ok(None);
            } else if position == slots.len() {
                slots.push(Slot { key, scanned_row_count: 0, state: SlotState::Absent });
            }
            let slot = &mut slots[position];
            slot.scanned_row_count += self.rows.len() as u64;
            match &slot.state {
                SlotState::Built { index, .. } => {
                    key.get_shortcut().record_use();
                    return Ok(index.clone().downcast().ok());
                }
                SlotState::Unavailable => return Ok(None),
                SlotState::Absent => {
                    let is_due =
                        builds_eagerly || slot.scanned_row_count >= self.compute_build_threshold(key);
                    if !is_due || !budget.request_build(key.get_purpose()) {
                        return Ok(None);
                    }
                }
            }
            slot.state = SlotState::Unavailable;
            position
        };
        let (mut state, mut result) = (SlotState::Absent, Ok(None));
        let mut reserved_bytes = RESERVED_BYTES_PER_ROW * self.get_row_count() as usize;
        if budget.reserve_bytes(reserved_bytes) {
            match build() {
                Ok(Some(index)) => {
                    let byte_count = size_of::<Index>() + index.get_heap_size();
                    if byte_count <= reserved_bytes || budget.reserve_bytes(byte_count - reserved_bytes) {
                        reserved_bytes = reserved_bytes.saturating_sub(byte_count);
                        let index = Arc::new(index);
                        (state, result) =
                            (SlotState::Built { index: index.clone(), byte_count }, Ok(Some(index)));
                    }
                }
                Ok(None) => state = SlotState::Unavailable,
                Err(ReadError::NeedChunks(_)) => {}
                Err(ReadError::Failed(error)) => result = Err(error),
            }
            budget.release_bytes(reserved_bytes);
        }
        let slot = &mut indexes.lock_slots()[position];
        // A preempted search starts again on the CPU pool, where the build can finish. Other failures are not repeated soon.
        if !result.as_ref().map_or_else(|error| error.kind == ErrorKind::Preempted, Option::is_some) {
            slot.scanned_row_count = 0;
        }
        slot.state = state;
        result
    }

    /// `column` with one dictionary, and the code of each row.
    pub fn find_codes(&self, column: ColumnInfo) -> Result<Option<Arc<ColumnCodes>>> {
        self.find_index(IndexKey::Codes(column.id), || ColumnCodes::from_values(self, column))
    }

    /// The rows of each distinct value of `column`.
    pub fn find_values(&self, column: ColumnInfo) -> Result<Option<Arc<IndexedColumn>>> {
        let build =
            || Ok(ColumnCodes::from_values(self, column)?.map(ColumnCodes::into_postings).transpose()?);
        self.find_index(IndexKey::Values(column.id), build)
    }

    /// The rows of each distinct sequence of tokens of the string `column`, in which all tokens with a digit are equal.
    pub fn find_words(&self, column: ColumnInfo) -> Result<Option<Arc<IndexedColumn>>> {
        let build =
            || Ok(ColumnCodes::from_words(self, column)?.map(ColumnCodes::into_postings).transpose()?);
        self.find_index(IndexKey::Words(column.id), build)
    }

    pub fn find_letter_pairs(&self) -> Result<Option<Arc<LetterPairs>>> {
        self.find_index(IndexKey::LetterPairs, || LetterPairs::build(self.source))
    }

    /// The rows that have `value` in `column`, which has its type and may have any number of distinct values. `None` if
    /// a scan is cheaper.
    pub fn select_exact(&self, column: ColumnInfo, value: ExactValue) -> Result<Option<RowFilter>> {
        let build = || HashedPostings::build(self, column);
        let Some(postings) = self.find_index(IndexKey::HashedPostings(column.id), build)? else {
            return Ok(None);
        };
        if postings.is_frequent(value) && !self.access.builds_eagerly {
            return Ok(None);
        }
        let rows = crate::MissingChunks::default().record(postings.find_rows(self, column, value))?;
        Ok(rows.map(RowFilter::from_rows))
    }
}
