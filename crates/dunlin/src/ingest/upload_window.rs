//! Limits the bytes in flight to what the link carries well within the timeouts of the client and the server.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

/// The limit is the number of bytes that the measured throughput transfers in this time.
const TARGET_DURATION: Duration = Duration::from_secs(15);
/// A longer request lowers the limit. A server starts to require a minimum throughput after 30 s.
const MAX_DURATION: Duration = Duration::from_secs(25);
const MIN_LIMIT_BYTES: usize = 64 << 10;
/// A request that failed transferred an unknown part of its bytes.
const FAILURE_DIVISOR: f64 = 4.0;

pub struct UploadWindow {
    limit_bytes: Cell<usize>,
    in_flight_bytes: Cell<usize>,
    /// Admits requests in FIFO order.
    admission_lock: Mutex<()>,
    release_notification: Notify,
}

pub struct UploadPermit<'a> {
    window: &'a UploadWindow,
    /// How many of the offered documents the request may contain; at least 1.
    pub document_count: usize,
    byte_count: usize,
    /// The bytes in flight at `start_time`, including `byte_count`.
    total_byte_count: usize,
    start_time: Instant,
}

impl UploadWindow {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes: Cell::new(limit_bytes),
            in_flight_bytes: Cell::new(0),
            admission_lock: Mutex::new(()),
            release_notification: Notify::new(),
        }
    }

    /// Waits until a prefix of the documents with `document_sizes` may be sent.
    pub async fn acquire_permit(
        &self,
        document_sizes: impl Iterator<Item = usize> + Clone,
    ) -> UploadPermit<'_> {
        let _guard = self.admission_lock.lock().await;
        loop {
            let (mut document_count, mut byte_count) = (0, 0);
            for size in document_sizes.clone() {
                (document_count, byte_count) = (document_count + 1, byte_count + size);
                if byte_count >= self.limit_bytes.get() {
                    break;
                }
            }
            let total_byte_count = self.in_flight_bytes.get() + byte_count;
            if total_byte_count == byte_count || total_byte_count <= self.limit_bytes.get() {
                self.in_flight_bytes.set(total_byte_count);
                let start_time = Instant::now();
                return UploadPermit {
                    window: self,
                    document_count,
                    byte_count,
                    total_byte_count,
                    start_time,
                };
            }
            self.release_notification.notified().await;
        }
    }
}

impl UploadPermit<'_> {
    /// Adjusts the limit to the request's duration, and releases the permit.
    pub fn record_outcome(self, is_success: bool) {
        let (duration, limit_bytes) = (self.start_time.elapsed(), &self.window.limit_bytes);
        let divisor = if is_success { 1.0 } else { FAILURE_DIVISOR };
        let estimate =
            (self.total_byte_count as f64 * TARGET_DURATION.div_duration_f64(duration) / divisor) as usize;
        if duration > MAX_DURATION {
            limit_bytes.set(limit_bytes.get().min(estimate).max(MIN_LIMIT_BYTES));
        } else if is_success {
            limit_bytes.set(limit_bytes.get().max(estimate));
        }
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        self.window.in_flight_bytes.set(self.window.in_flight_bytes.get() - self.byte_count);
        self.window.release_notification.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limit_follows_the_measured_throughput() {
        let window = UploadWindow::new(4_000_000);
        let acquire_permit = || window.acquire_permit(std::iter::repeat_n(1_000, 4_000)).now_or_never();
        for (expected_document_count, seconds, is_success) in [
            (4_000, 8, false),
            (4_000, 60, false),
            (250, 30, true),
            (125, 15, true),
            (125, 1, true),
            (1_875, 1, true),
        ] {
            let permit = acquire_permit().unwrap();
            assert_eq!(permit.document_count, expected_document_count);
            assert!(acquire_permit().is_none());
            tokio::time::advance(Duration::from_secs(seconds)).await;
            permit.record_outcome(is_success);
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(acquire_permit)).len(), 7);
    }
}
