//! Scripted faults on a standard cluster. Besides every promise, each demands that requests keep succeeding, and
//! measures how long they waited.

use std::time::Duration;

use dunlin_cluster::Role;
use dunlin_core::ShardId;
use dunlin_searcher::SearchOptions;

use crate::check::{check_progress, format_violation};
use crate::faults::{Fault, block_links, find_leader, finish_pause, inject_fault, list_processes};
use crate::history::{Filter, Request, RequestKind, Search, Span};
use crate::process::{Step, UploadFault};
use crate::run::Run;
use crate::settings::Settings;

const PAUSE_DURATION: Duration = Duration::from_secs(30);
/// After a partition, the node that was cut off has this long before its own clients count again.
const RECONNECTION_DURATION: Duration = Duration::from_secs(5);
const STEP_TIMEOUT: Duration = Duration::from_secs(200);
const OUTAGE_DURATION: Duration = Duration::from_secs(60);
/// Service resumes within this time of a lasting fault. A lost upload takes 10 s to time out.
const DETECTION_DURATION: Duration = Duration::from_secs(30);
/// The same for a commit, which may start 10 s later, and whose upload takes 15 s to time out. Writes continue meanwhile.
const COMMIT_DETECTION_DURATION: Duration = Duration::from_secs(60);
const COMMIT_PREFIXES: [&str; 2] = ["data-", "meta/shards/"];
const LASTING_FAULT_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The owner of the catalog's shard is killed.
    OwnerKilled,
    /// The owner of the catalog's shard and the leader are killed together.
    OwnerAndLeaderKilled,
    /// Both lose power, so that no peer is told.
    OwnerAndLeaderPoweredOff,
    /// Both are cut off from every other node, but not from the store or each other, for 30 s.
    OwnerAndLeaderPartitioned,
    /// The owner of the catalog's shard is paused for 30 s.
    OwnerPaused,
    /// The owner of the catalog's shard is cut off from every node, but not from the store, for 30 s.
    OwnerPartitioned,
    /// An indexer is paused for 30 s just before it swaps a head.
    PausedInCommit,
    /// An indexer is paused for 30 s in a merge.
    PausedInMerge,
    /// An indexer is paused for 30 s after it has decided to delete objects.
    PausedInDeletion,
    /// A searcher is paused for 30 s in a search, while segments merge and every shard moves.
    PausedInSearch,
    /// Every coordinator is gone for 60 s.
    CoordinatorsLost,
    /// The store fails every request for 60 s, while the load is 5 times as high.
    StoreOutage,
    /// Every node is drained and restarted in turn.
    RollingRestart,
    /// Cache disks are corrupted, erased and filled.
    DiskFaults,
    /// Two indexers join and get shards, a hot index spreads over more shards, and an original indexer leaves.
    Growth,
    /// The store rejects or loses every upload of one indexer for 2 minutes, and answers its reads.
    UploadsFail,
    /// The same for only its data objects, or only its heads. It must lose its shards.
    CommitUploadsFail,
    /// `CommitUploadsFail` with lost uploads of heads, while points in time are opened.
    HeadUploadsLost,
    /// The store rejects the data objects, or the heads, of every indexer for 1 minute. No shard may move.
    AllCommitUploadsFail,
    /// The link between one indexer and one other indexer or searcher fails for 2 minutes.
    LinkFails,
    /// One indexer is cut off from every indexer and searcher for 2 minutes, but not from the coordinators.
    OwnerUnreachable,
    /// One searcher, with a tiny cache like the others, cannot reach the store for 2 minutes.
    SearcherLosesStore,
    /// The link between the leader and one indexer or searcher fails for 2 minutes. There is no standby.
    LeaderLinkFails,
    /// The links between the leader and most or all indexers fail for 2 minutes.
    LeaderLosesIndexers,
    /// The leader and one indexer are cut off from every other node, but not from the store, for 2 minutes.
    LeaderInMinority,
    /// The whole store stalls, throttles and fails in turn, for 20 s each. No node may be blamed for it.
    StoreDegraded,
    /// Every store request takes 3 s longer for a minute.
    StoreSlow,
}

