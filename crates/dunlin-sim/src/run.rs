//! The phases of one run: start, faults under load, recovery, a restart on empty disks, and garbage collection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use dunlin_cluster::Role;
use dunlin_searcher::SearchOptions;
use parking_lot::Mutex;

use crate::check::{BucketObserver, Violation, check_history, check_progress, format_violation};
use crate::cluster::Cluster;
use crate::executor::{Executor, ProcessId};
use crate::faults::{Fault, inject_faults, list_processes};
use crate::history::{EXPIRING_INDEX, Filter, Request, Span, WriteOutcome};
use crate::scenarios::Scenario;
use crate::settings::Settings;
use crate::store::MAX_LATE_EFFECT_SECONDS;
use crate::workload::Workload;

pub const SESSION_PAUSE_SECONDS: f64 = 0.8;
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// From this long after the last fault, every request must succeed. It allows for an election, a release that
/// times out and a takeover, one after the other. Scenarios measure the time that single faults take.
const RECOVERY_DURATION: Duration = Duration::from_secs(20);
const CALM_DURATION: Duration = Duration::from_secs(8);
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// Equal in two runs only if every task was polled at the same virtual times.
    pub trace_hash: u64,
    /// Faults, requests, deleted objects and the nodes' own counters.
    pub counts: BTreeMap<String, u64>,
    /// What a scenario measured, in virtual time.
    pub durations: BTreeMap<&'static str, Duration>,
}

/// What the phases share.
pub struct Run {
    pub cluster: Arc<Cluster>,
    pub workload: Arc<Workload>,
    pub report: Mutex<Report>,
    observer: Mutex<BucketObserver>,
    /// The periods in which every request must succeed.
    calm_spans: Mutex<Vec<Span>>,
    /// The nodes that a scenario killed, paused or cut off.
    stopped_processes: Mutex<Vec<(ProcessId, Span)>>,
}

/// Runs `scenario`, or random faults on a random cluster if there is none.
pub fn run_seed(seed: u64, scenario: Option<Scenario>) -> Report {
    let executor = Executor::new(seed);
    let settings = scenario.map_or_else(|| Settings::draw_settings(&executor), Scenario::create_settings);
    tracing::info!("{settings:?}");
    let cluster = Cluster::new(&executor, settings);
    let run = Arc::new(Run {
        workload: Workload::new(&cluster),
        observer: Mutex::new(BucketObserver::new(&cluster)),
        cluster: cluster.clone(),
        report: Mutex::default(),
        calm_spans: Mutex::default(),
        stopped_processes: Mutex::default(),
    });
    let summary = executor.run_to_completion(cluster.settings.is_shuffled, run.clone().run_phases(scenario));
    let (mut report, history) = (std::mem::take(&mut *run.report.lock()), run.workload.history.lock());
    report.violations.extend(summary.failures.iter().map(|failure| format_violation!(NoDefect, "{failure}")));
    report.violations.extend(run.observer.lock().take_violations());
    let log = cluster.store.log.lock();
    report.violations.extend(check_history(&history, &cluster.settings, log.corrupted_read_count > 0));
    report.violations.extend(run.calm_spans.lock().iter().flat_map(|span| {
        check_progress(&history, history.requests.iter().filter(|request| !run.is_exempt(request)), *span)
    }));
    report.violations.sort_by_key(|violation| violation.promise);
    for request in &history.requests {
        let kind = format!("{:?}", request.kind);
        let kind = kind.split(['(', ' ']).next().unwrap_or_default();
        cluster.add_count(
            format!(
                "request {kind} {}",
                if request.result == Some(Ok(())) { "succeeded" } else { "failed or partial" }
            ),
            1,
        );
    }

    let count_writes = |is_counted: fn(&WriteOutcome) -> bool| {
        history.writes.iter().filter(|write| is_counted(&write.outcome)).count() as u64
    };
    for (name, count) in [
        ("writes acknowledged", count_writes(|outcome| matches!(outcome, WriteOutcome::Acknowledged { .. }))),
        ("writes undecided", count_writes(|outcome| matches!(outcome, WriteOutcome::Unknown))),
        ("writes refused", count_writes(|outcome| matches!(outcome, WriteOutcome::Refused))),
        ("rows checked", history.searches.iter().map(|search| search.rows.len() as u64).sum()),
        (
            "searches labelled partial",
            history
                .searches
                .iter()
                .filter(|search| !search.failed_parts.is_empty() || search.is_timed_out)
                .count() as u64,
        ),
        ("store requests", log.request_count),
        ("store requests with a fault", log.faulted_request_count),
        (
            "store objects deleted, data",
            log.deletion_times.keys().filter(|key| key.starts_with("data-")).count() as u64,
        ),
        (
            "store objects deleted, log",
            log.deletion_times.keys().filter(|key| key.starts_with("log-")).count() as u64,
        ),
        ("store reads of a deleted object", log.deleted_object_read_count),
        ("store reads corrupted", log.corrupted_read_count),
        ("virtual seconds", executor.get_time().as_secs()),
        ("task polls", summary.poll_count),
    ] {
        cluster.add_count(name, count);
    }
    Report { trace_hash: summary.trace_hash, counts: cluster.take_counts(), ..report }
}

