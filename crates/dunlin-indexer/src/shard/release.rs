//! Gives a shard up: stop serving, commit everything, and leave a head that names no stream.
//!
//! Invariant: once the release has begun, this ownership never serves again, whatever becomes of its swap.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_core::{Result, SequenceNumber};
use dunlin_store::SwapOutcome;

use super::{Committer, Shard};
use crate::handover::{HandoverOffer, OFFER_TIMEOUT};

/// How long the old owner's own swap waits for the successor's, which it would make fail.
const SUCCESSOR_CLAIM_PERIOD: Duration = Duration::from_secs(1);
const MAX_OFFERED_PAGE_COUNT: usize = 32;

impl Shard {
    pub(super) async fn release_shard(self: &Arc<Self>, mut committer: Committer) -> Result<()> {
        self.stop_serving();
        // The next owner of a released shard waits for no lease.
        self.end_read_leases(SequenceNumber(u64::MAX)).await;
        // No view is served any more, so the last writes are built and uploaded while the log confirms them.
        let applied_sequence = self.state.lock().applied_sequence;
        self.wait_until_visible(applied_sequence).await?;
        let mut head = self.upload_commit(&mut committer).await?.head;
        head.streams.clear();
        let head = head.encode()?;
        let mut pages = committer.manifest.list_stored_pages();
        pages.truncate(MAX_OFFERED_PAGE_COUNT);
        let offer = HandoverOffer { etag: committer.etag.0.clone(), head: head.clone(), pages };
        let _ = self.handover_offer.set(offer);
        self.progress_signal.notify_waiters();
        if self.has_successor.load(Ordering::Acquire) {
            self.node.environment.sleep(SUCCESSOR_CLAIM_PERIOD).await;
        }
        if let SwapOutcome::Conflict(_) = self.node.swap_head(self.id, Some(&committer.etag), head).await {
            // Any other successor seals this stream before it replaces the head. So if the stream is unsealed,
            // the current head descends from the final one.
            self.log.confirm_ownership(self.node.get_time()).await?;
        }
        tracing::info!(shard = %self.id, epoch = %self.epoch, "released shard");
        Ok(())
    }

    pub(crate) async fn wait_for_offer(&self) -> Option<HandoverOffer> {
        self.has_successor.store(true, Ordering::Release);
        let has_offer = self.wait_until(|| self.handover_offer.get().is_some());
        self.node.environment.run_with_timeout(OFFER_TIMEOUT, has_offer).await;
        self.handover_offer.get().cloned()
    }
}
