//! A searcher: its start, its RPC handlers, its load reports and draining.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cache::ByteCache;
use dunlin_cache::create_cache;
use dunlin_catalog::CatalogClient;
use dunlin_cluster::{LoadReport, Member, MemberStatus, Membership, Role, RpcServer};
use dunlin_core::{Environment, Result, TaskGuard, format_error};
use dunlin_protocol::Rpc;
use dunlin_query::PartialResult;
use dunlin_scheduler::{Isolation, Scheduler};
use dunlin_store::Store;
use dunlin_views::ViewCache;

use crate::cells::CellCache;
use crate::fill::{ChunkLoader, FillRequest};
use crate::load_meter::LoadMeter;
use crate::messages::*;
use crate::metrics::SearchMetrics;
use crate::node::SearcherNode;
use crate::peers::{Peers, PingRequest, Reply};
use crate::pinned::PointsInTime;
use crate::priorities::SearchCosts;
use crate::reading::SegmentReads;
use crate::replicas::LocalReplicas;
use crate::root::by_partition::PartitionSearchRequest;
use crate::running::SearchTasks;
use crate::task_listing::TasksRequest;
use crate::warming::{HomeSegmentsRequest, WarmRequest};
use crate::{SearchClient, SearcherConfig, SearcherStatus};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The working set retains a chunk for minutes, and a node may have key filters of 100,000 segments.
const FILTERED_RENEWAL_ROUND_COUNT: u64 = 30;
/// The queue delay that the coordinator is told is full load.
const TOLERABLE_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Draining ends once no search has arrived or run for this long, which exceeds the spread of a membership change.
const DRAIN_QUIET_PERIOD: Duration = Duration::from_millis(1_500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);

impl SearcherNode {
    fn register_handler<T, R, F>(self: &Arc<Self>, server: &RpcServer, serve: fn(Arc<Self>, R) -> F)
    where
        R: Rpc<Response = Reply<T>>,
        F: Future<Output = Result<T>> + Send + 'static,
        T: 'static,
    {
        let node = Arc::downgrade(self);
        server.register_handler(move |request: R| {
            let node = upgrade_node(&node);
            async move {
                let node = node?;
                let start_time = node.environment.get_monotonic_time();
                let body = serve(node.clone(), request).await;
                let [queue_delay_micros, service_micros] =
                    [node.scheduler.get_queue_delay(), node.environment.get_monotonic_time() - start_time]
                        .map(|duration| duration.as_micros().try_into().unwrap_or(u32::MAX));
                let store_saturation = node.reads.loader.get_recent_saturation();
                Ok(Reply { queue_delay_micros, service_micros, store_saturation, body })
            }
        });
    }

    fn register_handlers(self: &Arc<Self>, server: &RpcServer) {
        self.views.register_handler(server);
        self.peers.membership.register_forwarding_handler::<dunlin_protocol::ViewRequest>(server);
        self.peers.membership.register_forwarding_handler::<dunlin_protocol::ReadChunksRequest>(server);
        self.peers.membership.register_forwarding_handler::<dunlin_protocol::SetViewRequest>(server);
        self.peers.membership.register_forwarding_handler::<dunlin_protocol::GetRequest>(server);
        self.register_handler(server, |_, _: PingRequest| async { Ok(()) });
        self.register_handler(server, |node, request: RootRequest| async move {
            node.serve_root_request(&request).await
        });
        self.register_handler(server, |node, request: TasksRequest| async move {
            Ok(node.serve_tasks_request(&request))
        });
        self.register_handler(server, |node, request: LeafRequest| async move {
            node.serve_leaf_request(&request).await
        });
        self.register_handler(server, |node, request: crate::key_filters::KeyFilterRequest| {
            node.serve_key_filter_request(request)
        });
        self.register_handler(server, |node, request: PartitionSearchRequest| async move {
            node.serve_partition_search(request).await
        });
        self.register_handler(server, |node, request: FetchRequest| async move {
            node.serve_fetch_request(request).await
        });
        self.register_handler(server, |node, request: FillRequest| async move {
            Ok(node.reads.loader.serve_fill_request(&request).await.into())
        });
        self.register_handler(server, |node, request: WarmRequest| async move {
            node.serve_warm_request(request);
            Ok(())
        });
        self.register_handler(server, |node, request: HomeSegmentsRequest| async move {
            Ok(node.list_home_segments(request.unit))
        });
        self.register_handler(server, |node, request: ShardSearchRequest| async move {
            node.serve_shard_search(request).await
        });
        self.register_handler(server, |node, request: WorkingSetRequest| async move {
            let mut segments = node.reads.working_set.list_chunks(request.unit, request.max_bytes);
            for (source, chunks) in &mut segments {
                chunks.retain(|(chunk, _)| {
                    node.reads.loader.cache.get_from_memory(source.segment, *chunk).is_some()
                });
            }
            Ok(segments)
        });
        self.register_handler(server, |node, request: OpenPointInTimeRequest| async move {
            node.open_point_in_time(&request).await
        });
        self.register_handler(server, |node, request: ChangePointInTimeRequest| async move {
            Ok(node.change_points_in_time(&request))
        });
        self.register_handler(server, |node, request: StorePointInTimeRequest| async move {
            // Without a leader, the sender cannot know that this node drains.
            if node.is_draining.load(Ordering::Relaxed) && !request.accepts_draining_receiver {
                return Err(format_error!(Unavailable, "the searcher is draining"));
            }
            node.store_point_in_time(&request)
        });
        self.register_handler(server, |node, request: FindPointInTimeRequest| async move {
            Ok(node.find_point_in_time(request.number))
        });
        self.register_handler(server, |node, request: crate::messages::ScrollStateRequest| async move {
            Ok(node.serve_scroll_state(request))
        });
    }

