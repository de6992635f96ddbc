//! Counts every request at the backend, so single attempts by callers are included.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, MonotonicTime};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use crate::backend::*;
use crate::stalled_uploads::{StalledUploads, UploadSample};

type CounterFamily = Family<[(&'static str, &'static str); 1], Counter>;

/// A request that is dropped sooner has lost to a hedge, or its caller was cancelled. Every timeout is at least this.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Counts a timeout, which drops the request's future. `start_time` is `None` once the request has completed.
struct TimeoutGuard<'a> {
    backend: &'a MeteredBackend,
    start_time: Option<MonotonicTime>,
}

impl Drop for TimeoutGuard<'_> {
    fn drop(&mut self) {
        let MeteredBackend { environment, errors, .. } = self.backend;
        if self.start_time.is_some_and(|time| environment.get_monotonic_time() - time >= MIN_TIMEOUT) {
            errors.get_or_create(&[("cause", "timeout")]).inc();
        }
    }
}

#[derive(Clone)]
pub(crate) struct MeteredBackend {
    environment: Environment,
    backend: Arc<dyn StoreBackend>,
    requests: CounterFamily,
    errors: CounterFamily,
    bytes_read: Counter,
    bytes_written: Counter,
    /// By index in `backend`'s stores: whether it rejected the last delete that it decided.
    delete_rejections: Vec<Arc<AtomicBool>>,
    pub(crate) stalled_uploads: Arc<StalledUploads>,
}

impl MeteredBackend {
    pub(crate) fn new(environment: &Environment, backend: Arc<dyn StoreBackend>) -> Self {
        let register_family = |name, help| environment.register_metric(name, help, CounterFamily::default());
        let register_counter = |name, help| environment.register_metric(name, help, Counter::default());
        let errors = register_family("store_errors", "Store requests that failed");
        // A series must start at 0 for Prometheus's `rate` to see its first errors.
        for cause in ["race", "throttled", "unreachable", "rejected", "outcome_unknown", "timeout"] {
            drop(errors.get_or_create(&[("cause", cause)]));
        }
        Self {
            environment: environment.clone(),
            delete_rejections: (0..backend.list_endpoints().len().max(1)).map(|_| Arc::default()).collect(),
            backend,
            stalled_uploads: Arc::default(),
            requests: register_family("store_requests", "Requests sent to the store"),
            errors,
            bytes_read: register_counter("store_read_bytes", "Bytes received from the store"),
            bytes_written: register_counter("store_written_bytes", "Bytes sent to the store"),
        }
    }

    pub(crate) fn are_deletes_rejected(&self) -> bool {
        self.delete_rejections.iter().any(|is_rejected| is_rejected.load(Ordering::Relaxed))
    }

    async fn count_request<T>(
        &self,
        operation: &'static str,
        request: impl Future<Output = BackendResult<T>>,
    ) -> BackendResult<T> {
        self.requests.get_or_create(&[("operation", operation)]).inc();
        let mut guard =
            TimeoutGuard { backend: self, start_time: Some(self.environment.get_monotonic_time()) };
        let result = request.await;
        guard.start_time = None;
        let cause = match &result {
            Ok(_) | Err(BackendError::NotFound | BackendError::PreconditionFailed) => return result,
            Err(BackendError::Race) => "race",
            Err(BackendError::Throttled) => "throttled",
            Err(BackendError::Unreachable(_)) => "unreachable",
            Err(BackendError::Rejected(_) | BackendError::RangeNotSatisfiable | BackendError::Damaged) => {
                "rejected"
            }
            Err(BackendError::OutcomeUnknown(_)) => "outcome_unknown",
        };
        self.errors.get_or_create(&[("cause", cause)]).inc();
        result
    }
}

#[async_trait]
impl StoreBackend for MeteredBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let object = self.count_request("get", self.backend.get_object(key, range)).await?;
        self.bytes_read.inc_by(object.bytes.len() as u64);
        Ok(object)
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        use BackendError::{PreconditionFailed, Race, Throttled};
        let upload = UploadSample { key: key.to_owned(), byte_count: count_bytes(&body) };
        self.bytes_written.inc_by(upload.byte_count);
        let class = upload.classify_upload();
        if let Some(class) = class {
            self.stalled_uploads.record_start(class, upload, self.environment.get_monotonic_time());
        }
        let result = self.count_request("put", self.backend.put_object(key, body, condition)).await;
        if let (Some(class), Ok(_) | Err(PreconditionFailed | Race | Throttled)) = (class, &result) {
            self.stalled_uploads.record_response(class);
        }
        result
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.count_request("list", self.backend.list_page(prefix, start_after)).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        let result = self.count_request("delete", self.backend.delete_objects(keys)).await;
        if matches!(result, Ok(()) | Err(BackendError::Rejected(_))) {
            let indexes = self.backend.locate_endpoints(KeySelection::Keys(keys));
            for is_rejected in indexes.into_iter().filter_map(|index| self.delete_rejections.get(index)) {
                if let (false, Err(error)) = (is_rejected.swap(result.is_err(), Ordering::Relaxed), &result) {
                    tracing::error!(%error, "the store rejects deletes, so deleted and expired data stays in it");
                }
            }
        }
        result
    }

    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        let add_metrics = |(backend, is_rejected): (_, &Arc<AtomicBool>)| {
            Arc::new(Self { backend, delete_rejections: vec![is_rejected.clone()], ..self.clone() })
                as Arc<dyn StoreBackend>
        };
        self.backend.list_endpoints().into_iter().zip(&self.delete_rejections).map(add_metrics).collect()
    }

    fn locate_endpoints(&self, keys: crate::KeySelection<'_>) -> Vec<usize> {
        self.backend.locate_endpoints(keys)
    }
}

pub(crate) fn count_bytes(body: &[Bytes]) -> u64 {
    body.iter().map(|part| part.len() as u64).sum()
}
