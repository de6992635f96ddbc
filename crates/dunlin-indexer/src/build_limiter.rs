//! Bounds the builds that run at once, by their memory and by tenant. See `journal/build-isolation.md`.
//!
//! Invariants: a build waits but is never refused, since its rows are acknowledged. One that exceeds the memory limit
//! runs when no other large build does.

use std::sync::Arc;

use dunlin_core::{CpuPriority, Environment, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The most memory that a build's values take for a byte of source: that of short words that are all distinct.
const MEMORY_BYTES_PER_SOURCE_BYTE: usize = 16;
/// The same for short keys that are all distinct, and the memory of the columns at which a segment ends.
const COLUMN_BYTES_PER_SOURCE_BYTE: usize = 64;
const MAX_COLUMN_BYTES: usize = 64 << 20;
/// A build of up to this many source bytes never queues behind a large one.
const MAX_SMALL_SOURCE_BYTES: usize = 2 << 20;
const TENANT_SEMAPHORE_COUNT: usize = 64;
/// Of each semaphore for background builds. A build takes its fraction, so the limits follow the current core count.
const BACKGROUND_PERMIT_COUNT: usize = 1 << 20;

pub(crate) struct BuildLimiter {
    environment: Environment,
    /// One permit per MiB.
    memory_permits: Arc<Semaphore>,
    /// The same for builds of up to `MAX_SMALL_SOURCE_BYTES`, which have half as many.
    small_memory_permits: Arc<Semaphore>,
    memory_mib: usize,
    /// For builds that no request waits for. They leave a thread of the pool, and of the tenant's share, to the others.
    background_permits: Semaphore,
    /// By the tenant's remainder.
    tenant_background_permits: [Semaphore; TENANT_SEMAPHORE_COUNT],
}

impl BuildLimiter {
    pub(crate) fn new(environment: &Environment, memory_bytes: usize) -> Self {
        let memory_mib = memory_bytes.div_ceil(1 << 20);
        Self {
            environment: environment.clone(),
            memory_permits: Arc::new(Semaphore::new(memory_mib)),
            small_memory_permits: Arc::new(Semaphore::new(memory_mib / 2)),
            memory_mib,
            background_permits: Semaphore::new(BACKGROUND_PERMIT_COUNT),
            tenant_background_permits: std::array::from_fn(|_| Semaphore::new(BACKGROUND_PERMIT_COUNT)),
        }
    }

    pub(crate) async fn acquire_background_permits(&self, tenant: u64) -> Option<[SemaphorePermit<'_>; 2]> {
        let tenant_permits = &self.tenant_background_permits[tenant as usize % TENANT_SEMAPHORE_COUNT];
        let core_count = self.environment.get_core_count();
        let count_permits = |build_count: usize| (BACKGROUND_PERMIT_COUNT / build_count.max(1)) as u32;
        let tenant_permit =
            tenant_permits.acquire_many(count_permits(core_count.saturating_sub(1))).await.ok()?;
        Some([tenant_permit, self.background_permits.acquire_many(count_permits(core_count)).await.ok()?])
    }

    /// `is_awaited` means that a view waits for the build.
    pub(crate) async fn run_build<T: Send + 'static>(
        &self,
        tenant: u64,
        source_bytes: usize,
        is_awaited: bool,
        build: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let column_bytes = (source_bytes * COLUMN_BYTES_PER_SOURCE_BYTE).min(MAX_COLUMN_BYTES);
        let needed_mib = column_bytes.max(source_bytes * MEMORY_BYTES_PER_SOURCE_BYTE) >> 20;
        let (permits, max_mib) = match source_bytes > MAX_SMALL_SOURCE_BYTES {
            true => (&self.memory_permits, self.memory_mib),
            false => (&self.small_memory_permits, self.memory_mib / 8),
        };
        let permit = permits.clone().acquire_many_owned(needed_mib.min(max_mib) as u32).await.ok();
        // The job owns the permit, since it continues if its caller is cancelled.
        let job = move || {
            let _permit = permit;
            build()
        };
        // These take a second share of the pool, so they pass the tenant's queued builds, and still leave a thread to others.
        let share = tenant ^ u64::from(is_awaited && source_bytes <= MAX_SMALL_SOURCE_BYTES);
        self.environment.run_tenant_job(CpuPriority::Foreground, share, job).await?
    }
}
