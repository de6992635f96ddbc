//! The CPU that a search of the last hour of thousands of written indexes costs all nodes.

use anyhow::Result;
use fastrand::Rng;

use super::figures::{FigureList, Series, extrapolate_series};
use super::workload::{LoadedCluster, Sample, Topology, WorkloadOptions, build_steady_settings};
use crate::clock::{get_time_ms, sleep_ms, sleep_until};
use crate::surge::dataset::Dataset;
use crate::surge::investigations::{draw_wide_errors, draw_wide_trace};
use crate::surge::options::{Profile, Settings};
use crate::surge::query::Search;
use crate::table::Target::{self, AtMost};

const QUICK_INDEX_COUNT: u64 = 1_000;
const TARGET_INDEX_COUNT: u64 = 4_000;
const CURLEW_INDEX_COUNT: u64 = 40_000;
/// The means over all indexes, up to `TARGET_INDEX_COUNT`. More indexes share the same rows.
const ROWS_PER_INDEX: u64 = 2_000;
const LINES_PER_INDEX_SECOND: u64 = 5;
/// Curlew's rate before the surge. Searches are sent one at a time, so slow ones lower it.
const SEARCHES_PER_SECOND: f64 = 20.0;
const WARMUP_MS: f64 = 10_000.0;
const MIN_SEARCH_COUNT: usize = 6;

