//! Benchmarks that use a cluster only through its command line and its HTTP API.

// This crate never runs under simulation.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod clock;
mod compare;
mod cores;
mod faults;
mod http;
mod latency;
mod local_cluster;
mod metrics;
mod process;
mod scale;
mod store_traffic;
mod surge;
mod table;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "dunlin-bench", version, about = "Dunlin's benchmarks. See docs/benchmarks.md.")]
enum Command {
    /// Incident search: search load and the search tier grow 7.5 times while ingest is at its peak.
    Surge(Box<surge::SurgeOptions>),
    /// Merges the results.json files of the generators of one surge run.
    Report(surge::ReportOptions),
    /// Efficiency against OpenSearch and ClickHouse: ingest, size, six query shapes and drill-down steps.
    Compare(Box<compare::CompareOptions>),
    /// Cost as rows, indexes and inputs grow.
    #[command(subcommand)]
    Scale(scale::ScaleCommand),
    /// Kills, pauses and partitions nodes under load, records every request, and checks the record.
    Faults(Box<faults::FaultOptions>),
    /// Applies the load of `faults` to nodes that another program fails, and checks the record.
    Record(faults::RecordOptions),
    /// Checks the recorded history of a `faults` or `record` run against the promises.
    Check(faults::CheckOptions),
}

/// Exits with 1 on a wrong answer or a broken promise, and with 2 if the run could not finish.
fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Surge(options) => process::run_until_interrupted(surge::run_surge(*options)),
        Command::Compare(options) => process::run_until_interrupted(compare::run_compare(*options)),
        Command::Scale(command) => process::run_until_interrupted(scale::run_scale(command)),
        Command::Faults(options) => process::run_until_interrupted(faults::run_faults(*options)),
        Command::Record(options) => process::run_until_interrupted(faults::record_external_cluster(options)),
        Command::Check(options) => faults::check_history_file(&options),
        Command::Report(options) => surge::merge_reports(&options),
    };
    match outcome {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