    fn count_result_bytes(&self) -> u64 {
        self.results.as_ref().map_or(0, |results| results.weight()) + self.cells.get_byte_count()
    }

    /// The memory of each cache of data that is derived from segments.
    fn measure_derived_caches(&self) -> [(&'static str, u64); 5] {
        [
            ("results", self.count_result_bytes()),
            ("index_sets", self.views.count_set_bytes()),
            ("combined_segments", self.combined.count_bytes()),
            ("footers", self.reads.count_reader_bytes()),
            ("indexes", self.reads.column_indexes.count_bytes()),
        ]
    }

    fn get_status(&self) -> SearcherStatus {
        let (queue, loader) = (self.scheduler.get_queue_state(), &self.reads.loader);
        let cache = loader.cache.get_statistics();
        SearcherStatus {
            admitted_count: queue.admitted_count as u64,
            queued_count: queue.waiter_count as u64,
            queue_delay: self.scheduler.get_queue_delay(),
            search_count: self.metrics.searches.get(),
            refused_count: self.metrics.refusals.get(),
            chunk_cache_memory_bytes: cache.memory_bytes,
            chunk_cache_disk_bytes: cache.disk_bytes,
            result_cache_bytes: self.count_result_bytes(),
            result_cache_hit_count: self.metrics.result_cache_hits.get(),
            executed_segment_count: self.metrics.executed_segments.get(),
            offloaded_segment_count: self.metrics.offloaded_segments.get(),
            combined_segment_count: self.metrics.combined_segments.get(),
            executed_run_count: self.metrics.executed_runs.get(),
            bytes_from_peers: loader.metrics.peer_bytes.get(),
            bytes_from_owners: loader.metrics.owner_bytes.get(),
            bytes_from_store: loader.metrics.store_bytes.get(),
            point_in_time_count: self.points_in_time.lock().len() as u64,
        }
    }
}

fn upgrade_node(node: &Weak<SearcherNode>) -> Result<Arc<SearcherNode>> {
    node.upgrade().ok_or_else(|| format_error!(Unavailable, "the searcher has stopped"))
}

/// Reports the load, expires points in time and drops replaced segments.
async fn run_periodic_work(node: Arc<SearcherNode>) {
    let mut previous = SearcherStatus::default();
    let mut offered_total = 0;
    for round_count in 1_u64.. {
        node.environment.sleep(REPORT_INTERVAL).await;
        node.remove_expired_points_in_time();
        node.views.expire_index_sets();
        node.combined.expire_entries(node.environment.get_monotonic_time());
        for segment in node.views.take_replaced_segments() {
            node.reads.remove_segment(segment);
            node.demands.remove_segment(segment);
        }
        let indexed_segments = node
            .reads
            .column_indexes
            .expire_segments(node.environment.get_monotonic_time(), node.environment.get_wall_time());
        node.reads.working_set.renew_segments(&indexed_segments);
        if round_count.is_multiple_of(FILTERED_RENEWAL_ROUND_COUNT) {
            node.reads.working_set.renew_segments(&node.views.list_filtered_segments());
        }
        node.metrics.index_bytes.set(node.reads.column_indexes.count_bytes() as i64);
        let mut derived_bytes = 0;
        for (name, byte_count) in node.measure_derived_caches() {
            node.metrics.derived_bytes.get_or_create(&[("cache", name)]).set(byte_count as i64);
            derived_bytes += byte_count;
        }
        let excess_bytes = derived_bytes.saturating_sub(node.config.derived_allowance_bytes);
        node.reads.loader.cache.set_reserved_memory(excess_bytes);
        let status = node.get_status();
        let refused_count = status.refused_count - previous.refused_count;
        let offered_count = node.metrics.arrivals.get() - offered_total;
        offered_total += offered_count;
        node.peers.membership.report_load(LoadReport {
            queue_pressure: status.queue_delay.div_duration_f32(TOLERABLE_QUEUE_DELAY),
            refused_fraction: refused_count as f32 / offered_count.max(refused_count).max(1) as f32,
            ..LoadReport::default()
        });
        node.metrics.admitted.set(status.admitted_count as i64);
        node.metrics.queue_delay_seconds.set(status.queue_delay.as_secs_f64());
        previous = status;
    }
}

/// Serves until it is dropped.
pub struct Searcher {
    node: Arc<SearcherNode>,
    client: SearchClient,
    _tasks: [TaskGuard; 4],
}

impl Searcher {
    /// Registers the handlers. The caller then sets the member's status to `Ready`.
    pub fn start(
        environment: &Environment,
        store: Store,
        cache: ByteCache,
        membership: Membership,
        catalog: CatalogClient,
        server: &RpcServer,
        config: SearcherConfig,
    ) -> Self {
        let local_member =
            Arc::new(Member::new(membership.get_node_id(), Role::Searcher, server.get_address().clone()));
        let peers = Peers::new(environment, membership, &config);
        let scheduler = Scheduler::new(environment.clone(), &config.scheduler);
        let loader =
            ChunkLoader::new(peers.clone(), store, cache, scheduler.clone(), config.reader_cache_bytes);
        let cell_cache_bytes = config.result_cache_bytes / 4;
        let node = Arc::new_cyclic(|weak_self| SearcherNode {
            weak_self: weak_self.clone(),
            environment: environment.clone(),
            local_member,
            scheduler,
            isolation: Isolation::new(environment),
            tasks: SearchTasks::default(),
            views: ViewCache::new(
                environment,
                &peers.membership,
                config.view_cache_bytes,
                config.set_cache_bytes,
                config.min_leased_check_rate,
                config.view_lease,
            ),
            reads: SegmentReads::new(loader, &config, environment.get_core_count()),
            results: (config.result_cache_bytes > 0).then(|| {
                create_cache(config.result_cache_bytes - cell_cache_bytes, |result: &Arc<PartialResult>| {
                    result.get_memory_size()
                })
            }),
            cells: CellCache::new(cell_cache_bytes),
            combined: crate::combined::CombinedCache::new(&config),
            directories: crate::directories::DirectoryLists::new(peers.clone(), &config),
            seen_searches: create_cache(4 << 20, |_| 0),
            prefetch_counts: create_cache(1 << 20, |_| 0),
            miss_counts: create_cache(4 << 20, |_| 0),
            background_loads: Arc::new(tokio::sync::Semaphore::new(16)),
            fan_outs: create_cache(1 << 20, |_| 128),
            timeout_limits: create_cache(1 << 20, |_| 96),
            set_units: create_cache(1 << 20, |_| 0),
            set_first_values: create_cache(config.view_cache_bytes, |values| values.estimate_memory_bytes()),
            filter_builds: Arc::new(tokio::sync::Semaphore::new(1)),
            run_builds: Arc::new(tokio::sync::Semaphore::new(environment.get_core_count().div_ceil(2))),
            load_meter: LoadMeter::default(),
            search_costs: SearchCosts::default(),
            demands: Default::default(),
            points_in_time: PointsInTime::default(),
            ended_points_in_time: create_cache(1 << 20, |_| 0),
            is_draining: AtomicBool::new(false),
            catalog: catalog.clone(),
            metrics: SearchMetrics::new(environment),
            peers: peers.clone(),
            config,
        });
        node.register_handlers(server);
        node.views.announcement_handler.get_or_init(|| crate::prefetch::create_announcement_handler(&node));
        node.views
            .set_segment_receiver(Box::new(crate::owner_fetch::NewSegmentReceiver(Arc::downgrade(&node))));
        let client = SearchClient::create_for_node(peers, catalog, &node.config, Arc::downgrade(&node));
        let _tasks = [
            environment.spawn_guarded_task(run_periodic_work(node.clone())),
            environment.spawn_guarded_task(LocalReplicas::run_tasks(node.clone())),
            environment.spawn_guarded_task(node.clone().run_copy_repairs()),
            environment.spawn_guarded_task(node.clone().run_warming()),
        ];
        Self { _tasks, node, client }
    }

