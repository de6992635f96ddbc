//! Recovery times that `docs/guarantees.md` states, in virtual time.

use dunlin_sim::{Scenario, run_seed};

fn check_point_in_time_delay(seed: u64) {
    let delay = run_seed(seed, Some(Scenario::HeadUploadsLost)).durations["last failed OpenPointInTime"];
    assert!(delay.as_secs() < 30, "seed {seed}: OpenPointInTime failed {delay:.1?} after the fault began");
}

/// See `journal/bugs/point-in-time-fails-over-30-seconds-without-commits.md`.
#[test]
fn points_in_time_open_30_seconds_after_commit_uploads_begin_to_fail() {
    std::thread::scope(|scope| {
        for first_seed in (0..40).step_by(5) {
            scope.spawn(move || (first_seed..first_seed + 5).for_each(check_point_in_time_delay));
        }
    });
}
