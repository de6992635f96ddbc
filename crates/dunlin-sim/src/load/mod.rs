//! An incident on machines of limited CPU and bandwidth: open-loop bulks and searches, a search tier that grows and
//! shrinks, and one disturbance. It measures queueing, calls, bytes and shard moves at any node count.
//!
//! Of the answers it checks only the final count. The seeded fault runs check the promises.

mod options;
mod report;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{IndexDefinition, IndexSettings};
use dunlin_cluster::Role;
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_node::NodeClients;
use dunlin_router::BulkWrite;
use futures::future::join_all;
pub use options::LoadOptions;
use options::{Disturbance, Timeline};
use parking_lot::Mutex;
pub use report::{Latencies, LoadReport, ShardMove, WINDOW_DURATION, Window};
use tokio::sync::oneshot;
use traffic::{Traffic, create_search, format_index_name};

use crate::cluster::Cluster;
use crate::executor::Executor;
use crate::faults::{Fault, crash_processes, finish_pause, inject_fault, list_processes, throttle_process};
use crate::process::Process;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const FAULT_DURATION: Duration = Duration::from_secs(30);
/// The deciles of the share of a searcher's time that its host took in 5 s, on 150 virtual machines.
const STOLEN_SHARES: [f64; 10] = [0.49, 0.01, 0.22, 0.02, 0.1, 0.01, 0.32, 0.05, 0.15, 0.01];
/// For the first assignment of shards to end.
const START_DURATION: Duration = Duration::from_secs(20);
/// The first lines, which create the indexes, are sent in bulks of this many.
const CREATION_BULK_LENGTH: usize = 1_000;
const PRELOAD_BULK_LENGTH: usize = 10_000;
/// Lets the indexers merge the preloaded lines as those of idle indexes.
const PRELOAD_MERGE_DURATION: Duration = Duration::from_secs(100);

struct LoadRun {
    cluster: Arc<Cluster>,
    options: LoadOptions,
    timeline: Timeline,
    report: Mutex<LoadReport>,
    /// The machines that the balancer last found ready: indexers, then searchers.
    ready_machines: Mutex<[Vec<usize>; 2]>,
    /// The machines to which no client connects.
    avoided_machines: Mutex<Vec<usize>>,
}

pub fn run_load(seed: u64, options: LoadOptions) -> LoadReport {
    let executor = Executor::create_for_load(seed);
    let (cluster, timeline) = (Cluster::new(&executor, options.create_settings()), options.create_timeline());
    let windows = vec![Window::default(); timeline.end.div_duration_f64(WINDOW_DURATION).ceil() as usize];
    let run = Arc::new(LoadRun {
        cluster,
        options,
        timeline,
        report: Mutex::new(LoadReport { windows, ..LoadReport::default() }),
        ready_machines: Mutex::default(),
        avoided_machines: Mutex::default(),
    });
    let summary = executor.run_to_completion(false, run.clone().run_phases());
    run.cluster.take_counts();
    let mut report = std::mem::take(&mut *run.report.lock());
    report.violations.extend(summary.failures);
    report
}

impl LoadRun {
    async fn run_phases(self: Arc<Self>) {
        let (cluster, options) = (&self.cluster, &self.options);
        for (role, count) in
            [(Role::Coordinator, 2), (Role::Indexer, options.indexers), (Role::Searcher, options.searchers)]
        {
            (0..count).for_each(|_| _ = cluster.add_machine(role));
        }
        cluster.executor.sleep(START_DURATION).await;
        self.poll_readiness();
        if let home_shard_count @ Some(_) = options.first_index_shards {
            let definition = IndexDefinition {
                settings: IndexSettings { home_shard_count, ..Default::default() },
                ..Default::default()
            };
            let create = |clients: NodeClients| async move {
                clients.catalog.create_index(&format_index_name(0), definition).await
            };
            if let Err(error) = self.send_request(Role::Indexer, create).await {
                return self.report.lock().violations.push(format!("cannot create the first index: {error}"));
            }
        }
        let services: Vec<_> = (0..options.services).collect();
        for services in services.chunks(CREATION_BULK_LENGTH) {
            let bulk = self.get_traffic(Duration::ZERO).create_bulk(services.iter().copied());
            if let Err(error) = self.send_bulk(bulk).await {
                return self.report.lock().violations.push(format!("cannot create the indexes: {error}"));
            }
        }
        if let Err(error) = self.preload_lines().await {
            return self.report.lock().violations.push(format!("cannot preload: {error}"));
        }
        futures::join!(
            self.generate_bulks(),
            self.generate_searches(),
            self.run_timeline(),
            self.observe_cluster()
        );
        cluster.executor.sleep(2 * REQUEST_TIMEOUT).await;
        self.poll_readiness();
        self.check_line_count().await;
    }

