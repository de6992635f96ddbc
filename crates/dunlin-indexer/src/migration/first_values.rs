//! Gives first values, once, to an index that release 0.4.0 or an earlier one stored.
//!
//! Those releases read a field by all its live values: quoted numbers beside plain ones were numbers. Each path gets the
//! kind that keeps that reading for most of a sample of its values. A takeover waits for none of this. An index's first
//! view waits until the sample of its newest segments is committed, and the others are read in the background.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{ErrorKind, HashSet, IndexUuid, Result, SegmentId};
use dunlin_schema::{
    FieldKinds, FirstValue, FirstValues, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, Mapping, PathKind,
    TIMESTAMP_FIELD, ValueKind,
};
use dunlin_segment::{
    ChunkSource, ColumnId, ReadResult, SegmentReader, ValueType, classify_string, load_detection_format,
};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::format::entry::decode_deleted_rows;
use crate::segment_storage::PinnedSegment;
use crate::shard::Shard;

/// The segments that are sampled together.
const SAMPLE_SEGMENT_COUNT: usize = 8;
/// Of one column of one segment.
const SAMPLE_VALUE_COUNT: usize = 256;
const CONCURRENT_INDEX_COUNT: usize = 64;
/// If shards disagree about a path, the kind that is earlier here wins, as does any of them over a value that arrived
/// after the upgrade. Its position takes the place of the arrival time.
const PRECEDENCE: [ValueKind; 9] = [
    ValueKind::Date,
    ValueKind::FormattedDate,
    ValueKind::Float,
    ValueKind::Integer,
    ValueKind::Boolean,
    ValueKind::Text,
    ValueKind::QuotedFloat,
    ValueKind::QuotedInteger,
    ValueKind::Placeholder,
];

/// How much of an index its first values cover. Variants are stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Seeding {
    /// Only the rows that this release has built. No view is served.
    Pending,
    /// Also the newest segments. Views list the table as truncated.
    Partial,
    #[default]
    Complete,
}

/// The number of sampled values of each kind, by its discriminant.
type KindCounts = [usize; ValueKind::ALL.len()];

#[derive(Default)]
struct Sample {
    counts_by_path: BTreeMap<String, KindCounts>,
    /// Whether the segments may have other new paths.
    is_truncated: bool,
}

impl Sample {
    fn add_counts(&mut self, path: String, counts: KindCounts) {
        let totals = self.counts_by_path.entry(path).or_default();
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
}

fn choose_first_value(counts: &KindCounts) -> FirstValue {
    let count_values = |kinds: &[ValueKind]| kinds.iter().map(|&kind| counts[kind as usize]).sum::<usize>();
    let present_kinds = PRECEDENCE.into_iter().filter(|&kind| counts[kind as usize] > 0);
    let quoted_count = count_values(&[ValueKind::QuotedFloat, ValueKind::QuotedInteger]);
    let number_count = count_values(&[ValueKind::Float, ValueKind::Integer]);
    let count_fitting_values = |kind: &ValueKind| match kind {
        ValueKind::Date | ValueKind::FormattedDate => {
            count_values(&[ValueKind::Date, ValueKind::FormattedDate])
        }
        ValueKind::Float | ValueKind::Integer => number_count + quoted_count,
        ValueKind::Boolean => count_values(&[ValueKind::Boolean]),
        ValueKind::Placeholder => 0,
        _ => count_values(&[ValueKind::Text]) + if number_count == 0 { quoted_count } else { 0 },
    };
    // Of equal elements, `max_by_key` returns the last.
    let first =
        present_kinds.clone().rev().max_by_key(count_fitting_values).unwrap_or(ValueKind::Placeholder);
    let json_types = present_kinds.fold(first.get_json_type(), |types, kind| types | kind.get_json_type());
    let arrival_time = PRECEDENCE.iter().take_while(|&&kind| kind != first).count() as i64;
    FirstValue { kind: PathKind { first, json_types }, arrival_time }
}

/// Counts the newest live values of one column.
fn sample_column(
    reader: &SegmentReader,
    source: &dyn ChunkSource,
    (path, column, value_type): &(String, ColumnId, ValueType),
    deleted_rows: &RoaringBitmap,
    mapping: &Mapping,
) -> ReadResult<KindCounts> {
    let (mut counts, mut buffer) = (KindCounts::default(), Vec::new());
    let format = load_detection_format(mapping, path);
    for group in (0..reader.get_group_count()).rev().map(|index| reader.get_group(index, source)) {
        let (strings, numbers) = match value_type {
            ValueType::String => (group.read_strings(*column)?, None),
            _ => (None, group.read_numbers(*column)?),
        };
        let string_index = strings.as_ref().map(|strings| strings.get_value_index());
        let Some(value_index) = string_index.or(numbers.as_ref().map(|numbers| numbers.get_value_index()))
        else {
            continue;
        };
        let mut rows = value_index.match_exists();
        rows.retain(|row| deleted_rows.is_empty() || !deleted_rows.contains(group.get_first_row() + row));
        let row_count = rows.count_ones() as usize;
        let step = row_count.div_ceil(SAMPLE_VALUE_COUNT).max(1);
        match &strings {
            None => counts[value_type.get_default_kind() as usize] = row_count,
            Some(strings) => {
                for value in
                    rows.iter().step_by(step).filter_map(|row| value_index.get_value_range(row).next())
                {
                    let text = strings.get_entry(strings.get_ordinal(value), &mut buffer);
                    counts[classify_string(text, format.as_ref()) as usize] += step;
                }
            }
        }
        if row_count > 0 {
            break;
        }
    }
    Ok(counts)
}

impl Shard {
    fn get_seeding(&self, uuid: IndexUuid) -> Seeding {
        self.state.lock().indexes.get(&uuid).map_or(Seeding::Complete, |index| index.seeding)
    }

