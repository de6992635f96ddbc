//! Reads the stream's seal marker at a fixed interval, and sooner for a caller of `confirm_ownership`.
//!
//! Probes overlap, so one stalled request does not let the lease lapse. They alternate between the stripes.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::{BackendError, layout};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::gap_check::check_after_gap;
use crate::prefixes::find_avoidable_store;
use crate::writer::Stream;

/// Bounds the requests that a stream of gets causes.
const ON_DEMAND_INTERVAL: Duration = Duration::from_millis(25);
/// A later answer would reach no search.
const PROBE_TIMEOUT: Duration = dunlin_core::limits::VIEW_TIMEOUT;
/// Only one probe of a whole store runs at a time.
const STORE_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A probe takes about ten turns of the runtime, so at this scheduling delay it takes a second on any store.
const MAX_START_DELAY: Duration = Duration::from_millis(100);

/// Whether the node has lacked the CPU to start the probe that follows the one of `start_time`.
pub(crate) fn is_probe_overdue(stream: &Stream, start_time: Option<MonotonicTime>) -> bool {
    let now = stream.environment.get_monotonic_time();
    start_time.is_some_and(|time| now - time > stream.config.probe_interval + MAX_START_DELAY)
}

pub(crate) async fn run_probes(stream: &Stream) {
    let environment = &stream.environment;
    let mut probes = FuturesUnordered::new();
    let mut store_probes = FuturesUnordered::new();
    let mut last_start_time = MonotonicTime::default();
    let mut stripe = 0;
    loop {
        let newest_request_time = stream.state.lock().ownership_waiters.get_highest_key();
        let start_time = match newest_request_time {
            // A probe must start strictly after the request, and a clock can be coarse.
            Some(since) if since >= last_start_time => {
                (last_start_time + ON_DEMAND_INTERVAL).max(since + Duration::from_nanos(1))
            }
            _ => last_start_time + stream.config.probe_interval,
        };
        let now = environment.get_monotonic_time();
        if start_time <= now {
            last_start_time = now;
            let mut state = stream.state.lock();
            if is_probe_overdue(stream, state.probe_start_time.replace(now)) {
                state.late_probe_time = now;
            }
            // A lagging stripe is probed too, to detect its recovery.
            for _ in 0..layout::STRIPE_COUNT {
                stripe = (stripe + 1) % layout::STRIPE_COUNT;
                probes.push(environment.run_with_timeout(PROBE_TIMEOUT, probe_seal(stream, stripe, now)));
                if !state.is_lagging(stripe) {
                    break;
                }
                // Its result shows the next stream whether to avoid the whole store.
                let store_index =
                    find_avoidable_store(&stream.store, layout::get_log_prefix_index(stream.id, stripe));
                if let Some(index) = store_index.filter(|_| store_probes.is_empty()) {
                    store_probes.push(
                        environment.run_with_timeout(STORE_PROBE_TIMEOUT, probe_store(stream, stripe, index)),
                    );
                }
            }
            state.ownership_waiters.remove_abandoned();
            state.durability_waiters.remove_abandoned();
            continue;
        }
        tokio::select! {
            biased;
            Some(_) = probes.next() => {}
            Some(_) = store_probes.next() => {}
            () = stream.probe_signal.notified() => {}
            () = environment.sleep_until(start_time) => {}
        }
    }
}

async fn probe_store(stream: &Stream, stripe: usize, store_index: usize) {
    let start_time = stream.environment.get_monotonic_time();
    if stream.store.probe_store(store_index).await {
        stream.state.lock().store_probe_times[stripe] = start_time;
    }
}

async fn probe_seal(stream: &Stream, stripe: usize, start_time: MonotonicTime) {
    match stream.store.get_backend().get_object(&layout::format_seal_key(stream.id, stripe), None).await {
        Err(BackendError::NotFound) => {
            stream.record_confirmation(stripe, start_time);
            check_after_gap(stream).await;
        }
        Ok(_) => stream.mark_fenced("found its seal marker"),
        Err(BackendError::Throttled) => {
            let throttle_time = &mut stream.state.lock().throttle_time;
            *throttle_time = start_time.max(*throttle_time);
        }
        Err(error) => tracing::debug!(stream = %stream.id, %error, "cannot read the seal marker"),
    }
}
