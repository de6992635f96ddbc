//! Expires rows individually in a segment that spans more than a retention window, as after the period was lowered.
//!
//! Invariant: a row's period starts at its timestamp or at an upper bound of its arrival, so none expires early. The
//! rows are logged as deleted, and their segment is then rewritten.

use dunlin_core::{IndexUuid, Result, SegmentId, SequenceNumber, Timestamp};
use dunlin_segment::{ChunkSource, ReadResult, SegmentReader};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;

use super::{CONCURRENT_READ_COUNT, GarbageCollector};
use crate::format::arrival_history::ArrivalHistory;
use crate::format::entry::decode_deleted_rows;
use crate::format::record::{IndexWrites, RowAddress};
use crate::merge_policy::get_window_length;
use crate::shard::expunge::lower_expunge_time;
use crate::shard::refresh::Urgency;
use crate::state::index::Index;

/// Of one shard. These records bypass admission.
const MAX_UNCONFIRMED_ROW_COUNT: usize = 8_192;

/// The latest start of a retention period that has ended by `now`.
fn compute_cutoff(index: &Index, now: Timestamp) -> Option<Timestamp> {
    now.checked_sub(i64::try_from(index.settings.retention_seconds?).ok()?.checked_mul(1_000_000_000)?)
}

/// The segments whose first row is half a window past its period, and would pass a whole one before the segment expires.
fn list_due_segments(
    index: &Index,
    arrivals: &ArrivalHistory,
    now: Timestamp,
) -> impl Iterator<Item = (IndexUuid, SegmentId)> {
    let (cutoff, window_length) =
        (compute_cutoff(index, now), get_window_length(index.settings.retention_seconds));
    index.segments.iter().filter(|live| !live.is_expired).filter_map(move |live| {
        let (summary, last_start) = (&live.segment.entry.summary, live.segment.retention_start);
        let cutoff = cutoff.filter(|cutoff| (summary.time_range.start..last_start).contains(cutoff))?;
        let first_start = arrivals
            .get_latest_arrival(summary.min_sequence)
            .max(summary.time_range.start)
            .max(live.scanned_until);
        (last_start.saturating_sub(first_start) > window_length
            && cutoff.saturating_sub(first_start) >= window_length / 2)
            .then_some((index.uuid, summary.id))
    })
}

/// `None` past the last group.
fn read_row_addresses(
    reader: &SegmentReader,
    source: &dyn ChunkSource,
    group_index: usize,
) -> ReadResult<Option<Vec<RowAddress>>> {
    if group_index >= reader.get_group_count() {
        return Ok(None);
    }
    let group = reader.get_group(group_index, source);
    let (timestamps, sequences) = (group.read_timestamps()?, group.read_sequences()?);
    let create_address = |row| RowAddress {
        timestamp: timestamps.get_i64(row),
        sequence: SequenceNumber(sequences.get_i64(row) as u64),
        location: Some((reader.get_summary().id, group.get_first_row() + row)),
    };
    Ok(Some((0..group.get_row_count()).map(create_address).collect()))
}

impl GarbageCollector<'_> {
    pub(super) async fn expire_rows(&self) -> Result<()> {
        let now = self.shard.node.clock.get_expiry_time();
        let segments: Vec<_> = {
            let state = self.shard.state.lock();
            state
                .indexes
                .values()
                .flat_map(|index| list_due_segments(index, &state.arrival_history, now))
                .collect()
        };
        if segments.is_empty() {
            return Ok(());
        }
        let (now, row_permits) =
            (self.confirm_expiry_time(now).await?, Semaphore::new(MAX_UNCONFIRMED_ROW_COUNT));
        let expiries =
            stream::iter(segments).map(|segment| self.expire_segment_rows(segment, now, &row_permits));
        let results: Vec<_> = expiries.buffer_unordered(CONCURRENT_READ_COUNT).collect().await;
        results.into_iter().collect()
    }

    async fn expire_segment_rows(
        &self,
        (uuid, id): (IndexUuid, SegmentId),
        now: Timestamp,
        row_permits: &Semaphore,
    ) -> Result<()> {
        let shard = self.shard;
        let get_inputs = || {
            let state = shard.state.lock();
            let index = state.get_writable_index(uuid)?;
            Some((
                index.get_segment(id)?.pin_segment(),
                compute_cutoff(index, now)?,
                state.arrival_history.clone(),
            ))
        };
        let Some((segment, cutoff, arrivals)) = get_inputs() else { return Ok(()) };
        let deleted_rows = decode_deleted_rows(&segment.entry)?;
        let (mut first_remaining_start, mut has_expired_rows) = (Timestamp::MAX, false);
        for group_index in 0.. {
            // An open segment keeps every chunk that it has read.
            let mut open_segment = shard.node.segments.open_segment(&segment.entry).await?;
            let rows =
                open_segment.run_read(|reader, source| read_row_addresses(reader, source, group_index));
            let Some(mut rows) = rows.await? else { break };
            let is_last_group = rows.last().is_some_and(|row| row.timestamp > cutoff);
            if let Some(row) = rows.last().filter(|_| is_last_group) {
                first_remaining_start = first_remaining_start.min(row.timestamp);
            }
            rows.retain(|row| {
                let start = row.timestamp.max(arrivals.get_latest_arrival(row.sequence));
                if start > cutoff {
                    first_remaining_start = first_remaining_start.min(start);
                }
                start <= cutoff
            });
            has_expired_rows |= !rows.is_empty();
            rows.retain(|row| row.location.is_some_and(|(_, number)| !deleted_rows.contains(number)));
            for rows in rows.chunks(MAX_UNCONFIRMED_ROW_COUNT) {
                let _permit = row_permits.acquire_many(rows.len() as u32).await;
                if !self.log_expired_rows(uuid, rows, cutoff, now).await? {
                    return Ok(());
                }
            }
            if is_last_group {
                break;
            }
        }
        if has_expired_rows {
            shard.wait_for_scheduled_advance(shard.get_durable_sequence()).await?;
            shard.refresh_index(uuid, Urgency::Background).await?;
            lower_expunge_time(&mut shard.state.lock(), (uuid, id), Timestamp::MIN);
            shard.merges.request_planning();
        }
        if let Some(live) =
            shard.state.lock().indexes.get_mut(&uuid).and_then(|index| index.get_segment_mut(id))
        {
            live.scanned_until = first_remaining_start;
        }
        Ok(())
    }

    /// Returns false, and deletes nothing, if the index's period has been raised since `cutoff` was computed.
    async fn log_expired_rows(
        &self,
        uuid: IndexUuid,
        rows: &[RowAddress],
        cutoff: Timestamp,
        now: Timestamp,
    ) -> Result<bool> {
        let mut is_logged = false;
        let write = self.shard.write_metadata(|state, record| {
            let Some(index) =
                state.get_writable_index(uuid).filter(|index| compute_cutoff(index, now) >= Some(cutoff))
            else {
                return;
            };
            let live_rows =
                rows.iter().filter(|row| !index.buffer.superseded_sequences.contains(&row.sequence));
            record.writes.push(IndexWrites {
                index: uuid,
                superseded_rows: live_rows.copied().collect(),
                ..IndexWrites::default()
            });
            is_logged = true;
        });
        write.await.map(|_| is_logged)
    }
}
