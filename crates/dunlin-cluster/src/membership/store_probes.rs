//! Finds out whether this node has lost a store of `--store`. Its heartbeats report that to the leader.
//!
//! Invariant: once a store request is unanswered, it probes until any is answered. So moving the searcher's work away
//! does not make it look repaired, and slow prefixes do not make it look faulty. An outage of one store for all
//! nodes moves no work, although they notice it at different times.

use std::sync::Arc;
use std::time::Duration;

use dunlin_store::layout::{DATA_PREFIX_COUNT, STORE_ID_KEY};
use dunlin_store::{KeySelection, Store};
use futures::stream::{FuturesUnordered, StreamExt};

use super::Link;
use crate::Role;
use crate::messages::FindObjectRequest;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_DELAY: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// It is below `PROBE_TIMEOUT`, so that a store that is slow for every node has no observer.
const OBSERVER_TIMEOUT: Duration = Duration::from_secs(1);
/// An observer's read counts for this long, so that one lost answer moves no work back.
const OBSERVER_LIFETIME: Duration = Duration::from_secs(10);
/// An indexer reports a store after this long without an answer, since the leader then moves its shards within seconds.
const MIN_INDEXER_SILENCE: Duration = Duration::from_secs(8);
/// A searcher with warm caches sends no request, so it also probes at this interval.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// It is lengthened by this much per member, so that all nodes together probe a store at most 20 times a second.
const IDLE_PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(50);

/// Reads `keys` at once, until the store at `store_index` has answered a request.
async fn probe_keys(store: &Store, store_index: usize, keys: &[String]) {
    let mut reads = FuturesUnordered::from_iter(keys.iter().map(|key| store.get_object(key)));
    while reads.next().await.is_some() && store.get_store_silence_duration(store_index) >= PROBE_DELAY {}
}

impl Link {
    pub(super) async fn probe_silent_store(self: Arc<Self>, store: Store, store_index: usize) {
        let mut probe_time = self.environment.get_monotonic_time();
        let (mut observer_index, mut observer_deadline) = (self.node_id.0 as usize, probe_time);
        let min_silence = if self.role == Role::Indexer { MIN_INDEXER_SILENCE } else { PROBE_DELAY };
        // The leader's renewals show whether that store is up.
        let needs_observer = self.role == Role::Indexer || store_index != store.get_record_store_index();
        let data_keys = self.list_data_probe_keys(&store, store_index);
        let (mut next_data_keys, mut unanswered_count) = (data_keys.chunks(1).cycle(), 0u64);
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let member_count = self.state.read().members.len() as u32;
            let interval = IDLE_PROBE_INTERVAL + IDLE_PROBE_INTERVAL_PER_MEMBER * member_count;
            let now = self.environment.get_monotonic_time();
            let (mut is_silent, mut is_unreachable) = (false, false);
            if store.get_store_silence_duration(store_index) >= PROBE_DELAY || now - probe_time >= interval {
                probe_time = now;
                let probe = async {
                    match next_data_keys.next() {
                        // Several slow prefixes in a row would look like a lost store. Doing this once adds no lasting load.
                        Some(_) if unanswered_count == 1 => probe_keys(&store, store_index, &data_keys).await,
                        Some(keys) => probe_keys(&store, store_index, keys).await,
                        None => _ = store.probe_store(store_index).await,
                    }
                };
                self.environment.run_with_timeout(PROBE_TIMEOUT, probe).await;
                is_silent = store.get_store_silence_duration(store_index) >= min_silence;
                if is_silent
                    && needs_observer
                    && self.is_store_read_by_observer(store_index, &mut observer_index).await
                {
                    observer_deadline = now + OBSERVER_LIFETIME;
                }
                is_unreachable = is_silent && (!needs_observer || now < observer_deadline);
            }
            unanswered_count = if is_silent { unanswered_count + 1 } else { 0 };
            let local = &mut *self.local.lock();
            local.unreachable_stores.remove(&store_index);
            local.unavailable_stores.remove(&store_index);
            if is_unreachable {
                local.unreachable_stores.insert(store_index);
            } else if is_silent {
                local.unavailable_stores.insert(store_index);
            }
        }
    }

    /// A searcher needs the data prefixes, so it reads a missing key of each in turn: an answer for `meta/` would hide their loss.
    fn list_data_probe_keys(&self, store: &Store, store_index: usize) -> Vec<String> {
        (0..DATA_PREFIX_COUNT)
            .map(|offset| format!("data-{}/probe", self.node_id.0.wrapping_add(offset) % DATA_PREFIX_COUNT))
            .filter(|key| {
                self.role == Role::Searcher
                    && store.get_backend().locate_endpoints(KeySelection::Key(key)) == [store_index]
            })
            .collect()
    }

    /// Asks the other live indexer that `observer_index` selects. After a failure, `observer_index` selects the next.
    async fn is_store_read_by_observer(&self, store_index: usize, observer_index: &mut usize) -> bool {
        let indexers: Vec<_> = (self.state.read().list_members(Role::Indexer))
            .filter(|member| member.id != self.node_id && member.is_ready() && member.is_live())
            .cloned()
            .collect();
        let Some(index) = observer_index.checked_rem(indexers.len()) else { return false };
        let request = FindObjectRequest { store_index, key: STORE_ID_KEY.to_owned() };
        let is_read =
            self.client.call(&indexers[index].rpc_address, &request, OBSERVER_TIMEOUT).await.is_ok();
        *observer_index = index + usize::from(!is_read);
        is_read
    }
}
