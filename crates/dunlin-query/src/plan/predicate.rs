//! Compiles a predicate for one class of field.
//!
//! In an undeclared field, each stored value is tested by its own type: a string by its
//! tokens, an ISO 8601 string as a date, and a number or a boolean by its value. [`super::inferred`] adapts that to the field's type.

use std::borrow::Cow;
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Bound;
use std::sync::Arc;

use dunlin_core::limits::MAX_QUERY_CLAUSES;
use dunlin_core::{Result, format_error};
use dunlin_schema::ValueOptions;
use dunlin_segment::{
    FilterProbe, TokenFragment, append_lowercase, parse_iso_date, parse_large_integer_part,
    parse_template_date, starts_like_date, tokenize, tokenize_unsplit,
};

use super::field::{FieldClass, KEYWORD};
use super::node::{BoolNode, Leaf, Node, ValueRange, ValueRanges};
use crate::conversion::{Conversion, replace_digits, round_number};
use crate::matcher::TermMatcher;
use crate::phrase::{Phrase, TokenTest};
use crate::value::convert_to_ipv6;
use crate::{CaseMode, FragmentScope, Literal, MatchOptions, Operator, Predicate, RangeBound, Value};

/// Up to this many values of a `terms` query are separate exact clauses, which can skip row groups. More are
/// one set, tested against each dictionary entry.
const MAX_EXACT_TERM_COUNT: usize = 8;
/// The numbers that an equality on an undeclared field also reads as epoch milliseconds: 1973 to 9999.
const EPOCH_TERM_MAGNITUDES: std::ops::Range<f64> = 1e11..2.535e14;

pub(crate) fn compile_predicate(predicate: &Predicate, class: &FieldClass) -> Result<Node> {
    match (class, predicate) {
        (FieldClass::Typed(conversion), Predicate::Exists) => Ok(Leaf::Exists(conversion.clone()).into()),
        (
            FieldClass::Undeclared { options, .. },
            Predicate::Exists | Predicate::Range { lower: None, upper: None },
        ) => {
            let options = ValueOptions {
                ignore_above: options.ignore_above,
                float_type: options.float_type,
                ..ValueOptions::default()
            };
            Ok(Leaf::Exists(Conversion::Raw.apply_options(options)).into())
        }
        (_, Predicate::Exists) => Ok(Leaf::Exists(Conversion::Raw).into()),
        (FieldClass::Text { is_indexed: false }, _) => {
            Err(format_error!(InvalidArgument, "Cannot search on it since it is not indexed"))
        }
        (FieldClass::Undeclared { has_keyword_strings, is_named, options }, _)
            if options.has_text_scalars =>
        {
            compile_text_and_dates(predicate, *has_keyword_strings, *is_named, *options)
        }
        // One token of a longer text, which only analyzed values can match.
        (_, Predicate::Match(MatchOptions { operator: Operator::AndAcrossFields, .. }))
            if !matches!(class, FieldClass::Text { .. }) =>
        {
            match class {
                FieldClass::Undeclared { has_keyword_strings: false, .. } => compile_text(predicate),
                _ => Ok(Node::None),
            }
        }
        (FieldClass::Text { .. }, Predicate::Term { .. } | Predicate::Terms(_)) => {
            Ok(compile_text(predicate)?.map_phrases(&add_scalar_text))
        }
        (FieldClass::Text { .. }, _) => Ok(Node::create_union(vec![
            compile_text(predicate)?.map_phrases(&add_scalar_text),
            compile_scalar_texts(predicate),
        ])),
        (FieldClass::Typed(conversion @ Conversion::Keyword { ignore_above }), _) => {
            compile_keyword(predicate, conversion, *ignore_above)
        }
        (FieldClass::CaselessKeyword { ignore_above }, _) => {
            compile_caseless_keyword(predicate, *ignore_above)
        }
        (FieldClass::Typed(Conversion::Strings), _) => compile_keyword(predicate, &Conversion::Strings, None),
        (FieldClass::Typed(_), Predicate::Match(MatchOptions { comparison: Some(range), .. })) => {
            compile_predicate(range, class)
        }
        (_, Predicate::Match(options @ MatchOptions { comparison: Some(range), .. })) => {
            Ok(Node::create_union(vec![
                compile_comparison_words(options, class)?,
                compile_predicate(range, class)?,
            ]))
        }
        (FieldClass::Typed(conversion), _) => compile_typed(predicate, conversion),
        (FieldClass::Undeclared { options, .. }, Predicate::Range { lower, upper })
            if compares_numbers_as_text(predicate, class) =>
        {
            let number_options = ValueOptions { has_text_dates: false, ignore_above: None, ..*options };
            let range = read_range(&Conversion::Numbers.apply_options(number_options), lower, upper)?;
            let (strings, dates) = match options.has_text_dates {
                true => (Conversion::Strings, Node::None),
                false => (
                    Conversion::NonDateStrings,
                    compile_typed(predicate, &Conversion::IsoDates).unwrap_or(Node::None),
                ),
            };
            let string_options = ValueOptions { integer_type: None, float_type: None, ..*options };
            Ok(Node::create_union(vec![
                compile_keyword(predicate, &strings.apply_options(string_options), None)?,
                create_values_node(&Conversion::PlainNumbers.apply_options(number_options), vec![range]),
                dates,
            ]))
        }
        (FieldClass::Undeclared { has_keyword_strings, is_named, options }, _) => {
            compile_undeclared(predicate, *has_keyword_strings, *is_named, *options)
        }
    }
}

