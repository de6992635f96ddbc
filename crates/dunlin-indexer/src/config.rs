//! The settings of an indexer.

use std::time::Duration;

use dunlin_core::limits;
use dunlin_log::LogConfig;
use dunlin_segment::GroupLimits;

#[derive(Clone, Debug)]
pub struct IndexerConfig {
    pub log: LogConfig,
    /// Between advances of a shard's visible sequence number.
    pub refresh_interval: Duration,
    /// Between commits of a shard that has changes.
    pub commit_interval: Duration,
    /// A shard commits early when it holds this many bytes of uncommitted writes.
    pub commit_bytes: usize,
    /// Writes are delayed, and then refused, while the node holds this many bytes of uncommitted writes.
    pub max_uncommitted_bytes: usize,
    /// The same for compressed bytes that the log has not confirmed.
    pub max_unconfirmed_bytes: usize,
    /// A commit stores small buffers in a checkpoint, instead of building them, if it has at least this many.
    /// Checkpoints take up to half of `max_uncommitted_bytes` of further memory.
    pub min_checkpoint_index_count: usize,
    /// An advance builds a buffer of up to this many bytes itself, which costs less than two switches of threads.
    pub max_inline_advance_bytes: usize,
    /// Large builds wait while those that run may take this much memory.
    pub max_build_bytes: usize,
    /// Merges pause, and shards commit early, while this many bytes of segments wait for an upload.
    pub max_fresh_bytes: usize,
    /// Small recent segments stay in memory, up to this many bytes, before they move to the disk cache.
    pub max_resident_bytes: usize,
    /// The rate of chunks to searchers, past which stored ones are declined. It falls to a quarter while writes are late,
    /// and further while they are delayed.
    pub served_bytes_per_core_second: u64,
    /// The rate at which merges, bundle rewrites and cache warming read the store.
    pub background_bytes_per_core_second: u64,
    /// A write is refused when it has been delayed for this long.
    pub admission_timeout: Duration,
    /// The memory for the hashes of client ids. Hashes past it are scanned, once for all waiting batches.
    pub max_id_hash_bytes: usize,
    /// An index without an id window refuses `index` with an id once it has this many more ids on a shard than that
    /// memory holds.
    pub max_scanned_id_count: u64,
    /// An index's id window applies once it has more than this many ids on the shard.
    pub id_window_threshold: u64,
    /// The same for the default window of an index that sets none. The default `max_id_hash_bytes` holds this many ids.
    pub default_id_window_threshold: u64,
    /// A batch's `create` operations are also looked up outside the id windows if their count times their indexes' ids is
    /// at most this. That bounds the filter chunks and false positives that it reads.
    pub max_exact_create_cost: u64,
    /// A shorter id window is raised to this.
    pub min_id_window_seconds: u32,
    /// The input of one merge, and so the size of a segment.
    pub max_merge_bytes: u64,
    /// Tests lower them, so that few rows have several groups, filters and stored counts.
    pub group_limits: GroupLimits,
    /// A shard builds an id directory once this many settled segments are in none.
    pub min_directory_segment_count: usize,
    /// A segment of current or still arriving lines is settled only if it has a row older than this.
    pub directory_row_age: Duration,
    /// It is also settled only after this long without an arrival.
    pub directory_quiet_period: Duration,
    /// The size up to which id directories are merged.
    pub max_directory_bytes: u64,
    /// An index that writes generated ids faster than this on one shard is reported as hot.
    pub hot_index_bytes_per_second: u64,
    /// The target size of a manifest page. A head holds up to half as many bytes of recent changes.
    pub manifest_page_bytes: usize,
    /// A new owner serves before it has loaded the manifest pages whose rows are all older than this.
    pub history_age: Duration,
    /// How long the new owner of a shard waits for a live node to release it, before fencing that node.
    /// It is long because fencing a node that is merely slow interrupts all its other shards too.
    pub release_timeout: Duration,
    /// How long an object outlives its last view. It must be the same on every indexer.
    pub view_lease: Duration,
    /// Between checks for expired segments, sparse bundles and deletable objects.
    pub maintenance_interval: Duration,
    /// A segment is rewritten when it has had any deleted row for this long.
    pub expunge_delay: Duration,
    /// From when rows have left an index's segments until the paths that only they had leave its first values.
    pub path_review_delay: Duration,
    /// A bundle is rewritten when it has been under half live for this long.
    pub sparse_bundle_delay: Duration,
    /// A bundle is rewritten when it has held any dropped segment for this long.
    pub bundle_purge_delay: Duration,
    /// Between sweeps of a shard's unreferenced objects, and of log streams that no head names.
    pub sweep_interval: Duration,
}

