//! An object store in memory with S3's semantics, for tests and simulation.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::Environment;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::backend::*;

/// The distribution of a request's latency.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatencyProfile {
    pub minimum: Duration,
    pub maximum: Duration,
    pub stall_probability: f64,
    /// Added to the latency of a stalled request.
    pub stall: Duration,
}

impl LatencyProfile {
    pub const CLOUD: Self = Self {
        minimum: Duration::from_millis(50),
        maximum: Duration::from_millis(300),
        stall_probability: 0.01,
        stall: Duration::from_secs(1),
    };

    /// Returns the delays before and after the request takes effect. `draw_fraction` is uniform in [0, 1).
    pub fn draw_delays(&self, mut draw_fraction: impl FnMut() -> f64) -> (Duration, Duration) {
        let mut latency = self.minimum + self.maximum.saturating_sub(self.minimum).mul_f64(draw_fraction());
        if draw_fraction() < self.stall_probability {
            latency += self.stall;
        }
        let delay_before = latency.mul_f64(draw_fraction());
        (delay_before, latency.saturating_sub(delay_before))
    }
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, StoredObject>,
    has_outage: bool,
    request_count: u64,
}

/// Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryBackend {
    state: Arc<Mutex<State>>,
    environment: Option<Environment>,
    latency: Option<LatencyProfile>,
}

impl MemoryBackend {
    /// An empty store whose requests complete at once, and whose clock stays at the Unix epoch.
    pub fn new() -> Self {
        Self::default()
    }

    /// A handle to the same objects whose requests are delayed. Each takes effect at a random point within
    /// its latency, in a task of `environment`, even if the caller has dropped it.
    pub fn with_latency(&self, environment: Environment, profile: LatencyProfile) -> Self {
        Self { latency: Some(profile), ..self.with_clock(environment) }
    }

    /// A handle to the same objects whose writes take `last_modified` from the wall clock of `environment`.
    pub fn with_clock(&self, environment: Environment) -> Self {
        Self { environment: Some(environment), ..self.clone() }
    }

    /// While `has_outage`, every request fails with `OutcomeUnknown` and has no effect.
    pub fn set_outage(&self, has_outage: bool) {
        self.state.lock().has_outage = has_outage;
    }

    /// Changes the content of `key` but not its ETag, like a failing disk.
    pub fn replace_bytes(&self, key: &str, bytes: Bytes) {
        self.state.lock().objects.entry(key.to_owned()).and_modify(|object| object.bytes = bytes);
    }

    /// Every key, in order.
    pub fn list_keys(&self) -> Vec<String> {
        self.state.lock().objects.keys().cloned().collect()
    }

    pub fn get_request_count(&self) -> u64 {
        self.state.lock().request_count
    }

    async fn run_request<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut BTreeMap<String, StoredObject>) -> BackendResult<T> + Send + 'static,
    ) -> BackendResult<T> {
        let state = Arc::clone(&self.state);
        let apply_operation = move || {
            let mut state = state.lock();
            state.request_count += 1;
            if state.has_outage {
                return Err(BackendError::OutcomeUnknown("the store has an outage".into()));
            }
            operation(&mut state.objects)
        };
        let (Some(environment), Some(profile)) = (&self.environment, &self.latency) else {
            return apply_operation();
        };
        let (delay_before, delay_after) =
            profile.draw_delays(|| (environment.generate_random_u64() >> 11) as f64 / (1u64 << 53) as f64);
        let (sender, receiver) = oneshot::channel();
        let arrival = environment.sleep(delay_before);
        environment.spawn_task(async move {
            arrival.await;
            let _ = sender.send(apply_operation());
        });
        let result = receiver.await;
        environment.sleep(delay_after).await;
        result.unwrap_or_else(|_| Err(BackendError::OutcomeUnknown("the store's task was aborted".into())))
    }
}

/// It is not an MD5, which would slow down simulations.
pub(crate) fn compute_etag(bytes: &[u8]) -> ETag {
    ETag(format!("\"{:032x}\"", xxhash_rust::xxh3::xxh3_128(bytes)))
}

#[async_trait]
impl StoreBackend for MemoryBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let key = key.to_owned();
        self.run_request(move |objects| {
            let mut object = objects.get(&key).ok_or(BackendError::NotFound)?.clone();
            if let Some(range) = range {
                let end = range.end.min(object.bytes.len() as u64);
                if range.start >= end {
                    return Err(BackendError::RangeNotSatisfiable);
                }
                object.bytes = object.bytes.slice(range.start as usize..end as usize);
            }
            Ok(object)
        })
        .await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        let key = key.to_owned();
        let wall_time = self.environment.as_ref().map_or(0, Environment::get_wall_time);
        let last_modified = wall_time - wall_time % 1_000_000_000;
        self.run_request(move |objects| {
            let current_etag = objects.get(&key).map(|object| &object.etag);
            let is_allowed = match &condition {
                PutCondition::None => true,
                PutCondition::IfAbsent => current_etag.is_none(),
                PutCondition::IfMatch(expected) => current_etag == Some(expected),
            };
            if !is_allowed {
                return Err(BackendError::PreconditionFailed);
            }
            let bytes = Bytes::from(body.concat());
            let etag = compute_etag(&bytes);
            objects.insert(key, StoredObject { bytes, etag: etag.clone(), last_modified });
            Ok(etag)
        })
        .await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        let start = match start_after {
            Some(key) if key >= prefix => Bound::Excluded(key.to_owned()),
            _ => Bound::Included(prefix.to_owned()),
        };
        let prefix = prefix.to_owned();
        self.run_request(move |objects| {
            let mut matches = objects
                .range((start, Bound::Unbounded))
                .take_while(|(key, _)| key.starts_with(&prefix))
                .map(|(key, object)| ObjectMetadata {
                    key: key.clone(),
                    byte_count: object.bytes.len() as u64,
                    last_modified: object.last_modified,
                });
            let objects = matches.by_ref().take(MAX_KEYS_PER_REQUEST).collect();
            Ok(ListPage { objects, is_truncated: matches.next().is_some() })
        })
        .await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        if keys.len() > MAX_KEYS_PER_REQUEST {
            return Err(BackendError::Rejected(format!("a batch delete has {} keys", keys.len())));
        }
        let keys = keys.to_vec();
        self.run_request(move |objects| {
            for key in &keys {
                objects.remove(key);
            }
            Ok(())
        })
        .await
    }
}
