//! To investigate a failure, run `dunlin-sim --timer-scenario NAME --seed N --log debug`.

use clap::ValueEnum;
use dunlin_sim::{TimerScenario, run_timer_scenario};

#[test]
fn keeps_promises_in_every_timer_scenario() {
    for scenario in TimerScenario::value_variants() {
        for seed in 0..2 {
            assert_eq!(run_timer_scenario(seed, *scenario).violations, [], "seed {seed} of {scenario:?}");
        }
    }
}
