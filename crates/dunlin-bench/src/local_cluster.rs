//! A Dunlin cluster on this machine, started through the `dunlin` command line.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::clock::{get_time_ms, sleep_ms};
use crate::cores::CoreList;
use crate::http::HttpClient;
use crate::process::ChildProcess;

const START_TIMEOUT_MS: f64 = 60_000.0;
const DRAIN_TIMEOUT_MS: f64 = 30_000.0;

#[derive(clap::Args, Clone)]
pub struct LocalOptions {
    /// The `dunlin` executable [default: beside this executable].
    #[arg(long)]
    pub dunlin_binary: Option<PathBuf>,
    /// Where to create the run's data directory, which is deleted at exit [default: the system's
    /// temporary directory].
    #[arg(long)]
    pub data_dir: Option<PathBuf>,
    /// The same for the blob service's objects [default: /dev/shm for surge, otherwise --data-dir].
    #[arg(long)]
    pub blob_dir: Option<PathBuf>,
    /// The CPUs to use, such as 0-15,24-31 [default: all].
    #[arg(long)]
    pub cores: Option<CoreList>,
    /// An extra argument for every indexer and searcher. Repeatable: --node-arg=--flag=value.
    #[arg(long = "node-arg", allow_hyphen_values = true)]
    pub node_arguments: Vec<String>,
    /// The `--cluster-secret` of every node.
    #[arg(skip)]
    pub node_secret: Option<String>,
}

impl LocalOptions {
    pub fn find_dunlin_binary(&self) -> Result<PathBuf> {
        Ok(self.dunlin_binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("dunlin")))
    }

    pub fn create_data_directory(&self) -> Result<TempDir> {
        create_run_directory(&self.data_dir.clone().unwrap_or_else(std::env::temp_dir))
    }
}

fn create_run_directory(parent: &Path) -> Result<TempDir> {
    std::fs::create_dir_all(parent)?;
    Ok(TempDir::with_prefix_in("dunlin-bench-", std::path::absolute(parent)?)?)
}

/// Holds a free port without listening on it. Only a socket with SO_REUSEADDR, as a server's, can bind it too.
fn reserve_port(port: u16) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Returns `count` loopback addresses whose PORT and PORT+1 stay reserved until this process exits, so that
/// neither an outgoing connection nor another benchmark takes one while its node is down.
pub fn allocate_addresses(count: usize) -> Result<Vec<String>> {
    let ports = (fastrand::u16(10_000..14_000) * 2..32_000).step_by(2);
    let free_ports = ports.filter(|&port| {
        reserve_port(port)
            .and_then(|first| Ok((first, reserve_port(port + 1)?)))
            .map(std::mem::forget)
            .is_ok()
    });
    let addresses: Vec<String> = free_ports.take(count).map(|port| format!("127.0.0.1:{port}")).collect();
    anyhow::ensure!(addresses.len() == count, "fewer than {count} port pairs are free below 32000");
    Ok(addresses)
}

#[derive(Clone)]
pub struct NodeSpec {
    pub role: &'static str,
    pub address: String,
    pub cores: CoreList,
    pub arguments: Vec<String>,
    /// A proxy through which the node reaches the blob service.
    pub store_address: Option<String>,
    /// Passed as a variable, which a version without `--zone` ignores.
    pub zone: Option<String>,
    /// The process's group id. Setting it needs root.
    pub group_id: Option<u32>,
}

impl NodeSpec {
    pub fn new(role: &'static str, address: &str, cores: &CoreList, arguments: Vec<String>) -> Self {
        Self {
            role,
            address: address.to_owned(),
            cores: cores.clone(),
            arguments,
            store_address: None,
            zone: None,
            group_id: None,
        }
    }

    /// The same node with only the arguments that turn off its caches, so that its own merges cannot fill them.
    pub fn disable_caches(&self) -> Self {
        Self {
            arguments: ["--memory-cache-mb=0", "--disk-cache-mb=0"].map(String::from).to_vec(),
            ..self.clone()
        }
    }

    fn get_name(&self) -> String {
        format!("{}-{}", self.role, self.address.replace(':', "-"))
    }
}

pub struct LocalCluster {
    /// By address. Declared before `data_directory`, so that the processes end before it is deleted.
    pub processes: BTreeMap<String, ChildProcess>,
    pub blob_address: String,
    binary: PathBuf,
    node_arguments: Vec<String>,
    node_secret: Option<String>,
    log_directory: PathBuf,
    data_directory: TempDir,
    blob_directory: Option<TempDir>,
}

impl LocalCluster {
    pub fn new(options: &LocalOptions, blob_address: String, output_directory: &Path) -> Result<Self> {
        let log_directory = output_directory.join("logs");
        std::fs::create_dir_all(&log_directory)?;
        Ok(Self {
            processes: BTreeMap::new(),
            blob_address,
            binary: options.find_dunlin_binary()?,
            node_arguments: options.node_arguments.clone(),
            node_secret: options.node_secret.clone(),
            log_directory,
            data_directory: options.create_data_directory()?,
            blob_directory: options.blob_dir.as_deref().map(create_run_directory).transpose()?,
        })
    }

