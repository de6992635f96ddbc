//! The cost of searches of one index as its last hour grows: the routine mix, drill-down steps and the largest search.

use anyhow::Result;
use fastrand::Rng;
use futures::{StreamExt, stream};

use super::cluster::compute_median;
use super::figures::{FigureList, Series, extrapolate_series, format_row_count};
use super::workload::{LoadedCluster, Sample, Topology, WorkloadOptions, build_steady_settings};
use crate::clock::{get_time_ms, sleep_until};
use crate::surge::conditions::Condition;
use crate::surge::dataset::{Dataset, HOT_LINE_FACTOR, HOUR_MS, MINUTE_MS, Service};
use crate::surge::fields::{Field, Measure};
use crate::surge::filters::draw_item;
use crate::surge::investigations::{DrillDown, StepKind};
use crate::surge::options::{Profile, Settings};
use crate::surge::query::{Metric, Search, SearchClass};
use crate::surge::searches::{
    FIRST_DRILL_DOWN_SLOT, PERIOD_MS, STEPS_PER_DRILL_DOWN, build_search, schedule_searches,
};
use crate::surge::shapes::{DIVERSE_SHAPES, KUBERNETES_SHAPE_INDEX, SPARSE_SHAPES};
use crate::table::Target::{self, AtLeast, AtMost};

const QUICK_ROW_COUNT: u64 = 4_000_000;
const MIX_TARGET_ROW_COUNT: u64 = 144_000_000;
/// A quarter of the 1.1 billion rows that Curlew's hottest index has after an hour's incident.
const QUARTER_ROW_COUNT: u64 = 275_000_000;
const DRILL_DOWN_TARGET_ROW_COUNT: u64 = 20_000_000;
/// There is one indexer for each shard that an hour of this many rows needs.
const ROWS_PER_INDEXER: u64 = 43_200_000;
const MIN_STEPS_PER_KIND: usize = 3;
const LARGE_SEARCH_WARMUP_COUNT: usize = 2;
const LARGE_SEARCH_SAMPLE_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Measurement {
    Mix,
    DrillDown,
    LargestSearch,
    Patterns,
}

#[derive(clap::Args)]
pub struct LastHourOptions {
    /// The lines and searches of `surge --sparse`, which has no drill-down steps.
    #[arg(long)]
    sparse: bool,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "mix,drill-down,largest-search")]
    measurements: Vec<Measurement>,
    /// Searches per second of the mix. It also sets the number of panels and alerts, each of which repeats every 10 s.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(2..=10_000))]
    search_rate: u32,
    /// The measured periods of 10 s of the mix, after two of warm-up.
    #[arg(long, default_value_t = 3, default_value_if("quick", "true", "1"), value_parser = clap::value_parser!(u32).range(1..=60))]
    periods: u32,
    /// The least number of drill-downs, of 8 steps each. More follow until each kind of step has occurred three times.
    #[arg(long, default_value_t = 30)]
    drill_downs: usize,
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

/// Sends the routine searches of `period_count` periods on the surge's schedule, with at most one per core in flight.
async fn send_mix(
    cluster: &LoadedCluster,
    first_period: u32,
    period_count: u32,
    delay_ms: f64,
) -> Vec<Sample> {
    let dataset = &cluster.generator.dataset;
    let [first_ms, end_ms] =
        [first_period, first_period + period_count].map(|period| f64::from(period) * PERIOD_MS);
    let schedule = schedule_searches(dataset, 0)
        .take_while(|&(_, elapsed_ms)| elapsed_ms < end_ms)
        .filter(|&(slot, elapsed_ms)| slot < FIRST_DRILL_DOWN_SLOT && elapsed_ms >= first_ms);
    let send_search = |(slot, elapsed_ms)| async move {
        let mut search = Search { spans_services: true, ..build_search(dataset, slot, elapsed_ms) };
        let range_ms = search.time_range_ms;
        search.time_range_ms = range_ms.start + delay_ms as i64..range_ms.end + delay_ms as i64;
        sleep_until(dataset.start_ms as f64 + elapsed_ms + delay_ms).await;
        cluster.send_search(search.class.get_name(), search).await
    };
    let core_count = cluster.nodes.searchers[0].cores.0.len();
    stream::iter(schedule).map(send_search).buffer_unordered(core_count).collect().await
}

