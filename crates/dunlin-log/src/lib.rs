//! The cumulative log: one stream per indexer incarnation, shared by all its shards.
//!
//! A stream is a sequence of slots, numbered from 1, each written once with put-if-absent. Safety rests on
//! these rules and on no clock:
//!
//! 1. A slot's object holds every record that was unconfirmed when the slot started.
//! 2. Slot `n` starts only after a slot at or above `n - WINDOW` was confirmed.
//! 3. A stream is fenced when `WINDOW` fences directly follow its highest data slot. By rule 2 its writer
//!    can then never confirm a higher slot.
//! 4. The writer deletes only below a confirmed slot, after a probe that started after that confirmation
//!    found no seal marker. A successor seals before it lists, so it lists that slot or a higher one.
//! 5. Fences and seal markers are never deleted.
//! 6. A replay starts above position 0 only in a stream that has confirmed a slot. By rules 3 to 5, such a stream
//!    has a data slot or a fence above slot `WINDOW` for good. One with neither has been lost.
//! 7. A replay that finds needed objects missing writes a loss marker in each stripe, and no replay passes one. Only
//!    the operator deletes them, since a partly restored stream looks like a shorter one.
//!
//! Slots alternate between two prefixes, the stripes, so that the writer needs only one of them. It may skip a slot,
//! which equals an upload that never arrives. A stream is sealed once both stripes have a marker, so a probe reads
//! either. A listing covers both, and need not be atomic: the slot that rule 4 keeps exists throughout.

mod fencing;
mod format;
mod gap_check;
mod metrics;
mod pacing;
mod prefix_probes;
mod prefixes;
mod probe;
mod replay;
mod state;
#[cfg(test)]
mod tests;
mod truncation;
mod upload;
mod upload_health;
mod writer;

pub use fencing::{
    FencedStream, StreamListing, fence_stream, is_stream_fenced, is_stream_swept, list_streams,
    put_seal_markers, sweep_stream,
};
pub use format::{LogPayload, LogPosition, LogRecord, is_marker, read_object_payloads};
pub use gap_check::TakeoverDetector;
pub use metrics::LogMetrics;
pub use prefixes::is_stream_reachable;
pub use replay::{RecoveredRecords, ReplayTarget, StreamReplay, list_logged_shards};
pub use writer::{LogConfig, LogWriter};

/// The upload window and the number of fences. It is part of the stored format.
pub const WINDOW: u64 = 16;
