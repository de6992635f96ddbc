//! `dunlin scale`, and the Unix socket on which `dunlin dev` receives it.
//!
//! Sockets are in a directory that only the user can open. A cluster greets each connection with a line of
//! JSON that identifies it, and then reads one request line and writes one response line.

use std::fmt;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc;

use crate::console::println;

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args, Clone, Copy, Debug, Serialize, Deserialize)]
#[group(required = true, multiple = true)]
pub struct ScaleRequest {
    #[arg(long, env = "DUNLIN_INDEXERS", value_parser = clap::value_parser!(u16).range(1..))]
    pub indexers: Option<u16>,
    #[arg(long, env = "DUNLIN_SEARCHERS", value_parser = clap::value_parser!(u16).range(1..))]
    pub searchers: Option<u16>,
}

#[derive(Args, Debug)]
pub struct ScaleArguments {
    #[command(flatten)]
    request: ScaleRequest,
    /// Selects the cluster by its API port, when several are running.
    #[arg(long, env = "DUNLIN_PORT")]
    port: Option<u16>,
    /// Selects the cluster by its URL.
    #[arg(long, env = "DUNLIN_URL")]
    url: Option<reqwest::Url>,
    /// Selects the cluster by its data directory.
    #[arg(long, env = "DUNLIN_DATA_DIR")]
    data_dir: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounts {
    pub indexers: u16,
    pub searchers: u16,
}

impl fmt::Display for NodeCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} indexers and {} searchers", self.indexers, self.searchers)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Greeting {
    port: u16,
    data_directory: PathBuf,
}

pub struct Connection(BufReader<UnixStream>);

impl Connection {
    async fn write_line(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes()).await?)
    }

    async fn read_line<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        ensure!(self.0.read_line(&mut line).await? > 0, "the control connection was closed");
        Ok(serde_json::from_str(&line)?)
    }

    pub async fn send_response(mut self, result: Result<NodeCounts>) {
        let _ = self.write_line(&result.map_err(|error| format!("{error:#}"))).await;
    }
}

/// Removes its socket when dropped.
pub struct ControlSocket {
    path: PathBuf,
    requests: mpsc::Receiver<(ScaleRequest, Connection)>,
}

impl ControlSocket {
    /// The caller is listening on `port`, so a socket of that name is stale.
    pub fn bind(port: u16, data_directory: &Path) -> Result<Self> {
        let path = create_socket_directory()?.join(format!("{port}.sock"));
        let _ = std::fs::remove_file(&path);
        let listener =
            UnixListener::bind(&path).with_context(|| format!("cannot listen on {}", path.display()))?;
        let greeting = Greeting { port, data_directory: data_directory.canonicalize()? };
        let (sender, requests) = mpsc::channel(1);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (greeting, sender) = (greeting.clone(), sender.clone());
                tokio::spawn(async move {
                    let mut connection = Connection(BufReader::new(stream));
                    connection.write_line(&greeting).await?;
                    let request = connection.read_line().await?;
                    anyhow::Ok(sender.send((request, connection)).await?)
                });
            }
        });
        Ok(Self { path, requests })
    }

    /// Cancellation safe.
    pub async fn receive_request(&mut self) -> Option<(ScaleRequest, Connection)> {
        self.requests.recv().await
    }
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}

/// The path does not follow `TMPDIR`, which can differ between shells and exceed a socket path's 107 bytes.
fn create_socket_directory() -> Result<PathBuf> {
    let user_id = rustix::process::getuid().as_raw();
    let directory = PathBuf::from(format!("/tmp/dunlin-dev-{user_id}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let metadata = directory.symlink_metadata()?;
    ensure!(
        metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & 0o077 == 0,
        "{} must be a directory that only user {user_id} can open",
        directory.display()
    );
    Ok(directory)
}

/// Returns once the new nodes are ready and the surplus ones have drained.
pub async fn run_scale(arguments: ScaleArguments) -> Result<()> {
    let port = arguments.port.or(arguments.url.and_then(|url| url.port_or_known_default()));
    let data_directory = arguments.data_dir.map(|directory| directory.canonicalize().unwrap_or(directory));
    let mut clusters = Vec::new();
    for entry in std::fs::read_dir(create_socket_directory()?)? {
        let Ok(stream) = UnixStream::connect(entry?.path()).await else { continue };
        let mut connection = Connection(BufReader::new(stream));
        if let Ok(Ok(greeting)) =
            tokio::time::timeout(GREETING_TIMEOUT, connection.read_line::<Greeting>()).await
            && port.is_none_or(|port| port == greeting.port)
            && data_directory.as_ref().is_none_or(|directory| *directory == greeting.data_directory)
        {
            clusters.push((greeting.port, connection));
        }
    }
    if clusters.len() > 1 {
        let ports: Vec<u16> = clusters.iter().map(|(port, _)| *port).collect();
        bail!("clusters are running on ports {ports:?}; choose one with --port");
    }
    let (_, mut connection) = clusters.pop().context("no matching `dunlin dev` cluster is running")?;
    connection.write_line(&arguments.request).await?;
    let counts =
        connection.read_line::<Result<NodeCounts, String>>().await?.map_err(|message| anyhow!(message))?;
    println!("The cluster has {counts}.");
    Ok(())
}
