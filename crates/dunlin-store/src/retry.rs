//! The one loop that retries and hedges a request.
//!
//! Invariant: it returns the first response that is not retryable, and drops the other attempts. A dropped
//! write may still take effect, so only requests that are safe to apply twice or late may pass through it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

use crate::budget::ReadBudget;
use crate::latency::LatencyTracker;
use crate::layout::{DATA_PREFIX_COUNT, HEAD_COPIES_PREFIX, HEADS_PREFIX, parse_data_prefix};
use crate::retry_budget::RetryBudget;
use crate::{BackendError, BackendResult, KeySelection, StoreBackend};

const OPERATION_TIMEOUT: Duration = Duration::from_secs(15);
/// Applies to every attempt but the first, which may be transferring an object of unknown size.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A timer that fires this late means that the node was paused, which does not count against the store.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// The share of the retry budget that a scan's read cannot use when its hedge first comes due.
const SCAN_RESERVE_SHARE: f64 = 0.8;
/// Transfer rates in bytes a second: the store's nominal one, and those that trigger a hedge and a timeout.
const NOMINAL_RATE: f64 = 100e6;
const HEDGE_RATE: f64 = 40e6;
const TIMEOUT_RATE: f64 = 2e6;
/// A first attempt is cancelled only below this rate, since another would start from its first byte again.
const MIN_PROGRESS_RATE: f64 = 100e3;
/// The latency of a larger transfer is not sampled.
const MAX_SMALL_TRANSFER_BYTES: u64 = 256 << 10;

pub(crate) struct Retrier {
    pub(crate) environment: Environment,
    retry_budgets: [RetryBudget; DATA_PREFIX_COUNT as usize],
    head_hedge_budget: RetryBudget,
    pub(crate) is_upload_congested: AtomicBool,
    backend: Arc<dyn StoreBackend>,
    /// By index in `--store`: the start of the first attempt since that store last answered any.
    pub(crate) silence_start_times: Vec<Mutex<Option<MonotonicTime>>>,
    hedges: Counter,
    retries: Counter,
}

pub(crate) struct RetryPlan<'a> {
    pub(crate) latency: &'a LatencyTracker,
    /// The index in `--store` of the store that gets the request.
    pub(crate) store_index: usize,
    pub(crate) budget: Option<&'a ReadBudget>,
    /// `None` for the log, the coordinator's record and reads of heads.
    retry_budget: Option<&'a RetryBudget>,
    /// Whether only hedges are charged to `retry_budget`.
    has_exempt_retries: bool,
    /// The size of the body in either direction, if known.
    pub(crate) byte_count: u64,
    pub(crate) is_duplicated: bool,
    /// The request is one of thousands that a search waits for, so some hedge would stall too. Its first hedge is
    /// sent twice if `retry_budget` allows. See `journal/cold-search.md`.
    pub(crate) is_scan_read: bool,
    /// Such a request is not hedged while `Retrier::is_upload_congested`.
    pub(crate) is_data_upload: bool,
    /// The request fails at this many throttled responses.
    pub(crate) max_throttled_count: u32,
    pub(crate) deadline: MonotonicTime,
}

fn compute_transfer_time(byte_count: u64, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_second)
}

impl Retrier {
    pub(crate) fn new(environment: Environment, backend: Arc<dyn StoreBackend>) -> Self {
        let register_counter = |name, help| environment.register_metric(name, help, Counter::default());
        let hedges = register_counter("store_hedges", "Store requests repeated while another was pending");
        let retries = register_counter("store_retries", "Store requests repeated after a failure");
        Self {
            environment,
            retry_budgets: Default::default(),
            head_hedge_budget: RetryBudget::default(),
            is_upload_congested: AtomicBool::new(false),
            silence_start_times: (0..backend.list_endpoints().len().max(1))
                .map(|_| Mutex::default())
                .collect(),
            backend,
            hedges,
            retries,
        }
    }

