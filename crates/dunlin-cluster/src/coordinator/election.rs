//! Election by compare-and-swap on the leader record.
//!
//! The leader rewrites the record continually. A standby claims it once it has stayed unchanged while the
//! store was answering, or sooner if [`Standby`] says so.
//!
//! Invariant: a term has one leader, since it is claimed by a successful swap.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, Result};
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{ETag, SwapOutcome};
use futures::FutureExt;
use futures::future::{select_all, select_ok};

use super::SharedState;
use super::standby::{Claim, LostWorkerProbes, POLL_INTERVAL, Standby};
use crate::Address;
use crate::leader_record::{LeaderLocation, LeaderRecord};

/// A claim of a running leader's record may lose to a renewal.
const MAX_CLAIM_ATTEMPT_COUNT: usize = 2;
const RENEWAL_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// Returns the first success of two concurrent requests, so that one stall does not delay a failover.
async fn send_twice<T, F: Future<Output = Result<T>>>(send_request: impl Fn() -> F) -> Result<T> {
    Ok(select_ok([send_request(), send_request()].map(Box::pin)).await?.0)
}

impl SharedState {
    pub(super) async fn run_elections(self: Arc<Self>) {
        self.membership.wait_for_start().await;
        let mut claim_time = None;
        loop {
            let (record, etag, claim) = self.win_election(claim_time).await;
            claim_time = Some(self.environment.get_monotonic_time());
            let term = record.location.term;
            tracing::info!(term, has_higher_connectivity = claim.deposes_leader, "this coordinator leads");
            self.run_leadership(record, etag, claim.list_unreached_members()).await;
            tracing::info!(term, "this coordinator no longer leads");
        }
    }

    fn get_address(&self) -> &Address {
        self.membership.get_rpc_client().get_local_address()
    }

    /// `claim_time` is when this coordinator last won an election.
    async fn win_election(&self, claim_time: Option<MonotonicTime>) -> (LeaderRecord, ETag, Claim) {
        let standby = Standby::new(&self.membership, &self.store, claim_time);
        let mut probes = LostWorkerProbes::default();
        loop {
            let claim = standby.wait_for_claim(&mut probes).await;
            match self.send_claim(claim.current.clone(), claim.deposes_leader).await {
                Ok(Some((record, etag))) => return (record, etag, claim),
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot take part in the election");
                    standby.forget_record();
                    self.environment.sleep(self.environment.apply_jitter(POLL_INTERVAL)).await;
                }
            }
        }
    }

    async fn send_claim(
        &self,
        current: Option<(LeaderRecord, ETag)>,
        deposes_leader: bool,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let Some((record, _)) = current.clone().filter(|_| deposes_leader) else {
            return self.claim_record(current).await;
        };
        // At most one succeeds, since both replace a record of the same term.
        let claims = [self.claim_record(current).boxed(), self.depose_leader(&record).boxed()];
        let (result, _, mut other_claims) = select_all(claims).await;
        if matches!(result, Ok(Some(_))) { result } else { other_claims.remove(0).await }
    }

    /// Claims the term after that of `record`, even if its leader has renewed it since.
    async fn depose_leader(&self, record: &LeaderRecord) -> Result<Option<(LeaderRecord, ETag)>> {
        for _ in 0..MAX_CLAIM_ATTEMPT_COUNT {
            let current = send_twice(|| self.membership.get_lineage().read_record(&self.store)).await?;
            if current.as_ref().is_none_or(|(current, _)| current.location.term != record.location.term) {
                break;
            }
            if let Some(claim) = self.claim_record(current).await? {
                return Ok(Some(claim));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the record is no longer `current`.
    async fn claim_record(
        &self,
        current: Option<(LeaderRecord, ETag)>,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let mut claim = LeaderRecord {
            location: LeaderLocation { term: 1, address: self.get_address().clone() },
            leader: self.membership.get_node_id(),
            counter: 0,
            shard_count: super::placement::compute_shard_count(1, &self.config),
            is_resigned: false,
            earlier_terms: Vec::new(),
            connectivity: None,
        };
        if let Some((record, _)) = &current {
            (claim.location.term, claim.earlier_terms) = (record.location.term + 1, record.list_terms());
            (claim.counter, claim.shard_count) = (record.counter + 1, record.shard_count);
        }
        // A node that has followed no leader cannot tell whether the record was lost or restored.
        if self.membership.get_lineage().get_known_version().is_none()
            && let Some(last_shard) = self.store.list_claimed_shards().await?.last()
        {
            claim.shard_count = claim.shard_count.max(last_shard.0.saturating_add(1));
        }
        // Each copy recognises the other's success.
        let expected = current.map(|(_, etag)| etag);
        let etag = send_twice(|| self.swap_record(expected.clone(), &claim)).await?;
        Ok(etag.map(|etag| (claim, etag)))
    }

    /// As [`Self::swap_record`]. A stalled request is sent again, since a standby may take a late renewal for a failure.
    pub(super) async fn write_renewal(&self, expected: &ETag, record: &LeaderRecord) -> Result<Option<ETag>> {
        let swap_after = |delay| async move {
            self.environment.sleep(delay).await;
            self.swap_record(Some(expected.clone()), record).await
        };
        Ok(select_ok([Duration::ZERO, RENEWAL_HEDGE_DELAY].map(|delay| swap_after(delay).boxed())).await?.0)
    }

    /// Returns `None` if another writer changed the record.
    async fn swap_record(&self, expected: Option<ETag>, record: &LeaderRecord) -> Result<Option<ETag>> {
        Ok(match self.store.compare_and_swap(COORDINATOR_KEY, expected, record.encode()?).await? {
            SwapOutcome::Swapped(etag) => {
                self.membership.get_lineage().advance_version(record.get_version());
                Some(etag)
            }
            SwapOutcome::Conflict(_) => None,
        })
    }

    /// Best effort: after an error, a standby waits for its timeout.
    pub(super) async fn write_resignation(&self) {
        while let Ok(Some((record, etag))) = self.membership.get_lineage().read_record(&self.store).await
            && record.leader == self.membership.get_node_id()
            && !record.is_resigned
        {
            let resignation = LeaderRecord { counter: record.counter + 1, is_resigned: true, ..record };
            // A conflict may be with this node's own abandoned renewal.
            if !matches!(self.swap_record(Some(etag), &resignation).await, Ok(None)) {
                return;
            }
        }
    }
}
