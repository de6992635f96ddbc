//! The catalog: indexes and their placement, templates, aliases, lifecycle policies and other resources.
//!
//! [`CatalogService`] runs in the process that owns shard 0. Every other use goes through [`CatalogClient`].

mod client;
mod lifecycle;
pub mod limits;
mod messages;
mod names;
mod records;
mod service;
mod types;

pub use client::{CachedAnswer, CatalogClient, STALE_READ_INTERVAL};
pub use lifecycle::{parse_policy_retention, round_up_to_seconds, validate_lifecycle_policy};
pub use messages::{ListDeletionsRequest, ListShardsRequest, RedeliveryRequest, ResourceWrite};
pub use names::{matches_name_patterns, repair_index_name, validate_alias_name, validate_index_name};
pub use records::{StoredIndex, decode_stored_index, is_obsolete_entry};
pub use service::retention::INTERNAL_SETTING_KEYS;
pub use service::staging::remove_uncommitted_entries;
pub use service::{CatalogService, CatalogShard};
pub use types::*;
