//! Assigns rows to the keys of a bucket aggregation.
//!
//! Keys get dense ids. Rows are counted or split by their stored codes, and only then is each code that occurs
//! converted and looked up: once per row group, or once per segment while its dictionary stays the same.

use std::ops::Range;

use dunlin_core::{Result, is_step_interrupted};
use dunlin_segment::{Bitmap, DictionaryId, Shortcut};
use hashbrown::HashTable;

use super::dates::list_bucket_runs;
use super::group::{FieldUsage, GroupReader, StoredColumn, ValueColumn, gather_dense_codes, gather_floats};
use super::key_selection::{KeySelection, find_candidate_rows};
use super::partition::Partition;
use super::rows::Rows;
use super::term_counter::TermCounter;
use super::value_hashes::get_unshared_integer_keys;
use crate::conversion::Conversion;
use crate::partial::{GroupPruning, PartialAggregation, PartialStats, PrunedTerms};
use crate::plan::aggregation::{KeySource, KeyTransform};
use crate::value::widen_hash;
use crate::{BucketKey, Value};

/// The code has not been converted yet.
const UNKNOWN: u32 = u32::MAX;
/// The stored value does not fit the field.
const NO_VALUE: u32 = u32::MAX - 1;
/// The value belongs to no bucket. Every real id is below this.
pub(crate) const EXCLUDED: u32 = u32::MAX - 2;

/// A key may be rounded in a time zone, or matched with a regular expression.
const WORK_PER_KEY: usize = 64;

/// Sorting one row by its key costs about as much as scanning the codes of this many, with the children's passes.
const SCANNED_ROWS_PER_SORTED_ROW: u32 = 16;
/// The search for frequent keys ends after this many that were not worth their scan.
const MAX_RARE_KEY_COUNT: u32 = 2;

/// A power of two.
const CACHED_INTERVAL_COUNT: usize = 1_024;

/// A row and the id of one of its keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowKey {
    pub row: u32,
    pub id: u32,
}

#[derive(Default)]
struct KeyTable {
    /// By id.
    keys: Vec<Value>,
    /// Each id with the low half of its key's hash, so that growing the table reads no key.
    ids: HashTable<(u32, u32)>,
    /// Reused for every look-up.
    value: Value,
    buffer: Vec<u8>,
    byte_count: usize,
}

impl KeyTable {
    fn reserve_keys(&mut self, key_count: usize) {
        self.keys.reserve(key_count);
        self.ids.reserve(key_count, |entry| widen_hash(entry.1));
    }

    /// The id of the key of `self.value`.
    fn intern_value(&mut self, source: &KeySource) -> u32 {
        if !source.transform.convert_to_key(&mut self.value) {
            return EXCLUDED;
        }
        self.intern_key()
    }

    /// The id of `self.value`.
    #[inline]
    fn intern_key(&mut self) -> u32 {
        let hash = self.value.compute_hash() as u32;
        let is_equal = |entry: &(u32, u32)| entry.1 == hash && self.keys[entry.0 as usize] == self.value;
        if let Some(entry) = self.ids.find(widen_hash(hash), is_equal) {
            return entry.0;
        }
        let id = self.keys.len() as u32;
        self.ids.insert_unique(widen_hash(hash), (id, hash), |entry| widen_hash(entry.1));
        self.byte_count += self.value.get_heap_size();
        self.keys.push(std::mem::take(&mut self.value));
        id
    }

    /// The id for rows without a value.
    fn intern_missing(&mut self, source: &KeySource) -> u32 {
        let Some(missing) = &source.missing else { return EXCLUDED };
        self.value.clone_from(missing);
        self.intern_value(source)
    }

    /// `ids` is by code, and remembers the result.
    #[inline]
    fn intern_code(&mut self, source: &KeySource, column: &ValueColumn, ids: &mut [u32], code: u32) -> u32 {
        let Some(id) = ids.get_mut(code as usize) else { return NO_VALUE };
        if *id == UNKNOWN {
            if is_step_interrupted(WORK_PER_KEY) {
                return NO_VALUE;
            }
            column.read_value(code, &mut self.buffer, &mut self.value);
            *id = if self.value.is_missing() { NO_VALUE } else { self.intern_value(source) };
        }
        *id
    }

    /// As [`Self::intern_code`] for the only code of a row, which gets the `missing` key if it has no value.
    #[inline]
    fn intern_row_code(
        &mut self,
        source: &KeySource,
        column: &ValueColumn,
        ids: &mut [u32],
        code: u32,
    ) -> u32 {
        match self.intern_code(source, column, ids, code) {
            NO_VALUE => self.intern_missing(source),
            id => id,
        }
    }
}

