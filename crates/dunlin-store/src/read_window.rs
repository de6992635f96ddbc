//! Congestion control for a searcher's reads of one data prefix or one store. A store whose links or CPUs are saturated
//! throttles nothing, and delays the log. See `journal/read-congestion.md`.
//!
//! Invariants: a read starts only while fewer bytes than the window are in flight. The window is at least its initial
//! size except during congestion. A latency that persists at the smallest window is not congestion.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::budget::{ReadBudget, ReadPriority};

/// Eight prefixes then deliver about 90 MB/s per core. The window doubles in each round trip in which it is the limit.
const INITIAL_BYTES_PER_CORE: f64 = 2e6;
const MIN_BYTES: f64 = 16e3;
/// During congestion, a round trip adds these bytes, which equalizes the nodes' windows, and this share of the window.
const INCREMENT_BYTES: f64 = 16e3;
const INCREMENT_SHARE: f64 = 1.0 / 32.0;
/// A read is late once it has taken this much longer than the base latency and its transfer at `TRANSFER_RATE`, and
/// again after each further such delay.
const TARGET_DELAY: Duration = Duration::from_millis(450);
const TRANSFER_RATE: f64 = 50e6;
/// Congestion starts at this count and share of late reads, which the store's ordinary stalls do not reach.
const MIN_LATE_COUNT: f64 = 2.5;
const MIN_LATE_SHARE: f64 = 0.125;
const COUNT_HALF_LIFE: Duration = Duration::from_secs(3);
/// Congestion ends this long after the last late read that raised the share to half of `MIN_LATE_SHARE`.
const CONGESTION_PERIOD: Duration = Duration::from_secs(6);
/// After that, scans are subject to the window for this long, since their burst would start the next congestion.
const SCAN_LIMIT_PERIOD: Duration = Duration::from_secs(15);
/// A late read leaves its prefix's window if its store has this many times the share of late reads, and the reverse.
const OUTLIER_RATIO: f64 = 3.0;
/// Once most reads have been late for this long and this many round trips, all nodes' windows are minimal, so the
/// lowest latency is the new base.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(5);
const MIN_BASE_ROUND_COUNT: u32 = 3;
/// It exceeds the spread of the store's ordinary latencies.
const MAX_LATENCY_SPREAD: Duration = Duration::from_millis(300);
/// If some of those reads were on time, the base is at most this, so that nodes cannot raise each other's without limit.
const MAX_MIXED_BASE_LATENCY: Duration = Duration::from_millis(300);
/// A read that exceeds the window delays the next in proportion, but by at most this time.
const MAX_START_INTERVAL: Duration = Duration::from_secs(3);

/// Whether a read is subject to the windows of its prefix and its store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CongestionControl {
    #[default]
    Never,
    /// For a scan of old data, which bounds its own bytes and ends before a window could grow.
    AfterCongestion,
    Always,
}

pub(crate) struct ReadWindow {
    environment: Environment,
    /// Its only permit belongs to the next read.
    queue: Arc<ReadBudget>,
    read_end: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    window_bytes: f64,
    in_flight_bytes: u64,
    /// Those of `in_flight_bytes` that count against the window.
    charged_bytes: u64,
    next_start_time: MonotonicTime,
    congestion_end_time: Option<MonotonicTime>,
    base_latency: Duration,
    late_period: Option<LatePeriod>,
    /// Both decay with `COUNT_HALF_LIFE`, and are as of `update_time`.
    read_count: f64,
    late_count: f64,
    update_time: MonotonicTime,
}

/// A period in which at least half of the completed reads were late, and the latency was steady.
struct LatePeriod {
    start_time: MonotonicTime,
    late_count: u32,
    on_time_count: u32,
    first_latency: Duration,
    min_latency: Duration,
    /// The number of reads of which each started after the previous one had ended, and the end of the last.
    round_count: u32,
    round_end_time: MonotonicTime,
}

impl State {
    fn is_congested(&self) -> bool {
        self.congestion_end_time.is_some_and(|time| self.update_time < time)
    }

