//! One generator's run: start, preload, timeline, audit, report.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::autoscaler::follow_signal;
use super::balancer::{Balancer, BalancerOptions};
use super::dataset::{DAY_MS, Dataset};
use super::disturbance::Disturbance;
use super::generator::Generator;
use super::isolation::read_baseline;
use super::monitor::{Topology, describe_layout, print_preload_progress, print_progress, sample_cluster};
use super::options::{Settings, SurgeOptions};
use super::orchestration::{
    ManagedCluster, compute_cache_sizes_mb, compute_searcher_budget_bytes, find_faulted_services,
};
use super::preload::{BULKS_PER_CORE_WITHOUT_LATENCY, BULKS_PER_INDEXER_CORE, Preload, compute_line_share};
use super::readers::{audit_services, send_searches};
use super::report::{print_report, write_report};
use super::results::{Counter, Results};
use super::schedule::{Action, Schedule};
use super::security;
use super::slow_log::format_slow_search_table;
use super::store_faults::disturb_store;
use super::writers::send_live_bulks;
use super::zones::observe_zone_loss;
use crate::clock::{get_time_ms, sleep_until};
use crate::cores::{CoreList, CorePlan};
use crate::http::HttpClient;
use crate::metrics::TierMonitor;
use crate::process::start_runtime;

/// Somewhat more than a core has been measured to preload, so that the timeline rarely waits for its planned start.
const PRELOAD_LINES_PER_CORE_SECOND: f64 = 50_000.0;
/// After the preload, lines arrive at their normal rate for this share of its duration, so that its merges end.
const SETTLING_SHARE: f64 = 0.06;

