//! Routes searches, runs them on cached segments and fills those caches.
//!
//! A [`SearchClient`] picks a root (`routing`). The root gets a view of each shard from its owner (`views`,
//! `checks`), places the segments (`placement`), runs them (`leaf`) and fetches the winning rows (`fetch`).
//! Both use `read_path`: missing bytes come through the fill tree (`reading`, `fill`), or the owner returns the rows
//! (`owner_fetch`). A searcher serves the `units` that the coordinator assigns to it (`replicas`, `topology`), but
//! owns nothing: every cache and every routing decision affects speed only.

mod api;
mod client;
mod compression;
mod config;
mod fetch;
mod fill;
mod filters;
mod hit_rows;
mod leaf;
mod load_meter;
mod messages;
mod metrics;
mod node;
mod owner_fetch;
mod peers;
mod pinned;
mod placement;
mod point_in_time;
mod prefetch;
mod read_path;
mod reading;
mod replicas;
mod root;
mod routing;
mod running;
mod searcher;
mod tasks;
mod topology;
mod units;
mod working_set;

pub use api::*;
pub use client::SearchClient;
pub use config::SearcherConfig;
pub use point_in_time::MAX_KEEP_ALIVE;
pub use searcher::Searcher;
pub use tasks::{TaskDescription, TasksRequest};
pub use units::compute_shard_unit;
