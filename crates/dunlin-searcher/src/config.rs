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
    /// The budget of results: a quarter for cells, and the rest by segment. 0 also turns off the merging of identical concurrent work.
    pub result_cache_bytes: u64,
    /// The budget of parsed segment footers.
    pub reader_cache_bytes: u64,
    /// The budget of cached views.
    pub view_cache_bytes: u64,
    /// The budget of the views of index sets, and of their segments' key filters.
    pub set_cache_bytes: u64,
    /// A search of this many indexes checks them as a set, which uses no read lease. See `journal/wide-searches.md`.
    pub min_set_index_count: usize,
    /// A look-up in an index with this many homes of the last hour on a shard first tests their filters on the shard's partition.
    /// With fewer, calling all of them is faster than a second round.
    pub min_filtered_home_count: usize,
    /// The budget of combined segments. See `journal/combined-segments.md`.
    pub combined_cache_bytes: u64,
    /// A search of fewer segments on one node uses no combined segment, and fewer due ones start no builds.
    pub min_combined_segment_count: usize,
    /// The budget of the indexes that a searcher builds from segments.
    pub run_cache_bytes: u64,
    /// Builds each of them at its first use, on segments of any size. Tests turn it on to exercise them; it wastes
    /// builds on searches that never recur. See `journal/column-indexes.md`.
    pub builds_indexes_eagerly: bool,
    /// A segment with fewer rows has none of them.
    pub min_indexed_segment_rows: u32,
    /// For tests: each search that this node receives evaluates every row. See [`dunlin_query::SearchRequest::scans_rows`].
    pub scans_rows: bool,
    /// A part of a segment that is cached by itself has at least about this many rows, since each boundary reads one row
    /// group twice.
    pub min_part_rows: u64,
    /// A response omits the rare keys of a `terms` aggregation that takes this much. See `journal/term-pruning.md`.
    pub min_pruned_terms_bytes: usize,
    /// A segment that is expected to take longer runs on the CPU pool, where it cannot delay I/O.
    pub max_inline_duration: Duration,
    /// A segment with fewer bytes and fewer rows joins no run. Indexers merge no recent segment of either default again.
    pub min_run_segment_bytes: u64,
    pub min_run_segment_rows: u32,
    /// More segments make fewer runs, but leave more of the newest ones outside a run. See `journal/runs.md`.
    pub max_run_segment_count: usize,
    /// What the caches above hold beyond this, together, is taken from the memory cache of segment bytes.
    pub derived_allowance_bytes: u64,
    /// An index with up to this many rows of the last hour on a shard stays in its range until it is often searched, and its
    /// replicas also serve its fetches. A higher value saves RPCs, but enlarges ranges. See `journal/unit-sizes.md`.
    pub max_local_rows_per_core: u64,
    /// A shard unit holds at most this many of the newest rows, and fewer if the memory cache is small. Earlier ones
    /// are searched on their homes. See `journal/unit-sizes.md`.
    pub max_unit_rows_per_core: u64,
    /// A smaller segment always stays with the newest segments of its index.
    pub min_distributed_segment_rows: u32,
    /// Adjacent segments form partitions of one to two times this many rows, each searched with one request.
    pub partition_rows: u64,
    /// The bytes of segments older than the last hour that one search loads and pins at a time. A search that
    /// lacks more than one core's share reads as few bytes as it can.
    pub old_round_bytes_per_core: u64,
    /// A look-up reads id directories if it would otherwise load more than this many old segments. They add a round.
    pub max_direct_lookup_segment_count: usize,
    /// Segments with newer rows do not count toward that: their homes cache them, and most are in no directory.
    pub directory_row_age: Timestamp,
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
    /// The search of a segment in a shard unit that lacks this much runs on its home. See `journal/offloading.md`.
    pub min_offloaded_bytes: u64,
    /// Homes load the searched segments of the last hour before a request needs them. Tests of demand loads turn that off.
    pub warms_homes: bool,
}

impl SearcherConfig {
    /// For a node whose memory cache has a capacity of `cache_bytes`. Segment bytes keep about a sixth of it or more.
    pub fn for_memory(cache_bytes: u64, derived_allowance_bytes: u64) -> Self {
        Self {
            result_cache_bytes: derived_allowance_bytes / 3 + cache_bytes / 8,
            reader_cache_bytes: derived_allowance_bytes / 2 + cache_bytes / 8,
            view_cache_bytes: derived_allowance_bytes / 6,
            set_cache_bytes: derived_allowance_bytes / 6 + cache_bytes / 6,
            combined_cache_bytes: cache_bytes / 12,
            run_cache_bytes: cache_bytes / 3,
            derived_allowance_bytes,
            ..Self::default()
        }
    }
}

impl Default for SearcherConfig {
    fn default() -> Self {
        Self {
            result_cache_bytes: 32 << 20,
            reader_cache_bytes: 48 << 20,
            view_cache_bytes: 16 << 20,
            set_cache_bytes: 128 << 20,
            min_set_index_count: 64,
            min_filtered_home_count: 4,
            combined_cache_bytes: 64 << 20,
            min_combined_segment_count: 32,
            run_cache_bytes: 256 << 20,
            derived_allowance_bytes: 96 << 20,
            max_local_rows_per_core: 300_000,
            max_unit_rows_per_core: 1_000_000,
            min_distributed_segment_rows: 30_000,
            partition_rows: 1_000_000,
            old_round_bytes_per_core: 48 << 20,
            max_direct_lookup_segment_count: 32,
            directory_row_age: 3_600_000_000_000,
            scheduler: SchedulerConfig::default(),
            probe_delay: Duration::from_millis(40),
            builds_indexes_eagerly: false,
            min_indexed_segment_rows: 1_024,
            scans_rows: false,
            min_part_rows: 16_384,
            min_pruned_terms_bytes: 32 << 10,
            max_inline_duration: Duration::from_millis(4),
            min_run_segment_bytes: 4 << 20,
            min_run_segment_rows: 32_768,
            max_run_segment_count: 12,
            min_leased_check_rate: 1.0,
            view_lease: dunlin_core::limits::VIEW_LEASE,
            min_owner_fetch_bytes: 128 << 10,
            min_offloaded_bytes: 64 << 10,
            warms_homes: true,
        }
    }
}
