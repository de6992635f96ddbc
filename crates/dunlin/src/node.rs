//! `dunlin node`: one node with real sockets, disks and clocks, from start to drained exit.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, ValueEnum};
use dunlin_api::{ApiConfig, ApiServer, TlsIdentity};
use dunlin_cache::{CacheConfig, FileDisk};
use dunlin_cluster::{Address, CoordinatorConfig, Role, RpcConfig, TcpTransport, TlsTransport, Zone};
use dunlin_core::Environment;
use dunlin_indexer::IndexerConfig;
use dunlin_node::{Node, NodeConfig, NodeResources};
use dunlin_searcher::SearcherConfig;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};

use crate::memory_limit::{
    MemoryPlan, charge_unreserved_memory, read_container_limit_mib, shrink_cache_near_limit,
};
use crate::plain_http::PlainHttpPolicy;
use crate::signal::ShutdownSignal;

/// How long the node keeps accepting requests after `/_ready` fails, so that load balancers notice.
const DEREGISTRATION_DELAY: Duration = Duration::from_millis(1_500);
const WORK_DRAIN_TIMEOUT: Duration = Duration::from_secs(18);
/// Runs beside `WORK_DRAIN_TIMEOUT`. With `DEREGISTRATION_DELAY` and the 5.5 s that leaving the cluster may take, it is
/// under the 30 s that a node has after SIGTERM.
const HTTP_DRAIN_TIMEOUT: Duration = Duration::from_secs(22);
/// For the outcomes of writes that got 503 or were cancelled. It counts towards `HTTP_DRAIN_TIMEOUT`.
const USAGE_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The clients of a drained node reconnect together, and each one past the backlog waits 1 s for a retransmission.
const LISTEN_BACKLOG: u32 = 8_192;
/// The limit of a Kubernetes label value. Every heartbeat carries the name.
const MAX_ZONE_BYTES: usize = 63;

