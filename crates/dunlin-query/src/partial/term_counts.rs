//! The counts of a `terms` aggregation on strings, with the statistics of its sub-aggregations if it has no others.
//!
//! Dictionaries are sorted, so each row group gives a sorted run without hashing, and runs merge in linear
//! time. A run has all its terms in one buffer, so a term costs no allocation. The entries of text columns are in
//! no order and have long common prefixes, so they are hashed instead.
//!
//! Invariant: the terms of a run are ascending and distinct. A term may occur in several runs and among the unsorted ones.

mod unsorted;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use dunlin_core::{HashSet, Result, format_error, is_job_cancelled};
use serde::{Deserialize, Serialize};
use unsorted::UnsortedTerms;

use super::{PartialAggregation, PartialBucket, PartialStats, TermOrder, select_terms};
use crate::{BucketKey, SortOrder, Value};

/// Terms are copied in blocks of this many bytes, which avoids calls and branches on their length.
const BLOCK_BYTES: usize = 16;
/// The terms that are looked up to decide whether a run is added in place.
const SAMPLE_COUNT: usize = 8;
/// A run is added in place to one that is at most this many times longer, since that compares every term of both.
const MAX_SKIPPED_RATIO: usize = 4;
const TERMS_PER_CANCELLATION_CHECK: usize = 16_384;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermRun {
    /// The terms back to back.
    text: Vec<u8>,
    /// The end of each term in `text`, and its count.
    entries: Vec<(usize, u64)>,
    /// `metric_count` for each term.
    stats: Vec<PartialStats>,
    metric_count: usize,
}

/// A term of a run.
#[derive(Clone, Copy)]
struct Entry<'a> {
    /// The term and those after it.
    padded_term: &'a [u8],
    length: usize,
    count: u64,
    stats: &'a [PartialStats],
}

impl<'a> Entry<'a> {
    fn get_term(&self) -> &'a [u8] {
        &self.padded_term[..self.length]
    }

    fn create_bucket(self) -> PartialBucket {
        PartialBucket {
            key: BucketKey::Value(Value::String(String::from_utf8_lossy(self.get_term()).into_owned())),
            doc_count: self.count,
            children: self.stats.iter().cloned().map(PartialAggregation::Stats).collect(),
        }
    }

    #[inline(always)]
    fn compare_terms(&self, other: &Self) -> Ordering {
        let (common_length, mut start) = (self.length.min(other.length), 0);
        while start < common_length {
            let load_word = |entry: &Self| {
                entry.padded_term.get(start..start + 8)?.first_chunk().copied().map(u64::from_be_bytes)
            };
            let (Some(own), Some(others)) = (load_word(self), load_word(other)) else {
                return self.get_term().cmp(other.get_term());
            };
            if own != others {
                let is_within_terms = start + ((own ^ others).leading_zeros() as usize) / 8 < common_length;
                return std::hint::select_unpredictable(
                    is_within_terms,
                    own.cmp(&others),
                    self.length.cmp(&other.length),
                );
            }
            start += 8;
        }
        self.length.cmp(&other.length)
    }
}

impl TermRun {
    pub fn with_capacity(term_count: usize, byte_count: usize, metric_count: usize) -> Self {
        Self {
            text: Vec::with_capacity(byte_count + 2 * BLOCK_BYTES),
            entries: Vec::with_capacity(term_count),
            stats: Vec::with_capacity(term_count * metric_count),
            metric_count,
        }
    }

    /// `term` is UTF-8. [`TermCounts::add_run`] needs the terms in ascending order.
    #[inline]
    pub fn push_term(&mut self, term: &[u8], count: u64, stats: &[PartialStats]) {
        self.push_entry(Entry { padded_term: term, length: term.len(), count, stats });
    }

