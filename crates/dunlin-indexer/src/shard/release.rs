//! Gives a shard up: commit everything, and leave a head that names no stream.
//!
//! In a planned move the owner stops serving only once its final commit is uploaded, and keeps the shard if that is
//! slow. If the shard is already assigned elsewhere, it stops serving first.
//!
//! Invariant: once the release has begun, this ownership never serves again, whatever becomes of its swap.
//! The final head holds every logged operation, confirmed or not, so a release needs no working log.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::{HashSet, Result, SequenceNumber, format_error};
use dunlin_log::{LogPosition, LogWriter};
use dunlin_store::SwapOutcome;

use super::commit::UploadedCommit;
use super::{Committer, Phase, Shard};
use crate::format::head::Head;
use crate::handover::{HandoverOffer, OFFER_TIMEOUT};
use crate::head_copy::write_head_copy;
use crate::node::create_not_owner_error;

/// How long the old owner's own swap waits for the successor's, which it would make fail.
const SUCCESSOR_CLAIM_PERIOD: Duration = Duration::from_secs(1);
/// A planned move is abandoned if its final commit takes longer, and is tried again after the delay.
const MOVE_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const MOVE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// From a plan to the final commit. It covers most first commits, so the moves of one step hold their writes back at
/// the same time, and delay the same bulks. The target prepares meanwhile.
const PREPARATION_PERIOD: Duration = Duration::from_millis(1_500);
/// A target with many id hashes to load gets this long.
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(3_500);
/// It also gets the time to load them at this rate, since writes would otherwise wait for the rest.
const MIN_LOADED_IDS_PER_SECOND: f64 = 1e6;
const MAX_ID_LOAD_DURATION: Duration = Duration::from_secs(30);
const MAX_OFFERED_PAGE_COUNT: usize = 32;

/// How far a shard's release has come. No flag is ever cleared.
#[derive(Default)]
pub(super) struct ReleaseState {
    is_requested: AtomicBool,
    is_stream_replaced: AtomicBool,
    /// Whether a successor has asked for `offer`.
    has_successor: AtomicBool,
    offer: OnceLock<HandoverOffer>,
}

impl ReleaseState {
    /// Whether the shard is to be released without a commit first.
    pub(super) fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::Acquire)
    }
}

impl Shard {
    pub(crate) fn request_release(&self) {
        if !self.release.is_requested.swap(true, Ordering::AcqRel) {
            self.request_commit();
            self.progress_signal.notify_waiters();
        }
    }

    /// Returns false if a release is requested before `position` is durable.
    pub(super) async fn wait_for_log_unless_released(&self, position: Option<LogPosition>) -> Result<bool> {
        tokio::select! {
            biased;
            result = self.wait_until_durable(position) => result.map(|()| true),
            result = self.wait_until(|| self.release.is_requested()) => result.map(|()| false),
        }
    }

    /// Whether the coordinator plans to move the shard, or this node to replace its stream.
    pub(super) fn is_departing(&self) -> bool {
        self.release.is_stream_replaced.load(Ordering::Acquire)
            || self.node.membership.list_departing_shards().contains(&self.id)
    }

    /// The writes of an overloaded node wait anyway, and only a move relieves it.
    fn get_move_commit_timeout(&self) -> Duration {
        MOVE_COMMIT_TIMEOUT * if self.node.delayed_bytes.get_bytes() > 0 { 2 } else { 1 }
    }

    /// Returns a head with every operation, in phase `Closing`, or `None` if the shard goes on serving.
    pub(super) async fn prepare_final_head(
        self: &Arc<Self>,
        committer: &mut Committer,
    ) -> Result<Option<Head>> {
        // The target reads this node's cache from now on, and may be the previous owner.
        self.node.segments.set_previous_owner(self.id, None);
        let is_planned = || self.is_departing() && !self.release.is_requested();
        let start_time = self.node.get_time();
        let id_count: usize =
            self.state.lock().indexes.values().map(|index| index.id_filter.get_id_count()).sum();
        let load_duration = Duration::from_secs_f64(id_count as f64 / MIN_LOADED_IDS_PER_SECOND);
        let preparation_deadline = start_time + PREPARATION_TIMEOUT + load_duration.min(MAX_ID_LOAD_DURATION);
        // A fast commit shows that the store accepts one, and leaves little for the one that writes wait for.
        while is_planned() {
            let commit_time = self.node.get_time();
            self.commit_state(committer).await?;
            let now = self.node.get_time();
            if now - commit_time <= self.get_move_commit_timeout() {
                let preparation =
                    self.wait_until(|| self.release.has_successor.load(Ordering::Acquire) || !is_planned());
                let deadline = preparation_deadline.min(now + PREPARATION_TIMEOUT);
                if self.node.environment.run_until(deadline, preparation).await.is_some()
                    || deadline == preparation_deadline
                {
                    break;
                }
            }
        }
        self.wait_for_time(start_time + PREPARATION_PERIOD).await;
        self.wait_until_visible(self.get_durable_sequence()).await?;
        // The final commit repeats whatever fails here.
        let _ = self.refresh_buffers(&HashSet::default()).await;
        if !is_planned() {
            return Ok(None);
        }
        self.set_phase(Phase::Closing);
        let applied_sequence = self.state.lock().applied_sequence;
        let reopen_after_timeout = async {
            self.node.environment.sleep(self.get_move_commit_timeout()).await;
            self.set_phase(Phase::Serving);
            std::future::pending::<Infallible>().await
        };
        let upload = async {
            // Views are still served, and may hold only durable operations.
            let last_position = self.state.lock().get_last_position();
            match self.wait_for_log_unless_released(last_position).await? {
                true => self.upload_final_commit(committer, applied_sequence).await.map(Some),
                false => Ok(None),
            }
        };
        let commit = tokio::select! {
            biased;
            commit = upload => commit?,
            never = reopen_after_timeout => match never {},
        };
        let Some(commit) = commit else { return Ok(None) };
        if self.get_phase() == Phase::Closing && self.is_departing() {
            self.release.has_successor.store(true, Ordering::Release);
            return Ok(Some(commit.head));
        }
        tracing::info!(shard = %self.id, "abandoned a planned move");
        self.set_phase(Phase::Serving);
        self.swap_commit(committer, commit).await.map(|()| None)
    }

