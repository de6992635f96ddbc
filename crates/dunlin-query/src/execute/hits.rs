//! Collects the best hits of a segment.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, RangeBounds};

use dunlin_core::{
    Result, SegmentId, SegmentSummary, SequenceNumber, TimeRange, Timestamp, convert_to_milliseconds,
    find_millisecond_end, find_millisecond_start, is_step_interrupted,
};
use dunlin_segment::{Bitmap, Number, NumberColumn, ValueIndex, ValueType};

use super::collapse::BestRanks;
use super::group::{GroupReader, StoredColumn, ValueColumn};
use super::leaf::match_stored;
use super::rows::Rows;
use crate::conversion::Conversion;
use crate::partial::TopHits;
use crate::partial::hit_order::{collapse_hits, compare_in_unit, compute_doc_value};
use crate::plan::aggregation::{HitPlan, SortColumn, convert_to_sort_value};
use crate::plan::node::{Leaf, ValueRanges};
use crate::sort_mode::combine_values;
use crate::{Hit, SortKey, SortMode, SortOrder, Value};

#[derive(Clone, Copy)]
pub(crate) enum Scores<'a> {
    Constant(f32),
    /// Empty if every score is 0.
    PerRow(&'a [f32]),
}

impl Scores<'_> {
    #[inline]
    fn get_score(self, row: u32) -> f32 {
        match self {
            Self::Constant(score) => score,
            Self::PerRow(scores) => scores.get(row as usize).copied().unwrap_or(0.0),
        }
    }
}

/// A column scan narrows the candidates if they are more than a row group's rows divided by this.
const PREFILTER_DIVISOR: u32 = 128;
/// The next part of the rows that is narrowed is this many times longer than all earlier parts.
const PART_GROWTH_FACTOR: u32 = 2;
const MIN_PART_LENGTH: u32 = 128;
/// With this many, an estimated bound passes about 15% more rows than there are hits.
const LANES_PER_HIT: usize = 4;

/// The best hits so far, of the search or of one bucket.
#[derive(Default)]
pub(crate) struct HitList {
    /// Once `is_full`, the hit at `limit - 1` is the worst.
    hits: Vec<Hit>,
    is_full: bool,
    max_score: Option<f32>,
    /// The rows, matching or not, that the parts of `HitReader::collect_hits` have covered.
    scanned_row_count: u32,
}

impl HitList {
    fn get_worst_hit(&self, plan: &HitPlan) -> Option<&Hit> {
        self.hits.get(plan.limit.checked_sub(1)?).filter(|_| self.is_full)
    }

    /// Keeps the best `limit` hits, of at least that many.
    fn truncate_hits(&mut self, plan: &HitPlan) {
        let order = plan.get_order();
        if plan.is_collapsed {
            self.hits.sort_by(|left, right| order.compare_hits(left, right));
            collapse_hits(&mut self.hits, plan.limit);
            self.is_full = self.hits.len() == plan.limit;
            return;
        }
        if !self.hits.is_sorted_by(|left, right| order.compare_hits(left, right).is_le()) {
            self.hits.select_nth_unstable_by(plan.limit - 1, |left, right| order.compare_hits(left, right));
        }
        self.hits.truncate(plan.limit);
        self.is_full = true;
    }

    /// Returns whether the list was truncated.
    #[inline]
    fn add_hit(&mut self, plan: &HitPlan, hit: &Hit) -> bool {
        self.hits.push(hit.clone());
        let needs_truncation = self.hits.len() >= if self.is_full { 2 * plan.limit } else { plan.limit };
        if needs_truncation {
            self.truncate_hits(plan);
        }
        needs_truncation
    }

    /// Adds `hit` unless `best_hits` has a better one for its collapse key. Returns whether the list was truncated.
    fn add_collapsed_hit(&mut self, plan: &HitPlan, hit: &Hit, best_hits: &mut BTreeMap<Value, Hit>) -> bool {
        match best_hits.get_mut(hit.get_collapse_key()) {
            Some(best) if plan.get_order().compare_hits(best, hit).is_lt() => return false,
            Some(best) => best.clone_from(hit),
            None => drop(best_hits.insert(hit.get_collapse_key().clone(), hit.clone())),
        }
        self.hits.push(hit.clone());
        if self.hits.len() < 2 * plan.limit && (self.is_full || best_hits.len() < plan.limit) {
            return false;
        }
        self.truncate_hits(plan);
        if best_hits.len() > 2 * plan.limit {
            best_hits.clear();
        }
        true
    }

