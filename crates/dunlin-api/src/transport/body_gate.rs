//! Delays, and then refuses, a large request from its headers alone. Its body stays in the socket meanwhile, so an
//! overload costs neither memory nor parsing. See `journal/write-admission.md`.
//!
//! Invariant: an announced length counts only against its own sender, so a slow body delays no other API key.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Mutex, Notify};

/// The bodies of one API key, or of all requests without one, from their headers to their responses.
#[derive(Default)]
pub(super) struct BodyGate {
    byte_count: AtomicUsize,
    /// Only its holder waits for `release_signal`, so requests pass in order and a release wakes one task.
    queue: Mutex<()>,
    release_signal: Notify,
}

pub(super) struct GatePermit<'a> {
    gate: &'a BodyGate,
    byte_count: usize,
}

impl BodyGate {
    /// Waits until the gate is empty, or has at most `get_limit()` bytes with `byte_count` added.
    pub async fn acquire_permit(&self, byte_count: usize, get_limit: impl Fn() -> usize) -> GatePermit<'_> {
        let _queue_guard = self.queue.lock().await;
        while let held_count @ 1.. = self.byte_count.load(Ordering::Relaxed)
            && held_count + byte_count > get_limit()
        {
            self.release_signal.notified().await;
        }
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        GatePermit { gate: self, byte_count }
    }
}

impl GatePermit<'_> {
    /// Replaces an estimate by the body's real length.
    pub fn set_byte_count(&mut self, byte_count: usize) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.gate.byte_count.fetch_add(byte_count.wrapping_sub(previous_count), Ordering::Relaxed);
        if byte_count < previous_count {
            self.gate.release_signal.notify_one();
        }
    }
}

impl Drop for GatePermit<'_> {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn admits_in_order_within_the_limit_and_any_body_when_empty() {
        let gate = BodyGate::default();
        let mut oversized = gate.acquire_permit(500, || 100).now_or_never().unwrap();
        let (mut first, mut second) =
            (pin!(gate.acquire_permit(60, || 100)), pin!(gate.acquire_permit(10, || 100)));
        assert!(first.as_mut().now_or_never().is_none());
        oversized.set_byte_count(50);
        assert!(first.as_mut().now_or_never().is_none() && second.as_mut().now_or_never().is_none());
        drop(oversized);
        let permits = [first.now_or_never().unwrap(), second.now_or_never().unwrap()];
        assert!(gate.acquire_permit(31, || 100).now_or_never().is_none());
        drop(permits);
        assert_eq!(gate.byte_count.load(Ordering::Relaxed), 0);
    }
}
