//! Which rows a grouping cannot tell apart, so that one of them can stand for all.

use dunlin_core::{Timestamp, find_millisecond_end, find_millisecond_start};
use dunlin_date::Interval;

use super::{
    AggregateFunction, Cell, DataType, Expression, Function, InputField, Scan, Slot, Stage, TableAggregation,
    TableOutput,
};
use crate::{SortOrder, Value};

/// What two rows of a class have in common in one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SharedPart {
    Nothing,
    Category,
    Value,
}

/// Rows are in one class if they share `shared_parts`, and no time bound or interval start is between their times. The
/// result then depends only on the size of each class, and on its rows at the `time_ends`.
pub(crate) struct RowEquivalence<'a> {
    fields: &'a [InputField],
    time_slot: Option<Slot>,
    /// Parallel to the scan's fields.
    pub shared_parts: Vec<SharedPart>,
    /// Ascending. Each is the first time after a change of a comparison's outcome.
    pub time_bounds: Vec<Timestamp>,
    pub intervals: Vec<Interval>,
    /// Whether an aggregate reads the earliest rows, and the latest.
    pub time_ends: [bool; 2],
}

impl<'a> RowEquivalence<'a> {
    /// The rows that the stages of `scan` cannot tell apart.
    pub fn from_scan(scan: &'a Scan, time_slot: Option<Slot>) -> Option<Self> {
        let fields = &scan.fields;
        let mut equivalence = Self {
            fields,
            time_slot,
            shared_parts: vec![SharedPart::Nothing; fields.len()],
            time_bounds: Vec::new(),
            intervals: Vec::new(),
            time_ends: [false; 2],
        };
        for stage in &scan.stages {
            match stage {
                Stage::Expand { input, .. } => equivalence.add_slot(*input, SharedPart::Value)?,
                _ => equivalence.add_expression(stage.get_expression()?)?,
            }
        }
        Some(equivalence)
    }

    /// `time_slot` is that of the field by which rows are stored. `None` if `table` needs every row.
    pub fn new(table: &'a TableAggregation, time_slot: Option<Slot>) -> Option<Self> {
        let TableOutput::Groups { grouping, .. } = &table.output else { return None };
        let mut equivalence = Self::from_scan(&table.scan, time_slot)?;
        let filters = grouping.aggregates.iter().filter_map(|aggregate| aggregate.filter);
        for slot in grouping.keys.iter().map(|key| key.0).chain(filters) {
            equivalence.add_slot(slot, SharedPart::Value)?;
        }
        for aggregate in &grouping.aggregates {
            use AggregateFunction::*;
            let Some(input) = aggregate.input else { continue };
            match aggregate.function {
                Min | Max if Some(input) == time_slot => {
                    equivalence.time_ends[usize::from(aggregate.function == Max)] = true
                }
                First { sort_input, order } if Some(sort_input) == time_slot => {
                    equivalence.time_ends[usize::from(order == SortOrder::Descending)] = true
                }
                Count | CountDistinct | Values | Min | Max => {
                    equivalence.add_slot(input, SharedPart::Value)?
                }
                _ => return None,
            }
        }
        equivalence.time_bounds.sort_unstable();
        Some(equivalence)
    }

    /// `None` for the time, which rows seldom share.
    fn add_slot(&mut self, slot: Slot, part: SharedPart) -> Option<()> {
        if let Ok(index) = self.fields.binary_search_by_key(&slot, |field| field.slot) {
            self.shared_parts[index] = self.shared_parts[index].max(part);
        }
        (Some(slot) != self.time_slot).then_some(())
    }

    fn add_expression(&mut self, expression: &Expression) -> Option<()> {
        use Expression::*;
        let (function, operands) = match expression {
            Constant(_) => return Some(()),
            Column(slot) => return self.add_slot(*slot, SharedPart::Value),
            Call(function, operands) => (function, &operands[..]),
        };
        match (function, operands) {
            (Function::Categorize, [Column(slot)]) => self.add_slot(*slot, SharedPart::Category)?,
            (Function::Categorize, [Call(Function::Convert(DataType::Keyword), operands)])
                if let [Column(slot)] = operands[..] =>
            {
                self.add_slot(slot, SharedPart::Category)?
            }
            (Function::DateTruncate(interval), [Column(slot)]) if Some(*slot) == self.time_slot => {
                self.intervals.push(*interval)
            }
            (
                Function::Compare(_),
                [Column(slot), Constant(Cell::Single(Value::Date(time) | Value::DateNanos(time)))]
                | [Constant(Cell::Single(Value::Date(time) | Value::DateNanos(time))), Column(slot)],
            ) if Some(*slot) == self.time_slot => {
                // The column is in milliseconds or in nanoseconds.
                let millisecond_end = find_millisecond_end(*time).saturating_add(1);
                let bounds = [find_millisecond_start(*time), *time, time.saturating_add(1), millisecond_end];
                self.time_bounds.extend(bounds)
            }
            _ => operands.iter().try_for_each(|operand| self.add_expression(operand))?,
        }
        Some(())
    }
}