    pub fn get_hit_count(&self) -> usize {
        self.hits.len()
    }

    /// Whether a row with a timestamp in `time_range` can change this list.
    pub fn accepts_time_range(&self, plan: &HitPlan, time_range: TimeRange) -> bool {
        plan.accepts_time_range(time_range, self.get_worst_hit(plan))
    }

    /// In a sort by descending score, the least score with which a row of the segment from `first_row` on can be a hit.
    pub fn find_min_score(&self, plan: &HitPlan, first_row: u32) -> Option<f32> {
        let worst = self.get_worst_hit(plan).filter(|_| plan.is_led_by_score())?;
        // Without another sort key, the earlier row wins a tie.
        let loses_ties = plan.sort.len() == 1 && worst.row < first_row;
        worst.score.map(|score| if loses_ties { score.next_up() } else { score })
    }

    pub fn into_top_hits(mut self, plan: &HitPlan) -> TopHits {
        let order = plan.get_order();
        // Hits that were collected in order cost one comparison each.
        self.hits.sort_unstable_by(|left, right| order.compare_hits(left, right));
        if plan.is_collapsed {
            collapse_hits(&mut self.hits, plan.limit);
        }
        self.hits.truncate(plan.limit);
        self.hits.shrink_to(self.hits.len() + 1);
        TopHits { hits: self.hits, max_score: self.max_score }
    }
}

impl HitPlan {
    /// The time by which `hit` is sorted. It may be from another index, in which `@timestamp` is a field alias.
    fn find_sort_time(&self, hit: &Hit) -> Option<Timestamp> {
        match hit.sort_values.first().filter(|_| self.sort[0].is_timestamp()) {
            None => Some(hit.timestamp),
            Some(Value::Date(timestamp) | Value::DateNanos(timestamp)) => Some(*timestamp),
            Some(_) => None,
        }
    }

    /// The timestamps that can follow the cursor and precede `worst_time`, widened to whole milliseconds,
    /// within which later sort keys decide.
    fn find_accepted_times(&self, worst_time: Option<Timestamp>) -> TimeRange {
        if !self.is_led_by_time {
            return TimeRange::ALL;
        }
        let cursor = match (self.search_after.as_deref(), &self.scroll_after) {
            _ if !self.sort[0].is_timestamp() => None,
            (Some([Value::Date(timestamp) | Value::DateNanos(timestamp), ..]), _) => Some(*timestamp),
            (_, hit) => hit.as_ref().and_then(|hit| self.find_sort_time(hit)),
        };
        let (start, end) = if self.get_order().tie_order == SortOrder::Ascending {
            (cursor, worst_time)
        } else {
            (worst_time, cursor)
        };
        TimeRange {
            start: start.map_or(Timestamp::MIN, find_millisecond_start),
            end: end.map_or(Timestamp::MAX, find_millisecond_end),
        }
    }

    /// Whether a row with a timestamp in `time_range` can displace `worst_hit` or change the maximum score.
    pub fn accepts_time_range(&self, time_range: TimeRange, worst_hit: Option<&Hit>) -> bool {
        self.limit > 0
            && (self.needs_every_score()
                || self
                    .find_accepted_times(worst_hit.and_then(|hit| self.find_sort_time(hit)))
                    .overlaps(time_range))
    }

    /// The timestamps that can beat `limit` matching rows, the worst of which is somewhere in `time_range`.
    pub fn find_times_up_to(&self, time_range: TimeRange) -> TimeRange {
        if self.needs_every_score()
            || self.is_collapsed
            || self.search_after.is_some()
            || self.scroll_after.is_some()
        {
            return TimeRange::ALL;
        }
        let is_ascending = self.get_order().tie_order == SortOrder::Ascending;
        self.find_accepted_times(Some(if is_ascending { time_range.end } else { time_range.start }))
    }

