//! A model of the leases that protect reads: one owner, its successor and one searcher that caches two indexes.
//!
//! Messages are delayed, reordered or lost, and a pause is a run of ticks in which a node takes no step. Each
//! node's clock advances by 1 or by `DRIFT_FACTOR` per tick. Timers hold the remaining time on their node's clock.
//! Holders do not interact, so one is enough: the owner's own views stand for the others.

use stateright::{Model, Property};

const DRIFT_FACTOR: u8 = 2;
const OWNERSHIP_LEASE: u8 = 4;
const ACKNOWLEDGEMENT_LEASE: u8 = 2;
const MAX_VIEW_AGE: u8 = 4;
/// In ticks.
const FRESHNESS_BOUND: u8 = 4;
/// The owner makes sequence number 1 visible, and the successor 2.
const SUCCESSOR_SEQUENCE: u8 = 2;

pub const NO_STALE_READ: &str = "no view lacks a write that was searchable, awaited or due";

/// One rule, removed. Each removal must violate [`NO_STALE_READ`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseDefect {
    PublishWithoutWait,
    ReleaseWithoutWait,
    ReplyWhenOwnershipEnds,
    GrantWhileInvalidating,
    AcceptOvertakenGrant,
    AcceptStaleConfirmation,
    CountLeaseFromReceipt,
    ExceedOwnershipLease,
    ExceedViewAge,
    IgnoreHolderDrift,
    IgnoreSuccessorDrift,
    SearchAnyCachedIndex,
    ServeAfterAcknowledgementLease,
    VouchForWritesDuringOwnershipLease,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Serving,
    Releasing,
    Released,
    Fenced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    timer: u8,
    sequence: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseState {
    /// Of the owner, the holder and the successor.
    clock_rates: [u8; 3],
    phase: Phase,
    visible_sequence: u8,
    minimum_sequence: u8,
    ownership_timer: u8,
    view_timer: u8,
    /// The owner's upper bound on the holder's lease.
    holder_timer: u8,
    /// A response in flight. A delay of its request would only shorten it.
    grant: Option<Lease>,
    lease: Option<Lease>,
    /// The highest invalidation that the holder has received. Its confirmation may arrive at any later time.
    invalidated_sequence: u8,
    /// Of the holder's views. Only index 0 is renewed with the lease.
    cached_sequences: [u8; 2],
    /// `None` until the stream is sealed.
    successor_timer: Option<u8>,
    has_successor_acknowledged: bool,
    /// The ticks since write 1 was acknowledged.
    write_age: Option<u8>,
    required_sequence: u8,
}

#[derive(Clone, Debug)]
pub struct LeaseModel {
    pub defect: Option<LeaseDefect>,
}

impl LeaseState {
    fn can_serve_view(&self) -> bool {
        self.phase == Phase::Serving && self.ownership_timer > 0 && self.view_timer > 0
    }

    fn require_sequence(&mut self, sequence: u8) {
        self.required_sequence = self.required_sequence.max(sequence);
    }
}

impl LeaseModel {
    fn has_defect(&self, defect: LeaseDefect) -> bool {
        self.defect == Some(defect)
    }

    fn advance_clocks(&self, state: &mut LeaseState) {
        let [owner_rate, holder_rate, successor_rate] = state.clock_rates;
        for timer in [&mut state.ownership_timer, &mut state.view_timer, &mut state.holder_timer] {
            *timer = timer.saturating_sub(owner_rate);
        }
        let shorten_lease = |lease: Lease| {
            (lease.timer > holder_rate).then(|| Lease { timer: lease.timer - holder_rate, ..lease })
        };
        state.lease = state.lease.and_then(shorten_lease);
        if !self.has_defect(LeaseDefect::CountLeaseFromReceipt) {
            state.grant = state.grant.and_then(shorten_lease);
        }
        state.successor_timer = state.successor_timer.map(|timer| timer.saturating_sub(successor_rate));
        state.write_age = state.write_age.map(|age| (age + 1).min(FRESHNESS_BOUND));
        state.require_sequence(u8::from(state.write_age == Some(FRESHNESS_BOUND)));
    }

    fn grant_lease(&self, state: &mut LeaseState) {
        let duration = match self.defect {
            Some(LeaseDefect::ExceedOwnershipLease) => state.view_timer,
            Some(LeaseDefect::ExceedViewAge) => state.ownership_timer,
            _ => state.ownership_timer.min(state.view_timer),
        };
        state.holder_timer = state.holder_timer.max(duration);
        let timer = duration / if self.has_defect(LeaseDefect::IgnoreHolderDrift) { 1 } else { DRIFT_FACTOR };
        state.grant = (timer > 0).then_some(Lease { timer, sequence: state.visible_sequence });
    }

    fn has_stale_reader(&self, state: &LeaseState) -> bool {
        let is_searchable = |sequence: u8| {
            state.lease.is_some_and(|lease| {
                (lease.sequence >= state.invalidated_sequence
                    || self.has_defect(LeaseDefect::AcceptOvertakenGrant))
                    && (lease.sequence == sequence || self.has_defect(LeaseDefect::SearchAnyCachedIndex))
            })
        };
        let vouches_for_writes = state.ownership_timer > OWNERSHIP_LEASE - ACKNOWLEDGEMENT_LEASE
            || self.has_defect(LeaseDefect::VouchForWritesDuringOwnershipLease);
        let is_owner_stale = state.visible_sequence < state.required_sequence
            || vouches_for_writes && state.has_successor_acknowledged;
        state.can_serve_view() && is_owner_stale
            || state
                .cached_sequences
                .iter()
                .any(|&sequence| sequence < state.required_sequence && is_searchable(sequence))
    }
}

impl Model for LeaseModel {
    type State = LeaseState;
    /// The next state itself.
    type Action = LeaseState;

