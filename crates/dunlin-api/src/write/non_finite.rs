//! Quotes the bare non-finite numbers in JSON: Python's `NaN` and `Infinity`, C's `nan` and `inf`, and Go's `+Inf`.
//!
//! Invariant: valid JSON is returned unchanged, and only valid JSON is stored, so a response can embed a source as it is.

use std::sync::LazyLock;

use aho_corasick::packed::Searcher;
use bytes::Bytes;
use dunlin_segment::scan_string;

/// A word precedes its prefixes.
const WORDS: [&str; 5] = ["NaN", "Infinity", "nan", "inf", "Inf"];
/// Only a source that contains one of these is scanned. The delimiters exclude `info` and `tenant`.
/// A pattern below 4 bytes would shorten the fingerprint of every pattern.
fn list_prefilter_patterns() -> impl Iterator<Item = String> {
    let add_delimiters = |word| ",}] \n\r\t".chars().map(move |delimiter| format!("{word}{delimiter}"));
    WORDS.into_iter().flat_map(add_delimiters)
}

pub fn quote_non_finite_numbers(source: Bytes) -> Bytes {
    // `None` on a CPU without the SIMD instructions.
    static PREFILTER: LazyLock<Option<Searcher>> = LazyLock::new(|| Searcher::new(list_prefilter_patterns()));
    if PREFILTER.as_ref().is_some_and(|prefilter| prefilter.find(&source).is_none()) {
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
            (r#"{"a":-nan}"#, r#"{"a":"-nan"}"#),
            (r#"{"a":[inf,+Inf],"b":"inf,"}"#, r#"{"a":["inf","+Inf"],"b":"inf,"}"#),
            (r#"{"a": inf }"#, r#"{"a": "inf" }"#),
            ("[nan\n]", "[\"nan\"\n]"),
            (r#"{"a":"NaN"}"#, r#"{"a":"NaN"}"#),
            (r#"{"a":"NaN"#, r#"{"a":"NaN"#),
            (r#"{"NaN":-"#, r#"{"NaN":-"#),
        ] {
            assert_eq!(quote_non_finite_numbers(source.into()), expected);
        }
    }
}
