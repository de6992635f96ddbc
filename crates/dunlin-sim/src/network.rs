//! TCP between simulated machines, with latency, bandwidth, partitions, packet loss and resets.
//!
//! Invariant: a stream delivers a prefix of what was written, in order. A blocked link reports nothing, and
//! delivers what it held back once it is restored, as a proxy does. A lossy link reports nothing either, and a lost packet
//! holds up its stream until a retransmission arrives, which can be long after the loss has ended or its sender has closed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_cluster::{Address, ByteStream, Listener, Transport};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use crate::capacity::compute_flow_window_bytes;
use crate::executor::Executor;
use crate::process::Process;

/// The sending and the receiving machine.
pub type Link = (usize, usize);

/// Linux's values. Each timeout doubles the next. Fast retransmission is not modelled.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
const SYN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Network {
    executor: Executor,
    state: Arc<Mutex<NetworkState>>,
}

#[derive(Default)]
struct NetworkState {
    listeners: BTreeMap<Address, (Arc<Process>, mpsc::UnboundedSender<Stream>)>,
    /// A link occurs once per fault that blocks it.
    blocked_links: Vec<Link>,
    rejected_links: Vec<Link>,
    blocked_tasks: Vec<Waker>,
    /// Each with the share of packets that one fault drops.
    lossy_links: Vec<(Link, f64)>,
    pipes: Vec<Weak<Mutex<Pipe>>>,
    extra_latency_seconds: f64,
    /// The share of packets that take up to 50 ms.
    late_packet_probability: f64,
}

/// One direction of a connection.
struct Pipe {
    link: Link,
    /// Each with its arrival time. An empty one is the end of the stream.
    packets: VecDeque<(Duration, Bytes)>,
    reader: Option<Waker>,
    is_reset: bool,
    retransmission_timeout: Duration,
    stall_end_time: Duration,
}

impl Network {
    pub fn new(executor: &Executor, late_packet_probability: f64) -> Self {
        let state = NetworkState { late_packet_probability, ..NetworkState::default() };
        Self { executor: executor.clone(), state: Arc::new(Mutex::new(state)) }
    }

    pub fn create_transport(&self, process: &Arc<Process>) -> Arc<dyn Transport> {
        Arc::new(ProcessTransport { network: self.clone(), process: process.clone() })
    }

    pub fn block_links(&self, links: &[Link]) {
        self.state.lock().blocked_links.extend(links);
    }

    pub fn restore_links(&self, links: &[Link]) {
        let mut state = self.state.lock();
        for link in links {
            state.blocked_links.extract_if(.., |blocked| blocked == link).next();
        }
        state.blocked_tasks.drain(..).for_each(Waker::wake);
    }

    /// Silently drops each packet on `links` with probability `loss_rate`.
    pub fn add_packet_loss(&self, links: &[Link], loss_rate: f64) {
        self.state.lock().lossy_links.extend(links.iter().map(|&link| (link, loss_rate)));
    }

    /// Undoes the call of `add_packet_loss` with the same arguments.
    pub fn remove_packet_loss(&self, links: &[Link], loss_rate: f64) {
        let mut state = self.state.lock();
        for &link in links {
            state.lossy_links.extract_if(.., |entry| *entry == (link, loss_rate)).next();
        }
    }

    fn draw_packet_loss(&self, link: Link) -> bool {
        let state = self.state.lock();
        state
            .lossy_links
            .iter()
            .any(|&(lossy_link, rate)| lossy_link == link && self.executor.draw_bool(rate))
    }

    /// As a firewall that answers each packet on `links` with a reset. Replaces the links of the previous call.
    pub fn set_rejected_links(&self, links: Vec<Link>) {
        self.reset_pipes(|link| links.contains(&link));
        self.state.lock().rejected_links = links;
    }

    pub fn set_extra_latency(&self, max_seconds: f64) {
        self.state.lock().extra_latency_seconds = max_seconds;
    }

    /// Breaks every connection of `machine`, losing what is in flight.
    pub fn reset_connections(&self, machine: usize) {
        self.reset_pipes(|link| link.0 == machine || link.1 == machine);
    }

