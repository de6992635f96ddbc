//! Keeps each index's first values in step with its stored segments. A refresh adds paths, and a review removes those
//! that expiries and deletions have left without a row. See `journal/stored-field-types.md`.
//!
//! Invariants: the table changes only under the index's `publish_lock`. A path is removed only if no footer of a
//! current segment has it, so the table always covers every row of a view.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, HashSet, IndexUuid, Result, SegmentId, SequenceNumber};
use dunlin_schema::{FirstValues, Mapping, TIMESTAMP_FIELD};
use dunlin_segment::record_first_values;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use super::Shard;
use crate::migration::Seeding;
use crate::segment_storage::PinnedSegment;
use crate::state::index::{BufferedWrites, Index, LiveSegment};

/// The footers that one review reads at once.
const BATCH_SEGMENT_COUNT: usize = 16;
const CONCURRENT_REVIEW_COUNT: usize = 2;

/// What a refresh needs of its index to add first values.
pub(super) struct ValueRecorder {
    pub tenant: u64,
    known: FirstValues,
    mapping: Arc<Mapping>,
}

pub(super) struct RecordedValues {
    pub values: FirstValues,
    /// Whether a path may be only in rows that the refresh left out of its segments.
    pub has_superseded_rows: bool,
}

impl ValueRecorder {
    pub(super) fn new(index: &Index) -> Self {
        Self {
            tenant: index.tenant,
            known: index.first_values.clone(),
            mapping: index.settings.mapping.clone(),
        }
    }

    /// Adds the values of those rows of `records` that have one of `sequences`. `None` if that changes nothing.
    pub(super) fn record_rows(
        self,
        records: &[BufferedWrites],
        mut sequences: Vec<SequenceNumber>,
    ) -> Result<Option<RecordedValues>> {
        sequences.sort_unstable();
        sequences.dedup();
        let find_row = |sequence| {
            let record = records.get(records.partition_point(|record| record.last_sequence < sequence))?;
            let row = record.find_row(sequence)?;
            Some((record.get_bytes(&row.source), record.get_arrival_time(row)))
        };
        let values =
            record_first_values(&self.known, &self.mapping, sequences.into_iter().filter_map(find_row))?;
        let has_deletes = |record: &BufferedWrites| !record.get_writes().superseded_rows.is_empty();
        Ok((values != self.known)
            .then(|| RecordedValues { values, has_superseded_rows: records.iter().any(has_deletes) }))
    }
}

impl Shard {
    /// The segments of the index that `is_selected` accepts, with the newest rows first.
    pub(crate) fn list_segment_ids(
        &self,
        uuid: IndexUuid,
        is_selected: impl Fn(&SegmentId) -> bool,
    ) -> Vec<SegmentId> {
        let mut keys: Vec<_> = {
            let state = self.state.lock();
            let segments = state.indexes.get(&uuid).into_iter().flat_map(|index| &index.segments);
            let summaries = segments.map(|live| &live.segment.entry.summary);
            summaries
                .map(|summary| (summary.max_sequence, summary.id))
                .filter(|key| is_selected(&key.1))
                .collect()
        };
        keys.sort_unstable();
        keys.into_iter().rev().map(|(_, id)| id).collect()
    }

    /// Those of `ids` that the index still has.
    pub(crate) fn pin_segments(&self, uuid: IndexUuid, ids: &[SegmentId]) -> Vec<PinnedSegment> {
        let state = self.state.lock();
        let Some(index) = state.indexes.get(&uuid) else { return Vec::new() };
        ids.iter().filter_map(|&id| index.get_segment(id)).map(LiveSegment::pin_segment).collect()
    }

