//! Both sides of the calls that read and change a scroll's state on its holders, and ask whether they still hold it.

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use futures::future::join_all;

use crate::SearchClient;
use crate::holder_lookup::{HolderLookup, MAX_SUCCESSOR_COUNT};
use crate::messages::{
    CopyStatus, FindPointInTimeRequest, ScrollOperation, ScrollStateRequest, ScrollStateResponse,
};
use crate::node::SearcherNode;
use crate::peers::{AttemptError, PingRequest};
use crate::pinned::PointInTimeId;
use crate::point_in_time::create_missing_error;
use crate::scroll_state::{ScrollState, ScrollValueKey};

/// Per holder, over the scrolls of one tenant.
const MAX_TENANT_STATE_BYTES: usize = 64 << 20;
/// Per holder.
const MAX_STATE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PointInTimeStatus {
    /// It is held, or a searcher that may hold it does not answer.
    Open,
    /// Its holders report that it has expired or was closed.
    Closed,
    /// No member holds it, but a holder has left the cluster and may rejoin with it.
    Unreachable,
}

impl SearcherNode {
    pub(crate) fn serve_scroll_state(&self, request: ScrollStateRequest) -> Result<ScrollStateResponse> {
        let ScrollStateRequest { number, operation } = request;
        let mut points_in_time = self.points_in_time.lock();
        let held = points_in_time.get(&number).ok_or_else(|| create_missing_error(number))?;
        let (mut state, mut read_value) = (held.scroll_state.clone(), None);
        let is_write = matches!(operation, ScrollOperation::Write { .. });
        let is_replaced = matches!(operation, ScrollOperation::Read(key) if state.is_replaced(key));
        match operation {
            ScrollOperation::Read(key) => read_value = state.values.get(&key).cloned(),
            ScrollOperation::AddFirstIdUses(count) => {
                state.first_id_use_count = state.first_id_use_count.saturating_add(count)
            }
            ScrollOperation::Write { tenant, key, value } => {
                state.tenant = tenant;
                state.insert_value(key, value);
                let others = points_in_time.iter().filter(|(other, _)| **other != number);
                let states = others.map(|(_, held)| &held.scroll_state).chain([&state]);
                let total_bytes: usize = states.clone().map(ScrollState::count_bytes).sum();
                let tenant_bytes: usize =
                    states.filter(|other| other.tenant == state.tenant).map(ScrollState::count_bytes).sum();
                let is_growing = state.count_bytes() > held.scroll_state.count_bytes();
                if is_growing && (tenant_bytes > MAX_TENANT_STATE_BYTES || total_bytes > MAX_STATE_BYTES) {
                    return Err(format_error!(
                        Overloaded,
                        "the searches of open scrolls exceed {MAX_TENANT_STATE_BYTES} bytes for these credentials \
                         or {MAX_STATE_BYTES} bytes on one searcher; close some"
                    ));
                }
            }
        }
        let response = ScrollStateResponse {
            value: read_value,
            is_replaced,
            first_id_use_count: state.first_id_use_count,
        };
        points_in_time.entry(number).and_modify(|held| {
            held.scroll_state = state;
            held.write_count += u64::from(is_write);
        });
        Ok(response)
    }
}

impl SearchClient {
    /// Stores `value` on the holders of the point in time `id`. It counts against the limit of `tenant`.
    pub async fn write_scroll_value(
        &self,
        id: &str,
        tenant: Option<String>,
        key: ScrollValueKey,
        value: Bytes,
    ) -> Result<()> {
        self.send_scroll_operation(id, ScrollOperation::Write { tenant, key, value }).await.map(drop)
    }

    /// Returns `None` for a position that two later ones have replaced.
    pub async fn read_scroll_value(&self, id: &str, key: ScrollValueKey) -> Result<Option<Bytes>> {
        let responses = self.send_scroll_operation(id, ScrollOperation::Read(key)).await?;
        let is_replaced = responses.iter().any(|response| response.is_replaced);
        let value = responses.into_iter().find_map(|response| response.value);
        // The holders that answered may have missed the write.
        if value.is_none() && !is_replaced && self.has_unreachable_searcher(id).await? {
            return Err(format_error!(
                Unavailable,
                "a searcher that may hold the scroll's state does not answer"
            ));
        }
        Ok(value)
    }

    async fn has_unreachable_searcher(&self, id: &str) -> Result<bool> {
        let members = self.list_possible_holders(&PointInTimeId::decode(id)?);
        let pings = members
            .iter()
            .take(MAX_SUCCESSOR_COUNT)
            .map(|member| self.peers.call_unless_unresponsive(member, &PingRequest));
        Ok(self.departures.has_recent_departure() || join_all(pings).await.contains(&None))
    }

    /// Adds `count` to the number of pages that were returned for the scroll's first id, and returns the sum.
    pub async fn add_first_id_uses(&self, id: &str, count: u32) -> Result<u32> {
        let responses = self.send_scroll_operation(id, ScrollOperation::AddFirstIdUses(count)).await?;
        Ok(responses.iter().map(|response| response.first_id_use_count).max().unwrap_or(0))
    }

    /// Returns the responses of the reachable holders, of which there is at least one. Fails if any refuses.
    async fn send_scroll_operation(
        &self,
        id: &str,
        operation: ScrollOperation,
    ) -> Result<Vec<ScrollStateResponse>> {
        let id = PointInTimeId::decode(id)?;
        let request = ScrollStateRequest { number: id.number, operation };
        let attempt = async || {
            let holders = self.locate_holders(&id).await?;
            let calls = holders.iter().map(|holder| self.peers.call_unless_unresponsive(holder, &request));
            let responses = join_all(calls).await.into_iter().flatten().collect::<Result<Vec<_>>>()?;
            if responses.is_empty() {
                let error = format_error!(Unavailable, "no holder of the point in time answers");
                return Err(AttemptError::Transport(error));
            }
            Ok(responses)
        };
        self.retry_until_answered(attempt).await
    }

    /// Neither extends nor closes the point in time.
    pub async fn fetch_point_in_time_status(&self, id: &str) -> Result<PointInTimeStatus> {
        let id = PointInTimeId::decode(id)?;
        let request = FindPointInTimeRequest { number: id.number };
        for holder in self.list_members(&id.holders) {
            let status = self.peers.call_unless_unresponsive(&holder, &request).await;
            if status.is_none_or(|status| status == CopyStatus::Held) {
                return Ok(PointInTimeStatus::Open);
            }
        }
        Ok(match self.find_holders(&id).await {
            HolderLookup::Found(_) | HolderLookup::Unanswered => PointInTimeStatus::Open,
            HolderLookup::Ended => PointInTimeStatus::Closed,
            HolderLookup::Absent => PointInTimeStatus::Unreachable,
        })
    }

    /// Whether a search of the point in time would fail with `NotFound`. If so, a holder that rejoins is told to close it.
    pub async fn confirm_point_in_time_loss(&self, id: &str) -> Result<bool> {
        let lookup = self.locate_holders(&PointInTimeId::decode(id)?).await;
        Ok(matches!(lookup, Err(AttemptError::Refused(_))))
    }
}
