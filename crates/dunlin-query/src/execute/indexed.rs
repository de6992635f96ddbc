//! Evaluates a query on the in-memory indexes of a segment or a run, without opening row groups.
//!
//! Invariant: a clause that no index answers matches every row, and makes the filter inexact. An inexact filter is
//! a superset of the matches, which the scan then tests.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{
    Result, TimeRange, check_step, convert_from_milliseconds, convert_to_milliseconds, is_step_interrupted,
};
use dunlin_date::{BucketSpan, Rounding};
use dunlin_segment::{
    Bitmap, ChunkSource, ColumnInfo, ColumnList, ExactValue, IndexAccess, IndexReader, IndexSource,
    IndexedColumn, MAX_INDEXED_ROWS, MissingChunks, Number, ReadResult, RowFilter, RunLayout, RunSegments,
    SegmentReader, Shortcut, ValueType, find_partition_point,
};

use super::leaf::is_outside;
use super::{HitMode, SegmentContext};
use crate::conversion::Conversion;
use crate::partial::{PartialAggregation, get_list_heap_size, normalize_counts};
use crate::plan::aggregation::{AggregationPlan, DOC_COUNT_FIELD, Operation};
use crate::plan::field::Source;
use crate::plan::node::{BoolNode, BoundField, FieldSelector, Leaf, Node, SelectedFields, ValueRanges};
use crate::{PartialResult, RequestKind, SearchPlan, SortOrder, Value};

/// A leaf with more values or ranges is scanned, since each costs a look-up and a union.
const MAX_RANGE_COUNT: usize = 16;
/// A leaf is tested on each entry of a dictionary of up to this many. The scan narrows larger ones by substring.
const MAX_TESTED_ENTRY_COUNT: u32 = 256;
/// A pattern that may match at more paths is scanned: indexes of all of them would cost more than they save.
const MAX_PATTERN_PATH_COUNT: usize = 8;

pub(super) enum IndexOutcome {
    Complete(PartialResult),
    Rows(IndexedRows),
    Unused,
}

/// The rows of one segment that match a plan's query.
#[derive(Clone)]
pub struct IndexedRows {
    /// From `first_bit` on, a bit for each row of the segment.
    rows: Arc<Bitmap>,
    first_bit: u32,
    /// Otherwise `rows` is a superset of the matches.
    pub(super) is_exact: bool,
}

/// What the indexes of a run tell about a plan. The default tells nothing.
#[derive(Default)]
pub struct RunResult {
    /// The merged result of the searched segments with [`HitMode::Skip`].
    pub counts: Option<PartialResult>,
    /// Absent if the segments have to evaluate the query, or have nothing to add to `counts`.
    pub matches: Option<RunMatches>,
}

/// The rows of a run that match a plan's query. Some may lie outside its time range.
pub struct RunMatches {
    rows: Arc<Bitmap>,
    is_exact: bool,
    /// Beside [`RunResult::counts`] it has every hit of the run. Otherwise it has every row.
    pub time_range: TimeRange,
}

impl RunMatches {
    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.rows.as_words())
    }

    /// `None` if the segment that has `segment_rows` of the run has no match.
    pub fn select_segment_rows(&self, segment_rows: Range<u32>) -> Option<IndexedRows> {
        let Self { rows, is_exact, .. } = self;
        Shortcut::RunRows.record_use();
        (rows.count_ones_in_range(segment_rows.clone()) > 0).then(|| IndexedRows {
            rows: rows.clone(),
            first_bit: segment_rows.start,
            is_exact: *is_exact,
        })
    }
}

impl IndexedRows {
    /// A bit for each row of a group.
    pub(super) fn extract_group(&self, first_row: u32, row_count: u32) -> Bitmap {
        let first_bit = self.first_bit + first_row;
        let (words, shift) = (&self.rows.as_words()[first_bit as usize / 64..], first_bit % 64);
        let get_word = |index: usize| u128::from(words.get(index).copied().unwrap_or(0));
        let shift_word = |index| ((get_word(index + 1) << 64 | get_word(index)) >> shift) as u64;
        Bitmap::from_words((0..row_count.div_ceil(64) as usize).map(shift_word).collect(), row_count)
    }
}

struct FilterResolver<'a> {
    reader: &'a IndexReader<'a>,
    unresolved_count: usize,
}

