//! Groups rows by their keys, with a mergeable state for each aggregate.

use std::collections::{BTreeMap, BTreeSet};

use dunlin_core::{Result, check_step, format_error, is_step_interrupted};
use serde::{Deserialize, Serialize};

use super::batch::{Batch, Column};
use super::cell::{create_float, estimate_value_work};
use super::numbers::IntegerSum;
use super::{AggregateFunction, Cell, DataType, Grouping};
use crate::partial::hit_order::compare_with_missing;
use crate::partial::{DistinctSketch, PartialStats, QuantileSketch, WORK_PER_BUCKET};
use crate::{MAX_AGGREGATION_BYTES, SortOrder, Value};

/// A group's entry in the tree, whose nodes are about half full.
const BYTES_PER_GROUP: usize = 96;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Accumulator {
    Count(u64),
    IntegerSum(Box<IntegerSum>),
    Statistics(Box<PartialStats>),
    Moments(Moments),
    /// The first values in the aggregate's order.
    Top(Vec<Value>),
    /// The sort value and the cell of the first row.
    First(Option<Box<(Value, Cell)>>),
    Distinct(Box<DistinctSketch>),
    Quantiles(Box<QuantileSketch>),
    Values {
        values: BTreeSet<Value>,
        byte_count: usize,
    },
}

/// Unlike a sum of squares, deviations from the mean keep their precision if the values are far from 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Moments {
    count: u64,
    mean: f64,
    squared_deviations: f64,
}

impl Moments {
    fn from_values(values: &[f64]) -> Self {
        let (origin, count) = (values.first().copied().unwrap_or_default(), values.len().max(1) as f64);
        let offset = values.iter().map(|value| value - origin).sum::<f64>() / count;
        let squared_deviations = values.iter().map(|value| (value - origin - offset).powi(2)).sum();
        Self { count: values.len() as u64, mean: origin + offset, squared_deviations }
    }

    fn merge_moments(&mut self, other: Self) {
        if self.count == 0 {
            *self = other;
        } else if other.count > 0 {
            let (difference, share) =
                (other.mean - self.mean, other.count as f64 / (self.count + other.count) as f64);
            self.squared_deviations +=
                other.squared_deviations + difference * difference * share * self.count as f64;
            (self.count, self.mean) = (self.count + other.count, self.mean + difference * share);
        }
    }
}

pub(super) fn measure_values(values: &[Value]) -> usize {
    size_of_val(values) + values.iter().map(Value::get_heap_size).sum::<usize>()
}

impl Accumulator {
    fn new(function: AggregateFunction) -> Self {
        use AggregateFunction::*;
        match function {
            Count => Self::Count(0),
            CountDistinct => Self::Distinct(Box::default()),
            Values => Self::Values { values: BTreeSet::new(), byte_count: 0 },
            Min | Max | Top { .. } => Self::Top(Vec::new()),
            First { .. } => Self::First(None),
            AggregateFunction::IntegerSum => Self::IntegerSum(Box::default()),
            FloatSum | Average => Self::Statistics(Box::default()),
            StandardDeviation => Self::Moments(Moments::default()),
            Percentile(_) => Self::Quantiles(Box::default()),
        }
    }

