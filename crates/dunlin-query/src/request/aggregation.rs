//! The aggregation tree. Options that only change the response's text (`format`, `keyed`, `meta`, the
//! names of ranges) are not part of it.

pub use dunlin_date::{CalendarUnit, Interval};
use serde::{Deserialize, Serialize};

use super::term_listing::ListedKeys;
use super::{
    AutoDateHistogramAggregation, Literal, Query, SignificantTermsAggregation, SortField, SortOrder,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    /// What a [`BucketsPath`] refers to.
    pub name: String,
    pub kind: AggregationKind,
    pub children: Vec<Aggregation>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueSource {
    pub field: String,
    /// The value of rows that have none.
    pub missing: Option<Literal>,
    /// Applies to each stored value, but not to `missing`.
    pub transform: Option<ValueTransform>,
}

impl ValueSource {
    pub fn new(field: impl Into<String>) -> Self {
        Self { field: field.into(), missing: None, transform: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ValueTransform {
    /// Only for numbers. Its one variable is the value. A result that is not finite is no value.
    Script(Box<Expression>),
    /// Only for `terms`. As `CATEGORIZE` of a piped query.
    Category,
}

/// Each variant names its [`AggregationResult`](crate::AggregationResult).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationKind {
    /// `terms`, `multi_terms` and `rare_terms`: `Buckets`.
    Terms(TermsAggregation),
    /// `Buckets` with `Date` keys.
    DateHistogram(DateHistogramAggregation),
    /// `Buckets` with `Float` keys.
    Histogram(HistogramAggregation),
    /// `range`, `date_range` and `ip_range`: `Buckets`, one for each of `ranges`.
    Range {
        source: ValueSource,
        range_type: RangeType,
        ranges: Vec<BucketRange>,
        /// The index in `ranges` of each bucket, or empty if the orders are equal. The root fills it.
        bucket_order: Vec<u32>,
    },
    /// `SingleBucket`.
    Filter(Query),
    /// `Buckets`, one for each of `filters` in the same order, then the other bucket.
    Filters {
        filters: Vec<Query>,
        has_other_bucket: bool,
    },
    /// `SingleBucket`.
    Missing(ValueSource),
    /// `Buckets`. The `after_key` is the key of the last one.
    Composite(CompositeAggregation),
    /// `Metric`, or `Stats` for the two kinds of statistics.
    Metric {
        source: ValueSource,
        metric: Metric,
    },
    /// `Metric`. Exact up to 3,000 distinct values; above, the standard error is 0.8%.
    Cardinality(ValueSource),
    /// `Percentiles`, one for each of `percents`.
    Percentiles {
        source: ValueSource,
        percents: Vec<f64>,
    },
    /// `Percentiles`, one rank for each of `values`.
    PercentileRanks {
        source: ValueSource,
        values: Vec<f64>,
    },
    /// `TopHits`. `metric_fields` is empty for `top_hits`, and the fields to read for `top_metrics`.
    TopHits {
        sort: Vec<SortField>,
        from: u32,
        size: u32,
        metric_fields: Vec<String>,
    },
    /// `Metric`, at any depth below a date histogram or a composite with one such source.
    /// Without `source` it is the rate of rows, and without
    /// `unit` the rate per bucket. `counts_values` is `mode: value_count`.
    Rate {
        source: Option<ValueSource>,
        unit: Option<CalendarUnit>,
        counts_values: bool,
    },
    Pipeline(Pipeline),
    /// Only at the top level. See [`crate::table::TableOutput`].
    Table(Box<crate::table::TableAggregation>),
    /// `Buckets` with `BucketDetails::Significance`, by descending score.
    SignificantTerms(Box<SignificantTermsAggregation>),
    /// `Buckets` with `Date` keys and `BucketDetails::Interval`.
    AutoDateHistogram(AutoDateHistogramAggregation),
}

impl AggregationKind {
    /// Whether its result refers to rows, which the root then fetches.
    pub fn has_hits(&self) -> bool {
        match self {
            Self::Table(table) => matches!(table.output, crate::table::TableOutput::TopRows { .. }),
            kind => matches!(kind, Self::TopHits { .. }),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Metric {
    Min,
    Max,
    Sum,
    Avg,
    ValueCount,
    Stats,
    ExtendedStats { sigma: f64 },
}

/// Counts are exact, so there is no `shard_size`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermsAggregation {
    pub source: ValueSource,
    pub size: u32,
    /// With 0, the terms of every row of the searched indexes are listed.
    pub min_doc_count: u64,
    /// See [`SearchRequest::apply_term_listing`](super::SearchRequest::apply_term_listing). If `None`, the search
    /// lists the terms in its own time range.
    pub listed_keys: Option<ListedKeys>,
    /// By default descending count. Ties are broken by ascending key.
    pub order: Vec<BucketOrder>,
    pub include: Option<TermFilter>,
    pub exclude: Option<TermFilter>,
    /// For `multi_terms`: the sources after the first. With any, keys are `Composite`.
    pub extra_sources: Vec<ValueSource>,
    /// For `rare_terms`.
    pub max_doc_count: Option<u64>,
    /// Sorted. Rows are collected only if the keys of the enclosing `terms` buckets have one of these hashes.
    /// See [`SearchRequest::apply_selection`](super::SearchRequest::apply_selection).
    pub parent_hashes: Option<Vec<u64>>,
    /// The ascending path hashes of this level's own buckets, once selected. Other keys only add to `other_doc_count`.
    pub selected_hashes: Option<Vec<u64>>,
    /// The distinct keys of `selected_hashes`, if they are few. They only speed up the search for their rows.
    pub selected_keys: Option<Vec<crate::Value>>,
    /// The index and the count of hash partitions. Only the keys of that partition are collected.
    pub key_partition: Option<(u32, u32)>,
    pub pruning: TermPruning,
}

/// Which keys a partial result may omit. See [`SearchRequest::create_pruning_request`](super::SearchRequest::create_pruning_request).
#[derive(Clone, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub enum TermPruning {
    #[default]
    Disabled,
    Unguided,
    /// An earlier pass has found that these keys may be selected, so none of them is omitted.
    Guided {
        required_keys: Vec<crate::Value>,
    },
}

impl TermsAggregation {
    /// With Elasticsearch's defaults.
    pub fn new(source: ValueSource) -> Self {
        Self {
            source,
            size: 10,
            min_doc_count: 1,
            listed_keys: None,
            order: Vec::new(),
            include: None,
            exclude: None,
            extra_sources: Vec::new(),
            max_doc_count: None,
            parent_hashes: None,
            selected_hashes: None,
            selected_keys: None,
            key_partition: None,
            pruning: TermPruning::Disabled,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TermFilter {
    Regexp(String),
    Values(Vec<Literal>),
    Partition { index: u32, count: u32 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketOrder {
    pub path: BucketsPath,
    pub order: SortOrder,
}

/// Elasticsearch's syntax, as written: `_count`, `_key`, `name`, `name.metric`, `name[99.0]`, `filter>name`.
pub type BucketsPath = String;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeZoneId {
    /// East of UTC.
    Fixed { offset_seconds: i32 },
    /// An IANA name.
    Named(String),
}

impl TimeZoneId {
    pub const UTC: Self = Self::Fixed { offset_seconds: 0 };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DateRounding {
    pub interval: Interval,
    pub time_zone: TimeZoneId,
    pub offset_milliseconds: i64,
}

/// The `min` and `max` of `extended_bounds` or `hard_bounds`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistogramBounds<T> {
    pub min: Option<T>,
    pub max: Option<T>,
}

impl<T> Default for HistogramBounds<T> {
    fn default() -> Self {
        Self { min: None, max: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DateHistogramAggregation {
    pub source: ValueSource,
    pub rounding: DateRounding,
    pub min_doc_count: u64,
    /// Each bound is its `time_range.start`, after [`SearchRequest::unify_key_types`](super::SearchRequest::unify_key_types)
    /// has applied the field's declared format.
    pub extended_bounds: Box<HistogramBounds<Literal>>,
    pub hard_bounds: Box<HistogramBounds<Literal>>,
    /// By default ascending key.
    pub order: Vec<BucketOrder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistogramAggregation {
    pub source: ValueSource,
    pub interval: f64,
    pub offset: f64,
    pub min_doc_count: u64,
    pub extended_bounds: HistogramBounds<f64>,
    pub hard_bounds: HistogramBounds<f64>,
    /// By default ascending key.
    pub order: Vec<BucketOrder>,
}

/// What a range aggregation compares: `range`, `date_range` or `ip_range`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RangeType {
    Number,
    Date,
    Ip,
}

/// `from` is inclusive and `to` exclusive. Both use a date's `time_range.start`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketRange {
    pub from: Option<Literal>,
    pub to: Option<Literal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompositeAggregation {
    pub sources: Vec<CompositeSource>,
    pub size: u32,
    /// One value for each source; `None` is the missing bucket.
    pub after: Option<Vec<Option<Literal>>>,
    /// Empty, or for each source the value that replaces the one in `after`.
    pub exact_after: Vec<Option<crate::Value>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompositeSource {
    pub field: String,
    pub kind: CompositeSourceKind,
    pub order: SortOrder,
    pub has_missing_bucket: bool,
    /// Elasticsearch's default is true for ascending order and false for descending order.
    pub is_missing_first: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CompositeSourceKind {
    Terms,
    Histogram { interval: f64 },
    DateHistogram(DateRounding),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapPolicy {
    #[default]
    Skip,
    InsertZeros,
    KeepValues,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pipeline {
    pub kind: PipelineKind,
    /// One path, except for scripts (one for each variable) and `BucketSort` (one for each sort key).
    pub paths: Vec<BucketsPath>,
    pub gap_policy: GapPolicy,
}

/// A bucket for which a pipeline has no value gets `Absent`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PipelineKind {
    /// `Derivative`.
    Derivative { unit_milliseconds: Option<i64> },
    /// `Metric`.
    CumulativeSum,
    /// `Metric`.
    SerialDiff { lag: u32 },
    /// `Metric`.
    MovingFunction { function: MovingFunction, window: u32, shift: i32 },
    /// `Metric`.
    BucketScript(Expression),
    /// `Absent`. Keeps the buckets for which the expression is not 0.
    BucketSelector(Expression),
    /// `Absent`. `orders` has one entry for each path.
    BucketSort { orders: Vec<SortOrder>, from: u32, size: Option<u32> },
    /// `avg_bucket`, `sum_bucket`: `Metric`. `min_bucket`, `max_bucket`: `BucketMetric`.
    /// `stats_bucket`, `extended_stats_bucket`: `Stats`.
    SiblingMetric(Metric),
    /// `percentiles_bucket`: `Percentiles`.
    SiblingPercentiles { percents: Vec<f64> },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MovingFunction {
    Min,
    Max,
    Sum,
    StandardDeviation,
    UnweightedAverage,
    LinearWeightedAverage,
    ExponentialAverage { alpha: f64 },
    Holt { alpha: f64, beta: f64 },
}

/// Arithmetic on doubles. Comparisons and logical operators give 1 or 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expression {
    Constant(f64),
    /// An index into [`Pipeline::paths`], or 0 in a [`ValueTransform`].
    Variable(u32),
    Binary(BinaryOperator, Box<Expression>, Box<Expression>),
    /// The condition, the value if it is not 0, and the value if it is.
    Conditional(Box<[Expression; 3]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BinaryOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Equal,
    NotEqual,
    And,
    Or,
}
