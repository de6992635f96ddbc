//! The operators of `query_string` and `simple_query_string`.
//!
//! Lucene drops a clause that analyzes to no token, such as `user:"-"` on a text field, before it applies the operators.
//! On a keyword field the same clause is an exact value. The mapping also decides whether `minimum_should_match` counts
//! the tokens of a text. So a list with either stays a [`Query::Clauses`] until the mapping is known, and every other list becomes a [`Query::Bool`] when it is parsed.

use dunlin_segment::tokenize;
use serde::{Deserialize, Serialize};

use super::{BoolQuery, FieldQuery, Literal, MatchOptions, MinimumShouldMatch, Operator, Predicate, Query};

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
    /// `query` is the text of adjacent terms under a `minimum_should_match`, which may count each token as a clause.
    pub has_adjacent_terms: bool,
    pub query: Operand,
}

/// How one index analyzes the fields of a clause.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClauseAnalysis {
    /// A clause without a token is left out.
    pub drops_tokenless_clause: bool,
    /// Every field that the index has is text, and there is at least one.
    pub is_text: bool,
    /// The clause selects one field.
    pub has_one_field: bool,
}

type Analyzer<'a> = dyn FnMut(&FieldQuery) -> ClauseAnalysis + 'a;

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

    pub fn count_tokens(&self) -> usize {
        let mut token_count = 0;
        tokenize(&self.text, |_, _| token_count += 1);
        token_count
    }

    fn find_last_token_end(&self) -> Option<usize> {
        let mut end_offset = None;
        tokenize(&self.text, |_, span| end_offset = Some(span.end));
        end_offset
    }
}

impl MatchOptions {
    /// Whether the last token of `value` is a prefix.
    pub(crate) fn ends_with_prefix(&self) -> bool {
        self.is_prefix
            && (!self.requires_prefix_at_end
                || self.value.find_last_token_end() == Some(self.value.text.len()))
    }
}

impl FieldQuery {
    /// Whether Lucene's query is one list of tokens, and not the best of one query for each field.
    fn has_token_clauses(&self, analyze: &mut Analyzer) -> bool {
        let Predicate::Match(MatchOptions { operator, .. }) = self.predicate else { return false };
        let ClauseAnalysis { is_text, has_one_field, .. } = analyze(self);
        is_text && (has_one_field || matches!(operator, Operator::AndAcrossFields | Operator::OrAcrossFields))
    }

    /// One query for each token, if there are several and Lucene adds them to the enclosing list.
    fn split_tokens(&self, analyze: &mut Analyzer) -> Option<Vec<Query>> {
        let Predicate::Match(options) = &self.predicate else { return None };
        let is_boosted = matches!(&self.fields[..], [field] if field.boost != 1.0);
        let mut tokens = Vec::new();
        tokenize(&options.value.text, |token, _| tokens.push(Literal::from_text(token)));
        let prefix_index = options.ends_with_prefix().then(|| tokens.len().saturating_sub(1));
        let create_query = |(index, token)| {
            let is_prefix = Some(index) == prefix_index;
            let predicate =
                Predicate::Match(MatchOptions { is_prefix, ..MatchOptions::new(token, Operator::Or) });
            Query::Field(Self { fields: self.fields.clone(), predicate, ..*self })
        };
        (tokens.len() > 1 && !is_boosted && self.has_token_clauses(analyze))
            .then(|| tokens.into_iter().enumerate().map(create_query).collect())
    }
}

impl Query {
    pub fn from_clauses(clauses: Vec<Clause>, syntax: QuerySyntax, default_operator: Operator) -> Self {
        let list = ClauseList { clauses, syntax, default_operator, minimum_should_match: None };
        if list.clauses.iter().any(|clause| clause.has_adjacent_terms || clause.query.has_tokenless_clause())
        {
            Self::Clauses(list)
        } else {
            list.apply_operators(&mut Some).unwrap_or(Self::MatchNone)
        }
    }

