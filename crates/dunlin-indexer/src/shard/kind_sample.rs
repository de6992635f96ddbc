//! Finds the paths of an index's stored segments, and estimates how many values of each kind they have.
//!
//! Invariants: the JSON types of a sampled path come from every readable footer. Only the counts come from a sample, in which
//! every row has the same chance.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{HashSet, IndexUuid, Result, SegmentId, SequenceNumber, Timestamp};
use dunlin_schema::{
    Evidence, FieldKinds, FirstValue, FirstValues, JsonTypes, KindCounts, MAX_STORED_PATH_BYTES,
    MAX_STORED_PATH_COUNT, Mapping, PathKind, TIMESTAMP_FIELD, UnlistedPaths, ValueKind,
};
use dunlin_segment::{
    ChunkSource, ColumnId, MissingChunks, ReadResult, SegmentReader, ValueType, classify_string,
    load_detection_format,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::Shard;
use crate::format::entry::decode_deleted_rows;
use crate::migration::Seeding;
use crate::segment_storage::PinnedSegment;

/// The segments of one index whose columns are all sampled. Of the others, only a column with a new path or type is.
const SAMPLE_SEGMENT_COUNT: u64 = 32;
/// Of one column of one segment.
const SAMPLE_GROUP_COUNT: usize = 3;
/// Of one column of one row group.
const SAMPLE_VALUE_COUNT: usize = 256;
/// The earliest values of a path that are compared with the kind that release 0.5.0 chose.
const EARLIEST_VALUE_COUNT: usize = 16;
/// Release 0.5.0 introduced this segment format, so the rows of an older segment precede its choice of a kind.
const TYPED_SEGMENT_FORMAT_VERSION: u16 = 5;
const CONCURRENT_SAMPLE_COUNT: usize = 8;
const CONCURRENT_FOOTER_COUNT: usize = 64;
/// At twice this many paths, a sample keeps the most frequent.
const KEPT_PATH_COUNT: usize = 2 * MAX_STORED_PATH_COUNT;

#[derive(Default)]
struct PathSample {
    counts: KindCounts,
    /// The part of `counts` in rows with a version above 1, whose first arrival is unknown.
    rewritten_counts: KindCounts,
    /// The part of `counts` in segments before `TYPED_SEGMENT_FORMAT_VERSION`.
    old_format_counts: KindCounts,
    json_types: JsonTypes,
    /// Of the sampled values that are no placeholders, in the order of their last write.
    earliest_values: Vec<(SequenceNumber, ValueKind)>,
    /// Likewise, in the order of the start time and the id of their segment, and of their row.
    oldest_values: Vec<((Timestamp, SegmentId, u32), ValueKind)>,
}

/// Keeps the `EARLIEST_VALUE_COUNT` least of `values` and `new_values`, sorted.
fn merge_least_values<T: Ord + Copy>(values: &mut Vec<T>, new_values: &[T]) {
    let mut merged_values = [values.as_slice(), new_values].concat();
    merged_values.sort_unstable();
    merged_values.dedup();
    *values = merged_values[..merged_values.len().min(EARLIEST_VALUE_COUNT)].to_vec();
}

impl PathSample {
    fn add_sample(&mut self, other: &Self) {
        self.counts.add_counts(&other.counts);
        self.rewritten_counts.add_counts(&other.rewritten_counts);
        self.old_format_counts.add_counts(&other.old_format_counts);
        merge_least_values(&mut self.earliest_values, &other.earliest_values);
        merge_least_values(&mut self.oldest_values, &other.oldest_values);
    }

    fn scale_counts(&mut self, factor: f64) {
        for counts in [&mut self.counts, &mut self.rewritten_counts, &mut self.old_format_counts] {
            counts.scale_counts(factor);
        }
    }

    /// Whether the values of `known_kinds` may have preceded those of `majority_kinds`, and only follow them because
    /// their rows were written again.
    fn may_be_reordered(&self, known_kinds: &[ValueKind], majority_kinds: &[ValueKind]) -> bool {
        let (known_count, rewritten_count) =
            (self.counts.count_values(known_kinds), self.rewritten_counts.count_values(known_kinds));
        let rewritten_majority_count = self.rewritten_counts.count_values(majority_kinds);
        let is_only_known_type_all_rewritten = rewritten_count == known_count
            && rewritten_majority_count < self.counts.count_values(majority_kinds);
        // A few rewritten rows among many of their type would not change the decision if they came first.
        let dominates_rewritten_rows = rewritten_count > rewritten_majority_count
            && rewritten_count > known_count.min(EARLIEST_VALUE_COUNT as u64) / 2;
        rewritten_count > self.old_format_counts.count_values(majority_kinds)
            && (is_only_known_type_all_rewritten || dominates_rewritten_rows)
    }

    fn count_values(&self) -> u64 {
        self.counts.count_values(&ValueKind::ALL)
    }

    fn create_value(&self) -> FirstValue {
        let first = self.counts.choose_kind().unwrap_or(ValueKind::Placeholder);
        let kind = PathKind { json_types: self.json_types | self.counts.get_json_types(), ..first.into() };
        FirstValue { kind, evidence: Evidence::Sample(Arc::new(self.counts.clone())) }
    }
}

#[derive(Default)]
pub(crate) struct Sample {
    paths: BTreeMap<String, PathSample>,
    unlisted_paths: UnlistedPaths,
    mapping: Arc<Mapping>,
    /// They are damaged or missing.
    pub unread_segments: Vec<SegmentId>,
}

impl Sample {
    /// Keeps the paths of `known` in any case.
    fn drop_rare_paths(&mut self, known: &FieldKinds) {
        if self.paths.len() < 2 * KEPT_PATH_COUNT {
            return;
        }
        let mut paths = Vec::from_iter(std::mem::take(&mut self.paths));
        paths.sort_by_cached_key(|(path, sample)| {
            (known.find_kind(path).is_none(), std::cmp::Reverse(sample.count_values()), path.len())
        });
        self.paths = paths.into_iter().take(KEPT_PATH_COUNT).collect();
        self.unlisted_paths = UnlistedPaths::Any;
    }

    /// Whether `known`, which release 0.5.0 took from the newest segments, hides the older values of `path`. Text hides none. If
    /// the earliest values lack the type of the `majority`, that may have arrived after the choice.
    fn contradicts_kind(&self, path: &str, known: PathKind, majority: ValueKind) -> bool {
        let detect_type = |kind| {
            self.mapping.detect_type(path, if kind == ValueKind::Float { ValueKind::Integer } else { kind })
        };
        let Some(sample @ PathSample { counts, earliest_values, oldest_values, .. }) = self.paths.get(path)
        else {
            return false;
        };
        let (known_type, majority_type) = (detect_type(known.first), detect_type(majority));
        let [known_kinds, majority_kinds] = [known_type, majority_type]
            .map(|name| Vec::from_iter(ValueKind::ALL.into_iter().filter(|&kind| detect_type(kind) == name)));
        // 0.5.0 recorded the JSON type of every value that it stored, so values of another type precede its choice.
        if known.json_types.contains(majority.get_json_type())
            && sample.may_be_reordered(&known_kinds, &majority_kinds)
        {
            return false;
        }
        let known_count = counts.count_values(&known_kinds);
        // An update changes the order by sequence number, and a backfill the order by time, so both must agree.
        let orders = [
            Vec::from_iter(earliest_values.iter().map(|&(_, kind)| detect_type(kind))),
            Vec::from_iter(oldest_values.iter().map(|&(_, kind)| detect_type(kind))),
        ];
        orders.iter().all(|earliest_types| {
            let count_earliest =
                |name| earliest_types.iter().filter(|&&earliest_type| earliest_type == name).count();
            match (known_type, majority_type) {
                ("string", _) => false,
                // The dates were deleted or have expired. A date field reads the remaining numbers as epoch times.
                ("date", "long") if known_count == 0 => false,
                // A few early values of the known type do not show that it was chosen from them, if it also has later ones.
                (_, "string")
                    if 2 * count_earliest(majority_type) > earliest_types.len()
                        && known_count > count_earliest(known_type) as u64 =>
                {
                    true
                }
                _ => earliest_types.first() == Some(&majority_type),
            }
        })
    }

    /// Adds the sample to `table`, which is in the state `seeding`. A kind that a view may have had stays, unless release 0.5.0
    /// sampled it. If not all paths fit, the most frequent do, and they displace those that it chose by their names.
    pub(crate) fn extend_table(
        &self,
        table: &FirstValues,
        seeding: Seeding,
        max_bytes: usize,
    ) -> FirstValues {
        let mut values = BTreeMap::new();
        for (path, known) in table.list_values() {
            let lacks_counts = known.evidence == Evidence::Sample(Arc::default());
            let is_kept = seeding != Seeding::Pending && !lacks_counts;
            let value = match self.paths.get(path).map(PathSample::create_value) {
                None => known,
                Some(sampled) if seeding == Seeding::Pending => known.merge_with(sampled),
                Some(sampled) if lacks_counts => {
                    let kind = match self.contradicts_kind(path, known.kind, sampled.kind.first) {
                        true => sampled.kind.combine_with_later(known.kind),
                        false => known.kind.combine_with_later(sampled.kind),
                    };
                    FirstValue { kind, ..sampled }
                }
                Some(sampled) => known.combine_with_later(sampled),
            };
            values.insert(path, (is_kept, value));
        }
        for (path, sample) in &self.paths {
            values.entry(path).or_insert_with(|| (false, sample.create_value()));
        }
        let mut values = Vec::from_iter(values);
        values.sort_by_cached_key(|(path, (is_kept, _))| {
            let count = self.paths.get(*path).map_or(0, PathSample::count_values);
            (!is_kept, std::cmp::Reverse(count), table.get_kinds().find_kind(path).is_none(), path.len())
        });
        let unlisted_paths = self.unlisted_paths.max(table.get_kinds().get_unlisted_paths());
        FirstValues::from_ranked(
            values.into_iter().map(|(path, (_, value))| (path, value)),
            unlisted_paths,
            max_bytes,
        )
    }
}

/// Counts the live values of one column in the row group `group_index`.
fn sample_group(
    (reader, source): (&SegmentReader, &dyn ChunkSource),
    group_index: usize,
    (path, column, value_type): &(String, ColumnId, ValueType),
    deleted_rows: &RoaringBitmap,
    mapping: &Mapping,
) -> ReadResult<PathSample> {
    let (group, mut sample, mut buffer) =
        (reader.get_group(group_index, source), PathSample::default(), Vec::new());
    let (strings, numbers) = match value_type {
        ValueType::String => (group.read_strings(*column)?, None),
        _ => (None, group.read_numbers(*column)?),
    };
    let string_index = strings.as_ref().map(|strings| strings.get_value_index());
    let Some(value_index) = string_index.or(numbers.as_ref().map(|numbers| numbers.get_value_index())) else {
        return Ok(sample);
    };
    let mut rows = value_index.match_exists();
    rows.retain(|row| deleted_rows.is_empty() || !deleted_rows.contains(group.get_first_row() + row));
    let row_count = rows.count_ones() as usize;
    let (step, format) =
        (row_count.div_ceil(SAMPLE_VALUE_COUNT).max(1), load_detection_format(mapping, path));
    let mut classify_row = |row| {
        let Some(strings) = &strings else { return Some(value_type.get_default_kind()) };
        let value = value_index.get_value_range(row).next()?;
        Some(classify_string(strings.get_entry(strings.get_ordinal(value), &mut buffer), format.as_ref()))
    };
    let (sequences, mut values) = (group.read_sequences()?, Vec::new());
    let (summary, mut timed_values) = (reader.get_summary(), Vec::new());
    let versions = group.read_versions()?;
    for (position, row) in rows.iter().enumerate() {
        let is_counted = position % step == 0;
        if (is_counted || position < EARLIEST_VALUE_COUNT)
            && let Some(kind) = classify_row(row)
        {
            let count = if is_counted { step.min(row_count - position) as u64 } else { 0 };
            sample.counts.add_values(kind, count);
            if versions.get_i64(row) > 1 {
                sample.rewritten_counts.add_values(kind, count);
            }
            let sequence = SequenceNumber(sequences.get_i64(row) as u64);
            if kind != ValueKind::Placeholder {
                values.push((sequence, kind));
                timed_values
                    .push(((summary.time_range.start, summary.id, group.get_first_row() + row), kind));
            }
        }
    }
    if reader.get_format_version() < TYPED_SEGMENT_FORMAT_VERSION {
        sample.old_format_counts = sample.counts.clone();
    }
    merge_least_values(&mut sample.earliest_values, &values);
    merge_least_values(&mut sample.oldest_values, &timed_values);
    Ok(sample)
}

/// Estimates the live values of `column` from evenly spaced row groups. It reads further ones only if those have none.
fn sample_column(
    (reader, source): (&SegmentReader, &dyn ChunkSource),
    column: ColumnId,
    sample_group: impl Fn(usize) -> ReadResult<PathSample>,
) -> ReadResult<PathSample> {
    let groups = Vec::from_iter(
        (0..reader.get_group_count()).filter(|&index| reader.get_group(index, source).has_column(column)),
    );
    let (step, mut sample) = (groups.len().div_ceil(SAMPLE_GROUP_COUNT), PathSample::default());
    for offset in 0..step {
        let (sampled_groups, mut missing_chunks) =
            (groups[offset..].iter().step_by(step), MissingChunks::default());
        for &index in sampled_groups.clone() {
            sample.add_sample(&missing_chunks.record(sample_group(index))?.unwrap_or_default());
        }
        missing_chunks.into_result()?;
        if sample.count_values() > 0 {
            sample.scale_counts((groups.len() - offset) as f64 / sampled_groups.len() as f64);
            break;
        }
    }
    Ok(sample)
}

/// Draws segments in proportion to their rows. Each comes with the factor by which its counts stand for the others.
fn draw_segments(segments: &[PinnedSegment]) -> Vec<(&PinnedSegment, f64)> {
    if segments.len() as u64 <= SAMPLE_SEGMENT_COUNT {
        return segments.iter().map(|segment| (segment, 1.0)).collect();
    }
    let count_rows = |segment: &PinnedSegment| u64::from(segment.entry.summary.row_count);
    let step = segments.iter().map(count_rows).sum::<u64>().div_ceil(SAMPLE_SEGMENT_COUNT).max(1);
    let mut position = step / 2;
    let draw_segment = |segment| {
        let (start, row_count) = (position, count_rows(segment));
        position += row_count;
        (position / step > start / step).then(|| (segment, (step as f64 / row_count as f64).max(1.0)))
    };
    segments.iter().filter_map(draw_segment).collect()
}

/// One pass over the segments of an index.
struct Sampler<'a> {
    shard: &'a Shard,
    uuid: IndexUuid,
    known: Arc<FieldKinds>,
    mapping: Arc<Mapping>,
    sample: Mutex<Sample>,
}

