//! Follows the coordinator's assignment, and reports the node's load.
//!
//! Invariants: a shard has at most one task per stream. When a stream ends, its tasks are dropped, and the
//! shards that are still assigned are taken over from it as from any other node's.
//!
//! A takeover needs both prefixes of a stream. So when one is slow or refuses uploads, the node starts a stream without it, and hands its
//! shards over to itself as in a planned move. The old stream is not truncated meanwhile. If both fail, it releases them at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_cluster::{ClusterState, LoadReport, MemberStatus, Role, ShardLoad};
use dunlin_core::{MonotonicTime, ShardId, StreamId, TaskGuard};
use dunlin_log::{LogPosition, LogWriter};

use crate::admission::STORE_OUTAGE_THRESHOLD;
use crate::node::Node;
use crate::standby::run_standby;
use crate::stream_sweep::{run_stream_sweeps, sweep_streams};
use crate::takeover::own_shard;
use crate::upload_monitor::{UploadMonitor, needs_upload_tests};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);
/// How long a draining node waits for its shards to be assigned to others before it releases them anyway.
const REASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// A stream is replaced once one stripe has lagged for this long, but at most once per interval. The first failure of
/// each store is exempt from that interval.
const SLOW_STRIPE_TIMEOUT: Duration = Duration::from_secs(3);
const STREAM_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(60);
/// A write can wait for two uploads, so on a slower store it exceeds its timeout.
const MAX_SLOW_PROBE_AGE: Duration = dunlin_core::limits::WRITE_TIMEOUT.checked_div(2).unwrap();
/// The least time between empty slots that only test whether uploads succeed.
const UPLOAD_TEST_INTERVAL: Duration = Duration::from_millis(400);
/// Uploads are tested once an assigned shard has not been served for this long, since a claim needs them.
const CLAIM_SUSPICION_TIMEOUT: Duration = Duration::from_secs(5);

/// The seal of an ended stream is cancelled once this many later streams have ended.
const MAX_SEAL_TASK_COUNT: usize = 64;

/// Position 0 is the empty slot that precedes a stream's first claim.
const FIRST_RECORD_POSITION: LogPosition = LogPosition(1);

struct ShardTask {
    /// The task holds a clone until it ends.
    token: Arc<()>,
    _guard: TaskGuard,
}

impl ShardTask {
    fn is_running(&self) -> bool {
        Arc::strong_count(&self.token) > 1
    }
}

struct Supervisor {
    node: Arc<Node>,
    log: LogWriter,
    upload_monitor: Arc<UploadMonitor>,
    start_time: MonotonicTime,
    tasks: BTreeMap<ShardId, ShardTask>,
    /// The ownerships of the stream that `log` has replaced.
    previous_tasks: Vec<ShardTask>,
    /// Their stream, until they have ended.
    previous_stream: Option<StreamId>,
    /// The stripe that has lagged in every pass since the time.
    lagging_stripe: Option<(usize, MonotonicTime)>,
    next_replacement_time: MonotonicTime,
    /// The state that the last pass followed.
    previous_cluster: Arc<ClusterState>,
    drain_start_time: Option<MonotonicTime>,
    /// The position below which every record was committed when the log last got an empty slot.
    blanked_position: LogPosition,
    /// The time and the counts of admitted and refused batches at the start of the reporting period.
    period_start: (MonotonicTime, u64, u64),
    refused_fraction: f32,
    /// Whether the uploads of the previous stream were failing, and `log` has confirmed nothing yet.
    has_inherited_upload_failure: bool,
    next_upload_test_time: MonotonicTime,
    /// The last pass in which every assigned shard was served.
    all_served_time: MonotonicTime,
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.log.stop();
    }
}

