//! Chooses which segments of an index to merge. `journal/merges.md` has the measurements.
//!
//! Segments merge only within one arrival class and one retention window, in runs that are adjacent in time.
//! A merge must grow its largest input by a factor, which bounds how often a row is rewritten.
//!
//! Searchers load every output with rows of the last hour, so a run that is still growing merges those rarely: its
//! refresh outputs by count, whatever their sizes, and the results again only if they are small.

use std::collections::BTreeMap;

use dunlin_core::{SegmentId, Timestamp};
use dunlin_segment::GroupLimits;

use crate::format::entry::{ArrivalClass, Segment};

const SECOND: i64 = 1_000_000_000;
const MAX_WINDOW_SECONDS: u64 = 86_400;
const MAX_EXACT_WINDOW_COUNT: i64 = 8;
const MAX_INPUT_COUNT: usize = 64;
/// A run of segments that has not grown for this long is merged further.
const QUIET_PERIOD: i64 = 60 * SECOND;
/// Smaller segments count as this many rows: rewriting them costs less than searching them.
const FLOOR_ROWS: u64 = 128;

/// Searchers load every merged segment again, and larger merges only copy row groups, so recent segments stay
/// small. That holds for an index that nobody searches too, since an incident may begin at any time.
const MAX_RECENT_BYTES: u64 = 12 << 20;
const RECENT_PERIOD: i64 = 3_600 * SECOND;
/// The recent refresh outputs of a growing run are merged when there are this many.
const REFRESH_INPUT_COUNT: u64 = 16;
/// A recent merge output of this many rows is not merged again while its run grows.
const FINAL_RECENT_ROWS: u64 = 32_768;
/// The footers of a merge's inputs total at most this. A merge's memory follows its columns and their paths, and a
/// column takes at least 10 bytes of a footer.
const MAX_FOOTER_BYTES: u64 = 3 << 19;

pub(crate) struct MergeContext {
    pub retention_seconds: Option<u64>,
    pub is_searched: bool,
    pub max_bytes: u64,
    pub now: Timestamp,
}

impl MergeContext {
    fn is_recent(&self, segment: &Segment) -> bool {
        self.now.saturating_sub(segment.entry.summary.time_range.end) < RECENT_PERIOD
    }

    /// The largest output of a merge that includes `segment`.
    fn get_max_bytes(&self, segment: &Segment) -> u64 {
        if self.is_recent(segment) { self.max_bytes.min(MAX_RECENT_BYTES) } else { self.max_bytes }
    }

    /// The part of [`Self::get_max_bytes`] that `segment` takes: its size, or more if it has very many columns.
    fn compute_input_bytes(&self, segment: &Segment) -> u64 {
        let summary = &segment.entry.summary;
        // The only chunk of a small segment also holds its sections.
        let section_bytes = if summary.footer.offset == 0 { GroupLimits::default().chunk_bytes } else { 0 };
        let footer_bytes = u64::from(summary.footer.length).saturating_sub(section_bytes as u64);
        summary.byte_count.max(footer_bytes.saturating_mul(self.get_max_bytes(segment)) / MAX_FOOTER_BYTES)
    }
}

/// Rows within this distance of each other in `Segment::retention_start` may share a segment, so a row
/// outlives its retention period by at most this long. With the error of `ArrivalHistory` that is a quarter of the period.
pub(crate) fn get_window_length(retention_seconds: Option<u64>) -> i64 {
    retention_seconds.map_or(MAX_WINDOW_SECONDS, |seconds| (seconds / 5).clamp(1, MAX_WINDOW_SECONDS)) as i64
        * SECOND
}

/// The rows of one build share a segment if this is equal. Distant windows are combined in ranges that double in length,
/// so that arbitrary timestamps give few segments. Their rows expire individually.
pub(crate) fn compute_build_window(
    retention_start: Timestamp,
    arrival_time: Timestamp,
    window_length: i64,
) -> i64 {
    match retention_start.saturating_sub(arrival_time) {
        distance if distance > MAX_EXACT_WINDOW_COUNT * window_length => {
            i64::MAX - i64::from(distance.ilog2())
        }
        _ => retention_start.div_euclid(window_length),
    }
}

