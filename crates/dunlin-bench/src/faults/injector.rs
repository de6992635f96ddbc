//! Starts a cluster behind proxies, and applies and reverts disruptions.

use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use rustix::process::Signal;

use super::history::{Entry, Recorder};
use super::network::{Network, STORE};
use super::scenarios::{ALL_NODES, Disk, Disruption, INDEXERS, SEARCHERS, ZONE_COUNT};
use crate::clock::{get_time_ms, sleep_ms};
use crate::cores::CoreList;
use crate::http::{HttpClient, Method, Request};
use crate::local_cluster::{LocalCluster, LocalOptions, NodeSpec, allocate_addresses};
use crate::process::start_runtime;
use crate::store_traffic::Traffic;

pub struct Injector {
    pub cluster: LocalCluster,
    pub nodes: Vec<NodeSpec>,
    pub is_overloading: Arc<AtomicBool>,
    network: Arc<Network>,
    client: HttpClient,
}

fn get_internal_address(http_address: &str) -> Result<SocketAddr> {
    let address: SocketAddr = http_address.parse()?;
    Ok(SocketAddr::new(address.ip(), address.port() + 1))
}

impl Injector {
    /// Clients reach a node directly. Its peers reach it, and it reaches the store, through a proxy.
    /// `restore_nodes` waits until the nodes are ready.
    pub async fn start_cluster(
        options: &LocalOptions,
        cores: &CoreList,
        output_directory: &Path,
        has_zones: bool,
    ) -> Result<Self> {
        let mut addresses = allocate_addresses(3 * ALL_NODES.len() + 1)?;
        let mut cluster = LocalCluster::new(options, addresses.remove(0), output_directory)?;
        // With one core per indexer, the others can generate several times what the indexers sustain.
        let has_own_cores = cores.0.len() >= 2 * INDEXERS.len();
        let shared_cores = &CoreList(cores.0[if has_own_cores { INDEXERS.len() } else { 0 }..].to_vec());
        shared_cores.pin_current_process()?;
        cluster.start_blob_service(shared_cores, &["--profile=cloud".to_owned()]).await?;
        let network = Network::new(start_runtime("proxies", 3)?);
        let mut nodes = Vec::new();
        for (index, [address, advertised_address, store_address]) in
            addresses.as_chunks().0.iter().enumerate()
        {
            let (proxy_address, target_address) =
                (get_internal_address(advertised_address)?, get_internal_address(address)?);
            network.start_proxy(proxy_address, target_address, None, index).await?;
            network
                .start_proxy(store_address.parse()?, cluster.blob_address.parse()?, Some(index), STORE)
                .await?;
            let role = match index {
                _ if INDEXERS.contains(&index) => "indexer",
                _ if SEARCHERS.contains(&index) => "searcher",
                _ => "coordinator",
            };
            // Small caches, so that searches keep reading from the disk, from peers and from the store.
            let arguments =
                [&format!("--advertise={advertised_address}"), "--memory-cache-mb=8", "--disk-cache-mb=64"];
            let node_cores = match has_own_cores && INDEXERS.contains(&index) {
                true => &CoreList(vec![cores.0[index]]),
                false => shared_cores,
            };
            nodes.push(NodeSpec {
                store_address: Some(store_address.clone()),
                zone: has_zones.then(|| format!("zone-{}", index % ZONE_COUNT)),
                ..NodeSpec::new(role, address, node_cores, arguments.map(String::from).to_vec())
            });
        }
        nodes.iter().try_for_each(|node| cluster.start_node(node))?;
        let injector =
            Self { cluster, nodes, is_overloading: Arc::default(), network, client: HttpClient::new(None) };
        injector.publish_process_ids();
        Ok(injector)
    }

    fn publish_process_ids(&self) {
        let process_ids = self.nodes.iter().map(|node| self.cluster.processes[&node.address].get_id());
        *self.network.process_ids.lock() = process_ids.enumerate().collect();
    }

    fn send_signal(&mut self, node: usize, signal: Signal) -> Result<()> {
        self.cluster.get_process(&self.nodes[node].address)?.send_signal(signal);
        Ok(())
    }

    fn limit_file_size(&mut self, node: usize, byte_count: Option<u64>) -> Result<()> {
        self.cluster.get_process(&self.nodes[node].address)?.limit_file_size(byte_count)
    }

    async fn set_store_fault(&self, body: &str) -> Result<()> {
        let request = Request::new(Method::PUT, "/_admin/faults", body.to_owned());
        self.client.fetch_body(&self.cluster.blob_address, &request).await.map(drop)
    }

    async fn slow_busiest_prefix(&self, kind: &str) -> Result<()> {
        let addresses = std::slice::from_ref(&self.cluster.blob_address);
        let traffic = Traffic::measure_until(&self.client, addresses, get_time_ms() + 500.0).await?;
        // Before the first commit, no data prefix has been used.
        let prefix = traffic.find_busiest_prefix(kind).cloned().unwrap_or_else(|| format!("{kind}0"));
        self.set_store_fault(&serde_json::json!({"slow_prefixes": {prefix: 20_000}}).to_string()).await
    }

