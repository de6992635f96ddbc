//! What varies between seeds. Sizes and intervals are small, so that a minute of a light load reaches the code
//! that production reaches in hours: merges, manifest pages, leaves, index growth, backpressure and deletion.

use std::time::Duration;

use dunlin_cache::CacheConfig;
use dunlin_cluster::CoordinatorConfig;
use dunlin_indexer::IndexerConfig;
use dunlin_searcher::SearcherConfig;
use dunlin_store::LatencyProfile;

use crate::capacity::Capacity;
use crate::executor::Executor;

/// Keeps any two monotonic clocks within the 10% that the leases assume.
const MAX_CLOCK_DRIFT: f64 = 0.047;
/// Long enough for a 30 s pause between two renewals.
const LONG_VIEW_LEASE: Duration = Duration::from_secs(50);

#[derive(Clone, Debug)]
pub struct Settings {
    pub coordinator_count: usize,
    pub indexer_count: usize,
    pub searcher_count: usize,
    pub zone_count: usize,
    pub session_count: usize,
    pub is_shuffled: bool,
    pub max_clock_drift: f64,
    /// Whether a pause may also stop a monotonic clock. That breaks the assumption of the ownership lease, so
    /// only the promises that need no clock are checked.
    pub has_stopping_clocks: bool,
    /// Of every machine. `None` is unlimited.
    pub capacity: Option<Capacity>,
    pub store_latency: LatencyProfile,
    pub list_page_length: usize,
    /// Of the index whose rows expire during the run.
    pub retention: Duration,
    pub cache: CacheConfig,
    pub coordinator: CoordinatorConfig,
    pub indexer: IndexerConfig,
    pub searcher: SearcherConfig,
}

impl Settings {
    /// The cloud store, and production's timing wherever failover depends on it.
    pub fn create_standard() -> Self {
        let indexer = IndexerConfig {
            view_lease: LONG_VIEW_LEASE,
            maintenance_interval: Duration::from_secs(3),
            expunge_delay: Duration::from_secs(10),
            path_review_delay: Duration::from_secs(5),
            sparse_bundle_delay: Duration::from_secs(5),
            bundle_purge_delay: Duration::from_secs(15),
            sweep_interval: Duration::from_secs(15),
            ..IndexerConfig::default()
        };
        Self {
            coordinator_count: 2,
            indexer_count: 3,
            searcher_count: 3,
            zone_count: 1,
            session_count: 5,
            is_shuffled: true,
            max_clock_drift: 0.0,
            has_stopping_clocks: false,
            capacity: None,
            store_latency: LatencyProfile::CLOUD,
            list_page_length: dunlin_store::MAX_KEYS_PER_REQUEST,
            retention: Duration::from_secs(30),
            cache: CacheConfig { memory_bytes: 8 << 20, disk_bytes: 64 << 20 },
            coordinator: CoordinatorConfig {
                shards_per_indexer: 2,
                min_relayed_searcher_count: 4,
                ..CoordinatorConfig::default()
            },
            searcher: SearcherConfig {
                builds_indexes_eagerly: true,
                min_combined_segment_count: 2,
                min_run_segment_bytes: 0,
                max_run_segment_count: 3,
                max_direct_lookup_segment_count: 0,
                directory_row_age: 0,
                view_lease: indexer.view_lease,
                ..SearcherConfig::default()
            },
            indexer,
        }
    }

