//! Removes the paths that expiries and deletions have left without a row. See `journal/stored-field-types.md`.
//!
//! Invariants: a path is marked as unused only if no footer of a current segment has it, and recording a row clears the mark. It is
//! removed once it has had no row for `path_review_delay`, and the index's other shards have committed its kind.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, HashSet, IndexUuid, Result, SegmentId, SequenceNumber, format_error};
use dunlin_schema::{FirstValues, TIMESTAMP_FIELD, UnlistedPaths};
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use super::Shard;
use crate::migration::Seeding;
use crate::segment_storage::PinnedSegment;
use crate::state::first_values::add_delay;
use crate::state::index::LiveSegment;

/// The footers that one review reads at once.
const BATCH_SEGMENT_COUNT: usize = 16;
const CONCURRENT_REVIEW_COUNT: usize = 2;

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
                            self.state.lock().schedule_path_review(uuid, None);
                        }
                    }
                }
            }
        }
    }

    /// Reads footers until it has seen every path of the table, and otherwise marks or removes the unseen ones. It begins with
    /// `previous_sources`, and returns those for the next review if they would save reads.
    async fn review_paths(
        self: &Arc<Self>,
        uuid: IndexUuid,
        previous_sources: HashSet<SegmentId>,
    ) -> Result<Option<HashSet<SegmentId>>> {
        let Some((kinds, removal_count, removal_time)) = (self.lock_served_state()?.get_writable_index(uuid))
            .map(|index| {
                (index.first_values.get_kinds().clone(), index.table.removal_count, index.table.removal_time)
            })
        else {
            return Ok(None);
        };
        let mut unseen_paths = BTreeSet::from_iter(kinds.list_paths().map(|(path, _)| path));
        let (mut read_ids, mut sources) = (HashSet::<SegmentId>::default(), HashSet::default());
        let (mut unlisted_paths, mut guard) = (UnlistedPaths::None, None);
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
                        if kinds.find_kind(column.path).is_none() {
                            unlisted_paths = unlisted_paths.max(UnlistedPaths::from_path(column.path));
                        }
                    }
                    tokio::task::yield_now().await;
                }
                read_ids.extend(batch);
                if unseen_paths.is_empty() {
                    break;
                }
            }
        }
        let now = self.node.clock.get_arrival_time();
        let quiet_time = removal_time.map(|time| add_delay(time, self.node.config.path_review_delay));
        let due_values = {
            let mut state = self.lock_served_state()?;
            let Some(index) = state.get_writable_index(uuid) else { return Ok(None) };
            // A path that was already marked has had no row since the last review's `quiet_time` was set.
            let is_quiet =
                index.table.removal_count == removal_count && quiet_time.is_some_and(|time| time <= now);
            let due_values = index.first_values.convert_values(|path, value| {
                let is_due = unseen_paths.contains(path) && (is_quiet || value.kind.is_unused);
                (is_due && !value.kind.is_provisional).then_some(value)
            });
            if !unseen_paths.is_empty() {
                let marked_values = index.first_values.list_values().map(|(path, mut value)| {
                    value.kind.is_unused = unseen_paths.contains(path);
                    (path, value)
                });
                let unlisted_paths = unlisted_paths.min(index.first_values.get_kinds().get_unlisted_paths());
                let values = FirstValues::from_sorted(marked_values, unlisted_paths);
                state.publish_first_values(uuid, &values, now);
                state
                    .indexes
                    .entry(uuid)
                    .and_modify(|index| index.table.scanned_sequence = SequenceNumber::default());
            }
            due_values
        };
        drop(guard);
        let due_count = due_values.get_kinds().count_paths();
        let mut is_complete = true;
        if due_count > 0
            && let Err(error) = self.remove_paths(uuid, due_values).await
        {
            self.node.report_error(format_args!("removing fields of index {uuid}"), &error);
            is_complete = false;
        }
        let mut state = self.lock_served_state()?;
        let Some(index) = state.get_writable_index(uuid) else { return Ok(None) };
        if !is_complete || index.table.removal_count != removal_count {
            state.schedule_path_review(uuid, None)
        } else if due_count < unseen_paths.len() {
            state.schedule_path_review(uuid, quiet_time.filter(|&time| time > now))
        } else {
            state.end_path_review(uuid)
        }
        Ok((sources.len() < read_ids.len()
            && (read_ids.len() > BATCH_SEGMENT_COUNT || !previous_sources.is_empty()))
        .then_some(sources))
    }

    /// Removes the paths of `due_values` that are still unused. In a full table, the most frequent unlisted paths replace them.
    async fn remove_paths(self: &Arc<Self>, uuid: IndexUuid, due_values: FirstValues) -> Result<()> {
        self.replicate_decisions(uuid, due_values.clone()).await?;
        let sample = match self.may_omit_short_paths(uuid) {
            true => Some(self.sample_index(uuid, &[]).await?),
            false => None,
        };
        self.scan_buffers(vec![uuid]).await?;
        let mut state = self.lock_served_state()?;
        let Some(index) = state.get_writable_index(uuid) else { return Ok(()) };
        if !state.table_work.allows_removal(index) {
            return Err(format_error!(
                Overloaded,
                "the field types of the index's key exceed the node's budget"
            ));
        }
        let mut values = index.first_values.convert_values(|path, value| {
            (!value.kind.is_unused || due_values.get_kinds().find_kind(path).is_none()).then_some(value)
        });
        if let Some(sample) = &sample {
            values = sample.extend_table(&values, Seeding::Complete, state.table_work.compute_limit(index));
        }
        state.publish_first_values(uuid, &values, self.node.clock.get_arrival_time());
        state.record_unlogged_change(uuid, sample.is_some());
        Ok(())
    }

    fn may_omit_short_paths(&self, uuid: IndexUuid) -> bool {
        self.state
            .lock()
            .indexes
            .get(&uuid)
            .is_some_and(|index| index.first_values.get_kinds().may_omit_path(""))
    }
}
