//! A store backend that counts one node's requests and injects faults into them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::Environment;
use dunlin_store::{
    BackendError, BackendResult, ETag, KeySelection, ListPage, MemoryBackend, PutCondition, StoreBackend,
    StoredObject,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Method {
    Get,
    Put,
    List,
    Delete,
}

pub enum Fault {
    /// The request has no effect, and the node cannot tell.
    Lose,
    /// A put is not answered, and takes effect after this long.
    ApplyLate(Duration),
    /// The request reaches the bucket after this long.
    Delay(Duration),
    /// A put takes effect, and is reported as throttled.
    ThrottleAfterEffect,
    /// The store reports that its copy of the object is damaged.
    Damage,
}

type FaultRule = Box<dyn FnMut(Method, &str) -> Option<Fault> + Send>;
type UploadRule = Box<dyn Fn(&str, usize) -> Option<Duration> + Send>;
type CorruptionRule = Box<dyn Fn(&str, Option<&Range<u64>>) -> bool + Send>;

#[derive(Clone)]
pub struct FaultBackend {
    environment: Environment,
    inner: Arc<Mutex<MemoryBackend>>,
    rule: Arc<Mutex<FaultRule>>,
    upload_rule: Arc<Mutex<UploadRule>>,
    corruption_rule: Arc<Mutex<CorruptionRule>>,
    requests: Arc<Mutex<Vec<(Method, String)>>>,
    /// The keys under it count as those of a second store.
    pub second_store_prefix: Option<String>,
}

impl FaultBackend {
    pub fn new(environment: Environment, inner: MemoryBackend) -> Self {
        Self {
            environment,
            inner: Arc::new(Mutex::new(inner)),
            rule: Arc::new(Mutex::new(Box::new(|_, _| None))),
            upload_rule: Arc::new(Mutex::new(Box::new(|_, _| Some(Duration::ZERO)))),
            corruption_rule: Arc::new(Mutex::new(Box::new(|_, _| false))),
            requests: Arc::default(),
            second_store_prefix: None,
        }
    }

    /// Takes another handle of the same bucket, such as one without latency.
    pub fn replace_bucket(&self, bucket: MemoryBackend) {
        *self.inner.lock() = bucket;
    }

    fn get_bucket(&self) -> MemoryBackend {
        self.inner.lock().clone()
    }

    pub fn set_rule(&self, rule: impl FnMut(Method, &str) -> Option<Fault> + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    pub fn clear_rule(&self) {
        self.set_rule(|_, _| None);
    }

    /// `rule` takes the key and length of a put, and returns its delay, or `None` to fail it without an effect.
    pub fn set_upload_rule(&self, rule: impl Fn(&str, usize) -> Option<Duration> + Send + 'static) {
        *self.upload_rule.lock() = Box::new(rule);
    }

    /// `rule` takes the key and range of a read. If it returns true, every 64th byte of the response has a flipped bit.
    pub fn set_corruption_rule(&self, rule: impl Fn(&str, Option<&Range<u64>>) -> bool + Send + 'static) {
        *self.corruption_rule.lock() = Box::new(rule);
    }

    /// The requests since the last call, without the probes of seal markers.
    pub fn take_requests(&self) -> Vec<(Method, String)> {
        std::mem::take(&mut self.requests.lock())
    }

    /// Returns the delay and the error of a put that takes effect late.
    async fn apply_rule(&self, method: Method, key: &str) -> BackendResult<Option<(Duration, BackendError)>> {
        if method != Method::Get || !key.ends_with("/sealed") {
            self.requests.lock().push((method, key.to_owned()));
        }
        let fault = self.rule.lock()(method, key);
        match fault {
            None => Ok(None),
            Some(Fault::ApplyLate(delay)) => {
                Ok(Some((delay, BackendError::OutcomeUnknown("injected timeout".into()))))
            }
            Some(Fault::ThrottleAfterEffect) => Ok(Some((Duration::ZERO, BackendError::Throttled))),
            Some(Fault::Delay(delay)) => {
                self.environment.sleep(delay).await;
                Ok(None)
            }
            Some(Fault::Damage) => Err(BackendError::Damaged),
            Some(Fault::Lose) => Err(BackendError::OutcomeUnknown("injected fault".into())),
        }
    }
}

#[async_trait]
impl StoreBackend for FaultBackend {
    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        self.second_store_prefix
            .iter()
            .flat_map(|_| [(); 2])
            .map(|()| Arc::new(self.get_bucket()) as _)
            .collect()
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        match (keys, &self.second_store_prefix) {
            (KeySelection::Key(key) | KeySelection::Prefix(key), Some(prefix)) if key.starts_with(prefix) => {
                vec![1]
            }
            _ => vec![0],
        }
    }

    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.apply_rule(Method::Get, key).await?;
        let is_corrupted = self.corruption_rule.lock()(key, range.as_ref());
        let mut object = self.get_bucket().get_object(key, range).await?;
        if is_corrupted {
            let mut bytes = object.bytes.to_vec();
            bytes.iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
            object.bytes = bytes.into();
        }
        Ok(object)
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        let delay = self.upload_rule.lock()(key, body.iter().map(Bytes::len).sum());
        match delay {
            Some(Duration::ZERO) => {}
            Some(delay) => self.environment.sleep(delay).await,
            None => return Err(BackendError::OutcomeUnknown("injected fault".into())),
        }
        let Some((delay, error)) = self.apply_rule(Method::Put, key).await? else {
            return self.get_bucket().put_object(key, body, condition).await;
        };
        let (inner, key, delay) = (self.get_bucket(), key.to_owned(), self.environment.sleep(delay));
        self.environment.spawn_task(async move {
            delay.await;
            let _ = inner.put_object(&key, body, condition).await;
        });
        Err(error)
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.apply_rule(Method::List, prefix).await?;
        self.get_bucket().list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.apply_rule(Method::Delete, &keys[0]).await?;
        self.get_bucket().delete_objects(keys).await
    }
}
