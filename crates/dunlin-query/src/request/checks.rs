//! Validation of requests, and the facts about them that need no mapping.

use dunlin_core::limits::{MAX_BUCKETS, MAX_QUERY_CLAUSES, MAX_QUERY_DEPTH, MAX_RESULT_WINDOW};
use dunlin_core::{Result, format_error};
use dunlin_date::{Interval, Rounding, TimeZone, parse_time_zone};
use dunlin_segment::{FilterProbe, tokenize};

use super::*;
use crate::finalize::path::ResolvedPath;
use crate::finalize::pipeline::order_pipelines;
use crate::matcher::TermMatcher;
use crate::partial::hit_order::HitOrder;

/// The values of one `terms` or `ids` query.
pub const MAX_TERM_COUNT: usize = 65_536;

const MAX_MULTI_TERMS_SOURCES: usize = 16;

macro_rules! require {
    ($condition:expr, $kind:ident, $($argument:tt)+) => {
        match $condition {
            true => {}
            false => return Err(format_error!($kind, $($argument)+)),
        }
    };
}

impl SearchRequest {
    /// Checks the limits and everything else that needs no mapping.
    pub fn validate(&self) -> Result<()> {
        let window = self.from as usize + self.size as usize;
        require!(
            window <= MAX_RESULT_WINDOW,
            LimitExceeded,
            "Result window is too large, from + size must be less than or equal to: [{MAX_RESULT_WINDOW}] but was [{window}]"
        );
        if let Some(values) = &self.search_after {
            let (value_count, key_count) = (values.len(), HitOrder::new(&self.sort).fields.len());
            require!(
                value_count == key_count,
                InvalidArgument,
                "search_after has {value_count} value(s) but sort has {key_count}"
            );
        }
        let mut validator = Validator { clause_count: 0 };
        validator.count_clauses(self.sort.len(), 0)?;
        self.post_filter.iter().chain([&self.query]).try_for_each(|query| validator.check_query(query, 0))?;
        validator.check_aggregations(&self.aggregations, None, None, 0)
    }

    /// Whether BM25 needs a pass over the segments first: run [`Self::create_statistics_request`] on the
    /// same view, and put its `SearchResult::statistics` into [`Self::statistics`].
    pub fn needs_statistics(&self) -> bool {
        self.kind == RequestKind::Search
            && self.statistics.is_none()
            && self.uses_scores()
            && self.query.uses_bm25()
    }

    pub fn create_statistics_request(&self) -> Self {
        Self {
            kind: RequestKind::Statistics,
            query: self.query.clone(),
            size: 0,
            partial_fields: self.partial_fields.clone(),
            aliased_indexes: self.aliased_indexes.clone(),
            scans_rows: self.scans_rows,
            ..Self::default()
        }
    }

    /// Visits the query, the post filter and the filters of aggregations.
    pub(crate) fn visit_queries(&self, visit: &mut impl FnMut(&Query)) {
        self.post_filter.iter().chain([&self.query]).for_each(&mut *visit);
        visit_aggregations(&self.aggregations, &mut |kind| match kind {
            AggregationKind::Filter(query) => visit(query),
            AggregationKind::SignificantTerms(significance) => visit(&significance.background_filter),
            AggregationKind::Filters { filters, .. } => filters.iter().for_each(&mut *visit),
            _ => {}
        });
    }