    fn reset_pipes(&self, is_affected: impl Fn(Link) -> bool) {
        let pipes: Vec<_> = self.state.lock().pipes.iter().filter_map(Weak::upgrade).collect();
        for pipe in pipes {
            let mut pipe = pipe.lock();
            pipe.is_reset |= is_affected(pipe.link);
            pipe.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Holds for `duration` what `machine` sends on its present connections. New ones work, as when one of several paths fails.
    pub fn stall_connections(&self, machine: usize, duration: Duration) {
        let pipes: Vec<_> = self.state.lock().pipes.iter().filter_map(Weak::upgrade).collect();
        for mut pipe in pipes.iter().map(|pipe| pipe.lock()).filter(|pipe| pipe.link.0 == machine) {
            pipe.stall_end_time = pipe.stall_end_time.max(self.executor.get_time() + duration);
        }
    }

    fn draw_latency(&self) -> Duration {
        let state = self.state.lock();
        let max_seconds = if self.executor.draw_bool(state.late_packet_probability) { 0.05 } else { 0.001 };
        self.executor.draw_duration(0.000_1..max_seconds + state.extra_latency_seconds)
    }

    fn poll_link(&self, link: Link, context: &Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if !state.blocked_links.contains(&link) {
            return Poll::Ready(());
        }
        state.blocked_tasks.push(context.waker().clone());
        Poll::Pending
    }

    fn create_pipe(&self, link: Link) -> Arc<Mutex<Pipe>> {
        let pipe = Arc::new(Mutex::new(Pipe {
            link,
            packets: VecDeque::new(),
            reader: None,
            is_reset: false,
            retransmission_timeout: MIN_RETRANSMISSION_TIMEOUT,
            stall_end_time: Duration::ZERO,
        }));
        let pipes = &mut self.state.lock().pipes;
        if pipes.len() == pipes.capacity() {
            pipes.retain(|pipe| pipe.strong_count() > 0);
            pipes.reserve(pipes.len());
        }
        pipes.push(Arc::downgrade(&pipe));
        pipe
    }
}

struct ProcessTransport {
    network: Network,
    process: Arc<Process>,
}

#[async_trait]
impl Transport for ProcessTransport {
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn ByteStream>> {
        let network = &self.network;
        network.executor.sleep(network.draw_latency()).await;
        let listener = network.state.lock().listeners.get(address).cloned();
        let (peer, accept_queue) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let links = [(self.process.machine, peer.machine), (peer.machine, self.process.machine)];
        if network.state.lock().rejected_links.contains(&links[0]) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let mut retransmission_timeout = SYN_RETRANSMISSION_TIMEOUT;
        while links.iter().any(|&link| network.draw_packet_loss(link)) {
            network.executor.sleep(retransmission_timeout).await;
            retransmission_timeout = MAX_RETRANSMISSION_TIMEOUT.min(2 * retransmission_timeout);
        }
        for link in links {
            std::future::poll_fn(|context| network.poll_link(link, context)).await;
        }
        if peer.faults.lock().is_powered_off {
            return std::future::pending().await;
        }
        let [outbound, inbound] = links.map(|link| network.create_pipe(link));
        let remote = Stream {
            network: network.clone(),
            process: peer.clone(),
            peer: self.process.clone(),
            writable_time: Duration::ZERO,
            inbound: outbound.clone(),
            outbound: inbound.clone(),
        };
        accept_queue.send(remote).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(Stream {
            network: network.clone(),
            process: self.process.clone(),
            peer,
            writable_time: Duration::ZERO,
            inbound,
            outbound,
        }))
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let _previous =
            self.network.state.lock().listeners.insert(address.clone(), (self.process.clone(), sender));
        Ok(Box::new(ProcessListener(address.clone(), receiver)))
    }
}

struct ProcessListener(Address, mpsc::UnboundedReceiver<Stream>);

#[async_trait]
impl Listener for ProcessListener {
    async fn accept(&mut self) -> io::Result<Box<dyn ByteStream>> {
        Ok(Box::new(self.1.recv().await.ok_or(io::ErrorKind::AddrInUse)?))
    }

    fn get_address(&self) -> io::Result<Address> {
        Ok(self.0.clone())
    }
}

struct Stream {
    network: Network,
    process: Arc<Process>,
    peer: Arc<Process>,
    /// When the bytes written so far have passed the links of both machines.
    writable_time: Duration,
    inbound: Arc<Mutex<Pipe>>,
    outbound: Arc<Mutex<Pipe>>,
}

impl Stream {
    fn send_packet(&self, bytes: Bytes) {
        let arrival_time =
            self.network.executor.get_time().max(self.writable_time) + self.network.draw_latency();
        let mut pipe = self.outbound.lock();
        pipe.packets.push_back((arrival_time, bytes));
        if let Some(reader) = pipe.reader.take() {
            self.network.executor.schedule_wake(arrival_time, reader);
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if !self.process.faults.lock().is_powered_off {
            self.send_packet(Bytes::new());
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let pipe = &mut *self.inbound.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let Some((arrival_time, bytes)) = pipe.packets.front_mut() else {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        let now = self.network.executor.get_time();
        *arrival_time = pipe.stall_end_time.max(*arrival_time);
        if *arrival_time <= now && self.network.draw_packet_loss(pipe.link) {
            *arrival_time = now + pipe.retransmission_timeout;
            pipe.retransmission_timeout = MAX_RETRANSMISSION_TIMEOUT.min(2 * pipe.retransmission_timeout);
        }
        if *arrival_time > now {
            self.network.executor.schedule_wake(*arrival_time, context.waker().clone());
            return Poll::Pending;
        }
        ready!(self.network.poll_link(pipe.link, context));
        pipe.retransmission_timeout = MIN_RETRANSMISSION_TIMEOUT;
        if !bytes.is_empty() {
            buffer.put_slice(&bytes.split_to(bytes.len().min(buffer.remaining())));
            pipe.packets.pop_front_if(|(_, bytes)| bytes.is_empty());
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let executor = &self.network.executor;
        if executor.get_time() < self.writable_time {
            executor.schedule_wake(self.writable_time, context.waker().clone());
            return Poll::Pending;
        }
        let bytes = &bytes[..bytes.len().min(compute_flow_window_bytes(self.process.capacity))];
        let length = if bytes.len() > 1 && executor.draw_bool(0.02) {
            executor.draw_index(1..bytes.len())
        } else {
            bytes.len()
        };
        if length > 0 {
            let send_time = self.process.transfer_bytes(&self.process.outbound, length);
            self.writable_time = send_time.max(self.peer.transfer_bytes(&self.peer.inbound, length));
            self.send_packet(Bytes::copy_from_slice(&bytes[..length]));
        }
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