    pub async fn apply_disruption(&mut self, disruption: &Disruption) -> Result<()> {
        match disruption {
            Disruption::Kill(node, _) => self.send_signal(*node, Signal::KILL)?,
            Disruption::Drain(node) => self.send_signal(*node, Signal::TERM)?,
            Disruption::Pause(node) => self.send_signal(*node, Signal::STOP)?,
            Disruption::SlowNode(node) => {
                self.cluster.get_process(&self.nodes[*node].address)?.start_throttling()?
            }
            Disruption::SlowPrefix(kind) => self.slow_busiest_prefix(kind).await?,
            Disruption::FillDisk(node) => self.limit_file_size(*node, Some(0))?,
            Disruption::Delay(duration_ms) => sleep_ms(*duration_ms).await,
            Disruption::CorruptCache(node) => {
                corrupt_files(&self.cluster.get_node_directory(&self.nodes[*node]))
            }
            Disruption::Cut(links, _) => {
                self.network.cut_links.send_modify(|cut_links| cut_links.extend(links))
            }
            Disruption::Backoff(links) => self.network.lossy_links.lock().clone_from(links),
            Disruption::StoreOutage => self.set_store_fault(r#"{"outage":true}"#).await?,
            Disruption::StoreStall => self.set_store_fault(r#"{"stall_ms":120000}"#).await?,
            Disruption::StoreBrownout => {
                let prefixes =
                    (0..8).flat_map(|number| [format!("data-{number}"), format!("log-{}", number % 4)]);
                let delays: serde_json::Value = prefixes.map(|prefix| (prefix, 3_000)).collect();
                self.set_store_fault(&serde_json::json!({"slow_prefixes": delays}).to_string()).await?
            }
            Disruption::Overload => self.is_overloading.store(true, Ordering::Relaxed),
        }
        Ok(())
    }

    /// Does not wait for a restarted node to be ready.
    pub async fn revert_disruption(&mut self, disruption: &Disruption, recorder: &Recorder) -> Result<()> {
        match disruption {
            Disruption::Kill(node, Disk::Empty) => self.cluster.start_node(&self.nodes[*node])?,
            Disruption::Kill(node, disk) => {
                if *disk == Disk::Corrupt {
                    corrupt_files(&self.cluster.get_node_directory(&self.nodes[*node]));
                }
                self.cluster.start_node_on_existing_disk(&self.nodes[*node])?;
            }
            Disruption::Drain(node) => {
                if let Err(error) = self.cluster.wait_for_exit(&self.nodes[*node].address).await {
                    recorder.append_entry(&Entry::UnexpectedExit(format!("{error:#}")));
                }
                self.cluster.start_node(&self.nodes[*node])?;
            }
            Disruption::Pause(node) => self.send_signal(*node, Signal::CONT)?,
            Disruption::SlowNode(node) => {
                self.cluster.get_process(&self.nodes[*node].address)?.stop_throttling()
            }
            Disruption::SlowPrefix(_) | Disruption::StoreBrownout => {
                self.set_store_fault(r#"{"slow_prefixes":{}}"#).await?
            }
            Disruption::FillDisk(node) => self.limit_file_size(*node, None)?,
            Disruption::CorruptCache(_) | Disruption::Delay(_) => {}
            Disruption::Cut(links, _) => {
                self.network
                    .cut_links
                    .send_modify(|cut_links| cut_links.retain(|link| !links.contains(link)));
            }
            Disruption::Backoff(_) => self.network.lossy_links.lock().clear(),
            Disruption::StoreOutage => self.set_store_fault(r#"{"outage":false}"#).await?,
            Disruption::StoreStall => self.set_store_fault(r#"{"stall_ms":0}"#).await?,
            Disruption::Overload => self.is_overloading.store(false, Ordering::Relaxed),
        }
        self.publish_process_ids();
        Ok(())
    }

    /// Records and restarts each node that has exited by itself, and waits until all are ready.
    pub async fn restore_nodes(&mut self, recorder: &Recorder) -> Result<()> {
        for node in &self.nodes {
            if let Err(error) = self.cluster.get_process(&node.address)?.check_running() {
                recorder.append_entry(&Entry::UnexpectedExit(format!(
                    "{} {}: {error:#}",
                    node.role, node.address
                )));
                self.cluster.start_node(node)?;
            }
        }
        self.publish_process_ids();
        for node in &self.nodes {
            self.cluster.wait_until_ready(&node.address, "/_ready").await?;
        }
        Ok(())
    }
}

/// Overwrites a byte in every 16 KiB of each file. A running node may delete files meanwhile.
fn corrupt_files(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let Ok(metadata) = entry.metadata() else { continue };
        if metadata.is_dir() {
            corrupt_files(&entry.path());
        } else if let Ok(file) = std::fs::File::options().write(true).open(entry.path()) {
            for offset in (fastrand::u64(..1_024)..metadata.len()).step_by(16 << 10) {
                let _ = file.write_all_at(&[fastrand::u8(..)], offset);
            }
        }
    }
}
