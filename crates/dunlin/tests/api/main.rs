//! The HTTP API of a real cluster, as clients use it. Each module runs its cases at once on one cluster.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

#[macro_use]
mod client;
#[allow(dead_code)]
#[path = "../cluster/harness.rs"]
mod harness;

mod administration;
mod aggregations;
mod analysis;
mod catalog_changes;
mod conversions;
mod cursors;
mod dates;
mod deletions;
mod documents;
mod esql;
mod field_kinds;
mod field_types;
mod index_clauses;
mod layouts;
mod mappings;
mod paging;
mod pipelines;
mod query_strings;
mod replay;
mod security;
mod stale_results;
mod tls;
mod transport;
mod values;
mod write_index;
mod write_outcomes;