    pub fn get_client(&self) -> SearchClient {
        self.client.clone()
    }

    pub fn get_status(&self) -> SearcherStatus {
        self.node.get_status()
    }

    /// Sets the member's status to `Draining` and returns once its replicas are replaced and its searches have
    /// finished, or after 15 s. A search that is cut off later is repeated by its client on another searcher.
    pub async fn drain(&self) {
        let SearcherNode { environment, scheduler, peers, .. } = &*self.node;
        self.node.is_draining.store(true, Ordering::Relaxed);
        peers.membership.set_status(MemberStatus::Draining);
        // Once now, in case the drain is cut short, and once at its end, for those opened or extended meanwhile.
        self.node.hand_over_points_in_time().await;
        let start_time = environment.get_monotonic_time();
        let (mut quiet_since, mut admission_count) = (start_time, 0);
        loop {
            let (now, queue) = (environment.get_monotonic_time(), scheduler.get_queue_state());
            if queue.admitted_count > 0 || queue.admission_count != admission_count {
                (quiet_since, admission_count) = (now, queue.admission_count);
            }
            let has_replicas =
                peers.membership.get_state().assignment.count_replicas(self.node.local_member.id) > 0;
            if now - quiet_since >= DRAIN_QUIET_PERIOD
                && !(has_replicas && peers.membership.has_leader_contact())
                || now - start_time >= DRAIN_TIMEOUT
            {
                return self.node.hand_over_points_in_time().await;
            }
            environment.sleep(DRAIN_QUIET_PERIOD / 10).await;
        }
    }
}