/// Returns the searcher's CPU milliseconds per search, which include all that it does in the background.
async fn measure_mix(
    cluster: &LoadedCluster,
    options: &LastHourOptions,
    list: &mut FigureList,
) -> Result<f64> {
    const WARMUP_PERIOD_COUNT: u32 = 2;
    // The schedule is delayed, not advanced, so that every run sends the same searches.
    send_mix(cluster, 0, WARMUP_PERIOD_COUNT, cluster.generator.get_elapsed_ms()).await;
    let (start_ms, start_cpu_ms) = (cluster.generator.get_elapsed_ms(), cluster.read_searcher_cpu_ms()?);
    let delay_ms = start_ms - f64::from(WARMUP_PERIOD_COUNT) * PERIOD_MS;
    let samples = send_mix(cluster, WARMUP_PERIOD_COUNT, options.periods, delay_ms).await;
    let cpu_ms = (cluster.read_searcher_cpu_ms()? - start_cpu_ms) / samples.len() as f64;
    let search_rate = 1e3 * samples.len() as f64 / (cluster.generator.get_elapsed_ms() - start_ms);
    list.record_failures("mix", cluster.check_answers(samples).await?);
    list.add_figure("mix, achieved rate", search_rate, "searches/s");
    Ok(cpu_ms)
}

/// Sends one step at a time and without pauses, so that all of the searcher's CPU time is charged to some step.
async fn measure_drill_downs(
    cluster: &LoadedCluster,
    options: &LastHourOptions,
    list: &mut FigureList,
) -> Result<()> {
    let dataset = &cluster.generator.dataset;
    let mut rng = Rng::with_seed(dataset.settings.seed);
    // These load the columns that the mix does not read. No measured step repeats one of them.
    let build_warmup_search = |kind| {
        let now_ms = get_time_ms() as i64;
        let search = DrillDown::new(dataset, 0, rng.u64(..)).apply_step(kind, now_ms);
        cluster.send_search(
            "warm-up",
            Search { spans_services: true, time_range_ms: now_ms - HOUR_MS..now_ms, ..search },
        )
    };
    stream::iter(StepKind::ALL).map(build_warmup_search).buffer_unordered(2).count().await;

    // By kind: the steps, their CPU milliseconds and their rows in range.
    let mut totals = [(0, 0.0, 0.0); StepKind::ALL.len()];
    let (mut samples, mut last_cpu_ms, mut drill_down_count) =
        (Vec::new(), cluster.read_searcher_cpu_ms()?, 0);
    while drill_down_count < options.drill_downs || totals.iter().any(|total| total.0 < MIN_STEPS_PER_KIND) {
        drill_down_count += 1;
        let mut drill_down = DrillDown::new(dataset, 0, rng.u64(..));
        for _ in 0..STEPS_PER_DRILL_DOWN {
            let (kind, search) = drill_down.draw_step(get_time_ms() as i64);
            let row_count = dataset.services[0].get_line_range(&search.time_range_ms).count();
            samples.push(
                cluster.send_search(format!("{kind:?}"), Search { spans_services: true, ..search }).await,
            );
            let (cpu_ms, total) = (cluster.read_searcher_cpu_ms()?, &mut totals[kind as usize]);
            *total = (total.0 + 1, total.1 + cpu_ms - last_cpu_ms, total.2 + row_count as f64);
            last_cpu_ms = cpu_ms;
        }
    }
    let step_count = samples.len();
    list.record_failures("drill-down", cluster.check_answers(samples).await?);
    let (cpu_ms, row_count) = totals.iter().fold((0.0, 0.0), |sum, total| (sum.0 + total.1, sum.1 + total.2));
    let name = format!("{step_count} drill-down steps, CPU per row in range");
    list.add_with_target(name, 1e6 * cpu_ms / row_count, "ns", AtMost(2.0), DRILL_DOWN_TARGET_ROW_COUNT);
    for (kind, (step_count, cpu_ms, row_count)) in StepKind::ALL.map(|kind| (kind, totals[kind as usize])) {
        let name = format!("{step_count} of them {kind:?}");
        list.add_with_target(name, 1e6 * cpu_ms / row_count, "ns", AtMost(8.0), DRILL_DOWN_TARGET_ROW_COUNT);
    }
    Ok(())
}

