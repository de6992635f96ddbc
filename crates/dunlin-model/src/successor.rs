//! The steps of a takeover: read the head; seal, list, fence and replay each stream that it names; swap it.

use crate::state::{MAX_SLOT_COUNT, Node, PARTICIPANT_COUNT, Phase, Slot, State, collect_records};
use crate::{Defect, OwnershipModel};

impl OwnershipModel {
    pub(crate) fn add_successor_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        let node = &state.nodes[index];
        if node.phase == Phase::Idle {
            self.add_handover_steps(state, index, next_states);
        }
        match node.phase {
            Phase::Idle => next_states.push(state.apply_change(|next| {
                next.nodes[index] =
                    Node { head: state.head, recovered: state.head.committed, ..Node::default() };
                next.nodes[index].start_stream(0);
            })),
            Phase::Sealing { stream } => {
                // The listing may start at any slot that has held data. After a sweep that can be any slot.
                let target = &state.streams[usize::from(stream)];
                let may_have_held_data = |slot: &Slot| {
                    slot.is_data() || target.is_sweepable || self.has_defect(Defect::ListFromUnwrittenSlot)
                };
                let last_start = target.slots.iter().rposition(may_have_held_data).unwrap_or(1);
                let lists_second_stripe = self.stripe_count > 1 && !self.has_defect(Defect::ListOneStripe);
                next_states.extend((1..=last_start as u8).map(|first_slot| {
                    let next_slots = [Some(first_slot), lists_second_stripe.then_some(first_slot)];
                    state.apply_change(|next| {
                        next.streams[usize::from(stream)].is_sealed |=
                            !self.has_defect(Defect::ListBeforeSeal);
                        next.nodes[index].phase = Phase::Listing { stream, next_slots, highest_slot: 0 };
                    })
                }));
            }
            Phase::Listing { stream, next_slots, highest_slot } => {
                let phases = (0..self.stripe_count).filter_map(|stripe| {
                    self.read_list_page(state, (stream, next_slots, highest_slot), stripe)
                });
                next_states
                    .extend(phases.map(|phase| state.apply_change(|next| next.nodes[index].phase = phase)));
            }
            Phase::Fencing { stream, highest_slot, fenced_slots } => {
                self.add_fence_steps(state, index, (stream, highest_slot, fenced_slots), next_states);
            }
            Phase::Replaying { stream, slot } => {
                next_states.push(state.apply_change(|next| replay_slot(next, index, stream, slot)));
            }
            Phase::Claiming => next_states.push(state.apply_change(|next| self.swap_head(next, index))),
            Phase::Serving | Phase::Releasing => {}
        }
    }

    /// A releasing owner sends its last head to a successor, whose one swap is both the release and the claim.
    /// It races with the owner's own release and with takeovers.
    fn add_handover_steps(&self, state: &State, index: usize, next_states: &mut Vec<State>) {
        for owner in
            state.nodes.iter().filter(|owner| owner.phase == Phase::Releasing && owner.head == state.head)
        {
            next_states.extend(owner.pending_swap.map(|released| {
                state.apply_change(|next| {
                    (next.head, next.nodes[index].head) = (released, released);
                    self.swap_head(next, index);
                })
            }));
        }
    }

    /// A page is atomic, but objects are written and deleted between pages. Returns `None` if `stripe` is fully listed.
    fn read_list_page(
        &self,
        state: &State,
        progress: (u8, [Option<u8>; 2], u8),
        stripe: u8,
    ) -> Option<Phase> {
        let (stream, mut next_slots, highest_slot) = progress;
        let slots = &state.streams[usize::from(stream)].slots;
        let mut present_slots = (next_slots[usize::from(stripe)]?..MAX_SLOT_COUNT as u8)
            .filter(|&slot| slot % self.stripe_count == stripe && slots[usize::from(slot)] != Slot::Empty);
        let page: Vec<u8> = present_slots.by_ref().take(self.list_page_size.into()).collect();
        let is_counted = |slot: &&u8| {
            slots[usize::from(**slot)].is_data() || self.has_defect(Defect::FenceAboveOtherFences)
        };
        let highest_slot = page.iter().rfind(is_counted).map_or(highest_slot, |&slot| slot.max(highest_slot));
        next_slots[usize::from(stripe)] =
            present_slots.next().and(page.last()).map(|last_slot| last_slot + 1);
        Some(match next_slots {
            [None, None] => Phase::Fencing { stream, highest_slot, fenced_slots: 0 },
            _ => Phase::Listing { stream, next_slots, highest_slot },
        })
    }

    /// Fences are sent together, so they land in any order. A listing that shows a slot filled tells a successor
    /// what its own PUT would, so it needs no step of its own.
    fn add_fence_steps(
        &self,
        state: &State,
        index: usize,
        progress: (u8, u8, u16),
        next_states: &mut Vec<State>,
    ) {
        let (stream, highest_slot, fenced_slots) = progress;
        let fence_count = self.window - u8::from(self.has_defect(Defect::FewerFencesThanWindow));
        let window = highest_slot + 1..=highest_slot + fence_count;
        for slot in
            window.clone().filter(|&slot| fenced_slots & 1 << slot == 0 && usize::from(slot) < MAX_SLOT_COUNT)
        {
            next_states.push(state.apply_change(|next| {
                let target = &mut next.streams[usize::from(stream)];
                target.is_sealed = true;
                if target.slots[usize::from(slot)].is_data() {
                    let fenced_slots = fenced_slots & !0 << slot;
                    next.nodes[index].phase = Phase::Fencing { stream, highest_slot: slot, fenced_slots };
                    return;
                }
                target.slots[usize::from(slot)] = Slot::Fence;
                let fenced_slots = fenced_slots | 1 << slot;
                let is_complete = window.clone().all(|slot| fenced_slots & 1 << slot != 0);
                target.is_fenced |= is_complete;
                next.nodes[index].phase = match is_complete {
                    true => Phase::Replaying { stream, slot: highest_slot },
                    false => Phase::Fencing { stream, highest_slot, fenced_slots },
                };
            }));
        }
    }

    /// A claim changes nothing until it lands, and its sender waits for the outcome, so it is one step.
    fn swap_head(&self, state: &mut State, index: usize) {
        let node = &mut state.nodes[index];
        if state.head != node.head && !self.has_defect(Defect::SwapWithoutFencingNewOwner) {
            *node = Node::default();
            return;
        }
        let head = &mut state.head;
        node.recovered |= head.committed;
        (head.writer, head.epoch) = (index as u8, head.epoch + 1);
        if self.has_defect(Defect::ClaimForgetsEarlierStreams) {
            head.starts = [None; PARTICIPANT_COUNT];
        }
        head.has_unsampled_epoch &= !self.has_defect(Defect::ClaimForgetsUnsampledEpoch);
        head.starts[index] = Some(1);
        (node.phase, node.head, node.epoch) = (Phase::Serving, *head, head.epoch);
    }
}

/// Reads one object, and continues with the slot that was confirmed before it.
fn replay_slot(state: &mut State, index: usize, stream: u8, slot: u8) {
    let node = &mut state.nodes[index];
    let start = node.head.starts[usize::from(stream)].unwrap_or(1);
    match state.streams[usize::from(stream)].slots[usize::from(slot)] {
        _ if slot < start => node.start_stream(stream + 1),
        Slot::Data { confirmed_slot } => {
            node.recovered |= collect_records(stream.into(), confirmed_slot + 1, slot);
            node.phase = Phase::Replaying { stream, slot: confirmed_slot };
        }
        Slot::Empty | Slot::Fence => {
            state.is_needed_object_missing |= state.head == node.head;
            *node = Node::default();
        }
    }
}

impl Node {
    /// Continues with the first stream from `first_stream` on that the head names, or with the claim.
    fn start_stream(&mut self, first_stream: u8) {
        let stream = (first_stream..PARTICIPANT_COUNT as u8)
            .find(|&stream| self.head.starts[usize::from(stream)].is_some());
        self.phase = stream.map_or(Phase::Claiming, |stream| Phase::Sealing { stream });
    }
}
