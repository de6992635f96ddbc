//! A single-threaded executor with virtual time, whose tasks belong to processes that can be paused and killed.
//!
//! Invariants: every choice comes from one seeded generator. Time advances by [`POLL_DURATION`] per poll, so
//! events in different polls never tie, and jumps to the next timer when no task is ready. The tasks of a process
//! with a limited CPU wait until the work charged to it earlier is done.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use dunlin_core::HashMap;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::capacity::POLL_COST;

const POLL_DURATION: Duration = Duration::from_micros(1);
/// A run that needs more polls has a busy loop.
const MAX_POLL_COUNT: u64 = 30_000_000;

/// The owner of tasks. Process 0 is the outside world, which is never paused or killed.
pub type ProcessId = usize;

thread_local! {
    /// The virtual time and the process of the task being polled.
    static CURRENT_POLL: Cell<(Duration, ProcessId)> = Cell::default();
    /// Includes the panics that node code catches.
    static PANIC_MESSAGES: RefCell<Vec<String>> = RefCell::default();
}

/// The virtual time and process of the calling task.
pub fn format_log_prefix() -> String {
    let (time, process) = CURRENT_POLL.get();
    format!("{:10.6} p{process:<2}", time.as_secs_f64())
}

#[derive(Clone)]
pub struct Executor(Arc<Shared>);

struct Shared {
    now_nanos: AtomicU64,
    poll_duration: Duration,
    max_poll_count: u64,
    random: Mutex<fastrand::Rng>,
    /// Apart from `state`, so that a waker can be used under any other lock.
    ready_tasks: Arc<Mutex<VecDeque<Arc<TaskWaker>>>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// A task is absent while it is polled.
    tasks: HashMap<u64, (ProcessId, BoxFuture<'static, ()>)>,
    timers: BTreeMap<(Duration, u64), Waker>,
    /// Ready tasks that wait for their process's CPU, by the time at which they get it.
    queued_tasks: BTreeMap<(Duration, u64), Arc<TaskWaker>>,
    processes: Vec<ProcessState>,
}

struct Cpu {
    speed: f64,
    core_count: u32,
    idle_time: Duration,
    used_time: Duration,
}

impl Cpu {
    /// Returns the time at which the work starts.
    fn enqueue_work(&mut self, now: Duration, cost: Duration) -> Duration {
        let (start_time, duration) = (self.idle_time.max(now), cost.div_f64(self.speed));
        self.used_time += duration;
        self.idle_time = start_time + duration / self.core_count;
        start_time
    }
}

#[derive(Default)]
struct ProcessState {
    pause_count: usize,
    is_killed: bool,
    parked_tasks: Vec<Arc<TaskWaker>>,
    /// `None` is infinitely fast.
    cpu: Option<Cpu>,
}

struct TaskWaker {
    id: u64,
    process: ProcessId,
    is_queued: AtomicBool,
    ready_tasks: Arc<Mutex<VecDeque<Arc<TaskWaker>>>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.ready_tasks.lock().push_back(self.clone());
        }
    }
}

pub struct ExecutionSummary {
    /// Of the time and task of every poll.
    pub trace_hash: u64,
    pub poll_count: u64,
    /// Panics, and why `main` did not finish.
    pub failures: Vec<String>,
}

impl Executor {
    pub fn new(seed: u64) -> Self {
        Self::create_with_limits(seed, POLL_DURATION, MAX_POLL_COUNT)
    }

    /// For millions of polls per virtual second, whose cost is charged to their own process only.
    pub fn create_for_load(seed: u64) -> Self {
        Self::create_with_limits(seed, Duration::from_nanos(1), u64::MAX)
    }