impl Scenario {
    pub(crate) fn create_settings(self) -> Settings {
        let mut settings = Settings::create_standard();
        match self {
            Self::PausedInSearch | Self::SearcherLosesStore => {
                settings.cache = dunlin_cache::CacheConfig { memory_bytes: 8 << 10, disk_bytes: 0 };
                settings.searcher.reader_cache_bytes = 0;
            }
            Self::DiskFaults => {
                (settings.cache.memory_bytes, settings.searcher.reader_cache_bytes) = (8 << 10, 0)
            }
            Self::StoreOutage => {
                (settings.indexer.max_uncommitted_bytes, settings.indexer.commit_bytes) =
                    (256 << 10, 32 << 10)
            }
            Self::LeaderLinkFails => settings.coordinator_count = 1,
            Self::Growth => settings.indexer.hot_index_bytes_per_second = 100,
            _ => {}
        }
        settings
    }

    /// A calm span is open before and after.
    pub(crate) async fn run_script(self, run: &Run) {
        let (cluster, executor) = (&run.cluster, &run.cluster.executor);
        executor.sleep_seconds(12.0).await;
        let start_time = executor.get_time();
        match self {
            Self::OwnerKilled | Self::OwnerPaused | Self::OwnerPartitioned => {
                let owner = cluster
                    .find_shard_owner(ShardId::CATALOG)
                    .expect("a calm cluster has an owner for every shard");
                let exemption = if self == Self::OwnerPartitioned {
                    PAUSE_DURATION + RECONNECTION_DURATION
                } else {
                    Duration::ZERO
                };
                run.exempt_process(owner.id, exemption);
                if self == Self::OwnerKilled {
                    cluster.kill_node(&owner);
                    executor.sleep_seconds(12.0).await;
                } else if self == Self::OwnerPartitioned {
                    let peers: Vec<_> = (0..cluster.count_machines()).collect();
                    block_links(cluster, &[owner.machine], &peers, [true, true], PAUSE_DURATION).await;
                } else {
                    executor.pause_process(owner.id);
                    finish_pause(cluster, &owner, PAUSE_DURATION).await;
                }
            }
            Self::OwnerAndLeaderKilled | Self::OwnerAndLeaderPoweredOff => {
                for process in [cluster.find_shard_owner(ShardId::CATALOG), find_leader(cluster)] {
                    let process = process.expect("a calm cluster has a leader, and an owner for every shard");
                    process.faults.lock().is_powered_off = self == Self::OwnerAndLeaderPoweredOff;
                    run.exempt_process(process.id, Duration::ZERO);
                    cluster.kill_node(&process);
                }
            }
            Self::OwnerAndLeaderPartitioned => {
                let machines =
                    [cluster.find_shard_owner(ShardId::CATALOG), find_leader(cluster)].map(|process| {
                        let process =
                            process.expect("a calm cluster has a leader, and an owner for every shard");
                        run.exempt_process(process.id, PAUSE_DURATION + RECONNECTION_DURATION);
                        process.machine
                    });
                let peers: Vec<_> =
                    (0..cluster.count_machines()).filter(|peer| !machines.contains(peer)).collect();
                block_links(cluster, &machines, &peers, [true, true], PAUSE_DURATION).await;
            }
            Self::PausedInCommit => pause_at_step(run, Step::HeadPut).await,
            Self::PausedInMerge => pause_at_step(run, Step::BackgroundJob).await,
            Self::PausedInDeletion => pause_at_step(run, Step::DataDelete).await,
            Self::PausedInSearch => pause_at_step(run, Step::SearcherRead).await,
            Self::CoordinatorsLost => {
                inject_fault(cluster, Fault::CrashOfEveryCoordinator, OUTAGE_DURATION).await
            }
            Self::StoreOutage => return run_outage(run).await,
            Self::StoreDegraded => return run_degraded_store(run).await,
            Self::StoreSlow => return run_slow_store(run).await,
            Self::AllCommitUploadsFail => return run_rejected_commits(run).await,
            Self::UploadsFail
            | Self::CommitUploadsFail
            | Self::HeadUploadsLost
            | Self::LinkFails
            | Self::OwnerUnreachable
            | Self::SearcherLosesStore
            | Self::LeaderLinkFails
            | Self::LeaderLosesIndexers
            | Self::LeaderInMinority => {
                return run_lasting_fault(run, self).await;
            }
            Self::RollingRestart => restart_nodes(run, None).await,
            Self::Growth => run_growth(run).await,
            Self::DiskFaults => {
                for _ in 0..40 {
                    inject_fault(cluster, Fault::DiskDamage, Duration::from_secs(1)).await;
                    executor.sleep_seconds(0.5).await;
                }
            }
        }
        // Includes what a woken or restarted node does.
        executor.sleep_seconds(25.0).await;
        for (name, kind) in [
            ("slowest bulk", RequestKind::Bulk { waits_until_visible: false }),
            ("slowest search", RequestKind::Search),
        ] {
            let history = run.workload.history.lock();
            let requests = history
                .requests
                .iter()
                .filter(|request| request.kind == kind && request.span.end > start_time);

            let durations = requests
                .filter(|request| !run.is_exempt(request))
                .map(|request| request.span.end - request.span.start);
            run.report.lock().durations.insert(name, durations.max().unwrap_or_default());
        }
    }
}

