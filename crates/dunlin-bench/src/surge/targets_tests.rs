use super::costs::{FILL_COUNTERS, format_rpc_table};
use super::disturbance::{Disturbance, select_slow_nodes};
use super::disturbance_targets::{CompletedRequest, record_disturbed_search};
use super::generator::Exchange;
use super::isolation::{measure_ingest_costs, read_baseline};
use super::options::{Profile, Settings};
use super::query::{Search, SearchClass};
use super::report::{print_report, write_report};
use super::results::{ClusterSample, Counter, Results};
use super::targets::list_target_figures;
use crate::table::Figure;

fn create_results(profile: Profile, disturbance: Option<Disturbance>) -> Results {
    Results::new(&Settings { disturbance, ..Settings::for_sparse_profile(profile) }, 0)
}

fn find_figure(results: &Results, name: &str) -> Figure {
    list_target_figures(results).into_iter().find(|figure| figure.name.contains(name)).unwrap()
}

#[test]
fn targets_depend_on_profile_rate_and_disturbance() {
    let list_targets = |results: &Results| {
        ["1 h: p99", "worst 10 s", "Bystander", "Fill bytes"].map(|name| find_figure(results, name).target)
    };
    let mut results = create_results(Profile::Tenth, Some(Disturbance::SlowNodes));
    assert_eq!(list_targets(&results), ["<= 100 ms", "<= 500 ms", "<= 200 ms", "<= 350 B"]);
    results.settings.search_rate *= 3.0;
    for results in [results, create_results(Profile::Tenth, Some(Disturbance::Stalls))] {
        assert_eq!(list_targets(&results), ["<= 250 ms", "", "<= 200 ms", "<= 350 B"]);
    }
    let results = create_results(Profile::Curlew, None);
    assert_eq!(list_targets(&results), ["<= 250 ms", "<= 1000 ms", "<= 500 ms", "<= 800 B"]);
    let list_full_hour_targets = |profile| list_targets(&Results::new(&Settings::for_profile(profile), 0));
    assert_eq!(list_full_hour_targets(Profile::Local), ["<= 50 ms", "<= 500 ms", "<= 200 ms", ""]);
    assert_eq!(list_full_hour_targets(Profile::Tenth)[3], "<= 700 B");
}

/// The first of each pair applies before the ramp, and the second from then on.
fn create_ingest_results(acknowledgements_ms: [f64; 2], cores_per_indexer: [f64; 2]) -> Results {
    let (mut results, mut cpu_seconds) = (create_results(Profile::Tenth, None), 0.0);
    for second in 0..420 {
        let (elapsed_ms, index) = (f64::from(second) * 1e3, usize::from(second >= 60));
        results.get_second_mut(elapsed_ms).bulks.record_latency(acknowledgements_ms[index]);
        cpu_seconds += cores_per_indexer[index] * results.settings.indexer_count as f64;
        results.samples.push(ClusterSample { elapsed_ms, ..Default::default() });
        results.samples[second as usize].indexers.cpu_seconds = Some(cpu_seconds);
    }
    results
}

#[test]
fn isolation_is_measured_against_a_run_without_searches_and_not_against_the_cold_start() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut baseline) =
        (directory.path().join("results.json"), create_ingest_results([350.0; 2], [1.0; 2]));
    let settings = baseline.settings.clone();
    write_report(&baseline, directory.path()).unwrap();
    assert!(read_baseline(&path, &settings).is_err());
    baseline.settings.has_searches = false;
    write_report(&baseline, directory.path()).unwrap();
    assert!(read_baseline(&path, &Settings { line_rate: 1.0, ..settings.clone() }).is_err());
    let list_verdicts = |results: &Results| {
        ["CPU over", "p99 over", "Acknowledgement, worst"].map(|name| find_figure(results, name).is_met)
    };
    for (acknowledgements_ms, cores_per_indexer, is_met) in
        [([3_600.0, 500.0], [1.8, 1.4], false), ([500.0, 360.0], [1.8, 1.2], true)]
    {
        let mut results = create_ingest_results(acknowledgements_ms, cores_per_indexer);
        assert_eq!(list_verdicts(&results), [None, None, Some(is_met)]);
        results.baseline = Some(read_baseline(&path, &settings).unwrap());
        assert_eq!(list_verdicts(&results), [Some(is_met); 3]);
    }
}

