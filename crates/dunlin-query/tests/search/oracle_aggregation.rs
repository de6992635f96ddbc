//! Sorts and aggregates lists of JSON documents.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use dunlin_query::*;
use jiff::ToSpan;
use jiff::tz::{Offset, TimeZone};

use crate::generate_request::REGEXPS;
use crate::harness::*;
use crate::oracle_pipeline::*;
use crate::oracle_query::*;
use crate::oracle_sort::*;
use crate::oracle_values::*;

/// The start of the bucket of `milliseconds`, and of the next one. Every zone offset in use is a multiple of
/// the fixed intervals or constant.
fn find_bucket(rounding: &DateRounding, milliseconds: i64) -> (i64, i64) {
    let zone = match &rounding.time_zone {
        TimeZoneId::Fixed { offset_seconds } => {
            TimeZone::fixed(Offset::from_seconds(*offset_seconds).unwrap())
        }
        TimeZoneId::Named(name) => jiff::tz::TimeZoneDatabase::bundled().get(name).unwrap(),
    };
    let time = milliseconds - rounding.offset_milliseconds;
    let instant = jiff::Timestamp::from_millisecond(time).unwrap();
    let date = zone.to_datetime(instant).date();
    let convert_date = |date: jiff::civil::Date| zone.to_timestamp(date.into()).unwrap().as_millisecond();
    let (start, end) = match rounding.interval {
        Interval::Fixed(width) => {
            let start =
                time - (time + i64::from(zone.to_offset(instant).seconds()) * 1_000).rem_euclid(width);
            (start, start + width)
        }
        Interval::Calendar(CalendarUnit::Day) => (convert_date(date), convert_date(date + 1.day())),
        Interval::Calendar(_) => {
            (convert_date(date.first_of_month()), convert_date(date.first_of_month() + 1.month()))
        }
    };
    (start + rounding.offset_milliseconds, end + rounding.offset_milliseconds)
}

fn group_documents<'a, Key: Ord>(
    documents: &[&'a Document],
    list_keys: impl Fn(&Document) -> Vec<Key>,
) -> BTreeMap<Key, Vec<&'a Document>> {
    let mut groups: BTreeMap<Key, Vec<&Document>> = BTreeMap::new();
    for document in documents {
        list_keys(document)
            .into_iter()
            .collect::<BTreeSet<_>>()
            .into_iter()
            .for_each(|key| groups.entry(key).or_default().push(document));
    }
    groups
}

/// Fills the gaps between the least and the greatest of the keys and `bounds`.
fn fill_gaps(
    groups: &mut BTreeMap<i64, Vec<&Document>>,
    bounds: [Option<i64>; 2],
    get_next_key: impl Fn(i64) -> i64,
) {
    let first = groups.keys().copied().chain(bounds[0]).min();
    let last = groups.keys().copied().chain(bounds[1]).max();
    for key in
        std::iter::successors(first, |&key| Some(get_next_key(key))).take_while(|&key| Some(key) <= last)
    {
        groups.entry(key).or_default();
    }
}

type Groups<'a> = Vec<(BucketKey, Vec<&'a Document>)>;

