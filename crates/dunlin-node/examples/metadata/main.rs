//! Measures a cluster whose manifests hold a generated history: by default 900 TB of logs in 40,000 indexes.
//!
//! Every node runs in this process, on one thread and in simulated time, with 50-300 ms of store latency. Waiting
//! and CPU time are therefore reported apart, unless `--real-time` is given. `docs/performance.md` has results.

mod allocator;
mod cluster;
mod history;

use std::collections::BTreeMap;
use std::sync::Arc;

use clap::Parser;
use dunlin_catalog::{AutoCreate, IndexDefinition, IndexSettings, Retention};
use dunlin_cluster::Role;
use dunlin_core::codec::measure_message;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{Result, ShardId, TimeRange, format_error};
use dunlin_indexer::{IndexerConfig, append_generated_segments};
use dunlin_protocol::{
    IndexMetadata, IndexViewRequest, RenewLeaseRequest, ShardViewRequest, ViewRequest, ViewRequirement,
};
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

use crate::allocator::{get_allocated_megabytes, take_peak_megabytes};
use crate::cluster::{Cluster, RunningNode};
use crate::history::{DAY, History, SOURCE_BYTES_PER_LINE};

const SHARDS_PER_INDEXER: usize = 8;
const COMMIT_ROUND_COUNT: usize = 60;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(100..=100_000))]
    index_count: u32,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(4..=256))]
    indexer_count: u16,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(i64).range(1..=3_650))]
    days: i64,
    /// Of source. With 0, every index is idle.
    #[arg(long, default_value_t = 30.0)]
    terabytes_per_day: f64,
    /// Measures only one takeover, in real time and with real thread pools. Use few indexers.
    #[arg(long)]
    real_time: bool,
    /// A successor loads the whole manifest before it serves.
    #[arg(long)]
    eager_history: bool,
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

struct Benchmark {
    cluster: Cluster,
    history: History,
    /// In the order of rank.
    indexes: Vec<Arc<IndexMetadata>>,
    indexers: Vec<RunningNode>,
    searchers: Vec<RunningNode>,
}

impl Benchmark {
    async fn create_indexes(&mut self, index_count: usize) -> Result<()> {
        let catalog = &self.indexers[0].get_clients().catalog;
        let create_index = |rank: usize| {
            let home_shard_count = Some(self.history.count_shards(rank));
            let settings =
                IndexSettings { home_shard_count, retention: Some(Retention::Forever), ..Default::default() };
            let definition = IndexDefinition { settings, ..Default::default() };
            async move { catalog.create_index(&format!("service-{rank:05}"), definition).await }
        };
        let ranks: Vec<usize> = (1..=index_count).collect();
        let mut indexes = Vec::new();
        for ranks in ranks.chunks(2_000) {
            indexes.extend(try_join_all(ranks.iter().copied().map(create_index)).await?);
        }
        self.indexes = indexes;
        Ok(())
    }

    fn group_ranks_by_shard(&self) -> BTreeMap<ShardId, Vec<usize>> {
        let mut ranks = BTreeMap::<ShardId, Vec<usize>>::new();
        for (rank, index) in (1..).zip(&self.indexes) {
            index.shards.iter().for_each(|&shard| ranks.entry(shard).or_default().push(rank));
        }
        ranks
    }

    async fn generate_history(&self) -> Result<()> {
        let (mut segment_counts, mut row_count, mut byte_count) = (Vec::new(), 0.0, 0.0);
        for (shard, ranks) in self.group_ranks_by_shard() {
            let mut segments = Vec::new();
            for day in self.history.list_last_days(i64::MAX) {
                for &rank in &ranks {
                    segments.extend(self.history.list_segments(rank, &self.indexes[rank - 1], day));
                }
            }
            segments.sort_by_key(|segment| segment.summary.time_range.end);
            segment_counts.push(segments.len());
            row_count += segments.iter().map(|segment| f64::from(segment.summary.row_count)).sum::<f64>();
            byte_count += segments.iter().map(|segment| segment.summary.byte_count as f64).sum::<f64>();
            append_generated_segments(&self.cluster.store, shard, segments).await?;
        }
        let objects = self.cluster.store.list_objects("", None).await?;
        println!(
            "History: {:.0} TB of source, {:.1} TB stored, {} segments on {} shards, at most {} on one; {:.0} MB of heads and pages",
            row_count * SOURCE_BYTES_PER_LINE / 1e12,
            byte_count / 1e12,
            segment_counts.iter().sum::<usize>(),
            segment_counts.len(),
            segment_counts.iter().max().unwrap_or(&0),
            objects.iter().map(|object| object.byte_count as f64).sum::<f64>() / 1e6,
        );
        Ok(())
    }

