//! Detects a data prefix that is slow or throttled while the rest of the store is not. See `journal/slow-prefixes.md`.
//!
//! Invariants: a prefix is marked slow only by a probe without a body, and only while a control probe of another
//! prefix succeeds, so neither a lack of bandwidth nor a stall of the whole store cancels a transfer. A node has at
//! most one pair of probes in flight for each prefix.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use parking_lot::Mutex;

use crate::layout::{DATA_PREFIX_COUNT, parse_data_prefix};
use crate::{BackendError, StoreBackend};

/// A request that has been pending for this long starts a probe. It exceeds the store's ordinary stalls.
const PROBE_DELAY: Duration = Duration::from_millis(1_500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1_500);
const CONTROL_PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// The minimum between the end of one probe of a prefix and the start of the next.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// New objects avoid a prefix for this long after an upload to it has failed.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
struct PrefixState {
    is_monitored: bool,
    is_slow: bool,
    failure_time: Option<MonotonicTime>,
}

impl PrefixState {
    fn has_recent_failure(&self, now: MonotonicTime) -> bool {
        self.failure_time.is_some_and(|time| now - time < AVOIDANCE_PERIOD)
    }
}

pub(crate) struct PrefixHealth {
    environment: Environment,
    backend: Arc<dyn StoreBackend>,
    prefixes: Mutex<[PrefixState; DATA_PREFIX_COUNT as usize]>,
}

impl PrefixHealth {
    pub(crate) fn new(environment: Environment, backend: Arc<dyn StoreBackend>) -> Arc<Self> {
        Arc::new(Self { environment, backend, prefixes: Mutex::default() })
    }

    /// Whether `predicate` holds for the prefix of `key`, and for at most half of the data prefixes.
    fn is_outlier(&self, key: &str, predicate: impl Fn(&PrefixState) -> bool) -> bool {
        let prefixes = self.prefixes.lock();
        parse_data_prefix(key).is_some_and(|index| predicate(&prefixes[index]))
            && prefixes.iter().filter(|state| predicate(state)).count() <= prefixes.len() / 2
    }

    pub(crate) fn is_avoided(&self, key: &str) -> bool {
        let now = self.environment.get_monotonic_time();
        self.is_slow(key) || self.is_outlier(key, |state| state.is_slow || state.has_recent_failure(now))
    }

    pub(crate) fn has_recent_failure(&self, key: &str) -> bool {
        let now = self.environment.get_monotonic_time();
        parse_data_prefix(key).is_some_and(|index| self.prefixes.lock()[index].has_recent_failure(now))
    }

    fn is_slow(&self, key: &str) -> bool {
        self.is_outlier(key, |state| state.is_slow)
    }

    pub(crate) fn record_failed_upload(&self, key: &str) {
        if let Some(index) = parse_data_prefix(key) {
            self.prefixes.lock()[index].failure_time = Some(self.environment.get_monotonic_time());
        }
    }

    /// Runs concurrently with a request for `key`, and probes its prefix from `PROBE_DELAY` on.
    pub(crate) async fn wait_until_slow(self: &Arc<Self>, key: &str) {
        let mut delay = PROBE_DELAY;
        while !self.is_slow(key) {
            self.environment.sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
            if let Some(index) = parse_data_prefix(key)
                && !std::mem::replace(&mut self.prefixes.lock()[index].is_monitored, true)
            {
                self.environment.spawn_task(Arc::clone(self).monitor_prefix(index));
            }
        }
    }

    /// Returns once the prefix is not slow.
    async fn monitor_prefix(self: Arc<Self>, index: usize) {
        let (key, mut is_slow) = (format!("data-{index}/probe"), false);
        loop {
            let (has_response, has_control_response) = futures::join!(
                self.send_probe(&key, PROBE_TIMEOUT),
                self.send_probe("meta/probe", CONTROL_PROBE_TIMEOUT)
            );
            is_slow = !has_response && (has_control_response || is_slow);
            if std::mem::replace(&mut self.prefixes.lock()[index].is_slow, is_slow) != is_slow {
                tracing::info!(is_slow, "the state of store prefix data-{index} has changed");
            }
            self.environment.sleep(PROBE_INTERVAL).await;
            if !is_slow {
                self.prefixes.lock()[index].is_monitored = false;
                return;
            }
        }
    }

    /// Returns whether the store answered a read of the missing object `key` within `timeout`.
    async fn send_probe(&self, key: &str, timeout: Duration) -> bool {
        let response = self.environment.run_with_timeout(timeout, self.backend.get_object(key, None)).await;
        matches!(response, Some(Ok(_) | Err(BackendError::NotFound | BackendError::Throttled)))
    }
}
