//! The life cycle of one ownership.
//!
//! Invariant: the phase changes only under the shard's `state` lock, so a holder of that lock may rely on it.

use std::sync::atomic::{AtomicU8, Ordering};

use dunlin_core::Result;
use parking_lot::MutexGuard;

use super::Shard;
use crate::node::create_not_owner_error;
use crate::state::ShardState;

/// In order of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// The head names this owner.
    Claimed,
    /// Writes are logged. Nothing is answered until the previous owner's lease has ended.
    Writable,
    Serving,
    /// Writes wait for the final commit of a planned move, and reads are served. Back to `Serving` if it is slow.
    Closing,
    /// Nothing is served any more, whatever becomes of the final commit.
    Releasing,
    Ended,
}

/// A [`Phase`] that view checks read without a lock. It starts as `Claimed`.
#[derive(Default)]
pub(super) struct AtomicPhase(AtomicU8);

impl Shard {
    pub(crate) fn get_phase(&self) -> Phase {
        use Phase::*;
        [Claimed, Writable, Serving, Closing, Releasing, Ended]
            [usize::from(self.phase.0.load(Ordering::Acquire))]
    }

    /// Returns the previous phase.
    pub(super) fn set_phase(&self, phase: Phase) -> Phase {
        let state = self.state.lock();
        let previous_phase = self.get_phase();
        self.phase.0.store(phase as u8, Ordering::Release);
        drop(state);
        self.progress_signal.notify_waiters();
        self.node.serving_signal.notify_waiters();
        self.node.assignment_signal.notify_one();
        previous_phase
    }

    pub(crate) fn is_serving(&self) -> bool {
        matches!(self.get_phase(), Phase::Serving | Phase::Closing) && !self.log.is_fenced()
    }

    pub(crate) fn is_writable(&self) -> bool {
        matches!(self.get_phase(), Phase::Writable | Phase::Serving) && !self.log.is_fenced()
    }

    pub(crate) fn lock_served_state(&self) -> Result<MutexGuard<'_, ShardState>> {
        Some(self.state.lock()).filter(|_| self.is_serving()).ok_or_else(|| create_not_owner_error(self.id))
    }

    pub(super) fn lock_writable_state(&self) -> Result<MutexGuard<'_, ShardState>> {
        Some(self.state.lock()).filter(|_| self.is_writable()).ok_or_else(|| create_not_owner_error(self.id))
    }
}
