//! One run: load, faults in random order, a restart on empty disks, the audit, and the check.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use clap::ValueEnum;

use super::checker::{CheckOptions, check_history_file};
use super::clients::Clients;
use super::history::{BucketRecord, Entry, FaultRecord, Recorder};
use super::injector::Injector;
use super::scenarios::{Disruption, INDEXERS, SEARCHERS, SERVING_NODES, Scenario};
use crate::clock::{get_time_ms, sleep_ms};
use crate::cores::CoreList;
use crate::http::{HttpClient, Request};
use crate::local_cluster::LocalOptions;
use crate::metrics::TierMonitor;
use crate::process::start_runtime;

/// Between the recovery from one fault and the next fault.
pub const QUIET_PERIOD_MS: u64 = 7_000;
const VERIFY_INTERVAL_MS: u64 = 20_000;

#[derive(clap::Args)]
pub struct FaultOptions {
    /// No fault starts after this many seconds. Merged segments are first deleted after about 6 minutes.
    #[arg(long, default_value_t = 1_800)]
    seconds: u64,
    /// The faults to cycle through, in random order [default: all before kill-zone].
    #[arg(long, value_enum, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Multiplies the duration of every fault.
    #[arg(long, default_value_t = 1.0)]
    time_scale: f64,
    /// The overload, as a multiple of the ingest rate that the cluster sustained before the first fault.
    #[arg(long, default_value_t = 5.0)]
    overload_factor: f64,
    /// How long the idle cluster gets to delete all garbage at the end. 0 skips that check.
    #[arg(long, default_value_t = 1_500)]
    garbage_timeout_seconds: u64,
    /// Determines the faults. The timing of real processes still differs between runs.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Receives history.ndjson, report.md and the nodes' logs.
    #[arg(long, default_value = "target/bench/faults")]
    output_dir: PathBuf,
    /// The secret of the nodes, so that other clients can add load with API keys.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<String>,
    #[command(flatten)]
    local: LocalOptions,
}

/// Returns whether every promise was kept.
pub async fn run_faults(mut options: FaultOptions) -> Result<bool> {
    options.local.node_secret.clone_from(&options.cluster_secret);
    let cores = CoreList::resolve_option(options.local.cores.as_ref())?;
    let has_zones = options.scenarios.iter().any(|scenario| scenario.needs_zones());
    let mut injector =
        Injector::start_cluster(&options.local, &cores, &options.output_dir, has_zones).await?;
    let history_path = options.output_dir.join("history.ndjson");
    let recorder = Arc::new(Recorder::create_file(&history_path)?);
    injector.restore_nodes(&recorder).await?;
    let addresses: Vec<String> =
        injector.nodes[SERVING_NODES].iter().map(|node| node.address.clone()).collect();
    let start_ms = get_time_ms();
    let authorization = options.cluster_secret.as_ref().map(|secret| format!("Bearer {secret}").try_into());
    let client = HttpClient::new(authorization.transpose()?);
    let memory_sampler = tokio::spawn(sample_memory(addresses.clone(), recorder.clone()));
    let clients = Clients::create_with_indexes(addresses, client.clone(), recorder.clone()).await?;
    clients.start_load();
    if options.scenarios.is_empty() || options.scenarios.iter().any(|scenario| scenario.has_overload()) {
        let runtime = start_runtime("overload", 4)?;
        let line_rate = clients.measure_sustained_rate(&runtime).await?;
        eprintln!("The cluster sustains {line_rate:.0} lines/s");
        recorder.append_entry(&Entry::SustainedLineRate(line_rate));
        clients.start_overload(injector.is_overloading.clone(), line_rate * options.overload_factor, runtime);
    }
    let end_ms = get_time_ms() + options.seconds as f64 * 1e3;

    let mut rng = fastrand::Rng::with_seed(options.seed);
    let inject_faults = async {
        let mut pending = Vec::new();
        sleep_ms(QUIET_PERIOD_MS).await;
        while get_time_ms() < end_ms {
            let Some(scenario) = pending.pop() else {
                let default_cycle = [
                    Scenario::value_variants(),
                    &[Scenario::Compound; 5],
                    &[Scenario::KillIndexer, Scenario::PauseIndexer],
                ];
                pending = if options.scenarios.is_empty() {
                    default_cycle
                        .concat()
                        .into_iter()
                        .filter(|scenario| scenario.is_in_default_cycle())
                        .collect()
                } else {
                    options.scenarios.clone()
                };
                rng.shuffle(&mut pending);
                continue;
            };
            let fault =
                run_scenario(&mut injector, &recorder, scenario, options.time_scale, &mut rng).await?;
            recorder.append_entry(&Entry::Fault(fault.clone()));
            sleep_ms(QUIET_PERIOD_MS).await;
            let [success_count, failure_count] =
                [&clients.success_count, &clients.failure_count].map(|count| count.load(Ordering::Relaxed));
            let [start_s, end_s] = [fault.start_ms, fault.end_ms].map(|time_ms| (time_ms - start_ms) / 1e3);
            eprintln!(
                "{start_s:6.1} to {end_s:6.1} s {scenario:?} {:?}; {success_count} succeeded, {failure_count} failed",
                fault.victims
            );
        }
        anyhow::Ok(())
    };
    // A cluster that does not recover ends the faults, but its history is still checked.
    if let Err(error) = inject_faults.await {
        recorder.append_entry(&Entry::UnexpectedExit(format!("the cluster did not recover: {error:#}")));
    }
    clients.stop_load().await?;
    let stop_ms = get_time_ms();
    eprintln!("Restarting every node on an empty disk, then reading everything");
    if let Err(error) = run_scenario(&mut injector, &recorder, Scenario::KillEverything, 0.0, &mut rng).await
    {
        recorder.append_entry(&Entry::UnexpectedExit(format!("the cluster did not restart: {error:#}")));
    }
    clients.audit_everything().await;
    memory_sampler.abort();
    recorder.flush_entries()?;
    if options.garbage_timeout_seconds > 0 {
        let bucket = wait_for_garbage_collection(&injector, stop_ms, options.garbage_timeout_seconds).await;
        recorder.append_entry(&Entry::FinalBucket(bucket));
    }
    let statistics =
        client.fetch_json(&injector.cluster.blob_address, &Request::new_get("/_admin/stats")).await?;
    recorder.append_entry(&Entry::StoreStatistics(statistics));
    recorder.flush_entries()?;
    drop(injector);
    check_history_file(&CheckOptions { history: history_path })
}