/// The newest lines with a histogram, and percentiles by a field over time. Each covers most rows of the hour.
fn draw_large_searches(rng: &mut Rng, is_sparse: bool) -> [(&'static str, Search); 2] {
    let search = Search {
        spans_services: true,
        histogram_interval_ms: Some(MINUTE_MS),
        ..Search::new(SearchClass::DrillDown, 0, 0..0)
    };
    let (field, measure) = if is_sparse {
        (Field::Host, Measure::Duration)
    } else {
        (draw_item(rng, &[Field::Host, Field::Pod, Field::Route]), draw_item(rng, &Measure::ALL))
    };
    [
        ("newest lines", Search { hit_count: 500, ..search.clone() }),
        (
            "grouped percentiles",
            Search { terms: Some((field, 5)), metric: Some(Metric::Percentiles(measure)), ..search },
        ),
    ]
}

/// Sends the same searches to a new searcher on all its cores, and to one on a single core.
async fn measure_largest_search(
    cluster: &mut LoadedCluster,
    options: &LastHourOptions,
    list: &mut FigureList,
) -> Result<()> {
    let core_count = cluster.nodes.searchers[0].cores.0.len();
    let mut rng = Rng::with_seed(options.workload.seed);
    let shapes = draw_large_searches(&mut rng, options.sparse);
    let (mut samples, mut latencies_ms) = (Vec::new(), [[0.0; 2]; 2]);
    for (searcher_index, searcher_core_count) in [core_count, 1].into_iter().enumerate() {
        cluster.restart_searcher(searcher_core_count).await?;
        let mut rng = rng.clone();
        for ((name, shape), latencies_ms) in shapes.iter().zip(&mut latencies_ms) {
            let mut shape_samples = Vec::new();
            for _ in 0..LARGE_SEARCH_WARMUP_COUNT + LARGE_SEARCH_SAMPLE_COUNT {
                // Each search has its own bound, so that no result cache serves it.
                let conditions = vec![Condition::Below(Measure::Duration, rng.u64(20_000..60_000))];
                let now_ms = get_time_ms() as i64;
                let search = Search { time_range_ms: now_ms - HOUR_MS..now_ms, conditions, ..shape.clone() };
                shape_samples.push(cluster.send_search(*name, search).await);
            }
            let measured = shape_samples.split_off(LARGE_SEARCH_WARMUP_COUNT);
            latencies_ms[searcher_index] =
                compute_median(measured.iter().map(Sample::get_latency_ms).collect());
            samples.extend(measured);
        }
    }
    list.record_failures("largest search", cluster.check_answers(samples).await?);
    let max_serial_ms = latencies_ms[0][1].max(latencies_ms[1][1]);
    for ((name, _), [parallel_ms, serial_ms]) in shapes.iter().zip(latencies_ms) {
        let target = if serial_ms == max_serial_ms && core_count == 8 { AtLeast(5.0) } else { Target::None };
        list.add_figure(format!("{name} on 1 core"), serial_ms, "ms");
        let name = format!("{name}, speedup on {core_count} cores");
        list.add_with_target(name, serial_ms / parallel_ms, "x", target, DRILL_DOWN_TARGET_ROW_COUNT);
    }
    Ok(())
}

async fn load_index(options: &LastHourOptions, row_count: u64) -> Result<LoadedCluster> {
    let settings = Settings {
        service_count: 1,
        last_hour_line_count: row_count,
        line_rate: HOT_LINE_FACTOR * 1e3 * row_count as f64 / HOUR_MS as f64,
        search_rate: options.search_rate.into(),
        ..build_steady_settings(Profile::HotIndex, options.workload.seed)
    };
    // `Settings::is_sparse` would leave the time of the preload without lines, which makes short ranges cheap.
    let shapes = if options.sparse { &SPARSE_SHAPES } else { &DIVERSE_SHAPES };
    let build_dataset = |preload_end_ms, start_ms| {
        let mut dataset = Dataset::new(&settings, preload_end_ms, start_ms);
        let time_range_ms = preload_end_ms - HOUR_MS..preload_end_ms + 3 * HOUR_MS;
        let mut service = Service::new_steady(&shapes[KUBERNETES_SHAPE_INDEX], time_range_ms, 4 * row_count);
        (service.seed, service.distributions) = (dataset.services[0].seed, dataset.services[0].distributions);
        // With generated ids, the preload's rate would spread the index over more shards than its own rate needs.
        service.has_client_ids = true;
        dataset.services = vec![service];
        dataset
    };
    let topology = Topology::new(&options.workload, row_count.div_ceil(ROWS_PER_INDEXER) as usize);
    LoadedCluster::start_with_ingest(&options.workload.cluster, topology, build_dataset).await
}

pub async fn measure_last_hour(options: &LastHourOptions) -> Result<FigureList> {
    let (mut list, mut mix_series) = (FigureList::default(), Series::new());
    let sizes = [MIX_TARGET_ROW_COUNT / 4, MIX_TARGET_ROW_COUNT, QUARTER_ROW_COUNT];
    for row_count in options.workload.list_sizes(QUICK_ROW_COUNT, sizes) {
        let mut cluster = load_index(options, row_count).await?;
        list.start_size(row_count, format_row_count(row_count));
        if options.measurements.contains(&Measurement::Mix) {
            let cpu_ms = measure_mix(&cluster, options, &mut list).await?;
            let has_targets = options.sparse && row_count <= MIX_TARGET_ROW_COUNT;
            let [cost_target, growth_target] =
                if has_targets { [AtMost(5.0), AtMost(2.0)] } else { [Target::None; 2] };
            list.add_with_target("mix, CPU per search", cpu_ms, "ms", cost_target, MIX_TARGET_ROW_COUNT);
            if let Some((_, quarter_ms)) = mix_series.iter().find(|(size, _)| 4.0 * size == row_count as f64)
            {
                let name = "mix, against a quarter of the rows";
                list.add_with_target(name, cpu_ms / quarter_ms, "x", growth_target, MIX_TARGET_ROW_COUNT);
            }
            mix_series.push((row_count as f64, cpu_ms));
        }
        if options.measurements.contains(&Measurement::DrillDown) && !options.sparse {
            measure_drill_downs(&cluster, options, &mut list).await?;
        }
        if options.measurements.contains(&Measurement::Patterns) {
            super::patterns::measure_patterns(&cluster, &mut list).await?;
        }
        if options.measurements.contains(&Measurement::LargestSearch) {
            measure_largest_search(&mut cluster, options, &mut list).await?;
        }
    }
    if !mix_series.is_empty() && !options.workload.quick {
        list.start_derived_figures();
        let cpu_ms = 4.0 * extrapolate_series(&mix_series, QUARTER_ROW_COUNT as f64);
        let target = AtMost(if options.sparse { 25.0 } else { 50.0 });
        list.add_with_target("mix at 1,100 M rows, CPU per search", cpu_ms, "ms", target, QUARTER_ROW_COUNT);
    }
    Ok(list)
}
