//! Starts, scales and fails the nodes. For external nodes it only publishes the schedule.

use std::collections::HashSet;

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::dataset::{HOT_LINE_FACTOR, HOUR_MS};
use super::disturbance::Disturbance;
use super::generator::Generator;
use super::monitor::Topology;
use super::options::{Profile, Settings, SurgeOptions};
use super::schedule::{Action, Event, LOSSY_ZONE_PERCENT};
use super::zones::{GROUP_IDS, ZONE_COUNT, ZoneFirewall, is_in_lost_zone, list_lost_nodes};
use crate::clock::{sleep_ms, sleep_until};
use crate::cores::{CoreList, CorePlan};
use crate::http::{HttpClient, Request};
use crate::local_cluster::{LocalCluster, NodeSpec, allocate_addresses};

/// A searcher's default, and the most for any node with `--sparse`.
const DEFAULT_MEMORY_CACHE_MB: u64 = 1_024;
/// An indexer's default, with which it needs 2 GB.
const INDEXER_MEMORY_CACHE_MB: u64 = 256;
/// Longer than a first coordinator takes to write the leader record.
const ELECTION_MS: u64 = 3_000;
const SEARCHER_MEMORY_MB: u64 = 4_096;
const LOCAL_SURGE_SEARCHER_MEMORY_MB: u64 = 2_048;
/// The default of `--id-memory-mb`, and the bytes of it that an id takes.
const DEFAULT_ID_MEMORY_MB: u64 = 512;
const BYTES_PER_ID: u64 = 11;
/// A one-core searcher's budget is this and a quarter more than its memory cache (docs/configuration.md).
const SEARCHER_WORKING_MEMORY_MB: u64 = 512;

/// A node's memory and disk cache, which together hold `total_bytes`.
fn split_cache_mb(total_bytes: f64, memory_divisor: u64, max_memory_mb: u64) -> (u64, u64) {
    let total_mb = ((total_bytes / f64::from(1 << 20)) as u64).max(2);
    let memory_mb = (total_mb / memory_divisor).clamp(1, max_memory_mb);
    // The disk tier repeats what the memory tier holds, so a smaller one would add nothing.
    (memory_mb, Some(total_mb - memory_mb).filter(|disk_mb| *disk_mb > memory_mb).unwrap_or(0))
}

/// The cache sizes of an indexer, a normal searcher and a surge searcher. The last hour is taken at the end of
/// the plateau.
pub fn compute_cache_sizes_mb(settings: &Settings, bytes_per_line: f64) -> [(u64, u64); 3] {
    let timeline = settings.get_timeline();
    // A linear ramp emits as many lines as a step in its middle.
    let step_ms = timeline.ramp_start_ms.midpoint(timeline.plateau_start_ms);
    let normal_ms = if settings.has_one_index() { step_ms / HOT_LINE_FACTOR } else { step_ms };
    let live_line_count = settings.line_rate * (normal_ms + timeline.scale_in_start_ms - step_ms) / 1e3;
    let retained_share =
        if settings.is_sparse { 1.0 } else { (1.0 - timeline.scale_in_start_ms / HOUR_MS as f64).max(0.0) };
    let last_hour_bytes =
        (retained_share * settings.last_hour_line_count as f64 + live_line_count) * bytes_per_line;
    let older_bytes = settings.older_line_count as f64 * bytes_per_line;
    let searcher_bytes = (last_hour_bytes + older_bytes / 10.0) / settings.normal_searcher_count as f64;
    let compute_cache_mb = |memory_mb| (memory_mb - SEARCHER_WORKING_MEMORY_MB) * 4 / 5;
    let surge_memory_mb =
        if settings.profile == Profile::Local { LOCAL_SURGE_SEARCHER_MEMORY_MB } else { SEARCHER_MEMORY_MB };
    let max_memory_mb = if settings.is_sparse {
        [DEFAULT_MEMORY_CACHE_MB; 3]
    } else {
        [INDEXER_MEMORY_CACHE_MB, compute_cache_mb(SEARCHER_MEMORY_MB), compute_cache_mb(surge_memory_mb)]
    };
    [
        // An indexer serves searchers from its disk cache, and uses the memory cache only for look-ups by id.
        split_cache_mb(last_hour_bytes / settings.indexer_count as f64, 16, max_memory_mb[0]),
        split_cache_mb(searcher_bytes, 1, max_memory_mb[1]),
        split_cache_mb(searcher_bytes, 1, max_memory_mb[2]),
    ]
}