    /// Visits the names of the fields that the request sorts, collapses or aggregates.
    pub(crate) fn visit_value_fields(&self, visit: &mut dyn FnMut(&str)) {
        self.visit_queries(&mut |query| query.visit_computed_fields(&mut |field| visit(&field.name)));
        let (mut names, mut sort_fields) = (Vec::from_iter(&self.collapse_field), Vec::from_iter(&self.sort));
        visit_aggregations(&self.aggregations, &mut |kind| match kind {
            AggregationKind::Terms(terms) => {
                names.extend(terms.extra_sources.iter().chain([&terms.source]).map(|source| &source.field))
            }
            AggregationKind::SignificantTerms(significance) => names.push(&significance.terms.source.field),
            AggregationKind::DateHistogram(DateHistogramAggregation { source, .. })
            | AggregationKind::AutoDateHistogram(AutoDateHistogramAggregation { source, .. })
            | AggregationKind::Histogram(HistogramAggregation { source, .. })
            | AggregationKind::Range { source, .. }
            | AggregationKind::Missing(source)
            | AggregationKind::Metric { source, .. }
            | AggregationKind::Cardinality(source)
            | AggregationKind::Percentiles { source, .. }
            | AggregationKind::PercentileRanks { source, .. }
            | AggregationKind::Rate { source: Some(source), .. } => names.push(&source.field),
            AggregationKind::Composite(composite) => {
                names.extend(composite.sources.iter().map(|source| &source.field))
            }
            AggregationKind::Table(table) => names.extend(table.scan.fields.iter().map(|field| &field.name)),
            AggregationKind::TopHits { sort, metric_fields, .. } => {
                names.extend(metric_fields);
                sort_fields.extend(sort);
            }
            AggregationKind::Filter(_)
            | AggregationKind::Filters { .. }
            | AggregationKind::Rate { source: None, .. }
            | AggregationKind::Pipeline(_) => {}
        });
        names.extend(sort_fields.into_iter().filter_map(|field| match &field.key {
            SortKey::Field(name) => Some(name),
            SortKey::Score | SortKey::Doc => None,
        }));
        names.into_iter().for_each(|name| visit(name));
    }

    /// Whether visiting segments oldest first lets later ones be skipped. Otherwise newest first does.
    pub fn prefers_oldest_first(&self) -> bool {
        HitOrder::new(&self.sort).get_scan_order() == SortOrder::Ascending
    }

    /// The number of hits that a partial result keeps.
    pub fn get_hit_limit(&self) -> usize {
        if self.size == 0 || self.kind != RequestKind::Search {
            0
        } else {
            self.from as usize + self.size as usize
        }
    }

    pub(crate) fn uses_scores(&self) -> bool {
        let mut uses_scores = self.size > 0 && (self.track_scores || HitOrder::new(&self.sort).uses_scores());
        visit_aggregations(&self.aggregations, &mut |kind| {
            uses_scores |=
                matches!(kind, AggregationKind::TopHits { sort, .. } if HitOrder::new(sort).uses_scores());
        });
        uses_scores
    }

    /// The `terms` aggregations with a `min_doc_count` of 0 and no `listed_keys`, in depth-first order.
    pub(crate) fn collect_zero_count_terms(&self) -> Vec<&TermsAggregation> {
        let mut found = Vec::new();
        visit_aggregations(&self.aggregations, &mut |kind| match kind {
            AggregationKind::Terms(terms) if terms.min_doc_count == 0 && terms.listed_keys.is_none() => {
                found.push(terms)
            }
            _ => {}
        });
        found
    }
}

pub(super) fn visit_aggregations<'a>(
    aggregations: &'a [Aggregation],
    visit: &mut impl FnMut(&'a AggregationKind),
) {
    for aggregation in aggregations {
        visit(&aggregation.kind);
        visit_aggregations(&aggregation.children, visit);
    }
}

impl Query {
    /// False if no clause is scored by BM25, or if the only one looks up an identifier. The hits of such a
    /// look-up all score 1, since statistics would read columns of row groups that the look-up itself skips.
    pub(crate) fn uses_bm25(&self) -> bool {
        let mut predicates = Vec::new();
        self.collect_scored_predicates(&mut predicates);
        let is_identifier =
            |text: &str| !text.contains(char::is_whitespace) && FilterProbe::from_text(text).has_identifier();
        match predicates[..] {
            [] => false,
            [Predicate::Term { value, .. } | Predicate::Phrase { value, .. }] => !is_identifier(&value.text),
            [Predicate::Match(options)] => {
                let mut token_count = 0;
                tokenize(&options.value.text, |_, _| token_count += 1);
                !is_identifier(&options.value.text)
                    || (token_count > 1
                        && matches!(options.operator, Operator::Or | Operator::OrAcrossFields))
            }
            _ => true,
        }
    }

