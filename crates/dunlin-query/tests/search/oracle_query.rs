//! Matches and scores one JSON document at a time. It shares only the tokenizer, `*` patterns and the order
//! of values with the implementation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::IpAddr;

use dunlin_core::matches_wildcard;
use dunlin_query::*;
use dunlin_schema::FieldType;

use crate::generate_data::{DECLARED_FIELDS, UNDECLARED_FIELDS};
use crate::generate_request::REGEXPS;
use crate::harness::*;
use crate::oracle_values::*;

pub struct Oracle<'a> {
    /// The live documents in the request's time range.
    pub documents: Vec<&'a Document>,
    pub uses_bm25: bool,
    /// The key that the `after` of a composite aggregation spells.
    pub composite_after: Option<Vec<Value>>,
    /// By field and term: the inverse document frequency and the field's average length.
    pub statistics: RefCell<BTreeMap<(String, String), (f32, f32)>>,
}

fn matches_glob(pattern: &[char], text: &[char]) -> bool {
    match pattern {
        [] => text.is_empty(),
        ['*', rest @ ..] => (0..=text.len()).any(|skipped| matches_glob(rest, &text[skipped..])),
        ['?', rest @ ..] => !text.is_empty() && matches_glob(rest, &text[1..]),
        ['\\', literal, rest @ ..] | [literal, rest @ ..] => {
            text.first() == Some(literal) && matches_glob(rest, &text[1..])
        }
    }
}

fn matches_fuzzily(term: &str, text: &str, fuzziness: Fuzziness) -> bool {
    let (left, right): (Vec<char>, Vec<char>) = (term.chars().collect(), text.chars().collect());
    let mut table = vec![vec![0; right.len() + 1]; left.len() + 1];
    for (row, column) in (0..=left.len()).flat_map(|row| (0..=right.len()).map(move |column| (row, column))) {
        table[row][column] = if row == 0 || column == 0 {
            row + column
        } else {
            let substitution = table[row - 1][column - 1] + usize::from(left[row - 1] != right[column - 1]);
            let is_swap = row > 1
                && column > 1
                && left[row - 1] == right[column - 2]
                && left[row - 2] == right[column - 1];
            let swap = if is_swap && fuzziness.allows_transpositions {
                table[row - 2][column - 2] + 1
            } else {
                usize::MAX
            };
            substitution.min(swap).min(table[row - 1][column] + 1).min(table[row][column - 1] + 1)
        };
    }
    let max_edits = [fuzziness.one_edit_length, fuzziness.two_edit_length]
        .iter()
        .filter(|&&length| left.len() as u32 >= length)
        .count();
    right.starts_with(&left[..left.len().min(fuzziness.prefix_length as usize)])
        && table[left.len()][right.len()] <= max_edits
}

/// Counts the assignments of distinct positions to `phrase[positions.len()..]` within `slop`.
fn count_phrases(
    tokens: &[String],
    phrase: &[String],
    is_prefix: bool,
    slop: i64,
    positions: &mut Vec<i64>,
) -> usize {
    let offsets = || positions.iter().zip(0..).map(|(position, index)| position - index);
    if offsets().max().unwrap_or(0) - offsets().min().unwrap_or(0) > slop {
        return 0;
    }
    let Some(expected) = phrase.get(positions.len()) else { return 1 };
    let is_last_prefix = is_prefix && positions.len() + 1 == phrase.len();
    let mut count = 0;
    for (position, token) in (0..).zip(tokens) {
        if !positions.contains(&position)
            && (token == expected || (is_last_prefix && token.starts_with(expected)))
        {
            positions.push(position);
            count += count_phrases(tokens, phrase, is_prefix, slop, positions);
            positions.pop();
        }
    }
    count
}

