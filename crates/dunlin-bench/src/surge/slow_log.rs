//! Sums the searchers' `slow search` log lines, to show where the slowest searches of the last hour waited.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;

use super::dataset::{Dataset, GROUP_SIZE, HOUR_MS};
use crate::table::{format_number, format_table};

const PHASES: [&str; 7] = ["total", "view", "queue", "load", "cpu", "leaves", "fetch"];

/// The line's row of the table, and its milliseconds for each of `PHASES`.
fn parse_line(dataset: &Dataset, line: &str) -> Option<([&'static str; 2], Vec<f64>)> {
    let fields = line.split_once("slow search")?.1;
    let get_number =
        |name: &str| fields.split_once(&format!(" {name}="))?.1.split(' ').next()?.parse::<f64>().ok();
    let timestamp: jiff::Timestamp = line.split(' ').next()?.parse().ok()?;
    let durations_ms: Vec<f64> =
        PHASES.iter().map(|phase| get_number(&format!("{phase}_ms"))).collect::<Option<_>>()?;
    let elapsed_ms = (timestamp.as_millisecond() - dataset.start_ms) as f64 - durations_ms[0];
    let scope = match get_number("index_count")? as usize {
        0..=1 => "1",
        2..=GROUP_SIZE => "2 to 50",
        _ => "over 50",
    };
    let is_included = (0.0..dataset.timeline.end_ms).contains(&elapsed_ms)
        && get_number("range_seconds")? * 1e3 <= HOUR_MS as f64;
    is_included.then_some(([dataset.timeline.get_phase_name(elapsed_ms), scope], durations_ms))
}

pub fn format_slow_search_table(dataset: &Dataset, log_directory: &Path) -> Result<String> {
    let mut groups: BTreeMap<_, Vec<Vec<f64>>> = BTreeMap::new();
    for entry in std::fs::read_dir(log_directory)? {
        let log = std::fs::read(entry?.path())?;
        for (names, durations_ms) in
            String::from_utf8_lossy(&log).lines().filter_map(|line| parse_line(dataset, line))
        {
            groups.entry(names).or_default().push(durations_ms);
        }
    }
    let header = ["Slow searches, mean ms", "Indexes", "Logged"].into_iter().chain(PHASES);
    let mut rows = vec![header.map(String::from).collect::<Vec<_>>()];
    for (names, searches) in groups {
        let get_mean =
            |index| searches.iter().map(|search| search[index]).sum::<f64>() / searches.len() as f64;
        let numbers = [searches.len() as f64].into_iter().chain((0..PHASES.len()).map(get_mean));
        rows.push(names.into_iter().map(String::from).chain(numbers.map(format_number)).collect());
    }
    Ok(format_table(&rows))
}