    fn collect_scored_predicates<'a>(&'a self, output: &mut Vec<&'a Predicate>) {
        match self {
            Self::Bool(query) => {
                query
                    .must
                    .iter()
                    .chain(&query.should)
                    .for_each(|query| query.collect_scored_predicates(output));
            }
            Self::DisMax { queries, .. } => {
                queries.iter().for_each(|query| query.collect_scored_predicates(output))
            }
            Self::Clauses(list) => list
                .clauses
                .iter()
                .filter(|clause| clause.modifier != Some(Occurrence::Prohibited))
                .for_each(|clause| clause.query.collect_scored_predicates(output)),
            Self::Boost { query, .. } => query.collect_scored_predicates(output),
            Self::Field(FieldQuery { predicate: Predicate::Phrase { fragment: Some(_), .. }, .. }) => {}
            Self::Field(FieldQuery {
                predicate:
                    predicate @ (Predicate::Term { .. } | Predicate::Match(_) | Predicate::Phrase { .. }),
                ..
            }) => output.push(predicate),
            _ => {}
        }
    }
}

impl MinimumShouldMatch {
    pub(crate) fn count_required(&self, clause_count: usize) -> usize {
        let Some(rule) = self.0.iter().rfind(|rule| (rule.clause_threshold as usize) < clause_count.max(1))
        else {
            return clause_count;
        };
        let amount = i64::from(rule.amount);
        let amount = if rule.is_percentage { amount * clause_count as i64 / 100 } else { amount };
        (if rule.amount < 0 { clause_count as i64 + amount } else { amount }).max(0) as usize
    }
}

impl AggregationKind {
    /// The rounding of a date histogram or of a composite's only such source, with its index in a bucket's key.
    pub(crate) fn find_date_rounding(&self) -> Option<(usize, &DateRounding)> {
        match self {
            Self::DateHistogram(histogram) => Some((0, &histogram.rounding)),
            Self::Composite(composite) => {
                let mut roundings =
                    composite.sources.iter().enumerate().filter_map(|(index, source)| match &source.kind {
                        CompositeSourceKind::DateHistogram(rounding) => Some((index, rounding)),
                        _ => None,
                    });
                roundings.next().filter(|_| roundings.next().is_none())
            }
            _ => None,
        }
    }

    pub(crate) fn has_many_buckets(&self) -> bool {
        self.is_histogram()
            || matches!(
                self,
                Self::Terms(_)
                    | Self::SignificantTerms(_)
                    | Self::Range { .. }
                    | Self::Filters { .. }
                    | Self::Composite(_)
            )
    }

    pub(crate) fn has_single_bucket(&self) -> bool {
        matches!(self, Self::Filter(_) | Self::Missing(_))
    }

    /// The number of values in one result, without those of its buckets.
    pub(crate) fn count_values(&self) -> usize {
        match self {
            Self::Percentiles { percents: values, .. }
            | Self::PercentileRanks { values, .. }
            | Self::Pipeline(Pipeline {
                kind: PipelineKind::SiblingPercentiles { percents: values }, ..
            }) => values.len().max(1),
            // Its cost grows with the window.
            Self::Pipeline(Pipeline { kind: PipelineKind::MovingFunction { window, .. }, .. }) => {
                1 + (*window as usize).min(MAX_BUCKETS) / 64
            }
            _ => 1,
        }
    }

    fn is_histogram(&self) -> bool {
        matches!(self, Self::DateHistogram(_) | Self::AutoDateHistogram(_) | Self::Histogram(_))
    }
}

impl TimeZoneId {
    pub(crate) fn load_zone(&self) -> Result<TimeZone> {
        match self {
            Self::Named(name) => parse_time_zone(name),
            Self::Fixed { offset_seconds } => {
                jiff::tz::Offset::from_seconds(*offset_seconds).map(TimeZone::fixed).map_err(|_| {
                    format_error!(InvalidArgument, "invalid time zone offset of {offset_seconds} seconds")
                })
            }
        }
    }
}