pub(crate) fn classify_arrival(timestamp: Timestamp, arrival_time: Timestamp) -> ArrivalClass {
    match arrival_time.saturating_sub(timestamp) / SECOND {
        ..-600 => ArrivalClass::Future,
        -600..60 => ArrivalClass::Current,
        60..7_200 => ArrivalClass::Late,
        _ => ArrivalClass::Backfill,
    }
}

fn count_live_rows(segment: &Segment) -> u64 {
    u64::from(segment.entry.summary.row_count - segment.get_deleted_count())
}

/// Returns disjoint merges. `segments` are those that are not being merged, each with whether a refresh built it.
pub(crate) fn plan_merges<'a>(
    segments: impl Iterator<Item = (&'a Segment, bool)>,
    context: &MergeContext,
) -> Vec<Vec<SegmentId>> {
    let window_length = get_window_length(context.retention_seconds);
    let mut groups = BTreeMap::<(i64, ArrivalClass), (Vec<(&Segment, bool)>, Option<Timestamp>)>::new();
    let mut merges = Vec::new();
    for (segment, is_refresh_output) in segments {
        let summary = &segment.entry.summary;
        if u64::from(segment.get_deleted_count()) * 3 > u64::from(summary.row_count) {
            merges.push(vec![summary.id]);
        } else {
            // Windows far in the future double in length, so that arbitrary timestamps fall into a few.
            let window = match segment.retention_start.saturating_sub(context.now) {
                distance if distance > MAX_WINDOW_SECONDS as i64 * SECOND => {
                    i64::MAX - i64::from(distance.ilog2())
                }
                _ => segment.retention_start.div_euclid(window_length),
            };
            // Segments of the final size also show that the run still grows.
            let (group, last_arrival) = groups.entry((window, segment.arrival_class)).or_default();
            *last_arrival = Some(segment.retention_start).max(*last_arrival);
            if context.compute_input_bytes(segment) < context.get_max_bytes(segment) / 2 {
                group.push((segment, is_refresh_output));
            }
        }
    }
    for ((window, arrival_class), (mut group, last_arrival)) in
        groups.into_iter().filter(|(_, (group, _))| group.len() > 1)
    {
        group.sort_by_key(|(segment, _)| (segment.entry.summary.time_range.end, segment.get_id()));
        let window_end = window.saturating_add(1).saturating_mul(window_length);
        let mut add_merges = |run: Vec<(&Segment, bool)>, growth_factor, floor_rows| {
            let run: Vec<_> = run.into_iter().map(|(segment, _)| segment).collect();
            let mut remaining = &run[..];
            while remaining.len() > 1 {
                let input_count = find_longest_run(remaining, growth_factor, floor_rows, context);
                if input_count > 1 {
                    merges.push(remaining[..input_count].iter().map(|segment| segment.get_id()).collect());
                }
                remaining = &remaining[input_count..];
            }
        };
        if context.now.saturating_sub(window_end) > QUIET_PERIOD {
            add_merges(group, 1, 1);
        } else if context.now.saturating_sub(last_arrival.unwrap_or_default()) > QUIET_PERIOD {
            add_merges(group, 2, FLOOR_ROWS);
        } else {
            if arrival_class == ArrivalClass::Current {
                let recent =
                    group.split_off(group.partition_point(|(segment, _)| !context.is_recent(segment)));
                let (refreshed, mut merged): (Vec<_>, Vec<_>) =
                    recent.into_iter().partition(|(_, is_refresh_output)| *is_refresh_output);
                merged.retain(|(segment, _)| count_live_rows(segment) < FINAL_RECENT_ROWS);
                // With this floor, all inputs count as equal in size.
                add_merges(refreshed, REFRESH_INPUT_COUNT, u32::MAX.into());
                add_merges(merged, 8, FLOOR_ROWS);
            }
            // Searches change the rule only for small segments, so the start of an incident starts no wave of rewrites.
            let is_small = |(segment, _): &mut (&Segment, bool)| {
                context.is_searched && count_live_rows(segment) < FINAL_RECENT_ROWS
            };
            add_merges(group.extract_if(.., is_small).collect(), 4, FLOOR_ROWS);
            add_merges(group, 8, 1);
        }
    }
    merges
}

