//! Decides when a segment is rewritten without its deleted rows. See `journal/expunging-deletes.md`.
//!
//! Invariant: every segment with a deleted row gets an expunge time, which never increases. It is committed, so a
//! change of owner does not restart the wait. From that time on, the merge policy rewrites the segment.

use std::sync::Arc;

use dunlin_core::{IndexUuid, Result, SegmentId, Timestamp};

use super::Shard;
use super::refresh::Urgency;
use crate::format::entry::Key;
use crate::state::ShardState;

fn has_segment(state: &ShardState, (uuid, id): (IndexUuid, SegmentId)) -> bool {
    state.indexes.get(&uuid).is_some_and(|index| index.get_segment(id).is_some())
}

/// Lowers to `time` the expunge times of the segments of `indexes` that have deleted rows, and returns those segments.
fn lower_expunge_times(
    state: &mut ShardState,
    indexes: &[IndexUuid],
    time: Timestamp,
) -> Vec<(IndexUuid, SegmentId)> {
    let segments: Vec<_> = indexes
        .iter()
        .filter_map(|uuid| state.indexes.get(uuid))
        .flat_map(|index| &index.segments)
        .filter(|live| live.segment.get_deleted_count() > 0)
        .map(|live| (live.segment.index, live.segment.get_id()))
        .collect();
    segments.iter().for_each(|&segment| lower_expunge_time(state, segment, time));
    segments
}

pub(super) fn lower_expunge_time(
    state: &mut ShardState,
    (uuid, id): (IndexUuid, SegmentId),
    time: Timestamp,
) {
    state.merge_candidates.add_index(uuid);
    if state.expunge_times.get(&(uuid, id)).is_none_or(|&current_time| time < current_time) {
        state.expunge_times.insert((uuid, id), time);
        state.changed_keys.insert(Key::ExpungeTime(uuid, id));
        // `changed_keys` alone starts no commit.
        state.changed_segments.insert(id, uuid);
    }
}

impl Shard {
    /// Schedules the new deletes of `indexes` for `expunge_delay` from now, and removes the times of replaced segments.
    pub(super) fn schedule_expunges(&self, state: &mut ShardState, indexes: &[IndexUuid]) {
        let delay = i64::try_from(self.node.config.expunge_delay.as_nanos()).unwrap_or(i64::MAX);
        lower_expunge_times(state, indexes, self.node.clock.get_arrival_time().saturating_add(delay));
        let replaced_segments: Vec<_> =
            state.expunge_times.keys().copied().filter(|&segment| !has_segment(state, segment)).collect();
        for (uuid, id) in replaced_segments {
            state.expunge_times.remove(&(uuid, id));
            state.changed_keys.insert(Key::ExpungeTime(uuid, id));
        }
    }

    /// Returns once no committed segment of `indexes` has a row whose deletion was acknowledged before the call.
    pub(crate) async fn expunge_deletes(self: &Arc<Self>, indexes: &[IndexUuid]) -> Result<()> {
        let history = self.wait_for_history().await?;
        self.reveal_acknowledged_writes(
            self.find_index_tenant(indexes.first().copied()),
            self.node.get_time(),
        )
        .await?;
        for &uuid in indexes {
            let has_buffered_deletes = self
                .state
                .lock()
                .indexes
                .get(&uuid)
                .is_some_and(|index| !index.buffer.superseded_sequences.is_empty());
            if has_buffered_deletes {
                self.refresh_index(uuid, Urgency::Request).await?;
            }
        }
        // A merge that started before a delete copies the deleted row, so its output needs the second round.
        for _ in 0..2 {
            let segments = lower_expunge_times(&mut *self.lock_served_state()?, indexes, Timestamp::MIN);
            self.merges.request_planning();
            self.wait_until(|| {
                let state = self.state.lock();
                !segments.iter().any(|&segment| has_segment(&state, segment))
            })
            .await?;
        }
        let snapshot_number = {
            let state = self.lock_served_state()?;
            history.objects.lock().get_snapshot_count() + u64::from(!state.changed_segments.is_empty())
        };
        self.wait_until(|| history.objects.lock().is_snapshot_confirmed(snapshot_number)).await
    }
}
