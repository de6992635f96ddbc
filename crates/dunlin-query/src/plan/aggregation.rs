//! Compiles aggregations and sorts. Only what a segment needs is kept; ordering, gap filling and pipelines
//! are left to finalization.

use std::ops::{Bound, RangeBounds};
use std::sync::LazyLock;

use dunlin_core::{Result, format_error};
use dunlin_date::Rounding;
use dunlin_schema::ValueOptions;

use super::Compiler;
use super::field::{FieldClass, Source, Usage, ValueField};
use super::node::{BoolNode, FieldSelector, Leaf, Node, SelectedFields, ValueRange};
use super::predicate::{create_values_node, read_range};
use crate::conversion::Conversion;
use crate::cursor::read_cursor_value;
use crate::matcher::TermMatcher;
use crate::partial::hit_order::HitOrder;
use crate::partial::{GroupPruning, sort_thresholds};
use crate::*;

const DEFAULT_DATES: Conversion = Conversion::Date { format: None, has_nanoseconds: false };

/// The number of documents that a row counts as in a bucket.
pub(crate) const DOC_COUNT_FIELD: &str = "_doc_count";

/// Sums [`DOC_COUNT_FIELD`], which is 1 by default.
pub(crate) static WEIGHT_PLAN: LazyLock<AggregationPlan> = LazyLock::new(|| {
    let field = ValueField { parts: vec![(Source::Columns(DOC_COUNT_FIELD.to_owned()), Conversion::Weight)] };
    let kind = MetricKind::Stats { needs_squares: false };
    AggregationPlan::new(Operation::Metric { field, missing: Some(Value::Integer(1)), kind }, Vec::new())
});

pub(crate) struct AggregationPlan {
    pub operation: Operation,
    pub children: Vec<AggregationPlan>,
    /// See [`TermsAggregation::parent_hashes`].
    pub parent_hashes: Option<Vec<u64>>,
    /// See [`TermsAggregation::selected_hashes`]. With `hashes_keys`, the others share the key `Value::Missing`.
    pub selected_hashes: Option<Vec<u64>>,
    /// See [`TermsAggregation::selected_keys`].
    pub selected_keys: Option<Vec<Value>>,
    /// See [`Aggregation::get_single_pass_key_limit`]. It applies only at the top level.
    pub single_pass_key_limit: Option<usize>,
    /// Only at the top level.
    pub group_pruning: Option<GroupPruning>,
    /// Each key extends the path hash for `children`.
    pub hashes_keys: bool,
    /// For `multi_terms`: the only child is the next source, whose buckets replace those of this one.
    pub joins_child_keys: bool,
}

impl AggregationPlan {
    fn new(operation: Operation, children: Vec<Self>) -> Self {
        Self {
            operation,
            children,
            parent_hashes: None,
            selected_hashes: None,
            selected_keys: None,
            single_pass_key_limit: None,
            group_pruning: None,
            hashes_keys: false,
            joins_child_keys: false,
        }
    }
}

pub(crate) enum Operation {
    Table(Box<super::table::ScanPlan<crate::table::TableAggregation>>),
    /// Nothing is collected.
    Skip,
    /// One bucket for each distinct key.
    Keys(KeySource),
    /// A date histogram on the time column, whose buckets are row ranges.
    TimeHistogram(Rounding),
    /// One bucket for each node, and maybe one for the other rows.
    Filters {
        nodes: Vec<Node>,
        has_other_bucket: bool,
    },
    Composite {
        sources: Vec<KeySource>,
        request: CompositeAggregation,
        after: Option<Vec<Value>>,
    },
    Metric {
        field: ValueField,
        missing: Option<Value>,
        kind: MetricKind,
    },
    TopHits(HitPlan),
}

#[derive(PartialEq)]
pub(crate) enum MetricKind {
    Count,
    Stats { needs_squares: bool },
    Quantiles,
    Ranks { thresholds: Vec<f64> },
    Distinct,
}

pub(crate) struct KeySource {
    pub field: ValueField,
    /// The value of rows without one. `Some(Value::Missing)` gives them a bucket of their own.
    pub missing: Option<Value>,
    pub transform: KeyTransform,
}

