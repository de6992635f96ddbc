//! Recovery times that `docs/guarantees.md` states, in virtual time.

use dunlin_sim::{Scenario, run_seed};

/// See `journal/bugs/point-in-time-fails-over-30-seconds-without-commits.md`.
#[test]
fn points_in_time_open_30_seconds_after_commit_uploads_begin_to_fail() {
    for seed in 0..40 {
        let report = run_seed(seed, Some(Scenario::HeadUploadsLost));
        let delay = report.durations["last failed OpenPointInTime"];
        assert!(
            delay.as_secs() < 30,
            "seed {seed}: OpenPointInTime failed {delay:.1?} after the fault began"
        );
    }
}
