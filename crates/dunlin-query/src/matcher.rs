//! Tests single terms against a prefix, wildcard, regular expression, edit distance, range or set.

use std::fmt::Write;
use std::ops::{Bound, RangeBounds};

use dunlin_core::{HashSet, Result, format_error};
use memchr::memmem::Finder;
use regex_automata::meta::Regex;
use regex_automata::util::syntax;

use crate::Fuzziness;
use crate::phrase::Phrase;
use crate::substrings::{find_fuzzy_substrings, find_regex_substrings, normalize_substrings};

/// Elasticsearch's default `index.max_regex_length`. It also applies to wildcard patterns and fuzzy terms.
pub const MAX_PATTERN_CHARACTERS: usize = 1_000;
/// The memory of one compiled pattern.
pub const MAX_AUTOMATON_BYTES: usize = 1 << 20;
/// An empty `String` has a dangling pointer, on which glibc's AVX-512 `memcmp` takes over 100 ns even for
/// 0 bytes. This one points at mapped memory.
pub(crate) const EMPTY_PREFIX: &str = "-".split_at(0).0;
/// The memory of all compiled patterns of a search, with their caches.
pub const MAX_QUERY_AUTOMATON_BYTES: usize = 128 << 20;
/// The lazily built states of one pattern.
const AUTOMATON_CACHE_BYTES: usize = 128 << 10;
const MAX_INTERVAL_SIZE: u64 = 10_000;

#[derive(Clone, Debug)]
pub(crate) struct TermMatcher {
    /// Every matching term starts with it, so only that part of a dictionary is read.
    prefix: String,
    /// Lowercase ASCII. If there are any, the lowercased or case-folded form of every matching term contains one.
    substrings: Vec<String>,
    test: TermTest,
}

#[derive(Clone, Debug)]
enum TermTest {
    /// Every term with the prefix matches.
    Always,
    Range(Bound<String>, Bound<String>),
    Set(HashSet<String>),
    Regex(Regex),
    /// The term is a whole value, whose tokens contain the phrase.
    Phrase(Box<Phrase>),
    /// The wildcard pattern `*text*`.
    Substring(Box<Finder<'static>>),
    Fuzzy {
        characters: Vec<char>,
        max_edits: usize,
        allows_transpositions: bool,
    },
}

fn check_pattern_length(pattern: &str) -> Result<()> {
    if pattern.chars().count() <= MAX_PATTERN_CHARACTERS {
        return Ok(());
    }
    Err(format_error!(LimitExceeded, "a pattern is longer than {MAX_PATTERN_CHARACTERS} characters"))
}

fn push_literal(expression: &mut String, character: char) {
    if character.is_alphanumeric() {
        expression.push(character);
    } else {
        let _ = write!(expression, "\\x{{{:x}}}", u32::from(character));
    }
}

impl TermMatcher {
    pub fn from_range(lower: Bound<String>, upper: Bound<String>) -> Self {
        Self { test: TermTest::Range(lower, upper), ..Self::from_prefix("") }
    }

    pub fn from_set(terms: HashSet<String>) -> Self {
        Self { test: TermTest::Set(terms), ..Self::from_prefix("") }
    }

    pub fn from_phrase(phrase: Phrase) -> Self {
        Self { test: TermTest::Phrase(Box::new(phrase)), ..Self::from_prefix("") }
    }

    /// The terms, if the matcher is a set of them.
    pub fn get_term_set(&self) -> Option<&HashSet<String>> {
        if let TermTest::Set(terms) = &self.test { Some(terms) } else { None }
    }

    pub fn is_range(&self) -> bool {
        matches!(self.test, TermTest::Range(..))
    }

    #[cfg(test)]
    pub fn with_substring(self, substring: &str) -> Self {
        Self { substrings: vec![substring.to_owned()], ..self }
    }

    pub fn get_phrase(&self) -> Option<&Phrase> {
        if let TermTest::Phrase(phrase) = &self.test { Some(phrase) } else { None }
    }

    /// The token, if the matcher is a phrase of one exact token.
    pub fn get_single_token(&self) -> Option<&str> {
        if let [test] = &self.get_phrase()?.tests[..] { test.get_exact_token() } else { None }
    }

    pub fn from_prefix(prefix: &str) -> Self {
        Self { prefix: prefix.to_owned(), substrings: Vec::new(), test: TermTest::Always }
    }