#[expect(clippy::large_enum_variant, reason = "a plan has one per aggregation")]
pub(crate) enum KeyTransform {
    Terms {
        include: Option<KeyFilter>,
        exclude: Option<KeyFilter>,
        /// See [`TermsAggregation::key_partition`].
        partition: Option<(u32, u32)>,
    },
    /// The key is the number of intervals above `offset`, times `scale`.
    Histogram { interval: f64, offset: f64, scale: f64 },
    /// The key is an integer of milliseconds, or with `has_date_keys` a date.
    DateHistogram { rounding: Rounding, has_date_keys: bool },
}

pub(crate) enum KeyFilter {
    Regexp(TermMatcher),
    /// Sorted.
    Values(Vec<Value>),
    Partition {
        index: u32,
        count: u32,
    },
}

impl KeyFilter {
    fn contains(&self, value: &Value) -> bool {
        match self {
            Self::Regexp(matcher) => match value {
                Value::String(text) => matcher.matches_term(text),
                Value::Boolean(boolean) => matcher.matches_term(&boolean.to_string()),
                Value::Integer(integer) => matcher.matches_term(&integer.to_string()),
                Value::Unsigned(integer) => matcher.matches_term(&integer.to_string()),
                Value::Float(float) => matcher.matches_term(&float.to_string()),
                _ => false,
            },
            Self::Values(values) => values.binary_search(value).is_ok(),
            Self::Partition { index, count } => value.compute_hash() % u64::from(*count) == u64::from(*index),
        }
    }
}

impl KeyTransform {
    pub fn can_exclude(&self) -> bool {
        matches!(self, Self::Terms { include, exclude, partition }
            if include.is_some() || exclude.is_some() || partition.is_some())
    }

    pub fn includes_term(&self, value: &Value) -> bool {
        let Self::Terms { include, exclude, partition } = self else { return true };
        // The high bits are independent of `KeyFilter::Partition`.
        partition.is_none_or(|(index, count)| {
            ((value.compute_hash() >> 32) as u32).checked_rem(count) == Some(index)
        }) && include.as_ref().is_none_or(|filter| filter.contains(value))
            && !exclude.as_ref().is_some_and(|filter| filter.contains(value))
    }

    /// Replaces `value` with its key. Returns false if it belongs to no bucket.
    pub fn convert_to_key(&self, value: &mut Value) -> bool {
        match (self, value.to_f64()) {
            (Self::Terms { .. }, _) => return self.includes_term(value),
            (Self::Histogram { interval, offset, scale }, Some(number)) => {
                *value = Value::Float(((number - offset) / interval).floor() * scale + 0.0);
            }
            (Self::DateHistogram { rounding, has_date_keys }, Some(number)) => {
                let start = rounding.round_down(dunlin_core::convert_to_milliseconds(
                    dunlin_core::convert_from_milliseconds(number as i64),
                ));
                *value = if *has_date_keys {
                    Value::Date(dunlin_core::convert_from_milliseconds(start))
                } else {
                    Value::Integer(start)
                };
            }
            (_, None) => {}
        }
        true
    }
}

pub(crate) struct HitPlan {
    /// Never empty.
    pub sort: Vec<SortField>,
    /// One for each sort key, then one for each metric field. `None` for the score and `_doc`.
    pub columns: Vec<Option<SortColumn>>,
    /// If a sort key is a `@timestamp` alias, its target in nanoseconds, which replaces the row's time as the tie-break.
    pub tie_time_column: Option<SortColumn>,
    /// Every value follows from a hit's timestamp, sequence number and score, so none is stored.
    pub is_derived: bool,
    /// Hits are ordered by time first, so a segment is read from one end until enough are found.
    pub is_led_by_time: bool,
    pub has_scores: bool,
    /// Only the best hit for each value of the last column is kept.
    pub is_collapsed: bool,
    pub limit: usize,
    pub search_after: Option<Vec<Value>>,
    pub scroll_after: Option<Hit>,
}

