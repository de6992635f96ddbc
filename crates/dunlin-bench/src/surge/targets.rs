//! Derives the figures of a run and sets each beside its target.

use super::costs::{FILL_COUNTERS, SENT_BYTE_COUNTERS, Tier, compute_fill_bytes_per_line};
use super::disturbance::Disturbance;
use super::disturbance_targets::list_disturbance_figures;
use super::isolation::find_worst_phase;
use super::options::{Profile, Settings};
use super::query::SearchClass;
use super::readers::NEW_SEARCHER_WINDOW_MS;
use super::results::{ClusterSample, Counter, Results, SecondLatencies, Series};
use super::timeline::SURGE_FACTOR;
use crate::latency::LatencyHistogram;
use crate::metrics::{StoreSample, TierSample};
use crate::table::Figure;
use crate::table::Target::{self, AtLeast, AtMost};

const MEGABYTE: f64 = (1 << 20) as f64;
const MAX_SEARCH_SEND_LAG_MS: f64 = 25.0;
const MAX_BULK_SEND_LAG_MS: f64 = 50.0;
const WINDOW_SECONDS: usize = 10;
/// The searchers' CPU time per search on the plateau of `local`, in 0.5.0 (journal/where-time-goes.md).
const LOCAL_CPU_MS_PER_SEARCH: f64 = 5.4;

/// The targets that depend on the profile, the search rate or the disturbance.
struct Limits {
    search_p99: Target,
    search_p50: Target,
    worst_window: Target,
    class_p99: Target,
    failed_searches: Target,
    failed_bulks: Target,
    throttled_percent: Target,
    acknowledgement_p99: Target,
    added_acknowledgement_percent: Target,
    worst_acknowledgement_window: Target,
    fill_bytes_per_line: Target,
    view_checks_per_search: Target,
    cpu_per_search: Target,
}

impl Limits {
    fn for_settings(settings: &Settings) -> Self {
        let Settings { profile, disturbance, .. } = *settings;
        let (p99_ms, window_ms, fill_bytes, view_checks) = match profile {
            Profile::Smoke => (None, None, None, None),
            Profile::Local => (Some(50.0), Some(500.0), None, None),
            Profile::Tenth => (Some(100.0), Some(500.0), Some(350.0), Some(0.8)),
            Profile::HotIndex => (Some(250.0), Some(1_000.0), None, None),
            Profile::Curlew => (Some(250.0), Some(1_000.0), Some(800.0), Some(1.5)),
        };
        let is_tripled = profile == Profile::Tenth
            && settings.search_rate >= 3.0 * Settings::for_profile(profile).search_rate;
        // These runs have a p99 of 250 ms in place of the surge's three latency targets.
        let has_only_p99 =
            is_tripled || matches!(disturbance, Some(Disturbance::Stalls | Disturbance::StickyClients));
        let class_p99_ms = p99_ms.map(|limit_ms| if limit_ms < 250.0 { 200.0 } else { 500.0 });
        let p99_ms = p99_ms.map(|limit_ms| if has_only_p99 { 250.0 } else { limit_ms });
        let build_target = |limit: Option<f64>| limit.map_or(Target::None, AtMost);
        let build_target_unless =
            |excluded, limit| build_target((disturbance != Some(excluded)).then_some(limit));
        // Requests via such a zone may fail, and a client cannot tell which searches need the slow store's bytes.
        let has_unreachable_zone =
            matches!(disturbance, Some(Disturbance::ZoneCutOff | Disturbance::ZoneLossy));
        let has_slow_reads = matches!(disturbance, Some(Disturbance::SlowDataPrefix | Disturbance::Brownout));
        Self {
            search_p99: build_target(p99_ms),
            search_p50: build_target(p99_ms.and(Some(20.0)).filter(|_| !has_only_p99)),
            worst_window: build_target(window_ms.filter(|_| !has_only_p99)),
            class_p99: build_target(class_p99_ms),
            failed_searches: build_target((!has_unreachable_zone && !has_slow_reads).then_some(0.0)),
            failed_bulks: build_target((!has_unreachable_zone).then_some(0.0)),
            throttled_percent: build_target_unless(Disturbance::OneLimit, 0.1),
            acknowledgement_p99: build_target_unless(Disturbance::Stalls, 400.0),
            added_acknowledgement_percent: build_target_unless(Disturbance::Stalls, 10.0),
            worst_acknowledgement_window: build_target_unless(Disturbance::Stalls, 600.0),
            fill_bytes_per_line: build_target(if settings.is_sparse {
                fill_bytes
            } else {
                (profile == Profile::Tenth).then_some(700.0)
            }),
            view_checks_per_search: build_target(view_checks),
            cpu_per_search: build_target(
                (profile == Profile::Tenth && !settings.is_sparse).then_some(2.0 * LOCAL_CPU_MS_PER_SEARCH),
            ),
        }
    }
}

