//! Collects metrics: gathers the values of some rows into a buffer, then runs one kernel over it.

use dunlin_core::{HashSet, Result, convert_to_milliseconds};
use dunlin_segment::Bitmap;

use super::group::{GroupReader, StoredColumn, ValueColumn, gather_floats, visit_value_indexes};
use super::partition::Partition;
use super::rows::Rows;
use crate::Value;
use crate::conversion::Conversion;
use crate::partial::{DistinctSketch, PartialAggregation, PartialStats, QuantileSketch, RankCounts};
use crate::plan::aggregation::MetricKind;
use crate::plan::field::ValueField;

/// Adding to a sketch costs time in proportion to its size, so values are added at least this many at once.
const SKETCH_BATCH_SIZE: usize = 4_096;

/// The values of this many rows stay in the first-level cache between the passes over them.
const BLOCK_ROW_COUNT: u32 = 2_048;

pub(crate) enum MetricState {
    Stats(PartialStats),
    Quantiles(Box<QuantileSketch>),
    Ranks(RankCounts),
    Distinct { sketch: DistinctSketch, pending: Vec<u64> },
}

impl MetricState {
    pub fn new(kind: &MetricKind) -> Self {
        match kind {
            MetricKind::Count | MetricKind::Stats { .. } => Self::Stats(PartialStats::default()),
            MetricKind::Quantiles => Self::Quantiles(Box::default()),
            MetricKind::Ranks { .. } => Self::Ranks(RankCounts::default()),
            MetricKind::Distinct => Self::Distinct { sketch: DistinctSketch::default(), pending: Vec::new() },
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Stats(_) => 0,
            Self::Ranks(counts) => counts.get_heap_size(),
            Self::Quantiles(sketch) => sketch.get_heap_size(),
            Self::Distinct { sketch, pending } => sketch.get_heap_size() + size_of_val(&pending[..]),
        }
    }

    pub fn into_partial(self) -> PartialAggregation {
        match self {
            Self::Stats(stats) => PartialAggregation::Stats(stats),
            Self::Quantiles(sketch) => PartialAggregation::Quantiles(sketch),
            Self::Ranks(counts) => PartialAggregation::Ranks(counts),
            Self::Distinct { mut sketch, pending } => {
                sketch.add_hashes(&pending);
                PartialAggregation::Distinct(sketch)
            }
        }
    }
}

/// Passes `pending` and `values` to `add_batch` once they make a batch.
fn buffer_values<T: Copy>(pending: &mut Vec<T>, values: &[T], mut add_batch: impl FnMut(&[T])) {
    if values.len() >= SKETCH_BATCH_SIZE {
        return add_batch(values);
    }
    pending.extend_from_slice(values);
    if pending.len() >= SKETCH_BATCH_SIZE {
        add_batch(&std::mem::take(pending));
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
    partition: Partition,
    value: Value,
    buffer: Vec<u8>,
}

impl<'a> MetricReader<'a> {
    pub fn new(field: &'a ValueField, missing: Option<&'a Value>, kind: &'a MetricKind) -> Self {
        let (columns, numbers, indexes, hashes, partition, value, buffer) = Default::default();
        Self {
            field,
            missing,
            kind,
            row_count: 0,
            columns,
            numbers,
            indexes,
            hashes,
            partition,
            value,
            buffer,
        }
    }

    pub fn load_group(&mut self, reader: &mut GroupReader<'a>) -> Result<()> {
        self.row_count = reader.group.get_row_count();
        reader.read_field(self.field, &mut self.columns)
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
            MetricState::Distinct { sketch, pending } => {
                self.gather_hashes(rows);
                self.hashes.extend(self.missing.filter(|_| missing_count > 0).map(Value::compute_hash));
                buffer_values(pending, &self.hashes, |hashes| sketch.add_hashes(hashes));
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

    fn gather_hashes(&mut self, rows: Rows) {
        self.hashes.clear();
        for column in &self.columns {
            let mut hash_code = |code| {
                column.read_value(code, &mut self.buffer, &mut self.value);
                self.hashes.extend((!self.value.is_missing()).then(|| self.value.compute_hash()));
            };
            let Partition { labels, rows: buffer, .. } = &mut self.partition;
            labels.clear();
            if column.may_be_multi_valued() {
                column.visit_codes(rows, |_, code| labels.push(code));
            } else {
                column.gather_codes(rows, buffer, labels);
            }
            buffer.clear();
            // Each code is hashed once. The last label is that of rows without a value.
            _ = self.partition.visit_parts(column.code_count as usize + 1, |code, _, _| {
                if code < column.code_count {
                    hash_code(code);
                }
                Ok(())
            });
        }
    }
}
