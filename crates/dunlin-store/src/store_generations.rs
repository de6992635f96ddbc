//! Tells each store of `--store` from an outdated copy of it, which has the same id.
//!
//! Every store but the leader record's holds a generation, and the record's store holds a confirmation of it. Indexers
//! advance the generation and then the confirmation, both by compare-and-swap. Invariant: a generation advances only
//! from the confirmed one. So of a store and its copy, only the first to have a new generation confirmed stays valid.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::RecordFormat;
use dunlin_core::{Environment, Error, ErrorKind, MonotonicTime, Result, format_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};

use crate::layout::{self, COORDINATOR_KEY};
use crate::store_list::{create_access_error, read_store_id};
use crate::{BackendError, KeySelection, PutCondition, StoreBackend};

const GENERATION_FORMAT: RecordFormat =
    RecordFormat { name: "store generation", magic: *b"DLGN", version: 1 };
/// A generation is advanced if a check finds the same one as the previous check.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Generation {
    number: u64,
    /// Differs between a store and its copy if both have advanced to `number`.
    nonce: u64,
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

#[derive(Default)]
struct AccessState {
    access: StoreAccess,
    /// `None` until the first advance starts.
    interruption_count: Option<u64>,
    /// Of the last attempt to check or advance the generation.
    error: Option<Error>,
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

pub struct StoreGenerations {
    environment: Environment,
    /// By index in `--store`. Empty with one store.
    endpoints: Vec<Endpoint>,
    record_index: usize,
    response_time: Mutex<MonotonicTime>,
}

impl StoreGenerations {
    pub fn new(environment: &Environment, backend: &dyn StoreBackend) -> Self {
        Self {
            environment: environment.clone(),
            endpoints: backend.list_endpoints().into_iter().map(Endpoint::new).collect(),
            record_index: backend.locate_endpoints(KeySelection::Key(COORDINATOR_KEY))[0],
            response_time: Mutex::default(),
        }
    }

    /// The indexes in `--store` of the stores that have a generation.
    pub fn list_indexes(&self) -> Vec<usize> {
        (0..self.endpoints.len()).filter(|&index| index != self.record_index).collect()
    }

    /// When a store last responded to a request of this module.
    pub fn get_response_time(&self) -> MonotonicTime {
        *self.response_time.lock()
    }

    /// The access to the store at `index`, and the error that keeps it from being raised, if any.
    pub fn get_access(&self, index: usize) -> (StoreAccess, Option<Error>) {
        let state = self.endpoints.get(index).map(|endpoint| endpoint.state.lock());
        state.map(|state| (state.access, state.error.clone())).unwrap_or_default()
    }

    /// Revokes the access to the store at `index`, which may have been moved. [`Self::run_advances`] restores
    /// `Read` after a check and `Write` after an advance.
    pub fn record_interruption(&self, index: usize) {
        let Some(endpoint) = self.endpoints.get(index) else { return };
        let mut state = endpoint.state.lock();
        if let Some(count) = state.interruption_count {
            (state.access, state.interruption_count) = (StoreAccess::None, Some(count + 1));
            endpoint.interrupted.notify_one();
        }
    }

    /// Fails with `InvalidArgument` if the store at `index` is an outdated copy. It writes nothing.
    pub async fn check_generation(&self, index: usize) -> Result<()> {
        self.read_generations(index).await.map(drop)
    }

    /// As [`Self::check_generation`], and makes every copy from before the call outdated.
    pub async fn advance_generation(&self, index: usize) -> Result<()> {
        self.update_generation(index, u64::MAX).await.map(drop)
    }

