//! Stated limits and the protocol's time constants. A refusal names the limit that was exceeded.

use std::time::Duration;

/// The body of a write request, before and after decompression.
pub const MAX_BODY_BYTES: usize = 100 << 20;
/// The same for any other request. A search is copied whole on an I/O thread, which delays other tenants' requests.
pub const MAX_QUERY_BODY_BYTES: usize = 16 << 20;
pub const MAX_DOCUMENT_BYTES: usize = 16 << 20;
/// Objects and arrays inside one another in a document.
pub const MAX_DOCUMENT_DEPTH: usize = 128;
/// The distinct field paths of one document, and their total length. A build cannot divide a document, so these
/// bound its memory.
pub const MAX_DOCUMENT_FIELD_COUNT: usize = 1 << 18;
pub const MAX_DOCUMENT_PATH_BYTES: usize = 32 << 20;
pub const MAX_DOCUMENT_ID_BYTES: usize = 512;
pub const MAX_INDEX_NAME_BYTES: usize = 255;
/// `from + size` of one search.
pub const MAX_RESULT_WINDOW: usize = 10_000;
pub const MAX_QUERY_CLAUSES: usize = 4_096;
/// Queries or aggregations inside one another.
pub const MAX_QUERY_DEPTH: usize = 64;
pub const MAX_BUCKETS: usize = 65_536;
/// With 11 bits of shard and 42 of sequence number, a `_doc` sort value fits in 53 bits.
pub const MAX_SHARD_COUNT: usize = 1 << 11;

/// An owner serves views for this long after a probe that found no seal marker was started.
/// It covers a 1 s stall of the store, the probe interval, and the latency of a probe before and after.
pub const OWNERSHIP_LEASE: Duration = Duration::from_millis(1_800);
/// No successor acknowledges a write for this long after such a probe was started. Heads do not record it, so
/// it must be the same in every release.
pub const ACKNOWLEDGEMENT_LEASE: Duration = Duration::from_secs(1);
/// The objects of a view stay in the store for this long after the view was served or renewed.
pub const VIEW_LEASE: Duration = Duration::from_secs(300);
/// A node waits this many times a lease's duration to outlast it, since monotonic clocks drift under 10%.
pub const CLOCK_DRIFT_FACTOR: f64 = 1.1;
/// A write fails after this time without progress. It is below the 10 s timeout of common clients.
pub const WRITE_TIMEOUT: Duration = Duration::from_millis(8_500);
/// A write fails after this time even if it makes progress.
pub const MAX_WRITE_DURATION: Duration = Duration::from_secs(300);
/// An owner logs or refuses a batch this long before its deadline. A later decision would leave the outcome unknown.
pub const WRITE_RESPONSE_TIME: Duration = Duration::from_secs(1);
/// By default, an owner refuses a write that it has delayed for this long.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_secs(4);
/// A search that has no confirmed view after this long is incomplete.
pub const VIEW_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout of a search that sets none or a longer one.
pub const MAX_SEARCH_DURATION: Duration = Duration::from_secs(3_600);
/// A search's waits for the catalog and for a searcher end this long after its timeout, so that a root that answers
/// can first report what it waited for, or return a partial result.
pub const SEARCH_GRACE_PERIOD: Duration = Duration::from_millis(700);

/// The version of a deleted document is kept for this long, so that an older write of it still conflicts.
pub const DELETED_VERSION_LIFETIME: Duration = Duration::from_secs(60);

/// The `index.id_window` of an index that sets none.
pub const DEFAULT_ID_WINDOW_SECONDS: u32 = 900;
/// A shorter `index.id_window` is raised to this, so a client may retry a `create` for this long in any index.
pub const MIN_ID_WINDOW_SECONDS: u32 = 300;
/// Denotes `index.id_window: -1`, with which a `create` is compared with every id at any size.
pub const UNLIMITED_ID_WINDOW_SECONDS: u32 = u32::MAX;
