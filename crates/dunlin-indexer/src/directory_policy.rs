//! Chooses which id directories to build and to merge. See `journal/id-directories.md`.
//!
//! A directory names segments, so a merge of segments discards the work on them. Only settled segments are added.

use std::collections::BTreeSet;
use std::time::Duration;

use dunlin_core::{DirectorySegment, HashSet, SegmentId, Timestamp};

use crate::IndexerConfig;
use crate::format::entry::{ArrivalClass, Segment, StoredDirectory};
use crate::merge_policy::get_window_length;

/// Every chunk has a count for each segment, and a manifest entry has its id.
const MAX_SEGMENT_COUNT: usize = 1_024;
/// So many directories of similar size are merged.
const MERGE_INPUT_COUNT: usize = 4;
/// Smaller directories count as this size: a rewrite costs less than their requests.
const FLOOR_BYTES: u64 = 1 << 20;
/// A segment of up to this fraction of the largest is cheap to read again after a merge.
const SMALL_SEGMENT_DIVISOR: u64 = 32;

pub(crate) fn has_elapsed(start: Timestamp, duration: Duration, now: Timestamp) -> bool {
    u128::try_from(now.saturating_sub(start)).is_ok_and(|elapsed| elapsed >= duration.as_nanos())
}

/// Those of the `segments` of one index that are unlikely to be merged soon, or old and small.
pub(crate) fn list_settled_segments<'a>(
    segments: impl Iterator<Item = &'a Segment> + Clone,
    retention_seconds: Option<u64>,
    config: &IndexerConfig,
    now: Timestamp,
) -> impl Iterator<Item = &'a Segment> {
    let window_length = get_window_length(retention_seconds);
    let get_group =
        move |segment: &Segment| (segment.retention_start.div_euclid(window_length), segment.arrival_class);
    let is_quiet =
        move |segment: &Segment| has_elapsed(segment.retention_start, config.directory_quiet_period, now);
    let growing_groups: BTreeSet<_> =
        segments.clone().filter(|segment| !is_quiet(segment)).map(get_group).collect();
    let mergeable_sizes = config.max_merge_bytes / SMALL_SEGMENT_DIVISOR..config.max_merge_bytes / 2;
    segments.filter(move |segment| {
        let summary = &segment.entry.summary;
        // A merge multiplies the rows of its largest input, so one with old rows is rarely an input.
        let is_old = has_elapsed(summary.time_range.start, config.directory_row_age, now);
        match growing_groups.contains(&get_group(segment)) {
            true => is_old && is_quiet(segment) && !mergeable_sizes.contains(&summary.byte_count),
            // Even a rarely written index soon gets another current line, which is merged with this segment.
            false => is_old || segment.arrival_class != ArrivalClass::Current,
        }
    })
}

/// Takes the segments of one build from the end of `segments`. Their bytes bound its memory.
pub(crate) fn take_build_inputs(segments: &mut Vec<Segment>, config: &IndexerConfig) -> Vec<Segment> {
    let mut byte_count = 0;
    let fitting_segments = segments.iter().rev().take(MAX_SEGMENT_COUNT).take_while(|segment| {
        byte_count += segment.entry.summary.byte_count;
        byte_count <= config.max_merge_bytes
    });
    segments.split_off(segments.len().saturating_sub(fitting_segments.count().max(1)))
}

/// The time after its `first_drop_time` at which a directory is removed, whether or not it has been rewritten. The
/// keys of dropped rows then leave the bucket no later than a bundle's rows.
pub(crate) fn get_removal_delay(config: &IndexerConfig) -> Duration {
    config.bundle_purge_delay.mul_f64(0.95)
}

/// The inputs of the next merge, which omits the segments that are not in `live_segments`.
pub(crate) fn plan_directory_merge<'a>(
    directories: impl Iterator<Item = &'a StoredDirectory>,
    live_segments: &HashSet<SegmentId>,
    config: &IndexerConfig,
    now: Timestamp,
) -> Option<Vec<SegmentId>> {
    let mut candidates = Vec::new();
    for StoredDirectory { directory, first_drop_time } in directories {
        let is_live = |segment: &&DirectorySegment| live_segments.contains(&segment.id);
        let get_weight = |segment: &DirectorySegment| u64::from(segment.key_count) + 1;
        let live_share = directory.segments.iter().filter(is_live).map(get_weight).sum::<u64>() as f64
            / directory.segments.iter().map(get_weight).sum::<u64>() as f64;
        let rewrite_delay = match live_share {
            ..0.5 => config.sparse_bundle_delay,
            _ => config.bundle_purge_delay.mul_f64(0.75),
        };
        if first_drop_time.is_some_and(|time| has_elapsed(time, rewrite_delay, now)) {
            return Some(vec![directory.id]);
        }
        let live_bytes = (directory.get_byte_count() as f64 * live_share) as u64;
        let segment_count = directory.segments.iter().filter(is_live).count();
        if live_bytes < config.max_directory_bytes / MERGE_INPUT_COUNT as u64
            && segment_count < MAX_SEGMENT_COUNT / MERGE_INPUT_COUNT
        {
            candidates.push((live_bytes.max(FLOOR_BYTES), directory.id));
        }
    }
    candidates.sort_unstable();
    // A merge at least doubles its largest input, which bounds how often a key is rewritten.
    let is_balanced = |inputs: &&[(u64, SegmentId)]| {
        inputs.iter().map(|input| input.0).sum::<u64>() >= 2 * inputs[MERGE_INPUT_COUNT - 1].0
    };
    let inputs = candidates.windows(MERGE_INPUT_COUNT).find(is_balanced)?;
    Some(inputs.iter().map(|input| input.1).collect())
}