async fn restart_nodes(run: &Run, role: Option<Role>) {
    for process in list_processes(&run.cluster, role) {
        run.cluster.drain_node(&process).await;
        run.cluster.start_node(process.machine);
        run.wait_until_ready().await;
        run.cluster.executor.sleep_seconds(2.0).await;
    }
}

/// While the fault lasts, every request to a ready node must succeed, at most one node may be unready, and neither a
/// shard nor the leadership may move again.
async fn run_lasting_fault(run: &Run, scenario: Scenario) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    let indexer =
        executor.choose_item(&list_processes(cluster, Some(Role::Indexer))).expect("an indexer runs");
    let mut peers = list_processes(cluster, None);
    peers.retain(|peer| peer.role != Role::Coordinator && peer.id != indexer.id);
    let mut machines: Vec<_> = peers.iter().map(|peer| peer.machine).collect();
    let searcher = list_processes(cluster, Some(Role::Searcher)).remove(0);
    let find_leader_machine = || find_leader(cluster).map(|leader| leader.machine);
    let leader_machine = find_leader_machine().expect("a calm cluster has a leader");
    let mut faulty_machines = vec![indexer.machine];
    match scenario {
        Scenario::SearcherLosesStore => {
            machines.clear();
            searcher.faults.lock().store_request_block_count = 1;
        }
        Scenario::UploadsFail | Scenario::CommitUploadsFail => {
            if scenario == Scenario::CommitUploadsFail {
                indexer.faults.lock().upload_fault_prefix = executor.choose_value(COMMIT_PREFIXES);
            }
            machines.clear();
            indexer.faults.lock().upload_fault =
                Some(executor.choose_value([UploadFault::Rejected, UploadFault::Lost]));
        }
        Scenario::HeadUploadsLost => {
            machines.clear();
            let faults = &mut *indexer.faults.lock();
            (faults.upload_fault, faults.upload_fault_prefix) = (Some(UploadFault::Lost), COMMIT_PREFIXES[1]);
            for second in 0..10 {
                let (workload, delay) =
                    (run.workload.clone(), executor.sleep(DETECTION_DURATION + Duration::from_secs(second)));
                executor.spawn_task(async move {
                    delay.await;
                    workload.use_point_in_time(0, 0).await;
                });
            }
        }
        Scenario::LeaderLinkFails => {
            machines.push(indexer.machine);
            (faulty_machines, machines) =
                (vec![leader_machine], Vec::from_iter(executor.choose_item(&machines)));
        }
        Scenario::LeaderLosesIndexers => {
            faulty_machines = vec![leader_machine];
            machines =
                list_processes(cluster, Some(Role::Indexer)).iter().map(|process| process.machine).collect();
            machines.retain(|machine| *machine != indexer.machine || executor.draw_bool(0.5));
        }
        Scenario::LeaderInMinority => {
            faulty_machines.push(leader_machine);
            machines =
                (0..cluster.count_machines()).filter(|machine| !faulty_machines.contains(machine)).collect();
        }
        Scenario::LinkFails => machines = Vec::from_iter(executor.choose_item(&machines)),
        _ => {}
    }
    let do_commits_fail = matches!(scenario, Scenario::CommitUploadsFail | Scenario::HeadUploadsLost);
    run.end_calm_span();
    let start_time = executor.get_time();
    let detection_duration = if do_commits_fail { COMMIT_DETECTION_DURATION } else { DETECTION_DURATION };
    let check_service = async {
        executor.sleep(detection_duration).await;
        let mut unready_nodes = cluster.list_nodes(None);
        unready_nodes.retain(|node| node.process.role != Role::Coordinator && !node.is_ready());
        if unready_nodes.len() > 1 {
            run.add_violation(format_violation!(Progress, "{} nodes are not ready", unready_nodes.len()));
        }
        for node in unready_nodes {
            run.exempt_process(
                node.process.id,
                LASTING_FAULT_DURATION - detection_duration + RECONNECTION_DURATION,
            );
        }
        run.start_calm_span();
        let assignment = (cluster.list_owner_machines(), find_leader_machine());
        if do_commits_fail && assignment.0.iter().any(|owner| owner.1 == indexer.machine) {
            run.add_violation(format_violation!(Progress, "p{} cannot commit, but has shards", indexer.id));
        }
        for _ in detection_duration.as_secs()..LASTING_FAULT_DURATION.as_secs() {
            if (cluster.list_owner_machines(), find_leader_machine()) != assignment {
                return run.add_violation(format_violation!(
                    Progress,
                    "a shard or the leadership moved again during the fault"
                ));
            }
            executor.sleep_seconds(1.0).await;
        }
    };
    let directions = executor.choose_value([[true, true], [true, false], [false, true]]);
    futures::join!(
        block_links(cluster, &faulty_machines, &machines, directions, LASTING_FAULT_DURATION),
        check_service
    );
    indexer.faults.lock().upload_fault = None;
    searcher.faults.lock().store_request_block_count = 0;
    executor.sleep_seconds(45.0).await;
    if do_commits_fail {
        check_requests_without_commit(run, start_time);
    }
    let owners = cluster.list_owner_machines();
    for node in cluster.list_nodes(None).iter().filter(|node| node.process.role != Role::Coordinator) {
        let has_shards = owners.iter().any(|(_, machine)| *machine == node.process.machine);
        if !node.is_ready() || (node.process.role == Role::Indexer && !has_shards) {
            run.add_violation(format_violation!(
                Progress,
                "p{} has no work 45 s after the fault",
                node.process.id
            ));
        }
    }
}

