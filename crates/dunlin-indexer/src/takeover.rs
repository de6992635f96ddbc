//! Obtains a shard: read its head, fence and replay every stream that the head names, then swap the head.
//!
//! Invariant: the swap expects the head that was read before the replay. If it succeeds, that head was current
//! throughout, so no needed log object or page was deleted, and no unfenced stream holds an acknowledged write.
//! Nothing can fail after the swap, except the load of the shard's history.
//!
//! While the owner is only suspected, its successor prepares: it reads the head, the manifest, the id hashes and
//! the log, and writes nothing. `journal/failover.md` has the timeline. The target of a planned move prepares too.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::ClusterState;
use dunlin_core::limits::{ACKNOWLEDGEMENT_LEASE, CLOCK_DRIFT_FACTOR, OWNERSHIP_LEASE};
use dunlin_core::{CpuPriority, Epoch, MonotonicTime, NodeId, Result, ShardId, TaskGuard, format_error};
use dunlin_log::{LogRecord, LogWriter, ReplayTarget, StreamReplay};
use dunlin_store::{ETag, ReadOptions, SwapOutcome, layout};
use futures::future::{join_all, select_all, try_join, try_join_all, try_join3};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::abandoned_data::{check_emptied_stream, check_missing_head};
use crate::admission::{INDEX_WRITES_BYTES, OPERATION_BYTES};
use crate::format::checkpoint::{StoredCheckpoint, fetch_checkpoints};
use crate::format::head::{Head, StreamReference};
use crate::format::manifest::{Manifest, PageCache, fetch_pages};
use crate::handover::{HandoverOffer, request_offer};
use crate::head_copy::{find_initial_swap_count, repair_head};
use crate::missing_head::{read_head_object, write_claim_marker};
use crate::node::Node;
use crate::recovery::{decode_records, get_replay};
use crate::retirement::approve_stream;
use crate::shard::Shard;
use crate::shard::history::{ClaimedHead, HistoryLoad, split_history};
use crate::shard::id_hashes::IdPrefetch;
use crate::state::checkpoint::AppliedCheckpoint;
use crate::state::{ShardState, UncommittedRecord};
use crate::takeover_detection::create_takeover_detector;
use crate::warming::prefetch_id_hashes;

/// Between the starts of head reads while another node is expected to release the shard.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Between head reads while a takeover waits for the old owner's log.
const STREAM_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A node that was sealed while it has no leader was probably replaced. It lets its successors finish for this
/// long before it claims its shards again, since each such claim would restart their takeover.
const RECLAIM_DELAY: Duration = Duration::from_secs(5);

/// Replaces `release_timeout` for an owner that is ejected as slow and keeps other shards.
const SLOW_OWNER_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The wait for a stream's second stripe after the first had no seal marker. The head is not polled meanwhile.
const SECOND_STRIPE_TIMEOUT: Duration = Duration::from_millis(300);

/// After this wait for its own stream's first slot, a takeover checks its assignment and starts again.
const FIRST_SLOT_TIMEOUT: Duration = Duration::from_secs(2);

struct ClaimedShard {
    shard: Arc<Shard>,
    claim: ClaimedHead,
    /// Whether the claim created the head.
    is_new: bool,
}

/// What a head references. The manifest lacks the history, if there is one.
type CommittedState = (Manifest, Option<HistoryLoad>, Vec<StoredCheckpoint>);

struct ObtainedHead {
    head: Head,
    /// The ETag that the claim must replace.
    etag: Option<ETag>,
    committed_state: Option<CommittedState>,
    /// Whether `head` is from its owner, and not from the store.
    is_offered: bool,
}

struct Takeover {
    node: Arc<Node>,
    log: LogWriter,
    shard: ShardId,
    start_time: MonotonicTime,
    /// The node to ask for a handover before the head is read.
    previous_owner: Option<NodeId>,
    is_planned: bool,
    has_offer: bool,
    /// From this node's ownership with a replaced stream.
    local_offer: Option<HandoverOffer>,
    pages: PageCache,
    id_prefetch: Option<IdPrefetch>,
    /// Read before the assignment.
    prepared_head: Option<ObtainedHead>,
    log_prefetch: Option<TaskGuard>,
    /// Kept across attempts, so that each continues where the last one failed.
    replays: Vec<Arc<StreamReplay>>,
    /// The epoch whose owner has been expected to release the shard, and since when.
    release_wait: Option<(Epoch, MonotonicTime)>,
}