#[derive(Args, Debug)]
pub struct NodeArguments {
    #[arg(long, env = "DUNLIN_ROLE", value_enum)]
    role: RoleArgument,
    /// `s3://bucket/prefix` with the usual AWS_* variables, or `http://HOST:PORT/bucket`.
    #[arg(long, env = "DUNLIN_STORE")]
    store: String,
    /// HTTP is on PORT, and internal traffic on PORT+1.
    #[arg(long, env = "DUNLIN_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:9200")]
    listen: String,
    /// The address at which peers reach `--listen`.
    #[arg(long, env = "DUNLIN_ADVERTISE", value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// The node's failure domain, such as a cloud's availability zone.
    #[arg(long, env = "DUNLIN_ZONE", value_name = "NAME", value_parser = parse_zone)]
    zone: Option<Zone>,
    /// Holds the disk cache. It may be lost at any time.
    #[arg(long, env = "DUNLIN_DATA_DIR")]
    data_dir: PathBuf,
    /// Shared by all nodes. It turns on authentication, and TLS between nodes. Required on any address but loopback.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<String>,
    #[command(flatten)]
    tls: TlsArguments,
    #[command(flatten)]
    plain_http: PlainHttpPolicy,
    /// Without a cluster secret, a host name that requests may use besides localhost and IP addresses.
    #[arg(long, env = "DUNLIN_ALLOWED_HOST", value_name = "NAME", value_delimiter = ',')]
    allowed_host: Vec<String>,
    /// HTTP connections. At most half of the limit on open files is used, so that peers and the store keep theirs.
    #[arg(long, env = "DUNLIN_MAX_CONNECTIONS", default_value_t = ApiConfig::default().max_connection_count as u32)]
    max_connections: u32,
    /// An HTTP connection that sends no request, or reads nothing of a response, is closed after this long.
    #[arg(long, env = "DUNLIN_IDLE_TIMEOUT_SECONDS", default_value_t = ApiConfig::default().idle_timeout.as_secs() as u32)]
    idle_timeout_seconds: u32,
    /// A client is told to reconnect after between half of this time and all of it, so that new nodes get work.
    #[arg(long, env = "DUNLIN_MAX_CONNECTION_AGE_SECONDS", default_value_t = ApiConfig::default().max_connection_age.as_secs() as u32)]
    max_connection_age_seconds: u32,
    /// How long an API key that cannot be confirmed may run searches that allow stale results.
    #[arg(long, env = "DUNLIN_STALE_KEY_GRACE_SECONDS", default_value_t = 0)]
    stale_key_grace_seconds: u32,
    /// The node's total memory, from which its budget for requests follows [default: the container's limit]
    #[arg(long, env = "DUNLIN_MEMORY_LIMIT_MB")]
    memory_limit_mb: Option<u32>,
    /// The memory cache of segment bytes [default: from the memory limit and the cores]
    #[arg(long, env = "DUNLIN_MEMORY_CACHE_MB")]
    memory_cache_mb: Option<u32>,
    /// The disk cache of segment bytes. An indexer's should hold its last hour.
    #[arg(long, env = "DUNLIN_DISK_CACHE_MB", default_value_t = 16_384)]
    disk_cache_mb: u32,
    /// An indexer's memory for checking client-chosen ids, at 11 bytes each.
    #[arg(long, env = "DUNLIN_ID_MEMORY_MB", default_value_t = (IndexerConfig::default().max_id_hash_bytes >> 20) as u32)]
    id_memory_mb: u32,
    /// A searcher's cache of results. 0 turns it off [default: from the memory cache]
    #[arg(long, env = "DUNLIN_RESULT_CACHE_MB")]
    result_cache_mb: Option<u32>,
    /// The cluster grows to this many shards for each indexer, and never shrinks. Coordinators use it.
    #[arg(long, env = "DUNLIN_SHARDS_PER_INDEXER", default_value_t = CoordinatorConfig::default().shards_per_indexer as u16, value_parser = clap::value_parser!(u16).range(1..))]
    shards_per_indexer: u16,
}

#[derive(Args, Debug)]
pub struct TlsArguments {
    /// A PEM certificate chain. With it the API is served over HTTPS. Required on any address but loopback.
    #[arg(long, env = "DUNLIN_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert.
    #[arg(long, env = "DUNLIN_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum RoleArgument {
    Coordinator,
    Indexer,
    Searcher,
}

fn parse_zone(name: &str) -> Result<Zone> {
    let name = name.trim();
    anyhow::ensure!(name.len() <= MAX_ZONE_BYTES, "a zone's name has at most {MAX_ZONE_BYTES} bytes");
    Ok(Zone::new(name))
}

