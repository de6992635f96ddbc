//! One ownership of one shard, from the swap that claims its head until its release or the end of the stream.
//!
//! Lock order: an index's `publish_lock`, then `state`, then `views` or `objects` or the log.

mod announce;
mod batch_refresh;
mod commit;
mod deletion_intents;
mod expunge;
mod first_values;
mod get;
pub(crate) mod history;
mod id_directories;
pub(crate) mod id_hashes;
mod kind_exchange;
mod kind_sample;
mod log_payload;
mod maintenance;
mod merge;
mod path_review;
mod phase;
mod progress;
mod read_leases;
mod refresh;
mod release;
mod segment_reads;
pub(crate) mod set_view;
mod shared_jobs;
mod stale_view;
mod streaming_merge;
mod upload;
mod view;
mod write;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) use commit::{Committer, STANDALONE_SEGMENT_BYTES};
use dunlin_core::limits::OWNERSHIP_LEASE;
use dunlin_core::{
    Epoch, IndexUuid, MonotonicTime, Result, SegmentId, SequenceNumber, ShardId, format_error,
};
use dunlin_log::{LogPosition, LogWriter};
use dunlin_protocol::{IndexStatistics, ShardStatus};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::commit::CommitState;
use self::history::{ClaimedHead, HistoryCell};
use self::id_directories::DirectoryBuilder;
use self::id_hashes::IdLoader;
use self::maintenance::GarbageCollector;
use self::merge::{MergeState, Merger};
use self::phase::AtomicPhase;
pub(crate) use self::phase::Phase;
use self::progress::RunningBatches;
use self::read_leases::ReadLeases;
use self::refresh::RefreshSignals;
use self::release::ReleaseState;
use crate::admission::{AdmissionQueues, STORE_OUTAGE_THRESHOLD, is_store_unreachable};
use crate::head_copy::confirm_claim;
use crate::node::{Node, create_not_owner_error};
use crate::state::ShardState;
use crate::state::views::Views;
use crate::warming::warm_shard;

/// A restored bucket issues its epochs again, and segment ids key every cache. So an ownership's numbers start at random.
const FIRST_SEGMENT_NUMBER_BITS: u32 = 40;

pub(crate) struct Shard {
    pub id: ShardId,
    pub epoch: Epoch,
    pub node: Arc<Node>,
    pub log: LogWriter,
    pub state: Mutex<ShardState>,
    pub id_loader: IdLoader,
    pub admission_queues: AdmissionQueues,
    pub running_batches: RunningBatches,
    views: Arc<Mutex<Views>>,
    read_leases: Mutex<ReadLeases>,
    history: HistoryCell,
    /// The end of the previous owner's lease. No read is answered before it.
    serving_time: MonotonicTime,
    phase: AtomicPhase,
    /// The end of the previous owner's `ACKNOWLEDGEMENT_LEASE`. No write is answered before it.
    pub acknowledgement_time: MonotonicTime,
    next_segment_number: AtomicU64,
    refreshes: RefreshSignals,
    key_jobs: shared_jobs::SharedJobs,
    batch_builds: shared_jobs::SharedJobs,
    commits: CommitState,
    merges: MergeState,
    release: ReleaseState,
    /// Wakes all waiters after an advance, after a commit and at the end.
    pub progress_signal: Notify,
    /// Notified when `ShardState::unconfirmed_hot_indexes` gains an entry.
    retention_check_signal: Notify,
}

/// Ends the ownership however its task ends.
struct OwnershipGuard<'a> {
    shard: &'a Shard,
    is_released: bool,
}

impl Drop for OwnershipGuard<'_> {
    fn drop(&mut self) {
        let shard = self.shard;
        // An unreleased shard's records must stay in the log, which only the end of the stream ensures.
        if !self.is_released {
            shard.log.stop();
        }
        shard.stop_serving();
        shard.set_phase(Phase::Ended);
        let mut shards = shard.node.shards.write();
        if shards.get(&shard.id).is_some_and(|current| current.epoch == shard.epoch) {
            shards.remove(&shard.id);
            if self.is_released {
                // The next owner copies them. They must not evict the segments of this node's other shards.
                shard.node.segments.cache.set_shard_demotion(shard.id, true);
            }
        }
    }
}