/// Approximates a keyword with a `normalizer`, which nearly always converts it to lower case.
fn compile_caseless_keyword(predicate: &Predicate, ignore_above: Option<u32>) -> Result<Node> {
    let conversion = Conversion::Keyword { ignore_above };
    let mut caseless = predicate.clone();
    if let Predicate::Prefix { case_mode, .. }
    | Predicate::Wildcard { case_mode, .. }
    | Predicate::Regexp { case_mode, .. } = &mut caseless
    {
        *case_mode = CaseMode::Insensitive;
    }
    let mut nodes = vec![compile_keyword(&caseless, &conversion, ignore_above)?];
    for literal in list_equal_values(predicate).unwrap_or_default() {
        let tests = Vec::from_iter(analyze_text(&literal.text)?.into_iter().map(TokenTest::Exact));
        if !tests.is_empty() && literal.text.chars().count() <= crate::MAX_PATTERN_CHARACTERS {
            // The tokens are in lower case, and skip the row groups that lack an identifier.
            let filter = vec![Leaf::Phrase(Phrase::new(tests, 0)).into()];
            let must = vec![
                Leaf::Pattern(conversion.clone(), TermMatcher::from_caseless_text(&literal.text, false)?)
                    .into(),
            ];
            nodes.push(BoolNode { must, filter, ..BoolNode::default() }.simplify());
        }
    }
    Ok(Node::create_union(nodes))
}

/// For an undeclared field in which every value but a date is text or a keyword.
fn compile_text_and_dates(
    predicate: &Predicate,
    has_keyword_strings: bool,
    is_named: bool,
    options: ValueOptions,
) -> Result<Node> {
    let text_class = match has_keyword_strings {
        true => FieldClass::Typed(Conversion::Keyword { ignore_above: options.ignore_above }),
        false => FieldClass::Text { is_indexed: true },
    };
    let date_options = ValueOptions { has_text_scalars: false, ..options };
    let is_date = |literal: &Literal| literal.is_meant_as_date() && !is_plain_number(literal);
    match predicate {
        Predicate::Match(MatchOptions { operator: Operator::AndAcrossFields, .. }) => {
            compile_predicate(predicate, &text_class)
        }
        Predicate::Match(MatchOptions { comparison: Some(range), .. }) => Ok(Node::create_union(vec![
            compile_predicate(predicate, &text_class)?.map_phrases(&exclude_dates),
            compile_typed(range, &Conversion::IsoDates).unwrap_or(Node::None),
        ])),
        Predicate::Range { lower, upper }
            if !lower.iter().chain(upper).any(|bound| is_date(&bound.value)) =>
        {
            let mut nodes = vec![compile_typed(predicate, &Conversion::IsoDates).unwrap_or(Node::None)];
            if has_keyword_strings {
                nodes.push(compile_keyword(
                    predicate,
                    &Conversion::NonDateStrings.apply_options(date_options),
                    None,
                )?);
                nodes.push(compile_keyword(predicate, &Conversion::ScalarText, None)?);
            } else {
                nodes.push(compile_predicate(predicate, &text_class)?.map_phrases(&exclude_dates));
            }
            Ok(Node::create_union(nodes))
        }
        _ if matches!(predicate, Predicate::Range { .. })
            || list_equal_values(predicate).unwrap_or_default().iter().any(is_date) =>
        {
            compile_undeclared(predicate, has_keyword_strings, is_named, date_options)
        }
        _ => compile_predicate(predicate, &text_class),
    }
}

/// Matches a comparison such as `>5` as words, in the rows that have no number.
fn compile_comparison_words(options: &MatchOptions, class: &FieldClass) -> Result<Node> {
    let words = Predicate::Match(MatchOptions { comparison: None, ..options.clone() });
    Ok(compile_predicate(&words, class)?.subtract_node(Leaf::Exists(Conversion::Metric).into()))
}

pub(crate) fn analyze_text(text: &str) -> Result<Vec<String>> {
    let mut tokens = Vec::new();
    tokenize(text, |token, _| tokens.extend((tokens.len() <= MAX_QUERY_CLAUSES).then(|| token.to_owned())));
    if tokens.len() > MAX_QUERY_CLAUSES {
        return Err(format_error!(LimitExceeded, "the query text has more than {MAX_QUERY_CLAUSES} tokens"));
    }
    Ok(tokens)
}

/// The values that a field which is not analyzed must equal, for the predicates that test equality.
pub(super) fn list_equal_values(predicate: &Predicate) -> Option<&[Literal]> {
    match predicate {
        Predicate::Term { value, .. }
        | Predicate::Phrase { value, is_prefix: false, .. }
        | Predicate::Match(MatchOptions { value, is_prefix: false, .. }) => Some(std::slice::from_ref(value)),
        Predicate::Terms(values) => Some(values),
        _ => None,
    }
}

fn convert_bound<T>(
    bound: &Option<RangeBound>,
    convert: impl FnOnce(&RangeBound) -> Result<T>,
) -> Result<Bound<T>> {
    Ok(match bound {
        None => Bound::Unbounded,
        Some(bound) if bound.is_inclusive => Bound::Included(convert(bound)?),
        Some(bound) => Bound::Excluded(convert(bound)?),
    })
}