    /// An interrupted step leaves `self` invalid.
    fn add_values<'a>(&mut self, function: AggregateFunction, new_values: impl Iterator<Item = &'a Value>) {
        let new_values = new_values.take_while(|value| !is_step_interrupted(estimate_value_work(value)));
        match self {
            Self::Count(_) | Self::First(_) => {}
            Self::IntegerSum(sum) => new_values.for_each(|value| sum.add_value(value)),
            Self::Statistics(statistics) => {
                statistics.add_values(&Vec::from_iter(new_values.filter_map(Value::to_f64)), false)
            }
            Self::Moments(moments) => moments
                .merge_moments(Moments::from_values(&Vec::from_iter(new_values.filter_map(Value::to_f64)))),
            Self::Quantiles(sketch) => {
                sketch.add_values(&Vec::from_iter(new_values.filter_map(Value::to_f64)))
            }
            Self::Distinct(sketch) => {
                sketch.add_hashes(&Vec::from_iter(new_values.map(|value| match value {
                    Value::DateNanos(timestamp) => Value::Integer(*timestamp).compute_hash(),
                    _ => value.compute_hash(),
                })))
            }
            Self::Top(values) => {
                let (limit, order) = match function {
                    AggregateFunction::Top { limit, order } => (limit as usize, order),
                    AggregateFunction::Max => (1, SortOrder::Descending),
                    _ => (1, SortOrder::Ascending),
                };
                let compare = |left: &Value, right: &Value| order.apply_to(left.cmp(right));
                if limit == 1 {
                    let best = new_values.min_by(|left, right| compare(left, right));
                    if let Some(best) =
                        best.filter(|best| values.iter().all(|old| compare(best, old).is_lt()))
                    {
                        *values = vec![best.clone()];
                    }
                    return;
                }
                let worst = values.last().filter(|_| values.len() == limit);
                let mut candidates = Vec::from_iter(
                    new_values.filter(|value| worst.is_none_or(|worst| compare(value, worst).is_lt())),
                );
                if limit < candidates.len() {
                    candidates.select_nth_unstable_by(limit, |left, right| compare(left, right));
                }
                values.extend(candidates.into_iter().take(limit).cloned());
                values.sort_by(compare);
                values.truncate(limit);
                values.shrink_to_fit();
            }
            Self::Values { values, byte_count } => {
                for value in new_values {
                    if !values.contains(value) {
                        *byte_count += 2 * size_of::<Value>() + value.get_heap_size();
                        values.insert(value.clone());
                    }
                }
            }
        }
    }

    /// For [`AggregateFunction::First`]. `rows` have a sort value and a cell each.
    fn add_sorted_cells<'a>(&mut self, order: SortOrder, rows: impl Iterator<Item = (&'a Value, &'a Cell)>) {
        let Self::First(first) = self else { return };
        let compare = |left: &(&Value, &Cell), right: &(&Value, &Cell)| {
            compare_with_missing(left.0, right.0, order, false)
                .then_with(|| left.1.get_values().cmp(right.1.get_values()))
        };
        let rows = rows.take_while(|(_, cell)| !is_step_interrupted(cell.estimate_work()));
        if let Some(best) = rows.min_by(compare)
            && first.as_deref().is_none_or(|(value, cell)| compare(&best, &(value, cell)).is_lt())
        {
            *first = Some(Box::new((best.0.clone(), best.1.clone())));
        }
    }

    fn merge_state(&mut self, function: AggregateFunction, other: &Self) {
        match (&mut *self, other) {
            (Self::Count(count), Self::Count(other)) => *count += other,
            (Self::IntegerSum(sum), Self::IntegerSum(other)) => sum.merge_sum(other),
            (Self::Statistics(statistics), Self::Statistics(other)) => statistics.merge(other),
            (Self::Moments(moments), Self::Moments(other)) => moments.merge_moments(*other),
            (Self::Distinct(sketch), Self::Distinct(other)) => sketch.merge(other),
            (Self::Quantiles(sketch), Self::Quantiles(other)) => sketch.merge(other),
            (_, Self::First(Some(first))) if let AggregateFunction::First { order, .. } = function => {
                self.add_sorted_cells(order, [(&first.0, &first.1)].into_iter())
            }
            (_, Self::Top(values)) => self.add_values(function, values.iter()),
            (_, Self::Values { values, .. }) => self.add_values(function, values.iter()),
            _ => {}
        }
    }

    fn get_heap_size(&self) -> usize {
        match self {
            Self::Count(_) | Self::Moments(_) => 0,
            Self::IntegerSum(_) => size_of::<IntegerSum>(),
            Self::Statistics(_) => size_of::<PartialStats>(),
            Self::Top(values) => measure_values(values),
            Self::First(first) => first.as_deref().map_or(0, |first @ (value, cell)| {
                size_of_val(first) + value.get_heap_size() + measure_values(cell.get_values())
            }),
            Self::Distinct(sketch) => size_of::<DistinctSketch>() + sketch.get_heap_size(),
            Self::Quantiles(sketch) => size_of::<QuantileSketch>() + sketch.get_heap_size(),
            Self::Values { byte_count, .. } => *byte_count,
        }
    }

    fn compute_result(&self, function: AggregateFunction) -> Cell {
        let float = match self {
            Self::Count(count) => return Value::Integer(*count as i64).into(),
            Self::Distinct(sketch) => return Value::Integer(sketch.estimate_count() as i64).into(),
            Self::IntegerSum(sum) => {
                return Cell::from_iter(sum.compute_value(DataType::Long));
            }
            Self::First(first) => return first.as_ref().map_or(Cell::NULL, |first| first.1.clone()),
            Self::Top(values) => return values.iter().cloned().collect(),
            Self::Values { values, .. } => return values.iter().cloned().collect(),
            Self::Statistics(statistics) => match (statistics.finalize(), function) {
                (statistics, AggregateFunction::Average) => statistics.get_average(),
                (statistics, _) => (statistics.count > 0).then_some(statistics.sum),
            },
            Self::Moments(moments) => Some((moments.squared_deviations / moments.count as f64).sqrt()),
            Self::Quantiles(sketch) => match function {
                AggregateFunction::Percentile(percent) => sketch.compute_percentiles(&[percent])[0],
                _ => None,
            },
        };
        Cell::from_iter(float.and_then(create_float))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Groups {
    states: BTreeMap<Vec<Value>, Vec<Accumulator>>,
    byte_count: usize,
}

fn create_accumulators(grouping: &Grouping) -> Vec<Accumulator> {
    grouping.aggregates.iter().map(|aggregate| Accumulator::new(aggregate.function)).collect()
}

/// `columns` are single-valued.
fn read_key(columns: &[Column], row: u32) -> Vec<Value> {
    columns
        .iter()
        .map(|column| column.get_cell(row).get_single_value().cloned().unwrap_or_default())
        .collect()
}

fn list_key_columns(grouping: &Grouping, batch: &Batch) -> Vec<Column> {
    grouping.keys.iter().map(|&(_, output)| batch.get_column(output)).collect()
}

impl Groups {
    pub fn get_heap_size(&self) -> usize {
        self.byte_count
    }

    /// Calls `update` with the index and the state of each aggregate of the group `key`.
    fn update_group(
        &mut self,
        grouping: &Grouping,
        key: Vec<Value>,
        mut update: impl FnMut(usize, &mut Accumulator),
    ) -> Result<()> {
        let key_bytes = measure_values(&key);
        check_step(WORK_PER_BUCKET + key_bytes / 8)?;
        let accumulators = self.states.entry(key).or_insert_with(|| {
            let accumulators = create_accumulators(grouping);
            self.byte_count += BYTES_PER_GROUP + key_bytes + size_of_val(&accumulators[..]);
            self.byte_count += accumulators.iter().map(Accumulator::get_heap_size).sum::<usize>();
            accumulators
        });
        for (index, accumulator) in accumulators.iter_mut().enumerate() {
            let old_size = accumulator.get_heap_size();
            update(index, accumulator);
            self.byte_count = (self.byte_count + accumulator.get_heap_size()).saturating_sub(old_size);
            check_step(WORK_PER_BUCKET + old_size / 8)?;
        }
        Ok(())
    }

    /// Leaves `batch` with one row for each pair of a row and a group, and with the keys' outputs.
    pub fn add_batch(&mut self, grouping: &Grouping, batch: &mut Batch) -> Result<()> {
        grouping.keys.iter().try_for_each(|&(input, output)| batch.expand_column(input, output, true))?;
        let keys = list_key_columns(grouping, batch);
        let key_codes = keys.iter().map(Column::compute_distinct_codes).collect::<Result<Vec<_>>>()?;
        let get_columns = |slots: [Option<_>; 3]| slots.map(|slot| slot.map(|slot| batch.get_column(slot)));
        let inputs = Vec::from_iter(
            grouping.aggregates.iter().map(|aggregate| get_columns(aggregate.list_operands())),
        );
        let get_weight = batch.create_weight_reader();
        batch.combine_codes(&key_codes)?.visit_partitions(|rows| {
            check_step(rows.len() * inputs.len())?;
            self.update_group(grouping, read_key(&keys, rows[0]), |index, accumulator| {
                let ([input, sort_input, filter], function) =
                    (&inputs[index], grouping.aggregates[index].function);
                let rows = rows.iter().filter(|&&row| {
                    filter.as_ref().is_none_or(|filter| filter.get_cell(row).get_boolean() == Some(true))
                });
                match (input, accumulator) {
                    (input, Accumulator::Count(count)) => {
                        let count_values =
                            |row| input.as_ref().map_or(1, |input| input.get_cell(row).get_values().len());
                        *count += rows.map(|&row| get_weight(row) * count_values(row) as u64).sum::<u64>()
                    }
                    (Some(input), accumulator)
                        if let (AggregateFunction::First { order, .. }, Some(sort_input)) =
                            (function, sort_input) =>
                    {
                        let read_row =
                            |&row| (sort_input.get_cell(row).get_sort_value(order), input.get_cell(row));
                        accumulator.add_sorted_cells(order, rows.map(read_row))
                    }
                    (Some(input), accumulator) => accumulator
                        .add_values(function, rows.flat_map(|&row| input.get_cell(row).get_values())),
                    (None, _) => {}
                }
            })?;
            if self.byte_count > MAX_AGGREGATION_BYTES {
                return Err(format_error!(
                    LimitExceeded,
                    "the groups need more than {} MiB; filter the rows or group by fewer distinct values",
                    MAX_AGGREGATION_BYTES >> 20
                ));
            }
            Ok(())
        })
    }

    pub fn merge_groups(&mut self, grouping: &Grouping, other: &Self) -> Result<()> {
        other.states.iter().try_for_each(|(key, others)| {
            self.update_group(grouping, key.clone(), |index, accumulator| {
                if let Some(other) = others.get(index) {
                    accumulator.merge_state(grouping.aggregates[index].function, other);
                }
            })
        })
    }

    /// One row for each group, ascending by key. Without keys there is always one row.
    pub fn create_batch(&self, grouping: &Grouping) -> Result<Batch> {
        let empty_group =
            (self.states.is_empty() && grouping.keys.is_empty()).then(|| create_accumulators(grouping));
        let mut batch = Batch::new(self.states.len() + usize::from(empty_group.is_some()));
        let mut add_column = |slot, cells: &mut dyn Iterator<Item = Option<Cell>>| -> Result<()> {
            let account_cell = |cell: Cell| check_step(WORK_PER_BUCKET + cell.estimate_work()).map(|()| cell);
            let cells = cells.map(|cell| account_cell(cell.unwrap_or(Cell::NULL))).collect::<Result<_>>()?;
            batch.set_column(slot, Column::from_cells(cells));
            Ok(())
        };
        for (index, &(_, output)) in grouping.keys.iter().enumerate() {
            add_column(output, &mut self.states.keys().map(|key| key.get(index).cloned().map(Cell::Single)))?;
        }
        for (index, aggregate) in grouping.aggregates.iter().enumerate() {
            let states = self.states.values().chain(&empty_group);
            add_column(
                aggregate.output,
                &mut states.map(|states| Some(states.get(index)?.compute_result(aggregate.function))),
            )?;
        }
        Ok(batch)
    }
}

/// A row that is in several groups gets the values of all of them.
pub(super) fn join_aggregates(grouping: &Grouping, batch: &mut Batch) -> Result<()> {
    let (mut groups, mut pairs) = (Groups::default(), batch.clone());
    pairs.track_origins();
    groups.add_batch(grouping, &mut pairs)?;
    let (results, key_columns) = (groups.create_batch(grouping)?, list_key_columns(grouping, &pairs));
    let keys = Vec::from_iter(groups.states.keys());
    let mut groups_by_row = vec![Vec::new(); batch.count_rows() as usize];
    for (pair, &row) in (0..).zip(pairs.list_origins()) {
        let key = read_key(&key_columns, pair);
        check_step(WORK_PER_BUCKET + measure_values(&key))?;
        groups_by_row[row as usize].extend(keys.binary_search(&&key).map(|index| index as u32));
    }
    for aggregate in &grouping.aggregates {
        let column = results.get_column(aggregate.output);
        let collect_cell = |groups: &Vec<u32>| {
            let cell = Cell::from_iter(
                groups.iter().flat_map(|&group| column.get_cell(group).get_values()).cloned(),
            );
            check_step(cell.estimate_work()).map(|()| cell)
        };
        batch.set_column(
            aggregate.output,
            Column::from_cells(groups_by_row.iter().map(collect_cell).collect::<Result<_>>()?),
        );
    }
    Ok(())
}