impl Shard {
    pub(crate) fn new(
        node: Arc<Node>,
        log: LogWriter,
        id: ShardId,
        mut state: ShardState,
        swap_time: MonotonicTime,
        serving_time: MonotonicTime,
    ) -> Self {
        state.indexes.values_mut().for_each(|index| index.is_retention_confirmed = false);
        let first_segment_number =
            1 + (node.environment.generate_random_u64() >> (64 - FIRST_SEGMENT_NUMBER_BITS));
        Self {
            id,
            epoch: state.epoch,
            node,
            log,
            views: state.views.clone(),
            read_leases: Mutex::default(),
            state: Mutex::new(state),
            id_loader: IdLoader::default(),
            admission_queues: AdmissionQueues::default(),
            running_batches: RunningBatches::default(),
            history: HistoryCell::default(),
            serving_time,
            phase: AtomicPhase::default(),
            acknowledgement_time: serving_time,
            next_segment_number: AtomicU64::new(first_segment_number),
            refreshes: RefreshSignals::default(),
            key_jobs: Default::default(),
            batch_builds: Default::default(),
            commits: CommitState::new(swap_time),
            merges: MergeState::default(),
            release: ReleaseState::default(),
            progress_signal: Notify::new(),
            retention_check_signal: Notify::new(),
        }
    }

    /// Serves from `serving_time` until the shard is released or the stream ends.
    pub(crate) async fn run_ownership(self: Arc<Self>, claim: ClaimedHead) {
        let mut guard = OwnershipGuard { shard: &self, is_released: false };
        {
            // A task of an ended stream must not replace the entry of its successor.
            let mut shards = self.node.shards.write();
            if self.log.is_fenced() {
                return;
            }
            shards.insert(self.id, self.clone());
        }
        self.node.segments.cache.set_shard_demotion(self.id, false);
        let is_failover = claim.head.streams.len() > 1;
        let (head, etag, node) = (claim.head.clone(), claim.etag.clone(), &self.node);
        let confirmation = async move { confirm_claim(node, &head, &etag).await };
        let start_service = async {
            futures::join!(confirmation, self.synchronize_clock()).0?;
            self.set_phase(Phase::Writable);
            // A release also waits for this, since the next owner of a released shard waits for no lease.
            self.wait_for_time(self.serving_time).await;
            self.start_serving();
            Ok(())
        };
        let commits = async {
            let (committer, ()) = futures::try_join!(self.install_history(claim), start_service)?;
            self.run_commits(committer).await
        };
        let work_on_history = async {
            if let Ok(history) = self.wait_for_history().await {
                let merger = Merger { shard: &self, history };
                let garbage_collector = GarbageCollector { shard: &self, history };
                let directory_builder = DirectoryBuilder { shard: &self, history };
                futures::join!(
                    merger.run_merges(),
                    directory_builder.run_directories(),
                    garbage_collector.run_maintenance(self.serving_time),
                    self.run_path_reviews(),
                    self.run_seeding(),
                    warm_shard(&self, is_failover)
                );
            }
        };
        let background_work = async {
            futures::join!(
                self.run_advances(),
                self.run_flushes(),
                self.run_retention_checks(),
                self.run_exchanges(),
                self.commits.head_copier.run_copies(node),
                work_on_history
            )
        };
        tokio::select! {
            biased;
            () = self.log.wait_until_fenced() => {}
            result = commits => match result {
                Ok(()) => guard.is_released = true,
                Err(error) => self.node.report_error(format_args!("committing shard {}", self.id), &error),
            },
            _ = background_work => {}
        }
    }

    async fn wait_for_time(&self, time: MonotonicTime) {
        if self.node.get_time() < time {
            self.node.environment.sleep_until(time).await;
        }
    }

    /// Fails if the ownership ends first.
    pub(crate) async fn wait_until_served(&self) -> Result<()> {
        self.wait_until(|| self.is_serving()).await
    }

    fn start_serving(self: &Arc<Self>) {
        self.set_phase(Phase::Serving);
        tracing::info!(shard = %self.id, epoch = %self.epoch, "serving shard");
        if self.id == ShardId::CATALOG {
            self.node.catalog.attach_shard(self.clone());
        }
    }

