//! Runs many seeds on several threads, or one with a log.
#![allow(clippy::disallowed_methods)]

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use dunlin_sim::load::{LoadOptions, run_load};
use dunlin_sim::{
    FailoverScenario, Report, Scenario, TimerScenario, format_log_prefix, run_failover_scenario, run_seed,
    run_timer_scenario,
};
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

const MAX_PRINTED_VIOLATION_COUNT: usize = 3;

/// Runs Dunlin clusters under seeded simulation and checks every promise. Exits with 1 if one is broken.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The first seed.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Runs this script instead of random faults.
    #[arg(long, value_enum)]
    scenario: Option<Scenario>,
    /// Runs this script on an idle cluster with production's timers.
    #[arg(long, value_enum, conflicts_with = "scenario")]
    timer_scenario: Option<TimerScenario>,
    /// Measures the recovery from this fault. `--counts` adds the false removals.
    #[arg(long, value_enum, conflicts_with_all = ["scenario", "timer_scenario"])]
    failover: Option<FailoverScenario>,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<usize>,
    /// Starts no more seeds once this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Runs each seed twice, and fails if the runs differ.
    #[arg(long)]
    check_replay: bool,
    /// A log filter: `info` shows faults and node events, `debug` adds requests, `trace` adds store requests.
    #[arg(long, global = true, value_name = "FILTER")]
    log: Option<String>,
    /// Prints the totals of faults, requests and node counters.
    #[arg(long)]
    counts: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Runs an incident on machines of limited CPU and bandwidth, and reports latencies and counts.
    Load(LoadOptions),
}

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    counts: BTreeMap<String, u64>,
    durations: BTreeMap<&'static str, Vec<(Duration, u64)>>,
}

impl Totals {
    fn add_report(&mut self, seed: u64, report: Report, is_replayed: bool) {
        self.seed_count += 1;
        self.failure_count += u64::from(!report.violations.is_empty() || !is_replayed);
        if !is_replayed {
            println!("seed {seed}: a second run differed from the first");
        }
        let mut violations = report.violations;
        violations.dedup_by_key(|violation| violation.promise);
        violations
            .iter()
            .take(MAX_PRINTED_VIOLATION_COUNT)
            .for_each(|violation| println!("seed {seed}: {violation}"));
        report.counts.into_iter().for_each(|(name, count)| *self.counts.entry(name).or_default() += count);
        report
            .durations
            .into_iter()
            .for_each(|(name, duration)| self.durations.entry(name).or_default().push((duration, seed)));
        if self.seed_count.is_multiple_of(1_000) {
            eprintln!("{} seeds, {} failed", self.seed_count, self.failure_count);
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.log {
        let write_prefix: fn(&mut Writer<'_>) -> std::fmt::Result =
            |writer| writer.write_str(&format_log_prefix());
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(filter))
            .with_timer(write_prefix)
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    if let Some(Command::Load(options)) = arguments.command {
        let report = run_load(arguments.seed, options);
        println!("{report}");
        return if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let (start_time, started_count, totals) =
        (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let run_simulation = |seed| match (arguments.timer_scenario, arguments.failover) {
        (Some(scenario), _) => run_timer_scenario(seed, scenario),
        (_, Some(scenario)) => run_failover_scenario(seed, scenario),
        (None, None) => run_seed(seed, arguments.scenario),
    };
    let run_seeds = || {
        while let offset = started_count.fetch_add(1, Relaxed)
            && offset < arguments.count
            && totals.lock().failure_count < arguments.max_failures
        {
            let seed = arguments.seed.wrapping_add(offset);
            let report = run_simulation(seed);
            let is_replayed = !arguments.check_replay || run_simulation(seed) == report;
            totals.lock().add_report(seed, report, is_replayed);
        }
    };
    let thread_count =
        arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..thread_count.max(1)).for_each(|_| drop(scope.spawn(run_seeds))));
    let Totals { seed_count, failure_count, counts, durations } = totals.into_inner();
    counts.iter().filter(|_| arguments.counts).for_each(|(name, count)| println!("{count:>14}  {name}"));
    for (name, mut durations) in durations {
        durations.sort();
        let [(p50, _), (p99, _), (maximum, seed)] =
            [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, maximum {maximum:.2?} (seed {seed})");
    }
    println!("{failure_count} of {seed_count} seeds failed, in {:.1?}", start_time.elapsed());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
