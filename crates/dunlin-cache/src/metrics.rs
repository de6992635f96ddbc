//! The cache's counters, as Prometheus metrics and as a struct.

use dunlin_core::Environment;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    pub memory_hits: u64,
    pub memory_misses: u64,
    pub memory_bytes: u64,
    pub disk_hits: u64,
    pub disk_misses: u64,
    pub disk_bytes: u64,
    /// Failed operations and checksum mismatches.
    pub disk_errors: u64,
    /// Bytes that wait to be written to disk.
    pub queued_bytes: u64,
    /// Disk inserts dropped because the queue was full, the entry too large or the disk failing.
    pub dropped_inserts: u64,
}

#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) memory_hits: Counter,
    pub(crate) memory_misses: Counter,
    pub(crate) memory_bytes: Gauge,
    pub(crate) evicted_bytes: Counter,
    pub(crate) disk_hits: Counter,
    pub(crate) disk_misses: Counter,
    pub(crate) disk_bytes: Gauge,
    pub(crate) disk_errors: Counter,
    pub(crate) queued_bytes: Gauge,
    pub(crate) dropped_inserts: Counter,
}

impl Metrics {
    pub(crate) fn new(environment: &Environment) -> Self {
        let register_counter = |name, help| environment.register_metric(name, help, Counter::default());
        let register_gauge = |name, help| environment.register_metric(name, help, Gauge::default());
        Self {
            memory_hits: register_counter("cache_memory_hits", "Look-ups answered from memory"),
            memory_misses: register_counter("cache_memory_misses", "Look-ups not answered from memory"),
            memory_bytes: register_gauge("cache_memory_bytes", "Size of the memory tier"),
            evicted_bytes: register_counter("cache_evicted_bytes", "Chunk bytes evicted from memory"),
            disk_hits: register_counter("cache_disk_hits", "Look-ups answered by the disk tier"),
            disk_misses: register_counter("cache_disk_misses", "Look-ups not answered by the disk tier"),
            disk_bytes: register_gauge("cache_disk_bytes", "Size of the disk tier"),
            disk_errors: register_counter("cache_disk_errors", "Disk failures and checksum mismatches"),
            queued_bytes: register_gauge("cache_queued_bytes", "Bytes that wait to be written to disk"),
            dropped_inserts: register_counter("cache_dropped_inserts", "Entries not written to disk"),
        }
    }

    pub(crate) fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            memory_hits: self.memory_hits.get(),
            memory_misses: self.memory_misses.get(),
            memory_bytes: self.memory_bytes.get() as u64,
            disk_hits: self.disk_hits.get(),
            disk_misses: self.disk_misses.get(),
            disk_bytes: self.disk_bytes.get() as u64,
            disk_errors: self.disk_errors.get(),
            queued_bytes: self.queued_bytes.get() as u64,
            dropped_inserts: self.dropped_inserts.get(),
        }
    }
}
