//! Translates the Kibana Query Language, the argument of `KQL`, to the query DSL.
//!
//! `not` binds tighter than `and`, and `and` tighter than `or`. Adjacent unquoted words are one value.

use dunlin_core::limits::{MAX_QUERY_CLAUSES, MAX_QUERY_DEPTH};
use dunlin_core::{Error, Result, format_error};
use dunlin_json::Json;

const SEPARATORS: [char; 8] = ['(', ')', ':', '<', '>', '"', '{', '}'];
/// Each value of a list copies its field's name.
const MAX_FIELD_NAME_BYTES: usize = 1_024;

#[derive(Default)]
struct Literal {
    text: String,
    /// `text` as one term of a `query_string`, in which only an unescaped `*` is special.
    pattern: String,
    /// As `pattern`, but with one term for each word.
    word_patterns: String,
    has_wildcard: bool,
    is_quoted: bool,
}

impl Literal {
    fn push_character(&mut self, character: char, is_wildcard: bool) {
        if !is_wildcard && !character.is_alphanumeric() {
            self.pattern.push('\\');
            self.word_patterns.extend((!character.is_whitespace()).then_some('\\'));
        }
        self.word_patterns.push(if character.is_whitespace() { ' ' } else { character });
        self.text.push(character);
        self.pattern.push(character);
        self.has_wildcard |= is_wildcard;
    }

    fn is_only_wildcard(&self) -> bool {
        self.pattern == "*"
    }
}

fn create_object<const N: usize>(members: [(&str, Json<'static>); N]) -> Json<'static> {
    Json::Object(members.map(|(name, value)| (name.to_owned().into(), value)).into())
}

fn create_string(text: &str) -> Json<'static> {
    Json::String(text.to_owned().into())
}

fn create_bool(occurrence: &str, clauses: Vec<Json<'static>>) -> Json<'static> {
    create_object([("bool", create_object([(occurrence, Json::Array(clauses))]))])
}

fn create_field_query(
    query_type: &str,
    field: Option<&Literal>,
    text: &str,
    options: &[(&'static str, &str)],
    is_lenient: bool,
) -> Json<'static> {
    let mut members = vec![("query".into(), create_string(text))];
    members.extend(options.iter().map(|&(name, value)| (name.into(), create_string(value))));
    if let Some(field) = field {
        members.push(("fields".into(), Json::Array(vec![create_string(&field.text)])));
        members.push(("lenient".into(), Json::Boolean(is_lenient || field.has_wildcard)));
    }
    create_object([(query_type, Json::Object(members))])
}

fn create_match(field: Option<&Literal>, value: &Literal) -> Json<'static> {
    let field = field.filter(|field| !field.is_only_wildcard());
    match field {
        None if value.is_only_wildcard() => create_object([("match_all", create_object([]))]),
        Some(field) if value.is_only_wildcard() => {
            create_object([("exists", create_object([("field", create_string(&field.text))]))])
        }
        _ if value.has_wildcard => create_wildcard_match(field, value),
        _ => {
            let match_type = if value.is_quoted { "phrase" } else { "best_fields" };
            create_field_query("multi_match", field, &value.text, &[("type", match_type)], false)
        }
    }
}

/// A keyword must match the whole pattern, and text any of its words.
fn create_wildcard_match(field: Option<&Literal>, value: &Literal) -> Json<'static> {
    let whole_value = create_field_query("query_string", field, &value.pattern, &[], false);
    if !value.text.contains(char::is_whitespace) {
        return whole_value;
    }
    let escape_operator =
        |word: &str| format!("{}{word}", if matches!(word, "AND" | "OR" | "NOT") { "\\" } else { "" });
    let words = Vec::from_iter(value.word_patterns.split(' ').map(escape_operator)).join(" ");
    let mut clauses =
        vec![create_field_query("query_string", field, &words, &[("default_operator", "OR")], true)];
    if field.is_some_and(|field| !field.has_wildcard) {
        // A query without a token matches every row of the indexes in which the field is text.
        clauses.push(create_field_query("multi_match", field, "\0", &[("zero_terms_query", "all")], true));
    }
    create_bool("should", vec![whole_value, create_bool("filter", clauses)])
}

struct Parser<'a> {
    text: &'a str,
    rest: &'a str,
    clause_count: usize,
}

/// The rest of `text` after `keyword`, which may have any case.
fn strip_keyword<'a>(text: &'a str, keyword: &str) -> Option<&'a str> {
    let (word, rest) = text.trim_start().split_at_checked(keyword.len())?;
    let is_whole = rest.chars().next().is_none_or(|next| next.is_whitespace() || matches!(next, '(' | '"'));
    (is_whole && word.eq_ignore_ascii_case(keyword)).then_some(rest)
}

fn starts_with_keyword(text: &str) -> bool {
    ["and", "or", "not"].iter().any(|keyword| strip_keyword(text, keyword).is_some())
}

