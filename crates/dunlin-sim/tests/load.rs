//! Incidents on machines of limited capacity. To investigate a failure, pass the test's arguments to `dunlin-sim load`.

use clap::Parser;
use dunlin_sim::load::{LoadOptions, LoadReport, run_load};

fn run_checked_load(arguments: &str) -> LoadReport {
    let report =
        run_load(0, LoadOptions::parse_from(["load"].into_iter().chain(arguments.split_whitespace())));
    assert!(report.violations.is_empty(), "{report}");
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
