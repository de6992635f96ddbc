//! Runs a plan on one segment, row group by row group.

mod aggregate;
mod collapse;
mod composite;
mod dates;
mod evaluate;
mod extraction;
mod group;
mod hits;
mod indexed;
mod key_selection;
mod keys;
mod leaf;
mod list_fields;
mod metric;
mod partition;
mod pattern_columns;
mod prune;
mod row_classes;
mod row_scan;
mod rows;
pub(crate) mod score;
mod score_bound;
mod shared_dictionaries;
mod sloppy_phrase;
mod state;
mod statistics;
mod stored_counts;
mod table;
mod term_counter;
mod value_hashes;

use std::cmp::Ordering;
use std::ops::Range;

use aggregate::{collect_rows, create_collectors, finish_collectors, load_collectors};
use dunlin_core::{IndexUuid, RequestLimits, Result, SegmentSummary, TimeRange};
use dunlin_segment::{
    Bitmap, ChunkSource, IndexAccess, MemoizedChunks, MissingChunks, ReadResult, SegmentReader, Shortcut,
};
use evaluate::{Matches, ScoreMode};
use group::GroupReader;
use hits::{HitList, HitReader, Scores};
use indexed::IndexOutcome;
pub use indexed::{IndexedRows, RunMatches, RunResult};
use prune::{GroupPruner, LeafScope, find_id_rows};
use roaring::RoaringBitmap;
use rows::Rows;
use shared_dictionaries::SharedDictionaries;
use state::CollectContext;
use statistics::StatisticsCollector;

use crate::plan::Scoring;
use crate::plan::aggregation::DOC_COUNT_FIELD;
use crate::plan::node::{BoundField, Node};
use crate::request::nested_terms::ROOT_PATH_HASH;
use crate::*;

/// A search that can stop early first asks for the chunks of this many row groups, then for all others.
const FIRST_ROUND_GROUP_COUNT: usize = 8;
/// If identifiers leave at most this many row groups, the chunks for fetching hits are read with the columns.
const MAX_PREFETCH_GROUP_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum HitMode {
    Collect,
    /// No row of the segment can be a hit, so it is only counted and aggregated.
    Skip,
}

#[derive(Clone, Copy)]
pub struct SegmentContext<'a> {
    pub summary: &'a SegmentSummary,
    pub index_name: &'a str,
    pub index_uuid: IndexUuid,
    pub deletes: Option<&'a RoaringBitmap>,
    pub hit_mode: HitMode,
    /// Narrows the plan's time range, so that a segment can be searched and cached in parts.
    pub time_range: TimeRange,
    pub read_strategy: ReadStrategy,
    pub limits: &'a RequestLimits,
    /// The segment's in-memory indexes. They never change a result.
    pub indexes: Option<IndexAccess<'a>>,
    /// From the indexes of the segment's run, for the same plan and at least `time_range`.
    pub matching_rows: Option<&'a IndexedRows>,
}

/// Which chunks a search names when it lacks some. It never changes a result.
#[derive(Clone, Copy)]
pub struct ReadStrategy {
    /// A round also reads the chunks for fetching hits from the row groups that overlap this, which spares the
    /// fetch a round of its own if the hits are there.
    pub likely_hit_times: TimeRange,
    /// Outside `likely_hit_times`, the timestamps and sequence numbers for hits are read after the filter has run, and
    /// only for the groups that have hits. That saves 5 bytes per row and adds a round.
    pub defers_hit_columns: bool,
    /// Postings are used only if they are in memory. That saves up to 2 bytes per row and column, and a warm search
    /// without them takes up to 1.7 times the CPU.
    pub skips_missing_postings: bool,
    /// Another node fetches the hits, so a look-up of identifiers does not read their chunks. The segment is
    /// recent and its columns are likely cached, so a search for words waits for no filter chunk.
    pub is_fetched_elsewhere: bool,
}

