//! View checks and lease renewals. In the usual case a check takes one short lock and never waits.

use std::sync::Arc;

use dunlin_core::limits::{ACKNOWLEDGEMENT_LEASE, OWNERSHIP_LEASE};
use dunlin_core::{HashMap, IndexUuid, MonotonicTime, Result, SequenceNumber, format_error};
use dunlin_protocol::{
    IndexViewRequest, ObjectId, SegmentEntry, SegmentListUpdate, SegmentLocation, ShardView,
    ShardViewRequest, ViewRequirement, ViewVersion,
};

use super::Shard;
use super::read_leases::MAX_VIEW_AGE;
use crate::state::views::Views;

impl Shard {
    pub(crate) async fn get_view(self: &Arc<Self>, request: &ShardViewRequest) -> Result<ShardView> {
        if self.views.lock().needs_history(&request.indexes) {
            Box::pin(self.wait_for_history()).await?;
        }
        let stale_view = async { Box::pin(self.get_stale_view(request)).await };
        self.select_view(request.requirement, self.get_confirmed_view(request), stale_view).await
    }

    /// Awaits `stale_view` instead of `confirmed_view` if `requirement` allows it and the shard becomes stale first.
    pub(super) async fn select_view<T>(
        &self,
        requirement: ViewRequirement,
        confirmed_view: impl Future<Output = Result<T>>,
        stale_view: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let allows_stale = requirement == ViewRequirement::Available;
        tokio::select! {
            biased;
            result = confirmed_view => match result {
                Err(_) if allows_stale && self.get_unconfirmed_age().is_some() => {}
                result => return result,
            },
            () = self.wait_until_stale(), if allows_stale => {}
        }
        stale_view.await
    }

    async fn get_confirmed_view(self: &Arc<Self>, request: &ShardViewRequest) -> Result<ShardView> {
        let now = self.node.get_time();
        self.confirm_lease_at(now).await?;
        let is_visible = {
            let mut views = self.views.lock();
            views.record_searches(&request.indexes, now);
            let is_visible = self.is_visible(&views, request.requirement, request.minimum_sequence, now);
            if is_visible && let Ok(view) = views.create_view(&request.indexes) {
                // A release advances past the durable sequence number, after it has stopped serving.
                return self.check_lease(now).map(|()| view);
            }
            is_visible
        };
        match is_visible {
            true => Box::pin(self.refresh_view(&request.indexes, now)).await,
            false => Box::pin(self.get_newest_view(request, now)).await,
        }
    }

    /// Whether a request that arrived at `now` can be answered at the visible sequence number.
    pub(super) fn is_visible(
        &self,
        views: &Views,
        requirement: ViewRequirement,
        minimum_sequence: SequenceNumber,
        now: MonotonicTime,
    ) -> bool {
        requirement.accepts_recent_view()
            && now - views.complete_time <= MAX_VIEW_AGE
            && views.complete_time >= self.node.environment.get_clock_stop_time()
            && views.sequence >= minimum_sequence
    }

    /// As [`Self::reveal_acknowledged_writes`], for a search of `index` in a session that has seen `minimum_sequence`.
    pub(super) async fn reveal_sequence(
        &self,
        index: Option<IndexUuid>,
        minimum_sequence: SequenceNumber,
        arrival_time: MonotonicTime,
    ) -> Result<()> {
        if minimum_sequence > self.get_durable_sequence() {
            return Err(self.explain_token(minimum_sequence).await);
        }
        self.reveal_acknowledged_writes(self.find_index_tenant(index), arrival_time).await
    }

    /// Reveals at least the writes that were acknowledged before `arrival_time`.
    pub(crate) async fn reveal_acknowledged_writes(
        &self,
        tenant: u64,
        arrival_time: MonotonicTime,
    ) -> Result<()> {
        // Only a probe within `ACKNOWLEDGEMENT_LEASE` shows that no successor has acknowledged a write.
        self.confirm_lease_at(arrival_time + (OWNERSHIP_LEASE - ACKNOWLEDGEMENT_LEASE)).await?;
        self.wait_for_tenant_advance(tenant, self.get_durable_sequence()).await
    }

    async fn get_newest_view(
        self: &Arc<Self>,
        request: &ShardViewRequest,
        arrival_time: MonotonicTime,
    ) -> Result<ShardView> {
        let index = request.indexes.first().map(|request| request.index);
        self.reveal_sequence(index, request.minimum_sequence, arrival_time).await?;
        match request.requirement {
            ViewRequirement::Committed => self.get_committed_view(&request.indexes, arrival_time).await,
            _ => self.refresh_view(&request.indexes, arrival_time).await,
        }
    }

