//! The object store, with latency and every fault that S3's contract allows.
//!
//! Invariant: a request takes effect at most once and atomically, perhaps long after its caller gave up or died.
//! Only a request that is reported as undecided, or gets no response, may take effect without saying so.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_cluster::Role;
use dunlin_core::{Environment, HashMap};
use dunlin_store::layout::{ParsedKey, parse_key};
use dunlin_store::*;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::capacity::{LinkQueue, compute_flow_window_bytes};
use crate::executor::Executor;
use crate::process::{Process, Step, UploadFault};

/// The longest time by which an undecided request takes effect late.
pub const MAX_LATE_EFFECT_SECONDS: f64 = 20.0;
const SLOW_PREFIX_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default)]
pub struct StoreFaults {
    /// The probability that a request meets one of the faults in [`Fate`].
    pub fault_probability: f64,
    pub throttle_probability: f64,
    pub corruption_probability: f64,
    /// The number of faults that fail every request.
    pub outage_count: usize,
    /// Requests are held until this time.
    pub stall_end_time: Duration,
    pub extra_latency: Duration,
    /// The rate at which the store takes the bodies of all PUTs together.
    pub inbound_bytes_per_second: Option<f64>,
}

/// What the checkers know of the store's past.
#[derive(Default)]
pub struct StoreLog {
    pub request_count: u64,
    pub faulted_request_count: u64,
    /// When each object of a shard or a log was first deleted.
    pub deletion_times: HashMap<String, Duration>,
    /// The fences and seal markers that were deleted.
    pub deleted_markers: Vec<String>,
    pub deleted_object_read_count: u64,
    pub corrupted_read_count: u64,
}

pub struct SimulatedStore {
    executor: Executor,
    /// Answers at once and without faults.
    pub objects: MemoryBackend,
    latency: LatencyProfile,
    page_length: usize,
    pub faults: Mutex<StoreFaults>,
    pub log: Mutex<StoreLog>,
    pub inbound: LinkQueue,
    /// Each with the time until which it is slow.
    slow_prefixes: Mutex<Vec<(String, Duration)>>,
}

#[derive(Clone, Debug, PartialEq)]
enum Fate {
    Normal,
    /// Fails with no effect.
    Refused(BackendError),
    /// No effect and no response.
    RequestLost,
    ResponseLost,
    /// Takes effect, and then fails as undecided.
    ErrorAfterEffect,
    /// Fails as undecided, and takes effect seconds later.
    LateEffect,
    LateResponse,
}

fn create_undecided_error() -> BackendError {
    BackendError::OutcomeUnknown("injected fault".to_owned())
}

/// `MemoryBackend` without latency never waits.
fn complete_request<T>(request: impl Future<Output = BackendResult<T>>) -> BackendResult<T> {
    request.now_or_never().expect("a store without latency is always ready")
}

impl SimulatedStore {
    /// `environment` gives the store's own clock.
    pub fn new(
        executor: &Executor,
        environment: &Environment,
        latency: LatencyProfile,
        page_length: usize,
    ) -> Arc<Self> {
        let objects = MemoryBackend::new().with_clock(environment.clone());
        Arc::new(Self {
            executor: executor.clone(),
            objects,
            latency,
            page_length,
            faults: Mutex::default(),
            log: Mutex::default(),
            inbound: LinkQueue::default(),
            slow_prefixes: Mutex::default(),
        })
    }

    /// Holds each request for a key under `prefix` for `SLOW_PREFIX_DELAY`, or until `duration` has passed.
    pub fn add_slow_prefix(&self, prefix: String, duration: Duration) {
        tracing::info!("{prefix} is slow for {duration:?}");
        self.slow_prefixes.lock().push((prefix, self.executor.get_time() + duration));
    }

    fn get_prefix_delay(&self, key: &str) -> Duration {
        let prefixes = self.slow_prefixes.lock();
        let end_times = prefixes.iter().filter(|(prefix, _)| key.starts_with(prefix)).map(|(_, time)| *time);
        end_times.max().unwrap_or_default().saturating_sub(self.executor.get_time()).min(SLOW_PREFIX_DELAY)
    }

    pub fn create_backend(self: &Arc<Self>, process: &Arc<Process>) -> Arc<dyn StoreBackend> {
        Arc::new(ProcessBackend { store: self.clone(), process: process.clone() })
    }

