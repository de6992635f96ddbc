//! Starts slots and handles their responses.
//!
//! A failed slot is not retried, because the next slot holds its records too. Only when the window is full
//! is each stripe's highest slot sent again.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::{BackendError, PutCondition, layout};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};

use crate::format::is_marker;
use crate::pacing::{PendingAttempt, compute_upload_interval};
use crate::state::SlotUpload;
use crate::upload_health::UploadOutcome;
use crate::writer::Stream;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// In bytes a second: the transfer rate below which an upload times out.
const TIMEOUT_RATE: f64 = 100e3;

pub(crate) async fn run_uploads(stream: &Stream) {
    let environment = &stream.environment;
    let mut attempts = FuturesUnordered::new();
    let mut pending_attempts = Vec::<PendingAttempt>::new();
    let mut last_start_time = MonotonicTime::default();
    loop {
        let now = environment.get_monotonic_time();
        let interval = {
            let mut state = stream.state.lock();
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
            attempts.push(environment.run_with_timeout(timeout, upload_slot(stream, upload)).map(
                move |outcome| {
                    record_outcome(stream, slot, now, outcome.unwrap_or(UploadOutcome::Failed));
                    now
                },
            ));
            continue;
        }
        tokio::select! {
            biased;
            Some(start_time) = attempts.next() => pending_attempts.retain(|attempt| attempt.start_time != start_time),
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
