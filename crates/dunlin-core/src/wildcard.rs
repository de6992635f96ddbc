//! Patterns of index names and field names.

/// Whether `pattern`, in which `*` stands for any characters, matches all of `text`.
pub fn matches_wildcard(pattern: &str, text: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once('*') else { return pattern == text };
    let (middle, suffix) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inner_text = text.strip_prefix(prefix).and_then(|text| text.strip_suffix(suffix));
    let mut parts = middle.split('*').filter(|part| !part.is_empty());
    inner_text.and_then(|text| parts.try_fold(text, |text, part| Some(text.split_once(part)?.1))).is_some()
}

/// Whether some text matches both patterns.
pub fn has_common_match(first: &str, second: &str) -> bool {
    fn split_ends(pattern: &str) -> Option<(&str, &str)> {
        Some((pattern.split_once('*')?.0, pattern.rsplit_once('*')?.1))
    }
    match (split_ends(first), split_ends(second)) {
        (None, _) => matches_wildcard(second, first),
        (_, None) => matches_wildcard(first, second),
        // The text between the ends can hold the inner parts of both.
        (Some((first_prefix, first_suffix)), Some((second_prefix, second_suffix))) => {
            (first_prefix.starts_with(second_prefix) || second_prefix.starts_with(first_prefix))
                && (first_suffix.ends_with(second_suffix) || second_suffix.ends_with(first_suffix))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_common_matches() {
        for (first, second, expected) in [
            ("*", "audit-*", true),
            ("logs-*", "*-prod", true),
            ("a*x*c", "ab*y*", true),
            ("logs-a", "logs-*", true),
            ("logs-*", "audit-*", false),
            ("*-prod", "logs-*-test", false),
            ("logs", "logs-*", false),
            ("a", "b", false),
        ] {
            assert_eq!([has_common_match(first, second), has_common_match(second, first)], [expected; 2]);
        }
    }

    #[test]
    fn matches_whole_text() {
        for (pattern, text) in [("*", ""), ("a", "a"), ("a*", "a"), ("*.b*c", "a.bcc"), ("a**b*b", "abb")] {
            assert!(matches_wildcard(pattern, text), "{pattern} {text}");
        }
        for (pattern, text) in [("", "a"), ("a*a", "a"), ("*b*a*", "ab"), ("a*b*b", "ab")] {
            assert!(!matches_wildcard(pattern, text), "{pattern} {text}");
        }
    }
}