impl Run {
    pub fn add_violation(&self, violation: Violation) {
        self.report.lock().violations.push(violation);
    }

    /// Demands that every request succeed that starts from now on and ends before `end_calm_span`.
    pub fn start_calm_span(&self) {
        self.calm_spans.lock().push(Span { start: self.cluster.executor.get_time(), end: Duration::MAX });
    }

    /// Lets the requests fail that `process` is serving now or receives within `duration`.
    pub fn exempt_process(&self, process: ProcessId, duration: Duration) {
        let start = self.cluster.executor.get_time();
        self.stopped_processes.lock().push((process, Span { start, end: start + duration }));
    }

    pub fn is_exempt(&self, request: &Request) -> bool {
        let Request { process, span, .. } = request;
        self.stopped_processes
            .lock()
            .iter()
            .any(|(id, stop)| id == process && span.start <= stop.end && stop.start <= span.end)
    }

    pub fn end_calm_span(&self) {
        let now = self.cluster.executor.get_time();
        self.calm_spans.lock().iter_mut().for_each(|span| span.end = span.end.min(now));
    }

    async fn run_phases(self: Arc<Self>, scenario: Option<Scenario>) {
        let (cluster, workload) = (&self.cluster, &self.workload);
        let (executor, settings) = (&cluster.executor, &cluster.settings);
        for (role, count) in [
            (Role::Coordinator, settings.coordinator_count),
            (Role::Indexer, settings.indexer_count),
            (Role::Searcher, settings.searcher_count),
        ] {
            (0..count).for_each(|_| _ = cluster.add_machine(role));
        }
        self.wait_until_ready().await;
        self.start_calm_span();
        workload.create_indexes().await;
        (0..settings.session_count).for_each(|_| workload.start_session(SESSION_PAUSE_SECONDS));
        workload.start_polling();
        crate::catalog_workload::start_catalog_workload(&self);
        if scenario.is_none() {
            crate::ordering_workload::start_ordering_workload(&self);
            crate::resource_workload::start_resource_workload(&self);
        }
        let observe_bucket = async {
            loop {
                executor.sleep(OBSERVATION_INTERVAL).await;
                self.observer.lock().observe_bucket();
            }
        };
        let has_clock_steps = tokio::select! {
            biased;
            has_clock_steps = self.run_load(scenario) => has_clock_steps,
            never = observe_bucket => never,
        };
        if executor.draw_bool(0.5) {
            self.restart_on_empty_disks().await;
        }
        self.search_every_index().await;
        self.wait_for_garbage_collection(has_clock_steps).await;
        cluster.list_nodes(None).iter().for_each(|node| cluster.collect_metrics(node));
    }

