//! Batched look-ups at shard 0.
//!
//! Invariant: a caller joins only a batch that has not been sent, so its result reflects every change that was
//! acknowledged before its call. A group is never split between batches, so shard 0 answers it from one state.

use std::sync::Arc;

use dunlin_cluster::{Attempt, run_change};
use dunlin_core::codec::measure_message;
use dunlin_core::{HashMap, MonotonicTime, Result, format_error};
use tokio::sync::oneshot;

use super::cache::Resolution;
use super::relays::RELAY_BATCH_INTERVAL;
use super::{CatalogClient, READ_TIMEOUT};
use crate::messages::{ConfirmedRead, CreationRequest, Lookup, LookupRequest, LookupResponse, LookupResult};

const MAX_QUEUED_LOOKUP_COUNT: usize = 200_000;
const MAX_BATCH_LOOKUP_COUNT: usize = 4_096;
/// Of the encoded look-ups. A larger group is sent by itself, so that it cannot fail others.
const MAX_BATCH_BYTES: usize = 16 << 20;

struct Waiter {
    /// The outer error is that of the whole batch.
    sender: oneshot::Sender<Result<Result<Resolution>>>,
    tenant: u64,
    /// No creation of the waiter's batch may start afterwards.
    deadline: MonotonicTime,
}

/// Creations wait for the log, so they travel apart from reads and many of their batches may be in flight.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Read,
    Creation,
    /// Look-ups that wait for a store request. See [`CatalogClient::with_confirmed_reads`].
    Confirmed,
    /// The reads of other nodes. They always go directly to shard 0.
    Relay,
}

#[derive(Default)]
pub(super) struct LookupQueue {
    /// Each with whether it is the last of its group.
    waiters: Vec<(Lookup, Waiter, bool)>,
    sender_task_count: usize,
}

impl LookupQueue {
    /// The number of waiters in the next batch: at least one group, and only whole ones.
    fn compute_batch_length(&self) -> usize {
        let (mut batch_length, mut byte_count) = (0, 0);
        for (length, (lookup, _, is_last)) in (1..).zip(&self.waiters) {
            byte_count += measure_message(lookup).unwrap_or_default();
            if batch_length >= MAX_BATCH_LOOKUP_COUNT || batch_length > 0 && byte_count > MAX_BATCH_BYTES {
                break;
            }
            if *is_last {
                batch_length = length;
            }
        }
        batch_length
    }
}

impl CatalogClient {
    /// The caller applies a timeout.
    pub(super) async fn run_lookup(&self, lookup: Lookup) -> Result<Resolution> {
        self.run_lookup_in_lane(self.choose_read_lane(), lookup).await
    }

    fn choose_read_lane(&self) -> Lane {
        if self.1.confirms_reads { Lane::Confirmed } else { Lane::Read }
    }

    /// One result for each of `lookups`. Unless a relay answers, all come from one catalog state. The caller stops
    /// waiting at `deadline`, after which no index is created.
    pub(super) async fn run_lookup_group(
        &self,
        lookups: Vec<Lookup>,
        deadline: MonotonicTime,
    ) -> Result<Vec<Result<Resolution>>> {
        if !lookups.iter().any(|lookup| matches!(lookup, Lookup::Creation(..))) {
            return self.run_group_in_lane(self.choose_read_lane(), lookups, deadline).await;
        }
        // Another task sends the batch, and goes on if this caller is dropped.
        let wait_for_batch = async {
            let attempt = Attempt::begin_call(self.0.environment.get_monotonic_time(), deadline, true);
            let result = self.run_group_in_lane(Lane::Creation, lookups, attempt.deadline).await;
            attempt.finish_call(result)
        };
        run_change(&self.0.environment, wait_for_batch).await
    }

    pub(super) async fn run_lookup_in_lane(&self, lane: Lane, lookup: Lookup) -> Result<Resolution> {
        let deadline = self.0.environment.get_monotonic_time() + READ_TIMEOUT;
        self.run_group_in_lane(lane, vec![lookup], deadline).await?.remove(0)
    }

    async fn run_group_in_lane(
        &self,
        lane: Lane,
        lookups: Vec<Lookup>,
        deadline: MonotonicTime,
    ) -> Result<Vec<Result<Resolution>>> {
        let max_task_count = match lane {
            Lane::Read => 2,
            Lane::Creation | Lane::Confirmed => 64,
            Lane::Relay => 1,
        };
        let (group_length, mut receivers) = (lookups.len(), Vec::new());
        {
            let mut queue = self.0.queues[lane as usize].lock();
            if queue.waiters.len() + group_length > MAX_QUEUED_LOOKUP_COUNT {
                return Err(format_error!(
                    Overloaded,
                    "over {MAX_QUEUED_LOOKUP_COUNT} catalog look-ups are queued"
                ));
            }
            let previous_batch_count = queue.waiters.len().div_ceil(MAX_BATCH_LOOKUP_COUNT);
            for lookup in lookups {
                let (sender, receiver) = oneshot::channel();
                receivers.push(receiver);
                let waiter = Waiter { sender, tenant: self.1.tenant, deadline };
                queue.waiters.push((lookup, waiter, receivers.len() == group_length));
            }
            // A task was started for the first waiter, or one will return for it.
            if queue.waiters.len().div_ceil(MAX_BATCH_LOOKUP_COUNT) > previous_batch_count
                && queue.sender_task_count < max_task_count
            {
                queue.sender_task_count += 1;
                self.0.environment.spawn_task(self.clone().send_batches(lane));
            }
        }
        let mut results = Vec::with_capacity(group_length);
        for receiver in receivers {
            results.push(
                receiver
                    .await
                    .map_err(|_| format_error!(Unavailable, "the catalog look-up was abandoned"))??,
            );
        }
        Ok(results)
    }

