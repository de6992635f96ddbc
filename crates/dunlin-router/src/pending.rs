//! Numbers batches and tracks those that may still be sent, so that owners can forget the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use dunlin_core::ShardId;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct PendingBatches(Mutex<State>);

#[derive(Default)]
struct State {
    last_number: u64,
    pending: BTreeSet<(ShardId, u64)>,
}

/// The batch may be sent until this is dropped.
pub(crate) struct PendingBatch {
    batches: Arc<PendingBatches>,
    shard: ShardId,
    pub number: u64,
    /// The lowest pending number of the shard when this batch was registered.
    pub lowest_pending_number: u64,
}

impl PendingBatches {
    pub fn register_batch(self: &Arc<Self>, shard: ShardId) -> PendingBatch {
        let mut state = self.0.lock();
        state.last_number += 1;
        let number = state.last_number;
        state.pending.insert((shard, number));
        let lowest_pending_number = state.pending.range((shard, 0)..).next().map_or(number, |entry| entry.1);
        PendingBatch { batches: self.clone(), shard, number, lowest_pending_number }
    }
}

impl Drop for PendingBatch {
    fn drop(&mut self) {
        self.batches.0.lock().pending.remove(&(self.shard, self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_pending_number_is_per_shard_and_advances_on_drop() {
        let batches = Arc::<PendingBatches>::default();
        let first = batches.register_batch(ShardId(1));
        assert_eq!(batches.register_batch(ShardId(1)).lowest_pending_number, first.number);
        let other_shard = batches.register_batch(ShardId(0));
        assert_eq!(other_shard.lowest_pending_number, other_shard.number);
        drop(first);
        let last = batches.register_batch(ShardId(1));
        assert_eq!(last.lowest_pending_number, last.number);
    }
}
