//! One incarnation of a node: its clocks, tasks, CPU pool and cache disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_cache::{CacheDisk, FileId, MemoryDisk};
use dunlin_cluster::Role;
use dunlin_core::{CpuPriority, Host, MonotonicTime, Timestamp};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::capacity::{BACKGROUND_JOB_COST, Capacity, FOREGROUND_JOB_COST, LinkQueue};
use crate::executor::{Executor, ProcessId};

/// The wall time at which every run starts: 2027-01-01T00:00:00Z.
pub const START_WALL_TIME: Timestamp = 1_798_761_600_000_000_000;

/// A step of a node at which it can be paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    SlotPut,
    SealPut,
    HeadPut,
    DataPut,
    DataDelete,
    SlotDelete,
    /// A merge.
    BackgroundJob,
    /// A searcher's read of a segment from the store.
    SearcherRead,
}

/// Each pauses the next process that reaches its step, and receives that process.
#[derive(Clone, Default)]
pub struct Breakpoints(Arc<Mutex<Vec<Breakpoint>>>);

type Breakpoint = (Step, oneshot::Sender<Arc<Process>>);

impl Breakpoints {
    /// The caller must resume or kill the process. Dropping the receiver removes the breakpoint.
    pub fn add_breakpoint(&self, step: Step) -> oneshot::Receiver<Arc<Process>> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().push((step, sender));
        receiver
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadFault {
    Rejected,
    Lost,
}

#[derive(Default)]
pub struct ProcessFaults {
    pub wall_offset: i64,
    /// The time that the monotonic clock has missed, as when a virtual machine is suspended.
    pub monotonic_lag: Duration,
    /// The number of faults that drop its store requests, and of those that drop only the responses.
    pub store_request_block_count: usize,
    pub store_response_block_count: usize,
    /// Fails its PUTs, while its other store requests pass.
    pub upload_fault: Option<UploadFault>,
    /// `upload_fault` applies to the keys that start with this.
    pub upload_fault_prefix: &'static str,
    /// The machine lost power, so peers are not told that its connections are closed.
    pub is_powered_off: bool,
}

pub struct Process {
    pub executor: Executor,
    pub id: ProcessId,
    pub machine: usize,
    pub role: Role,
    pub faults: Mutex<ProcessFaults>,
    pub outbound: LinkQueue,
    pub inbound: LinkQueue,
    /// `None` is unlimited.
    pub capacity: Option<Capacity>,
    /// Monotonic seconds per true second.
    clock_rate: f64,
    monotonic_origin: Duration,
    core_count: usize,
    breakpoints: Breakpoints,
}

impl Process {
    pub fn new(
        executor: &Executor,
        machine: usize,
        role: Role,
        max_drift: f64,
        capacity: Option<Capacity>,
        breakpoints: &Breakpoints,
    ) -> Arc<Self> {
        let (id, mut core_count) = (executor.create_process(), executor.choose_value([1, 2, 4]));
        if let Some(capacity) = capacity {
            core_count = match role {
                Role::Coordinator => capacity.coordinator_cores.get(),
                Role::Indexer => 2,
                Role::Searcher => 1,
            };
            executor.limit_cpu(id, executor.draw_f64(capacity.min_cpu_speed..1.0), core_count as u32);
        }
        Arc::new(Self {
            executor: executor.clone(),
            id,
            outbound: LinkQueue::default(),
            inbound: LinkQueue::default(),
            capacity,
            machine,
            role,
            faults: Mutex::default(),
            clock_rate: 1.0 + max_drift * executor.choose_value([-1.0, -0.3, 0.0, 0.3, 1.0]),
            monotonic_origin: executor.draw_duration(86_400.0..200_000.0),
            core_count,
            breakpoints: breakpoints.clone(),
        })
    }

