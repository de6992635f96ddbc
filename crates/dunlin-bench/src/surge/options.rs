//! Command-line options and profiles.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use clap::ValueEnum;
use hyper::header::HeaderValue;
use serde::{Deserialize, Serialize};

use super::dataset::HISTORY_MS;
use super::disturbance::{Disturbance, NEW_SEARCHER_SETTLING_MS, SETTLING_MS, SUDDEN_RAMP_MS};
use super::timeline::Timeline;
use crate::local_cluster::LocalOptions;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    Smoke,
    Local,
    Tenth,
    /// Only the hottest service of `curlew`, at its full size.
    HotIndex,
    Curlew,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    /// SIGKILL, and a restart with an empty disk 30 s later.
    Kill,
    /// SIGSTOP, and SIGCONT 30 s later.
    Pause,
}

#[derive(clap::Args)]
pub struct SurgeOptions {
    #[arg(long, value_enum)]
    pub profile: Profile,
    /// Searches per second before the surge, over all generators [default: the profile's minimum].
    #[arg(long)]
    pub search_rate: Option<f64>,
    /// The workload of 0.4.0: a small preload, uniform data and no investigations.
    #[arg(long)]
    pub sparse: bool,
    /// Applies the same load but adds no searcher.
    #[arg(long)]
    pub control: bool,
    /// Sends only the bulks, and the audit after them. The results are a --baseline.
    #[arg(long, conflicts_with = "baseline")]
    pub no_searches: bool,
    /// The results.json of a run with --no-searches, against which the indexers' isolation is measured.
    #[arg(long, conflicts_with = "generator_count")]
    pub baseline: Option<PathBuf>,
    /// Turns on TLS for HTTP and between nodes, and sends the load with an API key.
    #[arg(long, conflicts_with = "indexers")]
    pub tls: bool,
    /// Multiplies the duration of every phase.
    #[arg(long, default_value_t = 1.0)]
    pub time_scale: f64,
    /// Overrides the profile's number of preloaded lines. The last hour keeps its share of them.
    #[arg(long)]
    pub preload_lines: Option<u64>,
    /// The least time from the start of the preload to that of the timeline. If the preload takes longer, the data
    /// continues meanwhile, and so has more than an hour at the full rate [default: from the lines and the cores].
    #[arg(long, conflicts_with_all = ["sparse", "start_at"])]
    pub preload_seconds: Option<u32>,
    /// The cores on which an indexer starts, which decide its number of threads. It may use every core during the
    /// preload, and 2 afterwards. With 2 it is exactly the profile's node, but the preload is slower
    /// (journal/preload.md) [default: its share of all cores].
    #[arg(long, conflicts_with_all = ["sparse", "indexers"])]
    pub indexer_start_cores: Option<std::num::NonZeroUsize>,
    /// Overrides the profile's lines per second.
    #[arg(long)]
    pub line_rate: Option<f64>,
    /// Overrides the profile's number of indexers.
    #[arg(long, conflicts_with = "indexers")]
    pub indexer_count: Option<std::num::NonZeroUsize>,
    /// Overrides the profile's number of searchers that run throughout.
    #[arg(long, conflicts_with = "searchers")]
    pub searcher_count: Option<std::num::NonZeroUsize>,
    /// Overrides the profile's number of searchers that the surge adds.
    #[arg(long, conflicts_with = "searchers")]
    pub surge_searcher_count: Option<usize>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Fails the last indexer at 20% of the plateau.
    #[arg(long, value_enum)]
    pub indexer_fault: Option<Fault>,
    /// Fails the first searcher at 70% of the plateau.
    #[arg(long, value_enum)]
    pub searcher_fault: Option<Fault>,
    /// Slows or limits a part of the cluster.
    #[arg(long, value_enum)]
    pub disturbance: Option<Disturbance>,
    /// Sends `Accept-Encoding: gzip` with bulks and searches, as most shippers do. It saves response bytes and costs
    /// CPU on both sides. The profiles leave it off, so that versions compare (journal/surge-disturbances.md).
    #[arg(long)]
    pub accept_encoding: bool,
    /// Compresses bulks with zstd, and shortens the preload's responses. Without it, the generator of `curlew`'s
    /// hottest service sends 170 MB/s.
    #[arg(long)]
    pub compress_bulks: bool,
    /// Receives results.json, report.md, surge.svg, schedule.json and the nodes' logs.
    #[arg(long, default_value = "target/bench/surge")]
    pub output_dir: PathBuf,
    /// Index names start with this. No such index may exist yet.
    #[arg(long, default_value = "svc")]
    pub index_prefix: String,
    /// Converts the cache limits from lines to bytes [default with --sparse: 85].
    #[arg(long, default_value_t = 80.0, default_value_if("sparse", "true", "85"))]
    pub stored_bytes_per_line: f64,
    /// The allowed relative error of a percentile.
    #[arg(long, default_value_t = 0.02)]
    pub percentile_tolerance: f64,
    #[command(flatten, next_help_heading = "Nodes started by the benchmark")]
    pub local: LocalOptions,
    #[command(
        flatten,
        next_help_heading = "Nodes started elsewhere (addresses are HOST:PORT,HOST:PORT,...)"
    )]
    pub external: ExternalOptions,
}

