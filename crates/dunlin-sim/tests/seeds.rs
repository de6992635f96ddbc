//! A fixed set of seeds and every scenario. To investigate a failure, run `dunlin-sim --seed N --log debug`.

use std::ops::Range;

use clap::ValueEnum;
use dunlin_sim::{Report, Scenario, run_seed};

fn run_checked_seed(seed: u64, scenario: Option<Scenario>) -> Report {
    let report = run_seed(seed, scenario);
    let messages: Vec<_> = report.violations.iter().take(5).map(ToString::to_string).collect();
    assert!(messages.is_empty(), "seed {seed} of {scenario:?}:\n{}", messages.join("\n"));
    report
}

/// Also fails if the seeds did not exercise what the checkers are meant to see.
fn check_random_faults(seeds: Range<u64>) {
    let reports: Vec<_> = seeds.map(|seed| run_checked_seed(seed, None)).collect();
    for name in [
        "writes acknowledged",
        "writes undecided",
        "rows checked",
        "metric leased_views",
        "metric search_runs",
        "metric indexer_lease_invalidations",
        "catalog writes checked",
        "catalog cycles completed",
        "item pairs checked for order",
        "store objects deleted, data",
        "store requests with a fault",
    ] {
        assert!(reports.iter().any(|report| report.counts[name] > 0), "no seed had any {name}");
    }
}

#[test]
fn keeps_promises_under_random_faults_of_first_seeds() {
    check_random_faults(0..20);
}

#[test]
fn keeps_promises_under_random_faults_of_further_seeds() {
    check_random_faults(20..40);
}

#[test]
fn keeps_promises_and_serves_in_every_scenario() {
    std::thread::scope(|scope| {
        for scenarios in Scenario::value_variants().chunks(4) {
            scope.spawn(|| scenarios.iter().for_each(|scenario| drop(run_checked_seed(0, Some(*scenario)))));
        }
    });
}

/// Before their fixes, seeds 28 to 30 ejected an indexer for its refusals, and seed 76 isolated a throttled one.
#[test]
fn keeps_shards_in_place_while_the_whole_store_is_degraded() {
    for seed in [28, 29, 30, 76] {
        run_checked_seed(seed, Some(Scenario::StoreDegraded));
    }
}

/// See `journal/bugs/catalog-steps-exhaust-write-timeout.md`.
#[test]
fn serves_every_request_on_a_slow_store() {
    for seed in [4, 6, 8, 39] {
        run_checked_seed(seed, Some(Scenario::StoreSlow));
    }
}

/// Expected failure: see `journal/bugs/catalog-steps-exhaust-write-timeout.md`. It stops at the first seed that fails.
#[test]
#[should_panic(expected = "a point in time failed to open")]
fn opens_every_point_in_time_on_a_slow_store() {
    for seed in 0..40 {
        let counts = run_seed(seed, Some(Scenario::StoreSlow)).counts;
        let failure_count = counts.get("request OpenPointInTime failed or partial").copied().unwrap_or(0);
        assert_eq!(failure_count, 0, "seed {seed}: a point in time failed to open");
    }
}

/// See `journal/bugs/new-leader-restores-outdated-members.md`.
#[test]
fn serves_after_a_leader_change_that_follows_several_faults() {
    run_checked_seed(5826, None);
}

/// See `journal/bugs/partial-result-omits-rows-of-unlisted-shard.md`.
#[test]
fn lists_each_shard_whose_provisional_rows_are_omitted() {
    run_checked_seed(2440, None);
}

#[test]
fn seed_replays_exactly() {
    let reports = [40, 41, 42].map(|seed| run_seed(seed, None));
    assert_eq!([40, 41, 42].map(|seed| run_seed(seed, None)), reports);
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}
