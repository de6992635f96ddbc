//! Tells each store of `--store` from an outdated copy of it, which has the same id.
//!
//! Every store but the leader record's holds a generation, and the record's store holds a confirmation of it. Indexers
//! write the two alternately by compare-and-swap, each as the successor of the other. Invariant: one of the two is the
//! other's successor. So of either store and its copy, only the first whose write gets a successor stays valid.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::RecordFormat;
use dunlin_core::{Environment, Error, ErrorKind, MonotonicTime, Result, format_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};

use crate::layout::{self, COORDINATOR_KEY};
use crate::store_list::{create_access_error, read_store_id};
use crate::{BackendError, ETag, KeySelection, PutCondition, StoreBackend};

const GENERATION_FORMAT: RecordFormat =
    RecordFormat { name: "store generation", magic: *b"DLGN", version: 1 };
/// A generation is advanced if a check finds the same one as the previous check.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The writes of one advance. After them, each of the two stores has had a new write with a successor in the other.
const ADVANCE_WRITE_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Generation {
    number: u64,
    /// Differs between a store and its copy if both have advanced to `number`.
    nonce: u64,
    predecessor_nonce: u64,
}

impl Generation {
    fn is_successor_of(self, other: Self) -> bool {
        (self.number, self.predecessor_nonce) == (other.number + 1, other.nonce)
    }
}

/// A generation, and the condition with which to replace it.
type StoredGeneration = (Generation, PutCondition);

/// The requests that a node may send to a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreAccess {
    None,
    Read,
    #[default]
    Write,
}

/// Why a node got no response from a store. A later variant needs more evidence that the store was not moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum InterruptionKind {
    /// A `Stall` before which the leader record had already stopped changing.
    LeaderlessStall,
    #[default]
    Stall,
    /// A `Pause` that is too short for a `LongOutage`.
    BriefPause,
    /// No store responded for long enough to copy one and start a cluster on the copy.
    LongOutage,
    /// The node's own process was paused.
    Pause,
}

#[derive(Default)]
struct AccessState {
    access: StoreAccess,
    /// `None` until the first advance starts.
    interruption_count: Option<u64>,
    /// Of the last attempt to check or advance the generation.
    error: Option<Error>,
    /// Whether the last read of the generation failed, although the record's store had just answered.
    is_unreachable: bool,
    /// Whether it was reachable before a pause, and has not been checked since. All other stores may have been moved.
    is_check_required: bool,
}

struct Endpoint {
    backend: Arc<dyn StoreBackend>,
    id: OnceCell<u64>,
    state: Mutex<AccessState>,
    interrupted: Notify,
}

impl Endpoint {
    fn new(backend: Arc<dyn StoreBackend>) -> Self {
        Self { backend, id: OnceCell::new(), state: Mutex::default(), interrupted: Notify::new() }
    }
}

/// An interruption of the record's store. A check that started no earlier ends it.
#[derive(Clone, Copy, PartialEq)]
struct RecordInterruption {
    time: MonotonicTime,
    /// The highest since the last check.
    kind: InterruptionKind,
}

pub struct StoreGenerations {
    environment: Environment,
    /// By index in `--store`. Empty with one store.
    endpoints: Vec<Endpoint>,
    record_index: usize,
    response_time: Mutex<MonotonicTime>,
    record_interruption: Mutex<Option<RecordInterruption>>,
    record_interrupted: Notify,
}

impl StoreGenerations {
    pub fn new(environment: &Environment, backend: &dyn StoreBackend) -> Self {
        Self {
            environment: environment.clone(),
            endpoints: backend.list_endpoints().into_iter().map(Endpoint::new).collect(),
            record_index: backend.locate_endpoints(KeySelection::Key(COORDINATOR_KEY))[0],
            response_time: Mutex::default(),
            record_interruption: Mutex::default(),
            record_interrupted: Notify::new(),
        }
    }

    /// The indexes in `--store` of the stores that have a generation.
    pub fn list_indexes(&self) -> Vec<usize> {
        (0..self.endpoints.len()).filter(|&index| index != self.record_index).collect()
    }

    /// As [`Self::list_indexes`], without the stores that have no id. No node has written a generation of those, and all
    /// would have the same key. A node creates the ids before it uses this module.
    pub async fn list_identified_indexes(&self) -> Result<Vec<usize>> {
        let mut indexes = Vec::new();
        for index in self.list_indexes() {
            let id =
                self.run_request(layout::STORE_ID_KEY, read_store_id(&self.endpoints[index].backend)).await?;
            indexes.extend(id.map(|_| index));
        }
        Ok(indexes)
    }