impl<'a> Oracle<'a> {
    fn filter_documents(&self, documents: &[&'a Document], query: &Query) -> Vec<&'a Document> {
        documents.iter().copied().filter(|document| self.score_query(document, query).is_some()).collect()
    }

    fn group_terms(&self, documents: &[&'a Document], terms: &TermsAggregation) -> Groups<'a> {
        let field = &terms.source.field;
        let is_listed = |filter: &TermFilter, key: &Value| match (filter, key) {
            (TermFilter::Regexp(pattern), _) => {
                let text = &match key {
                    Value::String(text) => text.clone(),
                    Value::Boolean(boolean) => boolean.to_string(),
                    number => number.to_f64().unwrap().to_string(),
                };
                REGEXPS.iter().any(|entry| entry.0 == pattern && entry.1(text))
            }
            (TermFilter::Values(literals), _) => literals.iter().any(|literal| {
                // In an undeclared field, 7 and "7" select each other.
                let retyped = if literal.is_string {
                    parse_number(&literal.text)
                } else {
                    Some(Value::String(literal.text.clone()))
                };
                convert_literal(literal, field) == *key
                    || (get_field_type(field).is_none() && retyped.as_ref() == Some(key))
            }),
            _ => false,
        };
        let mut groups = group_documents(documents, |document| list_keys(document, &terms.source));
        if terms.min_doc_count == 0 {
            self.documents
                .iter()
                .flat_map(|document| list_keys(document, &terms.source))
                .for_each(|key| _ = groups.entry(key).or_default());
        }
        groups.retain(|key, _| {
            terms.include.iter().all(|filter| is_listed(filter, key))
                && !terms.exclude.iter().any(|filter| is_listed(filter, key))
        });
        groups.into_iter().map(|(key, documents)| (BucketKey::Value(key), documents)).collect()
    }

    fn group_composite(
        &self,
        documents: &[&'a Document],
        composite: &CompositeAggregation,
        after: Option<&[Value]>,
    ) -> Groups<'a> {
        let list_combinations = |document: &Document| {
            composite.sources.iter().fold(vec![Vec::new()], |prefixes: Vec<Vec<Value>>, source| {
                let numbers =
                    || list_numbers(document, &create_source(&source.field)).into_iter().map(|entry| entry.0);
                let mut values: Vec<Value> = match &source.kind {
                    CompositeSourceKind::Terms => list_keys(document, &create_source(&source.field)),
                    CompositeSourceKind::Histogram { interval } => {
                        numbers().map(|number| Value::Float((number / interval).floor() * interval)).collect()
                    }
                    CompositeSourceKind::DateHistogram(rounding) => numbers()
                        .map(|number| Value::Date(find_bucket(rounding, number as i64).0 * MILLISECOND))
                        .collect(),
                };
                values.extend((values.is_empty() && source.has_missing_bucket).then_some(Value::Missing));
                prefixes
                    .iter()
                    .flat_map(|prefix| {
                        values.iter().map(|value| [prefix, std::slice::from_ref(value)].concat())
                    })
                    .collect()
            })
        };
        let compare_keys = |left: &[Value], right: &[Value]| {
            let compare_at = |(index, source): (usize, &CompositeSource)| {
                compare_values(&left[index], &right[index], source.order, source.is_missing_first)
            };
            composite.sources.iter().enumerate().map(compare_at).fold(Ordering::Equal, Ordering::then)
        };
        let mut groups: Vec<_> = group_documents(documents, list_combinations).into_iter().collect();
        groups.retain(|group| after.is_none_or(|after| compare_keys(&group.0, after).is_gt()));
        groups.sort_by(|left, right| compare_keys(&left.0, &right.0));
        groups
            .into_iter()
            .take(composite.size as usize)
            .map(|(key, documents)| (BucketKey::Composite(key), documents))
            .collect()
    }

    fn group_by_kind(&self, documents: &[&'a Document], kind: &AggregationKind) -> Groups<'a> {
        let index_groups = |groups: Vec<Vec<&'a Document>>| (0..).map(BucketKey::Index).zip(groups).collect();
        match kind {
            AggregationKind::Terms(terms) => self.group_terms(documents, terms),
            AggregationKind::Composite(composite) => self.group_composite(
                documents,
                composite,
                self.composite_after.as_deref().filter(|_| composite.after.is_some()),
            ),
            AggregationKind::Filter(query) => index_groups(vec![self.filter_documents(documents, query)]),
            AggregationKind::Missing(source) => index_groups(vec![
                documents.iter().copied().filter(|document| list_keys(document, source).is_empty()).collect(),
            ]),
            AggregationKind::Filters { filters, has_other_bucket } => {
                let other = Query::Bool(BoolQuery { must_not: filters.clone(), ..BoolQuery::default() });
                index_groups(
                    filters
                        .iter()
                        .chain(has_other_bucket.then_some(&other))
                        .map(|query| self.filter_documents(documents, query))
                        .collect(),
                )
            }
            AggregationKind::Range { source, ranges, .. } => {
                let read_bound = |bound: &Option<Literal>| {
                    bound
                        .as_ref()
                        .map(|literal| detect_date(convert_literal(literal, &source.field), &source.field))
                };
                let filter_range = |range: &BucketRange| {
                    let (from, to) = (read_bound(&range.from), read_bound(&range.to));
                    let is_inside = |value: Value| {
                        from.iter().all(|from| value >= *from) && to.iter().all(|to| value < *to)
                    };
                    documents
                        .iter()
                        .copied()
                        .filter(|document| {
                            list_keys(document, source)
                                .into_iter()
                                .any(|value| is_inside(detect_date(value, &source.field)))
                        })
                        .collect()
                };
                index_groups(ranges.iter().map(filter_range).collect())
            }
            AggregationKind::DateHistogram(histogram) => {
                let round_bound = |bound: &Option<Literal>| {
                    let bound = bound.as_ref().map(|literal| literal.time_range.unwrap().start);
                    bound.map(|timestamp| find_bucket(&histogram.rounding, timestamp / MILLISECOND).0)
                };
                let mut groups = group_documents(documents, |document| {
                    list_numbers(document, &histogram.source)
                        .iter()
                        .map(|entry| find_bucket(&histogram.rounding, entry.0 as i64).0)
                        .collect()
                });
                groups.retain(|key, _| {
                    round_bound(&histogram.hard_bounds.min) <= Some(*key)
                        && round_bound(&histogram.hard_bounds.max).is_none_or(|max| *key < max)
                });
                let bounds =
                    [&histogram.extended_bounds.min, &histogram.extended_bounds.max].map(round_bound);
                fill_gaps(&mut groups, bounds, |key| find_bucket(&histogram.rounding, key).1);
                groups
                    .into_iter()
                    .map(|(key, documents)| (BucketKey::Value(Value::Date(key * MILLISECOND)), documents))
                    .collect()
            }
            AggregationKind::Histogram(HistogramAggregation {
                source,
                interval,
                offset,
                extended_bounds,
                hard_bounds,
                ..
            }) => {
                let find_index = |number: f64| ((number - offset) / interval).floor() as i64;
                let mut groups = group_documents(documents, |document| {
                    list_numbers(document, source).iter().map(|entry| find_index(entry.0)).collect()
                });
                groups.retain(|index, _| {
                    (hard_bounds.min.unwrap_or(f64::MIN)..=hard_bounds.max.unwrap_or(f64::MAX))
                        .contains(&(*index as f64 * interval))
                });
                fill_gaps(
                    &mut groups,
                    [extended_bounds.min.map(find_index), extended_bounds.max.map(find_index)],
                    |index| index + 1,
                );
                groups
                    .into_iter()
                    .map(|(index, documents)| {
                        (BucketKey::Value(Value::Float(index as f64 * interval + offset)), documents)
                    })
                    .collect()
            }
            _ => unreachable!("{kind:?} has no buckets"),
        }
    }

    fn compute_buckets(&self, documents: &[&'a Document], aggregation: &Aggregation) -> AggregationResult {
        let count_order = [BucketOrder { path: "_count".to_owned(), order: SortOrder::Descending }];
        let (min_doc_count, order, size) = match &aggregation.kind {
            AggregationKind::Terms(terms) => (
                terms.min_doc_count,
                if terms.order.is_empty() { &count_order[..] } else { &terms.order },
                Some(terms.size),
            ),
            AggregationKind::DateHistogram(DateHistogramAggregation { min_doc_count, order, .. })
            | AggregationKind::Histogram(HistogramAggregation { min_doc_count, order, .. }) => {
                (*min_doc_count, &order[..], None)
            }
            _ => (0, &[][..], None),
        };
        let create_bucket = |key, documents: &[&'a Document], children| Bucket {
            key,
            doc_count: documents.len() as u64,
            children: self.compute_aggregations(documents, children, Some(&aggregation.kind)),
        };
        let first_child = &aggregation.children[..aggregation.children.len().min(1)];
        let groups = self.group_by_kind(documents, &aggregation.kind).into_iter();
        let mut entries: Vec<_> =
            groups.map(|(key, documents)| (create_bucket(key, &documents, first_child), documents)).collect();
        let total_count: u64 = entries.iter().map(|entry| entry.0.doc_count).sum();
        entries.retain(|entry| entry.0.doc_count >= min_doc_count);
        for BucketOrder { path, order } in order.iter().rev() {
            let read_key = |bucket: &Bucket| match &bucket.key {
                BucketKey::Value(key) if path == "_key" => key.clone(),
                _ => read_path(bucket, path).map_or(Value::Missing, Value::Float),
            };
            entries.sort_by(|left, right| {
                compare_values(&read_key(&left.0), &read_key(&right.0), *order, false)
            });
        }
        entries.truncate(size.map_or(usize::MAX, |size| size as usize));
        let mut buckets: Vec<Bucket> = entries
            .into_iter()
            .map(|(bucket, documents)| create_bucket(bucket.key, &documents, &aggregation.children))
            .collect();
        let other_doc_count =
            size.map_or(0, |_| total_count - buckets.iter().map(|bucket| bucket.doc_count).sum::<u64>());
        if let Some(Aggregation { kind: AggregationKind::Pipeline(pipeline), .. }) =
            aggregation.children.last()
        {
            apply_parent_pipeline(pipeline, &mut buckets);
        }
        match aggregation.kind {
            AggregationKind::Filter(_) | AggregationKind::Missing(_) => {
                AggregationResult::SingleBucket(buckets.remove(0))
            }
            _ => AggregationResult::Buckets { buckets, other_doc_count, details: None },
        }
    }

    fn compute_aggregation(
        &self,
        documents: &[&'a Document],
        aggregation: &Aggregation,
        parent: Option<&AggregationKind>,
    ) -> AggregationResult {
        let collect_keys =
            |source| documents.iter().flat_map(|document| list_keys(document, source)).collect::<Vec<_>>();
        let collect_numbers = |source| {
            let (mut numbers, date_flags): (Vec<f64>, Vec<bool>) =
                documents.iter().flat_map(|document| list_numbers(document, source)).unzip();
            numbers.sort_by(f64::total_cmp);
            (numbers, date_flags.contains(&true))
        };
        match &aggregation.kind {
            AggregationKind::Pipeline(_) => AggregationResult::Absent,
            AggregationKind::Metric { source, metric: Metric::ValueCount } => {
                let count_values = |document: &&Document| {
                    let mut keys = list_keys(document, source);
                    keys.sort();
                    keys.dedup_by(|left, right| {
                        left == right && matches!(left, Value::String(_) | Value::Ip(_))
                    });
                    keys.len()
                };
                create_metric(Some(documents.iter().map(count_values).sum::<usize>() as f64))
            }
            AggregationKind::Metric { source, metric } => {
                let (numbers, is_date) = collect_numbers(source);
                compute_metric(&numbers, *metric, is_date)
            }
            AggregationKind::Cardinality(source) => {
                create_metric(Some(BTreeSet::from_iter(collect_keys(source)).len() as f64))
            }
            AggregationKind::Percentiles { source, percents } => {
                let numbers = collect_numbers(source).0;
                let compute_percentile = |percent: &f64| {
                    let rank = percent * numbers.len().checked_sub(1)? as f64 / 100.0;
                    Some(
                        numbers[rank as usize] * (1.0 - rank.fract())
                            + numbers[rank.ceil() as usize] * rank.fract(),
                    )
                };
                AggregationResult::Percentiles {
                    values: percents.iter().map(compute_percentile).collect(),
                    is_date: false,
                }
            }
            AggregationKind::Table(_) => unreachable!("no generated aggregation is a table"),
            AggregationKind::PercentileRanks { source, values } => {
                let numbers = collect_numbers(source).0;
                let compute_rank = |value: &f64| {
                    let weights = numbers
                        .iter()
                        .map(|number| if number == value { 50.0 } else { 100.0 * f64::from(number < value) });
                    numbers.first().map(|_| weights.sum::<f64>() / numbers.len() as f64)
                };
                AggregationResult::Percentiles {
                    values: values.iter().map(compute_rank).collect(),
                    is_date: false,
                }
            }
            AggregationKind::TopHits { sort, from, size, metric_fields } => {
                let hits = sort_documents(
                    &documents.iter().map(|document| (*document, None)).collect::<Vec<_>>(),
                    sort,
                    metric_fields,
                );
                let hits = hits.into_iter().skip(*from as usize).take(*size as usize).collect();
                AggregationResult::TopHits { total: documents.len() as u64, max_score: None, hits }
            }
            AggregationKind::Rate { source, unit, counts_values } => {
                let amount = match source {
                    None => documents.len() as f64,
                    Some(source) if *counts_values => collect_keys(source).len() as f64,
                    Some(source) => collect_numbers(source).0.iter().sum(),
                };
                let Some(AggregationKind::DateHistogram(histogram)) = parent else {
                    unreachable!("a rate needs a date histogram")
                };
                let (start, end) = find_bucket(&histogram.rounding, 0);
                create_metric(Some(if unit.is_some() {
                    amount * 60_000.0 / (end - start) as f64
                } else {
                    amount
                }))
            }
            _ => self.compute_buckets(documents, aggregation),
        }
    }

    /// A sibling pipeline reads the aggregation that follows it.
    pub fn compute_aggregations(
        &self,
        documents: &[&'a Document],
        aggregations: &[Aggregation],
        parent: Option<&AggregationKind>,
    ) -> Vec<AggregationResult> {
        let mut results: Vec<_> = aggregations
            .iter()
            .map(|aggregation| self.compute_aggregation(documents, aggregation, parent))
            .collect();
        for (index, aggregation) in aggregations.iter().enumerate() {
            if let (AggregationKind::Pipeline(pipeline), Some(AggregationResult::Buckets { buckets, .. })) =
                (&aggregation.kind, results.get(index + 1))
            {
                results[index] = apply_sibling_pipeline(pipeline, buckets);
            }
        }
        results
    }
}