impl FilterResolver<'_> {
    fn record_unresolved(&mut self) -> RowFilter {
        self.unresolved_count += 1;
        RowFilter::default()
    }

    fn resolve_node(&mut self, node: &Node, field: BoundField) -> Result<RowFilter> {
        check_step(256)?;
        let (reader, mut union) = (self.reader, RowFilter::create_empty());
        match (node, field.source) {
            (Node::All(_), _) => return Ok(RowFilter::default()),
            (Node::Computed(plan), _)
                if plan.matches_all_rows(
                    |path| reader.source.find_columns(path),
                    |column| reader.access.indexes.has_single_values(column.id),
                ) =>
            {
                return Ok(RowFilter::default());
            }
            (Node::None, _) => {}
            (Node::ConstantScore(node) | Node::Boost(node, _), _) => return self.resolve_node(node, field),
            (Node::Bool(node), _) => return self.resolve_bool(node, field),
            (Node::DisMax { nodes, .. }, _) => return self.resolve_union(nodes, field),
            (Node::Fields { selectors, .. }, _) => {
                for selector in selectors {
                    union = reader.unite_filters(union, self.resolve_selector(selector)?)?;
                }
            }
            (Node::Leaf(leaf), Source::Columns(path)) => {
                for column in reader
                    .source
                    .find_columns(path)
                    .into_iter()
                    .filter(|column| leaf.reads_type(column.value_type))
                {
                    let filter = self.resolve_leaf(leaf, column)?.unwrap_or_else(|| self.record_unresolved());
                    union = reader.unite_filters(union, filter)?;
                }
            }
            _ => return Ok(self.record_unresolved()),
        }
        Ok(union)
    }

    fn resolve_selector(&mut self, selector: &FieldSelector) -> Result<RowFilter> {
        let (reader, mut union) = (self.reader, RowFilter::create_empty());
        let mut add_field = |resolver: &mut Self, field: BoundField, node: &Node| {
            union = reader.unite_filters(std::mem::take(&mut union), resolver.resolve_node(node, field)?)?;
            Result::<()>::Ok(())
        };
        match &selector.fields {
            SelectedFields::One { name, source, node } => {
                add_field(self, BoundField { name: (name, ""), source: source.borrow_path() }, node)?;
            }
            SelectedFields::Pattern(pattern) => {
                let letter_pairs = if selector.has_words() { reader.find_letter_pairs()? } else { None };
                let paths =
                    letter_pairs.map(|pairs| pattern.list_matching_paths(reader.source, Some(&pairs)));
                let Some(paths) = paths.filter(|paths| paths.len() <= MAX_PATTERN_PATH_COUNT) else {
                    return Ok(self.record_unresolved());
                };
                pattern.visit_fields(&paths, |field, node| add_field(self, field, node))?;
            }
        }
        Ok(union)
    }

    fn resolve_union(&mut self, nodes: &[Node], field: BoundField) -> Result<RowFilter> {
        nodes.iter().try_fold(RowFilter::create_empty(), |union, node| {
            self.reader.unite_filters(union, self.resolve_node(node, field)?)
        })
    }

    fn resolve_bool(&mut self, node: &BoolNode, field: BoundField) -> Result<RowFilter> {
        let mut filter = RowFilter::default();
        for clause in node.filter.iter().chain(&node.must) {
            filter.intersect_with(self.resolve_node(clause, field)?);
            if filter.is_empty() {
                return Ok(filter);
            }
        }
        if node.min_should_count > 0 {
            self.unresolved_count += usize::from(node.min_should_count > 1);
            filter.intersect_with(self.resolve_union(&node.should, field)?);
        }
        for clause in &node.must_not {
            let old_unresolved_count = self.unresolved_count;
            let excluded = self.resolve_node(clause, field)?;
            if self.unresolved_count == old_unresolved_count {
                filter.intersect_with(self.reader.invert_filter(excluded)?);
            }
        }
        Ok(filter)
    }

    fn has_many_values(&self, column: ColumnInfo) -> bool {
        self.reader.source.get_statistics(column).has_many_values
    }

    fn resolve_leaf(&self, leaf: &Leaf, column: ColumnInfo) -> Result<Option<RowFilter>> {
        let (reader, conversion) = (self.reader, leaf.get_conversion());
        Ok(match (leaf, column.value_type) {
            (Leaf::Keyword { text, .. }, ValueType::String)
                if self.has_many_values(column) || reader.access.indexes.refuses_values(column.id) =>
            {
                reader.select_exact(column, ExactValue::String(text))?
            }
            (Leaf::Keyword { text, .. }, ValueType::String) => {
                reader.find_values(column)?.map(|values| values.select_string(text))
            }
            (Leaf::Phrase(phrase), _) => {
                let tokens = phrase.tests.iter().map(|test| test.get_exact_token());
                if phrase.slop > 0 || phrase.unsplit.is_some() || tokens.clone().any(|token| token.is_none())
                {
                    None
                } else if let Some(encoded) = IndexedColumn::encode_phrase(tokens.flatten()) {
                    reader.find_words(column)?.map(|words| words.select_phrase(&encoded))
                } else {
                    self.test_strings(column, |text| phrase.has_occurrence(text))?
                }
            }
            (_, ValueType::String) if !conversion.has_32_bit_floats() => {
                let mut value = Value::Missing;
                self.test_strings(column, |text| {
                    conversion.convert_string(text, &mut value);
                    leaf.matches_value(&value)
                })?
            }
            (Leaf::Values(_, values), value_type)
                if value_type != ValueType::String
                    && conversion.preserves_order()
                    && conversion.get_number_text_conversion().is_none()
                    && values.points.len() + values.ranges.len() <= MAX_RANGE_COUNT =>
            {
                if value_type == ValueType::Integer
                    && values.ranges.is_empty()
                    && self.has_many_values(column)
                {
                    self.resolve_integers(column, conversion, &values.points)?
                } else {
                    self.resolve_number_ranges(column, conversion, values)?
                }
            }
            _ => None,
        })
    }

    fn test_strings(
        &self,
        column: ColumnInfo,
        mut predicate: impl FnMut(&str) -> bool,
    ) -> Result<Option<RowFilter>> {
        if self.reader.source.get_statistics(column).has_many_codes {
            return Ok(None);
        }
        let values = self.reader.find_values(column)?;
        Ok(values.filter(|values| values.get_code_count() <= MAX_TESTED_ENTRY_COUNT).map(|values| {
            values.select_strings(|text| !is_step_interrupted(1 + text.len()) && predicate(text))
        }))
    }

    fn resolve_integers(
        &self,
        column: ColumnInfo,
        conversion: &Conversion,
        points: &[Value],
    ) -> Result<Option<RowFilter>> {
        let mut union = RowFilter::create_empty();
        for point in points {
            let integer = match point {
                Value::Integer(integer) => *integer,
                _ => point.to_f64().unwrap_or(0.0) as i64,
            };
            let compare_integer = |integer| conversion.convert_number(Number::Integer(integer)).cmp(point);
            // A conversion that rounds gives several integers the same value.
            if !compare_integer(integer.saturating_sub(1)).is_lt()
                || !compare_integer(integer.saturating_add(1)).is_gt()
            {
                return Ok(None);
            } else if compare_integer(integer).is_eq() {
                let Some(rows) = self.reader.select_exact(column, ExactValue::Integer(integer))? else {
                    return Ok(None);
                };
                union = self.reader.unite_filters(union, rows)?;
            }
        }
        Ok(Some(union))
    }

    fn resolve_number_ranges(
        &self,
        column: ColumnInfo,
        conversion: &Conversion,
        ranges: &ValueRanges,
    ) -> Result<Option<RowFilter>> {
        let Some(values) = self.reader.find_values(column)? else { return Ok(None) };
        if conversion.has_32_bit_floats()
            && values.list_extremes().any(|number| (number.to_f64() as f32).is_infinite())
        {
            return Ok(None);
        }
        let add_range = |union, (lower, upper)| {
            let filter = values.clone().select_numbers(
                |number| is_outside(lower, &conversion.convert_number(number), Ordering::Less),
                |number| is_outside(upper, &conversion.convert_number(number), Ordering::Greater),
            );
            self.reader.unite_filters(union, filter)
        };
        ranges.list_ranges().try_fold(RowFilter::create_empty(), add_range).map(Some)
    }
}