/// Only `OpenPointInTime` needs a commit, so every other request must succeed from `DETECTION_DURATION` after
/// `fault_time`. Reports how long after `fault_time` the last failed `OpenPointInTime` was sent.
fn check_requests_without_commit(run: &Run, fault_time: Duration) {
    let (history, mut report) = (run.workload.history.lock(), run.report.lock());
    let (open_requests, other_requests): (Vec<_>, Vec<_>) =
        history.requests.iter().partition(|request| request.kind == RequestKind::OpenPointInTime);
    let span = Span { start: fault_time + DETECTION_DURATION, end: Duration::MAX };
    report.violations.extend(check_progress(&history, other_requests.into_iter(), span));
    let failures = open_requests.iter().filter(|request| request.result != Some(Ok(())));
    let failure_time = failures.map(|request| request.span.start).max().unwrap_or_default();
    report.durations.insert("last failed OpenPointInTime", failure_time.saturating_sub(fault_time));
}

async fn run_rejected_commits(run: &Run) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    let (prefix, owners) = (executor.choose_value(COMMIT_PREFIXES), cluster.list_owner_machines());
    let set_fault = |fault| {
        for indexer in list_processes(cluster, Some(Role::Indexer)) {
            let faults = &mut *indexer.faults.lock();
            (faults.upload_fault, faults.upload_fault_prefix) = (fault, prefix);
        }
    };
    run.end_calm_span();
    set_fault(Some(UploadFault::Rejected));
    for second in 1..=80 {
        executor.sleep_seconds(1.0).await;
        if second == 60 {
            set_fault(None);
        }
        if cluster.list_owner_machines() != owners {
            run.add_violation(format_violation!(
                Progress,
                "a shard had moved {second} s after the start of the fault"
            ));
        }
    }
    run.start_calm_span();
}

