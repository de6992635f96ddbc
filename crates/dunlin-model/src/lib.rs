//! A model of one shard's ownership: the cumulative log, fencing, head swaps, release and claim, handover, log deletion
//! and paged listings. Three nodes run one protocol, and every interleaving of their store requests is checked.
//!
//! Node 0 owns the shard at first. Nodes 1 and 2 may start a takeover at any time, so they race with it and
//! with each other. Any node may stop forever, which covers crashes and pauses. An upload or a swap takes
//! effect at any time after it was sent, and its sender may never learn of it.
//!
//! `is_sealed` means that every stripe has its marker. Until then a probe may read a stripe without one.
//!
//! Leases protect only reads, and have their own model in [`leases`].

pub mod leases;
mod owner;
mod state;
mod successor;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use crate::state::{PARTICIPANT_COUNT, Phase, Slot, State};

/// One rule of the protocol, removed. Each removal must violate a property.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    FewerFencesThanWindow,
    FenceAboveOtherFences,
    ListBeforeSeal,
    ListFromUnwrittenSlot,
    ListOneStripe,
    DeleteHighestSlot,
    DeleteWithoutOwnershipCheck,
    DeleteFences,
    DeleteBeforeCommitIsConfirmed,
    ResumeAfterUndecidedRelease,
    ReleaseOmitsUnconfirmedRecords,
    SwapWithoutFencingNewOwner,
    ClaimForgetsEarlierStreams,
    SweepNamedStream,
    ReleaseOmitsAbandonedCommit,
    ClaimForgetsUnsampledEpoch,
}

#[derive(Clone, Debug)]
pub struct OwnershipModel {
    pub window: u8,
    /// The slots that each node may write. Slot `n` introduces record `n` of its stream.
    pub slot_counts: [u8; PARTICIPANT_COUNT],
    /// The first slots of stream 0 that hold only other shards' records. Their deletion changes no head here.
    pub foreign_slot_count: u8,
    pub list_page_size: u8,
    /// 1 or 2. Slot `n` is in stripe `n % stripe_count`, and the stripes' list pages are read in any order.
    pub stripe_count: u8,
    /// Whether a commit may take unconfirmed records, and wait for the log until a release abandons it.
    pub has_waiting_commits: bool,
    pub defect: Option<Defect>,
}

pub const NO_LOST_WRITE: &str = "every later owner has every acknowledged record";
pub const NO_MISSING_OBJECT: &str = "replay for the current head finds every object";
pub const NO_UNMARKED_LOG: &str = "a head that names the log of an earlier release says so";

impl OwnershipModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Deletes one object of a stream that was seen fenced and then found in no head.
    fn add_sweep_steps(&self, state: &State, next_states: &mut Vec<State>) {
        for (stream_index, stream) in state.streams.iter().enumerate().filter(|(_, stream)| stream.is_fenced)
        {
            if !stream.is_sweepable {
                if state.head.starts[stream_index].is_none() || self.has_defect(Defect::SweepNamedStream) {
                    next_states
                        .push(state.apply_change(|next| next.streams[stream_index].is_sweepable = true));
                }
                continue;
            }
            let is_garbage = |slot: &Slot| {
                slot.is_data() || (*slot == Slot::Fence && self.has_defect(Defect::DeleteFences))
            };
            for slot in (0..stream.slots.len()).filter(|&slot| is_garbage(&stream.slots[slot])) {
                next_states
                    .push(state.apply_change(|next| next.streams[stream_index].slots[slot] = Slot::Empty));
            }
        }
    }
}

impl Model for OwnershipModel {
    type State = State;
    /// The next state itself.
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::create_initial(self.foreign_slot_count)]
    }

    fn actions(&self, state: &State, next_states: &mut Vec<State>) {
        for node in 0..PARTICIPANT_COUNT {
            self.add_owner_steps(state, node, next_states);
            self.add_successor_steps(state, node, next_states);
        }
        self.add_sweep_steps(state, next_states);
    }

    fn next_state(&self, _: &State, next_state: State) -> Option<State> {
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOST_WRITE, |_, state: &State| state.has_every_acknowledged_record()),
            Property::always(NO_MISSING_OBJECT, |_, state: &State| !state.is_needed_object_missing),
            Property::always(NO_UNMARKED_LOG, |_, state: &State| state.is_unsampled_log_marked()),
            // These show that the search reaches the cases that matter.
            Property::sometimes("three nodes own the shard in turn, and two write", |_, state: &State| {
                state.head.epoch == 3
                    && state.nodes.iter().filter(|node| node.confirmed_slot > 0).count() >= 2
            }),
            Property::sometimes("a released shard is claimed with no seal", |_, state: &State| {
                state.head.epoch == 2 && state.nodes[0].confirmed_slot > 0 && !state.streams[0].is_sealed
            }),
            Property::sometimes("a successor fences a truncated stream", |_, state: &State| {
                let owner = &state.nodes[0];
                owner.deletion_limit > 1
                    && state.streams[0].is_fenced
                    && state.streams[0].slots[1] == Slot::Empty
            }),
            Property::sometimes("two successors fence at once", |_, state: &State| {
                state.nodes.iter().filter(|node| matches!(node.phase, Phase::Fencing { .. })).count() == 2
            }),
        ]
    }
}
