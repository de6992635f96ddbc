//! Keeps the requested number of processes of each role running.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::ValueEnum;
use futures::future::join_all;
use tokio::sync::watch;

use super::control::{NodeCounts, ScaleRequest};
use super::process::Process;
use super::{DevArguments, SUPERVISION_INTERVAL};
use crate::console::eprintln;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_FAILED_START_COUNT: u32 = 4;
/// Ready processes are checked this often, so that a paused one stops getting connections.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

struct Tier {
    role: &'static str,
    desired_count: u16,
    processes: Vec<Process>,
}

pub struct Supervisor {
    root_directory: PathBuf,
    client: reqwest::Client,
    /// `None` when the store is external.
    blob_service: Option<Process>,
    store_url: String,
    /// For `dunlin node`, besides the role.
    node_arguments: Vec<String>,
    coordinators: Tier,
    indexers: Tier,
    searchers: Tier,
    api_ports: watch::Sender<Vec<u16>>,
    last_health_check_time: Instant,
}

impl Supervisor {
    pub fn new(arguments: &DevArguments) -> Result<Self> {
        let profile = arguments.profile.to_possible_value().map(|value| value.get_name().to_owned());
        let blob_arguments = vec!["blob-server".into(), "--profile".into(), profile.unwrap_or_default()];
        let blob_service = Process::new("blob".into(), blob_arguments, "/_admin/stats", &arguments.data_dir);
        let local_store_url = format!("http://127.0.0.1:{}/dunlin", blob_service.port);
        let create_tier = |role, desired_count| Tier { role, desired_count, processes: Vec::new() };
        let store_url = arguments.store.clone().unwrap_or(local_store_url);
        let mut node_arguments = vec!["--store".to_owned(), store_url.clone()];
        for (flag, path) in [("--tls-cert", &arguments.tls.tls_cert), ("--tls-key", &arguments.tls.tls_key)] {
            node_arguments.extend(path.as_ref().map(|path| format!("{flag}={}", path.display())));
        }
        node_arguments.extend(arguments.plain_http.allow_plain_http.then(|| "--allow-plain-http".to_owned()));
        Ok(Self {
            root_directory: arguments.data_dir.clone(),
            client: crate::client::create_child_client()?,
            blob_service: arguments.store.is_none().then_some(blob_service),
            store_url,
            node_arguments,
            coordinators: create_tier("coordinator", arguments.coordinators),
            indexers: create_tier("indexer", arguments.indexers),
            searchers: create_tier("searcher", arguments.searchers),
            api_ports: watch::Sender::default(),
            last_health_check_time: Instant::now(),
        })
    }

    /// The HTTP ports of the ready searchers or, if there is none, of the ready indexers.
    pub fn get_api_ports(&self) -> watch::Receiver<Vec<u16>> {
        self.api_ports.subscribe()
    }

    pub fn get_store_url(&self) -> &str {
        &self.store_url
    }

    pub fn get_node_counts(&self) -> NodeCounts {
        NodeCounts { indexers: self.indexers.desired_count, searchers: self.searchers.desired_count }
    }

    pub fn set_node_counts(&mut self, request: ScaleRequest) {
        let previous_counts = self.get_node_counts();
        self.indexers.desired_count = request.indexers.unwrap_or(previous_counts.indexers);
        self.searchers.desired_count = request.searchers.unwrap_or(previous_counts.searchers);
        if self.get_node_counts() != previous_counts {
            eprintln!("Scaling to {}.", self.get_node_counts());
        }
    }

    /// Supervises until every requested process is ready and every surplus one has exited.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let start_time = Instant::now();
        loop {
            self.reconcile_processes().await;
            if let Some(process) =
                self.list_processes().find(|process| process.failed_start_count >= MAX_FAILED_START_COUNT)
            {
                bail!("{} cannot start:\n{}", process.name, process.read_log_tail());
            }
            let Some(process) = self.list_processes().find(|process| !process.is_ready) else {
                return Ok(());
            };
            if start_time.elapsed() > START_TIMEOUT {
                bail!("{} is not ready after {START_TIMEOUT:?}:\n{}", process.name, process.read_log_tail());
            }
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    }

    pub async fn reconcile_processes(&mut self) {
        for tier in [&mut self.coordinators, &mut self.indexers, &mut self.searchers] {
            tier.resize_tier(&self.node_arguments, &self.root_directory);
        }
        self.publish_api_ports();
        let is_health_check_due = self.last_health_check_time.elapsed() >= HEALTH_CHECK_INTERVAL;
        if is_health_check_due {
            self.last_health_check_time = Instant::now();
        }
        let client = &self.client.clone();
        let checks = self.list_processes().map(|process| async move {
            if let Err(error) = process.supervise_child() {
                eprintln!("{error:#}");
            }
            if is_health_check_due || !process.is_ready {
                process.check_readiness(client).await;
            }
        });
        join_all(checks).await;
        self.publish_api_ports();
    }

    /// Indexers commit before the coordinators and the store stop.
    pub async fn stop_processes(&mut self) {
        self.api_ports.send_replace(Vec::new());
        stop_together(self.searchers.processes.iter_mut().chain(&mut self.indexers.processes)).await;
        stop_together(self.coordinators.processes.iter_mut()).await;
        stop_together(self.blob_service.iter_mut()).await;
    }

    fn list_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        let tiers = [&mut self.coordinators, &mut self.indexers, &mut self.searchers];
        self.blob_service.iter_mut().chain(tiers.into_iter().flat_map(|tier| &mut tier.processes))
    }

    fn publish_api_ports(&self) {
        let list_ports = |tier: &Tier| -> Vec<u16> {
            tier.processes.iter().filter(|process| process.is_ready).map(|process| process.port).collect()
        };
        let searcher_ports = list_ports(&self.searchers);
        self.api_ports.send_replace(if searcher_ports.is_empty() {
            list_ports(&self.indexers)
        } else {
            searcher_ports
        });
    }
}

impl Tier {
    /// The newest processes are removed first, since the oldest have the warmest caches.
    fn resize_tier(&mut self, node_arguments: &[String], root_directory: &std::path::Path) {
        self.processes.retain(|process| !process.has_terminated());
        self.processes.iter_mut().for_each(Process::replace_taken_ports);
        let mut active_count = 0;
        for process in self.processes.iter_mut().filter(|process| !process.is_terminating()) {
            if active_count == self.desired_count {
                process.terminate_child();
            } else {
                active_count += 1;
            }
        }
        let mut names = (1..).map(|number| format!("{}-{number}", self.role));
        for _ in active_count..self.desired_count {
            let unused_name = names.find(|name| self.processes.iter().all(|process| process.name != *name));
            let arguments = [&["node", "--role", self.role].map(String::from), node_arguments].concat();
            self.processes
                .extend(unused_name.map(|name| Process::new(name, arguments, "/_ready", root_directory)));
        }
    }
}

async fn stop_together(processes: impl Iterator<Item = &mut Process>) {
    let stops = processes.map(|process| async {
        process.terminate_child();
        while process.supervise_child().is_ok() && !process.has_terminated() {
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    });
    join_all(stops).await;
}