/// Takes `shard` over, unless it is assigned elsewhere first, and serves it until the ownership ends.
pub(crate) async fn own_shard(
    node: Arc<Node>,
    log: LogWriter,
    shard: ShardId,
    previous_owner: Option<NodeId>,
) {
    log.set_takeover_detector(create_takeover_detector(&node));
    log.start_first_slot();
    // It runs beside the reads of the takeover. The claim repeats it after a failure.
    let (approval_node, approval_log) = (node.clone(), log.clone());
    let _approval_task = node.environment.spawn_guarded_task(async move {
        if approval_log.confirm_first_slot().await.is_ok() {
            let _ = approve_stream(&approval_node, approval_log.get_stream_id()).await;
        }
    });
    let mut takeover = Takeover {
        node: node.clone(),
        log,
        shard,
        start_time: node.get_time(),
        previous_owner,
        is_planned: false,
        has_offer: false,
        local_offer: None,
        id_prefetch: None,
        prepared_head: None,
        log_prefetch: None,
        pages: PageCache::default(),
        replays: Vec::new(),
        release_wait: None,
    };
    if let Ok(ownership) = node.get_shard(shard, |ownership| !ownership.log.is_fenced()) {
        takeover.local_offer = ownership.hand_over_locally(&takeover.log).await;
        takeover.id_prefetch = Some(IdPrefetch::copy_from(&ownership));
        takeover.start_time = node.get_time();
    } else if !node.is_assigned(shard) {
        let prepare = async {
            // The claim repeats whatever has failed here.
            let _ = takeover.prepare_claim().await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = wait_while_expected(&node, shard) => {}
            () = prepare => {}
        }
        takeover.start_time = node.get_time();
    }
    while node.is_assigned(shard) {
        let start_time = node.get_time();
        match takeover.claim_shard().await {
            Ok(Some(ClaimedShard { shard, claim, is_new })) => {
                drop(takeover);
                node.metrics.takeovers.inc();
                let (marker_node, id) = (node.clone(), shard.id);
                let write_marker = async move { write_claim_marker(&marker_node, id).await };
                // The creator of an existing head may have crashed before this, or was a release without markers.
                let _marker_task = if is_new {
                    write_marker.await;
                    None
                } else {
                    Some(node.environment.spawn_guarded_task(write_marker))
                };
                return shard.run_ownership(claim).await;
            }
            Ok(None) => node.environment.sleep_until(start_time + RELEASE_POLL_INTERVAL).await,
            Err(error) => {
                // A page may have been damaged in transit.
                if error.kind == dunlin_core::ErrorKind::Corrupt {
                    takeover.pages.clear();
                }
                node.wait_before_retry(&format!("taking over shard {shard}"), &error).await;
            }
        }
    }
    node.segments.set_previous_owner(shard, None);
}

async fn wait_while_expected(node: &Node, shard: ShardId) {
    let membership = &node.membership;
    let is_decided = |cluster: &ClusterState| {
        cluster.get_shard_owner(shard).is_some_and(|owner| owner.id == membership.get_node_id())
            || !membership.list_expected_shards().contains(&shard)
    };
    membership.wait_until(is_decided).await;
}

