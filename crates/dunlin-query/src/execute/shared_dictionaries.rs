//! Reads a string column with the dictionary of its whole segment, from the in-memory index of its values.
//!
//! An aggregation then converts, hashes or merges each distinct value once per segment, not once per row group.

use std::cell::OnceCell;
use std::sync::Arc;

use dunlin_core::Result;
use dunlin_segment::{
    ColumnCodes, ColumnId, ColumnInfo, IndexReader, IndexSource, MAX_INDEXED_ROWS, Shortcut, StringColumn,
    ValueType,
};

use super::group::GroupReader;

/// A search reads any further columns with their stored dictionaries.
const MAX_COLUMN_COUNT: usize = 8;
/// The stored dictionaries cost an aggregation about as much as this many scans, which count toward the build.
const SAVED_SCAN_COUNT: u32 = 3;

/// The columns that one search of one segment has looked up, each with its index if there is one.
#[derive(Default)]
pub(crate) struct SharedDictionaries([OnceCell<(ColumnId, Option<Arc<ColumnCodes>>)>; MAX_COLUMN_COUNT]);

impl<'a> GroupReader<'a> {
    fn find_coded_column(&self, column: ColumnInfo) -> Result<Option<Arc<ColumnCodes>>> {
        let (group, row_count) = (self.group, self.context.summary.row_count);
        // Up to 256 values take one byte per row, and ids or messages take far more than eight.
        let byte_range = 2 * u64::from(group.get_row_count())..8 * u64::from(group.get_row_count());
        let is_useful = column.value_type == ValueType::String
            && self.segment.get_group_count() > 1
            && row_count <= MAX_INDEXED_ROWS
            && byte_range.contains(&group.count_column_bytes(column.id))
            && !group.has_variables(column.id);
        let Some(access) = self.context.indexes.filter(|_| is_useful) else { return Ok(None) };
        let source = IndexSource::Segment(self.segment, self.chunks);
        IndexReader { access, source, rows: 0..SAVED_SCAN_COUNT * row_count }.find_codes(column)
    }

    /// The current group's part of `column`, if the segment has one dictionary for it. Reads no chunk.
    pub fn read_shared_strings(&self, column: ColumnInfo) -> Result<Option<StringColumn<'a>>> {
        let is_usable = |cell: &&OnceCell<(ColumnId, _)>| cell.get().is_none_or(|entry| entry.0 == column.id);
        let Some(cell) = self.dictionaries.0.iter().find(is_usable) else { return Ok(None) };
        if cell.get().is_none() {
            _ = cell.set((column.id, self.find_coded_column(column)?));
        }
        let first_row = self.group.get_first_row();
        let values = cell.get().and_then(|entry| entry.1.as_ref());
        Shortcut::SharedDictionary.record_use_if(values.is_some());
        Ok(values.and_then(|values| values.view_strings(first_row..first_row + self.group.get_row_count())))
    }
}