    #[inline(always)]
    fn push_entry(&mut self, entry: Entry) {
        let end = self.text.len() + entry.length;
        match entry
            .padded_term
            .first_chunk::<{ 2 * BLOCK_BYTES }>()
            .filter(|block| entry.length <= block.len())
        {
            Some(block) => self.text.extend_from_slice(block),
            None => self.text.extend_from_slice(entry.get_term()),
        }
        self.text.truncate(end);
        self.entries.push((end, entry.count));
        entry.stats.iter().for_each(|stats| self.stats.push(stats.clone()));
    }

    /// `entry` has the same term as the last one.
    #[inline(always)]
    fn add_to_last_entry(&mut self, entry: Entry) {
        self.entries.last_mut().into_iter().for_each(|last| last.1 += entry.count);
        self.stats.iter_mut().rev().zip(entry.stats.iter().rev()).for_each(|(own, other)| own.merge(other));
    }

    /// `None` past the end, or if a peer has sent a malformed run.
    #[inline(always)]
    fn get_entry(&self, index: usize) -> Option<Entry<'_>> {
        let start = self.entries.get(index.wrapping_sub(1)).map_or(0, |previous| previous.0);
        let &(end, count) = self.entries.get(index)?;
        let stats = self.stats.get(index.checked_mul(self.metric_count)?..)?.get(..self.metric_count)?;
        let length = self.text.get(start..end)?.len();
        Some(Entry { padded_term: &self.text[start..], length, count, stats })
    }

    fn list_entries(&self, first_index: usize) -> impl Iterator<Item = Entry<'_>> {
        (first_index..).map_while(|index| self.get_entry(index))
    }

    /// `entry` has the same term as the one at `index`, for which [`Self::get_entry`] succeeds.
    #[inline(always)]
    fn add_to_entry(&mut self, index: usize, entry: Entry) {
        self.entries[index].1 += entry.count;
        let stats = self.stats[index * self.metric_count..].iter_mut();
        stats.zip(entry.stats).for_each(|(own, other)| own.merge(other));
    }

    fn has_same_terms(&self, other: &Self) -> bool {
        self.text == other.text
            && self.entries.iter().map(|entry| entry.0).eq(other.entries.iter().map(|entry| entry.0))
    }

    /// Whether `self` has most of a few evenly spaced terms of `other`.
    fn has_most_terms(&self, other: &Self) -> bool {
        let has_term = |term: &Entry| {
            let (mut start, mut end) = (0_usize, self.entries.len());
            while let Some(own) = self.get_entry(start.midpoint(end)).filter(|_| start < end) {
                match own.compare_terms(term) {
                    Ordering::Less => start = start.midpoint(end) + 1,
                    Ordering::Equal => return true,
                    Ordering::Greater => end = start.midpoint(end),
                }
            }
            false
        };
        let indexes = (0..SAMPLE_COUNT).map(|sample| sample * other.entries.len() / SAMPLE_COUNT);
        indexes.filter_map(|index| other.get_entry(index)).filter(has_term).count() * 4 >= SAMPLE_COUNT * 3
    }

    /// Adds the entries of `other` whose terms `self` has, without copying any term. Returns the others.
    fn add_common_terms(&mut self, other: &Self) -> Self {
        let (mut remaining, mut index, mut start) = (Self::with_capacity(0, 0, self.metric_count), 0, 0);
        let mut other_start = 0;
        // Statistics are looked up only when they are added, which keeps the comparisons in registers.
        for (other_index, &(other_end, count)) in other.entries.iter().enumerate() {
            let Some(length) = other.text.get(other_start..other_end).map(<[u8]>::len) else { break };
            let term = Entry { padded_term: &other.text[other_start..], length, count, stats: &[] };
            other_start = other_end;
            let mut ordering = Ordering::Less;
            while ordering.is_lt()
                && let Some(&(end, _)) = self.entries.get(index)
                && let Some(length) = self.text.get(start..end).map(<[u8]>::len)
            {
                ordering = Entry { padded_term: &self.text[start..], length, ..term }.compare_terms(&term);
                if ordering.is_le() {
                    (index, start) = (index + 1, end);
                }
            }
            if ordering.is_eq() && self.metric_count == 0 {
                self.entries[index - 1].1 += count;
            } else if let Some(entry) = other.get_entry(other_index) {
                match ordering.is_eq() && self.get_entry(index - 1).is_some() {
                    true => self.add_to_entry(index - 1, entry),
                    false => remaining.push_entry(entry),
                }
            }
        }
        remaining
    }

    /// Returns `None` once `is_cancelled` returns true.
    fn merge_with(&self, other: &Self, is_cancelled: fn() -> bool) -> Option<Self> {
        let mut merged = Self {
            stats: Vec::with_capacity(self.stats.len() + other.stats.len()),
            metric_count: self.metric_count,
            ..Self::with_capacity(
                self.entries.len() + other.entries.len(),
                self.text.len() + other.text.len(),
                0,
            )
        };
        let (mut own_index, mut other_index) = (0, 0);
        while let (Some(own), Some(others)) = (self.get_entry(own_index), other.get_entry(other_index)) {
            let ordering = own.compare_terms(&others);
            merged.push_entry(*std::hint::select_unpredictable(ordering.is_le(), &own, &others));
            if ordering.is_eq() {
                merged.add_to_last_entry(others);
            }
            own_index += usize::from(ordering.is_le());
            other_index += usize::from(ordering.is_ge());
            if merged.entries.len().is_multiple_of(TERMS_PER_CANCELLATION_CHECK) && is_cancelled() {
                return None;
            }
        }
        self.list_entries(own_index)
            .chain(other.list_entries(other_index))
            .for_each(|entry| merged.push_entry(entry));
        merged.text.shrink_to(merged.text.len() * 3 / 2);
        merged.entries.shrink_to(merged.entries.len() * 3 / 2);
        merged.stats.shrink_to(merged.stats.len() * 3 / 2);
        Some(merged)
    }

    fn get_heap_size(&self) -> usize {
        size_of::<Self>()
            + self.text.capacity()
            + self.entries.capacity() * size_of::<(usize, u64)>()
            + self.stats.capacity() * size_of::<PartialStats>()
    }
}