    /// Returns the cores that all nodes use together.
    async fn measure_idle_nodes(&self) -> f64 {
        let start_cpu_seconds = get_cpu_seconds();
        self.cluster.sleep_seconds(60.0).await;
        let core_count = (get_cpu_seconds() - start_cpu_seconds) / 60.0;
        println!("Idle: {:.4} cores per indexer", core_count / self.indexers.len() as f64);
        core_count
    }

    async fn measure_search(
        &self,
        expression: &str,
        ranks: std::ops::RangeInclusive<usize>,
        day_count: i64,
    ) -> Result<()> {
        let days = self.history.list_last_days(day_count);
        let time_range = TimeRange { start: days.start * DAY, end: days.end * DAY - 1 };
        let (mut expected_count, mut view_bytes) = (0, 0);
        for (rank, index) in ranks.map(|rank| (rank, &self.indexes[rank - 1])) {
            expected_count += self.history.count_rows(rank, index, days.clone());
            for &shard in &index.shards {
                let indexes = vec![IndexViewRequest {
                    known_segment_number: None,
                    index: index.uuid,
                    start_time: time_range.start,
                    known_version: None,
                }];
                let (minimum_sequence, requirement) = (Default::default(), ViewRequirement::Recent);
                let request = ViewRequest {
                    shards: vec![ShardViewRequest { shard, minimum_sequence, requirement, indexes }],
                };
                let deadline = self.cluster.environment.get_monotonic_time() + VIEW_TIMEOUT;
                let views = self.searchers[0]
                    .node
                    .get_membership()
                    .call_shard_owner(shard, &request, deadline)
                    .await?;
                view_bytes += measure_message(&views)?;
            }
        }
        let (mut cpu_milliseconds, start_megabytes) = ([0.0; 3], get_allocated_megabytes());
        take_peak_megabytes();
        for milliseconds in &mut cpu_milliseconds {
            let start_cpu_seconds = get_cpu_seconds();
            let count = self.searchers[0].count_rows(expression, time_range).await?;
            *milliseconds = (get_cpu_seconds() - start_cpu_seconds) * 1e3;
            if count != expected_count {
                return Err(format_error!(
                    Internal,
                    "[{expression}] has {count} rows, expected {expected_count}"
                ));
            }
        }
        println!(
            "Count of {expression} over {} days: {expected_count} rows, views of {view_bytes} bytes, {cpu_milliseconds:.2?} ms of CPU, {:.1} MB at the peak",
            days.count(),
            take_peak_megabytes() - start_megabytes,
        );
        Ok(())
    }

    /// Writes one line to every index of the first shards in each commit interval.
    async fn measure_commits(&self) -> Result<()> {
        let shards: Vec<_> =
            self.group_ranks_by_shard().into_iter().skip(1).take(SHARDS_PER_INDEXER).collect();
        let indexes = shards.iter().flat_map(|(_, ranks)| ranks).map(|rank| &self.indexes[rank - 1]);
        let create_target = |index: &Arc<IndexMetadata>| TargetName {
            name: index.name.clone(),
            auto_create: AutoCreate::Never,
        };
        let targets: Vec<_> = indexes.filter(|index| index.shards.len() == 1).map(create_target).collect();
        let (action, condition, source) = (ItemAction::Index, Default::default(), "{}".into());
        let item = WriteItem { target: 0, action, condition, id: None, source };
        let items = (0..targets.len()).map(|target| WriteItem { target, ..item.clone() }).collect();
        let write = Arc::new(BulkWrite { targets, items, ..BulkWrite::default() });
        let sum_metric = |name| self.indexers.iter().map(|indexer| indexer.get_metric(name)).sum::<f64>();
        let (start_bytes, start_count) =
            (sum_metric("indexer_uploaded_bytes_total"), sum_metric("indexer_commits_total"));
        let mut head_bytes = 0;
        for _ in 0..COMMIT_ROUND_COUNT {
            self.searchers[0].get_clients().router.write_documents(write.clone()).await?;
            self.cluster.sleep_seconds(10.0).await;
            for (shard, _) in &shards {
                let head =
                    self.cluster.store.get_object(&dunlin_store::layout::format_head_key(*shard)).await?;
                head_bytes += head.map_or(0, |head| head.bytes.len());
            }
        }
        println!(
            "Commit of {} one-line segments: {:.0} bytes of bundles and pages, and a head of {} bytes",
            write.items.len() / shards.len(),
            (sum_metric("indexer_uploaded_bytes_total") - start_bytes)
                / (sum_metric("indexer_commits_total") - start_count),
            head_bytes / (COMMIT_ROUND_COUNT * shards.len()),
        );
        Ok(())
    }

