//! Binds `STATS`: the stages before its grouping, the grouping, and the expressions on its results.

use dunlin_core::Result;
use dunlin_query::table::*;
use dunlin_query::{SortOrder, Value};

use super::functions::{SORT_ORDERS, check_argument_count};
use super::terms::TypedExpression;
use super::{Binder, Column, MAX_STAGE_COUNT};
use crate::syntax::*;

pub(super) const AGGREGATE_NAMES: [&str; 13] = [
    "COUNT",
    "COUNT_DISTINCT",
    "VALUES",
    "MIN",
    "MAX",
    "SUM",
    "AVG",
    "STD_DEV",
    "MEDIAN",
    "PERCENTILE",
    "TOP",
    "FIRST",
    "LAST",
];
const MAX_TOP_COUNT: i64 = 10_000;

pub(super) struct StatsScope {
    /// Each key's expression and output.
    keys: Vec<(Term, Column)>,
    aggregates: Vec<Aggregate>,
    /// The `WHERE` of the current assignment.
    filter: Option<Slot>,
}

impl Binder<'_> {
    pub(super) fn bind_stats(
        &mut self,
        assignments: &[Assignment],
        keys: &[Assignment],
        is_inline: bool,
    ) -> Result<()> {
        self.check_key_count(keys.len())?;
        let (mut scope, mut key_slots, mut key_inputs) =
            (StatsScope { keys: Vec::new(), aggregates: Vec::new(), filter: None }, Vec::new(), Vec::new());
        for Assignment { name, value, .. } in keys {
            let (expression, data_type) = self.bind_term(value)?;
            let (input, output) = (self.store_expression(expression)?, self.allocate_slot());
            key_slots.push((input, output));
            key_inputs.push(Column::new(name, data_type, input));
            scope
                .keys
                .push((value.clone(), Column::new(name, data_type, if is_inline { input } else { output })));
        }
        key_inputs.into_iter().for_each(|column| self.append_column(column));
        let mut filters = Vec::new();
        for assignment in assignments {
            let condition = assignment.filter.as_ref().map(|term| self.bind_condition(term)).transpose()?;
            filters.push(condition.map(|condition| self.store_expression(condition)).transpose()?);
        }
        let (key_columns, mut results) =
            (Vec::from_iter(scope.keys.iter().map(|key| key.1.clone())), Vec::new());
        self.stats = Some(scope);
        for (assignment, filter) in assignments.iter().zip(filters) {
            self.stats.iter_mut().for_each(|scope| scope.filter = filter);
            results.push(self.bind_term(&assignment.value)?);
        }
        let grouping = Grouping {
            keys: key_slots,
            aggregates: self.stats.take().map(|scope| scope.aggregates).unwrap_or_default(),
        };
        if is_inline {
            self.add_stage(Stage::JoinAggregates(grouping))?;
        } else {
            self.add_stage(Stage::Aggregate(grouping))?;
            (self.query.columns, self.query.has_pattern_columns) = (Vec::new(), false);
            self.scope = super::StoredScope::Closed;
        }
        for (assignment, (expression, data_type)) in assignments.iter().zip(results) {
            let slot = self.store_expression(expression)?;
            self.append_column(Column::new(&assignment.name, data_type, slot));
        }
        key_columns.into_iter().for_each(|column| self.append_column(column));
        Ok(())
    }

    /// Within an assignment of `STATS`, binds a key or an aggregate. Returns `None` for any other term.
    pub(super) fn bind_grouped_term(&mut self, term: &Term) -> Result<Option<TypedExpression>> {
        let Some(scope) = &self.stats else { return Ok(None) };
        let is_key = |(key, column): &&(Term, Column)| {
            key == term || matches!(&term.kind, TermKind::Column(name) if *name == column.name)
        };
        if let Some((_, column)) = scope.keys.iter().rfind(is_key) {
            return Ok(Some((Expression::Column(column.slot), column.data_type)));
        }
        match &term.kind {
            TermKind::Column(name) => Err(term
                .position
                .create_error(format_args!("column [{name}] must appear in BY or in an aggregate function"))),
            TermKind::Call(_) if scope.aggregates.len() == MAX_STAGE_COUNT => Err(term
                .position
                .create_error(format_args!("STATS has more than {MAX_STAGE_COUNT} aggregates"))),
            TermKind::Call(name) if AGGREGATE_NAMES.contains(&&**name) => {
                let (filter, mut scope) = (scope.filter, self.stats.take());
                let ((function, input, data_type), output) =
                    (self.bind_aggregate(name, term)?, self.allocate_slot());
                scope
                    .iter_mut()
                    .for_each(|scope| scope.aggregates.push(Aggregate { function, input, filter, output }));
                self.stats = scope;
                Ok(Some((Expression::Column(output), data_type)))
            }
            _ => Ok(None),
        }
    }

    fn bind_aggregate(
        &mut self,
        name: &str,
        Term { arguments, position, .. }: &Term,
    ) -> Result<(AggregateFunction, Option<Slot>, DataType)> {
        let (argument_counts, operand_type) = match name {
            "COUNT" => (0..=1, DataType::Null),
            "COUNT_DISTINCT" => (1..=2, DataType::Null),
            "FIRST" | "LAST" => (2..=2, DataType::Null),
            "TOP" => (2..=3, DataType::Null),
            "VALUES" | "MIN" | "MAX" => (1..=1, DataType::Null),
            "PERCENTILE" => (2..=2, DataType::Double),
            _ => (1..=1, DataType::Double),
        };
        check_argument_count(name, arguments, argument_counts, *position)?;
        if name == "COUNT" && arguments.first().is_none_or(|term| term.kind == TermKind::Star) {
            return Ok((AggregateFunction::Count, None, DataType::Long));
        }
        let (operand, data_type) = self.bind_argument(&arguments[0], operand_type)?;
        let data_type = if data_type == DataType::Text { DataType::Keyword } else { data_type };
        if let "FIRST" | "LAST" = name {
            let sort_operand = self.bind_term(&arguments[1])?.0;
            let order = if name == "FIRST" { SortOrder::Ascending } else { SortOrder::Descending };
            let function =
                AggregateFunction::First { sort_input: self.store_expression(sort_operand)?, order };
            return Ok((function, Some(self.store_expression(operand)?), data_type));
        }
        let parameter =
            arguments.get(1).map(|term| self.bind_constant(term)).transpose()?.unwrap_or(Cell::NULL);
        let (function, result_type) = match name {
            "COUNT" if matches!(&operand, Expression::Constant(cell) if cell.get_single_value().is_some()) => {
                return Ok((AggregateFunction::Count, None, DataType::Long));
            }
            "COUNT" => (AggregateFunction::Count, DataType::Long),
            "COUNT_DISTINCT" => (AggregateFunction::CountDistinct, DataType::Long),
            "VALUES" => (AggregateFunction::Values, data_type),
            "MIN" => (AggregateFunction::Min, data_type),
            "MAX" => (AggregateFunction::Max, data_type),
            "SUM" if data_type == DataType::Double => (AggregateFunction::FloatSum, DataType::Double),
            "SUM" => (AggregateFunction::IntegerSum, DataType::Long),
            "AVG" => (AggregateFunction::Average, DataType::Double),
            "STD_DEV" => (AggregateFunction::StandardDeviation, DataType::Double),
            "MEDIAN" => (AggregateFunction::Percentile(50.0), DataType::Double),
            "PERCENTILE" => {
                let percent = parameter
                    .get_single_value()
                    .and_then(Value::to_f64)
                    .filter(|percent| (0.0..=100.0).contains(percent));
                let percent = percent.ok_or_else(|| {
                    arguments[1].position.create_error("the percentile must be a number from 0 to 100")
                })?;
                (AggregateFunction::Percentile(percent), DataType::Double)
            }
            _ => {
                let limit = parameter.get_integer().filter(|limit| (1..=MAX_TOP_COUNT).contains(limit));
                let limit = limit.ok_or_else(|| {
                    arguments[1]
                        .position
                        .create_error(format_args!("the limit must be an integer from 1 to {MAX_TOP_COUNT}"))
                })?;
                let order = arguments
                    .get(2)
                    .map(|term| self.bind_choice(term, &SORT_ORDERS))
                    .transpose()?
                    .unwrap_or_default();
                (AggregateFunction::Top { limit: limit as u32, order }, data_type)
            }
        };
        Ok((function, Some(self.store_expression(operand)?), result_type))
    }
}
