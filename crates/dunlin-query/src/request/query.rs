//! The query tree. It is independent of mappings: names and literals are as the user wrote them.

use dunlin_core::{TimeRange, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ClauseList, TimeZoneId};

/// A value in a request. The type of each field decides whether it is read as a string, a number, a
/// boolean, an IP address or a date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Literal {
    /// A string's content, or the JSON text of a number or boolean.
    pub text: String,
    /// False for a JSON number or boolean. Only `search_after`, `after` and `missing` depend on it.
    pub is_string: bool,
    /// `text` read as a date, with date math, `format` and `time_zone` applied, or `None` if it is no date.
    /// `start` is the date rounded down and `end` the date rounded up. A field in milliseconds widens it.
    pub time_range: Option<TimeRange>,
    /// The request's time zone, if the request names no format and `text` does not refer to `now`. A field
    /// that is declared with a `format` then reads `text` in that format first.
    pub default_format_zone: Option<TimeZoneId>,
}

impl Literal {
    /// A string that is not read as a date.
    pub fn from_text(text: impl Into<String>) -> Self {
        Self { text: text.into(), is_string: true, time_range: None, default_format_zone: None }
    }

    /// A date that no declared format changes.
    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        let text = dunlin_core::convert_to_milliseconds(timestamp).to_string();
        let time_range = Some(TimeRange { start: timestamp, end: timestamp });
        Self { text, is_string: false, time_range, default_format_zone: None }
    }

    /// The date that `text` is in the request's `format`, if the request has one.
    pub(crate) fn get_formatted_time(&self) -> Option<Timestamp> {
        let has_format = self.default_format_zone.is_none() && !self.text.starts_with("now");
        self.time_range.filter(|_| has_format).map(|range| range.start)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeBound {
    pub value: Literal,
    pub is_inclusive: bool,
    /// As in `query_string`: lower-cased for a text field.
    pub is_normalized: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Query {
    #[default]
    MatchAll,
    MatchNone,
    Bool(BoolQuery),
    /// Matches like `filter`, with the score 1.
    ConstantScore(Box<Query>),
    /// Multiplies the score of `query`.
    Boost {
        query: Box<Query>,
        boost: f32,
    },
    /// The best clause's score, plus `tie_breaker` times the scores of the others.
    DisMax {
        queries: Vec<Query>,
        tie_breaker: f32,
    },
    Ids(Vec<String>),
    /// Part `index` of a partition of the rows, by `_id`, into `count` parts.
    Slice {
        index: u32,
        count: u32,
    },
    Field(FieldQuery),
    /// A query string whose operators depend on the mapping.
    Clauses(ClauseList),
    /// Tests each candidate row. Its score is 1.
    Computed(Box<crate::table::ComputedFilter>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoolQuery {
    pub must: Vec<Query>,
    pub filter: Vec<Query>,
    pub should: Vec<Query>,
    pub must_not: Vec<Query>,
    /// By default 1 if there are `should` clauses but no `must` or `filter` clause, else 0.
    pub minimum_should_match: Option<MinimumShouldMatch>,
}

/// Rules in ascending order of `clause_threshold`. The last rule whose threshold is below the number of
/// optional clauses applies; if there is none, every clause is required. `"75%"` is one rule with the
/// threshold 0, and `"3<90%"` one with the threshold 3.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinimumShouldMatch(pub Vec<MinimumShouldMatchRule>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinimumShouldMatchRule {
    pub clause_threshold: u32,
    /// A negative amount is the number of clauses that may be missing.
    pub amount: i32,
    pub is_percentage: bool,
}

/// A predicate on one or more fields. A row matches if any of the fields does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldQuery {
    pub fields: Vec<FieldPattern>,
    pub predicate: Predicate,
    /// The score is the best field's plus this times the others': 0 for `best_fields`, 1 for `most_fields`.
    pub tie_breaker: f32,
    /// A literal that does not fit a field's declared type matches nothing instead of being an error.
    /// Fields that a pattern with `*` selects are always lenient.
    pub is_lenient: bool,
    /// A named date field is not lenient. Only for a range.
    pub checks_date_bounds: bool,
}

/// The pattern of a query that names no field. It selects the index's default fields, or else every field.
pub const DEFAULT_FIELDS_PATTERN: &str = "**";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldPattern {
    /// A dotted path, `_id` or `_index`. `*` stands for any characters, so `*` alone is every field.
    pub pattern: String,
    pub boost: f32,
    /// `pattern` is one name, in which `*` is an ordinary character.
    pub is_literal: bool,
}

impl FieldPattern {
    pub fn new(pattern: impl Into<String>, boost: f32) -> Self {
        Self { pattern: pattern.into(), boost, is_literal: false }
    }

    pub fn from_name(name: &str) -> Self {
        Self { is_literal: name.contains('*'), ..Self::new(name, 1.0) }
    }

    pub(crate) fn has_wildcard(&self) -> bool {
        !self.is_literal && self.pattern.contains('*')
    }

    pub(crate) fn selects_all_fields(&self) -> bool {
        self.has_wildcard() && self.pattern.bytes().all(|byte| byte == b'*')
    }

    pub(crate) fn selects_default_fields(&self) -> bool {
        !self.is_literal && self.pattern == DEFAULT_FIELDS_PATTERN
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operator {
    #[default]
    Or,
    And,
    /// As `And`, but each token may be in another of the fields (`cross_fields`).
    AndAcrossFields,
    /// As `Or`, but `minimum_should_match` counts the tokens in all of the fields (`cross_fields`).
    OrAcrossFields,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fuzziness {
    /// A term of at least this many characters allows one edit. `AUTO` is 3; a fixed distance of 1 or 2 is 0.
    pub one_edit_length: u32,
    /// A term of at least this many characters allows two edits. `AUTO` is 6; a fixed distance of 1 is `u32::MAX`.
    pub two_edit_length: u32,
    pub prefix_length: u32,
    pub allows_transpositions: bool,
}

/// How the pattern of a prefix, wildcard, regexp or fuzzy predicate is compared with terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CaseMode {
    #[default]
    Sensitive,
    /// `case_insensitive: true`.
    Insensitive,
    /// As in `query_string`: lower-cased for a text field, unchanged for a keyword field.
    Normalized,
}

/// Makes a phrase a fragment, which may start and end at punctuation inside a token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FragmentScope {
    /// A keyword field still compares its whole value.
    Text,
    TextAndKeywords,
    /// As `Text`, for the clause `name:value` with this text. If no searched index has the field `name`, the whole
    /// clause is a fragment in the default fields, as `localhost:8080` is.
    TextOrClause(String),
}

/// Predicates that expand to many terms match all of them: there is no `max_expansions`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    /// Also true for an object that has a value in any field below it.
    Exists,
    /// Not analyzed.
    Term {
        value: Literal,
        is_case_insensitive: bool,
    },
    /// Not analyzed.
    Terms(Vec<Literal>),
    Range {
        lower: Option<RangeBound>,
        upper: Option<RangeBound>,
    },
    /// Analyzed for a text field, and like `Term` for any other.
    Match(MatchOptions),
    /// Analyzed for a text field, and like `Term` for any other. With `is_prefix`, the last token is a prefix.
    Phrase {
        value: Literal,
        slop: u32,
        is_prefix: bool,
        /// If set, `slop` is ignored and the score is constant.
        fragment: Option<FragmentScope>,
    },
    Prefix {
        prefix: String,
        case_mode: CaseMode,
    },
    /// `*` is any characters, `?` is one character, and a backslash escapes the next character.
    Wildcard {
        pattern: String,
        case_mode: CaseMode,
    },
    /// Lucene's syntax, anchored at both ends.
    Regexp {
        pattern: String,
        case_mode: CaseMode,
    },
    Fuzzy {
        term: String,
        fuzziness: Fuzziness,
        case_mode: CaseMode,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MatchOptions {
    pub value: Literal,
    pub operator: Operator,
    pub minimum_should_match: Option<MinimumShouldMatch>,
    pub fuzziness: Option<Fuzziness>,
    /// The last token is a prefix: `match_bool_prefix`, and `a-b*` in `query_string` with `analyze_wildcard`.
    pub is_prefix: bool,
    /// As in `match_bool_prefix`: `is_prefix` applies to the last token only if no character follows it.
    pub requires_prefix_at_end: bool,
    /// The range that a `value` such as `>404` means for numbers and dates. Text is still searched for its words.
    pub comparison: Option<Box<Predicate>>,
    /// `zero_terms_query: all`.
    pub matches_all_without_tokens: bool,
}

impl MatchOptions {
    pub fn new(value: Literal, operator: Operator) -> Self {
        Self {
            value,
            operator,
            minimum_should_match: None,
            fuzziness: None,
            is_prefix: false,
            requires_prefix_at_end: false,
            comparison: None,
            matches_all_without_tokens: false,
        }
    }
}

impl FieldQuery {
    /// For a [`FragmentScope::TextOrClause`], the query that reads the whole clause as text.
    pub(crate) fn create_text_query(&self) -> Option<Self> {
        let ([_], Predicate::Phrase { fragment: Some(FragmentScope::TextOrClause(text)), .. }) =
            (&self.fields[..], &self.predicate)
        else {
            return None;
        };
        let (value, fragment) = (Literal::from_text(text), Some(FragmentScope::TextAndKeywords));
        Some(Self {
            fields: vec![FieldPattern::new(DEFAULT_FIELDS_PATTERN, 1.0)],
            predicate: Predicate::Phrase { value, slop: 0, is_prefix: false, fragment },
            is_lenient: true,
            ..*self
        })
    }
}

impl Query {
    pub fn visit_field_queries(&self, visit: &mut dyn FnMut(&FieldQuery)) {
        match self {
            Self::Field(query) => visit(query),
            Self::ConstantScore(query) | Self::Boost { query, .. } => query.visit_field_queries(visit),
            Self::Clauses(list) => list.iterate_queries().for_each(|query| query.visit_field_queries(visit)),
            Self::DisMax { queries, .. } => queries.iter().for_each(|query| query.visit_field_queries(visit)),
            Self::Bool(BoolQuery { must, filter, should, must_not, .. }) => [must, filter, should, must_not]
                .into_iter()
                .flatten()
                .for_each(|query| query.visit_field_queries(visit)),
            Self::MatchAll | Self::MatchNone | Self::Ids(_) | Self::Slice { .. } | Self::Computed(_) => {}
        }
    }

    /// Calls `visit` with each field that its computed filters read.
    pub fn visit_computed_fields(&self, visit: &mut dyn FnMut(&crate::table::InputField)) {
        match self {
            Self::Computed(filter) => filter.scan.fields.iter().for_each(visit),
            Self::ConstantScore(query) | Self::Boost { query, .. } => query.visit_computed_fields(visit),
            Self::DisMax { queries, .. } => {
                queries.iter().for_each(|query| query.visit_computed_fields(visit))
            }
            Self::Bool(BoolQuery { must, filter, should, must_not, .. }) => [must, filter, should, must_not]
                .into_iter()
                .flatten()
                .for_each(|query| query.visit_computed_fields(visit)),
            _ => {}
        }
    }

    /// A strict predicate on one field or pattern.
    pub fn from_predicate(field: impl Into<String>, predicate: Predicate) -> Self {
        Self::from_field(FieldPattern::new(field, 1.0), predicate)
    }

    pub fn from_field(field: FieldPattern, predicate: Predicate) -> Self {
        Self::Field(FieldQuery {
            fields: vec![field],
            predicate,
            tie_breaker: 0.0,
            is_lenient: false,
            checks_date_bounds: false,
        })
    }
}
