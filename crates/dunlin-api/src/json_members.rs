//! Splits a JSON object into its members, keeping their order and the spelling of their values.

use dunlin_segment::{decode_raw_key, list_raw_members, unescape_string};

/// Each key with the slice of `json` that is its value. Empty if `json` is no object.
pub fn list_members(json: &str) -> Vec<(String, &str)> {
    if !json.trim_start().starts_with('{') {
        return Vec::new();
    }
    let members = list_raw_members(json.as_bytes()).unwrap_or_default();
    members.into_iter().map(|(key, value)| (decode_raw_key(key), value.get())).collect()
}

/// As [`list_members`], with the members of inner objects under dotted paths. `json` is a stored document, whose
/// depth is limited.
pub fn flatten_members(json: &str) -> Vec<(String, &str)> {
    let mut leaves = Vec::new();
    for (key, value) in list_members(json) {
        match flatten_members(value) {
            children if children.is_empty() => leaves.push((key, value)),
            children => {
                leaves.extend(children.into_iter().map(|(path, value)| (format!("{key}.{path}"), value)))
            }
        }
    }
    leaves
}

/// The content of a JSON string, or else `json` itself. Half of a surrogate pair becomes U+FFFD.
pub fn decode_value(json: &str) -> String {
    let Some(content) = json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) else {
        return json.to_owned();
    };
    let mut bytes = Vec::new();
    unescape_string(content.as_bytes(), &mut bytes);
    String::from_utf8_lossy(&bytes).into_owned()
}
