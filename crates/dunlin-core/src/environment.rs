//! The clock, randomness, tasks, CPU pool, memory budget and usage counts of one node.
//!
//! Invariant: node code reaches these only through [`Environment`] and writes `biased;` in every
//! `tokio::select!`, so that a simulation can pause, kill and replay a node. `clippy.toml` enforces the former.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, FutureExt};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::{Metric, Registry};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;

use crate::clock_monitor::ClockMonitor;
use crate::job_cancellation::CallerScope;
use crate::request_identity::{RequestIdentity, call_with_identity, get_request_identity};
use crate::timeout::{Timeout, Timer};
use crate::tokio_host::TokioHost;
use crate::{DailyUsage, Day, MemoryBudget, MonotonicTime, Result, Timestamp, UsageDelta, format_error};

const DEFAULT_MEMORY_BUDGET_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuPriority {
    /// A request waits for the result.
    Foreground,
    /// Merges and other long jobs. They run on threads of their own, so they never queue ahead of foreground work.
    Background,
}

/// What a production process or a simulated node provides.
pub trait Host: Send + Sync + 'static {
    fn get_monotonic_time(&self) -> MonotonicTime;
    fn get_wall_time(&self) -> Timestamp;
    fn generate_random_u64(&self) -> u64;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    fn submit_cpu_job(&self, priority: CpuPriority, job: Box<dyn FnOnce() + Send>);
    /// A job within the share of threads of `tenant`. All other jobs count as those of tenant 0.
    fn submit_tenant_job(&self, priority: CpuPriority, _tenant: u64, job: Box<dyn FnOnce() + Send>) {
        self.submit_cpu_job(priority, job);
    }
    fn get_core_count(&self) -> usize;
    /// Lets `get_core_count` and the CPU pools follow the process's affinity and quota, up to the initial count.
    fn refresh_core_count(&self) {}
    /// The CPU time that the process has used.
    fn get_cpu_time(&self) -> Duration;
}

#[derive(Clone)]
pub struct Environment {
    host: Arc<dyn Host>,
    registry: Arc<Mutex<Registry>>,
    memory_budget: Arc<MemoryBudget>,
    pending_usage: Arc<Mutex<UsageDelta>>,
    clock_monitor: Arc<RwLock<ClockMonitor>>,
}

/// Aborts its task when dropped.
#[must_use = "the task is aborted when the guard is dropped"]
#[derive(Debug)]
pub struct TaskGuard(AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn await_job<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
    submit_job: impl FnOnce(Box<dyn FnOnce() + Send>),
) -> Result<T> {
    let (sender, receiver) = oneshot::channel();
    let caller = Arc::new(());
    let (weak_caller, identity) = (Arc::downgrade(&caller), get_request_identity());
    submit_job(Box::new(move || {
        if !sender.is_closed() {
            let _scope = CallerScope::enter(weak_caller);
            let _ = sender.send(call_with_identity(identity, job));
        }
    }));
    receiver.await.map_err(|_| format_error!(Internal, "a job on the CPU pool panicked"))
}

impl Environment {
    pub fn new(host: Arc<dyn Host>) -> Self {
        let registry = Arc::new(Mutex::new(Registry::with_prefix("dunlin")));
        Self {
            host,
            registry,
            memory_budget: MemoryBudget::new(DEFAULT_MEMORY_BUDGET_BYTES),
            pending_usage: Arc::default(),
            clock_monitor: Arc::default(),
        }
    }

    /// Replaces the default budget and registers its metrics. Call it once, before the first clone.
    pub fn with_memory_budget(self, byte_count: usize) -> Self {
        let memory_budget = MemoryBudget::new(byte_count);
        memory_budget.register_metrics(&mut self.registry.lock());
        Self { memory_budget, ..self }
    }

    pub fn get_memory_budget(&self) -> &Arc<MemoryBudget> {
        &self.memory_budget
    }

    pub fn create_request_identity(&self, tenant: u64) -> RequestIdentity {
        RequestIdentity { tenant, request_id: self.generate_random_u64() }
    }

    /// `wall_time` is what a peer's wall clock read when it sent a message.
    pub fn record_peer_time(&self, wall_time: Timestamp) {
        let mut monitor = self.clock_monitor.write();
        monitor.record_reading(wall_time.max(self.get_wall_time()), self.get_monotonic_time());
    }

    /// When this node last found that its monotonic clock may have stopped. A lease that began earlier may have expired.
    pub fn get_clock_stop_time(&self) -> MonotonicTime {
        let wall_time = self.get_wall_time();
        if self.clock_monitor.read().indicates_stop(wall_time, self.get_monotonic_time()) {
            self.record_peer_time(wall_time);
        }
        self.clock_monitor.read().stop_time
    }

