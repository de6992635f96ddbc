//! Lets a job on the CPU pool see that nobody awaits its result any more.
//!
//! It serves code that has no [`RequestLimits`](crate::RequestLimits), such as the response writers.

use std::cell::RefCell;
use std::sync::Weak;

use crate::work_step::CHECK_INTERVAL_WORK;
use crate::{Result, check_step, is_step_interrupted};

/// Callers check once for each value, hit or clause.
const WORK_PER_CHECK: usize = 64;

thread_local! {
    /// The future that awaits this thread's job holds the strong reference. `None` outside a job.
    static CALLER: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Restores the thread's previous caller when dropped, also after a panic.
pub(crate) struct CallerScope(Option<Weak<()>>);

impl CallerScope {
    pub(crate) fn enter(caller: Weak<()>) -> Self {
        Self(CALLER.replace(Some(caller)))
    }
}

impl Drop for CallerScope {
    fn drop(&mut self) {
        CALLER.set(self.0.take());
    }
}

pub(crate) fn is_caller_dropped() -> bool {
    CALLER.with_borrow(|caller| caller.as_ref().is_some_and(|caller| caller.strong_count() == 0))
}

fn get_check_work() -> usize {
    if is_caller_dropped() { CHECK_INTERVAL_WORK } else { WORK_PER_CHECK }
}

/// Whether this thread runs a pool job whose caller was dropped, or an interrupted step. It takes a few nanoseconds.
#[inline]
pub fn is_job_cancelled() -> bool {
    is_step_interrupted(get_check_work())
}

#[inline]
pub fn check_job_cancellation() -> Result<()> {
    check_step(get_check_work())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;
    use crate::{CpuPriority, Environment};

    #[tokio::test]
    async fn running_job_sees_that_its_caller_was_dropped() {
        let (environment, (sender, receiver)) = (Environment::create_production(), mpsc::sync_channel(0));
        let job = move || (0..3).try_for_each(|_| sender.send(is_job_cancelled()));
        let mut caller = Box::pin(environment.run_on_cpu_pool(CpuPriority::Foreground, job));
        assert!(caller.as_mut().now_or_never().is_none());
        assert_eq!(receiver.recv(), Ok(false));
        drop(caller);
        assert_eq!((receiver.iter().last(), is_job_cancelled()), (Some(true), false));
    }
}
