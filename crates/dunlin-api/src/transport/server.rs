//! Accepts connections and bounds their number and their idle time.
//!
//! When a client disconnects, its request's future is dropped, which cancels a search.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dunlin_cluster::{ByteStream, Membership, Role};
use dunlin_core::{CpuPriority, Environment, Result, TaskGuard, format_error};
use dunlin_node::{Node, NodeClients};
use futures::TryFutureExt;
use futures::future::Abortable;
use hyper::body::Body;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio_io_timeout::TimeoutWriter;

use super::body::BodyReader;
use super::connection_memory::{ConnectionAccount, ConnectionBudget};
use super::connections::{ConnectionPermit, ConnectionTable};
use super::disconnection::ProbedStream;
use super::incoming::IncomingBody;
use super::read_meter::{MeteredStream, ReadMeter, ReadPhase};
use super::request::OPAQUE_ID_HEADER;
use super::request_line::EscapingStream;
use super::session::ConnectionSession;
use super::streaming::ResponseBody;
use super::tls::TlsIdentity;
use crate::pipelines::PipelineCache;
use crate::read::async_search::AsyncSearches;
use crate::read::context_sweep::run_context_sweeps;
use crate::read::contexts::PendingOpenings;
use crate::read::fields::MappingCache;
use crate::security::{Authenticator, RecentWriters, TokenSigner};
use crate::status::ApiMetrics;

/// After a failed `accept`, which usually means that the process has no free file descriptor.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
/// The request line and headers.
pub(super) const MAX_HEADER_BYTES: usize = 64 << 10;
/// Work on more bytes would delay the I/O thread by over about 0.5 ms.
pub(crate) const MAX_INLINE_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct ApiConfig {
    /// If set, every endpoint but the public ones needs it or an API key.
    pub cluster_secret: Option<String>,
    /// Without a cluster secret, the `Host` names that are accepted besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    pub tls_identity: Option<Arc<TlsIdentity>>,
    /// If false, plain HTTP reaches only `/_ready` and `/metrics`.
    pub allows_plain_api: bool,
    pub max_connection_count: usize,
    /// A connection is closed if its next request's headers take this long, or if it reads nothing of a
    /// response for this long.
    pub idle_timeout: Duration,
    /// After between half of this time and all of it, a connection's next response is its last.
    pub max_connection_age: Duration,
    /// For how long after its last confirmation an API key may run searches that allow stale results.
    pub stale_key_grace: Duration,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            cluster_secret: None,
            allowed_hosts: Vec::new(),
            tls_identity: None,
            allows_plain_api: false,
            max_connection_count: 20_000,
            // Above the idle timeouts of common clients and load balancers, so that they close first.
            idle_timeout: Duration::from_secs(620),
            max_connection_age: Duration::from_secs(20),
            stale_key_grace: Duration::ZERO,
        }
    }
}

/// What every handler can reach.
pub(crate) struct Api {
    pub environment: Environment,
    pub membership: Membership,
    pub config: ApiConfig,
    pub is_ready: AtomicBool,
    pub metrics: ApiMetrics,
    pub authenticator: Authenticator,
    pub mapping_cache: MappingCache,
    pub schema_cache: crate::read::esql::SchemaCache,
    pub pipeline_cache: PipelineCache,
    pub tenant_cache: crate::write::tenants::TenantCache,
    pub recent_writers: RecentWriters,
    pub token_signer: TokenSigner,
    pub pending_openings: PendingOpenings,
    pub async_searches: Arc<AsyncSearches>,
    pub(super) weak_self: Weak<Self>,
    pub(super) body_reader: BodyReader,
    clients: Option<NodeClients>,
    large_job_priority: CpuPriority,
}

/// What the requests of one connection share.
pub(crate) struct Connection {
    pub(super) permit: ConnectionPermit,
    /// The calls of one HTTP/2 socket share it.
    pub(super) account: Arc<ConnectionAccount>,
    pub session: Arc<ConnectionSession>,
    /// A load balancer that assigns connections gives a new node work only when clients reconnect.
    pub expiry_time: Instant,
    /// The client may still be sending the body of a refused request.
    pub has_unread_body: AtomicBool,
    /// Set while the handler of an administrative change runs. It is not cancelled when the client disconnects.
    pub is_change_running: AtomicBool,
    /// A streamed response has been started and not finished.
    pub has_incomplete_response: AtomicBool,
    pub lacks_required_tls: bool,
    /// Passes one part of a streamed response from its handler to its body.
    pub pending_part: Mutex<Option<http::Response<Bytes>>>,
}

