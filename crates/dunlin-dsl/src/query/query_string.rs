//! `query_string`: Lucene's classic syntax with Elasticsearch's extensions.
//!
//! As in Lucene, `AND` and `OR` have no precedence: they mark their neighbours as required or optional.
//! Adjacent plain terms are one text, which each field analyzes as a whole. With `match_fragments`, each is a clause.

use dunlin_core::{Error, ErrorKind, Result, format_error};
use dunlin_query::{
    CaseMode, Clause, EXISTS_FIELD, FieldPattern, FieldQuery, FragmentScope, Fuzziness, Literal,
    MatchOptions, MinimumShouldMatch, Occurrence, Operator, Predicate, Query, QuerySyntax, RangeBound,
};

use super::full_text::MatchType;
use super::lucene_lexer::{Bound, Token, find_wildcard, remove_escapes, split_tokens, split_words};
use super::options::{
    EXPANSION_KEYS, apply_boost, check_regexp_length, is_lenient_by_default, parse_boost, parse_fuzziness,
    read_minimum_should_match, select_field, take_field_patterns, take_fuzziness, take_fuzzy_defaults,
    take_operator, take_tie_breaker,
};
use super::pasted_text::has_query_syntax;
use super::{QueryOrigin, QueryParser, check_depth};
use crate::json::{Node, ObjectReader};
use crate::literal::DateOptions;

struct SyntaxParser<'a> {
    parser: &'a QueryParser,
    tokens: &'a [(Token<'a>, usize)],
    default_fields: Vec<FieldPattern>,
    /// `default_fields` is from `default_field`. With `fields`, a term such as `>5` compares only numbers and dates.
    has_default_field: bool,
    default_operator: Operator,
    match_type: MatchType,
    tie_breaker: f32,
    is_lenient: bool,
    /// The request has no `lenient`, so a bound on a named date field must be a date.
    checks_date_bounds: bool,
    matches_fragments: bool,
    has_minimum_should_match: bool,
    analyzes_wildcards: bool,
    allows_leading_wildcard: bool,
    phrase_slop: u32,
    fuzziness: Fuzziness,
    dates: DateOptions,
}

pub(super) fn read_query_string(
    parser: &QueryParser,
    object: &mut ObjectReader,
    depth: usize,
) -> Result<Query> {
    object.ignore_keys(EXPANSION_KEYS);
    // There are no synonyms or stop words.
    object.ignore_keys(&["auto_generate_synonyms_phrase_query", "enable_position_increments"]);
    object.refuse_enabled(&["escape"])?;
    let mut default_fields = take_field_patterns(object)?;
    let default_field = object.take_node("default_field");
    if let Some(node) = default_field {
        if !selects_all_fields(&default_fields) {
            return Err(node
                .create_invalid_error("cannot use [fields] parameter in conjunction with [default_field]"));
        }
        default_fields = select_field(node.read_text()?);
    }
    let query = object.require_node("query")?;
    let text = query.read_text()?;
    let describe_error = |error: Error| {
        query.create_error(error.kind, format_args!("Failed to parse query [{text:.200}]: {error}"))
    };
    let matches_fragments = object.take_flag("match_fragments")?;
    let tokens = split_tokens(text, matches_fragments);
    let match_type = MatchType::take_from(object)?;
    let fuzzy_defaults = take_fuzzy_defaults(object, "fuzzy_prefix_length", "fuzzy_transpositions")?;
    let explicit_leniency = object.take_value("lenient", Node::read_boolean)?;
    let minimum_should_match = object.take_value("minimum_should_match", read_minimum_should_match)?;
    let mut syntax_parser = SyntaxParser {
        parser,
        tokens: tokens.as_deref().unwrap_or_default(),
        default_operator: take_operator(object, "default_operator")?,
        match_type,
        tie_breaker: take_tie_breaker(object)?.unwrap_or(match_type.get_default_tie_breaker()),
        is_lenient: explicit_leniency.unwrap_or_else(|| is_lenient_by_default(&default_fields)),
        checks_date_bounds: explicit_leniency.is_none(),
        default_fields,
        has_default_field: default_field.is_some(),
        matches_fragments,
        has_minimum_should_match: minimum_should_match.is_some(),
        analyzes_wildcards: object.take_flag("analyze_wildcard")?,
        allows_leading_wildcard: object
            .take_value("allow_leading_wildcard", Node::read_boolean)?
            .unwrap_or(true),
        phrase_slop: object.take_integer("phrase_slop")?.unwrap_or(0),
        fuzziness: take_fuzziness(object, fuzzy_defaults)?.unwrap_or(fuzzy_defaults),
        dates: parser.dates.clone().take_time_zone(object)?.take_now(object)?,
    };
    let result = match &tokens {
        Ok(tokens) if tokens.is_empty() => return Ok(Query::MatchNone),
        Ok(_) => syntax_parser.read_root(minimum_should_match.clone(), depth),
        Err(error) => Err(error.clone()),
    };
    let mut error = match result {
        Err(error) if matches_fragments && error.kind != ErrorKind::LimitExceeded => error,
        result => return result.map_err(describe_error),
    };
    // A fragment of a line may end inside a parenthesis or a quotation.
    let words = split_words(text).filter(|_| !has_query_syntax(text));
    error.message += "; to search for text literally, put it in double quotes";
    syntax_parser.tokens = words.as_deref().ok_or_else(|| describe_error(error))?;
    syntax_parser.read_root(minimum_should_match, depth).map_err(describe_error)
}

