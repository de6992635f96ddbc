//! The scalar functions: logic, comparisons and those on several values. Others are dispatched to their modules.

use std::cmp::Ordering;
use std::net::IpAddr;

use dunlin_core::{HashSet, Result, format_error};
use dunlin_date::Interval;
use dunlin_pattern::Captures;
use serde::{Deserialize, Serialize};

use super::{Cell, DataType, DatePart, MathFunction, Pattern, convert_value, dates, numbers, text};
use crate::phrase::{Phrase, PhrasePositions};
use crate::value::convert_to_ipv6;
use crate::{BinaryOperator, SortOrder, Value};

const MAX_APPENDED_VALUE_COUNT: usize = 65_536;

/// Arguments are in the order of ES|QL. Those of a wrong number or type give null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    And,
    Or,
    Not,
    IsNull,
    Compare(BinaryOperator),
    /// Whether the argument is among these ascending values.
    In(Vec<Value>),
    Case,
    Coalesce,
    /// The first in this order of all values of all arguments.
    Extreme(SortOrder),
    Convert(DataType),
    CidrMatch,

    /// The type is that of the result.
    Arithmetic(BinaryOperator, DataType),
    Math(MathFunction, DataType),

    /// Months are added first.
    DateAdd {
        months: i64,
        milliseconds: i64,
    },
    DateTruncate(Interval),
    DateTruncateMonths(i64),
    /// In whole units of this length, one of whose parts is 0.
    DateDifference {
        months: i64,
        nanoseconds: i64,
    },
    DateExtract(DatePart),
    DateFormat,
    DateParse,

    Matches(Pattern),
    /// Whether the values, in their order, have a phrase of at least two `tokens` with a `slop` above 0.
    MatchesPhrase {
        tokens: Vec<String>,
        is_prefix: bool,
        slop: u32,
    },
    /// The text and the replacement.
    Replace(Pattern),
    Categorize,
    Concat,
    Contains,
    EndsWith,
    Left,
    Length,
    Locate,
    Right,
    Split,
    StartsWith,
    Substring,
    ToLower,
    ToUpper,
    Trim {
        trims_start: bool,
        trims_end: bool,
    },
    UrlDecode,

    AppendValues,
    ContainsValues,
    CountValues,
    DeduplicateValues,
    JoinValues,
    SliceValues,
    SortValues(SortOrder),
    SumValues(DataType),
}

fn test_ordering(operator: BinaryOperator, ordering: Ordering) -> bool {
    match operator {
        BinaryOperator::Less => ordering.is_lt(),
        BinaryOperator::LessOrEqual => ordering.is_le(),
        BinaryOperator::Greater => ordering.is_gt(),
        BinaryOperator::GreaterOrEqual => ordering.is_ge(),
        BinaryOperator::NotEqual => ordering.is_ne(),
        _ => ordering.is_eq(),
    }
}

/// `None` if `block` is invalid.
pub fn is_in_block(address: IpAddr, block: &str) -> Option<bool> {
    let (network, prefix_length) =
        block.split_once('/').map_or((block, None), |(network, length)| (network, Some(length)));
    let network: IpAddr = network.parse().ok()?;
    let bit_count: u32 = if network.is_ipv4() { 32 } else { 128 };
    let host_bit_count = bit_count.checked_sub(prefix_length.map_or(Ok(bit_count), str::parse).ok()?)?;
    let difference = convert_to_ipv6(address).to_bits() ^ convert_to_ipv6(network).to_bits();
    Some(difference.unbounded_shr(host_bit_count) == 0)
}

impl Function {
    #[inline]
    pub(super) fn compute_cell(&self, arguments: &[&Cell], captures: &mut Captures) -> Result<Cell> {
        let get_string = |index: usize| arguments.get(index).and_then(|cell| cell.get_string());
        let value = match self {
            Self::Matches(pattern) => {
                get_string(0).map(|text| pattern.matches_text(text)).transpose()?.map(Value::Boolean)
            }
            Self::Replace(pattern) => match get_string(0).zip(get_string(1)) {
                Some((text, replacement)) => {
                    pattern.replace_matches(text, replacement, captures)?.map(Value::String)
                }
                None => None,
            },
            Self::AppendValues
                if arguments.iter().map(|cell| cell.get_values().len()).sum::<usize>()
                    > MAX_APPENDED_VALUE_COUNT =>
            {
                return Err(format_error!(
                    LimitExceeded,
                    "a computed list exceeds the limit of {MAX_APPENDED_VALUE_COUNT} values"
                ));
            }
            Self::Concat => text::join_strings(arguments.iter().map(|cell| cell.get_single_value()), "")?,
            Self::JoinValues => match get_string(1) {
                Some(separator) => text::join_strings(arguments[0].get_values().iter().map(Some), separator)?,
                None => None,
            },
            _ => return Ok(self.compute_optional_cell(arguments).unwrap_or(Cell::NULL)),
        };
        Ok(value.unwrap_or_default().into())
    }