pub(crate) async fn run_streams(node: Arc<Node>) {
    let upload_monitor = Arc::new(UploadMonitor::default());
    let supervise_streams = async {
        let mut has_failing_uploads = false;
        let mut seal_tasks = VecDeque::new();
        loop {
            let log = LogWriter::start(
                &node.environment,
                &node.store,
                node.config.log.clone(),
                node.log_metrics.clone(),
            );
            let stream = log.get_stream_id();
            let mut supervisor =
                Supervisor::new(node.clone(), log, upload_monitor.clone(), has_failing_uploads);
            supervisor.run_stream().await;
            has_failing_uploads = supervisor.has_failing_uploads();
            if node.is_draining() {
                return stream;
            }
            // A head may name the ended stream, and its successor would wait for this live node's release.
            let mut ended_streams = Vec::from_iter(supervisor.previous_stream);
            if supervisor.log.get_durable_position() >= FIRST_RECORD_POSITION {
                ended_streams.push(supervisor.log.get_stream_id());
            }
            for ended_stream in ended_streams {
                let task_node = node.clone();
                seal_tasks.push_front(node.environment.spawn_guarded_task(async move {
                    if let Err(error) = dunlin_log::put_seal_markers(&task_node.store, ended_stream).await {
                        task_node.report_error("sealing an ended log stream", &error);
                    }
                }));
            }
            seal_tasks.truncate(MAX_SEAL_TASK_COUNT);
        }
    };
    let stream = tokio::select! {
        biased;
        stream = supervise_streams => stream,
        never = node.segments.adjust_rates(&node.config, &node.delayed_bytes) => match never {},
        never = upload_monitor.run_probes(&node) => match never {},
        never = upload_monitor.run_comparisons(&node) => match never {},
        never = run_stream_sweeps(&node) => match never {},
        never = run_standby(&node) => match never {},
    };
    if let Err(error) = sweep_streams(&node, &[stream]).await {
        node.report_error("removing the log", &error);
    }
    node.drained_signal.notify_one();
}

pub(crate) async fn drain_node(node: &Node) {
    node.is_draining.store(true, Ordering::Release);
    node.membership.set_status(MemberStatus::Draining);
    node.assignment_signal.notify_one();
    if node.environment.run_with_timeout(DRAIN_TIMEOUT, node.drained_signal.notified()).await.is_some() {
        // Lets any further call return too.
        node.drained_signal.notify_one();
    }
}

impl Supervisor {
    fn new(
        node: Arc<Node>,
        log: LogWriter,
        upload_monitor: Arc<UploadMonitor>,
        has_inherited_upload_failure: bool,
    ) -> Self {
        let start_time = node.get_time();
        Self {
            period_start: (
                start_time,
                node.metrics.admitted_batches.get(),
                node.metrics.refused_batches.get(),
            ),
            blanked_position: FIRST_RECORD_POSITION,
            node,
            log,
            upload_monitor,
            start_time,
            tasks: BTreeMap::new(),
            previous_tasks: Vec::new(),
            previous_stream: None,
            lagging_stripe: None,
            next_replacement_time: start_time,
            previous_cluster: Arc::default(),
            drain_start_time: None,
            refused_fraction: 0.0,
            has_inherited_upload_failure,
            next_upload_test_time: start_time,
            all_served_time: start_time,
        }
    }

    /// Returns when the stream is fenced, or when the node is draining and has no shard left.
    async fn run_stream(&mut self) {
        let node = self.node.clone();
        loop {
            let expected_shards = node.membership.list_expected_shards();
            let departing_shards = node.membership.list_departing_shards();
            let cluster = node.membership.get_state();
            self.replace_slow_stream();
            self.follow_assignment(&cluster, &expected_shards);
            departing_shards
                .iter()
                .flat_map(|&shard| node.get_served_shard(shard))
                .for_each(|shard| shard.request_commit());
            if cluster.topology_version != self.previous_cluster.topology_version {
                node.serving_signal.notify_waiters();
            }
            self.previous_cluster = cluster.clone();
            self.truncate_log();
            self.test_uploads(&cluster);
            self.report_load();
            node.segments.is_congested.store(self.log.is_congested(), Ordering::Relaxed);
            node.store.set_upload_congestion(self.log.is_congested());
            node.segments.resident.evict_segments();
            node.evict_id_hashes();
            if node.is_draining() && self.tasks.is_empty() && self.previous_tasks.is_empty() {
                return;
            }
            tokio::select! {
                biased;
                () = self.log.wait_until_fenced() => return,
                () = node.assignment_signal.notified() => {}
                _ = node.membership.wait_for_change(cluster.version) => {}
                () = node.membership.wait_for_expected_shards(&expected_shards) => {}
                _ = node.membership.wait_until(|_| node.membership.list_departing_shards() != departing_shards) => {}
                () = node.environment.sleep(POLL_INTERVAL) => {}
            }
        }
    }