/// The matcher of a predicate that expands to many terms.
fn compile_matcher(predicate: &Predicate, is_text: bool) -> Result<Option<TermMatcher>> {
    // Tokens are in lower case, so for them a pattern in lower case is enough, and faster.
    let normalize_case = |text: &str, case_mode: CaseMode| {
        let mut output = String::new();
        if is_text && case_mode != CaseMode::Sensitive {
            append_lowercase(text, &mut output)
        } else {
            output.push_str(text)
        }
        (output, !is_text && case_mode == CaseMode::Insensitive)
    };
    Ok(Some(match predicate {
        Predicate::Prefix { prefix, case_mode } => match normalize_case(prefix, *case_mode) {
            (prefix, false) => TermMatcher::from_prefix(&prefix),
            (prefix, true) => TermMatcher::from_caseless_text(&prefix, true)?,
        },
        Predicate::Wildcard { pattern, case_mode } => {
            let (pattern, ignores_case) = normalize_case(pattern, *case_mode);
            TermMatcher::from_wildcard(&pattern, ignores_case)?
        }
        // Lower-casing would turn `\D` into `\d`.
        Predicate::Regexp { pattern, case_mode } => {
            let is_normalized =
                is_text && *case_mode == CaseMode::Normalized && pattern.contains(char::is_uppercase);
            TermMatcher::from_regexp(pattern, is_normalized || *case_mode == CaseMode::Insensitive)?
        }
        Predicate::Fuzzy { term, fuzziness, case_mode } => {
            TermMatcher::from_fuzzy_term(&normalize_case(term, *case_mode).0, *fuzziness)?
        }
        Predicate::Term { value, is_case_insensitive: true } => {
            TermMatcher::from_caseless_text(&value.text, false)?
        }
        Predicate::Terms(values) if values.len() > MAX_EXACT_TERM_COUNT => {
            TermMatcher::from_set(values.iter().map(|value| value.text.clone()).collect())
        }
        Predicate::Range { lower, upper } => {
            let read_text = |bound: &RangeBound| {
                let case_mode = if bound.is_normalized { CaseMode::Normalized } else { CaseMode::Sensitive };
                Ok(normalize_case(&bound.value.text, case_mode).0)
            };
            TermMatcher::from_range(convert_bound(lower, read_text)?, convert_bound(upper, read_text)?)
        }
        Predicate::Match(MatchOptions { value, is_prefix: true, .. })
        | Predicate::Phrase { value, is_prefix: true, .. }
            if !is_text =>
        {
            TermMatcher::from_prefix(&value.text)
        }
        Predicate::Match(MatchOptions { value, fuzziness: Some(fuzziness), .. }) if !is_text => {
            TermMatcher::from_fuzzy_term(&value.text, *fuzziness)?
        }
        _ => return Ok(None),
    }))
}

/// The union of one exact clause for each value. A `terms` query has a constant score.
fn compile_exact_values(predicate: &Predicate, create_node: impl Fn(&str) -> Node) -> Node {
    let values = list_equal_values(predicate).unwrap_or_default();
    let union = Node::create_union(values.iter().map(|value| create_node(&value.text)).collect());
    if matches!(predicate, Predicate::Terms(_)) { union.apply_constant_score() } else { union }
}

fn create_token_node(test: TokenTest) -> Node {
    Leaf::Phrase(Phrase::new(vec![test], 0)).into()
}

/// Lets the phrase of `tests` start and end at punctuation inside a token.
fn open_phrase_ends(mut tests: Vec<TokenTest>) -> Vec<TokenTest> {
    let last_index = tests.len() - 1;
    for index in [0, last_index] {
        if let TokenTest::Exact(text) = &mut tests[index] {
            tests[index] = TokenTest::Fragment(TokenFragment::new(
                std::mem::take(text),
                index == 0,
                index == last_index,
            ));
        }
    }
    tests
}

pub(super) fn count_required_tokens(options: &MatchOptions, token_count: usize) -> usize {
    let count = match (options.operator, &options.minimum_should_match) {
        (Operator::Or | Operator::OrAcrossFields, Some(minimum)) if token_count > 1 => {
            minimum.count_required(token_count)
        }
        (Operator::Or | Operator::OrAcrossFields, _) => 1,
        // As in Lucene, the minimum counts optional tokens, of which there are none.
        (_, Some(minimum)) if token_count > 1 => token_count + minimum.count_required(0),
        _ => token_count,
    };
    count.max(1)
}

/// Matches the rows that have a phrase of `node` in a value that `conversion` keeps as a string.
pub(super) fn create_phrase_values_node(node: &Node, conversion: &Conversion) -> Node {
    let mut nodes = Vec::new();
    node.visit_positive_leaves(&mut |leaf| {
        if let Leaf::Phrase(phrase) = leaf {
            nodes.push(Leaf::Pattern(conversion.clone(), TermMatcher::from_phrase(phrase.clone())).into());
        }
    });
    Node::create_union(nodes)
}

/// Whether `token` can be one of the tokens of a number or a boolean. `1e+5` has the tokens `1e` and `5`.
pub(super) fn may_be_scalar_token(token: &str) -> bool {
    Value::parse_scalar(token).is_some() || token.strip_suffix('e').and_then(Value::parse_number).is_some()
}