/// Returns whether every answer was right and every promise kept.
pub async fn run_surge(mut options: SurgeOptions) -> Result<bool> {
    let _certificate_directory = options.tls.then(|| security::enable_tls(&mut options)).transpose()?;
    options.local.blob_dir.get_or_insert_with(|| "/dev/shm".into());
    let mut settings = options.resolve_settings()?;
    let external = &options.external;
    std::fs::create_dir_all(&options.output_dir)?;
    let mut results = Results::new(&settings, external.generator_index);
    results.baseline = options.baseline.as_ref().map(|path| read_baseline(path, &settings)).transpose()?;
    let all_cores = CoreList::resolve_option(options.local.cores.as_ref())?;
    let mut generator_cores = all_cores.clone();
    let [indexer_cache_mb, normal_cache_mb, surge_cache_mb] =
        compute_cache_sizes_mb(&settings, options.stored_bytes_per_line);
    eprintln!(
        "Cache limits (memory MB, disk MB): indexer {indexer_cache_mb:?}, searcher {normal_cache_mb:?}, \
         surge searcher {surge_cache_mb:?}"
    );
    results.searcher_memory_budget_bytes =
        Some([normal_cache_mb.0, surge_cache_mb.0].map(compute_searcher_budget_bytes));
    let mut indexer_core_count = 2;
    let mut cluster = None;
    let mut topology = if options.has_external_nodes() {
        results
            .notes
            .push("The nodes were external: their cores and caches were not set by this run.".to_owned());
        Topology {
            coordinators: external.coordinators.clone(),
            indexers: external.indexers.clone(),
            normal_searchers: external.searchers.clone(),
            surge_searchers: external.surge_searchers.clone(),
            blob_services: external.blob_services.clone(),
        }
    } else {
        // A control run plans for the full tier, so that the generator has the same cores as in a real run.
        let surge_searcher_count = options
            .surge_searcher_count
            .unwrap_or(Settings::for_profile(settings.profile).surge_searcher_count);
        let searcher_count = settings.normal_searcher_count + surge_searcher_count;
        let mut plan = CorePlan::new(&generator_cores, settings.indexer_count, searcher_count);
        plan.searchers.truncate(settings.normal_searcher_count + settings.surge_searcher_count);
        if !settings.is_sparse {
            let default_count = all_cores.0.len() / settings.indexer_count;
            indexer_core_count =
                options.indexer_start_cores.map_or(default_count, usize::from).min(all_cores.0.len()).max(2);
        }
        let start_cores =
            (indexer_core_count > 2).then(|| CoreList(all_cores.0[..indexer_core_count].to_vec()));
        let cluster =
            cluster.insert(ManagedCluster::start(&options, &settings, &plan, start_cores.as_ref()).await?);
        results.notes.append(&mut cluster.notes);
        generator_cores = plan.support;
        cluster.topology.clone()
    };
    generator_cores.pin_current_process()?;
    results.notes.iter().for_each(|note| eprintln!("Note: {note}"));
    let mut fixed_start_ms = external.start_at.map(|seconds| seconds as i64 * 1_000);
    let start_file = external.start_file.clone();
    if let Some(start_ms) = fixed_start_ms.filter(|_| start_file.is_none()) {
        Schedule::new(&settings, &topology, start_ms, &options.output_dir).write_file()?;
    }

    let client = security::create_client(&options, &topology.indexers[0]).await?;
    let bearer_token = external.cluster_secret.as_ref().map(|secret| format!("Bearer {secret}").try_into());
    let blob_client = HttpClient::new(bearer_token.transpose()?);
    let ready_path = external.ready_path.clone();
    let balancer_options = BalancerOptions {
        ready_path: &ready_path,
        generator_index: external.generator_index,
        generator_count: external.generator_count,
        is_sticky: settings.disturbance == Some(Disturbance::StickyClients),
    };
    let accepts_gzip = settings.accepts_gzip;
    let start_balancer = |addresses: &[String]| {
        let mut load_client = client.with_new_pool();
        load_client.accepts_gzip = accepts_gzip;
        Balancer::start(addresses, load_client, &client, balancer_options)
    };
    let indexers = start_balancer(&topology.indexers);
    let searchers =
        start_balancer(&if start_file.is_some() { Vec::new() } else { topology.list_searchers() });
    indexers.wait_until_ready(settings.indexer_count).await?;
    if start_file.is_none() {
        searchers.wait_until_ready(settings.normal_searcher_count).await?;
        let idle_sample = TierMonitor::new(&topology.normal_searchers).sample_tier(&client).await;
        results.idle_searcher_bytes = idle_sample.max_resident_bytes;
    }

    let preload_start_ms = get_time_ms() as i64;
    let expected_seconds =
        settings.get_preload_line_count() as f64 / PRELOAD_LINES_PER_CORE_SECOND / all_cores.0.len() as f64;
    let planned_ms = 1_000 * options.preload_seconds.map_or(expected_seconds as i64, i64::from).max(1);
    let planned_start_ms = fixed_start_ms.unwrap_or(preload_start_ms + planned_ms);
    let preload_end_ms = if settings.is_sparse { preload_start_ms } else { planned_start_ms };
    let latest_start_ms = fixed_start_ms.filter(|_| start_file.is_none()).unwrap_or(preload_end_ms + DAY_MS);
    let dataset = Dataset::new(&settings, preload_end_ms, latest_start_ms);
    let mut generator = Generator {
        index: external.generator_index,
        ledgers: Arc::new(dataset.shippers.iter().map(|_| Default::default()).collect()),
        dataset: Arc::new(dataset),
        indexers,
        searchers,
        results: Arc::new(Mutex::new(results)),
        faulted_services: Arc::default(),
        percentile_tolerance: options.percentile_tolerance,
    };
    let core_count = generator_cores.0.len();
    let mut bulks_per_core = BULKS_PER_INDEXER_CORE;
    if let Some(cluster) = cluster.as_mut().filter(|_| !settings.is_sparse) {
        cluster.begin_preload(&all_cores)?;
        bulks_per_core = BULKS_PER_CORE_WITHOUT_LATENCY;
    }
    let total_bulk_count = bulks_per_core * indexer_core_count * settings.indexer_count;
    let preload = Preload {
        generator: generator.clone(),
        concurrency: (total_bulk_count as f64 * compute_line_share(&generator)).ceil().max(1.0) as usize,
        expected_seconds: (planned_start_ms - preload_start_ms) as f64 / 1e3,
    };
    let awaited_file = start_file.clone();
    let send_lines = preload.send_lines_until(move || awaited_file.as_ref().is_none_or(|path| path.exists()));
    let sent_until_ms = tokio::select! {
        outcome = start_runtime("preload", all_cores.0.len())?.spawn(send_lines) => outcome??,
        never = print_preload_progress(&generator) => never,
    };
    if let Some(cluster) = cluster.as_mut().filter(|_| !settings.is_sparse) {
        cluster.end_preload(&settings).await?;
    }
    if let Some(path) = &start_file {
        options.apply_start_file(path)?;
        settings = options.resolve_settings()?;
        fixed_start_ms = options.external.start_at.map(|seconds| seconds as i64 * 1_000);
        topology.normal_searchers = options.external.searchers.clone();
        topology.surge_searchers = options.external.surge_searchers.clone();
        generator.searchers = start_balancer(&topology.list_searchers());
        generator.results.lock().replace_settings(&settings);
    }
    let write_runtime = start_runtime("bulks", core_count)?;
    let search_runtime = start_runtime("searches", core_count)?;

    let now_ms = get_time_ms() as i64;
    let settling_ms =
        if settings.is_sparse { 0 } else { ((now_ms - preload_start_ms) as f64 * SETTLING_SHARE) as i64 };
    let start_ms = fixed_start_ms.unwrap_or(preload_end_ms.max(now_ms + 1_000 + settling_ms));
    ensure!(start_ms > now_ms, "the preload ended {} s after --start-at", (now_ms - start_ms) / 1_000);
    generator.dataset = Arc::new(Dataset::new(&settings, preload_end_ms, start_ms));
    generator.results.lock().start_ms = start_ms;
    generator.results.lock().preloaded_line_count =
        generator.dataset.services.iter().map(|service| service.count_lines_before(start_ms)).sum();
    generator.results.lock().preload_seconds = (now_ms - preload_start_ms) as f64 / 1e3;
    let schedule = Schedule::new(&settings, &topology, start_ms, &options.output_dir);
    schedule.write_file()?;
    eprintln!("The timeline starts at Unix time {}; schedule.json has the node events", start_ms / 1_000);
    let first_live_ms = if settings.is_sparse { start_ms } else { sent_until_ms };
    let bulks = write_runtime.spawn(send_live_bulks(generator.clone(), first_live_ms));
    let search_generator = generator.clone();
    let searches = tokio::task::spawn_blocking(move || {
        send_searches(&search_generator, &search_runtime, (core_count / 4).max(1));
    });
    sleep_until(start_ms as f64).await;
    let start_cpu_seconds = get_own_cpu_seconds();
    if generator.index == 0 {
        tokio::spawn(sample_cluster(
            generator.clone(),
            topology.clone(),
            client.clone(),
            blob_client.clone(),
        ));
    }
    let mut start_times_ms = HashMap::new();
    let run_timeline = async {
        let apply_events = schedule.run_events(|event| {
            if event.action == Action::Start {
                start_times_ms.entry(event.address.clone()).or_insert_with(get_time_ms);
            }
            cluster.as_mut().map_or(Ok(()), |cluster| cluster.apply_event(event))
        });
        let (events, lookup, store_fault, zone_loss, autoscaling) = tokio::join!(
            apply_events,
            find_faulted_services(&generator, &topology, &client),
            disturb_store(&generator, &topology.blob_services, &blob_client),
            observe_zone_loss(&generator, &topology, &client),
            follow_signal(&generator, &topology, &client, &schedule)
        );
        let disturbance = store_fault.and(zone_loss).and(autoscaling);
        generator.results.lock().disturbance_error = disturbance.err().map(|error| format!("{error:#}"));
        if let Err(error) = lookup {
            generator
                .results
                .lock()
                .notes
                .push(format!("The failed indexer's shards are unknown: {error:#}"));
        }
        searches.await?;
        bulks.await??;
        events
    };
    tokio::select! {
        outcome = run_timeline => outcome?,
        never = print_progress(&generator) => never,
    };
    let generator_cpu_seconds = get_own_cpu_seconds() - start_cpu_seconds;
    {
        let mut results = generator.results.lock();
        results.generator_cpu_seconds = generator_cpu_seconds;
        results.add_count(Counter::RetriedBulks, generator.indexers.retry_count.load(Ordering::Relaxed));
        results.add_count(Counter::RetriedSearches, generator.searchers.retry_count.load(Ordering::Relaxed));
        for backend in &generator.searchers.backends[settings.normal_searcher_count..] {
            let Some(started_ms) = start_times_ms.get(&backend.address) else { continue };
            results
                .searcher_startup
                .record_latency(backend.first_ready_ms.get().map_or(f64::INFINITY, |ms| ms - started_ms));
        }
        if cluster.is_some() {
            results.slow_search_table =
                format_slow_search_table(&generator.dataset, &options.output_dir.join("logs"))?;
        }
        // A run whose audit does not finish still has these figures.
        write_report(&results, &options.output_dir)?;
    }
    eprintln!("Auditing every service");
    write_runtime.spawn(audit_services(generator.clone())).await??;

    let mut results = generator.results.lock().clone();
    if generator.index == 0 {
        let layout = describe_layout(&client, &topology.indexers[0], &settings.index_prefix).await;
        results
            .notes
            .push(layout.unwrap_or_else(|error| format!("The indexes' layout is unknown: {error:#}")));
    }
    results.is_audited = true;
    for exit in cluster.iter_mut().flat_map(ManagedCluster::list_unexpected_exits) {
        results.add_count(Counter::UnexpectedExits, 1);
        results.notes.push(exit);
    }
    print_report(&results, &options.output_dir)
}

fn get_own_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
