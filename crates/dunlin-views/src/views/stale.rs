//! What a search gets of a shard whose owner gives no view: nothing, or cached views if it allows stale results.
//!
//! Invariant: a cached view is used only if its sequence number is at least the session's for its index, and is then
//! labelled. A stale view advances the session for its index only.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Error, SequenceNumber, SessionToken, ShardId, format_error};
use dunlin_protocol::{IndexMetadata, ViewRequirement};

use super::{CachedView, SnapshotPart, SnapshotRequest, VIEW_SPANS, ViewCache};

/// How long a search that has a cached view of each index waits for the owner's newer one. It outlasts a failover.
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces `OWNER_TIMEOUT` once the shard has given no confirmed view for that long.
const OUTAGE_OWNER_TIMEOUT: Duration = Duration::from_millis(100);

/// Adds one shard's `parts` to `token`. Those that its owner gave are at `owner_sequence`.
pub(super) fn record_sequences(
    token: &mut SessionToken,
    indexes: &[Arc<IndexMetadata>],
    owner_sequence: SequenceNumber,
    parts: &[SnapshotPart],
) {
    for part in parts {
        let sequence = part.cached_sequence.unwrap_or(owner_sequence);
        match part.stale_age {
            Some(_) => token.advance_index(part.shard, indexes[part.index as usize].uuid, sequence),
            None => token.advance_shard(part.shard, sequence),
        }
    }
}

impl ViewCache {
    /// The newest cached view of `index` on `shard` that covers the time range and the session of `request`.
    fn find_cached_view(
        &self,
        shard: ShardId,
        index: &IndexMetadata,
        request: &SnapshotRequest<'_>,
    ) -> Option<CachedView> {
        (0..=VIEW_SPANS.len())
            .filter_map(|span_number| self.views.get(&(shard, index.uuid, span_number)))
            .filter(|view| view.start_time <= request.start_time)
            .max_by_key(|view| (view.sequence, view.check_time))
            .filter(|view| {
                view.sequence >= request.session.get_index_sequence(shard, index.uuid)
                    && view.metadata_version <= index.version
            })
    }

    /// How long a search that has cached views of `shard` waits for its owner.
    pub(super) fn get_owner_timeout(&self, shard: ShardId) -> Duration {
        let is_outage = self.checker.get_outage_duration(shard) >= OWNER_TIMEOUT;
        if is_outage { OUTAGE_OWNER_TIMEOUT } else { OWNER_TIMEOUT }
    }

    /// Completes, with the cause, when the search should use cached views instead of waiting for the owner.
    pub(super) async fn wait_for_cached_fallback(
        &self,
        shard: ShardId,
        indexes: &[u32],
        request: &SnapshotRequest<'_>,
    ) -> Error {
        let timeout = self.get_owner_timeout(shard);
        let start_time = self.environment.get_monotonic_time();
        self.environment.sleep(timeout).await;
        let is_cached =
            |index: &u32| self.find_cached_view(shard, &request.indexes[*index as usize], request);
        if !indexes.iter().all(|index| is_cached(index).is_some()) {
            return std::future::pending().await;
        }
        let error = format_error!(Unavailable, "its owner did not answer within {timeout:?}");
        self.checker.begin_outage(shard, start_time, &error);
        error
    }

    /// The parts of `indexes` after the check of `shard` has failed with `error`.
    pub(super) fn create_fallback_parts(
        &self,
        shard: ShardId,
        indexes: &[u32],
        request: &SnapshotRequest<'_>,
        error: &Error,
    ) -> Vec<SnapshotPart> {
        let allows_stale = request.requirement == ViewRequirement::Available && error.kind.is_transient();
        let now = self.environment.get_monotonic_time();
        let create_part = |&index: &u32| {
            let empty_part = SnapshotPart::from_failure(index, shard, error);
            let view =
                allows_stale.then(|| self.find_cached_view(shard, &request.indexes[index as usize], request));
            let Some(view) = view.flatten() else { return empty_part };
            SnapshotPart {
                segments: view.segments,
                first_values: view.first_values,
                failure: None,
                stale_age: Some(now - view.check_time),
                cached_sequence: Some(view.sequence),
                ..empty_part
            }
        };
        indexes.iter().map(create_part).collect()
    }
}
