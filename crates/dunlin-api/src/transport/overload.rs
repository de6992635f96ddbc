//! Bounds the rate at which a tenant's reads are refused. See `journal/cheap-refusals.md`.
//!
//! A connection carries one request at a time, so a later refusal slows a client that has a bounded pool. Other clients
//! would only open more connections, so at most three quarters of the node's are held.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::Environment;

const REFUSALS_PER_CORE_SECOND: u32 = 1_000;
/// Below the 10 s timeout of common clients.
const MAX_PACING_DELAY: Duration = Duration::from_secs(5);

/// Of one tenant on one node. Each delayed refusal holds a clone of the `Arc`.
#[derive(Default)]
pub(crate) struct RefusalPacer(Arc<()>);

impl RefusalPacer {
    /// Waits in proportion to the number of refusals that are waiting.
    pub async fn delay_refusal(
        &self,
        environment: &Environment,
        min_delay: Duration,
        max_connection_count: usize,
    ) {
        let registration = self.0.clone();
        let delayed_count = Arc::strong_count(&registration) - 1;
        if delayed_count <= max_connection_count / 4 * 3 {
            let rate = REFUSALS_PER_CORE_SECOND * environment.get_core_count() as u32;
            let delay = Duration::from_secs(delayed_count as u64) / rate;
            environment.sleep(delay.min(environment.apply_jitter(MAX_PACING_DELAY)).max(min_delay)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_grows_with_the_waiting_refusals_until_they_hold_most_connections() {
        let (environment, pacer) = (Environment::create_seeded(1), RefusalPacer::default());
        let measure_delay = async || {
            let start_time = environment.get_monotonic_time();
            pacer.delay_refusal(&environment, Duration::from_millis(50), 8_000).await;
            (environment.get_monotonic_time() - start_time).as_millis()
        };
        let delays = futures::future::join_all((0..6_001).map(|_| measure_delay())).await;
        assert_eq!([delays[0], delays[999], delays[6_000]], [50, 1_000, 0]);
        assert!((2_500..=5_000).contains(&delays[5_999]));
        assert_eq!(measure_delay().await, 50);
    }
}
