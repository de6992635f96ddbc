//! The calling side: one lazy, multiplexed connection per peer.
//!
//! Invariant: a request is queued only on an established connection, so a call that fails before that was
//! certainly not delivered. Silence is counted in sweeps, not in time, so a pause of this node closes nothing.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_core::{
    CpuPriority, Environment, Error, HashMap, HashSet, MemoryReservation, MonotonicTime, Result, TaskGuard,
    format_error, get_request_identity, retain_memory,
};
use dunlin_protocol::{MessagePolicy, Rpc};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};

use super::changes::Attempt;
use super::connection::{ConnectionState, MAX_QUEUED_BYTES, run_connection};
use super::frame::{FrameKind, Header, Message};
use super::handshake::{HANDSHAKE_TIMEOUT, run_client_handshake};
use super::message_memory::{
    MAX_UNCHARGED_BYTES, MessageBudget, admit_bytes, decode_measured_message, is_refusable,
};
use super::metrics::{MethodCounters, RpcMetrics};
use super::peer_clock::{EncodedTime, PeerClock};
use super::server::{CallContext, Handlers};
use super::{Address, ByteStream, Transport};

/// Allows one retransmitted SYN. After a partition, a new attempt starts within this time.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// A connection that was used and has been silent for this many sweeps is pinged.
const PING_SWEEP_COUNT: u32 = 2;
/// Its address counts as failed after this many.
const SUSPICION_SWEEP_COUNT: u32 = 4;
/// It is closed, failing its calls, after this many.
const SILENCE_SWEEP_COUNT: u32 = 8;
/// An unused connection is closed after this many. A new one costs four round trips, and in a large tier a searcher calls
/// most peers less than once a minute. Cloud firewalls forget an idle connection after 350 s.
const IDLE_SWEEP_COUNT: u32 = 600;
/// With 10% packet loss, about half of all handshakes need a retransmission.
const REDUNDANT_PROBE_COUNT: usize = 4;
/// Bounds the failed addresses of a node that never takes them.
const MAX_FAILED_ADDRESS_COUNT: usize = 4_096;

/// Cheap to clone. Its connections close when the last clone is dropped.
#[derive(Clone)]
pub struct RpcClient(Arc<ClientState>);

struct ClientState {
    environment: Environment,
    transport: Arc<dyn Transport>,
    local_address: Address,
    local_handlers: Arc<Handlers>,
    cluster_secret: Arc<str>,
    connections: RwLock<HashMap<Address, (Arc<Connection>, TaskGuard)>>,
    failed_addresses: Mutex<HashSet<Address>>,
    connection_count: Gauge,
    metrics: Arc<RpcMetrics>,
    message_budget: MessageBudget,
    _sweep_task: TaskGuard,
}

#[derive(Default)]
struct Connection {
    state: Mutex<ConnectionState<OutboundCalls>>,
    phase_changed: Notify,
}

#[derive(Default)]
struct OutboundCalls {
    phase: Phase,
    last_call_id: u32,
    pending: HashMap<u32, PendingCall>,
    /// Whether a request was queued since the last read. It outlasts calls whose timeout is below a sweep.
    expects_input: bool,
    silent_sweep_count: u32,
    idle_sweep_count: u32,
}

struct PendingCall {
    sender: oneshot::Sender<Reply>,
    /// For the response, if it may be refused.
    memory: Option<MemoryReservation>,
}

enum Reply {
    Response(Vec<u8>, Option<MemoryReservation>),
    Refused(Error),
    Expired,
}

#[derive(Default)]
enum Phase {
    #[default]
    Connecting,
    Established,
    Closed(String),
}

impl RpcClient {
    pub(super) fn new(
        environment: &Environment,
        transport: Arc<dyn Transport>,
        local_address: Address,
        local_handlers: Arc<Handlers>,
        cluster_secret: Arc<str>,
        metrics: Arc<RpcMetrics>,
        message_budget: MessageBudget,
    ) -> Self {
        let help = "Internal connections that this node has opened";
        Self(Arc::new_cyclic(|client| ClientState {
            environment: environment.clone(),
            transport,
            local_address,
            local_handlers,
            cluster_secret,
            connections: RwLock::default(),
            failed_addresses: Mutex::default(),
            connection_count: environment.register_metric("rpc_outbound_connections", help, Gauge::default()),
            metrics,
            message_budget,
            _sweep_task: environment
                .spawn_guarded_task(sweep_connections(environment.clone(), client.clone())),
        }))
    }

