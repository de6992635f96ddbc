//! Sends a small upload to every log prefix while the stream's own uploads or probes are in doubt.
//!
//! An upload reports no progress, so these answers are the only evidence that a long one may be running. They also show
//! whether another stream would do better. Invariant: a healthy stream sends none.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::layout::{self, LOG_PREFIX_COUNT};
use futures::future::join_all;

use crate::writer::Stream;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The stream is stalled once an unconfirmed upload has run for this long. It exceeds the store's ordinary stalls.
const STALL_DURATION: Duration = Duration::from_millis(1_500);
/// It takes a small share of the lowest supported bandwidth.
const PROBE_BYTES: u64 = 1 << 10;
/// Two rounds fit in `WRITE_TIMEOUT`.
const PROBE_TIMEOUT: Duration = Duration::from_millis(3_500);
/// The stream is blocked after this many consecutive rounds in which only other prefixes have answered.
const MIN_BLOCKED_ROUND_COUNT: u32 = 2;

#[derive(Default)]
pub(crate) struct PrefixEvidence {
    /// When a prefix of the stream last answered.
    pub response_time: MonotonicTime,
    /// The prefixes that failed the last round. Empty while nothing is in doubt.
    pub failing_indexes: Vec<u64>,
    blocked_round_count: u32,
}

impl PrefixEvidence {
    pub fn is_blocked(&self) -> bool {
        self.blocked_round_count >= MIN_BLOCKED_ROUND_COUNT
    }
}

fn is_in_doubt(stream: &Stream, start_time: MonotonicTime) -> bool {
    let (state, stall_time) = (stream.state.lock(), stream.environment.get_monotonic_time() - STALL_DURATION);
    state.oldest_attempt_time.is_some_and(|time| time < stall_time)
        || state.has_overdue_upload
        || state.upload_health.has_recent_failure()
        || state.probe_times.iter().any(|&time| time.max(start_time) < stall_time)
}

pub(crate) async fn run_prefix_probes(stream: &Stream) {
    let (environment, start_time) = (&stream.environment, stream.environment.get_monotonic_time());
    let own_indexes = &layout::list_log_prefix_indexes(stream.id);
    let probe_prefix = |index| async move {
        let key = format!("log-{index}/probe");
        let is_answered = stream.store.probe_upload_length(key, PROBE_BYTES, PROBE_TIMEOUT).await;
        if is_answered && own_indexes.contains(&index) {
            stream.state.lock().prefixes.response_time = environment.get_monotonic_time();
        }
        (!is_answered).then_some(index)
    };
    loop {
        environment.sleep(POLL_INTERVAL).await;
        let confirmed_slot = stream.state.lock().confirmed.slot;
        let indexes = 0..if is_in_doubt(stream, start_time) { LOG_PREFIX_COUNT } else { 0 };
        let failing_indexes = Vec::from_iter(join_all(indexes.map(probe_prefix)).await.into_iter().flatten());
        let state = &mut *stream.state.lock();
        let is_blocked = state.confirmed.slot == confirmed_slot
            && own_indexes.iter().all(|index| failing_indexes.contains(index))
            && failing_indexes.len() < LOG_PREFIX_COUNT as usize;
        let evidence = &mut state.prefixes;
        evidence.blocked_round_count =
            if is_blocked { evidence.blocked_round_count.saturating_add(1) } else { 0 };
        evidence.failing_indexes = failing_indexes;
    }
}
