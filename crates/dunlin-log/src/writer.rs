//! The handle through which an indexer writes its stream.
//!
//! Invariant: once the writer is fenced it confirms nothing further, starts no request, and fails every
//! waiter. Every method is cancellation safe.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use dunlin_core::{Environment, Epoch, MonotonicTime, Result, ShardId, StreamId, TaskGuard, format_error};
use dunlin_store::{Store, layout};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::format::ShardTail;
use crate::gap_check::{GapCheck, TakeoverDetector, check_after_gap};
use crate::pacing::CONGESTED_UPLOAD_DURATION;
use crate::prefixes::{find_avoidable_store, generate_stream_id};
use crate::state::WriterState;
use crate::{LogMetrics, LogPayload, LogPosition, prefix_probes, probe, truncation, upload};

/// A longer gap between the starts of two successful probes was an outage.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct LogConfig {
    /// The least time between the starts of two slots. It rises with the write rate, since repeats then cost more.
    pub slot_interval: RangeInclusive<Duration>,
    /// The rate of compressed bytes at which `slot_interval` reaches its end.
    pub busy_bytes_per_second: f64,
    /// With nothing new to send, unconfirmed records are repeated in another slot after this long.
    pub repeat_interval: Duration,
    /// Uploads overlap only while their objects total at most this.
    pub max_overlapping_bytes: u64,
    pub probe_interval: Duration,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            slot_interval: Duration::from_millis(35)..=Duration::from_millis(60),
            busy_bytes_per_second: 1e6,
            repeat_interval: Duration::from_millis(125),
            max_overlapping_bytes: 24 << 20,
            probe_interval: Duration::from_millis(200),
        }
    }
}

/// What the handle and its background tasks share.
pub(crate) struct Stream {
    pub id: StreamId,
    pub environment: Environment,
    pub store: Store,
    pub config: LogConfig,
    pub metrics: LogMetrics,
    pub state: Mutex<WriterState>,
    pub gap_check: GapCheck,
    /// The distinct stores for whose failure earlier streams were replaced, the latest first.
    failed_store_indexes: Vec<usize>,
    /// The start of the latest probe that found no seal marker, in nanoseconds.
    confirmation_nanos: AtomicU64,
    /// When that probe ended, in nanoseconds.
    response_nanos: AtomicU64,
    /// Written only while `state` is locked.
    is_fenced: AtomicBool,
    fenced_signal: Notify,
    pub upload_signal: Notify,
    pub probe_signal: Notify,
    pub truncation_signal: Notify,
}

impl Stream {
    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Acquire)
    }

    pub fn mark_fenced(&self, cause: &str) {
        let mut state = self.state.lock();
        if !self.is_fenced.swap(true, Ordering::AcqRel) {
            tracing::info!(stream = %self.id, cause, "log stream ended");
        }
        state.discard_pending();
        self.fenced_signal.notify_waiters();
    }

    pub async fn wait_until_fenced(&self) {
        let notified = self.fenced_signal.notified();
        if !self.is_fenced() {
            notified.await;
        }
    }

    pub fn record_confirmation(&self, stripe: usize, probe_start_time: MonotonicTime) {
        let mut state = self.state.lock();
        state.probe_times[stripe] = state.probe_times[stripe].max(probe_start_time);
        if probe_start_time - self.get_last_confirmation_time() > MIN_OUTAGE_DURATION {
            state.outage_end_time = probe_start_time;
            state.upload_health = Default::default();
            self.upload_signal.notify_one();
        }
        if probe_start_time > self.get_last_confirmation_time() {
            self.response_nanos
                .store(self.environment.get_monotonic_time().0.as_nanos() as u64, Ordering::Release);
            self.confirmation_nanos.store(probe_start_time.0.as_nanos() as u64, Ordering::Release);
        }
        state.ownership_waiters.wake_below(probe_start_time);
    }

    fn get_last_confirmation_time(&self) -> MonotonicTime {
        MonotonicTime(Duration::from_nanos(self.confirmation_nanos.load(Ordering::Acquire)))
    }

    fn is_ownership_confirmed(&self, since: MonotonicTime) -> bool {
        self.get_last_confirmation_time() > since && !self.is_fenced()
    }

    pub async fn confirm_ownership(&self, since: MonotonicTime) -> Result<()> {
        if self.is_ownership_confirmed(since) {
            return Ok(());
        }
        let create_error = || format_error!(NotOwner, "log stream {} is sealed", self.id);
        let receiver = {
            let mut state = self.state.lock();
            if self.is_fenced() {
                return Err(create_error());
            }
            if self.is_ownership_confirmed(since) {
                return Ok(());
            }
            state.ownership_waiters.add_waiter(since)
        };
        self.probe_signal.notify_one();
        receiver.await.map_err(|_| create_error())
    }
}

