//! Asks whether the writer was deposed during a gap in the store's responses, before it confirms another slot.
//!
//! Fences suffice while they exist. But a lifecycle rule may delete them during a long pause, and a faulty store may skip a
//! write's condition. Invariant: the check only adds to the fences, so one that fails or times out changes nothing.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::{MonotonicTime, StreamId};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::writer::{MIN_OUTAGE_DURATION, Stream};

/// Writes wait for the check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Yields true only if another writer has taken over a shard from the stream.
pub type TakeoverDetector = Arc<dyn Fn(StreamId) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Default)]
pub(crate) struct GapCheck {
    pub detector: OnceLock<TakeoverDetector>,
    /// When a call of `check_after_gap` last returned.
    pass_time: Mutex<MonotonicTime>,
    /// Concurrent callers share one run of `detector`.
    detector_lock: tokio::sync::Mutex<()>,
}

fn has_gap(stream: &Stream) -> bool {
    let (environment, pass_time) = (&stream.environment, *stream.gap_check.pass_time.lock());
    environment.get_monotonic_time() - pass_time > MIN_OUTAGE_DURATION
        || environment.get_clock_stop_time() > pass_time
}

/// Call it after each successful probe or upload. It may end the stream.
pub(crate) async fn check_after_gap(stream: &Stream) {
    let (environment, check) = (&stream.environment, &stream.gap_check);
    if let Some(detect_takeover) = check.detector.get().filter(|_| has_gap(stream)) {
        let detection = async {
            let _guard = check.detector_lock.lock().await;
            if has_gap(stream) && detect_takeover(stream.id).await {
                stream.mark_fenced("found a later owner in a head");
            }
            *check.pass_time.lock() = environment.get_monotonic_time();
        };
        Box::pin(environment.run_with_timeout(CHECK_TIMEOUT, detection)).await;
    }
    *check.pass_time.lock() = environment.get_monotonic_time();
}
