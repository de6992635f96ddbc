//! The operations that callers use. Each retries and hedges for about 15 s, plus time for a large body.
//!
//! Invariants: every request of a call starts after the call did, so a read reflects every write that
//! completed before it. Any error from a write, and dropping its future, leaves the write undecided.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Environment, Error, ErrorKind, Result, ShardId, format_error};
use futures::future::try_join_all;

use crate::backend::*;
use crate::budget::{ReadBudgets, ReadPriority};
use crate::latency::LatencyTracker;
use crate::layout::{
    CLAIMS_PREFIX, FIRST_SPLIT_NUMBER, HEADS_PREFIX, PART_BYTES, ParsedKey, format_part_key,
    parse_data_prefix, parse_key,
};
use crate::metrics::{MeteredBackend, count_bytes};
use crate::prefix_health::PrefixHealth;
use crate::read_pacer::ReadPacer;
use crate::retry::Retrier;
use crate::stalled_uploads::StalledUploads;

/// A takeover has no other source for a manifest page or a checkpoint, so it waits for a slow prefix.
const WHOLE_DATA_OBJECT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    pub priority: ReadPriority,
    /// Sends two copies at once and takes the first response, unless the prefix is being throttled. It is
    /// off by default because it doubles the requests; turn it on for a small read that a user waits for.
    /// `journal/store-hedging.md` has the gain.
    pub is_duplicated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    /// The object holds the caller's bytes, written by this call or by an earlier one with the same bytes.
    Created,
    /// The object holds these other bytes.
    AlreadyExists(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SwapOutcome {
    Swapped(ETag),
    /// The current object, which is neither the expected one nor the caller's. The caller's write can no
    /// longer take effect, but it **may have taken effect and been replaced since**: do not delete what it
    /// referenced. `None` means that the object is missing although an ETag was expected.
    Conflict(Option<StoredObject>),
}

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    backend: Arc<dyn StoreBackend>,
    /// The same object as `backend`.
    metered_backend: Arc<MeteredBackend>,
    health: Arc<PrefixHealth>,
    retrier: Retrier,
    has_upload_failed: AtomicBool,
    budgets: ReadBudgets,
    pacer: ReadPacer,
    read_latency: LatencyTracker,
    write_latency: LatencyTracker,
    /// Listings and batch deletes, whose latency depends on the number of keys.
    batch_latency: LatencyTracker,
}

fn convert_read_error(error: BackendError, key: &str) -> Error {
    let kind = match error {
        BackendError::NotFound => ErrorKind::NotFound,
        BackendError::RangeNotSatisfiable | BackendError::Damaged => ErrorKind::Corrupt,
        BackendError::Throttled => ErrorKind::Overloaded,
        _ => ErrorKind::Unavailable,
    };
    Error::new(kind, format!("cannot read [{key}]: {error}"))
}

fn convert_write_error(error: BackendError, key: &str) -> Error {
    format_error!(OutcomeUnknown, "cannot write [{key}]: {error}")
}

fn is_same_content(mut bytes: &[u8], body: &[Bytes]) -> bool {
    body.iter().all(|part| bytes.split_off(..part.len()) == Some(part)) && bytes.is_empty()
}

impl Store {
    /// Registers metrics in `environment`, so create one store per node and clone it.
    pub fn new(environment: Environment, backend: Arc<dyn StoreBackend>) -> Self {
        let backend = Arc::new(MeteredBackend::new(&environment, backend));
        Self(Arc::new(Inner {
            health: PrefixHealth::new(environment.clone(), backend.clone()),
            retrier: Retrier::new(environment, backend.clone()),
            metered_backend: backend.clone(),
            backend,
            has_upload_failed: AtomicBool::new(false),
            budgets: ReadBudgets::default(),
            pacer: ReadPacer::new(),
            read_latency: LatencyTracker::default(),
            write_latency: LatencyTracker::default(),
            batch_latency: LatencyTracker::default(),
        }))
    }

    /// For single attempts. They are counted in the metrics, and have no timeout, retry or budget.
    pub fn get_backend(&self) -> &Arc<dyn StoreBackend> {
        &self.0.backend
    }

    /// Reads the id of the store at `index` in `--store`, which updates [`Self::get_silence_duration`].
    /// Returns false if the store has failed or throttled every attempt.
    pub async fn probe_store(&self, index: usize) -> bool {
        let Inner { retrier, read_latency, .. } = &*self.0;
        let (endpoint, key) = (self.list_store_backends().swap_remove(index), crate::layout::STORE_ID_KEY);
        let mut plan = retrier.create_plan(key, read_latency, 0);
        plan.store_index = index;
        retrier.run_request(&plan, || endpoint.get_object(key, None)).await.is_ok()
    }