/// The background tasks end when the stream is fenced or the last clone is dropped.
#[derive(Clone)]
pub struct LogWriter {
    stream: Arc<Stream>,
    _task: Arc<TaskGuard>,
}

impl LogWriter {
    /// Starts a new stream. It writes nothing until a record or barrier is appended.
    pub fn start(environment: &Environment, store: &Store, config: LogConfig, metrics: LogMetrics) -> Self {
        let id = generate_stream_id(environment, store, &[], &[], &[]);
        Self::start_stream(id, Vec::new(), environment, store, config, metrics)
    }

    /// The stripe whose probes lag behind the other's, or else the one whose uploads alone fail, if any. `None` too
    /// if at most one prefix works, since no other stream would do better.
    pub fn find_lagging_stripe(&self) -> Option<usize> {
        let state = self.stream.state.lock();
        if state.prefixes.failing_indexes.len() as u64 + 1 >= layout::LOG_PREFIX_COUNT {
            return None;
        }
        let list_stripes = || layout::list_stripes(self.stream.id);
        (list_stripes().find(|&stripe| state.is_lagging(stripe)))
            .or_else(|| list_stripes().find(|&stripe| state.upload_health.is_stripe_failing(stripe)))
    }

    /// Whether every upload has failed for some seconds, other than by throttling.
    pub fn has_failing_uploads(&self) -> bool {
        self.stream.state.lock().upload_health.is_stream_failing()
    }

    /// Whether neither prefix of the stream accepts uploads, while another does.
    pub fn is_blocked(&self) -> bool {
        self.stream.state.lock().prefixes.is_blocked()
    }

    /// When a prefix of the stream last answered one of the small uploads that accompany a stalled one.
    pub fn get_upload_response_time(&self) -> MonotonicTime {
        self.stream.state.lock().prefixes.response_time
    }

    /// Whether an upload that has timed out is still running, and may only be slow.
    pub fn has_overdue_upload(&self) -> bool {
        self.stream.state.lock().has_overdue_upload
    }

    /// Whether the unconfirmed records wait for bandwidth: their upload is slow, and a small one has succeeded.
    pub fn has_slow_upload(&self) -> bool {
        let state = self.stream.state.lock();
        state.slow_slot > state.confirmed.slot
    }

    /// Whether the last upload to some stripe has failed. Further uploads would show whether that lasts.
    pub fn has_recent_upload_failure(&self) -> bool {
        let state = self.stream.state.lock();
        state.upload_health.has_recent_failure() || state.has_failed_idle_probe
    }

    /// The store of `slow_stripe`, unless it has served a read that the stripe has not. Reads are no evidence about
    /// failing uploads.
    fn find_failing_store(&self, slow_stripe: usize) -> Option<usize> {
        let Stream { id, store, state, .. } = &*self.stream;
        find_avoidable_store(store, layout::get_log_prefix_index(*id, slow_stripe)).filter(|_| {
            let state = state.lock();
            state.store_probe_times[slow_stripe] <= state.probe_times[slow_stripe]
        })
    }

    /// Whether `slow_stripe` is in a failing store for which no earlier stream was replaced.
    pub fn is_first_store_failure(&self, slow_stripe: usize) -> bool {
        self.find_failing_store(slow_stripe)
            .is_some_and(|index| !self.stream.failed_store_indexes.contains(&index))
    }

    /// Starts a new stream that does not use the prefix of this one's `slow_stripe`. It avoids that prefix's whole store
    /// if that is failing, and the stores that earlier streams have left.
    pub fn start_replacement(&self, slow_stripe: usize) -> Self {
        self.replace_stripes(&[slow_stripe])
    }

    /// As [`Self::start_replacement`] for both stripes.
    pub fn start_disjoint_replacement(&self) -> Self {
        self.replace_stripes(&Vec::from_iter(layout::list_stripes(self.stream.id)))
    }

