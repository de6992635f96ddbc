//! Which unit each segment belongs to. Everything here is a pure function of its arguments.
//!
//! | Unit | Segments |
//! |---|---|
//! | Range | Those of the small, rarely searched indexes in one range of names, on the shards of one zone |
//! | Shard | The newest rows and the small segments of any other index on one shard |
//! | Slot | Its other large segments, by hash of their period |
//! | Partition | For searches of many indexes and for look-ups, the last hour of a shard or of an owner's shards |
//!
//! A slot is the home of its segments: it holds them whole, and serves their searches and fetches. A shard unit is small,
//! so that it is copied within a second when its index becomes busy. Fetches read every column, several times the bytes of
//! searches, so those from its large segments already go to their homes. See `journal/unit-sizes.md`.

use std::cell::LazyCell;
use std::sync::Arc;

use dunlin_cluster::{AssignmentTable, UnitKey};
use dunlin_core::{IndexUuid, SegmentId, SegmentSummary, ShardId, Timestamp};
use dunlin_protocol::{IndexMetadata, SegmentEntry};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::SearcherConfig;

/// Bounds the entries that slots take in the assignment table.
const SLOT_COUNT: u64 = 2_048;
/// A range of 50 indexes fits in a cache, if each has at most a row for this many of its bytes.
const CACHE_BYTES_PER_RANGE_ROW: u64 = 4_096;
/// Searches read about 35 bytes of a row, so a shard unit fills up to 55% of a cache.
const CACHE_BYTES_PER_UNIT_ROW: u64 = 64;
/// The shard units of one index have at most a row for this many bytes of the tier's caches. They repeat what homes hold,
/// and those of a busy index have two replicas or more. See `journal/full-hour-runs.md`.
const TIER_BYTES_PER_UNIT_ROW: u64 = 1_024;
/// Searches disagree about the end of a shard unit by up to this share of its rows. So they reach a new home one by one,
/// and it gets replicas as its load rises.
const HANDOVER_ROW_DIVISOR: u64 = 4;
/// A shard unit also keeps older segments of late lines, with up to this share of its rows. They share no home with others,
/// so the shortest ranges would need a call for them alone.
const LATE_ROW_DIVISOR: u64 = 3;
/// Five minutes. A segment of late lines spans more.
const MAX_ON_TIME_SPAN: Timestamp = 300_000_000_000;

/// The finalizer of SplitMix64, over two inputs.
pub(crate) fn mix_hashes(first: u64, second: u64) -> u64 {
    let mut hash = first ^ second.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}

pub(crate) fn hash_index(index: IndexUuid) -> u64 {
    mix_hashes(index.0, 0)
}

pub(crate) fn hash_segment(segment: SegmentId) -> u64 {
    mix_hashes(segment.number, u64::from(segment.shard.0) << 32 | u64::from(segment.epoch.0))
}

/// The key of `index` on `shard` in the assignment table.
pub fn compute_shard_unit(index: IndexUuid, shard: ShardId) -> UnitKey {
    UnitKey::from_shard(mix_hashes(hash_index(index), shard.0.into()), shard)
}

/// The unit that holds the filters of the last hour of `shard`, and the columns that searches of many indexes read.
pub(crate) fn compute_shard_partition(table: &AssignmentTable, shard: ShardId) -> UnitKey {
    UnitKey::from_zone(mix_hashes(u64::MAX, shard.0.into()), table.get_shard_zone(shard))
}

/// Identifies the period of time that a segment shares with its neighbours, one to two times `period_rows` rows in all.
///
/// It depends on the segment alone, so no segment changes slots as its index grows.
fn hash_time_period(summary: &SegmentSummary, period_rows: u64) -> u64 {
    let SegmentSummary { time_range, row_count, .. } = summary;
    let row_interval = time_range.end.abs_diff(time_range.start) / u64::from(*row_count).max(1);
    let length_bits = row_interval.saturating_mul(period_rows).max(1).ilog2().min(61) + 1;
    mix_hashes((time_range.end >> length_bits) as u64, length_bits.into())
}