/// False only if `phrase` matches the text of no number or boolean, or has a fragment without `includes_fragments`.
pub(super) fn may_match_scalar(phrase: &Phrase, includes_fragments: bool) -> bool {
    phrase.tests.iter().all(|test| match test {
        TokenTest::Exact(token) => may_be_scalar_token(token),
        TokenTest::Pattern(matcher) => {
            let prefix = matcher.get_prefix();
            prefix.starts_with(|first: char| first.is_ascii_digit())
                || "true".starts_with(prefix)
                || "false".starts_with(prefix)
        }
        TokenTest::Fragment(_) => includes_fragments,
    })
}

/// Matches `phrase` in strings, and in the text of plain numbers and booleans.
fn add_scalar_text(phrase: Phrase) -> Node {
    // For a fragment, `compile_scalar_texts` finds the whole value.
    let scalars = match may_match_scalar(&phrase, false) {
        true => Leaf::Pattern(Conversion::ScalarText, TermMatcher::from_phrase(phrase.clone())).into(),
        false => Node::None,
    };
    Node::create_union(vec![Leaf::Phrase(phrase).into(), scalars])
}

/// Matches `phrase` only in strings that are no dates.
pub(super) fn exclude_dates(phrase: Phrase) -> Node {
    exclude_template_dates(phrase, None)
}

/// As [`exclude_dates`], for a field whose dynamic template for dates has the conversion `template`.
pub(super) fn exclude_template_dates(phrase: Phrase, template: Option<&Conversion>) -> Node {
    let (text, [dates, strings]) = (Node::from(Leaf::Phrase(phrase)), create_string_conversions(template));
    let values = create_phrase_values_node(&text, &strings);
    text.subtract_node(Node::from(Leaf::Exists(dates)).subtract_node(values))
}

/// The conversions of an undeclared field's dates, including those in the format of `template`, and of its other strings.
fn create_string_conversions(template: Option<&Conversion>) -> [Conversion; 2] {
    [Conversion::IsoDates, Conversion::NonDateStrings].map(|conversion| match template {
        Some(Conversion::Date { format, .. }) => conversion.apply_format(format.as_ref()),
        _ => conversion,
    })
}

/// Whether the text of a `match` contains a date. Its tokens match in any order, so they must not match stored dates.
#[derive(Clone, Default)]
pub(crate) struct DateTokens {
    has_iso_date: bool,
    /// The text has at least two runs of digits, so it may contain a date in any format.
    has_digit_runs: bool,
    /// The text, if it may have other words beside a date.
    longer_text: Option<Arc<Literal>>,
}

impl DateTokens {
    pub fn from_predicate(predicate: &Predicate) -> Self {
        let Predicate::Match(MatchOptions { value: literal @ Literal { text, .. }, .. }) = predicate else {
            return Self::default();
        };
        let is_day = |bytes: &[u8]| {
            starts_like_date(bytes) && str::from_utf8(bytes).ok().and_then(parse_iso_date).is_some()
        };
        let mut digit_runs =
            text.as_bytes().split(|byte| !byte.is_ascii_digit()).filter(|run| !run.is_empty());
        let has_iso_date = list_equal_dates(predicate, false).next().is_some()
            || text.as_bytes().windows("yyyy-mm-dd".len()).any(is_day);
        let has_digit_runs = digit_runs.nth(1).is_some();
        let is_longer = literal.time_range.is_none()
            && (has_iso_date || has_digit_runs && text.contains(char::is_whitespace));
        Self { has_iso_date, has_digit_runs, longer_text: is_longer.then(|| Arc::new(literal.clone())) }
    }

    /// Whether [`Self::may_have_date_among_words`] holds for some template.
    pub fn is_longer_than_date(&self) -> bool {
        self.longer_text.is_some()
    }

    /// As [`Self::may_contain_date`], but false if the whole text is a date.
    pub fn may_have_date_among_words(&self, template: Option<&Conversion>) -> bool {
        let is_date = |text| template.is_some_and(|template| template.read_time_range(text).is_ok());
        self.may_contain_date(template) && self.longer_text.as_ref().is_some_and(|text| !is_date(text))
    }

    /// `template` is the conversion of the field's dynamic template for dates.
    pub fn may_contain_date(&self, template: Option<&Conversion>) -> bool {
        self.has_iso_date || self.has_digit_runs && template.is_some_and(Conversion::has_date_format)
    }
}

/// Whether `text` is meant as a date, valid or not, as `now-30days`, `2020-02-30` and `2020-01||-1x` are.
pub(super) fn resembles_date(text: &str) -> bool {
    let follows_now = text.split_at_checked(3).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case("now") && !rest.starts_with(char::is_alphabetic)
    });
    follows_now || starts_like_date(text.as_bytes()) || text.contains("||")
}

/// Whether `text` is date math or a date with nothing but a time after it, valid or not. `2026-12-04.log` is neither.
fn has_date_syntax(text: &str) -> bool {
    let is_date_math = text.split_at_checked(3).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case("now") && rest.trim_start().starts_with(['+', '-', '/'])
    });
    let is_date = starts_like_date(text.as_bytes())
        && matches!(text.as_bytes()[10..], [] | [b'T' | b' ', b'0'..=b'9', ..] | [b'|', b'|', ..]);
    is_date_math || is_date
}