async fn read_head(node: &Node, shard: ShardId, is_duplicated: bool) -> Result<ObtainedHead> {
    let options = ReadOptions { is_duplicated, ..ReadOptions::default() };
    let served_epoch = node.membership.get_state().shard_epochs.get(&shard).copied().unwrap_or_default();
    let stored = read_head_object(node, shard, options).await?;
    let mut head = Head::decode(shard, stored.as_ref().map(|stored| &stored.bytes))?;
    let etag = stored.map(|stored| stored.etag);
    if etag.is_none() {
        let (store, marker_key) = (&node.store, layout::format_claim_key(shard));
        let (swap_count, marker) =
            try_join(find_initial_swap_count(store, shard), store.get_object(&marker_key)).await?;
        check_missing_head(node, shard, swap_count, marker.map(|marker| marker.last_modified)).await?;
        head.swap_count = swap_count;
    }
    // The nodes have cached views and catalog entries that this head's history lacks.
    if head.epoch < served_epoch && !repair_head(node, &head, etag.as_ref()).await? {
        tracing::error!(%shard, epoch = %head.epoch, %served_epoch, "a head was restored from an older version, or given up");
        return Err(node.membership.get_lineage().restart_history(&node.store).await);
    }
    Ok(ObtainedHead { head, etag, committed_state: None, is_offered: false })
}

/// Returns once the stored head no longer names some stream of `head`, whose prefixes may never answer. Its owner can
/// release the shard without them. A mere commit does not count, since a takeover must still seal that stream.
async fn wait_until_stream_is_dropped(node: &Node, head: &Head) {
    let key = layout::format_head_key(head.shard);
    while !head.streams.is_empty() {
        node.environment.sleep(STREAM_POLL_INTERVAL).await;
        let Ok(Some(stored)) = node.store.get_object(&key).await else { continue };
        let Ok(current) = Head::decode(head.shard, Some(&stored.bytes)) else { continue };
        let is_named = |stream| current.streams.iter().any(|reference| reference.stream == stream);
        if !head.streams.iter().all(|reference| is_named(reference.stream)) {
            return;
        }
    }
    std::future::pending().await
}

/// The shards whose records this node reads together. The list is the same before and after their assignment,
/// so that a replay asks for the ranges that were prefetched.
fn list_replayed_shards(node: &Node) -> Vec<ShardId> {
    let mut shards = node.membership.list_expected_shards();
    shards.extend(node.membership.get_state().list_assigned_shards(node.membership.get_node_id()));
    shards
}

impl Takeover {
    async fn prepare_claim(&mut self) -> Result<()> {
        let obtained = read_head(&self.node, self.shard, true).await?;
        let head = obtained.head.clone();
        if self.node.membership.list_departing_shards().contains(&self.shard) {
            self.is_planned = true;
            return self.prepare_handover(&head).await;
        }
        self.prepared_head = Some(obtained);
        let (replays, shards) = (self.open_replays(&head), list_replayed_shards(&self.node));
        self.log_prefetch = Some(self.node.environment.spawn_guarded_task(async move {
            join_all(replays.iter().map(|(replay, target)| replay.peek_records(*target, &shards))).await;
        }));
        let committed_state = Some(self.load_committed_state(&head).await?);
        self.prepared_head =
            self.prepared_head.take().map(|obtained| ObtainedHead { committed_state, ..obtained });
        Ok(())
    }

    /// Loads the pages and the id hashes of `head`, most of which the offered head will share.
    async fn prepare_handover(&mut self, head: &Head) -> Result<()> {
        let owner = self.node.membership.get_state().get_shard_owner(self.shard).cloned();
        self.node
            .segments
            .set_previous_owner(self.shard, owner.as_ref().map(|owner| owner.rpc_address.clone()));
        let manifest = self.load_manifest(split_history(&self.node, head).0).await?;
        self.id_prefetch.insert(prefetch_id_hashes(&self.node, &manifest, None)).wait_until_loaded().await;
        // The first request tells the owner that this node is prepared.
        if let Some(owner) = owner {
            request_offer(&self.node, &owner, self.shard, true).await;
        }
        Ok(())
    }

    async fn load_manifest(&mut self, head: Head) -> Result<Manifest> {
        fetch_pages(&self.node.store, &head, &mut self.pages).await?;
        let pages = self.pages.clone();
        let decode_manifest = move || Manifest::decode(&head, &pages);
        self.node.environment.run_on_cpu_pool(CpuPriority::Foreground, decode_manifest).await?
    }

