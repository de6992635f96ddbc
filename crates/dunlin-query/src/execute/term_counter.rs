//! Collects a top-level `terms` aggregation from a single-valued string column, if its only sub-aggregations are
//! sums, averages and the like, or from an integer column if it has none.
//!
//! Results are kept by ordinal for as long as row groups have the same dictionary, and then become one run of
//! [`TermCounts`]. Rows with any other key are handed back to the general path.

use std::sync::Arc;

use dunlin_core::is_step_interrupted;
use dunlin_segment::StringColumn;

use super::group::{StoredColumn, ValueColumn};
use super::rows::Rows;
use super::value_hashes::{gather_row_integers, has_only_integers, has_unshared_integers};
use crate::Value;
use crate::conversion::Conversion;
use crate::partial::{
    GroupPruning, IntegerCounts, PartialAggregation, PartialStats, PrunedTerms, TermCounts, TermRun,
};
use crate::plan::aggregation::KeySource;

/// A key before its transform, its row count and its metrics.
pub(crate) type OtherBucket = (Value, u32, Vec<PartialStats>);

#[derive(Default)]
pub(crate) struct TermCounter<'a> {
    metric_count: usize,
    pruning: Option<&'a GroupPruning>,
    pruned_terms: PrunedTerms,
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
    pub fn new(metric_count: usize, pruning: Option<&'a GroupPruning>) -> Self {
        Self { metric_count, pruning: pruning.filter(|_| metric_count == 0), ..Self::default() }
    }

    pub fn accepts_column(&self, column: &ValueColumn) -> bool {
        (matches!(column.stored, StoredColumn::Strings(_))
            || self.metric_count == 0 && has_only_integers(column))
            && !column.may_be_multi_valued()
            // A run of terms is in the order of the stored strings.
            && !matches!(column.conversion, Conversion::Transformed(..))
    }

    pub fn get_memory_size(&self) -> usize {
        self.terms.get_heap_size()
            + self.pruned_terms.get_heap_size()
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
            gather_row_integers(
                column,
                rows,
                [&mut self.row_buffer, &mut self.codes],
                &mut self.integer_buffer,
            );
            let missing_count = (rows.count_rows() as usize).saturating_sub(self.integer_buffer.len());
            if source.transform.can_exclude() {
                self.integer_buffer
                    .retain(|&bits| source.transform.includes_term(&Value::Integer(bits as i64)));
            }
            self.integers.add_keys(&self.integer_buffer);
            return self.add_missing_rows(source, missing_count as u32, &[]);
        }
        if let StoredColumn::Strings(strings) = &column.stored
            && self.metric_count == 0
            && !strings.is_sorted()
            // An array of counts pays only if entries repeat among the rows.
            && (strings.get_ordinals().is_none() || 2 * rows.count_rows() < column.code_count)
        {
            self.codes.clear();
            column.gather_codes(rows, &mut self.row_buffer, &mut self.codes);
            let codes = self.codes.iter().filter(|&&code| code < column.code_count);
            let entries: Vec<_> = codes.map(|&code| (code, 1)).collect();
            self.add_missing_rows(source, (self.codes.len() - entries.len()) as u32, &[]);
            return self.add_text_counts(source, (strings, column.conversion), &entries);
        }
        let dictionary = column.get_dictionary_id();
        let has_same_codes = self.column.as_ref().is_some_and(|previous| {
            dictionary.is_some()
                && previous.code_count == column.code_count
                && previous.conversion == column.conversion
                && previous.get_dictionary_id() == dictionary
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

    fn add_missing_rows(&mut self, source: &KeySource, count: u32, stats: &[PartialStats]) {
        if let (Some(key), 1..) = (&source.missing, count) {
            self.other_buckets.push((key.clone(), count, stats.to_vec()));
        }
    }

    /// Returns `value` if it is a string that has a bucket, and otherwise counts it.
    fn add_unless_term<'b>(
        &mut self,
        source: &KeySource,
        value: &'b Value,
        count: u32,
        stats: &[PartialStats],
    ) -> Option<&'b [u8]> {
        match value {
            Value::Missing => self.add_missing_rows(source, count, stats),
            Value::String(term) => return source.transform.includes_term(value).then_some(term.as_bytes()),
            Value::Integer(key) if self.metric_count == 0 && source.transform.includes_term(value) => {
                self.integers.add_count(*key, count.into())
            }
            _ => self.other_buckets.push((value.clone(), count, stats.to_vec())),
        }
        None
    }

    /// Without metrics, for a column that is not sorted. `entries` are pairs of an ordinal and a count.
    fn add_text_counts(
        &mut self,
        source: &KeySource,
        (strings, conversion): (&StringColumn, &Conversion),
        entries: &[(u32, u32)],
    ) {
        let (mut value, can_exclude) = (Value::Missing, source.transform.can_exclude());
        strings.count_texts(entries, |text, count| {
            let mut term = Some(text);
            if can_exclude || !conversion.keeps_string(text) {
                conversion.convert_string(std::str::from_utf8(text).unwrap_or_default(), &mut value);
                term = self.add_unless_term(source, &value, count, &[]);
            }
            term.into_iter().for_each(|term| self.terms.add_unsorted_term(term, count.into(), &[]));
        });
    }

    fn flush_counts(&mut self, source: &KeySource) {
        let Some(column) = &self.column.take() else { return };
        let strings = if let StoredColumn::Strings(strings) = &column.stored { Some(strings) } else { None };
        if let (Some(pruning), Some(strings), Some((&missing_count, counts))) =
            (self.pruning, strings, self.counts.split_last())
            && !source.transform.can_exclude()
            && column.has_only_string_keys()
            && let Some(pruned_terms) = pruning.select_entries(strings, counts)
        {
            self.pruned_terms.merge(&pruned_terms);
            self.counts.clear();
            return self.add_missing_rows(source, missing_count, &[]);
        }
        let (mut entries, mut entry_count) = (vec![(0, 0); self.counts.len()], 0);
        for (code, count) in (0..).zip(self.counts.drain(..)) {
            entries[entry_count] = (code, count);
            entry_count += usize::from(count > 0);
        }
        entries.truncate(entry_count);
        let is_unsorted = strings.is_some_and(|strings| !strings.is_sorted());
        if let Some(strings) = strings.filter(|_| is_unsorted && self.metric_count == 0) {
            let missing = entries.pop_if(|entry| entry.0 == column.code_count);
            self.add_missing_rows(source, missing.map_or(0, |entry| entry.1), &[]);
            return self.add_text_counts(source, (strings, column.conversion), &entries);
        }
        let mut run = TermRun::with_capacity(entry_count, entry_count * 24, self.metric_count);
        let (mut buffer, mut value, mut all_stats) =
            (Vec::new(), Value::Missing, std::mem::take(&mut self.stats));
        let can_exclude = source.transform.can_exclude();
        for (code, count) in entries.into_iter().take_while(|_| !is_step_interrupted(1)) {
            let slot = self.slots.get(code as usize);
            let stats = slot.map_or(&[][..], |&slot| &all_stats[slot as usize..][..self.metric_count]);
            let term = if code == column.code_count {
                self.add_unless_term(source, &Value::Missing, count, stats)
            } else if let Some(strings) = strings
                && let term = strings.get_entry_bytes(code, &mut buffer)
                && !can_exclude
                && column.conversion.keeps_string(term)
            {
                Some(term)
            } else {
                column.read_value(code, &mut buffer, &mut value);
                self.add_unless_term(source, &value, count, stats)
            };
            match term {
                Some(term) if is_unsorted => self.terms.add_unsorted_term(term, count.into(), stats),
                Some(term) => run.push_term(term, count.into(), stats),
                None => {}
            }
        }
        all_stats.clear();
        self.stats = all_stats;
        if strings.is_some() && !is_unsorted {
            self.terms.add_run(Arc::new(run));
        }
    }

    pub fn into_results(mut self, source: &KeySource) -> (PartialAggregation, PrunedTerms, Vec<OtherBucket>) {
        self.flush_counts(source);
        self.integers.finish_keys();
        let terms = (!self.terms.is_empty()).then_some(PartialAggregation::TermCounts(self.terms));
        let integers =
            (!self.integers.is_empty()).then(|| PartialAggregation::IntegerCounts(Box::new(self.integers)));
        (
            terms.unwrap_or_default().combine_terms(integers.unwrap_or_default()),
            self.pruned_terms,
            self.other_buckets,
        )
    }
}
