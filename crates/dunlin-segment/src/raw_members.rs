//! Splits a JSON object into its members without decoding them.

use serde::Deserializer;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

struct MemberVisitor {
    max_count: usize,
}

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = Vec<(&'a RawValue, &'a RawValue)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<Map: MapAccess<'a>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
        let members: Vec<_> = std::iter::from_fn(|| map.next_entry().transpose())
            .take(self.max_count)
            .collect::<Result<_, _>>()?;
        while members.len() == self.max_count && map.next_entry::<IgnoredAny, IgnoredAny>()?.is_some() {}
        Ok(members)
    }
}

/// Each quoted key with its value, in order. A key may repeat, and hold half of a surrogate pair.
pub fn list_raw_members(json: &[u8]) -> serde_json::Result<Vec<(&RawValue, &RawValue)>> {
    list_first_raw_members(json, usize::MAX)
}

/// As [`list_raw_members`], but allocates for at most `max_count` members. The syntax of the others is still checked.
pub fn list_first_raw_members(
    json: &[u8],
    max_count: usize,
) -> serde_json::Result<Vec<(&RawValue, &RawValue)>> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let members = deserializer.deserialize_map(MemberVisitor { max_count })?;
    deserializer.end().map(|()| members)
}

/// The content of a quoted key, or its JSON text if it has half of a surrogate pair.
pub fn decode_raw_key(key: &RawValue) -> String {
    serde_json::from_str(key.get()).unwrap_or_else(|_| key.get().to_owned())
}
