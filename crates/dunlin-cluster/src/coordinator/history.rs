//! The published state and its recent deltas.

use bytes::Bytes;
use dunlin_core::Result;
use dunlin_core::codec::encode_message;

use crate::ClusterState;
use crate::messages::{StateStamp, StateUpdate};
use crate::update_log::UpdateLog;

#[derive(Default)]
pub(super) struct StateHistory {
    state: ClusterState,
    log: UpdateLog,
}

impl StateHistory {
    /// Starts from an earlier leader's state, so that the members that hold it need no snapshot.
    pub fn new(snapshot: StateUpdate) -> Self {
        let mut history = Self { log: UpdateLog::new(snapshot.stamp), ..Self::default() };
        snapshot.apply_to_state(&mut history.state);
        history
    }

    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }

    pub fn get_stamp(&self) -> StateStamp {
        self.log.get_stamp()
    }

    pub fn publish_state(&mut self, state: &ClusterState, term: u64) -> Result<()> {
        let stamp = StateStamp { term, number: self.log.get_stamp().number + 1 };
        let delta = encode_message(&StateUpdate::compute_delta(&self.state, state, stamp))?;
        self.log.append_update(stamp, delta.into());
        self.state = state.clone();
        Ok(())
    }

    pub fn list_updates(&mut self, known_stamp: StateStamp) -> Result<Vec<Bytes>> {
        self.log.list_updates(known_stamp, &self.state)
    }
}
