//! Finds out whether an index reads `@timestamp` in another order than `dunlin ingest` does.

use std::time::Duration;

use dunlin_core::{TIMESTAMP_FIELD, matches_wildcard};
use serde_json::Value;

use crate::client::ClusterClient;

/// Writes need no searcher, so a mapping that is unavailable must not delay them for long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const SEPARATORS: [char; 3] = ['-', '/', '.'];

/// Whether `value` declares, at any depth, an `@timestamp` whose `format` has the year, `separator` and the day.
fn declares_day_first_format(value: &Value, separator: char) -> bool {
    let is_day_first = |value| declares_day_first_format(value, separator);
    let format = value[TIMESTAMP_FIELD]["format"].as_str().unwrap_or_default();
    let format = format.replace(['\'', '['], "");
    ['y', 'u', 'Y'].iter().any(|year| format.contains(&format!("{year}{separator}d")))
        || value.as_object().is_some_and(|members| members.values().any(is_day_first))
        || value.as_array().is_some_and(|elements| elements.iter().any(is_day_first))
}

async fn fetch_definition(client: &ClusterClient, path_segments: &[&str], query: &str) -> Option<Value> {
    let text = tokio::time::timeout(REQUEST_TIMEOUT, client.fetch_text(path_segments, query)).await;
    serde_json::from_str(&text.ok()?.ok()?).ok()
}

/// Which part of a date an index reads after the year.
#[derive(Clone, Copy)]
pub enum DateOrder {
    MonthFirst,
    /// For each of `SEPARATORS`, whether a format has the day after it.
    DayFirst([bool; SEPARATORS.len()]),
    /// The API key may not read the definitions, or they are unavailable.
    Unknown,
}

impl DateOrder {
    /// Whether the JSON `value` starts with a year, and the declared format has the day next.
    pub fn swaps_day(self, value: &str) -> bool {
        let (Self::DayFirst(is_day_first), [b'"', b'0'..=b'9', _, b'0'..=b'9', _, separator, ..]) =
            (self, value.as_bytes())
        else {
            return false;
        };
        SEPARATORS.into_iter().zip(is_day_first).any(|entry| entry == (char::from(*separator), true))
    }

    /// Whether the JSON `value` starts with a year, and the index reads it as the day that `dunlin ingest` does.
    pub fn reads_same_day(self, value: &str) -> bool {
        let [b'"', b'0'..=b'9', _, b'0'..=b'9', _, b'-' | b'/', rest @ ..] = value.as_bytes() else {
            return false;
        };
        match (self, rest) {
            (Self::MonthFirst, _) => true,
            // ISO 8601 defines the order of a date before a `T`.
            (Self::Unknown, [_, _, b'-', _, _, b'T', ..]) => true,
            (Self::Unknown, [_, _, b'-' | b'/', _, b'0'..=b'9', ..]) => {
                rest[3..5] > b"12"[..] || rest[3..5] == rest[..2]
            }
            _ => false,
        }
    }
}

fn list_elements(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

/// The templates whose patterns match `index`, and their components. The arguments are the listings of each kind.
fn select_templates<'a>(index: &str, [composable, components, legacy]: &'a [Value; 3]) -> Vec<&'a Value> {
    let mut templates =
        Vec::from_iter(list_elements(&composable["index_templates"]).map(|entry| &entry["index_template"]));
    templates.extend(legacy.as_object().into_iter().flat_map(|members| members.values()));
    templates.retain(|template| {
        let patterns = &template["index_patterns"];
        list_elements(patterns)
            .chain([patterns])
            .filter_map(Value::as_str)
            .any(|pattern| matches_wildcard(pattern, index))
    });
    let names = Vec::from_iter(templates.iter().flat_map(|template| list_elements(&template["composed_of"])));
    templates.extend(
        list_elements(&components["component_templates"]).filter(|entry| names.contains(&&entry["name"])),
    );
    templates
}

/// Reads the mapping of `index`, or else its templates.
pub async fn detect_date_order(client: &ClusterClient, index: &str) -> DateOrder {
    let mapping = fetch_definition(client, &[index, "_mapping"], "ignore_unavailable=true").await;
    let mut listings = [None, None, None];
    let mut is_known = mapping.as_ref().and_then(Value::as_object).is_some_and(|indexes| !indexes.is_empty());
    if !is_known {
        let fetch_listing = async |path| fetch_definition(client, &[path], "").await;
        listings = futures::join!(
            fetch_listing("_index_template"),
            fetch_listing("_component_template"),
            fetch_listing("_template")
        )
        .into();
        // Only the server evaluates the date math in a name such as `<logs-{now/d}>`.
        is_known = mapping.is_some() && listings.iter().all(Option::is_some) && !index.starts_with('<');
    }
    let listings = listings.map(Option::unwrap_or_default);
    let definitions = Vec::from_iter(mapping.iter().chain(select_templates(index, &listings)));
    let is_day_first = SEPARATORS
        .map(|separator| definitions.iter().any(|value| declares_day_first_format(value, separator)));
    if is_day_first.contains(&true) {
        DateOrder::DayFirst(is_day_first)
    } else if is_known {
        DateOrder::MonthFirst
    } else {
        DateOrder::Unknown
    }
}
