//! Runs the aggregation tree on a segment.
//!
//! A collector exists once per aggregation and holds the current row group's columns. A state exists once per
//! aggregation and parent bucket. A bucket aggregation splits its rows by key and passes each part to its
//! children, so every kernel sees a batch of rows.

use std::collections::BTreeMap;

use dunlin_core::{
    Result, SegmentId, TimeRange, check_step, convert_from_milliseconds, convert_to_milliseconds,
    is_step_interrupted,
};
use dunlin_date::Rounding;
use dunlin_segment::Bitmap;

use super::composite::CompositeReader;
use super::group::GroupReader;
use super::hits::{HitList, HitReader};
use super::keys::{KeyReader, rank_keys};
use super::metric::{MetricReader, MetricState};
use super::partition::Partition;
use super::rows::Rows;
use super::state::{BucketState, CollectContext, State};
use super::table::TableCollector;
use crate::partial::{
    PartialAggregation, PartialBucket, PartialStats, PrunedTerms, create_memory_error, normalize_counts,
};
use crate::plan::aggregation::{AggregationPlan, MetricKind, Operation, WEIGHT_PLAN};
use crate::plan::node::Node;
use crate::request::nested_terms::{MAX_SINGLE_PASS_BYTES, extend_path_hash};
use crate::{BucketKey, Value};

/// In a row group of at least this many rows, the searches for the first buckets' ends overlap their cache misses.
const MIN_PREFETCHED_ROW_COUNT: u32 = 4_096;
const MAX_PREFETCHED_BUCKETS: usize = 24;
/// Bounds the statistics of one row group, which are accounted for only once they become a run of terms.
const MAX_TERM_METRIC_COUNT: usize = 8;
/// One row may have millions of values, so every eighth call of a collector checks the request's limits.
pub(super) const WORK_PER_COLLECTION: usize = 8_192;

pub(crate) struct Collector<'a> {
    plan: &'a AggregationPlan,
    reader: Reader<'a>,
    children: Vec<Collector<'a>>,
    /// The last child is [`WEIGHT_PLAN`], whose sum replaces each bucket's count.
    is_weighted: bool,
    /// [`AggregationPlan::single_pass_key_limit`], at the top level.
    key_limit: Option<usize>,
    partition: Partition,
    /// The keys by id, once collection has ended.
    final_keys: Vec<BucketKey>,
    /// Parallel to `final_keys`: each one's position in ascending order.
    key_ranks: Vec<u32>,
}

