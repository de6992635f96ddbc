//! Who sends a request, and what it may touch.
//!
//! Invariant: access is decided by the name that a client gives, before the catalog is asked about it. So a
//! refusal is the same whether or not the index exists.

mod authentication;
mod key_record;
pub(crate) mod keys;
mod limits;
mod origin;
mod principal;
pub(crate) mod scope;
mod stale_keys;
mod tokens;

pub(crate) use authentication::Authenticator;
pub(crate) use limits::RecentWriters;
pub(crate) use origin::check_origin;
pub use principal::{Access, Privileges};
pub(crate) use principal::{Permissions, Principal};
pub(crate) use tokens::TokenSigner;
