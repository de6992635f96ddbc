//! Quotes the bare `NaN`, `Infinity` and `-Infinity` that Python and other writers put in JSON.
//!
//! Invariant: valid JSON is returned unchanged, and only valid JSON is stored, so a response can embed a source as it is.

use std::sync::LazyLock;

use bytes::Bytes;
use dunlin_segment::scan_string;
use memchr::memmem::Finder;

const WORDS: [&str; 2] = ["NaN", "Infinity"];

pub fn quote_non_finite_numbers(source: Bytes) -> Bytes {
    static FINDERS: LazyLock<[Finder; 2]> = LazyLock::new(|| WORDS.map(Finder::new));
    if FINDERS.iter().all(|finder| finder.find(&source).is_none()) {
        return source;
    }
    let (mut output, mut copied_end) = (Vec::new(), 0);
    let mut position = 0;
    while let Some(&byte) = source.get(position) {
        let word_start = position + usize::from(matches!(byte, b'-' | b'+'));
        if byte == b'"' {
            let Ok((quote, _)) = scan_string(&source, position + 1) else { return source };
            position = quote + 1;
        } else if let Some(word) = WORDS.iter().find(|word| source[word_start..].starts_with(word.as_bytes()))
        {
            let end = word_start + word.len();
            output.extend([&source[copied_end..position], b"\"", &source[position..end], b"\""].concat());
            (position, copied_end) = (end, end);
        } else {
            position += 1;
        }
    }
    if output.is_empty() {
        return source;
    }
    output.extend_from_slice(&source[copied_end..]);
    output.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_only_words_outside_strings() {
        for (source, expected) in [
            (r#"{"a":NaN,"b":[-Infinity, Infinity,-1]}"#, r#"{"a":"NaN","b":["-Infinity", "Infinity",-1]}"#),
            (r#"{"NaN":"x\":NaN\\","b":NaN}"#, r#"{"NaN":"x\":NaN\\","b":"NaN"}"#),
            (r#"{"a":"NaN"}"#, r#"{"a":"NaN"}"#),
            (r#"{"a":"NaN"#, r#"{"a":"NaN"#),
            (r#"{"NaN":-"#, r#"{"NaN":-"#),
        ] {
            assert_eq!(quote_non_finite_numbers(source.into()), expected);
        }
    }
}
