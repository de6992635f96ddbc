//! The proof that a starting node uses the same bucket as the leader that its leader record names.
//!
//! A copy of a bucket has every stored id, and its record names the leader of the original. So only a new write proves
//! anything: the node must read a record that the leader wrote after the node's first read. A replica that is updated
//! within a round trip could pass that, and so could a list with a copy of any store but the record's. So a node that
//! writes also puts a new object in each store, which the leader must find. A store that is down does not delay
//! this proof. An indexer proves each store but the record's again before it becomes ready, and to running indexers
//! too, since a coordinator that started when there was no leader has proved nothing. If the leader cannot read a
//! store, the answer of a running indexer, or else of a standby that has proved its stores, replaces the leader's.
//!
//! Invariant: a node calls no other method before the proof. Later leaders need none, since the [`crate::Lineage`]
//! links their records to this one, and every other address comes from a leader and names one process.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{PutCondition, Store};
use futures::future::{join_all, select_ok};

use super::{DISCOVERY_INTERVAL, Link, Membership};
use crate::leader_record::LeaderRecord;
use crate::messages::{FindObjectRequest, RenewRecordRequest};
use crate::{Address, Role, RpcServer};

/// Of each step. One that takes longer is repeated by the next proof.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Of a running indexer's answer. One that is paused or has ended gives none.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PEER_COUNT: usize = 3;

pub(super) fn register_proof_handler(link: Arc<Link>, server: &RpcServer, store: Store) {
    server.register_handler(move |FindObjectRequest { store_index, key }| {
        let is_leader =
            link.get_leader().is_some_and(|leader| leader.address == *link.client.get_local_address());
        let (store, is_unproved) =
            (store.clone(), link.role == Role::Coordinator && link.local.lock().has_unproved_store);
        async move {
            if is_unproved && !is_leader {
                return Err(format_error!(
                    Unavailable,
                    "this standby has not proved every URL of its --store"
                ));
            }
            store.is_in_store(store_index, &key).await
        }
    });
}

impl Membership {
    /// Whether the leader finds an object that this node writes to the store at `store_index`, and so does the first of
    /// the longest-running indexers to answer, if any does. It first waits for a leader's state.
    pub async fn is_store_shared(&self, store: &Store, store_index: usize) -> Result<bool> {
        let state = self.wait_until(|state| state.leader.is_some()).await;
        let link = &self.link;
        let leader =
            link.get_leader().ok_or_else(|| format_error!(Unavailable, "no coordinator is known"))?;
        let list_peers = |role| {
            let mut peers: Vec<_> = state
                .list_members(role)
                .filter(|peer| {
                    peer.is_ready() && peer.id != link.node_id && peer.rpc_address != leader.address
                })
                .collect();
            peers.sort_by_key(|peer| peer.join_number);
            Vec::from_iter(peers.iter().take(MAX_PEER_COUNT).map(|peer| &peer.rpc_address))
        };
        let (indexers, standbys) = (list_peers(Role::Indexer), list_peers(Role::Coordinator));
        link.is_write_visible(store, store_index, &leader.address, &indexers, &standbys).await
    }
}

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
            let store_count = if self.role == Role::Searcher { 0 } else { store.list_store_backends().len() };
            let checks: Vec<_> = (0..store_count)
                .map(|index| {
                    store
                        .limit_optional_request(index, self.is_write_visible(store, index, address, &[], &[]))
                })
                .collect();
            let (current, results) = futures::join!(self.lineage.read_record(store), join_all(checks));
            let is_record_store_shared =
                results.get(store.get_record_store_index()).cloned().unwrap_or(Ok(true));
            let create_refusal = |detail: &str| {
                format_error!(
                    Unavailable,
                    "[{COORDINATOR_KEY}] names the coordinator at {address}, which uses another bucket{detail}"
                )
            };
            match (current?, is_record_store_shared?) {
                (Some((current, _)), true) if current.descends_from(version) => {
                    if let Some(index) = results.iter().position(|result| *result == Ok(false)) {
                        self.lineage.set_copied_store(true);
                        return Err(create_refusal(&format!(
                            " for URL {} of --store; this node neither joins nor stands for election. \
                             To move a store, stop every node, copy it, and start them with its new URL",
                            index + 1
                        )));
                    }
                    self.local.lock().has_unproved_store = results.iter().any(Result::is_err);
                    if results.iter().all(Result::is_ok) {
                        self.lineage.set_copied_store(false);
                    }
                    Ok(Some(current))
                }
                _ => Err(create_refusal("; this node waits for a coordinator of its own --store")),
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

    /// The first answer of any of `peers`.
    async fn ask_peers(&self, peers: &[&Address], request: &FindObjectRequest) -> Option<bool> {
        let calls: Vec<_> =
            peers.iter().map(|peer| Box::pin(self.client.call(peer, request, PEER_TIMEOUT))).collect();
        if calls.is_empty() { None } else { Some(select_ok(calls).await.ok()?.0) }
    }

    /// Whether `leader`, and the first of `indexers` to answer, find an object that this node writes to one store. If
    /// none of them answers, the first of `standbys` decides.
    async fn is_write_visible(
        &self,
        store: &Store,
        store_index: usize,
        leader: &Address,
        indexers: &[&Address],
        standbys: &[&Address],
    ) -> Result<bool> {
        let (backend, key) =
            (store.list_store_backends().swap_remove(store_index), store.generate_check_key());
        let request = FindObjectRequest { store_index, key: key.clone() };
        // It is a single attempt, since a hedge could recreate the object after its deletion.
        let upload = backend.put_object(&key, vec![Bytes::from_static(&[0])], PutCondition::None);
        let result = match self.environment.run_with_timeout(STEP_TIMEOUT, upload).await {
            Some(Ok(_)) => {
                let ask_leader = self.client.call(leader, &request, STEP_TIMEOUT);
                match futures::join!(ask_leader, self.ask_peers(indexers, &request)) {
                    (_, Some(false)) => Ok(false),
                    (Ok(is_found), _) | (Err(_), Some(is_found)) => Ok(is_found),
                    (Err(error), None) => self.ask_peers(standbys, &request).await.ok_or(error),
                }
            }
            Some(Err(error)) => Err(format_error!(Unavailable, "cannot write [{key}]: {error}")),
            None => Err(format_error!(Unavailable, "cannot write [{key}] within {STEP_TIMEOUT:?}")),
        };
        // If this fails, the start-up check of a later indexer deletes the object.
        let environment = self.environment.clone();
        self.environment.spawn_task(async move {
            environment.run_with_timeout(STEP_TIMEOUT, backend.delete_objects(&[key])).await;
        });
        result
    }
}