/// A request that waits for a catalog change needs several store requests in turn.
async fn run_slow_store(run: &Run) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    run.end_calm_span();
    cluster.store.faults.lock().extra_latency = Duration::from_secs(3);
    executor.sleep_seconds(10.0).await;
    let start_time = executor.get_time();
    let mut max_active_count = 0;
    for _ in 0..50 {
        executor.sleep_seconds(1.0).await;
        let memberships =
            cluster.list_nodes(Some(Role::Indexer)).into_iter().filter_map(|node| node.membership);
        let active_count = memberships.map(|membership| membership.get_active_shard_count()).min();
        max_active_count = max_active_count.max(active_count.unwrap_or(0));
    }
    if max_active_count < cluster.get_state().map_or(1, |state| state.get_shard_count()) {
        run.add_violation(format_violation!(
            Progress,
            "on a slow store, at most {max_active_count} shards were active"
        ));
    }
    let [bulk, visible_bulk] =
        [false, true].map(|waits_until_visible| RequestKind::Bulk { waits_until_visible });
    for kind in [bulk, visible_bulk, RequestKind::Get, RequestKind::Search] {
        let history = run.workload.history.lock();
        let requests = history
            .requests
            .iter()
            .filter(|request| request.kind == kind && request.span.start >= start_time);
        // A search that allows stale results does not wait for a slow store.
        let is_only_stale =
            |search: &Search| !search.is_timed_out && search.failed_parts.len() == search.stale_parts.len();
        let has_succeeded = |request: &&Request| {
            request.result == Some(Ok(()))
                || history.searches.iter().any(|search| {
                    (search.span.start, search.span.end) == (request.span.start, request.span.end)
                        && is_only_stale(search)
                })
        };
        let (successes, failures): (Vec<_>, Vec<_>) = requests.partition(has_succeeded);
        if !failures.is_empty() || successes.is_empty() && kind != visible_bulk {
            run.add_violation(format_violation!(
                Progress,
                "on a slow store, {} requests succeeded and {} failed, such as {:?}",
                successes.len(),
                failures.len(),
                failures.first()
            ));
        }
        let stale_count = successes.iter().filter(|request| request.result != Some(Ok(()))).count();
        if stale_count > 0 && successes.len() <= 3 * stale_count {
            run.add_violation(format_violation!(
                Progress,
                "on a slow store, {stale_count} of {} results were stale, which is a third or more",
                successes.len()
            ));
        }
    }
    cluster.store.faults.lock().extra_latency = Duration::ZERO;
    executor.sleep_seconds(10.0).await;
    run.start_calm_span();
}

async fn run_degraded_store(run: &Run) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    run.end_calm_span();
    let inject_faults = async {
        for fault in [Fault::StoreStall, Fault::StoreThrottling, Fault::StoreOutage] {
            inject_fault(cluster, fault, Duration::from_secs(20)).await;
            executor.sleep_seconds(15.0).await;
        }
    };
    let owners = cluster.list_owner_machines();
    let wait_for_blame = async {
        let is_ready = |role| cluster.list_nodes(Some(role)).iter().all(|node| node.is_ready());
        // The list is empty while no leader can write to the store.
        let is_unmoved = || cluster.list_owner_machines().iter().all(|owner| owners.contains(owner));
        while is_unmoved() && is_ready(Role::Indexer) && is_ready(Role::Searcher) {
            executor.sleep_seconds(0.2).await;
        }
    };
    futures::join!(inject_faults, async {
        if executor.run_with_timeout(Duration::from_secs(105), wait_for_blame).await.is_some() {
            let time = executor.get_time();
            run.add_violation(format_violation!(
                Progress,
                "a shard moved or a node was not ready at {time:.1?}"
            ));
        }
    });
    run.start_calm_span();
}

async fn run_growth(run: &Run) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    let original_indexer = list_processes(cluster, Some(Role::Indexer)).remove(0);
    let new_machines = [(); 2].map(|()| cluster.add_machine(Role::Indexer));
    executor.sleep_seconds(40.0).await;
    cluster.drain_node(&original_indexer).await;
    let shard_count = cluster.get_state().map_or(0, |state| state.shard_owners.len() as u16);
    let owners: Vec<_> =
        (0..shard_count).filter_map(|shard| cluster.find_shard_owner(ShardId(shard))).collect();
    if !new_machines.iter().all(|&machine| owners.iter().any(|owner| owner.machine == machine)) {
        run.add_violation(format_violation!(Progress, "an indexer has no shard 40 s after it joined"));
    }
    let history = run.workload.history.lock();
    let mut indexes = history.searches.iter().flat_map(|search| &search.indexes);
    if !indexes.any(|index| index.shards.len() > usize::from(index.home_shard_count)) {
        run.add_violation(format_violation!(Progress, "no hot index has grown"));
    }
}

