//! Starts a `dunlin dev` cluster in a temporary directory and finds its processes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub const DUNLIN: &str = env!("CARGO_BIN_EXE_dunlin");
/// Far above any expected duration, so that a loaded machine fails no test.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

pub struct DevCluster {
    /// Dropped first, so that the processes are killed before their directory is removed.
    supervisor: Child,
    pub directory: TempDir,
    pub api: Api,
}

/// A child process of the supervisor.
#[derive(Clone, Debug)]
pub struct ClusterProcess {
    pub pid: Pid,
    pub address: String,
    pub data_directory: PathBuf,
}

#[derive(Clone)]
pub struct Api {
    pub url: String,
    client: reqwest::Client,
}

impl DevCluster {
    pub async fn start(arguments: &[&str]) -> Self {
        Self::start_in(TempDir::new().unwrap(), arguments).await
    }

    pub async fn start_in(directory: TempDir, arguments: &[&str]) -> Self {
        Self::start_with_variables(directory, arguments, &[]).await
    }

    /// Every process inherits the environment `variables`.
    pub async fn start_with_variables(
        directory: TempDir,
        arguments: &[&str],
        variables: &[(&str, &str)],
    ) -> Self {
        let mut command = Command::new(DUNLIN);
        command.envs(variables.iter().copied());
        command.args(["dev", "--port", "0", "--data-dir"]).arg(directory.path()).args(arguments);
        let mut supervisor = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(supervisor.stdout.take().unwrap()).lines();
        let first_line = lines.next_line().await.unwrap().expect("dunlin dev exited before it was ready");
        tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
        let api = Api::new(first_line.strip_prefix("Dunlin is ready at ").unwrap().to_owned());
        Self { directory, api, supervisor }
    }

    fn get_supervisor_pid(&self) -> Pid {
        Pid::from_raw(self.supervisor.id().unwrap() as i32).unwrap()
    }

    /// The processes whose name starts with `prefix`, such as `indexer`.
    pub fn list_processes(&self, prefix: &str) -> Vec<ClusterProcess> {
        let output =
            std::process::Command::new("ps").args(["-A", "-ww", "-o", "pid=,ppid=,args="]).output().unwrap();
        let supervisor_pid = self.get_supervisor_pid().to_string();
        let parse_line = |line: &str| {
            let words: Vec<&str> = line.split_whitespace().collect();
            let find_value = |flag| words.iter().skip_while(|word| **word != flag).nth(1).copied();
            let data_directory = PathBuf::from(find_value("--data-dir")?);
            let is_match =
                words[1] == supervisor_pid && data_directory.file_name()?.to_str()?.starts_with(prefix);
            let pid = Pid::from_raw(words[0].parse().ok()?)?;
            is_match.then_some(ClusterProcess {
                pid,
                address: find_value("--listen")?.to_owned(),
                data_directory,
            })
        };
        String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_line).collect()
    }

    /// Waits until the indexers' values of the counter `name` add up to at least `minimum`.
    pub async fn wait_for_indexer_counter(&self, name: &str, minimum: u64) {
        wait_until(async || {
            let mut total = 0;
            for indexer in self.list_processes("indexer") {
                let request = self.api.client.get(format!("http://{}/metrics", indexer.address));
                let text = request.send().await.unwrap().text().await.unwrap();
                let value = text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
                total += value.unwrap();
            }
            if total >= minimum { Ok(()) } else { Err(format!("{name} is {total}")) }
        })
        .await
    }

    /// Sends SIGKILL to the supervisor and all its children, and returns the data directory.
    pub async fn kill_all_processes(mut self) -> TempDir {
        let processes = self.list_processes("");
        kill_process(self.get_supervisor_pid(), Signal::STOP).unwrap();
        processes.iter().for_each(|process| process.send_signal(Signal::KILL));
        self.supervisor.kill().await.unwrap();
        self.directory
    }

    /// Sends SIGTERM to the supervisor, checks that everything exits, and returns the data directory.
    pub async fn stop_cluster(mut self) -> TempDir {
        let processes = self.list_processes("");
        kill_process(self.get_supervisor_pid(), Signal::TERM).unwrap();
        assert!(self.supervisor.wait().await.unwrap().success());
        assert!(processes.iter().all(|process| rustix::process::test_kill_process(process.pid).is_err()));
        self.directory
    }

    /// Runs another `dunlin` command against this cluster and returns its standard output.
    pub async fn run_command(&self, arguments: &[&str]) -> String {
        let output =
            Command::new(DUNLIN).args(arguments).env("DUNLIN_URL", &self.api.url).output().await.unwrap();
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

impl ClusterProcess {
    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.pid, signal).unwrap();
    }
}