    pub fn get_scan_order(&self) -> SortOrder {
        self.get_order().get_scan_order()
    }

    /// The first sort value of the cursor and of `worst_hit`.
    fn find_first_key_bounds(&self, worst_hit: Option<&Hit>) -> [Option<Value>; 2] {
        let read_value = |hit: &Hit| hit.get_sort_value(0, &self.sort[0]).into_owned();
        let cursor = self.search_after.as_ref().and_then(|values| values.first().cloned());
        [cursor.or(self.scroll_after.as_ref().map(read_value)), worst_hit.map(read_value)]
    }

    /// In a sort by `_doc`, whether a row of the segment can follow the cursor and displace `worst_hit`.
    pub fn accepts_sequences(&self, summary: &SegmentSummary, worst_hit: Option<&Hit>) -> bool {
        let field = &self.sort[0];
        if field.key != SortKey::Doc || self.has_scores {
            return true;
        }
        let [cursor, worst] = self.find_first_key_bounds(worst_hit);
        let values = [summary.min_sequence, summary.max_sequence]
            .map(|sequence| Value::Integer(compute_doc_value(summary.id.shard, sequence.0) as i64));
        cursor.is_none_or(|cursor| values.iter().any(|value| field.compare_values(value, &cursor).is_ge()))
            && worst
                .is_none_or(|worst| values.iter().any(|value| field.compare_values(value, &worst).is_le()))
    }

    pub fn is_led_by_score(&self) -> bool {
        self.sort[0].key == SortKey::Score && self.sort[0].order == SortOrder::Descending
    }

    /// Whether a row in `time_range` with a score of up to `max_score` can displace `worst_hit`.
    pub fn accepts_scores(&self, max_score: f32, time_range: TimeRange, worst_hit: Option<&Hit>) -> bool {
        let beats_all = |worst: &Hit| {
            self.is_led_by_score()
                && self.sort.len() == 1
                && worst.timestamp < time_range.start
                && worst.score.is_some_and(|score| score >= max_score)
        };
        !worst_hit.is_some_and(beats_all)
    }

    fn needs_every_score(&self) -> bool {
        self.has_scores && self.sort[0].is_timestamp()
    }

    #[inline]
    fn follows_cursor(&self, hit: &Hit) -> bool {
        let follows_values = |values: &Vec<Value>| {
            let triples = self.sort.iter().zip(values).enumerate();
            let mut orderings = triples.map(|(index, (field, value))| {
                field.compare_values(&hit.get_sort_value(index, field), value)
            });
            orderings.find(|ordering| ordering.is_ne()) == Some(Ordering::Greater)
        };
        self.search_after.as_ref().is_none_or(follows_values)
            && self
                .scroll_after
                .as_ref()
                .is_none_or(|cursor| self.get_order().compare_hits(hit, cursor).is_gt())
    }
}

/// The columns of the current row group that hits are built from.
pub(crate) struct HitReader<'a> {
    pub plan: &'a HitPlan,
    /// The timestamps and the sequence numbers.
    row_columns: Option<(NumberColumn<'a>, NumberColumn<'a>)>,
    /// Parallel to `plan.columns`, or empty if `plan.is_derived`.
    sort_columns: Vec<Vec<ValueColumn<'a>>>,
    /// The stored columns of `plan.tie_time_column`.
    tie_time_columns: Vec<ValueColumn<'a>>,
    first_row: u32,
    /// See [`GroupReader::scans_rows`].
    scans_rows: bool,
    /// Reused for every row, and cloned only for those that are kept.
    candidate: Hit,
    /// By collapse key, the best hit so far. It only spares work, so it may lack any key.
    best_hits: BTreeMap<Value, Hit>,
    buffer: Vec<u8>,
}

