//! The serving side: the listener, its connections and the handler table.
//!
//! A handler is polled once on its connection's task, and gets a task of its own only if it has to wait.
//! Invariants: that task is aborted when the caller cancels or the connection ends. No handler starts after its request's
//! deadline, which passes no later than the caller's.

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use dunlin_core::codec::decode_prefix;
use dunlin_core::{
    Environment, Error, HashMap, MemoryReservation, MonotonicTime, NodeId, RequestIdentity, Result,
    TaskGuard, call_with_identity, format_error, run_in_own_scope, run_with_identity,
};
use dunlin_protocol::Rpc;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Semaphore;

use super::connection::{ConnectionState, run_connection};
use super::frame::{FrameKind, Header, Message};
use super::handshake::{HANDSHAKE_TIMEOUT, run_server_handshake};
use super::large_requests::{ArrivingRequest, LargeRequests};
use super::message_memory::MessageBudget;
use super::metrics::RpcMetrics;
use super::peer_clock::{EncodedTime, decode_time};
use super::{Address, ByteStream, Listener, RpcClient, Transport};

const MAX_CONNECTION_COUNT: usize = 32_768;
const MAX_CALLS_PER_CONNECTION: usize = 65_536;
/// With this many waiting calls, several usually end together, as writes do when the log confirms a slot.
const MIN_CALLS_FOR_DEFERRED_WRITE: usize = 8;
/// A client closes an idle connection sooner and pings while it waits, so a silent one is half-open.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(360);
/// The pause after a failed accept, as when the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct RpcConfig {
    pub listen_address: Address,
    /// The address that peers use. Defaults to the bound address.
    pub advertised_address: Option<Address>,
    /// Peers must have the same one. The caller decides on which addresses `None` is acceptable.
    pub cluster_secret: Option<String>,
    /// It becomes part of the server's address, so that no later process gets a call that is meant for this one.
    pub node_id: Option<NodeId>,
}

impl RpcConfig {
    pub fn new(listen_address: Address) -> Self {
        Self { listen_address, advertised_address: None, cluster_secret: None, node_id: None }
    }
}

pub(super) struct CallContext {
    pub deadline: MonotonicTime,
    pub identity: Option<RequestIdentity>,
    /// See [`MessageBudget::encode_response`]. A call of this node itself has none.
    pub overdraft: Option<Arc<Semaphore>>,
}

type Handler = Arc<dyn Fn(&[u8], CallContext) -> BoxFuture<'static, Message> + Send + Sync>;

type LocalHandler<R> =
    Box<dyn Fn(R, MonotonicTime) -> BoxFuture<'static, Result<<R as Rpc>::Response>> + Send + Sync>;

/// For each method, also its [`LocalHandler`].
#[derive(Default)]
pub(super) struct Handlers(RwLock<HashMap<u16, (Handler, Arc<ErasedHandler>)>>);

type ErasedHandler = dyn Any + Send + Sync;

impl Handlers {
    /// Passes a copy of `request` without encoding it.
    pub fn start_local_call<R: Rpc + Clone>(
        &self,
        request: &R,
        deadline: MonotonicTime,
    ) -> BoxFuture<'static, Result<R::Response>> {
        let handler = self.0.read().get(&R::METHOD).map(|(_, handler)| handler.clone());
        match handler.as_ref().and_then(|handler| handler.downcast_ref::<LocalHandler<R>>()) {
            Some(handler) => handler(request.clone(), deadline),
            None => std::future::ready(Err(create_method_error(R::METHOD))).boxed(),
        }
    }

    /// The future yields an encoded `Result` of the method's response.
    pub fn start_call(
        &self,
        method: u16,
        request: &[u8],
        context: CallContext,
    ) -> BoxFuture<'static, Message> {
        let handler = self.0.read().get(&method).map(|(handler, _)| handler.clone());
        match handler {
            Some(handler) => handler(request, context),
            None => std::future::ready(encode_error(create_method_error(method))).boxed(),
        }
    }
}

fn create_method_error(method: u16) -> Error {
    format_error!(Unavailable, "the node does not serve RPC method {method}")
}

/// `Err` has the same encoding in every `Result`. An empty body fails to decode at the caller.
fn encode_error(error: Error) -> Message {
    Message::encode(&Err::<(), _>(error)).unwrap_or_else(|_| Message::create_empty())
}

/// Serves until its last clone is dropped or `stop` is called.
#[derive(Clone)]
pub struct RpcServer(Arc<ServerHandle>);

struct ServerHandle {
    client: RpcClient,
    state: Arc<ServerState>,
}

struct ServerState {
    environment: Environment,
    transport: Arc<dyn Transport>,
    handlers: Arc<Handlers>,
    cluster_secret: Arc<str>,
    node_id: NodeId,
    /// The accept loop under key 0, and the connections. `None` once stopped.
    tasks: Mutex<Option<HashMap<u64, TaskGuard>>>,
    large_requests: LargeRequests,
    message_budget: MessageBudget,
    connection_count: Gauge,
    metrics: Arc<RpcMetrics>,
}