    async fn send_batches(self, lane: Lane) {
        loop {
            // The order of arrival keeps the names of one bulk together, for their placement.
            let (mut batch, mut positions) = (Vec::<(Lookup, Vec<Waiter>)>::new(), HashMap::default());
            {
                let mut queue = self.0.queues[lane as usize].lock();
                if queue.waiters.is_empty() {
                    queue.sender_task_count -= 1;
                    return;
                }
                let batch_length = queue.compute_batch_length();
                for (lookup, waiter, _) in
                    queue.waiters.drain(..batch_length).filter(|(_, waiter, _)| !waiter.sender.is_closed())
                {
                    let position = *positions.entry(lookup).or_insert_with_key(|lookup: &Lookup| {
                        batch.push((lookup.clone(), Vec::new()));
                        batch.len() - 1
                    });
                    batch[position].1.push(waiter);
                }
            }
            if !batch.is_empty() {
                let start_time = self.0.environment.get_monotonic_time();
                self.send_batch(lane, batch).await;
                if let Lane::Relay = lane {
                    let elapsed_time = self.0.environment.get_monotonic_time() - start_time;
                    self.0.environment.sleep(RELAY_BATCH_INTERVAL.saturating_sub(elapsed_time)).await;
                }
            }
        }
    }

    async fn send_batch(&self, lane: Lane, batch: Vec<(Lookup, Vec<Waiter>)>) {
        // These are held until the response, so that "unchanged" can be resolved after an eviction.
        let known_resolutions: Vec<_> = {
            let cache = self.0.cache.lock();
            batch.iter().map(|(lookup, _)| cache.get_expression(lookup)).collect()
        };
        let lookups = batch
            .iter()
            .zip(&known_resolutions)
            .map(|((lookup, _), known)| (lookup.clone(), known.as_ref().map(|known| known.tag)));
        let (request, send_time) =
            (LookupRequest(lookups.collect()), self.0.environment.get_monotonic_time());
        let response = match lane {
            Lane::Read => self.call_through_relays(request).await,
            Lane::Creation => {
                self.send_creations(request, batch.iter().flat_map(|(_, waiters)| waiters)).await
            }
            Lane::Relay => self.call_catalog(&request).await,
            Lane::Confirmed => self.call_catalog(&ConfirmedRead(request)).await,
        };
        if let Lane::Read = lane {
            *self.0.outage_deadline.lock() =
                response.is_err().then(|| self.0.environment.get_monotonic_time() + READ_TIMEOUT);
        }
        let response = match response {
            Ok(response) => response,
            Err(error) => {
                let waiters = batch.into_iter().flat_map(|(_, waiters)| waiters);
                return waiters.for_each(|waiter| _ = waiter.sender.send(Err(error.clone())));
            }
        };
        *self.0.confirmation_time.lock() = send_time;
        let (lookups, waiter_lists): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let resolutions = self.cache_response(lookups, known_resolutions, response, (send_time, None));
        for (waiters, resolution) in waiter_lists.into_iter().zip(resolutions) {
            for waiter in waiters {
                let _ = waiter.sender.send(Ok(resolution.clone()));
            }
        }
    }

    /// A waiter whose own deadline is later than the batch's repeats its look-ups after a timeout.
    async fn send_creations(
        &self,
        lookups: LookupRequest,
        waiters: impl Iterator<Item = &Waiter>,
    ) -> Result<LookupResponse> {
        let (deadline, tenant) =
            waiters.map(|waiter| (waiter.deadline, waiter.tenant)).min().unwrap_or_default();
        let request = CreationRequest { id: self.0.environment.generate_random_u64(), tenant, lookups };
        run_change(&self.0.environment, Box::pin(self.call_catalog_until(&request, deadline))).await
    }

    /// The result of each of `lookups`, which were sent with the tags of `known_resolutions`.
    pub(super) fn cache_response(
        &self,
        lookups: Vec<Lookup>,
        known_resolutions: Vec<Option<Resolution>>,
        LookupResponse { results, mut mappings }: LookupResponse,
        (confirmation_time, stale_read_time): (MonotonicTime, Option<MonotonicTime>),
    ) -> Vec<Result<Resolution>> {
        mappings.values_mut().for_each(|mapping| *mapping = mapping.clone().intern_mapping());
        let (mut cache, mut resolutions) = (self.0.cache.lock(), Vec::with_capacity(lookups.len()));
        for ((lookup, known), result) in lookups.into_iter().zip(known_resolutions).zip(results) {
            let resolution = result.and_then(|LookupResult { tag, indexes }| match (indexes, known) {
                (Some(indexes), _) => {
                    let data_stream_flags =
                        indexes.iter().map(|index| index.identity.is_data_stream).collect();
                    let indexes: Result<Arc<[_]>> =
                        indexes.into_iter().map(|index| cache.insert_index(index, &mappings)).collect();
                    Ok(Resolution {
                        tag,
                        indexes: indexes?,
                        data_stream_flags,
                        confirmation_time,
                        stale_read_time,
                    })
                }
                (None, Some(known)) => Ok(Resolution { tag, confirmation_time, stale_read_time, ..known }),
                (None, None) => {
                    Err(format_error!(Internal, "the catalog answered \"unchanged\" to a new look-up"))
                }
            });
            // A list of index names is served by the cache of names, which "unchanged" would not refill.
            if let (Lookup::Expression(expression, ..), Ok(resolution)) = (&lookup, &resolution)
                && !expression.split(',').all(|name| cache.get_index(name).is_some())
            {
                cache.insert_expression(lookup, resolution.clone());
            }
            resolutions.push(resolution);
        }
        resolutions
    }
}
