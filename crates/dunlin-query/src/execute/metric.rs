//! Collects metrics: gathers the values of some rows into a buffer, then runs one kernel over it.

use dunlin_core::{HashSet, Result, convert_to_milliseconds};
use dunlin_segment::{Bitmap, DictionaryId};

use super::group::{FieldUsage, GroupReader, StoredColumn, ValueColumn, gather_floats, visit_value_indexes};
use super::rows::Rows;
use super::value_hashes::{
    CodeHashes, MISSING_HASH, gather_row_integers, has_unshared_integers, hash_integers,
};
use crate::Value;
use crate::conversion::Conversion;
use crate::partial::{DistinctSketch, PartialAggregation, PartialStats, QuantileSketch, RankCounts};
use crate::plan::aggregation::MetricKind;
use crate::plan::field::ValueField;

/// The values of this many rows stay in the first-level cache between the passes over them.
const BLOCK_ROW_COUNT: u32 = 2_048;

pub(crate) enum MetricState {
    Stats(PartialStats),
    Quantiles(Box<QuantileSketch>),
    Ranks(RankCounts),
    Distinct(DistinctSketch),
}

impl MetricState {
    pub fn new(kind: &MetricKind) -> Self {
        match kind {
            MetricKind::Count | MetricKind::Stats { .. } => Self::Stats(PartialStats::default()),
            MetricKind::Quantiles => Self::Quantiles(Box::default()),
            MetricKind::Ranks { .. } => Self::Ranks(RankCounts::default()),
            MetricKind::Distinct => Self::Distinct(DistinctSketch::default()),
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Stats(_) => 0,
            Self::Ranks(counts) => counts.get_heap_size(),
            Self::Quantiles(sketch) => sketch.get_heap_size(),
            Self::Distinct(sketch) => sketch.get_heap_size(),
        }
    }

    pub fn into_partial(self) -> PartialAggregation {
        match self {
            Self::Stats(stats) => PartialAggregation::Stats(stats),
            Self::Quantiles(sketch) => PartialAggregation::Quantiles(sketch),
            Self::Ranks(counts) => PartialAggregation::Ranks(counts),
            Self::Distinct(sketch) => PartialAggregation::Distinct(sketch.into_compact()),
        }
    }
}

pub(crate) struct MetricReader<'a> {
    field: &'a ValueField,
    missing: Option<&'a Value>,
    pub kind: &'a MetricKind,
    row_count: u32,
    columns: Vec<ValueColumn<'a>>,
    numbers: Vec<f64>,
    indexes: Vec<u32>,
    hashes: Vec<u64>,
    /// Parallel to `columns`, for distinct counts. The hashes last while their dictionary and conversion do.
    code_hashes: Vec<(Option<(DictionaryId<'a>, &'a Conversion)>, CodeHashes)>,
    codes: Vec<u32>,
    /// By code. All false between calls.
    seen_codes: Vec<bool>,
    value: Value,
    buffer: Vec<u8>,
}

impl<'a> MetricReader<'a> {
    pub fn new(field: &'a ValueField, missing: Option<&'a Value>, kind: &'a MetricKind) -> Self {
        let (columns, numbers, indexes, hashes, code_hashes, codes, seen_codes, value, buffer) =
            Default::default();
        Self {
            field,
            missing,
            kind,
            row_count: 0,
            columns,
            numbers,
            indexes,
            hashes,
            code_hashes,
            codes,
            seen_codes,
            value,
            buffer,
        }
    }

    pub fn load_group(&mut self, reader: &mut GroupReader<'a>) -> Result<()> {
        self.row_count = reader.group.get_row_count();
        if *self.kind != MetricKind::Distinct {
            return reader.read_field(self.field, &mut self.columns);
        }
        reader.read_field_for(self.field, FieldUsage::Codes { needs_postings: false }, &mut self.columns)?;
        self.code_hashes.resize_with(self.columns.len(), Default::default);
        for (column, (dictionary, hashes)) in self.columns.iter().zip(&mut self.code_hashes) {
            let new_dictionary = column.get_dictionary_id().map(|id| (id, column.conversion));
            if new_dictionary.is_none() || new_dictionary != *dictionary {
                hashes.clear_hashes();
            }
            *dictionary = new_dictionary;
        }
        Ok(())
    }