pub fn compute_searcher_budget_bytes(memory_cache_mb: u64) -> f64 {
    ((memory_cache_mb * 5 / 4 + SEARCHER_WORKING_MEMORY_MB) << 20) as f64
}

fn list_cloud_arguments(settings: &Settings) -> Vec<String> {
    let (read_limit, write_limit) = settings.get_prefix_limits();
    vec![
        "--profile=cloud".to_owned(),
        format!("--read-limit={read_limit}"),
        format!("--write-limit={write_limit}"),
    ]
}

/// Returns the firewall, if `disturbance` drops packets.
fn assign_zones(
    nodes: &mut [NodeSpec],
    topology: &Topology,
    disturbance: Disturbance,
) -> Result<Option<ZoneFirewall>> {
    let drops_packets = disturbance != Disturbance::ZoneKilled;
    for (index, node) in
        nodes.chunk_by_mut(|left, right| left.role == right.role).flat_map(|role| role.iter_mut().enumerate())
    {
        node.zone = Some(format!("zone-{}", index % ZONE_COUNT));
        node.group_id = drops_packets.then_some(GROUP_IDS[usize::from(!is_in_lost_zone(index))]);
    }
    let lost_addresses = list_lost_nodes(topology);
    let stores = topology.blob_services.iter().filter(|_| disturbance == Disturbance::ZoneCutOff);
    let addresses = nodes.iter().map(|node| &node.address).chain(stores);
    let other_addresses: Vec<_> =
        addresses.filter(|address| !lost_addresses.contains(address)).cloned().collect();
    drops_packets.then(|| ZoneFirewall::install_table(&lost_addresses, &other_addresses)).transpose()
}

pub struct ManagedCluster {
    cluster: LocalCluster,
    nodes: Vec<NodeSpec>,
    /// Nodes that were told to exit.
    stopped_addresses: HashSet<String>,
    support_cores: CoreList,
    firewall: Option<ZoneFirewall>,
    loss_percent: u32,
    pub topology: Topology,
    /// How the nodes differ from the profile's.
    pub notes: Vec<String>,
}

