//! Orders every change before the requests that follow its response. See `journal/change-deadlines.md`.
//!
//! Invariants: no attempt of a change has a deadline more than `WRITE_TIMEOUT` ahead, however long its sender repeats it.
//! Neither [`run_change`] nor [`run_request`] returns while an unanswered attempt could take effect. A receiver must
//! apply a change at most once, so that after a success the other attempts are harmless.

use std::sync::Arc;

use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Environment, ErrorKind, MonotonicTime, Result};
use parking_lot::Mutex;

tokio::task_local! {
    static CHANGE: Arc<Mutex<Attempts>>;
    /// The latest deadline of the request's changes that were dropped with an unanswered attempt.
    static REQUEST: Mutex<Option<MonotonicTime>>;
}

#[derive(Default)]
struct Attempts {
    /// Of all calls of the change, since a request for an attempt's progress extends its deadline.
    last_deadline: MonotonicTime,
    unanswered_count: usize,
}

impl Attempts {
    fn get_expiry_time(&self) -> Option<MonotonicTime> {
        (self.unanswered_count > 0).then_some(self.last_deadline)
    }
}

/// Passes the wait for a dropped change's attempts to its request.
struct DropGuard(Option<Arc<Mutex<Attempts>>>);

impl Drop for DropGuard {
    fn drop(&mut self) {
        if let Some(expiry_time) = self.0.as_ref().and_then(|attempts| attempts.lock().get_expiry_time()) {
            let _ = REQUEST.try_with(|latest_time| {
                let mut latest_time = latest_time.lock();
                *latest_time = latest_time.max(Some(expiry_time));
            });
        }
    }
}

/// Runs the `handler` of a client's request, which may drop a change, as after a timeout or a key's invalidation.
pub async fn run_request<T>(environment: &Environment, handler: impl Future<Output = T>) -> T {
    let run_handler = async { (handler.await, REQUEST.with(|expiry_time| *expiry_time.lock())) };
    let (output, expiry_time) = REQUEST.scope(Mutex::default(), run_handler).await;
    wait_for_expiry(environment, expiry_time).await;
    output
}

/// Runs `calls`, which make all attempts of one change.
pub async fn run_change<T>(environment: &Environment, calls: impl Future<Output = Result<T>>) -> Result<T> {
    let attempts = Arc::<Mutex<Attempts>>::default();
    let mut guard = DropGuard(Some(attempts.clone()));
    let result = CHANGE.scope(attempts.clone(), calls).await;
    if result.is_err() {
        let expiry_time = attempts.lock().get_expiry_time();
        wait_for_expiry(environment, expiry_time).await;
    }
    guard.0 = None;
    result
}

async fn wait_for_expiry(environment: &Environment, expiry_time: Option<MonotonicTime>) {
    if let Some(time) = expiry_time.filter(|&time| time > environment.get_monotonic_time()) {
        environment.sleep_until(time).await;
    }
}

/// One call. It counts as unanswered until [`Self::finish_call`].
pub struct Attempt {
    /// The receiver must neither start nor log anything afterwards.
    pub deadline: MonotonicTime,
    attempts: Option<Arc<Mutex<Attempts>>>,
}

impl Attempt {
    /// Within [`run_change`], shortens `deadline` and records it. `is_change` is `Rpc::IS_CHANGE`.
    pub fn begin_call(now: MonotonicTime, deadline: MonotonicTime, is_change: bool) -> Self {
        let attempts = CHANGE.try_with(Arc::clone).ok();
        let deadline =
            if is_change || attempts.is_some() { deadline.min(now + WRITE_TIMEOUT) } else { deadline };
        if let Some(mut attempts) = attempts.as_ref().map(|attempts| attempts.lock()) {
            attempts.last_deadline = attempts.last_deadline.max(deadline);
            attempts.unanswered_count += usize::from(is_change);
        }
        Self { deadline, attempts: attempts.filter(|_| is_change) }
    }

    pub fn finish_call<T>(self, result: Result<T>) -> Result<T> {
        if let Some(attempts) = self.attempts
            && !result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown)
        {
            attempts.lock().unanswered_count -= 1;
        }
        result
    }
}
