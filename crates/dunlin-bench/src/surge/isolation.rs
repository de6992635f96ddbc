//! What searches cost the indexers, against a run of the same ingest with `--no-searches`.
//!
//! No period of the run itself can be the baseline: empty caches load the indexers more than the plateau does.

use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::options::Settings;
use super::results::{Counter, Results};
use crate::latency::LatencyHistogram;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PhaseCosts {
    pub acknowledgement_p99_ms: Option<f64>,
    pub cores_per_indexer: Option<f64>,
}

/// Of the ramp, the plateau and scale-in. New searchers load the indexers most during the ramp.
pub type IngestCosts = [PhaseCosts; 3];

pub fn measure_ingest_costs(results: &Results) -> IngestCosts {
    let (timeline, exempt_ms) = (results.settings.get_timeline(), results.settings.get_exempt_period_ms());
    let times_ms =
        [timeline.ramp_start_ms, timeline.plateau_start_ms, timeline.scale_in_start_ms, timeline.end_ms];
    std::array::from_fn(|index| {
        let phase = (times_ms[index], times_ms[index + 1]);
        let seconds = ((phase.0 / 1e3) as usize..(phase.1 / 1e3) as usize).filter(|&second| {
            second as f64 * 1e3 >= exempt_ms.end || (second + 1) as f64 * 1e3 <= exempt_ms.start
        });
        let histograms = seconds.filter_map(|second| Some(&results.seconds.get(second)?.bulks));
        let core_count = results.compute_rate(phase, |sample| sample.indexers.cpu_seconds);
        PhaseCosts {
            acknowledgement_p99_ms: LatencyHistogram::merge_all(histograms).get_quantile_ms(0.99),
            cores_per_indexer: core_count.map(|count| count / results.settings.indexer_count as f64),
        }
    })
}

/// The highest value of `compare_costs` for a phase of `results` and the same phase of its baseline.
pub fn find_worst_phase(
    results: &Results,
    compare_costs: fn(PhaseCosts, PhaseCosts) -> Option<f64>,
) -> Option<f64> {
    let phases = measure_ingest_costs(results).into_iter().zip(results.baseline?);
    phases.filter_map(|(costs, baseline)| compare_costs(costs, baseline)).reduce(f64::max)
}

/// Reads the `--baseline` of a run with `settings`.
pub fn read_baseline(path: &Path, settings: &Settings) -> Result<IngestCosts> {
    let baseline = Results::read_file(path)?;
    ensure!(!baseline.settings.has_searches, "--baseline must be from a run with --no-searches");
    let list_ingest_settings = |settings: &Settings| Settings {
        has_searches: false,
        search_rate: 0.0,
        normal_searcher_count: 0,
        surge_searcher_count: 0,
        index_prefix: String::new(),
        ..settings.clone()
    };
    let (actual, expected) = (list_ingest_settings(&baseline.settings), list_ingest_settings(settings));
    ensure!(actual == expected, "--baseline has another ingest: {actual:?}, expected {expected:?}");
    ensure!(
        baseline.generator_indexes.len() == settings.generator_count,
        "--baseline must merge all {} generators",
        settings.generator_count
    );
    let failure_count = baseline.get_count(Counter::FailedBulks);
    ensure!(failure_count == 0, "--baseline has {failure_count} failed bulks");
    Ok(measure_ingest_costs(&baseline))
}