/// The first sequence number of the period that a segment shares with its neighbours, one to two times `period_rows` rows in
/// all. `None` if the segment has more rows than sequence numbers. Lines that are a minute late make segments overlap many
/// times, so a period of time would hold many times the intended rows.
///
/// Neighbours may round their density differently. A period then shares its start with its first half, which adds no slot.
fn find_sequence_period(summary: &SegmentSummary, period_rows: u64) -> Option<u64> {
    let length = summary.max_sequence.0.abs_diff(summary.min_sequence.0).saturating_add(1);
    let row_count = u64::from(summary.row_count).max(1);
    let length_bits = (length.saturating_mul(period_rows) / row_count).max(1).ilog2().min(61) + 1;
    (length >= row_count).then_some(summary.max_sequence.0 >> length_bits << length_bits)
}

pub(crate) fn has_late_lines(summary: &SegmentSummary) -> bool {
    summary.time_range.end.saturating_sub(summary.time_range.start) > MAX_ON_TIME_SPAN
}

/// Sums the rows of `segments`, which descend by the end of their time range, through the first for whose sum `has_room` is
/// false. Also returns the time after that segment's end, if there is such a segment.
fn take_newest_rows<'a>(
    segments: impl Iterator<Item = &'a SegmentSummary>,
    has_room: impl Fn(u64) -> bool,
) -> (u64, Option<Timestamp>) {
    let mut row_count = 0;
    for summary in segments {
        row_count += u64::from(summary.row_count);
        if !has_room(row_count) {
            return (row_count, Some(summary.time_range.end.saturating_add(1)));
        }
    }
    (row_count, None)
}

/// The slot that a segment shares with the others of its `period`.
fn compute_slot(index: IndexUuid, summary: &SegmentSummary, period: u64) -> UnitKey {
    let shard_unit = compute_shard_unit(index, summary.id.shard);
    UnitKey::new(mix_hashes(mix_hashes(shard_unit.0, period) % SLOT_COUNT, SLOT_COUNT), false)
}

/// The unit of `index` on `shard`, as far as it is known without a view. A large index that is not in `table` yet
/// gets its range here. Its root then sends its segments to its shard unit, which thereby enters the table.
pub(crate) fn find_unit(table: &AssignmentTable, index: &IndexMetadata, shard: ShardId) -> UnitKey {
    let shard_unit = compute_shard_unit(index.uuid, shard);
    if index.shards.len() > 1 || table.units.contains_key(&shard_unit) {
        return shard_unit;
    }
    let earlier_starts =
        &table.range_starts[..table.range_starts.partition_point(|start| *start <= index.name)];
    UnitKey::from_zone(
        xxh3_64(earlier_starts.last().map_or(&[], String::as_bytes)),
        table.get_shard_zone(shard),
    )
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentPlacement {
    pub unit: UnitKey,
    /// The slot from which the rows of its hits are fetched, unless that is `unit`.
    pub fetch_unit: Option<UnitKey>,
}

#[derive(Clone, Copy)]
pub(crate) struct PlacementRules<'a> {
    pub config: &'a SearcherConfig,
    pub core_count: u64,
    /// The capacity of a searcher's memory cache.
    pub cache_bytes: u64,
    pub searcher_count: u64,
    /// A segment that ends earlier is old.
    pub recent_start: Timestamp,
}