    fn open_replays(&mut self, head: &Head) -> Vec<(Arc<StreamReplay>, ReplayTarget)> {
        self.replays =
            head.streams.iter().map(|reference| get_replay(&self.node, reference.stream)).collect();
        let targets = (head.streams.iter()).map(|reference| ReplayTarget {
            shard: head.shard,
            epoch: reference.epoch,
            start: reference.start,
        });
        self.replays.iter().cloned().zip(targets).collect()
    }

    async fn load_committed_state(&mut self, head: &Head) -> Result<CommittedState> {
        let node = &self.node.clone();
        let (recent_head, history_pages) = split_history(node, head);
        let history = HistoryLoad::start(node, head, history_pages, &self.pages);
        let manifest = self.load_manifest(recent_head).await?;
        if self.has_offer || (!head.streams.is_empty() && history.is_none()) {
            self.id_prefetch = Some(prefetch_id_hashes(node, &manifest, self.id_prefetch.take()));
        }
        let checkpoints = fetch_checkpoints(&node.store, self.shard, &manifest).await?;
        Ok((manifest, history, checkpoints))
    }

    /// Fencing ends all the shards of a stream, so a live owner first gets time to release this one.
    fn may_fence_owner(&mut self, head: &Head) -> bool {
        let (membership, now) = (&self.node.membership, self.node.get_time());
        if head.streams.is_empty() {
            return true;
        }
        if head.writer == membership.get_node_id() {
            // A response from before the seal may lack the assignment that caused it.
            return membership.has_leader_contact_after(self.start_time)
                || now - self.start_time >= RECLAIM_DELAY;
        }
        let release_wait =
            self.release_wait.filter(|&(epoch, _)| epoch == head.epoch).unwrap_or((head.epoch, now));
        // Without a leader the assignment may be outdated, as after a pause.
        self.release_wait = membership.has_leader_contact().then_some(release_wait);
        let is_slow = membership.get_state().get_member(head.writer).is_some_and(|owner| owner.is_slow());
        let timeout = if is_slow { SLOW_OWNER_RELEASE_TIMEOUT } else { self.node.config.release_timeout };
        self.release_wait.is_some_and(|(_, start_time)| {
            !membership.get_state().is_release_expected(head.writer) || now - start_time >= timeout
        })
    }

    /// An owner that was sealed during a short pause is live again, but can never release the shard. A marker in
    /// either stripe ends its stream. A failed read counts as no marker, since the caller polls.
    async fn is_owner_sealed(&self, head: &Head) -> bool {
        let membership = &self.node.membership;
        let is_other_owner = head.writer != membership.get_node_id();
        let Some(reference) =
            head.streams.last().filter(|_| is_other_owner && membership.has_leader_contact())
        else {
            return false;
        };
        let has_marker = |stripe| async move {
            let key = layout::format_seal_key(reference.stream, stripe);
            matches!(self.node.store.get_object(&key).await, Ok(Some(_)))
        };
        let mut reads: FuturesUnordered<_> = layout::list_stripes(reference.stream).map(has_marker).collect();
        let is_first_sealed = tokio::select! {
            biased;
            result = reads.next() => result == Some(true),
            () = wait_until_stream_is_dropped(&self.node, head) => return false,
        };
        is_first_sealed
            || self.node.environment.run_with_timeout(SECOND_STRIPE_TIMEOUT, reads.next()).await
                == Some(Some(true))
    }