#[derive(clap::Args)]
pub struct ExternalOptions {
    #[arg(long, value_delimiter = ',', requires = "searchers")]
    pub indexers: Vec<String>,
    /// The searchers that run throughout.
    #[arg(long, value_delimiter = ',', requires = "indexers")]
    pub searchers: Vec<String>,
    /// The searchers that start and stop at the times in schedule.json.
    #[arg(long, value_delimiter = ',', requires = "indexers", conflicts_with = "control")]
    pub surge_searchers: Vec<String>,
    /// Needed only for the loss of a zone. The first must be the leader.
    #[arg(long, value_delimiter = ',', requires = "indexers")]
    pub coordinators: Vec<String>,
    /// Blob services whose statistics are summed, and to which a disturbance of the store applies.
    #[arg(long, value_delimiter = ',', requires = "indexers")]
    pub blob_services: Vec<String>,
    /// The Unix time in seconds at which the timeline starts. The preload must end before it.
    #[arg(long)]
    pub start_at: Option<u64>,
    /// Continues the preload until this file exists, so that no searcher is needed before. Its JSON object replaces
    /// options: `start_at`, which may only become later, `searchers`, `surge_searchers` and, optionally, `search_rate`.
    #[arg(long, requires_all = ["start_at", "indexers"], conflicts_with = "sparse")]
    pub start_file: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    pub generator_index: usize,
    #[arg(long, default_value_t = 1, requires_all = ["start_at", "indexers"])]
    pub generator_count: usize,
    /// An encoded API key.
    #[arg(long, env = "DUNLIN_API_KEY", hide_env_values = true)]
    pub api_key: Option<String>,
    /// USER:PASSWORD.
    #[arg(long, env = "DUNLIN_BASIC_AUTH", hide_env_values = true, conflicts_with = "api_key")]
    pub basic_auth: Option<String>,
    /// The blob services' --cluster-secret, which their statistics require.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    pub cluster_secret: Option<String>,
    /// Reaches the nodes over HTTPS, and trusts this PEM certificate.
    #[arg(long, requires = "indexers")]
    pub ca_cert: Option<PathBuf>,
    /// The health check's path. Use / for OpenSearch.
    #[arg(long, default_value = "/_ready")]
    pub ready_path: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StartFile {
    start_at: u64,
    searchers: Vec<String>,
    surge_searchers: Vec<String>,
    search_rate: Option<f64>,
}

/// The parameters on which all generators of one run agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub profile: Profile,
    pub seed: u64,
    pub index_prefix: String,
    pub service_count: usize,
    pub indexer_count: usize,
    pub normal_searcher_count: usize,
    pub surge_searcher_count: usize,
    pub line_rate: f64,
    pub search_rate: f64,
    pub has_searches: bool,
    pub is_sparse: bool,
    /// The preloaded lines of the last hour, and the older ones, which reach back `history_ms`.
    pub last_hour_line_count: u64,
    pub older_line_count: u64,
    pub history_ms: i64,
    pub time_scale: f64,
    pub indexer_fault: Option<Fault>,
    pub searcher_fault: Option<Fault>,
    pub disturbance: Option<Disturbance>,
    pub accepts_gzip: bool,
    pub compresses_bulks: bool,
    pub generator_count: usize,
}