impl Literal {
    /// Whether this is a date, or has the syntax of one and is invalid.
    pub fn is_meant_as_date(&self) -> bool {
        self.time_range.is_some() || has_date_syntax(&self.text)
    }

    /// Whether this starts with a year and has no date math, so that it compares with ISO 8601 dates as text.
    pub(super) fn is_date_prefix(&self) -> bool {
        self.text.bytes().take_while(u8::is_ascii_digit).count() == 4 && !self.text.contains("||")
    }
}

fn compile_text(predicate: &Predicate) -> Result<Node> {
    if let Some(matcher) = compile_matcher(predicate, true)? {
        return Ok(create_token_node(TokenTest::Pattern(matcher)));
    }
    let create_tests = |tokens: Vec<String>, is_prefix: bool, fuzziness| -> Result<Vec<TokenTest>> {
        let token_count = tokens.len();
        let create_test = |(index, token): (usize, String)| match fuzziness {
            _ if is_prefix && index + 1 == token_count => {
                Ok(TokenTest::Pattern(TermMatcher::from_prefix(&token)))
            }
            Some(fuzziness) => TermMatcher::from_fuzzy_term(&token, fuzziness).map(TokenTest::Pattern),
            None => Ok(TokenTest::Exact(token)),
        };
        tokens.into_iter().enumerate().map(create_test).collect()
    };
    Ok(match predicate {
        Predicate::Phrase { value, slop, is_prefix, fragment } => {
            match create_tests(analyze_text(&value.text)?, *is_prefix, None)? {
                tests if tests.is_empty() => Node::None,
                tests if fragment.is_some() => {
                    let mut words = Vec::new();
                    tokenize_unsplit(&value.text, |word, _| words.push(word.to_owned()));
                    let unsplit_tests = open_phrase_ends(create_tests(words, *is_prefix, None)?);
                    let phrase = Phrase::from_fragment(open_phrase_ends(tests), unsplit_tests);
                    Node::from(Leaf::Phrase(phrase)).apply_constant_score()
                }
                tests => Leaf::Phrase(Phrase::new(tests, *slop)).into(),
            }
        }
        Predicate::Match(options) => {
            let is_prefix = options.ends_with_prefix();
            let tests = create_tests(analyze_text(&options.value.text)?, is_prefix, options.fuzziness)?;
            if tests.is_empty() && options.matches_all_without_tokens {
                return Ok(Node::All(1.0));
            }
            let min_should_count = count_required_tokens(options, tests.len());
            let should = tests.into_iter().map(create_token_node).collect();
            BoolNode { should, min_should_count, ..BoolNode::default() }.simplify()
        }
        _ => compile_exact_values(predicate, |text| create_token_node(TokenTest::Exact(text.to_owned()))),
    })
}

fn compile_keyword(
    predicate: &Predicate,
    conversion: &Conversion,
    ignore_above: Option<u32>,
) -> Result<Node> {
    if let Some(matcher) = compile_matcher(predicate, false)? {
        return Ok(Leaf::Pattern(conversion.clone(), matcher).into());
    }
    let fragment = match predicate {
        Predicate::Phrase { fragment: Some(FragmentScope::TextAndKeywords), .. } => compile_text(predicate)?,
        _ => Node::None,
    };
    let exact = compile_exact_values(predicate, |text| {
        if ignore_above.is_some_and(|limit| text.encode_utf16().count() > limit as usize) {
            return Node::None;
        }
        Leaf::Keyword {
            conversion: conversion.clone(),
            text: text.to_owned(),
            probe: FilterProbe::from_text(text),
        }
        .into()
    });
    Ok(if matches!(fragment, Node::None) {
        exact
    } else {
        Node::create_union(vec![exact, fragment]).apply_constant_score()
    })
}

pub(super) fn create_values_node(conversion: &Conversion, ranges: Vec<ValueRange>) -> Node {
    if ranges.is_empty() {
        Node::None
    } else {
        Leaf::Values(conversion.with_precision(true), ValueRanges::new(ranges)).into()
    }
}

/// Equality with the literals that spell a number or a boolean.
fn compile_scalars(predicate: &Predicate, options: ValueOptions) -> Node {
    let literals = list_equal_values(predicate).unwrap_or_default();
    let values = literals.iter().filter_map(|literal| Value::parse_scalar(&literal.text));
    let values = values.map(|value| round_number(value, &options, false));
    let ranges = values.map(|value| (Bound::Included(value.clone()), Bound::Included(value))).collect();
    create_values_node(&Conversion::Scalars.apply_options(options), ranges)
}

/// Numbers sort after booleans, so a range without an upper bound ends at `true`.
fn compile_boolean_range(lower: &Option<RangeBound>, upper: &Option<RangeBound>) -> Node {
    let Ok((lower, upper)) = read_range(&Conversion::Scalars, lower, upper) else { return Node::None };
    let upper = if upper == Bound::Unbounded { Bound::Included(Value::Boolean(true)) } else { upper };
    create_values_node(&Conversion::Scalars, vec![(lower, upper)])
}

/// Equality of the source text of numbers and booleans with the literals that spell one.
fn compile_scalar_texts(predicate: &Predicate) -> Node {
    let literals = list_equal_values(predicate).unwrap_or_default().iter();
    let mut texts =
        literals.map(|literal| &literal.text).filter(|text| Value::parse_scalar(text).is_some()).peekable();
    if texts.peek().is_none() {
        return Node::None;
    }
    Leaf::Pattern(Conversion::ScalarText, TermMatcher::from_set(texts.cloned().collect())).into()
}

