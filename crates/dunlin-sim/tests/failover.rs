//! The targets of `docs/guarantees.md` for failovers, in virtual time. To investigate a failure, run
//! `dunlin-sim --failover NAME --seed N --log info`.

use std::time::Duration;

use clap::ValueEnum;
use dunlin_sim::FailoverScenario::{self, *};
use dunlin_sim::run_failover_scenario;

/// One store request in 100 stalls for 1 s, so the limit on waits applies to the median of the seeds.
fn check_scenario(scenario: FailoverScenario) {
    let mut waits = Vec::new();
    for seed in 0..if scenario == LargeZoneIsolated { 3 } else { 7 } {
        let report = run_failover_scenario(seed, scenario);
        let context = format!("seed {seed} of {scenario:?}: {report:?}");
        assert_eq!(report.violations, [], "{context}");
        assert_eq!(
            report.counts["false removals"] + report.counts["shards moved off healthy nodes"],
            0,
            "{context}"
        );
        assert!(report.counts["elections"] <= u64::from(!scenario.is_control()), "{context}");
        assert!(scenario.is_control() || report.counts["failed requests"] == 0, "{context}");
        if matches!(scenario, ZonePartitioned | ZoneIsolated | StandbyZoneIsolated | LargeZoneIsolated) {
            assert!(report.durations["time until unready"] <= Duration::from_secs(10), "{context}");
        }
        waits.push(report.durations["longest wait"]);
    }
    waits.sort();
    let max_wait = match scenario {
        SlowStore | StoreStalls | Overload | SaturatedLinks => return,
        Healthy | LeaderLosesMostIndexers | LeaderLosesSearchers | LeaderLosesPackets => {
            Duration::from_secs(1)
        }
        _ => Duration::from_secs(4),
    };
    assert!(waits[waits.len() / 2] <= max_wait, "{scenario:?}: {waits:?}");
}

#[test]
fn requests_resume_in_time_and_healthy_nodes_keep_their_work() {
    FailoverScenario::value_variants()
        .iter()
        .filter(|scenario| !scenario.is_control())
        .copied()
        .for_each(check_scenario);
}

#[test]
fn faults_that_affect_all_nodes_alike_move_nothing() {
    FailoverScenario::value_variants()
        .iter()
        .filter(|scenario| scenario.is_control())
        .copied()
        .for_each(check_scenario);
}
