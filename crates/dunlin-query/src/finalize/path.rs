//! Bucket paths: references from an order or a pipeline to a number in a bucket.

use dunlin_core::{Result, format_error};

use crate::{
    Aggregation, AggregationKind, AggregationResult, Bucket, BucketKey, Metric, PipelineKind, Stats, Value,
};

/// A path whose names were resolved against a list of aggregations.
pub(crate) struct ResolvedPath {
    /// Each index selects a child of the previous one.
    pub steps: Vec<usize>,
    pub target: PathTarget,
}

#[derive(Clone, Copy)]
pub(crate) enum PathTarget {
    Key,
    DocCount,
    BucketCount,
    /// The value of a single-valued metric.
    Value,
    NormalizedValue,
    Statistic(fn(&Stats) -> Option<f64>),
    Percentile(usize),
    /// An index into the sort values of the first hit.
    TopMetric(usize),
}

fn find_statistic(name: &str, is_extended: bool) -> Option<fn(&Stats) -> Option<f64>> {
    Some(match (name, is_extended) {
        ("count", _) => |stats| Some(stats.count as f64),
        ("min", _) => |stats| stats.min,
        ("max", _) => |stats| stats.max,
        ("sum", _) => |stats| Some(stats.sum),
        ("avg", _) => Stats::get_average,
        ("sum_of_squares", true) => |stats| Some(stats.sum_of_squares),
        ("variance" | "variance_population", true) => Stats::get_population_variance,
        ("variance_sampling", true) => Stats::get_sampling_variance,
        ("std_deviation" | "std_deviation_population", true) => {
            |stats| stats.get_population_variance().map(f64::sqrt)
        }
        ("std_deviation_sampling", true) => |stats| stats.get_sampling_variance().map(f64::sqrt),
        _ => return None,
    })
}

fn find_target(kind: &AggregationKind, key: Option<&str>) -> Option<PathTarget> {
    let find_metric = |metric: &Metric| match metric {
        Metric::Stats => find_statistic(key?, false).map(PathTarget::Statistic),
        Metric::ExtendedStats { .. } => find_statistic(key?, true).map(PathTarget::Statistic),
        _ => matches!(key, None | Some("value")).then_some(PathTarget::Value),
    };
    let find_percentile = |keys: &[f64]| match key {
        None => (keys.len() == 1).then_some(PathTarget::Percentile(0)),
        Some(key) => keys.iter().position(|other| key.parse() == Ok(*other)).map(PathTarget::Percentile),
    };
    match kind {
        AggregationKind::Metric { metric, .. } => find_metric(metric),
        AggregationKind::Cardinality(_) | AggregationKind::Rate { .. } => find_metric(&Metric::Sum),
        AggregationKind::Percentiles { percents: keys, .. }
        | AggregationKind::PercentileRanks { values: keys, .. } => find_percentile(keys),
        AggregationKind::TopHits { sort, metric_fields, .. } => {
            let is_selected = |field: &String| key.map_or(metric_fields.len() == 1, |key| key == field);
            metric_fields.iter().position(is_selected).map(|index| PathTarget::TopMetric(sort.len() + index))
        }
        AggregationKind::Filter(_) | AggregationKind::Missing(_) => {
            matches!(key, None | Some("doc_count" | "_count")).then_some(PathTarget::DocCount)
        }
        AggregationKind::Pipeline(pipeline) => match &pipeline.kind {
            PipelineKind::SiblingMetric(metric) => find_metric(metric),
            PipelineKind::SiblingPercentiles { percents } => find_percentile(percents),
            PipelineKind::Derivative { .. } if key == Some("normalized_value") => {
                Some(PathTarget::NormalizedValue)
            }
            PipelineKind::BucketSelector(_) | PipelineKind::BucketSort { .. } => None,
            _ => find_metric(&Metric::Sum),
        },
        _ => (key == Some("_bucket_count")).then_some(PathTarget::BucketCount),
    }
}

/// Finds the aggregation whose name is the longest prefix of `path` that ends at a separator.
fn find_first_step<'a>(path: &'a str, aggregations: &[Aggregation]) -> Result<(usize, &'a str)> {
    let steps = aggregations.iter().enumerate().filter_map(|(index, aggregation)| {
        let rest = path.strip_prefix(aggregation.name.as_str())?;
        (rest.is_empty() || rest.starts_with(['>', '.', '['])).then_some((index, rest))
    });
    steps
        .min_by_key(|step| step.1.len())
        .ok_or_else(|| format_error!(InvalidArgument, "No aggregation found for path [{path}]"))
}

