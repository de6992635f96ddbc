//! HTTP itself: connections, bodies, routing and responses.

pub mod body;
mod body_gate;
mod compression;
mod connection_memory;
mod connections;
pub mod detached;
mod discard;
mod disconnection;
pub mod dispatch;
pub mod filter_path;
pub mod grpc;
mod hpack_fields;
mod http2;
pub mod http2_frames;
mod incoming;
mod indentation;
mod key_checks;
pub mod overload;
pub mod protocol;
mod read_meter;
pub mod request;
mod request_line;
pub mod response;
pub mod routes;
pub mod server;
pub mod session;
pub mod stale_results;
pub mod streaming;
pub mod tls;

pub(crate) use request::Request;
pub(crate) use response::Reply;
