//! Typed calls between nodes, multiplexed over one connection per caller and peer.

mod changes;
mod client;
mod connection;
mod frame;
mod handshake;
mod large_requests;
mod memory;
mod message_memory;
mod metrics;
mod peer_clock;
mod read_ahead;
mod server;
#[cfg(test)]
mod tests;
mod tls;
mod transport;

pub use changes::{Attempt, run_change, run_request};
pub use client::RpcClient;
pub use frame::MAX_MESSAGE_BYTES;
#[doc(hidden)]
pub use frame::parse_frames;
pub use memory::{MemoryNetwork, MemoryTransport};
pub use message_memory::is_message_refusal;
pub use read_ahead::ReadAheadStream;
pub use server::{RpcConfig, RpcServer};
pub use tls::{TlsTransport, derive_key};
pub use transport::{Address, ByteStream, Listener, TcpTransport, Transport};