impl DateRounding {
    pub(crate) fn compile(&self) -> Result<Rounding> {
        let is_positive = !matches!(self.interval, Interval::Fixed(..=0));
        require!(is_positive, InvalidArgument, "Zero or negative time interval not supported");
        Ok(Rounding::new(self.interval, self.time_zone.load_zone()?, self.offset_milliseconds))
    }
}

fn check_interval(interval: f64) -> Result<()> {
    require!(
        interval > 0.0 && interval.is_finite(),
        InvalidArgument,
        "[interval] must be > 0 but was [{interval}]"
    );
    Ok(())
}

fn check_percents(percents: &[f64]) -> Result<()> {
    let is_valid = percents.iter().all(|percent| (0.0..=100.0).contains(percent));
    require!(is_valid, InvalidArgument, "percent must be in [0,100], got {percents:?}");
    Ok(())
}

fn check_order(order: &[BucketOrder], children: &[Aggregation]) -> Result<()> {
    for BucketOrder { path, .. } in order {
        let mut aggregations = children;
        for index in ResolvedPath::resolve(path, children)?.steps {
            let kind = &aggregations[index].kind;
            require!(
                !kind.has_many_buckets() && !matches!(kind, AggregationKind::Pipeline(_)),
                InvalidArgument,
                "order path [{path}] refers to a pipeline or a multi-bucket aggregation; use bucket_sort"
            );
            aggregations = &aggregations[index].children;
        }
    }
    Ok(())
}

/// Looks through single-bucket aggregations too, since a composite keeps one page for all its ancestors' buckets.
fn has_composite(aggregations: &[Aggregation]) -> bool {
    aggregations.iter().any(|Aggregation { kind, children, .. }| {
        matches!(kind, AggregationKind::Composite(_)) || kind.has_single_bucket() && has_composite(children)
    })
}

fn check_pipeline(pipeline: &Pipeline, parent: Option<&AggregationKind>) -> Result<()> {
    let takes_many_paths = matches!(
        pipeline.kind,
        PipelineKind::BucketScript(_) | PipelineKind::BucketSelector(_) | PipelineKind::BucketSort { .. }
    );
    require!(
        takes_many_paths || pipeline.paths.len() == 1,
        InvalidArgument,
        "buckets_path must have one entry"
    );
    match &pipeline.kind {
        PipelineKind::SiblingPercentiles { percents } => check_percents(percents)?,
        PipelineKind::SiblingMetric(_) => {}
        _ if takes_many_paths => require!(
            parent.is_some_and(AggregationKind::has_many_buckets),
            InvalidArgument,
            "it must be declared inside of a multi-bucket aggregation"
        ),
        _ => require!(
            parent.is_some_and(AggregationKind::is_histogram),
            InvalidArgument,
            "it must have a histogram or date_histogram as parent"
        ),
    }
    Ok(())
}

/// Of the value of one `term`, `match` or `match_phrase` query.
const MAX_TEXT_BYTES: usize = 1 << 20;

struct Validator {
    clause_count: usize,
}

impl Validator {
    fn count_clauses(&mut self, clause_count: usize, depth: usize) -> Result<()> {
        self.clause_count += clause_count;
        // A parser adds levels, such as a boost around a clause, to those that the user wrote.
        require!(
            depth <= 4 * MAX_QUERY_DEPTH,
            LimitExceeded,
            "the request is nested deeper than {MAX_QUERY_DEPTH} levels"
        );
        require!(
            self.clause_count <= MAX_QUERY_CLAUSES,
            LimitExceeded,
            "the request has more than {MAX_QUERY_CLAUSES} clauses, sort keys and aggregations"
        );
        Ok(())
    }

