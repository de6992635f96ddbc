//! The mergeable result of a search on some segments.
//!
//! Invariant: merging is commutative and associative, so neither the split of rows into segments nor the
//! order of merges changes the final result. Nothing is truncated that a later merge could need, unless
//! the root can detect that it was needed: see [`pruned_terms`].

mod distinct;
pub(crate) mod hit_order;
mod integer_counts;
mod pruned_terms;
mod quantiles;
mod ranks;
mod sum;
mod term_counts;
mod term_selection;

use std::borrow::{Borrow, Cow};
use std::cmp::Ordering;
use std::collections::BTreeMap;

pub(crate) use distinct::DistinctSketch;
use dunlin_core::{Error, Result, format_error, is_step_interrupted};
use hit_order::{HitOrder, collapse_hits, compare_with_missing};
pub(crate) use integer_counts::IntegerCounts;
pub(crate) use pruned_terms::{GroupPruning, PrunedTerms};
pub(crate) use quantiles::QuantileSketch;
pub(crate) use ranks::{RankCounts, sort_thresholds};
use serde::{Deserialize, Serialize};
pub(crate) use sum::PartialStats;
pub(crate) use term_counts::{TermCounts, TermRun};
pub(crate) use term_selection::TermOrder;
use term_selection::select_terms;

use crate::request::nested_terms::{MAX_SINGLE_PASS_BYTES, MAX_SINGLE_PASS_KEY_COUNT};
use crate::{
    Aggregation, AggregationKind, BucketKey, CompositeAggregation, Hit, ScoringStatistics, SearchRequest,
    TermStatistics, Value, ValueKinds,
};