    fn stop_serving(&self) {
        let was_serving = matches!(self.set_phase(Phase::Releasing), Phase::Serving | Phase::Closing);
        self.node.segments.set_previous_owner(self.id, None);
        if was_serving && self.id == ShardId::CATALOG {
            self.node.catalog.detach_shard();
        }
    }

    /// The time after which a probe must have started for the ownership lease to hold at `time`.
    fn compute_lease_start(&self, time: MonotonicTime) -> MonotonicTime {
        (time - OWNERSHIP_LEASE).max(self.node.environment.get_clock_stop_time())
    }

    /// [`Self::check_lease`], after waiting for a probe if a slow store has let the lease lapse.
    pub(crate) async fn confirm_lease_at(&self, time: MonotonicTime) -> Result<()> {
        let start_time = self.compute_lease_start(time);
        while self.is_serving() && !self.log.is_ownership_confirmed(start_time) {
            let confirmation = self.log.confirm_ownership(start_time);
            Box::pin(self.node.environment.run_with_timeout(STORE_OUTAGE_THRESHOLD, confirmation)).await;
            if is_store_unreachable(self) {
                break;
            }
        }
        self.check_lease(time)
    }

    /// Succeeds only if no other node served the shard before `now`.
    pub(crate) fn check_lease(&self, now: MonotonicTime) -> Result<()> {
        if !self.is_serving() {
            return Err(create_not_owner_error(self.id));
        }
        if !self.log.is_ownership_confirmed(self.compute_lease_start(now)) {
            return Err(format_error!(
                Unavailable,
                "the owner of shard {} cannot reach the object store",
                self.id
            ));
        }
        Ok(())
    }

    pub(crate) async fn wait_until_durable(&self, position: Option<LogPosition>) -> Result<()> {
        match position {
            Some(position) => self.log.wait_until_durable(position).await,
            None => Ok(()),
        }
    }

    fn get_durable_sequence(&self) -> SequenceNumber {
        self.state.lock().get_durable_sequence(self.log.get_durable_position())
    }

    /// `condition` is checked after each advance and commit. Fails if the ownership ends first.
    pub(crate) async fn wait_until(&self, condition: impl Fn() -> bool) -> Result<()> {
        loop {
            let notified = self.progress_signal.notified();
            if condition() {
                return Ok(());
            }
            if self.get_phase() == Phase::Ended {
                return Err(create_not_owner_error(self.id));
            }
            notified.await;
        }
    }

    /// `sequence` must be durable, or the shard must have stopped serving.
    async fn wait_until_visible(&self, sequence: SequenceNumber) -> Result<()> {
        let is_visible = || self.views.lock().sequence >= sequence;
        if !is_visible() {
            self.refreshes.request_advance();
        }
        self.wait_until(is_visible).await
    }

    fn allocate_segment_id(&self) -> SegmentId {
        let number = self.next_segment_number.fetch_add(1, Ordering::Relaxed);
        SegmentId { shard: self.id, epoch: self.epoch, number }
    }

    pub(crate) fn get_status(&self, indexes: &[IndexUuid]) -> ShardStatus {
        let state = self.state.lock();
        let mut status = ShardStatus {
            shard: self.id,
            epoch: self.epoch,
            durable_sequence: state.get_durable_sequence(self.log.get_durable_position()),
            visible_sequence: self.views.lock().sequence,
            committed_sequence: state.committed_sequence,
            uncommitted_bytes: state.uncommitted_bytes as u64,
            pending_merge_count: state.merge_candidates.indexes.len() as u64
                + self.merges.get_running_count(),
            is_store_unreachable: self.node.membership.is_store_unreachable(),
            ..ShardStatus::default()
        };
        if indexes.is_empty() {
            state
                .indexes
                .values()
                .for_each(|index| index.add_statistics(status.durable_sequence, &mut status.total));
        }
        for index in indexes.iter().filter_map(|&uuid| state.get_writable_index(uuid)) {
            let mut statistics = IndexStatistics::default();
            index.add_statistics(status.durable_sequence, &mut statistics);
            status.indexes.push((index.uuid, statistics));
        }
        status
    }
}