    fn delete_object(&self, key: &String) -> BackendResult<()> {
        let mut log = self.log.lock();
        // A slot whose data was swept may be fenced again by a late successor. Such a fence protects nothing.
        if let Ok(object) = complete_request(self.objects.get_object(key, None))
            && !log.deletion_times.contains_key(key)
        {
            log.deletion_times.insert(key.clone(), self.executor.get_time());
            if matches!(parse_key(key), Some(ParsedKey::Slot { .. } | ParsedKey::Seal { .. }))
                && dunlin_log::is_marker(object.bytes.len() as u64)
            {
                log.deleted_markers.push(key.clone());
            }
        }
        complete_request(self.objects.delete_objects(std::slice::from_ref(key)))
    }
}

struct ProcessBackend {
    store: Arc<SimulatedStore>,
    process: Arc<Process>,
}

impl ProcessBackend {
    fn draw_fate(&self, (method, key): (&str, &str), is_conditional: bool) -> Fate {
        let (executor, faults, process_faults) =
            (&self.store.executor, *self.store.faults.lock(), self.process.faults.lock());
        if faults.outage_count > 0 {
            Fate::Refused(create_undecided_error())
        } else if process_faults.store_request_block_count > 0 {
            if executor.draw_bool(0.5) {
                Fate::RequestLost
            } else {
                Fate::Refused(BackendError::Unreachable("injected fault".to_owned()))
            }
        } else if let Some(fault) = process_faults
            .upload_fault
            .filter(|_| method == "PUT" && key.starts_with(process_faults.upload_fault_prefix))
        {
            match fault {
                UploadFault::Rejected => Fate::Refused(BackendError::Rejected("injected fault".to_owned())),
                UploadFault::Lost => Fate::RequestLost,
            }
        } else if process_faults.store_response_block_count > 0 {
            Fate::ResponseLost
        } else if executor.draw_bool(faults.throttle_probability) {
            Fate::Refused(BackendError::Throttled)
        } else if !executor.draw_bool(faults.fault_probability) {
            Fate::Normal
        } else {
            let refusal = if is_conditional && executor.draw_bool(0.5) {
                BackendError::Race
            } else {
                create_undecided_error()
            };
            let fates = [
                Fate::Refused(refusal),
                Fate::RequestLost,
                Fate::ResponseLost,
                Fate::ErrorAfterEffect,
                Fate::LateEffect,
                Fate::LateResponse,
            ];
            executor.choose_item(&fates).unwrap_or(Fate::Normal)
        }
    }

    /// Returns once a body of `byte_count` bytes has passed the links on its way.
    async fn transfer_body(&self, byte_count: usize, is_upload: bool) {
        let Self { store, process } = self;
        let window_bytes = compute_flow_window_bytes(process.capacity);
        for offset in (0..byte_count.max(1)).step_by(window_bytes) {
            let (now, length) = (store.executor.get_time(), (byte_count - offset).min(window_bytes));
            let mut end_time =
                process.transfer_bytes(if is_upload { &process.outbound } else { &process.inbound }, length);
            if is_upload {
                let rate = store.faults.lock().inbound_bytes_per_second.unwrap_or(f64::INFINITY);
                end_time = end_time.max(store.inbound.enqueue_bytes(now, length, rate));
            }
            if end_time > now {
                store.executor.sleep(end_time - now).await;
            }
        }
    }