enum Reader<'a> {
    Skip,
    Keys(KeyReader<'a>),
    Composite(Box<CompositeReader<'a>>),
    TimeHistogram(TimeSlices<'a>),
    Filters { nodes: &'a [Node], has_other_bucket: bool, bitmaps: Vec<Bitmap> },
    Metric(MetricReader<'a>),
    TopHits(Box<HitReader<'a>>),
    Table(Box<TableCollector<'a>>),
}

/// The buckets of a date histogram that the current row group's candidates fall into.
struct TimeSlices<'a> {
    rounding: &'a Rounding,
    /// Ascending by row: the row after each span, and its bucket's start in milliseconds.
    slices: Vec<(u32, i64)>,
}

impl TimeSlices<'_> {
    fn load_group(&mut self, reader: &mut GroupReader, candidates: &Bitmap) -> Result<()> {
        self.slices.clear();
        if let Some(start) = find_common_bucket(self.rounding, reader.group.get_time_range()) {
            self.slices.push((u32::MAX, start));
        } else if let Some(timestamps) = reader.read_timestamps()?.filter(|_| reader.miss_count == 0) {
            let TimeRange { start, end } = reader.group.get_time_range();
            if candidates.len() >= MIN_PREFETCHED_ROW_COUNT {
                let [first_time, last_time] = [start, end].map(convert_to_milliseconds);
                let find_time = |time: i64| (time <= last_time).then_some((time, time.max(first_time)));
                for (time, _) in self.rounding.list_spans(find_time).skip(1).take(MAX_PREFETCHED_BUCKETS) {
                    timestamps.prefetch_bound(convert_from_milliseconds(time));
                }
            }
            let rows = Rows::Masked { bitmap: candidates, start: 0, end: candidates.len() };
            let parts = rows.split_by_bucket((&timestamps, end), self.rounding);
            self.slices.extend(parts.map(|(start, _, end_row)| (end_row, start)));
        }
        Ok(())
    }

    /// Calls `visit(start in milliseconds, rows)` for each bucket that has any of `rows`.
    #[inline]
    fn split_rows(&self, mut rows: Rows, mut visit: impl FnMut(i64, Rows) -> Result<()>) -> Result<()> {
        while let Some(row) = rows.find_first_row()
            && let Some(&(end, start)) = self.slices.get(self.slices.partition_point(|slice| slice.0 <= row))
        {
            let part;
            (part, rows) = rows.split_at_row(end);
            visit(start, part)?;
        }
        Ok(())
    }
}

/// The start of the bucket that holds all of `time_range`, if one does.
fn find_common_bucket(rounding: &Rounding, time_range: TimeRange) -> Option<i64> {
    let span = rounding.find_span(convert_to_milliseconds(time_range.start));
    (convert_to_milliseconds(time_range.end) < span.end).then_some(span.key)
}

/// For top-level aggregations.
pub(crate) fn create_collectors(
    plans: &[AggregationPlan],
    segment: SegmentId,
    has_weights: bool,
) -> Vec<Collector<'_>> {
    let mut collectors: Vec<_> =
        plans.iter().map(|plan| Collector::new(plan, segment, has_weights)).collect();
    let is_statistic = |child: &Collector| {
        matches!(child.reader, Reader::Metric(MetricReader { kind: MetricKind::Stats { .. }, .. }))
    };
    for Collector { plan, reader, children, key_limit, .. } in &mut collectors {
        *key_limit = plan.single_pass_key_limit;
        if let Reader::Keys(reader) = reader
            && children.len() <= MAX_TERM_METRIC_COUNT
            && children.iter().all(is_statistic)
        {
            reader.enable_term_counts(children.len(), plan.group_pruning.as_ref());
        }
    }
    collectors
}

/// `candidates` is a superset of the rows that will be collected from this group.
pub(crate) fn load_collectors<'a>(
    collectors: &mut [Collector<'a>],
    reader: &mut GroupReader<'a>,
    candidates: &Bitmap,
) -> Result<()> {
    collectors.iter_mut().try_for_each(|collector| collector.load_group(reader, candidates))
}

#[inline]
fn prepare_states(states: &mut Vec<State>, count: usize, context: &mut CollectContext) -> Result<()> {
    if states.len() == count {
        return Ok(());
    }
    *states = (0..count).map(|_| State::Empty).collect();
    context.account_growth(0, size_of_val(&states[..]))
}

/// `rows` is not empty.
#[inline]
pub(crate) fn collect_rows(
    collectors: &mut [Collector],
    states: &mut Vec<State>,
    rows: Rows,
    context: &mut CollectContext,
) -> Result<()> {
    prepare_states(states, collectors.len(), context)?;
    collectors
        .iter_mut()
        .zip(states)
        .try_for_each(|(collector, state)| collector.collect_rows(state, rows, context))
}

/// Ends the collection and converts the top-level `states`. Adds the counts of row groups that omit keys to `pruned_terms`.
pub(crate) fn finish_collectors(
    collectors: &mut [Collector],
    states: Vec<State>,
    context: &mut CollectContext,
    pruned_terms: &mut BTreeMap<u32, PrunedTerms>,
) -> Result<Vec<PartialAggregation>> {
    let finish_collector = |(index, (collector, mut state)): (u32, (&mut Collector, State))| {
        if let Reader::Table(table) = &mut collector.reader {
            return Ok(PartialAggregation::Table(Box::new(std::mem::take(&mut table.result))));
        }
        let add_count = |id: u32, row_count, metrics: &[PartialStats]| {
            let states = state.add_to_bucket(id.into(), row_count, context)?;
            prepare_states(states, metrics.len(), context)?;
            for (state, stats) in states.iter_mut().zip(metrics) {
                match state {
                    State::Metric(MetricState::Stats(own_stats)) => own_stats.merge(stats),
                    _ => *state = State::Metric(MetricState::Stats(stats.clone())),
                }
            }
            Ok(())
        };
        let (terms, pruned) = match &mut collector.reader {
            Reader::Keys(reader) => reader.take_term_counts(add_count)?,
            _ => Default::default(),
        };
        pruned_terms.extend((!pruned.is_empty()).then_some((index, pruned)));
        collector.take_keys();
        Ok(collector.convert_state(state, true).combine_terms(terms))
    };
    (0..).zip(collectors.iter_mut().zip(states)).map(finish_collector).collect()
}

fn convert_states(collectors: &mut [Collector], states: Vec<State>) -> Vec<PartialAggregation> {
    collectors
        .iter_mut()
        .zip(states)
        .map(|(collector, state)| collector.convert_state(state, false))
        .collect()
}

/// Replaces the count of `bucket` with the sum of its last child.
fn apply_weights(mut bucket: PartialBucket) -> PartialBucket {
    if let Some(PartialAggregation::Stats(weights)) = bucket.children.pop() {
        bucket.doc_count = weights.finalize().sum as u64;
    }
    bucket
}

/// The buckets of the only child of `parent`, with the key of `parent` prepended to theirs.
fn join_child_keys(mut parent: PartialBucket) -> Vec<PartialBucket> {
    let (BucketKey::Value(prefix), Some(PartialAggregation::Buckets(mut buckets))) =
        (parent.key, parent.children.pop())
    else {
        return Vec::new();
    };
    for bucket in buckets.iter_mut().take_while(|_| !is_step_interrupted(1)) {
        let suffix = match &mut bucket.key {
            BucketKey::Value(value) => std::slice::from_mut(value),
            BucketKey::Composite(values) => &mut values[..],
            BucketKey::Index(_) => &mut [],
        };
        let values = std::iter::once(prefix.clone()).chain(suffix.iter_mut().map(std::mem::take)).collect();
        bucket.key = BucketKey::Composite(values);
    }
    buckets
}

/// Key ids are consecutive, so `id` is a lower bound of the number of keys.
#[inline]
fn check_key_limit(id: u32, key_limit: Option<usize>, context: &CollectContext) -> Result<()> {
    if *context.used_bytes > MAX_SINGLE_PASS_BYTES && key_limit.is_some_and(|limit| id as usize >= limit) {
        return Err(create_memory_error());
    }
    Ok(())
}

fn is_excluded(path_hashes: &Option<Vec<u64>>, context: &CollectContext) -> bool {
    path_hashes.as_ref().is_some_and(|hashes| hashes.binary_search(&context.path_hash).is_err())
}

impl<'a> Collector<'a> {
    fn new(plan: &'a AggregationPlan, segment: SegmentId, has_weights: bool) -> Self {
        let reader = match &plan.operation {
            Operation::Skip => Reader::Skip,
            Operation::Keys(source) => Reader::Keys(KeyReader::new(source)),
            Operation::Composite { sources, request, after } => {
                Reader::Composite(Box::new(CompositeReader::new(request, sources, after.as_deref())))
            }
            Operation::TimeHistogram(rounding) => {
                Reader::TimeHistogram(TimeSlices { rounding, slices: Vec::new() })
            }
            Operation::Filters { nodes, has_other_bucket } => {
                Reader::Filters { nodes, has_other_bucket: *has_other_bucket, bitmaps: Vec::new() }
            }
            Operation::Metric { field, missing, kind } => {
                Reader::Metric(MetricReader::new(field, missing.as_ref(), kind))
            }
            Operation::Table(plan) => Reader::Table(Box::new(TableCollector::new(plan, segment))),
            Operation::TopHits(plan) => Reader::TopHits(Box::new(HitReader::new(plan, segment))),
        };
        let is_weighted = has_weights
            && !matches!(reader, Reader::Skip | Reader::Metric(_) | Reader::TopHits(_) | Reader::Table(_));
        let child_plans = plan.children.iter().chain(is_weighted.then(|| &*WEIGHT_PLAN));
        let children = child_plans.map(|plan| Self::new(plan, segment, has_weights)).collect();
        Self {
            is_weighted,
            key_limit: None,
            plan,
            reader,
            children,
            partition: Partition::default(),
            final_keys: Vec::new(),
            key_ranks: Vec::new(),
        }
    }

    fn load_group(&mut self, reader: &mut GroupReader<'a>, candidates: &Bitmap) -> Result<()> {
        match &mut self.reader {
            Reader::Skip => {}
            Reader::Keys(keys) => {
                let only_counts =
                    matches!(&self.children[..], [] | [Collector { reader: Reader::TimeHistogram(_), .. }]);
                keys.load_group(reader, only_counts && candidates.count_ones() == candidates.len())?
            }
            Reader::Composite(composite) => {
                composite.readers.iter_mut().try_for_each(|keys| keys.load_group(reader, false))?
            }
            Reader::Metric(metric) => metric.load_group(reader)?,
            Reader::Table(table) => table.load_group(reader)?,
            Reader::TopHits(hits) => hits.load_group(reader)?,
            Reader::TimeHistogram(slices) => slices.load_group(reader, candidates)?,
            Reader::Filters { nodes, has_other_bucket, bitmaps } => {
                *bitmaps =
                    nodes.iter().map(|node| reader.filter_rows(node, candidates)).collect::<Result<_>>()?;
                if *has_other_bucket {
                    let mut others = candidates.clone();
                    bitmaps.iter().for_each(|bitmap| others.subtract(bitmap));
                    bitmaps.push(others);
                }
            }
        }
        load_collectors(&mut self.children, reader, candidates)
    }

    fn collect_rows(&mut self, state: &mut State, rows: Rows, context: &mut CollectContext) -> Result<()> {
        check_step(WORK_PER_COLLECTION)?;
        let (children, partition) = (&mut self.children[..], &mut self.partition);
        match &mut self.reader {
            Reader::Skip => Ok(()),
            Reader::Keys(_) if is_excluded(&self.plan.parent_hashes, context) => Ok(()),
            Reader::Keys(reader) if self.plan.hashes_keys => {
                let (old_size, parent_hash) = (reader.get_memory_size(), context.path_hash);
                let (mut parts, mut part_rows) = (Vec::new(), Vec::new());
                // The weights of the other keys' rows must be summed.
                let selection =
                    (parent_hash, self.plan.selected_hashes.as_deref().filter(|_| !self.is_weighted));
                let selected_keys = self.plan.selected_keys.as_deref().filter(|_| selection.1.is_some());
                let candidates = selected_keys.and_then(|keys| reader.find_candidate_rows(keys, rows));
                let mut other_count = rows.count_rows();
                let rows = candidates.as_ref().map_or(rows, |bitmap| rows.replace_mask(bitmap));
                other_count -= rows.count_rows();
                other_count +=
                    reader.split_selected_rows(rows, selection, partition, |id, row_count, part| {
                        parts.push((id, row_count, part_rows.len()..part_rows.len() + part.len()));
                        part_rows.extend_from_slice(part);
                        Ok(())
                    })?;
                for (id, row_count, range) in parts {
                    context.path_hash = extend_path_hash(parent_hash, &reader.get_keys()[id as usize]);
                    if is_excluded(&self.plan.selected_hashes, context) {
                        other_count += row_count;
                        if let Some(weights) = children.last_mut().filter(|_| self.is_weighted) {
                            let states = state.add_to_bucket(reader.intern_other_key().into(), 0, context)?;
                            prepare_states(states, self.plan.children.len() + 1, context)?;
                            let state = &mut states[self.plan.children.len()];
                            weights.collect_rows(state, Rows::List(&part_rows[range]), context)?;
                        }
                        continue;
                    }
                    let states = state.add_to_bucket(id.into(), row_count, context)?;
                    collect_rows(children, states, Rows::List(&part_rows[range]), context)?;
                }
                if other_count > 0 {
                    state.add_to_bucket(reader.intern_other_key().into(), other_count, context)?;
                }
                context.path_hash = parent_hash;
                context.account_growth(old_size, reader.get_memory_size())
            }
            Reader::Keys(reader) => {
                let old_size = reader.get_memory_size();
                let has_only_floats = children
                    .iter()
                    .all(|child| matches!(&child.reader, Reader::Metric(metric) if metric.has_only_floats()));
                let add_metrics = |slots: &[u32], stats: &mut [PartialStats]| {
                    for (index, child) in children.iter_mut().enumerate() {
                        if let Reader::Metric(metric) = &mut child.reader {
                            metric.add_to_slots(rows, slots, &mut stats[index..]);
                        }
                    }
                };
                let is_counted = has_only_floats && reader.count_terms(rows, add_metrics);
                match children {
                    _ if is_counted => {}
                    // Splitting by time first leaves only counting, which is cheaper than sorting rows by key.
                    [Collector { reader: Reader::TimeHistogram(slices), children, .. }]
                        if children.is_empty() =>
                    {
                        slices.split_rows(rows, |start, rows| {
                            reader.split_rows(rows, false, partition, |id, row_count, _| {
                                check_key_limit(id, self.key_limit, context)?;
                                let states = state.add_to_bucket(id.into(), row_count, context)?;
                                prepare_states(states, 1, context)?;
                                states[0].add_time_count(start, row_count, context)
                            })
                        })?;
                    }
                    _ => {
                        let needs_rows = !children.is_empty();
                        let mut collect_part = |id, row_count, part: Rows| {
                            check_key_limit(id, self.key_limit, context)?;
                            let states = state.add_to_bucket(id.into(), row_count, context)?;
                            collect_rows(children, states, part, context)
                        };
                        let remaining = if needs_rows {
                            reader.split_frequent_keys(rows, &mut collect_part)?
                        } else {
                            None
                        };
                        let rows = remaining.as_ref().map_or(rows, |bitmap| rows.replace_mask(bitmap));
                        reader.split_rows(rows, needs_rows, partition, |id, row_count, part| {
                            collect_part(id, row_count, Rows::List(part))
                        })?
                    }
                }
                context.account_growth(old_size, reader.get_memory_size())
            }
            Reader::Composite(reader) => {
                let split = reader.split_rows(rows, !children.is_empty(), partition)?;
                context.account_growth(
                    reader.evicted_ids.iter().map(|&id| state.clear_bucket(id.into())).sum(),
                    0,
                )?;
                split.parts.iter().try_for_each(|part| {
                    let states = state.add_to_bucket(part.id.into(), part.row_count, context)?;
                    collect_rows(children, states, Rows::List(&split.rows[part.rows.clone()]), context)
                })
            }
            Reader::TimeHistogram(slices) if children.is_empty() => {
                slices.split_rows(rows, |start, part| state.add_time_count(start, part.count_rows(), context))
            }
            Reader::TimeHistogram(slices) => slices.split_rows(rows, |start, part| {
                collect_rows(children, state.add_to_bucket(start, part.count_rows(), context)?, part, context)
            }),
            Reader::Filters { bitmaps, .. } => {
                for (index, bitmap) in bitmaps.iter().enumerate() {
                    let mut intersection;
                    let part = match rows {
                        Rows::Range { start, end } => Rows::Masked { bitmap, start, end },
                        Rows::Masked { bitmap: selected, start, end } => {
                            intersection = selected.clone();
                            intersection.intersect_with(bitmap);
                            Rows::Masked { bitmap: &intersection, start, end }
                        }
                        Rows::List(list) => {
                            partition.rows.clear();
                            partition.rows.extend(list.iter().filter(|&&row| bitmap.contains(row)));
                            Rows::List(&partition.rows)
                        }
                    };
                    if let row_count @ 1.. = part.count_rows() {
                        collect_rows(
                            children,
                            state.add_to_bucket(index as i64, row_count, context)?,
                            part,
                            context,
                        )?;
                    }
                }
                Ok(())
            }
            Reader::Metric(reader) => {
                let old_size = state.get_heap_size();
                if let State::Empty = state {
                    *state = State::Metric(MetricState::new(reader.kind));
                }
                if let State::Metric(metric) = state {
                    reader.collect_values(metric, rows);
                }
                context.account_growth(old_size, state.get_heap_size())
            }
            Reader::Table(table) => table.collect_rows(rows, context),
            Reader::TopHits(reader) => {
                let old_size = state.get_heap_size();
                if let State::Empty = state {
                    *state = State::TopHits { total: 0, list: HitList::default() };
                }
                if let State::TopHits { total, list } = state {
                    *total += u64::from(rows.count_rows());
                    reader.collect_hits(list, rows, context.scores);
                }
                context.account_growth(old_size, state.get_heap_size())
            }
        }
    }

    fn take_keys(&mut self) {
        self.children.iter_mut().for_each(Self::take_keys);
        match &mut self.reader {
            Reader::Keys(reader) => {
                self.final_keys = reader.take_keys().into_iter().map(BucketKey::Value).collect()
            }
            Reader::Composite(reader) => {
                self.final_keys = vec![BucketKey::Index(0); reader.id_count as usize];
                reader
                    .page
                    .drain(..)
                    .for_each(|(key, id)| self.final_keys[id as usize] = BucketKey::Composite(key));
            }
            _ => {}
        }
        self.key_ranks = rank_keys(&self.final_keys);
    }

    /// With `is_only_state`, keys are moved instead of copied.
    fn convert_state(&mut self, state: State, is_only_state: bool) -> PartialAggregation {
        match (state, &self.reader) {
            (State::TimeCounts(mut counts), _) => {
                normalize_counts(&mut counts);
                PartialAggregation::TimeCounts(counts)
            }
            (State::Metric(metric), _) => metric.into_partial(),
            (State::TopHits { total, list }, Reader::TopHits(reader)) => {
                PartialAggregation::TopHits { total, hits: list.into_top_hits(reader.plan) }
            }
            (State::Buckets(table), reader) => {
                let mut entries = table.buckets;
                entries.retain(|bucket| bucket.doc_count > 0);
                match reader {
                    Reader::TimeHistogram(_) | Reader::Filters { .. } => {
                        entries.sort_unstable_by_key(|bucket| bucket.key)
                    }
                    _ => entries.sort_unstable_by_key(|bucket| self.key_ranks[bucket.key as usize]),
                }
                let convert_bucket = |BucketState { key, doc_count, children }| PartialBucket {
                    key: match reader {
                        Reader::TimeHistogram(_) => BucketKey::Value(Value::Integer(key)),
                        Reader::Filters { .. } => BucketKey::Index(key as u32),
                        _ if is_only_state => {
                            std::mem::replace(&mut self.final_keys[key as usize], BucketKey::Index(0))
                        }
                        _ => self.final_keys[key as usize].clone(),
                    },
                    doc_count,
                    children: convert_states(&mut self.children, children),
                };
                let buckets = entries.into_iter().take_while(|_| !is_step_interrupted(1)).map(convert_bucket);
                let buckets =
                    buckets.map(|bucket| if self.is_weighted { apply_weights(bucket) } else { bucket });
                PartialAggregation::Buckets(if self.plan.joins_child_keys {
                    buckets.flat_map(join_child_keys).collect()
                } else {
                    buckets.collect()
                })
            }
            _ => PartialAggregation::Empty,
        }
    }
}