pub(crate) struct SortColumn {
    pub field: ValueField,
    pub missing: Value,
    pub mode: SortMode,
    pub uses_nanoseconds: bool,
    /// For a metric of `top_metrics`. In a sort, booleans become 0 and 1.
    pub keeps_booleans: bool,
    pub is_collapse_key: bool,
}

impl HitPlan {
    pub fn get_order(&self) -> HitOrder<'_> {
        HitOrder::new(&self.sort)
    }
}

/// Elasticsearch sorts booleans as the integers 0 and 1.
pub(crate) fn convert_to_sort_value(value: &mut Value) {
    if let Value::Boolean(boolean) = *value {
        *value = Value::Integer(boolean.into());
    }
}

/// Matches the booleans that are in the numeric `range` as 0 and 1.
fn select_booleans(conversion: &Conversion, range: &ValueRange) -> Node {
    let booleans =
        [false, true].into_iter().filter(|&boolean| range.contains(&Value::Integer(boolean.into())));
    let bounds = booleans.map(|boolean| Bound::Included(Value::Boolean(boolean)));
    create_values_node(conversion, bounds.map(|bound| (bound.clone(), bound)).collect())
}

fn create_metric_key(name: &str) -> SortField {
    SortField::new(SortKey::Field(name.to_owned()), SortOrder::Ascending)
}

fn has_parent_hashes(plans: &[AggregationPlan]) -> bool {
    plans.iter().any(|plan| plan.parent_hashes.is_some() || has_parent_hashes(&plan.children))
}

