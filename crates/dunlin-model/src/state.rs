//! The store and the nodes. Node `n` writes stream `n`. Slots are numbered from 1.

pub const PARTICIPANT_COUNT: usize = 3;
pub const MAX_SLOT_COUNT: usize = 12;

/// A set of records, with eight bits for each stream.
pub type Records = u32;

/// Records `first..=last` of `stream`.
pub fn collect_records(stream: usize, first: u8, last: u8) -> Records {
    (first..=last).fold(0, |records, record| records | 1 << (stream * 8 + usize::from(record)))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Slot {
    #[default]
    Empty,
    Fence,
    /// Holds every record after `confirmed_slot`, which was the highest confirmed slot when it started.
    Data {
        confirmed_slot: u8,
    },
}

impl Slot {
    pub fn is_data(self) -> bool {
        matches!(self, Self::Data { .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stream {
    pub slots: [Slot; MAX_SLOT_COUNT],
    pub is_sealed: bool,
    /// Some node has finished fencing it.
    pub is_fenced: bool,
    pub is_sweepable: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Head {
    /// With `epoch`, `starts` and `committed`, it makes every head distinct, as the swap counter does.
    pub writer: u8,
    pub epoch: u8,
    /// For each stream that the head names, the first record to replay.
    pub starts: [Option<u8>; PARTICIPANT_COUNT],
    pub committed: Records,
    /// Node 0 runs an earlier release, whose log has no first values. The head says so until a later owner commits.
    pub has_unsampled_epoch: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Idle,
    Sealing {
        stream: u8,
    },
    /// `next_slots` is by stripe, and `None` for one that is fully listed.
    Listing {
        stream: u8,
        next_slots: [Option<u8>; 2],
        highest_slot: u8,
    },
    /// `fenced_slots` is a bit set of the slots that this node has seen to be fences.
    Fencing {
        stream: u8,
        highest_slot: u8,
        fenced_slots: u16,
    },
    Replaying {
        stream: u8,
        slot: u8,
    },
    Claiming,
    Serving,
    Releasing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub phase: Phase,
    /// The last head that this node read or was told that it wrote.
    pub head: Head,
    /// Sent, and not yet applied or refused by the store. It expects `head`.
    pub pending_swap: Option<Head>,
    /// The last slot whose record is in a commit that waits for the log; 0 if there is none.
    pub snapshot_slot: u8,
    /// The epoch of its ownership; 0 until it claims the shard.
    pub epoch: u8,
    /// The records of earlier owners that it has.
    pub recovered: Records,
    pub started_slot: u8,
    /// Every record up to this one has been acknowledged.
    pub confirmed_slot: u8,
    /// Uploads that have not reached the store, by slot.
    pub uploads: [Slot; 8],
    /// A bit set of the slots whose successful response is on its way.
    pub responses: u8,
    /// The node may delete its data below this slot.
    pub deletion_limit: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub head: Head,
    pub streams: [Stream; PARTICIPANT_COUNT],
    pub nodes: [Node; PARTICIPANT_COUNT],
    pub is_needed_object_missing: bool,
}

impl State {
    pub fn create_initial(foreign_slot_count: u8) -> Self {
        let committed = collect_records(0, 1, foreign_slot_count);
        let head = Head {
            writer: 0,
            epoch: 1,
            starts: [Some(foreign_slot_count + 1), None, None],
            committed,
            has_unsampled_epoch: true,
        };
        let mut state = Self { head, ..Self::default() };
        state.nodes[0] =
            Node { phase: Phase::Serving, head, epoch: 1, recovered: committed, ..Node::default() };
        state
    }

    pub fn apply_change(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = *self;
        change(&mut next);
        next
    }

    pub fn is_unsampled_log_marked(&self) -> bool {
        self.head.starts[0].is_none() || self.head.has_unsampled_epoch
    }

    pub fn has_every_acknowledged_record(&self) -> bool {
        self.nodes.iter().enumerate().all(|(stream, writer)| {
            let acknowledged = collect_records(stream, 1, writer.confirmed_slot);
            let mut later_owners = self.nodes.iter().filter(|node| node.epoch > writer.epoch);
            later_owners.all(|owner| acknowledged & !owner.recovered == 0)
        })
    }
}