impl RpcServer {
    pub async fn start(
        environment: &Environment,
        transport: Arc<dyn Transport>,
        config: RpcConfig,
    ) -> Result<Self> {
        let convert_error =
            |error| format_error!(Unavailable, "cannot listen on {}: {error}", config.listen_address);
        let listener = transport.listen(&config.listen_address).await.map_err(convert_error)?;
        let bound_address = listener.get_address().map_err(convert_error)?;
        let help = "Internal connections that this node has accepted";
        let state = Arc::new(ServerState {
            environment: environment.clone(),
            transport: transport.clone(),
            handlers: Arc::default(),
            cluster_secret: config.cluster_secret.unwrap_or_default().into(),
            node_id: config.node_id.unwrap_or_default(),
            tasks: Mutex::new(Some(HashMap::default())),
            large_requests: LargeRequests::new(environment),
            message_budget: MessageBudget::new(environment),
            connection_count: environment.register_metric("rpc_inbound_connections", help, Gauge::default()),
            metrics: Arc::new(RpcMetrics::new(environment)),
        });
        state.spawn_task(0, state.clone().accept_connections(listener));
        let address = config.advertised_address.unwrap_or(bound_address).with_node_id(config.node_id);
        let client = RpcClient::new(
            environment,
            transport,
            address,
            state.handlers.clone(),
            state.cluster_secret.clone(),
            state.metrics.clone(),
            state.message_budget.clone(),
        );
        Ok(Self(Arc::new(ServerHandle { client, state })))
    }

    /// Replaces any earlier handler of the method. A call to a method without one fails with `Unavailable`.
    /// The handler is first polled on the connection's task, so it must not compute for long. It may be
    /// dropped at any await point. A handler that holds a clone of this server keeps it alive until `stop`.
    pub fn register_handler<R: Rpc, F>(&self, handler: impl Fn(R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.register_handler_with_deadline(move |request, _| handler(request));
    }

    /// For a handler that may wait before it changes state. After the deadline that it gets, the caller may have
    /// reported a failure, so a change could replace a later one.
    pub fn register_handler_with_deadline<R: Rpc, F>(
        &self,
        handler: impl Fn(R, MonotonicTime) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.0.state.metrics.register_method::<R>();
        let handler = Arc::new(handler);
        let create_panic_error =
            || format_error!(Internal, "the handler of RPC method {} panicked", R::METHOD);
        let local_handler = handler.clone();
        let handle_value: LocalHandler<R> = Box::new(move |request, deadline| {
            let handler = local_handler.clone();
            let call = AssertUnwindSafe(async move { handler(request, deadline).await }).catch_unwind();
            let call = call.map(move |result| result.unwrap_or_else(|_| Err(create_panic_error())));
            run_in_own_scope(call).boxed()
        });
        let budget = self.0.state.message_budget.clone();
        let handle_bytes = move |bytes: &[u8], CallContext { deadline, identity, overdraft }| {
            let (handler, budget) = (handler.clone(), budget.clone());
            let request = call_with_identity(identity, || budget.decode_request::<R>(bytes));
            let call = async move {
                let (request, _request_memory) = request?;
                budget.encode_response::<R>(handler(request, deadline).await, overdraft).await
            };
            let call = AssertUnwindSafe(call).catch_unwind().map(move |result| {
                result.unwrap_or_else(|_| Err(create_panic_error())).unwrap_or_else(encode_error)
            });
            run_with_identity(identity, call).boxed()
        };
        let _previous_handlers = self
            .0
            .state
            .handlers
            .0
            .write()
            .insert(R::METHOD, (Arc::new(handle_bytes), Arc::new(handle_value)));
    }

    pub fn get_client(&self) -> RpcClient {
        self.0.client.clone()
    }

    pub fn get_address(&self) -> &Address {
        self.0.client.get_local_address()
    }

    /// Closes the listener and every accepted connection, and drops the handlers.
    pub fn stop(&self) {
        self.0.state.stop();
    }
}

impl Drop for ServerHandle {
    fn drop(&mut self) {
        self.state.stop();
    }
}

/// The tasks of the calls that are waiting, by call id.
type InboundConnection = Mutex<ConnectionState<HashMap<u32, (TaskGuard, Option<MemoryReservation>)>>>;

/// Aborts a connection's calls, whose tasks would otherwise keep their own guards alive.
struct AbortCallsGuard(Arc<InboundConnection>);

impl Drop for AbortCallsGuard {
    fn drop(&mut self) {
        self.0.lock().calls.clear();
    }
}

impl ServerState {
    fn stop(&self) {
        let _tasks = self.tasks.lock().take();
        let _handlers = std::mem::take(&mut *self.handlers.0.write());
    }

    fn spawn_task(&self, key: u64, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = self.tasks.lock().as_mut().filter(|tasks| tasks.len() <= MAX_CONNECTION_COUNT) {
            tasks.insert(key, self.environment.spawn_guarded_task(task));
        }
    }