    /// Returns `None` if the head has to be read again.
    async fn claim_shard(&mut self) -> Result<Option<ClaimedShard>> {
        let node = self.node.clone();
        let is_prepared = self.prepared_head.is_some();
        let ObtainedHead { head, etag, committed_state, is_offered } = self.obtain_head().await?;
        self.pages.retain(|object, _| head.pages.contains(object));
        let is_reachable =
            |reference: &StreamReference| dunlin_log::is_stream_reachable(&node.store, reference.stream);
        if !(head.streams.iter().all(is_reachable)
            && (self.may_fence_owner(&head) || self.is_owner_sealed(&head).await)
            && node.is_assigned(self.shard))
        {
            return fetch_pages(&node.store, &split_history(&node, &head).0, &mut self.pages)
                .await
                .map(|()| None);
        }
        let (start_time, shard) = (node.get_time(), self.shard);
        let (replays, shards) = (self.open_replays(&head), list_replayed_shards(&node));
        let is_head_current = || async {
            Ok(read_head(&node, shard, true).await?.etag == etag
                && !repair_head(&node, &head, etag.as_ref()).await?)
        };
        let recoveries = replays
            .iter()
            .map(|(replay, target)| replay.recover_or_mark_loss(*target, &shards, is_head_current()));
        // An owner offers only its own head. The error makes the check below find that `head` is outdated.
        let check_copies = async {
            match !is_offered && repair_head(&node, &head, etag.as_ref()).await? {
                true => {
                    Err(format_error!(Corrupt, "the head of shard {shard} is older than its newest copy"))
                }
                false => Ok(()),
            }
        };
        let load_committed_state = async {
            match committed_state {
                Some(committed_state) => Ok(committed_state),
                None => self.load_committed_state(&head).await,
            }
        };
        let is_head_outdated = || async { is_head_current().await == Ok(false) };
        // The swap would fail too, but a second later.
        let wait_until_outdated = async {
            if !is_head_outdated().await {
                std::future::pending().await
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_until_outdated, if is_prepared => return Ok(None),
            result = try_join3(load_committed_state, try_join_all(recoveries), check_copies) => result,
            () = wait_until_stream_is_dropped(&node, &head) => return Ok(None),
        };
        let ((manifest, history, checkpoints), recoveries, ()) = match result {
            // An owner that commits before it is sealed deletes the log objects that only `head` needed.
            Err(error) if !error.kind.is_transient() && is_head_outdated().await => return Ok(None),
            result => result?,
        };
        for (reference, _) in head.streams.iter().zip(&recoveries).filter(|(_, recovery)| recovery.is_emptied)
        {
            if !is_head_current().await? {
                return Ok(None);
            }
            check_emptied_stream(&node, shard, reference).await?;
        }
        let replay_time = node.get_time();
        let sealed_time = recoveries.iter().map(|recovery| recovery.sealed_time).max();
        let [acknowledgement_time, lease_end] = [ACKNOWLEDGEMENT_LEASE, head.ownership_lease]
            .map(|lease| sealed_time.map(|time| time + lease.mul_f64(CLOCK_DRIFT_FACTOR)));

        let epoch = Epoch(head.epoch.0 + 1);
        let records = recoveries.into_iter().map(|recovery| recovery.records).collect();
        let (job_node, job_head) = (node.clone(), head.clone());
        let job = move || {
            restore_state(&job_node, &job_head, &manifest, epoch, checkpoints, records)
                .map(|state| (manifest, state))
        };
        let (manifest, state) = node.environment.run_on_cpu_pool(CpuPriority::Foreground, job).await??;

        // The head then proves that the stream has a slot, so that a lost log cannot pass for an empty one.
        let confirmation =
            node.environment.run_with_timeout(FIRST_SLOT_TIMEOUT, self.log.confirm_first_slot());
        confirmation.await.ok_or_else(|| {
            format_error!(
                Unavailable,
                "the store has not confirmed the first slot of log stream {}",
                self.log.get_stream_id()
            )
        })??;
        approve_stream(&node, self.log.get_stream_id()).await?;
        let swap_time = node.get_time();
        let mut head =
            Head { swap_count: head.swap_count + 1, writer: node.membership.get_node_id(), epoch, ..head };
        head.ownership_lease = head.ownership_lease.max(OWNERSHIP_LEASE);
        head.streams.push(StreamReference {
            stream: self.log.get_stream_id(),
            epoch,
            start: self.log.get_next_position(),
        });
        // Requests wait for the swap, so it is sent twice. Each copy recognises the other's success.
        let is_new = etag.is_none();
        let (body, copy_count) = (head.encode()?, if is_new { 1 } else { 2 });
        let swaps = (0..copy_count).map(|_| Box::pin(node.swap_head(shard, etag.as_ref(), body.clone())));
        let outcome = select_all(swaps).await.0;
        let SwapOutcome::Swapped(etag) = outcome else { return Ok(None) };
        let serving_time = node.get_time().max(lease_end.unwrap_or_default());
        if lease_end.is_some() {
            let count_milliseconds = |time: MonotonicTime| (time - self.start_time).as_millis();
            tracing::info!(
                shard = %self.shard,
                is_prepared,
                head_ms = count_milliseconds(start_time),
                replayed_ms = count_milliseconds(replay_time),
                restored_ms = count_milliseconds(swap_time),
                claimed_ms = count_milliseconds(node.get_time()),
                serving_ms = count_milliseconds(serving_time),
                replayed_bytes = state.uncommitted_bytes,
                "took over a shard"
            );
        }
        let claim = ClaimedHead { head, etag, manifest, history };
        let mut shard = Shard::new(node, self.log.clone(), self.shard, state, swap_time, serving_time);
        shard.acknowledgement_time = acknowledgement_time.unwrap_or_default();
        let shard = Arc::new(shard);
        *shard.id_loader.prefetch.lock() = self.id_prefetch.take();
        Ok(Some(ClaimedShard { shard, claim, is_new }))
    }

    async fn obtain_head(&mut self) -> Result<ObtainedHead> {
        if let Some(obtained) = self.prepared_head.take() {
            return Ok(obtained);
        }
        let (node, cluster) = (&self.node, self.node.membership.get_state());
        let other_node = self.previous_owner.take().filter(|&id| id != node.membership.get_node_id());
        let request_time = node.get_time();
        let mut offer = self.local_offer.take();
        if let Some(owner) = other_node.and_then(|id| cluster.get_member(id)).filter(|_| offer.is_none()) {
            offer = request_offer(node, owner, self.shard, self.is_planned).await;
            node.segments.set_previous_owner(self.shard, offer.is_some().then(|| owner.rpc_address.clone()));
        }
        if let Some(HandoverOffer { etag, head, pages, max_store_time }) = offer {
            self.pages.extend(pages);
            self.has_offer = true;
            node.clock.adopt_upper_bound(max_store_time, request_time);
            let head = Head::decode(self.shard, Some(&head))?;
            return Ok(ObtainedHead {
                head,
                etag: Some(ETag(etag)),
                committed_state: None,
                is_offered: true,
            });
        }
        // Requests wait for a failover, whereas a release is polled.
        let obtained = read_head(node, self.shard, self.release_wait.is_none()).await?;
        self.previous_owner = Some(obtained.head.writer).filter(|_| !obtained.head.streams.is_empty());
        Ok(obtained)
    }
}

/// The committed state with the records of earlier epochs applied, all of it visible.
fn restore_state(
    node: &Node,
    head: &Head,
    manifest: &Manifest,
    epoch: Epoch,
    checkpoints: Vec<StoredCheckpoint>,
    records: Vec<Vec<LogRecord>>,
) -> Result<ShardState> {
    let now = node.get_time();
    let mut state = ShardState::load(head, manifest, epoch, node.table_budget.clone(), now);
    for stored in checkpoints {
        let checkpoint = AppliedCheckpoint::new(stored.decode(head.shard)?, &node.checkpoint_bytes);
        state.restore_checkpoint(&checkpoint, &stored.live_positions, now);
    }
    let mut unsampled_epoch = head.unsampled_epoch;
    for (record_epoch, record, payload, metadata_length) in decode_records(head, records)? {
        // An index that a later epoch created gets its first values from its rows.
        if unsampled_epoch.take_if(|epoch| *epoch < record_epoch).is_some() {
            state.request_all_samples();
        }
        let payload = payload.decompress()?;
        let overhead: usize =
            record.writes.iter().map(|writes| INDEX_WRITES_BYTES + writes.rows.len() * OPERATION_BYTES).sum();
        let reservation = node.uncommitted_bytes.reserve_bytes(payload.len() + metadata_length + overhead);
        let uncommitted =
            UncommittedRecord::new(&record, None, reservation, 0, node.environment.get_memory_budget());
        state.apply_record(record, &payload, record_epoch, uncommitted, now);
    }
    if unsampled_epoch.is_some() {
        state.request_all_samples();
    }
    state.advance_views(state.applied_sequence, now, Vec::new());
    Ok(state)
}