    fn get_late_share(&self) -> f64 {
        self.late_count / self.read_count.max(1.0)
    }

    fn record_late_read(&mut self, byte_count: u64) {
        self.late_count += 1.0;
        let (now, late_share) = (self.update_time, self.get_late_share());
        if !self.is_congested() {
            if self.late_count < MIN_LATE_COUNT || late_share < MIN_LATE_SHARE {
                return;
            }
            self.window_bytes = self.window_bytes.max(self.in_flight_bytes as f64);
        }
        if late_share >= MIN_LATE_SHARE / 2.0 {
            self.congestion_end_time = Some(now + CONGESTION_PERIOD);
        }
        // A round trip in which every read is late halves the window.
        let share = byte_count as f64 / self.window_bytes.max(self.in_flight_bytes as f64);
        self.window_bytes = MIN_BYTES.max(self.window_bytes * (-share).exp2());
    }

    /// `latency` excludes the transfer time.
    fn record_completion(&mut self, byte_count: u64, latency: Duration) {
        let is_late = latency >= self.base_latency + TARGET_DELAY;
        if !is_late && 2.0 * self.in_flight_bytes as f64 >= self.window_bytes {
            let gain =
                if self.is_congested() { INCREMENT_SHARE + INCREMENT_BYTES / self.window_bytes } else { 1.0 };
            self.window_bytes += gain * self.window_bytes.min(byte_count as f64);
        }
        self.base_latency = self.base_latency.min(latency);
        self.update_base_latency(latency, is_late);
    }

    fn update_base_latency(&mut self, latency: Duration, is_late: bool) {
        let now = self.update_time;
        let is_new_round = |period: &LatePeriod| now - period.round_end_time >= latency;
        // A queue's delay varies with its length and with the read's size, but added latency does not.
        self.late_period.take_if(|period| {
            latency + MAX_LATENCY_SPREAD < period.first_latency
                || is_new_round(period) && latency > period.min_latency + MAX_LATENCY_SPREAD
        });
        let period = self.late_period.get_or_insert(LatePeriod {
            start_time: now - latency,
            late_count: 0,
            on_time_count: 0,
            first_latency: latency,
            min_latency: latency,
            round_count: 0,
            round_end_time: MonotonicTime::default(),
        });
        if is_new_round(period) {
            (period.round_count, period.round_end_time) = (period.round_count + 1, now);
        }
        period.late_count += u32::from(is_late);
        period.on_time_count += u32::from(!is_late);
        period.min_latency = period.min_latency.min(latency);
        if period.on_time_count > period.late_count {
            self.late_period = None;
        } else if now - period.start_time >= BASE_LATENCY_PERIOD && period.round_count >= MIN_BASE_ROUND_COUNT
        {
            if period.on_time_count == 0 {
                self.base_latency = period.min_latency;
                (self.congestion_end_time, self.late_count) = (None, 0.0);
            } else {
                self.base_latency = self.base_latency.max(period.min_latency.min(MAX_MIXED_BASE_LATENCY));
            }
            self.late_period = None;
        }
    }
}

/// A read in flight.
pub(crate) struct WindowPermit<'a> {
    window: &'a ReadWindow,
    byte_count: u64,
    charged_bytes: u64,
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.in_flight_bytes -= self.byte_count;
        state.charged_bytes -= self.charged_bytes;
        self.window.read_end.notify_one();
    }
}

impl ReadWindow {
    pub(crate) fn new(environment: Environment) -> Self {
        Self {
            environment,
            queue: Arc::new(ReadBudget::new(1)),
            read_end: Notify::new(),
            state: Mutex::default(),
        }
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.queue.has_waiters()
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.lock_state().is_congested()
    }