    /// Matches `text` in any case, or with `is_prefix` every term that starts with it.
    pub fn from_caseless_text(text: &str, is_prefix: bool) -> Result<Self> {
        check_pattern_length(text)?;
        let mut expression = "^".to_owned();
        text.chars().for_each(|character| push_literal(&mut expression, character));
        expression.push_str(if is_prefix { "" } else { "$" });
        Self::compile_expression(text, "", &expression, true)
    }

    pub fn from_wildcard(pattern: &str, ignores_case: bool) -> Result<Self> {
        check_pattern_length(pattern)?;
        // Without the anchor and its `.*`, the regular expression can search for a literal.
        let body = pattern.trim_start_matches('*');
        if let Some(text) = body
            .strip_suffix('*')
            .filter(|text| body.len() < pattern.len() && !ignores_case && !text.contains(['*', '?', '\\']))
        {
            return Ok(Self {
                prefix: String::new(),
                substrings: normalize_substrings([text.as_bytes()]),
                test: TermTest::Substring(Box::new(Finder::new(text).into_owned())),
            });
        }
        let mut expression = if body.len() == pattern.len() { "^" } else { "" }.to_owned();
        let (mut prefix, mut is_in_prefix) = (String::new(), body.len() == pattern.len());
        let mut characters = body.chars();
        let mut end_anchor = if body.is_empty() && !pattern.is_empty() { "" } else { "$" };
        while let Some(character) = characters.next() {
            if character == '*' && characters.as_str().trim_start_matches('*').is_empty() {
                if is_in_prefix && !ignores_case {
                    return Ok(Self::from_prefix(&prefix));
                }
                end_anchor = "";
                break;
            } else if character == '*' || character == '?' {
                expression.push_str(if character == '*' { ".*" } else { "." });
                is_in_prefix = false;
            } else {
                let literal = if character == '\\' { characters.next().unwrap_or('\\') } else { character };
                push_literal(&mut expression, literal);
                prefix.extend(is_in_prefix.then_some(literal));
            }
        }
        Self::compile_expression(pattern, &prefix, &(expression + end_anchor), ignores_case)
    }

    pub fn from_regexp(pattern: &str, ignores_case: bool) -> Result<Self> {
        check_pattern_length(pattern)?;
        let mut prefix: String =
            pattern.chars().take_while(|character| character.is_alphanumeric()).collect();
        if pattern.contains('|') {
            prefix.clear();
        } else if pattern[prefix.len()..].starts_with(['?', '*', '+', '{']) {
            prefix.pop();
        }
        Self::compile_expression(
            pattern,
            &prefix,
            &format!("^(?:{})$", translate_regexp(pattern)?),
            ignores_case,
        )
    }

    fn compile_expression(pattern: &str, prefix: &str, expression: &str, ignores_case: bool) -> Result<Self> {
        let regex = Regex::builder()
            .syntax(syntax::Config::new().case_insensitive(ignores_case).dot_matches_new_line(true))
            .configure(
                Regex::config()
                    .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
                    .hybrid_cache_capacity(AUTOMATON_CACHE_BYTES)
                    .dfa(false)
                    .onepass(false),
            )
            .build(expression)
            .map_err(|error| match error.size_limit() {
                Some(limit) => {
                    format_error!(LimitExceeded, "pattern [{pattern}] needs more than {limit} bytes")
                }
                None => create_syntax_error(pattern),
            })?;
        let substrings = find_regex_substrings(expression);
        Ok(Self {
            test: TermTest::Regex(regex),
            substrings,
            ..Self::from_prefix(if ignores_case { "" } else { prefix })
        })
    }

    pub fn from_fuzzy_term(term: &str, fuzziness: Fuzziness) -> Result<Self> {
        check_pattern_length(term)?;
        let characters: Vec<char> = term.chars().collect();
        let length = characters.len() as u32;
        let max_edits = if length >= fuzziness.two_edit_length {
            2
        } else {
            (length >= fuzziness.one_edit_length).into()
        };
        let prefix: String = characters.iter().take(fuzziness.prefix_length as usize).collect();
        let substrings = find_fuzzy_substrings(term, max_edits);
        let test =
            TermTest::Fuzzy { characters, max_edits, allows_transpositions: fuzziness.allows_transpositions };
        Ok(Self { test, substrings, ..Self::from_prefix(&prefix) })
    }