/// Whether a second from `start` to before `end` lies in the exempt period of the disturbance.
fn overlaps_exempt_period(results: &Results, start: usize, end: usize) -> bool {
    let period_ms = results.settings.get_exempt_period_ms();
    start as f64 * 1e3 < period_ms.end && end as f64 * 1e3 > period_ms.start
}

/// The highest p99 of a window that starts at `start_ms` or later.
fn find_worst_window_ms(
    results: &Results,
    start_ms: f64,
    get_histogram: fn(&SecondLatencies) -> &LatencyHistogram,
) -> Option<f64> {
    let first_second = (start_ms / 1e3) as usize;
    (first_second..=results.seconds.len().saturating_sub(WINDOW_SECONDS).max(first_second))
        .filter(|&start| !overlaps_exempt_period(results, start, start + WINDOW_SECONDS))
        .filter_map(|start| {
            get_histogram(&results.merge_seconds(start, start + WINDOW_SECONDS)).get_quantile_ms(0.99)
        })
        .reduce(f64::max)
}

/// A generator is saturated if it sent late by a tenth or so of the latency targets, or not at all.
pub fn is_generator_saturated(results: &Results) -> bool {
    let get_lag_ms = |series| results.merge_series(&[series]).get_quantile_ms(0.99).unwrap_or(0.0);
    get_lag_ms(Series::SearchSendLag) > MAX_SEARCH_SEND_LAG_MS
        || get_lag_ms(Series::BulkSendLag) > MAX_BULK_SEND_LAG_MS
        || results.get_count(Counter::UnsentRequests) > 0
}

fn compute_ratio(numerator: Option<f64>, denominator: Option<f64>) -> Option<f64> {
    Some(numerator? / denominator?)
}