    fn replace_slow_stream(&mut self) {
        let (node, now) = (&self.node, self.node.get_time());
        self.previous_tasks.retain(ShardTask::is_running);
        self.previous_stream.take_if(|_| self.previous_tasks.is_empty());
        let continue_lag =
            |stripe| self.lagging_stripe.filter(|lag| lag.0 == stripe).unwrap_or((stripe, now));
        self.lagging_stripe = self.log.find_lagging_stripe().map(continue_lag);
        // A running takeover would claim its shard with the old stream.
        let may_hand_over = self.previous_tasks.is_empty()
            && !node.is_draining()
            && self.tasks.keys().all(|&shard| node.get_served_shard(shard).is_ok());
        let (stream, is_unused) =
            (self.log.get_stream_id(), self.log.get_durable_position() == LogPosition::default());
        if self.log.is_blocked() && (may_hand_over || is_unused) {
            tracing::warn!(%stream, "replacing a log stream with two failing prefixes");
            self.replace_stream(self.log.start_disjoint_replacement());
        } else if let Some((stripe, lag_time)) = self.lagging_stripe
            && now >= lag_time + SLOW_STRIPE_TIMEOUT
            && (now >= self.next_replacement_time || self.log.is_first_store_failure(stripe))
            && may_hand_over
        {
            tracing::warn!(%stream, stripe, "replacing a log stream with a slow prefix");
            self.replace_stream(self.log.start_replacement(stripe));
            self.next_replacement_time = now + STREAM_REPLACEMENT_INTERVAL;
        }
        // A planned handover would wait for the old stream.
        for shard in self.node.list_shards() {
            if shard.log.get_stream_id() != self.log.get_stream_id() && shard.log.is_blocked() {
                shard.request_release();
            }
        }
    }

    fn replace_stream(&mut self, log: LogWriter) {
        let (tasks, old_log) = (std::mem::take(&mut self.tasks), std::mem::replace(&mut self.log, log));
        // No takeover claims a shard before its stream has confirmed a slot.
        if old_log.get_durable_position() > LogPosition::default() {
            self.previous_tasks.extend(tasks.into_values());
            self.previous_stream = Some(old_log.get_stream_id());
        }
        (self.start_time, self.blanked_position) = (self.node.get_time(), FIRST_RECORD_POSITION);
    }

    fn follow_assignment(&mut self, cluster: &ClusterState, expected_shards: &[ShardId]) {
        let (node, node_id) = (&self.node, self.node.membership.get_node_id());
        self.tasks.retain(|_, task| task.is_running());
        let releases_all = node.is_draining() && {
            let has_successor =
                cluster.list_members(Role::Indexer).any(|member| member.id != node_id && member.is_ready());
            let start_time = *self.drain_start_time.get_or_insert(node.get_time());
            !has_successor || node.get_time() - start_time >= REASSIGNMENT_TIMEOUT
        };
        // A shard that is assigned to nobody stays where it is.
        for shard in node.list_shards() {
            if releases_all || cluster.get_shard_owner(shard.id).is_some_and(|owner| owner.id != node_id) {
                shard.request_release();
            }
        }
        let shards = cluster.list_assigned_shards(node_id).chain(expected_shards.iter().copied());
        for shard in shards.filter(|_| !node.is_draining()) {
            self.tasks.entry(shard).or_insert_with(|| {
                let previous_owner = self.previous_cluster.get_shard_owner(shard).map(|owner| owner.id);
                let token = Arc::new(());
                let (node, log, task_token) = (node.clone(), self.log.clone(), token.clone());
                let _guard = self.node.environment.spawn_guarded_task(async move {
                    own_shard(node.clone(), log, shard, previous_owner).await;
                    drop(task_token);
                    node.assignment_signal.notify_one();
                });
                ShardTask { token, _guard }
            });
        }
    }

    fn truncate_log(&mut self) {
        // Read first: a record that is appended later has this position or a higher one.
        let next_position = self.log.get_next_position();
        let shards = self.node.list_shards();
        let own_shards = shards.iter().filter(|shard| shard.log.get_stream_id() == self.log.get_stream_id());
        let first_uncommitted = own_shards.filter_map(|shard| shard.get_first_uncommitted_position()).min();
        if self.log.is_fenced() {
            return;
        }
        self.log.truncate(first_uncommitted.map_or(next_position, |position| position.min(next_position)));
        // The log always keeps its last slot. An empty one lets it delete the last documents of an idle node.
        if first_uncommitted.is_none() && next_position > self.blanked_position {
            self.blanked_position = LogPosition(self.log.create_barrier().0 + 1);
        }
    }

    fn has_failing_uploads(&self) -> bool {
        self.has_inherited_upload_failure || self.log.has_failing_uploads()
    }

