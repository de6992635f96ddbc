//! The [`Host`] of a real process or a unit test. This is the only module that reads ambient clocks.
#![allow(clippy::disallowed_methods)]

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::cpu_pool::CpuPool;
use crate::{CpuPriority, Host, MonotonicTime, Timestamp};

/// 2027-01-01T00:00:00Z.
const SEEDED_START_TIME: Timestamp = 1_798_761_600_000_000_000;
/// Keeps recent readings clear of the origin, where subtraction saturates.
const MONOTONIC_OFFSET: Duration = Duration::from_secs(86_400);

pub(crate) struct TokioHost {
    runtime: Handle,
    start_instant: Instant,
    start_boot_time: Duration,
    random: Mutex<fastrand::Rng>,
    /// `None` in a seeded host, which runs jobs inline and derives wall time from tokio's clock.
    cpu_pools: Option<CpuPools>,
    /// The runtime's threads and many limits are sized for it.
    initial_core_count: usize,
    core_count: AtomicUsize,
}

struct CpuPools {
    foreground: CpuPool,
    background: CpuPool,
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

impl TokioHost {
    pub(crate) fn create_production() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let cpu_pools = CpuPools {
            foreground: CpuPool::new(CpuPriority::Foreground, core_count),
            background: CpuPool::new(CpuPriority::Background, core_count),
        };
        // `fastrand` seeds itself from the clock, which could give two processes the same ids.
        let seed = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), std::process::id());
        Self {
            cpu_pools: Some(cpu_pools),
            initial_core_count: core_count,
            core_count: core_count.into(),
            ..Self::create_seeded(seed)
        }
    }

    pub(crate) fn create_seeded(seed: u64) -> Self {
        Self {
            runtime: Handle::current(),
            start_instant: Instant::now(),
            start_boot_time: read_clock(ClockId::Boottime),
            random: Mutex::new(fastrand::Rng::with_seed(seed)),
            cpu_pools: None,
            initial_core_count: 1,
            core_count: AtomicUsize::new(1),
        }
    }
}

impl Host for TokioHost {
    fn get_monotonic_time(&self) -> MonotonicTime {
        let elapsed = match self.cpu_pools {
            // Unlike `Instant`, this clock runs while the machine is suspended, so a lease cannot outlast a suspension.
            Some(_) => read_clock(ClockId::Boottime).saturating_sub(self.start_boot_time),
            None => self.start_instant.elapsed(),
        };
        MonotonicTime(MONOTONIC_OFFSET + elapsed)
    }

    fn get_wall_time(&self) -> Timestamp {
        match self.cpu_pools {
            Some(_) => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Timestamp,
            None => SEEDED_START_TIME + self.start_instant.elapsed().as_nanos() as Timestamp,
        }
    }

    fn generate_random_u64(&self) -> u64 {
        self.random.lock().u64(..)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn submit_cpu_job(&self, priority: CpuPriority, job: Box<dyn FnOnce() + Send>) {
        self.submit_tenant_job(priority, 0, job);
    }

    fn submit_tenant_job(&self, priority: CpuPriority, tenant: u64, job: Box<dyn FnOnce() + Send>) {
        match (&self.cpu_pools, priority) {
            (Some(pools), CpuPriority::Foreground) => pools.foreground.submit_job(tenant, job),
            (Some(pools), CpuPriority::Background) => {
                // A job may poll a future that creates timers.
                let runtime = self.runtime.clone();
                pools.background.submit_job(
                    tenant,
                    Box::new(move || {
                        let _context = runtime.enter();
                        job();
                    }),
                );
            }
            (None, _) => job(),
        }
    }

    fn get_core_count(&self) -> usize {
        self.core_count.load(Ordering::Relaxed)
    }

    fn refresh_core_count(&self) {
        if let Some(pools) = &self.cpu_pools
            && let Ok(usable_count) = std::thread::available_parallelism()
        {
            let core_count = usable_count.get().min(self.initial_core_count);
            self.core_count.store(core_count, Ordering::Relaxed);
            pools.foreground.set_core_count(core_count);
            pools.background.set_core_count(core_count);
        }
    }

    fn get_cpu_time(&self) -> Duration {
        match self.cpu_pools {
            Some(_) => read_clock(ClockId::ProcessCPUTime),
            None => Duration::ZERO,
        }
    }
}