impl Parser<'_> {
    fn create_error(&self, expected: &str) -> Error {
        let offset = self.text.len() - self.rest.trim_start().len();
        format_error!(Parsing, "expected {expected} at offset {offset} of the KQL query")
    }

    fn take_symbol(&mut self, symbol: &str) -> bool {
        self.rest.trim_start().strip_prefix(symbol).map(|rest| self.rest = rest).is_some()
    }

    fn take_keyword(&mut self, keyword: &str) -> bool {
        strip_keyword(self.rest, keyword).map(|rest| self.rest = rest).is_some()
    }

    fn take_character(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|character| self.rest = &self.rest[character.len_utf8()..])
    }

    /// Reads what follows a backslash.
    fn read_escape(&mut self) -> Result<char> {
        let code_point = self.rest.strip_prefix('u').and_then(|rest| rest.split_at_checked(4));
        if let Some((digits, rest)) = code_point
            && let Some(character) = u32::from_str_radix(digits, 16).ok().and_then(char::from_u32)
        {
            self.rest = rest;
            return Ok(character);
        }
        let is_keyword = starts_with_keyword(self.rest);
        match self.take_character() {
            Some(character) if is_keyword || !character.is_alphanumeric() => Ok(character),
            Some('n') => Ok('\n'),
            Some('r') => Ok('\r'),
            Some('t') => Ok('\t'),
            _ => Err(self.create_error("a valid escape sequence; a backslash is written as [\\\\]")),
        }
    }

    fn read_literal(&mut self) -> Result<Literal> {
        self.rest = self.rest.trim_start();
        let mut literal = Literal { is_quoted: self.take_symbol("\""), ..Literal::default() };
        if literal.is_quoted {
            loop {
                match self.take_character().ok_or_else(|| self.create_error("a closing quote"))? {
                    '"' => return Ok(literal),
                    '\\' => literal.push_character(self.read_escape()?, false),
                    character => literal.push_character(character, false),
                }
            }
        }
        loop {
            let word = self.rest.trim_start();
            if word.is_empty() || word.starts_with(SEPARATORS) || starts_with_keyword(word) {
                let is_empty = literal.text.is_empty();
                return if is_empty { Err(self.create_error("a field or a value")) } else { Ok(literal) };
            }
            let whitespace = &self.rest[..self.rest.len() - word.len()];
            whitespace.chars().for_each(|character| literal.push_character(character, false));
            self.rest = word;
            while self.rest.starts_with(|next: char| !next.is_whitespace() && !SEPARATORS.contains(&next)) {
                match self.take_character() {
                    Some('\\') => literal.push_character(self.read_escape()?, false),
                    character => {
                        character.into_iter().for_each(|next| literal.push_character(next, next == '*'))
                    }
                }
            }
        }
    }

    /// Reads clauses, or with `field` its values, up to a closing parenthesis or the end.
    fn read_disjunction(&mut self, field: Option<&Literal>, depth: usize) -> Result<Json<'static>> {
        let combine = |occurrence, mut clauses: Vec<_>| match clauses.len() {
            1 => clauses.remove(0),
            _ => create_bool(occurrence, clauses),
        };
        let mut alternatives = Vec::new();
        while alternatives.is_empty() || self.take_keyword("or") {
            let mut conjuncts = Vec::new();
            while conjuncts.is_empty() || self.take_keyword("and") {
                conjuncts.push(self.read_clause(field, depth)?);
            }
            alternatives.push(combine("filter", conjuncts));
        }
        Ok(combine("should", alternatives))
    }

    fn read_clause(&mut self, field: Option<&Literal>, depth: usize) -> Result<Json<'static>> {
        self.clause_count += 1;
        if depth >= MAX_QUERY_DEPTH || self.clause_count > MAX_QUERY_CLAUSES {
            return Err(format_error!(
                LimitExceeded,
                "the KQL query exceeds the limit of {MAX_QUERY_DEPTH} levels or of {MAX_QUERY_CLAUSES} clauses"
            ));
        }
        if self.take_keyword("not") {
            return Ok(create_bool("must_not", vec![self.read_clause(field, depth + 1)?]));
        }
        if self.take_symbol("(") {
            let group = self.read_disjunction(field, depth + 1)?;
            return if self.take_symbol(")") {
                Ok(group)
            } else {
                Err(self.create_error("[and], [or] or [)]"))
            };
        }
        let literal = self.read_literal()?;
        if field.is_some() {
            return Ok(create_match(field, &literal));
        }
        if self.take_symbol(":") {
            if literal.text.len() > MAX_FIELD_NAME_BYTES {
                return Err(self.create_error(&format!("a field name of up to {MAX_FIELD_NAME_BYTES} bytes")));
            }
            if self.take_symbol("{") {
                return Err(format_error!(Unsupported, "nested queries are not supported in KQL"));
            }
            return self.read_clause(Some(&literal), depth);
        }
        let operators = [(">=", "gte"), ("<=", "lte"), (">", "gt"), ("<", "lt")];
        let Some((_, bound)) = operators.into_iter().find(|(symbol, _)| self.take_symbol(symbol)) else {
            return Ok(create_match(None, &literal));
        };
        if literal.has_wildcard {
            return Err(format_error!(
                Unsupported,
                "a comparison of a field pattern is not supported in KQL"
            ));
        }
        let bounds = create_object([(bound, create_string(&self.read_literal()?.text))]);
        Ok(create_object([("range", create_object([(&literal.text, bounds)]))]))
    }
}

pub(crate) fn translate_kql(text: &str) -> Result<Json<'static>> {
    let mut parser = Parser { text, rest: text, clause_count: 0 };
    let query = parser.read_disjunction(None, 0).or_else(|error| match text.trim() {
        "" => Ok(create_object([("match_all", create_object([]))])),
        _ => Err(error),
    })?;
    match parser.rest.trim_start() {
        "" => Ok(query),
        _ => Err(parser.create_error("[and], [or] or the end; quote a value with [not] or one of [():<>{}]")),
    }
}