impl Settings {
    pub fn for_profile(profile: Profile) -> Self {
        let (service_count, indexer_count, line_rate, searcher_counts, search_rate) = match profile {
            Profile::Smoke => (100, 2, 2_000.0, (2, 6), 10.0),
            Profile::Local => (1_400, 2, 66_000.0, (3, 22), 60.0),
            Profile::Tenth => (4_000, 6, 200_000.0, (20, 150), 400.0),
            Profile::HotIndex => (24, 10, 306_000.0, (40, 300), 574.0),
            Profile::Curlew => (40_000, 60, 2_000_000.0, (200, 1_500), 4_000.0),
        };
        let (last_hour_line_count, older_line_count) = match profile {
            Profile::Smoke => (120_000, 80_000),
            Profile::Local => (237_600_000, 12_000_000),
            Profile::Tenth => (720_000_000, 40_000_000),
            Profile::HotIndex => (220_320_000, 6_120_000),
            Profile::Curlew => (7_200_000_000, 200_000_000),
        };
        Self {
            profile,
            seed: 1,
            index_prefix: "svc".to_owned(),
            service_count,
            indexer_count,
            normal_searcher_count: searcher_counts.0,
            surge_searcher_count: searcher_counts.1 - searcher_counts.0,
            line_rate,
            search_rate,
            has_searches: true,
            is_sparse: false,
            history_ms: HISTORY_MS,
            last_hour_line_count,
            older_line_count,
            time_scale: 1.0,
            indexer_fault: None,
            searcher_fault: None,
            disturbance: None,
            accepts_gzip: false,
            compresses_bulks: false,
            generator_count: 1,
        }
    }

    pub fn for_sparse_profile(profile: Profile) -> Self {
        let line_count = match profile {
            Profile::Smoke => 200_000,
            Profile::Local => 30_000_000,
            Profile::Tenth => 100_000_000,
            Profile::HotIndex => 15_300_000,
            Profile::Curlew => 500_000_000,
        };
        let (last_hour_line_count, older_line_count) = (line_count / 5 * 3, line_count / 5 * 2);
        Self { is_sparse: true, last_hour_line_count, older_line_count, ..Self::for_profile(profile) }
    }

    fn for_workload(profile: Profile, is_sparse: bool) -> Self {
        if is_sparse { Self::for_sparse_profile(profile) } else { Self::for_profile(profile) }
    }

    pub fn get_preload_line_count(&self) -> u64 {
        self.last_hour_line_count + self.older_line_count
    }

    /// The last hour keeps its share of the lines.
    pub fn set_preload_line_count(&mut self, line_count: u64) {
        let older_share = self.older_line_count as f64 / self.get_preload_line_count() as f64;
        self.older_line_count = (line_count as f64 * older_share).round() as u64;
        self.last_hour_line_count = line_count - self.older_line_count;
    }

    pub fn get_timeline(&self) -> Timeline {
        let mut timeline = Timeline::new(self.time_scale);
        if self.disturbance == Some(Disturbance::SuddenSurge) {
            timeline.plateau_start_ms =
                timeline.plateau_start_ms.min(timeline.ramp_start_ms + SUDDEN_RAMP_MS);
        }
        timeline
    }

    /// A cluster with empty caches may miss the latency targets for this long.
    pub fn get_cold_start_settling_ms(&self) -> f64 {
        if self.is_sparse { SETTLING_MS } else { 60_000.0 }
    }

    /// The same for a new searcher.
    pub fn get_new_searcher_settling_ms(&self) -> f64 {
        if self.is_sparse { SETTLING_MS } else { NEW_SEARCHER_SETTLING_MS }
    }

    /// Whether the services are equal deployments of one hot service, which write to one index.
    /// `line_rate` is then the plateau's.
    pub fn has_one_index(&self) -> bool {
        self.profile == Profile::HotIndex
    }

    /// The latency targets do not apply to requests that are scheduled in this period.
    pub fn get_exempt_period_ms(&self) -> Range<f64> {
        let timeline = self.get_timeline();
        self.disturbance.map_or(0.0..0.0, |disturbance| disturbance.get_exempt_period_ms(&timeline))
    }

    /// The blob service's reads and writes per second and prefix.
    pub fn get_prefix_limits(&self) -> (u32, u32) {
        match self.profile {
            Profile::Smoke | Profile::HotIndex | Profile::Curlew => (5_500, 3_500),
            Profile::Local | Profile::Tenth => (550, 350),
        }
    }

    /// Describes every way in which these settings are not the profile's.
    pub fn list_deviations(&self) -> Vec<String> {
        let standard = Self::for_workload(self.profile, self.is_sparse);
        let list_values = |settings: &Self| {
            [
                ("indexers", settings.indexer_count as f64),
                ("normal searchers", settings.normal_searcher_count as f64),
                ("surge searchers", settings.surge_searcher_count as f64),
                ("lines per second", settings.line_rate),
                ("preloaded lines", settings.get_preload_line_count() as f64),
                ("time scale", settings.time_scale),
                ("searches per second", settings.search_rate.min(standard.search_rate)),
            ]
        };
        let pairs = list_values(self).into_iter().zip(list_values(&standard));
        pairs
            .filter(|(actual, expected)| actual != expected)
            .map(|((name, actual), (_, expected))| format!("{name}: {actual}, the profile has {expected}."))
            .chain((!self.has_searches).then(|| "No searches were sent: this run is a baseline.".to_owned()))
            .chain(self.accepts_gzip.then(|| "Accept-Encoding: gzip, the profile has none.".to_owned()))
            .chain(self.compresses_bulks.then(|| "Bulks were compressed, the profile's are not.".to_owned()))
            .collect()
    }
}

