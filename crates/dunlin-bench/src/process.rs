//! Child processes that never outlive the benchmark.
//!
//! Invariant: dropping a `ChildProcess` kills and reaps it, and the kernel kills it if this process dies.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};
use tokio::signal::unix::{SignalKind, signal};

use crate::cores::CoreList;

/// A throttled process runs for 100 ms of every 500 ms.
const THROTTLING_CYCLE: [(Signal, Duration); 2] =
    [(Signal::STOP, Duration::from_millis(400)), (Signal::CONT, Duration::from_millis(100))];

pub struct ChildProcess {
    child: Child,
    log_path: PathBuf,
    /// The thread ends when the sender is dropped. The child is not reaped before that, so its id stays valid.
    throttling: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl ChildProcess {
    /// Call this on the main thread: the parent-death signal is sent when the spawning thread exits.
    pub fn spawn_pinned(command: &mut Command, cores: &CoreList, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        let cpu_set = cores.to_cpu_set();
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        // SAFETY: the closure only makes three system calls, which is allowed between fork and exec.
        unsafe {
            command.pre_exec(move || {
                // A write past `limit_file_size` then fails instead of ending the process.
                libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
                rustix::thread::sched_setaffinity(None, &cpu_set)?;
                Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
            });
        }
        let child = command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(Self { child, log_path: log_path.to_owned(), throttling: None })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn send_signal(&mut self, signal: Signal) {
        // A reaped process's id may already belong to another process.
        if self.get_exit_status().is_none() {
            let _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
        }
    }

    pub fn start_throttling(&mut self) -> Result<()> {
        self.stop_throttling();
        if self.get_exit_status().is_some() {
            return Ok(());
        }
        let (process_id, (sender, receiver)) = (Pid::from_child(&self.child), sync_channel(0));
        let thread = std::thread::Builder::new().spawn(move || {
            for (signal, duration) in THROTTLING_CYCLE.into_iter().cycle() {
                let _ = rustix::process::kill_process(process_id, signal);
                if receiver.recv_timeout(duration) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
            let _ = rustix::process::kill_process(process_id, Signal::CONT);
        })?;
        self.throttling = Some((sender, thread));
        Ok(())
    }

    pub fn stop_throttling(&mut self) {
        if let Some((sender, thread)) = self.throttling.take() {
            drop(sender);
            let _ = thread.join();
        }
    }

    /// `Some(0)` makes every write to a file fail, as on a full disk.
    pub fn limit_file_size(&mut self, byte_count: Option<u64>) -> Result<()> {
        if self.get_exit_status().is_none() {
            let limit = Rlimit { current: byte_count, ..rustix::process::getrlimit(Resource::Fsize) };
            rustix::process::prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    pub fn read_cpu_seconds(&self) -> Result<f64> {
        Self::read_process_cpu_seconds(self.child.id())
    }

    /// The ids of the process's children, apart from those that have `excluded_argument`.
    pub fn list_children(&self, excluded_argument: &str) -> Result<Vec<u32>> {
        let read_file =
            |id: u32, name| std::fs::read_to_string(format!("/proc/{id}/{name}")).unwrap_or_default();
        let parent_line = format!("\nPPid:\t{}\n", self.child.id());
        let ids =
            std::fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let children = ids.filter(|&id| read_file(id, "status").contains(&parent_line));
        Ok(children
            .filter(|&id| read_file(id, "cmdline").split('\0').all(|text| text != excluded_argument))
            .collect())
    }

    /// The user and system time of all of a process's threads, including those that have ended. Unlike /proc, the
    /// process's clock is precise enough for a single search.
    pub fn read_process_cpu_seconds(process_id: u32) -> Result<f64> {
        let (mut clock_id, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: each call writes only to the local variable that it is given.
        let is_read = unsafe {
            libc::clock_getcpuclockid(process_id.try_into()?, &mut clock_id) == 0
                && libc::clock_gettime(clock_id, &mut time) == 0
        };
        anyhow::ensure!(is_read, "cannot read the CPU clock of process {process_id}");
        Ok(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        if self.throttling.is_some() {
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
            rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.child)), options).ok()??;
            self.stop_throttling();
        }
        self.child.try_wait().ok().flatten()
    }

    /// Fails with the end of the process's log if it has exited.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.get_exit_status() else { return Ok(()) };
        let log = std::fs::read(&self.log_path).unwrap_or_default();
        let log_tail = String::from_utf8_lossy(&log[log.len().saturating_sub(600)..]);
        bail!("process ended with {status}; {} ends with: {log_tail}", self.log_path.display())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.stop_throttling();
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Runs `task` on the main thread. SIGINT, SIGTERM and SIGHUP drop it, which stops its child processes
/// and deletes its temporary directories.
pub fn run_until_interrupted<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let mut file_limit = rustix::process::getrlimit(Resource::Nofile);
    file_limit.current = file_limit.maximum;
    rustix::process::setrlimit(Resource::Nofile, file_limit)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            result = task => result,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
            _ = hangup.recv() => bail!("interrupted by SIGHUP"),
        }
    });
    runtime.shutdown_background();
    result
}

/// Starts a runtime that lasts until the process exits. Bulks have one of their own, so that
/// rendering them never delays other traffic.
pub fn start_runtime(name: &str, thread_count: usize) -> Result<tokio::runtime::Handle> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.thread_name(name).worker_threads(thread_count.max(1)).enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
