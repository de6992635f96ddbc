//! The steps of an owner: upload, acknowledge, commit, abandon a commit, delete and release.
//!
//! An owner never looks for its seal marker except before deleting, so fences alone must stop it.

use crate::state::{Head, PARTICIPANT_COUNT, Phase, Slot, State, collect_records};
use crate::{Defect, OwnershipModel};

impl OwnershipModel {
    pub(crate) fn add_owner_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        // A node that cannot write is only there to check what a takeover finds.
        if self.slot_counts[index] > 0 && state.nodes[index].epoch > 0 {
            self.add_upload_steps(state, index, next_states);
            self.add_head_steps(state, index, next_states);
            self.add_deletion_steps(state, index, next_states);
        }
    }

    fn add_upload_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        let node = &state.nodes[index];
        let slot = node.started_slot + 1;
        if node.phase == Phase::Serving
            && slot <= self.slot_counts[index]
            && slot <= node.confirmed_slot + self.window
        {
            next_states.push(state.apply_change(|next| {
                next.nodes[index].started_slot = slot;
                next.nodes[index].uploads[usize::from(slot)] =
                    Slot::Data { confirmed_slot: node.confirmed_slot };
            }));
        }
        for slot in 1..=node.started_slot {
            let upload = node.uploads[usize::from(slot)];
            if upload.is_data() && state.streams[index].slots[usize::from(slot)] == Slot::Empty {
                next_states.push(state.apply_change(|next| {
                    next.streams[index].slots[usize::from(slot)] = upload;
                    next.nodes[index].uploads[usize::from(slot)] = Slot::Empty;
                    next.nodes[index].responses |= u8::from(slot > node.confirmed_slot) << slot;
                }));
            }
            if node.responses & 1 << slot != 0 {
                next_states.push(state.apply_change(|next| {
                    next.nodes[index].confirmed_slot = slot;
                    next.nodes[index].responses &= !0 << (slot + 1);
                }));
            }
        }
    }

    fn add_head_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        let node = &state.nodes[index];
        let committed = node.recovered | collect_records(index, 1, node.confirmed_slot);
        let mut release = Head { starts: [None; PARTICIPANT_COUNT], committed, ..node.head };
        release.has_unsampled_epoch &= index == 0;
        let last_slot = if node.snapshot_slot > 0 { node.snapshot_slot } else { node.confirmed_slot };
        let mut commit = Head { committed: node.recovered | collect_records(index, 1, last_slot), ..release };
        commit.starts[index] = node.head.starts[index].max(Some(last_slot + 1));
        match node.pending_swap {
            None if node.phase == Phase::Serving => {
                if self.has_waiting_commits
                    && node.snapshot_slot == 0
                    && node.started_slot > node.confirmed_slot
                {
                    next_states
                        .push(state.apply_change(|next| next.nodes[index].snapshot_slot = node.started_slot));
                }
                if commit != node.head && last_slot <= node.confirmed_slot {
                    next_states.push(state.apply_change(|next| {
                        (next.nodes[index].pending_swap, next.nodes[index].snapshot_slot) = (Some(commit), 0);
                    }));
                }
                if !self.has_defect(Defect::ReleaseOmitsUnconfirmedRecords) {
                    release.committed |= collect_records(index, 1, node.started_slot);
                }
                // A release abandons a waiting commit, whose changes are no longer among the uncommitted ones.
                if self.has_defect(Defect::ReleaseOmitsAbandonedCommit) {
                    release.committed &= node.head.committed | !collect_records(index, 1, node.snapshot_slot);
                }
                next_states.push(state.apply_change(|next| {
                    (next.nodes[index].pending_swap, next.nodes[index].snapshot_slot) = (Some(release), 0);
                    next.nodes[index].phase = Phase::Releasing;
                }));
            }
            None => {}
            // A swap that can no longer succeed stays pending: its sender has not heard of the failure.
            Some(head) if state.head == node.head => {
                next_states.push(state.apply_change(|next| {
                    (next.head, next.nodes[index].head, next.nodes[index].pending_swap) = (head, head, None);
                }));
                if node.phase == Phase::Releasing && self.has_defect(Defect::ResumeAfterUndecidedRelease) {
                    next_states.push(state.apply_change(|next| next.nodes[index].phase = Phase::Serving));
                }
            }
            Some(_) => {}
        }
    }

    fn add_deletion_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        let (node, stream) = (&state.nodes[index], &state.streams[index]);
        let head = node
            .pending_swap
            .filter(|_| self.has_defect(Defect::DeleteBeforeCommitIsConfirmed))
            .unwrap_or(node.head);
        let committed_slot =
            head.starts[index].map_or(node.confirmed_slot, |start| node.confirmed_slot.min(start - 1));
        let limit = committed_slot + u8::from(self.has_defect(Defect::DeleteHighestSlot));
        // The probe of the seal marker starts after `committed_slot` was confirmed.
        if limit > node.deletion_limit.max(1)
            && (!stream.is_sealed || self.has_defect(Defect::DeleteWithoutOwnershipCheck))
        {
            next_states.push(state.apply_change(|next| next.nodes[index].deletion_limit = limit));
        }
        for slot in (1..usize::from(node.deletion_limit)).filter(|&slot| stream.slots[slot].is_data()) {
            next_states.push(state.apply_change(|next| next.streams[index].slots[slot] = Slot::Empty));
        }
    }
}