/// The rows of each bucket of a segment, and the bucket's start in milliseconds. A total alone has no starts.
type Buckets = (Vec<Range<u32>>, Vec<i64>);

/// Appends the buckets of `spans`, each of which has its first row. The last ends at `end_row`.
fn append_buckets(
    spans: impl Iterator<Item = (u32, BucketSpan)>,
    end_row: u32,
    (parts, start_times): &mut Buckets,
) {
    let first_index = parts.len();
    for (row, span) in spans {
        parts[first_index..].last_mut().into_iter().for_each(|previous| previous.end = row);
        parts.push(row..end_row);
        start_times.push(span.key);
    }
}

/// `segment_rows` has the searched rows of each segment.
fn list_run_buckets(layout: &RunLayout, segment_rows: &[Range<u32>], rounding: &Rounding) -> Buckets {
    let mut buckets = Buckets::default();
    for (position, rows) in segment_rows.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
        let start_time = layout.find_millisecond(position, rows.start);
        let find_row = |time: i64| {
            layout.find_first_row(position, time.max(start_time)).filter(|(row, _)| *row < rows.end)
        };
        append_buckets(rounding.list_spans(find_row), rows.end, &mut buckets);
    }
    buckets
}

fn list_buckets(
    (segment, chunks): (&SegmentReader, &dyn ChunkSource),
    rows: &Range<u32>,
    groups: Range<usize>,
    rounding: &Rounding,
) -> ReadResult<Buckets> {
    let mut groups = groups.map(|index| (segment.get_group(index, chunks), None)).peekable();
    let mut find_row = |min_time: i64| loop {
        let Some((group, timestamps)) = groups.peek_mut() else { return Ok(None) };
        let (first_row, time_range) = (group.get_first_row(), group.get_time_range());
        let [first_time, last_time] = [time_range.start, time_range.end].map(convert_to_milliseconds);
        if rows.start <= first_row && min_time <= first_time {
            return Ok(Some((first_row, first_time)));
        } else if min_time <= last_time && rows.start < first_row + group.get_row_count() {
            let timestamps = match timestamps {
                Some(timestamps) => timestamps,
                None => timestamps.insert(group.read_timestamps()?),
            };
            let row = timestamps.count_values_below(convert_from_milliseconds(min_time.max(first_time)));
            let row = row.max(rows.start.saturating_sub(first_row));
            if row < group.get_row_count() {
                return ReadResult::Ok(Some((
                    first_row + row,
                    convert_to_milliseconds(timestamps.get_i64(row)),
                )));
            }
        }
        groups.next();
    };
    let mut outcome = Ok(());
    let spans = rounding.list_spans(|min_time| {
        let found = find_row(min_time).map_err(|error| outcome = Err(error)).ok()?;
        // The time of a malformed group may precede `min_time`.
        found.filter(|(row, time)| *row < rows.end && *time >= min_time)
    });
    let mut buckets = Buckets::default();
    append_buckets(spans, rows.end, &mut buckets);
    outcome.map(|()| buckets)
}