impl Connection {
    pub(super) fn new(
        permit: ConnectionPermit,
        account: Arc<ConnectionAccount>,
        expiry_time: Instant,
        lacks_required_tls: bool,
    ) -> Self {
        Self {
            permit,
            account,
            pending_part: Mutex::default(),
            session: Arc::default(),
            expiry_time,
            has_unread_body: AtomicBool::new(false),
            is_change_running: AtomicBool::new(false),
            has_incomplete_response: AtomicBool::new(false),
            lacks_required_tls,
        }
    }
}

pub struct ApiServer {
    api: Arc<Api>,
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<()>,
    _sweep_task: Option<TaskGuard>,
}

impl ApiServer {
    pub fn start(environment: &Environment, listener: TcpListener, node: &Node, config: ApiConfig) -> Self {
        let secret = config.cluster_secret.as_deref();
        // A searcher keeps its foreground pool for ordinary searches. An indexer's background pool runs long merges.
        let large_job_priority = match node.get_role() {
            Role::Searcher => CpuPriority::Background,
            Role::Indexer | Role::Coordinator => CpuPriority::Foreground,
        };
        let api = Arc::new_cyclic(|weak_self| Api {
            environment: environment.clone(),
            membership: node.get_membership().clone(),
            is_ready: AtomicBool::new(false),
            metrics: ApiMetrics::register(environment),
            authenticator: Authenticator::new(
                secret,
                node.get_clients().map(|clients| (environment, &clients.catalog, config.stale_key_grace)),
            ),
            mapping_cache: MappingCache::default(),
            schema_cache: Default::default(),
            pipeline_cache: PipelineCache::default(),
            tenant_cache: Default::default(),
            recent_writers: RecentWriters::default(),
            token_signer: TokenSigner::new(secret),
            pending_openings: PendingOpenings::default(),
            async_searches: AsyncSearches::start(environment, node.get_rpc_server()),
            weak_self: weak_self.clone(),
            clients: node.get_clients().cloned(),
            body_reader: BodyReader::new(environment, large_job_priority),
            large_job_priority,
            config: config.clone(),
        });
        let (stop_sender, stop_receiver) = oneshot::channel();
        Self {
            task: tokio::spawn(accept_connections(api.clone(), listener, stop_receiver)),
            _sweep_task: api.clients.clone().map(|clients| {
                environment.spawn_guarded_task(run_context_sweeps(api.membership.clone(), clients))
            }),
            api,
            stop_sender,
        }
    }

    /// Sets the answer of `/_ready`. Other requests are served either way.
    pub fn set_ready(&self, is_ready: bool) {
        self.api.is_ready.store(is_ready, Ordering::Relaxed);
    }

    /// Stops accepting, and returns once the requests in progress have been answered.
    pub async fn shut_down(self) {
        drop(self.stop_sender);
        let _ = self.task.await;
    }
}

async fn accept_connections(api: Arc<Api>, listener: TcpListener, mut stop_receiver: oneshot::Receiver<()>) {
    let (stop_sender, table) =
        (watch::Sender::new(false), ConnectionTable::new(api.config.max_connection_count));
    let budget = ConnectionBudget::new(api.environment.get_memory_budget().get_capacity());
    loop {
        let stream = tokio::select! {
            _ = &mut stop_receiver => break,
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                    continue;
                }
            },
        };
        let _ = stream.set_nodelay(true);
        let (permit, eviction) = table.add_connection();
        tokio::spawn(Abortable::new(
            serve_connection(
                api.clone(),
                stream,
                (permit, budget.open_account(eviction.handle())),
                stop_sender.subscribe(),
            ),
            eviction,
        ));
        if table.is_full() {
            // The runtime then polls the sockets, so a burst of connections evicts none whose request has arrived.
            tokio::task::yield_now().await;
        }
    }
    drop(listener);
    stop_sender.send_replace(true);
    stop_sender.closed().await;
}

/// Once `stop_receiver` is true or `permit` is evicted, returns once the request in progress has been answered.
async fn serve_connection(
    api: Arc<Api>,
    mut stream: TcpStream,
    entry: (ConnectionPermit, Arc<ConnectionAccount>),
    mut stop_receiver: watch::Receiver<bool>,
) {
    let Some(connection) = serve_requests(api.clone(), &mut stream, entry, &mut stop_receiver).await else {
        return;
    };
    if connection.has_unread_body.load(Ordering::Relaxed) {
        super::discard::discard_input(&stream).await;
    }
}