/// The first and the last address of a network such as `10.0.0.0/8`.
fn parse_network(text: &str) -> Option<[Value; 2]> {
    let (address, prefix_length) = text.split_once('/')?;
    let address: IpAddr = address.parse().ok()?;
    let host_bits =
        (if address.is_ipv4() { 32_u32 } else { 128 }).checked_sub(prefix_length.parse().ok()?)?;
    let host_mask = u128::MAX.checked_shr(128 - host_bits).unwrap_or(0);
    let bits = convert_to_ipv6(address).to_bits();
    Some([bits & !host_mask, bits | host_mask].map(|bits| Value::Ip(Ipv6Addr::from_bits(bits).into())))
}

/// The least and the greatest value that `literal` stands for.
fn read_extent(conversion: &Conversion, literal: &Literal) -> Result<[Value; 2]> {
    if conversion.is_date() {
        let time_range = conversion.read_time_range(literal)?;
        return Ok([time_range.start, time_range.end].map(Value::DateNanos));
    }
    // No value can hold such a fraction. The extent is empty, from the next integer down to the previous one.
    if *conversion == Conversion::Long
        && let Ok(float) = literal.text.parse()
        && let Some((integer, true)) = parse_large_integer_part(&literal.text, float)
    {
        let floor = integer - i128::from(integer < 0);
        return Ok([floor + 1, floor].map(Value::from_integer));
    }
    match parse_network(&literal.text) {
        Some(network) if *conversion == Conversion::Ip => Ok(network),
        _ => conversion.convert_literal(literal).map(|value| [value.clone(), value]),
    }
}

fn read_equal_range(conversion: &Conversion, literal: &Literal) -> Result<ValueRange> {
    if let Conversion::Adjusted(inner, _) = conversion
        && inner.has_32_bit_floats()
    {
        return read_equal_range(inner, literal);
    }
    // 0 and 1 are booleans only as sort values and bucket keys. A search for `1` must not find every `true`.
    if *conversion == Conversion::Boolean && matches!(&*literal.text, "0" | "1") {
        return Err(conversion.create_literal_error(literal));
    }
    let round_value = |value| match (conversion, value) {
        (Conversion::Rounded(field_type), Value::Float(float)) => Value::Float(field_type.round_float(float)),
        (_, value) => value,
    };
    Ok(read_extent(conversion, literal)?.map(round_value).map(Bound::Included).into())
}

pub(crate) fn read_range(
    conversion: &Conversion,
    lower: &Option<RangeBound>,
    upper: &Option<RangeBound>,
) -> Result<ValueRange> {
    let read_bound = |bound: &RangeBound, is_upper: bool| {
        let [least, greatest] = read_extent(conversion, &bound.value)?;
        Ok(if bound.is_inclusive == is_upper { greatest } else { least })
    };
    Ok((
        convert_bound(lower, |bound| read_bound(bound, false))?,
        convert_bound(upper, |bound| read_bound(bound, true))?,
    ))
}

fn compile_typed(predicate: &Predicate, conversion: &Conversion) -> Result<Node> {
    let ranges = match (predicate, list_equal_values(predicate)) {
        (Predicate::Range { lower, upper }, _) => vec![read_range(conversion, lower, upper)?],
        (_, Some(literals)) => {
            literals.iter().map(|literal| read_equal_range(conversion, literal)).collect::<Result<_>>()?
        }
        _ => {
            return Err(format_error!(
                InvalidArgument,
                "Can only use prefix, wildcard, regexp and fuzzy queries on keyword and text fields"
            ));
        }
    };
    Ok(create_values_node(conversion, ranges))
}

/// Whether `literal` is a number that is not meant as a date in epoch milliseconds or in the request's format.
fn is_plain_number(literal: &Literal) -> bool {
    let number = Value::parse_number(&literal.text).and_then(|number| number.to_f64());
    literal.get_formatted_time().is_none()
        && number.is_some_and(|number| !EPOCH_TERM_MAGNITUDES.contains(&number.abs()))
}

/// Whether `predicate` is a range of numbers that compares the keywords of an undeclared field as text.
pub(super) fn compares_numbers_as_text(predicate: &Predicate, class: &FieldClass) -> bool {
    if let Predicate::Match(MatchOptions { comparison: Some(range), operator, .. }) = predicate {
        return *operator != Operator::AndAcrossFields && compares_numbers_as_text(range, class);
    }
    let (Predicate::Range { lower, upper }, FieldClass::Undeclared { has_keyword_strings: true, .. }) =
        (predicate, class)
    else {
        return false;
    };
    let is_number = |bound: &RangeBound| Value::parse_number(&bound.value.text).is_some();
    lower.iter().chain(upper).all(is_number)
        && lower.iter().chain(upper).any(|bound| is_plain_number(&bound.value))
}