/// Each run is over twice as long as the next, so a term is copied a logarithmic number of times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermCounts {
    runs: Vec<Arc<TermRun>>,
    unsorted: Option<Box<UnsortedTerms>>,
}

impl TermCounts {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.unsorted.is_none()
    }

    /// `term` is UTF-8. Terms are in any order, and may repeat.
    #[inline]
    pub fn add_unsorted_term(&mut self, term: &[u8], count: u64, stats: &[PartialStats]) {
        self.unsorted.get_or_insert_default().add_term(term, count, stats);
    }

    pub fn add_run(&mut self, mut run: Arc<TermRun>) {
        if let Some(last) = self.runs.last_mut().filter(|last| last.has_same_terms(&run)) {
            let last = Arc::make_mut(last);
            last.entries.iter_mut().zip(&run.entries).for_each(|(entry, other)| entry.1 += other.1);
            return last.stats.iter_mut().zip(&run.stats).for_each(|(stats, other)| stats.merge(other));
        }
        let length = run.entries.len();
        if let Some(first) = self.runs.first_mut()
            && length >= SAMPLE_COUNT * SAMPLE_COUNT
            && first.entries.len() <= MAX_SKIPPED_RATIO * length
            && first.has_most_terms(&run)
        {
            run = Arc::new(Arc::make_mut(first).add_common_terms(&run));
        }
        while let Some(last) = self.runs.pop_if(|last| last.entries.len() <= 2 * run.entries.len()) {
            let Some(merged) = last.merge_with(&run, is_job_cancelled) else {
                // The counts stay exact, since a term may occur in several runs.
                self.runs.push(last);
                break;
            };
            run = Arc::new(merged);
        }
        self.runs.extend((!run.entries.is_empty()).then_some(run));
    }

    pub fn merge(&mut self, other: &Self) {
        other.runs.iter().for_each(|run| self.add_run(run.clone()));
        other.unsorted.iter().for_each(|others| self.unsorted.get_or_insert_default().merge(others));
        if let Some(unsorted) = &mut self.unsorted {
            self.runs.drain(..).for_each(|run| unsorted.add_run(&run));
        }
    }

    pub fn get_heap_size(&self) -> usize {
        self.runs.iter().map(|run| run.get_heap_size()).sum::<usize>()
            + self.unsorted.as_deref().map_or(0, UnsortedTerms::get_heap_size)
    }

    fn merge_runs(&self, is_cancelled: fn() -> bool) -> Option<Arc<TermRun>> {
        let mut runs = self.runs.iter().rev();
        let shortest = runs.next().cloned().unwrap_or_default();
        runs.try_fold(shortest, |merged, run| run.merge_with(&merged, is_cancelled).map(Arc::new))
    }

    /// The unsorted terms together with those of `run`, unless all terms are sorted.
    fn join_unsorted_terms(&self, run: &TermRun) -> Option<Cow<'_, UnsortedTerms>> {
        let mut terms = Cow::Borrowed(self.unsorted.as_deref()?);
        if !run.entries.is_empty() {
            terms.to_mut().add_run(run);
        }
        Some(terms)
    }

    pub fn list_buckets(&self) -> Vec<PartialBucket> {
        let run = self.merge_runs(|| false).expect("is_cancelled is always false");
        let Some(terms) = self.join_unsorted_terms(&run) else {
            return run.list_entries(0).map(Entry::create_bucket).collect();
        };
        let terms = terms.find_distinct_terms();
        let mut entries: Vec<_> = terms.list_entries().map(|(entry, _)| entry).collect();
        entries.sort_unstable_by(Entry::compare_terms);
        entries.into_iter().map(Entry::create_bucket).collect()
    }

    /// One bucket for each of `keys` that has a count, in no order.
    pub fn find_buckets(&self, keys: &[BucketKey]) -> Vec<PartialBucket> {
        let terms = HashSet::from_iter(keys.iter().filter_map(|key| match key {
            BucketKey::Value(Value::String(term)) => Some(term.as_bytes()),
            _ => None,
        }));
        let mut run = self.merge_runs(|| false).expect("is_cancelled is always false");
        if let Some(unsorted) = self.join_unsorted_terms(&run) {
            run = Arc::new(unsorted.find_terms(terms.iter().copied()));
        }
        run.list_entries(0)
            .filter(|entry| terms.contains(entry.get_term()))
            .map(Entry::create_bucket)
            .collect()
    }

    /// See [`select_terms`].
    pub fn select_buckets(
        &self,
        size: usize,
        min_count: u64,
        order: TermOrder,
    ) -> Result<(Vec<PartialBucket>, u64)> {
        let run = self
            .merge_runs(is_job_cancelled)
            .ok_or_else(|| format_error!(Cancelled, "the request was cancelled"))?;
        let Some(terms) = self.join_unsorted_terms(&run) else {
            let counts = run.entries.iter().map(|entry| entry.1).enumerate();
            let (selected, other_count) = select_terms(counts, size, min_count, order, usize::cmp);
            let entries = selected.into_iter().filter_map(|(index, _)| run.get_entry(index));
            return Ok((entries.map(Entry::create_bucket).collect(), other_count));
        };
        let frequent_terms = (order.0 == Some(SortOrder::Descending))
            .then(|| terms.find_frequent_terms(size, min_count))
            .flatten();
        if let Some((terms, total)) = frequent_terms {
            let counts = terms.list_entries(0).map(|entry| (entry, entry.count));
            let (selected, _) = select_terms(counts, size, min_count, order, Entry::compare_terms);
            let other_count = selected.iter().fold(total, |total, entry| total.saturating_sub(entry.1));
            return Ok((selected.into_iter().map(|(entry, _)| entry.create_bucket()).collect(), other_count));
        }
        let terms = terms.find_distinct_terms();
        let counts = terms.list_entries().map(|(entry, _)| (entry, entry.count));
        let (selected, other_count) = select_terms(counts, size, min_count, order, Entry::compare_terms);
        Ok((selected.into_iter().map(|(entry, _)| entry.create_bucket()).collect(), other_count))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn most_frequent_unsorted_terms_agree_with_a_map() {
        let (mut random, mut bounded_count) = (fastrand::Rng::with_seed(2), 0);
        for round in 0..200 {
            let (mut counts, mut expected) = (TermCounts::default(), BTreeMap::<String, u64>::new());
            let (bit_count, size) = (f64::from(random.u32(4..60)), random.usize(1..60));
            for _ in 0..random.usize(1..20_000) >> random.u32(..6) | 1 {
                let term = format!("order {} has failed", (random.f64() * bit_count).exp2() as u64);
                let count = if random.u16(..2_000) == 0 { random.u64(1..1 << 34) } else { 1 };
                counts.add_unsorted_term(term.as_bytes(), count, &[]);
                *expected.entry(term).or_default() += count;
            }
            bounded_count +=
                usize::from(counts.unsorted.as_ref().unwrap().find_frequent_terms(size, 1).is_some());
            let (order, min_count) = ((Some(SortOrder::Descending), SortOrder::Ascending), random.u64(1..4));
            let (buckets, other_count) = counts.select_buckets(size, min_count, order).unwrap();
            let entries = expected.iter().map(|(term, &count)| (term, count));
            let (selected, expected_other_count) = select_terms(entries, size, min_count, order, Ord::cmp);
            let expected = selected
                .into_iter()
                .map(|(term, count)| (BucketKey::Value(Value::String(term.clone())), count));
            assert!(
                buckets.into_iter().map(|bucket| (bucket.key, bucket.doc_count)).eq(expected),
                "round {round}"
            );
            assert_eq!(other_count, expected_other_count, "round {round}");
        }
        assert!((20..180).contains(&bounded_count), "{bounded_count} of 200 selections used the bounds");
    }

    #[test]
    fn merged_runs_agree_with_a_map() {
        for has_unsorted_terms in [false, true] {
            let mut random = fastrand::Rng::with_seed(1);
            let (mut counts, mut expected) = (TermCounts::default(), BTreeMap::<String, u64>::new());
            for run_number in 0..200 {
                let (mut unsorted, mut run_counts) = (TermCounts::default(), BTreeMap::<String, u64>::new());
                for _ in 0..random.usize(..if run_number % 2 == 0 { 60 } else { 600 }) {
                    // Common prefixes that end on either side of each block boundary.
                    let mut term = "a".repeat(random.usize(..50));
                    term.extend((0..random.usize(..3)).filter_map(|_| random.choice(['\0', 'b', 'é'])));
                    unsorted.add_unsorted_term(term.as_bytes(), 2, &[]);
                    *run_counts.entry(term.clone()).or_default() += 2;
                    *expected.entry(term).or_default() += 2;
                }
                if has_unsorted_terms && run_number % 3 == 0 {
                    counts.merge(&unsorted);
                    counts = postcard::from_bytes(&postcard::to_allocvec(&counts).unwrap()).unwrap();
                } else {
                    let mut run = TermRun::default();
                    run_counts.iter().for_each(|(term, &count)| run.push_term(term.as_bytes(), count, &[]));
                    counts.add_run(Arc::new(run));
                }
            }
            let actual = counts.list_buckets().into_iter().map(|bucket| (bucket.key, bucket.doc_count));
            assert!(actual.eq(
                expected.into_iter().map(|(term, count)| (BucketKey::Value(Value::String(term)), count))
            ));
        }
    }
}
