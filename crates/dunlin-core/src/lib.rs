//! Identifiers, errors, limits and the injected environment. This crate depends on no other Dunlin crate.

mod clock_monitor;
pub mod codec;
pub mod compression;
mod cpu_pool;
mod document_id;
mod environment;
mod error;
mod id_directory;
mod ids;
mod job_cancellation;
pub mod limits;
mod memory_budget;
mod read_counts;
mod request_identity;
mod request_limits;
mod row;
mod segment_summary;
mod session;
pub mod shared_values;
mod time;
mod timeout;
mod tokio_host;
mod usage;
mod wildcard;
mod work_step;

pub use document_id::{DocumentId, GeneratedId};
pub use environment::{CpuPriority, Environment, Host, TaskGuard};
pub use error::{Error, ErrorKind, Result};
pub use id_directory::{DirectorySegment, IdDirectory};
pub use ids::{Epoch, IndexUuid, NodeId, SegmentId, SequenceNumber, ShardId, StreamId};
pub use job_cancellation::{check_job_cancellation, is_job_cancelled};
pub use memory_budget::{MemoryBudget, MemoryReservation, ReservationPart, hash_tenant};
pub use read_counts::ReadCounts;
pub use request_identity::{
    RequestIdentity, call_with_identity, get_request_identity, retain_memory, run_in_own_scope,
    run_with_identity,
};
pub use request_limits::RequestLimits;
pub use row::{FetchedRow, RowMetadata};
pub use segment_summary::{ChunkRange, SegmentSummary};
pub use session::{FOREIGN_TOKEN_MESSAGE, SessionToken};
pub use time::{
    MonotonicTime, TimeRange, Timestamp, convert_from_milliseconds, convert_from_nanoseconds,
    convert_to_milliseconds, convert_to_nanoseconds, find_millisecond_end, find_millisecond_start,
};
pub use usage::{DailyUsage, Day, UsageCounters, UsageDelta};
pub use wildcard::{has_common_match, matches_wildcard};
pub use work_step::{StepOptions, check_step, is_step_interrupted, measure_allocation, record_allocation};

/// A hash map whose iteration order is a function of its operations, so that simulations replay.
#[allow(clippy::disallowed_types)]
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A hash set whose iteration order is a function of its operations, so that simulations replay.
#[allow(clippy::disallowed_types)]
pub type HashSet<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;