impl SearchPlan {
    /// Requests no chunk: if one is missing, the scan names it.
    pub(super) fn search_indexes(
        &self,
        context: &SegmentContext,
        segment: &SegmentReader,
        chunks: &dyn ChunkSource,
    ) -> Result<IndexOutcome> {
        if let Some(rows) = context.matching_rows {
            return Ok(IndexOutcome::Rows(rows.clone()));
        }
        let Some(access) = context.indexes.filter(|_| context.summary.row_count <= MAX_INDEXED_ROWS) else {
            return Ok(IndexOutcome::Unused);
        };
        let time_range = self.time_range.intersect(context.time_range);
        let rows = match time_range.covers(context.summary.time_range) {
            true => Some(0..context.summary.row_count),
            false => MissingChunks::default().record(segment.find_row_range(chunks, time_range))?,
        };
        let Some(rows) = rows.filter(|rows| !rows.is_empty()) else { return Ok(IndexOutcome::Unused) };
        let reader = &IndexReader { access, source: IndexSource::Segment(segment, chunks), rows };
        let mut resolver = FilterResolver { reader, unresolved_count: 0 };
        let mut filter = resolver.resolve_node(&self.root, BoundField::NONE)?;
        let is_exact = resolver.unresolved_count == 0;
        if filter.is_empty() && self.term_lists.is_empty() {
            return Ok(IndexOutcome::Complete(PartialResult::default()));
        }
        let only_counts = is_exact && (context.hit_mode == HitMode::Skip || self.hits.limit == 0);
        let buckets = match self.find_counting().filter(|_| only_counts) {
            Some(Counting::Total) => Some((vec![reader.rows.clone()], Vec::new())),
            Some(Counting::Histogram(rounding)) if segment.find_columns(DOC_COUNT_FIELD).next().is_none() => {
                let groups = segment.find_groups(time_range);
                MissingChunks::default().record(list_buckets(
                    (segment, chunks),
                    &reader.rows,
                    groups,
                    rounding,
                ))?
            }
            _ => None,
        };
        let Some((parts, start_times)) = buckets.filter(|buckets| !buckets.0.is_empty()) else {
            return Ok(match filter.is_full() {
                true => IndexOutcome::Unused,
                false => IndexOutcome::Rows(IndexedRows {
                    rows: reader.find_rows(filter)?.into(),
                    first_bit: 0,
                    is_exact,
                }),
            });
        };
        let deleted_rows = context.deletes.into_iter().flat_map(|deletes| deletes.range(reader.rows.clone()));
        filter.intersect_with(reader.invert_filter(RowFilter::from_rows(deleted_rows.collect()))?);
        Ok(IndexOutcome::Complete(create_counted_result(reader.count_rows(filter, &parts)?, start_times)))
    }

