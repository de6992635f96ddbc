//! The tokens of Lucene's query syntax. Tokens keep their escapes.

use dunlin_core::limits::MAX_QUERY_CLAUSES;
use dunlin_core::{Result, format_error};
use winnow::combinator::{alt, delimited, opt, peek, preceded, repeat, terminated};
use winnow::error::EmptyError;
use winnow::prelude::*;
use winnow::token::{any, none_of, one_of, take_till, take_while};

use super::pasted_text::find_pasted_text;

const MAX_TOKEN_COUNT: usize = 8 * MAX_QUERY_CLAUSES;
pub(super) const WHITESPACE: [char; 5] = [' ', '\t', '\n', '\r', '\u{3000}'];
/// These end a term unless they are escaped.
const DELIMITERS: [char; 12] = ['!', '(', ')', ':', '^', '[', ']', '"', '{', '}', '~', '/'];

type LexResult<T> = std::result::Result<T, EmptyError>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Token<'a> {
    And,
    Or,
    /// `NOT`, `!` or `-`.
    Not,
    Plus,
    Open,
    Close,
    Colon,
    /// May contain wildcards.
    Term(&'a str),
    /// Pasted text, in which no character is an operator or an escape.
    Verbatim(&'a str),
    Phrase(&'a str),
    Regexp(&'a str),
    Range {
        lower: Bound<'a>,
        upper: Bound<'a>,
    },
    /// The text after `^`.
    Boost(&'a str),
    /// The text after `~`.
    Proximity(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Bound<'a> {
    /// `None` for `*`.
    pub text: Option<&'a str>,
    pub is_inclusive: bool,
}

/// Each token with its byte offset in `text`.
pub(super) fn split_tokens(text: &str, matches_fragments: bool) -> Result<Vec<(Token<'_>, usize)>> {
    let mut tokens = Vec::new();
    let mut rest = text.trim_start_matches(WHITESPACE);
    while let Some(first) = rest.chars().next() {
        if tokens.len() == MAX_TOKEN_COUNT {
            return Err(format_error!(
                LimitExceeded,
                "it has more than the limit of {MAX_TOKEN_COUNT} tokens"
            ));
        }
        let offset = text.len() - rest.len();
        let follows_colon = matches!(tokens.last(), Some((Token::Colon, _)));
        let token = if matches_fragments && let Some(pasted) = find_pasted_text(rest, follows_colon) {
            rest = &rest[pasted.len()..];
            Ok(Token::Verbatim(pasted))
        } else if follows_colon {
            alt((read_negative_number, read_token)).parse_next(&mut rest)
        } else {
            read_token(&mut rest)
        };
        let token = token.map_err(|EmptyError| {
            let cause = match first {
                '"' => "the phrase has no closing quote",
                '/' => {
                    "the regular expression has no closing slash; escape a literal slash or quote the term"
                }
                '[' | '{' => "expected a range such as [1 TO 5}; escape a literal bracket or quote the term",
                '^' => "expected a number after [^]",
                '\\' => "a backslash must be followed by a character",
                _ => "the bracket has no opening bracket",
            };
            format_error!(Parsing, "{cause} at offset {offset}")
        })?;
        tokens.push((token, offset));
        rest = rest.trim_start_matches(WHITESPACE);
    }
    Ok(tokens)
}

/// Each word of `text` as pasted text, with its byte offset. `None` if there are too many.
pub(super) fn split_words(text: &str) -> Option<Vec<(Token<'_>, usize)>> {
    let words = text.split(WHITESPACE).filter(|word| !word.is_empty()).take(MAX_TOKEN_COUNT + 1);
    let tokens = words.map(|word| (Token::Verbatim(word), word.as_ptr().addr() - text.as_ptr().addr()));
    Some(Vec::from_iter(tokens)).filter(|tokens| tokens.len() <= MAX_TOKEN_COUNT)
}

pub(super) fn read_token<'a>(input: &mut &'a str) -> LexResult<Token<'a>> {
    let operator = alt((
        // An operator before whitespace is a term.
        terminated(one_of(['+', '-', '!']).take(), peek(one_of(WHITESPACE))).map(Token::Term),
        '+'.value(Token::Plus),
        one_of(['-', '!']).value(Token::Not),
        '('.value(Token::Open),
        ')'.value(Token::Close),
        ':'.value(Token::Colon),
        preceded('^', take_while(1.., ('0'..='9', '.'))).map(Token::Boost),
        preceded('~', opt(read_term)).map(|text| Token::Proximity(text.unwrap_or_default())),
    ));
    let term = read_term.map(|text| match text {
        "AND" | "&&" => Token::And,
        "OR" | "||" => Token::Or,
        "NOT" => Token::Not,
        _ => Token::Term(text),
    });
    alt((
        operator,
        enclose_text('"').map(Token::Phrase),
        enclose_text('/').map(Token::Regexp),
        read_range,
        term,
    ))
    .parse_next(input)
}

/// Lucene refuses `took:-1`, although it can only be a number.
fn read_negative_number<'a>(input: &mut &'a str) -> LexResult<Token<'a>> {
    read_term
        .verify(|text: &str| text.starts_with('-') && text.parse::<f64>().is_ok())
        .map(Token::Term)
        .parse_next(input)
}

fn read_term<'a>(input: &mut &'a str) -> LexResult<&'a str> {
    let character = alt((preceded('\\', any), none_of((WHITESPACE, DELIMITERS, '\\'))));
    repeat::<_, _, (), _, _>(1.., character).take().parse_next(input)
}

fn enclose_text<'a>(delimiter: char) -> impl Parser<&'a str, &'a str, EmptyError> {
    let character = alt((preceded('\\', any), none_of([delimiter, '\\'])));
    delimited(delimiter, repeat::<_, _, (), _, _>(0.., character).take(), delimiter)
}

fn read_range<'a>(input: &mut &'a str) -> LexResult<Token<'a>> {
    let read_bound = || {
        let unquoted = take_till(1.., (WHITESPACE, ']', '}')).map(|text| (text != "*").then_some(text));
        delimited(
            take_while(0.., WHITESPACE),
            alt((enclose_text('"').map(Some), unquoted)),
            take_while(0.., WHITESPACE),
        )
    };
    let (opening, lower, _, upper, closing) =
        (one_of(['[', '{']), read_bound(), "TO", read_bound(), one_of([']', '}'])).parse_next(input)?;
    Ok(Token::Range {
        lower: Bound { text: lower, is_inclusive: opening == '[' },
        upper: Bound { text: upper, is_inclusive: closing == ']' },
    })
}

/// Removes backslashes, and decodes `\uXXXX`.
pub(super) fn remove_escapes(text: &str) -> String {
    let mut units = Vec::with_capacity(text.len());
    let mut characters = text.chars();
    while let Some(mut character) = characters.next() {
        if character == '\\' {
            let rest = characters.as_str();
            if let Some(unit) =
                rest.strip_prefix('u').and_then(|rest| u16::from_str_radix(rest.get(..4)?, 16).ok())
            {
                units.push(unit);
                characters = rest[5..].chars();
                continue;
            }
            character = characters.next().unwrap_or('\\');
        }
        units.extend_from_slice(character.encode_utf16(&mut [0; 2]));
    }
    String::from_utf16_lossy(&units)
}

/// The byte offset of the first `*` or `?` that is not escaped.
pub(super) fn find_wildcard(text: &str) -> Option<usize> {
    let mut is_escaped = false;
    text.bytes().position(|byte| {
        let is_wildcard = !is_escaped && matches!(byte, b'*' | b'?');
        is_escaped = !is_escaped && byte == b'\\';
        is_wildcard
    })
}
