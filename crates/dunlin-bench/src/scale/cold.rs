//! What a search of old lines reads from the store when every cache is empty.
//!
//! Each search has a new searcher, and the indexers have restarted without caches. Reads count from before the searcher starts, so
//! prefetching hides none. The last hour has few lines, so that its prefetch and its merges add little.

use anyhow::Result;
use fastrand::Rng;

use super::figures::{FigureList, Series, extrapolate_series, format_row_count};
use super::workload::{LoadedCluster, Sample, Topology, WorkloadOptions, build_steady_settings};
use crate::clock::{get_time_ms, sleep_ms};
use crate::http::Request;
use crate::surge::conditions::{Condition, Identifier};
use crate::surge::dataset::{DAY_MS, Dataset, HOUR_MS, MINUTE_MS, Service};
use crate::surge::filters::draw_error_condition;
use crate::surge::investigations::draw_emitted_line;
use crate::surge::options::{Profile, Settings};
use crate::surge::query::{Search, SearchClass};
use crate::table::Target::{AtLeast, AtMost};

const QUICK_ROW_COUNT: u64 = 4_000_000;
const TARGET_ROW_COUNT: u64 = 100_000_000;
const LAST_HOUR_LINE_COUNT: u64 = 3_600;
const LIVE_LINES_PER_SECOND: f64 = 10.0;
/// One of them holds the catalog.
pub(super) const SHARD_COUNT: usize = 8;
/// Each has at least one segment, so every shard has over `TARGET_SEGMENTS_PER_SHARD` on average.
pub(super) const SERVICE_COUNT: usize = 1_400;
pub(super) const TARGET_SEGMENTS_PER_SHARD: f64 = 200.0;
pub(super) const MAX_GETS_PER_SHARD: f64 = 110.0;
pub(super) const MAX_GET_BYTES: f64 = 65_536.0;
/// Of 30 days: 1.8 trillion lines in 2.64 million segments on 479 shards, of which the largest index has 165 billion.
const CURLEW_SEGMENTS_PER_SHARD: f64 = 2.64e6 / 479.0;
const CURLEW_LINES_PER_SHARD: f64 = 1.8e12 / 479.0;
const CURLEW_LARGEST_DAY_ROW_COUNT: f64 = 165e9 / 30.0;
/// Reads that were sent twice end within this time of the answer, unless they stall.
pub(super) const TRAILING_READ_MS: u64 = 400;

#[derive(clap::Args)]
pub struct ColdOptions {
    /// Searches of each kind.
    #[arg(long, default_value_t = 10, default_value_if("quick", "true", "2"), value_parser = clap::value_parser!(u16).range(1..=200))]
    samples: u16,
    /// More shorten the preload. They share up to 8 shards.
    #[arg(long, default_value = "4", default_value_if("quick", "true", "1"), value_parser = clap::value_parser!(u8).range(1..=8))]
    indexer_count: u8,
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

/// The means of the reads of some searches, and the latency of the slowest.
#[derive(Default)]
struct ColdCost {
    get_count: f64,
    read_bytes: f64,
    /// The chunks that the search itself lacked: without second copies, the warming of the last hour, and merges.
    own_bytes: f64,
    max_latency_ms: f64,
}

struct ColdCluster {
    cluster: LoadedCluster,
    rng: Rng,
    sample_count: u16,
    samples: Vec<Sample>,
}

impl ColdCluster {
    async fn load_lines(options: &ColdOptions, settings: Settings) -> Result<Self> {
        let indexer_count = usize::from(options.indexer_count);
        let topology = Topology {
            has_cold_indexers: true,
            shards_per_indexer: Some(SHARD_COUNT / indexer_count),
            ..Topology::new(&options.workload, indexer_count)
        };
        let settings = Settings {
            last_hour_line_count: LAST_HOUR_LINE_COUNT,
            line_rate: LIVE_LINES_PER_SECOND,
            ..settings
        };
        let build_dataset = |preload_end_ms, start_ms| Dataset::new(&settings, preload_end_ms, start_ms);
        let cluster =
            LoadedCluster::start_with_ingest(&options.workload.cluster, topology, build_dataset).await?;
        Ok(Self {
            cluster,
            rng: Rng::with_seed(settings.seed),
            sample_count: options.samples,
            samples: Vec::new(),
        })
    }