#[derive(Default)]
struct CodeMap<'a> {
    /// What the codes refer to and how that is read, if another row group may have the same.
    dictionary: Option<(DictionaryId<'a>, &'a Conversion)>,
    ids: Vec<u32>,
}

pub(crate) struct KeyReader<'a> {
    source: &'a KeySource,
    table: KeyTable,
    columns: Vec<ValueColumn<'a>>,
    /// Parallel to `columns`.
    code_maps: Vec<CodeMap<'a>>,
    /// For a histogram: a direct-mapped cache of the id for each number of intervals above the offset.
    interval_ids: Vec<(i64, u32)>,
    numbers: Vec<f64>,
    row_keys: Vec<RowKey>,
    /// Whether `code_maps` are for the current `columns`.
    has_code_maps: bool,
    /// See [`GroupReader::scans_rows`].
    scans_rows: bool,
    counter: Option<Box<TermCounter<'a>>>,
    selection: Option<Box<KeySelection<'a>>>,
}

impl<'a> KeyReader<'a> {
    pub fn new(source: &'a KeySource) -> Self {
        let (table, columns, code_maps, interval_ids, numbers, row_keys) = Default::default();
        Self {
            source,
            table,
            columns,
            code_maps,
            interval_ids,
            numbers,
            row_keys,
            has_code_maps: false,
            scans_rows: false,
            counter: None,
            selection: None,
        }
    }

    /// For an aggregation that has one state, and no children but `metric_count` statistics.
    pub fn enable_term_counts(&mut self, metric_count: usize, pruning: Option<&'a GroupPruning>) {
        let is_terms = matches!(self.source.transform, KeyTransform::Terms { .. });
        self.counter = is_terms.then(|| Box::new(TermCounter::new(metric_count, pruning)));
    }

    /// Returns false if the current row group needs [`Self::split_rows`]. Otherwise the result is kept here until
    /// [`Self::take_term_counts`]. See [`TermCounter::count_rows`].
    pub fn count_terms(&mut self, rows: Rows, add_metrics: impl FnOnce(&[u32], &mut [PartialStats])) -> bool {
        match (&mut self.counter, &self.columns[..]) {
            (Some(counter), [column]) if !self.scans_rows && counter.accepts_column(column) => {
                Shortcut::TermCounter.record_use();
                counter.count_rows(self.source, column, rows, add_metrics);
                true
            }
            _ => false,
        }
    }

    /// Calls `visit(id, row count, metrics)` for the counted rows that have no string or integer key.
    pub fn take_term_counts(
        &mut self,
        mut visit: impl FnMut(u32, u32, &[PartialStats]) -> Result<()>,
    ) -> Result<(PartialAggregation, PrunedTerms)> {
        let Some(counter) = self.counter.take() else { return Ok(Default::default()) };
        let (terms, pruned_terms, other_buckets) = counter.into_results(self.source);
        for (value, count, stats) in other_buckets {
            self.table.value = value;
            match self.table.intern_value(self.source) {
                EXCLUDED => {}
                id => visit(id, count, &stats)?,
            }
        }
        Ok((terms, pruned_terms))
    }

    /// `counts_whole_group` says that a call may only need the counts of all rows of the group.
    pub fn load_group(&mut self, reader: &mut GroupReader<'a>, counts_whole_group: bool) -> Result<()> {
        let usage = match self.source.transform {
            KeyTransform::Terms { .. } => FieldUsage::Codes { needs_postings: counts_whole_group },
            _ => FieldUsage::Values,
        };
        reader.read_field_for(&self.source.field, usage, &mut self.columns)?;
        (self.has_code_maps, self.scans_rows) = (false, reader.scans_rows);
        self.selection.iter_mut().for_each(|selection| selection.start_group());
        Ok(())
    }

    fn prepare_code_maps(&mut self) {
        if std::mem::replace(&mut self.has_code_maps, true) {
            return;
        }
        self.code_maps.resize_with(self.columns.len(), CodeMap::default);
        for (column, map) in self.columns.iter().zip(&mut self.code_maps) {
            let dictionary =
                column.get_dictionary_id().filter(|_| !self.scans_rows).map(|id| (id, column.conversion));
            if dictionary.is_none()
                || dictionary != map.dictionary
                || map.ids.len() != column.code_count as usize
            {
                map.dictionary = dictionary;
                map.ids.clear();
                map.ids.resize(column.code_count as usize, UNKNOWN);
            }
        }
    }

    pub fn get_memory_size(&self) -> usize {
        self.table.byte_count + self.counter.as_deref().map_or(0, TermCounter::get_memory_size)
    }

