//! Compiles a computed filter against one schema, with the index clause that selects its candidates there.
//!
//! Invariant: the clause matches every row that the filter keeps. It also matches a row if any of its values passes, whereas
//! a comparison with several values is null. So the filter follows it, and skips the groups in which the clause is exact.

use std::ops::Bound;

use dunlin_core::{
    ErrorKind, Result, TimeRange, Timestamp, convert_to_milliseconds, find_millisecond_end,
    find_millisecond_start,
};

use super::Compiler;
use super::field::{FieldClass, FieldResolver, Source};
use super::node::{BoolNode, FieldSelector, Leaf, Node, SelectedFields};
use super::predicate::create_values_node;
use crate::conversion::Conversion;
use crate::table::comparison::ValueTest;
use crate::table::description::{StoredField, resolve_field};
use crate::table::{ComputedFilter, DataType, InputField, MAX_EXACT_INTEGER, PatternSyntax, format_value};
use crate::{CaseMode, FieldPattern, Literal, MAX_PATTERN_CHARACTERS, Predicate, Query, RangeBound, Value};

/// The stored times whose value in `field` passes `test`. `None` unless `field` is the row's time.
fn list_time_ranges(test: &ValueTest, field: &StoredField) -> Option<Vec<TimeRange>> {
    let data_type = field.description.data_type.filter(|_| field.description.is_row_time)?;
    // The first stored time that is read as `value` or later, and the last that is read as `value` or earlier.
    let find_extent = |value: &Value| match *value {
        Value::Date(time) | Value::DateNanos(time) if data_type == DataType::DateNanos => Some((time, time)),
        Value::Date(time) | Value::DateNanos(time) => {
            let end = find_millisecond_end(time);
            Some((if find_millisecond_start(time) == time { time } else { end.checked_add(1)? }, end))
        }
        _ => None,
    };
    match test {
        ValueTest::Among(values) => values
            .iter()
            .map(|value| find_extent(value).map(|(start, end)| TimeRange { start, end }))
            .collect(),
        ValueTest::Within(lower, upper) => {
            let start = match lower {
                Bound::Included(value) => find_extent(value)?.0,
                Bound::Excluded(value) => find_extent(value)?.1.checked_add(1)?,
                Bound::Unbounded => TimeRange::ALL.start,
            };
            let end = match upper {
                Bound::Included(value) => find_extent(value)?.1,
                Bound::Excluded(value) => find_extent(value)?.0.checked_sub(1)?,
                Bound::Unbounded => TimeRange::ALL.end,
            };
            Some(vec![TimeRange { start, end }])
        }
        _ => None,
    }
}

/// The times of the rows that `filter` keeps, if it keeps exactly the rows of one range.
pub(super) fn find_time_range(filter: &ComputedFilter, resolver: &mut FieldResolver) -> Option<TimeRange> {
    let (input, test) = filter.find_value_test().filter(|(input, _)| input.data_type.is_date())?;
    let field = resolve_field(resolver, &input.name, input.data_type);
    let [range] = list_time_ranges(&test, &field)?[..] else { return None };
    Some(range)
}

fn create_predicate(
    test: &ValueTest,
    create_literal: impl Fn(&Value) -> Option<Literal>,
) -> Option<Predicate> {
    let case_mode = CaseMode::Sensitive;
    let create_bound = |bound: &Bound<&Value>| match bound {
        Bound::Included(value) | Bound::Excluded(value) => {
            let is_inclusive = matches!(bound, Bound::Included(_));
            Some(Some(RangeBound { value: create_literal(value)?, is_inclusive, is_normalized: false }))
        }
        Bound::Unbounded => Some(None),
    };
    Some(match test {
        ValueTest::Among([value]) => {
            Predicate::Term { value: create_literal(value)?, is_case_insensitive: false }
        }
        ValueTest::Among(values) => {
            Predicate::Terms(values.iter().map(&create_literal).collect::<Option<_>>()?)
        }
        ValueTest::Within(lower, upper) => {
            Predicate::Range { lower: create_bound(lower)?, upper: create_bound(upper)? }
        }
        ValueTest::Matches(pattern) if pattern.syntax == PatternSyntax::Wildcard => {
            Predicate::Wildcard { pattern: pattern.text.clone(), case_mode }
        }
        ValueTest::Matches(pattern) => Predicate::Regexp { pattern: pattern.text.clone(), case_mode },
        ValueTest::StartsWith(prefix) if (1..MAX_PATTERN_CHARACTERS).contains(&prefix.len()) => {
            Predicate::Prefix { prefix: (*prefix).to_owned(), case_mode }
        }
        ValueTest::StartsWith(_) | ValueTest::Exists => return None,
    })
}

