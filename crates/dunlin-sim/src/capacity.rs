//! The bandwidth and CPU speed of a simulated machine, which make work queue.
//!
//! The costs are those measured on small virtual machines (`journal/load-simulation.md`). CPU time is charged for
//! task polls, pool jobs, messages and bytes. The rows that a search scans cost nothing.

use std::time::Duration;

use parking_lot::Mutex;

/// A flow's window at `REFERENCE_MEGABYTES_PER_SECOND` and above, and its least one: two packets.
const MAX_FLOW_WINDOW_BYTES: usize = 128 << 10;
const MIN_FLOW_WINDOW_BYTES: usize = 3_000;
const REFERENCE_MEGABYTES_PER_SECOND: f64 = 125.0;
pub const POLL_COST: Duration = Duration::from_micros(10);
pub const FOREGROUND_JOB_COST: Duration = Duration::from_micros(500);
pub const BACKGROUND_JOB_COST: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Capacity {
    /// Of each machine, in each direction.
    #[arg(long, default_value_t = REFERENCE_MEGABYTES_PER_SECOND)]
    pub megabytes_per_second: f64,
    /// The CPU time to send a message, and again to receive it.
    #[arg(long, default_value_t = 100.0)]
    pub message_cost_micros: f64,
    /// The same for each byte.
    #[arg(long, default_value_t = 20.0)]
    pub byte_cost_nanos: f64,
    /// The slowest machine's CPU speed, relative to the fastest one's. Each machine draws its own.
    #[arg(long, default_value_t = 0.75)]
    pub min_cpu_speed: f64,
    /// An indexer has 2 cores, and a searcher has 1.
    #[arg(long, default_value = "1")]
    pub coordinator_cores: std::num::NonZeroUsize,
}

impl Capacity {
    pub(crate) fn compute_transfer_cost(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(
            self.message_cost_micros / 1e6 + self.byte_cost_nanos * byte_count as f64 / 1e9,
        )
    }
}

/// The most bytes that one flow has in a link's queue, so that concurrent flows share the link. As in Linux's TCP small
/// queues, it is about what the link sends in a millisecond.
pub fn compute_flow_window_bytes(capacity: Option<Capacity>) -> usize {
    let factor =
        capacity.map_or(1.0, |capacity| capacity.megabytes_per_second / REFERENCE_MEGABYTES_PER_SECOND);
    ((MAX_FLOW_WINDOW_BYTES as f64 * factor) as usize).clamp(MIN_FLOW_WINDOW_BYTES, MAX_FLOW_WINDOW_BYTES)
}

/// One direction of a network interface. It sends in order of arrival.
#[derive(Default)]
pub struct LinkQueue(Mutex<LinkState>);

#[derive(Default)]
struct LinkState {
    idle_time: Duration,
    byte_count: u64,
}

impl LinkQueue {
    /// Returns the time at which the last of `byte_count` bytes has passed.
    pub fn enqueue_bytes(&self, now: Duration, byte_count: usize, bytes_per_second: f64) -> Duration {
        let state = &mut *self.0.lock();
        state.byte_count += byte_count as u64;
        state.idle_time =
            state.idle_time.max(now) + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
        state.idle_time
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.lock().byte_count
    }
}