    /// When a store last responded to a request of this module.
    pub fn get_response_time(&self) -> MonotonicTime {
        *self.response_time.lock()
    }

    /// The access to the store at `index`, and the error that keeps it from being raised, if any.
    pub fn get_access(&self, index: usize) -> (StoreAccess, Option<Error>) {
        if index == self.record_index && self.record_interruption.lock().is_some()
            || self.endpoints.iter().any(|endpoint| endpoint.state.lock().is_check_required)
        {
            return (StoreAccess::None, None);
        }
        let state = self.endpoints.get(index).map(|endpoint| endpoint.state.lock());
        state.map(|state| (state.access, state.error.clone())).unwrap_or_default()
    }

    /// Revokes the access to the store at `index`, which may have been moved. [`Self::run_advances`] restores
    /// `Read` after a check and `Write` after an advance. The record's store needs only a check of any other.
    ///
    /// While every other store is unreachable, no check is possible. After a `kind` up to `BriefPause`, the node then
    /// resumes once a leader has renewed the record, since a move stops the leader or takes it to the copy. After a
    /// longer one, that leader may have been interrupted with this node, and so have missed the move too.
    pub fn record_interruption(&self, index: usize, kind: InterruptionKind) {
        let Some(endpoint) = self.endpoints.get(index) else { return };
        if index == self.record_index {
            for other in self.endpoints.iter().filter(|other| other.state.lock().interruption_count.is_some())
            {
                let mut interruption = self.record_interruption.lock();
                *interruption = Some(RecordInterruption {
                    time: self.environment.get_monotonic_time(),
                    kind: interruption.as_ref().map_or(kind, |previous| previous.kind.max(kind)),
                });
                self.record_interrupted.notify_one();
                other.interrupted.notify_one();
            }
        }
        let mut state = endpoint.state.lock();
        if let Some(count) = state.interruption_count {
            (state.access, state.interruption_count) = (StoreAccess::None, Some(count + 1));
            let is_pause = matches!(kind, InterruptionKind::BriefPause | InterruptionKind::Pause);
            state.is_check_required |= is_pause && !state.is_unreachable;
            endpoint.interrupted.notify_one();
        }
    }

    pub fn record_interruption_of_all_stores(&self, kind: InterruptionKind) {
        (0..self.endpoints.len()).for_each(|index| self.record_interruption(index, kind));
    }

    /// Fails with `InvalidArgument` if the store at `index` or the record's is an outdated copy. It writes nothing.
    pub async fn check_generation(&self, index: usize) -> Result<()> {
        self.read_generations(index).await.map(drop)
    }

    /// As [`Self::check_generation`], and makes every copy from before the call outdated.
    pub async fn advance_generation(&self, index: usize) -> Result<()> {
        self.update_generation(index, u64::MAX).await.map(drop)
    }

    /// Advances the generation regularly and after each interruption, until the store is found to be an outdated copy.
    pub async fn run_advances(&self, index: usize) -> Error {
        tokio::select! {
            biased;
            error = self.repeat_advances(index) => error,
            never = self.watch_renewals() => match never {},
        }
    }