    #[inline]
    fn compute_optional_cell(&self, arguments: &[&Cell]) -> Option<Cell> {
        let (first, others) = arguments.split_first()?;
        let values = first.get_values();
        let list_all_values = || {
            let has_null = arguments.iter().any(|cell| cell.get_values().is_empty());
            (!has_null).then(|| arguments.iter().flat_map(|cell| cell.get_values()))
        };
        let boolean = match self {
            Self::And | Self::Or => {
                let decisive = *self == Self::Or;
                match arguments.iter().any(|cell| cell.get_boolean() == Some(decisive)) {
                    true => decisive,
                    false => {
                        arguments.iter().all(|cell| cell.get_boolean().is_some()).then_some(!decisive)?
                    }
                }
            }
            Self::Not => !first.get_boolean()?,
            Self::IsNull => values.is_empty(),
            Self::Compare(operator) => {
                let (left, right) = (first.get_single_value()?, others.first()?.get_single_value()?);
                test_ordering(*operator, numbers::compare_operands(left, right))
            }
            Self::In(candidates) => numbers::contains_operand(candidates, first.get_single_value()?),
            Self::CidrMatch => {
                let Value::Ip(address) = first.get_single_value()? else { return None };
                let is_complete = others.iter().all(|blocks| !blocks.get_values().is_empty());
                let mut blocks = is_complete.then(|| others.iter().flat_map(|blocks| blocks.get_values()))?;
                blocks.try_fold(false, |is_found, block| {
                    Some(is_in_block(*address, &super::format_value(block))? || is_found)
                })?
            }
            Self::MatchesPhrase { tokens, is_prefix, slop } if tokens.len() > 1 => {
                let phrase = Phrase::from_tokens(tokens, *is_prefix, *slop);
                let mut positions = PhrasePositions::new(&phrase);
                values
                    .iter()
                    .for_each(|value| phrase.append_positions(&super::format_value(value), &mut positions));
                phrase.measure_row_frequency(&positions) > 0.0
            }
            Self::ContainsValues => {
                let superset = HashSet::from_iter(values);
                others.first()?.get_values().iter().all(|value| superset.contains(value))
            }
            Self::Case => {
                let is_chosen =
                    |branch: &&[&Cell]| branch.len() == 1 || branch[0].get_boolean() == Some(true);
                return arguments.chunks(2).find(is_chosen)?.last().copied().cloned();
            }
            Self::Coalesce => {
                return arguments.iter().copied().find(|cell| !cell.get_values().is_empty()).cloned();
            }
            Self::Extreme(order) => {
                return list_all_values()?
                    .min_by(|left, right| order.apply_to(left.cmp(right)))
                    .cloned()
                    .map(Cell::Single);
            }
            Self::Convert(target) if let [value] = values => {
                return convert_value(value, *target).map(Cell::Single);
            }
            Self::Convert(target) => {
                return Some(values.iter().filter_map(|value| convert_value(value, *target)).collect());
            }
            Self::ToLower | Self::ToUpper => {
                let convert_case = if *self == Self::ToLower { str::to_lowercase } else { str::to_uppercase };
                let convert = |value| Value::String(convert_case(&super::format_value(value)));
                return Some(values.iter().map(convert).collect());
            }
            Self::UrlDecode => {
                let decode = |value| text::decode_url(&super::format_value(value)).map(Value::String);
                return Some(values.iter().filter_map(decode).collect());
            }
            Self::AppendValues => return Some(list_all_values()?.cloned().collect()),
            Self::CountValues => return Some(Value::Integer(list_all_values()?.count() as i64).into()),
            Self::DeduplicateValues => {
                let mut seen = HashSet::default();
                return Some(values.iter().filter(|value| seen.insert(*value)).cloned().collect());
            }
            Self::SliceValues => {
                let resolve_index = |cell: &Cell| {
                    cell.get_integer()
                        .map(|index| if index < 0 { index + values.len() as i64 } else { index })
                };
                let (start, end) = (resolve_index(others.first()?)?.max(0), resolve_index(others.last()?)?);
                let end = usize::try_from(end.min(values.len() as i64 - 1)).ok()?;
                return Some(values.get(start as usize..=end)?.iter().cloned().collect());
            }
            Self::SortValues(order) => {
                let mut sorted = values.to_vec();
                sorted.sort_unstable_by(|left, right| order.apply_to(left.cmp(right)));
                return Some(Cell::from_iter(sorted));
            }
            Self::SumValues(data_type) => {
                return numbers::sum_values(values, *data_type).map(Cell::Single);
            }
            Self::Arithmetic(operator, data_type) => {
                let (left, right) = (first.get_single_value()?, others.first()?.get_single_value()?);
                return numbers::compute_arithmetic(*operator, *data_type, left, right).map(Cell::Single);
            }
            Self::Math(function, data_type) => {
                return function
                    .compute_value(*data_type, first.get_single_value()?, others)
                    .map(Cell::Single);
            }
            Self::DateAdd { .. }
            | Self::DateTruncate(_)
            | Self::DateTruncateMonths(_)
            | Self::DateDifference { .. }
            | Self::DateExtract(_)
            | Self::DateFormat
            | Self::DateParse => return dates::compute_date_function(self, arguments).map(Cell::Single),
            _ => return text::compute_text_function(self, first.get_string()?, others),
        };
        Some(Value::Boolean(boolean).into())
    }
}
