//! What a load run measured, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

pub const WINDOW_DURATION: Duration = Duration::from_secs(5);

/// A failed request counts as `Duration::MAX`.
#[derive(Clone, Default)]
pub struct Latencies(pub Vec<Duration>);

impl Latencies {
    pub fn get_percentile(&self, percent: usize) -> Duration {
        let mut latencies = self.0.clone();
        latencies.sort_unstable();
        latencies.get(latencies.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    }

    pub fn count_failures(&self) -> usize {
        self.0.iter().filter(|latency| **latency == Duration::MAX).count()
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99, maximum] = [50, 90, 99, 100].map(|percent| match self.get_percentile(percent) {
            Duration::MAX => f64::INFINITY,
            latency => latency.as_secs_f64() * 1e3,
        });
        write!(
            formatter,
            "{:>9}{:>7}{p50:>9.1}{p90:>9.1}{p99:>9.1}{maximum:>9.1}",
            self.0.len(),
            self.count_failures()
        )
    }
}

/// The requests that were sent within one `WINDOW_DURATION`.
#[derive(Clone, Default)]
pub struct Window {
    pub searches: Latencies,
    pub multi_day_searches: Latencies,
    pub bulks: Latencies,
}

/// A change of a shard's owner from one machine to another.
#[derive(Clone, Copy, Debug)]
pub struct ShardMove {
    pub time: Duration,
    pub shard: u16,
    pub old_machine: usize,
    pub new_machine: usize,
}

#[derive(Default)]
pub struct LoadReport {
    pub windows: Vec<Window>,
    pub shard_moves: Vec<ShardMove>,
    /// The machines that clients avoided at some time because of `Membership::is_partitioned`.
    pub cut_off_machines: BTreeSet<usize>,
    /// How much each counter rose on the plateau, by role and name.
    pub plateau_counts: BTreeMap<String, f64>,
    /// The same for the ramp and the plateau together.
    pub surge_counts: BTreeMap<String, f64>,
    pub plateau_search_count: usize,
    pub plateau_line_count: usize,
    pub acknowledged_line_count: usize,
    pub undecided_line_count: usize,
    /// By message, without its digits.
    pub error_counts: BTreeMap<String, usize>,
    /// Panics, and a final count that disagrees with the acknowledgements.
    pub violations: Vec<String>,
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:>14}{:>12}{:>12}  counter, on the plateau",
            "total", "per search", "per line"
        )?;
        for (name, count) in self.plateau_counts.iter().filter(|(_, count)| **count > 0.0) {
            let [per_search, per_line] =
                [self.plateau_search_count, self.plateau_line_count].map(|total| count / total as f64);
            writeln!(formatter, "{count:>14.0}{per_search:>12.3}{per_line:>12.3}  {name}")?;
        }
        writeln!(
            formatter,
            "\nsecond searches failed   p50 ms   p90 ms   p99 ms   max ms    bulks failed   p50 ms   p90 ms   p99 ms   max ms"
        )?;
        for (index, Window { searches, bulks, .. }) in (0..).zip(&self.windows) {
            writeln!(formatter, "{:>6}{searches}{bulks}", (WINDOW_DURATION * index).as_secs())?;
        }
        let multi_day =
            Latencies(self.windows.iter().flat_map(|window| window.multi_day_searches.0.clone()).collect());
        if !multi_day.0.is_empty() {
            writeln!(formatter, "   all{multi_day}  multi-day searches, which the windows exclude")?;
        }
        for ShardMove { time, shard, old_machine, new_machine } in &self.shard_moves {
            writeln!(
                formatter,
                "{time:.1?}: shard {shard} moved from machine {old_machine} to {new_machine}"
            )?;
        }
        self.error_counts
            .iter()
            .try_for_each(|(message, count)| writeln!(formatter, "{count} times: {message}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "VIOLATION: {violation}"))
    }
}