impl SurgeOptions {
    pub fn has_external_nodes(&self) -> bool {
        !self.external.indexers.is_empty()
    }

    pub fn apply_start_file(&mut self, path: &Path) -> Result<()> {
        let read_file = || anyhow::Ok(serde_json::from_slice::<StartFile>(&std::fs::read(path)?)?);
        let file = read_file().with_context(|| format!("cannot read --start-file {}", path.display()))?;
        let external = &mut self.external;
        ensure!(Some(file.start_at) >= external.start_at, "start_at {} precedes --start-at", file.start_at);
        external.start_at = Some(file.start_at);
        (external.searchers, external.surge_searchers) = (file.searchers, file.surge_searchers);
        self.search_rate = file.search_rate.or(self.search_rate);
        Ok(())
    }

    pub fn resolve_settings(&self) -> Result<Settings> {
        let external = &self.external;
        let mut settings = Settings::for_workload(self.profile, self.sparse);
        settings.seed = self.seed;
        settings.has_searches = !self.no_searches;
        settings.index_prefix = self.index_prefix.clone();
        settings.search_rate = self.search_rate.unwrap_or(settings.search_rate);
        settings.line_rate = self.line_rate.unwrap_or(settings.line_rate);
        if let Some(line_count) = self.preload_lines {
            ensure!(self.sparse || line_count > 0, "--preload-lines must be at least 1");
            settings.set_preload_line_count(line_count);
        }
        settings.indexer_count = self.indexer_count.map_or(settings.indexer_count, usize::from);
        settings.normal_searcher_count =
            self.searcher_count.map_or(settings.normal_searcher_count, usize::from);
        settings.surge_searcher_count = self.surge_searcher_count.unwrap_or(settings.surge_searcher_count);
        settings.time_scale = self.time_scale;
        settings.indexer_fault = self.indexer_fault;
        settings.searcher_fault = self.searcher_fault;
        settings.disturbance = self.disturbance;
        settings.accepts_gzip = self.accept_encoding;
        settings.compresses_bulks = self.compress_bulks;
        settings.generator_count = external.generator_count;
        if self.has_external_nodes() {
            settings.indexer_count = external.indexers.len();
            settings.normal_searcher_count = external.searchers.len();
            settings.surge_searcher_count = external.surge_searchers.len();
            let disturbs_store = self.disturbance.is_some_and(Disturbance::affects_store);
            ensure!(
                !disturbs_store || !external.blob_services.is_empty(),
                "a --disturbance of the store needs --blob-services"
            );
        } else {
            let is_local = matches!(self.profile, Profile::Smoke | Profile::Local);
            ensure!(is_local, "the tenth, hot-index and curlew profiles need --indexers and --searchers");
        }
        if self.disturbance.is_some_and(Disturbance::is_zone_loss) {
            ensure!(
                settings.indexer_count.min(settings.normal_searcher_count) >= 2,
                "the loss of a zone needs at least 2 indexers and 2 searchers"
            );
            ensure!(
                !self.has_external_nodes() || !external.coordinators.is_empty(),
                "the loss of a zone needs --coordinators"
            );
        }
        if self.control {
            settings.surge_searcher_count = 0;
        }
        ensure!((0.01..=20.0).contains(&self.time_scale), "--time-scale must be from 0.01 to 20");
        ensure!((1.0..=1e6).contains(&settings.search_rate), "--search-rate must be from 1 to 1000000");
        ensure!((1.0..=1e8).contains(&settings.line_rate), "--line-rate must be from 1 to 100000000");
        ensure!(
            external.generator_index < external.generator_count,
            "--generator-index must be below --generator-count"
        );
        let is_valid_character = |character| matches!(character, 'a'..='z' | '0'..='9');
        ensure!(
            !self.index_prefix.is_empty() && self.index_prefix.chars().all(is_valid_character),
            "--index-prefix must consist of lower-case letters and digits"
        );
        Ok(settings)
    }

    pub fn build_authorization(&self) -> Result<Option<HeaderValue>> {
        let encode_basic = |text| format!("Basic {}", base64::prelude::BASE64_STANDARD.encode(text));
        let api_key = self.external.api_key.as_ref().map(|key| format!("ApiKey {key}"));
        let header = api_key.or(self.external.basic_auth.as_ref().map(encode_basic));
        Ok(header.map(HeaderValue::try_from).transpose()?)
    }
}