    /// The longest [`Self::get_store_silence_duration`] of any store.
    pub fn get_silence_duration(&self) -> Duration {
        let indexes = 0..self.0.retrier.silence_start_times.len();
        indexes.map(|index| self.get_store_silence_duration(index)).max().unwrap_or_default()
    }

    /// For how long every request to the store at `index` has failed or gone unanswered. Throttling counts as an answer.
    pub fn get_store_silence_duration(&self, index: usize) -> Duration {
        let retrier = &self.0.retrier;
        let start_time = *retrier.silence_start_times[index].lock();
        start_time.map_or(Duration::ZERO, |time| retrier.environment.get_monotonic_time() - time)
    }

    pub(crate) fn get_environment(&self) -> &Environment {
        &self.0.retrier.environment
    }

    /// Whether a new data object should have a key in another prefix. It is true for at most half of the prefixes.
    pub fn is_prefix_avoided(&self, key: &str) -> bool {
        self.0.health.is_avoided(key)
    }

    /// Whether an upload to the data prefix of `key` has lately failed. That can be true for every prefix.
    pub fn has_recent_upload_failure(&self, key: &str) -> bool {
        self.0.health.has_recent_failure(key)
    }

    /// Makes new data objects avoid the store at `index`, as after a failed upload to each of its data prefixes.
    pub fn avoid_store(&self, index: usize) {
        for prefix_index in 0..crate::layout::DATA_PREFIX_COUNT {
            let prefix = format!("data-{prefix_index}/");
            if self.get_backend().locate_endpoints(crate::KeySelection::Prefix(&prefix))[..] == [index] {
                self.0.health.record_failed_upload(&prefix);
            }
        }
    }