    pub fn collect_values(&mut self, state: &mut MetricState, rows: Rows) {
        let missing_count = if self.missing.is_some() { self.count_missing_rows(rows) } else { 0 };
        match state {
            MetricState::Stats(stats) if *self.kind == MetricKind::Count => {
                let mut count = missing_count as u64;
                self.visit_present_values(rows, |_| count += 1);
                stats.count += count - self.count_repeated_terms(rows);
            }
            MetricState::Stats(stats) => {
                let needs_squares = *self.kind == MetricKind::Stats { needs_squares: true };
                stats.is_date |= self
                    .visit_numbers(rows, missing_count, |numbers| stats.add_values(numbers, needs_squares));
            }
            MetricState::Quantiles(sketch) => {
                sketch.is_date |=
                    self.visit_numbers(rows, missing_count, |numbers| sketch.add_values(numbers));
            }
            MetricState::Ranks(counts) => {
                if let MetricKind::Ranks { thresholds } = self.kind {
                    self.visit_numbers(rows, missing_count, |numbers| counts.add_values(thresholds, numbers));
                }
            }
            MetricState::Distinct(sketch) => {
                self.collect_hashes(rows, sketch);
                sketch.add_hashes(
                    self.missing.filter(|_| missing_count > 0).map(Value::compute_hash).as_slice(),
                );
            }
        }
    }

    /// Whether [`Self::add_to_slots`] can read the current row group.
    pub fn has_only_floats(&self) -> bool {
        self.missing.is_none()
            && self.columns.iter().all(|column| column.conversion.accepts_floats(column.get_value_type()))
    }

    /// Adds the values of the `i`-th of `rows` to `stats[slots[i]]`.
    pub fn add_to_slots(&mut self, rows: Rows, slots: &[u32], stats: &mut [PartialStats]) {
        let needs_squares = *self.kind == MetricKind::Stats { needs_squares: true };
        for column in &self.columns {
            let StoredColumn::Numbers(stored) = &column.stored else { continue };
            self.numbers.clear();
            gather_floats(stored, column.conversion, rows, &mut self.indexes, &mut self.numbers);
            let (index, mut value_slots) = (stored.get_value_index(), slots);
            if !index.is_dense() {
                self.indexes.clear();
                let mut slots = slots.iter().copied();
                rows.visit_rows(|row| {
                    let slot = slots.next();
                    self.indexes.extend(index.get_value_range(row).filter_map(|_| slot));
                });
                value_slots = &self.indexes;
            }
            for (&slot, &number) in value_slots.iter().zip(&self.numbers) {
                stats[slot as usize].add_value(number, needs_squares);
            }
        }
    }

    /// Calls `visit(row)` for each value that fits the field.
    fn visit_present_values(&mut self, rows: Rows, mut visit: impl FnMut(u32)) {
        for column in &self.columns {
            match column.get_value_index() {
                Some(index) if column.conversion.accepts_all(column.get_value_type()) => {
                    visit_value_indexes(index, rows, |row, _| visit(row));
                }
                _ => column.visit_codes(rows, |row, code| {
                    column.read_value(code, &mut self.buffer, &mut self.value);
                    if !self.value.is_missing() {
                        visit(row);
                    }
                }),
            }
        }
    }

    /// Elasticsearch keeps a set of each row's keywords and addresses, but every one of its numbers.
    fn count_repeated_terms(&mut self, rows: Rows) -> u64 {
        let (mut terms, mut repeat_count) = (HashSet::default(), 0);
        if self.columns.len() > 1 || self.columns.iter().any(ValueColumn::may_be_multi_valued) {
            rows.visit_rows(|row| {
                terms.clear();
                for column in &self.columns {
                    column.visit_codes(Rows::from_range(row..row + 1), |_, code| {
                        column.read_value(code, &mut self.buffer, &mut self.value);
                        let is_term = matches!(self.value, Value::String(_) | Value::Ip(_));
                        repeat_count += u64::from(is_term && !terms.insert(self.value.clone()));
                    });
                }
            });
        }
        repeat_count
    }

    fn count_missing_rows(&mut self, rows: Rows) -> usize {
        let mut present_rows = Bitmap::new_empty(self.row_count);
        self.visit_present_values(rows, |row| present_rows.insert(row));
        (rows.count_rows() - present_rows.count_ones()) as usize
    }

