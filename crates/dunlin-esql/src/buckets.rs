//! Lowers a plain `STATS` to the aggregations of `_search`, and reads their buckets as a table.
//!
//! Those aggregations differ from ES|QL in rare cases: a key that does not fit its type, more buckets than a response
//! holds, or an integer beyond a double's precision. The reader detects each, and the query then runs as a table aggregation.

use dunlin_core::convert_from_milliseconds;
use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_query::table::*;
use dunlin_query::{
    Aggregation, AggregationKind, AggregationResult, BucketKey, BucketOrder, DateHistogramAggregation,
    DateRounding, Metric, SearchRequest, SearchResult, SortOrder, TermsAggregation, TimeZoneId,
    TrackTotalHits, Value, ValueSource,
};

/// A larger `terms` aggregation would be scheduled as a heavy search.
const MAX_TERM_COUNT: u32 = 2_048;
const MAX_METRIC_COUNT: usize = 16;

#[derive(PartialEq)]
pub(crate) struct BucketPlan {
    /// The output and the type of each key, from the outermost aggregation.
    keys: Vec<(Slot, DataType)>,
    /// With the type of its operand, unless it counts rows.
    aggregates: Vec<(Aggregate, Option<DataType>)>,
    /// The query's result has no term that the `terms` aggregation leaves out.
    is_limited: bool,
}

fn create_source(field: &InputField) -> ValueSource {
    ValueSource::new(&field.name)
}

impl BucketPlan {
    /// Adds the aggregations to `request`, if `grouping` has at most one stored key and one rounding of the row's time.
    /// `is_row_time` tells whether a field is that time in every index.
    pub fn lower_grouping(
        scan: &Scan,
        grouping: &Grouping,
        is_row_time: impl Fn(&InputField) -> bool,
        request: &mut SearchRequest,
    ) -> Option<Self> {
        let find_field = |slot| scan.fields.iter().find(|field| field.slot == slot);
        let time_key = match &scan.stages[..] {
            _ if grouping.aggregates.len() > MAX_METRIC_COUNT => return None,
            [] => None,
            [
                Stage::Evaluate {
                    expression: Expression::Call(Function::DateTruncate(interval), operands),
                    output,
                },
            ] => {
                let [Expression::Column(slot)] = operands[..] else { return None };
                let field = find_field(slot).filter(|field| is_row_time(field))?;
                Some((grouping.keys.iter().find(|key| key.0 == *output)?.1, field, *interval))
            }
            _ => return None,
        };
        let mut plan = Self { keys: Vec::new(), aggregates: Vec::new(), is_limited: false };
        let mut aggregations = Vec::new();
        for aggregate in &grouping.aggregates {
            let field = aggregate
                .input
                .map_or(Some(None), |slot| find_field(slot).map(Some))
                .filter(|_| aggregate.filter.is_none())?;
            plan.aggregates.push((aggregate.clone(), field.map(|field| field.data_type)));
            let Some(field) = field else { continue };
            let (source, is_time) =
                (create_source(field), is_row_time(field) && field.data_type == DataType::Date);
            use AggregateFunction::*;
            let kind = match aggregate.function {
                CountDistinct if field.data_type.is_string() => AggregationKind::Cardinality(source),
                _ if !field.data_type.is_number() && !is_time => return None,
                Percentile(percent) => AggregationKind::Percentiles { source, percents: vec![percent] },
                Count | Min | Max | IntegerSum | FloatSum | Average => {
                    AggregationKind::Metric { source, metric: Metric::Stats }
                }
                _ => return None,
            };
            aggregations.push(Aggregation {
                name: aggregations.len().to_string(),
                kind,
                children: Vec::new(),
            });
        }
        if let Some((output, field, interval)) = time_key {
            let kind = AggregationKind::DateHistogram(DateHistogramAggregation {
                source: create_source(field),
                rounding: DateRounding { interval, time_zone: TimeZoneId::UTC, offset_milliseconds: 0 },
                min_doc_count: 1,
                extended_bounds: Default::default(),
                hard_bounds: Default::default(),
                order: Vec::new(),
            });
            aggregations = vec![Aggregation { name: "times".to_owned(), kind, children: aggregations }];
            plan.keys.push((output, field.data_type));
        }
        match Vec::from_iter(
            grouping.keys.iter().filter(|key| time_key.is_none_or(|time_key| time_key.0 != key.1)),
        )[..]
        {
            [] => {}
            [&(input, output)] => {
                let field = find_field(input).filter(|field| !field.data_type.is_date())?;
                let terms = AggregationKind::Terms(TermsAggregation {
                    size: MAX_TERM_COUNT,
                    ..TermsAggregation::new(create_source(field))
                });
                let kinds = [("terms", terms), ("missing", AggregationKind::Missing(create_source(field)))];
                aggregations = kinds
                    .map(|(name, kind)| Aggregation {
                        name: name.to_owned(),
                        kind,
                        children: aggregations.clone(),
                    })
                    .into();
                plan.keys.insert(0, (output, field.data_type));
            }
            _ => return None,
        }
        (request.aggregations, request.track_total_hits) = (aggregations, TrackTotalHits::Exact);
        Some(plan)
    }

