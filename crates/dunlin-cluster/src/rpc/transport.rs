//! Byte streams between nodes.

use std::sync::Arc;
use std::{fmt, io};

use async_trait::async_trait;
use dunlin_core::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Lets thousands of nodes connect at once without a retransmitted SYN. The kernel may cap it.
const LISTEN_BACKLOG: u32 = 8_192;

/// `host:port`, and the process that must answer there. Cheap to clone.
///
/// Any other process may come to listen at that `host:port`, even one of another cluster. A [`Transport`] is given
/// addresses without a node id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>, Option<NodeId>);

impl Address {
    pub fn new(text: impl Into<Arc<str>>) -> Self {
        Self(text.into(), None)
    }

    /// With `None`, a call is delivered to whichever process listens.
    pub fn with_node_id(&self, node_id: Option<NodeId>) -> Self {
        Self(self.0.clone(), node_id)
    }

    pub(super) fn get_node_id(&self) -> Option<NodeId> {
        self.1
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self::new(text)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A reliable, ordered stream. Dropping it closes it.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

#[async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn ByteStream>>;
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;

    /// Encrypts a stream from `connect`, if the transport encrypts.
    async fn secure_outbound_stream(&self, stream: Box<dyn ByteStream>) -> io::Result<Box<dyn ByteStream>> {
        Ok(stream)
    }

    /// The same for an accepted stream. It is apart from `accept`, so that a slow peer delays no other.
    async fn secure_inbound_stream(&self, stream: Box<dyn ByteStream>) -> io::Result<Box<dyn ByteStream>> {
        Ok(stream)
    }
}

#[async_trait]
pub trait Listener: Send + 'static {
    async fn accept(&mut self) -> io::Result<Box<dyn ByteStream>>;
    /// The bound address, which differs from the requested one if that had port 0.
    fn get_address(&self) -> io::Result<Address>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TcpTransport;

#[async_trait]
impl Transport for TcpTransport {
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn ByteStream>> {
        configure_stream(TcpStream::connect(address.as_str()).await?)
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let socket_address =
            tokio::net::lookup_host(address.as_str()).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if socket_address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(socket_address)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Box<dyn ByteStream>> {
        configure_stream(TcpListener::accept(self).await?.0)
    }

    fn get_address(&self) -> io::Result<Address> {
        Ok(Address::new(self.local_addr()?.to_string()))
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    // Keeps the backlog in the frame queue, where a small message can overtake it.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(2 * super::frame::FRAGMENT_BYTES as u32)?;
    Ok(Box::new(stream))
}
