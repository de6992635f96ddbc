//! One child process of `dunlin dev`, across its restarts.
//!
//! Invariant: a child never outlives the supervisor. It is killed on drop and, on Linux, when the
//! supervisor dies.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

use crate::console::eprintln;

/// Below the ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;
const RESTART_INTERVAL: Duration = Duration::from_millis(500);
/// A node exits within 30 s of SIGTERM.
const KILL_DELAY: Duration = Duration::from_secs(35);
const READINESS_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Process {
    pub name: String,
    pub port: u16,
    pub is_ready: bool,
    /// Exits without having been ready since the last one.
    pub failed_start_count: u32,
    _port_reservation: Option<[TcpSocket; 2]>,
    arguments: Vec<String>,
    readiness_path: &'static str,
    data_directory: PathBuf,
    log_path: PathBuf,
    child: Option<Child>,
    has_been_ready: bool,
    start_time: Option<Instant>,
    termination_time: Option<Instant>,
}

impl Process {
    /// `arguments` are those of the `dunlin` command, without `--listen` and `--data-dir`.
    pub fn new(
        name: String,
        arguments: Vec<String>,
        readiness_path: &'static str,
        root_directory: &Path,
    ) -> Self {
        let (port, _port_reservation) = reserve_port_pair();
        Self {
            port,
            _port_reservation,
            is_ready: false,
            failed_start_count: 0,
            arguments,
            readiness_path,
            data_directory: root_directory.join(&name),
            log_path: root_directory.join(format!("{name}.log")),
            name,
            child: None,
            has_been_ready: false,
            start_time: None,
            termination_time: None,
        }
    }

    pub fn is_terminating(&self) -> bool {
        self.termination_time.is_some()
    }

    pub fn has_terminated(&self) -> bool {
        self.is_terminating() && self.child.is_none()
    }

    /// Asks the process to drain and exit. It is not restarted afterwards.
    pub fn terminate_child(&mut self) {
        self.is_ready = false;
        if self.termination_time.is_none() {
            self.termination_time = Some(Instant::now());
            if let Some(pid) = self.child.as_ref().and_then(Child::id).and_then(|id| Pid::from_raw(id as i32))
            {
                let _ = rustix::process::kill_process(pid, Signal::TERM);
            }
        }
    }

    /// Notes an exit, and starts or kills the process when that is due.
    pub fn supervise_child(&mut self) -> Result<()> {
        if let Some(child) = &mut self.child {
            match child.try_wait()? {
                Some(status) => self.record_exit(status),
                None if self.termination_time.is_some_and(|time| time.elapsed() > KILL_DELAY) => {
                    child.start_kill()?
                }
                None => {}
            }
        }
        let is_due = self.start_time.is_none_or(|time| time.elapsed() >= RESTART_INTERVAL);
        if self.child.is_none() && !self.is_terminating() && is_due {
            self.start_time = Some(Instant::now());
            self.has_been_ready = false;
            self.child = Some(self.spawn_child().with_context(|| format!("cannot start {}", self.name))?);
        }
        Ok(())
    }

    fn record_exit(&mut self, status: std::process::ExitStatus) {
        self.child = None;
        self.is_ready = false;
        if !self.is_terminating() {
            eprintln!(
                "{} exited ({status}) and will be restarted; see {}",
                self.name,
                self.log_path.display()
            );
            self.failed_start_count = if self.has_been_ready { 0 } else { self.failed_start_count + 1 };
        }
    }

    /// Moves a process that cannot start to other ports, in case another program took them.
    pub fn replace_taken_ports(&mut self) {
        if self.child.is_none() && self.failed_start_count > 0 && !is_port_pair_free(self.port) {
            (self.port, self._port_reservation) = reserve_port_pair();
        }
    }

    fn spawn_child(&self) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut command = Command::new(crate::node::get_executable_path()?);
        command.args(&self.arguments).arg("--listen").arg(format!("127.0.0.1:{}", self.port));
        command.arg("--data-dir").arg(&self.data_directory).env_remove("DUNLIN_ADVERTISE");
        // In a group of its own it does not get the terminal's SIGINT, so the supervisor decides the order.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0).kill_on_drop(true);
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        Ok(command.spawn()?)
    }

    pub async fn check_readiness(&mut self, client: &reqwest::Client) {
        if self.child.is_some() && !self.is_terminating() {
            let request = client.get(format!("http://127.0.0.1:{}{}", self.port, self.readiness_path));
            let response = request.timeout(READINESS_TIMEOUT).send().await;
            self.is_ready = response.is_ok_and(|response| !response.status().is_server_error());
            if self.is_ready {
                (self.has_been_ready, self.failed_start_count) = (true, 0);
            }
        }
    }

    /// The last lines of the log, for an error message.
    pub fn read_log_tail(&self) -> String {
        let log = String::from_utf8_lossy(&std::fs::read(&self.log_path).unwrap_or_default()).into_owned();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }
}

/// An even port that is free, as is the next one, and sockets that keep another cluster from choosing them before the
/// child binds them or while it restarts. If none is found, the child reports the failure to bind.
fn reserve_port_pair() -> (u16, Option<[TcpSocket; 2]>) {
    let mut candidates = std::iter::repeat_with(|| fastrand::u16(PORT_RANGE) & !1).take(1_000);
    let reserved =
        candidates.find_map(|port| Some((port, [reserve_port(port).ok()?, reserve_port(port + 1).ok()?])));
    // Only Linux lets the child bind a reserved port.
    reserved.map_or((PORT_RANGE.start, None), |(port, sockets)| {
        (port, cfg!(target_os = "linux").then_some(sockets))
    })
}

/// Fails if any socket has `port`. Afterwards only a socket with SO_REUSEADDR, as a server's, can bind it too.
fn reserve_port(port: u16) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

fn is_port_pair_free(port: u16) -> bool {
    [port, port + 1].into_iter().all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn reserved_ports_are_free_only_for_a_server() {
        let (port, _reservation) = reserve_port_pair();
        assert!(reserve_port(port).is_err() && reserve_port(port + 1).is_err());
        assert!(is_port_pair_free(port));
    }
}