    fn replace_stripes(&self, stripes: &[usize]) -> Self {
        let Stream { id, environment, store, config, metrics, state, .. } = &*self.stream;
        let mut failed_store_indexes = self.stream.failed_store_indexes.clone();
        for index in stripes.iter().filter_map(|&stripe| self.find_failing_store(stripe)) {
            failed_store_indexes.retain(|&other| other != index);
            failed_store_indexes.insert(0, index);
            // A shard moves to the new stream only after two fast commits.
            failed_store_indexes.iter().for_each(|&index| store.avoid_store(index));
        }
        let slow_indexes =
            Vec::from_iter(stripes.iter().map(|&stripe| layout::get_log_prefix_index(*id, stripe)));
        let failing_indexes = state.lock().prefixes.failing_indexes.clone();
        let id =
            generate_stream_id(environment, store, &slow_indexes, &failing_indexes, &failed_store_indexes);
        Self::start_stream(id, failed_store_indexes, environment, store, config.clone(), metrics.clone())
    }

    fn start_stream(
        id: StreamId,
        failed_store_indexes: Vec<usize>,
        environment: &Environment,
        store: &Store,
        config: LogConfig,
        metrics: LogMetrics,
    ) -> Self {
        let stream = Arc::new(Stream {
            id,
            environment: environment.clone(),
            store: store.clone(),
            config,
            state: Mutex::new(WriterState::new(metrics.appended_bytes.clone())),
            metrics,
            gap_check: GapCheck::default(),
            failed_store_indexes,
            confirmation_nanos: AtomicU64::new(0),
            response_nanos: AtomicU64::new(0),
            is_fenced: AtomicBool::new(false),
            fenced_signal: Notify::new(),
            upload_signal: Notify::new(),
            probe_signal: Notify::new(),
            truncation_signal: Notify::new(),
        });
        let task_stream = stream.clone();
        let task = environment.spawn_guarded_task(async move {
            let stream = &*task_stream;
            let tasks = futures::future::join5(
                upload::run_uploads(stream),
                upload::run_idle_probes(stream),
                prefix_probes::run_prefix_probes(stream),
                probe::run_probes(stream),
                truncation::run_truncation(stream),
            );
            futures::future::select(pin!(stream.wait_until_fenced()), pin!(tasks)).await;
        });
        Self { stream, _task: Arc::new(task) }
    }

    pub fn get_stream_id(&self) -> StreamId {
        self.stream.id
    }

    /// Appends a record after all earlier ones. The caller bounds [`Self::get_unconfirmed_bytes`].
    pub fn append(
        &self,
        shard: ShardId,
        epoch: Epoch,
        metadata: Vec<u8>,
        payload: LogPayload,
    ) -> LogPosition {
        let mut state = self.stream.state.lock();
        // Otherwise the upload task already waits for the start of the next slot.
        let is_first_unsent = !state.has_unsent_positions();
        let position = state.take_position();
        if self.is_fenced() {
            return position;
        }
        match state.append_record(ShardTail { shard, epoch, position }, metadata.into(), payload) {
            Ok(()) if is_first_unsent => self.stream.upload_signal.notify_one(),
            Ok(()) => {}
            Err(error) => {
                // The position must never be confirmed, so the state stays locked until it cannot be.
                self.stream.is_fenced.store(true, Ordering::Release);
                drop(state);
                tracing::error!(%error, "cannot encode a log record");
                self.stop();
            }
        }
        position
    }

    /// A position that becomes durable only through a slot that starts after this call.
    pub fn create_barrier(&self) -> LogPosition {
        let position = self.stream.state.lock().take_position();
        self.stream.upload_signal.notify_one();
        position
    }

    /// Starts an empty slot unless the stream has a position already.
    pub fn start_first_slot(&self) {
        let mut state = self.stream.state.lock();
        if state.next_position == LogPosition::default() {
            state.take_position();
            self.stream.upload_signal.notify_one();
        }
    }

    /// Returns once the stream has a data slot. A head may name the stream from then on.
    pub async fn confirm_first_slot(&self) -> Result<()> {
        self.start_first_slot();
        self.wait_until_durable(LogPosition::default()).await
    }

    pub fn get_next_position(&self) -> LogPosition {
        self.stream.state.lock().next_position
    }

    /// Every position below this one is durable.
    pub fn get_durable_position(&self) -> LogPosition {
        self.stream.state.lock().confirmed.end
    }