    /// Runs `request` for `key`, but fails with `Unavailable` as soon as the data prefix of `key` is known to be
    /// slow. Background work uses it to release its permits.
    pub async fn run_unless_slow<T>(&self, key: &str, request: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.0.health.wait_until_slow(key) => {
                Err(format_error!(Unavailable, "the store prefix of [{key}] does not answer probes"))
            }
            result = request => result,
        }
    }

    /// Reads a whole object at high priority. Returns `None` if it does not exist.
    pub async fn get_object(&self, key: &str) -> Result<Option<StoredObject>> {
        self.get_object_with_options(key, ReadOptions::default()).await
    }

    pub async fn get_object_with_options(
        &self,
        key: &str,
        options: ReadOptions,
    ) -> Result<Option<StoredObject>> {
        match self.read_object(key, None, options).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reads exactly `range`. Fails with `NotFound` if the object is missing, `Corrupt` if it ends before the
    /// range does, `Overloaded` if the prefix stays throttled or its queue is full, and `Unavailable` otherwise.
    pub async fn get_range(&self, key: &str, range: Range<u64>, options: ReadOptions) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let bytes = self.read_object(key, Some(range.clone()), options).await?.bytes;
        if bytes.len() as u64 != range.end - range.start {
            return Err(format_error!(
                Corrupt,
                "object [{key}] has only {} bytes in range {range:?}",
                bytes.len()
            ));
        }
        Ok(bytes)
    }

    /// [`Self::get_range`] of data object `number`, whose key is `key`. A range of a split object may span parts.
    pub async fn get_data_range(
        &self,
        key: &str,
        number: u64,
        range: Range<u64>,
        options: ReadOptions,
    ) -> Result<Bytes> {
        if number < FIRST_SPLIT_NUMBER {
            return self.get_range(key, range, options).await;
        }
        let read_part = |part: u64| async move {
            let start = part * PART_BYTES;
            let part_range = range.start.saturating_sub(start)..(range.end - start).min(PART_BYTES);
            self.get_range(&format_part_key(key, part), part_range, options).await
        };
        let parts =
            try_join_all((range.start / PART_BYTES..range.end.div_ceil(PART_BYTES)).map(read_part)).await?;
        Ok(if let [part] = &parts[..] { part.clone() } else { parts.concat().into() })
    }

    /// Whether this node's reads of the prefix of the data object `key` are being throttled or queued.
    pub fn are_reads_saturated(&self, key: &str) -> bool {
        let Inner { retrier, budgets, .. } = &*self.0;
        let budget = budgets.get_budget(key);
        budget.is_throttled(retrier.environment.get_monotonic_time())
            || budget.has_waiters()
            || self.are_reads_paced()
    }

    /// Whether data reads are queued because the store allows this node only a few dozen a second.
    pub fn are_reads_paced(&self) -> bool {
        self.0.pacer.has_waiters()
    }

    async fn read_object(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        options: ReadOptions,
    ) -> Result<StoredObject> {
        let Inner { backend, retrier, budgets, pacer, read_latency, .. } = &*self.0;
        let (environment, prefix_index) = (&retrier.environment, parse_data_prefix(key));
        let budget = budgets.get_budget(key);
        let mut plan =
            retrier.create_plan(key, read_latency, range.as_ref().map_or(0, |range| range.end - range.start));
        plan.budget = Some(&budget);
        plan.is_duplicated = options.is_duplicated;
        plan.is_scan_read = options.priority == ReadPriority::Normal;
        if range.is_none() && prefix_index.is_some() {
            plan.deadline = environment.get_monotonic_time() + WHOLE_DATA_OBJECT_TIMEOUT;
        }
        let acquire_permit = async {
            if prefix_index.is_some() {
                pacer.wait_before_read(environment, options.priority).await?;
            }
            budget.acquire_permit(options.priority).await
        };
        let permit = environment.run_until(plan.deadline, acquire_permit).await;
        let Some(_permit) = permit.flatten() else {
            return Err(format_error!(
                Overloaded,
                "cannot read [{key}]: too many reads are queued for its prefix"
            ));
        };
        let send_read = || async {
            let result = backend.get_object(key, range.clone()).await;
            match (&result, prefix_index) {
                (Ok(_), Some(_)) => pacer.record_success(),
                (Err(BackendError::Throttled), Some(index)) => pacer.record_throttling(
                    index,
                    budget.is_at_lowest_limit(),
                    environment.get_monotonic_time(),
                ),
                _ => {}
            }
            result
        };
        let result = retrier.run_request(&plan, send_read).await;
        result.map_err(|error| convert_read_error(error, key))
    }

    /// Lists every key that starts with `prefix` and is greater than `start_after`, in order. The pages are
    /// not one snapshot: the result has every key that existed throughout the call, and may have others.
    pub async fn list_objects(&self, prefix: &str, start_after: Option<&str>) -> Result<Vec<ObjectMetadata>> {
        let mut objects: Vec<ObjectMetadata> = Vec::new();
        loop {
            let last_key = objects.last().map(|object| object.key.as_str()).or(start_after);
            let page = self.list_page(prefix, last_key).await?;
            objects.extend(page.objects);
            if !page.is_truncated {
                return Ok(objects);
            }
        }
    }

    /// The first page of [`Self::list_objects`].
    pub async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> Result<ListPage> {
        let Inner { backend, retrier, batch_latency, .. } = &*self.0;
        let plan = retrier.create_plan(prefix, batch_latency, 0);
        let page = retrier.run_request(&plan, || backend.list_page(prefix, start_after)).await;
        page.map_err(|error| convert_read_error(error, prefix))
    }

    /// The shards that have a head or a claim marker.
    pub async fn list_claimed_shards(&self) -> Result<BTreeSet<ShardId>> {
        let listings =
            try_join_all([HEADS_PREFIX, CLAIMS_PREFIX].map(|prefix| self.list_objects(prefix, None)));
        let parse_shard = |object: &ObjectMetadata| match parse_key(&object.key)? {
            ParsedKey::Head { shard } | ParsedKey::Claim { shard } => Some(shard),
            _ => None,
        };
        Ok(listings.await?.iter().flatten().filter_map(parse_shard).collect())
    }

    /// Writes an immutable object. A repeated attempt may take effect after the call has returned, so `key`
    /// must never be given other content.
    pub async fn put_object(&self, key: &str, body: Vec<Bytes>) -> Result<()> {
        self.send_put(key, body, u32::MAX).await
    }

    /// [`Self::put_object`] for a data object that the caller renames after an error. It fails early if the prefix
    /// of `key` is slow or throttles it twice.
    pub async fn put_renamable_object(&self, key: &str, body: Vec<Bytes>) -> Result<()> {
        let result = tokio::select! {
            biased;
            result = self.run_unless_slow(key, self.send_put(key, body, 2)) => result,
            () = self.wait_until_uploads_hang(key) => {
                Err(format_error!(Unavailable, "the store prefix of [{key}] does not answer uploads"))
            }
        };
        result.inspect_err(|_| self.0.health.record_failed_upload(key))
    }

    /// Uploads of data are not hedged while `is_congested`, since a second copy would slow the first.
    pub fn set_upload_congestion(&self, is_congested: bool) {
        self.0.retrier.is_upload_congested.store(is_congested, Ordering::Relaxed);
    }

    pub(crate) fn is_upload_congested(&self) -> bool {
        self.0.retrier.is_upload_congested.load(Ordering::Relaxed)
    }

    pub(crate) fn get_stalled_uploads(&self) -> &StalledUploads {
        &self.0.metered_backend.stalled_uploads
    }

    /// Whether some store has rejected a delete, as it does without `s3:DeleteObject`, and accepted none since.
    pub fn are_deletes_rejected(&self) -> bool {
        self.0.metered_backend.are_deletes_rejected()
    }

    /// Whether a put or a swap has failed, other than by throttling, since the last call.
    pub fn take_upload_failure(&self) -> bool {
        self.0.has_upload_failed.swap(false, Ordering::Relaxed)
    }

    fn record_upload_error(&self, error: BackendError, key: &str) -> Error {
        self.0.has_upload_failed.fetch_or(error != BackendError::Throttled, Ordering::Relaxed);
        convert_write_error(error, key)
    }

    async fn send_put(&self, key: &str, body: Vec<Bytes>, max_throttled_count: u32) -> Result<()> {
        let Inner { backend, retrier, write_latency, .. } = &*self.0;
        let mut plan = match key.starts_with(crate::layout::HEAD_COPIES_PREFIX) {
            true => retrier.create_swap_plan(key, write_latency, count_bytes(&body)),
            false => retrier.create_plan(key, write_latency, count_bytes(&body)),
        };
        plan.max_throttled_count = max_throttled_count;
        plan.is_data_upload = crate::layout::parse_data_prefix(key).is_some();
        let result =
            retrier.run_request(&plan, || backend.put_object(key, body.clone(), PutCondition::None)).await;
        result.map(drop).map_err(|error| self.record_upload_error(error, key))
    }

    /// Creates `key` unless it exists. After an error, call it again with the same `body` to learn the outcome.
    pub async fn put_if_absent(&self, key: &str, body: Vec<Bytes>) -> Result<CreateOutcome> {
        Ok(match self.compare_and_swap(key, None, body).await? {
            SwapOutcome::Swapped(_) => CreateOutcome::Created,
            // `current` is never `None` when no ETag was expected.
            SwapOutcome::Conflict(current) => {
                CreateOutcome::AlreadyExists(current.map(|object| object.bytes).unwrap_or_default())
            }
        })
    }

    /// Replaces the object whose ETag is `expected`, or creates it if `expected` is `None`.
    ///
    /// The call recognises its own success by content, so `body` must differ from every earlier content of
    /// `key` (a counter) and from what any other writer could send (the writer's id). An unanswered request is
    /// resent until the ETag has changed. After an error the swap may still take effect at any time: call
    /// again with the same arguments to decide it.
    pub async fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<ETag>,
        body: Vec<Bytes>,
    ) -> Result<SwapOutcome> {
        let Inner { backend, retrier, write_latency, .. } = &*self.0;
        let condition = expected.clone().map_or(PutCondition::IfAbsent, PutCondition::IfMatch);
        let send_swap = || async {
            match backend.put_object(key, body.clone(), condition.clone()).await {
                Err(BackendError::PreconditionFailed) => {}
                result => return result.map(SwapOutcome::Swapped),
            }
            let current = match backend.get_object(key, None).await {
                Err(BackendError::NotFound) => None,
                result => Some(result?),
            };
            match current {
                Some(object) if is_same_content(&object.bytes, &body) => {
                    Ok(SwapOutcome::Swapped(object.etag))
                }
                // The condition is true again, so an unanswered attempt could still take effect.
                _ if current.as_ref().map(|object| &object.etag) == expected.as_ref() => {
                    Err(BackendError::Race)
                }
                _ => Ok(SwapOutcome::Conflict(current)),
            }
        };
        let plan = retrier.create_swap_plan(key, write_latency, count_bytes(&body));
        retrier.run_request(&plan, send_swap).await.map_err(|error| self.record_upload_error(error, key))
    }

    /// Deletes any number of keys; missing ones count as deleted. A repeated attempt may take effect after the
    /// call has returned, so a deleted key must never be needed again.
    pub async fn delete_objects(&self, keys: &[String]) -> Result<()> {
        let Inner { backend, retrier, batch_latency, .. } = &*self.0;
        for batch in keys.chunks(MAX_KEYS_PER_REQUEST) {
            let plan = retrier.create_plan(&batch[0], batch_latency, 0);
            retrier.run_request(&plan, || backend.delete_objects(batch)).await.map_err(|error| {
                format_error!(
                    OutcomeUnknown,
                    "cannot delete {} keys from [{}] on: {error}",
                    batch.len(),
                    batch[0]
                )
            })?;
        }
        Ok(())
    }
}