    /// Fails with `Unavailable` if the request was certainly not delivered, and with `OutcomeUnknown` if it
    /// was sent but not answered: within `timeout`, or before the peer had been unresponsive for 4 s.
    /// Dropping the future drops the remote handler's future. No handler starts after `timeout`.
    pub fn call<R: Rpc>(
        &self,
        address: &Address,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Response>> {
        self.call_with_start_timeout(address, request, timeout, timeout)
    }

    pub(crate) async fn call_with_start_timeout<R: Rpc>(
        &self,
        address: &Address,
        request: &R,
        start_timeout: Duration,
        timeout: Duration,
    ) -> Result<R::Response> {
        let attempt = self.begin_attempt::<R>(start_timeout);
        let (deadline, mut is_sent) = (attempt.deadline, false);
        let call = async {
            let (identity, budget) = (get_request_identity(), &self.0.message_budget);
            let create_memory = || is_refusable::<R>().then(|| budget.create_reservation());
            if *address == self.0.local_address {
                is_sent = true;
                let response = self.0.local_handlers.start_call(
                    R::METHOD,
                    Message::encode(request)?.get_body(),
                    CallContext { deadline, identity, overdraft: None },
                );
                let (result, byte_count) = decode_measured_message(response.await.get_body());
                return charge_response::<R>(result?, byte_count, create_memory());
            }
            let counters = self.0.metrics.register_method::<R>();
            let (response, memory) = loop {
                let (content, memory) = (&(EncodedTime::default(), identity, request), create_memory());
                let message = match memory {
                    Some(_) => budget.encode_within_budget(content)?,
                    None => Message::encode(content)?,
                };
                match self
                    .call_remote(address, R::METHOD, &counters, (message, memory), deadline, &mut is_sent)
                    .await?
                {
                    Reply::Response(body, memory) => break (body, memory),
                    Reply::Refused(error) => return Err(error),
                    // The reading of the peer's clock was old or delayed, and the reply has replaced it.
                    Reply::Expired if self.0.environment.get_monotonic_time() < deadline => is_sent = false,
                    Reply::Expired => {
                        return Err(format_error!(
                            Unavailable,
                            "the request did not reach {address} before its deadline"
                        ));
                    }
                }
            };
            let is_inline = response.len() <= R::MAX_INLINE_RESPONSE_BYTES;
            let decode = move || {
                let (result, byte_count) = decode_measured_message(&response);
                // The value may wait for its task.
                memory.iter().filter(|_| !is_inline).for_each(|memory| memory.force_resize(byte_count));
                (result, byte_count, memory)
            };
            let (result, byte_count, memory) = match is_inline {
                true => decode(),
                false => {
                    Box::pin(self.0.environment.run_on_cpu_pool(CpuPriority::Foreground, decode)).await?
                }
            };
            charge_response::<R>(result?, byte_count, memory)
        };
        let result = match self.0.environment.run_with_timeout(timeout, call).await {
            Some(result) => result,
            None if is_sent => Err(create_timeout_error(address, timeout)),
            None => Err(format_error!(Unavailable, "cannot connect to {address} within {timeout:?}")),
        };
        attempt.finish_call(result)
    }

    fn begin_attempt<R: Rpc>(&self, start_timeout: Duration) -> Attempt {
        let now = self.0.environment.get_monotonic_time();
        Attempt::begin_call(now, now + start_timeout, R::IS_CHANGE)
    }

    /// As [`Self::call`], but this node's own handler gets a clone of `request`, for which encoding would be costly.
    /// The handler's deadline is after `start_timeout`, and its response is awaited for `timeout`.
    pub async fn call_with_clone<R: Rpc + Clone>(
        &self,
        address: &Address,
        request: &R,
        start_timeout: Duration,
        timeout: Duration,
    ) -> Result<R::Response> {
        if *address != self.0.local_address {
            return self.call_with_start_timeout(address, request, start_timeout, timeout).await;
        }
        let attempt = self.begin_attempt::<R>(start_timeout);
        let call = self.0.local_handlers.start_local_call(request, attempt.deadline);
        let result = self.0.environment.run_with_timeout(timeout, call).await;
        attempt.finish_call(result.unwrap_or_else(|| Err(create_timeout_error(address, timeout))))
    }

    pub fn get_local_address(&self) -> &Address {
        &self.0.local_address
    }

    /// The addresses whose connection failed, or left a ping unanswered, since the last call.
    pub(crate) fn take_failed_addresses(&self) -> HashSet<Address> {
        std::mem::take(&mut self.0.failed_addresses.lock())
    }

    async fn open_probe(&self, address: &Address) -> io::Result<()> {
        let ClientState { environment, transport, cluster_secret, .. } = &*self.0;
        open_stream(environment.clone(), transport.clone(), address.clone(), cluster_secret.clone())
            .await
            .map(drop)
    }

    /// Whether a new connection to `address` completes its handshake.
    pub(crate) async fn probe_address(&self, address: &Address) -> bool {
        self.open_probe(address).await.is_ok()
    }

    /// Whether the host of `address` refuses a connection, or another process answers there.
    pub async fn has_process_ended(&self, address: &Address) -> bool {
        self.open_probe(address).await.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// As [`Self::probe_address`], but a saturated link may drop the packets of all but one of several connections.
    pub(crate) async fn probe_address_redundantly(&self, address: &Address) -> bool {
        let probes: FuturesUnordered<_> =
            (0..REDUNDANT_PROBE_COUNT).map(|_| self.probe_address(address)).collect();
        probes.any(std::future::ready).await
    }

    /// Whether a byte has arrived on the connection to `address` after `time`, with a resolution of the peer's clock frames.
    pub(crate) fn has_received_after(&self, address: &Address, time: MonotonicTime) -> bool {
        let connections = self.0.connections.read();
        connections
            .get(address)
            .is_some_and(|(connection, _)| connection.state.lock().peer_clock.arrival_time > time)
    }

    /// Closes the connection to `address` now, unless a call is using it.
    pub(crate) fn close_idle_connection(&self, address: &Address) {
        let mut connections = self.0.connections.write();
        // Calls clone the connection under the same lock. The table and the I/O task hold the other references.
        if connections.get(address).is_some_and(|(connection, _)| Arc::strong_count(connection) <= 2) {
            connections.remove(address);
        }
    }

    async fn call_remote(
        &self,
        address: &Address,
        method: u16,
        counters: &MethodCounters,
        (mut request, mut memory): (Message, Option<MemoryReservation>),
        deadline: MonotonicTime,
        is_sent: &mut bool,
    ) -> Result<Reply> {
        let connection = self.get_connection(address);
        let (sender, receiver) = oneshot::channel();
        let call_id = loop {
            let phase_changed = connection.phase_changed.notified();
            {
                let ConnectionState { outbox, calls, peer_clock, .. } = &mut *connection.state.lock();
                match &calls.phase {
                    Phase::Connecting => {}
                    Phase::Closed(cause) => {
                        self.0.record_failed_address(address);
                        return Err(format_error!(Unavailable, "cannot connect to {address}: {cause}"));
                    }
                    Phase::Established if outbox.frames.get_byte_count() >= MAX_QUEUED_BYTES => {
                        return Err(format_error!(
                            Overloaded,
                            "over {MAX_QUEUED_BYTES} bytes are queued for {address}"
                        ));
                    }
                    Phase::Established => {
                        let call_id = calls.last_call_id.wrapping_add(1);
                        (calls.last_call_id, calls.expects_input) = (call_id, true);
                        calls.pending.insert(call_id, PendingCall { sender, memory: memory.take() });
                        request.set_deadline(peer_clock.translate_deadline(deadline));
                        counters.calls.inc();
                        counters.record_sent_message(request.get_body());
                        outbox.send_message(Header { kind: FrameKind::Request, call_id, method }, request);
                        break call_id;
                    }
                }
            }
            phase_changed.await;
        };
        *is_sent = true;
        let mut guard = CancelGuard { connection: &connection, call_id: Some(call_id) };
        let response = receiver.await;
        if let Ok(Reply::Response(body, _)) = &response {
            counters.record_received_message(body);
        }
        guard.call_id = None;
        response.map_err(|_| match &connection.state.lock().calls.phase {
            Phase::Closed(cause) => {
                format_error!(OutcomeUnknown, "lost the connection to {address}: {cause}")
            }
            _ => format_error!(OutcomeUnknown, "lost the response from {address}"),
        })
    }

    fn get_connection(&self, address: &Address) -> Arc<Connection> {
        let find_open = |connections: &HashMap<Address, (Arc<Connection>, TaskGuard)>| {
            let (connection, _) = connections.get(address)?;
            let calls = &mut connection.state.lock().calls;
            calls.idle_sweep_count = 0;
            (!matches!(calls.phase, Phase::Closed(_))).then(|| connection.clone())
        };
        if let Some(connection) = find_open(&self.0.connections.read()) {
            return connection;
        }
        let mut connections = self.0.connections.write();
        find_open(&connections).unwrap_or_else(|| {
            let connection = Arc::new(Connection::default());
            let ClientState { environment, transport, cluster_secret, .. } = &*self.0;
            let stream =
                open_stream(environment.clone(), transport.clone(), address.clone(), cluster_secret.clone());
            let task = environment.spawn_guarded_task(connection.clone().run_io(environment.clone(), stream));
            connections.insert(address.clone(), (connection.clone(), task));
            connection
        })
    }
}

impl ClientState {
    fn record_failed_address(&self, address: &Address) {
        let mut addresses = self.failed_addresses.lock();
        if addresses.len() < MAX_FAILED_ADDRESS_COUNT {
            addresses.insert(address.clone());
        }
    }
}

/// `byte_count` is the decoded size of `response`.
fn charge_response<R: Rpc>(
    response: Result<R::Response>,
    byte_count: usize,
    memory: Option<MemoryReservation>,
) -> Result<R::Response> {
    if let Some(memory) = memory
        && R::MESSAGE_POLICY == MessagePolicy::Retained
        && byte_count > MAX_UNCHARGED_BYTES
    {
        admit_bytes(&memory, byte_count)?;
        retain_memory(memory);
    }
    response
}

fn create_timeout_error(address: &Address, timeout: Duration) -> Error {
    format_error!(OutcomeUnknown, "{address} did not answer within {timeout:?}")
}

async fn open_stream(
    environment: Environment,
    transport: Arc<dyn Transport>,
    address: Address,
    cluster_secret: Arc<str>,
) -> io::Result<(Box<dyn ByteStream>, PeerClock)> {
    let socket_address = address.with_node_id(None);
    let connect = environment.run_with_timeout(CONNECT_TIMEOUT, transport.connect(&socket_address));
    let stream = connect.await.ok_or(io::ErrorKind::TimedOut)??;
    let handshake = async {
        let mut stream = transport.secure_outbound_stream(stream).await?;
        let peer_clock =
            run_client_handshake(&environment, &mut *stream, &cluster_secret, address.get_node_id()).await?;
        Ok((stream, peer_clock))
    };
    Box::pin(environment.run_with_timeout(HANDSHAKE_TIMEOUT, handshake))
        .await
        .ok_or(io::ErrorKind::TimedOut)?
}

impl Connection {
    async fn run_io(
        self: Arc<Self>,
        environment: Environment,
        stream: impl Future<Output = io::Result<(Box<dyn ByteStream>, PeerClock)>>,
    ) {
        let (stream, peer_clock) = match stream.await {
            Ok(opened) => opened,
            Err(error) => return self.close(error.to_string()),
        };
        self.state.lock().peer_clock = peer_clock;
        self.state.lock().calls.phase = Phase::Established;
        self.phase_changed.notify_waiters();
        let error = run_connection(
            &environment,
            stream,
            &self.state,
            false,
            |call_id, length| self.admit_large_response(call_id, length),
            |header, body| {
                let calls = &mut self.state.lock().calls;
                calls.expects_input = false;
                if matches!(header.kind, FrameKind::Response | FrameKind::Expired)
                    && let Some(PendingCall { sender, memory }) = calls.pending.remove(&header.call_id)
                {
                    let _ = sender.send(match header.kind {
                        FrameKind::Response => Reply::Response(body.into_owned(), memory),
                        _ => Reply::Expired,
                    });
                }
            },
        );
        self.close(error.await.to_string());
    }

    /// Returns whether the arriving response to `call_id` is kept. A refused one is cancelled.
    fn admit_large_response(&self, call_id: u32, length: usize) -> bool {
        let ConnectionState { outbox, calls, .. } = &mut *self.state.lock();
        let Some(call) = calls.pending.get(&call_id) else { return false };
        let Some(Err(error)) = call.memory.as_ref().map(|memory| admit_bytes(memory, length)) else {
            return true;
        };
        outbox.send_message(Header::new(FrameKind::Cancel, call_id), Message::create_empty());
        let _ = calls.pending.remove(&call_id).map(|call| call.sender.send(Reply::Refused(error)));
        false
    }

    fn close(&self, cause: String) {
        let calls = OutboundCalls { phase: Phase::Closed(cause), ..Default::default() };
        *self.state.lock() = ConnectionState { calls, ..Default::default() };
        self.phase_changed.notify_waiters();
    }

    fn is_suspect(&self) -> bool {
        let calls = &self.state.lock().calls;
        matches!(calls.phase, Phase::Closed(_)) || calls.silent_sweep_count >= SUSPICION_SWEEP_COUNT
    }

    /// Returns whether the connection stays open.
    fn check_liveness(&self) -> bool {
        let mut state = self.state.lock();
        let has_received = std::mem::take(&mut state.has_received);
        let ConnectionState { outbox, calls, .. } = &mut *state;
        match calls.phase {
            Phase::Connecting => return true,
            Phase::Closed(_) => return false,
            Phase::Established => {}
        }
        let is_waiting = calls.expects_input || !calls.pending.is_empty();
        calls.silent_sweep_count = if is_waiting && !has_received { calls.silent_sweep_count + 1 } else { 0 };
        calls.idle_sweep_count = if calls.pending.is_empty() { calls.idle_sweep_count + 1 } else { 0 };
        if calls.silent_sweep_count == PING_SWEEP_COUNT {
            outbox.send_message(Header::new(FrameKind::Ping, 0), Message::create_empty());
        }
        let cause = if calls.silent_sweep_count >= SILENCE_SWEEP_COUNT {
            format!("the peer was silent for {:?}", SWEEP_INTERVAL * SILENCE_SWEEP_COUNT)
        } else if calls.idle_sweep_count >= IDLE_SWEEP_COUNT {
            "the connection was idle".to_owned()
        } else {
            return true;
        };
        drop(state);
        self.close(cause);
        false
    }
}

/// One timer for all connections, so that an idle connection costs no wake-up.
async fn sweep_connections(environment: Environment, client: Weak<ClientState>) {
    loop {
        environment.sleep(SWEEP_INTERVAL).await;
        let Some(client) = client.upgrade() else { return };
        let mut connections = client.connections.write();
        connections.retain(|address, (connection, _)| {
            if connection.is_suspect() {
                client.record_failed_address(address);
            }
            connection.check_liveness()
        });
        client.connection_count.set(connections.len() as i64);
    }
}

/// Cancels a call at the peer when its future is dropped.
struct CancelGuard<'a> {
    connection: &'a Connection,
    call_id: Option<u32>,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        let Some(call_id) = self.call_id else { return };
        let ConnectionState { outbox, calls, .. } = &mut *self.connection.state.lock();
        if calls.pending.remove(&call_id).is_some() {
            outbox.frames.remove_large_message(call_id);
            outbox.send_message(Header::new(FrameKind::Cancel, call_id), Message::create_empty());
        }
    }
}