impl Api {
    pub fn new(url: String) -> Self {
        Self { url, client: reqwest::Client::builder().no_proxy().timeout(WAIT_TIMEOUT).build().unwrap() }
    }

    /// Returns status 0 if there was no response.
    pub async fn send_request(&self, method: Method, path: &str, body: impl ToString) -> (u16, Value) {
        let request = self.client.request(method, format!("{}{path}", self.url));
        match request.header("Content-Type", "application/json").body(body.to_string()).send().await {
            Ok(response) => {
                let status = response.status().as_u16();
                let body = response.bytes().await.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
                body.map_or((0, Value::Null), |body| (status, body))
            }
            Err(error) => (0, error.to_string().into()),
        }
    }

    /// Repeats the request until it succeeds.
    pub async fn fetch_json(&self, method: Method, path: &str, body: impl ToString) -> Value {
        let body = body.to_string();
        wait_until(async || match self.send_request(method.clone(), path, &body).await {
            (200 | 201, response) => Ok(response),
            (status @ (0 | 429 | 503), response) => Err(format!("{path}: {status} {response}")),
            (status, response) => panic!("{path}: {status} {response}"),
        })
        .await
    }

    /// Sends one line `{"number": n}` per number to `index`, once. Returns whether all were acknowledged.
    pub async fn write_numbers(&self, index: &str, numbers: impl Iterator<Item = u64>) -> bool {
        let body: String =
            numbers.map(|number| format!("{{\"index\":{{}}}}\n{}\n", json!({"number": number}))).collect();
        let (status, response) = self.send_request(Method::POST, &format!("/{index}/_bulk"), body).await;
        assert!(matches!(status, 0 | 429 | 503) || response["errors"] == false, "{status} {response}");
        status == 200
    }

    /// The numbers stored in `indexes`. Fails if one is stored twice.
    pub async fn read_numbers(&self, indexes: &str) -> BTreeSet<u64> {
        let request = json!({"size": 0, "aggs": {"numbers": {"terms": {"field": "number", "size": 60_000}}}});
        let response =
            self.fetch_json(Method::POST, &format!("/{indexes}/_search?wait_for_writes=true"), request).await;
        let read_bucket = |bucket: &Value| {
            assert_eq!(bucket["doc_count"], 1, "a line is stored twice: {bucket}");
            bucket["key"].as_u64().unwrap()
        };
        response["aggregations"]["numbers"]["buckets"].as_array().unwrap().iter().map(read_bucket).collect()
    }

    /// The listen address of the owner of the first shard of `index`.
    pub async fn find_owner(&self, index: &str) -> String {
        let rows = self.fetch_json(Method::GET, &format!("/_cat/shards/{index}?format=json"), "").await;
        rows[0]["node"].as_str().unwrap_or_default().to_owned()
    }
}

pub async fn wait_until<T>(mut check: impl AsyncFnMut() -> Result<T, String>) -> T {
    let start_time = Instant::now();
    loop {
        match check().await {
            Ok(value) => return value,
            Err(cause) => assert!(start_time.elapsed() < WAIT_TIMEOUT, "timed out: {cause}"),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
