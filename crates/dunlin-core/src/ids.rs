//! Newtypes for identifiers and counters. A value never denotes two things.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty), $format:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_id! {
    /// The unit of ownership, commit and movement. Shards are numbered from 0 and only added.
    ShardId(u16), "{}"
}
define_id! {
    /// One ownership of a shard. Every ownership change raises it; the first is 1.
    Epoch(u32), "{}"
}
define_id! {
    /// The position of an operation in its shard, continuous across owners. The first is 1.
    SequenceNumber(u64), "{}"
}
define_id! {
    /// One incarnation of an index: an index that is deleted and created again gets another.
    IndexUuid(u64), "{:016x}"
}
define_id! {
    /// One process, drawn at random when it starts.
    NodeId(u64), "{:016x}"
}
define_id! {
    /// One log stream, drawn at random. A sealed stream is never written again.
    /// The 64 low bits are random, and the next one is set if the stream has two prefixes.
    StreamId(u128), "{:016x}"
}

impl ShardId {
    /// The shard that holds the catalog.
    pub const CATALOG: Self = Self(0);
}

/// Names immutable segment bytes, whether they are still in the owner's memory or in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// Unique within `shard` and `epoch`.
    pub number: u64,
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.shard, self.epoch, self.number)
    }
}
