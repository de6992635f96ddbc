//! Runs expressions and stages on a batch.

use std::cmp::Ordering;
use std::rc::Rc;

use dunlin_core::{Result, check_step, format_error};
use dunlin_pattern::Captures;

use super::batch::{Batch, Column};
use super::grouping::{Groups, join_aggregates};
use super::{Cell, Expression, Function, Pattern, Slot, SortColumn, Stage, Table};
use crate::Value;
use crate::partial::hit_order::compare_with_missing;

/// The rows that one row group, or the root's table, may expand to.
const MAX_EXPANDED_ROW_COUNT: usize = 4 << 20;
/// A sort checks its limits after each run of this many rows, and then while it merges the runs.
const SORTED_RUN_LENGTH: usize = 1_024;

/// Runs `stages` on `table`, and returns the columns `slots`.
pub fn run_stages(table: Table, stages: &[Stage], slots: &[Slot]) -> Result<Table> {
    let mut batch = Batch::new(table.row_count);
    for (slot, cells) in table.columns {
        check_step(cells.len())?;
        batch.set_column(slot, Column::from_cells(cells));
    }
    batch.run_stages(stages)?;
    batch.create_table(slots)
}

/// Every column of `expression` is null.
pub fn evaluate_constant(expression: &Expression) -> Result<Cell> {
    Ok(Batch::new(1).evaluate_expression(expression)?.get_cell(0).clone())
}

