//! Pipeline aggregations: arithmetic on finished buckets.

use std::cmp::Ordering;

use dunlin_core::{Result, check_step, format_error, is_step_interrupted};

use super::convert_stats;
use super::path::{PathTarget, ResolvedPath, follow_steps};
use crate::partial::PartialStats;
use crate::{
    Aggregation, AggregationKind, AggregationResult, Bucket, GapPolicy, Metric, MovingFunction, Pipeline,
    PipelineKind, SortOrder,
};

impl Pipeline {
    pub(crate) fn is_sibling(&self) -> bool {
        matches!(self.kind, PipelineKind::SiblingMetric(_) | PipelineKind::SiblingPercentiles { .. })
    }

    /// Returns `None` if the referenced result is absent, and NaN for a gap.
    fn read_number(&self, path: &ResolvedPath, bucket: &Bucket) -> Option<f64> {
        let number = path.read_number(bucket)?;
        let is_own_count = path.steps.is_empty() && matches!(path.target, PathTarget::DocCount);
        let is_gap = bucket.doc_count == 0 && !is_own_count;
        Some(match self.gap_policy {
            _ if number.is_finite() && !is_gap => number,
            GapPolicy::KeepValues if number.is_finite() => number,
            GapPolicy::InsertZeros => 0.0,
            _ => f64::NAN,
        })
    }
}

/// The pipelines among `aggregations` with their indexes, each after those that it reads. A `bucket_sort`
/// comes after everything else.
pub(crate) fn order_pipelines(aggregations: &[Aggregation]) -> Result<Vec<(usize, &Pipeline)>> {
    let mut pending = Vec::new();
    for (index, aggregation) in aggregations.iter().enumerate() {
        let AggregationKind::Pipeline(pipeline) = &aggregation.kind else { continue };
        let mut inputs = Vec::new();
        for path in &pipeline.paths {
            let steps = if pipeline.is_sibling() {
                ResolvedPath::resolve_sibling(path, aggregations)?.0
            } else {
                ResolvedPath::resolve(path, aggregations)?.steps
            };
            inputs.extend(steps.first());
        }
        pending.push((index, pipeline, inputs));
    }
    pending.sort_by_key(|entry| matches!(entry.1.kind, PipelineKind::BucketSort { .. }));
    let mut is_finished: Vec<bool> = aggregations
        .iter()
        .map(|aggregation| !matches!(aggregation.kind, AggregationKind::Pipeline(_)))
        .collect();
    let mut ordered = Vec::new();
    while let Some(first) = pending.first() {
        let is_ready = |inputs: &Vec<usize>| inputs.iter().all(|&input| is_finished[input]);
        let position = pending.iter().position(|entry| is_ready(&entry.2)).ok_or_else(|| {
            let name = &aggregations[first.0].name;
            format_error!(InvalidArgument, "Cyclical dependency found with pipeline aggregator [{name}]")
        })?;
        let (index, pipeline, _) = pending.remove(position);
        is_finished[index] = true;
        ordered.push((index, pipeline));
    }
    Ok(ordered)
}

fn create_metric(value: f64) -> AggregationResult {
    AggregationResult::Metric { value: value.is_finite().then_some(value), is_date: false }
}