fn count_required(minimum: &Option<MinimumShouldMatch>, clause_count: usize) -> Option<usize> {
    let rule = minimum.as_ref()?.0[0];
    let amount = rule.amount.unsigned_abs() as usize;
    let amount = if rule.is_percentage { amount * clause_count / 100 } else { amount };
    Some(match () {
        () if rule.clause_threshold > 0 && clause_count <= rule.clause_threshold as usize => clause_count,
        () if rule.amount < 0 => clause_count.saturating_sub(amount),
        () => amount,
    })
}

fn combine_scores(scores: impl IntoIterator<Item = Option<f32>>, tie_breaker: f32) -> Option<f32> {
    let scores: Vec<f32> = scores.into_iter().flatten().collect();
    let best = scores.iter().copied().reduce(f32::max)?;
    Some(best + tie_breaker * (scores.iter().sum::<f32>() - best))
}

fn list_equal_literals(predicate: &Predicate) -> Vec<&Literal> {
    match predicate {
        Predicate::Term { value, .. } | Predicate::Phrase { value, is_prefix: false, .. } => vec![value],
        Predicate::Match(options) if !options.is_prefix => vec![&options.value],
        Predicate::Terms(values) => values.iter().collect(),
        _ => Vec::new(),
    }
}

/// The least and the greatest value that a literal stands for, or `None` if it does not fit.
type Extent = Option<(Value, Value)>;

fn read_date_extent(literal: &Literal) -> Extent {
    let range = literal.time_range?;
    let [start, end] = [range.start, range.end].map(|time| time.saturating_sub(time.rem_euclid(MILLISECOND)));
    Some((Value::DateNanos(start), Value::DateNanos(end.saturating_add(MILLISECOND - 1))))
}

fn read_number_extent(literal: &Literal) -> Extent {
    parse_number(&literal.text).map(|number| (number.clone(), number))
}

fn read_extent(literal: &Literal, field: &str) -> Extent {
    match (get_field_type(field)?, literal.text.split_once('/')) {
        (FieldType::Date, _) => read_date_extent(literal),
        (FieldType::DateNanos, _) => {
            literal.time_range.map(|range| (Value::DateNanos(range.start), Value::DateNanos(range.end)))
        }
        (FieldType::Long, _) => read_number_extent(literal),
        (FieldType::Boolean, _) if literal.text == "0" || literal.text == "1" => {
            Some((Value::Boolean(literal.text == "1"), Value::Boolean(literal.text == "1")))
        }
        (FieldType::Ip, Some((first, length))) => {
            let (first, length): (IpAddr, u32) = (first.parse().ok()?, length.parse().ok()?);
            let last: IpAddr = match first {
                IpAddr::V4(first) => {
                    std::net::Ipv4Addr::from_bits(first.to_bits() | u32::MAX >> length).into()
                }
                IpAddr::V6(first) => {
                    std::net::Ipv6Addr::from_bits(first.to_bits() | u128::MAX >> length).into()
                }
            };
            Some((Value::Ip(first), Value::Ip(last)))
        }
        _ => convert_json(&literal.text.as_str().into(), field).map(|value| (value.clone(), value)),
    }
}

/// `None` if a literal does not fit.
fn matches_values(
    values: &[Value],
    predicate: &Predicate,
    read_extent: impl Fn(&Literal) -> Extent,
) -> Option<bool> {
    let Predicate::Range { lower, upper } = predicate else {
        let extents: Vec<_> =
            list_equal_literals(predicate).into_iter().map(read_extent).collect::<Option<_>>()?;
        return Some(
            values.iter().any(|value| extents.iter().any(|extent| extent.0 <= *value && *value <= extent.1)),
        );
    };
    let mut remaining = values.to_vec();
    if let Some(bound) = lower {
        let (least, greatest) = read_extent(&bound.value)?;
        remaining.retain(|value| if bound.is_inclusive { *value >= least } else { *value > greatest });
    }
    if let Some(bound) = upper {
        let (least, greatest) = read_extent(&bound.value)?;
        remaining.retain(|value| if bound.is_inclusive { *value <= greatest } else { *value < least });
    }
    Some(!remaining.is_empty())
}

