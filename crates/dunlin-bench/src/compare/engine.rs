//! Starts each engine and gives all of them one interface.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::ValueEnum;
use futures::future::try_join_all;
use serde::Serialize;
use tempfile::TempDir;

use super::answer::Answer;
use super::corpus::Query;
use super::{CompareOptions, clickhouse, elasticsearch};
use crate::cores::CoreList;
use crate::http::{HttpClient, Method, Request};
use crate::local_cluster::{LocalCluster, NodeSpec, allocate_addresses};
use crate::process::ChildProcess;

const PEER_START_TIMEOUT_MS: f64 = 180_000.0;
/// OpenSearch refuses to run as root.
const UNPRIVILEGED_ID: u32 = 65_534;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum EngineKind {
    Dunlin,
    /// A default `dunlin dev` cluster, behind its balancer.
    DunlinDev,
    /// As `dunlin`, with --baseline-binary.
    DunlinBaseline,
    Opensearch,
    /// Tuned for ingest and size.
    Clickhouse,
    /// Tuned for search.
    ClickhouseSearch,
}

impl std::fmt::Display for EngineKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(
            ["Dunlin", "Dunlin-dev", "Dunlin-baseline", "OpenSearch", "ClickHouse", "ClickHouse-search"]
                [*self as usize],
        )
    }
}

impl EngineKind {
    pub fn is_dunlin(self) -> bool {
        matches!(self, Self::Dunlin | Self::DunlinDev | Self::DunlinBaseline)
    }

    pub fn is_clickhouse(self) -> bool {
        matches!(self, Self::Clickhouse | Self::ClickhouseSearch)
    }
}

pub struct DunlinDeployment {
    pub cluster: LocalCluster,
    pub coordinator: NodeSpec,
    pub indexer: NodeSpec,
    pub searcher: NodeSpec,
}

pub enum Deployment {
    Dunlin(Box<DunlinDeployment>),
    /// The process is declared first, so that it ends before its directory is deleted.
    Process {
        process: ChildProcess,
        /// Its children whose CPU time counts too.
        child_ids: Vec<u32>,
        _data_directory: TempDir,
    },
}

pub struct Engine {
    pub kind: EngineKind,
    pub client: HttpClient,
    pub write_address: String,
    pub search_address: String,
    pub deployment: Deployment,
}

impl Engine {
    /// Starts the engine on `server_cores` and sends `creation`, which creates its index or table.
    pub async fn start(
        kind: EngineKind,
        creation: &Request,
        options: &CompareOptions,
        server_cores: &CoreList,
        client_cores: &CoreList,
    ) -> Result<Self> {
        let engine = if matches!(kind, EngineKind::Dunlin | EngineKind::DunlinBaseline) {
            Self::start_dunlin(kind, options, server_cores, client_cores).await?
        } else {
            Self::start_process(kind, options, server_cores).await?
        };
        engine.client.fetch_body(&engine.write_address, creation).await?;
        Ok(engine)
    }

    async fn start_dunlin(
        kind: EngineKind,
        options: &CompareOptions,
        server_cores: &CoreList,
        client_cores: &CoreList,
    ) -> Result<Self> {
        let addresses = allocate_addresses(4)?;
        let mut local = options.local.clone();
        if kind == EngineKind::DunlinBaseline {
            local.dunlin_binary =
                Some(options.baseline_binary.clone().context("dunlin-baseline needs --baseline-binary")?);
        }
        let mut cluster = LocalCluster::new(&local, addresses[3].clone(), &options.output_dir)?;
        cluster.start_blob_service(client_cores, &["--profile=cloud".to_owned()]).await?;
        let searcher_arguments =
            vec!["--result-cache-mb=0".to_owned(), format!("--memory-cache-mb={}", options.memory_mb)];
        let nodes =
            [("coordinator", 0, Vec::new()), ("indexer", 1, Vec::new()), ("searcher", 2, searcher_arguments)]
                .map(|(role, index, arguments)| {
                    NodeSpec::new(role, &addresses[index], server_cores, arguments)
                });
        cluster.start_nodes(&nodes).await?;
        let [coordinator, indexer, searcher] = nodes;
        Ok(Self {
            kind,
            client: HttpClient::new(None),
            write_address: indexer.address.clone(),
            search_address: searcher.address.clone(),
            deployment: Deployment::Dunlin(Box::new(DunlinDeployment {
                cluster,
                coordinator,
                indexer,
                searcher,
            })),
        })
    }