impl Sampler<'_> {
    /// With a `weight`, samples every column. Otherwise only those with a new type, or with a new path while there is capacity.
    async fn try_segment(&self, segment: &PinnedSegment, weight: Option<f64>) -> Result<()> {
        let (storage, summary) = (&self.shard.node.segments, &segment.entry.summary);
        let _permit = storage
            .acquire_sampling_permit(weight.map_or(summary.footer.length.into(), |_| summary.byte_count))
            .await;
        let deleted_rows = decode_deleted_rows(&segment.entry)?;
        let (mut segment, mut columns) = (storage.open_uncached_segment(&segment.entry).await?, Vec::new());
        {
            let Sample { paths, unlisted_paths, .. } = &mut *self.sample.lock();
            for column in segment.get_reader().list_columns().filter(|column| column.path != TIMESTAMP_FIELD)
            {
                let (path, json_type) = (column.path, column.value_type.get_default_kind().get_json_type());
                let has_capacity =
                    weight.is_some() || paths.len() < KEPT_PATH_COUNT || self.known.find_kind(path).is_some();
                let is_new = match paths.get(path) {
                    Some(sample) => {
                        !sample.json_types.contains(json_type) || sample.counts.choose_kind().is_none()
                    }
                    None if has_capacity && path.len() <= MAX_STORED_PATH_BYTES => {
                        paths.extend(weight.is_none().then(|| (path.to_owned(), PathSample::default())));
                        true
                    }
                    None => {
                        *unlisted_paths = UnlistedPaths::from_path(path).max(*unlisted_paths);
                        continue;
                    }
                };
                columns.extend(
                    (is_new || weight.is_some()).then(|| (path.to_owned(), column.id, column.value_type)),
                );
            }
        }
        let reads = segment.run_reads(&columns, |reader, source, column| {
            let sample_group =
                |index| sample_group((reader, source), index, column, &deleted_rows, &self.mapping);
            sample_column((reader, source), column.1, sample_group)
        });
        let (column_samples, mut sample) = (reads.await?, self.sample.lock());
        for ((path, _, value_type), mut column_sample) in columns.into_iter().zip(column_samples) {
            column_sample.scale_counts(weight.unwrap_or(1.0));
            let path_sample = sample.paths.entry(path).or_default();
            path_sample.add_sample(&column_sample);
            path_sample.json_types = path_sample.json_types | value_type.get_default_kind().get_json_type();
        }
        if weight.is_some() {
            sample.drop_rare_paths(&self.known);
        }
        Ok(())
    }

    /// Returns false if the segment has left the index before it could be read.
    async fn read_segment(&self, segment: &PinnedSegment, weight: Option<f64>) -> Result<bool> {
        let (shard, id) = (self.shard, segment.entry.summary.id);
        while let Err(error) = self.try_segment(segment, weight).await {
            drop(shard.lock_served_state()?);
            let Some(current) = shard.pin_segments(self.uuid, &[id]).pop() else { return Ok(false) };
            if current.entry.location != segment.entry.location {
                return Box::pin(self.read_segment(&current, weight)).await;
            }
            // Searches that do not read a damaged segment must still succeed.
            if !error.kind.is_transient() {
                self.sample.lock().unread_segments.push(id);
                break;
            }
            shard.node.wait_before_retry(&format!("sampling the fields of segment {id}"), &error).await;
        }
        Ok(true)
    }

    /// Returns whether the index still had each of `segments`.
    async fn read_segments(
        &self,
        segments: Vec<(&PinnedSegment, Option<f64>)>,
        concurrency: usize,
    ) -> Result<bool> {
        let reads: Vec<_> =
            segments.into_iter().map(|(segment, weight)| self.read_segment(segment, weight)).collect();
        let results: Vec<bool> = stream::iter(reads).buffer_unordered(concurrency).try_collect().await?;
        Ok(results.into_iter().all(|is_read| is_read))
    }
}