pub(super) fn compare_sort_values<'a>(
    sort: &[SortColumn],
    get_values: impl Fn(usize) -> (&'a Value, &'a Value),
) -> Ordering {
    let compare_key = |(index, key): (usize, &SortColumn)| {
        let (left, right) = get_values(index);
        compare_with_missing(left, right, key.order, key.is_null_first)
    };
    sort.iter().enumerate().map(compare_key).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

impl Batch {
    pub(super) fn create_table(&self, slots: &[Slot]) -> Result<Table> {
        let copy_column = |&slot: &Slot| {
            let column = self.get_column(slot);
            let copy_cell = |cell: &Cell| check_step(cell.estimate_work()).map(|()| cell.clone());
            Ok((
                slot,
                (0..self.count_rows()).map(|row| copy_cell(column.get_cell(row))).collect::<Result<_>>()?,
            ))
        };
        Ok(Table {
            row_count: self.count_rows() as usize,
            columns: slots.iter().map(copy_column).collect::<Result<_>>()?,
        })
    }

    fn evaluate_expression(&self, expression: &Expression) -> Result<Column> {
        match expression {
            Expression::Constant(cell) => {
                check_step(cell.estimate_work()).map(|()| self.create_constant(cell.clone()))
            }
            Expression::Column(slot) => Ok(self.get_column(*slot)),
            // A long list of conditions holds only two columns at a time.
            Expression::Call(function @ (Function::And | Function::Or), arguments) => {
                let identity = self.create_constant(Value::Boolean(*function == Function::And).into());
                arguments.iter().try_fold(identity, |result, argument| {
                    self.apply_function(function, &[result, self.evaluate_expression(argument)?])
                })
            }
            Expression::Call(function, arguments) => {
                let columns = arguments.iter().map(|argument| self.evaluate_expression(argument));
                self.apply_function(function, &columns.collect::<Result<Vec<_>>>()?)
            }
        }
    }

    fn apply_function(&self, function: &Function, columns: &[Column]) -> Result<Column> {
        let (mut cells, mut captures) = (Vec::new(), Captures::default());
        Column::from_codes(self.combine_codes(columns.iter().map(|column| &column.codes))?, |_, row| {
            cells.clear();
            cells.extend(columns.iter().map(|column| column.get_cell(row)));
            check_step(cells.iter().map(|cell| cell.estimate_work()).sum())?;
            function.compute_cell(&cells, &mut captures)
        })
    }

    pub fn run_stages<'a>(&mut self, stages: impl IntoIterator<Item = &'a Stage>) -> Result<()> {
        for stage in stages {
            check_step(self.count_rows() as usize)?;
            match stage {
                Stage::Evaluate { expression, output } => {
                    self.set_column(*output, self.evaluate_expression(expression)?)
                }
                Stage::Filter(condition) => {
                    let column = self.evaluate_expression(condition)?;
                    self.select_rows(&column.list_true_rows())?;
                }
                Stage::Extract { input, pattern, outputs } => {
                    self.extract_columns(input, pattern, outputs)?
                }
                Stage::Expand { input, output } => self.expand_column(*input, *output, false)?,
                Stage::Aggregate(grouping) => {
                    let mut groups = Groups::default();
                    groups.add_batch(grouping, self)?;
                    *self = groups.create_batch(grouping)?;
                }
                Stage::JoinAggregates(grouping) => join_aggregates(grouping, self)?,
                Stage::Sort(sort) => {
                    self.select_rows(&self.sort_rows(sort, usize::MAX, |_, _| Ordering::Equal)?)?
                }
                Stage::Limit(limit) if *limit < self.count_rows() => {
                    self.select_rows(&Vec::from_iter(0..*limit))?
                }
                Stage::Limit(_) => {}
            }
        }
        Ok(())
    }

    fn extract_columns(
        &mut self,
        input: &Expression,
        pattern: &Pattern,
        outputs: &[Option<Slot>],
    ) -> Result<()> {
        let (Column { codes, cells }, mut captures) = (self.evaluate_expression(input)?, Captures::default());
        let mut columns = Vec::from_iter(outputs.iter().map(|slot| slot.map(|_| Vec::new())));
        for (cell, row) in cells.iter().zip(codes.list_sample_rows()) {
            check_step(outputs.len())?;
            pattern.append_outputs(row.map_or(&[], |_| cell.get_values()), &mut captures, &mut columns)?;
        }
        for (slot, cells) in outputs.iter().flatten().zip(columns.into_iter().flatten()) {
            self.set_column(*slot, Column { codes: codes.clone(), cells: Rc::new(cells) });
        }
        Ok(())
    }

    /// A row without a value stays, with null.
    pub(super) fn expand_column(
        &mut self,
        input: Slot,
        output: Slot,
        removes_duplicates: bool,
    ) -> Result<()> {
        let mut column = self.get_column(input);
        if column.cells.iter().any(|cell| matches!(cell, Cell::Multiple(_))) {
            let (mut rows, mut cells, mut values) = (Vec::new(), Vec::new(), Vec::new());
            for row in 0..self.count_rows() {
                check_step(column.get_cell(row).estimate_work())?;
                values.extend(column.get_cell(row).get_values());
                if removes_duplicates {
                    values.sort_unstable();
                    values.dedup();
                }
                values.resize(values.len().max(1), &Value::Missing);
                if rows.len() + values.len() > MAX_EXPANDED_ROW_COUNT {
                    return Err(format_error!(
                        LimitExceeded,
                        "multi-valued columns expand {} rows to more than {MAX_EXPANDED_ROW_COUNT}",
                        self.count_rows()
                    ));
                }
                cells.extend(values.drain(..).cloned().map(Cell::Single));
                rows.resize(cells.len(), row);
            }
            self.select_rows(&rows)?;
            column = Column::from_cells(cells);
        }
        self.set_column(output, column);
        Ok(())
    }

    /// The first `limit` rows in the order of `sort` and then `break_tie`, by a stable merge sort that can be interrupted.
    pub(super) fn sort_rows(
        &self,
        sort: &[SortColumn],
        limit: usize,
        break_tie: impl Fn(u32, u32) -> Ordering,
    ) -> Result<Vec<u32>> {
        let columns = Vec::from_iter(sort.iter().map(|key| self.get_column(key.slot)));
        let mut keys = Vec::new();
        for (column, key) in columns.iter().zip(sort) {
            check_step(
                column.cells.iter().map(Cell::estimate_work).sum::<usize>() + self.count_rows() as usize,
            )?;
            let values = Vec::from_iter(column.cells.iter().map(|cell| cell.get_sort_value(key.order)));
            keys.push(Vec::from_iter(column.codes.row_codes.iter().map(|&code| values[code as usize])));
        }
        let compare_rows = |&left: &u32, &right: &u32| {
            compare_sort_values(sort, |index| (keys[index][left as usize], keys[index][right as usize]))
                .then_with(|| break_tie(left, right))
                .then(left.cmp(&right))
        };
        let mut rows = Vec::from_iter(0..self.count_rows());
        if limit < rows.len() {
            rows.select_nth_unstable_by(limit, compare_rows);
            rows.truncate(limit);
        }
        sort_interruptibly(&mut rows, &compare_rows, 1 + sort.len())?;
        Ok(rows)
    }
}

fn sort_interruptibly(
    rows: &mut [u32],
    compare: &impl Fn(&u32, &u32) -> Ordering,
    comparison_work: usize,
) -> Result<()> {
    if rows.len() <= SORTED_RUN_LENGTH {
        rows.sort_unstable_by(compare);
        return check_step(16 * rows.len() * comparison_work);
    }
    let (mut right_index, mut output_index) = (rows.len() / 2, 0);
    let mut left_rows = rows[..right_index].to_vec();
    sort_interruptibly(&mut left_rows, compare, comparison_work)?;
    sort_interruptibly(&mut rows[right_index..], compare, comparison_work)?;
    for left_row in left_rows {
        while rows.get(right_index).is_some_and(|right_row| compare(right_row, &left_row).is_lt()) {
            check_step(comparison_work)?;
            rows[output_index] = rows[right_index];
            (output_index, right_index) = (output_index + 1, right_index + 1);
        }
        check_step(comparison_work)?;
        rows[output_index] = left_row;
        output_index += 1;
    }
    Ok(())
}