    /// Crashes the owner of `shard`, and waits until others serve all its shards.
    async fn measure_takeover(&mut self, shard: ShardId, idle_core_count: f64) -> Result<()> {
        let (environment, client) = (&self.cluster.environment, &self.searchers[0]);
        let state = client.node.get_membership().get_state();
        let owner = state
            .get_shard_owner(shard)
            .ok_or_else(|| format_error!(Unavailable, "shard {shard} has no owner"))?;
        let start_megabytes = get_allocated_megabytes();
        self.indexers.retain(|indexer| indexer.node.get_membership().get_node_id() != owner.id);
        let (start_time, start_cpu_seconds) = (environment.get_monotonic_time(), get_cpu_seconds());
        self.cluster.sleep_seconds(0.001).await;
        let megabytes = start_megabytes - get_allocated_megabytes();
        let shards: Vec<_> = state.list_assigned_shards(owner.id).collect();
        client.get_clients().router.refresh_shards(shards.clone()).await?;
        client.get_clients().catalog.describe_indexes(&self.indexes[0].name, Default::default()).await?;
        let seconds = (environment.get_monotonic_time() - start_time).as_secs_f64();
        // A renewal waits for the shard's history.
        let deadline = environment.get_monotonic_time() + VIEW_TIMEOUT * 4;
        for &shard in &shards {
            let request = RenewLeaseRequest { shard, objects: Vec::new() };
            client.node.get_membership().call_shard_owner(shard, &request, deadline).await?;
        }
        let history_seconds = (environment.get_monotonic_time() - start_time).as_secs_f64();
        println!(
            "Crash of the owner of shard {shard}, with {} shards and {megabytes:.1} MB of heap: served after {seconds:.2} s, with history after {history_seconds:.2} s and {:.3} s of CPU",
            shards.len(),
            get_cpu_seconds() - start_cpu_seconds - idle_core_count * history_seconds,
        );
        self.cluster.sleep_seconds(20.0).await;
        Ok(())
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut builder =
        if options.real_time { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let runtime = builder.enable_time().start_paused(!options.real_time).build();
    runtime.expect("cannot start the runtime").block_on(run_benchmark(options))
}

async fn run_benchmark(options: Options) -> Result<()> {
    let (index_count, indexer_count) = (options.index_count as usize, usize::from(options.indexer_count));
    let shard_count = indexer_count * SHARDS_PER_INDEXER;
    let mut indexer_config = IndexerConfig::default();
    if options.eager_history {
        indexer_config.history_age = std::time::Duration::MAX;
    }
    let mut cluster = Cluster::new(options.real_time, indexer_config);
    let now = cluster.environment.get_wall_time();
    let history = History::new(now, options.days, index_count, options.terabytes_per_day);
    let _coordinators = cluster.start_nodes(Role::Coordinator, 1).await?;
    let indexers = cluster.start_nodes(Role::Indexer, indexer_count).await?;
    let searchers = cluster.start_nodes(Role::Searcher, 4).await?;
    cluster.wait_until_served(&searchers[0], shard_count).await?;
    let mut benchmark = Benchmark { cluster, history, indexes: Vec::new(), indexers, searchers };
    benchmark.create_indexes(index_count).await?;
    benchmark.cluster.sleep_seconds(15.0).await;
    benchmark.indexers.clear();
    benchmark.cluster.sleep_seconds(15.0).await;
    benchmark.generate_history().await?;

    let start_megabytes = get_allocated_megabytes();
    benchmark.indexers = benchmark.cluster.start_nodes(Role::Indexer, indexer_count).await?;
    benchmark.cluster.wait_until_served(&benchmark.searchers[0], shard_count).await?;
    // The first indexers to join were assigned most shards, which now move.
    benchmark.cluster.sleep_seconds(if options.real_time { 60.0 } else { 240.0 }).await;
    if options.real_time {
        return benchmark.measure_takeover(ShardId::CATALOG, 0.0).await;
    }
    let megabytes = get_allocated_megabytes() - start_megabytes;
    println!(
        "Heap of the indexers: {:.1} MB each, {:.0} bytes per index",
        megabytes / indexer_count as f64,
        megabytes * 1e6 / index_count as f64
    );
    let idle_core_count = benchmark.measure_idle_nodes().await;
    for day_count in [1, options.days] {
        for rank in [1, index_count / 100, index_count / 2] {
            benchmark.measure_search(&benchmark.indexes[rank - 1].name, rank..=rank, day_count).await?;
        }
        benchmark.measure_search("service-000*", 1..=99, day_count).await?;
    }
    benchmark.measure_search("service-*", 1..=index_count, 1).await?;
    benchmark.measure_commits().await?;
    for shard in
        [benchmark.indexes[0].shards[0], benchmark.indexes[index_count / 2].shards[0], ShardId::CATALOG]
    {
        benchmark.measure_takeover(shard, idle_core_count).await?;
    }
    Ok(())
}