    /// Samples the paths of `segment` that `known_kinds` lacks.
    async fn sample_segment(
        &self,
        segment: &PinnedSegment,
        known_kinds: &FieldKinds,
        mapping: &Mapping,
    ) -> Result<Sample> {
        let _permit = self.node.segments.acquire_sampling_permit(&segment.entry).await;
        let deleted_rows = decode_deleted_rows(&segment.entry)?;
        let mut segment = self.node.segments.open_uncached_segment(&segment.entry).await?;
        let (mut columns, mut sample) = (Vec::new(), Sample::default());
        let free_count = MAX_STORED_PATH_COUNT.saturating_sub(known_kinds.count_paths());
        for column in segment.get_reader().list_columns() {
            if column.path == TIMESTAMP_FIELD || known_kinds.find_kind(column.path).is_some() {
                continue;
            }
            match columns.len() < free_count && column.path.len() <= MAX_STORED_PATH_BYTES {
                true => columns.push((column.path.to_owned(), column.id, column.value_type)),
                false => sample.is_truncated = true,
            }
        }
        let reads = segment.run_reads(&columns, |reader, source, column| {
            sample_column(reader, source, column, &deleted_rows, mapping)
        });
        let counts = reads.await?;
        columns.into_iter().zip(counts).for_each(|((path, ..), counts)| sample.add_counts(path, counts));
        Ok(sample)
    }

    /// Adds the paths of the segments `ids` to the index's first values, and raises its state to `seeding`.
    async fn seed_segments(&self, uuid: IndexUuid, ids: &[SegmentId], seeding: Seeding) -> Result<()> {
        let (known_kinds, mapping) = match self.state.lock().indexes.get(&uuid) {
            Some(index) if index.seeding == Seeding::Pending => {
                (FieldKinds::get_empty(), index.settings.mapping.clone())
            }
            Some(index) => (index.first_values.get_kinds().clone(), index.settings.mapping.clone()),
            None => return Ok(()),
        };
        let (segments, mut total) = (self.pin_segments(uuid, ids), Sample::default());
        // A merge has replaced the others.
        let seeding = if segments.len() == ids.len() { seeding } else { Seeding::Partial };
        for result in
            join_all(segments.iter().map(|segment| self.sample_segment(segment, &known_kinds, &mapping)))
                .await
        {
            let sample = match result {
                // Searches that do not read a damaged segment must still succeed.
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    Sample { is_truncated: true, ..Sample::default() }
                }
                result => result?,
            };
            total.is_truncated |= sample.is_truncated;
            sample.counts_by_path.into_iter().for_each(|(path, counts)| total.add_counts(path, counts));
        }
        let values =
            total.counts_by_path.iter().map(|(path, counts)| (path.as_str(), choose_first_value(counts)));
        let seeded = FirstValues::default().record_values(values);
        let _guard = self.lock_index(uuid).await;
        let mut state = self.lock_served_state()?;
        let Some(index) = state.indexes.get(&uuid) else { return Ok(()) };
        // A kind that a view has had stays.
        let (earlier, later) = match index.seeding {
            Seeding::Pending => (&seeded, &index.first_values),
            _ => (&index.first_values, &seeded),
        };
        let mut values = earlier.record_values(later.list_values());
        if total.is_truncated || later.get_kinds().is_truncated() {
            values = values.retain_paths(|_| true, true);
        }
        if values != index.first_values || seeding > index.seeding {
            let seeding = seeding.max(index.seeding);
            state.publish_first_values(uuid, values, seeding);
        }
        Ok(())
    }

