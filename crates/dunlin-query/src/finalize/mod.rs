//! Turns a merged partial result into the final one: selects and orders buckets, fills the gaps of
//! histograms and runs pipelines.

pub(crate) mod path;
pub(crate) mod pipeline;
mod surveyed;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::rc::Rc;

use dunlin_core::limits::MAX_BUCKETS;
use dunlin_core::{
    Result, check_step, convert_from_milliseconds, convert_to_milliseconds, format_error, is_step_interrupted,
};
use dunlin_date::Rounding;
use path::{PathTarget, ResolvedPath};

use crate::partial::{PartialAggregation, PartialBucket, PartialStats, QuantileSketch, WORK_PER_BUCKET};
use crate::*;

/// The results of aggregations in all buckets together; each percentile counts as one.
pub const MAX_RESULT_VALUES: usize = 32 * MAX_BUCKETS;

impl PartialResult {
    /// Fails if [`Self::resolve_pruned_terms`] would return a request.
    pub fn finalize(mut self, request: &SearchRequest) -> Result<SearchResult> {
        if self.resolve_pruned_terms(request)?.is_some() {
            return Err(format_error!(
                Internal,
                "the keys that nodes have omitted may change a terms aggregation"
            ));
        }
        if request.collapse_field.is_some() {
            self.hits.hits.iter_mut().for_each(|hit| hit.sort_values.truncate(request.sort.len()));
        }
        let total = match request.track_total_hits {
            TrackTotalHits::Disabled => None,
            TrackTotalHits::Exact => Some(TotalHits { value: self.total, is_lower_bound: false }),
            TrackTotalHits::UpTo(limit) => {
                Some(TotalHits { value: self.total.min(limit), is_lower_bound: self.total > limit })
            }
        };
        let term_lists = self.term_lists.iter().map(|terms| Rc::new(terms.list_buckets()));
        let term_lists = request.collect_zero_count_terms().into_iter().zip(term_lists).collect();
        let mut finalizer = Finalizer { term_lists, bucket_count: 0, value_count: 0 };
        Ok(SearchResult {
            total,
            max_score: self.hits.max_score,
            aggregations: finalizer.finalize_list(&request.aggregations, &self.aggregations, None)?,
            hits: finalize_hits(self.hits.hits, &request.sort, request.from),
            statistics: self.statistics,
            fields: self.fields,
        })
    }
}

fn finalize_hits(mut hits: Vec<Hit>, sort: &[SortField], from: u32) -> Vec<Hit> {
    hits.drain(..hits.len().min(from as usize));
    for hit in hits.iter_mut().filter(|hit| hit.sort_values.is_empty() && !is_step_interrupted(sort.len())) {
        hit.sort_values = sort.iter().map(|field| field.derive_value(hit)).collect();
    }
    hits
}

fn convert_stats(stats: Stats, metric: Metric) -> AggregationResult {
    let value = match metric {
        Metric::Stats | Metric::ExtendedStats { .. } => return AggregationResult::Stats(stats),
        Metric::Min => stats.min,
        Metric::Max => stats.max,
        Metric::Sum => Some(stats.sum),
        Metric::Avg => stats.get_average(),
        Metric::ValueCount => Some(stats.count as f64),
    };
    AggregationResult::Metric { value, is_date: stats.is_date && metric != Metric::ValueCount }
}

/// A bucket that may become part of the result.
struct Candidate<'a> {
    key: &'a BucketKey,
    doc_count: u64,
    children: &'a [PartialAggregation],
}

impl<'a> Candidate<'a> {
    fn new(key: &'a BucketKey, bucket: Option<&'a PartialBucket>) -> Self {
        let (doc_count, children) =
            bucket.map_or((0, &[][..]), |bucket| (bucket.doc_count, &bucket.children));
        Self { key, doc_count, children }
    }
}

