//! The final result of a search. It refers to rows; fetching them is the caller's job.

use std::collections::BTreeMap;

use dunlin_core::{SegmentId, SequenceNumber, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Value;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchResult {
    /// `None` for `TrackTotalHits::Disabled`.
    pub total: Option<TotalHits>,
    pub max_score: Option<f32>,
    /// With `from` applied.
    pub hits: Vec<Hit>,
    /// One for each of the request's aggregations, in the same order.
    pub aggregations: Vec<AggregationResult>,
    pub statistics: ScoringStatistics,
    /// The kinds of values at each `index/path`. The mapping is not applied and `.keyword` is not listed.
    pub fields: BTreeMap<String, ValueKinds>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalHits {
    pub value: u64,
    /// The relation is `gte`, not `eq`.
    pub is_lower_bound: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub segment: SegmentId,
    pub row: u32,
    /// The tie-break. In a sort by a `@timestamp` alias it is the target's time, so it cannot locate the row.
    pub timestamp: Timestamp,
    pub sequence: SequenceNumber,
    pub score: Option<f32>,
    /// One for each sort key, then one for each of `metric_fields`.
    pub sort_values: Vec<Value>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueKinds {
    /// Strings that are not ISO 8601 dates.
    pub has_strings: bool,
    /// ISO 8601 date strings, and `@timestamp`.
    pub has_dates: bool,
    pub has_integers: bool,
    pub has_floats: bool,
    pub has_booleans: bool,
}

/// What BM25 needs to know about the live rows in a search's time range, by field name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScoringStatistics(pub(crate) BTreeMap<String, FieldStatistics>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FieldStatistics {
    pub row_count: u64,
    pub token_count: u64,
    pub terms: BTreeMap<String, TermStatistics>,
}

/// `min_lengths` and `has_unlisted_rows` cover every row with the term, and may cover other rows of its row groups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TermStatistics {
    pub row_count: u64,
    /// By the term's frequency in a row, the lowest token count of such a row.
    pub min_lengths: BTreeMap<u32, u32>,
    /// Whether a row has the term and is not covered by `min_lengths`.
    pub has_unlisted_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationResult {
    /// Left out of the response.
    Absent,
    /// `other_doc_count` is `sum_other_doc_count` for `terms`, and 0 for any other aggregation.
    Buckets {
        buckets: Vec<Bucket>,
        other_doc_count: u64,
        details: Option<Box<BucketDetails>>,
    },
    SingleBucket(Bucket),
    /// `None` is `null`. With `is_date`, the value is in milliseconds since the Unix epoch.
    Metric {
        value: Option<f64>,
        is_date: bool,
    },
    Stats(Stats),
    Percentiles {
        values: Vec<Option<f64>>,
        is_date: bool,
    },
    TopHits {
        total: u64,
        max_score: Option<f32>,
        hits: Vec<Hit>,
    },
    Derivative {
        value: Option<f64>,
        normalized_value: Option<f64>,
    },
    /// The extreme value and the keys of the buckets that have it.
    BucketMetric {
        value: Option<f64>,
        keys: Vec<BucketKey>,
    },
    Table(crate::table::Table),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BucketDetails {
    /// Such as `7d`.
    Interval(String),
    /// The rows of the foreground and of the background, and for each bucket its score and its count in the background.
    Significance { foreground_count: u64, background_count: u64, scores: Vec<(f64, u64)> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    pub key: BucketKey,
    pub doc_count: u64,
    /// One for each of the aggregation's children, in the same order.
    pub children: Vec<AggregationResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BucketKey {
    /// An index into the request's `ranges` or `filters`; the other bucket has the index past the last.
    Index(u32),
    Value(Value),
    Composite(Vec<Value>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub count: u64,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub sum: f64,
    /// Only computed for `ExtendedStats`.
    pub sum_of_squares: f64,
    pub is_date: bool,
}

impl Stats {
    pub fn get_average(&self) -> Option<f64> {
        (self.count > 0).then(|| self.sum / self.count as f64)
    }

    pub fn get_population_variance(&self) -> Option<f64> {
        (self.count > 0).then(|| self.sum_squared_deviations() / self.count as f64)
    }

    pub fn get_sampling_variance(&self) -> Option<f64> {
        (self.count > 1).then(|| self.sum_squared_deviations() / (self.count - 1) as f64)
    }

    fn sum_squared_deviations(&self) -> f64 {
        (self.sum_of_squares - self.sum * self.sum / self.count as f64).max(0.0)
    }
}

impl SearchResult {
    /// This result of [`crate::RequestKind::ListFields`] by index name and path.
    pub fn into_index_fields(self) -> BTreeMap<String, BTreeMap<String, ValueKinds>> {
        let mut indexes = BTreeMap::<String, BTreeMap<_, _>>::new();
        for (key, kinds) in self.fields {
            let Some((index_name, path)) = key.split_once('/') else { continue };
            indexes.entry(index_name.to_owned()).or_default().insert(path.to_owned(), kinds);
        }
        indexes
    }

    /// The hits, then those of every `top_hits` aggregation. A row may occur more than once.
    pub fn collect_hits(&self) -> Vec<&Hit> {
        let mut hits = self.hits.iter().collect();
        collect_aggregation_hits(&self.aggregations, &mut hits);
        hits
    }

    /// Also applies to every `top_hits` aggregation.
    pub fn retain_hits(&mut self, is_kept: &impl Fn(&Hit) -> bool) {
        self.hits.retain(is_kept);
        retain_aggregation_hits(&mut self.aggregations, is_kept);
    }
}

fn retain_aggregation_hits(results: &mut [AggregationResult], is_kept: &impl Fn(&Hit) -> bool) {
    for result in results {
        match result {
            AggregationResult::TopHits { hits, .. } => hits.retain(is_kept),
            AggregationResult::SingleBucket(bucket) => retain_aggregation_hits(&mut bucket.children, is_kept),
            AggregationResult::Buckets { buckets, .. } => {
                buckets.iter_mut().for_each(|bucket| retain_aggregation_hits(&mut bucket.children, is_kept));
            }
            _ => {}
        }
    }
}

fn collect_aggregation_hits<'a>(results: &'a [AggregationResult], output: &mut Vec<&'a Hit>) {
    for result in results {
        match result {
            AggregationResult::TopHits { hits, .. } => output.extend(hits),
            AggregationResult::SingleBucket(bucket) => collect_aggregation_hits(&bucket.children, output),
            AggregationResult::Buckets { buckets, .. } => {
                buckets.iter().for_each(|bucket| collect_aggregation_hits(&bucket.children, output));
            }
            _ => {}
        }
    }
}
