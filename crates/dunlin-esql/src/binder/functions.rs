//! The names and signatures of the scalar, grouping and full-text functions.

use std::borrow::Cow;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use dunlin_core::{Result, convert_to_milliseconds, find_millisecond_start};
use dunlin_date::{CalendarUnit, DateFormat, Interval, Rounding, TimeZone};
use dunlin_json::Json;
use dunlin_query::table::DataType::{self, *};
use dunlin_query::table::{
    Cell, DatePart, Expression, Function, MathFunction, PatternSyntax, format_value, is_in_block,
};
use dunlin_query::{BinaryOperator, SortOrder, Value};

use super::Binder;
use super::terms::{TypedExpression, create_call, find_time_span};
use crate::kql::translate_kql;
use crate::request::parse_dsl_query;
use crate::syntax::*;

/// Every type has a common type with that of null.
const ANY: DataType = Null;
/// What `BUCKET` chooses from for dates, ascending.
const BUCKET_SPANS: [&str; 18] = [
    "1ms", "10ms", "50ms", "100ms", "1s", "5s", "10s", "30s", "1m", "5m", "10m", "30m", "1h", "3h", "12h",
    "1d", "1w", "1mo",
];
const DATE_PARTS: [(&str, DatePart); 9] = [
    ("year", DatePart::Year),
    ("month_of_year", DatePart::MonthOfYear),
    ("day_of_year", DatePart::DayOfYear),
    ("day_of_month", DatePart::DayOfMonth),
    ("day_of_week", DatePart::DayOfWeek),
    ("hour_of_day", DatePart::HourOfDay),
    ("minute_of_hour", DatePart::MinuteOfHour),
    ("second_of_minute", DatePart::SecondOfMinute),
    ("milli_of_second", DatePart::MillisecondOfSecond),
];
/// The names of units that a time span lacks, or reads otherwise.
const DATE_DIFF_ALIASES: [(&str, &[&str]); 8] = [
    ("year", &["yy", "yyyy"]),
    ("quarter", &["qq"]),
    ("month", &["m", "mm"]),
    ("week", &["wk", "ww"]),
    ("day", &["dd", "dayofyear", "dy", "y", "weekday", "weekdays", "dw"]),
    ("hour", &["hh"]),
    ("minute", &["mi", "n"]),
    ("second", &["ss"]),
];
pub(super) const SORT_ORDERS: [(&str, SortOrder); 2] =
    [("asc", SortOrder::Ascending), ("desc", SortOrder::Descending)];

/// The function, its parameters, how many of those are optional, and its result, if its first argument has `first_type`.
fn find_signature(
    name: &str,
    first_type: DataType,
) -> Option<(Function, &'static [DataType], usize, DataType)> {
    let create_math = |function, parameters: &'static [DataType], optional_count, result| {
        (Function::Math(function, result), parameters, optional_count, result)
    };
    Some(match name {
        "ABS" => create_math(MathFunction::Absolute, &[Double], 0, first_type),
        "CEIL" => create_math(MathFunction::Ceiling, &[Double], 0, first_type),
        "FLOOR" => create_math(MathFunction::Floor, &[Double], 0, first_type),
        "ROUND" => create_math(MathFunction::Round, &[Double, Integer], 1, first_type),
        "EXP" => create_math(MathFunction::Exponential, &[Double], 0, Double),
        "LOG" => create_math(MathFunction::Logarithm, &[Double, Double], 1, Double),
        "LOG10" => create_math(MathFunction::Logarithm10, &[Double], 0, Double),
        "POW" => create_math(MathFunction::Power, &[Double, Double], 0, Double),
        "SQRT" => create_math(MathFunction::SquareRoot, &[Double], 0, Double),
        "CATEGORIZE" => (Function::Categorize, &[Keyword], 0, Keyword),
        "CONTAINS" => (Function::Contains, &[Keyword, Keyword], 0, Boolean),
        "ENDS_WITH" => (Function::EndsWith, &[Keyword, Keyword], 0, Boolean),
        "STARTS_WITH" => (Function::StartsWith, &[Keyword, Keyword], 0, Boolean),
        "LEFT" => (Function::Left, &[Keyword, Integer], 0, Keyword),
        "RIGHT" => (Function::Right, &[Keyword, Integer], 0, Keyword),
        "LENGTH" => (Function::Length, &[Keyword], 0, Integer),
        "LOCATE" => (Function::Locate, &[Keyword, Keyword, Integer], 1, Integer),
        "SPLIT" => (Function::Split, &[Keyword, Keyword], 0, Keyword),
        "SUBSTRING" => (Function::Substring, &[Keyword, Integer, Integer], 1, Keyword),
        "TO_LOWER" => (Function::ToLower, &[Keyword], 0, Keyword),
        "TO_UPPER" => (Function::ToUpper, &[Keyword], 0, Keyword),
        "TRIM" | "LTRIM" | "RTRIM" => (
            Function::Trim { trims_start: name != "RTRIM", trims_end: name != "LTRIM" },
            &[Keyword],
            0,
            Keyword,
        ),
        "URL_DECODE" => (Function::UrlDecode, &[Keyword], 0, Keyword),
        "MV_CONCAT" => (Function::JoinValues, &[Keyword, Keyword], 0, Keyword),
        "MV_COUNT" => (Function::CountValues, &[ANY], 0, Integer),
        "MV_DEDUPE" => (Function::DeduplicateValues, &[ANY], 0, first_type),
        "MV_MIN" => (Function::Extreme(SortOrder::Ascending), &[ANY], 0, first_type),
        "MV_MAX" => (Function::Extreme(SortOrder::Descending), &[ANY], 0, first_type),
        "MV_SLICE" => (Function::SliceValues, &[ANY, Integer, Integer], 1, first_type),
        "MV_SUM" => (Function::SumValues(first_type), &[Double], 0, first_type),
        _ => return None,
    })
}

