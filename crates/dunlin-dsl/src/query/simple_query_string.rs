//! `simple_query_string`. Its syntax has no errors: an unmatched quote or parenthesis is skipped. Operators
//! have no precedence and apply from left to right.

use dunlin_core::limits::MAX_QUERY_CLAUSES;
use dunlin_core::{Result, check_step};
use dunlin_query::{
    CaseMode, Clause, FieldPattern, FieldQuery, Fuzziness, MatchOptions, Occurrence, Operator, Predicate,
    Query, QuerySyntax,
};

use super::options::{
    EXPANSION_KEYS, parse_fuzziness, read_minimum_should_match, take_field_patterns, take_fuzzy_defaults,
    take_leniency, take_operator,
};
use super::query_string::build_prefix;
use super::{QueryParser, check_depth};
use crate::json::{Node, ObjectReader};

const ALL_OPERATORS: &str = "+|-*\"()\\~ \t\n\r";

struct SimpleParser<'a> {
    parser: &'a QueryParser,
    /// The characters that `flags` makes special.
    operators: String,
    fields: Vec<FieldPattern>,
    default_operator: Operator,
    is_lenient: bool,
    analyzes_wildcards: bool,
    fuzziness: Fuzziness,
}

pub(super) fn read_simple_query_string(
    parser: &QueryParser,
    object: &mut ObjectReader,
    depth: usize,
) -> Result<Query> {
    object.ignore_keys(EXPANSION_KEYS);
    object.ignore_keys(&["auto_generate_synonyms_phrase_query"]);
    let fields = take_field_patterns(object)?;
    let simple_parser = SimpleParser {
        parser,
        operators: object.take_value("flags", read_flags)?.unwrap_or_else(|| ALL_OPERATORS.to_owned()),
        is_lenient: take_leniency(object, &fields)?,
        fields,
        default_operator: take_operator(object, "default_operator")?,
        analyzes_wildcards: object.take_flag("analyze_wildcard")?,
        fuzziness: take_fuzzy_defaults(object, "fuzzy_prefix_length", "fuzzy_transpositions")?,
    };
    let minimum_should_match = object.take_value("minimum_should_match", read_minimum_should_match)?;
    let node = object.require_node("query")?;
    let text = node.read_text()?;
    if text.trim() == "*" {
        return Ok(Query::MatchAll);
    }
    let mut query = node
        .locate_error(simple_parser.read_sequence(text, depth))?
        .map_or(Query::MatchNone, |(query, _)| query);
    query.set_minimum_should_match(minimum_should_match);
    Ok(query)
}

fn read_flags(node: Node) -> Result<String> {
    let find_operators = |flag: &str| match flag.trim().to_ascii_uppercase().as_str() {
        "ALL" | "-1" | "" => Ok(ALL_OPERATORS),
        "NONE" | "0" => Ok(""),
        "AND" => Ok("+"),
        "OR" => Ok("|"),
        "NOT" => Ok("-"),
        "PREFIX" => Ok("*"),
        "PHRASE" => Ok("\""),
        "PRECEDENCE" => Ok("()"),
        "ESCAPE" => Ok("\\"),
        "WHITESPACE" => Ok(" \t\n\r"),
        "FUZZY" | "NEAR" | "SLOP" => Ok("~"),
        _ => Err(node.create_invalid_error(format_args!("unknown [simple_query_string] flag [{flag}]"))),
    };
    let operators = node.read_text()?.split('|').map(find_operators).collect::<Result<String>>()?;
    Ok(ALL_OPERATORS.chars().filter(|&operator| operators.contains(operator)).collect())
}

