//! Bounds the time and the memory of one synchronous step of a request. See `journal/bugs/search-values-exhaust-memory.md`.
//!
//! The allocator counts each thread's bytes, so a step pays for every structure that it builds, whether or not that
//! has an estimate. Any loop whose length depends on the input calls [`is_step_interrupted`], and may then stop early.
//!
//! Invariant: the output of a step in which that call returned true is discarded, so it may be incomplete.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use crate::job_cancellation::is_caller_dropped;
use crate::{Error, MemoryReservation, MonotonicTime, RequestLimits, Result, format_error};

/// A unit of work is the test of one value. This many take about a millisecond at most.
pub(crate) const CHECK_INTERVAL_WORK: usize = 1 << 16;
const ALLOCATED_BYTES_PER_WORK: usize = 16;
/// Estimates leave out spare capacity and temporary copies, for which the node keeps memory outside its budget.
const ALLOCATED_BYTES_PER_RESERVED_BYTE: isize = 2;
/// Each thread runs one step at a time, so this much needs no reservation.
const MAX_UNRESERVED_BYTES: isize = 2 << 20;

/// The two totals wrap, and only their changes are used.
struct ThreadCounters {
    allocated_bytes: Cell<isize>,
    reserved_bytes: Cell<isize>,
    unchecked_work: Cell<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct StepOptions {
    /// For a step that a partial result needs after the deadline.
    pub ignores_deadline: bool,
    /// A longer step fails with `Preempted`. The time counts from its first check.
    pub max_duration: Option<Duration>,
}

struct Step {
    limits: Arc<RequestLimits>,
    options: StepOptions,
    first_check_time: Option<MonotonicTime>,
    initial_allocated_bytes: isize,
    initial_reserved_bytes: isize,
    /// What the step itself has added to `limits.memory`.
    charged_bytes: usize,
    error: Option<Error>,
}

thread_local! {
    static COUNTERS: ThreadCounters = const {
        ThreadCounters { allocated_bytes: Cell::new(0), reserved_bytes: Cell::new(0), unchecked_work: Cell::new(0) }
    };
    static STEP: RefCell<Option<Step>> = const { RefCell::new(None) };
}

/// For the global allocator. It does not allocate.
#[inline(always)]
pub fn record_allocation(allocated_bytes: usize, freed_bytes: usize) {
    COUNTERS.with(|counters| {
        let change = allocated_bytes.wrapping_sub(freed_bytes) as isize;
        counters.allocated_bytes.update(|total| total.wrapping_add(change));
        counters.unchecked_work.update(|work| work.wrapping_add(allocated_bytes / ALLOCATED_BYTES_PER_WORK));
    });
}

pub(crate) fn record_reservation(old_bytes: usize, new_bytes: usize) {
    let change = new_bytes.wrapping_sub(old_bytes) as isize;
    COUNTERS.with(|counters| counters.reserved_bytes.update(|total| total.wrapping_add(change)));
}

/// Also returns the bytes that `action` allocated, less those that it freed.
pub fn measure_allocation<T>(action: impl FnOnce() -> T) -> (T, isize) {
    let get_total = || COUNTERS.with(|counters| counters.allocated_bytes.get());
    let (initial_bytes, output) = (get_total(), action());
    (output, get_total().wrapping_sub(initial_bytes))
}

impl Step {
    fn check_limits(&mut self) -> Result<()> {
        match self.options.ignores_deadline {
            true => self.limits.check_cancellation()?,
            false => self.limits.check_deadline()?,
        }
        if let Some(max_duration) = self.options.max_duration
            && let Some(now) = self.limits.get_monotonic_time()
            && now - *self.first_check_time.get_or_insert(now) > max_duration
        {
            return Err(format_error!(Preempted, "a step exceeded its max_duration of {max_duration:?}"));
        }
        let unreserved_bytes = COUNTERS.with(|counters| {
            let allocated_bytes = counters.allocated_bytes.get().wrapping_sub(self.initial_allocated_bytes);
            let reserved_bytes = counters.reserved_bytes.get().wrapping_sub(self.initial_reserved_bytes);
            allocated_bytes / ALLOCATED_BYTES_PER_RESERVED_BYTE - reserved_bytes.max(0)
        });
        if unreserved_bytes > MAX_UNRESERVED_BYTES {
            self.limits.memory.grow_by(unreserved_bytes as usize)?;
            self.charged_bytes += unreserved_bytes as usize;
        }
        Ok(())
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.limits.memory.shrink_by(self.charged_bytes);
    }
}

/// Restores the thread's previous step when dropped, also after a panic.
struct StepScope(Option<Step>);

impl Drop for StepScope {
    fn drop(&mut self) {
        drop(STEP.replace(self.0.take()));
    }
}

impl RequestLimits {
    /// Runs `step` within these limits. The memory that it allocates is reserved until it returns.
    pub fn run_step<T>(
        self: &Arc<Self>,
        options: StepOptions,
        step: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let (initial_allocated_bytes, initial_reserved_bytes) = COUNTERS.with(|counters| {
            counters.unchecked_work.set(0);
            (counters.allocated_bytes.get(), counters.reserved_bytes.get())
        });
        let _scope = StepScope(STEP.replace(Some(Step {
            limits: self.clone(),
            options,
            first_check_time: None,
            initial_allocated_bytes,
            initial_reserved_bytes,
            charged_bytes: 0,
            error: None,
        })));
        let result = step();
        STEP.with_borrow_mut(|step| step.as_mut()?.error.take()).map_or(result, Err)
    }
}

impl MemoryReservation {
    /// [`RequestLimits::run_step`] for work that has no deadline of its own.
    pub fn run_step<T>(self, step: impl FnOnce(&Self) -> Result<T>) -> Result<(T, Self)> {
        let limits = Arc::new(RequestLimits::from_reservation(self));
        let output = limits.run_step(StepOptions::default(), || step(&limits.memory))?;
        Ok((output, Arc::into_inner(limits).expect("the step has dropped its reference").memory))
    }
}

/// Outside a step, only a pool job whose caller was dropped is interrupted.
#[cold]
fn find_interruption() -> Option<Error> {
    let cancellation = is_caller_dropped().then(|| format_error!(Cancelled, "the request was cancelled"));
    let error = STEP.with_borrow_mut(|step| {
        let Some(step) = step else { return cancellation };
        step.error = step.error.take().or(cancellation).or_else(|| step.check_limits().err());
        step.error.clone()
    });
    if error.is_none() {
        COUNTERS.with(|counters| counters.unchecked_work.set(0));
    }
    error
}

#[inline(always)]
fn is_check_due(work: usize) -> bool {
    COUNTERS.with(|counters| {
        counters.unchecked_work.update(|total| total.wrapping_add(work));
        counters.unchecked_work.get() >= CHECK_INTERVAL_WORK
    })
}

#[cold]
fn has_interruption() -> bool {
    STEP.with_borrow(|step| step.as_ref().map_or_else(is_caller_dropped, |step| step.error.is_some()))
        || find_interruption().is_some()
}

/// Counts `work`, in values tested, and returns whether this thread's step must end. It takes about a nanosecond.
#[inline(always)]
pub fn is_step_interrupted(work: usize) -> bool {
    is_check_due(work) && has_interruption()
}

/// As [`is_step_interrupted`], with the cause as an error.
#[inline(always)]
pub fn check_step(work: usize) -> Result<()> {
    if is_check_due(work) { find_interruption().map_or(Ok(()), Err) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Environment, ErrorKind, MemoryBudget};

    #[test]
    fn step_reserves_half_of_what_no_estimate_covers_and_discards_an_interrupted_output() {
        let budget = MemoryBudget::new(80 << 20);
        let allocate_mib = |allocated_mib: usize, estimated_mib: usize| {
            let result = budget.create_reservation(1).run_step(|memory| {
                memory.grow_by(estimated_mib << 20)?;
                record_allocation(allocated_mib << 20, 0);
                Ok((is_step_interrupted(0), budget.get_reserved_bytes() >> 20))
            });
            result.map(|(output, memory)| (output, memory.get_byte_count() >> 20)).map_err(|error| error.kind)
        };
        assert_eq!(allocate_mib(100, 0), Ok(((false, 50), 0)));
        assert_eq!(allocate_mib(100, 20), Ok(((false, 50), 20)));
        assert_eq!(allocate_mib(100, 55), Ok(((false, 55), 55)));
        assert_eq!(allocate_mib(130, 0), Err(ErrorKind::LimitExceeded));
        assert_eq!((budget.get_reserved_bytes(), is_step_interrupted(0)), (0, false));
    }

    #[tokio::test]
    async fn step_ends_at_its_deadline_or_after_its_max_duration() {
        let environment = Environment::create_production();
        let limits = Arc::new(RequestLimits::new(&environment, 1, environment.get_monotonic_time()));
        let run_loop = |options| {
            let step = || Ok((0..).find(|_: &u64| is_step_interrupted(1)));
            limits.run_step(options, step).map_err(|error| error.kind)
        };
        assert_eq!(run_loop(StepOptions::default()), Err(ErrorKind::TimedOut));
        let options = StepOptions { ignores_deadline: true, max_duration: Some(Duration::from_millis(1)) };
        assert_eq!(run_loop(options), Err(ErrorKind::Preempted));
    }
}