    async fn start_process(kind: EngineKind, options: &CompareOptions, cores: &CoreList) -> Result<Self> {
        let address = allocate_addresses(1)?.remove(0);
        let port = address.parse::<std::net::SocketAddr>()?.port();
        let data_directory = options.local.create_data_directory()?;
        let (mut command, client) = if kind.is_clickhouse() {
            let token = format!("{:032x}", fastrand::u128(..));
            let mut command =
                Command::new(options.chdb_python.as_ref().context("ClickHouse needs --chdb-python")?);
            command.args(["-c", clickhouse::SERVER_SCRIPT, &port.to_string()]).arg(data_directory.path());
            command.env("CHDB_TOKEN", &token);
            (command, HttpClient::new(Some(token.try_into()?)))
        } else if kind == EngineKind::DunlinDev {
            let mut command = Command::new(options.local.find_dunlin_binary()?);
            command.args(["dev", "--port", &port.to_string(), "--data-dir"]).arg(data_directory.path());
            command.env("DUNLIN_RESULT_CACHE_MB", "0");
            (command, HttpClient::new(None))
        } else {
            let prefix =
                options.opensearch_prefix.as_ref().context("OpenSearch needs --opensearch-prefix")?;
            (
                build_opensearch_command(
                    &std::path::absolute(prefix)?,
                    data_directory.path(),
                    port,
                    options.memory_mb,
                )?,
                HttpClient::new(None),
            )
        };
        let log_path = options.output_dir.join(format!("logs/{kind}.log"));
        let mut process = ChildProcess::spawn_pinned(&mut command, cores, &log_path)?;
        client.wait_until_ready(&address, "/", PEER_START_TIMEOUT_MS, || process.check_running()).await?;
        let child_ids = if kind.is_dunlin() { process.list_children("blob-server")? } else { Vec::new() };
        let deployment = Deployment::Process { process, child_ids, _data_directory: data_directory };
        Ok(Self { kind, client, write_address: address.clone(), search_address: address, deployment })
    }

    /// The user and system time of every process of the engine, apart from Dunlin's blob service.
    pub fn read_cpu_seconds(&self) -> Result<f64> {
        match &self.deployment {
            Deployment::Process { process, child_ids, .. } => child_ids
                .iter()
                .copied()
                .chain([process.get_id()])
                .map(ChildProcess::read_process_cpu_seconds)
                .sum(),
            Deployment::Dunlin(dunlin) => [&dunlin.coordinator, &dunlin.indexer, &dunlin.searcher]
                .iter()
                .map(|node| dunlin.cluster.processes[&node.address].read_cpu_seconds())
                .sum(),
        }
    }

    /// The requests of one search, which are sent in parallel.
    pub fn build_requests(&self, query: &Query) -> Vec<Request> {
        if self.kind.is_clickhouse() {
            clickhouse::build_searches(query, self.kind)
        } else {
            vec![elasticsearch::build_search(query, self.kind)]
        }
    }

    pub async fn send_search(&self, requests: &[Request]) -> Result<Vec<Bytes>> {
        let bodies = try_join_all(
            requests.iter().map(|request| self.client.fetch_body(&self.search_address, request)),
        );
        bodies.await.with_context(|| {
            format!("{} failed on {}", self.kind, String::from_utf8_lossy(&requests[0].body))
        })
    }

    pub async fn fetch_answer(&self, query: &Query) -> Result<Answer> {
        let mut answer = Answer::default();
        for body in self.send_search(&self.build_requests(query)).await? {
            if self.kind.is_clickhouse() {
                clickhouse::parse_response(&body, &mut answer)?;
            } else {
                elasticsearch::parse_response(query.shape, &body, &mut answer)?;
            }
        }
        Ok(answer)
    }