    /// Calls `visit` with the values of `rows` in blocks, and returns whether any of them is a date.
    fn visit_numbers(
        &mut self,
        mut rows: Rows,
        mut missing_count: usize,
        mut visit: impl FnMut(&[f64]),
    ) -> bool {
        let mut has_dates = false;
        loop {
            let block;
            (block, rows) = match rows {
                Rows::Range { start, .. } => rows.split_at_row(start + BLOCK_ROW_COUNT),
                Rows::Masked { start, end, .. } => {
                    let rows_per_value = (end - start) / rows.count_rows().max(1);
                    rows.split_at_row(start + BLOCK_ROW_COUNT * rows_per_value.max(1))
                }
                Rows::List(_) => (rows, Rows::from_range(0..0)),
            };
            has_dates |= self.gather_numbers(block, std::mem::take(&mut missing_count));
            visit(&self.numbers);
            if rows.count_rows() == 0 {
                return has_dates;
            }
        }
    }

    /// Fills `numbers`, and returns whether any of them is a date.
    fn gather_numbers(&mut self, rows: Rows, missing_count: usize) -> bool {
        let Self { numbers, buffer, value, .. } = self;
        numbers.clear();
        numbers.resize(missing_count, self.missing.and_then(Value::to_f64).unwrap_or(0.0));
        let mut has_dates = missing_count > 0 && self.missing.is_some_and(Value::is_date);
        for column in &self.columns {
            match &column.stored {
                StoredColumn::Numbers(stored)
                    if column.conversion.accepts_floats(stored.get_value_type()) =>
                {
                    gather_floats(stored, column.conversion, rows, &mut self.indexes, numbers);
                }
                StoredColumn::Numbers(stored)
                    if matches!(column.conversion, Conversion::Timestamp { .. }) =>
                {
                    has_dates = true;
                    rows.visit_rows(|row| numbers.push(convert_to_milliseconds(stored.get_i64(row)) as f64));
                }
                _ => column.visit_codes(rows, |_, code| {
                    column.read_value(code, buffer, value);
                    has_dates |= value.is_date();
                    numbers.extend(value.to_f64());
                }),
            }
        }
        has_dates
    }

    fn collect_hashes(&mut self, rows: Rows, sketch: &mut DistinctSketch) {
        let Self { codes, hashes, .. } = self;
        for (column, (_, code_hashes)) in self.columns.iter().zip(&mut self.code_hashes) {
            if has_unshared_integers(column) {
                gather_row_integers(column, rows, [&mut self.indexes, codes], hashes);
                hash_integers(hashes);
                sketch.add_hashes(hashes);
                continue;
            }
            codes.clear();
            if column.get_value_index().is_none_or(|index| index.is_dense()) {
                column.gather_codes(rows, &mut self.indexes, codes);
            } else {
                column.visit_codes(rows, |_, code| codes.push(code));
            }
            if column.has_shared_codes() {
                deduplicate_codes(codes, column.code_count as usize, &mut self.seen_codes);
            }
            hashes.clear();
            code_hashes.append_hashes(column, codes, hashes);
            hashes.retain(|&hash| hash != MISSING_HASH);
            sketch.add_hashes(hashes);
        }
    }
}

/// Keeps one of each of `codes` that is below `code_count`. `seen_codes` is all false before and after.
fn deduplicate_codes(codes: &mut Vec<u32>, code_count: usize, seen_codes: &mut Vec<bool>) {
    seen_codes.resize(seen_codes.len().max(code_count), false);
    let (seen_codes, slots, mut distinct_count) = (&mut seen_codes[..code_count], &mut codes[..], 0);
    for &code in &*slots {
        if let Some(is_seen) = seen_codes.get_mut(code as usize) {
            *is_seen = true;
        }
    }
    // Visits the shorter of the two lists.
    let visits_all_codes = code_count < slots.len();
    for index in 0..code_count.min(slots.len()) {
        let code = if visits_all_codes { index as u32 } else { slots[index] };
        slots[distinct_count] = code;
        distinct_count += usize::from(seen_codes.get_mut(code as usize).is_some_and(std::mem::take));
    }
    codes.truncate(distinct_count);
}
