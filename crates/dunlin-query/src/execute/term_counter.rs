//! Collects a top-level `terms` aggregation from a single-valued string column, if its only sub-aggregations are
//! sums, averages and the like, or from an integer column if it has none.
//!
//! Results are kept by ordinal for as long as row groups have the same dictionary, and then become one run of
//! [`TermCounts`]. Rows with any other key are handed back to the general path.

use std::sync::Arc;

use dunlin_core::is_step_interrupted;

use super::group::{StoredColumn, ValueColumn};
use super::rows::Rows;
use super::value_hashes::{gather_integers, has_only_integers, has_unshared_integers};
use crate::Value;
use crate::partial::{IntegerCounts, PartialAggregation, PartialStats, TermCounts, TermRun};
use crate::plan::aggregation::KeySource;

/// A key before its transform, its row count and its metrics.
pub(crate) type OtherBucket = (Value, u32, Vec<PartialStats>);

#[derive(Default)]
pub(crate) struct TermCounter<'a> {
    metric_count: usize,
    terms: TermCounts,
    integers: IntegerCounts,
    integer_buffer: Vec<u64>,
    /// The values that convert to something other than a string, and `missing`.
    other_buckets: Vec<OtherBucket>,
    /// The column whose ordinals index `counts` and `slots`.
    column: Option<ValueColumn<'a>>,
    /// The last element is for rows without a value. A segment has fewer than 2^32 rows.
    counts: Vec<u32>,
    /// With metrics, for an ordinal that has a count: the index of its first element of `stats`.
    slots: Vec<u32>,
    stats: Vec<PartialStats>,
    codes: Vec<u32>,
    row_buffer: Vec<u32>,
}

impl<'a> TermCounter<'a> {
    pub fn new(metric_count: usize) -> Self {
        Self { metric_count, ..Self::default() }
    }

    pub fn accepts_column(&self, column: &ValueColumn) -> bool {
        (matches!(column.stored, StoredColumn::Strings(_))
            || self.metric_count == 0 && has_only_integers(column))
            && !column.may_be_multi_valued()
    }

    pub fn get_memory_size(&self) -> usize {
        self.terms.get_heap_size()
            + self.integers.get_heap_size()
            + self.other_buckets.len()
                * (size_of::<OtherBucket>() + self.metric_count * size_of::<PartialStats>())
    }

    /// With metrics, calls `add_metrics(slots, stats)`: the metrics of the `i`-th of `rows` start at
    /// `stats[slots[i]]`.
    pub fn count_rows(
        &mut self,
        source: &KeySource,
        column: &ValueColumn<'a>,
        rows: Rows,
        add_metrics: impl FnOnce(&[u32], &mut [PartialStats]),
    ) {
        if has_unshared_integers(column) {
            self.codes.clear();
            column.gather_codes(rows, &mut self.row_buffer, &mut self.codes);
            let row_count = self.codes.len();
            if column.get_value_index().is_some_and(|index| !index.is_dense()) {
                self.codes.retain(|&code| code < column.code_count);
            }
            gather_integers(column, &self.codes, &mut self.integer_buffer);
            if source.transform.can_exclude() {
                self.integer_buffer
                    .retain(|&bits| source.transform.includes_term(&Value::Integer(bits as i64)));
            }
            self.integer_buffer.iter().for_each(|&bits| self.integers.add_count(bits as i64, 1));
            if let (Some(key), missing_count @ 1..) = (&source.missing, row_count - self.codes.len()) {
                self.other_buckets.push((key.clone(), missing_count as u32, Vec::new()));
            }
            return;
        }
        let dictionary = column.get_dictionary_bytes();
        let has_same_codes = self.column.as_ref().is_some_and(|previous| {
            dictionary.is_some()
                && previous.code_count == column.code_count
                && previous.conversion == column.conversion
                && previous.get_dictionary_bytes() == dictionary
        });
        if !has_same_codes {
            self.flush_counts(source);
            self.column = Some(column.clone());
            self.counts.resize(column.code_count as usize + 1, 0);
        }
        if self.metric_count == 0 && column.count_codes(rows, &mut self.counts) {
            return;
        }
        self.codes.clear();
        column.gather_codes(rows, &mut self.row_buffer, &mut self.codes);
        let (last_code, counts) = (self.counts.len() - 1, &mut self.counts[..]);
        if self.metric_count == 0 {
            return self.codes.iter().for_each(|&code| counts[last_code.min(code as usize)] += 1);
        }
        self.slots.resize(counts.len(), 0);
        let mut stats_length = self.stats.len() as u32;
        for code in &mut self.codes {
            let index = last_code.min(*code as usize);
            let is_new = counts[index] == 0;
            *code = std::hint::select_unpredictable(is_new, stats_length, self.slots[index]);
            (self.slots[index], counts[index]) = (*code, counts[index] + 1);
            stats_length += u32::from(is_new) * self.metric_count as u32;
        }
        self.stats.resize(stats_length as usize, PartialStats::default());
        add_metrics(&self.codes, &mut self.stats);
    }

    fn flush_counts(&mut self, source: &KeySource) {
        let Some(column) = &self.column.take() else { return };
        let strings = if let StoredColumn::Strings(strings) = &column.stored { Some(strings) } else { None };
        let term_count = self.counts.iter().filter(|&&count| count > 0).count();
        let mut run = TermRun::with_capacity(term_count, term_count * 16, self.metric_count);
        let (mut buffer, mut value) = (Vec::new(), Value::Missing);
        let can_exclude = source.transform.can_exclude();
        for (code, count) in (0..).zip(self.counts.drain(..)).filter(|entry| entry.1 > 0) {
            if is_step_interrupted(1) {
                break;
            }
            let stats = self
                .slots
                .get(code as usize)
                .map_or(&[][..], |&slot| &self.stats[slot as usize..][..self.metric_count]);
            if code == column.code_count {
                value = Value::Missing;
            } else if let Some(strings) = strings
                && let term = strings.get_entry_bytes(code, &mut buffer)
                && !can_exclude
                && column.conversion.keeps_string(term)
            {
                run.push_term(term, count.into(), stats);
                continue;
            } else {
                column.read_value(code, &mut buffer, &mut value);
            }
            match &value {
                Value::Missing => {
                    self.other_buckets.extend(source.missing.clone().map(|key| (key, count, stats.to_vec())))
                }
                Value::String(term) if source.transform.includes_term(&value) => {
                    run.push_term(term.as_bytes(), count.into(), stats)
                }
                Value::String(_) => {}
                Value::Integer(key) if self.metric_count == 0 && source.transform.includes_term(&value) => {
                    self.integers.add_count(*key, count.into())
                }
                _ => self.other_buckets.push((value.clone(), count, stats.to_vec())),
            }
        }
        self.stats.clear();
        match strings {
            Some(strings) if strings.is_sorted() => self.terms.add_run(Arc::new(run)),
            Some(_) => self.terms.add_unsorted_terms(&run),
            None => {}
        }
    }

    pub fn into_results(mut self, source: &KeySource) -> (PartialAggregation, Vec<OtherBucket>) {
        self.flush_counts(source);
        let terms = (!self.terms.is_empty()).then_some(PartialAggregation::TermCounts(self.terms));
        let integers =
            (!self.integers.is_empty()).then(|| PartialAggregation::IntegerCounts(Box::new(self.integers)));
        (terms.unwrap_or_default().combine_terms(integers.unwrap_or_default()), self.other_buckets)
    }
}
