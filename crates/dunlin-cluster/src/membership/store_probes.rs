//! Finds out whether a searcher has lost the store. Its heartbeats report that to the leader.
//!
//! Invariant: once a store request is unanswered, it probes until any is answered. So moving the searcher's work away
//! does not make it look repaired, and one slow prefix does not make it look faulty.

use std::sync::Arc;
use std::time::Duration;

use dunlin_store::Store;
use dunlin_store::layout::COORDINATOR_KEY;

use super::Link;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_DELAY: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A searcher with warm caches sends no request, so it also probes at this interval.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// It is lengthened by this much per member, so that all searchers together probe at most 20 times a second.
const IDLE_PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(50);

impl Link {
    pub(super) async fn probe_silent_store(self: Arc<Self>, store: Store) {
        let mut probe_time = self.environment.get_monotonic_time();
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let is_silent = || store.get_silence_duration() >= PROBE_DELAY;
            let member_count = self.state.read().members.len() as u32;
            let interval = IDLE_PROBE_INTERVAL + IDLE_PROBE_INTERVAL_PER_MEMBER * member_count;
            let now = self.environment.get_monotonic_time();
            if is_silent() || now - probe_time >= interval {
                probe_time = now;
                self.environment.run_with_timeout(PROBE_TIMEOUT, store.get_object(COORDINATOR_KEY)).await;
                self.local.lock().has_failed_store_probe = is_silent();
            } else {
                self.local.lock().has_failed_store_probe = false;
            }
        }
    }
}
