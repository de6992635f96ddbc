//! The priority and the expected cost of a search, from what this root has lately answered.
//!
//! A search is a repeat if it differs from an answered one only in the position of its time range, as a dashboard's
//! refresh does. A refused search is not recorded, so its retry keeps its priority.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::{BoundedCache, create_cache};
use dunlin_core::{MonotonicTime, Timestamp};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{Aggregation, AggregationKind, FieldQuery, Predicate, Query, SearchRequest};
use dunlin_scheduler::{ByPriority, FIXED_COST, SearchPriority};
use dunlin_schema::TIMESTAMP_FIELD;
use parking_lot::Mutex;

use crate::routing::{compute_routing_key, hash_message};
use crate::units::mix_hashes;

/// Longer than the refresh interval of most dashboards and alerts.
const REPEAT_PERIOD: Duration = Duration::from_secs(360);
/// The weight of one search in a moving average.
const SMOOTHING: f32 = 1.0 / 64.0;

pub(crate) struct SearchCosts {
    /// By `hash_search`: when the search was last answered, and its cost in seconds.
    answers: BoundedCache<u64, (MonotonicTime, f32)>,
    averages: Mutex<Averages>,
}

/// In seconds.
#[derive(Default)]
struct Averages {
    costs: ByPriority<Option<f32>>,
    /// A geometric mean, which a few scans hardly raise.
    typical_cost: Option<f32>,
}

#[derive(Clone, Copy)]
pub(crate) struct SearchEstimate {
    key: u64,
    pub priority: SearchPriority,
    /// The mean of its priority.
    pub cost_seconds: f32,
}

fn hash_query(query: &Query) -> u64 {
    match query {
        Query::Bool(query) => [&query.must, &query.filter, &query.should, &query.must_not]
            .into_iter()
            .fold(0, |hash, clauses| clauses.iter().map(hash_query).fold(mix_hashes(hash, 1), mix_hashes)),
        Query::ConstantScore(query) | Query::Boost { query, .. } => hash_query(query),
        Query::Field(FieldQuery { predicate: Predicate::Range { .. }, fields, .. })
            if fields.iter().all(|field| field.pattern == TIMESTAMP_FIELD) =>
        {
            0
        }
        Query::Computed(filter) if filter.find_range_field() == Some(TIMESTAMP_FIELD) => 0,
        _ => hash_message(query),
    }
}

fn hash_aggregations(aggregations: &[Aggregation]) -> u64 {
    aggregations.iter().fold(0, |hash, aggregation| {
        let own_hash = match &aggregation.kind {
            AggregationKind::DateHistogram(histogram) => hash_message(&histogram.rounding),
            kind => hash_message(kind),
        };
        mix_hashes(hash ^ own_hash, hash_aggregations(&aggregation.children))
    })
}

/// `range_age` is the time since the start of the searched range. A zoom changes its magnitude.
fn hash_search(indexes: &[Arc<IndexMetadata>], request: &SearchRequest, range_age: Timestamp) -> u64 {
    let page = (request.from, request.size, &request.search_after, range_age.max(1).ilog2());
    [hash_message(&page), hash_query(&request.query), hash_aggregations(&request.aggregations)]
        .into_iter()
        .fold(compute_routing_key(indexes), mix_hashes)
}

impl Default for SearchCosts {
    fn default() -> Self {
        Self { answers: create_cache(4 << 20, |_| 0), averages: Mutex::default() }
    }
}

impl SearchCosts {
    pub(crate) fn estimate_search(
        &self,
        indexes: &[Arc<IndexMetadata>],
        request: &SearchRequest,
        range_age: Timestamp,
        now: MonotonicTime,
    ) -> SearchEstimate {
        let key = hash_search(indexes, request, range_age);
        let (answer, averages) = (self.answers.get(&key), self.averages.lock());
        let priority = match answer.filter(|(time, _)| now - *time < REPEAT_PERIOD) {
            None if request.size > 0 => SearchPriority::FirstHits,
            None => SearchPriority::FirstAggregation,
            Some((_, cost)) if Some(cost) < averages.typical_cost => SearchPriority::CheapRepeat,
            Some(_) => SearchPriority::CostlyRepeat,
        };
        let cost_seconds =
            averages.costs[priority].or(averages.typical_cost).unwrap_or(FIXED_COST.as_secs_f32());
        SearchEstimate { key, priority, cost_seconds }
    }

    pub(crate) fn record_answer(&self, estimate: SearchEstimate, cpu_time: Duration, now: MonotonicTime) {
        let cost = (cpu_time + FIXED_COST).as_secs_f32();
        self.answers.insert(estimate.key, (now, cost));
        let Averages { costs, typical_cost } = &mut *self.averages.lock();
        costs[estimate.priority] =
            Some(costs[estimate.priority].map_or(cost, |mean| mean + (cost - mean) * SMOOTHING));
        *typical_cost = Some(typical_cost.map_or(cost, |mean| mean * (cost / mean).powf(SMOOTHING)));
    }
}

#[cfg(test)]
mod tests {
    use dunlin_query::{BoolQuery, Literal, RangeBound};

    use super::*;

    const MINUTE: Timestamp = 60_000_000_000;

    fn create_search(size: u32, start_time: u32, min_duration: u32) -> SearchRequest {
        let create_range = |field: &str, value: u32| {
            let bound = RangeBound {
                value: Literal::from_text(value.to_string()),
                is_inclusive: true,
                is_normalized: false,
            };
            Query::from_predicate(field, Predicate::Range { lower: Some(bound), upper: None })
        };
        let filter = vec![create_range(TIMESTAMP_FIELD, start_time), create_range("duration", min_duration)];
        SearchRequest {
            size,
            query: Query::Bool(BoolQuery { filter, ..BoolQuery::default() }),
            ..SearchRequest::default()
        }
    }

    #[test]
    fn only_an_answered_search_with_a_moved_time_range_is_a_repeat() {
        let (costs, now) = (SearchCosts::default(), MonotonicTime::default());
        let get_priority = |request| costs.estimate_search(&[], &request, 15 * MINUTE, now).priority;
        assert_eq!(get_priority(create_search(10, 0, 0)), SearchPriority::FirstHits);
        for (request, milliseconds) in
            [(create_search(10, 0, 0), 3), (create_search(0, 0, 1), 20), (create_search(0, 0, 2), 1)]
        {
            let estimate = costs.estimate_search(&[], &request, 15 * MINUTE, now);
            assert_eq!(get_priority(request), estimate.priority);
            costs.record_answer(estimate, Duration::from_millis(milliseconds), now);
        }
        assert_eq!(get_priority(create_search(0, 10, 1)), SearchPriority::CostlyRepeat);
        assert_eq!(get_priority(create_search(0, 10, 2)), SearchPriority::CheapRepeat);
        for (min_duration, range_age, now) in
            [(3, 15 * MINUTE, now), (1, 2 * MINUTE, now), (1, 15 * MINUTE, now + REPEAT_PERIOD)]
        {
            let estimate = costs.estimate_search(&[], &create_search(0, 0, min_duration), range_age, now);
            assert_eq!(estimate.priority, SearchPriority::FirstAggregation);
        }
    }
}