impl SimpleParser<'_> {
    /// The offset and value of each special character of `text` that is not escaped.
    fn find_operators<'a>(&'a self, text: &'a str) -> impl Iterator<Item = (usize, char)> + 'a {
        let mut is_escaped = false;
        text.char_indices().filter(move |&(_, character)| {
            let is_special = !is_escaped && self.operators.contains(character);
            is_escaped = is_special && character == '\\';
            is_special && !is_escaped
        })
    }

    fn remove_escapes(&self, text: &str) -> String {
        let mut is_escaped = false;
        let is_kept = |&character: &char| {
            is_escaped = !is_escaped && character == '\\' && self.operators.contains('\\');
            !is_escaped
        };
        text.chars().filter(is_kept).collect()
    }

    /// The query of `text`, if it has any operand, and the height of its tree.
    fn read_sequence(&self, text: &str, depth: usize) -> Result<Option<(Query, usize)>> {
        check_depth(depth)?;
        let mut clauses = Vec::new();
        let (mut list_operator, mut pending_operator) = (self.default_operator, None);
        let (mut is_negated, mut height) = (false, 0);
        let (mut rest, mut unmatched_lengths) = (text, Vec::new());
        while let Some(first) = rest.chars().next() {
            let special = Some(first)
                .filter(|&first| self.operators.contains(first) && !matches!(first, '\\' | '*' | '~'));
            let (operand, length) = match special {
                Some('(') => self.read_group(rest, depth, &mut unmatched_lengths)?,
                Some('"') => self.read_phrase(rest)?,
                Some('-') => {
                    (is_negated, rest) = (!is_negated, &rest[1..]);
                    continue;
                }
                Some(operator @ ('+' | '|')) if !clauses.is_empty() => {
                    pending_operator.get_or_insert(if operator == '+' {
                        Operator::And
                    } else {
                        Operator::Or
                    });
                    (None, 1)
                }
                Some(_) => (None, 1),
                None => self.read_term(rest)?,
            };
            rest = &rest[length..];
            if let Some((query, operand_height)) = operand {
                let conjunction = pending_operator.take();
                let operator = conjunction.unwrap_or(self.default_operator);
                // Each change of operator nests the clauses before it one level deeper.
                height += usize::from(operator != list_operator && clauses.len() > 1);
                list_operator = operator;
                clauses.push(Clause {
                    conjunction,
                    modifier: is_negated.then_some(Occurrence::Prohibited),
                    has_adjacent_terms: false,
                    query,
                });
                height = height.max(operand_height + usize::from(is_negated));
                check_depth(depth + height)?;
            }
            is_negated = false;
        }
        height += usize::from(clauses.len() > 1);
        Ok((!clauses.is_empty())
            .then(|| (Query::from_clauses(clauses, QuerySyntax::Simple, self.default_operator), height)))
    }

    /// Each `read_` function returns an operand with its height, and the number of bytes read.
    /// `unmatched_lengths` has, ascending, the length of the text from each `(` that is known to have no `)`.
    fn read_group(
        &self,
        text: &str,
        depth: usize,
        unmatched_lengths: &mut Vec<usize>,
    ) -> Result<(Option<(Query, usize)>, usize)> {
        // The search for the closing parenthesis is linear, so their number is bounded too.
        self.parser.count_clauses(1)?;
        if unmatched_lengths.binary_search(&text.len()).is_ok() {
            return Ok((None, 1));
        }
        check_step(text.len())?;
        let (mut open_count, mut open_lengths) = (0, Vec::new());
        let closing = self.find_operators(text).find(|&(offset, character)| {
            open_count = open_count + usize::from(character == '(') - usize::from(character == ')');
            open_lengths.resize(open_count.min(MAX_QUERY_CLAUSES), text.len() - offset);
            open_count == 0
        });
        match closing {
            Some((offset, _)) => Ok((self.read_sequence(&text[1..offset], depth + 1)?, offset + 1)),
            None => {
                open_lengths.reverse();
                *unmatched_lengths = open_lengths;
                Ok((None, 1))
            }
        }
    }

    fn read_phrase(&self, text: &str) -> Result<(Option<(Query, usize)>, usize)> {
        let Some((closing, _)) = self.find_operators(text).skip(1).find(|&(_, character)| character == '"')
        else {
            return Ok((None, 1));
        };
        let (slop, length) = self.read_distance(text, closing + 1);
        if closing == 1 {
            return Ok((None, length));
        }
        let value = self.parser.dates.build_literal(&self.remove_escapes(&text[1..closing]), true);
        Ok((self.build_operand(Predicate::Phrase { value, slop, is_prefix: false, fragment: None })?, length))
    }

    fn find_term_end(&self, text: &str) -> usize {
        let mut operators = self.find_operators(text);
        let end = operators
            .find(|&(offset, character)| !matches!(character, '-' | '*') && (character != '~' || offset > 0));
        end.map_or(text.len(), |(offset, _)| offset)
    }

    /// Reads `~N` at `offset` if it is there. Returns the distance and the offset after it.
    fn read_distance(&self, text: &str, offset: usize) -> (u32, usize) {
        if !text[offset..].starts_with('~') || !self.operators.contains('~') {
            return (0, offset);
        }
        let end = offset + self.find_term_end(&text[offset..]);
        (if end == offset + 1 { 2 } else { text[offset + 1..end].parse().unwrap_or(0) }, end)
    }

    fn read_term(&self, text: &str) -> Result<(Option<(Query, usize)>, usize)> {
        let end = self.find_term_end(text);
        let (distance, length) = self.read_distance(text, end);
        let term = &text[..end];
        let predicate = if distance > 0 {
            let fuzziness = parse_fuzziness(&distance.to_string(), self.fuzziness)?;
            Predicate::Fuzzy { term: self.remove_escapes(term), fuzziness, case_mode: CaseMode::Normalized }
        } else if end > 1 && length == end && self.find_operators(term).last() == Some((end - 1, '*')) {
            build_prefix(
                self.remove_escapes(&term[..end - 1]),
                self.analyzes_wildcards,
                self.default_operator,
            )
        } else {
            let value = self.parser.dates.build_literal(&self.remove_escapes(term), true);
            Predicate::Match(MatchOptions::new(value, self.default_operator))
        };
        Ok((self.build_operand(predicate)?, length))
    }

    fn build_operand(&self, predicate: Predicate) -> Result<Option<(Query, usize)>> {
        self.parser.count_fields(&self.fields)?;
        let query = FieldQuery {
            fields: self.fields.clone(),
            predicate,
            tie_breaker: 1.0,
            is_lenient: self.is_lenient,
            checks_date_bounds: false,
        };
        Ok(Some((Query::Field(query), 0)))
    }
}