fn find_conversion_target(name: &str) -> Option<DataType> {
    Some(match name.strip_prefix("TO_")? {
        "STRING" | "STR" | "KEYWORD" | "TEXT" => Keyword,
        "LONG" => Long,
        "INTEGER" | "INT" => Integer,
        "DOUBLE" | "DBL" => Double,
        "BOOLEAN" | "BOOL" => Boolean,
        "DATETIME" | "DATE" | "DT" => Date,
        "DATE_NANOS" | "DATENANOS" => DateNanos,
        "IP" => Ip,
        _ => return None,
    })
}

pub(super) fn check_argument_count(
    name: &str,
    arguments: &[Term],
    expected: RangeInclusive<usize>,
    position: Position,
) -> Result<()> {
    let (bound, limit) = match arguments.len() {
        count if count < *expected.start() => ("least", expected.start()),
        count if count > *expected.end() => ("most", expected.end()),
        _ => return Ok(()),
    };
    Err(position
        .create_error(format_args!("{name} takes at {bound} {limit} arguments, found {}", arguments.len())))
}

fn create_constant(value: Value) -> Expression {
    Expression::Constant(value.into())
}

fn create_truncation(span: TimeSpan) -> Option<Function> {
    Some(Function::DateTruncate(match (span.months, span.milliseconds) {
        _ if span.is_week => Interval::Calendar(CalendarUnit::Week),
        (0, milliseconds @ 1..) => Interval::Fixed(milliseconds),
        (1, 0) => Interval::Calendar(CalendarUnit::Month),
        (months @ 2.., 0) => return Some(Function::DateTruncateMonths(months)),
        _ => return None,
    }))
}

