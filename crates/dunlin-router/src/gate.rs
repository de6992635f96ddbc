//! Holds writes back from a shard whose last batch failed, until one small request finds it writable again.
//!
//! Without this, every waiting batch would resend its payload to an owner that is busy taking over, and a
//! bulk would write its other shards and then fail, so that the client's retry duplicates those lines.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Error, ErrorKind, HashMap, MonotonicTime, Result, ShardId, format_error};
use dunlin_protocol::CheckAdmissionRequest;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Router;

/// How long a write waits at a gate that has been closed for `WRITE_TIMEOUT`. Longer waits would only build a
/// backlog that delays the recovery.
const LONG_OUTAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Closed while `cell` is empty. One waiter at a time tries to fill it.
struct Gate {
    cell: Arc<OnceCell<()>>,
    /// The start of the present series of waits, and the last of them.
    first_wait_time: MonotonicTime,
    last_wait_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct ShardGates(Mutex<HashMap<ShardId, Gate>>);

impl ShardGates {
    pub fn close_gate(&self, shard: ShardId, now: MonotonicTime) {
        let mut gates = self.0.lock();
        if gates.get(&shard).is_none_or(|gate| gate.cell.initialized()) {
            gates.insert(shard, Gate { cell: Arc::default(), first_wait_time: now, last_wait_time: now });
        }
    }

    /// The cell of a closed gate, and whether writes have kept finding it closed for `WRITE_TIMEOUT`.
    fn begin_wait(&self, shard: ShardId, now: MonotonicTime) -> Option<(Arc<OnceCell<()>>, bool)> {
        let mut gates = self.0.lock();
        let gate = gates.get_mut(&shard).filter(|gate| !gate.cell.initialized())?;
        // Only a waiter opens a gate, so one without waiters says nothing about its shard.
        if now - std::mem::replace(&mut gate.last_wait_time, now) > WRITE_TIMEOUT {
            gate.first_wait_time = now;
        }
        Some((gate.cell.clone(), now - gate.first_wait_time >= WRITE_TIMEOUT))
    }
}

impl Router {
    /// Fails with `Unavailable` if the gate is still closed at `deadline`.
    pub(crate) async fn wait_for_gate(&self, shard: ShardId, deadline: MonotonicTime) -> Result<()> {
        let now = self.environment.get_monotonic_time();
        let Some((gate, is_long_outage)) = self.gates.begin_wait(shard, now) else { return Ok(()) };
        let deadline = if is_long_outage { deadline.min(now + LONG_OUTAGE_TIMEOUT) } else { deadline };
        let request = CheckAdmissionRequest { shard, batch: None };
        let check = gate.get_or_try_init(|| async {
            self.membership.call_shard_owner(shard, &request, deadline).await.map(drop)
        });
        match self.environment.run_until(deadline, Box::pin(check)).await {
            Some(result) => result.copied().map_err(|error| Error { kind: ErrorKind::Unavailable, ..error }),
            None => Err(format_error!(
                Unavailable,
                "shard {shard} is failing over, overloaded or cut off from the store"
            )),
        }
    }
}