pub async fn run_node(mut arguments: NodeArguments) -> Result<()> {
    arguments.cluster_secret.take_if(|secret| secret.is_empty());
    let mut shutdown = ShutdownSignal::install()?;
    let listen_address = resolve_listen_address(&arguments.listen).await?;
    let environment = Environment::create_production();
    let role = match arguments.role {
        RoleArgument::Coordinator => Role::Coordinator,
        RoleArgument::Indexer => Role::Indexer,
        RoleArgument::Searcher => Role::Searcher,
    };
    let limit_mib = arguments.memory_limit_mb.map(u64::from).or_else(read_container_limit_mib);
    let core_count = environment.get_core_count() as u64;
    let memory = MemoryPlan::new(role, limit_mib, arguments.memory_cache_mb.map(u64::from), core_count)?;
    let environment = environment.with_memory_budget((memory.budget_mib << 20) as usize);
    if let Some(limit_mib) = limit_mib.filter(|_| role == Role::Indexer) {
        environment.spawn_task(charge_unreserved_memory(environment.clone(), limit_mib));
    }
    let config = create_node_config(&arguments, role, &memory, core_count, listen_address)?;
    let tls_identity = match arguments.tls {
        TlsArguments { tls_cert: Some(certificate_path), tls_key: Some(key_path) } => {
            Some(TlsIdentity::load_and_watch(certificate_path, key_path).await?)
        }
        _ => None,
    };
    // A coordinator is useful with `/_ready` and `/metrics` alone, which take no credentials.
    if tls_identity.is_none() && config.role != Role::Coordinator {
        arguments.plain_http.check_listen_address(listen_address, "--tls-cert is missing")?;
    }
    let store_backend =
        arguments.plain_http.create_store_backend(&arguments.store, arguments.cluster_secret.as_deref())?;
    let listener =
        bind_listener(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
    let resources = NodeResources {
        store_backend: Arc::new(store_backend),
        transport: match &arguments.cluster_secret {
            Some(secret) => Arc::new(TlsTransport::new(secret)?),
            None => Arc::new(TcpTransport),
        },
        cache_disk: Some(Arc::new(FileDisk::open(arguments.data_dir.join("cache")))),
    };
    if config.role == Role::Indexer {
        crate::allocator::lengthen_purge_delay();
        environment.spawn_task(crate::allocator::release_memory_when_idle(environment.clone()));
    }
    let node = Node::start(&environment, resources, config).await?;
    if let Some((limit_mib, cache)) = limit_mib.zip(node.get_cache()).filter(|_| role == Role::Searcher) {
        environment.spawn_task(shrink_cache_near_limit(environment.clone(), cache.clone(), limit_mib));
    }
    let api = ApiServer::start(
        &environment,
        listener,
        &node,
        ApiConfig {
            cluster_secret: arguments.cluster_secret,
            allows_plain_api: tls_identity.is_none() && arguments.plain_http.allows_address(listen_address),
            tls_identity,
            allowed_hosts: arguments.allowed_host,
            max_connection_count: u64::from(arguments.max_connections).min(get_file_limit() / 2) as usize,
            idle_timeout: Duration::from_secs(arguments.idle_timeout_seconds.into()),
            max_connection_age: Duration::from_secs(arguments.max_connection_age_seconds.into()),
            stale_key_grace: Duration::from_secs(arguments.stale_key_grace_seconds.into()),
        },
    );
    tracing::info!(role = ?arguments.role, id = %node.get_membership().get_node_id(), %listen_address, "started");

    let was_ready = tokio::select! {
        cause = node.wait_for_bucket_replacement() => return Err(restart_process(cause)),
        result = node.join_cluster() => result.map(|()| true)?,
        () = shutdown.wait_for_signal() => false,
    };
    if was_ready {
        api.set_ready(true);
        tracing::info!("ready");
        tokio::select! {
            cause = node.wait_for_bucket_replacement() => return Err(restart_process(cause)),
            () = shutdown.wait_for_signal() => {}
        }
    }

    // The API serves requests before the node is ready, and their usage must be counted.
    tracing::info!("draining");
    api.set_ready(false);
    let drain_deadline = tokio::time::Instant::now() + DEREGISTRATION_DELAY + HTTP_DRAIN_TIMEOUT;
    let drain_work = tokio::time::timeout(WORK_DRAIN_TIMEOUT, async {
        if was_ready {
            node.drain_work().await;
        }
    });
    let drain_http = async {
        if was_ready && node.get_clients().is_some() {
            tokio::time::sleep(DEREGISTRATION_DELAY).await;
        }
        tokio::time::timeout(HTTP_DRAIN_TIMEOUT, api.shut_down()).await
    };
    if let (Err(_), _) | (_, Err(_)) = tokio::join!(drain_work, drain_http) {
        tracing::warn!("the drain timed out; other nodes will take over");
    }
    let usage_timeout = USAGE_DRAIN_TIMEOUT.min(drain_deadline - tokio::time::Instant::now());
    if let Some(clients) = node.get_clients()
        && !clients.router.wait_for_uncounted_batches(usage_timeout).await
    {
        tracing::warn!(?usage_timeout, "the usage counts of writes with an unknown outcome may be lost");
    }
    node.leave_cluster().await;
    Ok(())
}

/// The path as of the first call. Once the file is replaced, Linux reports a path that does not exist.
pub fn get_executable_path() -> Result<&'static PathBuf> {
    static PATH: LazyLock<std::io::Result<PathBuf>> = LazyLock::new(std::env::current_exe);
    Ok(PATH.as_ref()?)
}