/// `predicate`, in which each range bound that `template` reads as a date has that date as its `time_range`.
pub(super) fn resolve_template_bounds<'a>(
    predicate: &'a Predicate,
    template: Option<&Conversion>,
) -> Cow<'a, Predicate> {
    let Some(template @ Conversion::Date { format: Some(_), .. }) = template else {
        return Cow::Borrowed(predicate);
    };
    let mut predicate = predicate.clone();
    let range = match &mut predicate {
        Predicate::Match(MatchOptions { comparison: Some(range), .. }) => &mut **range,
        predicate => predicate,
    };
    if let Predicate::Range { lower, upper } = range {
        for bound in lower.iter_mut().chain(upper) {
            bound.value.time_range = template.read_time_range(&bound.value).ok();
        }
    }
    Cow::Owned(predicate)
}

/// The bounds of `predicate`, if it is a range or a comparison such as `>5`.
pub(super) fn list_bounds(predicate: &Predicate) -> impl Iterator<Item = &Literal> {
    let range = match predicate {
        Predicate::Match(MatchOptions { comparison: Some(range), .. }) => range,
        predicate => predicate,
    };
    let bounds = if let Predicate::Range { lower, upper } = range { [lower, upper] } else { [&None; 2] };
    bounds.into_iter().flatten().map(|bound| &bound.value)
}

impl Predicate {
    /// The bounds, and the values of a test of equality.
    pub(crate) fn list_literals(&self) -> impl Iterator<Item = &Literal> {
        list_bounds(self).chain(list_equal_values(self).unwrap_or_default())
    }
}

/// Fails if a bound of `predicate` is no date, but would be one in the format of `template` with other digits.
pub(super) fn check_template_bounds(predicate: &Predicate, template: Option<&Conversion>) -> Result<()> {
    let Some(template @ Conversion::Date { format: Some(format), .. }) = template else { return Ok(()) };
    // The field may hold numbers, so a number is always a valid bound.
    let has_date_syntax =
        |literal: &&Literal| parse_template_date(format, &replace_digits(&literal.text)).is_some();
    list_bounds(predicate)
        .filter(has_date_syntax)
        .try_for_each(|literal| template.read_time_range(literal).map(drop))
}

/// Fails if the format of `template` does not read a bound of `predicate`, a value of a `term` or `terms` that is no
/// number, or a value in a list of which one resembles a date.
pub(super) fn check_template_literals(predicate: &Predicate, template: Option<&Conversion>) -> Result<()> {
    let Some(template @ Conversion::Date { format: Some(format), .. }) = template else { return Ok(()) };
    let is_term = matches!(predicate, Predicate::Term { .. } | Predicate::Terms(_));
    let values = list_equal_values(predicate).filter(|values| {
        values.iter().any(|value| {
            is_term && Value::parse_number(&value.text).is_none()
                || parse_template_date(format, &replace_digits(&value.text)).is_some()
        })
    });
    let bounds = list_bounds(predicate).filter(|_| matches!(predicate, Predicate::Range { .. }));
    bounds
        .chain(values.unwrap_or_default())
        .try_for_each(|literal| template.read_time_range(literal).map(drop))
}

/// The ranges of dates that `predicate` selects if `template` reads its literals.
fn list_template_ranges(predicate: &Predicate, template: &Conversion) -> Vec<ValueRange> {
    // A plain number counts only if the format does not read it as epoch milliseconds.
    let is_date = |literal: &Literal| {
        template.read_time_range(literal).is_ok_and(|range| {
            !is_plain_number(literal)
                || literal
                    .time_range
                    .is_none_or(|default| !(range.start..=range.end).contains(&default.start))
        })
    };
    match predicate {
        Predicate::Match(MatchOptions { operator: Operator::AndAcrossFields, .. }) => Vec::new(),
        Predicate::Match(MatchOptions { comparison: Some(range), .. }) => {
            list_template_ranges(range, template)
        }
        Predicate::Range { lower, upper }
            if list_bounds(predicate).any(|literal| template.has_date_format() || is_date(literal)) =>
        {
            Vec::from_iter(read_range(template, lower, upper).ok())
        }
        _ => {
            let literals =
                list_equal_values(predicate).unwrap_or_default().iter().filter(|literal| is_date(literal));
            literals.filter_map(|literal| read_equal_range(template, literal).ok()).collect()
        }
    }
}

/// Whether [`apply_date_template`] changes a node. No range compares the dates in a template's format as text.
pub(super) fn is_changed_by_template(predicate: &Predicate, template: &Conversion) -> bool {
    template.has_date_format() && list_bounds(predicate).next().is_some()
        || !list_template_ranges(predicate, template).is_empty()
}

/// `node` is `predicate`, compiled for an undeclared field. The result compares that field's dates as `template` does.
pub(super) fn apply_date_template(node: Node, predicate: &Predicate, template: Conversion) -> Node {
    if !is_changed_by_template(predicate, &template) {
        return node;
    }
    let ranges = list_template_ranges(predicate, &template);
    let [dates, strings] = create_string_conversions(Some(&template));
    let other_values = Node::create_union(vec![
        Leaf::Pattern(strings, TermMatcher::from_prefix("")).into(),
        Leaf::Exists(Conversion::Scalars).into(),
    ]);
    let only_dates = Node::from(Leaf::Exists(dates.clone())).subtract_node(other_values);
    Node::create_union(vec![node.subtract_node(only_dates), create_values_node(&dates, ranges)])
}

