//! Incidents on machines of limited capacity. To investigate a failure, pass the test's arguments to `dunlin-sim load`.

use std::collections::BTreeSet;

use clap::Parser;
use dunlin_sim::load::{LoadOptions, LoadReport, run_load};

fn run_checked_load(arguments: &str) -> LoadReport {
    let report =
        run_load(0, LoadOptions::parse_from(["load"].into_iter().chain(arguments.split_whitespace())));
    assert!(report.violations.is_empty(), "{report}");
    // No disturbance blocks a link. Clients avoid a node that is cut off, which would hide its failures.
    assert_eq!(report.cut_off_machines, BTreeSet::new(), "{report}");
    report
}

#[test]
fn narrow_links_make_bulks_queue() {
    let arguments =
        "--indexers 2 --searchers 2 --services 20 --search-rate 5 --line-rate 1000 --time-scale 0.05";
    let [wide, narrow] =
        [125.0, 0.2].map(|rate| run_checked_load(&format!("{arguments} --megabytes-per-second {rate}")));
    assert!(wide.error_counts.is_empty() && wide.plateau_search_count > 0, "{wide}");
    let get_median = |report: &LoadReport| report.windows[2].bulks.get_percentile(50);
    assert!(get_median(&narrow) > 2 * get_median(&wide), "{wide}{narrow}");
}

/// The disturbance lasts from second 27 to second 54.
const SIXTY_INDEXERS: &str =
    "--indexers 60 --searchers 2 --surge-factor 1 --services 200 --search-rate 2 --time-scale 0.15";
const LOW_RATES: &str = "--line-rate 300 --bulk-rate 20";

#[test]
fn no_shard_moves_while_indexers_are_all_healthy_or_all_slow() {
    let report = run_checked_load(&format!("{SIXTY_INDEXERS} {LOW_RATES} --disturbance all-indexers-slow"));
    assert!(report.shard_moves.is_empty(), "{report}");
}

#[test]
fn only_shards_of_slow_indexers_move_and_each_moves_once() {
    // The byte limits shrink with the line rate. At `LOW_RATES`, one bulk would be a tenth of an indexer's budget.
    let report = check_moves_from_slow_indexers("--line-rate 1500 --bulk-rate 100");
    // The largest index starts on one shard with 13% of the lines, and is refused until it gains shards.
    assert!(report.error_counts.keys().all(|error| error.contains("refuses writes")), "{report}");
    assert!(report.windows[1..].iter().all(|window| window.bulks.count_failures() == 0), "{report}");
}

/// Expected failure: see `journal/bugs/hot-index-refused-after-start.md`.
#[test]
#[should_panic(expected = "bulks were refused after 5 s")]
fn index_far_above_one_shard_is_refused_only_in_its_first_5_seconds() {
    let arguments = SIXTY_INDEXERS.replace("--services 200", "--services 10");
    let report = run_checked_load(&format!("{arguments} --line-rate 300 --bulk-rate 100"));
    assert!(report.error_counts.keys().all(|error| error.contains("refuses writes")), "{report}");
    let failure_count: usize = report.windows[1..].iter().map(|window| window.bulks.count_failures()).sum();
    assert_eq!(failure_count, 0, "bulks were refused after 5 s");
}

#[test]
fn refusals_of_large_bulks_move_no_shard_of_a_healthy_indexer() {
    let report = check_moves_from_slow_indexers(LOW_RATES);
    assert!(report.error_counts.keys().all(|error| error.contains("refuses writes")), "{report}");
}

#[test]
fn slow_indexers_fail_no_request_if_the_largest_index_fits_one_shard() {
    let report = check_moves_from_slow_indexers(&format!("{LOW_RATES} --modelled-indexer-line-rate 3000"));
    assert!(report.error_counts.is_empty(), "{report}");
}

#[test]
fn backlogged_slow_indexer_is_replaced_well_before_requests_time_out() {
    let report = run_checked_load(
        "--searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 1000 --bulk-rate 30 --time-scale 0.12 --disturbance slow-nodes --byte-cost-nanos 2000",
    );
    assert!(report.error_counts.is_empty() && report.shard_moves.len() == 8, "{report}");
    // Simulated time. Waiting for the slow owner's release takes it over 6 s.
    assert!(report.windows.iter().all(|window| window.bulks.get_percentile(99).as_secs() < 5), "{report}");
}

