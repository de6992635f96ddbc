//! Starts slots and handles their responses.
//!
//! A failed slot is not retried, because the next slot holds its records too. Only when the window is full
//! is each stripe's highest slot sent again.
//!
//! Attempts share the bandwidth, so all may time out although one alone would finish. The first to time out therefore
//! continues, outside the pacing, until its records are confirmed.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::{BackendError, PutCondition, layout};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::format::is_marker;
use crate::pacing::{PendingAttempt, compute_upload_interval};
use crate::state::SlotUpload;
use crate::upload_health::UploadOutcome;
use crate::writer::Stream;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// In bytes a second: the transfer rate below which an upload times out.
const TIMEOUT_RATE: f64 = 100e3;
/// The same for the one upload that continues: 32 KiB/s, shared with up to five attempts.
const OVERDUE_TIMEOUT_RATE: f64 = 32_768.0 / 6.0;

pub(crate) async fn run_uploads(stream: &Stream) {
    let environment = &stream.environment;
    let mut attempts = FuturesUnordered::new();
    let mut pending_attempts = Vec::<PendingAttempt>::new();
    let (mut overdue_uploads, mut overdue_slot) = (FuturesUnordered::new(), 0);
    let mut last_start_time = MonotonicTime::default();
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
            pending_attempts.push(PendingAttempt {
                slot,
                stripe: layout::get_stripe(stream.id, slot),
                byte_count,
                start_time: now,
            });
            attempts.push(async move {
                let mut request = Box::pin(upload_slot(stream, upload));
                let outcome = environment.run_with_timeout(timeout, &mut request).await;
                record_outcome(stream, slot, now, outcome.unwrap_or(UploadOutcome::Failed));
                let continue_upload = async move {
                    let timeout = Duration::from_secs_f64(byte_count as f64 / OVERDUE_TIMEOUT_RATE);
                    if let Some(outcome) = environment.run_with_timeout(timeout, request).await {
                        record_outcome(stream, slot, now, outcome);
                    }
                };
                (now, slot, outcome.is_none().then_some(continue_upload))
            });
            continue;
        }
        tokio::select! {
            biased;
            Some((start_time, slot, overdue_upload)) = attempts.next() => {
                pending_attempts.retain(|attempt| attempt.start_time != start_time);
                if let Some(upload) = overdue_upload.filter(|_| overdue_uploads.is_empty()) {
                    overdue_slot = slot;
                    overdue_uploads.push(upload);
                }
            }
            Some(()) = overdue_uploads.next() => {}
            () = stream.upload_signal.notified() => {}
            () = async { environment.sleep_until(start_time.unwrap_or(now)).await }, if start_time.is_some() => {}
        }
    }
}

fn record_outcome(stream: &Stream, slot: u64, start_time: MonotonicTime, outcome: UploadOutcome) {
    let (mut state, now) = (stream.state.lock(), stream.environment.get_monotonic_time());
    let is_needed = slot > state.confirmed.slot && start_time >= state.outage_end_time;
    state.upload_health.record_outcome(layout::get_stripe(stream.id, slot), outcome, is_needed, now);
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
    let (mut state, now) = (stream.state.lock(), stream.environment.get_monotonic_time());
    state.upload_duration.add_sample(now - start_time, now);
    if !stream.is_fenced() {
        state.confirm_slot(upload.extent, now);
    }
    UploadOutcome::Succeeded
}
