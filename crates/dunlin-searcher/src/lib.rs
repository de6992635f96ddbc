//! Routes searches, runs them on cached segments and fills those caches.
//!
//! A searcher owns nothing: every cache and every routing decision affects speed only. The coordinator assigns it
//! *units*, which are sets of segments that are cached together. The searcher that coordinates a search is its *root*.
//!
//! | Step of a search | Modules |
//! |---|---|
//! | The receiving node resolves the indexes and calls a root. | `client`, `routing` |
//! | The root admits the search and gets a view of each shard. | `tasks`, `root` |
//! | It finds each segment's unit, and a replica for each unit. | `placement`, `units`, `dispatch`, `topology` |
//! | It calls them, and another replica if one is slow. | `peers`, `messages`, `fan_out` |
//! | Each searches its segments. Then the winning rows are fetched. | `leaf`, `fetch`, `owner_fetch` |
//! | Both load the chunks that they lack. | `read_path`, `reading`, `fill` |
//!
//! In the background a searcher reports its load (`load_meter`, `working_set`), and loads its new replicas (`replicas`)
//! and the segments that owners announce (`prefetch`). `searcher` starts all of these, and `node` holds what they share.
// The proof that the future of a root request is `Send` nests about 128 types, which is the default limit.
#![recursion_limit = "256"]

mod api;
mod cells;
mod client;
mod column_indexes;
mod combined;
mod compression;
mod config;
mod demand;
mod departures;
mod directories;
mod dispatch;
mod fan_out;
mod fetch;
mod fill;
mod filters;
mod hit_rows;
mod holder_lookup;
mod index_clauses;
mod key_filters;
mod leaf;
mod leaf_calls;
mod load_meter;
mod messages;
mod metrics;
mod node;
mod owner_fetch;
mod peers;
mod pinned;
mod placement;
mod point_in_time;
mod point_in_time_copies;
mod prefetch;
mod priorities;
mod read_path;
mod reading;
mod replicas;
mod root;
mod routing;
mod running;
mod runs;
mod scroll_calls;
mod scroll_state;
mod searcher;
mod shard_kinds;
mod task_listing;
mod tasks;
mod topology;
mod units;
mod warming;
mod working_set;

pub use api::*;
pub use client::{CATALOG_NAME, SearchClient};
pub use config::SearcherConfig;
pub use point_in_time::MAX_KEEP_ALIVE;
pub use scroll_calls::PointInTimeStatus;
pub use scroll_state::ScrollValueKey;
pub use searcher::Searcher;
pub use task_listing::{JobDescription, TaskDescription, TasksRequest};
pub use units::compute_shard_unit;