    /// Checks the length and the syntax of a regular expression, without the cost of compiling it.
    pub fn check_regexp(pattern: &str) -> Result<()> {
        check_pattern_length(pattern)?;
        syntax::parse(&translate_regexp(pattern)?).map(drop).map_err(|_| create_syntax_error(pattern))
    }

    pub fn get_automaton_size(&self) -> usize {
        if let TermTest::Regex(regex) = &self.test { regex.memory_usage() + AUTOMATON_CACHE_BYTES } else { 0 }
    }

    pub fn get_prefix(&self) -> &str {
        if self.prefix.is_empty() { EMPTY_PREFIX } else { &self.prefix }
    }

    pub fn get_substrings(&self) -> &[String] {
        &self.substrings
    }

    pub fn matches_term(&self, term: &str) -> bool {
        (self.prefix.is_empty() || term.starts_with(&self.prefix))
            && match &self.test {
                TermTest::Always => true,
                TermTest::Phrase(phrase) => phrase.has_occurrence(term),
                TermTest::Range(lower, upper) => {
                    let bounds = (lower.as_ref().map(String::as_str), upper.as_ref().map(String::as_str));
                    RangeBounds::<str>::contains(&bounds, term)
                }
                TermTest::Set(terms) => terms.contains(term),
                TermTest::Substring(finder) => finder.find(term.as_bytes()).is_some(),
                TermTest::Regex(regex) => regex.is_match(term),
                TermTest::Fuzzy { characters, max_edits, allows_transpositions } => {
                    term.len() + max_edits >= characters.len()
                        && is_within_edits(characters, term.chars(), *max_edits, *allows_transpositions)
                }
            }
    }
}

fn create_syntax_error(pattern: &str) -> dunlin_core::Error {
    format_error!(InvalidArgument, "invalid regular expression [{pattern}]")
}

/// Tries each kind of edit at the first difference. With at most 2 edits, that is at most 16 branches.
fn is_within_edits(
    mut left: &[char],
    mut right: std::str::Chars,
    max_edits: usize,
    transposes: bool,
) -> bool {
    let (right_first, right_rest) = loop {
        let mut rest = right.clone();
        match (left.split_first(), rest.next()) {
            (Some((first, tail)), Some(other)) if *first == other => (left, right) = (tail, rest),
            (Some(_), Some(other)) => break (other, rest),
            _ => return left.len() + right.take(max_edits + 1).count() <= max_edits,
        }
    };
    let Some(remaining) = max_edits.checked_sub(1) else { return false };
    let mut after_swap = right_rest.clone();
    is_within_edits(&left[1..], right_rest.clone(), remaining, transposes)
        || is_within_edits(&left[1..], right, remaining, transposes)
        || is_within_edits(left, right_rest, remaining, transposes)
        || (transposes
            && left.get(1) == Some(&right_first)
            && after_swap.next() == Some(left[0])
            && is_within_edits(&left[2..], after_swap, remaining, transposes))
}

/// Translates Lucene's regular expression syntax into that of the `regex` crate.
fn translate_regexp(pattern: &str) -> Result<String> {
    let create_error =
        |cause: &str| format_error!(InvalidArgument, "invalid regular expression [{pattern}]: {cause}");
    let mut expression = String::new();
    let mut characters = pattern.chars();
    // The length of `expression` at the start of the open character class.
    let mut class_start = None;
    let mut depth = 0_usize;
    let mut follows_repetition = false;
    while let Some(character) = characters.next() {
        let mut read_until = |end: char| {
            let (content, rest) = characters.as_str().split_once(end)?;
            characters = rest.chars();
            Some(content)
        };
        let is_repetition = class_start.is_none() && matches!(character, '?' | '*' | '+' | '{');
        match (character, class_start) {
            ('\\', _) => match characters.next().ok_or_else(|| create_error("it ends with a backslash"))? {
                'd' => expression.push_str("[0-9]"),
                'D' => expression.push_str("[^0-9]"),
                's' => expression.push_str("[[:space:]]"),
                'S' => expression.push_str("[[:^space:]]"),
                'w' => expression.push_str("[[:word:]]"),
                'W' => expression.push_str("[[:^word:]]"),
                escaped => push_literal(&mut expression, escaped),
            },
            (']', Some(start)) if expression.len() > start => {
                expression.push(']');
                class_start = None;
            }
            ('-', Some(start)) if expression.len() > start && !expression.ends_with('-') => {
                expression.push('-')
            }
            (_, Some(_)) => push_literal(&mut expression, character),
            ('[', None) => {
                let is_negated = characters.as_str().starts_with('^') && characters.next().is_some();
                expression.push_str(if is_negated { "[^" } else { "[" });
                class_start = Some(expression.len());
            }
            ('(', None) => {
                expression.push_str("(?:");
                depth += 1;
            }
            (')', None) => {
                expression.push(')');
                depth = depth.checked_sub(1).ok_or_else(|| create_error("unbalanced parenthesis"))?;
            }
            // In Lucene this repeats a repetition, but `a+?` would be a lazy `a+` here.
            ('?', None) if follows_repetition => expression.push_str("{0,1}"),
            ('.' | '?' | '*' | '+' | '|', None) => expression.push(character),
            ('{', None) => {
                let counts = read_until('}').ok_or_else(|| create_error("expected '}'"))?;
                if !counts.chars().all(|character| character.is_ascii_digit() || character == ',') {
                    return Err(create_error("a repetition count is not an integer"));
                }
                let _ = write!(expression, "{{{counts}}}");
            }
            ('"', None) => {
                let text = read_until('"').ok_or_else(|| create_error("expected '\"'"))?;
                expression.push_str("(?:");
                text.chars().for_each(|character| push_literal(&mut expression, character));
                expression.push(')');
            }
            ('<', None) => {
                let interval = read_until('>').and_then(translate_interval);
                let cause = format!("expected an interval <min-max> of at most {MAX_INTERVAL_SIZE} integers");
                expression.push_str(&interval.ok_or_else(|| create_error(&cause))?);
            }
            ('@', None) => expression.push_str("(?:.*)"),
            ('#', None) => expression.push_str("[a&&b]"),
            ('~' | '&', None) => {
                return Err(format_error!(
                    Unsupported,
                    "the operator [{character}] in regular expression [{pattern}] is not supported; escape it to match it"
                ));
            }
            _ => push_literal(&mut expression, character),
        }
        follows_repetition = is_repetition;
    }
    Ok(expression)
}

/// Bounds of equal width match numbers of that width; others match any number of leading zeros.
fn translate_interval(interval: &str) -> Option<String> {
    let (first, last) = interval.split_once('-')?;
    let (width, zeros) = if first.len() == last.len() { (first.len(), "") } else { (0, "0*") };
    let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
    let numbers = (first.abs_diff(last) < MAX_INTERVAL_SIZE).then(|| first.min(last)..=first.max(last))?;
    Some(format!(
        "(?:{zeros}(?:{}))",
        numbers.map(|number| format!("{number:0width$}")).collect::<Vec<_>>().join("|")
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regexps_follow_lucene_syntax() {
        let cases: [(&str, &[&str], &[&str]); 11] = [
            ("ab?c", &["ac", "abc"], &["abcd", "xac"]),
            ("a|bc", &["a", "bc"], &["ac"]),
            ("^a$", &["^a$"], &["a"]),
            ("[^a-c&]\\d+", &["x12", "-0"], &["b1", "&1", "x"]),
            ("\"a.b\"+", &["a.ba.b"], &["axb"]),
            ("x<8-11>", &["x8", "x011"], &["x7", "x12"]),
            ("<08-11>", &["09"], &["9"]),
            ("a@|#", &["a", "a\nb"], &["", "b"]),
            ("a+?b", &["b", "aab"], &["a"]),
            ("(ab){2,3}é", &["ababé"], &["abé"]),
            ("\\/a\\.b", &["/a.b"], &["/axb"]),
        ];
        for (pattern, matching, others) in cases {
            let matcher = TermMatcher::from_regexp(pattern, false).unwrap();
            matching.iter().for_each(|term| assert!(matcher.matches_term(term), "{pattern} {term}"));
            others.iter().for_each(|term| assert!(!matcher.matches_term(term), "{pattern} {term}"));
        }
        for pattern in ["a)(b", "(a", "[a", "a{x}", "a~b", "a\\", "(.{900}){900}", &"a".repeat(1_001)] {
            assert!(TermMatcher::from_regexp(pattern, false).is_err(), "{pattern}");
        }
    }
}
