//! The bounded memory and disk cache of segment bytes.
//!
//! Invariants: a segment's bytes are immutable, so an entry is never stale. Any entry may be dropped at any
//! time, so callers always have another source. A fault of the disk is a miss, never an error or wrong bytes.

mod bounded_cache;
mod cache;
mod disk;
mod disk_index;
mod disk_tier;
mod memory_tier;
mod metrics;

pub use bounded_cache::{BoundedCache, create_cache};
pub use cache::{ByteCache, CacheConfig};
pub use disk::{CacheDisk, FileDisk, FileId, FileWrite, MemoryDisk};
pub use memory_tier::{InsertOptions, MAX_SMALL_CHUNK_BYTES};
pub use metrics::CacheStatistics;