/// Whether one term passes a predicate that is not analyzed.
fn matches_term(term: &str, predicate: &Predicate, is_text: bool) -> bool {
    let normalize = |pattern: &str, mode: &CaseMode| match (mode, is_text) {
        (CaseMode::Insensitive, _) | (CaseMode::Normalized, true) => {
            (pattern.to_lowercase(), term.to_lowercase())
        }
        _ => (pattern.to_owned(), term.to_owned()),
    };
    match predicate {
        Predicate::Term { value, is_case_insensitive: true } => {
            value.text.to_lowercase() == term.to_lowercase()
        }
        Predicate::Prefix { prefix, case_mode } => {
            Some(normalize(prefix, case_mode)).is_some_and(|(prefix, term)| term.starts_with(&prefix))
        }
        Predicate::Wildcard { pattern, case_mode } => {
            let (pattern, term) = normalize(pattern, case_mode);
            matches_glob(&pattern.chars().collect::<Vec<_>>(), &term.chars().collect::<Vec<_>>())
        }
        Predicate::Regexp { pattern, case_mode } => {
            REGEXPS.iter().any(|entry| entry.0 == pattern && entry.1(&normalize("", case_mode).1))
        }
        Predicate::Fuzzy { term: expected, fuzziness, case_mode } => matches_fuzzily(
            &if is_text { normalize(expected, case_mode).0 } else { expected.clone() },
            term,
            *fuzziness,
        ),
        Predicate::Phrase { value, is_prefix: true, .. }
        | Predicate::Match(MatchOptions { value, is_prefix: true, .. }) => term.starts_with(&value.text),
        Predicate::Match(MatchOptions { value, fuzziness: Some(fuzziness), .. }) => {
            matches_fuzzily(&value.text, term, *fuzziness)
        }
        _ => {
            let read_text = |literal: &Literal| {
                Some((Value::String(literal.text.clone()), Value::String(literal.text.clone())))
            };
            matches_values(&[Value::String(term.to_owned())], predicate, read_text) == Some(true)
        }
    }
}