/// The length of the longest prefix of `segments` that is worth merging, or 1.
fn find_longest_run(
    segments: &[&Segment],
    growth_factor: u64,
    floor_rows: u64,
    context: &MergeContext,
) -> usize {
    let (mut total_bytes, mut total_rows, mut largest_rows, mut run_length) = (0, 0, 0, 1);
    for (input_count, segment) in (1..=MAX_INPUT_COUNT).zip(segments) {
        total_bytes += context.compute_input_bytes(segment);
        let max_bytes = context.get_max_bytes(segment);
        if total_bytes > max_bytes {
            break;
        }
        let row_count = count_live_rows(segment).max(floor_rows);
        total_rows += row_count;
        largest_rows = largest_rows.max(row_count);
        // Sizes vary, so `growth_factor` similar segments suffice. A merge that reaches the final size is the
        // last of its rows, and needs less growth.
        let is_final = total_bytes >= max_bytes * 3 / 4 && total_rows >= 2 * largest_rows;
        if is_final
            || (input_count as u64 >= growth_factor && total_rows * 4 >= growth_factor * largest_rows * 3)
        {
            run_length = input_count;
        }
    }
    run_length
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dunlin_core::{ChunkRange, HashSet, IndexUuid, SegmentSummary, TimeRange};
    use dunlin_protocol::{SegmentEntry, SegmentLocation};

    use super::*;

    const ROW_BYTES: u64 = 80;

    /// One index whose merges complete at once.
    #[derive(Default)]
    struct Simulation {
        segments: Vec<Segment>,
        segment_count: u64,
        merged_rows: u64,
        /// `None` if each row arrives at its timestamp.
        arrival_time: Option<Timestamp>,
        merge_outputs: HashSet<SegmentId>,
    }

    impl Simulation {
        fn add_segment(&mut self, row_count: u32, end: Timestamp) {
            self.segment_count += 1;
            let summary = SegmentSummary {
                id: SegmentId { number: self.segment_count, ..SegmentId::default() },
                row_count,
                byte_count: u64::from(row_count) * ROW_BYTES,
                time_range: TimeRange { start: end, end },
                min_sequence: Default::default(),
                max_sequence: Default::default(),
                footer: ChunkRange { offset: 0, length: 0 },
                client_id_count: 0,
                filter_chunk_length: 0,
                filter_chunk_count: 0,
            };
            let entry = Arc::new(SegmentEntry { summary, location: SegmentLocation::Fresh, deletes: None });
            let arrival_class = classify_arrival(end, self.arrival_time.unwrap_or(end));
            self.segments.push(Segment { index: IndexUuid(0), arrival_class, retention_start: end, entry });
        }

        fn run_merges(&mut self, is_searched: bool, now: Timestamp) {
            let context = MergeContext { retention_seconds: None, is_searched, max_bytes: 128 << 20, now };
            loop {
                let segments = self
                    .segments
                    .iter()
                    .map(|segment| (segment, !self.merge_outputs.contains(&segment.get_id())));
                let Some(ids) = plan_merges(segments, &context).pop() else { return };
                let inputs: Vec<_> =
                    self.segments.extract_if(.., |segment| ids.contains(&segment.get_id())).collect();
                let row_count: u64 = inputs.iter().map(count_live_rows).sum();
                assert!(row_count * ROW_BYTES <= context.max_bytes);
                self.merged_rows += row_count;
                self.add_segment(
                    row_count as u32,
                    inputs.iter().map(|input| input.retention_start).max().unwrap(),
                );
                self.merge_outputs.extend(self.segments.last().map(Segment::get_id));
            }
        }
    }

    #[test]
    fn bounds_segments_and_rewrites_over_an_hour() {
        let mut random = fastrand::Rng::with_seed(1);
        for (lines_per_second, refresh_seconds, is_searched, max_merges_per_line, max_segment_count) in [
            (8_800, 1, true, 1.0, 300),
            (2_400, 1, true, 1.0, 300),
            (880, 1, true, 2.0, 55),
            (88, 1, true, 3.0, 35),
            (88, 10, true, 2.0, 25),
            (9, 10, true, 2.0, 25),
            (5, 1, true, 3.0, 35),
            (88, 10, false, 2.0, 25),
        ] {
            let (mut simulation, mut segment_counts, mut line_count) = (Simulation::default(), Vec::new(), 0);
            for second in (0..3_600).step_by(refresh_seconds as usize) {
                let mean = lines_per_second * refresh_seconds;
                let row_count = random.u32(mean * 8 / 10..=mean * 12 / 10);
                line_count += row_count;
                simulation.add_segment(row_count, second * SECOND);
                simulation.run_merges(is_searched, second * SECOND);
                segment_counts.extend((second >= 1_800).then_some(simulation.segments.len()));
            }
            let merges_per_line = simulation.merged_rows as f64 / f64::from(line_count);
            let mean_count = segment_counts.iter().sum::<usize>() as f64 / segment_counts.len() as f64;
            let max_count = segment_counts.into_iter().max().unwrap();
            println!(
                "{lines_per_second}/s, every {refresh_seconds} s: {merges_per_line:.1} merges, {mean_count:.0} segments, at most {max_count}"
            );
            assert!(merges_per_line <= max_merges_per_line && max_count <= max_segment_count);
        }
    }

    #[test]
    fn rewrites_the_old_rows_of_a_busy_index_once() {
        let (mut simulation, mut random) = (Simulation::default(), fastrand::Rng::with_seed(1));
        let mut line_count = 0;
        for second in (0..4 * 3_600).step_by(2) {
            let row_count = random.u32(14_000..=21_000);
            line_count += u64::from(row_count);
            simulation.add_segment(row_count, second * SECOND);
            simulation.run_merges(true, second * SECOND);
        }
        assert!(simulation.merged_rows < 2 * line_count, "{} of {line_count}", simulation.merged_rows);
    }

    #[test]
    fn first_search_rewrites_no_large_segments() {
        let mut simulation = Simulation::default();
        (0..7).for_each(|second| simulation.add_segment(100_000, second * SECOND));
        simulation.add_segment(1, 7_200 * SECOND);
        [false, true].into_iter().for_each(|is_searched| simulation.run_merges(is_searched, 7_200 * SECOND));
        assert_eq!(simulation.merged_rows, 0);
    }

    #[test]
    fn bounds_segments_of_an_index_with_bursts() {
        let (mut simulation, mut random) = (Simulation::default(), fastrand::Rng::with_seed(1));
        for second in 0..3_600 {
            simulation.add_segment(if random.u32(..12) == 0 { 400 } else { 2 }, second * SECOND);
            simulation.run_merges(true, second * SECOND);
            assert!(simulation.segments.len() <= 55, "{} segments", simulation.segments.len());
        }
    }

    #[test]
    fn merges_recent_segments_of_an_idle_index() {
        let mut simulation = Simulation::default();
        for second in 0..40 {
            simulation.add_segment(2_500, second * SECOND);
            simulation.run_merges(true, second * SECOND);
        }
        assert_eq!(simulation.segments.len(), 10);
        simulation.run_merges(true, 40 * SECOND + QUIET_PERIOD);
        assert_eq!(simulation.segments.len(), 1);
    }

    #[test]
    fn bounds_the_footer_bytes_of_a_merge() {
        let mut simulation = Simulation::default();
        (0..30).for_each(|second| simulation.add_segment(10_000, second * SECOND));
        for segment in &mut simulation.segments {
            let footer = ChunkRange { offset: 1, length: MAX_FOOTER_BYTES as u32 / 3 };
            Arc::make_mut(&mut segment.entry).summary.footer = footer;
        }
        let now = 3 * 86_400 * SECOND;
        let context = MergeContext { retention_seconds: None, is_searched: false, max_bytes: 128 << 20, now };
        let merges = plan_merges(simulation.segments.iter().map(|segment| (segment, true)), &context);
        assert_eq!(merges.iter().map(Vec::len).collect::<Vec<_>>(), [3; 10]);
    }

    #[test]
    fn merges_each_past_day_into_one_segment() {
        let mut simulation = Simulation::default();
        for hour in 0..72 {
            simulation.add_segment(1 << (hour % 12), hour * 3_600 * SECOND);
        }
        simulation.run_merges(false, 73 * 3_600 * SECOND);
        assert_eq!(simulation.segments.len(), 3);
    }

    #[test]
    fn merges_arbitrary_future_timestamps() {
        let (mut simulation, mut random) = (Simulation::default(), fastrand::Rng::with_seed(1));
        simulation.arrival_time = Some(0);
        for _ in 0..2_000 {
            simulation.add_segment(1, random.i64(0..));
            simulation.run_merges(true, 0);
        }
        assert!(simulation.segments.len() < 60, "{}", simulation.segments.len());
    }
}