    /// Since the searcher started.
    async fn read_missed_bytes(&self) -> Result<f64> {
        let nodes = &self.cluster.nodes;
        let body =
            nodes.client.fetch_body(&nodes.searchers[0].address, &Request::new_get("/metrics")).await?;
        let text = String::from_utf8_lossy(&body);
        let samples =
            text.lines().filter(|line| line.starts_with(r#"dunlin_fill_missed_bytes_total{cause="search""#));
        samples.map(|line| Ok(line.rsplit(' ').next().unwrap_or_default().parse::<f64>()?)).sum()
    }

    /// With `covers_all_indexes`, a search of one index is sent to all, and must have no match in the others.
    async fn measure_searches(
        &mut self,
        kind: &str,
        covers_all_indexes: bool,
        draw_search: impl Fn(&mut Rng, &Dataset) -> Search,
    ) -> Result<ColdCost> {
        let (dataset, mut cost) = (self.cluster.generator.dataset.clone(), ColdCost::default());
        for _ in 0..self.sample_count {
            let search = Search { spans_services: true, ..draw_search(&mut self.rng, &dataset) };
            let index_prefixes = if covers_all_indexes { list_all_prefixes(&dataset) } else { Vec::new() };
            let request = Search { index_prefixes, ..search.clone() }.build_request(&dataset);
            let before = self.cluster.nodes.read_store_counters().await?;
            self.cluster.restart_searcher(usize::MAX).await?;
            let sample = self.cluster.send_request(kind, request, search).await;
            sleep_ms(TRAILING_READ_MS).await;
            let after = self.cluster.nodes.read_store_counters().await?;
            let (get_count, read_bytes) = (after[0] - before[0], after[1] - before[1]);
            eprintln!("{kind}: {:.0} ms, {get_count} GETs, {read_bytes} bytes", sample.get_latency_ms());
            cost.own_bytes += self.read_missed_bytes().await? / f64::from(self.sample_count);
            cost.get_count += get_count / f64::from(self.sample_count);
            cost.read_bytes += read_bytes / f64::from(self.sample_count);
            cost.max_latency_ms = cost.max_latency_ms.max(sample.get_latency_ms());
            self.samples.push(sample);
        }
        Ok(cost)
    }

    /// Reports what a sample reads apart from its search.
    async fn measure_background(&mut self, list: &mut FigureList) -> Result<()> {
        let before = self.cluster.nodes.read_store_counters().await?;
        self.cluster.restart_searcher(usize::MAX).await?;
        sleep_ms(1_000 + TRAILING_READ_MS).await;
        let after = self.cluster.nodes.read_store_counters().await?;
        list.add_figure("a sample without its search, GETs", after[0] - before[0], "");
        list.add_figure("a sample without its search, read", (after[1] - before[1]) / 1e6, "MB");
        Ok(())
    }

    async fn check_answers(&mut self, measurement: &str, list: &mut FigureList) -> Result<()> {
        list.record_failures(
            measurement,
            self.cluster.check_answers(std::mem::take(&mut self.samples)).await?,
        );
        Ok(())
    }
}

fn list_all_prefixes(dataset: &Dataset) -> Vec<String> {
    vec![format!("{}-", dataset.settings.index_prefix)]
}

#[derive(Clone, Copy, PartialEq)]
enum Lookup {
    /// In all indexes. It has no hits, whose reads the target for GETs omits.
    Absent,
    AllIndexes,
    LargestIndex,
}

fn draw_lookup(rng: &mut Rng, dataset: &Dataset, lookup: Lookup, is_numeric: bool) -> Search {
    let service_index = if lookup == Lookup::AllIndexes { dataset.draw_weighted_service(rng) } else { 0 };
    let (service, now_ms) = (&dataset.services[service_index], get_time_ms() as i64);
    let mut search = Search::new(SearchClass::Lookup, service_index, now_ms - 30 * DAY_MS..now_ms);
    let line = draw_emitted_line(rng, service, &(now_ms - 29 * DAY_MS..dataset.preload_end_ms - HOUR_MS));
    let identifier = match (is_numeric, lookup) {
        (true, Lookup::Absent) => Identifier::Request(service.get_line_count() + line.number),
        (true, _) => Identifier::Request(line.number),
        (false, Lookup::Absent) => {
            Identifier::Trace(Service::new_steady(service.shape, 0..1, 0).get_trace(line))
        }
        (false, _) => Identifier::Trace(service.get_trace(line)),
    };
    // A trace has lines in several indexes, and a request id in one.
    if !is_numeric && lookup != Lookup::LargestIndex {
        search.index_prefixes = list_all_prefixes(dataset);
    }
    Search { conditions: vec![Condition::Id(identifier)], hit_count: 100, ..search }
}

/// Looks up trace ids and numeric ids in 30 days of many indexes.
pub async fn measure_id_lookups(options: &ColdOptions) -> Result<FigureList> {
    const KINDS: [(&str, bool); 2] = [("trace id", false), ("numeric id", true)];
    let mut list = FigureList::default();
    let mut series: [(Series, Series); 2] = Default::default();
    for row_count in options.workload.list_sizes(QUICK_ROW_COUNT, [60_000_000, 250_000_000, 1_000_000_000]) {
        let settings = Settings {
            service_count: SERVICE_COUNT,
            older_line_count: row_count,
            ..build_steady_settings(Profile::Local, options.workload.seed)
        };
        let mut cold = ColdCluster::load_lines(options, settings).await?;
        let segment_counts = cold.cluster.nodes.list_segment_counts().await?;
        let shard_count = segment_counts.len() as f64;
        let segments_per_shard = segment_counts.iter().sum::<u64>() as f64 / shard_count;
        list.start_size(row_count, format_row_count(row_count));
        list.add_with_target(
            "segments per shard",
            segments_per_shard,
            "",
            AtLeast(TARGET_SEGMENTS_PER_SHARD),
            0,
        );
        for ((name, is_numeric), (get_series, byte_series)) in KINDS.into_iter().zip(&mut series) {
            let mut measure_lookups = async |scope, lookup| {
                let draw_search =
                    |rng: &mut Rng, dataset: &Dataset| draw_lookup(rng, dataset, lookup, is_numeric);
                cold.measure_searches(
                    &format!("{name}, {scope}"),
                    lookup != Lookup::LargestIndex,
                    draw_search,
                )
                .await
            };
            let absent = measure_lookups("absent", Lookup::Absent).await?;
            let in_all = measure_lookups("all indexes", Lookup::AllIndexes).await?;
            let in_largest = measure_lookups("largest index", Lookup::LargestIndex).await?;
            cold.check_answers(name, &mut list).await?;
            let (get_count, read_mb) =
                (absent.get_count / shard_count, absent.read_bytes / shard_count / 1e6);
            let max_read_mb = MAX_GETS_PER_SHARD * MAX_GET_BYTES / 1e6;
            list.add_with_target(
                format!("absent {name}, GETs per shard"),
                get_count,
                "",
                AtMost(MAX_GETS_PER_SHARD),
                0,
            );
            list.add_with_target(
                format!("absent {name}, read per shard"),
                read_mb,
                "MB",
                AtMost(max_read_mb),
                0,
            );
            list.add_figure(
                format!("absent {name}, its own chunks per shard"),
                absent.own_bytes / shard_count / 1e6,
                "MB",
            );
            list.add_figure(
                format!("{name} with its hits, GETs per shard"),
                in_all.get_count / shard_count,
                "",
            );
            for (scope, cost, max_ms) in
                [("the largest index", in_largest, 2e3), ("all indexes", in_all, 5e3)]
            {
                let name = format!("{name} in {scope}, slowest of {}", options.samples);
                list.add_with_target(name, cost.max_latency_ms, "ms", AtMost(max_ms), 0);
            }
            get_series.push((segments_per_shard, get_count));
            byte_series.push((row_count as f64 / shard_count, read_mb));
        }
        cold.measure_background(&mut list).await?;
    }
    if options.workload.quick {
        return Ok(list);
    }
    list.start_derived_figures();
    for ((name, _), (get_series, byte_series)) in KINDS.iter().zip(&series) {
        let get_count = extrapolate_series(get_series, CURLEW_SEGMENTS_PER_SHARD);
        list.add_figure(format!("absent {name} in 900 TB, GETs per shard"), get_count, "");
        let read_mb = extrapolate_series(byte_series, CURLEW_LINES_PER_SHARD);
        list.add_figure(format!("absent {name} in 900 TB, read per shard"), read_mb, "MB");
    }
    Ok(list)
}

/// A day that ends at a random millisecond, up to a minute before the last hour.
fn draw_day_search(rng: &mut Rng, dataset: &Dataset) -> Search {
    let end_ms = dataset.preload_end_ms - HOUR_MS - rng.i64(0..MINUTE_MS);
    Search::new(SearchClass::MultiDay, 0, end_ms - DAY_MS..end_ms)
}

fn draw_rare_word(rng: &mut Rng, dataset: &Dataset) -> Search {
    let search = draw_day_search(rng, dataset);
    let line = draw_emitted_line(rng, &dataset.services[0], &search.time_range_ms);
    Search { conditions: vec![Condition::for_rare_word(line.number)], hit_count: 100, ..search }
}

fn draw_error_histogram(rng: &mut Rng, dataset: &Dataset) -> Search {
    let conditions = vec![draw_error_condition(rng)];
    Search { conditions, histogram_interval_ms: Some(MINUTE_MS), ..draw_day_search(rng, dataset) }
}

/// Searches a day of one index for a rare word, and counts its errors per minute.
pub async fn measure_day_searches(options: &ColdOptions) -> Result<FigureList> {
    type DrawSearch = fn(&mut Rng, &Dataset) -> Search;
    const KINDS: [(&str, DrawSearch, f64); 2] =
        [("rare word", draw_rare_word, 1.0), ("errors per minute", draw_error_histogram, 0.2)];
    let (mut list, mut series) = (FigureList::default(), [Series::new(), Series::new()]);
    let sizes = [TARGET_ROW_COUNT / 4, TARGET_ROW_COUNT, 4 * TARGET_ROW_COUNT];
    for row_count in options.workload.list_sizes(QUICK_ROW_COUNT, sizes) {
        let settings = Settings {
            service_count: 1,
            older_line_count: row_count,
            history_ms: DAY_MS + HOUR_MS,
            ..build_steady_settings(Profile::HotIndex, options.workload.seed)
        };
        let mut cold = ColdCluster::load_lines(options, settings).await?;
        list.start_size(row_count, format_row_count(row_count));
        for ((name, draw_search, max_bytes), series) in KINDS.into_iter().zip(&mut series) {
            let cost = cold.measure_searches(name, false, draw_search).await?;
            cold.check_answers(name, &mut list).await?;
            let bytes_per_row = cost.read_bytes / row_count as f64;
            list.add_with_target(
                format!("{name}, read per row"),
                bytes_per_row,
                "B",
                AtMost(max_bytes),
                TARGET_ROW_COUNT,
            );
            list.add_figure(
                format!("{name}, its own chunks per row"),
                cost.own_bytes / row_count as f64,
                "B",
            );
            list.add_figure(format!("{name}, slowest of {}", options.samples), cost.max_latency_ms, "ms");
            series.push((row_count as f64, cost.read_bytes / 1e9));
        }
        cold.measure_background(&mut list).await?;
    }
    if options.workload.quick {
        return Ok(list);
    }
    list.start_derived_figures();
    for ((name, ..), series) in KINDS.iter().zip(&series) {
        let read_gb = extrapolate_series(series, CURLEW_LARGEST_DAY_ROW_COUNT);
        list.add_figure(format!("{name} in a day of the largest index, read"), read_gb, "GB");
    }
    Ok(list)
}
