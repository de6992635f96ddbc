//! A first-in, first-out thread pool. Threads start on demand and end when idle, so an idle node has none.
//!
//! An idle thread blocks at once. A work-stealing pool spins and yields first, which costs more CPU than a
//! short job: see `journal/many-indexes.md`.
//!
//! Invariant: a tenant's jobs run on at most half of the threads that other tenants leave, rounded up. There are two
//! threads per core, so one tenant can use every core, and another's job still starts at once. See `journal/build-isolation.md`.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::CpuPriority;

/// A thread that has had no job for this long ends, which returns the memory that the allocator keeps for it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    /// Each with its tenant.
    jobs: VecDeque<(u64, Job)>,
    /// The tenant of each running job.
    running_tenants: Vec<u64>,
    thread_count: usize,
    max_thread_count: usize,
    is_closed: bool,
}

impl State {
    fn may_start_job(&self, tenant: u64) -> bool {
        let own_count = self.running_tenants.iter().filter(|&&running| running == tenant).count();
        own_count + self.running_tenants.len() < self.max_thread_count
    }
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    job_signal: Condvar,
}

pub(crate) struct CpuPool {
    priority: CpuPriority,
    queue: Arc<Queue>,
}

impl CpuPool {
    pub(crate) fn new(priority: CpuPriority, core_count: usize) -> Self {
        let pool = Self { priority, queue: Arc::default() };
        pool.set_core_count(core_count);
        pool
    }

    /// Each surplus thread ends when it next finds no job to start.
    pub(crate) fn set_core_count(&self, core_count: usize) {
        let mut state = self.queue.state.lock();
        state.max_thread_count = 2 * core_count;
        if state.thread_count > state.max_thread_count {
            self.queue.job_signal.notify_all();
        }
    }

    /// Runs `job` on the calling thread if the operating system refuses to start any thread.
    pub(crate) fn submit_job(&self, tenant: u64, job: Job) {
        let mut state = self.queue.state.lock();
        if state.may_start_job(tenant) {
            // A woken thread needs the lock, so it finds the job.
            self.queue.wake_thread(&mut state, self.priority);
        }
        if state.thread_count == 0 {
            drop(state);
            return job();
        }
        state.jobs.push_back((tenant, job));
    }
}

impl Drop for CpuPool {
    fn drop(&mut self) {
        self.queue.state.lock().is_closed = true;
        self.queue.job_signal.notify_all();
    }
}

impl Queue {
    fn wake_thread(self: &Arc<Self>, state: &mut State, priority: CpuPriority) {
        if !self.job_signal.notify_one() && state.thread_count < state.max_thread_count {
            let (queue, name) = (self.clone(), format!("{priority:?}-{}", state.thread_count).to_lowercase());
            let thread = std::thread::Builder::new().name(name).spawn(move || queue.run_jobs(priority));
            state.thread_count += usize::from(thread.is_ok());
        }
    }

    fn find_next_job(&self, state: &State) -> Option<usize> {
        state.jobs.iter().position(|(tenant, _)| state.may_start_job(*tenant))
    }

    fn run_jobs(self: &Arc<Self>, priority: CpuPriority) {
        lower_thread_priority(priority);
        let mut state = self.state.lock();
        loop {
            match self.find_next_job(&state).and_then(|position| state.jobs.remove(position)) {
                Some((tenant, job)) => {
                    state.running_tenants.push(tenant);
                    // The end of one job can let two start.
                    if self.find_next_job(&state).is_some() {
                        self.wake_thread(&mut state, priority);
                    }
                    // The submitter observes a panic as a closed result channel.
                    MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(job))));
                    if let Some(position) =
                        state.running_tenants.iter().position(|&running| running == tenant)
                    {
                        state.running_tenants.swap_remove(position);
                    }
                }
                None if state.is_closed => return,
                None => {
                    if state.thread_count > state.max_thread_count
                        || self.job_signal.wait_for(&mut state, IDLE_TIMEOUT).timed_out()
                            && state.jobs.is_empty()
                    {
                        state.thread_count -= 1;
                        return;
                    }
                }
            }
        }
    }
}

/// Lets I/O threads preempt pool threads, and foreground jobs preempt background jobs.
/// The nice value is per thread on Linux only.
fn lower_thread_priority(priority: CpuPriority) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(if priority == CpuPriority::Foreground { 2 } else { 8 });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn surplus_threads_end_after_the_core_count_is_lowered() {
        let (pool, barrier) = (CpuPool::new(CpuPriority::Foreground, 8), Arc::new(Barrier::new(9)));
        for _ in 0..8 {
            let barrier = barrier.clone();
            pool.submit_job(0, Box::new(move || (0..2).for_each(|_| _ = barrier.wait())));
        }
        barrier.wait();
        pool.set_core_count(1);
        let (sender, receiver) = mpsc::channel();
        pool.submit_job(0, Box::new(move || sender.send(()).unwrap()));
        barrier.wait();
        receiver.recv_timeout(IDLE_TIMEOUT / 2).unwrap();
        assert!((0..1_000).any(|_| {
            let mut state = pool.queue.state.lock();
            Condvar::new().wait_for(&mut state, Duration::from_millis(10));
            state.thread_count == 2
        }));
    }

    #[test]
    fn runs_jobs_in_parallel_and_survives_panics() {
        let (pool, barrier) = (CpuPool::new(CpuPriority::Foreground, 3), Arc::new(Barrier::new(3)));
        let (sender, receiver) = mpsc::channel();
        for number in 0..30 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            pool.submit_job(
                0,
                Box::new(move || {
                    barrier.wait();
                    assert!(number % 2 == 0, "job {number} panics on purpose");
                    sender.send(number).unwrap();
                }),
            );
        }
        drop(sender);
        assert_eq!(receiver.iter().count(), 15);
    }

    #[test]
    fn a_job_passes_the_queued_jobs_of_a_tenant_that_uses_every_core() {
        let (pool, gate) = (CpuPool::new(CpuPriority::Foreground, 2), Arc::new(Mutex::new(())));
        let (gate_guard, (sender, receiver)) = (gate.lock(), mpsc::channel());
        for tenant in [1, 1, 1, 1, 1, 2, 2, 3] {
            let (sender, gate) = (sender.clone(), gate.clone());
            pool.submit_job(tenant, Box::new(move || drop((sender.send(tenant), gate.lock()))));
        }
        let mut started_tenants: Vec<u64> = receiver.iter().take(4).collect();
        started_tenants.sort_unstable();
        assert_eq!(started_tenants, [1, 1, 2, 3]);
        drop((gate_guard, sender));
        assert_eq!(receiver.iter().count(), 4);
    }
}