    fn check_query(&mut self, query: &Query, depth: usize) -> Result<()> {
        self.count_clauses(0, depth)?;
        let mut check_child = |child| self.check_query(child, depth + 1);
        match query {
            Query::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
                return [must, filter, should, must_not].into_iter().flatten().try_for_each(check_child);
            }
            Query::Clauses(list) => return list.iterate_queries().try_for_each(check_child),
            Query::DisMax { queries, .. } => return queries.iter().try_for_each(check_child),
            Query::ConstantScore(query) | Query::Boost { query, .. } => return check_child(query),
            Query::Computed(_) => {}
            Query::Slice { index, count } => {
                require!(
                    index < count,
                    InvalidArgument,
                    "slice id [{index}] must be less than max [{count}]"
                );
            }
            Query::Ids(ids) => {
                require!(
                    ids.len() <= MAX_TERM_COUNT,
                    LimitExceeded,
                    "[ids] has more than {MAX_TERM_COUNT} values"
                );
            }
            Query::Field(FieldQuery { predicate: Predicate::Terms(values), .. }) => {
                require!(
                    values.len() <= MAX_TERM_COUNT,
                    LimitExceeded,
                    "[terms] has more than {MAX_TERM_COUNT} values"
                );
            }
            Query::Field(FieldQuery {
                predicate:
                    Predicate::Term { value, .. }
                    | Predicate::Phrase { value, .. }
                    | Predicate::Match(MatchOptions { value, .. }),
                ..
            }) => {
                require!(
                    value.text.len() <= MAX_TEXT_BYTES,
                    LimitExceeded,
                    "the text of a query exceeds the limit of {MAX_TEXT_BYTES} bytes"
                );
            }
            Query::Field(FieldQuery { predicate: Predicate::Regexp { pattern, .. }, .. }) => {
                TermMatcher::check_regexp(pattern)?;
            }
            _ => {}
        }
        self.count_clauses(1, depth)
    }

    /// `date_rounding` is that of the nearest enclosing aggregation with date buckets.
    fn check_aggregations(
        &mut self,
        aggregations: &[Aggregation],
        parent: Option<&AggregationKind>,
        date_rounding: Option<&DateRounding>,
        depth: usize,
    ) -> Result<()> {
        self.count_clauses(aggregations.len(), depth)?;
        for aggregation in aggregations {
            // Each source of `multi_terms` is one level of the plan.
            let level_count = match &aggregation.kind {
                AggregationKind::Terms(terms) => (1 + terms.extra_sources.len()).min(MAX_MULTI_TERMS_SOURCES),
                _ => 1,
            };
            let child_rounding =
                aggregation.kind.find_date_rounding().map(|(_, rounding)| rounding).or(date_rounding);
            self.check_aggregations(
                &aggregation.children,
                Some(&aggregation.kind),
                child_rounding,
                depth + level_count,
            )?;
            self.check_aggregation(aggregation, parent, date_rounding, depth)
                .map_err(|error| error.add_context(format_args!("aggregation [{}]", aggregation.name)))?;
        }
        order_pipelines(aggregations).map(drop)
    }

    fn check_aggregation(
        &mut self,
        aggregation: &Aggregation,
        parent: Option<&AggregationKind>,
        date_rounding: Option<&DateRounding>,
        depth: usize,
    ) -> Result<()> {
        let Aggregation { kind, children, .. } = aggregation;
        let has_buckets = kind.has_many_buckets() || kind.has_single_bucket();
        require!(has_buckets || children.is_empty(), InvalidArgument, "it cannot accept sub-aggregations");
        require!(
            !(kind.has_many_buckets() && has_composite(children)),
            InvalidArgument,
            "a composite aggregation cannot have a multi-bucket parent"
        );
        match kind {
            AggregationKind::Terms(terms) => {
                require!(terms.size > 0, InvalidArgument, "[size] must be greater than 0");
                let source_count = 1 + terms.extra_sources.len();
                require!(
                    source_count <= MAX_MULTI_TERMS_SOURCES,
                    LimitExceeded,
                    "[terms] has {source_count} fields, more than the limit of {MAX_MULTI_TERMS_SOURCES}"
                );
                self.count_clauses(terms.extra_sources.len(), depth)?;
                for filter in terms.include.iter().chain(&terms.exclude) {
                    match filter {
                        TermFilter::Regexp(pattern) => TermMatcher::check_regexp(pattern)?,
                        TermFilter::Partition { index, count } => {
                            require!(
                                index < count,
                                InvalidArgument,
                                "[partition] must be less than [num_partitions]"
                            );
                        }
                        TermFilter::Values(_) => {}
                    }
                }
                check_order(&terms.order, children)
            }
            AggregationKind::DateHistogram(histogram) => {
                histogram.rounding.compile()?;
                check_order(&histogram.order, children)
            }
            AggregationKind::AutoDateHistogram(histogram) => {
                require!(
                    (1..=MAX_AUTO_BUCKET_COUNT).contains(&(histogram.max_bucket_count as usize)),
                    InvalidArgument,
                    "[buckets] must be from 1 to {MAX_AUTO_BUCKET_COUNT}"
                );
                histogram.get_rounding().compile().map(drop)
            }
            AggregationKind::SignificantTerms(significance) => {
                self.check_query(&significance.background_filter, depth)?;
                let kind = AggregationKind::Terms(significance.terms.clone());
                self.check_aggregation(
                    &Aggregation { name: String::new(), kind, children: Vec::new() },
                    parent,
                    None,
                    depth,
                )
            }
            AggregationKind::Histogram(histogram) => {
                check_interval(histogram.interval)?;
                check_order(&histogram.order, children)
            }
            AggregationKind::Range { ranges, .. } => self.count_clauses(ranges.len(), depth),
            AggregationKind::Filter(query) => self.check_query(query, depth),
            AggregationKind::Filters { filters, .. } => {
                filters.iter().try_for_each(|query| self.check_query(query, depth))
            }
            AggregationKind::Composite(CompositeAggregation { sources, size, after, .. }) => {
                require!(!sources.is_empty(), InvalidArgument, "[sources] cannot be empty");
                require!(*size > 0, InvalidArgument, "[size] must be greater than 0");
                require!(
                    *size as usize <= MAX_BUCKETS,
                    LimitExceeded,
                    "[size] must be at most {MAX_BUCKETS}"
                );
                let has_valid_after = after.as_ref().is_none_or(|after| after.len() == sources.len());
                require!(
                    has_valid_after,
                    InvalidArgument,
                    "[after] must have one value for each of [sources]"
                );
                self.count_clauses(sources.len(), depth)?;
                sources.iter().try_for_each(|source| match &source.kind {
                    CompositeSourceKind::Terms => Ok(()),
                    CompositeSourceKind::Histogram { interval } => check_interval(*interval),
                    CompositeSourceKind::DateHistogram(rounding) => rounding.compile().map(drop),
                })
            }
            AggregationKind::Percentiles { percents, .. } => {
                self.count_clauses(percents.len(), depth)?;
                check_percents(percents)
            }
            AggregationKind::Table(table) => self.count_clauses(table.scan.stages.len(), depth),
            AggregationKind::PercentileRanks { values, .. } => self.count_clauses(values.len(), depth),
            AggregationKind::TopHits { sort, from, size, metric_fields } => {
                let window = *from as usize + *size as usize;
                require!(
                    window <= MAX_RESULT_WINDOW,
                    LimitExceeded,
                    "from + size must be at most {MAX_RESULT_WINDOW}"
                );
                require!(metric_fields.is_empty() || !sort.is_empty(), InvalidArgument, "[sort] is required");
                self.count_clauses(sort.len() + metric_fields.len(), depth)
            }
            AggregationKind::Rate { unit, .. } => {
                let Some(rounding) = date_rounding else {
                    return Err(format_error!(
                        InvalidArgument,
                        "a rate must be inside a date_histogram, or a composite with exactly one date_histogram source"
                    ));
                };
                let has_months =
                    matches!(rounding.interval, Interval::Calendar(unit) if unit.is_month_based());
                require!(
                    has_months || !unit.is_some_and(CalendarUnit::is_month_based),
                    InvalidArgument,
                    "a month-based rate unit needs a month-based calendar interval"
                );
                Ok(())
            }
            AggregationKind::Pipeline(pipeline) => check_pipeline(pipeline, parent),
            AggregationKind::Missing(_)
            | AggregationKind::Metric { .. }
            | AggregationKind::Cardinality(_) => Ok(()),
        }
    }
}