fn check_moves_from_slow_indexers(arguments: &str) -> LoadReport {
    let report = run_checked_load(&format!("{SIXTY_INDEXERS} --disturbance slow-nodes {arguments}"));
    let moves = &report.shard_moves;
    let shards: BTreeSet<_> = moves.iter().map(|shard_move| shard_move.shard).collect();
    let sources: BTreeSet<_> = moves.iter().map(|shard_move| shard_move.old_machine).collect();
    assert_eq!((moves.len(), shards.len(), sources.len()), (24, 24, 3), "{report}");
    assert!(moves.iter().all(|shard_move| !sources.contains(&shard_move.new_machine)), "{report}");
    report
}

#[test]
fn hot_services_get_replicas_and_no_search_fails_until_the_end_of_scale_in() {
    let report = run_checked_load(
        "--indexers 2 --searchers 3 --services 7 --search-rate 80 --line-rate 100 --bulk-rate 10 --time-scale 0.06",
    );
    assert!(report.error_counts.is_empty(), "{report}");
    // Whether the last replica is loaded before the plateau or on it is chance.
    let replica_count = report.surge_counts["Searcher search_loaded_replicas_total"];
    println!("{replica_count} replicas were loaded");
    assert!(replica_count >= 2.0, "{report}");
}

#[test]
fn overloaded_store_keeps_goodput_and_refuses_whole_bulks() {
    let arguments = "--time-scale 0.2 --indexers 3 --searchers 1 --surge-factor 1 --search-rate 1 --services 50 --line-rate 5000 --bulk-rate 15";
    for disturbance in ["narrow-store", "ingest-flood"] {
        let report = run_checked_load(&format!("{arguments} --disturbance {disturbance}"));
        assert_eq!(report.undecided_line_count, 0, "{report}");
        // The disturbance lasts from 36 to 66 s. Without it, these five windows have 375 bulks.
        let bulks = report.windows[8..13].iter().map(|window| &window.bulks);
        assert!(bulks.map(|bulks| bulks.0.len() - bulks.count_failures()).sum::<usize>() > 225, "{report}");
        assert!(report.windows[15..].iter().all(|window| window.bulks.count_failures() == 0), "{report}");
    }
}

#[test]
fn searches_do_not_wait_for_the_catalog_while_their_index_gains_shards() {
    let report = run_checked_load(
        "--indexers 4 --searchers 3 --surge-factor 1 --services 2 --search-rate 40 --line-rate 200 --bulk-rate 20 \
         --time-scale 0.06",
    );
    assert!(
        report.plateau_counts[r#"Searcher rpc_calls_total{method="ShardSearchRequest"}"#] > 0.0,
        "{report}"
    );
    assert!(
        report.windows.iter().all(|window| window.searches.get_percentile(98).as_millis() < 100),
        "{report}"
    );
}

#[test]
fn indexers_are_taken_over_while_a_log_prefix_is_slow() {
    let report = run_checked_load(
        "--indexers 12 --searchers 2 --surge-factor 1 --search-rate 10 --services 100 --line-rate 300 --bulk-rate 15 \
         --modelled-indexer-line-rate 3000 --time-scale 0.13 --disturbance slow-log-prefix-and-kill",
    );
    assert!(report.error_counts.is_empty() && report.shard_moves.len() >= 32, "{report}");
}

#[test]
fn indexer_with_stolen_cpu_sheds_its_shards() {
    let report = run_checked_load(
        "--searchers 2 --surge-factor 1 --search-rate 5 --services 50 --line-rate 200 --bulk-rate 10 --time-scale 0.3 --disturbance stolen-cpu",
    );
    let sources: BTreeSet<_> = report.shard_moves.iter().map(|shard_move| shard_move.old_machine).collect();
    assert!(
        report.error_counts.is_empty() && (report.shard_moves.len(), sources.len()) == (8, 1),
        "{report}"
    );
}

#[test]
fn overloaded_wide_index_keeps_answering_and_refuses_the_excess() {
    let report = run_checked_load(
        "--services 1 --indexers 2 --first-index-shards 8 --modelled-indexer-line-rate 1000 --searchers 4 \
         --surge-factor 1 --search-rate 400 --line-rate 100 --bulk-rate 5 --time-scale 0.07 --byte-cost-nanos 1500",
    );
    // The root makes both refusals before any shard is searched. A leaf's refusal has the second message too.
    let is_early_refusal = |error: &String| {
        error.contains("had no room")
            || error.contains("the overloaded searcher has") && !error.contains("a leaf request was refused")
    };
    assert!(report.error_counts.keys().all(is_early_refusal), "{report}");
    let searches = &report.windows[4].searches;
    let (search_count, failure_count) = (searches.0.len(), searches.count_failures());
    assert!(failure_count > search_count / 3 && failure_count < search_count * 9 / 10, "{report}");
}