impl<'a> SyntaxParser<'a> {
    fn read_root(&mut self, minimum_should_match: Option<MinimumShouldMatch>, depth: usize) -> Result<Query> {
        let mut query = self.read_clauses(None, depth)?;
        if !self.tokens.is_empty() {
            return Err(self.create_syntax_error("a term or an operator"));
        }
        query.set_minimum_should_match(minimum_should_match);
        Ok(query)
    }

    fn peek_token(&self, index: usize) -> Option<Token<'a>> {
        self.tokens.get(index).map(|&(token, _)| token)
    }

    fn skip_tokens(&mut self, count: usize) {
        self.tokens = &self.tokens[count..];
    }

    fn take_token(&mut self, candidates: &[Token]) -> Option<Token<'a>> {
        self.peek_token(0).filter(|token| candidates.contains(token)).inspect(|_| self.skip_tokens(1))
    }

    fn create_syntax_error(&self, expected: &str) -> Error {
        match self.tokens.first() {
            Some((Token::Colon, offset)) => format_error!(
                Parsing,
                "unexpected [:] at offset {offset}; escape a literal colon or quote the term"
            ),
            Some((_, offset)) => format_error!(Parsing, "expected {expected} at offset {offset}"),
            None => format_error!(Parsing, "expected {expected} at the end"),
        }
    }

    /// Reads up to a closing parenthesis or the end.
    fn read_clauses(&mut self, field: Option<&str>, depth: usize) -> Result<Query> {
        check_depth(depth)?;
        let mut clauses = Vec::new();
        while clauses.is_empty() || !matches!(self.peek_token(0), None | Some(Token::Close)) {
            if self.matches_fragments && field.is_none() && self.skip_punctuation(!clauses.is_empty()) {
                continue;
            }
            let conjunction =
                if clauses.is_empty() { None } else { self.take_token(&[Token::And, Token::Or]) };
            let conjunction =
                conjunction.map(|token| if token == Token::And { Operator::And } else { Operator::Or });
            let modifier = self.take_token(&[Token::Plus, Token::Not]).map(|token| {
                if token == Token::Plus { Occurrence::Required } else { Occurrence::Prohibited }
            });
            let may_join_terms = !self.matches_fragments && conjunction.is_none() && modifier.is_none();
            let text = may_join_terms.then(|| self.take_adjacent_terms(field.is_some())).flatten();
            let has_adjacent_terms = text.is_some() && self.has_minimum_should_match;
            let query = match text {
                Some(text) => {
                    if has_adjacent_terms {
                        let field_count = field.map_or(self.default_fields.len(), |_| 1);
                        let extra_count = Literal::from_text(&text).count_tokens().saturating_sub(1);
                        self.parser.count_clauses(extra_count * field_count)?;
                    }
                    self.build_field_query(field, self.build_match(&text))?
                }
                None => self.read_clause(field, depth)?,
            };
            clauses.push(Clause { conjunction, modifier, has_adjacent_terms, query });
        }
        Ok(Query::from_clauses(clauses, QuerySyntax::Classic, self.default_operator))
    }

    /// Skips an unquoted term without a token, such as the dash in `GET - 200`, if it is beside another clause.
    fn skip_punctuation(&mut self, follows_clause: bool) -> bool {
        let is_punctuation = matches!(self.peek_token(0), Some(Token::Term(text) | Token::Verbatim(text))
            if find_wildcard(text).is_none() && !Literal::from_text(text).has_tokens());
        let is_skipped = is_punctuation
            && match self.peek_token(1) {
                Some(Token::Term(_) | Token::Verbatim(_) | Token::Phrase(_)) => true,
                Some(Token::Colon | Token::Boost(_) | Token::Proximity(_)) => false,
                _ => follows_clause,
            };
        self.skip_tokens(is_skipped.into());
        is_skipped
    }

    /// The text of the next clause, if it is a `name:value` that may be a fragment of a line.
    fn peek_clause_text(&self) -> Option<String> {
        let [(Token::Term(name), _), (Token::Colon, colon_offset), (value, value_offset), ..] = self.tokens
        else {
            return None;
        };
        let (Token::Term(value) | Token::Verbatim(value) | Token::Phrase(value)) = value else { return None };
        let separator = if colon_offset + 1 == *value_offset { ":" } else { ": " };
        let has_default_fields = matches!(&self.default_fields[..], [field] if field.pattern == dunlin_query::DEFAULT_FIELDS_PATTERN);
        (self.matches_fragments && has_default_fields && !name.contains('*'))
            .then(|| [&remove_escapes(name), separator, value].concat())
    }

    /// Takes two or more plain terms, none of which an operator or suffix binds.
    fn take_adjacent_terms(&mut self, has_field: bool) -> Option<String> {
        let terms: Vec<_> = (0..)
            .map_while(|index| match (self.peek_token(index)?, self.peek_token(index + 1)) {
                (
                    _,
                    Some(
                        Token::Colon
                        | Token::Boost(_)
                        | Token::Proximity(_)
                        | Token::And
                        | Token::Or
                        | Token::Term("*"),
                    ),
                ) => None,
                (Token::Term(text), _)
                    if find_wildcard(text).is_none()
                        && (index > 0 || self.build_comparison(text, has_field).is_none())
                        && !matches!(text, "+" | "-" | "!") =>
                {
                    Some(text)
                }
                _ => None,
            })
            .collect();
        (terms.len() > 1).then(|| {
            self.skip_tokens(terms.len());
            remove_escapes(&terms.join(" "))
        })
    }

    fn read_clause(&mut self, outer_field: Option<&str>, depth: usize) -> Result<Query> {
        let clause_text = self.peek_clause_text();
        let own_field = match (self.peek_token(0), self.peek_token(1)) {
            (Some(Token::Term(name)), Some(Token::Colon)) => {
                self.skip_tokens(2);
                Some(remove_escapes(name))
            }
            _ => None,
        };
        let field = own_field.as_deref().or(outer_field);
        let token = self.peek_token(0);
        let Some(
            token @ (Token::Open
            | Token::Term(_)
            | Token::Verbatim(_)
            | Token::Phrase(_)
            | Token::Regexp(_)
            | Token::Range { .. }),
        ) = token
        else {
            return Err(self.create_syntax_error("a term, a phrase, a range or [(]"));
        };
        self.skip_tokens(1);
        let group = if token == Token::Open {
            let group = self.read_clauses(field, depth + 1)?;
            self.take_token(&[Token::Close]).ok_or_else(|| self.create_syntax_error("[)]"))?;
            Some(group)
        } else {
            None
        };
        // `took:>"2026-01-02T03:04:05"` is one comparison.
        let comparison = match (token, self.peek_token(0)) {
            (Token::Term(operator @ (">" | ">=" | "<" | "<=")), Some(Token::Phrase(value)))
                if self.build_comparison(&format!("{operator}{value}"), field.is_some()).is_some() =>
            {
                self.skip_tokens(1);
                Some(format!("{operator}{value}"))
            }
            _ => None,
        };
        let (mut boost, mut proximity) = (None, None);
        loop {
            match self.peek_token(0) {
                Some(Token::Boost(text)) if boost.is_none() => boost = Some(parse_boost(text)?),
                Some(Token::Proximity(text)) if proximity.is_none() && group.is_none() => {
                    proximity = Some(text)
                }
                _ => break,
            }
            self.skip_tokens(1);
        }
        let mut query = match group {
            Some(group) => group,
            None => self.build_leaf(field, comparison.as_deref().map_or(token, Token::Term), proximity)?,
        };
        if let (Some(text), Query::Field(FieldQuery { predicate, .. })) = (clause_text, &mut query)
            && let Predicate::Phrase { value, is_prefix: false, fragment: Some(scope), .. } = predicate
            && value.has_tokens()
        {
            *scope = FragmentScope::TextOrClause(text);
        }
        Ok(apply_boost(query, boost.unwrap_or(1.0)))
    }

    fn build_leaf(&self, field: Option<&str>, token: Token, proximity: Option<&str>) -> Result<Query> {
        let predicate = match token {
            // As in Elasticsearch, an unescaped wildcard makes `_exists_` an ordinary field name.
            Token::Term(text)
                if field == Some(EXISTS_FIELD)
                    && text.contains('*')
                    && find_wildcard(text).is_some()
                    && self.parser.origin != QueryOrigin::StoredAliasFilter =>
            {
                if self.parser.origin == QueryOrigin::NewAliasFilter {
                    return Err(format_error!(
                        Unsupported,
                        "an unescaped wildcard after [_exists_:] is not supported in an alias filter; to select fields by a pattern, write [\\*]"
                    ));
                }
                Predicate::Wildcard { pattern: text.to_owned(), case_mode: CaseMode::Normalized }
            }
            Token::Term(name) | Token::Phrase(name) if field == Some(EXISTS_FIELD) => {
                return self.build_field_query(Some(&remove_escapes(name)), Predicate::Exists);
            }
            Token::Term("*")
                if field.map_or(selects_all_fields(&self.default_fields), |field| field == "*") =>
            {
                self.parser.count_clauses(1)?;
                return Ok(Query::MatchAll);
            }
            // In `1168?a`, the question mark is a wildcard or a part of a pasted line.
            Token::Term(text)
                if self.matches_fragments
                    && field.is_none()
                    && text.contains('?')
                    && !text.contains(['*', '\\'])
                    && Literal::from_text(text).has_tokens() =>
            {
                let predicates =
                    [self.build_term(text, false, proximity)?, self.build_phrase(text, 0, false, false)];
                let queries = predicates.into_iter().map(|predicate| self.build_field_query(None, predicate));
                return Ok(Query::DisMax { queries: queries.collect::<Result<_>>()?, tie_breaker: 0.0 });
            }
            Token::Term(text) => self.build_term(text, field.is_some(), proximity)?,
            Token::Verbatim(text) => self.build_comparison(text, field.is_some()).unwrap_or_else(|| {
                let prefix = text.strip_suffix('*');
                self.build_phrase(prefix.unwrap_or(text), 0, prefix.is_some(), field.is_some())
            }),
            Token::Phrase(text) => {
                let slop = proximity
                    .and_then(|slop| slop.parse::<f32>().ok())
                    .map_or(self.phrase_slop, |slop| slop as u32);
                self.build_phrase(&remove_escapes(text), slop, false, field.is_some())
            }
            Token::Regexp(pattern) => {
                check_regexp_length(pattern)?;
                Predicate::Regexp { pattern: pattern.to_owned(), case_mode: CaseMode::Normalized }
            }
            Token::Range { lower, upper } if lower.text.is_some() || upper.text.is_some() => {
                Predicate::Range { lower: self.build_bound(lower), upper: self.build_bound(upper) }
            }
            _ => Predicate::Exists,
        };
        self.build_field_query(field, predicate)
    }

    fn build_bound(&self, bound: Bound) -> Option<RangeBound> {
        let value = self.dates.build_literal(&remove_escapes(bound.text?), true);
        Some(RangeBound { value, is_inclusive: bound.is_inclusive, is_normalized: true })
    }

    /// The range that a term such as `>=5` stands for.
    fn build_comparison(&self, text: &str, has_field: bool) -> Option<Predicate> {
        let operand = text.strip_prefix(['<', '>']).filter(|operand| !operand.is_empty())?;
        let value = operand.strip_prefix('=').filter(|value| !value.is_empty());
        let bound =
            self.build_bound(Bound { text: value.or(Some(operand)), is_inclusive: value.is_some() })?;
        // Over all fields, a comparison with text such as `<html>` would match almost every document.
        let is_comparison = has_field
            || self.has_default_field && !selects_all_fields(&self.default_fields)
            || !self.matches_fragments
                && (bound.value.is_meant_as_date() || bound.value.text.parse().is_ok_and(f64::is_finite));
        let (lower, upper) = if text.starts_with('>') { (Some(bound), None) } else { (None, Some(bound)) };
        is_comparison.then_some(Predicate::Range { lower, upper })
    }

    fn build_term(&self, text: &str, has_field: bool, proximity: Option<&str>) -> Result<Predicate> {
        let case_mode = CaseMode::Normalized;
        let uses_field_list =
            !has_field && !self.has_default_field && !selects_all_fields(&self.default_fields);
        let comparison = match self.build_comparison(text, has_field) {
            Some(comparison) if !uses_field_list => return Ok(comparison),
            comparison => comparison.map(Box::new),
        };
        Ok(match (find_wildcard(text), proximity) {
            _ if text == "*" => Predicate::Exists,
            (Some(0), _) if !self.allows_leading_wildcard => {
                return Err(format_error!(
                    Parsing,
                    "[{text}] starts with a wildcard, but [allow_leading_wildcard] is false"
                ));
            }
            (Some(offset), _) if &text[offset..] == "*" => {
                build_prefix(remove_escapes(&text[..offset]), self.analyzes_wildcards, self.default_operator)
            }
            (Some(_), _) => Predicate::Wildcard { pattern: text.to_owned(), case_mode },
            (None, Some(distance)) => {
                let fuzziness = if distance.is_empty() {
                    self.fuzziness
                } else {
                    parse_fuzziness(distance, self.fuzziness)?
                };
                Predicate::Fuzzy { term: remove_escapes(text), fuzziness, case_mode }
            }
            (None, None) if comparison.is_some() => {
                let value = self.dates.build_literal(&remove_escapes(text), true);
                Predicate::Match(MatchOptions {
                    comparison,
                    ..MatchOptions::new(value, self.default_operator)
                })
            }
            (None, None) if self.matches_fragments => {
                self.build_phrase(&remove_escapes(text), 0, false, has_field)
            }
            (None, None) => self.build_match(&remove_escapes(text)),
        })
    }

    fn build_phrase(&self, text: &str, slop: u32, is_prefix: bool, has_field: bool) -> Predicate {
        let scope = if has_field { FragmentScope::Text } else { FragmentScope::TextAndKeywords };
        let fragment = (self.matches_fragments && slop == 0).then_some(scope);
        Predicate::Phrase { value: self.dates.build_literal(text, true), slop, is_prefix, fragment }
    }

    fn build_match(&self, text: &str) -> Predicate {
        let options = MatchOptions::new(self.dates.build_literal(text, true), self.default_operator);
        self.match_type.build_predicate(options, self.phrase_slop)
    }

    fn build_field_query(&self, field: Option<&str>, predicate: Predicate) -> Result<Query> {
        let fields = field.map_or_else(|| self.default_fields.clone(), select_field);
        self.parser.count_fields(&fields)?;
        Ok(Query::Field(FieldQuery {
            checks_date_bounds: self.checks_date_bounds
                && field.is_some()
                && matches!(predicate, Predicate::Range { .. }),
            fields,
            predicate,
            tie_breaker: self.tie_breaker,
            is_lenient: self.is_lenient,
        }))
    }
}

pub(super) fn build_prefix(prefix: String, is_analyzed: bool, operator: Operator) -> Predicate {
    // Analysis would only lower-case a single word.
    if is_analyzed && !prefix.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        let value = dunlin_query::Literal::from_text(prefix);
        return Predicate::Match(MatchOptions { is_prefix: true, ..MatchOptions::new(value, operator) });
    }
    Predicate::Prefix { prefix, case_mode: CaseMode::Normalized }
}

fn selects_all_fields(fields: &[FieldPattern]) -> bool {
    matches!(fields, [field] if matches!(&*field.pattern, "*" | dunlin_query::DEFAULT_FIELDS_PATTERN))
}
