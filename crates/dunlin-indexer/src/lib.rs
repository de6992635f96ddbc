//! The owner of shards: logs writes, builds and merges segments, serves views, commits and collects garbage.
//!
//! - `assignment` and `takeover` decide which shards this node serves, and obtain them.
//! - `shard` is one ownership of a shard: its request handlers and background tasks.
//! - `state` is that ownership's memory, without I/O; `format` is what it stores.
//!
//! A head names this node's stream before any write to the shard is acknowledged, and until the shard is
//! committed and released. A node therefore gives up a shard in only two ways: it releases the shard, or it
//! ends its stream and with it all its shards.

mod abandoned_data;
mod accounting;
mod admission;
mod assignment;
mod build_limiter;
mod catalog;
mod clock;
mod config;
mod directory_policy;
mod field_sampler;
mod format;
mod generated_history;
mod handlers;
mod handover;
mod head_copy;
mod merge_policy;
mod metrics;
mod migration;
mod missing_head;
mod node;
mod recovery;
mod retirement;
mod segment_storage;
mod shard;
mod standby;
mod state;
mod stream_sweep;
mod table_budget;
mod takeover;
mod takeover_detection;
mod upload_monitor;
mod upload_priority;
mod verify;
mod view_pacing;
mod warming;
mod written_shards;

use std::sync::Arc;

pub use config::IndexerConfig;
use dunlin_cache::ByteCache;
use dunlin_catalog::CatalogService;
use dunlin_cluster::{Membership, RpcServer};
use dunlin_core::{Environment, TaskGuard};
use dunlin_store::Store;
#[doc(hidden)]
pub use generated_history::{GeneratedSegment, append_generated_segments};
pub use retirement::{activate_store, check_not_retired, list_open_shards, retire_store};
pub use verify::{StoreReport, verify_logs, verify_store};

use crate::node::Node;

/// Dropping it stops the node as a crash would: successors recover its shards from the log.
pub struct Indexer {
    node: Arc<Node>,
    _task: TaskGuard,
}

impl Indexer {
    /// Registers the handlers of shard owners and of the catalog with `server`, and from then on serves the
    /// shards that `membership` assigns to this node.
    pub fn start(
        environment: &Environment,
        store: Store,
        cache: ByteCache,
        membership: Membership,
        server: &RpcServer,
        config: IndexerConfig,
    ) -> Self {
        let catalog = CatalogService::start(environment, server, membership.clone());
        let node = Arc::new(Node::new(environment, store, cache, membership, catalog, config));
        handlers::register_handlers(&node, server);
        let _task = environment.spawn_guarded_task(assignment::run_streams(node.clone()));
        Self { node, _task }
    }

    /// Commits and releases every shard, then removes this node's log. Returns within 25 s; whatever is
    /// unreleased by then is taken over as after a crash.
    pub async fn drain(&self) {
        assignment::drain_node(&self.node).await;
    }
}