async fn pause_at_step(run: &Run, step: Step) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    let Some(Ok(process)) =
        executor.run_with_timeout(STEP_TIMEOUT, cluster.breakpoints.add_breakpoint(step)).await
    else {
        return run
            .add_violation(format_violation!(Progress, "no node reached {step:?} within {STEP_TIMEOUT:?}"));
    };
    run.exempt_process(process.id, Duration::ZERO);
    if step != Step::SearcherRead {
        return finish_pause(cluster, &process, PAUSE_DURATION).await;
    }
    let pause_time = executor.get_time();
    futures::join!(finish_pause(cluster, &process, PAUSE_DURATION), restart_nodes(run, Some(Role::Indexer)));
    executor.sleep_seconds(10.0).await;
    let is_paused_search = |request: &&Request| {
        request.process == process.id
            && request.kind == RequestKind::Search
            && request.span.start < pause_time
            && request.span.end > pause_time
    };
    for request in run.workload.history.lock().requests.iter().filter(is_paused_search) {
        cluster.add_count("searches paused for 30 s", 1);
        if request.result != Some(Ok(())) {
            run.add_violation(format_violation!(Progress, "the paused search did not finish: {request:?}"));
        }
    }
}

/// From the 10th second of an outage, a search that allows stale results omits no shard, and never waits for the store.
async fn check_stale_searches(run: &Run) {
    let executor = &run.cluster.executor;
    let options = SearchOptions {
        allow_partial_results: true,
        allow_stale_results: true,
        max_catalog_age: Duration::MAX,
        timeout: Some(Duration::from_secs(2)),
        ..SearchOptions::default()
    };
    executor.sleep_seconds(10.0).await;
    let mut max_duration = Duration::ZERO;
    for expression in ["logs-0", "logs-*", "logs-1"].repeat(4) {
        let start_time = executor.get_time();
        run.workload.send_search(Some(0), expression, Filter::All, options.clone()).await;
        max_duration = max_duration.max(executor.get_time() - start_time);
        let is_complete = |search: &Search| {
            search.span.start == start_time
                && search.expression == expression
                && !search.is_timed_out
                && search.failed_parts.len() == search.stale_parts.len()
        };
        if !run.workload.history.lock().searches.last().is_some_and(is_complete) {
            let request = run.workload.history.lock().requests.last().cloned();
            run.add_violation(format_violation!(
                Progress,
                "a stale search of {expression} failed: {request:?}"
            ));
        }
        executor.sleep_seconds(1.0).await;
    }
    run.report.lock().durations.insert("slowest stale search", max_duration);
}

async fn run_outage(run: &Run) {
    let (cluster, executor) = (&run.cluster, &run.cluster.executor);
    run.end_calm_span();
    (0..4 * cluster.settings.session_count)
        .for_each(|_| run.workload.start_session(crate::run::SESSION_PAUSE_SECONDS));
    futures::join!(inject_fault(cluster, Fault::StoreOutage, OUTAGE_DURATION), check_stale_searches(run));
    let end_time = executor.get_time();
    executor.sleep_seconds(5.0).await;
    run.start_calm_span();
    executor.sleep_seconds(10.0).await;
    let history = run.workload.history.lock();
    // Service has resumed once the last request has failed, and those that waited for the store are answered.
    let is_affected = |request: &&Request| {
        let is_measured =
            matches!(request.kind, RequestKind::Bulk { .. } | RequestKind::Get | RequestKind::Search);
        is_measured
            && (request.result != Some(Ok(()))
                || request.span.end - request.span.start > Duration::from_secs(2)
                    && request.span.start < end_time)
    };
    let resume_time =
        history.requests.iter().filter(is_affected).map(|request| request.span.end).max().unwrap_or_default();
    run.report.lock().durations.insert("resumption after the outage", resume_time.saturating_sub(end_time));
}