/// Combines the values of one row as `column.mode` says.
fn read_sort_value(
    column: &SortColumn,
    stored: &[ValueColumn],
    row: u32,
    buffer: &mut Vec<u8>,
    output: &mut Value,
) {
    let mut values = Vec::new();
    let mut value_count = 0;
    for stored in stored {
        stored.visit_codes(Rows::from_range(row..row + 1), |_, code| {
            if value_count > 0 {
                if is_step_interrupted(1) {
                    return;
                }
                values.push(output.clone());
            }
            stored.read_value(code, buffer, output);
            if !column.keeps_booleans {
                convert_to_sort_value(output);
            }
            value_count += 1;
        });
    }
    if value_count > 1 {
        values.push(output.clone());
        values.retain(|value| !value.is_missing());
        values.sort_unstable_by(|left, right| compare_in_unit(left, right, column.uses_nanoseconds));
        *output = combine_values(values, column.mode, column.field.get_conversion());
    }
    if value_count == 0 || output.is_missing() {
        output.clone_from(&column.missing);
    }
    // Values that tie in the sort must share a group.
    if let (true, Value::DateNanos(timestamp)) = (column.is_collapse_key && column.uses_nanoseconds, &output)
    {
        *output = Value::from_integer(dunlin_core::convert_to_nanoseconds(*timestamp));
    }
}

impl<'a> HitReader<'a> {
    pub fn new(plan: &'a HitPlan, segment: SegmentId) -> Self {
        let value_count = if plan.is_derived { 0 } else { plan.columns.len() };
        let sort_values = vec![Value::Missing; value_count];
        Self {
            plan,
            row_columns: None,
            sort_columns: (0..value_count).map(|_| Vec::new()).collect(),
            tie_time_columns: Vec::new(),
            first_row: 0,
            scans_rows: false,
            candidate: Hit {
                segment,
                row: 0,
                timestamp: 0,
                sequence: SequenceNumber(0),
                score: None,
                sort_values,
            },
            best_hits: BTreeMap::new(),
            buffer: Vec::new(),
        }
    }

    pub fn load_group(&mut self, reader: &mut GroupReader<'a>) -> Result<()> {
        (self.first_row, self.scans_rows) = (reader.group.get_first_row(), reader.scans_rows);
        self.row_columns = reader.read_timestamps()?.zip(reader.read_sequences()?);
        for (column, stored) in self.plan.columns.iter().zip(&mut self.sort_columns) {
            if let Some(column) = column {
                reader.read_field(&column.field, stored)?;
            }
        }
        if let Some(column) = &self.plan.tie_time_column {
            reader.read_field(&column.field, &mut self.tie_time_columns)?;
        }
        Ok(())
    }