pub fn list_target_figures(results: &Results) -> Vec<Figure> {
    let settings = &results.settings;
    let timeline = settings.get_timeline();
    let surge = (timeline.ramp_start_ms, timeline.end_ms);
    let plateau = (timeline.plateau_start_ms, timeline.scale_in_start_ms);
    let get_count = |counter| Some(results.get_count(counter) as f64);
    let limits = Limits::for_settings(settings);
    let build_latency = |name: &str, series: &[Series], quantile: f64, target: Target| {
        Figure::new(name, results.merge_series(series).get_quantile_ms(quantile), "ms", target)
    };
    let merge_period = |(start_ms, end_ms): (f64, f64)| {
        results.merge_seconds((start_ms / 1e3) as usize, (end_ms / 1e3) as usize)
    };
    let recent = SearchClass::RECENT.map(SearchClass::get_series);
    // If the settling time is the whole normal phase, the target applies to its last window.
    let last_window_ms = (timeline.ramp_start_ms - WINDOW_SECONDS as f64 * 1e3).max(0.0);
    let settling_ms = settings.get_cold_start_settling_ms();
    let settling_ms = if settings.is_sparse { settling_ms } else { settling_ms.min(last_window_ms) };
    let settled_ms = merge_period((settling_ms, timeline.ramp_start_ms)).searches.get_quantile_ms(0.99);
    let new_searcher_seconds = settings.get_new_searcher_settling_ms() / 1e3;
    let mut figures = vec![
        build_latency("Surge, searches up to 1 h: p99", &recent, 0.99, limits.search_p99),
        build_latency("Surge, searches up to 1 h: p50", &recent, 0.5, limits.search_p50),
        Figure::new(
            "Surge, worst 10 s window: p99",
            find_worst_window_ms(results, timeline.ramp_start_ms, |second| &second.searches),
            "ms",
            limits.worst_window,
        ),
        Figure::new("Wrong or stale answers, lost lines", get_count(Counter::Violations), "", AtMost(0.0)),
        Figure::new(
            "Failed or partial searches",
            get_count(Counter::FailedSearches),
            "",
            limits.failed_searches,
        ),
        Figure::new(
            "Cold start: failed searches",
            get_count(Counter::FailedNormalPhaseSearches),
            "",
            AtMost(0.0),
        ),
        Figure::new(
            format!("Cold start: p99 from {} s to the surge", settling_ms / 1e3),
            settled_ms,
            "ms",
            limits.search_p99,
        ),
    ];
    for class in SearchClass::list_classes(settings.is_sparse) {
        let target = match class {
            SearchClass::WideTrace => AtMost(250.0),
            SearchClass::WideErrors => AtMost(1_000.0),
            SearchClass::MultiDay => continue,
            _ => limits.class_p99,
        };
        figures.push(build_latency(
            &format!("Class {}: p99", class.get_name()),
            &[class.get_series()],
            0.99,
            target,
        ));
    }

    let normal_cpu = results.compute_rate(plateau, |sample| sample.normal_searchers.cpu_seconds);
    let surge_cpu = results.compute_rate(plateau, |sample| sample.surge_searchers.cpu_seconds);
    let new_cpu_percent = surge_cpu.zip(normal_cpu).map(|(surge, normal)| 100.0 * surge / (surge + normal));
    let compute_store_rate = |get_value: fn(&StoreSample) -> Option<f64>| {
        results.compute_rate(surge, |sample| get_value(sample.store.as_ref()?))
    };
    let throttled_percent = compute_ratio(
        compute_store_rate(|store| Some(100.0 * store.throttled_count)),
        compute_store_rate(|store| Some(store.request_count)),
    );
    let last_store = results.samples.iter().rev().find_map(|sample| sample.store.as_ref());
    let reads_per_byte = last_store.and_then(|store| Some(store.bytes_read / store.unique_bytes_read?));
    let reread_mb = last_store.and_then(|store| Some(store.bytes_read_more_than_twice? / MEGABYTE));
    let indexer_count = settings.indexer_count as f64;
    let put_rate = compute_store_rate(|store| Some(store.put_count)).map(|rate| rate / indexer_count);
    let added_bulk_percent = find_worst_phase(results, |costs, baseline| {
        Some(100.0 * (costs.acknowledgement_p99_ms? / baseline.acknowledgement_p99_ms? - 1.0))
    });
    let added_indexer_percent = find_worst_phase(results, |costs, baseline| {
        Some(100.0 * (costs.cores_per_indexer? - baseline.cores_per_indexer?))
    });
    let bulks = [Series::OneServiceBulk, Series::ManyServiceBulk];
    let startup_ms = results.searcher_startup.get_quantile_ms(1.0);
    figures.extend([
        build_latency("Bystander services: p99", &[Series::Bystander], 0.99, limits.class_p99),
        build_latency("Multi-day: p99", &[Series::MultiDay], 0.99, AtMost(2_000.0)),
        Figure::new("New searcher: slowest start", startup_ms, "ms", AtMost(1_500.0)),
        build_latency(
            &format!(
                "New searcher: p99, {new_searcher_seconds} to {} s after start",
                new_searcher_seconds + NEW_SEARCHER_WINDOW_MS / 1e3
            ),
            &[Series::NewSearcher],
            0.99,
            limits.search_p99,
        ),
        Figure::new("New searchers: share of plateau search CPU", new_cpu_percent, "%", AtLeast(70.0)),
        Figure::new("Store: throttled requests", throttled_percent, "%", limits.throttled_percent),
        Figure::new("Store: mean reads per byte that was read", reads_per_byte, "", AtMost(2.0)),
        Figure::new("Store: bytes read more than twice", reread_mb, "MB", AtMost(0.0)),
        build_latency("Acknowledgement: p99", &bulks, 0.99, limits.acknowledgement_p99),
        build_latency("Acknowledgement, one service: p50", &[Series::OneServiceBulk], 0.5, AtMost(250.0)),
        Figure::new("Failed or refused bulks", get_count(Counter::FailedBulks), "", limits.failed_bulks),
        Figure::new("Store: PUTs per indexer", put_rate, "/s", AtMost(35.0)),
        Figure::new("Indexer CPU over --baseline, of one core", added_indexer_percent, "%", AtMost(25.0)),
        Figure::new(
            "Acknowledgement p99 over --baseline",
            added_bulk_percent,
            "%",
            limits.added_acknowledgement_percent,
        ),
        Figure::new(
            "Acknowledgement, worst window from empty caches on: p99",
            find_worst_window_ms(results, 0.0, |second| &second.bulks),
            "ms",
            limits.worst_acknowledgement_window,
        ),
        build_latency("Acknowledged to searchable: p99", &[Series::Freshness], 0.99, AtMost(1_500.0)),
        build_latency("Acknowledged to searchable: maximum", &[Series::Freshness], 1.0, AtMost(5_000.0)),
        build_latency(
            "Indexer fault: its shards' slowest write",
            &[Series::FaultedShardBulk],
            1.0,
            AtMost(4_000.0),
        ),
        build_latency(
            "Indexer fault: its shards' slowest search",
            &[Series::FaultedShardSearch],
            1.0,
            AtMost(4_000.0),
        ),
    ]);

    let fault_second = (timeline.get_searcher_fault_ms() / 1e3) as usize;
    let fault_window = results.merge_seconds(fault_second, fault_second + WINDOW_SECONDS).searches;
    let fault_window_ms = settings.searcher_fault.and(fault_window.get_quantile_ms(0.99));
    let find_peak_mb = |get_tier: fn(&ClusterSample) -> &TierSample| {
        let sizes = results.samples.iter().filter_map(|sample| get_tier(sample).max_resident_bytes);
        sizes.reduce(f64::max).map(|bytes| bytes / MEGABYTE)
    };
    let indexer_mb = find_peak_mb(|sample| &sample.indexers);
    let normal_searcher_mb = find_peak_mb(|sample| &sample.normal_searchers);
    let surge_searcher_mb = find_peak_mb(|sample| &sample.surge_searchers);
    let budgets = results.searcher_memory_budget_bytes;
    let [normal_budget, surge_budget] =
        budgets.map_or([Target::None; 2], |budgets| budgets.map(|bytes| AtMost(bytes / MEGABYTE)));
    let acknowledged_fraction = compute_ratio(
        get_count(Counter::DisturbedAcknowledgedLines),
        get_count(Counter::DisturbedScheduledLines),
    );
    let goodput_percent =
        compute_ratio(acknowledged_fraction, results.allowed_write_fraction).map(|ratio| 100.0 * ratio);
    let fill_bytes = compute_fill_bytes_per_line(results);
    let sent_bytes =
        SENT_BYTE_COUNTERS.iter().map(|name| Tier::Indexers.compute_cost_per_line(results, name)).sum();
    let view_check_count = Tier::Searchers.compute_cost_per_search(results, "view_checks");
    let cpu_ms = results
        .compute_search_core_count(plateau)
        .map(|count| count * 1e3 / (settings.search_rate * SURGE_FACTOR));
    figures.extend([
        Figure::new("Plateau searcher CPU per search", cpu_ms, "ms", limits.cpu_per_search),
        Figure::new("Searcher fault: p99 of the next 10 s", fault_window_ms, "ms", limits.worst_window),
        Figure::new("Limited store: goodput, of what it allows", goodput_percent, "%", AtLeast(80.0)),
        Figure::new("Fill bytes per ingested line", fill_bytes, "B", limits.fill_bytes_per_line),
        Figure::new("View checks per search", view_check_count, "", limits.view_checks_per_search),
        Figure::new("Bytes sent by indexers per line", sent_bytes, "B", AtMost(1_000.0)),
        Figure::new("Indexer: peak resident memory", indexer_mb, "MB", AtMost(2_048.0)),
        Figure::new("Searcher: peak resident memory", normal_searcher_mb, "MB", normal_budget),
        Figure::new("New searcher: peak resident memory", surge_searcher_mb, "MB", surge_budget),
        Figure::new(
            "Idle searcher: resident memory",
            results.idle_searcher_bytes.map(|b| b / MEGABYTE),
            "MB",
            AtMost(30.0),
        ),
        Figure::new("40,000 idle indexes: indexer memory each", None, "KB", AtMost(2.0)),
        Figure::new(
            "Processes that exited unexpectedly",
            get_count(Counter::UnexpectedExits),
            "",
            AtMost(0.0),
        ),
    ]);
    figures.extend(list_disturbance_figures(results));
    figures
}