impl<'a> PlacementRules<'a> {
    /// Returns the function that places the segments of `index` on `shard`. `segments` are its view, descending by
    /// the end of their time range. The result is the same for all views that reach back to `recent_start`.
    /// `hash_search` is equal for repeats of a search.
    pub(crate) fn create_placer(
        &self,
        table: &AssignmentTable,
        index: &IndexMetadata,
        shard: ShardId,
        segments: &[Arc<SegmentEntry>],
        hash_search: &dyn Fn() -> u64,
    ) -> impl Fn(&SegmentSummary) -> SegmentPlacement + use<'a> {
        let (config, recent_start, uuid) = (self.config, self.recent_start, index.uuid);
        let max_local_rows = config.max_local_rows_per_core.saturating_mul(self.core_count);
        let max_unit_rows = match self.searcher_count {
            // The one searcher shares its chunks among all units.
            ..=1 => u64::MAX,
            count => {
                let tier_rows = self.cache_bytes.saturating_mul(count)
                    / TIER_BYTES_PER_UNIT_ROW
                    / index.shards.len().max(1) as u64;
                (config.max_unit_rows_per_core.saturating_mul(self.core_count))
                    .min(self.cache_bytes / CACHE_BYTES_PER_UNIT_ROW)
                    .min(tier_rows.max(max_local_rows))
            }
        };
        let handover_rows = max_unit_rows / HANDOVER_ROW_DIVISOR;
        let search_rows = LazyCell::new(|| max_unit_rows - hash_search() % handover_rows.max(1));
        let recent = segments.iter().map(|entry| &entry.summary);
        let recent = recent.take_while(|summary| summary.time_range.end >= recent_start);
        let (row_count, unit_start) = take_newest_rows(recent.clone(), |row_count| {
            row_count <= max_unit_rows - handover_rows || row_count <= *search_rows
        });
        let late_start = unit_start.and_then(|unit_start| {
            let late = recent.filter(|summary| has_late_lines(summary));
            take_newest_rows(late, |row_count| row_count <= *search_rows / LATE_ROW_DIVISOR)
                .1
                .map(|late_start| late_start.min(unit_start))
        });
        // Larger homes save calls, but a cache must hold several.
        let home_rows = config.partition_rows.saturating_mul(self.core_count.saturating_sub(1).isqrt() + 1);
        let is_large_index = row_count > max_local_rows || unit_start.is_some();
        let unit = match is_large_index || row_count > self.cache_bytes / CACHE_BYTES_PER_RANGE_ROW {
            true => compute_shard_unit(uuid, shard),
            false => find_unit(table, index, shard),
        };
        move |summary| {
            let is_large = summary.row_count >= config.min_distributed_segment_rows;
            let compute_home = || {
                let period = find_sequence_period(summary, home_rows);
                compute_slot(uuid, summary, period.unwrap_or_else(|| hash_time_period(summary, home_rows)))
            };
            let start = if has_late_lines(summary) { late_start } else { unit_start };
            if is_large && summary.time_range.end < start.unwrap_or(recent_start) {
                let unit = match summary.time_range.end >= recent_start {
                    true => compute_home(),
                    false => compute_slot(uuid, summary, hash_time_period(summary, config.partition_rows)),
                };
                return SegmentPlacement { unit, fetch_unit: None };
            }
            SegmentPlacement { unit, fetch_unit: (is_large && is_large_index).then(compute_home) }
        }
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{ChunkRange, Epoch, TimeRange};
    use dunlin_protocol::SegmentLocation;

    use super::*;

    const MINUTE: Timestamp = 60_000_000_000;

    fn create_index(name: &str) -> IndexMetadata {
        IndexMetadata {
            uuid: IndexUuid(xxh3_64(name.as_bytes())),
            name: name.to_owned(),
            version: 1,
            shards: vec![ShardId(1)],
            home_shard_count: 1,
            mapping: Arc::default(),
            retention_seconds: None,
            id_window_seconds: None,
            creation_time: 0,
        }
    }

    fn create_summary(number: u64, row_count: u32, time_range: TimeRange) -> SegmentSummary {
        SegmentSummary {
            id: SegmentId { shard: ShardId(1), epoch: Epoch(1), number },
            row_count,
            time_range,
            byte_count: 0,
            min_sequence: Default::default(),
            max_sequence: Default::default(),
            footer: ChunkRange { offset: 0, length: 0 },
            client_id_count: 0,
            filter_chunk_length: 0,
            filter_chunk_count: 0,
        }
    }