    /// The smoothed duration of uploads, or `None` if none has ended recently.
    pub fn get_upload_duration(&self) -> Option<Duration> {
        self.stream.state.lock().upload_duration.get_recent_mean(self.stream.environment.get_monotonic_time())
    }

    /// Whether recent uploads were slow enough that background transfers should yield to them.
    pub fn is_congested(&self) -> bool {
        let (start_time, now) =
            (self.stream.state.lock().oldest_attempt_time, self.stream.environment.get_monotonic_time());
        start_time.is_some_and(|start_time| now - start_time > 2 * CONGESTED_UPLOAD_DURATION)
            || self.get_upload_duration().is_some_and(|duration| duration > CONGESTED_UPLOAD_DURATION)
    }

    /// The bytes of the records that were confirmed in about the last 3 s.
    pub fn get_recently_confirmed_bytes(&self) -> usize {
        self.stream.state.lock().confirmed_bytes.get_bytes(self.stream.environment.get_monotonic_time())
            as usize
    }

    pub fn get_unconfirmed_bytes(&self) -> usize {
        self.stream.state.lock().unconfirmed_bytes
    }

    /// Fails with `OutcomeUnknown` if the stream is fenced first: a successor may still replay the record.
    pub async fn wait_until_durable(&self, position: LogPosition) -> Result<()> {
        let create_error = || {
            format_error!(
                OutcomeUnknown,
                "log stream {} was fenced before the write was confirmed",
                self.stream.id
            )
        };
        let receiver = {
            let mut state = self.stream.state.lock();
            if position < state.confirmed.end {
                return Ok(());
            }
            if self.is_fenced() {
                return Err(create_error());
            }
            state.durability_waiters.add_waiter(position)
        };
        receiver.await.map_err(|_| create_error())
    }

    /// Whether a read of the seal marker that started after `since` found none. It takes no lock.
    pub fn is_ownership_confirmed(&self, since: MonotonicTime) -> bool {
        self.stream.is_ownership_confirmed(since)
    }

    /// Waits until [`Self::is_ownership_confirmed`], without a timeout. Fails with `NotOwner` once fenced.
    pub async fn confirm_ownership(&self, since: MonotonicTime) -> Result<()> {
        self.stream.confirm_ownership(since).await
    }

    /// The start of the latest probe that found no seal marker.
    pub fn get_last_confirmation_time(&self) -> MonotonicTime {
        self.stream.get_last_confirmation_time()
    }

    /// When that probe ended. It stays recent on a slow store, and says nothing about the ownership.
    pub fn get_last_response_time(&self) -> MonotonicTime {
        MonotonicTime(Duration::from_nanos(self.stream.response_nanos.load(Ordering::Acquire)))
    }

    /// Whether a probe has been overdue after `since`. Missing confirmations then say nothing about the store.
    pub fn has_late_probes(&self, since: MonotonicTime) -> bool {
        let state = self.stream.state.lock();
        state.late_probe_time > since || crate::probe::is_probe_overdue(&self.stream, state.probe_start_time)
    }

    /// The start of the latest probe that the store throttled.
    pub fn get_last_throttle_time(&self) -> MonotonicTime {
        self.stream.state.lock().throttle_time
    }

    pub fn is_fenced(&self) -> bool {
        self.stream.is_fenced()
    }

    pub async fn wait_until_fenced(&self) {
        self.stream.wait_until_fenced().await;
    }

    /// After a pause or an outage, `detector` runs before the next slot is confirmed. Only the first call has an effect.
    pub fn set_takeover_detector(&self, detector: TakeoverDetector) {
        let _ = self.stream.gap_check.detector.set(detector);
    }

    /// Runs the takeover detector if a pause or an outage has made that due.
    pub async fn check_after_gap(&self) {
        check_after_gap(&self.stream).await;
    }

    /// Ends the stream as if it had been fenced.
    pub fn stop(&self) {
        self.stream.mark_fenced("stopped by its writer");
    }

    /// Lets the log delete the records below `position`, all of which must be in a confirmed head.
    pub fn truncate(&self, position: LogPosition) {
        let mut state = self.stream.state.lock();
        let previous_slot = state.truncated_slot;
        state.truncate_chain(position);
        if state.truncated_slot > previous_slot {
            self.stream.truncation_signal.notify_one();
        }
    }
}