    /// Applies the time that has passed since the last call.
    fn lock_state(&self) -> parking_lot::MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), self.environment.get_monotonic_time());
        let elapsed = now - std::mem::replace(&mut state.update_time, now);
        let decay = (-elapsed.div_duration_f64(COUNT_HALF_LIFE)).exp2();
        (state.read_count, state.late_count) = (state.read_count * decay, state.late_count * decay);
        if !state.is_congested() {
            // An unused window says nothing about the store's present capacity.
            let initial_bytes = INITIAL_BYTES_PER_CORE * self.environment.get_core_count() as f64;
            state.window_bytes = initial_bytes.max(state.window_bytes * decay);
        }
        state
    }

    /// Returns `None` if the queue of `priority` is full.
    pub(crate) async fn acquire_permit(
        &self,
        byte_count: u64,
        priority: ReadPriority,
        control: CongestionControl,
    ) -> Option<WindowPermit<'_>> {
        let create_permit = |state: &mut State, charged_bytes| {
            state.read_count += 1.0;
            state.in_flight_bytes += byte_count;
            state.charged_bytes += charged_bytes;
            Some(WindowPermit { window: self, byte_count, charged_bytes })
        };
        if control == CongestionControl::AfterCongestion {
            let mut state = self.lock_state();
            if state.congestion_end_time.is_none_or(|time| state.update_time - time >= SCAN_LIMIT_PERIOD) {
                return create_permit(&mut state, 0);
            }
        }
        let _turn = self.queue.acquire_permit(priority).await?;
        loop {
            let start_time = {
                let mut state = self.lock_state();
                let (now, is_congested) = (state.update_time, state.is_congested());
                if state.charged_bytes as f64 >= state.window_bytes {
                    None
                } else if is_congested && now < state.next_start_time {
                    Some(state.next_start_time)
                } else {
                    // Even one read in flight per prefix and node can be too much for the store.
                    let round_count = byte_count as f64 / state.window_bytes;
                    if is_congested && round_count > 1.0 {
                        state.next_start_time =
                            now + TARGET_DELAY.mul_f64(round_count).min(MAX_START_INTERVAL);
                    }
                    return create_permit(&mut state, byte_count);
                }
            };
            match start_time {
                Some(start_time) => self.environment.sleep_until(start_time).await,
                None => self.read_end.notified().await,
            }
        }
    }
}

/// Runs `read` and adjusts the windows of `permits` to its latency, unless that is the backoff of a throttled prefix.
pub(crate) async fn run_read<T, E>(
    permits: Vec<WindowPermit<'_>>,
    budget: &ReadBudget,
    read: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let mut read = std::pin::pin!(read);
    let Some(&WindowPermit { window, byte_count, .. }) = permits.first() else { return read.await };
    let environment = &window.environment;
    let transfer_end_time =
        environment.get_monotonic_time() + Duration::from_secs_f64(byte_count as f64 / TRANSFER_RATE);
    // Each permit has the next time at which the read is late for its window.
    let mut permits = Vec::from_iter(permits.into_iter().map(|permit| {
        let late_time = transfer_end_time + permit.window.state.lock().base_latency + TARGET_DELAY;
        (permit, late_time)
    }));
    while let Some(late_time) = permits.iter().map(|(_, late_time)| *late_time).min() {
        let result = environment.run_until(late_time, &mut read).await;
        let now = environment.get_monotonic_time();
        let is_throttled = budget.is_throttled(now);
        if let Some(result) = result {
            for (permit, _) in permits.iter().filter(|_| result.is_ok() && !is_throttled) {
                permit.window.lock_state().record_completion(byte_count, now - transfer_end_time);
            }
            return result;
        }
        for (permit, late_time) in permits.iter_mut().filter(|(_, late_time)| *late_time <= now) {
            *late_time = now + TARGET_DELAY;
            if !is_throttled {
                permit.window.lock_state().record_late_read(byte_count);
            }
        }
        // A slow prefix must not fill the window of every store, nor a slow store that of every prefix.
        let get_share = |(permit, _): &(WindowPermit, _)| permit.window.lock_state().get_late_share();
        let congested_permits = permits.iter().filter(|(permit, _)| permit.window.is_congested());
        let max_share = congested_permits.map(get_share).fold(0.0, f64::max);
        permits.retain(|permit| OUTLIER_RATIO * get_share(permit) >= max_share);
    }
    read.await
}