    /// The history must be loaded.
    pub(super) async fn run_path_reviews(self: &Arc<Self>) {
        let node = &self.node;
        // For each index whose last review took several batches, the segments in which it found the paths.
        let mut sources_by_index = HashMap::<IndexUuid, HashSet<SegmentId>>::default();
        let mut interval = Duration::ZERO;
        self.wait_for_time(self.serving_time).await;
        loop {
            node.environment.sleep(std::mem::replace(&mut interval, node.config.maintenance_interval)).await;
            let uuids = {
                let mut state = self.state.lock();
                sources_by_index.retain(|uuid, _| state.indexes.contains_key(uuid));
                state.list_due_path_reviews(node.clock.get_arrival_time(), node.config.path_review_delay)
            };
            let start_review = |uuid| {
                let sources = sources_by_index.remove(&uuid).unwrap_or_default();
                async move { (uuid, self.review_paths(uuid, sources).await) }
            };
            let reviews = stream::iter(uuids).map(start_review).buffer_unordered(CONCURRENT_REVIEW_COUNT);
            // A store outage or a release fails every review of a round.
            let mut has_transient_error = false;
            for (uuid, result) in reviews.collect::<Vec<_>>().await {
                match result {
                    Ok(sources) => sources_by_index.extend(sources.map(|sources| (uuid, sources))),
                    Err(error)
                        if error.kind.is_transient() && std::mem::replace(&mut has_transient_error, true) => {
                    }
                    Err(error) => {
                        node.report_error(format_args!("reviewing the fields of index {uuid}"), &error);
                        if !error.kind.is_transient() {
                            self.state.lock().restart_path_review(uuid);
                        }
                    }
                }
            }
        }
    }

    /// Reads footers until it has seen every path of the table, and otherwise removes the unseen ones. It begins with
    /// `previous_sources`, and returns those for the next review if they would save reads.
    async fn review_paths(
        self: &Arc<Self>,
        uuid: IndexUuid,
        previous_sources: HashSet<SegmentId>,
    ) -> Result<Option<HashSet<SegmentId>>> {
        self.seed_all_segments(uuid).await?;
        let Some((kinds, removal_count)) = self
            .lock_served_state()?
            .get_writable_index(uuid)
            .map(|index| (index.first_values.get_kinds().clone(), index.removal_count))
        else {
            return Ok(None);
        };
        let mut unseen_paths = BTreeSet::from_iter(kinds.list_paths().map(|(path, _)| path));
        let (mut read_ids, mut sources) = (HashSet::<SegmentId>::default(), HashSet::default());
        let (mut has_unlisted_paths, mut guard) = (false, None);
        while !unseen_paths.is_empty() {
            let mut ids = self.list_segment_ids(uuid, |id| !read_ids.contains(id));
            // Refreshes and merges add segments meanwhile. The last few are in memory, and are read under the lock.
            if guard.is_none() && (ids.is_empty() || !read_ids.is_empty() && ids.len() <= BATCH_SEGMENT_COUNT)
            {
                guard = Some(self.lock_index(uuid).await);
                continue;
            } else if ids.is_empty() {
                break;
            }
            ids.sort_by_key(|id| !previous_sources.contains(id));
            for batch in ids.chunks(BATCH_SEGMENT_COUNT) {
                let segments = self.pin_segments(uuid, batch);
                let reads =
                    segments.iter().map(|segment| self.node.segments.open_background_reader(&segment.entry));
                for reader in try_join_all(reads).await? {
                    for column in reader.list_columns().filter(|column| column.path != TIMESTAMP_FIELD) {
                        if unseen_paths.remove(column.path) {
                            sources.insert(reader.get_summary().id);
                        }
                        has_unlisted_paths = has_unlisted_paths || kinds.find_kind(column.path).is_none();
                    }
                    tokio::task::yield_now().await;
                }
                read_ids.extend(batch);
                if unseen_paths.is_empty() {
                    break;
                }
            }
        }
        let mut state = self.lock_served_state()?;
        let Some(index) = state.get_writable_index(uuid) else { return Ok(None) };
        let has_lost_rows = index.removal_count != removal_count;
        if !unseen_paths.is_empty() {
            let is_truncated = index.first_values.get_kinds().is_truncated() && has_unlisted_paths;
            let values = index.first_values.retain_paths(|path| !unseen_paths.contains(path), is_truncated);
            state.publish_first_values(uuid, values, Seeding::Complete);
        }
        if has_lost_rows {
            state.restart_path_review(uuid)
        } else {
            state.end_path_review(uuid)
        }
        Ok((sources.len() < read_ids.len()
            && (read_ids.len() > BATCH_SEGMENT_COUNT || !previous_sources.is_empty()))
        .then_some(sources))
    }
}
