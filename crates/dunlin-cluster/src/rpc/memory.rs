//! An in-process network for tests and simulation, with partitions.
//!
//! Invariant: a blocked link behaves like TCP under packet loss. Nothing is reported, connection attempts
//! hang, and bytes are delivered in order once the link is restored.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use async_trait::async_trait;
use dunlin_core::{Environment, HashMap, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::sync::mpsc;

use super::{Address, ByteStream, Listener, RpcConfig, RpcServer, Transport};

const STREAM_BUFFER_BYTES: usize = 256 << 10;
const ACCEPT_QUEUE_LENGTH: usize = 8_192;

/// A direction of traffic: the sender and the receiver.
type Link = (Address, Address);

#[derive(Clone, Default)]
pub struct MemoryNetwork(Arc<Mutex<NetworkState>>);

#[derive(Default)]
struct NetworkState {
    listeners: HashMap<Address, mpsc::Sender<MemoryStream>>,
    stale_listeners: HashMap<Link, mpsc::Sender<MemoryStream>>,
    blocked_links: Vec<Link>,
    isolated_addresses: Vec<Address>,
    blocked_tasks: Vec<Waker>,
}

impl MemoryNetwork {
    pub fn new() -> Self {
        Self::default()
    }

    /// The transport of the node that listens at `address`.
    pub fn create_transport(&self, address: &Address) -> Arc<MemoryTransport> {
        Arc::new(MemoryTransport { network: self.clone(), address: address.clone() })
    }

    /// Starts a server at `address` with no cluster secret.
    pub async fn start_server(&self, environment: &Environment, address: &str) -> Result<RpcServer> {
        let address = Address::new(address);
        RpcServer::start(environment, self.create_transport(&address), RpcConfig::new(address)).await
    }

    /// Holds back what `sender` sends to `receiver`.
    pub fn block_link(&self, sender: &Address, receiver: &Address) {
        self.0.lock().blocked_links.push((sender.with_node_id(None), receiver.with_node_id(None)));
    }

    /// From now on `sender` reaches the present listener of `address` even after its replacement, as with a cached DNS record.
    pub fn pin_listener(&self, sender: &Address, address: &Address) {
        let (mut state, link) = (self.0.lock(), (sender.with_node_id(None), address.with_node_id(None)));
        if let Some(listener) = state.listeners.get(&link.1).cloned() {
            state.stale_listeners.insert(link, listener);
        }
    }

    /// Holds back everything to and from `address`.
    pub fn isolate_address(&self, address: &Address) {
        self.0.lock().isolated_addresses.push(address.with_node_id(None));
    }

    /// Ends every [`Self::block_link`] and [`Self::isolate_address`].
    pub fn restore_links(&self) {
        let mut state = self.0.lock();
        state.blocked_links.clear();
        state.isolated_addresses.clear();
        state.blocked_tasks.drain(..).for_each(Waker::wake);
    }

    fn poll_link(&self, link: &Link, context: &Context<'_>) -> Poll<()> {
        let mut state = self.0.lock();
        let is_isolated = |address| state.isolated_addresses.contains(address);
        if !is_isolated(&link.0) && !is_isolated(&link.1) && !state.blocked_links.contains(link) {
            return Poll::Ready(());
        }
        if !state.blocked_tasks.iter().any(|waker| waker.will_wake(context.waker())) {
            state.blocked_tasks.push(context.waker().clone());
        }
        Poll::Pending
    }
}

pub struct MemoryTransport {
    network: MemoryNetwork,
    address: Address,
}

#[async_trait]
impl Transport for MemoryTransport {
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn ByteStream>> {
        let outbound_link = (self.address.clone(), address.clone());
        let inbound_link = (address.clone(), self.address.clone());
        for link in [&outbound_link, &inbound_link] {
            std::future::poll_fn(|context| self.network.poll_link(link, context)).await;
        }
        let (local, remote) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        let listener = {
            let state = self.network.0.lock();
            state.stale_listeners.get(&outbound_link).or(state.listeners.get(address)).cloned()
        };
        let remote =
            MemoryStream { stream: remote, network: self.network.clone(), inbound_link: outbound_link };
        listener
            .and_then(|listener| listener.try_send(remote).ok())
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(MemoryStream { stream: local, network: self.network.clone(), inbound_link }))
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let mut state = self.network.0.lock();
        let (sender, receiver) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        // The listener of a node that was just dropped may not have been released yet, so it is replaced.
        state.listeners.insert(address.clone(), sender);
        Ok(Box::new(MemoryListener { address: address.clone(), receiver }))
    }
}

struct MemoryListener {
    address: Address,
    receiver: mpsc::Receiver<MemoryStream>,
}

#[async_trait]
impl Listener for MemoryListener {
    async fn accept(&mut self) -> io::Result<Box<dyn ByteStream>> {
        match self.receiver.recv().await {
            Some(stream) => Ok(Box::new(stream)),
            None => std::future::pending().await,
        }
    }

    fn get_address(&self) -> io::Result<Address> {
        Ok(self.address.clone())
    }
}

struct MemoryStream {
    stream: DuplexStream,
    network: MemoryNetwork,
    inbound_link: Link,
}

impl AsyncRead for MemoryStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.network.poll_link(&self.inbound_link, context));
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for MemoryStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
