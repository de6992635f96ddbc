//! Limits on the rates at which segment bytes are read for searchers' fetches and in the background.

use std::time::Duration;

use dunlin_core::MonotonicTime;

/// The unused time that a pacer may spend at once.
const BURST_PERIOD: Duration = Duration::from_millis(250);

pub(super) struct Pacer {
    pub bytes_per_second: f64,
    /// When the bytes charged so far have been paid for.
    paid_time: MonotonicTime,
}

impl Pacer {
    pub(super) fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, paid_time: MonotonicTime::default() }
    }

    /// How long a transfer that is charged next has to wait.
    pub(super) fn get_delay(&self, now: MonotonicTime) -> Duration {
        self.paid_time - now
    }

    /// Returns how long this transfer has to wait.
    pub(super) fn charge_bytes(&mut self, byte_count: u64, now: MonotonicTime) -> Duration {
        let delay = self.get_delay(now);
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.paid_time = self.paid_time.max(now - BURST_PERIOD) + duration;
        delay
    }
}