/// The bucket that directly contains a list of aggregations.
#[derive(Clone, Copy)]
struct ParentBucket<'a> {
    doc_count: u64,
    /// The rounding and the start in milliseconds of the nearest enclosing date bucket, which may be this one. The
    /// missing bucket of a composite has no start.
    date_bucket: Option<(&'a DateRounding, Option<i64>)>,
}

impl<'a> ParentBucket<'a> {
    fn new(kind: &'a AggregationKind, candidate: &Candidate, parent: Option<Self>) -> Self {
        let own_bucket = kind.find_date_rounding().map(|(index, rounding)| {
            let key = match candidate.key {
                BucketKey::Value(key) => Some(key),
                BucketKey::Composite(keys) => keys.get(index),
                BucketKey::Index(_) => None,
            };
            (rounding, key.and_then(Value::to_f64).map(|start| start as i64))
        });
        Self {
            doc_count: candidate.doc_count,
            date_bucket: own_bucket.or(parent.and_then(|parent| parent.date_bucket)),
        }
    }
}

struct Finalizer<'a> {
    term_lists: Vec<(&'a TermsAggregation, Rc<Cow<'a, [PartialBucket]>>)>,
    bucket_count: usize,
    value_count: usize,
}

fn check_bucket_count(bucket_count: usize) -> Result<()> {
    if bucket_count <= MAX_BUCKETS {
        return Ok(());
    }
    Err(format_error!(
        LimitExceeded,
        "Trying to create too many buckets. Must be less than or equal to: [{MAX_BUCKETS}]"
    ))
}

fn find_bucket<'a>(buckets: &'a [PartialBucket], key: &BucketKey) -> Option<&'a PartialBucket> {
    buckets.binary_search_by(|bucket| bucket.key.cmp(key)).ok().map(|index| &buckets[index])
}