#[test]
fn isolation_is_judged_in_the_ramp_too() {
    let mut results = create_ingest_results([350.0; 2], [1.0; 2]);
    results.baseline = Some(measure_ingest_costs(&results));
    (100..110).for_each(|second| results.seconds[second].bulks.record_latency(500.0));
    results.samples[100..]
        .iter_mut()
        .for_each(|sample| *sample.indexers.cpu_seconds.as_mut().unwrap() += 300.0);
    assert_eq!(["CPU over", "p99 over"].map(|name| find_figure(&results, name).is_met), [Some(false); 2]);
}

#[test]
fn search_at_tenth_may_cost_twice_as_much_as_at_local() {
    for (cpu_ms, is_met) in [(10.0, true), (18.6, false)] {
        let mut results = Results::new(&Settings::for_profile(Profile::Tenth), 0);
        for second in [180.0, 360.0] {
            let mut sample = ClusterSample { elapsed_ms: second * 1e3, ..Default::default() };
            sample.normal_searchers.cpu_seconds = Some(second * 3.0 * cpu_ms);
            results.samples.push(sample);
        }
        assert_eq!(find_figure(&results, "CPU per search").is_met, Some(is_met));
    }
}

#[test]
fn fill_bytes_of_a_full_hour_end_where_the_hot_services_change() {
    let mut results = Results::new(&Settings::for_profile(Profile::Tenth), 0);
    for (second, byte_count) in [(180.0, 0.0), (270.0, 90.0 * 200.0), (360.0, 1e6)] {
        let mut sample = ClusterSample { elapsed_ms: second * 1e3, ..Default::default() };
        sample.indexers.counters.insert("indexer_operations".to_owned(), second);
        sample.normal_searchers.counters = FILL_COUNTERS.map(|name| (name.to_owned(), byte_count)).into();
        results.samples.push(sample);
    }
    assert_eq!(find_figure(&results, "Fill bytes").measured, "600 B");
}

#[test]
fn worst_window_omits_only_the_first_15_seconds_of_slow_nodes() {
    for (slow_second, is_met_expected) in [(215, false), (216, true), (230, true), (231, false), (419, false)]
    {
        let mut results = create_results(Profile::Tenth, Some(Disturbance::SlowNodes));
        for second in 0..420 {
            let latency_ms = if second == slow_second { 900.0 } else { 5.0 };
            results.get_second_mut(f64::from(second) * 1e3).searches.record_latency(latency_ms);
        }
        assert_eq!(find_figure(&results, "worst 10 s").is_met, Some(is_met_expected), "second {slow_second}");
    }
}

#[test]
fn only_status_429_under_a_store_limit_is_not_a_failure() {
    for (disturbance, status, scheduled_ms, expected_count) in [
        (Disturbance::NarrowStore, 429, 255_000.0, 0),
        (Disturbance::NarrowStore, 429, 256_000.0, 1),
        (Disturbance::NarrowStore, 503, 220_000.0, 1),
        (Disturbance::SlowNodes, 429, 220_000.0, 1),
    ] {
        let mut results = create_results(Profile::Tenth, Some(disturbance));
        results.count_failed_request(
            Counter::FailedBulks,
            &anyhow::anyhow!("status {status}: "),
            scheduled_ms,
        );
        assert_eq!(results.get_count(Counter::FailedBulks), expected_count);
    }
}