impl Default for ReadStrategy {
    fn default() -> Self {
        Self {
            likely_hit_times: TimeRange::EMPTY,
            defers_hit_columns: false,
            skips_missing_postings: false,
            is_fetched_elsewhere: false,
        }
    }
}

impl SearchPlan {
    /// Decides from `merged`, the result so far, how to search a segment. `None` means that it cannot
    /// change the final result.
    pub fn select_hit_mode(&self, summary: &SegmentSummary, merged: &PartialResult) -> Option<HitMode> {
        let time_range = self.time_range.intersect(summary.time_range);
        // Another index's hits may have another constant score.
        let is_comparable = |hit: &&Hit| match self.scoring {
            Scoring::Constant(score) => self.hits.sort[0].key != SortKey::Score || hit.score == Some(score),
            Scoring::PerRow(_) => true,
        };
        let worst_hit = merged.hits.hits.get(self.hits.limit.wrapping_sub(1)).filter(is_comparable);
        if time_range.is_empty() {
            None
        } else if self.scans_rows
            || self.hits.accepts_time_range(time_range, worst_hit)
                && self.hits.accepts_sequences(summary, worst_hit)
                && self.hits.accepts_scores(self.max_score, time_range, worst_hit)
        {
            Some(HitMode::Collect)
        } else {
            Shortcut::SkippedSegment.record_use_if(self.hits.limit > 0);
            self.needs_every_row(merged.total).then_some(HitMode::Skip)
        }
    }

    /// Whether rows that cannot be hits still matter after `total` rows have matched.
    fn needs_every_row(&self, total: u64) -> bool {
        total < self.count_limit || !self.aggregations.is_empty() || self.kind != RequestKind::Search
    }

    /// The result for a segment, if its summary is enough to compute it.
    pub fn search_summary(&self, context: &SegmentContext) -> Option<PartialResult> {
        let summary = context.summary;
        let matches_nothing =
            matches!(self.root, Node::None) && self.term_lists.is_empty() && self.kind == RequestKind::Search;
        if matches_nothing || summary.row_count == 0 || !self.time_range.overlaps(summary.time_range) {
            return Some(PartialResult::default());
        }
        if self.kind != RequestKind::Search
            || self.scans_rows
            || !matches!(self.root, Node::All(_))
            || self.post_filter.is_some()
            // Only the footer tells whether rows have a `_doc_count`.
            || !self.aggregations.is_empty()
            || !self.time_range.intersect(context.time_range).covers(summary.time_range)
            || (context.hit_mode == HitMode::Collect && self.hits.limit > 0)
        {
            return None;
        }
        Shortcut::SummaryCount.record_use();
        let total =
            u64::from(summary.row_count).saturating_sub(context.deletes.map_or(0, RoaringBitmap::len));
        Some(PartialResult { total, ..PartialResult::default() })
    }

    /// Fails with the chunks that `chunks` lacks; add them and call again. With the footer and
    /// [`Self::list_first_chunks`] in memory, one round is enough, except that a search which may stop early
    /// or that has a query on `_id` can take two. A deletion and a phrase that spans values can each take one more.
    pub fn search_segment(
        &self,
        context: &SegmentContext,
        segment: &SegmentReader,
        chunks: &dyn ChunkSource,
    ) -> ReadResult<PartialResult> {
        let context =
            &SegmentContext { indexes: context.indexes.filter(|_| self.may_use_caches()), ..*context };
        self.evaluate_segment(context, (segment, chunks), self.scans_rows)
    }