    /// Those of `rows` whose first sort value may lie between `cursor` and `worst`, found by a column scan. `None` if
    /// that does not narrow them.
    fn prefilter_rows(&self, [cursor, worst]: [Option<Value>; 2], rows: Rows) -> Option<Bitmap> {
        let (plan, (_, sequences)) = (self.plan, self.row_columns?);
        let field = &plan.sort[0];
        let to_bound = |value: &Option<Value>| {
            value.clone().filter(|value| !value.is_missing()).map_or(Bound::Unbounded, Bound::Included)
        };
        let range = if field.order == SortOrder::Ascending {
            (to_bound(&cursor), to_bound(&worst))
        } else {
            (to_bound(&worst), to_bound(&cursor))
        };
        if range == (Bound::Unbounded, Bound::Unbounded) || field.key == SortKey::Score {
            return None;
        }
        let mut candidates = rows.to_bitmap(sequences.get_keys().len());
        let mut matched = Bitmap::new_empty(candidates.len());
        match &plan.columns[0] {
            None => {
                let shard = self.candidate.segment.shard;
                let read_value = |sequence: Number| {
                    Value::Integer(compute_doc_value(shard, sequence.to_f64() as u64) as i64)
                };
                matched = sequences
                    .select_range(
                        None,
                        |sequence| !(range.0.as_ref(), Bound::Unbounded).contains(&read_value(sequence)),
                        |sequence| !(Bound::Unbounded, range.1.as_ref()).contains(&read_value(sequence)),
                    )
                    .find_rows(&candidates);
            }
            Some(column) => {
                let stored = self.sort_columns.first()?;
                let is_complete = |stored: &ValueColumn| {
                    stored.get_value_index().is_none_or(ValueIndex::is_dense)
                        && stored.conversion.accepts_all(stored.get_value_type())
                };
                // A scan compares a date with a number in milliseconds.
                let yields_no_numbers = |stored: &ValueColumn| match stored.conversion {
                    Conversion::RawWithDates { .. } => stored.get_value_type() == ValueType::String,
                    conversion => conversion.is_date(),
                };
                let compares_dates_with_numbers = column.uses_nanoseconds
                    && !(stored.iter().all(yields_no_numbers)
                        && cursor
                            .iter()
                            .chain(&worst)
                            .all(|bound| bound.is_date() || bound.to_f64().is_none()));
                let accepts_missing = cursor
                    .is_none_or(|cursor| field.compare_values(&column.missing, &cursor).is_ge())
                    && worst.is_none_or(|worst| field.compare_values(&column.missing, &worst).is_le());
                if !matches!(column.mode, SortMode::Min | SortMode::Max)
                    || stored
                        .iter()
                        .any(|stored| stored.conversion.may_yield_booleans(stored.get_value_type()))
                    || compares_dates_with_numbers
                    || (accepts_missing && !stored.iter().any(is_complete))
                {
                    return None;
                }
                for stored in stored {
                    let leaf = Leaf::Values(stored.conversion.clone(), ValueRanges::new(vec![range.clone()]));
                    matched.union_with(&match_stored(&leaf, stored.clone(), &candidates)?);
                }
            }
        }
        dunlin_segment::Shortcut::HitPrefilter.record_use();
        candidates.intersect_with(&matched);
        Some(candidates)
    }

    /// The first sort column, if every row has one number in it and the order of their keys is that of their values.
    fn find_ordered_keys(&self) -> Option<(NumberColumn<'a>, &'a Conversion)> {
        let [ValueColumn { stored: StoredColumn::Numbers(numbers), conversion, .. }] =
            self.sort_columns.first()?[..]
        else {
            return None;
        };
        let is_ordered = numbers.get_value_index().is_dense()
            && numbers.get_max_key() <= u32::MAX.into()
            && conversion.preserves_order()
            && conversion.accepts_all(numbers.get_value_type());
        is_ordered.then_some((numbers, conversion))
    }

    /// A first sort value that at least `limit` of `rows` reach, and usually few more. `None` if `rows` are few.
    fn estimate_worst_value(&self, rows: Rows) -> Option<Value> {
        let ((numbers, conversion), limit) = (self.find_ordered_keys()?, self.plan.limit);
        if (rows.count_rows() as usize) < 2 * limit {
            return None;
        }
        let mut keys = Vec::new();
        match rows {
            Rows::Range { start, end } => numbers.get_keys().decode_u32(start..end, &mut keys),
            _ => numbers.get_keys().gather_u32(rows.list_rows(&mut Vec::new()), &mut keys),
        }
        // With the mask applied, a lower key is better. Each lane keeps the best of rows that are far apart.
        let mask = if self.plan.sort[0].order == SortOrder::Ascending { 0 } else { u32::MAX };
        let mut lanes = vec![u32::MAX; keys.len().min(LANES_PER_HIT * limit)];
        for block in keys.chunks(lanes.len()) {
            lanes.iter_mut().zip(block).for_each(|(best, key)| *best = (key ^ mask).min(*best));
        }
        let key = *lanes.select_nth_unstable(limit - 1).1 ^ mask;
        let mut value = conversion.convert_number(numbers.decode_key(key.into()));
        convert_to_sort_value(&mut value);
        Some(value)
    }