    fn create_with_limits(seed: u64, poll_duration: Duration, max_poll_count: u64) -> Self {
        Self(Arc::new(Shared {
            now_nanos: AtomicU64::new(0),
            poll_duration,
            max_poll_count,
            random: Mutex::new(fastrand::Rng::with_seed(seed)),
            ready_tasks: Arc::default(),
            state: Mutex::new(State { processes: vec![ProcessState::default()], ..State::default() }),
        }))
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.0.now_nanos.load(Relaxed))
    }

    pub fn draw_u64(&self) -> u64 {
        self.0.random.lock().u64(..)
    }

    pub fn draw_index(&self, range: Range<usize>) -> usize {
        self.0.random.lock().u64(range.start as u64..range.end as u64) as usize
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.draw_f64(0.0..1.0) < probability
    }

    pub fn draw_f64(&self, range: Range<f64>) -> f64 {
        range.start + (range.end - range.start) * self.0.random.lock().f64()
    }

    pub fn draw_duration(&self, seconds: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.draw_f64(seconds))
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[self.draw_index(0..items.len())].clone())
    }

    pub fn choose_value<T: Copy, const N: usize>(&self, values: [T; N]) -> T {
        values[self.draw_index(0..N)]
    }

    pub fn create_process(&self) -> ProcessId {
        let processes = &mut self.0.state.lock().processes;
        processes.push(ProcessState::default());
        processes.len() - 1
    }

    pub fn limit_cpu(&self, process: ProcessId, speed: f64, core_count: u32) {
        self.0.state.lock().processes[process].cpu =
            Some(Cpu { speed, core_count, idle_time: Duration::ZERO, used_time: Duration::ZERO });
    }

    /// Delays the later tasks of `process`, if its CPU is limited.
    pub fn charge_cpu(&self, process: ProcessId, cost: Duration) {
        if let Some(cpu) = &mut self.0.state.lock().processes[process].cpu {
            cpu.enqueue_work(self.get_time(), cost);
        }
    }

    pub fn get_cpu_time(&self, process: ProcessId) -> Duration {
        self.0.state.lock().processes[process].cpu.as_ref().map_or(Duration::ZERO, |cpu| cpu.used_time)
    }

    pub fn spawn_in_process(&self, process: ProcessId, task: BoxFuture<'static, ()>) {
        let mut state = self.0.state.lock();
        if state.processes[process].is_killed {
            drop(state);
            return drop(task);
        }
        state.last_id += 1;
        let id = state.last_id;
        state.tasks.insert(id, (process, task));
        let ready_tasks = self.0.ready_tasks.clone();
        Arc::new(TaskWaker { id, process, is_queued: AtomicBool::new(false), ready_tasks }).wake();
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_in_process(0, Box::pin(task));
    }

    /// Pauses nest: the process runs again after as many resumptions.
    pub fn pause_process(&self, process: ProcessId) {
        self.0.state.lock().processes[process].pause_count += 1;
    }

    pub fn resume_process(&self, process: ProcessId) {
        let process = &mut self.0.state.lock().processes[process];
        process.pause_count = process.pause_count.saturating_sub(1);
        self.0.ready_tasks.lock().extend(process.parked_tasks.drain(..));
    }

    pub fn is_paused(&self, process: ProcessId) -> bool {
        self.0.state.lock().processes[process].pause_count > 0
    }

    pub fn is_killed(&self, process: ProcessId) -> bool {
        self.0.state.lock().processes[process].is_killed
    }

    /// Drops every task of `process`.
    pub fn kill_process(&self, process: ProcessId) {
        let mut state = self.0.state.lock();
        state.processes[process] = ProcessState { is_killed: true, ..ProcessState::default() };
        let tasks: Vec<_> = state.tasks.extract_if(|_, (owner, _)| *owner == process).collect();
        drop(state);
        drop(tasks);
    }

    pub fn sleep(&self, duration: Duration) -> Sleep {
        Sleep { executor: self.clone(), deadline: self.get_time().saturating_add(duration), timer_id: None }
    }

    pub fn sleep_seconds(&self, seconds: f64) -> Sleep {
        self.sleep(Duration::from_secs_f64(seconds))
    }

    /// Returns `None` and drops `future` if it is still pending after `timeout`.
    pub async fn run_with_timeout<F: Future>(&self, timeout: Duration, future: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep(timeout) => None,
        }
    }

    pub fn schedule_wake(&self, time: Duration, waker: Waker) {
        let mut state = self.0.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        state.timers.insert((time, id), waker);
    }

    /// Runs until `main` ends or any task panics, and then drops every task. With `is_shuffled`, ready tasks run
    /// in random order, as on several threads; otherwise in the order in which they were woken.
    pub fn run_to_completion(
        &self,
        is_shuffled: bool,
        main: impl Future<Output = ()> + Send + 'static,
    ) -> ExecutionSummary {
        static INSTALL_HOOK: Once = Once::new();
        INSTALL_HOOK.call_once(|| {
            let previous_hook = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |info| {
                PANIC_MESSAGES.with_borrow_mut(|messages| messages.push(info.to_string()));
                previous_hook(info);
            }));
        });
        PANIC_MESSAGES.take();
        let is_finished = Arc::new(AtomicBool::new(false));
        let flag = is_finished.clone();
        self.spawn_task(async move {
            main.await;
            flag.store(true, Relaxed);
        });
        let mut summary = ExecutionSummary { trace_hash: 0, poll_count: 0, failures: Vec::new() };
        while !is_finished.load(Relaxed) && PANIC_MESSAGES.with_borrow(Vec::is_empty) {
            let Some(task) =
                self.take_ready_task(is_shuffled).filter(|_| summary.poll_count < self.0.max_poll_count)
            else {
                summary.failures.push(format!("a deadlock or busy loop at {}", format_log_prefix()));
                break;
            };
            let time = self.0.now_nanos.fetch_add(self.0.poll_duration.as_nanos() as u64, Relaxed);
            summary.trace_hash = (summary.trace_hash.rotate_left(23) ^ time ^ task.id << 40)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
            summary.poll_count += 1;
            self.poll_task(task);
        }
        summary.failures.extend(PANIC_MESSAGES.take());
        let process_count = self.0.state.lock().processes.len();
        (0..process_count).rev().for_each(|process| self.kill_process(process));
        self.0.state.lock().timers.clear();
        self.0.ready_tasks.lock().clear();
        summary
    }

    fn take_ready_task(&self, is_shuffled: bool) -> Option<Arc<TaskWaker>> {
        let mut state = self.0.state.lock();
        loop {
            while let Some(timer) =
                state.timers.first_entry().filter(|timer| timer.key().0 <= self.get_time())
            {
                timer.remove().wake();
            }
            let now = self.get_time();
            let queued_task =
                state.queued_tasks.first_entry().filter(|task| task.key().0 <= now).map(|task| task.remove());
            let has_waited = queued_task.is_some();
            let task = queued_task.or_else(|| {
                let mut ready_tasks = self.0.ready_tasks.lock();
                let task_count = ready_tasks.len();
                ready_tasks.swap_remove_front(if is_shuffled && task_count > 1 {
                    self.draw_index(0..task_count)
                } else {
                    0
                })
            });
            let Some(task) = task else {
                let (time, _) = state.timers.keys().take(1).chain(state.queued_tasks.keys().take(1)).min()?;
                self.0.now_nanos.store(u64::try_from(time.as_nanos()).ok()?, Relaxed);
                continue;
            };
            let process = &mut state.processes[task.process];
            if process.pause_count > 0 {
                process.parked_tasks.push(task);
                continue;
            }
            match process.cpu.as_mut().filter(|_| !has_waited).map(|cpu| cpu.enqueue_work(now, POLL_COST)) {
                Some(start_time) if start_time > now => {
                    _ = state.queued_tasks.insert((start_time, task.id), task)
                }
                _ => return Some(task),
            }
        }
    }

    fn poll_task(&self, task: Arc<TaskWaker>) {
        let (id, process) = (task.id, task.process);
        let Some((_, mut future)) = self.0.state.lock().tasks.remove(&id) else { return };
        task.is_queued.store(false, Relaxed);
        CURRENT_POLL.set((self.get_time(), process));
        let poll =
            catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(&mut Context::from_waker(&task.into()))));
        if matches!(poll, Ok(Poll::Pending)) && !self.is_killed(process) {
            self.0.state.lock().tasks.insert(id, (process, future));
        }
    }
}

pub struct Sleep {
    executor: Executor,
    deadline: Duration,
    timer_id: Option<u64>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { executor, deadline, timer_id } = &mut *self;
        // The first poll always yields, as a real timer nearly always does.
        if timer_id.is_some() && executor.get_time() >= *deadline {
            return Poll::Ready(());
        }
        let mut state = executor.0.state.lock();
        let id = *timer_id.get_or_insert_with(|| {
            state.last_id += 1;
            state.last_id
        });
        state.timers.insert((*deadline, id), context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(id) = self.timer_id {
            self.executor.0.state.lock().timers.remove(&(self.deadline, id));
        }
    }
}