    pub fn draw_settings(random: &Executor) -> Self {
        let standard = Self::create_standard();
        let view_lease =
            random.choose_value([Duration::from_secs(10), Duration::from_secs(10), LONG_VIEW_LEASE]);
        let fast_store = LatencyProfile {
            minimum: Duration::from_millis(1),
            maximum: Duration::from_millis(20),
            ..LatencyProfile::CLOUD
        };
        let is_fast_store = random.draw_bool(0.4);
        let indexer = IndexerConfig {
            view_lease,
            commit_interval: Duration::from_secs(random.choose_value([1, 3, 10])),
            commit_bytes: random.choose_value([4 << 10, 16 << 10]),
            max_uncommitted_bytes: random.choose_value([96 << 10, standard.indexer.max_uncommitted_bytes]),
            max_id_hash_bytes: random.choose_value([0, 500, standard.indexer.max_id_hash_bytes]),
            max_resident_bytes: random.choose_value([0, 16 << 10, standard.indexer.max_resident_bytes]),
            max_inline_advance_bytes: random.choose_value([0, standard.indexer.max_inline_advance_bytes]),
            served_bytes_per_core_second: random
                .choose_value([200_000, standard.indexer.served_bytes_per_core_second]),
            max_merge_bytes: random.choose_value([16 << 10, standard.indexer.max_merge_bytes]),
            hot_index_bytes_per_second: random
                .choose_value([100, standard.indexer.hot_index_bytes_per_second]),
            manifest_page_bytes: random.choose_value([512, 4 << 10, standard.indexer.manifest_page_bytes]),
            history_age: random.choose_value([Duration::ZERO, standard.indexer.history_age]),
            min_checkpoint_index_count: random.choose_value([1, standard.indexer.min_checkpoint_index_count]),
            min_directory_segment_count: 2,
            directory_row_age: Duration::ZERO,
            directory_quiet_period: Duration::from_secs(2),
            ..standard.indexer
        };
        let is_distributed = random.draw_bool(0.5);
        let searcher = SearcherConfig {
            builds_indexes_eagerly: true,
            min_combined_segment_count: 2,
            min_set_index_count: if is_distributed { 2 } else { 64 },
            min_run_segment_bytes: 0,
            max_run_segment_count: 3,
            view_lease,
            result_cache_bytes: random.choose_value([0, 64 << 10, 8 << 20]),
            reader_cache_bytes: random.choose_value([16 << 10, 8 << 20]),
            view_cache_bytes: random.choose_value([4 << 10, 8 << 20]),
            max_local_rows_per_core: if is_distributed {
                1
            } else {
                standard.searcher.max_local_rows_per_core
            },
            min_distributed_segment_rows: random.choose_value([1, 20]),
            partition_rows: 40,
            min_leased_check_rate: random.choose_value([0.0, 0.0, standard.searcher.min_leased_check_rate]),
            max_unit_rows_per_core: random.choose_value([0, standard.searcher.max_unit_rows_per_core]),
            min_owner_fetch_bytes: random.choose_value([1, 2 << 10, standard.searcher.min_owner_fetch_bytes]),
            ..standard.searcher
        };
        Self {
            coordinator_count: random.draw_index(1..4),
            indexer_count: random.draw_index(2..5),
            searcher_count: random.draw_index(1..5),
            zone_count: random.choose_value([1, 2, 3, 3]),
            session_count: random.draw_index(3..7),
            is_shuffled: random.draw_bool(0.7),
            max_clock_drift: random.choose_value([0.0, MAX_CLOCK_DRIFT]),
            has_stopping_clocks: random.draw_bool(0.1),
            capacity: None,
            store_latency: if is_fast_store { fast_store } else { LatencyProfile::CLOUD },
            // Short pages on a slow store would make every listing take many seconds.
            list_page_length: random.choose_value(if is_fast_store {
                [2, 7, 1_000]
            } else {
                [30, 1_000, 1_000]
            }),
            retention: Duration::from_secs(random.choose_value([20, 40])),
            cache: CacheConfig {
                memory_bytes: random.choose_value([8 << 10, 8 << 20]),
                disk_bytes: random.choose_value([0, 256 << 10, 64 << 20]),
            },
            coordinator: CoordinatorConfig {
                shards_per_indexer: random.draw_index(1..4),
                ..standard.coordinator
            },
            indexer,
            searcher,
        }
    }
}
