//! Translates a condition on stored fields into a query that matches exactly the same rows.
//!
//! Each comparison becomes a computed filter of its own, for which every index then selects its own clause.

use dunlin_core::HashMap;
use dunlin_query::BinaryOperator::Equal;
use dunlin_query::table::*;
use dunlin_query::{BoolQuery, Query};

use crate::binder::ROW_METADATA;
use crate::syntax::Position;

pub(crate) struct FilterTranslator<'a> {
    pub fields: &'a HashMap<Slot, InputField>,
    pub text_queries: &'a HashMap<Slot, (Query, Position)>,
}

/// The intersection of `queries`, as one list of filters.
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
    if filter.is_empty() {
        Query::MatchAll
    } else {
        Query::Bool(BoolQuery { filter, ..BoolQuery::default() })
    }
}

fn unite_queries(should: Vec<Query>) -> Query {
    Query::Bool(BoolQuery { should, ..BoolQuery::default() })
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
        let find_input =
            |slot| self.fields.get(slot).cloned().filter(|input| !ROW_METADATA.contains(&&*input.name));
        let fields = slots.iter().map(find_input).collect::<Option<Vec<_>>>()?;
        let test = if expected {
            condition.clone()
        } else {
            Expression::Call(Function::Not, vec![condition.clone()])
        };
        Some(Scan { fields, stages: vec![Stage::Filter(test)] }.into())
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
        (self.fields.get(slot)?.name == "_id")
            .then(|| Query::Ids(values.iter().map(|id| format_value(id).into_owned()).collect()))
    }
}