/// A literal that a clause on `field`, which is no string, compares as the column `input` compares `value`.
fn create_typed_literal(value: &Value, input: &InputField, field: &StoredField) -> Option<Literal> {
    let own_type = field.description.data_type?;
    match *value {
        Value::Date(time) | Value::DateNanos(time) => {
            let is_exact = own_type == DataType::DateNanos || find_millisecond_start(time) == time;
            let text =
                format_value(&Value::from_timestamp(time, own_type == DataType::DateNanos)).into_owned();
            is_exact.then(|| Literal { text, is_string: true, ..Literal::from_timestamp(time) })
        }
        // A comparison with a double rounds a stored integer of this magnitude, and a clause does not.
        Value::Float(float) if float.abs() >= MAX_EXACT_INTEGER => None,
        // It also rounds the literal if the stored number is beyond 64 bits.
        Value::Unsigned(integer) if integer as f64 == u64::MAX as f64 => None,
        Value::Float(_) if input.data_type != DataType::Double || field.parts[0].1 == Conversion::Long => {
            None
        }
        _ => Some(Literal { is_string: own_type == DataType::Ip, ..Literal::from_text(format_value(value)) }),
    }
}

pub(super) fn select_sources(name: &str, nodes: impl IntoIterator<Item = (Source, Node)>) -> Node {
    let nodes = nodes.into_iter().filter(|(_, node)| !matches!(node, Node::None));
    let selectors = Vec::from_iter(nodes.map(|(source, node)| FieldSelector {
        boost: 1.0,
        fields: SelectedFields::One { name: name.to_owned(), source, node },
    }));
    if selectors.is_empty() { Node::None } else { Node::Fields { selectors, tie_breaker: 0.0 } }
}

