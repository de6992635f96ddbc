//! The aggregations that need passes before the search: `auto_date_histogram` the times of the matches, and
//! `significant_terms` their number and the counts of its background.
//!
//! Invariant: those passes read the search's snapshot.

use std::sync::Arc;

use dunlin_core::limits::MAX_BUCKETS;
use dunlin_core::{Result, check_step};
use serde::{Deserialize, Serialize};

use super::checks::visit_aggregations;
use super::*;
use crate::{AggregationResult, BucketKey, SearchResult};

/// The units of `auto_date_histogram`, each with its symbol and the numbers of it that a bucket may span.
pub(crate) const AUTO_UNITS: [(CalendarUnit, char, &[usize]); 6] = [
    (CalendarUnit::Second, 's', &[1, 5, 10, 30]),
    (CalendarUnit::Minute, 'm', &[1, 5, 10, 30]),
    (CalendarUnit::Hour, 'h', &[1, 3, 12]),
    (CalendarUnit::Day, 'd', &[1, 7]),
    (CalendarUnit::Month, 'M', &[1, 3]),
    (CalendarUnit::Year, 'y', &[1, 5, 10, 20, 50, 100]),
];
/// A bucket is collected as up to 30 units.
pub const MAX_AUTO_BUCKET_COUNT: usize = MAX_BUCKETS / 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AutoDateHistogramAggregation {
    pub source: ValueSource,
    pub time_zone: TimeZoneId,
    pub max_bucket_count: u32,
    /// Rows are collected by this unit. It is the request's minimum until [`SearchRequest::apply_survey`].
    pub unit: CalendarUnit,
}

impl AutoDateHistogramAggregation {
    pub(crate) fn get_rounding(&self) -> DateRounding {
        let interval = Interval::Calendar(self.unit);
        DateRounding { interval, time_zone: self.time_zone.clone(), offset_milliseconds: 0 }
    }

