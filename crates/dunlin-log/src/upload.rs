//! Starts slots and handles their responses.
//!
//! A failed slot is not retried, because the next slot holds its records too. Only when the window is full
//! is each stripe's highest slot sent again.
//!
//! Attempts share the bandwidth, so all may time out although one alone would finish. The first to time out therefore
//! continues, outside the pacing, until its records are confirmed. Of several large, slow transfers only the oldest keeps
//! running beside a new attempt, and its success cancels the others, which repeat its records. The next upload
//! runs alone for as long as that transfer's rate suggests.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::{BackendError, PutCondition, layout};
use futures::future::{abortable, join_all, pending};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::format::is_marker;
use crate::gap_check::check_after_gap;
use crate::pacing::{MAX_STALL_INTERVAL, MIN_CANCELLED_BYTES, PendingAttempt, compute_upload_interval};
use crate::prefixes::find_avoidable_store;
use crate::state::SlotUpload;
use crate::upload_health::UploadOutcome;
use crate::writer::Stream;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// In bytes a second: the transfer rate below which an upload times out.
const TIMEOUT_RATE: f64 = 100e3;
/// The same for the one upload that continues: 32 KiB/s, shared with up to five attempts.
const OVERDUE_TIMEOUT_RATE: f64 = 32_768.0 / 6.0;

/// An upload of this length that runs for `PROBE_DELAY` is judged by `probe_stripe` before its first timeout.
const MIN_PROBED_BYTES: u64 = 64 << 10;
const PROBE_DELAY: Duration = Duration::from_secs(3);
/// A probe's duration at `TIMEOUT_RATE`. If one exceeds the store's latency by less just before an upload's timeout,
/// a low bandwidth does not explain that timeout, so it counts.
const FAST_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// A higher latency may be the queueing delay of a saturated link, so it counts as this.
const MAX_PROBE_LATENCY: Duration = Duration::from_millis(300);
const LATENCY_SAMPLE_COUNT: u32 = 3;
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// For a stream whose stripes are both in the store of `meta/`, where only a single prefix can refuse uploads alone.
const RECORD_STORE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The duration of a smaller upload is attributed to latency, which concurrent attempts do not raise.
const MIN_SLOW_TRANSFER_BYTES: u64 = 1_000_000;
/// Multiplies the duration that the last slow transfer predicts, since a commit may take half of the bandwidth.
const EXPECTED_DURATION_FACTOR: f64 = 2.5;

/// Whether `attempt` may be limited by bandwidth.
fn is_slow_transfer(attempt: &PendingAttempt, now: MonotonicTime) -> bool {
    attempt.byte_count >= MIN_SLOW_TRANSFER_BYTES && now - attempt.start_time >= MAX_STALL_INTERVAL
}