    /// Starts the blob service and waits until it answers.
    pub async fn start_blob_service(&mut self, cores: &CoreList, arguments: &[String]) -> Result<()> {
        let address = self.blob_address.clone();
        let mut command = Command::new(&self.binary);
        command
            .args(["blob-server", "--listen", &address])
            .args(arguments)
            .env_remove("DUNLIN_CLUSTER_SECRET");
        command
            .arg("--data-dir")
            .arg(self.blob_directory.as_ref().unwrap_or(&self.data_directory).path().join("blob"));
        let process = ChildProcess::spawn_pinned(&mut command, cores, &self.log_directory.join("blob.log"))?;
        self.processes.insert(address.clone(), process);
        self.wait_until_ready(&address, "/_admin/stats").await
    }

    /// Starts a node with an empty data directory, after killing any earlier one at its address.
    pub fn start_node(&mut self, node: &NodeSpec) -> Result<()> {
        self.processes.remove(&node.address);
        let node_directory = self.get_node_directory(node);
        if node_directory.exists() {
            std::fs::remove_dir_all(node_directory)?;
        }
        self.start_node_on_existing_disk(node)
    }

    /// The output of `dunlin verify`, which fails if a referenced object is missing or corrupt.
    pub async fn verify_bucket(&self) -> Result<String> {
        let mut command = Command::new(&self.binary);
        command.args(["verify", "--store", &format!("http://{}/dunlin", self.blob_address)]);
        let output = tokio::task::spawn_blocking(move || command.output()).await??;
        anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn get_node_directory(&self, node: &NodeSpec) -> PathBuf {
        self.data_directory.path().join(node.get_name())
    }

    pub fn start_node_on_existing_disk(&mut self, node: &NodeSpec) -> Result<()> {
        self.processes.remove(&node.address);
        let store_address = node.store_address.as_ref().unwrap_or(&self.blob_address);
        let mut command = Command::new(&self.binary);
        command.args(["node", "--role", node.role, "--listen", &node.address]);
        command.arg("--store").arg(format!("http://{store_address}/dunlin"));
        command.arg("--data-dir").arg(self.get_node_directory(node)).args(&node.arguments);
        command.envs(self.node_secret.iter().map(|secret| ("DUNLIN_CLUSTER_SECRET", secret)));
        command.envs(node.zone.iter().map(|zone| ("DUNLIN_ZONE", zone)));
        if let Some(group_id) = node.group_id {
            command.gid(group_id);
        }
        if node.role != "coordinator" {
            command.args(&self.node_arguments);
        }
        let log_path = self.log_directory.join(node.get_name() + ".log");
        let process = ChildProcess::spawn_pinned(&mut command, &node.cores, &log_path)?;
        self.processes.insert(node.address.clone(), process);
        Ok(())
    }

    /// Starts all of `nodes` and waits until they are ready.
    pub async fn start_nodes(&mut self, nodes: &[NodeSpec]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.start_node(node))?;
        for node in nodes {
            self.wait_until_ready(&node.address, "/_ready").await?;
        }
        Ok(())
    }

    /// Drains the node with SIGTERM, starts it with an empty data directory, and waits until it is ready.
    pub async fn restart_node(&mut self, node: &NodeSpec) -> Result<()> {
        self.get_process(&node.address)?.send_signal(Signal::TERM);
        self.wait_for_exit(&node.address).await?;
        self.start_nodes(std::slice::from_ref(node)).await
    }

    /// Waits for a node that was sent SIGTERM.
    pub async fn wait_for_exit(&mut self, address: &str) -> Result<()> {
        let process = self.get_process(address)?;
        let deadline_ms = get_time_ms() + DRAIN_TIMEOUT_MS;
        while process.get_exit_status().is_none() {
            anyhow::ensure!(
                get_time_ms() < deadline_ms,
                "{address} runs {DRAIN_TIMEOUT_MS} ms after SIGTERM"
            );
            sleep_ms(20).await;
        }
        Ok(())
    }

    pub fn get_process(&mut self, address: &str) -> Result<&mut ChildProcess> {
        self.processes.get_mut(address).with_context(|| format!("no process was started at {address}"))
    }

    pub async fn wait_until_ready(&mut self, address: &str, path: &str) -> Result<()> {
        let check_processes = || self.processes.values_mut().try_for_each(ChildProcess::check_running);
        HttpClient::new(None).wait_until_ready(address, path, START_TIMEOUT_MS, check_processes).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn reserved_port_admits_a_restarted_server_but_no_other_reservation() {
        let address: std::net::SocketAddr = allocate_addresses(1).unwrap()[0].parse().unwrap();
        for _ in 0..2 {
            assert!(reserve_port(address.port()).is_err());
            let listener = tokio::net::TcpListener::bind(address).await.unwrap();
            assert_eq!(listener.local_addr().unwrap(), address);
        }
    }
}
