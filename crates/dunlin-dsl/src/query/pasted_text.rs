//! With `match_fragments`, recognizes pasted text that has characters of Lucene's syntax, such as a URL or `main()`.
//!
//! Invariant: an operator, a field name, and a term, phrase, range or regular expression that is followed by
//! whitespace or `)` keep their meaning. The exceptions are terms such as `App\Http` and `users?id=7`.

use super::lucene_lexer::{Token, WHITESPACE, read_token};

/// The text at the start of `input`, up to whitespace or an unmatched `)`, if it is not Lucene's syntax.
pub(super) fn find_pasted_text(input: &str, follows_colon: bool) -> Option<&str> {
    let mut rest = input;
    let is_syntax = match read_token(&mut rest) {
        // An Objective-C method, as in `-[View draw]`.
        Ok(Token::Not | Token::Plus) if rest.starts_with('[') => read_token(&mut rest).is_ok(),
        // A sign without an operand, as in `--force`, `->` and `[id - -]`.
        Ok(Token::Not | Token::Plus) if !input.starts_with("NOT") => {
            !rest.is_empty() && !rest.starts_with(['-', '+', '!', '>', '=', ']', '}', ')', ':', ',', ';'])
        }
        Ok(Token::And | Token::Or | Token::Not | Token::Open | Token::Close) => true,
        Ok(Token::Boost(_) | Token::Proximity(_)) => !rest.starts_with('/'),
        Ok(Token::Colon) => !rest.starts_with(':'),
        Ok(Token::Term(">" | ">=" | "<" | "<=")) if rest.starts_with('"') => true,
        Ok(Token::Term(text)) if has_literal_backslash(text) => false,
        // The end of a URL, as in `users?id=7`. As a wildcard pattern it could match no token.
        Ok(Token::Term(text))
            if !follows_colon && !text.contains(['*', '\\']) && text.contains('?') && text.contains('=') =>
        {
            false
        }
        Ok(Token::Term(name)) if rest.starts_with(':') => !follows_colon && may_name_field(name, &rest[1..]),
        // A name such as `1.2~rc1` has no edit distance.
        Ok(Token::Term(_)) if rest.starts_with('~') && !follows_colon => {
            let distance = rest[1..].split([' ', '\t', '\n', '\r', ')', '^']).next().unwrap_or_default();
            distance.is_empty() || distance.parse::<f64>().is_ok() || distance.eq_ignore_ascii_case("auto")
        }
        Ok(_) => rest.is_empty() || rest.starts_with(WHITESPACE) || rest.starts_with([')', '^', '~']),
        // An unclosed phrase and a field's malformed range stay errors.
        Err(_) => input.starts_with('"') || follows_colon && starts_like_range(input),
    };
    if is_syntax {
        return None;
    }
    let mut depth = 0;
    let is_end = |character| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        depth < 0 || WHITESPACE.contains(&character)
    };
    input.split(is_end).next()
}

/// Whether `query` has an operator or a `name:value`, so that a syntax error in it is more likely a mistake than pasted text.
pub(super) fn has_query_syntax(query: &str) -> bool {
    query.split(WHITESPACE).any(|word| {
        let is_excluded = word.trim_start_matches('(').starts_with(['-', '!']);
        let mut rest = word.trim_start_matches(['(', '+', '-', '!']);
        match read_token(&mut rest) {
            Ok(Token::And | Token::Or | Token::Not) => true,
            // Searching for an excluded word would invert the query.
            Ok(Token::Term(text) | Token::Phrase(text))
                if is_excluded && text.contains(char::is_alphabetic) =>
            {
                true
            }
            Err(_) => is_excluded && word.contains('"'),
            Ok(Token::Term(name)) if !name.starts_with(|character: char| character.is_ascii_digit()) => {
                rest.strip_prefix(':').is_some_and(|value| may_name_field(name, value))
            }
            _ => false,
        }
    })
}

fn may_name_field(name: &str, value: &str) -> bool {
    name.parse::<std::net::Ipv4Addr>().is_err()
        && !value.trim_start_matches(WHITESPACE).is_empty()
        && !value.starts_with([':', ')'])
        && !value.starts_with("//")
}

/// Whether `input` starts with a bracket that its first word does not close.
fn starts_like_range(input: &str) -> bool {
    input.starts_with(['[', '{'])
        && input.split(WHITESPACE).next().is_some_and(|word| !word.contains([']', '}']))
}

/// Whether a backslash precedes a letter or a digit, which needs no escape, as in `App\Http`.
fn has_literal_backslash(term: &str) -> bool {
    let is_unicode_escape = |text: &str| {
        text.strip_prefix('u').and_then(|digits| u16::from_str_radix(digits.get(..4)?, 16).ok()).is_some()
    };
    let mut escaped_texts = term.split("\\\\").flat_map(|part| part.split('\\').skip(1));
    escaped_texts.any(|text| text.starts_with(char::is_alphanumeric) && !is_unicode_escape(text))
}