pub(crate) async fn run_uploads(stream: &Stream) {
    let environment = &stream.environment;
    let mut attempts = FuturesUnordered::new();
    let mut pending_attempts = Vec::<PendingAttempt>::new();
    let (mut overdue_uploads, mut overdue_slot) = (FuturesUnordered::new(), 0);
    let mut last_start_time = MonotonicTime::default();
    let mut expected_seconds_per_byte = 0.0;
    loop {
        let now = environment.get_monotonic_time();
        let interval = {
            let mut state = stream.state.lock();
            if overdue_slot <= state.confirmed.slot {
                overdue_uploads.clear();
            }
            state.has_overdue_upload = !overdue_uploads.is_empty();
            let oldest_attempt = pending_attempts.iter().find(|attempt| attempt.slot > state.confirmed.slot);
            state.oldest_attempt_time = oldest_attempt.map(|attempt| attempt.start_time);
            compute_upload_interval(&stream.config, &state, &pending_attempts, now)
        };
        let start_time = interval.filter(|_| !stream.is_fenced()).map(|interval| last_start_time + interval);
        if start_time.is_some_and(|start_time| start_time <= now) {
            let prepared = stream.state.lock().prepare_upload(stream.id);
            let upload = match prepared {
                Ok(upload) => upload,
                Err(error) => return stream.mark_fenced(&error.message),
            };
            let (slot, byte_count) = (upload.extent.slot, upload.extent.get_byte_count());
            let timeout = ATTEMPT_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / TIMEOUT_RATE);
            last_start_time = now;
            let confirmed_slot = stream.state.lock().confirmed.slot;
            let slow_transfers = pending_attempts.iter().filter(|attempt| {
                attempt.slot > confirmed_slot
                    && is_slow_transfer(attempt, now)
                    && !attempt.request.is_aborted()
            });
            slow_transfers
                .skip(1)
                .filter(|attempt| attempt.byte_count >= MIN_CANCELLED_BYTES)
                .for_each(|attempt| attempt.request.abort());
            let (request, abort_handle) = abortable(upload_slot(stream, upload));
            pending_attempts.push(PendingAttempt {
                slot,
                stripe: layout::get_stripe(stream.id, slot),
                byte_count,
                start_time: now,
                expected_duration: Duration::from_secs_f64(
                    std::mem::take(&mut expected_seconds_per_byte) * byte_count as f64,
                ),
                request: abort_handle,
            });
            attempts.push(async move {
                let mut request = Box::pin(async {
                    match request.await {
                        Ok(outcome) => outcome,
                        Err(_) => pending().await,
                    }
                });
                let (mut is_probed, mut has_fast_probe) = (false, false);
                let probe = async {
                    environment.sleep(PROBE_DELAY).await;
                    Box::pin(probe_stripe(stream, slot, now)).await;
                    is_probed = true;
                    has_fast_probe = Box::pin(probe_bandwidth(stream, slot, now, timeout)).await;
                    pending().await
                };
                let outcome = tokio::select! {
                    biased;
                    outcome = environment.run_with_timeout(timeout, &mut request) => outcome,
                    outcome = probe, if byte_count >= MIN_PROBED_BYTES => outcome,
                };
                let is_timeout_ignored = is_probed && !has_fast_probe;
                if outcome.is_some() || !is_timeout_ignored {
                    record_outcome(stream, slot, now, outcome.unwrap_or(UploadOutcome::Failed));
                }
                if outcome.is_none() && has_fast_probe {
                    // The upload may still succeed, so its writes keep waiting unless their shards move.
                    mark_slow_slot(stream, slot);
                }
                let continue_upload = async move {
                    let timeout = Duration::from_secs_f64(byte_count as f64 / OVERDUE_TIMEOUT_RATE);
                    let outcome = environment.run_with_timeout(timeout, request).await;
                    if outcome.is_some() || is_timeout_ignored {
                        record_outcome(stream, slot, now, outcome.unwrap_or(UploadOutcome::Failed));
                    }
                    outcome
                };
                (now, outcome, outcome.is_none().then_some(continue_upload))
            });
            continue;
        }
        let (attempt, outcome) = tokio::select! {
            biased;
            Some((start_time, outcome, overdue_upload)) = attempts.next() => {
                let attempt = pending_attempts.extract_if(.., |attempt| attempt.start_time == start_time).next();
                let Some(attempt) = attempt.filter(|attempt| !attempt.request.is_aborted()) else { continue };
                if let Some(upload) = overdue_upload.filter(|_| overdue_uploads.is_empty()) {
                    overdue_slot = attempt.slot;
                    overdue_uploads.push(async move { (attempt, upload.await) });
                    continue;
                }
                (attempt, outcome)
            }
            Some(completion) = overdue_uploads.next() => completion,
            () = stream.upload_signal.notified() => continue,
            () = async { environment.sleep_until(start_time.unwrap_or(now)).await }, if start_time.is_some() => continue,
        };
        let (state, now) = (stream.state.lock(), environment.get_monotonic_time());
        let is_rate_sample = outcome == Some(UploadOutcome::Succeeded)
            && is_slow_transfer(&attempt, now)
            && state.confirmed.slot == attempt.slot
            && attempt.start_time >= state.outage_end_time;
        drop(state);
        if is_rate_sample {
            expected_seconds_per_byte = EXPECTED_DURATION_FACTOR * (now - attempt.start_time).as_secs_f64()
                / attempt.byte_count as f64;
            let repeats =
                pending_attempts.extract_if(.., |attempt| attempt.byte_count >= MIN_CANCELLED_BYTES);
            repeats.for_each(|attempt| attempt.request.abort());
        }
    }
}

/// Lets a stream without uploads detect that one stripe refuses them. A failure of both stripes is not
/// reported: no successor could fence the stream, and its shards still serve reads.
pub(crate) async fn run_idle_probes(stream: &Stream) {
    let find_store =
        |stripe| find_avoidable_store(&stream.store, layout::get_log_prefix_index(stream.id, stripe));
    let uses_other_store = layout::list_stripes(stream.id).find_map(find_store).is_some();
    loop {
        let confirmed_slot = stream.state.lock().confirmed.slot;
        let is_frequent = uses_other_store || stream.state.lock().has_failed_idle_probe;
        stream
            .environment
            .sleep(if is_frequent { IDLE_PROBE_INTERVAL } else { RECORD_STORE_PROBE_INTERVAL })
            .await;
        let is_idle = stream.state.lock().confirmed.slot == confirmed_slot;
        let probes = layout::list_stripes(stream.id).filter(|_| is_idle).map(|stripe| {
            stream.store.probe_upload_latency(format_probe_key(stream, stripe as u64), IDLE_PROBE_INTERVAL)
        });
        let results = join_all(probes).await;
        stream.state.lock().has_failed_idle_probe = results.contains(&true) && results.contains(&false);
    }
}