impl Default for IndexerConfig {
    fn default() -> Self {
        Self {
            log: LogConfig::default(),
            refresh_interval: Duration::from_secs(1),
            commit_interval: Duration::from_secs(10),
            commit_bytes: 96 << 20,
            max_uncommitted_bytes: 512 << 20,
            max_unconfirmed_bytes: 32 << 20,
            min_checkpoint_index_count: 256,
            max_inline_advance_bytes: 16 << 10,
            max_build_bytes: 640 << 20,
            max_fresh_bytes: 192 << 20,
            max_resident_bytes: 192 << 20,
            served_bytes_per_core_second: 48 << 20,
            background_bytes_per_core_second: 6 << 20,
            admission_timeout: limits::ADMISSION_TIMEOUT,
            max_id_hash_bytes: 512 << 20,
            max_scanned_id_count: 32_000_000,
            id_window_threshold: 4_000_000,
            default_id_window_threshold: 40_000_000,
            max_exact_create_cost: 128_000_000,
            min_id_window_seconds: limits::MIN_ID_WINDOW_SECONDS,
            max_merge_bytes: 128 << 20,
            group_limits: GroupLimits::default(),
            min_directory_segment_count: 8,
            directory_row_age: Duration::from_secs(3_600),
            directory_quiet_period: Duration::from_secs(60),
            max_directory_bytes: 2 << 30,
            hot_index_bytes_per_second: 8 << 20,
            manifest_page_bytes: 256 << 10,
            // Above the 31 hours that the view of a one-day search may cover.
            history_age: Duration::from_secs(2 * 86_400),
            release_timeout: Duration::from_secs(30),
            view_lease: limits::VIEW_LEASE,
            maintenance_interval: Duration::from_secs(15),
            expunge_delay: Duration::from_secs(86_400),
            path_review_delay: Duration::from_secs(1_800),
            sparse_bundle_delay: Duration::from_secs(600),
            bundle_purge_delay: Duration::from_secs(3_600),
            sweep_interval: Duration::from_secs(900),
        }
    }
}

impl IndexerConfig {
    /// For a node with `factor` times the resources that the defaults assume. Only the node-wide write buffers grow.
    pub fn scale_buffers(mut self, factor: f64) -> Self {
        for (byte_count, factor) in [
            (&mut self.max_uncommitted_bytes, factor),
            (&mut self.max_fresh_bytes, factor),
            (&mut self.commit_bytes, factor.min(1.0)),
            (&mut self.max_resident_bytes, factor.min(1.0)),
        ] {
            *byte_count = (*byte_count as f64 * factor) as usize;
        }
        self
    }

    /// The limit on one index's client ids on one shard.
    pub(crate) fn get_max_id_count(&self) -> u64 {
        (self.max_id_hash_bytes / crate::state::id_filter::BYTES_PER_ID) as u64 + self.max_scanned_id_count
    }

    /// The time after which every view lease has ended, whatever the readers' clock drift.
    pub(crate) fn get_deletion_delay(&self) -> Duration {
        self.view_lease.mul_f64(limits::CLOCK_DRIFT_FACTOR)
    }
}
