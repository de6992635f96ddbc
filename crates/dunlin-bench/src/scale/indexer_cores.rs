//! The lines per second that one indexer acknowledges in a closed loop, by its number of cores.

use anyhow::{Result, bail, ensure};

use super::cluster::ClusterOptions;
use super::figures::FigureList;
use super::workload::{LoadedCluster, Topology, build_steady_settings};
use crate::clock::{get_time_ms, sleep_ms};
use crate::cores::CoreList;
use crate::surge::dataset::{DAY_MS, Dataset};
use crate::surge::fields::Field;
use crate::surge::ledger::VISIBILITY_DELAY_MS;
use crate::surge::options::{Profile, Settings};
use crate::surge::preload::Preload;
use crate::surge::query::{Search, SearchClass};
use crate::surge::results::Counter;
use crate::table::Target;

/// The lines' timestamps advance at this rate. It exceeds what an indexer takes, so no line is dated far ahead.
const EMITTED_LINES_PER_CORE_SECOND: f64 = 250_000.0;
/// With bulks of 4,000 lines and acknowledgements after 250 ms, this sustains the emitted rate.
const BULKS_PER_CORE: usize = 16;
const WARMUP_SECONDS: u64 = 10;
const CURLEW_LINES_PER_SECOND: f64 = 2_000_000.0;

#[derive(clap::Args)]
pub struct IndexerCoresOptions {
    /// Measures 1 and 2 cores, for 10 s each.
    #[arg(long)]
    quick: bool,
    /// The indexer has the first of --cores, and every other process the rest.
    #[arg(long, value_delimiter = ',', default_value = "1,4,8", default_value_if("quick", "true", "1,2"))]
    core_counts: Vec<std::num::NonZeroUsize>,
    /// The measured time, after 10 s of warm-up.
    #[arg(long, default_value_t = 30, default_value_if("quick", "true", "10"), value_parser = clap::value_parser!(u64).range(1..=50))]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// Returns the lines per second.
async fn measure_rate(
    options: &IndexerCoresOptions,
    core_count: usize,
    list: &mut FigureList,
) -> Result<f64> {
    let all_cores = CoreList::resolve_option(options.cluster.local.cores.as_ref())?;
    ensure!(
        core_count < all_cores.0.len(),
        "--core-counts must be below the {} of --cores",
        all_cores.0.len()
    );
    let settings = Settings {
        last_hour_line_count: 1,
        line_rate: EMITTED_LINES_PER_CORE_SECOND * core_count as f64,
        ..build_steady_settings(Profile::Local, options.seed)
    };
    let topology = Topology {
        indexer_count: 1,
        indexer_core_count: core_count,
        has_cold_indexers: false,
        shards_per_indexer: None,
        searcher_core_count: 1,
    };
    let now_ms = get_time_ms() as i64;
    let mut cluster =
        LoadedCluster::start(&options.cluster, topology, Dataset::new(&settings, now_ms, now_ms + DAY_MS))
            .await?;
    let indexer = &cluster.nodes.indexers[0];
    cluster.pin_processes(&CoreList(all_cores.0[core_count..].to_vec()))?;
    indexer.cores.pin_process(cluster.nodes.cluster.processes[&indexer.address].get_id())?;
    // Creates every index.
    cluster.get_runtime().spawn(cluster.create_preload().send_lines()).await??;
    let start_ms = get_time_ms() as i64;
    cluster.generator.dataset = Dataset::new(&settings, now_ms, start_ms).into();

    let preload = Preload { concurrency: BULKS_PER_CORE * core_count, ..cluster.create_preload() };
    let emission_range_ms = start_ms..start_ms + 2_000 * (WARMUP_SECONDS + options.seconds) as i64;
    let plans = preload.plan_bulks(emission_range_ms.clone(), false);
    let bulks = cluster.get_runtime().spawn(async move { preload.send_bulks(plans).await });
    let read_counters = || {
        let line_count = cluster.generator.results.lock().get_count(Counter::AcknowledgedLines);
        anyhow::Ok([
            get_time_ms(),
            line_count as f64,
            cluster.read_cpu_ms(&cluster.nodes.indexers)?,
            cluster.read_support_cpu_ms()?,
        ])
    };
    sleep_ms(1_000 * WARMUP_SECONDS).await;
    let before = read_counters()?;
    sleep_ms(1_000 * options.seconds).await;
    let after = read_counters()?;
    if bulks.is_finished() {
        bulks.await??;
        bail!("the indexer took over twice {EMITTED_LINES_PER_CORE_SECOND} lines per core and second");
    }
    bulks.abort();
    // The bulks in flight are still acknowledged.
    sleep_ms(2 * VISIBILITY_DELAY_MS as u64).await;
    let search = Search {
        index_prefixes: vec![format!("{}-", settings.index_prefix)],
        terms: Some((Field::Index, settings.service_count)),
        ..Search::new(SearchClass::WideErrors, 0, start_ms - DAY_MS..emission_range_ms.end)
    };
    let samples = vec![cluster.send_search("lines by index", search).await];
    list.start_size(core_count as u64, format!("{core_count}-core indexer"));
    list.record_failures("count", cluster.check_answers(samples).await?);
    let [duration_ms, line_count, cpu_ms, support_cpu_ms] =
        std::array::from_fn(|index| after[index] - before[index]);
    list.add_figure("acknowledged", 1e3 * line_count / duration_ms, "lines/s");
    list.add_figure("CPU used", cpu_ms / duration_ms, "cores");
    let support_share = 100.0 * support_cpu_ms / duration_ms / (all_cores.0.len() - core_count) as f64;
    list.add_with_target(
        "load of the generator's and the store's cores",
        support_share,
        "%",
        Target::AtMost(80.0),
        0,
    );
    Ok(1e3 * line_count / duration_ms)
}

pub async fn measure_indexer_cores(options: &IndexerCoresOptions) -> Result<FigureList> {
    let (mut list, mut one_core_rate) = (FigureList::default(), None);
    for core_count in options.core_counts.iter().map(|count| count.get()) {
        let rate = measure_rate(options, core_count, &mut list).await?;
        if core_count == 1 {
            one_core_rate = Some(rate);
        } else if let Some(one_core_rate) = one_core_rate {
            list.add_with_target("against one core", rate / one_core_rate, "x", Target::AtLeast(4.0), 8);
        }
        if core_count == 8 {
            list.start_derived_figures();
            list.add_figure("saturated 8-core indexers at the peak", CURLEW_LINES_PER_SECOND / rate, "");
        }
    }
    Ok(list)
}
