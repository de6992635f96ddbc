//! Loads chunks for which no search waits, slowly enough to leave the network to those for which one does.
//!
//! Invariant: one task drains the queue, and it runs exactly while `is_running`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ChunkRange, HashSet, MonotonicTime, SegmentId};

use super::{ChunkLoader, ChunkRead, FillCause};

const MAX_QUEUED_BYTES: u64 = 64 << 20;
/// Per core. Other traffic of either node waits behind one batch at most.
const BATCH_BYTES: u64 = 384 << 10;
/// A batch is followed by a pause of its own duration, so the rate follows the network and the load of both nodes.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// By then a chunk's segment may have been merged away, or its key may have moved again.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BackgroundQueue {
    /// With the time at which each was queued.
    reads: VecDeque<(ChunkRead, MonotonicTime)>,
    chunks: HashSet<(SegmentId, ChunkRange)>,
    byte_count: u64,
    is_running: bool,
}

impl BackgroundQueue {
    /// Returns an empty batch, and ends the run, if nothing is queued.
    fn take_batch(&mut self, batch_bytes: u64, now: MonotonicTime) -> Vec<ChunkRead> {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < batch_bytes
            && let Some((read, queue_time)) = self.reads.pop_front()
        {
            self.chunks.remove(&(read.source.segment, read.chunk));
            self.byte_count -= u64::from(read.chunk.length);
            if now - queue_time <= MAX_QUEUE_DELAY {
                byte_count += u64::from(read.chunk.length);
                batch.push(read);
            }
        }
        self.is_running = !batch.is_empty();
        batch
    }
}

impl ChunkLoader {
    /// Queues those of `reads` that fit and are not yet queued, and returns their bytes.
    pub(crate) fn load_in_background(self: &Arc<Self>, reads: impl Iterator<Item = ChunkRead>) -> u64 {
        let (now, mut queue) = (self.peers.environment.get_monotonic_time(), self.background.lock());
        let initial_bytes = queue.byte_count;
        for read in reads {
            if queue.byte_count < MAX_QUEUED_BYTES && queue.chunks.insert((read.source.segment, read.chunk)) {
                queue.byte_count += u64::from(read.chunk.length);
                queue.reads.push_back((read, now));
            }
        }
        if !std::mem::replace(&mut queue.is_running, true) {
            self.peers.environment.spawn_task(self.clone().drain_background_queue());
        }
        queue.byte_count - initial_bytes
    }

    async fn drain_background_queue(self: Arc<Self>) {
        let environment = &self.peers.environment;
        let batch_bytes = BATCH_BYTES * environment.get_core_count() as u64;
        loop {
            let start_time = environment.get_monotonic_time();
            let batch = self.background.lock().take_batch(batch_bytes, start_time);
            if batch.is_empty() {
                return;
            }
            // A chunk that fails is loaded again by the next search that needs it.
            self.load_chunks(&batch, FillCause::Delegation).await;
            environment.sleep((environment.get_monotonic_time() - start_time).min(MAX_PAUSE)).await;
        }
    }
}