impl Compiler<'_> {
    fn compile_key_filter(
        &mut self,
        filter: &Option<TermFilter>,
        conversion: &Conversion,
    ) -> Result<Option<KeyFilter>> {
        Ok(Some(match filter {
            None => return Ok(None),
            Some(TermFilter::Regexp(pattern)) => {
                if !matches!(conversion, Conversion::Raw | Conversion::Mixed(_) | Conversion::Keyword { .. })
                {
                    return Err(format_error!(
                        InvalidArgument,
                        "[include] and [exclude] take a regular expression only for a field of strings; use an array of values"
                    ));
                }
                let matcher = TermMatcher::from_regexp(pattern, false)?;
                self.account_automaton(matcher.get_automaton_size())?;
                KeyFilter::Regexp(matcher)
            }
            Some(TermFilter::Partition { index, count }) => {
                KeyFilter::Partition { index: *index, count: *count }
            }
            Some(TermFilter::Values(literals)) => {
                let mut values = Vec::new();
                for literal in literals {
                    // Unlike a cursor, a number in this list is in the declared date format.
                    let is_string =
                        literal.is_string || matches!(conversion, Conversion::Date { format: Some(_), .. });
                    values.push(conversion.convert_literal(&Literal { is_string, ..literal.clone() })?);
                    if *conversion == Conversion::Raw {
                        values.extend(
                            conversion
                                .convert_literal(&Literal {
                                    is_string: !literal.is_string,
                                    ..literal.clone()
                                })
                                .ok(),
                        );
                    }
                }
                values.sort_unstable();
                KeyFilter::Values(values)
            }
        }))
    }

    pub fn compile_hits(
        &mut self,
        sort: &[SortField],
        metric_keys: &[SortField],
        limit: usize,
    ) -> Result<HitPlan> {
        let sort = HitOrder::new(sort).fields.to_vec();
        let mut is_derived = metric_keys.is_empty();
        let (mut columns, mut tie_time_column) = (Vec::new(), None);
        for key in sort.iter().chain(metric_keys) {
            let SortKey::Field(name) = &key.key else {
                columns.push(None);
                continue;
            };
            let has_nanoseconds = key.nanosecond_override.filter(|_| !key.keeps_field_precision);
            let field = self.resolve_values(name, Usage::Sort { has_nanoseconds })?;
            is_derived &= key.is_timestamp()
                && *field.get_conversion()
                    == Conversion::Timestamp { has_nanoseconds: key.uses_nanoseconds() };
            let missing = match &key.missing {
                SortMissing::Value(literal) => {
                    let date = self.read_numeric_date(&field, literal);
                    let mut value = date.map_or_else(|| field.read_missing_value(literal), Ok)?;
                    convert_to_sort_value(&mut value);
                    value
                }
                SortMissing::Exact(value) => value.clone(),
                _ => Value::Missing,
            };
            let default_mode = if key.order == SortOrder::Ascending { SortMode::Min } else { SortMode::Max };
            let mode = key.mode.unwrap_or(default_mode);
            let column = SortColumn {
                field,
                missing,
                mode,
                uses_nanoseconds: key.uses_nanoseconds(),
                keeps_booleans: false,
                is_collapse_key: false,
            };
            if key.is_timestamp() && !column.field.is_timestamp() && columns.len() < sort.len() {
                let field = self.resolve_values(name, Usage::Sort { has_nanoseconds: Some(true) })?;
                tie_time_column.get_or_insert(SortColumn { field, missing: Value::Missing, ..column });
            }
            columns.push(Some(column));
        }
        let is_ordered_by_ties =
            self.constant_score.is_some() && sort.iter().all(|field| field.key == SortKey::Score);
        // `@timestamp` may be a field alias, whose values are not in the order of the rows.
        let is_led_by_time =
            sort[0].is_timestamp() && columns[0].as_ref().is_some_and(|column| column.field.is_timestamp());
        Ok(HitPlan {
            is_led_by_time: is_led_by_time || is_ordered_by_ties,
            has_scores: HitOrder::new(&sort).uses_scores(),
            sort,
            columns,
            tie_time_column,
            is_derived,
            is_collapsed: false,
            limit,
            search_after: None,
            scroll_after: None,
        })
    }

    /// Reads the value of a cursor for `field`, whose name in the request is `name`.
    fn read_field_cursor(
        &mut self,
        name: &str,
        field: &ValueField,
        conversion: &Conversion,
        literal: &Literal,
    ) -> Result<Value> {
        let conflict = self.type_conflicts.iter().find(|(other, _)| other == name);
        let conflict = conflict.map_or(TypeConflict::None, |(_, conflict)| *conflict);
        if conflict != TypeConflict::WithKeywords
            && let Some(date) =
                field.read_template_date(literal).or_else(|| self.read_numeric_date(field, literal))
        {
            return Ok(date);
        }
        read_cursor_value(conversion, conflict, literal).or_else(|error| match field.parts.last() {
            Some((_, Conversion::Unconverted(_))) if !literal.is_string => {
                Conversion::Raw.convert_literal(literal)
            }
            _ => Err(error),
        })
    }

    fn read_sort_cursor(
        &mut self,
        key: &SortField,
        column: &Option<SortColumn>,
        literal: &Literal,
    ) -> Result<Value> {
        let conversion = match (&key.key, column) {
            (SortKey::Field(name), Some(SortColumn { field, .. })) => {
                let conversion = match field.get_conversion() {
                    // A sum or an average of booleans is any number.
                    Conversion::Boolean if !literal.is_string => &Conversion::Raw,
                    conversion => conversion,
                };
                let mut value = self.read_field_cursor(name, field, conversion, literal)?;
                convert_to_sort_value(&mut value);
                return Ok(value);
            }
            (SortKey::Score, _) => Conversion::Float,
            _ if key.accepts_doc_text(&literal.text) => Conversion::Strings,
            _ => Conversion::Long,
        };
        read_cursor_value(&conversion, TypeConflict::None, literal)
    }

    pub fn compile_request_hits(&mut self, request: &SearchRequest) -> Result<HitPlan> {
        let collapse_key = request.collapse_field.as_deref().map(create_metric_key).map(|key| {
            match &request.sort[..] {
                // A cursor can skip a group only if all its rows have one sort value.
                [field, ..] if request.sort.iter().all(|field| field.key == key.key) => {
                    SortField { missing: SortMissing::Last, ..field.clone() }
                }
                _ => key,
            }
        });
        let mut plan = self.compile_hits(&request.sort, collapse_key.as_slice(), request.get_hit_limit())?;
        plan.is_collapsed = request.collapse_field.is_some();
        plan.columns[plan.sort.len()..].iter_mut().flatten().for_each(|column| column.is_collapse_key = true);
        if let Some(literals) = &request.search_after {
            let mut values = Vec::new();
            for (index, (literal, key)) in literals.iter().zip(&plan.sort).enumerate() {
                values.push(match (request.exact_search_after.get(index), literal) {
                    (Some(Some(value)), _) => value.clone(),
                    (_, None) => Value::Missing,
                    (_, Some(literal)) => self
                        .read_sort_cursor(key, &plan.columns[index], literal)
                        .map_err(|error| error.add_context("search_after"))?,
                });
            }
            plan.search_after = Some(values);
        }
        plan.scroll_after = request.scroll_after.clone();
        plan.has_scores |= request.track_scores;
        Ok(plan)
    }

    fn compile_source(&mut self, source: &ValueSource, usage: Usage) -> Result<(ValueField, Option<Value>)> {
        let mut field = self.resolve_values(&source.field, usage)?;
        // Unlike a sort, an aggregation also reads a JSON number in the field's date format.
        let quoted = source.missing.clone().map(|literal| Literal { is_string: true, ..literal });
        let literal = if field.get_conversion().has_date_format() { &quoted } else { &source.missing };
        let missing = match quoted.as_ref().and_then(|quoted| self.read_numeric_date(&field, quoted)) {
            None => literal.as_ref().map(|literal| field.read_missing_value(literal)).transpose()?,
            date => date,
        };
        if let Some(transform) = &source.transform {
            for (_, conversion) in &mut field.parts {
                *conversion =
                    Conversion::Transformed(conversion.exclude_overflows().clone().into(), transform.clone());
            }
        }
        Ok((field, missing))
    }

    /// `operation` is that of the first source of `terms`. Each other source becomes a level between it and `children`.
    pub fn compile_terms_levels(
        &mut self,
        terms: &TermsAggregation,
        operation: Operation,
        mut children: Vec<AggregationPlan>,
    ) -> Result<AggregationPlan> {
        let hashes_keys =
            terms.selected_hashes.is_some() || terms.parent_hashes.is_some() && has_parent_hashes(&children);
        let mut joins_child_keys = false;
        for source in terms.extra_sources.iter().rev() {
            let operation = self.compile_terms(&TermsAggregation::new(source.clone()))?;
            children = vec![AggregationPlan {
                hashes_keys,
                joins_child_keys,
                ..AggregationPlan::new(operation, children)
            }];
            joins_child_keys = true;
        }
        Ok(AggregationPlan { hashes_keys, joins_child_keys, ..AggregationPlan::new(operation, children) })
    }

    pub fn compile_terms(&mut self, terms: &TermsAggregation) -> Result<Operation> {
        let (field, missing) = self.compile_source(&terms.source, Usage::Keys)?;
        let transform = KeyTransform::Terms {
            include: self.compile_key_filter(&terms.include, field.get_conversion())?,
            exclude: self.compile_key_filter(&terms.exclude, field.get_conversion())?,
            partition: terms.key_partition,
        };
        Ok(Operation::Keys(KeySource { field, missing, transform }))
    }

    pub fn compile_aggregations(&mut self, aggregations: &[Aggregation]) -> Result<Vec<AggregationPlan>> {
        let compile_aggregation = |aggregation: &Aggregation| {
            let operation = self
                .compile_operation(&aggregation.kind)
                .map_err(|error| error.add_context(format_args!("aggregation [{}]", aggregation.name)))?;
            let children = self.compile_aggregations(&aggregation.children)?;
            let AggregationKind::Terms(terms) = &aggregation.kind else {
                return Ok(AggregationPlan::new(operation, children));
            };
            let plan = self.compile_terms_levels(terms, operation, children)?;
            Ok(AggregationPlan {
                parent_hashes: terms.parent_hashes.clone(),
                selected_hashes: terms.selected_hashes.clone(),
                selected_keys: terms.selected_keys.clone(),
                single_pass_key_limit: aggregation.get_single_pass_key_limit(),
                ..plan
            })
        };
        // Trailing aggregations that collect nothing are omitted, so that their parent may only count.
        let collects_rows = |aggregation: &Aggregation| !matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.parent_hashes.as_ref().is_some_and(Vec::is_empty));
        let plan_count = aggregations.iter().rposition(collects_rows).map_or(0, |index| index + 1);
        aggregations[..plan_count].iter().map(compile_aggregation).collect()
    }

    fn compile_operation(&mut self, kind: &AggregationKind) -> Result<Operation> {
        let mut compile_metric = |source, kind| {
            let usage = if matches!(kind, MetricKind::Count | MetricKind::Distinct) {
                Usage::Keys
            } else {
                Usage::Numbers
            };
            self.compile_source(source, usage).map(|(field, missing)| Operation::Metric {
                field,
                missing,
                kind,
            })
        };
        let create_filters = |nodes| Operation::Filters { nodes, has_other_bucket: false };
        Ok(match kind {
            AggregationKind::Pipeline(_) | AggregationKind::Rate { source: None, .. } => Operation::Skip,
            AggregationKind::Metric { source, metric: Metric::ValueCount }
            | AggregationKind::Rate { source: Some(source), counts_values: true, .. } => {
                compile_metric(source, MetricKind::Count)?
            }
            AggregationKind::Metric { source, metric: Metric::ExtendedStats { .. } } => {
                compile_metric(source, MetricKind::Stats { needs_squares: true })?
            }
            AggregationKind::Metric { source, .. } | AggregationKind::Rate { source: Some(source), .. } => {
                compile_metric(source, MetricKind::Stats { needs_squares: false })?
            }
            AggregationKind::Cardinality(source) => compile_metric(source, MetricKind::Distinct)?,
            AggregationKind::Table(table) => Operation::Table(self.compile_table(table)?),
            AggregationKind::PercentileRanks { source, values } => {
                compile_metric(source, MetricKind::Ranks { thresholds: sort_thresholds(values) })?
            }
            AggregationKind::Percentiles { source, .. } => compile_metric(source, MetricKind::Quantiles)?,
            AggregationKind::TopHits { sort, from, size, metric_fields } => {
                let metric_keys: Vec<_> = metric_fields.iter().map(|name| create_metric_key(name)).collect();
                let mut plan = self.compile_hits(sort, &metric_keys, *from as usize + *size as usize)?;
                plan.columns[plan.sort.len()..]
                    .iter_mut()
                    .flatten()
                    .for_each(|column| column.keeps_booleans = true);
                Operation::TopHits(plan)
            }
            AggregationKind::Terms(terms) => self.compile_terms(terms)?,
            AggregationKind::DateHistogram(histogram) => {
                histogram.read_extended_bounds()?;
                histogram.read_hard_bounds()?;
                self.compile_date_histogram(&histogram.source, &histogram.rounding)?
            }
            AggregationKind::AutoDateHistogram(histogram) => {
                self.compile_date_histogram(&histogram.source, &histogram.get_rounding())?
            }
            AggregationKind::SignificantTerms(significance) => self.compile_terms(&significance.terms)?,
            AggregationKind::Histogram(HistogramAggregation { source, interval, offset, .. }) => {
                let (field, missing) = self.compile_source(source, Usage::Numbers)?;
                let transform = KeyTransform::Histogram { interval: *interval, offset: *offset, scale: 1.0 };
                Operation::Keys(KeySource { field, missing, transform })
            }
            AggregationKind::Filter(query) => create_filters(vec![self.compile_query(query)?]),
            AggregationKind::Filters { filters, has_other_bucket } => Operation::Filters {
                nodes: filters.iter().map(|query| self.compile_query(query)).collect::<Result<_>>()?,
                has_other_bucket: *has_other_bucket,
            },
            AggregationKind::Missing(ValueSource { missing: Some(_), .. }) => {
                create_filters(vec![Node::None])
            }
            AggregationKind::Missing(source) => create_filters(vec![self.compile_missing(&source.field)?]),
            AggregationKind::Range { source, range_type, ranges, .. } => create_filters(
                ranges
                    .iter()
                    .map(|range| self.compile_range(source, *range_type, range))
                    .collect::<Result<_>>()?,
            ),
            AggregationKind::Composite(request) => self.compile_composite(request)?,
        })
    }

    fn compile_date_histogram(&mut self, source: &ValueSource, rounding: &DateRounding) -> Result<Operation> {
        let rounding = rounding.compile()?;
        Ok(match self.compile_source(source, Usage::Dates)? {
            (field, _) if field.is_timestamp() && !self.scans_rows => Operation::TimeHistogram(rounding),
            (field, missing) => {
                let transform = KeyTransform::DateHistogram { rounding, has_date_keys: false };
                Operation::Keys(KeySource { field, missing, transform })
            }
        })
    }

    /// Unlike a negated `exists`, this ignores the fields below `name`.
    fn compile_missing(&mut self, name: &str) -> Result<Node> {
        let create_selector = |(source, conversion)| FieldSelector {
            boost: 1.0,
            fields: SelectedFields::One {
                name: name.to_owned(),
                source,
                node: Leaf::Exists(conversion).into(),
            },
        };
        let selectors =
            self.resolve_values(name, Usage::Keys)?.parts.into_iter().map(create_selector).collect();
        Ok(Node::All(0.0).subtract_node(Node::Fields { selectors, tie_breaker: 0.0 }))
    }

    fn compile_range(
        &mut self,
        source: &ValueSource,
        range_type: RangeType,
        range: &BucketRange,
    ) -> Result<Node> {
        let lower =
            range.from.clone().map(|value| RangeBound { value, is_inclusive: true, is_normalized: false });
        let upper =
            range.to.clone().map(|value| RangeBound { value, is_inclusive: false, is_normalized: false });
        let mut should = vec![self.compile_range_values(&source.field, range_type, &lower, &upper)?];
        if let Some(literal) = &source.missing {
            let field = self.resolve_values(&source.field, Usage::Keys)?;
            let contains_missing = |conversion: &Conversion| {
                let value = match literal.text.parse::<bool>() {
                    Ok(boolean) if *conversion == Conversion::Numbers => Value::Integer(boolean.into()),
                    _ => conversion.convert_literal(literal)?,
                };
                Result::<_>::Ok(read_range(conversion, &lower, &upper)?.contains(&value))
            };
            let is_contained = match field.get_conversion() {
                _ if range_type == RangeType::Ip => contains_missing(&Conversion::Ip)?,
                _ if self.resolver.schema.find_declaration(&source.field).is_none()
                    && !field.is_timestamp() =>
                {
                    let options = self.resolver.get_mapping().find_value_options(&source.field);
                    let dates = self.resolver.resolve_date_template(&options)?.unwrap_or(DEFAULT_DATES);
                    contains_missing(&Conversion::Numbers)
                        .or_else(|_| contains_missing(&dates.with_precision(false)))?
                }
                Conversion::Boolean => contains_missing(&Conversion::Numbers)
                    .or_else(|_| contains_missing(&Conversion::Boolean))?,
                conversion => contains_missing(conversion)?,
            };
            if is_contained {
                should.push(self.compile_missing(&source.field)?);
            }
        }
        Ok(BoolNode { should, min_should_count: 1, ..BoolNode::default() }.simplify())
    }

    /// Unlike a `range` query, this never compares values as text.
    fn compile_range_values(
        &mut self,
        name: &str,
        range_type: RangeType,
        lower: &Option<RangeBound>,
        upper: &Option<RangeBound>,
    ) -> Result<Node> {
        // Refuses a field that is only in `_source`.
        self.resolver.resolve_values(name, Usage::Keys)?;
        let mut parts = self.resolver.resolve_name(name)?;
        let has_date_format = match parts.first().map(|(_, class)| class) {
            Some(FieldClass::Undeclared { .. }) => self.resolver.resolve_template_format(name)?.is_some(),
            class => matches!(class, Some(FieldClass::Typed(Conversion::Date { format: Some(_), .. }))),
        };
        let predicate = {
            let [mut lower, mut upper] = [lower.clone(), upper.clone()];
            // Except in `date_range`, a number is in milliseconds, whatever the field's format.
            for bound in lower.iter_mut().chain(&mut upper) {
                if range_type != RangeType::Date && !bound.value.is_string && has_date_format {
                    bound.value.default_format_zone = None;
                }
            }
            Predicate::Range { lower, upper }
        };
        let class = match (parts.first().map(|(_, class)| class), range_type) {
            (Some(FieldClass::Undeclared { .. } | FieldClass::Typed(Conversion::Ip)), RangeType::Ip) => {
                FieldClass::Typed(Conversion::Ip)
            }
            (_, RangeType::Ip) => {
                return Err(format_error!(
                    InvalidArgument,
                    "Field [{name}] is not of type ip, so it is not supported for aggregation [ip_range]"
                ));
            }
            (Some(FieldClass::Undeclared { options, .. }), _) if lower.is_some() || upper.is_some() => {
                let dates = self.resolver.resolve_date_template(options)?.unwrap_or(DEFAULT_DATES);
                read_range(&Conversion::Numbers, lower, upper).or_else(|error| match range_type {
                    RangeType::Date => read_range(&dates, lower, upper),
                    _ => read_range(&dates, lower, upper).or(Err(error)),
                })?;
                let options = ValueOptions { has_text_dates: false, has_text_scalars: false, ..*options };
                FieldClass::Undeclared { has_keyword_strings: false, is_named: true, options }
            }
            (Some(class @ FieldClass::Typed(Conversion::Boolean)), _) => class.clone(),
            _ => {
                // Refuses keyword, text and ip fields.
                self.resolver.resolve_values(name, Usage::Numbers)?;
                return self.compile_query(&Query::from_field(FieldPattern::from_name(name), predicate));
            }
        };
        let node = match (&class, read_range(&Conversion::Numbers, lower, upper)) {
            (FieldClass::Typed(Conversion::Boolean), Ok(range)) => {
                select_booleans(&Conversion::Boolean, &range)
            }
            (FieldClass::Undeclared { .. }, Ok(range)) => Node::create_union(vec![
                self.compile_counted(&predicate, &class, false)?,
                select_booleans(&Conversion::Metric, &range),
            ]),
            _ => self.compile_counted(&predicate, &class, false)?,
        };
        let fields = SelectedFields::One { name: name.to_owned(), source: parts.swap_remove(0).0, node };
        Ok(Node::Fields { selectors: vec![FieldSelector { boost: 1.0, fields }], tie_breaker: 0.0 })
    }

    fn compile_composite(&mut self, request: &CompositeAggregation) -> Result<Operation> {
        let (mut sources, mut after) = (Vec::new(), Vec::new());
        for (index, source) in request.sources.iter().enumerate() {
            let (usage, transform) = match &source.kind {
                CompositeSourceKind::Terms => {
                    (Usage::Keys, KeyTransform::Terms { include: None, exclude: None, partition: None })
                }
                CompositeSourceKind::Histogram { interval } => (
                    Usage::Numbers,
                    KeyTransform::Histogram { interval: *interval, offset: 0.0, scale: *interval },
                ),
                CompositeSourceKind::DateHistogram(rounding) => (
                    Usage::Dates,
                    KeyTransform::DateHistogram { rounding: rounding.compile()?, has_date_keys: true },
                ),
            };
            let field = self.resolve_values(&source.field, usage)?;
            let literal = request.after.as_ref().and_then(|after| after.get(index)?.as_ref());
            after.push(match (request.exact_after.get(index), literal, source.kind.get_key_conversion()) {
                (Some(Some(value)), ..) => value.clone(),
                (_, None, _) => Value::Missing,
                (_, Some(literal), Some(conversion)) => {
                    read_cursor_value(&conversion, TypeConflict::None, literal)?
                }
                (_, Some(literal), None) => {
                    self.read_field_cursor(&source.field, &field, field.get_conversion(), literal)?
                }
            });
            sources.push(KeySource {
                field,
                missing: source.has_missing_bucket.then_some(Value::Missing),
                transform,
            });
        }
        Ok(Operation::Composite {
            sources,
            request: request.clone(),
            after: request.after.is_some().then_some(after),
        })
    }
}