    /// For a search without a cursor: visits only the rows that reach the worst hit and the group's own best `limit`.
    fn collect_ordered_hits(&mut self, list: &mut HitList, rows: Rows, scores: Scores, row_count: u32) {
        if list.hits.len() > self.plan.limit {
            list.truncate_hits(self.plan);
        }
        let narrowed =
            self.prefilter_rows(self.plan.find_first_key_bounds(list.get_worst_hit(self.plan)), rows);
        let rows = narrowed.as_ref().map_or(rows, |bitmap| Rows::Masked { bitmap, start: 0, end: row_count });
        let narrowed = self.prefilter_rows([None, self.estimate_worst_value(rows)], rows);
        let rows = narrowed.as_ref().map_or(rows, |bitmap| Rows::Masked { bitmap, start: 0, end: row_count });
        self.prefetch_rows(rows, 2 * self.plan.limit);
        self.visit_candidates(list, rows, scores);
    }

    /// Scattered rows would each wait for two cache misses.
    fn prefetch_rows(&self, rows: Rows, mut remaining_count: usize) {
        let (Some((timestamps, sequences)), false) = (self.row_columns, matches!(rows, Rows::Range { .. }))
        else {
            return;
        };
        let _ = rows.visit_until(self.plan.get_scan_order(), |row| {
            timestamps.get_keys().prefetch(row);
            sequences.get_keys().prefetch(row);
            remaining_count = remaining_count.saturating_sub(1);
            if remaining_count > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    }

    pub fn collect_hits(&mut self, list: &mut HitList, rows: Rows, scores: Scores) {
        let plan = self.plan;
        let (Some((timestamps, _)), 1..) = (self.row_columns, plan.limit) else { return };
        let get_score = |row| scores.get_score(row);
        if plan.has_scores {
            let mut max_score = list.max_score.unwrap_or(f32::MIN);
            match scores {
                Scores::Constant(score) => max_score = score,
                Scores::PerRow(_) => rows.visit_rows(|row| max_score = max_score.max(get_score(row))),
            }
            list.max_score = Some(max_score);
        }
        let row_count = timestamps.get_keys().len();
        if self.scans_rows || plan.is_led_by_time || rows.count_rows() <= row_count / PREFILTER_DIVISOR {
            return self.visit_candidates(list, rows, scores);
        }
        if !plan.is_collapsed
            && plan.search_after.is_none()
            && plan.scroll_after.is_none()
            && self.find_ordered_keys().is_some()
        {
            return self.collect_ordered_hits(list, rows, scores, row_count);
        }
        // Each part tightens the bound for the next. Parts grow geometrically, so each has about `limit` candidates.
        let (mut remaining, mut order) = (rows, plan.get_scan_order());
        // Another date field mostly rises with `@timestamp`, so the best rows of each group are at one of its ends.
        if let Some([column]) = self.sort_columns.first().map(Vec::as_slice)
            && column.get_ordered_dates().is_some()
        {
            (order, list.scanned_row_count) = (plan.sort[0].order, 0);
        }
        while let Some(first_row) = remaining.find_first_row() {
            let part_length = list.scanned_row_count.saturating_mul(PART_GROWTH_FACTOR).max(MIN_PART_LENGTH);
            let part;
            (part, remaining) = if order == SortOrder::Ascending {
                remaining.split_at_row(first_row.saturating_add(part_length))
            } else {
                let last_row = remaining.visit_until(SortOrder::Descending, ControlFlow::Break).break_value();
                let (earlier, later) =
                    remaining.split_at_row(last_row.unwrap_or(0).saturating_sub(part_length));
                (later, earlier)
            };
            list.scanned_row_count = list.scanned_row_count.saturating_add(part_length.min(row_count));
            if list.hits.len() > plan.limit {
                list.truncate_hits(plan);
            }
            let bitmap = self.prefilter_rows(plan.find_first_key_bounds(list.get_worst_hit(plan)), part);
            let candidates =
                bitmap.as_ref().map_or(part, |bitmap| Rows::Masked { bitmap, start: 0, end: row_count });
            self.visit_candidates(list, candidates, scores);
        }
    }

    fn visit_candidates(&mut self, list: &mut HitList, mut rows: Rows, scores: Scores) {
        let plan = self.plan;
        let Some((timestamps, sequences)) = self.row_columns else { return };
        let get_score = |row| scores.get_score(row);
        let mut min_score = None;
        let scans_rows = self.scans_rows;
        let find_accepted_times = |list: &HitList| match scans_rows {
            true => TimeRange::ALL,
            false => plan.find_accepted_times(list.get_worst_hit(plan).map(|hit| hit.timestamp)),
        };
        let mut accepted_times = find_accepted_times(list);
        if accepted_times.start > Timestamp::MIN {
            rows = rows.split_at_row(timestamps.count_values_below(accepted_times.start)).1;
        }
        if accepted_times.end < Timestamp::MAX {
            rows = rows.split_at_row(timestamps.count_values_below(accepted_times.end + 1)).0;
        }
        let order = plan.get_order();
        if plan.is_led_by_time {
            self.prefetch_rows(rows, plan.limit.saturating_sub(list.hits.len()));
        }
        if list.hits.is_empty() {
            list.hits.reserve_exact((plan.limit + 1).min(rows.count_rows() as usize));
        }
        let scan_order = plan.get_scan_order();
        let has_cursor = plan.search_after.is_some() || plan.scroll_after.is_some();
        let collapse_columns =
            self.sort_columns.last().filter(|_| plan.is_collapsed && !has_cursor && !scans_rows);
        let mut best_ranks = collapse_columns.and_then(|columns| BestRanks::new(columns, rows));
        let ordered_keys = best_ranks.as_ref().and_then(|_| self.find_ordered_keys());
        let compute_rank = |row, timestamp| {
            let (value, order) = match ordered_keys {
                _ if plan.is_led_by_time => (convert_to_milliseconds(timestamp) as f64, scan_order),
                _ if plan.sort[0].key == SortKey::Score => (get_score(row).into(), plan.sort[0].order),
                Some((numbers, conversion)) => {
                    (conversion.convert_number(numbers.get_number(row)).to_f64()?, plan.sort[0].order)
                }
                None => return None,
            };
            Some(if order == SortOrder::Ascending { value } else { -value })
        };
        let _ = rows.visit_until(scan_order, |row| {
            if min_score.is_some_and(|min_score| get_score(row) < min_score) {
                return ControlFlow::Continue(());
            }
            let candidate = &mut self.candidate;
            candidate.timestamp = timestamps.get_i64(row);
            if !accepted_times.contains(candidate.timestamp) {
                return ControlFlow::Break(());
            }
            if let Some(best_ranks) = &mut best_ranks
                && let Some(rank) = compute_rank(row, candidate.timestamp)
                && !best_ranks.admit_row(row, rank)
            {
                let is_complete = plan.is_led_by_time && best_ranks.rules_out_rank(rank);
                return if is_complete { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
            }
            candidate.row = self.first_row + row;
            candidate.sequence = SequenceNumber(sequences.get_i64(row) as u64);
            candidate.score = plan.has_scores.then(|| get_score(row));
            if let Some(column) = &plan.tie_time_column {
                let mut value = Value::Missing;
                read_sort_value(column, &self.tie_time_columns, row, &mut self.buffer, &mut value);
                if let Value::DateNanos(timestamp) = value {
                    candidate.timestamp = timestamp;
                }
            }
            for (index, stored) in self.sort_columns.iter().enumerate() {
                if is_step_interrupted(1) {
                    return ControlFlow::Break(());
                }
                match &plan.columns[index] {
                    Some(column) => read_sort_value(
                        column,
                        stored,
                        row,
                        &mut self.buffer,
                        &mut candidate.sort_values[index],
                    ),
                    None => candidate.sort_values[index] = plan.sort[index].derive_value(candidate),
                }
            }
            if list.get_worst_hit(plan).is_none_or(|worst| order.compare_hits(candidate, worst).is_lt())
                && plan.follows_cursor(candidate)
            {
                let is_truncated = if plan.is_collapsed {
                    list.add_collapsed_hit(plan, candidate, &mut self.best_hits)
                } else {
                    list.add_hit(plan, candidate)
                };
                if is_truncated {
                    accepted_times = find_accepted_times(list);
                }
            }
            min_score = list.find_min_score(plan, self.first_row + row + 1).filter(|_| !scans_rows);
            ControlFlow::Continue(())
        });
    }
}
