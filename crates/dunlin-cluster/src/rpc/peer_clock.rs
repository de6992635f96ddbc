//! Translates a caller's deadline to the monotonic clock of the node that it calls.
//!
//! Invariant: the peer's clock passes the translated time no later than the caller's passes the original, however long
//! either direction delays its bytes, as long as neither clock stops and their rates are within `CLOCK_DRIFT_FACTOR`.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_core::limits::CLOCK_DRIFT_FACTOR;

/// Nanoseconds, little-endian.
pub(super) type EncodedTime = [u8; 8];

pub(super) fn encode_time(time: MonotonicTime) -> EncodedTime {
    u64::try_from(time.0.as_nanos()).unwrap_or(u64::MAX).to_le_bytes()
}

pub(super) fn decode_time(bytes: EncodedTime) -> MonotonicTime {
    MonotonicTime(Duration::from_nanos(u64::from_le_bytes(bytes)))
}

/// The latest reading of the peer's clock that has arrived.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerClock {
    pub peer_time: MonotonicTime,
    /// By this node's clock.
    pub arrival_time: MonotonicTime,
}

impl PeerClock {
    pub fn translate_deadline(self, deadline: MonotonicTime) -> MonotonicTime {
        self.peer_time + (deadline - self.arrival_time).div_f64(CLOCK_DRIFT_FACTOR)
    }
}
