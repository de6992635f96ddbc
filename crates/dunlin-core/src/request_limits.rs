//! What synchronous work checks between its steps: its request's deadline, cancellation and memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::work_step::CHECK_INTERVAL_WORK;
use crate::{Environment, MemoryReservation, MonotonicTime, ReadCounts, Result, check_step, format_error};

pub struct RequestLimits {
    deadline: Option<(Environment, MonotonicTime)>,
    is_cancelled: AtomicBool,
    pub memory: MemoryReservation,
    /// Bounds the total of `reserve_source_bytes`.
    pub max_source_bytes: Option<usize>,
    source_bytes: AtomicUsize,
    /// Includes the leaves that have answered.
    pub read_counts: Mutex<ReadCounts>,
}

impl RequestLimits {
    pub fn new(environment: &Environment, tenant: u64, deadline: MonotonicTime) -> Self {
        Self {
            deadline: Some((environment.clone(), deadline)),
            is_cancelled: AtomicBool::new(false),
            max_source_bytes: None,
            source_bytes: AtomicUsize::new(0),
            read_counts: Mutex::default(),
            memory: environment.get_memory_budget().create_reservation(tenant),
        }
    }

    /// For work outside a node.
    pub fn create_unlimited() -> Self {
        Self::from_reservation(MemoryReservation::create_unlimited())
    }

    pub(crate) fn from_reservation(memory: MemoryReservation) -> Self {
        Self {
            deadline: None,
            is_cancelled: AtomicBool::new(false),
            max_source_bytes: None,
            source_bytes: AtomicUsize::new(0),
            read_counts: Mutex::default(),
            memory,
        }
    }

    pub fn set_deadline(&mut self, new_deadline: MonotonicTime) {
        if let Some((_, deadline)) = &mut self.deadline {
            *deadline = new_deadline;
        }
    }

    /// Grows `memory` for the sources of hits. Fails with `BodyTooLarge` once they exceed `max_source_bytes`.
    pub fn reserve_source_bytes(&self, byte_count: usize) -> Result<()> {
        let total_bytes = self.source_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        match self.max_source_bytes.filter(|max_bytes| total_bytes > *max_bytes) {
            Some(max_bytes) => {
                Err(format_error!(BodyTooLarge, "the sources of the hits exceed {max_bytes} bytes"))
            }
            None => self.memory.grow_by(byte_count),
        }
    }

    pub fn cancel_request(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    pub fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(format_error!(Cancelled, "the request was cancelled"));
        }
        Ok(())
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.deadline
            .as_ref()
            .map_or(Duration::MAX, |(environment, deadline)| *deadline - environment.get_monotonic_time())
    }

    pub(crate) fn get_monotonic_time(&self) -> Option<MonotonicTime> {
        self.deadline.as_ref().map(|(environment, _)| environment.get_monotonic_time())
    }

    /// Fails with `Cancelled`, `TimedOut` or the error of the thread's step. It reads the clock: call it at least every
    /// 10 ms of CPU time, not per row.
    pub fn check_interruption(&self) -> Result<()> {
        check_step(CHECK_INTERVAL_WORK)?;
        self.check_deadline()
    }

    pub(crate) fn check_deadline(&self) -> Result<()> {
        self.check_cancellation()?;
        match &self.deadline {
            Some((environment, deadline)) if environment.get_monotonic_time() > *deadline => {
                Err(format_error!(TimedOut, "the request exceeded its timeout"))
            }
            _ => Ok(()),
        }
    }
}