    /// Tokens hold only durable sequence numbers. So either a successor or another cluster issued this one.
    async fn explain_token(&self, sequence: SequenceNumber) -> dunlin_core::Error {
        let now = self.node.get_time();
        let confirmation = self.log.confirm_ownership(now).await;
        confirmation.and_then(|()| self.check_lease(now)).err().unwrap_or_else(|| {
            format_error!(
                InvalidArgument,
                "{}: shard {} has not reached sequence number {sequence}",
                dunlin_core::FOREIGN_TOKEN_MESSAGE,
                self.id
            )
        })
    }

    /// The view at the visible sequence number, after refreshing the indexes that lag behind it.
    async fn refresh_view(
        self: &Arc<Self>,
        requests: &[IndexViewRequest],
        arrival_time: MonotonicTime,
    ) -> Result<ShardView> {
        loop {
            let result = self.views.lock().create_view(requests);
            // The view's lease on objects counts from `arrival_time`, at which this node served the shard. On a slow
            // store, a later time would need another probe in each iteration.
            self.confirm_lease_at(arrival_time).await?;
            let stale_indexes = match result {
                Ok(view) => return Ok(view),
                Err(stale_indexes) => stale_indexes,
            };
            self.seed_for_view(&stale_indexes).await?;
            self.refresh_for_request(stale_indexes).await?;
        }
    }

    /// Takes a view, has its fresh segments uploaded, and returns it with their new locations.
    async fn get_committed_view(
        self: &Arc<Self>,
        requests: &[IndexViewRequest],
        arrival_time: MonotonicTime,
    ) -> Result<ShardView> {
        let history = self.wait_for_history().await?;
        let requests: Vec<_> = requests
            .iter()
            .map(|request| IndexViewRequest { known_version: None, ..request.clone() })
            .collect();
        let (mut view, uploads) = loop {
            self.refresh_view(&requests, arrival_time).await?;
            let state = self.lock_served_state()?;
            let Ok(view) = self.views.lock().create_view(&requests) else { continue };
            let mut uploads = HashMap::default();
            for index in requests.iter().filter_map(|request| state.indexes.get(&request.index)) {
                for live in index.segments.iter().filter(|live| live.segment.get_object().is_none()) {
                    if let Some(upload) = &live.upload {
                        self.commits.pin_upload(live.segment.clone(), upload.clone());
                        uploads.insert(live.segment.get_id(), upload.clone());
                    }
                }
            }
            break (view, uploads);
        };
        if !uploads.is_empty() {
            self.request_commit();
        }
        self.wait_until(|| uploads.values().all(|upload| upload.location.get().is_some())).await?;
        let mut objects = Vec::new();
        for index_view in &mut view.indexes {
            // No delta can start from this list, which may differ from every version of the owner's.
            index_view.version = ViewVersion::default();
            let SegmentListUpdate::Full(entries) = &mut index_view.segments else { continue };
            for entry in entries {
                if let Some(&location) =
                    uploads.get(&entry.summary.id).and_then(|upload| upload.location.get())
                {
                    *entry = Arc::new(SegmentEntry { location, ..SegmentEntry::clone(entry) });
                }
                if let SegmentLocation::Committed { object, .. } = entry.location {
                    objects.push(object);
                }
            }
        }
        let is_committed = || {
            let table = history.objects.lock();
            !objects.iter().any(|&object| table.is_uncommitted(object))
        };
        self.wait_until(is_committed).await?;
        self.renew_leases(objects).await.map(|()| view)
    }

    pub(crate) async fn renew_leases(&self, objects: Vec<ObjectId>) -> Result<()> {
        let history = self.wait_for_history().await?;
        let now = self.node.get_time();
        self.confirm_lease_at(now).await?;
        // One expired object must not keep the others from being renewed.
        let renewals: Vec<_> = {
            let mut table = history.objects.lock();
            objects.iter().map(|&object| table.renew_lease(object, now)).collect()
        };
        let snapshot_number = renewals.iter().flatten().copied().max().unwrap_or_default();
        let is_confirmed = || history.objects.lock().is_snapshot_confirmed(snapshot_number);
        if !is_confirmed() {
            self.request_commit();
            self.wait_until(is_confirmed).await?;
        }
        match renewals.iter().position(Option::is_none) {
            Some(index) => Err(format_error!(
                SegmentUnavailable,
                "the lease on {} has expired",
                crate::format::format_object_key(self.id, objects[index])
            )),
            None => Ok(()),
        }
    }
}
