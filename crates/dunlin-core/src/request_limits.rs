//! What synchronous work checks between its steps: its request's deadline, cancellation and memory.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::{Environment, MemoryReservation, MonotonicTime, Result, format_error};

pub struct RequestLimits {
    deadline: Option<(Environment, MonotonicTime)>,
    is_cancelled: AtomicBool,
    pub memory: MemoryReservation,
}

impl RequestLimits {
    pub fn new(environment: &Environment, tenant: u64, deadline: MonotonicTime) -> Self {
        Self {
            deadline: Some((environment.clone(), deadline)),
            is_cancelled: AtomicBool::new(false),
            memory: environment.get_memory_budget().create_reservation(tenant),
        }
    }

    /// For work outside a node.
    pub fn create_unlimited() -> Self {
        Self {
            deadline: None,
            is_cancelled: AtomicBool::new(false),
            memory: MemoryReservation::create_unlimited(),
        }
    }

    pub fn set_deadline(&mut self, new_deadline: MonotonicTime) {
        if let Some((_, deadline)) = &mut self.deadline {
            *deadline = new_deadline;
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

    /// Fails with `Cancelled` or `TimedOut`. It reads the clock: call it at least every 10 ms of CPU time, not per row.
    pub fn check_interruption(&self) -> Result<()> {
        self.check_cancellation()?;
        match &self.deadline {
            Some((environment, deadline)) if environment.get_monotonic_time() > *deadline => {
                Err(format_error!(TimedOut, "the request exceeded its timeout"))
            }
            _ => Ok(()),
        }
    }
}