    fn init_states(&self) -> Vec<LeaseState> {
        let create_state = |bits: u8| LeaseState {
            clock_rates: [0, 1, 2].map(|node| if bits >> node & 1 == 0 { 1 } else { DRIFT_FACTOR }),
            ..LeaseState::default()
        };
        (0..8).map(create_state).collect()
    }

    fn actions(&self, state: &LeaseState, next_states: &mut Vec<LeaseState>) {
        use LeaseDefect::*;
        let mut add_step = |is_enabled: bool, change: &dyn Fn(&mut LeaseState)| {
            if is_enabled {
                let mut next = *state;
                change(&mut next);
                next_states.push(next);
            }
        };
        let (is_serving, is_sealed) = (state.phase == Phase::Serving, state.successor_timer.is_some());
        let has_invisible_write = state.write_age.is_some() && state.visible_sequence == 0;
        let may_proceed = |defect| state.holder_timer == 0 || self.has_defect(defect);
        add_step(true, &|next| self.advance_clocks(next));

        // The owner.
        add_step(!is_sealed, &|next| next.ownership_timer = OWNERSHIP_LEASE);
        add_step(is_serving && !is_sealed && state.write_age.is_none(), &|next| next.write_age = Some(0));
        add_step(is_serving && !has_invisible_write, &|next| next.view_timer = MAX_VIEW_AGE);
        let may_grant = state.visible_sequence >= state.minimum_sequence;
        add_step(state.can_serve_view() && may_grant, &|next| self.grant_lease(next));
        add_step(is_serving && has_invisible_write, &|next| next.minimum_sequence = 1);
        // The wait covers only the leases that existed when it began.
        add_step(
            state.can_serve_view() && state.minimum_sequence == 1 && self.has_defect(GrantWhileInvalidating),
            &|next| {
                self.grant_lease(next);
                next.holder_timer = state.holder_timer;
            },
        );
        add_step(is_serving && state.minimum_sequence == 1 && may_proceed(PublishWithoutWait), &|next| {
            next.visible_sequence = 1;
            next.require_sequence(1);
        });
        add_step(is_serving, &|next| (next.phase, next.minimum_sequence) = (Phase::Releasing, u8::MAX));
        add_step(state.phase == Phase::Releasing && may_proceed(ReleaseWithoutWait), &|next| {
            next.phase = Phase::Released
        });
        add_step(is_serving && is_sealed, &|next| {
            (next.phase, next.minimum_sequence) = (Phase::Fenced, u8::MAX)
        });
        let may_reply =
            state.phase == Phase::Fenced && has_invisible_write && may_proceed(ReplyWhenOwnershipEnds);
        add_step(may_reply, &|next| next.require_sequence(1));

        // The holder.
        for index in 0..2 {
            add_step(state.can_serve_view(), &|next| next.cached_sequences[index] = state.visible_sequence);
        }
        if let Some(grant) = state.grant {
            add_step(true, &|next| {
                next.lease = next.grant.take();
                next.cached_sequences[0] = next.cached_sequences[0].max(grant.sequence);
            });
        }
        add_step(state.minimum_sequence > state.invalidated_sequence, &|next| {
            next.invalidated_sequence = state.minimum_sequence;
            next.lease = state.lease.filter(|lease| lease.sequence >= state.minimum_sequence);
        });
        let is_confirmed = state.invalidated_sequence > state.visible_sequence
            || state.invalidated_sequence > 0 && self.has_defect(AcceptStaleConfirmation);
        add_step(is_confirmed, &|next| next.holder_timer = 0);

        // The successor.
        let factor = if self.has_defect(IgnoreSuccessorDrift) { 1 } else { DRIFT_FACTOR };
        add_step(!is_sealed, &|next| next.successor_timer = Some(OWNERSHIP_LEASE * factor));
        let may_acknowledge = state
            .successor_timer
            .is_some_and(|timer| timer <= (OWNERSHIP_LEASE - ACKNOWLEDGEMENT_LEASE) * factor);
        add_step(may_acknowledge, &|next| next.has_successor_acknowledged = true);
        let may_serve = state.phase == Phase::Released
            || state.successor_timer == Some(0)
            || may_acknowledge && self.has_defect(ServeAfterAcknowledgementLease);
        add_step(may_serve, &|next| next.require_sequence(SUCCESSOR_SEQUENCE));
    }

    fn next_state(&self, _: &LeaseState, next_state: LeaseState) -> Option<LeaseState> {
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |model: &Self, state| !model.has_stale_reader(state)),
            Property::sometimes("a lease on the new view outlives the seal", |_, state: &LeaseState| {
                state.phase == Phase::Fenced && state.lease.is_some_and(|lease| lease.sequence == 1)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::{Checker, HasDiscoveries};

    use super::LeaseDefect::*;
    use super::*;

    #[test]
    fn leases_allow_no_stale_read() {
        let checker = LeaseModel { defect: None }.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    #[test]
    fn removing_any_lease_rule_allows_a_stale_read() {
        for defect in [
            PublishWithoutWait,
            ReleaseWithoutWait,
            ReplyWhenOwnershipEnds,
            GrantWhileInvalidating,
            AcceptOvertakenGrant,
            AcceptStaleConfirmation,
            CountLeaseFromReceipt,
            ExceedOwnershipLease,
            ExceedViewAge,
            IgnoreHolderDrift,
            IgnoreSuccessorDrift,
            SearchAnyCachedIndex,
            ServeAfterAcknowledgementLease,
            VouchForWritesDuringOwnershipLease,
        ] {
            let builder = LeaseModel { defect: Some(defect) }.checker();
            let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
            assert!(checker.discovery(NO_STALE_READ).is_some(), "{defect:?} violates no property");
        }
    }
}
