//! Translates a condition on stored fields into a query that matches exactly the same rows.
//!
//! An index clause matches a row if any of its values does, whereas a comparison with several values is null. So a
//! computed filter follows each clause. It tests no row of a group whose column is single-valued and has the field's type.

use dunlin_core::HashMap;
use dunlin_query::BinaryOperator::{self, *};
use dunlin_query::table::*;
use dunlin_query::{
    BoolQuery, CaseMode, FieldPattern, Literal, MAX_PATTERN_CHARACTERS, Predicate, Query, RangeBound, Value,
};
use dunlin_schema::{KEYWORD_SUFFIX, TIMESTAMP_FIELD};

use crate::binder::{ROW_METADATA, StoredField};
use crate::syntax::Position;

pub(crate) struct FilterTranslator<'a> {
    pub fields: &'a HashMap<Slot, StoredField>,
    pub text_queries: &'a HashMap<Slot, (Query, Position)>,
}

/// The intersection of `queries`, with the computed filters last.
pub(crate) fn intersect_queries(queries: Vec<Query>) -> Query {
    let mut filter = Vec::new();
    for query in queries {
        match query {
            Query::Bool(query)
                if query.must.len() + query.should.len() + query.must_not.len() == 0
                    && query.minimum_should_match.is_none() =>
            {
                filter.extend(query.filter)
            }
            query => filter.push(query),
        }
    }
    filter.sort_by_key(|query| matches!(query, Query::Computed(_)));
    if filter.is_empty() {
        Query::MatchAll
    } else {
        Query::Bool(BoolQuery { filter, ..BoolQuery::default() })
    }
}

fn unite_queries(should: Vec<Query>) -> Query {
    Query::Bool(BoolQuery { should, ..BoolQuery::default() })
}

/// Whether `operator` holds for a value that is less than its operand, equal to it, and greater.
fn list_outcomes(operator: BinaryOperator) -> [bool; 3] {
    [
        matches!(operator, Less | LessOrEqual | NotEqual),
        matches!(operator, LessOrEqual | Equal | GreaterOrEqual),
        matches!(operator, Greater | GreaterOrEqual | NotEqual),
    ]
}

