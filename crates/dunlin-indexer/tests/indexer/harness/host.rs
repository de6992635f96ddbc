//! A host whose tasks can be paused and whose wall clock can step.

use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use dunlin_core::{CpuPriority, Environment, Host, MonotonicTime, Timestamp};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

#[derive(Default)]
struct HostState {
    is_paused: bool,
    is_killed: bool,
    paused_tasks: Vec<Waker>,
    wall_offset: i64,
    /// When the last queued job of `QUEUED_TENANT` ends.
    queue_end_time: MonotonicTime,
}

/// Its jobs run one after another, each for `QUEUED_JOB_DURATION`.
pub const QUEUED_TENANT: u64 = u64::MAX;
const QUEUED_JOB_DURATION: Duration = Duration::from_millis(40);

#[derive(Clone)]
pub struct TestHost {
    environment: Environment,
    state: Arc<Mutex<HostState>>,
}

impl TestHost {
    pub fn new(environment: Environment) -> Self {
        Self { environment, state: Arc::default() }
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut state = self.state.lock();
        state.is_paused = is_paused;
        state.paused_tasks.drain(..).for_each(Waker::wake);
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    pub fn kill_tasks(&self) {
        self.state.lock().is_killed = true;
        self.set_paused(false);
    }

    /// Occupies the thread of `QUEUED_TENANT` for `duration` more. Returns the time at which it is free.
    pub fn extend_job_queue(&self, duration: Duration) -> MonotonicTime {
        let mut state = self.state.lock();
        state.queue_end_time = state.queue_end_time.max(self.get_monotonic_time()) + duration;
        state.queue_end_time
    }

    pub fn set_wall_offset(&self, seconds: i64) {
        self.state.lock().wall_offset = seconds * 1_000_000_000;
    }
}

impl Host for TestHost {
    fn get_monotonic_time(&self) -> MonotonicTime {
        self.environment.get_monotonic_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        self.environment.get_wall_time() + self.state.lock().wall_offset
    }

    fn generate_random_u64(&self) -> u64 {
        self.environment.generate_random_u64()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.environment.sleep(duration)
    }

    fn spawn_task(&self, mut task: BoxFuture<'static, ()>) {
        let state = self.state.clone();
        self.environment.spawn_task(std::future::poll_fn(move |context| {
            let mut state = state.lock();
            if state.is_killed {
                return Poll::Ready(());
            }
            if state.is_paused {
                state.paused_tasks.push(context.waker().clone());
                return Poll::Pending;
            }
            drop(state);
            task.poll_unpin(context)
        }));
    }

    /// A job takes a random time, so that other tasks change the state meanwhile.
    fn submit_cpu_job(&self, priority: CpuPriority, job: Box<dyn FnOnce() + Send>) {
        let max_milliseconds = if priority == CpuPriority::Background { 400 } else { 20 };
        let delay = self.sleep(Duration::from_millis(self.generate_random_u64() % max_milliseconds));
        self.spawn_task(delay.map(|()| job()).boxed());
    }

    /// A job takes as many milliseconds more as its tenant's number.
    fn submit_tenant_job(&self, _: CpuPriority, tenant: u64, job: Box<dyn FnOnce() + Send>) {
        let delay = self.sleep(match tenant {
            QUEUED_TENANT => self.extend_job_queue(QUEUED_JOB_DURATION) - self.get_monotonic_time(),
            _ => Duration::from_millis(self.generate_random_u64() % 20 + tenant),
        });
        self.spawn_task(delay.map(|()| job()).boxed());
    }

    fn get_core_count(&self) -> usize {
        2
    }

    fn get_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
}
