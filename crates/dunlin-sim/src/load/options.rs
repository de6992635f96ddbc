//! The size, timeline and disturbance of a load run. The defaults are the node counts of the `tenth` profile.

use std::time::Duration;

use crate::capacity::Capacity;
use crate::settings::Settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// One indexer in 20 and one searcher in 20 run for 100 ms of every 500 ms.
    SlowNodes,
    /// Every indexer runs for 100 ms of every 500 ms.
    AllIndexersSlow,
    /// One indexer loses 60% of its time, in pauses of 20 ms on average.
    StolenCpu,
    /// Each searcher loses 1 to 49% of its time, in pauses of 8 ms on average. One pause in 100 is 8 times as long.
    StolenSearcherCpu,
    /// One data prefix answers after 20 s.
    SlowDataPrefix,
    /// One log prefix answers after 20 s.
    SlowLogPrefix,
    /// The same, and 10 s later a third of the indexers are killed.
    SlowLogPrefixAndKill,
    /// The whole store stalls for 1 s every 30 s.
    Stalls,
    /// For 30 s, the store takes half the bytes that were sent before.
    NarrowStore,
    /// For 30 s, ten times the bulks arrive, and the store takes only the bytes that were sent before.
    IngestFlood,
    /// An indexer is killed, and returns after 30 s.
    IndexerKilled,
    /// An indexer is paused for 30 s. No client connects to it.
    IndexerPaused,
    /// A searcher is paused for 30 s. No client connects to it.
    SearcherPaused,
    /// Every coordinator is killed, and returns after 3 s.
    CoordinatorsKilled,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct LoadOptions {
    #[arg(long, default_value_t = 6)]
    pub indexers: usize,
    /// Before and after the surge.
    #[arg(long, default_value_t = 20)]
    pub searchers: usize,
    /// Multiplies the searchers and the search rate on the plateau.
    #[arg(long, default_value_t = 7.5)]
    pub surge_factor: f64,
    /// Adds no searcher and ends soon after the ramp, to find the highest search rate of a fixed tier.
    #[arg(long)]
    pub control: bool,
    /// Each has one index. Their rates are Zipf with exponent 1.
    #[arg(long, default_value_t = 400)]
    pub services: usize,
    /// Creates the largest service's index with this many shards.
    #[arg(long)]
    pub first_index_shards: Option<u16>,
    /// The indexers' byte limits shrink with `line_rate`, so they fill as fast as at this many lines/s per indexer.
    #[arg(long, default_value_t = 33_333.0)]
    pub modelled_indexer_line_rate: f64,
    #[arg(long, default_value_t = 4_000.0)]
    pub line_rate: f64,
    #[arg(long, default_value_t = 100.0)]
    pub bulk_rate: f64,
    /// Before and after the surge.
    #[arg(long, default_value_t = 400.0)]
    pub search_rate: f64,
    /// Lines written before the load: 60% over the last hour, and the rest over 30 days. With any, one search in 20
    /// covers several days.
    #[arg(long, default_value_t = 0)]
    pub preload_lines: usize,
    /// A third of the services send their own ids.
    #[arg(long)]
    pub client_ids: bool,
    /// Multiplies the phases: 60 s normal, 120 s of ramp, 180 s of plateau and 60 s of scale-in.
    #[arg(long, default_value_t = 0.2)]
    pub time_scale: f64,
    /// Begins with the plateau, and ends with it at the latest.
    #[arg(long, value_enum)]
    pub disturbance: Option<Disturbance>,
    /// `narrow-store` limits the store to its earlier upload rate divided by this.
    #[arg(long, default_value_t = 2.0)]
    pub store_bandwidth_divisor: f64,
    #[arg(long, default_value_t = 64)]
    pub memory_cache_mb: u64,
    /// Checks every search's views with their owners, to measure what read leases gain.
    #[arg(long)]
    pub no_read_leases: bool,
    #[command(flatten)]
    pub capacity: Capacity,
}

/// Times from the start of the load.
#[derive(Clone, Copy)]
pub struct Timeline {
    pub ramp_start: Duration,
    pub plateau_start: Duration,
    pub plateau_end: Duration,
    pub end: Duration,
}

impl Timeline {
    /// The time over which the load and the added searchers leave.
    pub fn get_decline_duration(&self) -> Duration {
        (self.end - self.plateau_end).mul_f64(0.8)
    }

    /// 0 at normal load, and 1 on the plateau.
    pub fn get_intensity(&self, elapsed: Duration) -> f64 {
        let rise =
            elapsed.saturating_sub(self.ramp_start).div_duration_f64(self.plateau_start - self.ramp_start);
        let decline = elapsed.saturating_sub(self.plateau_end).div_duration_f64(self.get_decline_duration());
        rise.min(1.0 - decline).max(0.0)
    }
}

impl LoadOptions {
    pub(super) fn create_timeline(&self) -> Timeline {
        let max_seconds = if self.control { 200.0 } else { f64::INFINITY };
        let [ramp_start, plateau_start, plateau_end, end] = [60.0, 180.0, 360.0, 420.0]
            .map(|seconds| Duration::from_secs_f64(max_seconds.min(seconds) * self.time_scale));
        Timeline { ramp_start, plateau_start, plateau_end, end }
    }

    /// Production's defaults, apart from the caches and the byte limits that follow `line_rate`.
    pub(super) fn create_settings(&self) -> Settings {
        let mut settings = Settings {
            capacity: Some(self.capacity),
            coordinator: Default::default(),
            indexer: Default::default(),
            searcher: Default::default(),
            cache: dunlin_cache::CacheConfig { memory_bytes: self.memory_cache_mb << 20, disk_bytes: 0 },
            ..Settings::create_standard()
        };
        if self.no_read_leases {
            settings.searcher.min_leased_check_rate = f64::INFINITY;
        }
        let divisor =
            (self.modelled_indexer_line_rate * self.indexers as f64 / self.line_rate).max(1.0) as usize;
        let indexer = &mut settings.indexer;
        indexer.hot_index_bytes_per_second /= divisor as u64;
        indexer.log.busy_bytes_per_second /= divisor as f64;
        // Stands for the disk cache that holds the last hour: 60% of the preloaded lines, at up to 100 bytes each.
        indexer.max_resident_bytes += self.preload_lines * 60 / self.indexers;
        indexer.commit_bytes /= divisor;
        indexer.max_uncommitted_bytes /= divisor;
        indexer.max_unconfirmed_bytes /= divisor;
        settings
    }
}