impl Finalizer<'_> {
    fn finalize_list(
        &mut self,
        aggregations: &[Aggregation],
        partials: &[PartialAggregation],
        parent: Option<ParentBucket>,
    ) -> Result<Vec<AggregationResult>> {
        self.value_count +=
            aggregations.iter().map(|aggregation| aggregation.kind.count_values()).sum::<usize>();
        if self.value_count > MAX_RESULT_VALUES {
            return Err(format_error!(
                LimitExceeded,
                "the aggregations give more than {MAX_RESULT_VALUES} values"
            ));
        }
        let mut results = Vec::with_capacity(aggregations.len());
        for (index, aggregation) in aggregations.iter().enumerate() {
            results.push(self.finalize_aggregation(aggregation, partials.get(index), parent)?);
        }
        pipeline::apply_sibling_pipelines(aggregations, &mut results)?;
        Ok(results)
    }

    fn finalize_aggregation(
        &mut self,
        aggregation: &Aggregation,
        partial: Option<&PartialAggregation>,
        parent: Option<ParentBucket>,
    ) -> Result<AggregationResult> {
        check_step(WORK_PER_BUCKET)?;
        let partial = partial.unwrap_or(&PartialAggregation::Empty);
        let get_stats = || match partial {
            PartialAggregation::Stats(stats) => stats.finalize(),
            _ => PartialStats::default().finalize(),
        };
        let empty_sketch = QuantileSketch::default();
        let sketch = if let PartialAggregation::Quantiles(sketch) = partial { sketch } else { &empty_sketch };
        Ok(match &aggregation.kind {
            AggregationKind::Pipeline(_) => AggregationResult::Absent,
            AggregationKind::Metric { metric, .. } => convert_stats(get_stats(), *metric),
            AggregationKind::Cardinality(_) => {
                let count = if let PartialAggregation::Distinct(sketch) = partial {
                    sketch.estimate_count()
                } else {
                    0
                };
                AggregationResult::Metric { value: Some(count as f64), is_date: false }
            }
            AggregationKind::Percentiles { percents, .. } => AggregationResult::Percentiles {
                values: sketch.compute_percentiles(percents),
                is_date: sketch.is_date,
            },
            AggregationKind::Table(table) => match partial {
                PartialAggregation::Table(partial) => partial.finalize_table(table)?,
                _ => table::partial::PartialTable::default().finalize_table(table)?,
            },
            AggregationKind::AutoDateHistogram(histogram) => {
                self.finalize_auto_histogram(aggregation, histogram, &partial.list_buckets(), parent)?
            }
            AggregationKind::SignificantTerms(significance) => {
                self.finalize_significant_terms(aggregation, significance, &partial.list_buckets(), parent)?
            }
            AggregationKind::PercentileRanks { values, .. } => {
                let values = match partial {
                    PartialAggregation::Ranks(counts) => counts.compute_ranks(values),
                    _ => vec![None; values.len()],
                };
                AggregationResult::Percentiles { values, is_date: false }
            }
            AggregationKind::TopHits { sort, from, .. } => match partial {
                PartialAggregation::TopHits { total, hits } => AggregationResult::TopHits {
                    total: *total,
                    max_score: hits.max_score,
                    hits: finalize_hits(hits.hits.clone(), sort, *from),
                },
                _ => AggregationResult::TopHits { total: 0, max_score: None, hits: Vec::new() },
            },
            AggregationKind::Rate { source, unit, counts_values } => {
                let amount = match (source, counts_values) {
                    (None, _) => parent.map_or(0.0, |parent| parent.doc_count as f64),
                    (Some(_), true) => get_stats().count as f64,
                    (Some(_), false) => get_stats().sum,
                };
                AggregationResult::Metric {
                    value: Some(amount / count_rate_units(*unit, parent)?),
                    is_date: false,
                }
            }
            AggregationKind::Filter(_) | AggregationKind::Missing(_) => {
                let buckets = partial.list_buckets();
                let candidate = Candidate::new(&BucketKey::Index(0), buckets.first());
                AggregationResult::SingleBucket(self.finalize_bucket(aggregation, &candidate, parent)?)
            }
            AggregationKind::Terms(terms)
                if let Some(order) = terms.find_term_order()
                    && let Some((buckets, other_count)) = partial.select_counted_buckets(
                        terms.size as usize,
                        terms.min_doc_count,
                        order,
                    )? =>
            {
                let mut result = self.finalize_buckets(aggregation, &buckets, parent)?;
                if let AggregationResult::Buckets { other_doc_count, .. } = &mut result {
                    *other_doc_count += other_count;
                }
                result
            }
            _ => self.finalize_buckets(aggregation, &partial.list_buckets(), parent)?,
        })
    }

    fn finalize_bucket(
        &mut self,
        aggregation: &Aggregation,
        candidate: &Candidate,
        parent: Option<ParentBucket>,
    ) -> Result<Bucket> {
        check_step(WORK_PER_BUCKET)?;
        let key = match (&aggregation.kind, candidate.key) {
            (AggregationKind::DateHistogram(_), BucketKey::Value(Value::Integer(milliseconds))) => {
                BucketKey::Value(Value::Date(convert_from_milliseconds(*milliseconds)))
            }
            (AggregationKind::Histogram(histogram), BucketKey::Value(Value::Float(index))) => {
                BucketKey::Value(Value::Float(index * histogram.interval + histogram.offset))
            }
            (_, key) => key.clone(),
        };
        let parent = ParentBucket::new(&aggregation.kind, candidate, parent);
        let children = self.finalize_list(&aggregation.children, candidate.children, Some(parent))?;
        Ok(Bucket { key, doc_count: candidate.doc_count, children })
    }

    fn finalize_buckets(
        &mut self,
        aggregation: &Aggregation,
        buckets: &[PartialBucket],
        parent: Option<ParentBucket>,
    ) -> Result<AggregationResult> {
        let buckets = apply_hard_bounds(&aggregation.kind, buckets)?;
        let all_terms;
        let listed_keys = list_keys(&aggregation.kind, buckets)?;
        let mut candidates: Vec<Candidate> = match &listed_keys {
            Some(keys) => keys.iter().map(|key| Candidate::new(key, find_bucket(buckets, key))).collect(),
            None => buckets.iter().map(|bucket| Candidate::new(&bucket.key, Some(bucket))).collect(),
        };
        check_step(candidates.len())?;
        let mut other_doc_count = 0;
        match &aggregation.kind {
            AggregationKind::Terms(terms) => {
                let term_list = self.term_lists.iter().find(|entry| std::ptr::eq(entry.0, terms));
                all_terms = term_list.map(|entry| entry.1.clone()).unwrap_or_default();
                let listed_keys = terms.listed_keys.iter().flat_map(|keys| &keys.0);
                let keys = all_terms.iter().map(|term| &term.key).chain(listed_keys);
                // These differ only in their key, so any order selects from one end of them.
                let mut unmatched_terms = keys
                    .filter(|key| find_bucket(buckets, key).is_none())
                    .map(|key| Candidate::new(key, None));
                candidates.extend(unmatched_terms.by_ref().take(terms.size as usize));
                candidates.extend(unmatched_terms.rev().take(terms.size as usize));
                if candidates.len() > buckets.len() {
                    candidates.sort_by_key(|candidate| candidate.key);
                }
                let accepted_counts = terms.min_doc_count..=terms.max_doc_count.unwrap_or(u64::MAX);
                candidates.retain(|candidate| {
                    accepted_counts.contains(&candidate.doc_count)
                        && !matches!(candidate.key, BucketKey::Value(Value::Missing))
                });
                let count_order = [BucketOrder { path: "_count".to_owned(), order: SortOrder::Descending }];
                let order = if terms.order.is_empty() { &count_order[..] } else { &terms.order };
                candidates =
                    self.select_candidates(aggregation, candidates, order, terms.size as usize, parent)?;
                other_doc_count = buckets.iter().map(|bucket| bucket.doc_count).sum::<u64>()
                    - candidates.iter().map(|candidate| candidate.doc_count).sum::<u64>();
            }
            AggregationKind::DateHistogram(DateHistogramAggregation { order, .. })
            | AggregationKind::Histogram(HistogramAggregation { order, .. })
                if !order.is_empty() =>
            {
                candidates = self.select_candidates(aggregation, candidates, order, usize::MAX, parent)?;
            }
            AggregationKind::Composite(composite) => {
                candidates.sort_by(|left, right| composite.compare_keys(left.key, right.key));
                candidates.truncate(composite.size as usize);
            }
            _ => {}
        }
        self.bucket_count += candidates.len();
        check_bucket_count(self.bucket_count)?;
        let buckets = candidates.iter().map(|candidate| self.finalize_bucket(aggregation, candidate, parent));
        let mut buckets = buckets.collect::<Result<_>>()?;
        pipeline::apply_parent_pipelines(&aggregation.children, &mut buckets)?;
        Ok(AggregationResult::Buckets { buckets, other_doc_count, details: None })
    }

    /// The first `size` candidates in `order`, then by key. A bucket without a value comes last.
    fn select_candidates<'a>(
        &mut self,
        aggregation: &Aggregation,
        candidates: Vec<Candidate<'a>>,
        order: &[BucketOrder],
        size: usize,
        parent: Option<ParentBucket>,
    ) -> Result<Vec<Candidate<'a>>> {
        let mut columns = Vec::new();
        for entry in order {
            check_step(WORK_PER_BUCKET + aggregation.children.len())?;
            let path = ResolvedPath::resolve(&entry.path, &aggregation.children)?;
            let is_key = matches!(path.target, PathTarget::Key);
            let values = candidates.iter().map(|candidate| {
                Ok(path.read_order_value(&self.finalize_path(aggregation, candidate, &path.steps, parent)?))
            });
            columns
                .push((entry.order, if is_key { None } else { Some(values.collect::<Result<Vec<_>>>()?) }));
        }
        let compare_indexes = |&left: &usize, &right: &usize| {
            // Candidates are in order of key.
            let compare_keys = || left.cmp(&right);
            let mut orderings = columns.iter().map(|(order, values)| match values {
                None => order.apply_to(compare_keys()),
                Some(values) => match (&values[left], &values[right]) {
                    (Some(left), Some(right)) => order.apply_to(left.cmp(right)),
                    (left, right) => left.is_none().cmp(&right.is_none()),
                },
            });
            orderings.find(|ordering| *ordering != Ordering::Equal).unwrap_or_else(compare_keys)
        };
        let mut indexes: Vec<usize> = (0..candidates.len()).collect();
        if size < indexes.len() {
            indexes.select_nth_unstable_by(size, compare_indexes);
            indexes.truncate(size);
        }
        indexes.sort_unstable_by(compare_indexes);
        Ok(indexes.into_iter().map(|index| Candidate { ..candidates[index] }).collect())
    }

    /// A bucket in which only the aggregations along `steps` are finalized.
    fn finalize_path(
        &mut self,
        aggregation: &Aggregation,
        candidate: &Candidate,
        steps: &[usize],
        parent: Option<ParentBucket>,
    ) -> Result<Bucket> {
        check_step(WORK_PER_BUCKET)?;
        let parent = Some(ParentBucket::new(&aggregation.kind, candidate, parent));
        let mut children = Vec::new();
        if let Some((&index, later_steps)) = steps.split_first() {
            let (child, partial) = (&aggregation.children[index], candidate.children.get(index));
            children.resize(index, AggregationResult::Absent);
            children.push(if child.kind.has_single_bucket() {
                let buckets = partial.map(PartialAggregation::list_buckets).unwrap_or_default();
                let candidate = Candidate::new(&BucketKey::Index(0), buckets.first());
                AggregationResult::SingleBucket(self.finalize_path(child, &candidate, later_steps, parent)?)
            } else {
                self.finalize_aggregation(child, partial, parent)?
            });
        }
        Ok(Bucket { key: BucketKey::Index(0), doc_count: candidate.doc_count, children })
    }
}