impl ManagedCluster {
    /// Starts the blob service and the nodes of the normal phase, and waits until they are ready. An indexer
    /// starts on `indexer_start_cores`, if that is set.
    pub async fn start(
        options: &SurgeOptions,
        settings: &Settings,
        cores: &CorePlan,
        indexer_start_cores: Option<&CoreList>,
    ) -> Result<Self> {
        let coordinator_count = if settings.profile == Profile::Smoke
            && !settings.disturbance.is_some_and(Disturbance::is_zone_loss)
        {
            1
        } else {
            3
        };
        let node_count = coordinator_count + cores.indexers.len() + cores.searchers.len();
        let mut addresses = allocate_addresses(node_count + 1)?;
        let blob_address = addresses.remove(0);
        let mut cluster = LocalCluster::new(&options.local, blob_address.clone(), &options.output_dir)?;
        let blob_arguments = if settings.is_sparse {
            list_cloud_arguments(settings)
        } else {
            vec!["--profile=none".to_owned()]
        };
        cluster.start_blob_service(&cores.support, &blob_arguments).await?;

        let cache_sizes_mb = compute_cache_sizes_mb(settings, options.stored_bytes_per_line);
        let [mut indexer_arguments, normal_arguments, surge_arguments] =
            cache_sizes_mb.map(|(memory_mb, disk_mb)| {
                vec![format!("--memory-cache-mb={memory_mb}"), format!("--disk-cache-mb={disk_mb}")]
            });
        let mut notes = Vec::from_iter(cores.sharing_note.clone());
        // Every preloaded id arrives within the id window, which live ingest would fill with a quarter of them.
        let id_memory_mb =
            (settings.get_preload_line_count() * BYTES_PER_ID / settings.indexer_count as u64) >> 20;
        if !settings.is_sparse && id_memory_mb > DEFAULT_ID_MEMORY_MB {
            indexer_arguments.push(format!("--id-memory-mb={id_memory_mb}"));
            notes.push(format!(
                "Indexers had --id-memory-mb={id_memory_mb}, and their memory includes the preload's ids."
            ));
        }
        let searcher_arguments = std::iter::repeat_n(normal_arguments, settings.normal_searcher_count)
            .chain(std::iter::repeat(surge_arguments));
        let mut nodes: Vec<NodeSpec> =
            std::iter::repeat_n(("coordinator", &cores.support, Vec::new()), coordinator_count)
                .chain(cores.indexers.iter().map(|cores| ("indexer", cores, indexer_arguments.clone())))
                .chain(
                    cores
                        .searchers
                        .iter()
                        .zip(searcher_arguments)
                        .map(|(cores, arguments)| ("searcher", cores, arguments)),
                )
                .zip(addresses.clone())
                .map(|((role, cores, arguments), address)| NodeSpec::new(role, &address, cores, arguments))
                .collect();
        let surge_searchers = addresses.split_off(node_count - settings.surge_searcher_count);
        let normal_searchers = addresses.split_off(addresses.len() - settings.normal_searcher_count);
        let indexers = addresses.split_off(coordinator_count);
        let topology = Topology {
            coordinators: addresses,
            indexers,
            normal_searchers,
            surge_searchers,
            blob_services: vec![blob_address],
        };
        let mut firewall = None;
        let mut started_count = 0;
        if let Some(disturbance) = settings.disturbance.filter(|disturbance| disturbance.is_zone_loss()) {
            firewall = assign_zones(&mut nodes, &topology, disturbance)?;
            // The first coordinator becomes the leader.
            cluster.start_nodes(&nodes[..1]).await?;
            sleep_ms(ELECTION_MS).await;
            started_count = 1;
        }
        let mut first_nodes = nodes[started_count..node_count - settings.surge_searcher_count].to_vec();
        if let Some(start_cores) = indexer_start_cores {
            first_nodes
                .iter_mut()
                .filter(|node| node.role == "indexer")
                .for_each(|node| node.cores = start_cores.clone());
            notes.push(format!(
                "Indexers ran on 2 cores, but with the threads and limits of {}.",
                start_cores.0.len()
            ));
        }
        cluster.start_nodes(&first_nodes).await?;
        Ok(Self {
            cluster,
            nodes,
            stopped_addresses: HashSet::new(),
            support_cores: cores.support.clone(),
            firewall,
            loss_percent: 0,
            notes,
            topology,
        })
    }

    /// Lets the preload of the diverse data use `all_cores`. Its store has had no latency since `start`.
    pub fn begin_preload(&mut self, all_cores: &CoreList) -> Result<()> {
        self.pin_writing_processes(Some(all_cores))
    }

    /// Gives the cluster the profile's cores and store. No node restarts, since it would lose its cache.
    pub async fn end_preload(&mut self, settings: &Settings) -> Result<()> {
        self.cluster.processes.remove(&self.cluster.blob_address);
        self.cluster.start_blob_service(&self.support_cores, &list_cloud_arguments(settings)).await?;
        self.pin_writing_processes(None)
    }