/// Replaces this process with a new one that has the same arguments, and so discards all its state.
/// It returns only if that fails. Call it on the main thread, whose parent death signal the new process inherits.
fn restart_process(cause: dunlin_core::Error) -> anyhow::Error {
    tracing::error!(%cause, "restarting with empty caches");
    let error = match get_executable_path() {
        Ok(path) => Command::new(path).args(std::env::args_os().skip(1)).exec().into(),
        Err(error) => error,
    };
    anyhow!("{cause}, and the node cannot restart itself: {error}")
}

fn get_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub async fn resolve_listen_address(listen: &str) -> Result<SocketAddr> {
    let mut addresses =
        tokio::net::lookup_host(listen).await.with_context(|| format!("invalid --listen {listen:?}"))?;
    addresses.next().with_context(|| format!("--listen {listen:?} resolves to no address"))
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn create_node_config(
    arguments: &NodeArguments,
    role: Role,
    memory: &MemoryPlan,
    core_count: u64,
    listen_address: SocketAddr,
) -> Result<NodeConfig> {
    ensure!(
        listen_address.ip().is_loopback() || arguments.cluster_secret.is_some(),
        "--listen {listen_address} is not a loopback address, so it needs --cluster-secret"
    );
    ensure!(
        arguments.advertise.is_some() || !listen_address.ip().is_unspecified(),
        "--listen {listen_address} names no host, so peers need --advertise"
    );
    let http_address = match &arguments.advertise {
        Some(advertise) if split_port(advertise).is_some() => advertise.clone(),
        Some(host) => format!("{host}:{}", listen_address.port()),
        None => listen_address.to_string(),
    };
    let convert_to_bytes = |mebibytes: u32| u64::from(mebibytes) << 20;
    let searcher = SearcherConfig::for_memory(memory.cache_mib << 20, memory.get_derived_allowance_bytes());
    Ok(NodeConfig {
        role,
        zone: arguments.zone.clone().unwrap_or_default(),
        rpc: RpcConfig {
            listen_address: derive_rpc_address(&listen_address.to_string())?,
            advertised_address: Some(derive_rpc_address(&http_address)?),
            cluster_secret: arguments.cluster_secret.clone(),
            node_id: None,
        },
        http_address,
        cache: CacheConfig {
            memory_bytes: memory.cache_mib << 20,
            disk_bytes: convert_to_bytes(arguments.disk_cache_mb),
        },
        coordinator: CoordinatorConfig {
            shards_per_indexer: arguments.shards_per_indexer.into(),
            ..CoordinatorConfig::default()
        },
        indexer: IndexerConfig {
            max_id_hash_bytes: convert_to_bytes(arguments.id_memory_mb) as usize,
            max_build_bytes: (memory.build_mib << 20) as usize,
            ..IndexerConfig::default().scale_buffers(memory.get_buffer_factor(core_count))
        },
        searcher: SearcherConfig {
            result_cache_bytes: arguments
                .result_cache_mb
                .map_or(searcher.result_cache_bytes, convert_to_bytes),
            ..searcher
        },
    })
}

fn split_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

fn derive_rpc_address(http_address: &str) -> Result<Address> {
    let (host, port) =
        split_port(http_address).filter(|(_, port)| (1..u16::MAX).contains(port)).with_context(|| {
            format!("{http_address} needs a port from 1 to 65534, since internal traffic uses the next one")
        })?;
    Ok(Address::new(format!("{host}:{}", port + 1)))
}