fn round_bounds(rounding: &Rounding, bounds: [Option<i64>; 2]) -> [Option<i64>; 2] {
    bounds.map(|bound| Some(rounding.round_down(convert_to_milliseconds(bound?))))
}

/// As in Elasticsearch, the upper bound is exclusive for dates and inclusive for numbers.
fn apply_hard_bounds<'a>(
    kind: &AggregationKind,
    buckets: &'a [PartialBucket],
) -> Result<&'a [PartialBucket]> {
    let count_buckets = |is_before: &dyn Fn(f64) -> bool| {
        buckets.partition_point(
            |bucket| matches!(&bucket.key, BucketKey::Value(key) if key.to_f64().is_some_and(is_before)),
        )
    };
    let [start, end] = match kind {
        AggregationKind::DateHistogram(histogram) if *histogram.hard_bounds != HistogramBounds::default() => {
            round_bounds(&histogram.rounding.compile()?, histogram.read_hard_bounds()?)
                .map(|bound| bound.map(|bound| count_buckets(&|key| key < bound as f64)))
        }
        AggregationKind::Histogram(HistogramAggregation { interval, hard_bounds, .. }) => [
            hard_bounds.min.map(|min| count_buckets(&|index| index * interval < min)),
            hard_bounds.max.map(|max| count_buckets(&|index| index * interval <= max)),
        ],
        _ => [None; 2],
    };
    Ok(buckets.get(start.unwrap_or(0)..end.unwrap_or(buckets.len())).unwrap_or_default())
}

