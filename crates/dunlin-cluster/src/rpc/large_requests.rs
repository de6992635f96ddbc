//! Bounds the large requests that a node holds for all its peers, from their first bytes to their responses.
//!
//! Invariant: a request is refused only while other work holds memory, so an idle node serves one of any size.

use std::sync::Arc;

use dunlin_core::{Environment, MemoryBudget, MemoryReservation, Result, format_error};

const MAX_UNCOUNTED_BYTES: usize = 4 << 20;
const MIN_CAPACITY_BYTES: usize = 96 << 20;
/// A batch of writes is decoded, decompressed and copied into the log, and only part of that is reserved.
const COPY_COUNT: usize = 4;

pub(super) struct LargeRequests {
    budget: Arc<MemoryBudget>,
    node_budget: Arc<MemoryBudget>,
}

impl LargeRequests {
    pub fn new(environment: &Environment) -> Self {
        let node_budget = environment.get_memory_budget().clone();
        Self {
            budget: MemoryBudget::new(MIN_CAPACITY_BYTES.max(node_budget.get_capacity() / 3 * 2)),
            node_budget,
        }
    }

    fn reserve_memory(&self, byte_count: usize) -> Result<MemoryReservation> {
        let (capacity, reserved_bytes) =
            (self.node_budget.get_capacity(), self.node_budget.get_reserved_bytes());
        // A node keeps over half as much as its budget outside it.
        let fits_node = reserved_bytes <= capacity / 2
            || reserved_bytes + COPY_COUNT * byte_count <= capacity + capacity / 2;
        let memory = self.budget.create_reservation(0);
        if !fits_node || self.budget.get_reserved_bytes() > 0 && memory.grow_by(byte_count).is_err() {
            return Err(format_error!(
                Overloaded,
                "the node has no memory for an internal request of {} MiB",
                byte_count >> 20
            ));
        }
        memory.force_resize(byte_count);
        Ok(memory)
    }
}

/// The call id of a connection's arriving request, and its memory or its refusal.
#[derive(Default)]
pub(super) struct ArrivingRequest(Option<(u32, Result<MemoryReservation>)>);

impl ArrivingRequest {
    /// Returns whether the request of `call_id` may have `byte_count` bytes. The first call for it decides.
    pub fn admit_request(&mut self, requests: &LargeRequests, call_id: u32, byte_count: usize) -> bool {
        byte_count <= MAX_UNCOUNTED_BYTES
            || self.0.get_or_insert_with(|| (call_id, requests.reserve_memory(byte_count))).1.is_ok()
    }

    /// For a request that is complete or cancelled. Fails if it was refused.
    pub fn take_memory(&mut self, call_id: u32) -> Result<Option<MemoryReservation>> {
        self.0.take_if(|(own_id, _)| *own_id == call_id).map(|(_, outcome)| outcome).transpose()
    }
}