    /// The usage that has not been collected yet.
    pub fn get_pending_usage(&self) -> &Mutex<UsageDelta> {
        &self.pending_usage
    }

    /// Runs `record` on today's pending usage, under its lock.
    pub fn record_usage(&self, record: impl FnOnce(&mut DailyUsage)) {
        let today = Day::from_timestamp(self.get_wall_time());
        record(self.pending_usage.lock().0.entry(today).or_default());
    }

    /// The real clocks and a thread pool. Must be called within a tokio runtime.
    pub fn create_production() -> Self {
        Self::new(Arc::new(TokioHost::create_production()))
    }

    /// Seeded randomness, inline CPU jobs and clocks that follow tokio's, which a test may pause.
    pub fn create_seeded(seed: u64) -> Self {
        Self::new(Arc::new(TokioHost::create_seeded(seed)))
    }

    pub fn get_monotonic_time(&self) -> MonotonicTime {
        self.host.get_monotonic_time()
    }

    /// May step in either direction: no promise depends on it.
    pub fn get_wall_time(&self) -> Timestamp {
        self.host.get_wall_time()
    }

    /// Not suitable for secrets.
    pub fn generate_random_u64(&self) -> u64 {
        self.host.generate_random_u64()
    }

    /// A uniformly random duration from half of `duration` to all of it.
    pub fn apply_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + (self.generate_random_u64() % 1024) as f64 / 2048.0)
    }

    pub fn get_core_count(&self) -> usize {
        self.host.get_core_count()
    }

    /// See [`Host::refresh_core_count`]. It reads the control group's files.
    pub fn refresh_core_count(&self) {
        self.host.refresh_core_count()
    }

    pub fn get_cpu_time(&self) -> Duration {
        self.host.get_cpu_time()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.host.sleep(duration)
    }

    pub fn sleep_until(&self, deadline: MonotonicTime) -> BoxFuture<'static, ()> {
        self.sleep(deadline - self.get_monotonic_time())
    }

    /// Returns `None` and drops `future` if it is still pending after `timeout`.
    pub fn run_with_timeout<F: Future>(&self, timeout: Duration, future: F) -> Timeout<'_, F> {
        Timeout::new(self, Timer::After(timeout), future)
    }

    /// Returns `None` and drops `future` if it is still pending at `deadline`.
    pub fn run_until<F: Future>(&self, deadline: MonotonicTime, future: F) -> Timeout<'_, F> {
        Timeout::new(self, Timer::At(deadline), future)
    }

    /// Runs `task` to completion in the background.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_task(task.boxed());
    }

    /// Runs `task` until it completes or the guard is dropped.
    pub fn spawn_guarded_task(&self, task: impl Future<Output = ()> + Send + 'static) -> TaskGuard {
        let (task, handle) = futures::future::abortable(task);
        self.spawn_task(task.map(drop));
        TaskGuard(handle)
    }

    /// Runs `job` off the I/O threads. A job whose future was dropped before it started is skipped.
    /// The pool's queue holds one entry per waiting caller, so callers bound it.
    pub async fn run_on_cpu_pool<T: Send + 'static>(
        &self,
        priority: CpuPriority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        await_job(job, |job| self.host.submit_cpu_job(priority, job)).await
    }

    /// As [`Self::run_on_cpu_pool`], but the job waits for no long job of one other tenant.
    pub async fn run_tenant_job<T: Send + 'static>(
        &self,
        priority: CpuPriority,
        tenant: u64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        await_job(job, |job| self.host.submit_tenant_job(priority, tenant, job)).await
    }

    /// Runs `job`, which may borrow, on this thread. If `is_long`, another thread takes over its other tasks meanwhile.
    /// A node with one core has no other thread. The caller must hold no lock.
    pub fn run_blocking<T>(&self, is_long: bool, job: impl FnOnce() -> T) -> T {
        let has_workers = |runtime: Handle| runtime.runtime_flavor() == RuntimeFlavor::MultiThread;
        match is_long && Handle::try_current().is_ok_and(has_workers) {
            true => tokio::task::block_in_place(job),
            false => job(),
        }
    }

    /// Registers `metric` as `dunlin_{name}` and returns it. Counters get the suffix `_total`.
    pub fn register_metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.registry.lock().register(name, help, metric.clone());
        metric
    }

    /// Every registered metric, in the Prometheus text format.
    pub fn encode_metrics(&self) -> Result<String> {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry.lock())
            .map_err(|error| format_error!(Internal, "cannot encode metrics: {error}"))?;
        Ok(text)
    }
}