    /// Uploads an empty slot while this node's uploads are in doubt, or another indexer's. The leader moves that one's
    /// shards only if some indexer's uploads succeed.
    fn test_uploads(&mut self, cluster: &ClusterState) {
        let (node, now) = (&self.node, self.node.get_time());
        let durable_position = self.log.get_durable_position();
        self.has_inherited_upload_failure &= durable_position == LogPosition::default();
        let mut assigned_shards = cluster.list_assigned_shards(node.membership.get_node_id());
        if assigned_shards.all(|shard| node.get_served_shard(shard).is_ok()) {
            self.all_served_time = now;
        }
        let is_test_needed = self.has_inherited_upload_failure
            || self.log.has_recent_upload_failure()
            || now - self.all_served_time >= CLAIM_SUSPICION_TIMEOUT
            || needs_upload_tests(cluster);
        if is_test_needed
            && now >= self.next_upload_test_time
            && durable_position == self.log.get_next_position()
        {
            let position = self.log.create_barrier();
            if position == self.blanked_position {
                self.blanked_position = LogPosition(position.0 + 1);
            }
            self.next_upload_test_time = now + UPLOAD_TEST_INTERVAL;
        }
    }

    fn report_load(&mut self) {
        let (node, now) = (&self.node, self.node.get_time());
        let metrics = &node.metrics;
        let (start_time, start_admitted_count, start_refused_count) = self.period_start;
        if now - start_time >= Duration::from_secs(2) {
            self.period_start = (now, metrics.admitted_batches.get(), metrics.refused_batches.get());
            let refused_count = self.period_start.2 - start_refused_count;
            self.refused_fraction = refused_count as f32
                / (refused_count + self.period_start.1 - start_admitted_count).max(1) as f32;
        }
        let (mut shards, mut shard_epochs, mut loading_shards) = (Vec::new(), Vec::new(), Vec::new());
        for shard in node.list_shards().iter().filter(|shard| shard.is_serving() || shard.is_moving_locally())
        {
            let bytes_per_second = shard.state.lock().write_rate.get_bytes_per_second(now) as u64;
            shards.push(ShardLoad { shard: shard.id, bytes_per_second });
            shard_epochs.push((shard.id, shard.epoch));
            loading_shards.extend((!shard.has_history()).then_some(shard.id));
        }
        metrics.served_shards.set(shards.len() as i64);
        metrics.uncommitted_bytes.set(node.uncommitted_bytes.get_bytes() as i64);
        metrics.fresh_bytes.set(node.segments.resident.upload_bytes.get_bytes() as i64);
        metrics.resident_bytes.set(node.segments.resident.idle_bytes.get_bytes() as i64);
        metrics.id_hash_bytes.set(node.id_hash_bytes.get_bytes() as i64);
        let has_failing_probes =
            now - self.log.get_last_confirmation_time().max(self.start_time) > STORE_OUTAGE_THRESHOLD;
        let are_uploads_accepted = self.upload_monitor.are_uploads_accepted();
        let has_failing_uploads = self.has_failing_uploads() || are_uploads_accepted == Some(false);
        // With several stores, the failure of one silences the probes of only some indexers.
        if node.store.list_store_backends().len() == 1 {
            let (log, environment, start_time) =
                (self.log.clone(), node.environment.clone(), self.start_time);
            node.membership.set_store_contact_source(move || {
                let is_probing = !log.is_fenced()
                    && !log.has_late_probes(environment.get_monotonic_time() - STORE_OUTAGE_THRESHOLD);
                is_probing.then(|| log.get_last_confirmation_time().max(start_time))
            });
        }
        node.membership.report_load(LoadReport {
            shards,
            shard_epochs,
            loading_shards,
            is_store_unreachable: has_failing_probes || has_failing_uploads,
            is_store_slow: has_failing_probes
                && !has_failing_uploads
                && now - self.log.get_last_response_time() < STORE_OUTAGE_THRESHOLD
                && now - self.log.get_last_confirmation_time() < MAX_SLOW_PROBE_AGE,
            has_failing_uploads: !has_failing_probes && has_failing_uploads,
            are_deletes_rejected: node.store.are_deletes_rejected(),
            has_untested_uploads: are_uploads_accepted.is_none(),
            queue_pressure: node.uncommitted_bytes.get_bytes() as f32
                / node.config.max_uncommitted_bytes as f32,
            is_store_throttling: now - self.log.get_last_throttle_time() < STORE_OUTAGE_THRESHOLD,
            // In a store outage only the indexers that get writes refuse any, and they are no outliers.
            refused_fraction: if has_failing_probes { 0.0 } else { self.refused_fraction },
            log_upload_duration: self.log.get_upload_duration(),
            ..LoadReport::default()
        });
    }
}
