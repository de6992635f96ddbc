//! The recent updates of a cluster state, each encoded once for all the members that ask for it.

use std::collections::VecDeque;

use bytes::Bytes;
use dunlin_core::Result;
use dunlin_core::codec::encode_message;

use crate::ClusterState;
use crate::messages::{StateStamp, StateUpdate};

/// A member that is further behind gets a snapshot.
const MAX_UPDATE_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct UpdateLog {
    stamp: StateStamp,
    /// Oldest first, each with the stamp of the state to which it applies.
    updates: VecDeque<(StateStamp, Bytes)>,
    encoded_snapshot: Option<Bytes>,
}

impl UpdateLog {
    pub fn new(stamp: StateStamp) -> Self {
        Self { stamp, ..Self::default() }
    }

    /// The stamp of the state after the last update.
    pub fn get_stamp(&self) -> StateStamp {
        self.stamp
    }

    /// `update` is an encoded [`StateUpdate`] that leads from the current stamp to `stamp`.
    pub fn append_update(&mut self, stamp: StateStamp, update: Bytes) {
        if self.updates.len() == MAX_UPDATE_COUNT {
            self.updates.pop_front();
        }
        if self.stamp.term > 0 {
            self.updates.push_back((self.stamp, update));
        }
        (self.stamp, self.encoded_snapshot) = (stamp, None);
    }

    /// Returns the updates that lead from `known_stamp` to `state`, which must have the current stamp.
    pub fn list_updates(&mut self, known_stamp: StateStamp, state: &ClusterState) -> Result<Vec<Bytes>> {
        if known_stamp == self.stamp {
            return Ok(Vec::new());
        }
        if let Some(index) = self.updates.iter().rposition(|(stamp, _)| *stamp == known_stamp) {
            return Ok(self.updates.range(index..).map(|(_, update)| update.clone()).collect());
        }
        if self.encoded_snapshot.is_none() {
            self.encoded_snapshot =
                Some(encode_message(&StateUpdate::create_snapshot(state, self.stamp))?.into());
        }
        Ok(self.encoded_snapshot.iter().cloned().collect())
    }
}