    /// A deletion starts again with `scans_rows` if it has a hit that does not match.
    fn evaluate_segment(
        &self,
        context: &SegmentContext,
        (segment, source): (&SegmentReader, &dyn ChunkSource),
        scans_rows: bool,
    ) -> ReadResult<PartialResult> {
        let mut result = PartialResult::default();
        let group_range = segment.find_groups(self.time_range.intersect(context.time_range));
        if group_range.is_empty() {
            return Ok(result);
        }
        segment.prefetch_footer(group_range.clone());
        let chunks = &MemoizedChunks::new(source);
        let id_rows = find_id_rows(if scans_rows { &[] } else { &self.id_lists }, context, segment, chunks)?;
        let group = segment.get_group(group_range.start, chunks);
        let dictionaries = SharedDictionaries::default();
        let mut reader = GroupReader {
            context,
            segment,
            chunks,
            dictionaries: &dictionaries,
            group,
            id_rows: &id_rows,
            id_lists: &self.id_lists,
            scans_rows,
            missing: MissingChunks::default(),
            miss_count: 0,
            unchecked_row_count: 0,
            opened_columns: Vec::new(),
            last_leaf_column: Default::default(),
            skips_missing_postings: context.read_strategy.skips_missing_postings,
            irregular_columns: None,
            pattern_paths: Default::default(),
        };
        match self.kind {
            RequestKind::Search => self.search_groups(&mut reader, group_range, &mut result)?,
            RequestKind::Statistics => {
                let mut collector = StatisticsCollector::new(&self.root, segment)?;
                for index in group_range.clone() {
                    reader.group = segment.get_group(index, chunks);
                    if index + 1 < group_range.end && reader.miss_count == 0 {
                        reader.prefetch_columns(segment.get_group(index + 1, chunks));
                    }
                    let (rows, _) = self.find_live_rows(&mut reader)?;
                    collector.collect_group(&mut reader, &rows)?;
                }
                result.statistics = collector.into_statistics();
            }
            RequestKind::ListFields => list_fields::list_fields(segment, context.index_name, &mut result),
        }
        let is_verified =
            !self.is_deletion || scans_rows || self.verify_hits(&mut reader, &result.hits.hits)?;
        reader.missing.into_result()?;
        if is_verified { Ok(result) } else { self.evaluate_segment(context, (segment, source), true) }
    }

    /// The rows of the current group that are in the time range and not deleted, and a range around them.
    fn find_live_rows(&self, reader: &mut GroupReader) -> Result<(Bitmap, Range<u32>)> {
        let (first_row, row_count) = (reader.group.get_first_row(), reader.group.get_row_count());
        let time_range = self.time_range.intersect(reader.context.time_range);
        let range = reader.record_read(reader.group.find_row_range(time_range))?.unwrap_or(0..row_count);
        let mut rows = Bitmap::from_range(range.clone(), row_count);
        if let (Some(deletes), false) = (reader.context.deletes, range.is_empty()) {
            deletes
                .range(first_row + range.start..first_row + range.end)
                .for_each(|row| rows.remove(row - first_row));
        }
        Ok((rows, range))
    }

    /// Whether every row of the current group is in the time range and not deleted.
    fn has_only_live_rows(&self, reader: &GroupReader) -> bool {
        let rows = reader.group.get_first_row()..reader.group.get_first_row() + reader.group.get_row_count();
        self.time_range.intersect(reader.context.time_range).covers(reader.group.get_time_range())
            && reader.context.deletes.is_none_or(|deletes| deletes.range_cardinality(rows) == 0)
    }

    /// In a ranked search, whether the current group can have a score that changes `hit_list`.
    fn may_beat_scores(&self, reader: &mut GroupReader, hit_list: &HitList) -> Result<bool> {
        match (&self.scoring, hit_list.find_min_score(&self.hits, reader.group.get_first_row())) {
            (_, Some(min_score)) if self.max_score < min_score => Ok(false),
            (Scoring::PerRow(Some(statistics)), Some(min_score)) => {
                // A boost of 0 times an infinite bound is not a number, which is not less.
                let is_less = reader.compute_max_score(&self.root, statistics)?.partial_cmp(&min_score)
                    == Some(Ordering::Less);
                Shortcut::ScoreBound.record_use_if(is_less);
                Ok(!is_less)
            }
            _ => Ok(true),
        }
    }