/// The scale of the run and the state of the generator.
pub fn list_context_figures(results: &Results) -> Vec<Figure> {
    let timeline = results.settings.get_timeline();
    let plateau = (timeline.plateau_start_ms, timeline.scale_in_start_ms);
    let get_count = |counter| Some(results.get_count(counter) as f64);
    let get_p99_ms = |series| results.merge_series(&[series]).get_quantile_ms(0.99);
    let plateau_rate = results.settings.search_rate * SURGE_FACTOR;
    let search_cores = results.compute_search_core_count(plateau);
    let stored_bytes =
        results.samples.iter().rev().find_map(|sample| Some(sample.store.as_ref()?.stored_bytes));
    let line_count = get_count(Counter::AcknowledgedLines);
    let values = [
        ("Plateau search rate", Some(plateau_rate), "/s"),
        ("Plateau searcher CPU", search_cores, "cores"),
        ("Plateau searches per searcher CPU-second", compute_ratio(Some(plateau_rate), search_cores), ""),
        ("Plateau indexer CPU", results.compute_rate(plateau, |sample| sample.indexers.cpu_seconds), "cores"),
        ("Normal phase, searches up to 1 h: p99", get_p99_ms(Series::NormalPhaseSearch), "ms"),
        ("Searches", get_count(Counter::Searches), ""),
        (
            "Mean response size",
            compute_ratio(get_count(Counter::ResponseBytes), get_count(Counter::Searches)),
            "B",
        ),
        ("Answers checked, with probes and audit", get_count(Counter::CheckedAnswers), ""),
        ("Services whose audit count was right", get_count(Counter::AuditedServices), ""),
        ("Acknowledged lines", line_count, ""),
        ("Mean line size", compute_ratio(get_count(Counter::AcknowledgedBytes), line_count), "B"),
        ("Stored bytes per line, with garbage", compute_ratio(stored_bytes, line_count), "B"),
        ("Lines before the timeline", Some(results.preloaded_line_count as f64), ""),
        ("Preload duration", Some(results.preload_seconds), "s"),
        ("Requests refused with 429 while that was allowed", get_count(Counter::AllowedRefusals), ""),
        ("Searches retried by the balancer", get_count(Counter::RetriedSearches), ""),
        ("Bulks retried by the balancer", get_count(Counter::RetriedBulks), ""),
        ("Stored duplicate or unacknowledged lines", get_count(Counter::ExtraLines), ""),
        (
            "Generator: mean CPU, with the oracle",
            Some(results.generator_cpu_seconds * 1e3 / timeline.end_ms),
            "cores",
        ),
    ];
    let mut figures: Vec<Figure> =
        values.into_iter().map(|(name, value, unit)| Figure::new(name, value, unit, Target::None)).collect();
    for (tier, names) in [(Tier::Searchers, FILL_COUNTERS), (Tier::Indexers, SENT_BYTE_COUNTERS)] {
        figures.extend(names.map(|name| {
            let byte_count = tier.compute_cost_per_line(results, name);
            Figure::new(format!("{tier:?}: {name} per line"), byte_count, "B", Target::None)
        }));
    }
    figures.extend([
        Figure::new(
            "Generator: search send lag p99",
            get_p99_ms(Series::SearchSendLag),
            "ms",
            AtMost(MAX_SEARCH_SEND_LAG_MS),
        ),
        Figure::new(
            "Generator: bulk send lag p99",
            get_p99_ms(Series::BulkSendLag),
            "ms",
            AtMost(MAX_BULK_SEND_LAG_MS),
        ),
        Figure::new("Generator: requests not sent", get_count(Counter::UnsentRequests), "", AtMost(0.0)),
    ]);
    figures
}
