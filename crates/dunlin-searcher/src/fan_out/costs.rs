//! What the searches of one index are expected to cost the whole tier, and how much that counts toward their bound.

use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, TimeRange};
use dunlin_query::SearchRequest;
use dunlin_scheduler::SearchPriority;

/// The weight of one search in the mean cost of its class.
const SMOOTHING: f64 = 1.0 / 8.0;
/// The cost weight doubles in this time while the tier is congested, and otherwise halves in the second.
const WEIGHT_DOUBLING_TIME: Duration = Duration::from_millis(250);
const WEIGHT_HALVING_TIME: Duration = Duration::from_secs(2);
/// At this weight, a search of 10 s counts as one of 40 ms.
const MIN_WEIGHT: f64 = 1.0 / 256.0;

/// There are at most 512.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Default)]
pub(crate) struct CostClass {
    priority: SearchPriority,
    has_aggregations: bool,
    has_field_pattern: bool,
    /// The logarithm to base 4 of the length of the time range.
    range_magnitude: u32,
}

impl CostClass {
    pub(crate) fn new(request: &SearchRequest, priority: SearchPriority, time_range: TimeRange) -> Self {
        let mut has_field_pattern = false;
        request.query.visit_field_queries(&mut |query| {
            has_field_pattern |= query.fields.iter().any(|field| field.pattern.contains('*'));
        });
        Self {
            priority,
            has_aggregations: !request.aggregations.is_empty(),
            has_field_pattern,
            range_magnitude: time_range.end.abs_diff(time_range.start).max(1).ilog(4),
        }
    }
}

#[derive(Default)]
pub(super) struct CostModel {
    mean_costs: HashMap<CostClass, Duration>,
    /// From `MIN_WEIGHT` to 1 after the first update, and the time of the last.
    weight: (f64, MonotonicTime),
}

impl CostModel {
    /// 0 for a class that has not run.
    pub(super) fn get_mean_cost(&self, class: CostClass) -> Duration {
        self.mean_costs.get(&class).copied().unwrap_or_default()
    }

    /// The `cost` of a search without an answer is a lower bound, so it never lowers the mean.
    pub(super) fn record_cost(&mut self, class: CostClass, cost: Duration, is_answered: bool) {
        let mean = self.mean_costs.entry(class).or_insert(cost);
        if is_answered || cost > *mean {
            *mean = mean.mul_f64(1.0 - SMOOTHING) + cost.mul_f64(SMOOTHING);
        }
    }

    /// Returns the share of its cost that a search counts now. It rises only while the tier is congested, so searches
    /// that mostly wait for the store do not hold each other up.
    pub(super) fn update_weight(&mut self, is_congested: bool, now: MonotonicTime) -> f64 {
        let (weight, elapsed) = (self.weight.0, now - self.weight.1);
        let exponent = match is_congested {
            // The congestion may be far younger than the previous search.
            true => elapsed.div_duration_f64(WEIGHT_DOUBLING_TIME).min(1.0),
            false => -elapsed.div_duration_f64(WEIGHT_HALVING_TIME),
        };
        self.weight = ((weight * exponent.exp2()).clamp(MIN_WEIGHT, 1.0), now);
        self.weight.0
    }
}