    fn search_groups<'a>(
        &'a self,
        reader: &mut GroupReader<'a>,
        group_range: Range<usize>,
        result: &mut PartialResult,
    ) -> ReadResult<()> {
        let (segment, chunks, segment_id) = (reader.segment, reader.chunks, reader.context.summary.id);
        let scans_rows = reader.scans_rows;
        let counted_rounding = self.find_histogram_rounding().filter(|rounding| {
            !scans_rows
                && stored_counts::may_use_counts(rounding, reader.context.summary)
                && segment.find_columns(DOC_COUNT_FIELD).next().is_none()
        });
        let uses_probes = !self.probes.is_empty() && reader.context.summary.filter_chunk_count > 0;
        let mut candidate_groups = None;
        if !scans_rows
            && reader.context.matching_rows.is_none_or(|rows| !rows.is_exact)
            && (uses_probes || !self.id_lists.is_empty())
        {
            // A word of a counted column, such as a level, is not worth its filter chunk.
            let group = segment.get_group(group_range.start.midpoint(group_range.end - 1), chunks);
            let is_old = !reader.context.read_strategy.is_fetched_elsewhere;
            let sample = counted_rounding
                .filter(|_| is_old)
                .map(|rounding| stored_counts::read_bucket_counts(&self.root, rounding, (segment, group)));
            let loads_word_chunks = is_old && sample.transpose()?.flatten().is_none();
            let mut pruner = GroupPruner {
                segment,
                chunks,
                id_rows: reader.id_rows,
                probes: &self.probes,
                loads_word_chunks,
                missing: MissingChunks::default(),
            };
            let groups = pruner.find_groups(&self.root, LeafScope::AnyPath)?;
            // Words that most groups have are searched as a scan, which prefetches and may stop early.
            let is_lookup = !self.id_lists.is_empty()
                || self.probes.iter().any(|probe| probe.has_identifier())
                || groups.count_ones() * 2 <= groups.len();
            Shortcut::GroupFilter
                .record_use_if(is_lookup && (1..groups.len()).contains(&groups.count_ones()));
            candidate_groups = is_lookup.then_some(groups);
            pruner.missing.into_result()?;
            if self.term_lists.is_empty()
                && candidate_groups.as_ref().is_some_and(|groups| !groups.has_ones())
            {
                return Ok(());
            }
        }
        let prefetches_hits = !reader.context.read_strategy.is_fetched_elsewhere
            && candidate_groups
                .as_ref()
                .is_some_and(|groups| groups.count_ones() <= MAX_PREFETCH_GROUP_COUNT);

        let is_pruned =
            candidate_groups.as_ref().is_some_and(|groups| 2 * groups.count_ones() <= groups.len());
        let outcome = match is_pruned {
            true => IndexOutcome::Unused,
            false => self.search_indexes(reader.context, segment, chunks)?,
        };
        let indexed_rows = match outcome {
            IndexOutcome::Complete(complete) => {
                *result = complete;
                return Ok(());
            }
            IndexOutcome::Rows(rows) => Some(rows),
            IndexOutcome::Unused => None,
        };

        let has_weights =
            !self.aggregations.is_empty() && reader.segment.find_columns(DOC_COUNT_FIELD).next().is_some();
        let (mut collectors, mut states) =
            (create_collectors(&self.aggregations, segment_id, has_weights), Vec::new());
        let (mut term_collectors, mut term_states) =
            (create_collectors(&self.term_lists, segment_id, false), Vec::new());
        let (mut hit_reader, mut hit_list) = (HitReader::new(&self.hits, segment_id), HitList::default());
        let (mut used_bytes, mut memory) = (0, reader.context.limits.memory.create_part());
        let reserve_memory = &mut |byte_count| memory.grow_to(byte_count);
        let is_newest_first = self.hits.get_scan_order() == SortOrder::Descending;
        let may_stop_early = self.hits.is_led_by_time && !self.needs_every_row(0);
        // While chunks are missing: the rows that are known to match, and the timestamps that can beat them.
        let (mut known_hit_count, mut accepted_times) = (0, TimeRange::ALL);
        let mut only_counts = !scans_rows
            && collectors.is_empty()
            && term_collectors.is_empty()
            && self.post_filter.is_none()
            && indexed_rows.is_none();
        let mut stored_counts = Vec::new();
        let get_index = |position| {
            if is_newest_first { group_range.end - 1 - position } else { group_range.start + position }
        };
        for position in 0..group_range.len() {
            let index = get_index(position);
            let is_candidate = candidate_groups.as_ref().is_none_or(|groups| groups.contains(index as u32));
            if !is_candidate && self.term_lists.is_empty() {
                continue;
            }
            reader.group = segment.get_group(index, chunks);
            let needs_hits = reader.context.hit_mode == HitMode::Collect
                && (scans_rows && self.hits.limit > 0
                    || hit_list.accepts_time_range(&self.hits, reader.group.get_time_range())
                        && accepted_times.overlaps(reader.group.get_time_range())
                        && self.may_beat_scores(reader, &hit_list)?);
            if !needs_hits && !self.needs_every_row(result.total) {
                continue;
            }
            if may_stop_early
                && position == FIRST_ROUND_GROUP_COUNT
                && reader.miss_count > 0
                && candidate_groups.is_none()
            {
                break;
            }
            let candidates = indexed_rows
                .as_ref()
                .map(|rows| rows.extract_group(reader.group.get_first_row(), reader.group.get_row_count()));
            if candidates.as_ref().is_some_and(|rows| !rows.has_ones()) && self.term_lists.is_empty() {
                continue;
            }
            if let Some(rounding) = counted_rounding.filter(|_| !needs_hits)
                && let Some(counts) =
                    stored_counts::read_bucket_counts(&self.root, rounding, (segment, reader.group))?
            {
                if self.has_only_live_rows(reader) {
                    result.total += counts.iter().map(|bucket| bucket.1).sum::<u64>();
                    Shortcut::MinuteCounts.record_use();
                    stored_counts.extend(counts);
                    continue;
                }
                // The search scans few groups, and postings have twice the bytes of their codes.
                reader.skips_missing_postings = true;
            }
            let old_miss_count = reader.miss_count;
            if position + 1 < group_range.len() && reader.miss_count == 0 && candidate_groups.is_none() {
                reader.prefetch_columns(segment.get_group(get_index(position + 1), chunks));
            }
            let (live_rows, range) = self.find_live_rows(reader)?;
            if only_counts && !needs_hits && live_rows.count_ones() == live_rows.len() {
                match reader.count_matches(&self.root, &live_rows)? {
                    Some(count) => {
                        result.total += if reader.miss_count == old_miss_count { count.into() } else { 0 };
                        continue;
                    }
                    None => only_counts = false,
                }
            }
            if !term_collectors.is_empty() {
                load_collectors(&mut term_collectors, reader, &live_rows)?;
                if let (0, row_count @ 1..) = (reader.miss_count, live_rows.count_ones()) {
                    let mut context = CollectContext {
                        scores: Scores::Constant(0.0),
                        path_hash: ROOT_PATH_HASH,
                        used_bytes: &mut used_bytes,
                        max_bytes: self.max_aggregation_bytes,
                        reserve_memory,
                    };
                    collect_rows(
                        &mut term_collectors,
                        &mut term_states,
                        Rows::from_bitmap(&live_rows, range.clone(), row_count),
                        &mut context,
                    )?;
                }
            }
            if !is_candidate {
                continue;
            }
            let score_mode = match &self.scoring {
                Scoring::PerRow(statistics) if needs_hits || !collectors.is_empty() => {
                    ScoreMode::Enabled(statistics.as_ref())
                }
                _ => ScoreMode::Disabled,
            };
            let mut rows = live_rows;
            candidates.iter().for_each(|candidates| rows.intersect_with(candidates));
            let matches = match (&indexed_rows, score_mode) {
                (Some(indexed), ScoreMode::Disabled) if indexed.is_exact => {
                    Matches { rows, scores: Vec::new() }
                }
                _ => reader.evaluate_node(&self.root, BoundField::NONE, &rows, score_mode)?,
            };
            let match_count = matches.rows.count_ones();
            if match_count == 0 {
                continue;
            }
            let filtered_rows =
                self.post_filter.as_ref().map(|node| reader.filter_rows(node, &matches.rows)).transpose()?;
            let hit_count = filtered_rows.as_ref().map_or(match_count, Bitmap::count_ones);
            let is_count_exact = reader.miss_count == old_miss_count;
            result.total += if is_count_exact { hit_count.into() } else { 0 };
            load_collectors(&mut collectors, reader, &matches.rows)?;
            let ReadStrategy { likely_hit_times, defers_hit_columns, .. } = reader.context.read_strategy;
            let is_likely_hit = likely_hit_times.overlaps(reader.group.get_time_range());
            if needs_hits && hit_count > 0 && (is_count_exact || is_likely_hit || !defers_hit_columns) {
                hit_reader.load_group(reader)?;
            }
            if reader.miss_count > 0 {
                if needs_hits && (prefetches_hits || is_likely_hit) {
                    reader.record_read(reader.group.require_fetch_chunks())?;
                }
                known_hit_count += if is_count_exact { hit_count as usize } else { 0 };
                if known_hit_count >= self.hits.limit {
                    accepted_times =
                        accepted_times.intersect(self.hits.find_times_up_to(reader.group.get_time_range()));
                }
                continue;
            }
            let scores = match self.scoring {
                Scoring::Constant(score) => Scores::Constant(score),
                Scoring::PerRow(_) => Scores::PerRow(&matches.scores),
            };
            let rows = Rows::from_bitmap(&matches.rows, range.clone(), match_count);
            collect_rows(
                &mut collectors,
                &mut states,
                rows,
                &mut CollectContext {
                    scores,
                    path_hash: ROOT_PATH_HASH,
                    used_bytes: &mut used_bytes,
                    max_bytes: self.max_aggregation_bytes,
                    reserve_memory,
                },
            )?;
            if needs_hits && hit_count > 0 {
                let rows =
                    filtered_rows.as_ref().map_or(rows, |bitmap| Rows::from_bitmap(bitmap, range, hit_count));
                hit_reader.collect_hits(&mut hit_list, rows, scores);
            }
        }
        if reader.miss_count == 0 {
            result.hits = hit_list.into_top_hits(&self.hits);
            let context = &mut CollectContext {
                scores: Scores::Constant(0.0),
                path_hash: ROOT_PATH_HASH,
                used_bytes: &mut used_bytes,
                max_bytes: self.max_aggregation_bytes,
                reserve_memory,
            };
            result.aggregations =
                finish_collectors(&mut collectors, states, context, &mut result.pruned_terms)?;
            if !stored_counts.is_empty() {
                if let Some(crate::partial::PartialAggregation::TimeCounts(counts)) =
                    result.aggregations.pop()
                {
                    stored_counts.extend(counts);
                }
                crate::partial::normalize_counts(&mut stored_counts);
                result.aggregations = vec![crate::partial::PartialAggregation::TimeCounts(stored_counts)];
            }
            result.term_lists =
                finish_collectors(&mut term_collectors, term_states, context, &mut result.pruned_terms)?;
            result.update_aggregation_bytes();
            result.collected_bytes = result.aggregation_bytes;
        }
        Ok(())
    }
}