    /// Calls `visit(id, row count, rows)` at least once for each key of `rows`, with disjoint parts of its
    /// rows. The parts are empty unless `needs_rows`.
    pub fn split_rows(
        &mut self,
        rows: Rows,
        needs_rows: bool,
        partition: &mut Partition,
        mut visit: impl FnMut(u32, u32, &[u32]) -> Result<()>,
    ) -> Result<()> {
        self.prepare_code_maps();
        let Self { source, table, .. } = self;
        partition.clear();
        match (if self.scans_rows { &[] } else { &self.columns[..] }, &source.transform) {
            ([column], KeyTransform::Terms { .. })
                if !column.may_be_multi_valued() && (column.has_shared_codes() || !needs_rows) =>
            {
                if table.keys.is_empty() && column.get_dictionary_id().is_some() {
                    table.reserve_keys(rows.count_rows().min(column.code_count) as usize);
                }
                let (ids, label_count) = (&mut self.code_maps[0].ids, column.code_count as usize + 1);
                let mut visit_code = |code, row_count, part: &[u32]| {
                    let id = table.intern_row_code(source, column, ids, code);
                    if id == EXCLUDED { Ok(()) } else { visit(id, row_count, part) }
                };
                let count_codes = |counts: &mut [u32]| !needs_rows && column.count_codes(rows, counts);
                if partition
                    .visit_counts(label_count, count_codes, |code, count| visit_code(code, count, &[]))?
                {
                    return Ok(());
                }
                column.gather_codes(rows, &mut partition.rows, &mut partition.labels);
                partition.rows.clear();
                if needs_rows {
                    rows.append_to(&mut partition.rows);
                    partition
                        .extract_frequent_labels(|code, part| visit_code(code, part.len() as u32, part))?;
                }
                return partition.visit_parts(label_count, visit_code);
            }
            (
                [ValueColumn { stored: StoredColumn::Numbers(stored), conversion, .. }],
                KeyTransform::Histogram { interval, offset, .. },
            ) if stored.get_value_index().is_dense()
                && conversion.accepts_floats(stored.get_value_type()) =>
            {
                self.numbers.clear();
                gather_floats(stored, conversion, rows, &mut partition.labels, &mut self.numbers);
                partition.labels.clear();
                self.interval_ids.resize(CACHED_INTERVAL_COUNT, (0, UNKNOWN));
                let interval_ids = &mut self.interval_ids[..CACHED_INTERVAL_COUNT];
                partition.labels.extend(self.numbers.iter().map(|&number| {
                    // `floor` would be a call on baseline x86-64.
                    let position = (number - offset) / interval;
                    let index = (position as i64).saturating_sub((position < position as i64 as f64).into());
                    let slot = &mut interval_ids[index as usize % CACHED_INTERVAL_COUNT];
                    if slot.0 != index || slot.1 == UNKNOWN || position.abs() >= 1e18 {
                        table.value = Value::Float(number);
                        *slot = (index, table.intern_value(source));
                    }
                    slot.1
                }));
                if needs_rows {
                    rows.append_to(&mut partition.rows);
                }
            }
            (
                [
                    column @ ValueColumn {
                        stored: StoredColumn::Numbers(stored),
                        conversion: Conversion::Timestamp { .. },
                        ..
                    },
                ],
                KeyTransform::DateHistogram { rounding, .. },
            ) => {
                for (_, part, _) in rows.split_by_bucket((stored, i64::MAX), rounding) {
                    let Some(row) = part.find_first_row() else { continue };
                    table.value = column.conversion.convert_number(stored.get_number(row));
                    let part_rows = if needs_rows { part.list_rows(&mut partition.rows) } else { &[] };
                    visit(table.intern_value(source), part.count_rows(), part_rows)?;
                }
                return Ok(());
            }
            _ => {
                let mut row_keys = std::mem::take(&mut self.row_keys);
                self.read_keys(rows, &mut row_keys);
                partition.assign_keys(&row_keys, needs_rows);
                self.row_keys = row_keys;
            }
        }
        partition.visit_parts(self.table.keys.len(), visit)
    }

