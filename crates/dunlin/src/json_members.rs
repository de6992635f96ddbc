//! Splits a JSON object into its members, keeping their order and the spelling of their values.

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

struct MemberVisitor;

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = Vec<(String, &'a str)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<Map: MapAccess<'a>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
        let mut members = Vec::new();
        while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
            members.push((key, value.get()));
        }
        Ok(members)
    }
}

/// Each key with the slice of `json` that is its value. Empty if `json` is no object.
pub fn list_members(json: &str) -> Vec<(String, &str)> {
    if !json.trim_start().starts_with('{') {
        return Vec::new();
    }
    serde_json::Deserializer::from_str(json).deserialize_map(MemberVisitor).unwrap_or_default()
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

/// The content of a JSON string, or else `json` itself.
pub fn decode_value(json: &str) -> String {
    json.starts_with('"')
        .then(|| serde_json::from_str(json).ok())
        .flatten()
        .unwrap_or_else(|| json.to_owned())
}