impl Binder<'_> {
    pub(super) fn bind_choice<T: Copy>(&mut self, term: &Term, choices: &[(&str, T)]) -> Result<T> {
        let text = self.bind_constant_string(term)?;
        let choice = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(&text)).map(|choice| choice.1);
        choice.ok_or_else(|| {
            term.position.create_error(format_args!(
                "expected one of {:?}, found [{text}]",
                Vec::from_iter(choices.iter().map(|choice| choice.0))
            ))
        })
    }

    /// The last of `parameters` applies to any further arguments.
    fn bind_arguments(
        &mut self,
        arguments: &[Term],
        parameters: &[DataType],
    ) -> Result<(Vec<Expression>, Vec<DataType>)> {
        let bind_argument =
            |(index, term): (usize, _)| self.bind_argument(term, parameters[index.min(parameters.len() - 1)]);
        arguments.iter().enumerate().map(bind_argument).collect()
    }

    pub(super) fn bind_function(
        &mut self,
        name: &str,
        arguments: &[Term],
        position: Position,
    ) -> Result<TypedExpression> {
        let check_count = |expected| check_argument_count(name, arguments, expected, position);
        if let Some((_, parameters, optional_count, _)) = find_signature(name, Null) {
            check_count(parameters.len() - optional_count..=parameters.len())?;
            let (expressions, types) = self.bind_arguments(arguments, parameters)?;
            if let Some((function, _, _, result_type)) = find_signature(name, types[0]) {
                return Ok((create_call(function, expressions)?, result_type));
            }
        }
        if let Some(target) = find_conversion_target(name) {
            check_count(1..=1)?;
            let (operand, operand_type) = match &arguments[0].kind {
                TermKind::Column(name) if self.stats.is_none() => {
                    let column = self.resolve_column(name, arguments[0].position)?;
                    let (slot, data_type) = self.find_conversion_input(&column)?;
                    (Expression::Column(slot), data_type)
                }
                _ => self.bind_term(&arguments[0])?,
            };
            if operand_type.is_string() && target.is_string() {
                return Ok((operand, target));
            }
            let has_address = (operand_type == Ip) != (target == Ip);
            let is_general = |data_type: DataType| data_type.is_string() || matches!(data_type, Null | Mixed);
            if has_address && !is_general(operand_type) && !is_general(target)
                || (operand_type, target) == (Boolean, DateNanos)
            {
                return Err(position.create_error(format_args!(
                    "cannot convert type [{}] to type [{}]",
                    operand_type.get_name(),
                    target.get_name()
                )));
            }
            return Ok((create_call(Function::Convert(target), vec![operand])?, target));
        }
        let (function, expressions, result_type) = match name {
            "NOW" => {
                return check_count(0..=0)
                    .map(|()| (create_constant(Value::Date(find_millisecond_start(self.now))), Date));
            }
            "MATCH" | "MATCH_PHRASE" => {
                return check_count(2..=3).and_then(|()| {
                    self.bind_text_query(name, Some(&arguments[0]), &arguments[1..], position)
                });
            }
            "QSTR" => {
                return check_count(1..=2)
                    .and_then(|()| self.bind_text_query("query_string", None, arguments, position));
            }
            "KQL" => return check_count(1..=1).and_then(|()| self.bind_kql(&arguments[0], position)),
            "BUCKET" | "BIN" => {
                return check_count(2..=4).and_then(|()| self.bind_bucket(arguments, position));
            }
            "DATE_TRUNC" => {
                return check_count(2..=2).and_then(|()| {
                    self.bind_truncation(&arguments[1], find_time_span(&arguments[0]), arguments[0].position)
                });
            }
            "CASE" => {
                check_count(2..=usize::MAX)?;
                let (values, result_type) =
                    self.bind_unified(&Vec::from_iter(arguments.chunks(2).filter_map(<[_]>::last)), true)?;
                let mut expressions = Vec::new();
                for (branch, value) in arguments.chunks(2).zip(values) {
                    if let [condition, _] = branch {
                        expressions.push(self.bind_condition(condition)?);
                    }
                    expressions.push(value);
                }
                (Function::Case, expressions, result_type)
            }
            "COALESCE" | "GREATEST" | "LEAST" | "MV_APPEND" | "MV_CONTAINS" => {
                check_count(if name.starts_with("MV_") { 2..=2 } else { 1..=usize::MAX })?;
                let (expressions, common_type) = self.bind_unified(&Vec::from_iter(arguments), true)?;
                match name {
                    "COALESCE" => (Function::Coalesce, expressions, common_type),
                    "GREATEST" => (Function::Extreme(SortOrder::Descending), expressions, common_type),
                    "LEAST" => (Function::Extreme(SortOrder::Ascending), expressions, common_type),
                    "MV_APPEND" => (Function::AppendValues, expressions, common_type),
                    _ => (Function::ContainsValues, expressions, Boolean),
                }
            }
            "CONCAT" => (
                check_count(2..=usize::MAX).map(|()| Function::Concat)?,
                self.bind_arguments(arguments, &[Keyword])?.0,
                Keyword,
            ),
            "CIDR_MATCH" => {
                check_count(2..=usize::MAX)?;
                let expressions = self.bind_arguments(arguments, &[Ip, Keyword])?.0;
                for (expression, term) in expressions.iter().zip(arguments).skip(1) {
                    let is_invalid =
                        |block: &Cow<str>| is_in_block(Ipv4Addr::UNSPECIFIED.into(), block).is_none();
                    if let Expression::Constant(blocks) = expression
                        && let Some(block) = blocks.get_values().iter().map(format_value).find(is_invalid)
                    {
                        return Err(term
                            .position
                            .create_error(format_args!("[{block}] is not a CIDR block")));
                    }
                }
                (Function::CidrMatch, expressions, Boolean)
            }
            "REPLACE" => {
                check_count(3..=3)?;
                let text = self.bind_constant_string(&arguments[1])?;
                let pattern =
                    self.compile_pattern(&PatternSyntax::JavaRegex, &text, arguments[1].position)?;
                let expressions = vec![
                    self.bind_argument(&arguments[0], Keyword)?.0,
                    self.bind_argument(&arguments[2], Keyword)?.0,
                ];
                (Function::Replace(pattern), expressions, Keyword)
            }
            "MV_FIRST" | "MV_LAST" => {
                check_count(1..=1)?;
                let (values, data_type) = self.bind_term(&arguments[0])?;
                (
                    Function::SliceValues,
                    vec![values, create_constant(Value::Integer(-i64::from(name == "MV_LAST")))],
                    data_type,
                )
            }
            "MV_SORT" => {
                check_count(1..=2)?;
                let order = arguments.get(1).map(|term| self.bind_choice(term, &SORT_ORDERS)).transpose()?;
                let (values, data_type) = self.bind_term(&arguments[0])?;
                (Function::SortValues(order.unwrap_or_default()), vec![values], data_type)
            }
            "DATE_EXTRACT" => {
                check_count(2..=2)?;
                (
                    Function::DateExtract(self.bind_choice(&arguments[0], &DATE_PARTS)?),
                    self.bind_arguments(&arguments[1..], &[Date])?.0,
                    Long,
                )
            }
            "DATE_DIFF" => {
                check_count(3..=3)?;
                let unit = self.bind_constant_string(&arguments[0])?.to_ascii_lowercase();
                let (months, nanoseconds) = match &*unit {
                    "nanosecond" | "nanoseconds" | "ns" => Some((0, 1)),
                    "microsecond" | "microseconds" | "mcs" => Some((0, 1_000)),
                    unit => {
                        let alias = DATE_DIFF_ALIASES.iter().find(|(_, aliases)| aliases.contains(&unit));
                        let span = TimeSpan::from_unit(1, alias.map_or(unit, |alias| alias.0));
                        span.map(|span| (span.months, span.milliseconds * 1_000_000))
                    }
                }
                .ok_or_else(|| {
                    arguments[0]
                        .position
                        .create_error(format_args!("[{unit}] is not a supported unit of time"))
                })?;
                (
                    Function::DateDifference { months, nanoseconds },
                    self.bind_arguments(&arguments[1..], &[Date])?.0,
                    Integer,
                )
            }
            "DATE_FORMAT" | "DATE_PARSE" => {
                check_count(1..=2)?;
                let format = if arguments.len() == 2 {
                    self.bind_constant_string(&arguments[0])?
                } else {
                    "strict_date_optional_time".to_owned()
                };
                DateFormat::parse(&format).map_err(|error| arguments[0].position.locate_error(error))?;
                let (function, operand_type, result_type) = if name == "DATE_FORMAT" {
                    (Function::DateFormat, Date, Keyword)
                } else {
                    (Function::DateParse, Keyword, Date)
                };
                let operand = self.bind_argument(&arguments[arguments.len() - 1], operand_type)?.0;
                (function, vec![create_constant(Value::String(format)), operand], result_type)
            }
            _ if super::stats::AGGREGATE_NAMES.contains(&name) => {
                return Err(position.create_error(format_args!(
                    "the aggregate function [{name}] is valid only in STATS, outside BY and other aggregates"
                )));
            }
            _ => {
                return Err(
                    position.create_error(format_args!("the function [{name}] is unknown or not supported"))
                );
            }
        };
        Ok((create_call(function, expressions)?, if result_type == Text { Keyword } else { result_type }))
    }

    fn bind_truncation(
        &mut self,
        date: &Term,
        span: Option<TimeSpan>,
        position: Position,
    ) -> Result<TypedExpression> {
        let function = span.and_then(create_truncation).ok_or_else(|| {
            position.create_error("expected a positive time span of one unit, such as [5 minutes]")
        })?;
        let (date, data_type) = self.bind_argument(date, Date)?;
        Ok((create_call(function, vec![date])?, data_type))
    }

    fn bind_bucket(&mut self, arguments: &[Term], position: Position) -> Result<TypedExpression> {
        let create_error = || {
            position.create_error(
                "BUCKET takes a value and either a positive width, or a count, a start and an end",
            )
        };
        if let ([date, width], span @ Some(_)) = (arguments, find_time_span(&arguments[1])) {
            return self.bind_truncation(date, span, width.position);
        }
        let constants =
            arguments[1..].iter().map(|term| self.bind_constant(term)).collect::<Result<Vec<_>>>()?;
        let read_number =
            |cell: &Cell| cell.get_single_value().and_then(Value::to_f64).ok_or_else(create_error);
        let width = match &constants[..] {
            [width] => read_number(width)?,
            [count, start @ Cell::Single(Value::String(_) | Value::Date(_)), end] => {
                let read_time = |cell: &Cell| match cell
                    .get_single_value()
                    .and_then(|value| dunlin_query::table::convert_value(value, Date))
                {
                    Some(Value::Date(timestamp)) => Ok(convert_to_milliseconds(timestamp)),
                    _ => Err(create_error()),
                };
                let (count, start, end) = (read_number(count)?, read_time(start)?, read_time(end)?);
                let fits_count = |span: &TimeSpan| {
                    let Some(Function::DateTruncate(interval)) = create_truncation(*span) else {
                        return false;
                    };
                    let (rounding, length) = (
                        Rounding::new(interval, TimeZone::UTC, 0),
                        span.milliseconds + span.months * CalendarUnit::Month.get_length(),
                    );
                    ((rounding.round_down(end - 1) - rounding.round_down(start)) as f64 / length as f64)
                        .round()
                        < count
                };
                let span = BUCKET_SPANS.into_iter().filter_map(TimeSpan::parse_text).find(fits_count);
                return self.bind_truncation(
                    &arguments[0],
                    span.or(TimeSpan::from_unit(1, "year")),
                    position,
                );
            }
            [count, start, end] => {
                let exact_width = (read_number(end)? - read_number(start)?) / read_number(count)?;
                let power = 10_f64.powf(exact_width.log10().ceil());
                if exact_width < power / 2.0 { power / 2.0 } else { power }
            }
            _ => return Err(create_error()),
        };
        if !(width > 0.0 && width.is_finite()) {
            return Err(create_error());
        }
        let apply_width = |operator, value| {
            create_call(
                Function::Arithmetic(operator, Double),
                vec![value, create_constant(Value::Float(width))],
            )
        };
        let quotient = apply_width(BinaryOperator::Divide, self.bind_argument(&arguments[0], Double)?.0)?;
        Ok((
            apply_width(
                BinaryOperator::Multiply,
                create_call(Function::Math(MathFunction::Floor, Double), vec![quotient])?,
            )?,
            Double,
        ))
    }

    /// `arguments` are the text and the optional named parameters of the DSL query `query_type`.
    fn bind_text_query(
        &mut self,
        query_type: &str,
        column: Option<&Term>,
        arguments: &[Term],
        position: Position,
    ) -> Result<TypedExpression> {
        let mut members = vec![("query".into(), Json::String(self.bind_query_text(&arguments[0])?.into()))];
        if let Some(Term { kind, position, .. }) = arguments.get(1) {
            let options =
                if let TermKind::Options(text) = kind { Json::parse(text.as_bytes()).ok() } else { None };
            let Some(Json::Object(options)) = options else {
                return Err(position.create_error("expected named parameters as a JSON object"));
            };
            members.extend(options);
        }
        if let Some(column) = column {
            // Each index reads the query by its own type.
            let field = match &column.kind {
                TermKind::Column(name) if self.stats.is_none() => {
                    let slot = self.resolve_column(name, column.position)?.slot;
                    self.query.fields.get(&slot)
                }
                _ => match self.bind_term(column)?.0 {
                    Expression::Column(slot) => self.query.fields.get(&slot),
                    _ => None,
                },
            };
            let field = field
                .ok_or_else(|| column.position.create_error("a full-text function takes a stored field"))?;
            members = vec![(field.name.clone().into(), Json::Object(members))];
        }
        let query = Json::Object(vec![(query_type.to_ascii_lowercase().into(), Json::Object(members))]);
        self.bind_dsl_query(&query, position)
    }

    fn bind_kql(&mut self, argument: &Term, position: Position) -> Result<TypedExpression> {
        let query = translate_kql(&self.bind_query_text(argument)?);
        self.bind_dsl_query(&query.map_err(|error| position.locate_error(error))?, position)
    }

    fn bind_query_text(&mut self, argument: &Term) -> Result<String> {
        let text = self.bind_constant(argument)?;
        let text = text.get_single_value().map(|value| format_value(value).into_owned());
        text.ok_or_else(|| argument.position.create_error("the query must be one value"))
    }

    fn bind_dsl_query(&mut self, query: &Json, position: Position) -> Result<TypedExpression> {
        let slot = self.allocate_slot();
        self.text_queries.insert(
            slot,
            (parse_dsl_query(query, self.now).map_err(|error| position.locate_error(error))?, position),
        );
        Ok((Expression::Column(slot), Boolean))
    }
}