    /// Raises `unit` until its largest multiple gives few enough buckets from `min` to `max`, in milliseconds.
    fn select_unit(&mut self, min: i64, max: i64) -> Result<()> {
        let min_unit = self.unit;
        for (unit, _, multiples) in AUTO_UNITS.into_iter().skip_while(|entry| entry.0 != min_unit) {
            self.unit = unit;
            let rounding = self.get_rounding().compile()?;
            let max_unit_count = self.max_bucket_count as usize * multiples[multiples.len() - 1];
            check_step(16 * max_unit_count)?;
            if (0..max_unit_count).fold(min, |time, _| rounding.next_bucket(time)) > max {
                break;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignificantTermsAggregation {
    /// It has no `order`.
    pub terms: TermsAggregation,
    /// Selects the background among all rows of the searched indexes.
    pub background_filter: Query,
    /// Only the root reads it, so it is in no message and no cache key.
    #[serde(skip)]
    pub background: Arc<Background>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Background {
    /// The foreground of a top-level aggregation.
    pub(crate) match_count: u64,
    pub(crate) row_count: u64,
    /// Ascending by key.
    term_counts: Vec<(BucketKey, u64)>,
}

impl Background {
    pub(crate) fn count_term(&self, key: &BucketKey) -> u64 {
        self.term_counts
            .binary_search_by_key(&key, |entry| &entry.0)
            .map_or(0, |index| self.term_counts[index].1)
    }
}

fn list_kinds(aggregations: &[Aggregation]) -> Vec<&AggregationKind> {
    let mut kinds = Vec::new();
    visit_aggregations(aggregations, &mut |kind| {
        if matches!(kind, AggregationKind::AutoDateHistogram(_) | AggregationKind::SignificantTerms(_)) {
            kinds.push(kind)
        }
    });
    kinds
}

fn restrict_query(query: Query, filter: &Query) -> Query {
    Query::Bool(BoolQuery { must: vec![query], filter: vec![filter.clone()], ..BoolQuery::default() })
}

impl SearchRequest {
    pub fn needs_survey(&self) -> bool {
        !list_kinds(&self.aggregations).is_empty()
    }

    /// Whether a pass reads rows outside the time range of the query.
    pub fn reads_all_times(&self) -> bool {
        let is_significance = |kind| matches!(kind, &AggregationKind::SignificantTerms(_));
        self.needs_term_listing() || list_kinds(&self.aggregations).into_iter().any(is_significance)
    }

    /// Restricts the matches and every background to the rows that `filter` selects.
    pub fn add_filter(&mut self, filter: &Query) {
        self.query = restrict_query(std::mem::take(&mut self.query), filter);
        if self.needs_survey() {
            let earlier_filter = self.common_background_filter.take();
            let filter =
                earlier_filter.map_or_else(|| filter.clone(), |query| restrict_query(*query, filter));
            self.common_background_filter = Some(Box::new(filter));
        }
    }

    /// The pass over the matches, then one over each background. Each has a copy of the filter, so it is created when it runs.
    pub fn create_survey_requests(&self) -> impl Iterator<Item = Self> + Send + '_ {
        let create_aggregation =
            |name: &str, kind| Aggregation { name: name.to_owned(), kind, children: Vec::new() };
        let create_request = |query, aggregations| Self {
            query,
            size: 0,
            track_total_hits: TrackTotalHits::Exact,
            aggregations,
            partial_fields: self.partial_fields.clone(),
            aliased_indexes: self.aliased_indexes.clone(),
            scans_rows: self.scans_rows,
            ..Self::default()
        };
        let (mut extents, mut significances) = (Vec::new(), Vec::new());
        for kind in list_kinds(&self.aggregations) {
            match kind {
                AggregationKind::AutoDateHistogram(AutoDateHistogramAggregation { source, .. }) => {
                    let kind = AggregationKind::Metric { source: source.clone(), metric: Metric::Stats };
                    extents.push(create_aggregation("auto_date_histogram", kind))
                }
                AggregationKind::SignificantTerms(significance) => significances.push(&**significance),
                _ => {}
            }
        }
        let first_request = create_request(self.query.clone(), extents);
        let create_background_request = move |index: usize| {
            let SignificantTermsAggregation { terms, background_filter, .. } = *significances.get(index)?;
            let query = match &self.common_background_filter {
                Some(filter) => restrict_query(background_filter.clone(), filter),
                None => background_filter.clone(),
            };
            // Without a filter, a term is at least as frequent in the background as in the foreground.
            let min_doc_count = if query == Query::MatchAll { terms.min_doc_count } else { 1 };
            // One more than the limit, so that a longer list is refused and not truncated.
            let terms = TermsAggregation { size: MAX_BUCKETS as u32 + 1, min_doc_count, ..terms.clone() };
            let aggregation = create_aggregation("significant_terms", AggregationKind::Terms(terms));
            Some(create_request(query, vec![aggregation]))
        };
        std::iter::once(first_request).chain((0..).map_while(create_background_request))
    }

    /// `results` are those of [`Self::create_survey_requests`].
    pub fn apply_survey(&mut self, results: Vec<SearchResult>) -> Result<()> {
        let mut backgrounds = results.into_iter();
        let matches = backgrounds.next().unwrap_or_default();
        let match_count = matches.total.map_or(0, |total| total.value);
        let (mut extents, mut pending) =
            (matches.aggregations.into_iter(), Vec::from_iter(self.aggregations.iter_mut().rev()));
        // The order is that of `list_kinds`.
        while let Some(Aggregation { kind, children, .. }) = pending.pop() {
            pending.extend(children.iter_mut().rev());
            match kind {
                AggregationKind::AutoDateHistogram(histogram) => {
                    if let Some(AggregationResult::Stats(extent)) = extents.next()
                        && let Some((min, max)) = extent.min.zip(extent.max)
                    {
                        histogram.select_unit(min as i64, max as i64)?
                    }
                }
                AggregationKind::SignificantTerms(significance) => {
                    let mut result = backgrounds.next().unwrap_or_default();
                    let Some(AggregationResult::Buckets { buckets, .. }) = result.aggregations.pop() else {
                        continue;
                    };
                    let mut term_counts =
                        Vec::from_iter(buckets.into_iter().map(|bucket| (bucket.key, bucket.doc_count)));
                    term_counts.sort_unstable();
                    let row_count = result.total.map_or(0, |total| total.value);
                    significance.background = Arc::new(Background { match_count, row_count, term_counts });
                }
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::codec::measure_message;

    use super::*;
    use crate::{FieldPattern, FieldQuery, Literal, Predicate};

    #[test]
    fn filter_is_not_copied_for_each_background() {
        let significance = SignificantTermsAggregation {
            terms: TermsAggregation::new(ValueSource::new("level")),
            background_filter: Query::MatchAll,
            background: Arc::default(),
        };
        let kind = AggregationKind::SignificantTerms(Box::new(significance));
        let aggregations = vec![Aggregation { name: "a".into(), kind, children: Vec::new() }; 100];
        let mut request = SearchRequest { aggregations, ..SearchRequest::default() };
        let filter = Query::Field(FieldQuery {
            fields: vec![FieldPattern::new("host", 1.0)],
            predicate: Predicate::Terms(vec![Literal::from_text("host-1"); 10_000]),
            tie_breaker: 0.0,
            is_lenient: false,
            checks_date_bounds: false,
        });
        request.add_filter(&filter);
        assert!(measure_message(&request).unwrap() < 3 * measure_message(&filter).unwrap());
        let expected_query = restrict_query(Query::MatchAll, &filter);
        assert_eq!(request.create_survey_requests().filter(|pass| pass.query == expected_query).count(), 101);
    }
}