fn format_probe_key(stream: &Stream, slot: u64) -> String {
    format!("log-{}/probe", layout::get_log_prefix_index(stream.id, layout::get_stripe(stream.id, slot)))
}

/// Whether the prefix of `slot` answers a small upload within `timeout`.
async fn send_probe(stream: &Stream, slot: u64, timeout: Duration) -> bool {
    stream.store.probe_upload(format_probe_key(stream, slot), timeout).await
}

/// Whether a small upload to the prefix of `slot` reaches `TIMEOUT_RATE` just before `start_time + timeout`.
async fn probe_bandwidth(stream: &Stream, slot: u64, start_time: MonotonicTime, timeout: Duration) -> bool {
    let environment = &stream.environment;
    let max_duration = MAX_PROBE_LATENCY * (LATENCY_SAMPLE_COUNT + 1) + FAST_PROBE_TIMEOUT;
    environment.sleep_until(start_time + (timeout - max_duration)).await;
    let mut latency = MAX_PROBE_LATENCY;
    for _ in 0..LATENCY_SAMPLE_COUNT {
        let sample_time = environment.get_monotonic_time();
        stream.store.probe_upload_latency(format_probe_key(stream, slot), MAX_PROBE_LATENCY).await;
        latency = latency.min(environment.get_monotonic_time() - sample_time);
    }
    send_probe(stream, slot, latency + FAST_PROBE_TIMEOUT).await
}

/// Tells whether the running upload of `slot` is slow or hung, by a small upload to its prefix.
async fn probe_stripe(stream: &Stream, slot: u64, start_time: MonotonicTime) {
    if !send_probe(stream, slot, ATTEMPT_TIMEOUT).await {
        return record_outcome(stream, slot, start_time, UploadOutcome::Failed);
    }
    mark_slow_slot(stream, slot);
}

fn mark_slow_slot(stream: &Stream, slot: u64) {
    let mut state = stream.state.lock();
    state.slow_slot = state.slow_slot.max(slot);
}

fn record_outcome(stream: &Stream, slot: u64, start_time: MonotonicTime, outcome: UploadOutcome) {
    let (mut state, now) = (stream.state.lock(), stream.environment.get_monotonic_time());
    let is_needed = slot > state.confirmed.slot && start_time >= state.outage_end_time;
    state.upload_health.record_outcome(layout::get_stripe(stream.id, slot), outcome, is_needed, now);
    if state.upload_health.is_stream_failing() {
        state.slow_slot = 0;
    }
}

async fn upload_slot(stream: &Stream, upload: SlotUpload) -> UploadOutcome {
    let key = layout::format_slot_key(stream.id, upload.extent.slot);
    let start_time = stream.environment.get_monotonic_time();
    stream.metrics.upload_count.inc();
    stream.metrics.uploaded_bytes.inc_by(upload.extent.get_byte_count());
    match stream.store.get_backend().put_object(&key, upload.parts, PutCondition::IfAbsent).await {
        Ok(_) => {}
        // The slot holds a fence, or an earlier attempt of this upload.
        Err(BackendError::PreconditionFailed) => match stream.store.get_object(&key).await {
            Ok(Some(object)) if is_marker(object.bytes.len() as u64) => {
                stream.mark_fenced("met a fence");
                return UploadOutcome::Failed;
            }
            Ok(Some(_)) => {}
            Ok(None) | Err(_) => return UploadOutcome::Failed,
        },
        Err(error) => {
            tracing::debug!(key, %error, "log upload is unconfirmed");
            return if error == BackendError::Throttled {
                UploadOutcome::Throttled
            } else {
                UploadOutcome::Failed
            };
        }
    }
    let duration = stream.environment.get_monotonic_time() - start_time;
    check_after_gap(stream).await;
    let (mut state, now) = (stream.state.lock(), stream.environment.get_monotonic_time());
    state.upload_duration.add_sample(duration, now);
    if !stream.is_fenced() {
        state.confirm_slot(upload.extent, now);
    }
    UploadOutcome::Succeeded
}