/// The keys of the result in ascending order, unless they are those of `buckets`.
fn list_keys(kind: &AggregationKind, buckets: &[PartialBucket]) -> Result<Option<Vec<BucketKey>>> {
    let list_indexes = |count: usize| (0..count as u32).map(BucketKey::Index).collect();
    Ok(Some(match kind {
        AggregationKind::Range { bucket_order, .. } if !bucket_order.is_empty() => {
            bucket_order.iter().copied().map(BucketKey::Index).collect()
        }
        AggregationKind::Range { ranges, .. } => list_indexes(ranges.len()),
        AggregationKind::Filters { filters, has_other_bucket } => {
            list_indexes(filters.len() + usize::from(*has_other_bucket))
        }
        AggregationKind::DateHistogram(histogram) => {
            let rounding = histogram.rounding.compile()?;

            let read_key = |value: &Value| if let Value::Integer(key) = *value { Some(key) } else { None };
            let keys = list_histogram_keys(
                buckets,
                histogram.min_doc_count,
                read_key,
                round_bounds(&rounding, histogram.read_extended_bounds()?),
                |key| rounding.next_bucket(key),
            )?;
            keys.into_iter().map(|key| BucketKey::Value(Value::Integer(key))).collect()
        }
        AggregationKind::Histogram(histogram) => {
            let HistogramAggregation { interval, offset, extended_bounds, .. } = histogram;

            let keys = list_histogram_keys(
                buckets,
                histogram.min_doc_count,
                Value::to_f64,
                [extended_bounds.min, extended_bounds.max]
                    .map(|bound| Some(((bound? - offset) / interval).floor())),
                |index| (index + 1.0).max(index.next_up()),
            )?;
            keys.into_iter().map(|key| BucketKey::Value(Value::Float(key))).collect()
        }
        _ => return Ok(None),
    }))
}

