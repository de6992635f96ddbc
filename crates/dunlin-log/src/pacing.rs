//! Decides when the next slot starts.
//!
//! A record is sent once for each slot that starts before it is confirmed. Invariant: slower uploads never raise that
//! number for long. On a saturated network one upload runs at a time, so each record is sent once.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use futures::future::AbortHandle;

use crate::LogConfig;
use crate::state::WriterState;

/// The least time between attempts while the window is full, and after which a large upload counts as stalled.
const STALL_INTERVAL: Duration = Duration::from_millis(400);
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const MAX_STALL_INTERVAL: Duration = Duration::from_secs(5);
/// Uploads that take longer than this on average miss the latency target anyway, and suggest a saturated network.
pub(crate) const CONGESTED_UPLOAD_DURATION: Duration = Duration::from_millis(270);
/// Socket buffers hold most of a smaller upload, so cancelling it would free little bandwidth.
pub(crate) const MIN_CANCELLED_BYTES: u64 = 8_000_000;
/// Multiplies the interval after a slow repeat of `MIN_CANCELLED_BYTES`, which sends megabytes even if it is cancelled.
const SLOW_REPEAT_INTERVAL_FACTOR: u32 = 4;

pub(crate) struct PendingAttempt {
    pub slot: u64,
    pub stripe: usize,
    pub byte_count: u64,
    pub start_time: MonotonicTime,
    /// Zero unless the previous upload was a slow transfer. The attempt is not repeated earlier.
    pub expected_duration: Duration,
    /// Cancels the request. The attempt remains pending until its timeout, like one that gets no response.
    pub request: AbortHandle,
}

/// A moving average of the durations of successful uploads.
#[derive(Default)]
pub(crate) struct UploadDuration {
    mean: Duration,
    last_sample_time: MonotonicTime,
}

impl UploadDuration {
    const TIME_CONSTANT: Duration = Duration::from_millis(1_500);
    /// With the limit on a sample, it keeps one stall from counting as congestion.
    const MAX_SAMPLE_WEIGHT: f64 = 0.25;

    pub fn add_sample(&mut self, duration: Duration, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.last_sample_time, now);
        let weight = elapsed.div_duration_f64(Self::TIME_CONSTANT).min(Self::MAX_SAMPLE_WEIGHT);
        let duration = duration.min(2 * self.mean.max(CONGESTED_UPLOAD_DURATION));
        self.mean = self.mean.mul_f64(1.0 - weight) + duration.mul_f64(weight);
    }

    pub fn get_recent_mean(&self, now: MonotonicTime) -> Option<Duration> {
        (now - self.last_sample_time < Self::TIME_CONSTANT + 2 * self.mean).then_some(self.mean)
    }
}

/// A sum that decays exponentially. At a steady rate it equals the bytes of `TIME_CONSTANT_SECONDS`.
#[derive(Default)]
pub(crate) struct RecentBytes {
    byte_count: f64,
    time: MonotonicTime,
}

impl RecentBytes {
    const TIME_CONSTANT_SECONDS: f64 = 3.0;

    pub fn get_bytes(&self, now: MonotonicTime) -> f64 {
        self.byte_count * (-(now - self.time).as_secs_f64() / Self::TIME_CONSTANT_SECONDS).exp()
    }

    pub fn add_bytes(&mut self, byte_count: usize, now: MonotonicTime) {
        *self = Self { byte_count: self.get_bytes(now) + byte_count as f64, time: now };
    }
}

/// How long after the last attempt the next one is due; `None` if everything is confirmed.
/// `pending_attempts` is in order of `start_time`.
pub(crate) fn compute_upload_interval(
    config: &LogConfig,
    state: &WriterState,
    pending_attempts: &[PendingAttempt],
    now: MonotonicTime,
) -> Option<Duration> {
    if !state.has_unconfirmed_positions() {
        return None;
    }
    let bytes_per_second = state.confirmed_bytes.get_bytes(now) / RecentBytes::TIME_CONSTANT_SECONDS;
    let load = (bytes_per_second / config.busy_bytes_per_second).min(1.0);
    let mut interval = config.slot_interval.end().mul_f64(load).max(*config.slot_interval.start());
    let attempts = pending_attempts
        .iter()
        .filter(|attempt| attempt.slot > state.confirmed.slot && attempt.start_time >= state.outage_end_time)
        .filter(|attempt| !state.is_lagging(attempt.stripe));
    if let (Some(oldest), Some(newest)) = (attempts.clone().next(), attempts.clone().next_back()) {
        let mean_duration = state.upload_duration.mean;
        let slowdown = mean_duration.div_duration_f64(CONGESTED_UPLOAD_DURATION).min(10.0);
        if slowdown > 1.0 {
            interval = config.slot_interval.end().mul_f64(slowdown.powi(4)).min(2 * mean_duration);
        }
        // The mean lags while no upload finishes. This doubles the interval with each further attempt.
        let unconfirmed_duration = newest.start_time - oldest.start_time;
        if unconfirmed_duration > CONGESTED_UPLOAD_DURATION {
            let is_slow_repeat = newest.byte_count >= MIN_CANCELLED_BYTES && newest.slot <= state.slow_slot;
            let factor = if is_slow_repeat { SLOW_REPEAT_INTERVAL_FACTOR } else { 1 };
            interval = interval.max(unconfirmed_duration * factor);
        }
        interval = interval.max(newest.expected_duration);
    }
    if !state.has_unsent_positions() {
        interval = interval.max(config.repeat_interval);
    }
    let pending_bytes: u64 = attempts.map(|attempt| attempt.byte_count).sum();
    let overlapping_bytes = pending_bytes + state.unconfirmed_bytes as u64;
    // A burst is not repeated until the store has shown that it takes such bytes. In a steady state they are a third of this.
    let proven_bytes =
        bytes_per_second.max(config.busy_bytes_per_second) * RecentBytes::TIME_CONSTANT_SECONDS;
    let max_overlapping_bytes = config.max_overlapping_bytes.min(proven_bytes as u64);
    if pending_bytes > 0 && overlapping_bytes > max_overlapping_bytes {
        let transfer_duration = Duration::from_secs_f64(2.0 * overlapping_bytes as f64 / proven_bytes);
        interval = interval.max(MAX_STALL_INTERVAL.min(STALL_INTERVAL + transfer_duration));
    }
    if state.is_window_full() {
        // Uploads keep failing, so they get no more bandwidth than successful ones had.
        let failure_interval = Duration::from_secs_f64(state.unconfirmed_bytes as f64 / proven_bytes);
        let has_outage_ended = now - state.outage_end_time < MAX_FAILURE_INTERVAL;
        let max_interval = if has_outage_ended { STALL_INTERVAL } else { MAX_FAILURE_INTERVAL };
        interval = interval.max(failure_interval.clamp(STALL_INTERVAL, max_interval));
    }
    Some(interval)
}