    async fn preload_lines(&self) -> Result<()> {
        let bulk_count = self.options.preload_lines.div_ceil(PRELOAD_BULK_LENGTH);
        for remaining_count in (1..=bulk_count).rev() {
            let fraction = remaining_count as f64 / bulk_count as f64;
            let hours = if fraction <= 0.6 { fraction / 0.6 } else { 1.0 + (fraction - 0.6) / 0.4 * 719.0 };
            let traffic =
                Traffic { line_age_millis: (hours * 3.6e6) as i64, ..self.get_traffic(Duration::ZERO) };
            let services = (0..PRELOAD_BULK_LENGTH).map(|_| traffic.draw_weighted_service());
            self.send_bulk(traffic.create_bulk(services)).await?;
        }
        if bulk_count > 0 {
            self.cluster.executor.sleep(PRELOAD_MERGE_DURATION).await;
        }
        Ok(())
    }

    fn get_traffic(&self, elapsed: Duration) -> Traffic<'_> {
        let Timeline { plateau_start, plateau_end, .. } = self.timeline;
        Traffic {
            executor: &self.cluster.executor,
            service_count: self.options.services,
            intensity: self.timeline.get_intensity(elapsed),
            line_age_millis: 0,
            has_client_ids: self.options.client_ids,
            has_multi_day_searches: self.options.preload_lines > 0,
            hot_rank_offset: usize::from(
                !self.options.control && elapsed > (plateau_start + plateau_end) / 2,
            ),
        }
    }

    fn poll_readiness(&self) {
        for node in self.cluster.list_nodes(None) {
            if node.clients.is_some() && node.membership.is_some_and(|membership| membership.is_partitioned())
            {
                self.report.lock().cut_off_machines.insert(node.process.machine);
            }
        }
        let avoided_machines = self.avoided_machines.lock();
        *self.ready_machines.lock() = [Role::Indexer, Role::Searcher].map(|role| {
            let nodes = self.cluster.list_nodes(Some(role)).into_iter().filter(|node| node.is_ready());
            nodes
                .map(|node| node.process.machine)
                .filter(|machine| !avoided_machines.contains(machine))
                .collect()
        });
    }

    /// Runs `call` on a ready node of `role`.
    async fn send_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        role: Role,
        call: impl FnOnce(NodeClients) -> F,
    ) -> Result<T> {
        let executor = &self.cluster.executor;
        let node = {
            let machines = &self.ready_machines.lock()[usize::from(role == Role::Searcher)];
            let (earlier, later) = machines.split_at(executor.draw_index(0..machines.len().max(1)));
            let mut nodes = later.iter().chain(earlier).filter_map(|machine| self.cluster.get_node(*machine));
            nodes.find_map(|node| Some((node.clients?, node.environment, node.request_guard)))
        };
        let (clients, environment, request_guard) =
            node.ok_or_else(|| format_error!(Unavailable, "no {role:?} is ready"))?;
        let ((sender, receiver), response) = (oneshot::channel(), call(clients));
        let _task = environment.spawn_guarded_task(async move {
            let _ = sender.send(response.await);
            drop(request_guard);
        });
        let response = executor.run_with_timeout(REQUEST_TIMEOUT, receiver).await.and_then(Result::ok);
        response.unwrap_or_else(|| Err(format_error!(OutcomeUnknown, "no response from the {role:?}")))
    }

    async fn send_bulk(&self, bulk: BulkWrite) -> Result<()> {
        let (line_count, bulk) = (bulk.items.len(), Arc::new(bulk));
        let write = |clients: NodeClients| async move { clients.router.write_documents(bulk).await };
        let outcome = self.send_request(Role::Indexer, write).await.inspect_err(|error| {
            if error.kind == ErrorKind::OutcomeUnknown {
                self.report.lock().undecided_line_count += line_count;
            }
        })?;
        self.report.lock().acknowledged_line_count += outcome.items.iter().flatten().count();
        outcome.items.into_iter().try_for_each(|item| item.map(drop))
    }

    /// Records the latency of `request` in the series that `select_series` takes from the window of `elapsed`.
    fn spawn_request(
        self: &Arc<Self>,
        elapsed: Duration,
        select_series: fn(&mut Window) -> &mut Latencies,
        request: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let (run, start_time) = (self.clone(), self.cluster.executor.get_time());
        self.cluster.executor.spawn_task(async move {
            let result = request.await;
            let (mut latency, mut report) = (run.cluster.executor.get_time() - start_time, run.report.lock());
            if let Err(error) = result {
                *report.error_counts.entry(error.to_string().replace(char::is_numeric, "")).or_default() += 1;
                latency = Duration::MAX;
            }
            select_series(&mut report.windows[elapsed.div_duration_f64(WINDOW_DURATION) as usize])
                .0
                .push(latency);
        });
    }

    /// Calls `send` with the elapsed time at Poisson arrivals, at the rate that it returns.
    async fn generate_arrivals(&self, mut send: impl FnMut(Duration) -> f64) {
        let (executor, mut elapsed) = (&self.cluster.executor, Duration::ZERO);
        let start_time = executor.get_time();
        while elapsed < self.timeline.end {
            let seconds = -executor.draw_f64(f64::EPSILON..1.0).ln() / send(elapsed);
            elapsed += Duration::from_secs_f64(seconds.min(self.timeline.end.as_secs_f64()));
            executor.sleep((start_time + elapsed).saturating_sub(executor.get_time())).await;
        }
    }

    fn is_on_plateau(&self, elapsed: Duration) -> bool {
        (self.timeline.plateau_start..self.timeline.plateau_end).contains(&elapsed)
    }

    async fn generate_bulks(self: &Arc<Self>) {
        let line_count = (self.options.line_rate / self.options.bulk_rate).ceil() as usize;
        self.generate_arrivals(|elapsed| {
            let (run, bulk) = (self.clone(), self.get_traffic(elapsed).draw_bulk(line_count));
            self.report.lock().plateau_line_count += line_count * usize::from(self.is_on_plateau(elapsed));
            self.spawn_request(elapsed, |window| &mut window.bulks, async move { run.send_bulk(bulk).await });
            let is_flooded = self.options.disturbance == Some(Disturbance::IngestFlood)
                && self.is_on_plateau(elapsed)
                && elapsed < self.timeline.plateau_start + FAULT_DURATION;
            self.options.bulk_rate * if is_flooded { 10.0 } else { 1.0 }
        })
        .await
    }

    async fn generate_searches(self: &Arc<Self>) {
        self.generate_arrivals(|elapsed| {
            let (run, traffic) = (self.clone(), self.get_traffic(elapsed));
            let load_factor = 1.0 + (self.options.surge_factor - 1.0) * traffic.intensity;
            let (call, is_multi_day) = traffic.draw_search(1.0 - 1.0 / load_factor);
            let search = |clients: NodeClients| async move { clients.search.search(call?).await.map(drop) };
            self.report.lock().plateau_search_count += usize::from(self.is_on_plateau(elapsed));
            let request = async move { run.send_request(Role::Searcher, search).await };
            match is_multi_day {
                true => self.spawn_request(elapsed, |window| &mut window.multi_day_searches, request),
                false => self.spawn_request(elapsed, |window| &mut window.searches, request),
            }
            self.options.search_rate * load_factor
        })
        .await
    }

    /// Scales the search tier, injects the disturbance, and takes the counts of the plateau.
    async fn run_timeline(&self) {
        let (cluster, timeline, executor) = (&self.cluster, self.timeline, &self.cluster.executor);
        executor.sleep(timeline.ramp_start).await;
        let normal_counts = self.sum_counters();
        let added_factor = if self.options.control { 0.0 } else { self.options.surge_factor - 1.0 };
        let added_count = (self.options.searchers as f64 * added_factor) as u32;
        (0..added_count).for_each(|_| _ = cluster.add_machine(Role::Searcher));
        let (ramp_duration, uploaded_bytes) =
            (timeline.plateau_start - timeline.ramp_start, cluster.store.inbound.get_byte_count());
        executor.sleep(ramp_duration).await;
        let upload_rate =
            (cluster.store.inbound.get_byte_count() - uploaded_bytes) as f64 / ramp_duration.as_secs_f64();
        let (first_counts, duration) = (self.sum_counters(), timeline.plateau_end - timeline.plateau_start);
        futures::join!(self.inject_disturbance(duration, upload_rate), executor.sleep(duration));
        let [plateau_counts, surge_counts] = [first_counts, normal_counts].map(|earlier_counts| {
            let mut counts = self.sum_counters();
            counts.iter_mut().for_each(|(name, count)| *count -= earlier_counts.get(name).unwrap_or(&0.0));
            counts
        });
        self.report.lock().plateau_counts = plateau_counts;
        self.report.lock().surge_counts = surge_counts;
        let searchers = list_processes(cluster, Some(Role::Searcher));
        let drains = (1..=added_count).zip(searchers.iter().rev()).map(async |(number, process)| {
            executor.sleep(timeline.get_decline_duration() * number / added_count).await;
            cluster.drain_node(process).await
        });
        join_all(drains).await;
    }

    async fn inject_disturbance(&self, duration: Duration, upload_rate: f64) {
        let (cluster, executor, store) = (&self.cluster, &self.cluster.executor, &self.cluster.store);
        let [indexers, searchers] =
            [Role::Indexer, Role::Searcher].map(|role| list_processes(cluster, Some(role)));
        let throttle_processes = async |processes: &[Arc<Process>]| {
            let throttles = processes.iter().map(async |process| {
                let phase = executor.draw_duration(0.0..0.5);
                executor.sleep(phase).await;
                throttle_process(cluster, process, duration.saturating_sub(phase)).await
            });
            join_all(throttles).await;
        };
        // One pause in 100 is `long_pause_factor` times as long.
        let steal_cpu = async |process: &Process,
                               (mean_pause_seconds, mean_run_seconds): (f64, f64),
                               long_pause_factor: f64| {
            let end_time = executor.get_time() + duration;
            let sleep = |mean_seconds: f64| {
                executor.sleep_seconds(-executor.draw_f64(f64::EPSILON..1.0).ln() * mean_seconds)
            };
            while executor.get_time() < end_time {
                executor.pause_process(process.id);
                let is_long = long_pause_factor > 1.0 && executor.draw_bool(0.01);
                sleep(mean_pause_seconds * if is_long { long_pause_factor } else { 1.0 }).await;
                executor.resume_process(process.id);
                sleep(mean_run_seconds).await;
            }
        };
        let fault_duration = FAULT_DURATION.min(duration);
        match self.options.disturbance {
            None => {}
            Some(Disturbance::SlowNodes) => {
                let processes: Vec<_> =
                    indexers.into_iter().rev().step_by(20).chain(searchers.into_iter().step_by(20)).collect();
                throttle_processes(&processes).await
            }
            Some(Disturbance::AllIndexersSlow) => throttle_processes(&indexers).await,
            Some(Disturbance::StolenCpu) => {
                steal_cpu(&indexers[indexers.len() - 1], (0.02, 0.013), 1.0).await
            }
            Some(Disturbance::StolenSearcherCpu) => {
                let pauses = searchers
                    .iter()
                    .zip(STOLEN_SHARES.iter().cycle())
                    .map(|(process, share)| steal_cpu(process, (0.008, 0.008 * (1.0 - share) / share), 8.0));
                join_all(pauses).await;
            }
            Some(Disturbance::SlowDataPrefix) => store.add_slow_prefix("data-3/".to_owned(), duration),
            Some(Disturbance::SlowLogPrefix) => store.add_slow_prefix("log-1/".to_owned(), duration),
            Some(Disturbance::SlowLogPrefixAndKill) => {
                store.add_slow_prefix("log-1/".to_owned(), duration);
                let victims = &indexers[..indexers.len() / 3];
                self.avoided_machines.lock().extend(victims.iter().map(|process| process.machine));
                executor.sleep_seconds(10.0).await;
                crash_processes(cluster, victims, fault_duration).await
            }
            Some(Disturbance::Stalls) => {
                for index in 0..duration.div_duration_f64(FAULT_DURATION).ceil() as u32 {
                    executor.sleep_seconds(if index == 0 { 0.0 } else { 29.0 }).await;
                    inject_fault(cluster, Fault::StoreStall, Duration::from_secs(1)).await;
                }
            }
            Some(disturbance @ (Disturbance::NarrowStore | Disturbance::IngestFlood)) => {
                let divisor = if disturbance == Disturbance::NarrowStore {
                    self.options.store_bandwidth_divisor
                } else {
                    1.0
                };
                store.faults.lock().inbound_bytes_per_second = Some(upload_rate / divisor);
                executor.sleep(fault_duration).await;
                store.faults.lock().inbound_bytes_per_second = None;
            }
            Some(Disturbance::IndexerKilled) => {
                crash_processes(cluster, &indexers[indexers.len() - 1..], fault_duration).await
            }
            Some(Disturbance::CoordinatorsKilled) => {
                crash_processes(
                    cluster,
                    &list_processes(cluster, Some(Role::Coordinator)),
                    Duration::from_secs(3),
                )
                .await
            }
            Some(disturbance @ (Disturbance::IndexerPaused | Disturbance::SearcherPaused)) => {
                let is_indexer = disturbance == Disturbance::IndexerPaused;
                let process = if is_indexer { &indexers[indexers.len() - 1] } else { &searchers[0] };
                self.avoided_machines.lock().push(process.machine);
                self.poll_readiness();
                // The bulks that it has received end first.
                executor.sleep_seconds(if is_indexer { 1.0 } else { 0.0 }).await;
                executor.pause_process(process.id);
                finish_pause(cluster, process, fault_duration).await
            }
        }
        self.avoided_machines.lock().clear();
    }

    /// Keeps the balancer current, and records every shard move.
    async fn observe_cluster(&self) {
        let mut owners = BTreeMap::new();
        for poll_index in 0..self.timeline.end.div_duration_f64(POLL_INTERVAL) as u32 {
            self.poll_readiness();
            for (shard, new_machine) in self.cluster.list_owner_machines() {
                if let Some(old_machine) = owners.insert(shard, new_machine).filter(|old| *old != new_machine)
                {
                    let time = POLL_INTERVAL * poll_index;
                    self.report.lock().shard_moves.push(ShardMove { time, shard, old_machine, new_machine });
                }
            }
            self.cluster.executor.sleep(POLL_INTERVAL).await;
        }
    }

    /// The counters of the running nodes, and their network bytes, summed by role.
    fn sum_counters(&self) -> BTreeMap<String, f64> {
        let mut totals = BTreeMap::new();
        for node in self.cluster.list_nodes(None) {
            let (process, text) = (&node.process, node.environment.encode_metrics().unwrap_or_default());
            let samples = text.lines().filter(|line| line.contains("_total")).filter_map(|line| {
                let (name, value) = line.strip_prefix("dunlin_")?.rsplit_once(' ')?;
                Some((name, value.parse().ok()?))
            });
            let links = [("sent bytes", &process.outbound), ("received bytes", &process.inbound)];
            let cpu_time = ("CPU milliseconds", node.environment.get_cpu_time().as_secs_f64() * 1e3);
            for (name, value) in samples
                .chain(links.map(|(name, link)| (name, link.get_byte_count() as f64)))
                .chain([cpu_time])
            {
                *totals.entry(format!("{:?} {name}", process.role)).or_default() += value;
            }
        }
        totals
    }

    async fn check_line_count(&self) {
        let call = create_search("logs-*", &serde_json::json!({"size": 0, "track_total_hits": true}));
        let count =
            |clients: NodeClients| async move { Ok(clients.search.search(call?).await?.result.total) };
        let total = self.send_request(Role::Searcher, count).await;
        let report = &mut *self.report.lock();
        let expected =
            report.acknowledged_line_count..=report.acknowledged_line_count + report.undecided_line_count;
        if !matches!(&total, Ok(Some(total)) if expected.contains(&(total.value as usize))) {
            report.violations.push(format!("expected {expected:?} lines at the end, found {total:?}"));
        }
    }
}
