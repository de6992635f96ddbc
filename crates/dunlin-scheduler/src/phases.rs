//! What a search spends its time on, on its root and on its slowest leaf. Only admission depends on these times: on the CPU
//! time, and on the waits for cores.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Concurrent parts of one search add up.
#[derive(Clone, Copy)]
pub enum Phase {
    View,
    Queue,
    Load,
    Cpu,
    /// Waiting for other searchers to search their segments.
    Leaves,
    Fetch,
    /// The CPU time that finished leaves reported.
    LeafCpu,
    /// Waiting for a thread of the CPU pool, as a heavy search does before each poll. It overlaps the other phases.
    PoolQueue,
    /// These four are the parts of `Load` by the source that supplied the chunks.
    DiskLoad,
    PeerLoad,
    OwnerLoad,
    StoreLoad,
    /// Of a call to a leaf: the network, and the event loops of both nodes.
    Transit,
    /// Of a call to a leaf: the time before the attempt that was answered began.
    Hedge,
    /// All of a call to a leaf that failed or was cancelled.
    Unanswered,
}

pub(crate) const PHASE_COUNT: usize = Phase::Unanswered as usize + 1;

/// The duration of one leaf request, and its phases. Those include the phases of the leaf's own slowest leaf.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LeafTimes {
    total_micros: u32,
    phase_micros: [u32; PHASE_COUNT],
}

fn convert_to_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

impl LeafTimes {
    pub fn get_total_time(&self) -> Duration {
        Duration::from_micros(self.total_micros.into())
    }

    pub fn get_phase_time(&self, phase: Phase) -> Duration {
        Duration::from_micros(self.phase_micros[phase as usize].into())
    }

    /// Lengthens the request to `total_time`, and charges the difference to `phase`.
    pub fn extend_total_time(&mut self, phase: Phase, total_time: Duration) {
        let added_micros = convert_to_micros(total_time).saturating_sub(self.total_micros);
        self.total_micros += added_micros;
        self.phase_micros[phase as usize] = self.phase_micros[phase as usize].saturating_add(added_micros);
    }

    /// Returns the times of a request that took `total_time`, had `own_times`, and whose slowest leaf had `self`.
    pub(crate) fn add_caller_times(self, total_time: Duration, own_times: [Duration; PHASE_COUNT]) -> Self {
        let add_times =
            |index: usize| self.phase_micros[index].saturating_add(convert_to_micros(own_times[index]));
        Self { total_micros: convert_to_micros(total_time), phase_micros: std::array::from_fn(add_times) }
    }
}

/// The calls that one search has made to leaves.
#[derive(Clone, Copy, Default)]
pub struct LeafCalls {
    pub count: u32,
    pub slowest_times: LeafTimes,
    /// The id of the node that answered the slowest call or, if none did, was asked first.
    pub slowest_node: Option<dunlin_core::NodeId>,
}
