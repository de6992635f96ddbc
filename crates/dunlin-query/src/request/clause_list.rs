//! The operators of `query_string` and `simple_query_string`.
//!
//! Lucene drops a clause that analyzes to no token, such as `user:"-"` on a text field, before it applies the operators.
//! On a keyword field the same clause is an exact value. So a list with such a clause stays a [`Query::Clauses`]
//! until the mapping is known, and every other list becomes a [`Query::Bool`] when it is parsed.

use dunlin_segment::tokenize;
use serde::{Deserialize, Serialize};

use super::{
    BoolQuery, FieldPattern, FieldQuery, Literal, MatchOptions, MinimumShouldMatch, Operator, Predicate,
    Query,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occurrence {
    Optional,
    Required,
    Prohibited,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clause<Operand = Query> {
    /// The `AND` or `OR` before the clause.
    pub conjunction: Option<Operator>,
    /// The `+` or `NOT` before the clause.
    pub modifier: Option<Occurrence>,
    pub query: Operand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuerySyntax {
    /// `query_string`: a conjunction marks its neighbours as required or optional.
    Classic,
    /// `simple_query_string`: conjunctions apply from left to right.
    Simple,
}

/// The clauses at one level of parentheses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClauseList {
    pub clauses: Vec<Clause>,
    syntax: QuerySyntax,
    default_operator: Operator,
    minimum_should_match: Option<MinimumShouldMatch>,
}

impl Literal {
    pub fn has_tokens(&self) -> bool {
        self.find_last_token_end().is_some()
    }

    pub(crate) fn find_last_token_end(&self) -> Option<usize> {
        let mut end_offset = None;
        tokenize(&self.text, |_, span| end_offset = Some(span.end));
        end_offset
    }
}

pub fn selects_one_field(fields: &[FieldPattern]) -> bool {
    matches!(fields, [field] if !field.pattern.contains('*'))
}

impl Query {
    pub fn from_clauses(clauses: Vec<Clause>, syntax: QuerySyntax, default_operator: Operator) -> Self {
        let list = ClauseList { clauses, syntax, default_operator, minimum_should_match: None };
        if list.iterate_queries().any(Self::has_tokenless_clause) {
            Self::Clauses(list)
        } else {
            list.apply_operators(&mut Some).unwrap_or(Self::MatchNone)
        }
    }

    fn has_tokenless_clause(&self) -> bool {
        match self {
            Self::Clauses(_) => true,
            Self::Boost { query, .. } => query.has_tokenless_clause(),
            Self::Field(FieldQuery {
                predicate: Predicate::Match(MatchOptions { value, .. }) | Predicate::Phrase { value, .. },
                ..
            }) => !value.has_tokens(),
            _ => false,
        }
    }

    /// Applies to the outermost list of optional clauses, or to the tokens of a lone text in a single field.
    pub fn set_minimum_should_match(&mut self, minimum: Option<MinimumShouldMatch>) {
        match self {
            _ if minimum.is_none() => {}
            Self::Bool(query) => query.minimum_should_match = minimum,
            Self::Boost { query, .. } => query.set_minimum_should_match(minimum),
            Self::Clauses(list) => list.minimum_should_match = minimum,
            Self::Field(FieldQuery { fields, predicate: Predicate::Match(options), .. })
                if selects_one_field(fields) =>
            {
                options.minimum_should_match = minimum;
            }
            _ => {}
        }
    }

    /// Drops the clauses of a query string that have no token and only analyzed fields. Returns `None` if none remains.
    pub(crate) fn drop_tokenless_clauses(
        self,
        is_analyzed: &mut impl FnMut(&FieldQuery) -> bool,
    ) -> Option<Self> {
        match self {
            Self::Clauses(list) => {
                let is_simple = list.syntax == QuerySyntax::Simple;
                list.apply_operators(&mut |query| match query {
                    // The simple syntax keeps a prefix without a token, which matches nothing.
                    Self::Field(FieldQuery {
                        predicate: Predicate::Match(MatchOptions { is_prefix: true, .. }),
                        ..
                    }) if is_simple => Some(query),
                    _ => query.drop_tokenless_clauses(is_analyzed),
                })
            }
            Self::Boost { query, boost } => {
                Some(Self::Boost { query: Box::new(query.drop_tokenless_clauses(is_analyzed)?), boost })
            }
            Self::Field(ref query) if self.has_tokenless_clause() && is_analyzed(query) => None,
            query => Some(query),
        }
    }
}

impl ClauseList {
    pub fn iterate_queries(&self) -> impl Iterator<Item = &Query> {
        self.clauses.iter().map(|clause| &clause.query)
    }

    /// `resolve` returns `None` for a clause to drop. The result is `None` if every clause is dropped.
    fn apply_operators(self, resolve: &mut dyn FnMut(Query) -> Option<Query>) -> Option<Query> {
        let clauses = self.clauses.into_iter().map(|Clause { conjunction, modifier, query }| Clause {
            conjunction,
            modifier,
            query: resolve(query),
        });
        let mut query = match self.syntax {
            QuerySyntax::Classic => apply_classic_operators(clauses, self.default_operator),
            QuerySyntax::Simple => apply_simple_operators(clauses, self.default_operator),
        }?;
        query.set_minimum_should_match(self.minimum_should_match);
        Some(query)
    }
}

/// The conjunction of a dropped clause still marks the clause before it.
fn apply_classic_operators(
    clauses: impl Iterator<Item = Clause<Option<Query>>>,
    default_operator: Operator,
) -> Option<Query> {
    let is_and_default = default_operator == Operator::And;
    let mut clauses = clauses.peekable();
    let is_first_plain = matches!(clauses.peek(), Some(Clause { modifier: None, query: Some(_), .. }));
    let mut operands: Vec<(Occurrence, Query)> = Vec::new();
    for Clause { conjunction, modifier, query } in clauses {
        match (operands.last_mut(), conjunction) {
            (Some((Occurrence::Prohibited, _)), _) => {}
            (Some((previous, _)), Some(Operator::And)) => *previous = Occurrence::Required,
            (Some((previous, _)), Some(_)) if is_and_default => *previous = Occurrence::Optional,
            _ => {}
        }
        let occurrence = match (modifier, conjunction) {
            (Some(Occurrence::Prohibited), _) => Occurrence::Prohibited,
            (_, Some(Operator::Or)) if is_and_default => Occurrence::Optional,
            (Some(_), _) | (_, Some(Operator::And)) => Occurrence::Required,
            _ if is_and_default => Occurrence::Required,
            _ => Occurrence::Optional,
        };
        operands.extend(query.map(|query| (occurrence, query)));
    }
    if operands.len() <= usize::from(is_first_plain) {
        return operands.pop().map(|(_, query)| query);
    }
    let mut combined = BoolQuery::default();
    for (occurrence, query) in operands {
        match occurrence {
            Occurrence::Optional => combined.should.push(query),
            Occurrence::Required => combined.must.push(query),
            Occurrence::Prohibited => combined.must_not.push(query),
        }
    }
    Some(Query::Bool(combined))
}

/// The conjunction of a dropped clause overrides that of the next one.
fn apply_simple_operators(
    clauses: impl Iterator<Item = Clause<Option<Query>>>,
    default_operator: Operator,
) -> Option<Query> {
    let combine_operands = |mut operands: Vec<Query>, operator| match operator {
        _ if operands.len() < 2 => operands.pop(),
        Operator::Or => Some(Query::Bool(BoolQuery { should: operands, ..BoolQuery::default() })),
        _ => Some(Query::Bool(BoolQuery { must: operands, ..BoolQuery::default() })),
    };
    let (mut operands, mut list_operator, mut pending_operator) = (Vec::new(), default_operator, None);
    for Clause { conjunction, modifier, query } in clauses {
        pending_operator = pending_operator.or(conjunction);
        let Some(mut query) = query else { continue };
        if modifier == Some(Occurrence::Prohibited) {
            query = Query::Bool(BoolQuery {
                should: vec![Query::MatchAll],
                must_not: vec![query],
                ..BoolQuery::default()
            });
        }
        let operator = pending_operator.take().unwrap_or(default_operator);
        if operator != list_operator && operands.len() > 1 {
            operands = Vec::from_iter(combine_operands(operands, list_operator));
        }
        list_operator = operator;
        operands.push(query);
    }
    combine_operands(operands, list_operator)
}