impl Shard {
    /// Covers the segments `ids`, or all if that is empty. The history must be loaded.
    pub(crate) async fn sample_index(&self, uuid: IndexUuid, ids: &[SegmentId]) -> Result<Sample> {
        let Some((known, mapping)) = (self.lock_served_state()?.get_writable_index(uuid))
            .map(|index| (index.first_values.get_kinds().clone(), index.settings.mapping.clone()))
        else {
            return Ok(Sample::default());
        };
        let sample = Mutex::new(Sample { mapping: mapping.clone(), ..Sample::default() });
        let sampler = Sampler { shard: self, uuid, known, mapping, sample };
        let mut segments = self.pin_segments(uuid, ids);
        if ids.is_empty() || segments.len() < ids.len() {
            segments = self.pin_segments(uuid, &self.list_segment_ids(uuid, |_| true));
        }
        let drawn_segments = draw_segments(&segments);
        let mut read_ids =
            HashSet::from_iter(drawn_segments.iter().map(|(segment, _)| segment.entry.summary.id));
        let drawn_segments =
            drawn_segments.into_iter().map(|(segment, weight)| (segment, Some(weight))).collect();
        let mut is_complete = sampler.read_segments(drawn_segments, CONCURRENT_SAMPLE_COUNT).await?;
        // A path that was dropped and found again has lost its earlier JSON types.
        if sampler.sample.lock().unlisted_paths == UnlistedPaths::Any {
            read_ids.clear();
        }
        loop {
            let unread_segments = segments.iter().filter(|segment| read_ids.insert(segment.entry.summary.id));
            let unread_segments = unread_segments.map(|segment| (segment, None)).collect();
            if sampler.read_segments(unread_segments, CONCURRENT_FOOTER_COUNT).await? && is_complete {
                let mut sample = sampler.sample.into_inner();
                sample.unread_segments.sort_unstable();
                sample.unread_segments.dedup();
                return Ok(sample);
            }
            // A merge has moved unread rows into a new segment.
            is_complete = true;
            segments = self.pin_segments(uuid, &self.list_segment_ids(uuid, |id| !read_ids.contains(id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_kind_whose_oldest_values_were_updated() {
        for (known, majority) in
            [(ValueKind::Date, ValueKind::Integer), (ValueKind::Integer, ValueKind::Text)]
        {
            for (oldest_kind, expected) in [(known, false), (majority, true)] {
                let mut path_sample = PathSample::default();
                path_sample.counts.add_values(known, 100);
                path_sample.counts.add_values(majority, 200);
                for row in 0..EARLIEST_VALUE_COUNT as u32 {
                    path_sample.earliest_values.push((SequenceNumber(row.into()), majority));
                    path_sample
                        .oldest_values
                        .push(((Timestamp::MIN, SegmentId::default(), row), oldest_kind));
                }
                let sample =
                    Sample { paths: [("value".to_owned(), path_sample)].into(), ..Sample::default() };
                assert_eq!(
                    sample.contradicts_kind("value", known.into(), majority),
                    expected,
                    "{known:?}, {oldest_kind:?}"
                );
            }
        }
    }
}
