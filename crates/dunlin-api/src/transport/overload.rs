//! Bounds the rate at which a tenant's reads are refused. See `journal/cheap-refusals.md`.
//!
//! A connection carries one request at a time, so a later refusal slows a client that has a bounded pool. The node's
//! limit of connections bounds the delayed refusals, and evicts them for a smaller tenant.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::Environment;

const REFUSALS_PER_CORE_SECOND: u32 = 1_000;
/// From the request's arrival. It is below the 10 s timeout of common clients.
const MAX_REFUSAL_LATENCY: Duration = Duration::from_secs(8);
/// Up to this is subtracted from `MAX_REFUSAL_LATENCY`, so that a burst of requests does not recur as a burst.
const MAX_JITTER: Duration = Duration::from_secs(1);

/// Of one tenant on one node. Each delayed refusal holds a clone of the `Arc`.
#[derive(Default)]
pub(crate) struct RefusalPacer(Arc<()>);

impl RefusalPacer {
    /// Waits in proportion to the number of refusals that are waiting.
    pub async fn delay_refusal(&self, environment: &Environment, min_delay: Duration, request_age: Duration) {
        let registration = self.0.clone();
        let delayed_count = Arc::strong_count(&registration) - 1;
        let rate = REFUSALS_PER_CORE_SECOND * environment.get_core_count() as u32;
        let delay = Duration::from_secs(delayed_count as u64) / rate;
        let max_delay =
            MAX_REFUSAL_LATENCY.saturating_sub(request_age + environment.apply_jitter(MAX_JITTER));
        environment.sleep(delay.min(max_delay).max(min_delay)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_grows_with_the_waiting_refusals_up_to_the_maximum() {
        let (environment, pacer) = (Environment::create_seeded(1), RefusalPacer::default());
        let measure_delay = async |age_seconds| {
            let start_time = environment.get_monotonic_time();
            pacer
                .delay_refusal(&environment, Duration::from_millis(50), Duration::from_secs(age_seconds))
                .await;
            (environment.get_monotonic_time() - start_time).as_millis()
        };
        let delays = futures::future::join_all((0..20_000).map(|_| measure_delay(0))).await;
        assert_eq!([delays[0], delays[999]], [50, 1_000]);
        assert!(delays[8_000..].iter().all(|delay| (7_000..=8_000).contains(delay)));
        let delays = futures::future::join_all((0..1_000).map(|_| measure_delay(9))).await;
        assert_eq!(delays, [50; 1_000]);
        assert_eq!(measure_delay(0).await, 50);
    }
}