    async fn accept_connections(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        for key in 1.. {
            match listener.accept().await {
                Ok(stream) => self.spawn_task(key, self.clone().run_connection_task(key, stream)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an internal connection");
                    self.environment.sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_connection_task(self: Arc<Self>, key: u64, stream: Box<dyn ByteStream>) {
        let handshake = async {
            let mut stream = self.transport.secure_inbound_stream(stream).await?;
            run_server_handshake(&self.environment, &mut *stream, &self.cluster_secret, self.node_id)
                .await
                .map(|()| stream)
        };
        match Box::pin(self.environment.run_with_timeout(HANDSHAKE_TIMEOUT, handshake)).await {
            Some(Ok(stream)) => {
                self.connection_count.inc();
                self.serve_connection(stream).await;
                self.connection_count.dec();
            }
            Some(Err(error)) if error.kind() == std::io::ErrorKind::Other => {
                tracing::warn!(%error, "refused an internal connection");
            }
            Some(Err(_)) | None => {}
        }
        self.tasks.lock().as_mut().and_then(|tasks| tasks.remove(&key));
    }

    async fn serve_connection(&self, stream: Box<dyn ByteStream>) {
        let AbortCallsGuard(connection) = &AbortCallsGuard(Arc::default());
        let arriving_request = Mutex::new(ArrivingRequest::default());
        let admit_request =
            |call_id, length| arriving_request.lock().admit_request(&self.large_requests, call_id, length);
        let take_memory = |header: Header| arriving_request.lock().take_memory(header.call_id);
        let overdraft = Arc::new(Semaphore::new(1));
        let io =
            run_connection(&self.environment, stream, connection, true, admit_request, |header, body| {
                match header.kind {
                    FrameKind::Request => {
                        self.handle_request(connection, header, &body, take_memory(header), &overdraft)
                    }
                    FrameKind::Cancel => {
                        let mut state = connection.lock();
                        if state.outbox.frames.remove_large_message(header.call_id) {
                            state.outbox.send_message(header, Message::create_empty());
                        }
                        drop((take_memory(header), state.calls.remove(&header.call_id)))
                    }
                    FrameKind::Ping => connection
                        .lock()
                        .outbox
                        .send_message(Header::new(FrameKind::Pong, 0), Message::create_empty()),
                    FrameKind::Response
                    | FrameKind::Pong
                    | FrameKind::Fragment
                    | FrameKind::Clock
                    | FrameKind::Expired => {}
                }
            });
        let mut io = std::pin::pin!(io);
        while self.environment.run_with_timeout(SILENCE_TIMEOUT, &mut io).await.is_none()
            && std::mem::take(&mut connection.lock().has_received)
        {}
    }

    fn handle_request(
        &self,
        connection: &Arc<InboundConnection>,
        header: Header,
        request: &[u8],
        memory: Result<Option<MemoryReservation>>,
        overdraft: &Arc<Semaphore>,
    ) {
        let response_header = Header::new(FrameKind::Response, header.call_id);
        let memory = match memory {
            Ok(memory) => memory,
            Err(error) => return connection.lock().outbox.send_message(response_header, encode_error(error)),
        };
        if connection.lock().calls.len() >= MAX_CALLS_PER_CONNECTION {
            let error = format_error!(
                Overloaded,
                "over {MAX_CALLS_PER_CONNECTION} calls are running on one connection"
            );
            return connection.lock().outbox.send_message(response_header, encode_error(error));
        }
        let counters = self.metrics.find_counters(header.method);
        counters.iter().for_each(|counters| counters.record_received_message(request));
        let now = self.environment.get_monotonic_time();
        let parts = decode_prefix::<(EncodedTime, _)>(request).ok().map(|((deadline, identity), request)| {
            (
                CallContext { deadline: decode_time(deadline), identity, overdraft: Some(overdraft.clone()) },
                request,
            )
        });
        let Some((context, request)) = parts.filter(|(context, _)| now < context.deadline) else {
            let header = Header::new(FrameKind::Expired, header.call_id);
            return connection.lock().outbox.send_message(header, Message::from_time(now));
        };
        let record_response = move |response: &Message| {
            counters.iter().for_each(|counters| counters.record_sent_message(response.get_body()));
        };
        let mut call = self.handlers.start_call(header.method, request, context).inspect(record_response);
        if let Poll::Ready(response) = call.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            return connection.lock().outbox.send_message(response_header, response);
        }
        let task_connection = connection.clone();
        let task = async move {
            let response = call.await;
            let mut state = task_connection.lock();
            if state.calls.remove(&header.call_id).is_some() {
                if state.calls.len() >= MIN_CALLS_FOR_DEFERRED_WRITE {
                    state.outbox.defer_next_write();
                }
                state.outbox.send_message(response_header, response);
            }
        };
        // The lock is held so that the task cannot finish before it is recorded.
        let mut state = connection.lock();
        state.calls.insert(header.call_id, (self.environment.spawn_guarded_task(task), memory));
    }
}