    /// Whether it has a [`Self::Clauses`] at any depth.
    pub(crate) fn has_clause_list(&self) -> bool {
        match self {
            Self::Clauses(_) => true,
            Self::ConstantScore(query) | Self::Boost { query, .. } => query.has_clause_list(),
            Self::DisMax { queries, .. } => queries.iter().any(Self::has_clause_list),
            Self::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
                [must, filter, should, must_not].into_iter().flatten().any(Self::has_clause_list)
            }
            _ => false,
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

    /// Applies to the outermost list of optional clauses, or to the tokens of a lone text.
    pub fn set_minimum_should_match(&mut self, minimum: Option<MinimumShouldMatch>) {
        match self {
            _ if minimum.is_none() => {}
            Self::Bool(query) => query.minimum_should_match = minimum,
            Self::Boost { query, .. } => query.set_minimum_should_match(minimum),
            Self::Clauses(list) => list.minimum_should_match = minimum,
            Self::Field(FieldQuery { predicate: Predicate::Match(_), .. }) => {
                let query = std::mem::take(self);
                *self = Self::Clauses(ClauseList {
                    clauses: vec![Clause {
                        conjunction: None,
                        modifier: None,
                        has_adjacent_terms: false,
                        query,
                    }],
                    syntax: QuerySyntax::Classic,
                    default_operator: Operator::Or,
                    minimum_should_match: minimum,
                });
            }
            _ => {}
        }
    }

    /// As [`Self::set_minimum_should_match`], for a query without [`Self::Clauses`].
    fn apply_minimum_should_match(&mut self, minimum: MinimumShouldMatch, analyze: &mut Analyzer) {
        match self {
            Self::Bool(query) => query.minimum_should_match = Some(minimum),
            Self::Boost { query, .. } => query.apply_minimum_should_match(minimum, analyze),
            Self::Field(query) => {
                if let (true, Predicate::Match(options)) =
                    (query.has_token_clauses(analyze), &mut query.predicate)
                {
                    options.minimum_should_match = Some(minimum);
                }
            }
            _ => {}
        }
    }

    /// Applies the operators of a query string, without the clauses that have no token and only analyzed fields.
    /// Returns `None` if no clause remains.
    pub(crate) fn resolve_clauses(self, analyze: &mut Analyzer) -> Option<Self> {
        match self {
            Self::Clauses(mut list) => {
                list.split_adjacent_terms(analyze);
                let (is_simple, minimum) =
                    (list.syntax == QuerySyntax::Simple, list.minimum_should_match.take());
                let mut query = list.apply_operators(&mut |query| match query {
                    // The simple syntax keeps a prefix without a token, which matches nothing.
                    Self::Field(FieldQuery {
                        predicate: Predicate::Match(MatchOptions { is_prefix: true, .. }),
                        ..
                    }) if is_simple => Some(query),
                    _ => query.resolve_clauses(analyze),
                })?;
                if let Some(minimum) = minimum {
                    query.apply_minimum_should_match(minimum, analyze);
                }
                Some(query)
            }
            Self::Boost { query, boost } => {
                Some(Self::Boost { query: Box::new(query.resolve_clauses(analyze)?), boost })
            }
            Self::Field(ref query)
                if self.has_tokenless_clause() && analyze(query).drops_tokenless_clause =>
            {
                None
            }
            query => Some(query),
        }
    }
}

impl ClauseList {
    pub fn iterate_queries(&self) -> impl Iterator<Item = &Query> {
        self.clauses.iter().map(|clause| &clause.query)
    }

    /// A lone text stays whole, so that it still compares with dates and numbers.
    fn split_adjacent_terms(&mut self, analyze: &mut Analyzer) {
        if self.clauses.len() == 1 {
            return;
        }
        for clause in std::mem::take(&mut self.clauses) {
            match &clause.query {
                Query::Field(text)
                    if clause.has_adjacent_terms
                        && let Some(tokens) = text.split_tokens(analyze) =>
                {
                    self.clauses.extend(tokens.into_iter().map(|query| Clause { query, ..clause }))
                }
                _ => self.clauses.push(clause),
            }
        }
    }

    /// `resolve` returns `None` for a clause to drop. The result is `None` if every clause is dropped.
    fn apply_operators(self, resolve: &mut dyn FnMut(Query) -> Option<Query>) -> Option<Query> {
        let clauses =
            self.clauses.into_iter().map(|Clause { conjunction, modifier, has_adjacent_terms, query }| {
                Clause { conjunction, modifier, has_adjacent_terms, query: resolve(query) }
            });
        match self.syntax {
            QuerySyntax::Classic => apply_classic_operators(clauses, self.default_operator),
            QuerySyntax::Simple => apply_simple_operators(clauses, self.default_operator),
        }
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
    for Clause { conjunction, modifier, query, .. } in clauses {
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
    for Clause { conjunction, modifier, query, .. } in clauses {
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