impl ResolvedPath {
    pub fn resolve(path: &str, aggregations: &[Aggregation]) -> Result<Self> {
        match path {
            "_key" => return Ok(Self { steps: Vec::new(), target: PathTarget::Key }),
            "_count" => return Ok(Self { steps: Vec::new(), target: PathTarget::DocCount }),
            _ => {}
        }
        let (index, rest) = find_first_step(path, aggregations)?;
        let Aggregation { name, kind, children } = &aggregations[index];
        let is_single_bucket = kind.has_single_bucket();
        if let (true, Some(rest)) = (is_single_bucket, rest.strip_prefix('>')) {
            let mut resolved = Self::resolve(rest, children)?;
            resolved.steps.insert(0, index);
            return Ok(resolved);
        }
        let key = match rest.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(key) => Some(key.trim_matches(['\'', '"'])),
            None => rest.get(1..),
        };
        let target = find_target(kind, key).ok_or_else(|| {
            let is_bound = key.is_some_and(|key| key.starts_with("std_upper") || key.starts_with("std_lower"));
            if is_bound || kind.has_many_buckets() && rest.starts_with('[') {
                return format_error!(
                    Unsupported,
                    "path [{path}] selects a bucket by its key or a bound of a standard deviation, which is not supported"
                );
            }
            format_error!(
                InvalidArgument,
                "path [{path}] does not refer to a single number of aggregation [{name}]"
            )
        })?;
        Ok(Self { steps: vec![index], target })
    }

    /// Resolves the path of a sibling pipeline into the steps to a multi-bucket aggregation, and the path
    /// inside each of its buckets.
    pub fn resolve_sibling(path: &str, aggregations: &[Aggregation]) -> Result<(Vec<usize>, Self)> {
        let (index, rest) = find_first_step(path, aggregations)?;
        let aggregation = &aggregations[index];
        match (&aggregation.kind, rest.get(1..)) {
            (AggregationKind::Filter(_) | AggregationKind::Missing(_), Some(rest)) => {
                let (mut steps, inner) = Self::resolve_sibling(rest, &aggregation.children)?;
                steps.insert(0, index);
                Ok((steps, inner))
            }
            (kind, Some(rest)) if kind.has_many_buckets() => {
                Ok((vec![index], Self::resolve(rest, &aggregation.children)?))
            }
            _ => Err(format_error!(
                InvalidArgument,
                "buckets_path [{path}] must name a multi-bucket aggregation and a number in its buckets"
            )),
        }
    }

    /// The string or IP address that this path selects from a `top_metrics` in `bucket`.
    fn find_text_value<'a>(&self, bucket: &'a Bucket) -> Option<&'a Value> {
        let PathTarget::TopMetric(index) = self.target else { return None };
        let AggregationResult::TopHits { hits, .. } = follow_steps(&self.steps, &bucket.children)? else {
            return None;
        };
        hits.first()?.sort_values.get(index).filter(|value| matches!(value, Value::String(_) | Value::Ip(_)))
    }

    /// The value by which an `order` ranks `bucket`, if it has one.
    pub fn read_order_value(&self, bucket: &Bucket) -> Option<Value> {
        // Adding 0 turns -0 into 0.
        let read_number = || {
            self.read_number(bucket)
                .filter(|number| !number.is_nan())
                .map(|number| Value::Float(number + 0.0))
        };
        self.find_text_value(bucket).cloned().or_else(read_number)
    }

    /// Fails if this path, which the request spells as `path`, selects a string or an IP address in one of `buckets`.
    pub fn require_numbers(&self, path: &str, buckets: &[Bucket]) -> Result<()> {
        if buckets.iter().all(|bucket| self.find_text_value(bucket).is_none()) {
            return Ok(());
        }
        Err(format_error!(
            InvalidArgument,
            "a pipeline aggregation needs numbers, but path [{path}] refers to a string or an IP address in [top_metrics]"
        ))
    }

    /// Returns `None` if the result is absent, and NaN if it has no value.
    pub fn read_number(&self, bucket: &Bucket) -> Option<f64> {
        if self.steps.is_empty() {
            return match (self.target, &bucket.key) {
                (PathTarget::DocCount, _) => Some(bucket.doc_count as f64),
                (_, BucketKey::Value(value)) => value.to_f64(),
                _ => None,
            };
        }
        let number = match (follow_steps(&self.steps, &bucket.children)?, self.target) {
            (AggregationResult::Absent, _) => return None,
            (AggregationResult::SingleBucket(bucket), _) => Some(bucket.doc_count as f64),
            (AggregationResult::Buckets { buckets, .. }, _) => Some(buckets.len() as f64),
            (AggregationResult::Derivative { normalized_value, .. }, PathTarget::NormalizedValue) => {
                *normalized_value
            }
            (
                AggregationResult::Metric { value, .. }
                | AggregationResult::Derivative { value, .. }
                | AggregationResult::BucketMetric { value, .. },
                _,
            ) => *value,
            (AggregationResult::Stats(stats), PathTarget::Statistic(read_statistic)) => read_statistic(stats),
            (AggregationResult::Percentiles { values, .. }, PathTarget::Percentile(index)) => {
                *values.get(index)?
            }
            (AggregationResult::TopHits { hits, .. }, PathTarget::TopMetric(index)) => {
                hits.first().and_then(|hit| hit.sort_values.get(index)).and_then(Value::to_f64)
            }
            _ => None,
        };
        Some(number.unwrap_or(f64::NAN))
    }
}

pub(crate) fn follow_steps<'a>(
    steps: &[usize],
    results: &'a [AggregationResult],
) -> Option<&'a AggregationResult> {
    let (first, rest) = steps.split_first()?;
    match results.get(*first)? {
        AggregationResult::SingleBucket(bucket) if !rest.is_empty() => follow_steps(rest, &bucket.children),
        result => Some(result),
    }
}
