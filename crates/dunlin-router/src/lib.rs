//! Routes writes, gets and refreshes from any node to shard owners.
//!
//! Invariants: a document is validated before it leaves this crate. A write either fails as a whole with a
//! transient error, or reports for each item an outcome that a retry would not change. No outcome rests on a cached
//! catalog entry alone: the shard's owner checks the entry of an accepted item, and the catalog that of a refused one.
//! The targets with one name share a resolution, and those of one index a version. Items for one id apply in order.

mod admission;
mod batch;
mod delivery;
mod dry_run;
mod gate;
mod get;
mod item;
mod linked_targets;
mod metering;
mod pending;
mod shard_choice;
mod shards;
mod strict_fields;
mod write;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use dunlin_catalog::CatalogClient;
use dunlin_cluster::Membership;
use dunlin_core::Environment;
pub use get::{GetItem, GetOutcome, GetResult};
pub use item::{
    BulkOutcome, BulkWrite, ItemAction, ItemValidator, TargetName, UNPROCESSED_KIND, WITHHELD_KIND,
    WriteItem, WrittenDocument,
};
pub use shards::ShardReport;
pub use strict_fields::StrictFields;
use tokio::sync::Semaphore;

use crate::admission::HeadroomCache;
use crate::gate::ShardGates;
use crate::pending::PendingBatches;
use crate::shard_choice::SlowShards;

#[derive(Clone)]
pub struct Router {
    environment: Environment,
    membership: Membership,
    catalog: CatalogClient,
    pending_batches: Arc<PendingBatches>,
    gates: Arc<ShardGates>,
    headroom: Arc<HeadroomCache>,
    slow_shards: Arc<SlowShards>,
    /// Keeps large writes from queueing on the CPU pool, where the builds that searches wait for would follow them.
    validation_permits: Arc<Semaphore>,
    metering_permits: Arc<Semaphore>,
    is_draining: Arc<AtomicBool>,
}

impl Router {
    /// A node has one router, since batch ids are numbered per node.
    pub fn new(environment: &Environment, membership: Membership, catalog: CatalogClient) -> Self {
        Self {
            environment: environment.clone(),
            membership,
            catalog,
            pending_batches: Arc::default(),
            gates: Arc::default(),
            is_draining: Arc::default(),
            headroom: Arc::default(),
            slow_shards: Arc::default(),
            metering_permits: Arc::new(Semaphore::new(metering::MAX_UNCOUNTED_ITEM_COUNT)),
            validation_permits: Arc::new(Semaphore::new(environment.get_core_count())),
        }
    }
}