/// Computes the sibling pipelines among `aggregations` into `results`.
pub(crate) fn apply_sibling_pipelines(
    aggregations: &[Aggregation],
    results: &mut [AggregationResult],
) -> Result<()> {
    for (index, aggregation) in aggregations.iter().enumerate() {
        let AggregationKind::Pipeline(pipeline) = &aggregation.kind else { continue };
        let (true, Some(path_text)) = (pipeline.is_sibling(), pipeline.paths.first()) else { continue };
        let (steps, path) = ResolvedPath::resolve_sibling(path_text, aggregations)?;
        let Some(AggregationResult::Buckets { buckets, .. }) = follow_steps(&steps, results) else {
            continue;
        };
        check_step(buckets.len())?;
        path.require_numbers(path_text, buckets)?;
        let (buckets, mut numbers): (Vec<&Bucket>, Vec<f64>) = buckets
            .iter()
            .filter_map(|bucket| Some((bucket, pipeline.read_number(&path, bucket)?)))
            .filter(|entry| !entry.1.is_nan())
            .unzip();
        let mut stats = PartialStats::default();
        stats.add_values(&numbers, true);
        let stats = stats.finalize();
        results[index] = match &pipeline.kind {
            PipelineKind::SiblingMetric(metric @ (Metric::Min | Metric::Max)) => {
                let value = if *metric == Metric::Min { stats.min } else { stats.max };
                let extremes = buckets.iter().zip(&numbers).filter(|entry| Some(*entry.1) == value);
                AggregationResult::BucketMetric {
                    value,
                    keys: extremes.map(|entry| entry.0.key.clone()).collect(),
                }
            }
            PipelineKind::SiblingMetric(metric) => convert_stats(stats, *metric),
            PipelineKind::SiblingPercentiles { percents } => {
                numbers.sort_unstable_by(f64::total_cmp);
                let last_index = numbers.len().saturating_sub(1) as f64;
                let find_value =
                    |percent: &f64| numbers.get((percent / 100.0 * last_index).round() as usize).copied();
                AggregationResult::Percentiles {
                    values: percents.iter().map(find_value).collect(),
                    is_date: false,
                }
            }
            _ => continue,
        };
    }
    Ok(())
}

/// Computes the parent pipelines among `children` over the buckets of their parent.
pub(crate) fn apply_parent_pipelines(children: &[Aggregation], buckets: &mut Vec<Bucket>) -> Result<()> {
    if !children.iter().any(|child| matches!(child.kind, AggregationKind::Pipeline(_))) {
        return Ok(());
    }
    for (index, pipeline) in order_pipelines(children)?.into_iter().filter(|entry| !entry.1.is_sibling()) {
        let paths = pipeline.paths.iter().map(|path| ResolvedPath::resolve(path, children));
        let paths: Vec<ResolvedPath> = paths.collect::<Result<_>>()?;
        for (path, path_text) in paths.iter().zip(&pipeline.paths) {
            check_step(buckets.len() + children.len())?;
            path.require_numbers(path_text, buckets)?;
        }
        let read_variables = |bucket: &Bucket| -> Vec<f64> {
            if is_step_interrupted(paths.len()) {
                return Vec::new();
            }
            paths.iter().map(|path| pipeline.read_number(path, bucket).unwrap_or(f64::NAN)).collect()
        };
        match &pipeline.kind {
            PipelineKind::BucketScript(expression) => {
                for bucket in buckets.iter_mut() {
                    let variables = read_variables(bucket);
                    if !variables.iter().any(|variable| variable.is_nan()) {
                        bucket.children[index] = create_metric(expression.evaluate(&variables));
                    }
                }
            }
            PipelineKind::BucketSelector(expression) => {
                buckets.retain(|bucket| expression.evaluate(&read_variables(bucket)) != 0.0);
            }
            PipelineKind::BucketSort { orders, from, size } => {
                sort_buckets(buckets, &paths, orders, read_variables);
                buckets.drain(..buckets.len().min(*from as usize));
                buckets.truncate(size.map_or(usize::MAX, |size| size as usize));
            }
            _ => paths.iter().for_each(|path| apply_series_pipeline(pipeline, path, index, buckets)),
        }
    }
    Ok(())
}

/// Drops the buckets that have a gap in every sort key. Any other gap comes last in both directions.
fn sort_buckets(
    buckets: &mut Vec<Bucket>,
    paths: &[ResolvedPath],
    orders: &[SortOrder],
    read_variables: impl Fn(&Bucket) -> Vec<f64>,
) {
    let is_key = |index: usize| matches!(paths[index].target, PathTarget::Key);
    let mut entries: Vec<_> = buckets.drain(..).map(|bucket| (read_variables(&bucket), bucket)).collect();
    if is_step_interrupted(0) {
        return;
    }
    entries.retain(|entry| {
        paths.is_empty()
            || entry.0.iter().enumerate().any(|(index, number)| is_key(index) || !number.is_nan())
    });
    entries.sort_by(|left, right| {
        let compare_at =
            |(index, order): (usize, &SortOrder)| match left.0[index].partial_cmp(&right.0[index]) {
                _ if is_key(index) => order.apply_to(left.1.key.cmp(&right.1.key)),
                Some(ordering) => order.apply_to(ordering),
                None => left.0[index].is_nan().cmp(&right.0[index].is_nan()),
            };
        let mut orderings = (0..paths.len()).zip(orders).map(compare_at);
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    });
    buckets.extend(entries.into_iter().map(|entry| entry.1));
}

