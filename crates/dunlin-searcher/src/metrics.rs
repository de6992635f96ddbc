//! A searcher's metrics, and its log of slow searches.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime};
use dunlin_scheduler::Phase;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

use crate::routing::compute_time_range;
use crate::running::SearchTask;

const SLOW_SEARCH_DURATION: Duration = Duration::from_millis(150);
const SLOW_LOG_INTERVAL: Duration = Duration::from_millis(10);

/// The values of the label `phase` of `search_slowest_leaf_seconds`, beside `total`.
const LEAF_PHASES: [(Phase, &str); 13] = [
    (Phase::View, "view"),
    (Phase::Queue, "queue"),
    (Phase::PoolQueue, "pool_queue"),
    (Phase::Cpu, "cpu"),
    (Phase::Load, "load"),
    (Phase::DiskLoad, "disk"),
    (Phase::PeerLoad, "peer"),
    (Phase::OwnerLoad, "owner"),
    (Phase::StoreLoad, "store"),
    (Phase::Leaves, "leaves"),
    (Phase::Transit, "transit"),
    (Phase::Hedge, "hedge"),
    (Phase::Unanswered, "unanswered"),
];

type SecondsCounter = Counter<f64, AtomicU64>;

pub(crate) struct SearchMetrics {
    /// Not `searches` plus `refusals`: a search may be refused after it has started.
    pub arrivals: Counter,
    pub searches: Counter,
    pub answered_searches: Counter,
    pub refusals: Counter,
    pub restarts: Counter,
    pub loaded_replicas: Counter,
    pub executed_segments: Counter,
    pub offloaded_segments: Counter,
    pub executed_runs: Counter,
    pub combined_segments: Counter,
    pub index_sets: Counter,
    pub excluded_segments: Counter,
    pub result_cache_hits: Counter,
    pub cell_hits: Counter,
    pub admitted: Gauge,
    pub index_bytes: Gauge,
    pub derived_bytes: Family<[(&'static str, &'static str); 1], Gauge>,
    pub queue_delay_seconds: Gauge<f64, AtomicU64>,
    phase_seconds: [(Phase, SecondsCounter); 11],
    slowest_leaf_seconds: SecondsCounter,
    leaf_phase_seconds: [(Phase, SecondsCounter); LEAF_PHASES.len()],
    next_log_time: Mutex<MonotonicTime>,
}

impl SearchMetrics {
    pub(crate) fn new(environment: &Environment) -> Self {
        let add_counter = |name, help| environment.register_metric(name, help, Counter::default());
        let add_gauge = |name, help| environment.register_metric(name, help, Gauge::default());
        let phases = [
            (Phase::View, "search_view_seconds", "Time that roots waited for views"),
            (Phase::Queue, "search_queue_seconds", "Time that roots waited for a core"),
            (Phase::Load, "search_load_seconds", "Time that roots waited for segment bytes"),
            (Phase::Cpu, "search_cpu_seconds", "Time that roots held a core"),
            (Phase::Leaves, "search_leaf_seconds", "Time that roots waited for other searchers"),
            (Phase::Fetch, "search_fetch_seconds", "Time that roots took to fetch the rows of hits"),
            (Phase::PoolQueue, "search_pool_queue_seconds", "Time that roots waited for the CPU pool"),
            (Phase::DiskLoad, "search_disk_load_seconds", "Time that roots waited for their disk caches"),
            (
                Phase::PeerLoad,
                "search_peer_load_seconds",
                "Time that roots waited for other searchers' bytes",
            ),
            (Phase::OwnerLoad, "search_owner_load_seconds", "Time that roots waited for shard owners' bytes"),
            (Phase::StoreLoad, "search_store_load_seconds", "Time that roots waited for the store's bytes"),
        ];
        let leaf_seconds = environment.register_metric(
            "search_slowest_leaf_seconds",
            "Time that roots waited for the slowest leaf of each search, by phase",
            Family::<_, SecondsCounter>::default(),
        );
        let add_leaf_counter = |name: &'static str| leaf_seconds.get_or_create(&[("phase", name)]).clone();
        Self {
            answered_searches: add_counter(
                "answered_searches",
                "Searches answered with this node as their root",
            ),
            arrivals: Counter::default(),
            searches: add_counter("searches", "Searches admitted with this node as their root"),
            refusals: add_counter("search_refusals", "Searches refused because the node was overloaded"),
            loaded_replicas: add_counter(
                "search_loaded_replicas",
                "New replicas that were loaded before they served",
            ),
            combined_segments: add_counter(
                "search_combined_segments",
                "Small segments that were searched together in memory",
            ),
            index_sets: add_counter("search_index_sets", "Searches whose indexes were checked as a set"),
            excluded_segments: add_counter(
                "search_excluded_segments",
                "Segments that id directories ruled out",
            ),
            restarts: add_counter("search_restarts", "Searches restarted because a segment was gone"),
            executed_segments: add_counter("search_segments", "Segments searched"),
            offloaded_segments: add_counter(
                "search_offloaded_segments",
                "Segments sent to their homes because they were expensive or not cached",
            ),
            executed_runs: add_counter("search_runs", "Runs of segments answered from their indexes"),
            result_cache_hits: add_counter(
                "result_cache_hits",
                "Segments and runs answered from the result cache",
            ),
            cell_hits: add_counter("search_cell_hits", "Runs of segments answered from their cells"),
            index_bytes: add_gauge("search_index_bytes", "Memory of the indexes of segments and runs"),
            derived_bytes: environment.register_metric(
                "cache_derived_bytes",
                "Memory of the caches of data that is derived from segments",
                Family::default(),
            ),
            admitted: add_gauge("searches_in_progress", "Searches and leaf requests in progress"),
            queue_delay_seconds: environment.register_metric(
                "search_queue_delay_seconds",
                "The recent wait for a core",
                Gauge::default(),
            ),
            phase_seconds: phases.map(|(phase, name, help)| {
                (phase, environment.register_metric(name, help, Counter::default()))
            }),
            slowest_leaf_seconds: add_leaf_counter("total"),
            leaf_phase_seconds: LEAF_PHASES.map(|(phase, name)| (phase, add_leaf_counter(name))),
            next_log_time: Mutex::default(),
        }
    }