    /// If `final_stages` keep the first groups by their counts or their only key, the `terms` aggregation of `request`
    /// selects those among any number of groups. The key's field must have no value of another type.
    pub fn lower_limit(&mut self, final_stages: &[Stage], request: &mut SearchRequest) -> Option<()> {
        let ([(key_slot, _)], Some(Aggregation { kind: AggregationKind::Terms(terms), .. })) =
            (&self.keys[..], request.aggregations.first_mut())
        else {
            return None;
        };
        let mut stages = final_stages.iter().filter(|stage| !matches!(stage, Stage::Evaluate { .. }));
        let (sort, limit) = match (stages.next()?, stages.next()) {
            (Stage::Limit(limit), _) => (&[][..], *limit),
            (Stage::Sort(sort), Some(Stage::Limit(limit))) => (&sort[..], *limit),
            _ => return None,
        };
        let is_row_count = |slot| {
            self.aggregates.iter().any(|(aggregate, _)| aggregate.output == slot && aggregate.input.is_none())
        };
        let create_order = |path: &str, order| BucketOrder { path: path.to_owned(), order };
        let translate_key = |&SortColumn { slot, order, .. }| match slot == *key_slot {
            true => Some(create_order("_key", order)),
            false => is_row_count(slot).then(|| create_order("_count", order)),
        };
        let mut order = sort.iter().map(translate_key).collect::<Option<Vec<_>>>()?;
        if order.is_empty() {
            order.push(create_order("_key", SortOrder::Ascending));
        }
        (terms.size, terms.order) = ((limit as usize <= MAX_RESULT_WINDOW).then_some(limit.max(1))?, order);
        self.is_limited = true;
        Some(())
    }

    /// `None` unless the table is certain to be exact.
    pub fn read_table(&self, result: &SearchResult) -> Option<Table> {
        let mut rows = Vec::new();
        self.read_rows(&[], result.total?.value, &result.aggregations, &mut rows)?;
        // As from a table aggregation, so that ties and a query without a sort have the same order.
        rows.sort_by(|left, right| left[..self.keys.len()].cmp(&right[..self.keys.len()]));
        let slots = self
            .keys
            .iter()
            .map(|key| key.0)
            .chain(self.aggregates.iter().map(|(aggregate, _)| aggregate.output));
        let row_count = rows.len();
        let take_column = |(index, slot): (usize, Slot)| {
            (slot, rows.iter_mut().map(|row| std::mem::take(&mut row[index]).into()).collect())
        };
        Some(Table { row_count, columns: slots.enumerate().map(take_column).collect() })
    }

    /// Appends the rows of the bucket with the keys `prefix`.
    fn read_rows(
        &self,
        prefix: &[Value],
        row_count: u64,
        results: &[AggregationResult],
        rows: &mut Vec<Vec<Value>>,
    ) -> Option<()> {
        let Some(&(_, key_type)) = self.keys.get(prefix.len()) else {
            let (mut row, mut metrics) = (prefix.to_vec(), results.iter());
            for (aggregate, operand_type) in &self.aggregates {
                row.push(match operand_type {
                    Some(operand_type) => read_metric(aggregate.function, *operand_type, metrics.next()?)?,
                    None => Value::Integer(row_count as i64),
                });
            }
            rows.push(row);
            return Some(());
        };
        for result in results {
            match result {
                AggregationResult::Buckets { buckets, other_doc_count, .. }
                    if *other_doc_count == 0 || self.is_limited =>
                {
                    for bucket in buckets {
                        let BucketKey::Value(stored_key) = &bucket.key else { return None };
                        let key = Some(key_type.coerce_value(stored_key.clone()))
                            .filter(|key| key == stored_key)?;
                        self.read_rows(&[prefix, &[key]].concat(), bucket.doc_count, &bucket.children, rows)?;
                    }
                }
                AggregationResult::SingleBucket(bucket) if bucket.doc_count == 0 => {}
                AggregationResult::SingleBucket(bucket) => {
                    self.read_rows(&[Value::Missing], bucket.doc_count, &bucket.children, rows)?
                }
                _ => return None,
            }
        }
        Some(())
    }
}

fn read_metric(
    function: AggregateFunction,
    operand_type: DataType,
    result: &AggregationResult,
) -> Option<Value> {
    let statistics = match result {
        AggregationResult::Metric { value, .. } => return Some(Value::Integer((*value)? as i64)),
        AggregationResult::Percentiles { values, is_date: false } => {
            return Some(values.first()?.map_or(Value::Missing, Value::Float));
        }
        AggregationResult::Stats(statistics) if !statistics.is_date || operand_type.is_date() => statistics,
        _ => return None,
    };
    let (Some(min), Some(max)) = (statistics.min, statistics.max) else {
        return Some(if function == AggregateFunction::Count { Value::Integer(0) } else { Value::Missing });
    };
    let (number, magnitude, data_type) = match function {
        AggregateFunction::Count => return Some(Value::Integer(statistics.count as i64)),
        AggregateFunction::Min => (min, min.abs(), operand_type),
        AggregateFunction::Max => (max, max.abs(), operand_type),
        AggregateFunction::Average => (statistics.get_average()?, 0.0, DataType::Double),
        _ => (statistics.sum, min.abs().max(max.abs()) * statistics.count as f64, operand_type),
    };
    match data_type {
        // The least or greatest value may be an integer that the statistics have rounded.
        DataType::Double
            if matches!(function, AggregateFunction::Min | AggregateFunction::Max)
                && magnitude >= MAX_EXACT_INTEGER =>
        {
            None
        }
        DataType::Double => number.is_finite().then_some(Value::Float(number)),
        DataType::Date => Some(Value::Date(convert_from_milliseconds(number as i64))),
        _ => {
            (magnitude < MAX_EXACT_INTEGER && number.fract() == 0.0).then_some(Value::Integer(number as i64))
        }
    }
}