    /// Calls `visit(id, row count, rows)` for keys that have a large share of `rows`, each found by one vector scan, which
    /// is cheaper than sorting its rows. Returns the remaining rows, or `None` if it has visited none.
    pub fn split_frequent_keys(
        &mut self,
        rows: Rows,
        mut visit: impl FnMut(u32, u32, Rows) -> Result<()>,
    ) -> Result<Option<Bitmap>> {
        self.prepare_code_maps();
        let ([column], KeyTransform::Terms { .. }, false) =
            (&self.columns[..], &self.source.transform, self.scans_rows)
        else {
            return Ok(None);
        };
        let (Some(codes), Some(Range { start, end })) = (column.get_dense_codes(), rows.get_span()) else {
            return Ok(None);
        };
        // Each scan also costs a few passes over a bitmap of the whole row group.
        let min_count = (end - start) / SCANNED_ROWS_PER_SORTED_ROW + codes.len() / 512 + 32;
        let (mut remaining_count, mut rare_key_count) = (rows.count_rows(), 0);
        if remaining_count < 4 * min_count {
            return Ok(None);
        }
        let mut remaining = rows.to_bitmap(codes.len());
        while rare_key_count < MAX_RARE_KEY_COUNT
            && remaining_count >= min_count
            && let Some(row) = (Rows::Masked { bitmap: &remaining, start, end }).find_first_row()
        {
            let code = codes.get(row);
            let mut part = codes.match_range(row..end, code, code);
            part.intersect_with(&remaining);
            remaining.subtract(&part);
            let row_count = part.count_ones();
            (remaining_count, rare_key_count) =
                (remaining_count - row_count, rare_key_count + u32::from(row_count < min_count));
            match self.table.intern_row_code(self.source, column, &mut self.code_maps[0].ids, code as u32) {
                EXCLUDED => {}
                id => visit(id, row_count, Rows::from_bitmap(&part, start..end, row_count))?,
            }
        }
        Ok(Some(remaining))
    }

    /// A superset of those of `rows` that have one of `keys`. `None` if finding it would save nothing, or if one of the
    /// other rows might have no key.
    pub fn find_candidate_rows(&self, keys: &[Value], rows: Rows) -> Option<Bitmap> {
        let ([column], false) = (&self.columns[..], self.scans_rows) else { return None };
        (!self.source.transform.can_exclude()).then(|| find_candidate_rows(column, keys, rows))?
    }