/// Returns `None` if the TLS handshake did not finish.
async fn serve_requests(
    api: Arc<Api>,
    stream: &mut TcpStream,
    (permit, account): (ConnectionPermit, Arc<ConnectionAccount>),
    stop_receiver: &mut watch::Receiver<bool>,
) -> Option<Arc<Connection>> {
    // SAFETY: `stream` is borrowed, and so stays open, until this function returns. `socket` does not outlive it.
    let socket = unsafe { BorrowedFd::borrow_raw(stream.as_raw_fd()) };
    let resets_on_close = &AtomicBool::new(false);
    let (idle_timeout, meter) = (api.config.idle_timeout, &Arc::new(ReadMeter::new(account.create_charge())));
    let (stream, is_encrypted): (Box<dyn ByteStream + '_>, _) = match &api.config.tls_identity {
        None => (Box::new(stream), false),
        Some(identity) => {
            let result = tokio::select! {
                result = Box::pin(tokio::time::timeout(idle_timeout, identity.accept_stream(stream, meter))) => result,
                _ = stop_receiver.wait_for(|&is_stopping| is_stopping) => return None,
            };
            result.ok()?.ok()?
        }
    };
    let expiry_time = Instant::now() + api.environment.apply_jitter(api.config.max_connection_age);
    let connection = Arc::new(Connection::new(
        permit,
        account,
        expiry_time,
        !is_encrypted && !api.config.allows_plain_api,
    ));
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(idle_timeout));
    let stream = ProbedStream::new(Box::pin(stream));
    meter.begin_phase(ReadPhase::Head);
    let service = service_fn(|request: http::Request<_>| {
        meter.begin_phase(ReadPhase::Body);
        let request = request.map(|incoming| IncomingBody::Socket(incoming, meter.clone()));
        let is_http_1_0 = request.version() == http::Version::HTTP_10;
        let (api, handler_connection) = (api.clone(), connection.clone());
        let opaque_id = request.headers().get(OPAQUE_ID_HEADER).cloned();
        // Boxed, so that an idle connection does not hold the memory of a request.
        let handler = Box::pin(async move { api.serve_request(request, &handler_connection).await });
        let response =
            ResponseBody::start_response(handler, connection.clone()).map_ok(move |mut response| {
                meter.begin_phase(ReadPhase::Head);
                // In HTTP/1.0 an orderly close ends such a body. With a linger time of 0, the kernel resets the connection
                // instead, also if this process is killed.
                if is_http_1_0 && response.body().size_hint().exact().is_none() {
                    resets_on_close.store(true, Ordering::Relaxed);
                    let _ = set_socket_linger(socket, Some(Duration::ZERO));
                }
                response.headers_mut().extend(opaque_id.map(|id| (OPAQUE_ID_HEADER, id)));
                response
            });
        stream.run_while_connected(response)
    });
    let mut builder = http1::Builder::new();
    builder.half_close(true);
    builder.timer(TokioTimer::new()).header_read_timeout(idle_timeout).max_header_size(MAX_HEADER_BYTES);
    let reader =
        MeteredStream { stream: EscapingStream::new(&stream), meter: meter.clone(), is_encrypted: false };
    let mut server = builder.serve_connection(TokioIo::new(tokio::io::join(reader, &stream)), service);
    let mut wait_for_stop = async || drop(stop_receiver.wait_for(|&is_stopping| is_stopping).await);
    let result = tokio::select! {
        biased;
        result = &mut server => result,
        () = connection.permit.run_until_evicted(wait_for_stop()) => {
            std::pin::Pin::new(&mut server).graceful_shutdown();
            (&mut server).await
        }
    };
    if resets_on_close.load(Ordering::Relaxed)
        && result.is_ok()
        && !connection.has_incomplete_response.load(Ordering::Relaxed)
    {
        let _ = set_socket_linger(socket, None);
    }
    // HTTP/2 is recognized by the failure to parse its preface, which costs an HTTP/1.1 connection nothing.
    if result.is_err_and(|error| error.is_parse_version_h2()) {
        meter.end_metering();
        let received_bytes = std::io::Cursor::new(server.into_parts().read_buf);
        let stream = (received_bytes.chain(&stream), &stream);
        Box::pin(super::http2::serve_streams(api.clone(), stream, connection.clone(), wait_for_stop())).await;
    }
    Some(connection.clone())
}

impl Api {
    pub fn get_clients(&self) -> Result<&NodeClients> {
        self.clients.as_ref().ok_or_else(create_coordinator_error)
    }

    /// Runs `job`, which processes about `byte_count` bytes, on the CPU pool if that is many.
    pub async fn run_sized_job<T: Send + 'static>(
        &self,
        tenant: u64,
        byte_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if byte_count <= MAX_INLINE_BYTES {
            return job();
        }
        Box::pin(self.environment.run_tenant_job(self.large_job_priority, tenant, job)).await?
    }
}

pub(crate) fn create_coordinator_error() -> dunlin_core::Error {
    format_error!(Unsupported, "a coordinator serves only /_ready and /metrics; use an indexer or a searcher")
}