/// The load stopped at `stop_ms`.
async fn wait_for_garbage_collection(
    injector: &Injector,
    stop_ms: f64,
    timeout_seconds: u64,
) -> BucketRecord {
    loop {
        let result = injector.cluster.verify_bucket().await;
        let output =
            result.as_ref().map_or_else(|error| format!("{error:#}"), |output| output.replace('\n', "; "));
        let bucket = BucketRecord { idle_seconds: (get_time_ms() - stop_ms) / 1e3, output };
        eprintln!("After {:.0} idle seconds: {}", bucket.idle_seconds, bucket.output);
        if result.is_err() || bucket.is_clean() || bucket.idle_seconds >= timeout_seconds as f64 {
            return bucket;
        }
        sleep_ms(VERIFY_INTERVAL_MS).await;
    }
}

/// Applies one fault, reverts it, and waits until every node is ready.
async fn run_scenario(
    injector: &mut Injector,
    recorder: &Recorder,
    scenario: Scenario,
    time_scale: f64,
    rng: &mut fastrand::Rng,
) -> Result<FaultRecord> {
    injector.restore_nodes(recorder).await?;
    let (mut disruptions, seconds) = scenario.draw_disruptions(rng);
    let start_ms = get_time_ms();
    for disruption in &disruptions {
        injector.apply_disruption(disruption).await?;
        if scenario == Scenario::Compound {
            sleep_ms(rng.u64(..3_000)).await;
        }
    }
    sleep_ms((seconds * time_scale * 1e3) as u64).await;
    // Reverting a drain waits for the node to exit, so the other disruptions end first.
    disruptions.sort_by_key(|disruption| matches!(disruption, Disruption::Drain(_)));
    for disruption in &disruptions {
        injector.revert_disruption(disruption, recorder).await?;
    }
    let victims = disruptions.iter().flat_map(Disruption::list_victims).collect();
    let fault = FaultRecord {
        scenario,
        description: format!("{disruptions:?}"),
        start_ms,
        end_ms: get_time_ms(),
        victims,
    };
    injector.restore_nodes(recorder).await?;
    Ok(fault)
}

async fn sample_memory(addresses: Vec<String>, recorder: Arc<Recorder>) {
    let client = HttpClient::new(None);
    let mut tiers = [("indexer", INDEXERS), ("searcher", SEARCHERS)]
        .map(|(role, nodes)| (role, TierMonitor::new(&addresses[nodes])));
    loop {
        let mut sizes = std::collections::BTreeMap::new();
        for (role, monitor) in &mut tiers {
            sizes.extend(
                monitor.sample_tier(&client).await.max_resident_bytes.map(|bytes| (role.to_string(), bytes)),
            );
        }
        recorder.append_entry(&Entry::Memory(sizes));
        sleep_ms(500).await;
    }
}