/// With a `min_doc_count` of 0, lists every key from the first to the last, extended to `bounds`.
fn list_histogram_keys<Key: Copy + PartialOrd>(
    buckets: &[PartialBucket],
    min_doc_count: u64,
    read_key: impl Fn(&Value) -> Option<Key>,
    bounds: [Option<Key>; 2],
    get_next_key: impl Fn(Key) -> Key,
) -> Result<Vec<Key>> {
    let mut present_keys = buckets.iter().filter_map(|bucket| match &bucket.key {
        BucketKey::Value(value) if bucket.doc_count >= min_doc_count => read_key(value),
        _ => None,
    });
    if min_doc_count > 0 {
        return Ok(present_keys.collect());
    }
    let first_present = present_keys.next();
    let last_present = present_keys.next_back().or(first_present);
    let first = first_present
        .into_iter()
        .chain(bounds[0])
        .reduce(|left, right| if right < left { right } else { left });
    let last = last_present
        .into_iter()
        .chain(bounds[1])
        .reduce(|left, right| if right > left { right } else { left });
    let (Some(first), Some(last)) = (first, last) else { return Ok(Vec::new()) };
    let keys = std::iter::successors(Some(first), |&key| Some(get_next_key(key)).filter(|next| *next > key));
    let keys: Vec<Key> = keys
        .take_while(|key| *key <= last && !is_step_interrupted(WORK_PER_BUCKET))
        .take(MAX_BUCKETS + 1)
        .collect();
    check_bucket_count(keys.len())?;
    Ok(keys)
}

/// How many times `unit` fits into the nearest date bucket around a rate.
fn count_rate_units(unit: Option<CalendarUnit>, parent: Option<ParentBucket>) -> Result<f64> {
    let (Some(unit), Some((rounding, start))) = (unit, parent.and_then(|parent| parent.date_bucket)) else {
        return Ok(1.0);
    };
    let bucket_length = match (rounding.interval, start) {
        (Interval::Fixed(milliseconds), _) => milliseconds,
        (Interval::Calendar(interval), Some(start))
            if interval.is_month_based() && !unit.is_month_based() =>
        {
            rounding.compile()?.next_bucket(start).saturating_sub(start)
        }
        (Interval::Calendar(interval), _) => interval.get_length(),
    };
    Ok(bucket_length as f64 / unit.get_length() as f64)
}
