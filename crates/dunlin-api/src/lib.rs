//! The HTTP API. Every indexer and searcher serves all of it; a coordinator serves `/_ready` and `/metrics`.
//!
//! Invariants:
//! - Every endpoint declares its access level, its URL parameters and whether it takes a body, in
//!   `endpoints.rs`. Anything else is refused before the request has any effect.
//! - An index name from a client reaches the catalog only through `security::scope`.
//! - Every failure is an error in Elasticsearch's shape that names its cause.
// The HTTP layer never runs under simulation.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod admin;
mod endpoints;
#[doc(hidden)]
pub mod fuzzing;
mod index_names;
pub mod json_members;
mod pipelines;
mod read;
mod security;
mod status;
mod transport;
mod web_page;
mod write;

pub use security::{Access, Privileges};
pub use transport::routes::list_endpoints;
pub use transport::server::{ApiConfig, ApiServer};
pub use transport::tls::TlsIdentity;
pub use write::non_finite::quote_non_finite_numbers;