impl FilterTranslator<'_> {
    /// The query for the rows in which `condition` is `expected`, and not null. `None` if it reads a computed column.
    pub fn translate_condition(&self, condition: &Expression, expected: bool) -> Option<Query> {
        match condition {
            Expression::Constant(cell) => {
                return Some(if cell.get_boolean() == Some(expected) {
                    Query::MatchAll
                } else {
                    Query::MatchNone
                });
            }
            Expression::Call(Function::Not, operands) => {
                return self.translate_condition(&operands[0], !expected);
            }
            Expression::Call(function @ (Function::And | Function::Or), operands) => {
                let queries = operands
                    .iter()
                    .map(|operand| self.translate_condition(operand, expected))
                    .collect::<Option<_>>()?;
                return Some(if (*function == Function::And) == expected {
                    intersect_queries(queries)
                } else {
                    unite_queries(queries)
                });
            }
            _ => {}
        }
        if let Some(query) = self.translate_total_condition(condition) {
            return Some(if expected {
                query
            } else {
                Query::Bool(BoolQuery { must_not: vec![query], ..BoolQuery::default() })
            });
        }
        let mut slots = condition.list_slots();
        slots.sort_unstable();
        slots.dedup();
        let find_input = |slot| {
            self.fields
                .get(slot)
                .map(|field| field.input.clone())
                .filter(|input| !ROW_METADATA.contains(&&*input.name))
        };
        let fields = slots.iter().map(find_input).collect::<Option<Vec<_>>>()?;
        let clause = self.translate_comparison(condition, expected);
        if clause.is_some() && fields[0].name == TIMESTAMP_FIELD {
            return clause;
        }
        let test = if expected {
            condition.clone()
        } else {
            Expression::Call(Function::Not, vec![condition.clone()])
        };
        let filter = ComputedFilter {
            scan: Scan { fields, stages: vec![Stage::Filter(test)] },
            regular_outcome: clause.as_ref().map(|_| true),
        };
        Some(intersect_queries(clause.into_iter().chain([Query::Computed(filter.into())]).collect()))
    }

    /// For the conditions that are never null: a full-text function, and a test of `_id` for constants.
    fn translate_total_condition(&self, condition: &Expression) -> Option<Query> {
        let (slot, values) = match condition {
            Expression::Column(slot) => return Some(self.text_queries.get(slot)?.0.clone()),
            Expression::Call(function, operands) => match (function, &operands[..]) {
                (Function::In(values), [Expression::Column(slot)]) => (slot, &values[..]),
                (Function::Compare(Equal), [Expression::Column(slot), Expression::Constant(cell)]) => {
                    (slot, std::slice::from_ref(cell.get_single_value()?))
                }
                _ => return None,
            },
            Expression::Constant(_) => return None,
        };
        (self.fields.get(slot)?.input.name == "_id")
            .then(|| Query::Ids(values.iter().map(|id| format_value(id).into_owned()).collect()))
    }

    /// An index clause that is right for every row with at most one value.
    fn translate_comparison(&self, condition: &Expression, expected: bool) -> Option<Query> {
        let Expression::Call(function, operands) = condition else { return None };
        let (slot, constant, is_reversed) = match &operands[..] {
            [Expression::Column(slot)] => (slot, None, false),
            [Expression::Column(slot), Expression::Constant(cell)] => (slot, cell.get_single_value(), false),
            [Expression::Constant(cell), Expression::Column(slot)] => (slot, cell.get_single_value(), true),
            _ => return None,
        };
        let StoredField { input: InputField { name, data_type, .. }, description } = self.fields.get(slot)?;
        let Comparison { uses_keyword_suffix, max_length } = description.comparison?;
        let name = format!("{name}{}", if uses_keyword_suffix { KEYWORD_SUFFIX } else { "" });
        let create_clause = |predicate| Query::from_field(FieldPattern::from_name(&name), predicate);
        let create_literal = |value: &Value| match value {
            Value::Date(timestamp) if *data_type == DataType::Date => Some(Literal {
                text: format_value(value).into(),
                is_string: true,
                ..Literal::from_timestamp(*timestamp)
            }),
            Value::Date(timestamp) | Value::DateNanos(timestamp) => {
                (*data_type == DataType::DateNanos).then(|| Literal {
                    text: format_value(value).into(),
                    is_string: true,
                    ..Literal::from_timestamp(*timestamp)
                })
            }
            Value::String(text) => max_length
                .is_none_or(|length| text.len() <= length as usize)
                .then(|| Literal::from_text(text)),
            Value::Float(_) if *data_type != DataType::Double => None,
            // The column rounds a stored integer of this magnitude, and a clause does not.
            _ if *data_type == DataType::Double && value.to_f64()?.abs() >= (1_u64 << 53) as f64 => None,
            _ => Some(Literal {
                is_string: *data_type == DataType::Ip,
                ..Literal::from_text(format_value(value))
            }),
        };
        let (case_mode, mut is_negated) = (CaseMode::Sensitive, !expected);
        let predicate = match function {
            Function::Compare(operator) => {
                let (value, mut outcomes) =
                    (create_literal(constant?)?, list_outcomes(*operator).map(|outcome| outcome == expected));
                if is_reversed {
                    outcomes.reverse();
                }
                let [accepts_less, is_inclusive, accepts_greater] = outcomes;
                is_negated = accepts_less && accepts_greater;
                let create_bound = || RangeBound { value: value.clone(), is_inclusive, is_normalized: false };
                match accepts_less == accepts_greater {
                    true => Predicate::Term { value, is_case_insensitive: false },
                    false if max_length.is_some() || *data_type == DataType::Boolean => return None,
                    false => Predicate::Range {
                        lower: accepts_greater.then(create_bound),
                        upper: accepts_less.then(create_bound),
                    },
                }
            }
            Function::In(values) => {
                Predicate::Terms(values.iter().map(create_literal).collect::<Option<_>>()?)
            }
            _ if max_length.is_some() || is_reversed => return None,
            Function::Matches(pattern) if pattern.syntax == PatternSyntax::Wildcard => {
                Predicate::Wildcard { pattern: pattern.text.clone(), case_mode }
            }
            Function::Matches(pattern) => Predicate::Regexp { pattern: pattern.text.clone(), case_mode },
            Function::StartsWith => Predicate::Prefix {
                prefix: Some(format_value(constant?).into_owned())
                    .filter(|prefix| (1..MAX_PATTERN_CHARACTERS).contains(&prefix.len()))?,
                case_mode,
            },
            _ => return None,
        };
        // A clause's complement has the rows without a value, so a negation is left to the computed filter.
        (!is_negated).then(|| create_clause(predicate))
    }
}