    /// Places one segment of `row_count` rows for each of the `minute_count` minutes before time 0, newest first.
    fn place_segments(minute_count: i64, row_count: u32) -> Vec<SegmentPlacement> {
        place_segments_in_tier(minute_count, row_count, (16, 1), 0)
    }

    fn place_segments_in_tier(
        minute_count: i64,
        row_count: u32,
        searcher_and_core_counts: (u64, u64),
        search_hash: u64,
    ) -> Vec<SegmentPlacement> {
        let create_entry = |minute: i64| {
            let time_range = TimeRange { start: -(minute + 1) * MINUTE, end: -minute * MINUTE };
            let summary = create_summary(minute as u64, row_count, time_range);
            Arc::new(SegmentEntry { summary, location: SegmentLocation::Fresh, deletes: None })
        };
        let segments: Vec<_> = (0..minute_count).map(create_entry).collect();
        place_entries(&segments, searcher_and_core_counts, search_hash)
    }

    fn place_entries(
        segments: &[Arc<SegmentEntry>],
        (searcher_count, core_count): (u64, u64),
        search_hash: u64,
    ) -> Vec<SegmentPlacement> {
        let (table, config, index) =
            (&AssignmentTable::default(), &SearcherConfig::default(), create_index("logs"));
        let rules = PlacementRules {
            config,
            core_count,
            cache_bytes: 1 << 30,
            searcher_count,
            recent_start: -59 * MINUTE,
        };
        let place_segment = rules.create_placer(table, &index, ShardId(1), segments, &|| search_hash);
        segments.iter().map(|entry| place_segment(&entry.summary)).collect()
    }

    #[test]
    fn small_indexes_share_the_unit_of_their_name_range() {
        let table = AssignmentTable { range_starts: ["b".to_owned()].into(), ..AssignmentTable::default() };
        let units = ["a", "az", "b", "c"].map(|name| find_unit(&table, &create_index(name), ShardId(1)));
        assert!(units[0] == units[1] && units[1] != units[2] && units[2] == units[3]);
    }

    #[test]
    fn late_lines_do_not_enlarge_the_homes_of_a_busy_shard() {
        // Each segment has the 100,000 rows of 10 s, and some that are a minute late.
        let create_entry = |number: u64| {
            let end = (number as i64 - 360) * MINUTE / 6;
            let mut summary = create_summary(number, 100_000, TimeRange { start: end - MINUTE * 7 / 6, end });
            (summary.min_sequence.0, summary.max_sequence.0) = (number * 102_000, (number + 1) * 102_000 - 1);
            Arc::new(SegmentEntry { summary, location: SegmentLocation::Fresh, deletes: None })
        };
        let segments: Vec<_> = (0..360).rev().map(create_entry).collect();
        let (table, config, index) =
            (&AssignmentTable::default(), &SearcherConfig::default(), create_index("logs"));
        let rules = PlacementRules {
            config,
            core_count: 8,
            cache_bytes: 4 << 30,
            searcher_count: 5,
            recent_start: -65 * MINUTE,
        };
        let place_segment = rules.create_placer(table, &index, ShardId(1), &segments, &|| 0);
        let mut row_counts = std::collections::BTreeMap::<UnitKey, u32>::new();
        for entry in &segments {
            let placement = place_segment(&entry.summary);
            *row_counts.entry(placement.fetch_unit.unwrap_or(placement.unit)).or_default() +=
                entry.summary.row_count;
        }
        assert!(
            row_counts.len() < 14 && row_counts.values().all(|count| *count < 5_000_000),
            "{row_counts:?}"
        );
    }