/// The memory that the aggregations of one pass may hold before buckets are selected: about three million
/// terms without sub-aggregations.
pub const MAX_AGGREGATION_BYTES: usize = 256 << 20;
/// For merging or finalizing a bucket, in the units of `check_step`.
pub(crate) const WORK_PER_BUCKET: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartialResult {
    /// Matching rows. Exact unless it exceeds the limit of `track_total_hits`.
    pub(crate) total: u64,
    pub(crate) hits: TopHits,
    /// Parallel to the request's aggregations, or empty if no row matched.
    pub(crate) aggregations: Vec<PartialAggregation>,
    /// For each of `SearchRequest::collect_zero_count_terms`, the terms of all rows in the time range.
    pub(crate) term_lists: Vec<PartialAggregation>,
    /// By index into `aggregations`, which lacks these rows.
    pub(crate) pruned_terms: BTreeMap<u32, PrunedTerms>,
    /// The heap size of the three fields above.
    pub(crate) aggregation_bytes: usize,
    /// The sum of `aggregation_bytes` over the segments that this node has merged, which measures its work.
    #[serde(skip)]
    pub(crate) collected_bytes: usize,
    pub(crate) statistics: ScoringStatistics,
    pub(crate) fields: BTreeMap<String, ValueKinds>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TopHits {
    /// In the order of the request's sort.
    pub hits: Vec<Hit>,
    pub max_score: Option<f32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum PartialAggregation {
    /// No row or value was collected.
    #[default]
    Empty,
    /// In ascending order of distinct keys. A date histogram's key is an integer of milliseconds, and a
    /// histogram's key is the number of intervals above the offset.
    Buckets(Vec<PartialBucket>),
    /// A date histogram on the time column with no children, the commonest aggregation, at a quarter of the
    /// size of `Buckets`: each start in milliseconds, ascending, with its count.
    TimeCounts(Vec<(i64, u64)>),
    /// A `terms` aggregation of strings whose children, if any, are all `Stats`.
    TermCounts(TermCounts),
    Stats(PartialStats),
    Distinct(DistinctSketch),
    Quantiles(Box<QuantileSketch>),
    TopHits {
        total: u64,
        hits: TopHits,
    },
    Ranks(RankCounts),
    Table(Box<crate::table::partial::PartialTable>),
    /// A `terms` aggregation of integers without children.
    IntegerCounts(Box<IntegerCounts>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartialBucket {
    pub key: BucketKey,
    pub doc_count: u64,
    /// Parallel to the aggregation's children. Missing entries are `Empty`.
    pub children: Vec<PartialAggregation>,
}

pub(crate) fn create_memory_error() -> Error {
    format_error!(
        LimitExceeded,
        "the aggregations need more than {} MiB for exact counts; narrow the query or page with a composite aggregation",
        MAX_AGGREGATION_BYTES >> 20
    )
}

/// Whether `error` is [`create_memory_error`], possibly with a context, or the refusal of a smaller memory budget.
pub(crate) fn is_memory_error(error: &Error) -> bool {
    let expected = create_memory_error();
    error.exceeds_memory_share()
        || error.kind == expected.kind && error.to_string().contains(&expected.to_string())
}

impl PartialResult {
    /// Excludes the hits of aggregations.
    pub fn get_hits(&self) -> &[Hit] {
        &self.hits.hits
    }

    /// Drops all but the hits, for a segment whose rows another result counts.
    pub fn into_hits(self) -> Self {
        Self { hits: self.hits, ..Self::default() }
    }

    /// Adds `other`, a result of the same `request` on other segments. An interrupted step leaves `self` invalid.
    pub fn merge(&mut self, other: &Self, request: &SearchRequest) -> Result<()> {
        self.total += other.total;
        let (order, limit) = (HitOrder::new(&request.sort), request.get_hit_limit());
        if request.collapse_field.is_some() {
            self.hits.merge(&other.hits, order, usize::MAX);
            collapse_hits(&mut self.hits.hits, limit);
        } else {
            self.hits.merge(&other.hits, order, limit);
        }
        let mut added_bytes = merge_lists(&mut self.aggregations, &other.aggregations, &request.aggregations);
        self.term_lists.resize(self.term_lists.len().max(other.term_lists.len()), PartialAggregation::Empty);
        for (terms, others) in self.term_lists.iter_mut().zip(&other.term_lists) {
            added_bytes += terms.merge(others, None);
        }
        for (index, others) in &other.pruned_terms {
            let terms = self.pruned_terms.entry(*index).or_default();
            added_bytes -= terms.get_heap_size() as isize;
            terms.merge(others);
            added_bytes += terms.get_heap_size() as isize;
        }
        self.aggregation_bytes = self.aggregation_bytes.saturating_add_signed(added_bytes);
        self.statistics.merge(&other.statistics);
        for (path, kinds) in &other.fields {
            match self.fields.get_mut(path) {
                Some(own_kinds) => own_kinds.merge(*kinds),
                None => drop(self.fields.insert(path.clone(), *kinds)),
            }
        }
        self.collected_bytes = self.collected_bytes.saturating_add(other.collected_bytes);
        let is_large = self.aggregation_bytes > MAX_SINGLE_PASS_BYTES;
        let has_excess_keys = |(partial, aggregation): (&PartialAggregation, &Aggregation)| {
            matches!((partial, aggregation.get_single_pass_key_limit()),
                (PartialAggregation::Buckets(buckets), Some(limit))
                    if buckets.len() > limit && (is_large || buckets.len() > MAX_SINGLE_PASS_KEY_COUNT))
        };
        // The responses of other nodes are complete already, so a restart would save nothing on them.
        if is_large && self.aggregation_bytes > request.get_max_aggregation_bytes()
            || self.collected_bytes > MAX_SINGLE_PASS_BYTES
                && self.aggregations.iter().zip(&request.aggregations).any(has_excess_keys)
        {
            Err(create_memory_error())
        } else {
            Ok(())
        }
    }

    /// An estimate in bytes, for caches.
    pub fn get_memory_size(&self) -> usize {
        let terms = self.statistics.0.values().flat_map(|field| field.terms.keys());
        let names = self.fields.keys().chain(self.statistics.0.keys()).chain(terms);
        size_of::<Self>()
            + self.hits.get_heap_size()
            + self.aggregation_bytes
            + names.map(|name| name.len() + 64).sum::<usize>()
    }

    /// An estimate for the aggregations and the listed fields, in constant time.
    pub fn get_aggregation_bytes(&self) -> usize {
        const BYTES_PER_FIELD: usize = 128;
        self.aggregation_bytes + self.fields.len() * BYTES_PER_FIELD
    }

    /// An estimate for the sort values of the hits.
    pub fn get_sort_value_bytes(&self) -> usize {
        self.hits.hits.iter().map(Hit::get_heap_size).sum()
    }

    /// The number of matching rows that were counted.
    pub fn get_row_count(&self) -> u64 {
        self.total
    }
}

impl ValueKinds {
    pub(crate) fn merge(&mut self, other: Self) {
        self.has_strings |= other.has_strings;
        self.has_dates |= other.has_dates;
        self.has_integers |= other.has_integers;
        self.has_floats |= other.has_floats;
        self.has_booleans |= other.has_booleans;
    }
}

impl ScoringStatistics {
    fn merge(&mut self, other: &Self) {
        for (name, other) in &other.0 {
            let field = self.0.entry(name.clone()).or_default();
            field.row_count += other.row_count;
            field.token_count += other.token_count;
            for (term, other) in &other.terms {
                let own = field.terms.entry(term.clone()).or_default();
                own.row_count += other.row_count;
                own.has_unlisted_rows |= other.has_unlisted_rows;
                other
                    .min_lengths
                    .iter()
                    .for_each(|(&frequency, &length)| own.record_length(frequency, length));
            }
        }
    }
}

impl TermStatistics {
    pub fn record_length(&mut self, frequency: u32, length: u32) {
        let min_length = self.min_lengths.entry(frequency).or_insert(length);
        *min_length = length.min(*min_length);
    }

    pub fn has_rows(&self) -> bool {
        self.has_unlisted_rows || !self.min_lengths.is_empty()
    }
}

impl TopHits {
    fn merge(&mut self, other: &Self, order: HitOrder, limit: usize) {
        order.merge_hits(&mut self.hits, &other.hits, limit);
        self.max_score = self.max_score.into_iter().chain(other.max_score).reduce(f32::max);
    }

    fn get_heap_size(&self) -> usize {
        self.hits.capacity() * size_of::<Hit>() + self.hits.iter().map(Hit::get_heap_size).sum::<usize>()
    }
}

/// Returns the change in heap size. Only top hits and composites need their entry in `aggregations`.
pub(crate) fn merge_lists(
    partials: &mut Vec<PartialAggregation>,
    others: &[PartialAggregation],
    aggregations: &[Aggregation],
) -> isize {
    let added_count = others.len().saturating_sub(partials.len());
    if added_count > 0 {
        partials.resize(others.len(), PartialAggregation::Empty);
    }
    let pairs = partials.iter_mut().zip(others).enumerate();
    let added_bytes: isize =
        pairs.map(|(index, (own, other))| own.merge(other, aggregations.get(index))).sum();
    added_bytes + (added_count * size_of::<PartialAggregation>()) as isize
}

pub(crate) fn get_list_heap_size(partials: &[PartialAggregation]) -> usize {
    size_of_val(partials) + partials.iter().map(PartialAggregation::get_heap_size).sum::<usize>()
}

impl PartialAggregation {
    /// Merges two results of a `terms` aggregation without top hits, and copies nothing if one is empty.
    pub fn combine_terms(mut self, other: Self) -> Self {
        if let Self::Empty = self {
            return other;
        }
        if !matches!(other, Self::Empty) {
            self.merge(&other, None);
        }
        self
    }

    /// Returns the change in heap size.
    pub fn merge(&mut self, other: &Self, aggregation: Option<&Aggregation>) -> isize {
        let kind = aggregation.map(|aggregation| &aggregation.kind);
        if let (
            Self::Buckets(buckets),
            Self::Buckets(_) | Self::TimeCounts(_) | Self::TermCounts(_) | Self::IntegerCounts(_),
        ) = (&mut *self, other)
        {
            let children = aggregation.map_or(&[][..], |aggregation| &aggregation.children);
            let added_bytes = merge_buckets(buckets, &other.list_buckets(), children);
            let Some(AggregationKind::Composite(composite)) = kind else { return added_bytes };
            return added_bytes - composite.truncate_buckets(buckets) as isize;
        }
        let old_size = self.get_heap_size();
        match (&mut *self, other, kind) {
            (Self::Empty, ..) => *self = other.clone(),
            // Another index declares the field as an alias of the time column, or some terms are not strings.
            (Self::TimeCounts(_), Self::Buckets(_), _)
            | (Self::TermCounts(_), Self::Buckets(_) | Self::IntegerCounts(_), _)
            | (Self::IntegerCounts(_), Self::Buckets(_) | Self::TermCounts(_), _) => {
                *self = Self::Buckets(self.list_buckets().into_owned());
                self.merge(other, aggregation);
            }
            (Self::TimeCounts(counts), Self::TimeCounts(others), _) => merge_time_counts(counts, others),
            (Self::TermCounts(counts), Self::TermCounts(others), _) => counts.merge(others),
            (Self::IntegerCounts(counts), Self::IntegerCounts(others), _) => counts.merge(others),
            (Self::Stats(stats), Self::Stats(other), _) => stats.merge(other),
            (Self::Distinct(sketch), Self::Distinct(other), _) => sketch.merge(other),
            (Self::Table(own), Self::Table(other), Some(AggregationKind::Table(table))) => {
                own.merge_table(table, other)
            }
            (Self::Ranks(counts), Self::Ranks(other), _) => counts.merge(other),
            (Self::Quantiles(sketch), Self::Quantiles(other), _) => sketch.merge(other),
            (
                Self::TopHits { total, hits },
                Self::TopHits { total: other_total, hits: other_hits },
                Some(AggregationKind::TopHits { sort, from, size, .. }),
            ) => {
                *total += other_total;
                hits.merge(other_hits, HitOrder::new(sort), *from as usize + *size as usize);
            }
            _ => return 0,
        }
        self.get_heap_size() as isize - old_size as isize
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Empty | Self::Stats(_) => 0,
            Self::Buckets(buckets) => buckets.iter().map(PartialBucket::get_memory_size).sum(),
            Self::TimeCounts(counts) => size_of_val(&counts[..]),
            Self::TermCounts(counts) => counts.get_heap_size(),
            Self::IntegerCounts(counts) => size_of::<IntegerCounts>() + counts.get_heap_size(),
            Self::Distinct(sketch) => sketch.get_heap_size(),
            Self::Table(table) => table.get_heap_size(),
            Self::Ranks(counts) => counts.get_heap_size(),
            Self::Quantiles(sketch) => sketch.get_heap_size(),
            Self::TopHits { hits, .. } => hits.get_heap_size(),
        }
    }

    /// See [`select_terms`]. `None` if the buckets cannot be selected without creating all of them.
    pub fn select_counted_buckets(
        &self,
        size: usize,
        min_count: u64,
        order: TermOrder,
    ) -> Result<Option<(Vec<PartialBucket>, u64)>> {
        Ok(match self {
            Self::TermCounts(counts) => Some(counts.select_buckets(size, min_count, order)?),
            Self::IntegerCounts(counts) => Some(counts.select_buckets(size, min_count, order)),
            _ => None,
        })
    }

    pub fn list_buckets(&self) -> Cow<'_, [PartialBucket]> {
        let create_bucket = |&(start, doc_count): &(i64, u64)| PartialBucket {
            key: BucketKey::Value(Value::Integer(start)),
            doc_count,
            children: Vec::new(),
        };
        match self {
            Self::Buckets(buckets) => buckets.into(),
            Self::TimeCounts(counts) => counts.iter().map(create_bucket).collect(),
            Self::TermCounts(counts) => counts.list_buckets().into(),
            Self::IntegerCounts(counts) => counts.list_buckets().into(),
            _ => Cow::Borrowed(&[]),
        }
    }
}

impl PartialBucket {
    fn get_memory_size(&self) -> usize {
        let key_size = match &self.key {
            BucketKey::Index(_) => 0,
            BucketKey::Value(value) => value.get_heap_size(),
            BucketKey::Composite(values) => {
                size_of_val(&values[..]) + values.iter().map(Value::get_heap_size).sum::<usize>()
            }
        };
        size_of::<Self>() + key_size + get_list_heap_size(&self.children)
    }
}

/// Sorts `counts` by key, and sums those with the same key.
pub(crate) fn normalize_counts(counts: &mut Vec<(i64, u64)>) {
    // The stable sort merges the sorted runs that it finds.
    counts.sort_by_key(|entry| entry.0);
    counts.dedup_by(|later, earlier| {
        earlier.1 += if later.0 == earlier.0 { later.1 } else { 0 };
        later.0 == earlier.0
    });
}

fn merge_time_counts(counts: &mut Vec<(i64, u64)>, others: &[(i64, u64)]) {
    // Merges from the back, so that only the entries after the first of `others` move.
    let (mut own_end, mut start) = (counts.len(), counts.len() + others.len());
    counts.resize(start, (0, 0));
    for &(time, count) in others.iter().rev() {
        let later_start =
            counts[..own_end].iter().rposition(|own| own.0 <= time).map_or(0, |index| index + 1);
        start -= own_end - later_start;
        counts.copy_within(later_start..own_end, start);
        let equal = counts[..later_start].last().filter(|own| own.0 == time).copied();
        (own_end, start) = (later_start - usize::from(equal.is_some()), start - 1);
        counts[start] = (time, count + equal.map_or(0, |own| own.1));
    }
    counts.drain(own_end..start);
}

/// The index of the first bucket at or after `start` whose key is not below `key`, by exponential search.
fn seek_bucket(buckets: &[PartialBucket], mut start: usize, key: &BucketKey) -> Result<usize, usize> {
    let mut step = 1;
    loop {
        let probe = start + step - 1;
        match buckets.get(probe).map_or(Ordering::Greater, |bucket| bucket.key.cmp(key)) {
            Ordering::Equal => return Ok(probe),
            Ordering::Less => (start, step) = (probe + 1, step * 2),
            Ordering::Greater => {
                let found =
                    buckets[start..probe.min(buckets.len())].binary_search_by(|bucket| bucket.key.cmp(key));
                return found.map(|index| start + index).map_err(|index| start + index);
            }
        }
    }
}

/// Returns the change in heap size.
fn merge_buckets(
    buckets: &mut Vec<PartialBucket>,
    others: &[PartialBucket],
    children: &[Aggregation],
) -> isize {
    let (mut added_bytes, mut start) = (0, 0);
    let mut insertions = Vec::new();
    for other in others.iter().take_while(|_| !is_step_interrupted(WORK_PER_BUCKET)) {
        match seek_bucket(buckets, start, &other.key) {
            Ok(index) => {
                buckets[index].doc_count += other.doc_count;
                match (&mut buckets[index].key, &other.key) {
                    (BucketKey::Value(value), BucketKey::Value(other)) => value.unify_type(other),
                    (BucketKey::Composite(values), BucketKey::Composite(others)) => {
                        values.iter_mut().zip(others).for_each(|(value, other)| value.unify_type(other))
                    }
                    _ => {}
                }
                if !other.children.is_empty() {
                    added_bytes += merge_lists(&mut buckets[index].children, &other.children, children);
                }
                start = index + 1;
            }
            Err(index) => {
                insertions.push((index, other));
                start = index;
            }
        }
    }
    // Moves the existing buckets back from the end, so that each moves once.
    let mut unmoved_count = buckets.len();
    let placeholder = PartialBucket { key: BucketKey::Index(0), doc_count: 0, children: Vec::new() };
    buckets.resize(unmoved_count + insertions.len(), placeholder);
    for (earlier_count, &(index, other)) in insertions.iter().enumerate().rev() {
        if is_step_interrupted(WORK_PER_BUCKET) {
            buckets.clear();
            break;
        }
        (index..unmoved_count).rev().for_each(|source| buckets.swap(source, source + earlier_count + 1));
        buckets[index + earlier_count] = other.clone();
        added_bytes += other.get_memory_size() as isize;
        unmoved_count = index;
    }
    added_bytes
}

impl CompositeAggregation {
    /// Compares as many sources as both keys have.
    pub(crate) fn compare_values(
        &self,
        left: &[impl Borrow<Value>],
        right: &[impl Borrow<Value>],
    ) -> Ordering {
        let triples = self.sources.iter().zip(left).zip(right);
        triples
            .map(|((source, left), right)| {
                compare_with_missing(left.borrow(), right.borrow(), source.order, source.is_missing_first)
            })
            .find(|ordering| ordering.is_ne())
            .unwrap_or(Ordering::Equal)
    }

    pub(crate) fn compare_keys(&self, left: &BucketKey, right: &BucketKey) -> Ordering {
        match (left, right) {
            (BucketKey::Composite(left), BucketKey::Composite(right)) => self.compare_values(left, right),
            _ => Ordering::Equal,
        }
    }

    /// Keeps the first `size` buckets, and returns the memory size of the others. A key of the final page
    /// is among the first `size` of every partial result that has it, so its count stays exact.
    fn truncate_buckets(&self, buckets: &mut Vec<PartialBucket>) -> usize {
        let size = self.size as usize;
        if buckets.len() <= size {
            return 0;
        }
        buckets.sort_by(|left, right| self.compare_keys(&left.key, &right.key));
        let removed_bytes = buckets.drain(size..).map(|bucket| bucket.get_memory_size()).sum();
        buckets.sort_by(|left, right| left.key.cmp(&right.key));
        removed_bytes
    }
}