    /// `apply` is told whether its caller will learn the outcome.
    async fn send_request<T: Send + 'static>(
        &self,
        description: (&'static str, &str),
        is_conditional: bool,
        apply: impl FnOnce(&SimulatedStore, bool) -> BackendResult<T> + Send + 'static,
    ) -> BackendResult<T> {
        let (store, fate) = (self.store.clone(), self.draw_fate(description, is_conditional));
        let executor = &self.store.executor;
        {
            let mut log = store.log.lock();
            log.request_count += 1;
            log.faulted_request_count += u64::from(fate != Fate::Normal);
        }
        let (mut delay_before, mut delay_after) = store.latency.draw_delays(|| executor.draw_f64(0.0..1.0));
        delay_before += store.faults.lock().stall_end_time.saturating_sub(executor.get_time());
        delay_before += store.get_prefix_delay(description.1) + store.faults.lock().extra_latency;
        let early_failure = executor.sleep(delay_before + delay_after);
        match fate {
            Fate::Refused(error) => return early_failure.map(|()| Err(error)).await,
            Fate::RequestLost => return std::future::pending().await,
            Fate::LateEffect => delay_before += executor.draw_duration(0.0..MAX_LATE_EFFECT_SECONDS),
            Fate::LateResponse => delay_after += executor.draw_duration(0.0..5.0),
            Fate::Normal | Fate::ResponseLost | Fate::ErrorAfterEffect => {}
        }
        let (sender, receiver) = oneshot::channel();
        let is_reported = matches!(fate, Fate::Normal | Fate::LateResponse);
        let trace = tracing::enabled!(tracing::Level::TRACE)
            .then(|| format!("p{} {} {} {fate:?}", self.process.id, description.0, description.1));
        executor.spawn_task(async move {
            store.executor.sleep(delay_before).await;
            let result = apply(&store, is_reported);
            tracing::trace!(error = ?result.as_ref().err(), "{}", trace.unwrap_or_default());
            let _ = sender.send(result);
        });
        match fate {
            Fate::ResponseLost => std::future::pending().await,
            Fate::LateEffect | Fate::ErrorAfterEffect => {
                early_failure.map(|()| Err(create_undecided_error())).await
            }
            _ => {
                let result = receiver.await.unwrap_or_else(|_| Err(create_undecided_error()));
                executor.sleep(delay_after).await;
                result
            }
        }
    }
}

#[async_trait]
impl StoreBackend for ProcessBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let is_data = key.starts_with("data-");
        if is_data && self.process.role == Role::Searcher {
            self.process.reach_step(Step::SearcherRead).await;
        }
        let owned_key = key.to_owned();
        let result = self
            .send_request(("GET", key), false, move |store, _| {
                let mut result = complete_request(store.objects.get_object(&owned_key, range));
                let is_corrupted = !owned_key.starts_with("meta/")
                    && store.executor.draw_bool(store.faults.lock().corruption_probability);
                if let Some(object) =
                    result.as_mut().ok().filter(|object| is_corrupted && !object.bytes.is_empty())
                {
                    let mut bytes = object.bytes.to_vec();
                    bytes[store.executor.draw_index(0..object.bytes.len())] ^=
                        1 << store.executor.draw_index(0..8);
                    object.bytes = bytes.into();
                    store.log.lock().corrupted_read_count += 1;
                }
                store.log.lock().deleted_object_read_count += u64::from(
                    is_data && parse_key(&owned_key).is_some() && result == Err(BackendError::NotFound),
                );
                result
            })
            .await;
        self.transfer_body(result.as_ref().map_or(0, |object| object.bytes.len()), false).await;
        result
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        match parse_key(key) {
            Some(ParsedKey::Slot { .. }) => self.process.reach_step(Step::SlotPut).await,
            Some(ParsedKey::Seal { .. }) => self.process.reach_step(Step::SealPut).await,
            Some(ParsedKey::Head { .. }) => self.process.reach_step(Step::HeadPut).await,
            Some(ParsedKey::Data { .. }) => self.process.reach_step(Step::DataPut).await,
            _ => {}
        }
        self.transfer_body(body.iter().map(Bytes::len).sum(), true).await;
        let (owned_key, is_conditional) = (key.to_owned(), condition != PutCondition::None);
        let apply = move |store: &SimulatedStore, _| {
            complete_request(store.objects.put_object(&owned_key, body, condition))
        };
        self.send_request(("PUT", key), is_conditional, apply).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        let (owned_prefix, start_after) = (prefix.to_owned(), start_after.map(str::to_owned));
        self.send_request(("LIST", prefix), false, move |store, _| {
            let mut page = complete_request(store.objects.list_page(&owned_prefix, start_after.as_deref()))?;
            page.is_truncated |= page.objects.len() > store.page_length;
            page.objects.truncate(store.page_length);
            Ok(page)
        })
        .await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        match keys.first().and_then(|key| parse_key(key)) {
            Some(ParsedKey::Slot { .. }) => self.process.reach_step(Step::SlotDelete).await,
            Some(ParsedKey::Data { .. }) => self.process.reach_step(Step::DataDelete).await,
            _ => {}
        }
        let owned_keys = keys.to_vec();
        self.send_request(("DELETE", &keys.join(" ")), false, move |store, is_reported| {
            owned_keys
                .iter()
                .filter(|_| is_reported || store.executor.draw_bool(0.7))
                .try_for_each(|key| store.delete_object(key))
        })
        .await
    }
}