    /// Returns whether a wall clock may have been stepped.
    async fn run_load(&self, scenario: Option<Scenario>) -> bool {
        let (cluster, workload, executor) = (&self.cluster, &self.workload, &self.cluster.executor);
        executor.sleep(executor.draw_duration(1.0..6.0)).await;
        let mut has_clock_steps = false;
        if let Some(scenario) = scenario {
            scenario.run_script(self).await;
        } else {
            self.end_calm_span();
            workload.is_disruptive.store(true, Relaxed);
            let duration =
                executor.draw_duration(if executor.draw_bool(0.04) { 100.0..160.0 } else { 20.0..60.0 });
            has_clock_steps = inject_faults(cluster, duration).await.contains(&Fault::ClockStep);
            workload.is_disruptive.store(false, Relaxed);
            // Overlapping drains may have left a role without a node.
            (0..cluster.count_machines())
                .filter(|machine| cluster.is_role_vacant(*machine))
                .for_each(|machine| cluster.start_node(machine));
            tracing::info!("the faults have ended");
            executor.sleep(RECOVERY_DURATION).await;
            self.start_calm_span();
        }
        executor.sleep(CALM_DURATION).await;
        workload.is_stopped.store(true, Relaxed);
        has_clock_steps
    }

    pub async fn wait_until_ready(&self) {
        let (cluster, executor) = (&self.cluster, &self.cluster.executor);
        let is_ready = || {
            cluster
                .list_nodes(None)
                .iter()
                .all(|node| node.clients.is_some() || node.process.role == Role::Coordinator)
        };
        let wait = async {
            while !is_ready() {
                executor.sleep_seconds(0.1).await;
            }
        };
        if executor.run_with_timeout(START_TIMEOUT, wait).await.is_none() {
            self.add_violation(format_violation!(
                Progress,
                "the nodes are not ready {START_TIMEOUT:?} after their start"
            ));
        }
    }

    async fn restart_on_empty_disks(&self) {
        self.end_calm_span();
        let processes = list_processes(&self.cluster, None);
        self.cluster.list_nodes(None).iter().for_each(|node| node.disk.delete_all_files());
        crate::faults::crash_processes(&self.cluster, &processes, Duration::ZERO).await;
        self.wait_until_ready().await;
        self.cluster.executor.sleep(RECOVERY_DURATION).await;
        self.start_calm_span();
    }

    async fn search_every_index(&self) {
        self.workload
            .send_search(
                None,
                "*",
                Filter::All,
                SearchOptions { wait_for_writes: true, ..SearchOptions::default() },
            )
            .await;
    }

    /// Rows expire, their bundles are rewritten, the leases of points in time end, and then one more lease passes.
    async fn wait_for_garbage_collection(&self, has_clock_steps: bool) {
        let (executor, settings) = (&self.cluster.executor, &self.cluster.settings);
        let expiry_duration = settings.retention * 3 / 2 + Duration::from_secs_f64(MAX_LATE_EFFECT_SECONDS);
        executor.sleep(expiry_duration).await;
        // A point in time whose client lost it stays open until its keep-alive ends.
        self.workload.close_points_in_time().await;
        let deadline = executor.get_time() + 6 * settings.indexer.view_lease + Duration::from_secs(240);
        let mut garbage = self.observer.lock().list_garbage();
        while !garbage.is_empty() && executor.get_time() < deadline {
            executor.sleep(2 * OBSERVATION_INTERVAL).await;
            garbage = self.observer.lock().list_garbage();
        }
        if !garbage.is_empty() {
            self.add_violation(format_violation!(
                GarbageCollection,
                "the bucket still holds {garbage:?} at {:.0?}",
                executor.get_time()
            ));
        }
        self.search_every_index().await;
        let history = self.workload.history.lock();
        let Some(search) =
            history.searches.last().filter(|_| !has_clock_steps && !settings.has_stopping_clocks)
        else {
            return;
        };
        let expiring_index =
            search.indexes.iter().find(|index| index.name == EXPIRING_INDEX).map(|index| index.uuid);
        if let Some(row) = search.rows.iter().find(|row| Some(row.position.index) == expiring_index) {
            self.add_violation(format_violation!(
                GarbageCollection,
                "{row:?} has not expired at {:.0?}",
                search.span.start
            ));
        }
    }
}