    /// As [`Self::split_rows`] with rows, but may skip keys whose path hash is not in `selected_hashes`. Returns the
    /// number of rows that it skipped.
    pub fn split_selected_rows(
        &mut self,
        rows: Rows,
        (parent_hash, selected_hashes): (u64, Option<&'a [u64]>),
        partition: &mut Partition,
        mut visit: impl FnMut(u32, u32, &[u32]) -> Result<()>,
    ) -> Result<u32> {
        self.prepare_code_maps();
        let Self { source, table, .. } = self;
        let (column, path_hashes) = match (&self.columns[..], selected_hashes) {
            ([column], Some(hashes))
                if !self.scans_rows && !column.may_be_multi_valued() && !source.transform.can_exclude() =>
            {
                (column, hashes)
            }
            _ => return self.split_rows(rows, true, partition, visit).map(|()| 0),
        };
        let mut visit_code = |code, part: &[u32]| match table.intern_row_code(
            source,
            column,
            &mut self.code_maps[0].ids,
            code,
        ) {
            EXCLUDED => Ok(()),
            id => visit(id, part.len() as u32, part),
        };
        partition.clear();
        let integer_keys = get_unshared_integer_keys(column);
        match integer_keys {
            Some(keys) => gather_dense_codes(keys, rows, &mut partition.rows, &mut partition.labels),
            None => column.gather_codes(rows, &mut partition.rows, &mut partition.labels),
        }
        partition.rows.clear();
        rows.append_to(&mut partition.rows);
        if integer_keys.is_some() {
            // The code of a dense column without shared codes is the row.
            partition.extract_frequent_labels(|_, part| visit_code(part[0], part))?;
            partition.labels.clone_from(&partition.rows);
        } else if column.has_shared_codes() {
            partition.extract_frequent_labels(&mut visit_code)?;
        }
        let row_count = partition.rows.len();
        let selection = self.selection.get_or_insert_with(|| Box::new(KeySelection::new(path_hashes)));
        selection.retain_selected_rows(column, parent_hash, partition);
        let skipped_count = (row_count - partition.rows.len()) as u32;
        partition.visit_parts(column.code_count as usize + 1, |code, _, part| visit_code(code, part))?;
        Ok(skipped_count)
    }

    /// Replaces `output` with the distinct keys of each of `rows`, in order of row.
    fn read_keys(&mut self, rows: Rows, output: &mut Vec<RowKey>) {
        output.clear();
        self.prepare_code_maps();
        for (column, map) in self.columns.iter().zip(&mut self.code_maps) {
            if let (KeyTransform::DateHistogram { rounding, .. }, Some(dates), Some(&UNKNOWN), false) =
                (&self.source.transform, column.get_ordered_dates(), map.ids.first(), self.scans_rows)
            {
                for run in list_bucket_runs(dates, column.code_count, rounding) {
                    let id = self.table.intern_code(self.source, column, &mut map.ids, run.start);
                    map.ids[run.start as usize..run.end as usize].fill(id);
                }
            }
            column.visit_codes(rows, |row, code| {
                match self.table.intern_code(self.source, column, &mut map.ids, code) {
                    NO_VALUE => {}
                    id => output.push(RowKey { row, id }),
                }
            });
        }
        if self.columns.len() > 1 || self.columns.iter().any(ValueColumn::may_be_multi_valued) {
            // The stable sort merges the sorted runs that it finds.
            output.sort();
            output.dedup();
        }
        if self.source.missing.is_some() {
            let mut present_rows = output.iter().map(|key| key.row).peekable();
            let mut missing_rows = Vec::new();
            rows.visit_rows(|row| {
                missing_rows.extend((present_rows.peek() != Some(&row)).then_some(row));
                while present_rows.next_if_eq(&row).is_some() {}
            });
            if !missing_rows.is_empty() {
                let id = self.table.intern_missing(self.source);
                output.extend(missing_rows.into_iter().map(|row| RowKey { row, id }));
                output.sort();
            }
        }
        if self.source.transform.can_exclude() {
            output.retain(|key| key.id != EXCLUDED);
        }
    }

    /// The id that stands for all keys which an earlier pass did not select.
    pub fn intern_other_key(&mut self) -> u32 {
        self.table.value = Value::Missing;
        self.table.intern_key()
    }

    /// By id.
    pub fn get_keys(&self) -> &[Value] {
        &self.table.keys
    }

    /// Removes the keys and returns them by id.
    pub fn take_keys(&mut self) -> Vec<Value> {
        self.table.ids.clear();
        self.table.byte_count = 0;
        self.interval_ids.clear();
        self.code_maps.iter_mut().for_each(|map| map.ids.fill(UNKNOWN));
        std::mem::take(&mut self.table.keys)
    }
}

/// Splits `entries` at their median until a sort takes a few milliseconds. An interrupted step leaves them unsorted.
fn sort_interruptibly<T>(entries: &mut [T], compare: &impl Fn(&T, &T) -> std::cmp::Ordering) {
    const MAX_SORTED_LENGTH: usize = 32_768;
    if dunlin_core::is_step_interrupted(4 * entries.len()) {
        return;
    }
    if entries.len() <= MAX_SORTED_LENGTH {
        return entries.sort_unstable_by(compare);
    }
    let (lower, _, upper) = entries.select_nth_unstable_by(entries.len() / 2, compare);
    sort_interruptibly(lower, compare);
    sort_interruptibly(upper, compare);
}

/// The position of each of `keys` in ascending order.
pub(crate) fn rank_keys(keys: &[BucketKey]) -> Vec<u32> {
    let mut ranks: Vec<u32> = (0..keys.len() as u32).collect();
    if !keys.is_sorted() {
        // Comparing the first bytes of strings as integers spares most reads of the strings themselves.
        let read_prefix = |key: &BucketKey| {
            let BucketKey::Value(Value::String(text)) = key else { return 0 };
            (0..16).fold(0, |prefix, index| {
                prefix << 8 | u128::from(text.as_bytes().get(index).copied().unwrap_or(0))
            })
        };
        let mut entries: Vec<(u128, u32)> = keys.iter().map(read_prefix).zip(0..).collect();
        sort_interruptibly(&mut entries, &|left, right| {
            left.0.cmp(&right.0).then_with(|| keys[left.1 as usize].cmp(&keys[right.1 as usize]))
        });
        (0..).zip(entries).for_each(|(rank, entry)| ranks[entry.1 as usize] = rank);
    }
    ranks
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use dunlin_core::RequestLimits;

    use super::*;

    #[test]
    fn sort_ends_soon_after_its_cancellation() {
        let mut entries = Vec::from_iter((0..1_u32 << 19).map(|number| number.wrapping_mul(0x9E37_79B9)));
        let (limits, comparison_count) = (Arc::new(RequestLimits::create_unlimited()), Cell::new(0));
        let compare = |left: &u32, right: &u32| {
            limits.cancel_request();
            comparison_count.update(|count| count + 1);
            left.cmp(right)
        };
        let sort = || {
            sort_interruptibly(&mut entries, &compare);
            Ok(())
        };
        assert!(limits.run_step(Default::default(), sort).is_err());
        assert!(comparison_count.get() < 6 * entries.len());
        sort_interruptibly(&mut entries, &u32::cmp);
        assert!(entries.is_sorted());
    }
}