impl Oracle<'_> {
    fn get_statistics(&self, field: &str, term: &str) -> (f32, f32) {
        *self.statistics.borrow_mut().entry((field.to_owned(), term.to_owned())).or_insert_with(|| {
            let rows: Vec<Vec<String>> = self
                .documents
                .iter()
                .map(|document| list_terms(document, field).concat())
                .filter(|terms| !terms.is_empty())
                .collect();
            let (row_count, term_count) = (
                rows.len() as f64,
                rows.iter().filter(|terms| terms.iter().any(|other| other == term)).count() as f64,
            );
            let average_length = rows.iter().map(Vec::len).sum::<usize>() as f64 / row_count;
            ((1.0 + (row_count - term_count + 0.5) / (term_count + 0.5)).ln() as f32, average_length as f32)
        })
    }

    fn score_phrase(
        &self,
        field: &str,
        terms: &[Vec<String>],
        phrase: &[String],
        is_prefix: bool,
        slop: u32,
    ) -> Option<f32> {
        let frequency = terms
            .iter()
            .map(|tokens| count_phrases(tokens, phrase, is_prefix, slop.into(), &mut Vec::new()))
            .sum::<usize>() as f32;
        let exact_tokens = &phrase[..phrase.len().checked_sub(1)? + usize::from(!is_prefix)];
        if frequency == 0.0 || !self.uses_bm25 || exact_tokens.is_empty() {
            return (frequency > 0.0).then_some(1.0);
        }
        let length = terms.iter().map(Vec::len).sum::<usize>();
        let step =
            [(40, 1), (56, 2), (88, 4), (152, 8), (280, 16)].iter().find(|entry| length < entry.0).unwrap().1;
        let length = length - length.saturating_sub(24) % step;
        let weight: f32 = exact_tokens.iter().map(|token| self.get_statistics(field, token).0).sum();
        let relative_length = length as f32 / self.get_statistics(field, &phrase[0]).1;
        Some(2.2 * weight * frequency / (frequency + 1.2 * (0.25 + 0.75 * relative_length)))
    }

    fn score_text(&self, document: &Document, field: &str, predicate: &Predicate) -> Option<f32> {
        self.score_terms(document, field, predicate, list_terms(document, field))
    }

    /// Only `terms` can match, but all values count for the score.
    fn score_terms(
        &self,
        document: &Document,
        field: &str,
        predicate: &Predicate,
        terms: Vec<Vec<String>>,
    ) -> Option<f32> {
        let score_phrase = |phrase: &[String], is_prefix, slop| {
            self.score_phrase(field, &terms, phrase, is_prefix, slop)?;
            self.score_phrase(field, &list_terms(document, field), phrase, is_prefix, slop)
        };
        match predicate {
            Predicate::Term { value, is_case_insensitive: false } => {
                score_phrase(std::slice::from_ref(&value.text), false, 0)
            }
            Predicate::Phrase { value, slop, is_prefix, .. } => {
                score_phrase(&split_tokens(&value.text), *is_prefix, *slop)
            }
            Predicate::Match(options) => {
                let tokens = split_tokens(&options.value.text);
                let score_token = |(index, token): (usize, &String)| match (
                    options.is_prefix && index + 1 == tokens.len(),
                    options.fuzziness,
                ) {
                    (false, Some(fuzziness)) => terms
                        .iter()
                        .flatten()
                        .any(|term| matches_fuzzily(token, term, fuzziness))
                        .then_some(1.0),
                    (is_prefix, _) => score_phrase(std::slice::from_ref(token), is_prefix, 0),
                };
                let scores: Vec<f32> = tokens.iter().enumerate().filter_map(score_token).collect();
                let required_count = match options.operator {
                    Operator::Or if tokens.len() > 1 => {
                        count_required(&options.minimum_should_match, tokens.len()).unwrap_or(1)
                    }
                    _ if tokens.len() > 1 => {
                        tokens.len() + count_required(&options.minimum_should_match, 0).unwrap_or(0)
                    }
                    _ => tokens.len(),
                };
                (scores.len() >= required_count.max(1)).then(|| scores.iter().sum())
            }
            _ => terms.iter().flatten().any(|term| matches_term(term, predicate, true)).then_some(1.0),
        }
    }

    fn score_undeclared(&self, document: &Document, field: &str, predicate: &Predicate) -> Option<f32> {
        let values = list_values(document, field);
        let strings = list_strings(document, field);
        let dates: Vec<Value> =
            strings.iter().filter_map(|text| parse_date(text)).map(Value::DateNanos).collect();
        if let Predicate::Range { lower, upper } = predicate {
            let numbers: Vec<Value> = list_json_values(document, field)
                .iter()
                .filter_map(|json| parse_number(json.to_string().trim_matches('"')))
                .collect();
            let matches_dates = matches_values(&dates, predicate, read_date_extent);
            let is_match = match (matches_values(&numbers, predicate, read_number_extent), matches_dates) {
                _ if lower.is_none() && upper.is_none() => !values.is_empty(),
                (Some(matches_numbers), _) => matches_numbers || matches_dates == Some(true),
                (None, Some(matches_dates)) => {
                    let convert_number =
                        |number: &Value| Value::DateNanos((number.to_f64().unwrap() * 1e6) as i64);
                    matches_dates
                        || matches_values(
                            &numbers.iter().map(convert_number).collect::<Vec<_>>(),
                            predicate,
                            read_date_extent,
                        )?
                }
                (None, None) => {
                    let booleans: Vec<Value> =
                        values.into_iter().filter(|value| matches!(value, Value::Boolean(_))).collect();
                    let read_boolean = |literal: &Literal| {
                        literal
                            .text
                            .parse()
                            .ok()
                            .map(|boolean| (Value::Boolean(boolean), Value::Boolean(boolean)))
                    };
                    let texts = strings.iter().filter(|text| parse_date(text).is_none());
                    texts.flat_map(|text| split_tokens(text)).any(|term| matches_term(&term, predicate, true))
                        || matches_values(&booleans, predicate, read_boolean) == Some(true)
                }
            };
            return is_match.then_some(1.0);
        }
        let literals = list_equal_literals(predicate);
        let date_extents: Vec<_> = literals
            .iter()
            .filter(|literal| parse_date(&literal.text).is_some())
            .filter_map(|literal| read_date_extent(literal))
            .collect();
        let matches_date =
            dates.iter().any(|date| date_extents.iter().any(|extent| extent.0 <= *date && *date <= extent.1));
        let matches_scalar = literals
            .iter()
            .filter_map(|literal| convert_json(&literal.text.parse().ok()?, field))
            .any(|value| values.contains(&value));
        let skips_tokens = match predicate {
            Predicate::Match(options) => parse_date(&options.value.text).is_some(),
            _ => matches!(predicate, Predicate::Phrase { .. }) && !date_extents.is_empty(),
        };
        let texts = strings.iter().filter(|text| !skips_tokens || parse_date(text).is_none());
        let text_score =
            self.score_terms(document, field, predicate, texts.map(|text| split_tokens(text)).collect());
        combine_scores([text_score, (matches_date || matches_scalar).then_some(1.0)], 0.0)
    }

    pub fn score_field(&self, document: &Document, field: &str, predicate: &Predicate) -> Option<f32> {
        match (get_field_type(field), predicate) {
            (_, Predicate::Exists) => (!list_values(document, field).is_empty()).then_some(1.0),
            (field_type, Predicate::Match(MatchOptions { operator: Operator::AndAcrossFields, .. })) => {
                matches!(field_type, None | Some(FieldType::Text))
                    .then(|| self.score_text(document, field, predicate))?
            }
            (None, _) => self.score_undeclared(document, field, predicate),
            (Some(FieldType::Text), _) => self.score_text(document, field, predicate),
            (Some(FieldType::Keyword), _) => {
                list_strings(document, field).iter().find(|term| matches_term(term, predicate, false))?;
                match (predicate, &list_equal_literals(predicate)[..]) {
                    (
                        Predicate::Term { is_case_insensitive: true, .. }
                        | Predicate::Match(MatchOptions { fuzziness: Some(_), .. })
                        | Predicate::Terms(_),
                        _,
                    ) => Some(1.0),
                    (_, [literal]) if self.uses_bm25 => Some(self.get_statistics(field, &literal.text).0),
                    _ => Some(1.0),
                }
            }
            _ => matches_values(&list_values(document, field), predicate, |literal| {
                read_extent(literal, field)
            })?
            .then_some(1.0),
        }
    }

    fn score_fields(&self, document: &Document, query: &FieldQuery) -> Option<f32> {
        if let Predicate::Match(options @ MatchOptions { operator: Operator::AndAcrossFields, .. }) =
            &query.predicate
            && let tokens @ [_, _, ..] = &split_tokens(&options.value.text)[..]
            && count_required(&options.minimum_should_match, 0).unwrap_or(0) == 0
        {
            let create_predicate = |token| {
                Predicate::Match(MatchOptions::new(Literal::from_text(token), Operator::AndAcrossFields))
            };
            let token_score: Option<f32> = tokens
                .iter()
                .map(|token| {
                    self.score_selected_fields(
                        document,
                        &FieldQuery { predicate: create_predicate(token), ..query.clone() },
                    )
                })
                .sum();
            let predicate = Predicate::Match(MatchOptions { operator: Operator::And, ..options.clone() });
            let whole_text_score = self.score_fields(document, &FieldQuery { predicate, ..query.clone() });
            return token_score.into_iter().chain(whole_text_score).reduce(f32::max);
        }
        let mut query = query.clone();
        if let Predicate::Match(MatchOptions { operator: operator @ Operator::AndAcrossFields, .. }) =
            &mut query.predicate
        {
            *operator = Operator::And;
        }
        self.score_selected_fields(document, &query)
    }

    fn score_selected_fields(&self, document: &Document, query: &FieldQuery) -> Option<f32> {
        let mut scores = Vec::new();
        for FieldPattern { pattern, boost, .. } in &query.fields {
            let mut add_field = |name: &str, weight: f32| {
                scores.push(
                    self.score_field(document, name, &query.predicate).map(|score| score * boost * weight),
                )
            };
            match (pattern.as_str(), &query.predicate) {
                ("_id", Predicate::Terms(ids)) => {
                    return ids.iter().any(|id| id.text == document.get_id()).then_some(1.0);
                }
                ("user", Predicate::Exists) => {
                    ["user.name", "user.id"].into_iter().for_each(|name| add_field(name, 1.0))
                }
                _ if !pattern.contains('*') => add_field(pattern, 1.0),
                _ => {
                    let names = UNDECLARED_FIELDS
                        .into_iter()
                        .chain(DECLARED_FIELDS.map(|field| field.0))
                        .chain(["@timestamp"]);
                    names
                        .filter(|name| matches_wildcard(pattern, name))
                        .for_each(|name| add_field(name, 1.0));
                    for (path, name) in UNDECLARED_FIELDS.map(|path| (path, format!("{path}.keyword"))) {
                        // Beside its text field, a keyword adds matches to a range no more than it adds to a score.
                        match (
                            matches_wildcard(pattern, &name),
                            matches_wildcard(pattern, path),
                            &query.predicate,
                        ) {
                            (false, ..) | (_, true, Predicate::Range { .. }) => {}
                            (_, false, _) if !pattern.ends_with('*') => add_field(&name, 1.0),
                            (
                                _,
                                true,
                                Predicate::Match(MatchOptions { value, .. })
                                | Predicate::Phrase { value, .. },
                            ) if !value.text.is_empty() => add_field(&format!("{name}{STRINGS_SUFFIX}"), 0.0),
                            _ => add_field(&format!("{name}{STRINGS_SUFFIX}"), 1.0),
                        }
                    }
                }
            }
        }
        combine_scores(scores, query.tie_breaker)
    }

    /// `None` if `document` does not match.
    pub fn score_query(&self, document: &Document, query: &Query) -> Option<f32> {
        let score_clause = |clause| self.score_query(document, clause);
        match query {
            Query::MatchAll => Some(1.0),
            Query::MatchNone => None,
            Query::ConstantScore(query) => score_clause(query).map(|_| 1.0),
            Query::Boost { query, boost } => score_clause(query).map(|score| score * boost),
            Query::Clauses(_) => unreachable!("only the query string parsers create clause lists"),
            Query::DisMax { queries, tie_breaker } => {
                combine_scores(queries.iter().map(score_clause), *tie_breaker)
            }
            Query::Ids(ids) => ids.contains(&document.get_id()).then_some(1.0),
            Query::Computed(_) => unreachable!("no generated query is computed"),
            Query::Slice { index, count } => {
                (document.compute_slice_key() % u64::from(*count) == u64::from(*index)).then_some(1.0)
            }
            Query::Field(query) => self.score_fields(document, query),
            Query::Bool(BoolQuery { must, filter, should, must_not, minimum_should_match }) => {
                if must.len() + filter.len() + should.len() + must_not.len() == 0 {
                    return Some(1.0);
                }
                let required_score: f32 = must.iter().map(score_clause).sum::<Option<f32>>()?;
                filter.iter().map(score_clause).sum::<Option<f32>>()?;
                let optional_scores: Vec<f32> = should.iter().filter_map(score_clause).collect();
                let default_count = usize::from(must.is_empty() && filter.is_empty() && !should.is_empty());
                let required_count =
                    count_required(minimum_should_match, should.len()).unwrap_or(0).max(default_count);
                (optional_scores.len() >= required_count
                    && !must_not.iter().any(|clause| score_clause(clause).is_some()))
                .then(|| required_score + optional_scores.iter().sum::<f32>() + 0.0)
            }
        }
    }
}