    /// Returns after the pause, if a breakpoint waits for `step`.
    pub async fn reach_step(self: &Arc<Self>, step: Step) {
        let breakpoint = self
            .breakpoints
            .0
            .lock()
            .extract_if(.., |(awaited, sender)| *awaited == step && !sender.is_closed())
            .next();
        if breakpoint.is_some_and(|(_, sender)| sender.send(self.clone()).is_ok()) {
            self.executor.pause_process(self.id);
            self.executor.sleep(Duration::ZERO).await;
        }
    }

    /// Charges one message to the CPU and to `link`, and returns the time at which it has passed the link.
    pub fn transfer_bytes(&self, link: &LinkQueue, byte_count: usize) -> Duration {
        let now = self.executor.get_time();
        self.capacity.map_or(now, |capacity| {
            self.executor.charge_cpu(self.id, capacity.compute_transfer_cost(byte_count));
            link.enqueue_bytes(now, byte_count, capacity.megabytes_per_second * 1e6)
        })
    }

    /// Mostly short, with a tail of up to `max_seconds`.
    fn draw_work_duration(&self, max_seconds: f64) -> Duration {
        self.executor
            .draw_duration(0.0..if self.executor.draw_bool(0.02) { max_seconds } else { max_seconds / 100.0 })
    }
}

pub struct ProcessHost(pub Arc<Process>);

impl Host for ProcessHost {
    fn get_monotonic_time(&self) -> MonotonicTime {
        let process = &self.0;
        let running_time = process.executor.get_time() - process.faults.lock().monotonic_lag;
        MonotonicTime(process.monotonic_origin + running_time.mul_f64(process.clock_rate))
    }

    fn get_wall_time(&self) -> Timestamp {
        START_WALL_TIME + self.0.executor.get_time().as_nanos() as i64 + self.0.faults.lock().wall_offset
    }

    fn generate_random_u64(&self) -> u64 {
        self.0.executor.draw_u64()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (host, deadline) =
            (Self(self.0.clone()), self.get_monotonic_time() + duration.min(Duration::from_secs(1 << 30)));
        Box::pin(async move {
            loop {
                host.0
                    .executor
                    .sleep((deadline - host.get_monotonic_time()).div_f64(host.0.clock_rate))
                    .await;
                if host.get_monotonic_time() >= deadline {
                    return;
                }
            }
        })
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.executor.spawn_in_process(self.0.id, task);
    }

    fn submit_cpu_job(&self, priority: CpuPriority, job: Box<dyn FnOnce() + Send>) {
        let process = self.0.clone();
        self.spawn_task(Box::pin(async move {
            if priority == CpuPriority::Background {
                process.reach_step(Step::BackgroundJob).await;
            }
            let (cost, max_seconds) = match priority {
                CpuPriority::Background => (BACKGROUND_JOB_COST, 3.0),
                CpuPriority::Foreground => (FOREGROUND_JOB_COST, 0.2),
            };
            process.executor.charge_cpu(process.id, cost);
            let duration = process.capacity.map_or_else(|| process.draw_work_duration(max_seconds), |_| cost);
            process.executor.sleep(duration).await;
            job();
        }));
    }

    fn get_core_count(&self) -> usize {
        self.0.core_count
    }

    fn get_cpu_time(&self) -> Duration {
        self.0.executor.get_cpu_time(self.0.id)
    }
}

/// Adds latency to a disk, so that its operations interleave with others.
pub struct DelayedDisk(pub Arc<Process>, pub Arc<MemoryDisk>);

impl DelayedDisk {
    async fn wait_for_device(&self) {
        self.0.executor.sleep(self.0.draw_work_duration(0.1)).await;
    }
}

#[async_trait]
impl CacheDisk for DelayedDisk {
    async fn write_file(&self, file: FileId, position: u64, bytes: Bytes) -> io::Result<()> {
        self.wait_for_device().await;
        self.1.write_file(file, position, bytes).await
    }

    async fn read_file(&self, file: FileId, position: u64, length: usize) -> io::Result<Bytes> {
        self.wait_for_device().await;
        self.1.read_file(file, position, length).await
    }

    async fn delete_file(&self, file: FileId) -> io::Result<()> {
        self.wait_for_device().await;
        self.1.delete_file(file).await
    }
}
