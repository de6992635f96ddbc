//! The indexer's Prometheus metrics.

use dunlin_core::Environment;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

pub(crate) struct Metrics {
    pub operations: Counter,
    pub refused_batches: Counter,
    pub admitted_batches: Counter,
    pub view_checks: Counter,
    pub lease_invalidations: Counter,
    pub built_segments: Counter,
    pub built_rows: Counter,
    pub merges: Counter,
    pub merged_rows: Counter,
    pub written_directories: Counter,
    pub pending_directory_jobs: Gauge,
    pub commits: Counter,
    pub checkpoints: Counter,
    pub uploaded_bytes: Counter,
    pub takeovers: Counter,
    pub deleted_objects: Counter,
    pub served_chunk_bytes: Counter,
    pub declined_chunks: Counter,
    pub scanned_ids: Counter,
    pub standby_id_bytes: Counter,
    pub id_filter_builds: Counter,
    pub background_errors: Counter,
    pub served_shards: Gauge,
    pub uncommitted_bytes: Gauge,
    pub fresh_bytes: Gauge,
    pub resident_bytes: Gauge,
    pub id_hash_bytes: Gauge,
}

impl Metrics {
    pub(crate) fn register(environment: &Environment) -> Self {
        let register_counter =
            |name, help| environment.register_metric(&format!("indexer_{name}"), help, Counter::default());
        let register_gauge =
            |name, help| environment.register_metric(&format!("indexer_{name}"), help, Gauge::default());
        Self {
            operations: register_counter("operations", "Write operations logged"),
            refused_batches: register_counter("refused_batches", "Write batches refused as overloaded"),
            admitted_batches: register_counter("admitted_batches", "Write batches admitted"),
            view_checks: register_counter("view_checks", "Shard views requested"),
            lease_invalidations: register_counter("lease_invalidations", "Read lease invalidations sent"),
            built_segments: register_counter("built_segments", "Segments built from buffered rows"),
            built_rows: register_counter("built_rows", "Rows of segments built from buffered rows"),
            merges: register_counter("merges", "Merges published"),
            merged_rows: register_counter("merged_rows", "Rows written by merges"),
            written_directories: register_counter("written_directories", "Id directories built or merged"),
            pending_directory_jobs: register_gauge(
                "pending_directory_jobs",
                "Shards with an id directory to build or merge",
            ),
            commits: register_counter("commits", "Shard heads committed"),
            checkpoints: register_counter("checkpoints", "Buffer checkpoints written"),
            uploaded_bytes: register_counter(
                "uploaded_bytes",
                "Bytes of bundles and manifest pages uploaded",
            ),
            takeovers: register_counter("takeovers", "Shards claimed"),
            deleted_objects: register_counter("deleted_objects", "Data objects deleted"),
            served_chunk_bytes: register_counter("served_chunk_bytes", "Segment bytes sent to searchers"),
            declined_chunks: register_counter("declined_chunks", "Requested chunks that were not sent"),
            scanned_ids: register_counter("scanned_ids", "Id hashes scanned for lack of memory"),
            standby_id_bytes: register_counter(
                "standby_id_bytes",
                "Bytes of id hashes copied from other owners",
            ),
            id_filter_builds: register_counter("id_filter_builds", "Id filters built on the CPU pool"),
            background_errors: register_counter("background_errors", "Failed background operations"),
            served_shards: register_gauge("served_shards", "Shards being served"),
            uncommitted_bytes: register_gauge("uncommitted_bytes", "Bytes of writes in no commit"),
            fresh_bytes: register_gauge("fresh_bytes", "Bytes of segments waiting for an upload"),
            resident_bytes: register_gauge("resident_bytes", "Bytes of other segments kept in memory"),
            id_hash_bytes: register_gauge("id_hash_bytes", "Bytes of client id hashes in memory"),
        }
    }
}