#[test]
fn costs_divide_plateau_rates_by_searches_and_logged_lines() {
    let mut results = create_results(Profile::Tenth, None);
    for second in [180.0, 360.0] {
        let mut sample = ClusterSample { elapsed_ms: second * 1e3, ..Default::default() };
        let rates = [
            ("indexer_operations", 1e5),
            ("rpc_sent_bytes{method=\"A\"}", 3e7),
            ("rpc_sent_bytes{method=\"B\"}", 1e7),
            ("store_written_bytes", 5e7),
            ("http_response_bytes", 2e7),
        ];
        sample.indexers.counters = rates.map(|(name, rate)| (name.to_owned(), rate * second)).into();
        sample.normal_searchers.counters.insert("view_checks".to_owned(), 500.0 * second);
        sample.surge_searchers.counters.insert("view_checks".to_owned(), 1_000.0 * second);
        results.samples.push(sample);
    }
    let values = ["Bytes sent", "View checks", "Fill bytes"].map(|name| find_figure(&results, name).value);
    assert_eq!(values, [Some(1_100.0), Some(0.5), None]);
    assert!(format_rpc_table(&results).replace(' ', "").contains("|Indexers|A|-|-|-|10000|300|"));
}

#[test]
fn report_without_an_audit_has_figures_but_does_not_pass() {
    let directory = tempfile::tempdir().unwrap();
    assert!(print_report(&create_results(Profile::Smoke, None), directory.path()).is_err());
    let text = std::fs::read_to_string(directory.path().join("report.md")).unwrap();
    assert!(text.contains("Acknowledgement: p99") && text.contains("the audit did not finish"));
}

#[test]
fn one_node_in_20_is_slow_and_at_least_one() {
    let count_slow_nodes = |node_count| select_slow_nodes(&vec![String::new(); node_count]).count();
    assert_eq!([1, 6, 60, 150].map(count_slow_nodes), [1, 1, 3, 7]);
}

#[test]
fn refused_search_misses_only_the_disturbance_target_that_covers_it() {
    use Disturbance::{Brownout, SlowDataPrefix, SuddenSurge, ZoneCutOff};
    use SearchClass::{Newest, Panel};
    for (disturbance, class, backend_index, scheduled_ms, name, is_missed) in [
        (ZoneCutOff, Newest, 1, 215_900.0, "slowest request via", true),
        (ZoneCutOff, Newest, 3, 220_000.0, "slowest request via", false),
        (ZoneCutOff, Newest, 1, 276_000.0, "slowest request via", false),
        (Brownout, Panel, 0, 220_000.0, "of cached data", true),
        (Brownout, Panel, 0, 271_000.0, "of cached data", false),
        (Brownout, Newest, 0, 220_000.0, "of cached data", false),
        (SlowDataPrefix, Panel, 0, 240_000.0, "of cached data", true),
        (SlowDataPrefix, Newest, 0, 240_000.0, "of cached data", false),
        (SuddenSurge, Newest, 0, 114_000.0, "first-time", true),
        (SuddenSurge, Panel, 0, 114_000.0, "first-time", false),
        (SuddenSurge, Panel, 0, 114_000.0, "slowest refusal", true),
    ] {
        let mut results = create_results(Profile::Local, Some(disturbance));
        let (search, response) = (Search::new(class, 0, 0..1), Err(anyhow::anyhow!("status 429: ")));
        let exchange = Exchange { search, sent_ms: 0.0, received_ms: 0.0, backend_index, response };
        let completed_ms = scheduled_ms + 300.0;
        let request =
            CompletedRequest { backend_index, scheduled_ms, completed_ms, latency_ms: f64::INFINITY };
        record_disturbed_search(&mut results, &exchange, &request);
        assert_eq!(find_figure(&results, name).is_met == Some(false), is_missed, "{name} at {scheduled_ms}");
    }
}

#[test]
fn signal_of_a_sudden_surge_is_compared_with_the_need_from_20_seconds_on() {
    let mut results = create_results(Profile::Local, Some(Disturbance::SuddenSurge));
    for second in [310.0, 350.0] {
        let mut sample = ClusterSample { elapsed_ms: second * 1e3, ..Default::default() };
        sample.normal_searchers.cpu_seconds = Some(6.0 * second);
        results.samples.push(sample);
    }
    results.desired_searcher_counts = vec![(79_000.0, 3), (81_000.0, 9), (100_000.0, 24), (110_000.0, 48)];
    assert_eq!(
        ["lowest signal", "highest signal"].map(|name| find_figure(&results, name).value),
        [Some(0.9), Some(2.4)]
    );
}