/// Those of [`list_equal_values`] that an undeclared field compares as dates.
pub(super) fn list_equal_dates(predicate: &Predicate, is_named: bool) -> impl Iterator<Item = &Literal> {
    // Testing dates reads whole string columns, which a search of every field for a numeric identifier must not do.
    let is_epoch_term = move |number: Value| {
        (is_named || matches!(predicate, Predicate::Term { .. } | Predicate::Terms(_)))
            && number.to_f64().is_some_and(|number| EPOCH_TERM_MAGNITUDES.contains(&number.abs()))
    };
    list_equal_values(predicate).unwrap_or_default().iter().filter(move |literal| {
        literal.time_range.is_some() && Value::parse_number(&literal.text).is_none_or(is_epoch_term)
    })
}

fn compile_undeclared(
    predicate: &Predicate,
    has_keyword_strings: bool,
    is_named: bool,
    options: ValueOptions,
) -> Result<Node> {
    let ValueOptions { has_text_dates, ignore_above, .. } = options;
    let number_options = ValueOptions { has_text_dates: false, ignore_above: None, ..options };
    let compile_strings = || {
        if has_keyword_strings {
            compile_keyword(predicate, &Conversion::Keyword { ignore_above }, ignore_above)
        } else {
            compile_text(predicate)
        }
    };
    if let Predicate::Range { lower, upper } = predicate {
        let is_meant_as_date = if has_keyword_strings { has_date_syntax } else { resembles_date };
        let is_invalid_date =
            |bound: &RangeBound| bound.value.time_range.is_none() && is_meant_as_date(&bound.value.text);
        let compile_range = |conversion| compile_typed(predicate, &conversion);
        return match compile_range(Conversion::Numbers.apply_options(number_options)) {
            Ok(numbers) if has_text_dates => {
                let (must, filter) =
                    (vec![compile_strings()?], vec![Leaf::Exists(Conversion::IsoDates).into()]);
                Ok(Node::create_union(vec![
                    numbers,
                    BoolNode { must, filter, ..BoolNode::default() }.simplify(),
                ]))
            }
            Err(_) if has_text_dates => {
                let booleans = compile_boolean_range(lower, upper);
                Ok(Node::create_union(vec![compile_strings()?, booleans]))
            }
            Ok(numbers) => Ok(Node::create_union(vec![
                numbers,
                compile_range(Conversion::IsoDates).unwrap_or(Node::None),
            ])),
            Err(_) => match compile_range(Conversion::Date { format: None, has_nanoseconds: false }) {
                Err(error) if lower.iter().chain(upper).any(is_invalid_date) => {
                    if is_named {
                        Err(error)
                    } else {
                        Ok(Node::None)
                    }
                }
                // Numbers and dates are not compared as text.
                Err(_) => {
                    let options = ValueOptions { ignore_above, ..ValueOptions::default() };
                    let strings = match has_keyword_strings {
                        true => compile_keyword(
                            predicate,
                            &Conversion::NonDateStrings.apply_options(options),
                            None,
                        )?,
                        false => {
                            {
                                let text = compile_text(predicate)?;
                                let values = create_phrase_values_node(&text, &Conversion::NonDateStrings);
                                // As a negation, `values` tests only the rows of `text`, and is not highlighted.
                                text.subtract_node(Node::All(1.0).subtract_node(values))
                            }
                        }
                    };
                    Ok(Node::create_union(vec![strings, compile_boolean_range(lower, upper)]))
                }
                Ok(dates) if has_keyword_strings && list_bounds(predicate).all(Literal::is_date_prefix) => {
                    let range = read_range(&KEYWORD, lower, upper)?;
                    let names =
                        create_values_node(&Conversion::DatePrefixedStrings { ignore_above }, vec![range]);
                    Ok(Node::create_union(vec![dates, names]))
                }
                dates => dates,
            },
        };
    }
    let date_ranges: Vec<ValueRange> = list_equal_dates(predicate, is_named)
        .filter(|_| !has_text_dates)
        .map(|literal| read_equal_range(&Conversion::IsoDates, literal))
        .collect::<Result<_>>()?;
    let mut text = compile_strings()?;
    // The phrase of a time would match that time in another zone. `Compiler::compile_counted` does this for a `match`.
    if !date_ranges.is_empty() && matches!(predicate, Predicate::Phrase { .. }) {
        text = text.map_phrases(&exclude_dates);
    }
    Ok(Node::create_union(vec![
        text,
        compile_scalars(predicate, number_options),
        create_values_node(&Conversion::IsoDates, date_ranges),
    ]))
}

/// Whether a value that `predicate` matches as a keyword is also matched in an undeclared field.
pub(crate) fn is_implied_by_tokens(predicate: &Predicate) -> Result<bool> {
    let is_word = |text: &str| {
        text.starts_with(|first: char| first.is_ascii_alphabetic())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    Ok(match predicate {
        Predicate::Exists | Predicate::Range { .. } => true,
        Predicate::Phrase { value, is_prefix: false, .. }
        | Predicate::Match(MatchOptions { value, is_prefix: false, fuzziness: None, .. }) => {
            !analyze_text(&value.text)?.is_empty()
        }
        Predicate::Match(MatchOptions { value, fuzziness: None, .. }) => is_word(&value.text),
        Predicate::Prefix { prefix, case_mode: CaseMode::Normalized } => is_word(prefix),
        Predicate::Wildcard { pattern, case_mode: CaseMode::Normalized } => {
            is_word(pattern.trim_matches('*'))
        }
        _ => false,
    })
}
