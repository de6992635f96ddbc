//! Tells which keys a line may have, also if it is not valid JSON.

use bumpalo::Bump;
use dunlin_core::HashSet;

use crate::value::Value;

pub(crate) enum LineKeys {
    /// The keys of a JSON object at every depth, split at their periods.
    Parsed(HashSet<String>),
    /// The text, and the same with its escapes decoded. Any word may be a key.
    Unparsed([String; 2]),
}

impl LineKeys {
    pub fn new(source: &[u8], has_keys_in_strings: bool) -> Self {
        let (arena, mut keys) = (Bump::new(), HashSet::default());
        if !has_keys_in_strings && let Ok(object @ Value::Object(_)) = Value::parse(source, &arena, false) {
            collect_keys(&object, &mut keys);
            return Self::Parsed(keys);
        }
        let text = String::from_utf8_lossy(source).into_owned();
        let decoded_text = decode_escapes(&text);
        Self::Unparsed([text, decoded_text])
    }

    pub fn is_plain_text(&self) -> bool {
        matches!(self, Self::Unparsed([text, _]) if !text.trim_start().starts_with('{'))
    }

    pub fn may_have_key(&self, key: &str) -> bool {
        let is_word_part =
            |character: char| character.is_ascii_alphanumeric() || matches!(character, '_' | '@');
        match self {
            Self::Parsed(keys) => keys.contains(key),
            // `decode_escapes` restores no other key.
            Self::Unparsed([text, _])
                if !key.chars().all(|character| is_word_part(character) || character == '-') =>
            {
                text.contains(key) || text.contains('\\')
            }
            Self::Unparsed(texts) => texts.iter().any(|text| {
                text.match_indices(key).any(|(start, _)| {
                    !text[..start].ends_with(is_word_part)
                        && !text[start + key.len()..].starts_with(is_word_part)
                })
            }),
        }
    }
}

fn collect_keys(value: &Value, keys: &mut HashSet<String>) {
    match value {
        Value::Array(elements) => elements.iter().for_each(|element| collect_keys(element, keys)),
        Value::Object(members) => members.iter().for_each(|(key, value)| {
            keys.extend(key.split('.').map(str::to_owned));
            collect_keys(value, keys);
        }),
        _ => {}
    }
}

/// Decodes `\uXXXX` after any number of backslashes, as in JSON within a string. Any other escape becomes a space.
fn decode_escapes(text: &str) -> String {
    let mut parts = text.split('\\');
    let mut output = parts.next().unwrap_or_default().to_owned();
    for part in parts.filter(|part| !part.is_empty()) {
        let code = part.strip_prefix('u').and_then(|rest| u32::from_str_radix(rest.get(..4)?, 16).ok());
        output.push(code.and_then(char::from_u32).unwrap_or(' '));
        output.push_str(&part[if code.is_some() { 5 } else { part.ceil_char_boundary(1) }..]);
    }
    output
}