    /// `None` if the result without hits needs more than counts by row range.
    fn find_counting(&self) -> Option<Counting<'_>> {
        if self.kind != RequestKind::Search || self.post_filter.is_some() || !self.term_lists.is_empty() {
            return None;
        }
        match &self.aggregations[..] {
            [] => Some(Counting::Total),
            [AggregationPlan { operation: Operation::TimeHistogram(rounding), children, .. }]
                if children.is_empty() =>
            {
                Some(Counting::Histogram(rounding))
            }
            _ => None,
        }
    }

    /// `None` unless the result without hits is the total and one date histogram.
    pub(crate) fn find_histogram_rounding(&self) -> Option<&Rounding> {
        if let Counting::Histogram(rounding) = self.find_counting()? { Some(rounding) } else { None }
    }

    /// Whether every matching row of every segment is part of the result.
    pub fn is_exhaustive(&self) -> bool {
        self.kind == RequestKind::Search && (self.count_limit == u64::MAX || !self.aggregations.is_empty())
    }

    /// Whether a searcher may use what it has derived from segments or earlier searches.
    pub fn may_use_caches(&self) -> bool {
        !self.scans_rows && !self.is_deletion
    }

    /// False guarantees that [`Self::search_run`] tells nothing that saves a search of a segment any work.
    pub fn may_search_runs(&self) -> bool {
        self.term_lists.is_empty()
            && may_resolve_node(&self.root)
            && (self.has_only_counts() || !matches!(self.root, Node::All(_)))
    }

    /// Whether indexes can give the whole result without hits.
    pub fn has_only_counts(&self) -> bool {
        self.find_counting().is_some()
    }

    /// Searches the run's segments at `positions`. `deleted_rows` are rows of the run, in any order. Requests no chunk.
    pub fn search_run(
        &self,
        access: IndexAccess,
        (layout, segments): (&RunLayout, &dyn RunSegments),
        positions: &[usize],
        mut deleted_rows: Vec<u32>,
        hit_mode: HitMode,
    ) -> Result<RunResult> {
        let find_rows = |position| match positions.contains(&position) {
            true => layout.find_row_range(position, self.time_range),
            false => Some(0..0),
        };
        let segment_rows = (0..layout.get_segment_count()).map(find_rows).collect::<Option<Vec<_>>>();
        let Some(segment_rows) = segment_rows.filter(|_| self.may_search_runs()) else {
            return Ok(RunResult::default());
        };
        let mut searched_rows = Vec::from_iter(segment_rows.iter().filter(|rows| !rows.is_empty()).cloned());
        searched_rows.dedup_by(|later, earlier| {
            let is_adjacent = later.start == earlier.end;
            earlier.end = if is_adjacent { later.end } else { earlier.end };
            is_adjacent
        });
        let rows = searched_rows
            .first()
            .zip(searched_rows.last())
            .map_or(0..0, |(first, last)| first.start..last.end);
        let reader = &IndexReader { access, source: IndexSource::Run(layout, segments), rows };
        let mut resolver = FilterResolver { reader, unresolved_count: 0 };
        let mut filter = match reader.rows.is_empty() {
            true => RowFilter::create_empty(),
            false => resolver.resolve_node(&self.root, BoundField::NONE)?,
        };
        if filter.is_empty() {
            return Ok(RunResult { counts: Some(PartialResult::default()), matches: None });
        }
        let is_exact = resolver.unresolved_count == 0;
        let create_matches =
            |rows: Bitmap, time_range| Some(RunMatches { rows: rows.into(), is_exact, time_range });
        let (parts, start_times) = match self.find_counting().filter(|_| is_exact) {
            Some(Counting::Total) => (searched_rows, Vec::new()),
            Some(Counting::Histogram(rounding)) if reader.source.find_columns(DOC_COUNT_FIELD).is_empty() => {
                list_run_buckets(layout, &segment_rows, rounding)
            }
            _ if filter.is_full() => return Ok(RunResult::default()),
            _ => {
                return Ok(RunResult {
                    counts: None,
                    matches: create_matches(reader.find_rows(filter)?, TimeRange::ALL),
                });
            }
        };
        deleted_rows.sort_unstable();
        filter.intersect_with(reader.invert_filter(RowFilter::from_rows(deleted_rows))?);
        if hit_mode == HitMode::Skip || self.hits.limit == 0 {
            let counts = create_counted_result(reader.count_rows(filter, &parts)?, start_times);
            return Ok(RunResult { counts: Some(counts), matches: None });
        }
        let rows = reader.find_rows(filter)?;
        let counts = parts.into_iter().map(|part| rows.count_ones_in_range(part)).collect();
        let hit_times = self.find_hit_times(layout, &segment_rows, &rows).unwrap_or(TimeRange::ALL);
        Ok(RunResult {
            counts: Some(create_counted_result(counts, start_times)),
            matches: create_matches(rows, hit_times),
        })
    }

    /// The times that can have hits, by the first segment in their order whose `matches` alone are enough.
    fn find_hit_times(
        &self,
        layout: &RunLayout,
        segment_rows: &[Range<u32>],
        matches: &Bitmap,
    ) -> Option<TimeRange> {
        let (limit, is_ascending) =
            (self.hits.limit, self.hits.get_order().tie_order == SortOrder::Ascending);
        let has_enough = |rows: &Range<u32>| matches.count_ones_in_range(rows.clone()) as usize >= limit;
        let position = if is_ascending {
            segment_rows.iter().position(has_enough)
        } else {
            segment_rows.iter().rposition(has_enough)
        }?;
        let Range { start, end } = segment_rows[position];
        let row = match is_ascending {
            true => find_partition_point(start..end, |row| !has_enough(&(start..row + 1))),
            false => find_partition_point(start..end, |row| has_enough(&(row + 1..end))),
        };
        let time = convert_from_milliseconds(layout.find_millisecond(position, row));
        Some(self.hits.find_times_up_to(TimeRange { start: time, end: time }))
    }
}