    pub(crate) fn record_search(&self, task: &SearchTask, outcome: &str, now: MonotonicTime) {
        let SearchTask { ticket, indexes, request, .. } = task;
        let duration = now - ticket.arrival_time;
        self.answered_searches.inc_by(u64::from(outcome == "completed"));
        for (phase, counter) in &self.phase_seconds {
            counter.inc_by(ticket.get_phase_time(*phase).as_secs_f64());
        }
        let leaf_calls = ticket.get_leaf_calls();
        let leaf_times = leaf_calls.slowest_times;
        self.slowest_leaf_seconds.inc_by(leaf_times.get_total_time().as_secs_f64());
        for (phase, counter) in &self.leaf_phase_seconds {
            counter.inc_by(leaf_times.get_phase_time(*phase).as_secs_f64());
        }
        if duration < SLOW_SEARCH_DURATION {
            return;
        }
        let mut next_log_time = self.next_log_time.lock();
        if *next_log_time <= now {
            *next_log_time = now + SLOW_LOG_INTERVAL;
            drop(next_log_time);
            let time_range = compute_time_range(request, indexes, &[]);
            let get_millis = |phase| ticket.get_phase_time(phase).as_millis() as u64;
            let omit_zero = |millis: u64| (millis > 0).then_some(millis);
            let get_leaf_millis = |phase| omit_zero(leaf_times.get_phase_time(phase).as_millis() as u64);
            tracing::info!(
                first_index = indexes.first().map(|index| index.name.as_str()),
                index_count = indexes.len(),
                range_seconds = time_range.end.abs_diff(time_range.start) / 1_000_000_000,
                total_ms = duration.as_millis() as u64,
                view_ms = get_millis(Phase::View),
                queue_ms = get_millis(Phase::Queue),
                load_ms = get_millis(Phase::Load),
                cpu_ms = get_millis(Phase::Cpu),
                leaves_ms = get_millis(Phase::Leaves),
                fetch_ms = get_millis(Phase::Fetch),
                pool_queue_ms = omit_zero(get_millis(Phase::PoolQueue)),
                disk_ms = omit_zero(get_millis(Phase::DiskLoad)),
                peer_ms = omit_zero(get_millis(Phase::PeerLoad)),
                owner_ms = omit_zero(get_millis(Phase::OwnerLoad)),
                store_ms = omit_zero(get_millis(Phase::StoreLoad)),
                leaf_call_count = leaf_calls.count,
                leaf_node = leaf_calls.slowest_node.map(tracing::field::display),
                leaf_total_ms = omit_zero(leaf_times.get_total_time().as_millis() as u64),
                leaf_view_ms = get_leaf_millis(Phase::View),
                leaf_queue_ms = get_leaf_millis(Phase::Queue),
                leaf_pool_queue_ms = get_leaf_millis(Phase::PoolQueue),
                leaf_cpu_ms = get_leaf_millis(Phase::Cpu),
                leaf_load_ms = get_leaf_millis(Phase::Load),
                leaf_disk_ms = get_leaf_millis(Phase::DiskLoad),
                leaf_peer_ms = get_leaf_millis(Phase::PeerLoad),
                leaf_owner_ms = get_leaf_millis(Phase::OwnerLoad),
                leaf_store_ms = get_leaf_millis(Phase::StoreLoad),
                leaf_leaves_ms = get_leaf_millis(Phase::Leaves),
                leaf_transit_ms = get_leaf_millis(Phase::Transit),
                leaf_hedge_ms = get_leaf_millis(Phase::Hedge),
                leaf_unanswered_ms = get_leaf_millis(Phase::Unanswered),
                outcome,
                api_key_id = task.tenant,
                opaque_id = task.opaque_id,
                query = task.format_query(),
                "slow search"
            );
        }
    }
}
