//! Finds the members of a JSON object that a parser refuses.

/// As `list_members`, for an object that is truncated or otherwise invalid. It omits the invalid members, and one
/// that the end of `text` may have shortened.
pub fn list_valid_members(text: &str) -> Vec<(String, &str)> {
    let (mut members, mut member_start, mut value_start) = (Vec::new(), 0, 0);
    let (mut depth, mut is_in_string, mut is_escaped) = (0_usize, false, false);
    let terminator = text.trim_end().ends_with(['"', '}']).then_some(b',');
    for (offset, byte) in text.bytes().chain(terminator).enumerate() {
        if is_in_string {
            is_in_string = is_escaped || byte != b'"';
            is_escaped = !is_escaped && byte == b'\\';
            continue;
        }
        match (byte, depth) {
            (b'"', _) => is_in_string = true,
            (b'{', 0) => (depth, member_start) = (1, offset + 1),
            (b':', 1) if value_start <= member_start => value_start = offset + 1,
            (b',' | b'}', 1) => {
                if value_start > member_start
                    && let Ok(key) = serde_json::from_str(&text[member_start..value_start - 1])
                    && let value = text[value_start..offset].trim()
                    && serde_json::from_str::<serde::de::IgnoredAny>(value).is_ok()
                {
                    members.push((key, value));
                }
                if byte == b'}' {
                    break;
                }
                member_start = offset + 1;
            }
            (b'{' | b'[', _) => depth += 1,
            (b'}' | b']', _) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    members
}

#[cfg(test)]
mod tests {
    use dunlin_api::json_members::list_members;

    use super::*;

    #[test]
    fn lists_only_unchanged_members_of_a_damaged_object() {
        let json = r#"{"a":"é\",:{", "b":{"c":[1,{"d":2}]},"time":1767323045,"e":"x"}"#;
        let expected = list_members(json);
        assert_eq!(list_valid_members(json), expected);
        assert_eq!(list_valid_members(&json.replace('é', "\\x22")), expected[1..]);
        for (length, _) in json.char_indices() {
            assert!(expected.starts_with(&list_valid_members(&json[..length])), "{length}");
        }
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let mut characters: Vec<char> = json.chars().collect();
            for _ in 0..random.usize(1..5) {
                let index = random.usize(..characters.len());
                characters[index] = random.choice(['{', '}', '[', ']', '"', '\\', ':', ',', 'é']).unwrap();
            }
            let text = String::from_iter(characters);
            assert!(list_valid_members(&text).iter().all(|(_, value)| !value.is_empty()), "{text}");
        }
    }
}
