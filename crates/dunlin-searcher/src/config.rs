//! Settings of a searcher and of the client that routes searches to it.

use std::time::Duration;

use dunlin_core::Timestamp;
use dunlin_scheduler::SchedulerConfig;

/// A search that reaches no further back than this is expected not to wait for the store.
pub(crate) const RECENT_SPAN: Timestamp = 65 * 60 * 1_000_000_000;

/// Every searcher and indexer of a cluster should have the same settings. A difference costs cache hits,
/// never a right answer.
#[derive(Clone, Debug)]
pub struct SearcherConfig {
    /// The budget of per-segment results. 0 also turns off the merging of identical concurrent work.
    pub result_cache_bytes: u64,
    /// The budget of parsed segment footers.
    pub reader_cache_bytes: u64,
    /// The budget of cached views.
    pub view_cache_bytes: u64,
    /// The replicas of a shard unit with up to this many rows of the last hour also serve its fetches. A higher
    /// value saves RPCs, but every replica then caches every column. See `journal/assigned-replicas.md`.
    pub max_local_rows_per_core: u64,
    /// A shard unit holds at most this many of the newest rows, and fewer if the memory cache is small. Earlier ones
    /// are divided by time.
    pub max_unit_rows_per_core: u64,
    /// A smaller segment always stays with the newest segments of its index.
    pub min_distributed_segment_rows: u32,
    /// Adjacent segments form partitions of one to two times this many rows, each searched with one request.
    pub partition_rows: u64,
    /// The bytes of segments older than the last hour that one search loads and pins at a time. A search that
    /// lacks more than one core's share reads as few bytes as it can.
    pub old_round_bytes_per_core: u64,
    pub scheduler: SchedulerConfig,
    /// A short request is hedged after at least this time, or its peer is probed if that has sent nothing. If the probe has no answer
    /// after twice this time, its requests are hedged and it is avoided until it answers.
    pub probe_delay: Duration,
    /// A searcher holds a read lease on a shard while that saves this many view check RPCs per second.
    pub min_leased_check_rate: f64,
    /// The indexers' view lease. Long searches and points in time renew it after a fifth of this time.
    pub view_lease: Duration,
    /// A fetch that lacks this much of a recent segment gets the rows from the shard's owner instead. A request costs
    /// about as much as loading the default. See `journal/owner-fetches.md`.
    pub min_owner_fetch_bytes: u64,
}

impl SearcherConfig {
    /// For a node that has `fraction` of the memory that the default caches of footers and views need.
    pub fn scale_caches(self, fraction: f64) -> Self {
        let scale_bytes = |byte_count: u64| (byte_count as f64 * fraction) as u64;
        Self {
            reader_cache_bytes: scale_bytes(self.reader_cache_bytes),
            view_cache_bytes: scale_bytes(self.view_cache_bytes),
            ..self
        }
    }
}

impl Default for SearcherConfig {
    fn default() -> Self {
        Self {
            result_cache_bytes: 32 << 20,
            reader_cache_bytes: 48 << 20,
            view_cache_bytes: 16 << 20,
            max_local_rows_per_core: 300_000,
            max_unit_rows_per_core: 8_000_000,
            min_distributed_segment_rows: 30_000,
            partition_rows: 1_000_000,
            old_round_bytes_per_core: 48 << 20,
            scheduler: SchedulerConfig::default(),
            probe_delay: Duration::from_millis(40),
            min_leased_check_rate: 1.0,
            view_lease: dunlin_core::limits::VIEW_LEASE,
            min_owner_fetch_bytes: 128 << 10,
        }
    }
}