    async fn upload_final_commit(
        self: &Arc<Self>,
        committer: &mut Committer,
        applied_sequence: SequenceNumber,
    ) -> Result<UploadedCommit> {
        self.wait_until_visible(applied_sequence).await?;
        self.upload_commit(committer).await
    }

    /// `final_head` is the result of [`Self::prepare_final_head`].
    pub(super) async fn release_shard(
        self: &Arc<Self>,
        mut committer: Committer,
        final_head: Option<Head>,
    ) -> Result<()> {
        self.stop_serving();
        // The next owner of a released shard waits for no lease.
        self.end_read_leases(SequenceNumber(u64::MAX)).await;
        let applied_sequence = self.state.lock().applied_sequence;
        let mut head = match final_head {
            Some(head) => head,
            // No view is served any more, so the last writes need no confirmation by the log.
            None => self.upload_final_commit(&mut committer, applied_sequence).await?.head,
        };
        // After the offer, a takeover during a pause could not be told from a successor's claim.
        self.log.check_after_gap().await;
        if self.log.is_fenced() {
            return Err(create_not_owner_error(self.id));
        }
        head.streams.clear();
        let content = head.encode()?;
        let mut pages = committer.manifest.list_stored_pages();
        pages.truncate(MAX_OFFERED_PAGE_COUNT);
        let offer =
            HandoverOffer { etag: committer.etag.0.clone(), head: content.clone(), pages, max_store_time: 0 };
        let _ = self.release.offer.set(offer);
        self.progress_signal.notify_waiters();
        if self.release.has_successor.load(Ordering::Acquire) {
            self.node.environment.sleep(SUCCESSOR_CLAIM_PERIOD).await;
        }
        let (head, content) = match self.node.swap_head(self.id, Some(&committer.etag), content.clone()).await
        {
            SwapOutcome::Swapped(_) => (head, content),
            SwapOutcome::Conflict(current) => {
                // Any other successor seals this stream before it replaces the head. So if the stream is unsealed,
                // a head of a later epoch descends from the final one.
                self.log.confirm_ownership(self.node.get_time()).await?;
                let content = current.map(|current| current.bytes);
                let head = Head::decode(self.id, content.as_ref())?;
                if head.epoch <= self.epoch {
                    return Err(format_error!(
                        NotOwner,
                        "the head of shard {} was restored or deleted",
                        self.id
                    ));
                }
                (head, content.unwrap_or_default())
            }
        };
        write_head_copy(&self.node, &head, content).await;
        tracing::info!(shard = %self.id, epoch = %self.epoch, "released shard");
        Ok(())
    }

    /// Whether a successor may claim the shard without sealing this node's stream.
    pub(crate) fn has_offer(&self) -> bool {
        self.release.offer.get().is_some()
    }

    pub(crate) fn is_moving_locally(&self) -> bool {
        self.release.is_stream_replaced.load(Ordering::Acquire)
            && !self.log.is_fenced()
            && self.node.is_assigned(self.id)
    }

    /// Starts a planned move to this node's `new_log`. `None` if the ownership ends without an offer.
    pub(crate) async fn hand_over_locally(&self, new_log: &LogWriter) -> Option<HandoverOffer> {
        // The claim needs that slot, so an earlier offer would leave the shard unserved while the uploads of `new_log` fail.
        tokio::select! {
            biased;
            _ = self.wait_until(|| self.release.is_requested()) => {}
            result = new_log.confirm_first_slot() => result.ok()?,
        }
        self.release.is_stream_replaced.store(true, Ordering::Release);
        self.release.has_successor.store(true, Ordering::Release);
        self.request_commit();
        self.wait_until(|| self.has_offer()).await.ok()?;
        self.wait_for_offer().await
    }

    pub(crate) async fn wait_for_offer(&self) -> Option<HandoverOffer> {
        self.release.has_successor.store(true, Ordering::Release);
        self.progress_signal.notify_waiters();
        let has_offer = self.wait_until(|| self.has_offer());
        self.node.environment.run_with_timeout(OFFER_TIMEOUT, has_offer).await;
        let offer = self.release.offer.get()?.clone();
        Some(HandoverOffer { max_store_time: self.node.clock.get_upper_bound(), ..offer })
    }
}