    /// Pins the indexers, the blob service and this process to `shared_cores`, or each to its own cores.
    fn pin_writing_processes(&mut self, shared_cores: Option<&CoreList>) -> Result<()> {
        let blob_address = self.cluster.blob_address.clone();
        let indexers = self.nodes.iter().filter(|node| node.role == "indexer");
        for (address, cores) in
            indexers.map(|node| (&node.address, &node.cores)).chain([(&blob_address, &self.support_cores)])
        {
            shared_cores.unwrap_or(cores).pin_process(self.cluster.get_process(address)?.get_id())?;
        }
        shared_cores.unwrap_or(&self.support_cores).pin_current_process()
    }

    /// The firewall has one rate for the whole zone, whose nodes have their events at the same time.
    fn set_loss_percent(&mut self, percent: u32) -> Result<()> {
        match &self.firewall {
            Some(firewall) if std::mem::replace(&mut self.loss_percent, percent) != percent => {
                firewall.set_loss_percent(percent)
            }
            _ => Ok(()),
        }
    }

    pub fn apply_event(&mut self, Event { action, address, .. }: &Event) -> Result<()> {
        let signal = match action {
            Action::Start => {
                let node = self.nodes.iter().find(|node| node.address == *address).context("unknown node")?;
                self.stopped_addresses.remove(address);
                return self.cluster.start_node(node);
            }
            // The autoscaler of a sudden surge may not have asked for this searcher.
            Action::Terminate if !self.cluster.processes.contains_key(address) => return Ok(()),
            Action::Terminate => Signal::TERM,
            Action::Kill => Signal::KILL,
            Action::Pause => Signal::STOP,
            Action::Slow => return self.cluster.get_process(address)?.start_throttling(),
            Action::CutOff => return self.set_loss_percent(100),
            Action::DropPackets => return self.set_loss_percent(LOSSY_ZONE_PERCENT),
            Action::Reconnect => return self.set_loss_percent(0),
            Action::Resume => {
                self.cluster.get_process(address)?.stop_throttling();
                Signal::CONT
            }
        };
        let process = self.cluster.get_process(address)?;
        if matches!(action, Action::Terminate | Action::Kill) && process.get_exit_status().is_none() {
            self.stopped_addresses.insert(address.clone());
        }
        process.send_signal(signal);
        Ok(())
    }

    /// Describes each process that has exited without being told to.
    pub fn list_unexpected_exits(&mut self) -> Vec<String> {
        let processes = self.cluster.processes.iter_mut();
        processes
            .filter(|(address, _)| !self.stopped_addresses.contains(*address))
            .filter_map(|(address, process)| Some(format!("{address}: {}", process.check_running().err()?)))
            .collect()
    }
}

/// Shortly before the indexer fails, asks which services have a shard on it.
pub async fn find_faulted_services(
    generator: &Generator,
    topology: &Topology,
    client: &HttpClient,
) -> Result<()> {
    let dataset = &generator.dataset;
    let (Some(_), Some(victim)) = (dataset.settings.indexer_fault, topology.indexers.last()) else {
        return Ok(());
    };
    sleep_until(dataset.start_ms as f64 + dataset.timeline.get_indexer_fault_ms() - 3_000.0).await;
    let path = format!("/_cat/shards/{}-*?format=json&h=index,node", dataset.settings.index_prefix);
    let rows = client.fetch_json(&topology.normal_searchers[0], &Request::new_get(path)).await?;
    let rows = rows.as_array().context("_cat/shards did not return an array")?;
    let names: HashSet<_> = rows
        .iter()
        .filter(|row| row["node"] == victim.as_str())
        .filter_map(|row| row["index"].as_str())
        .collect();
    let is_faulted = |index: &usize| names.contains(dataset.services[*index].index_name.as_str());
    generator.faulted_services.get_or_init(|| (0..dataset.services.len()).filter(is_faulted).collect());
    Ok(())
}
