//! What is recorded for the loss of a zone, a slow store and a sudden surge, and their targets.

use super::disturbance::{Disturbance, SEARCHER_START_DELAY_MS};
use super::generator::Exchange;
use super::query::SearchClass;
use super::results::{Counter, Results, Series, is_refusal};
use super::zones::is_in_lost_zone;
use crate::table::Figure;
use crate::table::Target::{self, AtLeast, AtMost};

/// The signal has a target from this long after the start of the ramp, until a new searcher can have started.
const SIGNAL_SETTLING_MS: f64 = 20_000.0;
/// The signal aims at this CPU utilization, and at no fewer searchers than this (docs/operations.md).
const TARGET_UTILIZATION: f64 = 0.6;
const MIN_SEARCHER_COUNT: f64 = 2.0;

/// Times are in milliseconds from the start of the timeline.
pub struct CompletedRequest {
    /// The node that got the first attempt.
    pub backend_index: usize,
    pub scheduled_ms: f64,
    pub completed_ms: f64,
    /// Infinite if it failed.
    pub latency_ms: f64,
}

pub fn record_zone_request(results: &mut Results, request: &CompletedRequest) {
    let Some(disturbance) = results.settings.disturbance.filter(|disturbance| disturbance.is_zone_loss())
    else {
        return;
    };
    let period_ms = disturbance.get_period_ms(&results.settings.get_timeline());
    if request.completed_ms >= period_ms.start
        && request.scheduled_ms < period_ms.end
        && !is_in_lost_zone(request.backend_index)
    {
        results.record_latency(Series::OtherZoneRequest, request.latency_ms);
    }
}

pub fn record_disturbed_search(results: &mut Results, exchange: &Exchange, request: &CompletedRequest) {
    let Some(disturbance) = results.settings.disturbance else { return };
    let (timeline, class) = (results.settings.get_timeline(), exchange.search.class);
    let is_in_period = disturbance.get_period_ms(&timeline).contains(&request.scheduled_ms);
    match disturbance {
        // The second set of hot services is first searched during the disturbance.
        Disturbance::Brownout | Disturbance::SlowDataPrefix
            if is_in_period && timeline.get_hot_set_index(request.scheduled_ms) == 0 =>
        {
            results.add_count(
                Counter::FailedCachedSearches,
                (class.is_repeated() && exchange.response.is_err()).into(),
            );
        }
        Disturbance::SuddenSurge => {
            if is_in_period && !class.is_repeated() && class != SearchClass::MultiDay {
                results.record_latency(Series::FirstTimeSearch, request.latency_ms);
            }
            if exchange.response.as_ref().is_err_and(is_refusal) {
                results.record_latency(Series::Refusal, request.completed_ms - request.scheduled_ms);
            }
        }
        _ => record_zone_request(results, request),
    }
}

pub fn list_disturbance_figures(results: &Results) -> Vec<Figure> {
    let build_latency = |name: &str, series, quantile, limit_ms| {
        Figure::new(name, results.merge_series(&[series]).get_quantile_ms(quantile), "ms", AtMost(limit_ms))
    };
    match results.settings.disturbance {
        Some(disturbance) if disturbance.is_zone_loss() => {
            let failure_count = results.merge_series(&[Series::OtherZoneRequest]).failure_count as f64;
            let removed_count = results.removed_healthy_node_count.map(|count| count as f64);
            vec![
                build_latency(
                    "Zone loss: slowest request via other zones",
                    Series::OtherZoneRequest,
                    1.0,
                    4_000.0,
                ),
                Figure::new(
                    "Zone loss: failed requests via other zones",
                    Some(failure_count),
                    "",
                    AtMost(0.0),
                ),
                Figure::new(
                    "Zone loss: cut off until unready",
                    results.cut_off_zone_ready_ms,
                    "ms",
                    AtMost(10_000.0),
                ),
                Figure::new("Zone loss: healthy nodes removed", removed_count, "", AtMost(0.0)),
            ]
        }
        Some(Disturbance::Brownout | Disturbance::SlowDataPrefix) => {
            let failure_count = results.get_count(Counter::FailedCachedSearches) as f64;
            vec![Figure::new(
                "Slow store: failed searches of cached data",
                Some(failure_count),
                "",
                AtMost(0.0),
            )]
        }
        Some(Disturbance::SuddenSurge) => {
            let timeline = results.settings.get_timeline();
            // By the last fifth of the plateau the tier has grown, so its CPU use is that of the whole load.
            let core_count = results
                .compute_search_core_count((timeline.get_plateau_time_ms(0.8), timeline.scale_in_start_ms));
            let needed_count =
                core_count.map(|count| (count / TARGET_UTILIZATION).ceil().max(MIN_SEARCHER_COUNT));
            let signals = results.desired_searcher_counts.iter().filter(|(elapsed_ms, _)| {
                (SIGNAL_SETTLING_MS..SEARCHER_START_DELAY_MS).contains(&(elapsed_ms - timeline.ramp_start_ms))
            });
            let ratios = signals.filter_map(|(_, desired_count)| Some(*desired_count as f64 / needed_count?));
            let overload = core_count.map(|count| count / results.settings.normal_searcher_count as f64);
            vec![
                Figure::new("Sudden surge: load over the normal tier's capacity", overload, "", Target::None),
                build_latency(
                    "Sudden surge: first-time searches p99",
                    Series::FirstTimeSearch,
                    0.99,
                    1_000.0,
                ),
                build_latency("Sudden surge: slowest refusal", Series::Refusal, 1.0, 250.0),
                Figure::new(
                    "Sudden surge: lowest signal over the need",
                    ratios.clone().reduce(f64::min),
                    "",
                    AtLeast(0.8),
                ),
                Figure::new(
                    "Sudden surge: highest signal over the need",
                    ratios.reduce(f64::max),
                    "",
                    AtMost(1.5),
                ),
            ]
        }
        _ => Vec::new(),
    }
}