    #[test]
    fn homes_have_their_rows_at_any_density_and_if_neighbours_round_it_differently() {
        // At 2,097 operations per 1,000 rows, the period of a million rows doubles.
        for operation_counts in [[1_000, 1_000], [2_050, 2_150], [40_000, 40_000]] {
            let (mut row_counts, mut sequence) = (std::collections::BTreeMap::<u64, u64>::new(), 0);
            for number in 0..400 {
                let mut summary = create_summary(number, 50_000, TimeRange::ALL);
                summary.min_sequence.0 = sequence;
                sequence += 50 * operation_counts[number as usize % 2];
                summary.max_sequence.0 = sequence - 1;
                *row_counts.entry(find_sequence_period(&summary, 1_000_000).unwrap()).or_default() += 50_000;
            }
            assert!(
                row_counts.len() <= 21 && row_counts.values().all(|count| *count <= 2_000_000),
                "{row_counts:?}"
            );
        }
    }

    #[test]
    fn shard_unit_keeps_a_bounded_number_of_older_segments_of_late_lines() {
        // Each minute has a segment of 500,000 rows, and every fourth also one of 40,000 that spans 9 minutes.
        let create_entry = |minute: i64, row_count: u32, span_minutes: i64| {
            let time_range = TimeRange { start: -(minute + span_minutes) * MINUTE, end: -minute * MINUTE };
            let summary = create_summary((minute * 10 + span_minutes) as u64, row_count, time_range);
            Arc::new(SegmentEntry { summary, location: SegmentLocation::Fresh, deletes: None })
        };
        let list_entries = |minute| {
            std::iter::once(create_entry(minute, 500_000, 1))
                .chain((minute % 4 == 3).then(|| create_entry(minute, 40_000, 9)))
        };
        let segments: Vec<_> = (0..59).flat_map(list_entries).collect();
        let placements = place_entries(&segments, (16, 1), 0);
        let kept = segments.iter().zip(placements).filter(|(_, placement)| placement.unit.is_shard_unit());
        let row_counts = Vec::from_iter(kept.map(|(entry, _)| entry.summary.row_count));
        assert_eq!(row_counts, [&[500_000; 2][..], &[40_000; 8]].concat());
    }

    #[test]
    fn small_tier_searches_older_rows_on_their_homes() {
        let [small_tier, large_tier] =
            [2, 16].map(|searcher_count| place_segments_in_tier(60, 100_000, (searcher_count, 8), 0));
        assert!(large_tier.iter().all(|placement| placement.unit.is_shard_unit()));
        assert_eq!(small_tier[..24], large_tier[..24]);
        for (small, large) in small_tier.iter().zip(large_tier).skip(24) {
            assert_eq!((Some(small.unit), small.fetch_unit), (large.fetch_unit, None));
        }
    }

    #[test]
    fn segment_leaves_its_shard_unit_for_a_growing_share_of_the_searches() {
        let mut home_counts = [0; 24];
        for search_number in 0..100 {
            let placements = place_segments_in_tier(24, 50_000, (16, 1), mix_hashes(search_number, 0));
            for (count, placement) in home_counts.iter_mut().zip(placements) {
                *count += u32::from(!placement.unit.is_shard_unit());
            }
        }
        assert_eq!([home_counts[14], home_counts[19]], [0, 100]);
        assert!(home_counts.windows(2).all(|pair| (0..35).contains(&(pair[1] - pair[0]))), "{home_counts:?}");
    }

    #[test]
    fn shard_unit_holds_the_newest_rows_of_a_large_index_whatever_the_length_of_the_view() {
        let shard_unit = compute_shard_unit(create_index("logs").uuid, ShardId(1));
        for (row_count, expected_count, is_fetched_elsewhere) in [
            (1_000, 0, false),
            (4_000, 0, false),
            (6_000, 200, false),
            (50_000, 20, true),
            (200_000, 5, true),
        ] {
            let placements = place_segments(200, row_count);
            assert_eq!(
                placements.iter().filter(|placement| placement.unit == shard_unit).count(),
                expected_count
            );
            assert_eq!(placements[0].fetch_unit.is_some(), is_fetched_elsewhere);
            assert_eq!(placements[..60], place_segments(60, row_count));
        }
    }
}