    /// Makes OpenSearch write out its buffers. Dunlin commits every 10 s, and ClickHouse on each insert.
    pub async fn flush_writes(&self) -> Result<()> {
        for path in
            ["/logs/_refresh", "/logs/_flush"].into_iter().filter(|_| self.kind == EngineKind::Opensearch)
        {
            self.client.fetch_body(&self.write_address, &Request::new(Method::POST, path, "")).await?;
        }
        Ok(())
    }

    /// Reads `field` of one JSON object, or sums it over the rows of a `_cat` response, where it is a string.
    async fn fetch_number(&self, sql: &str, path: &str, field: &str) -> Result<u64> {
        let request =
            if self.kind.is_clickhouse() { clickhouse::build_statement(sql) } else { Request::new_get(path) };
        let response = self.client.fetch_json(&self.search_address, &request).await?;
        let rows = response.as_array().map_or(std::slice::from_ref(&response), Vec::as_slice);
        let sum: Option<u64> =
            rows.iter().map(|row| row[field].to_string().trim_matches('"').parse::<u64>().ok()).sum();
        sum.with_context(|| format!("{} gave no number for {field}: {response}", self.kind))
    }

    /// Describes the difference if the engine does not have `expected_count` lines.
    pub async fn check_line_count(&self, expected_count: u64) -> Result<Option<String>> {
        let count = self.fetch_number("SELECT count() AS count FROM logs", "/logs/_count", "count").await?;
        Ok((count != expected_count)
            .then(|| format!("{} has {count} lines, expected {expected_count}", self.kind)))
    }

    /// The size of the live segments or parts.
    pub async fn fetch_stored_bytes(&self) -> Result<u64> {
        let sql = "SELECT sum(bytes_on_disk) AS store FROM system.parts WHERE table = 'logs' AND active";
        self.fetch_number(sql, "/_cat/shards/logs?format=json&bytes=b", "store").await
    }
}

fn build_opensearch_command(prefix: &Path, directory: &Path, port: u16, heap_mb: u32) -> Result<Command> {
    let home = prefix.join("libexec/opensearch");
    let config_directory = directory.join("config");
    std::fs::create_dir_all(home.join("plugins"))?;
    std::fs::create_dir(&config_directory)?;
    for name in ["jvm.options", "log4j2.properties", "opensearch.yml"] {
        let path = home.join("config").join(name);
        let text =
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        // The garbage collector's log would go to the installation, which may be read-only.
        let lines = text.split_inclusive('\n').filter(|line| !line.contains("logs/gc.log"));
        std::fs::write(config_directory.join(name), lines.collect::<String>())?;
    }
    let mut command = Command::new(home.join("bin/opensearch"));
    if rustix::process::geteuid().is_root() {
        for path in [directory, &config_directory] {
            std::os::unix::fs::chown(path, Some(UNPRIVILEGED_ID), Some(UNPRIVILEGED_ID))?;
        }
        command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
    }
    let settings = [
        "discovery.type=single-node".to_owned(),
        "network.host=127.0.0.1".to_owned(),
        "cluster.routing.allocation.disk.threshold_enabled=false".to_owned(),
        "indices.memory.index_buffer_size=25%".to_owned(),
        format!("http.port={port}"),
        format!("transport.port={}", port + 1),
        format!("path.data={}", directory.join("data").display()),
        format!("path.logs={}", directory.join("logs").display()),
    ];
    command.args(settings.map(|setting| format!("-E{setting}"))).current_dir(directory);
    command
        .env("OPENSEARCH_JAVA_HOME", prefix.join("lib/jvm"))
        .env("OPENSEARCH_JAVA_OPTS", format!("-Xms{heap_mb}m -Xmx{heap_mb}m"));
    command.env("OPENSEARCH_PATH_CONF", config_directory).env("OPENSEARCH_TMPDIR", directory);
    Ok(command)
}