impl Compiler<'_> {
    /// Compiles the `filter` clauses of a Boolean query. Those that test each row come last.
    pub(super) fn compile_filters(&mut self, queries: &[Query]) -> Result<Vec<Node>> {
        let (mut clauses, mut row_tests) = (Vec::new(), Vec::new());
        for query in queries {
            if let Query::Computed(filter) = query {
                let (clause, row_test) = self.compile_computed_parts(filter)?;
                clauses.extend(clause);
                row_tests.extend(row_test);
            } else {
                clauses.push(self.compile_query(query)?);
            }
        }
        clauses.append(&mut row_tests);
        Ok(clauses)
    }

    pub(super) fn compile_computed_filter(&mut self, filter: &ComputedFilter) -> Result<Node> {
        let (clause, row_test) = self.compile_computed_parts(filter)?;
        let filter = clause.into_iter().chain(row_test).collect();
        Ok(BoolNode { filter, ..BoolNode::default() }.simplify().apply_constant_score())
    }

    /// The index clause and the test of each row. At least one is present.
    fn compile_computed_parts(&mut self, filter: &ComputedFilter) -> Result<(Option<Node>, Option<Node>)> {
        let (mut clause, mut regular_outcome) = (None, None);
        if let Some((input, test)) = filter.find_value_test().filter(|_| !self.scans_rows) {
            let field = resolve_field(&mut self.resolver, &input.name, input.data_type);
            if field.parts.is_empty() {
                return Ok((Some(Node::None), None));
            }
            if input.reads_misfits {
                clause = Some(self.select_misfit_candidates(input, &field));
            } else if let Some(ranges) = list_time_ranges(&test, &field) {
                let ranges = ranges.into_iter().filter(|range| range.start <= range.end).map(|range| {
                    (
                        Bound::Included(Value::DateNanos(range.start)),
                        Bound::Included(Value::DateNanos(range.end)),
                    )
                });
                let node = create_values_node(&field.parts[0].1, ranges.collect());
                return Ok((Some(select_sources(&input.name, [(Source::Timestamp, node)])), None));
            } else {
                clause = self.compile_value_test(input, &field, &test)?;
                regular_outcome = clause.as_ref().map(|_| true);
            }
        }
        let mut plan = self.compile_scan(filter, &filter.scan)?;
        plan.request.regular_outcome = regular_outcome;
        Ok((clause, Some(Node::Computed(plan))))
    }

    /// Skips the columns of which every value fits.
    fn select_misfit_candidates(&mut self, input: &InputField, field: &StoredField) -> Node {
        let description = &field.description;
        self.resolver.hasher.update(&[description.may_have_misfits.into()]);
        if let [(source, Conversion::Date { format: None, has_nanoseconds: false })] = &field.parts[..] {
            // A declared date reads a number that is no time as an integer.
            let [min, max] = [Timestamp::MIN, Timestamp::MAX].map(convert_to_milliseconds);
            let ranges = vec![
                (Bound::Unbounded, Bound::Included(Value::Integer(min + 1))),
                (Bound::Included(Value::Integer(max - 1)), Bound::Unbounded),
            ];
            let nodes = [
                Leaf::Exists(Conversion::NonDateStrings).into(),
                create_values_node(&Conversion::PlainNumbers, ranges),
            ];
            return select_sources(&input.name, nodes.map(|node| (source.clone(), node)));
        }
        let conversions = match description.data_type {
            _ if !description.may_have_misfits => Vec::new(),
            Some(DataType::Long | DataType::Double) => {
                vec![Conversion::Unconverted(Box::new(Conversion::Numbers))]
            }
            Some(DataType::Boolean) => vec![Conversion::Unconverted(Box::new(Conversion::Boolean))],
            Some(DataType::Date | DataType::DateNanos)
                if let [(_, conversion)] = &field.parts[..]
                    && matches!(conversion.get_unadjusted(), Conversion::RawWithDates { .. }) =>
            {
                vec![Conversion::NonDateStrings, Conversion::Scalars]
            }
            _ => vec![Conversion::Raw],
        };
        let create_node = |conversion| (Source::Columns(input.name.clone()), Leaf::Exists(conversion).into());
        select_sources(&input.name, conversions.into_iter().map(create_node))
    }

    /// A clause that is exact for a row whose only value is stored in the type of the column.
    fn compile_value_test(
        &mut self,
        input: &InputField,
        field: &StoredField,
        test: &ValueTest,
    ) -> Result<Option<Node>> {
        if input.data_type.is_string() {
            let create_literal = |value: &Value| Some(Literal::from_text(format_value(value)));
            let Some(predicate) = create_predicate(test, create_literal) else { return Ok(None) };
            let mut nodes = Vec::new();
            for (source, conversion) in &field.parts {
                if *source == Source::IndexName || !matches!(conversion, Conversion::Keyword { .. }) {
                    return Ok(None);
                }
                let class = FieldClass::Typed(conversion.clone());
                nodes.push((source.clone(), self.compile_counted(&predicate, &class, false)?));
            }
            return Ok(Some(select_sources(&input.name, nodes)));
        }
        let description = &field.description;
        if description.differs_in_search
            || description.has_narrow_floats
            || description.data_type.and_then(|own_type| own_type.find_common_type(input.data_type)).is_none()
            || input.data_type == DataType::Boolean && matches!(test, ValueTest::Within(..))
        {
            return Ok(None);
        }
        let Some(predicate) = create_predicate(test, |value| create_typed_literal(value, input, field))
        else {
            return Ok(None);
        };
        match self.compile_query(&Query::from_field(FieldPattern::from_name(&input.name), predicate)) {
            // A search refuses some literals that the column compares.
            Err(error) if matches!(error.kind, ErrorKind::InvalidArgument | ErrorKind::Unsupported) => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}