#[derive(clap::Args)]
pub struct WideOptions {
    #[arg(long, default_value = "3", default_value_if("quick", "true", "1"))]
    indexer_count: std::num::NonZeroUsize,
    /// The duration of each kind of search, and of the ingest alone before and after them. Commits are 10 s apart.
    #[arg(long, default_value_t = 20, default_value_if("quick", "true", "10"), value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

type DrawSearch = fn(&mut Rng, &Dataset, usize, i64) -> Search;
const KINDS: [(&str, DrawSearch); 2] = [("trace", draw_wide_trace), ("errors by service", draw_wide_errors)];

async fn load_indexes(options: &WideOptions, index_count: u64) -> Result<LoadedCluster> {
    let settings = Settings {
        service_count: (4 * index_count as usize).div_ceil(3),
        last_hour_line_count: ROWS_PER_INDEX * index_count.min(TARGET_INDEX_COUNT),
        line_rate: (LINES_PER_INDEX_SECOND * index_count.min(TARGET_INDEX_COUNT)).max(index_count) as f64,
        ..build_steady_settings(Profile::Local, options.workload.seed)
    };
    // The last quarter of a dataset's services is idle.
    let build_dataset = |preload_end_ms, start_ms| {
        let mut dataset = Dataset::new(&settings, preload_end_ms, start_ms);
        dataset.services.truncate(index_count as usize);
        for shipper in &mut dataset.shippers {
            shipper.service_indexes.retain(|&index| index < index_count as usize);
        }
        dataset
    };
    let topology = Topology::new(&options.workload, options.indexer_count.get());
    LoadedCluster::start_with_ingest(&options.workload.cluster, topology, build_dataset).await
}

async fn send_searches(
    cluster: &LoadedCluster,
    rng: &mut Rng,
    kind_index: usize,
    duration_ms: f64,
) -> Vec<Sample> {
    let (dataset, (name, draw_search)) = (&cluster.generator.dataset, KINDS[kind_index]);
    let (end_ms, mut samples) = (get_time_ms() + duration_ms, Vec::new());
    while get_time_ms() < end_ms || samples.len() < MIN_SEARCH_COUNT {
        let (service_index, now_ms) = (dataset.draw_weighted_service(rng), get_time_ms());
        let mut search = draw_search(rng, dataset, service_index, now_ms as i64);
        search.index_prefixes = vec![format!("{}-", dataset.settings.index_prefix)];
        samples.push(cluster.send_search(name, search).await);
        sleep_until(now_ms + 1e3 / SEARCHES_PER_SECOND).await;
    }
    samples
}

/// The time, and the CPU milliseconds of the searcher and of the other nodes.
fn read_clocks(cluster: &LoadedCluster) -> Result<[f64; 3]> {
    let other_nodes =
        [&cluster.nodes.indexers[..], std::slice::from_ref(&cluster.nodes.coordinator)].concat();
    Ok([get_time_ms(), cluster.read_searcher_cpu_ms()?, cluster.read_cpu_ms(&other_nodes)?])
}

/// Returns the output of `task`, and how far `read_clocks` advanced during it.
async fn measure_task<T>(cluster: &LoadedCluster, task: impl Future<Output = T>) -> Result<(T, [f64; 3])> {
    let (before, output, after) = (read_clocks(cluster)?, task.await, read_clocks(cluster)?);
    Ok((output, std::array::from_fn(|index| after[index] - before[index])))
}

pub async fn measure_wide_searches(options: &WideOptions) -> Result<FigureList> {
    let (mut list, mut series) = (FigureList::default(), [Series::new(), Series::new()]);
    for index_count in
        options.workload.list_sizes(QUICK_INDEX_COUNT, [TARGET_INDEX_COUNT, 12_000, CURLEW_INDEX_COUNT])
    {
        let cluster = load_indexes(options, index_count).await?;
        let measure_ingest_cores = async || {
            let ((), [duration_ms, _, cpu_ms]) =
                measure_task(&cluster, sleep_ms(1_000 * options.seconds)).await?;
            anyhow::Ok(cpu_ms / duration_ms)
        };
        let cores_before = measure_ingest_cores().await?;
        let (mut samples, mut measurements) = (Vec::new(), Vec::new());
        for kind_index in 0..KINDS.len() {
            let [warmup_rng, rng] = &mut [!options.workload.seed, options.workload.seed].map(Rng::with_seed);
            send_searches(&cluster, warmup_rng, kind_index, WARMUP_MS).await;
            let searches = send_searches(&cluster, rng, kind_index, 1e3 * options.seconds as f64);
            let (kind_samples, clocks_ms) = measure_task(&cluster, searches).await?;
            measurements.push((kind_samples.len() as f64, clocks_ms));
            samples.extend(kind_samples);
        }
        let cores_after = measure_ingest_cores().await?;
        list.start_size(index_count, format!("{index_count} indexes"));
        list.record_failures("wide searches", cluster.check_answers(samples).await?);
        list.add_figure("ingest alone, before", cores_before, "cores");
        list.add_figure("ingest alone, after", cores_after, "cores");
        for (kind_index, (search_count, [duration_ms, searcher_ms, other_ms])) in
            measurements.into_iter().enumerate()
        {
            // The lower rate is subtracted, so work that outlasts the preload or the searches hides none of their cost.
            let added_ms = (other_ms - cores_before.min(cores_after) * duration_ms).max(0.0);
            let (name, cpu_ms) = (KINDS[kind_index].0, (searcher_ms + added_ms) / search_count);
            let target = match (kind_index, index_count) {
                (0, ..=TARGET_INDEX_COUNT) => AtMost(15.0),
                (0, CURLEW_INDEX_COUNT) | (_, ..=TARGET_INDEX_COUNT) => AtMost(50.0),
                _ => Target::None,
            };
            list.add_with_target(
                format!("{name}, CPU of all nodes"),
                cpu_ms,
                "ms",
                target,
                TARGET_INDEX_COUNT,
            );
            list.add_figure(format!("{name}, the searcher's part"), searcher_ms / search_count, "ms");
            list.add_figure(format!("{name}, achieved rate"), 1e3 * search_count / duration_ms, "searches/s");
            series[kind_index].push((index_count as f64, cpu_ms));
        }
    }
    if options.workload.quick {
        return Ok(list);
    }
    list.start_derived_figures();
    for ((name, _), series) in KINDS.iter().zip(&series) {
        let core_count = extrapolate_series(series, CURLEW_INDEX_COUNT as f64) * SEARCHES_PER_SECOND / 1e3;
        list.add_figure(format!("{name}, 20 a second of 40,000 indexes, at least"), core_count, "cores");
    }
    Ok(list)
}
