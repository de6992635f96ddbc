//! What the searches of one index are expected to cost the whole tier, and how much that counts toward their bound.

use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, TimeRange};
use dunlin_query::SearchRequest;
use dunlin_scheduler::SearchPriority;

/// The weight of one search in the mean cost of its class, and in the share of delayed searches.
const SMOOTHING: f64 = 1.0 / 8.0;
/// The index's searchers are saturated while over half of its searches wait longer than this for cores, or are refused.
const MAX_CORE_WAIT: Duration = Duration::from_millis(100);
/// The cost weight doubles in this time while they are saturated. Otherwise both weights halve in the second.
const WEIGHT_DOUBLING_TIME: Duration = Duration::from_millis(250);
const WEIGHT_HALVING_TIME: Duration = Duration::from_secs(1);
/// The factors by which a replica's refusal and an answer change the weight of a call. At most one search in 20 is then
/// refused after it has started.
const REFUSAL_WEIGHT_FACTOR: f64 = 1.25;
const ANSWER_WEIGHT_FACTOR: f64 = 0.99;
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

/// What a search takes once it has passed its gate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// The CPU time on all searchers.
    pub cost: Duration,
    /// Without the wait for views.
    pub duration: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Weights {
    /// The share of its cost that a search counts, from `MIN_WEIGHT` to 1.
    pub cost_weight: f64,
    /// The permits that a call takes, at least 1.
    pub call_weight: f64,
}

impl Default for Weights {
    fn default() -> Self {
        Self { cost_weight: MIN_WEIGHT, call_weight: 1.0 }
    }
}

#[derive(Default)]
pub(super) struct CostModel {
    mean_usages: HashMap<CostClass, Usage>,
    /// Of the recent searches, those that exceeded `MAX_CORE_WAIT` or were refused by a replica.
    delayed_share: f64,
    weights: Weights,
    update_time: MonotonicTime,
}

impl CostModel {
    /// 0 for a class that has not run.
    pub(super) fn get_mean_usage(&self, class: CostClass) -> Usage {
        self.mean_usages.get(&class).copied().unwrap_or_default()
    }

    /// The `usage` of a search without an answer is a lower bound, so it never lowers the mean.
    pub(super) fn record_usage(&mut self, class: CostClass, usage: Usage, is_answered: bool) {
        let Usage { cost, duration } = self.mean_usages.entry(class).or_insert(usage);
        for (mean, value) in [(cost, usage.cost), (duration, usage.duration)] {
            if is_answered || value > *mean {
                *mean = mean.mul_f64(1.0 - SMOOTHING) + value.mul_f64(SMOOTHING);
            }
        }
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.delayed_share > 0.5
    }

    fn record_delay(&mut self, is_delayed: bool) {
        self.delayed_share += (f64::from(is_delayed) - self.delayed_share) * SMOOTHING;
    }

    pub(super) fn record_answer(&mut self, core_wait: Duration) {
        self.record_delay(core_wait > MAX_CORE_WAIT);
        self.weights.call_weight = (self.weights.call_weight * ANSWER_WEIGHT_FACTOR).max(1.0);
    }

    pub(super) fn record_failure(&mut self, min_core_wait: Duration) {
        if min_core_wait > MAX_CORE_WAIT {
            self.record_delay(true);
        }
    }

    pub(super) fn record_refusal(&mut self, max_call_weight: f64) {
        self.record_delay(true);
        self.weights.call_weight = (self.weights.call_weight * REFUSAL_WEIGHT_FACTOR).min(max_call_weight);
    }

    /// Searches that wait for views or bytes raise no weight, since a tighter bound would only idle the cores.
    pub(super) fn update_weights(&mut self, now: MonotonicTime) -> Weights {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let exponent = match self.is_saturated() {
            // The saturation may be far younger than the previous search.
            true => elapsed.div_duration_f64(WEIGHT_DOUBLING_TIME).min(1.0),
            false => -elapsed.div_duration_f64(WEIGHT_HALVING_TIME),
        };
        let Weights { cost_weight, call_weight } = &mut self.weights;
        *cost_weight = (*cost_weight * exponent.exp2()).clamp(MIN_WEIGHT, 1.0);
        *call_weight = (*call_weight * exponent.min(0.0).exp2()).max(1.0);
        self.weights
    }
}
