//! Settings of a searcher and of the client that routes searches to it.

use std::time::Duration;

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
    /// A search of up to this many rows per core runs wholly on its root. A higher value saves RPCs, but
    /// every root then loads its own copy of the index. See `journal/overload.md`.
    pub max_local_rows_per_core: u64,
    /// Above this many lines per second, an index's newest segments leave its roots too, each of which would load
    /// them again after every merge. That costs each search one or two requests.
    pub max_local_write_rate: u64,
    /// In a larger search, a segment of at least this many rows runs on a replica of its partition.
    pub min_distributed_segment_rows: u32,
    /// Adjacent segments form partitions of one to two times this many rows, each searched with one request.
    pub partition_rows: u64,
    /// The bytes of segments older than the last hour that one search loads and pins at a time. A search that
    /// lacks more than one core's share reads as few bytes as it can.
    pub old_round_bytes_per_core: u64,
    /// Searches and leaf requests in progress on one node, parked ones included.
    pub max_admitted_searches: usize,
    /// A tenant whose new searches wait this long for a core has further ones refused. In a lasting
    /// overload the limit is an eighth of this.
    pub max_queue_delay: Duration,
    /// The time over which a new searcher takes its full share of indexes and segments.
    pub warm_up_duration: Duration,
    /// The time over which a draining searcher gives them up. Its successors then load them a few at a time,
    /// and from its cache.
    pub cool_down_duration: Duration,
    /// A short request is hedged after at least this time, or its peer is probed if that has sent nothing. If the probe has no answer
    /// after twice this time, its requests are hedged and it is avoided until it answers.
    pub probe_delay: Duration,
    /// The view check RPCs per second that all searchers together send to an owner that asks for pacing.
    pub owner_checks_per_second: u32,
    /// A searcher holds a read lease on a shard while that saves this many view check RPCs per second.
    pub min_leased_check_rate: f64,
    /// The indexers' view lease. Long searches and points in time renew it after a fifth of this time.
    pub view_lease: Duration,
    /// The bytes that cost as much to load as one request to a peer. Work that lacks more runs on a searcher that
    /// has them, and they are loaded once such requests have cost as much. See `journal/delegation.md`.
    pub delegation_cost_bytes: u64,
    /// Treats all searchers as one cell. It stores each byte of a large index once, not once per cell.
    /// It is off because connections and fan-out then grow with the cluster. Turn it on only to measure
    /// cells. See `journal/cells.md`.
    pub use_single_ring: bool,
}

impl Default for SearcherConfig {
    fn default() -> Self {
        Self {
            result_cache_bytes: 32 << 20,
            reader_cache_bytes: 48 << 20,
            view_cache_bytes: 16 << 20,
            max_local_rows_per_core: 300_000,
            max_local_write_rate: 3_000,
            min_distributed_segment_rows: 30_000,
            partition_rows: 1_000_000,
            old_round_bytes_per_core: 48 << 20,
            max_admitted_searches: 16_384,
            max_queue_delay: Duration::from_secs(1),
            warm_up_duration: Duration::from_secs(15),
            cool_down_duration: Duration::from_secs(12),
            probe_delay: Duration::from_millis(40),
            owner_checks_per_second: dunlin_protocol::VIEW_REQUESTS_PER_SECOND,
            min_leased_check_rate: 1.0,
            view_lease: dunlin_core::limits::VIEW_LEASE,
            delegation_cost_bytes: 128 << 10,
            use_single_ring: false,
        }
    }
}