    pub(crate) fn create_plan<'a>(
        &'a self,
        key: &str,
        latency: &'a LatencyTracker,
        byte_count: u64,
    ) -> RetryPlan<'a> {
        let retry_budget = parse_data_prefix(key).map(|index| &self.retry_budgets[index]);
        let timeout = OPERATION_TIMEOUT + compute_transfer_time(byte_count, MIN_PROGRESS_RATE);
        let deadline = self.environment.get_monotonic_time() + timeout;
        RetryPlan {
            latency,
            store_index: self.backend.locate_endpoints(KeySelection::Key(key))[0],
            budget: None,
            retry_budget,
            has_exempt_retries: false,
            byte_count,
            is_duplicated: false,
            is_scan_read: false,
            is_data_upload: false,
            max_throttled_count: u32::MAX,
            deadline,
        }
    }

    /// A failed swap is always repeated. Hedges of a head or its copy are budgeted, since its body competes with the log.
    pub(crate) fn create_swap_plan<'a>(
        &'a self,
        key: &str,
        latency: &'a LatencyTracker,
        byte_count: u64,
    ) -> RetryPlan<'a> {
        let retry_budget = (key.starts_with(HEADS_PREFIX) || key.starts_with(HEAD_COPIES_PREFIX))
            .then_some(&self.head_hedge_budget);
        RetryPlan { retry_budget, has_exempt_retries: true, ..self.create_plan(key, latency, byte_count) }
    }

    /// At `plan.deadline`, extended by any pause of this node, returns the last retryable error.
    pub(crate) async fn run_request<T, F: Future<Output = BackendResult<T>>>(
        &self,
        plan: &RetryPlan<'_>,
        send_request: impl Fn() -> F,
    ) -> BackendResult<T> {
        let environment = &self.environment;
        let attempt_timeout = ATTEMPT_TIMEOUT + compute_transfer_time(plan.byte_count, TIMEOUT_RATE);
        let create_timeout_error = || BackendError::OutcomeUnknown("no response before the timeout".into());
        let silence_start_time = &self.silence_start_times[plan.store_index];
        let start_attempt = |start_time: MonotonicTime, deadline: MonotonicTime| {
            let request = send_request();
            silence_start_time.lock().get_or_insert(start_time);
            async move {
                use BackendError::{OutcomeUnknown, Rejected, Unreachable};
                let result = environment.run_until(deadline, request).await;
                if !matches!(result, None | Some(Err(Unreachable(_) | Rejected(_) | OutcomeUnknown(_)))) {
                    *silence_start_time.lock() = None;
                }
                (start_time, result)
            }
        };
        let is_throttled = |now| plan.budget.is_some_and(|budget| budget.is_throttled(now));
        let charge_repeat = |may_use_floor, now| {
            plan.retry_budget.is_none_or(|budget| budget.charge_repeat(plan.byte_count, may_use_floor, now))
        };
        if let Some(budget) = plan.retry_budget {
            budget.record_first_attempt(plan.byte_count);
        }

        let base_delay = if plan.is_scan_read {
            plan.latency.get_burst_hedge_delay()
        } else {
            plan.latency.get_hedge_delay()
        };
        let mut hedge_delay = base_delay + compute_transfer_time(plan.byte_count, HEDGE_RATE);
        let mut backoff = INITIAL_BACKOFF;
        let (mut last_error, mut throttled_count) = (None, 0);
        let mut attempts = FuturesUnordered::new();
        let now = environment.get_monotonic_time();
        attempts.push(start_attempt(now, plan.deadline));
        if plan.is_duplicated && !is_throttled(now) {
            attempts.push(start_attempt(now, now + attempt_timeout));
            // Two stalls at once are rare. If both copies are slow, the likelier cause would slow a third too.
            if !plan.is_scan_read {
                hedge_delay = (hedge_delay * 4).min(attempt_timeout);
            }
        }
        let first_attempt_time = now;
        let mut next_attempt_time = now + hedge_delay;
        // The reads of a scan that are merely slow come due together with the stalled ones, and would take the whole
        // budget. So a reserve is released gradually, to the reads that are still pending.
        let reserve_period = if plan.is_scan_read { hedge_delay } else { Duration::ZERO };
        let is_budget_reserved = |now: MonotonicTime| {
            let remaining_time = (first_attempt_time + reserve_period * 2) - now;
            !remaining_time.is_zero()
                && plan.retry_budget.is_some_and(|budget| {
                    !budget
                        .exceeds_share(SCAN_RESERVE_SHARE * remaining_time.div_duration_f64(reserve_period))
                })
        };
        // After this, the likelier cause of a missing response is a lost connection.
        let mut lost_connection_time = now + attempt_timeout;
        let mut deadline = plan.deadline;
        loop {
            let wake_time = next_attempt_time.min(deadline);
            let completion = tokio::select! {
                biased;
                Some(completion) = attempts.next() => Some(completion),
                () = environment.sleep_until(wake_time) => None,
            };
            let now = environment.get_monotonic_time();
            if now - wake_time > PAUSE_THRESHOLD {
                deadline = deadline + (now - wake_time);
            }
            if let (Some((_, result)), Some(budget)) = (&completion, plan.retry_budget) {
                let is_answered =
                    |result: &BackendResult<T>| !result.as_ref().is_err_and(BackendError::is_retryable);
                budget.record_outcome(result.as_ref().is_some_and(is_answered), now);
            }
            match completion {
                Some((_, Some(Err(error)))) if error.is_retryable() => {
                    if let (BackendError::Throttled, Some(budget)) = (&error, plan.budget) {
                        budget.record_throttling(now);
                    }
                    throttled_count += u32::from(error == BackendError::Throttled);
                    if throttled_count >= plan.max_throttled_count {
                        return Err(error);
                    }
                    last_error = Some(error);
                    next_attempt_time = now + environment.apply_jitter(backoff);
                    backoff = (backoff * 2).min(MAX_BACKOFF);
                }
                Some((start_time, Some(result))) => {
                    // The faster of two copies would bias the samples, and so would a wait for bandwidth.
                    if !plan.is_duplicated && plan.byte_count <= MAX_SMALL_TRANSFER_BYTES {
                        let transfer_time = compute_transfer_time(plan.byte_count, NOMINAL_RATE);
                        plan.latency.record_latency((now - start_time).saturating_sub(transfer_time), now);
                    }
                    if let Some(budget) = plan.budget {
                        budget.record_success(now);
                    }
                    return result;
                }
                Some((_, None)) => next_attempt_time = now,
                None if now >= deadline => return Err(last_error.unwrap_or_else(create_timeout_error)),
                None if !attempts.is_empty() && is_budget_reserved(now) => {
                    next_attempt_time = now + reserve_period / 4
                }
                None => {
                    let is_retry = attempts.is_empty();
                    let is_allowed = if is_retry {
                        plan.has_exempt_retries
                            || plan.retry_budget.is_some_and(|budget| budget.has_recovered(now))
                            || charge_repeat(true, now)
                    } else {
                        attempts.len() < MAX_CONCURRENT_ATTEMPTS
                            && !is_throttled(now)
                            && !(plan.is_data_upload && self.is_upload_congested.load(Ordering::Relaxed))
                            && charge_repeat(now >= lost_connection_time, now)
                    };
                    if !is_allowed {
                        next_attempt_time = now + environment.apply_jitter(hedge_delay.min(MAX_BACKOFF));
                        continue;
                    }
                    if is_retry {
                        self.retries.inc();
                    } else {
                        self.hedges.inc();
                        // Each unanswered hedge makes a lack of bandwidth the likelier cause.
                        lost_connection_time = lost_connection_time.max(now + (now - first_attempt_time) * 2);
                        hedge_delay = (hedge_delay * 2).min(attempt_timeout);
                        if plan.is_scan_read
                            && attempts.len() == 1
                            && !is_budget_reserved(now)
                            && charge_repeat(false, now)
                        {
                            self.hedges.inc();
                            attempts.push(start_attempt(now, now + attempt_timeout));
                        }
                    }
                    attempts.push(start_attempt(now, now + attempt_timeout));
                    next_attempt_time = now + hedge_delay;
                }
            }
        }
    }
}