    /// Advances the generation regularly and after each interruption, until the store is found to be an outdated copy.
    pub async fn run_advances(&self, index: usize) -> Error {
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
                state.access = state.access.max(access);
            }
        };
        let [mut confirmed, mut current] = self.read_generations(index).await?;
        grant_access(StoreAccess::Read);
        let (initial_number, [confirmation_key, key]) = (current.0.number, self.get_keys(index).await?);
        if initial_access == StoreAccess::Write && initial_number > known_number {
            return Ok(initial_number);
        }
        while confirmed.0.number <= initial_number {
            let mut next = Some(current.0);
            if current.0 == confirmed.0 {
                let generation = Generation {
                    number: current.0.number + 1,
                    nonce: self.environment.generate_random_u64(),
                };
                next = self.write_generation(index, &key, generation, current.1).await?.then_some(generation);
            }
            if let Some(next) = next
                && self.write_generation(self.record_index, &confirmation_key, next, confirmed.1).await?
                && next.number > initial_number
            {
                break;
            }
            [confirmed, current] = self.read_generations(index).await?;
        }
        grant_access(StoreAccess::Write);
        Ok(initial_number + 1)
    }

    /// Those of the confirmation and of the generation. A store of an earlier release has no id, and neither object.
    async fn get_keys(&self, index: usize) -> Result<[String; 2]> {
        let Endpoint { backend, id, .. } = &self.endpoints[index];
        let read_id = || {
            self.run_request(layout::STORE_ID_KEY, async { Ok(read_store_id(backend).await?.unwrap_or(0)) })
        };
        id.get_or_try_init(read_id).await.map(|&id| layout::format_generation_keys(id))
    }

    /// The confirmation and the generation. They are read in that order, so a concurrent advance causes no error.
    async fn read_generations(&self, index: usize) -> Result<[StoredGeneration; 2]> {
        let [confirmation_key, key] = self.get_keys(index).await?;
        let confirmed = self.read_generation(self.record_index, &confirmation_key).await?;
        let current = self.read_generation(index, &key).await?;
        if current.0 == confirmed.0 || current.0.number > confirmed.0.number {
            return Ok([confirmed, current]);
        }
        Err(format_error!(
            InvalidArgument,
            "URL {} of --store is an outdated copy: the cluster has since written to that store at another location. \
             To use it without those writes, stop every node and delete [{confirmation_key}] from URL {}",
            index + 1,
            self.record_index + 1
        ))
    }

    async fn read_generation(&self, index: usize, key: &str) -> Result<StoredGeneration> {
        self.run_request(key, async {
            match self.endpoints[index].backend.get_object(key, None).await {
                Ok(object) => {
                    let generation = GENERATION_FORMAT.decode_record(&object.bytes);
                    Ok((
                        generation.map_err(|error| error.add_context(key))?,
                        PutCondition::IfMatch(object.etag),
                    ))
                }
                Err(BackendError::NotFound) => Ok((Generation::default(), PutCondition::IfAbsent)),
                Err(error) => Err(create_access_error(key, error)),
            }
        })
        .await
    }

    /// Returns false if another node's write has taken precedence.
    async fn write_generation(
        &self,
        index: usize,
        key: &str,
        generation: Generation,
        condition: PutCondition,
    ) -> Result<bool> {
        let body = vec![GENERATION_FORMAT.encode_record(&generation)?.into()];
        self.run_request(key, async {
            match self.endpoints[index].backend.put_object(key, body, condition).await {
                Ok(_) => Ok(true),
                Err(BackendError::PreconditionFailed | BackendError::Race) => Ok(false),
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

    #[tokio::test(start_paused = true)]
    async fn racing_advances_succeed_on_exactly_one_of_a_store_and_its_copy() {
        for seed in 0..200 {
            let environment = Environment::create_seeded(seed);
            let stores = [(); 3]
                .map(|()| MemoryBackend::new().with_latency(environment.clone(), LatencyProfile::CLOUD));
            let nodes = [1, 1, 2, 2].map(|index| StoreGenerations {
                endpoints: [0, index].map(|index| Endpoint::new(Arc::new(stores[index].clone()))).into(),
                ..StoreGenerations::new(&environment, &stores[0])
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
