//! The proof that a starting node uses the same bucket as the leader that its leader record names.
//!
//! A copy of a bucket has every stored id, and its record names the leader of the original. So only a new write proves
//! anything: the node must read a record that the leader wrote after the node's first read. A replica that is updated
//! within a round trip could pass that, and so could a list with a copy of any store but the record's. So a node that
//! writes also puts a new object in each store, which the leader must find.
//!
//! Invariant: a node calls no other method before the proof. Later leaders need none, since the [`crate::Lineage`]
//! links their records to this one, and every other address comes from a leader and names one process.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use dunlin_store::layout::{COORDINATOR_KEY, format_check_key};
use dunlin_store::{PutCondition, Store};
use futures::future::try_join_all;

use super::{DISCOVERY_INTERVAL, Link};
use crate::leader_record::LeaderRecord;
use crate::messages::{FindObjectRequest, RenewRecordRequest};
use crate::{Address, Role};

/// Of each step. One that takes longer is repeated by the next proof.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

impl Link {
    /// Returns the record whose leader to follow, or `None` if another leader was elected meanwhile.
    pub(super) async fn prove_shared_bucket(
        &self,
        store: &Store,
        record: &LeaderRecord,
    ) -> Result<Option<LeaderRecord>> {
        let address = &record.location.address;
        let prove = async {
            let version =
                self.client.call(address, &RenewRecordRequest(record.counter), STEP_TIMEOUT).await?;
            let check_writes = async {
                if self.role == Role::Searcher {
                    Ok(true)
                } else {
                    self.is_write_visible(store, address).await
                }
            };
            let (current, is_write_visible) = futures::join!(self.lineage.read_record(store), check_writes);
            match (current?, is_write_visible?) {
                (Some((current, _)), true) if current.descends_from(version) => Ok(Some(current)),
                _ => Err(format_error!(
                    Unavailable,
                    "[{COORDINATOR_KEY}] names the coordinator at {address}, which uses another bucket; \
                     this node waits for a coordinator of its own --store"
                )),
            }
        };
        // A call to a leader that is paused or cut off ends long after the election.
        let wait_for_election = async {
            loop {
                self.environment.sleep(self.environment.apply_jitter(2 * DISCOVERY_INTERVAL)).await;
                let current = self.lineage.read_record(store).await?;
                if current.is_none_or(|(current, _)| current.location != record.location) {
                    return Ok(None);
                }
            }
        };
        tokio::select! {
            biased;
            result = prove => result,
            result = wait_for_election => result,
        }
    }

    /// Whether the coordinator at `address` finds an object that this node writes to each store.
    async fn is_write_visible(&self, store: &Store, address: &Address) -> Result<bool> {
        let unix_seconds = self.environment.get_wall_time().max(0) as u64 / 1_000_000_000;
        let key = format_check_key(unix_seconds, self.environment.generate_random_u64());
        let backends = store.list_store_backends();
        // They are single attempts, since a hedge could recreate an object after its deletion.
        let body = vec![Bytes::from_static(&[0])];
        let uploads =
            backends.iter().map(|backend| backend.put_object(&key, body.clone(), PutCondition::None));
        let upload = try_join_all(uploads.collect::<Vec<_>>());
        let result = match self.environment.run_with_timeout(STEP_TIMEOUT, upload).await {
            Some(Ok(_)) => self.client.call(address, &FindObjectRequest(key.clone()), STEP_TIMEOUT).await,
            Some(Err(error)) => Err(format_error!(Unavailable, "cannot write [{key}]: {error}")),
            None => Err(format_error!(Unavailable, "cannot write [{key}] within {STEP_TIMEOUT:?}")),
        };
        // If this fails, the start-up check of a later indexer deletes the object.
        for backend in backends {
            let (environment, keys) = (self.environment.clone(), [key.clone()]);
            self.environment.spawn_task(async move {
                environment.run_with_timeout(STEP_TIMEOUT, backend.delete_objects(&keys)).await;
            });
        }
        result
    }
}