    /// Ends each brief interruption once every other store is unreachable and two later reads of the leader record differ.
    /// Without a leader before the interruption, the lack of a renewal is no evidence of a move.
    async fn watch_renewals(&self) -> std::convert::Infallible {
        let get_brief_interruption = || {
            (*self.record_interruption.lock()).filter(|pending| pending.kind <= InterruptionKind::BriefPause)
        };
        loop {
            self.record_interrupted.notified().await;
            let mut first_read = None;
            while let Some(interruption) = get_brief_interruption() {
                let read = self.endpoints[self.record_index].backend.get_object(COORDINATOR_KEY, None);
                let read = async { read.await.map_err(|error| create_access_error(COORDINATOR_KEY, error)) };
                first_read.take_if(|(previous, _)| *previous != interruption);
                if let Ok(record) = self.run_request(COORDINATOR_KEY, read).await
                    && (first_read.get_or_insert((interruption, record.etag.clone())).1 != record.etag
                        || interruption.kind == InterruptionKind::LeaderlessStall)
                    && self
                        .list_indexes()
                        .iter()
                        .all(|&index| self.endpoints[index].state.lock().is_unreachable)
                    && self.record_interruption.lock().take_if(|pending| *pending == interruption).is_some()
                {
                    self.endpoints
                        .iter()
                        .for_each(|endpoint| endpoint.state.lock().is_check_required = false);
                }
                self.environment.sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn repeat_advances(&self, index: usize) -> Error {
        let (endpoint, mut known_number) = (&self.endpoints[index], 0);
        loop {
            let result = self.update_generation(index, known_number).await;
            endpoint.state.lock().error = result.clone().err();
            match result {
                Ok(number) => {
                    known_number = number;
                    self.environment.run_with_timeout(CHECK_INTERVAL, endpoint.interrupted.notified()).await;
                }
                Err(error) if error.kind == ErrorKind::InvalidArgument => return error,
                Err(_) => self.environment.sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Advances the generation, unless it is above `known_number` and no interruption is pending. Returns its number.
    async fn update_generation(&self, index: usize, known_number: u64) -> Result<u64> {
        let state = &self.endpoints[index].state;
        let (interruption_count, initial_access) = {
            let mut state = state.lock();
            (*state.interruption_count.get_or_insert(0), state.access)
        };
        let grant_access = |access| {
            let mut state = state.lock();
            if state.interruption_count == Some(interruption_count) {
                (state.access, state.is_check_required) = (state.access.max(access), false);
            }
        };
        let mut pair = self.read_generations(index).await?;
        grant_access(StoreAccess::Read);
        let get_number = |pair: &[StoredGeneration; 2]| pair[0].0.number.max(pair[1].0.number);
        let (initial_number, keys) = (get_number(&pair), self.get_keys(index).await?);
        if initial_access == StoreAccess::Write && initial_number > known_number {
            return Ok(initial_number);
        }
        while get_number(&pair) < initial_number + ADVANCE_WRITE_COUNT {
            let older = usize::from(pair[1].0.number <= pair[0].0.number);
            let predecessor = pair[1 - older].0;
            let next = Generation {
                number: predecessor.number + 1,
                nonce: self.environment.generate_random_u64(),
                predecessor_nonce: predecessor.nonce,
            };
            let store_index = [self.record_index, index][older];
            match self.write_generation(store_index, &keys[older], next, pair[older].1.clone()).await? {
                Some(etag) => pair[older] = (next, PutCondition::IfMatch(etag)),
                None => pair = self.read_generations(index).await?,
            }
        }
        grant_access(StoreAccess::Write);
        Ok(get_number(&pair))
    }

    /// Those of the confirmation and of the generation. A store of an earlier release has no id, and neither object.
    async fn get_keys(&self, index: usize) -> Result<[String; 2]> {
        let Endpoint { backend, id, .. } = &self.endpoints[index];
        let read_id = || {
            self.run_request(layout::STORE_ID_KEY, async { Ok(read_store_id(backend).await?.unwrap_or(0)) })
        };
        id.get_or_try_init(read_id).await.map(|&id| layout::format_generation_keys(id, self.endpoints.len()))
    }

    /// The confirmation and the generation. Both are missing before the first advance.
    async fn read_generations(&self, index: usize) -> Result<[StoredGeneration; 2]> {
        let [confirmation_key, key] = self.get_keys(index).await?;
        let start_time = self.environment.get_monotonic_time();
        let remedy = format!(
            "stop every node, and delete [{confirmation_key}] from URL {} and [{key}] from URL {}",
            self.record_index + 1,
            index + 1
        );
        let read_confirmation = || self.read_generation(self.record_index, &confirmation_key, &remedy);
        let mut confirmed = read_confirmation().await?;
        loop {
            let result = self.read_generation(index, &key, &remedy).await;
            self.endpoints[index].state.lock().is_unreachable =
                result.as_ref().is_err_and(|error| error.kind.is_transient());
            let current = result?;
            if current.0 == confirmed.0
                || current.0.is_successor_of(confirmed.0)
                || confirmed.0.is_successor_of(current.0)
            {
                self.record_interruption.lock().take_if(|pending| pending.time <= start_time);
                return Ok([confirmed, current]);
            }
            // Another node may have advanced both between the two reads.
            let previous = std::mem::replace(&mut confirmed, read_confirmation().await?);
            if previous.0 == confirmed.0 {
                let outdated_index =
                    if current.0.number > confirmed.0.number { self.record_index } else { index };
                return Err(format_error!(
                    InvalidArgument,
                    "URL {} of --store is an outdated copy: the cluster has since written to that store at another \
                     location. To use it without those writes, {remedy}",
                    outdated_index + 1
                ));
            }
        }
    }

    /// `remedy` is appended to the error for a damaged object.
    async fn read_generation(&self, index: usize, key: &str, remedy: &str) -> Result<StoredGeneration> {
        let create_error =
            |kind, cause: &str| Error::new(kind, format!("{key}: {cause}. To recreate it, {remedy}"));
        self.run_request(key, async {
            match self.endpoints[index].backend.get_object(key, None).await {
                Ok(object) => match GENERATION_FORMAT.decode_record(&object.bytes) {
                    Ok(generation) => Ok((generation, PutCondition::IfMatch(object.etag))),
                    Err(error) => Err(create_error(error.kind, &error.message)),
                },
                Err(error @ BackendError::Damaged) => {
                    Err(create_error(ErrorKind::Corrupt, &error.to_string()))
                }
                Err(BackendError::NotFound) => Ok((Generation::default(), PutCondition::IfAbsent)),
                Err(error) => Err(create_access_error(key, error)),
            }
        })
        .await
    }

    /// Returns `None` if another node's write has taken precedence.
    async fn write_generation(
        &self,
        index: usize,
        key: &str,
        generation: Generation,
        condition: PutCondition,
    ) -> Result<Option<ETag>> {
        let body = vec![GENERATION_FORMAT.encode_record(&generation)?.into()];
        self.run_request(key, async {
            match self.endpoints[index].backend.put_object(key, body, condition).await {
                Ok(etag) => Ok(Some(etag)),
                Err(BackendError::PreconditionFailed | BackendError::Race) => Ok(None),
                Err(error) => Err(create_access_error(key, error)),
            }
        })
        .await
    }

    async fn run_request<T>(&self, key: &str, request: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.environment.run_with_timeout(REQUEST_TIMEOUT, request).await;
        let response = result.ok_or_else(|| create_access_error(key, "the store does not answer"))??;
        *self.response_time.lock() = self.environment.get_monotonic_time();
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LatencyProfile, MemoryBackend};

    fn create_node(environment: &Environment, stores: [&MemoryBackend; 2]) -> StoreGenerations {
        StoreGenerations {
            endpoints: stores.map(|store| Endpoint::new(Arc::new(store.clone()))).into(),
            ..StoreGenerations::new(environment, stores[0])
        }
    }

    #[tokio::test(start_paused = true)]
    async fn original_of_either_moved_store_is_refused_until_both_objects_are_deleted() {
        for moved_index in 0..2 {
            let (environment, stores) =
                (Environment::create_seeded(1), [(); 3].map(|()| MemoryBackend::new()));
            let mut list = [&stores[0], &stores[1]];
            let old_node = create_node(&environment, list);
            old_node.advance_generation(1).await.unwrap();
            for key in stores[moved_index].list_keys() {
                let bytes = stores[moved_index].get_object(&key, None).await.unwrap().bytes;
                stores[2].put_object(&key, vec![bytes], PutCondition::IfAbsent).await.unwrap();
            }
            list[moved_index] = &stores[2];
            create_node(&environment, list).advance_generation(1).await.unwrap();
            let error = old_node.check_generation(1).await.unwrap_err();
            assert!(error.message.starts_with(&format!("URL {} ", moved_index + 1)), "{error}");
            for (store, key) in stores.iter().zip(layout::format_generation_keys(0, 2)) {
                old_node.check_generation(1).await.unwrap_err();
                store.delete_objects(&[key]).await.unwrap();
            }
            old_node.advance_generation(1).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn generations_restart_with_another_number_of_stores() {
        let stores = [(); 3].map(|()| MemoryBackend::new());
        let mut node = create_node(&Environment::create_seeded(1), [&stores[0], &stores[1]]);
        node.advance_generation(1).await.unwrap();
        node.endpoints.push(Endpoint::new(Arc::new(stores[2].clone())));
        node.record_index = 2;
        node.advance_generation(1).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn interrupted_record_store_waits_for_a_check() {
        let environment = Environment::create_seeded(1);
        let node = create_node(&environment, [&MemoryBackend::new(), &MemoryBackend::new()]);
        node.advance_generation(1).await.unwrap();
        node.record_interruption(0, InterruptionKind::Stall);
        environment.sleep(Duration::from_secs(600)).await;
        assert_eq!(node.get_access(0).0, StoreAccess::None);
        node.check_generation(1).await.unwrap();
        assert_eq!(node.get_access(0).0, StoreAccess::Write);
    }

    #[tokio::test(start_paused = true)]
    async fn renewal_restores_the_record_store_while_the_other_is_down_except_after_a_pause() {
        assert_renewal_is_insufficient_after(InterruptionKind::Pause).await;
    }

    #[tokio::test(start_paused = true)]
    async fn renewal_does_not_restore_the_record_store_after_a_long_outage() {
        assert_renewal_is_insufficient_after(InterruptionKind::LongOutage).await;
    }

    async fn assert_renewal_is_insufficient_after(kind: InterruptionKind) {
        let stores = [(); 2].map(|()| MemoryBackend::new());
        let node = create_node(&Environment::create_seeded(1), stores.each_ref());
        node.advance_generation(1).await.unwrap();
        stores[1].set_outage(true);
        node.check_generation(1).await.unwrap_err();
        let node = Arc::new(node);
        let task_node = node.clone();
        let _task = node.environment.spawn_guarded_task(async move { drop(task_node.run_advances(1).await) });
        let write_record = |number: usize, condition| {
            stores[0].put_object(COORDINATOR_KEY, vec![number.to_string().into()], condition)
        };
        let mut etag = write_record(0, PutCondition::IfAbsent).await.unwrap();
        let cases = [
            (InterruptionKind::Stall, StoreAccess::Write),
            (kind, StoreAccess::None),
            (InterruptionKind::Stall, StoreAccess::None),
        ];
        for (index, (kind, expected_access)) in cases.into_iter().enumerate() {
            node.record_interruption_of_all_stores(kind);
            node.environment.sleep(Duration::from_secs(60)).await;
            assert_eq!(node.get_access(0).0, StoreAccess::None);
            etag = write_record(index + 1, PutCondition::IfMatch(etag)).await.unwrap();
            node.environment.sleep(Duration::from_secs(1)).await;
            assert_eq!(node.get_access(0).0, expected_access);
        }
        stores[1].set_outage(false);
        node.environment.sleep(Duration::from_secs(1)).await;
        assert_eq!(node.get_access(0).0, StoreAccess::Write);
    }

    #[tokio::test(start_paused = true)]
    async fn brief_interruption_ends_although_the_other_store_has_only_just_failed() {
        use InterruptionKind::{BriefPause, LeaderlessStall, Stall};
        for kind in [LeaderlessStall, Stall, BriefPause] {
            let stores = [(); 2].map(|()| MemoryBackend::new());
            let node = Arc::new(create_node(&Environment::create_seeded(1), stores.each_ref()));
            let write_record = |condition| {
                stores[0].put_object(COORDINATOR_KEY, vec![format!("{condition:?}").into()], condition)
            };
            let etag = write_record(PutCondition::IfAbsent).await.unwrap();
            let task_node = node.clone();
            let _task =
                node.environment.spawn_guarded_task(async move { drop(task_node.run_advances(1).await) });
            node.environment.sleep(Duration::from_secs(1)).await;
            stores[1].set_outage(true);
            node.record_interruption_of_all_stores(kind);
            node.environment.sleep(Duration::from_secs(60)).await;
            assert_eq!(node.get_access(0).0 == StoreAccess::Write, kind == LeaderlessStall, "{kind:?}");
            write_record(PutCondition::IfMatch(etag)).await.unwrap();
            node.environment.sleep(Duration::from_secs(1)).await;
            let accesses = [0, 1].map(|index| node.get_access(index).0);
            assert_eq!(accesses, [StoreAccess::Write, StoreAccess::None], "{kind:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn error_for_a_damaged_object_names_the_keys_to_delete() {
        for damaged_index in 0..2 {
            let (stores, keys) =
                ([(); 2].map(|()| MemoryBackend::new()), layout::format_generation_keys(0, 2));
            let node = create_node(&Environment::create_seeded(1), stores.each_ref());
            node.advance_generation(1).await.unwrap();
            let (store, key) = (&stores[damaged_index], &keys[damaged_index]);
            let condition = PutCondition::IfMatch(store.get_object(key, None).await.unwrap().etag);
            store.put_object(key, vec!["damaged".into()], condition).await.unwrap();
            let error = node.check_generation(1).await.unwrap_err();
            for (store, key) in stores.iter().zip(keys) {
                if error.message.contains(&format!("[{key}]")) {
                    store.delete_objects(&[key]).await.unwrap();
                }
            }
            node.advance_generation(1).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn racing_advances_succeed_on_exactly_one_of_a_store_and_its_copy() {
        for seed in 0..400 {
            let environment = Environment::create_seeded(seed);
            let stores = [(); 3]
                .map(|()| MemoryBackend::new().with_latency(environment.clone(), LatencyProfile::CLOUD));
            let is_record_store_copied = seed >= 200;
            let nodes = [1, 1, 2, 2].map(|index| {
                let indexes = if is_record_store_copied { [index, 0] } else { [0, index] };
                create_node(&environment, indexes.map(|index| &stores[index]))
            });
            let results =
                futures::future::join_all(nodes.iter().map(|node| node.advance_generation(1))).await;
            let successes = Vec::from_iter(results.iter().map(Result::is_ok));
            assert!(
                matches!(successes[..], [true, true, false, false] | [false, false, true, true]),
                "seed {seed}: {results:?}"
            );
        }
    }
}