    /// Returns once each of `uuids` has first values that a successor would keep.
    pub(crate) async fn seed_for_view(self: &Arc<Self>, uuids: &[IndexUuid]) -> Result<()> {
        self.seed_newest_segments(uuids).await?;
        let is_committed = || {
            let state = self.state.lock();
            !uuids.iter().filter_map(|uuid| state.indexes.get(uuid)).any(|index| index.has_uncommitted_seed)
        };
        if is_committed() {
            return Ok(());
        }
        self.state.lock().uncommitted_seeds.is_awaited = true;
        self.request_commit();
        self.wait_until(is_committed).await
    }

    /// Ends [`Seeding::Pending`] for each of `uuids`.
    async fn seed_newest_segments(self: &Arc<Self>, uuids: &[IndexUuid]) -> Result<()> {
        let pending_uuids = {
            let state = self.state.lock();
            let is_pending = |uuid: &IndexUuid| {
                state.indexes.get(uuid).is_some_and(|index| index.seeding == Seeding::Pending)
            };
            Vec::from_iter(uuids.iter().copied().filter(is_pending))
        };
        let seed_index = |uuid| async move {
            // Concurrent views of one index read its sample once.
            let lock = self.seeding_locks.lock().entry(uuid).or_default().clone();
            let _guard = lock.lock().await;
            if self.get_seeding(uuid) == Seeding::Pending {
                let has_history = self.has_history();
                let mut ids = self.list_segment_ids(uuid, |_| true);
                let is_complete = has_history && ids.len() <= SAMPLE_SEGMENT_COUNT;
                ids.truncate(SAMPLE_SEGMENT_COUNT);
                self.seed_segments(
                    uuid,
                    &ids,
                    if is_complete { Seeding::Complete } else { Seeding::Partial },
                )
                .await?;
            }
            self.seeding_locks.lock().remove(&uuid);
            Ok(())
        };
        stream::iter(pending_uuids)
            .map(seed_index)
            .buffer_unordered(CONCURRENT_INDEX_COUNT)
            .try_collect()
            .await
    }

    /// Brings the index to [`Seeding::Complete`]. The history must be loaded.
    pub(crate) async fn seed_all_segments(self: &Arc<Self>, uuid: IndexUuid) -> Result<()> {
        self.seed_newest_segments(&[uuid]).await?;
        let mut read_ids = HashSet::default();
        while self.get_seeding(uuid) == Seeding::Partial {
            // A refresh records its own rows, but a merge may move rows of an unread segment into a new one.
            if let Some(index) = self.state.lock().indexes.get(&uuid) {
                read_ids.extend(
                    index
                        .segments
                        .iter()
                        .filter(|live| live.is_refresh_output)
                        .map(|live| live.segment.get_id()),
                );
            }
            let ids = self.list_segment_ids(uuid, |id| !read_ids.contains(id));
            let seeding =
                if ids.len() <= SAMPLE_SEGMENT_COUNT { Seeding::Complete } else { Seeding::Partial };
            for batch in ids.chunks(SAMPLE_SEGMENT_COUNT).chain(ids.is_empty().then_some(&[][..])) {
                self.seed_segments(uuid, batch, seeding).await?;
            }
            read_ids.extend(ids);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ValueKind::*;

    use super::*;

    #[test]
    fn chooses_the_kind_that_keeps_the_reading_of_most_values() {
        for (sample, expected) in [
            (&[(QuotedInteger, 9), (Integer, 1), (Placeholder, 50)][..], Integer),
            (&[(QuotedInteger, 9), (QuotedFloat, 1)], QuotedFloat),
            (&[(QuotedInteger, 9), (Text, 1)], Text),
            (&[(Integer, 9), (Float, 1), (Text, 1)], Float),
            (&[(Integer, 1), (Date, 1), (Text, 9)], Text),
            (&[(Date, 1), (Placeholder, 9)], Date),
            (&[(Placeholder, 9)], Placeholder),
            (&[], Placeholder),
        ] {
            let mut counts = KindCounts::default();
            sample.iter().for_each(|&(kind, count)| counts[kind as usize] = count);
            assert_eq!(choose_first_value(&counts).kind.first, expected, "{sample:?}");
        }
    }
}