fn apply_series_pipeline(pipeline: &Pipeline, path: &ResolvedPath, slot: usize, buckets: &mut [Bucket]) {
    let numbers: Vec<Option<f64>> = buckets.iter().map(|bucket| pipeline.read_number(path, bucket)).collect();
    let get_present = |index: usize| numbers[index].filter(|number| !number.is_nan());
    let present: Vec<f64> = (0..numbers.len()).filter_map(get_present).collect();
    let key_path = ResolvedPath { steps: Vec::new(), target: PathTarget::Key };
    let (mut sum, mut present_index) = (0.0, 0);
    for index in 0..buckets.len() {
        let result = match pipeline.kind {
            PipelineKind::CumulativeSum => {
                sum += get_present(index).unwrap_or(0.0);
                Some(create_metric(sum))
            }
            PipelineKind::Derivative { unit_milliseconds } => index.checked_sub(1).and_then(|previous| {
                let value = Some(numbers[index]? - numbers[previous]?).filter(|value| !value.is_nan());
                let width =
                    key_path.read_number(&buckets[index])? - key_path.read_number(&buckets[previous])?;
                let normalized_value =
                    value.zip(unit_milliseconds).map(|(value, unit)| value / (width / unit as f64));
                Some(AggregationResult::Derivative { value, normalized_value })
            }),
            PipelineKind::SerialDiff { lag } => index
                .checked_sub(lag as usize)
                .and_then(|previous| Some(create_metric(get_present(index)? - get_present(previous)?))),
            PipelineKind::MovingFunction { function, window, shift } => get_present(index).map(|_| {
                let end = present_index + i64::from(shift);
                let clamp_index = |index: i64| index.clamp(0, present.len() as i64) as usize;
                present_index += 1;
                let values = &present[clamp_index(end - i64::from(window))..clamp_index(end)];
                create_metric(evaluate_moving_function(function, values))
            }),
            _ => None,
        };
        buckets[index].children[slot] = result.unwrap_or(AggregationResult::Absent);
    }
}

fn evaluate_moving_function(function: MovingFunction, values: &[f64]) -> f64 {
    let count = values.len() as f64;
    let values = values.iter().copied();
    let sum = values.clone().fold(0.0, |sum, value| sum + value);
    let result = match function {
        MovingFunction::Sum => Some(sum),
        MovingFunction::Min => values.reduce(f64::min),
        MovingFunction::Max => values.reduce(f64::max),
        MovingFunction::UnweightedAverage => Some(sum / count),
        MovingFunction::StandardDeviation => {
            Some((values.map(|value| (value - sum / count).powi(2)).sum::<f64>() / count).sqrt())
        }
        // Elasticsearch's total weight starts at 1.
        MovingFunction::LinearWeightedAverage => (count > 0.0).then(|| {
            let weighted_sum: f64 = values.zip(1..).map(|(value, weight)| value * f64::from(weight)).sum();
            weighted_sum / (1.0 + count * (count + 1.0) / 2.0)
        }),
        MovingFunction::ExponentialAverage { alpha } => {
            values.reduce(|average, value| value * alpha + average * (1.0 - alpha))
        }
        MovingFunction::Holt { alpha, beta } => values
            .map(|value| (value, 0.0))
            .reduce(|(level, trend), (value, _)| {
                let next_level = alpha * value + (1.0 - alpha) * (level + trend);
                (next_level, beta * (next_level - level) + (1.0 - beta) * trend)
            })
            .map(|state| state.0),
    };
    result.unwrap_or(f64::NAN)
}