enum Counting<'a> {
    Total,
    /// The total, and one date histogram without children.
    Histogram(&'a Rounding),
}

/// Whether `node` has only the kinds of clause that indexes can answer exactly.
fn may_resolve_node(node: &Node) -> bool {
    match node {
        Node::All(_) | Node::None | Node::Leaf(_) => true,
        Node::Computed(plan) => plan.request.regular_outcome == Some(true),
        Node::Bool(inner) => {
            inner.min_should_count <= 1
                && node.list_positive_children().chain(&inner.must_not).all(may_resolve_node)
        }
        Node::ConstantScore(_) | Node::Boost(..) | Node::DisMax { .. } => {
            node.list_positive_children().all(may_resolve_node)
        }
        Node::Fields { selectors, .. } => selectors.iter().all(|selector| match &selector.fields {
            SelectedFields::One { source, node, .. } => {
                matches!(source, Source::Columns(_)) && may_resolve_node(node)
            }
            SelectedFields::Pattern(_) => selector.has_words(),
        }),
        _ => false,
    }
}

/// `start_times` is empty, or has the start of the bucket of each of `counts`.
fn create_counted_result(counts: Vec<u32>, start_times: Vec<i64>) -> PartialResult {
    let counts = counts.into_iter().map(u64::from);
    let mut result = PartialResult { total: counts.clone().sum(), ..PartialResult::default() };
    let mut time_counts: Vec<_> = start_times.into_iter().zip(counts).filter(|bucket| bucket.1 > 0).collect();
    if !time_counts.is_empty() {
        normalize_counts(&mut time_counts);
        result.aggregations = vec![PartialAggregation::TimeCounts(time_counts)];
        result.aggregation_bytes = get_list_heap_size(&result.aggregations);
    }
    result
}
